//! A deterministic priority queue of timed items.

use std::cmp::Ordering;
use std::collections::BinaryHeap;
use std::time::Duration;

#[derive(Debug)]
struct Entry<T> {
    time: Duration,
    sequence: u64,
    item: T,
}

impl<T> Ord for Entry<T> {
    fn cmp(&self, other: &Self) -> Ordering {
        (other.time, other.sequence).cmp(&(self.time, self.sequence))
    }
}

impl<T> PartialOrd for Entry<T> {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl<T> PartialEq for Entry<T> {
    fn eq(&self, other: &Self) -> bool {
        self.sequence == other.sequence
    }
}

impl<T> Eq for Entry<T> {}

/// Items ordered by virtual time. Items with equal times keep their insertion order.
#[derive(Debug)]
pub(crate) struct Timeline<T> {
    entries: BinaryHeap<Entry<T>>,
    next_sequence: u64,
}

impl<T> Default for Timeline<T> {
    fn default() -> Self {
        Self { entries: BinaryHeap::new(), next_sequence: 0 }
    }
}

impl<T> Timeline<T> {
    pub(crate) fn push(&mut self, time: Duration, item: T) {
        self.entries.push(Entry { time, sequence: self.next_sequence, item });
        self.next_sequence += 1;
    }

    /// Time of the earliest item, or `Duration::MAX`.
    pub(crate) fn next_time(&self) -> Duration {
        self.entries.peek().map_or(Duration::MAX, |entry| entry.time)
    }

    /// Removes the earliest item if its time is at most `now`.
    pub(crate) fn pop_due(&mut self, now: Duration) -> Option<(Duration, T)> {
        if self.next_time() > now {
            return None;
        }
        self.entries.pop().map(|entry| (entry.time, entry.item))
    }

    /// Iterates in no particular order.
    pub(crate) fn iter(&self) -> impl Iterator<Item = &T> {
        self.entries.iter().map(|entry| &entry.item)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn pops_by_time_then_insertion_order() {
        let mut timeline = Timeline::default();
        for (seconds, item) in [(2, 'c'), (1, 'a'), (3, 'd'), (1, 'b')] {
            timeline.push(Duration::from_secs(seconds), item);
        }
        let items: String = std::iter::from_fn(|| timeline.pop_due(Duration::from_secs(2)))
            .map(|(_, item)| item)
            .collect();
        assert_eq!((items.as_str(), timeline.next_time()), ("abc", Duration::from_secs(3)));
    }
}
