//! Which directories open, and for whom. These tests use the real filesystem.

use std::fs;
use std::path::Path;

use chainsync_core::{BlockHash, CommitState, LogId, Recovered, Storage};
use chainsync_store::{Access, Genesis, OpenError, Options, Store, measure_direct_write_rate};

use crate::fixtures::{TestChain, build_genesis};

fn open_store(directory: &Path, access: Access) -> Result<(Store, Recovered), OpenError> {
    Store::open(directory, &build_genesis(), &Options::with_access(access))
}

fn assert_refusal(result: Result<(Store, Recovered), OpenError>, expected: &str) {
    let message = result.unwrap_err().to_string();
    assert!(message.contains(expected), "{message}");
}

#[test]
fn new_store_holds_genesis() {
    let directory = tempfile::tempdir().unwrap();
    let (store, recovered) =
        open_store(&directory.path().join("a/b/c"), Access::ReadWrite).unwrap();
    let state = CommitState::at_genesis(build_genesis().to_block_id());
    assert_eq!(recovered, Recovered { state, header_count: 1 });
    let expected = TestChain::generate(0, 0).get_records(0..1);
    assert_eq!(store.read_headers(LogId::MAIN, 0, 1).unwrap(), expected);
}

#[test]
fn chain_survives_reopen_in_either_io_mode() {
    let chain = TestChain::generate(1, 300);
    for direct_io in [true, false] {
        let directory = tempfile::tempdir().unwrap();
        let open = |direct_io| {
            let options = Options { direct_io, segment_length: 65_536, ..Options::default() };
            Store::open(directory.path(), &build_genesis(), &options).unwrap()
        };
        chain.populate_store(&mut open(direct_io).0);
        let (store, recovered) = open(!direct_io);
        assert_eq!(recovered, Recovered { state: chain.build_state(300, 1), header_count: 301 });
        assert!((1..=300).all(|height| chain.has_intact_body(&store, height)));
    }
}

#[test]
fn lock_excludes_all_but_snapshots() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path();
    let (mut store, _) = open_store(path, Access::ReadWrite).unwrap();
    let mut chain = TestChain::generate(2, 10);
    chain.populate_store(&mut store);
    let unconfirmed = chain.extend(5, &mut rand::SeedableRng::seed_from_u64(9));
    store.append_headers(LogId::MAIN, &unconfirmed).unwrap();
    store.flush().unwrap();
    assert_refusal(open_store(path, Access::ReadWrite), "in use by another process");
    assert_refusal(open_store(path, Access::ReadOnly), "in use by another process");
    let (snapshot, recovered) = open_store(path, Access::Snapshot).unwrap();
    assert_eq!(recovered.header_count, 11);
    assert!(chain.has_intact_body(&snapshot, 10));
    drop(store);
    let (mut reader, recovered) = open_store(path, Access::ReadOnly).unwrap();
    assert_eq!(recovered.header_count, 16);
    assert!(reader.flush().is_err() && reader.prune().is_err());
    assert!(reader.truncate_headers(LogId::MAIN, 12).is_err());
    assert_refusal(open_store(path, Access::ReadWrite), "in use by another process");
}

/// Bug 3516.
#[test]
fn snapshot_compares_a_record_that_has_only_uncommitted_samples() {
    use chainsync_core::{BlockId, ChainRecord, Work};

    let directory = tempfile::tempdir().unwrap();
    let (mut store, _) = open_store(directory.path(), Access::ReadWrite).unwrap();
    let mut chain = TestChain::generate(2, 10);
    chain.populate_store(&mut store);
    let unconfirmed = chain.extend(5, &mut rand::SeedableRng::seed_from_u64(9));
    store.append_headers(LogId::MAIN, &unconfirmed).unwrap();
    for (hash, expected_height) in [(unconfirmed.get(2).hash, 13), (BlockHash([7; 32]), 0)] {
        let mut state = store.get_commit_state();
        state.chain_records =
            vec![ChainRecord::new(Work::MAX, None, [BlockId { height: 13, hash }])];
        store.commit(&state).unwrap();
        let (snapshot, _) = open_store(directory.path(), Access::Snapshot).unwrap();
        assert_eq!(
            snapshot.list_disputing_chains().unwrap()[0].fork.shared_height,
            expected_height
        );
    }
}

#[test]
fn other_chain_is_refused() {
    let directory = tempfile::tempdir().unwrap();
    open_store(directory.path(), Access::ReadWrite).unwrap();
    let genesis = Genesis { hash: BlockHash([8; 32]), ..build_genesis() };
    assert_refusal(Store::open(directory.path(), &genesis, &Options::default()), "another chain");
}

#[test]
fn unknown_version_is_refused() {
    let directory = tempfile::tempdir().unwrap();
    open_store(directory.path(), Access::ReadWrite).unwrap();
    let path = directory.path().join("commit");
    let mut bytes = fs::read(&path).unwrap();
    bytes.chunks_mut(4096).for_each(|copy| copy[16] = 9);
    fs::write(&path, &bytes).unwrap();
    assert_refusal(
        open_store(directory.path(), Access::ReadWrite),
        "format version 9, expected at most 2",
    );
    assert_eq!(fs::read(&path).unwrap(), bytes);
}

#[test]
fn foreign_directory_is_refused_and_unchanged() {
    let directory = tempfile::tempdir().unwrap();
    fs::create_dir(directory.path().join("lost+found")).unwrap();
    fs::write(directory.path().join("headers"), "text").unwrap();
    assert_refusal(open_store(directory.path(), Access::ReadWrite), "contains \"headers\"");
    assert_eq!(fs::read_dir(directory.path()).unwrap().count(), 2);
    fs::remove_file(directory.path().join("headers")).unwrap();
    open_store(directory.path(), Access::ReadWrite).unwrap();
}

#[test]
fn read_only_open_creates_nothing() {
    let directory = tempfile::tempdir().unwrap();
    for access in [Access::ReadOnly, Access::Snapshot] {
        assert_refusal(open_store(directory.path(), access), "has no store");
        assert_refusal(open_store(&directory.path().join("missing"), access), "has no store");
    }
    assert_eq!(fs::read_dir(directory.path()).unwrap().count(), 0);
}

#[test]
fn write_rate_measurement_leaves_no_file() {
    let directory = tempfile::tempdir().unwrap();
    assert!(measure_direct_write_rate(directory.path(), 8 << 20).unwrap().is_normal());
    assert_eq!(fs::read_dir(directory.path()).unwrap().count(), 0);
}
