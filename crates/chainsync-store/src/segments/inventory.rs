//! Lists the segments of a store with several directories, and selects one file for each number.

use std::collections::BTreeMap;
use std::io;

use super::absences::Absences;
use super::directories::SegmentDirectory;
use super::{format_name, read_seal};
use crate::fs::OpenMode;
use crate::is_media_error;

/// The segment files that a commit record may not cover.
#[derive(Debug, Default)]
pub(super) struct Inventory {
    /// Pruning may have passed it while its directory was absent.
    pub(super) lowest_number: Option<u32>,
    /// The numbers from the end of the commit record's range up.
    pub(super) uncounted_numbers: Vec<u32>,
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
    let has_return = directories.iter().flat_map(|it| it.id).any(|id| absences.is_absent(id));
    for copies in files.chunk_by(|left, right| left.0 == right.0).filter(|it| it.len() > 1) {
        let number = copies[0].0;
        let has_missed = |directory: &&SegmentDirectory| {
            has_return && directory.id.is_some_and(|id| absences.has_missed(id, number))
        };
        let (superseded, current): (Vec<_>, Vec<_>) =
            copies.iter().map(|(_, index)| &directories[*index]).partition(has_missed);
        if current.is_empty() {
            select_copy(&superseded, number);
            continue;
        }
        select_copy(&current, number);
        for directory in superseded {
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
    })
}

/// An interrupted move leaves a partial copy beside the whole one. Both stay until the segment is pruned.
/// A seal ranks above the length, since an abandoned tail keeps its whole allocation.
fn select_copy(directories: &[&SegmentDirectory], number: u32) {
    let read_rank = |directory: &SegmentDirectory| {
        let file = directory.open_segment(number, OpenMode::Read, false)?;
        io::Result::Ok((read_seal(&file, number)? > 0, file.get_length()?))
    };
    let by_rank: BTreeMap<_, _> = (directories.iter().enumerate())
        .map(|(index, it)| ((std::cmp::Reverse(read_rank(it).ok()), index), it))
        .collect();
    let mut copies = by_rank.into_values();
    let Some(used) = copies.next() else { return };
    for directory in copies {
        let [path, used_path] =
            [directory, used].map(|it| it.directory.path.join(format_name(number)));
        tracing::warn!(?path, ?used_path, "a segment has a second copy, which is ignored");
        directory.set_hidden(number, true);
    }
}
