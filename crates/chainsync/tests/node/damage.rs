//! Damage that a node must find and repair by itself, and that `verify` must locate.

use std::fs;
use std::net::{SocketAddr, TcpListener};
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::thread;
use std::time::{Duration, Instant};

use chainsync::offline::{
    Verification, export_anchor, import_blocks, rewind_anchored_store, rewind_store,
};
use chainsync::wire::{Claim, PayloadKind};
use chainsync::{NodeHandle, ReadError, SyncState};
use chainsync_core::{Budget, Chain, Coordinator, Now, Recovered, Work};
use chainsync_store::fs::memory::MemoryFileSystem;
use chainsync_store::{Access, Genesis, Options, Store};
use tempfile::TempDir;

use crate::fixture::{
    TestChain, create_directory, create_executor, stop_node, wait_for_status, wait_until,
};
use crate::mock::{
    Incoming, MockConnection, start_declining_peer, start_honest_peer, start_mock_peer,
};

pub(crate) fn create_synced_store(chain: &Arc<TestChain>) -> TempDir {
    let directory = create_directory();
    let node = chain.start_node(directory.path(), &[start_honest_peer(chain)]);
    chain.wait_for_tip(&node);
    stop_node(&node);
    directory
}

fn edit_file(directory: &TempDir, name: &str, edit: impl FnOnce(&mut Vec<u8>)) {
    let path = directory.path().join(name);
    let mut bytes = fs::read(&path).unwrap();
    edit(&mut bytes);
    fs::write(path, bytes).unwrap();
}

/// Returns the offsets of `heights` in `file`, which has one record for each block of `chain`.
fn locate_records(chain: &TestChain, file: &[u8], heights: Range<usize>) -> Range<usize> {
    let record_length = file.len() / chain.hashes.len();
    heights.start * record_length..heights.end * record_length
}

fn add_honest_peer(chain: &Arc<TestChain>, node: &NodeHandle) {
    node.reload(vec![start_honest_peer(chain).to_string()], chain.anchor.clone()).unwrap();
}

/// Waits without a read until the node has found and repaired damage, then checks every block.
#[track_caller]
fn assert_repaired(chain: &TestChain, node: &NodeHandle) {
    wait_for_status(node, |status| {
        status.sync.counters.repairs > 0
            && status.corruption.scan_height.is_none()
            && status.sync.state == SyncState::Synced
    });
    for height in 1..=chain.tip_height() {
        let body = node.read_body(height).unwrap();
        assert_eq!(body.header.id.hash, chain.hashes[height as usize]);
        assert!(body.bytes == chain.bodies[height as usize]);
    }
    assert_eq!(node.get_status().storage_faults, 0);
}

fn list_damaged_heights(chain: &TestChain, directory: &TempDir) -> Vec<u64> {
    let verification = Verification::open(&*chain.rules, &chain.anchor, directory.path()).unwrap();
    verification.run(64 << 20).damage.iter().map(|damage| damage.height).collect()
}

/// Returns a synced store whose files `names` have another branch's records at heights 60 to 69.
fn create_stale_store(chain: &Arc<TestChain>, names: &[&str]) -> TempDir {
    let [directory, fork_directory] =
        [chain, &TestChain::generate(100, |_| 4000)].map(create_synced_store);
    copy_records(chain, &fork_directory, &directory, names);
    directory
}

/// Copies heights 60 to 69 of the files `names`.
fn copy_records(chain: &TestChain, source: &TempDir, target: &TempDir, names: &[&str]) {
    for name in names {
        let stale = fs::read(source.path().join(name)).unwrap();
        let offsets = locate_records(chain, &stale, 60..70);
        edit_file(target, name, |bytes| bytes[offsets.clone()].copy_from_slice(&stale[offsets]));
    }
}

#[test]
fn records_of_a_replaced_branch_are_never_served_and_are_repaired() {
    let chain = TestChain::generate(100, |_| 5000);
    for names in [&["headers"][..], &["headers", "hashes"], &["headers", "index"], &["index"]] {
        let directory = create_stale_store(&chain, names);
        let node = chain.start_node(directory.path(), &[]);
        if names[0] == "headers" {
            assert_eq!(node.read_header(65), Err(ReadError::Corrupt { height: 65 }));
        } else {
            assert_eq!(node.read_header(65).unwrap().id.hash, chain.hashes[65]);
        }
        assert!(node.read_body(65).is_err());
        add_honest_peer(&chain, &node);
        assert_repaired(&chain, &node);
    }
}

#[test]
fn missing_segment_is_found_before_the_node_is_synced() {
    let chain = TestChain::generate(3000, |_| 500);
    let directory = create_synced_store(&chain);
    // On tmpfs, the bodies are in several.
    for entry in fs::read_dir(directory.path().join("segments")).unwrap() {
        fs::remove_file(entry.unwrap().path()).unwrap();
    }
    let node = chain.start_node(directory.path(), &[start_honest_peer(&chain)]);
    let status = wait_for_status(&node, |status| status.sync.state == SyncState::Synced);
    assert_eq!((status.corruption.found_blocks, status.corruption.unrepaired_blocks), (3000, 0));
    assert_repaired(&chain, &node);
}

