//! Downloads the bodies of the main chain.

mod assignment;
mod congestion;
mod distribution;
#[cfg(test)]
mod fixture;
mod head;
mod hedge;
mod pass;
mod pieces;
mod ranked;
mod source;
mod trim;
mod window;
mod write_limit;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use self::assignment::Assigner;
use self::congestion::CongestionController;
use self::distribution::{Distribution, Lane};
use self::head::{HeadMonitor, collect_progress};
use self::hedge::duplicate_late_runs;
use self::pass::{Pass, Transfers, describe_blocks, read_blocks};
use self::ranked::assign_ranked_runs;
use self::source::{DeliveryRecord, Source};
use self::trim::Trimmer;
pub(crate) use self::window::Window;
use self::window::{MAX_SLOT_COUNT, Slot, SlotKey};
use crate::commit::Committer;
use crate::meter::Seconds;
use crate::peers::link::Delivery;
use crate::peers::{Peer, PeerTable};
use crate::tree::{Result, Tree};
use crate::wire::{MAX_PIPELINED_REQUESTS, MAX_RUN_COUNT, Message, PayloadKind};
use crate::{
    Bottleneck, Chain, Config, Counters, HeaderRecords, Memory, PeerId, Policy, RequestId, Run,
    SiteMap, SitesStatus, Storage,
};

/// Headers read in one step of filling the window, and the most steps in one pass.
const FILL_COUNT: u64 = MAX_RUN_COUNT as u64;
const FILL_STEP_COUNT: usize = 16;
/// Only the head run, and no longer queue than this, makes the congestion critical.
const MAX_QUEUE_DELAY: Seconds = 30.0;
/// A node that lacks fewer blocks is following the tip.
const MIN_BULK_BLOCK_COUNT: u64 = 16;
/// With more blocks above it, the commit limit is waiting for headers, and requests do not pause at it.
const MAX_UNCONFIRMED_COUNT: u64 = 2000;
/// Time between two scans of all requests.
const SCAN_INTERVAL: Seconds = 0.05;
/// Most slots for lost bodies that no commit waits for, and for backfill.
const MAX_REPAIR_COUNT: usize = 2048;
/// An executor is slower than the link if it has had a longer backlog for the following time. A
/// faster one has such a backlog too, briefly, whenever a late run arrives.
const MAX_FAST_EXECUTOR_BACKLOG: Seconds = 0.5;
const MAX_CATCH_UP_TIME: Seconds = 2.0;
/// A peer that loses a race is blamed if it would have been this much later than its estimate.
const MAX_BLAMELESS_LATENESS: Seconds = 0.5;
/// Covers every address that can be listed or discovered.
const MAX_CLOSED_RECORD_COUNT: usize = 8192;
/// Block counts of [`Policy::low_water_refill`].
const LOW_WATER_MARK: u64 = 2000;
const HIGH_WATER_MARK: u64 = 4000;

/// Why a request ended without its data. None of them proves a lie.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Failure {
    /// Answered with not-found, or skipped.
    Missing,
    Busy,
    Timeout,
}

/// Why a connection should be replaced. None of them blames the peer.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Reconnect {
    CancelledReplies,
    Congestion,
    HeadOfLine,
}

impl Reconnect {
    pub(crate) fn get_reason(self) -> &'static str {
        match self {
            Self::CancelledReplies => "closed to cancel its requests",
            Self::Congestion => "closed to free the local link",
            Self::HeadOfLine => "closed to request the head block first",
        }
    }
}

/// The headers of the main chain, and the bodies that the store holds for them.
pub(crate) trait MainLog {
    fn read_headers(&mut self, first_height: u64, count: usize) -> Result<HeaderRecords>;

    /// Returns the length of each stored body.
    fn find_bodies(
        &mut self,
        first_height: u64,
        records: &HeaderRecords,
    ) -> Result<Vec<Option<u32>>>;
}

impl<S: Storage> MainLog for Tree<S> {
    fn read_headers(&mut self, first_height: u64, count: usize) -> Result<HeaderRecords> {
        self.read_download_chain(first_height, count)
    }

