//! The spec files of the `peer` and `relay` commands.

use std::net::{IpAddr, SocketAddr};
use std::path::PathBuf;

use chainsync::units::TimeSpan;
use serde::{Deserialize, Serialize};

use crate::behavior::Script;
use crate::chain::ChainPlan;

/// The TOML file of `chainsync-testbed peer --spec`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct PeerSpec {
    /// The peer exits once this process is no longer its parent.
    pub parent_process_id: Option<u32>,
    /// The peer's [`crate::shaping::Endpoint`] file, with one counter set per listener. Its
    /// uplink is the peer's bandwidth.
    pub endpoint: PathBuf,
    /// Directory of the [`crate::chain::Cache`].
    pub cache_directory: PathBuf,
    /// Round-trip time of every connection.
    pub latency: TimeSpan,
    /// The honest chain.
    pub plan: ChainPlan,
    /// What the peer does.
    pub script: Script,
    /// One entry per node that may dial the peer.
    pub listeners: Vec<ListenerSpec>,
}

/// The address on which a peer serves one node.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ListenerSpec {
    /// Address to listen on.
    pub address: SocketAddr,
    /// The node's [`crate::shaping::Endpoint`] file, for its downlink and partition flag.
    pub node_endpoint: Option<PathBuf>,
    /// The node's own listen address, which a `flood` peer dials.
    pub node_address: Option<SocketAddr>,
    /// Present if the node is in another site.
    pub site_link: Option<SiteLinkSpec>,
}

/// The link from a peer's site to a node's.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct SiteLinkSpec {
    /// The [`crate::shaping::Endpoint`] file whose uplink is that link.
    pub endpoint: PathBuf,
    /// Added to the peer's round-trip time.
    pub latency: TimeSpan,
}

/// The TOML file of `chainsync-testbed relay --spec`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct RelaySpec {
    /// The relay exits once this process is no longer its parent.
    pub parent_process_id: Option<u32>,
    /// An [`crate::shaping::Endpoint`] file that the relay marks ready once it listens.
    pub ready_endpoint: Option<PathBuf>,
    /// The links to carry.
    pub routes: Vec<RouteSpec>,
}

/// The link from one dialing node to one listening node.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct RouteSpec {
    /// The address that the client has in its peer list.
    pub listen_address: SocketAddr,
    /// The server's real listen address.
    pub server_address: SocketAddr,
    /// The source address that the server sees.
    pub client_ip: IpAddr,
    /// The client's [`crate::shaping::Endpoint`] file.
    pub client_endpoint: PathBuf,
    /// The server's [`crate::shaping::Endpoint`] file.
    pub server_endpoint: PathBuf,
    /// Between sites, the endpoint files of the links toward the server and toward the client.
    pub site_links: Option<[PathBuf; 2]>,
    /// Round-trip time.
    pub latency: TimeSpan,
}
