//! The next missing stripes, who holds each, and which of them this node imports.
//!
//! A *stripe* is the unit that one node imports. Where headers commit to body lengths it is a run
//! as it was before any split, or an aligned range of the pieces of a long body, and otherwise an
//! aligned range of heights. The importers agree on the length of these ranges.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use super::election::{Election, compute_weight};
use super::neighbors::{Neighbors, Role};
use crate::bodies::pass::Pass;
use crate::bodies::pieces::supports_pieces;
use crate::bodies::window::{Slot, Window};
use crate::meter::Seconds;
use crate::peers::Peer;
use crate::pieces::{MAX_PIECE_COUNT, PieceLayout, PieceRange, create_mask};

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
/// After an announcement they are counted at this interval for each holder in the site, because a
/// further one changes the rank of a common stripe little.
const RECOUNT_INTERVAL_PER_HOLDER: Seconds = 0.05;
/// A member below this part of the rate of a typical transfer does not supply a site.
const MIN_RELAY_RATE_FRACTION: f64 = 0.25;
/// The uplinks of fewer holders may be the limit of their site.
const MIN_COMMON_HOLDER_COUNT: u32 = 3;
/// An importer takes over another's stripe once its own next stripe is this part of the horizon
/// further ahead: from the first if it is next in rank, to the second if it is last.
const TAKEOVER_LEADS: (f64, f64) = (0.4, 0.9);
/// That lead grows at most at this multiple of the download rate.
const TAKEOVER_PACE: f64 = 1.5;
/// The part of the stripes that sources with spare uplink may send to a second importer of their site.
const SPARE_FRACTION: f64 = 0.25;

fn compute_horizon_length(window: &Window, rate: f64) -> f64 {
    (HORIZON_TIME * rate).max(MIN_STRIPE_COUNT as f64 * window.mean_length())
}

/// Returns the contiguous heights of the members that share importers with this node.
pub(super) fn compute_cohort(window: &Window, link_rate: f64) -> RangeInclusive<u64> {
    let bytes = COHORT_HORIZON_COUNT * compute_horizon_length(window, link_rate);
    let count = (bytes / window.get_mean_body_length()) as u64;
    let height = window.get_written_height(window.consumed_height());
    height.saturating_sub(count)..=height.saturating_add(count)
}

/// Returns the length of the whole run of `slot`, if its headers commit to it.
pub(super) fn find_body_length(slot: &Slot) -> Option<usize> {
    slot.length
        .and_then(|length| slot.part().map_or(Some(length), |it| it.assembly.find_body_length()))
}

/// Returns the pieces of each stripe of the run of `slot`.
pub(super) fn divide_body(
    pass: &Pass,
    slot: &Slot,
    exponent: u8,
) -> impl Iterator<Item = PieceRange> + use<> {
    let length = find_body_length(slot).filter(|_| slot.run.block_count() == 1);
    let count = length.map_or(1, |length| PieceLayout::new(pass.chain).count_pieces(length));
    let step = MAX_PIECE_COUNT.min(1 << exponent.min(7));
    let starts = (0..count.max(1)).step_by(step.into());
    starts
        .map(move |start| start..if count - start > step { start + step } else { MAX_PIECE_COUNT })
}

/// The blocks of a stripe, and which of their pieces.
#[derive(Clone, Debug)]
pub(in crate::bodies) struct Extent {
    pub(super) heights: RangeInclusive<u64>,
    pub(in crate::bodies) pieces: PieceRange,
}

impl Extent {
    /// Returns its last height and its first piece.
    pub(super) fn get_key(&self) -> (u64, u8) {
        (*self.heights.end(), self.pieces.start)
    }

    /// The pieces that it shares with `slot`.
    fn intersect_pieces(&self, slot: &Slot) -> u128 {
        create_mask(&self.pieces) & slot.part().map_or(u128::MAX, |it| create_mask(&it.pieces))
    }

