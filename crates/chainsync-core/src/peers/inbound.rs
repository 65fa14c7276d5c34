//! Admission of inbound connections, and eviction when every inbound slot is taken.

use std::collections::{BTreeMap, BTreeSet};
use std::net::{IpAddr, SocketAddr};

use super::subnet::{identify_host, is_localhost};
use crate::PeerId;
use crate::meter::Seconds;
use crate::timeouts::{HANDSHAKE_DURATION, MAX_URGENT_BACKOFF};

/// Shorter than an outbound ban, because hosts behind one NAT share an address.
const BAN_DURATION: Seconds = 120.0;
const MAX_BAN_COUNT: usize = 4096;
const MAX_COUNT_PER_HOST: usize = 8;
/// Handshakes that only a member may complete: of one host, and of all hosts.
const MAX_SPARE_COUNT_PER_HOST: usize = 2;
const MAX_SPARE_COUNT: usize = 8;
/// Least time between two warnings about that limit.
const WARNING_INTERVAL: Seconds = 60.0;
/// An inbound peer that has delivered nothing for this long yields its slot to a new connection.
/// Requests and claims do not count, because they cost a hostile peer nothing. Too low interrupts
/// honest clients of a full server often; too high excludes the others for as long.
const EVICTION_AGE: Seconds = 20.0;
/// A node leaves the queue for idle slots after this long without a dial. A node that needs blocks
/// dials more often.
const QUEUE_TIMEOUT: Seconds = MAX_URGENT_BACKOFF + HANDSHAKE_DURATION;
const MAX_QUEUE_LENGTH: usize = 4096;
/// Slots of the sidecar listener for connections from the address of the full node.
pub const SIDECAR_SLOT_COUNT: usize = 8;

/// When each ban ends, by host and by the node id of a member. One without an id spares members.
pub(super) type HostBans = BTreeMap<(IpAddr, Option<u64>), Seconds>;

/// The decision on a new connection.
#[derive(Debug, PartialEq, Eq)]
pub(super) enum Admission {
    Refused,
    /// A member gets no slot, but the addresses of others.
    Referred,
    Admitted {
        evicted: Option<PeerId>,
    },
}

/// A node that was evicted, or refused for lack of a slot.
#[derive(Debug)]
struct QueuedNode {
    host: IpAddr,
    /// Unknown for a member, and before a handshake.
    node_id: Option<u64>,
    expires_at: Seconds,
}

fn count_nodes(queue: &[QueuedNode], host: IpAddr) -> usize {
    queue.iter().filter(|it| it.host == host).count()
}

#[derive(Debug)]
pub(super) struct InboundSlots {
    slot_count: usize,
    /// Whether a connection that finds no slot gets a spare handshake, since it may be a member's.
    has_referrals: bool,
    connections: BTreeMap<PeerId, SocketAddr>,
    /// Those of `connections` that the sidecar listener accepted.
    sidecar_ids: BTreeSet<PeerId>,
    /// Those that proved the fleet key.
    member_ids: BTreeSet<PeerId>,
    /// The unproven node ids of the other peers that have a slot.
    node_ids: BTreeMap<PeerId, u64>,
    handshake_ids: BTreeSet<PeerId>,
    /// The handshakes of a host that is full, shared, banned or penalized. They have no slot, and so evict nobody.
    spare_ids: BTreeSet<PeerId>,
    warn_at: Seconds,
    bans: HostBans,
    /// Longest wait first.
    queue: Vec<QueuedNode>,
}

impl InboundSlots {
    pub(super) fn new(slot_count: usize) -> Self {
        Self {
            slot_count,
            has_referrals: false,
            connections: BTreeMap::new(),
            sidecar_ids: BTreeSet::new(),
            member_ids: BTreeSet::new(),
            node_ids: BTreeMap::new(),
            handshake_ids: BTreeSet::new(),
            spare_ids: BTreeSet::new(),
            warn_at: 0.0,
            bans: BTreeMap::new(),
            queue: Vec::new(),
        }
    }

    pub(super) fn with_referrals(self, has_referrals: bool) -> Self {
        Self { has_referrals, ..self }
    }

    pub(super) fn take_bans(&mut self) -> HostBans {
        std::mem::take(&mut self.bans)
    }

