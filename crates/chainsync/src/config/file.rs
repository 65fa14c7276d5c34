//! The keys of the config file.

use std::net::{Ipv4Addr, SocketAddr, SocketAddrV4};
use std::num::NonZeroU64;
use std::path::{Path, PathBuf};

use chainsync_core::Policy;
use serde::{Deserialize, Deserializer, Serialize, Serializer, de};
use serde_json::{Map, Value};

use super::{AnchorTable, FullNodeTable, SitesTable};
use crate::units::{ByteRate, ByteSize, TimeSpan};

/// Where the HTTP API listens unless `api_address` is set.
pub const DEFAULT_API_ADDRESS: SocketAddr =
    SocketAddr::V4(SocketAddrV4::new(Ipv4Addr::LOCALHOST, 9334));

/// The config file as written; `None` selects the default. Relative paths are relative to the
/// file. Construct it with `..Default::default()`, because keys are added over time.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct ConfigFile {
    /// A preset name or the path of a chain spec. Required.
    pub chain: String,
    /// Where the store is. Required.
    #[serde(serialize_with = "serialize_path")]
    pub data_directory: PathBuf,
    /// The directories that hold bodies, one for each disk. If empty, `data_directory` holds them.
    #[serde(serialize_with = "serialize_paths", skip_serializing_if = "Vec::is_empty")]
    pub segment_directories: Vec<PathBuf>,
    /// Limit on buffered headers and bodies.
    pub memory_budget: Option<ByteSize>,
    /// Addresses to dial, each `host:port` or `native://host:port`.
    pub peers: Vec<String>,
    /// On a signer, the peers that it takes its chain from, besides discovered ones.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub sources: Vec<String>,
    /// The URLs of untrusted mirrors, which may have passwords.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub mirrors: Vec<String>,
    /// Whether to find peers on a preset's public network. If absent, only while every item of
    /// `peers` is `native://`.
    pub discovery: Option<bool>,
    /// Whether to dial the members that other members name. Default: `true`.
    pub member_discovery: Option<bool>,
    /// Where other members reach this node's listener, if not at the address that it is bound to.
    pub advertised_address: Option<SocketAddr>,
    /// Where to serve the chain's own protocol.
    #[serde(deserialize_with = "deserialize_local_address")]
    pub listen_address: Option<SocketAddr>,
    /// Where to serve the native protocol, whatever the chain.
    #[serde(deserialize_with = "deserialize_local_address")]
    pub native_listen_address: Option<SocketAddr>,
    /// Whether the listeners refuse every peer that does not prove the fleet key.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub members_only: bool,
    /// Where the HTTP API listens.
    #[serde(deserialize_with = "deserialize_local_address")]
    pub api_address: Option<SocketAddr>,
    /// Tokens that may read from the API. With either token file, every request needs a token.
    #[serde(serialize_with = "serialize_optional_path")]
    pub api_read_token_file: Option<PathBuf>,
    /// Tokens that may also change the node, from any host.
    #[serde(serialize_with = "serialize_optional_path")]
    pub api_admin_token_file: Option<PathBuf>,
    /// Where `/healthz`, `/readyz` and `/metrics` are also served, without TLS or a token.
    #[serde(deserialize_with = "deserialize_local_address")]
    pub probe_address: Option<SocketAddr>,
    /// Bodies to keep below the committed height. If absent, all are kept.
    pub retain_blocks: Option<u64>,
    /// Most bytes of bodies whose pruning is delayed while other members are downloading.
    pub relay_cache: Option<ByteSize>,
    /// Serves a Bitcoin-family full node on `listen_address`, and makes it the executor.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub sidecar: bool,
    /// Verified headers that must be on top of a block above the last checkpoint.
    pub confirmation_depth: Option<u64>,
    /// The node is synced only while its best header is newer than this.
    pub max_tip_age: Option<TimeSpan>,
    /// Most outbound connections.
    pub max_peers: Option<usize>,
    /// Most inbound connections.
    pub max_inbound_peers: Option<usize>,
    /// Most further connections to native peers on long or lossy paths, and most from them.
    pub max_subflows: Option<usize>,
    /// Limit on the rate of serving, over all peers.
    pub upload_rate: Option<ByteRate>,
    /// Whether bodies are compressed between chainsync nodes while that pays.
    pub compression: Option<bool>,
    /// Most body bytes on disk above the executed height.
    pub staging_quota: Option<ByteSize>,
    /// Throttles the built-in executor; zero blocks it.
    pub execution_rate: Option<ByteRate>,
    /// Memory for the accounts of a chain with signed payments, beside `memory_budget`.
    pub ledger_memory: Option<ByteSize>,
    /// Blocks between snapshots of the executor's state.
    pub snapshot_interval: Option<NonZeroU64>,
    /// Where an empty executor starts.
    pub bootstrap: Option<BootstrapMode>,
    /// A copied snapshot for [`BootstrapMode::Snapshot`], instead of one from the peers.
    #[serde(serialize_with = "serialize_optional_path")]
    pub snapshot_file: Option<PathBuf>,
    /// Unix socket or `tls://host:port` of an external executor, which replaces the built-in one.
    #[serde(serialize_with = "serialize_optional_path")]
    pub executor_socket: Option<PathBuf>,
    /// The format of log lines.
    pub log_format: Option<LogFormat>,
    /// A key from `chainsync anchor keygen`, with which the node signs what it commits.
    #[serde(serialize_with = "serialize_optional_path")]
    pub signing_key_file: Option<PathBuf>,
    /// A key from `chainsync fleet keygen`, which the members of a fleet prove to each other.
    #[serde(serialize_with = "serialize_optional_path")]
    pub fleet_key_file: Option<PathBuf>,
    /// A file that holds the `[anchor]` table, as `chainsync anchor export` prints it.
    #[serde(serialize_with = "serialize_optional_path")]
    pub anchor_file: Option<PathBuf>,
    /// The trust anchor.
    pub anchor: Option<AnchorTable>,
    /// The sites of the fleet. Each body enters a site about once.
    #[serde(skip_serializing_if = "SitesTable::is_empty")]
    pub sites: SitesTable,
    /// Makes the API serve HTTPS.
    pub api_tls: Option<super::ApiTlsTable>,
    /// Required with a `tls://` address in `executor_socket`.
    pub executor_tls: Option<super::ExecutorTlsTable>,
    /// Required with `sidecar`.
    pub full_node: Option<FullNodeTable>,
    /// Alternatives that lost a measurement.
    pub policy: PolicyTable,
}

