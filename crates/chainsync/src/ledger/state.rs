//! The accounts after the last executed block, and when they are saved.

use std::collections::VecDeque;
use std::io;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Arc;
use std::time::{Duration, Instant};

use chainsync::{Acknowledgement, Block, BlockId, SnapshotWriter};
use chainsync_native::{Account, LedgerSpec, Transfer, split_payments};
use chainsync_store::PinnedDirectory;
use crossbeam_channel::Receiver;
use rayon::{ThreadPool, ThreadPoolBuilder};

use super::Ledger;
use super::database::{COMPACTION_THREAD_COUNT, Database, Position};
use super::files::describe_damage;
use super::index::Index;
use super::preparer::PreparedPart;
use super::snapshot::export_accounts;
use super::table::{AccountTable, RECORD_LENGTH, Record, decode_record};
use super::transfers::{
    InvalidPayment, apply_payments, change_account, redo_transfers, undo_transfers,
};

/// Bounds the execution that a crash repeats.
const SAVE_INTERVAL: Duration = Duration::from_secs(5);
/// Bounds the bytes of one account in a table, with its share of the filter and the index.
const MAX_STORED_ACCOUNT_BYTES: u64 = 64;

/// Returns the share of one save's capacity that execution may have used, `elapsed` after the last
/// save began. While the next must wait for compaction, the share approaches 1 and never reaches it,
/// so execution slows down instead of stopping for a whole merge.
fn compute_max_fill_ratio(is_backlogged: bool, elapsed: Duration) -> f64 {
    if is_backlogged { elapsed.div_duration_f64(elapsed + SAVE_INTERVAL) } else { 1.0 }
}

/// At most one job for one kind of disk work. Its threads start with the state, so that no save needs
/// a new one. A job that has started outlives this.
struct Task<T> {
    threads: ThreadPool,
    result: Option<Receiver<io::Result<T>>>,
}

impl<T: Send + 'static> Task<T> {
    /// A job runs on one of `thread_count` threads, and reaches all with [`rayon::broadcast`].
    fn new(name: &'static str, thread_count: usize) -> io::Result<Self> {
        let builder = ThreadPoolBuilder::new().num_threads(thread_count);
        let threads = builder.thread_name(move |_| name.into()).build().map_err(|error| {
            io::Error::other(format!("cannot start the thread {name}: {error}"))
        })?;
        Ok(Self { threads, result: None })
    }

    /// The last job must have been joined.
    fn start_job(&mut self, job: impl FnOnce() -> io::Result<T> + Send + 'static) {
        let (sender, receiver) = crossbeam_channel::bounded(1);
        self.result = Some(receiver);
        self.threads.spawn(move || {
            let describe_panic = |_| Err(io::Error::other("a thread of the ledger panicked"));
            sender.send(catch_unwind(AssertUnwindSafe(job)).unwrap_or_else(describe_panic)).ok();
        });
    }

    fn is_running(&self) -> bool {
        self.result.as_ref().is_some_and(Receiver::is_empty)
    }

    /// Waits for the result, unless it has been taken.
    fn join(&mut self) -> io::Result<Option<T>> {
        self.result.take().map(|result| result.recv().map_err(io::Error::other)?).transpose()
    }
}

/// Makes `position` and `changes` durable together.
fn save_changes(
    database: &Database,
    position: Position,
    mut changes: Vec<Record>,
) -> io::Result<()> {
    let read_prefix = |record: &Record| record.first_chunk().copied().map(u64::from_be_bytes);
    changes.sort_unstable_by(|left, right| {
        (read_prefix(left), left).cmp(&(read_prefix(right), right))
    });
    let mut run = database.start_run(position)?;
    for (key, account) in changes.iter().map(decode_record) {
        run.write_account(key, account)?;
    }
    run.finish()
}

