//! Page-aligned buffers for bodies, cut from one mapping of huge pages. See
//! `journal/buffer-pool.md`.
#![allow(unsafe_code, reason = "hands out disjoint parts of one mapping as slices")]

use std::ops::{Deref, DerefMut, Range};
use std::sync::Arc;
use std::time::{Duration, Instant};
use std::{io, slice};

use chainsync_core::round_up_capacity;
use memmap2::{Advice, MmapMut, MmapOptions, MmapRaw, UncheckedAdvice};
use parking_lot::Mutex;
use rangemap::RangeSet;

/// The unit in which the arena counts as resident. A multiple of every base page length.
const HUGE_PAGE_LENGTH: usize = 2 << 20;
/// Memory that stays unused for a whole interval is returned to the operating system. On a VM,
/// touching it again can cost seconds per GB, so the interval outlasts the gaps between bursts.
const TRIM_INTERVAL: Duration = Duration::from_secs(60);

/// Ranges are offsets in the arena.
#[derive(Debug)]
struct State {
    /// What no buffer owns.
    free: RangeSet<usize>,
    /// What may be resident.
    touched: RangeSet<usize>,
    /// Bytes of the live buffers that are separate mappings.
    overflow_bytes: usize,
    /// Bytes of all live buffers.
    live_bytes: usize,
    /// Idle memory is discarded while more than this is resident.
    limit: usize,
    /// The highest end of an allocation since `trimmed_at`.
    recent_end: usize,
    trimmed_at: Instant,
}

impl State {
    fn count_resident_bytes(&self) -> usize {
        self.overflow_bytes + self.touched.iter().map(Range::len).sum::<usize>()
    }

    /// Returns the ranges that are free and may be resident, in ascending order.
    fn find_idle_ranges(&self) -> Vec<Range<usize>> {
        self.free.intersection(&self.touched).collect()
    }
}

#[derive(Debug)]
struct Arena {
    mapping: MmapRaw,
    /// The kernel's page length. Buffers are aligned to 4 KiB only, so several may share a page.
    page_length: usize,
    has_huge_pages: bool,
    state: Mutex<State>,
}

impl Arena {
    /// Returns the whole pages in `range`, which must be free, to the operating system. Returns
    /// their length.
    fn discard(&self, state: &mut State, range: Range<usize>) -> usize {
        let pages = self.round_up_to_page(range.start)..self.round_down_to_page(range.end);
        if pages.is_empty() {
            return 0;
        }
        // A write to a neighboring buffer, or `khugepaged`, would map a whole huge page again.
        self.advise_huge_pages(self.cover_with_huge_pages(&pages), Advice::NoHugePage);
        // SAFETY: the kernel zeroes every page that the range overlaps, and these are all inside
        // a free range. No slice refers to that, and `state` is locked, so it stays free.
        let result = unsafe {
            self.mapping.unchecked_advise_range(UncheckedAdvice::DontNeed, pages.start, pages.len())
        };
        result.map_or(0, |()| {
            state.touched.remove(pages.clone());
            pages.len()
        })
    }

    /// Discards the highest idle memory until the resident bytes are within the limit.
    fn enforce_limit(&self, state: &mut State) {
        let mut excess = state.count_resident_bytes().saturating_sub(state.limit);
        let mut idle_ranges = if excess > 0 { state.find_idle_ranges() } else { Vec::new() };
        while let Some(range) = idle_ranges.pop().filter(|_| excess > 0) {
            let end = self.round_down_to_page(range.end);
            let start = end.saturating_sub(excess.next_multiple_of(self.page_length));
            excess = excess.saturating_sub(self.discard(state, start.max(range.start)..end));
        }
    }

    /// Counts the huge pages of a new buffer at `range` as resident, which allows them to be huge.
    fn touch(&self, state: &mut State, range: &Range<usize>) {
        let pages = self.cover_with_huge_pages(range);
        if state.touched.gaps(&pages).next().is_some() {
            self.advise_huge_pages(pages.clone(), Advice::HugePage);
            state.touched.insert(pages);
        }
    }

