//! Nodes that export the ledger's snapshots, and start from them.

use std::fs;
use std::num::NonZeroU64;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant, UNIX_EPOCH};

use chainsync::offline::{export_anchor, import_blocks};
use chainsync::{
    Anchor, BlockId, BuiltinExecutor, Config, NativeProtocol, Node, NodeHandle, NodeStatus,
};
use chainsync_native::{Miner, compute_body_root};
use rand::SeedableRng;
use rand::rngs::SmallRng;
use tempfile::TempDir;

use crate::crash_recorder::CrashRecorder;
use crate::fixture::{Branch, CHAIN, SMALL_MEMORY_BYTES, create_ledger};

const TIP_HEIGHT: u64 = 100;
const INTERVAL: Option<NonZeroU64> = NonZeroU64::new(60);

/// A node that stops when it is dropped.
struct RunningNode(NodeHandle);

impl RunningNode {
    fn wait_until(&self, is_done: impl Fn(&NodeStatus) -> bool) -> NodeStatus {
        let started_at = Instant::now();
        loop {
            let status = self.0.get_status();
            if is_done(&status) {
                return status;
            }
            assert!(started_at.elapsed() < Duration::from_secs(60), "{status:?}");
            std::thread::sleep(Duration::from_millis(5));
        }
    }
}

impl Drop for RunningNode {
    fn drop(&mut self) {
        self.0.shutdown();
        self.0.wait().ok();
    }
}

fn describe_node(directory: &Path, config: Config) -> Node {
    Node::new(Arc::new(CHAIN.clone()), Arc::new(NativeProtocol::new(&*CHAIN)), directory, config)
}

/// An archive that serves `branch`.
struct Network {
    branch: Branch,
    /// The index is the height less 1.
    blocks: Vec<BlockId>,
    archive: RunningNode,
    _directory: TempDir,
}

impl Network {
    fn start() -> Self {
        let branch = Branch::draw(&mut SmallRng::seed_from_u64(12), TIP_HEIGHT as usize, 30);
        let (directory, mut miner) = (TempDir::new().unwrap(), Miner::new(&CHAIN));
        let (now, mut blocks) = (UNIX_EPOCH.elapsed().unwrap().as_secs(), Vec::new());
        let mine_block = |height| {
            let body = branch.get_block(height).body;
            let timestamp = now - TIP_HEIGHT + height;
            let header = miner.mine_header(timestamp, body.len() as u32, compute_body_root(body));
            blocks.push(miner.tip());
            (header, body)
        };
        let tip =
            import_blocks(&*CHAIN, directory.path(), (1..=TIP_HEIGHT).map(mine_block)).unwrap();
        let anchor = Anchor { checkpoints: [(tip.height, tip.hash)].into(), ..Anchor::default() };
        let archive = describe_node(directory.path(), Config::new(anchor, Vec::new()))
            .listen_address("127.0.0.1:0".parse().ok())
            .start(BuiltinExecutor::new(directory.path(), |digest, _| Ok(*digest)));
        Self { branch, blocks, archive: RunningNode(archive.unwrap()), _directory: directory }
    }

    fn get_addresses(&self) -> Vec<String> {
        vec![self.archive.0.listen_address().unwrap().to_string()]
    }

    fn create_anchor(&self, height: u64) -> Anchor {
        let checkpoints = [(height, self.blocks[height as usize - 1].hash)].into();
        Anchor { checkpoints, ..Anchor::default() }
    }

    /// Only checkpoints commit. A node keeps 10 bodies.
    fn create_config(&self, anchor: Anchor) -> Config {
        let defaults = Config::new(anchor, self.get_addresses());
        Config { confirmation_depth: 1000, retain_blocks: Some(10), ..defaults }
    }

    fn wait_for_tip(&self, node: &RunningNode, committed_height: u64) -> NodeStatus {
        let status = node.wait_until(|status| {
            (status.sync.committed.height, status.execution.executed_height)
                == (committed_height, TIP_HEIGHT)
        });
        let expected = self.branch.get_state(TIP_HEIGHT).compute_digest();
        assert_eq!(status.execution.state_digest, Some(expected));
        status
    }

    /// Executes the blocks above `confirmed_height` before they are confirmed. Returns the path of
    /// the snapshot at height 60, and the node's anchor.
    fn export_snapshot(
        &self,
        directory: &Path,
        memory_bytes: usize,
        confirmed_height: u64,
    ) -> (PathBuf, Anchor) {
        let node =
            describe_node(directory, self.create_config(self.create_anchor(confirmed_height)));
        let node = node.snapshot_interval(INTERVAL).start(create_ledger(directory, memory_bytes));
        let node = RunningNode(node.unwrap());
        self.wait_for_tip(&node, confirmed_height);
        node.0.reload(self.get_addresses(), self.create_anchor(TIP_HEIGHT)).unwrap();
        self.wait_for_tip(&node, TIP_HEIGHT);
        let manifest = node.wait_until(|status| status.snapshot.is_some()).snapshot.unwrap();
        assert_eq!(manifest.block, self.blocks[59]);
        let anchor = export_anchor(&*CHAIN, directory, NonZeroU64::MAX).unwrap();
        assert_eq!(anchor.snapshots, [(60, manifest.compute_id())].into());
        (directory.join("snapshots/60.snapshot"), anchor)
    }

