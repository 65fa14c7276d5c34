//! Reads the commit record of format 1, which releases 0.1.0 to 0.4.0 wrote, and converts it.
//!
//! The conversion changes only memory. The next commit record makes it durable in one atomic step.

use std::collections::BTreeSet;
use std::io;

use bytes::{Buf, TryGetError};
use chainsync_core::{
    BlockHash, BlockId, BlockSignature, ChainOrigin, ChainRecord, CommitState, PublicKey,
    SignedBranch, SignerConflict, SignerRecord, Work,
};

use crate::commit_record::{CommitRecord, HEADER_DISTANCES};
use crate::directory::Directory;
use crate::replaced_file::read_file;
use crate::store::Shared;

type Result<T> = std::result::Result<T, TryGetError>;

const FILE_NAMES: [&str; 5] = ["chains.0", "chains.1", "invalid_blocks", "rivals", "signer"];
/// A record with at most this many marks of invalid blocks has them all.
const MAX_INLINE_MARK_COUNT: usize = 16;
/// Ends the tips in the file `signer`. The signed branches follow.
const BRANCHES_MARKER: [u8; 12] = [0xff; 12];

/// A chain that is described by the height up to which it has the main log's blocks.
#[derive(Debug)]
struct Branch {
    fork_height: u64,
    record: ChainRecord,
}

/// The fields of a commit record that become chain records.
#[derive(Debug)]
pub(crate) struct Evidence {
    deep_fork: Option<Branch>,
    rivals: Vec<Branch>,
    /// The most work in the file `chains.N` apart from that of `deep_fork`, N, and the file's CRC.
    chain_file: Option<(Work, u8, u32)>,
}

/// Decodes what follows the version.
pub(crate) fn decode_record(payload: &mut &[u8]) -> Result<(CommitRecord, Evidence)> {
    let genesis_hash = decode_hash(payload)?;
    let (sequence, header_count) = (payload.try_get_u64_le()?, payload.try_get_u64_le()?);
    let segments = payload.try_get_u32_le()?..payload.try_get_u32_le()?;
    let (first_body_height, mark_count) = (payload.try_get_u64_le()?, payload.try_get_u8()?);
    let mut state = CommitState::at_genesis(decode_block(payload)?);
    (state.released, state.limit) = (decode_block(payload)?, decode_block(payload)?);
    state.first_body_height = first_body_height;
    state.invalid_blocks = decode_list(mark_count.into(), payload, decode_block)?;
    let backfill = payload.try_get_u64_le()?..payload.try_get_u64_le()?;
    state.backfill = Some(backfill).filter(|heights| heights.start > 0);
    let deep_fork = decode_deep_fork(payload)?;
    state.signatures = decode_list(payload.try_get_u8()?.into(), payload, decode_signature)?;
    state.signer_conflict =
        (payload.try_get_u8()? != 0).then(|| decode_conflict(payload)).transpose()?;
    let _reserved: [u8; 12] = decode_array(payload)?;
    let rivals = decode_list(payload.try_get_u8()?.into(), payload, decode_rival)?;
    // A full record of release 0.3.0 has too little padding for the other fields.
    let header_work = decode_work(payload).unwrap_or_default();
    let chain_file = decode_chain_file(payload).ok();
    let hashes = HEADER_DISTANCES.iter().map_while(|_| chain_file.and(decode_hash(payload).ok()));
    let record = CommitRecord {
        genesis_hash,
        sequence,
        header_count,
        header_work,
        header_hashes: hashes.take_while(|hash| *hash != BlockHash::default()).collect(),
        overflow_file: None,
        segments,
        state,
    };
    Ok((record, Evidence { deep_fork, rivals, chain_file: chain_file.flatten() }))
}

