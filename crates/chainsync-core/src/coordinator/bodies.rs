//! Keeps the window full, and applies what becomes of each body request.

use std::collections::BTreeSet;
use std::ops::RangeInclusive;

use super::Coordinator;
use super::congestion::FlowLimit;
use crate::meter::Seconds;
use crate::peer::Peer;
use crate::tree::Result;
use crate::window::{Attempt, Slot};
use crate::wire::{MAX_RUN_COUNT, PayloadKind};
use crate::{
    Action, BodyError, BodyRequest, Budget, DisconnectCause, HeaderRecords, MemoryClass, Now,
    PeerId, RequestId, Run, Storage, round_up_capacity,
};

/// Bounds on the unwritten part of the window, which bound its memory and the cost of a pass.
const MAX_SLOT_COUNT: usize = 2048;
const MAX_BACKFILL_SLOT_COUNT: usize = 512;
const MAX_WINDOW_BLOCKS: u64 = 512 * 1024;
/// Headers read in one step of filling the window.
const FILL_COUNT: u64 = MAX_RUN_COUNT as u64;
const FILL_STEP_COUNT: usize = 16;
const QUOTA_INTERVAL: Seconds = 0.1;
/// A busy server is not asked again for this long. It loses credit and rank only if it stays busy.
const BUSY_DELAY: Seconds = 0.2;
/// A run of several blocks is split if its transfer would take longer than this.
const MAX_RUN_DURATION: Seconds = 4.0;
/// Block counts of [`crate::Policy::low_water_refill`].
const LOW_WATER_MARK: u64 = 2000;
const HIGH_WATER_MARK: u64 = 4000;

/// Why a request ended without its data. None of them proves a lie.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Failure {
    /// Answered with not-found, or skipped.
    Missing,
    Busy,
    Timeout,
}

#[derive(Debug, Default)]
pub(super) struct State {
    /// First height of the head run, and since when it has been the head.
    pub(super) head_height: u64,
    pub(super) head_since: Seconds,
    pub(super) rescued_at: Seconds,
    pub(super) revoked_at: Seconds,
    /// The peer that is being measured while memory is short, and since when.
    pub(super) probed_peer: Option<PeerId>,
    pub(super) probed_at: Seconds,
    /// When an ordinary request last had to wait for memory, and for the disk.
    pub(super) memory_wait_at: Option<Seconds>,
    pub(super) disk_wait_at: Option<Seconds>,
    /// When a peer last had to wait because too many others were sending.
    pub(super) flow_wait_at: Option<Seconds>,
    pub(super) flow_limit: Option<FlowLimit>,
    /// Whether the last pass stopped collecting queued runs at its limit.
    pub(super) has_more_candidates: bool,
    /// Slowly decaying maximum of the download rate.
    pub(super) peak_rate: f64,
    pub(super) peak_rate_at: Seconds,
    /// Heights that were reported lost and are not yet back in the window.
    lost_heights: BTreeSet<u64>,
    refill_height: u64,
    /// The last result of the quota check, its time, and the window's end at that time, unless it
    /// has been truncated since.
    quota_height: u64,
    quota_checked_at: Seconds,
    quota_end_height: Option<u64>,
}

impl<S: Storage> Coordinator<S> {
    /// Budget that ordinary requests leave free, so that the head block always has memory.
    pub(super) fn get_headroom(&self) -> usize {
        self.memory.get_headroom(MemoryClass::Body)
    }

    pub(super) fn get_head_run(&self) -> Option<Run> {
        self.window.get_head(self.commit.get_consumed_height()).map(|slot| slot.run)
    }

    fn insert_blocks(&mut self, first_height: u64, count: u64, may_be_stored: bool) -> Result<()> {
        let records = self.tree.read_main(first_height, count as usize)?;
        let stored = if may_be_stored {
            self.tree.storage.find_bodies(first_height, &records)?
        } else {
            vec![None; records.len()]
        };
        let max_count = if self.capabilities.body_runs { MAX_RUN_COUNT } else { 1 };
        self.window.insert_blocks(&*self.chain, first_height, &records, &stored, max_count);
        Ok(())
    }

