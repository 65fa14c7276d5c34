//! Follows a body request from its first bytes to its write, and credits or blames its peers.

use super::head::collect_progress;
use super::window::{MAX_SLOT_COUNT, SlotKey};
use super::{Bodies, Context, Failure};
use crate::meter::Seconds;
use crate::peers::PeerTable;
use crate::peers::link::Delivery;
use crate::tree::Result;
use crate::wire::PayloadKind;
use crate::{PeerId, RequestId, Run};

/// A peer that loses a race is blamed if it would have been this much later than its estimate.
const MAX_BLAMELESS_LATENESS: Seconds = 0.5;
/// Most runs that one reply splits, after the bodies have become longer than they were grouped for.
const MAX_REGROUPED_COUNT: usize = 4;

impl Bodies {
    /// Records payload bytes of any kind.
    pub(crate) fn handle_progress(&mut self, now: Seconds, id: PeerId, delivery: &Delivery) {
        let bytes = delivery.new_bytes as f64;
        self.congestion.add_bytes(now, bytes);
        if delivery.kind == Some(PayloadKind::Bodies) {
            self.transfers.record_reply_start(now, id, delivery.id);
            self.distribution.add_received_bytes(now, id, delivery.new_bytes as u64);
            self.congestion.add_transfer(id, bytes, delivery.busy_time);
            if let Some((source, rate)) = self.transfers.sources.get_mut(&id).zip(delivery.rate) {
                source.record.rate = Some(rate);
                source.record.rate_fraction = Some(rate / self.congestion.get_transfer_rate());
            }
        } else {
            self.distribution.add_header_bytes(now, id, bytes);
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

    /// Returns the run of the outstanding `request` to the peer `id`.
    pub(crate) fn find_requested_run(&self, id: PeerId, request: RequestId) -> Option<Run> {
        let key = self.transfers.sources.get(&id)?.requests.get(&request)?;
        Some(self.window().slots()[key].run)
    }

    /// Halves `run`, for which a mirror has failed, if it is queued. The next failure halves it again,
    /// until no run has damage of two mirrors.
    pub(crate) fn split_failed_run(&mut self, context: Context, run: Run) -> Result<()> {
        let slots = self.transfers.window.slots();
        let is_divisible = slots.len() < MAX_SLOT_COUNT
            && run.block_count() > 1
            && (slots.get(&run.first_height.into()))
                .is_some_and(|it| it.run == run && it.is_queued());
        match is_divisible {
            true => self.transfers.split_run(context.log, &*self.chain, run, run.block_count() / 2),
            false => Ok(()),
        }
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
        let (key, requested_run) = (slot.key(), slot.run);
        self.finish_attempts(now, peers, id, key);
        self.transfers.sources.entry(id).and_modify(|it| it.streak_count += run.block_count());
        if is_prefix {
            // A peer without runs goes on to send the other blocks.
            if peers.get(&id).is_some_and(|peer| !peer.capabilities().body_runs) {
                peers.cancel_request(id, request);
            }
            self.transfers.window.record_short_reply(requested_run, run.block_count());
            self.transfers.split_run(log, &*self.chain, requested_run, run.block_count())?;
        }
        self.transfers.window.modify(key, |slot| slot.is_verified = true);
        for _ in 0..MAX_REGROUPED_COUNT {
            let Some((run, count)) = self.transfers.window.find_oversized_run() else { break };
            self.transfers.split_run(log, &*self.chain, run, count)?;
        }
        Ok(())
    }

    /// Credits the peer `id` for the slot at `key`, and cancels the other requests for it.
    pub(super) fn finish_attempts(
        &mut self,
        now: Seconds,
        peers: &mut PeerTable,
        id: PeerId,
        key: SlotKey,
    ) {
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
                if !progress.is_delivering {
                    source.reset_trust();
                }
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
        // Members divide the blocks among themselves by stripes, which runs must not span.
        transfers.window.set_grouping(!self.distribution.is_active());
        transfers.join_pieces(peers, run);
        self.pruned_heights.retain(|height| !run.heights().contains(height));
        let slot = transfers.window.slots().get(&run.first_height.into());
        let Some(slot) = slot.filter(|slot| slot.run == run) else { return false };
        for attempt in slot.attempts.clone() {
            transfers.cancel(peers, attempt.peer, attempt.id);
        }
        transfers.window.complete(run, length)
    }
}
