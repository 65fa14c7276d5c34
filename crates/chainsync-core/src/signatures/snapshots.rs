//! The signers' statements about the snapshots that their executors have exported.

use std::collections::BTreeMap;

use super::{PublicKey, Signatures, SigningKey, Statement};
use crate::tree::{Result, Tree};
use crate::{Anchor, BlockHash, BlockId, ImportedSnapshot, SnapshotId, StallReason, Storage};

const DOMAIN: &[u8] = b"chainsync snapshot 1\n";

/// A signer's statement that its own executor has exported a snapshot.
#[derive(Clone, Copy, Debug, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub struct SnapshotSignature {
    /// Who signed.
    pub signer: PublicKey,
    /// What its executor exported.
    pub snapshot: SnapshotId,
    /// Ed25519 signature of the genesis hash and `snapshot`.
    #[serde(with = "serde_bytes")]
    pub signature: [u8; 64],
}

impl SnapshotSignature {
    /// A node keeps this many of each key, the highest ones. It keeps as many snapshots.
    pub const MAX_COUNT_PER_KEY: usize = 2;

    /// Whether `signer` signed `snapshot` for the chain that starts at `genesis_hash`.
    pub fn is_valid(&self, genesis_hash: BlockHash) -> bool {
        self.signer.verify(&encode_statement(genesis_hash, self.snapshot), &self.signature)
    }
}

impl SigningKey {
    /// States that this key's executor has exported `snapshot` on the chain that starts at `genesis_hash`.
    pub fn sign_snapshot(
        &self,
        genesis_hash: BlockHash,
        snapshot: SnapshotId,
    ) -> SnapshotSignature {
        let signature = self.sign(&encode_statement(genesis_hash, snapshot));
        SnapshotSignature { signer: self.public_key(), snapshot, signature }
    }
}

impl Anchor {
    /// Returns the snapshots that a node with this anchor accepts once it has `signatures`, which
    /// are verified for the chain that starts at `genesis_hash`.
    pub fn list_trusted_snapshots(
        &self,
        genesis_hash: BlockHash,
        signatures: &[SnapshotSignature],
    ) -> Vec<SnapshotId> {
        let mut votes = SnapshotVotes::default();
        votes.apply_anchor(self);
        signatures.iter().filter(|it| it.is_valid(genesis_hash)).for_each(|it| votes.insert(*it));
        votes.list_trusted_snapshots(self)
    }
}

fn encode_statement(genesis_hash: BlockHash, snapshot: SnapshotId) -> Vec<u8> {
    let SnapshotId { block: BlockId { height, hash }, manifest_hash } = snapshot;
    [DOMAIN, &genesis_hash.0, &height.to_le_bytes(), &hash.0, &manifest_hash].concat()
}

/// The valid snapshot signatures of the anchor's signers.
#[derive(Debug, Default)]
pub(crate) struct SnapshotVotes {
    /// One entry for each listed key, in ascending order of the snapshots.
    signatures: BTreeMap<PublicKey, Vec<SnapshotSignature>>,
    quorum_size: usize,
    revoked_height: u64,
    /// What this node's own executor has exported, in ascending order.
    pub(crate) exported: Vec<SnapshotId>,
    /// The snapshots of which an earlier process has stored chunks.
    pub(crate) stored: Vec<SnapshotId>,
    /// What its state descends from.
    pub(crate) imported: Option<ImportedSnapshot>,
}

impl SnapshotVotes {
    pub(super) fn apply_anchor(&mut self, anchor: &Anchor) {
        (self.quorum_size, self.revoked_height) = (anchor.get_quorum(), anchor.revoked_height);
        let previous = Vec::from_iter(self.iter_signatures());
        self.signatures = anchor.signers.iter().map(|key| (*key, Vec::new())).collect();
        previous.into_iter().for_each(|signature| self.insert(signature));
    }

    pub(crate) fn iter_signatures(&self) -> impl Iterator<Item = SnapshotSignature> {
        self.signatures.values().flatten().copied()
    }

    pub(super) fn contains(&self, signature: &SnapshotSignature) -> bool {
        self.signatures.get(&signature.signer).is_some_and(|known| known.contains(signature))
    }

    /// Whether a signature of `snapshot` by `signer` would be added.
    pub(super) fn is_new(&self, signer: PublicKey, snapshot: SnapshotId) -> bool {
        self.signatures.get(&signer).is_some_and(|known| {
            snapshot.block.height > self.revoked_height
                && known.iter().all(|it| it.snapshot != snapshot)
                && (known.len() < SnapshotSignature::MAX_COUNT_PER_KEY
                    || known[0].snapshot < snapshot)
        })
    }

