//! Decides which peer is asked for which run while this node syncs together with others.
//!
//! A few elected nodes of each site import each body once, and all nodes of the site then fetch it
//! from each other. See `docs/fleet.md` and `journal/fleet-distribution.md`.

mod cache;
mod election;
mod horizon;
mod import;
mod mesh;
mod neighbors;
mod supplier;
mod takeover;

use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use self::cache::RelayCache;
use self::election::Election;
use self::horizon::{Horizon, compute_cohort};
use self::import::{Imports, find_access, probe_sources, sum_local_rates};
use self::neighbors::{Neighbors, Role, is_downloading};
use self::takeover::ImportTimers;
use super::pass::Pass;
use crate::meter::{Meter, Seconds};
use crate::peers::Peer;
use crate::tree::Result;
use crate::wire::{Features, MAX_RUN_COUNT, Message, SourceAccess};
use crate::{Config, PeerId, SitesStatus};

/// Time between two updates of the roles, the election and the horizon.
const UPDATE_INTERVAL: Seconds = 0.05;
/// The list of volunteers is sent at this interval, and whenever its importers change.
const GOSSIP_INTERVAL: Seconds = 0.5;
/// A new importer waits this long for volunteers with lower ids.
const ELECTION_TIME: Seconds = 0.15;
/// A stripe of bodies of unknown length should have about this many bytes.
const STRIPE_LENGTH: f64 = 1e6;
/// Sources supply any stripe once the relays have left half of the link idle for this long.
const OVERFLOW_DELAY: Seconds = 3.0;
/// Remote sources are probed only if no site has found a source of its own within this time.
const REMOTE_PROBE_DELAY: Seconds = 0.5;
/// One request takes the link at most about this long.
const PART_TIME: Seconds = 0.015;
/// After this long below two thirds of the link's rate, a node no longer defers to better access.
const STARVATION_TIME: Seconds = 0.5;
/// Sooner, and a late import would make every node fetch the head run from the sources.
const HEDGE_DELAY: Seconds = 6.0;
/// The estimate of the link's rate is a maximum that decays with this time constant.
const LINK_RATE_DECAY_TIME: Seconds = 60.0;

#[derive(Debug)]
pub(super) struct Distribution {
    is_serving: bool,
    rng: SmallRng,
    neighbors: Neighbors,
    election: Election,
    horizon: Horizon,
    imports: Imports,
    timers: ImportTimers,
    cache: RelayCache,
    /// Since when other members are downloading too, and since when this node is an importer.
    active_since: Option<Seconds>,
    elected_at: Option<Seconds>,
    access: Option<SourceAccess>,
    /// Whether the peers of the configured site can fill the link.
    is_site_sufficient: bool,
    stripe_exponent: u8,
    link_rate: f64,
    /// The rate from local relays, and when it was last adequate.
    relay_meter: Meter,
    relays_adequate_at: Seconds,
    /// When the site last kept up with the others, and when it last had not for a while.
    supplied_at: Seconds,
    starved_at: Seconds,
    updated_at: Seconds,
    /// When the list was last sent, and its importers.
    gossip: (Seconds, Vec<u64>),
}

impl Distribution {
    pub(super) fn new(config: &Config) -> Self {
        let mut rng = SmallRng::seed_from_u64(config.seed);
        Self {
            is_serving: config.is_serving,
            neighbors: Neighbors::new(config.sites.clone()),
            election: Election::new(rng.random()),
            rng,
            horizon: Horizon::default(),
            imports: Imports::default(),
            timers: ImportTimers::default(),
            cache: RelayCache::new(config.relay_cache),
            active_since: None,
            elected_at: None,
            access: None,
            is_site_sufficient: false,
            stripe_exponent: 0,
            link_rate: 1.0,
            relay_meter: Meter::new(1.0),
            relays_adequate_at: 0.0,
            supplied_at: 0.0,
            starved_at: f64::MIN,
            updated_at: f64::MIN,
            gossip: (f64::MIN, Vec::new()),
        }
    }

    pub(super) fn add_peer(&mut self, id: PeerId, peer: &Peer, node_id: u64) {
        self.neighbors.insert(id, peer, node_id);
    }

    pub(super) fn remove_peer(&mut self, id: PeerId) {
        self.neighbors.remove(id);
    }

