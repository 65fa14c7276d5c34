//! Chooses the best branch among a store's headers and a full node's block files.

use std::collections::HashMap;
use std::time::UNIX_EPOCH;

use chainsync_core::{Anchor, BlockHash, BlockId, Chain, LogId, Storage, StorageError, Work};
use chainsync_store::Store;

use super::block_files::FileBlock;

/// Orders the chains that contradict no checkpoint: by the last one that they pass, and then by work.
pub(super) type Rank = (u64, Work);

/// The result of [`select_branch`].
#[derive(Debug)]
pub(super) struct Selection<'b> {
    /// The last stored header below any that contradicts a checkpoint, and its rank.
    pub(super) stored: (Rank, BlockId),
    /// The stored header at which `branch` starts.
    pub(super) fork: BlockId,
    /// Empty unless the files have a better chain than `stored`.
    pub(super) branch: Vec<&'b FileBlock>,
    /// The blocks that are ahead of the clock, or that descend from no stored header.
    pub(super) unusable: Vec<&'b FileBlock>,
}

pub(super) fn compute_rank(anchor: &Anchor, height: u64, work: Work) -> Rank {
    (anchor.find_checkpoint_height(height), work)
}

/// Returns the records of one block among `blocks`, which are sorted by hash.
pub(super) fn find_copies<'a>(blocks: &'a [FileBlock], hash: &BlockHash) -> &'a [FileBlock] {
    let blocks = &blocks[blocks.partition_point(|block| block.hash.0 < hash.0)..];
    &blocks[..blocks.partition_point(|block| block.hash == *hash)]
}

/// Returns the best chain of `blocks`, wherever it leaves the stored one. None of its blocks
/// contradicts a checkpoint, has failed execution or is ahead of the clock.
pub(super) fn select_branch<'b>(
    chain: &dyn Chain,
    anchor: &Anchor,
    store: &Store,
    blocks: &'b [FileBlock],
) -> Result<Selection<'b>, StorageError> {
    let read_stored = |height| -> Result<(Rank, BlockId), StorageError> {
        let records = store.read_headers(LogId::MAIN, height, 1)?;
        let record = records.get(0);
        Ok((compute_rank(anchor, height, record.total_work), BlockId { height, hash: record.hash }))
    };
    let (state, mut end_height) = (store.get_commit_state(), store.get_header_count());
    for (&height, hash) in anchor.checkpoints.range(state.committed.height + 1..end_height) {
        if read_stored(height)?.1.hash != *hash {
            end_height = height;
            break;
        }
    }
    let (stored, genesis_hash) = (read_stored(end_height - 1)?, read_stored(0)?.1.hash);
    let get_fields = |block: &FileBlock| chain.parse_header(&block.header);
    let mut children = HashMap::<BlockHash, Vec<_>>::new();
    for block in blocks.chunk_by(|left, right| left.hash == right.hash).map(|it| &it[0]) {
        if block.hash != genesis_hash {
            children.entry(get_fields(block).parent).or_default().push(block);
        }
    }
    let is_root = |hash: &BlockHash| *hash == genesis_hash || find_copies(blocks, hash).is_empty();
    let roots = Vec::from_iter(children.keys().copied().filter(is_root));
    // The work is absent on a branch that a checkpoint or an invalid block excludes.
    let mut pending = Vec::new();
    for height in store.find_heights(&roots, None)?.into_iter().flatten() {
        let ((_, work), root) = read_stored(height)?;
        pending.push(((height < end_height).then_some(work), root));
    }
    let max_time = UNIX_EPOCH.elapsed().unwrap_or_default() + chain.max_future_drift();
    let (mut best, mut unusable) = (stored, Vec::new());
    while let Some((work, parent)) = pending.pop() {
        for block in children.remove(&parent.hash).unwrap_or_default() {
            let (id, fields) =
                (BlockId { height: parent.height + 1, hash: block.hash }, get_fields(block));
            let is_allowed = anchor.checkpoints.get(&id.height).is_none_or(|it| *it == id.hash)
                && !state.invalid_blocks.contains(&id);
            let work =
                work.filter(|_| is_allowed).map(|it| it + chain.compute_work(fields.difficulty));
            if work.is_some() && fields.timestamp > max_time.as_secs() {
                unusable.push(block);
                continue;
            }
            let rank = work.map(|work| compute_rank(anchor, id.height, work));
            best = rank.filter(|rank| *rank > best.0).map_or(best, |rank| (rank, id));
            pending.push((work, id));
        }
    }
    unusable.extend(children.into_values().flatten());
    let (mut fork, mut branch) = (best.1, Vec::new());
    while fork.height >= end_height || read_stored(fork.height)?.1 != fork {
        let block = &find_copies(blocks, &fork.hash)[0];
        branch.push(block);
        fork = BlockId { height: fork.height - 1, hash: get_fields(block).parent };
    }
    branch.reverse();
    Ok(Selection { stored, fork, branch, unusable })
}
