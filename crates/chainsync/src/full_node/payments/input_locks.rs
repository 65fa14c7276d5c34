//! Orders the endpoint's requests that spend the same output.
//!
//! The full node does not tell which of two concurrent payments it accepted first, and the log must
//! know which of them replaced the other.

use std::collections::BTreeSet;

use bitcoin::OutPoint;
use parking_lot::Mutex;
use tokio::sync::Notify;

#[derive(Debug, Default)]
pub(super) struct InputLocks {
    locked_inputs: Mutex<BTreeSet<OutPoint>>,
    unlocked: Notify,
}

#[derive(Debug)]
pub(super) struct InputGuard<'a> {
    locks: &'a InputLocks,
    inputs: Vec<OutPoint>,
}

impl InputLocks {
    /// Waits until no guard has one of `inputs`, and takes them all at once.
    pub(super) async fn lock_inputs(&self, inputs: Vec<OutPoint>) -> InputGuard<'_> {
        loop {
            let unlocked = self.unlocked.notified();
            if self.try_insert(&inputs) {
                return InputGuard { locks: self, inputs };
            }
            unlocked.await;
        }
    }

    fn try_insert(&self, inputs: &[OutPoint]) -> bool {
        let mut locked_inputs = self.locked_inputs.lock();
        let is_free = !inputs.iter().any(|input| locked_inputs.contains(input));
        if is_free {
            locked_inputs.extend(inputs);
        }
        is_free
    }
}

impl Drop for InputGuard<'_> {
    fn drop(&mut self) {
        let mut locked_inputs = self.locks.locked_inputs.lock();
        self.inputs.iter().for_each(|input| _ = locked_inputs.remove(input));
        self.locks.unlocked.notify_waiters();
    }
}