    fn find_bodies(
        &mut self,
        first_height: u64,
        records: &HeaderRecords,
    ) -> Result<Vec<Option<u32>>> {
        self.storage.find_bodies(first_height, records)
    }
}

/// What a pass uses besides the state of [`Bodies`].
pub(crate) struct Context<'a> {
    pub(crate) now: Seconds,
    pub(crate) peers: &'a mut PeerTable,
    pub(crate) log: &'a mut dyn MainLog,
    pub(crate) memory: &'a Memory,
    pub(crate) counters: &'a mut Counters,
    /// The commit limit, regardless of a hold.
    pub(crate) commit_limit: u64,
    /// A limit on the bytes in flight for runs above `commit_limit`, which leaves room for headers.
    pub(crate) prefetch_window: Option<f64>,
}

#[derive(Debug)]
pub(crate) struct Bodies {
    chain: Arc<dyn Chain>,
    policy: Policy,
    transfers: Transfers,
    congestion: CongestionController,
    assigner: Assigner,
    trimmer: Trimmer,
    head: HeadMonitor,
    distribution: Distribution,
    /// The records of outbound peers that have not reconnected.
    closed_records: BTreeMap<PeerId, DeliveryRecord>,
    /// Heights that were reported lost and are not yet back in the window.
    lost_heights: BTreeSet<u64>,
    /// Pruned bodies that a client waits for.
    pruned_heights: Vec<u64>,
    refill_height: u64,
    scanned_at: Seconds,
    /// When the executor last had a short backlog.
    caught_up_at: Seconds,
}

impl Bodies {
    /// Creates a scheduler that needs the bodies above `consumed_height`.
    pub(crate) fn new(
        now: Seconds,
        config: &Config,
        chain: Arc<dyn Chain>,
        memory: &Memory,
        consumed_height: u64,
    ) -> Self {
        let mut quota = config.staging_quota;
        if config.policy.memory_window {
            quota = quota.min(memory.budget().limit() as u64 * 3 / 4);
        }
        let has_lengths = chain.parse_header(chain.genesis_header()).body_length.is_some();
        let max_unknown_length = (!has_lengths).then(|| chain.max_body_length());
        let window = Window::new(consumed_height, quota, max_unknown_length);
        Self {
            chain,
            policy: config.policy,
            transfers: Transfers { window, sources: BTreeMap::new() },
            congestion: CongestionController::new(now),
            assigner: Assigner::default(),
            trimmer: Trimmer::default(),
            head: HeadMonitor::default(),
            distribution: Distribution::new(config),
            closed_records: BTreeMap::new(),
            lost_heights: BTreeSet::new(),
            pruned_heights: Vec::new(),
            refill_height: 0,
            scanned_at: now,
            caught_up_at: now,
        }
    }

    pub(crate) fn window(&self) -> &Window {
        &self.transfers.window
    }

    /// Payload bytes per second, headers included.
    pub(crate) fn get_download_rate(&self, now: Seconds) -> f64 {
        self.congestion.get_current_rate(now)
    }

    /// Whether this is a bulk download outside a fleet, which is well within the staging quota, the
    /// memory budget and the limit of requests per peer.
    pub(crate) fn tolerates_delay(
        &self,
        now: Seconds,
        peers: &PeerTable,
        memory: &Memory,
        commit_limit: u64,
    ) -> bool {
        let (window, bytes_per_second) = (self.window(), self.get_download_rate(now));
        commit_limit > window.get_written_height(window.consumed_height()) + MIN_BULK_BLOCK_COUNT
            && !self.distribution.is_active()
            && matches!(self.get_bottleneck(now), Bottleneck::Link | Bottleneck::Peers)
            && bytes_per_second < window.quota() as f64
            && bytes_per_second / 2.0 < memory.budget().available() as f64
            && peers
                .values()
                .all(|peer| peer.link().get_request_count() < MAX_PIPELINED_REQUESTS / 2)
    }

    /// What limits the download: the disk, memory, the link or the peers.
    pub(crate) fn get_bottleneck(&self, now: Seconds) -> Bottleneck {
        let network = if self.congestion.get_share().is_some() {
            Bottleneck::Link
        } else {
            Bottleneck::Peers
        };
        self.assigner.get_bottleneck(now).unwrap_or(network)
    }

