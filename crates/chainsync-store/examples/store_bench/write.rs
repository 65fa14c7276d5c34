//! Body write rate.

use std::io;
use std::path::Path;
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};
use std::time::{Duration, Instant};

use chainsync_core::{LogId, Storage};
use chainsync_store::{AlignedBuffer, Options, Store};
use rustix::time::{ClockId, clock_gettime};

use crate::chain::{Timings, build_genesis, commit_height, derive_records, store_run};

#[derive(Debug, clap::Args)]
pub(crate) struct Arguments {
    #[arg(long, default_value_t = 4000)]
    run_count: u64,
    #[arg(long, default_value_t = 1)]
    blocks_per_run: u64,
    #[arg(long, default_value_t = 1_000_000)]
    body_length: u32,
    #[arg(long, default_value_t = 4)]
    thread_count: u64,
    #[arg(long, default_value_t = Options::default().segment_length >> 20)]
    segment_mebibytes: u32,
    /// Least time from the start of one commit to the start of the next.
    #[arg(long, default_value_t = 10)]
    commit_interval_ms: u64,
    /// Absent: an archive.
    #[arg(long)]
    retain_blocks: Option<u64>,
    /// Uses the fallback for filesystems without direct I/O.
    #[arg(long)]
    buffered: bool,
    #[arg(long, default_value_t = Options::default().max_spare_segments)]
    max_spare_segments: usize,
}

fn get_cpu_seconds() -> f64 {
    let time = clock_gettime(ClockId::ProcessCPUTime);
    time.tv_sec as f64 + time.tv_nsec as f64 / 1e9
}

pub(crate) fn run_benchmark(directory: &Path, arguments: &Arguments) -> anyhow::Result<()> {
    let options = Options {
        direct_io: !arguments.buffered,
        segment_length: arguments.segment_mebibytes << 20,
        max_spare_segments: arguments.max_spare_segments,
        ..Options::default()
    };
    let (mut store, _) = Store::open(directory, &build_genesis(), &options)?;
    let block_count = arguments.run_count * arguments.blocks_per_run;
    for height in (1..=block_count).step_by(1000) {
        store.append_headers(LogId::MAIN, &derive_records(height..height + 1000))?;
    }
    store.flush()?;
    let mut buffer =
        AlignedBuffer::new(arguments.blocks_per_run as usize * arguments.body_length as usize);
    rand::fill(&mut buffer[..]);

    let (start, start_cpu_seconds) = (Instant::now(), get_cpu_seconds());
    let commits = write_chain(&store, arguments, &buffer)?;
    let (seconds, cpu_seconds) =
        (start.elapsed().as_secs_f64(), get_cpu_seconds() - start_cpu_seconds);
    let gigabytes = block_count as f64 * f64::from(arguments.body_length) / 1e9;
    println!(
        "{:.0} MB/s, {:.0} blocks/s, {:.3} CPU s/GB; {} commits: {}",
        gigabytes * 1e3 / seconds,
        block_count as f64 / seconds,
        cpu_seconds / gigabytes,
        commits.0.len(),
        commits.format_summary()
    );
    Ok(())
}

/// Stores every run from the writer threads while this thread commits. Returns the commit times.
fn write_chain(store: &Store, arguments: &Arguments, buffer: &[u8]) -> io::Result<Timings> {
    let &Arguments { run_count, blocks_per_run, thread_count, .. } = arguments;
    let next_run = AtomicU64::new(0);
    // Per writer, the run in progress. Every run below the least of them is published.
    let current_runs: Vec<AtomicU64> = (0..thread_count).map(|_| 0.into()).collect();
    let write_runs = |current_run: &AtomicU64| loop {
        let run = next_run.fetch_add(1, SeqCst).min(run_count);
        current_run.store(run, SeqCst);
        if run == run_count {
            return;
        }
        let heights = run * blocks_per_run + 1..(run + 1) * blocks_per_run + 1;
        if let Err(error) = store_run(store, heights, buffer, arguments.body_length) {
            // The committer gets the same error from the poisoned store, and returns it.
            return eprintln!("{error}");
        }
    };
    std::thread::scope(|scope| {
        for current_run in &current_runs {
            scope.spawn(|| write_runs(current_run));
        }
        let mut commits = Timings::default();
        loop {
            let deadline = Instant::now() + Duration::from_millis(arguments.commit_interval_ms);
            let published_count =
                current_runs.iter().map(|run| run.load(SeqCst)).min().unwrap_or(0);
            let height = published_count * blocks_per_run;
            let first = arguments.retain_blocks.map_or(1, |count| height.saturating_sub(count));
            commits.time_call(|| commit_height(store, height, first))?;
            if published_count == run_count {
                return Ok(commits);
            }
            std::thread::sleep(deadline.saturating_duration_since(Instant::now()));
        }
    })
}
