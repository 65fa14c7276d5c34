//! The sliding window of bodies between the consumed height and the download front.
//!
//! Each slot has an *offset*: the size of everything before it. Sizes are bytes where headers
//! commit to body lengths, and block counts otherwise.

mod parts;
#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use crate::meter::Seconds;
use crate::pieces::{BodyPart, BodyScope};
use crate::wire::{MAX_RUN_BYTES, MAX_RUN_COUNT};
use crate::{BlockId, PeerId, RequestId, Run};

/// How long a peer that failed to deliver a run is not asked for it again.
const EXCLUSION_DURATION: Seconds = 3.0;
/// More than the usual number of peers, so that liars cannot each have their failure forgotten.
const MAX_FAILURE_COUNT: usize = 256;
/// These bound the window's own memory to about 12 MB. Only bodies below 250 kB reach them.
pub(super) const MAX_SLOT_COUNT: usize = 48 * 1024;
const MAX_QUEUED_COUNT: usize = 16 * 1024;
const MAX_BLOCK_COUNT: u64 = 512 * 1024;
/// A write occupies whole pages.
const PAGE_LENGTH: u64 = 4096;
/// Adjacent written runs share one entry up to this size.
const MAX_WRITTEN_ENTRY_BYTES: u64 = 256 << 10;
/// Queued runs are indexed by length: up to [`MAX_RUN_BYTES`], then by powers of two.
pub(super) const SIZE_CLASS_COUNT: usize = 9;
/// The mean lengths are averages over about this many runs.
const MEAN_SAMPLE_COUNT: f64 = 32.0;

/// One request for a run.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) struct Attempt {
    pub(crate) peer: PeerId,
    pub(crate) id: RequestId,
    pub(crate) sent_at: Seconds,
    /// When the reply should be complete.
    pub(crate) expected_at: Seconds,
}

/// A block that enters the window.
#[derive(Clone, Copy, Debug)]
pub(super) struct Block {
    pub(super) id: BlockId,
    pub(super) length: Option<usize>,
    pub(super) is_stored: bool,
}

/// Names a slot, and orders slots by height and then by piece.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct SlotKey {
    pub(super) height: u64,
    /// 0 for a whole run; otherwise one more than the index of the first piece.
    piece_number: u8,
}

/// Returns the key of the whole run that starts at a height, which is the lowest at that height.
impl From<u64> for SlotKey {
    fn from(height: u64) -> Self {
        Self { height, piece_number: 0 }
    }
}

/// A run, or consecutive pieces of one body, that is queued, in flight, or verified and unwritten.
#[derive(Debug)]
pub(crate) struct Slot {
    pub(crate) run: Run,
    pub(super) scope: BodyScope,
    /// Total length of the bodies or pieces, if headers commit to it.
    pub(super) length: Option<usize>,
    /// At most one for each peer, in the order of the peers' ids.
    pub(crate) attempts: Vec<Attempt>,
    /// Time until its first attempt completes, while that is so late that it is queued again.
    pub(super) late_arrival: Option<Seconds>,
    pub(super) is_verified: bool,
    /// Set once a reply may have been discarded for exceeding its reservation.
    pub(super) needs_full_reservation: bool,
    /// The peers that did not deliver it, each with the end of its exclusion.
    failures: Vec<(PeerId, Seconds)>,
    offset: u64,
}

impl Slot {
    fn new(run: Run, scope: BodyScope, length: Option<usize>, offset: u64) -> Self {
        Self {
            run,
            scope,
            length,
            attempts: Vec::new(),
            late_arrival: None,
            is_verified: false,
            needs_full_reservation: false,
            failures: Vec::new(),
            offset: if length.is_some() { offset } else { run.first_height },
        }
    }

    pub(super) fn key(&self) -> SlotKey {
        SlotKey {
            height: self.run.first_height,
            piece_number: self.part().map_or(0, |part| part.pieces.start + 1),
        }
    }

    pub(super) fn part(&self) -> Option<&BodyPart> {
        match &self.scope {
            BodyScope::Part(part) => Some(part),
            _ => None,
        }
    }

