//! The numbered, append-only files that hold bodies.
//!
//! The first page of a segment is its seal: a bound on the heights in it, written once it is full.
//! Only pruning after a restart reads a seal, and it also searches the index, so seals need no sync.

mod absences;
mod directories;
mod inventory;
mod pruning;
mod reclaiming;
mod space;

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, VecDeque};
use std::io;
use std::ops::Range;
use std::sync::atomic::{AtomicBool, AtomicU32, AtomicU64, AtomicUsize, Ordering::SeqCst};
use std::sync::{Arc, Weak};

use chainsync_core::Run;
use parking_lot::Mutex;

use self::directories::SegmentDirectory;
pub(crate) use self::directories::{OpenDirectories, PendingManifest, open_directories};
pub(crate) use self::pruning::{Limits, Pass, Pruner};
use self::pruning::{SealedSegment, SealedSegments};
use crate::checksum::{verify_checksum, write_checksum};
use crate::directory::Handle;
use crate::error::allow_missing;
use crate::fs::OpenMode;
use crate::write_gate::WriteGate;
use crate::{ALIGNMENT, AlignedBuffer, BodyLocation, Options, is_media_error};

pub(crate) const SEGMENT_DIRECTORY: &str = "segments";
/// Bodies start after the seal.
pub(crate) const DATA_OFFSET: u32 = ALIGNMENT as u32;
/// Keeps offsets within 32 bits.
pub(crate) const MAX_RUN_LENGTH: usize = 1 << 30;
/// Most segments kept open for reading.
const MAX_CACHED_SEGMENTS: usize = 16;
/// Without direct I/O, a writer syncs and evicts a segment when it has this many dirty bytes.
const BUFFERED_SYNC_BYTES: usize = 8 << 20;
/// A full segment that was a spare keeps unused space at its end up to this fraction of `segment_length`.
const UNUSED_END_DIVISOR: u32 = 16;
/// A tail is sealed once this many segments for each other lane have followed it. Pruning stops
/// below the lowest tail, so a slow disk would otherwise delay it for all.
const MAX_TAIL_LAG: u32 = 2;
/// In memory, a file takes one write at a time, at the speed of one core. Each directory then has this
/// many lanes, and segments are as many times shorter, so that the disk bound stays.
pub(crate) const MEMORY_LANE_COUNT: u32 = 4;
/// Shorter segments hold too few writes to be divided.
const MIN_DIVIDED_LENGTH: u32 = 64 << 20;

fn format_name(number: u32) -> String {
    format!("{number:010}")
}

#[derive(Debug)]
pub(crate) struct Segment {
    pub(crate) number: u32,
    directory_index: usize,
    file: Handle,
    dirty_bytes: AtomicUsize,
}

impl Segment {
    fn write(&self, offset: u32, slices: &[&[u8]]) -> io::Result<()> {
        let length: usize = slices.iter().map(|slice| slice.len()).sum();
        if length == 0 {
            return Ok(());
        }
        self.file.write_vectored_at(offset.into(), slices)?;
        if self.file.is_direct() {
            return Ok(());
        }
        self.file.evict_cache(offset.into(), length as u64)?;
        if self.dirty_bytes.fetch_add(length, SeqCst) + length >= BUFFERED_SYNC_BYTES {
            self.sync()?;
        }
        Ok(())
    }

    pub(crate) fn sync(&self) -> io::Result<()> {
        self.dirty_bytes.store(0, SeqCst);
        self.file.sync()?;
        if self.file.is_direct() { Ok(()) } else { self.file.evict_cache(0, 0) }
    }

    /// Fills `buffer`, or returns `false` if the file is too short.
    fn read(&self, offset: u64, buffer: &mut [u8]) -> io::Result<bool> {
        let length = self.file.read_at(offset, buffer)?;
        if !self.file.is_direct() {
            self.file.evict_cache(offset, buffer.len() as u64)?;
        }
        Ok(length == buffer.len())
    }

