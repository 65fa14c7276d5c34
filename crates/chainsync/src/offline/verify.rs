//! Re-checks a stopped node's store.
//!
//! One thread reads the header log in order and applies the rules that depend on ancestors.
//! Workers take the rest from a short queue: hashing and proof of work, and reading and verifying
//! bodies. Memory is one read buffer per worker, whatever the length of the chain.

use std::collections::BTreeSet;
use std::io;
use std::sync::Arc;

use chainsync_core::{
    Anchor, Chain, CommitState, HeaderRecord, HeaderRecords, LogId, Storage, StorageError, Work,
};
use chainsync_store::{Access, AlignedBuffer, BodyLocation, ReadPlan, Store};
use crossbeam_channel::{Receiver, Sender};
use parking_lot::Mutex;
use rayon::prelude::*;

use super::context::{Context, check_work};
use super::{OfflineError, open_store};
use crate::corruption::save_found_damage;
use crate::system::count_cores;

const CHUNK_HEADER_COUNT: usize = 1024;
const MIN_TASK_HEADER_COUNT: usize = 32;
const READ_LENGTH: usize = 2 << 20;
/// Workers also wait for the disk, so even a small machine needs several to keep its queue full.
const MIN_WORKER_COUNT: usize = 8;
const MAX_WORKER_COUNT: usize = 16;
const MAX_LISTED_DAMAGE: usize = 20;

/// One failed check.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Damage {
    /// Height of the header or body.
    pub height: u64,
    /// What is wrong with it.
    pub cause: String,
}

/// The result of a [`Verification`], or its progress so far.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct VerificationReport {
    /// Headers that were read and checked, genesis included.
    pub header_count: u64,
    /// Committed, unpruned bodies that were read and checked.
    pub body_count: u64,
    /// Their total length.
    pub body_bytes: u64,
    /// Number of records that are wrong or missing.
    pub damage_count: u64,
    /// The 19 lowest of them, and the highest, which a pruned node keeps longest.
    pub damage: BTreeSet<Damage>,
    /// Number of reads that failed, which say nothing about the records' content.
    pub read_error_count: u64,
    /// The lowest of them.
    pub read_error: Option<Damage>,
    /// Whether the stored headers fail to prove that the anchor covers the committed block.
    pub is_unanchored: bool,
}

/// A check of every stored header and every committed or staged body. Keeps a node from starting.
#[derive(Debug)]
pub struct Verification<'a> {
    chain: &'a dyn Chain,
    anchor: &'a Anchor,
    store: Store,
    state: CommitState,
    report: Mutex<VerificationReport>,
}

/// Consecutive stored headers.
#[derive(Debug)]
struct Chunk {
    first_height: u64,
    records: HeaderRecords,
}

#[derive(Debug)]
enum Job {
    Headers { chunk: Arc<Chunk>, parent_work: Option<Work> },
    Bodies { chunk: Arc<Chunk>, entries: Vec<(usize, BodyLocation)>, plan: ReadPlan },
}

