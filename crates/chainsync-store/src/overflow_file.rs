//! The lists of a commit record that exceeds its page.
//!
//! Two files alternate, and the commit record names one, so both change in one atomic step.

use std::io;

use chainsync_core::{BlockId, ChainRecord, CommitState, SignerRecord};
use serde::{Deserialize, Serialize};

use crate::commit_record::{CommitRecord, encode_value};
use crate::directory::Directory;
use crate::replaced_file::{read_file, replace_file};

/// The newest marks of invalid blocks, which stay in the page.
const INLINE_MARK_COUNT: usize = 4;

/// What a commit record has of its overflow file.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct OverflowFile {
    /// Selects one of the two file names.
    index: u8,
    /// CRC-32 of the file's payload.
    checksum: u32,
}

impl OverflowFile {
    fn get_name(self) -> String {
        format!("overflow.{}", self.index)
    }
}

/// The fields of [`CommitState`] that may exceed a page.
#[derive(Debug, PartialEq, Serialize, Deserialize)]
struct Lists {
    invalid_blocks: Vec<BlockId>,
    chain_records: Vec<ChainRecord>,
    signer: SignerRecord,
}

/// Leaves in `state` what stands for the lists if their file is lost: the newest marks, and one
/// record with the most work.
fn take_lists(state: &mut CommitState) -> Lists {
    let marks = state.invalid_blocks.rchunks(INLINE_MARK_COUNT).next().unwrap_or_default().to_vec();
    let max_work = state.chain_records.iter().map(|record| record.work).max();
    let bound = Vec::from_iter(max_work.map(|work| ChainRecord::new(work, None, [])));
    Lists {
        invalid_blocks: std::mem::replace(&mut state.invalid_blocks, marks),
        chain_records: std::mem::replace(&mut state.chain_records, bound),
        signer: std::mem::take(&mut state.signer),
    }
}

/// Durably writes the lists of `record`, unless the file of its predecessor `previous` has them. Returns
/// the record that names the file instead.
pub(crate) fn save_lists(
    root: &Directory,
    mut record: CommitRecord,
    mut previous: CommitRecord,
) -> io::Result<CommitRecord> {
    let lists = take_lists(&mut record.state);
    let bytes = encode_value(&lists);
    let checksum = crc32fast::hash(&bytes);
    // Recovery changes the lists of `previous` without a write.
    record.overflow_file = (previous.overflow_file)
        .filter(|file| file.checksum == checksum && lists == take_lists(&mut previous.state));
    if record.overflow_file.is_none() {
        let index = previous.overflow_file.is_some_and(|file| file.index == 0).into();
        let file = record.overflow_file.insert(OverflowFile { index, checksum });
        replace_file(root, &file.get_name(), bytes)?;
    }
    Ok(record)
}

/// Restores the lists of `record`, unless its file is missing, corrupt or outdated.
pub(crate) fn load_lists(root: &Directory, record: &mut CommitRecord) -> io::Result<()> {
    let Some(file) = record.overflow_file else { return Ok(()) };
    let bytes = read_file(root, &file.get_name())?;
    match bytes.filter(|bytes| crc32fast::hash(bytes) == file.checksum) {
        Some(bytes) => {
            let CommitState { invalid_blocks, chain_records, signer, .. } = &mut record.state;
            Lists {
                invalid_blocks: *invalid_blocks,
                chain_records: *chain_records,
                signer: *signer,
            } = ciborium::from_reader(&bytes[..]).map_err(io::Error::other)?;
        }
        None => tracing::warn!(
            "the file {} is missing or outdated; commits wait for the most work among its chain records",
            file.get_name()
        ),
    }
    Ok(())
}
