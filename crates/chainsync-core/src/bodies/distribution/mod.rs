//! A filter and a priority for the scheduler while this node syncs together with other members.
//!
//! A few elected nodes of each site import each body once, and all nodes of the site then fetch it
//! from each other. See `docs/reference/fleet.md` and `journal/fleet-distribution.md`.

mod cache;
mod deadline;
pub(crate) mod election;
mod fallback;
mod horizon;
mod neighbors;
mod overload;
mod probing;
mod ranking;
mod spread;
mod tip;

use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use self::cache::RelayCache;
use self::deadline::{HeadDeadline, Wait};
use self::election::{CANDIDATE_TIMEOUT, Election, MIN_IMPORTER_COUNT};
use self::fallback::{Fallback, MIN_BUSY_FRACTION, MIN_STEADY_FRACTION, Observation};
use self::horizon::{Horizon, compute_cohort};
pub(super) use self::neighbors::Role;
use self::neighbors::{Neighbors, is_downloading};
use self::overload::SourceLoad;
pub(super) use self::ranking::{Lane, RankedRun};
use self::spread::Spread;
use self::tip::{Follower, TipRelay};
use super::pass::Pass;
use super::window::{Slot, Window};
use crate::meter::{DecayingMaximum, Meter, Seconds};
use crate::peers::Peer;
use crate::pieces::PieceLayout;
use crate::tree::Result;
use crate::wire::{ImporterList, MAX_RUN_BYTES, MAX_RUN_COUNT, Message, SourceAccess};
use crate::{Config, PeerId, SiteMap, SitesStatus};

/// Time between two updates of the roles, the election and the horizon.
const UPDATE_INTERVAL: Seconds = 0.05;
/// The list of candidates is sent at this interval, and whenever its importers change.
const GOSSIP_INTERVAL: Seconds = 0.5;
/// A new importer waits this long for candidates with lower ids.
const ELECTION_TIME: Seconds = 0.15;
/// A stripe of bodies of unknown length should have about this many bytes.
const STRIPE_LENGTH: f64 = 1e6;
/// A stripe of the pieces of one body should take the link about this long.
const STRIPE_TIME: Seconds = 0.5;
const MAX_EXPONENT_SHORTFALL: u8 = 2;
/// One request takes the link at most about this long.
const PART_TIME: Seconds = 0.015;
/// A hop takes this long besides its transfer, and at most the following time in all.
const MIN_HOP_TIME: Seconds = 0.2;
const MAX_HOP_TIME: Seconds = 1.5;
/// Remote sources are probed only if no site has found a source of its own within this many hops.
const REMOTE_PROBE_HOP_COUNT: f64 = 2.0;
/// A request may wait behind an upload on its connection, and both share full links with others. So
/// it is not duplicated before the link has carried these bytes, within the following times.
const DUPLICATE_DELAY_LENGTH: f64 = 6e6;
const DUPLICATE_DELAYS: (Seconds, Seconds) = (1.2, 2.5);
/// The members of a site that look for other peers as soon as a lone node would.
const SEARCHER_COUNT: f64 = 2.0;
/// With fewer queued runs than take the link this long, a low rate is no fault of the members.
const BACKLOG_TIME: Seconds = 3.0;
/// The blocks that cannot be committed yet are requested once the others take the link at most this long.
const RESUMPTION_LEAD: Seconds = 6.0;
/// Imports are not the limit while several members each offer runs that take the link this long.
const OFFER_TIME: Seconds = 0.5;
/// The estimate of the link's rate is a maximum that decays with this time constant.
const LINK_RATE_DECAY_TIME: Seconds = 60.0;
/// Time constant of the rates that the failure detector compares.
const RATE_TIME: Seconds = 0.7;
/// A node that other sites supply with this part of its link, over about the following time, stays an
/// importer although a member claims to have a source.
const MIN_REMOTE_RATE_FRACTION: f64 = 0.02;
const REMOTE_RATE_TIME: Seconds = 3.0;
/// A node is *undersupplied* below this part of its link, over about the following time. That is not
/// judged for the first hops, in which the members have little to give.
const FULL_SUPPLY_FRACTION: f64 = 0.95;
/// Below this part it is *starved*, and waits for no preferred holder.
const STARVED_SUPPLY_FRACTION: f64 = 0.9;
const MEAN_RATE_TIME: Seconds = 2.0;
const STARTUP_HOP_COUNT: f64 = 20.0;

