//! Passes transactions from a sidecar's full node to the chain's network, if necessary through
//! other members. See `journal/transactions.md`.
//!
//! A node holds a transaction only while its peers fetch it. The full node's mempool is the
//! durable copy, from which the sidecar announces it again until it is mined.

#[cfg(all(test, feature = "presets"))]
pub(crate) mod tests;

use std::collections::{BTreeMap, BTreeSet, HashMap, VecDeque};
use std::hash::{BuildHasher, RandomState};
use std::sync::Arc;
use std::time::Duration;

use chainsync_core::connection::{Command, SharedTransaction};
use chainsync_core::wire::{
    Capabilities, Features, MAX_ANNOUNCED_TRANSACTION_COUNT, MAX_TRANSACTION_PART_LENGTH, Message,
    TransactionId, TransactionMessage,
};
use chainsync_core::{Budget, Chain, Memory, MemoryClass, PeerId, Reservation, TokenBucket};

/// How long a transaction of the full node is held. A Bitcoin peer requests it after about 4 s.
const OWN_HOLD_TIME: Duration = Duration::from_secs(30);
/// Shorter, so that the room of a member's transactions is free before that member has more.
const MEMBER_HOLD_TIME: Duration = Duration::from_secs(20);
/// Most memory for the transactions of the full node, and of one member. All members together get
/// twice as much.
const MAX_SOURCE_BYTES: usize = 4 << 20;
/// The least charge for a transaction. It covers the bookkeeping, and keeps the announcements of
/// all held transactions within a connection's backlog.
const MIN_ENTRY_BYTES: usize = 4096;
const MAX_HOLDER_COUNT: usize = 128;
/// The last of them are for peers that are nearer to the network. Other members request sooner.
const NEARER_HOLDER_COUNT: usize = 32;
/// The cost of a message besides its content.
pub(crate) const MESSAGE_BYTES: usize = 40;
/// A longer route counts as none, which ends the routes that lead in a circle.
const MAX_HOP_COUNT: u8 = 8;
/// A member's transaction is not validated here, and a full node disconnects the sender of an
/// invalid one. So only this many Bitcoin peers get them at a time, and one joins in each interval.
const MAX_EXIT_COUNT: usize = 4;
const EXIT_INTERVAL: Duration = Duration::from_secs(5);
/// A full node ignores the announcement of an id until the copy that it has requested arrives.
const NEXT_COPY_DELAY: Duration = Duration::from_secs(1);

/// The BLAKE3 hash of all bytes of a transaction. Its id omits the witness, so anyone can make an
/// invalid copy with the same id.
type ContentHash = [u8; 32];

#[derive(Debug)]
struct Entry {
    id: TransactionId,
    transaction: SharedTransaction,
    /// The member that sent it; `None` for the full node.
    sender: Option<PeerId>,
    arrived_at: Duration,
    /// The peers that have sent or requested it.
    holders: Vec<PeerId>,
    /// The requests for `id` that it has answered.
    request_count: usize,
}

impl Entry {
    fn is_expired(&self, now: Duration) -> bool {
        now >= self.arrived_at
            + if self.sender.is_some() { MEMBER_HOLD_TIME } else { OWN_HOLD_TIME }
    }

    /// Returns whether a transfer from or to `peer` is its first, and there is room to record that.
    fn add_holder(&mut self, peer: PeerId, max_count: usize) -> bool {
        let is_new = !self.holders.contains(&peer) && self.holders.len() < max_count;
        self.holders.extend(is_new.then_some(peer));
        is_new
    }
}

#[derive(Debug)]
enum Role {
    /// A node of the chain's network that this node has dialed.
    ChainPeer,
    Member {
        /// Caps what it sends.
        share: Budget,
        /// The transaction that is arriving. Its reservation is `None` once the share has run out.
        partial: (Vec<u8>, Option<Reservation>),
    },
}

#[derive(Debug)]
struct Neighbor {
    role: Role,
    route: Route,
    /// The first entry that has not been considered for an announcement to it.
    next_sequence: u64,
    /// When to announce each id again of which it has requested only some copies.
    repeats: BTreeMap<TransactionId, Duration>,
    /// The transactions that it was asked for and has not sent.
    awaited_count: usize,
}

