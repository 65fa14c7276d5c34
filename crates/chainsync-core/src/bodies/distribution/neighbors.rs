//! The role of each connected peer in the fleet.

use std::collections::{BTreeMap, BTreeSet};
use std::net::IpAddr;
use std::ops::RangeInclusive;

use crate::bodies::pass::Pass;
use crate::meter::Seconds;
use crate::peers::Peer;
use crate::wire::Message;
use crate::{Action, BlockId, PeerId, RequestId, SiteId, SiteMap, SitesStatus};

/// A member counts as downloading for this long after it last showed that it is.
const RELAY_TIMEOUT: Seconds = 20.0;
/// A peer is working if it has failed at most this often in a row, has no higher penalty, and
/// reaches this part of the download rate.
const MAX_FAILURE_COUNT: u32 = 1;
const MAX_PENALTY: Seconds = 0.8;
const MIN_RATE_FRACTION: f64 = 0.005;
/// Without configured sites, a peer is local up to this multiple of the nearest member's round
/// trip, plus a constant that absorbs scheduling delays.
const LOCAL_ROUND_TRIP_FACTOR: f64 = 1.5;
const LOCAL_ROUND_TRIP_MARGIN: Seconds = 0.01;
/// During a download, a round trip that is up to this much shorter may only have missed the queues.
/// It must not make the other members of the site look remote.
const MAX_QUEUE_DELAY: Seconds = 0.05;
/// A member trails this node if it lags by this part of the cohort's heights above the node.
const TRAILING_FRACTION: f64 = 0.33;
/// A member's round trip is measured this often, at doubling intervals, because load adds to it.
const PROBE_COUNT: u32 = 6;

/// What a peer is asked for, from the cheapest role to the most expensive.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(in crate::bodies) enum Role {
    /// A peer in this site that is downloading too: any stripe.
    LocalRelay,
    /// Any other peer in this site: the stripes that this node imports.
    LocalSource,
    /// A member elsewhere: those of them that no local source supplies.
    RemoteRelay,
    /// The same in a site that has a source: those that no other site imports first. Such a site
    /// has the spare uplink for one copy.
    OriginRelay,
    /// Any other peer: the same, if no site has a source.
    RemoteSource,
    /// Nothing. The inbound one of two connections to a member, on which a request would wait
    /// behind the uploads to that member.
    Unused,
}

impl Role {
    pub(in crate::bodies) fn is_relay(self) -> bool {
        matches!(self, Self::LocalRelay | Self::RemoteRelay | Self::OriginRelay)
    }

    pub(super) fn is_source(self) -> bool {
        matches!(self, Self::LocalSource | Self::RemoteSource)
    }
}

#[derive(Debug)]
pub(super) struct Neighbor {
    pub(super) role: Role,
    pub(super) is_member: bool,
    /// Whether it is no member, and says that it downloads the same bodies as this node.
    pub(super) is_level_stranger: bool,
    /// Whether it has delivered bodies at a useful rate, and has not failed since.
    pub(super) is_working: bool,
    /// Whether it has never been asked for a body.
    pub(super) is_untried: bool,
    /// Whether it holds some of the head run.
    pub(super) holds_head: bool,
    /// Equal for two connections to one node.
    identity: (IpAddr, u64),
    /// Whether its list of candidates says that its site has a source.
    pub(super) is_near_source: bool,
    is_local: bool,
    site: Option<SiteId>,
    round_trip: Seconds,
    /// Whether its list names candidates that import the bodies which this node needs next.
    pub(super) has_relevant_list: bool,
    /// The last request that measures the round trip, its time, and the number of them.
    probe: Option<(RequestId, Seconds)>,
    probe_count: u32,
}

impl Neighbor {
    /// Whether its announcements count as a supply.
    pub(super) fn is_counted(&self) -> bool {
        self.role != Role::Unused
            && if self.role.is_relay() { self.is_member } else { self.is_working }
    }