#[derive(Debug)]
pub(super) struct Distribution {
    is_serving: bool,
    confirmation_depth: u64,
    rng: SmallRng,
    neighbors: Neighbors,
    election: Election,
    horizon: Horizon,
    fallback: Fallback,
    source_load: SourceLoad,
    spread: Spread,
    tip: TipRelay,
    cache: RelayCache,
    /// Since when other members are downloading too, and since when this node is an importer.
    active_since: Option<Seconds>,
    elected_at: Option<Seconds>,
    /// The sources that may get a request although they are not known to work.
    probed_ids: Vec<PeerId>,
    /// Whether a working source holds the head run.
    has_working_source: bool,
    /// Whether members fill most of the link and hold enough for more, so that imports are not the limit.
    has_offers: bool,
    /// The highest block that enough headers confirm.
    confirmed_height: u64,
    /// Whether the peers of the configured site can fill the link.
    is_site_sufficient: bool,
    /// Since when the sources are overloaded, and members do not fill the link instead.
    overloaded_since: Option<Seconds>,
    /// The part of the link that the node receives, or 1 during the start-up.
    supply_fraction: f64,
    stripe_exponent: u8,
    consumed_height: u64,
    deadline: HeadDeadline,
    link_rate: DecayingMaximum,
    /// Body bytes from all peers, and those that members supplied in their roles.
    download_meter: Meter,
    supply_meter: Meter,
    /// Those from members of other sites.
    remote_meter: Meter,
    /// The same as `download_meter`, over a longer time.
    mean_meter: Meter,
    updated_at: Seconds,
}

impl Distribution {
    pub(super) fn new(config: &Config) -> Self {
        let mut rng = SmallRng::seed_from_u64(config.seed);
        let id = rng.random();
        Self {
            is_serving: config.is_serving,
            confirmation_depth: config.confirmation_depth,
            neighbors: Neighbors::new(config.sites.clone()),
            election: Election::new(id, CANDIDATE_TIMEOUT),
            tip: TipRelay::new(id),
            spread: Spread::new(config.seed),
            rng,
            horizon: Horizon::default(),
            fallback: Fallback::default(),
            source_load: SourceLoad::default(),
            cache: RelayCache::new(config.relay_cache),
            active_since: None,
            elected_at: None,
            probed_ids: Vec::new(),
            has_working_source: false,
            has_offers: false,
            confirmed_height: 0,
            is_site_sufficient: false,
            overloaded_since: None,
            supply_fraction: 1.0,
            stripe_exponent: 0,
            consumed_height: 0,
            deadline: HeadDeadline::default(),
            link_rate: DecayingMaximum::new(LINK_RATE_DECAY_TIME),
            download_meter: Meter::new(RATE_TIME),
            supply_meter: Meter::new(RATE_TIME),
            mean_meter: Meter::new(MEAN_RATE_TIME),
            remote_meter: Meter::new(REMOTE_RATE_TIME),
            updated_at: f64::MIN,
        }
    }

    pub(super) fn add_peer(&mut self, id: PeerId, peer: &Peer, node_id: u64) {
        self.neighbors.insert(id, peer, node_id);
    }

    pub(super) fn remove_peer(&mut self, id: PeerId) {
        self.neighbors.remove(id);
        self.tip.remove_peer(self.updated_at, id);
    }

