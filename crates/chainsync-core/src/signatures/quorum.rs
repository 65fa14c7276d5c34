//! The signatures of the anchor's signers, and the highest block that a quorum of them covers.

use std::cmp::Reverse;
use std::collections::BTreeSet;

use crate::tree::{HeaderNode, Result, Tree};
use crate::{BlockId, BlockSignature, CommitState, LogId, PublicKey, Storage};

/// A block, and its header if the tree has that.
type NamedBlock = (BlockId, Option<HeaderNode>);

/// Where a signed block is in the tree of verified headers.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Position {
    MainLog,
    SideBranch,
    /// No branch has it, and the main log has another block at its height.
    UnknownBranch,
    /// No branch has it, and the main log ends below it.
    AboveTip,
}

/// A signature, and where its block was at the last update.
#[derive(Clone, Copy, Debug)]
pub(super) struct Vote {
    signature: BlockSignature,
    position: Position,
    node: Option<HeaderNode>,
}

impl Vote {
    pub(super) fn locate(signature: BlockSignature, tree: &Tree<impl Storage>) -> Result<Self> {
        let node = tree.locate_named(signature.block)?;
        let position = match node {
            Some(node) if node.log == LogId::MAIN => Position::MainLog,
            Some(_) => Position::SideBranch,
            None if signature.block.height > tree.get_main_tip().id.height => Position::AboveTip,
            None => Position::UnknownBranch,
        };
        Ok(Self { signature, position, node })
    }

    fn get_height(&self) -> u64 {
        self.signature.block.height
    }

    fn get_group(&self) -> (PublicKey, Position) {
        (self.signature.signer, self.position)
    }
}

/// Two blocks that cannot both be on one chain. It is part of the commit record, because a restart
/// loses the headers that prove it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub struct SignerConflict {
    /// A quorum has signed this block.
    pub signed: BlockId,
    /// A quorum has signed this one too, or the node has released it for execution.
    pub other: BlockId,
    /// If `other` was released: the node's chain leaves that of `signed` at or below this height.
    pub max_fork_height: Option<u64>,
}

impl SignerConflict {
    /// Whether it holds for a node whose blocks are irreversible up to `released_height`.
    pub fn applies_at(&self, released_height: u64) -> bool {
        self.max_fork_height.is_none_or(|height| height < released_height)
    }
}

/// Keeps at most seven signatures of each signer: the highest in each [`Position`], and outside the
/// main log also the lowest, which headers reach even if newer signatures always arrive first.
#[derive(Debug, Default)]
pub(super) struct Quorum {
    votes: Vec<Vote>,
    /// Never moves to another branch, and never decreases, while the signers stay the same.
    signed: Option<BlockId>,
    conflict: Option<SignerConflict>,
    /// During a conflict, one signature of each key that it depends on.
    evidence: Vec<BlockSignature>,
    /// See [`crate::Anchor::revoked_height`].
    revoked_height: u64,
}

impl Quorum {
    /// Assumes that the main log still has the blocks, until [`Quorum::locate_votes`] has run.
    pub(super) fn from_stored(state: &CommitState) -> Self {
        let create_vote = |&signature| Vote { signature, position: Position::MainLog, node: None };
        Self {
            votes: state.signatures.iter().map(create_vote).collect(),
            signed: None,
            conflict: state.signer_conflict,
            evidence: state.signatures.clone(),
            revoked_height: 0,
        }
    }

    pub(super) fn contains(&self, signature: &BlockSignature) -> bool {
        self.votes.iter().any(|vote| vote.signature == *signature)
    }

    /// Iterates over the signed blocks that the tree has, each with its signer.
    pub(super) fn iter_nodes(&self) -> impl Iterator<Item = (PublicKey, HeaderNode)> {
        self.votes.iter().filter_map(|vote| Some((vote.signature.signer, vote.node?)))
    }

    /// One signature of each signer: the highest on the main log, or with `prefers_evidence` the
    /// highest of a block that the main log lacks. During a conflict, those that prove it.
    pub(super) fn select_signatures(&self, prefers_evidence: bool) -> Vec<BlockSignature> {
        if self.conflict.is_some() {
            return self.evidence.clone();
        }
        let is_off_main = |vote: &Vote| vote.position != Position::MainLog;
        let mut votes =
            Vec::from_iter(self.votes.iter().filter(|it| prefers_evidence || !is_off_main(it)));
        votes.sort_unstable_by_key(|it| {
            (it.signature.signer, Reverse((is_off_main(it), it.get_height())))
        });
        votes.dedup_by_key(|vote| vote.signature.signer);
        votes.into_iter().map(|vote| vote.signature).collect()
    }

    /// Returns the fewest signatures outside the main log that complete the `quorum` of `signed`.
    pub(super) fn select_side_signatures(
        &self,
        tree: &Tree<impl Storage>,
        signed: HeaderNode,
        quorum: usize,
    ) -> Vec<BlockSignature> {
        let mut votes = Vec::from_iter(self.iter_covering_votes(tree, (signed.id, Some(signed))));
        let is_off_main = |vote: &Vote| vote.position != Position::MainLog;
        votes.sort_unstable_by_key(|it| (it.signature.signer, is_off_main(it), it.get_height()));
        votes.dedup_by_key(|vote| vote.signature.signer);
        votes.sort_by_key(|vote| (is_off_main(vote), vote.get_height()));
        votes.into_iter().take(quorum).filter(|it| is_off_main(it)).map(|it| it.signature).collect()
    }