    pub(super) fn add_received_bytes(&mut self, now: Seconds, id: PeerId, bytes: u64) {
        if self.neighbors.get(id).is_some_and(|it| it.role == Role::LocalRelay) {
            self.relay_meter.add(now, bytes as f64);
        }
        self.neighbors.add_received_bytes(id, bytes);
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
            Message::Importers(entries) => {
                neighbor.has_sent_list = true;
                let own_entry = entries.iter().find(|entry| entry.age_milliseconds == 0);
                neighbor.importer_id = neighbor.importer_id.or(own_entry.map(|entry| entry.id));
                neighbor.is_near_source =
                    entries.first().is_some_and(|it| it.access == SourceAccess::InOwnSite);
                if neighbor.has_relevant_list {
                    self.election.merge_list(
                        now,
                        entries,
                        (neighbor.importer_id, neighbor.is_local()),
                    );
                }
            }
            _ => {}
        }
    }

    /// Records that the executor has consumed `bytes` of bodies from `first_height` up.
    pub(super) fn handle_consumed(&mut self, now: Seconds, first_height: u64, bytes: u64) {
        if self.neighbors.has_downloading_member() && bytes > 0 {
            self.cache.insert(now, first_height, bytes);
        }
        self.cache.evict_entries(now);
    }

    pub(super) fn lower_cache_quota(&mut self, max_bytes: u64) {
        self.cache.lower_quota(max_bytes);
    }

    pub(super) fn get_relay_height(&self) -> u64 {
        self.cache.get_first_height()
    }

    /// Whether this component, instead of ordinary assignment, requests the runs.
    pub(super) fn is_active(&self) -> bool {
        self.active_since.is_some()
    }

    /// Whether the relays of this site supply over half of the link's rate.
    pub(super) fn is_fed_by_relays(&self, now: Seconds) -> bool {
        self.is_active() && 2.0 * self.relay_meter.get_rate(now) > self.link_rate
    }

    /// Whether ordinary assignment and hedging may ask `peer`.
    pub(super) fn is_eligible(&self, peer: PeerId) -> bool {
        self.neighbors.get(peer).is_some_and(|neighbor| match self.is_active() {
            true => neighbor.role == Role::LocalRelay,
            false => neighbor.is_local() || !self.is_site_sufficient,
        })
    }

    /// The age from which the head run may be requested from any peer.
    pub(super) fn get_hedge_delay(&self) -> Seconds {
        if self.is_active() { HEDGE_DELAY } else { 0.0 }
    }

    /// Called first in each pass.
    pub(super) fn update(&mut self, pass: &mut Pass) {
        let now = pass.now();
        let elapsed = now - self.updated_at;
        if self.is_active() {
            pass.max_part_length = PART_TIME * self.link_rate;
        }
        // Ordinary assignment must not get the first runs before the members are known.
        let is_starting = pass.context.counters.body_bytes == 0
            && !self.is_active()
            && pass.window().has_queued_runs();
        if elapsed < UPDATE_INTERVAL && !is_starting {
            return;
        }
        self.updated_at = now;
        let rate = pass.congestion.get_rate();
        self.link_rate = rate.max(self.link_rate * (-elapsed / LINK_RATE_DECAY_TIME).exp());
        self.is_site_sufficient = self.neighbors.has_configured_site()
            && sum_local_rates(pass, &self.neighbors) > self.link_rate / 2.0;
        if !self.is_serving {
            return;
        }
        self.neighbors.update(pass, compute_cohort(pass.window(), self.link_rate));
        self.neighbors.probe_round_trips(pass);
        let has_work = self.is_active() || pass.window().get_requestable_head().is_some();
        if !(self.neighbors.has_partner() && has_work) {
            (self.active_since, self.relays_adequate_at) = (None, now);
            self.election.update(now, (None, 0), |_| false);
            self.horizon.clear();
            return self.send_list(pass);
        }
        self.active_since.get_or_insert(now);
        let backlog_count = self.horizon.iter().filter(|it| it.holders.is_arriving).count();
        if 2 * backlog_count <= self.horizon.iter().len() || self.is_fed_by_relays(now) {
            self.relays_adequate_at = now;
        }
        self.suspend_importers(now, elapsed, pass.window().mean_length());
        self.update_election(pass);
        let exponent = self.election.find_stripe_exponent().unwrap_or(self.stripe_exponent);
        self.horizon.advance(pass.window(), rate, &self.election, exponent);
    }

    fn suspend_importers(&mut self, now: Seconds, elapsed: Seconds, mean_length: f64) {
        let Self { timers, election, horizon, link_rate, .. } = self;
        let has_source = self.access.is_some_and(|it| it != SourceAccess::ThroughOtherSites);
        let mut ids = timers.advance(
            elapsed,
            (*link_rate, mean_length),
            (election, has_source),
            horizon.iter(),
        );
        let has_origin = has_source || election.has_remote_origin();
        let head = horizon.iter().next().filter(|it| has_origin || it.holders.is_in_other_site);
        ids.extend(timers.charge_head_wait(
            elapsed,
            *link_rate,
            election.iter_importers().count(),
            head,
        ));
        ids.retain(|id| *id != election.own_id());
        for id in ids {
            tracing::debug!(now, id, "suspended an importer");
            election.suspend(now, id, timers.has_delivered(id));
        }
        if timers.poll_unproven_timeout() {
            tracing::warn!(
                "elected importers deliver nothing, so only direct peers may now be elected"
            );
            election.distrust_forwarding(now);
        }
    }

    fn update_election(&mut self, pass: &mut Pass) {
        let now = pass.now();
        let ideal_exponent = (STRIPE_LENGTH / pass.window().get_mean_body_length()).log2();
        let ideal_exponent = ideal_exponent.clamp(0.0, MAX_RUN_COUNT.ilog2().into());
        if (ideal_exponent - f64::from(self.stripe_exponent)).abs() > 1.5 {
            self.stripe_exponent = ideal_exponent.round() as u8;
        }
        // An importer's claim to better access must not keep the site slower than other sites.
        let is_importable =
            self.horizon.iter().next().is_some_and(|it| it.holders.is_in_other_site);
        if !is_importable || 1.5 * pass.congestion.get_current_rate(now) > self.link_rate {
            self.supplied_at = now;
        } else if now - self.supplied_at > STARVATION_TIME {
            self.starved_at = now;
        }
        let is_starved = now - self.starved_at < LINK_RATE_DECAY_TIME;
        self.access = find_access(pass, &self.neighbors, &self.election);
        self.election.update(now, (self.access, self.stripe_exponent), |id| {
            !is_starved && self.timers.is_delivering(id)
        });
        self.elected_at = self.election.is_elected().then(|| self.elected_at.unwrap_or(now));
        self.send_list(pass);
    }

    /// Sends the volunteers to the members that are downloading, if that is due.
    fn send_list(&mut self, pass: &mut Pass) {
        let (now, importers) = (pass.now(), Vec::from_iter(self.election.iter_importers()));
        if now - self.gossip.0 >= GOSSIP_INTERVAL || importers != self.gossip.1 {
            self.gossip = (now, importers);
            let list = self.election.create_list(now);
            pass.context.peers.broadcast(|peer| {
                let is_supported = peer.capabilities.features.contains(Features::IMPORTERS);
                (is_supported && is_downloading(now, peer))
                    .then(|| Message::Importers(list.clone()))
            });
        }
    }

    /// Sends the requests that are not subject to ordinary assignment.
    pub(super) fn assign_relays(&mut self, pass: &mut Pass) -> Result<()> {
        let Some(active_since) = self.active_since else { return Ok(()) };
        let now = pass.now();
        self.horizon.count_holders(pass, &self.neighbors);
        self.probe_sources(pass, now - active_since)?;
        let Self { rng, neighbors, election, horizon, imports, .. } = self;
        if self.elected_at.is_some_and(|at| now - at >= ELECTION_TIME) {
            let own = horizon.iter().filter(|stripe| stripe.importer == Some(election.own_id()));
            let stripes = own.filter(|stripe| !stripe.holders.is_in_site).collect();
            imports.request_stripes(pass, rng, (neighbors, election), (stripes, false))?;
        }
        mesh::request_from_relays(pass, rng, neighbors, horizon)?;
        if now - self.relays_adequate_at > OVERFLOW_DELAY {
            imports.request_stripes(
                pass,
                rng,
                (neighbors, election),
                (horizon.iter().collect(), true),
            )?;
        }
        Ok(())
    }

    /// Looks for a source that delivers. An importer that has one tries the others in turn.
    fn probe_sources(&mut self, pass: &mut Pass, elapsed: Seconds) -> Result<()> {
        let Self { rng, neighbors, election, horizon, .. } = self;
        let has_origin =
            election.has_remote_origin() || election.get_access() == Some(SourceAccess::InOwnSite);
        let searches = [
            Some((Role::LocalSource, SourceAccess::InOwnSite, elapsed)),
            (!has_origin).then_some((
                Role::RemoteSource,
                SourceAccess::Remote,
                elapsed - REMOTE_PROBE_DELAY,
            )),
        ];
        for (role, access, elapsed) in searches.into_iter().flatten() {
            if self.access != Some(access) {
                probe_sources(pass, rng, (neighbors, horizon), (role, elapsed))?;
            } else if self.elected_at.is_some() {
                probe_sources(pass, rng, (neighbors, horizon), (role, 0.0))?;
            }
        }
        Ok(())
    }
}
