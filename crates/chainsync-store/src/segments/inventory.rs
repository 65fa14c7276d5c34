//! Lists the segments of a store with several directories, and selects one file for each number.

use std::collections::BTreeMap;
use std::io;

use super::absences::Absences;
use super::directories::SegmentDirectory;
use super::{Segments, format_name, read_seal};
use crate::body_index::BodyIndex;
use crate::fs::OpenMode;
use crate::is_media_error;

/// Most segments whose files are compared by their bodies, which bounds the delay of a start. A crash
/// leaves far fewer stale segments, and [`select_copy`] suffices for the results of a copy.
const MAX_COMPARED_COUNT: usize = 64;

/// The segment files that a commit record may not cover.
#[derive(Debug, Default)]
pub(super) struct Inventory {
    /// Pruning may have passed it while its directory was absent.
    pub(super) lowest_number: Option<u32>,
    /// The numbers from the end of the commit record's range up.
    pub(super) uncounted_numbers: Vec<u32>,
    /// The numbers that have several files.
    pub(super) duplicates: BTreeMap<u32, Duplicate>,
}

/// The files of one segment number, as the indexes of their directories.
#[derive(Debug)]
pub(super) struct Duplicate {
    /// The first is used until the bodies are compared.
    indexes: Vec<usize>,
    /// Those that were absent when the number was given out. Such a file is stale, unless the operator
    /// has put it there since. Empty in a read-only store.
    removable_indexes: Vec<usize>,
}

/// Hides all but one file of each number in `directories`, and removes none.
pub(super) fn take_inventory(
    directories: &[SegmentDirectory],
    absences: &Absences,
    next_number: u32,
    is_writable: bool,
) -> io::Result<Inventory> {
    let mut files = Vec::new();
    for (index, directory) in directories.iter().enumerate().filter(|_| directories.len() > 1) {
        match directory.list_numbers() {
            Err(error) if is_media_error(&error) || error.kind() == io::ErrorKind::NotFound => {}
            numbers => files.extend(numbers?.into_iter().map(|number| (number, index))),
        }
    }
    files.sort_unstable();
    let mut duplicates = BTreeMap::new();
    for copies in files.chunk_by(|left, right| left.0 == right.0).filter(|it| it.len() > 1) {
        let number = copies[0].0;
        let has_missed =
            |index: usize| directories[index].id.is_some_and(|id| absences.has_missed(id, number));
        let mut indexes = Vec::from_iter(copies.iter().map(|(_, index)| *index));
        select_copy(directories, &mut indexes, number, has_missed);
        let mut removable_indexes = indexes.clone();
        removable_indexes
            .retain(|it| is_writable && !directories[*it].is_read_only && has_missed(*it));
        duplicates.insert(number, Duplicate { indexes, removable_indexes });
    }
    let numbers = files.iter().map(|(number, _)| *number);
    Ok(Inventory {
        lowest_number: numbers.clone().next(),
        uncounted_numbers: numbers.filter(|number| *number >= next_number).collect(),
        duplicates,
    })
}

/// An interrupted move leaves a partial copy beside the whole one. Both stay until the segment is pruned.
/// A seal ranks above the length, since an abandoned tail keeps its whole allocation.
/// A file whose directory `has_missed` the number ranks last, unless its seal shows it to be a copy.
fn select_copy(
    directories: &[SegmentDirectory],
    indexes: &mut [usize],
    number: u32,
    has_missed: impl Fn(usize) -> bool,
) {
    let read_metadata = |index: usize| {
        let file = directories[index].open_segment(number, OpenMode::Read, false).ok()?;
        Some((index, (read_seal(&file, number).ok()?, file.get_length().ok()?)))
    };
    let files = BTreeMap::from_iter(indexes.iter().copied().filter_map(read_metadata));
    let is_current_seal =
        |seal| seal > 0 && files.iter().any(|(index, it)| it.0 == seal && !has_missed(*index));
    indexes.sort_by_key(|index| {
        std::cmp::Reverse(files.get(index).map(|&(seal, length)| {
            (!has_missed(*index) || is_current_seal(seal), seal > 0, length)
        }))
    });
    let paths = Vec::from_iter(
        indexes.iter().map(|it| directories[*it].directory.path.join(format_name(number))),
    );
    tracing::warn!(?paths, "a segment has several copies, of which only one is read");
    indexes[1..].iter().for_each(|index| directories[*index].set_hidden(number, true));
}

impl Segments {
    /// Of each segment with several files, uses the one in which most bodies pass `is_intact`.
    /// Removes a removable file only if it was read without an error and has no intact body, while the
    /// used one has some.
    pub(crate) fn select_intact_copies(
        &self,
        index: &BodyIndex,
        is_intact: impl Fn(u64, &[u8]) -> bool,
    ) -> io::Result<()> {
        let numbers = self.duplicates.keys().take(MAX_COMPARED_COUNT);
        let mut bodies = BTreeMap::from_iter(numbers.map(|number| (*number, Vec::new())));
        if bodies.is_empty() {
            return Ok(());
        }
        index.visit_entries(0, |height, location| {
            if let Some(bodies) = bodies.get_mut(&location.segment) {
                bodies.push((height, location));
            }
        })?;
        for (number, bodies) in bodies {
            // Returns the number of intact bodies, and whether any read has failed.
            let count_intact = |index: usize| {
                let directory = &self.directories[index].directory;
                let Ok(file) = directory.open_file(&format_name(number), OpenMode::Read, false)
                else {
                    return (0, true);
                };
                let (mut intact_count, mut has_read_error) = (0_usize, false);
                for (height, location) in &bodies {
                    let mut body = vec![0; location.length as usize];
                    match file.read_at(location.offset.into(), &mut body) {
                        Ok(length) if length == body.len() && is_intact(*height, &body) => {
                            intact_count += 1
                        }
                        result => has_read_error |= result.is_err(),
                    }
                }
                (intact_count, has_read_error)
            };
            let Duplicate { indexes, removable_indexes } = &self.duplicates[&number];
            let counts = BTreeMap::from_iter(indexes.iter().map(|it| (*it, count_intact(*it))));
            let Some(best_index) =
                indexes.iter().copied().min_by_key(|it| std::cmp::Reverse(counts[it].0))
            else {
                continue;
            };
            let used_path = self.directories[best_index].directory.path.join(format_name(number));
            tracing::warn!(
                ?used_path,
                "this copy of a segment has the most intact bodies, and is read"
            );
            // A concurrent pass of pruning must find a file at any time.
            self.directories[best_index].set_hidden(number, false);
            for index in indexes.iter().filter(|index| **index != best_index) {
                self.directories[*index].set_hidden(number, true);
            }
            self.cache.lock().retain(|segment| segment.number != number);
            let is_stale =
                |index: &&usize| counts[*index] == (0, false) && counts[&best_index].0 > 0;
            for directory in
                removable_indexes.iter().filter(is_stale).map(|it| &self.directories[*it])
            {
                let path = directory.directory.path.join(format_name(number));
                tracing::warn!(
                    ?path,
                    ?used_path,
                    "removing a stale segment without an intact body"
                );
                directory.remove_segment(number)?;
            }
        }
        Ok(())
    }
}