    pub(super) fn iter_slots<'w>(&'w self, window: &'w Window) -> impl Iterator<Item = &'w Slot> {
        let slots = window.iter_requestable(*self.heights.start()..self.heights.end() + 1);
        slots.filter(|slot| self.intersect_pieces(slot) != 0)
    }

    /// The first few of its slots that are queued.
    pub(in crate::bodies) fn iter_queued<'w>(
        &'w self,
        window: &'w Window,
    ) -> impl Iterator<Item = &'w Slot> {
        self.iter_slots(window).filter(|slot| slot.is_queued()).take(MAX_SCAN_COUNT)
    }

    /// Whether `peer` can send some of the pieces that it shares with `slot`. One without pieces
    /// sends the whole body to the importer of the first.
    pub(in crate::bodies) fn is_held_by(&self, peer: &Peer, slot: &Slot) -> bool {
        match peer.has_run(slot.run) {
            true => self.pieces.start == 0 || supports_pieces(peer),
            false => peer.get_pieces(slot.run.first_height) & self.intersect_pieces(slot) != 0,
        }
    }
}

#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Holders {
    /// The members in this site, and in others, that hold some missing part.
    pub(super) local_count: u32,
    pub(super) remote_count: u32,
    /// Those of the former that are working, and not slow.
    reliable_count: u32,
    /// Whether over a third of the working ones hold the first run, which is more than may lie.
    pub(super) is_in_site: bool,
    /// The cheapest role in which a working peer can supply an import.
    pub(super) import_role: Option<Role>,
}

impl Holders {
    pub(super) fn is_arriving(&self) -> bool {
        self.reliable_count > 0
    }

    /// Whether so many reliable members hold it that a further import would not spread it sooner.
    pub(super) fn is_common(&self) -> bool {
        self.reliable_count >= MIN_COMMON_HOLDER_COUNT
    }
}

#[derive(Clone, Debug)]
pub(super) struct Stripe {
    pub(super) extent: Extent,
    /// Bytes between the head run and the stripe, written or not.
    pub(super) distance: f64,
    /// The missing bytes of all its blocks.
    pub(super) length: f64,
    /// The part of this site's importers that precede this node.
    pub(super) rank: f64,
    /// Whether this node precedes the importers of all sites with the same access.
    pub(super) is_first_import: bool,
    /// Whether sources may send it again. All nodes agree on this.
    pub(super) is_spare: bool,
    pub(super) holders: Holders,
    /// When another site first held it.
    pub(super) offered_at: Option<Seconds>,
    counted_at: Seconds,
    recount_at: Seconds,
}

impl Stripe {
    /// Whether the site waits for this node to import it, if this node is an importer. A stripe that is
    /// arriving may have had another owner, since the importers and the stripe length change.
    pub(super) fn is_own(&self) -> bool {
        self.rank == 0.0 && !self.holders.is_in_site && !self.holders.is_arriving()
    }
}

#[derive(Debug, Default)]
pub(super) struct Horizon {
    /// By last height and end of the pieces.
    stripes: BTreeMap<(u64, u8), Stripe>,
    /// The distance of its end, and that of the first stripe that this node has yet to import.
    end_distance: f64,
    import_distance: f64,
    /// The lesser of the two, which rises slowly. Importers that start a moment apart would
    /// otherwise take over from each other.
    paced_distance: f64,
    /// The distance of which each lead is a part.
    lead_distance: f64,
}

impl Horizon {
    pub(super) fn iter(&self) -> impl Iterator<Item = &Stripe> {
        self.stripes.values()
    }

    /// Returns the stripe in which `slot` begins.
    pub(super) fn find_stripe(&self, slot: &Slot) -> Option<&Stripe> {
        let (height, piece) = (slot.run.first_height, slot.part().map_or(0, |it| it.pieces.start));
        let (_, stripe) = self.stripes.range((height, piece + 1)..).next()?;
        stripe.extent.heights.contains(&height).then_some(stripe)
    }

