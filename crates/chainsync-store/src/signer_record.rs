//! A signer's record, which grows with its sources and so has no room in the commit record.

use std::io;

use bytes::{Buf, BufMut, TryGetError};
use chainsync_core::{BlockSignature, PublicKey, SignedBranch, SignerRecord, SourceTip, Work};

use crate::commit_record::{decode_block, encode_block};
use crate::directory::Directory;
use crate::replaced_file::{read_file, replace_file};

const FILE_NAME: &str = "signer";
/// Holds over 100,000 sources.
const MAX_LENGTH: usize = 16 << 20;
/// This many bytes of 0xff end the tips, as no tip has that id and height. The signed branches follow.
const BRANCHES_MARKER_LENGTH: usize = 12;

/// Durably replaces the file with `record`. Precedes the commit record that has it.
pub(crate) fn save_signer_record(root: &Directory, record: &SignerRecord) -> io::Result<()> {
    let mut bytes = record.unsourced_work.unwrap_or_default().to_le_bytes::<32>().to_vec();
    bytes.put_u64_le(record.quorum_height.unwrap_or(0));
    bytes.put_slice(&record.source_fork_work.unwrap_or_default().to_le_bytes::<32>());
    bytes.put_u8(record.is_from_signer.into());
    for (id, tip) in &record.source_tips {
        bytes.put_u32_le(*id);
        encode_block(&mut bytes, &tip.block);
        bytes.put_slice(&tip.work.to_le_bytes::<32>());
        encode_block(&mut bytes, &tip.fork);
    }
    if !record.signed_branches.is_empty() {
        bytes.put_bytes(0xff, BRANCHES_MARKER_LENGTH);
    }
    for SignedBranch { signature, headers } in &record.signed_branches {
        bytes.put_slice(&signature.signer.0);
        encode_block(&mut bytes, &signature.block);
        bytes.put_slice(&signature.signature);
        bytes.put_u32_le(headers.len() as u32);
        bytes.put_slice(headers);
    }
    replace_file(root, FILE_NAME, bytes)
}

/// Returns an empty record if no signer, or one of 0.3.0, has written the store.
pub(crate) fn load_signer_record(root: &Directory) -> io::Result<SignerRecord> {
    let bytes = read_file(root, FILE_NAME, MAX_LENGTH)?;
    Ok(bytes.and_then(|bytes| decode_record(&mut &bytes[..]).ok()).unwrap_or_default())
}

fn decode_record(payload: &mut &[u8]) -> Result<SignerRecord, TryGetError> {
    let mut record = SignerRecord {
        unsourced_work: Some(decode_work(payload)?).filter(|work| !work.is_zero()),
        quorum_height: Some(payload.try_get_u64_le()?).filter(|height| *height > 0),
        source_fork_work: Some(decode_work(payload)?).filter(|work| !work.is_zero()),
        is_from_signer: payload.try_get_u8()? != 0,
        ..SignerRecord::default()
    };
    while payload.has_remaining() {
        if let Some(branches) = payload.strip_prefix(&[0xff; BRANCHES_MARKER_LENGTH]) {
            record.signed_branches = decode_branches(branches)?;
            break;
        }
        let (id, block) = (payload.try_get_u32_le()?, decode_block(payload)?);
        let tip = SourceTip { block, work: decode_work(payload)?, fork: decode_block(payload)? };
        record.source_tips.push((id, tip));
    }
    Ok(record)
}

fn decode_branches(mut payload: &[u8]) -> Result<Vec<SignedBranch>, TryGetError> {
    let mut branches = Vec::new();
    while payload.has_remaining() {
        let (mut signer, mut signature) = (PublicKey([0; 32]), [0; 64]);
        payload.try_copy_to_slice(&mut signer.0)?;
        let block = decode_block(&mut payload)?;
        payload.try_copy_to_slice(&mut signature)?;
        let (requested, available) = (payload.try_get_u32_le()? as usize, payload.len());
        let headers = payload.split_off(..requested).ok_or(TryGetError { requested, available })?;
        let signature = BlockSignature { signer, block, signature };
        branches.push(SignedBranch { signature, headers: headers.into() });
    }
    Ok(branches)
}

fn decode_work(payload: &mut &[u8]) -> Result<Work, TryGetError> {
    let mut bytes = [0; 32];
    payload.try_copy_to_slice(&mut bytes)?;
    Ok(Work::from_le_bytes(bytes))
}
