//! The order in which a member requests stripes, and the peers that it may ask for each.

use rand::Rng;

use super::horizon::{Extent, Stripe};
use super::{Distribution, ELECTION_TIME, Role};
use crate::PeerId;
use crate::bodies::pass::Pass;
use crate::meter::Seconds;

/// A stripe that one member holds precedes a common one that is due up to this much sooner.
const RARITY_LEAD: Seconds = 10.0;
/// The stripes of the head run precede all others.
const HEAD_LEAD: Seconds = 1e9;
/// Those that cannot be committed yet are ranked this much later.
const UNCONFIRMED_DELAY: Seconds = RARITY_LEAD;
/// A random part of [`RARITY_LEAD`], which makes members fetch different stripes.
const RARITY_JITTER: f64 = 0.5;
/// A stripe is requested earlier by this multiple of the time that it takes the link, and
/// imported earlier by twice as much.
const LENGTH_LEAD_FACTOR: f64 = 2.0;
/// A site with a source has the spare uplink for one copy. So an importer there is not asked for a
/// stripe that another site imports first, until it has offered it for this long plus the time that
/// these bytes take the link.
const ORIGIN_DELAY: Seconds = 1.0;
const ORIGIN_DELAY_LENGTH: f64 = 6e6;
/// If no site has a source, such a stripe is requested from a source once it is due within this time.
const SOURCE_LEAD: Seconds = 1.5;
/// Imports may have this multiple of the importer's share of the link in flight, and at least the
/// following part of the link.
const IMPORT_SHARE_FACTOR: f64 = 2.0;
const MIN_IMPORT_SHARE: f64 = 0.5;
/// The share of a fallback that has yet to show a gain, which is about one request.
const TRIAL_SHARE: f64 = 0.04;
/// The share of [`Lane::Spare`], and the part of the link's rate at which a source has spare uplink.
const SPARE_SHARE: f64 = 0.25;
const SPARE_RATE_FRACTION: f64 = 0.1;

/// With at most this many other members in the site, each would have to give most of its uplink to them.
/// The other sites take an equal part for each connection, so an undersupplied node asks those too.
const MAX_SMALL_COHORT_COUNT: usize = 2;

/// Requests that share a part of the link.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(in crate::bodies) enum Lane {
    /// To sources and to other sites. The whole site waits for these.
    Import,
    /// To the relays of this site.
    Site,
    /// To sources with spare uplink, while this node is undersupplied. The members' uplinks barely
    /// add up to their demand, and those of a site with a source also supply the other sites.
    Spare,
}

#[derive(Debug)]
pub(in crate::bodies) struct RankedRun {
    pub(in crate::bodies) extent: Extent,
    /// Time until it is needed.
    pub(in crate::bodies) due: Seconds,
    pub(in crate::bodies) max_role: Role,
}

impl Distribution {
    pub(super) fn is_importing(&self) -> bool {
        self.fallback.is_active()
            || self.elected_at.is_some_and(|at| self.updated_at - at >= ELECTION_TIME)
    }

    /// Whether another site has offered `stripe` for longer than it takes to reach all sites.
    fn is_delayed(&self, stripe: &Stripe) -> bool {
        let delay = ORIGIN_DELAY + ORIGIN_DELAY_LENGTH / self.link_rate.latest_value();
        stripe.offered_at.is_some_and(|at| self.updated_at - at > delay)
    }

