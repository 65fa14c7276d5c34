//! Configures and starts a node.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::num::NonZeroU64;
use std::path::PathBuf;
use std::sync::Arc;

use chainsync_core::connection::CONNECTION_BYTES;
use chainsync_core::wire::{MAX_HEADER_COUNT, Protocol, ProtocolKind};
use chainsync_core::{Chain, Config, FleetKeys, HeaderRecords, SiteMap};
use chainsync_store::Options;
use chainsync_store::fs::FileSystem;
use chainsync_wire::NativeProtocol;

use crate::anchor_check::check_anchor;
use crate::driver::{Engine, start};
use crate::heap::compute_heap_slack;
use crate::memory_limit::MemoryLimit;
use crate::net::Protocols;
use crate::resolver::{Resolver, SystemResolver};
use crate::scrubber::HeaderCheck;
use crate::{Executor, NodeError, NodeHandle, SnapshotChain};

/// The memory that one mirror needs for its first read, its manifest and its caches.
pub(crate) const MIN_MIRROR_BYTES: usize = 2304 << 10;
/// With its task, its channels, a full queue of requests and the coordinator's tables, a connection
/// takes up to twice [`CONNECTION_BYTES`]. The 64 MiB above the budget cover that for this many
/// inbound slots, and each further one counts twice. See `journal/bugs/7108-inbound-connections.md`.
const BASE_INBOUND_COUNT: usize = 256;
/// A full reply of longer headers would exceed the share of the inbound peers in any budget.
const MAX_HEADER_LENGTH: usize = 32_000;

/// The settings of a node that has not started yet.
#[derive(Clone, Debug)]
pub struct Node {
    pub(crate) chain: Arc<dyn Chain>,
    pub(crate) protocols: Protocols,
    pub(crate) data_directory: PathBuf,
    pub(crate) config: Config,
    pub(crate) memory_budget: usize,
    pub(crate) listen_addresses: BTreeMap<ProtocolKind, SocketAddr>,
    pub(crate) fleet_keys: FleetKeys,
    pub(crate) advertised_address: Option<SocketAddr>,
    pub(crate) upload_limit: Option<u64>,
    pub(crate) uses_compression: bool,
    pub(crate) header_check: HeaderCheck,
    pub(crate) retain_from: Option<u64>,
    pub(crate) snapshot_interval: Option<NonZeroU64>,
    pub(crate) snapshot_file: Option<PathBuf>,
    pub(crate) fetches_snapshots: bool,
    pub(crate) store_options: Options,
    pub(crate) resolver: Arc<dyn Resolver>,
    #[cfg(feature = "mirrors")]
    pub(crate) mirrors: Vec<crate::MirrorLocation>,
}

impl Node {
    /// The default of [`Node::memory_budget`] where the process may use at least twice as much.
    pub const DEFAULT_MEMORY_BUDGET: usize = 2_000_000_000;

    /// Returns [`Node::DEFAULT_MEMORY_BUDGET`], or half of the memory of the process's cgroup or of
    /// the machine if that is less.
    pub fn compute_default_budget() -> usize {
        MemoryLimit::read().fit_default_budget(Self::DEFAULT_MEMORY_BUDGET)
    }

    /// Describes a node that syncs `chain` into `data_directory`, which is created if it is
    /// missing. The node sets [`Config::is_serving`] and [`Config::serves_native_only`] by itself,
    /// and draws a random [`Config::seed`] if that is 0.
    pub fn new(
        chain: Arc<dyn Chain>,
        protocol: Arc<dyn Protocol>,
        data_directory: impl Into<PathBuf>,
        mut config: Config,
    ) -> Self {
        config.apply_chain_defaults(&*chain);
        let native = Arc::new(NativeProtocol::new(&*chain));
        Self {
            chain,
            protocols: Protocols { chain: protocol, native, sidecar: None, is_members_only: false },
            data_directory: data_directory.into(),
            config,
            memory_budget: Self::compute_default_budget(),
            listen_addresses: BTreeMap::new(),
            fleet_keys: FleetKeys::default(),
            advertised_address: None,
            upload_limit: None,
            uses_compression: true,
            header_check: HeaderCheck::AfterReady,
            retain_from: None,
            snapshot_interval: None,
            snapshot_file: None,
            fetches_snapshots: false,
            store_options: Options { segment_directories: Some(Vec::new()), ..Options::default() },
            resolver: Arc::new(SystemResolver),
            #[cfg(feature = "mirrors")]
            mirrors: Vec::new(),
        }
    }

    /// Stores new bodies in `paths`, one for each disk, instead of in the data directory. A directory
    /// of an earlier start is still read while it holds bodies.
    pub fn segment_directories(mut self, paths: Vec<PathBuf>) -> Self {
        self.store_options.segment_directories = Some(paths);
        self
    }

    /// Limits all peer-derived bytes in memory. A ceiling: the node uses what the link needs.
    pub fn memory_budget(mut self, bytes: usize) -> Self {
        self.memory_budget = bytes;
        self
    }

