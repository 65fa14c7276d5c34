//! Single-thread cost of each per-header and per-byte step: `cargo bench -p chainsync-native`.

use chainsync_core::{Ancestor, Chain};
use chainsync_native::{
    ChainSpec, Miner, NativeChain, compute_body_root, digest_body, make_body_valid,
};
use divan::counter::{BytesCount, ItemsCount};
use divan::{Bencher, black_box};

const HEADER_COUNT: usize = 10_000;

fn main() {
    divan::main();
}

fn mine_chain() -> (NativeChain, Vec<[u8; 250]>) {
    let chain = NativeChain::new(ChainSpec::default()).unwrap();
    let mut miner = Miner::new(&chain);
    let timestamps = (1_700_000_000..).take(HEADER_COUNT);
    (chain, timestamps.map(|timestamp| miner.mine_header(timestamp, 0, [0; 32])).collect())
}

#[divan::bench(counter = ItemsCount::new(HEADER_COUNT))]
fn mine_headers() -> usize {
    mine_chain().1.len()
}

#[divan::bench(counter = ItemsCount::new(HEADER_COUNT))]
fn hash_and_check_headers(bencher: Bencher<'_, '_>) {
    let (chain, headers) = mine_chain();
    bencher.bench(|| {
        for header in &headers {
            chain.check_header(header, &chain.hash_header(header)).unwrap();
        }
    });
}

#[divan::bench(counter = ItemsCount::new(HEADER_COUNT))]
fn check_contexts(bencher: Bencher<'_, '_>) {
    let (chain, headers) = mine_chain();
    let all_headers =
        [chain.genesis_header()].into_iter().chain(headers.iter().map(|header| &header[..]));
    let ancestors: Vec<Ancestor> =
        all_headers.map(|header| chain.parse_header(header).into()).collect();
    let (chain, depth): (&dyn Chain, _) = (black_box(&chain), chain.context_depth());
    bencher.bench(|| {
        for (height, header) in (1usize..).zip(&headers) {
            let context = &ancestors[height.saturating_sub(depth)..height];
            chain.check_context(height as u64, header, context).unwrap();
        }
    });
}

fn generate_body(length: usize) -> Vec<u8> {
    let mut body = vec![0; length];
    rand::fill(&mut body[..]);
    make_body_valid(&mut body);
    body
}

#[divan::bench]
fn verify_body(bencher: Bencher<'_, '_>) {
    let body = generate_body(1_000_000);
    bencher.counter(BytesCount::of_slice(&body)).bench(|| compute_body_root(black_box(&body)));
}

/// The larger body does not fit in the CPU's caches.
#[divan::bench(args = [1_000_000, 500_000_000], sample_count = 20)]
fn execute_body(bencher: Bencher<'_, '_>, length: usize) {
    let body = generate_body(length);
    bencher.counter(BytesCount::new(length)).bench(|| digest_body(black_box(&body)).unwrap());
}
