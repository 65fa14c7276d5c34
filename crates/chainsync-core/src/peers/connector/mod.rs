//! Opens and closes connections: joins the names, the address book and the slots.

mod disconnect;
mod replacement;
mod report;
mod round;
mod selection;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::net::SocketAddr;

use rand::SeedableRng;
use rand::rngs::SmallRng;

use self::disconnect::ClosedConnection;
use super::PeerTable;
use super::address_book::{AddressBook, AddressSource, Entry};
use super::discovery::Discovery;
use super::inbound::{Admission, InboundSlots};
use super::names::{Name, Names, split_scheme};
use super::slots::{Demand, OutboundSlots};
use super::waste::{Owner, WasteLedger};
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
            inbound: InboundSlots::new(config.max_inbound_peers),
            waste: WasteLedger::new(now),
            outbound: BTreeMap::new(),
            closed: VecDeque::new(),
            locally_closed_id: None,
            last_id: 0,
            round_started_at: now,
            poll_at: now,
            replaced_at: now,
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

    /// Applies the limits of an inbound host after a handshake. Returns `false` if that closes `id`.
    pub(crate) fn confirm_admission(
        &mut self,
        now: Seconds,
        id: PeerId,
        member_id: Option<u64>,
        peers: &mut PeerTable,
    ) -> bool {
        let get_idle_time = |id| peers.get(&id).map_or(0.0, |peer| now - peer.useful_at());
        let address = self.inbound.connections().get(&id);
        let has_penalty = address.is_some_and(|address| self.has_penalty(now, id, *address));
        let admission =
            self.inbound.finish_handshake(now, id, member_id, has_penalty, get_idle_time);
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

    /// Returns the item of `sources` that names `address`.
    pub(crate) fn find_source_item(&self, address: SocketAddr) -> Option<&str> {
        let mut names = self.names.iter().filter(|(_, name)| name.addresses.contains_key(&address));
        names.find_map(|(item, _)| self.source_items.get(&**item)).map(String::as_str)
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
        self.start_lookups(now, config, demand, peers);
        let slot_count = self.slots.update_slot_count(now, demand);
        let slot_count = self.slots.add_source_slots(slot_count, self.source_addresses.len());
        let free_count = slot_count.saturating_sub(self.outbound.len());
        let needs_addresses = free_count > 0 || demand.is_starved();
        let addresses =
            if needs_addresses { self.order_addresses(now, config, demand) } else { Vec::new() };
        for &(address, protocol) in addresses.iter().take(free_count) {
            self.dial(now, address, protocol, peers);
        }
        self.dial_reserved(now, config, demand, peers);
        self.dial_own_site(now, config, peers);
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
