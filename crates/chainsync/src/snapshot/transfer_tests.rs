//! Transfers between nodes in this process, which have a snapshot but no blocks.

use std::fs;
use std::path::{Path, PathBuf};
use std::sync::{Arc, LazyLock};
use std::time::{Duration, Instant};

use chainsync_core::{
    Anchor, BlockHash, BlockId, Chain, Config, FleetKeys, PeerState, PeerStatus, SnapshotId,
};
use chainsync_native::{ChainSpec, NativeChain};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use tempfile::TempDir;

use super::transfer::TransferProgress;
use super::{ReceivedSnapshots, SnapshotDirectory, SnapshotManifest};
use crate::{BuiltinExecutor, NativeProtocol, Node, NodeHandle};

const TIMEOUT: Duration = Duration::from_secs(60);
static CHAIN: LazyLock<Arc<NativeChain>> =
    LazyLock::new(|| Arc::new(NativeChain::new(ChainSpec::default()).unwrap()));

fn wait_for<T>(description: &str, mut find: impl FnMut() -> Option<T>) -> T {
    let started_at = Instant::now();
    loop {
        if let Some(value) = find() {
            return value;
        }
        assert!(started_at.elapsed() < TIMEOUT, "timed out waiting for {description}");
        std::thread::sleep(Duration::from_millis(5));
    }
}

/// Returns chunks from one byte to the maximum length, about 15 MB in all.
fn draw_chunks(seed: u64) -> Vec<Vec<u8>> {
    let mut rng = SmallRng::seed_from_u64(seed);
    let mut draw_chunk = |index: usize| {
        let length = match index % 20 {
            5 => SnapshotManifest::MAX_CHUNK_LENGTH,
            0..10 => 1 + 300 * index,
            _ => rng.random_range(100_000..600_000),
        };
        let mut chunk = vec![0; length];
        rng.fill(&mut chunk[..]);
        chunk
    };
    (0..40).map(&mut draw_chunk).collect()
}

struct TestNode {
    node: Option<NodeHandle>,
    directory: TempDir,
    configure: fn(Node) -> Node,
}

impl TestNode {
    fn start(peers: &[&Self]) -> Self {
        Self::start_with(peers, |node| node.memory_budget(100_000_000))
    }

    fn start_with(peers: &[&Self], configure: fn(Node) -> Node) -> Self {
        let mut node = Self { node: None, directory: TempDir::new().unwrap(), configure };
        node.restart(peers);
        node
    }

    fn restart(&mut self, peers: &[&Self]) {
        self.stop();
        let addresses = peers.iter().map(|it| it.handle().listen_address().unwrap().to_string());
        let anchor = Anchor { checkpoints: [(9, BlockHash([9; 32]))].into(), ..Anchor::default() };
        let (protocol, path) = (Arc::new(NativeProtocol::new(&**CHAIN)), self.directory.path());
        let node =
            Node::new(CHAIN.clone(), protocol, path, Config::new(anchor, addresses.collect()))
                .listen_address("127.0.0.1:0".parse().ok())
                .snapshot_transfer(true);
        self.node = Some(
            (self.configure)(node).start(BuiltinExecutor::new(path, |it, _| Ok(*it))).unwrap(),
        );
    }

    fn stop(&mut self) {
        if let Some(node) = self.node.take() {
            node.shutdown();
            node.wait().unwrap();
        }
    }

    fn handle(&self) -> &NodeHandle {
        self.node.as_ref().unwrap()
    }

    fn get_path(&self, name: impl AsRef<Path>) -> PathBuf {
        self.directory.path().join("snapshots").join(name)
    }

    fn write_snapshot(&self, height: u64, chunks: &[Vec<u8>]) -> SnapshotId {
        let directory = Arc::new(SnapshotDirectory::open(self.directory.path()));
        let block = BlockId { height, hash: BlockHash([height as u8; 32]) };
        let genesis_hash = CHAIN.hash_header(CHAIN.genesis_header());
        let mut writer = directory.start_export(genesis_hash, block, "test-1").unwrap().unwrap();
        assert!(chunks.iter().try_for_each(|chunk| writer.write_chunk(chunk)).is_continue());
        writer.finish();
        let manifests = directory.read_manifests();
        let manifest = manifests.iter().find(|it| it.block == block).unwrap();
        SnapshotId { block, manifest_hash: manifest.compute_id() }
    }

    fn set_target(&self, target: SnapshotId) {
        self.handle().control().transfer().set_target(Some(target));
    }

    fn wait_for_progress(&self, is_done: impl Fn(&TransferProgress) -> bool) -> TransferProgress {
        let transfer = self.handle().control().transfer();
        wait_for("the transfer's progress", || transfer.get_progress().filter(&is_done))
    }

