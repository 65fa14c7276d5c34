//! Which addresses to dial and when, bans, and admission of inbound connections.

use std::collections::{BTreeMap, BTreeSet};
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr};

use rand::Rng;
use rand::seq::SliceRandom;

use crate::meter::Seconds;
use crate::peer::Refusals;
use crate::{DisconnectCause, PeerId, PeerState};

/// Short, because a peer that comes back must be used within a few seconds.
const MAX_BACKOFF: Seconds = 2.0;
const INCOMPATIBLE_BACKOFF: Seconds = 60.0;
const BAN_DURATION: Seconds = 3600.0;
/// Shorter than an outbound ban, because hosts behind one NAT share an address.
const INBOUND_BAN_DURATION: Seconds = 120.0;
const MAX_INBOUND_BANS: usize = 4096;
const MAX_INBOUND_PER_HOST: usize = 8;
const MAX_ERROR_LENGTH: usize = 200;

/// One IPv6 host controls a whole /64 prefix, so limits and bans apply to the prefix.
pub(crate) fn identify_host(address: SocketAddr) -> IpAddr {
    match address.ip().to_canonical() {
        IpAddr::V6(ip) => Ipv6Addr::from_bits(ip.to_bits() >> 64 << 64).into(),
        ip => ip,
    }
}

/// A configured address.
#[derive(Debug)]
pub(crate) struct Entry {
    pub(crate) address: String,
    pub(crate) state: PeerState,
    /// The current or most recent connection.
    pub(crate) peer: Option<PeerId>,
    /// The most recent connection that finished its handshake.
    pub(crate) previous_peer: Option<PeerId>,
    pub(crate) last_error: Option<String>,
    /// Outlives the connection.
    pub(crate) refusals: Option<Refusals>,
    retry_at: Seconds,
    failure_count: u32,
}

impl Entry {
    fn is_active(&self) -> bool {
        matches!(self.state, PeerState::Connecting | PeerState::Connected)
    }

    fn is_dialable(&self, now: Seconds) -> bool {
        matches!(self.state, PeerState::Disconnected | PeerState::Banned) && self.retry_at <= now
    }
}

#[derive(Debug)]
pub(crate) struct Dialer {
    pub(crate) entries: Vec<Entry>,
    pub(crate) inbound: BTreeMap<PeerId, SocketAddr>,
    inbound_bans: BTreeMap<IpAddr, Seconds>,
    next_peer: u64,
}

impl Dialer {
    pub(crate) fn new() -> Self {
        Self {
            entries: Vec::new(),
            inbound: BTreeMap::new(),
            inbound_bans: BTreeMap::new(),
            next_peer: 0,
        }
    }

    /// Replaces the address list, and returns the connections to addresses that were removed.
    pub(crate) fn set_addresses(
        &mut self,
        addresses: &[String],
        rng: &mut impl Rng,
    ) -> Vec<PeerId> {
        let mut added: BTreeSet<&String> = addresses.iter().collect();
        let removed = self.entries.extract_if(.., |entry| !added.remove(&entry.address));
        let removed = removed.filter(Entry::is_active).filter_map(|entry| entry.peer).collect();
        self.entries.extend(added.into_iter().map(|address| Entry {
            address: address.clone(),
            state: PeerState::Disconnected,
            peer: None,
            previous_peer: None,
            last_error: None,
            refusals: None,
            retry_at: 0.0,
            failure_count: 0,
        }));
        self.entries.shuffle(rng);
        removed
    }

    /// Fills the free slots with the addresses that have waited longest.
    pub(crate) fn poll_dials(&mut self, now: Seconds, slot_count: usize) -> Vec<(PeerId, String)> {
        let dial_count = slot_count.saturating_sub(self.count_active_addresses());
        let mut ready: Vec<_> = self.entries.iter_mut().filter(|e| e.is_dialable(now)).collect();
        ready.sort_by(|left, right| left.retry_at.total_cmp(&right.retry_at));
        let dial = |entry: &mut Entry| {
            self.next_peer += 1;
            let peer = PeerId(self.next_peer);
            (entry.state, entry.peer) = (PeerState::Connecting, Some(peer));
            (peer, entry.address.clone())
        };
        ready.into_iter().take(dial_count).map(dial).collect()
    }

