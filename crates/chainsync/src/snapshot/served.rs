//! Finds what serves the snapshot that an inbound connection asks for.

use std::fs::File;
use std::io;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use chainsync_core::wire::Claim;
use chainsync_core::{BlockHash, Work};
use parking_lot::Mutex;

use super::{SnapshotChain, SnapshotDirectory, SnapshotTable, SnapshotTransfer};
use crate::Node;
use crate::executor::ExecutorContext;
use crate::input::InputSender;

/// One of the node's own snapshot files.
#[derive(Debug)]
pub(crate) struct ServedSnapshot {
    pub(crate) path: PathBuf,
    pub(crate) chain: SnapshotChain,
    pub(crate) table: SnapshotTable,
    has_warned: AtomicBool,
    is_removed: AtomicBool,
}

impl ServedSnapshot {
    pub(crate) fn get_claim(&self) -> Claim {
        let hashes = self.table.hashes();
        Claim {
            height: hashes.len() as u64 - 1,
            hash: hashes.last().copied(),
            work: Some(Work::from(hashes.len())),
            first_body_height: 1,
            last_body_height: None,
        }
    }

    /// Whether a read has not found the file.
    pub(crate) fn is_removed(&self) -> bool {
        self.is_removed.load(Relaxed)
    }

    /// Logs the first error other than the file's removal.
    pub(crate) fn report_error(&self, error: &io::Error) {
        if error.kind() == io::ErrorKind::NotFound {
            self.is_removed.store(true, Relaxed);
        } else if !self.has_warned.swap(true, Relaxed) {
            tracing::warn!(path = ?self.path, %error, "cannot serve a chunk of a snapshot");
        }
    }
}

/// What answers a connection for a snapshot.
#[derive(Debug)]
pub(crate) enum SnapshotRoute {
    File(Arc<ServedSnapshot>),
    /// The nested node of the transfer, which may still be fetching.
    Transfer(InputSender),
}

/// The snapshots that a node serves.
#[derive(Debug)]
pub(crate) struct SnapshotRouter {
    directory: Arc<SnapshotDirectory>,
    transfer: Arc<SnapshotTransfer>,
    /// Whether the settings let the node get a snapshot that it does not have yet.
    expects_snapshots: bool,
    /// The files that peers have asked for.
    files: Mutex<Vec<Arc<ServedSnapshot>>>,
}

impl SnapshotRouter {
    pub(crate) fn new(node: &Node, executor: &ExecutorContext) -> Self {
        Self {
            directory: executor.snapshots.clone(),
            transfer: executor.transfer.clone(),
            expects_snapshots: node.fetches_snapshots || node.snapshot_interval.is_some(),
            files: Mutex::default(),
        }
    }

    /// If not, the node sends its own Hello, and so tells the dialer not to try again soon.
    pub(crate) fn is_active(&self) -> bool {
        self.expects_snapshots
            || self.directory.get_newest_manifest().is_some()
            || self.transfer.get_node().is_some()
    }

    /// `genesis_hash` is that of a [`SnapshotChain`]. Blocks on the disk.
    pub(crate) fn find_route(&self, genesis_hash: BlockHash) -> Option<SnapshotRoute> {
        self.find_file(genesis_hash).map(SnapshotRoute::File).or_else(|| {
            let node = self.transfer.get_node()?;
            (node.chain().hash_header(node.chain().genesis_header()) == genesis_hash)
                .then(|| SnapshotRoute::Transfer(node.control().inputs().clone()))
        })
    }

    fn find_file(&self, genesis_hash: BlockHash) -> Option<Arc<ServedSnapshot>> {
        let (manifests, mut files) = (self.directory.read_manifests(), self.files.lock());
        files.retain(|file| !file.is_removed() && manifests.contains(file.table.manifest()));
        let manifest =
            manifests.iter().find(|it| it.create_chain().get_genesis().hash == genesis_hash)?;
        if let Some(file) = files.iter().find(|file| file.table.manifest() == manifest) {
            return Some(file.clone());
        }
        let path = self.directory.get_snapshot_path(manifest.block.height);
        let table = SnapshotTable::read_file(&File::open(&path).ok()?).ok()?;
        let (chain, (has_warned, is_removed)) =
            (table.manifest().create_chain(), Default::default());
        files.push(Arc::new(ServedSnapshot { path, chain, table, has_warned, is_removed }));
        files.last().cloned()
    }
}
