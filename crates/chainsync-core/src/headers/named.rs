//! Fetches and keeps the headers that lead to a block that one signer names.
//!
//! Peers claim only the chain that a quorum shares. To see which block that is, a follower also
//! needs the few headers above it, on whichever branch each signer has. It asks for them backward
//! from the named block, so no peer can make it link any other header.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use super::session::{Job, JobKind};
use super::skeleton::compute_header_count;
use super::{Context, HeaderSync};
use crate::meter::Seconds;
use crate::serve::{SideBranch, SideBranches};
use crate::tree::{HeaderNode, Rejection, Result, Tree};
use crate::{
    BlockId, DisconnectCause, HeaderBatch, HeaderRecords, LogId, MemoryClass, PeerId, PublicKey,
    Storage, TokenBucket,
};

/// Most headers between the main log and a block that is fetched or served in this way.
pub(crate) const MAX_BRANCH_LENGTH: u64 = 512;
/// Time before the first request, in which a peer usually claims the block, and between rounds.
const ROUND_INTERVAL: Seconds = 0.3;
/// Each round asks twice as many peers, for twice as many headers below the main tip. From this one
/// on, which covers 64 peers and the longest branch, rounds are [`RETRY_INTERVAL`] apart.
const LAST_ROUND: u32 = 6;
const RETRY_INTERVAL: Seconds = 4.0;
/// On a full link every reply is late, and the rounds of many signers would leave nothing to other
/// requests. So while payloads arrive, all rounds share this fraction of the download rate, or else
/// the following bytes per second.
const LINK_FRACTION: f64 = 0.05;
const MIN_RATE: f64 = 4000.0;
const BURST_BYTES: f64 = 32_000.0;
/// That limit ends after this long without a new main tip or release, since liars can send payloads.
const PROGRESS_TIMEOUT: Seconds = 8.0;
/// Covers a signer's signed block and tip of two rounds.
const MAX_UNLINKABLE_COUNT: usize = 4;

/// The bytes that the rounds may request.
#[derive(Debug)]
struct RequestBudget {
    bytes: TokenBucket,
    /// The heights of the main tip and of the release, and their last change.
    heights: (u64, u64),
    advanced_at: Seconds,
}

impl RequestBudget {
    fn new(now: Seconds) -> Self {
        Self { bytes: TokenBucket::new(MIN_RATE, BURST_BYTES), heights: (0, 0), advanced_at: now }
    }

    fn is_exhausted<S: Storage>(&mut self, context: &Context<'_, S>) -> bool {
        let (now, tip_height) = (context.now, context.tree.get_main_tip().id.height);
        let heights = (tip_height, context.released.height);
        if std::mem::replace(&mut self.heights, heights) != heights {
            self.advanced_at = now;
        }
        self.bytes.set_limit(MIN_RATE.max(LINK_FRACTION * context.download_rate), BURST_BYTES);
        let deficit = -self.bytes.refill(Duration::from_secs_f64(now));
        let is_exhausted = deficit > 0.0
            && now - self.advanced_at < PROGRESS_TIMEOUT
            && context.peers.values().any(|peer| peer.link().has_recent_payload(now));
        if !is_exhausted {
            self.bytes.deposit(deficit.max(0.0));
        }
        is_exhausted
    }
}

/// The requests for the blocks of one signer.
#[derive(Debug)]
struct Fetch {
    round: u32,
    retry_at: Seconds,
    /// Peers are asked in turn.
    last_peer: PeerId,
    /// The blocks of the last round.
    requested: Vec<BlockId>,
    /// The last blocks whose headers arrived and cannot be linked, each with an ancestor that the tree
    /// has refused or that is beyond reach. Any other peer would send the same headers.
    unlinkable_blocks: VecDeque<(BlockId, BlockId)>,
}

impl Fetch {
    /// Returns how many headers can show that `block` descends from an unlinkable block; 0 if it is one.
    fn find_unlinkable_distance(&self, block: BlockId) -> Option<u64> {
        let lower = self
            .unlinkable_blocks
            .iter()
            .filter(|(it, _)| it.height < block.height || *it == block);
        lower.map(|(it, _)| block.height - it.height).min()
    }

    /// Records that the headers above `parent` did not link `last`, for lack of `ancestor` if known.
    fn record_failure(
        &mut self,
        now: Seconds,
        [parent, last]: [BlockId; 2],
        ancestor: Option<BlockId>,
    ) {
        let known = self.unlinkable_blocks.iter().find(|(it, _)| *it == parent).map(|(_, it)| *it);
        let Some(ancestor) = ancestor.or(known) else {
            return self.unlinkable_blocks.retain(|(it, _)| it.height != parent.height);
        };
        self.unlinkable_blocks.retain(|(it, _)| *it != last);
        self.unlinkable_blocks.push_front((last, ancestor));
        self.unlinkable_blocks.truncate(MAX_UNLINKABLE_COUNT);
        (self.round, self.retry_at) = (0, now + RETRY_INTERVAL);
    }
}