    /// Adds `bans`, whose times are behind by `offset`.
    pub(super) fn restore_bans(&mut self, bans: HostBans, offset: Seconds) {
        self.bans.extend(bans.into_iter().map(|(host, ends_at)| (host, ends_at + offset)));
    }

    pub(super) fn connections(&self) -> &BTreeMap<PeerId, SocketAddr> {
        &self.connections
    }

    /// Registers a connection, unless even a member would be refused. `has_penalty` refuses all others.
    pub(super) fn admit(
        &mut self,
        now: Seconds,
        id: PeerId,
        address: SocketAddr,
        has_penalty: bool,
        get_idle_time: impl Fn(PeerId) -> Seconds,
    ) -> Admission {
        self.bans.retain(|_, until| *until > now);
        self.queue.retain(|it| now < it.expires_at);
        let (ip, host) = (address.ip(), identify_host(address.ip()));
        let admission = if has_penalty || self.is_host_full(ip) {
            self.admit_spare(id, host)
        } else if self.needs_node_id(host)
            && !self.has_referrals
            && self.find_slot(host, &[], |id| get_idle_time(id) + MAX_URGENT_BACKOFF)
                == Admission::Refused
        {
            // A handshake would make the dialer hold its commits for this node's claim. It may be any
            // queued node of its host. A new one joins the queue in the last backoff before a turn ends.
            let entries = self.queue.iter_mut().filter(|it| it.host == host);
            entries.for_each(|it| it.expires_at = now + QUEUE_TIMEOUT);
            Admission::Refused
        } else if self.needs_node_id(host) && self.admit_spare(id, host) != Admission::Refused {
            Admission::Admitted { evicted: None }
        } else {
            match self.request_slot(now, (host, None), get_idle_time) {
                Admission::Refused if self.has_referrals => self.admit_spare(id, host),
                admission => admission,
            }
        };
        if admission != Admission::Refused {
            self.connections.insert(id, address);
            self.handshake_ids.insert(id);
        }
        admission
    }

    /// Whether the member `member_id` at the host of `ip` is banned, or with `None` its other peers.
    pub(super) fn has_ban(&self, now: Seconds, ip: IpAddr, member_id: Option<u64>) -> bool {
        let ends_at = self.bans.get(&(identify_host(ip), member_id));
        !is_localhost(ip) && ends_at.is_some_and(|ends_at| now < *ends_at)
    }

    fn has_free_slot(&self) -> bool {
        self.connections.len() - self.sidecar_ids.len() - self.spare_ids.len() < self.slot_count
    }

    /// Whether several nodes may wait at `host`, which only their handshakes tell apart.
    fn needs_node_id(&self, host: IpAddr) -> bool {
        let is_connected = |id| identify_host(self.connections[id].ip()) == host;
        !self.has_free_slot()
            && (self.node_ids.keys().any(is_connected) || count_nodes(&self.queue, host) > 1)
    }

    fn admit_spare(&mut self, id: PeerId, host: IpAddr) -> Admission {
        let count_ids = |ids: &BTreeSet<PeerId>| {
            ids.iter().filter(|id| identify_host(self.connections[id].ip()) == host).count()
        };
        if self.spare_ids.len() >= MAX_SPARE_COUNT
            || count_ids(&self.spare_ids) >= MAX_SPARE_COUNT_PER_HOST
            || count_ids(&self.handshake_ids) >= MAX_COUNT_PER_HOST
        {
            return Admission::Refused;
        }
        self.spare_ids.insert(id);
        Admission::Admitted { evicted: None }
    }

    /// Counts the slots of each host, with one more for `host`. Members count for none.
    fn count_host_slots(&self, host: IpAddr) -> BTreeMap<IpAddr, usize> {
        let mut host_counts = BTreeMap::from([(host, 1)]);
        for (id, other) in &self.connections {
            if !self.member_ids.contains(id) && !self.spare_ids.contains(id) {
                *host_counts.entry(identify_host(other.ip())).or_insert(0) += 1;
            }
        }
        host_counts
    }

    fn is_host_full(&self, ip: IpAddr) -> bool {
        let host = identify_host(ip);
        !is_localhost(ip) && self.count_host_slots(host)[&host] > MAX_COUNT_PER_HOST
    }

