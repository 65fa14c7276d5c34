//! Pruned bodies that a sidecar fetches again for its full node, and holds only in memory.
//!
//! A full node that has loaded a UTXO snapshot validates the old blocks while it follows the tip.
//! The store holds one range of heights, so it would have to keep everything above them.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;
use std::time::{Duration, Instant};

use chainsync_core::{Chain, Memory};
use parking_lot::Mutex;

use crate::bodies::Bodies;

/// Most bodies that are fetched ahead of a request. As many earlier ones are kept.
const MAX_READ_AHEAD_COUNT: usize = 64;
/// A request fails once no body has arrived for this long, so that the ones behind it are served.
const FETCH_TIMEOUT: Duration = Duration::from_secs(15);
/// The memory is freed once nothing has been requested for this long.
const IDLE_TIMEOUT: Duration = Duration::from_secs(30);

/// The state of a request.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Fetch {
    /// Whether the request must wait.
    pub(crate) is_pending: bool,
    /// Whether [`PrunedBodies::list_missing_heights`] has changed.
    pub(crate) has_changes: bool,
}

#[derive(Debug)]
struct State {
    /// By height, oldest request first.
    entries: VecDeque<(u64, Option<Arc<Bodies>>)>,
    requested_at: Instant,
    progress_at: Instant,
}

#[derive(Debug)]
pub(crate) struct PrunedBodies {
    read_ahead_count: usize,
    state: Mutex<State>,
}

impl PrunedBodies {
    /// Takes up to an eighth of the budget, or two bodies.
    pub(crate) fn new(memory: &Memory, chain: &dyn Chain) -> Self {
        let count = memory.budget().limit() / 16 / chain.max_body_length().max(1);
        let now = Instant::now();
        let state = State { entries: VecDeque::new(), requested_at: now, progress_at: now };
        Self { read_ahead_count: count.clamp(1, MAX_READ_AHEAD_COUNT), state: state.into() }
    }

    /// Records a request for the first of `heights`, all of which are pruned.
    pub(crate) fn request_body(&self, heights: Range<u64>) -> Fetch {
        let (State { entries, requested_at, progress_at }, now) =
            (&mut *self.state.lock(), Instant::now());
        *requested_at = now;
        if entries.iter().all(|(_, bodies)| bodies.is_some()) {
            *progress_at = now;
        }
        let (first_height, mut has_changes) = (heights.start, false);
        for height in heights.take(self.read_ahead_count) {
            if entries.iter().all(|(other, _)| *other != height) {
                entries.push_back((height, None));
                has_changes = true;
            }
        }
        let is_missing =
            entries.iter().any(|entry| matches!(entry, (height, None) if *height == first_height));
        while entries.len() > 2 * self.read_ahead_count {
            entries.remove(usize::from(entries[0].0 == first_height));
        }
        if is_missing && now > *progress_at + FETCH_TIMEOUT {
            tracing::warn!(
                height = first_height,
                "no peer supplies a pruned block that the full node requests; add an archive to peers"
            );
            entries.clear();
            return Fetch { is_pending: false, has_changes: true };
        }
        Fetch { is_pending: is_missing, has_changes }
    }

    pub(crate) fn list_missing_heights(&self) -> Vec<u64> {
        let entries = &self.state.lock().entries;
        entries.iter().filter(|(_, bodies)| bodies.is_none()).map(|(height, _)| *height).collect()
    }

    pub(crate) fn is_requested(&self, height: u64) -> bool {
        self.state.lock().entries.iter().any(|(other, _)| *other == height)
    }

    pub(crate) fn insert(&self, bodies: Bodies) {
        let (state, bodies) = (&mut *self.state.lock(), Arc::new(bodies));
        state.progress_at = Instant::now();
        for (height, entry) in &mut state.entries {
            if (bodies.first_height..=bodies.last_height()).contains(height) {
                *entry = Some(bodies.clone());
            }
        }
    }

    pub(crate) fn get(&self, height: u64) -> Option<Arc<Bodies>> {
        self.state.lock().entries.iter().find(|(other, _)| *other == height)?.1.clone()
    }

    /// Frees everything after [`IDLE_TIMEOUT`]. Returns whether it did.
    pub(crate) fn remove_expired(&self) -> bool {
        let state = &mut *self.state.lock();
        state.requested_at.elapsed() > IDLE_TIMEOUT
            && !std::mem::take(&mut state.entries).is_empty()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn read_ahead_does_not_evict_the_requested_body() {
        let now = Instant::now();
        let state = State { entries: VecDeque::new(), requested_at: now, progress_at: now };
        let pruned = PrunedBodies { read_ahead_count: 2, state: state.into() };
        for height in [1, 301, 302, 2] {
            pruned.request_body(height..1000);
            assert!(pruned.is_requested(height), "{height}");
        }
        assert_eq!(pruned.list_missing_heights().len(), 4);
    }
}
