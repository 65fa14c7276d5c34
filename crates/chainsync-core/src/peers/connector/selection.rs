//! Selects the addresses that get a slot, and the connections that lose theirs.

use std::collections::BTreeMap;
use std::net::SocketAddr;

use super::overlay::{is_in_own_site, is_site_holder};
use super::{Connector, Pool, SyncPosition};
use crate::meter::Seconds;
use crate::peers::PeerTable;
use crate::peers::address_book::{Entry, Origin};
use crate::peers::slots::{Candidate, Demand, Group, GroupCounts, Rank, TRIAL_DURATION};
use crate::peers::subnet::identify_subnet;
use crate::peers::waste::Owner;
use crate::timeouts::{MAX_URGENT_BACKOFF, PROOF_DURATION};
use crate::wire::ProtocolKind;
use crate::{Config, DisconnectCause};

/// Connections to discovered addresses of one subnet.
const MAX_CONNECTIONS_PER_SUBNET: usize = 2;
/// Without a site map, a serving node takes a peer this near for one of its own site.
const MAX_SITE_ROUND_TRIP: Seconds = 0.01;

pub(super) const EVICTION_REASON: &str = "replaced by another peer";

impl Connector {
    /// Returns the dialable addresses of [`Pool::Others`], the preferred first. Every item of the list
    /// gets a connection before any gets a second one, so a name with many addresses displaces no other.
    pub(super) fn order_addresses(
        &mut self,
        now: Seconds,
        config: &Config,
        demand: Demand,
    ) -> Vec<(SocketAddr, ProtocolKind)> {
        let mut token_count =
            self.discovery.as_mut().map_or(0, |it| it.refill_dial_tokens(now, demand));
        let is_cut_off = self.discovery.as_ref().is_some_and(|it| it.is_cut_off(demand));
        let is_exempt =
            |entry: &Entry| self.discovery.as_ref().is_none_or(|it| it.is_exempt(entry));
        let is_dialable = |(_, entry): &(_, &Entry)| {
            let skips_backoff = is_cut_off && entry.is_redial_due(now - MAX_URGENT_BACKOFF);
            (skips_backoff || entry.is_dialable(now, demand))
                && (token_count > 0 || is_exempt(entry))
        };
        let is_allowed = |(address, _): &(&SocketAddr, _)| {
            self.waste.allows_connection(now, Owner::Outbound(**address), demand.is_starved())
        };
        let iter_entries = || {
            self.book.iter().filter(|(address, it)| self.select_pool(address, it) == Pool::Others)
        };
        let mut dialable: Vec<_> = iter_entries().filter(is_dialable).filter(is_allowed).collect();
        if dialable.is_empty() {
            return Vec::new();
        }
        dialable.sort_by(|left, right| left.1.closed_at.total_cmp(&right.1.closed_at));
        if let Some(discovery) = &self.discovery {
            let mut counts = [0; 2];
            let rank_entry = |(address, entry): (_, &Entry)| {
                let class = usize::from(entry.is_recovering() != discovery.prefers_lost_peers());
                counts[class] += 1;
                (address, (counts[class], class))
            };
            let ranks: BTreeMap<_, _> = dialable.iter().copied().map(rank_entry).collect();
            dialable.sort_by_cached_key(|(address, _)| ranks[address]);
        }
        let (mut groups, mut item_counts, mut subnet_counts) =
            (GroupCounts::default(), BTreeMap::new(), BTreeMap::new());
        let mut ordered = Vec::new();
        for (address, entry) in iter_entries().filter(|(_, it)| it.is_active()).chain(dialable) {
            let count = match &entry.origin {
                Origin::Listed(item) => item_counts.entry(item).or_insert(0),
                _ => subnet_counts.entry(identify_subnet(address.ip())).or_insert(0),
            };
            *count += 1;
            if entry.is_discovered() && !entry.is_active() {
                let cost = usize::from(!is_exempt(entry));
                if *count > MAX_CONNECTIONS_PER_SUBNET || token_count < cost {
                    continue;
                }
                token_count -= cost;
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

    /// Whether `entry` is a link to the chain's network that members must not displace, other than a
    /// listed source. They relay its blocks, but are no source of a signer and may accept no payment.
    fn is_upstream(&self, config: &Config, demand: Demand, entry: &Entry) -> bool {
        match config.signing_key.is_some() && self.discovery.is_some() {
            true => entry.is_discovered(),
            false => {
                entry.protocol == ProtocolKind::Chain
                    && demand == Demand::FreshTip
                    && !self.overlay.includes(entry)
            }
        }
    }

    /// Dials listed sources and upstream addresses beyond the slots, until each kind has its quota.
    /// Another address takes the slot of a closed one during its backoff, and at a fresh tip keeps it.
    pub(super) fn dial_reserved(
        &mut self,
        now: Seconds,
        config: &Config,
        demand: Demand,
        peers: &mut PeerTable,
    ) {
        let source_count = self.slots.count_source_slots(self.source_addresses.len());
        for (is_source, quota) in [(true, source_count), (false, self.slots.count_upstream_slots())]
        {
            let is_reserved = |this: &Self, address: &SocketAddr, entry: &Entry| {
                this.source_addresses.contains(address) == is_source
                    && (is_source || this.is_upstream(config, demand, entry))
            };
            let has_slot = |(address, _): &&(SocketAddr, _)| {
                self.book.get(address).is_some_and(|entry| is_reserved(self, address, entry))
            };
            let missing_count = (quota
                .saturating_sub(self.outbound.values().filter(has_slot).count()))
            .min(self.slots.max_connections().saturating_sub(self.outbound.len()));
            let is_due = |(address, entry): (_, &Entry)| {
                entry.is_dialable(now, demand) && is_reserved(self, address, entry)
            };
            if missing_count == 0 || !self.book.iter().any(is_due) {
                continue;
            }
            let mut addresses = self.order_addresses(now, config, demand);
            addresses.retain(|(address, _)| {
                self.book.get(address).is_some_and(|entry| is_reserved(self, address, entry))
            });
            for (address, protocol) in addresses.into_iter().take(missing_count) {
                self.dial(now, address, protocol, peers);
            }
        }
    }

    /// Dials untried addresses of [`Pool::Others`] in this site beyond the slots, until it has its quota.
    /// The slots may have been filled before the names of the peers and the sites were resolved.
    pub(super) fn dial_own_site(&mut self, now: Seconds, config: &Config, peers: &mut PeerTable) {
        let is_own_site = |address: &SocketAddr| {
            config.sites.is_own_site(address.ip()) && self.find_pool(address) == Pool::Others
        };
        let own_count = self.outbound.values().filter(|(it, _)| is_own_site(it)).count();
        let free_count = self.slots.count_trial_slots().saturating_sub(self.outbound.len());
        let missing_count = self.slots.count_own_site_slots().saturating_sub(own_count);
        if missing_count == 0 || config.sites.own_site().is_none() {
            return;
        }
        let mut untried: Vec<_> = (self.book.iter())
            .filter(|(address, it)| it.is_untried() && !it.is_active() && is_own_site(address))
            .map(|(address, it)| (it.closed_at, *address, it.protocol))
            .collect();
        untried.sort_by(|left, right| left.0.total_cmp(&right.0));
        for (_, address, protocol) in untried.into_iter().take(missing_count.min(free_count)) {
            self.dial(now, address, protocol, peers);
        }
    }

    /// Closes the connections of `pool` beyond `slot_count`. A starved node also makes room for
    /// `waiting_count` addresses. Returns how many it has closed.
    pub(super) fn evict_peers(
        &self,
        now: Seconds,
        config: &Config,
        position: SyncPosition,
        (pool, mut slot_count, waiting_count): (Pool, usize, usize),
        peers: &mut PeerTable,
    ) -> usize {
        let mut waiting_count = if position.demand.is_starved() { waiting_count } else { 0 };
        if self.iter_outbound(pool).count() + waiting_count <= slot_count {
            return 0;
        }
        let (mut candidates, mut evicted) = (Vec::new(), Vec::new());
        let mut source_count = self.slots.count_source_slots(self.source_addresses.len());
        for (id, ref address, dialed_at) in self.iter_outbound(pool) {
            let (Some(peer), Some(entry)) = (peers.get(&id), self.book.get(address)) else {
                if waiting_count > 0 && now - dialed_at > TRIAL_DURATION {
                    waiting_count -= 1;
                    evicted.push(id);
                }
                continue;
            };
            if source_count > 0 && self.source_addresses.contains(address) {
                (source_count, slot_count) = (source_count - 1, slot_count.saturating_sub(1));
                continue;
            }
            // Every new connection starts as a challenger. If those took slots, each search would
            // replace the peers that supply the node.
            if peer.is_challenging() {
                continue;
            }
            let (idle_time, has_sent) = (now - peer.useful_at(), peer.link().received_bytes > 0);
            let rank = Rank {
                is_reserved: peer.is_first_relay
                    || (entry.is_named_archive() && is_site_holder(config, position, peer)),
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
            let is_upstream = self.is_upstream(config, position.demand, entry)
                && (entry.is_discovered() || self.slots.count_upstream_slots() > 0);
            let supplies = [is_upstream, peer.relays_heartbeats(now)];
            candidates.push(Candidate { id, group, supplies, rank, bytes_per_second, age });
        }
        let slots = if pool == Pool::Members { &self.overlay.slots } else { &self.slots };
        evicted.extend(slots.select_evicted_peers(candidates, slot_count, waiting_count));
        for &id in &evicted {
            peers.close(id, DisconnectCause::Closed(EVICTION_REASON.into()));
        }
        evicted.len()
    }

    fn find_group(&self, config: &Config, address: &SocketAddr, entry: &Entry) -> Group {
        if self.select_pool(address, entry) == Pool::Members {
            let is_own_site = is_in_own_site(config, address.ip());
            return Group { is_own_site, is_source: false, protocol: ProtocolKind::Native };
        }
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
}
