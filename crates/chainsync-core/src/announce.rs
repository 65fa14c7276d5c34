//! Tells peers which headers and bodies this node can serve.
//!
//! A peer does not see this node's challengers, and would commit the blocks that are held for them.
//! So a native peer gets the commit limit with the headers, which may be all that keeps it from
//! committing a lighter fork, and no further body of a held block. Other protocols cannot offer a
//! header without its body, so their peers get neither.

use std::collections::{BTreeMap, btree_map};
use std::ops::RangeInclusive;
use std::time::Duration;

use rangemap::RangeInclusiveSet;

use crate::meter::Seconds;
use crate::peers::{MAX_FOLLOWER_LAG, Peer, PeerTable};
use crate::wire::{
    AnnouncedLimit, Claim, Features, LocalClaims, MAX_HAVE_RANGES, MAX_INVALID_BLOCK_COUNT,
    MAX_PARTIAL_BODY_COUNT, Message,
};
use crate::{BlockId, Config, PeerId, Run, TokenBucket, Work};

/// During a download, new bodies are announced in batches. Each hop through a fleet waits for one.
const HAVE_INTERVAL: Seconds = 0.04;
/// Most batches per second over all peers, because each is a packet on a full link. At the tip, one
/// second of them may be sent without a wait.
const MAX_BATCH_RATE: f64 = 600.0;
/// A claim that changes only its body range can wait, since `Have` covers the new bodies. So can a
/// limit that changes only its irreversible height, its vote or its hop count.
const CLAIM_INTERVAL: Seconds = 0.5;
/// The same for a hop count that rises. A group that has lost its last outside source needs up to
/// [`AnnouncedLimit::NO_ROUTE`] such steps, after the timeout of that connection.
const RISING_HOP_INTERVAL: Seconds = 0.125;

/// What the node can serve.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Inventory {
    /// The last header of the main log up to `max_header_height`, with its total work.
    pub(crate) header_tip: (BlockId, Work),
    /// See [`LocalClaims::max_header_height`].
    pub(crate) max_header_height: u64,
    /// The height of the last contiguous body.
    pub(crate) body_height: u64,
    /// That block, or its last ancestor that a sidecar's full node has connected. Another full node
    /// would disconnect a sidecar that relays an invalid block.
    pub(crate) valid_tip: (BlockId, Work),
    pub(crate) first_body_height: u64,
    /// If not, the main log is still moving to the best chain, and a new tip is not urgent.
    pub(crate) is_selection_complete: bool,
    pub(crate) limit: AnnouncedLimit,
    /// Native peers get no further body above this height.
    pub(crate) challenged_height: Option<u64>,
}

/// The last claim for each kind of peer, and the bodies beyond it.
#[derive(Debug)]
pub(crate) struct Announcer {
    is_serving: bool,
    serves_native_only: bool,
    claims: LocalClaims,
    claimed_at: Seconds,
    announce_at: Seconds,
    batch_budget: TokenBucket,
    /// The highest body of the main log that peers may know of.
    body_height: u64,
    /// The same for peers that get [`Inventory::valid_tip`].
    valid_height: u64,
    /// The last [`Message::CommitLimit`].
    limit: AnnouncedLimit,
    limit_sent_at: Seconds,
    /// The last [`Message::InvalidBlocks`].
    invalid_blocks: Vec<BlockId>,
    /// The next block for that list, and its parent.
    pub(crate) rejection: Option<(BlockId, BlockId)>,
    /// Written heights beyond the claimed body range, and those of them not yet announced.
    written: RangeInclusiveSet<u64>,
    unannounced: RangeInclusiveSet<u64>,
    /// The pieces of each incomplete body, and the entries that are not yet announced.
    pieces: BTreeMap<u64, u128>,
    unannounced_pieces: BTreeMap<u64, u128>,
}

fn create_claim(
    (tip, work): (BlockId, Work),
    first_body_height: u64,
    last_body_height: u64,
) -> Claim {
    let (hash, work, last_body_height) = (Some(tip.hash), Some(work), Some(last_body_height));
    Claim { height: tip.height, hash, work, first_body_height, last_body_height }
}

/// Where a claim only announces a block, it goes to no peer that has that block, and to a public
/// network only at the tip.
fn needs_claim(peer: &Peer, claims: &LocalClaims) -> bool {
    let height = claims.body_tip.height;
    peer.capabilities().answers_every_request
        || (peer.common_height() < height
            && (!peer.is_discovered() || height >= claims.header_tip.height))
}

