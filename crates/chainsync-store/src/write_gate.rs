//! Keeps body writes from starving a commit in the disk's queue.
//!
//! An elevator scheduler serves a sequential stream for as long as it has a backlog, so the small
//! writes of a commit can wait for over a second. See `journal/store-writes.md`.

use std::time::{Duration, Instant};

use parking_lot::{Condvar, Mutex};

/// Most body bytes in flight during a commit, except that one write may be longer.
const MAX_BYTES_DURING_COMMIT: usize = 2 << 20;
/// A commit that has lasted this long gets the disk for itself. On a slow disk each of its serial
/// operations would otherwise wait for a further write.
const MAX_SHARED_TIME: Duration = Duration::from_secs(2);

#[derive(Debug, Default)]
struct State {
    commit_started_at: Option<Instant>,
    bytes_in_flight: usize,
}

impl State {
    fn admits_write(&self, length: usize, now: Instant) -> bool {
        let fits =
            self.bytes_in_flight == 0 || self.bytes_in_flight + length <= MAX_BYTES_DURING_COMMIT;
        self.commit_started_at.is_none_or(|start| fits && now < start + MAX_SHARED_TIME)
    }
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
        self.changed.wait_while(&mut state, |state| !state.admits_write(length, Instant::now()));
        state.bytes_in_flight += length;
        drop(state);
        let result = write();
        self.state.lock().bytes_in_flight -= length;
        self.changed.notify_one();
        result
    }

    /// Starts or ends the limit.
    pub(crate) fn set_committing(&self, is_committing: bool) {
        self.state.lock().commit_started_at = is_committing.then(Instant::now);
        self.changed.notify_all();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Bug 3704.
    #[test]
    fn slow_commit_admits_no_write() {
        let start = Instant::now();
        let mut state = State { commit_started_at: Some(start), bytes_in_flight: 0 };
        assert!(state.admits_write(8 << 20, start));
        assert!(!state.admits_write(1, start + MAX_SHARED_TIME));
        state.commit_started_at = None;
        assert!(state.admits_write(8 << 20, start + MAX_SHARED_TIME));
    }
}
