//! Frees the pages of an archive that no index entry names: those of duplicate and replaced bodies,
//! and what a crash left of the tail.

use std::collections::BTreeMap;
use std::io;
use std::ops::Range;

use rangemap::RangeSet;

use super::{DATA_OFFSET, Pass};
use crate::BodyLocation;
use crate::error::allow_missing;
use crate::fs::OpenMode;

/// Most segments in one pass, which bounds its memory.
const MAX_SEGMENT_COUNT: usize = 1024;

/// The state between two passes.
#[derive(Debug, Default)]
pub(crate) struct Reclaimer {
    /// The total length of each segment's bodies when its other pages were freed.
    body_bytes: BTreeMap<u32, u64>,
}

impl Reclaimer {
    /// Frees unused pages in the segments `numbers`, none of which may be the tail.
    pub(crate) fn reclaim_pages(&mut self, pass: &Pass<'_>, numbers: Range<u32>) -> io::Result<()> {
        let (segments, mut body_bytes) = (pass.segments, BTreeMap::new());
        let add_length = |body: BodyLocation| {
            *body_bytes.entry(body.segment).or_insert(0) += u64::from(body.length)
        };
        if pass.state.get_lowest_body_height() > 1
            || numbers.is_empty()
            || visit_bodies(pass, add_length)?.is_none()
        {
            return Ok(());
        }
        let get_body_bytes = |number: &u32| body_bytes.get(number).copied().unwrap_or(0);
        // The newest segments are those that a crash has left preallocated.
        let candidates = numbers.rev().filter(|number| {
            self.body_bytes.get(number) != Some(&get_body_bytes(number))
                && !segments.spares.lock().contains_key(number)
                && !segments.is_referenced(*number)
        });
        // No candidate can get a further index entry, so the next search finds all that it has.
        let mut used_pages: BTreeMap<_, _> =
            candidates.take(MAX_SEGMENT_COUNT).map(|number| (number, RangeSet::new())).collect();
        if used_pages.is_empty() {
            return Ok(());
        }
        let add_pages = |body: BodyLocation| {
            if let Some(pages) = used_pages.get_mut(&body.segment).filter(|_| body.length > 0) {
                pages.insert(body.get_pages());
            }
        };
        let Some(gap_height) = visit_bodies(pass, add_pages)? else { return Ok(()) };
        (pass.wait_for_commit)()?;
        for (number, pages) in used_pages {
            if let Some(segment) = allow_missing(segments.open(number, OpenMode::Write))? {
                // It may have the only copy of a committed body whose entry is lost.
                if gap_height <= pass.state.committed.height
                    && !(1..=gap_height).contains(&segment.read_seal()?)
                {
                    continue;
                }
                let offsets =
                    DATA_OFFSET.into()..segment.file.get_length()?.max(DATA_OFFSET.into());
                pages.gaps(&offsets).try_for_each(|offsets| segment.file.punch_hole(offsets))?;
            }
            self.body_bytes.insert(number, get_body_bytes(&number));
        }
        Ok(())
    }
}

/// Calls `visit` for each index entry. Returns the lowest height whose body the store must hold and
/// that has none, unless one is unreadable.
fn visit_bodies(pass: &Pass<'_>, mut visit: impl FnMut(BodyLocation)) -> io::Result<Option<u64>> {
    let skip_backfill = |height: u64| match pass.state.holds_body(height) {
        true => height,
        false => pass.state.first_body_height,
    };
    let mut next_height = skip_backfill(1);
    let unreadable_end_height = pass.index.visit_entries(0, |height, location| {
        next_height = skip_backfill(next_height + u64::from(height == next_height));
        visit(location);
    })?;
    Ok((unreadable_end_height == 0).then_some(next_height))
}
