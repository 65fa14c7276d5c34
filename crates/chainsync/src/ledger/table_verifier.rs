//! Compares each table with the list's checksum once, and again whenever its file has changed. The
//! storage library checks only single blocks, which an intact table of another ledger passes.

use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::PathBuf;

use foldhash::HashSet;
use lsm_tree::Table;
use parking_lot::Mutex;
use twox_hash::XxHash3_128;

use super::files::{read_table_metadata, verify_table};

/// States that a file of some length and modification time has some checksum. That holds in any
/// tree, so an outdated or foreign fingerprint only fails to match.
type Fingerprint = [u8; 16];

#[derive(Debug)]
pub(super) struct TableVerifier {
    tree_path: PathBuf,
    fingerprints: Mutex<HashSet<Fingerprint>>,
}

impl TableVerifier {
    /// `encoded` is empty, or a result of [`TableVerifier::encode_fingerprints`].
    pub(super) fn new(tree_path: PathBuf, encoded: &[u8]) -> Self {
        Self {
            tree_path,
            fingerprints: Mutex::new(encoded.as_chunks().0.iter().copied().collect()),
        }
    }

    pub(super) fn encode_fingerprints(&self) -> Vec<u8> {
        self.fingerprints.lock().iter().flatten().copied().collect()
    }

    /// Reads those of `tables` that have no fingerprint, and forgets all other tables.
    pub(super) fn verify_tables(&self, tables: &[Table]) -> io::Result<()> {
        let verify = |table: &Table| {
            let (id, checksum) = (table.id(), table.checksum().into_u128());
            // Read before the content, so that a concurrent change leaves no matching fingerprint.
            let metadata = read_table_metadata(&self.tree_path, id)?;
            let numbers = [metadata.len() as i64, metadata.mtime(), metadata.mtime_nsec()];
            let bytes =
                [&checksum.to_le_bytes(), numbers.map(i64::to_le_bytes).as_flattened()].concat();
            let fingerprint = XxHash3_128::oneshot(&bytes).to_le_bytes();
            if !self.fingerprints.lock().contains(&fingerprint) {
                verify_table(&self.tree_path, id, checksum)?;
            }
            Ok(fingerprint)
        };
        let fingerprints = tables.iter().map(verify).collect::<io::Result<_>>()?;
        *self.fingerprints.lock() = fingerprints;
        Ok(())
    }
}
