//! Stages the blocks of a full node's files: first their headers, then their bodies in parallel.

use std::ops::Range;

use chainsync_core::{
    Anchor, BlockId, Chain, ChainRecord, CommitState, HeaderRecord, HeaderRecords, LogId, Storage,
    wire,
};
use chainsync_store::{Access, Store};
use parking_lot::Mutex;
use rayon::prelude::*;

use super::anchored_store::{has_header, open_anchored_store};
use super::block_files::{BlockFiles, FileBlock};
use super::context::Context;
use super::file_branch::{Selection, compute_rank, find_copies, select_branch};
use super::import::Batch;
use super::{Damage, OfflineError};

/// Blocks whose bodies are written in any order, and then made durable together.
const WINDOW_COUNT: usize = wire::MAX_RUN_COUNT as usize;

/// The progress or the result of a [`FileImport`].
#[derive(Clone, Debug, Default)]
#[non_exhaustive]
pub struct ImportReport {
    /// Records in the files that have been scanned, including stale blocks and duplicates.
    pub found_count: u64,
    /// The height of the store's last header, once the scan has ended.
    pub header_height: u64,
    /// The height up to which the bodies have been processed.
    pub body_height: u64,
    /// Bodies that were verified and written.
    pub body_count: u64,
    /// Their total length.
    pub body_bytes: u64,
    /// Blocks that were left out because a header or body failed verification.
    pub invalid_count: u64,
    /// The lowest of those.
    pub first_invalid: Option<Damage>,
    /// Blocks that are no older than the last header, and were left out because they are ahead of
    /// the clock or the files lack an ancestor. They may be the heaviest branch.
    pub unlinked_count: u64,
    /// The lowest block whose body the node needs, and neither the store nor the files have.
    pub first_missing_height: Option<u64>,
    /// Where the heaviest recorded chain leaves the stored one, if it outweighs that.
    pub rival_fork_height: Option<u64>,
}

/// Gives a stopped node the best chain in [`BlockFiles`], and the bodies that it lacks above its
/// committed height or in its backfill. Like [`super::import_blocks`], it confirms those blocks and commits nothing. After
/// an interruption, another import skips what is stored.
#[derive(Debug)]
pub struct FileImport<'a> {
    chain: &'a dyn Chain,
    anchor: &'a Anchor,
    files: BlockFiles,
    store: Store,
    report: Mutex<ImportReport>,
}

