//! Finds the height of a hash with a few page reads, however long the chain is.
//!
//! The index is a cache that is built from committed headers, outside of any commit. Its tables cover
//! consecutive heights from genesis, and [`FAN_OUT`] tables of one size are merged into one of the
//! next. See `journal/hash-index.md`.

mod table;

use std::io;
use std::ops::{Range, RangeInclusive};

use chainsync_core::{BlockHash, HeaderRecords, LogId, Storage, StorageError};
use parking_lot::Mutex;
use table::{DIRECTORY_NAME, Entry, Table, TableWriter, build_path};

use crate::hash_column::compute_key;
use crate::{FoundHeights, PinnedDirectory, Store};

const FAN_OUT: usize = 8;
/// The block counts of tables. Each table starts at a multiple of its count.
const TABLE_SIZES: [u64; 7] = [1 << 30, 1 << 27, 1 << 24, 1 << 21, 1 << 18, 1 << 15, 1 << 12];
/// Blocks in one step, which bounds its memory and the time for which it keeps the store open.
const STEP_BLOCK_COUNT: u64 = 1 << 15;
/// The most headers above the tables that one lookup reads.
const MAX_SCAN_COUNT: u64 = 1 << 20;
const READ_HEADER_COUNT: usize = 512;
/// Reading a page of a table takes about as long as a scan of this many keys.
const TABLE_READ_COST: u64 = 4096;
/// No table is started that would leave less space for blocks.
const MIN_FREE_BYTES: u64 = 256 << 20;

/// The result of [`HashIndex::find_height`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum HashLookup {
    /// The main log has the hash at this height.
    Found(u64),
    /// The main log does not have the hash at the searched heights.
    Absent,
    /// The index is too far behind to tell.
    Incomplete {
        /// The blocks that it covers.
        indexed_count: u64,
    },
}

/// The index of one store. One thread calls [`HashIndex::advance`]; any may look up hashes.
#[derive(Debug, Default)]
pub struct HashIndex {
    /// Locked while one is read, so that it is not removed and lookups need one descriptor in all.
    tables: Mutex<Vec<Table>>,
    merge: Mutex<Option<Merge>>,
}

/// An unfinished merge of the last tables. Each step copies an equal range of keys.
#[derive(Debug)]
struct Merge {
    sources: Vec<Table>,
    writer: TableWriter,
    keys: RangeInclusive<u32>,
}

impl HashIndex {
    /// Searches the main log of `store` up to `max_height`.
    pub fn find_height(
        &self,
        store: &Store,
        hash: &BlockHash,
        max_height: u64,
    ) -> Result<HashLookup, StorageError> {
        let (key, mut tables) = (compute_key(hash), self.tables.lock());
        let candidates = read_tables(store.get_directory(), &mut tables, 0, &(key..=key));
        let indexed_count = count_indexed_blocks(&tables);
        drop(tables);
        let end_height = store.get_header_count().min(max_height.saturating_add(1));
        let scan_height = indexed_count.max(end_height.saturating_sub(MAX_SCAN_COUNT));
        // Recent blocks are the most likely ones.
        let scans =
            (0..end_height.saturating_sub(scan_height)).step_by(READ_HEADER_COUNT).map(|it| {
                let end = end_height - it;
                scan_height.max(end.saturating_sub(READ_HEADER_COUNT as u64))..end
            });
        let candidates = candidates.into_iter().filter(|(_, height)| *height < end_height);
        for heights in candidates.map(|(_, height)| height..height + 1).chain(scans) {
            let records = read_existing_headers(store, heights.clone())?;
            if let Some(index) = records.and_then(|it| it.iter().position(|it| it.hash == *hash)) {
                return Ok(HashLookup::Found(heights.start + index as u64));
            }
        }
        let is_complete = scan_height == indexed_count;
        Ok(if is_complete { HashLookup::Absent } else { HashLookup::Incomplete { indexed_count } })
    }

