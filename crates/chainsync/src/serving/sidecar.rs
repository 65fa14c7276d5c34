//! Infers from a full node's requests which blocks it can no longer lose.
//!
//! A full node that crashes forgets every block since it last wrote its block index, and requests
//! them again. It writes the index when it connects a block and the last write is old enough. So a
//! block is safe once the same process, hence the same connection, has connected another one that
//! much later. See `journal/sidecar.md`.

use std::time::Duration;

/// A full node requests no block more than this above the end of its gapless chain.
const DOWNLOAD_WINDOW: u64 = 1024;
/// A full node has at most this many requests in flight, so the next shows that it has processed
/// the first.
const MAX_IN_FLIGHT_COUNT: u32 = 16;

/// Follows the block requests of one connection.
#[derive(Debug)]
pub(super) struct FlushTracker {
    flush_interval: Duration,
    /// The time and height of the request whose blocks await a flush.
    pending: Option<(Duration, u64)>,
    /// Requests since `flush_interval` has passed for `pending`.
    late_request_count: u32,
}

impl FlushTracker {
    pub(super) fn new(flush_interval: Duration) -> Self {
        Self { flush_interval, pending: None, late_request_count: 0 }
    }

    /// Records that the block at `height` is served. Returns a new lowest height to retain, if any.
    pub(super) fn handle_request(&mut self, now: Duration, height: u64) -> Option<u64> {
        let (requested_at, pending_height) = *self.pending.get_or_insert((now, height));
        self.late_request_count += u32::from(now - requested_at >= self.flush_interval);
        (self.late_request_count > MAX_IN_FLIGHT_COUNT).then(|| {
            (self.pending, self.late_request_count) = (Some((now, height)), 0);
            pending_height.saturating_sub(DOWNLOAD_WINDOW)
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const INTERVAL: Duration = Duration::from_secs(100);

    #[test]
    fn block_is_released_after_the_interval_and_a_processed_block() {
        let mut tracker = FlushTracker::new(INTERVAL);
        let release = |second| {
            Some((second, tracker.handle_request(Duration::from_secs(second), 5000 + second)?))
        };
        let releases: Vec<_> = (0..300).filter_map(release).collect();
        assert_eq!(releases, [(116, 5000 - 1024), (232, 5116 - 1024)]);
    }

    #[test]
    fn idle_time_alone_releases_nothing() {
        let mut tracker = FlushTracker::new(INTERVAL);
        assert!((1..9000).all(|height| tracker.handle_request(Duration::ZERO, height).is_none()));
        assert!((9000..9016).all(|height| tracker.handle_request(9 * INTERVAL, height).is_none()));
    }
}
