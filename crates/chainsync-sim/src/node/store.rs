//! The real store on a simulated disk, with a model of its bodies, which have no bytes here.

use std::collections::BTreeMap;
use std::io;
use std::ops::RangeInclusive;

use chainsync_core::{
    BlockHash, BlockId, Chain, ChainRecord, CommitState, Event, HeaderRecord, HeaderRecords, LogId,
    Recovered, SavedSpool, Storage, StorageError, Work,
};
use chainsync_store::Store;
use rand::Rng;
use rand::seq::IteratorRandom;

use super::disk::Disk;

/// A crash interrupts a commit or a flush after up to this many filesystem mutations. Most commits
/// make 6, and those that replace a record file about twice as many.
const MAX_MUTATIONS_BEFORE_CRASH: u64 = 16;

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

/// Passes headers, commit records and chain records to a [`Store`], and keeps what the checkers
/// compare it with. A call that breaks the contract of [`Storage`] fails with
/// [`io::ErrorKind::InvalidInput`]. Clones share the [`Store`] and its files.
#[derive(Clone, Debug, Default)]
pub(crate) struct MemoryStore {
    disk: Disk,
    /// `None` from a crash until the next recovery.
    store: Option<Store>,
    header_length: usize,
    /// The records that the coordinator has put in the main log. No fault changes them.
    expected_records: Vec<u8>,
    bodies: BTreeMap<u64, StoredBody>,
    body_sequence: u64,
    /// A copy of the store's last durable state.
    record: Option<CommitState>,
    synced: SyncPoint,
    /// The commit that has been requested, until the store has written it.
    pending_sync: Option<(SyncPoint, CommitState)>,
    is_committing: bool,
    /// Commits that have become durable.
    pub commit_count: u64,
    /// The fewest records that the main log was cut to since a checker last took this value.
    pub min_header_count: Option<u64>,
}

fn reject_call(message: String) -> StorageError {
    io::Error::new(io::ErrorKind::InvalidInput, message).into()
}

impl MemoryStore {
    /// Creates a store that holds only genesis.
    pub(crate) fn new(chain: &dyn Chain, seed: u64) -> Self {
        let disk = Disk::new(chain, seed);
        let (store, recovered) = disk.open_store(chain).expect("a new disk has no fault");
        let genesis = store.read_headers(LogId::MAIN, 0, 1).expect("a new store has genesis");
        Self {
            disk,
            store: Some(store),
            header_length: chain.header_length(),
            expected_records: genesis.as_bytes().to_vec(),
            record: Some(recovered.state),
            synced: SyncPoint { header_count: 1, body_sequence: 0 },
            ..Self::default()
        }
    }

    fn store(&self) -> &Store {
        self.store.as_ref().expect("a process has the store open")
    }

    fn store_mut(&mut self) -> &mut Store {
        self.store.as_mut().expect("a process has the store open")
    }

    fn get_record_length(&self) -> usize {
        HeaderRecords::PREFIX_LENGTH + self.header_length
    }

    fn count_main_headers(&self) -> u64 {
        (self.expected_records.len() / self.get_record_length()) as u64
    }

    /// Header bytes in all logs except the main one.
    pub(crate) fn count_spool_bytes(&self) -> u64 {
        self.disk.list_spools().values().sum::<u64>() * self.header_length as u64
    }

    /// Returns the hash that was written at `height` of the main log, even if it has rotted.
    pub(crate) fn find_main_hash(&self, height: u64) -> Option<BlockHash> {
        let offset = usize::try_from(height).ok()?.checked_mul(self.get_record_length())?;
        self.expected_records.get(offset..)?.first_chunk().copied().map(BlockHash)
    }

    pub(crate) fn get_main_tip(&self) -> BlockId {
        let height = self.count_main_headers() - 1;
        BlockId { height, hash: self.find_main_hash(height).expect("the tip is in the log") }
    }

    /// Returns the total work that was written at `height`, which is at most the tip height.
    pub(crate) fn get_main_work(&self, height: u64) -> Work {
        let offset = height as usize * self.get_record_length() + size_of::<BlockHash>();
        Work::from_le_slice(&self.expected_records[offset..][..Work::BYTES])
    }

    /// Returns the header that was written at `height`, which is at most the tip height.
    pub(crate) fn get_main_header(&self, height: u64) -> &[u8] {
        let offset = height as usize * self.get_record_length() + HeaderRecords::PREFIX_LENGTH;
        &self.expected_records[offset..][..self.header_length]
    }

