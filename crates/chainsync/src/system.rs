//! The clocks and the core count of the machine.

use std::thread;
use std::time::{Duration, Instant, SystemTime};

use chainsync_core::Now;

/// Returns the number of cores that the process may use.
pub(crate) fn count_cores() -> usize {
    thread::available_parallelism().map_or(2, usize::from)
}

/// Reads the time in the form that the core takes.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Clocks {
    /// The origin of monotonic time.
    pub(crate) started_at: Instant,
}

impl Clocks {
    /// Returns the time since the node started.
    pub(crate) fn get_uptime(self) -> Duration {
        self.started_at.elapsed()
    }

    pub(crate) fn read(self) -> Now {
        let unix_time = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
        Now { monotonic: self.get_uptime(), unix_seconds: unix_time.as_secs() }
    }
}