    pub(super) fn handle_reply(&mut self, now: Seconds, request: RequestId) {
        if let Some((_, sent_at)) = self.probe.filter(|(id, _)| *id == request) {
            self.round_trip = self.round_trip.min(now - sent_at);
        }
    }

    pub(super) fn is_local(&self) -> bool {
        self.is_local
    }

    /// Whether it is a member in this site, on the connection that requests use.
    pub(super) fn is_site_member(&self) -> bool {
        self.is_member && self.is_local && self.role != Role::Unused
    }

    pub(super) fn get_node_id(&self) -> u64 {
        self.identity.1
    }
}

#[derive(Debug)]
pub(super) struct Neighbors {
    sites: SiteMap,
    neighbors: BTreeMap<PeerId, Neighbor>,
    max_local_round_trip: Seconds,
    /// The same if any member is beyond it.
    round_trip_limit: Seconds,
    /// Body bytes received from each site, and from addresses in none.
    received_bytes: BTreeMap<Option<SiteId>, u64>,
    cohort_count: usize,
    is_leading: bool,
    has_partner: bool,
    has_downloading_member: bool,
}

impl Neighbors {
    pub(super) fn new(sites: SiteMap) -> Self {
        Self {
            sites,
            neighbors: BTreeMap::new(),
            max_local_round_trip: LOCAL_ROUND_TRIP_MARGIN,
            round_trip_limit: 0.0,
            received_bytes: BTreeMap::new(),
            cohort_count: 0,
            is_leading: false,
            has_partner: false,
            has_downloading_member: false,
        }
    }

    pub(super) fn insert(&mut self, id: PeerId, peer: &Peer, node_id: u64) {
        // The handshake of an inbound connection does not wait for a round trip.
        // A mirror is in no site, however near it is.
        let is_measured = !peer.is_inbound() && !peer.is_mirror();
        let round_trip = if is_measured { peer.link().round_trip } else { f64::INFINITY };
        let site = self.sites.find_site(peer.address().ip());
        let is_local = is_local(&self.sites, site, round_trip <= self.max_local_round_trip);
        let role = if is_local { Role::LocalSource } else { Role::RemoteSource };
        let neighbor = Neighbor {
            role,
            is_local,
            identity: (peer.address().ip(), node_id),
            is_member: peer.capabilities().is_member(),
            is_level_stranger: false,
            is_working: false,
            is_untried: true,
            holds_head: true,
            is_near_source: false,
            site,
            round_trip,
            has_relevant_list: false,
            probe: None,
            probe_count: 0,
        };
        self.neighbors.insert(id, neighbor);
    }

    /// Replaces the map of sites, and locates each peer in it.
    pub(super) fn set_sites(&mut self, sites: SiteMap) {
        for neighbor in self.neighbors.values_mut() {
            neighbor.site = sites.find_site(neighbor.identity.0);
            let is_near = neighbor.round_trip <= self.max_local_round_trip;
            neighbor.is_local = is_local(&sites, neighbor.site, is_near);
        }
        self.sites = sites;
    }

    pub(super) fn remove(&mut self, id: PeerId) {
        self.neighbors.remove(&id);
    }

    pub(super) fn get(&self, id: PeerId) -> Option<&Neighbor> {
        self.neighbors.get(&id)
    }

    pub(super) fn get_mut(&mut self, id: PeerId) -> Option<&mut Neighbor> {
        self.neighbors.get_mut(&id)
    }

    pub(super) fn iter(&self) -> impl Iterator<Item = (PeerId, &Neighbor)> {
        self.neighbors.iter().map(|(id, neighbor)| (*id, neighbor))
    }

    /// The members in this site that download the same bodies as this node.
    pub(super) fn cohort_count(&self) -> usize {
        self.cohort_count
    }

