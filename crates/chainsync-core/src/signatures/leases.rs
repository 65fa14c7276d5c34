//! Carries nonces to the signers, and their answers back. See `journal/readiness-lease.md`.
//!
//! A node's nonce is the root of a hash tree over a secret value and the unanswered nonce of each
//! peer. So a connection carries one nonce for all nodes behind it, and a peer takes one leaf.
//! All times are those of [`Clock::get_elapsed`].

#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use super::answer::{LeaseAnswer, Nonce, NonceTree};
use crate::clock::Clock;
use crate::meter::Seconds;
use crate::peers::PeerTable;
use crate::wire::{Features, Message};
use crate::{PeerId, PublicKey};

/// An answer counts for this long after the creation of its nonce.
pub(super) const LEASE_DURATION: Duration = Duration::from_secs(30);
/// Longest time between two requests for one signer. A search asks each peer at most this often.
const RENEWAL_INTERVAL: Duration = Duration::from_secs(5);
/// Once the last answered nonce is this old, the node searches its peers for a route.
const ROUTE_TIMEOUT: Duration = Duration::from_secs(10);
/// Least time between two nonces. It bounds the signatures, and the traffic of each connection.
const BATCH_INTERVAL: Duration = Duration::from_millis(500);
/// A search spreads the peers over this many batches, because each may answer for every signer.
const SEARCH_BATCH_COUNT: usize = 8;
const MIN_SEARCH_PEER_COUNT: usize = 2;
/// An answer with a longer path ends no search. Otherwise a liar could satisfy this node with a path
/// that leaves no room for the nodes behind it.
const MAX_ROUTE_PATH_LENGTH: usize = LeaseAnswer::MAX_PATH_LENGTH / 2;

/// One nonce of this node.
#[derive(Debug)]
struct Batch {
    created_at: Duration,
    /// The sender of each leaf but the last, which is this node's.
    senders: Vec<PeerId>,
    tree: NonceTree,
}

/// How the node reaches one signer.
#[derive(Debug, Default)]
struct Route {
    /// The peer that first answered the newest nonce, and when that was created. That peer's own
    /// nonce is newer still, so routes have no cycle.
    next_hop: Option<(PeerId, Duration)>,
    /// The creation of the newest nonce that was answered, with a path of any length.
    answered_at: Option<Duration>,
    request_at: Duration,
    /// The peers that wait for this signer's answer, each with the last batch before its request.
    waiting: BTreeMap<PeerId, Option<Duration>>,
}

#[derive(Debug, Default)]
pub(super) struct Leases {
    secret: [u8; 32],
    routes: BTreeMap<PublicKey, Route>,
    /// The last nonce of each peer that a route lists as waiting.
    nonces: BTreeMap<PeerId, Nonce>,
    /// Those within [`LEASE_DURATION`], oldest first.
    batches: VecDeque<Batch>,
    /// When each peer was asked in a search, within [`RENEWAL_INTERVAL`].
    searched_at: BTreeMap<PeerId, Duration>,
}

impl Leases {
    pub(super) fn new(secret: [u8; 32]) -> Self {
        Self { secret, ..Self::default() }
    }

    pub(super) fn set_signers(&mut self, signers: &BTreeSet<PublicKey>) {
        let take_route = |key: &PublicKey| (*key, self.routes.remove(key).unwrap_or_default());
        self.routes = signers.iter().map(take_route).collect();
        self.searched_at.clear();
    }

    pub(super) fn handle_request(&mut self, id: PeerId, nonce: Nonce, signers: &[PublicKey]) {
        for (_, route) in self.routes.iter_mut().filter(|(key, _)| signers.contains(key)) {
            route.request_at = Duration::ZERO;
            route.waiting.insert(id, self.batches.back().map(|batch| batch.created_at));
            self.nonces.insert(id, nonce);
        }
    }

    /// Makes the next nonce ask `signer`, without waiting for [`RENEWAL_INTERVAL`].
    pub(super) fn request_renewal(&mut self, signer: PublicKey) {
        self.routes.entry(signer).and_modify(|route| route.request_at = Duration::ZERO);
    }

    /// Returns when the nonce of `answer` was created, if the answer is worth verifying.
    pub(super) fn find_new_nonce(&self, answer: &LeaseAnswer) -> Option<Duration> {
        let route = self.routes.get(&answer.heartbeat.signer)?;
        let batch = self.batches.iter().rfind(|batch| batch.tree.get_root() == answer.nonce)?;
        let answered_at = match answer.path.len() <= MAX_ROUTE_PATH_LENGTH {
            true => route.next_hop.map(|(_, created_at)| created_at),
            false => route.answered_at,
        };
        (Some(batch.created_at) > answered_at).then_some(batch.created_at)
    }

