//! Detects records of a replaced branch in the main log, which a lost write or an old copy of the
//! file brings back with a valid checksum.
//!
//! Each record that is read is compared with what the other files say about its height: the key,
//! the commit record, and for a committed block the index tag. A record that one of them disputes
//! is valid only if the headers above link it to a record that they confirm.
//!
//! All of those files may be stale together. So a committed record that leaves the node unverified,
//! or is executed, must also be linked to the commit record: see [`Shared::check_committed_links`].
//! An uncommitted one is linked to a checkpoint or the tip before its release.

use std::collections::VecDeque;
use std::io;
use std::ops::{Range, RangeInclusive};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use chainsync_core::{BlockHash, BlockId, HeaderRecord, HeaderRecords, LogId, StorageError};
use parking_lot::Mutex;
use rangemap::RangeMap;

use crate::ancestor_index::{AncestorIndex, STRIDES};
use crate::checksum::compute_tag;
use crate::commit_record::HEADER_DISTANCES;
use crate::commit_record::MAX_HEIGHT;
use crate::hash_column::{LOST_KEY, compute_key};
use crate::store::Shared;

const CHUNK_RECORD_COUNT: usize = STRIDES[0] as usize;
/// Most records above the checked heights that one call of [`Shared::check_links`] reads.
const MAX_STEP_RECORD_COUNT: u64 = 32_768;
/// Covers the committed block, the released one, a checkpoint and the tip.
const MAX_ENTRY_POINT_COUNT: usize = 4;

/// What the other files say about a record.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Evidence {
    Confirmed,
    Disputed,
    Absent,
}

/// The last record that was appended.
#[derive(Debug, Default)]
struct LastAppended {
    hash: BlockHash,
    /// Its highest ancestor at a height of the index, if that is known.
    ancestor: Option<BlockId>,
    /// The keys of the blocks above `ancestor`.
    keys: Vec<u32>,
}

#[derive(Debug)]
pub(crate) struct HeaderLinks {
    parent_offset: Option<usize>,
    /// Held while records change, and while anything is derived from them.
    mutation_lock: Mutex<()>,
    /// Whether each record is linked, for the heights whose dispute is resolved.
    verdicts: Mutex<RangeMap<u64, bool>>,
    /// Whether the log has had the committed block since the store was opened.
    has_committed_header: AtomicBool,
    /// Recent descendants, each with its highest ancestor at a height of the index.
    entry_points: Mutex<VecDeque<(BlockId, BlockId)>>,
    last_appended: Mutex<LastAppended>,
    /// See [`crate::Store::take_header_repair`].
    pub(crate) has_repair: AtomicBool,
}

impl HeaderLinks {
    pub(crate) fn new(parent_offset: Option<usize>) -> Self {
        Self {
            parent_offset,
            mutation_lock: Mutex::default(),
            verdicts: Mutex::default(),
            has_committed_header: false.into(),
            entry_points: Mutex::default(),
            last_appended: Mutex::default(),
            has_repair: false.into(),
        }
    }

    /// Runs `mutate`, which replaces or removes the records at `heights`.
    pub(crate) fn run_mutation<T>(&self, heights: Range<u64>, mutate: impl FnOnce() -> T) -> T {
        let _guard = self.mutation_lock.lock();
        if !heights.is_empty() {
            self.verdicts.lock().remove(heights);
        }
        mutate()
    }

    /// Adds to `index` the links among `records`, which start at `first_height`, and those of the last calls.
    pub(crate) fn index_records(
        &self,
        index: &AncestorIndex,
        first_height: u64,
        records: &HeaderRecords,
    ) {
        let LastAppended { hash: parent, ancestor, keys } = &mut *self.last_appended.lock();
        for (height, HeaderRecord { hash, header, .. }) in (first_height..).zip(records.iter()) {
            let is_linked = self.parent_offset.is_some() && self.is_child(header, parent);
            (*parent, *ancestor) = (hash, ancestor.filter(|_| is_linked));
            let block = BlockId { height, hash };
            if ancestor.is_some() {
                keys.push(compute_key(&hash));
            }
            if height.is_multiple_of(STRIDES[0]) {
                if let Some(previous) = ancestor.replace(block) {
                    index.insert_link(0, block, previous.hash, keys);
                }
                keys.clear();
            }
        }
    }

