//! Gives the verified chunks of a snapshot to an executor, from a file or from a transfer.

use std::fmt;
use std::fs::File;
use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use super::manifest::describe_defect;
use super::{SnapshotManifest, SnapshotTable};

/// Where the chunks of one snapshot are.
pub(super) trait ChunkSource {
    /// Returns the verified chunk at `height` of the [`super::SnapshotChain`].
    fn read_chunk(&mut self, height: u64) -> io::Result<&[u8]>;
}

struct FileSource {
    file: File,
    table: SnapshotTable,
    chunk: Vec<u8>,
}

impl ChunkSource for FileSource {
    fn read_chunk(&mut self, height: u64) -> io::Result<&[u8]> {
        self.chunk.resize(self.table.get_body_length(height), 0);
        self.table.read_body(&self.file, height, &mut self.chunk)?;
        Ok(&self.chunk)
    }
}

/// The argument of [`crate::Executor::import_snapshot`].
pub struct SnapshotReader<'a> {
    source: Box<dyn ChunkSource + 'a>,
    manifest: SnapshotManifest,
    is_cancelled: &'a dyn Fn() -> bool,
    read_count: u32,
    pub(super) read_bytes: Arc<AtomicU64>,
    /// Why the source gave no further chunk.
    pub(super) error: Option<io::Error>,
}

impl<'a> SnapshotReader<'a> {
    /// `manifest` is that of `source`, and trusted.
    pub(super) fn new(
        source: impl ChunkSource + 'a,
        manifest: SnapshotManifest,
        is_cancelled: &'a dyn Fn() -> bool,
    ) -> Self {
        Self {
            source: Box::new(source),
            manifest,
            is_cancelled,
            read_count: 0,
            read_bytes: Arc::default(),
            error: None,
        }
    }

    /// `manifest` is that of `file`, and trusted.
    pub(super) fn open(
        file: File,
        manifest: SnapshotManifest,
        is_cancelled: &'a dyn Fn() -> bool,
    ) -> io::Result<Self> {
        let table = SnapshotTable::read_file(&file)?;
        if *table.manifest() != manifest {
            return Err(describe_defect("it has changed while it was read"));
        }
        Ok(Self::new(FileSource { file, table, chunk: Vec::new() }, manifest, is_cancelled))
    }

    /// The snapshot's manifest, whose format is the executor's.
    pub fn manifest(&self) -> &SnapshotManifest {
        &self.manifest
    }

    /// Returns the next chunk, which matches the manifest, or `None` after the last one. Waits if
    /// the chunk has not arrived yet. After an error the executor must keep nothing of the snapshot.
    pub fn read_chunk(&mut self) -> io::Result<Option<&[u8]>> {
        if (self.is_cancelled)() {
            return Err(io::Error::other("the node has cancelled the import"));
        }
        if self.read_count == self.manifest.chunk_count {
            return Ok(None);
        }
        let result = self.source.read_chunk(u64::from(self.read_count) + 1);
        let chunk =
            result.map_err(|error| io::Error::other(self.error.insert(error).to_string()))?;
        self.read_count += 1;
        self.read_bytes.fetch_add(chunk.len() as u64, Relaxed);
        Ok(Some(chunk))
    }
}

impl fmt::Debug for SnapshotReader<'_> {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_tuple("SnapshotReader").field(&self.manifest).finish()
    }
}
