//! Logs and counts corrupt records, and after the first one scans the rest of the store.

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use parking_lot::{Condvar, Mutex};
use serde::{Deserialize, Serialize};

use crate::reader::{BlockReader, LoadError, LoadPlan};

const MAX_READ_COUNT: u64 = 256;
const MAX_READ_LENGTH: usize = 1 << 20;
/// The scan is idle for this multiple of its busy time, which leaves most of the disk to the node.
const IDLE_FACTOR: u32 = 3;
/// The scan waits while this many heights are unrepaired, which bounds the repair queue.
const MAX_UNREPAIRED_COUNT: usize = 1024;
const RECHECK_INTERVAL: Duration = Duration::from_millis(500);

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

/// The record of corruption, and the control of the thread in [`run_scrubber`].
#[derive(Debug, Default)]
pub(crate) struct Scrubber {
    state: Mutex<State>,
    changed: Condvar,
}

impl Scrubber {
    /// Counts `height` once until it is repaired, and starts a scan unless one is running.
    pub(crate) fn record_corruption(&self, height: u64, cause: &str) {
        let mut state = self.state.lock();
        let has_room = state.unrepaired_heights.len() < 2 * MAX_UNREPAIRED_COUNT;
        if has_room && state.unrepaired_heights.insert(height) {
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

    pub(crate) fn stop(&self) {
        self.state.lock().is_stopping = true;
        self.changed.notify_one();
    }

    /// Waits for `delay`, and then until there is work. Returns false once the node stops.
    fn wait_for_work(&self, delay: Duration) -> bool {
        let mut state = self.state.lock();
        self.changed.wait_while_for(&mut state, |state| !state.is_stopping, delay);
        self.changed.wait_while(&mut state, |state| {
            !state.is_stopping && state.scan_height.is_none() && state.unrepaired_heights.is_empty()
        });
        !state.is_stopping
    }
}

/// Scans, and follows up on repairs, until [`Scrubber::stop`].
pub(crate) fn run_scrubber(reader: &BlockReader) {
    let (mut delay, mut recheck_at) = (Duration::ZERO, None);
    while reader.scrubber.wait_for_work(delay) {
        let started_at = Instant::now();
        if started_at >= *recheck_at.get_or_insert(started_at + RECHECK_INTERVAL) {
            recheck_heights(reader);
            recheck_at = Some(Instant::now() + RECHECK_INTERVAL.max(10 * started_at.elapsed()));
        }
        let min_delay = if advance_scan(reader) { Duration::ZERO } else { RECHECK_INTERVAL };
        delay = min_delay.max(IDLE_FACTOR * started_at.elapsed());
    }
}

/// Forgets the repaired heights, and reports the others again, which a new coordinator needs.
fn recheck_heights(reader: &BlockReader) {
    let heights = reader.scrubber.state.lock().unrepaired_heights.clone();
    let committed_height = reader.store.with(|store| store.get_commit_state().committed.height);
    for height in heights {
        let is_repaired = match check_blocks(reader, height, 1) {
            Ok(_) => true,
            Err(LoadError::NoMemory | LoadError::Closed | LoadError::Io(_)) => false,
            // A staged body that is missing was replaced by a reorg, or is in the window.
            Err(LoadError::Missing { .. }) if committed_height.is_some_and(|it| it < height) => {
                true
            }
            Err(error) => {
                reader.report_error(&error);
                false
            }
        };
        if is_repaired {
            reader.scrubber.state.lock().unrepaired_heights.remove(&height);
        }
    }
}

/// Checks the next blocks. Returns false if the scan has ended or must wait.
fn advance_scan(reader: &BlockReader) -> bool {
    let status = reader.scrubber.get_status();
    let end_height = reader.store.with(|store| store.get_commit_state().committed.height + 1);
    let (Some(height), Some(end_height)) = (status.scan_height, end_height) else { return false };
    if height >= end_height {
        tracing::warn!(found_blocks = status.found_blocks, "the scan of the store is complete");
        reader.scrubber.state.lock().scan_height = None;
        return false;
    }
    if status.unrepaired_blocks >= MAX_UNREPAIRED_COUNT as u64 {
        return false;
    }
    let count = match check_blocks(reader, height, MAX_READ_COUNT.min(end_height - height)) {
        Ok(count) => count,
        Err(LoadError::NoMemory | LoadError::Closed) => return false,
        // Reopening the store, as other readers have it done, would only repeat the error.
        Err(LoadError::Io(error)) => {
            tracing::warn!(height, %error, "the scan cannot read a block");
            1
        }
        // A second report could arrive after the repair, and repeat it.
        Err(_) if reader.scrubber.state.lock().unrepaired_heights.contains(&height) => 1,
        Err(error) => {
            reader.report_error(&error);
            1
        }
    };
    reader.scrubber.state.lock().scan_height = Some(height + count);
    true
}

/// Reads from 1 to `max_count` headers, and their bodies unless they are pruned. Returns their
/// number. An error about a record concerns the block at `first_height`.
fn check_blocks(reader: &BlockReader, first_height: u64, max_count: u64) -> Result<u64, LoadError> {
    let state = reader.read_store(|store| Ok(store.get_commit_state()))?;
    let has_body = state.holds_body(first_height);
    let heights = first_height..first_height + max_count;
    let count = heights.take_while(|height| state.holds_body(*height) == has_body).count();
    let result = if has_body {
        let plan = LoadPlan::new(reader, first_height, count, MAX_READ_LENGTH);
        plan.and_then(|plan| plan.reserve_and_load(reader)).map(|bodies| bodies.ranges.len())
    } else {
        reader.read_headers(first_height, count).map(|records| records.len())
    };
    match result {
        Err(LoadError::CorruptHeader { height } | LoadError::CorruptBody { height })
            if height > first_height =>
        {
            check_blocks(reader, first_height, height - first_height)
        }
        result => result.map(|count| count as u64),
    }
}