    fn is_child(&self, header: &[u8], parent: &BlockHash) -> bool {
        self.parent_offset.is_none_or(|offset| header[offset..].starts_with(&parent.0))
    }
}

impl Shared {
    /// See [`crate::Store::check_committed_links`].
    pub(crate) fn check_committed_links(
        &self,
        heights: RangeInclusive<u64>,
    ) -> Result<bool, StorageError> {
        self.check_committed_header()?;
        let committed = self.record.lock().state.committed;
        let heights = *heights.start()..=committed.height.min(*heights.end());
        Ok(heights.is_empty() || self.check_links(heights, committed)?)
    }

    /// See [`crate::Store::check_committed_keys`].
    pub(crate) fn check_committed_keys(
        &self,
        heights: RangeInclusive<u64>,
    ) -> Result<bool, StorageError> {
        self.check_committed_header()?;
        let committed = self.record.lock().state.committed;
        let [first_link, last_link] = [*heights.start(), committed.height.min(*heights.end())]
            .map(|height| height.div_ceil(STRIDES[0]));
        if self.links.parent_offset.is_none() || *heights.start() > committed.height {
            return Ok(true);
        }
        let links = first_link.max(1)..=last_link;
        let first_height = (links.start() - 1) * STRIDES[0] + 1;
        let key_count = (committed.height + 1).min(last_link * STRIDES[0] + 1) - first_height;
        let keys = self.headers.hash_column.read_keys(first_height, key_count as usize)?;
        for (index, keys) in keys.chunks(CHUNK_RECORD_COUNT).enumerate().rev() {
            let start = first_height + index as u64 * STRIDES[0];
            let end = start + keys.len() as u64 - 1;
            let Some(block) = self.find_ancestor(committed, end)? else { return Ok(false) };
            let is_whole = keys.len() == CHUNK_RECORD_COUNT;
            if is_whole && self.headers.ancestors.has_keys(block, keys) {
                continue;
            }
            if !self.check_links(start..=end, committed)? {
                return Ok(false);
            }
            if is_whole {
                self.index_link(block)?;
            }
            let _guard = self.links.mutation_lock.lock();
            self.rewrite_keys(start, keys.len(), |_| true)?;
        }
        Ok(true)
    }

    /// See [`chainsync_core::Storage::check_links`].
    pub(crate) fn check_links(
        &self,
        heights: RangeInclusive<u64>,
        descendant: BlockId,
    ) -> Result<bool, StorageError> {
        if self.links.parent_offset.is_none() {
            return self.read_ancestor(descendant, descendant.height).map(|_| true);
        }
        let mut height = heights.end().next_multiple_of(STRIDES[0]);
        loop {
            let Some(proven) = self.find_ancestor(descendant, height)? else { return Ok(false) };
            match self.check_records(*heights.start(), proven) {
                // The records above it may be stale too, and a repair must start with the highest.
                Err(StorageError::Corrupt { index, .. })
                    if index == height && proven != descendant =>
                {
                    height += STRIDES[0];
                }
                result => return result.map(|()| true),
            }
        }
    }

    /// Checks the links of the records from `first_height` up to `proven`.
    fn check_records(&self, first_height: u64, mut proven: BlockId) -> Result<(), StorageError> {
        loop {
            let height = first_height.max(proven.height.saturating_sub(STRIDES[0]));
            proven = BlockId { height, hash: self.read_ancestor(proven, height)? };
            if height == first_height {
                return Ok(());
            }
        }
    }

    /// Returns the ancestor of `descendant` at `height`, a height of the index, or `descendant` itself
    /// if that is not higher. Returns `None` after it has filled a bounded part of a gap in the index.
    fn find_ancestor(
        &self,
        descendant: BlockId,
        height: u64,
    ) -> Result<Option<BlockId>, StorageError> {
        if height >= descendant.height {
            return Ok(Some(descendant));
        }
        let known =
            self.links.entry_points.lock().iter().find(|it| it.0 == descendant).map(|it| it.1);
        let entry_point = match known {
            Some(block) => block,
            None => {
                let height = descendant.height - descendant.height % STRIDES[0];
                let block = BlockId { height, hash: self.read_ancestor(descendant, height)? };
                let mut entry_points = self.links.entry_points.lock();
                entry_points.truncate(MAX_ENTRY_POINT_COUNT - 1);
                entry_points.push_front((descendant, block));
                block
            }
        };
        self.follow_index(entry_point, height, STRIDES.len(), &mut { MAX_STEP_RECORD_COUNT })
    }

