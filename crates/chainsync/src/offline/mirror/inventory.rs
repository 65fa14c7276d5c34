//! Compares the files of a mirror with its manifest, by their names and lengths.

use chainsync_core::Chain;
use chainsync_mirror::object_store::path::Path;
use chainsync_mirror::{FormatError, Manifest, Pack, Snapshot, Tail};

use super::ExportError;
use super::destination::Destination;
use super::reader::{FileLengths, MirrorReader, describe_file};
use super::snapshots::find_retained_height;

const INCOMPLETE_FILE: FormatError = FormatError::Invalid("it is missing, or has a wrong length");

/// Removes the files that no later manifest can list, whatever another export is doing.
pub(super) fn remove_unlisted_files(
    destination: &Destination,
    chain: &dyn Chain,
) -> Result<(), ExportError> {
    let (reader, manifest) = (&destination.reader, destination.manifest());
    let pack_files = reader.list_files(Pack::DIRECTORY)?;
    let is_redundant = |path: &&Path| {
        Pack::parse_path(path).is_some_and(|it| is_pack_redundant(it, reader, &pack_files, chain))
    };
    let tail_files = reader.list_files(Tail::DIRECTORY)?;
    let is_old_tail = |path: &&Path| parse_height(path).is_some_and(|it| it <= manifest.tip.height);
    let snapshot_files = reader.list_files(Snapshot::DIRECTORY)?;
    let is_old_snapshot = |path: &&Path| {
        parse_height(path).is_some_and(|it| it < find_retained_height(manifest))
            && !manifest.snapshots.iter().any(|it| path.prefix_matches(&it.path()))
    };
    (pack_files.keys().filter(is_redundant))
        .chain(tail_files.keys().filter(is_old_tail))
        .chain(snapshot_files.keys().filter(is_old_snapshot))
        .try_for_each(|path| destination.remove_file(path))
}

/// Returns the height with which the name below a directory of the mirror starts.
fn parse_height(path: &Path) -> Option<u64> {
    path.as_ref().split(['/', '-']).nth(1).filter(|it| it.len() == 12)?.parse().ok()
}

/// Whether `pack` is unlisted, and complete files of the manifest's own packs have all of its blocks.
fn is_pack_redundant(
    pack: Pack,
    reader: &MirrorReader,
    files: &FileLengths,
    chain: &dyn Chain,
) -> bool {
    let Manifest { tip, ref packs, header_length, first_body_height, .. } = reader.manifest;
    let mut replacements = packs
        .iter()
        .filter(|it| it.first_height <= pack.last.height && pack.first_height <= it.last.height);
    let has_last_block = |header: &[u8]| chain.hash_header(header) == pack.last.hash;
    packs.first().is_some_and(|it| it.first_height <= pack.first_height)
        && pack.last.height <= tip.height
        && !packs.contains(&pack)
        && (pack.body_length == 0 || pack.first_height >= first_body_height)
        && replacements.all(|it| files.get(&it.path()) == Some(&it.compute_length(header_length)))
        && matches!(reader.read_header(pack.last.height), Ok(Some(it)) if has_last_block(&it))
}

/// Whether the listed tail has a file of the right length.
pub(super) fn has_tail_file(reader: &MirrorReader) -> Result<bool, ExportError> {
    let Some(tail) = reader.manifest.tail else { return Ok(false) };
    let heights = tail.first_height..tail.last.height + 1;
    let length = tail.locate_headers(reader.manifest.header_length, heights).end;
    Ok(reader.list_files(Tail::DIRECTORY)?.get(&tail.path()) == Some(&length))
}

/// Returns the tail pack of `manifest`, if it has a file of the right length.
pub(super) fn find_complete_tail_pack(
    manifest: &Manifest,
    reader: &MirrorReader,
) -> Result<Option<Pack>, ExportError> {
    let Some(pack) = manifest.get_tail_pack() else { return Ok(None) };
    let length = reader.list_files(Tail::DIRECTORY)?.get(&manifest.get_pack_path(pack)).copied();
    Ok((length == Some(pack.compute_length(manifest.header_length))).then_some(pack))
}

/// Fails unless each listed pack, also of a snapshot, has a file of the right length.
pub(super) fn check_listed_files(reader: &MirrorReader) -> Result<(), ExportError> {
    match find_incomplete_file(reader) {
        // That export may have removed the file.
        Err(ExportError::InvalidFile { .. }) if reader.is_outdated()? => {
            Err(ExportError::Concurrent)
        }
        result => result,
    }
}

fn find_incomplete_file(reader: &MirrorReader) -> Result<(), ExportError> {
    let mut files = reader.list_files(Pack::DIRECTORY)?;
    files.append(&mut reader.list_files(Snapshot::DIRECTORY)?);
    let check_file = |path: Path, length| match files.get(&path) == Some(&length) {
        true => Ok(()),
        false => Err(describe_file(&path)(INCOMPLETE_FILE)),
    };
    for pack in reader.list_packs()? {
        check_file(pack.path(), pack.compute_length(reader.manifest.header_length))?;
    }
    for snapshot in &reader.manifest.snapshots {
        let path = format!("{}/{}", snapshot.path(), Manifest::PATH).into();
        let stored = reader.read_list(&path)?.ok_or(INCOMPLETE_FILE);
        let nested = stored.and_then(|it| Manifest::decode(&it.0)).map_err(describe_file(&path))?;
        for pack in &nested.packs {
            let path = format!("{}/{}", snapshot.path(), pack.path()).into();
            check_file(path, pack.compute_length(nested.header_length))?;
        }
    }
    Ok(())
}
