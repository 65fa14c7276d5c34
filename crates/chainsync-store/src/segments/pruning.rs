//! Frees the space of pruned bodies.
//!
//! Bodies are written in order of arrival, so one distant body can keep any segment for long. Each
//! segment is therefore retired by its own seal, whatever its number. If the segments that remain
//! exceed their [`Limits`], holes replace their unused pages. A writer runs a pass itself before it
//! would exceed the bound, so the bound does not depend on the pace of the background thread.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::io;
use std::ops::Range;
use std::sync::atomic::Ordering::SeqCst;

use chainsync_core::CommitState;
use parking_lot::MutexGuard;
use rangemap::RangeSet;

use super::reclaiming::Reclaimer;
use super::{DATA_OFFSET, Segments, Spare};
use crate::body_index::BodyIndex;
use crate::error::allow_missing;
use crate::fs::OpenMode;

/// Segments beyond the limit that are tolerated: the tail, and those that are partly pruned even
/// when bodies arrive in order.
const SLACK_SEGMENT_COUNT: u64 = 3;

#[derive(Debug)]
pub(super) struct SealedSegment {
    /// Every body in the segment is below this height.
    end_height: u64,
    pub(super) length: u64,
    holes: RangeSet<u64>,
}

impl SealedSegment {
    pub(super) fn new(end_height: u64, length: u64) -> Self {
        Self { end_height, length, holes: RangeSet::new() }
    }

    fn count_allocated_bytes(&self) -> u64 {
        self.length - count_bytes(self.holes.iter())
    }

    /// Returns the allocated ranges that are neither the seal nor in `used`.
    fn list_unused_ranges(&self, used: Option<&RangeSet<u64>>) -> Vec<Range<u64>> {
        let mut excluded = self.holes.clone();
        excluded.extend(used.into_iter().flat_map(RangeSet::iter).cloned());
        excluded.gaps(&(DATA_OFFSET.into()..self.length)).collect()
    }
}

fn count_bytes<'a>(ranges: impl IntoIterator<Item = &'a Range<u64>>) -> u64 {
    ranges.into_iter().map(|range| range.end - range.start).sum()
}

/// The segments whose seals have been read, and that are not retired. An archive reads none.
#[derive(Debug)]
pub(super) struct SealedSegments {
    segments: BTreeMap<u32, SealedSegment>,
    /// No seal has been read from this number up.
    pub(super) end_number: u32,
}

impl SealedSegments {
    pub(super) fn new(first_number: u32) -> Self {
        Self { segments: BTreeMap::new(), end_number: first_number }
    }

    pub(super) fn count_allocated_bytes(&self) -> u64 {
        self.segments.values().map(SealedSegment::count_allocated_bytes).sum()
    }

    /// Returns the lowest segment that is not retired.
    pub(super) fn get_first_number(&self) -> u32 {
        self.segments.keys().next().copied().unwrap_or(self.end_number)
    }

    /// Whether the segment is retired, or has a hole at any of `offsets`.
    pub(super) fn is_pruned(&self, number: u32, offsets: Range<u64>) -> bool {
        number < self.end_number
            && self.segments.get(&number).is_none_or(|segment| segment.holes.overlaps(&offsets))
    }
}

/// Bounds on the space that the segments take.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Limits {
    /// Most bytes beyond the retained bodies, spares included.
    pub(crate) staging_quota: u64,
    /// Most segments beyond all bodies that are not pruned. Holes cost more than the reuse of a
    /// whole segment, so a fast sync needs enough for the segments that are about to be retired.
    pub(crate) unused_segment_count: u32,
}

/// The state between two passes. Its lock serializes them.
#[derive(Debug, Default)]
pub(crate) struct Pruner {
    /// The result of the last search of the index.
    totals: Totals,
    /// The next segment's number and the limits at that search. The excess grows only with them.
    last_search: Option<(u32, Limits)>,
    pub(crate) reclaimer: Reclaimer,
}

/// The sizes of the pages that hold bodies which are not pruned.
#[derive(Clone, Copy, Debug, Default)]
struct Totals {
    used_bytes: u64,
    /// The part of `used_bytes` that holds bodies up to [`Segments::retained_height`].
    retained_bytes: u64,
}

/// What one pass reads.
pub(crate) struct Pass<'a> {
    pub(crate) segments: &'a Segments,
    pub(crate) index: &'a BodyIndex,
    /// From the durable record.
    pub(crate) state: &'a CommitState,
    /// [`Segments::retained_height`], read before `state`.
    pub(crate) retained_height: u64,
    /// Returns once the commit in progress is durable. A search of the index may have seen its
    /// entries, which must be durable before the bodies that they replace are removed.
    pub(crate) wait_for_commit: &'a dyn Fn() -> io::Result<()>,
}

