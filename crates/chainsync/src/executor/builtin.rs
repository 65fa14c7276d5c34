//! The built-in executor: folds blocks into a state digest and persists it.

use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use chainsync_core::{BlockHash, BlockId, TokenBucket};
use chainsync_store::fs::OsFileSystem;
use chainsync_store::{DamageDetector, PinnedDirectory};

use super::{
    Acknowledgement, Batch, Block, Executor, ExecutorError, ExecutorHost, ParallelStage, Preparer,
};

const STATE_FILE_NAME: &str = "executor.state";
const PERSIST_INTERVAL: Duration = Duration::from_secs(1);
/// A body is pruned only once its state is saved, so after this many bytes the interval is a tenth.
const MAX_UNSAVED_BYTES: usize = 100_000_000;
/// Longest time in one call of `execute`, which bounds the delay of a rate change or shutdown.
const TIME_SLICE: Duration = Duration::from_millis(10);
/// Unused rate that is carried over, so that scheduling delays do not lower the mean rate.
const MAX_BURST: Duration = Duration::from_millis(50);

/// The adjustable rate limit of an executor, by default none. Clones refer to the same limit.
#[derive(Clone, Debug)]
pub struct ExecutionRate(Arc<AtomicU64>);

impl Default for ExecutionRate {
    fn default() -> Self {
        Self(Arc::new(u64::MAX.into()))
    }
}

impl ExecutionRate {
    /// Sets the limit in body bytes per second. `None` removes it; 0 blocks the executor.
    pub fn set(&self, bytes_per_second: Option<u64>) {
        self.0.store(bytes_per_second.unwrap_or(u64::MAX), Relaxed);
    }

    /// Returns the limit in body bytes per second.
    pub fn get(&self) -> Option<u64> {
        Some(self.0.load(Relaxed)).filter(|rate| *rate != u64::MAX)
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
struct State {
    block: BlockId,
    digest: [u8; 32],
}

impl State {
    fn load(directory: &PinnedDirectory) -> io::Result<Self> {
        let bytes = match directory.read_file(STATE_FILE_NAME) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(Self::default()),
            result => result?,
        };
        Ok(Self::decode(&bytes).unwrap_or_else(|| {
            tracing::warn!(
                file = STATE_FILE_NAME,
                "the executor state is corrupt; executing again from genesis"
            );
            Self::default()
        }))
    }

    fn decode(bytes: &[u8]) -> Option<Self> {
        let (content, checksum) = bytes.split_last_chunk()?;
        let (height, rest) = content.split_first_chunk()?;
        let (hash, digest) = rest.split_first_chunk()?;
        let block = BlockId { height: u64::from_le_bytes(*height), hash: BlockHash(*hash) };
        let state = Self { block, digest: digest.try_into().ok()? };
        (crc32fast::hash(content) == u32::from_le_bytes(*checksum)).then_some(state)
    }

    fn save(&self, directory: &PinnedDirectory) -> io::Result<()> {
        let height = self.block.height.to_le_bytes();
        let mut bytes = [&height[..], &self.block.hash.0, &self.digest].concat();
        bytes.extend(crc32fast::hash(&bytes).to_le_bytes());
        directory.replace_file(STATE_FILE_NAME, &bytes)
    }
}

/// Maps a digest to the one after the block at an index of the batch.
type Transition = dyn FnMut(&[u8; 32], &Batch<'_>, usize) -> Result<[u8; 32], String> + Send;

/// Folds every block into an order-dependent digest, so that a skipped, repeated or reordered
/// block shows. Persists the digest about once a second and at shutdown.
pub struct BuiltinExecutor {
    data_directory: PathBuf,
    /// Opened at the first use, by which time the node has created it.
    directory: Option<PinnedDirectory>,
    host: ExecutorHost,
    detector: DamageDetector,
    transition: Box<Transition>,
    stage: Option<ParallelStage>,
    state: State,
    durable_height: u64,
    /// Saves on its own thread, because a sync behind the store's writes can take 100 ms.
    pending_save: Option<JoinHandle<io::Result<u64>>>,
    saved_at: Instant,
    unsaved_bytes: usize,
    rate: ExecutionRate,
    /// In body bytes, with time counted from `created_at`.
    credit: TokenBucket,
    created_at: Instant,
}

impl std::fmt::Debug for BuiltinExecutor {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.debug_struct("BuiltinExecutor").field("state", &self.state).finish()
    }
}

impl BuiltinExecutor {
    /// Creates an executor that keeps its state in `data_directory`. `transition` maps the digest
    /// before a block to the digest after it, or to the reason why the block is invalid. The
    /// digest at genesis is all zeros.
    pub fn new(
        data_directory: &Path,
        mut transition: impl FnMut(&[u8; 32], &Block<'_>) -> Result<[u8; 32], String> + Send + 'static,
    ) -> Self {
        let transition = move |digest: &_, batch: &Batch<'_>, index: usize| {
            transition(digest, &batch.blocks()[index])
        };
        Self::with_stage(data_directory, None, Box::new(transition))
    }