/// Announces `pieces` of the bodies that the peer `id` lacks.
fn send_pieces(pieces: btree_map::Range<'_, u64, u128>, id: PeerId, peers: &mut PeerTable) {
    let peer = &peers[&id];
    let held_height = peer.claim().last_body_height.unwrap_or(peer.claim().height);
    let needed = pieces.map(|(height, mask)| (*height, *mask)).filter(|&(height, _)| {
        peer.capabilities().features.contains(Features::PIECES)
            && !peer.capabilities().features.ignores_commit_limit()
            && height > held_height
            && !peer.announced().contains(height, height)
    });
    for bodies in needed.collect::<Vec<_>>().chunks(MAX_PARTIAL_BODY_COUNT) {
        peers.send(id, Message::HavePieces(bodies.to_vec()));
    }
}

fn broadcast_confirmation(message: &Message, peers: &mut PeerTable) {
    peers.broadcast(|peer| {
        peer.capabilities().features.contains(Features::COMMIT_LIMIT).then(|| message.clone())
    });
}

impl Announcer {
    pub(crate) fn new(config: &Config, genesis: (BlockId, Work)) -> Self {
        let Config { is_serving, serves_native_only, .. } = *config;
        let [header_tip, body_tip] = [is_serving, is_serving && !serves_native_only]
            .map(|is_serving| create_claim(genesis, if is_serving { 1 } else { u64::MAX }, 0));
        let max_header_height = if config.anchor.signers.is_empty() { u64::MAX } else { 0 };
        Self {
            is_serving,
            serves_native_only,
            claims: LocalClaims {
                header_tip,
                body_tip,
                max_header_height,
                max_body_height: u64::MAX,
                limit_height: 0,
            },
            claimed_at: Seconds::NEG_INFINITY,
            announce_at: Seconds::NEG_INFINITY,
            batch_budget: TokenBucket::new(MAX_BATCH_RATE, MAX_BATCH_RATE),
            body_height: 0,
            valid_height: 0,
            limit: AnnouncedLimit::new(genesis.0),
            limit_sent_at: Seconds::NEG_INFINITY,
            invalid_blocks: Vec::new(),
            rejection: None,
            written: RangeInclusiveSet::new(),
            unannounced: RangeInclusiveSet::new(),
            pieces: BTreeMap::new(),
            unannounced_pieces: BTreeMap::new(),
        }
    }

    pub(crate) fn claims(&self) -> LocalClaims {
        self.claims
    }

    pub(crate) fn handle_written(&mut self, run: Run) {
        if self.is_serving {
            self.written.insert(run.heights());
            self.unannounced.insert(run.heights());
            self.pieces.remove(&run.first_height);
            self.unannounced_pieces.remove(&run.first_height);
        }
    }

    pub(crate) fn handle_pieces(&mut self, height: u64, pieces: u128) {
        if self.is_serving {
            self.pieces.insert(height, pieces);
            self.unannounced_pieces.insert(height, pieces);
        }
    }

    pub(crate) fn handle_reorg(&mut self, height: u64) {
        // Until the next limit, peers apply the last one to the headers of the new branch.
        self.announce_at = Seconds::NEG_INFINITY;
        self.body_height = self.body_height.min(height);
        self.valid_height = self.valid_height.min(height);
        self.pieces.split_off(&(height + 1));
        self.unannounced_pieces.split_off(&(height + 1));
        self.written.remove(height + 1..=u64::MAX);
        self.unannounced.remove(height + 1..=u64::MAX);
    }

    /// Sends a new peer what has changed since its handshake began, and the scattered bodies.
    pub(crate) fn add_peer(&self, id: PeerId, peers: &mut PeerTable) {
        let Some(peer) = peers.get(&id).filter(|_| self.is_serving) else { return };
        let capabilities = peer.capabilities();
        peers.send(id, Message::Claim(self.claims.select_claim(capabilities)));
        if capabilities.features.contains(Features::COMMIT_LIMIT) {
            peers.send(id, Message::CommitLimit(self.limit));
            if !self.invalid_blocks.is_empty() {
                peers.send(id, Message::InvalidBlocks(self.invalid_blocks.clone()));
            }
        }
        let announced = self.written.iter().map(|it| *it.start()..=self.body_height.min(*it.end()));
        let ranges: Vec<_> = announced.filter(|it| !it.is_empty()).take(MAX_HAVE_RANGES).collect();
        if !ranges.is_empty() && !capabilities.features.ignores_commit_limit() {
            peers.send(id, Message::Have(ranges));
        }
        send_pieces(self.pieces.range(..=self.body_height), id, peers);
    }