    /// A queued node leaves one idle slot for each node before it, or evicted peers, which redial
    /// first, would take them all. A node that dials too rarely to stay queued may take any.
    fn request_slot(
        &mut self,
        now: Seconds,
        (host, node_id): (IpAddr, Option<u64>),
        get_idle_time: impl Fn(PeerId) -> Seconds,
    ) -> Admission {
        let index = self.find_queue_index(host, node_id);
        let admission = self.find_slot(host, &self.queue[..index.unwrap_or(0)], get_idle_time);
        match admission {
            Admission::Refused | Admission::Referred => self.enqueue_node(now, host, node_id),
            Admission::Admitted { evicted } => {
                if let Some(index) = index {
                    self.queue.remove(index);
                }
                if let Some(id) = evicted {
                    let host = identify_host(self.connections[&id].ip());
                    self.enqueue_node(now, host, self.node_ids.get(&id).copied());
                }
            }
        }
        admission
    }

    /// An unknown node id matches every node of its host.
    fn find_queue_index(&self, host: IpAddr, node_id: Option<u64>) -> Option<usize> {
        self.queue.iter().position(|it| {
            it.host == host && it.node_id.zip(node_id).is_none_or(|(left, right)| left == right)
        })
    }

    /// Node ids cost nothing, so one host cannot fill the queue.
    fn enqueue_node(&mut self, now: Seconds, host: IpAddr, node_id: Option<u64>) {
        let expires_at = now + QUEUE_TIMEOUT;
        let max_count = self.slot_count.max(MAX_COUNT_PER_HOST);
        if let Some(index) = self.find_queue_index(host, node_id) {
            let entry = &mut self.queue[index];
            (entry.node_id, entry.expires_at) = (entry.node_id.or(node_id), expires_at);
        } else if self.queue.len() < MAX_QUEUE_LENGTH && count_nodes(&self.queue, host) < max_count
        {
            self.queue.push(QueuedNode { host, node_id, expires_at });
        }
    }

    /// If no slot is free, `host` replaces an idle peer, or one of a host with more connections:
    /// first by the connection count of the host, then by idle time. So a few hosts cannot keep the
    /// slots by reconnecting, and members are replaced last. One idle peer is left for each of
    /// `earlier_nodes`, and those of `host` count as its connections.
    fn find_slot(
        &self,
        host: IpAddr,
        earlier_nodes: &[QueuedNode],
        get_idle_time: impl Fn(PeerId) -> Seconds,
    ) -> Admission {
        if self.has_free_slot() {
            return Admission::Admitted { evicted: None };
        }
        let host_counts = self.count_host_slots(host);
        let has_slot = |id| !self.sidecar_ids.contains(id) && !self.spare_ids.contains(id);
        let candidates =
            self.connections.iter().filter(|(id, _)| has_slot(*id)).map(|(id, other)| {
                let count = host_counts.get(&identify_host(other.ip()));
                (
                    *id,
                    count.filter(|_| !self.member_ids.contains(id)).map_or(0, |it| *it),
                    get_idle_time(*id),
                )
            });
        let idle_count = candidates.clone().filter(|(.., idle)| *idle > EVICTION_AGE).count();
        // A node that needs the slot takes it within `QUEUE_TIMEOUT`. Liars could renew their entries in turn.
        let min_idle_time =
            EVICTION_AGE + if idle_count > earlier_nodes.len() { 0.0 } else { QUEUE_TIMEOUT };
        let own_count = host_counts[&host] + count_nodes(earlier_nodes, host);
        let worst = candidates
            .filter(|(_, count, idle)| *count > own_count || *idle > min_idle_time)
            .max_by(|left, right| left.1.cmp(&right.1).then(left.2.total_cmp(&right.2)));
        worst.map_or(Admission::Refused, |(id, ..)| Admission::Admitted { evicted: Some(id) })
    }

    /// Registers a connection of the sidecar listener, which no ban or eviction affects.
    pub(super) fn admit_sidecar(&mut self, id: PeerId, address: SocketAddr) -> Admission {
        if self.sidecar_ids.len() >= SIDECAR_SLOT_COUNT {
            return Admission::Refused;
        }
        self.sidecar_ids.insert(id);
        self.connections.insert(id, address);
        Admission::Admitted { evicted: None }
    }

