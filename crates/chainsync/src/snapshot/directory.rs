//! The snapshots that this node's own executor has produced.

use std::fs::{self, File};
use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, OnceLock, Weak};

use chainsync_core::{BlockHash, BlockId, SnapshotId};
use chainsync_store::PinnedDirectory;
use chainsync_store::fs::{FileSystem, OsFileSystem};
use parking_lot::Mutex;

use super::{SnapshotManifest, SnapshotWriter};

pub(super) const DIRECTORY_NAME: &str = "snapshots";
/// Has the ids of the snapshots that the executor has exported. It is beside the directory, so that a
/// copy of another node's directory does not replace it.
const EXPORTS_FILE_NAME: &str = "exported_snapshots";
const PARTIAL_FILE_NAME: &str = "partial";
const FILE_SUFFIX: &str = ".snapshot";
/// The older one stays for a transfer that started before the newer one existed.
pub(super) const RETAINED_COUNT: usize = 2;
/// What bodies leave for headers and commits, beside the executor's reserve.
const MIN_FREE_BYTES: u64 = 16 << 20;

#[derive(Debug)]
pub(crate) struct SnapshotDirectory {
    path: PathBuf,
    /// The data directory that the node has locked, and the path of this one through it.
    pinned: OnceLock<(PinnedDirectory, PathBuf)>,
    /// See [`crate::ExecutorHost::reserve_disk_space`].
    pub(crate) reserved_bytes: OnceLock<Arc<AtomicU64>>,
    /// The cancellation flag of the export in progress.
    export: Mutex<Weak<AtomicBool>>,
    /// The result of [`SnapshotDirectory::read_manifests`] after the last export.
    manifests: Mutex<Vec<SnapshotManifest>>,
}

impl SnapshotDirectory {
    /// Only reads, so the data directory need not be locked.
    pub(crate) fn open(data_directory: &Path) -> Self {
        let (pinned, reserved_bytes, export, manifests) = Default::default();
        let directory = Self {
            path: data_directory.join(DIRECTORY_NAME),
            pinned,
            reserved_bytes,
            export,
            manifests,
        };
        *directory.manifests.lock() = directory.read_manifests();
        directory
    }

    /// Makes every later access use `data_directory`, whatever is mounted or moved to its path.
    pub(crate) fn pin_data_directory(&self, data_directory: &PinnedDirectory) {
        let path = data_directory.get_stable_path().join(DIRECTORY_NAME);
        self.pinned.get_or_init(|| (data_directory.clone(), path));
    }

    pub(super) fn get_path(&self) -> &Path {
        self.pinned.get().map_or(&self.path, |(_, path)| path)
    }

    /// Returns `message` with the configured path in place of the pinned one, which only this process has.
    pub(super) fn replace_pinned_path(&self, message: &str) -> String {
        message.replace(&*self.get_path().to_string_lossy(), &self.path.to_string_lossy())
    }

    /// Fails if `length` more bytes would take the space that the node needs to go on. A
    /// snapshot is optional, and nothing would remove a finished one from a full disk.
    pub(super) fn check_free_space(&self, length: usize) -> io::Result<()> {
        let Some(reserved_bytes) = self.reserved_bytes.get() else { return Ok(()) };
        let free_bytes =
            OsFileSystem::default().get_free_bytes(self.get_path()).unwrap_or(u64::MAX);
        check_remaining_bytes(
            free_bytes.saturating_sub(length as u64),
            reserved_bytes.load(Relaxed),
        )
    }

    pub(super) fn get_partial_path(&self) -> PathBuf {
        self.get_path().join(PARTIAL_FILE_NAME)
    }

    pub(crate) fn get_snapshot_path(&self, height: u64) -> PathBuf {
        self.get_path().join(format!("{height}{FILE_SUFFIX}"))
    }

    /// In ascending order.
    pub(crate) fn list_heights(&self) -> Vec<u64> {
        let entries = fs::read_dir(self.get_path()).into_iter().flatten().flatten();
        let mut heights: Vec<u64> = entries
            .filter_map(|entry| entry.file_name().to_str()?.strip_suffix(FILE_SUFFIX)?.parse().ok())
            .collect();
        heights.sort_unstable();
        heights
    }

