//! Small checksummed files that are replaced atomically.

use std::io;

use crate::checksum::{CHECKSUM_LENGTH, verify_checksum, write_checksum};
use crate::directory::Directory;
use crate::error::allow_missing;
use crate::fs::OpenMode;

/// Durably replaces the file `name` with `payload` and its checksum.
pub(crate) fn replace_file(root: &Directory, name: &str, mut payload: Vec<u8>) -> io::Result<()> {
    payload.extend([0; CHECKSUM_LENGTH]);
    write_checksum(0, &mut payload);
    let new_name = format!("{name}.new");
    let file = root.open_file(&new_name, OpenMode::Create, false)?;
    file.write_at(0, &payload)?;
    file.sync()?;
    root.rename_file(&new_name, name)?;
    root.sync()
}

/// Returns the payload of the file `name`, unless it is missing, corrupt or over `max_length`.
pub(crate) fn read_file(
    root: &Directory,
    name: &str,
    max_length: usize,
) -> io::Result<Option<Vec<u8>>> {
    let Some(file) = allow_missing(root.open_file(name, OpenMode::Read, false))? else {
        return Ok(None);
    };
    let mut bytes = vec![0; file.get_length()?.min((max_length + CHECKSUM_LENGTH) as u64) as usize];
    file.read_records(0, &mut bytes)?;
    let payload = verify_checksum(0, &bytes).map(<[u8]>::to_vec);
    if payload.is_none() {
        tracing::warn!("the file {name} is corrupt, and is ignored");
    }
    Ok(payload)
}