#[test]
fn replay_fetches_the_bodies_of_a_missing_segment_in_runs() {
    let chain = TestChain::generate(10_000, |_| 300);
    let (directory, executor_directory) = (create_synced_store(&chain), create_directory());
    fs::remove_file(directory.path().join("segments/0000000000")).unwrap();
    let request_count = Arc::new(AtomicUsize::new(0));
    let counter = request_count.clone();
    let peer = start_mock_peer(&chain, move |connection, id, payload| {
        counter.fetch_add(1, Relaxed);
        connection.send_payload(id, PayloadKind::Bodies, &payload)
    });
    let executor = create_executor(executor_directory.path());
    let node = chain.describe_server(directory.path(), &[peer]).start(executor).unwrap();
    chain.wait_for_tip(&node);
    // The scrubber may report up to 2,048 single heights before the executor has attached.
    let request_count = request_count.load(Relaxed);
    assert!(request_count < 2500, "{request_count} requests for 10,000 bodies");
    assert_repaired(&chain, &node);
}

#[test]
fn corrupt_body_is_repaired_without_a_read() {
    let chain = TestChain::generate(100, |_| 5000);
    let directory = create_synced_store(&chain);
    edit_file(&directory, "segments/0000000000", |bytes| bytes[5000] ^= 1);
    assert_repaired(&chain, &chain.start_node(directory.path(), &[start_honest_peer(&chain)]));
}

#[test]
fn unreadable_pages_are_repaired_without_a_storage_fault() {
    let (chain, executor_directory) = (TestChain::generate(400, |_| 5000), create_directory());
    let file_system = MemoryFileSystem::new(1, true);
    let start_node = || {
        let node = chain.describe_server(Path::new("/data"), &[start_honest_peer(&chain)]);
        let executor = create_executor(executor_directory.path());
        node.file_system(Arc::new(file_system.clone())).start(executor).unwrap()
    };
    let node = start_node();
    chain.wait_for_tip(&node);
    stop_node(&node);
    let pages =
        [("segments/0000000000", 9), ("index", 1), ("headers", 3), ("hashes", 0), ("checksums", 0)];
    for (name, page) in pages {
        file_system.make_page_unreadable(&Path::new("/data").join(name), page * 4096).unwrap();
    }
    assert_repaired(&chain, &start_node());
}

#[test]
fn corrupt_headers_are_repaired_beyond_the_length_of_one_reply() {
    let chain = TestChain::generate(7000, |_| 0);
    for is_truncated in [false, true] {
        let directory = create_synced_store(&chain);
        edit_file(&directory, "headers", |bytes| {
            let offsets = locate_records(&chain, bytes, 1000..6000);
            if is_truncated { bytes.truncate(offsets.start) } else { bytes[offsets].fill(0) }
        });
        let node = chain.start_node(directory.path(), &[]);
        assert_eq!(node.read_header(3000), Err(ReadError::Corrupt { height: 3000 }));
        add_honest_peer(&chain, &node);
        assert_repaired(&chain, &node);
    }
}

#[test]
fn committed_block_without_an_index_entry_is_reported_as_corrupt() {
    let chain = TestChain::generate(100, |_| 5000);
    let directory = create_synced_store(&chain);
    edit_file(&directory, "index", |bytes| bytes[30 * 32] ^= 1);
    let node = chain.start_node(directory.path(), &[]);
    assert_eq!(node.read_body(30), Err(ReadError::Corrupt { height: 30 }));
    assert_eq!(node.read_body(101), Err(ReadError::NotFound { height: 101 }));
}

#[test]
fn damaged_hash_column_fails_verification_and_is_rebuilt_without_a_peer() {
    let chain = TestChain::generate(100, |_| 5000);
    let directory = create_synced_store(&chain);
    let read_hashes = || fs::read(directory.path().join("hashes")).unwrap();
    let expected = read_hashes();
    for byte in [0, 0x55] {
        edit_file(&directory, "hashes", |bytes| bytes[30 * 4..33 * 4].fill(byte));
        assert_eq!(list_damaged_heights(&chain, &directory), [30, 31, 32]);
        let node = chain.start_node(directory.path(), &[]);
        assert!(wait_until(|| read_hashes() == expected));
        stop_node(&node);
        assert_eq!(list_damaged_heights(&chain, &directory), [0; 0]);
    }
}

#[test]
fn verification_lists_only_the_bodies_that_a_short_segment_lacks() {
    let chain = TestChain::generate(100, |_| 8192);
    let directory = create_synced_store(&chain);
    edit_file(&directory, "segments/0000000000", |bytes| bytes.truncate(bytes.len() - 3 * 8192));
    let heights = list_damaged_heights(&chain, &directory);
    let node = chain.start_node(directory.path(), &[]);
    let expected: Vec<_> = (1..=100).filter(|height| node.read_body(*height).is_err()).collect();
    assert_eq!((heights, expected.len()), (expected, 3));
}