    /// Records that every body in the segment is below `end_height`.
    fn write_seal(&self, end_height: u64) -> io::Result<()> {
        let mut page = AlignedBuffer::from_slice(&end_height.to_le_bytes());
        write_checksum(self.number.into(), &mut page);
        self.file.write_at(0, &page)
    }

    fn read_seal(&self) -> io::Result<u64> {
        read_seal(&self.file, self.number)
    }
}

/// Returns the end height in the seal of segment `number`, or 0 if that is missing, corrupt or unreadable.
fn read_seal(file: &Handle, number: u32) -> io::Result<u64> {
    let mut page = AlignedBuffer::new(ALIGNMENT);
    file.read_pages(0, &mut page)?;
    let field = verify_checksum(number.into(), &page).and_then(<[u8]>::first_chunk);
    Ok(field.map_or(0, |field| u64::from_le_bytes(*field)))
}

/// The bodies of one run, to be written.
#[derive(Clone, Copy, Debug)]
pub struct RunData<'a> {
    /// The blocks.
    pub run: Run,
    /// Aligned to [`ALIGNMENT`], and at least `length` rounded up to a multiple of it.
    pub buffer: &'a [u8],
    /// The total length of the bodies at the start of `buffer`.
    pub length: usize,
}

/// A run that is written but not yet in the index. Dropping it abandons the run.
#[derive(Debug)]
pub struct Extent {
    pub(crate) segment: Arc<Segment>,
    pub(crate) offset: u32,
    pub(crate) length: usize,
    pub(crate) run: Run,
}

/// The segment that receives the writes of one [`Lane`].
#[derive(Debug)]
struct Tail {
    segment: Arc<Segment>,
    length: u32,
    end_height: u64,
    file_length: u64,
    /// Whether the file was a spare.
    is_reused: bool,
}

/// One stream of writes, to one listed directory.
#[derive(Debug)]
struct Lane {
    directory_index: usize,
    /// Bytes of the writes that have selected this lane, and have not returned.
    pending_bytes: AtomicUsize,
    gate: WriteGate,
}

/// A pruned segment that is kept to be renamed and overwritten.
#[derive(Clone, Copy, Debug)]
struct Spare {
    directory_index: usize,
    length: u64,
}

#[derive(Debug)]
pub(crate) struct Segments {
    directories: Vec<SegmentDirectory>,
    /// Identifies the filesystem of the data directory.
    data_device: u64,
    /// See [`crate::Store::get_reserved_bytes`].
    reserved_bytes: Arc<AtomicU64>,
    /// See [`crate::Store::get_usable_bytes`].
    pub(crate) usable_bytes: AtomicU64,
    /// The last segment that [`Segments::move_segment`] has selected.
    moved_number: AtomicU32,
    /// See [`inventory::Inventory::uncounted_numbers`].
    uncounted_numbers: Vec<u32>,
    /// See [`inventory::Inventory::duplicates`].
    duplicates: BTreeMap<u32, inventory::Duplicate>,
    lanes: Vec<Lane>,
    /// Counts the selections of a lane, so that idle lanes take turns.
    selection_count: AtomicUsize,
    direct_io: bool,
    segment_length: u32,
    max_spare_count: usize,
    spares: Mutex<BTreeMap<u32, Spare>>,
    /// Segments that were open for writing. One that is still referenced cannot be a spare.
    written: Mutex<Vec<Weak<Segment>>>,
    /// Locked after `spares` and `cache`.
    sealed: Mutex<SealedSegments>,
    /// The segments that this instance has filled, until `sealed` lists them. Locked after `sealed`.
    filled: Mutex<BTreeMap<u32, SealedSegment>>,
    /// The bytes that all segment files may take, as of the last pass of pruning.
    max_allocated_bytes: AtomicU64,
    /// Held from the checks of `max_allocated_bytes` and of the free space until the segment is created.
    allocation_lock: Mutex<()>,
    /// The committed height before the last commit, which has pruned only for that height. The bodies
    /// above it count against the staging quota.
    pub(crate) retained_height: AtomicU64,
    next_number: AtomicU32,
    /// Whether a write has had to wait for disk space since the last pass of pruning.
    lacks_space: AtomicBool,
    /// By lane.
    tails: Mutex<Vec<Option<Tail>>>,
    /// Open segments, most recently used last.
    cache: Mutex<VecDeque<Arc<Segment>>>,
}

