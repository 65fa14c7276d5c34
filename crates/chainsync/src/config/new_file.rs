//! Creates a file completely or not at all.

use std::fs::{File, Permissions};
use std::io::{self, Write};
use std::os::unix::fs::PermissionsExt;
use std::path::Path;

use tempfile::{NamedTempFile, PersistError};

/// Durably writes `text` to a new file with `mode`, less the umask. Never replaces a file, and
/// leaves no partial one at `path`: a config without its last lines may be valid.
pub(crate) fn create_complete_file(path: &Path, text: &str, mode: u32) -> io::Result<()> {
    write_complete_file(path, text, mode, |file| file.persist_noclobber(path))
}

/// The same, but atomically replaces an existing file.
#[cfg(feature = "cli")]
pub(crate) fn replace_complete_file(path: &Path, text: &str, mode: u32) -> io::Result<()> {
    write_complete_file(path, text, mode, |file| file.persist(path))
}

fn write_complete_file(
    path: &Path,
    text: &str,
    mode: u32,
    persist: impl FnOnce(NamedTempFile) -> Result<File, PersistError>,
) -> io::Result<()> {
    let directory = path.with_file_name(".");
    let mut file = tempfile::Builder::new()
        .permissions(Permissions::from_mode(mode))
        .tempfile_in(&directory)?;
    file.write_all(text.as_bytes())?;
    file.as_file().sync_all()?;
    persist(file)?;
    File::open(directory)?.sync_all()
}
