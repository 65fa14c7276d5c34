//! The byte layout of frames and messages. All integers are little-endian.

use std::net::{IpAddr, Ipv6Addr, SocketAddr};

use chainsync_core::pieces::{MAX_PIECE_COUNT, PieceRange};
use chainsync_core::wire::members::{MAX_MEMBER_COUNT, MemberAddress, MemberList, Occupancy};
use chainsync_core::wire::{
    AnnouncedLimit, BlockReference, Claim, HeaderSegments, Heartbeat, HeartbeatTime, Importer,
    ImporterList, LeaseAnswer, MAX_ANNOUNCED_TRANSACTION_COUNT, MAX_CONTROL_LENGTH,
    MAX_HAVE_RANGES, MAX_HEADER_COUNT, MAX_HEADER_SEGMENT_COUNT, MAX_HEARTBEAT_COUNT,
    MAX_IMPORTER_COUNT, MAX_INVALID_BLOCK_COUNT, MAX_LOCATOR_LENGTH, MAX_PARTIAL_BODY_COUNT,
    MAX_RUN_COUNT, MAX_SIGNATURE_COUNT, MAX_SKELETON_LENGTH, MAX_SNAPSHOT_SIGNATURE_COUNT,
    MAX_TRANSACTION_PART_LENGTH, Message, ProtocolKind, SignerState, SnapshotSignature,
    SourceAccess, SubflowMessage, TransactionMessage, WireError,
};
use chainsync_core::{
    Anchor, BlockHash, BlockId, BlockSignature, PublicKey, RequestId, SnapshotId, Work,
};

use crate::checksum::{CHECKSUM_FRAME_LENGTH, compute_checksum};

/// The version of the wire protocol that this crate implements.
pub const PROTOCOL_VERSION: u16 = 1;
/// The first bytes that each side sends.
pub(crate) const MAGIC: [u8; 4] = *b"CSYN";
/// Length of the type and the content length that start a frame.
pub(crate) const FRAME_HEADER_LENGTH: usize = 5;
/// Length of the request id that precedes a payload.
pub(crate) const ID_LENGTH: usize = size_of::<u64>();
/// Longest content of a frame that is not a payload.
const MAX_CONTENT_LENGTH: usize = MAX_CONTROL_LENGTH - CHECKSUM_FRAME_LENGTH - FRAME_HEADER_LENGTH;

/// The first byte of a frame.
pub(crate) mod frame_type {
    pub(crate) const HELLO: u8 = 0;
    pub(crate) const PING: u8 = 1;
    pub(crate) const PONG: u8 = 2;
    pub(crate) const CLAIM: u8 = 3;
    pub(crate) const HAVE: u8 = 4;
    pub(crate) const GET_HEADERS: u8 = 5;
    pub(crate) const HEADERS: u8 = 6;
    pub(crate) const GET_SKELETON: u8 = 7;
    pub(crate) const SKELETON: u8 = 8;
    pub(crate) const GET_BODIES: u8 = 9;
    pub(crate) const BODIES: u8 = 10;
    pub(crate) const CANCEL: u8 = 11;
    pub(crate) const NOT_FOUND: u8 = 12;
    pub(crate) const BUSY: u8 = 13;
    pub(crate) const SIGNATURES: u8 = 14;
    pub(crate) const ACCEPT_COMPRESSION: u8 = 30;
    pub(crate) const COMPRESSED: u8 = 31;
    pub(crate) const GET_PIECES: u8 = 15;
    pub(crate) const HAVE_PIECES: u8 = 16;
    pub(crate) const HEARTBEATS: u8 = 17;
    pub(crate) const PAUSE_STATEMENTS: u8 = 18;
    pub(crate) const TRANSACTION_ROUTE: u8 = 20;
    pub(crate) const HAVE_TRANSACTIONS: u8 = 21;
    pub(crate) const GET_TRANSACTION: u8 = 22;
    pub(crate) const TRANSACTION_PART: u8 = 23;
    pub(crate) const IMPORTERS: u8 = 24;
    pub(crate) const INVALID_BLOCKS: u8 = 25;
    pub(crate) const COMMIT_LIMIT: u8 = 27;
    pub(crate) const LEASE_REQUEST: u8 = 28;
    pub(crate) const LEASE_ANSWER: u8 = 29;
    pub(crate) const BODY_LENGTHS: u8 = 32;
    pub(crate) const KEY_OFFER: u8 = 33;
    pub(crate) const KEY_ANSWER: u8 = 34;
    pub(crate) const SEALED: u8 = 35;
    pub(crate) const REQUEST_SUBFLOWS: u8 = 36;
    pub(crate) const OFFER_SUBFLOW: u8 = 37;
    pub(crate) const CONFIRM_SUBFLOW: u8 = 38;
    pub(crate) const MAP_PAYLOADS: u8 = 39;
    pub(crate) const CHECKSUM: u8 = 42;
    pub(crate) const TIP_IMPORTERS: u8 = 43;
    pub(crate) const MEMBERS: u8 = 48;
    pub(crate) const SNAPSHOT_SIGNATURES: u8 = 50;
    pub(crate) const HEADER_SEGMENTS: u8 = 51;
}

