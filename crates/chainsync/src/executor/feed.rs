//! Loads the blocks that the executor needs next, from the cache or ahead of time from the store.

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use chainsync_core::wire::MAX_RUN_COUNT;
use crossbeam_channel::Receiver;

use super::ExecutorContext;
use crate::Block;
use crate::bodies::Bodies;
use crate::reader::{LoadError, LoadPlan};

/// Covers a read latency of 40 ms at 3 GB/s.
const MAX_PREFETCH_BYTES: usize = 128 << 20;
/// Small bodies are read back together up to this length.
const MAX_READ_LENGTH: usize = 1 << 20;
/// The memory of a batch is released only after the executor returns, so a batch is short.
const MAX_BATCH_BYTES: usize = 8 << 20;
const MAX_BATCH_COUNT: usize = 4096;

#[derive(Debug)]
enum Content {
    Ready(Arc<Bodies>),
    Loading(Receiver<Result<Bodies, LoadError>>),
}

/// The blocks above those of the previous slot, up to `last_height`.
#[derive(Debug)]
struct Slot {
    last_height: u64,
    bytes: usize,
    content: Content,
}

/// A queue of consecutive blocks that starts above the last one that the executor has taken.
#[derive(Debug)]
pub(super) struct Feed {
    context: Arc<ExecutorContext>,
    slots: VecDeque<Slot>,
    queued_bytes: usize,
    /// The last runs that the executor has taken but not yet accepted, for [`Feed::find_block`].
    unexecuted: VecDeque<Slot>,
    unexecuted_bytes: usize,
    taken_height: u64,
    /// Blocks to locate for the next read; follows the body size.
    lookup_count: usize,
}

impl Feed {
    pub(super) fn new(context: Arc<ExecutorContext>, taken_height: u64) -> Self {
        Self {
            context,
            slots: VecDeque::new(),
            queued_bytes: 0,
            unexecuted: VecDeque::new(),
            unexecuted_bytes: 0,
            taken_height,
            lookup_count: 16,
        }
    }

    pub(super) fn taken_height(&self) -> u64 {
        self.taken_height
    }

    fn get_max_bytes(&self) -> usize {
        MAX_PREFETCH_BYTES.min(self.context.reader.memory.budget().limit() / 8)
    }

    /// Dequeues the blocks up to `taken_height`, and drops those up to `executed_height`.
    pub(super) fn advance(&mut self, taken_height: u64, executed_height: u64) {
        self.taken_height = taken_height;
        while let Some(slot) = self.slots.pop_front_if(|slot| slot.last_height <= taken_height) {
            self.queued_bytes -= slot.bytes;
            self.unexecuted_bytes += slot.bytes;
            self.unexecuted.push_back(slot);
        }
        let max_bytes = self.get_max_bytes() / 2;
        while let Some(slot) = self.unexecuted.pop_front_if(|slot| {
            slot.last_height <= executed_height || self.unexecuted_bytes > max_bytes
        }) {
            self.unexecuted_bytes -= slot.bytes;
        }
    }

    /// Returns the block at `height` in the memory that it was offered in, if that is still held.
    pub(super) fn find_block(&self, height: u64) -> Option<Block<'_>> {
        let slot = self.unexecuted.iter().chain(&self.slots).find(|it| it.last_height >= height)?;
        let Content::Ready(bodies) = &slot.content else { return None };
        (bodies.first_height <= height).then(|| bodies.get_block(height))
    }

    /// Queues blocks up to `max_height`, and waits up to `timeout` for the first. An error
    /// concerns the first slot, so that every block before a lost one is executed.
    pub(super) fn fill(&mut self, max_height: u64, timeout: Duration) -> Result<(), LoadError> {
        while self.queued_bytes < self.get_max_bytes() {
            let height = self.slots.back().map_or(self.taken_height, |slot| slot.last_height) + 1;
            if height > max_height {
                break;
            }
            match self.create_slot(height, max_height) {
                Ok(slot) => {
                    self.queued_bytes += slot.bytes;
                    self.slots.push_back(slot);
                }
                Err(error) if self.slots.is_empty() => return Err(error),
                Err(_) => break,
            }
        }
        if let Some(slot) = self.slots.front_mut()
            && let Content::Loading(receiver) = &slot.content
            && let Ok(result) = receiver.recv_timeout(timeout)
        {
            slot.content = Content::Ready(Arc::new(result?));
        }
        Ok(())
    }

    fn create_slot(&mut self, height: u64, max_height: u64) -> Result<Slot, LoadError> {
        let reader = &self.context.reader;
        let cached = reader.cache.lock().get(height);
        if let Some(bodies) = cached {
            // The part of a run above `max_height` may still be replaced by a reorg.
            let last_height = bodies.last_height().min(max_height);
            // The run may have been requested by a stale header, which a repair has replaced since.
            let hash = reader.read_headers(last_height, 1)?.get(0).hash;
            reader.check_ancestry(last_height)?;
            if hash == bodies.get_block(last_height).hash {
                let bytes = bodies.reservation.bytes();
                return Ok(Slot { last_height, bytes, content: Content::Ready(bodies) });
            }
            reader.cache.lock().truncate(height - 1);
        }
        let next_height = reader.cache.lock().find_next_height(height);
        let end_height = next_height.unwrap_or(u64::MAX).min(max_height + 1);
        let max_count = self.lookup_count.min((end_height - height) as usize);
        let plan = LoadPlan::new(&self.context.reader, height, max_count, MAX_READ_LENGTH)?;
        let last_height = height + plan.block_count() as u64 - 1;
        // The headers of one read are linked, so the last vouches for all.
        self.context.reader.check_ancestry(last_height)?;
        self.lookup_count = (2 * plan.block_count()).min(MAX_RUN_COUNT as usize);
        let bytes = plan.compute_capacity();
        let budget = self.context.reader.memory.budget();
        // If a read ahead evicted too, then in a full budget each miss would cause another one.
        if self.slots.is_empty() {
            self.context.reader.cache.lock().evict_runs(budget, bytes);
        }
        let reservation = budget.try_reserve(bytes, 0).ok_or(LoadError::NoMemory)?;
        let (sender, receiver) = crossbeam_channel::bounded(1);
        let context = self.context.clone();
        self.context.workers.submit(move || {
            let result = plan.load(&context.reader, reservation);
            let ranges = result.iter().flat_map(|bodies| &bodies.ranges);
            context
                .read_back_bytes
                .fetch_add(ranges.map(|range| range.len() as u64).sum(), Relaxed);
            sender.send(result).ok();
        });
        Ok(Slot { last_height, bytes, content: Content::Loading(receiver) })
    }

    /// Returns the next blocks that are in memory, up to `max_height`, and their decoded values.
    pub(super) fn get_batch(&self, max_height: u64) -> (Vec<Block<'_>>, Vec<Option<u64>>) {
        let (mut blocks, mut decoded, mut bytes) = (Vec::new(), Vec::new(), 0);
        for slot in &self.slots {
            let Content::Ready(bodies) = &slot.content else { break };
            let first_height = self.taken_height + 1 + blocks.len() as u64;
            let heights = first_height..=slot.last_height.min(max_height);
            decoded.extend(heights.clone().map(|height| bodies.get_decoded(height)));
            blocks.extend(heights.map(|height| bodies.get_block(height)));
            bytes += slot.bytes;
            if bytes >= MAX_BATCH_BYTES || blocks.len() >= MAX_BATCH_COUNT {
                break;
            }
        }
        (blocks, decoded)
    }
}
