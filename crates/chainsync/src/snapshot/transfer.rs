//! What a node's threads share about the snapshot that its [nested node](super::supervisor) fetches.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;
use std::{io, thread};

use bytes::Bytes;
use chainsync_core::{
    BootstrapState, Bottleneck, Counters, SiteMap, SnapshotId, StallReason, Status,
};
use parking_lot::Mutex;

use super::reader::ChunkSource;
use super::{ReceivedSnapshots, SnapshotDirectory, SnapshotManifest, SnapshotReader};
use crate::driver::add_counters;
use crate::{Node, NodeHandle};

/// How often an import checks whether its next chunk has arrived.
const READ_RETRY_DELAY: Duration = Duration::from_millis(5);

/// How much of a snapshot has arrived.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct TransferProgress {
    /// The snapshot.
    pub(crate) target: SnapshotId,
    /// The length of its chunks, once the manifest is verified.
    pub(crate) byte_count: Option<u64>,
    /// The length of the verified chunks on disk. It includes those of an earlier process.
    pub(crate) received_bytes: u64,
    /// The bytes of chunks that have arrived since `received_bytes` last rose.
    pub(crate) pending_bytes: u64,
    /// The connected peers that claim a snapshot of that block.
    pub(crate) peer_count: usize,
    /// Whether all chunks are verified and durable.
    pub(crate) is_complete: bool,
}

/// The nested node.
#[derive(Clone, Debug)]
pub(super) struct Download {
    pub(super) node: NodeHandle,
    pub(super) manifest: Option<SnapshotManifest>,
    pub(super) progress: TransferProgress,
}

/// What the nested nodes have received.
#[derive(Clone, Debug, Default)]
struct Traffic {
    counters: Counters,
    site_bytes: BTreeMap<String, u64>,
}

impl Traffic {
    fn add_to(&self, counters: &mut Counters, site_bytes: &mut BTreeMap<String, u64>) {
        // These two describe the outer node's own chain and store.
        *counters = add_counters(*counters, Counters { reorgs: 0, repairs: 0, ..self.counters });
        for (site, bytes) in &self.site_bytes {
            *site_bytes.entry(site.clone()).or_default() += bytes;
        }
    }
}

#[derive(Debug, Default)]
pub(super) struct State {
    pub(super) target: Option<SnapshotId>,
    /// The other snapshots whose chunks stay while `target` is fetched.
    pub(super) retained: Vec<SnapshotId>,
    /// The snapshots that have a store.
    pub(super) stored: BTreeSet<SnapshotId>,
    pub(super) download: Option<Download>,
    /// Why no nested node runs.
    pub(super) failure: Option<String>,
    /// The stored chunks that an import has failed to read, by height.
    unreadable_chunks: BTreeSet<(SnapshotId, u64)>,
    pub(super) sites: SiteMap,
    pub(super) is_stopping: bool,
    /// Of the nested nodes before that of `download`.
    earlier_traffic: Traffic,
}

impl State {
    fn sum_traffic(&self) -> (Traffic, f64) {
        let Some(download) = &self.download else { return (self.earlier_traffic.clone(), 0.0) };
        let Status { mut counters, mut sites, download_rate, .. } = download.node.get_status().sync;
        self.earlier_traffic.add_to(&mut counters, &mut sites.site_bytes);
        (Traffic { counters, site_bytes: sites.site_bytes }, download_rate)
    }

    /// Forgets the nested node, except for its traffic.
    pub(super) fn end_download(&mut self) {
        (self.earlier_traffic, self.download) = (self.sum_traffic().0, None);
    }
}

/// The snapshot that a node is fetching, or has fetched and still serves.
#[derive(Debug)]
pub(crate) struct SnapshotTransfer {
    pub(super) state: Mutex<State>,
    /// Held while a nested node may start or run.
    pub(super) run_lock: Mutex<()>,
}

impl SnapshotTransfer {
    pub(crate) fn new(node: &Node) -> Self {
        let stored = ReceivedSnapshots::open(&node.data_directory).ids;
        let state = State { sites: node.config.sites.clone(), stored, ..State::default() };
        Self { state: state.into(), run_lock: Mutex::default() }
    }

    pub(crate) fn list_stored_snapshots(&self) -> Vec<SnapshotId> {
        self.state.lock().stored.iter().copied().collect()
    }

    /// Keeps the chunks of `snapshots` until the import, since each may become the target again.
    pub(crate) fn set_retained_snapshots(&self, snapshots: Vec<SnapshotId>) {
        self.state.lock().retained = snapshots;
    }

    /// Fetches `target`, and deletes the chunks of the snapshots that are not retained. `None` only stops fetching.
    pub(crate) fn set_target(&self, target: Option<SnapshotId>) {
        self.state.lock().target = target;
    }

    pub(crate) fn set_sites(&self, sites: &SiteMap) {
        self.state.lock().sites.clone_from(sites);
    }

    /// Returns `None` without a target.
    pub(crate) fn get_progress(&self) -> Option<TransferProgress> {
        let state = self.state.lock();
        let (target, download) = (state.target?, state.download.as_ref());
        let progress = download.map(|it| it.progress).filter(|it| it.target == target);
        let mut progress = progress.unwrap_or_else(|| TransferProgress::new(target));
        // The download is not over while a chunk needs a repair, which only a peer can supply.
        if state.unreadable_chunks.iter().any(|(snapshot, _)| *snapshot == target) {
            let max_bytes = progress.byte_count.unwrap_or(0).saturating_sub(1);
            progress.received_bytes = progress.received_bytes.min(max_bytes);
        }
        Some(progress)
    }