    /// Returns the readable manifests that the executor has exported, in ascending order of height.
    pub(crate) fn read_manifests(&self) -> Vec<SnapshotManifest> {
        let read_manifest =
            |height| SnapshotManifest::read_file(&File::open(self.get_snapshot_path(height))?);
        let ids = fs::read(self.get_path().with_file_name(EXPORTS_FILE_NAME)).unwrap_or_default();
        let manifests = self.list_heights().into_iter().flat_map(read_manifest);
        manifests.filter(|it| ids.as_chunks().0.contains(&it.compute_id())).collect()
    }

    pub(crate) fn get_newest_manifest(&self) -> Option<SnapshotManifest> {
        self.manifests.lock().last().cloned()
    }

    pub(crate) fn list_exported_snapshots(&self) -> Vec<SnapshotId> {
        self.manifests.lock().iter().map(SnapshotManifest::to_snapshot_id).collect()
    }

    /// Durably records that the executor has exported `manifest`.
    fn record_export(&self, manifest: &SnapshotManifest) -> io::Result<()> {
        let ids = Vec::from_iter(
            self.manifests.lock().iter().chain([manifest]).flat_map(SnapshotManifest::compute_id),
        );
        let path = self.get_path().with_file_name(EXPORTS_FILE_NAME);
        let temporary_path = path.with_extension("new");
        let mut file = File::create(&temporary_path)?;
        file.write_all(&ids)?;
        file.sync_all()?;
        fs::rename(temporary_path, path)?;
        File::open(self.get_path().join(".."))?.sync_all()
    }

    pub(crate) fn is_exporting(&self) -> bool {
        self.export.lock().strong_count() > 0
    }

    pub(crate) fn cancel_export(&self) {
        if let Some(is_cancelled) = self.export.lock().upgrade() {
            is_cancelled.store(true, Relaxed);
        }
    }

    /// Returns `None` if an export is in progress, or if the snapshot would not be retained.
    pub(crate) fn start_export(
        self: &Arc<Self>,
        genesis_hash: BlockHash,
        block: BlockId,
        format: &str,
    ) -> io::Result<Option<SnapshotWriter>> {
        let higher_count = self.list_heights().iter().filter(|it| **it > block.height).count();
        if self.is_exporting() || higher_count >= RETAINED_COUNT {
            return Ok(None);
        }
        fs::create_dir_all(self.get_path())?;
        let file = File::create(self.get_partial_path())?;
        let is_cancelled = Arc::default();
        *self.export.lock() = Arc::downgrade(&is_cancelled);
        let (format, (chunk_count, byte_count, root)) = (format.into(), Default::default());
        let manifest =
            SnapshotManifest { genesis_hash, block, format, chunk_count, byte_count, root };
        Ok(Some(SnapshotWriter::new(self.clone(), file, manifest, is_cancelled)))
    }

    /// Renames the partial file, which is complete and synced, and removes the oldest snapshots.
    pub(super) fn publish_snapshot(&self, manifest: &SnapshotManifest) -> io::Result<()> {
        let (height, id) = (manifest.block.height, hex::encode(manifest.compute_id()));
        self.record_export(manifest)?;
        fs::rename(self.get_partial_path(), self.get_snapshot_path(height))?;
        File::open(self.get_path())?.sync_all()?;
        for height in self.list_heights().into_iter().rev().skip(RETAINED_COUNT) {
            fs::remove_file(self.get_snapshot_path(height))?;
        }
        let manifests = self.read_manifests();
        *self.manifests.lock() = manifests;
        tracing::info!(height, id, bytes = manifest.byte_count, "wrote a snapshot");
        Ok(())
    }

    /// Durably removes the snapshots above `height`.
    pub(crate) fn remove_snapshots_above(&self, height: u64) -> io::Result<()> {
        for height in self.list_heights().into_iter().filter(|it| *it > height) {
            fs::remove_file(self.get_snapshot_path(height))?;
            File::open(self.get_path())?.sync_all()?;
        }
        Ok(())
    }
}

/// Fails if `remaining_bytes` is less than what bodies leave free beside the executor's `reserved_bytes`.
pub(super) fn check_remaining_bytes(remaining_bytes: u64, reserved_bytes: u64) -> io::Result<()> {
    let min_bytes = reserved_bytes.saturating_add(MIN_FREE_BYTES);
    if remaining_bytes >= min_bytes {
        return Ok(());
    }
    let message = format!("it would leave less than {} MiB free for the node", min_bytes >> 20);
    Err(io::Error::new(io::ErrorKind::StorageFull, message))
}