/// The last time that a peer's skeleton was requested only to move its pin.
#[derive(Debug)]
struct Renewal {
    pin: BlockId,
    count: u32,
    retry_at: Seconds,
}

#[derive(Debug, Default)]
pub(super) struct NamedBlocks {
    renewals: BTreeMap<PeerId, Renewal>,
    fetches: BTreeMap<PublicKey, Fetch>,
    budget: Option<RequestBudget>,
    pub(super) side_branches: SideBranches,
}

fn is_near(block: BlockId, height: u64) -> bool {
    block.height <= height + MAX_BRANCH_LENGTH
}

/// Returns the unlocated blocks of each signer that one reply of `relay_ids` could link.
fn list_reachable_blocks(
    tree: &Tree<impl Storage>,
    relay_ids: &[PeerId],
) -> BTreeMap<PublicKey, Vec<BlockId>> {
    let tip_height = tree.get_main_tip().id.height;
    let mut unlocated = tree.get_unlocated_blocks().clone();
    let missing_heights = tree.get_missing_heights();
    // The main log is far below a block that the first quorum depends on, but a relay's pin is not.
    let is_missing =
        |block: BlockId| missing_heights.as_ref().is_some_and(|it| it.contains(&block.height));
    let pin_heights = relay_ids.iter().map(|id| tree.get_pin(*id).id.height);
    let pin_height = pin_heights.max().unwrap_or(0);
    unlocated.retain(|_, blocks| {
        blocks.retain(|block| {
            is_near(*block, tip_height) || (is_missing(*block) && is_near(*block, pin_height))
        });
        !blocks.is_empty()
    });
    unlocated
}

impl HeaderSync {
    pub(crate) fn get_side_branches(&self) -> &SideBranches {
        &self.named.side_branches
    }

    /// Requests the named blocks that the tree lacks, and prepares to serve the others.
    pub(crate) fn update_named_blocks<S: Storage>(
        &mut self,
        context: &mut Context<'_, S>,
    ) -> Result<()> {
        let (now, tip_height) = (context.now, context.tree.get_main_tip().id.height);
        let relays = context.peers.iter().filter(|(_, peer)| peer.relays_statements(now));
        let relay_ids: Vec<_> = relays.map(|(id, _)| *id).collect();
        let unlocated = list_reachable_blocks(context.tree, &relay_ids);
        self.named.fetches.retain(|key, _| unlocated.contains_key(key));
        for (key, blocks) in unlocated {
            let first = Fetch {
                round: 0,
                retry_at: now + ROUND_INTERVAL,
                last_peer: PeerId(0),
                requested: Vec::new(),
                unlinkable_blocks: VecDeque::new(),
            };
            let fetch = self.named.fetches.entry(key).or_insert(first);
            let budget = self.named.budget.get_or_insert_with(|| RequestBudget::new(now));
            if budget.is_exhausted(context) || now < fetch.retry_at {
                continue;
            }
            let tree = &*context.tree;
            fetch
                .unlinkable_blocks
                .retain(|(_, ancestor)| matches!(tree.locate_named(*ancestor), Ok(None)));
            let mut ids = relay_ids.clone();
            ids.sort_by_key(|id| *id <= fetch.last_peer);
            for id in ids.into_iter().take(1 << fetch.round) {
                if budget.is_exhausted(context) {
                    break;
                }
                let Some(session) = self.sessions.get_mut(&id) else { continue };
                fetch.last_peer = id;
                // A reply may be useless, so it must leave a slow peer's link to other requests.
                if session.jobs().values().any(|job| job.count > 0 && job.sent_at < now) {
                    continue;
                }
                let overlap = compute_header_count(&context.peers[&id]).min(8 << fetch.round);
                for &block in &blocks {
                    let mut heights = [tip_height, context.tree.get_pin(id).id.height].into_iter();
                    let Some(base_height) = heights.find(|it| is_near(block, *it)) else {
                        continue;
                    };
                    let count =
                        MAX_BRANCH_LENGTH.min(block.height.saturating_sub(base_height) + overlap);
                    let count = count.min(fetch.find_unlinkable_distance(block).unwrap_or(count));
                    if count > 0
                        && session.jobs().values().all(|job| job.end != Some(block))
                        && let Some(buffer) = session.reserve_reply(context, JobKind::Named, count)
                    {
                        session.send_request(context, buffer, vec![block], Some(block));
                        budget
                            .bytes
                            .charge(count as f64 * context.tree.chain().header_length() as f64);
                    }
                }
            }
            fetch.retry_at =
                now + if fetch.round < LAST_ROUND { ROUND_INTERVAL } else { RETRY_INTERVAL };
            fetch.round = LAST_ROUND.min(fetch.round + 1);
            fetch.requested = blocks;
        }
        self.renew_skeletons(context);
        self.named.update_side_branches(context)
    }

