//! The index of block hashes.

use chainsync_core::{BlockHash, LogId, Storage};
use chainsync_store::fs::FileSystem;
use chainsync_store::fs::memory::{Fault, Operation, Tail};
use chainsync_store::{HashIndex, HashLookup, Store};
use rand::SeedableRng;
use rand::rngs::StdRng;

use crate::corruption::mutate_file;
use crate::fixtures::{Disk, TestChain, build_path};

const UNKNOWN_HASH: BlockHash = BlockHash([9; 32]);

fn commit_headers(store: &mut Store, chain: &TestChain, height: u64) {
    let records = chain.get_records(store.get_header_count()..height + 1);
    store.append_headers(LogId::MAIN, &records).unwrap();
    store.commit(&chain.build_state(height, height + 1)).unwrap();
}

fn build_index(store: &Store) -> HashIndex {
    let index = HashIndex::default();
    while index.advance(store).unwrap() {}
    index
}

#[track_caller]
fn check_lookups(index: &HashIndex, store: &Store, chain: &TestChain, stride: usize) {
    for height in (0..store.get_header_count()).rev().step_by(stride) {
        let lookup = index.find_height(store, &chain.get_block(height).hash, u64::MAX);
        assert_eq!(lookup.unwrap(), HashLookup::Found(height));
    }
    assert_eq!(index.find_height(store, &UNKNOWN_HASH, u64::MAX).unwrap(), HashLookup::Absent);
}

#[test]
fn lookup_in_a_long_chain_reads_few_pages_and_a_restart_writes_none() {
    const TIP_HEIGHT: u64 = (5 << 18) + (1 << 15) + (1 << 12) + 9;
    let (disk, chain) = (Disk::new(1), TestChain::generate(1, TIP_HEIGHT));
    let mut store = disk.open();
    commit_headers(&mut store, &chain, 10_000);
    let index = build_index(&store);
    commit_headers(&mut store, &chain, TIP_HEIGHT);
    let lookup = index.find_height(&store, &chain.hashes[20_000], u64::MAX);
    assert_eq!(lookup.unwrap(), HashLookup::Incomplete { indexed_count: 8192 });
    while index.advance(&store).unwrap() {}
    assert_eq!(disk.list("hash_index").len(), 7);

    let count_operations = |operation| disk.file_system.get_operation_count(operation);
    let write_count = count_operations(Operation::Write);
    let index = build_index(&store);
    assert_eq!(count_operations(Operation::Write), write_count);
    let read_count = count_operations(Operation::Read);
    assert_eq!(index.find_height(&store, &UNKNOWN_HASH, u64::MAX).unwrap(), HashLookup::Absent);
    assert!(count_operations(Operation::Read) - read_count <= 12);
    assert_eq!(index.find_height(&store, &chain.hashes[6], 5).unwrap(), HashLookup::Absent);
    check_lookups(&index, &store, &chain, 101);
}

#[test]
fn blocks_with_equal_keys_are_told_apart() {
    let (disk, mut chain) = (Disk::new(1), TestChain::generate(1, 1 << 15));
    // The first and the last page overflow.
    for (height, hash) in (0_u32..4000).zip(&mut chain.hashes).skip(1) {
        let words = [height, height, (height % 2).wrapping_neg(), 0, 0, 0, 0, 0];
        hash.0.copy_from_slice(words.map(u32::to_le_bytes).as_flattened());
    }
    let mut store = disk.open();
    for height in [1 << 12, 1 << 15] {
        commit_headers(&mut store, &chain, height);
        check_lookups(&build_index(&store), &store, &chain, 37);
    }
}

