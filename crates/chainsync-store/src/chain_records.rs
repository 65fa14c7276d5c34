//! The records of verified chains outside the main log, for which the commit record has no room.
//!
//! Two files alternate, and the commit record names one, so both change in one atomic step.

use std::io;

use bytes::{Buf, BufMut, TryGetError};
use chainsync_core::{ChainRecord, CommitState, DeepFork, Work};

use crate::commit_record::{BLOCK_LENGTH, CommitRecord, decode_block, decode_hash, encode_block};
use crate::directory::Directory;
use crate::replaced_file::{read_file, replace_file};

const MAX_LENGTH: usize =
    ChainRecord::MAX_COUNT * (ChainRecord::MAX_SAMPLE_COUNT + 4) * BLOCK_LENGTH;

/// What a commit record has of its file of chain records.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct ChainFile {
    /// Selects one of the two file names.
    pub(crate) index: u8,
    /// CRC-32 of the file's payload.
    pub(crate) checksum: u32,
    /// The most work and the highest fork among the records, except that of the deep fork. It
    /// replaces them if the file is lost.
    pub(crate) bound: DeepFork,
}

impl ChainFile {
    fn get_name(self) -> String {
        format!("chains.{}", self.index)
    }
}

/// Durably writes the chain records of `record` unless its file has them, and updates `chain_file`.
pub(crate) fn save_chain_records(
    root: &Directory,
    record: &mut CommitRecord,
    has_changed: bool,
) -> io::Result<()> {
    let chains = &record.state.chain_records;
    if chains.is_empty() {
        record.chain_file = None;
        return Ok(());
    }
    let mut bytes = Vec::new();
    chains.iter().for_each(|chain| encode_chain(&mut bytes, chain));
    let checksum = crc32fast::hash(&bytes);
    // Recovery adds a lost chain without a write.
    let current = record.chain_file.filter(|file| !has_changed && file.checksum == checksum);
    let next_index = record.chain_file.is_some_and(|file| file.index == 0).into();
    let index = current.map_or(next_index, |file| file.index);
    let file = ChainFile { index, checksum, bound: compute_bound(&record.state) };
    if current.is_none() {
        replace_file(root, &file.get_name(), bytes)?;
    }
    record.chain_file = Some(file);
    Ok(())
}

fn compute_bound(state: &CommitState) -> DeepFork {
    let mut deep_fork = state.deep_fork;
    let others = state
        .chain_records
        .iter()
        .filter(|it| deep_fork.take_if(|fork| fork.work == it.work).is_none());
    // Zero work would mean that there is no file.
    let initial = ChainRecord::new(0, Work::from(1), None, []);
    let merged = others.cloned().fold(initial, ChainRecord::merge_with);
    DeepFork { fork_height: merged.fork_height, work: merged.work }
}

/// Returns the records in `file`. If it is missing, corrupt, outdated or another user's, its bound
/// and the deep fork of `state` replace them.
pub(crate) fn load_chain_records(
    root: &Directory,
    file: ChainFile,
    state: &CommitState,
) -> io::Result<Vec<ChainRecord>> {
    let bytes = match read_file(root, &file.get_name(), MAX_LENGTH) {
        Err(error) if error.kind() == io::ErrorKind::PermissionDenied => None,
        result => result?,
    };
    let Some(bytes) = bytes.filter(|bytes| crc32fast::hash(bytes) == file.checksum) else {
        let mut records = Vec::new();
        for fork in state.deep_fork.into_iter().chain([file.bound]) {
            let is_exact =
                Some(fork) == state.deep_fork && fork.fork_height < state.released.height;
            let record = ChainRecord::new(fork.fork_height, fork.work, None, []);
            ChainRecord { ends_at_signed_block: is_exact, ..record }.insert_into(&mut records);
        }
        return Ok(records);
    };
    let mut payload = &bytes[..];
    Ok(std::iter::from_fn(|| decode_chain(&mut payload).ok()).collect())
}

fn encode_chain(bytes: &mut Vec<u8>, chain: &ChainRecord) {
    bytes.put_slice(&chain.work.to_le_bytes::<32>());
    encode_block(bytes, &chain.tip.unwrap_or_default());
    bytes.put_u64_le(chain.fork_height);
    bytes.put_u64_le(chain.checkpoint_height);
    bytes.put_u8(chain.ends_at_signed_block.into());
    bytes.put_u16_le(chain.samples.len() as u16);
    chain.samples.iter().for_each(|block| encode_block(bytes, block));
}

fn decode_chain(payload: &mut &[u8]) -> Result<ChainRecord, TryGetError> {
    Ok(ChainRecord {
        work: Work::from_le_bytes(decode_hash(payload)?.0),
        tip: Some(decode_block(payload)?).filter(|tip| tip.height > 0),
        fork_height: payload.try_get_u64_le()?,
        checkpoint_height: payload.try_get_u64_le()?,
        ends_at_signed_block: payload.try_get_u8()? != 0,
        samples: (0..payload.try_get_u16_le()?)
            .map(|_| decode_block(payload))
            .collect::<Result<_, _>>()?,
    })
}