#[test]
fn known_damage_is_repaired_before_a_restarted_node_is_synced() {
    let chain = TestChain::generate(100, |_| 5000);
    let directory = create_synced_store(&chain);
    edit_file(&directory, "segments/0000000000", |bytes| bytes[5000] ^= 1);
    let node = chain.start_node(directory.path(), &[]);
    assert!((1..=100).any(|height| node.read_body(height).is_err()));
    wait_for_status(&node, |it| {
        it.corruption.found_blocks == 1 && it.corruption.scan_height.is_none()
    });
    stop_node(&node);
    let node = chain.start_node(directory.path(), &[start_honest_peer(&chain)]);
    let status = wait_for_status(&node, |status| status.sync.state == SyncState::Synced);
    assert!(status.sync.counters.repairs > 0);
    assert_repaired(&chain, &node);
}

#[test]
fn damaged_staged_body_fails_verification_and_is_repaired() {
    let (chain, directory) = (TestChain::generate(20, |_| 5000), create_directory());
    let start_node = || {
        let mut config = chain.create_config(&[start_honest_peer(&chain)]);
        config.confirmation_depth = 20;
        chain
            .describe_node(directory.path(), config)
            .start(create_executor(directory.path()))
            .unwrap()
    };
    let node = start_node();
    wait_for_status(&node, |status| status.sync.downloaded_height == 20);
    stop_node(&node);
    edit_file(&directory, "segments/0000000000", |bytes| bytes[5000] ^= 1);
    assert_eq!(list_damaged_heights(&chain, &directory).len(), 1);
    assert_repaired(&chain, &start_node());
}

/// As in a copy of a running store, if `commit` was copied last and after a reorg.
#[test]
fn files_of_a_replaced_branch_are_not_used_under_a_newer_commit_record() {
    let chain = TestChain::generate(100, |_| 5000);
    let source = create_directory();
    let mut config = chain.create_config(&[start_honest_peer(&chain)]);
    config.confirmation_depth = 10;
    let node =
        chain.describe_node(source.path(), config).start(create_executor(source.path())).unwrap();
    wait_for_status(&node, |status| status.sync.committed.height == 90);
    stop_node(&node);
    for fork_length in [70, 130] {
        let directory = create_synced_store(&TestChain::generate(fork_length, |_| 4000));
        fs::copy(source.path().join("commit"), directory.path().join("commit")).unwrap();
        fs::remove_file(directory.path().join("executor.state")).unwrap();
        let node = chain.start_node(directory.path(), &[]);
        assert_eq!(node.read_header(65), Err(ReadError::Corrupt { height: 65 }));
        assert_eq!(node.read_body(65), Err(ReadError::Corrupt { height: 65 }));
        add_honest_peer(&chain, &node);
        chain.wait_for_tip(&node);
        assert_repaired(&chain, &node);
    }
}

/// The replaced branch ends where a reply does, so the next reply has the length of the repair.
#[test]
fn repair_does_not_attach_proven_headers_to_a_replaced_branch() {
    let [chain, fork] =
        [(2500, 0), (2000, 100)].map(|(count, length)| TestChain::generate(count, |_| length));
    let [source, directory] = [&chain, &fork].map(create_synced_store);
    for name in ["commit", "executor.state"] {
        fs::copy(source.path().join(name), directory.path().join(name)).unwrap();
    }
    let node = chain.start_node(directory.path(), &[start_honest_peer(&chain)]);
    wait_for_status(&node, |_| {
        let header = node.read_header(1000);
        header.inspect(|header| assert_eq!(header.id.hash, chain.hashes[1000])).is_ok()
    });
}

#[test]
fn node_starts_although_its_last_uncommitted_header_is_unreadable() {
    let (chain, executor_directory) = (TestChain::generate(400, |_| 0), create_directory());
    let file_system = MemoryFileSystem::new(1, true);
    let start_node = || {
        let mut config = chain.create_config(&[start_honest_peer(&chain)]);
        config.confirmation_depth = 100;
        let node = chain.describe_node(Path::new("/data"), config);
        node.file_system(Arc::new(file_system.clone()))
            .start(create_executor(executor_directory.path()))
    };
    let node = start_node().unwrap();
    wait_for_status(&node, |status| status.sync.committed.height == 300);
    stop_node(&node);
    let (path, length) = (Path::new("/data/headers"), std::cell::Cell::new(0));
    file_system.corrupt_file(path, |bytes| length.set(bytes.len())).unwrap();
    file_system.make_page_unreadable(path, length.get() - 1).unwrap();
    let node = start_node().unwrap();
    wait_for_status(&node, |_| node.read_header(400).is_ok());
}

