//! Decides how far an empty node gets with only a mirror. It counts no block that only the work rule
//! would commit, since that ends when the mirror ages.

use chainsync_core::{Anchor, BlockHash, BlockId, SnapshotId};
use chainsync_mirror::Manifest;

use super::ExportError;
use crate::offline::anchored_store::find_signed_height;

/// Why a mirror is no whole backup. The message names the remedy.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[non_exhaustive]
#[allow(missing_docs, reason = "each variant's message describes it and its fields")]
pub enum RestoreDefect {
    #[error("it has no block; export again once the node has committed one")]
    Empty,
    #[error(
        "its headers end at height {height}, before the anchor's last checkpoint, or its blocks lack \
         min_chain_work; export again once the node has synced further"
    )]
    BelowAnchor { height: u64 },
    #[error(
        "its header at height {height} contradicts the anchor's checkpoint; correct the \
         checkpoint, or export to a new location"
    )]
    CheckpointConflict { height: u64 },
    #[error(
        "its unconfirmed header at height {height} contradicts the anchor's checkpoint; export again \
         from a node that has that checkpoint"
    )]
    ReplacedTail { height: u64 },
    #[error(
        "neither a checkpoint nor a quorum's signatures cover its blocks above height {height}; \
         an export from a node that has committed its last block prints the checkpoints to add"
    )]
    Uncovered { height: u64 },
    #[error(
        "that needs a trusted snapshot at height {height} or above. Set snapshot_interval and \
         export again once there is one, or export from an archive to a new location"
    )]
    NoSnapshot { height: u64 },
    #[error(
        "retain_blocks requires the bodies from height {height}. Export again once the chain has \
         grown by the difference, lower retain_blocks, or export to a new location"
    )]
    MissingBodies { height: u64 },
    #[error(
        "it lacks the node's last {count} commits; export again once the node has the headers up to \
         its last checkpoint and, with signers, their quorum's current signatures"
    )]
    LeftOut { count: u64 },
    #[error(
        "the node's state descends from a snapshot at height {height} that the anchor or a quorum \
         contradicts; distrust the snapshot ids that it has printed since that import, end its \
         snapshot_contradicted stall, and export to a new location"
    )]
    SnapshotContradicted { height: u64 },
}

/// What a restore is given besides the mirror.
#[derive(Clone, Debug)]
pub(super) struct RestoreConfig {
    /// It may have any one of them.
    pub(super) anchors: Vec<Anchor>,
    pub(super) retain_blocks: Option<u64>,
}

/// How far a restore gets.
#[derive(Clone, Copy, Debug)]
pub(super) struct RestorePlan {
    /// Whether the mirror's headers satisfy the anchor.
    pub(super) is_anchored: bool,
    /// The last block that it commits.
    pub(super) height: u64,
    /// Is present if `height` is below the mirror's tip.
    pub(super) defect: Option<RestoreDefect>,
}

impl RestoreConfig {
    pub(super) fn add_checkpoints(&mut self, other: &Anchor) {
        for anchor in &mut self.anchors {
            anchor.checkpoints.extend(&other.checkpoints);
            anchor.snapshots.extend(&other.snapshots);
        }
    }

    /// Returns the worst plan among the anchors. `read_hash` takes a height in the mirror.
    pub(super) fn plan_restore(
        &self,
        manifest: &Manifest,
        read_hash: impl Fn(u64) -> Result<Option<BlockHash>, ExportError>,
    ) -> Result<RestorePlan, ExportError> {
        let checkpoints = self.anchors.iter().flat_map(|it| find_last_checkpoint(it, manifest));
        let signatures = manifest.signatures.iter().map(|it| it.block);
        let mut blocks = Vec::new();
        for block in checkpoints.chain(signatures) {
            if !blocks.contains(&block) && read_hash(block.height)? == Some(block.hash) {
                blocks.push(block);
            }
        }
        let plans =
            self.anchors.iter().map(|it| plan_restore(manifest, &blocks, it, self.retain_blocks));
        let worst = plans.min_by_key(|it| (it.is_anchored, it.height, it.defect.is_none()));
        Ok(worst.expect("a config has an anchor"))
    }
}

/// Returns the highest checkpoint at which `manifest` has a header.
fn find_last_checkpoint(anchor: &Anchor, manifest: &Manifest) -> Option<BlockId> {
    let last = manifest.tail.map_or(manifest.tip, |tail| tail.last);
    let (&height, &hash) = anchor.checkpoints.range(..=last.height).next_back()?;
    Some(BlockId { height, hash })
}

/// `blocks` are those of the checkpoints and the signatures that the mirror has.
fn plan_restore(
    manifest: &Manifest,
    blocks: &[BlockId],
    anchor: &Anchor,
    retain_blocks: Option<u64>,
) -> RestorePlan {
    let Manifest { tip, genesis_hash, first_body_height, .. } = *manifest;
    let fail = |is_anchored, defect| RestorePlan { is_anchored, height: 0, defect: Some(defect) };
    if tip.height == 0 {
        return fail(false, RestoreDefect::Empty);
    }
    let checkpoint = find_last_checkpoint(anchor, manifest);
    if let Some(BlockId { height, .. }) = checkpoint.filter(|it| !blocks.contains(it)) {
        return fail(false, RestoreDefect::CheckpointConflict { height });
    }
    let signatures = manifest.signatures.iter();
    let votes = signatures.filter(|it| blocks.contains(&it.block) && it.is_valid(genesis_hash));
    let signed_height = find_signed_height(anchor, votes.map(|it| (it.signer, it.block.height)));
    let last = manifest.tail.map_or(tip, |tail| tail.last);
    // A signer takes no header from a mirror for its work.
    let counted_tail = manifest.tail.filter(|_| anchor.signers.is_empty());
    let work = counted_tail.map_or(manifest.total_work, |tail| tail.total_work);
    if signed_height.is_none() && !anchor.is_satisfied_by(last.height, work) {
        return fail(false, RestoreDefect::BelowAnchor { height: last.height });
    }
    let height = signed_height.or(checkpoint.map(|it| it.height)).unwrap_or(0).min(tip.height);
    let is_usable = |id: &SnapshotId| {
        (first_body_height - 1..=height).contains(&id.block.height)
            && manifest.snapshots.iter().any(|it| it.to_snapshot_id() == *id)
    };
    let snapshots = anchor.list_trusted_snapshots(genesis_hash, &manifest.snapshot_signatures);
    let can_start = first_body_height == 1
        || snapshots.iter().rev().take(SnapshotId::MAX_CANDIDATE_COUNT).any(is_usable);
    let required_height = tip.height.saturating_sub(retain_blocks.unwrap_or(u64::MAX)) + 1;
    let defect = if height < tip.height {
        Some(RestoreDefect::Uncovered { height })
    } else if !can_start {
        Some(RestoreDefect::NoSnapshot { height: first_body_height - 1 })
    } else {
        (required_height < first_body_height)
            .then_some(RestoreDefect::MissingBodies { height: required_height })
    };
    RestorePlan { is_anchored: true, height: if can_start { height } else { 0 }, defect }
}