    /// Reads the chunks as an import does, while they arrive.
    fn assert_chunks(&self, target: SnapshotId, expected: &[Vec<u8>]) {
        self.set_target(target);
        let (transfer, started_at) = (self.handle().control().transfer(), Instant::now());
        let is_cancelled = || started_at.elapsed() > TIMEOUT;
        let mut reader = transfer.open_reader(target, &is_cancelled).unwrap();
        assert_eq!(reader.manifest().compute_id(), target.manifest_hash);
        for (index, chunk) in expected.iter().enumerate() {
            assert!(reader.read_chunk().unwrap() == Some(chunk), "chunk {index}");
        }
        assert_eq!(reader.read_chunk().unwrap(), None);
        let progress = self.wait_for_progress(|it| it.is_complete && it.byte_count.is_some());
        let byte_count = expected.iter().map(|chunk| chunk.len() as u64).sum();
        assert_eq!((progress.byte_count, progress.received_bytes), (Some(byte_count), byte_count));
    }
}

impl Drop for TestNode {
    fn drop(&mut self) {
        self.stop();
    }
}

#[test]
fn node_fetches_a_snapshot_and_serves_it_also_after_a_restart() {
    let (source, chunks) = (TestNode::start(&[]), draw_chunks(1));
    let id = source.write_snapshot(5, &chunks);
    let mut relay = TestNode::start(&[&source, &TestNode::start(&[])]);
    relay.assert_chunks(id, &chunks);
    TestNode::start(&[&relay]).assert_chunks(id, &chunks);
    relay.restart(&[]);
    TestNode::start(&[&relay]).assert_chunks(id, &chunks);
    relay.assert_chunks(id, &chunks);
}

#[test]
fn snapshot_without_chunks_is_transferred() {
    let source = TestNode::start(&[]);
    TestNode::start(&[&source]).assert_chunks(source.write_snapshot(5, &[]), &[]);
}

#[test]
fn peers_with_another_state_at_that_block_change_no_chunk_and_are_not_banned() {
    let (chunks, [honest, diverged, longer]) =
        (draw_chunks(2), [(); 3].map(|()| TestNode::start(&[])));
    let mut other_chunks = chunks.clone();
    other_chunks[30][0] ^= 1;
    diverged.write_snapshot(5, &other_chunks);
    longer.write_snapshot(5, &[&chunks[..], &other_chunks[..3]].concat());
    let id = honest.write_snapshot(5, &chunks);
    let node = TestNode::start(&[&diverged, &longer, &honest]);
    node.assert_chunks(id, &chunks);
    assert_eq!(node.handle().get_status().sync.counters.bans, 0);
}

#[test]
fn corrupt_chunk_is_not_served_and_an_incomplete_node_relays_the_others() {
    let (chunks, [first, second]) = (draw_chunks(3), [(); 2].map(|()| TestNode::start(&[])));
    let id = [(&first, 25), (&second, 5)].map(|(source, index)| {
        let (id, path) = (source.write_snapshot(5, &chunks), source.get_path("5.snapshot"));
        let mut bytes = fs::read(&path).unwrap();
        bytes[chunks[..index].iter().map(Vec::len).sum::<usize>()] ^= 1;
        fs::write(path, bytes).unwrap();
        id
    })[0];
    let relay = TestNode::start(&[&first]);
    relay.set_target(id);
    let expected_bytes = chunks.concat().len() - chunks[25].len();
    relay.wait_for_progress(|it| it.received_bytes == expected_bytes as u64);
    TestNode::start(&[&relay, &second]).assert_chunks(id, &chunks);
    let transfer = relay.handle().control().transfer();
    assert_eq!(transfer.get_node().unwrap().get_status().sync.counters.bans, 0);
}

#[test]
fn new_target_replaces_a_snapshot_that_its_server_has_deleted() {
    let (source, [old_chunks, new_chunks]) = (TestNode::start(&[]), [4, 5].map(draw_chunks));
    let (old_id, path) = (source.write_snapshot(5, &old_chunks), source.get_path("5.snapshot"));
    // The corrupt chunk keeps the transfer from ending before the deletion.
    let mut bytes = fs::read(&path).unwrap();
    bytes[0] ^= 1;
    fs::write(&path, bytes).unwrap();
    let target = TestNode::start(&[&source]);
    target.set_target(old_id);
    target.wait_for_progress(|it| it.received_bytes > 0);
    let transfer = target.handle().control().transfer();
    let mut old_reader = transfer.open_reader(old_id, &|| false).unwrap();
    fs::remove_file(path).unwrap();
    target.wait_for_progress(|it| it.peer_count == 0);
    target.assert_chunks(source.write_snapshot(6, &new_chunks), &new_chunks);
    assert!(old_reader.read_chunk().is_err());
    assert_eq!(fs::read_dir(target.get_path("received")).unwrap().count(), 1);
}

