//! An in-memory store that knows which of its writes a power loss may undo.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::ops::RangeInclusive;

use chainsync_core::{
    BlockHash, BlockId, Chain, CommitState, Event, HeaderRecord, HeaderRecords, LogId, Recovered,
    Storage, StorageError, Work,
};
use rand::Rng;

/// The index entry of one body.
#[derive(Clone, Copy, Debug)]
pub(crate) struct StoredBody {
    pub hash: BlockHash,
    pub length: u32,
    /// Whether reading it back fails verification.
    pub is_corrupt: bool,
    /// Number of bodies that were indexed before it.
    sequence: u64,
}

/// Why the driver could not read the block at a height.
#[derive(Clone, Copy, Debug)]
pub(crate) enum Loss {
    Missing(u64),
    CorruptHeader(u64),
    CorruptBody(u64),
}

impl From<Loss> for Event {
    fn from(loss: Loss) -> Self {
        match loss {
            Loss::Missing(height) | Loss::CorruptBody(height) => Self::BodyLost { height },
            Loss::CorruptHeader(height) => Self::HeaderLost { height },
        }
    }
}

/// Everything that had been written when a sync began.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct SyncPoint {
    header_count: u64,
    body_sequence: u64,
}

/// Header logs, the body index and the commit record. A call that breaks the contract of
/// [`Storage`] fails with [`io::ErrorKind::InvalidInput`].
#[derive(Debug, Default)]
pub(crate) struct MemoryStore {
    header_length: usize,
    logs: BTreeMap<LogId, Vec<u8>>,
    corrupt_headers: BTreeSet<(LogId, u64)>,
    bodies: BTreeMap<u64, StoredBody>,
    body_sequence: u64,
    record: Option<CommitState>,
    synced: SyncPoint,
    pending_sync: Option<(SyncPoint, CommitState)>,
    /// Commits that have become durable.
    pub commit_count: u64,
    /// The fewest records that the main log was cut to since a checker last took this value.
    pub min_header_count: Option<u64>,
    /// Makes every append fail.
    pub is_full: bool,
}

fn reject_call(message: String) -> StorageError {
    io::Error::new(io::ErrorKind::InvalidInput, message).into()
}

impl MemoryStore {
    /// Creates a store that holds only genesis.
    pub(crate) fn new(chain: &dyn Chain) -> Self {
        let header = chain.genesis_header();
        let hash = chain.hash_header(header);
        let total_work = chain.compute_work(chain.parse_header(header).difficulty);
        let mut records = HeaderRecords::with_capacity(header.len(), 1);
        records.push(HeaderRecord { hash, total_work, header });
        Self {
            header_length: header.len(),
            logs: [(LogId::MAIN, records.as_bytes().to_vec())].into(),
            record: Some(CommitState::at_genesis(BlockId { height: 0, hash })),
            synced: SyncPoint { header_count: 1, body_sequence: 0 },
            ..Self::default()
        }
    }

    fn get_record_length(&self) -> usize {
        HeaderRecords::PREFIX_LENGTH + self.header_length
    }

    pub(crate) fn count_headers(&self, log: LogId) -> u64 {
        (self.logs.get(&log).map_or(0, Vec::len) / self.get_record_length()) as u64
    }

    /// Header bytes in all logs except the main one.
    pub(crate) fn count_spool_bytes(&self) -> u64 {
        let spools = self.logs.keys().filter(|log| **log != LogId::MAIN);
        spools.map(|log| self.count_headers(*log) * self.header_length as u64).sum()
    }

    /// Returns the hash that was written at `height` of the main log, even if it has rotted.
    pub(crate) fn find_main_hash(&self, height: u64) -> Option<BlockHash> {
        let offset = usize::try_from(height).ok()?.checked_mul(self.get_record_length())?;
        self.logs[&LogId::MAIN].get(offset..)?.first_chunk().copied().map(BlockHash)
    }

    pub(crate) fn get_main_tip(&self) -> BlockId {
        let height = self.count_headers(LogId::MAIN) - 1;
        BlockId { height, hash: self.find_main_hash(height).expect("the tip is in the log") }
    }

    /// Returns the total work that was written at `height`, which is at most the tip height.
    pub(crate) fn get_main_work(&self, height: u64) -> Work {
        let offset = height as usize * self.get_record_length() + size_of::<BlockHash>();
        Work::from_le_slice(&self.logs[&LogId::MAIN][offset..][..Work::BYTES])
    }

    /// Returns the header that was written at `height`, which is at most the tip height.
    pub(crate) fn get_main_header(&self, height: u64) -> &[u8] {
        let offset = height as usize * self.get_record_length() + HeaderRecords::PREFIX_LENGTH;
        &self.logs[&LogId::MAIN][offset..][..self.header_length]
    }

    pub(crate) fn is_on_main(&self, block: BlockId) -> bool {
        self.find_main_hash(block.height) == Some(block.hash)
    }