    /// Whether over a third of the site's downloading members trail this node. They take the uplinks
    /// of its cohort, and have nothing to give.
    pub(super) fn is_leading(&self) -> bool {
        self.is_leading
    }

    /// The connections to other peers that do.
    pub(super) fn count_level_strangers(&self) -> usize {
        self.neighbors.values().filter(|it| it.is_level_stranger).count()
    }

    pub(super) fn has_configured_site(&self) -> bool {
        self.sites.own_site().is_some()
    }

    pub(super) fn has_downloading_member(&self) -> bool {
        self.has_downloading_member
    }

    /// Whether a downloading member is not far behind this node.
    pub(super) fn has_partner(&self) -> bool {
        self.has_partner
    }

    pub(super) fn add_received_bytes(&mut self, id: PeerId, bytes: u64) {
        if let Some(neighbor) = self.neighbors.get(&id) {
            *self.received_bytes.entry(neighbor.site).or_default() += bytes;
        }
    }

    pub(super) fn get_sites_status(&self) -> SitesStatus {
        let get_name = |site: Option<SiteId>| Some(self.sites.get_name(site?)?.to_owned());
        let totals = self.received_bytes.iter();
        let site_bytes = totals.filter_map(|(site, bytes)| Some((get_name(*site)?, *bytes)));
        SitesStatus { site: get_name(self.sites.own_site()), site_bytes: site_bytes.collect() }
    }

    /// Asks members for the skeleton above a block that does not exist, which they refuse at once.
    pub(super) fn probe_round_trips(&mut self, pass: &mut Pass) {
        let (now, peers) = (pass.now(), &mut *pass.context.peers);
        for (&peer, neighbor) in
            self.neighbors.iter_mut().filter(|_| self.sites.own_site().is_none())
        {
            let interval = f64::from(1 << neighbor.probe_count) / 4.0;
            if neighbor.probe_count < PROBE_COUNT
                && neighbor.probe.is_none_or(|(_, sent_at)| now - sent_at > interval)
                && peers[&peer].capabilities().skeletons
                && neighbor.is_member
            {
                let create_action = |id| {
                    let locator = vec![BlockId::default().into()];
                    Action::Send { peer, message: Message::GetSkeleton { id, locator, stride: 1 } }
                };
                neighbor.probe = Some((peers.send_request(now, peer, None, 0, create_action), now));
                neighbor.probe_count += 1;
            }
        }
    }

