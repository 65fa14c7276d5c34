//! The stores of the snapshots that a node has received in whole or in part, one directory for each.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};
use std::{fs, io};

use chainsync_core::{BlockHash, BlockId, SnapshotId};

use super::SnapshotDirectory;
use super::directory::DIRECTORY_NAME;

const RECEIVED_DIRECTORY_NAME: &str = "received";

#[derive(Debug)]
pub(crate) struct ReceivedSnapshots {
    directory: PathBuf,
    pub(crate) ids: BTreeSet<SnapshotId>,
}

impl ReceivedSnapshots {
    /// Only reads, so the data directory need not be locked.
    pub(crate) fn open(data_directory: &Path) -> Self {
        let directory = data_directory.join(DIRECTORY_NAME).join(RECEIVED_DIRECTORY_NAME);
        let entries = fs::read_dir(&directory).into_iter().flatten().flatten();
        let ids = entries.filter_map(|entry| parse_directory_name(entry.file_name().to_str()?));
        Self { ids: ids.collect(), directory }
    }

    pub(crate) fn get_path(&self, id: SnapshotId) -> PathBuf {
        self.directory.join(format_directory_name(id))
    }

    /// Goes through the locked directory of `snapshots`. No node may run on that store.
    pub(super) fn remove_store(&mut self, id: SnapshotId, snapshots: &SnapshotDirectory) {
        let directory = snapshots.get_path().join(RECEIVED_DIRECTORY_NAME);
        let path = directory.join(format_directory_name(id));
        if let Err(error) = fs::remove_dir_all(&path)
            && error.kind() != io::ErrorKind::NotFound
        {
            let path = snapshots.replace_pinned_path(&path.to_string_lossy());
            tracing::warn!(?path, %error, "cannot remove a received snapshot");
        }
        self.ids.remove(&id);
        // This fails while it has another store.
        fs::remove_dir(directory).ok();
    }
}

fn format_directory_name(SnapshotId { block, manifest_hash }: SnapshotId) -> String {
    format!("{}-{}-{}", block.height, hex::encode(block.hash.0), hex::encode(manifest_hash))
}

fn parse_directory_name(name: &str) -> Option<SnapshotId> {
    let parse_hash = |text| <[u8; 32] as hex::FromHex>::from_hex(text).ok();
    let (height, hashes) = name.split_once('-')?;
    let (block_hash, id) = hashes.split_once('-')?;
    let block = BlockId { height: height.parse().ok()?, hash: BlockHash(parse_hash(block_hash)?) };
    Some(SnapshotId { block, manifest_hash: parse_hash(id)? })
}

/// Returns the newest snapshot that the node has received in whole or in part, and the path of its
/// store. Only a node that has yet to import one has several.
#[cfg(feature = "mirrors")]
pub(crate) fn find_received_snapshot(data_directory: &Path) -> Option<(SnapshotId, PathBuf)> {
    let received = ReceivedSnapshots::open(data_directory);
    received.ids.last().map(|id| (*id, received.get_path(*id)))
}
