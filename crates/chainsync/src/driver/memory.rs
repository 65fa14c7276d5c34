//! Keeps idle memory, in the buffer pool and in the allocator, within the budget.

use std::time::{Duration, Instant};

use super::Components;
use crate::compression::Compressor;
use crate::heap::trim_heap;

const HEAP_TRIM_INTERVAL: Duration = Duration::from_millis(250);
/// Each thread's heap keeps its own peak, so the allocator may hold this multiple of the peak of
/// all heaps together.
const HEAP_RETENTION_FACTOR: usize = 3;

/// Bodies are in the pool and headers are on the heap. Either can take most of the budget, so
/// each must return its idle memory when the other grows.
#[derive(Debug)]
pub(super) struct MemoryBalancer {
    /// Since `trimmed_at`.
    peak_heap_bytes: usize,
    trimmed_at: Instant,
}

impl MemoryBalancer {
    pub(super) fn new() -> Self {
        Self { peak_heap_bytes: 0, trimmed_at: Instant::now() }
    }

    pub(super) fn rebalance(&mut self, components: &Components) {
        let (budget, now) = (&components.budget, Instant::now());
        components.network.server.compressor.iter().for_each(Compressor::evict_frames);
        if components.is_nested {
            return;
        }
        let body_bytes = components.reader.pool.get_live_bytes()
            + components.network.connections.unallocated.used();
        let heap_bytes = budget.used().saturating_sub(body_bytes);
        let connection_bytes = components.network.connection_budget.limit();
        self.peak_heap_bytes =
            self.peak_heap_bytes.max(heap_bytes.saturating_sub(connection_bytes));
        // What the heap has freed stays resident until the next trim.
        let resident_heap_bytes = heap_bytes.max(self.peak_heap_bytes + connection_bytes);
        let pool_bytes =
            components.reader.pool.set_limit(budget.limit().saturating_sub(resident_heap_bytes));
        components.reader.pool.trim(now);
        if pool_bytes + HEAP_RETENTION_FACTOR * self.peak_heap_bytes > budget.limit()
            && now >= self.trimmed_at + HEAP_TRIM_INTERVAL
        {
            *self = Self::new();
            components.network.verifier.workers.submit_first(trim_heap);
        }
    }
}
