//! The interface to the engine that executes blocks.

mod batch;
mod bootstrap;
mod builtin;
mod check;
mod context;
mod export_schedule;
mod feed;
mod host;
mod link;
mod null;
mod preparer;
mod slot;
mod stage;
mod throughput;
mod unconfirmed;
mod worker;

use chainsync_core::{BlockHash, BlockId};

use crate::{SnapshotReader, SnapshotWriter};

pub use batch::Batch;
pub use builtin::{BuiltinExecutor, ExecutionRate};
pub(crate) use context::ExecutorContext;
pub use host::ExecutorHost;
pub(crate) use link::{ExecutorLink, Grant};
pub(crate) use null::NullExecutor;
pub use preparer::{BlockPart, Preparer};
pub(crate) use stage::Outputs;
pub use stage::{ParallelStage, PreparedBlocks};
pub(crate) use worker::run_executor;

/// A verified block. It is durable and within the commit limit, unless the executor has asked for
/// unconfirmed ones.
#[derive(Clone, Copy, Debug)]
pub struct Block<'a> {
    /// Number of ancestors.
    pub height: u64,
    /// Hash of `header`.
    pub hash: BlockHash,
    /// The raw header.
    pub header: &'a [u8],
    /// The raw body.
    pub body: &'a [u8],
}

impl Block<'_> {
    /// The block's height and hash.
    pub fn id(&self) -> BlockId {
        BlockId { height: self.height, hash: self.hash }
    }
}

/// An executor's cumulative progress: `durable_height <= executed_height <= received_height`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Acknowledgement {
    /// The last block that the executor has taken. The next batch starts above it.
    pub received_height: u64,
    /// The last block that it has accepted. The node may report this height as committed.
    pub executed_height: u64,
    /// The last final block whose effects survive a crash. The node never prunes above it.
    pub durable_height: u64,
    /// A digest of the state at `executed_height`, which the node shows in its status.
    pub state_digest: Option<[u8; 32]>,
}

impl Acknowledgement {
    /// Acknowledges that every block up to `height` is executed and durable.
    pub fn durable_at(height: u64) -> Self {
        Self {
            received_height: height,
            executed_height: height,
            durable_height: height,
            state_digest: None,
        }
    }
}

/// Why an executor did not accept a block.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ExecutorError {
    /// A verdict: `block` breaks the chain's rules. The executor has accepted every block before
    /// it, and discards `block` and all that it received after it. The node marks the branch
    /// invalid, durably. The next batch starts at the height of `block`: on another branch, or with
    /// the same block if its mark was cleared or the node could not verify its first copy.
    #[error("block at height {} is invalid: {reason}", block.height)]
    InvalidBlock {
        /// The rejected block.
        block: BlockId,
        /// The rule that it breaks.
        reason: String,
    },
    /// No verdict: the executor is unavailable. The node calls [`Executor::start`] again until
    /// it succeeds.
    #[error("{0}")]
    Failure(String),
}

