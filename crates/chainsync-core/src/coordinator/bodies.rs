//! Routes inputs to the body scheduler.

use std::ops::RangeInclusive;

use super::Coordinator;
use crate::bodies::{Bodies, Context};
use crate::commit::Committer;
use crate::meter::Seconds;
use crate::tree::Result;
use crate::{BodyError, Bottleneck, DisconnectCause, Now, PeerId, RequestId, Run, Storage};

/// A commit that waits for the backfill gives it the priority after this long.
const MAX_BACKFILL_DELAY: Seconds = 2.0;

impl<S: Storage> Coordinator<S> {
    fn borrow_bodies(&mut self) -> (&mut Bodies, Context<'_>, &mut Committer) {
        // The backfill yields to the runs up to this height, unless that has stopped the commits.
        let is_backfill_late = self.commit.is_waiting_for_backfill()
            && self.get_active_bootstrap().is_none()
            && self.progress.get_wait_time(self.clock.now()) > MAX_BACKFILL_DELAY;
        let max_height =
            if is_backfill_late { self.commit.first_body_height() - 1 } else { u64::MAX };
        let commit_limit = self.get_required_height().min(max_height);
        let context = Context {
            now: self.clock.now(),
            peers: &mut self.peers,
            log: &mut self.tree,
            memory: &self.memory,
            counters: &mut self.counters,
            commit_limit,
            is_withholding: self.announcer.claims().max_body_height < u64::MAX,
            is_relaying_headers: self.headers.is_relaying(),
            prefetch_window: self.headers.get_prefetch_window(self.clock.now()),
        };
        (&mut self.bodies, context, &mut self.commit)
    }

    pub(super) fn fill_window(&mut self) -> Result<()> {
        let limit_height = self.update_window_limit().unwrap_or(u64::MAX);
        let max_height = self.tree.get_download_tip().id.height.min(limit_height);
        let (bodies, context, committer) = self.borrow_bodies();
        self.has_pending_work |= bodies.fill_window(context, committer, max_height)?;
        Ok(())
    }

    /// Returns a read of the headers that body requests will need, for another thread. If the driver
    /// never calls this, the coordinator reads them itself.
    pub fn poll_page_read(&mut self) -> Option<crate::PageRead> {
        self.bodies.poll_page_read()
    }

    pub(super) fn request_bodies(&mut self) -> Result<()> {
        let written_height =
            self.bodies.window().get_written_height(self.commit.get_consumed_height());
        // Below a checkpoint no commit waits for a challenger, and its challenge outlives a reconnect.
        let is_checkpointed = written_height < self.tree.anchor.find_checkpoint_height(u64::MAX);
        let (bodies, context, _) = self.borrow_bodies();
        for (id, reconnect) in bodies.schedule_requests(context)? {
            match is_checkpointed {
                true => self.peers.close(id, DisconnectCause::closed(reconnect.get_reason())),
                false => self.peers.reconnect(id, reconnect.get_reason()),
            }
        }
        Ok(())
    }

    pub(super) fn update_subflows(&mut self) -> Result<()> {
        let now = self.clock.now();
        if self.subflows.is_due(now) {
            let is_peer_limited = self.find_bottleneck() == Bottleneck::Peers;
            // Members share full links, where a trial would only take rate from the others.
            let is_peer_limited = is_peer_limited && !self.bodies.is_in_fleet();
            let (stored_bytes, free_bytes) =
                (self.counters.stored_bytes, self.memory.budget().available());
            self.subflows.update(now, &mut self.peers, stored_bytes, is_peer_limited, free_bytes);
        }
        Ok(())
    }

    pub(super) fn handle_body_lost(&mut self, height: u64) {
        let is_needed = height > self.commit.get_consumed_height();
        if is_needed {
            self.commit.lower_executable_height(height - 1);
        }
        self.bodies.handle_lost(height, is_needed);
    }

    pub(super) fn handle_have(&mut self, id: PeerId, ranges: Vec<RangeInclusive<u64>>) {
        let Some(peer) = self.peers.get_mut(&id) else { return };
        if peer.is_downloading() {
            peer.record_relaying(self.clock.now());
        }
        peer.add_announced(ranges, self.commit.get_consumed_height());
        let headroom = self.memory.get_headroom(crate::MemoryClass::Auxiliary);
        peer.reserve_announcements(self.bodies.announcement_budget(), headroom);
    }

