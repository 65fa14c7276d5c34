//! Measures the disk, as the bound that the store is compared with.

use std::io;
use std::path::Path;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Instant;

use crate::AlignedBuffer;
use crate::directory::run_operation;
use crate::fs::{File, FileSystem, OpenMode, OsFileSystem};

/// Below the segment limit of one block request, so the kernel does not split a write.
const WRITE_LENGTH: u64 = 960 << 10;
/// Writer threads of each pass. The best count depends on the disk, and a virtual disk's rate varies
/// by 30% from one pass to the next.
const THREAD_COUNTS: [usize; 7] = [4, 2, 4, 8, 2, 4, 8];

/// Returns the rate in bytes per second of concurrent direct writes to one preallocated file in
/// `directory`, the final sync included. Writes `file_length` bytes, overwrites them several times
/// as a pruned store does, and returns the fastest pass, because the result is a bound. Leaves no
/// file behind.
pub fn measure_direct_write_rate(directory: &Path, file_length: u64) -> io::Result<f64> {
    let path = directory.join(format!("write-rate-{}", std::process::id()));
    let length = file_length.max(1).next_multiple_of(WRITE_LENGTH);
    run_operation("measure the write rate of", directory, || {
        let file = OsFileSystem.open_file(&path, OpenMode::Create, true)?;
        OsFileSystem.remove_file(&path)?;
        file.preallocate(length)?;
        // Zero pages would let a compressing or sparse backend skip the write.
        let mut buffer = AlignedBuffer::new(WRITE_LENGTH as usize);
        rand::fill(&mut buffer[..]);
        let measure_pass = |best_rate: f64, thread_count| -> io::Result<f64> {
            let start = Instant::now();
            write_concurrently(&*file, &buffer, length, thread_count)?;
            file.sync_data()?;
            Ok(best_rate.max(length as f64 / start.elapsed().as_secs_f64()))
        };
        THREAD_COUNTS.into_iter().try_fold(0.0, measure_pass)
    })
}

fn write_concurrently(
    file: &dyn File,
    buffer: &[u8],
    length: u64,
    thread_count: usize,
) -> io::Result<()> {
    let next_offset = AtomicU64::new(0);
    let write_remaining = || {
        std::iter::repeat_with(|| next_offset.fetch_add(WRITE_LENGTH, Relaxed))
            .take_while(|offset| *offset < length)
            .try_for_each(|offset| file.write_at(offset, buffer))
    };
    std::thread::scope(|scope| {
        let threads: Vec<_> = (0..thread_count).map(|_| scope.spawn(write_remaining)).collect();
        threads.into_iter().try_for_each(|thread| thread.join().expect("a writer does not panic"))
    })
}