    /// Passes a valid, new `answer` on to the peers that wait for it. `origin` is its sender.
    pub(super) fn relay_answer(
        &mut self,
        answer: &LeaseAnswer,
        origin: Option<PeerId>,
        peers: &mut PeerTable,
    ) {
        let batch = self.batches.iter().rfind(|batch| batch.tree.get_root() == answer.nonce);
        let Some((batch, route)) = batch.zip(self.routes.get_mut(&answer.heartbeat.signer)) else {
            return;
        };
        route.answered_at = route.answered_at.max(Some(batch.created_at));
        if answer.path.len() <= MAX_ROUTE_PATH_LENGTH {
            route.next_hop = origin.map(|id| (id, batch.created_at));
        }
        for (index, id) in batch.senders.iter().enumerate() {
            if let Some(&previous_batch_at) = route.waiting.get(id)
                && let answer = batch.tree.extend_answer(answer, index)
                && answer.path.len() <= LeaseAnswer::MAX_PATH_LENGTH
            {
                if Some(batch.created_at) > previous_batch_at {
                    route.waiting.remove(id);
                }
                peers.send(*id, Message::LeaseAnswer(answer.into()));
            }
        }
    }

    /// Sends the requests that are due. Returns a nonce, if `own_key` must answer it.
    pub(super) fn send_requests(
        &mut self,
        clock: &Clock,
        own_key: Option<PublicKey>,
        peers: &mut PeerTable,
    ) -> Option<Nonce> {
        let elapsed = clock.get_elapsed();
        if self.batches.back().is_some_and(|last| elapsed < last.created_at + BATCH_INTERVAL) {
            return None;
        }
        self.remove_expired(elapsed, peers);
        let (mut requests, mut lost_keys) = (BTreeMap::<_, BTreeSet<_>>::new(), Vec::new());
        let mut is_answer_due = false;
        for (&key, route) in &mut self.routes {
            let next_hop = route.next_hop.filter(|(id, _)| peers.contains_key(id));
            if Some(key) == own_key {
                is_answer_due = !route.waiting.is_empty();
                continue;
            }
            if let Some((id, _)) = next_hop.filter(|_| elapsed >= route.request_at) {
                route.request_at = elapsed + RENEWAL_INTERVAL;
                requests.entry(id).or_default().insert(key);
            }
            if next_hop.is_none_or(|(_, created_at)| elapsed >= created_at + ROUTE_TIMEOUT) {
                lost_keys.push(key);
            }
        }
        if !lost_keys.is_empty() {
            for id in self.select_search_peers(clock.now(), peers) {
                self.searched_at.insert(id, elapsed);
                requests.entry(id).or_default().extend(&lost_keys);
            }
        }
        if requests.is_empty() && !is_answer_due {
            return None;
        }
        let nonce = self.create_batch(elapsed);
        for (id, signers) in requests {
            peers.send(id, Message::LeaseRequest { nonce, signers: Vec::from_iter(signers) });
        }
        is_answer_due.then_some(nonce)
    }

    fn remove_expired(&mut self, elapsed: Duration, peers: &PeerTable) {
        self.batches.retain(|batch| elapsed < batch.created_at + LEASE_DURATION);
        self.searched_at.retain(|_, at| elapsed < *at + RENEWAL_INTERVAL);
        for route in self.routes.values_mut() {
            route.waiting.retain(|id, _| peers.contains_key(id));
        }
        self.nonces
            .retain(|id, _| self.routes.values().any(|route| route.waiting.contains_key(id)));
    }

    /// Returns the next peers of a search, which starts with those that relay heartbeats.
    fn select_search_peers(&self, now: Seconds, peers: &PeerTable) -> Vec<PeerId> {
        let mut candidates = Vec::from_iter(peers.iter().filter(|(id, peer)| {
            peer.capabilities().features.contains(Features::LEASES)
                && !self.searched_at.contains_key(id)
        }));
        candidates.sort_by_key(|(_, peer)| !peer.relays_heartbeats(now));
        let count = peers.len().div_ceil(SEARCH_BATCH_COUNT).max(MIN_SEARCH_PEER_COUNT);
        candidates.into_iter().take(count).map(|(id, _)| *id).collect()
    }

    fn create_batch(&mut self, created_at: Duration) -> Nonce {
        let own_leaf = blake3::keyed_hash(&self.secret, &created_at.as_nanos().to_le_bytes());
        let tree = NonceTree::new(self.nonces.values().copied().chain([own_leaf.into()]).collect());
        let (nonce, senders) = (tree.get_root(), self.nonces.keys().copied().collect());
        self.batches.push_back(Batch { created_at, senders, tree });
        nonce
    }
}
