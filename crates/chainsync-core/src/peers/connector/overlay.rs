//! The connections to members: a random graph of bounded degree. See `journal/overlay.md`.
//!
//! Each node dials [`MEMBER_SLOT_COUNT`] members, most of them in its own site, and so accepts about
//! as many. It draws them from its list and from the addresses that other members send.

use std::collections::{BTreeMap, BTreeSet};
use std::net::{IpAddr, Ipv4Addr, SocketAddr};
use std::time::Duration;

use rand::seq::{IteratorRandom, SliceRandom};

use super::selection::EVICTION_REASON;
use super::{Connector, Pool, SyncPosition};
use crate::meter::Seconds;
use crate::peers::address_book::{AddressSource, Entry, Origin};
use crate::peers::slots::{Demand, OWN_SITE_WEIGHT, OutboundSlots, TRIAL_DURATION};
use crate::peers::subnet::identify_host;
use crate::peers::waste::Owner;
use crate::peers::{MAX_FOLLOWER_LAG, Peer, PeerTable};
use crate::wire::members::{MAX_MEMBER_COUNT, MemberAddress, MemberList, Occupancy};
use crate::wire::{Message, ProtocolKind};
use crate::{Action, Config, DisconnectCause, PeerId, TokenBucket};

/// The members that a node dials. If a third of a fleet is faulty, one node in 500,000 dials only those.
const MEMBER_SLOT_COUNT: usize = 12;
/// With more inbound members, a node refers further ones elsewhere. About 1% of the nodes reach that.
const MAX_INBOUND_MEMBER_COUNT: usize = 20;
/// Dials of members per second, and their burst. While the node is starved, they limit the connections
/// that learned addresses replace.
const DIAL_RATE: f64 = 0.5;
const DIAL_BURST: f64 = 4.0 * MEMBER_SLOT_COUNT as f64;
/// A dial that has had no result for this long frees its slot, so that dead hosts delay no other.
const DIAL_SLOT_TIMEOUT: Seconds = 1.0;
/// A refused member that has not closed its connection by then is disconnected.
const REFERRAL_TIMEOUT: Seconds = 1.0;
/// Time between two lists for a random neighbor, and between two saves of the known members.
const GOSSIP_INTERVAL: Seconds = 10.0;
const SAVE_INTERVAL: (Seconds, Seconds) = (3.0, 600.0);
const REFERRAL_REASON: &str = "the member has enough connections, and has named others";

#[derive(Debug)]
pub(super) struct Overlay {
    pub(super) slots: OutboundSlots,
    /// Whether the anchor has signers. If not, outbound peers confirm and hold blocks, so only the
    /// operator may choose them.
    has_signers: bool,
    /// The protocols whose listed addresses are taken for members until their first handshake.
    presumed_protocols: BTreeSet<ProtocolKind>,
    /// The host of each inbound member, and where that member says that it listens.
    inbound_addresses: BTreeMap<PeerId, (IpAddr, SocketAddr)>,
    /// The connections of refused members, and when they are closed.
    refusals: BTreeMap<PeerId, Seconds>,
    /// The connections to full members, which are kept only until others replace them.
    referred_ids: BTreeSet<PeerId>,
    /// The outbound connections that have sent their first list.
    greeted_ids: BTreeSet<PeerId>,
    pub(super) dial_tokens: TokenBucket,
    demand: Demand,
    gossip_at: Seconds,
    save_at: Seconds,
    save_interval: Seconds,
}

impl Overlay {
    pub(super) fn new(now: Seconds, config: &Config) -> Self {
        let slot_count = MEMBER_SLOT_COUNT.min(config.max_peers);
        Self {
            slots: OutboundSlots::new(now, slot_count, config.max_outbound_connections)
                .with_strict_groups(),
            has_signers: !config.anchor.signers.is_empty(),
            presumed_protocols: BTreeSet::new(),
            inbound_addresses: BTreeMap::new(),
            refusals: BTreeMap::new(),
            referred_ids: BTreeSet::new(),
            greeted_ids: BTreeSet::new(),
            dial_tokens: TokenBucket::new(DIAL_RATE, DIAL_BURST),
            demand: Demand::FreshTip,
            gossip_at: now + GOSSIP_INTERVAL,
            save_at: now + SAVE_INTERVAL.0,
            save_interval: SAVE_INTERVAL.0,
        }
    }

