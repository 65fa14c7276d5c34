//! Stages the blocks of a full node's files: first their headers, then their bodies in parallel.

use std::collections::HashMap;
use std::time::UNIX_EPOCH;

use chainsync_core::{
    Anchor, BlockHash, BlockId, Chain, HeaderRecord, HeaderRecords, LogId, Storage, Work, wire,
};
use chainsync_store::{Access, Store};
use parking_lot::Mutex;
use rayon::prelude::*;

use super::block_files::{BlockFiles, FileBlock};
use super::context::Context;
use super::import::Batch;
use super::{Damage, OfflineError, open_store};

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
}

/// Extends the chain of a stopped node with the blocks in [`BlockFiles`], and adds the bodies that it
/// lacks above its committed height. Like [`super::import_blocks`], it commits nothing. After an
/// interruption, another import skips what is stored.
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
        let (store, _) = open_store(chain, paths, Access::ReadWrite)?;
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
            self.import_bodies(&blocks)?;
            self.store.flush()?;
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

    /// Appends the best branch above the store's last header, as far as its headers are valid.
    fn append_headers(&self, blocks: &[FileBlock]) -> Result<(), OfflineError> {
        let (chain, end_height) = (self.chain, self.store.get_header_count());
        let count = end_height.min(chain.context_depth().max(1) as u64);
        let ancestors = self.store.read_headers(LogId::MAIN, end_height - count, count as usize)?;
        let mut context = Context::default();
        for (record, height) in ancestors.iter().zip(end_height - count..) {
            let result = context.append_header(chain, height, record);
            result.map_err(|cause| OfflineError::InvalidBlock { height, cause })?;
        }
        let HeaderRecord { hash, mut total_work, .. } = ancestors.get(ancestors.len() - 1);
        let branch = self.select_branch(blocks, BlockId { height: end_height - 1, hash });
        let mut records = HeaderRecords::with_capacity(chain.header_length(), branch.len());
        for (FileBlock { hash, header, .. }, height) in branch.into_iter().zip(end_height..) {
            total_work += chain.compute_work(chain.parse_header(header).difficulty);
            let record = HeaderRecord { hash: *hash, total_work, header };
            if let Err(cause) = context.append_header(chain, height, record) {
                self.record_invalid_block(height, cause);
                break;
            }
            records.push(record);
        }
        // A node offers and serves its main log, so that must never have an unanchored chain.
        let height = end_height - 1 + records.len() as u64;
        if !self.anchor.is_satisfied_by(height, total_work) {
            return Err(OfflineError::UnanchoredFiles { height });
        } else if !records.is_empty() {
            self.store.clone().append_headers(LogId::MAIN, &records)?;
        }
        self.report.lock().header_height = self.store.get_header_count() - 1;
        Ok(())
    }

    /// Returns the descendants of `root` that pass the most checkpoints, and among those have the most
    /// work. None contradicts a checkpoint, has failed execution or is ahead of the clock.
    fn select_branch<'b>(&self, blocks: &'b [FileBlock], root: BlockId) -> Vec<&'b FileBlock> {
        let get_fields = |block: &FileBlock| self.chain.parse_header(&block.header);
        let max_time = UNIX_EPOCH.elapsed().unwrap_or_default() + self.chain.max_future_drift();
        let mut children = HashMap::<BlockHash, Vec<_>>::new();
        for block in blocks.chunk_by(|left, right| left.hash == right.hash).map(|it| &it[0]) {
            if get_fields(block).timestamp <= max_time.as_secs() {
                children.entry(get_fields(block).parent).or_default().push(block);
            }
        }
        let invalid_blocks = self.store.get_commit_state().invalid_blocks;
        let mut best = ((0, Work::default()), root);
        let mut pending = vec![best];
        while let Some(((checkpoint_count, work), parent)) = pending.pop() {
            for block in children.remove(&parent.hash).unwrap_or_default() {
                let id = BlockId { height: parent.height + 1, hash: block.hash };
                let checkpoint = self.anchor.checkpoints.get(&id.height);
                if checkpoint.is_none_or(|hash| *hash == id.hash) && !invalid_blocks.contains(&id) {
                    let work = work + self.chain.compute_work(get_fields(block).difficulty);
                    let rank = (checkpoint_count + usize::from(checkpoint.is_some()), work);
                    best = std::cmp::max_by_key((rank, id), best, |(rank, _)| *rank);
                    pending.push((rank, id));
                }
            }
        }
        let find_parent =
            |block: &&FileBlock| find_copies(blocks, &get_fields(block).parent).first();
        let ancestors =
            std::iter::successors(find_copies(blocks, &best.1.hash).first(), find_parent);
        let mut branch = Vec::from_iter(ancestors.take((best.1.height - root.height) as usize));
        branch.reverse();
        branch
    }

    fn import_bodies(&self, blocks: &[FileBlock]) -> Result<(), OfflineError> {
        let heights =
            self.store.get_commit_state().committed.height + 1..self.store.get_header_count();
        for first_height in heights.clone().step_by(WINDOW_COUNT) {
            let count = WINDOW_COUNT.min((heights.end - first_height) as usize);
            let records = self.store.read_headers(LogId::MAIN, first_height, count)?;
            let locations = self.store.locate_bodies(first_height, &records)?;
            let (mut tasks, mut task_bytes) = (vec![Vec::new()], 0);
            for ((record, location), height) in records.iter().zip(locations).zip(first_height..) {
                let copies = find_copies(blocks, &record.hash);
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
            self.report.lock().body_height = first_height + count as u64 - 1;
        }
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

/// Returns the records of one block among the sorted `blocks`.
fn find_copies<'a>(blocks: &'a [FileBlock], hash: &BlockHash) -> &'a [FileBlock] {
    let blocks = &blocks[blocks.partition_point(|block| block.hash.0 < hash.0)..];
    &blocks[..blocks.partition_point(|block| block.hash == *hash)]
}