    fn advise_huge_pages(&self, pages: Range<usize>, advice: Advice) {
        if self.has_huge_pages {
            // A kernel without transparent huge pages rejects the advice.
            self.mapping.advise_range(advice, pages.start, pages.len()).ok();
        }
    }

    fn cover_with_huge_pages(&self, range: &Range<usize>) -> Range<usize> {
        let base = self.mapping.as_ptr().addr();
        (base + range.start) / HUGE_PAGE_LENGTH * HUGE_PAGE_LENGTH - base
            ..(base + range.end).next_multiple_of(HUGE_PAGE_LENGTH) - base
    }

    fn round_down_to_page(&self, offset: usize) -> usize {
        offset - (self.mapping.as_ptr().addr() + offset) % self.page_length
    }

    fn round_up_to_page(&self, offset: usize) -> usize {
        self.round_down_to_page(offset + self.page_length - 1)
    }
}

/// Callers reserve a buffer's capacity from the budget before they allocate it. The pool adds
/// that idle memory never raises the total above its limit.
#[derive(Clone, Debug)]
pub(crate) struct BufferPool(Arc<Arena>);

impl BufferPool {
    /// Maps `limit` bytes of address space. Memory is used only when a buffer is.
    pub(crate) fn new(limit: usize) -> io::Result<Self> {
        Self::with_page_length(limit, rustix::param::page_size())
    }

    fn with_page_length(limit: usize, page_length: usize) -> io::Result<Self> {
        let limit = limit.max(HUGE_PAGE_LENGTH) / HUGE_PAGE_LENGTH * HUGE_PAGE_LENGTH;
        let mapping =
            MmapOptions::new().len(limit + HUGE_PAGE_LENGTH).no_reserve_swap().map_anon()?;
        // A huge page is what one page of 8-byte entries maps: 32 or 512 MiB with pages of 16 or
        // 64 KiB, so one touch could exceed the limit. Without them the pool only costs CPU time.
        let has_huge_pages = page_length * (page_length / 8) <= HUGE_PAGE_LENGTH;
        let advice = if has_huge_pages { Advice::HugePage } else { Advice::NoHugePage };
        mapping.advise(advice).ok();
        let start = mapping.as_ptr().align_offset(HUGE_PAGE_LENGTH);
        let mut free = RangeSet::new();
        free.insert(start..start + limit);
        let (touched, trimmed_at) = (RangeSet::new(), Instant::now());
        let state = State {
            free,
            touched,
            overflow_bytes: 0,
            live_bytes: 0,
            limit,
            recent_end: 0,
            trimmed_at,
        };
        Ok(Self(Arc::new(Arena {
            mapping: mapping.into(),
            page_length,
            has_huge_pages,
            state: state.into(),
        })))
    }

    /// Returns a buffer of `round_up_capacity(length)` bytes with arbitrary content. The lowest
    /// free range that fits is used, so the same pages are reused whatever the lengths are.
    pub(crate) fn allocate(&self, length: usize) -> io::Result<Buffer> {
        let (arena, capacity) = (self.0.clone(), round_up_capacity(length));
        let mut state = self.0.state.lock();
        let start =
            state.free.iter().find(|range| range.len() >= capacity).map(|range| range.start);
        let memory = if let Some(start) = start {
            let end = start + capacity;
            state.free.remove(start..end);
            state.recent_end = state.recent_end.max(end);
            arena.touch(&mut state, &(start..end));
            Memory::Arena(start..end)
        } else {
            let mapping = MmapMut::map_anon(capacity)?;
            state.overflow_bytes += capacity.next_multiple_of(arena.page_length);
            Memory::Overflow(mapping)
        };
        state.live_bytes += capacity;
        arena.enforce_limit(&mut state);
        Ok(Buffer { memory, arena })
    }

