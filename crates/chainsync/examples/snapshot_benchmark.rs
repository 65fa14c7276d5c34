//! A node whose executor has a state of random bytes, for `tools/snapshot_benchmark.py`.
//!
//! It prints the snapshot's id and a digest of its chunks once it has exported or imported them, and
//! serves peers until its standard input closes.

use std::hash::Hasher;
use std::net::SocketAddr;
use std::num::NonZeroU64;
use std::path::PathBuf;
use std::sync::{Arc, mpsc};
use std::time::Duration;

use anyhow::Context;
use chainsync::{
    Acknowledgement, Anchor, Block, BlockId, Config, Executor, ExecutorError, FleetKeys,
    NativeProtocol, Node, NodeStatus, SiteMap, SnapshotReader, SnapshotWriter,
};
use chainsync_native::{ChainSpec, Miner, NativeChain, compute_body_root};
use clap::Parser;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use twox_hash::XxHash3_64;

/// That of the ledger.
const CHUNK_LENGTH: usize = 3 << 20;

#[derive(Parser)]
struct Arguments {
    data_directory: PathBuf,
    listen_address: SocketAddr,
    /// Exports a snapshot of this many bytes.
    #[arg(long, default_value_t = 0)]
    export_bytes: usize,
    /// Imports the snapshot with this id.
    #[arg(long)]
    snapshot_id: Option<String>,
    #[arg(long)]
    peers: Vec<String>,
    /// Makes each of these IP addresses a site.
    #[arg(long)]
    sites: Vec<std::net::IpAddr>,
    #[arg(long)]
    upload_limit: Option<u64>,
    #[arg(long, default_value_t = Node::DEFAULT_MEMORY_BUDGET)]
    memory_budget: usize,
}

struct RandomState {
    export_bytes: usize,
    position: Option<BlockId>,
    digests: mpsc::Sender<u64>,
}

impl Executor for RandomState {
    fn start(&mut self) -> Result<Option<BlockId>, ExecutorError> {
        Ok(self.position)
    }

    fn execute(&mut self, blocks: &[Block<'_>]) -> Result<Acknowledgement, ExecutorError> {
        self.position = blocks.last().map(Block::id).or(self.position);
        Ok(Acknowledgement::durable_at(self.position.map_or(0, |block| block.height)))
    }

    fn get_snapshot_format(&self) -> Option<String> {
        Some("random-1".into())
    }

    fn export_snapshot(&mut self, mut writer: SnapshotWriter) -> Result<(), ExecutorError> {
        let (mut rng, mut hasher) = (SmallRng::seed_from_u64(1), XxHash3_64::new());
        let mut chunk = Vec::new();
        for offset in (0..self.export_bytes).step_by(CHUNK_LENGTH) {
            chunk.resize(CHUNK_LENGTH.min(self.export_bytes - offset), 0);
            rng.fill(&mut chunk[..]);
            hasher.write(&chunk);
            if writer.write_chunk(&chunk).is_break() {
                return Ok(());
            }
        }
        writer.finish();
        self.digests.send(hasher.finish()).ok();
        Ok(())
    }

    fn import_snapshot(&mut self, reader: &mut SnapshotReader<'_>) -> Result<(), ExecutorError> {
        let describe_error = |error: std::io::Error| ExecutorError::Failure(error.to_string());
        let mut hasher = XxHash3_64::new();
        while let Some(chunk) = reader.read_chunk().map_err(describe_error)? {
            hasher.write(chunk);
        }
        self.position = Some(reader.manifest().block);
        self.digests.send(hasher.finish()).ok();
        Ok(())
    }
}

fn main() -> anyhow::Result<()> {
    tracing_subscriber::fmt().with_ansi(false).with_writer(std::io::stderr).init();
    let (arguments, spec) = (Arguments::parse(), ChainSpec::default());
    let (timestamp, chain) = (spec.genesis_timestamp + 1, Arc::new(NativeChain::new(spec)?));
    let mut miner = Miner::new(&chain);
    let (header, tip) = (miner.mine_header(timestamp, 0, compute_body_root(&[])), miner.tip());
    let mut anchor = Anchor { checkpoints: [(1, tip.hash)].into(), ..Anchor::default() };
    match &arguments.snapshot_id {
        Some(id) => drop(anchor.snapshots.insert(1, hex::FromHex::from_hex(id)?)),
        None => {
            chainsync::offline::import_blocks(&*chain, &arguments.data_directory, [(header, [])])?;
        }
    }
    let mut sites = SiteMap::default();
    for address in &arguments.sites {
        sites.insert_range(&address.to_string(), (*address).into());
    }
    sites.set_own_site(sites.find_site(arguments.listen_address.ip()));
    let (protocol, config) =
        (Arc::new(NativeProtocol::new(&*chain)), Config::new(anchor, arguments.peers));
    let (digests, digest) = mpsc::channel();
    let node = Node::new(chain, protocol, arguments.data_directory, config)
        .listen_address(arguments.listen_address)
        .fleet_keys(FleetKeys::from_secrets(&[[1; 32]]).context("one key is valid")?)
        .sites(sites)
        .upload_limit(arguments.upload_limit)
        .memory_budget(arguments.memory_budget)
        .snapshot_interval(NonZeroU64::MIN)
        .snapshot_transfer(arguments.snapshot_id.is_some())
        .start(RandomState { export_bytes: arguments.export_bytes, position: None, digests })?;
    let digest = digest.recv()?;
    let is_reported = |status: NodeStatus| {
        status.sync.executed_height == 1
            && (arguments.snapshot_id.is_some() || status.snapshot.is_some())
    };
    while !is_reported(node.get_status()) {
        std::thread::sleep(Duration::from_millis(1));
    }
    let status = node.get_status();
    let id = arguments.snapshot_id.or(status.snapshot.map(|it| hex::encode(it.compute_id())));
    let (received_bytes, peak_bytes) =
        (status.sync.counters.body_bytes, status.peak_buffered_bytes);
    println!("{} {digest} {received_bytes} {peak_bytes}", id.context("the export has failed")?);
    std::io::read_to_string(std::io::stdin())?;
    node.shutdown();
    Ok(node.wait()?)
}
