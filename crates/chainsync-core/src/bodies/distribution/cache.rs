//! Delays pruning, so that a member that falls behind still finds its bodies in the site.

use std::collections::VecDeque;

use crate::meter::Seconds;

/// On equal links a delayed member never catches up, so this is the longest outage that costs the
/// site no second import.
const RETENTION_TIME: Seconds = 120.0;
/// Bodies that are consumed within this time share an entry.
const ENTRY_TIME: Seconds = 0.25;

#[derive(Debug)]
struct Entry {
    created_at: Seconds,
    first_height: u64,
    bytes: u64,
}

/// The most recently consumed bodies, within a time and a byte quota.
#[derive(Debug)]
pub(super) struct RelayCache {
    quota: u64,
    entries: VecDeque<Entry>,
    bytes: u64,
}

impl RelayCache {
    pub(super) fn new(quota: u64) -> Self {
        Self { quota, entries: VecDeque::new(), bytes: 0 }
    }

    pub(super) fn lower_quota(&mut self, max_bytes: u64) {
        self.quota = self.quota.min(max_bytes);
    }

    /// Keeps the `bytes` of bodies that were just consumed, from `first_height` up.
    pub(super) fn insert(&mut self, now: Seconds, first_height: u64, bytes: u64) {
        self.bytes += bytes;
        match self.entries.back_mut() {
            Some(last) if now - last.created_at < ENTRY_TIME => last.bytes += bytes,
            _ => self.entries.push_back(Entry { created_at: now, first_height, bytes }),
        }
        self.evict_entries(now);
    }

    /// Counts `bytes` that no member needs. Pruning keeps them too, as long as it keeps lower heights.
    pub(super) fn add_unneeded_bytes(&mut self, now: Seconds, bytes: u64) {
        if let Some(last) = self.entries.back_mut() {
            last.bytes += bytes;
            self.bytes += bytes;
        }
        self.evict_entries(now);
    }

    fn evict_entries(&mut self, now: Seconds) {
        while let Some(entry) = (self.entries)
            .pop_front_if(|it| self.bytes > self.quota || now - it.created_at > RETENTION_TIME)
        {
            self.bytes -= entry.bytes;
        }
    }

    /// The lowest height that must not be pruned.
    pub(super) fn get_first_height(&self) -> u64 {
        self.entries.front().map_or(u64::MAX, |entry| entry.first_height)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn unneeded_bodies_above_an_entry_count_against_the_quota() {
        let mut cache = RelayCache::new(250);
        cache.add_unneeded_bytes(0.0, 1000);
        cache.insert(1.0, 11, 100);
        let first_heights = [2.0, 3.0].map(|now| {
            cache.add_unneeded_bytes(now, 100);
            cache.get_first_height()
        });
        assert_eq!(first_heights, [11, u64::MAX]);
    }

    #[test]
    fn bodies_are_released_by_quota_and_by_age() {
        let mut cache = RelayCache::new(250);
        for second in 0..4 {
            cache.insert(second as f64, 10 * second + 1, 100);
        }
        assert_eq!(cache.get_first_height(), 21);
        cache.evict_entries(RETENTION_TIME + 2.5);
        assert_eq!(cache.get_first_height(), 31);
        cache.evict_entries(RETENTION_TIME + 3.5);
        assert_eq!(cache.get_first_height(), u64::MAX);
    }
}
