//! The keys of a scenario file. `docs/contributing/testbed.md` has an example.

use std::path::{Path, PathBuf};
use std::time::Duration;

use chainsync::units::{ByteRate, ByteSize, TimeSpan};
use chainsync_core::wire;
use serde::de::{self, SeqAccess, Visitor};
use serde::{Deserialize, Deserializer, Serialize};

use super::TcpSettings;
use crate::behavior::{Behavior, Checksums, Script};
use crate::chain::{AnchorKind, ChainDescription, ChainPlan, Reorg};
use crate::report::Assertions;

/// The `target` of an event that acts on nodes.
pub const NODE_TARGET: &str = "node";

/// The `target` of an event that acts on the nodes that are signers.
pub(super) const SIGNER_TARGET: &str = "signer";

/// With the site's index, the `target` of an event that cuts a site off from the others.
const SITE_TARGET_PREFIX: &str = "site-";

/// Most reorgs in one run. Each is generated in advance.
pub(super) const MAX_REORG_COUNT: usize = 1000;

/// How a run ends.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Outcome {
    /// Every node committed up to the final honest tip minus `confirmation_depth`.
    #[default]
    Tip,
    /// Every node reported a stall with a reason for 10 s on end.
    Stall,
    /// Neither happened within `timeout`.
    Timeout,
}

/// A scenario file.
#[derive(Clone, Debug, PartialEq, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Scenario {
    /// Seeds the chain and every random choice.
    #[serde(default = "get_default_seed")]
    pub seed: u64,
    /// The longest run, from the nodes' start.
    #[serde(default = "get_default_timeout")]
    pub timeout: TimeSpan,
    /// The outcome that counts as success.
    #[serde(default)]
    pub expect: Outcome,
    /// The honest chain.
    pub chain: ChainDescription,
    /// The nodes under test.
    #[serde(default)]
    pub node: NodeSettings,
    /// How the hosts are split over sites.
    #[serde(default)]
    pub sites: SiteSettings,
    /// The limits of each TCP connection.
    #[serde(default)]
    pub tcp: TcpSettings,
    /// The scripted peers.
    #[serde(default)]
    pub peers: Vec<PeerGroup>,
    /// Faults and rate changes.
    #[serde(default)]
    pub events: Vec<Event>,
    /// Expectations beyond the promises.
    #[serde(default)]
    pub assertions: Assertions,
}

fn get_default_seed() -> u64 {
    1
}

fn get_default_timeout() -> TimeSpan {
    TimeSpan(Duration::from_secs(300))
}

fn get_default_count() -> usize {
    1
}

/// The `[node]` table.
#[derive(Clone, Debug, PartialEq, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct NodeSettings {
    /// Above 1, nodes also list each other as peers.
    pub count: usize,
    /// Length of each node's peer list. Default: every peer and other node.
    pub peer_count: Option<usize>,
    /// Each node lists only this many of the first nodes, and no other node.
    pub seed_count: Option<usize>,
    /// If false, only the signers list the scripted peers.
    pub followers_list_peers: bool,
    /// If false, the peer list has the order of the scenario.
    pub shuffle_peers: bool,
    /// If false, the node has no listener, and so serves nobody.
    pub listens: bool,
    /// If false, the nodes have no fleet key, and so no members.
    pub has_fleet_key: bool,
    /// What nodes speak to each other.
    pub protocol: wire::ProtocolKind,
    /// Round trip between nodes.
    pub latency: TimeSpan,
    /// Each node's budget.
    pub memory_budget: ByteSize,
    /// Memory for the accounts of signed payments. Default: that of the node.
    pub ledger_memory: Option<ByteSize>,
    /// Shared by all of a node's connections.
    pub downlink: Option<ByteRate>,
    /// Shared by all of a node's connections.
    pub uplink: Option<ByteRate>,
    /// Each node's downlink is drawn between this and `downlink`.
    pub min_downlink: Option<ByteRate>,
    /// Each node's uplink is drawn between this and `uplink`.
    pub min_uplink: Option<ByteRate>,
    /// In place of that draw, the last nodes have `min_uplink`, and the others have `uplink`.
    pub min_uplink_count: Option<usize>,
    /// The form of the trust anchor.
    pub anchor: AnchorKind,
    /// With a signed anchor, the first three nodes are its signers, and no peer speaks for them.
    pub runs_signers: bool,
    /// Default: 90% of the chain's blocks.
    pub anchor_height: Option<u64>,
    /// If absent, the node is an archive.
    pub retain_blocks: Option<u64>,
    /// The number of nodes that `retain_blocks` applies to. Default: all.
    pub pruned_count: Option<usize>,
    /// Throttles the built-in executor.
    pub execution_rate: Option<ByteRate>,
    /// Pins each node to this many cores.
    pub cores: Option<usize>,
    /// Runs each node in a cgroup of its budget plus 64 MiB, page cache included.
    pub cgroup_memory_limit: bool,
    /// The node's executable, relative to the scenario file.
    pub binary: Option<PathBuf>,
    /// An earlier release's executable, which a node runs until an `upgrade` event.
    pub old_binary: Option<PathBuf>,
    /// The number of nodes that start with `old_binary`.
    pub old_count: usize,
    /// Keys added to each node's config file.
    pub config: toml::Table,
}