    /// Like [`Store::find_heights`], but scans only above the tables, unless there are so many `hashes`
    /// that one scan of the chain is faster.
    pub fn find_heights(
        &self,
        store: &Store,
        hashes: &[BlockHash],
        hint_height: Option<u64>,
    ) -> Result<FoundHeights, StorageError> {
        let mut table_cost = 0;
        let search_tables = |keys: Vec<u32>| {
            let mut tables = self.tables.lock();
            let cost = (keys.len() * tables.len()) as u64 * TABLE_READ_COST;
            if cost >= count_indexed_blocks(&tables) {
                return (0, Vec::new());
            }
            table_cost = cost;
            let read_key = |key| read_tables(store.get_directory(), &mut tables, 0, &(key..=key));
            let entries = keys.into_iter().flat_map(read_key).collect();
            (count_indexed_blocks(&tables), entries)
        };
        let found = store.shared.find_heights(hashes, hint_height, search_tables)?;
        Ok(FoundHeights { cost: found.cost + table_cost, ..found })
    }

    /// Does a few milliseconds of work toward covering the committed blocks, with the files of an
    /// earlier process where those are valid. Returns `false` if there was none. After an error the
    /// call may be repeated.
    pub fn advance(&self, store: &Store) -> Result<bool, StorageError> {
        let (directory, mut merge) = (store.get_directory(), self.merge.lock());
        let tables = self.tables.lock().clone();
        if let Some(current) = merge.take() {
            *merge = self.advance_merge(directory, current)?;
            return Ok(true);
        } else if let Some((sources, table)) = find_merge(&tables) {
            let keys = 0..=u32::MAX / (table.count_blocks() / STEP_BLOCK_COUNT) as u32;
            *merge = create_writer(directory, table)?.map(|writer| Merge { sources, writer, keys });
            if merge.is_some() {
                return Ok(true);
            }
        }
        let table = open_or_build_table(store, count_indexed_blocks(&tables))?;
        let (has_table, mut current_tables) = (table.is_some(), self.tables.lock());
        // A lookup may have found a corrupt table meanwhile.
        if *current_tables == tables {
            current_tables.extend(table);
        }
        Ok(has_table)
    }

    fn advance_merge(
        &self,
        directory: &PinnedDirectory,
        Merge { sources, mut writer, keys }: Merge,
    ) -> io::Result<Option<Merge>> {
        let mut tables = self.tables.lock();
        let first_index = tables.partition_point(|it| it.heights.start < sources[0].heights.start);
        let entries = read_tables(directory, &mut tables, first_index, &keys);
        if !tables.ends_with(&sources) {
            return Ok(None);
        }
        drop(tables);
        writer.append_entries(directory, entries)?;
        if let Some(key) = keys.end().checked_add(1) {
            let keys = key..=key + (keys.end() - keys.start());
            return Ok(Some(Merge { sources, writer, keys }));
        }
        let (table, mut tables) = (writer.finish(directory)?, self.tables.lock());
        if tables.ends_with(&sources) {
            tables.splice(first_index.., [table.clone()]);
        } else {
            tables.truncate(first_index);
        }
        drop(tables);
        remove_covered_files(directory, &table).map(|()| None)
    }
}

fn count_indexed_blocks(tables: &[Table]) -> u64 {
    tables.last().map_or(0, |table| table.heights.end)
}

/// Returns the entries with `keys` in the tables from `first_index`. An unreadable table is deleted,
/// and leaves the list with its successors, whose files are opened again once it is rebuilt.
fn read_tables(
    directory: &PinnedDirectory,
    tables: &mut Vec<Table>,
    first_index: usize,
    keys: &RangeInclusive<u32>,
) -> Vec<Entry> {
    let mut entries = Vec::new();
    for index in first_index..tables.len() {
        let Ok(table_entries) = tables[index].read_entries(directory, keys) else {
            let path = build_path(directory, &tables[index].format_name());
            directory.file_system.remove_file(&path).ok();
            tables.truncate(index);
            break;
        };
        entries.extend(table_entries);
    }
    entries
}