    pub(super) fn add_received_bytes(&mut self, now: Seconds, id: PeerId, bytes: u64) {
        let is_supply = self.neighbors.get(id).is_some_and(|it| {
            it.is_member
                && (it.role == Role::LocalRelay
                    || (it.role.is_relay() && self.election.is_elected()))
        });
        if self.neighbors.get(id).is_some_and(|it| it.role.is_relay() && !it.is_local()) {
            self.remote_meter.add(now, bytes as f64);
        }
        if self.neighbors.get(id).is_some_and(|it| it.is_level_stranger) {
            self.spread.add_relayed_bytes(now, bytes as f64);
        }
        if self.neighbors.get(id).is_some_and(|it| it.role.is_source()) {
            self.source_load.record_bytes(now);
        }
        self.download_meter.add(now, bytes as f64);
        self.mean_meter.add(now, bytes as f64);
        self.supply_meter.add(now, if is_supply { bytes as f64 } else { 0.0 });
        self.neighbors.add_received_bytes(id, bytes);
    }

    /// The headers that members relay take the place of bodies on the link, and so count as their supply.
    pub(super) fn add_header_bytes(&mut self, now: Seconds, id: PeerId, bytes: f64) {
        if self.neighbors.get(id).is_some_and(|it| it.is_member) {
            for meter in [&mut self.download_meter, &mut self.mean_meter, &mut self.supply_meter] {
                meter.add(now, bytes);
            }
        }
    }

    /// Candidates from a former site expire by themselves.
    pub(super) fn set_sites(&mut self, sites: SiteMap) {
        self.neighbors.set_sites(sites);
    }

    /// Returns the connections to the members in this site, and whether requests use each.
    pub(super) fn iter_site_members(&self) -> impl Iterator<Item = (PeerId, bool)> {
        let members = self.neighbors.iter().filter(|(_, it)| it.is_member && it.is_local());
        members.map(|(id, neighbor)| (id, neighbor.is_site_member()))
    }

    pub(super) fn get_sites_status(&self) -> SitesStatus {
        self.neighbors.get_sites_status()
    }

    pub(super) fn handle_message(&mut self, now: Seconds, id: PeerId, message: &Message) {
        let Some(neighbor) = self.neighbors.get_mut(id) else { return };
        match message {
            Message::Have(ranges) => self.horizon.invalidate(ranges.iter().cloned()),
            Message::HavePieces(bodies) => {
                self.horizon.invalidate(bodies.iter().map(|it| it.0..=it.0))
            }
            Message::NotFound(request) => neighbor.handle_reply(now, *request),
            Message::Importers(ImporterList { entries, follower_id: Some(follower_id), turn })
                if neighbor.is_member && neighbor.is_local() =>
            {
                let (node_id, turn) = (neighbor.get_node_id(), *turn);
                let follower = Follower { id: *follower_id, node_id, turn, heard_at: now };
                self.tip.merge_list(id, follower, entries)
            }
            Message::Importers(ImporterList { entries, follower_id: None, .. })
                if neighbor.is_member =>
            {
                neighbor.is_near_source =
                    entries.first().is_some_and(|it| it.access == SourceAccess::InOwnSite);
                if neighbor.has_relevant_list {
                    self.election.merge_list(now, entries, neighbor.is_local());
                }
            }
            _ => {}
        }
    }

    /// Records that the executor has consumed `bytes` of bodies from `first_height` up.
    pub(super) fn handle_consumed(&mut self, now: Seconds, first_height: u64, bytes: u64) {
        if self.is_serving && self.neighbors.has_downloading_member() && bytes > 0 {
            self.cache.insert(now, first_height, bytes);
        } else {
            self.cache.add_unneeded_bytes(now, bytes);
        }
    }

    pub(super) fn lower_cache_quota(&mut self, max_bytes: u64) {
        self.cache.lower_quota(max_bytes);
    }

    pub(super) fn get_relay_height(&self) -> u64 {
        self.cache.get_first_height()
    }

    /// Whether other members are downloading too.
    pub(super) fn is_active(&self) -> bool {
        self.active_since.is_some()
    }