    /// Whether the staging quota or the memory budget stops requests.
    pub(crate) fn is_window_limited(&self, now: Seconds) -> bool {
        self.window().is_at_quota() || self.get_bottleneck(now) == Bottleneck::Memory
    }

    /// Time until `slot` is complete; infinite if no copy is arriving.
    pub(crate) fn estimate_arrival(now: Seconds, peers: &PeerTable, slot: &Slot) -> Seconds {
        let best = collect_progress(now, peers, slot).into_iter().find(|it| it.is_delivering);
        best.map_or(f64::INFINITY, |best| best.transfer.arrival)
    }

    pub(crate) fn add_peer(
        &mut self,
        id: PeerId,
        peer: &Peer,
        node_id: u64,
        previous_id: Option<PeerId>,
    ) {
        self.distribution.add_peer(id, peer, node_id);
        let record = previous_id.and_then(|id| self.closed_records.remove(&id));
        self.transfers.sources.insert(id, Source::new(record.unwrap_or_default()));
    }

    /// Queues the peer's runs again, and keeps its record for its next connection.
    pub(crate) fn remove_peer(&mut self, now: Seconds, id: PeerId, peer: &Peer) {
        self.distribution.remove_peer(id);
        let mut source = self.transfers.sources.remove(&id).unwrap_or_default();
        if !source.requests.is_empty() && !source.is_replaced {
            source.record.failed_at = Some(now);
            if !source.is_reliable() {
                source.add_failure(now, Failure::Missing);
            }
        }
        for key in source.requests.into_values() {
            self.transfers.window.modify(key, |slot| slot.remove_attempt(id));
        }
        if !peer.is_inbound() {
            self.closed_records.insert(id, source.record);
        }
        if self.closed_records.len() > MAX_CLOSED_RECORD_COUNT {
            self.closed_records.pop_first();
        }
    }

    pub(crate) fn set_staging_quota(&mut self, bytes: u64) {
        self.transfers.window.set_quota(bytes);
        self.distribution.lower_cache_quota(bytes);
    }

    /// Records payload bytes of any kind.
    pub(crate) fn handle_progress(&mut self, now: Seconds, id: PeerId, delivery: &Delivery) {
        let bytes = delivery.new_bytes as f64;
        self.congestion.add_bytes(now, bytes);
        if delivery.kind == Some(PayloadKind::Bodies) {
            self.distribution.add_received_bytes(now, id, delivery.new_bytes as u64);
            self.congestion.add_transfer(id, bytes, delivery.busy_time);
            if let Some((source, rate)) = self.transfers.sources.get_mut(&id).zip(delivery.rate) {
                source.record.rate = Some(rate);
                source.record.rate_fraction = Some(rate / self.congestion.get_transfer_rate());
            }
        }
    }

    /// Queues the run of a failed request again. Returns whether it was a body request.
    pub(crate) fn handle_failure(
        &mut self,
        now: Seconds,
        peers: &mut PeerTable,
        request: (PeerId, RequestId),
        failure: Failure,
    ) -> bool {
        self.transfers.fail(now, peers, request, failure)
    }

    /// Handles a valid reply. `run` may be only the first blocks of what was requested.
    pub(crate) fn handle_verified(
        &mut self,
        context: Context,
        (id, request): (PeerId, RequestId),
        run: Run,
    ) -> Result<()> {
        let (Context { now, peers, log, .. }, transfers) = (context, &mut self.transfers);
        let is_outstanding = transfers.remove_attempt(id, request).is_some();
        let Some(slot) = transfers.window.slots().get(&run.first_height.into()) else {
            return Ok(());
        };
        let is_prefix = is_outstanding && run.last.height < slot.run.last.height;
        if slot.run != run && !is_prefix {
            return Ok(());
        }
        let (key, block_count) = (slot.key(), slot.run.block_count());
        self.finish_attempts(now, peers, id, key);
        let transfers = &mut self.transfers;
        if is_prefix {
            let records = log.read_headers(run.first_height, block_count)?;
            let blocks = describe_blocks(&*self.chain, run.first_height, &records);
            transfers.window.split(&blocks, run.block_count());
        }
        transfers.window.modify(key, |slot| slot.is_verified = true);
        Ok(())
    }

