//! Every address that the node may dial, with its backoff and its ban.

mod members;

use std::collections::BTreeMap;
use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;

use rand::Rng;
use serde::{Deserialize, Serialize};

use super::slots::Demand;
use super::subnet::{identify_subnet, is_public};
use crate::meter::Seconds;
use crate::timeouts::{MAX_URGENT_BACKOFF, REDIAL_INTERVAL};
use crate::wire::ProtocolKind;
use crate::wire::members::Occupancy;
use crate::{DisconnectCause, PeerId, PeerState};

/// First and longest backoff of a listed address, and of a discovered one.
const LISTED_BACKOFF: (Seconds, Seconds) = (0.1, 15.0);
const DISCOVERED_BACKOFF: (Seconds, Seconds) = (120.0, 4.0 * 3600.0);
/// The answer may have been a proxy's error page, so a listed address has it only at a fresh tip.
const INCOMPATIBLE_BACKOFF: Seconds = 60.0;
/// A node that needs blocks dials a lost discovered peer this many times with a short backoff.
/// Dials that fail while it has no such peer do not count, because the outage may be its own.
const MAX_RECOVERY_DIAL_COUNT: u32 = 8;
/// A connection that lasts this long, or delivers, earns those dials again.
const STABLE_DURATION: Seconds = 60.0;
/// A load balancer may lead to this node once and to an honest peer the next time. So this verdict
/// expires, and a starved node does not wait for that.
const OWN_ADDRESS_BACKOFF: Seconds = 600.0;
const BAN_DURATION: Seconds = 3600.0;
/// A member's address is passed on for this long after the last contact with it.
const LIVE_DURATION: Seconds = 300.0;
const MAX_ERROR_LENGTH: usize = 200;
/// Limits on discovered addresses: in all, from one subnet of sources, and within one subnet.
const MAX_DISCOVERED_COUNT: usize = 4096;
const MAX_COUNT_PER_SOURCE: usize = 128;
const MAX_COUNT_PER_SUBNET: usize = 8;
/// A discovered address is forgotten after this many useless connections in a row.
const MAX_DISCOVERED_FAILURE_COUNT: u32 = 6;
/// Lower ports belong to other services, at which a peer must not be able to aim this node.
const MIN_DISCOVERED_PORT: u16 = 1024;

/// An address that a DNS seed or a peer named.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DiscoveredAddress {
    /// Where to dial.
    pub address: SocketAddr,
    /// Who named it.
    pub source: AddressSource,
}

/// Who named a [`DiscoveredAddress`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum AddressSource {
    /// The DNS seed with this index.
    Seed(usize),
    /// A peer at this address.
    Peer(IpAddr),
    /// A member, as another member that speaks this protocol.
    Member(ProtocolKind),
}

