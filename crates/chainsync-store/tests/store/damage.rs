//! Stale content that passes its checksum, unreadable pages, and missing files.

use chainsync_core::{LogId, Storage, StorageError};
use chainsync_store::fs::FileSystem;
use chainsync_store::fs::memory::{Fault, Operation, Tail};
use chainsync_store::{Options, Store};

use crate::fixtures::{Disk, RECORD_LENGTH, TestChain, build_genesis, build_path};

#[test]
fn stale_seal_does_not_prune_retained_bodies() {
    let (disk, chain) = Disk::with_chain(0, 100);
    let write_stale_seal = |bytes: &mut Vec<u8>| {
        bytes[..8].copy_from_slice(&2_u64.to_le_bytes());
        let checksum = crc32fast::hash(&bytes[..4092]);
        bytes[4092..4096].copy_from_slice(&checksum.to_le_bytes());
    };
    disk.file_system.corrupt_file(&build_path("segments/0000000000"), write_stale_seal).unwrap();
    let store = disk.open();
    store.commit(&chain.build_state(100, 2)).unwrap();
    store.prune().unwrap();
    assert!((2..=100).all(|height| chain.has_intact_body(&store, height)));
}

#[test]
fn spare_is_written_only_after_its_rename_is_durable() {
    let (disk, chain) = Disk::with_chain(0, 100);
    let store = disk.open();
    store.commit(&chain.build_state(100, 90)).unwrap();
    store.prune().unwrap();
    let rename_count = disk.file_system.get_operation_count(Operation::Rename);
    chain.store_run(&store, 97..=100);
    assert_eq!(disk.file_system.get_operation_count(Operation::Rename), rename_count + 1);
    let expected = disk.list("segments").pop();
    drop(store);
    disk.file_system.cut_power(Tail::Lost);
    assert_eq!(disk.list("segments").pop(), expected);
}

#[test]
fn unreadable_seal_does_not_stop_pruning() {
    let (mut disk, chain) = Disk::with_chain(0, 100);
    disk.options.max_spare_segments = 0;
    disk.make_page_unreadable("segments/0000000000", 0);
    let store = disk.open();
    store.commit(&chain.build_state(100, 90)).unwrap();
    store.prune().unwrap();
    assert_ne!(disk.list("segments")[0], "0000000000");
    assert!((90..=100).all(|height| chain.has_intact_body(&store, height)));
}

#[test]
fn unreadable_index_page_neither_stops_pruning_nor_frees_its_bodies() {
    let (mut disk, chain) = Disk::with_chain(0, 500);
    disk.options.max_spare_segments = 0;
    disk.list("segments").iter().for_each(|name| disk.flip_bit(&format!("segments/{name}"), 0));
    let store = disk.open();
    let locations = store.locate_bodies(100, &chain.get_records(100..501)).unwrap();
    let plan = chainsync_store::ReadPlan::new(locations.into_iter().flatten(), usize::MAX);
    let read_retained_bodies = || {
        let mut buffer = chainsync_store::AlignedBuffer::new(plan.get_buffer_length());
        assert!(store.read_bodies(&plan, &mut buffer).unwrap());
        buffer.to_vec()
    };
    let expected = read_retained_bodies();
    disk.make_page_unreadable("index", 300 * 32);
    store.set_staging_quota(0);
    store.commit(&chain.build_state(500, 100)).unwrap();
    store.prune().unwrap();
    assert!(read_retained_bodies() == expected);
    store.commit(&chain.build_state(500, 384)).unwrap();
    store.prune().unwrap();
    assert_ne!(disk.list("segments")[0], "0000000000");
}

#[test]
fn loss_of_either_commit_slot_keeps_the_height() {
    for (offset, is_unreadable) in [(0, false), (8192, false), (0, true), (8192, true)] {
        let (disk, chain) = Disk::with_chain(0, 8);
        for offset in [offset, offset + 4096] {
            match is_unreadable {
                true => disk.make_page_unreadable("commit", offset),
                false => disk.flip_bit("commit", offset + 60),
            }
        }
        let store = disk.open();
        assert_eq!(store.get_commit_state(), chain.build_state(8, 1));
        store.check_health().unwrap();
    }
}