#[test]
fn long_repair_takes_nothing_from_a_peer_on_another_branch() {
    let [chain, fork] =
        [(7000, 0), (6500, 100)].map(|(count, length)| TestChain::generate(count, |_| length));
    let directory = create_synced_store(&chain);
    edit_file(&directory, "headers", |bytes| {
        let offsets = locate_records(&chain, bytes, 1..6000);
        bytes[offsets].fill(0);
    });
    let fork_address = start_honest_peer(&fork);
    let node = chain.start_node(directory.path(), &[fork_address]);
    // The peer has sent its own chain, and a whole survey.
    let header_bytes = (13_000 * chain.headers[0].len()) as u64;
    wait_for_status(&node, |status| {
        assert_eq!(node.read_header(1), Err(ReadError::Corrupt { height: 1 }));
        status.sync.counters.header_bytes > header_bytes
    });
    let addresses = [fork_address, start_honest_peer(&chain)].map(|it| it.to_string());
    node.reload(addresses.into(), chain.anchor.clone()).unwrap();
    assert_repaired(&chain, &node);
}

#[test]
fn header_that_is_stale_in_every_file_is_never_served() {
    let chain = TestChain::generate(100, |_| 5000);
    // A lost page also tears the record at its end.
    for is_torn in [false, true] {
        let directory = create_stale_store(&chain, &["headers", "hashes", "index"]);
        edit_file(&directory, "headers", |bytes| {
            let offset = locate_records(&chain, bytes, 70..71).start;
            bytes[offset] ^= u8::from(is_torn);
        });
        let node = chain.start_node(directory.path(), &[]);
        assert_eq!(node.read_header(65), Err(ReadError::Corrupt { height: 65 }));
        assert_eq!(node.read_header(71).unwrap().id.hash, chain.hashes[71]);
        add_honest_peer(&chain, &node);
        assert_repaired(&chain, &node);
    }
}

#[test]
fn header_that_is_stale_in_every_file_is_neither_exported_nor_rewound_to() {
    let chain = TestChain::generate(100, |_| 5000);
    let directory = create_stale_store(&chain, &["headers", "hashes", "index"]);
    let interval = 65.try_into().unwrap();
    let export_error = export_anchor(&*chain.rules, directory.path(), interval).unwrap_err();
    let rewind_error = rewind_store(&*chain.rules, directory.path(), 65).unwrap_err();
    for error in [export_error, rewind_error] {
        assert!(error.to_string().contains("69"), "{error}");
    }
}

/// A lost write shows only once its page has left the cache.
#[test]
fn header_that_becomes_stale_under_a_running_node_is_never_served() {
    let chain = TestChain::generate(100, |_| 5000);
    let names = ["headers", "hashes", "index"];
    let (directory, stale) = (create_synced_store(&chain), create_stale_store(&chain, &names));
    let node = chain.start_node(directory.path(), &[]);
    assert_eq!(node.read_header(65).unwrap().id.hash, chain.hashes[65]);
    for name in names {
        let bytes = fs::read(stale.path().join(name)).unwrap();
        let offsets = locate_records(&chain, &bytes, 60..70);
        let file = fs::File::options().write(true).open(directory.path().join(name)).unwrap();
        file.write_all_at(&bytes[offsets.clone()], offsets.start as u64).unwrap();
    }
    assert_eq!(node.read_header(65), Err(ReadError::Corrupt { height: 65 }));
}

#[test]
fn node_is_not_synced_between_a_header_repair_and_that_of_its_bodies() {
    // The scan that follows the repair needs a while to reach the fork at height 1,900.
    let [chain, fork] = [100, 200].map(|length| {
        TestChain::generate(2000, |height| if height > 1900 { length } else { 50_000 })
    });
    let [source, directory] = [&chain, &fork].map(create_synced_store);
    for name in ["commit", "executor.state"] {
        fs::copy(source.path().join(name), directory.path().join(name)).unwrap();
    }
    let node = chain.start_node(directory.path(), &[start_honest_peer(&chain)]);
    wait_for_status(&node, |status| status.sync.state == SyncState::Synced);
    assert!(node.read_body(1950).unwrap().bytes == chain.bodies[1950]);
}

#[test]
fn index_of_a_replaced_branch_is_found_before_the_node_is_synced() {
    let chain = TestChain::generate(100, |_| 5000);
    let directory = create_stale_store(&chain, &["index"]);
    let node = chain.start_node(directory.path(), &[start_honest_peer(&chain)]);
    let status = wait_for_status(&node, |status| status.sync.state == SyncState::Synced);
    assert_eq!(status.corruption.found_blocks, 10);
}

/// Readiness waits for a read of only the newest 2,048 headers.
#[test]
fn old_blocks_of_a_replaced_branch_are_repaired_before_the_node_is_synced() {
    let [chain, fork] = [100, 200].map(|length| TestChain::generate(3000, |_| length));
    let fork_directory = create_synced_store(&fork);
    for names in [&["hashes", "index"][..], &["headers", "hashes", "index"]] {
        let directory = create_synced_store(&chain);
        copy_records(&chain, &fork_directory, &directory, names);
        let node = chain.start_node(directory.path(), &[start_honest_peer(&chain)]);
        let status = wait_for_status(&node, |status| status.sync.state == SyncState::Synced);
        assert!(status.corruption.found_blocks >= 10, "{names:?}: {:?}", status.corruption);
        assert!(node.read_body(65).unwrap().bytes == chain.bodies[65]);
    }
}

