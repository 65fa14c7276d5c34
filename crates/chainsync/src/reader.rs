//! Reads headers and verified bodies from the store, and reports what is corrupt.

use std::io;
use std::sync::Arc;

use bytes::Bytes;
use chainsync_core::pieces::{AssemblyIndex, OutlineCache};
use chainsync_core::{
    Budget, Chain, Event, HeaderRecords, Memory, MemoryClass, Reservation, StorageError,
    round_up_capacity,
};
use chainsync_store::{BodyLocation, ReadPlan, Store};
use parking_lot::Mutex;

use crate::bodies::Bodies;
use crate::buffer_pool::BufferPool;
use crate::cache::BodyCache;
use crate::corruption::CorruptionLog;
use crate::input::{Input, InputSender};
use crate::pruned_bodies::PrunedBodies;
use crate::store_slot::StoreSlot;

/// The reads that are kept for other clients take at most this part of the budget.
const SHARED_READ_DIVISOR: usize = 4;

/// Why stored data was not loaded.
#[derive(Debug)]
pub(crate) enum LoadError {
    /// The main log or the body index has no entry at `height`.
    Missing {
        height: u64,
    },
    CorruptHeader {
        height: u64,
    },
    CorruptBody {
        height: u64,
        /// Where the body was read. A repair may have moved it since.
        location: BodyLocation,
    },
    /// The budget or the operating system has no memory now.
    NoMemory,
    /// The store is being reopened, or the node has ended.
    Closed,
    Io(io::Error),
}

impl From<StorageError> for LoadError {
    fn from(error: StorageError) -> Self {
        match error {
            StorageError::Corrupt { index, .. } => Self::CorruptHeader { height: index },
            StorageError::Io(error) => Self::Io(error),
        }
    }
}

/// The store, with the cache and the memory that its readers use.
#[derive(Debug)]
pub(crate) struct BlockReader {
    pub(crate) chain: Arc<dyn Chain>,
    pub(crate) memory: Memory,
    pub(crate) pool: BufferPool,
    pub(crate) cache: Mutex<BodyCache>,
    pub(crate) pruned: Arc<PrunedBodies>,
    pub(crate) assemblies: Arc<AssemblyIndex>,
    pub(crate) outlines: Mutex<OutlineCache>,
    pub(crate) store: StoreSlot,
    pub(crate) hash_index: chainsync_store::HashIndex,
    pub(crate) corruption: CorruptionLog,
    /// Reaches whichever session is current.
    pub(crate) inputs: InputSender,
}

impl BlockReader {
    /// Reads `store` in a process where no node runs, so nothing is repaired. Raises `memory_budget`
    /// to what one load of the longest body needs.
    #[cfg(any(feature = "mirrors", test))]
    pub(crate) fn without_node(
        chain: Arc<dyn Chain>,
        store: Store,
        memory_budget: usize,
    ) -> io::Result<Self> {
        let memory_budget = memory_budget.max(4 * chain.max_body_length()).max(64 << 20);
        let memory = Memory::new(Budget::new(memory_budget), &*chain);
        let reader = Self {
            pool: BufferPool::new(memory_budget / 2)?,
            cache: Default::default(),
            pruned: Arc::new(PrunedBodies::new(&memory, &*chain)),
            assemblies: Default::default(),
            outlines: Default::default(),
            store: StoreSlot::default(),
            hash_index: Default::default(),
            corruption: Default::default(),
            inputs: InputSender::create_channel().0,
            memory,
            chain,
        };
        reader.store.set(store);
        Ok(reader)
    }

    /// Makes the coordinator repair the cause, and returns whether there is one. For readers other
    /// than the executor, to which a missing body is an error only if it is committed.
    pub(crate) fn request_repair(&self, error: &LoadError) -> bool {
        let Some(state) = self.store.with(Store::get_commit_state) else { return false };
        // A body is requested by its header's hash, so a stale header is repaired first.
        if let LoadError::Missing { height } | LoadError::CorruptBody { height, .. } = *error
            && state.holds_body(height)
            && height <= state.committed.height
            && let Err(cause @ LoadError::CorruptHeader { .. }) = self.check_ancestry(height)
        {
            self.record_error(error);
            return self.request_repair(&cause);
        }
        let input = match *error {
            // The body may have arrived, and been committed, since the read.
            LoadError::Missing { height } if self.is_committed_body_missing(height) => {
                Input::BodyLost { height, location: None }
            }
            LoadError::CorruptBody { height, location }
                if self.is_body_moved(height, Some(location)) =>
            {
                return false;
            }
            // A body that is pruned during its read fails verification.
            LoadError::CorruptBody { height, location } if state.holds_body(height) => {
                Input::BodyLost { height, location: Some(location) }
            }
            LoadError::CorruptHeader { height } => Event::HeaderLost { height }.into(),
            LoadError::Io(ref error) => {
                Input::Fault(io::Error::new(error.kind(), error.to_string()))
            }
            _ => return false,
        };
        self.record_error(error);
        self.inputs.send(input);
        true
    }

