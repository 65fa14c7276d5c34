//! The marks of invalid blocks for which the commit record may have no room.

use std::collections::BTreeSet;
use std::io;

use chainsync_core::{BlockId, CommitState};

use crate::checksum::{CHECKSUM_LENGTH, verify_checksum, write_checksum};
use crate::commit_record::{BLOCK_LENGTH, decode_block, encode_block};
use crate::directory::Directory;
use crate::error::allow_missing;
use crate::fs::OpenMode;

const FILE_NAME: &str = "invalid_blocks";
const NEW_FILE_NAME: &str = "invalid_blocks.new";
/// Every record has room for more marks, so one with at most this many has them all.
const MAX_INLINE_COUNT: usize = 16;

/// Durably replaces the file with `blocks`, if they need it. Precedes the record that has them.
pub(crate) fn save_marks(root: &Directory, blocks: &[BlockId]) -> io::Result<()> {
    if blocks.len() <= MAX_INLINE_COUNT {
        return Ok(());
    }
    let mut bytes = Vec::new();
    blocks.iter().for_each(|block| encode_block(&mut bytes, block));
    bytes.extend([0; CHECKSUM_LENGTH]);
    write_checksum(0, &mut bytes);
    let file = root.open_file(NEW_FILE_NAME, OpenMode::Create, false)?;
    file.write_at(0, &bytes)?;
    file.sync()?;
    root.rename_file(NEW_FILE_NAME, FILE_NAME)?;
    root.sync()
}

/// Prepends the older marks to `blocks`, which are those of the commit record.
pub(crate) fn load_marks(root: &Directory, blocks: &mut Vec<BlockId>) -> io::Result<()> {
    if blocks.len() <= MAX_INLINE_COUNT {
        return Ok(());
    }
    // A store of 0.3.0 has no such file.
    let Some(file) = allow_missing(root.open_file(FILE_NAME, OpenMode::Read, false))? else {
        return Ok(());
    };
    let max_length = CommitState::MAX_INVALID_BLOCKS * BLOCK_LENGTH + CHECKSUM_LENGTH;
    let mut bytes = vec![0; file.get_length()?.min(max_length as u64) as usize];
    file.read_records(0, &mut bytes)?;
    let Some(mut payload) = verify_checksum(0, &bytes) else {
        tracing::warn!("the file {FILE_NAME} is corrupt; only the newest marks remain");
        return Ok(());
    };
    let recorded: BTreeSet<_> = blocks.iter().copied().collect();
    let saved = std::iter::from_fn(|| decode_block(&mut payload).ok());
    blocks.splice(..0, saved.filter(|block| !recorded.contains(block)));
    blocks.drain(..blocks.len().saturating_sub(CommitState::MAX_INVALID_BLOCKS));
    Ok(())
}
