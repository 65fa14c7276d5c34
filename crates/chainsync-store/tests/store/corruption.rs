//! Bit flips and missing data in every file.

use std::path::Path;

use chainsync_core::{LogId, Storage, StorageError};
use chainsync_store::OpenError;
use chainsync_store::fs::FileSystem;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};

use crate::fixtures::{Disk, RECORD_LENGTH, TestChain, build_path, derive_body};

#[test]
fn corruption_in_one_copy_of_the_commit_record_keeps_the_height() {
    for offset in
        (0..16_384).step_by(4096).flat_map(|copy| [0, 16, 52, 90, 4095].map(|at| copy + at))
    {
        let (disk, chain) = Disk::with_chain(0, 8);
        // Each open restores the redundancy, so a flip in the other copy is then harmless too.
        for offset in [offset, offset ^ 4096] {
            disk.flip_bit("commit", offset);
            assert_eq!(disk.open().get_commit_state(), chain.build_state(8, 1));
        }
    }
}

#[test]
fn corruption_in_every_copy_of_the_commit_record_is_refused() {
    let (disk, _) = Disk::with_chain(0, 8);
    (0..4).for_each(|copy| disk.flip_bit("commit", copy * 4096 + 60));
    assert!(matches!(disk.try_open(), Err(OpenError::CorruptCommitRecord { .. })));
}

#[test]
fn corrupt_header_is_reported_and_repairable() {
    let (disk, chain) = Disk::with_chain(0, 20);
    [0, 7, 20].into_iter().for_each(|height| disk.flip_bit("headers", height * RECORD_LENGTH + 70));
    let mut store = disk.open();
    for height in [7, 20] {
        let result = store.read_headers(LogId::MAIN, 0, 21);
        assert!(matches!(result, Err(StorageError::Corrupt { index, .. }) if index == height));
        store.repair_headers(LogId::MAIN, height, &chain.get_records(height..height + 1)).unwrap();
    }
    assert_eq!(store.read_headers(LogId::MAIN, 0, 21).unwrap(), chain.get_records(0..21));
}

#[test]
fn truncated_header_file_is_reported_and_repairable() {
    let (disk, chain) = Disk::with_chain(0, 20);
    let truncate = |bytes: &mut Vec<u8>| bytes.truncate(15 * RECORD_LENGTH + 9);
    disk.file_system.corrupt_file(&build_path("headers"), truncate).unwrap();
    let mut store = disk.open();
    let result = store.read_headers(LogId::MAIN, 10, 11);
    assert!(matches!(result, Err(StorageError::Corrupt { index: 15, .. })));
    store.repair_headers(LogId::MAIN, 15, &chain.get_records(15..21)).unwrap();
    assert_eq!(store.read_headers(LogId::MAIN, 0, 21).unwrap(), chain.get_records(0..21));
}

#[test]
fn lost_bodies_are_repaired_by_republishing() {
    let (disk, chain) = Disk::with_chain(0, 100);
    disk.flip_bit("index", 99 * 32 + 5);
    disk.flip_bit("segments/0000000000", 4096);
    disk.file_system.remove_file(&build_path("segments/0000000001")).unwrap();
    let store = disk.open();
    let lost: Vec<u64> =
        (1..=100).filter(|height| !chain.has_intact_body(&store, *height)).collect();
    assert!(lost.len() > 2 && lost.contains(&99), "{lost:?}");
    lost.into_iter().for_each(|height| chain.store_run(&store, height..=height));
    store.flush().unwrap();
    drop(store);
    let store = disk.open();
    assert!((1..=100).all(|height| chain.has_intact_body(&store, height)));
}

fn mutate_bytes(bytes: &mut Vec<u8>, rng: &mut StdRng) {
    let start = rng.random_range(0..=bytes.len());
    let end = bytes.len().min(start + (1 << rng.random_range(0..13)));
    match rng.random_range(0..5) {
        0 => bytes.truncate(start),
        1 => bytes[start..end].fill(0),
        2 => rng.fill(&mut bytes[start..end]),
        3 => bytes.copy_within(start..end, 0),
        _ => bytes.extend_from_within(start..end),
    }
}

pub(crate) fn mutate_file(disk: &Disk, path: &Path, seed: u64) {
    let mutate = |bytes: &mut Vec<u8>| mutate_bytes(bytes, &mut StdRng::seed_from_u64(seed));
    disk.file_system.corrupt_file(path, mutate).unwrap();
}

#[test]
fn fuzzed_files_never_panic_or_return_wrong_metadata() {
    for seed in 0..3000 {
        let (disk, chain) = Disk::with_chain(seed, 24);
        let names = ["commit", "headers", "hashes", "index", "segments/0000000000"];
        let name = names.choose(&mut StdRng::seed_from_u64(seed)).unwrap();
        mutate_file(&disk, &build_path(name), !seed);
        let Ok((store, recovered)) = disk.try_open() else {
            assert_eq!(*name, "commit", "seed {seed}");
            continue;
        };
        assert!(*name == "commit" || recovered.state == chain.build_state(24, 1), "seed {seed}");
        for height in 1..recovered.header_count {
            let (block, expected) =
                (chain.get_block(height), chain.get_records(height..height + 1));
            match store.read_main_headers(height, 1) {
                Err(StorageError::Corrupt { .. }) => assert_eq!(*name, "headers"),
                result => assert_eq!(result.unwrap(), Some(expected), "seed {seed}"),
            }
            let found = store.find_heights(&[block.hash], None).map_or(None, |heights| heights[0]);
            assert!(found.is_none_or(|found| found == height), "seed {seed}");
            let body = store.read_body(block).unwrap();
            let is_intact = body.is_none_or(|body| body == derive_body(&block.hash));
            assert!(is_intact || name.starts_with("segments"), "seed {seed}");
        }
        store.prune().unwrap();
    }
}

#[test]
fn segment_with_a_corrupt_seal_is_kept_exactly_while_it_holds_a_retained_body() {
    let (mut disk, chain) = (Disk::new(0), TestChain::generate(0, 5000));
    disk.options.max_spare_segments = 0;
    let mut store = disk.open();
    store.append_headers(LogId::MAIN, &chain.get_records(1..5001)).unwrap();
    // The heights are further apart than one read of the index.
    chain.store_run(&store, 1..=1);
    let written = chain.write_run(&store, 4000..=4000).unwrap();
    (2..=30).for_each(|height| chain.store_run(&store, height..=height));
    store.flush().unwrap();
    disk.flip_bit("segments/0000000000", 0);
    let is_kept = |first_body_height| {
        store.commit(&chain.build_state(5000, first_body_height)).unwrap();
        store.prune().unwrap();
        disk.list("segments")[0] == "0000000000"
    };
    assert!(is_kept(2), "an unpublished run refers to the segment");
    written.publish(&store).unwrap();
    chain.store_run(&store, 5000..=5000);
    assert!(is_kept(3) && is_kept(4000) && chain.has_intact_body(&store, 4000));
    assert!(!is_kept(4001));
}
