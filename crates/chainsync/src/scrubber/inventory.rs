//! Finds unlinked headers, lost index entries and missing or short segments, and reads no body.
//!
//! A node is not ready during its first inventory, or one that damage has caused. See `journal/ancestor-index.md`.

use std::iter::Peekable;
use std::ops::Range;
use std::time::{Duration, Instant};

use super::{
    IDLE_FACTOR, MAX_PERIODIC_DELAY, PASS_INTERVAL, PERIODIC_IDLE_FACTOR, RECHECK_INTERVAL,
    scan_blocks,
};
use crate::corruption::MAX_UNREPAIRED_COUNT;
use crate::reader::{BlockReader, LoadError};

/// Each kind of step reads about 600 kB.
const BODY_STEP_COUNT: u64 = 16_384;
const LINK_STEP_COUNT: u64 = 2048;

#[derive(Clone, Debug, PartialEq, Eq)]
enum Step {
    /// Reads these headers, and links them to the commit record.
    Links(Range<u64>),
    /// Compares the index with the keys of the headers, and with the lengths of the segments.
    Bodies(Range<u64>),
}

/// Lists the steps for a main log of `header_count`. Those of the bodies are in bit-reversed order, so
/// that any number of them is an even sample, which a lost disk or a truncated file does not escape.
fn list_steps(header_count: u64) -> impl Iterator<Item = Step> {
    let select_heights = move |index: u64, count: u64| {
        let end = header_count.checked_sub(index * count).filter(|end| *end > 0)?;
        Some(end.saturating_sub(count)..end)
    };
    let mut links = (0..).map_while(move |it| select_heights(it, LINK_STEP_COUNT)).map(Step::Links);
    let step_count = header_count.div_ceil(BODY_STEP_COUNT).next_power_of_two().max(2);
    let indexes =
        (0..step_count).map(move |it| it.reverse_bits() >> (u64::BITS - step_count.ilog2()));
    let bodies =
        indexes.filter_map(move |it| select_heights(it, BODY_STEP_COUNT)).map(Step::Bodies);
    links.next().into_iter().chain(bodies).chain(links)
}

/// One pass, which turns into the next at its end.
pub(super) struct Inventory {
    pub(super) due_at: Instant,
    /// `None` until the pass starts.
    steps: Option<Peekable<Box<dyn Iterator<Item = Step>>>>,
    busy_time: Duration,
}

impl Inventory {
    pub(super) fn new(delay: Duration) -> Self {
        Self { due_at: Instant::now() + delay, steps: None, busy_time: Duration::ZERO }
    }

    /// Runs the next step in a main log of `header_count`.
    pub(super) fn advance(&mut self, reader: &BlockReader, header_count: u64) {
        let (started_at, corruption) = (Instant::now(), &reader.corruption);
        let is_awaited = !corruption.is_inventory_complete();
        let create_steps =
            || (Box::new(list_steps(header_count)) as Box<dyn Iterator<Item = _>>).peekable();
        let steps = self.steps.get_or_insert_with(create_steps);
        // Every read checks its own links, and the periodic scan reads all headers.
        while steps.next_if(|step| !is_awaited && matches!(step, Step::Links(_))).is_some() {}
        let result = match steps.peek().cloned() {
            Some(Step::Links(heights)) => check_links(reader, heights),
            Some(Step::Bodies(heights)) => check_bodies(reader, heights),
            // An index that has every link makes the next start independent of the chain's length.
            None => match check_links(reader, 0..1) {
                Ok(()) => {
                    corruption.set_inventory_complete(true);
                    *self = Self::new(PASS_INTERVAL.max(PERIODIC_IDLE_FACTOR * self.busy_time));
                    return;
                }
                retry => retry,
            },
        };
        if result.is_ok() {
            steps.next();
        }
        let duration = started_at.elapsed().min(MAX_PERIODIC_DELAY);
        let idle_time = if is_awaited { Duration::ZERO } else { IDLE_FACTOR * duration };
        self.busy_time += duration;
        self.due_at = Instant::now() + idle_time.max(result.err().unwrap_or_default());
    }
}

/// Fails with the delay after which the step is repeated.
fn check_links(reader: &BlockReader, heights: Range<u64>) -> Result<(), Duration> {
    match reader
        .read_store(|store| Ok(store.check_committed_links(heights.start..=heights.end - 1)?))
    {
        Ok(false) => Err(Duration::ZERO),
        Err(error @ LoadError::CorruptHeader { .. }) => {
            reader.corruption.set_inventory_complete(false);
            reader.report_error(&error);
            Err(RECHECK_INTERVAL)
        }
        Ok(true) | Err(_) => Ok(()),
    }
}

/// Fails like [`check_links`].
fn check_bodies(reader: &BlockReader, heights: Range<u64>) -> Result<(), Duration> {
    let (corruption, first_height) = (&reader.corruption, heights.start);
    let result = reader.store.with(|store| store.find_lost_bodies(heights)).transpose();
    let lost_heights = result.map_err(|error| {
        tracing::warn!(first_height, %error, "cannot check the store for lost bodies");
        MAX_PERIODIC_DELAY
    })?;
    for height in lost_heights.into_iter().flatten().filter(|it| !corruption.is_unrepaired(*it)) {
        corruption.set_inventory_complete(false);
        if corruption.get_status().unrepaired_blocks >= MAX_UNREPAIRED_COUNT as u64 {
            return Err(Duration::ZERO);
        }
        scan_blocks(reader, height, height + 1).ok_or(RECHECK_INTERVAL)?;
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn store_with_a_lost_index_is_at_no_step_complete() {
        let directory = tempfile::tempdir().unwrap();
        let reader = crate::reader::tests::create_reader(directory.path());
        std::fs::write(directory.path().join("index"), []).unwrap();
        let mut inventory = Inventory::new(Duration::ZERO);
        // The first steps are far above the only block.
        while reader.corruption.get_status().found_blocks == 0 {
            inventory.advance(&reader, 2 * BODY_STEP_COUNT);
            assert!(!reader.corruption.is_store_complete());
        }
    }

    #[test]
    fn steps_cover_each_height_once_for_links_and_once_for_bodies() {
        for header_count in [1, 2048, 16_384, 16_385, 1_000_000] {
            let (mut links, mut bodies) = (Vec::new(), Vec::new());
            list_steps(header_count).for_each(|step| match step {
                Step::Links(heights) => links.extend(heights),
                Step::Bodies(heights) => bodies.extend(heights),
            });
            for mut heights in [links, bodies] {
                heights.sort_unstable();
                assert!(heights.into_iter().eq(0..header_count), "{header_count}");
            }
        }
    }

    #[test]
    fn first_steps_cover_the_newest_blocks_and_then_every_quarter() {
        let end = 64 * BODY_STEP_COUNT;
        let bodies =
            [4, 2, 3, 1].map(|it| Step::Bodies(it * end / 4 - BODY_STEP_COUNT..it * end / 4));
        let expected = [Step::Links(end - LINK_STEP_COUNT..end)].into_iter().chain(bodies);
        assert!(list_steps(end).take(5).eq(expected));
    }
}