impl Default for NodeSettings {
    fn default() -> Self {
        Self {
            count: 1,
            peer_count: None,
            seed_count: None,
            followers_list_peers: true,
            shuffle_peers: true,
            listens: true,
            has_fleet_key: true,
            protocol: wire::ProtocolKind::Native,
            latency: TimeSpan::default(),
            memory_budget: ByteSize(2_000_000_000),
            ledger_memory: None,
            downlink: None,
            uplink: None,
            min_downlink: None,
            min_uplink: None,
            min_uplink_count: None,
            anchor: AnchorKind::MinWork,
            runs_signers: false,
            anchor_height: None,
            retain_blocks: None,
            pruned_count: None,
            execution_rate: None,
            cores: None,
            cgroup_memory_limit: false,
            binary: None,
            old_binary: None,
            old_count: 0,
            config: toml::Table::new(),
        }
    }
}

/// The `[sites]` table. Nodes are split evenly, and scripted peers are in the first site.
#[derive(Clone, Debug, PartialEq, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct SiteSettings {
    /// Number of sites.
    pub count: usize,
    /// Round trip between sites.
    pub latency: TimeSpan,
    /// All that one site sends to another.
    pub bandwidth: Option<ByteRate>,
    /// If false, the nodes' configs have no `[sites]`.
    pub in_node_config: bool,
    /// If false, that table omits the scripted peers, so they are outside peers for every site.
    pub includes_peers: bool,
}

impl Default for SiteSettings {
    fn default() -> Self {
        Self {
            count: 1,
            latency: TimeSpan::default(),
            bandwidth: None,
            in_node_config: true,
            includes_peers: true,
        }
    }
}

/// Returns what events and node configs call the site `index`.
pub fn format_site_name(index: usize) -> String {
    format!("{SITE_TARGET_PREFIX}{index}")
}

