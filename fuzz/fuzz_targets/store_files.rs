//! Edits of one of the store's files. The first byte selects it, and the second has the flags. Each edit is
//! an offset of 2 bytes and a byte to combine with XOR.

#![no_main]
#![allow(dead_code)]

#[path = "../../crates/chainsync-store/tests/store/fixtures.rs"]
mod fixtures;

use std::sync::LazyLock;

use chainsync_core::{ChainRecord, CommitState, LogId, SavedSpool, Storage, StorageError, Work};
use chainsync_fuzz::write_seeds;
use chainsync_store::{HashIndex, HashLookup, Store};
use fixtures::{Disk, TestChain, build_path};

const PATHS: [&str; 9] = [
    "hash_index/0-4095",
    "commit",
    "overflow.0",
    "spool_list",
    "segment_directories",
    "/disk/bodies/owner",
    "headers",
    "hashes",
    "index",
];
/// Repeats the edits in the second half of the file, which is a copy of the first in most.
const BOTH_HALVES: u8 = 1;
/// Also corrects the checksum at the end of each half, so that the edits reach the decoders.
const VALID_CHECKSUMS: u8 = 2;
/// Ends the file at the offset of the first edit.
const TRUNCATED: u8 = 4;
const BODY_COUNT: u64 = 8;
const SPOOL: LogId = LogId(7);
static CHAIN: LazyLock<TestChain> = LazyLock::new(|| TestChain::generate(1, 4096));

libfuzzer_sys::fuzz_target!(
    init: write_seeds("store_files", (0..PATHS.len() as u8).flat_map(|index| {
        [0, BOTH_HALVES, VALID_CHECKSUMS].map(|flags| [&[index, flags, 9, 0, 1][..], &[0; 30]].concat())
    })),
    |input: &[u8]| check_input(input)
);

fn build_index(store: &Store) -> Result<HashIndex, StorageError> {
    let index = HashIndex::default();
    while index.advance(store)? {}
    Ok(index)
}

fn create_disk(tip_height: u64) -> Disk {
    let mut disk = Disk::new(1);
    disk.file_system.set_mount_points(&["/disk"]);
    disk.options.segment_directories = Some(vec!["/disk/bodies".into()]);
    let (mut store, first_height) = (disk.open(), tip_height + 1 - BODY_COUNT);
    store.append_headers(LogId::MAIN, &CHAIN.get_records(1..tip_height + 1)).unwrap();
    CHAIN.store_run(&store, first_height..=tip_height);
    let chain_records = [50, 90, 70].map(|height| {
        let samples = (0..height).map(|it| CHAIN.get_block(it));
        ChainRecord::new(Work::from(height), Some(CHAIN.get_block(height)), samples)
    });
    let state = CHAIN.build_state(tip_height, first_height);
    store.commit(&CommitState { chain_records: chain_records.into(), ..state }).unwrap();
    store.append_headers(SPOOL, &CHAIN.get_records(1..11)).unwrap();
    let tip = CHAIN.get_block(10);
    let spool = SavedSpool { log: SPOOL, first_height: 1, tip, max_timestamp: 0, records_epoch: 0 };
    store.save_spools(vec![spool]);
    store.flush().unwrap();
    build_index(&store).unwrap();
    disk
}

fn edit_bytes(bytes: &mut Vec<u8>, flags: u8, edits: &[[u8; 3]]) {
    let get_offset = |edit: &[u8; 3]| usize::from(u16::from_le_bytes([edit[0], edit[1]]));
    let has_copies = flags & (BOTH_HALVES | VALID_CHECKSUMS) != 0;
    let length = if has_copies { bytes.len() / 2 } else { bytes.len() };
    for copy in bytes.chunks_exact_mut(length.max(4)) {
        edits.iter().for_each(|edit| copy[get_offset(edit) % copy.len()] ^= edit[2]);
        if flags & VALID_CHECKSUMS != 0 {
            let (payload, checksum) = copy.split_last_chunk_mut().unwrap();
            *checksum = crc32fast::hash(payload).to_le_bytes();
        }
    }
    if flags & TRUNCATED != 0 {
        bytes.truncate(edits.first().map_or(0, get_offset));
    }
}

fn check_input(input: &[u8]) {
    let &[path_index, flags, ref edits @ ..] = input else { return };
    let Some(&path) = PATHS.get(usize::from(path_index)) else { return };
    let tip_height = if path_index == 0 { 4096 } else { 20 };
    let disk = create_disk(tip_height);
    let edit_file = |bytes: &mut Vec<u8>| edit_bytes(bytes, flags, edits.as_chunks().0);
    disk.file_system.corrupt_file(&build_path(path), edit_file).unwrap();
    let Ok((store, recovered)) = disk.try_open() else { return };
    // Content with a valid checksum is trusted, so it must only cause no panic.
    let is_detectable = flags & VALID_CHECKSUMS == 0;
    let index = build_index(&store);
    for height in tip_height + 1 - BODY_COUNT..recovered.header_count.min(tip_height + 1) {
        let block = CHAIN.get_block(height);
        let (body, headers) = (store.read_body(block), store.read_main_headers(height, 1));
        let lookup = index.as_ref().map(|it| it.find_height(&store, &block.hash, u64::MAX));
        if is_detectable {
            let expected = CHAIN.get_records(height..height + 1);
            assert!(headers.map_or(path == "headers", |actual| actual == Some(expected)));
            let expected = fixtures::derive_body(&block.hash);
            assert!(body.unwrap().map_or(path == "index", |actual| actual == expected));
            if let Ok(Ok(lookup)) = lookup {
                assert_eq!(lookup, HashLookup::Found(height));
            }
        }
    }
    let spools = store.list_saved_spools();
    assert!(!is_detectable || spools.iter().all(|it| it.tip == CHAIN.get_block(10)));
    assert!(!is_detectable || path == "commit" || recovered.state.committed.height == tip_height);
}
