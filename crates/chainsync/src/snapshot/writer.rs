//! Writes one snapshot file.

use std::fs::{self, File};
use std::io::{self, Write};
use std::ops::ControlFlow;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use chainsync_core::BlockId;

use super::manifest::{ChunkEntry, MAX_CHUNK_COUNT};
use super::{SnapshotDirectory, SnapshotManifest};

/// Bounds the dirty page cache, and the time of one sync.
const SYNC_INTERVAL_BYTES: u64 = 16 << 20;

/// The argument of [`crate::Executor::export_snapshot`]. Dropping it abandons the snapshot.
#[derive(Debug)]
pub struct SnapshotWriter {
    directory: Arc<SnapshotDirectory>,
    /// `None` once the snapshot is finished or abandoned.
    file: Option<File>,
    manifest: SnapshotManifest,
    table: Vec<ChunkEntry>,
    /// Declared last, because the directory starts no other export while this exists.
    is_cancelled: Arc<AtomicBool>,
}

impl SnapshotWriter {
    pub(super) fn new(
        directory: Arc<SnapshotDirectory>,
        file: File,
        manifest: SnapshotManifest,
        is_cancelled: Arc<AtomicBool>,
    ) -> Self {
        Self { directory, file: Some(file), manifest, table: Vec::new(), is_cancelled }
    }

    /// The block whose state is to be exported.
    pub fn block(&self) -> BlockId {
        self.manifest.block
    }

    /// Appends a chunk of 1 to [`SnapshotManifest::MAX_CHUNK_LENGTH`] bytes. Breaks if the node has
    /// abandoned the snapshot, such as on a full disk; the node logs why.
    pub fn write_chunk(&mut self, chunk: &[u8]) -> ControlFlow<()> {
        self.access_file(|writer, mut file| {
            let SnapshotManifest { chunk_count, byte_count, .. } = &mut writer.manifest;
            let max_length = SnapshotManifest::MAX_CHUNK_LENGTH;
            if !SnapshotManifest::is_valid_length(chunk.len()) || *chunk_count == MAX_CHUNK_COUNT {
                return Err(io::Error::other(format!(
                    "chunk {chunk_count} has {} bytes; expected at most {MAX_CHUNK_COUNT} chunks \
                     of 1 to {max_length} bytes",
                    chunk.len()
                )));
            }
            writer.directory.check_free_space(chunk.len())?;
            file.write_all(chunk)?;
            if *byte_count % SYNC_INTERVAL_BYTES + chunk.len() as u64 >= SYNC_INTERVAL_BYTES {
                file.sync_data()?;
            }
            (*chunk_count, *byte_count) = (*chunk_count + 1, *byte_count + chunk.len() as u64);
            let (length, hash) = (chunk.len() as u32, blake3::hash(chunk).into());
            writer.table.push(ChunkEntry { length, hash });
            writer.file = Some(file);
            Ok(())
        })
    }

    /// Makes the snapshot durable and visible, unless the node has abandoned it.
    pub fn finish(mut self) {
        self.manifest.root =
            self.manifest.create_chain().compute_hashes(&self.table)[self.table.len()].0;
        let _ = self.access_file(|writer, mut file| {
            file.write_all(&Vec::from_iter(writer.table.iter().flat_map(ChunkEntry::encode)))?;
            file.write_all(&writer.manifest.encode_trailer())?;
            file.sync_all()?;
            writer.check_cancellation()?;
            writer.directory.publish_snapshot(&writer.manifest)
        });
    }

    fn check_cancellation(&self) -> io::Result<()> {
        match self.is_cancelled.load(Relaxed) {
            true => Err(io::Error::other("the executor has stopped or restarted")),
            false => Ok(()),
        }
    }

    /// Gives the file to `operation`, and abandons the snapshot after an error.
    fn access_file(
        &mut self,
        operation: impl FnOnce(&mut Self, File) -> io::Result<()>,
    ) -> ControlFlow<()> {
        let Some(file) = self.file.take() else { return ControlFlow::Break(()) };
        let Err(error) = self.check_cancellation().and_then(|()| operation(self, file)) else {
            return ControlFlow::Continue(());
        };
        tracing::warn!(height = self.block().height, %error, "abandoned a snapshot");
        fs::remove_file(self.directory.get_partial_path()).ok();
        ControlFlow::Break(())
    }
}

impl Drop for SnapshotWriter {
    fn drop(&mut self) {
        let _ = self.access_file(|_, _| Err(io::Error::other("the executor did not finish it")));
    }
}
