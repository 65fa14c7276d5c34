//! A small native chain in memory, and nodes that sync it.

use std::net::SocketAddr;
use std::path::Path;
use std::sync::Arc;
use std::thread;
use std::time::{Duration, Instant, SystemTime};

use chainsync::{
    Anchor, BlockHash, BuiltinExecutor, Chain, Config, Node, NodeHandle, NodeStatus, StallReason,
};
use chainsync_native::{
    ChainSpec, Miner, NativeChain, StateDigest, compute_body_root, digest_body, make_body_valid,
};
use chainsync_wire::NativeProtocol;
use rand::rngs::SmallRng;
use rand::{RngCore, SeedableRng};
use tempfile::TempDir;

const TIMEOUT: Duration = Duration::from_secs(60);
/// Long compared with a test, so that the work rule accepts a chain that does not grow.
const BLOCK_INTERVAL_SECONDS: u64 = 600;
pub(crate) const MAX_BODY_LENGTH: usize = 1_000_000;

/// Every vector is indexed by height.
pub(crate) struct TestChain {
    pub(crate) rules: Arc<NativeChain>,
    pub(crate) hashes: Vec<BlockHash>,
    pub(crate) headers: Vec<Vec<u8>>,
    pub(crate) bodies: Vec<Vec<u8>>,
    pub(crate) digests: Vec<[u8; 32]>,
    pub(crate) anchor: Anchor,
}

impl TestChain {
    pub(crate) fn generate(block_count: u64, get_length: impl Fn(u64) -> usize) -> Arc<Self> {
        Self::generate_with(block_count, get_length, |_| ())
    }

    /// `edit_body` changes the random bytes of each body.
    pub(crate) fn generate_with(
        block_count: u64,
        get_length: impl Fn(u64) -> usize,
        edit_body: fn(&mut [u8]),
    ) -> Arc<Self> {
        Self::generate_with_limit(block_count, MAX_BODY_LENGTH, get_length, edit_body)
    }

    pub(crate) fn generate_with_limit(
        block_count: u64,
        max_body_length: usize,
        get_length: impl Fn(u64) -> usize,
        edit_body: fn(&mut [u8]),
    ) -> Arc<Self> {
        let tip_time = SystemTime::UNIX_EPOCH.elapsed().unwrap().as_secs();
        let start_time = tip_time - block_count * BLOCK_INTERVAL_SECONDS;
        Self::generate_from(start_time, block_count, max_body_length, get_length, edit_body)
    }

    /// The result shares its blocks with this chain for as long as `get_length` gives their lengths.
    pub(crate) fn generate_fork(
        &self,
        block_count: u64,
        get_length: impl Fn(u64) -> usize,
    ) -> Arc<Self> {
        let start_time =
            self.rules.parse_header(&self.headers[1]).timestamp - BLOCK_INTERVAL_SECONDS;
        Self::generate_from(start_time, block_count, MAX_BODY_LENGTH, get_length, |_| ())
    }

    fn generate_from(
        start_time: u64,
        block_count: u64,
        max_body_length: usize,
        get_length: impl Fn(u64) -> usize,
        edit_body: fn(&mut [u8]),
    ) -> Arc<Self> {
        let spec = ChainSpec {
            block_interval_ms: BLOCK_INTERVAL_SECONDS * 1000,
            max_body_length: max_body_length as u32,
            ..ChainSpec::default()
        };
        let rules = Arc::new(NativeChain::new(spec).unwrap());
        let (mut miner, mut rng) = (Miner::new(&rules), SmallRng::seed_from_u64(1));
        let mut chain = Self {
            hashes: vec![miner.tip().hash],
            headers: vec![rules.genesis_header().to_vec()],
            bodies: vec![Vec::new()],
            digests: vec![[0; 32]],
            anchor: Anchor::default(),
            rules,
        };
        let mut digest = StateDigest::default();
        for height in 1..=block_count {
            let mut body = vec![0; get_length(height)];
            rng.fill_bytes(&mut body);
            edit_body(&mut body);
            make_body_valid(&mut body);
            let root = compute_body_root(&body);
            let timestamp = start_time + height * BLOCK_INTERVAL_SECONDS;
            let header = miner.mine_header(timestamp, body.len() as u32, root);
            digest = digest.fold_block(&miner.tip().hash, digest_body(&body).unwrap());
            chain.hashes.push(miner.tip().hash);
            chain.headers.push(header.to_vec());
            chain.bodies.push(body);
            chain.digests.push(digest.0);
        }
        chain.anchor.min_chain_work = miner.total_work();
        Arc::new(chain)
    }