/// See [`TransactionMessage::Route`].
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
struct Route {
    hop_count: Option<u8>,
    min_fee_rate: u64,
}

impl Route {
    fn build_command(self) -> Command {
        let Self { hop_count, min_fee_rate } = self;
        build_command(TransactionMessage::Route { hop_count, min_fee_rate })
    }
}

/// The transactions in transit, and the peers that pass them on. Does no I/O.
#[derive(Debug)]
pub(crate) struct TransactionRelay {
    chain: Arc<dyn Chain>,
    own_share: Budget,
    /// The time and the bytes of each repeated announcement in `own_share`.
    repeat_charges: Vec<(Duration, usize)>,
    member_share: Budget,
    /// Bytes that are no waste although they are discarded. An announcement has no length, so a
    /// requested transaction may not fit.
    discard_allowance: TokenBucket,
    headroom: usize,
    neighbors: BTreeMap<PeerId, Neighbor>,
    /// The routes that suspended peers have stated. They have none in `neighbors`.
    suspended_routes: BTreeMap<PeerId, Route>,
    entries: HashMap<ContentHash, Entry>,
    /// The keys of `entries` by their id.
    copies: BTreeSet<(TransactionId, ContentHash)>,
    /// The keys of `entries` in their order of arrival, so that a parent precedes its child.
    sequences: BTreeMap<u64, ContentHash>,
    next_sequence: u64,
    /// The last route that members were told.
    route: Route,
    /// The Bitcoin peers that get the transactions of members, oldest first.
    exits: VecDeque<PeerId>,
    /// The other Bitcoin peers, in the order in which they become exits.
    exit_candidates: VecDeque<PeerId>,
    next_exit_at: Duration,
    commands: VecDeque<(PeerId, Command)>,
    sent_count: u64,
}

fn build_command(message: TransactionMessage) -> Command {
    Command::Send(Message::Transaction(message))
}

impl TransactionRelay {
    pub(crate) fn new(chain: Arc<dyn Chain>, memory: &Memory) -> Self {
        let source_bytes = MAX_SOURCE_BYTES.min(memory.budget().limit() / 16);
        let member_bytes = 2.0 * source_bytes as f64;
        Self {
            chain,
            own_share: memory.budget().create_share(source_bytes),
            repeat_charges: Vec::new(),
            member_share: memory.budget().create_share(2 * source_bytes),
            discard_allowance: TokenBucket::new(
                member_bytes / MEMBER_HOLD_TIME.as_secs_f64(),
                member_bytes,
            ),
            headroom: memory.get_headroom(MemoryClass::Auxiliary),
            neighbors: BTreeMap::new(),
            suspended_routes: BTreeMap::new(),
            entries: HashMap::new(),
            copies: BTreeSet::new(),
            sequences: BTreeMap::new(),
            next_sequence: 0,
            route: Route::default(),
            exits: VecDeque::new(),
            exit_candidates: VecDeque::new(),
            next_exit_at: Duration::ZERO,
            commands: VecDeque::new(),
            sent_count: 0,
        }
    }

    /// Records a handshake. A stranger that dials in on either protocol takes no part.
    pub(crate) fn add_peer(&mut self, id: PeerId, capabilities: Capabilities, is_outbound: bool) {
        let (role, hop_count) = if !capabilities.features.contains(Features::TRANSACTIONS) {
            return;
        } else if capabilities.is_member() {
            self.commands.extend(self.route.hop_count.map(|_| (id, self.route.build_command())));
            let share = self.member_share.create_share(self.own_share.limit());
            let partial = (Vec::new(), share.try_reserve(0, 0));
            (Role::Member { share, partial }, None)
        } else if is_outbound && !capabilities.answers_every_request {
            // A peer must not choose its turn by the time at which it connects.
            let index = RandomState::new().hash_one(id) as usize % (self.exit_candidates.len() + 1);
            self.exit_candidates.insert(index, id);
            (Role::ChainPeer, Some(0))
        } else {
            return;
        };
        let (route, repeats) = (Route { hop_count, min_fee_rate: 0 }, BTreeMap::new());
        self.neighbors
            .insert(id, Neighbor { role, route, next_sequence: 0, repeats, awaited_count: 0 });
    }