    pub(super) fn is_queued(&self) -> bool {
        !self.is_verified && (self.attempts.is_empty() || self.late_arrival.is_some())
    }

    fn search_attempts(&self, peer: PeerId) -> Result<usize, usize> {
        self.attempts.binary_search_by_key(&peer, |attempt| attempt.peer)
    }

    pub(super) fn find_attempt(&self, peer: PeerId) -> Option<Attempt> {
        self.search_attempts(peer).ok().map(|index| self.attempts[index])
    }

    pub(super) fn add_attempt(&mut self, attempt: Attempt) {
        let (Ok(index) | Err(index)) = self.search_attempts(attempt.peer);
        self.attempts.reserve_exact(1);
        self.attempts.insert(index, attempt);
    }

    pub(super) fn remove_attempt(&mut self, peer: PeerId) {
        if let Ok(index) = self.search_attempts(peer) {
            self.attempts.remove(index);
        }
    }

    pub(super) fn set_expected_time(&mut self, peer: PeerId, expected_at: Seconds) {
        if let Ok(index) = self.search_attempts(peer) {
            self.attempts[index].expected_at = expected_at;
        }
    }

    /// Records that `peer` did not deliver the run. Unless it was busy, it is excluded for a while.
    pub(super) fn add_failure(&mut self, now: Seconds, peer: PeerId, is_busy: bool) {
        self.failures.retain(|(other, _)| *other != peer);
        self.failures.drain(..self.failures.len().saturating_sub(MAX_FAILURE_COUNT - 1));
        self.failures.push((peer, if is_busy { now } else { now + EXCLUSION_DURATION }));
    }

    pub(super) fn has_peer_failed(&self, peer: PeerId) -> bool {
        self.failures.iter().any(|(other, _)| *other == peer)
    }

    /// Whether `peer` neither has a request for the run nor recently failed one.
    pub(super) fn is_peer_eligible(&self, now: Seconds, peer: PeerId) -> bool {
        self.find_attempt(peer).is_none()
            && self.failures.iter().all(|(other, until)| *other != peer || *until <= now)
    }

    fn get_size(&self) -> u64 {
        let block_count = self.run.block_count();
        self.length.map_or(block_count as u64, |length| compute_disk_bytes(length + block_count))
    }

    fn get_size_class(&self) -> usize {
        let multiple = self.length.unwrap_or(0).div_ceil(MAX_RUN_BYTES).next_power_of_two();
        (multiple.ilog2() as usize).min(SIZE_CLASS_COUNT - 1)
    }
}

fn compute_disk_bytes(length: usize) -> u64 {
    (length as u64).max(1).next_multiple_of(PAGE_LENGTH)
}

#[derive(Clone, Copy, Debug)]
struct WrittenRun {
    first_height: u64,
    bytes: u64,
}

/// An index of the slots that may be requested.
#[derive(Debug, Default)]
struct Queue {
    /// For each size class, offsets and keys, and the greatest length that it has had.
    classes: [(BTreeSet<(u64, SlotKey)>, usize); SIZE_CLASS_COUNT],
    total_size: u64,
    /// Slots at or below the consumed height, which no commit waits for.
    background: BTreeSet<SlotKey>,
    /// The slots in `classes` that are pieces of a body.
    parts: BTreeSet<SlotKey>,
    consumed_height: u64,
    /// Slots that start above this height wait for the staging quota or the commit limit.
    max_height: u64,
}

impl Queue {
    fn update(&mut self, slot: &Slot) {
        let height = slot.run.first_height;
        let (keys, max_length) = &mut self.classes[slot.get_size_class()];
        if !slot.is_queued() || height > self.max_height.max(self.consumed_height) {
            self.remove(slot);
        } else if height <= self.consumed_height {
            self.background.insert(slot.key());
        } else if keys.insert((slot.offset, slot.key())) {
            self.total_size += slot.get_size();
            self.parts.extend(slot.part().map(|_| slot.key()));
            *max_length = slot.length.unwrap_or(0).max(*max_length);
        }
    }

    fn remove(&mut self, slot: &Slot) {
        if slot.run.first_height <= self.consumed_height {
            self.background.remove(&slot.key());
        } else if self.classes[slot.get_size_class()].0.remove(&(slot.offset, slot.key())) {
            self.total_size -= slot.get_size();
            self.parts.remove(&slot.key());
        }
    }
}

