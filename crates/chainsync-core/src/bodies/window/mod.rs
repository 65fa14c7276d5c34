//! The sliding window of bodies between the consumed height and the download front.
//!
//! Each slot has an *offset*: the size of everything before it. Sizes are bytes where headers
//! commit to body lengths, and block counts otherwise.

mod lengths;
mod parts;
mod queue;
mod runs;
mod slot;
#[cfg(test)]
mod tests;
mod written;

use std::collections::BTreeMap;
use std::ops::Range;

use self::lengths::Lengths;
use self::queue::Queue;
pub(super) use self::queue::SIZE_CLASS_COUNT;
pub(super) use self::runs::{Block, MAX_GROUP_COUNT};
pub(crate) use self::slot::{Attempt, Slot, SlotKey};
use self::written::{WrittenRuns, compute_disk_bytes};
use crate::Run;

/// These bound the window's own memory to about 12 MB. Only bodies below 250 kB reach them.
pub(super) const MAX_SLOT_COUNT: usize = 48 * 1024;
const MAX_QUEUED_COUNT: usize = 16 * 1024;
/// Most blocks in all slots. Written ones cost no memory, so a late run stops no request.
const MAX_BLOCK_COUNT: usize = 512 * 1024;

#[derive(Debug)]
pub(crate) struct Window {
    slots: BTreeMap<SlotKey, Slot>,
    /// The blocks in `slots`.
    block_count: usize,
    queue: Queue,
    /// Highest height that is in a slot or written, and the offset after it.
    end_height: u64,
    end_offset: u64,
    /// Offset of the lowest run that has never been requested.
    front_offset: u64,
    written: WrittenRuns,
    /// The part of `written` that lies above a replay of pruned blocks, which has a quota of its own.
    deferred_bytes: u64,
    /// Consumed bodies that still count against the quota.
    unpruned_bytes: u64,
    /// Total size of the verified slots.
    verified_size: u64,
    quota: u64,
    /// No quota is freed before the bodies up to this height are written, so they always fit.
    awaited_height: u64,
    /// The chain's maximum body length if headers commit to no length.
    max_unknown_length: Option<u64>,
    lengths: Lengths,
    /// Whether blocks of unknown length enter the window in runs.
    is_grouping: bool,
    /// No queued run below this height is too long for that likely count of blocks in a run.
    regrouped: (u64, usize),
}

impl Window {
    pub(super) fn new(end_height: u64, quota: u64, max_unknown_length: Option<usize>) -> Self {
        Self {
            slots: BTreeMap::new(),
            block_count: 0,
            queue: Queue { consumed_height: end_height, ..Queue::default() },
            end_height,
            end_offset: 0,
            front_offset: 0,
            written: WrittenRuns::default(),
            deferred_bytes: 0,
            unpruned_bytes: 0,
            verified_size: 0,
            quota,
            awaited_height: 0,
            max_unknown_length: max_unknown_length.map(compute_disk_bytes),
            lengths: Lengths::default(),
            is_grouping: false,
            regrouped: (0, 1),
        }
    }

    pub(crate) fn end_height(&self) -> u64 {
        self.end_height
    }

    pub(super) fn consumed_height(&self) -> u64 {
        self.queue.consumed_height
    }

    pub(super) fn slots(&self) -> &BTreeMap<SlotKey, Slot> {
        &self.slots
    }

    /// The slots that start at `heights`.
    pub(super) fn iter_heights(
        &self,
        heights: Range<u64>,
    ) -> impl DoubleEndedIterator<Item = &Slot> {
        self.slots.range(SlotKey::from(heights.start)..heights.end.into()).map(|(_, slot)| slot)
    }

    /// The runs of the slots that start at or below `height`.
    pub(crate) fn iter_runs_up_to(&self, height: u64) -> impl DoubleEndedIterator<Item = Run> {
        self.iter_heights(0..height + 1).map(|slot| slot.run)
    }

    /// Mean length of the latest runs.
    pub(super) fn mean_length(&self) -> f64 {
        self.lengths.mean_length
    }

    /// Mean length of the latest bodies.
    pub(super) fn get_mean_body_length(&self) -> f64 {
        self.lengths.get_mean_body_length()
    }

