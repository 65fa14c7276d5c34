//! Delays a rollback or a reorg until the payment log has captured a newer listing of the mempool.
//! Only the payments that bypass the endpoint and ZMQ need that.

use std::time::{Duration, Instant};

use parking_lot::{Condvar, Mutex};

const MAX_ROLLBACK_DELAY: Duration = Duration::from_secs(5);
/// Calls of other clients may occupy all RPC threads of the full node until it has a new tip.
const MAX_REORG_DELAY: Duration = Duration::from_secs(10);

#[derive(Debug, Default)]
struct State {
    requested_at: Option<Instant>,
    /// The start of the last listing that is logged, or that cannot be.
    captured_at: Option<Instant>,
    /// Since when the full node's tip is not on the offered chain.
    diverged_at: Option<Instant>,
}

#[derive(Debug, Default)]
pub(crate) struct CaptureBarrier {
    state: Mutex<State>,
    changed: Condvar,
}

#[cfg_attr(not(feature = "full-node"), allow(dead_code))]
impl CaptureBarrier {
    /// Returns whether the other branch must still be withheld from the full node, if `is_diverged`.
    pub(crate) fn delay_reorg(&self, is_diverged: bool) -> bool {
        let state = &mut *self.state.lock();
        state.diverged_at.take_if(|_| !is_diverged);
        if is_diverged && state.diverged_at.is_none() {
            tracing::info!("listing the mempool before a reorg");
            state.diverged_at = Some(Instant::now());
            state.requested_at = state.diverged_at;
            self.changed.notify_all();
        }
        state.captured_at < state.diverged_at.filter(|time| time.elapsed() < MAX_REORG_DELAY)
    }

    /// Blocks until a new capture, or for [`MAX_ROLLBACK_DELAY`].
    pub(super) fn delay_rollback(&self) {
        tracing::info!("listing the mempool before a rollback");
        let (mut state, now) = (self.state.lock(), Some(Instant::now()));
        state.requested_at = now;
        self.changed.notify_all();
        self.changed.wait_while_for(&mut state, |it| it.captured_at < now, MAX_ROLLBACK_DELAY);
    }

    pub(super) fn is_requested(&self) -> bool {
        let state = self.state.lock();
        state.captured_at < state.requested_at
    }

    /// Blocks until there is a request from after `polled_at`, or for `timeout`.
    pub(super) fn wait_for_request(&self, polled_at: Instant, timeout: Duration) {
        let is_idle = |state: &mut State| state.requested_at < Some(polled_at);
        self.changed.wait_while_for(&mut self.state.lock(), is_idle, timeout);
    }

    pub(super) fn record_capture(&self, listed_at: Instant) {
        let state = &mut *self.state.lock();
        state.captured_at = state.captured_at.max(Some(listed_at));
        self.changed.notify_all();
    }
}