    fn start_from_snapshot(&self, directory: &Path, path: &Path, anchor: &Anchor) -> RunningNode {
        let node = describe_node(directory, self.create_config(anchor.clone()));
        let node = node.snapshot_file(path.to_owned()).start(create_ledger(directory, 1 << 20));
        RunningNode(node.unwrap())
    }
}

#[test]
fn snapshot_is_the_same_with_any_memory_and_with_unconfirmed_blocks_above_it() {
    let network = Network::start();
    let files = [(SMALL_MEMORY_BYTES, TIP_HEIGHT), (64 << 20, 60), (64 << 20, 5)].map(|case| {
        let directory = TempDir::new().unwrap();
        fs::read(network.export_snapshot(directory.path(), case.0, case.1).0).unwrap()
    });
    assert!(files[0] == files[1] && files[0] == files[2]);
}

#[test]
fn restored_node_executes_only_later_blocks_and_has_the_digest_of_a_replay() {
    let (network, [source, target]) = (Network::start(), [(); 2].map(|()| TempDir::new().unwrap()));
    let (path, anchor) = network.export_snapshot(source.path(), 1 << 20, TIP_HEIGHT);
    let (bytes, mut corrupt_bytes) = (fs::read(&path).unwrap(), fs::read(&path).unwrap());
    corrupt_bytes[1000] ^= 1;
    fs::write(&path, corrupt_bytes).unwrap();
    let node = network.start_from_snapshot(target.path(), &path, &anchor);
    let status = node.wait_until(|it| format!("{:?}", it.sync.stall_reason).contains("chunk 1"));
    assert_eq!((status.sync.committed.height, status.execution.executed_height), (0, 0));
    fs::write(&path, bytes).unwrap();
    let lengths =
        (61..=TIP_HEIGHT).map(|height| network.branch.get_block(height).body.len() as u64);
    assert_eq!(network.wait_for_tip(&node, TIP_HEIGHT).executed_bytes, lengths.sum::<u64>());
}

#[test]
fn node_whose_snapshot_file_is_missing_executes_from_genesis() {
    let (network, directory) = (Network::start(), TempDir::new().unwrap());
    let (path, anchor) = (directory.path().join("missing"), network.create_anchor(TIP_HEIGHT));
    network
        .wait_for_tip(&network.start_from_snapshot(directory.path(), &path, &anchor), TIP_HEIGHT);
}

#[test]
fn crash_leaves_a_whole_snapshot_or_none_and_a_whole_import_or_none() {
    let (network, [source, target]) = (Network::start(), [(); 2].map(|()| TempDir::new().unwrap()));
    let recorders = [&source, &target].map(|it| CrashRecorder::start(it.path(), 13, |_| false));
    let (path, anchor) = network.export_snapshot(source.path(), 1 << 20, TIP_HEIGHT);
    network.wait_for_tip(&network.start_from_snapshot(target.path(), &path, &anchor), TIP_HEIGHT);
    let expected_digest = network.branch.get_state(TIP_HEIGHT).compute_digest();
    for (recorder, is_source) in recorders.into_iter().zip([true, false]) {
        let mut outcomes = Vec::new();
        for image in recorder.finish() {
            let directory = TempDir::new().unwrap();
            image.write_files(directory.path());
            let mut ledger = create_ledger(directory.path(), 1 << 20);
            let (height, digest) = network.branch.resume(&mut ledger).unwrap();
            assert_eq!(digest, expected_digest);
            let bytes = fs::read(directory.path().join("snapshots/60.snapshot")).ok();
            outcomes.push(if is_source { bytes.is_some() } else { height == 60 });
            assert!(bytes.is_none_or(|bytes| bytes == fs::read(&path).unwrap()));
        }
        assert!(outcomes.contains(&true) && outcomes.contains(&false));
    }
}

#[test]
fn archive_executes_at_the_tip_before_it_has_its_history() {
    let (network, [source, target]) = (Network::start(), [(); 2].map(|()| TempDir::new().unwrap()));
    let anchor = network.export_snapshot(source.path(), 1 << 20, TIP_HEIGHT).1;
    let config = Config { retain_blocks: Some(40), ..network.create_config(anchor.clone()) };
    let pruned = describe_node(source.path(), config).snapshot_interval(INTERVAL);
    let pruned = pruned.listen_address("127.0.0.1:0".parse().ok());
    let pruned = RunningNode(pruned.start(create_ledger(source.path(), 1 << 20)).unwrap());
    pruned.wait_until(|status| status.sync.first_body_height == 61);

    let addresses = vec![pruned.0.listen_address().unwrap().to_string()];
    let node = describe_node(target.path(), Config::new(anchor.clone(), addresses));
    let node = node.snapshot_transfer(true).start(create_ledger(target.path(), 1 << 20));
    let node = RunningNode(node.unwrap());
    assert_eq!(network.wait_for_tip(&node, 0).sync.backfill_heights, Some(1..61));
    node.0.reload(network.get_addresses(), anchor).unwrap();
    assert_eq!(network.wait_for_tip(&node, TIP_HEIGHT).sync.first_body_height, 1);
}