impl<'a> FileImport<'a> {
    /// Opens or creates the store at `paths`, and locks it.
    pub fn open<'p>(
        chain: &'a dyn Chain,
        anchor: &'a Anchor,
        paths: impl Into<super::StorePaths<'p>>,
        files: BlockFiles,
    ) -> Result<Self, OfflineError> {
        let (store, _) = open_anchored_store(chain, anchor, paths, Access::ReadWrite)?;
        Ok(Self { chain, anchor, files, store, report: Mutex::default() })
    }

    /// Returns the progress. Other threads may call it during [`FileImport::run`].
    pub fn get_report(&self) -> ImportReport {
        self.report.lock().clone()
    }

    /// Imports the blocks. Their bodies take at most half of `memory_budget`, besides about 300 bytes
    /// for each block in the files.
    pub fn run(&self, memory_budget: usize) -> Result<ImportReport, OfflineError> {
        // A thread waits for the disk part of the time, and holds two runs while its buffer grows.
        let thread_bytes = 2 * self.chain.max_body_length().max(wire::MAX_RUN_BYTES);
        let max_thread_count = 2 * std::thread::available_parallelism()?.get();
        let thread_count = (memory_budget / 2 / thread_bytes).clamp(1, max_thread_count);
        let pool = rayon::ThreadPoolBuilder::new().num_threads(thread_count).build();
        pool.map_err(std::io::Error::other)?.install(|| {
            let blocks = self.scan_files()?;
            self.append_headers(&blocks)?;
            self.import_backfill(&blocks)?;
            self.import_bodies(&blocks)?;
            self.confirm_blocks(&blocks)?;
            self.store.flush()?;
            let rivals = super::anchored_store::list_allowed_rivals(&self.store, self.anchor)?;
            self.report.lock().rival_fork_height = rivals.first().map(|it| it.fork.shared_height);
            Ok(self.get_report())
        })
    }

    /// Returns all records, sorted by hash.
    fn scan_files(&self) -> Result<Vec<FileBlock>, OfflineError> {
        let scan_file = |index| {
            let blocks = self.files.scan_file(self.chain, index);
            blocks.inspect(|blocks| self.report.lock().found_count += blocks.len() as u64)
        };
        let lists: Result<Vec<_>, _> =
            (0..self.files.file_count()).into_par_iter().map(scan_file).collect();
        let mut blocks = Vec::from_iter(lists?.into_iter().flatten());
        if blocks.is_empty() {
            return Err(OfflineError::NoFileBlocks);
        }
        blocks.par_sort_unstable_by_key(|block| block.hash.0);
        Ok(blocks)
    }

    /// Stores the best branch, as far as its headers are valid.
    fn append_headers(&self, blocks: &[FileBlock]) -> Result<(), OfflineError> {
        let (chain, anchor) = (self.chain, self.anchor);
        let Selection { stored, fork, branch, unusable } =
            select_branch(chain, anchor, &self.store, blocks)?;
        let records = self.verify_headers(fork, &branch)?;
        let new_height = fork.height + records.len() as u64;
        let new_rank =
            records.iter().last().map(|it| compute_rank(anchor, new_height, it.total_work));
        let new_rank = new_rank.filter(|rank| *rank > stored.0);
        let (height, (_, work)) =
            new_rank.map_or((stored.1.height, stored.0), |it| (new_height, it));
        // A node offers and serves its main log, so that must never have an unanchored chain.
        if !anchor.is_satisfied_by(height, work) {
            return Err(OfflineError::UnanchoredFiles { height });
        } else if new_rank.is_some() {
            self.remove_headers_above(fork, stored.1)?;
            self.store.clone().append_headers(LogId::MAIN, &records)?;
        }
        let get_time = |header: &[u8]| chain.parse_header(header).timestamp;
        let tip_time = get_time(self.store.read_headers(LogId::MAIN, height, 1)?.get(0).header);
        let mut report = self.report.lock();
        report.header_height = height;
        report.unlinked_count =
            unusable.iter().filter(|it| get_time(&it.header) >= tip_time).count() as u64;
        Ok(())
    }

    /// Returns the records of `branch`, which starts above the stored `fork`, below any invalid one.
    fn verify_headers(
        &self,
        fork: BlockId,
        branch: &[&FileBlock],
    ) -> Result<HeaderRecords, OfflineError> {
        let (chain, end_height) = (self.chain, fork.height + 1);
        let count = end_height.min(chain.context_depth().max(1) as u64);
        let ancestors = self.store.read_headers(LogId::MAIN, end_height - count, count as usize)?;
        let mut context = Context::default();
        for (record, height) in ancestors.iter().zip(end_height - count..) {
            let result = context.append_header(chain, height, record);
            result.map_err(|cause| OfflineError::InvalidBlock { height, cause })?;
        }
        let mut total_work = ancestors.get(ancestors.len() - 1).total_work;
        let mut records = HeaderRecords::with_capacity(chain.header_length(), branch.len());
        for (FileBlock { hash, header, .. }, height) in branch.iter().zip(end_height..) {
            total_work += chain.compute_work(chain.parse_header(header).difficulty);
            let record = HeaderRecord { hash: *hash, total_work, header };
            if let Err(cause) = context.append_header(chain, height, record) {
                self.record_invalid_block(height, cause);
                break;
            }
            records.push(record);
        }
        Ok(records)
    }

    /// Fails if the node relies on one of those headers. `valid_tip` is the last one that the
    /// checkpoints allow.
    fn remove_headers_above(&self, fork: BlockId, valid_tip: BlockId) -> Result<(), OfflineError> {
        let (store, state) = (&self.store, self.store.get_commit_state());
        if fork.height + 1 == store.get_header_count() {
            return Ok(());
        }
        let signed = state.signatures.iter().map(|it| it.block);
        let mut final_height = state.committed.height;
        for block in signed.chain([state.released, state.limit]) {
            if block.height > final_height && has_header(store, block)? {
                final_height = block.height;
            }
        }
        if fork.height < final_height {
            return Err(OfflineError::ForkedFiles { fork_height: fork.height, final_height });
        }
        // The new branch may fail execution, so the node must remember this one, as after a reorg.
        let mut chain_records = state.chain_records;
        if valid_tip.height + 1 == store.get_header_count() {
            let work = store.read_headers(LogId::MAIN, valid_tip.height, 1)?.get(0).total_work;
            let heights = ChainRecord::list_sample_heights(fork.height..=valid_tip.height);
            let samples = ChainRecord::read_linked_samples(store, valid_tip, &heights);
            let replaced = ChainRecord::new(work, Some(valid_tip), samples);
            for record in &mut chain_records {
                let bounds =
                    record.compare_with_log(valid_tip.height, |it| has_header(store, it))?;
                record.inherit_samples(&replaced, fork.height..=bounds.shared_height);
            }
            chain_records.insert(chain_records.partition_point(|it| it.work >= work), replaced);
        }
        Ok(store.clone().truncate_main_log(
            fork.height + 1,
            chain_records,
            state.records_epoch + 1,
        )?)
    }

    /// The operator is the source of the stored blocks that the files have, so those wait for no peer.
    fn confirm_blocks(&self, blocks: &[FileBlock]) -> Result<(), OfflineError> {
        let (store, state) = (&self.store, self.store.get_commit_state());
        let confirmed = Some(state.confirmed.height)
            .filter(|_| matches!(has_header(store, state.confirmed), Ok(true)));
        let min_height = state.committed.height.max(confirmed.unwrap_or(0));
        for height in (min_height + 1..store.get_header_count()).rev() {
            let hash = store.read_headers(LogId::MAIN, height, 1)?.get(0).hash;
            if !find_copies(blocks, &hash).is_empty() {
                return Ok(
                    store.commit(&CommitState { confirmed: BlockId { height, hash }, ..state })?
                );
            }
        }
        Ok(())
    }

    /// Continues the backfill, such as that of the blocks that a sidecar has skipped. The store shows
    /// those bodies only as far as the commit record has them without a gap.
    fn import_backfill(&self, blocks: &[FileBlock]) -> Result<(), OfflineError> {
        let mut state = self.store.get_commit_state();
        while let Some(Range { start, end: first_height }) = state.backfill {
            let max_end = state.first_body_height.min(self.store.get_header_count());
            let heights = first_height..max_end.min(first_height + WINDOW_COUNT as u64);
            if heights.is_empty() {
                break;
            }
            while !self.store.check_committed_links(heights.start..=heights.end - 1)? {}
            let mut records =
                self.store.read_headers(LogId::MAIN, first_height, heights.clone().count())?;
            let is_found =
                |record: &HeaderRecord<'_>| !find_copies(blocks, &record.hash).is_empty();
            let found_count = records.iter().take_while(is_found).count();
            records.truncate(found_count);
            self.import_window(blocks, first_height, &records)?;
            let invalid_height = self.get_report().first_invalid.map(|it| it.height);
            let end = invalid_height
                .unwrap_or(u64::MAX)
                .clamp(first_height, first_height + found_count as u64);
            state.backfill = Some(start..end).filter(|_| end < state.first_body_height);
            if state.backfill.is_none() {
                state.first_body_height = start;
            }
            self.store.commit(&state)?;
            if end < heights.end {
                self.report.lock().first_missing_height = Some(end);
                break;
            }
        }
        Ok(())
    }

    fn import_bodies(&self, blocks: &[FileBlock]) -> Result<(), OfflineError> {
        let heights =
            self.store.get_commit_state().get_resume_height() + 1..self.store.get_header_count();
        for first_height in heights.clone().step_by(WINDOW_COUNT) {
            let count = WINDOW_COUNT.min((heights.end - first_height) as usize);
            let records = self.store.read_headers(LogId::MAIN, first_height, count)?;
            self.import_window(blocks, first_height, &records)?;
        }
        Ok(())
    }

    /// Makes the bodies of `records` durable, as far as the files have them.
    fn import_window(
        &self,
        blocks: &[FileBlock],
        first_height: u64,
        records: &HeaderRecords,
    ) -> Result<(), OfflineError> {
        let locations = self.store.locate_bodies(first_height, records)?;
        let (mut tasks, mut task_bytes) = (vec![Vec::new()], 0);
        for ((record, location), height) in records.iter().zip(locations).zip(first_height..) {
            let copies = find_copies(blocks, &record.hash);
            if copies.is_empty() && location.is_none() {
                self.report.lock().first_missing_height.get_or_insert(height);
            }
            let Some(copy) = copies.first().filter(|_| location.is_none()) else { continue };
            task_bytes += copy.length as usize;
            if task_bytes > wire::MAX_RUN_BYTES {
                task_bytes = copy.length as usize;
                tasks.push(Vec::new());
            }
            tasks.last_mut().expect("it starts with a task").push((height, record, copies));
        }
        // The threads take the tasks in order, so that the segments are nearly sorted.
        let write_task = |batch: &mut Batch, task: &Vec<_>| self.write_bodies(batch, task);
        tasks.iter().par_bridge().try_for_each_init(|| Batch::new(self.chain), write_task)?;
        if task_bytes > 0 {
            self.store.flush()?;
        }
        self.report.lock().body_height = first_height + records.len() as u64 - 1;
        Ok(())
    }

    /// Writes the first valid copy of each block.
    fn write_bodies(
        &self,
        batch: &mut Batch,
        blocks: &[(u64, HeaderRecord<'_>, &[FileBlock])],
    ) -> Result<(), OfflineError> {
        for &(height, record, copies) in blocks {
            let mut result = Err(String::new());
            for copy in copies {
                if !batch.accepts_block(height, copy.length as usize) {
                    batch.write_bodies(&self.store)?;
                }
                let body = batch.reserve_body(copy.length as usize);
                self.files.read_body(copy, body)?;
                result = self.verify_body(height, record.header, body).map(|()| body.len());
                if result.is_ok() {
                    break;
                }
            }
            match result {
                Ok(length) => {
                    batch.push_block(height, record, length);
                    let mut report = self.report.lock();
                    report.body_count += 1;
                    report.body_bytes += length as u64;
                }
                Err(cause) => self.record_invalid_block(height, cause),
            }
        }
        batch.write_bodies(&self.store)
    }

    fn verify_body(&self, height: u64, header: &[u8], body: &[u8]) -> Result<(), String> {
        self.chain.verify_body(height, header, body).map_err(|error| error.0)?;
        let feature = self.chain.find_unsupported_feature(body);
        feature.map_or(Ok(()), |feature| Err(format!("it has {feature}, which is not supported")))
    }

    fn record_invalid_block(&self, height: u64, cause: String) {
        let mut report = self.report.lock();
        report.invalid_count += 1;
        if report.first_invalid.as_ref().is_none_or(|first| height < first.height) {
            report.first_invalid = Some(Damage { height, cause });
        }
    }
}
