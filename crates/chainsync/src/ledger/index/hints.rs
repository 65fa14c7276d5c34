//! Hints to the CPU and the kernel that hide the latency of random accesses. None changes any value.
#![allow(unsafe_code, reason = "prefetch instructions and madvise have no safe wrappers")]

/// Starts to load the first byte of `value` into the CPU cache. Unlike a read, it delays no later
/// instruction.
#[inline(always)]
pub(in crate::ledger) fn prefetch_line<T>(value: &T) {
    let _address = std::ptr::from_ref(value);
    // SAFETY: the instruction is in the architecture's base set, and never faults.
    #[cfg(target_arch = "x86_64")]
    unsafe {
        use std::arch::x86_64::{_MM_HINT_T0, _mm_prefetch};
        _mm_prefetch::<_MM_HINT_T0>(_address.cast());
    }
    // SAFETY: as above.
    #[cfg(target_arch = "aarch64")]
    unsafe {
        std::arch::asm!("prfm pldl1keep, [{}]", in(reg) _address, options(nostack, readonly));
    }
}

/// Requests huge pages for the aligned part of `memory`, which should not have been written yet.
pub(super) fn request_huge_pages<T>(memory: &mut [T]) {
    const HUGE_PAGE_LENGTH: usize = 2 << 20;
    let start = memory.as_mut_ptr().cast::<u8>();
    let offset = start.align_offset(HUGE_PAGE_LENGTH);
    let length = size_of_val(memory).saturating_sub(offset) / HUGE_PAGE_LENGTH * HUGE_PAGE_LENGTH;
    if length > 0 {
        // SAFETY: the range is within `memory`, and this advice keeps its content. A refusal costs
        // only speed.
        unsafe { libc::madvise(start.add(offset).cast(), length, libc::MADV_HUGEPAGE) };
    }
}