    /// Reads and verifies the hash at `height` of the main log.
    pub(crate) fn read_hash(&self, height: u64) -> Result<BlockHash, Loss> {
        if self.corrupt_headers.contains(&(LogId::MAIN, height)) {
            return Err(Loss::CorruptHeader(height));
        }
        self.find_main_hash(height).ok_or(Loss::Missing(height))
    }

    /// Reads and verifies the main chain's body at `height`, and returns its block and length.
    pub(crate) fn read_body(&self, height: u64) -> Result<(BlockId, usize), Loss> {
        let block = BlockId { height, hash: self.read_hash(height)? };
        let body = self.find_body(block).ok_or(Loss::Missing(height))?;
        if body.is_corrupt {
            Err(Loss::CorruptBody(height))
        } else {
            Ok((block, body.length as usize))
        }
    }

    /// The last durable commit record.
    pub(crate) fn commit_state(&self) -> &CommitState {
        self.record.as_ref().expect("only a placeholder store has no commit record")
    }

    /// Returns the index entry of `block`.
    pub(crate) fn find_body(&self, block: BlockId) -> Option<StoredBody> {
        let is_pruned = !self.commit_state().holds_body(block.height);
        self.bodies.get(&block.height).copied().filter(|body| body.hash == block.hash && !is_pruned)
    }

    /// Whether the header and the body of `block` would survive a power loss.
    pub(crate) fn is_durable(&self, block: BlockId) -> bool {
        block.height < self.synced.header_count
            && self.is_on_main(block)
            && self.find_body(block).is_some()
            && self.bodies[&block.height].sequence < self.synced.body_sequence
    }

    /// Bytes of the main chain's bodies above `height`.
    pub(crate) fn count_body_bytes_above(&self, height: u64) -> u64 {
        let bodies = self.bodies.range(height + 1..);
        let on_main =
            bodies.filter(|(height, body)| self.find_main_hash(**height) == Some(body.hash));
        on_main.map(|(_, body)| u64::from(body.length)).sum()
    }

    /// Bytes of the bodies that are not pruned, of any branch, outside `heights`.
    pub(crate) fn count_body_bytes_outside(&self, heights: &RangeInclusive<u64>) -> u64 {
        let bodies = self.bodies.iter().filter(|(height, _)| !heights.contains(height));
        bodies.map(|(_, body)| u64::from(body.length)).sum()
    }

    /// Indexes a body. A repair of a corrupt body is no less durable than what it replaces.
    pub(crate) fn insert_body(&mut self, block: BlockId, length: u32) {
        let sequence = self.find_body(block).map_or(self.body_sequence, |body| body.sequence);
        let body = StoredBody { hash: block.hash, length, is_corrupt: false, sequence };
        self.bodies.insert(block.height, body);
        self.body_sequence += 1;
    }

    pub(crate) fn is_committing(&self) -> bool {
        self.pending_sync.is_some()
    }

    /// Starts to sync everything written so far, and then `state`.
    pub(crate) fn begin_commit(&mut self, mut state: CommitState) {
        state.first_body_height =
            state.first_body_height.max(self.commit_state().get_lowest_body_height());
        let header_count = self.count_headers(LogId::MAIN);
        let point = SyncPoint { header_count, body_sequence: self.body_sequence };
        self.pending_sync = Some((point, state));
    }

    /// Makes the pending commit durable, and prunes.
    pub(crate) fn finish_commit(&mut self) {
        if let Some((point, state)) = self.pending_sync.take() {
            (self.synced, self.commit_count) = (point, self.commit_count + 1);
            while let Some(entry) = self.bodies.first_entry()
                && *entry.key() < state.get_lowest_body_height()
            {
                entry.remove();
            }
            self.record = Some(state);
        }
    }

    /// Ends the process that had the store open. A pending commit may or may not take effect.
    /// Headers that were not synced may be lost, and so may such bodies in a power loss.
    pub(crate) fn crash(&mut self, is_power_loss: bool, rng: &mut impl Rng) {
        if rng.random() {
            self.finish_commit();
        }
        self.pending_sync = None;
        self.logs.retain(|log, _| *log == LogId::MAIN);
        self.corrupt_headers.retain(|(log, _)| *log == LogId::MAIN);
        // The daemon's store flushes in the background, so any longer prefix may be durable too.
        let counts = [self.synced.header_count, self.count_headers(LogId::MAIN)];
        let counts = [counts[0], counts[1], rng.random_range(counts[0]..=counts[1])];
        self.synced.header_count = counts[rng.random_range(0..counts.len())];
        self.truncate_log(LogId::MAIN, self.synced.header_count);
        if !is_power_loss {
            return;
        }
        let (synced_sequence, loss_probability) = (self.synced.body_sequence, rng.random());
        self.bodies.retain(|_, body| {
            let is_damaged = body.sequence >= synced_sequence && rng.random_bool(loss_probability);
            body.is_corrupt |= is_damaged;
            !is_damaged || rng.random_bool(0.1)
        });
    }

    pub(crate) fn recover(&self) -> Recovered {
        let header_count = self.count_headers(LogId::MAIN);
        Recovered { state: self.commit_state().clone(), header_count }
    }

