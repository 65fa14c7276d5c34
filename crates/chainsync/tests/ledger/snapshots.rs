//! Nodes that export the ledger's snapshots, and start from them.

use std::fs;
use std::num::NonZeroU64;
use std::path::{Path, PathBuf};

use chainsync::offline::export_anchor;
use chainsync::{Anchor, Config};
use tempfile::TempDir;

use crate::crash_recorder::CrashRecorder;
use crate::fixture::{CHAIN, SMALL_MEMORY_BYTES, create_ledger};
use crate::network::{Network, RunningNode, TIP_HEIGHT, describe_node};

const INTERVAL: Option<NonZeroU64> = NonZeroU64::new(60);

impl Network {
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
