//! The marks of invalid blocks for which the commit record may have no room.

use std::collections::BTreeSet;
use std::io;

use chainsync_core::{BlockId, CommitState};

use crate::commit_record::{BLOCK_LENGTH, decode_block, encode_block};
use crate::directory::Directory;
use crate::replaced_file::{read_file, replace_file};

const FILE_NAME: &str = "invalid_blocks";
/// Every record has room for more marks, so one with at most this many has them all.
const MAX_INLINE_COUNT: usize = 16;

/// Durably replaces the file with `blocks`, if they need it. Precedes the record that has them.
pub(crate) fn save_marks(root: &Directory, blocks: &[BlockId]) -> io::Result<()> {
    if blocks.len() <= MAX_INLINE_COUNT {
        return Ok(());
    }
    let mut bytes = Vec::new();
    blocks.iter().for_each(|block| encode_block(&mut bytes, block));
    replace_file(root, FILE_NAME, bytes)
}

/// Saves the recovered `blocks` unless the file has them all, so that a full disk needs no space.
/// A record of release 0.3.0 has no such file, and may have more marks than the next one can.
pub(crate) fn save_recovered_marks(root: &Directory, blocks: &[BlockId]) -> io::Result<()> {
    if blocks.len() <= MAX_INLINE_COUNT {
        return Ok(());
    }
    let saved = BTreeSet::from_iter(read_marks(root)?);
    if blocks.iter().all(|block| saved.contains(block)) { Ok(()) } else { save_marks(root, blocks) }
}

/// A store of 0.3.0 has no such file.
fn read_marks(root: &Directory) -> io::Result<Vec<BlockId>> {
    let max_length = CommitState::MAX_INVALID_BLOCKS * BLOCK_LENGTH;
    let bytes = read_file(root, FILE_NAME, max_length)?.unwrap_or_default();
    let mut payload = &bytes[..];
    Ok(std::iter::from_fn(|| decode_block(&mut payload).ok()).collect())
}

/// Prepends the older marks to `blocks`, which are those of the commit record.
pub(crate) fn load_marks(root: &Directory, blocks: &mut Vec<BlockId>) -> io::Result<()> {
    if blocks.len() <= MAX_INLINE_COUNT {
        return Ok(());
    }
    let recorded: BTreeSet<_> = blocks.iter().copied().collect();
    let saved = read_marks(root)?.into_iter();
    blocks.splice(..0, saved.filter(|block| !recorded.contains(block)));
    blocks.drain(..blocks.len().saturating_sub(CommitState::MAX_INVALID_BLOCKS));
    Ok(())
}
