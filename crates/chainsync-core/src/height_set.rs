//! A bounded set of heights just above a moving floor.

use std::collections::VecDeque;
use std::ops::RangeInclusive;

/// Heights this far above the floor are ignored, which bounds a set to 32 KiB.
const MAX_WORD_COUNT: u64 = 4096;

/// A bitmap. Membership is tested for every queued run on every relay, so it must be O(1).
#[derive(Debug, Default)]
pub(crate) struct HeightSet {
    first_word: u64,
    words: VecDeque<u64>,
}

/// Splits a non-empty range into word numbers and bit masks.
fn iter_masks(first: u64, last: u64) -> impl Iterator<Item = (u64, u64)> {
    (first / 64..=last / 64).map(move |word| {
        let low_bit = if word == first / 64 { first % 64 } else { 0 };
        let high_bit = if word == last / 64 { last % 64 } else { 63 };
        (word, (u64::MAX << low_bit) & (u64::MAX >> (63 - high_bit)))
    })
}

impl HeightSet {
    /// Allows heights below `floor` to be forgotten.
    pub(crate) fn raise_floor(&mut self, floor: u64) {
        let word_count = (floor / 64).saturating_sub(self.first_word);
        self.words.drain(..word_count.min(self.words.len() as u64) as usize);
        self.first_word += word_count;
    }

    /// Skips overlaps: setting the same words for every range of one message takes milliseconds.
    pub(crate) fn insert_ranges(&mut self, mut ranges: Vec<RangeInclusive<u64>>) {
        ranges.sort_unstable_by_key(|range| *range.start());
        let mut covered_height = 0;
        for range in ranges {
            self.insert(covered_height.max(*range.start())..=*range.end());
            covered_height = covered_height.max(*range.end());
        }
    }

    fn insert(&mut self, heights: RangeInclusive<u64>) {
        let first = (*heights.start()).max(self.first_word * 64);
        let last = (*heights.end()).min((self.first_word + MAX_WORD_COUNT).saturating_mul(64) - 1);
        if first <= last {
            let word_count = (last / 64 - self.first_word + 1) as usize;
            self.words.resize(word_count.max(self.words.len()), 0);
            for (word, mask) in iter_masks(first, last) {
                self.words[(word - self.first_word) as usize] |= mask;
            }
        }
    }

    pub(crate) fn count_heap_bytes(&self) -> usize {
        self.words.capacity() * size_of::<u64>()
    }

    /// Forgets the highest heights, so that the set takes at most `bytes`.
    pub(crate) fn shrink_to(&mut self, bytes: usize) {
        self.words.truncate(bytes / size_of::<u64>());
        while self.words.pop_back_if(|bits| *bits == 0).is_some() {}
        self.words.shrink_to_fit();
    }

    /// Returns a height that none of the set exceeds.
    pub(crate) fn get_upper_bound(&self) -> u64 {
        let word_count = self.words.len() as u64;
        self.words.back().map_or(0, |bits| {
            (self.first_word + word_count) * 64 - u64::from(bits.leading_zeros()) - 1
        })
    }

    /// Whether the set has every height from `first` to `last`, which is at least `first`.
    pub(crate) fn contains(&self, first: u64, last: u64) -> bool {
        iter_masks(first, last).all(|(word, mask)| {
            let index = word.wrapping_sub(self.first_word) as usize;
            self.words.get(index).is_some_and(|bits| bits & mask == mask)
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn ranges_span_words_and_follow_the_floor() {
        let mut set = HeightSet::default();
        set.insert(60..=200);
        assert!(set.contains(60, 200) && !set.contains(59, 60) && !set.contains(200, 201));
        assert_eq!(set.get_upper_bound(), 200);
        set.raise_floor(130);
        assert!(set.contains(130, 200) && !set.contains(100, 100));
    }

    #[test]
    fn unsorted_and_overlapping_ranges_are_all_inserted() {
        let mut set = HeightSet::default();
        set.insert_ranges(vec![300..=310, 20..=30, 10..=100, 90..=120]);
        assert!(set.contains(10, 120) && set.contains(300, 310) && !set.contains(121, 121));
    }

    #[test]
    fn unbounded_range_is_clipped() {
        let mut set = HeightSet::default();
        set.insert(0..=u64::MAX);
        assert_eq!(set.words.len() as u64, MAX_WORD_COUNT);
        assert!(!set.contains(u64::MAX, u64::MAX));
    }
}