    pub(crate) fn is_on_main(&self, block: BlockId) -> bool {
        self.find_main_hash(block.height) == Some(block.hash)
    }

    /// Reads and verifies the hash at `height` of the main log.
    pub(crate) fn read_hash(&self, height: u64) -> Result<BlockHash, Loss> {
        match self.store().read_main_headers(height, 1) {
            Ok(records) => Ok(records.ok_or(Loss::Missing(height))?.get(0).hash),
            Err(StorageError::Corrupt { index, .. }) => Err(Loss::CorruptHeader(index)),
            Err(StorageError::Io(error)) => panic!("no fault makes a read fail: {error}"),
        }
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
        self.is_committing
    }

    /// Starts to sync everything written so far, and then `state`.
    pub(crate) fn begin_commit(&mut self, state: CommitState) {
        let header_count = self.count_main_headers();
        let point = SyncPoint { header_count, body_sequence: self.body_sequence };
        (self.pending_sync, self.is_committing) = (Some((point, state)), true);
    }

    /// Makes the pending commit durable, and prunes.
    pub(crate) fn finish_commit(&mut self) -> io::Result<()> {
        self.write_commit()?;
        self.commit_count += u64::from(std::mem::take(&mut self.is_committing));
        Ok(())
    }

    fn write_commit(&mut self) -> io::Result<()> {
        let Some((point, state)) = self.pending_sync.take() else { return Ok(()) };
        // Bodies are synced first, and the record of a commit that fails may still be durable.
        self.synced.body_sequence = point.body_sequence;
        self.store().commit(&state)?;
        self.synced = point;
        self.load_record();
        Ok(())
    }

    /// If the pending commit only releases blocks, writes its record and loses their bodies, like a
    /// power cut between the two syncs. Returns the released height.
    #[cfg(test)]
    pub(super) fn commit_release_without_bodies(&mut self) -> Option<u64> {
        let (previous, (_, state)) = (self.commit_state(), self.pending_sync.as_ref()?);
        let (height, released_height) = (previous.released.height, state.released.height);
        if released_height <= height || state.committed.height > height {
            return None;
        }
        self.write_commit().expect("the disk has no fault");
        self.bodies.split_off(&(height + 1));
        Some(released_height)
    }

    /// Copies the store's durable state, and removes the bodies that it prunes.
    fn load_record(&mut self) {
        let state = self.store().get_commit_state();
        while let Some(entry) = self.bodies.first_entry()
            && *entry.key() < state.get_lowest_body_height()
        {
            entry.remove();
        }
        self.record = Some(state);
    }

    /// Does the periodic work of the store's background thread.
    pub(crate) fn run_maintenance(&self) -> io::Result<()> {
        self.store().flush()?;
        self.store().prune()
    }