/// Splits `input` into the frame type, the content length and the bytes after them.
pub(crate) fn split_frame_header(input: &[u8]) -> Option<(u8, usize, &[u8])> {
    let (&[frame_type, ref length @ ..], rest) =
        input.split_first_chunk::<FRAME_HEADER_LENGTH>()?;
    Some((frame_type, u32::from_le_bytes(*length) as usize, rest))
}

pub(crate) fn check_control_length(frame_type: u8, length: usize) -> Result<(), WireError> {
    if length > MAX_CONTENT_LENGTH {
        return Err(WireError::Violation(format!(
            "frame of type {frame_type} has {length} bytes, expected at most {MAX_CONTENT_LENGTH}"
        )));
    }
    Ok(())
}

/// Returns the type and the content of the frame at the start of `input`, once it is complete.
pub(crate) fn split_control_frame(input: &[u8]) -> Result<Option<(u8, &[u8])>, WireError> {
    let Some((frame_type, length, rest)) = split_frame_header(input) else { return Ok(None) };
    check_control_length(frame_type, length)?;
    Ok(rest.get(..length).map(|content| (frame_type, content)))
}

/// Appends one frame to a buffer.
pub(crate) struct FrameWriter<'a> {
    output: &'a mut Vec<u8>,
    start: usize,
}

impl<'a> FrameWriter<'a> {
    pub(crate) fn new(output: &'a mut Vec<u8>, frame_type: u8) -> Self {
        let start = output.len();
        output.extend_from_slice(&[frame_type, 0, 0, 0, 0]);
        Self { output, start }
    }

    pub(crate) fn put_bytes(self, bytes: &[u8]) -> Self {
        self.output.extend_from_slice(bytes);
        self
    }

    pub(crate) fn put_u64(self, value: u64) -> Self {
        self.put_bytes(&value.to_le_bytes())
    }

    fn put_u32(self, value: u32) -> Self {
        self.put_bytes(&value.to_le_bytes())
    }

    pub(crate) fn put_text(self, text: &str) -> Self {
        self.put_u32(text.len() as u32).put_bytes(text.as_bytes())
    }

    fn put_list<T>(self, entries: &[T], put_entry: impl Fn(Self, &T) -> Self) -> Self {
        entries.iter().fold(self.put_u32(entries.len() as u32), put_entry)
    }

    fn put_reference(self, reference: &BlockReference) -> Self {
        self.put_u64(reference.height.unwrap_or(u64::MAX)).put_bytes(&reference.hash.0)
    }

    fn put_commit_limit(self, limit: &AnnouncedLimit) -> Self {
        self.put_reference(&limit.block.into())
            .put_u64(limit.irreversible_height)
            .put_u64(limit.unchallenged_height)
            .put_u32(limit.reorg_count)
            .put_u64(limit.vote_height)
            .put_bytes(&[limit.hop_count])
    }

    fn put_importer(self, entry: &Importer) -> Self {
        self.put_u64(entry.id)
            .put_bytes(&[entry.access as u8, entry.is_elected.into(), entry.stripe_exponent])
            .put_bytes(&entry.age_milliseconds.to_le_bytes())
    }

    fn put_member(self, MemberAddress { address, protocol }: &MemberAddress) -> Self {
        let ip = match address.ip() {
            IpAddr::V4(ip) => ip.to_ipv6_mapped(),
            IpAddr::V6(ip) => ip,
        };
        self.put_bytes(&ip.octets())
            .put_bytes(&address.port().to_le_bytes())
            .put_bytes(&[u8::from(*protocol == ProtocolKind::Native)])
    }

    fn put_signature(self, entry: &BlockSignature) -> Self {
        self.put_bytes(&entry.signer.0)
            .put_reference(&entry.block.into())
            .put_bytes(&entry.signature)
    }

