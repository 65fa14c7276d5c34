//! An archive at 20,000, 200,000 and 2,000,000 blocks. Bodies and segments are scaled down
//! together, so that the segment count is that of 1 MB bodies in 64 MiB segments.

use std::path::Path;

use anyhow::ensure;
use chainsync_core::{BlockHash, LogId, Storage};
use chainsync_store::{AlignedBuffer, Options, Store};

use crate::chain::{
    Timings, build_genesis, commit_height, derive_block, derive_records, store_run,
};

const BLOCKS_PER_SEGMENT: u64 = 64;
const BODY_LENGTH: u32 = 64;

pub(crate) fn run_benchmark(directory: &Path) -> anyhow::Result<()> {
    let options = Options { segment_length: 8192, ..Options::default() };
    let open_store = || Store::open(directory, &build_genesis(), &options).map(|(store, _)| store);
    for tip_height in [20_000, 200_000, 2_000_000] {
        extend_chain(&mut open_store()?, tip_height)?;
        let segment_count = std::fs::read_dir(directory.join("segments"))?.count();
        println!("{tip_height} blocks, {segment_count} segments");
        let mut opens = Timings::default();
        for _ in 0..20 {
            opens.time_call(open_store)?;
        }
        println!("  open: {}", opens.format_summary());
        measure_lookups(&open_store()?, tip_height)?;
    }
    Ok(())
}

fn extend_chain(store: &mut Store, tip_height: u64) -> anyhow::Result<()> {
    let buffer = AlignedBuffer::new(4096);
    for height in (store.get_header_count()..=tip_height).step_by(BLOCKS_PER_SEGMENT as usize) {
        let heights = height..(height + BLOCKS_PER_SEGMENT).min(tip_height + 1);
        store.append_headers(LogId::MAIN, &derive_records(heights.clone()))?;
        store_run(store, heights, &buffer, BODY_LENGTH)?;
    }
    Ok(commit_height(store, tip_height, 1)?)
}

fn measure_lookups(store: &Store, tip_height: u64) -> anyhow::Result<()> {
    let [mut headers, mut bodies, mut hinted, mut scans] = <[Timings; 4]>::default();
    for _ in 0..5000 {
        let block = derive_block(rand::random_range(1..=tip_height));
        ensure!(headers.time_call(|| store.read_main_headers(block.height, 1))?.is_some());
        ensure!(bodies.time_call(|| store.read_body(block))?.is_some());
        let heights =
            hinted.time_call(|| store.find_heights(&[block.hash], Some(block.height - 1)))?;
        ensure!(heights == [Some(block.height)]);
    }
    let unknown_hashes = [(); 32].map(|()| BlockHash(rand::random()));
    for _ in 0..20 {
        ensure!(scans.time_call(|| store.find_heights(&unknown_hashes, None))? == [None; 32]);
    }
    let names = ["header", "body", "hash with hint", "32 unknown hashes"];
    for (name, timings) in names.into_iter().zip([headers, bodies, hinted, scans]) {
        println!("  {name}: {}", timings.format_summary());
    }
    println!("  open files: {}", std::fs::read_dir("/proc/self/fd")?.count());
    Ok(())
}