/// Executes blocks in height order.
///
/// All methods run on one thread that does nothing else, and may block. A method that returns
/// within about 100 ms keeps the reported height current. At shutdown the node waits two seconds
/// for that thread and then abandons it.
pub trait Executor: Send + 'static {
    /// Returns the last durable block, or `None` if the state is empty. The next batch starts
    /// above it, so the executor persists or discards everything later.
    ///
    /// Called once the data directory is locked, and again after an [`ExecutorError::Failure`], a
    /// storage fault, or a conflict over blocks that the executor has not yet reported as durable.
    /// The position may differ each time.
    fn start(&mut self) -> Result<Option<BlockId>, ExecutorError>;

    /// Takes a prefix of `blocks`, which are consecutive and start above the last
    /// [`Acknowledgement::received_height`]. The rest is offered again at once, so an executor
    /// that can take nothing should first wait a few milliseconds.
    ///
    /// `blocks` is empty when the node only collects the acknowledgement: every millisecond while
    /// received blocks are not yet executed, and otherwise about every 100 ms.
    fn execute(&mut self, blocks: &[Block<'_>]) -> Result<Acknowledgement, ExecutorError>;

    /// Like [`Executor::execute`], with the outputs of the parallel stage and the checkpoint's
    /// coverage. This is the method that the node calls.
    fn execute_batch(&mut self, batch: &Batch<'_>) -> Result<Acknowledgement, ExecutorError> {
        self.execute(batch.blocks())
    }

    /// Returns the work that the node runs on all cores ahead of [`Executor::execute_batch`].
    /// Called once, before the data directory is locked.
    fn get_parallel_stage(&self) -> Option<ParallelStage> {
        None
    }

    /// Returns how many files and sockets the executor may have open, if that is more than a few.
    /// The node leaves them out of the limit that it divides among connections.
    fn max_descriptor_count(&self) -> usize {
        0
    }

    /// Returns how many blocks above the commit limit the executor takes, and so can revert. Called
    /// after each [`Executor::start`], which returns a final block and reverts all later ones.
    ///
    /// From `confirmation_depth` up, every block that only the work rule allows is first unconfirmed,
    /// and becomes final once it has its depth at an executed block.
    fn max_unconfirmed_count(&self) -> u64 {
        0
    }

    /// Returns whether the executor takes no further unconfirmed block until one is finalized. The node
    /// then finalizes the lowest one within the commit limit, with the depth that the executor could hold.
    fn is_undo_log_full(&self) -> bool {
        false
    }

    /// Undoes the blocks above `block`, which are unconfirmed and executed. The next batch starts
    /// above `block`.
    fn revert(&mut self, _block: BlockId) -> Result<(), ExecutorError> {
        Err(ExecutorError::Failure(
            "it takes unconfirmed blocks, but does not implement revert".into(),
        ))
    }

    /// Makes the executed, unconfirmed blocks up to `block` final.
    fn finalize(&mut self, _block: BlockId) -> Result<(), ExecutorError> {
        Err(ExecutorError::Failure(
            "it takes unconfirmed blocks, but does not implement finalize".into(),
        ))
    }

    /// Returns the name of the layout of this executor's snapshots, if it has any: 1 to 64 printable
    /// ASCII characters without a space. Called after each [`Executor::start`].
    fn get_snapshot_format(&self) -> Option<String> {
        None
    }

    /// Starts to export the state after [`SnapshotWriter::block`], which is the last final block.
    /// Equal states must give equal chunks. Commits wait for this call, so a large state is written
    /// by another thread, from a view that later blocks do not change.
    fn export_snapshot(&mut self, _writer: SnapshotWriter) -> Result<(), ExecutorError> {
        Err(ExecutorError::Failure("it has a snapshot format, but no export_snapshot".into()))
    }

    /// Reads all chunks into the empty state, and makes them durable together with the manifest's
    /// block as the position. After an error or a crash, [`Executor::start`] must find an empty state
    /// or the whole snapshot. That call always follows.
    fn import_snapshot(&mut self, _reader: &mut SnapshotReader<'_>) -> Result<(), ExecutorError> {
        Err(ExecutorError::Failure("it has a snapshot format, but no import_snapshot".into()))
    }

    /// Returns the limit that the config key `execution_rate` sets, if the executor obeys one.
    fn get_rate_limit(&self) -> Option<ExecutionRate> {
        None
    }

    /// Called once, before the first [`Executor::start`].
    fn attach_host(&mut self, _host: ExecutorHost) {}

    /// Tells a pipelined executor to drop the blocks that it has received and not yet executed.
    /// [`Executor::start`] or [`Executor::stop`] follows, but only once a storage fault has ended.
    fn cancel_pending_blocks(&mut self) {}

    /// Persists the state at shutdown. Called only if [`Executor::start`] has succeeded since the
    /// last [`ExecutorError::Failure`].
    fn stop(&mut self) -> Result<(), ExecutorError> {
        Ok(())
    }
}

impl Executor for Box<dyn Executor> {
    fn start(&mut self) -> Result<Option<BlockId>, ExecutorError> {
        (**self).start()
    }

    fn execute(&mut self, blocks: &[Block<'_>]) -> Result<Acknowledgement, ExecutorError> {
        (**self).execute(blocks)
    }

    fn execute_batch(&mut self, batch: &Batch<'_>) -> Result<Acknowledgement, ExecutorError> {
        (**self).execute_batch(batch)
    }

    fn get_parallel_stage(&self) -> Option<ParallelStage> {
        (**self).get_parallel_stage()
    }

    fn max_descriptor_count(&self) -> usize {
        (**self).max_descriptor_count()
    }

    fn max_unconfirmed_count(&self) -> u64 {
        (**self).max_unconfirmed_count()
    }

    fn is_undo_log_full(&self) -> bool {
        (**self).is_undo_log_full()
    }

    fn revert(&mut self, block: BlockId) -> Result<(), ExecutorError> {
        (**self).revert(block)
    }

    fn finalize(&mut self, block: BlockId) -> Result<(), ExecutorError> {
        (**self).finalize(block)
    }

    fn get_snapshot_format(&self) -> Option<String> {
        (**self).get_snapshot_format()
    }

    fn export_snapshot(&mut self, writer: SnapshotWriter) -> Result<(), ExecutorError> {
        (**self).export_snapshot(writer)
    }

    fn import_snapshot(&mut self, reader: &mut SnapshotReader<'_>) -> Result<(), ExecutorError> {
        (**self).import_snapshot(reader)
    }

    fn get_rate_limit(&self) -> Option<ExecutionRate> {
        (**self).get_rate_limit()
    }

    fn attach_host(&mut self, host: ExecutorHost) {
        (**self).attach_host(host)
    }

    fn cancel_pending_blocks(&mut self) {
        (**self).cancel_pending_blocks()
    }

    fn stop(&mut self) -> Result<(), ExecutorError> {
        (**self).stop()
    }
}
