//! Fetches one snapshot from peers, with a nested node that syncs its [`SnapshotChain`].
//!
//! That node has its own coordinator, connections and store. It takes its peers from the outer
//! node, and shares its budget, uplink and listeners. See `journal/snapshot-transfer.md`.

use std::collections::BTreeSet;
use std::net::SocketAddr;
use std::path::PathBuf;
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};
use std::{io, thread};

use chainsync_core::{
    Anchor, BlockId, Config, Event, NATIVE_SCHEME, PeerState, PeerStatus, SiteMap, SnapshotId,
    StallReason, is_mirror_address,
};
use chainsync_store::{Access, DamageDetector, Genesis, IoFault, OpenError, Options, Store};

use super::directory::RETAINED_COUNT;
use super::transfer::{Download, TransferProgress};
use super::{ReceivedSnapshots, SnapshotChain, SnapshotManifest, SnapshotTransfer};
use crate::driver::{Control, start_nested};
use crate::worker_pool::spawn_thread;
use crate::{NativeProtocol, Node, NodeHandle, ReadError};

const UPDATE_INTERVAL: Duration = Duration::from_millis(50);
const RESTART_DELAY: Duration = Duration::from_secs(2);
/// Above every id of the outer node.
const PEER_ID_OFFSET: u64 = 1 << 60;
/// Bounds [`RunningNode::member_addresses`].
const MAX_MEMBER_COUNT: usize = 128;

/// Starts the thread that runs the nested node until [`SnapshotTransfer::stop`], if there may be
/// one. `outer` has the settings of the node behind `control`.
pub(crate) fn start_transfer(outer: Node, control: &Arc<Control>) -> io::Result<()> {
    let stored = ReceivedSnapshots::open(&outer.data_directory);
    if !outer.fetches_snapshots && stored.ids.is_empty() {
        return Ok(());
    }
    let (transfer, weak_control) = (control.transfer().clone(), Arc::downgrade(control));
    spawn_thread("snapshot-transfer", control.inputs().clone(), move || {
        let (transfer, start_at) = (&*transfer, Instant::now());
        let (current, running, damage_detector) = Default::default();
        Supervisor { transfer, outer, stored, current, running, start_at, damage_detector }
            .run(&weak_control)
    })
}

/// Returns the settings of a node for `chain` that has no peers yet.
fn describe_nested_node(
    outer: &Node,
    chain: Arc<SnapshotChain>,
    path: PathBuf,
    anchor: Anchor,
) -> Node {
    let Config { max_peers, max_outbound_connections, max_inbound_peers, max_subflows, .. } =
        outer.config;
    let config = Config {
        max_peers,
        max_outbound_connections,
        max_inbound_peers,
        max_subflows,
        is_serving: outer.config.is_serving,
        learns_members: false,
        peer_id_offset: PEER_ID_OFFSET,
        // Its headers have no timestamps.
        max_tip_age: Some(Duration::from_secs(u32::MAX.into())),
        ..Config::new(anchor, Vec::new())
    };
    let protocol = Arc::new(NativeProtocol::new(&*chain));
    let mut node = Node::new(chain, protocol, path, config)
        .memory_budget(outer.compute_transfer_budget())
        .members_only(outer.protocols.is_members_only)
        .compression(outer.uses_compression)
        .resolver(outer.resolver.clone())
        .file_system(outer.store_options.file_system.clone());
    node.store_options.direct_io = outer.store_options.direct_io;
    node
}

/// What the supervisor knows about the nested node.
struct RunningNode {
    download: Download,
    chain: Arc<SnapshotChain>,
    addresses: BTreeSet<String>,
    /// They stay listed when the outer node replaces its connections to them.
    member_addresses: BTreeSet<String>,
    /// Its banned addresses that the outer node was told of.
    banned_addresses: BTreeSet<SocketAddr>,
    sites: SiteMap,
    /// The length of the chunks up to each height, once the manifest is verified.
    end_offsets: Vec<u64>,
    /// [`TransferProgress::received_bytes`] less the bytes that this process has stored.
    initial_bytes: u64,
    /// The body bytes that had arrived when [`TransferProgress::received_bytes`] last rose.
    settled_bytes: u64,
}

