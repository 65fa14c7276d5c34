//! Detects sources that too many members ask at once. See `journal/fleet-overload.md`.
//!
//! A source without admission control divides its uplink between all requests. Each body then takes
//! longer than the members wait for it, so all of them ask for the next one too, and that never ends.

use super::neighbors::Neighbors;
use super::probing::MIN_SOURCE_COUNT;
use super::{Distribution, SEARCHER_COUNT};
use crate::PeerId;
use crate::bodies::Reconnect;
use crate::bodies::pass::Pass;
use crate::bodies::trim::compute_drain_time;
use crate::meter::Seconds;
use crate::timeouts::PROOF_DURATION;
use crate::wire::MAX_RUN_BYTES;

/// The sources are *overloaded* if their rates add up to less than one run a second.
const OVERLOAD_RATE: f64 = MAX_RUN_BYTES as f64;
/// The rates are valid for this long, and as much longer for each member that precedes this node.
const VALIDITY_PER_TURN: Seconds = 10.0;
/// A source is judged once it has had a request for this long.
const TRIAL_TIME: Seconds = 1.0;
/// It then keeps a reply that is complete within this time.
const MAX_KEPT_ARRIVAL: Seconds = 5.0;
/// Otherwise it gets no request for this long. If it becomes adequately fast meanwhile, the progress
/// promise still leaves it [`PROOF_DURATION`].
const DEFERRAL_TIME: Seconds = 7.0;

#[derive(Debug, Default)]
pub(super) struct SourceLoad {
    /// When a source last sent body bytes.
    received_at: Option<Seconds>,
}

impl SourceLoad {
    pub(super) fn record_bytes(&mut self, now: Seconds) {
        self.received_at = Some(now);
    }

    /// Judges the sources that hold the head run. About `turn` members of the site precede this node.
    pub(super) fn is_overloaded(&self, pass: &Pass, neighbors: &Neighbors, turn: f64) -> bool {
        let sources = neighbors.iter().filter(|(_, it)| it.holds_head && it.role.is_source());
        let (mut rates, mut untried) = (Vec::new(), Vec::new());
        for (id, neighbor) in sources {
            match pass.get_peer(id).1.record.rate {
                None if neighbor.is_untried => untried.push(neighbor),
                rate => rates.extend(rate),
            }
        }
        // A round of probes stands for the other outside peers, which probes of all would overload.
        untried.iter().all(|it| !it.is_member && rates.len() >= MIN_SOURCE_COUNT)
            && self.received_at.is_some_and(|at| pass.now() - at < VALIDITY_PER_TURN * (1.0 + turn))
            && (f64::MIN_POSITIVE..OVERLOAD_RATE).contains(&rates.iter().sum())
    }
}

impl Distribution {
    pub(super) fn has_overloaded_sources(&self) -> bool {
        self.overloaded_since.is_some()
    }

    /// Whether this node leaves overloaded sources to the first members of its site and to the owner
    /// of each stripe. Those may fail, so their number grows while no piece of the head run arrives.
    pub(super) fn is_yielding(&self) -> bool {
        self.overloaded_since.is_some_and(|since| {
            let wait_time = self.updated_at - since.max(self.deadline.progressed_at());
            self.estimate_turn() >= SEARCHER_COUNT + wait_time.max(0.0) / VALIDITY_PER_TURN
        })
    }

    /// Returns the time from which a [deferred](Self::cancel_source_requests) source gets no request.
    /// At the head run's deadline each gets a new trial, since its rate may have risen.
    pub(super) fn find_deferral_start(&self) -> Option<Seconds> {
        let start = self.updated_at - DEFERRAL_TIME;
        match self.deadline.get_missed_time() {
            Some(missed_at) => self.is_yielding().then_some(start.max(missed_at)),
            None => (self.has_overloaded_sources() && !self.is_yielding()).then_some(start),
        }
    }

    /// Cancels the requests to overloaded sources but one, and defers those that have failed a trial.
    /// Returns the connections to replace, since only that stops a reply that has started.
    pub(in crate::bodies) fn cancel_source_requests(
        &self,
        pass: &mut Pass,
    ) -> Vec<(PeerId, Reconnect)> {
        let (is_yielding, is_missed) = (self.is_yielding(), self.deadline.is_missed());
        if !self.has_overloaded_sources() || (is_missed && !is_yielding) {
            return Vec::new();
        }
        let (now, mut requests) = (pass.now(), Vec::new());
        let source_ids = self.neighbors.iter().filter(|(_, it)| it.role.is_source());
        let source_ids: Vec<_> = source_ids.map(|(id, _)| id).collect();
        for &id in &source_ids {
            let (peer, source) = pass.get_peer(id);
            // No member imports a repair or a backfill for this node.
            let shared = source.requests.iter().filter(|(_, it)| it.height > self.consumed_height);
            requests.extend(shared.map(|(&request, &key)| {
                (id, request, key, peer.link().estimate_arrival(now, request))
            }));
        }
        requests.sort_by(|left, right| {
            left.2.height.cmp(&right.2.height).then(left.3.total_cmp(&right.3))
        });
        let kept = requests.iter().copied().find(|(_, _, key, _)| {
            let stripe = self.horizon.find_stripe(&pass.window().slots()[key]);
            let is_import = self.is_importing() && stripe.is_some_and(|it| it.is_own());
            !is_yielding || (is_import && !is_missed)
        });
        for (id, request, ..) in requests {
            if is_yielding && !is_missed {
                if kept.is_none_or(|it| (it.0, it.1) != (id, request)) {
                    pass.cancel(id, request);
                }
            } else if kept.is_none_or(|it| it.0 != id) && self.has_failed_trial(pass, id) {
                pass.cancel(id, request);
                pass.transfers.sources.entry(id).and_modify(|it| it.record.deferred_at = Some(now));
            }
        }
        let is_occupied = |id: &PeerId| {
            let peer = pass.get_peer(*id).0;
            !peer.is_inbound()
                && peer.link().estimate_cancelled_time() > compute_drain_time(peer.link())
        };
        let occupied_ids = source_ids.into_iter().filter(is_occupied);
        occupied_ids.map(|id| (id, Reconnect::CancelledReplies)).collect()
    }

    /// Whether the source `id` is sending a long reply more slowly than an adequately fast peer, and
    /// this node's link is not the cause. So the progress promise does not depend on that reply.
    fn has_failed_trial(&self, pass: &Pass, id: PeerId) -> bool {
        let (now, (peer, source)) = (pass.now(), pass.get_peer(id));
        let min_rate = OVERLOAD_RATE.min(pass.chain.max_body_length() as f64 / PROOF_DURATION);
        let first = peer.link().iter_replies(now).next();
        source.requested_at.is_some_and(|at| now - at > TRIAL_TIME)
            && self.download_meter.get_rate(now) < min_rate
            && first.is_some_and(|it| it.received > 0 && it.arrival > MAX_KEPT_ARRIVAL)
    }
}
