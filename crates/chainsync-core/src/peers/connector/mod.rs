//! Opens and closes connections: joins the names, the address book and the slots.

mod disconnect;
mod history;
mod overlay;
mod replacement;
mod report;
mod round;
mod selection;
mod voters;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::net::SocketAddr;

use rand::SeedableRng;
use rand::rngs::SmallRng;

use self::disconnect::ClosedConnection;
pub use self::history::PeerHistory;
use self::overlay::Overlay;
pub(crate) use self::replacement::MissingPart;
use super::address_book::{AddressBook, AddressSource, Entry, Origin};
use super::discovery::Discovery;
use super::inbound::{Admission, InboundSlots};
use super::names::{Name, Names, Urgency, split_scheme};
use super::slots::{Demand, OutboundSlots};
use super::waste::{Owner, WasteLedger};
use super::{PeerTable, SignerTimer};
use crate::commit_limit::VoterCoverage;
use crate::meter::Seconds;
use crate::wire::ProtocolKind;
use crate::{Action, Config, Counters, DisconnectCause, PeerId, PeerState, WasteKind};

const POLL_INTERVAL: Seconds = 0.1;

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
    /// The part of it that other members could meet.
    pub(crate) member_demand: Demand,
    pub(crate) committed_height: u64,
    pub(crate) tip_height: u64,
    /// Payload bytes per second.
    pub(crate) download_rate: f64,
    /// The peer that is sending the next block fastest.
    pub(crate) head_sender: Option<PeerId>,
    /// Whether the staging quota or the memory budget stops requests, so that more peers would not help.
    pub(crate) is_window_limited: bool,
    /// The rate at which the link was last found full, or 0.
    pub(crate) link_rate: f64,
    /// Whether the hold delays blocks.
    pub(crate) is_holding: bool,
    /// Whether `demand` is a search for the voters that are not connected.
    pub(crate) lacks_votes: bool,
    /// Whether the votes alone release every block that has passed the work rule.
    pub(crate) has_majority: bool,
}

/// Outbound addresses that share slots.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Pool {
    /// Those of the [overlay].
    Members,
    /// Sources, discovered peers, and listed ones without the fleet key.
    Others,
}

