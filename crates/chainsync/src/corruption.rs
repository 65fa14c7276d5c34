//! Logs and counts corrupt records.

use std::collections::BTreeSet;
use std::time::Duration;

use parking_lot::{Condvar, Mutex};
use serde::{Deserialize, Serialize};

/// The scan waits while this many heights are unrepaired, which bounds the repair queue.
pub(crate) const MAX_UNREPAIRED_COUNT: usize = 1024;

/// The corruption that a node has found in its store since it started.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct CorruptionStatus {
    /// Blocks whose header or body was corrupt or missing.
    pub found_blocks: u64,
    /// Those of them that are not repaired yet.
    pub unrepaired_blocks: u64,
    /// The next height of the background scan, while it runs.
    pub scan_height: Option<u64>,
}

#[derive(Debug, Default)]
struct State {
    unrepaired_heights: BTreeSet<u64>,
    found_count: u64,
    scan_height: Option<u64>,
    has_scanned: bool,
    is_stopping: bool,
}

/// The record of corruption. The scrubber waits on it for work.
#[derive(Debug, Default)]
pub(crate) struct CorruptionLog {
    state: Mutex<State>,
    changed: Condvar,
}

impl CorruptionLog {
    /// Counts `height` once until it is repaired, and starts a scan unless one is running.
    pub(crate) fn record_corruption(&self, height: u64, cause: &str) {
        let mut state = self.state.lock();
        let has_capacity = state.unrepaired_heights.len() < 2 * MAX_UNREPAIRED_COUNT;
        if has_capacity && state.unrepaired_heights.insert(height) {
            tracing::warn!(height, "{cause}; fetching it again");
            state.found_count += 1;
            self.start_scan(&mut state);
        }
    }

    /// Starts a scan unless the node has started one before.
    pub(crate) fn start_first_scan(&self) {
        let mut state = self.state.lock();
        if !state.has_scanned {
            self.start_scan(&mut state);
        }
    }

    fn start_scan(&self, state: &mut State) {
        if state.scan_height.is_none() {
            tracing::warn!("scanning the store for more corruption");
            (state.scan_height, state.has_scanned) = (Some(0), true);
            self.changed.notify_one();
        }
    }

    pub(crate) fn get_status(&self) -> CorruptionStatus {
        let state = self.state.lock();
        CorruptionStatus {
            found_blocks: state.found_count,
            unrepaired_blocks: state.unrepaired_heights.len() as u64,
            scan_height: state.scan_height,
        }
    }

    pub(crate) fn list_unrepaired_heights(&self) -> BTreeSet<u64> {
        self.state.lock().unrepaired_heights.clone()
    }

    pub(crate) fn is_unrepaired(&self, height: u64) -> bool {
        self.state.lock().unrepaired_heights.contains(&height)
    }

    pub(crate) fn record_repair(&self, height: u64) {
        self.state.lock().unrepaired_heights.remove(&height);
    }

    /// Moves the scan to `height`; `None` ends it.
    pub(crate) fn set_scan_height(&self, height: Option<u64>) {
        self.state.lock().scan_height = height;
    }

    pub(crate) fn stop(&self) {
        self.state.lock().is_stopping = true;
        self.changed.notify_one();
    }

    /// Waits for `delay`, and then until there is work. Returns false once the node stops.
    pub(crate) fn wait_for_work(&self, delay: Duration) -> bool {
        let mut state = self.state.lock();
        self.changed.wait_while_for(&mut state, |state| !state.is_stopping, delay);
        self.changed.wait_while(&mut state, |state| {
            !state.is_stopping && state.scan_height.is_none() && state.unrepaired_heights.is_empty()
        });
        !state.is_stopping
    }
}
