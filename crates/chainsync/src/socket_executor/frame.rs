//! The frames of the executor protocol: a `u32` payload length, a type byte, then the payload.
//! Integers are little-endian.

use std::io;

use bytes::{Buf, BufMut, BytesMut};
use chainsync_core::{BlockHash, BlockId, Chain};

use crate::{Block, SnapshotManifest};

const VERSION: u32 = 1;
const PREFIX_LENGTH: usize = 5;
const MAX_REPLY_LENGTH: usize = 4096;

const HELLO: u8 = 0x01;
const RESUME: u8 = 0x03;
const REVERT: u8 = 0x06;
const FINALIZE: u8 = 0x07;
const EXPORT: u8 = 0x08;
const IMPORT: u8 = 0x09;
const IMPORT_CHUNK: u8 = 0x0a;
const READY: u8 = 0x81;
const ACK: u8 = 0x82;
const INVALID: u8 = 0x83;
const REVERTED: u8 = 0x84;
const EXPORT_CHUNK: u8 = 0x85;
const IMPORTED: u8 = 0x86;

/// The type of a frame with blocks.
#[derive(Clone, Copy, Debug)]
pub(super) enum BlockKind {
    Confirmed = 0x02,
    Checkpointed = 0x04,
    Unconfirmed = 0x05,
}

/// The hash and body length that precede each block in a `BLOCKS` frame.
const DESCRIPTOR_LENGTH: usize = 36;

/// A frame from the engine.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(super) enum Reply {
    Ready {
        position: BlockId,
        credit_bytes: u64,
        max_unconfirmed_count: Option<u32>,
        snapshot_format: Option<String>,
    },
    Reverted,
    /// Empty after the last chunk.
    ExportChunk(BytesMut),
    Imported,
    Ack {
        executed_height: u64,
        durable_height: u64,
        state_digest: Option<[u8; 32]>,
    },
    Invalid {
        block: BlockId,
        reason: String,
    },
}

pub(super) fn build_violation(message: String) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, format!("protocol violation: {message}"))
}

fn start_frame(frame_type: u8, payload_length: usize) -> Vec<u8> {
    let mut frame = (payload_length as u32).to_le_bytes().to_vec();
    frame.push(frame_type);
    frame
}

pub(super) fn encode_hello(chain: &dyn Chain) -> Vec<u8> {
    let mut frame = start_frame(HELLO, 44);
    frame.put_u32_le(VERSION);
    frame.put_slice(&chain.hash_header(chain.genesis_header()).0);
    frame.put_u32_le(chain.header_length() as u32);
    frame.put_u32_le(chain.max_body_length() as u32);
    frame
}

pub(super) fn encode_resume() -> Vec<u8> {
    start_frame(RESUME, 0)
}

fn encode_block_id(frame_type: u8, block: BlockId) -> Vec<u8> {
    let mut frame = start_frame(frame_type, 40);
    frame.put_u64_le(block.height);
    frame.put_slice(&block.hash.0);
    frame
}

pub(super) fn encode_revert(block: BlockId) -> Vec<u8> {
    encode_block_id(REVERT, block)
}

pub(super) fn encode_finalize(block: BlockId) -> Vec<u8> {
    encode_block_id(FINALIZE, block)
}

pub(super) fn encode_export(block: BlockId) -> Vec<u8> {
    encode_block_id(EXPORT, block)
}

pub(super) fn encode_import(block: BlockId) -> Vec<u8> {
    encode_block_id(IMPORT, block)
}

/// Encodes an `IMPORT_CHUNK` frame up to its `chunk`.
pub(super) fn encode_chunk_prefix(chunk: &[u8]) -> Vec<u8> {
    start_frame(IMPORT_CHUNK, chunk.len())
}

/// Returns the bytes of credit that `block` takes, which is its length in a `BLOCKS` frame.
pub(super) fn compute_block_cost(block: &Block<'_>) -> u64 {
    (DESCRIPTOR_LENGTH + block.header.len() + block.body.len()) as u64
}