    /// Whether `entry` is, or is expected to be, a member.
    pub(super) fn includes(&self, entry: &Entry) -> bool {
        match entry.origin {
            Origin::Listed(_) => {
                entry.is_member.unwrap_or_else(|| self.presumed_protocols.contains(&entry.protocol))
            }
            Origin::Learned(_) => true,
            Origin::Discovered(_) | Origin::Removed => false,
        }
    }

    /// Whether the connection `id` takes no slot, because it is about to be replaced.
    pub(super) fn is_referred(&self, id: PeerId) -> bool {
        self.referred_ids.contains(&id) && !self.demand.is_starved()
    }

    pub(super) fn remove_connection(&mut self, id: PeerId) {
        self.inbound_addresses.remove(&id);
        self.refusals.remove(&id);
        self.referred_ids.remove(&id);
        self.greeted_ids.remove(&id);
    }
}

/// Whether `ip` is in the site of this node. Without a table of sites, every address is.
pub(super) fn is_in_own_site(config: &Config, ip: IpAddr) -> bool {
    config.sites.own_site().is_none() || config.sites.is_own_site(ip)
}

/// Whether `peer` is a member of this site, and claims the next block of a node that is far behind.
pub(super) fn is_site_holder(config: &Config, position: SyncPosition, peer: &Peer) -> bool {
    let last_height = peer.claim().last_body_height.unwrap_or(peer.claim().height);
    position.is_far_behind()
        && peer.capabilities().is_member()
        && config.sites.is_own_site(peer.address().ip())
        && (peer.get_first_body_height()..=last_height).contains(&(position.committed_height + 1))
}

impl SyncPosition {
    fn is_far_behind(&self) -> bool {
        matches!(self.demand, Demand::Behind { .. })
            && self.tip_height > self.committed_height + MAX_FOLLOWER_LAG
    }
}

impl Connector {
    /// Adds the members that the previous process has saved.
    pub(super) fn restore_members(&mut self, now: Seconds, config: &Config) {
        let members = config.saved_addresses.iter().filter_map(|saved| match saved.source {
            AddressSource::Member(protocol)
                if config.learns_members && self.overlay.has_signers =>
            {
                Some(MemberAddress { address: saved.address, protocol })
            }
            _ => None,
        });
        self.book.insert_learned(now, Ipv4Addr::LOCALHOST.into(), members, &mut self.rng);
    }

    /// Follows the anchor. Without signers, the learned addresses are forgotten and their connections closed.
    pub(crate) fn set_has_signers(&mut self, now: Seconds, has_signers: bool) {
        if std::mem::replace(&mut self.overlay.has_signers, has_signers) && !has_signers {
            self.book.remove_addresses(now, |_, entry| entry.is_learned());
        }
    }

    /// Whether the connection `id` is to an address that neither the operator nor a public network chose.
    pub(crate) fn is_unlisted(&self, id: PeerId) -> bool {
        self.outbound
            .get(&id)
            .is_some_and(|(address, _)| self.book.get(address).is_none_or(Entry::is_learned))
    }

    /// Sends the member `id` its first list, after its handshake.
    pub(crate) fn greet_member(
        &mut self,
        now: Seconds,
        config: &Config,
        id: PeerId,
        peers: &mut PeerTable,
    ) {
        let count_inbound =
            || peers.values().filter(|it| it.is_inbound() && it.capabilities().is_member()).count();
        let occupancy = match peers.get(&id) {
            None => {
                self.overlay.refusals.insert(id, now + REFERRAL_TIMEOUT);
                Occupancy::Refused
            }
            Some(peer) if peer.is_inbound() && count_inbound() > MAX_INBOUND_MEMBER_COUNT => {
                Occupancy::Full
            }
            Some(_) => Occupancy::Vacant,
        };
        self.send_members(now, config, (id, occupancy), peers);
    }

