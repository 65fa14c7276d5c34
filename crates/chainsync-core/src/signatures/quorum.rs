//! The signatures of the anchor's signers, and the highest block that a quorum of them covers.

use std::cmp::Reverse;
use std::collections::BTreeSet;

use crate::tree::{HeaderNode, Result, Tree};
use crate::{BlockId, BlockSignature, LogId, PublicKey, Storage};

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

/// Two blocks that cannot both be on one chain. A quorum has signed `signed`; `other` is signed
/// by a quorum too, or committed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Conflict {
    pub(super) signed: BlockId,
    pub(super) other: BlockId,
}

/// Keeps at most seven signatures of each signer: the highest in each [`Position`], and outside the
/// main log also the lowest, which headers reach even if newer signatures always arrive first.
#[derive(Debug, Default)]
pub(super) struct Quorum {
    votes: Vec<Vote>,
    /// Never moves to another branch, and never decreases, while the signers stay the same.
    signed: Option<BlockId>,
    conflict: Option<Conflict>,
}

impl Quorum {
    /// Assumes that the main log still has the blocks, until [`Quorum::locate_votes`] has run.
    pub(super) fn from_stored(signatures: &[BlockSignature]) -> Self {
        let create_vote = |&signature| Vote { signature, position: Position::MainLog, node: None };
        Self { votes: signatures.iter().map(create_vote).collect(), ..Self::default() }
    }

    pub(super) fn contains(&self, signature: &BlockSignature) -> bool {
        self.votes.iter().any(|vote| vote.signature == *signature)
    }

    /// Iterates over the signed blocks that the tree has, each with its signer.
    pub(super) fn iter_nodes(&self) -> impl Iterator<Item = (PublicKey, HeaderNode)> {
        self.votes.iter().filter_map(|vote| Some((vote.signature.signer, vote.node?)))
    }

    /// One signature of each signer: the highest on the main log, or with `prefers_evidence` the
    /// highest of a block that the main log lacks.
    pub(super) fn select_signatures(&self, prefers_evidence: bool) -> Vec<BlockSignature> {
        let is_off_main = |vote: &Vote| vote.position != Position::MainLog;
        let mut votes =
            Vec::from_iter(self.votes.iter().filter(|it| prefers_evidence || !is_off_main(it)));
        votes.sort_unstable_by_key(|it| {
            (it.signature.signer, Reverse((is_off_main(it), it.get_height())))
        });
        votes.dedup_by_key(|vote| vote.signature.signer);
        votes.into_iter().map(|vote| vote.signature).collect()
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

    pub(super) fn get_conflict(&self) -> Option<Conflict> {
        self.conflict
    }

    /// The highest block of the main log that `signer` has signed.
    pub(super) fn find_main_height(&self, signer: PublicKey) -> Option<u64> {
        self.iter_heights((signer, Position::MainLog)).max()
    }

    fn iter_heights(&self, group: (PublicKey, Position)) -> impl Iterator<Item = u64> {
        self.votes.iter().filter(move |vote| vote.get_group() == group).map(Vote::get_height)
    }

    /// Whether `vote` is worth verifying. A replayed signature is not.
    pub(super) fn is_improved_by(&self, vote: &Vote) -> bool {
        self.iter_heights(vote.get_group()).all(|height| height < vote.get_height())
    }

    /// Adds a vote whose signature is valid.
    pub(super) fn insert(&mut self, vote: Vote) {
        self.votes.push(vote);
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

    /// Forgets every conclusion, and the votes of keys that are not in `signers`.
    pub(super) fn reset(&mut self, signers: &BTreeSet<PublicKey>) {
        self.votes.retain(|vote| signers.contains(&vote.signature.signer));
        (self.signed, self.conflict) = (None, None);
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
        irreversible: BlockId,
    ) -> Result<Option<HeaderNode>> {
        let covered =
            self.votes.iter().filter(|vote| self.count_covering_signers(tree, vote) >= quorum);
        let mut blocks: Vec<_> = covered.map(|vote| (vote.signature.block, vote.node)).collect();
        let locate = |block| tree.locate_named(block).map(|node| (block, node));
        blocks.extend(self.signed.map(locate).transpose()?);
        blocks.sort_by_key(|(block, _)| *block);
        blocks.dedup();
        let highest = blocks.iter().rev().find_map(|(_, node)| *node);
        // Blocks that are all ancestors of the highest one agree with each other.
        let references = [Some(locate(irreversible)?), highest.map(|node| (node.id, Some(node)))];
        let pairs = references.iter().flatten().flat_map(|it| blocks.iter().map(move |b| (b, it)));
        for (signed, other) in pairs.chain(blocks.iter().zip(blocks.iter().skip(1))) {
            if self.conflict.is_none() && are_conflicting(tree, *signed, *other)? {
                self.conflict = Some(Conflict { signed: signed.0, other: other.0 });
            }
        }
        self.signed = highest.map(|node| node.id).max(self.signed);
        Ok(highest.filter(|_| self.conflict.is_none()))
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

    fn count_covering_signers(&self, tree: &Tree<impl Storage>, target: &Vote) -> usize {
        count_signers(self.votes.iter().filter(|vote| match target.node.zip(vote.node) {
            Some((target, node)) => tree.is_ancestor(target, node),
            None => vote.signature.block == target.signature.block,
        }))
    }
}

fn count_signers<'a>(votes: impl Iterator<Item = &'a Vote>) -> usize {
    votes.map(|vote| vote.signature.signer).collect::<BTreeSet<_>>().len()
}

/// Whether it is proven that neither block is an ancestor of the other.
fn are_conflicting(
    tree: &Tree<impl Storage>,
    left: (BlockId, Option<HeaderNode>),
    right: (BlockId, Option<HeaderNode>),
) -> Result<bool> {
    let ((lower, _), (higher, node)) = if left.0 < right.0 { (left, right) } else { (right, left) };
    Ok(match node {
        _ if lower.height == higher.height => lower != higher,
        Some(node) => tree.read_ancestor(node, lower.height)?.is_some_and(|it| it.id != lower),
        None => false,
    })
}
