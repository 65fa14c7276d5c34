//! Builds the reply to one request from the store. Runs on reader threads.

use std::ops::{Range, RangeInclusive};

use bytes::Bytes;
use chainsync_core::pieces::PieceRange;
use chainsync_core::serve::{self, HeaderSource, LoadedRun, PayloadSource, RunPlan};
use chainsync_core::wire::MAX_RUN_BYTES;
use chainsync_core::{BlockHash, BlockId, Budget, HeaderRecords, MemoryClass, Reservation};
use chainsync_store::Store;
use parking_lot::Mutex;

use super::{Client, HashSearch};
use crate::input::Input;
use crate::reader::{BlockReader, Lease, LoadError};

/// Why a reply was not built.
#[derive(Debug)]
pub(super) enum ReplyError {
    /// The request waits for a body.
    NotDownloaded,
    /// A reorg has cut the main log below [`Responder::tip_height`], so the load is repeated.
    Truncated,
    Load(LoadError),
}

impl From<LoadError> for ReplyError {
    fn from(error: LoadError) -> Self {
        Self::Load(error)
    }
}

/// Memory for a payload that is assembled by copying.
struct Assembly {
    bytes: Vec<u8>,
    _reservations: [Reservation; 2],
}

impl AsRef<[u8]> for Assembly {
    fn as_ref(&self) -> &[u8] {
        &self.bytes
    }
}

/// The main log as one request sees it.
pub(super) struct Responder<'a> {
    pub(super) reader: &'a BlockReader,
    pub(super) client: Client,
    pub(super) search: &'a Mutex<HashSearch>,
    /// Where a search by hash starts.
    pub(super) hint_height: Option<u64>,
    pub(super) tip_height: u64,
    /// A request for an uncommitted body above this height is refused.
    pub(super) max_body_height: u64,
    /// A request for a body above this height waits until it is downloaded.
    pub(super) downloaded_height: u64,
    /// A pruned body up to this height is fetched again. The replay covers the higher ones.
    pub(super) refetch_height: u64,
    /// Whether that waits for the replies before this one.
    pub(super) is_later_run: bool,
    /// The serving quota, and how much of it must stay free.
    pub(super) quota: (&'a Budget, usize),
}

impl HeaderSource for Responder<'_> {
    fn get_tip_height(&self) -> u64 {
        self.tip_height
    }

    fn get_hash(&self, height: u64) -> Option<BlockHash> {
        let records = self.reader.read_headers(height, 1);
        Some(records.inspect_err(|error| self.reader.report_error(error)).ok()?.get(0).hash)
    }

    /// Only the first match is used, and the first entry of a locator usually is one.
    fn find_heights(&self, hashes: &[BlockHash]) -> Vec<Option<u64>> {
        let (first, rest) = hashes.split_at(hashes.len().min(1));
        let mut heights = self.search_store(first);
        if !rest.is_empty() && heights.iter().flatten().all(|height| *height > self.tip_height) {
            heights.extend(self.search_store(rest));
        }
        heights
    }
}

impl Responder<'_> {
    fn search_store(&self, hashes: &[BlockHash]) -> Vec<Option<u64>> {
        let search = |store: &Store| {
            let found = self.reader.hash_index.find_heights(store, hashes, self.hint_height)?;
            self.search.lock().charge(found.cost);
            Ok(found.heights)
        };
        let result = self.reader.read_store(search);
        result
            .inspect_err(|error| self.reader.report_error(error))
            .unwrap_or(vec![None; hashes.len()])
    }
}

impl PayloadSource for Responder<'_> {
    type Payload = Bytes;
    type Error = ReplyError;

    fn load_headers(&mut self, heights: Range<u64>) -> Result<Bytes, ReplyError> {
        self.search.lock().header_hint = Some(heights.end - 1);
        let (first_height, count) = (heights.start, heights.count());
        let (records, _reservations) = match self.read_records(first_height, count) {
            Err(error @ LoadError::CorruptHeader { height }) if height > first_height => {
                self.reader.report_error(&error);
                self.read_records(first_height, (height - first_height) as usize)?
            }
            Err(LoadError::Missing { .. }) => return Err(ReplyError::Truncated),
            result => result?,
        };
        self.copy_headers(&Vec::from_iter(records.iter().map(|record| record.header)))
    }

    fn copy_headers(&mut self, headers: &[&[u8]]) -> Result<Bytes, ReplyError> {
        let stride = self.client.capabilities.header_stride;
        let mut assembly = self.allocate_assembly(headers.len() * stride)?;
        for (index, header) in headers.iter().enumerate() {
            assembly.bytes.extend_from_slice(header);
            assembly.bytes.resize((index + 1) * stride, 0);
        }
        Ok(Bytes::from_owner(assembly))
    }

    /// A reorg may replace the chain at any moment, and a wrong body gets this node banned. So
    /// whatever is loaded is compared with the requested hash.
    fn load_bodies(
        &mut self,
        heights: RangeInclusive<u64>,
        last_hash: BlockHash,
    ) -> Result<Option<LoadedRun<Bytes>>, ReplyError> {
        let height = *heights.end();
        if self.is_withheld(height) {
            return Ok(None);
        }
        if height > self.downloaded_height || self.fetch_if_pruned(*heights.start()) {
            return Err(ReplyError::NotDownloaded);
        }
        self.search.lock().body_hint = Some(height);
        if *heights.start() < height {
            return Ok(self.assemble_run(heights, last_hash)?);
        }
        Ok(self.load_body(height, last_hash)?.map(|body| (body, Vec::new())))
    }

    fn load_pieces(
        &mut self,
        block: BlockId,
        pieces: &PieceRange,
    ) -> Result<Option<Bytes>, ReplyError> {
        if self.is_withheld(block.height) {
            return Ok(None);
        }
        super::pieces::load_pieces(self, block, pieces)
    }
}

