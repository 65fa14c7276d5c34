//! The main header log with its hash column, and the spools.

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::{Duration, Instant};

use chainsync_core::{BlockHash, HeaderRecords, LogId, SavedSpool, StorageError, Work};
use parking_lot::Mutex;

use crate::QueueBudget;
use crate::ancestor_index::AncestorIndex;
use crate::directory::Directory;
use crate::error::build_input_error;
use crate::fs::OpenMode;
use crate::hash_column::{HashColumn, compute_key};
use crate::header_log::HeaderLog;
use crate::spools::Spools;
use crate::store::Shared;

/// Writeback starts whenever this many bytes have been appended to all logs together.
const WRITEBACK_THRESHOLD_BYTES: usize = 4 << 20;
/// A read of this many records below the tip of a spool is taken for a copy to the main log. Its
/// pages are evicted so that the main log reuses them; see `journal/store-headers.md`.
const BULK_READ_RECORDS: usize = 256;
/// Fewer records cost less to write than a wake-up of the writing thread.
const MIN_QUEUED_COUNT: usize = 64;
/// Queued records of a spool wait this long for their copy to the main log, which saves their write.
pub(crate) const SPOOL_WRITE_DELAY: Duration = Duration::from_millis(100);
/// Keys read per step of a scan of the hash column.
const SCAN_CHUNK_KEYS: u64 = 16_384;

#[derive(Debug)]
pub(crate) struct Headers {
    pub(crate) main: Arc<HeaderLog>,
    /// One key per height of the main log. Only a hint: each match is checked against the log.
    pub(crate) hash_column: HashColumn,
    pub(crate) ancestors: AncestorIndex,
    pub(crate) root: Directory,
    pub(crate) header_length: usize,
    pub(crate) spools: Mutex<Spools>,
    /// The content of the durable list of spools. Locked while that is written, and before `spools`.
    pub(crate) listed_spools: Mutex<Vec<SavedSpool>>,
    pub(crate) queue_budget: Option<QueueBudget>,
    dirty_bytes: AtomicUsize,
}

impl Headers {
    pub(crate) fn open(
        root: &Directory,
        mode: OpenMode,
        header_length: usize,
        count: u64,
    ) -> io::Result<Self> {
        let file = root.open_repairable_file("headers", mode)?;
        Ok(Self {
            main: Arc::new(HeaderLog::new(LogId::MAIN, file, header_length, count)),
            hash_column: HashColumn(root.open_repairable_file("hashes", mode)?),
            ancestors: AncestorIndex::open(root, mode)?,
            root: root.clone(),
            header_length,
            spools: Mutex::new(Spools::new(root, header_length)),
            listed_spools: Mutex::default(),
            queue_budget: None,
            dirty_bytes: 0.into(),
        })
    }

    /// Opens the main log's file again, with `count` records whatever the commit record says.
    pub(crate) fn open_main_view(&self, root: &Directory, count: u64) -> io::Result<HeaderLog> {
        let file = root.open_repairable_file("headers", OpenMode::Read)?;
        Ok(HeaderLog::new(LogId::MAIN, file, self.header_length, count))
    }

    /// Returns the total work of the first `count` records of the main log, if the last is intact.
    pub(crate) fn read_main_work(&self, count: u64) -> Option<Work> {
        Some(self.main.read(count - 1, 1).ok()??.get(0).total_work)
    }

    fn get_log(&self, id: LogId) -> io::Result<Option<Arc<HeaderLog>>> {
        if id == LogId::MAIN {
            Ok(Some(self.main.clone()))
        } else {
            self.spools.lock().get_spool(id)
        }
    }

    /// Returns whether `records` wait for [`Headers::write_queues`].
    pub(crate) fn append(&self, id: LogId, records: &HeaderRecords) -> io::Result<bool> {
        self.root.poison.check()?;
        let log = match id {
            LogId::MAIN => self.main.clone(),
            _ => self.spools.lock().get_or_create_spool(id)?,
        };
        if id == LogId::MAIN {
            self.write_keys(log.get_count(), records)?;
        }
        let length = records.as_bytes().len();
        if let Some(QueueBudget { budget, headroom }) = &self.queue_budget
            && (records.len() >= MIN_QUEUED_COUNT || log.get_queue_time().is_some())
        {
            loop {
                if let Some(reservation) = budget.try_reserve(length, *headroom) {
                    return log.enqueue(records, reservation).map(|()| true);
                } else if !(self.write_next(&self.main)? || self.write_next(&log)?) {
                    break;
                }
            }
        }
        log.write(log.get_count(), records)?;
        self.add_dirty_bytes(length).map(|()| false)
    }

