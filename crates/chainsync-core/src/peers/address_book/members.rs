//! The addresses that members have sent, and those that this node passes on.

use std::collections::BTreeMap;
use std::net::{IpAddr, SocketAddr};

use rand::Rng;

use super::{AddressBook, Entry, LIVE_DURATION, MIN_DISCOVERED_PORT, Origin, canonicalize_address};
use crate::meter::Seconds;
use crate::peers::subnet::identify_host;
use crate::wire::members::{MemberAddress, Occupancy};

/// The learned addresses that are kept. Their senders share them equally.
const MAX_LEARNED_COUNT: usize = 256;
/// A learned address is forgotten after this many useless connections in a row.
const MAX_LEARNED_FAILURE_COUNT: u32 = 4;

/// Whether a member at `sender` may have this node dial `address`. It must not reach a service that
/// is only for this host or its link.
fn is_safe_to_dial(address: SocketAddr, sender: IpAddr) -> bool {
    let is_link_local = |ip: IpAddr| match ip {
        IpAddr::V4(ip) => ip.is_link_local(),
        IpAddr::V6(ip) => ip.is_unicast_link_local(),
    };
    let ip = address.ip();
    address.port() >= MIN_DISCOVERED_PORT
        && !(ip.is_unspecified() || ip.is_multicast() || is_link_local(ip))
        && (sender.is_loopback() || !ip.is_loopback())
}

impl AddressBook {
    /// Adds the `members` that the one at `sender` has named, as far as they are safe to dial.
    pub(in crate::peers) fn insert_learned(
        &mut self,
        now: Seconds,
        sender: IpAddr,
        members: impl IntoIterator<Item = MemberAddress>,
        rng: &mut impl Rng,
    ) {
        // Only now, so that an outage of this node does not empty the book.
        self.remove_addresses(now, |_, entry| {
            entry.is_learned()
                && !entry.is_active()
                && entry.failure_count >= MAX_LEARNED_FAILURE_COUNT
        });
        for member in members {
            self.insert_member(sender, member, rng);
        }
        self.evict_learned(now);
    }

    /// Adds the `archive` that the member at `sender` has named. [`Self::insert_learned`] must follow.
    pub(in crate::peers) fn insert_archive(
        &mut self,
        now: Seconds,
        sender: IpAddr,
        archive: MemberAddress,
        rng: &mut impl Rng,
    ) {
        if let Some(entry) = self.insert_member(sender, archive, rng) {
            entry.archive_named_at = Some(now);
        }
    }

    /// Returns the entry of a member that `sender` has named, unless it is unsafe to dial.
    fn insert_member(
        &mut self,
        sender: IpAddr,
        MemberAddress { address, protocol }: MemberAddress,
        rng: &mut impl Rng,
    ) -> Option<&mut Entry> {
        let (address, origin) =
            (canonicalize_address(address), Origin::Learned(identify_host(sender)));
        is_safe_to_dial(address, sender).then(|| {
            self.entries.entry(address).or_insert_with(|| Entry::new(origin, protocol, rng))
        })
    }

    /// Forgets the addresses beyond [`MAX_LEARNED_COUNT`], always of the sender that has the most.
    fn evict_learned(&mut self, now: Seconds) {
        let mut learned = Vec::from_iter(self.entries.iter().filter(|(_, it)| it.is_learned()));
        if learned.len() <= MAX_LEARNED_COUNT {
            return;
        }
        learned.sort_by(|(_, left), (_, right)| {
            (right.is_named_archive().cmp(&left.is_named_archive()))
                .then(right.live_at.total_cmp(&left.live_at))
                .then(left.closed_at.total_cmp(&right.closed_at))
        });
        let mut counts = BTreeMap::new();
        learned.sort_by_cached_key(|(_, entry)| match entry.origin {
            Origin::Learned(sender) if !entry.is_active() => {
                *counts.entry(sender).and_modify(|count| *count += 1).or_insert(1)
            }
            _ => 0,
        });
        let excess = learned[MAX_LEARNED_COUNT..].iter().filter(|(_, entry)| !entry.is_active());
        let excess: Vec<_> = excess.map(|(address, _)| **address).collect();
        self.remove_addresses(now, |address, _| excess.contains(address));
    }

    /// Records the result of a handshake with `address`.
    pub(in crate::peers) fn record_membership(
        &mut self,
        now: Seconds,
        address: SocketAddr,
        is_member: bool,
    ) {
        let Some(entry) = self.entries.get_mut(&address) else { return };
        (entry.is_member, entry.occupancy) = (Some(is_member), Occupancy::Vacant);
        if is_member {
            (entry.live_at, entry.claimant) = (now, None);
        } else if entry.is_learned() {
            self.entries.remove(&address);
        }
    }

    /// Records the `addresses` at which the inbound members from `host` say that they listen. They
    /// replace the earlier claims of that host, so it has no more of them than it had connections.
    pub(in crate::peers) fn replace_claims(
        &mut self,
        now: Seconds,
        host: IpAddr,
        addresses: &[SocketAddr],
    ) {
        for (address, entry) in &mut self.entries {
            if addresses.contains(address) {
                // A claim must not take over, and then withdraw, an address that is live without it.
                if entry.claimant == Some(host) || now - entry.live_at >= LIVE_DURATION {
                    (entry.live_at, entry.claimant) = (now, Some(host));
                }
            } else if entry.claimant == Some(host) {
                (entry.live_at, entry.claimant) = (Seconds::NEG_INFINITY, None);
            }
        }
    }

    pub(in crate::peers) fn set_occupancy(&mut self, address: SocketAddr, occupancy: Occupancy) {
        self.entries.entry(address).and_modify(|entry| entry.occupancy = occupancy);
    }

    /// Returns the members with which this node has had recent contact itself. Hearsay is not passed
    /// on, so no dead address spreads, and an invented one only as the claim of a connection.
    pub(in crate::peers) fn list_live_members(&self, now: Seconds) -> Vec<MemberAddress> {
        let live = self.entries.iter().filter(|(_, entry)| entry.is_live_member(now));
        live.map(|(&address, entry)| MemberAddress { address, protocol: entry.protocol }).collect()
    }
}