    /// Sends a sample of the members that this node has met, most of them in the site of `id`.
    fn send_members(
        &mut self,
        now: Seconds,
        config: &Config,
        (id, occupancy): (PeerId, Occupancy),
        peers: &mut PeerTable,
    ) {
        let Some(remote) = self.find_remote(id) else { return };
        let site = config.sites.find_site(remote.address.ip());
        let mut known = self.book.list_live_members(now);
        known.retain(|it| it.address != remote.address);
        known.shuffle(&mut self.rng);
        let (local, mut others): (Vec<_>, Vec<_>) =
            known.into_iter().partition(|it| config.sites.find_site(it.address.ip()) == site);
        let archive = config.retain_blocks.and_then(|_| {
            let archives = self.list_connected_archives(peers);
            local.iter().chain(&others).find(|it| archives.contains(&it.address)).copied()
        });
        let min_remote_count = MAX_MEMBER_COUNT / (OWN_SITE_WEIGHT + 1);
        others.truncate(min_remote_count.max(MAX_MEMBER_COUNT.saturating_sub(local.len())));
        others.extend(local.into_iter().take(MAX_MEMBER_COUNT - others.len()));
        let list = MemberList { occupancy, own: config.member_address, others, archive };
        peers.send(id, Message::Members(list));
    }

    /// Returns where the connected peers that claim every body listen. One that is downloading counts
    /// once it has all that another member has pruned.
    fn list_connected_archives(&self, peers: &PeerTable) -> BTreeSet<SocketAddr> {
        let members = peers.values().filter(|it| it.capabilities().is_member());
        let first_heights = members.map(Peer::get_first_body_height);
        let pruned_height = first_heights.filter(|it| (2..u64::MAX).contains(it)).max();
        let archives = peers.iter().filter(|(_, it)| {
            let has_pruned_bodies =
                pruned_height.is_some() && it.claim().last_body_height >= pruned_height;
            it.get_first_body_height() <= 1 && (!it.is_downloading() || has_pruned_bodies)
        });
        let find_address = |(id, _): (&PeerId, _)| {
            self.find_dialed_address(*id)
                .or_else(|| Some(self.overlay.inbound_addresses.get(id)?.1))
        };
        archives.filter_map(find_address).collect()
    }

    /// Applies the list of the connection `id`, if that is a member's.
    pub(crate) fn handle_members(
        &mut self,
        now: Seconds,
        config: &Config,
        (id, list): (PeerId, MemberList),
        peers: &mut PeerTable,
    ) {
        let is_member = peers.get(&id).is_some_and(|peer| peer.capabilities().is_member())
            || self.overlay.refusals.contains_key(&id);
        let Some(remote) = self.find_remote(id).filter(|_| is_member) else { return };
        let sender_ip = remote.address.ip().to_canonical();
        let mut own = list.own.filter(|_| remote.is_inbound);
        if let Some(MemberAddress { address, .. }) = &mut own {
            if address.ip().is_unspecified() {
                address.set_ip(sender_ip);
            }
            self.overlay.inbound_addresses.insert(id, (identify_host(sender_ip), *address));
        }
        if config.learns_members && self.overlay.has_signers {
            // Named archives are dialed first. One for each dial, and none from such an archive, keeps
            // a liar from taking all dials.
            let may_name_archive = !remote.is_inbound
                && self.overlay.greeted_ids.insert(id)
                && !self.book.get(&remote.address).is_some_and(Entry::is_named_archive);
            if let Some(archive) = list.archive.filter(|_| may_name_archive) {
                self.book.insert_archive(now, sender_ip, archive, &mut self.rng);
            }
            let addresses = own.into_iter().chain(list.others);
            self.book.insert_learned(now, sender_ip, addresses, &mut self.rng);
        }
        if own.is_some() {
            self.record_claims(now, identify_host(sender_ip));
        }
        if remote.is_inbound || list.occupancy == Occupancy::Vacant {
            return;
        }
        self.book.set_occupancy(remote.address, list.occupancy);
        if list.occupancy == Occupancy::Refused {
            peers.close(id, DisconnectCause::closed(REFERRAL_REASON));
        } else if self.find_pool(&remote.address) == Pool::Members {
            self.overlay.referred_ids.insert(id);
        }
    }