    /// Slides the window as far as the quota allows. There is no low-water mark.
    pub(super) fn fill_window(&mut self) -> Result<()> {
        while let Some(&height) = self.bodies.lost_heights.first() {
            let is_kept =
                self.commit.durable().holds_body(height) && height <= self.window.end_height;
            if is_kept && !self.window.is_missing(height) {
                self.insert_blocks(height, 1, false)?;
                self.counters.repairs += 1;
            }
            self.bodies.lost_heights.remove(&height);
        }
        let lowest_height = self.commit.get_lowest_body_height();
        let is_pruned = |slot: &Slot| slot.is_queued() && slot.run.last.height < lowest_height;
        self.window.slots.extract_if(..lowest_height, |_, slot| is_pruned(slot)).for_each(drop);
        self.queue_backfill()?;
        if !self.commit.needs_new_bodies() {
            return Ok(());
        }
        let max_height = self.find_max_window_height();
        for _ in 0..FILL_STEP_COUNT {
            let end_height = self.window.end_height;
            if end_height >= max_height || self.window.slots.len() >= MAX_SLOT_COUNT {
                return Ok(());
            }
            let count = (FILL_COUNT - end_height % FILL_COUNT).min(max_height - end_height);
            // The staged bytes bound the window; assignment enforces the same quota per run.
            if self.window.written_bytes >= self.get_staging_quota() {
                return Ok(());
            }
            self.insert_blocks(end_height + 1, count, true)?;
        }
        self.has_pending_work = true;
        Ok(())
    }

    /// Queues the next pruned bodies that the retention or the executor requires.
    fn queue_backfill(&mut self) -> Result<()> {
        for _ in 0..FILL_STEP_COUNT {
            let Some(heights) = self.commit.find_unqueued_heights() else { break };
            if self.window.slots.range(..heights.start).count() >= MAX_BACKFILL_SLOT_COUNT {
                break;
            }
            // Slots of an earlier backfill may still be in the window.
            let (first_height, is_queued) = (heights.start, self.window.is_missing(heights.start));
            let heights = heights.take(MAX_BACKFILL_SLOT_COUNT / 2);
            let count = heights.take_while(|it| self.window.is_missing(*it) == is_queued).count();
            if !is_queued {
                self.insert_blocks(first_height, count as u64, false)?;
            }
            self.commit.mark_queued(first_height + count as u64);
        }
        Ok(())
    }

    /// Highest first height of a run that the staging quota allows to request.
    pub(super) fn get_quota_height(&self) -> u64 {
        self.bodies.quota_height.max(self.commit.get_consumed_height() + 1)
    }

    /// Walks the whole window, so it runs only when the window has grown or on a timer.
    pub(super) fn update_quota_height(&mut self) {
        let is_unchecked = self.bodies.quota_end_height != Some(self.window.end_height);
        if is_unchecked || self.now - self.bodies.quota_checked_at >= QUOTA_INTERVAL {
            let consumed_height = self.commit.get_consumed_height();
            self.bodies.quota_height = self.window.find_quota_height(
                consumed_height,
                self.get_staging_quota(),
                self.chain.max_body_length(),
            );
            (self.bodies.quota_checked_at, self.bodies.quota_end_height) =
                (self.now, Some(self.window.end_height));
        }
    }

    fn get_staging_quota(&self) -> u64 {
        if self.config.policy.memory_window {
            return self.config.staging_quota.min(self.memory.budget().limit() as u64 * 3 / 4);
        }
        self.config.staging_quota
    }

    fn find_max_window_height(&mut self) -> u64 {
        let consumed_height = self.commit.get_consumed_height();
        let mut max_height = self.window.get_written_height(consumed_height) + MAX_WINDOW_BLOCKS;
        if self.config.policy.low_water_refill {
            if self.bodies.refill_height <= consumed_height + LOW_WATER_MARK {
                self.bodies.refill_height = consumed_height + HIGH_WATER_MARK;
            }
            max_height = self.bodies.refill_height;
        }
        max_height.min(self.tree.get_main_tip().id.height)
    }

    pub(super) fn truncate_window(&mut self, height: u64) {
        self.bodies.quota_end_height = None;
        for attempt in self.window.truncate(height).into_iter().flat_map(|slot| slot.attempts) {
            self.withdraw_attempt(attempt.peer, attempt.id);
        }
    }

    /// Splits a queued run at `height`, for peers that hold only a part of it.
    pub(super) fn split_run(&mut self, run: Run, height: u64) -> Result<()> {
        self.tree.read_main(run.first_height, run.block_count())?;
        self.insert_blocks(height, run.last.height + 1 - height, false)?;
        self.insert_blocks(run.first_height, height - run.first_height, false)
    }

    /// Shortens a run that would occupy a slow peer for longer than the largest body does, which
    /// is all that the progress promise allows for. Returns whether it did.
    fn split_slow_run(&mut self, id: PeerId, first_height: u64) -> Result<bool> {
        let slot = &self.window.slots[&first_height];
        let link = &self.peers[&id].link;
        let rate = if link.received_bytes > 0 { link.get_rate() } else { 0.0 };
        let max_length = (rate * MAX_RUN_DURATION) as usize;
        let max_length = max_length.max(self.chain.max_body_length());
        let (run, length) = (slot.run, slot.length.unwrap_or(0));
        if length <= max_length {
            return Ok(false);
        }
        for attempt in slot.attempts.clone() {
            self.withdraw_attempt(attempt.peer, attempt.id);
        }
        self.split_run(run, first_height + run.block_count() as u64 / 2).map(|()| true)
    }