/// Adds `evidence` and the content of the files beside the commit record to the state of `shared`.
pub(crate) fn convert_state(shared: &Shared, evidence: Evidence) -> io::Result<()> {
    let (root, mut state) = (&shared.root, shared.get_record().state);
    if state.invalid_blocks.len() > MAX_INLINE_MARK_COUNT {
        let (blocks, saved) = (&mut state.invalid_blocks, read_file(root, "invalid_blocks")?);
        let recorded = BTreeSet::from_iter(blocks.clone());
        blocks.splice(
            ..0,
            decode_all(saved, decode_block).into_iter().filter(|it| !recorded.contains(it)),
        );
        blocks.drain(..blocks.len().saturating_sub(CommitState::MAX_INVALID_BLOCKS));
    }
    let mut records = match evidence.chain_file {
        Some((work, index, checksum)) => match read_file(root, &format!("chains.{index}"))? {
            Some(bytes) if crc32fast::hash(&bytes) == checksum => {
                decode_all(Some(bytes), decode_chain)
            }
            _ => vec![ChainRecord::new(work, None, [])],
        },
        None => Vec::new(),
    };
    let signer = read_file(root, "signer")?.and_then(|it| decode_signer(&mut &it[..]).ok());
    let (signer, source_fork_work, source_tips) = signer.unwrap_or_default();
    let read_block = |height: u64| {
        let height = height.min(shared.headers.main.get_count() - 1);
        Some(BlockId { height, hash: shared.read_linked_headers(height, 1).ok()??.get(0).hash })
    };
    // A deep fork is usually only the summary of a chain record.
    if let Some(Branch { fork_height, mut record }) = evidence.deep_fork {
        record.add_samples(read_block(fork_height.min(state.limit.height)), 0);
        if record.work == source_fork_work {
            let is_same = |it: &&ChainRecord| {
                it.work == record.work && it.samples.starts_with(&record.samples)
            };
            let record = source_tips.iter().find(is_same).unwrap_or(&record).clone();
            records.push(ChainRecord { origin: ChainOrigin::ForkedSources, ..record });
        } else if records.iter().all(|it| it.work != record.work) {
            records.push(record);
        }
    }
    let rival_samples = decode_all(read_file(root, "rivals")?, decode_rival_samples);
    for Branch { fork_height, mut record } in evidence.rivals {
        let samples = rival_samples.iter().find(|(tip, _)| record.tip == Some(*tip));
        record.add_samples(samples.into_iter().flat_map(|it| it.1.clone()), fork_height);
        record.add_samples(read_block(fork_height), fork_height);
        records.push(record);
    }
    (state.chain_records, state.signer) = ([records, source_tips].concat(), signer);
    shared.record.lock().state = state;
    Ok(())
}

/// Removes the files of format 1, once no slot of the commit record has that format.
pub(crate) fn remove_files(root: &Directory) -> io::Result<()> {
    let names = root.list()?.into_iter();
    let mut unused = names.filter(|name| FILE_NAMES.contains(&name.trim_end_matches(".new")));
    unused.try_for_each(|name| root.remove_file(&name))
}

fn decode_list<T>(
    count: u32,
    payload: &mut &[u8],
    decode: fn(&mut &[u8]) -> Result<T>,
) -> Result<Vec<T>> {
    (0..count).map(|_| decode(payload)).collect()
}

fn decode_all<T>(bytes: Option<Vec<u8>>, decode: fn(&mut &[u8]) -> Result<T>) -> Vec<T> {
    let mut payload = bytes.as_deref().unwrap_or_default();
    std::iter::from_fn(|| decode(&mut payload).ok()).collect()
}

fn decode_array<const N: usize>(payload: &mut &[u8]) -> Result<[u8; N]> {
    let mut bytes = [0; N];
    payload.try_copy_to_slice(&mut bytes).map(|()| bytes)
}

fn decode_hash(payload: &mut &[u8]) -> Result<BlockHash> {
    decode_array(payload).map(BlockHash)
}

fn decode_work(payload: &mut &[u8]) -> Result<Work> {
    decode_array(payload).map(Work::from_le_bytes::<32>)
}

fn decode_block(payload: &mut &[u8]) -> Result<BlockId> {
    Ok(BlockId { height: payload.try_get_u64_le()?, hash: decode_hash(payload)? })
}