    /// Copies the own address of each inbound member from `host` to the book.
    fn record_claims(&mut self, now: Seconds, host: IpAddr) {
        let claims = self.overlay.inbound_addresses.values().filter(|it| it.0 == host);
        self.book.replace_claims(now, host, &Vec::from_iter(claims.map(|it| it.1)));
    }

    /// Takes the untried addresses of a protocol for members while most of its tried ones are. Before
    /// any result that holds only with signers, since a hold waits for every listed address anyway.
    /// Beside `native://` items, the others are expected to be outside peers.
    pub(super) fn update_presumption(&mut self, config: &Config) {
        let mut balances = BTreeMap::new();
        for (_, entry) in self.book.iter().filter(|(_, it)| matches!(it.origin, Origin::Listed(_)))
        {
            *balances.entry(entry.protocol).or_insert(0) +=
                entry.is_member.map_or(0, |is_member| if is_member { 1 } else { -1 });
        }
        let is_in_signed_fleet = config.has_fleet_key && self.overlay.has_signers;
        let has_native_items = balances.contains_key(&ProtocolKind::Native);
        let is_presumed = |&(protocol, balance): &(ProtocolKind, i32)| {
            let is_expected = protocol == ProtocolKind::Native || !has_native_items;
            balance > 0 || (balance == 0 && is_in_signed_fleet && is_expected)
        };
        self.overlay.presumed_protocols =
            balances.into_iter().filter(is_presumed).map(|(protocol, _)| protocol).collect();
    }

    /// Ends referrals, and sends and saves the known members when that is due.
    pub(super) fn maintain_overlay(
        &mut self,
        now: Seconds,
        config: &Config,
        demand: Demand,
        peers: &mut PeerTable,
    ) {
        self.overlay.demand = demand;
        for (id, _) in self.overlay.refusals.iter().filter(|(_, at)| now >= **at) {
            peers.close(*id, DisconnectCause::closed("no inbound slot is free"));
        }
        self.close_referred_connections(now, peers);
        if now >= self.overlay.gossip_at {
            self.overlay.gossip_at = now + GOSSIP_INTERVAL;
            for host in BTreeSet::from_iter(self.overlay.inbound_addresses.values().map(|it| it.0))
            {
                self.record_claims(now, host);
            }
            let members = peers.iter().filter(|(_, peer)| peer.capabilities().is_member());
            if let Some(id) = members.map(|(id, _)| *id).choose(&mut self.rng) {
                self.send_members(now, config, (id, Occupancy::Vacant), peers);
            }
            self.dial_lost_member(now, peers);
        }
        if now >= self.overlay.save_at {
            self.overlay.save_interval = SAVE_INTERVAL.1.min(2.0 * self.overlay.save_interval);
            self.overlay.save_at = now + self.overlay.save_interval;
            let addresses = self.book.list_saved(now);
            if addresses.iter().any(|it| matches!(it.source, AddressSource::Member(_))) {
                peers.push_action(Action::SaveAddresses(addresses));
            }
        }
    }

    /// Dials one listed member that an outage has disconnected, even without a free slot. If that
    /// member returns with an empty disk, it knows only its own list, and must be told of the others.
    fn dial_lost_member(&mut self, now: Seconds, peers: &mut PeerTable) {
        let lost = Vec::from_iter(self.book.iter().filter_map(|(address, entry)| {
            let is_lost = entry.is_missing_since(now)
                && entry.last_error.as_deref() != Some(EVICTION_REASON)
                && entry.occupancy == Occupancy::Vacant
                && entry.is_dialable(now, Demand::FreshTip)
                && self.select_pool(address, entry) == Pool::Members
                && self.waste.allows_connection(now, Owner::Outbound(*address), false);
            is_lost.then_some((*address, entry.protocol))
        }));
        if self.outbound.len() < self.slots.max_connections()
            && let Some((address, protocol)) = lost.into_iter().choose(&mut self.rng)
        {
            self.dial(now, address, protocol, peers);
            self.overlay.dial_tokens.charge(1.0);
        }
    }

