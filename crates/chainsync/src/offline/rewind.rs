//! Cuts a stopped node's store back to a committed block.

use std::path::Path;

use chainsync_core::{Anchor, Chain, ChainRecord, CommitState, ForkBounds, StorageError};
use chainsync_store::Access;

use super::{OfflineError, open_store};
use crate::BuiltinExecutor;

/// What [`rewind_store`] changed.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Rewind {
    /// The commit record before.
    pub previous: CommitState,
    /// The commit record now.
    pub current: CommitState,
    /// Where the heaviest recorded chain left the main log before, if it outweighed that.
    pub fork: Option<ForkBounds>,
    /// Whether the built-in executor was above the new height, and now starts from genesis.
    pub is_executor_reset: bool,
}

/// Makes the block at `height` the last committed one. An external executor that is above it must
/// be rolled back before the node starts. If the call is interrupted, it can be repeated.
/// `height` may also be that of a block which only the executor has; the committed height then stays.
pub fn rewind_store(
    chain: &dyn Chain,
    data_directory: &Path,
    height: u64,
) -> Result<Rewind, OfflineError> {
    rewind_anchored_store(chain, &Anchor::default(), data_directory, height)
}

/// Like [`rewind_store`], for a node whose own anchor is `trusted`. One of its checkpoints can prove
/// the block at `height` although a committed header above both is corrupt.
pub fn rewind_anchored_store(
    chain: &dyn Chain,
    trusted: &Anchor,
    data_directory: &Path,
    height: u64,
) -> Result<Rewind, OfflineError> {
    // Opening for writing would create a store at a mistyped path.
    open_store(chain, data_directory, Access::ReadOnly)?;
    let (store, recovered) = open_store(chain, data_directory, Access::ReadWrite)?;
    let CommitState { committed, released, signer_conflict, chain_records, .. } = &recovered.state;
    let committed_height = committed.height;
    let conflict_height = signer_conflict.and_then(|conflict| conflict.max_fork_height);
    // A rewind lowers the released height, but then has a record of each side of the fork.
    let is_fork = |left: &ChainRecord| {
        chain_records
            .iter()
            .any(|right| right.tip != left.tip && right.find_common_height(left) == height)
    };
    if height > committed_height.max(released.height).max(conflict_height.unwrap_or(0))
        && !chain_records.iter().any(is_fork)
    {
        return Err(OfflineError::AboveCommitted { height, committed_height });
    }
    let fork = store.list_disputing_chains()?.first().map(|chain| chain.fork);
    let result = store.rewind_with_checkpoints(height.min(committed_height), &trusted.checkpoints);
    let current = result.map_err(|error| match error {
        StorageError::Corrupt { index, .. } => OfflineError::CorruptHeader { height: index },
        error => error.into(),
    })?;
    crate::snapshot::SnapshotDirectory::open(data_directory).remove_snapshots_above(height)?;
    let is_executor_reset = BuiltinExecutor::remove_state_above(data_directory, height)?;
    #[cfg(feature = "ledger")]
    let is_executor_reset =
        is_executor_reset | crate::Ledger::remove_state_above(data_directory, height)?;
    Ok(Rewind { previous: recovered.state, current, fork, is_executor_reset })
}
