//! Synthetic blocks, and the statistics that the benchmarks share.

use std::io;
use std::ops::Range;
use std::time::{Duration, Instant};

use chainsync_core::{BlockHash, BlockId, CommitState, HeaderRecord, HeaderRecords, Run, Work};
use chainsync_store::{Genesis, Store};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

const HEADER: [u8; 250] = [0xa5; 250];

pub(crate) fn derive_block(height: u64) -> BlockId {
    BlockId { height, hash: BlockHash(SmallRng::seed_from_u64(height).random()) }
}

pub(crate) fn build_genesis() -> Genesis {
    Genesis {
        hash: derive_block(0).hash,
        work: Work::ZERO,
        header: HEADER.to_vec(),
        parent_offset: None,
    }
}

pub(crate) fn derive_records(heights: Range<u64>) -> HeaderRecords {
    let mut records = HeaderRecords::with_capacity(HEADER.len(), heights.clone().count());
    for block in heights.map(derive_block) {
        records.push(HeaderRecord { hash: block.hash, total_work: Work::ZERO, header: &HEADER });
    }
    records
}

pub(crate) fn commit_height(store: &Store, height: u64, first_body_height: u64) -> io::Result<()> {
    store
        .commit(&CommitState { first_body_height, ..CommitState::at_genesis(derive_block(height)) })
}

/// Writes and publishes bodies of `body_length` bytes each from the start of `buffer`.
pub(crate) fn store_run(
    store: &Store,
    heights: Range<u64>,
    buffer: &[u8],
    body_length: u32,
) -> io::Result<()> {
    let run = Run { first_height: heights.start, last: derive_block(heights.end - 1) };
    let extent = store.write_run(run, buffer, run.block_count() * body_length as usize)?;
    store.publish_run(extent, &derive_records(heights), &vec![body_length; run.block_count()])
}

/// The durations of repeated calls.
#[derive(Debug, Default)]
pub(crate) struct Timings(pub(crate) Vec<Duration>);

impl Timings {
    pub(crate) fn time_call<T>(&mut self, call: impl FnOnce() -> T) -> T {
        let start = Instant::now();
        let result = call();
        self.0.push(start.elapsed());
        result
    }

    pub(crate) fn format_summary(mut self) -> String {
        self.0.sort_unstable();
        let [median, p99, max] =
            [50, 99, 100].map(|percent| self.0[(self.0.len() - 1) * percent / 100]);
        format!("median {median:.1?}, p99 {p99:.1?}, max {max:.1?}")
    }
}