    /// Returns the missing bytes of the blocks that have a [common](Holders::is_common), queued stripe.
    pub(super) fn sum_offered_bytes(&self, window: &Window) -> f64 {
        let common = self.iter().filter(|it| it.holders.is_common());
        let offered = common.filter(|it| it.extent.iter_queued(window).next().is_some());
        let mut lengths = Vec::from_iter(offered.map(|it| (it.extent.heights.end(), it.length)));
        lengths.dedup_by_key(|it| it.0);
        lengths.iter().map(|it| it.1).sum()
    }

    /// Returns the bytes by which an importer defers `stripe` against its own stripes. So it takes
    /// over from an importer that falls behind it. Slow sources delay all importers alike, and cause
    /// no takeover.
    pub(super) fn compute_lead(&self, stripe: &Stripe) -> f64 {
        let (min_lead, max_lead) = TAKEOVER_LEADS;
        let lead = min_lead + (max_lead - min_lead) * stripe.rank;
        self.lead_distance
            * match stripe.holders {
                _ if stripe.is_own() => 0.0,
                holders if holders.is_arriving() => (1.0 + lead) / 2.0,
                _ => lead,
            }
    }

    /// Whether the turn of `stripe` has come. If `is_bounded`, leads count up to `paced_distance`.
    pub(super) fn is_due(&self, stripe: &Stripe, is_bounded: bool) -> bool {
        let limit = if is_bounded { self.paced_distance } else { f64::INFINITY };
        stripe.is_own()
            || stripe.distance + self.compute_lead(stripe) <= self.import_distance.min(limit)
    }

    /// Moves the horizon to the current head run.
    pub(super) fn advance(
        &mut self,
        pass: &Pass,
        elapsed: Seconds,
        election: &Election,
        exponent: u8,
    ) {
        let (window, rate) = (pass.window(), pass.congestion.get_rate());
        self.paced_distance = (self.paced_distance + TAKEOVER_PACE * rate * elapsed)
            .min(self.import_distance)
            .min(self.end_distance);
        let previous = std::mem::take(&mut self.stripes);
        let Some(head) = window.get_requestable_head() else { return };
        let (mut height, mut bytes) = (head.run.first_height, 0.0);
        while self.stripes.len() < MAX_STRIPE_COUNT
            && (self.stripes.len() < MIN_STRIPE_COUNT || bytes < HORIZON_TIME * rate)
            && let Some(slot) = window.iter_requestable(height..u64::MAX).next()
        {
            let first_height = slot.run.first_height;
            let last_height = match slot.length {
                Some(_) => slot.unsplit_last_height,
                None => first_height.next_multiple_of(1 << exponent),
            };
            let length = match slot.length {
                Some(_) => {
                    let slots = window.iter_requestable(first_height..last_height + 1);
                    slots.map(|it| window.estimate_length(it)).sum()
                }
                None => (last_height + 1 - first_height) as f64 * window.get_mean_body_length(),
            };
            let distance = window.estimate_distance(slot) - window.estimate_distance(head);
            for pieces in divide_body(pass, slot, exponent) {
                let previous = previous.get(&(last_height, pieces.end));
                let key = last_height ^ u64::from(pieces.start).rotate_right(8);
                let rank = election.find_rank(key);
                let stripe = Stripe {
                    extent: Extent { heights: first_height..=last_height, pieces },
                    distance,
                    length,
                    rank,
                    is_first_import: rank == 0.0
                        && election.is_elected()
                        && election.is_first_importer(key),
                    is_spare: (compute_weight(0, key) as f64) < SPARE_FRACTION * u64::MAX as f64,
                    holders: previous.map(|it| it.holders).unwrap_or_default(),
                    offered_at: previous.and_then(|it| it.offered_at),
                    counted_at: previous.map_or(f64::MIN, |it| it.counted_at),
                    recount_at: previous.map_or(f64::MIN, |it| it.recount_at),
                };
                if stripe.extent.iter_slots(window).next().is_some() {
                    self.stripes.insert((last_height, stripe.extent.pieces.end), stripe);
                }
            }
            (height, bytes) = (last_height + 1, bytes + length);
            self.end_distance = compute_horizon_length(window, rate).min(distance);
        }
        // A horizon that only lacks its headers gives the other importers their usual time.
        self.lead_distance = match pass.context.is_relaying_headers {
            true => compute_horizon_length(window, rate),
            false => self.end_distance,
        };
    }