    /// Returns the most expensive role that may be asked for `stripe`.
    pub(super) fn find_max_role(&self, stripe: &Stripe) -> Role {
        let (is_fallback, is_unsupplied) =
            (self.fallback.is_active(), self.fallback.is_unsupplied());
        let link_rate = self.link_rate.latest_value();
        let is_delayed = self.is_delayed(stripe);
        let is_urgent = match self.election.has_remote_origin() {
            true => is_delayed,
            false => {
                stripe.distance - 2.0 * LENGTH_LEAD_FACTOR * stripe.length < SOURCE_LEAD * link_rate
            }
        };
        let is_left_to_site = match is_fallback {
            true => stripe.holders.is_common(),
            false => !stripe.is_own() && self.is_expected_from_site(stripe),
        };
        let max_role = if !self.is_importing()
            || !self.horizon.is_due(stripe, !is_unsupplied)
            || is_left_to_site
            || (self.is_yielding() && !stripe.is_own())
        {
            Role::LocalRelay
        } else if stripe.is_own() && !(stripe.is_first_import || is_urgent || is_fallback) {
            Role::RemoteRelay
        } else if self.election.has_remote_origin()
            && (!is_fallback || self.has_overloaded_sources())
        {
            Role::OriginRelay
        } else {
            Role::RemoteSource
        };
        let is_unconfined = self.neighbors.cohort_count() <= MAX_SMALL_COHORT_COUNT
            && stripe.holders.remote_count > 0
            && self.is_undersupplied()
            && self.is_importing();
        let max_role = if is_unconfined { max_role.max(Role::RemoteRelay) } else { max_role };
        // The cheapest supplier may be too slow for a whole site, such as one member that is ahead.
        let is_missing = self.fallback.is_confirmed() && !stripe.holders.is_arriving();
        let cheapest_role = stripe.holders.import_role.filter(|role| {
            !(is_unsupplied || is_missing || (is_delayed && *role == Role::LocalSource))
        });
        cheapest_role.map_or(max_role, |role| role.min(max_role))
    }

    /// Returns the part of the link that the requests of `lane` may take.
    pub(in crate::bodies) fn get_link_share(&self, lane: Lane) -> f64 {
        match lane {
            Lane::Site
                if self.is_active() && self.fallback.is_unsupplied() && !self.tip.is_active() =>
            {
                1.0
            }
            _ if !self.is_ranking() => 0.0,
            Lane::Site => 1.0,
            Lane::Spare if self.has_overloaded_sources() || !self.is_undersupplied() => 0.0,
            Lane::Spare => SPARE_SHARE * f64::from(self.is_importing() || self.is_leading()),
            Lane::Import if self.fallback.is_confirmed() => 1.0,
            Lane::Import if !self.is_importing() => 0.0,
            Lane::Import if self.elected_at.is_none() => TRIAL_SHARE,
            Lane::Import => self.compute_import_share().max(MIN_IMPORT_SHARE),
        }
    }

    /// Returns the part of the link that an importer's own stripes take, with a margin.
    fn compute_import_share(&self) -> f64 {
        (IMPORT_SHARE_FACTOR / self.election.iter_importers().count() as f64).min(1.0)
    }

    /// Returns the part of the link that the sources should cover, with [`Lane::Spare`] if `needs_spare`.
    pub(super) fn compute_source_share(&self, needs_spare: bool) -> f64 {
        let spare_share = if needs_spare { SPARE_SHARE } else { 0.0 };
        match self.fallback.is_confirmed() {
            true => 1.0,
            false if self.election.is_elected() => self.compute_import_share() + spare_share,
            false => spare_share,
        }
    }

    /// Whether the members are trusted with `stripe`. Packet loss makes honest ones look slow or failing,
    /// so while they keep this node busy, any holder will do until the stripe is about due.
    fn is_expected_from_site(&self, stripe: &Stripe) -> bool {
        stripe.holders.is_arriving()
            || (self.has_offers
                && stripe.holders.local_count > 0
                && stripe.distance > SOURCE_LEAD * self.link_rate.latest_value())
    }

    /// Whether a source may get a further ranked request. Overloaded ones get one at a time.
    pub(in crate::bodies) fn has_source_credit(&self, pass: &Pass) -> bool {
        let mut sources = self.neighbors.iter().filter(|(_, it)| it.role.is_source());
        !self.has_overloaded_sources()
            || sources.all(|(id, _)| pass.get_peer(id).1.requests.is_empty())
    }

    /// Returns the peers of `lane`. Sources must have delivered, because the site would wait for
    /// one that stalls.
    pub(in crate::bodies) fn list_suppliers(&self, pass: &Pass, lane: Lane) -> Vec<(PeerId, Role)> {
        let neighbors = self.neighbors.iter().filter(|(id, it)| match it.role {
            _ if lane == Lane::Spare => {
                !it.role.is_relay()
                    && it.is_counted()
                    && pass.get_peer(*id).0.link().get_rate()
                        > SPARE_RATE_FRACTION * self.link_rate.latest_value()
            }
            Role::LocalRelay => lane == Lane::Site,
            _ => lane == Lane::Import && it.is_counted(),
        });
        neighbors.map(|(id, neighbor)| (id, neighbor.role)).collect()
    }