    /// Returns the highest [`Inventory::valid_tip`] if new offers end at `max_height`.
    pub(crate) fn compute_max_valid_height(&self, max_height: u64) -> u64 {
        max_height.max(self.valid_height)
    }

    /// Whether to call [`Announcer::announce_inventory`].
    pub(crate) fn is_due(&self, now: Seconds) -> bool {
        self.is_serving && now >= self.announce_at
    }

    pub(crate) fn announce_inventory(
        &mut self,
        now: Seconds,
        inventory: Inventory,
        peers: &mut PeerTable,
    ) {
        let changes = [self.claims, self.update_claims(now, inventory)];
        let has_news = changes[0] != changes[1]
            || self.limit != inventory.limit
            || !(self.unannounced.is_empty() && self.unannounced_pieces.is_empty());
        let cost = if has_news { peers.len() as f64 } else { 0.0 };
        if inventory.header_tip.0.height <= inventory.body_height + MAX_FOLLOWER_LAG
            && self.batch_budget.refill(Duration::from_secs_f64(now)) >= cost
        {
            self.batch_budget.charge(cost);
        } else {
            self.announce_at = now + HAVE_INTERVAL.max(peers.len() as f64 / MAX_BATCH_RATE);
        }
        if changes[0] != changes[1] {
            peers.broadcast(|peer| {
                let [previous, claim] =
                    changes.map(|claims| claims.select_claim(peer.capabilities()));
                (claim != previous && needs_claim(peer, &changes[1]))
                    .then_some(Message::Claim(claim))
            });
        }
        // Each commit raises the irreversible height, which only the peers' own clients wait for.
        let AnnouncedLimit { irreversible_height, vote_height, hop_count, .. } = inventory.limit;
        let is_urgent = inventory.limit
            != AnnouncedLimit { irreversible_height, vote_height, hop_count, ..self.limit };
        let interval =
            if hop_count > self.limit.hop_count { RISING_HOP_INTERVAL } else { CLAIM_INTERVAL };
        if inventory.limit != self.limit && (is_urgent || now - self.limit_sent_at >= interval) {
            (self.limit, self.limit_sent_at) = (inventory.limit, now);
            broadcast_confirmation(&Message::CommitLimit(self.limit), peers);
        }
        self.valid_height = inventory.valid_tip.0.height;
        let max_height = self.claims.max_body_height;
        let pieces: BTreeMap<_, _> =
            self.unannounced_pieces.extract_if(..=max_height, |_, _| true).collect();
        if !pieces.is_empty() {
            for id in peers.keys().copied().collect::<Vec<_>>() {
                send_pieces(pieces.range(..), id, peers);
            }
        }
        let due = self.unannounced.overlapping(0..=max_height);
        let unannounced: Vec<_> = due.map(|it| *it.start()..=max_height.min(*it.end())).collect();
        unannounced.iter().for_each(|range| self.unannounced.remove(range.clone()));
        let heights = [
            Some(inventory.body_height.min(max_height)),
            pieces.keys().next_back().copied(),
            unannounced.last().map(|range| *range.end()),
        ];
        self.body_height = heights.into_iter().flatten().fold(self.body_height, u64::max);
        if unannounced.is_empty() {
            return;
        }
        peers.broadcast(|peer| {
            let held_height = peer.claim().last_body_height.unwrap_or(peer.claim().height);
            let is_needed = |range: &&RangeInclusive<u64>| {
                peer.capabilities().answers_every_request
                    && !peer.capabilities().features.ignores_commit_limit()
                    && *range.end() > held_height
                    && !peer.announced().contains(*range.start(), *range.end())
            };
            let ranges = unannounced.iter().filter(is_needed).take(MAX_HAVE_RANGES);
            let ranges: Vec<_> = ranges.cloned().collect();
            (!ranges.is_empty()).then_some(Message::Have(ranges))
        });
    }

