//! Fetches stripes from outside the relays of this site.

use rand::rngs::SmallRng;
use rand::seq::{IndexedRandom, SliceRandom};

use super::election::Election;
use super::horizon::{Horizon, Stripe};
use super::neighbors::{Neighbors, Role};
use super::supplier::{Supplier, choose_supplier, collect_suppliers};
use crate::bodies::pass::Pass;
use crate::bodies::source::Source;
use crate::bodies::window::Slot;
use crate::meter::Seconds;
use crate::peers::Peer;
use crate::peers::link::TransferState;
use crate::tree::Result;
use crate::wire::SourceAccess;

/// An importer waits this long for another site to get its next stripe, then asks a remote source.
const REMOTE_SOURCE_DELAY: Seconds = 3.0;
/// A stripe that is due within this time is imported without waiting for another site's importer.
const ORIGIN_LEAD: Seconds = 1.5;
/// Imports in flight: at least this many, and as many as take the link this long plus two round
/// trips. A shared source divides its rate between all of them.
const MIN_IMPORT_COUNT: usize = 8;
const IMPORT_TIME: Seconds = 0.3;
/// A stripe is imported earlier by this multiple of the time that it takes the link.
const LENGTH_LEAD_FACTOR: f64 = 4.0;
/// A transfer below this part of the download rate is not counted.
const MIN_RATE_FRACTION: f64 = 0.005;
/// While no source has delivered, the number that are probed doubles at this interval.
const PROBE_DOUBLING_TIME: Seconds = 0.15;

/// Whether the peer delivers bodies at a useful rate.
fn is_working(pass: &Pass, peer: &Peer, source: &Source) -> bool {
    source.has_delivered()
        && source.get_failure_count() <= 1
        && peer.link.get_rate() > MIN_RATE_FRACTION * pass.congestion.get_rate()
}

/// Returns the total rate of the working peers in this site that hold the head run.
pub(super) fn sum_local_rates(pass: &Pass, neighbors: &Neighbors) -> f64 {
    let Some(head) = pass.window().get_requestable_head() else { return 0.0 };
    let peers = pass.iter_peers().zip(neighbors.iter_roles());
    let holders = peers.filter(|((_, peer, source), role)| {
        *role <= Role::LocalSource && is_working(pass, peer, source) && peer.has_run(head.run)
    });
    holders.map(|((_, peer, _), _)| peer.link.get_rate()).sum()
}

/// Returns how this node can import, judged by what its sources have delivered.
pub(super) fn find_access(
    pass: &Pass,
    neighbors: &Neighbors,
    election: &Election,
) -> Option<SourceAccess> {
    let peers = pass.iter_peers().zip(neighbors.iter_roles());
    let head = pass.window().get_requestable_head();
    let accesses = peers.filter_map(|((_, peer, source), role)| {
        let is_usable =
            is_working(pass, peer, source) && head.is_none_or(|head| peer.has_run(head.run));
        match role {
            Role::LocalSource if is_usable => Some(SourceAccess::InOwnSite),
            Role::RemoteSource if is_usable && !election.has_remote_origin() => {
                Some(SourceAccess::Remote)
            }
            Role::RemoteRelay | Role::OriginRelay => Some(SourceAccess::ThroughOtherSites),
            _ => None,
        }
    });
    accesses.min()
}

/// Asks the sources in `role` for one small stripe each, to find one that delivers. `elapsed` is
/// the time since the first probe.
pub(super) fn probe_sources(
    pass: &mut Pass,
    rng: &mut SmallRng,
    (neighbors, horizon): (&Neighbors, &Horizon),
    (role, elapsed): (Role, Seconds),
) -> Result<()> {
    let mut sources = collect_suppliers(pass, neighbors, |other| other == role);
    sources.retain(|source| !pass.get_peer(source.offer.peer).1.has_delivered());
    if sources.is_empty() {
        return Ok(());
    }
    let is_probed = |it: &&Supplier| !pass.get_peer(it.offer.peer).1.requests.is_empty();
    let max_count = (elapsed / PROBE_DOUBLING_TIME).exp2() as usize;
    let free_count = max_count.saturating_sub(sources.iter().filter(is_probed).count());
    sources.retain(|source| source.has_credit && !is_probed(&source));
    sources.shuffle(rng);
    let mut stripes: Vec<_> = horizon.iter().collect();
    stripes.sort_by_key(|stripe| (stripe.holders.local_count > 0, stripe.length as u64));
    stripes.truncate(stripes.len().div_ceil(2));
    for source in sources.iter_mut().take(free_count) {
        let slot = stripes.choose(rng).and_then(|stripe| stripe.iter_queued(pass.window()).next());
        if let Some(slot) = slot.filter(|slot| pass.is_available(source.offer.peer, slot)) {
            source.send_request(pass, slot.key())?;
        }
    }
    Ok(())
}