    /// The tip of a peer whose headers are not needed never enters the tree, so only a new skeleton
    /// shows how much of the main log it has. That is repeated while it moves the pin.
    fn renew_skeletons<S: Storage>(&mut self, context: &mut Context<'_, S>) {
        let (now, leader) = (context.now, context.tree.find_leader());
        let (renewals, tip_height) =
            (&mut self.named.renewals, context.tree.get_main_tip().id.height);
        renewals.retain(|id, _| self.sessions.contains_key(id));
        for (id, session) in &mut self.sessions {
            if !session.has_skeleton() || !session.is_due(now) || !session.jobs().is_empty() {
                continue;
            }
            let (pin, claim) = (context.tree.get_pin(*id), context.peers[id].claim());
            let previous = renewals.get(id);
            if pin.log == LogId::MAIN
                && pin.id.height < tip_height.min(claim.height.saturating_sub(1))
                && previous.is_none_or(|it| it.pin != pin.id && it.retry_at <= now)
                && !context.needs_headers(*id, &claim, leader)
            {
                let count = previous.map_or(0, |it| LAST_ROUND.min(it.count + 1));
                let delay = RETRY_INTERVAL.min(ROUND_INTERVAL * f64::from(1 << count));
                renewals.insert(*id, Renewal { pin: pin.id, count, retry_at: now + delay });
                session.cancel_plan(context);
            }
        }
    }

    /// Links the reply to a [`JobKind::Named`] request. It says nothing about its sender's chain.
    pub(super) fn handle_named_reply<S: Storage>(
        &mut self,
        context: &mut Context<'_, S>,
        id: PeerId,
        job: &Job,
        batch: &HeaderBatch,
    ) -> Result<()> {
        let (tree, hashes) = (&mut *context.tree, batch.hashes());
        let Some(last) = job.end.filter(|end| hashes.last() == Some(&end.hash)) else {
            return Ok(());
        };
        let Some(height) = last.height.checked_sub(hashes.len() as u64) else { return Ok(()) };
        let parent = BlockId { height, hash: tree.chain().parse_header(batch.header(0)).parent };
        let mut record_failure = |ancestor| {
            let fetches = self.named.fetches.values_mut().filter(|it| it.requested.contains(&last));
            fetches.for_each(|fetch| fetch.record_failure(context.now, [parent, last], ancestor));
        };
        let Some(link) = tree.find_link(parent, batch)? else {
            record_failure((hashes.len() as u64 >= MAX_BRANCH_LENGTH).then_some(parent));
            return Ok(());
        };
        let extension = tree.extend(link, batch, context.unix_seconds)?;
        if let Some(rejection @ Rejection::Invalid { .. }) = extension.rejection {
            context.peers.close(id, DisconnectCause::Violation(rejection.to_string()));
        } else if extension.rejection.is_some() {
            let mut blocks =
                (height + 1..).zip(hashes).map(|(height, &hash)| BlockId { height, hash });
            record_failure(blocks.find(|block| block.height > extension.last.id.height));
        } else if extension.new_count > 0 {
            cov_mark::hit!(named_block_is_fetched);
            // On a fast chain the signer has named its next block by now, which this peer gets first.
            if let Some(fetch) =
                self.named.fetches.values_mut().find(|it| it.requested.contains(&extension.last.id))
            {
                (fetch.round, fetch.last_peer) = (0, PeerId(id.0 - 1));
                fetch.retry_at = fetch.retry_at.min(context.now + ROUND_INTERVAL);
            }
        }
        Ok(())
    }
}

impl NamedBlocks {
    /// Requests each block again, after the rules for accepting a chain have changed.
    pub(super) fn restart_fetches(&mut self) {
        self.fetches.clear();
    }

    fn update_side_branches<S: Storage>(&mut self, context: &Context<'_, S>) -> Result<()> {
        let tree = &*context.tree;
        let get_length = |node: HeaderNode| node.id.height - tree.find_fork(node).id.height;
        let nodes = tree
            .iter_named_nodes()
            .filter(|it| tree.is_stored(*it) && get_length(*it) <= MAX_BRANCH_LENGTH);
        let mut nodes: BTreeMap<_, _> = nodes.map(|node| (node.id, node)).collect();
        // After a reorg, a branch may start at another height.
        self.side_branches.0.retain(|branch| {
            let is_current = |node: &HeaderNode| get_length(*node) == branch.records.len() as u64;
            nodes.get(&branch.tip).is_some_and(is_current) && nodes.remove(&branch.tip).is_some()
        });
        for (tip, node) in nodes {
            let count = get_length(node);
            let length =
                count as usize * (HeaderRecords::PREFIX_LENGTH + tree.chain().header_length());
            if let Some(reservation) = context.memory.try_reserve(MemoryClass::Body, length) {
                let records = tree.read_chain(node, tip.height + 1 - count..tip.height + 1)?;
                self.side_branches.0.push(Arc::new(SideBranch { tip, records, reservation }));
            }
        }
        Ok(())
    }
}
