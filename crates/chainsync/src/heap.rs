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

/// Sets up glibc's allocator as the bound on RSS needs it: all threads share one heap, which keeps at
/// most 8 MiB free at its top. By default each thread has a heap that keeps its own peak.
///
/// Affects the whole process, and must precede its second thread. `chainsync run` calls it. Does
/// nothing with another C library.
pub fn configure_allocator() {
    // SAFETY: the function takes the allocator's lock, and all values are in range.
    #[cfg(target_env = "gnu")]
    unsafe {
        libc::mallopt(libc::M_ARENA_MAX, 1);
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
    fn memory_that_a_thread_has_freed_is_not_resident() {
        configure_allocator();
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
