//! Verified bodies in memory.

use std::ops::Range;

use chainsync_core::{HeaderRecords, Reservation};

use crate::Block;
use crate::buffer_pool::Buffer;

/// The verified bodies of one or more consecutive blocks, with their headers.
#[derive(Debug)]
pub(crate) struct Bodies {
    pub(crate) first_height: u64,
    pub(crate) headers: HeaderRecords,
    /// The range of each body in `buffer`.
    pub(crate) ranges: Vec<Range<usize>>,
    pub(crate) buffer: Buffer,
    /// Declared last, so that it is dropped after the memory that it covers.
    pub(crate) reservation: Reservation,
}

impl Bodies {
    pub(crate) fn last_height(&self) -> u64 {
        self.first_height + self.ranges.len() as u64 - 1
    }

    /// Returns the block at `height`, which must be one of these.
    pub(crate) fn get_block(&self, height: u64) -> Block<'_> {
        let index = (height - self.first_height) as usize;
        let record = self.headers.get(index);
        let body = &self.buffer[self.ranges[index].clone()];
        Block { height, hash: record.hash, header: record.header, body }
    }
}

/// Returns the ranges of bodies with `lengths` that follow one another from offset 0.
pub(crate) fn compute_ranges(lengths: &[u32]) -> Vec<Range<usize>> {
    let mut end = 0;
    let advance = |length: &u32| {
        let start = end;
        end += *length as usize;
        start..end
    };
    lengths.iter().map(advance).collect()
}
