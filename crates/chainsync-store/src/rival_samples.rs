//! The ancestors of the stored rivals, for which the commit record has no room.

use std::io;

use bytes::{Buf, BufMut, TryGetError};
use chainsync_core::{BlockId, CommitState, RivalSamples};

use crate::commit_record::{decode_block, encode_block};
use crate::directory::Directory;
use crate::replaced_file::{read_file, replace_file};

const FILE_NAME: &str = "rivals";
/// Holds 200 ancestors of each rival.
const MAX_LENGTH: usize = 64 << 10;

/// Durably replaces the file with `samples`, if there are any. Precedes the record that has them.
pub(crate) fn save_rival_samples(root: &Directory, samples: &RivalSamples) -> io::Result<()> {
    if samples.is_empty() {
        return Ok(());
    }
    let mut bytes = Vec::new();
    for (tip, ancestors) in samples {
        encode_block(&mut bytes, tip);
        bytes.put_u32_le(ancestors.len() as u32);
        ancestors.iter().for_each(|block| encode_block(&mut bytes, block));
    }
    replace_file(root, FILE_NAME, bytes)
}

/// Returns the samples of the rivals in `state`. A rival without any only stops more commits, so an
/// unreadable file is ignored.
pub(crate) fn load_rival_samples(root: &Directory, state: &CommitState) -> RivalSamples {
    if state.rivals.is_empty() {
        return RivalSamples::new();
    }
    let bytes = read_file(root, FILE_NAME, MAX_LENGTH).ok().flatten().unwrap_or_default();
    let mut payload = &bytes[..];
    let entries = std::iter::from_fn(|| decode_entry(&mut payload).ok());
    let stored = entries.filter(|(tip, _)| state.rivals.iter().any(|it| it.tip == Some(*tip)));
    stored.map(|(tip, ancestors)| (tip, ancestors.into())).collect()
}

fn decode_entry(payload: &mut &[u8]) -> Result<(BlockId, Vec<BlockId>), TryGetError> {
    let tip = decode_block(payload)?;
    let ancestors = (0..payload.try_get_u32_le()?).map(|_| decode_block(payload));
    Ok((tip, ancestors.collect::<Result<_, _>>()?))
}
