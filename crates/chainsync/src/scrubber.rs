//! Scans the rest of the store after the first corrupt record.

use std::time::{Duration, Instant};

use crate::corruption::MAX_UNREPAIRED_COUNT;
use crate::reader::{BlockReader, LoadError, LoadPlan};

const MAX_READ_COUNT: u64 = 256;
const MAX_READ_LENGTH: usize = 1 << 20;
/// The scan is idle for this multiple of its busy time, which leaves most of the disk to the node.
const IDLE_FACTOR: u32 = 3;
const RECHECK_INTERVAL: Duration = Duration::from_millis(500);

/// Scans, and follows up on repairs, until the corruption log is stopped.
pub(crate) fn run_scrubber(reader: &BlockReader) {
    let (mut delay, mut recheck_at) = (Duration::ZERO, None);
    while reader.corruption.wait_for_work(delay) {
        let started_at = Instant::now();
        if started_at >= *recheck_at.get_or_insert(started_at + RECHECK_INTERVAL) {
            let failed_time = recheck_heights(reader);
            recheck_at = Some(Instant::now() + RECHECK_INTERVAL.max(10 * failed_time));
        }
        let min_delay = if advance_scan(reader) { Duration::ZERO } else { RECHECK_INTERVAL };
        delay = min_delay.max(IDLE_FACTOR * started_at.elapsed());
    }
}

/// Forgets the repaired heights, and reports the others again, which a new coordinator needs.
/// Returns the time spent on the others. Only that delays the next call, which the scan may await.
fn recheck_heights(reader: &BlockReader) -> Duration {
    let mut heights = reader.corruption.list_unrepaired_heights();
    let committed_height = reader.store.with(|store| store.get_commit_state().committed.height);
    let mut failed_time = Duration::ZERO;
    while let Some(&height) = heights.first() {
        let started_at = Instant::now();
        let max_count = (height..height + MAX_READ_COUNT).take_while(|it| heights.contains(it));
        let repaired_count = match check_blocks(reader, height, max_count.count() as u64) {
            Ok(count) => count,
            Err(LoadError::NoMemory | LoadError::Closed | LoadError::Io(_)) => 0,
            // A staged body that is missing was replaced by a reorg, or is in the window.
            Err(LoadError::Missing { .. }) if committed_height.is_some_and(|it| it < height) => 1,
            Err(error) => {
                reader.report_error(&error);
                0
            }
        };
        if repaired_count == 0 {
            failed_time += started_at.elapsed();
        }
        (height..height + repaired_count).for_each(|it| reader.corruption.record_repair(it));
        heights = heights.split_off(&(height + repaired_count.max(1)));
    }
    failed_time
}

/// Checks the next blocks. Returns false if the scan has ended or must wait.
fn advance_scan(reader: &BlockReader) -> bool {
    let status = reader.corruption.get_status();
    let end_height = reader.store.with(|store| store.get_commit_state().committed.height + 1);
    let (Some(height), Some(end_height)) = (status.scan_height, end_height) else { return false };
    if height >= end_height {
        tracing::warn!(found_blocks = status.found_blocks, "the scan of the store is complete");
        reader.corruption.set_scan_height(None);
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
        Err(_) if reader.corruption.is_unrepaired(height) => 1,
        Err(error) => {
            reader.report_error(&error);
            1
        }
    };
    reader.corruption.set_scan_height(Some(height + count));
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