    /// Records the end of the handshake of `id`, whose Hello had `node_id`.
    pub(super) fn finish_handshake(
        &mut self,
        now: Seconds,
        id: PeerId,
        (node_id, is_member): (u64, bool),
        has_penalty: bool,
        get_idle_time: impl Fn(PeerId) -> Seconds,
    ) -> Admission {
        let mut admission = Admission::Admitted { evicted: None };
        if !self.handshake_ids.remove(&id) {
            return if self.spare_ids.contains(&id) { Admission::Refused } else { admission };
        }
        let ip = self.connections[&id].ip();
        if is_member {
            if self.has_ban(now, ip, Some(node_id)) {
                return Admission::Refused;
            }
            self.member_ids.insert(id);
        }
        if self.spare_ids.contains(&id) {
            admission =
                self.promote_spare(now, id, (node_id, is_member), has_penalty, get_idle_time);
        }
        if !is_member && admission != Admission::Refused {
            self.node_ids.insert(id, node_id);
        }
        admission
    }

    /// Requests a slot for the spare handshake `id`. At a full or penalized host, only a member gets one.
    fn promote_spare(
        &mut self,
        now: Seconds,
        id: PeerId,
        (node_id, is_member): (u64, bool),
        has_penalty: bool,
        get_idle_time: impl Fn(PeerId) -> Seconds,
    ) -> Admission {
        let ip = self.connections[&id].ip();
        if !is_member && has_penalty {
            return Admission::Refused;
        }
        if !is_member && self.is_host_full(ip) {
            if now >= self.warn_at {
                self.warn_at = now + WARNING_INTERVAL;
                tracing::warn!(
                    "refused a peer at {ip}, which has {MAX_COUNT_PER_HOST} connections without \
                     the fleet key; more nodes behind one address need a common fleet_key_file"
                );
            }
            return Admission::Refused;
        }
        let node_id = (!is_member).then_some(node_id);
        let admission = self.request_slot(now, (identify_host(ip), node_id), get_idle_time);
        if is_member && admission == Admission::Refused {
            return Admission::Referred;
        }
        self.spare_ids.remove(&id);
        admission
    }

    pub(super) fn remove(&mut self, id: PeerId) {
        self.spare_ids.remove(&id);
        self.handshake_ids.remove(&id);
        self.connections.remove(&id);
        self.sidecar_ids.remove(&id);
        self.member_ids.remove(&id);
        self.node_ids.remove(&id);
    }

    pub(super) fn ban_host(&mut self, now: Seconds, address: SocketAddr, member_id: Option<u64>) {
        if self.bans.len() < MAX_BAN_COUNT {
            self.bans.insert((identify_host(address.ip()), member_id), now + BAN_DURATION);
        }
    }
}

#[cfg(test)]
mod tests {
    use std::net::Ipv6Addr;

    use super::*;

    #[test]
    fn host_limit_applies_to_an_ipv6_prefix() {
        let mut slots = InboundSlots::new(100);
        let mut admit = |subnet: u16, host: u16| {
            let ip = Ipv6Addr::new(0x2001, 0xdb8, 0, subnet, 0, 0, 0, host);
            slots.admit(0.0, PeerId(host.into()), (ip, 9333).into(), false, |_| 0.0)
                != Admission::Refused
        };
        assert_eq!((1..=20).filter(|host| admit(1, *host)).count(), MAX_COUNT_PER_HOST);
        assert!(admit(2, 21));
    }

    /// Like [`connect_with_node_id`], for a connection whose node id is `id`.
    fn connect_node(
        slots: &mut InboundSlots,
        now: Seconds,
        id: PeerId,
        address: SocketAddr,
        get_idle_time: impl Fn(PeerId) -> Seconds + Copy,
    ) -> Admission {
        connect_with_node_id(slots, now, (id, id.0), address, get_idle_time)
    }

    /// Accepts and greets a connection, and removes the peer that is evicted or refused.
    fn connect_with_node_id(
        slots: &mut InboundSlots,
        now: Seconds,
        (id, node_id): (PeerId, u64),
        address: SocketAddr,
        get_idle_time: impl Fn(PeerId) -> Seconds + Copy,
    ) -> Admission {
        let first = slots.admit(now, id, address, false, get_idle_time);
        let second = slots.finish_handshake(now, id, (node_id, false), false, get_idle_time);
        let admission =
            if first == (Admission::Admitted { evicted: None }) { second } else { first };
        match admission {
            Admission::Admitted { evicted } => evicted.into_iter().for_each(|it| slots.remove(it)),
            Admission::Refused | Admission::Referred => slots.remove(id),
        }
        admission
    }

