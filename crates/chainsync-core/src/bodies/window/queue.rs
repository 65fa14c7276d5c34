//! The index of the slots that may be requested, by size class and offset.

use std::collections::BTreeSet;

use super::{Slot, SlotKey, Window};
use crate::wire::MAX_RUN_BYTES;

/// Queued runs are indexed by length: up to [`MAX_RUN_BYTES`], then by powers of two.
pub(in crate::bodies) const SIZE_CLASS_COUNT: usize = 9;

fn get_size_class(slot: &Slot) -> usize {
    let multiple = slot.length.unwrap_or(0).div_ceil(MAX_RUN_BYTES).next_power_of_two();
    (multiple.ilog2() as usize).min(SIZE_CLASS_COUNT - 1)
}

#[derive(Debug, Default)]
pub(super) struct Queue {
    /// For each size class, offsets and keys, and the greatest length that it has had.
    pub(super) classes: [(BTreeSet<(u64, SlotKey)>, usize); SIZE_CLASS_COUNT],
    pub(super) total_size: u64,
    /// Slots at or below the consumed height, which no commit waits for.
    pub(super) background: BTreeSet<SlotKey>,
    /// The slots in `classes` that are pieces of a body.
    pub(super) parts: BTreeSet<SlotKey>,
    pub(super) consumed_height: u64,
    /// Slots that start above this height wait for the staging quota or the commit limit.
    pub(super) max_height: u64,
}

impl Queue {
    pub(super) fn count_slots(&self) -> usize {
        self.classes.iter().map(|class| class.0.len()).sum()
    }

    pub(super) fn update(&mut self, slot: &Slot) {
        let height = slot.run.first_height;
        let (keys, max_length) = &mut self.classes[get_size_class(slot)];
        if !slot.is_queued() || height > self.max_height.max(self.consumed_height) {
            self.remove(slot);
        } else if height <= self.consumed_height {
            self.background.insert(slot.key());
        } else if keys.insert((slot.get_offset(), slot.key())) {
            self.total_size += slot.get_size();
            self.parts.extend(slot.part().map(|_| slot.key()));
            *max_length = slot.length.unwrap_or(0).max(*max_length);
        }
    }

    pub(super) fn remove(&mut self, slot: &Slot) {
        if slot.run.first_height <= self.consumed_height {
            self.background.remove(&slot.key());
        } else if self.classes[get_size_class(slot)].0.remove(&(slot.get_offset(), slot.key())) {
            self.total_size -= slot.get_size();
            self.parts.remove(&slot.key());
        }
    }
}

impl Window {
    pub(in crate::bodies) fn has_queued_runs(&self) -> bool {
        self.queue.total_size > 0 || !self.queue.background.is_empty()
    }

    pub(in crate::bodies) fn iter_queued_parts(&self) -> impl Iterator<Item = &Slot> {
        self.queue.parts.iter().map(|key| &self.slots[key])
    }

    /// The queued runs at or below the consumed height, from `min_height` up.
    pub(in crate::bodies) fn iter_background(
        &self,
        min_height: u64,
    ) -> impl Iterator<Item = &Slot> {
        self.queue.background.range(SlotKey::from(min_height)..).map(|key| &self.slots[key])
    }

    /// Returns an upper bound on the estimated lengths in `size_class`, unless it is empty.
    pub(in crate::bodies) fn get_max_length(&self, size_class: usize) -> Option<f64> {
        let (keys, max_length) = &self.queue.classes[size_class];
        let unknown_length = self.get_scale() * self.get_group_count() as f64;
        (!keys.is_empty()).then(|| unknown_length.max(*max_length as f64))
    }

    /// Converts a height to the distance of the first slot that starts at or above it.
    pub(in crate::bodies) fn find_distance(&self, height: u64) -> f64 {
        let slot = self.get_head(height.saturating_sub(1).max(self.queue.consumed_height));
        slot.map_or(f64::INFINITY, |slot| self.estimate_distance(slot))
    }

    /// The queued runs of `size_class` from the distance `start` to below `end`.
    pub(in crate::bodies) fn iter_size_class(
        &self,
        size_class: usize,
        (start, end): (f64, f64),
    ) -> impl DoubleEndedIterator<Item = &Slot> {
        let convert = |bytes| f64::round(self.front_offset as f64 + bytes / self.get_scale());
        let [start, end] = [start.min(end), end].map(|it| (convert(it) as u64, SlotKey::default()));
        self.queue.classes[size_class].0.range(start..end).map(|(_, key)| &self.slots[key])
    }

    /// Assigns all offsets again. Takes linear time, so it is only for rare changes.
    pub(super) fn rebuild_queue(&mut self) {
        let Queue { consumed_height, max_height, .. } = self.queue;
        self.queue = Queue { consumed_height, max_height, ..Queue::default() };
        (self.front_offset, self.end_offset) = (0, 0);
        let mut written = self.written.iter_runs().peekable();
        let (mut run_height, mut run_offset) = (0, 0);
        for (SlotKey { height, .. }, slot) in &mut self.slots {
            while let Some((_, bytes)) = written.next_if(|(last_height, _)| last_height < height) {
                self.end_offset += bytes;
            }
            if std::mem::replace(&mut run_height, *height) != *height {
                run_offset = if slot.length.is_some() { self.end_offset } else { *height };
                self.end_offset += slot.get_run_end() - slot.run_offset;
            }
            slot.run_offset = run_offset;
            self.queue.update(slot);
        }
        self.end_offset += written.map(|(_, bytes)| bytes).sum::<u64>();
    }

    /// Checks that slots are disjoint, and that the index has exactly the queued ones.
    pub(in crate::bodies) fn check_invariants(&self) -> Result<(), String> {
        let (mut previous_end, mut total_size) = (SlotKey::default(), 0);
        for (key, slot) in &self.slots {
            if *key <= previous_end || slot.run.last.height > self.end_height {
                return Err(format!("{slot:?} overlaps another slot or the end of the window"));
            }
            let piece_number = slot.part().map_or(0, |part| part.pieces.end);
            previous_end = SlotKey { height: slot.run.last.height, piece_number };
            let (is_indexed, is_expected) = if key.height <= self.queue.consumed_height {
                (self.queue.background.contains(key), slot.is_queued())
            } else {
                let is_indexed =
                    self.queue.classes[get_size_class(slot)].0.contains(&(slot.get_offset(), *key));
                total_size += if is_indexed { slot.get_size() } else { 0 };
                (is_indexed, slot.is_queued() && key.height <= self.queue.max_height)
            };
            self.check_coverage(slot)?;
            if is_indexed != is_expected {
                return Err(format!("{slot:?} has is_indexed {is_indexed}"));
            }
        }
        match self.queue.total_size {
            size if size == total_size => Ok(()),
            size => Err(format!("the queue has total_size {size}, expected {total_size}")),
        }
    }
}
