//! The public interface.

use std::collections::BTreeMap;
use std::io;
use std::ops::{Range, RangeInclusive};
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, AtomicU64, Ordering::Relaxed};

use chainsync_core::{
    BlockHash, BlockId, ChainOrigin, ChainRecord, ChainSummary, CommitState, ForkBounds,
    HeaderRecords, LogId, Recovered, Run, SavedSpool, Storage, StorageError,
};
use parking_lot::Mutex;

use crate::aligned_buffer::check_buffer;
use crate::body_checksums::BodyChecksums;
use crate::body_index::BodyIndex;
use crate::commit_record::{CommitRecord, MAX_HEIGHT};
use crate::directory::{Directory, Handle, Poison};
use crate::error::build_input_error;
use crate::hash_column::{compute_key, fold_tag};
use crate::header_links::HeaderLinks;
use crate::headers::{Headers, build_range_error};
use crate::maintenance::{MAX_PENDING_ENTRIES, Maintenance};
use crate::recovery::{LockedDirectory, open_store};
use crate::segments::{DATA_OFFSET, Limits, MAX_RUN_LENGTH, Pass, Pruner, RunData, Segments};
use crate::{
    ALIGNMENT, AlignedBuffer, BodyChecksum, BodyLocation, Extent, Genesis, OpenError, Options,
    PinnedDirectory, ReadPlan, RunEntries, is_media_error,
};

/// The headers, bodies and commit record of one chain. Clones share them; dropping the last clone
/// releases the directory lock. Only one thread at a time may call the `&mut` methods of
/// [`Storage`], on whichever clone.
#[derive(Clone, Debug)]
pub struct Store {
    maintenance: Option<Arc<Maintenance>>,
    pub(crate) shared: Arc<Shared>,
}

/// A rewind stores this many evenly spaced blocks of the removed chain, besides those near its ends.
const REWIND_SAMPLE_COUNT: u64 = 128;

impl Store {
    /// Opens the store in `directory`, creating it if the directory is missing or empty. Other
    /// files may be added to the directory afterward.
    ///
    /// On a full disk an existing store opens and returns its committed height, but may be
    /// poisoned from the start.
    pub fn open(
        directory: &Path,
        genesis: &Genesis,
        options: &Options,
    ) -> Result<(Self, Recovered), OpenError> {
        let directory = Arc::new(LockedDirectory::open(directory, genesis, options)?);
        Self::open_locked(directory, genesis, options)
    }

    /// Returns a warning with the remedy for each listed segment directory that is not proven to belong to
    /// this data directory. Needs write access or [`Options::requires_segment_directories`].
    pub fn list_ownership_warnings(&self) -> Vec<String> {
        self.shared.segments.list_ownership_warnings()
    }

    fn open_locked(
        directory: Arc<LockedDirectory>,
        genesis: &Genesis,
        options: &Options,
    ) -> Result<(Self, Recovered), OpenError> {
        let shared = Arc::new(open_store(directory, genesis, options)?);
        let CommitRecord { state, header_count, .. } = shared.get_record();
        let maintenance = (options.background_maintenance && shared.poison.check().is_ok())
            .then(|| Maintenance::start(shared.clone()).map(Arc::new))
            .transpose()?;
        Ok((Self { maintenance, shared }, Recovered { state, header_count }))
    }

    /// Makes every later mutation fail with `error`, unless the store is poisoned already.
    pub fn poison(&self, error: &io::Error) {
        self.shared.poison.set(error);
    }

    /// Recovers a poisoned store as [`Store::open`] would, in the same directory and under the same
    /// lock. This store can still be read, also if the call fails. No [`Store::write_runs`] may be
    /// in progress.
    pub fn reopen(
        &self,
        genesis: &Genesis,
        options: &Options,
    ) -> Result<(Self, Recovered), OpenError> {
        let shared = &self.shared;
        let Err(error) = self.check_health() else {
            return Err(build_input_error("only a poisoned store can be reopened".into()).into());
        };
        // A commit that started before the failure may still write.
        drop(shared.commit_file.try_lock().ok_or(error)?);
        self.maintenance.iter().for_each(|maintenance| maintenance.stop());
        shared.hide_main_headers(shared.get_record().header_count);
        shared.headers.spools.lock().clear();
        shared.segments.release_resources();
        let (store, recovered) = Self::open_locked(shared.directory.clone(), genesis, options)?;
        store.check_health()?;
        Ok((store, recovered))
    }

