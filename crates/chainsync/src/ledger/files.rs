//! The ledger's files as a whole: their check without the storage library, and their removal.

use std::fs::{self, File};
use std::io::{self, BufRead, BufReader, ErrorKind};
use std::path::{Path, PathBuf};

use bytes::Buf;
use chainsync_store::IoFault;
use twox_hash::XxHash3_128;

/// The name of the tree in the data directory.
pub(super) const DIRECTORY_NAME: &str = "ledger";
/// A damaged tree has this name until its successor has been saved.
pub(super) const DAMAGED_DIRECTORY_NAME: &str = "ledger.damaged";
/// A tree is renamed to this before its removal, so that none is ever partly removed.
const REMOVED_DIRECTORY_NAME: &str = "ledger.removed";
const TABLES_DIRECTORY_NAME: &str = "tables";
/// `lsm-tree` skips the names with this prefix among its tables, and refuses any other foreign name.
const IGNORED_PREFIX: &str = "._";
const READ_LENGTH: usize = 1 << 20;

pub(super) fn describe_damage(message: impl Into<String>) -> io::Error {
    io::Error::new(ErrorKind::InvalidData, message.into())
}

/// Maps [`IoFault::Absent`] to `None`.
fn allow_absent<T>(result: io::Result<T>) -> io::Result<Option<T>> {
    match result {
        Err(error) if IoFault::classify(&error) == IoFault::Absent => Ok(None),
        result => result.map(Some),
    }
}

/// Returns the entries of the directory of tables, each with whether it is a table.
fn list_table_directory(tree_path: &Path) -> io::Result<Vec<(fs::DirEntry, bool)>> {
    let entries = allow_absent(fs::read_dir(tree_path.join(TABLES_DIRECTORY_NAME)))?;
    let describe_entry = |entry: io::Result<fs::DirEntry>| {
        let entry = entry?;
        let id = entry.file_name().to_str().and_then(|name| name.parse::<u64>().ok());
        let is_table = id.is_some_and(|id| entry.file_name() == *id.to_string());
        let is_table = is_table && !entry.file_type()?.is_dir();
        Ok((entry, is_table))
    };
    entries.into_iter().flatten().map(describe_entry).collect()
}

/// Renames what other programs have left among the tables, so that the tree opens.
pub(super) fn hide_foreign_files(tree_path: &Path) -> io::Result<()> {
    for (entry, is_table) in list_table_directory(tree_path)? {
        let name = entry.file_name().to_string_lossy().into_owned();
        if !is_table && !name.starts_with(IGNORED_PREFIX) {
            tracing::warn!(?name, "a file in ledger/tables is no table, and gets the prefix `._`");
            let path = entry.path();
            fs::rename(&path, path.with_file_name(format!("{IGNORED_PREFIX}{name}")))?;
        }
    }
    Ok(())
}

/// Returns the id and the checksum of each table of the tree. Checks their list against the checksum
/// that `lsm-tree` stores and never reads: with a corrupt list, it would panic or return outdated accounts.
pub(super) fn read_table_list(tree_path: &Path) -> io::Result<Vec<(u64, u128)>> {
    let Some(current) = allow_absent(fs::read(tree_path.join("current")))? else {
        return match list_table_directory(tree_path)?.iter().any(|(_, is_table)| *is_table) {
            true => Err(describe_damage("it has tables, but no file `current`")),
            false => Ok(Vec::new()),
        };
    };
    let (version, checksum) = current
        .split_first_chunk()
        .ok_or_else(|| describe_damage("its file `current` is truncated"))?;
    let name = format!("v{}", u64::from_le_bytes(*version));
    let list = allow_absent(fs::read(tree_path.join(&name)))?
        .filter(|list| checksum.starts_with(&XxHash3_128::oneshot(list).to_le_bytes()));
    let list = list.ok_or_else(|| {
        describe_damage(format!("its list of tables, {name}, is missing or has a wrong checksum"))
    })?;
    // The content is intact, so a list that cannot be decoded proves no damage.
    decode_table_list(&list)
        .ok_or_else(|| io::Error::other(format!("{name} has an unknown format")))
}

