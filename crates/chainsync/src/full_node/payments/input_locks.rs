//! Orders the submissions to the full node, and the first records, that spend the same output.
//!
//! The full node does not tell which of two concurrent payments it accepted first, and the log must
//! know which of them replaced the other. And the replay must not submit an original between the
//! acceptance of its replacement and the record of that.

use std::collections::BTreeSet;
use std::sync::Arc;

use bitcoin::OutPoint;
use parking_lot::Mutex;
use tokio::sync::Notify;

#[derive(Debug, Default)]
pub(super) struct InputLocks {
    locked_inputs: Mutex<BTreeSet<OutPoint>>,
    unlocked: Notify,
}

/// Its owner must not wait for further inputs.
#[derive(Debug)]
pub(super) struct InputGuard {
    locks: Arc<InputLocks>,
    inputs: BTreeSet<OutPoint>,
}

impl InputLocks {
    /// Returns a guard without inputs.
    pub(super) fn create_guard(self: &Arc<Self>) -> InputGuard {
        InputGuard { locks: self.clone(), inputs: BTreeSet::new() }
    }

    /// Waits until no guard has one of `inputs`, and takes them all at once.
    pub(super) async fn lock_inputs(self: &Arc<Self>, inputs: Vec<OutPoint>) -> InputGuard {
        let mut guard = self.create_guard();
        loop {
            let unlocked = self.unlocked.notified();
            if guard.try_extend(&inputs) {
                return guard;
            }
            unlocked.await;
        }
    }
}

impl InputGuard {
    /// Also takes `inputs`, unless another guard has one of them.
    pub(super) fn try_extend(&mut self, inputs: &[OutPoint]) -> bool {
        let mut locked_inputs = self.locks.locked_inputs.lock();
        if inputs.iter().any(|it| locked_inputs.contains(it) && !self.inputs.contains(it)) {
            return false;
        }
        locked_inputs.extend(inputs);
        self.inputs.extend(inputs);
        true
    }

    /// Returns a guard of those of `inputs` that this one lacks, unless a third has one of them.
    pub(super) fn try_lock_others(&self, inputs: impl Iterator<Item = OutPoint>) -> Option<Self> {
        let mut guard = self.locks.create_guard();
        let inputs = Vec::from_iter(inputs.filter(|input| !self.inputs.contains(input)));
        guard.try_extend(&inputs).then_some(guard)
    }
}

impl Drop for InputGuard {
    fn drop(&mut self) {
        let mut locked_inputs = self.locks.locked_inputs.lock();
        self.inputs.iter().for_each(|input| _ = locked_inputs.remove(input));
        self.locks.unlocked.notify_waiters();
    }
}