#[test]
fn interrupted_rewind_leaves_no_index_entry_of_a_pruned_body() {
    for mutation_count in 0.. {
        let (disk, chain) = Disk::with_chain(0, 100);
        let store = disk.open();
        store.commit(&chain.build_state(100, 90)).unwrap();
        store.prune().unwrap();
        disk.file_system.schedule_fault(mutation_count, Fault::Halt);
        let is_complete = store.rewind(10).is_ok();
        drop(store);
        disk.file_system.clear_faults();
        let store = disk.open();
        let is_rewound = store.get_commit_state().committed.height == 10;
        let lengths = store.find_bodies(1, &chain.get_records(1..101)).unwrap();
        for (height, length) in (1..).zip(lengths) {
            let is_required = length.is_some() || (height >= 90 && !is_rewound);
            assert!(!is_required || chain.has_intact_body(&store, height), "height {height}");
        }
        if is_complete {
            break;
        }
    }
}

#[test]
fn store_opens_without_any_file_but_the_commit_record() {
    for name in ["spools", "segments", "index", "hashes", "headers"] {
        let (directory, chain) = (tempfile::tempdir().unwrap(), TestChain::generate(0, 8));
        let options = Options { segment_length: 65_536, ..Options::default() };
        let open_store = || Store::open(directory.path(), &build_genesis(), &options).unwrap().0;
        chain.populate_store(&mut open_store());
        let path = directory.path().join(name);
        std::fs::remove_file(&path).or_else(|_| std::fs::remove_dir_all(&path)).unwrap();
        let mut store = open_store();
        assert_eq!(store.get_commit_state(), chain.build_state(8, 1));
        store.append_headers(LogId(1), &chain.get_records(1..3)).unwrap();
        store.repair_headers(LogId::MAIN, 1, &chain.get_records(1..9)).unwrap();
        chain.store_run(&store, 1..=8);
        store.flush().unwrap();
        assert_eq!(store.read_headers(LogId::MAIN, 0, 9).unwrap(), chain.get_records(0..9));
        assert!((1..=8).all(|height| chain.has_intact_body(&store, height)));
    }
}

#[test]
fn commit_fails_once_a_file_that_it_writes_is_removed() {
    for name in ["commit", "headers", "hashes", "index", "segments/0000000000"] {
        let (disk, chain) = (Disk::new(0), TestChain::generate(0, 2));
        let mut store = disk.open();
        chain.populate_store(&mut store);
        disk.file_system.remove_file(&build_path(name)).unwrap();
        let error = store.flush().unwrap_err().to_string();
        assert!(error.contains(name) && error.contains("removed"), "{error}");
    }
}

#[test]
fn store_keeps_writing_to_the_directory_that_it_locked() {
    let (parent, chain) = (tempfile::tempdir().unwrap(), TestChain::generate(0, 100));
    let (path, moved_path) = (parent.path().join("data"), parent.path().join("moved"));
    let options = Options { segment_length: 65_536, ..Options::default() };
    let mut store = Store::open(&path, &build_genesis(), &options).unwrap().0;
    assert!(!store.get_directory().is_replaced());
    std::fs::rename(&path, &moved_path).unwrap();
    std::fs::create_dir(&path).unwrap();
    assert!(store.get_directory().is_replaced());
    store.poison(&std::io::ErrorKind::Other.into());
    store = store.reopen(&build_genesis(), &options).unwrap().0;
    chain.populate_store(&mut store);
    store.get_directory().replace_file("hold.json", b"[]").unwrap();
    drop(store);
    assert_eq!(path.read_dir().unwrap().count(), 0);
    let store = Store::open(&moved_path, &build_genesis(), &options).unwrap().0;
    assert!((1..=100).all(|height| chain.has_intact_body(&store, height)));
}

#[test]
fn reopen_frees_the_unused_space_of_the_failed_tail() {
    let (directory, chain) = (tempfile::tempdir().unwrap(), TestChain::generate(0, 8));
    let mut store = Store::open(directory.path(), &build_genesis(), &Options::default()).unwrap().0;
    chain.populate_store(&mut store);
    store.poison(&std::io::ErrorKind::Other.into());
    let store = store.reopen(&build_genesis(), &Options::default()).unwrap().0;
    assert!(directory.path().join("segments/0000000000").metadata().unwrap().len() < 65_536);
    assert!((1..=8).all(|height| chain.has_intact_body(&store, height)));
}

