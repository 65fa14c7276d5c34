//! Looks for damage that no reader has met, in three ways:
//!
//! - the *inventory* finds unlinked headers, lost index entries and missing or short segments, and
//!   reads no body;
//! - the *scan* reads every block, after any find;
//! - the *periodic scan* does the same at all other times, far more slowly.

mod inventory;

use std::time::{Duration, Instant};

use chainsync_store::Store;

pub(crate) use self::inventory::HeaderCheck;
use self::inventory::Inventory;
use crate::corruption::MAX_UNREPAIRED_COUNT;
use crate::reader::{BlockReader, LoadError, LoadPlan};

const MAX_READ_COUNT: u64 = 256;
const MAX_READ_LENGTH: usize = 1 << 20;
/// The scan is idle for this multiple of its busy time, which leaves most of the disk to the node.
const IDLE_FACTOR: u32 = 3;
const PERIODIC_IDLE_FACTOR: u32 = 49;
/// Bounds the idle time after a step that a pause of the process or of the disk has stretched.
const MAX_PERIODIC_DELAY: Duration = Duration::from_secs(10);
/// The time from the end of an inventory, or of a periodic scan, to the start of the next.
const PASS_INTERVAL: Duration = Duration::from_secs(60);
const RECHECK_INTERVAL: Duration = Duration::from_millis(500);

/// The position of the periodic scan.
#[derive(Debug)]
struct Cursor {
    height: u64,
    due_at: Instant,
}

impl Cursor {
    fn new(height: u64, delay: Duration) -> Self {
        Self { height, due_at: Instant::now() + delay }
    }
}

/// Scans, and follows up on repairs, until the corruption log is stopped. `header_check` is that of the
/// first inventory.
pub(crate) fn run_scrubber(reader: &BlockReader, header_check: HeaderCheck) {
    let (mut delay, mut recheck_at) = (Duration::ZERO, Instant::now() + RECHECK_INTERVAL);
    let mut inventory = Inventory::new(Duration::ZERO, header_check);
    reader.store.with(|it| reader.corruption.load_work(it.get_directory(), it.get_header_count()));
    // A random start covers the store of a node that restarts more often than a pass takes.
    let chunk_index = rand::random_range(0..=get_end_height(reader).unwrap_or(0) / MAX_READ_COUNT);
    let mut periodic_scan = Cursor::new(chunk_index * MAX_READ_COUNT, MAX_PERIODIC_DELAY);
    // That pass is only a part of the store, so the next follows at once.
    let mut pass_interval = Duration::ZERO;
    while reader.corruption.wait_for_work(delay) {
        if reader.corruption.take_inventory_request() {
            inventory = Inventory::new(Duration::ZERO, HeaderCheck::BeforeReady);
        }
        let started_at = Instant::now();
        delay = RECHECK_INTERVAL;
        let Some(end_height) = get_end_height(reader) else { continue };
        if started_at >= recheck_at {
            reader.store.with(|store| reader.corruption.save_work(store.get_directory()));
            let failed_time = recheck_heights(reader);
            recheck_at = Instant::now() + RECHECK_INTERVAL.max(10 * failed_time);
        }
        if reader.corruption.get_status().unrepaired_blocks >= MAX_UNREPAIRED_COUNT as u64 {
            continue;
        }
        if started_at >= inventory.due_at {
            inventory.advance(reader, end_height);
            delay = Duration::ZERO;
        } else if advance_scan(reader, end_height) {
            delay = IDLE_FACTOR * started_at.elapsed();
        } else {
            if periodic_scan.height >= end_height {
                periodic_scan =
                    Cursor::new(0, std::mem::replace(&mut pass_interval, PASS_INTERVAL));
            } else if started_at >= periodic_scan.due_at {
                periodic_scan = advance_periodic_scan(reader, periodic_scan.height, end_height);
            }
            delay = delay.min(periodic_scan.due_at.saturating_duration_since(Instant::now()));
        }
        delay = delay.min(inventory.due_at.saturating_duration_since(Instant::now()));
    }
}

/// Returns the height above the last header, unless the store has failed and can repair nothing.
fn get_end_height(reader: &BlockReader) -> Option<u64> {
    reader.store.with(|store| store.check_health().map(|()| store.get_header_count()))?.ok()
}

fn advance_periodic_scan(reader: &BlockReader, height: u64, end_height: u64) -> Cursor {
    let started_at = Instant::now();
    let Some(count) = scan_blocks(reader, height, end_height) else {
        return Cursor::new(height, RECHECK_INTERVAL);
    };
    Cursor::new(height + count, MAX_PERIODIC_DELAY.min(PERIODIC_IDLE_FACTOR * started_at.elapsed()))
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
            // A reorg has removed the header.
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
fn advance_scan(reader: &BlockReader, end_height: u64) -> bool {
    let status = reader.corruption.get_status();
    let Some(height) = status.scan_height else { return false };
    if height >= end_height {
        tracing::warn!(found_blocks = status.found_blocks, "the scan of the store is complete");
        reader.corruption.set_scan_height(None);
        return false;
    }
    let Some(count) = scan_blocks(reader, height, end_height) else { return false };
    reader.corruption.set_scan_height(Some(height + count));
    true
}

/// Checks some blocks from `height`, and reports the first if it is damaged. Returns their number,
/// or `None` if the call must be repeated later.
fn scan_blocks(reader: &BlockReader, height: u64, end_height: u64) -> Option<u64> {
    match check_blocks(reader, height, MAX_READ_COUNT.min(end_height - height)) {
        Ok(count) => return Some(count),
        Err(LoadError::NoMemory | LoadError::Closed) => return None,
        // Reopening the store, as other readers have it done, would only repeat the error.
        Err(LoadError::Io(error)) => tracing::warn!(height, %error, "the scan cannot read a block"),
        // `recheck_heights` repeats the report.
        Err(_) if reader.corruption.is_unrepaired(height) => {}
        Err(error) => reader.report_error(&error),
    }
    Some(1)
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
    let result = match result {
        // A staged body that is missing was replaced by a reorg, or is yet to be downloaded.
        Err(LoadError::Missing { .. }) if first_height > state.committed.height => {
            count_absent_bodies(reader, first_height, count)
        }
        result => result,
    };
    match result {
        Err(LoadError::CorruptHeader { height } | LoadError::CorruptBody { height, .. })
            if height > first_height =>
        {
            check_blocks(reader, first_height, height - first_height)
        }
        result => result.map(|count| count as u64),
    }
}

/// Returns how many of the `count` blocks from `first_height` precede the next stored body, or 1.
fn count_absent_bodies(
    reader: &BlockReader,
    first_height: u64,
    count: usize,
) -> Result<usize, LoadError> {
    let headers = reader.read_headers(first_height, count)?;
    let locate = |store: &Store| store.locate_bodies(first_height, &headers).map_err(LoadError::Io);
    Ok(reader.read_store(locate)?.iter().take_while(|location| location.is_none()).count().max(1))
}
