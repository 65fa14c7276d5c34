//! What the tree knows about the blocks that signers name. A liar with unlimited work can exhaust
//! the spool quota, so a named block must be found even on a branch whose headers were discarded.

use std::collections::BTreeMap;
use std::mem::discriminant;
use std::ops::RangeInclusive;

use super::{Branch, Finality, HeaderNode, Result, Tree};
use crate::meter::Seconds;
use crate::{BlockId, LogId, PeerId, PublicKey, Storage};

/// The ids of the pins that keep named blocks. No connection has one of them.
const SIGNED_PIN: PeerId = PeerId(1 << 63);
const QUORUM_TIP_PIN: PeerId = PeerId(SIGNED_PIN.0 + 1);
const TARGET_PIN: PeerId = PeerId(SIGNED_PIN.0 + 2);
const RIVAL_PIN: PeerId = PeerId(SIGNED_PIN.0 + 3);
const DEEPEST_RIVAL_PIN: PeerId = PeerId(SIGNED_PIN.0 + 4);
/// Owns what a signer keeps of the chains of its sources.
const KEPT_PINS: [PeerId; 3] = [TARGET_PIN, RIVAL_PIN, DEEPEST_RIVAL_PIN];
const OTHER_PINS: RangeInclusive<PeerId> = PeerId(SIGNED_PIN.0 + 5)..=PeerId(SIGNED_PIN.0 + 1023);
pub(super) const NAMED_PINS: RangeInclusive<PeerId> = SIGNED_PIN..=*OTHER_PINS.end();

const MIN_REFETCH_DELAY: Seconds = 2.0;

/// The located blocks that signers name.
#[derive(Debug, Default)]
pub(crate) struct NamedNodes {
    /// The block that a quorum has signed. It excludes every chain without it, like a checkpoint.
    pub(crate) signed: Option<HeaderNode>,
    pub(crate) quorum_tip: Option<HeaderNode>,
    /// On a follower, the last header that belongs in the main log.
    pub(crate) target: Option<HeaderNode>,
    /// What single signers name.
    pub(crate) others: Vec<HeaderNode>,
}

#[derive(Debug, Default)]
pub(super) struct Trust {
    /// Headers up to this height need no source. Released ones do, since a release can be withdrawn.
    pub(super) committed_height: u64,
    /// The named blocks that a quorum depends on, and whose headers are not stored. A branch that
    /// discards one of them keeps it as a sample.
    pub(super) missing_blocks: Vec<BlockId>,
    /// On a follower, the newest signed block and tip of each signer that the tree lacks.
    unlocated_blocks: BTreeMap<PublicKey, Vec<BlockId>>,
    /// Signatures cover no higher block, because the live signers may have abandoned it.
    max_signed_height: Option<u64>,
    /// The backoff of [`Tree::refetch_unchecked_branches`], and the main log's height at that time.
    refetch_at: Seconds,
    refetch_delay: Seconds,
    refetch_height: u64,
}

impl Branch {
    /// Whether `id` is one of its discarded headers that it can still identify.
    fn has_sample(&self, id: BlockId) -> bool {
        self.is_truncated() && (self.tip.id == id || self.samples.binary_search(&id).is_ok())
    }
}

impl<S: Storage> Tree<S> {
    /// Sets the rule. If that or the signers' keys have changed, forgets every named block. A signer that
    /// stays one keeps what its sources have confirmed.
    pub(crate) fn set_finality(&mut self, finality: Finality, has_new_keys: bool) {
        if !has_new_keys && discriminant(&finality) == discriminant(&self.finality) {
            return;
        }
        let keeps_sources = self.finality.has_sources() && finality.has_sources();
        self.pins
            .retain(|id, _| !NAMED_PINS.contains(id) || (keeps_sources && KEPT_PINS.contains(id)));
        self.clear_recorded_tips();
        self.trust = Trust { committed_height: self.trust.committed_height, ..Trust::default() };
        if !keeps_sources {
            self.finality = finality;
            self.adopt_main_log();
        }
    }

    /// Follows the committed height, and which connections are to a signer's `sources`.
    pub(crate) fn update_trust(
        &mut self,
        committed_height: u64,
        sources: impl Iterator<Item = PeerId>,
    ) {
        self.trust.committed_height = committed_height;
        self.finality.update_sources(|it| it.peers = sources.collect());
    }

    /// The heights of the missing blocks. A chain that may have them is worth fetching up to there,
    /// from any peer and whatever its work.
    pub(crate) fn get_missing_heights(&self) -> Option<RangeInclusive<u64>> {
        let heights = self.trust.missing_blocks.iter().map(|block| block.height);
        Some(heights.clone().min()?..=heights.max()?)
    }