impl Segments {
    pub(crate) fn new(
        opened: OpenDirectories,
        options: &Options,
        numbers: &Range<u32>,
        reserved_bytes: Arc<AtomicU64>,
    ) -> Self {
        let OpenDirectories { directories, inventory, data_device } = opened;
        let first_number = numbers.start.min(inventory.lowest_number.unwrap_or(u32::MAX));
        let listed_indexes = (0..directories.len()).filter(|index| directories[*index].is_listed);
        let create_lane = |directory_index| Lane {
            directory_index,
            pending_bytes: 0.into(),
            gate: WriteGate::default(),
        };
        let is_divided = options.segment_length >= MIN_DIVIDED_LENGTH
            && listed_indexes.clone().all(|index| directories[index].directory.is_in_memory());
        let lane_count = if is_divided { MEMORY_LANE_COUNT } else { 1 };
        let lanes =
            listed_indexes.flat_map(|index| std::iter::repeat_n(index, lane_count as usize));
        let lanes: Vec<_> = lanes.map(create_lane).collect();
        Self {
            tails: Mutex::new(lanes.iter().map(|_| None).collect()),
            directories,
            data_device,
            reserved_bytes,
            usable_bytes: u64::MAX.into(),
            moved_number: u32::MAX.into(),
            uncounted_numbers: inventory.uncounted_numbers,
            duplicates: inventory.duplicates,
            lanes,
            selection_count: 0.into(),
            direct_io: options.direct_io,
            segment_length: options.segment_length / lane_count,
            max_spare_count: options.max_spare_segments * lane_count as usize,
            spares: Mutex::default(),
            written: Mutex::default(),
            sealed: Mutex::new(SealedSegments::new(first_number)),
            filled: Mutex::default(),
            max_allocated_bytes: u64::MAX.into(),
            allocation_lock: Mutex::default(),
            retained_height: u64::MAX.into(),
            next_number: numbers.end.into(),
            lacks_space: false.into(),
            cache: Mutex::default(),
        }
    }

    /// Adopts the segments created after the last commit record, which index entries may name.
    /// Writes continue in a new segment.
    pub(crate) fn recover(&self) -> io::Result<()> {
        while allow_missing(self.open(self.next_number.load(SeqCst), OpenMode::Read))?.is_some() {
            self.next_number.fetch_add(1, SeqCst);
        }
        // No index entry names a segment above a missing one. An older data directory finds many.
        for number in
            self.uncounted_numbers.iter().filter(|it| **it > self.next_number.load(SeqCst))
        {
            if let Ok(orphan) = self.open(*number, OpenMode::Read)
                && orphan.file.get_length().is_ok_and(|it| it.is_multiple_of(ALIGNMENT as u64))
            {
                self.remove_segment(&orphan)?;
            }
        }
        self.directories.iter().try_for_each(
            |SegmentDirectory { directory, is_read_only, .. }| {
                // It only takes space.
                if !is_read_only {
                    directory.detach_poison().remove_file(space::PARTIAL_COPY_FILE).ok();
                }
                // A copy or a restore may have left the segments in the page cache.
                directory.sync_files()?;
                directory.sync_ancestors()
            },
        )?;
        // A rename must be durable before the file can be renamed again.
        self.sync_directories()
    }

    /// Returns the lowest segment that may receive writes, or else the next number.
    pub(crate) fn get_lowest_tail_number(&self) -> u32 {
        let tails = self.tails.lock();
        let numbers = tails.iter().flatten().map(|tail| tail.segment.number);
        numbers.fold(self.next_number.load(SeqCst), u32::min)
    }