    /// A suspended peer gets no transactions and is no route, because it may lead back to this node.
    pub(crate) fn set_suspended(&mut self, id: PeerId, is_suspended: bool) {
        let Some(Neighbor { route, .. }) = self.neighbors.get_mut(&id) else { return };
        if is_suspended {
            self.suspended_routes.entry(id).or_insert(std::mem::take(route));
        } else if let Some(stated_route) = self.suspended_routes.remove(&id) {
            *route = stated_route;
        }
    }

    pub(crate) fn remove_peer(&mut self, id: PeerId) {
        self.suspended_routes.remove(&id);
        self.neighbors.remove(&id);
        self.exits.retain(|peer| *peer != id);
        self.exit_candidates.retain(|peer| *peer != id);
    }

    /// Forgets every connection, at the end of a session.
    pub(crate) fn remove_all_peers(&mut self) {
        self.neighbors.clear();
        self.suspended_routes.clear();
        self.exits.clear();
        self.exit_candidates.clear();
        self.commands.clear();
        self.entries.values_mut().for_each(|entry| entry.holders.clear());
    }

    /// Returns the bytes that `message` has wasted, which the connection has not counted.
    pub(crate) fn handle_message(
        &mut self,
        now: Duration,
        id: PeerId,
        message: TransactionMessage,
    ) -> usize {
        let neighbor = self.neighbors.get_mut(&id);
        match (message, neighbor) {
            (TransactionMessage::Route { hop_count, min_fee_rate }, Some(neighbor)) => {
                let hop_count = hop_count.filter(|count| *count < MAX_HOP_COUNT);
                *self.suspended_routes.get_mut(&id).unwrap_or(&mut neighbor.route) =
                    Route { hop_count, min_fee_rate };
            }
            (TransactionMessage::Request(name), Some(Neighbor { role, route, .. })) => {
                let is_nearer = matches!(role, Role::ChainPeer)
                    || route
                        .hop_count
                        .is_some_and(|count| Some(count.max(1)) < self.route.hop_count);
                let max_count = MAX_HOLDER_COUNT - if is_nearer { 0 } else { NEARER_HOLDER_COUNT };
                let hash = self.select_copy(now, id, name).unwrap_or(name);
                if let Some(entry) = self.entries.get_mut(&hash)
                    && entry.add_holder(id, max_count)
                {
                    self.sent_count += u64::from(entry.sender.is_none());
                    let command = Command::SendTransaction(entry.transaction.clone());
                    self.commands.push_back((id, command));
                    return 0;
                }
            }
            (TransactionMessage::Announce(ids), neighbor) => {
                let max_count = match neighbor {
                    Some(Neighbor { role: Role::Member { share, .. }, .. }) => {
                        share.available().min(self.member_share.available()) / MIN_ENTRY_BYTES
                    }
                    _ => 0,
                };
                // Release 0.3.0 announces ids instead of content hashes.
                let unknown = ids.iter().filter(|name| {
                    !self.entries.contains_key(*name)
                        && iter_copies(&self.copies, **name).next().is_none()
                });
                let requests = unknown.take(max_count).copied().map(TransactionMessage::Request);
                let previous_count = self.commands.len();
                self.commands.extend(requests.map(|request| (id, build_command(request))));
                let count = self.commands.len() - previous_count;
                self.neighbors.entry(id).and_modify(|neighbor| neighbor.awaited_count += count);
                return MESSAGE_BYTES + size_of_val(&ids[..]);
            }
            (TransactionMessage::Part { bytes, is_last }, neighbor) => {
                let awaited = neighbor.filter(|neighbor| neighbor.awaited_count > 0);
                let is_requested = awaited.is_some();
                awaited.into_iter().for_each(|it| it.awaited_count -= usize::from(is_last));
                let discarded_bytes = self.handle_part(now, id, &bytes, is_last);
                self.discard_allowance.refill(now);
                if !is_requested || !self.discard_allowance.compute_delay(0.0).is_zero() {
                    return discarded_bytes;
                }
                self.discard_allowance.charge(discarded_bytes as f64);
                return 0;
            }
            (_, None) => {}
        }
        MESSAGE_BYTES
    }

