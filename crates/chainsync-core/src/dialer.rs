//! Which addresses to dial and when, bans, and admission of inbound connections.

use std::collections::{BTreeMap, BTreeSet};
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr};

use rand::Rng;
use rand::seq::SliceRandom;

use crate::meter::Seconds;
use crate::peer::Refusals;
use crate::proof::Interruption;
use crate::{DisconnectCause, PeerId, PeerState};

/// A round of dials ends at the latest after this long. Too low lets a near liar win
/// before a distant honest peer connects; too high delays the first commit when a peer is down.
const ROUND_TIMEOUT: Seconds = 2.5;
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
    pub(crate) last_error: Option<String>,
    /// When it last failed to prove a claim. Outlives the connection.
    pub(crate) claim_failed_at: Option<Seconds>,
    /// Outlives the connection too.
    pub(crate) refusals: Option<Refusals>,
    /// The proof that keeps its lease and its slot until the peer reconnects.
    pub(crate) interruption: Option<Interruption>,
    retry_at: Seconds,
    failure_count: u32,
    is_in_round: bool,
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
    started_at: Seconds,
    restarted_at: Option<Seconds>,
    has_dialed: bool,
    /// Whether the round lasts until its timeout, because a pause or an outage may fail its dials.
    is_round_extended: bool,
    next_peer: u64,
}

impl Dialer {
    pub(crate) fn new(now: Seconds) -> Self {
        Self {
            entries: Vec::new(),
            inbound: BTreeMap::new(),
            inbound_bans: BTreeMap::new(),
            started_at: now,
            restarted_at: None,
            has_dialed: false,
            is_round_extended: false,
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
            last_error: None,
            claim_failed_at: None,
            refusals: None,
            interruption: None,
            retry_at: 0.0,
            failure_count: 0,
            is_in_round: false,
        }));
        self.entries.shuffle(rng);
        removed
    }

    /// Fills the free slots with the addresses that have waited longest.
    pub(crate) fn poll_dials(&mut self, now: Seconds, slot_count: usize) -> Vec<(PeerId, String)> {
        // An interrupted proof keeps its slot and is dialed first, as is one of an extended round.
        let is_extended = self.is_round_extended && !self.has_round_ended(now);
        let is_reserved =
            |entry: &Entry| entry.interruption.is_some() || (is_extended && entry.is_in_round);
        let is_waiting = |entry: &&Entry| !entry.is_active() && !entry.is_dialable(now);
        let reserved_count =
            self.entries.iter().filter(is_waiting).filter(|e| is_reserved(e)).count();
        let active_count = self.count_active_addresses() + reserved_count;
        let mut ready: Vec<_> = self.entries.iter_mut().filter(|e| e.is_dialable(now)).collect();
        ready.sort_by(|left, right| left.retry_at.total_cmp(&right.retry_at));
        ready.sort_by_key(|entry| !is_reserved(entry));
        let free_count = slot_count.saturating_sub(active_count);
        let dial_count = free_count.max(ready.partition_point(|entry| is_reserved(entry)));
        let is_new_round = !std::mem::replace(&mut self.has_dialed, true);
        let dial = |entry: &mut Entry| {
            self.next_peer += 1;
            let peer = PeerId(self.next_peer);
            (entry.state, entry.peer) = (PeerState::Connecting, Some(peer));
            entry.is_in_round = is_new_round || (is_extended && entry.is_in_round);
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

    /// Whether every address that has a slot has had its chance to connect.
    pub(crate) fn has_round_ended(&self, now: Seconds) -> bool {
        let is_pending = |e: &Entry| e.is_in_round && e.state == PeerState::Connecting;
        now >= self.started_at + ROUND_TIMEOUT
            || (self.has_dialed && !self.is_round_extended && !self.entries.iter().any(is_pending))
    }

    /// Starts another round of dials, when `peer` has connected while no other was. The node may
    /// have been cut off, and a near liar is then the first to be back. Returns whether it did.
    pub(crate) fn restart_round(&mut self, now: Seconds, peer: PeerId) -> bool {
        if self.restarted_at.is_some_and(|at| now - at < ROUND_TIMEOUT) {
            return false;
        }
        let was_cut_off = now >= self.started_at + ROUND_TIMEOUT
            || self.find_entry(peer).is_some_and(|entry| entry.last_error.is_some());
        self.is_round_extended |= was_cut_off;
        self.restarted_at = Some(now);
        self.start_round(now);
        true
    }

    /// Opens a round of dials, and ends every backoff.
    pub(crate) fn start_round(&mut self, now: Seconds) {
        self.started_at = now;
        for entry in &mut self.entries {
            entry.is_in_round = entry.is_active();
            entry.failure_count = 0;
            if entry.state == PeerState::Disconnected && entry.retry_at <= now + MAX_BACKOFF {
                entry.retry_at = entry.retry_at.min(now);
                self.has_dialed = false;
            }
        }
    }

    /// Starts an open round again after this process did not run for `duration`.
    pub(crate) fn handle_pause(&mut self, now: Seconds, duration: Seconds) {
        if !self.has_round_ended(now - duration) {
            self.started_at = now;
            self.is_round_extended = true;
        }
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
        // One reset during the handshake must not take an honest peer out of the round.
        let is_pending =
            |entry: &mut Entry| entry.is_in_round && entry.state == PeerState::Connecting;
        let is_round_open = !self.has_round_ended(now);
        self.is_round_extended |= matches!(cause, DisconnectCause::Closed(_))
            && is_round_open
            && self.find_entry(peer).is_some_and(is_pending);
        let entry = self.find_entry(peer).filter(|entry| {
            entry.is_active() || (is_violation && entry.state == PeerState::Disconnected)
        })?;
        entry.failure_count = if was_useful { 0 } else { (entry.failure_count + 1).min(8) };
        entry.interruption.take_if(|_| !matches!(cause, DisconnectCause::Closed(_)));
        let is_awaited = entry.interruption.is_some() || (is_round_open && entry.is_in_round);
        let exponent = if is_awaited { 0 } else { entry.failure_count };
        let backoff = (0.1 * f64::from(1 << exponent)).min(MAX_BACKOFF);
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
        let mut dialer = Dialer::new(0.0);
        let mut admit = |subnet: u16, host: u16| {
            let ip = Ipv6Addr::new(0x2001, 0xdb8, 0, subnet, 0, 0, 0, host);
            dialer.admit_inbound(0.0, (ip, 9333).into()).is_some()
        };
        assert_eq!((1..=20).filter(|host| admit(1, *host)).count(), MAX_INBOUND_PER_HOST);
        assert!(admit(2, 1));
    }
}
