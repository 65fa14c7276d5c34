//! Recently compressed replies, so that peers that ask for the same bodies share one compression.

use std::collections::{HashMap, VecDeque};
use std::hash::Hash;
use std::time::Duration;

/// An idle node returns the memory after this long.
const MAX_AGE: Duration = Duration::from_secs(30);

/// A map that drops its oldest entries beyond a byte limit or an age.
#[derive(Debug)]
pub(super) struct FrameCache<K, V> {
    entries: HashMap<K, V>,
    /// The key, size and insertion time of each entry, oldest first.
    order: VecDeque<(K, usize, Duration)>,
    bytes: usize,
    max_bytes: usize,
}

impl<K: Copy + Eq + Hash, V: Clone> FrameCache<K, V> {
    pub(super) fn new(max_bytes: usize) -> Self {
        Self { entries: HashMap::new(), order: VecDeque::new(), bytes: 0, max_bytes }
    }

    pub(super) fn get(&self, key: &K) -> Option<V> {
        self.entries.get(key).cloned()
    }

    pub(super) fn insert(&mut self, now: Duration, key: K, value: V, bytes: usize) {
        if self.entries.insert(key, value).is_none() {
            self.order.push_back((key, bytes, now));
            self.bytes += bytes;
        }
        self.evict_entries(now);
    }

    pub(super) fn evict_entries(&mut self, now: Duration) {
        while let Some((key, bytes, _)) = self
            .order
            .pop_front_if(|(.., time)| self.bytes > self.max_bytes || now >= *time + MAX_AGE)
        {
            self.entries.remove(&key);
            self.bytes -= bytes;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn oldest_entries_are_dropped_beyond_the_limit_and_the_age() {
        let mut cache = FrameCache::new(30);
        (0..4).for_each(|key| cache.insert(Duration::from_secs(key), key, key, 10));
        assert_eq!([0, 1, 3].map(|key| cache.get(&key)), [None, Some(1), Some(3)]);
        cache.evict_entries(MAX_AGE + Duration::from_secs(2));
        assert_eq!([2, 3].map(|key| cache.get(&key)), [None, Some(3)]);
    }
}