    /// Returns the longest time without a slot of any of `follower_count` followers, in 150 s.
    /// A connection counts once it has lasted `min_step_count` steps of 0.1 s.
    ///
    /// An evicted follower redials after 0.1 s, and a refused one doubles its backoff up to 2 s, with jitter.
    /// The first `full_node_count` redial after 5.5 s instead, with a new node id for each connection.
    fn measure_longest_gap(
        slot_count: usize,
        (follower_count, full_node_count): (usize, usize),
        min_step_count: u32,
        get_ip: fn(usize) -> [u8; 4],
    ) -> Seconds {
        const STEPS_PER_SECOND: u32 = 10;
        const FULL_NODE_REDIAL_STEPS: u32 = 55;
        let mut slots = InboundSlots::new(slot_count);
        let [mut dial_steps, mut admitted_steps, mut connected_steps] =
            [0; 3].map(|step| vec![step; follower_count]);
        let (mut backoffs, mut longest_gap) = (vec![1; follower_count], 0.0);
        let to_seconds = |steps: u32| f64::from(steps) / f64::from(STEPS_PER_SECOND);
        for step in 0..150 * STEPS_PER_SECOND {
            for index in 0..follower_count {
                let (id, is_full_node) = (PeerId(index as u64), index < full_node_count);
                if slots.connections().contains_key(&id) {
                    if step - admitted_steps[index] >= min_step_count {
                        connected_steps[index] = step;
                    }
                } else if step >= dial_steps[index] {
                    let (now, address) =
                        (to_seconds(step), SocketAddr::from((get_ip(index), 9333)));
                    let node_id = id.0 + if is_full_node { u64::from(step) << 32 } else { 0 };
                    let get_idle_time =
                        |id: PeerId| to_seconds(step - admitted_steps[id.0 as usize]);
                    match connect_with_node_id(
                        &mut slots,
                        now,
                        (id, node_id),
                        address,
                        get_idle_time,
                    ) {
                        Admission::Refused | Admission::Referred if is_full_node => {
                            dial_steps[index] = step + FULL_NODE_REDIAL_STEPS;
                        }
                        Admission::Refused | Admission::Referred => {
                            backoffs[index] = (2 * backoffs[index]).min(2 * STEPS_PER_SECOND);
                            let jitter = step.wrapping_mul(0x9e37_79b9).rotate_left(index as u32);
                            dial_steps[index] =
                                step + backoffs[index] - jitter % (backoffs[index] / 2 + 1);
                        }
                        Admission::Admitted { evicted } => {
                            (admitted_steps[index], backoffs[index]) = (step, 1);
                            if let Some(evicted) = evicted.map(|it| it.0 as usize) {
                                dial_steps[evicted] = step
                                    + if evicted < full_node_count {
                                        FULL_NODE_REDIAL_STEPS
                                    } else {
                                        1
                                    };
                            }
                        }
                    }
                }
                longest_gap = to_seconds(step - connected_steps[index]).max(longest_gap);
            }
        }
        longest_gap
    }

    fn assert_slot_within_30_seconds(get_ip: fn(usize) -> [u8; 4]) {
        let gap = measure_longest_gap(10, (14, 0), 0, get_ip);
        assert!(gap < 30.0, "bug 485: a follower has no slot for {gap} s");
    }

    #[test]
    #[should_panic(expected = "bug 8402")]
    fn full_nodes_behind_one_address_each_get_a_slot_within_30_seconds() {
        let control_gap = measure_longest_gap(4, (8, 4), 0, |index| [192, 0, 2, index as u8]);
        assert!(control_gap < 30.0, "{control_gap} s with an address each");
        let gap = measure_longest_gap(4, (8, 4), 0, |index| [192, 0, 2, index.max(3) as u8]);
        assert!(gap < 30.0, "bug 8402: a client has no slot for {gap} s");
    }

