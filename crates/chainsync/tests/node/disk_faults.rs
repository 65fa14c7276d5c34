//! A disk that fails, fills up or is replaced under a running node.

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use chainsync::{BuiltinExecutor, Config, NodeError, NodeHandle, SigningKey};
use chainsync_store::fs::FileSystem;
use chainsync_store::fs::memory::{Fault, MemoryFileSystem, Operation};
use tempfile::TempDir;

use crate::damage::create_synced_store;
use crate::fixture::{
    TestChain, create_directory, create_executor, get_stall_code, stop_node, wait_for_status,
    wait_until,
};
use crate::mock::start_honest_peer;

fn read_files(path: &Path) -> BTreeMap<PathBuf, Vec<u8>> {
    match fs::read_dir(path) {
        Ok(entries) => entries.flat_map(|entry| read_files(&entry.unwrap().path())).collect(),
        Err(_) => [(path.to_owned(), fs::read(path).unwrap())].into(),
    }
}

/// Waits until `node` has ended by itself, and returns the reason.
pub(crate) fn wait_for_exit(node: &NodeHandle) -> NodeError {
    assert!(wait_until(|| node.watch_status().has_changed().is_err()), "the node still runs");
    node.wait().unwrap_err()
}

#[test]
fn node_exits_without_a_write_to_a_directory_that_replaces_its_own() {
    let (chain, parent) = (TestChain::generate(1000, |_| 5000), create_directory());
    let (mount_point, volume) = (create_directory(), create_synced_store(&chain));
    let (path, new_path) = (parent.path().join("data"), parent.path().join("new"));
    std::os::unix::fs::symlink(mount_point.path(), &path).unwrap();
    std::os::unix::fs::symlink(volume.path(), &new_path).unwrap();
    let (expected, executor) = (read_files(volume.path()), create_executor(&path));
    executor.rate().set(Some(50_000));
    let node = chain.describe_server(&path, &[start_honest_peer(&chain)]).start(executor).unwrap();
    wait_for_status(&node, |status| status.sync.committed.height > 0);
    fs::rename(new_path, path).unwrap();
    let error = wait_for_exit(&node).to_string();
    assert!(error.contains("no longer the directory"), "{error}");
    assert!(read_files(volume.path()) == expected);
}

/// A node on an in-memory filesystem that has committed blocks, and commits ten more a second.
struct SlowNode {
    chain: Arc<TestChain>,
    file_system: MemoryFileSystem,
    node: NodeHandle,
    _executor_directory: TempDir,
}

fn start_slow_node() -> SlowNode {
    let (chain, executor_directory) = (TestChain::generate(2000, |_| 500), create_directory());
    let file_system = MemoryFileSystem::new(1, true);
    let executor = create_executor(executor_directory.path());
    executor.rate().set(Some(5000));
    let node = chain.describe_server(Path::new("/data"), &[start_honest_peer(&chain)]);
    let node = node.file_system(Arc::new(file_system.clone())).start(executor).unwrap();
    wait_for_status(&node, |status| status.sync.committed.height > 0);
    SlowNode { chain, file_system, node, _executor_directory: executor_directory }
}

#[test]
fn failed_reopen_keeps_the_reads_and_the_lock() {
    let SlowNode { chain, file_system, node, .. } = &start_slow_node();
    file_system.schedule_fault(0, Fault::Halt);
    wait_for_status(node, |status| get_stall_code(status) == Some("disk_error"));
    // Each attempt to reopen the store syncs two files.
    let sync_count = file_system.get_operation_count(Operation::SyncData) + 5;
    assert!(wait_until(|| {
        assert!(node.read_body(1).unwrap().bytes == chain.bodies[1]);
        assert!(file_system.lock_directory(Path::new("/data"), true).is_err());
        file_system.get_operation_count(Operation::SyncData) >= sync_count
    }));
}

#[test]
fn counters_survive_a_storage_fault() {
    let SlowNode { file_system, node, .. } = &start_slow_node();
    file_system.schedule_fault(0, Fault::Halt);
    let before = wait_for_status(node, |status| get_stall_code(status) == Some("disk_error")).sync;
    file_system.clear_faults();
    wait_for_status(node, |status| {
        assert!(status.sync.counters.header_bytes >= before.counters.header_bytes);
        status.sync.committed.height > before.committed.height
    });
}