    /// Makes [`Horizon::count_holders`] count those of the announced `ranges` sooner.
    pub(super) fn invalidate(&mut self, ranges: impl Iterator<Item = RangeInclusive<u64>>) {
        for heights in ranges.take(MIN_STRIPE_COUNT) {
            let stripes = self.stripes.range_mut((*heights.start(), 0)..).map(|(_, stripe)| stripe);
            let overlapping =
                stripes.take_while(|stripe| stripe.extent.heights.start() <= heights.end());
            for stripe in overlapping.take(MIN_STRIPE_COUNT) {
                let interval = RECOUNT_INTERVAL_PER_HOLDER * f64::from(stripe.holders.local_count);
                stripe.recount_at = stripe.recount_at.min(stripe.counted_at + interval);
            }
        }
    }

    /// Updates the outdated counts, and drops those stripes that are complete.
    pub(super) fn count_holders(&mut self, pass: &Pass, neighbors: &Neighbors) {
        let (now, window) = (pass.now(), pass.window());
        let counted = neighbors.iter().filter(|(_, it)| it.is_counted());
        let peers: Vec<_> = counted.map(|(id, it)| (&pass.context.peers[&id], it)).collect();
        let working_count =
            peers.iter().filter(|(_, it)| it.role == Role::LocalRelay && it.is_working).count();
        let min_rate = MIN_RELAY_RATE_FRACTION * pass.congestion.get_transfer_rate();
        self.stripes.retain(|_, stripe| {
            if now < stripe.recount_at {
                return true;
            }
            let extent = &stripe.extent;
            let Some(run) = extent.iter_slots(window).next().map(|slot| slot.run) else {
                return false;
            };
            let queued: Vec<_> = extent.iter_queued(window).collect();
            let (mut holders, mut full_count) = (Holders::default(), 0);
            for (peer, neighbor) in &peers {
                let (role, has_run) = (neighbor.role, peer.has_run(run));
                let is_held =
                    |slot: &&Slot| extent.is_held_by(peer, slot) && pass.is_held_by(peer, slot);
                let is_partial_holder = || {
                    (run.last.height < *extent.heights.end()
                        || peer.get_pieces(run.first_height) != 0)
                        && queued.iter().any(is_held)
                };
                if !has_run && !is_partial_holder() {
                    continue;
                }
                if role == Role::LocalRelay {
                    holders.local_count += 1;
                    holders.reliable_count +=
                        u32::from(neighbor.is_working && peer.link().get_rate() > min_rate);
                    full_count += usize::from(neighbor.is_working && has_run);
                } else {
                    holders.remote_count += u32::from(role.is_relay());
                    if neighbor.is_working && has_run {
                        holders.import_role = Some(holders.import_role.unwrap_or(role).min(role));
                    }
                }
            }
            holders.is_in_site = 3 * full_count > working_count;
            stripe.offered_at = stripe.offered_at.or((holders.remote_count > 0).then_some(now));
            (stripe.holders, stripe.counted_at) = (holders, now);
            stripe.recount_at = now + RECOUNT_INTERVAL;
            true
        });
        let next = self
            .iter()
            .find(|stripe| stripe.is_own() && stripe.extent.iter_queued(window).next().is_some());
        self.import_distance = next.map_or(f64::INFINITY, |it| it.distance);
    }
}
