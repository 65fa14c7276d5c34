//! Cuts a stopped node's store back to a committed block.

use std::path::Path;

use chainsync_core::{Anchor, Chain, CommitState, StorageError};
use chainsync_store::{Access, Genesis, Options, Store};

use super::{OfflineError, open_store};
use crate::BuiltinExecutor;

/// What [`rewind_store`] changed.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Rewind {
    /// The commit record before.
    pub previous: CommitState,
    /// The commit record now.
    pub current: CommitState,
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
/// the block at `height` although a committed header above both is corrupt. Those that the removed
/// headers have do not end the wait for their work.
pub fn rewind_anchored_store(
    chain: &dyn Chain,
    trusted: &Anchor,
    data_directory: &Path,
    height: u64,
) -> Result<Rewind, OfflineError> {
    // Opening for writing would create a store at a mistyped path.
    open_store(chain, data_directory, Access::ReadOnly)?;
    let checkpoint_heights = trusted.checkpoints.keys().copied().collect();
    let options = Options { checkpoint_heights, ..Options::default() };
    let (store, recovered) = Store::open(data_directory, &Genesis::from_chain(chain), &options)?;
    let committed_height = recovered.state.committed.height;
    // A rewind lowers the released height, but keeps the record of the fork.
    let CommitState { released, deep_fork, signer_conflict, .. } = recovered.state;
    let fork_height = (deep_fork.map(|fork| fork.fork_height))
        .max(signer_conflict.and_then(|conflict| conflict.max_fork_height));
    if height > committed_height.max(released.height).max(fork_height.unwrap_or(0)) {
        return Err(OfflineError::AboveCommitted { height, committed_height });
    }
    let result = store.rewind_with_checkpoints(height.min(committed_height), &trusted.checkpoints);
    let current = result.map_err(|error| match error {
        StorageError::Corrupt { index, .. } => OfflineError::CorruptHeader { height: index },
        error => error.into(),
    })?;
    let is_executor_reset = BuiltinExecutor::remove_state_above(data_directory, height)?;
    Ok(Rewind { previous: recovered.state, current, is_executor_reset })
}