    /// Returns the directory that the store was opened in.
    pub fn get_directory(&self) -> &PinnedDirectory {
        &self.shared.directory.pinned
    }

    /// Returns the bytes that bodies leave free on the disk of the data directory for another writer,
    /// who may change them at any time. A reopened store has the same value.
    pub fn get_reserved_bytes(&self) -> Arc<AtomicU64> {
        self.shared.directory.reserved_bytes.clone()
    }

    /// Fails with the error that poisoned the store, which may come from its background thread.
    pub fn check_health(&self) -> io::Result<()> {
        self.shared.poison.check()
    }

    /// Returns the last durable state.
    pub fn get_commit_state(&self) -> CommitState {
        self.shared.get_record().state
    }

    /// Returns the number of records in the main log, genesis included.
    pub fn get_header_count(&self) -> u64 {
        self.shared.headers.main.get_count()
    }

    /// Reads `count` records of the main log, or returns `None` if it is shorter. The records are
    /// of one branch even if another thread truncates the log meanwhile.
    pub fn read_main_headers(
        &self,
        first_height: u64,
        count: usize,
    ) -> Result<Option<HeaderRecords>, StorageError> {
        self.shared.read_linked_headers(first_height, count)
    }

    /// Fails unless the stored headers link the one at `height` to the commit record, and names the
    /// record to repair. Above the committed height, only the committed header must have been read.
    /// Reads at most 512 headers and a few pages, unless the index of ancestors has a gap to fill.
    pub fn check_ancestry(&self, height: u64) -> Result<(), StorageError> {
        while !self.check_committed_links(height..=height)? {}
        Ok(())
    }

    /// Like [`Store::check_ancestry`] for each of `heights`, but returns `false` once it has filled a
    /// bounded part of a gap.
    pub fn check_committed_links(
        &self,
        heights: RangeInclusive<u64>,
    ) -> Result<bool, StorageError> {
        self.shared.check_committed_links(heights)
    }

    /// Makes the keys of the committed blocks at `heights` those of the commit record's ancestors. Reads
    /// headers only where the index of ancestors does not confirm the keys, and then ends like
    /// [`Store::check_committed_links`]. Checks nothing if the chain's headers lack the parent's hash.
    pub fn check_committed_keys(&self, heights: RangeInclusive<u64>) -> Result<bool, StorageError> {
        self.shared.check_committed_keys(heights)
    }

    /// Whether the header file links `block` down to the committed block. Also works in a snapshot,
    /// which shows no uncommitted header.
    pub fn is_descendant(&self, block: BlockId) -> Result<bool, StorageError> {
        self.shared.is_descendant(block)
    }

    /// Returns up to `max_count` of the headers above the committed block that were durable at the time
    /// of opening, as far as they are still intact and linked. Also works in a snapshot.
    pub fn read_uncommitted_headers(&self, max_count: u64) -> Result<HeaderRecords, StorageError> {
        let (shared, committed) = (&self.shared, self.get_commit_state().committed);
        let last_height = (shared.opened_header_count - 1).min(committed.height + max_count);
        let mut records = HeaderRecords::with_capacity(shared.headers.header_length, 0);
        shared.follow_descendants(last_height, |record| records.push(record))?;
        Ok(records)
    }

    /// Returns whether records of the main log were repaired since the last call. The index may then
    /// have the bodies of other blocks.
    pub fn take_header_repair(&self) -> bool {
        self.shared.links.has_repair.swap(false, Relaxed)
    }

    /// Returns the height of each of `hashes` in the main log. Looks at the 2,048 heights from
    /// `hint_height` first, then scans 4 bytes per height from the tip until all are found.
    pub fn find_heights(
        &self,
        hashes: &[BlockHash],
        hint_height: Option<u64>,
    ) -> Result<Vec<Option<u64>>, StorageError> {
        Ok(self.shared.find_heights(hashes, hint_height, |_| (0, Vec::new()))?.heights)
    }

    /// Returns the heights at which a lookup by hash would miss one of `headers`, which start at
    /// `first_height`. A store that is open for writing corrects those by itself.
    pub fn find_wrong_keys(
        &self,
        first_height: u64,
        headers: &HeaderRecords,
    ) -> io::Result<Vec<u64>> {
        let keys = self.shared.headers.hash_column.read_keys(first_height, headers.len())?;
        let matches =
            headers.iter().zip(keys).map(|(record, key)| key == compute_key(&record.hash));
        Ok((first_height..).zip(matches).filter(|(_, is_match)| !is_match).map(|it| it.0).collect())
    }