    /// Whether the ranking applies. It yields to the ordinary order for a late head run.
    fn is_ranking(&self) -> bool {
        self.is_active() && !self.tip.is_active() && !self.deadline.is_missed()
    }

    /// Whether only [`Distribution::assign_new_blocks`] requests the bodies that commits need.
    fn is_relaying_tip(&self) -> bool {
        self.tip.is_active() && !self.deadline.is_missed()
    }

    /// Sets the height of the last contiguous body, and that of the last header.
    pub(super) fn set_heights(&mut self, written_height: u64, tip_height: u64) {
        self.confirmed_height = tip_height.saturating_sub(self.confirmation_depth);
        if self.is_serving {
            self.tip.set_heights(written_height, tip_height);
        }
    }

    /// Sends the requests for new blocks, if this node follows the tip with other members.
    pub(super) fn assign_new_blocks(&mut self, pass: &mut Pass) -> Result<()> {
        if self.is_relaying_tip() { self.tip.assign_pieces(pass, &self.neighbors) } else { Ok(()) }
    }

    /// Whether the peer `id` may be asked for `slot`.
    pub(super) fn is_eligible(&self, id: PeerId, slot: &Slot) -> bool {
        let Some(neighbor) = self.neighbors.get(id) else { return false };
        let role = neighbor.role;
        if self.tip.is_active() {
            return self.deadline.is_missed() || slot.run.first_height <= self.consumed_height;
        }
        if !self.is_active() {
            let is_spread = role.is_relay() || self.spread.is_included(slot);
            return is_spread && (neighbor.is_local() || !self.is_site_sufficient);
        }
        if self.deadline.is_missed() {
            // The late head run gets the whole link.
            let is_head = self.horizon.find_stripe(slot).is_some_and(|it| it.distance <= 0.0);
            return role != Role::Unused && (is_head || self.fallback.is_unsupplied());
        }
        let timeout = (DUPLICATE_DELAY_LENGTH / self.link_rate.latest_value())
            .clamp(DUPLICATE_DELAYS.0, DUPLICATE_DELAYS.1);
        let is_overloaded = self.has_overloaded_sources() && role.is_source();
        if slot.attempts.iter().any(|it| is_overloaded || self.updated_at - it.sent_at < timeout) {
            return false;
        }
        let stripe = self.horizon.find_stripe(slot);
        role == Role::LocalRelay
            || stripe.is_some_and(|stripe| match role.is_relay() || neighbor.is_working {
                true => role <= self.find_max_role(stripe),
                false => self.probed_ids.contains(&id) && self.is_probe_stripe(stripe, role),
            })
    }

    /// Whether ordinary assignment may have a run for the peer `id`. In a fleet it only probes
    /// sources, each with one request at a time, and asks the holders of a late head run. The other
    /// peers get ranked runs.
    pub(super) fn is_assignable(&self, pass: &Pass, id: PeerId) -> bool {
        self.neighbors.get(id).is_some_and(|it| match self.is_ranking() {
            true => self.probed_ids.contains(&id) && pass.get_peer(id).1.requests.is_empty(),
            false => it.holds_head || !self.deadline.is_missed(),
        })
    }

    /// Whether that holds for any peer.
    pub(super) fn has_assignable_peer(&self) -> bool {
        if self.is_relaying_tip() {
            return false;
        }
        !self.is_ranking() || !self.probed_ids.is_empty()
    }

    /// The age from which the head run may be requested from any peer.
    pub(super) fn get_hedge_delay(&self) -> Seconds {
        if self.is_active() || self.tip.is_active() {
            self.deadline.hedge_delay()
        } else {
            self.spread.get_head_delay()
        }
    }

