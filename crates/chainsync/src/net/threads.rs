//! The threads that run connections.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use chainsync_core::PeerId;
use tokio::runtime::{Builder, Handle, Runtime};

use crate::system::count_cores;

/// One thread receives and verifies about 3 GB/s.
const MAX_THREAD_COUNT: usize = 8;
/// Up to this many threads take half of the cores, and further ones a quarter.
const BASE_THREAD_COUNT: usize = 4;

/// One runtime per thread. With work stealing, a connection's wakeup also wakes other threads, and
/// its body moves between CPU caches. See `journal/cpu-cost.md`.
#[derive(Debug)]
pub(crate) struct NetworkThreads(Vec<Runtime>);

/// Selects the thread of each connection.
#[derive(Clone, Debug)]
pub(crate) struct NetworkHandle(Arc<[Handle]>);

impl NetworkThreads {
    pub(crate) fn start(is_serving: bool) -> io::Result<Self> {
        // Most of a server's CPU time is spent in sending.
        let min_count = if is_serving { count_cores().min(2) } else { 1 };
        let thread_count = (count_cores() / 2).min(BASE_THREAD_COUNT).max(count_cores() / 4);
        let thread_count = thread_count.clamp(min_count, MAX_THREAD_COUNT);
        let mut builder = Builder::new_multi_thread();
        builder.worker_threads(1).thread_name("network").enable_all();
        let mut threads = Self(Vec::new());
        for _ in 0..thread_count {
            threads.0.push(builder.build()?);
        }
        Ok(threads)
    }

    pub(crate) fn create_handle(&self) -> NetworkHandle {
        NetworkHandle(self.0.iter().map(|runtime| runtime.handle().clone()).collect())
    }

    /// Waits up to `timeout` for each runtime's threads.
    pub(crate) fn shut_down(mut self, timeout: Duration) {
        self.0.drain(..).for_each(|runtime| runtime.shutdown_timeout(timeout));
    }
}

/// A start that fails may drop this inside the caller's async runtime, where waiting would panic.
impl Drop for NetworkThreads {
    fn drop(&mut self) {
        self.0.drain(..).for_each(Runtime::shutdown_background);
    }
}

impl NetworkHandle {
    /// Spreads the peers over `thread_count` threads, or else over all.
    pub(crate) fn get_runtime(&self, peer: PeerId, thread_count: Option<usize>) -> &Handle {
        &self.0[peer.0 as usize % self.0.len().min(thread_count.unwrap_or(usize::MAX))]
    }
}
