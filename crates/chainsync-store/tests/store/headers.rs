//! The main log, spools and lookup by hash.

use chainsync_core::{BlockHash, LogId, Storage};
use chainsync_store::fs::memory::Operation;

use crate::fixtures::{Disk, TestChain};

#[test]
fn spools_are_independent_and_temporary() {
    let (disk, chain) = (Disk::new(0), TestChain::generate(0, 3000));
    let mut store = disk.open();
    store.append_headers(LogId(1), &chain.get_records(0..3000)).unwrap();
    store.append_headers(LogId(2), &chain.get_records(10..20)).unwrap();
    store.truncate_headers(LogId(2), 4).unwrap();
    store.append_headers(LogId(2), &chain.get_records(50..52)).unwrap();
    assert_eq!(store.read_headers(LogId(1), 7, 2990).unwrap(), chain.get_records(7..2997));
    assert_eq!(store.read_headers(LogId(2), 4, 2).unwrap(), chain.get_records(50..52));
    assert!(store.read_headers(LogId(2), 4, 3).is_err());
    store.truncate_headers(LogId(1), 0).unwrap();
    assert!(store.read_headers(LogId(1), 0, 1).is_err());
    assert_eq!(disk.list("spools"), ["2"]);
    drop(store);
    assert!(disk.open().read_headers(LogId(2), 0, 1).is_err());
    assert!(disk.list("spools").is_empty());
}

#[test]
fn append_starts_writeback_but_never_syncs_and_read_is_one_call_per_file() {
    let (disk, chain) = (Disk::new(0), TestChain::generate(0, 50_000));
    let mut store = disk.open();
    let get_counts = || {
        [Operation::SyncData, Operation::Read, Operation::EvictCache]
            .map(|operation| disk.file_system.get_operation_count(operation))
    };
    let [sync_count, _, eviction_count] = get_counts();
    store.append_headers(LogId::MAIN, &chain.get_records(1..50_001)).unwrap();
    let [_, read_count, _] = get_counts();
    assert_eq!(store.read_headers(LogId::MAIN, 777, 1).unwrap(), chain.get_records(777..778));
    assert_eq!(get_counts(), [sync_count, read_count + 2, eviction_count + 1]);
}

#[test]
fn finds_heights_with_any_hint() {
    let (disk, chain) = (Disk::new(0), TestChain::generate(0, 40_000));
    let mut store = disk.open();
    store.append_headers(LogId::MAIN, &chain.get_records(1..40_001)).unwrap();
    store.truncate_headers(LogId::MAIN, 39_000).unwrap();
    let heights = [38_999, 0, 20_000, 20_000, 39_000];
    let mut hashes = heights.map(|height| chain.get_block(height).hash).to_vec();
    // Swapping the halves of a hash keeps its key in the hash column.
    let mut collision = chain.get_block(5).hash.0;
    collision.rotate_left(16);
    hashes.push(BlockHash(collision));
    let expected = [Some(38_999), Some(0), Some(20_000), Some(20_000), None, None];
    for hint in [None, Some(0), Some(19_999), Some(38_999), Some(u64::MAX)] {
        assert_eq!(store.find_heights(&hashes, hint).unwrap(), expected);
    }
    let read_count = disk.file_system.get_operation_count(Operation::Read);
    assert_eq!(store.find_heights(&chain.hashes[100..101], Some(90)).unwrap(), [Some(100)]);
    assert_eq!(disk.file_system.get_operation_count(Operation::Read), read_count + 3);
}

#[test]
fn invalid_calls_are_refused_without_poisoning() {
    let (disk, chain) = Disk::with_chain(0, 10);
    let mut store = disk.open();
    assert!(store.truncate_headers(LogId::MAIN, 10).is_err());
    assert!(store.repair_headers(LogId::MAIN, 10, &chain.get_records(0..2)).is_err());
    assert!(store.commit(&chain.build_state(9, 1)).is_err());
    assert!(store.commit(&TestChain::generate(0, 11).build_state(11, 1)).is_err());
    assert_eq!(store.read_main_headers(u64::MAX, 2).unwrap(), None);
    assert_eq!(store.read_main_headers(1, usize::MAX).unwrap(), None);
    store.check_health().unwrap();
    assert_eq!(store.read_main_headers(0, 11).unwrap(), Some(chain.get_records(0..11)));
}

#[test]
fn descriptor_count_does_not_grow_with_the_spool_count() {
    let (directory, chain) = (tempfile::tempdir().unwrap(), TestChain::generate(0, 200));
    let options = chainsync_store::Options { background_maintenance: false, ..Default::default() };
    let genesis = crate::fixtures::build_genesis();
    let mut store = chainsync_store::Store::open(directory.path(), &genesis, &options).unwrap().0;
    for height in 1..=200 {
        let log = LogId(1 + (height - 1) % 100);
        store.append_headers(log, &chain.get_records(height..height + 1)).unwrap();
    }
    (51..=100).for_each(|id| store.truncate_headers(LogId(id), 0).unwrap());
    for id in 1..=50 {
        assert_eq!(
            store.read_headers(LogId(id), 1, 1).unwrap(),
            chain.get_records(id + 100..id + 101)
        );
    }
    let descriptors = std::fs::read_dir("/proc/self/fd").unwrap();
    let paths = descriptors.filter_map(|entry| entry.ok()?.path().read_link().ok());
    let spool_directory = directory.path().canonicalize().unwrap().join("spools");
    let descriptor_count = paths.filter(|path| path.starts_with(&spool_directory)).count();
    assert!((1..=12).contains(&descriptor_count), "{descriptor_count} descriptors");
}