    pub(super) fn iter_key_heights(&self, signer: PublicKey) -> impl Iterator<Item = u64> {
        self.votes.iter().filter(move |vote| vote.signature.signer == signer).map(Vote::get_height)
    }

    fn iter_votes_above(&self, height: u64) -> impl Iterator<Item = &Vote> + Clone {
        self.votes.iter().filter(move |vote| vote.get_height() > height)
    }

    /// The highest block above `signed_height` that `signer` has signed and the tree lacks.
    pub(super) fn find_unlocated_block(
        &self,
        signer: PublicKey,
        signed_height: u64,
    ) -> Option<BlockId> {
        let votes = self.iter_votes_above(signed_height);
        let unlocated = votes.filter(|vote| vote.signature.signer == signer && vote.node.is_none());
        unlocated.map(|vote| vote.signature.block).max()
    }

    /// Counts the signers of blocks above `signed_height` that the main log lacks.
    pub(super) fn count_signers_off_main(&self, signed_height: u64) -> usize {
        let votes = self.iter_votes_above(signed_height);
        count_signers(votes.filter(|vote| vote.position != Position::MainLog))
    }

    pub(super) fn get_signed_height(&self) -> u64 {
        self.signed.map_or(0, |block| block.height)
    }

    pub(super) fn get_conflict(&self) -> Option<SignerConflict> {
        self.conflict
    }

    /// The highest block of the main log that `signer` has signed.
    pub(super) fn find_main_height(&self, signer: PublicKey) -> Option<u64> {
        self.iter_heights((signer, Position::MainLog)).max()
    }

    /// The highest block above the main tip that `signer` has signed and no branch has.
    pub(super) fn find_height_above_tip(&self, signer: PublicKey) -> Option<u64> {
        self.iter_heights((signer, Position::AboveTip)).max()
    }

    fn iter_heights(&self, group: (PublicKey, Position)) -> impl Iterator<Item = u64> {
        self.votes.iter().filter(move |vote| vote.get_group() == group).map(Vote::get_height)
    }

    /// Whether `vote` is worth verifying. A replayed signature is not.
    pub(super) fn is_improved_by(&self, vote: &Vote) -> bool {
        vote.get_height() > self.revoked_height
            && self.iter_heights(vote.get_group()).all(|height| height < vote.get_height())
    }

    /// Adds a vote whose signature is valid.
    pub(super) fn insert(&mut self, vote: Vote) {
        self.votes.extend((vote.get_height() > self.revoked_height).then_some(vote));
        self.remove_superseded_votes();
    }

    fn remove_superseded_votes(&mut self) {
        for index in (0..self.votes.len()).rev() {
            let vote = self.votes.remove(index);
            let is_lowest = self.iter_heights(vote.get_group()).all(|it| it > vote.get_height());
            if self.is_improved_by(&vote) || (is_lowest && vote.position != Position::MainLog) {
                self.votes.insert(index, vote);
            }
        }
    }

    /// Forgets the signed block, and the votes and evidence of keys that are not in `signers`.
    pub(super) fn reset(&mut self, signers: &BTreeSet<PublicKey>) {
        self.votes.retain(|vote| signers.contains(&vote.signature.signer));
        self.signed = None;
        let previous_count = self.evidence.len();
        self.evidence.retain(|signature| signers.contains(&signature.signer));
        // A key may be replaced for any reason, so the node's own chain stays in doubt while a
        // listed one contradicts it.
        let min_count = |it: &SignerConflict| it.max_fork_height.map_or(previous_count, |_| 1);
        self.conflict.take_if(|conflict| self.evidence.len() < min_count(conflict));
    }

    /// Voids the signatures up to `height`, and a conflict that rests on one. Returns whether that is
    /// a new height, after which the caller must [`Quorum::reset`] the signed block.
    pub(super) fn revoke_signatures(&mut self, height: u64) -> bool {
        self.votes.retain(|vote| vote.get_height() > height);
        self.conflict.take_if(|it| {
            it.signed.height <= height
                || (it.max_fork_height.is_none() && it.other.height <= height)
        });
        std::mem::replace(&mut self.revoked_height, height) != height
    }

    /// Finds each signed block again after a change of `tree`.
    pub(super) fn locate_votes(&mut self, tree: &Tree<impl Storage>) -> Result<()> {
        let votes = self.votes.iter().map(|vote| Vote::locate(vote.signature, tree));
        self.votes = votes.collect::<Result<_>>()?;
        self.remove_superseded_votes();
        Ok(())
    }