    /// Returns the copy that answers a request of `peer` for `id`: the full node's, or else those of
    /// the members in turn.
    fn select_copy(
        &mut self,
        now: Duration,
        peer: PeerId,
        id: TransactionId,
    ) -> Option<ContentHash> {
        let mut sender_counts = BTreeMap::new();
        for hash in iter_copies(&self.copies, id) {
            let Some(sender) = self.entries[&hash].sender else { return Some(hash) };
            *sender_counts.entry(sender).or_insert(0) += self.entries[&hash].request_count;
        }
        let unsent: Vec<_> = iter_copies(&self.copies, id)
            .map(|hash| (hash, &self.entries[&hash]))
            .filter(|(_, entry)| !entry.holders.contains(&peer))
            .collect();
        let &(hash, _) = unsent.iter().min_by_key(|(_, entry)| {
            (entry.sender.map(|sender| sender_counts[&sender]), entry.request_count)
        })?;
        if unsent.len() > 1 {
            self.neighbors.get_mut(&peer)?.repeats.insert(id, now + NEXT_COPY_DELAY);
        }
        self.entries.get_mut(&hash)?.request_count += 1;
        Some(hash)
    }

    /// Returns the length of what is discarded, except for one duplicate from each member.
    fn handle_part(&mut self, now: Duration, id: PeerId, bytes: &[u8], is_last: bool) -> usize {
        let Some(Role::Member { share, partial }) =
            self.neighbors.get_mut(&id).map(|it| &mut it.role)
        else {
            return MESSAGE_BYTES + bytes.len();
        };
        let (buffer, reservation) = partial;
        let length = buffer.len() + bytes.len();
        let charge = compute_charge(length);
        if reservation.as_mut().is_some_and(|it| it.try_grow_to(charge, self.headroom)) {
            buffer.reserve_exact(bytes.len());
            buffer.extend(bytes);
            if !is_last {
                // Only the last part is short, or else each would be free framing.
                return if bytes.len() < MAX_TRANSACTION_PART_LENGTH { MESSAGE_BYTES } else { 0 };
            }
        } else {
            *reservation = None;
        }
        let next = (Vec::new(), share.try_reserve(0, 0).filter(|_| is_last));
        if let (bytes, Some(reservation)) = std::mem::replace(partial, next)
            && let Some(transaction_id) = self.chain.compute_transaction_id(&bytes)
        {
            let hash = blake3::hash(&bytes).into();
            if !self.entries.contains_key(&hash) {
                self.insert_entry(now, (transaction_id, hash), Some(id), (bytes, reservation));
            }
            if self
                .entries
                .get_mut(&hash)
                .is_some_and(|entry| entry.add_holder(id, MAX_HOLDER_COUNT - NEARER_HOLDER_COUNT))
            {
                return 0;
            }
        }
        MESSAGE_BYTES + length
    }

    /// Holds and announces a transaction of the full node. Returns `false` if it has no room.
    #[cfg_attr(not(feature = "full-node"), allow(dead_code))]
    pub(crate) fn submit_transaction(
        &mut self,
        now: Duration,
        id: TransactionId,
        bytes: Vec<u8>,
    ) -> bool {
        let reservation = self.own_share.try_reserve(compute_charge(bytes.len()), self.headroom);
        let hash = blake3::hash(&bytes).into();
        reservation
            .map(|memory| self.insert_entry(now, (id, hash), None, (bytes, memory)))
            .is_some()
    }

    /// Drops each copy of the transaction `id`, so that it is neither announced nor sent again.
    #[cfg_attr(not(feature = "full-node"), allow(dead_code))]
    pub(crate) fn withdraw_transaction(&mut self, id: TransactionId) {
        for hash in Vec::from_iter(iter_copies(&self.copies, id)) {
            self.entries.remove(&hash);
            self.copies.remove(&(id, hash));
        }
    }