    pub(crate) fn get_unlocated_blocks(&self) -> &BTreeMap<PublicKey, Vec<BlockId>> {
        &self.trust.unlocated_blocks
    }

    pub(crate) fn set_named_nodes(
        &mut self,
        nodes: NamedNodes,
        missing_blocks: Vec<BlockId>,
        unlocated_blocks: BTreeMap<PublicKey, Vec<BlockId>>,
    ) {
        let is_signer = self.finality.has_sources();
        let target = if is_signer { self.get_target() } else { nodes.target };
        let rivals = [RIVAL_PIN, DEEPEST_RIVAL_PIN].map(|id| self.pins.get(&id).copied());
        let others = nodes.others.into_iter().filter(|node| node.log != LogId::MAIN).map(Some);
        let nodes =
            [nodes.signed, nodes.quorum_tip, target].into_iter().chain(rivals).chain(others);
        self.pins.retain(|id, _| !NAMED_PINS.contains(id));
        let ids = (NAMED_PINS.start().0..=NAMED_PINS.end().0).map(PeerId);
        self.pins.extend(ids.zip(nodes).filter_map(|(id, node)| Some((id, node?))));
        (self.trust.missing_blocks, self.trust.unlocated_blocks) =
            (missing_blocks, unlocated_blocks);
        let target_height = target.map_or(0, |node| self.find_fork(node).id.height);
        self.finality
            .set_named_height(self.finality.get_named_height().map(|it| it.max(target_height)));
        if self.find_max_relayed_height().is_none() {
            self.finality.set_named_height(None);
        }
    }

    /// Returns the highest header that peers may learn of unasked, if the main log goes on with
    /// headers that no quorum has named, or on a signer, that no listed source has had.
    pub(crate) fn find_max_relayed_height(&self) -> Option<u64> {
        let height = match self.finality.get_named_height() {
            Some(height) => height.max(self.get_trusted_height()).max(self.trust.committed_height),
            None => self.get_chosen_tip().id.height,
        };
        (height < self.get_main_tip().id.height).then_some(height)
    }

    pub(crate) fn set_max_signed_height(&mut self, height: u64) {
        self.trust.max_signed_height = Some(height);
    }

    pub(crate) fn get_signed_node(&self) -> Option<HeaderNode> {
        self.pins.get(&SIGNED_PIN).copied()
    }

    pub(crate) fn get_quorum_tip(&self) -> Option<HeaderNode> {
        self.pins.get(&QUORUM_TIP_PIN).copied()
    }

    pub(crate) fn withdraw_quorum_tip(&mut self) {
        self.pins.remove(&QUORUM_TIP_PIN);
    }

    pub(super) fn get_target(&self) -> Option<HeaderNode> {
        self.pins.get(&TARGET_PIN).copied()
    }

    /// Iterates over the best header of each source, and those that [`Tree::keep_source_nodes`] kept.
    pub(super) fn iter_source_nodes(&self) -> impl Iterator<Item = HeaderNode> {
        let ids = self.finality.iter_sources().chain(KEPT_PINS);
        ids.filter_map(|id| self.pins.get(&id).copied())
    }

    /// Keeps a signer's best header, and its heaviest and deepest future ones, candidates after their
    /// source has left, or must send them again.
    pub(super) fn keep_source_nodes(&mut self) {
        if self.finality.has_sources() {
            let best = self.find_best().or(self.get_target());
            self.set_kept_nodes([
                best,
                self.find_heaviest_future_tip(),
                self.find_deepest_future_tip(),
            ]);
        }
    }

    fn set_kept_nodes(&mut self, nodes: [Option<HeaderNode>; KEPT_PINS.len()]) {
        for (id, node) in KEPT_PINS.into_iter().zip(nodes) {
            self.pins.remove(&id);
            self.pins.extend(node.map(|node| (id, node)));
        }
    }

    /// Replaces what [`Tree::keep_source_nodes`] has kept by the best of `nodes`.
    pub(super) fn replace_kept_nodes(&mut self, nodes: &[HeaderNode]) {
        let rank =
            |it: &HeaderNode| (self.is_anchored(*it), it.work, self.find_fork(*it).id.height);
        let best = nodes.iter().map(|node| self.find_present(*node)).max_by_key(rank);
        let heaviest = nodes.iter().copied().max_by_key(rank);
        let deepest = best.and_then(|best| {
            let heavier =
                nodes.iter().copied().filter(|it| it.work > best.work && self.is_anchored(*it));
            heavier.min_by_key(|it| {
                (self.find_common_ancestor(*it, best).id.height, std::cmp::Reverse(it.work))
            })
        });
        self.set_kept_nodes([best, heaviest, deepest]);
    }