    /// Returns the highest verified header that `quorum` signers have signed, or signed a
    /// descendant of. Returns `None` if there is none or there is a conflict.
    pub(super) fn find_signed_node(
        &mut self,
        tree: &Tree<impl Storage>,
        quorum: usize,
        durable: &CommitState,
    ) -> Result<Option<HeaderNode>> {
        // A rejected block leaves the main log before the record withdraws its release.
        let released =
            if tree.is_on_main(durable.released)? { durable.released } else { durable.committed };
        let mut blocks = Vec::from_iter(self.votes.iter().map(|it| (it.signature.block, it.node)));
        blocks.retain(|block| count_signers(self.iter_covering_votes(tree, *block)) >= quorum);
        let locate = |block| tree.locate_named(block).map(|node| (block, node));
        blocks.extend(self.signed.map(locate).transpose()?);
        blocks.sort_by_key(|(block, _)| *block);
        blocks.dedup();
        let highest = blocks.iter().rev().find_map(|(_, node)| *node);
        let (committed, released) = (locate(durable.committed)?, locate(released)?);
        let checkpoint_height = tree.anchor.find_checkpoint_height(tree.get_main_tip().id.height);
        let trusted_height =
            highest.map_or(0, |it| tree.find_fork(it).id.height).max(checkpoint_height);
        let is_overruled = |conflict: &SignerConflict| {
            self.evidence.len() < quorum && conflict.max_fork_height < Some(trusted_height)
        };
        let mut conflict =
            self.conflict.filter(|it| it.applies_at(released.0.height) && !is_overruled(it));
        // Blocks that are all ancestors of the highest one agree with each other.
        let references = [Some(committed), Some(released), highest.map(|it| (it.id, Some(it)))];
        let pairs = references.iter().flatten().flat_map(|it| blocks.iter().map(move |b| (b, it)));
        for (&signed, &other) in pairs.chain(blocks.iter().zip(blocks.iter().skip(1))) {
            if conflict.is_none() && are_conflicting(tree, signed, other)? {
                let is_released = other == committed || other == released;
                let max_fork_height = is_released.then(|| match signed.1 {
                    Some(node) => tree.find_fork(node).id.height,
                    None => signed.0.height.saturating_sub(1),
                });
                conflict =
                    Some(SignerConflict { signed: signed.0, other: other.0, max_fork_height });
                let disputed = if is_released { &[signed][..] } else { &[signed, other] };
                self.evidence = self.list_evidence(tree, disputed, quorum);
            }
        }
        (self.conflict, self.signed) = (conflict, highest.map(|node| node.id).max(self.signed));
        Ok(highest.filter(|_| conflict.is_none()))
    }

    /// Returns one signature of each key that covers one of `blocks`. If later votes have replaced
    /// those of a quorum, any key may have been in it.
    fn list_evidence(
        &self,
        tree: &Tree<impl Storage>,
        blocks: &[NamedBlock],
        quorum: usize,
    ) -> Vec<BlockSignature> {
        let mut votes: Vec<&Vote> = Vec::new();
        for &block in blocks {
            let covering = self.iter_covering_votes(tree, block);
            let is_complete = count_signers(covering.clone()) >= quorum;
            votes.extend(covering.chain(self.votes.iter().filter(|_| !is_complete)));
        }
        votes.sort_by_key(|vote| vote.signature.signer);
        votes.dedup_by_key(|vote| vote.signature.signer);
        votes.into_iter().map(|vote| vote.signature).collect()
    }

    /// The blocks of the votes above `signed_height` whose headers are not stored, if `quorum`
    /// signers have a vote above that height.
    pub(super) fn list_missing_blocks(
        &self,
        tree: &Tree<impl Storage>,
        quorum: usize,
        signed_height: u64,
    ) -> Vec<BlockId> {
        let votes = self.iter_votes_above(signed_height);
        let has_quorum = count_signers(votes.clone()) >= quorum;
        let missing =
            votes.filter(|vote| has_quorum && !vote.node.is_some_and(|it| tree.is_stored(it)));
        missing.map(|vote| vote.signature.block).collect()
    }

    /// Iterates over the votes for `block` or a descendant.
    fn iter_covering_votes(
        &self,
        tree: &Tree<impl Storage>,
        (block, node): NamedBlock,
    ) -> impl Iterator<Item = &Vote> + Clone {
        self.votes.iter().filter(move |vote| match node.zip(vote.node) {
            Some((target, node)) => tree.is_ancestor(target, node),
            None => vote.signature.block == block,
        })
    }
}

fn count_signers<'a>(votes: impl Iterator<Item = &'a Vote>) -> usize {
    votes.map(|vote| vote.signature.signer).collect::<BTreeSet<_>>().len()
}

/// Whether it is proven that neither block is an ancestor of the other.
fn are_conflicting(tree: &Tree<impl Storage>, left: NamedBlock, right: NamedBlock) -> Result<bool> {
    let ((lower, _), (higher, node)) = if left.0 < right.0 { (left, right) } else { (right, left) };
    Ok(match node {
        _ if lower.height == higher.height => lower != higher,
        Some(node) => tree.read_ancestor(node, lower.height)?.is_some_and(|it| it.id != lower),
        None => false,
    })
}
