//! Coalescing of body locations into aligned reads.

use std::ops::Range;

use crate::{ALIGNMENT, BodyLocation};

/// One aligned read from a segment.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct Read {
    pub(crate) segment: u32,
    pub(crate) offset: usize,
    pub(crate) buffer_range: Range<usize>,
}

/// The reads that load a sequence of bodies into one buffer.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct ReadPlan {
    pub(crate) reads: Vec<Read>,
    body_ranges: Vec<Range<usize>>,
}

impl ReadPlan {
    /// Plans the longest prefix of `locations` that fits in `max_buffer_length` bytes, but at
    /// least one body. One body never needs a larger buffer than the run that it was written in.
    pub fn new(
        locations: impl IntoIterator<Item = BodyLocation>,
        max_buffer_length: usize,
    ) -> Self {
        let mut plan = Self::default();
        for location in locations {
            let limit = if plan.body_ranges.is_empty() { usize::MAX } else { max_buffer_length };
            if !plan.try_push(location, limit) {
                break;
            }
        }
        plan
    }

    fn try_push(&mut self, location: BodyLocation, max_buffer_length: usize) -> bool {
        let buffer_length = self.get_buffer_length();
        let (offset, length) = (location.offset as usize, location.length as usize);
        if length == 0 {
            let previous_end = self.body_ranges.last().map_or(0, |range| range.end);
            self.body_ranges.push(previous_end..previous_end);
            return true;
        }
        let page_offset = offset - offset % ALIGNMENT;
        let adjacent = self.reads.last().filter(|read| {
            let offsets = read.offset..=read.offset + read.buffer_range.len();
            read.segment == location.segment && offsets.contains(&page_offset)
        });
        let is_adjacent = adjacent.is_some();
        let mut read = adjacent.cloned().unwrap_or(Read {
            segment: location.segment,
            offset: page_offset,
            buffer_range: buffer_length..buffer_length,
        });
        let start = read.buffer_range.start + (offset - read.offset);
        read.buffer_range.end = buffer_length.max((start + length).next_multiple_of(ALIGNMENT));
        if read.buffer_range.end > max_buffer_length {
            return false;
        }
        self.reads.truncate(self.reads.len() - usize::from(is_adjacent));
        self.reads.push(read);
        self.body_ranges.push(start..start + length);
        true
    }

    /// Returns the least length of the buffer, a multiple of [`ALIGNMENT`].
    pub fn get_buffer_length(&self) -> usize {
        self.reads.last().map_or(0, |read| read.buffer_range.end)
    }

    /// Returns the range of each planned body in the buffer. They ascend if the locations were
    /// those of ascending heights, with gaps between runs.
    pub fn get_body_ranges(&self) -> &[Range<usize>] {
        &self.body_ranges
    }
}
