//! Loads the blocks that the executor needs next, from the cache or ahead of time from the store.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use chainsync_core::wire::MAX_RUN_COUNT;

use super::ExecutorContext;
use super::link::Grant;
use super::slot::{FeedError, Slot, SlotRequest};
use super::stage::Outputs;
use crate::Block;
use crate::reader::LoadError;

/// Covers a read latency of 40 ms at 3 GB/s.
const MAX_PREFETCH_BYTES: usize = 128 << 20;
/// The memory of a batch is released only after the executor returns, so a batch is short.
const MAX_BATCH_BYTES: usize = 8 << 20;
const MAX_BATCH_COUNT: usize = 4096;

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

    /// Whether the next block is being read or prepared.
    pub(super) fn is_loading(&self) -> bool {
        self.slots.front().is_some_and(|slot| slot.get_run().is_none())
    }

    /// Whether the next block is ready.
    pub(super) fn is_ready(&self) -> bool {
        self.slots.front().is_some_and(|slot| slot.get_run().is_some())
    }

    /// Whether the blocks need so much preparation that it starts before they are granted.
    fn is_preparing_ahead(&self) -> bool {
        self.context.get_stage().is_some_and(|stage| !stage.is_cheap())
    }

    fn get_max_bytes(&self) -> usize {
        let limit = self.context.reader.memory.budget().limit();
        // The queued blocks are all that the cores have to work on while the executor flushes.
        if self.is_preparing_ahead() { limit / 4 } else { MAX_PREFETCH_BYTES.min(limit / 8) }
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
        let bodies = &slot.get_run()?.bodies;
        (bodies.first_height <= height).then(|| bodies.get_block(height))
    }

    /// Queues the blocks of `grant` and those up to `offered_height`, and waits up to `timeout` for
    /// the first. An error concerns the first slot, so that every block before a lost one is executed.
    pub(super) fn fill(
        &mut self,
        grant: Grant,
        offered_height: u64,
        timeout: Duration,
    ) -> Result<(), FeedError> {
        let staged_height = if self.is_preparing_ahead() { grant.staged_height } else { 0 };
        let max_height = grant.height.max(staged_height).max(offered_height);
        self.truncate(self.slots.partition_point(|slot| slot.last_height <= max_height));
        while self.queued_bytes < self.get_max_bytes() {
            let height = self.slots.back().map_or(self.taken_height, |slot| slot.last_height) + 1;
            if height > max_height {
                break;
            }
            match self.create_slot(grant, height, max_height) {
                Ok(slot) => {
                    self.queued_bytes += slot.bytes;
                    self.slots.push_back(slot);
                }
                Err(error) if self.slots.is_empty() && height <= grant.height => return Err(error),
                Err(_) => break,
            }
        }
        self.collect_slots(grant.height, offered_height, timeout)
    }

    /// Drops all but the first `slot_count` slots, which cancels their preparation.
    fn truncate(&mut self, slot_count: usize) {
        self.queued_bytes -= self.slots.drain(slot_count..).map(|slot| slot.bytes).sum::<usize>();
    }

    fn create_slot(
        &mut self,
        grant: Grant,
        first_height: u64,
        max_height: u64,
    ) -> Result<Slot, FeedError> {
        let may_evict = self.slots.is_empty();
        // A reorg may remove blocks above the grant at any time, which must not look like a loss.
        let is_due = may_evict && first_height <= grant.height;
        let request = SlotRequest {
            context: &self.context,
            grant,
            first_height,
            max_height: if is_due { grant.height } else { max_height },
            lookup_count: self.lookup_count,
            may_evict,
        };
        if let Some(slot) = request.take_from_cache()? {
            return Ok(slot);
        }
        let slot = request.start_read()?;
        let block_count = (slot.last_height - first_height) as usize + 1;
        self.lookup_count = (2 * block_count).min(MAX_RUN_COUNT as usize);
        Ok(slot)
    }

    /// Receives the slots of the next batch, and drops granted ones that a reorg has replaced.
    fn collect_slots(
        &mut self,
        granted_height: u64,
        offered_height: u64,
        timeout: Duration,
    ) -> Result<(), FeedError> {
        let mut bytes = 0;
        for (index, slot) in self.slots.iter_mut().enumerate() {
            if slot.first_height > offered_height || bytes >= MAX_BATCH_BYTES {
                break;
            }
            bytes += slot.bytes;
            let is_current =
                match slot.wait_until_ready(if index == 0 { timeout } else { Duration::ZERO }) {
                    Ok(false) => break,
                    Ok(true) => slot.check_blocks(&self.context.reader, granted_height),
                    Err(error @ LoadError::CorruptBody { .. })
                        if slot.first_height > granted_height =>
                    {
                        self.context.reader.report_error(&error);
                        Ok(false)
                    }
                    // The error may concern a replaced block. If it does not, the next load repeats it.
                    Err(_) if slot.get_confirmed_height() < slot.last_height => Ok(false),
                    Err(error) => Err(error),
                };
            match is_current {
                Ok(true) => {}
                Err(error) if index == 0 => return Err(error.into()),
                _ => {
                    self.truncate(index);
                    break;
                }
            }
        }
        Ok(())
    }

    /// Returns the next blocks that are ready, up to `max_height`, and for each the outputs of its
    /// run, if there is a parallel stage.
    pub(super) fn get_batch(
        &self,
        max_height: u64,
        is_confirmed: bool,
    ) -> (Vec<Block<'_>>, Vec<&Outputs>) {
        let (mut blocks, mut outputs, mut bytes) = (Vec::new(), Vec::new(), 0);
        for slot in &self.slots {
            let first_height = self.taken_height + 1 + blocks.len() as u64;
            let Some(run) = slot.get_run().filter(|_| slot.first_height <= first_height) else {
                break;
            };
            let last_height =
                if is_confirmed { slot.get_confirmed_height() } else { slot.last_height };
            let heights = first_height..=last_height.min(max_height);
            blocks.extend(heights.map(|height| run.bodies.get_block(height)));
            if let Some(run_outputs) = run.get_outputs() {
                outputs.resize(blocks.len(), run_outputs);
            }
            bytes += slot.bytes;
            if bytes >= MAX_BATCH_BYTES || blocks.len() >= MAX_BATCH_COUNT {
                break;
            }
        }
        (blocks, outputs)
    }
}