    /// Serves the chain's own protocol at `address`. By default the node serves nobody.
    pub fn listen_address(self, address: impl Into<Option<SocketAddr>>) -> Self {
        self.set_listener(ProtocolKind::Chain, address.into())
    }

    /// Serves the native protocol at `address`, whatever the chain.
    pub fn native_listen_address(self, address: impl Into<Option<SocketAddr>>) -> Self {
        self.set_listener(ProtocolKind::Native, address.into())
    }

    fn set_listener(mut self, protocol: ProtocolKind, address: Option<SocketAddr>) -> Self {
        match address {
            Some(address) => self.listen_addresses.insert(protocol, address),
            None => self.listen_addresses.remove(&protocol),
        };
        self
    }

    /// Also takes headers, bodies and signatures from these mirrors. Replaces [`Config::mirrors`].
    #[cfg(feature = "mirrors")]
    pub fn mirrors(mut self, locations: Vec<crate::MirrorLocation>) -> Self {
        (self.config.mirrors, self.mirrors) =
            (crate::mirror_peer::list_names(&locations), locations);
        self
    }

    /// Replaces [`Config::sites`].
    pub fn sites(mut self, sites: SiteMap) -> Self {
        self.config.sites = sites;
        self
    }

    /// Makes the node a member of the fleet whose nodes hold one of `keys`.
    pub fn fleet_keys(mut self, keys: FleetKeys) -> Self {
        (self.fleet_keys, self.config.has_fleet_key) = (keys, !keys.is_empty());
        self
    }

    /// Sets where other members reach this node's listener, the native one if it has both. Default:
    /// the address that it is bound to.
    pub fn advertised_address(mut self, address: Option<SocketAddr>) -> Self {
        self.advertised_address = address;
        self
    }

    /// Refuses every inbound peer that does not prove one of [`Node::fleet_keys`], except a sidecar's
    /// full node.
    pub fn members_only(mut self, is_enabled: bool) -> Self {
        self.protocols.is_members_only = is_enabled;
        self
    }

    /// Limits the header and body bytes per second that all peers together are served.
    pub fn upload_limit(mut self, bytes_per_second: impl Into<Option<u64>>) -> Self {
        self.upload_limit = bytes_per_second.into();
        self
    }

    /// Whether bodies are compressed between chainsync nodes while that pays. On by default.
    pub fn compression(mut self, is_enabled: bool) -> Self {
        self.uses_compression = is_enabled;
        self
    }

    /// Whether a started node has also read every committed header before it is synced. Off by default,
    /// because that takes about ten times as long as the check of the index, and every read checks its own
    /// headers. Turn it on if the node stops at the tip; see `journal/ancestor-index.md`.
    pub fn check_headers_before_ready(mut self, is_enabled: bool) -> Self {
        self.header_check =
            if is_enabled { HeaderCheck::BeforeReady } else { HeaderCheck::AfterReady };
        self
    }

    /// Writes bodies through the page cache instead of with direct I/O. Off by default because it
    /// costs several times the CPU; it helps only on a filesystem whose direct I/O is slow. See
    /// `journal/store-writes.md`.
    pub fn buffered_writes(mut self, is_enabled: bool) -> Self {
        self.store_options.direct_io = !is_enabled;
        self
    }

    /// Keeps the bodies from `height` up, from the start; see [`NodeHandle::retain_from`].
    pub fn retain_from(mut self, height: impl Into<Option<u64>>) -> Self {
        self.retain_from = height.into();
        self
    }

    /// Has the executor export a snapshot at every multiple of `block_count`. By default it exports none.
    pub fn snapshot_interval(mut self, block_count: impl Into<Option<NonZeroU64>>) -> Self {
        self.snapshot_interval = block_count.into();
        self
    }

    /// Starts an empty executor from the snapshot at `path`, which a quorum must have signed
    /// or the anchor must name.
    pub fn snapshot_file(mut self, path: impl Into<Option<PathBuf>>) -> Self {
        self.snapshot_file = path.into();
        self
    }

    /// Starts an empty executor from the peers' newest snapshot that a quorum has signed or the anchor
    /// names, unless [`Node::snapshot_file`] exists. Off by default.
    pub fn snapshot_transfer(mut self, is_enabled: bool) -> Self {
        self.fetches_snapshots = is_enabled;
        self
    }

    /// Replaces the filesystem that the store uses, such as with one that injects faults.
    pub fn file_system(mut self, file_system: Arc<dyn FileSystem>) -> Self {
        self.store_options.file_system = file_system;
        self
    }

    /// Replaces the system's lookup of host names, such as with a service registry.
    pub fn resolver(mut self, resolver: Arc<dyn Resolver>) -> Self {
        self.resolver = resolver;
        self
    }