    /// Returns how many segments may be below the last one and yet above the lowest tail.
    fn get_max_tail_lag(&self) -> u32 {
        MAX_TAIL_LAG * (self.lanes.len() as u32).saturating_sub(1)
    }

    /// Runs `commit` while writes have a limited depth on each disk. Calls must not overlap.
    pub(crate) fn run_commit<T>(&self, commit: impl FnOnce() -> T) -> T {
        self.lanes.iter().for_each(|lane| lane.gate.set_committing(true));
        let result = commit();
        self.lanes.iter().for_each(|lane| lane.gate.set_committing(false));
        result
    }

    /// Returns a range that contains the number of every segment file, spares included.
    pub(crate) fn get_numbers(&self) -> Range<u32> {
        let spares = self.spares.lock();
        let first_number = self.sealed.lock().get_first_number();
        let start = spares.keys().next().map_or(first_number, |spare| first_number.min(*spare));
        start..self.next_number.load(SeqCst)
    }

    /// Whether `extent` was written through this instance, and not before a reopen.
    pub(crate) fn owns(&self, extent: &Extent) -> bool {
        extent.segment.file.belongs_to(&self.directories[0].directory)
    }

    /// Makes the names of all segments durable. Calls must not overlap.
    pub(crate) fn sync_directories(&self) -> io::Result<()> {
        self.directories.iter().try_for_each(SegmentDirectory::sync_changes)
    }

    pub(crate) fn list_ownership_warnings(&self) -> Vec<String> {
        self.directories.iter().filter_map(|it| it.ownership_warning.clone()).collect()
    }

    /// Opens an existing segment, in whichever directory has it.
    fn open(&self, number: u32, mode: OpenMode) -> io::Result<Arc<Segment>> {
        let mut error = io::Error::from(io::ErrorKind::NotFound);
        for index in 0..self.directories.len() {
            match allow_missing(self.open_in_directory(index, number, mode)) {
                Ok(Some(segment)) => return Ok(segment),
                Ok(None) => {}
                Err(other) => error = other,
            }
        }
        Err(error)
    }

    fn open_in_directory(
        &self,
        directory_index: usize,
        number: u32,
        mode: OpenMode,
    ) -> io::Result<Arc<Segment>> {
        let file = self.directories[directory_index].open_segment(number, mode, self.direct_io)?;
        Ok(Arc::new(Segment { number, directory_index, file, dirty_bytes: 0.into() }))
    }

    fn remove_segment(&self, segment: &Segment) -> io::Result<()> {
        self.directories[segment.directory_index].remove_segment(segment.number)
    }

    /// Fills `buffer`, or returns `false` if the segment is pruned, missing or too short.
    pub(crate) fn read(&self, number: u32, offset: u64, buffer: &mut [u8]) -> io::Result<bool> {
        let Some(segment) = self.get(number)? else { return Ok(false) };
        let offsets = offset..offset + buffer.len() as u64;
        // Pages that are pruned during the read may already hold zeros or other bodies.
        Ok(segment.read(offset, buffer)? && !self.sealed.lock().is_pruned(number, offsets))
    }

    /// Clears each of `locations` whose segment is missing or too short. Reads no body.
    pub(crate) fn remove_lost_locations(
        &self,
        locations: &mut [Option<BodyLocation>],
    ) -> io::Result<()> {
        let mut lengths = BTreeMap::new();
        for slot in locations {
            let Some(location) = slot.filter(|location| location.length > 0) else { continue };
            let segment_length = match lengths.entry(location.segment) {
                Entry::Occupied(entry) => *entry.get(),
                Entry::Vacant(entry) => *entry.insert(self.read_length(location.segment)?),
            };
            slot.take_if(|it| u64::from(it.offset) + u64::from(it.length) > segment_length);
        }
        Ok(())
    }

