//! The commit record: the store's identity and everything that recovery trusts.
//!
//! The file has two slots that alternate, so a torn write leaves the previous record. Each slot
//! has two copies, so corruption of one copy leaves the current record.

use std::io;
use std::ops::Range;
use std::path::Path;

use bytes::{Buf, BufMut, TryGetError};
use chainsync_core::{
    BlockHash, BlockId, BlockSignature, ChainRecord, CommitState, DeepFork, PublicKey, Rival,
    SignerConflict, Work,
};

use crate::OpenError;
use crate::chain_records::ChainFile;
use crate::checksum::{verify_checksum, write_checksum};
use crate::directory::Handle;

/// The version of the on-disk format that this release reads and writes.
pub const FORMAT_VERSION: u32 = 1;

const MAGIC: &[u8; 16] = b"chainsync store\n";
pub(crate) const COPY_LENGTH: usize = 4096;
const SLOT_LENGTH: usize = 2 * COPY_LENGTH;
/// Beside signatures and rivals, only the newest marks of invalid blocks may fit.
const LIST_CAPACITY: usize = COPY_LENGTH - 312;
/// The most marks in a record. The older ones are in a file of their own.
pub(crate) const MAX_RECORDED_MARKS: usize = 64;
pub(crate) const BLOCK_LENGTH: usize = 40;
const SIGNATURE_LENGTH: usize = 32 + BLOCK_LENGTH + 64;
const CONFLICT_LENGTH: usize = 2 * BLOCK_LENGTH + 8;
const RIVAL_LENGTH: usize = 8 + 32 + BLOCK_LENGTH + 4;
/// Unused bytes before the rivals.
const RESERVED_LENGTH: usize = 12;
/// How far below the last header each of [`CommitRecord::header_hashes`] is.
pub(crate) const HEADER_DISTANCES: [u64; 6] = [0, 1, 4, 16, 64, 256];
pub(crate) const FILE_LENGTH: usize = 2 * SLOT_LENGTH;

#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct CommitRecord {
    pub(crate) genesis_hash: BlockHash,
    /// Counts the records written. Its parity selects the slot.
    pub(crate) sequence: u64,
    /// Records of the main log that are durable.
    pub(crate) header_count: u64,
    /// Total work of the last of those, or zero if it is unknown.
    pub(crate) header_work: Work,
    /// The hashes at the first [`HEADER_DISTANCES`] below that header, as far as they are known and fit.
    pub(crate) header_hashes: Vec<BlockHash>,
    /// The file that has the chain records of `state`, if there are any.
    pub(crate) chain_file: Option<ChainFile>,
    /// Segments below the start are durably removed, and none from the end up is pruned.
    pub(crate) segments: Range<u32>,
    pub(crate) state: CommitState,
}

impl CommitRecord {
    /// Returns the record of the durable main log, which is lost above `fork_height`.
    pub(crate) fn describe_main_log(&self, fork_height: u64) -> ChainRecord {
        let heights =
            HEADER_DISTANCES.iter().filter_map(|it| self.header_count.checked_sub(it + 1));
        let blocks =
            heights.zip(&self.header_hashes).map(|(height, &hash)| BlockId { height, hash });
        let CommitState { committed, released, limit, .. } = self.state;
        let (tip, samples) = (blocks.clone().next(), blocks.chain([committed, released, limit]));
        ChainRecord::new(fork_height, self.header_work, tip, samples)
    }

    /// Writes both copies into the record's slot, without a sync.
    pub(crate) fn write(&self, file: &Handle) -> io::Result<()> {
        file.write_at(self.sequence % 2 * SLOT_LENGTH as u64, &self.encode().repeat(2))
    }

    /// Returns the valid copy with the highest sequence number.
    pub(crate) fn read(file: &Handle, directory: &Path) -> Result<Self, OpenError> {
        let mut bytes = vec![0; FILE_LENGTH];
        let unreadable_page = file.read_pages(0, &mut bytes)?;
        let copies = || bytes.chunks_exact(COPY_LENGTH);
        let records: Vec<Self> = copies().filter_map(Self::decode).collect();
        let valid_count = records.len();
        let directory = directory.to_owned();
        let Some(record) = records.into_iter().max_by_key(|record| record.sequence) else {
            if let Some(page) = unreadable_page {
                return Err(page.error.into());
            }
            let mut versions = copies().filter_map(|mut copy| decode_version(&mut copy));
            return Err(match versions.find(|version| *version != FORMAT_VERSION) {
                Some(version) => OpenError::UnsupportedVersion { directory, version },
                None => OpenError::CorruptCommitRecord { directory },
            });
        };
        if valid_count < copies().len() {
            let committed_height = record.state.committed.height;
            tracing::warn!(
                valid_count,
                committed_height,
                "commit record has torn or corrupt copies"
            );
        }
        Ok(record)
    }

