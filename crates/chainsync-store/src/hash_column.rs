//! A short key of each hash in the main log, for lookup by hash.

use std::io;

use chainsync_core::BlockHash;

use crate::checksum::compute_tag;
use crate::directory::Handle;

const KEY_LENGTH: usize = 4;
/// What a key reads as if its page is zeroed, unreadable or beyond the end of the file.
pub(crate) const LOST_KEY: u32 = 0;

pub(crate) fn compute_key(hash: &BlockHash) -> u32 {
    fold_tag(compute_tag(hash))
}

/// Returns the key of the hash that has `tag`.
pub(crate) fn fold_tag(tag: u128) -> u32 {
    (tag ^ (tag >> 32) ^ (tag >> 64) ^ (tag >> 96)) as u32
}

#[derive(Debug)]
pub(crate) struct HashColumn(pub(crate) Handle);

impl HashColumn {
    pub(crate) fn read_keys(&self, first_height: u64, count: usize) -> io::Result<Vec<u32>> {
        let mut keys = vec![[0; KEY_LENGTH]; count];
        self.0.read_pages(first_height * KEY_LENGTH as u64, keys.as_flattened_mut())?;
        Ok(keys.into_iter().map(u32::from_le_bytes).collect())
    }

    pub(crate) fn write_keys(
        &self,
        first_height: u64,
        keys: impl IntoIterator<Item = u32>,
    ) -> io::Result<()> {
        let keys: Vec<_> = keys.into_iter().map(u32::to_le_bytes).collect();
        self.0.write_records(first_height * KEY_LENGTH as u64, keys.as_flattened())
    }

    pub(crate) fn truncate(&self, count: u64) -> io::Result<()> {
        self.0.trim_records(count * KEY_LENGTH as u64)
    }
}