#[test]
fn checkpoint_at_a_corrupt_header_is_compared_after_the_repair() {
    let chain = TestChain::generate(100, |_| 500);
    for is_conflict in [false, true] {
        let directory = create_synced_store(&chain);
        edit_file(&directory, "headers", |bytes| {
            let offsets = locate_records(&chain, bytes, 50..51);
            bytes[offsets].fill(0);
        });
        let mut config = chain.create_config(&[start_honest_peer(&chain)]);
        config.anchor.checkpoints.insert(50, chain.hashes[50 + usize::from(is_conflict)]);
        let node = chain.describe_node(directory.path(), config);
        let node = node.start(create_executor(directory.path())).unwrap();
        if is_conflict {
            let error = crate::disk_faults::wait_for_exit(&node).to_string();
            assert!(error.contains("checkpoint at height 50 contradicts"), "{error}");
        } else {
            assert_repaired(&chain, &node);
        }
    }
}

#[test]
fn transient_index_error_never_makes_a_committed_block_absent() {
    let (chain, executor_directory) = (TestChain::generate(10, |_| 500), create_directory());
    let file_system = MemoryFileSystem::new(1, true);
    let start_node = |peers: &[_]| {
        let node = chain.describe_server(Path::new("/data"), peers);
        let executor = create_executor(executor_directory.path());
        node.file_system(Arc::new(file_system.clone())).start(executor).unwrap()
    };
    let node = start_node(&[start_honest_peer(&chain)]);
    chain.wait_for_tip(&node);
    stop_node(&node);
    let node = start_node(&[]);
    let reader = std::thread::spawn(move || {
        (0..50_000).filter(|_| node.read_body(5) == Err(ReadError::NotFound { height: 5 })).count()
    });
    for index in (0..100).cycle().take_while(|_| !reader.is_finished()) {
        match index {
            0..50 => file_system.make_page_unreadable(Path::new("/data/index"), 0).unwrap(),
            _ => file_system.make_pages_readable(),
        }
    }
    assert_eq!(reader.join().unwrap(), 0);
}

#[test]
fn corrupt_header_that_no_peer_has_leaves_a_rewind_to_genesis() {
    let chain = TestChain::generate(100, |_| 500);
    let directory = create_synced_store(&chain);
    edit_file(&directory, "headers", |bytes| {
        let offsets = locate_records(&chain, bytes, 60..70);
        bytes[offsets].fill(0);
    });
    let error = rewind_store(&*chain.rules, directory.path(), 50).unwrap_err();
    rewind_store(&*chain.rules, directory.path(), 0).unwrap();
    assert!(error.to_string().contains("--height 0"), "{error}");
    let node = chain.start_node(directory.path(), &[start_honest_peer(&chain)]);
    assert_eq!(chain.wait_for_tip(&node).sync.counters.stored_bytes, 0);
}

/// The stale records at heights 60 to 69 end at a torn one, so only a known hash exposes them.
#[test]
fn checkpoint_proves_a_rewind_below_a_corrupt_header() {
    let chain = TestChain::generate(100, |_| 5000);
    for (height, checkpoint_height, is_proven) in
        [(50, 50, true), (50, 59, true), (50, 65, false), (65, 65, false), (65, 80, false)]
    {
        let directory = create_stale_store(&chain, &["headers", "hashes", "index"]);
        edit_file(&directory, "headers", |bytes| {
            let offset = locate_records(&chain, bytes, 70..71).start;
            bytes[offset] ^= 1;
        });
        let mut anchor = chain.anchor.clone();
        anchor.checkpoints.insert(checkpoint_height, chain.hashes[checkpoint_height as usize]);
        let result = rewind_anchored_store(&*chain.rules, &anchor, directory.path(), height);
        let hash = result.ok().map(|rewind| rewind.current.committed.hash);
        assert_eq!(hash, is_proven.then_some(chain.hashes[height as usize]), "{checkpoint_height}");
    }
}

#[test]
#[should_panic(expected = "bug 458: a corrupt header prevents a rewind below it")]
fn rewind_removes_a_corrupt_committed_header() {
    let chain = TestChain::generate(100, |_| 500);
    let directory = create_synced_store(&chain);
    edit_file(&directory, "headers", |bytes| {
        let offsets = locate_records(&chain, bytes, 60..70);
        bytes[offsets].fill(0);
    });
    rewind_store(&*chain.rules, directory.path(), 50)
        .expect("bug 458: a corrupt header prevents a rewind below it");
}

fn create_uncommitted_store(chain: &TestChain) -> TempDir {
    let directory = create_directory();
    let blocks = chain.headers.iter().zip(&chain.bodies).skip(1);
    import_blocks(&*chain.rules, directory.path(), blocks).unwrap();
    directory
}

