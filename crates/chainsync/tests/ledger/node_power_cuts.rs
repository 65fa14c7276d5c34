//! A kill and three power cuts before each sync of a pruned node: of its store and its ledger at once.

use std::path::Path;

use chainsync::{Anchor, Config, NodeStatus};
use rayon::prelude::*;
use tempfile::TempDir;

use crate::crash_recorder::{CrashImage, CrashRecorder};
use crate::fixture::create_ledger;
use crate::network::{Network, RunningNode, TIP_HEIGHT, describe_node};

/// A save for about every 15 blocks.
const MEMORY_BYTES: usize = 60_000;
const CHECKPOINT_HEIGHTS: [u64; 4] = [10, 35, 60, 90];

fn start_node(directory: &Path, config: Config) -> RunningNode {
    // The recorder reads through the page cache, which a concurrent direct write can leave stale.
    let node = describe_node(directory, Config { retain_blocks: Some(1), ..config });
    RunningNode(node.buffered_writes(true).start(create_ledger(directory, MEMORY_BYTES)).unwrap())
}

/// Commits the chain in steps, with unconfirmed blocks above each.
fn record_crashes(network: &Network) -> Vec<CrashImage> {
    let directory = TempDir::new().unwrap();
    let recorder = CrashRecorder::start(directory.path(), 14, |_| false).with_atomic_renames();
    let anchors = CHECKPOINT_HEIGHTS.map(|height| network.create_anchor(height));
    let node = start_node(directory.path(), network.create_config(anchors[0].clone()));
    for (height, anchor) in CHECKPOINT_HEIGHTS.into_iter().zip(anchors) {
        node.0.reload(network.get_addresses(), anchor).unwrap();
        node.wait_until(|status| {
            recorder.set_durable_height(status.sync.committed.height);
            status.sync.committed.height == height && status.execution.executed_height > height
        });
    }
    node.wait_until(|status| status.sync.first_body_height > 1);
    drop(node);
    recorder.finish()
}

/// Returns the status after the node has executed its committed blocks without any peer.
fn check_recovery(network: &Network, image: &CrashImage, anchor: &Anchor) -> NodeStatus {
    let directory = TempDir::new().unwrap();
    image.write_files(directory.path());
    let config = Config { addresses: Vec::new(), ..network.create_config(anchor.clone()) };
    let node = start_node(directory.path(), config);
    let status = node.wait_until(|it| {
        it.execution.state_digest.is_some()
            && it.execution.executed_height >= it.sync.committed.height
    });
    let context = format!("{:?} at height {}: {status:?}", image.crash, image.durable_height);
    assert!(status.sync.committed.height >= image.durable_height, "{context}");
    let expected = network.branch.get_state(status.execution.executed_height).compute_digest();
    assert_eq!(status.execution.state_digest, Some(expected), "{context}");
    node.0.reload(network.get_addresses(), anchor.clone()).unwrap();
    network.wait_for_tip(&node, TIP_HEIGHT);
    status
}

#[test]
fn crash_at_any_sync_of_a_node_keeps_its_commits_and_the_digest() {
    let network = Network::start();
    let (images, anchor) = (record_crashes(&network), network.create_anchor(TIP_HEIGHT));
    // A recovery mostly waits, so it has more threads than cores.
    let pool = rayon::ThreadPoolBuilder::new().num_threads(8).build().unwrap();
    let check_image = |image| check_recovery(&network, image, &anchor);
    let statuses: Vec<_> = pool.install(|| images.par_iter().map(check_image).collect());
    assert!(images.len() > 200, "only {} images; is fsync still replaced?", images.len());
    assert!(statuses.iter().any(|status| status.sync.first_body_height > 1), "none was pruned");
}