    fn put_snapshot_signature(self, entry: &SnapshotSignature) -> Self {
        self.put_bytes(&entry.signer.0)
            .put_reference(&entry.snapshot.block.into())
            .put_bytes(&entry.snapshot.manifest_hash)
            .put_bytes(&entry.signature)
    }

    fn put_heartbeat(self, Heartbeat { signer, time, state, signature }: &Heartbeat) -> Self {
        self.put_bytes(&signer.0)
            .put_u64(time.unix_seconds)
            .put_u32(time.sequence)
            .put_reference(&state.committed.into())
            .put_reference(&state.tip.into())
            .put_bytes(&[state.is_synced.into()])
            .put_bytes(signature)
    }

    pub(crate) fn put_claim(self, claim: &Claim) -> Self {
        self.put_u64(claim.height)
            .put_bytes(&claim.hash.unwrap_or_default().0)
            .put_bytes(&claim.work.unwrap_or_default().to_le_bytes::<32>())
            .put_u64(claim.first_body_height)
            .put_u64(claim.last_body_height.unwrap_or(u64::MAX))
    }

    /// Appends the checksum of the content so far.
    pub(crate) fn put_trailer(self) -> Self {
        let checksum = compute_checksum(&self.output[self.start + FRAME_HEADER_LENGTH..]);
        self.put_bytes(&checksum)
    }

    /// Sets the content length, counting `payload_length` bytes that the caller sends next.
    pub(crate) fn finish(self, payload_length: usize) {
        let length = self.output.len() - self.start - FRAME_HEADER_LENGTH + payload_length;
        self.output[self.start + 1..][..4].copy_from_slice(&(length as u32).to_le_bytes());
    }
}

fn start_transaction_frame<'a>(
    message: &TransactionMessage,
    output: &'a mut Vec<u8>,
) -> FrameWriter<'a> {
    match message {
        TransactionMessage::Route { hop_count, min_fee_rate } => {
            FrameWriter::new(output, frame_type::TRANSACTION_ROUTE)
                .put_bytes(&[hop_count.unwrap_or(u8::MAX)])
                .put_u64(*min_fee_rate)
        }
        TransactionMessage::Announce(ids) => {
            FrameWriter::new(output, frame_type::HAVE_TRANSACTIONS)
                .put_list(ids, |writer, id| writer.put_bytes(id))
        }
        TransactionMessage::Request(id) => {
            FrameWriter::new(output, frame_type::GET_TRANSACTION).put_bytes(id)
        }
        TransactionMessage::Part { bytes, is_last } => {
            FrameWriter::new(output, frame_type::TRANSACTION_PART)
                .put_bytes(&[u8::from(*is_last)])
                .put_u32(bytes.len() as u32)
                .put_bytes(bytes)
        }
    }
}

fn start_subflow_frame(message: SubflowMessage, output: &mut Vec<u8>) -> FrameWriter<'_> {
    match message {
        SubflowMessage::Request(count) => {
            FrameWriter::new(output, frame_type::REQUEST_SUBFLOWS).put_bytes(&[count])
        }
        SubflowMessage::Offer { id, token } => {
            FrameWriter::new(output, frame_type::OFFER_SUBFLOW).put_u32(id).put_bytes(&token)
        }
        SubflowMessage::Confirm(id) => {
            FrameWriter::new(output, frame_type::CONFIRM_SUBFLOW).put_u32(id)
        }
        SubflowMessage::MapPayloads(is_mapped) => {
            FrameWriter::new(output, frame_type::MAP_PAYLOADS).put_bytes(&[u8::from(is_mapped)])
        }
    }
}

fn start_members_frame<'a>(list: &MemberList, output: &'a mut Vec<u8>) -> FrameWriter<'a> {
    let writer = FrameWriter::new(output, frame_type::MEMBERS)
        .put_bytes(&[list.occupancy as u8])
        .put_list(list.own.as_slice(), FrameWriter::put_member)
        .put_list(&list.others, FrameWriter::put_member);
    match list.archive {
        Some(archive) => writer.put_list(&[archive], FrameWriter::put_member),
        None => writer,
    }
}

fn start_importers_frame<'a>(list: &ImporterList, output: &'a mut Vec<u8>) -> FrameWriter<'a> {
    let writer = match list.follower_id {
        None => FrameWriter::new(output, frame_type::IMPORTERS),
        Some(id) => FrameWriter::new(output, frame_type::TIP_IMPORTERS).put_u64(id),
    };
    writer.put_list(&list.entries, FrameWriter::put_importer).put_bytes(list.turn.as_slice())
}