    /// Like [`BlockReader::request_repair`], without the result.
    pub(crate) fn report_error(&self, error: &LoadError) {
        self.request_repair(error);
    }

    /// Whether the block at `height` is committed and not pruned.
    pub(crate) fn is_body_required(&self, height: u64) -> bool {
        let state = self.store.with(Store::get_commit_state);
        state.is_some_and(|state| height <= state.committed.height && state.holds_body(height))
    }

    fn is_committed_body_missing(&self, height: u64) -> bool {
        self.is_body_required(height)
            && matches!(LoadPlan::new(self, height, 1, 0), Err(LoadError::Missing { .. }))
            && self.is_body_required(height)
    }

    /// Whether the index has a body at `height` in another location than `location`.
    pub(crate) fn is_body_moved(&self, height: u64, location: Option<BodyLocation>) -> bool {
        LoadPlan::new(self, height, 1, 0).is_ok_and(|plan| Some(plan.locations[0]) != location)
    }

    /// Logs and counts `error` if it is about a record, which the store must have.
    pub(crate) fn record_error(&self, error: &LoadError) {
        let (height, cause) = match *error {
            LoadError::Missing { height } => (height, "a stored body is missing"),
            LoadError::CorruptBody { height, .. } => (height, "a stored body is corrupt"),
            LoadError::CorruptHeader { height } => (height, "a stored header is corrupt"),
            LoadError::NoMemory | LoadError::Closed | LoadError::Io(_) => return,
        };
        self.corruption.record_corruption(height, cause);
    }

    /// Runs `operation` on the open store.
    pub(crate) fn read_store<T>(
        &self,
        operation: impl FnOnce(&Store) -> Result<T, LoadError>,
    ) -> Result<T, LoadError> {
        self.store.with(operation).unwrap_or(Err(LoadError::Closed))
    }

    /// Must succeed before the stored block at `height` is executed or reported as committed.
    pub(crate) fn check_ancestry(&self, height: u64) -> Result<(), LoadError> {
        self.read_store(|store| Ok(store.check_ancestry(height)?))
    }

    /// Reads exactly `count` records of the main log.
    pub(crate) fn read_headers(
        &self,
        first_height: u64,
        count: usize,
    ) -> Result<HeaderRecords, LoadError> {
        self.read_store(|store| {
            let records = store.read_main_headers(first_height, count)?;
            records.ok_or(LoadError::Missing { height: first_height })
        })
    }
}

/// Stored bodies that are located, but not yet read.
#[derive(Debug)]
pub(crate) struct LoadPlan {
    first_height: u64,
    headers: HeaderRecords,
    locations: Vec<BodyLocation>,
    reads: ReadPlan,
}

impl LoadPlan {
    /// Locates from 1 to `max_count` bodies, which fit in `max_buffer_length` if there are several.
    pub(crate) fn new(
        reader: &BlockReader,
        first_height: u64,
        max_count: usize,
        max_buffer_length: usize,
    ) -> Result<Self, LoadError> {
        let headers = reader.read_headers(first_height, max_count)?;
        Self::from_headers(reader, first_height, headers, max_buffer_length)
    }