    /// Dials one named archive of this site, even without a free slot, unless a member there has the
    /// next block. Outside peers would otherwise keep the node from any search, and import the chain again.
    pub(super) fn dial_site_archive(
        &mut self,
        now: Seconds,
        config: &Config,
        position: SyncPosition,
        peers: &mut PeerTable,
    ) {
        if !position.is_far_behind()
            || peers.values().any(|peer| is_site_holder(config, position, peer))
            || self.outbound.len() >= self.slots.max_connections()
            || self.overlay.dial_tokens.refill(Duration::from_secs_f64(now)) < 1.0
        {
            return;
        }
        let is_archive = |address: &SocketAddr, entry: &Entry| {
            entry.is_named_archive() && config.sites.is_own_site(address.ip())
        };
        let is_pending = self.outbound.iter().any(|(id, (address, dialed_at))| {
            !peers.contains_key(id)
                && now - dialed_at < DIAL_SLOT_TIMEOUT
                && self.book.get(address).is_some_and(|entry| is_archive(address, entry))
        });
        let archives = self.book.iter().filter(|(address, entry)| {
            is_archive(address, entry)
                && entry.is_dialable(now, position.demand)
                && self.waste.allows_connection(now, Owner::Outbound(**address), false)
        });
        let archives = Vec::from_iter(archives.map(|(address, entry)| (*address, entry.protocol)));
        if !is_pending && let Some((address, protocol)) = archives.into_iter().choose(&mut self.rng)
        {
            self.dial(now, address, protocol, peers);
            self.overlay.dial_tokens.charge(1.0);
        }
    }

    /// Leaves the full members once half of the slots have others, unless no other peer relays the
    /// signers' heartbeats or delivers blocks.
    fn close_referred_connections(&self, now: Seconds, peers: &mut PeerTable) {
        let ids = self.overlay.referred_ids.iter().filter(|id| self.overlay.is_referred(**id));
        let list_supplies = |peer: &Peer| {
            [peer.relays_heartbeats(now), peer.has_delivered_since(now - TRIAL_DURATION)]
        };
        for &id in ids {
            let is_only_supplier = |index: usize| {
                let mut others = peers.iter().filter(|(id, _)| !self.overlay.is_referred(**id));
                peers.get(&id).is_some_and(|peer| list_supplies(peer)[index])
                    && !others.any(|(_, peer)| list_supplies(peer)[index])
            };
            if !(self.lacks_members(peers) || (0..2).any(is_only_supplier)) {
                peers.reconnect(id, REFERRAL_REASON);
            }
        }
    }

    /// Whether fewer than half of the slots have a member that is not full.
    fn lacks_members(&self, peers: &PeerTable) -> bool {
        let ids = self.iter_outbound(Pool::Members).map(|(id, ..)| id);
        let count = ids.filter(|id| peers.contains_key(id)).count();
        2 * count < self.overlay.slots.max_peers()
    }