#[derive(Debug, Default)]
pub(super) struct Imports {
    /// The last height of the lowest stripe to import, and since when it has had no request.
    oldest: (u64, Seconds),
    /// Until when remote sources are asked without that wait.
    fallback_until: Seconds,
}

impl Imports {
    /// Requests `stripes`, which are in height order, each from the cheapest role that supplies it.
    /// With `is_shared`, other nodes may be importing the same stripes.
    pub(super) fn request_stripes(
        &mut self,
        pass: &mut Pass,
        rng: &mut SmallRng,
        (neighbors, election): (&Neighbors, &Election),
        (mut stripes, is_shared): (Vec<&Stripe>, bool),
    ) -> Result<()> {
        let (now, rate) = (pass.now(), pass.congestion.get_rate());
        stripes.retain(|stripe| stripe.iter_queued(pass.window()).next().is_some());
        let oldest_height = stripes.first().map_or(0, |stripe| stripe.last_height());
        if self.oldest.0 != oldest_height && !is_shared {
            self.oldest = (oldest_height, now);
        }
        if stripes.is_empty() {
            return Ok(());
        }
        stripes.sort_by_key(|stripe| compute_laxity(stripe) as i64);
        if is_shared {
            stripes.chunks_mut(32).for_each(|chunk| chunk.shuffle(rng));
        }
        let mut suppliers = collect_suppliers(pass, neighbors, |role| role != Role::LocalRelay);
        let share =
            if is_shared { 1.0 } else { 1.0 / election.iter_importers().count().max(1) as f64 };
        for stripe in stripes {
            let height = stripe.last_height();
            let is_overdue = !is_shared
                && height == oldest_height
                && stripe.distance < rate
                && now - self.oldest.1 > REMOTE_SOURCE_DELAY;
            if is_overdue {
                self.fallback_until = now + REMOTE_SOURCE_DELAY;
            }
            let limit = match election.is_first_importer(height) {
                _ if is_shared => Role::LocalSource,
                _ if now < self.fallback_until => Role::RemoteSource,
                true if !election.has_remote_origin() => Role::RemoteSource,
                false if compute_laxity(stripe) > ORIGIN_LEAD * rate => Role::RemoteRelay,
                _ => Role::OriginRelay,
            };
            loop {
                if !has_room(pass, &suppliers, share * rate) {
                    return Ok(());
                }
                let choice = stripe.iter_queued(pass.window()).find_map(|slot| {
                    let cheapest =
                        find_cheapest_role(pass, &suppliers, slot).filter(|_| !is_overdue);
                    // The whole site waits for an import, so it is always due.
                    choose_supplier(
                        pass,
                        rng,
                        (&suppliers, cheapest.unwrap_or(limit).min(limit)),
                        (slot, 0.0),
                    )
                });
                let Some((index, key)) = choice else { break };
                if height == oldest_height {
                    self.oldest.1 = now;
                }
                suppliers[index].send_request(pass, key)?;
            }
        }
        Ok(())
    }
}

/// Returns the bytes that the site can download before the import of `stripe` must start.
fn compute_laxity(stripe: &Stripe) -> f64 {
    stripe.distance - LENGTH_LEAD_FACTOR * stripe.length
}

/// Returns the cheapest role in which a working peer holds `slot`.
fn find_cheapest_role(pass: &Pass, suppliers: &[Supplier], slot: &Slot) -> Option<Role> {
    let is_working = |supplier: &&Supplier| {
        let (peer, source) = pass.get_peer(supplier.offer.peer);
        is_working(pass, peer, source) && pass.is_available(supplier.offer.peer, slot)
    };
    suppliers.iter().filter(is_working).map(|supplier| supplier.role).min()
}

/// Whether the imports in flight are too few to sustain `rate`.
fn has_room(pass: &Pass, suppliers: &[Supplier], rate: f64) -> bool {
    let (mut count, mut bytes, mut round_trip) = (0, 0.0, 0.0);
    for (peer, source) in suppliers.iter().map(|it| pass.get_peer(it.offer.peer)) {
        if !source.requests.is_empty()
            && is_working(pass, peer, source)
            && peer.link.get_state(pass.now()) == TransferState::Active
        {
            count += source.requests.len();
            bytes += peer.link.get_backlog();
            round_trip = peer.link.round_trip.max(round_trip);
        }
    }
    count < MIN_IMPORT_COUNT || bytes < rate * (IMPORT_TIME + 2.0 * round_trip)
}