/// Returns a store that has every header of `chain` and no commit. Its `headers` and `hashes` have
/// the records of `fork` at `heights`.
fn create_stale_uncommitted_store(
    chain: &TestChain,
    fork: &TestChain,
    heights: Range<usize>,
) -> TempDir {
    let [directory, fork_directory] = [chain, fork].map(create_uncommitted_store);
    for name in ["headers", "hashes"] {
        let stale = fs::read(fork_directory.path().join(name)).unwrap();
        let offsets = locate_records(fork, &stale, heights.clone());
        edit_file(&directory, name, |bytes| {
            bytes[offsets.clone()].copy_from_slice(&stale[offsets]);
        });
    }
    directory
}

/// The window reads headers in chunks of 1,024, so none of its reads sees the broken link.
#[test]
fn stale_uncommitted_headers_are_not_committed() {
    let chain = TestChain::generate(1500, |_| 0);
    for (heights, has_checkpoint) in [(1000..1025, true), (1000..1025, false), (1024..1025, true)] {
        let fork = chain.generate_fork(1100, |it| if it < heights.start as u64 { 0 } else { 100 });
        let directory = create_stale_uncommitted_store(&chain, &fork, heights);
        let mut config = chain.create_config(&[&fork, &chain].map(start_declining_peer));
        config.anchor.checkpoints.extend(has_checkpoint.then_some((1500, chain.hashes[1500])));
        let node = chain.describe_node(directory.path(), config);
        let node = node.start(create_executor(directory.path())).unwrap();
        wait_for_status(&node, |status| {
            let committed = status.sync.committed;
            assert_eq!(committed.hash, chain.hashes[committed.height as usize], "{committed:?}");
            committed.height == 1500
        });
        chain.wait_for_tip(&node);
    }
}

#[test]
fn tip_age_is_that_of_the_last_intact_header_while_the_tip_is_corrupt() {
    let chain = TestChain::generate(100, |_| 500);
    let directory = create_synced_store(&chain);
    edit_file(&directory, "headers", |bytes| {
        bytes.truncate(locate_records(&chain, bytes, 91..92).start);
    });
    let node = chain.start_node(directory.path(), &[]);
    let first_status = node.get_status();
    for status in [first_status, wait_for_status(&node, |it| it.corruption.found_blocks > 0)] {
        assert!((6000..6600).contains(&status.sync.tip_age_seconds), "{status:?}");
    }
}

/// Zeroes the uncommitted headers at `heights`. Only the peer of a lighter fork is up at first.
fn check_loss_of_the_heaviest_headers(heights: Range<usize>) {
    check_loss_of_checkpointed_headers(heights, None);
}

/// The same with a checkpoint at `checkpoint_height`, which both chains have.
fn check_loss_of_checkpointed_headers(heights: Range<usize>, checkpoint_height: Option<u64>) {
    let chain = TestChain::generate(2600, |_| 0);
    let fork = chain.generate_fork(2599, |height| if height > 100 { 100 } else { 0 });
    let directory = create_uncommitted_store(&chain);
    edit_file(&directory, "headers", |bytes| {
        let offsets = locate_records(&chain, bytes, heights);
        bytes[offsets].fill(0);
    });
    let mut config = chain.create_config(&[start_declining_peer(&fork)]);
    config.anchor.min_chain_work = Work::from(64);
    config.anchor.checkpoints.extend(checkpoint_height.map(|it| (it, chain.hashes[it as usize])));
    let anchor = config.anchor.clone();
    let node = chain.describe_node(directory.path(), config);
    let node = node.start(create_executor(directory.path())).unwrap();
    let status = wait_for_status(&node, |status| {
        let has_fork = status.sync.main_tip.hash == fork.hashes[2599];
        (has_fork && status.sync.stall_reason.is_some()) || status.sync.committed.height > 100
    });
    assert!(status.sync.committed.height <= 100, "{:?}", status.sync.committed);
    node.reload(vec![start_declining_peer(&chain).to_string()], anchor).unwrap();
    chain.wait_for_tip(&node);
}

#[test]
fn abandoned_repair_keeps_the_work_of_the_removed_headers() {
    check_loss_of_the_heaviest_headers(200..201);
}

#[test]
fn long_corruption_keeps_the_work_of_the_removed_headers() {
    check_loss_of_the_heaviest_headers(200..2500);
}

#[test]
fn corrupt_end_of_the_log_keeps_the_work_of_the_removed_headers() {
    check_loss_of_the_heaviest_headers(2590..2601);
}

#[test]
fn checkpoint_below_a_corrupt_end_keeps_the_work_of_the_removed_headers() {
    check_loss_of_checkpointed_headers(2590..2601, Some(50));
}

#[test]
fn corrupt_header_at_a_checkpoint_keeps_the_work_of_the_removed_headers() {
    check_loss_of_checkpointed_headers(50..51, Some(50));
}