#[test]
fn truncation_of_an_unreadable_header_keeps_the_work_of_its_chain() {
    let (disk, chain) = (Disk::new(0), TestChain::generate(0, 100));
    let mut store = disk.open();
    store.append_headers(LogId::MAIN, &chain.get_records(1..101)).unwrap();
    store.commit(&chain.build_state(10, 1)).unwrap();
    disk.make_page_unreadable("headers", 8192);
    assert!(store.read_main_headers(100, 1).is_err());
    assert!(store.truncate_headers(LogId::MAIN, 20).is_err());
    assert!(store.commit(&chain.build_state(10, 1)).is_err(), "the caller lacks that work");
    drop(store);
    let (store, work) = (disk.open(), chain.get_records(100..101).get(0).total_work);
    assert_eq!(store.get_header_count(), 20);
    let recorded = store.list_disputing_chains().unwrap()[0];
    assert_eq!((recorded.tip, recorded.work), (Some(chain.get_block(100)), work));
}

#[test]
fn header_that_was_unreadable_is_corrupt_until_its_repair() {
    let (disk, chain) = (Disk::new(0), TestChain::generate(0, 100));
    let mut store = disk.open();
    store.append_headers(LogId::MAIN, &chain.get_records(1..101)).unwrap();
    store.commit(&chain.build_state(90, 1)).unwrap();
    disk.make_page_unreadable("headers", 8192);
    let is_corrupt = |store: &Store, height| {
        matches!(store.read_main_headers(height, 1), Err(StorageError::Corrupt { .. }))
    };
    assert!(is_corrupt(&store, 90) && is_corrupt(&store, 100));
    disk.file_system.make_pages_readable();
    // The coordinator relies on a corrupt record to stay so until its repair.
    assert!(is_corrupt(&store, 90) && is_corrupt(&store, 100));
    store.repair_headers(LogId::MAIN, 90, &chain.get_records(90..101)).unwrap();
    assert!(!is_corrupt(&store, 90));
    store.truncate_headers(LogId::MAIN, 95).unwrap();
}

#[test]
fn links_of_a_long_log_are_checked_in_steps_and_again_after_a_reorg() {
    let (disk, mut chain) = (Disk::new(0), TestChain::generate(0, 70_000));
    let mut store = disk.open();
    store.append_headers(LogId::MAIN, &chain.get_records(1..70_001)).unwrap();
    store.flush().unwrap();
    drop(store);
    // As in a store of an earlier release.
    disk.file_system.remove_file(&build_path("ancestors")).unwrap();
    let mut store = disk.open();
    let check_links = |store: &Store, tip| store.check_links(0..=1000, tip).unwrap();
    let results = [(); 4].map(|()| check_links(&store, chain.get_block(70_000)));
    assert_eq!(results, [false, false, true, true]);
    store.truncate_headers(LogId::MAIN, 500).unwrap();
    chain.hashes.splice(500.., TestChain::generate(1, 2000).hashes.drain(500..));
    store.append_headers(LogId::MAIN, &chain.get_records(500..2001)).unwrap();
    assert!(check_links(&store, chain.get_block(2000)));
}

#[test]
fn rewind_succeeds_although_the_new_last_page_of_keys_is_unreadable() {
    let (disk, chain) = Disk::with_chain(0, 100);
    disk.make_page_unreadable("hashes", 0);
    let mut store = disk.open();
    assert_eq!(store.rewind(50).unwrap().committed, chain.get_block(50));
    store.append_headers(LogId::MAIN, &chain.get_records(51..101)).unwrap();
    store.commit(&chain.build_state(100, 1)).unwrap();
    assert!(store.find_heights(&chain.hashes, None).unwrap().into_iter().eq((0..=100).map(Some)));
}

/// A repair trusts the record above the corrupt one, so that must not be stale too.
#[test]
fn stale_range_around_a_proven_hash_is_reported_at_its_end() {
    let [(disk, chain), (fork_disk, _)] = [0, 2].map(|seed| Disk::with_chain(seed, 600));
    let store = disk.open();
    store.check_ancestry(0).unwrap();
    let stale = std::cell::RefCell::new(Vec::new());
    let (path, offsets) = (build_path("headers"), 200 * RECORD_LENGTH..300 * RECORD_LENGTH);
    fork_disk
        .file_system
        .corrupt_file(&path, |bytes| stale.borrow_mut().clone_from(bytes))
        .unwrap();
    let stale = &stale.borrow()[offsets.clone()];
    disk.file_system.corrupt_file(&path, |it| it[offsets.clone()].copy_from_slice(stale)).unwrap();
    let result = store.check_links(250..=250, chain.get_block(600));
    assert!(matches!(result, Err(StorageError::Corrupt { index: 299, .. })), "{result:?}");
}