impl Pruner {
    /// Prunes the segments below `end_number`, none of which may be the tail, so that a new segment
    /// of `required_bytes` is within `limits`.
    pub(crate) fn prune(
        &mut self,
        pass: &Pass<'_>,
        end_number: u32,
        limits: Limits,
        required_bytes: u64,
    ) -> io::Result<()> {
        let segments = pass.segments;
        if pass.state.get_lowest_body_height() <= 1 {
            segments.max_allocated_bytes.store(u64::MAX, SeqCst);
            return Ok(());
        }
        pass.retire_segments()?;
        pass.read_seals(end_number)?;
        let slack_count = SLACK_SEGMENT_COUNT + u64::from(segments.get_max_tail_lag());
        let slack_bytes = slack_count * u64::from(segments.segment_length);
        // No unused space is tolerated while a write waits for it.
        if segments.lacks_space.swap(false, SeqCst) {
            self.last_search = None;
            let limits = Limits { unused_segment_count: 0, ..limits };
            self.free_unused_pages(pass, limits, required_bytes, 0)?;
        } else {
            self.free_unused_pages(pass, limits, required_bytes, slack_bytes)?;
        }
        let max_bytes =
            limits.staging_quota.saturating_add(self.totals.retained_bytes + slack_bytes);
        segments.max_allocated_bytes.store(max_bytes, SeqCst);
        pass.trim_spares(max_bytes.saturating_sub(segments.count_allocated_bytes()), required_bytes)
    }

    /// Punches holes if the segments exceed `limits` by more than `slack_bytes`.
    fn free_unused_pages(
        &mut self,
        pass: &Pass<'_>,
        limits: Limits,
        required_bytes: u64,
        slack_bytes: u64,
    ) -> io::Result<()> {
        let segments = pass.segments;
        let next_number = segments.next_number.load(SeqCst);
        let allocated_bytes = segments.count_allocated_bytes() + required_bytes;
        let count_excess_bytes = |totals: Totals, spare_bytes: u64| {
            let unused_bytes =
                u64::from(limits.unused_segment_count) * u64::from(segments.segment_length);
            let limit = totals.retained_bytes.saturating_add(limits.staging_quota);
            let limit = limit.saturating_sub(spare_bytes);
            allocated_bytes
                .saturating_sub(limit.min(totals.used_bytes.saturating_add(unused_bytes)))
        };
        // No spare is removed for totals that are out of date, and no hole is punched for a spare.
        if count_excess_bytes(self.totals, segments.count_spare_bytes()) <= slack_bytes
            || (required_bytes == 0 && self.last_search == Some((next_number, limits)))
        {
            return Ok(());
        }
        // Only these segments can get no further index entry.
        let mut numbers: Vec<_> = segments.sealed.lock().segments.keys().copied().collect();
        numbers.retain(|number| !segments.is_referenced(*number));
        self.last_search = Some((next_number, limits));
        let Some((used_pages, totals)) = pass.find_used_pages()? else { return Ok(()) };
        self.totals = totals;
        // The slack is freed too, so that the next search is several segments away.
        match count_excess_bytes(totals, 0) {
            bytes if bytes > slack_bytes => pass.punch_holes(&numbers, &used_pages, bytes),
            _ => Ok(()),
        }
    }
}

/// Page-aligned offsets, by segment.
type Pages = BTreeMap<u32, RangeSet<u64>>;

/// Bounds from the index on the heights of the bodies that are not pruned.
struct IndexedHeights {
    end_heights: BTreeMap<u32, u64>,
    /// An unreadable entry may name any segment.
    unreadable_end_height: u64,
}

impl IndexedHeights {
    fn get_end_height(&self, number: u32) -> u64 {
        self.end_heights.get(&number).copied().unwrap_or(0).max(self.unreadable_end_height)
    }
}