    pub(crate) fn encode(&self) -> Vec<u8> {
        let state = &self.state;
        let mut copy = MAGIC.to_vec();
        copy.put_u32_le(FORMAT_VERSION);
        copy.put_slice(&self.genesis_hash.0);
        copy.put_u64_le(self.sequence);
        copy.put_u64_le(self.header_count);
        copy.put_u32_le(self.segments.start);
        copy.put_u32_le(self.segments.end);
        copy.put_u64_le(state.first_body_height);
        let trailer = self.encode_trailer();
        let evidence_length = state.signatures.len() * SIGNATURE_LENGTH
            + state.signer_conflict.map_or(0, |_| CONFLICT_LENGTH)
            + state.rivals.len() * RIVAL_LENGTH
            + self.chain_file.map_or(0, |_| trailer.len());
        let max_count = MAX_RECORDED_MARKS.min((LIST_CAPACITY - evidence_length) / BLOCK_LENGTH);
        let invalid_blocks = state.invalid_blocks.rchunks(max_count).next().unwrap_or_default();
        copy.put_u8(invalid_blocks.len() as u8);
        let positions = [&state.committed, &state.released, &state.limit];
        for block in positions.into_iter().chain(invalid_blocks) {
            encode_block(&mut copy, block);
        }
        // Last, so that the zero padding of a record without these fields means none.
        let backfill = state.backfill.clone().unwrap_or_default();
        copy.put_u64_le(backfill.start);
        copy.put_u64_le(backfill.end);
        encode_deep_fork(&mut copy, state.deep_fork);
        copy.put_u8(state.signatures.len() as u8);
        for BlockSignature { signer, block, signature } in &state.signatures {
            copy.put_slice(&signer.0);
            encode_block(&mut copy, block);
            copy.put_slice(signature);
        }
        encode_conflict(&mut copy, state.signer_conflict);
        copy.put_bytes(0, RESERVED_LENGTH);
        copy.put_u8(state.rivals.len() as u8);
        state.rivals.iter().for_each(|rival| encode_rival(&mut copy, rival));
        copy.put_slice(&self.header_work.to_le_bytes::<32>());
        copy.put_slice(&trailer);
        // These take no space of marks: those that exceed the page are cut off.
        self.header_hashes.iter().for_each(|hash| copy.put_slice(&hash.0));
        copy.resize(COPY_LENGTH, 0);
        write_checksum(0, &mut copy);
        copy
    }

    /// Encodes `chain_file`, which takes the space of marks unless it is zero.
    fn encode_trailer(&self) -> Vec<u8> {
        let mut trailer = Vec::new();
        encode_deep_fork(&mut trailer, self.chain_file.map(|file| file.bound));
        trailer.put_u8(self.chain_file.map_or(0, |file| file.index));
        trailer.put_u32_le(self.chain_file.map_or(0, |file| file.checksum));
        trailer
    }

    pub(crate) fn decode(copy: &[u8]) -> Option<Self> {
        let mut payload = verify_checksum(0, copy)?;
        decode_version(&mut payload).filter(|version| *version == FORMAT_VERSION)?;
        let record = Self::decode_fields(&mut payload).ok().filter(Self::is_consistent)?;
        (record.state.invalid_blocks.len() <= MAX_RECORDED_MARKS).then_some(record)
    }

    fn decode_fields(payload: &mut &[u8]) -> Result<Self, TryGetError> {
        let genesis_hash = decode_hash(payload)?;
        let sequence = payload.try_get_u64_le()?;
        let header_count = payload.try_get_u64_le()?;
        let segments = payload.try_get_u32_le()?..payload.try_get_u32_le()?;
        let first_body_height = payload.try_get_u64_le()?;
        let invalid_count = payload.try_get_u8()?;
        let state = CommitState {
            committed: decode_block(payload)?,
            released: decode_block(payload)?,
            limit: decode_block(payload)?,
            first_body_height,
            invalid_blocks: (0..invalid_count)
                .map(|_| decode_block(payload))
                .collect::<Result<_, _>>()?,
            backfill: Some(payload.try_get_u64_le()?..payload.try_get_u64_le()?)
                .filter(|heights| heights.start > 0),
            deep_fork: decode_deep_fork(payload)?,
            chain_records: Vec::new(),
            signatures: (0..payload.try_get_u8()?)
                .map(|_| decode_signature(payload))
                .collect::<Result<_, _>>()?,
            signer_conflict: decode_conflict(payload)?,
            rivals: decode_rivals(payload)?,
            rival_samples: Default::default(),
            signer: Default::default(),
        };
        // A full record of release 0.3.0 has too little padding for these fields.
        let header_work = Work::from_le_bytes(decode_hash(payload).unwrap_or_default().0);
        let trailer = decode_trailer(payload).ok();
        let hashes = HEADER_DISTANCES.iter().map_while(|_| trailer.and(decode_hash(payload).ok()));
        let header_hashes = hashes.take_while(|hash| *hash != BlockHash::default()).collect();
        Ok(Self {
            genesis_hash,
            sequence,
            header_count,
            header_work,
            header_hashes,
            chain_file: trailer.flatten(),
            segments,
            state,
        })
    }