    /// Dials members until `slot_count` slots are taken and each of the two groups, this site and the
    /// others, has its part. Returns how many more could be dialed: listed ones, and learned ones.
    pub(super) fn dial_members(
        &mut self,
        now: Seconds,
        config: &Config,
        (demand, slot_count): (Demand, usize),
        peers: &mut PeerTable,
    ) -> [usize; 2] {
        let find_group = |address: &SocketAddr| usize::from(!is_in_own_site(config, address.ip()));
        let remote_count = self.overlay.slots.max_peers() / (OWN_SITE_WEIGHT + 1);
        let mut missing_counts = [self.overlay.slots.max_peers() - remote_count, remote_count];
        let mut free_count = slot_count;
        for (id, address, dialed_at) in self.iter_outbound(Pool::Members) {
            if peers.contains_key(&id) || demand.is_starved() || now - dialed_at < DIAL_SLOT_TIMEOUT
            {
                let missing_count = &mut missing_counts[find_group(&address)];
                (*missing_count, free_count) =
                    (missing_count.saturating_sub(1), free_count.saturating_sub(1));
            }
        }
        if config.sites.own_site().is_none() {
            missing_counts = [0; 2];
        }
        if free_count == 0 && missing_counts == [0; 2] && !demand.is_starved() {
            return [0; 2];
        }
        let is_needed = |it: &SocketAddr| {
            free_count > 0 || demand.is_starved() || missing_counts[find_group(it)] > 0
        };
        let mut addresses = self.order_members(now, demand, is_needed, peers);
        // The addresses that a group lacks come first, and are dialed even without a free slot.
        let needed = addresses.extract_if(.., |(address, _)| {
            let missing_count = &mut missing_counts[find_group(address)];
            std::mem::replace(missing_count, missing_count.saturating_sub(1)) > 0
        });
        let needed: Vec<_> = needed.collect();
        let mut dial_count = (free_count.max(needed.len()))
            .min(self.slots.max_connections().saturating_sub(self.outbound.len()));
        let mut waiting_counts = [0; 2];
        let mut token_count = self.overlay.dial_tokens.refill(Duration::from_secs_f64(now));
        for (address, is_paced) in needed.into_iter().chain(addresses) {
            if is_paced && token_count < 1.0 {
                continue;
            }
            let Some(entry) = self.book.get(&address).filter(|_| dial_count > 0) else {
                // Each waiting address replaces a connection, and a whole fleet starves at once.
                let is_learned = self.book.get(&address).is_some_and(Entry::is_learned);
                if !is_paced && (!is_learned || token_count >= 1.0) {
                    token_count -= f64::from(is_learned);
                    waiting_counts[usize::from(is_learned)] += 1;
                }
                continue;
            };
            self.dial(now, address, entry.protocol, peers);
            self.overlay.dial_tokens.charge(f64::from(is_paced));
            (dial_count, token_count) = (dial_count - 1, token_count - f64::from(is_paced));
        }
        waiting_counts
    }

    /// Returns the members that may be dialed, the preferred first, each with whether [`DIAL_RATE`]
    /// applies. A starved node waits for that rate only to return to a member that has refused it.
    fn order_members(
        &self,
        now: Seconds,
        demand: Demand,
        is_needed: impl Fn(&SocketAddr) -> bool,
        peers: &PeerTable,
    ) -> Vec<(SocketAddr, bool)> {
        let is_starved = demand.is_starved();
        let accepts_full = is_starved || self.lacks_members(peers);
        let inbound_ips: BTreeSet<_> = (peers.values())
            .filter(|peer| peer.is_inbound() && peer.capabilities().is_member())
            .map(|peer| peer.address().ip())
            .chain(self.overlay.inbound_addresses.values().map(|(_, address)| address.ip()))
            .collect();
        let mut item_counts = BTreeMap::new();
        let mut ordered = Vec::new();
        for (address, entry) in self.book.iter() {
            if entry.is_dialable(now, demand)
                && (accepts_full || entry.occupancy == Occupancy::Vacant)
                && self.select_pool(address, entry) == Pool::Members
                && is_needed(address)
                && self.waste.allows_connection(now, Owner::Outbound(*address), is_starved)
            {
                let is_linked = inbound_ips.contains(&address.ip());
                ordered.push(((entry.occupancy, is_linked), entry, *address));
            }
        }
        ordered.sort_by(|left, right| {
            left.0.cmp(&right.0).then(left.1.closed_at.total_cmp(&right.1.closed_at))
        });
        // The promise of progress covers each item of the list, and no learned address.
        if is_starved {
            ordered.sort_by_cached_key(|(_, entry, _)| match &entry.origin {
                Origin::Listed(item) => item_counts.insert(item, ()).is_some().into(),
                _ if entry.is_named_archive() => 2,
                _ => 3,
            });
        }
        let is_paced = |entry: &Entry| !is_starved || entry.occupancy == Occupancy::Refused;
        ordered.into_iter().map(|(_, entry, address)| (address, is_paced(entry))).collect()
    }

    /// Records whether the outbound connection `id` has proved the fleet key. A learned address that
    /// has not is forgotten.
    pub(crate) fn record_membership(&mut self, now: Seconds, id: PeerId, is_member: bool) {
        let Some(&(address, _)) = self.outbound.get(&id) else { return };
        if !is_member && self.find_pool(&address) == Pool::Members {
            self.overlay.dial_tokens.deposit(1.0);
        }
        self.book.record_membership(now, address, is_member);
    }
}