struct Supervisor<'a> {
    transfer: &'a SnapshotTransfer,
    outer: Node,
    stored: ReceivedSnapshots,
    /// The snapshot that `running` is for.
    current: Option<SnapshotId>,
    running: Option<RunningNode>,
    start_at: Instant,
    damage_detector: DamageDetector,
}

impl Supervisor<'_> {
    fn run(mut self, control: &Weak<Control>) {
        let _guard = self.transfer.run_lock.lock();
        while !self.transfer.state.lock().is_stopping
            && control.upgrade().map(|control| self.update(&control)).is_some()
        {
            thread::sleep(UPDATE_INTERVAL);
        }
        self.stop_node();
    }

    fn update(&mut self, control: &Control) {
        let target = self.transfer.state.lock().target;
        let Some(snapshot) = target.or(self.current).or(self.stored.ids.last().copied()) else {
            return;
        };
        if self.current.replace(snapshot) != Some(snapshot) {
            self.stop_node();
            self.stored.ids.insert(snapshot);
            self.damage_detector = DamageDetector::default();
        }
        if target.is_none() && !self.is_useful(snapshot, control) {
            self.remove_current_store(control);
        } else if Instant::now() >= self.start_at {
            let result = self.update_node(snapshot, target.is_some(), control);
            self.transfer.state.lock().failure = result.as_ref().err().map(ToString::to_string);
            if let Err(error) = result {
                let error = control.snapshots().replace_pinned_path(&error.to_string());
                tracing::warn!(height = snapshot.block.height, %error, "a snapshot transfer failed");
                self.stop_node();
                if self.is_store_damaged(snapshot) {
                    self.remove_current_store(control);
                }
                self.start_at = Instant::now() + RESTART_DELAY;
            }
        }
        self.remove_obsolete_stores(target.is_some(), control);
        self.transfer.state.lock().stored.clone_from(&self.stored.ids);
    }

    /// Removes the stores beside the current one that no import can use, or whose space it needs.
    fn remove_obsolete_stores(&mut self, is_fetching: bool, control: &Control) {
        let mut obsolete = self.stored.ids.clone();
        obsolete.retain(|id| Some(*id) != self.current);
        if obsolete.is_empty() {
            return;
        }
        let fault = self.transfer.find_disk_fault(control.snapshots());
        let is_full = matches!(fault, Some(StallReason::DiskFull { .. }));
        let has_imported = !is_fetching && !is_executor_empty(control) && self.is_complete();
        if !is_full && !has_imported {
            let state = self.transfer.state.lock();
            obsolete.retain(|id| is_fetching && !state.retained.contains(id));
        }
        obsolete.into_iter().for_each(|id| self.stored.remove_store(id, control.snapshots()));
    }

    /// Whether a read proves that the store of `snapshot` can never be opened.
    fn is_store_damaged(&mut self, snapshot: SnapshotId) -> bool {
        let file_system = self.outer.store_options.file_system.clone();
        let options = Options { file_system, ..Options::with_access(Access::ReadOnly) };
        let genesis = Genesis::from_chain(&self.create_chain(snapshot));
        let result = match Store::open(&self.stored.get_path(snapshot), &genesis, &options) {
            Ok(_) | Err(OpenError::Locked { .. }) => Ok(()),
            Err(OpenError::Io(error)) if IoFault::classify(&error) != IoFault::Absent => Err(error),
            // Its commit record is corrupt or foreign, or an interrupted removal has taken a file.
            Err(_) => return true,
        };
        self.damage_detector.record_read(&result)
    }

    fn is_complete(&self) -> bool {
        self.running.as_ref().is_some_and(RunningNode::is_complete)
    }

    /// Whether the executor may still import `snapshot`, or peers may still need it.
    fn is_useful(&self, snapshot: SnapshotId, control: &Control) -> bool {
        let count_later_snapshots = || {
            let heights = control.snapshots().list_heights();
            heights.iter().filter(|height| **height > snapshot.block.height).count()
        };
        let is_served = || {
            self.outer.config.is_serving
                && (self.running.is_none() || self.is_complete())
                && count_later_snapshots() < RETAINED_COUNT
        };
        self.outer.fetches_snapshots && (is_executor_empty(control) || is_served())
    }

    fn update_node(
        &mut self,
        snapshot: SnapshotId,
        is_fetching: bool,
        control: &Control,
    ) -> io::Result<()> {
        let sites = self.transfer.state.lock().sites.clone();
        let running = match &mut self.running {
            Some(running) => running,
            None => self.running.insert(self.start_node(snapshot, &sites, control)?),
        };
        let node = running.download.node.clone();
        if let Some(result) = node.control().outcome.get() {
            return Err(io::Error::other(format!("its node has ended with {result:?}")));
        }
        running.forward_bans(control);
        let addresses =
            if is_fetching { running.list_addresses(&self.outer, control) } else { [].into() };
        if addresses != running.addresses {
            let anchor = SnapshotChain::create_anchor(snapshot.manifest_hash);
            node.reload(addresses.iter().cloned().collect(), anchor).map_err(io::Error::other)?;
            running.addresses = addresses;
        }
        if sites != running.sites {
            node.set_sites(sites.clone());
            running.sites = sites;
        }
        node.set_fleet_keys(control.get_fleet_keys());
        #[cfg(feature = "mirrors")]
        control.share_mirrors(node.control(), is_fetching.then_some(snapshot));
        running.update_progress();
        self.transfer.state.lock().download = Some(running.download.clone());
        Ok(())
    }

    fn create_chain(&self, snapshot: SnapshotId) -> SnapshotChain {
        let genesis_hash = self.outer.chain.hash_header(self.outer.chain.genesis_header());
        SnapshotChain::new(genesis_hash, snapshot.block)
    }

    fn start_node(
        &self,
        snapshot: SnapshotId,
        sites: &SiteMap,
        control: &Control,
    ) -> io::Result<RunningNode> {
        let (chain, path) = (Arc::new(self.create_chain(snapshot)), self.stored.get_path(snapshot));
        let anchor = SnapshotChain::create_anchor(snapshot.manifest_hash);
        let settings = describe_nested_node(&self.outer, chain.clone(), path, anchor);
        let settings = settings.sites(sites.clone()).fleet_keys(control.get_fleet_keys());
        let node = start_nested(settings, control).map_err(io::Error::other)?;
        Ok(RunningNode {
            download: Download { node, manifest: None, progress: TransferProgress::new(snapshot) },
            chain,
            addresses: BTreeSet::new(),
            member_addresses: BTreeSet::new(),
            banned_addresses: BTreeSet::new(),
            sites: sites.clone(),
            end_offsets: Vec::new(),
            initial_bytes: 0,
            settled_bytes: 0,
        })
    }

    fn stop_node(&mut self) {
        self.transfer.state.lock().end_download();
        if let Some(RunningNode { download: Download { node, .. }, .. }) = self.running.take() {
            node.shutdown();
            node.wait().ok();
        }
    }

    fn remove_current_store(&mut self, control: &Control) {
        self.stop_node();
        self.transfer.state.lock().failure = None;
        self.current
            .take()
            .into_iter()
            .for_each(|id| self.stored.remove_store(id, control.snapshots()));
    }
}