    /// Corrupts the first stored body at or above `height`.
    pub(crate) fn corrupt_body(&mut self, height: u64) {
        if let Some((_, body)) = self.bodies.range_mut(height..).next() {
            body.is_corrupt = true;
        }
    }

    /// Corrupts the main log's record at `height`, if it exists.
    pub(crate) fn corrupt_header(&mut self, height: u64) {
        if height < self.count_headers(LogId::MAIN) {
            self.corrupt_headers.insert((LogId::MAIN, height));
        }
    }

    /// Corrupts one record of one spool, if there is any.
    pub(crate) fn corrupt_spool(&mut self, rng: &mut impl Rng) {
        let spools = self.logs.keys().copied().filter(|log| *log != LogId::MAIN);
        if let Some(log) = rand::seq::IteratorRandom::choose(spools, rng) {
            let index = rng.random_range(0..self.count_headers(log).max(1));
            self.corrupt_headers.insert((log, index));
        }
    }

    pub(crate) fn corrupt_spool_suffixes(&mut self, first_index: u64) {
        for &log in self.logs.keys().filter(|log| **log != LogId::MAIN) {
            let indices = first_index..self.count_headers(log);
            self.corrupt_headers.extend(indices.map(|index| (log, index)));
        }
    }

    fn truncate_log(&mut self, log: LogId, count: u64) {
        let length = count as usize * self.get_record_length();
        if log == LogId::MAIN {
            self.min_header_count = Some(self.min_header_count.unwrap_or(count).min(count));
        }
        match self.logs.get_mut(&log) {
            Some(bytes) if count > 0 => bytes.truncate(length),
            _ => drop(self.logs.remove(&log)),
        }
        self.corrupt_headers.retain(|(other, index)| *other != log || *index < count);
    }

    fn get_bytes(&self, log: LogId, first_index: u64, count: usize) -> Result<&[u8], StorageError> {
        let start = first_index as usize * self.get_record_length();
        let bytes = self.logs.get(&log).map_or(&[][..], Vec::as_slice);
        bytes.get(start..start + count * self.get_record_length()).ok_or_else(|| {
            let total = self.count_headers(log);
            reject_call(format!("{count} records at {first_index} exceed the {total} of {log:?}"))
        })
    }
}

impl Storage for MemoryStore {
    fn append_headers(&mut self, log: LogId, records: &HeaderRecords) -> Result<(), StorageError> {
        if self.is_full {
            return Err(io::Error::from(io::ErrorKind::StorageFull).into());
        }
        self.logs.entry(log).or_default().extend_from_slice(records.as_bytes());
        Ok(())
    }

    fn read_headers(
        &self,
        log: LogId,
        first_index: u64,
        count: usize,
    ) -> Result<HeaderRecords, StorageError> {
        let bytes = self.get_bytes(log, first_index, count)?;
        let range = (log, first_index)..(log, first_index + count as u64);
        match self.corrupt_headers.range(range).next() {
            Some(&(log, index)) => Err(StorageError::Corrupt { log, index }),
            None => Ok(HeaderRecords::from_bytes(self.header_length, bytes.to_vec())),
        }
    }

    fn repair_headers(
        &mut self,
        log: LogId,
        first_index: u64,
        records: &HeaderRecords,
    ) -> Result<(), StorageError> {
        if self.get_bytes(log, first_index, records.len())? != records.as_bytes() {
            return Err(reject_call(format!("repair at index {first_index} changes records")));
        }
        let indexes = first_index..first_index + records.len() as u64;
        self.corrupt_headers.retain(|(other, index)| *other != log || !indexes.contains(index));
        Ok(())
    }

    fn truncate_headers(&mut self, log: LogId, count: u64) -> Result<(), StorageError> {
        if log == LogId::MAIN && count < self.count_headers(log) {
            let state = self.pending_sync.as_ref().map_or(self.commit_state(), |(_, state)| state);
            let height = state.committed.height;
            if count <= height {
                let message = format!("truncation to {count} headers cuts off committed {height}");
                return Err(reject_call(message));
            }
            let pending = self.pending_sync.as_mut().map(|(point, _)| point);
            for point in pending.into_iter().chain([&mut self.synced]) {
                point.header_count = point.header_count.min(count);
            }
            self.truncate_log(log, count);
            let tip = self.get_main_tip();
            if let Some(CommitState { released, limit, .. }) = &mut self.record {
                for block in [released, limit].into_iter().filter(|block| block.height >= count) {
                    *block = tip;
                }
            }
        }
        self.truncate_log(log, count);
        Ok(())
    }

    fn find_bodies(
        &self,
        first_height: u64,
        records: &HeaderRecords,
    ) -> Result<Vec<Option<u32>>, StorageError> {
        let find_length = |(height, record): (u64, HeaderRecord<'_>)| {
            self.find_body(BlockId { height, hash: record.hash }).map(|body| body.length)
        };
        Ok((first_height..).zip(records.iter()).map(find_length).collect())
    }
}