    /// Returns the least memory budget for this chain and these connection limits.
    pub fn compute_minimum_budget(&self) -> usize {
        let has_snapshots = self.fetches_snapshots || self.snapshot_interval.is_some();
        let snapshot_bytes = if has_snapshots { self.compute_minimum_transfer_budget() } else { 0 };
        let sum = Config::compute_minimum_budget(&*self.chain)
            + self.compute_connection_bytes()
            + self.compute_mirror_bytes()
            + snapshot_bytes;
        // The smallest share that must hold a full reply of headers is that of the inbound peers.
        let record_length = HeaderRecords::PREFIX_LENGTH + self.chain.header_length();
        sum.max(16 * MAX_HEADER_COUNT as usize * record_length)
    }

    fn compute_mirror_bytes(&self) -> usize {
        self.config.mirrors.len() * MIN_MIRROR_BYTES
    }

    fn compute_minimum_transfer_budget(&self) -> usize {
        let chain = SnapshotChain::new(Default::default(), Default::default());
        Config::compute_minimum_budget(&chain)
            + self.compute_connection_bytes()
            + self.compute_mirror_bytes()
    }

    /// Returns the part of the memory budget that the transfer of a snapshot may use.
    pub(crate) fn compute_transfer_budget(&self) -> usize {
        let spare_bytes = self.memory_budget.saturating_sub(self.compute_minimum_budget());
        self.compute_minimum_transfer_budget() + spare_bytes / 4 * 3
    }

    /// Returns the part of the memory budget that can be reserved.
    pub(crate) fn compute_reservable_budget(&self) -> usize {
        self.memory_budget - compute_heap_slack(self.memory_budget, self.compute_minimum_budget())
    }

    pub(crate) fn compute_connection_bytes(&self) -> usize {
        let is_serving = self.config.is_serving || !self.listen_addresses.is_empty();
        let inbound_count = if is_serving { self.config.max_inbound_peers } else { 0 };
        self.config
            .count_reserved_slots()
            .saturating_add(inbound_count)
            .saturating_add(inbound_count.saturating_sub(BASE_INBOUND_COUNT))
            .saturating_mul(CONNECTION_BYTES)
    }

    /// Checks the settings without touching the store or the network.
    pub fn validate(&self) -> Result<(), NodeError> {
        check_anchor(&self.config.anchor)?;
        let length = self.chain.header_length();
        if length > MAX_HEADER_LENGTH {
            return Err(NodeError::HeaderTooLong { length, maximum: MAX_HEADER_LENGTH });
        }
        if self.config.staging_quota == 0 {
            return Err(NodeError::ZeroStagingQuota);
        }
        self.config
            .check_signer()
            .map_err(|error| NodeError::Signer { reason: error.to_string() })?;
        if self.protocols.is_members_only && self.fleet_keys.is_empty() {
            return Err(NodeError::MembersWithoutKey);
        }
        if self.upload_limit == Some(0) {
            return Err(NodeError::ZeroUploadLimit);
        }
        let (budget, minimum) = (self.memory_budget, self.compute_minimum_budget());
        if budget < minimum {
            return Err(NodeError::BudgetTooSmall { budget, minimum });
        }
        let limit = MemoryLimit::read();
        let maximum = limit.compute_max_budget();
        if budget > maximum {
            return Err(NodeError::BudgetAboveLimit { budget, maximum, limit: limit.cgroup_bytes });
        }
        Ok(())
    }

    /// Opens the store, binds the listen address and starts the node's threads. Blocks until the
    /// handle shows the recovered height. The node runs until [`NodeHandle::shutdown`] is called
    /// or the last handle is dropped. It needs no async runtime, and may be started inside one.
    pub fn start(self, executor: impl Executor) -> Result<NodeHandle, NodeError> {
        self.validate()?;
        start(self, Engine::Embedded(Box::new(executor)))
    }

    /// Like [`Node::start`], with a Bitcoin-family full node as the executor. It connects to
    /// [`Node::listen_address`], whose clients speak `protocol`, get headers ahead of bodies, and
    /// never time out.
    #[cfg(feature = "full-node")]
    pub fn start_sidecar(
        mut self,
        protocol: Arc<dyn Protocol>,
        full_node: crate::FullNode,
    ) -> Result<NodeHandle, NodeError> {
        self.validate()?;
        self.protocols.sidecar = Some(protocol);
        start(self, Engine::FullNode(full_node))
    }
}

#[cfg(all(test, feature = "presets"))]
mod tests {
    use chainsync_bitcoin::{BitcoinChain, BitcoinProtocol, Preset};

    use super::*;

    /// Bug 5105.
    #[test]
    fn config_without_a_depth_takes_that_of_the_chain() {
        let chain = Arc::new(BitcoinChain::new(&Preset::BITCOIN));
        let default = Config::new(crate::Anchor::default(), Vec::new());
        for (config, expected) in
            [(default.clone(), 288), (Config { confirmation_depth: 100, ..default }, 100)]
        {
            let node =
                Node::new(chain.clone(), Arc::new(BitcoinProtocol::new(&chain)), "data", config);
            assert_eq!(node.config.confirmation_depth, expected);
        }
    }
}
