//! Checksums of verified bodies, which spare a server the far slower check against the header.
//!
//! The file is a cache and is never synced: a lost, torn or stale entry only fails to match.

use std::io;

use chainsync_core::BlockHash;
use twox_hash::XxHash3_64;

use crate::checksum::compute_tag;
use crate::directory::{Directory, Handle};
use crate::fs::OpenMode;

const CHECKSUM_FILE: &str = "checksums";
const ENTRY_LENGTH: usize = 8;

/// Identifies the body of one block against accidental change. It is no defense against a peer.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct BodyChecksum([u8; ENTRY_LENGTH]);

impl BodyChecksum {
    /// Computes the checksum of `body` as the body of the block `hash`.
    pub fn compute(hash: &BlockHash, body: &[u8]) -> Self {
        let checksum = XxHash3_64::oneshot(body) ^ compute_tag(hash) as u64;
        Self(checksum.to_le_bytes())
    }
}

/// Without a file, nothing is recorded and nothing matches.
#[derive(Debug, Default)]
pub(crate) struct BodyChecksums(Option<Handle>);

impl BodyChecksums {
    pub(crate) fn open(root: &Directory) -> io::Result<Self> {
        match root.open_repairable_file(CHECKSUM_FILE, OpenMode::Write) {
            Err(error) if crate::is_disk_full(&error) => Ok(Self(None)),
            file => Ok(Self(Some(file?))),
        }
    }

    pub(crate) fn write(&self, first_height: u64, checksums: &[BodyChecksum]) -> io::Result<()> {
        let Some(file) = self.0.as_ref().filter(|_| !checksums.is_empty()) else { return Ok(()) };
        let bytes: Vec<u8> = checksums.iter().flat_map(|checksum| checksum.0).collect();
        file.write_without_poisoning(first_height * ENTRY_LENGTH as u64, &bytes)
    }

    pub(crate) fn read(
        &self,
        first_height: u64,
        max_count: usize,
    ) -> io::Result<Vec<BodyChecksum>> {
        let Some(file) = &self.0 else { return Ok(Vec::new()) };
        let mut bytes = vec![0; max_count * ENTRY_LENGTH];
        let length = file.read_at(first_height * ENTRY_LENGTH as u64, &mut bytes)?;
        Ok(bytes[..length].as_chunks().0.iter().copied().map(BodyChecksum).collect())
    }
}
