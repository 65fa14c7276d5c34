//! Keeps the allocator's free memory small, and returns it to the operating system. Only glibc keeps
//! it. See `journal/allocator.md`.
#![allow(unsafe_code, reason = "malloc_trim and mallopt have no safe wrappers")]

/// Frees the unused pages of all heaps, except those at the top of a thread's heap.
pub(crate) fn trim_heap() {
    // SAFETY: the function is thread safe and has no preconditions.
    #[cfg(target_env = "gnu")]
    unsafe {
        libc::malloc_trim(0);
    }
}

/// Each further heap needs this much of the ledger's memory, whose slack covers what it keeps free.
const LEDGER_BYTES_PER_ARENA: usize = 125_000_000;
/// More heaps did not speed up 32 cores.
const MAX_ARENA_COUNT: usize = 8;
const CORES_PER_ARENA: usize = 4;

/// The ledger's signature checks allocate on every core, and would wait for the lock of a single heap.
#[cfg_attr(not(target_env = "gnu"), allow(dead_code, reason = "only glibc has arenas"))]
fn count_arenas(ledger_memory_bytes: usize, core_count: usize) -> usize {
    let count = (ledger_memory_bytes / LEDGER_BYTES_PER_ARENA).min(core_count / CORES_PER_ARENA);
    count.clamp(1, MAX_ARENA_COUNT)
}

/// Sets up glibc's allocator as the bound on RSS needs it: the threads share one heap, or a few with a
/// large ledger, and each keeps at most 8 MiB free at its top. By default each thread has a heap that
/// keeps its own peak. `ledger_memory_bytes` is 0 without the ledger.
///
/// Affects the whole process, and must precede its second thread. `chainsync run` calls it. Does
/// nothing with another C library.
#[cfg_attr(not(target_env = "gnu"), allow(unused_variables, reason = "only glibc has arenas"))]
pub fn configure_allocator(ledger_memory_bytes: usize) {
    // SAFETY: the function takes the allocator's lock, and all values are in range.
    #[cfg(target_env = "gnu")]
    unsafe {
        let arena_count = count_arenas(ledger_memory_bytes, crate::system::count_cores());
        libc::mallopt(libc::M_ARENA_MAX, arena_count as i32);
        // A lower limit would unmap and map again the buffers of each batch of headers or signatures.
        libc::mallopt(libc::M_TRIM_THRESHOLD, 8 << 20);
        // Setting one threshold freezes the other at 128 KiB, which would map each header reply.
        libc::mallopt(libc::M_MMAP_THRESHOLD, 32 << 20);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::buffer_pool::tests::measure_resident_bytes;

    #[test]
    fn only_a_large_ledger_on_many_cores_gets_further_arenas() {
        let cases = [
            (0, 32),
            (64 << 20, 32),
            (256 << 20, 32),
            (1_000_000_000, 4),
            (1_000_000_000, 32),
            (1 << 40, 128),
        ];
        assert_eq!(cases.map(|(bytes, cores)| count_arenas(bytes, cores)), [1, 1, 2, 1, 8, 8]);
    }

    #[test]
    fn memory_that_a_thread_has_freed_is_not_resident() {
        configure_allocator(0);
        let thread = std::thread::spawn(|| {
            let [_, address] = [16 << 20, 8 << 20].map(|length| {
                let bytes = std::hint::black_box(vec![1_u8; length]);
                bytes.as_ptr().addr()
            });
            trim_heap();
            measure_resident_bytes(address, 8 << 20)
        });
        let resident_bytes = thread.join().unwrap();
        assert!(resident_bytes < 4 << 20, "{resident_bytes}");
    }
}
