//! What the executor's thread shares with the driver.

use std::io;
use std::num::NonZeroU64;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;

use chainsync_core::{Budget, Reservation};

use super::stage::StagePool;
use super::{ExecutorLink, ParallelStage};
use crate::Node;
use crate::reader::BlockReader;
use crate::snapshot::{Bootstrap, ImportRecord, SnapshotDirectory, SnapshotTransfer};
use crate::worker_pool::WorkerPool;

/// Returns the most memory that the stage's outputs for one run may take.
pub(super) fn compute_max_output_bytes(budget: &Budget) -> usize {
    budget.limit() / 4
}

#[derive(Debug)]
pub(crate) struct ExecutorContext {
    pub(crate) link: ExecutorLink,
    pub(crate) reader: Arc<BlockReader>,
    /// The threads that read bodies back from the store.
    pub(crate) workers: Arc<WorkerPool>,
    pub(super) stage_pool: Option<StagePool>,
    /// Holds the stage's outputs for one maximum-size body. The reserve of the next commit covers only
    /// that body, and downloads take all other memory as soon as it is freed.
    pub(super) output_reserve: Budget,
    /// Covers `output_reserve`.
    _output_reservation: Option<Reservation>,
    /// The number of tasks so far, which orders them.
    pub(super) task_count: AtomicU64,
    pub(crate) executed_bytes: AtomicU64,
    pub(crate) read_back_bytes: AtomicU64,
    pub(crate) snapshots: Arc<SnapshotDirectory>,
    pub(crate) transfer: Arc<SnapshotTransfer>,
    pub(super) snapshot_interval: Option<NonZeroU64>,
    pub(crate) bootstrap: Option<Bootstrap>,
    pub(crate) import_record: ImportRecord,
}

impl ExecutorContext {
    pub(crate) fn new(
        node: &Node,
        reader: Arc<BlockReader>,
        workers: Arc<WorkerPool>,
        stage: Option<ParallelStage>,
    ) -> io::Result<Self> {
        let (link, task_count, executed_bytes, read_back_bytes) = Default::default();
        let budget = reader.memory.budget();
        let output_bytes =
            stage.as_ref().map_or(0, |it| it.compute_output_bytes(node.chain.max_body_length()));
        let output_reservation =
            budget.try_reserve(output_bytes.min(compute_max_output_bytes(budget)), 0);
        let stage_pool = stage.map(|stage| StagePool::start(stage, &reader.inputs)).transpose()?;
        let genesis_hash = node.chain.hash_header(node.chain.genesis_header());
        let bootstrap = (node.fetches_snapshots || node.snapshot_file.is_some()).then(|| {
            Bootstrap::new(node.snapshot_file.clone(), genesis_hash, node.fetches_snapshots)
        });
        Ok(Self {
            link,
            reader,
            workers,
            stage_pool,
            output_reserve: Budget::new(output_reservation.as_ref().map_or(0, Reservation::bytes)),
            _output_reservation: output_reservation,
            task_count,
            executed_bytes,
            read_back_bytes,
            snapshots: Arc::new(SnapshotDirectory::open(&node.data_directory)),
            transfer: Arc::new(SnapshotTransfer::new(node)),
            snapshot_interval: node.snapshot_interval,
            bootstrap,
            import_record: ImportRecord::default(),
        })
    }

    pub(super) fn get_stage(&self) -> Option<&ParallelStage> {
        self.stage_pool.as_ref().map(|pool| &pool.stage)
    }
}
