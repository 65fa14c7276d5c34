//! Reads the snapshot files of a node.

use std::fs::File;
use std::io;
use std::path::{Path, PathBuf};

use chainsync_core::{Chain, SnapshotId};
use chainsync_store::OpenError;

use super::{OfflineError, Verification};
use crate::snapshot::{ReceivedSnapshots, SnapshotDirectory};
use crate::{SnapshotChain, SnapshotTable};

/// Covers a few chunks at a time.
const VERIFICATION_MEMORY_BUDGET: usize = 32 << 20;

/// A snapshot whose table is verified. It stays readable if the node removes the file.
#[derive(Debug)]
pub(super) struct SnapshotFile {
    file: File,
    pub(super) table: SnapshotTable,
}

impl SnapshotFile {
    pub(super) fn list_paths(data_directory: &Path) -> Vec<PathBuf> {
        let directory = SnapshotDirectory::open(data_directory);
        directory.list_heights().into_iter().map(|it| directory.get_snapshot_path(it)).collect()
    }

    pub(super) fn open(path: &Path) -> io::Result<Self> {
        let file = File::open(path)?;
        Ok(Self { table: SnapshotTable::read_file(&file)?, file })
    }

    /// The height of the last block of its [`crate::SnapshotChain`].
    pub(super) fn get_last_height(&self) -> u64 {
        self.table.hashes().len() as u64 - 1
    }

    /// Returns the verified body at `height` of that chain.
    pub(super) fn read_body(&self, height: u64) -> io::Result<Vec<u8>> {
        let mut body = vec![0; self.table.get_body_length(height)];
        self.table.read_body(&self.file, height, &mut body).map(|()| body)
    }
}

/// Reads every chunk of each snapshot in `data_directory`, and returns each file with its first defect.
pub fn verify_snapshots(data_directory: &Path) -> Vec<(PathBuf, io::Result<()>)> {
    let verify_file = |path: PathBuf| {
        let result = SnapshotFile::open(&path).and_then(|snapshot| {
            (1..=snapshot.get_last_height()).try_for_each(|it| snapshot.read_body(it).map(drop))
        });
        (path, result)
    };
    SnapshotFile::list_paths(data_directory).into_iter().map(verify_file).collect()
}

/// The same for the chunks that a stopped node of `chain` has received from its peers.
pub fn verify_received_snapshots(
    chain: &dyn Chain,
    data_directory: &Path,
) -> Vec<(PathBuf, io::Result<()>)> {
    let received = ReceivedSnapshots::open(data_directory);
    let verify_store = |id: &SnapshotId| {
        let chain = SnapshotChain::new(chain.hash_header(chain.genesis_header()), id.block);
        let (anchor, path) =
            (SnapshotChain::create_anchor(id.manifest_hash), received.get_path(*id));
        let result = match Verification::open(&chain, &anchor, &*path) {
            Ok(verification) => {
                let report = verification.run(VERIFICATION_MEMORY_BUDGET);
                let defects = report.damage.iter().map(|it| (io::ErrorKind::InvalidData, it));
                let errors = report.read_error.iter().map(|it| (io::ErrorKind::Other, it));
                defects.chain(errors).next().map_or(Ok(()), |(kind, damage)| {
                    Err(io::Error::new(kind, format!("height {}: {}", damage.height, damage.cause)))
                })
            }
            // The node was stopped before it had created the store.
            Err(OfflineError::Open(OpenError::Missing { .. })) => Ok(()),
            Err(error) => Err(io::Error::other(error)),
        };
        (path, result)
    };
    received.ids.iter().map(verify_store).collect()
}