    /// The lowest block that is known to be above a step in the lengths.
    pub(super) fn get_step_height(&self) -> Option<u64> {
        self.lengths.step.map(|step| step.long_height)
    }

    /// Body bytes for one unit of size.
    fn get_scale(&self) -> f64 {
        self.max_unknown_length.map_or(1.0, |_| self.get_mean_body_length())
    }

    pub(super) fn estimate_length(&self, slot: &Slot) -> f64 {
        let max_part_length =
            slot.part().map(|part| part.pieces.len() * part.assembly.layout().piece_length());
        let estimate =
            || self.lengths.find_short_length(slot.run.first_height).unwrap_or(self.get_scale());
        let length = slot.length.or(max_part_length);
        length.map_or_else(|| slot.get_size() as f64 * estimate(), |length| length as f64)
    }

    /// Bytes from the lowest unrequested run to `slot`; negative for one that was queued again.
    pub(super) fn estimate_distance(&self, slot: &Slot) -> f64 {
        if slot.run.first_height <= self.queue.consumed_height {
            return 0.0;
        }
        (slot.get_offset() as f64 - self.front_offset as f64) * self.get_scale()
    }

    pub(super) fn estimate_queued_bytes(&self) -> f64 {
        self.queue.total_size as f64 * self.get_scale()
    }

    /// Bytes that wait for the disk.
    pub(crate) fn estimate_verified_bytes(&self) -> f64 {
        self.verified_size as f64 * self.get_scale()
    }

    /// Height up to which every body above `height` is written.
    pub(crate) fn get_written_height(&self, height: u64) -> u64 {
        self.get_head(height).map_or(self.end_height, |slot| slot.run.first_height - 1)
    }

    /// The lowest slot above `height`.
    pub(crate) fn get_head(&self, height: u64) -> Option<&Slot> {
        self.iter_heights(height + 1..u64::MAX).next()
    }

    /// The slot that the executor needs next, if it may be requested.
    pub(crate) fn get_requestable_head(&self) -> Option<&Slot> {
        let head = self.get_head(self.queue.consumed_height);
        head.filter(|slot| slot.run.first_height <= self.queue.max_height)
    }

    pub(super) fn is_missing(&self, height: u64) -> bool {
        let slot = self.iter_heights(0..height + 1).next_back();
        slot.is_some_and(|slot| height <= slot.run.last.height)
    }

    /// Bytes of the unconsumed written runs that end at or below `height`.
    pub(crate) fn count_written_up_to(&self, height: u64) -> u64 {
        self.written.count_up_to(height)
    }

    /// The slots that start at `heights` and may be requested, whatever their state.
    pub(super) fn iter_requestable(&self, heights: Range<u64>) -> impl Iterator<Item = &Slot> {
        self.iter_heights(heights).take_while(|slot| slot.run.first_height <= self.queue.max_height)
    }

    /// Applies `change` to the slot at `key`, if there is one.
    pub(super) fn modify<T>(
        &mut self,
        key: SlotKey,
        change: impl FnOnce(&mut Slot) -> T,
    ) -> Option<T> {
        let slot = self.slots.get_mut(&key)?;
        let (was_queued, was_verified) = (slot.is_queued(), slot.is_verified);
        let result = change(slot);
        if slot.is_verified && !was_verified {
            self.verified_size += slot.get_size();
        }
        if slot.is_queued() != was_queued {
            self.queue.update(slot);
        }
        Some(result)
    }

    /// Drops the slots that start below `height` and have no request. Returns how many of their blocks
    /// are at or above `height`.
    pub(super) fn remove_unrequested_below(&mut self, height: u64) -> usize {
        let slots = self.iter_heights(0..height);
        let slots = slots
            .filter(|slot| slot.attempts.is_empty() && !slot.is_verified && slot.part().is_none());
        let keys: Vec<_> = slots.map(Slot::key).collect();
        let end_heights =
            keys.into_iter().filter_map(|key| Some(self.remove(key)?.run.last.height + 1));
        (end_heights.fold(height, u64::max) - height) as usize
    }

