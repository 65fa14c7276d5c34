//! Opens and closes connections: joins the names, the address book and the slots.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::net::SocketAddr;

use rand::SeedableRng;
use rand::rngs::SmallRng;

use super::PeerTable;
use super::address_book::{AddressBook, AddressSource, Entry, Origin};
use super::discovery::Discovery;
use super::inbound::{Admission, InboundSlots};
use super::names::{Name, Names, split_scheme};
use super::slots::{Candidate, Demand, Group, GroupCounts, OutboundSlots, Rank, TRIAL_DURATION};
use super::subnet::identify_subnet;
use super::waste::{Owner, WasteLedger};
use crate::fan_out::FanOut;
use crate::meter::Seconds;
use crate::timeouts::{HANDSHAKE_DURATION, PROOF_DURATION};
use crate::wire::ProtocolKind;
use crate::{Action, Config, Counters, DisconnectCause, PeerId, PeerState, PeerStatus, WasteKind};

const POLL_INTERVAL: Seconds = 0.1;
/// The connections beyond the slots while held blocks wait for untried addresses. It reaches the
/// longest list in a second.
const UNTRIED_FAN_OUT: FanOut = FanOut::new(32, 0.2);
/// Closed connections whose address is remembered, because verification may end after the close.
const MAX_CLOSED_COUNT: usize = 2048;
/// Connections to discovered addresses of one subnet.
const MAX_CONNECTIONS_PER_SUBNET: usize = 2;
/// Without a site map, a serving node takes a peer this near for one of its own site.
const MAX_SITE_ROUND_TRIP: Seconds = 0.01;

/// The other end of a connection.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Remote {
    pub(crate) address: SocketAddr,
    pub(crate) is_inbound: bool,
    /// Whether a seed or a peer named the address, rather than the operator.
    pub(crate) is_discovered: bool,
}

/// The state of the sync, as far as it decides which connections are needed.
#[derive(Clone, Copy, Debug)]
pub(crate) struct SyncPosition {
    pub(crate) demand: Demand,
    pub(crate) committed_height: u64,
    pub(crate) tip_height: u64,
    /// Payload bytes per second.
    pub(crate) download_rate: f64,
    /// The peer that is sending the next block fastest.
    pub(crate) head_sender: Option<PeerId>,
    /// Whether the staging quota or the memory budget stops requests, so that more peers would not help.
    pub(crate) is_window_limited: bool,
}

#[derive(Debug)]
pub(crate) struct Connector {
    names: Names,
    /// The items of `names` that are in [`Config::sources`], and their addresses.
    source_items: BTreeSet<String>,
    source_addresses: BTreeSet<SocketAddr>,
    book: AddressBook,
    discovery: Option<Discovery>,
    slots: OutboundSlots,
    inbound: InboundSlots,
    waste: WasteLedger,
    /// Dials and outbound connections, with the time of the dial.
    outbound: BTreeMap<PeerId, (SocketAddr, Seconds)>,
    closed: VecDeque<(PeerId, Remote)>,
    last_id: u64,
    round_started_at: Seconds,
    poll_at: Seconds,
    /// Whether `names` has changed since it was copied to the book.
    has_new_names: bool,
    rng: SmallRng,
}

impl Connector {
    pub(crate) fn new(now: Seconds, config: &Config) -> Self {
        let max_connections = config.max_outbound_connections;
        let mut connector = Self {
            names: Names::default(),
            source_items: BTreeSet::new(),
            source_addresses: BTreeSet::new(),
            book: AddressBook::default(),
            discovery: None,
            slots: OutboundSlots::new(now, config.max_peers, max_connections),
            inbound: InboundSlots::new(config.max_inbound_peers),
            waste: WasteLedger::new(now),
            outbound: BTreeMap::new(),
            closed: VecDeque::new(),
            last_id: 0,
            round_started_at: now,
            poll_at: now,
            has_new_names: false,
            rng: SmallRng::seed_from_u64(config.seed),
        };
        connector.set_addresses(now, config);
        connector
    }

    /// Applies [`Config::addresses`] and [`Config::sources`]. Only connections to removed items
    /// end, and bans stay.
    pub(crate) fn set_addresses(&mut self, now: Seconds, config: &Config) {
        self.discovery =
            Discovery::new(now, config).map(|new| self.discovery.take().unwrap_or(new));
        self.names.set_items(&[&config.addresses[..], &config.sources].concat());
        self.source_items = config.sources.iter().cloned().collect();
        self.copy_names(now);
        self.poll_at = now;
    }

