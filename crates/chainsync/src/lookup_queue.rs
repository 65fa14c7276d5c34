//! Runs name lookups within one limit for the whole process.
//!
//! A lookup cannot be interrupted, so each has its own thread while the limit allows: in a small
//! pool, those that block would starve the others.

use std::collections::VecDeque;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::{io, thread};

use parking_lot::{Mutex, MutexGuard};
use rustix::process::{Resource, getrlimit};

use crate::descriptors::count_allowed_lookups;

/// Enough for the C library's resolver, and small enough for a thousand lookups at once.
const STACK_LENGTH: usize = 512 * 1024;

struct LookupQueue {
    lookups: VecDeque<Box<dyn FnOnce() + Send>>,
    thread_count: usize,
}

static QUEUE: Mutex<LookupQueue> =
    Mutex::new(LookupQueue { lookups: VecDeque::new(), thread_count: 0 });

/// Lookups get their share of the descriptors, and a quarter of the user's threads.
fn compute_thread_limit() -> usize {
    let user_limit = getrlimit(Resource::Nproc).current.and_then(|it| usize::try_from(it).ok());
    count_allowed_lookups().min(user_limit.unwrap_or(usize::MAX) / 4).max(1)
}

/// Starts `lookup`, or queues it while the limit is reached. Fails if no thread can be started.
pub(crate) fn submit_lookup(lookup: impl FnOnce() + Send + 'static) -> io::Result<()> {
    let mut queue = QUEUE.lock();
    if queue.thread_count < compute_thread_limit() {
        thread::Builder::new()
            .name("resolver".into())
            .stack_size(STACK_LENGTH)
            .spawn(run_lookups)?;
        queue.thread_count += 1;
    }
    queue.lookups.push_back(Box::new(lookup));
    Ok(())
}

fn run_lookups() {
    let mut queue = QUEUE.lock();
    while let Some(lookup) = queue.lookups.pop_front() {
        MutexGuard::unlocked(&mut queue, || catch_unwind(AssertUnwindSafe(lookup)).ok());
    }
    queue.thread_count -= 1;
}
