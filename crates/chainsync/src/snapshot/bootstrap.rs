//! Imports a snapshot into an empty executor, from `snapshot_file` or from the peers.

use std::fs::File;
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use chainsync_core::{BlockHash, BlockId, SnapshotId, SnapshotProgress};
use parking_lot::Mutex;

use super::manifest::describe_defect;
use super::{SnapshotManifest, SnapshotReader};
use crate::{Executor, ExecutorError};

/// The inode of a file and the time of its last change.
type FileVersion = (u64, i64, i64);

/// An open `snapshot_file`, whose chunks are not verified yet.
#[derive(Debug)]
pub(crate) struct LocalSnapshot {
    file: File,
    version: FileVersion,
    pub(crate) manifest: SnapshotManifest,
}

#[derive(Debug)]
pub(crate) struct Bootstrap {
    path: Option<PathBuf>,
    genesis_hash: BlockHash,
    /// Whether the node may fetch a snapshot from its peers.
    pub(crate) allows_transfer: bool,
    /// The node retries several times a second, which must not repeat the import up to a corrupt chunk.
    known_defect: Mutex<Option<(FileVersion, String)>>,
    /// The last import, and the bytes that it has read.
    import: Mutex<Option<(SnapshotManifest, Arc<AtomicU64>)>>,
}

impl Bootstrap {
    pub(crate) fn new(
        path: Option<PathBuf>,
        genesis_hash: BlockHash,
        allows_transfer: bool,
    ) -> Self {
        let (known_defect, import) = Default::default();
        Self { path, genesis_hash, allows_transfer, known_defect, import }
    }

    fn check_manifest(&self, manifest: &SnapshotManifest, format: &str) -> io::Result<()> {
        Err(describe_defect(if manifest.genesis_hash != self.genesis_hash {
            "it is of another chain".into()
        } else if manifest.format != format {
            format!("it has the format {}, but the executor's is {format}", manifest.format)
        } else {
            return Ok(());
        }))
    }

    fn describe_file_error(&self, error: io::Error) -> ExecutorError {
        let path = self.path.clone().unwrap_or_default();
        ExecutorError::Failure(format!("snapshot_file {}: {error}", path.display()))
    }

    /// Returns `None` if `snapshot_file` is not set or does not exist. `format` is the executor's.
    pub(crate) fn open_file(&self, format: &str) -> Result<Option<LocalSnapshot>, ExecutorError> {
        let Some(path) = &self.path else { return Ok(None) };
        let open_snapshot = || {
            let file = File::open(path)?;
            let metadata = file.metadata()?;
            let version = (metadata.ino(), metadata.ctime(), metadata.ctime_nsec());
            if let Some((_, defect)) =
                self.known_defect.lock().as_ref().filter(|it| it.0 == version)
            {
                return Err(describe_defect(defect));
            }
            let manifest = SnapshotManifest::read_file(&file)?;
            self.check_manifest(&manifest, format)?;
            Ok(LocalSnapshot { file, version, manifest })
        };
        match open_snapshot() {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
            result => result.map(Some).map_err(|error| self.describe_file_error(error)),
        }
    }

    pub(crate) fn warn_of_missing_file(&self) {
        self.path.iter().for_each(|path| tracing::warn!(?path, "snapshot_file does not exist"));
    }

    /// Like [`Bootstrap::import_chunks`], for a file whose manifest the coordinator has accepted.
    pub(crate) fn import_file(
        &self,
        LocalSnapshot { file, version, manifest }: LocalSnapshot,
        executor: &mut dyn Executor,
        is_cancelled: &dyn Fn() -> bool,
    ) -> Result<BlockId, ExecutorError> {
        let result = SnapshotReader::open(file, manifest, is_cancelled)
            .and_then(|reader| self.import_chunks(reader, executor));
        result.map_err(|error| {
            if error.kind() == io::ErrorKind::InvalidData {
                *self.known_defect.lock() = Some((version, error.to_string()));
            }
            self.describe_file_error(error)
        })?
    }

    /// Like [`Bootstrap::import_chunks`], for the reader of a transfer.
    pub(crate) fn import_transfer(
        &self,
        reader: io::Result<SnapshotReader<'_>>,
        executor: &mut dyn Executor,
        format: &str,
    ) -> Result<BlockId, ExecutorError> {
        let result = reader.and_then(|reader| {
            self.check_manifest(reader.manifest(), format)?;
            self.import_chunks(reader, executor)
        });
        result.map_err(|it| {
            ExecutorError::Failure(format!("cannot import the peers' snapshot: {it}"))
        })?
    }

    /// Imports into `executor`, which has started empty, and starts it again. Returns the error of
    /// `reader`, or else the executor's position.
    fn import_chunks(
        &self,
        mut reader: SnapshotReader<'_>,
        executor: &mut dyn Executor,
    ) -> io::Result<Result<BlockId, ExecutorError>> {
        let manifest = reader.manifest().clone();
        let block = manifest.block;
        tracing::info!(height = block.height, bytes = manifest.byte_count, "importing a snapshot");
        *self.import.lock() = Some((manifest, reader.read_bytes.clone()));
        let result = executor.import_snapshot(&mut reader);
        reader.error.map_or(Ok(()), Err)?;
        Ok(result.and_then(|()| executor.start()).and_then(|position| {
            position.filter(|it| *it == block).ok_or_else(|| {
                ExecutorError::Failure(format!(
                    "its position after the import of a snapshot is {position:?}, expected {block:?}"
                ))
            })
        }))
    }

    /// Forgets the last import, whose state the executor does not have.
    pub(crate) fn reset_import_progress(&self) {
        *self.import.lock() = None;
    }

    /// Returns the progress of the last import, as if all its chunks had been received.
    pub(crate) fn get_import_progress(&self) -> Option<(SnapshotId, SnapshotProgress)> {
        let import = self.import.lock();
        let (manifest, read_bytes) = import.as_ref()?;
        let progress = SnapshotProgress {
            total_bytes: Some(manifest.byte_count),
            received_bytes: manifest.byte_count,
            imported_bytes: read_bytes.load(Relaxed),
            ..SnapshotProgress::default()
        };
        Some((manifest.to_snapshot_id(), progress))
    }
}
