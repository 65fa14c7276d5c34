//! Decides which disk may take a segment, and keeps space on that of the data directory, whose other
//! files cannot go elsewhere. See `journal/disk-reserve.md`.

use std::collections::BTreeMap;
use std::io;
use std::ops::Range;
use std::sync::atomic::Ordering::SeqCst;

use super::{Segment, Segments};
use crate::fs::OpenMode;
use crate::options::compute_reserved_bytes;
use crate::{ALIGNMENT, AlignedBuffer};

/// While another disk has space, new segments leave that of so many more on the data directory's disk.
const PREFERRED_FREE_SEGMENT_COUNT: u64 = 16;
/// With space for fewer segments than this, those of the data directory are moved to another disk.
const MIN_FREE_SEGMENT_COUNT: u64 = 8;
/// The name of a segment in its new directory, until the copy is durable.
pub(super) const PARTIAL_COPY_FILE: &str = "segment.tmp";
const COPY_LENGTH: usize = 1 << 20;

impl Segments {
    fn is_on_data_disk(&self, directory_index: usize) -> bool {
        self.directories[directory_index].device == self.data_device
    }

    /// Returns the bytes that segments leave free on the disk of a directory.
    fn get_min_free_bytes(&self, directory_index: usize) -> u64 {
        let is_shared = self.is_on_data_disk(directory_index);
        let reserved_bytes = if is_shared { self.reserved_bytes.load(SeqCst) } else { 0 };
        reserved_bytes.saturating_add(compute_reserved_bytes(self.segment_length))
    }

    /// Whether the disk of a directory has `bytes` free beyond its reserve.
    fn has_free_bytes(&self, directory_index: usize, bytes: u64) -> bool {
        let free_bytes = self.directories[directory_index].directory.get_free_bytes();
        free_bytes >= self.get_min_free_bytes(directory_index).saturating_add(bytes)
    }

    /// Whether a directory can take a new segment of `length`. The answer holds only under `allocation_lock`.
    pub(super) fn can_create_segment(&self, directory_index: usize, length: u64) -> bool {
        let is_local = |spare: &&super::Spare| spare.directory_index == directory_index;
        let spare_length = self.spares.lock().values().find(is_local).map_or(0, |it| it.length);
        self.has_free_bytes(directory_index, length.saturating_sub(spare_length))
    }

    /// With `is_preferred`, the data directory's disk needs space for further segments.
    pub(super) fn has_space_in_lane(
        &self,
        lane_index: usize,
        length: u64,
        is_preferred: bool,
    ) -> bool {
        let (segment_length, index) =
            (u64::from(self.segment_length), self.lanes[lane_index].directory_index);
        let tail_length = self.tails.lock()[lane_index].as_ref().map(|it| u64::from(it.length));
        let extra_count =
            PREFERRED_FREE_SEGMENT_COUNT * u64::from(is_preferred && self.is_on_data_disk(index));
        let file_length = segment_length.max(u64::from(super::DATA_OFFSET) + length);
        tail_length.is_some_and(|tail_length| tail_length + length <= segment_length)
            || self.can_create_segment(index, file_length + extra_count * segment_length)
    }

    /// See [`crate::Store::has_space_for`].
    pub(crate) fn has_space_for(&self, length: u64) -> bool {
        let has_space = (0..self.lanes.len()).any(|it| self.has_space_in_lane(it, length, false));
        self.lacks_space.store(!has_space, SeqCst);
        has_space
    }

    fn list_listed_indexes(&self) -> impl Iterator<Item = usize> {
        (0..self.directories.len()).filter(|index| self.directories[*index].is_listed)
    }

    /// See [`crate::Store::describe_required_space`].
    pub(crate) fn describe_required_space(&self) -> String {
        let describe_directory = |index: usize| {
            let bytes = self.get_min_free_bytes(index).saturating_add(self.segment_length.into());
            let path = &self.directories[index].directory.path;
            format!("{} MiB free in {path:?}", bytes.div_ceil(1 << 20))
        };
        Vec::from_iter(self.list_listed_indexes().map(describe_directory)).join(", or ")
    }