#[test]
fn checkpoint_excludes_the_stored_chain_only_if_its_header_is_not_stale() {
    let chain = TestChain::generate(1500, |_| 0);
    let fork = chain.generate_fork(1100, |height| if height < 1000 { 0 } else { 100 });
    for (stale_heights, checkpoint_chain) in [(1000..1025, &chain), (0..0, &fork)] {
        let is_stale = !stale_heights.is_empty();
        let directory = create_stale_uncommitted_store(&chain, &fork, stale_heights);
        let mut config = chain.create_config(&[]);
        config.anchor.checkpoints.insert(1010, checkpoint_chain.hashes[1010]);
        let anchor = config.anchor.clone();
        let node = chain.describe_node(directory.path(), config);
        stop_node(&node.start(create_executor(directory.path())).unwrap());
        let mut state = read_recovered(&chain, &directory).state;
        let excluded =
            state.chain_records.extract_if(.., |it| it.find_excluded_height(&anchor).is_some());
        assert_eq!(excluded.count(), usize::from(!is_stale));
        assert_eq!(state.chain_records.is_empty(), !is_stale);
        assert_eq!(has_only_record_of(&state, &chain), is_stale);
    }
}

#[test]
fn cut_for_wrong_keys_at_the_end_keeps_the_work_of_the_removed_headers() {
    let chain = TestChain::generate(300, |_| 0);
    let directory = create_uncommitted_store(&chain);
    edit_file(&directory, "hashes", |bytes| {
        let offsets = locate_records(&chain, bytes, 200..301);
        bytes[offsets].fill(1);
    });
    let node = chain.start_node(directory.path(), &[]);
    // The lost chain has a sample 256 below its tip.
    wait_for_status(&node, |it| it.sync.chain_records.iter().any(|it| it.fork.shared_height == 44));
    assert!(has_only_record_of(&read_snapshot(&chain, &directory), &chain));
    stop_node(&node);
    let Recovered { state, header_count } = read_recovered(&chain, &directory);
    assert_eq!((header_count, has_only_record_of(&state, &chain)), (200, true));
}

fn has_only_record_of(state: &chainsync_core::CommitState, chain: &TestChain) -> bool {
    let chains = state.chain_records.iter().map(|it| (it.tip.map(|tip| tip.hash), it.work));
    chains.eq([(chain.hashes.last().copied(), chain.anchor.min_chain_work)])
}

/// Returns the commit record of a running node.
fn read_snapshot(chain: &TestChain, directory: &TempDir) -> chainsync_core::CommitState {
    let options = Options::with_access(Access::Snapshot);
    Store::open(directory.path(), &Genesis::from_chain(&*chain.rules), &options).unwrap().1.state
}

fn read_recovered(chain: &TestChain, directory: &TempDir) -> Recovered {
    let (genesis, options) =
        (Genesis::from_chain(&*chain.rules), Options::with_access(Access::ReadOnly));
    Store::open(directory.path(), &genesis, &options).unwrap().1
}

/// The coordinator is dropped before it requests a commit, as in a crash right after the cut.
#[test]
fn cut_for_corruption_stores_the_work_of_the_removed_headers_at_once() {
    let chain = TestChain::generate(300, |_| 0);
    let directory = create_uncommitted_store(&chain);
    edit_file(&directory, "headers", |bytes| {
        let offsets = locate_records(&chain, bytes, 50..51);
        bytes[offsets].fill(0);
    });
    let mut config = chain.create_config(&[]);
    config.anchor.checkpoints.insert(50, chain.hashes[50]);
    let genesis = Genesis::from_chain(&*chain.rules);
    let (store, recovered) = Store::open(directory.path(), &genesis, &Options::default()).unwrap();
    let (budget, now) = (Budget::new(64 << 20), Now { monotonic: Duration::ZERO, unix_seconds: 0 });
    drop(Coordinator::new(config, chain.rules.clone(), budget, store, recovered, now).unwrap());
    let Recovered { state, header_count } = read_recovered(&chain, &directory);
    assert_eq!((header_count, has_only_record_of(&state, &chain)), (1, true));
}

/// An honest peer that waits for `delay` before it handles each message.
fn start_distant_peer(chain: &Arc<TestChain>, delay: Duration) -> SocketAddr {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let (address, chain) = (listener.local_addr().unwrap(), chain.clone());
    let claim = Claim {
        height: chain.tip_height(),
        hash: chain.hashes.last().copied(),
        work: Some(chain.anchor.min_chain_work),
        first_body_height: 1,
        last_body_height: None,
    };
    thread::spawn(move || -> std::io::Result<()> {
        let mut connection = MockConnection::start(&chain, listener.accept()?.0, claim)?;
        loop {
            let Incoming::Message(message) = connection.receive()? else { continue };
            thread::sleep(delay);
            connection.answer_request(message, &|connection, id, payload| {
                connection.send_payload(id, PayloadKind::Bodies, &payload)
            })?;
        }
    });
    address
}

#[test]
fn many_corrupt_uncommitted_headers_do_not_cost_a_round_trip_each() {
    let chain = TestChain::generate(3000, |_| 0);
    let directory = create_uncommitted_store(&chain);
    edit_file(&directory, "headers", |bytes| {
        for height in (1000..2900).step_by(10) {
            let offset = locate_records(&chain, bytes, height..height + 1).start;
            bytes[offset] ^= 1;
        }
    });
    let (peer, started_at) =
        (start_distant_peer(&chain, Duration::from_millis(200)), Instant::now());
    let node = chain.start_node(directory.path(), &[peer]);
    wait_for_status(&node, |status| status.sync.committed.height > 0);
    assert!(started_at.elapsed() < Duration::from_secs(30), "{:?}", started_at.elapsed());
    chain.wait_for_tip(&node);
}

