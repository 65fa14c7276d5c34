//! Bounds the blocks that wait for a flush of the full node, and the lead of a pruned sidecar.

use std::collections::BTreeMap;
use std::ops::Range;
use std::os::unix::fs::MetadataExt;
use std::path::PathBuf;
use std::time::Duration;

use walkdir::WalkDir;

use crate::Node;

/// The store holds the lead, as much again that is unflushed, and up to as much again in segments
/// that blocks written out of order keep alive. The rest is for `retain_blocks` and the headers.
const DISK_BYTES_PER_LEAD_BYTE: u64 = 8;
const MIN_IDLE_FLUSH_INTERVAL: Duration = Duration::from_secs(2);
/// Flushes that the disk bound does not require take at most one part in this many of the time.
const IDLE_TIME_PER_FLUSH_TIME: u32 = 20;

/// Whether the full node is to write its state to disk.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum FlushNeed {
    None,
    /// It would let the sidecar prune, but would empty the cache of a full node that is syncing.
    WhenIdle,
    /// A crash would cost the full node `flush_interval` of work.
    Due,
    /// The disk has no space for more unflushed blocks.
    Required,
}

#[derive(Debug)]
pub(super) struct Retention {
    retain_blocks: Option<u64>,
    staging_quota: u64,
    /// Most body bytes above the full node's tip, and most that it has connected but not flushed.
    lead_bytes: u64,
    unflushed_bytes: u64,
    idle_flush_at: Duration,
    flush_interval: Duration,
    /// Time in which the full node has connected blocks since its last flush.
    unflushed_time: Duration,
    /// The time and the full node's height at the last poll.
    last_poll: (Duration, u64),
}

impl Retention {
    /// `disk_bytes` is the space that the store has or can get.
    fn new(
        retain_blocks: Option<u64>,
        staging_quota: u64,
        disk_bytes: u64,
        flush_interval: Duration,
    ) -> Self {
        let lead_bytes = staging_quota.min(disk_bytes / DISK_BYTES_PER_LEAD_BYTE);
        Self {
            retain_blocks,
            staging_quota,
            lead_bytes,
            unflushed_bytes: 0,
            idle_flush_at: Duration::ZERO,
            flush_interval,
            // Otherwise a sidecar that restarts more often than that would never flush.
            unflushed_time: flush_interval,
            last_poll: (Duration::ZERO, 0),
        }
    }

    /// Measures the disk of a pruned `node`, whose data directory exists.
    pub(super) fn for_node(node: &Node, flush_interval: Duration) -> Self {
        let Node { config, data_directory, store_options, .. } = node;
        let disk_bytes = config.retain_blocks.and_then(|_| {
            let listed = store_options.segment_directories.as_deref().filter(|it| !it.is_empty());
            let directories = listed.unwrap_or(std::slice::from_ref(data_directory));
            let files = directories.iter().flat_map(WalkDir::new).flatten();
            let used_bytes: u64 =
                files.flat_map(|file| file.metadata()).map(|file| file.len()).sum();
            // Directories on one filesystem share its free space.
            let measure_disk = |path: &PathBuf| {
                Some((
                    path.metadata().ok()?.dev(),
                    store_options.file_system.get_free_bytes(path).ok()?,
                ))
            };
            let free_bytes: Option<BTreeMap<_, _>> = directories.iter().map(measure_disk).collect();
            Some(free_bytes?.into_values().fold(used_bytes, u64::saturating_add))
        });
        Self::new(
            config.retain_blocks,
            config.staging_quota,
            disk_bytes.unwrap_or(u64::MAX),
            flush_interval,
        )
    }

    pub(super) fn is_pruning(&self) -> bool {
        self.retain_blocks.is_some()
    }

    /// Whether the lead is less than the configured `staging_quota`.
    pub(super) fn is_limited_by_disk(&self) -> bool {
        self.lead_bytes < self.staging_quota
    }

    /// Returns the limit on staged bytes, of which the full node has connected `connected_bytes`.
    /// Neither includes the connected blocks that confirm the others.
    pub(super) fn compute_staging_quota(&self, connected_bytes: u64) -> u64 {
        self.staging_quota.min(self.lead_bytes + connected_bytes)
    }