    /// Returns the stripes of `lane` in the order in which to request them.
    pub(in crate::bodies) fn rank_runs(&mut self, pass: &Pass, lane: Lane) -> Vec<RankedRun> {
        let (rate, mut runs) = (pass.congestion.get_rate(), Vec::new());
        let second_rank = 1.5 / self.election.iter_importers().count() as f64;
        let is_origin_small = self.election.has_small_origin();
        let limit_height = self.find_limit_height(pass.context.commit_limit);
        for stripe in self.horizon.iter() {
            let (due, jitter) = (stripe.distance / rate, self.rng.random::<f64>());
            let (order, due, max_role) = match lane {
                Lane::Spare if stripe.is_first_import && is_origin_small => {
                    (due, 0.0, Role::RemoteSource)
                }
                Lane::Spare if self.is_leading() => {
                    let holder_count = stripe.holders.local_count + stripe.holders.remote_count;
                    (f64::from(holder_count) + stripe.rank + jitter, 0.0, Role::RemoteSource)
                }
                Lane::Spare
                    if stripe.is_spare && stripe.rank > 0.0 && stripe.rank < second_rank =>
                {
                    (due, 0.0, Role::LocalSource)
                }
                Lane::Spare => continue,
                Lane::Site if stripe.holders.local_count == 0 => continue,
                Lane::Site => {
                    (due - self.compute_site_lead(stripe, rate, jitter), due, Role::LocalRelay)
                }
                Lane::Import
                    if stripe.holders.remote_count == 0 && stripe.holders.import_role.is_none() =>
                {
                    continue;
                }
                Lane::Import => match self.find_max_role(stripe) {
                    Role::LocalRelay => continue,
                    role => (due - self.compute_import_lead(stripe, rate, jitter), 0.0, role),
                },
            };
            // Blocks that cannot be committed yet must not slow down the last ones that can.
            let is_unconfirmed =
                *stripe.extent.heights.start() > limit_height && stripe.distance > 0.0;
            let order = order + if is_unconfirmed { UNCONFIRMED_DELAY } else { 0.0 };
            runs.push((order, RankedRun { extent: stripe.extent.clone(), due, max_role }));
        }
        runs.sort_unstable_by(|left, right| left.0.total_cmp(&right.0));
        runs.into_iter().map(|(_, run)| run).collect()
    }

    /// Returns how long before it is due `stripe` is imported. The fewer importers a site has, the
    /// more they are relays of the other sites, and prefer what those lack.
    fn compute_import_lead(&self, stripe: &Stripe, rate: f64, jitter: f64) -> Seconds {
        let rarity = match stripe.holders.remote_count {
            count if count == 0 || stripe.holders.import_role == Some(Role::LocalSource) => 0.0,
            count => {
                f64::from(count).sqrt().recip()
                    + RARITY_JITTER * jitter
                    + f64::from(stripe.is_first_import)
            }
        };
        RARITY_LEAD * rarity / self.election.iter_importers().count().max(1) as f64
            + (2.0 * LENGTH_LEAD_FACTOR * stripe.length - self.horizon.compute_lead(stripe)) / rate
            + HEAD_LEAD * f64::from(stripe.distance <= 0.0 && stripe.is_own())
    }

    /// Returns how long before it is due `stripe` is requested from the site. One that only slow or
    /// failing members hold is not worth an early request.
    fn compute_site_lead(&self, stripe: &Stripe, rate: f64, jitter: f64) -> Seconds {
        let rarity = f64::from(self.is_expected_from_site(stripe))
            / f64::from(stripe.holders.local_count).sqrt();
        RARITY_LEAD * (rarity + RARITY_JITTER * jitter)
            + LENGTH_LEAD_FACTOR * stripe.length / rate
            + HEAD_LEAD * f64::from(stripe.distance <= 0.0)
    }
}