    fn copy_names(&mut self, now: Seconds) {
        let mut listed = BTreeSet::new();
        for (item, name) in self.names.iter() {
            for &address in name.addresses.keys() {
                listed.insert(address);
                self.book.insert_listed(address, item, split_scheme(item).0, &mut self.rng);
            }
        }
        let sources = self.names.iter().filter(|(item, _)| self.source_items.contains(&***item));
        self.source_addresses =
            sources.flat_map(|(_, name)| name.addresses.keys().copied()).collect();
        self.slots.set_listed_count(listed.len());
        let is_discovering = self.discovery.is_some();
        self.book.remove_addresses(now, |address, entry| {
            if entry.is_discovered() { !is_discovering } else { !listed.contains(address) }
        });
    }

    pub(crate) fn handle_lookup(
        &mut self,
        now: Seconds,
        name: &str,
        result: Result<Vec<SocketAddr>, String>,
    ) {
        if let Some(discovery) = &mut self.discovery {
            discovery.handle_answer(name, &result);
        }
        self.names.handle_answer(now, name, result, |address| is_connected(&self.book, address));
        self.has_new_names = true;
    }

    /// Takes addresses only from outbound peers, which an attacker cannot choose.
    pub(crate) fn handle_addresses(&mut self, id: PeerId, addresses: &[SocketAddr]) {
        if let (Some(discovery), Some((source, _))) = (&mut self.discovery, self.outbound.get(&id))
        {
            discovery.add_addresses(AddressSource::Peer(source.ip()), addresses);
        }
    }

    /// Returns the id of a new inbound connection, or `None` if it is refused.
    pub(crate) fn admit_inbound(
        &mut self,
        now: Seconds,
        address: SocketAddr,
        is_sidecar: bool,
        peers: &mut PeerTable,
    ) -> Option<PeerId> {
        self.last_id += 1;
        let id = PeerId(self.last_id);
        let owner = Owner::identify_inbound(id, address.ip());
        let get_idle_time = |id| peers.get(&id).map_or(0.0, |peer| now - peer.useful_at());
        let admission = match is_sidecar {
            true => self.inbound.admit_sidecar(id, address),
            false if !self.waste.allows_connection(now, owner, false) => Admission::Refused,
            false => self.inbound.admit(now, id, address, get_idle_time),
        };
        let Admission::Admitted { evicted } = admission else {
            return None;
        };
        if let Some(evicted) = evicted {
            peers.close(evicted, DisconnectCause::Closed("evicted by another peer".into()));
        }
        if !is_sidecar {
            self.waste.add_connection(id, owner);
        }
        Some(id)
    }

    /// Charges `waste` to the connection `id`, which may close it.
    pub(crate) fn handle_waste(
        &mut self,
        now: Seconds,
        id: PeerId,
        (kind, bytes): (WasteKind, usize),
        peers: &mut PeerTable,
    ) {
        self.waste.charge_waste(now, id, (kind, bytes as f64), peers);
    }

    /// Returns `counters` with the totals of all accounts.
    pub(crate) fn add_waste_totals(&self, counters: Counters) -> Counters {
        self.waste.add_totals(counters)
    }

    /// Updates a peer and its account from each other, after its handshake and before its removal.
    pub(crate) fn apply_account(&mut self, id: PeerId, peers: &mut PeerTable) {
        self.waste.update_peer(id, peers);
        if peers.get(&id).is_some_and(|peer| peer.capabilities().is_member()) {
            self.inbound.add_member(id);
        }
    }

    fn find_remote(&self, id: PeerId) -> Option<Remote> {
        if let Some(&address) = self.inbound.connections().get(&id) {
            return Some(Remote { address, is_inbound: true, is_discovered: false });
        }
        let &(address, _) = self.outbound.get(&id)?;
        let is_discovered = self.book.get(&address).is_some_and(Entry::is_discovered);
        Some(Remote { address, is_inbound: false, is_discovered })
    }

    /// Whether this node dialed the connection `id`, to one of its sources or a discovered address.
    pub(crate) fn is_source(&self, id: PeerId) -> bool {
        self.outbound.get(&id).is_some_and(|(address, _)| {
            self.source_addresses.contains(address)
                || self.book.get(address).is_some_and(Entry::is_discovered)
        })
    }

