//! An archive that serves a chain of signed payments, and nodes that sync it.

use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, Instant, UNIX_EPOCH};

use chainsync::offline::import_blocks;
use chainsync::{
    Anchor, BlockId, BuiltinExecutor, Config, NativeProtocol, Node, NodeHandle, NodeStatus,
};
use chainsync_native::{Miner, compute_body_root};
use rand::SeedableRng;
use rand::rngs::SmallRng;
use tempfile::TempDir;

use crate::fixture::{Branch, CHAIN};

pub(crate) const TIP_HEIGHT: u64 = 100;

/// A node that stops when it is dropped.
pub(crate) struct RunningNode(pub(crate) NodeHandle);

impl RunningNode {
    pub(crate) fn wait_until(&self, is_done: impl Fn(&NodeStatus) -> bool) -> NodeStatus {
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

pub(crate) fn describe_node(directory: &Path, config: Config) -> Node {
    Node::new(Arc::new(CHAIN.clone()), Arc::new(NativeProtocol::new(&*CHAIN)), directory, config)
}

/// An archive that serves `branch`.
pub(crate) struct Network {
    pub(crate) branch: Branch,
    /// The index is the height less 1.
    pub(crate) blocks: Vec<BlockId>,
    pub(crate) archive: RunningNode,
    _directory: TempDir,
}

impl Network {
    pub(crate) fn start() -> Self {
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

    pub(crate) fn get_addresses(&self) -> Vec<String> {
        vec![self.archive.0.listen_address().unwrap().to_string()]
    }

    pub(crate) fn create_anchor(&self, height: u64) -> Anchor {
        let checkpoints = [(height, self.blocks[height as usize - 1].hash)].into();
        Anchor { checkpoints, ..Anchor::default() }
    }

    /// Only checkpoints commit. A node keeps 10 bodies.
    pub(crate) fn create_config(&self, anchor: Anchor) -> Config {
        let defaults = Config::new(anchor, self.get_addresses());
        Config { confirmation_depth: 1000, retain_blocks: Some(10), ..defaults }
    }

    pub(crate) fn wait_for_tip(&self, node: &RunningNode, committed_height: u64) -> NodeStatus {
        let status = node.wait_until(|status| {
            (status.sync.committed.height, status.execution.executed_height)
                == (committed_height, TIP_HEIGHT)
        });
        let expected = self.branch.get_state(TIP_HEIGHT).compute_digest();
        assert_eq!(status.execution.state_digest, Some(expected));
        status
    }
}