    /// Whether the full node's transactions leave room for one of `length` bytes.
    #[cfg_attr(not(feature = "full-node"), allow(dead_code))]
    pub(crate) fn has_capacity(&self, length: usize) -> bool {
        self.own_share.available() >= compute_charge(length)
    }

    /// The same for a transaction of a backlog. Those leave an eighth of the room.
    #[cfg_attr(not(feature = "full-node"), allow(dead_code))]
    pub(crate) fn has_backlog_capacity(&self, length: usize) -> bool {
        self.has_capacity(length + self.own_share.limit() / 8)
    }

    /// The same for a repeated announcement. Those take at most half of the room.
    #[cfg_attr(not(feature = "full-node"), allow(dead_code))]
    pub(crate) fn has_repeat_capacity(&self, length: usize) -> bool {
        let repeat_bytes: usize = self.repeat_charges.iter().map(|(_, bytes)| bytes).sum();
        self.has_capacity(length)
            && repeat_bytes + compute_charge(length) <= self.own_share.limit() / 2
    }

    /// Records that the submitted transaction of `length` bytes was a repeated announcement.
    #[cfg_attr(not(feature = "full-node"), allow(dead_code))]
    pub(crate) fn record_repeat(&mut self, now: Duration, length: usize) {
        self.repeat_charges.push((now, compute_charge(length)));
    }

    fn insert_entry(
        &mut self,
        now: Duration,
        (id, hash): (TransactionId, ContentHash),
        sender: Option<PeerId>,
        transaction: (Vec<u8>, Reservation),
    ) {
        let (transaction, holders) = (Arc::new(transaction), Vec::new());
        let entry = Entry { id, transaction, sender, arrived_at: now, holders, request_count: 0 };
        self.entries.insert(hash, entry);
        self.copies.insert((id, hash));
        self.sequences.insert(self.next_sequence, hash);
        self.next_sequence += 1;
    }

    /// Drops expired transactions, and sends routes and announcements.
    pub(crate) fn handle_tick(&mut self, now: Duration) {
        self.entries.retain(|_, entry| !entry.is_expired(now));
        self.repeat_charges.retain(|(time, _)| now < *time + OWN_HOLD_TIME);
        self.sequences.retain(|_, hash| self.entries.contains_key(hash));
        self.copies.retain(|(_, hash)| self.entries.contains_key(hash));
        self.update_route();
        self.rotate_exits(now);
        for (peer, neighbor) in &mut self.neighbors {
            if neighbor.route.hop_count.is_none() {
                neighbor.repeats.clear();
                continue;
            }
            let get_announced_name = |hash: &ContentHash| {
                let Entry { id, sender, holders, .. } = &self.entries[hash];
                let (name, takes_forwarded) = match neighbor.role {
                    Role::ChainPeer => (id, self.exits.contains(peer)),
                    Role::Member { .. } => (hash, self.route.hop_count != Some(1)),
                };
                ((sender.is_none() || takes_forwarded) && !holders.contains(peer)).then_some(*name)
            };
            let first_sequence = std::mem::replace(&mut neighbor.next_sequence, self.next_sequence);
            let hashes = self.sequences.range(first_sequence..).map(|(_, hash)| hash);
            let repeats = neighbor.repeats.extract_if(.., |_, due_at| *due_at <= now);
            let ids: Vec<_> =
                repeats.map(|(id, _)| id).chain(hashes.filter_map(get_announced_name)).collect();
            let messages = ids.chunks(MAX_ANNOUNCED_TRANSACTION_COUNT);
            let messages = messages.map(|ids| TransactionMessage::Announce(ids.to_vec()));
            self.commands.extend(messages.map(|message| (*peer, build_command(message))));
        }
    }