    /// Writes the oldest queued records of `log`, and returns whether it had any.
    fn write_next(&self, log: &HeaderLog) -> io::Result<bool> {
        let Some(length) = log.write_next(u64::MAX)? else { return Ok(false) };
        self.add_dirty_bytes(length).map(|()| true)
    }

    /// Writes the queued records that are due, and returns whether others remain.
    pub(crate) fn write_queues(&self) -> io::Result<bool> {
        let is_full = || {
            self.queue_budget.as_ref().is_some_and(|it| 2 * it.budget.used() > it.budget.limit())
        };
        let is_due = |time: Instant| time.elapsed() >= SPOOL_WRITE_DELAY || is_full();
        loop {
            while self.write_next(&self.main)? {}
            let spools = self.spools.lock().list_open_spools();
            let queued = spools.iter().filter_map(|spool| Some((spool.get_queue_time()?, spool)));
            match queued.min_by_key(|(time, _)| *time) {
                Some((time, spool)) if is_due(time) => self.write_next(spool)?,
                oldest => return Ok(oldest.is_some()),
            };
        }
    }

    /// See [`chainsync_core::Storage::release_headers`].
    pub(crate) fn release_spool_records(&self, id: LogId, count: u64) {
        let spools = self.spools.lock().list_open_spools();
        spools.iter().filter(|spool| spool.id == id).for_each(|spool| spool.release_records(count));
    }

    fn add_dirty_bytes(&self, length: usize) -> io::Result<()> {
        if self.dirty_bytes.fetch_add(length, Relaxed) + length >= WRITEBACK_THRESHOLD_BYTES {
            self.dirty_bytes.store(0, Relaxed);
            let spools = self.spools.lock().list_open_spools();
            spools.iter().chain([&self.main]).try_for_each(|log| log.start_writeback())?;
        }
        Ok(())
    }

    /// Precedes the write of `records`, so that every record that a reader or a commit counts has its key.
    fn write_keys(&self, first_height: u64, records: &HeaderRecords) -> io::Result<()> {
        self.hash_column.write_keys(first_height, records.iter().map(|it| compute_key(&it.hash)))
    }

    pub(crate) fn repair(
        &self,
        id: LogId,
        first_index: u64,
        records: &HeaderRecords,
    ) -> io::Result<()> {
        match self.get_log(id)?.filter(|log| log.contains(first_index, records.len())) {
            None => Err(build_range_error(id, first_index, records.len())),
            Some(log) if id == LogId::MAIN => {
                self.write_keys(first_index, records).and_then(|()| log.write(first_index, records))
            }
            Some(spool) => spool.write(first_index, records),
        }
    }

    pub(crate) fn read(
        &self,
        id: LogId,
        first_index: u64,
        count: usize,
    ) -> Result<HeaderRecords, StorageError> {
        if count == 0 {
            return Ok(HeaderRecords::with_capacity(self.header_length, 0));
        }
        let build_error = || build_range_error(id, first_index, count);
        let log = self.get_log(id)?.ok_or_else(build_error)?;
        let records = log.read(first_index, count)?.ok_or_else(build_error)?;
        if id != LogId::MAIN && count >= BULK_READ_RECORDS && log.contains(first_index, count + 1) {
            log.evict_records(first_index, count)?;
        }
        Ok(records)
    }

    pub(crate) fn truncate_spool(&self, id: LogId, count: u64) -> io::Result<()> {
        if count == 0 {
            return self.spools.lock().delete_spool(id, self.main.get_count());
        }
        self.unlist_spool(id, count)?;
        let Some(spool) = self.get_log(id)? else { return Ok(()) };
        spool.truncate(count);
        spool.trim_file()
    }

    pub(crate) fn close_deleted_spools(&self) {
        let spools = self.spools.lock().take_deleted_spools();
        drop(spools);
    }

    /// Frees the disk space beyond the end of the main log.
    pub(crate) fn trim_main(&self) -> io::Result<()> {
        self.main.trim_file()?;
        self.hash_column.truncate(self.main.get_count())
    }

    pub(crate) fn sync_main(&self) -> io::Result<()> {
        self.main.write_queue()?;
        let sync_log = || self.root.sync_handles(&[&self.main.file, &self.hash_column.0]);
        let Some(index) = self.ancestors.take_changed_file() else { return sync_log() };
        self.root
            .run_concurrently(vec![Box::new(sync_log), Box::new(|| index.sync_earlier_writes())])
    }

