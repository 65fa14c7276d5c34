//! The blocks that the engine has received and not yet acknowledged.

use std::collections::VecDeque;
use std::io;

use chainsync_core::{BlockHash, BlockId};

use super::frame::{Reply, build_violation, compute_block_cost};
use crate::{Acknowledgement, Block, ExecutorError, SnapshotWriter};

/// A frame with several blocks is at most this long, so an engine can size its buffer.
const MAX_BATCH_BYTES: u64 = 4 << 20;
/// With the prefix, a batch fits in one vectored write.
const MAX_BATCH_COUNT: usize = 1000;
/// Bounds the window's own memory, whatever credit the engine grants.
const MAX_UNACKNOWLEDGED_COUNT: usize = 32_768;
/// The same until the first `ACK` of a connection, while the engine's rate is unknown.
const INITIAL_UNACKNOWLEDGED_COUNT: usize = 64;

#[derive(Debug)]
pub(super) struct Window {
    credit_bytes: u64,
    used_bytes: u64,
    max_block_count: usize,
    /// Hash and cost of each block above the executed height.
    blocks: VecDeque<(BlockHash, u64)>,
    pub(super) acknowledgement: Acknowledgement,
    /// `REVERT` frames without a reply. Until then, an `ACK` is about the reverted blocks.
    pending_revert_count: usize,
    /// A verdict that the node has yet to see.
    pub(super) verdict: Option<ExecutorError>,
    /// The snapshot of an `EXPORT` frame, until its last chunk.
    pub(super) snapshot_writer: Option<SnapshotWriter>,
}

impl Window {
    pub(super) fn new(height: u64, credit_bytes: u64) -> Self {
        let acknowledgement = Acknowledgement::durable_at(height);
        Self {
            credit_bytes,
            used_bytes: 0,
            max_block_count: INITIAL_UNACKNOWLEDGED_COUNT,
            blocks: VecDeque::new(),
            acknowledgement,
            pending_revert_count: 0,
            verdict: None,
            snapshot_writer: None,
        }
    }

    /// Takes credit for a prefix of `blocks` and returns it. An empty window admits one block of
    /// any size, so a small credit cannot stop the sync.
    pub(super) fn take_batch<'a, 'b>(&mut self, blocks: &'a [Block<'b>]) -> &'a [Block<'b>] {
        let (mut batch_bytes, mut count) = (0, 0);
        for block in blocks.iter().take(MAX_BATCH_COUNT) {
            let cost = compute_block_cost(block);
            let has_credit = self.used_bytes + cost <= self.credit_bytes
                && self.blocks.len() < self.max_block_count;
            let fits_batch = count == 0 || batch_bytes + cost <= MAX_BATCH_BYTES;
            if !(self.blocks.is_empty() || has_credit && fits_batch) {
                break;
            }
            self.blocks.push_back((block.hash, cost));
            self.used_bytes += cost;
            self.acknowledgement.received_height = block.height;
            batch_bytes += cost;
            count += 1;
        }
        &blocks[..count]
    }

    /// Records a `REVERT` to `height`, while no block is outstanding.
    pub(super) fn start_revert(&mut self, height: u64) {
        self.pending_revert_count += 1;
        let durable_height = self.acknowledgement.durable_height;
        self.acknowledgement =
            Acknowledgement { durable_height, ..Acknowledgement::durable_at(height) };
    }

    pub(super) fn handle_reply(&mut self, reply: Reply) -> io::Result<()> {
        let is_reverting = self.pending_revert_count > 0;
        match reply {
            Reply::Ack { durable_height, .. } if is_reverting => {
                self.handle_ack(self.acknowledgement.executed_height, durable_height, None)
            }
            Reply::Invalid { .. } if is_reverting => {
                Err(build_violation("INVALID before REVERTED".into()))
            }
            Reply::Reverted if is_reverting => {
                self.pending_revert_count -= 1;
                Ok(())
            }
            Reply::Reverted => Err(build_violation("REVERTED without a REVERT".into())),
            Reply::Ack { executed_height, durable_height, state_digest } => {
                self.handle_ack(executed_height, durable_height, state_digest)
            }
            Reply::Invalid { block, reason } => self.handle_verdict(block, reason),
            Reply::Ready { .. } => Err(build_violation("a second READY".into())),
            Reply::ExportChunk(chunk) => self.handle_chunk(&chunk),
            Reply::Imported => Err(build_violation("IMPORTED without a whole snapshot".into())),
        }
    }

    fn handle_chunk(&mut self, chunk: &[u8]) -> io::Result<()> {
        let writer = self.snapshot_writer.take();
        let mut writer =
            writer.ok_or_else(|| build_violation("EXPORT_CHUNK without an EXPORT".into()))?;
        if chunk.is_empty() {
            writer.finish();
        } else {
            // The engine also sends the rest of an abandoned snapshot.
            let _ = writer.write_chunk(chunk);
            self.snapshot_writer = Some(writer);
        }
        Ok(())
    }

    fn handle_ack(
        &mut self,
        executed_height: u64,
        durable_height: u64,
        state_digest: Option<[u8; 32]>,
    ) -> io::Result<()> {
        let previous = self.acknowledgement;
        let executed_range = previous.executed_height..=previous.received_height;
        let durable_range = previous.durable_height..=executed_height;
        if !executed_range.contains(&executed_height) || !durable_range.contains(&durable_height) {
            return Err(build_violation(format!(
                "ACK has executed_height {executed_height} and durable_height {durable_height}, \
                 expected {executed_range:?} and {durable_range:?}"
            )));
        }
        self.max_block_count = MAX_UNACKNOWLEDGED_COUNT;
        let count = (executed_height - previous.executed_height) as usize;
        self.used_bytes -= self.blocks.drain(..count).map(|(_, cost)| cost).sum::<u64>();
        self.acknowledgement =
            Acknowledgement { executed_height, durable_height, state_digest, ..previous };
        Ok(())
    }

    fn handle_verdict(&mut self, block: BlockId, reason: String) -> io::Result<()> {
        let previous = self.acknowledgement;
        let index = block.height.saturating_sub(previous.executed_height).checked_sub(1);
        let sent_hash = index.and_then(|index| Some(self.blocks.get(index as usize)?.0));
        if sent_hash != Some(block.hash) {
            let height = block.height;
            return Err(build_violation(format!(
                "INVALID names no unacknowledged block: height {height}, hash {:?}",
                block.hash
            )));
        }
        self.acknowledgement = Acknowledgement {
            received_height: block.height - 1,
            executed_height: block.height - 1,
            state_digest: previous.state_digest.filter(|_| index == Some(0)),
            ..previous
        };
        self.blocks.clear();
        self.used_bytes = 0;
        self.verdict = Some(ExecutorError::InvalidBlock { block, reason });
        Ok(())
    }
}
