//! Times the socket executor, each way to read blocks, `verify` and `anchor export` on one store.
//!
//! `cargo bench -p chainsync --bench operations -- --blocks 3000 --body-size 1MB`

use std::io::{BufRead, BufReader, Read};
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::sync::Arc;
use std::time::{Duration, Instant, UNIX_EPOCH};

use anyhow::{Result, ensure};
use chainsync::api::Api;
use chainsync::offline::{Verification, export_anchor, import_blocks};
use chainsync::units::ByteSize;
use chainsync::{
    Anchor, BlockEvent, BlockHash, BlockQuery, Config, Node, NodeHandle, SocketExecutor,
};
use chainsync_native::{ChainSpec, Miner, NativeChain, compute_body_root};
use chainsync_wire::NativeProtocol;
use clap::Parser;
use rand::rngs::SmallRng;
use rand::{Rng, RngCore, SeedableRng};
use rayon::prelude::*;

const REQUEST_COUNT: usize = 2000;

#[derive(Debug, Parser)]
struct Arguments {
    #[arg(long, default_value_t = 1000)]
    blocks: u64,
    #[arg(long, default_value = "1MB")]
    body_size: ByteSize,
    /// Where the temporary store goes
    #[arg(long, default_value_os_t = std::env::temp_dir())]
    directory: PathBuf,
    /// Passed by `cargo bench`
    #[arg(long, hide = true)]
    bench: bool,
}

impl Arguments {
    fn print_rate(&self, name: &str, block_count: u64, start: Instant) {
        let seconds = start.elapsed().as_secs_f64();
        let block_rate = block_count as f64 / seconds;
        let megabyte_rate = block_rate * self.body_size.0 as f64 / 1e6;
        println!("{name:<20}{seconds:>8.3} s{block_rate:>10.0} blocks/s{megabyte_rate:>7.0} MB/s");
    }
}

/// The Python engine that only acknowledges. Killed on drop.
struct Engine(Child);

impl Engine {
    fn start(socket_path: &Path) -> Result<Self> {
        let script = concat!(env!("CARGO_MANIFEST_DIR"), "/examples/acknowledge.py");
        let mut command = Command::new("python3");
        command.args(["-B", script, "--socket"]).arg(socket_path).stderr(Stdio::null());
        let mut engine = Self(command.spawn()?);
        while !socket_path.exists() {
            ensure!(engine.0.try_wait()?.is_none(), "{script} exited");
            std::thread::sleep(Duration::from_millis(10));
        }
        Ok(engine)
    }
}

impl Drop for Engine {
    fn drop(&mut self) {
        self.0.kill().and_then(|()| self.0.wait()).ok();
    }
}

fn create_store(arguments: &Arguments, chain: &NativeChain, directory: &Path) -> Result<Anchor> {
    let (mut miner, mut rng) = (Miner::new(chain), SmallRng::seed_from_u64(1));
    let first_timestamp = UNIX_EPOCH.elapsed()?.as_secs() - arguments.blocks;
    let blocks = (0..arguments.blocks).map(|index| {
        let mut body = vec![0; arguments.body_size.0 as usize];
        rng.fill_bytes(&mut body);
        let root = compute_body_root(&body);
        (miner.mine_header(first_timestamp + index, body.len() as u32, root), body)
    });
    let tip = import_blocks(chain, directory, blocks)?;
    Ok(Anchor { checkpoints: [(tip.height, tip.hash)].into(), ..Anchor::default() })
}

fn time_reads(arguments: &Arguments, node: &NodeHandle, directory: &Path) -> Result<()> {
    let runtime =
        tokio::runtime::Builder::new_multi_thread().worker_threads(4).enable_all().build()?;
    let listener = runtime.block_on(tokio::net::TcpListener::bind("127.0.0.1:0"))?;
    let address = listener.local_addr()?;
    runtime.spawn(Api::new(node.clone()).serve(listener));
    time_requests(arguments, address)?;
    time_lookups(arguments, node, address)?;
    let start = Instant::now();
    let checksum = read_library_stream(node)?;
    arguments.print_rate("stream, library", arguments.blocks, start);
    let start = Instant::now();
    ensure!(read_http_stream(address, arguments.blocks)? == checksum, "the two streams differ");
    arguments.print_rate("stream, HTTP", arguments.blocks, start);
    let mut command = Command::new("python3");
    command.args(["-B", concat!(env!("CARGO_MANIFEST_DIR"), "/examples/indexer.py")]);
    command.args(["--api", &address.to_string(), "--to", &arguments.blocks.to_string()]);
    command.arg("--database").arg(directory.join("blocks.db"));
    let start = Instant::now();
    ensure!(command.status()?.success(), "indexer.py failed");
    arguments.print_rate("stream, indexer.py", arguments.blocks, start);
    Ok(())
}

fn create_agent() -> ureq::Agent {
    ureq::Agent::config_builder().proxy(None).http_status_as_error(false).build().into()
}

/// Returns the CRC-32 of all bodies.
fn read_library_stream(node: &NodeHandle) -> Result<u32> {
    let mut hasher = crc32fast::Hasher::new();
    for event in node.stream_blocks(BlockQuery::new(1))? {
        if let BlockEvent::Blocks(batch) = event? {
            batch.iter().for_each(|block| hasher.update(block.body));
        }
    }
    Ok(hasher.finalize())
}