    pub(crate) fn count_active_addresses(&self) -> usize {
        self.entries.iter().filter(|entry| entry.is_active()).count()
    }

    /// Number of addresses that are waiting only for a free slot.
    pub(crate) fn count_spare_addresses(&self, now: Seconds) -> usize {
        self.entries.iter().filter(|entry| entry.is_dialable(now)).count()
    }

    pub(crate) fn is_dialing(&self) -> bool {
        self.entries.iter().any(|entry| entry.state == PeerState::Connecting)
    }

    /// Registers a connection, unless its host is banned or has too many.
    pub(crate) fn admit_inbound(&mut self, now: Seconds, address: SocketAddr) -> Option<PeerId> {
        self.inbound_bans.retain(|_, until| *until > now);
        let host = identify_host(address);
        let host_count =
            self.inbound.values().filter(|other| identify_host(**other) == host).count();
        // Unrelated local programs share these addresses, so they identify nobody.
        let is_local = host == Ipv4Addr::LOCALHOST || address.ip() == Ipv6Addr::LOCALHOST;
        let is_refused =
            host_count >= MAX_INBOUND_PER_HOST || self.inbound_bans.contains_key(&host);
        if is_refused && !is_local {
            return None;
        }
        self.next_peer += 1;
        self.inbound.insert(PeerId(self.next_peer), address);
        Some(PeerId(self.next_peer))
    }

    pub(crate) fn find_entry(&mut self, peer: PeerId) -> Option<&mut Entry> {
        self.entries.iter_mut().find(|entry| entry.peer == Some(peer))
    }

    /// Records the end of a connection, and returns the address if that bans it. A violation also
    /// counts after the connection closed, since verification may finish later.
    pub(crate) fn handle_disconnect(
        &mut self,
        now: Seconds,
        peer: PeerId,
        cause: &DisconnectCause,
        was_useful: bool,
        rng: &mut impl Rng,
    ) -> Option<String> {
        let is_violation = matches!(cause, DisconnectCause::Violation(_));
        if let Some(address) = self.inbound.remove(&peer) {
            if is_violation && self.inbound_bans.len() < MAX_INBOUND_BANS {
                self.inbound_bans.insert(identify_host(address), now + INBOUND_BAN_DURATION);
            }
            return is_violation.then(|| address.to_string());
        }
        let entry = self.find_entry(peer).filter(|entry| {
            entry.is_active() || (is_violation && entry.state == PeerState::Disconnected)
        })?;
        entry.failure_count = if was_useful { 0 } else { (entry.failure_count + 1).min(8) };
        let backoff = (0.1 * f64::from(1 << entry.failure_count)).min(MAX_BACKOFF);
        let (state, delay, error) = match cause {
            DisconnectCause::Closed(error) => {
                (PeerState::Disconnected, backoff * rng.random_range(0.5..1.0), error.as_str())
            }
            DisconnectCause::Incompatible(error) => {
                (PeerState::Disconnected, INCOMPATIBLE_BACKOFF, error.as_str())
            }
            DisconnectCause::OwnAddress => (PeerState::OwnAddress, 0.0, "this node's own address"),
            DisconnectCause::Violation(error) => (PeerState::Banned, BAN_DURATION, error.as_str()),
        };
        (entry.state, entry.retry_at) = (state, now + delay);
        entry.last_error = Some(error.chars().take(MAX_ERROR_LENGTH).collect());
        is_violation.then(|| entry.address.clone())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn inbound_limit_applies_to_an_ipv6_prefix() {
        let mut dialer = Dialer::new();
        let mut admit = |subnet: u16, host: u16| {
            let ip = Ipv6Addr::new(0x2001, 0xdb8, 0, subnet, 0, 0, 0, host);
            dialer.admit_inbound(0.0, (ip, 9333).into()).is_some()
        };
        assert_eq!((1..=20).filter(|host| admit(1, *host)).count(), MAX_INBOUND_PER_HOST);
        assert!(admit(2, 1));
    }
}