    fn insert(&mut self, slot: Slot) {
        self.queue.update(&slot);
        self.verified_size += if slot.is_verified { slot.get_size() } else { 0 };
        self.block_count += slot.run.block_count();
        let replaced = self.slots.insert(slot.key(), slot);
        self.block_count -= replaced.map_or(0, |slot| slot.run.block_count());
    }

    fn remove(&mut self, key: SlotKey) -> Option<Slot> {
        let slot = self.slots.remove(&key)?;
        self.queue.remove(&slot);
        self.block_count -= slot.run.block_count();
        self.verified_size -= if slot.is_verified { slot.get_size() } else { 0 };
        Some(slot)
    }

    /// Whether more blocks should be appended.
    pub(super) fn has_capacity(&self) -> bool {
        self.slots.len() < MAX_SLOT_COUNT
            && self.queue.count_slots() < MAX_QUEUED_COUNT
            && self.block_count < MAX_BLOCK_COUNT
            && (self.count_quota_bytes() < self.quota || self.end_height < self.awaited_height)
            // Without lengths, bodies from before a restart may be far above what the quota now allows.
            && (self.get_head(self.queue.max_height.max(self.queue.consumed_height)).is_none()
                || (self.max_unknown_length)
                    .inspect(|_| cov_mark::hit!(window_grows_beyond_the_quota))
                    .is_some())
    }

    /// Whether every run is requested that the quota allows, and that is at least a quarter used.
    pub(super) fn is_at_quota(&self) -> bool {
        !self.has_queued_runs() && self.count_quota_bytes() > self.quota / 4
    }

    /// Frees the quota of the runs up to `height`, and returns their bytes.
    pub(super) fn set_consumed_height(&mut self, height: u64) -> u64 {
        let previous = std::mem::replace(&mut self.queue.consumed_height, height);
        let first = self.get_head(previous.min(height));
        if first.is_some_and(|slot| slot.run.first_height <= previous.max(height)) {
            self.rebuild_queue();
        }
        self.lengths.remove_step_up_to(height);
        self.written.remove_up_to(height)
    }

    pub(super) fn set_replay_end_height(&mut self, height: Option<u64>) {
        let count_above = |height| self.written.total_bytes() - self.written.count_up_to(height);
        let head_height = self.get_written_height(self.queue.consumed_height) + 1;
        self.deferred_bytes = height.filter(|height| head_height <= *height).map_or(0, count_above);
    }

    fn count_quota_bytes(&self) -> u64 {
        self.written.total_bytes().saturating_sub(self.deferred_bytes) + self.unpruned_bytes
    }

    pub(super) fn set_unpruned_bytes(&mut self, bytes: u64) {
        self.unpruned_bytes = bytes;
    }

    pub(super) fn quota(&self) -> u64 {
        self.quota
    }

    pub(super) fn set_quota(&mut self, bytes: u64) {
        self.quota = bytes;
    }

    pub(super) fn set_awaited_height(&mut self, height: u64) {
        self.awaited_height = height;
    }

