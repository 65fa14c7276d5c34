//! The map from a height to the location of its body.
//!
//! A published entry stays in memory until its body is durable, and only then goes to the file.
//! So every valid entry in the file names durable data, and recovery needs no scan.

use std::collections::BTreeMap;
use std::io;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};

use bytes::{Buf, BufMut};
use chainsync_core::{BlockHash, HeaderRecords};
use parking_lot::Mutex;
use rangemap::RangeMap;

use crate::checksum::{compute_tag, verify_checksum, write_checksum};
use crate::directory::Handle;
use crate::error::build_input_error;
use crate::segments::{DATA_OFFSET, Extent, Segment};
use crate::{ALIGNMENT, is_media_error};

pub(crate) const INDEX_FILE: &str = "index";
/// Divides the sector size, so that no entry spans two sectors.
pub(crate) const ENTRY_LENGTH: usize = 32;
/// Entries in one read of a search.
const SEARCH_ENTRY_COUNT: usize = 2048;

/// Where one body is stored.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct BodyLocation {
    pub(crate) segment: u32,
    pub(crate) offset: u32,
    /// Length of the body in bytes.
    pub length: u32,
}

impl BodyLocation {
    /// Returns the offsets of the pages that hold the body.
    pub(crate) fn get_pages(self) -> Range<u64> {
        let (offset, page_length) = (u64::from(self.offset), ALIGNMENT as u64);
        offset - offset % page_length
            ..(offset + u64::from(self.length)).next_multiple_of(page_length)
    }

