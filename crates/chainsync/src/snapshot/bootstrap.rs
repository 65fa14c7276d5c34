//! Starts an empty executor from a snapshot that the anchor names.

use std::fs::File;
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::PathBuf;

use chainsync_core::{Anchor, BlockHash, BlockId};
use parking_lot::Mutex;

use super::manifest::describe_defect;
use super::{SnapshotManifest, SnapshotReader};
use crate::{Executor, ExecutorError};

/// The inode of a file and the time of its last change.
type FileVersion = (u64, i64, i64);

#[derive(Debug)]
pub(crate) struct Bootstrap {
    path: PathBuf,
    genesis_hash: BlockHash,
    anchor: Mutex<Anchor>,
    /// The node retries several times a second, which must not repeat the import up to a corrupt chunk.
    known_defect: Mutex<Option<(FileVersion, String)>>,
}

impl Bootstrap {
    pub(crate) fn new(path: PathBuf, genesis_hash: BlockHash, anchor: Anchor) -> Self {
        Self { path, genesis_hash, anchor: anchor.into(), known_defect: Mutex::default() }
    }

    pub(crate) fn set_anchor(&self, anchor: &Anchor) {
        self.anchor.lock().clone_from(anchor);
    }

    /// A checkpoint's block is always within the commit limit.
    fn check_manifest(&self, manifest: &SnapshotManifest, format: Option<&str>) -> io::Result<()> {
        let (anchor, BlockId { height, hash }) = (self.anchor.lock(), manifest.block);
        let id = manifest.compute_id();
        Err(describe_defect(if manifest.genesis_hash != self.genesis_hash {
            "it is of another chain".into()
        } else if anchor.snapshots.get(&height) != Some(&id)
            || anchor.checkpoints.get(&height) != Some(&hash)
        {
            let id = hex::encode(id);
            format!("the anchor has no checkpoint at height {height} with snapshot = \"{id}\"")
        } else if format != Some(&manifest.format) {
            let expected = format.unwrap_or("none");
            format!("it has the format {}, but the executor's is {expected}", manifest.format)
        } else {
            return Ok(());
        }))
    }

    /// Imports the snapshot into `executor`, which has started empty, and starts it again. Returns
    /// its position, which is `None` if the file does not exist.
    pub(crate) fn import_snapshot(
        &self,
        executor: &mut dyn Executor,
        is_cancelled: &dyn Fn() -> bool,
    ) -> Result<Option<BlockId>, ExecutorError> {
        let path = self.path.display();
        let describe_error =
            |error: io::Error| ExecutorError::Failure(format!("snapshot_file {path}: {error}"));
        let file = match File::open(&self.path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => {
                tracing::warn!(%path, "snapshot_file does not exist; executing from genesis");
                return Ok(None);
            }
            file => file.map_err(describe_error)?,
        };
        let metadata = file.metadata().map_err(describe_error)?;
        let version = (metadata.ino(), metadata.ctime(), metadata.ctime_nsec());
        if let Some((_, defect)) = self.known_defect.lock().as_ref().filter(|it| it.0 == version) {
            return Err(describe_error(describe_defect(defect)));
        }
        let manifest = SnapshotManifest::read_file(&file).map_err(describe_error)?;
        let format = executor.get_snapshot_format();
        self.check_manifest(&manifest, format.as_deref()).map_err(describe_error)?;
        let (block, bytes) = (manifest.block, manifest.byte_count);
        let mut reader =
            SnapshotReader::open(file, manifest, is_cancelled).map_err(describe_error)?;
        tracing::info!(height = block.height, bytes, "importing a snapshot");
        let result = executor.import_snapshot(&mut reader);
        if let Some(error) = reader.error {
            if error.kind() == io::ErrorKind::InvalidData {
                *self.known_defect.lock() = Some((version, error.to_string()));
            }
            return Err(describe_error(error));
        }
        match result.and_then(|()| executor.start())? {
            Some(position) if position == block => Ok(Some(block)),
            position => Err(ExecutorError::Failure(format!(
                "its position after the import of a snapshot is {position:?}, expected {block:?}"
            ))),
        }
    }
}