    /// Credits the peer `id` for the slot at `key`, and cancels the other requests for it.
    fn finish_attempts(&mut self, now: Seconds, peers: &mut PeerTable, id: PeerId, key: SlotKey) {
        let transfers = &mut self.transfers;
        let slot = &transfers.window.slots()[&key];
        let length = transfers.window.estimate_length(slot);
        let is_blocking = transfers.window.is_at_quota()
            && transfers.window.get_requestable_head().is_some_and(|head| head.run == slot.run);
        for progress in collect_progress(now, peers, slot) {
            let (attempt, overdue) = (progress.attempt, now - progress.attempt.expected_at);
            transfers.cancel(peers, attempt.peer, attempt.id);
            if let Some(winner) = peers.get_mut(&id) {
                winner.link_mut().charge_duplicate(length as usize);
            }
            if let Some(loser) = peers.get_mut(&attempt.peer).filter(|_| is_blocking) {
                let idle_bytes = overdue.min(MAX_BLAMELESS_LATENESS) * self.congestion.get_rate();
                loser.link_mut().charge_idle_link(idle_bytes as usize);
            }
            let source = transfers.sources.get_mut(&attempt.peer);
            let lateness = overdue + progress.transfer.arrival;
            // A peer that sends at the usual rate is late only because its queue was misjudged.
            let rate = peers[&attempt.peer].link().get_recent_rate();
            let is_slow = !(progress.is_delivering && self.congestion.has_fair_share(rate));
            if let Some(source) = source.filter(|_| is_slow && lateness > MAX_BLAMELESS_LATENESS) {
                source.start_backoff(now, lateness.min(2.0 * (now - attempt.sent_at)));
            }
        }
        transfers.sources.entry(id).and_modify(|source| source.add_delivery(length));
    }

    /// Returns whether the `length` bytes that were written for `run` are to be kept.
    pub(crate) fn handle_written(
        &mut self,
        now: Seconds,
        peers: &mut PeerTable,
        run: Run,
        length: usize,
    ) -> bool {
        self.assigner.add_written_bytes(now, length);
        let transfers = &mut self.transfers;
        transfers.join_pieces(peers, run);
        self.pruned_heights.retain(|height| !run.heights().contains(height));
        let slot = transfers.window.slots().get(&run.first_height.into());
        let Some(slot) = slot.filter(|slot| slot.run == run) else { return false };
        for attempt in slot.attempts.clone() {
            transfers.cancel(peers, attempt.peer, attempt.id);
        }
        transfers.window.complete(run, length)
    }

    /// Fetches the stored body at `height` again. `is_needed` if a commit waits for it.
    pub(crate) fn handle_lost(&mut self, height: u64, is_needed: bool) {
        let has_capacity = self.lost_heights.len() < MAX_REPAIR_COUNT
            && self.window().slots().len() < MAX_SLOT_COUNT + MAX_REPAIR_COUNT;
        if has_capacity || is_needed {
            self.lost_heights.insert(height);
        }
    }

    pub(crate) fn set_pruned_heights(&mut self, heights: Vec<u64>) {
        self.pruned_heights = heights;
    }

    /// Queues the `count` bodies from `first_height`, which are below the window's end and in no slot.
    fn queue_missing(
        &mut self,
        log: &mut dyn MainLog,
        first_height: u64,
        count: usize,
    ) -> Result<()> {
        let records = log.read_headers(first_height, count)?;
        self.transfers.window.insert_missing(&describe_blocks(
            &*self.chain,
            first_height,
            &records,
        ));
        Ok(())
    }

    /// Frees the quota of the bodies up to `height`, and returns their bytes.
    pub(crate) fn set_consumed_height(&mut self, now: Seconds, height: u64) -> u64 {
        let first_height = self.window().consumed_height() + 1;
        let bytes = self.transfers.window.set_consumed_height(height);
        self.distribution.handle_consumed(now, first_height, bytes);
        bytes
    }

    /// The lowest height that is kept for other members of the fleet.
    pub(crate) fn get_relay_height(&self) -> u64 {
        self.distribution.get_relay_height()
    }

