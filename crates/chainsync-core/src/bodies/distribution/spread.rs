//! Makes nodes without a common fleet key request different runs from their shared sources.
//!
//! Nodes that all download in height order never have a body that another lacks. So while peers limit
//! the rate and some of them are downloading too, each node defers each run by a random distance of
//! its own. That changes only the order: the sources always have runs to send.

use std::collections::BTreeSet;

use super::election::compute_weight;
use crate::bodies::pass::Pass;
use crate::bodies::window::Slot;
use crate::meter::{Meter, Seconds};

/// A run is deferred by up to this many runs for each downloading peer, within the following counts.
const RUN_COUNT_PER_PEER: usize = 4;
const RUN_COUNTS: (usize, usize) = (32, 512);
/// The sources may be asked for the first runs in that order: at least this many, and as many as take
/// them the following time.
const MIN_INCLUDED_COUNT: usize = 4;
const INCLUDED_TIME: Seconds = 0.5;
/// The head run is left to its turn, and to the downloading peers, for this long.
const HEAD_DELAY: Seconds = 4.0;
/// Any peer can claim to be downloading. So the order lasts only this long after such peers have
/// supplied the following part of the rate, and is tried again at the interval after that.
const TRIAL_TIME: Seconds = 10.0;
const MIN_RELAY_RATE_FRACTION: f64 = 0.1;
const TRIAL_INTERVAL: Seconds = 120.0;
/// Time constant of the rate at which they supply bodies.
const RELAY_RATE_TIME: Seconds = 2.0;

#[derive(Debug)]
pub(super) struct Spread {
    seed: u64,
    /// Body bytes from the downloading peers.
    relay_meter: Meter,
    /// When the downloading peers last supplied that part, or else first appeared.
    supplied_at: Option<Seconds>,
    /// The first heights of the runs that sources are not asked for yet, while the order applies.
    /// Runs beyond them are not deferred, because slow and distant sources need those.
    deferred_heights: Option<BTreeSet<u64>>,
}

impl Spread {
    pub(super) fn new(seed: u64) -> Self {
        let (seed, relay_meter) = (compute_weight(seed, 1), Meter::new(RELAY_RATE_TIME));
        Self { seed, relay_meter, supplied_at: None, deferred_heights: None }
    }

    /// Records body `bytes` from a peer that is downloading too.
    pub(super) fn add_relayed_bytes(&mut self, now: Seconds, bytes: f64) {
        self.relay_meter.add(now, bytes);
    }

    pub(super) fn is_included(&self, slot: &Slot) -> bool {
        !slot.attempts.is_empty()
            || self.deferred_heights.as_ref().is_none_or(|it| !it.contains(&slot.run.first_height))
    }

    pub(super) fn get_head_delay(&self) -> Seconds {
        if self.deferred_heights.is_some() { HEAD_DELAY } else { 0.0 }
    }

    /// Returns whether the order applies to a node that downloads at `rate`.
    fn update_trial(&mut self, now: Seconds, rate: f64) -> bool {
        let is_supplied = self.relay_meter.get_rate(now) > MIN_RELAY_RATE_FRACTION * rate;
        self.supplied_at.take_if(|_| is_supplied);
        (now - *self.supplied_at.get_or_insert(now)) % TRIAL_INTERVAL < TRIAL_TIME
    }

    /// `peer_count` connections are to peers that download the same bodies.
    pub(super) fn update(&mut self, pass: &Pass, peer_count: usize) {
        self.deferred_heights = None;
        if peer_count == 0
            || !self.update_trial(pass.now(), pass.congestion.get_rate())
            || pass.congestion.get_share().is_some()
        {
            return;
        }
        let window = pass.window();
        let range = (RUN_COUNT_PER_PEER * peer_count).clamp(RUN_COUNTS.0, RUN_COUNTS.1) as f64;
        let count = INCLUDED_TIME * pass.congestion.get_rate() / window.mean_length();
        let count = MIN_INCLUDED_COUNT.max(count as usize);
        let slots = window.iter_requestable(window.consumed_height() + 1..u64::MAX);
        let mut runs: Vec<_> = (slots.filter(|slot| slot.is_queued()))
            .take(2 * range as usize + count)
            .map(|slot| {
                let height = slot.run.first_height;
                let fraction = compute_weight(self.seed, height) as f64 / u64::MAX as f64;
                let is_held = pass
                    .context
                    .peers
                    .values()
                    .any(|it| it.is_downloading() && it.has_run(slot.run));
                let deferral = range * (fraction + f64::from(is_held));
                (window.estimate_distance(slot) / window.mean_length() + deferral, height)
            })
            .collect();
        runs.sort_unstable_by(|left, right| left.0.total_cmp(&right.0));
        runs.dedup_by_key(|run| run.1);
        self.deferred_heights = Some(runs.iter().skip(count).map(|run| run.1).collect());
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn peers_that_supply_little_change_the_order_only_in_short_trials() {
        let counts = [0.0, 5.0, 50.0].map(|relayed_bytes| {
            let mut spread = Spread::new(1);
            let is_applied = |now: &Seconds| {
                spread.add_relayed_bytes(*now, relayed_bytes);
                spread.update_trial(*now, 100.0)
            };
            (0..240).map(f64::from).filter(is_applied).count()
        });
        assert_eq!(counts, [20, 20, 240]);
    }
}
