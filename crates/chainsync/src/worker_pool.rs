//! Threads that run blocking jobs in the order of submission.

use std::collections::VecDeque;
use std::io;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Arc;
use std::thread;
use std::time::{Duration, Instant};

use parking_lot::{Condvar, Mutex, MutexGuard};
use tokio::runtime::Handle;

use crate::input::{Input, InputSender};

/// Batched jobs wake at most one thread per interval. On a VM, a wakeup costs as much CPU time as
/// hashing 250 kB. See `journal/cpu-cost.md`.
const WAKE_INTERVAL: Duration = Duration::from_millis(2);

/// Added to the nice value of threads that yield to the sync and to ordered execution. See
/// `journal/parallel-stage.md`.
const NICE_INCREMENT: i32 = 10;

type Job = Box<dyn FnOnce() + Send>;

/// Starts a thread whose panic ends the node with an error.
pub(crate) fn spawn_thread(
    name: &'static str,
    inputs: InputSender,
    body: impl FnOnce() + Send + 'static,
) -> io::Result<()> {
    let run = move || {
        if catch_unwind(AssertUnwindSafe(body)).is_err() {
            inputs.send(Input::Panic { thread_name: name });
        }
    };
    thread::Builder::new().name(name.into()).spawn(run).map(drop)
}

/// Starts a task whose panic ends the node with an error.
pub(crate) fn spawn_task(
    name: &'static str,
    (runtime, inputs): (&Handle, &InputSender),
    body: impl Future<Output: Send> + Send + 'static,
) {
    let (task, inputs) = (runtime.spawn(async move { drop(body.await) }), inputs.clone());
    runtime.spawn(async move {
        if task.await.is_err_and(|error| error.is_panic()) {
            inputs.send(Input::Panic { thread_name: name });
        }
    });
}

/// Makes the calling thread yield to the node's others.
pub(crate) fn lower_thread_priority() {
    // On Linux this affects only the calling thread. A refusal costs only latency.
    rustix::process::nice(NICE_INCREMENT).ok();
}

struct State {
    jobs: VecDeque<Job>,
    /// Queued jobs that each start a thread at once.
    urgent_count: usize,
    /// When the next idle thread may start on batched jobs.
    next_start_at: Instant,
    /// Whether an idle thread waits for `next_start_at`, so that a new job needs no wakeup.
    has_timer: bool,
    is_closed: bool,
}

struct Queue {
    state: Mutex<State>,
    changed: Condvar,
}

impl Queue {
    fn run_worker(&self) {
        let mut state = self.state.lock();
        while self.wait_for_start(&mut state) {
            while let Some(job) = state.jobs.pop_front() {
                state.urgent_count = state.urgent_count.saturating_sub(1);
                // The remaining jobs must not depend on how long this one takes.
                if !state.jobs.is_empty() && (state.urgent_count > 0 || !state.has_timer) {
                    self.changed.notify_one();
                }
                MutexGuard::unlocked(&mut state, job);
            }
        }
    }

    /// Waits until this idle thread may take jobs. Returns false once the pool is closed and empty.
    fn wait_for_start(&self, state: &mut MutexGuard<'_, State>) -> bool {
        loop {
            let (now, has_jobs) = (Instant::now(), !state.jobs.is_empty());
            let start_at = state.next_start_at;
            if state.is_closed || state.urgent_count > 0 {
                return has_jobs;
            } else if !has_jobs || state.has_timer {
                self.changed.wait(state);
            } else if now >= start_at {
                state.next_start_at = now + WAKE_INTERVAL;
                return true;
            } else {
                state.has_timer = true;
                self.changed.wait_until(state, start_at);
                state.has_timer = false;
            }
        }
    }
}

/// The queue has no cap of its own: each job owns a reservation, or its submitter limits the
/// number of its jobs. The threads end when the pool is dropped.
pub(crate) struct WorkerPool(Arc<Queue>);

impl WorkerPool {
    pub(crate) fn start(
        name: &'static str,
        thread_count: usize,
        inputs: &InputSender,
    ) -> io::Result<Self> {
        Self::start_threads(name, thread_count, inputs, || ())
    }

    /// Like [`WorkerPool::start`], for jobs that serve clients or peers and so yield to execution.
    pub(crate) fn start_with_low_priority(
        name: &'static str,
        thread_count: usize,
        inputs: &InputSender,
    ) -> io::Result<Self> {
        Self::start_threads(name, thread_count, inputs, lower_thread_priority)
    }

    fn start_threads(
        name: &'static str,
        thread_count: usize,
        inputs: &InputSender,
        initialize_thread: fn(),
    ) -> io::Result<Self> {
        let state = State {
            jobs: VecDeque::new(),
            urgent_count: 0,
            next_start_at: Instant::now(),
            has_timer: false,
            is_closed: false,
        };
        let pool = Self(Arc::new(Queue { state: state.into(), changed: Condvar::new() }));
        for _ in 0..thread_count {
            let queue = pool.0.clone();
            spawn_thread(name, inputs.clone(), move || {
                initialize_thread();
                queue.run_worker();
            })?;
        }
        Ok(pool)
    }