    /// Goes from `block` down to `height` on the lowest `level_count` levels. Finds a missing link on
    /// the level below or in the records, of which it reads at most `record_budget`.
    fn follow_index(
        &self,
        mut block: BlockId,
        height: u64,
        level_count: usize,
        record_budget: &mut u64,
    ) -> Result<Option<BlockId>, StorageError> {
        let index = &self.headers.ancestors;
        while let Some(level) = STRIDES[..level_count].iter().rposition(|stride| {
            block.height.is_multiple_of(*stride) && block.height - height >= *stride
        }) {
            if let Some(ancestor) = index.find_ancestor(level, block, height) {
                block = ancestor;
                continue;
            }
            let height = block.height - STRIDES[level];
            let ancestor = match level {
                0 if *record_budget == 0 => None,
                0 => {
                    *record_budget -= STRIDES[0];
                    Some(self.index_link(block)?)
                }
                _ => (self.follow_index(block, height, level, record_budget)?)
                    .inspect(|ancestor| index.insert_link(level, block, ancestor.hash, &[])),
            };
            let Some(ancestor) = ancestor else { return Ok(None) };
            block = ancestor;
        }
        Ok(Some(block))
    }

    /// Adds the link of level 0 below `proven` to the index, from the records. Returns its lower end.
    fn index_link(&self, proven: BlockId) -> Result<BlockId, StorageError> {
        let height = proven.height - STRIDES[0];
        let records = self.read_ancestors(proven, height)?;
        let keys = Vec::from_iter(records.iter().skip(1).map(|record| compute_key(&record.hash)));
        self.headers.ancestors.insert_link(0, proven, records.get(0).hash, &keys);
        Ok(BlockId { height, hash: records.get(0).hash })
    }

    /// Reads the hashes at [`HEADER_DISTANCES`] below the last of `header_count` records, as far as
    /// they are intact and linked to it.
    pub(crate) fn read_header_hashes(&self, header_count: u64) -> Vec<BlockHash> {
        let read_hash = |distance: &u64| {
            let first_height = header_count.checked_sub(distance + 1)?;
            let records = self.headers.main.read(first_height, *distance as usize + 1).ok()??;
            let mut pairs = records.iter().zip(records.iter().skip(1));
            let is_linked = pairs.all(|(parent, it)| self.links.is_child(it.header, &parent.hash));
            is_linked.then(|| records.get(0).hash)
        };
        HEADER_DISTANCES.iter().map_while(read_hash).collect()
    }

    /// See [`crate::Store::is_descendant`].
    pub(crate) fn is_descendant(&self, block: BlockId) -> Result<bool, StorageError> {
        Ok(self.follow_descendants(block.height, |_| {})? == block)
    }

