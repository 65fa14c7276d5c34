//! What an executor can ask of the node that runs it.

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use parking_lot::Mutex;

/// The node, as an executor that keeps its state in the data directory sees it. The default value
/// belongs to no node.
#[derive(Clone, Debug, Default)]
pub struct ExecutorHost {
    pub(super) is_abandoned: Arc<AtomicBool>,
    pub(super) disk_error_kind: Arc<Mutex<Option<io::ErrorKind>>>,
}

impl ExecutorHost {
    /// Whether the node has ended without waiting for the executor. Another process may then own
    /// the data directory, so the executor must not write to it.
    pub fn has_ended(&self) -> bool {
        self.is_abandoned.load(Relaxed)
    }

    /// Names `error` as the cause of the [`crate::ExecutorError::Failure`] that the executor
    /// returns next. The node treats a full or failing disk as a storage fault of its own.
    pub fn report_io_error(&self, error: &io::Error) {
        let is_fault =
            chainsync_store::is_disk_full(error) || chainsync_store::is_media_error(error);
        *self.disk_error_kind.lock() = is_fault.then(|| error.kind());
    }
}