    fn update_route(&mut self) {
        let extend_route = |Neighbor { role, route, .. }: &Neighbor| {
            // A member that claims to be the network must not end the forwarding to the others.
            let min_count = u8::from(matches!(role, Role::Member { .. }));
            Some(Route { hop_count: Some(route.hop_count?.max(min_count) + 1), ..*route })
        };
        // The fee rate of a longer route may be this node's own, returned in a circle.
        let route = self.neighbors.values().filter_map(extend_route).min().unwrap_or_default();
        if std::mem::replace(&mut self.route, route) != route {
            let is_member = |neighbor: &Neighbor| matches!(neighbor.role, Role::Member { .. });
            let members = self.neighbors.iter().filter(|(_, neighbor)| is_member(neighbor));
            self.commands.extend(members.map(|(id, _)| (*id, route.build_command())));
        }
    }

    /// Fills a vacancy, or replaces the oldest exit while a member's transaction is held. No reply
    /// shows that an exit has passed a transaction on, so only a unique lowest fee filter keeps its role.
    fn rotate_exits(&mut self, now: Duration) {
        if now < self.next_exit_at {
            return;
        }
        let is_routed = |id: &PeerId| self.neighbors[id].route.hop_count.is_some();
        self.exit_candidates.extend(self.exits.iter().filter(|id| !is_routed(id)));
        self.exits.retain(is_routed);
        let is_due =
            |entry: &Entry| entry.sender.is_some() && now >= entry.arrived_at + EXIT_INTERVAL;
        let is_full = self.exits.len() == MAX_EXIT_COUNT;
        // Members are told the lowest fee filter, so one exit must have it.
        let get_rate = |id: &PeerId| self.neighbors[id].route.min_fee_rate;
        let peers = self.exits.iter().chain(&self.exit_candidates);
        let min_rate = peers.filter(|id| is_routed(id)).map(get_rate).min();
        let has_min_rate = |id: &PeerId| Some(get_rate(id)) == min_rate;
        let min_rate_count = self.exits.iter().filter(|id| has_min_rate(id)).count();
        let is_eligible = |id: &PeerId| is_routed(id) && (min_rate_count > 0 || has_min_rate(id));
        if (!is_full || self.entries.values().any(is_due))
            && let Some(index) = self.exit_candidates.iter().position(is_eligible)
            && let Some(id) = self.exit_candidates.remove(index)
        {
            if is_full {
                let is_oldest_needed =
                    min_rate_count == 1 && has_min_rate(&self.exits[0]) && !has_min_rate(&id);
                self.exit_candidates.extend(self.exits.remove(usize::from(is_oldest_needed)));
            }
            self.exits.push_back(id);
            self.neighbors.entry(id).and_modify(|neighbor| neighbor.next_sequence = 0);
            self.next_exit_at = now + EXIT_INTERVAL;
        }
    }

    /// Returns the next command for a connection.
    pub(crate) fn poll_command(&mut self) -> Option<(PeerId, Command)> {
        self.commands.pop_front()
    }

    /// Counts the peers that accept transactions or have a route to one that does.
    pub(crate) fn count_routed_peers(&self) -> usize {
        self.neighbors.values().filter(|neighbor| neighbor.route.hop_count.is_some()).count()
    }

    /// Returns the lowest fee filter among those peers, if there are any.
    #[cfg_attr(not(feature = "full-node"), allow(dead_code))]
    pub(crate) fn find_min_fee_rate(&self) -> Option<u64> {
        let routes = self.neighbors.values().map(|neighbor| neighbor.route);
        routes.filter_map(|route| route.hop_count.and(Some(route.min_fee_rate))).min()
    }

    /// Copies of the full node's transactions that peers have requested.
    pub(crate) fn sent_count(&self) -> u64 {
        self.sent_count
    }
}

fn iter_copies(
    copies: &BTreeSet<(TransactionId, ContentHash)>,
    id: TransactionId,
) -> impl Iterator<Item = ContentHash> {
    copies.range((id, [0; 32])..=(id, [u8::MAX; 32])).map(|(_, hash)| *hash)
}

fn compute_charge(length: usize) -> usize {
    (length + MIN_ENTRY_BYTES / 2).max(MIN_ENTRY_BYTES)
}