    /// Like [`BuiltinExecutor::new`]; `transition` also gets the block's outputs of `preparer`.
    pub fn with_preparer<P: Preparer>(
        data_directory: &Path,
        preparer: P,
        mut transition: impl FnMut(&[u8; 32], &Block<'_>, &[P::Output]) -> Result<[u8; 32], String>
        + Send
        + 'static,
    ) -> Self {
        let transition = move |digest: &_, batch: &Batch<'_>, index: usize| {
            transition(digest, &batch.blocks()[index], batch.get_outputs(index))
        };
        Self::with_stage(data_directory, Some(ParallelStage::new(preparer)), Box::new(transition))
    }

    fn with_stage(
        data_directory: &Path,
        stage: Option<ParallelStage>,
        transition: Box<Transition>,
    ) -> Self {
        Self {
            data_directory: data_directory.to_owned(),
            directory: None,
            host: ExecutorHost::default(),
            detector: DamageDetector::default(),
            transition,
            stage,
            state: State::default(),
            durable_height: 0,
            pending_save: None,
            saved_at: Instant::now(),
            unsaved_bytes: 0,
            rate: ExecutionRate::default(),
            credit: TokenBucket::new(0.0, 0.0),
            created_at: Instant::now(),
        }
    }

    /// Whether `data_directory` has a saved state.
    #[cfg(feature = "cli")]
    pub(crate) fn has_saved_state(data_directory: &Path) -> bool {
        data_directory.join(STATE_FILE_NAME).exists()
    }

    /// Durably removes the saved state if it may be above `height`, since a digest cannot be
    /// rolled back. Returns whether it did.
    pub(crate) fn remove_state_above(data_directory: &Path, height: u64) -> io::Result<bool> {
        let directory = PinnedDirectory::open(&OsFileSystem::default(), data_directory)?;
        let state = DamageDetector::default().repeat_read(|| State::load(&directory))?;
        let is_above = state.map_or(true, |state| state.block.height > height);
        if is_above {
            directory.remove_file(STATE_FILE_NAME)?;
        }
        Ok(is_above)
    }

    /// The rate limit, initially none.
    pub fn rate(&self) -> ExecutionRate {
        self.rate.clone()
    }

    /// Waits until the rate limit covers `length` bytes. Returns false at `deadline`.
    fn acquire_credit(&mut self, length: usize, deadline: Instant) -> bool {
        while let Some(rate) = self.rate.get() {
            let (now, rate, length) = (Instant::now(), rate as f64, length as f64);
            self.credit.set_limit(rate, length + rate * MAX_BURST.as_secs_f64());
            if self.credit.refill(now - self.created_at) >= length && rate > 0.0 {
                self.credit.charge(length);
                break;
            }
            if now >= deadline {
                return false;
            }
            let delay = if rate > 0.0 { self.credit.compute_delay(length) } else { TIME_SLICE };
            thread::sleep(delay.min(deadline - now));
        }
        true
    }

    fn join_save(&mut self) -> io::Result<()> {
        if let Some(save) = self.pending_save.take() {
            let panicked = |_| io::Error::other("the thread that saves the state panicked");
            self.durable_height = save.join().map_err(panicked)??;
        }
        Ok(())
    }

    fn save_periodically(&mut self) -> io::Result<()> {
        if self.pending_save.as_ref().is_some_and(|save| !save.is_finished()) {
            return Ok(());
        }
        self.join_save()?;
        let (state, height) = (self.state, self.state.block.height);
        let interval =
            PERSIST_INTERVAL / if self.unsaved_bytes < MAX_UNSAVED_BYTES { 1 } else { 10 };
        if height != self.durable_height && self.saved_at.elapsed() >= interval {
            let directory = self.open_directory()?;
            let builder = thread::Builder::new().name("executor-save".into());
            self.pending_save = builder.spawn(move || state.save(&directory).map(|()| height)).ok();
            if self.pending_save.is_none() {
                // The process is at its thread limit.
                self.save_state()?;
                self.durable_height = height;
            }
            (self.saved_at, self.unsaved_bytes) = (Instant::now(), 0);
        }
        Ok(())
    }

