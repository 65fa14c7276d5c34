//! The disk bytes of the runs that are written and not yet consumed.

use std::collections::BTreeMap;

/// A write occupies whole pages.
const PAGE_LENGTH: u64 = 4096;
/// Adjacent written runs share one entry up to this size.
const MAX_WRITTEN_ENTRY_BYTES: u64 = 256 << 10;
/// An entry counts against the quota until its last block is consumed, which may take further blocks
/// on top. So runs share at most this part of the quota.
const ENTRY_QUOTA_DIVISOR: u64 = 16;

pub(super) fn compute_disk_bytes(length: usize) -> u64 {
    (length as u64).max(1).next_multiple_of(PAGE_LENGTH)
}

#[derive(Clone, Copy, Debug)]
struct WrittenRun {
    first_height: u64,
    bytes: u64,
}

#[derive(Debug, Default)]
pub(super) struct WrittenRuns {
    /// By last height.
    runs: BTreeMap<u64, WrittenRun>,
    total_bytes: u64,
}

impl WrittenRuns {
    pub(super) fn total_bytes(&self) -> u64 {
        self.total_bytes
    }

    /// The last height and the bytes of each run.
    pub(super) fn iter_runs(&self) -> impl Iterator<Item = (u64, u64)> {
        self.runs.iter().map(|(last_height, run)| (*last_height, run.bytes))
    }

    /// Bytes of the runs that end at or below `height`.
    pub(super) fn count_up_to(&self, height: u64) -> u64 {
        self.runs.range(..=height).map(|(_, run)| run.bytes).sum()
    }

    /// Returns the highest written block below `height`.
    pub(super) fn find_height_below(&self, height: u64) -> Option<u64> {
        self.runs.range(..height).next_back().map(|(last_height, _)| *last_height)
    }

    pub(super) fn insert(
        &mut self,
        mut first_height: u64,
        last_height: u64,
        mut bytes: u64,
        quota: u64,
    ) {
        if let Some(&previous) = self.runs.get(&(first_height - 1))
            && previous.bytes + bytes <= MAX_WRITTEN_ENTRY_BYTES.min(quota / ENTRY_QUOTA_DIVISOR)
        {
            self.runs.remove(&(first_height - 1));
            self.total_bytes -= previous.bytes;
            (first_height, bytes) = (previous.first_height, previous.bytes + bytes);
        }
        self.add_entry(first_height, last_height, bytes);
    }

    fn add_entry(&mut self, first_height: u64, last_height: u64, bytes: u64) {
        self.total_bytes += bytes;
        let run = self.runs.entry(last_height).or_insert(WrittenRun { first_height, bytes: 0 });
        (run.first_height, run.bytes) = (run.first_height.min(first_height), run.bytes + bytes);
    }

    /// Removes the runs that end at or below `height`, and returns their bytes.
    pub(super) fn remove_up_to(&mut self, height: u64) -> u64 {
        let bytes = self.runs.extract_if(..=height, |_, _| true).map(|(_, run)| run.bytes).sum();
        self.total_bytes -= bytes;
        bytes
    }

    /// Removes the blocks above `height`.
    pub(super) fn truncate(&mut self, height: u64) {
        for run in self.runs.split_off(&(height + 1)).into_values() {
            self.total_bytes -= run.bytes;
            // The lower part of a run stays staged, and its length is not known.
            if run.first_height <= height {
                self.add_entry(run.first_height, height, run.bytes);
            }
        }
    }
}
