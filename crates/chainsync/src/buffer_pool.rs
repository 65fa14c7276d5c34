//! Page-aligned buffers for bodies, reused by size class. See `journal/buffer_pool.md`.

use std::collections::{BTreeMap, VecDeque};
use std::io;
use std::ops::{Deref, DerefMut};
use std::sync::Arc;
use std::time::{Duration, Instant};

use chainsync_core::round_up_capacity;
use memmap2::{MmapMut, MmapOptions};
use parking_lot::Mutex;

/// A buffer that stays unused for this long is returned to the operating system.
const IDLE_TIMEOUT: Duration = Duration::from_secs(10);

#[derive(Debug, Default)]
struct State {
    /// By capacity; each queue is in the order of release and is never empty.
    idle: BTreeMap<usize, VecDeque<(Instant, MmapMut)>>,
    /// Bytes of live and idle buffers.
    mapped_bytes: usize,
}

impl State {
    fn pop(&mut self, capacity: usize, is_oldest: bool) -> Option<MmapMut> {
        let queue = self.idle.get_mut(&capacity)?;
        let (_, memory) = if is_oldest { queue.pop_front() } else { queue.pop_back() }?;
        if queue.is_empty() {
            self.idle.remove(&capacity);
        }
        Some(memory)
    }

    /// Removes idle buffers, least recently used first, while `should_evict` accepts the mapped
    /// bytes and the time of release. The caller unmaps them after it unlocks the state.
    fn evict(&mut self, should_evict: impl Fn(usize, Instant) -> bool) -> Vec<MmapMut> {
        let mut evicted = Vec::new();
        while let Some((released_at, capacity)) =
            self.idle.iter().map(|(capacity, queue)| (queue[0].0, *capacity)).min()
            && should_evict(self.mapped_bytes, released_at)
        {
            evicted.extend(self.pop(capacity, true));
            self.mapped_bytes -= capacity;
        }
        evicted
    }
}

/// Callers reserve a buffer's capacity from the budget before they allocate it. The pool adds
/// that idle buffers never raise the total above its limit.
#[derive(Debug)]
pub(crate) struct BufferPool {
    limit: usize,
    state: Arc<Mutex<State>>,
}

impl BufferPool {
    pub(crate) fn new(limit: usize) -> Self {
        Self { limit, state: Arc::default() }
    }

    /// Returns a buffer of `round_up_capacity(length)` bytes with arbitrary content.
    pub(crate) fn allocate(&self, length: usize) -> io::Result<Buffer> {
        let capacity = round_up_capacity(length);
        let mut state = self.state.lock();
        if let Some(memory) = state.pop(capacity, false) {
            return Ok(Buffer { memory: Some(memory), state: self.state.clone() });
        }
        state.mapped_bytes += capacity;
        let evicted = state.evict(|mapped_bytes, _| mapped_bytes > self.limit);
        drop(state);
        drop(evicted);
        let memory = MmapOptions::new().len(capacity).populate().map_anon();
        let memory = memory.inspect_err(|_| self.state.lock().mapped_bytes -= capacity)?;
        Ok(Buffer { memory: Some(memory), state: self.state.clone() })
    }

    /// Unmaps the buffers that have been idle for [`IDLE_TIMEOUT`] at `now`.
    pub(crate) fn trim(&self, now: Instant) {
        let evicted = self.state.lock().evict(|_, released_at| released_at + IDLE_TIMEOUT <= now);
        drop(evicted);
    }
}

/// Memory of a [`BufferPool`], returned on drop.
#[derive(Debug)]
pub(crate) struct Buffer {
    memory: Option<MmapMut>,
    state: Arc<Mutex<State>>,
}

impl Deref for Buffer {
    type Target = [u8];

    fn deref(&self) -> &[u8] {
        self.memory.as_deref().unwrap_or_default()
    }
}

impl DerefMut for Buffer {
    fn deref_mut(&mut self) -> &mut [u8] {
        self.memory.as_deref_mut().unwrap_or_default()
    }
}

impl Drop for Buffer {
    fn drop(&mut self) {
        if let Some(memory) = self.memory.take() {
            let mut state = self.state.lock();
            state.idle.entry(memory.len()).or_default().push_back((Instant::now(), memory));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn buffers_are_aligned_reused_and_trimmed() {
        let pool = BufferPool::new(1 << 20);
        let address = pool.allocate(100_000).unwrap().as_ptr();
        assert!(address.addr().is_multiple_of(4096));
        assert_eq!(pool.allocate(100_001).unwrap().as_ptr(), address);
        pool.trim(Instant::now());
        assert_eq!(pool.state.lock().mapped_bytes, round_up_capacity(100_000));
        pool.trim(Instant::now() + IDLE_TIMEOUT);
        assert_eq!(pool.state.lock().mapped_bytes, 0);
    }

    #[test]
    fn idle_buffers_never_exceed_the_limit() {
        let pool = BufferPool::new(1 << 20);
        let _live = pool.allocate(400_000).unwrap();
        for length in (4096..500_000).step_by(30_000) {
            assert_eq!(pool.allocate(length).unwrap().len(), round_up_capacity(length));
            assert!(pool.state.lock().mapped_bytes <= 1 << 20);
        }
    }
}
