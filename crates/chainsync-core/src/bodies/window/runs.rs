//! Groups the blocks that enter the window into runs, and splits and extends those.

use super::written::compute_disk_bytes;
use super::{MAX_QUEUED_COUNT, Queue, Slot, Window};
use crate::pieces::BodyScope;
use crate::wire::{MAX_RUN_BYTES, MAX_RUN_COUNT};
use crate::{BlockId, Run};

/// Most blocks of unknown length that enter the window as one run. A peer that sends each block by
/// itself gets no longer one.
pub(in crate::bodies) const MAX_GROUP_COUNT: usize = 256;

/// A block that enters the window.
#[derive(Clone, Copy, Debug)]
pub(in crate::bodies) struct Block {
    pub(in crate::bodies) id: BlockId,
    pub(in crate::bodies) length: Option<usize>,
    pub(in crate::bodies) is_stored: bool,
}

impl Window {
    /// Adds the blocks that follow the end of the window.
    pub(in crate::bodies) fn append(&mut self, blocks: &[Block]) {
        self.end_offset = self.insert_runs(blocks, self.end_offset);
    }

    /// Counts those of `blocks` that are stored, which are below the end of the window.
    pub(in crate::bodies) fn insert_stored(&mut self, blocks: &[Block]) {
        for stored in blocks.split(|block| !block.is_stored) {
            self.insert_runs(stored, 0);
        }
    }

    /// Queues blocks below the end of the window that are in no slot. They must be in height order,
    /// and consecutive up to the consumed height.
    pub(in crate::bodies) fn insert_missing(&mut self, blocks: &[Block]) {
        let is_background = |block: &Block| block.id.height <= self.queue.consumed_height;
        let (background, needed) = blocks.split_at(blocks.partition_point(is_background));
        self.insert_runs(background, 0);
        if !needed.is_empty() {
            let max_height = std::mem::take(&mut self.queue.max_height);
            for range in needed.chunk_by(|left, right| left.id.height + 1 == right.id.height) {
                self.insert_runs(range, 0);
            }
            self.queue.max_height = max_height;
            self.rebuild_queue();
        }
    }

    pub(in crate::bodies) fn set_grouping(&mut self, is_grouping: bool) {
        self.is_grouping = is_grouping;
    }

    /// The power of two of blocks with unknown length that probably fits in one reply.
    pub(in crate::bodies) fn get_likely_count(&self) -> usize {
        let count = (MAX_RUN_BYTES.min(self.quota as usize) as f64 / self.get_scale()) as usize;
        1 << count.clamp(1, MAX_RUN_COUNT as usize).ilog2()
    }

    /// The most blocks of unknown length that enter the window as one run.
    pub(super) fn get_group_count(&self) -> usize {
        match self.is_grouping && self.max_unknown_length.is_some() {
            true => self.get_likely_count().min(MAX_GROUP_COUNT),
            false => 1,
        }
    }

    /// Records that the reply for `run` had only `count` blocks.
    pub(in crate::bodies) fn record_short_reply(&mut self, run: Run, count: usize) {
        // So few show that the mean length is obsolete.
        if self.max_unknown_length.is_some() && 4 * count < run.block_count() {
            self.lengths.reset_means();
        }
    }

    /// Returns the lowest queued run that was grouped for far shorter bodies than the latest ones,
    /// and the count to split it at.
    pub(in crate::bodies) fn find_oversized_run(&mut self) -> Option<(Run, usize)> {
        if self.max_unknown_length.is_none() || self.queue.count_slots() >= MAX_QUEUED_COUNT {
            return None;
        }
        let (count, (height, previous_count)) = (self.get_likely_count(), self.regrouped);
        let is_obsolete = 2 * count < previous_count;
        let slot = self.iter_heights(if is_obsolete { 0 } else { height }..u64::MAX).find(|slot| {
            slot.run.block_count() > 2 * count
                && slot.is_queued()
                && self.lengths.find_short_length(slot.run.last.height).is_none()
        });
        let run = slot.map(|slot| slot.run);
        let height = run.map_or(self.end_height + 1, |run| run.first_height);
        self.regrouped = (height, if is_obsolete { count } else { count.max(previous_count) });
        Some((run?, count))
    }

