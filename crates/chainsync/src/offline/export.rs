//! Derives a trust anchor from committed headers.

use std::num::NonZeroU64;
use std::ops::RangeInclusive;
use std::path::Path;

use chainsync_core::{Anchor, Chain, LogId, Storage, StorageError};
use chainsync_store::{Access, Store};

use super::{OfflineError, open_store};

const READ_COUNT: u64 = 4096;

/// Returns the total work at the committed height, with a checkpoint at every multiple of
/// `interval` up to that height and one at the height itself. Works while the node runs.
/// A pruned node has no byte totals unless headers commit to body lengths.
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
    let mut total_bytes = Some(0);
    for index in 1..=committed_height.div_ceil(interval.get()) {
        let height = committed_height.min(index.saturating_mul(interval.get()));
        let records = store.read_headers(LogId::MAIN, height, 1)?;
        if let Some(previous) = total_bytes {
            let heights = anchor.last_checkpoint_height() + 1..=height;
            total_bytes = sum_body_lengths(chain, &store, heights)?.map(|sum| previous + sum);
            anchor.total_bytes.extend(total_bytes.map(|bytes| (height, bytes)));
        }
        anchor.checkpoints.insert(height, records.get(0).hash);
        anchor.min_chain_work = records.get(0).total_work;
    }
    Ok(anchor)
}

/// Returns `None` if a length is unknown. A corrupt header record costs only the totals.
fn sum_body_lengths(
    chain: &dyn Chain,
    store: &Store,
    heights: RangeInclusive<u64>,
) -> Result<Option<u64>, StorageError> {
    let mut sum = 0;
    for first_height in heights.clone().step_by(READ_COUNT as usize) {
        let count = READ_COUNT.min(heights.end() + 1 - first_height) as usize;
        let records = match store.read_headers(LogId::MAIN, first_height, count) {
            Err(StorageError::Corrupt { .. }) => return Ok(None),
            result => result?,
        };
        for (record, stored_length) in
            records.iter().zip(store.find_bodies(first_height, &records)?)
        {
            let Some(length) = chain.parse_header(record.header).body_length.or(stored_length)
            else {
                return Ok(None);
            };
            sum += u64::from(length);
        }
    }
    Ok(Some(sum))
}