#[derive(Debug)]
pub(crate) struct Window {
    slots: BTreeMap<SlotKey, Slot>,
    queue: Queue,
    /// Highest height that is in a slot or written, and the offset after it.
    end_height: u64,
    end_offset: u64,
    /// Offset of the lowest run that has never been requested.
    front_offset: u64,
    /// The written runs that are not yet consumed, by last height.
    written: BTreeMap<u64, WrittenRun>,
    written_bytes: u64,
    /// Total size of the verified slots.
    verified_size: u64,
    quota: u64,
    /// The chain's maximum body length if headers commit to no length.
    max_unknown_length: Option<u64>,
    /// Moving averages over written runs.
    mean_length: f64,
    mean_block_count: f64,
    sample_count: f64,
}

impl Window {
    pub(super) fn new(end_height: u64, quota: u64, max_unknown_length: Option<usize>) -> Self {
        Self {
            slots: BTreeMap::new(),
            queue: Queue { consumed_height: end_height, ..Queue::default() },
            end_height,
            end_offset: 0,
            front_offset: 0,
            written: BTreeMap::new(),
            written_bytes: 0,
            verified_size: 0,
            quota,
            max_unknown_length: max_unknown_length.map(compute_disk_bytes),
            mean_length: MAX_RUN_BYTES as f64,
            mean_block_count: 1.0,
            sample_count: 0.0,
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

    /// Mean length of the latest runs.
    pub(super) fn mean_length(&self) -> f64 {
        self.mean_length
    }

    /// Mean length of the latest bodies.
    pub(super) fn get_mean_body_length(&self) -> f64 {
        self.mean_length / self.mean_block_count
    }

    /// Body bytes for one unit of size.
    fn get_scale(&self) -> f64 {
        self.max_unknown_length.map_or(1.0, |_| self.get_mean_body_length())
    }

    pub(super) fn estimate_length(&self, slot: &Slot) -> f64 {
        let max_part_length =
            slot.part().map(|part| part.pieces.len() * part.assembly.layout().piece_length());
        slot.length
            .or(max_part_length)
            .map_or(slot.get_size() as f64 * self.get_scale(), |length| length as f64)
    }

    /// Bytes from the lowest unrequested run to `slot`; negative for one that was queued again.
    pub(super) fn estimate_distance(&self, slot: &Slot) -> f64 {
        if slot.run.first_height <= self.queue.consumed_height {
            return 0.0;
        }
        (slot.offset as f64 - self.front_offset as f64) * self.get_scale()
    }

    pub(super) fn estimate_queued_bytes(&self) -> f64 {
        self.queue.total_size as f64 * self.get_scale()
    }

    /// Bytes that wait for the disk.
    pub(super) fn estimate_verified_bytes(&self) -> f64 {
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
    pub(super) fn get_requestable_head(&self) -> Option<&Slot> {
        let head = self.get_head(self.queue.consumed_height);
        head.filter(|slot| slot.run.first_height <= self.queue.max_height)
    }

    pub(super) fn is_missing(&self, height: u64) -> bool {
        let slot = self.iter_heights(0..height + 1).next_back();
        slot.is_some_and(|slot| height <= slot.run.last.height)
    }

    /// Bytes of the unconsumed written runs that end at or below `height`.
    pub(crate) fn count_written_up_to(&self, height: u64) -> u64 {
        self.written.range(..=height).map(|(_, run)| run.bytes).sum()
    }

    pub(super) fn has_queued_runs(&self) -> bool {
        self.queue.total_size > 0 || !self.queue.background.is_empty()
    }

    /// The slots that start at `heights` and may be requested, whatever their state.
    pub(super) fn iter_requestable(&self, heights: Range<u64>) -> impl Iterator<Item = &Slot> {
        self.iter_heights(heights).take_while(|slot| slot.run.first_height <= self.queue.max_height)
    }

    pub(super) fn iter_queued_parts(&self) -> impl Iterator<Item = &Slot> {
        self.queue.parts.iter().map(|key| &self.slots[key])
    }

    /// The queued runs at or below the consumed height, from `min_height` up.
    pub(super) fn iter_background(&self, min_height: u64) -> impl Iterator<Item = &Slot> {
        self.queue.background.range(SlotKey::from(min_height)..).map(|key| &self.slots[key])
    }

    /// Returns an upper bound on the estimated lengths in `size_class`, unless it is empty.
    pub(super) fn get_max_length(&self, size_class: usize) -> Option<f64> {
        let (keys, max_length) = &self.queue.classes[size_class];
        (!keys.is_empty()).then(|| self.get_scale().max(*max_length as f64))
    }

    /// Converts a height to the distance of the first slot that starts at or above it.
    pub(super) fn find_distance(&self, height: u64) -> f64 {
        let slot = self.get_head(height.saturating_sub(1).max(self.queue.consumed_height));
        slot.map_or(f64::INFINITY, |slot| self.estimate_distance(slot))
    }

    /// The queued runs of `size_class` from the distance `start` to below `end`.
    pub(super) fn iter_size_class(
        &self,
        size_class: usize,
        (start, end): (f64, f64),
    ) -> impl DoubleEndedIterator<Item = &Slot> {
        let convert = |bytes| f64::round(self.front_offset as f64 + bytes / self.get_scale());
        let [start, end] = [start.min(end), end].map(|it| (convert(it) as u64, SlotKey::default()));
        self.queue.classes[size_class].0.range(start..end).map(|(_, key)| &self.slots[key])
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

    /// Drops the slots that end below `height` and have no request.
    pub(super) fn remove_unrequested_below(&mut self, height: u64) {
        let slots = self.slots.values().take_while(|slot| slot.run.last.height < height);
        let slots = slots
            .filter(|slot| slot.attempts.is_empty() && !slot.is_verified && slot.part().is_none());
        for key in slots.map(Slot::key).collect::<Vec<_>>() {
            self.remove(key);
        }
    }

    fn insert(&mut self, slot: Slot) {
        self.queue.update(&slot);
        self.verified_size += if slot.is_verified { slot.get_size() } else { 0 };
        self.slots.insert(slot.key(), slot);
    }

    fn remove(&mut self, key: SlotKey) -> Option<Slot> {
        let slot = self.slots.remove(&key)?;
        self.queue.remove(&slot);
        self.verified_size -= if slot.is_verified { slot.get_size() } else { 0 };
        Some(slot)
    }

    /// Whether more blocks should be appended.
    pub(super) fn has_room(&self) -> bool {
        let queued_count: usize = self.queue.classes.iter().map(|class| class.0.len()).sum();
        let written_height = self.get_written_height(self.queue.consumed_height);
        self.slots.len() < MAX_SLOT_COUNT
            && queued_count < MAX_QUEUED_COUNT
            && self.end_height < written_height + MAX_BLOCK_COUNT
            && self.written_bytes < self.quota
            && self.get_head(self.queue.max_height.max(self.queue.consumed_height)).is_none()
    }

    /// Adds the blocks that follow the end of the window.
    pub(super) fn append(&mut self, blocks: &[Block]) {
        self.end_offset = self.insert_runs(blocks, self.end_offset);
    }

    /// Queues consecutive blocks below the end of the window that are in no slot.
    pub(super) fn insert_missing(&mut self, blocks: &[Block]) {
        let is_background = |block: &Block| block.id.height <= self.queue.consumed_height;
        let (background, needed) = blocks.split_at(blocks.partition_point(is_background));
        self.insert_runs(background, 0);
        if !needed.is_empty() {
            let max_height = std::mem::take(&mut self.queue.max_height);
            self.insert_runs(needed, 0);
            self.queue.max_height = max_height;
            self.rebuild_queue();
        }
    }

    /// Shortens the slot of `blocks`, which has no attempt, to `count` blocks, and queues the rest.
    pub(super) fn split(&mut self, blocks: &[Block], count: usize) {
        let Some(mut slot) = self.remove(blocks[0].id.height.into()) else { return };
        // A reply with so few of the blocks shows that the mean length is obsolete.
        if slot.length.is_none() && 4 * count < blocks.len() {
            self.sample_count = 0.0;
        }
        slot.run.last = blocks[count - 1].id;
        slot.length = blocks[..count].iter().map(|block| block.length).sum();
        self.insert_runs(&blocks[count..], slot.offset + (slot.length.unwrap_or(0) + count) as u64);
        self.insert(slot);
    }

    /// Extends the slot at `first_height` by the following blocks of unknown length that have never
    /// failed, while `is_held` accepts the run and it probably fits in one reply.
    pub(super) fn extend(&mut self, first_height: u64, is_held: impl Fn(Run) -> bool) {
        let is_new = |slot: &Slot| {
            slot.length.is_none()
                && matches!(slot.scope, BodyScope::Whole)
                && slot.attempts.is_empty()
                && !slot.is_verified
                && slot.failures.is_empty()
        };
        // Runs break at fixed heights, so that nodes hold and request similar runs.
        let likely_count = (MAX_RUN_BYTES as f64 / self.get_scale()) as u64;
        let max_count = 1 << likely_count.clamp(1, MAX_RUN_COUNT.into()).ilog2();
        let Queue { consumed_height, max_height, .. } = self.queue;
        let max_height = if first_height <= consumed_height { consumed_height } else { max_height };
        let max_height = max_height.min(first_height.next_multiple_of(max_count));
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
        while let Some(first) = blocks.split_off_first() {
            let mut run = Run { first_height: first.id.height, last: first.id };
            let mut length = first.length;
            // Runs break at fixed heights, so that nodes hold and request the same runs.
            while let Some(next) = blocks.first()
                && let Some((total, next_length)) = length.zip(next.length)
                && next.is_stored == first.is_stored
                && total + next_length <= MAX_RUN_BYTES
                && !run.last.height.is_multiple_of(MAX_RUN_COUNT.into())
            {
                (run.last, length, blocks) = (next.id, Some(total + next_length), &blocks[1..]);
            }
            self.end_height = self.end_height.max(run.last.height);
            if first.is_stored {
                let bytes = compute_disk_bytes(length.unwrap_or(0));
                self.insert_written(run.first_height, run.last.height, bytes);
                offset += bytes;
                continue;
            }
            let slot = Slot::new(run, BodyScope::Whole, length, offset);
            offset += slot.get_size();
            self.insert(slot);
        }
        offset
    }

    /// Assigns all offsets again. Takes linear time, so it is only for rare changes.
    fn rebuild_queue(&mut self) {
        let Queue { consumed_height, max_height, .. } = self.queue;
        self.queue = Queue { consumed_height, max_height, ..Queue::default() };
        (self.front_offset, self.end_offset) = (0, 0);
        let mut written = self.written.iter().peekable();
        for (SlotKey { height, .. }, slot) in &mut self.slots {
            while let Some((_, run)) = written.next_if(|(last_height, _)| *last_height < height) {
                self.end_offset += run.bytes;
            }
            slot.offset = if slot.length.is_some() { self.end_offset } else { *height };
            self.end_offset += slot.get_size();
            self.queue.update(slot);
        }
        self.end_offset += written.map(|(_, run)| run.bytes).sum::<u64>();
    }

    /// Frees the quota of the runs up to `height`, and returns their bytes.
    pub(super) fn set_consumed_height(&mut self, height: u64) -> u64 {
        let previous = std::mem::replace(&mut self.queue.consumed_height, height);
        let first = self.get_head(previous.min(height));
        if first.is_some_and(|slot| slot.run.first_height <= previous.max(height)) {
            self.rebuild_queue();
        }
        let consumed = self.written.extract_if(..=height, |_, _| true);
        let bytes = consumed.map(|(_, run)| run.bytes).sum();
        self.written_bytes -= bytes;
        bytes
    }

    pub(super) fn quota(&self) -> u64 {
        self.quota
    }

    pub(super) fn set_quota(&mut self, bytes: u64) {
        self.quota = bytes;
    }

    /// Decides which runs may be requested. The quota is counted in height order, so far runs never
    /// keep a gap from being filled, and the run that the executor waits for always fits.
    pub(super) fn update_limit(&mut self, commit_limit: u64) {
        let consumed_height = self.queue.consumed_height;
        let Some(head) = self.get_head(consumed_height) else { return };
        let head_height = head.run.first_height;
        let room = match self.max_unknown_length {
            None => self.quota.saturating_sub(self.count_written_up_to(head_height)),
            // Half of the quota is granted by the mean length, and the rest by the maximum.
            Some(max_length) => {
                let mean_length = compute_disk_bytes(self.get_scale() as usize);
                let likely = (self.quota / 2).saturating_sub(self.written_bytes) / mean_length;
                likely.max(self.quota.saturating_sub(self.written_bytes) / max_length)
            }
        };
        let max_offset = head.offset.saturating_add(room);
        // Blocks that cannot be committed yet must not slow down the last ones that can.
        let is_allowed = |slot: &&Slot| {
            let height = slot.run.first_height;
            (slot.offset + slot.get_size() <= max_offset || height == consumed_height + 1)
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
        self.sample_count = (self.sample_count + 1.0).min(MEAN_SAMPLE_COUNT);
        self.mean_length += (length.max(1) as f64 - self.mean_length) / self.sample_count;
        self.mean_block_count +=
            (run.block_count() as f64 - self.mean_block_count) / self.sample_count;
        let (bytes, consumed_height) = (compute_disk_bytes(length), self.queue.consumed_height);
        if slot.length.is_none()
            && run.first_height > consumed_height + 1
            && self.written_bytes + bytes + self.compute_gap_reserve(run) > self.quota
        {
            self.insert(Slot { is_verified: false, ..slot });
            return false;
        }
        if run.last.height > consumed_height {
            self.insert_written(run.first_height, run.last.height, bytes);
        }
        true
    }

    /// Quota that `run` must leave for the missing bodies below it. Without that, distant bodies that
    /// are far longer than estimated would fill it, and the gap would be fetched one body at a time.
    fn compute_gap_reserve(&self, run: Run) -> u64 {
        let gap_count = run
            .first_height
            .saturating_sub(self.get_written_height(self.queue.consumed_height) + 1);
        (gap_count * self.max_unknown_length.unwrap_or(0)).min(self.quota / 4)
    }

    fn insert_written(&mut self, mut first_height: u64, last_height: u64, mut bytes: u64) {
        self.written_bytes += bytes;
        if let Some(&previous) = self.written.get(&(first_height - 1))
            && previous.bytes + bytes <= MAX_WRITTEN_ENTRY_BYTES
        {
            self.written.remove(&(first_height - 1));
            (first_height, bytes) = (previous.first_height, previous.bytes + bytes);
        }
        let entry = self.written.entry(last_height);
        let run = entry.or_insert(WrittenRun { first_height, bytes: 0 });
        (run.first_height, run.bytes) = (run.first_height.min(first_height), run.bytes + bytes);
    }

    /// Forgets everything above `height`, and returns the slots that reach above it. The window
    /// then ends below the first of them, so that a refill covers its lower part again.
    pub(super) fn truncate(&mut self, height: u64) -> Vec<Slot> {
        let slots = self.slots.values().rev().take_while(|slot| slot.run.last.height > height);
        let keys: Vec<_> = slots.map(Slot::key).collect();
        let end_height = keys.last().map_or(height, |first| height.min(first.height - 1));
        self.end_height = self.end_height.min(end_height);
        self.queue.max_height = self.queue.max_height.min(end_height);
        for run in self.written.split_off(&(end_height + 1)).into_values() {
            self.written_bytes -= run.bytes;
            // The lower part of a run stays staged, and its length is not known.
            if run.first_height <= end_height {
                self.insert_written(run.first_height, end_height, run.bytes);
            }
        }
        let slots = keys.into_iter().filter_map(|key| self.remove(key)).collect();
        self.rebuild_queue();
        slots
    }

    /// Continues an empty window after `height`.
    pub(super) fn skip_to(&mut self, height: u64) {
        self.end_height = height;
    }

    /// Checks that slots are disjoint, and that the index has exactly the queued ones.
    pub(super) fn check_invariants(&self) -> Result<(), String> {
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
                    self.queue.classes[slot.get_size_class()].0.contains(&(slot.offset, *key));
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