    /// The part of a wait for a commit that is left to the fleet, if this node relies on one.
    pub(crate) fn get_search_grace_time(&self, now: Seconds) -> Option<Seconds> {
        self.distribution.get_search_grace_time(now)
    }

    /// Whether other members are downloading too.
    pub(crate) fn is_in_fleet(&self) -> bool {
        self.distribution.is_active()
    }

    pub(crate) fn set_sites(&mut self, sites: SiteMap) {
        self.distribution.set_sites(sites);
    }

    pub(crate) fn get_sites_status(&self) -> SitesStatus {
        self.distribution.get_sites_status()
    }

    /// Sees every message, before the component that it is for.
    pub(crate) fn handle_message(&mut self, now: Seconds, id: PeerId, message: &Message) {
        self.distribution.handle_message(now, id, message);
    }

    /// Forgets the bodies above `height`, and cancels their requests.
    pub(crate) fn truncate(&mut self, peers: &mut PeerTable, height: u64) {
        for attempt in self.transfers.window.truncate(height).into_iter().flat_map(|it| it.attempts)
        {
            self.transfers.cancel(peers, attempt.peer, attempt.id);
        }
    }

    /// Forgets all bodies, and continues above `height`.
    pub(crate) fn skip_to(&mut self, peers: &mut PeerTable, height: u64) {
        self.truncate(peers, 0);
        self.transfers.window.skip_to(height);
    }

    /// Queues the lost bodies, and the next pruned ones that the retention or the executor requires.
    fn queue_repairs(&mut self, context: &mut Context, committer: &mut Committer) -> Result<()> {
        while let Some(&height) = self.lost_heights.first() {
            let is_kept =
                committer.durable().holds_body(height) && height <= self.window().end_height();
            if is_kept && !self.window().is_missing(height) {
                self.queue_missing(context.log, height, 1)?;
                context.counters.repairs += 1;
            }
            self.lost_heights.remove(&height);
        }
        let lowest_height = committer.get_lowest_body_height();
        self.pruned_heights.retain(|height| *height < lowest_height);
        for height in self.pruned_heights.clone() {
            if !self.window().is_missing(height) {
                self.queue_missing(context.log, height, 1)?;
            }
        }
        let needed_height = self.pruned_heights.iter().copied().min().unwrap_or(lowest_height);
        self.transfers.window.remove_unrequested_below(needed_height);
        for _ in 0..FILL_STEP_COUNT {
            let (window, Some(heights)) = (self.window(), committer.find_unqueued_heights()) else {
                break;
            };
            if window.iter_heights(0..heights.start).count() >= MAX_REPAIR_COUNT {
                break;
            }
            // Slots of an earlier backfill may still be in the window.
            let (first_height, is_queued) = (heights.start, window.is_missing(heights.start));
            let heights = heights.take(FILL_COUNT as usize);
            let count = heights.take_while(|it| window.is_missing(*it) == is_queued).count();
            if !is_queued {
                self.queue_missing(context.log, first_height, count)?;
            }
            committer.mark_queued(first_height + count as u64);
        }
        Ok(())
    }

    /// Slides the window toward `max_height` as far as the quota allows. There is no low-water
    /// mark. Returns whether it should be called again at once.
    pub(crate) fn fill_window(
        &mut self,
        mut context: Context,
        committer: &mut Committer,
        mut max_height: u64,
    ) -> Result<bool> {
        self.queue_repairs(&mut context, committer)?;
        let window = &mut self.transfers.window;
        let is_limit_final =
            max_height < context.commit_limit.saturating_add(MAX_UNCONFIRMED_COUNT);
        let limit_height = context.commit_limit.max(self.distribution.get_min_limit(max_height));
        if self.policy.low_water_refill {
            if self.refill_height <= window.consumed_height() + LOW_WATER_MARK {
                self.refill_height = window.consumed_height() + HIGH_WATER_MARK;
            }
            max_height = max_height.min(self.refill_height);
        }
        for _ in 0..FILL_STEP_COUNT {
            window.update_limit(if is_limit_final { limit_height } else { u64::MAX });
            let end_height = window.end_height();
            if end_height >= max_height || !committer.needs_new_bodies() || !window.has_capacity() {
                return Ok(false);
            }
            let count = (FILL_COUNT - end_height % FILL_COUNT).min(max_height - end_height);
            window.append(&read_blocks(context.log, &*self.chain, end_height + 1, count as usize)?);
        }
        Ok(true)
    }