    /// `signature` must be valid.
    pub(super) fn insert(&mut self, signature: SnapshotSignature) {
        if self.is_new(signature.signer, signature.snapshot) {
            let known = self.signatures.entry(signature.signer).or_default();
            known.insert(known.partition_point(|it| it.snapshot < signature.snapshot), signature);
            known.drain(..known.len().saturating_sub(SnapshotSignature::MAX_COUNT_PER_KEY));
        }
    }

    pub(super) fn find_highest_snapshot(&self, signer: PublicKey) -> Option<SnapshotId> {
        Some(self.signatures.get(&signer)?.last()?.snapshot)
    }

    /// Returns the snapshots that a quorum has signed, in ascending order. Two of one block cancel
    /// each other, since one of those quorums is wrong.
    pub(crate) fn list_signed_snapshots(&self) -> Vec<SnapshotId> {
        let mut counts = BTreeMap::<_, usize>::new();
        self.iter_signatures().for_each(|it| *counts.entry(it.snapshot).or_default() += 1);
        counts.retain(|_, count| *count >= self.quorum_size);
        let is_unique = |id: &SnapshotId| counts.keys().all(|it| it == id || it.block != id.block);
        counts.keys().copied().filter(is_unique).collect()
    }

    /// Returns the snapshots that `anchor` names or a quorum has signed, in ascending order. At a
    /// height where `anchor` names one, it overrules the signers.
    pub(crate) fn list_trusted_snapshots(&self, anchor: &Anchor) -> Vec<SnapshotId> {
        let mut snapshots = self.list_signed_snapshots();
        snapshots.retain(|it| !anchor.snapshots.contains_key(&it.block.height));
        snapshots.extend(anchor.iter_snapshots());
        snapshots.sort_unstable();
        snapshots
    }

    /// Returns the stall of a node whose executor has started from a wrong state.
    pub(crate) fn find_contradiction(&self) -> Option<StallReason> {
        let height = self.imported.filter(|it| it.is_contradicted)?.snapshot.block.height;
        Some(StallReason::SnapshotContradicted { height })
    }

    /// Returns the highest block of which two executors have exported different snapshots, among the
    /// signers' and this node's own. It counts only until they have both exported a later block.
    pub(super) fn find_conflict_height(&self) -> Option<u64> {
        let signed = self.signatures.values().map(|known| known.iter().map(|it| it.snapshot));
        let imported = self.imported.map(|it| it.snapshot);
        let own = Vec::from_iter(self.exported.iter().copied().chain(imported));
        let lists = Vec::from_iter(signed.map(Vec::from_iter).chain([own]));
        let compare_lists = |left: &[SnapshotId], right: &[SnapshotId]| {
            let pairs = left.iter().flat_map(|left| right.iter().map(move |right| (left, right)));
            let pairs = pairs.filter(|(left, right)| left.block == right.block);
            let (height, differs) = pairs.map(|it| (it.0.block.height, it.0 != it.1)).max()?;
            differs.then_some(height)
        };
        let compare_with_later = |(index, left): (usize, &Vec<_>)| {
            lists[index + 1..].iter().filter_map(|right| compare_lists(left, right)).max()
        };
        let contradicted = self.imported.filter(|it| it.is_contradicted);
        let heights = lists.iter().enumerate().filter_map(compare_with_later);
        heights.chain(contradicted.map(|it| it.snapshot.block.height)).max()
    }
}

impl Signatures {
    /// Adds a stored signature, if it is valid and its key is still listed.
    pub(crate) fn restore_snapshot_signature(
        &mut self,
        genesis_hash: BlockHash,
        signature: SnapshotSignature,
    ) {
        if self.snapshots.is_new(signature.signer, signature.snapshot)
            && signature.is_valid(genesis_hash)
        {
            self.snapshots.insert(signature);
            self.relay.insert(Statement::Snapshot(signature), None);
        }
    }