impl<'a> Verification<'a> {
    /// Opens the store read-only. Fails while a node runs on it.
    pub fn open<'p>(
        chain: &'a dyn Chain,
        anchor: &'a Anchor,
        paths: impl Into<super::StorePaths<'p>>,
    ) -> Result<Self, OfflineError> {
        let (store, recovered) = open_store(chain, paths, Access::ReadOnly)?;
        Ok(Self { chain, anchor, store, state: recovered.state, report: Mutex::default() })
    }

    /// The commit record that the store is checked against.
    pub fn commit_state(&self) -> &CommitState {
        &self.state
    }

    /// Fails if the store has evidence that committed blocks are of the wrong chain.
    pub fn check_disputes(&self) -> Result<(), OfflineError> {
        super::anchored_store::check_disputes(&self.store, self.anchor)
    }

    /// Returns the height of the executor's imported snapshot, if the anchor or a quorum contradicts it.
    pub fn find_contradicted_import(&self) -> Option<u64> {
        let genesis_hash = self.chain.hash_header(self.chain.genesis_header());
        super::export::find_contradicted_import(self.anchor, genesis_hash, &self.store)
    }

    /// Returns the progress. Other threads may call it during [`Verification::run`].
    pub fn get_report(&self) -> VerificationReport {
        self.report.lock().clone()
    }

    /// Runs every check with read buffers of at most `memory_budget` bytes in total.
    pub fn run(&self, memory_budget: usize) -> VerificationReport {
        *self.report.lock() = VerificationReport::default();
        let buffer_length = READ_LENGTH.max(self.chain.max_body_length());
        let worker_count = count_cores()
            .clamp(MIN_WORKER_COUNT, MAX_WORKER_COUNT)
            .min((memory_budget / buffer_length).max(1));
        let (sender, receiver) = crossbeam_channel::bounded(worker_count);
        std::thread::scope(|scope| {
            for receiver in vec![receiver; worker_count] {
                scope.spawn(|| self.run_worker(receiver));
            }
            self.scan_headers(sender);
        });
        self.get_report()
    }

    /// Hands the damage that [`Verification::run`] has found to the next node on this store, which is not
    /// ready until it has repaired it. Writes nothing to an intact store.
    pub fn schedule_repairs(&self) -> io::Result<()> {
        let report = self.get_report();
        let heights: Vec<_> = report.damage.iter().map(|it| it.height).collect();
        let unlisted_heights = match heights[..] {
            [] => return Ok(()),
            [.., start, end] if report.damage_count > heights.len() as u64 => Some(start..end + 1),
            _ => None,
        };
        save_found_damage(self.store.get_directory(), heights.into_iter(), unlisted_heights)
    }

    fn record_damage(&self, height: u64, cause: impl ToString) {
        let mut report = self.report.lock();
        report.damage_count += 1;
        report.damage.insert(Damage { height, cause: cause.to_string() });
        if report.damage.len() > MAX_LISTED_DAMAGE {
            let highest = report.damage.pop_last();
            report.damage.pop_last();
            report.damage.extend(highest);
        }
    }

    fn record_read_error(&self, height: u64, subject: &str, error: &io::Error) {
        let mut report = self.report.lock();
        report.read_error_count += 1;
        if report.read_error.as_ref().is_none_or(|lowest| height < lowest.height) {
            let cause = format!("cannot read the {subject}: {error}");
            report.read_error = Some(Damage { height, cause });
        }
    }

    fn scan_headers(&self, jobs: Sender<Job>) {
        let header_count = self.store.get_header_count();
        let mut context = Context::default();
        let mut is_anchored = self.state.committed.height == 0;
        let (mut first_height, mut max_count) = (0, CHUNK_HEADER_COUNT);
        while first_height < header_count {
            let count = (header_count - first_height).min(max_count as u64) as usize;
            match self.store.read_headers(LogId::MAIN, first_height, count) {
                Ok(records) => {
                    let parent_work = context.parent.map(|(_, work)| work);
                    for (height, record) in (first_height..).zip(records.iter()) {
                        if let Err(cause) = context.append_header(self.chain, height, record) {
                            self.record_damage(height, cause);
                        }
                        is_anchored |= self.check_anchor(height, record);
                    }
                    let chunk = Arc::new(Chunk { first_height, records });
                    self.check_keys(&chunk);
                    let body_jobs = self.plan_bodies(&chunk);
                    for job in [Job::Headers { chunk, parent_work }].into_iter().chain(body_jobs) {
                        jobs.send(job).expect("a worker ends early only by a panic");
                    }
                    first_height += count as u64;
                    max_count = (2 * max_count).min(CHUNK_HEADER_COUNT);
                }
                // Narrows the read until it holds only the unreadable record.
                Err(_) if count > 1 => max_count = count / 2,
                Err(error) => {
                    match error {
                        StorageError::Corrupt { .. } => {
                            self.record_damage(
                                first_height,
                                "the header fails its checksum or is not linked to the chain",
                            );
                        }
                        StorageError::Io(error) => {
                            self.record_read_error(first_height, "header", &error)
                        }
                    }
                    context = Context::default();
                    first_height += 1;
                }
            }
        }
        self.report.lock().is_unanchored = !is_anchored;
    }

    /// Compares a header with the commit record and the checkpoints. Returns whether it proves
    /// that the committed block is anchored.
    fn check_anchor(&self, height: u64, record: HeaderRecord<'_>) -> bool {
        let committed = self.state.committed;
        if height == committed.height && record.hash != committed.hash {
            self.record_damage(height, "the header is not the one in the commit record");
        }
        match self.anchor.checkpoints.get(&height) {
            Some(hash) if *hash == record.hash => height >= committed.height,
            // Above the committed height the node replaces the branch by itself.
            Some(hash) if height <= committed.height => {
                let expected = self.chain.format_hash(hash);
                self.record_damage(height, format!("the header contradicts checkpoint {expected}"));
                false
            }
            Some(_) => false,
            // A checkpoint above the committed block decides by itself, whatever the work above it.
            None => {
                self.anchor.last_checkpoint_height() <= committed.height
                    && height >= committed.height
                    && self.anchor.is_satisfied_by(height, record.total_work)
            }
        }
    }

    fn check_keys(&self, chunk: &Chunk) {
        match self.store.find_wrong_keys(chunk.first_height, &chunk.records) {
            Ok(heights) => heights.into_iter().for_each(|height| {
                self.record_damage(
                    height,
                    "the header's entry in the hashes file is wrong or missing",
                )
            }),
            Err(error) => self.record_read_error(chunk.first_height, "hashes file", &error),
        }
    }

    fn plan_bodies(&self, chunk: &Arc<Chunk>) -> Vec<Job> {
        let mut indexes = (0..chunk.records.len())
            .filter(|index| self.state.holds_body(chunk.first_height + *index as u64))
            .peekable();
        let Some(&first_index) = indexes.peek() else { return Vec::new() };
        // The entries of pruned bodies are not needed, so they may be unreadable.
        let bytes = &chunk.records.as_bytes()[first_index * chunk.records.record_length()..];
        let records = HeaderRecords::from_bytes(self.chain.header_length(), bytes.to_vec());
        let height = chunk.first_height + first_index as u64;
        let locations = match self.store.locate_bodies(height, &records) {
            Ok(locations) => locations,
            Err(error) => {
                self.record_read_error(height, "body index", &error);
                return Vec::new();
            }
        };
        let mut entries: Vec<(usize, BodyLocation)> = Vec::new();
        for index in indexes {
            match locations[index - first_index] {
                Some(location) => entries.push((index, location)),
                None if chunk.first_height + index as u64 > self.state.committed.height => {}
                None => {
                    self.record_damage(chunk.first_height + index as u64, "the body is missing")
                }
            }
        }
        let (mut remaining, mut jobs) = (&entries[..], Vec::new());
        while !remaining.is_empty() {
            let plan = ReadPlan::new(remaining.iter().map(|(_, location)| *location), READ_LENGTH);
            let planned;
            (planned, remaining) = remaining.split_at(plan.get_body_ranges().len());
            jobs.push(Job::Bodies { chunk: chunk.clone(), entries: planned.to_vec(), plan });
        }
        jobs
    }

    fn run_worker(&self, jobs: Receiver<Job>) {
        let mut buffer = AlignedBuffer::new(READ_LENGTH);
        for job in jobs {
            match job {
                Job::Headers { chunk, parent_work } => self.check_headers(&chunk, parent_work),
                Job::Bodies { chunk, entries, plan } => {
                    if buffer.len() < plan.get_buffer_length() {
                        drop(buffer);
                        buffer = AlignedBuffer::new(plan.get_buffer_length());
                    }
                    self.check_bodies(&chunk, &entries, &plan, &mut buffer);
                }
            }
        }
    }

    /// Uses all cores, because one chunk of scrypt headers takes 0.4 s on one.
    fn check_headers(&self, chunk: &Chunk, first_parent_work: Option<Work>) {
        let records = &chunk.records;
        (0..records.len()).into_par_iter().with_min_len(MIN_TASK_HEADER_COUNT).for_each(|index| {
            let height = chunk.first_height + index as u64;
            let parent_work = index.checked_sub(1).map(|parent| records.get(parent).total_work);
            let parent_work = parent_work.or(first_parent_work);
            if let Err(cause) = self.check_header(height, records.get(index), parent_work) {
                self.record_damage(height, cause);
            }
        });
        self.report.lock().header_count += chunk.records.len() as u64;
    }

    fn check_header(
        &self,
        height: u64,
        record: HeaderRecord<'_>,
        parent_work: Option<Work>,
    ) -> Result<(), String> {
        if self.chain.hash_header(record.header) != record.hash {
            return Err("the stored hash is not the header's".into());
        }
        let (work, parent_work) = if height > 0 {
            (check_work(self.chain, record.header, &record.hash)?, parent_work)
        } else if record.header == self.chain.genesis_header() {
            let difficulty = self.chain.parse_header(record.header).difficulty;
            (self.chain.compute_work(difficulty), Some(Work::ZERO))
        } else {
            return Err("the header is not the chain's genesis".into());
        };
        match parent_work.map(|parent_work| parent_work.saturating_add(work)) {
            Some(expected) if expected != record.total_work => {
                Err(format!("total work is {:#x}, expected {expected:#x}", record.total_work))
            }
            _ => Ok(()),
        }
    }

    fn check_bodies(
        &self,
        chunk: &Chunk,
        entries: &[(usize, BodyLocation)],
        plan: &ReadPlan,
        buffer: &mut [u8],
    ) {
        let read_result = self.store.read_bodies(plan, buffer);
        if entries.len() > 1 && !matches!(read_result, Ok(true)) {
            for entry @ (_, location) in entries {
                self.check_bodies(chunk, &[*entry], &ReadPlan::new([*location], 0), buffer);
            }
            return;
        }
        let (mut body_count, mut body_bytes) = (0, 0);
        for ((index, _), range) in entries.iter().zip(plan.get_body_ranges()) {
            let height = chunk.first_height + *index as u64;
            let header = chunk.records.get(*index).header;
            if height <= self.state.committed.height {
                (body_count, body_bytes) = (body_count + 1, body_bytes + range.len() as u64);
            }
            let cause = match &read_result {
                Ok(true) => match self.chain.verify_body(height, header, &buffer[range.clone()]) {
                    Ok(()) => match self.chain.find_unsupported_feature(&buffer[range.clone()]) {
                        Some(feature) => format!("the body lacks the data of {feature}"),
                        None => continue,
                    },
                    Err(error) => format!("the body does not match its header: {error}"),
                },
                Ok(false) => "the body's segment file is missing or truncated".to_owned(),
                Err(error) => {
                    self.record_read_error(height, "body", error);
                    continue;
                }
            };
            self.record_damage(height, cause);
        }
        let mut report = self.report.lock();
        report.body_count += body_count;
        report.body_bytes += body_bytes;
    }
}

