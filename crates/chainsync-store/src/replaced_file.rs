//! Small checksummed files that are replaced atomically. Each has two copies of its payload on
//! separate pages, because no peer can repair it.

use std::io;

use bytes::Buf;

use crate::checksum::{CHECKSUM_LENGTH, verify_checksum, write_checksum};
use crate::commit_record::COPY_LENGTH;
use crate::directory::Directory;
use crate::error::allow_missing;
use crate::fs::OpenMode;

/// Bounds the memory that a file with a corrupt length takes.
const MAX_FILE_LENGTH: u64 = 64 << 20;

/// Durably replaces the file `name` with `payload`.
pub(crate) fn replace_file(root: &Directory, name: &str, payload: Vec<u8>) -> io::Result<()> {
    let mut copy = (payload.len() as u32).to_le_bytes().to_vec();
    copy.extend(payload);
    copy.resize((copy.len() + CHECKSUM_LENGTH).next_multiple_of(COPY_LENGTH), 0);
    write_checksum(0, &mut copy);
    let new_name = format!("{name}.new");
    let file = root.open_file(&new_name, OpenMode::Create, false)?;
    file.write_at(0, &copy.repeat(2))?;
    file.sync()?;
    root.rename_file(&new_name, name)?;
    root.sync()
}

/// Returns the payload of the file `name`, unless it is missing or both copies are corrupt.
pub(crate) fn read_file(root: &Directory, name: &str) -> io::Result<Option<Vec<u8>>> {
    let Some(file) = allow_missing(root.open_file(name, OpenMode::Read, false))? else {
        return Ok(None);
    };
    let mut bytes = vec![0; file.get_length()?.min(MAX_FILE_LENGTH) as usize];
    let unreadable_page = file.read_pages(0, &mut bytes)?;
    let copies: [_; 2] = bytes.split_at(bytes.len() / 2).into();
    let payload = copies.into_iter().find_map(decode_copy).map(<[u8]>::to_vec);
    if payload.is_none() {
        // The error may be transient, and must not discard the payload.
        if let Some(page) = unreadable_page {
            return Err(page.error);
        }
        tracing::warn!("the file {name} is corrupt, and is ignored");
    }
    Ok(payload)
}

fn decode_copy(copy: &[u8]) -> Option<&[u8]> {
    let mut bytes = verify_checksum(0, copy)?;
    let length = bytes.try_get_u32_le().ok()?;
    bytes.get(..length as usize)
}
