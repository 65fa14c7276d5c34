//! What the executor's thread shares with the driver.

use std::io;
use std::num::NonZeroU64;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;

use super::stage::StagePool;
use super::{ExecutorLink, ParallelStage};
use crate::Node;
use crate::reader::BlockReader;
use crate::snapshot::{Bootstrap, ImportRecord, SnapshotDirectory, SnapshotTransfer};
use crate::worker_pool::WorkerPool;

#[derive(Debug)]
pub(crate) struct ExecutorContext {
    pub(crate) link: ExecutorLink,
    pub(crate) reader: Arc<BlockReader>,
    /// The threads that read bodies back from the store.
    pub(crate) workers: Arc<WorkerPool>,
    pub(super) stage_pool: Option<StagePool>,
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