fn start_segments_frame<'a>(segments: &HeaderSegments, output: &'a mut Vec<u8>) -> FrameWriter<'a> {
    FrameWriter::new(output, frame_type::HEADER_SEGMENTS)
        .put_u64(segments.linked_height)
        .put_list(&segments.ends, |writer, block| writer.put_reference(&(*block).into()))
        .put_list(&segments.importers, FrameWriter::put_importer)
}

fn start_statement_frame<'a>(message: &Message, output: &'a mut Vec<u8>) -> FrameWriter<'a> {
    match message {
        Message::Signatures(signatures) => FrameWriter::new(output, frame_type::SIGNATURES)
            .put_list(signatures, FrameWriter::put_signature),
        Message::Heartbeats(heartbeats) => FrameWriter::new(output, frame_type::HEARTBEATS)
            .put_list(heartbeats, FrameWriter::put_heartbeat),
        Message::SnapshotSignatures(signatures) => {
            FrameWriter::new(output, frame_type::SNAPSHOT_SIGNATURES)
                .put_list(signatures, FrameWriter::put_snapshot_signature)
        }
        Message::LeaseRequest { nonce, signers } => {
            FrameWriter::new(output, frame_type::LEASE_REQUEST)
                .put_bytes(nonce)
                .put_list(signers, |writer, key| writer.put_bytes(&key.0))
        }
        Message::LeaseAnswer(answer) => FrameWriter::new(output, frame_type::LEASE_ANSWER)
            .put_heartbeat(&answer.heartbeat)
            .put_bytes(&answer.signature)
            .put_bytes(&answer.nonce)
            .put_list(&answer.path, |writer, hash| writer.put_bytes(hash)),
        Message::PauseStatements { signer, milliseconds } => {
            FrameWriter::new(output, frame_type::PAUSE_STATEMENTS)
                .put_bytes(&signer.0)
                .put_bytes(&milliseconds.to_le_bytes())
        }
        _ => unreachable!("`encode_message` has matched the message"),
    }
}

pub(crate) fn encode_message(message: &Message, output: &mut Vec<u8>) {
    let writer = match message {
        Message::GetAddresses | Message::Addresses(_) => return,
        Message::Claim(claim) => FrameWriter::new(output, frame_type::CLAIM).put_claim(claim),
        Message::CommitLimit(limit) => {
            FrameWriter::new(output, frame_type::COMMIT_LIMIT).put_commit_limit(limit)
        }
        Message::InvalidBlocks(blocks) => FrameWriter::new(output, frame_type::INVALID_BLOCKS)
            .put_list(blocks, |writer, block| writer.put_reference(&(*block).into())),
        Message::Have(ranges) => FrameWriter::new(output, frame_type::HAVE)
            .put_list(ranges, |writer, range| writer.put_u64(*range.start()).put_u64(*range.end())),
        Message::Members(list) => start_members_frame(list, output),
        Message::Importers(list) => start_importers_frame(list, output),
        Message::HeaderSegments(segments) => start_segments_frame(segments, output),
        Message::Signatures(_)
        | Message::Heartbeats(_)
        | Message::SnapshotSignatures(_)
        | Message::LeaseRequest { .. }
        | Message::LeaseAnswer(_)
        | Message::PauseStatements { .. } => start_statement_frame(message, output),
        Message::GetHeaders { id, locator, stop, max_count } => {
            FrameWriter::new(output, frame_type::GET_HEADERS)
                .put_u64(id.0)
                .put_u32(*max_count)
                .put_bytes(&stop.unwrap_or_default().0)
                .put_list(locator, FrameWriter::put_reference)
        }
        Message::GetSkeleton { id, locator, stride } => {
            FrameWriter::new(output, frame_type::GET_SKELETON)
                .put_u64(id.0)
                .put_u32(*stride)
                .put_list(locator, FrameWriter::put_reference)
        }
        Message::Skeleton { id, base_height, hashes } => {
            FrameWriter::new(output, frame_type::SKELETON)
                .put_u64(id.0)
                .put_u64(*base_height)
                .put_list(hashes, |writer, hash| writer.put_bytes(&hash.0))
        }
        Message::GetBodies { id, last, count } => FrameWriter::new(output, frame_type::GET_BODIES)
            .put_u64(id.0)
            .put_u32(*count)
            .put_reference(last),
        Message::AcceptCompression(flag) => {
            FrameWriter::new(output, frame_type::ACCEPT_COMPRESSION).put_bytes(&[u8::from(*flag)])
        }
        Message::Compressed { id, expanded_length } => {
            FrameWriter::new(output, frame_type::COMPRESSED).put_u64(id.0).put_u32(*expanded_length)
        }
        Message::BodyLengths { id, lengths } => FrameWriter::new(output, frame_type::BODY_LENGTHS)
            .put_u64(id.0)
            .put_list(lengths, |writer, length| writer.put_u32(*length)),
        Message::GetPieces { id, block, pieces } => {
            FrameWriter::new(output, frame_type::GET_PIECES)
                .put_u64(id.0)
                .put_reference(block)
                .put_bytes(&[pieces.start, pieces.end])
        }
        Message::HavePieces(bodies) => FrameWriter::new(output, frame_type::HAVE_PIECES)
            .put_list(bodies, |writer, (height, mask)| {
                writer.put_u64(*height).put_bytes(&mask.to_le_bytes())
            }),
        Message::Transaction(message) => start_transaction_frame(message, output),
        Message::Subflow(message) => start_subflow_frame(*message, output),
        Message::Cancel(id) => FrameWriter::new(output, frame_type::CANCEL).put_u64(id.0),
        Message::NotFound(id) => FrameWriter::new(output, frame_type::NOT_FOUND).put_u64(id.0),
        Message::Busy(id) => FrameWriter::new(output, frame_type::BUSY).put_u64(id.0),
    };
    writer.finish(0);
}