    /// Returns `None` if the connection has been closed meanwhile.
    pub(crate) fn handle_handshake(
        &mut self,
        now: Seconds,
        id: PeerId,
        round_trip: Seconds,
    ) -> Option<Remote> {
        if let Some((address, _)) = self.outbound.get(&id) {
            self.book.handle_handshake(now, *address, round_trip);
        }
        self.find_remote(id)
    }

    /// Returns the peer that preceded the outbound peer `id` at its address, and records `id`.
    pub(crate) fn replace_previous_peer(&mut self, id: PeerId) -> Option<PeerId> {
        self.book.replace_last_id(self.outbound.get(&id)?.0, id)
    }

    /// Starts another first round, for the peers whose chain mattered little until now.
    pub(crate) fn restart_round(&mut self, now: Seconds) {
        self.round_started_at = now;
    }

    /// Returns the start of the first round, while a handshake from then may still complete. One
    /// also starts with the oldest outbound connection, which follows an outage of this node.
    fn find_round_start(&self, now: Seconds, peers: &PeerTable) -> Option<Seconds> {
        let outbound = peers.values().filter(|peer| !peer.is_inbound());
        let connected_at = outbound.map(|peer| peer.connected_at()).reduce(f64::min);
        let start = connected_at.unwrap_or(0.0).max(self.round_started_at);
        (now < start + HANDSHAKE_DURATION).then_some(start)
    }

    /// Lets the current round outlast the connection that it started with.
    pub(crate) fn keep_round(&mut self, now: Seconds, peers: &PeerTable) {
        self.round_started_at = self.find_round_start(now, peers).unwrap_or(self.round_started_at);
    }

    /// Whether a first round was in progress at `time`.
    pub(crate) fn is_in_round(&self, time: Seconds, peers: &PeerTable) -> bool {
        self.find_round_start(time, peers).is_some()
    }

    /// Whether the first round has yet to learn or to dial some of its addresses.
    pub(crate) fn is_resolving(&self, now: Seconds, peers: &PeerTable) -> bool {
        self.is_in_round(now, peers)
            && (self.last_id == 0
                || self.has_new_names
                || self.names.iter().any(|(_, name)| name.is_pending && name.addresses.is_empty()))
    }

