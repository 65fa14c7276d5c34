//! Pruned bodies that the retention or the executor requires again.

use std::net::SocketAddr;
use std::path::Path;
use std::sync::Arc;

use chainsync::{Config, NodeHandle, SyncState};
use tempfile::TempDir;

use crate::fixture::{TestChain, create_directory, create_executor, stop_node, wait_for_status};
use crate::mock::start_honest_peer;

/// A stopped node that has the last 10 of its chain's bodies.
struct PrunedStore {
    chain: Arc<TestChain>,
    directory: TempDir,
    peer: SocketAddr,
}

impl PrunedStore {
    fn create() -> Self {
        let chain = TestChain::generate(1500, |height| 20 * height as usize);
        let store = Self { peer: start_honest_peer(&chain), chain, directory: create_directory() };
        let node = store.start_node(Some(10), &[store.peer], store.directory.path());
        wait_for_status(&node, |status| status.sync.first_body_height == 1491);
        stop_node(&node);
        store
    }

    fn start_node(
        &self,
        retain_blocks: Option<u64>,
        peers: &[SocketAddr],
        executor_directory: &Path,
    ) -> NodeHandle {
        let config = Config { retain_blocks, ..self.chain.create_config(peers) };
        let node = self.chain.describe_node(self.directory.path(), config);
        node.start(create_executor(executor_directory)).unwrap()
    }
}

#[test]
fn raised_and_removed_retention_is_fetched_before_the_node_is_synced() {
    let store = PrunedStore::create();
    for (retain_blocks, heights) in [(Some(500), 1001..1491), (None, 1..1001)] {
        let node = store.start_node(retain_blocks, &[], store.directory.path());
        assert_eq!(node.get_status().sync.backfill_heights, Some(heights.clone()));
        node.reload(vec![store.peer.to_string()], store.chain.anchor.clone()).unwrap();
        let sync = wait_for_status(&node, |status| status.sync.state == SyncState::Synced).sync;
        assert_eq!((sync.first_body_height, sync.backfill_heights), (heights.start, None));
        for height in heights.start..=1500 {
            assert!(node.read_body(height).unwrap().bytes == store.chain.bodies[height as usize]);
        }
        stop_node(&node);
    }
}

#[test]
fn pruned_node_replays_the_chain_to_an_empty_executor() {
    let (store, executor_directory) = (PrunedStore::create(), create_directory());
    let node = store.start_node(Some(10), &[store.peer], executor_directory.path());
    store.chain.wait_for_tip(&node);
    let status = wait_for_status(&node, |status| {
        (status.sync.state, status.sync.first_body_height) == (SyncState::Synced, 1491)
    });
    assert_eq!(status.sync.counters.repairs, 0);
}