    /// Like [`LoadPlan::new`], for `headers` that the main log may lack.
    pub(crate) fn from_headers(
        reader: &BlockReader,
        first_height: u64,
        headers: HeaderRecords,
        max_buffer_length: usize,
    ) -> Result<Self, LoadError> {
        let locations = reader.read_store(|store| {
            store.locate_bodies(first_height, &headers).map_err(LoadError::Io)
        })?;
        let locations = Vec::from_iter(locations.into_iter().map_while(|body| body));
        let reads = ReadPlan::new(locations.iter().copied(), max_buffer_length);
        let headers = match reads.get_body_ranges().len() {
            0 => return Err(LoadError::Missing { height: first_height }),
            count if count == headers.len() => headers,
            // A copy, because only its length is reserved.
            count => {
                let bytes = headers.as_bytes()[..count * headers.record_length()].to_vec();
                HeaderRecords::from_bytes(reader.chain.header_length(), bytes)
            }
        };
        Ok(Self { first_height, headers, locations, reads })
    }

    pub(crate) fn headers(&self) -> &HeaderRecords {
        &self.headers
    }

    pub(crate) fn block_count(&self) -> usize {
        self.headers.len()
    }

    /// The range of each body in the buffer.
    pub(crate) fn get_body_ranges(&self) -> &[std::ops::Range<usize>] {
        self.reads.get_body_ranges()
    }

    /// Returns the size of the reservation that [`LoadPlan::load`] needs.
    pub(crate) fn compute_capacity(&self) -> usize {
        round_up_capacity(self.reads.get_buffer_length()) + self.headers.as_bytes().len()
    }

    /// Reserves memory that the download does not need.
    fn reserve_spare_memory(&self, reader: &BlockReader) -> Result<Reservation, LoadError> {
        let reservation =
            reader.memory.try_reserve(MemoryClass::Auxiliary, self.compute_capacity());
        reservation.ok_or(LoadError::NoMemory)
    }

    /// Like [`LoadPlan::load`], with spare memory.
    pub(crate) fn reserve_and_load(self, reader: &BlockReader) -> Result<Bodies, LoadError> {
        let reservation = self.reserve_spare_memory(reader)?;
        self.load(reader, reservation)
    }

    /// Like [`LoadPlan::reserve_and_load`], but accepts bodies that have the checksums which were
    /// recorded when they were verified.
    fn load_for_client(self, reader: &BlockReader) -> Result<Bodies, LoadError> {
        let (height, reservation) = (self.first_height, self.reserve_spare_memory(reader)?);
        let (bodies, locations) = self.read_unverified(reader, reservation)?;
        let actual = bodies.compute_checksums();
        let recorded = reader.store.with(|store| store.read_checksums(height, actual.len()).ok());
        if recorded.flatten().as_ref() != Some(&actual) {
            verify_stored_bodies(reader, &bodies, &locations)?;
            reader.store.with(|store| store.write_checksums(height, &actual).ok());
        }
        Ok(bodies)
    }

    /// Reads the bodies and verifies each against its header.
    pub(crate) fn load(
        self,
        reader: &BlockReader,
        reservation: Reservation,
    ) -> Result<Bodies, LoadError> {
        let (bodies, locations) = self.read_unverified(reader, reservation)?;
        verify_stored_bodies(reader, &bodies, &locations).map(|()| bodies)
    }

    fn read_unverified(
        self,
        reader: &BlockReader,
        reservation: Reservation,
    ) -> Result<(Bodies, Vec<BodyLocation>), LoadError> {
        let Self { first_height, headers, locations, reads } = self;
        let buffer = reader.pool.allocate(reads.get_buffer_length());
        let mut buffer = buffer.map_err(|_| LoadError::NoMemory)?;
        let mut read_bodies = |plan: &ReadPlan| {
            reader.read_store(|store| store.read_bodies(plan, &mut buffer).map_err(LoadError::Io))
        };
        // Verification is not enough: the buffer's old content may equal a body that is lost.
        if !read_bodies(&reads)? {
            for height in (first_height..).take(headers.len()) {
                let Self { reads: plan, locations, .. } = Self::new(reader, height, 1, 0)?;
                if plan.get_buffer_length() <= reads.get_buffer_length() && !read_bodies(&plan)? {
                    return Err(LoadError::CorruptBody { height, location: locations[0] });
                }
            }
            // A repair has moved the body. Verification reports what the old plan cannot read.
            read_bodies(&reads)?;
        }
        let ranges = reads.get_body_ranges().to_vec();
        Ok((
            Bodies { first_height, headers, ranges, outputs: None, buffer, reservation },
            locations,
        ))
    }
}