    pub(super) fn handle_body_lost(&mut self, height: u64) {
        if height > self.commit.executed_height() {
            self.commit.lower_executable_height(height - 1);
        }
        if self.bodies.lost_heights.len() < MAX_SLOT_COUNT
            && self.window.slots.len() < 4 * MAX_SLOT_COUNT
            || height > self.commit.executed_height()
        {
            self.bodies.lost_heights.insert(height);
        }
    }

    pub(super) fn handle_have(&mut self, id: PeerId, ranges: Vec<RangeInclusive<u64>>) {
        let Some(peer) = self.peers.get_mut(&id) else { return };
        if peer.is_downloading() {
            peer.relayed_at = Some(self.now);
        }
        peer.announced.raise_floor(self.commit.get_consumed_height());
        peer.announced.insert_ranges(ranges);
    }

    /// Budget bytes for a request for `run` whose reply has `length` bytes.
    pub(super) fn compute_reservation(&self, run: Run, length: usize) -> usize {
        let record_length = HeaderRecords::PREFIX_LENGTH + self.chain.header_length();
        round_up_capacity(length) + run.block_count() * record_length
    }

    /// Requests the slot at `first_height` from a peer. Returns `false` if `share` has no room.
    pub(super) fn request_run(
        &mut self,
        id: PeerId,
        first_height: u64,
        share: &Budget,
        headroom: usize,
    ) -> Result<bool> {
        while self.split_slow_run(id, first_height)? {}
        let slot = &self.window.slots[&first_height];
        let (run, length) = (slot.run, self.window.estimate_length(slot));
        let max_length = slot.length.unwrap_or(self.chain.max_body_length());
        let capacity = self.compute_reservation(run, max_length);
        // Admission at the full capacity leaves room for one reservation to grow back to it.
        let Some(mut reservation) = share.try_reserve(capacity, headroom) else { return Ok(false) };
        if self.get_head_run() != Some(run) {
            let reserved_length = self.window.get_reserved_length(slot, max_length);
            reservation.shrink_to(self.compute_reservation(run, reserved_length));
        }
        let headers = self.tree.read_main(first_height, run.block_count())?;
        let now = self.now;
        let request = BodyRequest {
            run,
            headers,
            max_length,
            reservation,
            headroom,
            body_lengths: Vec::new(),
        };
        let create_action =
            |request_id| Action::RequestBodies { peer: id, id: request_id, request };
        let request = self.peers.send_request(
            now,
            id,
            Some(PayloadKind::Bodies),
            length as usize,
            create_action,
        );
        let peer = self.peers.get_mut(&id).expect("the peer is connected");
        peer.body_requests.insert(request, first_height);
        let expected_at = now + peer.link.estimate_arrival(now, request);
        if let Some(slot) = self.window.find_slot(run) {
            self.counters.duplicate_requests += u64::from(!slot.attempts.is_empty());
            slot.requested_at.get_or_insert(now);
            slot.attempts.push(Attempt { peer: id, id: request, sent_at: now, expected_at });
        }
        self.connections.has_requests = true;
        Ok(true)
    }

    /// Forgets a request, and returns the first height of its run.
    fn remove_attempt(&mut self, id: PeerId, request: RequestId) -> Option<u64> {
        let first_height = self.peers.get_mut(&id)?.body_requests.remove(&request)?;
        if let Some(slot) = self.window.slots.get_mut(&first_height) {
            slot.attempts.retain(|attempt| (attempt.peer, attempt.id) != (id, request));
        }
        Some(first_height)
    }

    /// Cancels a request without blaming the peer.
    pub(super) fn withdraw_attempt(&mut self, id: PeerId, request: RequestId) {
        if self.remove_attempt(id, request).is_some() {
            self.peers.cancel_request(id, request);
        }
    }

    pub(super) fn forget_body_requests(&mut self, id: PeerId, peer: &Peer) {
        for first_height in peer.body_requests.values() {
            if let Some(slot) = self.window.slots.get_mut(first_height) {
                slot.attempts.retain(|attempt| attempt.peer != id);
                slot.exclude(self.now, id);
            }
        }
    }