    /// Shortens the slot of `blocks`, which has no attempt, to `count` blocks, and queues the rest.
    pub(in crate::bodies) fn split(&mut self, blocks: &[Block], count: usize) {
        let Some(mut slot) = self.remove(blocks[0].id.height.into()) else { return };
        slot.run.last = blocks[count - 1].id;
        slot.length = blocks[..count].iter().map(|block| block.length).sum();
        self.insert_runs(
            &blocks[count..],
            slot.run_offset + (slot.length.unwrap_or(0) + count) as u64,
        );
        self.modify(blocks[count].id.height.into(), |rest| {
            rest.unsplit_last_height = slot.unsplit_last_height
        });
        self.insert(slot);
    }

    /// Extends the slot at `first_height` by the following blocks of unknown length that have never
    /// failed, up to `max_count`, while `is_held` accepts the run and it probably fits in one reply.
    pub(in crate::bodies) fn extend(
        &mut self,
        first_height: u64,
        max_count: usize,
        is_held: impl Fn(Run) -> bool,
    ) {
        let is_new = |slot: &Slot| {
            slot.length.is_none()
                && matches!(slot.scope, BodyScope::Whole)
                && slot.attempts.is_empty()
                && !slot.is_verified
                && slot.failures.is_empty()
        };
        // Runs break at fixed heights, so that nodes hold and request similar runs.
        let run_end_height = first_height.next_multiple_of(self.get_likely_count() as u64);
        let Queue { consumed_height, max_height, .. } = self.queue;
        let max_height = if first_height <= consumed_height { consumed_height } else { max_height };
        let max_height = max_height.min(run_end_height).min(first_height + max_count as u64 - 1);
        if max_height <= first_height || !is_new(&self.slots[&first_height.into()]) {
            return;
        }
        let Some(mut slot) = self.remove(first_height.into()) else { return };
        while let Some(next) =
            self.slots.get(&(slot.run.last.height + 1).into()).filter(|it| is_new(it))
            && next.run.last.height <= max_height
            && is_held(next.run)
        {
            slot.run.last = next.run.last;
            self.remove(next.key());
        }
        self.insert(slot);
    }

    /// Groups `blocks` into runs that start at `offset`, and returns the offset after them.
    fn insert_runs(&mut self, mut blocks: &[Block], mut offset: u64) -> u64 {
        // The run that the executor waits for is requested whatever its length.
        let max_length = MAX_RUN_BYTES.min(self.quota as usize);
        let group_count = self.get_group_count() as u64;
        while let Some(first) = blocks.split_off_first() {
            let mut run = Run { first_height: first.id.height, last: first.id };
            let mut length = first.length;
            // Runs break at fixed heights, so that nodes hold and request the same runs.
            while let Some(next) = blocks.first()
                && let Some((total, next_length)) = length.zip(next.length)
                && next.is_stored == first.is_stored
                && total + next_length <= max_length
                && !run.last.height.is_multiple_of(MAX_RUN_COUNT.into())
            {
                (run.last, length, blocks) = (next.id, Some(total + next_length), &blocks[1..]);
            }
            while let Some(next) = blocks.first()
                && (length, next.length) == (None, None)
                && !run.last.height.is_multiple_of(group_count)
            {
                (run.last, blocks) = (next.id, &blocks[1..]);
            }
            self.end_height = self.end_height.max(run.last.height);
            if first.is_stored {
                let bytes = compute_disk_bytes(length.unwrap_or(0));
                self.written.insert(run.first_height, run.last.height, bytes, self.quota);
                offset += bytes;
                continue;
            }
            let slot = Slot::new(run, BodyScope::Whole, length, offset);
            offset += slot.get_size();
            self.insert(slot);
        }
        offset
    }
}
