//! Verified bodies in memory.

use std::ops::Range;

use chainsync_core::{Chain, Event, HeaderRecords, Reservation};
use chainsync_store::BodyChecksum;

use crate::Block;
use crate::buffer_pool::Buffer;
use crate::executor::Outputs;

/// The verified bodies of one or more consecutive blocks, with their headers.
#[derive(Debug)]
pub(crate) struct Bodies {
    pub(crate) first_height: u64,
    pub(crate) headers: HeaderRecords,
    /// The range of each body in `buffer`.
    pub(crate) ranges: Vec<Range<usize>>,
    /// The results of a cheap parallel stage, if it ran at verification.
    pub(crate) outputs: Option<Box<Outputs>>,
    pub(crate) buffer: Buffer,
    /// Declared last, so that it is dropped after the memory that it covers.
    pub(crate) reservation: Reservation,
}

impl Bodies {
    pub(crate) fn last_height(&self) -> u64 {
        self.first_height + self.ranges.len() as u64 - 1
    }

    pub(crate) fn compute_checksums(&self) -> Vec<BodyChecksum> {
        let blocks = (self.first_height..=self.last_height()).map(|height| self.get_block(height));
        blocks.map(|block| BodyChecksum::compute(&block.hash, block.body)).collect()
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

/// Returns the index of the first of `blocks` that uses an unsupported feature, and its report.
pub(crate) fn find_unsupported_block<'a>(
    chain: &dyn Chain,
    blocks: impl Iterator<Item = Block<'a>>,
) -> Option<(usize, Event)> {
    blocks.enumerate().find_map(|(index, block)| {
        let feature = chain.find_unsupported_feature(block.body)?;
        Some((index, Event::BodyUnsupported { block: block.id(), feature }))
    })
}
