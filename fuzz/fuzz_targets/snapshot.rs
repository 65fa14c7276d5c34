//! A snapshot's file, with its manifest and table, and the headers in which peers send those.

#![no_main]
#![allow(dead_code)]

#[path = "../../crates/chainsync/src/snapshot/chain.rs"]
mod chain;
#[path = "../../crates/chainsync/src/snapshot/manifest.rs"]
mod manifest;
#[path = "../../crates/chainsync/src/snapshot/table.rs"]
mod table;

use std::io::Write;

use chain::{SnapshotChain, SnapshotHeader};
use chainsync_core::{BlockHash, BlockId, Chain};
use chainsync_fuzz::write_seeds;
use manifest::{ChunkEntry, SnapshotManifest};
use table::SnapshotTable;

const CHUNKS: [&[u8]; 2] = [b"first", b"second"];

fn build_table() -> SnapshotTable {
    SnapshotTable::from_chunks(BlockHash([1; 32]), BlockId::default(), "format", CHUNKS.into_iter())
}

fn generate_seeds() -> [Vec<u8>; 3] {
    let (table, mut file) = (build_table(), CHUNKS.concat());
    for chunk in CHUNKS {
        file.extend(
            ChunkEntry { length: chunk.len() as u32, hash: blake3::hash(chunk).into() }.encode(),
        );
    }
    file.extend(table.manifest().encode_trailer());
    [file, table.encode_header(1).into(), table.encode_header(3).into()]
}

libfuzzer_sys::fuzz_target!(
    init: write_seeds("snapshot", generate_seeds()),
    |input: &[u8]| check_input(input)
);

fn check_header(header: &SnapshotHeader, body: &[u8]) {
    let chain = build_table().manifest().create_chain();
    let hash = chain.hash_header(header);
    let length = chain.parse_header(header).body_length.unwrap() as usize;
    assert!(chain.check_header(header, &hash).is_err() || length <= chain.max_body_length());
    assert!(chain.verify_body(1, header, body).is_err() || length == body.len());
    if let Some(manifest) = chain.decode_manifest_header(header) {
        assert_eq!(manifest.compute_id(), hash.0);
        // The fuzzer cannot compute a manifest's id, so this is how a changed one gets into a file.
        check_file(&[body, &manifest.encode_trailer()].concat());
    }
}

fn check_file(bytes: &[u8]) {
    let mut file = tempfile::tempfile().unwrap();
    file.write_all(bytes).unwrap();
    let Ok(table) = SnapshotTable::read_file(&file) else { return };
    assert!(bytes.ends_with(&table.manifest().encode_trailer()));
    for height in 1..table.hashes().len() as u64 {
        let mut body = vec![0; table.get_body_length(height)];
        let verdict = table.read_body(&file, height, &mut body).is_ok();
        let chain = table.manifest().create_chain();
        assert_eq!(chain.verify_body(height, &table.encode_header(height), &body).is_ok(), verdict);
    }
}

fn check_input(input: &[u8]) {
    check_file(input);
    if let Some((header, body)) = input.split_first_chunk() {
        check_header(header, body);
    }
}
