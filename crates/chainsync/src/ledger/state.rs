//! The accounts after the last executed block, and when they are saved.

use std::collections::VecDeque;
use std::io;
use std::path::Path;
use std::sync::Arc;
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use chainsync::{Acknowledgement, Block, BlockId, SnapshotWriter};
use chainsync_native::{Account, AccountKey, LedgerChecksum, LedgerSpec, Transfer, split_payments};
use rayon::prelude::*;
use rayon::{ThreadPool, ThreadPoolBuilder};

use super::Ledger;
use super::database::{Database, Position};
use super::partition::{InvalidPayment, PARTITION_COUNT, Partition, select_partition};
use super::saved_accounts::SavedAccounts;
use super::snapshot::export_accounts;

/// Bounds the execution that a crash repeats.
const SAVE_INTERVAL: Duration = Duration::from_secs(5);

/// At most one thread for one kind of disk work.
struct Task<T>(Option<JoinHandle<io::Result<T>>>);

impl<T: Send + 'static> Task<T> {
    fn spawn(name: &str, run: impl FnOnce() -> io::Result<T> + Send + 'static) -> io::Result<Self> {
        Ok(Self(Some(thread::Builder::new().name(name.into()).spawn(run)?)))
    }

    fn is_running(&self) -> bool {
        self.0.as_ref().is_some_and(|thread| !thread.is_finished())
    }

    /// Waits for the result, unless it has been taken.
    fn join(&mut self) -> io::Result<Option<T>> {
        let describe_panic = |_| Err(io::Error::other("a thread of the ledger panicked"));
        self.0.take().map(|thread| thread.join().unwrap_or_else(describe_panic)).transpose()
    }
}

fn decode_transfers(block: &Block<'_>) -> impl DoubleEndedIterator<Item = Transfer> {
    split_payments(block.body).iter().map(Transfer::decode)
}

/// The node's block store is the write-ahead log, so nothing is written between saves.
pub(super) struct State {
    partitions: Vec<Partition>,
    threads: ThreadPool,
    pub(super) saved: Arc<SavedAccounts>,
    final_block: BlockId,
    /// The blocks above it, which no save includes.
    unconfirmed_blocks: VecDeque<(BlockId, Vec<Transfer>)>,
    unconfirmed_transfer_count: usize,
    initial_checksum: LedgerChecksum,
    durable_height: u64,
    /// Of one partition.
    max_change_count: usize,
    /// Body bytes since the last save started.
    unsaved_bytes: usize,
    saved_at: Instant,
    save: Task<u64>,
    compaction: Task<()>,
    /// Whether the database was opened, or a save has ended, since the last compaction started.
    is_compaction_due: bool,
    /// The snapshot of the save in progress.
    pending_snapshot: Option<SnapshotWriter>,
    export: Task<()>,
}

impl State {
    pub(super) fn open(
        directory: &Path,
        spec: LedgerSpec,
        memory_bytes: usize,
    ) -> io::Result<Self> {
        // Two maps with a power of two of buckets, the copy in which a save sorts a partition, and
        // the unconfirmed transfers.
        let entry_bytes = size_of::<(AccountKey, Account)>() + 1;
        let bucket_bytes =
            2 * entry_bytes + entry_bytes / PARTITION_COUNT + size_of::<Transfer>() * 3 / 8;
        let bucket_count = 1 << (memory_bytes / 3 / bucket_bytes).max(16).ilog2();
        let database = Database::open(directory, memory_bytes / 8)?;
        let position = database.read_position()?;
        // Another eighth is for the signature batches and the buffers of compactions.
        let cache_bytes = (memory_bytes / 4 * 3).saturating_sub(bucket_count * bucket_bytes);
        let saved = Arc::new(SavedAccounts::new(database, cache_bytes)?);
        let mut partitions: Vec<_> =
            (0..PARTITION_COUNT).map(|index| Partition::new(index, saved.clone())).collect();
        if position.is_none() {
            partitions[select_partition(&spec.issuer)]
                .update_account(&spec.issuer, |issuer| issuer.balance = spec.supply)?;
        }
        let Position { block, checksum } = position.unwrap_or_default();
        let threads = ThreadPoolBuilder::new().thread_name(|_| "ledger".into());
        Ok(Self {
            partitions,
            threads: threads.num_threads(PARTITION_COUNT).build().map_err(io::Error::other)?,
            saved,
            final_block: block,
            unconfirmed_blocks: VecDeque::new(),
            unconfirmed_transfer_count: 0,
            initial_checksum: checksum,
            durable_height: block.height,
            max_change_count: bucket_count / PARTITION_COUNT / 4 * 3,
            unsaved_bytes: 0,
            saved_at: Instant::now(),
            save: Task(None),
            compaction: Task(None),
            is_compaction_due: true,
            pending_snapshot: None,
            export: Task(None),
        })
    }