    /// Starts `job`, and all jobs before it, as soon as threads are idle.
    pub(crate) fn submit(&self, job: impl FnOnce() + Send + 'static) {
        let mut state = self.0.state.lock();
        state.jobs.push_back(Box::new(job));
        state.urgent_count = state.jobs.len();
        drop(state);
        self.0.changed.notify_one();
    }

    /// Starts `job` ahead of all queued jobs.
    pub(crate) fn submit_first(&self, job: impl FnOnce() + Send + 'static) {
        let mut state = self.0.state.lock();
        state.jobs.push_front(Box::new(job));
        state.urgent_count += 1;
        drop(state);
        self.0.changed.notify_one();
    }

    /// Whether a job is waiting for a thread.
    pub(crate) fn has_queued_jobs(&self) -> bool {
        !self.0.state.lock().jobs.is_empty()
    }

    /// Queues `job` so that jobs in quick succession share a wakeup. While jobs are queued, one
    /// more thread starts on them per [`WAKE_INTERVAL`].
    pub(crate) fn submit_batched(&self, job: impl FnOnce() + Send + 'static) {
        let mut state = self.0.state.lock();
        state.jobs.push_back(Box::new(job));
        let has_timer = state.has_timer;
        drop(state);
        if !has_timer {
            self.0.changed.notify_one();
        }
    }
}

impl std::fmt::Debug for WorkerPool {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.debug_struct("WorkerPool").finish_non_exhaustive()
    }
}

impl Drop for WorkerPool {
    fn drop(&mut self) {
        self.0.state.lock().is_closed = true;
        self.0.changed.notify_all();
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Barrier;

    use super::*;

    const TIMEOUT: Duration = Duration::from_secs(30);

    #[test]
    fn blocked_jobs_do_not_delay_later_ones_while_a_thread_is_idle() {
        let pool = WorkerPool::start("test", 4, &InputSender::create_channel().0).unwrap();
        let (sender, receiver) = crossbeam_channel::unbounded();
        // Each bit of `mask` selects how one job is submitted.
        for mask in (0..16).cycle().take(64) {
            let barrier = Arc::new(Barrier::new(4));
            for index in 0..4 {
                let (barrier, sender) = (barrier.clone(), sender.clone());
                let job = move || sender.send(barrier.wait()).unwrap();
                if mask >> index & 1 == 0 { pool.submit(job) } else { pool.submit_batched(job) }
            }
            assert!((0..4).all(|_| receiver.recv_timeout(TIMEOUT).is_ok()), "mask {mask}");
        }
    }

    #[test]
    fn jobs_run_in_order_and_outlive_the_pool() {
        let pool = WorkerPool::start("test", 1, &InputSender::create_channel().0).unwrap();
        let (sender, receiver) = crossbeam_channel::unbounded();
        for index in 0..1000 {
            let sender = sender.clone();
            pool.submit_batched(move || sender.send(index).unwrap());
        }
        drop(pool);
        assert!((0..1000).all(|index| receiver.recv_timeout(TIMEOUT) == Ok(index)));
    }

    /// Bug 9601.
    #[test]
    fn first_job_overtakes_the_queued_ones() {
        let pool = WorkerPool::start("test", 1, &InputSender::create_channel().0).unwrap();
        let (sender, receiver) = crossbeam_channel::unbounded();
        let barrier = Arc::new(Barrier::new(2));
        let worker_barrier = barrier.clone();
        pool.submit(move || (0..2).for_each(|_| _ = worker_barrier.wait()));
        barrier.wait();
        let [queued, first] = ["queued", "first"].map(|name| {
            let sender = sender.clone();
            move || sender.send(name).unwrap()
        });
        pool.submit_batched(queued);
        pool.submit_first(first);
        barrier.wait();
        assert_eq!([(); 2].map(|()| receiver.recv_timeout(TIMEOUT).unwrap()), ["first", "queued"]);
    }

    #[test]
    fn panic_of_a_task_is_reported_to_the_driver() {
        let runtime =
            tokio::runtime::Builder::new_multi_thread().worker_threads(1).build().unwrap();
        let (inputs, receiver) = InputSender::create_channel();
        spawn_task("ending", (runtime.handle(), &inputs), async {});
        spawn_task("failing", (runtime.handle(), &inputs), async { assert!(TIMEOUT.is_zero()) });
        let input = receiver.recv_timeout(TIMEOUT).unwrap().input;
        assert!(matches!(input, Input::Panic { thread_name: "failing" }), "{input:?}");
    }
}