fn verify_stored_bodies(
    reader: &BlockReader,
    bodies: &Bodies,
    locations: &[BodyLocation],
) -> Result<(), LoadError> {
    (bodies.first_height..=bodies.last_height()).zip(locations).try_for_each(
        |(height, &location)| {
            let block = bodies.get_block(height);
            let result = reader.chain.verify_body(height, block.header, block.body);
            result.map_err(|_| LoadError::CorruptBody { height, location })
        },
    )
}

/// Bodies that a peer or an API caller holds, counted against a serving quota.
#[derive(Debug)]
pub(crate) struct Lease {
    pub(crate) bodies: Arc<Bodies>,
    _quota: Reservation,
}

impl Lease {
    /// Returns bodies that include `height`, from the cache or else from the store. Loads at most
    /// what [`LoadPlan::new`] allows, and leaves `spare_quota` bytes of `quota` free.
    pub(crate) fn acquire(
        reader: &BlockReader,
        height: u64,
        (max_count, max_buffer_length): (usize, usize),
        (quota, spare_quota): (&Budget, usize),
    ) -> Result<Self, LoadError> {
        let cached = reader.cache.lock().get(height);
        if let Some(bodies) = cached.or_else(|| reader.pruned.get(height)) {
            let quota = quota.try_reserve(bodies.reservation.bytes(), spare_quota);
            return Ok(Self { _quota: quota.ok_or(LoadError::NoMemory)?, bodies });
        }
        let plan = LoadPlan::new(reader, height, max_count, max_buffer_length)?;
        Self::load(reader, plan, (quota, spare_quota))
    }

    /// Returns the bodies of `plan`, and leaves `spare_quota` bytes of `quota` free.
    pub(crate) fn load(
        reader: &BlockReader,
        plan: LoadPlan,
        (quota, spare_quota): (&Budget, usize),
    ) -> Result<Self, LoadError> {
        let quota = quota.try_reserve(plan.compute_capacity(), spare_quota);
        let quota = quota.ok_or(LoadError::NoMemory)?;
        let key = (plan.first_height, plan.headers.get(plan.block_count() - 1).hash);
        let max_bytes = reader.memory.budget().limit() / SHARED_READ_DIVISOR;
        let read = reader.cache.lock().shared_reads.find_or_insert(
            key,
            plan.compute_capacity(),
            max_bytes,
        );
        let bodies = match &mut *read.lock() {
            Some(bodies) => bodies.clone(),
            empty => empty.insert(Arc::new(plan.load_for_client(reader)?)).clone(),
        };
        Ok(Self { bodies, _quota: quota })
    }

    /// Returns the body at `height` without a copy. It holds the lease until it is dropped.
    pub(crate) fn into_body(self, height: u64) -> Bytes {
        let range = self.bodies.ranges[(height - self.bodies.first_height) as usize].clone();
        Bytes::from_owner(self).slice(range)
    }
}

impl AsRef<[u8]> for Lease {
    fn as_ref(&self) -> &[u8] {
        &self.bodies.buffer
    }
}

#[cfg(test)]
pub(crate) mod tests {
    use std::net::SocketAddr;
    use std::path::Path;
    use std::time::{Duration, Instant, SystemTime};

    use chainsync_core::{Anchor, Config};
    use chainsync_native::{ChainSpec, Miner, NativeChain, compute_body_root};
    use chainsync_store::{Genesis, Options};
    use chainsync_wire::NativeProtocol;

    use super::*;
    use crate::{BuiltinExecutor, Node};

    /// Creates a store in `directory` with one committed block.
    pub(crate) fn create_reader(directory: &Path) -> BlockReader {
        create_reader_with_blocks(directory, 1)
    }

    pub(crate) fn create_reader_with_blocks(directory: &Path, block_count: u64) -> BlockReader {
        let spec = ChainSpec { initial_difficulty: 2, max_difficulty: 2, ..ChainSpec::default() };
        let chain = Arc::new(NativeChain::new(spec).unwrap());
        let (mut miner, root) = (Miner::new(&chain), compute_body_root(&[]));
        let timestamp = chain.parse_header(chain.genesis_header()).timestamp;
        let headers =
            Vec::from_iter((1..=block_count).map(|it| miner.mine_header(timestamp + it, 0, root)));
        crate::offline::import_blocks(&*chain, directory, headers.iter().map(|it| (it, [])))
            .unwrap();
        let genesis = Genesis::from_chain(&*chain);
        let store = Store::open(directory, &genesis, &Options::default()).unwrap().0;
        let mut state = store.get_commit_state();
        state.committed.height = block_count;
        state.committed.hash = chain.hash_header(&headers[headers.len() - 1]);
        store.commit(&state).unwrap();
        BlockReader::without_node(chain, store, 256 << 20).unwrap()
    }