    /// Whether the fields are in the ranges that the store's arithmetic assumes.
    pub(crate) fn is_consistent(&self) -> bool {
        self.state.committed.height < self.header_count
            && self.header_count <= MAX_HEIGHT
            && self.sequence < u64::MAX / 2
            && self.segments.start <= self.segments.end
            && self.segments.end < u32::MAX / 2
            && self.state.invalid_blocks.len() <= CommitState::MAX_INVALID_BLOCKS
            && self.state.signatures.len() <= CommitState::MAX_SIGNATURES
            && self.state.rivals.len() <= Rival::MAX_STORED_COUNT
            && self.state.backfill.as_ref().is_none_or(|heights| {
                (1..=heights.end).contains(&heights.start)
                    && heights.end < self.state.first_body_height
            })
    }
}

/// Exclusive bound on heights, which keeps every file offset far from overflow.
pub(crate) const MAX_HEIGHT: u64 = 1 << 40;

fn decode_version(copy: &mut &[u8]) -> Option<u32> {
    *copy = copy.strip_prefix(MAGIC)?;
    copy.try_get_u32_le().ok()
}

fn encode_deep_fork(output: &mut Vec<u8>, fork: Option<DeepFork>) {
    output.put_u64_le(fork.map_or(0, |fork| fork.fork_height));
    output.put_slice(&fork.map_or(Work::ZERO, |fork| fork.work).to_le_bytes::<32>());
}

fn decode_deep_fork(payload: &mut &[u8]) -> Result<Option<DeepFork>, TryGetError> {
    let fork_height = payload.try_get_u64_le()?;
    let work = Work::from_le_bytes(decode_hash(payload)?.0);
    Ok((!work.is_zero()).then_some(DeepFork { fork_height, work }))
}

fn decode_trailer(payload: &mut &[u8]) -> Result<Option<ChainFile>, TryGetError> {
    let bound = decode_deep_fork(payload)?;
    let (index, checksum) = (payload.try_get_u8()?, payload.try_get_u32_le()?);
    Ok(bound.map(|bound| ChainFile { index, checksum, bound }))
}

fn encode_rival(copy: &mut Vec<u8>, rival: &Rival) {
    copy.put_u64_le(rival.fork_height);
    copy.put_slice(&rival.work.to_le_bytes::<32>());
    encode_block(copy, &rival.tip.unwrap_or_default());
    copy.put_u32_le(rival.source_id);
}

fn decode_rivals(payload: &mut &[u8]) -> Result<Vec<Rival>, TryGetError> {
    payload.try_copy_to_slice(&mut [0; RESERVED_LENGTH])?;
    (0..payload.try_get_u8()?).map(|_| decode_rival(payload)).collect()
}

fn decode_rival(payload: &mut &[u8]) -> Result<Rival, TryGetError> {
    Ok(Rival {
        fork_height: payload.try_get_u64_le()?,
        work: Work::from_le_bytes(decode_hash(payload)?.0),
        tip: Some(decode_block(payload)?).filter(|tip| tip.height > 0),
        source_id: payload.try_get_u32_le()?,
    })
}

fn encode_conflict(copy: &mut Vec<u8>, conflict: Option<SignerConflict>) {
    copy.put_u8(conflict.is_some().into());
    if let Some(SignerConflict { signed, other, max_fork_height }) = conflict {
        encode_block(copy, &signed);
        encode_block(copy, &other);
        copy.put_u64_le(max_fork_height.unwrap_or(u64::MAX));
    }
}

fn decode_conflict(payload: &mut &[u8]) -> Result<Option<SignerConflict>, TryGetError> {
    if payload.try_get_u8()? == 0 {
        return Ok(None);
    }
    let (signed, other) = (decode_block(payload)?, decode_block(payload)?);
    let max_fork_height = Some(payload.try_get_u64_le()?).filter(|height| *height != u64::MAX);
    Ok(Some(SignerConflict { signed, other, max_fork_height }))
}

pub(crate) fn encode_block(copy: &mut Vec<u8>, block: &BlockId) {
    copy.put_u64_le(block.height);
    copy.put_slice(&block.hash.0);
}

pub(crate) fn decode_block(payload: &mut &[u8]) -> Result<BlockId, TryGetError> {
    Ok(BlockId { height: payload.try_get_u64_le()?, hash: decode_hash(payload)? })
}

fn decode_signature(payload: &mut &[u8]) -> Result<BlockSignature, TryGetError> {
    let (signer, block) = (PublicKey(decode_hash(payload)?.0), decode_block(payload)?);
    let mut signature = [0; 64];
    payload.try_copy_to_slice(&mut signature)?;
    Ok(BlockSignature { signer, block, signature })
}

pub(crate) fn decode_hash(payload: &mut &[u8]) -> Result<BlockHash, TryGetError> {
    let mut hash = BlockHash::default();
    payload.try_copy_to_slice(&mut hash.0)?;
    Ok(hash)
}
