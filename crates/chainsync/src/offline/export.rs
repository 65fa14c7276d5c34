//! Derives a trust anchor from committed headers.

use std::num::NonZeroU64;
use std::ops::RangeInclusive;
use std::path::Path;

use chainsync_core::wire::SnapshotSignature;
use chainsync_core::{Anchor, BlockHash, Chain, LogId, SnapshotId, Storage, StorageError};
use chainsync_store::{Access, Store, is_media_error};

use super::OfflineError;
use super::anchored_store::{find_trusted_commit, has_header, open_anchored_store};
use crate::cache_file::{SNAPSHOT_SIGNATURES_FILE_NAME, load_cache_file};
use crate::snapshot::{ImportRecord, SnapshotDirectory, SnapshotManifest};

const READ_COUNT: u64 = 4096;

/// Returns the total work at the committed height, with a checkpoint at every multiple of
/// `interval` up to that height and one at the height itself and at each of the node's snapshots.
/// Works while the node runs.
/// A pruned node has no byte totals unless headers commit to body lengths.
pub fn export_anchor(
    chain: &dyn Chain,
    data_directory: &Path,
    interval: NonZeroU64,
) -> Result<Anchor, OfflineError> {
    export_signed_anchor(chain, &Anchor::default(), data_directory, interval)
}

/// Like [`export_anchor`], for a node whose own anchor is `trusted`. If that has signers, the result
/// ends at the last commit that it or their quorum covers: a signer's own commits may be forged.
/// It likewise names only the snapshots that they cover. Below a checkpoint of `trusted` that the
/// stored headers do not reach, it ends at the previous one.
pub fn export_signed_anchor(
    chain: &dyn Chain,
    trusted: &Anchor,
    data_directory: &Path,
    interval: NonZeroU64,
) -> Result<Anchor, OfflineError> {
    let (store, state) = open_anchored_store(chain, trusted, data_directory, Access::Snapshot)?;
    if state.committed.height == 0 {
        return Err(OfflineError::NothingCommitted);
    }
    let last_height = find_trusted_commit(chain, trusted, &store)?.height;
    let mut anchor = Anchor::default();
    let mut total_bytes = Some(0);
    for index in 1..=last_height.div_ceil(interval.get()) {
        let height = last_height.min(index.saturating_mul(interval.get()));
        store.check_ancestry(height)?;
        let records = store.read_headers(LogId::MAIN, height, 1)?;
        if let Some(previous) = total_bytes {
            let heights = anchor.last_checkpoint_height() + 1..=height;
            total_bytes = sum_body_lengths(chain, &store, heights)?.map(|sum| previous + sum);
            anchor.total_bytes.extend(total_bytes.map(|bytes| (height, bytes)));
        }
        anchor.checkpoints.insert(height, records.get(0).hash);
        anchor.min_chain_work = records.get(0).total_work;
    }
    let genesis_hash = chain.hash_header(chain.genesis_header());
    if find_contradicted_import(trusted, genesis_hash, &store).is_some() {
        return Ok(anchor);
    }
    for SnapshotId { block, manifest_hash } in
        list_trusted_snapshots(trusted, &load_snapshot_signatures(&store), data_directory)
    {
        if block.height <= last_height && has_header(&store, block)? {
            anchor.checkpoints.insert(block.height, block.hash);
            anchor.snapshots.insert(block.height, manifest_hash);
        }
    }
    Ok(anchor)
}

pub(super) fn load_snapshot_signatures(store: &Store) -> Vec<SnapshotSignature> {
    load_cache_file(store.get_directory(), SNAPSHOT_SIGNATURES_FILE_NAME)
}

/// Returns the height of the snapshot from which the executor's state descends, if `anchor`, its
/// quorum or the node's stored verdict contradicts it. The executor's own snapshots are then wrong.
pub(super) fn find_contradicted_import(
    anchor: &Anchor,
    genesis_hash: BlockHash,
    store: &Store,
) -> Option<u64> {
    let imported = ImportRecord::read_file(store.get_directory())?;
    let trusted = anchor.list_trusted_snapshots(genesis_hash, &load_snapshot_signatures(store));
    imported.apply_verdict(&trusted).is_contradicted.then_some(imported.snapshot.block.height)
}

/// Returns the snapshots that the node's executor has exported and `trusted` does not contradict. If
/// that has signers, only those that it names or their quorum has signed: one executor may have diverged.
pub(super) fn list_trusted_snapshots(
    trusted: &Anchor,
    signatures: &[SnapshotSignature],
    data_directory: &Path,
) -> Vec<SnapshotId> {
    let mut manifests = SnapshotDirectory::open(data_directory).read_manifests();
    manifests.retain(|it| {
        let id = it.to_snapshot_id();
        (trusted.signers.is_empty() && !trusted.snapshots.contains_key(&id.block.height))
            || trusted.list_trusted_snapshots(it.genesis_hash, signatures).contains(&id)
    });
    manifests.iter().map(SnapshotManifest::to_snapshot_id).collect()
}

/// Returns `None` if a length is unknown. A corrupt header record or an unreadable index page costs
/// only the totals.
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
        let stored_lengths = match store.find_bodies(first_height, &records) {
            Err(StorageError::Io(error)) if is_media_error(&error) => vec![None; count],
            result => result?,
        };
        for (record, stored_length) in records.iter().zip(stored_lengths) {
            let Some(length) = chain.parse_header(record.header).body_length.or(stored_length)
            else {
                return Ok(None);
            };
            sum += u64::from(length);
        }
    }
    Ok(Some(sum))
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use chainsync_core::{BlockId, CommitState, HeaderRecord, HeaderRecords, Run};
    use chainsync_native::{ChainSpec, Miner, NativeChain, compute_body_root};
    use chainsync_store::fs::memory::MemoryFileSystem;
    use chainsync_store::{AlignedBuffer, Genesis, Options};

    use super::*;

    #[test]
    fn unreadable_index_page_does_not_fail_the_byte_totals() {
        let chain = Arc::new(NativeChain::new(ChainSpec::default()).unwrap());
        let (path, file_system) = (Path::new("/data"), MemoryFileSystem::new(1, true));
        let open_store = |access| {
            let file_system = Arc::new(file_system.clone());
            let options = Options { file_system, ..Options::with_access(access) };
            Store::open(path, &Genesis::from_chain(&*chain), &options).unwrap().0
        };
        let (mut miner, mut store) = (Miner::new(&chain), open_store(Access::ReadWrite));
        let timestamp = chain.parse_header(chain.genesis_header()).timestamp + 1;
        let header = miner.mine_header(timestamp, 5, compute_body_root(&[0; 5]));
        let (hash, total_work) = (miner.tip().hash, miner.total_work());
        let mut records = HeaderRecords::with_capacity(header.len(), 1);
        records.push(HeaderRecord { hash, total_work, header: &header });
        store.append_headers(LogId::MAIN, &records).unwrap();
        let run = Run { first_height: 1, last: BlockId { height: 1, hash } };
        let extent = store.write_run(run, &AlignedBuffer::from_slice(&[0; 5]), 5).unwrap();
        store.publish_run(extent, &records, &[5]).unwrap();
        store.commit(&CommitState::at_genesis(run.last)).unwrap();
        file_system.make_page_unreadable(&path.join("index"), 0).unwrap();
        let total = sum_body_lengths(&*chain, &open_store(Access::Snapshot), 1..=1);
        assert_eq!(total.unwrap(), Some(5));
    }
}
