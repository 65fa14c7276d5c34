//! A seeded chain, and functions that move it into a store.

use std::io;
use std::ops::{Range, RangeInclusive};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use chainsync_core::{
    BlockHash, BlockId, CommitState, HeaderRecord, HeaderRecords, LogId, Recovered, Run, Storage,
    Work,
};
use chainsync_store::fs::FileSystem;
use chainsync_store::fs::memory::MemoryFileSystem;
use chainsync_store::{AlignedBuffer, Extent, Genesis, OpenError, Options, Store};
use rand::rngs::{SmallRng, StdRng};
use rand::{Rng, SeedableRng};

/// A header is its parent's hash.
pub(crate) const HEADER_LENGTH: usize = 32;
/// Length of a header record on disk.
pub(crate) const RECORD_LENGTH: usize = HeaderRecords::PREFIX_LENGTH + HEADER_LENGTH + 4;
pub(crate) const DIRECTORY: &str = "/node/data";

pub(crate) fn build_genesis() -> Genesis {
    Genesis {
        hash: BlockHash([7; 32]),
        work: Work::from(1),
        header: vec![0; HEADER_LENGTH],
        parent_offset: Some(0),
    }
}

/// Derives a body of 0 to 6,000 bytes from its block's hash.
pub(crate) fn derive_body(hash: &BlockHash) -> Vec<u8> {
    let mut rng = SmallRng::from_seed(hash.0);
    let max_length = [0, 100, 3000, 6000][rng.random_range(0..4)];
    let mut body = vec![0; rng.random_range(0..=max_length)];
    rng.fill(&mut body[..]);
    body
}

/// One branch, as the hash at each height.
#[derive(Clone, Debug)]
pub(crate) struct TestChain {
    pub(crate) hashes: Vec<BlockHash>,
}

impl TestChain {
    pub(crate) fn generate(seed: u64, tip_height: u64) -> Self {
        let mut chain = Self { hashes: vec![build_genesis().hash] };
        chain.extend(tip_height, &mut StdRng::seed_from_u64(seed));
        chain
    }

    pub(crate) fn get_count(&self) -> u64 {
        self.hashes.len() as u64
    }

    /// Adds `count` blocks, and returns their records.
    pub(crate) fn extend(&mut self, count: u64, rng: &mut StdRng) -> HeaderRecords {
        let first_height = self.get_count();
        self.hashes.extend((0..count).map(|_| BlockHash(rng.random())));
        self.get_records(first_height..self.get_count())
    }

    pub(crate) fn get_block(&self, height: u64) -> BlockId {
        BlockId { height, hash: self.hashes[height as usize] }
    }

    pub(crate) fn get_records(&self, heights: Range<u64>) -> HeaderRecords {
        let mut records = HeaderRecords::with_capacity(HEADER_LENGTH, 0);
        for height in heights {
            let parent = height.checked_sub(1).map(|parent| self.get_block(parent).hash);
            let (hash, total_work) = (self.get_block(height).hash, Work::from(height + 1));
            records.push(HeaderRecord { hash, total_work, header: &parent.unwrap_or_default().0 });
        }
        records
    }

    pub(crate) fn build_state(&self, height: u64, first_body_height: u64) -> CommitState {
        CommitState { first_body_height, ..CommitState::at_genesis(self.get_block(height)) }
    }

    pub(crate) fn write_run(
        &self,
        store: &Store,
        heights: RangeInclusive<u64>,
    ) -> io::Result<WrittenRun> {
        let run = Run { first_height: *heights.start(), last: self.get_block(*heights.end()) };
        let headers = self.get_records(run.first_height..run.last.height + 1);
        let bodies: Vec<_> = headers.iter().map(|record| derive_body(&record.hash)).collect();
        let payload = bodies.concat();
        let extent = store.write_run(run, &AlignedBuffer::from_slice(&payload), payload.len())?;
        let lengths = bodies.iter().map(|body| body.len() as u32).collect();
        Ok(WrittenRun { run, extent, headers, lengths })
    }

    pub(crate) fn store_run(&self, store: &Store, heights: RangeInclusive<u64>) {
        self.write_run(store, heights).unwrap().publish(store).unwrap();
    }

    pub(crate) fn has_intact_body(&self, store: &Store, height: u64) -> bool {
        let block = self.get_block(height);
        store.read_body(block).unwrap() == Some(derive_body(&block.hash))
    }

    /// Appends all headers, stores the bodies in runs of 4, and commits the tip.
    pub(crate) fn populate_store(&self, store: &mut Store) {
        let tip_height = self.get_count() - 1;
        store.append_headers(LogId::MAIN, &self.get_records(1..tip_height + 1)).unwrap();
        for height in (1..=tip_height).step_by(4) {
            self.store_run(store, height..=tip_height.min(height + 3));
        }
        store.commit(&self.build_state(tip_height, 1)).unwrap();
    }
}

/// The arguments of [`Store::publish_run`].
#[derive(Debug)]
pub(crate) struct WrittenRun {
    pub(crate) run: Run,
    pub(crate) extent: Extent,
    pub(crate) headers: HeaderRecords,
    pub(crate) lengths: Vec<u32>,
}

impl WrittenRun {
    pub(crate) fn publish(self, store: &Store) -> io::Result<()> {
        store.publish_run(self.extent, &self.headers, &self.lengths)
    }
}

/// A data directory on an in-memory filesystem, with small segments and no background thread.
#[derive(Debug)]
pub(crate) struct Disk {
    pub(crate) file_system: MemoryFileSystem,
    pub(crate) options: Options,
}

impl Disk {
    /// Odd seeds have no direct I/O.
    pub(crate) fn new(seed: u64) -> Self {
        let file_system = MemoryFileSystem::new(seed, seed.is_multiple_of(2));
        let options = Options {
            segment_length: 6 * 4096,
            max_spare_segments: 1,
            background_maintenance: false,
            file_system: Arc::new(file_system.clone()),
            ..Options::default()
        };
        Self { file_system, options }
    }

    /// Returns a closed store that has committed a chain of `tip_height` blocks.
    pub(crate) fn with_chain(seed: u64, tip_height: u64) -> (Self, TestChain) {
        let (disk, chain) = (Self::new(seed), TestChain::generate(seed, tip_height));
        chain.populate_store(&mut disk.open());
        (disk, chain)
    }

    pub(crate) fn try_open(&self) -> Result<(Store, Recovered), OpenError> {
        Store::open(Path::new(DIRECTORY), &build_genesis(), &self.options)
    }

    pub(crate) fn open(&self) -> Store {
        self.try_open().unwrap().0
    }

    pub(crate) fn list(&self, name: &str) -> Vec<String> {
        self.file_system.list_directory(&build_path(name)).unwrap()
    }

    pub(crate) fn make_page_unreadable(&self, name: &str, offset: usize) {
        self.file_system.make_page_unreadable(&build_path(name), offset).unwrap();
    }

    pub(crate) fn flip_bit(&self, name: &str, offset: usize) {
        self.file_system.corrupt_file(&build_path(name), |bytes| bytes[offset] ^= 0x10).unwrap();
    }
}

pub(crate) fn build_path(name: &str) -> PathBuf {
    Path::new(DIRECTORY).join(name)
}
