//! Lists the segments of a store with several directories, and selects one file for each number.

use std::collections::BTreeMap;
use std::io;

use super::absences::Absences;
use super::directories::SegmentDirectory;
use super::{Segments, format_name, read_seal};
use crate::body_index::BodyIndex;
use crate::fs::OpenMode;
use crate::{BodyLocation, is_media_error};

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
    /// For each number of which several files may be the right one, their directories' indexes. The
    /// first is used.
    pub(super) duplicates: BTreeMap<u32, Vec<usize>>,
}

/// Hides all but one file of each number in `directories`. With `is_writable`, removes those that a
/// directory has brought back from one of its `absences`, and whose number another segment has got.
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
    // At any other start, the operator may have moved a segment to a directory that once missed its number.
    let has_return = (directories.iter().filter(|it| !it.is_read_only))
        .any(|it| it.id.is_some_and(|id| absences.is_absent(id)));
    let mut duplicates = BTreeMap::new();
    for copies in files.chunk_by(|left, right| left.0 == right.0).filter(|it| it.len() > 1) {
        let number = copies[0].0;
        let has_missed = |index: &usize| {
            let SegmentDirectory { id, is_read_only, .. } = directories[*index];
            (has_return || is_read_only) && id.is_some_and(|id| absences.has_missed(id, number))
        };
        let (mut superseded, mut current): (Vec<_>, Vec<_>) =
            copies.iter().map(|(_, index)| *index).partition(has_missed);
        if current.is_empty() {
            current = std::mem::take(&mut superseded);
        }
        if current.len() > 1 {
            select_copy(directories, &mut current, number);
            duplicates.insert(number, current);
        }
        for directory in superseded.into_iter().map(|index| &directories[index]) {
            match is_writable {
                true => directory.remove_segment(number)?,
                false => directory.set_hidden(number, true),
            }
        }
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
fn select_copy(directories: &[SegmentDirectory], indexes: &mut [usize], number: u32) {
    let read_rank = |directory: &SegmentDirectory| {
        let file = directory.open_segment(number, OpenMode::Read, false)?;
        io::Result::Ok((read_seal(&file, number)? > 0, file.get_length()?))
    };
    indexes.sort_by_cached_key(|index| std::cmp::Reverse(read_rank(&directories[*index]).ok()));
    let paths = Vec::from_iter(
        indexes.iter().map(|it| directories[*it].directory.path.join(format_name(number))),
    );
    tracing::warn!(?paths, "a segment has several copies, of which only one is read");
    indexes[1..].iter().for_each(|index| directories[*index].set_hidden(number, true));
}

impl Segments {
    /// Of each segment with several files, uses the one in which most bodies pass `is_intact`.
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
            let count_damaged = |index: &usize| {
                let directory = &self.directories[*index].directory;
                let file = directory.open_file(&format_name(number), OpenMode::Read, false);
                let is_damaged = |(height, location): &&(u64, BodyLocation)| {
                    let mut body = vec![0; location.length as usize];
                    let length = file
                        .as_ref()
                        .ok()
                        .and_then(|it| it.read_at(location.offset.into(), &mut body).ok());
                    length != Some(body.len()) || !is_intact(*height, &body)
                };
                bodies.iter().filter(is_damaged).count()
            };
            let indexes = &self.duplicates[&number];
            let Some(best_index) = indexes.iter().copied().min_by_key(count_damaged) else {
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
        }
        Ok(())
    }
}