    /// Ends the process that had the store open, at a random point of the pending commit or of a
    /// flush. The files always lose power; bodies that are not synced only with `is_power_loss`.
    pub(crate) fn crash(&mut self, is_power_loss: bool, rng: &mut impl Rng) {
        if self.store.is_some() {
            self.disk.halt_after(rng.random_range(0..=MAX_MUTATIONS_BEFORE_CRASH));
            if rng.random_bool(0.75) {
                let result = self.write_commit().and_then(|()| self.store().flush());
                tracing::debug!("last write before the crash: {result:?}");
            }
        }
        (self.store, self.pending_sync, self.is_committing) = (None, None, false);
        self.disk.cut_power(rng);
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

    /// Opens the store for a new process. Fails if it has lost what a commit had made durable.
    pub(crate) fn recover(&mut self, chain: &dyn Chain) -> io::Result<Recovered> {
        self.store = None;
        let (store, recovered) = self.disk.open_store(chain)?;
        let (count, counts) =
            (recovered.header_count, self.synced.header_count..=self.count_main_headers());
        let committed = self.commit_state().committed;
        if !counts.contains(&count) || recovered.state.committed.height < committed.height {
            let message = format!("{recovered:?}, expected {counts:?} headers and {committed:?}");
            return Err(io::Error::other(message));
        }
        (self.store, self.synced.header_count) = (Some(store), count);
        self.record_truncation(count);
        self.store().check_health()?;
        Ok(recovered)
    }

    /// Records a truncation that was made through a clone.
    pub(crate) fn adopt_truncation(&mut self) {
        self.synced.header_count = self.store().get_header_count();
    }

    /// See [`crate::NodeFault::SetDiskFull`].
    pub(crate) fn set_disk_full(&self, is_full: bool) {
        self.disk.set_full(is_full);
    }

    /// Corrupts the first stored body at or above `height`.
    pub(crate) fn corrupt_body(&mut self, height: u64) {
        if let Some((_, body)) = self.bodies.range_mut(height..).next() {
            body.is_corrupt = true;
        }
    }

    /// Corrupts the main log's record at `height`, if it exists.
    pub(crate) fn corrupt_header(&self, height: u64) {
        self.disk.corrupt_records(LogId::MAIN, height..height + 1);
    }

    /// Corrupts one record of one spool, if there is any.
    pub(crate) fn corrupt_spool(&self, rng: &mut impl Rng) {
        if let Some((log, count)) = self.disk.list_spools().into_iter().choose(rng) {
            let index = rng.random_range(0..count.max(1));
            self.disk.corrupt_records(log, index..index + 1);
        }
    }

    pub(crate) fn corrupt_spool_suffixes(&self, first_index: u64) {
        for (log, count) in self.disk.list_spools() {
            self.disk.corrupt_records(log, first_index..count);
        }
    }

    fn run_truncation(
        &mut self,
        log: LogId,
        count: u64,
        truncate: impl FnOnce(&mut Store) -> Result<(), StorageError>,
    ) -> Result<(), StorageError> {
        let cuts_main_log = log == LogId::MAIN && count < self.count_main_headers();
        if cuts_main_log {
            let state = self.pending_sync.as_ref().map_or(self.commit_state(), |(_, state)| state);
            let height = state.committed.height;
            if count <= height {
                let message = format!("truncation to {count} headers cuts off committed {height}");
                return Err(reject_call(message));
            }
            // The committer's thread gets the store's lock before the truncation or after it.
            if self.commit_count.is_multiple_of(2) {
                self.write_commit()?;
            }
            let pending = self.pending_sync.as_mut().map(|(point, _)| point);
            for point in pending.into_iter().chain([&mut self.synced]) {
                point.header_count = point.header_count.min(count);
            }
        }
        truncate(self.store_mut())?;
        if cuts_main_log {
            self.record_truncation(count);
        }
        Ok(())
    }

    /// Follows the store, which has cut the main log to `count` records.
    fn record_truncation(&mut self, count: u64) {
        self.expected_records.truncate(count as usize * self.get_record_length());
        self.min_header_count = Some(self.min_header_count.unwrap_or(count).min(count));
        self.load_record();
    }
}

impl Storage for MemoryStore {
    fn append_headers(&mut self, log: LogId, records: &HeaderRecords) -> Result<(), StorageError> {
        self.store_mut().append_headers(log, records)?;
        if log == LogId::MAIN {
            self.expected_records.extend_from_slice(records.as_bytes());
        }
        Ok(())
    }

    fn read_headers(
        &self,
        log: LogId,
        first_index: u64,
        count: usize,
    ) -> Result<HeaderRecords, StorageError> {
        self.store().read_headers(log, first_index, count)
    }

    fn check_links(
        &self,
        heights: RangeInclusive<u64>,
        descendant: BlockId,
    ) -> Result<bool, StorageError> {
        self.store().check_links(heights, descendant)
    }

    fn repair_headers(
        &mut self,
        log: LogId,
        first_index: u64,
        records: &HeaderRecords,
    ) -> Result<(), StorageError> {
        let is_original = if log == LogId::MAIN {
            let suffix =
                self.expected_records.get(first_index as usize * self.get_record_length()..);
            suffix.is_some_and(|suffix| suffix.starts_with(records.as_bytes()))
        } else {
            self.disk.has_records(log, first_index, records)?
        };
        if !is_original {
            return Err(reject_call(format!("repair at index {first_index} changes records")));
        }
        self.store_mut().repair_headers(log, first_index, records)
    }

    fn truncate_headers(&mut self, log: LogId, count: u64) -> Result<(), StorageError> {
        self.run_truncation(log, count, |store| store.truncate_headers(log, count))
    }

    fn truncate_main_log(
        &mut self,
        count: u64,
        records: Vec<ChainRecord>,
        epoch: u64,
    ) -> Result<(), StorageError> {
        self.run_truncation(LogId::MAIN, count, |store| {
            store.truncate_main_log(count, records, epoch)
        })
    }

    fn save_spools(&mut self, spools: Vec<SavedSpool>) {
        self.store_mut().save_spools(spools);
    }

    fn list_saved_spools(&self) -> Vec<SavedSpool> {
        self.store().list_saved_spools()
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