    /// Returns a chain of empty, small and large bodies, about 30 MB in all.
    pub(crate) fn generate_mixed() -> Arc<Self> {
        Self::generate(2500, |height| match height % 100 {
            0 => MAX_BODY_LENGTH,
            1..50 => 0,
            remainder => 40 * remainder as usize,
        })
    }

    pub(crate) fn tip_height(&self) -> u64 {
        self.hashes.len() as u64 - 1
    }

    pub(crate) fn create_config(&self, peers: &[SocketAddr]) -> Config {
        let addresses = peers.iter().map(ToString::to_string).collect();
        Config { confirmation_depth: 0, seed: 1, ..Config::new(self.anchor.clone(), addresses) }
    }

    pub(crate) fn describe_node(&self, directory: &Path, config: Config) -> Node {
        let protocol = Arc::new(NativeProtocol::new(&*self.rules));
        Node::new(self.rules.clone(), protocol, directory, config).memory_budget(64 << 20)
    }

    /// Describes a node that dials `peers` and listens on a free port.
    pub(crate) fn describe_server(&self, directory: &Path, peers: &[SocketAddr]) -> Node {
        let node = self.describe_node(directory, self.create_config(peers));
        node.listen_address(SocketAddr::from(([127, 0, 0, 1], 0)))
    }

    pub(crate) fn start_node(&self, directory: &Path, peers: &[SocketAddr]) -> NodeHandle {
        self.describe_server(directory, peers).start(create_executor(directory)).unwrap()
    }

    /// Waits until `node` has committed and executed exactly this chain.
    #[track_caller]
    pub(crate) fn wait_for_tip(&self, node: &NodeHandle) -> NodeStatus {
        let height = self.tip_height();
        let status = wait_for_status(node, |status| {
            status.sync.committed.height == height && status.execution.executed_height == height
        });
        assert_eq!(status.sync.committed.hash, self.hashes[height as usize]);
        assert_eq!(status.execution.state_digest, Some(self.digests[height as usize]));
        assert!(status.peak_buffered_bytes <= status.memory_budget_bytes);
        status
    }
}

pub(crate) fn create_directory() -> TempDir {
    TempDir::new().unwrap()
}

pub(crate) fn create_executor(directory: &Path) -> BuiltinExecutor {
    BuiltinExecutor::new(directory, |state, block| {
        let body_digest = digest_body(block.body).map_err(|error| error.to_string())?;
        Ok(StateDigest(*state).fold_block(&block.hash, body_digest).0)
    })
}

pub(crate) fn stop_node(node: &NodeHandle) {
    node.shutdown();
    node.wait().unwrap();
}

pub(crate) fn get_stall_code(status: &NodeStatus) -> Option<&'static str> {
    status.sync.stall_reason.as_ref().map(StallReason::code)
}

/// Returns whether `condition` became true within the timeout.
#[must_use]
pub(crate) fn wait_until(mut condition: impl FnMut() -> bool) -> bool {
    let deadline = Instant::now() + TIMEOUT;
    while !condition() {
        if Instant::now() > deadline {
            return false;
        }
        thread::sleep(Duration::from_millis(2));
    }
    true
}

/// Also checks that the committed height never decreases meanwhile.
#[track_caller]
pub(crate) fn wait_for_status(
    node: &NodeHandle,
    condition: impl Fn(&NodeStatus) -> bool,
) -> NodeStatus {
    let mut status = node.get_status();
    let is_met = wait_until(|| {
        let previous = std::mem::replace(&mut status, node.get_status());
        assert!(status.sync.committed.height >= previous.sync.committed.height);
        condition(&status)
    });
    assert!(is_met, "timeout with {status:#?} and {:#?}", node.get_peers());
    status
}
