//! A file of fixed-length, checksummed header records.

use std::io;
use std::ops::Range;
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};
use std::time::Instant;

use chainsync_core::{BlockHash, HeaderRecords, LogId, Reservation, StorageError};
use parking_lot::Mutex;
use rangemap::RangeSet;

use crate::checksum::{CHECKSUM_LENGTH, verify_checksum, write_checksum};
use crate::directory::Handle;
use crate::error::build_input_error;
use crate::header_queue::HeaderQueue;

/// Records encoded per write. Keeps the scratch buffer within the CPU cache.
const WRITE_CHUNK_RECORDS: usize = 1024;
/// The largest unit of the page cache.
const MAX_FOLIO_LENGTH: u64 = 2 << 20;

/// One thread mutates a log. Any number read it, or write its queue, and no reader waits for a write.
#[derive(Debug)]
pub(crate) struct HeaderLog {
    pub(crate) id: LogId,
    pub(crate) file: Handle,
    header_length: usize,
    /// Includes the queued records.
    count: AtomicU64,
    queue: Mutex<HeaderQueue>,
    /// Held while a queued entry is written, and to wait for that.
    write_lock: Mutex<()>,
    /// Counts truncations, so that a reader can tell that its records may have been replaced.
    generation: AtomicU64,
    /// Writeback has been started for the records below this index.
    writeback_count: AtomicU64,
    /// The records that were reported as corrupt because a read failed, and not written since.
    unreadable_indexes: Mutex<RangeSet<u64>>,
}

impl HeaderLog {
    pub(crate) fn new(id: LogId, file: Handle, header_length: usize, count: u64) -> Self {
        let (generation, writeback_count) = (0.into(), count.into());
        Self {
            id,
            file,
            header_length,
            count: count.into(),
            queue: Mutex::default(),
            write_lock: Mutex::default(),
            generation,
            writeback_count,
            unreadable_indexes: Mutex::default(),
        }
    }

    pub(crate) fn get_count(&self) -> u64 {
        self.count.load(SeqCst)
    }

    fn get_payload_length(&self) -> usize {
        HeaderRecords::PREFIX_LENGTH + self.header_length
    }

    fn get_stride(&self) -> usize {
        self.get_payload_length() + CHECKSUM_LENGTH
    }

    fn compute_offset(&self, index: u64) -> u64 {
        index * self.get_stride() as u64
    }

    pub(crate) fn contains(&self, first_index: u64, count: usize) -> bool {
        first_index.checked_add(count as u64).is_some_and(|end| end <= self.get_count())
    }

    fn check_record_length(&self, records: &HeaderRecords) -> io::Result<()> {
        let (actual, expected) = (records.record_length(), self.get_payload_length());
        if actual == expected {
            return Ok(());
        }
        Err(build_input_error(format!("record_length is {actual}, expected {expected}")))
    }

    /// Appends `records` without a write. `reservation` covers them until one.
    pub(crate) fn enqueue(
        &self,
        records: &HeaderRecords,
        reservation: Reservation,
    ) -> io::Result<()> {
        self.check_record_length(records)?;
        self.queue.lock().push(self.get_count(), records.clone(), reservation);
        self.count.fetch_add(records.len() as u64, SeqCst);
        Ok(())
    }

    /// Returns when the oldest queued records were appended.
    pub(crate) fn get_queue_time(&self) -> Option<Instant> {
        self.queue.lock().get_first().map(|entry| entry.queued_at)
    }

    /// Writes the oldest queued records if they start below `end_index`, and returns their length.
    pub(crate) fn write_next(&self, end_index: u64) -> io::Result<Option<usize>> {
        let find_entry =
            || self.queue.lock().get_first().filter(|it| it.first_index < end_index).cloned();
        let _guard = find_entry().map(|_| self.write_lock.lock());
        let Some(entry) = _guard.as_ref().and_then(|_| find_entry()) else { return Ok(None) };
        self.write_records(entry.first_index, &entry.records)?;
        self.queue.lock().remove_below(entry.get_end_index());
        Ok(Some(entry.records.as_bytes().len()))
    }

    /// Writes the records that are queued now.
    pub(crate) fn write_queue(&self) -> io::Result<()> {
        let count = self.get_count();
        while self.write_next(count)?.is_some() {}
        Ok(())
    }

    /// Saves the write of the queued records below `index`, which nobody will read.
    pub(crate) fn release_records(&self, index: u64) {
        self.queue.lock().remove_below(index);
    }

    /// Writes `records` at `first_index`, which is at most the count, and extends the log to them.
    pub(crate) fn write(&self, first_index: u64, records: &HeaderRecords) -> io::Result<()> {
        self.check_record_length(records)?;
        self.write_queue()?;
        self.write_records(first_index, records)?;
        self.count.fetch_max(first_index + records.len() as u64, SeqCst);
        Ok(())
    }

    fn write_records(&self, first_index: u64, records: &HeaderRecords) -> io::Result<()> {
        let payload_length = self.get_payload_length();
        let mut encoded =
            Vec::with_capacity(records.len().min(WRITE_CHUNK_RECORDS) * self.get_stride());
        let mut index = first_index;
        for chunk in records.as_bytes().chunks(WRITE_CHUNK_RECORDS * payload_length) {
            let offset = self.compute_offset(index);
            encoded.clear();
            for payload in chunk.chunks_exact(payload_length) {
                let start = encoded.len();
                encoded.extend_from_slice(payload);
                encoded.extend_from_slice(&[0; CHECKSUM_LENGTH]);
                write_checksum(index, &mut encoded[start..]);
                index += 1;
            }
            self.file.write_records(offset, &encoded)?;
            self.file.check_readable(offset, encoded.len())?;
        }
        if index > first_index {
            self.unreadable_indexes.lock().remove(first_index..index);
        }
        Ok(())
    }