    /// Returns those of `heights` whose bodies are committed and not pruned, but have no index entry
    /// that matches their key, or a missing or short segment. Reads no body. Also restores the lost
    /// keys at `heights`.
    pub fn find_lost_bodies(&self, heights: Range<u64>) -> io::Result<Vec<u64>> {
        let first_height = heights.start;
        let keys = self
            .shared
            .read_restored_keys(first_height..heights.end.min(self.get_header_count()))?;
        let state = self.get_commit_state();
        let heights = heights.start.max(state.get_lowest_body_height())
            ..heights.end.min(state.committed.height + 1);
        let entries = self.shared.index.read_entries(heights.clone())?;
        let locations = heights.clone().zip(entries).map(|(height, entry)| {
            let key = keys.get((height - first_height) as usize);
            entry
                .filter(|entry| key.is_none_or(|key| *key == fold_tag(entry.tag)))
                .map(|it| it.location)
        });
        let mut locations: Vec<_> = locations.collect();
        self.shared.segments.remove_lost_locations(&mut locations)?;
        let lost_heights = heights.zip(locations).filter(|(_, it)| it.is_none()).map(|it| it.0);
        Ok(lost_heights.filter(|height| state.holds_body(*height)).collect())
    }

    /// Whether a disk can take `runs` and keep some space for the other files. Reserves nothing.
    pub fn has_space_for(&self, runs: &[RunData<'_>]) -> bool {
        let lengths = runs.iter().map(|data| data.length.next_multiple_of(ALIGNMENT) as u64);
        self.shared.segments.has_space_for(lengths.sum())
    }

    /// Names each directory that receives segments, with the free space that it needs for another.
    pub fn describe_required_space(&self) -> String {
        self.shared.segments.describe_required_space()
    }

    /// Returns the bytes that further segments can take, as [`Options::background_maintenance`] has
    /// last measured them. Does no I/O.
    pub fn get_usable_bytes(&self) -> u64 {
        self.shared.segments.usable_bytes.load(Relaxed)
    }

    /// Writes the bodies of `run`, which are the first `length` bytes of `buffer`, and waits for
    /// the disk. `buffer` must be aligned to [`ALIGNMENT`] and reach the next multiple of it.
    pub fn write_run(&self, run: Run, buffer: &[u8], length: usize) -> io::Result<Extent> {
        Ok(self.write_runs(&[RunData { run, buffer, length }])?.remove(0))
    }

    /// Like [`Store::write_run`] for each of `runs`, but with one system call per segment.
    pub fn write_runs(&self, runs: &[RunData<'_>]) -> io::Result<Vec<Extent>> {
        self.write_first_runs(runs, false)
    }

    /// Like [`Store::write_runs`], but writes only the first of `runs` that leave space for the other
    /// files, which may be none. The store then stays usable, so that it can commit and prune.
    pub fn write_runs_within_space(&self, runs: &[RunData<'_>]) -> io::Result<Vec<Extent>> {
        self.write_first_runs(runs, true)
    }

    fn write_first_runs(
        &self,
        runs: &[RunData<'_>],
        keeps_reserve: bool,
    ) -> io::Result<Vec<Extent>> {
        self.check_health()?;
        let mut padded_runs = Vec::with_capacity(runs.len());
        for &RunData { run, buffer, length } in runs {
            let has_valid_heights = (run.first_height..MAX_HEIGHT).contains(&run.last.height);
            if length > MAX_RUN_LENGTH || !has_valid_heights {
                let reason = format!("{run:?} with length {length} is out of range");
                return Err(build_input_error(reason));
            }
            let padded_length = length.next_multiple_of(ALIGNMENT);
            check_buffer(buffer, padded_length)?;
            padded_runs.push(RunData { run, buffer: &buffer[..padded_length], length });
        }
        let free_space = |bytes| self.shared.prune(u32::MAX, bytes);
        self.shared.segments.write(&padded_runs, keeps_reserve, free_space)
    }

    /// Puts a written run in the index, replacing any entries at its heights. `headers` and
    /// `lengths` have one element per block. Does no I/O; the next commit makes the run durable.
    pub fn publish_run(
        &self,
        extent: Extent,
        headers: &HeaderRecords,
        lengths: &[u32],
    ) -> io::Result<()> {
        self.publish_entries(RunEntries::new(extent, headers, lengths.iter().copied())?)
    }

    /// Like [`Store::publish_run`], in a time that does not depend on the number of blocks.
    pub fn publish_entries(&self, entries: RunEntries) -> io::Result<()> {
        self.check_health()?;
        let Extent { run, offset, .. } = entries.extent;
        if !self.shared.segments.owns(&entries.extent) {
            return Err(build_input_error(format!(
                "{run:?} was written before the store reopened"
            )));
        }
        self.shared.index.publish(entries);
        // Disk use grows with each new segment, also while there is no commit.
        let is_new_segment = offset == DATA_OFFSET;
        if is_new_segment || self.shared.index.get_pending_count() >= MAX_PENDING_ENTRIES {
            self.wake_maintenance();
        }
        Ok(())
    }

    /// Returns the location of the body of each of `headers`, which start at `first_height`;
    /// `None` if it is missing, pruned, or the entry is that of another block.
    pub fn locate_bodies(
        &self,
        first_height: u64,
        headers: &HeaderRecords,
    ) -> io::Result<Vec<Option<BodyLocation>>> {
        self.shared.locate_bodies(first_height, headers.iter().map(|record| record.hash))
    }

    /// Executes `plan` into the aligned `buffer`. Returns `false` if a segment is pruned, missing
    /// or truncated, or in a store that is open for writing, unreadable. The caller must verify
    /// each body against its header.
    pub fn read_bodies(&self, plan: &ReadPlan, buffer: &mut [u8]) -> io::Result<bool> {
        check_buffer(buffer, plan.get_buffer_length())?;
        for read in &plan.reads {
            let target = &mut buffer[read.buffer_range.clone()];
            match self.shared.segments.read(read.segment, read.offset as u64, target) {
                Ok(true) => {}
                Err(error) if self.shared.is_writable && is_media_error(&error) => {
                    return Ok(false);
                }
                result => return result,
            }
        }
        Ok(true)
    }

    /// If several directories have a file of one segment, uses the one in which most bodies pass
    /// `is_intact`, which gets the height, the header and the body. Reads nothing otherwise.
    /// Removes a file without an intact body if its directory was absent when that segment was created.
    pub fn select_intact_segments(
        &self,
        is_intact: impl Fn(u64, &[u8], &[u8]) -> bool,
    ) -> io::Result<()> {
        self.shared.segments.select_intact_copies(&self.shared.index, |height, body| {
            let records = self.read_main_headers(height, 1).ok().flatten();
            records.is_some_and(|records| is_intact(height, records.get(0).header, body))
        })
    }

    /// Records the `checksums` of verified bodies, which start at `first_height`. A failure does not
    /// poison the store.
    pub fn write_checksums(&self, first_height: u64, checksums: &[BodyChecksum]) -> io::Result<()> {
        self.shared.checksums.write(first_height, checksums)
    }

    /// Returns up to `max_count` checksums from `first_height` on. A body that matches its entry
    /// is one that was verified; any other must be verified against its header.
    pub fn read_checksums(
        &self,
        first_height: u64,
        max_count: usize,
    ) -> io::Result<Vec<BodyChecksum>> {
        self.shared.checksums.read(first_height, max_count)
    }

    /// Locates and reads one unverified body into a new allocation, outside any memory budget.
    pub fn read_body(&self, block: BlockId) -> io::Result<Option<Vec<u8>>> {
        let locations = self.shared.locate_bodies(block.height, [block.hash].into_iter())?;
        let plan = ReadPlan::new(locations.into_iter().flatten(), 0);
        let mut buffer = AlignedBuffer::new(plan.get_buffer_length());
        let is_complete = self.read_bodies(&plan, &mut buffer)?;
        let range = plan.get_body_ranges().first().filter(|_| is_complete);
        Ok(range.map(|range| buffer[range.clone()].to_vec()))
    }

    /// Makes every header appended and every run published so far durable, and also `state`. If a
    /// crash interrupts the call, `state` may survive without new bodies above its committed height.
    /// Writers continue meanwhile. `first_body_height` is raised above what may have been pruned.
    pub fn commit(&self, state: &CommitState) -> io::Result<()> {
        let commit_file = self.shared.commit_file.lock();
        let previous_height = self.shared.record.lock().state.committed.height;
        self.shared.commit(&commit_file, state.clone())?;
        self.shared.segments.retained_height.store(previous_height, Relaxed);
        self.maintenance.iter().for_each(|maintenance| maintenance.postpone_flush());
        drop(commit_file);
        self.wake_maintenance();
        Ok(())
    }

    /// Commits the last state again, which makes headers, saved spools and staged bodies durable. Call it
    /// before a clean shutdown.
    pub fn flush(&self) -> io::Result<()> {
        self.shared.flush(&self.shared.commit_file.lock())?;
        self.shared.save_spools()
    }

    /// Makes the committed block at `height` the last one, in one atomic step, and returns the new
    /// state. This is the only call that lowers the committed height. Bodies above `height` stay
    /// in the index, so that a block that is selected again is not downloaded again.
    pub fn rewind(&self, height: u64) -> Result<CommitState, StorageError> {
        self.rewind_with_checkpoints(height, &BTreeMap::new())
    }

    /// Like [`Store::rewind`]. If the stored headers do not link the block at `height` to the commit
    /// record, they may instead link it to one of `checkpoints`, which are those of the node's anchor.
    pub fn rewind_with_checkpoints(
        &self,
        height: u64,
        checkpoints: &BTreeMap<u64, BlockHash>,
    ) -> Result<CommitState, StorageError> {
        self.check_health()?;
        let commit_file = self.shared.commit_file.lock();
        let mut record = self.shared.get_record();
        let committed_height = record.state.committed.height;
        if height > committed_height {
            let reason =
                format!("height {height} is above the committed height {committed_height}");
            return Err(build_input_error(reason).into());
        }
        self.check_rewind_target(height, checkpoints)?;
        let block =
            BlockId { height, hash: self.read_headers(LogId::MAIN, height, 1)?.get(0).hash };
        // The removed headers may be the only proof of the heaviest chain.
        if height + 1 < record.header_count {
            self.record_rewound_chain(&mut record, height, checkpoints);
        }
        let state = &mut record.state;
        let is_pruned = height + 1 < state.first_body_height;
        // The new record would turn the entries of pruned bodies into those of staged ones.
        let backfill = state.backfill.clone().unwrap_or_default();
        self.shared.index.erase_entries(height + 1..backfill.start)?;
        self.shared.index.erase_entries(backfill.end.max(height + 1)..state.first_body_height)?;
        (state.committed, state.released, state.limit) = (block, block, block);
        state.first_body_height = state.first_body_height.min(height + 1);
        if let Some(heights) = state.backfill.take_if(|heights| heights.end > height) {
            state.first_body_height = state.first_body_height.min(heights.start);
        }
        // A wrong mark may be why the removed blocks were committed. An invalid block is rejected again.
        state.invalid_blocks.retain(|block| block.height <= height);
        // Evidence against the removed blocks stays, so that they are not committed again.
        state.signatures.retain(|signature| {
            let records = self.read_headers(
                LogId::MAIN,
                signature.block.height.min(record.header_count - 1),
                1,
            );
            signature.block.height <= height
                || !records.is_ok_and(|it| it.get(0).hash == signature.block.hash)
        });
        record.header_count = height + 1;
        self.shared.write_record(&commit_file, record)?;
        self.shared.hide_main_headers(height + 1);
        self.shared.headers.trim_main()?;
        if is_pruned {
            self.shared.index.truncate(height + 1)?;
        }
        Ok(self.get_commit_state())
    }

    /// Fails unless [`Store::rewind_with_checkpoints`] can prove the committed block at `height`.
    pub fn check_rewind_target(
        &self,
        height: u64,
        checkpoints: &BTreeMap<u64, BlockHash>,
    ) -> Result<(), StorageError> {
        // Every branch has genesis, so that rewind works whatever is corrupt.
        if height > 0
            && let Err(error) = self.check_ancestry(height)
        {
            let checkpoint = match error {
                // The links from a higher checkpoint would end at the same record.
                StorageError::Corrupt { index, .. } => {
                    checkpoints.range(height..index.max(height)).next()
                }
                StorageError::Io(_) => None,
            };
            let checkpoint =
                checkpoint.map(|(&height, &hash)| BlockId { height, hash }).ok_or(error)?;
            while !self.shared.check_links(height..=height, checkpoint)? {}
        }
        Ok(())
    }

    /// Adds the main log to the chain records of `record`, before a rewind to `height`.
    fn record_rewound_chain(
        &self,
        record: &mut CommitRecord,
        height: u64,
        checkpoints: &BTreeMap<u64, BlockHash>,
    ) {
        if record.header_hashes.is_empty() {
            self.shared.describe_last_header(record);
        }
        let (count, state) = (record.header_count, &record.state);
        let find_shared_height =
            |it: &ChainRecord| self.compare_record(it).map_or(0, |it| it.shared_height);
        let mut heights = ChainRecord::list_sample_heights(height..=count - 1);
        heights.extend(
            (height..count).step_by((count - height).div_ceil(REWIND_SAMPLE_COUNT) as usize),
        );
        heights.extend(checkpoints.range(height..count).next_back().map(|it| it.0));
        heights.extend(
            state
                .chain_records
                .iter()
                .map(find_shared_height)
                .flat_map(|it| [it, it + 1])
                .filter(|it| *it > height),
        );
        // The quorum may sign no higher block without this node.
        heights.extend(
            state.signer_conflict.iter().flat_map(|it| [it.signed.height, it.other.height]),
        );
        let mut rewound = record.describe_main_log();
        for descendant in rewound.tip.into_iter().chain([state.committed]) {
            rewound
                .add_samples(ChainRecord::read_linked_samples(self, descendant, &heights), height);
        }
        record.add_cut_log(rewound, height, find_shared_height);
    }

    fn compare_record(&self, record: &ChainRecord) -> Result<ForkBounds, StorageError> {
        let tip_height = self.get_header_count() - 1;
        let mut fork = record.compare_with_log(tip_height, |block| {
            Ok(self.read_headers(LogId::MAIN, block.height, 1)?.get(0).hash == block.hash)
        })?;
        // A snapshot hides the uncommitted headers, which may be all that a record has samples of.
        if fork.shared_height < tip_height
            && fork.differing_height.is_none()
            && tip_height == self.get_commit_state().committed.height
            && let Some(sample) = record.samples.iter().find(|it| it.height > tip_height)
            && self.is_descendant(*sample)?
        {
            fork.shared_height = sample.height;
        }
        Ok(fork)
    }

    /// Compares each durable chain record with the main log. The heaviest chain is first.
    pub fn list_recorded_chains(&self) -> Result<Vec<ChainSummary>, StorageError> {
        let mut records = self.get_commit_state().chain_records;
        records.sort_by_key(|record| std::cmp::Reverse(record.work));
        records.iter().map(|record| Ok(record.to_summary(self.compare_record(record)?))).collect()
    }

    /// Lists those that outweigh the durable main log, and count whatever a signer's sources are.
    pub fn list_disputing_chains(&self) -> Result<Vec<ChainSummary>, StorageError> {
        let (mut chains, work) =
            (self.list_recorded_chains()?, self.shared.record.lock().header_work);
        chains.retain(|it| {
            it.work > work && matches!(it.origin, ChainOrigin::AnyPeer | ChainOrigin::ForkedSources)
        });
        Ok(chains)
    }

    /// Sets the space that the segments of a pruned store may take beyond its retained bodies. The
    /// caller must keep the staged bodies and those of the last commit within it. Initially unlimited.
    pub fn set_staging_quota(&self, bytes: u64) {
        self.shared.staging_quota.store(bytes, Relaxed);
    }

    /// Frees the space of the bodies below the durable record's lowest, of deleted spools, and in an
    /// archive of replaced bodies. Moves segments off a nearly full disk of the data directory. Needed only without [`Options::background_maintenance`].
    pub fn prune(&self) -> io::Result<()> {
        self.shared.prune(u32::MAX, 0)?;
        while self.shared.move_segment() {}
        self.shared.reclaim_pages()
    }

    fn wake_maintenance(&self) {
        if let Some(maintenance) = &self.maintenance {
            maintenance.wake();
        }
    }
}

impl Storage for Store {
    fn append_headers(&mut self, log: LogId, records: &HeaderRecords) -> Result<(), StorageError> {
        let Shared { headers, links, .. } = &*self.shared;
        let first_height = headers.main.get_count();
        if headers.append(log, records)? {
            self.maintenance.iter().for_each(|maintenance| maintenance.wake_header_writer());
        }
        if log == LogId::MAIN {
            links.index_records(&headers.ancestors, first_height, records);
        }
        Ok(())
    }

    fn read_headers(
        &self,
        log: LogId,
        first_index: u64,
        count: usize,
    ) -> Result<HeaderRecords, StorageError> {
        if log != LogId::MAIN || count == 0 {
            return self.shared.headers.read(log, first_index, count);
        }
        let records = self.read_main_headers(first_index, count)?;
        Ok(records.ok_or_else(|| build_range_error(log, first_index, count))?)
    }

    fn check_links(
        &self,
        heights: RangeInclusive<u64>,
        descendant: BlockId,
    ) -> Result<bool, StorageError> {
        self.shared.check_links(heights, descendant)
    }

    fn repair_headers(
        &mut self,
        log: LogId,
        first_index: u64,
        records: &HeaderRecords,
    ) -> Result<(), StorageError> {
        let main_count = if log == LogId::MAIN { records.len() as u64 } else { 0 };
        let heights = first_index..first_index.saturating_add(main_count);
        self.shared.links.has_repair.fetch_or(main_count > 0, Relaxed);
        let repair = || self.shared.headers.repair(log, first_index, records);
        Ok(self.shared.links.run_mutation(heights, repair)?)
    }

    fn truncate_main_log(
        &mut self,
        count: u64,
        chain_records: Vec<ChainRecord>,
        records_epoch: u64,
    ) -> Result<(), StorageError> {
        self.check_health()?;
        Ok(self.shared.truncate_main(count, chain_records, records_epoch)?)
    }

    fn truncate_headers(&mut self, log: LogId, count: u64) -> Result<(), StorageError> {
        self.check_health()?;
        if log == LogId::MAIN {
            let CommitState { chain_records, records_epoch, .. } = self.get_commit_state();
            return self.truncate_main_log(count, chain_records, records_epoch);
        }
        self.shared.headers.truncate_spool(log, count)?;
        self.wake_maintenance();
        Ok(())
    }

    fn release_headers(&mut self, log: LogId, count: u64) {
        self.shared.headers.release_spool_records(log, count);
    }

    fn save_spools(&mut self, spools: Vec<SavedSpool>) {
        self.shared.headers.spools.lock().request_save(spools);
    }

    fn list_saved_spools(&self) -> Vec<SavedSpool> {
        self.shared.headers.spools.lock().list_requested()
    }

    fn find_bodies(
        &self,
        first_height: u64,
        records: &HeaderRecords,
    ) -> Result<Vec<Option<u32>>, StorageError> {
        let mut locations = self.locate_bodies(first_height, records)?;
        self.shared.segments.remove_lost_locations(&mut locations)?;
        Ok(locations.into_iter().map(|location| Some(location?.length)).collect())
    }
}

/// The state that clones of a [`Store`] and its background thread share.
#[derive(Debug)]
pub(crate) struct Shared {
    pub(crate) headers: Headers,
    pub(crate) index: BodyIndex,
    pub(crate) checksums: BodyChecksums,
    pub(crate) segments: Segments,
    pub(crate) pruner: Mutex<Pruner>,
    pub(crate) staging_quota: AtomicU64,
    pub(crate) poison: Poison,
    pub(crate) root: Directory,
    /// Locked for the whole of a commit or a truncation of the main log, and to wait for either.
    pub(crate) commit_file: Mutex<Handle>,
    /// No segment below this number exists after a power loss.
    pub(crate) synced_first_segment: AtomicU32,
    /// The last durable record. Never locked during I/O.
    pub(crate) record: Mutex<CommitRecord>,
    pub(crate) links: HeaderLinks,
    /// The length of the durable main log at the time of opening, which a snapshot hides.
    pub(crate) opened_header_count: u64,
    pub(crate) is_writable: bool,
    pub(crate) directory: Arc<LockedDirectory>,
}

impl Shared {
    pub(crate) fn get_record(&self) -> CommitRecord {
        self.record.lock().clone()
    }

    fn locate_bodies(
        &self,
        first_height: u64,
        hashes: impl ExactSizeIterator<Item = BlockHash>,
    ) -> io::Result<Vec<Option<BodyLocation>>> {
        let mut locations = self.index.locate(first_height, hashes)?;
        let record = self.record.lock();
        for (height, location) in (first_height..record.state.first_body_height).zip(&mut locations)
        {
            location.take_if(|_| !record.state.holds_body(height));
        }
        Ok(locations)
    }

    pub(crate) fn save_spools(&self) -> io::Result<()> {
        let durable_count = self.record.lock().header_count;
        self.headers.save_spools(durable_count)
    }

    /// Hides the records of the main log from `count` up.
    pub(crate) fn hide_main_headers(&self, count: u64) {
        self.links.run_mutation(count..MAX_HEIGHT, || self.headers.main.truncate(count));
    }

    /// Lowers the durable header count before any record is overwritten, so that a crash cannot
    /// leave a mix of two branches.
    fn truncate_main(
        &self,
        count: u64,
        chain_records: Vec<ChainRecord>,
        records_epoch: u64,
    ) -> io::Result<()> {
        if count >= self.headers.main.get_count() {
            return Ok(());
        }
        let commit_file = self.commit_file.lock();
        let mut record = self.get_record();
        let committed = record.state.committed;
        if count <= committed.height {
            let height = committed.height;
            let message =
                format!("truncation to {count} headers removes committed height {height}");
            return Err(build_input_error(message));
        }
        let has_new_records = records_epoch > record.state.records_epoch;
        if has_new_records {
            (record.state.chain_records, record.state.records_epoch) =
                (chain_records, records_epoch);
        }
        // The record may be intact, and part of the only proof of the best chain.
        let unreadable_height = self.headers.main.find_unreadable_index(count..MAX_HEIGHT);
        if let Some(height) = unreadable_height {
            let (mut current, header_count) = (record.clone(), self.headers.main.get_count());
            if (header_count != record.header_count || record.header_hashes.is_empty())
                && self.headers.read_main_work(header_count).is_some()
            {
                current.header_count = header_count;
                self.describe_last_header(&mut current);
            }
            // A record of release 0.3.0 has no work.
            if current.header_work.is_zero() {
                return Err(io::Error::other(format!(
                    "the uncommitted header at height {height} is unreadable; check the disk and \
                     try again, or if it stays unreadable, remove it with `chainsync rewind`"
                )));
            }
            record.add_cut_log(current.describe_main_log(), count - 1, |_| 0);
        }
        self.hide_main_headers(count);
        if count < record.header_count || unreadable_height.is_some() || has_new_records {
            let tip = match self.headers.main.read(count - 1, 1) {
                Ok(Some(records)) => BlockId { height: count - 1, hash: records.get(0).hash },
                _ => committed,
            };
            for block in [&mut record.state.released, &mut record.state.limit] {
                *block = if block.height < count { *block } else { tip };
            }
            // A record has ended if its tip is among the kept headers, so those become durable too.
            record.header_count = count;
            self.segments.run_commit(|| {
                self.headers.sync_main()?;
                self.write_record(&commit_file, record)
            })?;
        }
        if let Some(height) = unreadable_height {
            // The caller learns of the required work from recovery, and must not overwrite it.
            let error =
                io::Error::other(format!("removed the unreadable header at height {height}"));
            self.poison.set(&error);
            return Err(error);
        }
        self.headers.trim_main()
    }

    /// See [`Limits`] for `unused_segment_count`, and [`Pruner::prune`] for `required_bytes`.
    pub(crate) fn prune(&self, unused_segment_count: u32, required_bytes: u64) -> io::Result<()> {
        self.headers.close_deleted_spools();
        let limits =
            Limits { staging_quota: self.staging_quota.load(Relaxed), unused_segment_count };
        self.run_pass(|pruner, pass, numbers| {
            pruner.prune(pass, numbers.end, limits, required_bytes)
        })
    }

    /// Frees the unused pages of an archive. Reads the whole index.
    pub(crate) fn reclaim_pages(&self) -> io::Result<()> {
        self.run_pass(|pruner, pass, numbers| pruner.reclaimer.reclaim_pages(pass, numbers))
    }

    /// See [`Segments::move_segment`]. Only a failed mutation matters, which poisons the store by itself.
    pub(crate) fn move_segment(&self) -> bool {
        let result = self.run_pass(|_, pass, numbers| pass.segments.move_segment(numbers));
        result.unwrap_or_else(|error| {
            tracing::debug!(%error, "cannot move a segment to another disk");
            false
        })
    }

    fn run_pass<T>(
        &self,
        run: impl FnOnce(&mut Pruner, &Pass<'_>, Range<u32>) -> io::Result<T>,
    ) -> io::Result<T> {
        self.poison.check()?;
        let mut pruner = self.pruner.lock();
        let retained_height = self.segments.retained_height.load(Relaxed);
        let CommitRecord { state, segments: numbers, .. } = &self.get_record();
        let wait_for_commit = &|| {
            drop(self.commit_file.lock());
            self.poison.check()
        };
        let pass = Pass {
            segments: &self.segments,
            index: &self.index,
            state,
            retained_height,
            wait_for_commit,
        };
        let end_number = numbers.end.saturating_sub(1).min(self.segments.get_lowest_tail_number());
        run(&mut pruner, &pass, numbers.start..end_number)
    }
}

impl Drop for Shared {
    fn drop(&mut self) {
        if let Err(error) = self.segments.close_tails() {
            tracing::debug!(%error, "last segment stays unsealed");
        }
    }
}
