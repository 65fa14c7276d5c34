//! `chainsync-testbed peer` and `chainsync-testbed relay`.

use std::net::SocketAddr;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use anyhow::Context;
use chainsync::read_toml_file;
use chainsync::units::{ByteRate, TimeSpan};
use chainsync_bitcoin::Preset;
use serde::Deserialize;

use crate::behavior::{Script, ScriptedPeer};
use crate::chain::{Backend, BlockTree, Cache};
use crate::peer::{Listener, PeerServer, PeerSpec, Relay};
use crate::shaping::{Endpoint, read_clock};

/// Run one shaped, scripted peer
#[derive(Debug, clap::Args)]
#[command(group = clap::ArgGroup::new("source").required(true))]
pub struct PeerArguments {
    /// Serve the chain of this plan.toml, which `generate` writes
    #[arg(long, value_name = "FILE", group = "source")]
    plan: Option<PathBuf>,
    /// Serve these recorded 80-byte headers, which start with genesis
    #[arg(long, value_name = "FILE", group = "source")]
    replay_headers: Option<PathBuf>,
    /// Take every setting from this file, which `run` writes
    #[arg(long, value_name = "FILE", group = "source", exclusive = true)]
    spec: Option<PathBuf>,
    /// Recorded blocks, each after the network's magic and its little-endian length
    #[arg(long, value_name = "FILE", conflicts_with = "plan")]
    replay_blocks: Option<PathBuf>,
    /// Preset of the recorded network
    #[arg(long, value_name = "NAME", default_value = "bitcoin", conflicts_with = "plan", value_parser = parse_preset)]
    replay_network: &'static Preset,
    /// Address to listen on; port 0 selects a free one
    #[arg(long, value_name = "ADDRESS", default_value = "127.0.0.1:9333")]
    listen: SocketAddr,
    /// The keys of a peer group, such as 'behavior = "drip", drip_rate = "5kB/s", seed = 2'
    #[arg(long, value_name = "TOML", default_value = "behavior = \"honest\"", value_parser = parse_script)]
    script: Script,
    /// Rate that all connections share [default: unlimited]
    #[arg(long, value_name = "RATE")]
    bandwidth: Option<ByteRate>,
    /// Round-trip time to add
    #[arg(long, value_name = "DURATION", default_value = "0ms")]
    latency: TimeSpan,
    /// A node's listen address, which the flood behavior dials
    #[arg(long, value_name = "ADDRESS")]
    node_address: Option<SocketAddr>,
    /// When the chain starts to grow, so that peers on several hosts agree [default: at once]
    #[arg(long, value_name = "UNIX_SECONDS")]
    start_time: Option<u64>,
    /// Number of threads; a connection uses one at a time
    #[arg(long, value_name = "COUNT", default_value_t = 1)]
    threads: usize,
}

fn parse_preset(name: &str) -> anyhow::Result<&'static Preset> {
    let names: Vec<_> = Preset::ALL.iter().map(|preset| preset.name).collect();
    Preset::find_by_name(name).with_context(|| format!("expected one of {}", names.join(", ")))
}

fn parse_script(text: &str) -> Result<Script, toml::de::Error> {
    Script::deserialize(toml::de::ValueDeserializer::parse(&format!("{{{text}}}"))?)
}

/// Returns the value of [`read_clock`] at `unix_seconds`.
fn convert_to_clock_time(unix_seconds: u64) -> anyhow::Result<Duration> {
    let sum = read_clock().saturating_add(Duration::from_secs(unix_seconds));
    sum.checked_sub(SystemTime::UNIX_EPOCH.elapsed()?)
        .with_context(|| format!("--start-time is {unix_seconds}, before this host's boot"))
}

impl PeerArguments {
    /// Serves until the process is killed or, with `--spec`, its parent exits.
    pub fn run(&self) -> anyhow::Result<()> {
        let tree = if let Some(path) = &self.plan {
            BlockTree::open(read_toml_file(path)?, Backend::Cache(Cache::default()))?
        } else if let Some(path) = &self.replay_headers {
            BlockTree::open_recording(self.replay_network, path, self.replay_blocks.as_deref())?
        } else {
            let spec: PeerSpec = read_toml_file(self.spec.as_ref().context("--spec is missing")?)?;
            return PeerServer::from_spec(&spec)?.run(1, spec.parent_process_id);
        };
        let peer = ScriptedPeer::new(&Arc::new(tree), self.script)?;
        let endpoint = Endpoint::create_private(1)?;
        endpoint.uplink().set_rate(self.bandwidth.map(|rate| rate.0));
        endpoint.set_start_time(self.start_time.map_or(Ok(read_clock()), convert_to_clock_time)?);
        let listener = Listener {
            site_link: None,
            address: self.listen,
            node_endpoint: Endpoint::create_private(0)?,
            node_address: self.node_address,
        };
        let server = PeerServer::bind(peer, endpoint, self.latency.0, vec![listener])?;
        println!("listening on {}", server.get_addresses()[0]);
        server.run(self.threads, None)
    }
}

/// Shape the links between the nodes of a fleet; `run` starts it
#[derive(Debug, clap::Args)]
pub struct RelayArguments {
    /// The routes, as `run` writes them
    #[arg(long, value_name = "FILE")]
    spec: PathBuf,
}

impl RelayArguments {
    /// Forwards until the process is killed or its parent exits.
    pub fn run(&self) -> anyhow::Result<()> {
        Relay::run(&read_toml_file(&self.spec)?)
    }
}