    pub(crate) fn check_not_removed(&self) -> io::Result<()> {
        self.main.file.check_not_removed()?;
        self.hash_column.0.check_not_removed()
    }
}

impl Shared {
    /// See [`crate::Store::find_heights`] and [`crate::HashIndex::find_heights`]. `search_index` gets the
    /// keys that the hint has not found. It returns the number of heights from genesis that it
    /// covers, and the keys with their heights that may match there.
    pub(crate) fn find_heights(
        &self,
        hashes: &[BlockHash],
        hint_height: Option<u64>,
        search_index: impl FnOnce(Vec<u32>) -> (u64, Vec<(u32, u64)>),
    ) -> Result<FoundHeights, StorageError> {
        let mut search = HashSearch::new(self, hashes);
        let count = self.headers.main.get_count();
        if let Some(hint) = hint_height.filter(|hint| *hint < count) {
            self.scan_keys(&mut search, hint, count.min(hint + SCAN_CHUNK_KEYS / 8))?;
        }
        let missing = search.keys.iter().filter(|(_, index)| search.heights[*index].is_none());
        let (indexed_count, candidates) = search_index(missing.map(|(key, _)| *key).collect());
        candidates.into_iter().try_for_each(|(key, height)| search.check_height(key, height))?;
        let mut end = count;
        while end > indexed_count && search.missing_count > 0 {
            let start = end.saturating_sub(SCAN_CHUNK_KEYS).max(indexed_count);
            self.scan_keys(&mut search, start, end)?;
            end = start;
        }
        Ok(FoundHeights { heights: search.heights, cost: count - end })
    }

    fn scan_keys(&self, search: &mut HashSearch, start: u64, end: u64) -> Result<(), StorageError> {
        for (key, height) in self.read_restored_keys(start..end)?.into_iter().zip(start..) {
            if search.may_contain(key) {
                search.check_height(key, height)?;
            }
        }
        Ok(())
    }
}

pub(crate) fn build_range_error(id: LogId, first_index: u64, count: usize) -> io::Error {
    build_input_error(format!("log {} does not have {count} records from {first_index}", id.0))
}

/// The result of [`crate::HashIndex::find_heights`].
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct FoundHeights {
    /// The height of each hash in the main log.
    pub heights: Vec<Option<u64>>,
    /// The number of heights that a scan covers in the same time, apart from those near the hint.
    pub cost: u64,
}

/// The state of one batch lookup.
struct HashSearch<'a> {
    store: &'a Shared,
    hashes: &'a [BlockHash],
    /// Pairs of a key and an index into `hashes`, sorted.
    keys: Vec<(u32, usize)>,
    /// A bit set over the low 16 bits of the keys, which rejects most keys in one load.
    filter: [u64; 1024],
    heights: Vec<Option<u64>>,
    missing_count: usize,
}

impl<'a> HashSearch<'a> {
    fn new(store: &'a Shared, hashes: &'a [BlockHash]) -> Self {
        let mut keys: Vec<_> = hashes.iter().map(compute_key).zip(0..).collect();
        keys.sort_unstable();
        let mut filter = [0; 1024];
        for (key, _) in &keys {
            filter[usize::from(*key as u16) / 64] |= 1 << (key % 64);
        }
        let missing_count = hashes.len();
        Self { store, hashes, keys, filter, heights: vec![None; missing_count], missing_count }
    }

    fn may_contain(&self, key: u32) -> bool {
        self.filter[usize::from(key as u16) / 64] & (1 << (key % 64)) != 0
    }

    /// Reads the record at `height`, whose key is `key`, if one of the hashes has that key.
    fn check_height(&mut self, key: u32, height: u64) -> Result<(), StorageError> {
        let first = self.keys.partition_point(|(other, _)| *other < key);
        let mut matches =
            self.keys[first..].iter().take_while(|(other, _)| *other == key).peekable();
        if matches.peek().is_none() {
            return Ok(());
        }
        let Some(records) = self.store.read_linked_headers(height, 1)? else { return Ok(()) };
        for (_, index) in matches.filter(|(_, index)| self.hashes[*index] == records.get(0).hash) {
            self.missing_count -= usize::from(self.heights[*index].replace(height).is_none());
        }
        Ok(())
    }
}
