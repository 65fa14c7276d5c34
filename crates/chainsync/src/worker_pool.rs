//! Threads that run blocking jobs in the order of submission.

use std::io;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::thread;

use crossbeam_channel::Sender;

use crate::driver::{Input, InputSender};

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

/// The queue has no cap of its own: each job owns a reservation, or its submitter limits the
/// number of its jobs. The threads end when the pool is dropped.
#[derive(Debug)]
pub(crate) struct WorkerPool(Sender<Job>);

impl WorkerPool {
    pub(crate) fn start(
        name: &'static str,
        thread_count: usize,
        inputs: &InputSender,
    ) -> io::Result<Self> {
        let (sender, receiver) = crossbeam_channel::unbounded::<Job>();
        for _ in 0..thread_count {
            let receiver = receiver.clone();
            spawn_thread(name, inputs.clone(), move || receiver.iter().for_each(|job| job()))?;
        }
        Ok(Self(sender))
    }

    pub(crate) fn submit(&self, job: impl FnOnce() + Send + 'static) {
        // Sending fails only after every thread has panicked, which ends the node.
        self.0.send(Box::new(job)).ok();
    }
}
