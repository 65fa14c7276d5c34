//! The arguments of opening a store.

use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use chainsync_core::{BlockHash, BlockId, Budget, Chain, HeaderRecord, HeaderRecords, Work};

use crate::fs::{FileSystem, OsFileSystem};

/// The identity of a chain, and record 0 of its main log.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Genesis {
    /// Hash of `header`.
    pub hash: BlockHash,
    /// Work of `header` alone.
    pub work: Work,
    /// The raw header. Every header of the chain has this length.
    pub header: Vec<u8>,
    /// The offset of the parent's hash in every header. Without it, the store checks no links.
    pub parent_offset: Option<usize>,
}

impl Genesis {
    /// Returns the genesis block of `chain`.
    pub fn from_chain(chain: &dyn Chain) -> Self {
        let header = chain.genesis_header();
        let work = chain.compute_work(chain.parse_header(header).difficulty);
        let parent_offset = find_parent_offset(chain);
        Self { hash: chain.hash_header(header), work, header: header.to_vec(), parent_offset }
    }

    /// Returns height 0 and the hash.
    pub fn to_block_id(&self) -> BlockId {
        BlockId { height: 0, hash: self.hash }
    }

    pub(crate) fn to_records(&self) -> HeaderRecords {
        let mut records = HeaderRecords::with_capacity(self.header.len(), 1);
        records.push(HeaderRecord { hash: self.hash, total_work: self.work, header: &self.header });
        records
    }
}

/// Returns `None` if the headers of `chain` do not contain the parent's hash byte for byte.
fn find_parent_offset(chain: &dyn Chain) -> Option<usize> {
    let marker = BlockHash(std::array::from_fn(|index| index as u8 + 1));
    (0..=chain.header_length().checked_sub(marker.0.len())?).find(|offset| {
        let mut header = chain.genesis_header().to_vec();
        header[*offset..][..marker.0.len()].copy_from_slice(&marker.0);
        chain.parse_header(&header).parent == marker
    })
}

/// What the process may do with a store, and which other processes it excludes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Access {
    /// Creates or recovers the store. Excludes every other access except [`Access::Snapshot`].
    ReadWrite,
    /// Changes nothing. Refused while a node runs, and keeps a node from starting.
    ReadOnly,
    /// Changes nothing and takes no lock, so it works while a node runs. The main log ends at the
    /// height that was committed at the time of opening; the node may still prune bodies.
    Snapshot,
}

/// The memory for headers that wait to be written.
#[derive(Clone, Debug)]
pub struct QueueBudget {
    /// Limits their bytes.
    pub budget: Budget,
    /// The bytes that they leave free in the budget of which that is a share.
    pub headroom: usize,
}

/// Settings of a store. None is part of the format: each may change between two opens.
#[derive(Clone, Debug)]
pub struct Options {
    /// Default: [`Access::ReadWrite`].
    pub access: Access,
    /// Whether bodies bypass the page cache where the filesystem supports it. Default: `true`.
    /// `false` selects the fallback, which costs more CPU; see `journal/store-writes.md`.
    pub direct_io: bool,
    /// Bytes after which a new segment file starts. It is the unit of pruning and preallocation.
    pub segment_length: u32,
    /// Most pruned segments that are kept to be overwritten, which is faster than allocating new
    /// ones; see `journal/store-writes.md`. They never raise the peak disk use, and background
    /// maintenance removes those that the recent write rate does not need. Default: 64.
    pub max_spare_segments: usize,
    /// Whether a thread of the store calls [`crate::Store::prune`] after each commit, and
    /// [`crate::Store::flush`] twice a second. Default: `true`; deterministic tests turn it off.
    pub background_maintenance: bool,
    /// Whether to keep the file of [`crate::BodyChecksum`]s. Default: `false`.
    pub body_checksums: bool,
    /// The directories that receive segments; if there is none, `segments` in the data directory.
    /// Default: `None`, which selects those of the last open for writing.
    pub segment_directories: Option<Vec<PathBuf>>,
    /// Whether [`Access::Snapshot`], like the others, refuses a used segment directory that is missing.
    /// It then also checks their ownership. Default: `false`, because a running node outlives the loss of a disk.
    pub requires_segment_directories: bool,
    /// With it, a thread of the store writes the headers that are appended in bulk. Default: `None`,
    /// because only a node has a budget, and a caller with other work; see `journal/store-headers.md`.
    pub header_queue: Option<QueueBudget>,
    /// Default: [`OsFileSystem`].
    pub file_system: Arc<dyn FileSystem>,
}

impl Default for Options {
    fn default() -> Self {
        Self {
            access: Access::ReadWrite,
            direct_io: true,
            segment_length: 64 << 20,
            max_spare_segments: 64,
            background_maintenance: true,
            body_checksums: false,
            header_queue: None,
            segment_directories: None,
            requires_segment_directories: false,
            file_system: Arc::new(OsFileSystem::default()),
        }
    }
}

impl Options {
    /// Returns the defaults with `access`.
    pub fn with_access(access: Access) -> Self {
        Self { access, ..Self::default() }
    }

    /// Returns the descriptors that [`Options::segment_directories`] add: two for each directory, and one
    /// for each of its open segments.
    pub fn count_directory_descriptors(&self) -> usize {
        let count = self.segment_directories.as_ref().map_or(0, Vec::len);
        count * (2 + crate::segments::MEMORY_LANE_COUNT as usize)
    }

    /// Whether a store in `directory` that has run out of space is worth reopening: it has space for
    /// commits, or other directories to which it may move segments. Needs no open store.
    pub fn has_space_to_resume(&self, directory: &Path) -> io::Result<bool> {
        Ok(self.segment_directories.as_ref().is_some_and(|paths| !paths.is_empty())
            || self.file_system.get_free_bytes(directory)?
                >= compute_reserved_bytes(self.segment_length))
    }
}

/// Returns the space that segments leave free, so that commits and pruning go on.
pub(crate) fn compute_reserved_bytes(segment_length: u32) -> u64 {
    u64::from(segment_length) / 4
}
