//! A file of fixed-length, checksummed header records.

use std::io;
use std::ops::Range;
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};

use chainsync_core::{BlockHash, HeaderRecords, LogId, StorageError};
use parking_lot::Mutex;
use rangemap::RangeSet;

use crate::checksum::{CHECKSUM_LENGTH, verify_checksum, write_checksum};
use crate::directory::Handle;
use crate::error::build_input_error;

/// Records encoded per write. Keeps the scratch buffer within the CPU cache.
const WRITE_CHUNK_RECORDS: usize = 1024;
/// The largest unit of the page cache.
const MAX_FOLIO_LENGTH: u64 = 2 << 20;

/// One thread mutates a log; any number read it without a lock.
#[derive(Debug)]
pub(crate) struct HeaderLog {
    pub(crate) id: LogId,
    pub(crate) file: Handle,
    header_length: usize,
    count: AtomicU64,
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

    /// Writes `records` at `first_index`, which is at most the count, and extends the log to them.
    pub(crate) fn write(&self, first_index: u64, records: &HeaderRecords) -> io::Result<()> {
        let payload_length = self.get_payload_length();
        if records.record_length() != payload_length {
            let actual = records.record_length();
            let message = format!("record_length is {actual}, expected {payload_length}");
            return Err(build_input_error(message));
        }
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
        self.count.fetch_max(index, SeqCst);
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
            let mut bytes = vec![0; count * self.get_stride()];
            let unreadable_end =
                self.file.read_records(self.compute_offset(first_index), &mut bytes)?;
            if generation == self.generation.load(SeqCst) {
                let result = self.decode(first_index, count, bytes);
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
    ) -> Result<HeaderRecords, StorageError> {
        let (payload_length, stride) = (self.get_payload_length(), self.get_stride());
        for (position, index) in (0..count).zip(first_index..) {
            let start = position * stride;
            if verify_checksum(index, &bytes[start..start + stride]).is_none() {
                return Err(StorageError::Corrupt { log: self.id, index });
            }
            bytes.copy_within(start..start + payload_length, position * payload_length);
        }
        bytes.truncate(count * payload_length);
        Ok(HeaderRecords::from_bytes(self.header_length, bytes))
    }

    /// Hides the records from `count` up. The file keeps them until [`HeaderLog::trim_file`].
    pub(crate) fn truncate(&self, count: u64) {
        self.count.fetch_min(count, SeqCst);
        self.writeback_count.fetch_min(count, SeqCst);
        self.generation.fetch_add(1, SeqCst);
    }

    pub(crate) fn has_whole_file(&self) -> io::Result<bool> {
        Ok(self.file.get_length()? >= self.compute_offset(self.get_count()))
    }

    pub(crate) fn trim_file(&self) -> io::Result<()> {
        self.file.trim_records(self.compute_offset(self.get_count()))
    }

    /// Starts writeback of the records appended since the last call, without waiting for it.
    pub(crate) fn start_writeback(&self) -> io::Result<()> {
        let end = self.get_count();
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
