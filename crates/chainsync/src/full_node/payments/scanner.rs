//! Finds the logged payments, and their conflicts, in the blocks of the sidecar's chain.
//!
//! A refusal of the full node cannot replace that: it answers -25 both for a mined payment whose
//! outputs are spent, and for one whose parent a rollback has removed.

use std::cell::LazyCell;
use std::ops::Range;
use std::time::Instant;

use bitcoin::consensus::Decodable;
use bitcoin::{Transaction, Txid, VarInt};
use chainsync_core::{BlockId, Budget, MemoryClass};
use parking_lot::Mutex;

use super::ancestors::retry_on_change;
use super::index::{ReplayState, Settlement};
use super::log::{LogError, PaymentLog, read_unix_time};
use super::uncommitted_blocks::UncommittedBlocks;
use super::{EXPIRY, Shared, TrackError};
use crate::full_node::rpc::RpcClient;
use crate::input::Input;
use crate::reader::{BlockReader, Lease, LoadError};

/// A block of 4 MB, and the reply that has it in hex.
const FETCHED_BLOCK_BYTES: usize = 12_000_000;
/// Replaced payments that are checked at one tip of the full node.
const PROBE_BATCH_COUNT: usize = 100;

#[derive(Debug, Default)]
pub(super) struct BlockScanner {
    /// The last block whose payments are [`ReplayState::Mined`].
    marked_block: Option<BlockId>,
    /// The committed block at the last scan. A rewind may remove it.
    committed_block: Option<BlockId>,
    /// The unscanned heights that the last call of [`settle_replaced_payments`] covers.
    probed_heights: Range<u64>,
}

impl BlockScanner {
    /// Removes what committed blocks settle, and marks what the others up to `connected_height` do.
    /// Returns whether that has finished before `deadline`.
    pub(super) fn scan_blocks(
        &mut self,
        Shared { reader, log, commit_barrier, .. }: &Shared,
        rpc: &RpcClient,
        connected_height: u64,
        deadline: Instant,
    ) -> Result<bool, TrackError> {
        let committed = follow_commits(reader, log)?;
        let committed_height = committed.height;
        if let Some(block) = self.committed_block.filter(|it| it.height <= committed_height)
            && reader.read_headers(block.height, 1)?.get(0).hash != block.hash
        {
            log.lock().request_rescan(0);
        }
        self.committed_block = Some(committed);
        let is_connected = |block: &BlockId| {
            block.height <= connected_height
                && reader.read_headers(block.height, 1).is_ok_and(|it| it.get(0).hash == block.hash)
        };
        if self.marked_block.take_if(|block| !is_connected(block)).is_some() {
            log.lock().index.reset_states(ReplayState::is_settled);
        }
        let settled_height = {
            let mut log = log.lock();
            if log.index.entries().is_empty() {
                log.settled_height = committed_height;
                return Ok(true);
            }
            log.start_scan()
        };
        // During a first sync, most blocks are older than any payment.
        let min_timestamp = LazyCell::new(|| {
            let index = &log.lock().index;
            let times = index.entries().values().map(|entry| entry.unix_seconds);
            times.fold(read_unix_time().as_secs(), u64::min).saturating_sub(2 * EXPIRY.as_secs())
        });
        let scan_block =
            |height| scan_block((reader, rpc), log, (height, connected_height), *min_timestamp);
        let final_height =
            commit_barrier.limit_height(committed_height).max(settled_height).min(committed_height);
        for height in settled_height + 1..=final_height {
            let Some((_, settlement)) = scan_block(height)? else {
                return Ok(true);
            };
            if settlement.is_none() {
                if !self.probed_heights.contains(&height) {
                    if request_pruned_block(reader, log, height)? {
                        return Ok(true);
                    }
                    self.probed_heights.end =
                        settle_replaced_payments((reader, rpc), log, height)? + 1;
                }
                self.probed_heights.start = height + 1;
            }
            let mut log = log.lock();
            log.remove_settled(settlement.unwrap_or_default())?;
            log.settled_height = height;
            if Instant::now() > deadline {
                return Ok(false);
            }
        }
        let marked_height = self.marked_block.map_or(0, |block| block.height);
        for height in marked_height.max(final_height) + 1..=connected_height {
            let Some((block, settlement)) = scan_block(height)? else {
                return Ok(true);
            };
            log.lock().index.mark_settlement(settlement.unwrap_or_default());
            // After a reorg during this loop, the next call must find the replaced block.
            if !self.marked_block.as_ref().is_none_or(is_connected) {
                return Ok(false);
            }
            self.marked_block = Some(block);
            if Instant::now() > deadline {
                return Ok(false);
            }
        }
        Ok(true)
    }
}

/// Gives `log` the time of the last committed block, and returns that block. After a rewind, the
/// blocks above it are searched again.
pub(super) fn follow_commits(
    reader: &BlockReader,
    log: &Mutex<PaymentLog>,
) -> Result<BlockId, TrackError> {
    let committed = reader.read_store(|store| Ok(store.get_commit_state().committed))?;
    log.lock().follow_rewind(committed.height)?;
    let records = reader.read_headers(committed.height, 1)?;
    log.lock().chain_unix_seconds = reader.chain.parse_header(records.get(0).header).timestamp;
    Ok(committed)
}

