//! One run of the feed: takes it from the cache or the store, and has it prepared.

use std::ops::{Range, RangeInclusive};
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Weak};
use std::time::Duration;

use chainsync_core::Reservation;
use crossbeam_channel::{Receiver, Sender};

use super::ExecutorContext;
use super::context::compute_max_output_bytes;
use super::link::Grant;
use super::stage::{Outputs, Task};
use super::unconfirmed::is_selected;
use crate::bodies::Bodies;
use crate::reader::{BlockReader, LoadError, LoadPlan};

/// Small bodies are read back together up to this length.
const MAX_READ_LENGTH: usize = 1 << 20;

/// Why the feed cannot provide a block.
#[derive(Debug)]
pub(super) enum FeedError {
    Load(LoadError),
    OutputsTooLarge { height: u64, bytes: usize, max_bytes: usize },
}

impl From<LoadError> for FeedError {
    fn from(error: LoadError) -> Self {
        Self::Load(error)
    }
}

/// Blocks that the executor can take.
#[derive(Debug)]
pub(super) struct ReadyRun {
    pub(super) bodies: Arc<Bodies>,
    outputs: Option<Outputs>,
}

impl ReadyRun {
    pub(super) fn get_outputs(&self) -> Option<&Outputs> {
        self.outputs.as_ref().or(self.bodies.outputs.as_deref())
    }
}

#[derive(Debug)]
enum Content {
    Ready(ReadyRun),
    /// Dropping `_owner` cancels the work.
    Pending {
        receiver: Receiver<Result<ReadyRun, LoadError>>,
        _owner: Arc<()>,
    },
}

/// The other end of a [`Content::Pending`].
struct Producer {
    sender: Sender<Result<ReadyRun, LoadError>>,
    owner: Weak<()>,
    sequence_number: u64,
    heights: RangeInclusive<u64>,
    checkpoint_height: u64,
    output_reservation: Reservation,
}

impl Producer {
    /// Completes the slot with `bodies`, once the parallel stage has prepared them.
    fn submit_bodies(self, context: &ExecutorContext, bodies: Arc<Bodies>) {
        let send = move |bodies, outputs| drop(self.sender.send(Ok(ReadyRun { bodies, outputs })));
        let Some(pool) = &context.stage_pool else { return send(bodies, None) };
        pool.submit(Task {
            sequence_number: self.sequence_number,
            bodies,
            heights: self.heights,
            checkpoint_height: self.checkpoint_height,
            reservation: self.output_reservation,
            owner: self.owner,
            handle_outputs: Box::new(move |bodies, outputs| send(bodies, Some(outputs))),
        });
    }

    fn load_bodies(self, context: &ExecutorContext, plan: LoadPlan, reservation: Reservation) {
        if self.owner.strong_count() == 0 {
            return;
        }
        let bodies = match plan.load(&context.reader, reservation) {
            Ok(bodies) => Arc::new(bodies),
            Err(error) => return drop(self.sender.send(Err(error))),
        };
        let length = bodies.ranges.iter().map(|range| range.len() as u64).sum();
        context.read_back_bytes.fetch_add(length, Relaxed);
        match context.get_stage().filter(|stage| stage.is_cheap()) {
            Some(stage) => {
                let outputs = Some(stage.prepare_bodies(&bodies, self.output_reservation));
                self.sender.send(Ok(ReadyRun { bodies, outputs })).ok();
            }
            None => self.submit_bodies(context, bodies),
        }
    }
}

/// Consecutive blocks of the feed.
#[derive(Debug)]
pub(super) struct Slot {
    pub(super) first_height: u64,
    pub(super) last_height: u64,
    /// The memory of the bodies and their outputs.
    pub(super) bytes: usize,
    /// A reorg may have replaced the blocks above this height since they were loaded.
    checked_height: u64,
    content: Content,
}

impl Slot {
    pub(super) fn get_run(&self) -> Option<&ReadyRun> {
        match &self.content {
            Content::Ready(run) => Some(run),
            Content::Pending { .. } => None,
        }
    }

    /// The last height that may be offered as confirmed once the slot is ready.
    pub(super) fn get_confirmed_height(&self) -> u64 {
        self.last_height.min(self.checked_height)
    }

    /// Waits up to `timeout` for the blocks and their outputs. Returns whether they are ready.
    pub(super) fn wait_until_ready(&mut self, timeout: Duration) -> Result<bool, LoadError> {
        if let Content::Pending { receiver, .. } = &self.content
            // A receive yields the core before it looks at its timeout.
            && !(timeout.is_zero() && receiver.is_empty())
            && let Ok(result) = receiver.recv_timeout(timeout)
        {
            self.content = Content::Ready(result?);
        }
        Ok(self.get_run().is_some())
    }

    /// Returns its highest block up to `granted_height`, if a reorg may have replaced that.
    fn find_unchecked_height(&self, granted_height: u64) -> Option<u64> {
        let height = self.last_height.min(granted_height);
        (height >= self.first_height && height > self.checked_height).then_some(height)
    }

    /// Returns whether the ready blocks up to `granted_height` are still on the selected chain.
    pub(super) fn check_blocks(
        &mut self,
        reader: &BlockReader,
        granted_height: u64,
    ) -> Result<bool, LoadError> {
        if let Some((run, height)) = self.get_run().zip(self.find_unchecked_height(granted_height))
        {
            if !is_selected(reader, run.bodies.get_block(height).id())? {
                return Ok(false);
            }
            self.checked_height = height;
        }
        Ok(true)
    }
}