    /// Returns the length of the file that now has the segment's name, or 0 without one.
    fn read_length(&self, number: u32) -> io::Result<u64> {
        match self.open(number, OpenMode::Read).and_then(|segment| segment.file.get_length()) {
            Err(error) if error.kind() == io::ErrorKind::NotFound || is_media_error(&error) => {
                // An open handle would hide the loss from readers until the process ends.
                self.cache.lock().retain(|segment| segment.number != number);
                Ok(0)
            }
            result => result,
        }
    }

    pub(crate) fn check_tail_not_removed(&self) -> io::Result<()> {
        self.directories[1..].iter().try_for_each(|it| it.directory.check_not_replaced())?;
        // The lock keeps the segments from being filled and pruned meanwhile.
        self.tails.lock().iter().flatten().try_for_each(|it| it.segment.file.check_not_removed())
    }

    /// Returns a segment for reading, or `None` if it does not exist.
    fn get(&self, number: u32) -> io::Result<Option<Arc<Segment>>> {
        let cached = self.cache.lock().iter().find(|segment| segment.number == number).cloned();
        let open = || self.open(number, OpenMode::Read);
        let Some(segment) = allow_missing(cached.map_or_else(open, Ok))? else { return Ok(None) };
        let mut cache = self.cache.lock();
        cache.retain(|segment| segment.number != number);
        // A handle to a pruned segment would keep its disk space allocated.
        if !self.sealed.lock().is_pruned(number, 0..DATA_OFFSET.into()) {
            cache.push_back(segment.clone());
        }
        if cache.len() > MAX_CACHED_SEGMENTS {
            cache.pop_front();
        }
        Ok(Some(segment))
    }

    /// Returns the bytes of the segments that are not spares.
    fn count_allocated_bytes(&self) -> u64 {
        let describe_tail = |tail: &Tail| (tail.segment.number, tail.file_length);
        let tails: BTreeMap<_, _> = self.tails.lock().iter().flatten().map(describe_tail).collect();
        let (sealed, filled) = (self.sealed.lock(), self.filled.lock());
        let get_length = |number| match filled.get(&number) {
            Some(segment) => segment.length,
            None => tails.get(&number).copied().unwrap_or(self.segment_length.into()),
        };
        let unlisted_numbers = sealed.end_number..self.next_number.load(SeqCst);
        sealed.count_allocated_bytes() + unlisted_numbers.map(get_length).sum::<u64>()
    }

    fn count_spare_bytes(&self) -> u64 {
        self.spares.lock().values().map(|spare| spare.length).sum()
    }