    /// Iterates over the blocks outside the main log that single signers name.
    pub(crate) fn iter_named_nodes(&self) -> impl Iterator<Item = HeaderNode> {
        self.pins.range(OTHER_PINS).map(|(_, node)| *node).filter(|node| node.log != LogId::MAIN)
    }

    /// The highest block of the main log that a checkpoint or a quorum's signatures cover.
    pub(crate) fn get_trusted_height(&self) -> u64 {
        let signed_height = self.get_signed_node().map_or(0, |node| self.find_fork(node).id.height);
        let signed_height = signed_height.min(self.trust.max_signed_height.unwrap_or(u64::MAX));
        self.anchor.find_checkpoint_height(self.get_main_tip().id.height).max(signed_height)
    }

    /// Finds `id`, also if it was discarded while it was one of the missing blocks. The work of a
    /// discarded header is only a lower bound.
    pub(crate) fn locate_named(&self, id: BlockId) -> Result<Option<HeaderNode>> {
        Ok(self.locate(self.get_genesis(), id)?.or_else(|| {
            // Moving on to a newer copy would abandon the placeholder that is being fetched again.
            let branches = self.branches.values().filter(|branch| branch.has_sample(id));
            let branch = branches.max_by_key(|it| it.is_placeholder)?;
            cov_mark::hit!(signed_block_was_discarded);
            Some(HeaderNode { log: branch.tip.log, id, work: branch.base.work })
        }))
    }

    fn is_selected(&self, branch: &Branch) -> bool {
        let nodes = [self.get_signed_node(), self.get_target()];
        nodes.into_iter().flatten().any(|node| node.log == branch.tip.log)
    }

    /// Removes the branches of discarded headers that duplicate the chain to follow, so that their
    /// peers send them again.
    pub(crate) fn remove_discarded_copies(&mut self) -> Result<()> {
        let named = [self.get_signed_node(), self.get_target()].into_iter().flatten();
        let awaited = named.filter(|node| self.branches[&node.log].is_placeholder);
        let mut logs = Vec::new();
        for branch in self.branches.values().filter(|it| it.is_truncated() && !self.is_selected(it))
        {
            // Headers ahead of the clock are discarded even if a placeholder awaits them.
            let is_awaited =
                branch.future.is_none() && awaited.clone().any(|node| branch.has_sample(node.id));
            // A copy of the main log seems to fork below the signed block, and is never chosen.
            if is_awaited || branch.samples.first().map_or(Ok(false), |id| self.is_on_main(*id))? {
                logs.push(branch.tip.log);
            }
        }
        logs.into_iter().try_for_each(|log| self.remove_branch(log))
    }

    /// Makes peers send again each branch that may have discarded a missing block unnoticed, once it
    /// reaches the `quorum_height` that a quorum of keys has signed. So a stolen key cannot restart
    /// the download of the right branch before that. The delay doubles.
    pub(crate) fn refetch_unchecked_branches(
        &mut self,
        now: Seconds,
        quorum_height: u64,
    ) -> Result<()> {
        let (height, trust) = (self.get_trusted_height(), &mut self.trust);
        if std::mem::replace(&mut trust.refetch_height, height) != height {
            (trust.refetch_at, trust.refetch_delay) =
                (trust.refetch_at.min(now + MIN_REFETCH_DELAY), 0.0);
        }
        let is_unchecked = |branch: &&Branch| {
            let heights = branch.stored_height + 1..=branch.tip.id.height;
            let mut blocks = self.trust.missing_blocks.iter();
            blocks.any(|id| heights.contains(&id.height) && !branch.checked_blocks.contains(id))
                && branch.tip.id.height >= quorum_height
                && !self.is_selected(branch)
        };
        let logs: Vec<_> =
            self.branches.values().filter(is_unchecked).map(|it| it.tip.log).collect();
        if logs.is_empty() || now < self.trust.refetch_at {
            return Ok(());
        }
        self.trust.refetch_delay = MIN_REFETCH_DELAY.max(2.0 * self.trust.refetch_delay);
        self.trust.refetch_at = now + self.trust.refetch_delay;
        logs.into_iter().try_for_each(|log| self.forget_discarded_headers(log))
    }

    /// Cuts `log` back to its stored headers, which the chains of other peers may share.
    fn forget_discarded_headers(&mut self, log: LogId) -> Result<()> {
        let Some((base, height)) = self.get_stored_range(log) else { return Ok(()) };
        match self.read_ancestor(self.get_tip(log), height)?.filter(|last| *last != base) {
            Some(last) => self.cut_branch(last),
            None => self.remove_branch(log),
        }
    }
}
