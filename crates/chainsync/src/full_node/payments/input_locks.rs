//! Orders the submissions to the full node that spend the same output.
//!
//! The full node does not tell which of two concurrent payments it accepted first, and the log must
//! know which of them replaced the other. And the replay must not submit an original between the
//! acceptance of its replacement and the record of that.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use bitcoin::OutPoint;
use parking_lot::Mutex;
use tokio::sync::Notify;

/// A request that takes longer, as on a lost connection, no longer blocks the replay of its inputs.
const MAX_LOCK_TIME: Duration = Duration::from_secs(10);

#[derive(Debug, Default)]
pub(super) struct InputLocks {
    lock_times: Mutex<BTreeMap<OutPoint, Instant>>,
    unlocked: Notify,
}

#[derive(Debug)]
pub(super) struct InputGuard<'a> {
    locks: &'a InputLocks,
    inputs: BTreeSet<OutPoint>,
}

impl InputLocks {
    /// Returns a guard without inputs.
    pub(super) fn create_guard(&self) -> InputGuard<'_> {
        InputGuard { locks: self, inputs: BTreeSet::new() }
    }

    /// Waits until no guard has one of `inputs`, and takes them all at once.
    pub(super) async fn lock_inputs(&self, inputs: Vec<OutPoint>) -> InputGuard<'_> {
        let mut guard = self.create_guard();
        loop {
            let unlocked = self.unlocked.notified();
            if guard.try_insert(&inputs, Duration::MAX) {
                return guard;
            }
            unlocked.await;
        }
    }
}

impl InputGuard<'_> {
    /// Also takes `inputs`, unless another guard has taken one within [`MAX_LOCK_TIME`].
    pub(super) fn try_extend(&mut self, inputs: &[OutPoint]) -> bool {
        self.try_insert(inputs, MAX_LOCK_TIME)
    }

    fn try_insert(&mut self, inputs: &[OutPoint], max_lock_time: Duration) -> bool {
        let (mut lock_times, now) = (self.locks.lock_times.lock(), Instant::now());
        let is_locked = |input: &OutPoint| {
            !self.inputs.contains(input)
                && lock_times.get(input).is_some_and(|time| now - *time < max_lock_time)
        };
        if inputs.iter().any(is_locked) {
            return false;
        }
        for input in inputs {
            lock_times.entry(*input).or_insert_with(|| {
                self.inputs.insert(*input);
                now
            });
        }
        true
    }
}

impl Drop for InputGuard<'_> {
    fn drop(&mut self) {
        let mut lock_times = self.locks.lock_times.lock();
        self.inputs.iter().for_each(|input| _ = lock_times.remove(input));
        self.locks.unlocked.notify_waiters();
    }
}
