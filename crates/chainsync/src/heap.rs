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

/// Up to this budget, the 64 MiB above it cover the heap's free chunks.
const MAX_BUDGET_WITHOUT_SLACK: usize = 64 << 20;
/// The free chunks grow more slowly above this budget.
const LARGE_BUDGET: usize = 256 << 20;
const SMALL_SLACK_DIVISOR: usize = 6;
const LARGE_SLACK_DIVISOR: usize = 12;

/// Returns the part of `memory_budget` that nothing may reserve, which leaves at least
/// `minimum_budget`. Between two trims, allocations move across the heap's free chunks and leave them
/// resident, so the heap exceeds the peak of its reservations by an amount that grows with its size.
pub(crate) fn compute_heap_slack(memory_budget: usize, minimum_budget: usize) -> usize {
    let small_bytes = memory_budget.min(LARGE_BUDGET);
    small_bytes.saturating_sub(minimum_budget.max(MAX_BUDGET_WITHOUT_SLACK)) / SMALL_SLACK_DIVISOR
        + compute_large_slack(memory_budget, minimum_budget)
}

/// Returns the part of the slack that also covers further heaps.
fn compute_large_slack(memory_budget: usize, minimum_budget: usize) -> usize {
    memory_budget.saturating_sub(minimum_budget.max(LARGE_BUDGET)) / LARGE_SLACK_DIVISOR
}

/// Each heap beyond the first needs this much of the budget's slack, or else the ledger's memory.
const SLACK_BYTES_PER_ARENA: usize = 40_000_000;
/// Each further heap needs this much of the ledger's memory, whose slack covers what it keeps free.
const LEDGER_BYTES_PER_ARENA: usize = 125_000_000;
/// More heaps did not speed up 32 cores.
const MAX_ARENA_COUNT: usize = 8;
const CORES_PER_ARENA: usize = 4;

/// The ledger's signature checks and the stages of small blocks allocate on every core, and would wait
/// for the lock of a single heap.
#[cfg_attr(not(target_env = "gnu"), allow(dead_code, reason = "only glibc has arenas"))]
fn count_arenas(memory_budget: usize, ledger_memory_bytes: usize, core_count: usize) -> usize {
    let count = (1 + compute_large_slack(memory_budget, 0) / SLACK_BYTES_PER_ARENA)
        .max(ledger_memory_bytes / LEDGER_BYTES_PER_ARENA);
    count.min(core_count / CORES_PER_ARENA).clamp(1, MAX_ARENA_COUNT)
}

/// Sets up glibc's allocator as the bound on RSS needs it: the threads share one heap, or a few with a
/// large `memory_budget` or ledger, and each keeps at most 8 MiB free at its top. By default each thread
/// has a heap that keeps its own peak. `ledger_memory_bytes` is 0 without the ledger.
///
/// Affects the whole process, and must precede its second thread. `chainsync run` calls it. Does
/// nothing with another C library.
#[cfg_attr(not(target_env = "gnu"), allow(unused_variables, reason = "only glibc has arenas"))]
pub fn configure_allocator(memory_budget: usize, ledger_memory_bytes: usize) {
    // SAFETY: the function takes the allocator's lock, and all values are in range.
    #[cfg(target_env = "gnu")]
    unsafe {
        let arena_count =
            count_arenas(memory_budget, ledger_memory_bytes, crate::system::count_cores());
        libc::mallopt(libc::M_ARENA_MAX, arena_count as i32);
        // A lower limit would unmap and map again the buffers of each batch of headers or signatures.
        libc::mallopt(libc::M_TRIM_THRESHOLD, 8 << 20);
        // Setting one threshold freezes the other at 128 KiB, which would map each header reply.
        libc::mallopt(libc::M_MMAP_THRESHOLD, 32 << 20);
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use chainsync_core::{Anchor, Config};
    use chainsync_native::{ChainSpec, Miner, NativeChain};
    use chainsync_wire::NativeProtocol;

    use super::*;
    use crate::buffer_pool::tests::measure_resident_bytes;
    use crate::{BuiltinExecutor, Node};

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
        assert_eq!(cases.map(|(bytes, cores)| count_arenas(0, bytes, cores)), [1, 1, 2, 1, 8, 8]);
    }

    /// Bug 9601.
    #[test]
    fn only_a_large_budget_on_many_cores_gets_further_arenas() {
        let cases = [
            (256 << 20, 32),
            (700_000_000, 32),
            (1_000_000_000, 32),
            (2_000_000_000, 4),
            (2_000_000_000, 32),
            (1 << 40, 128),
        ];
        assert_eq!(cases.map(|(bytes, cores)| count_arenas(bytes, 0, cores)), [1, 1, 2, 1, 4, 8]);
    }

    /// Bug 9805. With 256 MiB, the free chunks took up to 20 MB more than the bound allows.
    #[test]
    fn slack_leaves_small_budgets_and_the_minimum_budget_whole() {
        let cases = [(64, 13), (256, 13), (1456, 13), (100, 100), (400, 400), (1600, 400)];
        let slack_mib =
            cases.map(|(budget, minimum)| compute_heap_slack(budget << 20, minimum << 20) >> 20);
        assert_eq!(slack_mib, [0, 32, 132, 0, 0, 100]);
    }

    /// Bug 9601. With the default budget, the heap's free chunks reached about 80 MB.
    #[test]
    fn reservations_of_a_node_leave_room_for_the_free_chunks() {
        let directory = tempfile::tempdir().unwrap();
        let (path, budget_bytes) = (directory.path(), Node::DEFAULT_MEMORY_BUDGET);
        let chain = Arc::new(NativeChain::new(ChainSpec::default()).unwrap());
        let min_chain_work = Miner::new(&chain).total_work();
        let config = Config::new(Anchor { min_chain_work, ..Anchor::default() }, vec![]);
        let node = Node::new(chain.clone(), Arc::new(NativeProtocol::new(&*chain)), path, config)
            .memory_budget(budget_bytes);
        let node = node.start(BuiltinExecutor::new(path, |state, _| Ok(*state))).unwrap();
        let budget = node.control().reader().memory.budget();
        assert!(budget.try_reserve(budget_bytes - 120_000_000, 0).is_none());
        assert!(budget.try_reserve(budget_bytes - 200_000_000, 0).is_some());
        assert_eq!(node.get_status().memory_budget_bytes, budget_bytes);
    }

    #[test]
    fn memory_that_a_thread_has_freed_is_not_resident() {
        configure_allocator(0, 0);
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