    /// Returns the part of a wait for a commit that is no reason to look for other peers, or `None`
    /// if this node looks for them like one without a fleet. A few members of each site do.
    pub(super) fn get_search_grace_time(&self, now: Seconds) -> Option<Seconds> {
        let is_first = self.estimate_turn() < SEARCHER_COUNT
            && 2.0 * self.supply_meter.get_rate(now) < self.link_rate.latest_value();
        (self.neighbors.has_partner() && !is_first).then_some(self.deadline.search_grace_time())
    }

    /// Returns the highest block whose body a commit may wait for. A follower's `commit_limit` waits
    /// for signers, which get their bodies from it.
    fn find_limit_height(&self, commit_limit: u64) -> u64 {
        commit_limit.max(if self.is_active() { self.confirmed_height } else { 0 })
    }

    /// Returns the height at which requests pause until the lower bodies are written. A fleet needs
    /// seconds to fill its links again, so its pause ends that much earlier, if they are all in the site.
    pub(super) fn find_pause_height(&self, window: &Window, commit_limit: u64) -> u64 {
        let height = self.find_limit_height(commit_limit);
        let distance = window.find_distance(height.saturating_add(1)) - window.find_distance(0);
        let is_near = self.is_active()
            && height < window.end_height()
            && distance < RESUMPTION_LEAD * self.link_rate.latest_value()
            && (self.horizon.iter().take_while(|it| *it.extent.heights.start() <= height))
                .all(|it| it.holders.local_count > 0);
        if is_near { u64::MAX } else { height }
    }

    /// Returns a random number from 0 to below 1.
    pub(super) fn draw_fraction(&mut self) -> f64 {
        self.rng.random()
    }

    /// Called first in each pass.
    pub(super) fn update(&mut self, pass: &mut Pass) {
        // Ordinary assignment must not get the first runs before the members are known.
        let is_starting = pass.context.counters.body_bytes == 0
            && !self.is_active()
            && pass.window().has_queued_runs();
        self.consumed_height = pass.window().consumed_height();
        if pass.now() - self.updated_at >= UPDATE_INTERVAL || is_starting {
            self.update_roles(pass);
        }
        if self.tip.is_active() {
            self.update_deadline(pass);
            pass.max_part_length = PieceLayout::new(pass.chain).piece_length() as f64;
        } else if self.is_active() {
            pass.piece_offset = self.rng.random();
            pass.deferred_since = self.find_deferral_start();
            pass.max_part_length = PART_TIME * self.link_rate.latest_value();
            let late_head =
                pass.window().get_requestable_head().filter(|_| self.deadline.is_missed());
            pass.max_member_split_height =
                late_head.map_or(self.consumed_height, |it| it.run.first_height);
            self.horizon.count_holders(pass, &self.neighbors);
        }
    }

    fn update_roles(&mut self, pass: &mut Pass) {
        let (now, rate) = (pass.now(), pass.congestion.get_rate());
        let elapsed = now - std::mem::replace(&mut self.updated_at, now);
        self.link_rate.add(now, rate);
        let link_rate = self.link_rate.latest_value();
        self.neighbors.update(
            pass,
            compute_cohort(pass.window(), link_rate),
            self.tip.is_following(),
        );
        self.is_site_sufficient =
            self.neighbors.has_configured_site() && self.sum_local_rates(pass) > link_rate / 2.0;
        if !self.is_serving {
            return;
        }
        self.neighbors.probe_round_trips(pass);
        self.tip.update_election(pass, &self.neighbors);
        let has_work = self.is_active() || pass.window().get_requestable_head().is_some();
        let is_overloaded = self.is_active()
            && !self.tip.is_active()
            && self.supply_meter.get_rate(now) < MIN_STEADY_FRACTION * link_rate
            && self.source_load.is_overloaded(pass, &self.neighbors, self.estimate_turn());
        self.overloaded_since = is_overloaded.then(|| self.overloaded_since.unwrap_or(now));
        if self.neighbors.has_partner() && has_work {
            self.update_fallback(pass, elapsed);
            self.update_election(pass);
            let exponent = self.election.find_stripe_exponent().unwrap_or(self.stripe_exponent);
            // Far shorter stripes than this node proposes would divide every body, and exhaust memory.
            let exponent =
                exponent.max(self.stripe_exponent.saturating_sub(MAX_EXPONENT_SHORTFALL));
            self.horizon.advance(pass, elapsed, &self.election, exponent);
        } else {
            (self.active_since, self.horizon) = (None, Horizon::default());
            self.election.update(now, None, 0);
            self.spread.update(pass, self.neighbors.count_level_strangers());
        }
        self.update_deadline(pass);
        self.send_list(pass);
    }