fn decode_tip(payload: &mut &[u8]) -> Result<Option<BlockId>> {
    Ok(Some(decode_block(payload)?).filter(|tip| tip.height > 0))
}

fn decode_signature(payload: &mut &[u8]) -> Result<BlockSignature> {
    let (signer, block) = (PublicKey(decode_array(payload)?), decode_block(payload)?);
    Ok(BlockSignature { signer, block, signature: decode_array(payload)? })
}

fn decode_conflict(payload: &mut &[u8]) -> Result<SignerConflict> {
    let (signed, other) = (decode_block(payload)?, decode_block(payload)?);
    let max_fork_height = Some(payload.try_get_u64_le()?).filter(|height| *height != u64::MAX);
    Ok(SignerConflict { signed, other, max_fork_height })
}

fn decode_deep_fork(payload: &mut &[u8]) -> Result<Option<Branch>> {
    let (fork_height, work) = (payload.try_get_u64_le()?, decode_work(payload)?);
    Ok((!work.is_zero()).then(|| Branch { fork_height, record: ChainRecord::new(work, None, []) }))
}

fn decode_chain_file(payload: &mut &[u8]) -> Result<Option<(Work, u8, u32)>> {
    let bound = decode_deep_fork(payload)?;
    let (index, checksum) = (payload.try_get_u8()?, payload.try_get_u32_le()?);
    Ok(bound.map(|bound| (bound.record.work, index, checksum)))
}

fn decode_rival(payload: &mut &[u8]) -> Result<Branch> {
    let fork_height = payload.try_get_u64_le()?;
    let mut record = ChainRecord::new(decode_work(payload)?, decode_tip(payload)?, []);
    if let id @ 1.. = payload.try_get_u32_le()? {
        record.origin = ChainOrigin::Source(id);
    }
    Ok(Branch { fork_height, record })
}

fn decode_rival_samples(payload: &mut &[u8]) -> Result<(BlockId, Vec<BlockId>)> {
    Ok((decode_block(payload)?, decode_list(payload.try_get_u32_le()?, payload, decode_block)?))
}

fn decode_chain(payload: &mut &[u8]) -> Result<ChainRecord> {
    let (work, tip) = (decode_work(payload)?, decode_tip(payload)?);
    // Two heights and a flag, by which a trusted block ended the record without a proof.
    let _selection: [u8; 17] = decode_array(payload)?;
    Ok(ChainRecord::new(
        work,
        tip,
        decode_list(payload.try_get_u16_le()?.into(), payload, decode_block)?,
    ))
}

/// Also returns the work of the fork of the sources or zero, and the chains of the sources.
fn decode_signer(payload: &mut &[u8]) -> Result<(SignerRecord, Work, Vec<ChainRecord>)> {
    let unsourced_work = Some(decode_work(payload)?).filter(|work| !work.is_zero());
    let quorum_height = Some(payload.try_get_u64_le()?).filter(|height| *height > 0);
    let (source_fork_work, is_from_signer) = (decode_work(payload)?, payload.try_get_u8()? != 0);
    let mut signer =
        SignerRecord { is_from_signer, unsourced_work, quorum_height, ..SignerRecord::default() };
    let mut records = Vec::new();
    while payload.has_remaining() && !payload.starts_with(&BRANCHES_MARKER) {
        let (id, tip) = (payload.try_get_u32_le()?, decode_tip(payload)?);
        let origin = if id == 0 { ChainOrigin::UnknownSource } else { ChainOrigin::Source(id) };
        let record = ChainRecord::new(decode_work(payload)?, tip, [decode_block(payload)?]);
        records.push(ChainRecord { origin, ..record });
    }
    *payload = payload.strip_prefix(&BRANCHES_MARKER).unwrap_or_default();
    while payload.has_remaining() {
        let signature = decode_signature(payload)?;
        let headers = decode_list(payload.try_get_u32_le()?, payload, |it| it.try_get_u8())?.into();
        signer.signed_branches.push(SignedBranch { signature, headers });
    }
    Ok((signer, source_fork_work, records))
}