impl ConfigFile {
    /// Returns the value of each top-level key. Some keys are omitted while they have their default.
    pub(crate) fn to_document(&self) -> Map<String, Value> {
        match serde_json::to_value(self) {
            Ok(Value::Object(document)) => document,
            _ => unreachable!("every field can be serialized"),
        }
    }
}

/// A path that is resolved against the config's directory may not be UTF-8.
fn serialize_path<S: Serializer>(path: &Path, serializer: S) -> Result<S::Ok, S::Error> {
    path.to_string_lossy().serialize(serializer)
}

fn serialize_paths<S: Serializer>(paths: &[PathBuf], serializer: S) -> Result<S::Ok, S::Error> {
    serializer.collect_seq(paths.iter().map(|path| path.to_string_lossy()))
}

pub(super) fn serialize_optional_path<S: Serializer>(
    path: &Option<PathBuf>,
    serializer: S,
) -> Result<S::Ok, S::Error> {
    path.as_deref().map(Path::to_string_lossy).serialize(serializer)
}

/// Accepts an IP address or `localhost`, with a port.
fn deserialize_local_address<'de, D: Deserializer<'de>>(
    deserializer: D,
) -> Result<Option<SocketAddr>, D::Error> {
    let parse_address = |text: String| {
        text.trim().to_lowercase().replace("localhost:", "127.0.0.1:").parse().map_err(|_| {
            de::Error::custom(format!(
                "invalid value {text:?}; expected an IP address and a port, such as \
                 \"127.0.0.1:9334\", \"0.0.0.0:9333\" or \"[::]:9333\""
            ))
        })
    };
    Option::<String>::deserialize(deserializer)?.map(parse_address).transpose()
}

/// Where an empty executor starts.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case", try_from = "String")]
pub enum BootstrapMode {
    /// At genesis.
    #[default]
    Replay,
    /// At the newest snapshot that a quorum has signed or the anchor names, or that of `snapshot_file`.
    Snapshot,
}

impl TryFrom<String> for BootstrapMode {
    type Error = String;

    fn try_from(text: String) -> Result<Self, String> {
        match text.trim().to_ascii_lowercase().as_str() {
            "replay" => Ok(Self::Replay),
            "snapshot" => Ok(Self::Snapshot),
            _ => Err(format!(r#"expected "replay" or "snapshot", not {text:?}"#)),
        }
    }
}

/// The format of log lines.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case", try_from = "String")]
pub enum LogFormat {
    /// For people.
    #[default]
    Text,
    /// One JSON object per line.
    Json,
}

impl TryFrom<String> for LogFormat {
    type Error = String;

    fn try_from(text: String) -> Result<Self, String> {
        match text.trim().to_lowercase().as_str() {
            "text" => Ok(Self::Text),
            "json" => Ok(Self::Json),
            _ => Err(format!("invalid value {text:?}; expected \"text\" or \"json\"")),
        }
    }
}

/// The `[policy]` table.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct PolicyTable {
    /// The coordinator's switches, which are keys of the same table.
    #[serde(flatten)]
    pub scheduling: Policy,
    /// Writes bodies through the page cache even where direct I/O works. Off because a sync is 24%
    /// slower and uses 67% more CPU; turn it on if the filesystem accepts `O_DIRECT` but handles it
    /// badly. See `journal/store-writes.md`.
    pub buffered_writes: bool,
}