/// One `[[peers]]` table.
#[derive(Clone, Debug, PartialEq, Deserialize)]
pub struct PeerGroup {
    /// What events call the group.
    #[serde(default)]
    pub name: String,
    /// Number of peers.
    #[serde(default = "get_default_count")]
    pub count: usize,
    /// The behavior and its keys. It rejects every unknown key of the table.
    #[serde(flatten)]
    pub behavior: Behavior,
    /// Of each peer.
    pub bandwidth: Option<ByteRate>,
    /// Split over the group.
    pub total_bandwidth: Option<ByteRate>,
    /// Zipf exponent of that split.
    #[serde(default)]
    pub bandwidth_skew: f64,
    /// The range from which each peer's round trip is drawn.
    #[serde(default)]
    pub latency: Latency,
    /// A pruned peer's lowest body.
    #[serde(default)]
    pub first_height: u64,
    /// A lagging peer's tip.
    pub last_height: Option<u64>,
    /// The behavior starts only then.
    pub honest_until: Option<TimeSpan>,
    /// The peers are unreachable until then.
    pub start_at: Option<TimeSpan>,
    /// Splits the peers evenly over the sites.
    #[serde(default)]
    pub in_all_sites: bool,
    /// The peers dial the nodes, and are in no node's config.
    #[serde(default)]
    pub inbound: bool,
    /// The peers share one seed, so they tell the same lies about the same heights.
    #[serde(default)]
    pub collude: bool,
    /// The chain's own protocol, or the native one.
    #[serde(default)]
    pub protocol: wire::ProtocolKind,
    /// Whether their checksums prove their lies.
    #[serde(default)]
    pub checksums: Checksums,
    /// Each peer is a real chainsync archive behind a shaped link.
    #[serde(default)]
    pub archive: bool,
    /// The peers are members, such as ones that were taken over. Archives always are.
    #[serde(default)]
    pub has_fleet_key: bool,
    /// With `node.runs_signers`, the signers list the peers in `sources`.
    #[serde(default)]
    pub is_source: bool,
    /// With `node.runs_signers`, a peer with its own branch signs it with the third signer's key.
    #[serde(default)]
    pub has_stolen_key: bool,
}

impl PeerGroup {
    /// Whether the peers behave honestly at `elapsed` since the start.
    pub fn is_honest_at(&self, elapsed: Duration) -> bool {
        self.behavior.is_honest() || self.honest_until.is_some_and(|end| elapsed < end.0)
    }

    /// Returns the script of the member that has `seed`.
    pub fn create_script(&self, seed: u64) -> Script {
        let Self { behavior, last_height, honest_until, start_at, inbound, protocol, .. } = *self;
        let first_height = (self.first_height > 0).then_some(self.first_height);
        Script {
            seed,
            behavior,
            first_height,
            last_height,
            honest_until,
            start_at,
            inbound,
            protocol,
            checksums: self.checksums,
            has_fleet_key: self.has_fleet_key || self.archive,
            has_stolen_key: self.has_stolen_key,
        }
    }
}

/// A range of round trips, written as one duration or as a list of two.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Latency {
    /// Inclusive.
    pub minimum: Duration,
    /// Inclusive.
    pub maximum: Duration,
}

struct LatencyVisitor;

impl<'de> Visitor<'de> for LatencyVisitor {
    type Value = Latency;

    fn expecting(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.write_str(r#"a latency such as "20ms", or a range such as ["20ms", "150ms"]"#)
    }

    fn visit_str<E: de::Error>(self, text: &str) -> Result<Latency, E> {
        let TimeSpan(value) = text.parse().map_err(E::custom)?;
        Ok(Latency { minimum: value, maximum: value })
    }

    fn visit_seq<A: SeqAccess<'de>>(self, sequence: A) -> Result<Latency, A::Error> {
        match Vec::deserialize(de::value::SeqAccessDeserializer::new(sequence))?[..] {
            [TimeSpan(minimum), TimeSpan(maximum)] => Ok(Latency { minimum, maximum }),
            ref values => Err(de::Error::invalid_length(values.len(), &self)),
        }
    }
}

impl<'de> Deserialize<'de> for Latency {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_any(LatencyVisitor)
    }
}

/// What an event does.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Action {
    /// SIGKILL; restarts on the same data directory after `duration`.
    Kill,
    /// SIGSTOP, then SIGCONT after `duration`.
    Pause,
    /// Drops all traffic silently.
    Partition,
    /// Kills a node, deletes its data directory and restarts it.
    Wipe,
    /// Like `Kill`, but an old node restarts with the new binary. Repetitions take nodes in order.
    Upgrade,
    /// Sets each peer's bandwidth, or a node's downlink, to `rate`.
    SetBandwidth,
    /// Sets the executor's rate to `rate`.
    SetExecutionRate,
    /// Honest peers replace their top `depth` blocks with a heavier branch.
    Reorg,
    /// Inverts one byte in each of a node's stored bodies at `heights`.
    CorruptBodies,
    /// Inverts one byte in each of a node's stored headers at `heights`.
    CorruptHeaders,
}