/// Reads the fields of one frame's content. Bytes after the last known field are ignored, so that
/// a later version can append fields.
pub(crate) struct FrameReader<'a> {
    pub(crate) frame_type: u8,
    pub(crate) content: &'a [u8],
}

impl<'a> FrameReader<'a> {
    fn reject<T>(&self, reason: std::fmt::Arguments<'_>) -> Result<T, WireError> {
        Err(WireError::Violation(format!("frame of type {}: {reason}", self.frame_type)))
    }

    pub(crate) fn read_array<const LENGTH: usize>(&mut self) -> Result<[u8; LENGTH], WireError> {
        let Some((bytes, rest)) = self.content.split_first_chunk() else {
            return self.reject(format_args!("content ends inside a field of {LENGTH} bytes"));
        };
        self.content = rest;
        Ok(*bytes)
    }

    pub(crate) fn read_u64(&mut self) -> Result<u64, WireError> {
        self.read_array().map(u64::from_le_bytes)
    }

    pub(crate) fn read_text(&mut self) -> Result<&'a [u8], WireError> {
        let length = u32::from_le_bytes(self.read_array()?) as usize;
        match self.content.split_off(..length) {
            Some(text) => Ok(text),
            None => self.reject(format_args!("content ends inside a field of {length} bytes")),
        }
    }

    pub(crate) fn read_id(&mut self) -> Result<RequestId, WireError> {
        self.read_u64().map(RequestId)
    }

    pub(crate) fn read_hash(&mut self) -> Result<BlockHash, WireError> {
        self.read_array().map(BlockHash)
    }

    fn read_optional_hash(&mut self) -> Result<Option<BlockHash>, WireError> {
        Ok(Some(self.read_hash()?).filter(|hash| *hash != BlockHash::default()))
    }

    fn read_count(&mut self, name: &str, minimum: u32, maximum: u32) -> Result<u32, WireError> {
        let count = u32::from_le_bytes(self.read_array()?);
        if !(minimum..=maximum).contains(&count) {
            return self.reject(format_args!("{name} is {count}, expected {minimum} to {maximum}"));
        }
        Ok(count)
    }

    fn read_reference(&mut self) -> Result<BlockReference, WireError> {
        Ok(BlockReference { height: Some(self.read_u64()?), hash: self.read_hash()? })
    }

    fn read_locator(&mut self) -> Result<Vec<BlockReference>, WireError> {
        let count = self.read_count("locator length", 1, MAX_LOCATOR_LENGTH as u32)?;
        (0..count).map(|_| self.read_reference()).collect()
    }

    fn read_range(&mut self) -> Result<std::ops::RangeInclusive<u64>, WireError> {
        let (first, last) = (self.read_u64()?, self.read_u64()?);
        if first > last || last == u64::MAX {
            return self.reject(format_args!("invalid height range {first} to {last}"));
        }
        Ok(first..=last)
    }

    fn read_pieces(&mut self) -> Result<PieceRange, WireError> {
        let [start, end] = self.read_array()?;
        if start >= end || end > MAX_PIECE_COUNT {
            return self.reject(format_args!("invalid piece range {start}..{end}"));
        }
        Ok(start..end)
    }

    fn read_partial_bodies(&mut self) -> Result<Vec<(u64, u128)>, WireError> {
        let count = self.read_count("body count", 0, MAX_PARTIAL_BODY_COUNT as u32)?;
        (0..count)
            .map(|_| Ok((self.read_u64()?, u128::from_le_bytes(self.read_array()?))))
            .collect()
    }

    fn read_importers(&mut self, is_for_tip: bool) -> Result<Message, WireError> {
        let follower_id = is_for_tip.then(|| self.read_u64()).transpose()?;
        let entries = self.read_importer_list()?;
        let turn = self.content.split_off_first().copied().filter(|_| is_for_tip);
        Ok(Message::Importers(ImporterList { entries, follower_id, turn }))
    }

    fn read_importer_list(&mut self) -> Result<Vec<Importer>, WireError> {
        let count = self.read_count("importer count", 0, MAX_IMPORTER_COUNT as u32)?;
        (0..count).map(|_| self.read_importer()).collect()
    }

    fn read_header_segments(&mut self) -> Result<HeaderSegments, WireError> {
        let linked_height = self.read_u64()?;
        let count = self.read_count("segment count", 0, MAX_HEADER_SEGMENT_COUNT as u32)?;
        let ends = (0..count).map(|_| self.read_block()).collect::<Result<_, _>>()?;
        Ok(HeaderSegments { linked_height, ends, importers: self.read_importer_list()? })
    }

    fn read_importer(&mut self) -> Result<Importer, WireError> {
        let (id, [access, elected, stripe_exponent]) = (self.read_u64()?, self.read_array()?);
        let access = match access {
            0 => SourceAccess::InOwnSite,
            1 => SourceAccess::Remote,
            _ => SourceAccess::ThroughOtherSites,
        };
        let age_milliseconds = u16::from_le_bytes(self.read_array()?);
        Ok(Importer { id, access, is_elected: elected != 0, stripe_exponent, age_milliseconds })
    }

    fn read_members(&mut self, max_count: usize) -> Result<Vec<MemberAddress>, WireError> {
        let count = self.read_count("member count", 0, max_count as u32)?;
        let mut read_member = || {
            let ip = Ipv6Addr::from(self.read_array::<16>()?).to_canonical();
            let address = SocketAddr::new(ip, u16::from_le_bytes(self.read_array()?));
            let is_native = self.read_array()? != [0];
            let protocol = if is_native { ProtocolKind::Native } else { ProtocolKind::Chain };
            Ok(MemberAddress { address, protocol })
        };
        (0..count).map(|_| read_member()).collect()
    }

    fn read_member_list(&mut self) -> Result<MemberList, WireError> {
        let occupancy = match self.read_array()? {
            [0] => Occupancy::Vacant,
            [1] => Occupancy::Full,
            _ => Occupancy::Refused,
        };
        let own = self.read_members(1)?.pop();
        let others = self.read_members(MAX_MEMBER_COUNT)?;
        let archive = if self.content.is_empty() { None } else { self.read_members(1)?.pop() };
        Ok(MemberList { occupancy, own, others, archive })
    }

    fn read_block(&mut self) -> Result<BlockId, WireError> {
        Ok(BlockId { height: self.read_u64()?, hash: self.read_hash()? })
    }

    fn read_invalid_blocks(&mut self) -> Result<Vec<BlockId>, WireError> {
        let count = self.read_count("block count", 0, MAX_INVALID_BLOCK_COUNT as u32)?;
        (0..count).map(|_| self.read_block()).collect()
    }

    fn read_heartbeat(&mut self) -> Result<Heartbeat, WireError> {
        Ok(Heartbeat {
            signer: PublicKey(self.read_array()?),
            time: HeartbeatTime {
                unix_seconds: self.read_u64()?,
                sequence: u32::from_le_bytes(self.read_array()?),
            },
            state: SignerState {
                committed: self.read_block()?,
                tip: self.read_block()?,
                is_synced: self.read_array()? != [0],
            },
            signature: self.read_array()?,
        })
    }

    fn read_signature(&mut self) -> Result<BlockSignature, WireError> {
        Ok(BlockSignature {
            signer: PublicKey(self.read_array()?),
            block: self.read_block()?,
            signature: self.read_array()?,
        })
    }

    fn read_signatures(&mut self) -> Result<Vec<BlockSignature>, WireError> {
        let count = self.read_count("signature count", 0, MAX_SIGNATURE_COUNT as u32)?;
        (0..count).map(|_| self.read_signature()).collect()
    }

    fn read_snapshot_signatures(&mut self) -> Result<Vec<SnapshotSignature>, WireError> {
        let count = self.read_count("signature count", 0, MAX_SNAPSHOT_SIGNATURE_COUNT as u32)?;
        let mut read_signature = || {
            let signer = PublicKey(self.read_array()?);
            let snapshot =
                SnapshotId { block: self.read_block()?, manifest_hash: self.read_array()? };
            Ok(SnapshotSignature { signer, snapshot, signature: self.read_array()? })
        };
        (0..count).map(|_| read_signature()).collect()
    }

    pub(crate) fn read_claim(&mut self) -> Result<Claim, WireError> {
        Ok(Claim {
            height: self.read_u64()?,
            hash: self.read_optional_hash()?,
            work: Some(Work::from_le_bytes::<32>(self.read_array()?))
                .filter(|work| !work.is_zero()),
            first_body_height: self.read_u64()?,
            last_body_height: Some(self.read_u64()?).filter(|height| *height != u64::MAX),
        })
    }

    fn read_commit_limit(&mut self) -> Result<AnnouncedLimit, WireError> {
        Ok(AnnouncedLimit {
            block: self.read_block()?,
            irreversible_height: self.read_u64()?,
            unchallenged_height: self.read_u64()?,
            reorg_count: u32::from_le_bytes(self.read_array()?),
            vote_height: if self.content.is_empty() { 0 } else { self.read_u64()? },
            hop_count: if self.content.is_empty() {
                0
            } else {
                u8::from_le_bytes(self.read_array()?)
            },
        })
    }

    fn read_statement_message(&mut self) -> Result<Message, WireError> {
        Ok(match self.frame_type {
            frame_type::SIGNATURES => Message::Signatures(self.read_signatures()?),
            frame_type::HEARTBEATS => {
                let count = self.read_count("heartbeat count", 0, MAX_HEARTBEAT_COUNT as u32)?;
                let heartbeats = (0..count).map(|_| self.read_heartbeat());
                Message::Heartbeats(heartbeats.collect::<Result<_, _>>()?)
            }
            frame_type::SNAPSHOT_SIGNATURES => {
                Message::SnapshotSignatures(self.read_snapshot_signatures()?)
            }
            frame_type::LEASE_REQUEST => {
                let nonce = self.read_array()?;
                let count = self.read_count("signer count", 0, Anchor::MAX_SIGNER_COUNT as u32)?;
                let signers = (0..count).map(|_| self.read_array().map(PublicKey));
                Message::LeaseRequest { nonce, signers: signers.collect::<Result<_, _>>()? }
            }
            frame_type::LEASE_ANSWER => {
                let (heartbeat, signature) = (self.read_heartbeat()?, self.read_array()?);
                let nonce = self.read_array()?;
                let count =
                    self.read_count("path length", 0, LeaseAnswer::MAX_PATH_LENGTH as u32)?;
                let path = (0..count).map(|_| self.read_array()).collect::<Result<_, _>>()?;
                Message::LeaseAnswer(LeaseAnswer { heartbeat, signature, nonce, path }.into())
            }
            _ => Message::PauseStatements {
                signer: PublicKey(self.read_array()?),
                milliseconds: u16::from_le_bytes(self.read_array()?),
            },
        })
    }

    fn read_transaction_message(&mut self) -> Result<TransactionMessage, WireError> {
        Ok(match self.frame_type {
            frame_type::TRANSACTION_ROUTE => {
                let [hop_count] = self.read_array()?;
                TransactionMessage::Route {
                    hop_count: (hop_count != u8::MAX).then_some(hop_count),
                    min_fee_rate: if self.content.is_empty() { 0 } else { self.read_u64()? },
                }
            }
            frame_type::HAVE_TRANSACTIONS => {
                let count =
                    self.read_count("id count", 0, MAX_ANNOUNCED_TRANSACTION_COUNT as u32)?;
                let ids = (0..count).map(|_| self.read_array());
                TransactionMessage::Announce(ids.collect::<Result<_, _>>()?)
            }
            frame_type::GET_TRANSACTION => TransactionMessage::Request(self.read_array()?),
            _ => match (self.read_array::<1>()?[0] & 1 == 1, self.read_text()?) {
                (is_last, bytes) if (1..=MAX_TRANSACTION_PART_LENGTH).contains(&bytes.len()) => {
                    TransactionMessage::Part { bytes: bytes.to_vec(), is_last }
                }
                (_, bytes) => {
                    return self.reject(format_args!(
                        "part has {} bytes, expected 1 to {MAX_TRANSACTION_PART_LENGTH}",
                        bytes.len()
                    ));
                }
            },
        })
    }

    fn read_subflow_message(&mut self) -> Result<Option<SubflowMessage>, WireError> {
        Ok(Some(match self.frame_type {
            frame_type::REQUEST_SUBFLOWS => SubflowMessage::Request(self.read_array::<1>()?[0]),
            frame_type::OFFER_SUBFLOW => SubflowMessage::Offer {
                id: u32::from_le_bytes(self.read_array()?),
                token: self.read_array()?,
            },
            frame_type::CONFIRM_SUBFLOW => {
                SubflowMessage::Confirm(u32::from_le_bytes(self.read_array()?))
            }
            frame_type::MAP_PAYLOADS => SubflowMessage::MapPayloads(self.read_array::<1>()? != [0]),
            _ => return Ok(None),
        }))
    }

    /// Returns `None` if the frame type is not that of a [`Message`].
    pub(crate) fn read_message(&mut self) -> Result<Option<Message>, WireError> {
        Ok(Some(match self.frame_type {
            frame_type::CLAIM => Message::Claim(self.read_claim()?),
            frame_type::HAVE => {
                let count = self.read_count("range count", 0, MAX_HAVE_RANGES as u32)?;
                Message::Have((0..count).map(|_| self.read_range()).collect::<Result<_, _>>()?)
            }
            frame_type::HEADER_SEGMENTS => Message::HeaderSegments(self.read_header_segments()?),
            frame_type::IMPORTERS => self.read_importers(false)?,
            frame_type::TIP_IMPORTERS => self.read_importers(true)?,
            frame_type::SIGNATURES
            | frame_type::HEARTBEATS
            | frame_type::SNAPSHOT_SIGNATURES
            | frame_type::LEASE_REQUEST
            | frame_type::LEASE_ANSWER
            | frame_type::PAUSE_STATEMENTS => self.read_statement_message()?,
            frame_type::GET_HEADERS => Message::GetHeaders {
                id: self.read_id()?,
                max_count: self.read_count("max_count", 0, MAX_HEADER_COUNT)?,
                stop: self.read_optional_hash()?,
                locator: self.read_locator()?,
            },
            frame_type::GET_SKELETON => Message::GetSkeleton {
                id: self.read_id()?,
                stride: self.read_count("stride", 1, u32::MAX)?,
                locator: self.read_locator()?,
            },
            frame_type::SKELETON => {
                let (id, base_height) = (self.read_id()?, self.read_u64()?);
                let count = self.read_count("hash count", 0, MAX_SKELETON_LENGTH)?;
                let hashes = (0..count).map(|_| self.read_hash()).collect::<Result<_, _>>()?;
                Message::Skeleton { id, base_height, hashes }
            }
            frame_type::GET_BODIES => Message::GetBodies {
                id: self.read_id()?,
                count: self.read_count("count", 1, MAX_RUN_COUNT)?,
                last: self.read_reference()?,
            },
            // The other bits are for other algorithms.
            frame_type::ACCEPT_COMPRESSION => {
                Message::AcceptCompression(self.read_array::<1>()?[0] & 1 == 1)
            }
            frame_type::COMPRESSED => Message::Compressed {
                id: self.read_id()?,
                expanded_length: u32::from_le_bytes(self.read_array()?),
            },
            frame_type::BODY_LENGTHS => {
                let (id, count) = (self.read_id()?, self.read_count("count", 2, MAX_RUN_COUNT)?);
                let lengths = (0..count).map(|_| self.read_array().map(u32::from_le_bytes));
                Message::BodyLengths { id, lengths: lengths.collect::<Result<_, _>>()? }
            }
            frame_type::GET_PIECES => Message::GetPieces {
                id: self.read_id()?,
                block: self.read_reference()?,
                pieces: self.read_pieces()?,
            },
            frame_type::HAVE_PIECES => Message::HavePieces(self.read_partial_bodies()?),
            frame_type::TRANSACTION_ROUTE..=frame_type::TRANSACTION_PART => {
                Message::Transaction(self.read_transaction_message()?)
            }
            frame_type::COMMIT_LIMIT => Message::CommitLimit(self.read_commit_limit()?),
            frame_type::INVALID_BLOCKS => Message::InvalidBlocks(self.read_invalid_blocks()?),
            frame_type::MEMBERS => Message::Members(self.read_member_list()?),
            frame_type::CANCEL => Message::Cancel(self.read_id()?),
            frame_type::NOT_FOUND => Message::NotFound(self.read_id()?),
            frame_type::BUSY => Message::Busy(self.read_id()?),
            _ => return Ok(self.read_subflow_message()?.map(Message::Subflow)),
        }))
    }
}