    pub(crate) fn get_live_bytes(&self) -> usize {
        self.0.state.lock().live_bytes
    }

    /// Changes the limit of live plus idle memory. Returns the resident bytes under it.
    pub(crate) fn set_limit(&self, limit: usize) -> usize {
        let mut state = self.0.state.lock();
        state.limit = limit;
        self.0.enforce_limit(&mut state);
        state.count_resident_bytes()
    }

    /// Once per [`TRIM_INTERVAL`], discards the idle memory above all allocations of the interval.
    pub(crate) fn trim(&self, now: Instant) {
        let mut state = self.0.state.lock();
        if now < state.trimmed_at + TRIM_INTERVAL {
            return;
        }
        let recent_end = std::mem::take(&mut state.recent_end).next_multiple_of(HUGE_PAGE_LENGTH);
        state.trimmed_at = now;
        for range in state.find_idle_ranges().into_iter().filter(|range| range.end > recent_end) {
            self.0.discard(&mut state, range.start.max(recent_end)..range.end);
        }
    }
}

#[derive(Debug)]
enum Memory {
    Arena(Range<usize>),
    /// The arena was too fragmented or too full.
    Overflow(MmapMut),
}

/// Memory of a [`BufferPool`], returned on drop.
#[derive(Debug)]
pub(crate) struct Buffer {
    memory: Memory,
    arena: Arc<Arena>,
}

impl Deref for Buffer {
    type Target = [u8];

    fn deref(&self) -> &[u8] {
        match &self.memory {
            // SAFETY: the range is in the mapping, which `arena` keeps alive and the kernel has
            // initialized, and only this buffer owns it until it is dropped.
            Memory::Arena(range) => unsafe {
                slice::from_raw_parts(self.arena.mapping.as_ptr().add(range.start), range.len())
            },
            Memory::Overflow(mapping) => mapping,
        }
    }
}

impl DerefMut for Buffer {
    fn deref_mut(&mut self) -> &mut [u8] {
        match &mut self.memory {
            // SAFETY: as in `deref`, and `self` is borrowed exclusively.
            Memory::Arena(range) => unsafe {
                let start = self.arena.mapping.as_mut_ptr().add(range.start);
                slice::from_raw_parts_mut(start, range.len())
            },
            Memory::Overflow(mapping) => mapping,
        }
    }
}

impl Drop for Buffer {
    fn drop(&mut self) {
        let length = self.len();
        let range = match std::mem::replace(&mut self.memory, Memory::Arena(0..0)) {
            Memory::Arena(range) => Some(range),
            // Unmapped here, while it still counts as resident.
            Memory::Overflow(_) => None,
        };
        let mut state = self.arena.state.lock();
        state.live_bytes -= length;
        match range {
            Some(range) => state.free.insert(range),
            None => state.overflow_bytes -= length.next_multiple_of(self.arena.page_length),
        }
    }
}

#[cfg(test)]
pub(crate) mod tests {
    use std::os::unix::fs::FileExt;

    use rand::rngs::SmallRng;
    use rand::{Rng, SeedableRng};

    use super::*;

    #[test]
    fn buffers_are_aligned_reused_and_trimmed() {
        let pool = BufferPool::new(8 << 20).unwrap();
        let address = pool.allocate(3_000_000).unwrap().as_ptr();
        assert!(address.addr().is_multiple_of(4096));
        assert_eq!(pool.allocate(5000).unwrap().as_ptr(), address);
        pool.trim(Instant::now() + TRIM_INTERVAL);
        assert_eq!(pool.0.state.lock().count_resident_bytes(), 2 * HUGE_PAGE_LENGTH);
        assert_eq!(pool.set_limit(1 << 20), 1 << 20);
        pool.trim(Instant::now() + 3 * TRIM_INTERVAL);
        assert_eq!(pool.0.state.lock().count_resident_bytes(), 0);
    }