    fn update_deadline(&mut self, pass: &Pass) {
        let wait = match self.has_overloaded_sources() {
            true => Wait::Longest,
            false => Wait::InTurn {
                turn_time: self.estimate_turn() * self.estimate_hop_time(),
                is_unsupplied: self.fallback.is_unsupplied() && !self.tip.is_active(),
            },
        };
        match self.is_active() || self.tip.is_active() {
            true => self.deadline.update(
                pass,
                self.link_rate.latest_value(),
                wait,
                self.tip.is_active(),
            ),
            false => self.deadline = HeadDeadline::default(),
        }
    }

    /// Returns the total rate of the working peers in this site that hold the head run.
    fn sum_local_rates(&self, pass: &Pass) -> f64 {
        let Some(head) = pass.window().get_requestable_head() else { return 0.0 };
        let local = self.neighbors.iter().filter(|(_, it)| it.is_local() && it.is_working);
        let peers = local.map(|(id, _)| &pass.context.peers[&id]);
        peers.filter(|peer| peer.has_run(head.run)).map(|peer| peer.link().get_rate()).sum()
    }

    fn is_undersupplied(&self) -> bool {
        self.supply_fraction < FULL_SUPPLY_FRACTION
    }

    /// Whether this node is so far ahead of its site that few members have anything to give it.
    fn is_leading(&self) -> bool {
        self.neighbors.is_leading() && !self.has_offers
    }

    pub(super) fn is_starved(&self) -> bool {
        self.supply_fraction < STARVED_SUPPLY_FRACTION
    }

    fn estimate_hop_time(&self) -> Seconds {
        (MIN_HOP_TIME + MAX_RUN_BYTES as f64 / self.link_rate.latest_value()).min(MAX_HOP_TIME)
    }

    /// Returns about how many members of the site act before this node.
    fn estimate_turn(&self) -> f64 {
        self.election.estimate_turn(self.neighbors.cohort_count() as f64)
    }

    fn update_fallback(&mut self, pass: &Pass, elapsed: Seconds) {
        let (now, link_rate) = (pass.now(), self.link_rate.latest_value());
        let download_rate = self.download_meter.get_rate(now);
        self.has_offers = download_rate > MIN_BUSY_FRACTION * link_rate
            && self.horizon.sum_offered_bytes(pass.window()) > OFFER_TIME * link_rate;
        if self.active_since.is_none() {
            // `download_rate` includes relayed headers, which most members receive before any body.
            let is_downloading = download_rate > 0.0 && pass.context.counters.body_bytes > 0;
            (self.active_since, self.fallback) = (Some(now), Fallback::new(is_downloading));
        } else if self.is_yielding() {
            self.fallback = Fallback::default();
        } else if pass.window().has_queued_runs()
            && !pass.context.is_withholding
            && !self.tip.is_active()
        {
            let observation = Observation {
                link_rate,
                download_rate,
                supply_rate: self.supply_meter.get_rate(now),
                has_backlog: pass.window().estimate_queued_bytes() > BACKLOG_TIME * link_rate,
                has_offers: self.has_offers,
                hop_time: self.estimate_hop_time(),
                member_count: self.neighbors.cohort_count() as f64,
                turn: self.estimate_turn(),
            };
            let was_active = self.fallback.is_active();
            self.fallback.update(elapsed, observation);
            if self.fallback.is_active() != was_active {
                tracing::debug!(now, is_active = !was_active, ?observation, "fallback changed");
            }
        }
    }