/// Overwrites the records at `heights` under a running node that has released 64 blocks and
/// committed none.
fn check_stale_released_headers(heights: Range<usize>) {
    let chain = TestChain::generate(1000, |_| 100);
    let fork = chain.generate_fork(999, |height| if height > 5 { 200 } else { 100 });
    let (directory, stale) = (create_uncommitted_store(&chain), create_uncommitted_store(&fork));
    let executor = create_executor(directory.path());
    let rate = executor.rate();
    rate.set(Some(0));
    let config = chain.create_config(&[start_declining_peer(&chain)]);
    let node = chain.describe_node(directory.path(), config).start(executor).unwrap();
    assert!(wait_until(|| {
        let (genesis, options) =
            (Genesis::from_chain(&*chain.rules), Options::with_access(Access::Snapshot));
        Store::open(directory.path(), &genesis, &options).unwrap().1.state.released.height == 64
    }));
    for name in ["headers", "hashes"] {
        let bytes = fs::read(stale.path().join(name)).unwrap();
        let offsets = locate_records(&fork, &bytes, heights.clone());
        let file = fs::File::options().write(true).open(directory.path().join(name)).unwrap();
        file.write_all_at(&bytes[offsets.clone()], offsets.start as u64).unwrap();
    }
    rate.set(None);
    wait_for_status(&node, |status| {
        let committed = status.sync.committed;
        assert_eq!(committed.hash, chain.hashes[committed.height as usize], "{committed:?}");
        committed.height == 1000
    });
    chain.wait_for_tip(&node);
}

#[test]
fn stale_headers_around_the_released_block_are_not_committed() {
    check_stale_released_headers(30..300);
}

#[test]
fn stale_headers_below_the_released_block_are_repaired() {
    check_stale_released_headers(10..50);
}

/// The peer's chain is a prefix of the lost one, but the node can no longer prove that.
#[test]
fn lagging_peer_gets_commits_once_the_record_of_a_cut_for_corruption_is_removed() {
    let chain = TestChain::generate(300, |_| 0);
    let directory = create_uncommitted_store(&chain);
    edit_file(&directory, "headers", |bytes| {
        let offsets = locate_records(&chain, bytes, 290..301);
        bytes[offsets].fill(0);
    });
    let mut config = chain.create_config(&[start_honest_peer(&chain.generate_fork(299, |_| 0))]);
    config.anchor.min_chain_work = Work::from(64);
    let node = chain.describe_node(directory.path(), config);
    let node = node.start(create_executor(directory.path())).unwrap();
    let status =
        wait_for_status(&node, |it| it.sync.stall_reason.is_some() || it.sync.committed.height > 0);
    let command = format!("chain-records remove {}", chain.rules.format_hash(&chain.hashes[300]));
    assert!(status.sync.stall_reason.unwrap().to_string().contains(&command));
    let runtime = tokio::runtime::Builder::new_current_thread().build().unwrap();
    assert!(runtime.block_on(node.remove_chain_record(status.sync.chain_records[0].tip)));
    wait_for_status(&node, |it| it.sync.committed.height > 290);
}

#[test]
fn start_compares_the_checkpoints_again_only_if_they_have_changed() {
    let (chain, executor_directory) = (TestChain::generate(1000, |_| 0), create_directory());
    let (file_system, mut config) =
        (MemoryFileSystem::new(1, true), chain.create_config(&[start_honest_peer(&chain)]));
    config.anchor.checkpoints.extend((1..=1000).map(|it| (it, chain.hashes[it as usize])));
    let node = chain
        .describe_node(Path::new("/data"), config.clone())
        .file_system(Arc::new(file_system.clone()));
    let node = node.start(create_executor(executor_directory.path())).unwrap();
    chain.wait_for_tip(&node);
    stop_node(&node);
    let count_reads = |config: &chainsync::Config| {
        let file_system_options =
            Options { file_system: Arc::new(file_system.clone()), ..Options::default() };
        let options = Options { background_maintenance: false, ..file_system_options };
        let (store, recovered) =
            Store::open(Path::new("/data"), &Genesis::from_chain(&*chain.rules), &options).unwrap();
        let (budget, now) =
            (Budget::new(64 << 20), Now { monotonic: Duration::ZERO, unix_seconds: 0 });
        let get_count =
            || file_system.get_operation_count(chainsync_store::fs::memory::Operation::Read);
        let count = get_count();
        Coordinator::new(config.clone(), chain.rules.clone(), budget, store, recovered, now)
            .map(|_| get_count() - count)
    };
    assert!(count_reads(&config).unwrap() < 50);
    config.anchor.checkpoints.insert(500, chain.hashes[501]);
    let error = count_reads(&config).unwrap_err().to_string();
    assert!(error.contains("checkpoint at height 500 contradicts"), "{error}");
}