    /// The kernel discards every page that an advised range overlaps, so a range that is not
    /// page-aligned zeroes a part of the neighboring buffers.
    #[test]
    fn large_pages_that_hold_a_part_of_a_buffer_are_not_discarded() {
        for page_length in [16 << 10, 64 << 10] {
            let page_length = rustix::param::page_size().max(page_length);
            let pool = BufferPool::with_page_length(8 << 20, page_length).unwrap();
            let buffers: Vec<_> = (0..200).map(|_| pool.allocate(27_000).unwrap()).collect();
            let buffers: Vec<_> = buffers.into_iter().step_by(7).collect();
            assert!(pool.set_limit(0) <= buffers.len() * (28_672 + 2 * page_length));
            let (base, touched) =
                (pool.0.mapping.as_ptr().addr(), pool.0.state.lock().touched.clone());
            for buffer in &buffers {
                let Range { start, end } = buffer.as_ptr_range();
                let pages = start.addr() / page_length * page_length - base
                    ..end.addr().next_multiple_of(page_length) - base;
                assert_eq!(touched.gaps(&pages).next(), None, "page_length is {page_length}");
            }
        }
    }

    /// Asks the kernel how many of the `length` bytes at `address` are resident.
    pub(crate) fn measure_resident_bytes(address: usize, length: usize) -> usize {
        let page_length = rustix::param::page_size();
        let mut entries = vec![[0; 8]; length / page_length];
        let offset = (address / page_length * 8) as u64;
        let pagemap = std::fs::File::open("/proc/self/pagemap").unwrap();
        pagemap.read_exact_at(entries.as_flattened_mut(), offset).unwrap();
        entries.iter().filter(|entry| u64::from_ne_bytes(**entry) >> 63 == 1).count() * page_length
    }

    /// A reply is written to its buffer long after the allocation, and the first write to a huge page
    /// maps all of it.
    #[test]
    fn write_to_a_buffer_maps_no_discarded_page() {
        let pool = BufferPool::new(64 << 20).unwrap();
        let allocate_pair = |_| [4096, 3 << 20].map(|length| pool.allocate(length).unwrap());
        let pairs: Vec<_> = (0..16).map(allocate_pair).collect();
        let mut buffers: Vec<_> = pairs.into_iter().map(|[short, _]| short).collect();
        assert_eq!(pool.set_limit(1 << 20), 1 << 20);
        buffers.iter_mut().for_each(|buffer| buffer.fill(1));
        let resident_bytes =
            measure_resident_bytes(pool.0.mapping.as_ptr().addr(), pool.0.mapping.len());
        assert!((16 * 4096..=1 << 20).contains(&resident_bytes), "{resident_bytes}");
    }

    #[test]
    fn fragmentation_keeps_buffers_intact_and_memory_within_the_limit() {
        let (limit, mut rng) = (4 << 20, SmallRng::seed_from_u64(1));
        let pool = BufferPool::new(limit).unwrap();
        let (mut buffers, mut overflow_count) = (Vec::<(u8, Buffer)>::new(), 0);
        for step in 0..2000 {
            let length = rng.random_range(0..2_000_000) >> rng.random_range(0..6);
            let mut live_bytes: usize = buffers.iter().map(|(_, buffer)| buffer.len()).sum();
            while live_bytes + round_up_capacity(length) > limit {
                let (value, buffer) = buffers.swap_remove(rng.random_range(0..buffers.len()));
                assert!(buffer.iter().all(|byte| *byte == value));
                live_bytes -= buffer.len();
            }
            let (value, mut buffer) = (step as u8 | 1, pool.allocate(length).unwrap());
            buffer.fill(value);
            overflow_count += usize::from(matches!(buffer.memory, Memory::Overflow(_)));
            buffers.push((value, buffer));
            pool.trim(Instant::now() + step / 50 * TRIM_INTERVAL);
            assert!(pool.0.state.lock().count_resident_bytes() <= limit);
        }
        assert!(overflow_count > 0);
    }
}
