//! Keeps body writes from starving a commit in the disk's queue.
//!
//! An elevator scheduler serves a sequential stream for as long as it has a backlog, so the small
//! writes of a commit can wait for over a second. See `journal/store-writes.md`.

use parking_lot::{Condvar, Mutex};

/// Most body bytes in flight during a commit, except that one write is always allowed.
const MAX_BYTES_DURING_COMMIT: usize = 2 << 20;

#[derive(Debug, Default)]
struct State {
    is_committing: bool,
    bytes_in_flight: usize,
}

#[derive(Debug, Default)]
pub(crate) struct WriteGate {
    state: Mutex<State>,
    changed: Condvar,
}

impl WriteGate {
    /// Runs `write`, which writes `length` bytes, as soon as the limit allows it.
    pub(crate) fn run_write<T>(&self, length: usize, write: impl FnOnce() -> T) -> T {
        let mut state = self.state.lock();
        self.changed.wait_while(&mut state, |state| {
            let exceeds_limit = state.bytes_in_flight + length > MAX_BYTES_DURING_COMMIT;
            state.is_committing && state.bytes_in_flight > 0 && exceeds_limit
        });
        state.bytes_in_flight += length;
        drop(state);
        let result = write();
        self.state.lock().bytes_in_flight -= length;
        self.changed.notify_one();
        result
    }

    /// Starts or ends the limit.
    pub(crate) fn set_committing(&self, is_committing: bool) {
        self.state.lock().is_committing = is_committing;
        self.changed.notify_all();
    }
}
