//! Cuts a stopped node's store back to a committed block.

use chainsync_core::{Anchor, Chain, ChainRecord, CommitState, ForkBounds, StorageError};
use chainsync_store::{Access, Store};

use super::{OfflineError, StorePaths, open_store, open_store_for_edit};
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
pub fn rewind_store<'a>(
    chain: &dyn Chain,
    paths: impl Into<StorePaths<'a>>,
    height: u64,
) -> Result<Rewind, OfflineError> {
    rewind_anchored_store(chain, &Anchor::default(), paths, height)
}

/// Like [`rewind_store`], for a node whose own anchor is `trusted`. One of its checkpoints can prove
/// the block at `height` although a committed header above both is corrupt.
pub fn rewind_anchored_store<'a>(
    chain: &dyn Chain,
    trusted: &Anchor,
    paths: impl Into<StorePaths<'a>>,
    height: u64,
) -> Result<Rewind, OfflineError> {
    let paths = paths.into();
    // Opening for writing would create a store at a mistyped path, and convert an old one.
    check_height(&open_store(chain, paths, Access::ReadOnly)?.0, trusted, height)?;
    let store = open_store_for_edit(chain, paths)?;
    let previous = store.get_commit_state();
    let fork = super::anchored_store::list_allowed_rivals(&store, trusted)?
        .first()
        .map(|chain| chain.fork);
    let current = store
        .rewind_with_checkpoints(height.min(previous.committed.height), &trusted.checkpoints)
        .map_err(convert_error)?;
    let directory = &store.get_directory().get_stable_path();
    crate::snapshot::SnapshotDirectory::open(directory).remove_snapshots_above(height)?;
    let is_executor_reset = BuiltinExecutor::remove_state_above(directory, height)?;
    #[cfg(feature = "ledger")]
    let is_executor_reset =
        is_executor_reset | crate::Ledger::remove_state_above(directory, height)?;
    Ok(Rewind { previous, current, fork, is_executor_reset })
}

fn convert_error(error: StorageError) -> OfflineError {
    match error {
        StorageError::Corrupt { index, .. } => OfflineError::CorruptHeader { height: index },
        error => error.into(),
    }
}

/// Fails if `store` cannot be rewound to `height`. Changes nothing.
fn check_height(store: &Store, trusted: &Anchor, height: u64) -> Result<(), OfflineError> {
    let CommitState { committed, released, signer_conflict, chain_records, .. } =
        &store.get_commit_state();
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
    match store.check_rewind_target(height.min(committed_height), &trusted.checkpoints) {
        // Only a store that is open for writing reads past an unreadable page.
        Err(StorageError::Io(error)) if chainsync_store::is_media_error(&error) => Ok(()),
        result => result.map_err(convert_error),
    }
}