/// Decodes the section `tables` of a version file of `lsm-tree` 3.
fn decode_table_list(list: &[u8]) -> Option<Vec<(u64, u128)>> {
    let reader = sfa::Reader::from_reader(&mut io::Cursor::new(list)).ok()?;
    let mut bytes = list.get(reader.toc().section(b"tables")?.pos() as usize..)?;
    let mut tables = Vec::new();
    for _level in 0..bytes.try_get_u8().ok()? {
        for _run in 0..bytes.try_get_u8().ok()? {
            for _table in 0..bytes.try_get_u32_le().ok()? {
                let id = bytes.try_get_u64_le().ok()?;
                bytes.try_get_u8().ok().filter(|checksum_type| *checksum_type == 0)?;
                tables.push((id, bytes.try_get_u128_le().ok()?));
                let _sequence_number = bytes.try_get_u64_le().ok()?;
            }
        }
    }
    Some(tables)
}

/// Reads every file of the tree, and changes nothing. Fails with [`IoFault::Corrupt`] if a file that
/// the tree needs is missing or does not match its checksum.
pub(super) fn verify_files(tree_path: &Path) -> io::Result<()> {
    let tables = read_table_list(tree_path)?;
    tables.into_iter().try_for_each(|(id, checksum)| verify_table(tree_path, id, checksum))
}

/// Runs `access` on the path of the table `id`, whose absence is damage.
fn access_table<T>(
    tree_path: &Path,
    id: u64,
    access: fn(PathBuf) -> io::Result<T>,
) -> io::Result<T> {
    let name = format!("{TABLES_DIRECTORY_NAME}/{id}");
    allow_absent(access(tree_path.join(&name)))?
        .ok_or_else(|| describe_damage(format!("its file {name} is missing")))
}

pub(super) fn read_table_metadata(tree_path: &Path, id: u64) -> io::Result<fs::Metadata> {
    access_table(tree_path, id, fs::metadata)
}

/// Like [`verify_files`], for the table `id`.
pub(super) fn verify_table(tree_path: &Path, id: u64, expected_checksum: u128) -> io::Result<()> {
    let file = access_table(tree_path, id, File::open)?;
    let (mut reader, mut hasher) =
        (BufReader::with_capacity(READ_LENGTH, file), XxHash3_128::new());
    while let bytes @ [_, ..] = reader.fill_buf()? {
        hasher.write(bytes);
        let length = bytes.len();
        reader.consume(length);
    }
    if hasher.finish_128() != expected_checksum {
        let message = format!("its file {TABLES_DIRECTORY_NAME}/{id} does not match its checksum");
        return Err(describe_damage(message));
    }
    Ok(())
}

/// Waits until no instance uses the tree at `tree_path`, and keeps further ones from it.
pub(super) fn lock_tree(tree_path: &Path) -> io::Result<File> {
    let lock = File::open(tree_path)?;
    lock.lock()?;
    Ok(lock)
}

/// Durably gives the tree `name` in `data_directory` the name `new_name`, and removes the tree that had it.
pub(super) fn rename_tree(data_directory: &Path, name: &str, new_name: &str) -> io::Result<()> {
    let _lock = lock_tree(&data_directory.join(name))?;
    remove_tree(data_directory, new_name)?;
    fs::rename(data_directory.join(name), data_directory.join(new_name))?;
    File::open(data_directory)?.sync_all()
}

/// Durably removes the tree `name` in `data_directory` if it exists, once no instance uses it.
pub(super) fn remove_tree(data_directory: &Path, name: &str) -> io::Result<()> {
    let path = data_directory.join(name);
    let Some(_lock) = allow_absent(lock_tree(&path))? else { return Ok(()) };
    finish_removal(data_directory)?;
    fs::rename(&path, data_directory.join(REMOVED_DIRECTORY_NAME))?;
    File::open(data_directory)?.sync_all()?;
    finish_removal(data_directory)
}

/// Deletes what an interrupted [`remove_tree`] has left.
pub(super) fn finish_removal(data_directory: &Path) -> io::Result<()> {
    allow_absent(fs::remove_dir_all(data_directory.join(REMOVED_DIRECTORY_NAME))).map(drop)
}