    pub(super) fn record_executed(&mut self, bytes: u64) {
        self.unflushed_bytes += bytes;
    }

    /// Records that the full node's tip is at `height`.
    pub(super) fn record_poll(&mut self, now: Duration, height: u64) {
        let (polled_at, previous_height) = std::mem::replace(&mut self.last_poll, (now, height));
        if height > previous_height {
            self.unflushed_time = self.unflushed_time.saturating_add(now - polled_at);
        }
    }

    pub(super) fn record_flush(&mut self, time: Range<Duration>) {
        let interval = (time.end - time.start) * IDLE_TIME_PER_FLUSH_TIME;
        self.idle_flush_at = time.end + interval.max(MIN_IDLE_FLUSH_INTERVAL);
        (self.unflushed_bytes, self.unflushed_time, self.last_poll.0) =
            (0, Duration::ZERO, time.end);
    }

    /// `unflushed_count` executed blocks are not known to be durable.
    pub(super) fn find_flush_need(&self, now: Duration, unflushed_count: u64) -> FlushNeed {
        let delays_pruning = self.retain_blocks.is_some_and(|count| unflushed_count > count);
        if delays_pruning && self.unflushed_bytes >= self.lead_bytes {
            FlushNeed::Required
        } else if !self.unflushed_time.is_zero() && self.unflushed_time >= self.flush_interval {
            FlushNeed::Due
        } else if delays_pruning && now >= self.idle_flush_at {
            FlushNeed::WhenIdle
        } else {
            FlushNeed::None
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SECOND: Duration = Duration::from_secs(1);

    #[test]
    fn lead_starts_at_the_full_node_and_stays_within_the_staging_quota() {
        let retention = Retention::new(Some(10), 500, 800, SECOND);
        assert_eq!(
            [0, 300, 900].map(|bytes| retention.compute_staging_quota(bytes)),
            [100, 400, 500]
        );
        assert!(retention.is_limited_by_disk());
        assert!(!Retention::new(Some(10), 500, 4000, SECOND).is_limited_by_disk());
    }

    #[test]
    fn flush_is_required_once_prunable_blocks_fill_the_lead() {
        let mut retention = Retention::new(Some(10), 500, 800, SECOND);
        retention.record_flush(SECOND..2 * SECOND);
        retention.record_executed(99);
        assert_eq!(retention.find_flush_need(21 * SECOND, 11), FlushNeed::None);
        assert_eq!(retention.find_flush_need(22 * SECOND, 11), FlushNeed::WhenIdle);
        retention.record_executed(1);
        assert_eq!(retention.find_flush_need(3 * SECOND, 11), FlushNeed::Required);
        assert_eq!(retention.find_flush_need(22 * SECOND, 10), FlushNeed::None);
    }

    #[test]
    fn default_leaves_a_killed_full_node_a_third_of_the_commit_gap_to_replay() {
        let mut retention =
            Retention::new(None, 500, u64::MAX, crate::FullNode::DEFAULT_FLUSH_INTERVAL);
        let mut flushed_second = 0;
        for second in 1..=600 {
            retention.record_poll(second * SECOND, second.into());
            if retention.find_flush_need(second * SECOND, 0) == FlushNeed::Due {
                retention.record_flush(second * SECOND..second * SECOND);
                flushed_second = second;
            }
            assert!(second - flushed_second <= 10, "{second}");
        }
    }

    #[test]
    fn archive_flushes_only_at_its_start_and_after_an_interval_of_connecting_blocks() {
        let mut retention = Retention::new(None, 500, u64::MAX, 5 * SECOND);
        assert_eq!(retention.find_flush_need(SECOND, 0), FlushNeed::Due);
        retention.record_flush(SECOND..10 * SECOND);
        retention.record_executed(1000);
        let needs = [(14, 1), (600, 1), (601, 2)].map(|(second, height)| {
            retention.record_poll(second * SECOND, height);
            retention.find_flush_need(second * SECOND, 1000)
        });
        assert_eq!(needs, [FlushNeed::None, FlushNeed::None, FlushNeed::Due]);
    }
}
