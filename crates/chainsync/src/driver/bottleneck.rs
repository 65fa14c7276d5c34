//! Finds the local limits that the coordinator cannot see, and would take for slow peers.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use chainsync_core::Bottleneck;
use procfs::process::{Process, Task};

const SAMPLE_INTERVAL: Duration = Duration::from_secs(1);
/// The threads that every downloaded block passes through.
const DOWNLOAD_THREAD_NAMES: [&str; 3] = ["coordinator", "network", "verifier"];
/// A thread is saturated if it runs, or waits for a core, for this part of the time.
const SATURATION_THRESHOLD: f64 = 0.85;

/// Samples the scheduler's statistics of the download threads.
#[derive(Debug)]
pub(super) struct LocalLimits {
    sampled_at: Instant,
    /// By thread id.
    runnable_times: BTreeMap<i32, Duration>,
    has_saturated_thread: bool,
}

impl LocalLimits {
    pub(super) fn new() -> Self {
        let runnable_times = read_runnable_times();
        Self { sampled_at: Instant::now(), runnable_times, has_saturated_thread: false }
    }

    /// Replaces a `bottleneck` in the network by the local limit that causes it, if there is one.
    pub(super) fn refine_bottleneck(
        &mut self,
        bottleneck: Bottleneck,
        is_uplink_full: bool,
    ) -> Bottleneck {
        if !matches!(bottleneck, Bottleneck::Peers | Bottleneck::Link) {
            return bottleneck;
        }
        let elapsed = self.sampled_at.elapsed();
        if elapsed >= SAMPLE_INTERVAL {
            let previous = std::mem::replace(self, Self::new()).runnable_times;
            let threshold = elapsed.mul_f64(SATURATION_THRESHOLD);
            self.has_saturated_thread = (self.runnable_times.iter())
                .any(|(id, time)| previous.get(id).is_some_and(|start| *time > *start + threshold));
        }
        match bottleneck {
            _ if self.has_saturated_thread => Bottleneck::Cpu,
            Bottleneck::Peers if is_uplink_full => Bottleneck::Uplink,
            _ => bottleneck,
        }
    }
}

/// Returns the time that each download thread has run or waited for a core; empty without `/proc`.
fn read_runnable_times() -> BTreeMap<i32, Duration> {
    let read_time = |task: Task| {
        task.stat().ok().filter(|stat| DOWNLOAD_THREAD_NAMES.contains(&&*stat.comm))?;
        let times = task.schedstat().ok()?;
        Some((task.tid, Duration::from_nanos(times.sum_exec_runtime + times.run_delay)))
    };
    let tasks = Process::myself().and_then(|process| process.tasks());
    tasks.into_iter().flatten().flatten().filter_map(read_time).collect()
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
    use std::thread;

    use super::*;

    #[test]
    fn full_uplink_is_not_blamed_on_peers() {
        let results =
            [false, true].map(|it| LocalLimits::new().refine_bottleneck(Bottleneck::Peers, it));
        assert_eq!(results, [Bottleneck::Peers, Bottleneck::Uplink]);
    }

    #[test]
    fn saturated_coordinator_thread_is_not_blamed_on_peers() {
        static IS_DONE: AtomicBool = AtomicBool::new(false);
        let spin = || {
            while !IS_DONE.load(Relaxed) {
                std::hint::spin_loop();
            }
        };
        thread::Builder::new().name("coordinator".into()).spawn(spin).unwrap();
        let (mut limits, deadline) = (LocalLimits::new(), Instant::now() + 60 * SAMPLE_INTERVAL);
        while limits.refine_bottleneck(Bottleneck::Peers, false) != Bottleneck::Cpu {
            assert!(Instant::now() < deadline, "{limits:?}");
            thread::sleep(SAMPLE_INTERVAL / 10);
        }
        assert_eq!(limits.refine_bottleneck(Bottleneck::Executor, true), Bottleneck::Executor);
        IS_DONE.store(true, Relaxed);
    }
}
