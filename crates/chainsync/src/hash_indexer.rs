//! Keeps the index of hashes up to date, on its own thread.

use std::sync::Weak;
use std::time::{Duration, Instant};

use crate::driver::Control;

const IDLE_DELAY: Duration = Duration::from_millis(250);
const RETRY_DELAY: Duration = Duration::from_secs(10);

/// Runs until the node has ended. It takes at most half of a core.
pub(crate) fn run_hash_indexer(control: &Weak<Control>) {
    while let Some(control) = control.upgrade().filter(|it| it.outcome.get().is_none()) {
        let started_at = Instant::now();
        let result = control.reader().store.with(|store| {
            store.check_health().map_or(Ok(false), |()| control.hash_index.advance(store))
        });
        let delay = match result {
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