    /// Returns a signature of an exported snapshot that this key has not signed yet. Its block is at
    /// most `committed`, and a quorum or a checkpoint covers it. No export of a contradicted state is signed.
    pub(super) fn create_snapshot_signature(
        &self,
        committed: BlockId,
        tree: &Tree<impl Storage>,
    ) -> Result<Option<Statement>> {
        let Some(key) = self.signer.as_ref().map(|signer| &signer.key) else { return Ok(None) };
        for &snapshot in self.snapshots.exported.iter().rev() {
            if self.snapshots.is_new(key.public_key(), snapshot)
                && self.snapshots.find_contradiction().is_none()
                && snapshot.block.height <= committed.height.min(tree.get_trusted_height())
                && tree.is_on_main(snapshot.block)?
            {
                let signature = key.sign_snapshot(tree.get_genesis().id.hash, snapshot);
                return Ok(Some(Statement::Snapshot(signature)));
            }
        }
        Ok(None)
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::seq::SliceRandom;
    use rand::{Rng, SeedableRng};

    use super::*;

    fn build_snapshot(height: u64, state: u8) -> SnapshotId {
        SnapshotId { block: BlockId { height, ..BlockId::default() }, manifest_hash: [state; 32] }
    }

    fn build_anchor() -> Anchor {
        Anchor { signers: (0..3).map(|key| PublicKey([key; 32])).collect(), ..Anchor::default() }
    }

    /// Each vote is a key, a height and a state.
    fn collect_votes(entries: &[(u8, u64, u8)]) -> SnapshotVotes {
        let mut votes = SnapshotVotes::default();
        votes.apply_anchor(&build_anchor());
        for &(key, height, state) in entries {
            let (signer, snapshot) = (PublicKey([key; 32]), build_snapshot(height, state));
            votes.insert(SnapshotSignature { signer, snapshot, signature: [0; 64] });
        }
        votes
    }

    #[test]
    fn signature_is_bound_to_its_domain_key_chain_block_and_manifest() {
        let (key, genesis_hash) = (SigningKey::from_secret(&[9; 32]), BlockHash([1; 32]));
        let valid = key.sign_snapshot(genesis_hash, build_snapshot(7, 1));
        assert!(valid.is_valid(genesis_hash) && !valid.is_valid(BlockHash([2; 32])));
        let (block, signer) =
            (valid.snapshot.block, SigningKey::from_secret(&[8; 32]).public_key());
        let other_block = BlockId { hash: genesis_hash, ..block };
        let forgeries = [
            SnapshotSignature { snapshot: build_snapshot(8, 1), ..valid },
            SnapshotSignature { snapshot: build_snapshot(7, 2), ..valid },
            SnapshotSignature {
                snapshot: SnapshotId { block: other_block, ..valid.snapshot },
                ..valid
            },
            SnapshotSignature { signer, ..valid },
            SnapshotSignature { signature: key.sign_block(genesis_hash, block).signature, ..valid },
        ];
        assert!(forgeries.iter().all(|forgery| !forgery.is_valid(genesis_hash)));
    }

    #[test]
    fn only_distinct_listed_keys_above_the_revoked_height_form_a_quorum() {
        let mut votes = collect_votes(&[
            (0, 10, 1),
            (1, 10, 1),
            (1, 20, 1),
            (2, 30, 1),
            (2, 30, 1),
            (3, 30, 1),
        ]);
        assert_eq!(votes.list_signed_snapshots(), [build_snapshot(10, 1)]);
        votes.apply_anchor(&Anchor { revoked_height: 10, ..build_anchor() });
        assert_eq!((votes.list_signed_snapshots(), votes.iter_signatures().count()), (vec![], 2));
        let two_quorums = collect_votes(&[(0, 10, 1), (1, 10, 1), (1, 10, 2), (2, 10, 2)]);
        assert_eq!(two_quorums.list_signed_snapshots(), []);
    }

    #[test]
    fn any_order_of_arrival_leaves_the_same_two_signatures_of_each_key() {
        let mut rng = StdRng::seed_from_u64(47);
        for _ in 0..200 {
            let draw_vote =
                |_| (rng.random_range(0..4), rng.random_range(1..6), rng.random_range(0..2));
            let mut entries = Vec::from_iter((0..30).map(draw_vote));
            let expected = Vec::from_iter(collect_votes(&entries).iter_signatures());
            entries.shuffle(&mut rng);
            assert_eq!(Vec::from_iter(collect_votes(&entries).iter_signatures()), expected);
            assert!(expected.len() <= 6);
        }
    }

    #[test]
    fn conflict_lasts_until_both_executors_have_exported_a_later_block() {
        let find_height = |entries: &[_]| collect_votes(entries).find_conflict_height();
        assert_eq!(find_height(&[(0, 10, 1), (1, 10, 1), (2, 20, 2)]), None);
        assert_eq!(find_height(&[(0, 10, 1), (1, 10, 1), (2, 10, 2), (0, 20, 1)]), Some(10));
        assert_eq!(find_height(&[(0, 10, 1), (2, 10, 2), (0, 20, 1), (2, 20, 1)]), None);
        let mut votes = collect_votes(&[(0, 10, 1), (1, 10, 1)]);
        votes.exported = vec![build_snapshot(10, 2)];
        assert_eq!(votes.find_conflict_height(), Some(10));
    }
}