    pub(super) fn handle_have_pieces(&mut self, id: PeerId, bodies: Vec<(u64, u128)>) {
        let Some(peer) = self.peers.get_mut(&id) else { return };
        if peer.is_downloading() {
            peer.record_relaying(self.clock.now());
        }
        peer.add_pieces(bodies, self.commit.get_consumed_height());
        let headroom = self.memory.get_headroom(crate::MemoryClass::Auxiliary);
        peer.reserve_announcements(self.bodies.announcement_budget(), headroom);
    }

    /// Returns the bytes that are reserved for what the peers have announced.
    pub fn count_announcement_bytes(&self) -> usize {
        self.bodies.announcement_budget().used()
    }

    pub(super) fn handle_bodies_verified(
        &mut self,
        id: PeerId,
        request: RequestId,
        run: Run,
        result: std::result::Result<(), BodyError>,
    ) -> Result<()> {
        self.bodies.settle_pieces(&mut self.peers, (id, request), run, result.is_ok());
        if let Err(error) = result {
            self.peers.close(id, DisconnectCause::Violation(error.to_string()));
            if self.peers.get(&id).is_some_and(|peer| peer.is_mirror()) {
                return self.handle_unanswered(id, request, false);
            }
            self.counters.failed_requests += 1;
            return Ok(());
        }
        self.record_delivery(id);
        let (bodies, context, _) = self.borrow_bodies();
        bodies.handle_verified(context, (id, request), run)
    }

    /// Ends a request that has no usable reply. A mirror's damage lasts, so its run is split.
    pub(super) fn handle_unanswered(
        &mut self,
        id: PeerId,
        request: RequestId,
        is_busy: bool,
    ) -> Result<()> {
        let is_mirror = self.peers.get(&id).is_some_and(|peer| peer.is_mirror());
        let run = self.bodies.find_requested_run(id, request).filter(|_| is_mirror);
        self.handle_refusal(id, request, is_busy);
        let Some(run) = run else { return Ok(()) };
        let (bodies, context, _) = self.borrow_bodies();
        bodies.split_failed_run(context, run)
    }

    pub(super) fn handle_pieces_verified(&mut self, id: PeerId, request: RequestId, run: Run) {
        self.record_delivery(id);
        self.counters.piece_replies += 1;
        let (bodies, context, _) = self.borrow_bodies();
        if let Some(pieces) = bodies.handle_pieces(context, (id, request), run) {
            self.announcer.handle_pieces(run.first_height, pieces);
        }
    }

    fn record_delivery(&mut self, id: PeerId) {
        if let Some(peer) = self.peers.get_mut(&id) {
            peer.record_delivery(self.clock.now());
            peer.link_mut().timeout_count = 0;
        }
    }

    /// Returns the height up to which the node has the bodies of its offered tip.
    pub fn get_offered_body_height(&self) -> u64 {
        let height = self.bodies.window().get_written_height(self.commit.get_consumed_height());
        height.min(self.offered_tip.height)
    }

    /// Returns the bytes that are reserved for incomplete bodies.
    pub fn count_partial_body_bytes(&self) -> usize {
        self.memory.get_share(crate::MemoryClass::PartialBody).used()
    }

    /// Fetches the pruned bodies at `heights` for a client, instead of those of the last call. The
    /// driver passes each reply to [`Coordinator::handle_pruned_bodies`].
    pub fn fetch_pruned_bodies(&mut self, heights: Vec<u64>) {
        self.has_pending_work = true;
        self.bodies.set_pruned_heights(heights);
    }

    /// Ends the request for `length` bytes of verified bodies that the store has pruned. Returns
    /// `false` if it needs them again, and the driver must write them.
    pub fn handle_pruned_bodies(&mut self, run: Run, length: usize) -> bool {
        let is_pruned = run.last.height < self.commit.get_lowest_body_height();
        if is_pruned {
            self.bodies.handle_written(self.clock.now(), &mut self.peers, run, length);
        }
        is_pruned
    }

    /// Reports that `length` bytes of verified bodies are written. If this returns `true`, the
    /// driver must add them to the store's index before any other call; otherwise they are a
    /// duplicate or no longer on the main chain, and it drops them.
    pub fn handle_bodies_written(&mut self, now: Now, run: Run, length: usize) -> bool {
        self.clock.advance(now);
        self.has_pending_work = true;
        let is_kept = self.bodies.handle_written(self.clock.now(), &mut self.peers, run, length);
        if is_kept {
            self.counters.stored_bytes += length as u64;
            if self.commit.handle_written(run) {
                self.progress.handle_backfill(self.clock.now());
            }
            self.announcer.handle_written(run);
        }
        is_kept
    }
}