/// The parameters of a new slot.
pub(super) struct SlotRequest<'a> {
    pub(super) context: &'a Arc<ExecutorContext>,
    pub(super) grant: Grant,
    pub(super) first_height: u64,
    pub(super) max_height: u64,
    /// The most blocks to locate for a read.
    pub(super) lookup_count: usize,
    /// Whether the executor needs this slot next. If a read ahead evicted cached runs too, then in
    /// a full budget each miss would cause another one.
    pub(super) may_evict: bool,
}

impl SlotRequest<'_> {
    /// Returns `None` if the cache lacks the first block.
    pub(super) fn take_from_cache(&self) -> Result<Option<Slot>, FeedError> {
        let reader = &self.context.reader;
        let Some(bodies) = reader.cache.lock().get(self.first_height) else { return Ok(None) };
        // The part of a run above `max_height` may still be replaced by a reorg.
        let last_height = bodies.last_height().min(self.max_height);
        // The run may have been requested by a stale header, which a repair has replaced since.
        if !is_selected(reader, bodies.get_block(last_height).id())? {
            reader.cache.lock().truncate(self.first_height - 1);
            return Ok(None);
        }
        let (count, bytes) =
            ((last_height - self.first_height) as usize + 1, bodies.reservation.bytes());
        if bodies.outputs.is_some() || self.context.stage_pool.is_none() {
            let content = Content::Ready(ReadyRun { bodies, outputs: None });
            return Ok(Some(self.create_slot(count, bytes, content)));
        }
        let ranges = &bodies.ranges[(self.first_height - bodies.first_height) as usize..][..count];
        let (count, output_bytes) = self.fit_outputs(ranges)?;
        let (slot, producer) = self.create_pending_slot(count, bytes, output_bytes)?;
        producer.submit_bodies(self.context, bodies);
        Ok(Some(slot))
    }

    pub(super) fn start_read(&self) -> Result<Slot, FeedError> {
        let (reader, height) = (&self.context.reader, self.first_height);
        let next_height = reader.cache.lock().find_next_height(height);
        let end_height = next_height.unwrap_or(u64::MAX).min(self.max_height + 1);
        let max_count = self.lookup_count.min((end_height - height) as usize);
        let mut plan = LoadPlan::new(reader, height, max_count, MAX_READ_LENGTH)?;
        let (count, output_bytes) = self.fit_outputs(plan.get_body_ranges())?;
        if count < plan.block_count() {
            plan = LoadPlan::new(reader, height, count, MAX_READ_LENGTH)?;
        }
        // The headers of one read are linked, so the last vouches for all.
        reader.check_ancestry(height + plan.block_count() as u64 - 1)?;
        let reservation = self.reserve_memory(plan.compute_capacity())?;
        let (slot, producer) =
            self.create_pending_slot(plan.block_count(), reservation.bytes(), output_bytes)?;
        let context = self.context.clone();
        self.context.workers.submit(move || producer.load_bodies(&context, plan, reservation));
        Ok(slot)
    }

    /// Returns for how many of the bodies at `ranges` one slot can hold outputs, and their memory.
    fn fit_outputs(&self, ranges: &[Range<usize>]) -> Result<(usize, usize), FeedError> {
        let Some(stage) = self.context.get_stage() else { return Ok((ranges.len(), 0)) };
        let (max_bytes, mut total_bytes) =
            (compute_max_output_bytes(self.context.reader.memory.budget()), 0);
        for (index, range) in ranges.iter().enumerate() {
            let bytes = stage.compute_output_bytes(range.len());
            if bytes > max_bytes - total_bytes {
                let error =
                    FeedError::OutputsTooLarge { height: self.first_height, bytes, max_bytes };
                return if index == 0 { Err(error) } else { Ok((index, total_bytes)) };
            }
            total_bytes += bytes;
        }
        Ok((ranges.len(), total_bytes))
    }

    fn reserve_memory(&self, bytes: usize) -> Result<Reservation, LoadError> {
        let reader = &self.context.reader;
        if self.may_evict {
            reader.cache.lock().evict_runs(reader.memory.budget(), bytes);
        }
        reader.memory.budget().try_reserve(bytes, 0).ok_or(LoadError::NoMemory)
    }

    fn create_slot(&self, block_count: usize, bytes: usize, content: Content) -> Slot {
        let (first_height, checked_height) = (self.first_height, self.grant.height);
        let last_height = first_height + block_count as u64 - 1;
        Slot { first_height, last_height, bytes, checked_height, content }
    }

    fn create_pending_slot(
        &self,
        block_count: usize,
        body_bytes: usize,
        output_bytes: usize,
    ) -> Result<(Slot, Producer), LoadError> {
        let ((sender, receiver), owner) = (crossbeam_channel::bounded(1), Arc::new(()));
        let reserved = self.context.output_reserve.try_reserve(output_bytes, 0);
        let producer = Producer {
            sender,
            owner: Arc::downgrade(&owner),
            sequence_number: self.context.task_count.fetch_add(1, Relaxed),
            heights: self.first_height..=self.first_height + block_count as u64 - 1,
            checkpoint_height: self.grant.checkpoint_height,
            output_reservation: reserved.map_or_else(|| self.reserve_memory(output_bytes), Ok)?,
        };
        let content = Content::Pending { receiver, _owner: owner };
        Ok((self.create_slot(block_count, body_bytes + output_bytes, content), producer))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn slot_of_unconfirmed_blocks_is_checked_only_at_its_own_heights() {
        let content =
            Content::Pending { receiver: crossbeam_channel::never(), _owner: Arc::new(()) };
        let slot =
            Slot { first_height: 20, last_height: 22, bytes: 0, checked_height: 10, content };
        let heights = [10, 11, 19, 20, 30].map(|height| slot.find_unchecked_height(height));
        assert_eq!(heights, [None, None, None, Some(20), Some(22)]);
    }
}