    /// Returns the location of the bytes at `offsets` in the body, if it has them.
    pub fn select_range(self, offsets: std::ops::Range<usize>) -> Option<Self> {
        (offsets.end <= self.length as usize).then(|| Self {
            offset: self.offset + offsets.start as u32,
            length: offsets.len() as u32,
            ..self
        })
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Entry {
    pub(crate) location: BodyLocation,
    pub(crate) tag: u128,
}

impl Entry {
    pub(crate) fn encode(&self, height: u64) -> [u8; ENTRY_LENGTH] {
        let mut bytes = [0; ENTRY_LENGTH];
        let mut fields = &mut bytes[..];
        fields.put_u32_le(self.location.segment);
        fields.put_u32_le(self.location.offset);
        fields.put_u32_le(self.location.length);
        fields.put_u128_le(self.tag);
        write_checksum(height, &mut bytes);
        bytes
    }

    pub(crate) fn decode(height: u64, bytes: &[u8; ENTRY_LENGTH]) -> Option<Self> {
        let mut fields = verify_checksum(height, bytes)?;
        let location = BodyLocation {
            segment: fields.get_u32_le(),
            offset: fields.get_u32_le(),
            length: fields.get_u32_le(),
        };
        (location.offset >= DATA_OFFSET).then(|| Self { location, tag: fields.get_u128_le() })
    }
}

/// The index entries of a written run, which are not yet in the index.
#[derive(Debug)]
pub struct RunEntries {
    pub(crate) extent: Extent,
    entries: EntryList,
}

impl RunEntries {
    /// `headers` and `lengths` have one element for each block of `extent`.
    pub fn new(
        extent: Extent,
        headers: &HeaderRecords,
        lengths: impl ExactSizeIterator<Item = u32> + Clone,
    ) -> io::Result<Self> {
        let total_length: usize = lengths.clone().map(|length| length as usize).sum();
        let Extent { run, length, mut offset, .. } = extent;
        if [headers.len(), lengths.len()] != [run.block_count(); 2] || total_length != length {
            return Err(build_input_error(format!(
                "{} headers and {} lengths with sum {total_length} do not match {run:?} with \
                 length {length}",
                headers.len(),
                lengths.len()
            )));
        }
        let entries = headers.iter().zip(lengths).map(|(record, length)| {
            let location = BodyLocation { segment: extent.segment.number, offset, length };
            offset += length;
            Entry { location, tag: compute_tag(&record.hash) }
        });
        let entries = EntryList { first_height: run.first_height, entries: entries.collect() };
        Ok(Self { extent, entries })
    }
}

/// The entries of consecutive heights. Clones share them, and only clones are equal.
#[derive(Clone, Debug)]
struct EntryList {
    first_height: u64,
    entries: Arc<[Entry]>,
}

impl PartialEq for EntryList {
    fn eq(&self, other: &Self) -> bool {
        Arc::ptr_eq(&self.entries, &other.entries)
    }
}

impl Eq for EntryList {}

/// Published entries that are not yet in the file, and the segments that hold their bodies.
#[derive(Debug, Default)]
pub(crate) struct Batch {
    /// A later run replaces the heights that it shares with an earlier one.
    runs: RangeMap<u64, EntryList>,
    /// Replaced entries included.
    entry_count: usize,
    pub(crate) segments: BTreeMap<u32, Arc<Segment>>,
}

impl Batch {
    pub(crate) fn has_entry_below(&self, height: u64) -> bool {
        self.runs.first_range_value().is_some_and(|(heights, _)| heights.start < height)
    }
}

/// Iterates over the entries of `runs` at `heights`, in ascending order.
fn iter_entries(
    runs: &RangeMap<u64, EntryList>,
    heights: Range<u64>,
) -> impl Iterator<Item = (u64, &Entry)> {
    runs.overlapping(heights.clone()).flat_map(move |(run_heights, list)| {
        let (start, end) = (run_heights.start.max(heights.start), run_heights.end.min(heights.end));
        (start..end).zip(&list.entries[(start - list.first_height) as usize..])
    })
}

#[derive(Debug, Default)]
struct Batches {
    /// Published since the last flush started. Overrides `flushing`, which overrides the file.
    pending: Batch,
    flushing: Arc<Batch>,
}

#[derive(Debug)]
pub(crate) struct BodyIndex {
    file: Handle,
    /// The file has no entry at or above this height.
    file_end_height: AtomicU64,
    batches: Mutex<Batches>,
}

impl BodyIndex {
    pub(crate) fn open(file: Handle) -> io::Result<Self> {
        let file_end_height = (file.get_length()? / ENTRY_LENGTH as u64).into();
        Ok(Self { file, file_end_height, batches: Mutex::default() })
    }

    fn get_file_end_height(&self) -> u64 {
        self.file_end_height.load(SeqCst)
    }

    pub(crate) fn get_pending_count(&self) -> usize {
        self.batches.lock().pending.entry_count
    }

    pub(crate) fn publish(&self, RunEntries { extent, entries }: RunEntries) {
        let pending = &mut self.batches.lock().pending;
        pending.entry_count += entries.entries.len();
        pending.runs.insert(extent.run.first_height..extent.run.last.height + 1, entries);
        pending.segments.insert(extent.segment.number, extent.segment);
    }

    /// Returns the location of each of `hashes`, which start at `first_height`.
    pub(crate) fn locate(
        &self,
        first_height: u64,
        hashes: impl ExactSizeIterator<Item = BlockHash>,
    ) -> io::Result<Vec<Option<BodyLocation>>> {
        let heights = first_height..first_height.saturating_add(hashes.len() as u64);
        let locations = self.read_entries(heights)?.into_iter().zip(hashes).map(|(entry, hash)| {
            entry.filter(|entry| entry.tag == compute_tag(&hash)).map(|entry| entry.location)
        });
        Ok(locations.collect())
    }

    /// Returns the tags at `heights`, or none at all if a read-only file has an unreadable page.
    pub(crate) fn read_tags(&self, heights: Range<u64>) -> io::Result<Vec<Option<u128>>> {
        match self.read_entries(heights) {
            Err(error) if is_media_error(&error) => Ok(Vec::new()),
            entries => Ok(entries?.into_iter().map(|entry| Some(entry?.tag)).collect()),
        }
    }

    pub(crate) fn check_not_removed(&self) -> io::Result<()> {
        self.file.check_not_removed()
    }

    pub(crate) fn read_entries(&self, heights: Range<u64>) -> io::Result<Vec<Option<Entry>>> {
        if heights.is_empty() {
            return Ok(Vec::new());
        }
        let (first_height, mut entries) = (heights.start, vec![None; heights.clone().count()]);
        // Memory is read before the file, because a flush moves entries in that direction.
        let batches = self.batches.lock();
        for batch in [&*batches.flushing, &batches.pending] {
            for (height, entry) in iter_entries(&batch.runs, heights.clone()) {
                entries[(height - first_height) as usize] = Some(*entry);
            }
        }
        drop(batches);
        let file_count = heights.end.min(self.get_file_end_height()).saturating_sub(first_height);
        if entries[..file_count as usize].contains(&None) {
            let mut bytes = vec![0; file_count as usize * ENTRY_LENGTH];
            self.file.read_records(first_height * ENTRY_LENGTH as u64, &mut bytes)?;
            for ((entry, bytes), height) in entries.iter_mut().zip(bytes.as_chunks().0).zip(heights)
            {
                *entry = entry.or_else(|| Entry::decode(height, bytes));
            }
        }
        Ok(entries)
    }

    /// Calls `visit` for each entry from `first_height` up, in any order. An entry that is replaced
    /// only in memory is visited as well as its replacement. Returns a height above every entry that
    /// is unreadable, or 0 if there is none.
    pub(crate) fn visit_entries(
        &self,
        first_height: u64,
        mut visit: impl FnMut(u64, BodyLocation),
    ) -> io::Result<u64> {
        // Memory is read before the file, because a flush moves entries in that direction.
        let batches = self.batches.lock();
        let entries = [&*batches.flushing, &batches.pending].map(|it| it.runs.clone());
        drop(batches);
        for (height, entry) in
            entries.iter().flat_map(|it| iter_entries(it, first_height..u64::MAX))
        {
            visit(height, entry.location);
        }
        let mut buffer = vec![0; SEARCH_ENTRY_COUNT * ENTRY_LENGTH];
        let (end_height, mut unreadable_end_height) = (self.get_file_end_height(), 0);
        for start in (first_height..end_height).step_by(SEARCH_ENTRY_COUNT) {
            buffer.truncate((end_height - start) as usize * ENTRY_LENGTH);
            if let Some(page) = self.file.read_pages(start * ENTRY_LENGTH as u64, &mut buffer)? {
                unreadable_end_height = page.end_offset / ENTRY_LENGTH as u64;
            }
            for (height, bytes) in (start..).zip(buffer.as_chunks().0) {
                if let Some(entry) = Entry::decode(height, bytes) {
                    visit(height, entry.location);
                }
            }
        }
        Ok(unreadable_end_height)
    }

    /// Durably removes the file's entries at `heights`. Allocates no disk space.
    pub(crate) fn erase_entries(&self, heights: Range<u64>) -> io::Result<()> {
        let [mut offset, end_offset] = [heights.start, heights.end.min(self.get_file_end_height())]
            .map(|height| height * ENTRY_LENGTH as u64);
        let mut page = [0; ALIGNMENT];
        while offset < end_offset {
            let next_offset = end_offset.min((offset + 1).next_multiple_of(ALIGNMENT as u64));
            let entries = &mut page[..(next_offset - offset) as usize];
            self.file.read_records(offset, entries)?;
            if entries.iter().any(|byte| *byte != 0) {
                entries.fill(0);
                self.file.write_at(offset, entries)?;
            }
            offset = next_offset;
        }
        self.file.sync()
    }

    /// Removes the file's entries from `end_height` up. After a crash they may be back.
    pub(crate) fn truncate(&self, end_height: u64) -> io::Result<()> {
        self.file_end_height.fetch_min(end_height, SeqCst);
        self.file.trim_records(end_height * ENTRY_LENGTH as u64)
    }

    /// Takes the pending entries. They stay visible until [`BodyIndex::finish_flush`].
    pub(crate) fn start_flush(&self) -> Arc<Batch> {
        let mut batches = self.batches.lock();
        batches.flushing = Arc::new(std::mem::take(&mut batches.pending));
        batches.flushing.clone()
    }

    /// Makes the entries of `batch` durable. Their bodies must be durable already.
    pub(crate) fn finish_flush(&self, batch: &Batch) -> io::Result<()> {
        let mut bytes = Vec::new();
        let mut entries = iter_entries(&batch.runs, 0..u64::MAX).peekable();
        while let Some((height, entry)) = entries.next() {
            bytes.extend_from_slice(&entry.encode(height));
            let end_height = height + 1;
            if entries.peek().is_none_or(|(next_height, _)| *next_height != end_height) {
                let offset = end_height * ENTRY_LENGTH as u64 - bytes.len() as u64;
                self.file.write_records(offset, &bytes)?;
                self.file.check_readable(offset, bytes.len())?;
                self.file_end_height.fetch_max(end_height, SeqCst);
                bytes.clear();
            }
        }
        self.file.sync()?;
        self.batches.lock().flushing = Arc::default();
        Ok(())
    }
}
