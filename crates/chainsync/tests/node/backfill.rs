//! Pruned bodies that the retention or the executor requires again.

use std::net::SocketAddr;
use std::path::Path;
use std::sync::Arc;

use chainsync::offline::import_blocks;
use chainsync::{BlockEvent, BlockQuery, Config, NodeHandle, SyncState};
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

/// Returns the directory of a built-in executor that is at the tip of `chain`.
fn create_executor_state(chain: &Arc<TestChain>) -> TempDir {
    let directory = create_directory();
    let node = chain.start_node(directory.path(), &[start_honest_peer(chain)]);
    chain.wait_for_tip(&node);
    stop_node(&node);
    directory
}

/// Returns a store that has staged the blocks up to `last_height`.
fn import_chain(chain: &TestChain, last_height: usize) -> TempDir {
    let directory = create_directory();
    let blocks = chain.headers[1..=last_height].iter().zip(&chain.bodies[1..]);
    import_blocks(&*chain.rules, directory.path(), blocks).unwrap();
    directory
}

#[track_caller]
fn assert_has_all_bodies(chain: &TestChain, node: &NodeHandle) {
    for height in 1..=chain.tip_height() {
        assert!(node.read_body(height).unwrap().bytes == chain.bodies[height as usize]);
    }
}

#[test]
fn imported_bodies_are_kept_below_an_executor_with_state() {
    let chain = TestChain::generate(1500, |_| 1000);
    let (state, directory) = (create_executor_state(&chain), import_chain(&chain, 1500));
    // The window never holds the whole import.
    let config = Config { staging_quota: 100_000, ..chain.create_config(&[]) };
    let node = chain.describe_node(directory.path(), config);
    let node = node.start(create_executor(state.path())).unwrap();
    assert_eq!(chain.wait_for_tip(&node).sync.first_body_height, 1);
    assert_has_all_bodies(&chain, &node);
}

#[test]
fn index_entries_without_bodies_are_not_committed_below_an_executor_with_state() {
    let chain = TestChain::generate(300, |_| 1000);
    let (state, directory) = (create_executor_state(&chain), import_chain(&chain, 300));
    for entry in std::fs::read_dir(directory.path().join("segments")).unwrap() {
        let path = entry.unwrap().path();
        let mut bytes = std::fs::read(&path).unwrap();
        if let Some(offset) = bytes.windows(1000).position(|it| it == chain.bodies[200]) {
            bytes[offset..offset + 50_000].fill(0);
            std::fs::write(path, bytes).unwrap();
        }
    }
    let node = chain.describe_server(directory.path(), &[]);
    let node = node.start(create_executor(state.path())).unwrap();
    let status = wait_for_status(&node, |status| {
        status.sync.stall_reason.is_some() && status.sync.committed.height >= 199
    });
    assert_eq!(status.sync.committed.height, 199);
    node.reload(vec![start_honest_peer(&chain).to_string()], chain.anchor.clone()).unwrap();
    chain.wait_for_tip(&node);
    assert_has_all_bodies(&chain, &node);
}

#[test]
fn retain_from_keeps_the_bodies_below_an_executor_with_state() {
    let chain = TestChain::generate(1500, |_| 1000);
    let (state, directory) = (create_executor_state(&chain), create_directory());
    let config = chain.create_config(&[start_honest_peer(&chain)]);
    let config = Config { retain_blocks: Some(10), staging_quota: 500_000, ..config };
    let node = chain.describe_node(directory.path(), config).retain_from(1);
    let node = node.start(create_executor(state.path())).unwrap();
    chain.wait_for_tip(&node);
    assert_has_all_bodies(&chain, &node);
}

/// Bug 3510.
#[test]
fn unconfirmed_stream_waits_for_the_bodies_below_an_executor_with_state() {
    let chain = TestChain::generate(1500, |_| 1000);
    let (state, directory) = (create_executor_state(&chain), create_directory());
    let config = chain.create_config(&[start_honest_peer(&chain)]);
    let node = chain.describe_node(directory.path(), Config { staging_quota: 100_000, ..config });
    let node = node.start(create_executor(state.path())).unwrap();
    let query = BlockQuery::new(1).last_height(1500).follow(true).unconfirmed(true);
    let count_blocks = |event: Result<_, _>| match event.unwrap() {
        BlockEvent::Blocks(batch) => batch.iter().count(),
        event => panic!("got {event:?}"),
    };
    assert_eq!(node.stream_blocks(query).unwrap().map(count_blocks).sum::<usize>(), 1500);
}