    /// Assigns the roles again. Members whose contiguous bodies end within `cohort` download the
    /// same bodies as this node, which `is_following` the tip or not.
    pub(super) fn update(&mut self, pass: &Pass, cohort: RangeInclusive<u64>, is_following: bool) {
        self.update_locations(pass, is_following);
        let get_height = |peer: &Peer| peer.claim().last_body_height.unwrap_or(peer.claim().height);
        let is_ahead =
            |peer: &Peer| peer.relayed_at().is_none() || get_height(peer) > *cohort.end();
        let [mut ahead, mut level, mut dialed] = [const { BTreeSet::new() }; 3];
        (self.has_downloading_member, self.has_partner) = (false, false);
        for (id, neighbor) in &mut self.neighbors {
            let peer = &pass.context.peers[id];
            let (is_downloading, is_behind) =
                (is_downloading(pass.now(), peer), get_height(peer) < *cohort.start());
            neighbor.is_level_stranger =
                is_downloading && !is_behind && !is_ahead(peer) && !neighbor.is_member;
            if neighbor.is_member && peer.relayed_at().is_some() {
                self.has_downloading_member |= is_downloading;
                self.has_partner |= is_downloading && !is_behind;
                if neighbor.is_local && !is_behind {
                    if is_ahead(peer) { &mut ahead } else { &mut level }.insert(neighbor.identity);
                }
            }
            dialed.extend((neighbor.is_member && !peer.is_inbound()).then_some(neighbor.identity));
        }
        self.cohort_count = level.len();
        let height = pass.window().get_written_height(pass.window().consumed_height());
        let max_lag = (TRAILING_FRACTION * (cohort.end() - height) as f64) as u64;
        let members = self.iter().filter(|(_, it)| it.is_site_member());
        let peers = members.map(|(id, _)| &pass.context.peers[&id]);
        let votes = peers
            .filter(|it| is_downloading(pass.now(), it))
            .map(|peer| if get_height(peer) < height.saturating_sub(max_lag) { 2 } else { -1 });
        self.is_leading = votes.sum::<i32>() > 0;
        let head = pass.window().get_requestable_head().map(|slot| slot.run);
        let head_height = pass.window().consumed_height() + 1;
        for (id, neighbor) in &mut self.neighbors {
            let (peer, source) = pass.get_peer(*id);
            let is_member_relay = neighbor.is_member && peer.relayed_at().is_some();
            // A few members that are far ahead are as scarce as archives.
            let is_relay = !is_ahead(peer) || (is_member_relay && ahead.len() > level.len());
            neighbor.role = match neighbor.is_local {
                _ if peer.is_inbound() && dialed.contains(&neighbor.identity) => Role::Unused,
                true if is_relay => Role::LocalRelay,
                true => Role::LocalSource,
                false if is_member_relay && neighbor.is_near_source => Role::OriginRelay,
                false if is_member_relay => Role::RemoteRelay,
                false => Role::RemoteSource,
            };
            neighbor.holds_head =
                head.is_some_and(|run| peer.has_run(run) || peer.get_pieces(run.first_height) != 0);
            neighbor.is_untried = source.requested_at.is_none();
            neighbor.is_working = source.has_delivered()
                && source.get_failure_count() <= MAX_FAILURE_COUNT
                && (!neighbor.role.is_relay() || source.get_penalty(pass.now()) < MAX_PENALTY)
                && peer.link().get_rate() > MIN_RATE_FRACTION * pass.congestion.get_rate();
            neighbor.has_relevant_list = neighbor.is_member
                && (self.sites.own_site().is_some() || neighbor.round_trip.is_finite())
                && get_height(peer) >= *cohort.start()
                && match neighbor.is_local {
                    true => !is_ahead(peer),
                    false => peer.get_first_body_height() <= head_height,
                };
        }
    }

    fn update_locations(&mut self, pass: &Pass, is_following: bool) {
        if self.has_configured_site() {
            return;
        }
        let (mut min, mut max) = (f64::INFINITY, 0.0);
        for (id, neighbor) in self.neighbors.iter().filter(|(_, it)| it.is_member) {
            if (is_following || is_downloading(pass.now(), &pass.context.peers[id]))
                && neighbor.round_trip.is_finite()
            {
                (min, max) = (neighbor.round_trip.min(min), neighbor.round_trip.max(max));
            }
        }
        let limit = LOCAL_ROUND_TRIP_FACTOR * min + LOCAL_ROUND_TRIP_MARGIN;
        let is_loaded = pass.context.counters.body_bytes > 0 && pass.window().has_queued_runs();
        if !(is_loaded && (limit..limit + MAX_QUEUE_DELAY).contains(&self.round_trip_limit)) {
            self.round_trip_limit = limit;
        }
        let limit = self.round_trip_limit;
        // A fleet in one site has no reason to prefer the nearer sources.
        self.max_local_round_trip = if max <= limit { f64::MAX } else { limit };
        for neighbor in self.neighbors.values_mut() {
            neighbor.is_local = neighbor.round_trip <= self.max_local_round_trip;
        }
    }
}

pub(super) fn is_downloading(now: Seconds, peer: &Peer) -> bool {
    peer.relayed_at().is_some_and(|at| now - at < RELAY_TIMEOUT)
}

fn is_local(sites: &SiteMap, site: Option<SiteId>, is_near: bool) -> bool {
    sites.own_site().map_or(is_near, |own| site == Some(own))
}