    /// Measures the value of [`crate::Store::get_usable_bytes`].
    pub(crate) fn update_usable_bytes(&self) {
        let measure_disk = |index: usize| {
            let directory = &self.directories[index];
            let free_bytes = directory.directory.get_free_bytes();
            (directory.device, free_bytes.saturating_sub(self.get_min_free_bytes(index)))
        };
        let disks: BTreeMap<_, _> = self.list_listed_indexes().map(measure_disk).collect();
        let bytes = disks.into_values().fold(self.count_spare_bytes(), u64::saturating_add);
        self.usable_bytes.store(bytes, SeqCst);
    }

    /// Whether the disk of the data directory has less than its reserve.
    pub(crate) fn lacks_reserved_space(&self) -> bool {
        !self.has_free_bytes(0, 0)
    }

    /// Removes a spare if the files of the data directory need its space.
    pub(crate) fn restore_reserved_space(&self) -> io::Result<()> {
        let Some(max_count) = self.spares.lock().len().checked_sub(1) else { return Ok(()) };
        if self.lacks_reserved_space() { self.trim_spares(max_count) } else { Ok(()) }
    }

    /// Moves one of the segments `numbers` from the data directory to another disk, if its own is nearly
    /// full. Returns whether it did. None of them may be a tail, and no pass of pruning may run.
    pub(crate) fn move_segment(&self, numbers: Range<u32>) -> io::Result<bool> {
        let targets = self.list_listed_indexes().filter(|index| !self.is_on_data_disk(*index));
        let target =
            targets.max_by_key(|index| self.directories[*index].directory.get_free_bytes());
        let segment_length = u64::from(self.segment_length);
        let Some(target_index) = target.filter(|index| {
            self.is_on_data_disk(0)
                && self.has_free_bytes(*index, segment_length)
                && !self.has_free_bytes(0, MIN_FREE_SEGMENT_COUNT * segment_length)
        }) else {
            return Ok(false);
        };
        let candidates = self.directories[0].list_numbers()?.into_iter().filter(|number| {
            numbers.contains(number)
                && !self.spares.lock().contains_key(number)
                && !self.is_referenced(*number)
        });
        // They take turns, so that an unreadable one does not keep the others.
        let previous_number = self.moved_number.load(SeqCst);
        let Some(number) = candidates.min_by_key(|it| (*it <= previous_number, *it)) else {
            return Ok(false);
        };
        self.moved_number.store(number, SeqCst);
        let segment = self.open_in_directory(0, number, OpenMode::Read)?;
        let target = &self.directories[target_index].directory;
        if !self.copy_segment(&segment, target_index).inspect_err(|_| {
            target.remove_file(PARTIAL_COPY_FILE).ok();
        })? {
            return Ok(false);
        }
        target.rename_file(PARTIAL_COPY_FILE, &super::format_name(number))?;
        self.directories[target_index].set_hidden(number, false);
        target.sync()?;
        // A reader looks in the data directory first, and so cannot miss both copies.
        self.remove_segment(&segment)?;
        self.directories[0].directory.sync()?;
        self.cache.lock().retain(|segment| segment.directory_index != 0);
        Ok(true)
    }

    /// Durably copies `segment` to the [`PARTIAL_COPY_FILE`] of a directory, if that has the space.
    fn copy_segment(&self, segment: &Segment, directory_index: usize) -> io::Result<bool> {
        let length = segment.file.get_length()?;
        let allocation_guard = self.allocation_lock.lock();
        if !self.has_free_bytes(directory_index, length) {
            return Ok(false);
        }
        let directory = &self.directories[directory_index].directory;
        let copy = directory.open_file(PARTIAL_COPY_FILE, OpenMode::Create, self.direct_io)?;
        copy.preallocate(length.max(1))?;
        drop(allocation_guard);
        let mut buffer = AlignedBuffer::new(COPY_LENGTH);
        for offset in (0..length).step_by(COPY_LENGTH) {
            let count = segment.file.read_at(offset, &mut buffer)?;
            let (bytes, end_offset) =
                (&buffer[..count.next_multiple_of(ALIGNMENT)], offset + count as u64);
            // The last write sets the length where the filesystem cannot preallocate.
            if end_offset < length && bytes.iter().all(|byte| *byte == 0) {
                copy.punch_hole(offset..end_offset)?;
            } else {
                copy.write_at(offset, bytes)?;
            }
        }
        copy.truncate(length)?;
        copy.sync_earlier_writes().map(|()| true)
    }
}
