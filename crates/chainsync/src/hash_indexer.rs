//! Keeps the index of hashes up to date, on its own thread.

use std::sync::Weak;
use std::time::{Duration, Instant};

use chainsync_core::SyncState;

use crate::driver::Control;

const IDLE_DELAY: Duration = Duration::from_millis(250);
const RETRY_DELAY: Duration = Duration::from_secs(10);
/// Indexing waits this long for a starting node to be ready, whose reads would queue behind its own.
const MAX_START_DELAY: Duration = Duration::from_secs(15);
/// A longer step has waited for the disk, and is followed by this multiple of its time without reads.
const MAX_CACHED_STEP_TIME: Duration = Duration::from_millis(500);
const DISK_IDLE_FACTOR: u32 = 9;
const MAX_DISK_DELAY: Duration = Duration::from_secs(60);
/// Indexing waits while more blocks per second are committed, because it would compete with that sync
/// for a core and the store's locks. See `journal/hash-index.md`.
const MAX_COMMIT_RATE: f64 = 100_000.0;

/// Runs until the node has ended. It takes at most half of a core.
pub(crate) fn run_hash_indexer(control: &Weak<Control>) {
    let (mut sampled_at, mut sampled_height) = (Instant::now(), u64::MAX);
    let mut start_at = Instant::now() + MAX_START_DELAY;
    while let Some(control) = control.upgrade().filter(|it| it.outcome.get().is_none()) {
        let started_at = Instant::now();
        let committed_height = control.status.borrow().sync.committed.height;
        if control.status.borrow().sync.state == SyncState::Synced {
            start_at = started_at;
        }
        let max_count = MAX_COMMIT_RATE * sampled_at.elapsed().max(IDLE_DELAY).as_secs_f64();
        let is_deferred = committed_height.saturating_sub(sampled_height) as f64 > max_count;
        if sampled_at.elapsed() >= IDLE_DELAY || committed_height < sampled_height {
            (sampled_at, sampled_height) = (started_at, committed_height);
        }
        let result = control.reader().store.with(|store| {
            let may_advance =
                started_at >= start_at && !is_deferred && store.check_health().is_ok();
            if may_advance { control.reader().hash_index.advance(store) } else { Ok(false) }
        });
        let delay = match result {
            Some(Ok(true)) if started_at.elapsed() > MAX_CACHED_STEP_TIME => {
                MAX_DISK_DELAY.min(DISK_IDLE_FACTOR * started_at.elapsed())
            }
            Some(Ok(true)) => started_at.elapsed().min(IDLE_DELAY),
            Some(Ok(false)) | None => IDLE_DELAY,
            Some(Err(error)) => {
                tracing::warn!(%error, "cannot extend the index of block hashes");
                RETRY_DELAY
            }
        };
        drop(control);
        std::thread::sleep(delay);
    }
}