    pub(super) fn last_block(&self) -> BlockId {
        self.unconfirmed_blocks.back().map_or(self.final_block, |(block, _)| *block)
    }

    fn compute_checksum(&self) -> LedgerChecksum {
        let terms = self.partitions.iter().map(|partition| partition.checksum.0);
        LedgerChecksum(terms.fold(self.initial_checksum.0, u128::wrapping_add))
    }

    pub(super) fn create_acknowledgement(&self) -> Acknowledgement {
        Acknowledgement {
            durable_height: self.durable_height,
            state_digest: Some(self.compute_checksum().compute_digest()),
            ..Acknowledgement::durable_at(self.last_block().height)
        }
    }

    /// Applies the blocks before the first with an invalid payment. Does not check signatures.
    pub(super) fn apply_blocks(
        &mut self,
        blocks: &[Block<'_>],
        is_confirmed: bool,
    ) -> io::Result<Option<InvalidPayment>> {
        if blocks.is_empty() {
            return Ok(None);
        }
        let results =
            self.partitions.par_iter_mut().map(|partition| partition.apply_blocks(blocks));
        let failures = self.threads.install(|| results.collect::<io::Result<Vec<_>>>())?;
        let count_applied =
            |it: Option<&InvalidPayment>| it.map_or(blocks.len(), |it| it.block_index);
        let first_failure = failures.iter().flatten().min();
        let valid_count = count_applied(first_failure);
        for (partition, failure) in self.partitions.iter_mut().zip(&failures) {
            for block in blocks[valid_count..count_applied(failure.as_ref())].iter().rev() {
                partition.undo_transfers(decode_transfers(block))?;
            }
        }
        for block in &blocks[..valid_count] {
            if is_confirmed {
                self.final_block = block.id();
            } else {
                self.unconfirmed_transfer_count += split_payments(block.body).len();
                self.unconfirmed_blocks.push_back((block.id(), decode_transfers(block).collect()));
            }
            self.unsaved_bytes += block.body.len();
        }
        Ok(first_failure.cloned())
    }

    /// Whether the memory for unconfirmed transfers allows more blocks.
    pub(super) fn accepts_unconfirmed_blocks(&self) -> bool {
        2 * self.unconfirmed_transfer_count < PARTITION_COUNT * self.max_change_count
    }

    /// Makes the blocks up to `height` irreversible.
    pub(super) fn finalize_blocks(&mut self, height: u64) {
        while let Some((block, transfers)) =
            self.unconfirmed_blocks.pop_front_if(|it| it.0.height <= height)
        {
            self.final_block = block;
            self.unconfirmed_transfer_count -= transfers.len();
        }
    }

    /// Undoes the unconfirmed blocks above `height`.
    pub(super) fn revert_blocks(&mut self, height: u64) -> io::Result<()> {
        while let Some((_, transfers)) =
            self.unconfirmed_blocks.pop_back_if(|it| it.0.height > height)
        {
            self.unconfirmed_transfer_count -= transfers.len();
            self.partitions
                .iter_mut()
                .try_for_each(|it| it.undo_transfers(transfers.iter().copied()))?;
        }
        Ok(())
    }

    /// Starts a save if one is due. Returns false if the next block must wait for the disk.
    pub(super) fn poll_save(&mut self) -> io::Result<bool> {
        let is_full = self.partitions.iter().any(|it| it.count_changes() >= self.max_change_count)
            || self.unsaved_bytes >= Ledger::MAX_UNSAVED_BYTES / 2;
        if self.save.is_running() {
            return Ok(!is_full);
        }
        self.join_save()?;
        if !self.export.is_running() {
            self.export.join()?;
        }
        if !self.compaction.is_running() {
            self.compaction.join()?;
            if std::mem::take(&mut self.is_compaction_due) {
                let saved = self.saved.clone();
                let compact = move || saved.database.compact_runs();
                self.compaction = Task::spawn("ledger-compact", compact)?;
            }
        }
        if !self.saved.database.accepts_run() {
            return Ok(!is_full);
        }
        let has_new_blocks = self.final_block.height > self.durable_height;
        if has_new_blocks && (is_full || self.saved_at.elapsed() >= SAVE_INTERVAL) {
            self.start_save()?;
        }
        Ok(true)
    }

    fn join_save(&mut self) -> io::Result<()> {
        if let Some(height) = self.save.join()? {
            (self.durable_height, self.is_compaction_due) = (height, true);
        }
        if let Some(writer) = self.pending_snapshot.take() {
            let saved = self.saved.clone();
            let position = saved.database.read_position()?.filter(|it| it.block == writer.block());
            let position = position.ok_or_else(|| {
                io::Error::other(format!("the last final block is not {:?}", writer.block()))
            })?;
            let accounts = saved.database.iterate_accounts();
            self.export.join()?;
            self.export = Task::spawn("ledger-export", move || {
                // The database stays locked while its tables are read.
                let _saved = saved;
                export_accounts(position.checksum, accounts, writer)
            })?;
        }
        Ok(())
    }

    /// The last save must have been joined.
    fn start_save(&mut self) -> io::Result<()> {
        let transfers = self.unconfirmed_blocks.iter().flat_map(|(_, it)| it.iter().copied());
        let undo = |partition: &mut Partition| partition.undo_transfers(transfers.clone());
        self.threads.install(|| self.partitions.par_iter_mut().try_for_each(undo))?;
        let changes: Vec<_> = self.partitions.iter_mut().map(Partition::freeze_changes).collect();
        let position = Position { block: self.final_block, checksum: self.compute_checksum() };
        let redo = |partition: &mut Partition| partition.redo_transfers(transfers.clone());
        self.threads.install(|| self.partitions.par_iter_mut().try_for_each(redo))?;
        let saved = self.saved.clone();
        let save = move || saved.save_changes(position, &changes).map(|()| position.block.height);
        self.save = Task::spawn("ledger-save", save)?;
        (self.unsaved_bytes, self.saved_at) = (0, Instant::now());
        Ok(())
    }

    /// Starts the save of all final blocks, after any wait for the disk that this needs.
    fn force_save(&mut self) -> io::Result<()> {
        self.join_save()?;
        if self.final_block.height == self.durable_height {
            return Ok(());
        }
        if !self.saved.database.accepts_run() {
            self.compaction.join()?;
            self.saved.database.compact_runs()?;
        }
        self.start_save()
    }

    /// Makes every final block durable.
    pub(super) fn flush_changes(&mut self) -> io::Result<()> {
        self.force_save()?;
        self.join_save()
    }

    /// Saves the final blocks, and then exports that save while execution continues.
    pub(super) fn start_export(&mut self, writer: SnapshotWriter) -> io::Result<()> {
        self.force_save()?;
        self.pending_snapshot = Some(writer);
        Ok(())
    }
}