    fn iter_pending(
        &self,
        now: Seconds,
        peers: &PeerTable,
    ) -> impl Iterator<Item = SocketAddr> + use<'_> {
        let outbound =
            self.find_round_start(now, peers).into_iter().flat_map(|_| self.outbound.values());
        outbound.map(|(address, _)| *address).filter(|address| !is_connected(&self.book, address))
    }

    /// Whether a listed name or an address has yet to give its result in the first round of dials.
    pub(crate) fn is_dialing(&self, now: Seconds, peers: &PeerTable) -> bool {
        self.is_resolving(now, peers) || self.iter_pending(now, peers).next().is_some()
    }

    /// Returns the addresses that may still connect in that round, also after a failed dial, and
    /// those that were never tried.
    pub(crate) fn list_awaited_addresses(
        &self,
        now: Seconds,
        config: &Config,
        peers: &PeerTable,
    ) -> Vec<SocketAddr> {
        let others = self.iter_missing(now, peers).chain(self.iter_untried(config));
        let addresses = self.iter_pending(now, peers).chain(others.map(|(address, _)| *address));
        BTreeSet::from_iter(addresses).into_iter().collect()
    }

    /// Iterates over the listed addresses whose chain could be chosen, before their first result.
    fn iter_untried(
        &self,
        config: &Config,
    ) -> impl Iterator<Item = (&SocketAddr, &Entry)> + use<'_> {
        let is_signer = config.signing_key.is_some();
        self.book.iter().filter(move |(address, entry)| {
            entry.is_untried() && (!is_signer || self.source_addresses.contains(address))
        })
    }

    /// Dials the untried addresses beyond the slots, for blocks that have been held for `wait_time`.
    pub(crate) fn dial_untried(
        &mut self,
        now: Seconds,
        config: &Config,
        wait_time: Seconds,
        peers: &mut PeerTable,
    ) {
        let limit = UNTRIED_FAN_OUT.compute_limit(wait_time).saturating_add(config.max_peers);
        let free_count =
            limit.min(self.slots.max_connections()).saturating_sub(self.outbound.len());
        let untried = self.iter_untried(config).filter(|(_, entry)| !entry.is_active());
        let dials: Vec<_> =
            untried.take(free_count).map(|(address, it)| (*address, it.protocol)).collect();
        for (address, protocol) in dials {
            self.dial(now, address, protocol, peers);
        }
    }

    fn iter_missing(
        &self,
        now: Seconds,
        peers: &PeerTable,
    ) -> impl Iterator<Item = (&SocketAddr, &Entry)> + use<'_> {
        let filter = |start| self.book.iter().filter(move |(_, it)| it.is_missing_since(start));
        self.find_round_start(now, peers).into_iter().flat_map(filter)
    }

    /// Dials the addresses for which commits wait, whatever their backoff: `challengers`, and
    /// within the slots of a trial those that the first round is missing.
    pub(crate) fn redial(
        &mut self,
        now: Seconds,
        challengers: &[SocketAddr],
        peers: &mut PeerTable,
    ) {
        let mut missing: Vec<_> = self.iter_missing(now, peers).collect();
        missing.sort_by(|left, right| left.1.closed_at.total_cmp(&right.1.closed_at));
        missing.truncate(self.slots.count_trial_slots().saturating_sub(self.outbound.len()));
        let missing: Vec<_> = missing.into_iter().map(|(address, _)| *address).collect();
        for &address in challengers.iter().chain(&missing) {
            if let Some(entry) = self.book.get(&address).filter(|it| it.is_redial_due(now)) {
                self.dial(now, address, entry.protocol, peers);
            }
        }
    }

    /// Records the end of a connection, and returns the address if that bans it. A violation also
    /// counts after the close, and then ends a newer connection to the same address.
    pub(crate) fn handle_disconnect(
        &mut self,
        now: Seconds,
        id: PeerId,
        cause: &DisconnectCause,
        was_useful: bool,
        peers: &mut PeerTable,
    ) -> Option<SocketAddr> {
        let is_violation = matches!(cause, DisconnectCause::Violation(_));
        let remote = self.find_remote(id).or_else(|| {
            let index = self.closed.iter().rposition(|(other, _)| is_violation && *other == id)?;
            self.closed.remove(index).map(|(_, remote)| remote)
        })?;
        self.inbound.remove(id);
        self.waste.remove_connection(id);
        self.outbound.remove(&id);
        if !remote.is_inbound {
            self.book.handle_disconnect(now, remote.address, cause, was_useful, &mut self.rng);
        }
        if !is_violation {
            self.closed.drain(..self.closed.len().saturating_sub(MAX_CLOSED_COUNT - 1));
            self.closed.push_back((id, remote));
            return None;
        }
        if remote.is_inbound {
            self.inbound.ban_host(now, remote.address);
        } else if let Some((newer, _)) = self.outbound.iter().find(|it| it.1.0 == remote.address) {
            peers.close(*newer, DisconnectCause::Closed("banned".into()));
        }
        Some(remote.address)
    }

    /// Whether [`Connector::maintain_connections`] is due.
    pub(crate) fn is_due(&self, now: Seconds) -> bool {
        now >= self.poll_at
    }

    /// Starts lookups and dials, and closes the connections that have no slot.
    pub(crate) fn maintain_connections(
        &mut self,
        now: Seconds,
        config: &Config,
        position: SyncPosition,
        peers: &mut PeerTable,
    ) {
        self.poll_at = now + POLL_INTERVAL;
        let demand = position.demand;
        self.waste.update_accounts(now, position, peers);
        self.update_book(now, demand, peers);
        self.start_lookups(now, config, demand, peers);
        let slot_count = self.slots.update_slot_count(now, demand);
        let free_count = slot_count.saturating_sub(self.outbound.len());
        let needs_addresses = free_count > 0 || demand.is_starved();
        let addresses =
            if needs_addresses { self.order_addresses(now, config, demand) } else { Vec::new() };
        for &(address, protocol) in addresses.iter().take(free_count) {
            self.dial(now, address, protocol, peers);
        }
        let waiting_count =
            if demand.is_starved() { addresses.len().saturating_sub(free_count) } else { 0 };
        if self.outbound.len() + waiting_count > slot_count {
            self.evict_peers(now, config, position, (slot_count, waiting_count), peers);
        }
    }

    fn update_book(&mut self, now: Seconds, demand: Demand, peers: &mut PeerTable) {
        if std::mem::take(&mut self.has_new_names) {
            self.copy_names(now);
        }
        for (id, _) in self.outbound.iter().filter(|(_, (it, _))| self.book.get(it).is_none()) {
            peers.close(*id, DisconnectCause::Closed("removed from the config".into()));
        }
        let Some(discovery) = &mut self.discovery else { return };
        if let Some(addresses) = discovery.poll_addresses(now) {
            self.book.insert_discovered(now, addresses, &mut self.rng);
        }
        if discovery.poll_save(now) {
            peers.push_action(Action::SaveAddresses(self.book.list_discovered()));
        }
        let peer_count = peers.values().filter(|peer| peer.is_discovered()).count();
        for name in discovery.poll_lookups(now, demand, peer_count) {
            peers.push_action(Action::Resolve { name });
        }
    }

    fn start_lookups(
        &mut self,
        now: Seconds,
        config: &Config,
        demand: Demand,
        peers: &mut PeerTable,
    ) {
        let is_urgent = |name: &Name| {
            demand != Demand::FreshTip
                && !name.addresses.keys().any(|address| is_connected(&self.book, address))
                || (demand.is_starved() && name.addresses.len() > 1)
        };
        for name in self.names.poll_lookups(now, config.max_outbound_connections, is_urgent) {
            peers.push_action(Action::Resolve { name });
        }
    }

    /// Returns the addresses that may be dialed, the preferred first. Every item of the list gets a
    /// connection before any gets a second one, so a name with many addresses displaces no other.
    fn order_addresses(
        &mut self,
        now: Seconds,
        config: &Config,
        demand: Demand,
    ) -> Vec<(SocketAddr, ProtocolKind)> {
        let mut token_count =
            self.discovery.as_mut().map_or(0, |it| it.refill_dial_tokens(now, demand));
        let is_dialable = |(_, entry): &(_, &Entry)| {
            entry.is_dialable(now, demand) && (token_count > 0 || !entry.is_discovered())
        };
        let is_allowed = |(address, _): &(&SocketAddr, _)| {
            self.waste.allows_connection(now, Owner::Outbound(**address), demand.is_starved())
        };
        let mut dialable: Vec<_> =
            self.book.iter().filter(is_dialable).filter(is_allowed).collect();
        if dialable.is_empty() {
            return Vec::new();
        }
        dialable.sort_by(|left, right| left.1.closed_at.total_cmp(&right.1.closed_at));
        let (mut groups, mut item_counts, mut subnet_counts) =
            (GroupCounts::default(), BTreeMap::new(), BTreeMap::new());
        let mut ordered = Vec::new();
        for (address, entry) in self.book.iter().filter(|(_, it)| it.is_active()).chain(dialable) {
            let count = match &entry.origin {
                Origin::Listed(item) => item_counts.entry(item).or_insert(0),
                _ => subnet_counts.entry(identify_subnet(address.ip())).or_insert(0),
            };
            *count += 1;
            if entry.is_discovered() && !entry.is_active() {
                if *count > MAX_CONNECTIONS_PER_SUBNET || token_count == 0 {
                    continue;
                }
                token_count -= 1;
            }
            let group_key = groups.add_member(self.find_group(config, address, entry));
            if !entry.is_active() {
                let is_deferred = entry.is_discovered() && demand.is_starved();
                ordered.push(((is_deferred, *count > 1, group_key), *address, entry.protocol));
            }
        }
        ordered.sort_by_key(|(key, ..)| *key);
        ordered.into_iter().map(|(_, address, protocol)| (address, protocol)).collect()
    }

    fn dial(
        &mut self,
        now: Seconds,
        address: SocketAddr,
        protocol: ProtocolKind,
        peers: &mut PeerTable,
    ) {
        if self.book.get(&address).is_some_and(Entry::is_discovered) {
            self.discovery.iter_mut().for_each(Discovery::charge_dial);
        }
        self.last_id += 1;
        self.book.handle_dial(address);
        self.waste.add_connection(PeerId(self.last_id), Owner::Outbound(address));
        self.outbound.insert(PeerId(self.last_id), (address, now));
        peers.push_action(Action::Dial { peer: PeerId(self.last_id), address, protocol });
    }

    fn evict_peers(
        &self,
        now: Seconds,
        config: &Config,
        position: SyncPosition,
        (slot_count, mut waiting_count): (usize, usize),
        peers: &mut PeerTable,
    ) {
        let (mut candidates, mut evicted) = (Vec::new(), Vec::new());
        for (&id, (address, dialed_at)) in &self.outbound {
            let (Some(peer), Some(entry)) = (peers.get(&id), self.book.get(address)) else {
                if waiting_count > 0 && now - dialed_at > TRIAL_DURATION {
                    waiting_count -= 1;
                    evicted.push(id);
                }
                continue;
            };
            let (idle_time, has_sent) = (now - peer.useful_at(), peer.link().received_bytes > 0);
            let rank = Rank {
                is_reserved: false,
                is_challenging: peer.is_challenging(),
                is_active: (peer.useful_at() > peer.connected_at()
                    && idle_time < 2.0 * TRIAL_DURATION)
                    || (has_sent
                        && peer.link().has_recent_payload(now)
                        && idle_time < PROOF_DURATION),
                is_head_sender: position.head_sender == Some(id),
                has_tip: position.demand == Demand::FreshTip
                    && peer.common_height() >= position.tip_height,
                has_committed_block: peer.common_height() >= position.committed_height,
            };
            let bytes_per_second = if has_sent { peer.link().get_rate() as u64 } else { 0 };
            let (group, age) = (self.find_group(config, address, entry), now - peer.connected_at());
            let supplies =
                [config.signing_key.is_some() && peer.is_source(), peer.relays_heartbeats(now)];
            candidates.push(Candidate { id, group, supplies, rank, bytes_per_second, age });
        }
        evicted.extend(self.slots.select_evicted_peers(candidates, slot_count, waiting_count));
        for id in evicted {
            peers.close(id, DisconnectCause::Closed("replaced by another peer".into()));
        }
    }

    fn find_group(&self, config: &Config, address: &SocketAddr, entry: &Entry) -> Group {
        let is_own_site = match config.sites.own_site() {
            Some(_) => config.sites.is_own_site(address.ip()),
            None => {
                config.is_serving && entry.round_trip.is_some_and(|it| it < MAX_SITE_ROUND_TRIP)
            }
        };
        Group {
            is_own_site,
            is_source: self.source_addresses.contains(address),
            protocol: entry.protocol,
        }
    }

    /// Describes every listed address, every discovered one that is in use or banned, and every
    /// inbound connection, each with its connection if it has one. Without an outbound connection,
    /// also every seed that cannot be resolved.
    pub(crate) fn list_addresses(&self) -> Vec<(Option<PeerId>, PeerStatus)> {
        let ids: BTreeMap<_, _> = self.outbound.iter().map(|(id, (it, _))| (it, *id)).collect();
        let mut statuses = Vec::new();
        for (address, entry) in self.book.iter() {
            let name = match &entry.origin {
                Origin::Listed(item) => item.to_string(),
                Origin::Discovered(_) if entry.state != PeerState::Disconnected => {
                    address.to_string()
                }
                _ => continue,
            };
            let status =
                PeerStatus::new(name, Some(*address), entry.state, entry.last_error.clone());
            statuses.push((ids.get(address).copied(), status));
        }
        for (item, name) in self.names.iter().filter(|(_, name)| name.addresses.is_empty()) {
            let state =
                if name.is_pending { PeerState::Connecting } else { PeerState::Disconnected };
            statuses.push((
                None,
                PeerStatus::new(item.to_string(), None, state, name.last_error.clone()),
            ));
        }
        let seeds = self.discovery.iter().flat_map(Discovery::list_failed_seeds);
        for (name, error) in seeds.filter(|_| self.outbound.is_empty()) {
            let error = Some(error.clone());
            statuses
                .push((None, PeerStatus::new(name.clone(), None, PeerState::Disconnected, error)));
        }
        for (id, address) in self.inbound.connections() {
            let status =
                PeerStatus::new(address.to_string(), Some(*address), PeerState::Connecting, None);
            statuses.push((Some(*id), PeerStatus { inbound: true, ..status }));
        }
        statuses.sort_by(|(_, left), (_, right)| {
            (left.inbound, &left.address).cmp(&(right.inbound, &right.address))
        });
        statuses
    }
}

fn is_connected(book: &AddressBook, address: &SocketAddr) -> bool {
    book.get(address).is_some_and(|entry| entry.state == PeerState::Connected)
}