    pub(super) fn fail_body_request(&mut self, id: PeerId, request: RequestId, failure: Failure) {
        let Some(first_height) = self.remove_attempt(id, request) else { return };
        self.peers.cancel_request(id, request);
        let (now, Some(peer)) = (self.now, self.peers.get_mut(&id)) else { return };
        if failure != Failure::Timeout {
            peer.add_refusal(now);
            self.window.slots.entry(first_height).and_modify(|slot| slot.add_refusal(id));
        }
        if failure == Failure::Busy {
            if let Some(slot) = self.window.slots.get_mut(&first_height) {
                slot.needs_full_reservation = true;
            }
            peer.resume_at = now + BUSY_DELAY;
            return;
        }
        self.counters.failed_requests += 1;
        // The first failure costs no credit: a peer that withholds a few blocks is still useful.
        if peer.resume_at <= now {
            let delay = if peer.failure_count == 0 { 0 } else { 1 << peer.failure_count.min(6) };
            peer.resume_at = now + 0.05 * f64::from(delay);
            peer.failure_count += 1;
        }
        peer.add_lateness(now, if failure == Failure::Timeout { 2.0 } else { 0.3 });
        if let Some(slot) = self.window.slots.get_mut(&first_height) {
            slot.exclude(now, id);
        }
    }

    pub(super) fn handle_bodies_verified(
        &mut self,
        id: PeerId,
        request: RequestId,
        run: Run,
        result: std::result::Result<(), BodyError>,
    ) {
        if let Err(error) = result {
            self.counters.failed_requests += 1;
            return self.disconnect(id, &DisconnectCause::Violation(error.to_string()));
        }
        self.remove_attempt(id, request);
        let length =
            self.window.slots.get(&run.first_height).map(|s| self.window.estimate_length(s));
        if let Some(peer) = self.peers.get_mut(&id) {
            peer.verified_bytes += length.unwrap_or(0.0).max(16_384.0) as u64;
            (peer.useful_at, peer.failure_count, peer.link.timeout_count) = (self.now, 0, 0);
            peer.refusals = None;
        }
        let Some(slot) = self.window.find_slot(run) else { return };
        slot.is_verified = true;
        for attempt in std::mem::take(&mut slot.attempts) {
            let overdue = self.now - attempt.expected_at;
            if let Some(peer) = self.peers.get_mut(&attempt.peer).filter(|_| overdue > 0.1) {
                peer.add_lateness(self.now, 2.0 * overdue);
                peer.failure_count += u32::from(peer.link.get_silence(self.now) > overdue / 2.0);
            }
            self.withdraw_attempt(attempt.peer, attempt.id);
        }
    }

    /// Reports that `length` bytes of verified bodies are written. If this returns `true`, the
    /// driver must add them to the store's index before any other call; otherwise they are a
    /// duplicate or no longer on the main chain, and it drops them.
    pub fn handle_bodies_written(&mut self, now: Now, run: Run, length: usize) -> bool {
        self.set_time(now);
        self.has_pending_work = true;
        let Some(slot) = self.window.find_slot(run) else { return false };
        for attempt in std::mem::take(&mut slot.attempts) {
            self.withdraw_attempt(attempt.peer, attempt.id);
        }
        self.window.slots.remove(&run.first_height);
        self.window.add_written(run, length);
        self.counters.stored_bytes += length as u64;
        if self.commit.handle_written(run) {
            self.progress.handle_backfill(self.now);
        }
        self.announcer.handle_written(run);
        true
    }

    /// Checks that slots are disjoint, and that each attempt is a live request and vice versa.
    pub(super) fn check_window(&self) -> std::result::Result<(), String> {
        let (mut previous_height, mut attempt_count) = (0, 0);
        for (first_height, slot) in &self.window.slots {
            if *first_height <= previous_height || slot.run.last.height > self.window.end_height {
                return Err(format!("{slot:?} overlaps another slot or the end of the window"));
            }
            previous_height = slot.run.last.height;
            attempt_count += slot.attempts.len();
            let is_live = |attempt: &Attempt| {
                let peer = self.peers.get(&attempt.peer);
                peer.and_then(|peer| peer.body_requests.get(&attempt.id)) == Some(first_height)
            };
            if !slot.attempts.iter().all(is_live) {
                return Err(format!("{slot:?} is neither queued nor in flight"));
            }
        }
        let request_count: usize = self.peers.values().map(|peer| peer.body_requests.len()).sum();
        if request_count != attempt_count {
            return Err(format!("{request_count} requests but {attempt_count} attempts"));
        }
        if self.window.end_height > self.tree.get_main_tip().id.height {
            return Err(format!(
                "the window ends at {}, above the main tip",
                self.window.end_height
            ));
        }
        Ok(())
    }
}