    /// Visits the linked records of the header file from above the committed block to at most
    /// `last_height`, and returns the last linked block.
    pub(crate) fn follow_descendants(
        &self,
        last_height: u64,
        mut visit_record: impl FnMut(HeaderRecord<'_>),
    ) -> Result<BlockId, StorageError> {
        let mut parent = self.record.lock().state.committed;
        let log = self.headers.open_main_view(&self.root, last_height.min(MAX_HEIGHT) + 1)?;
        while parent.height < last_height {
            let count = (last_height - parent.height).min(CHUNK_RECORD_COUNT as u64);
            let records = match log.read(parent.height + 1, count as usize) {
                Ok(Some(records)) => records,
                Ok(None) | Err(StorageError::Corrupt { .. }) => return Ok(parent),
                Err(error) => return Err(error),
            };
            for record in records.iter() {
                if !self.links.is_child(record.header, &parent.hash) {
                    return Ok(parent);
                }
                visit_record(record);
                parent = BlockId { height: parent.height + 1, hash: record.hash };
            }
        }
        Ok(parent)
    }

    /// Returns the hash of the first of [`Shared::read_ancestors`].
    fn read_ancestor(&self, proven: BlockId, first_height: u64) -> Result<BlockHash, StorageError> {
        Ok(self.read_ancestors(proven, first_height)?.get(0).hash)
    }

    /// Follows the links from `proven` down to `first_height`, and returns those records. Marks the
    /// first record that is no ancestor as corrupt.
    fn read_ancestors(
        &self,
        proven: BlockId,
        first_height: u64,
    ) -> Result<HeaderRecords, StorageError> {
        let (count, mut guard) = ((proven.height + 1 - first_height) as usize, None);
        loop {
            let records = self.headers.read(LogId::MAIN, first_height, count)?;
            let is_unlinked = |&index: &usize| match index + 1 == count {
                true => records.get(index).hash != proven.hash,
                false => {
                    !self.links.is_child(records.get(index + 1).header, &records.get(index).hash)
                }
            };
            match (0..count).rfind(is_unlinked).map(|index| first_height + index as u64) {
                None => return Ok(records),
                // A verdict must not outlive a concurrent repair.
                Some(_) if guard.is_none() => guard = Some(self.links.mutation_lock.lock()),
                Some(index) => {
                    // Above the commits, `proven` may itself end a stale range.
                    let is_child_suspect =
                        index < proven.height && index >= self.record.lock().state.committed.height;
                    let heights = index..index + 1 + u64::from(is_child_suspect);
                    self.links.verdicts.lock().insert(heights, false);
                    return Err(StorageError::Corrupt { log: LogId::MAIN, index });
                }
            }
        }
    }

    /// Fails if the store was opened without the committed block's header, until that is repaired.
    fn check_committed_header(&self) -> Result<(), StorageError> {
        if !self.links.has_committed_header.load(Relaxed) {
            let height = self.record.lock().state.committed.height;
            self.read_linked_headers(height, 1)?;
            self.links.has_committed_header.store(true, Relaxed);
        }
        Ok(())
    }

    /// Reads `count` records of the main log, or returns `None` if it is shorter.
    pub(crate) fn read_linked_headers(
        &self,
        first_height: u64,
        count: usize,
    ) -> Result<Option<HeaderRecords>, StorageError> {
        // The coordinator has given up what it derives from such a record until its repair.
        let committed_height = self.record.lock().state.committed.height;
        let heights = first_height.max(committed_height)..first_height.saturating_add(count as u64);
        if let Some(index) = self.headers.main.find_unreadable_index(heights) {
            return Err(StorageError::Corrupt { log: LogId::MAIN, index });
        }
        let mut guard = None;
        loop {
            let Some(records) = self.headers.main.read(first_height, count)? else {
                return Ok(None);
            };
            match self.find_open_dispute(first_height, &records, guard.is_some())? {
                None => return Ok(Some(records)),
                // A concurrent repair or reorg looks like a dispute.
                Some(_) if guard.is_none() => guard = Some(self.links.mutation_lock.lock()),
                Some(height) => self.resolve_dispute(height)?,
            }
        }
    }

    /// Returns the lowest disputed height without a verdict. Fails if a lower record is unlinked.
    fn find_open_dispute(
        &self,
        first_height: u64,
        records: &HeaderRecords,
        is_locked: bool,
    ) -> Result<Option<u64>, StorageError> {
        let (evidence, mut parent) = (self.read_evidence(first_height, records)?, None);
        let mut verdicts = self.links.verdicts.lock();
        for ((height, record), evidence) in (first_height..).zip(records.iter()).zip(evidence) {
            let is_child = parent
                .replace(record.hash)
                .is_none_or(|it| self.links.is_child(record.header, &it));
            let index = match verdicts.get(&height) {
                Some(false) => height,
                None if evidence == Evidence::Disputed => return Ok(Some(height)),
                // `verify` reads the store only, and reports a broken link by itself.
                _ if is_child || !self.is_writable => continue,
                _ if !is_locked => return Ok(Some(height)),
                // The other files are as stale as this one, so either record may be the wrong one.
                _ => {
                    verdicts.insert(height - 1..height + 1, false);
                    height - 1
                }
            };
            return Err(StorageError::Corrupt { log: LogId::MAIN, index });
        }
        Ok(None)
    }

    fn read_evidence(
        &self,
        first_height: u64,
        records: &HeaderRecords,
    ) -> io::Result<Vec<Evidence>> {
        let committed = self.record.lock().state.committed;
        let keys = self.headers.hash_column.read_keys(first_height, records.len())?;
        // Above the committed height, the index may still name the body of a replaced block.
        let end_height = (first_height + records.len() as u64).min(committed.height + 1);
        let mut tags = self.index.read_tags(first_height..end_height)?.into_iter();
        let evidence =
            (first_height..).zip(records.iter()).zip(keys).map(|((height, record), key)| {
                let matches = [
                    (height == committed.height).then(|| record.hash == committed.hash),
                    (key != LOST_KEY).then(|| key == compute_key(&record.hash)),
                    tags.next().flatten().map(|tag| tag == compute_tag(&record.hash)),
                ];
                match matches.into_iter().flatten().min() {
                    Some(true) => Evidence::Confirmed,
                    Some(false) => Evidence::Disputed,
                    None => Evidence::Absent,
                }
            });
        Ok(evidence.collect())
    }

    /// Records a verdict for `first_height` and the records that are linked to it from above.
    /// The caller holds the mutation lock.
    fn resolve_dispute(&self, first_height: u64) -> Result<(), StorageError> {
        let (end_height, is_linked) = self.follow_links(first_height)?;
        let heights = first_height..end_height.max(first_height + 1);
        self.links.verdicts.lock().insert(heights.clone(), is_linked);
        if is_linked {
            for start in heights.step_by(CHUNK_RECORD_COUNT) {
                let count = CHUNK_RECORD_COUNT.min((end_height - start) as usize);
                self.rewrite_keys(start, count, |_| true)?;
            }
        }
        Ok(())
    }

    /// Returns the end of the chain that starts at `height`, and whether its last record is confirmed.
    fn follow_links(&self, mut height: u64) -> Result<(u64, bool), StorageError> {
        let (main, committed) = (&self.headers.main, self.record.lock().state.committed);
        let (mut parent, mut end_height) = (None, main.get_count());
        while height < end_height {
            let records =
                match main.read(height, CHUNK_RECORD_COUNT.min((end_height - height) as usize)) {
                    Ok(Some(records)) => records,
                    Ok(None) => break,
                    Err(StorageError::Corrupt { index, .. }) => {
                        end_height = index;
                        continue;
                    }
                    Err(error) => return Err(error),
                };
            for (record, evidence) in records.iter().zip(self.read_evidence(height, &records)?) {
                if parent
                    .replace(record.hash)
                    .is_some_and(|it| !self.links.is_child(record.header, &it))
                {
                    return Ok((height, false));
                } else if height == committed.height {
                    return Ok((height + 1, record.hash == committed.hash));
                } else if evidence == Evidence::Confirmed {
                    return Ok((height + 1, true));
                }
                height += 1;
            }
        }
        Ok((height, false))
    }

    /// Returns the keys at `heights`, and first computes the lost ones again from their records.
    pub(crate) fn read_restored_keys(&self, heights: Range<u64>) -> io::Result<Vec<u32>> {
        let mut keys =
            self.headers.hash_column.read_keys(heights.start, heights.clone().count())?;
        for (start, keys) in
            heights.step_by(CHUNK_RECORD_COUNT).zip(keys.chunks_mut(CHUNK_RECORD_COUNT))
        {
            if keys.contains(&LOST_KEY) {
                let _guard = self.links.mutation_lock.lock();
                let restored = self.rewrite_keys(start, keys.len(), |key| key == LOST_KEY)?;
                keys[..restored.len()].copy_from_slice(&restored);
            }
        }
        Ok(keys)
    }

    /// Of up to `max_count` keys, replaces those that `is_suspect` selects if their records are
    /// intact. Returns all of them. The caller holds the mutation lock.
    fn rewrite_keys(
        &self,
        first_height: u64,
        max_count: usize,
        is_suspect: fn(u32) -> bool,
    ) -> io::Result<Vec<u32>> {
        let (main, column) = (&self.headers.main, &self.headers.hash_column);
        let count = max_count.min(main.get_count().saturating_sub(first_height) as usize);
        let stored = column.read_keys(first_height, count)?;
        let keys = stored.iter().zip(main.read_hashes(first_height, count)?).map(|(key, hash)| {
            hash.filter(|_| is_suspect(*key)).map_or(*key, |hash| compute_key(&hash))
        });
        let keys: Vec<_> = keys.collect();
        if keys != stored {
            // A failure poisons the store, which the next mutation reports.
            column.write_keys(first_height, keys.iter().copied()).ok();
        }
        Ok(keys)
    }
}