/// The node's block store is the write-ahead log, so nothing is written between saves.
pub(super) struct State {
    table: AccountTable,
    final_block: BlockId,
    /// The blocks above it, which no save includes.
    unconfirmed_blocks: VecDeque<(BlockId, Vec<Transfer>)>,
    unconfirmed_transfer_count: usize,
    max_unconfirmed_transfer_count: usize,
    durable_height: u64,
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
        directory: &PinnedDirectory,
        spec: LedgerSpec,
        memory_bytes: usize,
    ) -> io::Result<Self> {
        let (max_change_count, max_unconfirmed_transfer_count) =
            (memory_bytes / 512, memory_bytes / 1280);
        let database = Database::open(directory, memory_bytes / 8)?;
        let position = database.read_position()?;
        // Another eighth is for the signature batches and the buffers of compactions.
        let table_bytes = memory_bytes / 4 * 3
            - max_change_count * RECORD_LENGTH
            - max_unconfirmed_transfer_count * size_of::<Transfer>();
        let mut table = AccountTable::new(database, position.map(|it| it.checksum), table_bytes)?;
        if position.is_none() {
            change_account(&mut table, &spec.issuer, |_| Account {
                balance: spec.supply,
                nonce: 0,
            })?;
        }
        let block = position.unwrap_or_default().block;
        let state = Self {
            table,
            final_block: block,
            unconfirmed_blocks: VecDeque::new(),
            unconfirmed_transfer_count: 0,
            max_unconfirmed_transfer_count,
            durable_height: block.height,
            max_change_count,
            unsaved_bytes: 0,
            saved_at: Instant::now(),
            save: Task::new("ledger-save", 1)?,
            compaction: Task::new("ledger-compact", COMPACTION_THREAD_COUNT)?,
            is_compaction_due: true,
            pending_snapshot: None,
            export: Task::new("ledger-export", 1)?,
        };
        if state.index().database.needs_verification()? {
            state.verify_accounts()?;
        }
        Ok(state)
    }

    /// Reads all saved accounts. A table of another ledger passes each check of the storage library,
    /// and after a merge also that of the files. No compaction may be running.
    fn verify_accounts(&self) -> io::Result<()> {
        let database = &self.index().database;
        let sums = self
            .compaction
            .threads
            .broadcast(|it| database.sum_accounts(it.index(), it.num_threads()));
        match database.matches_sums(sums)? {
            true => Ok(()),
            false => Err(describe_damage("its accounts do not match their checksum")),
        }
    }

    pub(super) fn last_block(&self) -> BlockId {
        self.unconfirmed_blocks.back().map_or(self.final_block, |(block, _)| *block)
    }

    pub(super) fn index(&self) -> &Arc<Index> {
        &self.table.index
    }

    /// Returns the free disk space for a save and for a merge that includes it.
    pub(super) fn compute_required_disk_bytes(&self) -> u64 {
        let save_bytes = self.max_change_count as u64 * MAX_STORED_ACCOUNT_BYTES;
        2 * save_bytes + self.index().database.count_table_bytes()
    }

    pub(super) fn create_acknowledgement(&self) -> Acknowledgement {
        Acknowledgement {
            durable_height: self.durable_height,
            state_digest: Some(self.table.checksum.compute_digest()),
            ..Acknowledgement::durable_at(self.last_block().height)
        }
    }

    /// Applies `block`, whose outputs are `parts`, unless it has an invalid payment.
    pub(super) fn apply_block(
        &mut self,
        block: &Block<'_>,
        parts: &[PreparedPart],
        is_confirmed: bool,
    ) -> io::Result<Result<(), InvalidPayment>> {
        if let Some(index) = parts.iter().filter_map(|part| part.invalid_index).min() {
            return Ok(Err(InvalidPayment { index, defect: "an invalid signature".into() }));
        }
        let (payments, index) = (split_payments(block.body), self.index().clone());
        let accounts = parts.iter().flat_map(|part| part.iterate_accounts(&index));
        Ok(apply_payments(&mut self.table, payments, accounts)?.map(|()| {
            if is_confirmed {
                self.final_block = block.id();
            } else {
                self.unconfirmed_transfer_count += payments.len();
                let transfers = payments.iter().map(Transfer::decode).collect();
                self.unconfirmed_blocks.push_back((block.id(), transfers));
            }
            self.unsaved_bytes += block.body.len();
        }))
    }

    /// Whether the memory for unconfirmed transfers allows more blocks.
    pub(super) fn accepts_unconfirmed_blocks(&self) -> bool {
        self.unconfirmed_transfer_count < self.max_unconfirmed_transfer_count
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
            undo_transfers(&mut self.table, transfers.into_iter())?;
        }
        Ok(())
    }

    /// Starts a save if one is due. Returns false if the next block must wait for the disk.
    pub(super) fn poll_save(&mut self) -> io::Result<bool> {
        let fill_ratio = f64::max(
            self.table.change_count as f64 / self.max_change_count.max(1) as f64,
            self.unsaved_bytes as f64 / (Ledger::MAX_UNSAVED_BYTES / 2) as f64,
        );
        // Read after the thread's state, so that the run of a save is never missed.
        let is_saving = self.save.is_running();
        let is_backlogged = self.index().database.count_free_runs() <= usize::from(is_saving);
        let has_room = fill_ratio < compute_max_fill_ratio(is_backlogged, self.saved_at.elapsed());
        if is_saving {
            return Ok(has_room);
        }
        self.join_save()?;
        if !self.export.is_running() {
            self.export.join()?;
        }
        if !self.compaction.is_running() {
            self.compaction.join()?;
            if std::mem::take(&mut self.is_compaction_due) {
                self.start_compaction();
            }
        }
        if is_backlogged {
            return Ok(has_room);
        }
        let has_new_blocks = self.final_block.height > self.durable_height;
        if has_new_blocks && (!has_room || self.saved_at.elapsed() >= SAVE_INTERVAL) {
            self.start_save()?;
        }
        Ok(true)
    }

    /// The last compaction must have been joined.
    fn start_compaction(&mut self) {
        let index = self.index().clone();
        self.compaction.start_job(move || index.database.compact_runs());
    }

    fn join_save(&mut self) -> io::Result<()> {
        if let Some(height) = self.save.join()? {
            (self.durable_height, self.is_compaction_due) = (height, true);
        }
        if let Some(writer) = self.pending_snapshot.take() {
            let index = self.index().clone();
            let position = index.database.read_position()?.filter(|it| it.block == writer.block());
            let position = position.ok_or_else(|| {
                io::Error::other(format!("the last final block is not {:?}", writer.block()))
            })?;
            let accounts = index.database.iterate_accounts();
            self.export.join()?;
            self.export.start_job(move || {
                // The database stays locked while its tables are read.
                let _index = index;
                export_accounts(position.checksum, accounts, writer)
            });
        }
        Ok(())
    }

    /// The last save must have been joined.
    fn start_save(&mut self) -> io::Result<()> {
        let transfers = self.unconfirmed_blocks.iter().flat_map(|(_, it)| it.iter().copied());
        undo_transfers(&mut self.table, transfers.clone())?;
        let position = Position { block: self.final_block, checksum: self.table.checksum };
        let ((epoch, changes), index) = (self.table.end_epoch(), self.index().clone());
        redo_transfers(&mut self.table, transfers)?;
        let save = move || {
            save_changes(&index.database, position, changes)?;
            index.record_save(epoch);
            Ok(position.block.height)
        };
        self.save.start_job(save);
        (self.unsaved_bytes, self.saved_at) = (0, Instant::now());
        Ok(())
    }

    /// Starts the save of all final blocks, after any wait for the disk that this needs.
    fn force_save(&mut self) -> io::Result<()> {
        self.join_save()?;
        if self.final_block.height == self.durable_height {
            return Ok(());
        }
        if self.index().database.count_free_runs() == 0 {
            self.compaction.join()?;
            self.start_compaction();
            self.compaction.join()?;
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

#[cfg(test)]
mod tests {
    use chainsync::BlockHash;

    use super::*;

    #[test]
    fn backlog_of_compaction_spreads_one_save_of_blocks_over_time() {
        let directory = tempfile::TempDir::new().unwrap();
        let spec = LedgerSpec { issuer: [1; 32], supply: 1 };
        let directory = chainsync::ExecutorHost::default().pin_directory(directory.path()).unwrap();
        let mut state = State::open(&directory, spec, 1 << 20).unwrap();
        // Stands for a merge that lasts until the test ends.
        let (_sender, receiver) = std::sync::mpsc::channel::<()>();
        let merge = move || receiver.recv().map_err(io::Error::other);
        state.compaction.start_job(merge);
        while state.index().database.count_free_runs() > 0 {
            let height = state.final_block.height + 1;
            state.final_block = BlockId { height, hash: BlockHash::default() };
            state.flush_changes().unwrap();
        }
        // Blocks of 100 kB are offered every 10 s, for twice the 30 s of the progress promise.
        for second in (10..=60).step_by(10) {
            let previous_bytes = state.unsaved_bytes;
            loop {
                state.saved_at = Instant::now() - Duration::from_secs(second);
                if !state.poll_save().unwrap() {
                    break;
                }
                state.unsaved_bytes += 100_000;
            }
            assert!(state.unsaved_bytes > previous_bytes, "no block after {second} s");
            assert!(state.unsaved_bytes < Ledger::MAX_UNSAVED_BYTES / 2);
        }
    }
}