impl Pass<'_> {
    fn retire_segments(&self) -> io::Result<()> {
        let lowest_height = self.state.get_lowest_body_height();
        let sealed = self.segments.sealed.lock();
        let pruned = sealed.segments.iter().filter(|(_, it)| it.end_height <= lowest_height);
        let pruned: Vec<_> = pruned.map(|(number, it)| (*number, it.holes.is_empty())).collect();
        drop(sealed);
        pruned.into_iter().try_for_each(|(number, is_whole)| self.retire_segment(number, is_whole))
    }

    /// Keeps the segment as a spare if one is needed, and removes it otherwise.
    fn retire_segment(&self, number: u32, is_whole: bool) -> io::Result<()> {
        let segments = self.segments;
        // The handle outlives the locks, because the last close of a removed file is slow.
        let segment = allow_missing(segments.open(number, OpenMode::Read))?;
        // An interrupted move leaves a second copy.
        for (index, directory) in segments.directories.iter().enumerate() {
            if segment.as_ref().is_some_and(|segment| segment.directory_index != index) {
                directory.remove_segment(number)?;
            }
        }
        let reusable = segment.as_ref().filter(|segment| {
            is_whole
                && segments.directories[segment.directory_index].is_listed
                && !segments.is_referenced(number)
        });
        let spare = reusable.map(|segment| {
            let directory_index = segment.directory_index;
            segment.file.get_length().map(|length| Spare { directory_index, length })
        });
        let spare = spare.transpose()?;
        let mut spares = segments.spares.lock();
        if let Some(spare) = spare.filter(|_| spares.len() < segments.max_spare_count) {
            spares.insert(number, spare);
        } else if let Some(segment) = &segment {
            MutexGuard::unlocked(&mut spares, || segments.remove_segment(segment))?;
        }
        let mut sealed = segments.sealed.lock();
        sealed.segments.remove(&number);
        sealed.end_number = sealed.end_number.max(number + 1);
        drop((sealed, spares));
        segments.cache.lock().retain(|segment| segment.number != number);
        Ok(())
    }

    /// Keeps the lowest spares that fit in `max_bytes`. The first is about to grow to `required_bytes`.
    fn trim_spares(&self, max_bytes: u64, required_bytes: u64) -> io::Result<()> {
        let spares = self.segments.spares.lock();
        let totals = spares.values().scan(0, |total, spare| {
            *total = required_bytes.max(*total + spare.length);
            Some(*total)
        });
        let count = totals.filter(|total| *total <= max_bytes).count();
        drop(spares);
        self.segments.trim_spares(count)
    }

    /// Lists or retires each new segment below `end_number`.
    fn read_seals(&self, end_number: u32) -> io::Result<()> {
        let lowest_height = self.state.get_lowest_body_height();
        let first_number = self.segments.sealed.lock().end_number;
        let mut indexed_heights = None;
        for number in first_number..end_number {
            let Some(segment) = allow_missing(self.segments.open(number, OpenMode::Read))? else {
                self.segments.sealed.lock().end_number = number + 1;
                continue;
            };
            let known_end_height = self.segments.filled.lock().get(&number).map(|it| it.end_height);
            let end_height = match known_end_height {
                Some(end_height) => end_height,
                // The seal may be stale, and the index may be damaged.
                None => {
                    let heights = match &mut indexed_heights {
                        Some(heights) => heights,
                        None => indexed_heights.insert(self.find_end_heights()?),
                    };
                    heights.get_end_height(number).max(segment.read_seal()?)
                }
            };
            if end_height <= lowest_height {
                self.retire_segment(number, true)?;
                continue;
            }
            let length = segment.file.get_length()?;
            let mut sealed = self.segments.sealed.lock();
            sealed.segments.insert(number, SealedSegment::new(end_height, length));
            sealed.end_number = number + 1;
        }
        self.segments.filled.lock().retain(|number, _| *number >= end_number);
        Ok(())
    }

    fn find_end_heights(&self) -> io::Result<IndexedHeights> {
        let (mut end_heights, lowest_height) =
            (BTreeMap::new(), self.state.get_lowest_body_height());
        let unreadable_end_height =
            self.index.visit_entries(lowest_height, |height, location| {
                let end_height = end_heights.entry(location.segment).or_insert(0);
                *end_height = (height + 1).max(*end_height);
            })?;
        (self.wait_for_commit)().map(|()| IndexedHeights { end_heights, unreadable_end_height })
    }

    /// Returns `None` if an index entry is unreadable.
    fn find_used_pages(&self) -> io::Result<Option<(Pages, Totals)>> {
        let (mut used, mut retained) = (Pages::new(), Pages::new());
        let lowest_height = self.state.get_lowest_body_height();
        let unreadable_end_height =
            self.index.visit_entries(lowest_height, |height, location| {
                let pages = location.get_pages();
                if pages.is_empty() {
                    return;
                }
                if height <= self.retained_height.min(self.state.committed.height)
                    && self.state.holds_body(height)
                {
                    retained.entry(location.segment).or_default().insert(pages.clone());
                }
                used.entry(location.segment).or_default().insert(pages);
            })?;
        let [used_bytes, retained_bytes] =
            [&used, &retained].map(|pages| count_bytes(pages.values().flat_map(RangeSet::iter)));
        (self.wait_for_commit)()?;
        Ok((unreadable_end_height == 0).then_some((used, Totals { used_bytes, retained_bytes })))
    }

    /// Frees `excess_bytes` in the fewest of the segments `numbers`, or as much as is unused.
    fn punch_holes(
        &self,
        numbers: &[u32],
        used_pages: &Pages,
        mut excess_bytes: u64,
    ) -> io::Result<()> {
        let list_unused_ranges = |number: &u32| {
            let used = used_pages.get(number);
            (*number, self.segments.sealed.lock().segments[number].list_unused_ranges(used))
        };
        let mut candidates: Vec<_> = numbers.iter().map(list_unused_ranges).collect();
        candidates.sort_by_cached_key(|(_, ranges)| Reverse(count_bytes(ranges)));
        for (number, ranges) in candidates {
            if excess_bytes == 0 || ranges.is_empty() {
                break;
            }
            // A read that overlaps a hole must fail, so the holes are listed before they exist.
            let mut sealed = self.segments.sealed.lock();
            sealed.segments.entry(number).and_modify(|it| it.holes.extend(ranges.clone()));
            drop(sealed);
            if let Some(segment) = allow_missing(self.segments.open(number, OpenMode::Write))? {
                ranges.iter().try_for_each(|offsets| segment.file.punch_hole(offsets.clone()))?;
            }
            excess_bytes = excess_bytes.saturating_sub(count_bytes(&ranges));
        }
        Ok(())
    }
}
