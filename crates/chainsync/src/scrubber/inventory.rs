//! Finds unlinked headers, lost index entries and missing or short segments, and reads no body.
//!
//! A node is not ready during an inventory that damage has caused, or during its first one until that has
//! covered the bodies. See `journal/ancestor-index.md`.

use std::iter::Peekable;
use std::ops::Range;
use std::time::{Duration, Instant};

use chainsync_core::StorageError;
use chainsync_store::Store;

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
    /// Links the keys of these headers to the commit record, and compares the index with them and with the
    /// lengths of the segments.
    Bodies(Range<u64>),
    /// Follows the last step of the bodies.
    BodiesChecked,
}

/// Whether a pass reads the headers below the newest ones. Once it has found damage, it always does, and
/// the node waits for that.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum HeaderCheck {
    BeforeReady,
    AfterReady,
    /// Every read checks its own links, and the periodic scan reads all headers.
    Skipped,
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
    links.next().into_iter().chain(bodies).chain([Step::BodiesChecked]).chain(links)
}

/// One pass, which turns into the next at its end.
pub(super) struct Inventory {
    pub(super) due_at: Instant,
    /// `None` until the pass starts.
    steps: Option<Peekable<Box<dyn Iterator<Item = Step>>>>,
    busy_time: Duration,
    header_check: HeaderCheck,
}

impl Inventory {
    pub(super) fn new(delay: Duration, header_check: HeaderCheck) -> Self {
        Self {
            due_at: Instant::now() + delay,
            steps: None,
            busy_time: Duration::ZERO,
            header_check,
        }
    }

    /// Runs the next step in a main log of `header_count`.
    pub(super) fn advance(&mut self, reader: &BlockReader, header_count: u64) {
        let (started_at, corruption) = (Instant::now(), &reader.corruption);
        let is_awaited = !corruption.is_inventory_complete();
        let create_steps =
            || (Box::new(list_steps(header_count)) as Box<dyn Iterator<Item = _>>).peekable();
        let steps = self.steps.get_or_insert_with(create_steps);
        let skips_links = !is_awaited && self.header_check == HeaderCheck::Skipped;
        while steps.next_if(|step| skips_links && matches!(step, Step::Links(_))).is_some() {}
        let result = match steps.peek().cloned() {
            Some(Step::Links(heights)) => check_links(reader, heights),
            Some(Step::Bodies(heights)) => check_bodies(reader, heights),
            Some(Step::BodiesChecked) => {
                if self.header_check == HeaderCheck::AfterReady
                    && corruption.get_status().found_blocks == 0
                {
                    corruption.set_inventory_complete(true);
                }
                Ok(())
            }
            // An index that has every link makes the next start independent of the chain's length.
            None => match check_links(reader, 0..1) {
                Ok(()) => {
                    corruption.set_inventory_complete(true);
                    let delay = PASS_INTERVAL.max(PERIODIC_IDLE_FACTOR * self.busy_time);
                    *self = Self::new(delay, HeaderCheck::Skipped);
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

fn check_links(reader: &BlockReader, heights: Range<u64>) -> Result<(), Duration> {
    run_header_check(reader, |store| store.check_committed_links(heights.start..=heights.end - 1))
}

/// Fails with the delay after which the step is repeated.
fn run_header_check(
    reader: &BlockReader,
    check: impl FnOnce(&Store) -> Result<bool, StorageError>,
) -> Result<(), Duration> {
    match reader.read_store(|store| Ok(check(store)?)) {
        Ok(false) => Err(Duration::ZERO),
        Err(error @ LoadError::CorruptHeader { .. }) => {
            reader.corruption.set_inventory_complete(false);
            reader.report_error(&error);
            Err(RECHECK_INTERVAL)
        }
        Err(LoadError::Io(error)) => {
            tracing::warn!(%error, "cannot check the stored headers");
            Err(MAX_PERIODIC_DELAY)
        }
        Err(_) => Err(RECHECK_INTERVAL),
        Ok(true) => Ok(()),
    }
}

/// Fails like [`run_header_check`].
fn check_bodies(reader: &BlockReader, heights: Range<u64>) -> Result<(), Duration> {
    run_header_check(reader, |store| store.check_committed_keys(heights.start..=heights.end - 1))?;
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
        let mut inventory = Inventory::new(Duration::ZERO, HeaderCheck::AfterReady);
        // The first steps are far above the only block.
        while reader.corruption.get_status().found_blocks == 0 {
            inventory.advance(&reader, 2 * BODY_STEP_COUNT);
            assert!(!reader.corruption.is_store_complete());
        }
    }

    #[test]
    fn first_pass_finds_an_old_corrupt_header_before_or_after_it_completes_the_store() {
        const HEADER_COUNT: u64 = 2 * LINK_STEP_COUNT;
        for header_check in [HeaderCheck::BeforeReady, HeaderCheck::AfterReady] {
            let directory = tempfile::tempdir().unwrap();
            let reader =
                crate::reader::tests::create_reader_with_blocks(directory.path(), HEADER_COUNT - 1);
            let path = directory.path().join("headers");
            let mut bytes = std::fs::read(&path).unwrap();
            let offset = bytes.len() / 4;
            bytes[offset] ^= 1;
            std::fs::write(path, bytes).unwrap();
            let mut inventory = Inventory::new(Duration::ZERO, header_check);
            let mut was_complete = false;
            for _ in 0..=list_steps(HEADER_COUNT).count() {
                inventory.advance(&reader, HEADER_COUNT);
                was_complete |= reader.corruption.is_store_complete();
            }
            assert_eq!(was_complete, header_check == HeaderCheck::AfterReady);
            assert!(reader.corruption.is_unrepaired(HEADER_COUNT / 4));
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
                Step::BodiesChecked => assert_eq!(bodies.len() as u64, header_count),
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