#[test]
fn reload_is_refused_for_a_conflict_during_a_fault_and_after_the_shutdown() {
    let SlowNode { chain, file_system, node, .. } = &start_slow_node();
    file_system.schedule_fault(0, Fault::Halt);
    let before = wait_for_status(node, |status| get_stall_code(status) == Some("disk_error")).sync;
    let mut anchor = chain.anchor.clone();
    anchor.checkpoints.insert(1, chain.hashes[1]);
    node.reload_and_wait(vec![start_honest_peer(chain).to_string()], anchor.clone()).unwrap();
    anchor.checkpoints.insert(1, chain.hashes[2]);
    assert_eq!(node.reload_and_wait(Vec::new(), anchor), Err(NodeError::CheckpointConflict));
    file_system.clear_faults();
    wait_for_status(node, |status| {
        status.sync.committed.height > before.committed.height && status.sync.peer_count == 1
    });
    stop_node(node);
    assert!(node.reload_and_wait(Vec::new(), chain.anchor.clone()).is_err());
}

#[test]
fn change_to_the_signer_role_during_a_fault_applies_before_the_first_pass() {
    let SlowNode { chain, file_system, node, .. } = &start_slow_node();
    file_system.schedule_fault(0, Fault::Halt);
    wait_for_status(node, |status| get_stall_code(status) == Some("disk_error"));
    let (key, mut anchor) = (SigningKey::from_secret(&[1; 32]), chain.anchor.clone());
    anchor.signers = [key.public_key()].into();
    node.reload(Vec::new(), anchor).unwrap();
    node.set_sources(vec![start_honest_peer(chain).to_string()]);
    node.set_signing_key(Some(key));
    // The first snapshot of the next session is published together with a reorg notice.
    let mut reorgs = node.subscribe_reorgs();
    file_system.clear_faults();
    assert!(wait_until(|| reorgs.try_recv().is_ok()));
    assert_eq!(node.get_status().sync.signers.signers.len(), 1);
}

#[test]
fn pruned_node_frees_a_full_disk_by_itself() {
    let (chain, executor_directory) = (TestChain::generate(150, |_| 1_000_000), create_directory());
    let file_system = MemoryFileSystem::new(1, true);
    file_system.set_capacity(150 << 20);
    let executor = create_executor(executor_directory.path());
    let rate = executor.rate();
    rate.set(Some(0));
    let config =
        Config { retain_blocks: Some(1), ..chain.create_config(&[start_honest_peer(&chain)]) };
    let node = chain.describe_node(Path::new("/data"), config);
    let node = node.file_system(Arc::new(file_system)).start(executor).unwrap();
    wait_for_status(&node, |status| get_stall_code(status) == Some("disk_full"));
    rate.set(None);
    chain.wait_for_tip(&node);
    wait_for_status(&node, |status| status.sync.stall_reason.is_none());
}

#[test]
fn pruned_node_stages_no_more_than_leaves_space_for_a_late_body() {
    let (chain, executor_directory) = (TestChain::generate(500, |_| 1_000_000), create_directory());
    let file_system = MemoryFileSystem::new(1, true);
    file_system.set_capacity(450 << 20);
    let executor = create_executor(executor_directory.path());
    executor.rate().set(Some(10_000_000));
    let config =
        Config { retain_blocks: Some(1), ..chain.create_config(&[start_honest_peer(&chain)]) };
    let node = chain.describe_node(Path::new("/data"), config);
    let node = node.file_system(Arc::new(file_system.clone())).start(executor).unwrap();
    wait_for_status(&node, |status| {
        let free_bytes = file_system.get_free_bytes(Path::new("/data")).unwrap();
        assert!(free_bytes >= 80 << 20, "{free_bytes}");
        status.sync.downloaded_height > 150 && status.sync.committed.height > 50
    });
}

