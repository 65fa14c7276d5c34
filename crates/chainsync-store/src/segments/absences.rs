//! Keeps segment numbers unique although a directory can be absent.
//!
//! An absent directory may hold segments that no commit record counts, and their numbers are given
//! to others meanwhile. When it returns, the index names those others.

use std::collections::BTreeMap;
use std::ops::Range;

use serde::{Deserialize, Serialize};

/// The end of the numbers of an absence that still lasts.
const OPEN_END: u32 = u32::MAX;

/// By directory id, the segment numbers that were given out during each of its absences.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Absences(BTreeMap<u64, Vec<Range<u32>>>);

impl Absences {
    fn is_absent(&self, id: u64) -> bool {
        self.0.get(&id).and_then(|it| it.last()).is_some_and(|numbers| numbers.end == OPEN_END)
    }

    /// Records that the directory `id` is absent when `next_number` is the next segment's.
    pub(super) fn record_absence(&mut self, id: u64, next_number: u32) {
        if !self.is_absent(id) {
            self.0.entry(id).or_default().push(next_number..OPEN_END);
        }
    }

    /// Ends the absence of the directory `id`, if it has one.
    pub(super) fn record_presence(&mut self, id: u64, next_number: u32) {
        let Some(ranges) = self.0.get_mut(&id) else { return };
        ranges.iter_mut().for_each(|numbers| numbers.end = numbers.end.min(next_number));
        ranges.retain(|numbers| !numbers.is_empty());
    }

    /// Whether `number` was given out while the directory `id` was absent.
    pub(super) fn has_missed(&self, id: u64, number: u32) -> bool {
        self.0.get(&id).into_iter().flatten().any(|numbers| numbers.contains(&number))
    }
}