    /// Reads `count` records of one branch, or returns `None` if the log is shorter.
    pub(crate) fn read(
        &self,
        first_index: u64,
        count: usize,
    ) -> Result<Option<HeaderRecords>, StorageError> {
        loop {
            let generation = self.generation.load(SeqCst);
            if !self.contains(first_index, count) {
                return Ok(None);
            }
            // The queue is read before the file, because a write moves records in that direction.
            let indexes = first_index..first_index + count as u64;
            let queued = self.queue.lock().list_overlapping(&indexes);
            let end_index =
                queued.first().map_or(indexes.end, |it| it.first_index.max(first_index));
            let file_count = (end_index - first_index) as usize;
            let mut bytes = vec![0; file_count * self.get_stride()];
            let unreadable_end = match file_count {
                0 => None,
                _ => self.file.read_records(self.compute_offset(first_index), &mut bytes)?,
            };
            if generation == self.generation.load(SeqCst) {
                let result = self.decode(first_index, file_count, bytes).map(|mut bytes| {
                    bytes.reserve_exact((count - file_count) * self.get_payload_length());
                    queued.iter().for_each(|it| bytes.extend_from_slice(it.select_bytes(&indexes)));
                    HeaderRecords::from_bytes(self.header_length, bytes)
                });
                if let (Some(offset), Err(StorageError::Corrupt { index, .. })) =
                    (unreadable_end, &result)
                {
                    let end_index = offset.div_ceil(self.get_stride() as u64).max(index + 1);
                    self.unreadable_indexes.lock().insert(*index..end_index);
                }
                return result.map(Some);
            }
        }
    }

    /// Returns the lowest of `indexes` whose record was unreadable, and has not been written since.
    pub(crate) fn find_unreadable_index(&self, indexes: Range<u64>) -> Option<u64> {
        let first = self.unreadable_indexes.lock().overlapping(&indexes).next()?.start;
        Some(first.max(indexes.start)).filter(|index| indexes.contains(index))
    }

    /// Returns the hash in each of `count` records, or `None` if the record is corrupt.
    pub(crate) fn read_hashes(
        &self,
        first_index: u64,
        count: usize,
    ) -> io::Result<Vec<Option<BlockHash>>> {
        let mut bytes = vec![0; count * self.get_stride()];
        self.file.read_records(self.compute_offset(first_index), &mut bytes)?;
        let records = (first_index..).zip(bytes.chunks_exact(self.get_stride()));
        let hashes = records.map(|(index, record)| verify_checksum(index, record)?.first_chunk());
        Ok(hashes.map(|hash| hash.copied().map(BlockHash)).collect())
    }

    /// Verifies and removes the checksums in place.
    fn decode(
        &self,
        first_index: u64,
        count: usize,
        mut bytes: Vec<u8>,
    ) -> Result<Vec<u8>, StorageError> {
        let (payload_length, stride) = (self.get_payload_length(), self.get_stride());
        for (position, index) in (0..count).zip(first_index..) {
            let start = position * stride;
            if verify_checksum(index, &bytes[start..start + stride]).is_none() {
                return Err(StorageError::Corrupt { log: self.id, index });
            }
            bytes.copy_within(start..start + payload_length, position * payload_length);
        }
        bytes.truncate(count * payload_length);
        Ok(bytes)
    }

    /// Hides the records from `count` up. The file keeps them until [`HeaderLog::trim_file`].
    pub(crate) fn truncate(&self, count: u64) {
        let _guard = self.write_lock.lock();
        self.count.fetch_min(count, SeqCst);
        self.writeback_count.fetch_min(count, SeqCst);
        // A reader that finds the shorter queue must also see the new generation.
        self.generation.fetch_add(1, SeqCst);
        self.queue.lock().truncate(count);
    }

    pub(crate) fn has_whole_file(&self) -> io::Result<bool> {
        Ok(self.file.get_length()? >= self.compute_offset(self.get_count()))
    }

    pub(crate) fn trim_file(&self) -> io::Result<()> {
        self.file.trim_records(self.compute_offset(self.get_count()))
    }

    /// Starts writeback of the records written since the last call, without waiting for it.
    pub(crate) fn start_writeback(&self) -> io::Result<()> {
        let count = self.get_count();
        let end = self.queue.lock().get_first().map_or(count, |entry| entry.first_index);
        let start = self.writeback_count.swap(end, SeqCst);
        if start >= end {
            return Ok(());
        }
        self.file.evict_cache(self.compute_offset(start), self.compute_offset(end - start))
    }

    /// Drops from the page cache the `count` records from `first_index`, and those just before
    /// them, which the previous call kept if they shared a large page with later records.
    pub(crate) fn evict_records(&self, first_index: u64, count: usize) -> io::Result<()> {
        let start = self.compute_offset(first_index).saturating_sub(MAX_FOLIO_LENGTH);
        self.file.evict_cache(start, self.compute_offset(first_index + count as u64) - start)
    }
}
