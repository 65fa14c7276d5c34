//! Delays the removal of committed payments until the requests that preceded the commit are logged.
//!
//! The full node may have accepted a replacement just before a block had its original. That
//! replacement is void only if the log still has the original at its record.

use std::sync::{Arc, Weak};

use parking_lot::Mutex;

#[derive(Debug, Default)]
struct State {
    /// Each request that has started since the last `pending` holds a reference.
    epoch: Arc<()>,
    /// A committed height, and the requests that may have preceded it.
    pending: Option<(u64, Weak<()>)>,
    passed_height: u64,
}

#[derive(Debug, Default)]
pub(super) struct CommitBarrier(Mutex<State>);

impl CommitBarrier {
    /// The result must live from before a request is passed on until its payments are logged.
    #[must_use]
    pub(super) fn register_request(&self) -> Arc<()> {
        self.0.lock().epoch.clone()
    }

    /// Returns the height up to which blocks may remove payments.
    pub(super) fn limit_height(&self, committed_height: u64) -> u64 {
        let State { epoch, pending, passed_height } = &mut *self.0.lock();
        while *passed_height != committed_height {
            let start_epoch = || (committed_height, Arc::downgrade(&std::mem::take(epoch)));
            let (height, requests) = pending.get_or_insert_with(start_epoch);
            if requests.strong_count() > 0 {
                break;
            }
            (*passed_height, *pending) = (*height, None);
        }
        committed_height.min(*passed_height)
    }
}