/// Returns the last tables and their union, if that is a table. There are more than [`FAN_OUT`] if
/// several sizes are complete at once.
fn find_merge(tables: &[Table]) -> Option<(Vec<Table>, Table)> {
    let Table { heights, seed } = tables.last()?;
    let size = TABLE_SIZES.into_iter().find(|size| heights.end.is_multiple_of(*size))?;
    let table = Table { heights: heights.end - size..heights.end, seed: *seed };
    let sources = &tables[tables.partition_point(|it| it.heights.start < table.heights.start)..];
    (sources.len() >= FAN_OUT).then(|| (sources.to_vec(), table))
}

/// Returns `None` if the disk has too little space.
fn create_writer(directory: &PinnedDirectory, table: Table) -> io::Result<Option<TableWriter>> {
    let free_bytes = directory.file_system.get_free_bytes(&directory.path)?;
    let has_space = free_bytes >= table.estimate_length() + MIN_FREE_BYTES;
    has_space.then(|| TableWriter::create(directory, table)).transpose()
}

/// Returns the largest table from `first_height` that has a valid file or can be built in one step.
fn open_or_build_table(store: &Store, first_height: u64) -> Result<Option<Table>, StorageError> {
    let (directory, committed) = (store.get_directory(), store.get_commit_state().committed);
    for size in TABLE_SIZES {
        let heights = first_height..first_height + size;
        if !first_height.is_multiple_of(size) || heights.end - 1 > committed.height {
            continue;
        }
        let seed = compute_key(&store.read_headers(LogId::MAIN, heights.end - 1, 1)?.get(0).hash);
        let table = Table { heights: heights.clone(), seed };
        if table.read_entries(directory, &(0..=0)).is_err() {
            if size > STEP_BLOCK_COUNT {
                continue;
            }
            let Some(mut writer) = create_writer(directory, table.clone())? else { break };
            writer.append_entries(directory, read_header_entries(store, heights)?)?;
            writer.finish(directory)?;
        }
        remove_covered_files(directory, &table)?;
        return Ok(Some(table));
    }
    Ok(None)
}

/// Computes the keys from the headers, since the hash column has no checksums.
fn read_header_entries(store: &Store, heights: Range<u64>) -> Result<Vec<Entry>, StorageError> {
    let mut entries = Vec::new();
    for height in heights.step_by(READ_HEADER_COUNT) {
        // The reads overlap, so that every link is checked.
        let overlap = usize::from(height > 0);
        let records = store.read_headers(
            LogId::MAIN,
            height - overlap as u64,
            READ_HEADER_COUNT + overlap,
        )?;
        entries.extend(records.iter().skip(overlap).map(|it| compute_key(&it.hash)).zip(height..));
    }
    Ok(entries)
}

/// Reads those of `heights` that a concurrent reorg has left in the main log.
fn read_existing_headers(
    store: &Store,
    heights: Range<u64>,
) -> Result<Option<HeaderRecords>, StorageError> {
    loop {
        let count = heights.end.min(store.get_header_count()).saturating_sub(heights.start);
        if count == 0 {
            return Ok(None);
        } else if let Some(records) = store.read_main_headers(heights.start, count as usize)? {
            return Ok(Some(records));
        }
    }
}

/// Removes the other files that start within `table`: its sources, or those from before a rewind.
fn remove_covered_files(directory: &PinnedDirectory, table: &Table) -> io::Result<()> {
    for name in directory.file_system.list_directory(&directory.path.join(DIRECTORY_NAME))? {
        let height = name.split_once('-').and_then(|(height, _)| height.parse().ok());
        if height.is_some_and(|it| table.heights.contains(&it)) && name != table.format_name() {
            directory.file_system.remove_file(&build_path(directory, &name))?;
        }
    }
    Ok(())
}