    /// Decides which runs may be requested. The quota is counted in height order, so far runs never
    /// keep a gap from being filled, and the run that the executor waits for always fits.
    pub(super) fn update_limit(&mut self, commit_limit: u64) {
        let consumed_height = self.queue.consumed_height;
        let Some(head) = self.get_head(consumed_height) else { return };
        let head_height = head.run.first_height;
        let lower_bytes = self.count_written_up_to(head_height) + self.unpruned_bytes;
        let room = match self.max_unknown_length {
            None => self.quota.saturating_sub(lower_bytes),
            // Two thirds of the quota are granted by the mean length, and the rest by the maximum.
            Some(max_length) => {
                let mean_length = compute_disk_bytes(self.get_scale() as usize);
                let free_bytes = self.quota.saturating_sub(self.count_quota_bytes());
                let likely_quota = self.quota / 3 * 2;
                let likely = match self.count_quota_bytes() < likely_quota {
                    true => (likely_quota - lower_bytes) / mean_length,
                    false => 0,
                };
                let short_count = self.lengths.step.map_or(0, |step| {
                    let max_count = free_bytes / 2 / compute_disk_bytes(step.short_length as usize);
                    step.short_height.saturating_sub(head_height).min(max_count)
                });
                short_count + likely.max(free_bytes / max_length)
            }
        };
        let max_offset = head.run_offset.saturating_add(room);
        // Blocks that cannot be committed yet must not slow down the last ones that can.
        let is_allowed = |slot: &&Slot| {
            let height = slot.run.first_height;
            (slot.get_run_end() <= max_offset
                || height == consumed_height + 1
                || height <= self.awaited_height)
                && (height <= commit_limit || head_height > commit_limit)
        };
        let previous = self.queue.max_height.max(consumed_height);
        let below = self.iter_heights(consumed_height + 1..previous + 1).rev();
        let lowered =
            below.take_while(|entry| !is_allowed(entry)).last().map(|it| it.run.first_height - 1);
        let above = self.iter_heights(previous + 1..u64::MAX).take_while(is_allowed);
        let raise = || above.last().map_or(previous, |slot| slot.run.last.height);
        let height = lowered.unwrap_or_else(raise);
        self.queue.max_height = height;
        self.update_queue(previous.min(height) + 1..previous.max(height) + 1);
        let fronts = self
            .queue
            .classes
            .iter()
            .map(|it| it.0.range((self.front_offset, SlotKey::default())..).next());
        self.front_offset = fronts.flatten().map(|it| it.0).min().unwrap_or(self.front_offset);
    }

    fn update_queue(&mut self, heights: Range<u64>) {
        self.slots
            .range(SlotKey::from(heights.start)..heights.end.into())
            .for_each(|(_, slot)| self.queue.update(slot));
    }

    /// Removes the slot of `run`, for which `length` bytes were written. If that is far more than
    /// was estimated and exceeds the quota, queues it again and returns `false`.
    pub(super) fn complete(&mut self, run: Run, length: usize) -> bool {
        let Some(slot) = self.remove(run.first_height.into()) else { return false };
        if self.max_unknown_length.is_some() && run.first_height > self.queue.consumed_height {
            let lower_height = self.written.find_height_below(run.first_height);
            let lower_height = lower_height.unwrap_or(self.queue.consumed_height);
            self.lengths.add_estimated_run(run, length, lower_height);
        } else {
            self.lengths.add_run(run, length);
        }
        let (bytes, consumed_height) = (compute_disk_bytes(length), self.queue.consumed_height);
        if slot.length.is_none()
            && run.first_height > self.awaited_height.max(consumed_height + 1)
            && self.count_quota_bytes() + bytes + self.compute_gap_reserve(run) > self.quota
        {
            self.insert(Slot { is_verified: false, ..slot });
            return false;
        }
        if run.last.height > consumed_height {
            self.written.insert(run.first_height, run.last.height, bytes, self.quota);
        }
        true
    }

    /// Quota that `run` must leave for the missing bodies below it. Without that, distant bodies that
    /// are far longer than estimated would fill it, and the gap would be fetched one body at a time.
    fn compute_gap_reserve(&self, run: Run) -> u64 {
        if self.lengths.find_short_length(run.first_height).is_some() {
            return 0;
        }
        let gap_count = run
            .first_height
            .saturating_sub(self.get_written_height(self.queue.consumed_height) + 1);
        (gap_count * self.max_unknown_length.unwrap_or(0)).min(self.quota / 4)
    }

    /// Forgets everything above `height`, and returns the slots that reach above it. The window
    /// then ends below the first of them, so that a refill covers its lower part again.
    pub(super) fn truncate(&mut self, height: u64) -> Vec<Slot> {
        let slots = self.slots.values().rev().take_while(|slot| slot.run.last.height > height);
        let keys: Vec<_> = slots.map(Slot::key).collect();
        let end_height = keys.last().map_or(height, |first| height.min(first.height - 1));
        self.end_height = self.end_height.min(end_height);
        self.queue.max_height = self.queue.max_height.min(end_height);
        self.written.truncate(end_height);
        let slots = keys.into_iter().filter_map(|key| self.remove(key)).collect();
        self.rebuild_queue();
        slots
    }

    /// Continues an empty window after `height`.
    pub(super) fn skip_to(&mut self, height: u64) {
        self.end_height = height;
    }
}