    /// Returns the stall of the nested node, if the disk causes it.
    pub(crate) fn find_disk_fault(&self, snapshots: &SnapshotDirectory) -> Option<StallReason> {
        let describe = |detail: String| {
            format!("in the download of a snapshot: {}", snapshots.replace_pinned_path(&detail))
        };
        let Some(node) = self.get_node() else {
            let detail = describe(self.state.lock().failure.clone()?);
            return Some(StallReason::DiskError { height: 1, detail });
        };
        let reason = node.control().status.borrow().sync.stall_reason.clone()?;
        match reason {
            StallReason::DiskFull { detail, .. } => {
                Some(StallReason::DiskFull { height: 1, detail: describe(detail) })
            }
            StallReason::DiskError { detail, .. } => {
                Some(StallReason::DiskError { height: 1, detail: describe(detail) })
            }
            _ => None,
        }
    }

    /// Adds the traffic of all transfers so far to the outer node's `status`.
    pub(crate) fn add_traffic(&self, status: &mut Status) {
        let (traffic, download_rate) = self.state.lock().sum_traffic();
        traffic.add_to(&mut status.counters, &mut status.sites.site_bytes);
        status.download_rate += download_rate;
        // The outer node sees only an executor that is not ready.
        status.bottleneck = match (status.bootstrap.map(|it| it.state), self.get_node()) {
            _ if status.stall_reason.is_some() => status.bottleneck,
            (Some(BootstrapState::Downloading), Some(node)) => node.get_status().sync.bottleneck,
            (Some(BootstrapState::Searching | BootstrapState::Downloading), _) => Bottleneck::Peers,
            _ => status.bottleneck,
        };
    }

    /// Returns the nested node, if one is running.
    pub(crate) fn get_node(&self) -> Option<NodeHandle> {
        self.state.lock().download.as_ref().map(|download| download.node.clone())
    }

    /// Returns the bytes of the budget that the outer node's cache must leave to the transfer.
    pub(crate) fn get_cache_headroom(&self) -> usize {
        let state = self.state.lock();
        let download = state.download.as_ref().filter(|_| state.target.is_some());
        download.map_or(0, |it| it.node.control().reader().memory.budget().available())
    }

    /// Waits for the verified manifest of `target`. This call and those of the reader fail once
    /// `target` is replaced or `is_cancelled` holds.
    pub(crate) fn open_reader<'a>(
        &'a self,
        target: SnapshotId,
        is_cancelled: &'a dyn Fn() -> bool,
    ) -> io::Result<SnapshotReader<'a>> {
        let source = TransferSource { transfer: self, target, is_cancelled, chunk: Bytes::new() };
        let manifest = source.wait_for(|download| Ok(download.manifest))?;
        Ok(SnapshotReader::new(source, manifest, is_cancelled))
    }

    /// Ends the thread of [`super::start_transfer`], and waits until the nested node has closed its store.
    pub(crate) fn stop(&self) {
        self.state.lock().is_stopping = true;
        drop(self.run_lock.lock());
    }
}

impl TransferProgress {
    pub(super) fn new(target: SnapshotId) -> Self {
        Self {
            target,
            byte_count: None,
            received_bytes: 0,
            pending_bytes: 0,
            peer_count: 0,
            is_complete: false,
        }
    }
}

struct TransferSource<'a> {
    transfer: &'a SnapshotTransfer,
    target: SnapshotId,
    is_cancelled: &'a dyn Fn() -> bool,
    chunk: Bytes,
}

impl TransferSource<'_> {
    /// Repeats `read` until it returns a value or an error.
    fn wait_for<T>(&self, read: impl Fn(Download) -> io::Result<Option<T>>) -> io::Result<T> {
        loop {
            let (is_target, download) = {
                let state = self.transfer.state.lock();
                (state.target == Some(self.target) && !state.is_stopping, state.download.clone())
            };
            if !is_target || (self.is_cancelled)() {
                return Err(io::Error::other("the node has cancelled the import"));
            }
            let download = download.filter(|it| it.progress.target == self.target);
            if let Some(value) = download.map(&read).transpose()?.flatten() {
                return Ok(value);
            }
            thread::sleep(READ_RETRY_DELAY);
        }
    }
}

impl ChunkSource for TransferSource<'_> {
    fn read_chunk(&mut self, height: u64) -> io::Result<&[u8]> {
        self.chunk = Bytes::new();
        self.chunk = self.wait_for(|Download { node, .. }| {
            if node.control().status.borrow().sync.committed.height < height {
                return Ok(None);
            }
            // The nested node repairs what is corrupt, and reopens its store after a fault.
            let body = node.read_body(height).ok();
            let chunks = &mut self.transfer.state.lock().unreadable_chunks;
            match body {
                Some(_) => chunks.remove(&(self.target, height)),
                None => chunks.insert((self.target, height)),
            };
            Ok(body.map(|body| body.bytes))
        })?;
        Ok(&self.chunk)
    }
}