impl Responder<'_> {
    /// `max_body_height` may be older than the last commit.
    fn is_withheld(&self, height: u64) -> bool {
        height > self.max_body_height && !self.reader.is_body_required(height)
    }

    /// Returns whether the request must wait for the body at `height`.
    fn fetch_if_pruned(&self, height: u64) -> bool {
        let read_lowest_height = |store: &Store| store.get_commit_state().get_lowest_body_height();
        if height > self.refetch_height {
            return false;
        }
        let heights = height..self.reader.store.with(read_lowest_height).unwrap_or(0);
        if self.is_later_run && !heights.is_empty() {
            return true;
        }
        let fetch = (!heights.is_empty()).then(|| self.reader.pruned.request_body(heights));
        if fetch.is_some_and(|fetch| fetch.has_changes) {
            self.reader.inputs.send(Input::PrunedRequest);
        }
        fetch.is_some_and(|fetch| fetch.is_pending)
    }

    pub(super) fn reserve_memory(&self, bytes: usize) -> Result<[Reservation; 2], LoadError> {
        let (quota, spare_quota) = self.quota;
        let quota = quota.try_reserve(bytes, spare_quota);
        let memory = || self.reader.memory.try_reserve(MemoryClass::Auxiliary, bytes);
        quota.and_then(|quota| Some([quota, memory()?])).ok_or(LoadError::NoMemory)
    }

    fn acquire_lease(&self, height: u64, limits: (usize, usize)) -> Result<Lease, LoadError> {
        Lease::acquire(self.reader, height, limits, self.quota)
    }

    fn allocate_assembly(&self, capacity: usize) -> Result<Assembly, LoadError> {
        Ok(Assembly {
            _reservations: self.reserve_memory(capacity)?,
            bytes: Vec::with_capacity(capacity),
        })
    }

    fn read_records(
        &self,
        first_height: u64,
        count: usize,
    ) -> Result<(HeaderRecords, [Reservation; 2]), LoadError> {
        let record_length = HeaderRecords::PREFIX_LENGTH + self.reader.chain.header_length();
        let reservations = self.reserve_memory(count * record_length)?;
        Ok((self.reader.read_headers(first_height, count)?, reservations))
    }

    fn load_body(&self, height: u64, hash: BlockHash) -> Result<Option<Bytes>, LoadError> {
        let lease = self.acquire_lease(height, (1, 0))?;
        Ok((lease.bodies.get_block(height).hash == hash).then(|| lease.into_body(height)))
    }

    fn assemble_run(
        &self,
        heights: RangeInclusive<u64>,
        last_hash: BlockHash,
    ) -> Result<Option<LoadedRun<Bytes>>, LoadError> {
        let (first_height, count) = (*heights.start(), heights.count());
        let (records, _reservations) = self.read_records(first_height, count)?;
        let locations = self.reader.read_store(|store| {
            store.locate_bodies(first_height, &records).map_err(LoadError::Io)
        })?;
        let lengths = locations.iter().zip(first_height..).map_while(|(location, height)| {
            let get_pruned_length =
                || Some(self.reader.pruned.get(height)?.get_block(height).body.len() as u32);
            location.as_ref().map(|it| it.length).or_else(get_pruned_length)
        });
        let plan = serve::plan_run(&*self.reader.chain, count, lengths);
        let Some(RunPlan { block_count: count, length, table }) =
            plan.filter(|_| records.get(count - 1).hash == last_hash)
        else {
            let missing_index = locations.iter().position(Option::is_none);
            let create_error = |index| LoadError::Missing { height: first_height + index as u64 };
            return missing_index.map(create_error).map_or(Ok(None), Err);
        };
        if count == 1 {
            return Ok(self
                .load_body(first_height, records.get(0).hash)?
                .map(|body| (body, table)));
        }
        let mut assembly = self.allocate_assembly(length)?;
        let mut index = 0;
        while index < count {
            let (height, limits) = (first_height + index as u64, (count - index, MAX_RUN_BYTES));
            let lease = self.acquire_lease(height, limits)?;
            for height in (height..=lease.bodies.last_height()).take(count - index) {
                let block = lease.bodies.get_block(height);
                if block.hash != records.get(index).hash {
                    return Ok(None);
                }
                assembly.bytes.extend_from_slice(block.body);
                index += 1;
            }
        }
        Ok(Some((Bytes::from_owner(assembly), table)))
    }
}
