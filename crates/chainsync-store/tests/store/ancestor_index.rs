//! The index that links a header to the commit record.

use chainsync_core::{LogId, Storage, StorageError};
use chainsync_store::Store;
use chainsync_store::fs::memory::{Operation, Tail};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use crate::fixtures::{Disk, RECORD_LENGTH, TestChain, build_path};

/// Appends the headers of `chain` from `first_height` in several calls.
fn append_headers(store: &mut Store, chain: &TestChain, first_height: u64) {
    for height in (first_height..chain.get_count()).step_by(1000) {
        let records = chain.get_records(height..chain.get_count().min(height + 1000));
        store.append_headers(LogId::MAIN, &records).unwrap();
    }
}

fn read_file(disk: &Disk, name: &str) -> Vec<u8> {
    let content = std::cell::RefCell::default();
    disk.file_system.corrupt_file(&build_path(name), |it| _ = content.replace(it.clone())).unwrap();
    content.into_inner()
}

#[test]
fn any_header_is_proven_with_a_few_reads_after_a_power_cut() {
    let (disk, chain) = (Disk::new(0), TestChain::generate(0, 1_200_000));
    let mut store = disk.open();
    append_headers(&mut store, &chain, 1);
    store.commit(&chain.build_state(1_200_000, 1)).unwrap();
    assert!(store.check_committed_links(0..=0).unwrap());
    store.flush().unwrap();
    drop(store);
    disk.file_system.cut_power(Tail::Lost);
    for height in [0, 1, 70_000, 1_048_575, 1_199_000] {
        let store = disk.open();
        let read_count = disk.file_system.get_operation_count(Operation::Read);
        store.check_ancestry(height).unwrap();
        let read_count = disk.file_system.get_operation_count(Operation::Read) - read_count;
        assert!(read_count <= 10, "{read_count} reads for height {height}");
    }
}

#[test]
fn corrupt_header_fails_no_proof_outside_its_range_of_256() {
    let (disk, chain) = (Disk::new(0), TestChain::generate(0, 5000));
    let mut store = disk.open();
    append_headers(&mut store, &chain, 1);
    store.commit(&chain.build_state(5000, 1)).unwrap();
    disk.flip_bit("headers", 3000 * RECORD_LENGTH);
    store.check_ancestry(2816).unwrap();
    assert!(matches!(store.check_ancestry(2817), Err(StorageError::Corrupt { index: 3000, .. })));
}

/// Each page of the index is current, of a replaced branch, corrupt or lost, and so are some headers.
#[test]
fn no_damage_to_the_index_proves_a_replaced_header_or_refuses_an_intact_log() {
    for seed in 0..24 {
        let (disk, mut rng) = (Disk::new(seed), StdRng::seed_from_u64(!seed));
        let (mut chain, mut store) = (TestChain::generate(seed, 40_000), disk.open());
        append_headers(&mut store, &chain, 1);
        assert!(store.check_links(0..=0, chain.get_block(40_000)).unwrap());
        store.flush().unwrap();
        let [old_index, old_headers] = ["ancestors", "headers"].map(|name| read_file(&disk, name));
        let first_height = rng.random_range(1..39_000);
        store.truncate_headers(LogId::MAIN, first_height).unwrap();
        chain.hashes.truncate(first_height as usize);
        chain.extend(40_001 - first_height, &mut rng);
        append_headers(&mut store, &chain, first_height);
        store.commit(&chain.build_state(40_000, 1)).unwrap();
        store.check_ancestry(0).unwrap();
        store.flush().unwrap();
        drop(store);
        let mut index = read_file(&disk, "ancestors");
        for (page, old_page) in index.chunks_mut(4096).zip(old_index.chunks(4096)) {
            match rng.random_range(0..5) {
                0 | 1 => page.copy_from_slice(old_page),
                2 => page[rng.random_range(0..2080)] ^= 1,
                3 => page.fill(0),
                _ => {}
            }
        }
        let stale_height = rng.random_range(first_height..39_000);
        for is_stale in [true, false] {
            disk.file_system
                .corrupt_file(&build_path("ancestors"), |it| it.clone_from(&index))
                .unwrap();
            let headers = read_file(&disk, "headers");
            let offsets = stale_height as usize * RECORD_LENGTH..39_500 * RECORD_LENGTH;
            let copy_range = |source: &[u8]| {
                let copy = |it: &mut Vec<u8>| {
                    it[offsets.clone()].copy_from_slice(&source[offsets.clone()])
                };
                disk.file_system.corrupt_file(&build_path("headers"), copy).unwrap();
            };
            copy_range(if is_stale { &old_headers } else { &headers });
            let result = disk.open().check_ancestry(rng.random_range(stale_height..39_500));
            match is_stale {
                true => assert!(
                    matches!(result, Err(StorageError::Corrupt { index: 39_499, .. })),
                    "{seed}: {result:?}"
                ),
                false => result.unwrap(),
            }
            copy_range(&headers);
        }
    }
}

/// Gives each page of the index the content that release 0.5.0 writes.
fn remove_key_checksums(index: &mut [u8]) {
    for (number, page) in (0..).zip(index.chunks_mut(4096)) {
        page[65 * 32..].fill(0);
        let mut hasher = crc32fast::Hasher::new_with_initial(number);
        hasher.update(&page[..4092]);
        page[4092..].copy_from_slice(&hasher.finalize().to_le_bytes());
    }
}

#[test]
fn keys_are_proven_without_their_headers_once_the_index_has_their_checksums() {
    let edits: [fn(&mut Vec<u8>); 3] = [|_| (), |it| remove_key_checksums(it), Vec::clear];
    for (index, edit) in edits.into_iter().enumerate() {
        let (disk, chain) = (Disk::new(0), TestChain::generate(0, 40_000));
        let mut store = disk.open();
        append_headers(&mut store, &chain, 1);
        store.commit(&chain.build_state(40_000, 1)).unwrap();
        store.flush().unwrap();
        drop(store);
        disk.file_system.corrupt_file(&build_path("ancestors"), edit).unwrap();
        let check_keys = || {
            let store = disk.open();
            while !store.check_committed_keys(0..=50_000)? {}
            Ok(store.flush()?)
        };
        let flip_header = || disk.flip_bit("headers", 3000 * RECORD_LENGTH);
        if index > 0 {
            flip_header();
            assert!(matches!(check_keys(), Err(StorageError::Corrupt { index: 3000, .. })));
            flip_header();
            check_keys().unwrap();
        }
        flip_header();
        let keys = read_file(&disk, "hashes");
        for height in [1, 256, 257, 16_384, 39_936, 39_937, 40_000] {
            disk.flip_bit("hashes", height * 4);
            check_keys().unwrap();
            assert!(read_file(&disk, "hashes") == keys, "edit {index}, height {height}");
        }
        disk.flip_bit("hashes", 3001 * 4);
        assert!(matches!(check_keys(), Err(StorageError::Corrupt { index: 3000, .. })));
    }
}
