//! The next missing stripes, and how many relays hold each.
//!
//! A *stripe* is the unit that one node imports. It is a run where headers commit to body lengths,
//! and otherwise an aligned range of heights whose length the importers agree on.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use super::election::Election;
use super::mesh::is_underused;
use super::neighbors::{Neighbors, Role};
use crate::bodies::pass::Pass;
use crate::bodies::source::Source;
use crate::bodies::window::{Slot, Window};
use crate::meter::Seconds;
use crate::peers::Peer;

/// The horizon has this much download time of missing bodies, within the following counts. Members
/// can keep each other's uplinks busy only if they hold different bodies.
const HORIZON_TIME: Seconds = 12.0;
const MIN_STRIPE_COUNT: usize = 64;
const MAX_STRIPE_COUNT: usize = 1024;
/// Members that are up to this many horizons apart share their importers.
const COHORT_HORIZON_COUNT: f64 = 1.5;
/// Slots of one stripe that are examined for one request.
const MAX_SCAN_COUNT: usize = 4;
/// Holders are counted again at this interval even without an announcement.
const RECOUNT_INTERVAL: Seconds = 0.5;
/// A peer with a higher penalty has recently withheld a body or sent it far too late.
const MAX_TRUSTED_PENALTY: Seconds = 0.5;

/// Whether the peer has delivered a body, and has no recent failure.
pub(super) fn is_trusted(now: Seconds, source: &Source) -> bool {
    source.has_delivered() && source.get_penalty(now) < MAX_TRUSTED_PENALTY
}

/// Returns the contiguous heights of the members that share importers with this node.
pub(super) fn compute_cohort(window: &Window, link_rate: f64) -> RangeInclusive<u64> {
    let bytes = (HORIZON_TIME * link_rate).max(MIN_STRIPE_COUNT as f64 * window.mean_length());
    let count = (COHORT_HORIZON_COUNT * bytes / window.get_mean_body_length()) as u64;
    let height = window.get_written_height(window.consumed_height());
    height.saturating_sub(count)..=height.saturating_add(count)
}

#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Holders {
    pub(super) local_count: u32,
    /// Whether a trusted remote relay holds the first run.
    pub(super) is_in_other_site: bool,
    /// Whether a trusted local relay holds some missing part.
    pub(super) is_arriving: bool,
    /// Whether over a third of them hold the first run, which is more than may lie.
    pub(super) is_in_site: bool,
}

#[derive(Clone, Debug)]
pub(super) struct Stripe {
    pub(super) heights: RangeInclusive<u64>,
    /// Bytes between the head run and the stripe, written or not.
    pub(super) distance: f64,
    pub(super) length: f64,
    pub(super) importer: Option<u64>,
    pub(super) holders: Holders,
    counted_at: Option<Seconds>,
}

impl Stripe {
    pub(super) fn last_height(&self) -> u64 {
        *self.heights.end()
    }

    fn iter_slots<'w>(&self, window: &'w Window) -> impl Iterator<Item = &'w Slot> + use<'w> {
        window.iter_requestable(*self.heights.start()..self.last_height() + 1)
    }

    /// The first few of its runs or ranges of pieces that are queued.
    pub(super) fn iter_queued<'w>(
        &self,
        window: &'w Window,
    ) -> impl Iterator<Item = &'w Slot> + use<'w> {
        self.iter_slots(window).filter(|slot| slot.is_queued()).take(MAX_SCAN_COUNT)
    }
}

#[derive(Debug, Default)]
pub(super) struct Horizon {
    /// By last height.
    stripes: BTreeMap<u64, Stripe>,
}

impl Horizon {
    pub(super) fn iter(&self) -> impl DoubleEndedIterator<Item = &Stripe> + ExactSizeIterator {
        self.stripes.values()
    }

