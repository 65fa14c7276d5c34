//! Returns the allocator's free memory to the operating system. Only glibc keeps it. See
//! `journal/memory-and-disk-bounds.md`.
#![allow(unsafe_code, reason = "malloc_trim and mallopt have no safe wrappers")]

/// Frees the unused pages of all heaps, except those at the top of a thread's heap.
pub(crate) fn trim_heap() {
    // SAFETY: the function is thread safe and has no preconditions.
    #[cfg(target_env = "gnu")]
    unsafe {
        libc::malloc_trim(0);
    }
}

/// Limits the free memory at the top of each thread's heap to 2 MiB. By default that limit rises
/// to twice the largest allocation; a lower one would unmap and map again the buffer of each batch
/// of headers. Affects the whole process, so only the command calls it.
///
/// The limit rises with `ledger_memory_bytes` to 8 MiB, for the same reason: the buffers of a batch
/// of signatures take up to 4 MB of that memory for each core.
#[cfg(any(feature = "cli", test))]
pub(crate) fn limit_heap_retention(ledger_memory_bytes: usize) {
    #[cfg_attr(
        not(target_env = "gnu"),
        expect(unused_variables, reason = "only glibc has the limit")
    )]
    let retained_bytes = (2 << 20) + (ledger_memory_bytes / 128).min(6 << 20);
    // SAFETY: the function takes the allocator's lock, and both values are in range.
    #[cfg(target_env = "gnu")]
    unsafe {
        libc::mallopt(libc::M_TRIM_THRESHOLD, retained_bytes as libc::c_int);
        // Setting one threshold freezes the other at 128 KiB, which would map each header reply.
        libc::mallopt(libc::M_MMAP_THRESHOLD, 32 << 20);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::buffer_pool::tests::measure_resident_bytes;

    #[test]
    fn memory_that_a_thread_has_freed_is_not_resident() {
        limit_heap_retention(0);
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