    fn update_election(&mut self, pass: &Pass) {
        let now = pass.now();
        let (window, link_rate) = (pass.window(), self.link_rate.latest_value());
        let ideal_exponent = match window.get_requestable_head().map(|head| head.length) {
            Some(Some(_)) => (STRIPE_TIME * link_rate
                / PieceLayout::new(pass.chain).piece_length() as f64)
                .log2(),
            Some(None) => (STRIPE_LENGTH / window.get_mean_body_length()).log2(),
            None => self.stripe_exponent.into(),
        };
        let ideal_exponent = ideal_exponent.clamp(0.0, MAX_RUN_COUNT.ilog2().into());
        if (ideal_exponent - f64::from(self.stripe_exponent)).abs() > 1.5 {
            self.stripe_exponent = ideal_exponent.round() as u8;
        }
        let is_importing = self.remote_meter.get_rate(now) > MIN_REMOTE_RATE_FRACTION * link_rate;
        let access = self.find_access(pass);
        self.election.set_source_refuted(
            is_importing
                && access != Some(SourceAccess::InOwnSite)
                && (self.fallback.is_confirmed() || self.election.is_elected()),
        );
        self.election.set_member_count(self.neighbors.cohort_count());
        self.election.update(now, access, self.stripe_exponent);
        self.elected_at = self.election.is_elected().then(|| self.elected_at.unwrap_or(now));
        // The members that look for a source double with each hop, until enough have found one.
        let hop_count = (now - self.active_since.unwrap_or(now)) / self.estimate_hop_time()
            - (self.estimate_turn() / MIN_IMPORTER_COUNT as f64).log2().max(0.0);
        let needs_remote =
            hop_count >= REMOTE_PROBE_HOP_COUNT && !self.election.has_remote_origin();
        self.supply_fraction = match hop_count > STARTUP_HOP_COUNT {
            true => self.mean_meter.get_rate(now) / link_rate,
            false => 1.0,
        };
        let needs_spare = self.is_undersupplied()
            && (self.is_leading()
                || (self.election.is_elected() && self.election.has_small_origin()));
        let probed_role = if needs_spare
            || self.fallback.is_active()
            || (needs_remote && self.election.has_vacancy(SourceAccess::Remote))
        {
            Role::RemoteSource
        } else if hop_count >= 0.0 && self.election.has_vacancy(SourceAccess::InOwnSite) {
            Role::LocalSource
        } else {
            Role::LocalRelay
        };
        self.select_probes(pass, probed_role, self.compute_source_share(needs_spare));
    }

    /// Returns how this node can import, judged by what its sources have delivered.
    fn find_access(&self, pass: &Pass) -> Option<SourceAccess> {
        let head = pass.window().get_requestable_head();
        let accesses = self.neighbors.iter().filter_map(|(id, neighbor)| {
            let is_usable = neighbor.is_working
                && head.is_none_or(|head| pass.context.peers[&id].has_run(head.run));
            match neighbor.role {
                Role::LocalSource if is_usable => Some(SourceAccess::InOwnSite),
                Role::RemoteSource if is_usable && !self.election.has_remote_origin() => {
                    Some(SourceAccess::Remote)
                }
                Role::RemoteRelay | Role::OriginRelay => Some(SourceAccess::ThroughOtherSites),
                _ => None,
            }
        });
        accesses.min()
    }

    /// Sends the candidates to the members that are downloading, if that is due.
    fn send_list(&mut self, pass: &mut Pass) {
        let now = pass.now();
        if let Some(entries) = self.election.poll_list(now, GOSSIP_INTERVAL) {
            let list = ImporterList { entries, follower_id: None, turn: None };
            pass.context.peers.broadcast(|peer| {
                (peer.capabilities().is_member() && is_downloading(now, peer))
                    .then(|| Message::Importers(list.clone()))
            });
        }
    }
}
