//! Reads the chunks of a snapshot file, and verifies each.

use std::fmt;
use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;

use super::SnapshotManifest;
use super::manifest::{ENTRY_LENGTH, describe_defect};

/// The argument of [`crate::Executor::import_snapshot`].
pub struct SnapshotReader<'a> {
    file: File,
    manifest: SnapshotManifest,
    table: Vec<u8>,
    is_cancelled: &'a dyn Fn() -> bool,
    chunk: Vec<u8>,
    chunk_index: usize,
    offset: u64,
    /// Why the file gave no further chunk.
    pub(super) error: Option<io::Error>,
}

impl<'a> SnapshotReader<'a> {
    /// `manifest` is that of `file`, and trusted.
    pub(super) fn open(
        file: File,
        manifest: SnapshotManifest,
        is_cancelled: &'a dyn Fn() -> bool,
    ) -> io::Result<Self> {
        let mut table = vec![0; manifest.chunk_count as usize * ENTRY_LENGTH];
        file.read_exact_at(&mut table, manifest.byte_count)?;
        if blake3::hash(&table) != manifest.root {
            return Err(describe_defect("its table of chunks is corrupt"));
        }
        let (chunk, chunk_index, offset, error) = Default::default();
        Ok(Self { file, manifest, table, is_cancelled, chunk, chunk_index, offset, error })
    }

    /// The snapshot's manifest, whose format is the executor's.
    pub fn manifest(&self) -> &SnapshotManifest {
        &self.manifest
    }

    /// Returns the next chunk, which matches the manifest, or `None` after the last one. After an
    /// error the executor must keep nothing of the snapshot.
    pub fn read_chunk(&mut self) -> io::Result<Option<&[u8]>> {
        if (self.is_cancelled)() {
            return Err(io::Error::other("the node has cancelled the import"));
        }
        let Some(entry) = self.table.as_chunks().0.get(self.chunk_index).copied() else {
            return Ok(None);
        };
        if let Err(error) = self.load_chunk(entry) {
            return Err(io::Error::other(self.error.insert(error).to_string()));
        }
        self.chunk_index += 1;
        self.offset += self.chunk.len() as u64;
        Ok(Some(&self.chunk))
    }

    fn load_chunk(&mut self, entry: [u8; ENTRY_LENGTH]) -> io::Result<()> {
        let (length, hash) = entry.split_first_chunk().expect("an entry starts with a length");
        let length = u32::from_le_bytes(*length) as usize;
        self.chunk.resize(length.clamp(1, SnapshotManifest::MAX_CHUNK_LENGTH), 0);
        self.file.read_exact_at(&mut self.chunk, self.offset)?;
        if blake3::hash(&self.chunk) != *hash {
            return Err(describe_defect(format!("its chunk {} is corrupt", self.chunk_index)));
        }
        Ok(())
    }
}

impl fmt::Debug for SnapshotReader<'_> {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_tuple("SnapshotReader").field(&self.manifest).finish()
    }
}