/// One `[[events]]` table.
#[derive(Clone, Debug, PartialEq, Eq, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Event {
    /// Time since the nodes' start.
    pub at: Option<TimeSpan>,
    /// Instead of `at`: when the first node has committed this height.
    pub at_height: Option<u64>,
    /// What happens.
    pub action: Action,
    /// [`NODE_TARGET`], `signer`, or the name of a peer group or a site.
    pub target: String,
    /// Members to draw for each repetition. Default: all.
    pub count: Option<usize>,
    /// The event is undone after this long.
    pub duration: Option<TimeSpan>,
    /// It lasts this much longer for each further member, so that nodes start in turn.
    pub stagger: Option<TimeSpan>,
    /// The event repeats with this period.
    pub every: Option<TimeSpan>,
    /// For the actions that set a rate.
    pub rate: Option<ByteRate>,
    /// For `reorg`.
    pub depth: Option<u64>,
    /// For the actions that corrupt the store.
    pub heights: Option<Vec<u64>>,
}

impl Event {
    /// Returns the site that `target` names, if it names one.
    pub fn parse_target_site(&self) -> Option<usize> {
        self.target.strip_prefix(SITE_TARGET_PREFIX)?.parse().ok()
    }
}

impl Scenario {
    /// Returns the memory of a node's ledger; 0 if it runs none.
    pub fn get_ledger_memory_bytes(&self) -> u64 {
        let default = chainsync::Ledger::DEFAULT_MEMORY_BYTES as u64;
        let bytes = self.node.ledger_memory.map_or(default, |size| size.0);
        if self.chain.has_ledger() { bytes } else { 0 }
    }

    /// Reads a scenario file. [`super::Plan::new`] validates the values.
    pub fn read_file(path: &Path) -> anyhow::Result<Self> {
        let mut scenario: Self = chainsync::read_toml_file(path)?;
        for binary in
            [&mut scenario.node.binary, &mut scenario.node.old_binary].into_iter().flatten()
        {
            *binary = path.with_file_name(&*binary);
        }
        Ok(scenario)
    }

    /// Returns `node.anchor_height` or its default.
    pub fn get_anchor_height(&self) -> u64 {
        self.node.anchor_height.unwrap_or((self.chain.blocks * 9 / 10).max(1))
    }

    /// Returns the time after which `event` no longer repeats. Reorgs end early, so that the final
    /// honest tip can be reached.
    pub(super) fn get_repeat_limit(&self, event: &Event) -> Duration {
        match event.action {
            Action::Reorg => self.chain.growth_duration.map_or(self.timeout.0 / 2, |span| span.0),
            _ => self.timeout.0,
        }
    }

    /// Returns the description of the honest chain, with the reorgs in the order of their steps.
    pub fn create_chain_plan(&self) -> ChainPlan {
        let mut reorgs = Vec::new();
        for event in self.events.iter().filter(|event| event.action == Action::Reorg) {
            let get_next_time = |time: &TimeSpan| {
                let next_time = time.0 + event.every?.0;
                (next_time <= self.get_repeat_limit(event)).then_some(TimeSpan(next_time))
            };
            let times = std::iter::successors(event.at, get_next_time).take(MAX_REORG_COUNT + 1);
            reorgs.extend(times.map(|at| Reorg { at, depth: event.depth.unwrap_or(0) }));
        }
        reorgs.sort_by_key(|reorg| reorg.at);
        let has_signers = self.node.anchor == AnchorKind::Signed && !self.node.runs_signers;
        ChainPlan { seed: self.seed, chain: self.chain.clone(), reorgs, has_signers }
    }
}