    fn open_directory(&mut self) -> io::Result<PinnedDirectory> {
        if self.host.has_ended() {
            return Err(io::Error::other("the node has ended"));
        }
        let open = || self.host.pin_directory(&self.data_directory);
        let directory = self.directory.take().map_or_else(open, Ok)?;
        Ok(self.directory.insert(directory).clone())
    }

    fn load_state(&mut self) -> io::Result<State> {
        let result = State::load(&self.open_directory()?);
        if !self.detector.record_read(&result) {
            return result;
        }
        tracing::warn!(
            file = STATE_FILE_NAME,
            "the executor state stays unreadable; executing again from genesis"
        );
        Ok(State::default())
    }

    fn save_state(&mut self) -> io::Result<()> {
        let directory = self.open_directory()?;
        self.state.save(&directory)
    }

    fn describe_failure(&mut self, error: &io::Error) -> ExecutorError {
        self.host.report_io_error(error);
        let path = self.data_directory.join(STATE_FILE_NAME);
        ExecutorError::Failure(format!("cannot access {}: {error}", path.display()))
    }
}

impl Executor for BuiltinExecutor {
    fn start(&mut self) -> Result<Option<BlockId>, ExecutorError> {
        // Whatever the outcome of a pending save, the file holds one of the two states.
        self.join_save().ok();
        self.state = self.load_state().map_err(|error| self.describe_failure(&error))?;
        self.durable_height = self.state.block.height;
        if self.durable_height == 0 {
            return Ok(None);
        }
        // The last process may have ended between the rename and the directory sync.
        self.save_state().map_err(|error| self.describe_failure(&error))?;
        Ok(Some(self.state.block))
    }

    fn execute(&mut self, blocks: &[Block<'_>]) -> Result<Acknowledgement, ExecutorError> {
        match self.get_parallel_stage() {
            Some(stage) => stage.execute_inline(self, blocks),
            None => self.execute_batch(&Batch::new(blocks)),
        }
    }

    fn execute_batch(&mut self, batch: &Batch<'_>) -> Result<Acknowledgement, ExecutorError> {
        let deadline = Instant::now() + TIME_SLICE;
        for (index, block) in batch.blocks().iter().enumerate() {
            if !self.acquire_credit(block.body.len(), deadline) {
                break;
            }
            let digest = (self.transition)(&self.state.digest, batch, index)
                .map_err(|reason| ExecutorError::InvalidBlock { block: block.id(), reason })?;
            self.state = State { block: block.id(), digest };
            self.unsaved_bytes += block.body.len();
            if Instant::now() >= deadline {
                break;
            }
        }
        self.save_periodically().map_err(|error| self.describe_failure(&error))?;
        Ok(Acknowledgement {
            received_height: self.state.block.height,
            executed_height: self.state.block.height,
            durable_height: self.durable_height,
            state_digest: Some(self.state.digest),
        })
    }

    fn get_parallel_stage(&self) -> Option<ParallelStage> {
        self.stage.clone()
    }

    fn get_rate_limit(&self) -> Option<ExecutionRate> {
        Some(self.rate())
    }

    fn attach_host(&mut self, host: ExecutorHost) {
        self.host = host;
    }

    fn stop(&mut self) -> Result<(), ExecutorError> {
        self.join_save().ok();
        if self.state.block.height == self.durable_height {
            return Ok(());
        }
        self.save_state().map_err(|error| self.describe_failure(&error))
    }
}

#[cfg(test)]
mod tests {
    use chainsync_store::fs::memory::MemoryFileSystem;

    use super::*;

    #[test]
    fn state_that_stays_unreadable_is_computed_again() {
        let (file_system, path) = (MemoryFileSystem::new(1, true), Path::new("/"));
        let mut executor = BuiltinExecutor::new(path, |digest, _| Ok(*digest));
        executor.directory = Some(PinnedDirectory::open(&file_system, path).unwrap());
        let block = Block { height: 1, hash: BlockHash([1; 32]), header: &[], body: &[] };
        executor.execute(&[block]).unwrap();
        executor.stop().unwrap();
        file_system.make_page_unreadable(&path.join(STATE_FILE_NAME), 0).unwrap();
        executor.detector = DamageDetector::new(Duration::ZERO);
        assert!((1..DamageDetector::MIN_FAILURE_COUNT).all(|_| executor.start().is_err()));
        assert_eq!(executor.start(), Ok(None));
        executor.execute(&[block]).unwrap();
        executor.stop().unwrap();
        assert_eq!(executor.start(), Ok(Some(block.id())));
    }
}