/// Returns the CRC-32 of all bodies.
fn read_http_stream(address: SocketAddr, block_count: u64) -> Result<u32> {
    let body = create_agent().get(format!("http://{address}/blocks?from=1")).call()?.into_body();
    let mut reader = BufReader::with_capacity(64 << 10, body.into_reader());
    let (mut hasher, mut prefix, mut content) = (crc32fast::Hasher::new(), [0; 48], Vec::new());
    for height in 1..=block_count {
        reader.read_exact(&mut prefix)?;
        ensure!(prefix.starts_with(&height.to_le_bytes()), "height {height} is missing");
        let header_length = u32::from_le_bytes(prefix[40..44].try_into()?) as usize;
        content.resize(header_length + u32::from_le_bytes(prefix[44..].try_into()?) as usize, 0);
        reader.read_exact(&mut content)?;
        hasher.update(&content[header_length..]);
    }
    ensure!(reader.fill_buf()?.is_empty(), "the stream continues after the last block");
    Ok(hasher.finalize())
}

/// Every second hash is unknown.
fn time_lookups(arguments: &Arguments, node: &NodeHandle, address: SocketAddr) -> Result<()> {
    let (agent, mut rng, start) = (create_agent(), SmallRng::seed_from_u64(1), Instant::now());
    for _ in 0..REQUEST_COUNT / 2 {
        let hash = node.read_header(rng.random_range(1..=arguments.blocks))?.id.hash;
        for (hash, expected_code) in [(hash, 200), (BlockHash(rng.random()), 404)] {
            let url = format!("http://{address}/headers/{}", node.chain().format_hash(&hash));
            let mut response = agent.get(&url).call()?;
            let text = response.body_mut().read_to_string()?;
            ensure!(response.status() == expected_code, "{url} gave {text}");
        }
    }
    let seconds = start.elapsed().as_secs_f64();
    let rate = REQUEST_COUNT as f64 / seconds;
    println!("{:<20}{seconds:>8.3} s{rate:>10.0} lookups/s", "/headers by hash");
    Ok(())
}

fn time_requests(arguments: &Arguments, address: SocketAddr) -> Result<()> {
    for client_count in [1, 8] {
        let pool = rayon::ThreadPoolBuilder::new().num_threads(client_count).build()?;
        let run_client = |seed: usize| -> Result<()> {
            let agent = create_agent();
            let mut rng = SmallRng::seed_from_u64((client_count + seed) as u64);
            for _ in 0..REQUEST_COUNT / client_count {
                let height = rng.random_range(1..=arguments.blocks);
                let body =
                    agent.get(format!("http://{address}/blocks/{height}")).call()?.into_body();
                let mut reader = BufReader::with_capacity(128 << 10, body.into_reader());
                let length = std::io::copy(&mut reader, &mut std::io::sink())?;
                ensure!(length == arguments.body_size.0, "block {height} has length {length}");
            }
            Ok(())
        };
        let start = Instant::now();
        pool.install(|| (0..client_count).into_par_iter().try_for_each(run_client))?;
        arguments.print_rate(
            &format!("/blocks, {client_count} clients"),
            REQUEST_COUNT as u64,
            start,
        );
    }
    Ok(())
}

fn main() -> Result<()> {
    let arguments = Arguments::parse();
    let directory = tempfile::tempdir_in(&arguments.directory)?;
    let (data_directory, socket_path) = (directory.path().join("data"), directory.path().join("s"));
    let spec = ChainSpec { initial_difficulty: 1, max_difficulty: 1, ..ChainSpec::default() };
    let chain = Arc::new(NativeChain::new(spec)?);
    let anchor = create_store(&arguments, &chain, &data_directory)?;

    let _engine = Engine::start(&socket_path)?;
    let protocol = Arc::new(NativeProtocol::new(&*chain));
    let config = Config::new(anchor.clone(), Vec::new());
    let start = Instant::now();
    let node = Node::new(chain.clone(), protocol, &data_directory, config)
        .start(SocketExecutor::new(socket_path, chain.clone()))?;
    while node.get_status().sync.committed.height < arguments.blocks {
        std::thread::sleep(Duration::from_millis(1));
    }
    arguments.print_rate("store to socket", arguments.blocks, start);
    time_reads(&arguments, &node, directory.path())?;
    node.shutdown();
    node.wait()?;

    let start = Instant::now();
    let report =
        Verification::open(&*chain, &anchor, &data_directory)?.run(Node::DEFAULT_MEMORY_BUDGET);
    ensure!((report.damage_count, report.body_count) == (0, arguments.blocks), "{report:?}");
    arguments.print_rate("verify", arguments.blocks, start);

    let start = Instant::now();
    let count = export_anchor(&*chain, &data_directory, 2000.try_into()?)?.checkpoints.len();
    let seconds = start.elapsed().as_secs_f64();
    println!("{:<20}{seconds:>8.3} s{count:>10} checkpoints", "anchor export");
    Ok(())
}
