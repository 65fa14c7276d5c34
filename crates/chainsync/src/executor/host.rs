//! What an executor can ask of the node that runs it.

use std::io;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};

use chainsync_store::PinnedDirectory;
use chainsync_store::fs::OsFileSystem;
use parking_lot::Mutex;

/// The node, as an executor that keeps its state in the data directory sees it. The default value
/// belongs to no node.
#[derive(Clone, Debug, Default)]
pub struct ExecutorHost {
    pub(super) is_abandoned: Arc<AtomicBool>,
    pub(super) disk_error_kind: Arc<Mutex<Option<io::ErrorKind>>>,
    /// The directory that the node has locked.
    pub(super) data_directory: Option<PinnedDirectory>,
    pub(super) reserved_bytes: Arc<AtomicU64>,
}

impl ExecutorHost {
    /// Whether the node has ended without waiting for the executor. Another process may then own
    /// the data directory, so the executor must not write to it.
    pub fn has_ended(&self) -> bool {
        self.is_abandoned.load(Relaxed)
    }

    /// Opens the directory at `path`. A path in the data directory is looked up in the directory that
    /// the node has locked, whatever has been mounted or moved there since.
    pub fn pin_directory(&self, path: &Path) -> io::Result<PinnedDirectory> {
        let path = std::path::absolute(path)?;
        let resolved_path = self.data_directory.as_ref().map(|it| it.resolve_path(&path));
        PinnedDirectory::open(&OsFileSystem::default(), &resolved_path.unwrap_or(path))
    }

    /// Makes bodies wait rather than leave less than `bytes` free on the disk of the data directory.
    /// A pruned node frees space only after a save, so `bytes` must cover the executor's next one.
    pub fn reserve_disk_space(&self, bytes: u64) {
        self.reserved_bytes.store(bytes, Relaxed);
    }

    /// Names `error` as the cause of the [`crate::ExecutorError::Failure`] that the executor
    /// returns next. The node treats a full or failing disk as a storage fault of its own.
    pub fn report_io_error(&self, error: &io::Error) {
        let is_fault =
            chainsync_store::is_disk_full(error) || chainsync_store::is_media_error(error);
        *self.disk_error_kind.lock() = is_fault.then(|| error.kind());
    }
}