    #[test]
    fn miss_from_before_a_commit_is_not_corruption() {
        let directory = tempfile::tempdir().unwrap();
        let reader = create_reader(directory.path());
        reader.report_error(&LoadError::Missing { height: 1 });
        assert_eq!(reader.corruption.get_status().found_blocks, 0);
        std::fs::write(directory.path().join("index"), []).unwrap();
        reader.report_error(&LoadError::Missing { height: 1 });
        assert_eq!(reader.corruption.get_status().found_blocks, 1);
    }

    #[track_caller]
    fn wait_until(mut condition: impl FnMut() -> bool) {
        let deadline = Instant::now() + Duration::from_secs(60);
        while !condition() {
            assert!(Instant::now() < deadline, "the condition is false after 60 s");
            std::thread::sleep(Duration::from_millis(5));
        }
    }

    #[test]
    fn report_that_arrives_after_its_repair_causes_no_second_one() {
        let spec = ChainSpec { block_interval_ms: 600_000, ..ChainSpec::default() };
        let chain = Arc::new(NativeChain::new(spec).unwrap());
        let (mut miner, body) = (Miner::new(&chain), vec![0xa5; 256]);
        let timestamp = SystemTime::UNIX_EPOCH.elapsed().unwrap().as_secs();
        let header = miner.mine_header(timestamp, 256, compute_body_root(&body));
        let anchor = Anchor { min_chain_work: miner.total_work(), ..Anchor::default() };
        let directories = [(); 2].map(|()| tempfile::tempdir().unwrap());
        let [source, node] = directories.each_ref().map(|directory| {
            let path = directory.path();
            crate::offline::import_blocks(&*chain, path, [(&header, &body)]).unwrap();
            let config = Config { confirmation_depth: 0, ..Config::new(anchor.clone(), vec![]) };
            let node =
                Node::new(chain.clone(), Arc::new(NativeProtocol::new(&*chain)), path, config)
                    .memory_budget(256 << 20)
                    .listen_address(SocketAddr::from(([127, 0, 0, 1], 0)));
            let node = node.start(BuiltinExecutor::new(path, |state, _| Ok(*state))).unwrap();
            wait_until(|| node.get_status().sync.committed.height == 1);
            node
        });
        let reader = node.control().reader();
        let load_body = || LoadPlan::new(reader, 1, 1, 0)?.reserve_and_load(reader);
        let path = directories[1].path().join("segments/0000000000");
        let offset = std::fs::read(&path).unwrap().windows(256).position(|it| it == body).unwrap();
        let segment = std::fs::OpenOptions::new().write(true).open(path).unwrap();
        std::os::unix::fs::FileExt::write_all_at(&segment, &[0], offset as u64).unwrap();
        let error = load_body().unwrap_err();
        let LoadError::CorruptBody { location, .. } = error else { panic!("{error:?}") };
        reader.report_error(&error);
        node.reload(vec![source.listen_address().unwrap().to_string()], anchor).unwrap();
        wait_until(|| load_body().is_ok() && reader.corruption.get_status().unrepaired_blocks == 0);

        // The first has waited in its reader during the repair, and the others in the driver's queue.
        reader.report_error(&error);
        for location in [Some(location), None] {
            reader.inputs.send(Input::BodyLost { height: 1, location });
        }
        let (sender, handled) = crossbeam_channel::bounded(1);
        reader.inputs.send(Input::Reload(Box::default(), Some(sender)));
        handled.recv().unwrap().unwrap();
        let mut status = node.watch_status();
        // The coordinator may defer its next scheduling pass beyond the first status.
        for _ in 0..2 {
            status.mark_unchanged();
            wait_until(|| status.has_changed().unwrap());
        }
        let found_count = reader.corruption.get_status().found_blocks;
        assert_eq!((status.borrow().sync.counters.repairs, found_count), (1, 1));
    }
}