    /// A connection that is evicted within a second may bring no block.
    #[test]
    #[should_panic(expected = "bug 8403")]
    fn followers_behind_one_address_get_a_slot_within_30_seconds_beside_other_hosts() {
        let control_gap = measure_longest_gap(4, (8, 0), 10, |_| [192, 0, 2, 1]);
        assert!(control_gap < 30.0, "{control_gap} s with all behind one address");
        let gap = measure_longest_gap(4, (8, 0), 10, |index| [192, 0, 2, index.max(5) as u8]);
        assert!(gap < 30.0, "bug 8403: a follower has no slot for {gap} s");
    }

    #[test]
    fn followers_beyond_the_slot_count_each_get_a_slot_within_30_seconds() {
        assert_slot_within_30_seconds(|index| [192, 0, 2, index as u8]);
    }

    #[test]
    fn followers_behind_one_address_each_get_a_slot_within_30_seconds() {
        assert_slot_within_30_seconds(|_| [127, 0, 0, 1]);
    }

    #[test]
    fn followers_behind_a_few_addresses_each_get_a_slot_within_30_seconds() {
        assert_slot_within_30_seconds(|index| [192, 0, 2, index as u8 % 2]);
        assert_slot_within_30_seconds(|index| [192, 0, 2, index as u8 % 3]);
        assert_slot_within_30_seconds(|index| [192, 0, 2, index as u8 % 7]);
    }

    #[test]
    fn invented_node_ids_get_few_entries_and_reserve_an_idle_slot_for_one_timeout() {
        let mut slots = InboundSlots::new(1);
        let mut is_admitted = |now: Seconds, id, host: u8| {
            let address = SocketAddr::from(([192, 0, 2, host], 9333));
            let admission = connect_node(&mut slots, now, PeerId(id), address, |_| now);
            assert!(slots.queue.len() <= MAX_COUNT_PER_HOST + 1);
            admission != Admission::Refused
        };
        assert!(is_admitted(0.0, 0, 1) && (1..100).all(|id| !is_admitted(19.0, id, 1)));
        assert!(!is_admitted(20.0, 100, 2));
        // The liar renews every entry but the first, which would get the slot.
        assert!((2..=8).all(|id| !is_admitted(24.0, id, 1)) && !is_admitted(24.0, 100, 2));
        assert!(is_admitted(EVICTION_AGE + QUEUE_TIMEOUT + 0.1, 100, 2));
    }

    #[test]
    fn stalled_handshakes_keep_no_node_of_their_host_from_an_idle_slot() {
        let (mut slots, address) = (InboundSlots::new(1), SocketAddr::from(([192, 0, 2, 1], 9333)));
        connect_node(&mut slots, 0.0, PeerId(0), address, |_| 0.0);
        (1..100).for_each(|id| _ = slots.admit(19.0, PeerId(id), address, false, |_| 19.0));
        let admission = connect_node(&mut slots, 21.0, PeerId(100), address, |_| 21.0);
        assert_eq!(admission, Admission::Admitted { evicted: Some(PeerId(0)) });
    }

    #[test]
    fn queued_host_reserves_an_idle_slot_only_against_later_queued_hosts_until_its_timeout() {
        for (now, host, expected) in [(21.0, 2, false), (21.0, 3, true), (25.0, 2, true)] {
            let mut slots = InboundSlots::new(1);
            let mut is_admitted = |now: Seconds, host: u8| {
                let address = SocketAddr::from(([192, 0, 2, host], 9333));
                slots.admit(now, PeerId(host.into()), address, false, |_| now) != Admission::Refused
            };
            assert!(is_admitted(0.0, 0) && !is_admitted(19.0, 1) && !is_admitted(20.0, 2));
            assert_eq!(is_admitted(now, host), expected, "host {host} at {now} s");
        }
    }

    #[test]
    fn members_behind_one_address_exceed_the_host_limit_and_are_evicted_last() {
        let mut slots = InboundSlots::new(13);
        let address = SocketAddr::from(([192, 0, 2, 1], 9333));
        for id in (0..13).map(PeerId) {
            let admission = slots.admit(0.0, id, address, false, |_| 0.0);
            assert_eq!(admission, Admission::Admitted { evicted: None });
            if id != PeerId(5) {
                slots.finish_handshake(0.0, id, (id.0, true), false, |_| 0.0);
            }
        }
        let admission = slots.admit(0.0, PeerId(13), address, false, |id| 100.0 + id.0 as f64);
        assert_eq!(admission, Admission::Admitted { evicted: Some(PeerId(5)) });
    }
}