    /// Writes `runs`, whose buffers end with their padding, with one call per segment. Calls
    /// `free_space` with the length of a new segment that would exceed the bound of a pruned store.
    /// With `keeps_reserve`, stops before a run whose new segment would leave too little space.
    pub(crate) fn write(
        &self,
        runs: &[RunData<'_>],
        keeps_reserve: bool,
        free_space: impl Fn(u64) -> io::Result<()>,
    ) -> io::Result<Vec<Extent>> {
        let length: usize = runs.iter().map(|data| data.buffer.len()).sum();
        let lane_index =
            self.select_lane(length as u64, runs.first().map_or(0, |it| it.buffer.len() as u64));
        let lane = &self.lanes[lane_index];
        lane.pending_bytes.fetch_add(length, SeqCst);
        let result = lane
            .gate
            .run_write(length, || self.write_lane(lane_index, runs, keeps_reserve, free_space));
        lane.pending_bytes.fetch_sub(length, SeqCst);
        result
    }

    /// Returns the lane with the fewest pending bytes among those with space for `length`, or else for
    /// `min_length`. So each disk gets as much as it can write.
    fn select_lane(&self, length: u64, min_length: u64) -> usize {
        let (count, start) = (self.lanes.len(), self.selection_count.fetch_add(1, SeqCst));
        let mut indexes: Vec<_> = (0..count).map(|offset| (start + offset) % count).collect();
        indexes.sort_by_cached_key(|index| self.lanes[*index].pending_bytes.load(SeqCst));
        let find_lane = |(length, is_preferred)| {
            let has_space =
                |it: &usize| count == 1 || self.has_space_in_lane(*it, length, is_preferred);
            indexes.iter().copied().find(has_space)
        };
        let requirements = [(length, true), (length, false), (min_length, false)];
        requirements.into_iter().find_map(find_lane).unwrap_or(indexes[0])
    }

    fn write_lane(
        &self,
        lane_index: usize,
        mut runs: &[RunData<'_>],
        keeps_reserve: bool,
        free_space: impl Fn(u64) -> io::Result<()>,
    ) -> io::Result<Vec<Extent>> {
        let mut extents = Vec::with_capacity(runs.len());
        while !runs.is_empty() {
            let first_index = extents.len();
            self.allocate_extents(lane_index, runs, keeps_reserve, &mut extents, &free_space)?;
            if extents.len() == first_index {
                break;
            }
            let adjacent_runs;
            (adjacent_runs, runs) = runs.split_at(extents.len() - first_index);
            let slices: Vec<_> = adjacent_runs.iter().map(|data| data.buffer).collect();
            extents[first_index].segment.write(extents[first_index].offset, &slices)?;
        }
        Ok(extents)
    }

    /// Appends adjacent extents for the first of `runs`, and for as many more as fit its segment.
    fn allocate_extents(
        &self,
        lane_index: usize,
        runs: &[RunData<'_>],
        keeps_reserve: bool,
        extents: &mut Vec<Extent>,
        free_space: impl Fn(u64) -> io::Result<()>,
    ) -> io::Result<()> {
        let has_room = |tail: &Tail, data: &RunData<'_>| {
            u64::from(tail.length) + data.buffer.len() as u64 <= u64::from(self.segment_length)
        };
        let allocation_guard = self.allocation_lock.lock();
        let file_length = self.segment_length.max(DATA_OFFSET + runs[0].buffer.len() as u32).into();
        let max_bytes = self.max_allocated_bytes.load(SeqCst);
        let fits_tail =
            self.tails.lock()[lane_index].as_ref().is_some_and(|tail| has_room(tail, &runs[0]));
        if !fits_tail
            && max_bytes < u64::MAX
            && self.count_allocated_bytes() + self.count_spare_bytes() + file_length > max_bytes
        {
            free_space(file_length)?;
        }
        let directory_index = self.lanes[lane_index].directory_index;
        if !fits_tail && keeps_reserve && !self.can_create_segment(directory_index, file_length) {
            self.lacks_space.store(true, SeqCst);
            return Ok(());
        }
        let mut guard = self.tails.lock();
        let mut full = Vec::new();
        if !fits_tail {
            full.extend(guard[lane_index].take());
            let min_number = self.next_number.load(SeqCst).saturating_sub(self.get_max_tail_lag());
            let is_lagging = |tail: &mut Tail| tail.segment.number < min_number;
            full.extend(guard.iter_mut().filter_map(|tail| tail.take_if(is_lagging)));
        }
        for tail in &mut full {
            // Truncating a reused file frees blocks that its next use allocates again.
            let max_length = u64::from(tail.length + self.segment_length / UNUSED_END_DIVISOR);
            if !tail.is_reused || tail.file_length > max_length {
                tail.file_length = tail.length.into();
            }
            let segment = SealedSegment::new(tail.end_height, tail.file_length);
            self.filled.lock().insert(tail.segment.number, segment);
        }
        let tail = match &mut guard[lane_index] {
            Some(tail) => tail,
            tail => tail.insert(self.create_tail(directory_index, file_length)?),
        };
        for (index, data @ &RunData { run, buffer, length }) in runs.iter().enumerate() {
            if index > 0 && !has_room(tail, data) {
                break;
            }
            extents.push(Extent {
                segment: tail.segment.clone(),
                offset: tail.length,
                length,
                run,
            });
            tail.length += buffer.len() as u32;
            tail.end_height = tail.end_height.max(run.last.height + 1);
        }
        drop((guard, allocation_guard));
        full.iter().try_for_each(|tail| tail.close(tail.file_length))
    }

    fn create_tail(&self, directory_index: usize, length: u64) -> io::Result<Tail> {
        let (number, directory) =
            (self.next_number.load(SeqCst), &self.directories[directory_index]);
        // A power loss can leave a segment above a missing one, where recovery does not look.
        while self.directories.len() > 1
            && let Ok(orphan) = self.open(number, OpenMode::Read)
        {
            self.remove_segment(&orphan)?;
        }
        self.directories.iter().try_for_each(|it| it.remove_hidden_segment(number))?;
        let spare_length = self.rename_spare(directory_index, number)?;
        let is_reused = spare_length.is_some();
        if is_reused {
            // Otherwise a power loss can leave a seal for `number` in a file that is a spare again.
            directory.directory.sync()?;
        }
        let mode = if is_reused { OpenMode::Write } else { OpenMode::Create };
        let segment = self.open_in_directory(directory_index, number, mode)?;
        if let Err(error) = segment.file.preallocate(length) {
            // A failed allocation keeps the blocks that it got, which may be all that were free.
            self.remove_segment(&segment)?;
            return Err(error);
        }
        let mut written = self.written.lock();
        written.retain(|segment| segment.strong_count() > 0);
        written.push(Arc::downgrade(&segment));
        self.next_number.store(number + 1, SeqCst);
        let file_length = length.max(spare_length.unwrap_or(0));
        Ok(Tail { segment, length: DATA_OFFSET, end_height: 0, file_length, is_reused })
    }

    /// Gives `number` to the lowest spare of a directory, if it has one, and returns its length.
    fn rename_spare(&self, directory_index: usize, number: u32) -> io::Result<Option<u64>> {
        let mut spares = self.spares.lock();
        let spare = spares.iter().find(|(_, spare)| spare.directory_index == directory_index);
        let Some((&old_number, _)) = spare else { return Ok(None) };
        self.directories[directory_index].rename_segment(old_number, number)?;
        Ok(spares.remove(&old_number).map(|spare| spare.length))
    }

    /// Removes the highest spares until at most `max_count` are left.
    pub(crate) fn trim_spares(&self, max_count: usize) -> io::Result<()> {
        loop {
            let mut spares = self.spares.lock();
            let Some(&number) = spares.keys().next_back().filter(|_| spares.len() > max_count)
            else {
                return Ok(());
            };
            // The handle outlives the lock, because the last close of a removed file is slow.
            let segment = allow_missing(self.open(number, OpenMode::Read))?;
            segment.iter().try_for_each(|segment| self.remove_segment(segment))?;
            spares.pop_last();
            drop(spares);
        }
    }

    /// Seals the segments that receive writes.
    pub(crate) fn close_tails(&self) -> io::Result<()> {
        let mut tails = self.tails.lock();
        tails.iter_mut().filter_map(Option::take).try_for_each(|it| it.close(it.length.into()))
    }

    /// Frees what the successor of a poisoned store needs: the descriptors of the segments that are
    /// open for reading, the space that the tails did not use, and the directories.
    pub(crate) fn release_resources(&self) {
        self.cache.lock().clear();
        for tail in self.tails.lock().iter_mut().filter_map(Option::take) {
            if let Err(error) = tail.segment.file.free_space_from(tail.length.into()) {
                tracing::debug!(%error, "last segment keeps its unused space");
            }
        }
        self.directories.iter().for_each(SegmentDirectory::unlock);
    }

    /// Whether a write, an unpublished run or an index entry in memory refers to the segment.
    fn is_referenced(&self, number: u32) -> bool {
        self.written.lock().iter().filter_map(Weak::upgrade).any(|other| other.number == number)
    }
}

impl Tail {
    /// Seals the segment and frees the space from `file_length` on.
    fn close(&self, file_length: u64) -> io::Result<()> {
        self.segment.write_seal(self.end_height)?;
        self.segment.file.truncate(file_length)
    }
}