#[test]
fn nodes_with_the_minimum_budget_fetch_and_serve_the_longest_chunks() {
    let limit_budget = |node: Node| node.clone().memory_budget(node.compute_minimum_budget());
    let (source, chunks) = (TestNode::start_with(&[], limit_budget), draw_chunks(6));
    let (id, relay) =
        (source.write_snapshot(5, &chunks), TestNode::start_with(&[&source], limit_budget));
    relay.set_target(id);
    let clients = [(); 3].map(|()| TestNode::start_with(&[&relay], limit_budget));
    clients.iter().for_each(|client| client.set_target(id));
    clients.iter().for_each(|client| client.assert_chunks(id, &chunks));
}

#[test]
fn members_only_applies_to_a_file_and_to_a_received_snapshot() {
    let join_fleet = |node: Node| {
        node.fleet_keys(FleetKeys::from_secrets(&[[1; 32]]).unwrap()).members_only(true)
    };
    let (source, chunks) = (TestNode::start_with(&[], join_fleet), [b"state".to_vec()]);
    let (id, relay) =
        (source.write_snapshot(5, &chunks), TestNode::start_with(&[&source], join_fleet));
    relay.assert_chunks(id, &chunks);
    TestNode::start_with(&[&relay], join_fleet).assert_chunks(id, &chunks);
    let outsider = TestNode::start(&[&source, &relay]);
    outsider.set_target(id);
    let transfer = outsider.handle().control().transfer();
    let nested = wait_for("the nested node", || transfer.get_node());
    wait_for("two refusals", || {
        let is_refused = |it: &PeerStatus| it.state != PeerState::Banned && it.last_error.is_some();
        (nested.get_peers().into_iter().filter(is_refused).count() == 2).then_some(())
    });
    assert_eq!(nested.get_status().sync.counters.header_bytes, 0);
}

/// Bug 3905 and R10.
#[test]
fn chunks_outlast_another_target_and_a_store_that_is_unavailable_but_not_proven_damage() {
    let (mut source, chunks) = (TestNode::start(&[]), draw_chunks(7));
    let [id, other_id] = [5, 6].map(|height| source.write_snapshot(height, &chunks));
    let node = TestNode::start(&[&source]);
    let transfer = node.handle().control().transfer();
    transfer.set_retained_snapshots(vec![id, other_id]);
    node.assert_chunks(id, &chunks);
    node.assert_chunks(other_id, &chunks);
    source.stop();
    let get_path = |id| ReceivedSnapshots::open(node.directory.path()).get_path(id);
    let lock = fs::File::open(get_path(id)).unwrap();
    lock.lock().unwrap();
    node.set_target(id);
    let snapshots = node.handle().control().snapshots();
    let fault = wait_for("the failure to open the store", || transfer.find_disk_fault(snapshots));
    assert!(format!("{fault:?}").contains(get_path(id).to_str().unwrap()), "bug 5406: {fault:?}");
    drop(lock);
    node.assert_chunks(id, &chunks);
    fs::write(get_path(other_id).join("commit"), [1; 16384]).unwrap();
    node.set_target(other_id);
    wait_for("a new store", || {
        let progress = transfer.get_node().zip(transfer.get_progress())?;
        (progress.0.get_status().sync.main_tip.height == 0).then_some(())
    });
}

/// Bugs 3109 and 3413.
#[test]
fn corrupt_received_chunk_fails_verification_and_reopens_the_download() {
    let (source, chunks) = (TestNode::start(&[]), draw_chunks(8));
    let (id, mut node) = (source.write_snapshot(5, &chunks), TestNode::start(&[&source]));
    node.assert_chunks(id, &chunks);
    node.stop();
    let verify = || crate::offline::verify_received_snapshots(&**CHAIN, node.directory.path());
    let [(path, Ok(()))] = &verify()[..] else { panic!("{:?}", verify()) };
    for segment in fs::read_dir(path.join("segments")).unwrap().map(|it| it.unwrap().path()) {
        let mut bytes = fs::read(&segment).unwrap();
        if let Some(index) = bytes.windows(64).position(|it| it == &chunks[5][..64]) {
            bytes[index] ^= 1;
            fs::write(segment, bytes).unwrap();
        }
    }
    assert!(verify()[0].1.is_err());
    node.restart(&[]);
    node.set_target(id);
    let (transfer, started_at) = (node.handle().control().transfer(), Instant::now());
    let is_reopened =
        || transfer.get_progress().is_some_and(|it| it.byte_count == Some(it.received_bytes + 1));
    let is_cancelled = || is_reopened() || started_at.elapsed() > TIMEOUT;
    let mut reader = transfer.open_reader(id, &is_cancelled).unwrap();
    while let Ok(Some(_)) = reader.read_chunk() {}
    assert!(is_reopened());
}