    /// Adds `block` to [`Message::InvalidBlocks`].
    pub(crate) fn announce_invalid_block(&mut self, block: BlockId, peers: &mut PeerTable) {
        self.invalid_blocks.push(block);
        self.invalid_blocks
            .drain(..self.invalid_blocks.len().saturating_sub(MAX_INVALID_BLOCK_COUNT));
        broadcast_confirmation(&Message::InvalidBlocks(self.invalid_blocks.clone()), peers);
    }

    /// Replaces each claim that is due, and returns the result.
    fn update_claims(&mut self, now: Seconds, inventory: Inventory) -> LocalClaims {
        let (previous, is_due) = (self.claims, now - self.claimed_at >= CLAIM_INTERVAL);
        self.claims.max_header_height = inventory.max_header_height;
        self.claims.limit_height = inventory.limit.block.height;
        self.claims.max_body_height =
            inventory.challenged_height.map_or(u64::MAX, |height| height.max(self.body_height));
        let last_body_height = inventory.body_height.min(self.claims.max_body_height);
        let update_claim = |claim: &mut Claim, tip: (BlockId, Work)| {
            if is_due || (inventory.is_selection_complete && claim.hash != Some(tip.0.hash)) {
                *claim = create_claim(tip, inventory.first_body_height, last_body_height);
            }
        };
        update_claim(&mut self.claims.header_tip, inventory.header_tip);
        if !self.serves_native_only {
            update_claim(&mut self.claims.body_tip, inventory.valid_tip);
        }
        if self.claims.header_tip != previous.header_tip {
            self.claimed_at = now;
            self.written.remove(0..=last_body_height);
        }
        self.claims
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::peers::Remote;
    use crate::{Anchor, BlockHash};

    fn create_tip(height: u8) -> (BlockId, Work) {
        (BlockId { height: height.into(), hash: BlockHash([height; 32]) }, Work::from(height))
    }

    fn create_announcer(serves_native_only: bool) -> Announcer {
        let defaults = Config::new(Anchor::default(), Vec::new());
        Announcer::new(&Config { is_serving: true, serves_native_only, ..defaults }, create_tip(0))
    }

    fn create_inventory(header_height: u8, body_height: u8) -> Inventory {
        let (header_tip, body_tip) = (create_tip(header_height), create_tip(body_height));
        Inventory {
            header_tip,
            max_header_height: u64::MAX,
            body_height: body_height.into(),
            valid_tip: body_tip,
            first_body_height: 1,
            is_selection_complete: true,
            limit: AnnouncedLimit::new(body_tip.0),
            challenged_height: None,
        }
    }

    #[test]
    fn new_tip_is_claimed_at_once_and_a_new_body_range_after_the_interval() {
        let mut announcer = create_announcer(false);
        let steps = [(0.0, 90, 1), (0.1, 90, 2), (0.6, 90, 3), (0.7, 91, 4)];
        let heights = steps.map(|(now, header_height, body_height)| {
            let claims = announcer.update_claims(now, create_inventory(header_height, body_height));
            (claims.header_tip.height, claims.header_tip.last_body_height, claims.body_tip.height)
        });
        assert_eq!(
            heights,
            [(90, Some(1), 1), (90, Some(1), 2), (90, Some(3), 3), (91, Some(4), 4)]
        );
    }

    #[test]
    fn bitcoin_peer_hears_only_of_blocks_that_it_may_lack() {
        let address = ([192, 0, 2, 1], 8333).into();
        let is_announced = |(is_discovered, common_height, body_height)| {
            let remote = Remote { address, is_inbound: false, is_discovered };
            let mut peer = Peer::with_remote(0.0, remote);
            peer.set_common_height(common_height);
            needs_claim(
                &peer,
                &create_announcer(false).update_claims(0.0, create_inventory(90, body_height)),
            )
        };
        let cases = [(false, 0, 5), (false, 90, 5), (true, 0, 5), (true, 89, 90)];
        assert_eq!(cases.map(is_announced), [true, false, false, true]);
    }

    #[test]
    fn node_without_a_chain_listener_offers_bodies_only_to_native_peers() {
        let claims = create_announcer(true).update_claims(0.0, create_inventory(90, 5));
        assert_eq!((claims.header_tip.height, claims.header_tip.first_body_height), (90, 1));
        assert_eq!((claims.body_tip.height, claims.body_tip.first_body_height), (0, u64::MAX));
    }
}