    /// Moves the horizon to the current head run. `rate` is the download rate.
    pub(super) fn advance(
        &mut self,
        window: &Window,
        rate: f64,
        election: &Election,
        exponent: u8,
    ) {
        let previous = std::mem::take(&mut self.stripes);
        let Some(head) = window.get_requestable_head() else { return };
        let (mut height, mut bytes) = (head.run.first_height, 0.0);
        while self.stripes.len() < MAX_STRIPE_COUNT
            && (self.stripes.len() < MIN_STRIPE_COUNT || bytes < HORIZON_TIME * rate)
            && let Some(slot) = window.iter_requestable(height..u64::MAX).next()
        {
            let first_height = slot.run.first_height;
            let last_height = match slot.length {
                Some(_) => slot.run.last.height,
                None => first_height.next_multiple_of(1 << exponent),
            };
            let length = match slot.length {
                Some(_) => window.iter_run(slot.run).map(|it| window.estimate_length(it)).sum(),
                None => (last_height + 1 - first_height) as f64 * window.get_mean_body_length(),
            };
            let previous = previous.get(&last_height);
            let stripe = Stripe {
                heights: first_height..=last_height,
                distance: window.estimate_distance(slot) - window.estimate_distance(head),
                length,
                importer: election.find_importer(last_height),
                holders: previous.map(|it| it.holders).unwrap_or_default(),
                counted_at: previous.and_then(|it| it.counted_at),
            };
            (height, bytes) = (last_height + 1, bytes + stripe.length);
            self.stripes.insert(last_height, stripe);
        }
    }

    pub(super) fn clear(&mut self) {
        self.stripes.clear();
    }

    /// Makes the next [`Horizon::count_holders`] count those of the announced `ranges`.
    pub(super) fn invalidate(&mut self, ranges: impl Iterator<Item = RangeInclusive<u64>>) {
        for heights in ranges.take(MIN_STRIPE_COUNT) {
            let stripes = self.stripes.range_mut(heights.start()..).map(|(_, stripe)| stripe);
            let overlapping = stripes.take_while(|stripe| stripe.heights.start() <= heights.end());
            overlapping.take(MIN_STRIPE_COUNT).for_each(|stripe| stripe.counted_at = None);
        }
    }

    /// Updates the outdated counts, and drops those stripes that are complete.
    pub(super) fn count_holders(&mut self, pass: &Pass, neighbors: &Neighbors) {
        let (now, window) = (pass.now(), pass.window());
        let peers = pass.iter_peers().zip(neighbors.iter_roles());
        let relays: Vec<_> = peers
            .filter(|(_, role)| {
                matches!(role, Role::LocalRelay | Role::RemoteRelay | Role::OriginRelay)
            })
            .map(|((_, peer, source), role)| (peer, role, is_trusted(now, source)))
            .collect();
        let trusted_count = relays
            .iter()
            .filter(|(_, role, is_trusted)| *role == Role::LocalRelay && *is_trusted)
            .count();
        // Slow relays that announce everything must not keep the importers idle.
        let min_thirds = if is_underused(pass, neighbors) { 2 } else { 1 };
        self.stripes.retain(|_, stripe| {
            if stripe.counted_at.is_some_and(|at| now - at < RECOUNT_INTERVAL) {
                return true;
            }
            let Some(run) = stripe.iter_slots(window).next().map(|slot| slot.run) else {
                return false;
            };
            let queued: Vec<_> = stripe.iter_queued(window).collect();
            (stripe.holders, stripe.counted_at) = (Holders::default(), Some(now));
            let mut full_count = 0;
            let is_holder = |peer: &Peer| {
                peer.has_run(run) || queued.iter().any(|slot| pass.is_held_by(peer, slot))
            };
            for (peer, role, is_trusted) in relays.iter().filter(|(peer, ..)| is_holder(peer)) {
                if *role == Role::LocalRelay {
                    stripe.holders.local_count += 1;
                    stripe.holders.is_arriving |= is_trusted;
                    full_count += usize::from(*is_trusted && peer.has_run(run));
                } else {
                    stripe.holders.is_in_other_site |= *is_trusted && peer.has_run(run);
                }
            }
            stripe.holders.is_in_site = 3 * full_count > min_thirds * trusted_count;
            true
        });
    }
}