#[test]
fn damaged_table_gives_no_wrong_answer_and_is_rebuilt() {
    let (disk, chain) = (Disk::new(1), TestChain::generate(1, 3 << 12));
    let (mut store, path) = (disk.open(), build_path("hash_index/4096-8191"));
    commit_headers(&mut store, &chain, 3 << 12);
    let index = build_index(&store);
    let read_table = || store.get_directory().read_file("hash_index/4096-8191").unwrap();
    let original = read_table();
    for damage_table in [
        &(|| disk.flip_bit("hash_index/4096-8191", 20_000)) as &dyn Fn(),
        &|| disk.make_page_unreadable("hash_index/4096-8191", 20_000),
        &|| disk.file_system.corrupt_file(&path, |bytes| bytes.truncate(8192)).unwrap(),
        &|| disk.file_system.corrupt_file(&path, |bytes| bytes[4096..].fill(0)).unwrap(),
        &|| disk.file_system.remove_file(&path).unwrap(),
    ] {
        disk.file_system.sync_files(&build_path("hash_index")).unwrap();
        damage_table();
        check_lookups(&index, &store, &chain, 53);
        while index.advance(&store).unwrap() {}
        assert!(read_table() == original);
    }
}

#[test]
fn tables_of_a_rewound_chain_are_replaced() {
    let (disk, mut chain) = (Disk::new(1), TestChain::generate(1, 1 << 15));
    let (mut store, removed_hash) = (disk.open(), chain.hashes[5001]);
    commit_headers(&mut store, &chain, 1 << 15);
    build_index(&store);
    store.rewind(5000).unwrap();
    chain.hashes.truncate(5001);
    chain.extend((1 << 15) - 5000, &mut StdRng::seed_from_u64(2));
    commit_headers(&mut store, &chain, 1 << 15);
    let index = build_index(&store);
    check_lookups(&index, &store, &chain, 7);
    assert_eq!(index.find_height(&store, &removed_hash, u64::MAX).unwrap(), HashLookup::Absent);
}

#[test]
fn power_loss_at_any_write_of_a_merge_gives_no_wrong_answer() {
    let chain = TestChain::generate(1, 1 << 15);
    let tails = [Tail::Lost, Tail::Complete, Tail::Short, Tail::Zeroed, Tail::Random];
    for (seed, tail) in (0..).zip(tails.into_iter().cycle()) {
        let disk = Disk::new(seed);
        let mut store = disk.open();
        commit_headers(&mut store, &chain, 7 << 12);
        let index = build_index(&store);
        commit_headers(&mut store, &chain, 1 << 15);
        // The names survive, with whatever content.
        for name in ["", "hash_index"] {
            disk.file_system.sync_directory(&build_path(name)).unwrap();
        }
        disk.file_system.schedule_fault(seed, Fault::Halt);
        while index.advance(&store).unwrap_or(false) {}
        if disk.file_system.has_scheduled_fault() {
            return assert!(seed > 10);
        }
        drop(store);
        disk.file_system.cut_power(tail);
        let store = disk.open();
        check_lookups(&build_index(&store), &store, &chain, 1009);
    }
}

#[test]
fn batch_lookup_scans_only_above_the_tables() {
    let (disk, chain) = (Disk::new(0), TestChain::generate(0, 270_000));
    let (mut store, index) = (disk.open(), HashIndex::default());
    store.append_headers(LogId::MAIN, &chain.get_records(1..270_001)).unwrap();
    store.commit(&chain.build_state(265_000, 1)).unwrap();
    let hashes = [chain.hashes[5], chain.hashes[269_000], chainsync_core::BlockHash([1; 32])];
    let find_heights = |hashes: &[_], hint| {
        let found = index.find_heights(&store, hashes, hint).unwrap();
        (found.heights, found.cost)
    };
    let expected = vec![Some(5), Some(269_000), None];
    assert_eq!(find_heights(&hashes, None), (expected.clone(), 270_001));
    while index.advance(&store).unwrap() {}
    assert_eq!(find_heights(&hashes, None), (expected, 270_001 - 262_144 + 3 * 4096));
    assert_eq!(find_heights(&hashes[..1], Some(4)), (vec![Some(5)], 0));
}

#[test]
fn mutated_table_gives_no_wrong_answer() {
    let chain = TestChain::generate(1, 1 << 12);
    for seed in 0..100 {
        let disk = Disk::new(1);
        let mut store = disk.open();
        commit_headers(&mut store, &chain, 1 << 12);
        build_index(&store);
        disk.file_system.sync_files(&build_path("hash_index")).unwrap();
        mutate_file(&disk, &build_path("hash_index/0-4095"), seed);
        check_lookups(&build_index(&store), &store, &chain, 53);
    }
}
