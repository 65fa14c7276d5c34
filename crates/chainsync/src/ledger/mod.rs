//! The executor of native chains with signed payments. It uses only the library's public interface.
//! See `docs/reference/ledger.md`, and `journal/ledger.md` for the alternatives.

mod database;
mod files;
mod index;
mod preparer;
mod recovery;
mod snapshot;
mod state;
mod table;
mod table_verifier;
mod transfers;

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;
use std::{fmt, io, thread};

use chainsync::{
    Acknowledgement, Batch, Block, BlockId, Executor, ExecutorError, ExecutorHost, ParallelStage,
    SnapshotReader, SnapshotWriter,
};
use chainsync_native::{LedgerSpec, NativeChain};
use chainsync_store::PinnedDirectory;

use database::MAX_DESCRIPTOR_COUNT;
use files::DIRECTORY_NAME;
use preparer::PaymentPreparer;
use recovery::Recovery;
use state::State;
use transfers::InvalidPayment;

/// Bounds the records of empty blocks. The memory for transfers bounds the others.
const MAX_UNCONFIRMED_COUNT: u64 = 10_000;
const SAVE_POLL_INTERVAL: Duration = Duration::from_millis(2);

/// Checks the signature, nonce and balance of each payment, and keeps the accounts on disk.
pub struct Ledger {
    data_directory: PathBuf,
    /// Opened at the first use, by which time the node has created it.
    directory: Option<PinnedDirectory>,
    spec: LedgerSpec,
    memory_bytes: usize,
    preparer: PaymentPreparer,
    host: ExecutorHost,
    /// `None` before a start and after a failure.
    state: Option<State>,
    recovery: Recovery,
}

impl fmt::Debug for Ledger {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_tuple("Ledger").field(&self.state.as_ref().map(State::last_block)).finish()
    }
}

impl Ledger {
    /// Caches about 11 million accounts.
    pub const DEFAULT_MEMORY_BYTES: usize = 1_000_000_000;
    /// Most body bytes that are executed but not durable, apart from two batches. A pruned node keeps them.
    pub const MAX_UNSAVED_BYTES: usize = 1_000_000_000;
    /// The name of the state in the data directory.
    pub const DIRECTORY_NAME: &str = DIRECTORY_NAME;

    /// Creates the ledger of `chain`, or returns `None` if its spec has none. The ledger uses up to
    /// `memory_bytes` beside the node's budget.
    pub fn new(chain: &NativeChain, data_directory: &Path, memory_bytes: usize) -> Option<Self> {
        Some(Self {
            data_directory: data_directory.to_owned(),
            spec: chain.spec().ledger?,
            memory_bytes,
            preparer: PaymentPreparer::new(chain.genesis_hash(), memory_bytes / 8),
            host: ExecutorHost::default(),
            state: None,
            directory: None,
            recovery: Recovery::default(),
        })
    }

    /// Returns the most disk space of a ledger with `account_count` accounts and `memory_bytes`.
    pub fn compute_max_disk_bytes(account_count: u64, memory_bytes: u64) -> u64 {
        256 * account_count + (768 * account_count).min(2 * memory_bytes) + 200_000
    }

    /// Durably removes the saved state if it may be above `height`. Returns whether it did.
    pub fn remove_state_above(data_directory: &Path, height: u64) -> io::Result<bool> {
        recovery::remove_state_above(
            &ExecutorHost::default().pin_directory(data_directory)?,
            height,
        )
    }

    /// Compares each file of a stopped node's saved state with its checksum, and changes nothing.
    /// Damage gives [`chainsync_store::IoFault::Corrupt`].
    pub fn verify_state(data_directory: &Path) -> io::Result<()> {
        files::verify_files(&data_directory.join(DIRECTORY_NAME))
    }

    fn open_state(&mut self) -> io::Result<State> {
        let pin = || self.host.pin_directory(&self.data_directory);
        let directory = self.directory.take().map_or_else(pin, Ok)?;
        let directory = self.directory.insert(directory);
        self.recovery.prepare_tree(directory)?;
        State::open(directory, self.spec, self.memory_bytes)
    }

