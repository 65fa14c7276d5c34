//! Derives a trust anchor from committed headers.

use std::num::NonZeroU64;
use std::path::Path;

use chainsync_core::{Anchor, Chain, LogId, Storage};
use chainsync_store::Access;

use super::{OfflineError, open_store};

/// Returns the total work at the committed height, with a checkpoint at every multiple of
/// `interval` up to that height and one at the height itself. Works while the node runs.
pub fn export_anchor(
    chain: &dyn Chain,
    data_directory: &Path,
    interval: NonZeroU64,
) -> Result<Anchor, OfflineError> {
    let (store, recovered) = open_store(chain, data_directory, Access::Snapshot)?;
    let committed_height = recovered.state.committed.height;
    if committed_height == 0 {
        return Err(OfflineError::NothingCommitted);
    }
    if let Some(fork) = recovered.state.deep_fork {
        return Err(OfflineError::DeepFork { fork_height: fork.fork_height });
    }
    let mut anchor = Anchor::default();
    for index in 1..=committed_height.div_ceil(interval.get()) {
        let height = committed_height.min(index.saturating_mul(interval.get()));
        let records = store.read_headers(LogId::MAIN, height, 1)?;
        anchor.checkpoints.insert(height, records.get(0).hash);
        anchor.min_chain_work = records.get(0).total_work;
    }
    Ok(anchor)
}
