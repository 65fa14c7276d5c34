//! The content of `xor.dat`, followed by that of `blk00000.dat`.

#![no_main]
#![allow(dead_code)]

#[path = "../../crates/chainsync/src/offline/block_files.rs"]
mod block_files;

use std::fs;
use std::sync::LazyLock;

use block_files::BlockFiles;
use chainsync::offline::OfflineError;
use chainsync_bitcoin::{BitcoinChain, Preset};
use chainsync_core::Chain;
use chainsync_fuzz::write_seeds;

const MAGIC: [u8; 4] = [0xfa, 0xbf, 0xb5, 0xda];
static CHAIN: LazyLock<BitcoinChain> =
    LazyLock::new(|| BitcoinChain::new(&Preset::BITCOIN_REGTEST));

fn generate_seed(key: [u8; 8]) -> Vec<u8> {
    let block = bitcoin::consensus::serialize(&bitcoin::constants::genesis_block(
        bitcoin::Network::Regtest,
    ));
    let records = [&MAGIC[..], &(block.len() as u32).to_le_bytes(), &block].concat().repeat(2);
    key.into_iter()
        .chain(records.iter().zip(key.iter().cycle()).map(|(byte, key)| byte ^ key))
        .collect()
}

libfuzzer_sys::fuzz_target!(
    init: write_seeds("block_files", [[0; 8], *b"12345678"].map(generate_seed)),
    |input: &[u8]| check_input(input)
);

fn check_input(input: &[u8]) {
    let Some((key, content)) = input.split_at_checked(8) else { return };
    let directory = tempfile::tempdir().unwrap();
    fs::write(directory.path().join("xor.dat"), key).unwrap();
    fs::write(directory.path().join("blk00000.dat"), content).unwrap();
    let files = BlockFiles::open(directory.path(), MAGIC).unwrap();
    for block in files.scan_file(&*CHAIN, 0).unwrap() {
        assert!(block.length as usize <= content.len());
        let mut body = vec![0; block.length as usize];
        files.read_body(&block, &mut body).unwrap();
        assert!(body.starts_with(&block.header));
        _ = CHAIN.verify_body(1, &block.header, &body);
    }
}