fn is_executor_empty(control: &Control) -> bool {
    control.status.borrow().execution.durable_height == 0
}

impl RunningNode {
    /// Reads the node's current status, since an import may have ended after the last update.
    fn is_complete(&self) -> bool {
        let Download { node, progress, .. } = &self.download;
        let tip = SnapshotChain::find_tip(progress.target.manifest_hash);
        // An import does not wait for the empty body of the last block.
        node.control().status.borrow().sync.committed.height + 1 >= tip.height
    }

    /// Returns the outer node's peers that may speak the native protocol, except banned ones.
    fn list_addresses(&mut self, outer: &Node, control: &Control) -> BTreeSet<String> {
        let is_native_chain = outer.protocols.chain.capabilities().answers_every_request;
        let peers = control.peers.lock();
        let mut addresses = BTreeSet::new();
        let is_dialed = |peer: &&PeerStatus| {
            !peer.inbound && !peer.resolved_address.is_some_and(is_mirror_address)
        };
        for PeerStatus { address, state, member, native, .. } in peers.iter().filter(is_dialed) {
            let item = format!("{NATIVE_SCHEME}{}", address.trim_start_matches(NATIVE_SCHEME));
            if matches!(state, PeerState::Banned | PeerState::OwnAddress) {
                self.member_addresses.remove(&item);
            } else if *member && self.member_addresses.len() < MAX_MEMBER_COUNT {
                self.member_addresses.insert(item);
            } else if is_native_chain || *native || address.starts_with(NATIVE_SCHEME) {
                addresses.insert(item);
            }
        }
        &addresses | &self.member_addresses
    }

