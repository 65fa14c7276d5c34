//! Bodies that were read for one client, kept for others that sync the same heights.
//!
//! Nothing is kept until a read repeats, so a single client costs no memory.

use std::collections::{BTreeSet, HashMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use chainsync_core::BlockHash;
use parking_lot::Mutex;

use crate::bodies::Bodies;

/// Reads are kept until none has repeated for this long.
const RETENTION_TIME: Duration = Duration::from_secs(10);
/// Clients that share an uplink are slow, and drift apart by tens of seconds within the bytes that may be kept.
const MAX_READ_AGE: Duration = Duration::from_secs(60);
/// The most reads that are remembered or kept.
const MAX_READ_COUNT: usize = 4096;

/// The first height and the last hash of the blocks, which no reorg gives another content.
pub(crate) type ReadKey = (u64, BlockHash);
/// Locked during the read, so that concurrent clients wait for it.
pub(crate) type SharedRead = Arc<Mutex<Option<Arc<Bodies>>>>;

#[derive(Debug, Default)]
pub(crate) struct SharedReads {
    reads: HashMap<ReadKey, SharedRead>,
    /// The keys of `reads` with their start times and bytes, oldest first.
    order: VecDeque<(ReadKey, Duration, usize)>,
    bytes: usize,
    /// The first heights of the latest reads.
    recent_heights: BTreeSet<u64>,
    repeated_at: Option<Duration>,
    now: Duration,
}

impl SharedReads {
    /// Returns the read of `key`, which is empty if it is new. A new one takes `bytes`, and all take at
    /// most `max_bytes`.
    pub(crate) fn find_or_insert(
        &mut self,
        key: ReadKey,
        bytes: usize,
        max_bytes: usize,
    ) -> SharedRead {
        if self.recent_heights.len() >= MAX_READ_COUNT {
            self.recent_heights.clear();
        }
        if !self.recent_heights.insert(key.0) {
            self.repeated_at = Some(self.now);
        }
        if let Some(read) = self.reads.get(&key) {
            return read.clone();
        }
        let read = SharedRead::default();
        if self.has_recent_repeat() {
            self.reads.insert(key, read.clone());
            self.order.push_back((key, self.now, bytes));
            self.bytes += bytes;
            self.evict_while(|it| it.bytes > max_bytes || it.order.len() > MAX_READ_COUNT);
        }
        read
    }

    /// Drops the expired reads. `now` is the uptime.
    pub(crate) fn remove_expired(&mut self, now: Duration) {
        self.now = now;
        self.evict_while(|it| !it.has_recent_repeat() || it.order[0].1 + MAX_READ_AGE <= now);
    }

    fn has_recent_repeat(&self) -> bool {
        self.repeated_at.is_some_and(|time| self.now < time + RETENTION_TIME)
    }

    /// Drops the oldest reads.
    pub(crate) fn evict_while(&mut self, should_evict: impl Fn(&Self) -> bool) {
        while !self.order.is_empty() && should_evict(self) {
            let Some((key, _, bytes)) = self.order.pop_front() else { return };
            self.reads.remove(&key);
            self.bytes -= bytes;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn read_stays_for_a_minute_while_reads_repeat() {
        let (mut reads, key) = (SharedReads::default(), (1, BlockHash::default()));
        let [_, kept] = [(); 2].map(|()| reads.find_or_insert(key, 10, 30));
        for seconds in 1..=60 {
            reads.remove_expired(Duration::from_secs(seconds));
            assert_eq!(Arc::ptr_eq(&kept, &reads.find_or_insert(key, 10, 30)), seconds < 60);
        }
    }

    #[test]
    fn reads_are_shared_only_after_a_repeat_and_within_their_limits() {
        let mut reads = SharedReads::default();
        let find = |reads: &mut SharedReads, height| {
            reads.find_or_insert((height, BlockHash::default()), 10, 30)
        };
        (1..=5).for_each(|height| drop(find(&mut reads, height)));
        assert_eq!(reads.bytes, 0);
        let first = [5, 6, 7, 8].map(|height| find(&mut reads, height));
        assert!(Arc::ptr_eq(&first[1], &find(&mut reads, 6)));
        assert!(!Arc::ptr_eq(&first[0], &find(&mut reads, 5)));
        reads.remove_expired(RETENTION_TIME);
        find(&mut reads, 9);
        assert_eq!((reads.bytes, reads.reads.len()), (0, 0));
    }
}
