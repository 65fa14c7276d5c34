//! Measures the disk, as the bound that the store is compared with.

use std::io;
use std::path::Path;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Instant;

use memmap2::{Advice, MmapMut};

use crate::directory::run_operation;
use crate::fs::{File, FileSystem, OpenMode, OsFileSystem};

/// Below the segment limit of one block request, so the kernel does not split a write.
const SHORT_LENGTH: usize = 960 << 10;
/// As long as a node's batch of runs.
const LONG_LENGTH: usize = 8 * SHORT_LENGTH;
/// Long writes cycle through this much memory, more than a CPU cache holds, as a node's do. A
/// virtual disk copies from a cached buffer faster than any stream of distinct data can be written.
const MAX_SOURCE_LENGTH: u64 = 32 * LONG_LENGTH as u64;
/// Writer threads and write length of each pass. The best pair depends on the disk, and a virtual
/// disk's rate varies by 30% from one pass to the next.
const PASSES: [(usize, usize); 9] = [
    (4, SHORT_LENGTH),
    (2, SHORT_LENGTH),
    (4, SHORT_LENGTH),
    (8, SHORT_LENGTH),
    (2, LONG_LENGTH),
    (4, LONG_LENGTH),
    (8, LONG_LENGTH),
    (2, LONG_LENGTH),
    (4, LONG_LENGTH),
];

/// Returns the rate in bytes per second of concurrent direct writes to one preallocated file in
/// `directory`, the final sync included. Writes `file_length` bytes, overwrites them several times
/// as a pruned store does, and returns the fastest pass, because the result is a bound. Leaves no
/// file behind.
pub fn measure_direct_write_rate(directory: &Path, file_length: u64) -> io::Result<f64> {
    let path = directory.join(format!("write-rate-{}", std::process::id()));
    let length = file_length.max(1).next_multiple_of(LONG_LENGTH as u64);
    run_operation("measure the write rate of", directory, || {
        let file = OsFileSystem::default().open_file(&path, OpenMode::Create, true)?;
        OsFileSystem::default().remove_file(&path)?;
        file.preallocate(length)?;
        // A node's buffers are huge pages too, which allow longer block requests.
        let mut buffer = MmapMut::map_anon(length.min(MAX_SOURCE_LENGTH) as usize)?;
        buffer.advise(Advice::HugePage).ok();
        // Zero pages would let a compressing or sparse backend skip the write.
        rand::fill(&mut buffer[..]);
        let measure_pass = |best_rate: f64, (thread_count, write_length)| -> io::Result<f64> {
            let source =
                if write_length == SHORT_LENGTH { &buffer[..SHORT_LENGTH] } else { &buffer };
            let buffers: Vec<_> = source.chunks(write_length).collect();
            let start = Instant::now();
            write_concurrently(&*file, &buffers, length, thread_count)?;
            file.sync_data()?;
            Ok(best_rate.max(length as f64 / start.elapsed().as_secs_f64()))
        };
        PASSES.into_iter().try_fold(0.0, measure_pass)
    })
}

fn write_concurrently(
    file: &dyn File,
    buffers: &[&[u8]],
    length: u64,
    thread_count: usize,
) -> io::Result<()> {
    let (next_index, write_length) = (AtomicU64::new(0), buffers[0].len() as u64);
    let write_remaining = || {
        std::iter::repeat_with(|| next_index.fetch_add(1, Relaxed))
            .take_while(|index| index * write_length < length)
            .try_for_each(|index| {
                file.write_at(index * write_length, buffers[index as usize % buffers.len()])
            })
    };
    std::thread::scope(|scope| {
        let spawn_writer = |_| std::thread::Builder::new().spawn_scoped(scope, write_remaining);
        let threads: Vec<_> = (0..thread_count).map(spawn_writer).collect::<io::Result<_>>()?;
        threads.into_iter().try_for_each(|thread| thread.join().expect("a writer does not panic"))
    })
}
