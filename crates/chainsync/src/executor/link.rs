//! The state through which the driver directs the executor's thread.

use std::ops::RangeInclusive;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use chainsync_core::{DepthLimits, Event, ExecutorStart};
use parking_lot::{Condvar, Mutex};

use crate::Acknowledgement;
use crate::input::{Input, InputSender};

/// The content of an `Action::Execute`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct Grant {
    pub(crate) height: u64,
    pub(crate) staged_height: u64,
    /// The height of the last checkpoint on the selected chain.
    pub(crate) checkpoint_height: u64,
    pub(crate) epoch: u64,
}

/// What the executor's thread is to do.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct Directive {
    /// The session whose coordinator is running.
    pub(crate) session: Option<u64>,
    pub(crate) grant: Option<Grant>,
    pub(crate) depth_limits: DepthLimits,
    /// The first and the last height of the stored blocks that may be offered as unconfirmed.
    pub(crate) unconfirmed_heights: Option<(u64, u64)>,
    /// Each change asks for a new `Event::ExecutorReady`.
    pub(crate) restart_count: u64,
    /// The order for an executor without a state.
    pub(crate) start: ExecutorStart,
    pub(crate) is_stopping: bool,
}

#[derive(Debug, Default)]
struct State {
    directive: Directive,
    /// Interrupts that the coordinator has not handled yet. Its grants until then are stale.
    pending_interrupt_count: usize,
    last_epoch: u64,
    min_epoch: u64,
}

/// Holds only the latest grant, so nothing queues up while the executor is blocked.
#[derive(Debug, Default)]
pub(crate) struct ExecutorLink {
    state: Mutex<State>,
    changed: Condvar,
    pub(crate) acknowledgement: Mutex<Acknowledgement>,
    pub(super) takes_unconfirmed_blocks: AtomicBool,
    /// Whether the node has ended without the executor, whose state another owner may now use.
    pub(crate) is_abandoned: Arc<AtomicBool>,
}

impl ExecutorLink {
    fn update(&self, change: impl FnOnce(&mut State)) {
        change(&mut self.state.lock());
        self.changed.notify_one();
    }

    /// Restarts the executor for the coordinator of `session`, or pauses it.
    pub(crate) fn attach(&self, session: Option<u64>) {
        let directive = Directive { session, ..Directive::default() };
        self.update(|state| *state = State { directive, ..State::default() });
    }

    pub(crate) fn stop(&self) {
        self.update(|state| state.directive = Directive { is_stopping: true, ..<_>::default() });
    }

    pub(crate) fn set_start(&self, start: ExecutorStart) {
        if self.get_directive().start != start {
            self.update(|state| state.directive.start = start);
        }
    }

    pub(crate) fn set_depth_limits(&self, limits: DepthLimits) {
        if self.get_directive().depth_limits != limits {
            self.update(|state| state.directive.depth_limits = limits);
        }
    }

    pub(crate) fn set_grant(&self, grant: Grant) {
        self.update(|state| {
            state.last_epoch = grant.epoch;
            if state.pending_interrupt_count == 0 && grant.epoch >= state.min_epoch {
                state.directive.grant = Some(grant);
            }
        });
    }

    /// Sets [`Directive::unconfirmed_heights`], if the executor takes such blocks.
    pub(crate) fn update_tip(&self, get_heights: impl FnOnce() -> Option<RangeInclusive<u64>>) {
        if !self.takes_unconfirmed_blocks.load(Relaxed) {
            return;
        }
        let (heights, mut state) =
            (get_heights().map(RangeInclusive::into_inner), self.state.lock());
        if state.pending_interrupt_count == 0 && state.directive.unconfirmed_heights != heights {
            state.directive.unconfirmed_heights = heights;
            self.changed.notify_one();
        }
    }

    /// Records the last checkpoint on the selected chain after a change of the anchor.
    pub(crate) fn lower_checkpoint_height(&self, height: u64) {
        self.update(|state| {
            if let Some(grant) = &mut state.directive.grant {
                grant.checkpoint_height = grant.checkpoint_height.min(height);
            }
        });
    }

    /// Stops the preparation of the blocks above `fork_height`, which are replaced.
    pub(crate) fn handle_reorg(&self, fork_height: u64) {
        self.update(|state| {
            if let Some(grant) = &mut state.directive.grant {
                grant.staged_height = grant.staged_height.min(fork_height);
            }
        });
    }

    pub(crate) fn restart_executor(&self) {
        self.update(|state| {
            (state.directive.grant, state.directive.unconfirmed_heights) = (None, None);
            state.directive.restart_count += 1;
        });
    }

    /// Called by the driver just before the coordinator handles the interrupt `event`.
    pub(crate) fn finish_interrupt(&self, event: &Event) {
        let mut state = self.state.lock();
        state.pending_interrupt_count = state.pending_interrupt_count.saturating_sub(1);
        match event {
            Event::ExecutionRejected { .. } => state.min_epoch = state.last_epoch + 1,
            Event::ExecutorReady { .. } => state.min_epoch = 0,
            _ => {}
        }
    }

    /// Sends an event after which the executor waits for a new grant.
    pub(crate) fn interrupt_execution(&self, inputs: &InputSender, event: Event) {
        let mut state = self.state.lock();
        if state.directive.session == inputs.session() {
            (state.directive.grant, state.directive.unconfirmed_heights) = (None, None);
            state.pending_interrupt_count += 1;
            inputs.send(Input::ExecutorInterrupt(event));
        }
    }

    pub(crate) fn get_directive(&self) -> Directive {
        self.state.lock().directive
    }

    /// Waits until the directive differs from `previous`, for at most `timeout`.
    pub(crate) fn wait_for_change(&self, previous: Directive, timeout: Duration) {
        let is_unchanged = |state: &mut State| state.directive == previous;
        self.changed.wait_while_for(&mut self.state.lock(), is_unchanged, timeout);
    }
}
