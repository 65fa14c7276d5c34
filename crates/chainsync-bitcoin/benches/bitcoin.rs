//! Single-thread cost of each step: `cargo bench -p chainsync-bitcoin`. The mainnet cases need
//! `CHAINSYNC_BITCOIN_DATA` and `-- --include-ignored`.

use chainsync_bitcoin::{
    BitcoinChain, HEADER_LENGTH, Preset, build_regtest_header, compute_merkle_root,
    make_block_valid,
};
use chainsync_core::{BlockHash, Chain};
use divan::counter::BytesCount;
use divan::{Bencher, black_box};

const MAINNET_HEIGHTS: [u64; 2] = [481_815, 481_829];

fn main() {
    divan::main();
}

fn read_mainnet_block(height: u64) -> Vec<u8> {
    let directory =
        std::env::var("CHAINSYNC_BITCOIN_DATA").expect("CHAINSYNC_BITCOIN_DATA must be set");
    std::fs::read(format!("{directory}/mainnet_block_{height}.bin")).unwrap()
}

fn measure_verification(bencher: Bencher<'_, '_>, height: u64, block: &[u8]) {
    let chain = BitcoinChain::new(&Preset::BITCOIN);
    let verify_block =
        || chain.verify_body(height, &block[..HEADER_LENGTH], black_box(block)).unwrap();
    bencher.counter(BytesCount::of_slice(block)).bench(verify_block);
}

#[divan::bench]
fn verify_generated_block(bencher: Bencher<'_, '_>) {
    let mut block = vec![0; 1_000_000];
    make_block_valid(&mut block, 1);
    let header =
        build_regtest_header(&BlockHash::default(), &compute_merkle_root(&block).unwrap(), 0);
    block[..HEADER_LENGTH].copy_from_slice(&header);
    measure_verification(bencher, 1, &block);
}

#[divan::bench(args = MAINNET_HEIGHTS, ignore)]
fn verify_mainnet_block(bencher: Bencher<'_, '_>, height: u64) {
    measure_verification(bencher, height, &read_mainnet_block(height));
}

/// Real blocks of many years, whose file names start with their height.
#[divan::bench(ignore)]
fn verify_stale_blocks(bencher: Bencher<'_, '_>) {
    let directory =
        std::env::var("CHAINSYNC_BITCOIN_DATA").expect("CHAINSYNC_BITCOIN_DATA must be set");
    let read_block = |entry: std::io::Result<std::fs::DirEntry>| {
        let entry = entry.unwrap();
        let height = entry.file_name().to_str().unwrap().split('-').next().unwrap().parse();
        (height.unwrap(), std::fs::read(entry.path()).unwrap())
    };
    let entries = std::fs::read_dir(format!("{directory}/stale_blocks")).unwrap();
    let blocks: Vec<(u64, _)> = entries.map(read_block).collect();
    let chain = BitcoinChain::new(&Preset::BITCOIN);
    let length: usize = blocks.iter().map(|(_, block)| block.len()).sum();
    bencher.counter(BytesCount::new(length)).bench(|| {
        for (height, block) in &blocks {
            chain.verify_body(*height, &block[..HEADER_LENGTH], black_box(block)).unwrap();
        }
    });
}

/// The alternative to hashing in place.
#[divan::bench(args = MAINNET_HEIGHTS, ignore)]
fn decode_and_verify_mainnet_block(bencher: Bencher<'_, '_>, height: u64) {
    let bytes = read_mainnet_block(height);
    bencher.counter(BytesCount::of_slice(&bytes)).bench(|| {
        let block: bitcoin::Block = bitcoin::consensus::deserialize(&bytes).unwrap();
        assert!(
            block.check_merkle_root() && (height < 481_824 || block.check_witness_commitment())
        );
    });
}

#[divan::bench(args = MAINNET_HEIGHTS, ignore)]
fn execute_mainnet_block(bencher: Bencher<'_, '_>, height: u64) {
    let (chain, block) = (BitcoinChain::new(&Preset::BITCOIN), read_mainnet_block(height));
    bencher
        .counter(BytesCount::of_slice(&block))
        .bench(|| chain.digest_body(black_box(&block)).unwrap());
}

/// Each header is new, so the scrypt cache never hits.
#[divan::bench(args = ["bitcoin-regtest", "litecoin-regtest"])]
fn hash_and_check_header(bencher: Bencher<'_, '_>, name: &str) {
    let chain = BitcoinChain::new(Preset::find_by_name(name).unwrap());
    bencher
        .with_inputs(|| build_regtest_header(&BlockHash(rand::random()), &[0; 32], 0))
        .bench_refs(|header| chain.check_header(header, &chain.hash_header(header)));
}

/// Every thread checks the same 2,000 new headers, as with equal replies from many peers.
#[divan::bench(args = [1, 50], sample_count = 5)]
fn check_scrypt_batch(bencher: Bencher<'_, '_>, thread_count: usize) {
    let miner = BitcoinChain::new(&Preset::LITECOIN_REGTEST);
    let build_header = |timestamp| build_regtest_header(&BlockHash::default(), &[0; 32], timestamp);
    let mut headers: Vec<_> = (0..2000).map(build_header).collect();
    let hashes: Vec<_> = headers.iter_mut().map(|header| miner.mine_header(header)).collect();
    bencher.with_inputs(|| BitcoinChain::new(&Preset::LITECOIN_REGTEST)).bench_refs(|chain| {
        let check_batch = || chain.check_headers(headers.as_flattened(), HEADER_LENGTH, &hashes);
        std::thread::scope(|scope| {
            for _ in 0..thread_count {
                scope.spawn(|| check_batch().unwrap());
            }
        });
    });
}
