//! What the executor's thread shares with the driver.

use std::sync::Arc;
use std::sync::atomic::AtomicU64;

use super::ExecutorLink;
use crate::reader::BlockReader;
use crate::worker_pool::WorkerPool;

#[derive(Debug)]
pub(crate) struct ExecutorContext {
    pub(crate) link: ExecutorLink,
    pub(crate) reader: Arc<BlockReader>,
    /// The threads that read bodies back from the store.
    pub(crate) workers: Arc<WorkerPool>,
    pub(crate) executed_bytes: AtomicU64,
    pub(crate) read_back_bytes: AtomicU64,
}

impl ExecutorContext {
    pub(crate) fn new(reader: Arc<BlockReader>, workers: Arc<WorkerPool>) -> Self {
        let (link, executed_bytes, read_back_bytes) = Default::default();
        Self { link, reader, workers, executed_bytes, read_back_bytes }
    }
}