    /// Only a lie bans, so a ban holds for blocks and for later transfers too.
    fn forward_bans(&mut self, control: &Control) {
        let previous_addresses = std::mem::take(&mut self.banned_addresses);
        for peer in self.download.node.control().peers.lock().iter() {
            if let (PeerState::Banned, Some(address)) = (peer.state, peer.resolved_address)
                && self.banned_addresses.insert(address)
                && !previous_addresses.contains(&address)
            {
                let reason = format!("in a snapshot, {}", peer.last_error.as_deref().unwrap_or(""));
                control.inputs().send(Event::Ban { address, reason });
            }
        }
    }

    fn update_progress(&mut self) {
        self.download.progress.is_complete = self.is_complete();
        let Download { node, manifest, progress } = &mut self.download;
        let (status, tip) =
            (node.get_status().sync, SnapshotChain::find_tip(progress.target.manifest_hash));
        if manifest.is_none()
            && status.main_tip == tip
            && let Ok((verified_manifest, end_offsets)) = read_table(node, &self.chain, tip)
        {
            (*manifest, self.end_offsets) = (verified_manifest, end_offsets);
        }
        progress.peer_count = status.peer_count;
        if let Some(manifest) = manifest {
            let contiguous_bytes = self.end_offsets[status.downloaded_height as usize];
            let stored_bytes = status.counters.stored_bytes;
            self.initial_bytes =
                self.initial_bytes.max(contiguous_bytes.saturating_sub(stored_bytes));
            progress.byte_count = Some(manifest.byte_count);
            // Repairs and a wrong prefetch count as stored too, and must not look like the end.
            let max_bytes = contiguous_bytes.max(manifest.byte_count.saturating_sub(1));
            let received_bytes = (self.initial_bytes + stored_bytes).min(max_bytes);
            if std::mem::replace(&mut progress.received_bytes, received_bytes) < received_bytes {
                self.settled_bytes = status.counters.body_bytes;
            }
            progress.pending_bytes = status.counters.body_bytes.saturating_sub(self.settled_bytes);
        }
    }
}

/// Returns the manifest in the header of `tip`, and the length of the chunks up to each height.
fn read_table(
    node: &NodeHandle,
    chain: &SnapshotChain,
    tip: BlockId,
) -> Result<(Option<SnapshotManifest>, Vec<u64>), ReadError> {
    let mut end_offsets = vec![0];
    for height in 1..=tip.height {
        let length = node.chain().parse_header(&node.read_header(height)?.bytes).body_length;
        end_offsets.push(end_offsets[height as usize - 1] + u64::from(length.unwrap_or(0)));
    }
    let manifest = chain.decode_manifest_header(&node.read_header(tip.height)?.bytes);
    Ok((manifest.filter(|it| it.compute_id() == tip.hash.0), end_offsets))
}