    /// Sends and cancels requests. Returns the connections to replace.
    pub(crate) fn schedule_requests(
        &mut self,
        context: Context,
    ) -> Result<Vec<(PeerId, Reconnect)>> {
        let (now, window) = (context.now, &self.transfers.window);
        self.congestion.update(
            now,
            self.head.delay().max(self.assigner.queue_delay().min(MAX_QUEUE_DELAY) / 2.0),
        );
        let written_bytes =
            window.count_written_up_to(window.get_written_height(window.consumed_height()));
        let rate = self.congestion.get_rate();
        // A faster executor catches up after a gap, so only the link must not run out of work.
        let executor_backlog = written_bytes as f64 / rate / 2.0;
        if executor_backlog < MAX_FAST_EXECUTOR_BACKLOG {
            self.caught_up_at = now;
        }
        let is_executor_faster = now - self.caught_up_at <= MAX_CATCH_UP_TIME;
        let request_count: usize =
            self.transfers.sources.values().map(|it| it.requests.len()).sum();
        let open_bytes =
            window.estimate_queued_bytes() + request_count as f64 * window.mean_length();
        let idle_start = if is_executor_faster { open_bytes / rate } else { 0.0 };
        let pass = &mut Pass {
            idle_start,
            context: Context { log: context.log, ..context },
            chain: &*self.chain,
            transfers: &mut self.transfers,
            congestion: &self.congestion,
            max_part_length: f64::INFINITY,
            piece_offset: 0.0,
            spare_transfer_count: usize::MAX,
            head_height: 0,
            executor_backlog,
        };
        self.distribution.update(pass);
        let is_hedging = !self.policy.timeouts_only;
        let mut reconnects = self.head.advance(pass, &self.distribution, is_hedging)?;
        // The new connection must get the head run at once.
        for (id, _) in reconnects.iter().filter(|it| it.1 == Reconnect::HeadOfLine) {
            pass.transfers.sources.entry(*id).and_modify(|source| source.record.tried_at = None);
        }
        if now - self.scanned_at >= SCAN_INTERVAL {
            self.scanned_at = now;
            reconnects.extend(self.trimmer.trim_queues(pass, &self.head));
            if is_hedging {
                duplicate_late_runs(pass, &self.distribution, &self.head)?;
            }
        }
        for lane in [Lane::Import, Lane::Site, Lane::Spare] {
            assign_ranked_runs(pass, &mut self.distribution, lane)?;
        }
        if self.distribution.has_assignable_peer()
            || pass.window().iter_background(0).next().is_some()
        {
            self.assigner.assign_runs(pass, &self.distribution)?;
        }
        let replaced_ids: BTreeSet<_> = reconnects.iter().map(|it| it.0).collect();
        for (id, source) in &mut self.transfers.sources {
            source.is_replaced = replaced_ids.contains(id);
        }
        Ok(reconnects)
    }

    /// Checks the window, and that each attempt is a live request and vice versa.
    pub(crate) fn check_invariants(&self, max_height: u64) -> std::result::Result<(), String> {
        let Transfers { window, sources } = &self.transfers;
        window.check_invariants()?;
        let mut attempt_count = 0;
        for (key, slot) in window.slots() {
            attempt_count += slot.attempts.len();
            let find_key = |it: &window::Attempt| sources.get(&it.peer)?.requests.get(&it.id);
            if slot.attempts.iter().any(|attempt| find_key(attempt) != Some(key)) {
                return Err(format!("{slot:?} is neither queued nor in flight"));
            }
        }
        let request_count: usize = sources.values().map(|source| source.requests.len()).sum();
        if request_count != attempt_count {
            return Err(format!("{request_count} requests but {attempt_count} attempts"));
        }
        if window.end_height() > max_height {
            return Err(format!(
                "the window ends at {}, above the download tip",
                window.end_height()
            ));
        }
        Ok(())
    }
}