#[derive(Debug)]
pub(crate) struct Connector {
    names: Names,
    /// The items of `names` that are in [`Config::sources`], and their addresses.
    source_items: BTreeSet<String>,
    source_addresses: BTreeSet<SocketAddr>,
    book: AddressBook,
    discovery: Option<Discovery>,
    /// Those of [`Pool::Others`].
    slots: OutboundSlots,
    overlay: Overlay,
    pub(crate) signer_timer: SignerTimer,
    /// The number of listed addresses.
    listed_count: usize,
    /// As of the last [`Connector::maintain_connections`].
    pub(crate) voter_coverage: VoterCoverage,
    inbound: InboundSlots,
    waste: WasteLedger,
    /// Dials and outbound connections, with the time of the dial.
    outbound: BTreeMap<PeerId, (SocketAddr, Seconds)>,
    closed: VecDeque<ClosedConnection>,
    /// The last connection that this node has ended itself.
    locally_closed_id: Option<PeerId>,
    last_id: u64,
    /// The start of the latest [round of dials](round).
    round_started_at: Seconds,
    poll_at: Seconds,
    /// The start of the interval before the next [replacement].
    replaced_at: Seconds,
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
            overlay: Overlay::new(now, config),
            signer_timer: SignerTimer::default(),
            listed_count: 0,
            voter_coverage: VoterCoverage::Slots,
            inbound: InboundSlots::new(config.max_inbound_peers)
                .with_referrals(config.has_fleet_key),
            waste: WasteLedger::new(now),
            outbound: BTreeMap::new(),
            closed: VecDeque::new(),
            locally_closed_id: None,
            last_id: config.peer_id_offset,
            round_started_at: now,
            poll_at: now,
            replaced_at: now,
            has_new_names: false,
            rng: SmallRng::seed_from_u64(config.seed),
        };
        connector.set_addresses(now, config);
        connector.restore_members(now, config);
        connector
    }

    /// Applies [`Config::addresses`], [`Config::sources`] and [`Config::mirrors`]. Only connections
    /// to removed items end, and bans stay.
    pub(crate) fn set_addresses(&mut self, now: Seconds, config: &Config) {
        self.discovery =
            Discovery::new(now, config).map(|new| self.discovery.take().unwrap_or(new));
        self.names.set_items(now, &[&config.addresses[..], &config.sources].concat());
        self.names.add_mirrors(&config.mirrors);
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
        let max_connections = self.slots.max_connections();
        if (self.listed_count..listed.len()).contains(&max_connections) {
            tracing::warn!(
                address_count = listed.len(),
                max_connections,
                "peers has more addresses than can be dialed at once; shorten it, or raise \
                 memory_budget and the limit on open files"
            );
        }
        self.listed_count = listed.len();
        let is_discovering = self.discovery.is_some();
        self.book.remove_addresses(now, |address, entry| match entry.origin {
            Origin::Discovered(_) => !is_discovering,
            Origin::Learned(_) => false,
            _ => !listed.contains(address),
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
        // The hold must see the addresses of a name in the pass in which it stops waiting for that name.
        if result.is_ok() && self.names.lacks_addresses(name) {
            self.poll_at = now;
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
        let get_idle_time = |id| peers.get(&id).map_or(0.0, |peer| peer.get_idle_time(now));
        let has_penalty = self.has_penalty(now, id, address);
        let admission = match is_sidecar {
            true => self.inbound.admit_sidecar(id, address),
            false if has_penalty && !self.waste.allows_handshake(now, owner) => Admission::Refused,
            false => self.inbound.admit(now, id, address, has_penalty, get_idle_time),
        };
        let Admission::Admitted { evicted } = admission else {
            return None;
        };
        if let Some(evicted) = evicted {
            peers.close(evicted, DisconnectCause::Closed("evicted by another peer".into()));
        }
        if !is_sidecar {
            self.waste.add_connection(id, owner);
            if has_penalty {
                self.waste.pause_handshakes(now, owner);
            }
        }
        Some(id)
    }

    /// Whether a ban or a flood refuses the connection `id` from `address`, unless it is a member's.
    fn has_penalty(&self, now: Seconds, id: PeerId, address: SocketAddr) -> bool {
        self.inbound.has_ban(now, address.ip(), None)
            || !self.waste.allows_connection(now, Owner::identify_inbound(id, address.ip()), false)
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
    }

    /// Applies the limits of an inbound host after a handshake. Returns `false` if that refuses `id`.
    pub(crate) fn confirm_admission(
        &mut self,
        now: Seconds,
        config: &Config,
        (id, node_id, is_member): (PeerId, u64, bool),
        peers: &mut PeerTable,
    ) -> bool {
        let get_idle_time = |id| peers.get(&id).map_or(0.0, |peer| peer.get_idle_time(now));
        let address = self.inbound.connections().get(&id);
        let has_penalty = address.is_some_and(|address| self.has_penalty(now, id, *address));
        let admission = self.inbound.finish_handshake(
            now,
            id,
            (node_id, is_member),
            has_penalty,
            get_idle_time,
        );
        if admission == Admission::Referred {
            self.greet_member(now, config, id, peers);
            return false;
        }
        let Admission::Admitted { evicted } = admission else {
            peers.close(id, DisconnectCause::closed("its host may open no further connection"));
            return false;
        };
        if let Some(evicted) = evicted {
            peers.close(evicted, DisconnectCause::closed("evicted by another peer"));
        }
        true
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

    /// Whether every source is one of `addresses`. Discovery or an unresolved name may bring others.
    pub(crate) fn includes_all_sources(&self, addresses: &BTreeSet<SocketAddr>) -> bool {
        let mut sources =
            self.names.iter().filter(|(item, _)| self.source_items.contains(&***item));
        self.discovery.is_none()
            && !self.source_addresses.is_empty()
            && self.source_addresses.is_subset(addresses)
            && sources.all(|(_, name)| !name.addresses.is_empty())
    }

    /// Iterates over the items of `sources` that name `address`.
    pub(crate) fn iter_source_items(&self, address: SocketAddr) -> impl Iterator<Item = &str> {
        let names =
            self.names.iter().filter(move |(_, name)| name.addresses.contains_key(&address));
        names.filter_map(|(item, _)| self.source_items.get(&**item)).map(String::as_str)
    }

    /// Returns each ordered pair of different items of `sources` that have a common address.
    pub(crate) fn list_source_aliases(&self) -> BTreeSet<(&str, &str)> {
        let mut pairs = BTreeSet::new();
        for &address in &self.source_addresses {
            let items = Vec::from_iter(self.iter_source_items(address));
            pairs.extend(items.iter().flat_map(|left| items.iter().map(|right| (*left, *right))));
        }
        pairs.retain(|(left, right)| left != right);
        pairs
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
        self.start_lookups(now, config, position, peers);
        self.update_presumption(config);
        self.maintain_overlay(now, config, position.member_demand, peers);
        let [member_count, other_count] = self.update_slot_counts(now, config, position);
        let free_count = other_count.saturating_sub(self.iter_outbound(Pool::Others).count());
        let free_count =
            free_count.min(self.slots.max_connections().saturating_sub(self.outbound.len()));
        let needs_addresses = free_count > 0 || demand.is_starved();
        let addresses =
            if needs_addresses { self.order_addresses(now, config, demand) } else { Vec::new() };
        for &(address, protocol) in addresses.iter().take(free_count) {
            self.dial(now, address, protocol, peers);
        }
        self.dial_reserved(now, config, demand, peers);
        self.dial_own_site(now, config, peers);
        let waiting_count = addresses.len().saturating_sub(free_count);
        self.evict_peers(now, config, position, (Pool::Others, other_count, waiting_count), peers);
        let position = SyncPosition { demand: position.member_demand, ..position };
        self.dial_site_archive(now, config, position, peers);
        let [listed_count, learned_count] =
            self.dial_members(now, config, (position.demand, member_count), peers);
        let counts = (Pool::Members, member_count, listed_count + learned_count);
        // A connection that is still on trial is not replaced, and must cost no token.
        let evicted_count = self.evict_peers(now, config, position, counts, peers);
        let replaced_count = evicted_count.saturating_sub(listed_count).min(learned_count);
        self.overlay.dial_tokens.charge(replaced_count as f64);
    }

    fn select_pool(&self, address: &SocketAddr, entry: &Entry) -> Pool {
        let is_member = self.overlay.includes(entry) && !self.source_addresses.contains(address);
        if is_member { Pool::Members } else { Pool::Others }
    }

    fn find_pool(&self, address: &SocketAddr) -> Pool {
        self.book.get(address).map_or(Pool::Others, |entry| self.select_pool(address, entry))
    }

    /// Iterates over the connections and dials that take a slot of `pool`, each with its time of dial.
    fn iter_outbound(&self, pool: Pool) -> impl Iterator<Item = (PeerId, SocketAddr, Seconds)> {
        let outbound = self.outbound.iter().map(|(id, (address, at))| (*id, *address, *at));
        outbound.filter(move |(id, address, _)| {
            self.find_pool(address) == pool && !self.overlay.is_referred(*id)
        })
    }

    /// Returns the slots of each pool. If connections are scarce, each pool can have half of them.
    fn update_slot_counts(
        &mut self,
        now: Seconds,
        config: &Config,
        position: SyncPosition,
    ) -> [usize; 2] {
        let (mut listed_counts, mut unlisted_counts) = ([0; 2], [0; 2]);
        for (address, entry) in self.book.iter() {
            let is_listed = matches!(entry.origin, Origin::Listed(_));
            let counts = if is_listed { &mut listed_counts } else { &mut unlisted_counts };
            counts[self.select_pool(address, entry) as usize] += 1;
        }
        // Named sources are the only listed voters then, and have slots of their own.
        let voter_counts = if config.has_named_sources() { [0; 2] } else { listed_counts };
        if position.lacks_votes && !config.has_named_sources() {
            self.overlay.slots.record_missing_votes(now);
            self.slots.record_missing_votes(now);
        } else if position.has_majority {
            self.overlay.slots.record_majority(now);
            self.slots.record_majority(now);
        }
        let other_count = self.slots.update_slot_count(now, position.demand, listed_counts[1]);
        let slot_counts = [
            self.overlay.slots.update_slot_count(now, position.member_demand, listed_counts[0]),
            self.slots.add_source_slots(other_count, self.source_addresses.len()),
        ];
        self.voter_coverage = (self.overlay.slots.get_coverage(voter_counts[0]))
            .min(self.slots.get_coverage(voter_counts[1]));
        let max_count = self.slots.max_connections();
        [(0, 1), (1, 0)].map(|(pool, other)| {
            let needed_count =
                slot_counts[other].min(listed_counts[other] + unlisted_counts[other]);
            slot_counts[pool].min(max_count - needed_count.min(max_count / 2))
        })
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
            peers.push_action(Action::SaveAddresses(self.book.list_saved(now)));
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
        SyncPosition { demand, is_holding, .. }: SyncPosition,
        peers: &mut PeerTable,
    ) {
        let awaited = self.iter_awaited_names(now, config).filter(|_| is_holding);
        let awaited: BTreeSet<_> = awaited.cloned().collect();
        let get_urgency = |item: &str, name: &Name| {
            let has_connection = name.addresses.keys().any(|it| is_connected(&self.book, it));
            if awaited.contains(item) {
                Urgency::Awaited
            } else if demand.is_starved() || (demand != Demand::FreshTip && !has_connection) {
                Urgency::Urgent
            } else {
                Urgency::Periodic
            }
        };
        for name in self.names.poll_lookups(now, config.max_outbound_connections, get_urgency) {
            peers.push_action(Action::Resolve { name });
        }
    }

    fn dial(
        &mut self,
        now: Seconds,
        address: SocketAddr,
        protocol: ProtocolKind,
        peers: &mut PeerTable,
    ) {
        if let Some((discovery, entry)) = self.discovery.as_mut().zip(self.book.get(&address)) {
            discovery.charge_dial(entry);
        }
        self.last_id += 1;
        self.book.handle_dial(address);
        self.waste.add_connection(PeerId(self.last_id), Owner::Outbound(address));
        self.outbound.insert(PeerId(self.last_id), (address, now));
        peers.push_action(Action::Dial { peer: PeerId(self.last_id), address, protocol });
    }
}

fn is_connected(book: &AddressBook, address: &SocketAddr) -> bool {
    book.get(address).is_some_and(|entry| entry.state == PeerState::Connected)
}