    /// Runs `operation` on the state, which it opens if necessary, and closes after an error.
    fn with_state<T>(
        &mut self,
        operation: impl FnOnce(&mut State) -> io::Result<T>,
    ) -> Result<T, ExecutorError> {
        if self.host.has_ended() {
            return Err(ExecutorError::Failure("the node has ended".into()));
        }
        let state = self.state.take().map_or_else(|| self.open_state(), Ok);
        let result = state.and_then(|state| {
            self.host.reserve_disk_space(state.compute_required_disk_bytes());
            operation(self.state.insert(state))
        });
        result.map_err(|error| {
            self.state = None;
            self.recovery.record_failure(&error);
            self.host.report_io_error(&error);
            let path = self.data_directory.join(DIRECTORY_NAME);
            ExecutorError::Failure(format!("cannot access {}: {error}", path.display()))
        })
    }
}

fn apply_batch(
    state: &mut State,
    batch: &Batch<'_>,
) -> io::Result<Result<Acknowledgement, ExecutorError>> {
    if !state.poll_save()? || !(batch.is_confirmed() || state.accepts_unconfirmed_blocks()) {
        thread::sleep(SAVE_POLL_INTERVAL);
        return Ok(Ok(state.create_acknowledgement()));
    }
    for (block_index, block) in batch.blocks().iter().enumerate() {
        if block_index > 0 && !state.poll_save()? {
            break;
        }
        let result =
            state.apply_block(block, batch.get_outputs(block_index), batch.is_confirmed())?;
        if let Err(InvalidPayment { index, defect }) = result {
            state.index().database.verify_tables()?;
            let reason = format!("payment {index} has {defect}");
            return Ok(Err(ExecutorError::InvalidBlock { block: block.id(), reason }));
        }
    }
    Ok(Ok(state.create_acknowledgement()))
}

impl Executor for Ledger {
    fn start(&mut self) -> Result<Option<BlockId>, ExecutorError> {
        self.state = None;
        let (block, index) =
            self.with_state(|state| Ok((state.last_block(), Arc::downgrade(state.index()))))?;
        *self.preparer.index.lock() = index;
        Ok(Some(block).filter(|block| block.height > 0))
    }

    fn execute(&mut self, blocks: &[Block<'_>]) -> Result<Acknowledgement, ExecutorError> {
        ParallelStage::new(self.preparer.clone()).execute_inline(self, blocks)
    }

    fn execute_batch(&mut self, batch: &Batch<'_>) -> Result<Acknowledgement, ExecutorError> {
        self.with_state(|state| apply_batch(state, batch))?
    }

    fn get_parallel_stage(&self) -> Option<ParallelStage> {
        Some(ParallelStage::new(self.preparer.clone()))
    }

    fn max_descriptor_count(&self) -> usize {
        // Each thread that reads may hold a table that the database has just closed.
        MAX_DESCRIPTOR_COUNT + thread::available_parallelism().map_or(1, usize::from)
    }

    fn max_unconfirmed_count(&self) -> u64 {
        MAX_UNCONFIRMED_COUNT
    }

    fn is_undo_log_full(&self) -> bool {
        self.state.as_ref().is_some_and(|state| !state.accepts_unconfirmed_blocks())
    }

    fn revert(&mut self, block: BlockId) -> Result<(), ExecutorError> {
        self.with_state(|state| state.revert_blocks(block.height))
    }

    fn finalize(&mut self, block: BlockId) -> Result<(), ExecutorError> {
        self.state.iter_mut().for_each(|state| state.finalize_blocks(block.height));
        Ok(())
    }

    fn get_snapshot_format(&self) -> Option<String> {
        Some(snapshot::FORMAT.into())
    }

    fn export_snapshot(&mut self, writer: SnapshotWriter) -> Result<(), ExecutorError> {
        self.with_state(|state| state.start_export(writer))
    }

    fn import_snapshot(&mut self, reader: &mut SnapshotReader<'_>) -> Result<(), ExecutorError> {
        self.with_state(|state| snapshot::import_accounts(&state.index().database, reader))
    }

    fn attach_host(&mut self, host: ExecutorHost) {
        self.host = host;
    }

    fn stop(&mut self) -> Result<(), ExecutorError> {
        self.with_state(State::flush_changes)
    }
}