impl AddressSource {
    fn identify_group(self) -> Self {
        match self {
            Self::Peer(ip) => Self::Peer(identify_subnet(ip)),
            source => source,
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub(super) enum Origin {
    /// This item of the config is the address, or resolves to it.
    Listed(Arc<str>),
    Discovered(AddressSource),
    /// The member at this host named it as another member.
    Learned(IpAddr),
    /// No longer listed, and kept only for its ban.
    Removed,
}

#[derive(Debug)]
pub(super) struct Entry {
    pub(super) origin: Origin,
    pub(super) protocol: ProtocolKind,
    pub(super) state: PeerState,
    pub(super) last_error: Option<String>,
    /// When its last connection ended. Before the first, a random negative number, so that nodes
    /// with the same list dial it in different orders.
    pub(super) closed_at: Seconds,
    /// Its last connection that finished a handshake.
    pub(super) last_id: Option<PeerId>,
    /// Of the last handshake.
    pub(super) round_trip: Option<Seconds>,
    /// Whether its last handshake proved the fleet key, and what the member then said of its slots.
    pub(super) is_member: Option<bool>,
    pub(super) occupancy: Occupancy,
    /// The last contact with the member that listens there, unless a dial has failed since.
    live_at: Seconds,
    /// The host of the inbound member on whose word `live_at` rests, unless a handshake proved it.
    claimant: Option<IpAddr>,
    /// When a member last named it as an archive.
    archive_named_at: Option<Seconds>,
    /// The time of its last handshake.
    connected_at: Seconds,
    /// The end of the backoff, and the same while the node needs blocks.
    retry_at: Seconds,
    urgent_retry_at: Seconds,
    /// The same while commits wait for this address; infinite unless an outage is the likely cause.
    redial_at: Seconds,
    failure_count: u32,
    /// What remains of [`MAX_RECOVERY_DIAL_COUNT`].
    recovery_dial_count: u32,
}

impl Entry {
    fn new(origin: Origin, protocol: ProtocolKind, rng: &mut impl Rng) -> Self {
        Self {
            origin,
            protocol,
            state: PeerState::Disconnected,
            last_error: None,
            closed_at: -rng.random::<f64>(),
            last_id: None,
            round_trip: None,
            is_member: None,
            occupancy: Occupancy::Vacant,
            live_at: Seconds::NEG_INFINITY,
            claimant: None,
            archive_named_at: None,
            connected_at: Seconds::NEG_INFINITY,
            retry_at: 0.0,
            urgent_retry_at: 0.0,
            redial_at: Seconds::INFINITY,
            failure_count: 0,
            recovery_dial_count: MAX_RECOVERY_DIAL_COUNT,
        }
    }

    pub(super) fn is_active(&self) -> bool {
        matches!(self.state, PeerState::Connecting | PeerState::Connected)
    }

    pub(super) fn is_discovered(&self) -> bool {
        matches!(self.origin, Origin::Discovered(_))
    }

    pub(super) fn is_learned(&self) -> bool {
        matches!(self.origin, Origin::Learned(_))
    }

    /// Whether a member has named it as an archive since its last connection ended.
    pub(super) fn is_named_archive(&self) -> bool {
        self.archive_named_at.is_some_and(|at| at > self.closed_at)
    }

    /// Whether this node has had recent contact with a member there.
    fn is_live_member(&self, now: Seconds) -> bool {
        match self.state {
            PeerState::Connected => self.is_member == Some(true),
            PeerState::Banned | PeerState::OwnAddress => false,
            _ => now - self.live_at < LIVE_DURATION,
        }
    }

    /// Whether its handshake is so recent that a close by the peer is probably a refusal.
    pub(super) fn is_newly_connected(&self, now: Seconds) -> bool {
        self.state == PeerState::Connected
            && self.round_trip.is_some_and(|it| now - self.connected_at < 0.5 + 2.0 * it)
    }

    /// Whether it is a discovered address whose connection may have been lost in an outage.
    pub(super) fn is_recovering(&self) -> bool {
        self.is_discovered() && self.round_trip.is_some() && self.recovery_dial_count > 0
    }

    pub(super) fn is_dialable(&self, now: Seconds, demand: Demand) -> bool {
        let is_urgent = match self.state {
            PeerState::OwnAddress => demand.is_starved(),
            // A liar can keep the tip fresh while the honest peer is lost.
            _ => demand != Demand::FreshTip || self.is_recovering(),
        };
        let retry_at = if is_urgent { self.urgent_retry_at } else { self.retry_at };
        !self.is_active() && retry_at <= now && self.origin != Origin::Removed
    }

    /// Whether its last dial or connection ended in a way that a short outage would explain.
    pub(super) fn is_interrupted(&self) -> bool {
        !self.is_active() && self.redial_at.is_finite() && self.origin != Origin::Removed
    }

    /// Whether it is listed, and its first dial has had no result yet.
    pub(super) fn is_untried(&self) -> bool {
        matches!(self.origin, Origin::Listed(_))
            && self.last_error.is_none()
            && self.round_trip.is_none()
    }

    /// Whether it is such a listed address, and has not connected since `time`.
    pub(super) fn is_missing_since(&self, time: Seconds) -> bool {
        self.is_interrupted()
            && matches!(self.origin, Origin::Listed(_))
            && self.connected_at < time
    }

    /// Whether it may be dialed again, if commits wait for it.
    pub(super) fn is_redial_due(&self, now: Seconds) -> bool {
        self.is_interrupted() && self.redial_at <= now
    }

    pub(super) fn is_banned(&self, now: Seconds) -> bool {
        self.state == PeerState::Banned && now < self.retry_at
    }
}

#[derive(Debug, Default)]
pub(super) struct AddressBook {
    entries: BTreeMap<SocketAddr, Entry>,
}

/// Returns the one spelling of `address`.
pub(super) fn canonicalize_address(mut address: SocketAddr) -> SocketAddr {
    address.set_ip(address.ip().to_canonical());
    address
}

impl AddressBook {
    pub(super) fn get(&self, address: &SocketAddr) -> Option<&Entry> {
        self.entries.get(address)
    }

    pub(super) fn iter(&self) -> impl Iterator<Item = (&SocketAddr, &Entry)> {
        self.entries.iter()
    }

    /// Adds an address of the config item `name`. A known address keeps its ban, and its backoff
    /// if it was listed with the same protocol.
    pub(super) fn insert_listed(
        &mut self,
        address: SocketAddr,
        name: &Arc<str>,
        protocol: ProtocolKind,
        rng: &mut impl Rng,
    ) {
        let create_entry = || Entry::new(Origin::Removed, protocol, rng);
        let entry = self.entries.entry(address).or_insert_with(create_entry);
        if entry.state == PeerState::Disconnected
            && (entry.protocol != protocol || entry.is_discovered())
            && !super::is_mirror_address(address)
        {
            (entry.retry_at, entry.urgent_retry_at, entry.failure_count) = (0.0, 0.0, 0);
        }
        (entry.origin, entry.protocol) = (Origin::Listed(name.clone()), protocol);
        if super::is_mirror_address(address) {
            // It takes neither a member's slot nor one that is reserved for the chain's network.
            (entry.is_member, entry.protocol) = (Some(false), ProtocolKind::Native);
        }
    }

    pub(super) fn into_banned_entries(self, now: Seconds) -> Vec<(SocketAddr, Entry)> {
        self.entries.into_iter().filter(|(_, entry)| entry.is_banned(now)).collect()
    }

    /// Adds the banned `entries` of an earlier book, whose times are behind by `offset`.
    pub(super) fn restore_bans(&mut self, entries: Vec<(SocketAddr, Entry)>, offset: Seconds) {
        for (address, mut entry) in entries {
            entry.retry_at += offset;
            entry.urgent_retry_at += offset;
            // The next coordinator uses the same ids for other connections.
            entry.last_id = None;
            self.entries.insert(address, entry);
        }
    }

    /// Forgets the addresses that `is_removed` selects, except for their bans.
    pub(super) fn remove_addresses(
        &mut self,
        now: Seconds,
        mut is_removed: impl FnMut(&SocketAddr, &Entry) -> bool,
    ) {
        self.entries.retain(|address, entry| {
            if is_removed(address, entry) {
                entry.origin = Origin::Removed;
            }
            entry.origin != Origin::Removed || entry.is_banned(now)
        });
    }

    /// Adds the `addresses` that are safe to dial, within the limits. A full book first drops the
    /// addresses that failed, and then untried ones of the largest source.
    pub(super) fn insert_discovered(
        &mut self,
        now: Seconds,
        addresses: impl IntoIterator<Item = DiscoveredAddress>,
        rng: &mut impl Rng,
    ) {
        self.evict_discovered(now);
        let (mut source_counts, mut subnet_counts) = (self.count_by_source(), BTreeMap::new());
        let mut count: usize = source_counts.values().sum();
        for (address, _) in self.entries.iter().filter(|(_, entry)| entry.is_discovered()) {
            *subnet_counts.entry(identify_subnet(address.ip())).or_insert(0) += 1;
        }
        for DiscoveredAddress { address, source } in addresses {
            let address = canonicalize_address(address);
            let is_private_source = matches!(source, AddressSource::Peer(ip) if !is_public(ip));
            let source_count = source_counts.entry(source.identify_group()).or_insert(0);
            let subnet_count = subnet_counts.entry(identify_subnet(address.ip())).or_insert(0);
            if (is_private_source || is_public(address.ip()))
                && address.port() >= MIN_DISCOVERED_PORT
                && count < MAX_DISCOVERED_COUNT
                && *source_count < MAX_COUNT_PER_SOURCE
                && *subnet_count < MAX_COUNT_PER_SUBNET
                && !self.entries.contains_key(&address)
            {
                (count, *source_count, *subnet_count) =
                    (count + 1, *source_count + 1, *subnet_count + 1);
                let entry = Entry::new(Origin::Discovered(source), ProtocolKind::Chain, rng);
                self.entries.insert(address, entry);
            }
        }
    }

    fn count_by_source(&self) -> BTreeMap<AddressSource, usize> {
        let mut counts = BTreeMap::new();
        for entry in self.entries.values() {
            if let Origin::Discovered(source) = entry.origin {
                *counts.entry(source.identify_group()).or_insert(0) += 1;
            }
        }
        counts
    }

    /// Runs only when new addresses arrive, so an outage of this node does not empty the book.
    fn evict_discovered(&mut self, now: Seconds) {
        let counts = self.count_by_source();
        let is_full = counts.values().sum::<usize>() >= MAX_DISCOVERED_COUNT;
        let largest = counts.into_iter().max_by_key(|(_, count)| *count).filter(|_| is_full);
        let mut excess_count = largest.map_or(0, |(_, count)| count / 2);
        let max_failure_count = if is_full { 1 } else { MAX_DISCOVERED_FAILURE_COUNT };
        self.remove_addresses(now, |_, entry| {
            let Origin::Discovered(source) = entry.origin else { return false };
            let is_excess = excess_count > 0
                && entry.round_trip.is_none()
                && largest.is_some_and(|(group, _)| group == source.identify_group());
            let is_evicted = !entry.is_active()
                && !entry.is_banned(now)
                && (is_full || !entry.is_recovering())
                && (is_excess || entry.failure_count >= max_failure_count);
            excess_count -= usize::from(is_excess && is_evicted);
            is_evicted
        });
    }

    /// Returns the discovered and learned addresses that are worth keeping across a restart.
    pub(super) fn list_saved(&self, now: Seconds) -> Vec<DiscoveredAddress> {
        let describe = |(&address, entry): (&SocketAddr, &Entry)| match entry.origin {
            Origin::Discovered(source) if entry.state != PeerState::Banned => {
                Some(DiscoveredAddress { address, source })
            }
            Origin::Learned(_) if entry.is_live_member(now) => {
                Some(DiscoveredAddress { address, source: AddressSource::Member(entry.protocol) })
            }
            _ => None,
        };
        self.entries.iter().filter_map(describe).collect()
    }

    pub(super) fn handle_dial(&mut self, address: SocketAddr) {
        self.entries.entry(address).and_modify(|entry| entry.state = PeerState::Connecting);
    }

    pub(super) fn handle_handshake(
        &mut self,
        now: Seconds,
        address: SocketAddr,
        round_trip: Seconds,
    ) {
        if let Some(entry) = self.entries.get_mut(&address) {
            (entry.state, entry.round_trip) = (PeerState::Connected, Some(round_trip));
            entry.connected_at = now;
        }
    }

    pub(super) fn replace_last_id(&mut self, address: SocketAddr, id: PeerId) -> Option<PeerId> {
        self.entries.get_mut(&address)?.last_id.replace(id)
    }

    /// Records that this node ends the connection to `address`, so that it is no outage.
    pub(super) fn cancel_recovery(&mut self, address: SocketAddr) {
        self.entries.entry(address).and_modify(|entry| entry.recovery_dial_count = 0);
    }

    /// Records that a dial has failed, or that the peer or the network has ended a connection.
    pub(super) fn update_recovery(
        &mut self,
        now: Seconds,
        address: SocketAddr,
        was_useful: bool,
        has_discovered_peer: bool,
    ) {
        let Some(entry) = self.entries.get_mut(&address) else { return };
        let was_connected = entry.state == PeerState::Connected;
        if was_connected && (was_useful || now - entry.connected_at >= STABLE_DURATION) {
            entry.recovery_dial_count = MAX_RECOVERY_DIAL_COUNT;
        } else if was_connected || has_discovered_peer {
            entry.recovery_dial_count = entry.recovery_dial_count.saturating_sub(1);
        }
    }

    /// Starts the backoff or the ban that follows a connection.
    pub(super) fn handle_disconnect(
        &mut self,
        now: Seconds,
        address: SocketAddr,
        cause: &DisconnectCause,
        was_useful: bool,
        rng: &mut impl Rng,
    ) {
        let Some(entry) = self.entries.get_mut(&address).filter(|it| !it.is_banned(now)) else {
            return;
        };
        if entry.state == PeerState::Connecting {
            (entry.live_at, entry.occupancy) = (Seconds::NEG_INFINITY, Occupancy::Vacant);
        }
        entry.failure_count = if was_useful { 0 } else { (entry.failure_count + 1).min(16) };
        let (first, longest) =
            if entry.is_discovered() { DISCOVERED_BACKOFF } else { LISTED_BACKOFF };
        let backoff = (first * f64::from(1 << entry.failure_count)).min(longest);
        let is_paced = entry.is_discovered() && !entry.is_recovering();
        let urgent_backoff = if is_paced { backoff } else { backoff.min(MAX_URGENT_BACKOFF) };
        let (state, min_delay, error) = match cause {
            DisconnectCause::Closed(error) | DisconnectCause::Corrupt(error) => {
                (PeerState::Disconnected, 0.0, error.as_str())
            }
            DisconnectCause::Incompatible(error) => {
                (PeerState::Disconnected, INCOMPATIBLE_BACKOFF, error.as_str())
            }
            DisconnectCause::OwnAddress => {
                (PeerState::OwnAddress, OWN_ADDRESS_BACKOFF, "this node's own address")
            }
            DisconnectCause::Violation(error) => (PeerState::Banned, BAN_DURATION, error.as_str()),
        };
        let jitter = rng.random_range(0.5..1.0);
        entry.retry_at = now + min_delay.max(jitter * backoff);
        let min_delay = match state {
            PeerState::OwnAddress => MAX_URGENT_BACKOFF,
            PeerState::Disconnected if !entry.is_discovered() => 0.0,
            _ => min_delay,
        };
        entry.urgent_retry_at = now + min_delay.max(jitter * urgent_backoff);
        entry.redial_at = if min_delay == 0.0 { now + REDIAL_INTERVAL } else { Seconds::INFINITY };
        (entry.state, entry.closed_at) = (state, now);
        entry.last_error = Some(error.chars().take(MAX_ERROR_LENGTH).collect());
    }
}

#[cfg(test)]
mod tests {
    use rand::SeedableRng;
    use rand::rngs::SmallRng;

    use super::*;

    fn create_rng() -> SmallRng {
        SmallRng::seed_from_u64(0)
    }

    fn create_address(subnet: u16, host: u8) -> SocketAddr {
        let [first, second] = (subnet + (11 << 8)).to_be_bytes();
        ([first, second, 0, host], 8333).into()
    }

    fn discover(book: &mut AddressBook, ip: IpAddr, list: impl IntoIterator<Item = SocketAddr>) {
        let source = AddressSource::Peer(ip);
        let list = list.into_iter().map(|address| DiscoveredAddress { address, source });
        book.insert_discovered(0.0, list, &mut create_rng());
    }

    #[test]
    fn one_source_or_subnet_cannot_fill_the_book() {
        let mut book = AddressBook::default();
        for host in 0..10 {
            let addresses = (0..1000).map(|subnet| create_address(subnet, host));
            discover(&mut book, create_address(0, host).ip(), addresses);
        }
        assert_eq!(book.entries.len(), MAX_COUNT_PER_SOURCE);
        for host in 1..200 {
            discover(&mut book, create_address(host.into(), 1).ip(), [create_address(5000, host)]);
        }
        assert_eq!(book.entries.len(), MAX_COUNT_PER_SOURCE + MAX_COUNT_PER_SUBNET);
    }

    #[test]
    fn full_book_admits_a_new_source_and_keeps_addresses_that_worked() {
        let (mut book, working) = (AddressBook::default(), create_address(0, 1));
        for source in 0..100 {
            let addresses = (0..200).map(|index| create_address(200 * source + index, 1));
            discover(&mut book, create_address(source, 1).ip(), addresses);
            book.handle_handshake(0.0, working, 0.1);
            let cause = DisconnectCause::Closed(String::new());
            book.handle_disconnect(0.0, working, &cause, true, &mut create_rng());
            assert!(book.entries.len() <= MAX_DISCOVERED_COUNT);
            assert!(book.get(&create_address(200 * source, 1)).is_some());
        }
        assert!(book.get(&working).is_some());
    }

    #[test]
    fn public_peer_cannot_name_a_private_address_or_a_low_port() {
        let mut book = AddressBook::default();
        let addresses = ["127.0.0.1:8333", "[::ffff:10.0.0.1]:8333", "11.0.0.1:22"];
        let addresses = addresses.map(|text| text.parse().unwrap());
        discover(&mut book, create_address(0, 1).ip(), addresses);
        assert_eq!(book.entries.len(), 0);
        discover(&mut book, [10, 0, 0, 2].into(), addresses);
        assert_eq!(book.entries.len(), 2);
    }

    #[test]
    fn ban_survives_removal_from_the_list_and_expires() {
        let (mut book, address, rng) =
            (AddressBook::default(), create_address(0, 1), &mut create_rng());
        book.insert_listed(address, &"a".into(), ProtocolKind::Chain, rng);
        book.handle_disconnect(0.0, address, &DisconnectCause::Violation("x".into()), true, rng);
        book.remove_addresses(1.0, |_, _| true);
        book.insert_listed(address, &"b".into(), ProtocolKind::Chain, rng);
        book.handle_disconnect(2.0, address, &DisconnectCause::Closed("x".into()), true, rng);
        let entry = book.get(&address).unwrap();
        assert!(!entry.is_dialable(BAN_DURATION - 1.0, Demand::OverdueTip));
        assert!(entry.is_dialable(BAN_DURATION, Demand::OverdueTip));
    }
}
