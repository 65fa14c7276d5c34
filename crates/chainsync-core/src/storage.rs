//! The synchronous storage that the coordinator keeps its headers in.

use std::ops::RangeInclusive;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::{BlockHash, BlockId, ChainRecord, Work};

/// Names an append-only sequence of header records.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct LogId(pub u64);

impl LogId {
    /// The durable log of the selected anchored chain, where index equals height. Every other log
    /// is a spool for an unproven branch, and starts empty after a restart unless it is a [`SavedSpool`].
    pub const MAIN: Self = Self(0);
}

/// The first records of a spool, which a restart keeps.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SavedSpool {
    /// The spool.
    pub log: LogId,
    /// Height of its record at index 0.
    pub first_height: u64,
    /// The last header that is kept.
    pub tip: BlockId,
    /// None of its headers is dated later.
    pub max_timestamp: u64,
    /// [`crate::CommitState::records_epoch`] at that time. The operator may since have removed the chain.
    pub records_epoch: u64,
}

impl SavedSpool {
    /// Returns the number of records up to the tip.
    pub fn count_records(&self) -> u64 {
        self.tip.height.saturating_add(1).saturating_sub(self.first_height)
    }
}

/// A verified header.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct HeaderRecord<'a> {
    /// Hash of `header`.
    pub hash: BlockHash,
    /// Work of this header and all its ancestors.
    pub total_work: Work,
    /// The raw header.
    pub header: &'a [u8],
}

/// Consecutive records in one allocation: hash, little-endian total work, then the header. Clones
/// share it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct HeaderRecords {
    record_length: usize,
    bytes: Arc<Vec<u8>>,
}

impl HeaderRecords {
    /// Bytes of a record before its header.
    pub const PREFIX_LENGTH: usize = 64;

    /// Creates an empty sequence with room for `count` records.
    pub fn with_capacity(header_length: usize, count: usize) -> Self {
        let record_length = Self::PREFIX_LENGTH + header_length;
        Self { record_length, bytes: Vec::with_capacity(record_length * count).into() }
    }

    /// Wraps the concatenation of whole records.
    pub fn from_bytes(header_length: usize, bytes: Vec<u8>) -> Self {
        let record_length = Self::PREFIX_LENGTH + header_length;
        assert_eq!(bytes.len() % record_length, 0, "bytes must hold whole records");
        Self { record_length, bytes: bytes.into() }
    }

    /// Appends a record.
    pub fn push(&mut self, record: HeaderRecord<'_>) {
        assert_eq!(Self::PREFIX_LENGTH + record.header.len(), self.record_length);
        let bytes = Arc::make_mut(&mut self.bytes);
        bytes.extend_from_slice(&record.hash.0);
        bytes.extend_from_slice(&record.total_work.to_le_bytes::<32>());
        bytes.extend_from_slice(record.header);
    }

    /// Keeps the first `count` records, and frees the memory of the others.
    pub fn truncate(&mut self, count: usize) {
        let bytes = Arc::make_mut(&mut self.bytes);
        bytes.truncate(count * self.record_length);
        bytes.shrink_to_fit();
    }

    /// Returns the record at `index`. Panics if it is out of range.
    pub fn get(&self, index: usize) -> HeaderRecord<'_> {
        let record = &self.bytes[index * self.record_length..][..self.record_length];
        let (hash, rest) = record.split_first_chunk().expect("a record starts with a hash");
        let (work, header) = rest.split_first_chunk::<32>().expect("total work follows the hash");
        HeaderRecord { hash: BlockHash(*hash), total_work: Work::from_le_bytes(*work), header }
    }

    /// Iterates over the records.
    pub fn iter(&self) -> impl DoubleEndedIterator<Item = HeaderRecord<'_>> + ExactSizeIterator {
        (0..self.len()).map(|index| self.get(index))
    }

    /// Number of records.
    pub fn len(&self) -> usize {
        self.bytes.len() / self.record_length
    }

    /// Whether there are no records.
    pub fn is_empty(&self) -> bool {
        self.bytes.is_empty()
    }

    /// Length of one record.
    pub fn record_length(&self) -> usize {
        self.record_length
    }

    /// The concatenated records.
    pub fn as_bytes(&self) -> &[u8] {
        &self.bytes
    }
}

/// A local storage fault. Never blames a peer.
#[derive(Debug, thiserror::Error)]
pub enum StorageError {
    /// A record failed its checksum. The coordinator fetches it again.
    #[error("header record {index} of log {} is corrupt", log.0)]
    Corrupt {
        /// The log that was read.
        log: LogId,
        /// Index of the first corrupt record.
        index: u64,
    },
    /// The operation failed. The driver must discard the coordinator and reopen the store.
    #[error(transparent)]
    Io(#[from] std::io::Error),
}

/// Header logs and the body index. Calls run on the coordinator's thread; except for
/// truncating [`LogId::MAIN`], which is rare, they should not wait for a disk sync.
pub trait Storage {
    /// Appends to `log`, creating it if it is new.
    fn append_headers(&mut self, log: LogId, records: &HeaderRecords) -> Result<(), StorageError>;

    /// Reads exactly `count` records that were appended earlier, and checks their checksums.
    fn read_headers(
        &self,
        log: LogId,
        first_index: u64,
        count: usize,
    ) -> Result<HeaderRecords, StorageError>;

    /// Checks that the main log links each record at `heights` to `descendant`, a block that is known
    /// to be in it. A lost write can bring back records of a replaced branch with valid checksums;
    /// those are [`StorageError::Corrupt`]. Returns `false` after a bounded part of the way from
    /// `descendant`, and continues in the next call. Storage that loses no write needs no check.
    fn check_links(
        &self,
        _heights: RangeInclusive<u64>,
        _descendant: BlockId,
    ) -> Result<bool, StorageError> {
        Ok(true)
    }

    /// Overwrites corrupt records with their original content.
    fn repair_headers(
        &mut self,
        log: LogId,
        first_index: u64,
        records: &HeaderRecords,
    ) -> Result<(), StorageError>;

    /// Keeps the first `count` records; 0 deletes a spool. Never cuts off a committed header.
    /// After a crash the main log must be one linked chain, never a mix of two branches.
    fn truncate_headers(&mut self, log: LogId, count: u64) -> Result<(), StorageError>;

    /// Says that the first `count` records of the spool `log` were copied, and will not be read again.
    fn release_headers(&mut self, _log: LogId, _count: u64) {}

    /// Truncates the main log to `count` records. A storage that makes this durable before the next commit
    /// must replace [`crate::CommitState::chain_records`] and [`crate::CommitState::records_epoch`] in
    /// the same atomic step.
    fn truncate_main_log(
        &mut self,
        count: u64,
        _chain_records: Vec<ChainRecord>,
        _records_epoch: u64,
    ) -> Result<(), StorageError> {
        self.truncate_headers(LogId::MAIN, count)
    }

    /// Replaces the spools that a restart keeps, without waiting for the disk. A restart must find
    /// each with exactly its current records, or not at all.
    fn save_spools(&mut self, _spools: Vec<SavedSpool>) {}

    /// Returns the spools that an earlier process has saved. They can be read and extended.
    fn list_saved_spools(&self) -> Vec<SavedSpool> {
        Vec::new()
    }

    /// For each of `records`, which start at `first_height`, returns the length of the body that
    /// the index holds for that block. Finds staged bodies after a restart, so it must be cheap
    /// above the highest indexed height. The driver verifies a body when it reads it back.
    fn find_bodies(
        &self,
        first_height: u64,
        records: &HeaderRecords,
    ) -> Result<Vec<Option<u32>>, StorageError>;
}