#[test]
fn archive_with_unrepaired_blocks_reopens_its_store_on_a_nearly_full_disk() {
    let (chain, executor_directory) = (TestChain::generate(100, |_| 5000), create_directory());
    let (file_system, peer) = (MemoryFileSystem::new(1, true), start_honest_peer(&chain));
    let start_node = |peers| {
        let node = chain.describe_node(Path::new("/data"), chain.create_config(peers));
        let executor = create_executor(executor_directory.path());
        node.file_system(Arc::new(file_system.clone())).start(executor).unwrap()
    };
    let peers = [peer];
    let node = start_node(&peers[..]);
    chain.wait_for_tip(&node);
    stop_node(&node);
    file_system.remove_file(Path::new("/data/index")).unwrap();
    let node = start_node(&[]);
    wait_for_status(&node, |status| status.corruption.unrepaired_blocks == 100);
    // The headers of a longer chain cause the fault, and no new segment fits afterward.
    file_system.set_capacity(u64::MAX);
    let used_bytes = u64::MAX - file_system.get_free_bytes(Path::new("/data")).unwrap();
    file_system.set_capacity(used_bytes + (20 << 20));
    file_system.schedule_fault(0, Fault::DiskFullCopyOnWrite);
    let peer = start_honest_peer(&chain.generate_fork(101, |_| 5000));
    node.reload(vec![peer.to_string()], chain.anchor.clone()).unwrap();
    wait_for_status(&node, |it| get_stall_code(it) == Some("disk_full") && it.sync.peer_count == 0);
    file_system.clear_faults();
    // Only a session has peers, and frees the segments of repaired bodies.
    wait_for_status(&node, |status| status.sync.peer_count == 1);
}

#[test]
fn executor_state_on_a_full_disk_is_reported_as_disk_full() {
    let chain = TestChain::generate(100, |_| 500);
    let (directory, executor_directory) = (create_directory(), create_directory());
    std::os::unix::fs::symlink("/dev/full", executor_directory.path().join("executor.tmp"))
        .unwrap();
    let node = chain.describe_server(directory.path(), &[start_honest_peer(&chain)]);
    let node = node.start(create_executor(executor_directory.path())).unwrap();
    wait_for_status(&node, |status| get_stall_code(status) == Some("disk_full"));
}

#[test]
fn abandoned_executor_saves_no_state() {
    let (chain, directory) = (TestChain::generate(1, |_| 500), create_directory());
    let (sender, receiver) = std::sync::mpsc::sync_channel(0);
    let executor = BuiltinExecutor::new(directory.path(), move |digest, _| {
        (0..2).for_each(|_| sender.send(()).unwrap());
        Ok(*digest)
    });
    let node = chain.describe_server(directory.path(), &[start_honest_peer(&chain)]);
    let node = node.start(executor).unwrap();
    receiver.recv().unwrap();
    stop_node(&node);
    // The channel closes when the executor is dropped.
    assert_eq!(receiver.iter().count(), 1);
    assert!(!directory.path().join("executor.state").exists());
}

#[test]
fn hanging_body_write_is_reported_as_disk_error() {
    let (chain, executor_directory) = (TestChain::generate(10, |_| 500), create_directory());
    let file_system = MemoryFileSystem::new(1, true);
    file_system.pause_writes(Some(Path::new("/data/segments")));
    let node = chain.describe_server(Path::new("/data"), &[start_honest_peer(&chain)]);
    let node = node.file_system(Arc::new(file_system.clone()));
    let node = node.start(create_executor(executor_directory.path())).unwrap();
    wait_for_status(&node, |status| get_stall_code(status) == Some("disk_error"));
    file_system.pause_writes(None);
    chain.wait_for_tip(&node);
}

/// The status keeps its last tip, whose header may not have been durable.
#[test]
fn failed_store_calls_no_uncommitted_block_absent() {
    let SlowNode { file_system, node, .. } = &start_slow_node();
    file_system.schedule_fault(0, Fault::Halt);
    wait_for_status(node, |status| get_stall_code(status) == Some("disk_error"));
    assert!(matches!(node.read_header(2001), Err(chainsync::ReadError::Unavailable { .. })));
}