#[cfg(test)]
mod tests {
    use chainsync_core::{BlockId, Run};
    use chainsync_native::{ChainSpec, Miner, NativeChain, compute_body_root, make_body_valid};
    use chainsync_store::fs::memory::MemoryFileSystem;
    use chainsync_store::{Genesis, Options};
    use std::path::Path;

    use super::*;

    #[test]
    fn unreadable_index_entries_of_pruned_bodies_hide_no_body() {
        let chain = NativeChain::new(ChainSpec::default()).unwrap();
        let (file_system, path) = (MemoryFileSystem::new(1, true), Path::new("/data"));
        let options = Options {
            background_maintenance: false,
            file_system: Arc::new(file_system.clone()),
            ..Options::default()
        };
        let open_store = |access| {
            let options = Options { access, ..options.clone() };
            Store::open(path, &Genesis::from_chain(&chain), &options).unwrap()
        };
        let (mut store, mut miner) = (open_store(Access::ReadWrite).0, Miner::new(&chain));
        let (mut body, mut last) = (vec![0; 100], BlockId::default());
        make_body_valid(&mut body);
        let start_time = chain.parse_header(chain.genesis_header()).timestamp;
        for height in 1..=300 {
            let timestamp = start_time + height * chain.block_interval().as_secs();
            let header = miner.mine_header(timestamp, 100, compute_body_root(&body));
            last = BlockId { height, hash: miner.tip().hash };
            let mut records = HeaderRecords::with_capacity(chain.header_length(), 1);
            let total_work = miner.total_work();
            records.push(HeaderRecord { hash: last.hash, total_work, header: &header });
            store.append_headers(LogId::MAIN, &records).unwrap();
            let (run, buffer) =
                (Run { first_height: height, last }, AlignedBuffer::from_slice(&body));
            store
                .publish_run(store.write_run(run, &buffer, 100).unwrap(), &records, &[100])
                .unwrap();
        }
        store
            .commit(&CommitState { first_body_height: 201, ..CommitState::at_genesis(last) })
            .unwrap();
        drop(store);
        // The first page has the entries of the heights below 128.
        file_system.make_page_unreadable(&path.join("index"), 0).unwrap();
        let (store, recovered) = open_store(Access::ReadOnly);
        let anchor = Anchor { min_chain_work: miner.total_work(), ..Anchor::default() };
        let (state, report) = (recovered.state, Mutex::default());
        let verification = Verification { chain: &chain, anchor: &anchor, store, state, report };
        let (header_count, body_count, body_bytes) = (301, 100, 10_000);
        let expected =
            VerificationReport { header_count, body_count, body_bytes, ..Default::default() };
        assert_eq!(verification.run(READ_LENGTH), expected);
    }
}
