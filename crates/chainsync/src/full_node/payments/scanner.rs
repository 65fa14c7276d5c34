//! Finds the logged payments, and their conflicts, in the sidecar's own blocks.
//!
//! A refusal of the full node cannot replace that: it answers -25 both for a mined payment whose
//! outputs are spent, and for one whose parent a rollback has removed.

use std::time::Instant;

use bitcoin::consensus::Decodable;
use bitcoin::{Transaction, VarInt};
use chainsync_core::{BlockId, Budget};
use parking_lot::Mutex;

use super::index::{ReplayState, Settlement};
use super::log::{PaymentLog, read_unix_time};
use super::{EXPIRY, TrackError};
use crate::reader::{BlockReader, Lease, LoadError};

#[derive(Debug, Default)]
pub(super) struct BlockScanner {
    /// The last block whose payments are [`ReplayState::Mined`].
    marked_block: Option<BlockId>,
}

impl BlockScanner {
    /// Removes what committed blocks settle, and marks what the others up to `connected_height` do.
    /// Returns whether that has finished before `deadline`.
    pub(super) fn scan_blocks(
        &mut self,
        reader: &BlockReader,
        log: &Mutex<PaymentLog>,
        connected_height: u64,
        deadline: Instant,
    ) -> Result<bool, TrackError> {
        let committed_height =
            reader.read_store(|store| Ok(store.get_commit_state().committed.height))?;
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
        for height in settled_height + 1..=committed_height {
            let (_, settlement) = scan_block(reader, log, height)?;
            let mut log = log.lock();
            log.remove_settled(settlement)?;
            log.settled_height = height;
            if Instant::now() > deadline {
                return Ok(false);
            }
        }
        let marked_height = self.marked_block.map_or(0, |block| block.height);
        for height in marked_height.max(committed_height) + 1..=connected_height {
            let (block, settlement) = scan_block(reader, log, height)?;
            log.lock().index.mark_settlement(settlement);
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

/// A pruned block settles nothing, so its payments stay in the log until they expire.
fn scan_block(
    reader: &BlockReader,
    log: &Mutex<PaymentLog>,
    height: u64,
) -> Result<(BlockId, Settlement), LoadError> {
    let (records, mut settlement) = (reader.read_headers(height, 1)?, Settlement::default());
    let record = records.get(0);
    let timestamp = reader.chain.parse_header(record.header).timestamp;
    // During a first sync, most blocks are older than any payment.
    let is_old = timestamp < read_unix_time().saturating_sub(2 * EXPIRY).as_secs();
    if is_old || !reader.read_store(|store| Ok(store.get_commit_state().holds_body(height)))? {
        return Ok((BlockId { height, hash: record.hash }, settlement));
    }
    let block = visit_transactions(reader, height, |transaction| {
        let id = transaction.compute_txid();
        let inputs = Vec::from_iter(transaction.input.iter().map(|input| input.previous_output));
        log.lock().index.extend_settlement(&mut settlement, id, &inputs);
    })?;
    Ok((block, settlement))
}

/// Calls `visit` with each transaction of the stored block at `height`, and returns that block's id.
pub(super) fn visit_transactions(
    reader: &BlockReader,
    height: u64,
    visit: impl FnMut(Transaction),
) -> Result<BlockId, LoadError> {
    let lease = Lease::acquire(reader, height, (1, 0), (&Budget::new(usize::MAX), 0))?;
    let block = lease.bodies.get_block(height);
    let mut bytes = block.body.get(block.header.len()..).unwrap_or_default();
    VarInt::consensus_decode(&mut bytes).ok();
    std::iter::from_fn(|| Transaction::consensus_decode(&mut bytes).ok()).for_each(visit);
    Ok(block.id())
}