/// Asks the peers for the committed block at `height`, which both nodes have pruned, if it may return
/// a replaced payment. Returns whether a later scan may have it.
fn request_pruned_block(
    reader: &BlockReader,
    log: &Mutex<PaymentLog>,
    height: u64,
) -> Result<bool, TrackError> {
    if log.lock().index.list_replaced().is_empty() {
        return Ok(false);
    }
    let end_height =
        reader.read_store(|store| Ok(store.get_commit_state().get_lowest_body_height()))?;
    let fetch = reader.pruned.request_body(height..end_height.max(height + 1));
    if fetch.has_changes {
        reader.inputs.send(Input::PrunedRequest);
    }
    Ok(fetch.is_pending || reader.pruned.get(height).is_some())
}

/// Substitutes for the search of the committed block at `height`, which no peer supplies: removes each
/// replaced payment that a committed block has, so that its children are replayed. That needs an
/// unspent output, which the parent of a valid child has. Returns the highest height that it covers.
fn settle_replaced_payments(
    (reader, rpc): (&BlockReader, &RpcClient),
    log: &Mutex<PaymentLog>,
    height: u64,
) -> Result<u64, TrackError> {
    let ids = log.lock().index.list_replaced();
    if ids.is_empty() {
        return Ok(height);
    }
    let (mut blocks, has_burn_limit) = (UncommittedBlocks::default(), rpc.has_burn_limit()?);
    let mut find_committed = |ids: &[Txid]| {
        let (tip, entries) = rpc.fetch_entries_at_tip(ids)?.ok_or(TrackError::Changed)?;
        let (tip_hash, mut committed_ids) = (tip.hash.clone(), Vec::new());
        blocks.follow_tip(reader, rpc, tip)?;
        for (id, entry) in ids.iter().zip(entries) {
            let payment = log.lock().read_payment(*id).map_err(LogError::from)?;
            if let (Some(payment), None, None) = (payment, entry, blocks.find_block(id))
                && rpc.has_unspent_output(&payment.bytes, has_burn_limit)?
            {
                committed_ids.push(*id);
            }
        }
        let is_current = blocks.base_height() >= height && rpc.fetch_tip()?.hash == tip_hash;
        is_current.then_some((committed_ids, blocks.base_height())).ok_or(TrackError::Changed)
    };
    let mut covered_height = u64::MAX;
    for batch in ids.chunks(PROBE_BATCH_COUNT) {
        let (committed_ids, base_height) = retry_on_change(|| find_committed(batch))?;
        covered_height = covered_height.min(base_height);
        log.lock().remove_committed(committed_ids)?;
    }
    Ok(covered_height)
}

/// The full node supplies a block that the store has pruned or skipped. Returns `None` until it has
/// connected that, and no settlement if it has pruned the block too.
fn scan_block(
    (reader, rpc): (&BlockReader, &RpcClient),
    log: &Mutex<PaymentLog>,
    (height, connected_height): (u64, u64),
    min_timestamp: u64,
) -> Result<Option<(BlockId, Option<Settlement>)>, TrackError> {
    let (records, mut settlement) = (reader.read_headers(height, 1)?, Settlement::default());
    let record = records.get(0);
    let mut block = BlockId { height, hash: record.hash };
    let timestamp = reader.chain.parse_header(record.header).timestamp;
    if timestamp < min_timestamp {
        return Ok(Some((block, Some(settlement))));
    }
    let visit = |transaction: Transaction| {
        let id = transaction.compute_txid();
        let inputs = Vec::from_iter(transaction.input.iter().map(|input| input.previous_output));
        log.lock().index.extend_settlement(&mut settlement, id, &inputs);
    };
    if reader.read_store(|store| Ok(store.get_commit_state().holds_body(height)))?
        || reader.pruned.get(height).is_some()
    {
        block = visit_transactions(reader, height, visit)?;
    } else if height > connected_height {
        return Ok(None);
    } else {
        let reservation = reader.memory.try_reserve(MemoryClass::Auxiliary, FETCHED_BLOCK_BYTES);
        let _reservation = reservation.ok_or(TrackError::NoMemory)?;
        let Some(bytes) = rpc.fetch_block(&reader.chain.format_hash(&block.hash))? else {
            return Ok(Some((block, None)));
        };
        decode_transactions(&bytes, record.header.len()).for_each(visit);
    }
    Ok(Some((block, Some(settlement))))
}

fn decode_transactions(block: &[u8], header_length: usize) -> impl Iterator<Item = Transaction> {
    let mut bytes = block.get(header_length..).unwrap_or_default();
    VarInt::consensus_decode(&mut bytes).ok();
    std::iter::from_fn(move || Transaction::consensus_decode(&mut bytes).ok())
}

/// Calls `visit` with each transaction of the stored block at `height`, and returns that block's id.
pub(super) fn visit_transactions(
    reader: &BlockReader,
    height: u64,
    visit: impl FnMut(Transaction),
) -> Result<BlockId, LoadError> {
    let lease = Lease::acquire(reader, height, (1, 0), (&Budget::new(usize::MAX), 0))?;
    let block = lease.bodies.get_block(height);
    decode_transactions(block.body, block.header.len()).for_each(visit);
    Ok(block.id())
}