/// Encodes a `BLOCKS` frame up to its bodies, which follow in order without being copied.
pub(super) fn encode_blocks_prefix(kind: BlockKind, blocks: &[Block<'_>]) -> Vec<u8> {
    let blocks_length = blocks.iter().map(compute_block_cost).sum::<u64>() as usize;
    let mut frame = start_frame(kind as u8, 12 + blocks_length);
    frame.put_u64_le(blocks[0].height);
    frame.put_u32_le(blocks.len() as u32);
    for block in blocks {
        frame.put_slice(&block.hash.0);
        frame.put_u32_le(block.body.len() as u32);
        frame.put_slice(block.header);
    }
    frame
}

/// Removes the first frame of `input`, or returns `None` if it is incomplete.
pub(super) fn decode_reply(input: &mut BytesMut) -> io::Result<Option<Reply>> {
    let Some(mut prefix) = input.get(..PREFIX_LENGTH) else { return Ok(None) };
    let (length, frame_type) = (prefix.get_u32_le() as usize, prefix.get_u8());
    let is_valid = match frame_type {
        READY => length == 48 || (52..=52 + SnapshotManifest::MAX_FORMAT_LENGTH).contains(&length),
        REVERTED | IMPORTED => length == 0,
        EXPORT_CHUNK => length <= SnapshotManifest::MAX_CHUNK_LENGTH,
        ACK => length == 16 || length == 48,
        INVALID => (40..=MAX_REPLY_LENGTH).contains(&length),
        _ => false,
    };
    if !is_valid {
        return Err(build_violation(format!("frame type {frame_type:#04x} with length {length}")));
    }
    if input.len() < PREFIX_LENGTH + length {
        return Ok(None);
    }
    let mut frame = input.split_to(PREFIX_LENGTH + length);
    let mut payload = &frame[PREFIX_LENGTH..];
    Ok(Some(match frame_type {
        READY => Reply::Ready {
            position: decode_block_id(&mut payload),
            credit_bytes: payload.get_u64_le(),
            max_unconfirmed_count: payload.try_get_u32_le().ok(),
            snapshot_format: decode_snapshot_format(payload)?,
        },
        EXPORT_CHUNK => Reply::ExportChunk(frame.split_off(PREFIX_LENGTH)),
        IMPORTED => Reply::Imported,
        REVERTED => Reply::Reverted,
        ACK => Reply::Ack {
            executed_height: payload.get_u64_le(),
            durable_height: payload.get_u64_le(),
            state_digest: payload.try_into().ok(),
        },
        _ => Reply::Invalid {
            block: decode_block_id(&mut payload),
            reason: String::from_utf8_lossy(payload).into_owned(),
        },
    }))
}

fn decode_snapshot_format(bytes: &[u8]) -> io::Result<Option<String>> {
    let format = String::from_utf8_lossy(bytes);
    if !bytes.is_empty() && !SnapshotManifest::is_valid_format(bytes) {
        return Err(build_violation(format!("snapshot_format {format:?} is not printable ASCII")));
    }
    Ok((!bytes.is_empty()).then(|| format.into()))
}

fn decode_block_id(payload: &mut &[u8]) -> BlockId {
    let (height, mut hash) = (payload.get_u64_le(), BlockHash::default());
    payload.copy_to_slice(&mut hash.0);
    BlockId { height, hash }
}

#[cfg(test)]
mod tests {
    use rand::rngs::SmallRng;
    use rand::{Rng, SeedableRng};

    use super::*;

    #[test]
    fn random_frame_is_refused_or_consumed_exactly_and_only_once_complete() {
        let (mut rng, mut accepted_count) = (SmallRng::seed_from_u64(1), 0);
        for _ in 0..20_000 {
            let length = rng.random_range(0..60);
            let mut frame = start_frame(rng.random_range(0x80..0x88), length);
            frame.extend((0..=length).map(|_| rng.random::<u8>()));
            let mut partial = BytesMut::from(&frame[..rng.random_range(0..frame.len() - 1)]);
            assert!(!matches!(decode_reply(&mut partial), Ok(Some(_))), "{frame:?}");
            let mut input = BytesMut::from(&frame[..]);
            if let Ok(reply) = decode_reply(&mut input) {
                assert!(reply.is_some() && input.len() == 1, "{frame:?}");
                accepted_count += 1;
            }
        }
        assert!((3000..4000).contains(&accepted_count), "{accepted_count}");
    }
}
