//! The connection state of the Bitcoin peer-to-peer protocol, as client and server.

use std::sync::Arc;

use bitcoin::VarInt;
use bitcoin::consensus::serialize;
use bitcoin::hashes::Hash;
use bitcoin::p2p::message::NetworkMessage;
use bitcoin::p2p::message_blockdata::{GetHeadersMessage, Inventory};
use bitcoin::p2p::{Magic, ServiceFlags};
use chainsync_core::wire::{
    BlockReference, Capabilities, Claim, Codec, Decoded, Features, Hello, MAX_CONTROL_LENGTH,
    MAX_HEADER_COUNT, MAX_PIPELINED_REQUESTS, Message, PayloadChecksum, PayloadKind, Protocol,
    TransactionMessage, WireError,
};
use chainsync_core::{BlockHash, RequestId};

use crate::addresses::{AddressStream, MAX_ENTRIES_PER_CONNECTION};
use crate::block_list::BlockLists;
use crate::chain::{PARENT_OFFSET, read_field};
use crate::direct_fetch::DirectFetch;
use crate::frame::{
    FRAME_HEADER_LENGTH, FrameHeader, PROTOCOL_VERSION, PeerVersion, build_version,
    compute_checksum, encode_frame, encode_frame_prefix, read_get_headers,
};
use crate::hash::hash_parts;
use crate::pending::{PendingRequests, SentBlocks};
use crate::reader::{ParseError, Reader};
use crate::send_window::SendWindow;
use crate::services::{
    compute_first_body_height, compute_services, count_unadvertised_bodies,
    get_retained_body_count, get_served_height, has_new_services,
};
use crate::{BitcoinChain, HEADER_LENGTH};

/// A header in a `headers` message is followed by a transaction count of zero.
pub(crate) const HEADER_STRIDE: usize = HEADER_LENGTH + 1;
/// The first version with `getheaders` and with nonces in pings (BIP31).
const MIN_PEER_VERSION: i32 = 60001;
const MAX_MESSAGE_LENGTH: usize = 4_000_000;
const MAX_INVENTORY_COUNT: usize = 50_000;
/// Most headers in an announcement (BIP130).
const MAX_ANNOUNCED_HEADERS: usize = 8;
/// Covers the requests that a server queues.
const MAX_PENDING_BLOCKS: usize = 4 * MAX_PIPELINED_REQUESTS;
const MAX_PENDING_LOCATORS: usize = 8;

const INVENTORY_ENTRY_LENGTH: usize = 36;
const INVENTORY_BLOCK: u32 = 2;
const INVENTORY_WITNESS_BLOCK: u32 = INVENTORY_BLOCK | 1 << 30;
const INVENTORY_WITNESS_TRANSACTION: u32 = 1 | 1 << 30;
/// A full node in initial sync ignores transactions, and sends a fee filter of at least this rate.
const CLOSED_FEE_RATE: u64 = 9_000_000;
const NOTHING: Decoded = Decoded::Skip { length: 0 };

/// `None` if more input is needed.
type DecodeResult = Result<Option<Decoded>, WireError>;

/// The Bitcoin peer-to-peer protocol, bound to one network.
#[derive(Clone, Copy, Debug)]
pub struct BitcoinProtocol {
    magic: Magic,
    genesis_hash: BlockHash,
    is_sidecar: bool,
    offers_native: bool,
    tag: Option<u64>,
}

impl BitcoinProtocol {
    /// Creates the protocol for `chain`.
    pub fn new(chain: &BitcoinChain) -> Self {
        let magic = chain.preset().magic;
        Self {
            magic,
            genesis_hash: chain.genesis_hash(),
            is_sidecar: false,
            offers_native: false,
            tag: None,
        }
    }

    /// Returns the protocol of a sidecar listener. It paces blocks to a full node's receive buffer,
    /// and advertises `NODE_NETWORK` even after pruning, since a full node in initial sync downloads
    /// from no other peer. Its user agent repeats the client's nonce, so that the full node's list
    /// of peers tells which connection is its own.
    #[must_use]
    pub fn for_sidecar(self) -> Self {
        Self { is_sidecar: true, ..self }
    }
}

impl Protocol for BitcoinProtocol {
    fn capabilities(&self) -> Capabilities {
        Capabilities {
            header_stride: HEADER_STRIDE,
            skeletons: false,
            body_runs: false,
            answers_every_request: false,
            has_checksums: true,
            retained_body_count: None,
            features: Default::default(),
        }
    }

    fn create_codec(&self, hello: Hello, output: &mut Vec<u8>) -> Box<dyn Codec> {
        let codec = BitcoinCodec {
            protocol: *self,
            hello,
            peer: None,
            is_ready: false,
            inventory: None,
            addresses: None,
            address_allowance: 0,
            sent_locators: PendingRequests::default(),
            sent_blocks: SentBlocks::default(),
            received_blocks: PendingRequests::default(),
            block_lists: BlockLists::default(),
            received_request_count: 0,
            payload_checksum: None,
            last_announcement: None,
            has_new_services: false,
            unadvertised_body_count: count_unadvertised_bodies(&hello.claim, &hello.claim),
            direct_fetch: DirectFetch::default(),
            ping_count: 0,
            send_window: self.is_sidecar.then(SendWindow::default),
        };
        if hello.is_outbound {
            codec.send_version(output);
        }
        Box::new(codec)
    }

    fn offer_native_protocol(&self) -> Option<Arc<dyn Protocol>> {
        Some(Arc::new(Self { offers_native: true, ..*self }))
    }

    fn tag_connection(&self, tag: u64) -> Option<Arc<dyn Protocol>> {
        Some(Arc::new(Self { tag: Some(tag), ..*self }))
    }
}

#[derive(Clone, Copy, Debug)]
enum InventoryKind {
    /// Holds the last block that the message has announced so far.
    Announcement(Option<BlockHash>),
    GetData,
    NotFound,
}

/// An inventory message that is partly decoded.
#[derive(Clone, Copy, Debug)]
struct InventoryStream {
    kind: InventoryKind,
    remaining_count: usize,
}

#[derive(Debug)]
struct BitcoinCodec {
    protocol: BitcoinProtocol,
    hello: Hello,
    peer: Option<PeerVersion>,
    is_ready: bool,
    inventory: Option<InventoryStream>,
    addresses: Option<AddressStream>,
    /// Addresses that the peer may still add. Without a `getaddr` there are none.
    address_allowance: usize,
    sent_locators: PendingRequests<Vec<BlockHash>, MAX_PENDING_LOCATORS>,
    sent_blocks: SentBlocks,
    received_blocks: PendingRequests<BlockHash, MAX_PENDING_BLOCKS>,
    block_lists: BlockLists,
    received_request_count: u64,
    payload_checksum: Option<PayloadChecksum>,
    /// The hash and the served height of the last local claim that was announced.
    last_announcement: Option<(BlockHash, u64)>,
    /// Whether that claim has service bits that the handshake lacked.
    has_new_services: bool,
    /// See [`count_unadvertised_bodies`].
    unadvertised_body_count: u64,
    direct_fetch: DirectFetch,
    ping_count: u64,
    send_window: Option<SendWindow>,
}

fn convert_hash(hash: BlockHash) -> bitcoin::BlockHash {
    bitcoin::BlockHash::from_byte_array(hash.0)
}

fn build_block_inventory(hashes: &[BlockHash]) -> NetworkMessage {
    NetworkMessage::Inv(hashes.iter().map(|hash| Inventory::Block(convert_hash(*hash))).collect())
}

fn encode_header_count(headers: &[u8]) -> Vec<u8> {
    serialize(&VarInt::from(headers.len() / HEADER_STRIDE))
}

/// Reads the count that starts a list message, and checks it against the message's length.
fn read_entry_count(
    frame: &FrameHeader<'_>,
    reader: &mut Reader<'_>,
    entry_length: usize,
    max_count: usize,
) -> Result<Option<usize>, WireError> {
    let mut content = Reader(&reader.0[..frame.length.min(reader.0.len())]);
    let available_length = content.0.len();
    let count = match content.read_size() {
        Err(ParseError::Truncated) if available_length < frame.length => return Ok(None),
        result => result?,
    };
    let count_length = available_length - content.0.len();
    if count > max_count || count_length + count * entry_length != frame.length {
        return Err(WireError::Corrupt(format!(
            "{} message of {} bytes declares {count} entries, expected at most {max_count} of \
             {entry_length} bytes each",
            frame.command.escape_ascii(),
            frame.length
        )));
    }
    reader.read_bytes(count_length)?;
    Ok(Some(count))
}

impl BitcoinCodec {
    fn send_message(&self, message: NetworkMessage, output: &mut Vec<u8>) {
        encode_frame(self.protocol.magic, message, output);
    }

    fn send_headers(&self, headers: &[u8], output: &mut Vec<u8>) {
        let content = [&encode_header_count(headers), headers].concat();
        encode_frame_prefix(self.protocol.magic, "headers", &content, &[], output);
    }

    fn send_version(&self, output: &mut Vec<u8>) {
        let mut services = compute_services(&self.hello.claim);
        if self.protocol.is_sidecar {
            services |= ServiceFlags::NETWORK;
        }
        let peer_nonce = self.peer.filter(|_| self.protocol.is_sidecar).map(|peer| peer.nonce);
        let version = build_version(
            &self.hello,
            services,
            peer_nonce.or(self.protocol.tag),
            self.protocol.offers_native,
        );
        self.send_message(version, output);
    }

    fn accepts_transactions(&self) -> bool {
        self.peer.is_some_and(|peer| peer.accepts_transactions)
    }

    fn get_dialed_full_node(&self) -> Option<PeerVersion> {
        self.peer.filter(|peer| self.hello.is_outbound && !peer.is_chainsync)
    }

    /// Counts the announced blocks above the height in the peer's handshake, if [`DirectFetch`] needs their headers.
    fn count_unfetched_blocks(&self) -> Option<u64> {
        let count = self.last_announcement?.1.saturating_sub(self.get_dialed_full_node()?.height);
        self.direct_fetch.needs_request(count, self.unadvertised_body_count).then_some(count)
    }

    fn assign_request_id(&mut self) -> RequestId {
        self.received_request_count += 1;
        RequestId(self.received_request_count)
    }

    fn build_peer_claim(&self, hash: Option<BlockHash>) -> Claim {
        let (services, height) =
            self.peer.map_or((ServiceFlags::NONE, 0), |peer| (peer.services, peer.height));
        let first_body_height = compute_first_body_height(services, height);
        Claim { height, hash, work: None, first_body_height, last_body_height: None }
    }

    fn decode_frame(&mut self, reader: &mut Reader<'_>, output: &mut Vec<u8>) -> DecodeResult {
        let Ok(frame) = FrameHeader::read(reader) else { return Ok(None) };
        let (magic, length) = (self.protocol.magic, frame.length);
        if frame.magic != magic {
            let reason = format!("message starts with {}, expected {magic}", frame.magic);
            let is_first = self.peer.is_none();
            return Err(if is_first {
                WireError::Incompatible(reason)
            } else {
                WireError::Corrupt(reason)
            });
        }
        let is_control = matches!(
            frame.command,
            b"version"
                | b"verack"
                | b"ping"
                | b"pong"
                | b"getheaders"
                | b"getblocks"
                | b"feefilter"
        );
        let max_length =
            if is_control { MAX_CONTROL_LENGTH - FRAME_HEADER_LENGTH } else { MAX_MESSAGE_LENGTH };
        if length > max_length {
            return Err(WireError::Corrupt(format!(
                "{} message has {length} bytes, expected at most {max_length}",
                frame.command.escape_ascii()
            )));
        }
        match frame.command {
            _ if is_control => match reader.read_bytes(length) {
                Ok(content) if frame.is_checksum_valid(content) => {
                    match self.decode_control(frame.command, Reader(content), output) {
                        Err(WireError::Corrupt(reason)) => Err(WireError::Violation(reason)),
                        result => result.map(Some),
                    }
                }
                Ok(_) => Ok(Some(NOTHING)),
                Err(_) => Ok(None),
            },
            _ if !self.is_ready => Ok(Some(Decoded::Skip { length })),
            b"block" => self.decode_block(&frame, reader),
            b"headers" => self.decode_headers(&frame, reader),
            b"addr" | b"addrv2" if self.address_allowance > 0 && length > 0 => {
                self.addresses = Some(AddressStream::new(frame.command == b"addrv2", length));
                Ok(Some(NOTHING))
            }
            b"inv" => self.start_inventory(InventoryKind::Announcement(None), &frame, reader),
            b"getdata" => self.start_inventory(InventoryKind::GetData, &frame, reader),
            b"notfound" => self.start_inventory(InventoryKind::NotFound, &frame, reader),
            _ => Ok(Some(Decoded::Skip { length })),
        }
    }

    fn decode_control(
        &mut self,
        command: &[u8],
        mut content: Reader<'_>,
        output: &mut Vec<u8>,
    ) -> Result<Decoded, WireError> {
        match (command, self.peer, self.is_ready) {
            (b"version", None, _) => {
                let peer = PeerVersion::read(&mut content).map_err(|error| {
                    WireError::Incompatible(format!("version message: {error}"))
                })?;
                if peer.version < MIN_PEER_VERSION {
                    return Err(WireError::Incompatible(format!(
                        "protocol version is {}, expected at least {MIN_PEER_VERSION}",
                        peer.version
                    )));
                }
                self.peer = Some(peer);
                if !self.hello.is_outbound {
                    self.send_version(output);
                }
                if self.switches_to_native() {
                    return Ok(Decoded::Ready { nonce: peer.nonce, claim: Claim::default() });
                }
                if self.hello.is_outbound && peer.version >= PROTOCOL_VERSION as i32 {
                    self.send_message(NetworkMessage::SendAddrV2, output);
                }
                self.send_message(NetworkMessage::Verack, output);
            }
            (b"verack", Some(peer), false) => {
                self.is_ready = true;
                return Ok(Decoded::Ready {
                    nonce: peer.nonce,
                    claim: self.build_peer_claim(None),
                });
            }
            (b"ping", _, true) => {
                let nonce = u64::from_le_bytes(content.read_array()?);
                self.send_message(NetworkMessage::Pong(nonce), output);
            }
            (b"pong", _, true) => {
                if let (Some(window), Ok(nonce)) = (&mut self.send_window, content.read_array()) {
                    window.handle_pong(u64::from_le_bytes(nonce));
                }
                if let Some(count) = self.count_unfetched_blocks() {
                    let (id, max_count) = (self.assign_request_id(), MAX_HEADER_COUNT);
                    let locator = self.direct_fetch.start_request(id, count);
                    let request = Message::GetHeaders { id, locator, stop: None, max_count };
                    return Ok(Decoded::Message(request));
                }
            }
            (b"feefilter", Some(PeerVersion { accepts_transactions: true, .. }), true) => {
                let min_fee_rate = i64::from_le_bytes(content.read_array()?).max(0) as u64;
                let hop_count = (min_fee_rate < CLOSED_FEE_RATE).then_some(0);
                let route = TransactionMessage::Route { hop_count, min_fee_rate };
                return Ok(Decoded::Message(Message::Transaction(route)));
            }
            (b"getheaders", _, true) => {
                let (locator, stop) = read_get_headers(&mut content)?;
                let (id, max_count) = (self.assign_request_id(), MAX_HEADER_COUNT);
                return Ok(Decoded::Message(Message::GetHeaders { id, locator, stop, max_count }));
            }
            (b"getblocks", _, true) => {
                let (locator, stop) = read_get_headers(&mut content)?;
                let (id, genesis_hash) = (self.assign_request_id(), self.protocol.genesis_hash);
                let request = self.block_lists.convert_request(id, locator, stop, genesis_hash);
                return Ok(Decoded::Message(request));
            }
            _ => {}
        }
        Ok(NOTHING)
    }

    fn decode_block(&mut self, frame: &FrameHeader<'_>, reader: &Reader<'_>) -> DecodeResult {
        let FrameHeader { length, checksum: expected, .. } = *frame;
        let compute = |block: &[u8]| compute_checksum(&[block]);
        self.payload_checksum = Some(PayloadChecksum { expected, compute });
        if length < HEADER_LENGTH {
            return Err(WireError::Corrupt(format!(
                "block message has {length} bytes, expected at least {HEADER_LENGTH}"
            )));
        }
        Ok(reader.0.get(..HEADER_LENGTH).map(|header| {
            let hash = BlockHash(hash_parts(&[header]));
            let id = self.sent_blocks.remove_newest(hash);
            Decoded::Payload { id, kind: PayloadKind::Bodies, length }
        }))
    }

    fn decode_headers(&mut self, frame: &FrameHeader<'_>, reader: &mut Reader<'_>) -> DecodeResult {
        let max_count = MAX_HEADER_COUNT as usize;
        let Some(count) = read_entry_count(frame, reader, HEADER_STRIDE, max_count)? else {
            return Ok(None);
        };
        let length = count * HEADER_STRIDE;
        let is_short = count <= MAX_ANNOUNCED_HEADERS;
        let Some(headers) = reader.0.get(..if is_short { length } else { HEADER_STRIDE }) else {
            return Ok(None);
        };
        // A reply is empty, follows an entry of its locator, or follows genesis.
        let parent = (count > 0).then(|| BlockHash(read_field(headers, PARENT_OFFSET)));
        let parent = parent.filter(|parent| *parent != self.protocol.genesis_hash);
        let is_match = |locator: &Vec<_>| parent.is_none_or(|parent| locator.contains(&parent));
        let id = self.sent_locators.remove_newest(is_match);
        if id.is_none()
            && is_short
            && let Some(last) = headers.last_chunk::<HEADER_STRIDE>()
        {
            reader.read_bytes(length)?;
            let hash = BlockHash(hash_parts(&[&last[..HEADER_LENGTH]]));
            return Ok(Some(Decoded::Message(Message::Claim(self.build_peer_claim(Some(hash))))));
        }
        let compute = |headers: &[u8]| compute_checksum(&[&encode_header_count(headers), headers]);
        self.payload_checksum = Some(PayloadChecksum { expected: frame.checksum, compute });
        Ok(Some(Decoded::Payload { id, kind: PayloadKind::Headers, length }))
    }

    fn decode_addresses(&mut self, reader: &mut Reader<'_>) -> DecodeResult {
        let Some(stream) = &mut self.addresses else { return Ok(None) };
        let Some(mut addresses) = stream.decode(reader)? else { return Ok(None) };
        self.addresses.take_if(|stream| stream.is_complete());
        addresses.truncate(self.address_allowance);
        self.address_allowance -= addresses.len();
        Ok(Some(if addresses.is_empty() {
            NOTHING
        } else {
            Decoded::Message(Message::Addresses(addresses))
        }))
    }

    fn start_inventory(
        &mut self,
        kind: InventoryKind,
        frame: &FrameHeader<'_>,
        reader: &mut Reader<'_>,
    ) -> DecodeResult {
        let count = read_entry_count(frame, reader, INVENTORY_ENTRY_LENGTH, MAX_INVENTORY_COUNT)?;
        Ok(count.map(|remaining_count| {
            self.inventory =
                (remaining_count > 0).then_some(InventoryStream { kind, remaining_count });
            NOTHING
        }))
    }

    fn decode_inventory_entry(
        &mut self,
        mut stream: InventoryStream,
        reader: &mut Reader<'_>,
        output: &mut Vec<u8>,
    ) -> Option<Decoded> {
        let entry_type = u32::from_le_bytes(reader.read_array().ok()?);
        let hash = BlockHash(reader.read_array().ok()?);
        let is_block = matches!(entry_type, INVENTORY_BLOCK | INVENTORY_WITNESS_BLOCK);
        stream.remaining_count -= 1;
        let message = match &mut stream.kind {
            InventoryKind::Announcement(tip) => {
                if is_block {
                    *tip = Some(hash);
                }
                // One message yields one claim, however many blocks it lists.
                let tip = tip.filter(|_| stream.remaining_count == 0);
                tip.map(|tip| Message::Claim(self.build_peer_claim(Some(tip))))
            }
            InventoryKind::GetData if entry_type == INVENTORY_WITNESS_TRANSACTION => {
                let request = Message::Transaction(TransactionMessage::Request(hash.0));
                self.accepts_transactions().then_some(request)
            }
            _ if !is_block => None,
            InventoryKind::GetData if entry_type == INVENTORY_BLOCK => {
                // The reply would be a block without its witnesses, which the store does not hold.
                let entry = Inventory::Block(convert_hash(hash));
                self.send_message(NetworkMessage::NotFound(vec![entry]), output);
                None
            }
            InventoryKind::GetData => {
                let id = self.assign_request_id();
                self.received_blocks.insert(id, hash);
                Some(Message::GetBodies {
                    id,
                    last: BlockReference { hash, height: None },
                    count: 1,
                })
            }
            InventoryKind::NotFound => self.sent_blocks.remove_newest(hash).map(Message::NotFound),
        };
        self.inventory = (stream.remaining_count > 0).then_some(stream);
        Some(message.map_or(NOTHING, Decoded::Message))
    }

    /// Returns the `inv` for a local claim. A hash is announced again when more of its chain is
    /// served, because a full node answers each `inv` of an unknown block with `getheaders`.
    fn build_announcement(&mut self, claim: &Claim) -> Option<NetworkMessage> {
        self.has_new_services = has_new_services(&self.hello.claim, claim);
        self.unadvertised_body_count = count_unadvertised_bodies(&self.hello.claim, claim);
        let announcement = (claim.hash?, get_served_height(claim));
        let is_new = self.last_announcement.replace(announcement) != Some(announcement);
        is_new.then(|| build_block_inventory(&[announcement.0]))
    }
}

impl Codec for BitcoinCodec {
    fn decode(
        &mut self,
        input: &[u8],
        output: &mut Vec<u8>,
    ) -> Result<Option<(usize, Decoded)>, WireError> {
        let mut reader = Reader(input);
        let decoded = match self.inventory {
            Some(stream) => self.decode_inventory_entry(stream, &mut reader, output),
            None if self.addresses.is_some() => self.decode_addresses(&mut reader)?,
            None => self.decode_frame(&mut reader, output)?,
        };
        Ok(decoded.map(|decoded| (input.len() - reader.0.len(), decoded)))
    }

    fn get_payload_checksum(&self) -> Option<PayloadChecksum> {
        self.payload_checksum
    }

    fn encode(&mut self, message: &Message, output: &mut Vec<u8>) {
        let build_inventory = |hash| vec![Inventory::WitnessBlock(convert_hash(hash))];
        let may_start_fetch = matches!(message, Message::Claim(_) | Message::GetHeaders { .. });
        let message = match message {
            Message::Claim(claim) => self.build_announcement(claim),
            Message::GetHeaders { id, locator, stop, .. } => {
                if let Some(peer) = self.get_dialed_full_node() {
                    self.direct_fetch.record_locator(locator, peer.height);
                }
                let hashes = locator.iter().map(|reference| reference.hash);
                self.sent_locators.insert(*id, hashes.clone().collect());
                Some(NetworkMessage::GetHeaders(GetHeadersMessage {
                    version: PROTOCOL_VERSION,
                    locator_hashes: hashes.map(convert_hash).collect(),
                    stop_hash: convert_hash(stop.unwrap_or_default()),
                }))
            }
            Message::GetBodies { id, last, count: 1 } => {
                return self.encode_block_requests(&[(*id, last.hash)], output);
            }
            Message::NotFound(id) | Message::Busy(id) => {
                let hash = self.received_blocks.remove_by_id(*id);
                hash.map(build_inventory).map(NetworkMessage::NotFound)
            }
            Message::Skeleton { id, hashes, .. } => {
                let hashes = self.block_lists.select_hashes(*id, hashes);
                (!hashes.is_empty()).then(|| build_block_inventory(hashes))
            }
            Message::GetAddresses => {
                self.address_allowance = MAX_ENTRIES_PER_CONNECTION;
                Some(NetworkMessage::GetAddr)
            }
            Message::Transaction(TransactionMessage::Announce(ids)) => {
                let convert = |id: &_| Inventory::Transaction(bitcoin::Txid::from_byte_array(*id));
                Some(NetworkMessage::Inv(ids.iter().map(convert).collect()))
            }
            Message::Transaction(TransactionMessage::Part { bytes, .. }) => {
                encode_frame_prefix(self.protocol.magic, "tx", bytes, &[], output);
                None
            }
            Message::Addresses(_)
            | Message::Members(_)
            | Message::Transaction(_)
            | Message::Have(_)
            | Message::Importers(_)
            | Message::HeaderSegments(_)
            | Message::Signatures(_)
            | Message::Heartbeats(_)
            | Message::SnapshotSignatures(_)
            | Message::LeaseRequest { .. }
            | Message::LeaseAnswer(_)
            | Message::PauseStatements { .. }
            | Message::CommitLimit(_)
            | Message::InvalidBlocks(_)
            | Message::HavePieces(_)
            | Message::GetPieces { .. }
            | Message::GetSkeleton { .. }
            | Message::GetBodies { .. }
            | Message::BodyLengths { .. }
            | Message::AcceptCompression(_)
            | Message::Subflow(_)
            | Message::Compressed { .. }
            | Message::Cancel(_) => None,
        };
        if let Some(message) = message {
            self.send_message(message, output);
        }
        // Only input can yield a request, so the pong does.
        if may_start_fetch && self.count_unfetched_blocks().is_some() {
            self.encode_ping(output);
        }
    }

    fn encode_block_requests(&mut self, blocks: &[(RequestId, BlockHash)], output: &mut Vec<u8>) {
        blocks.iter().for_each(|(id, hash)| self.sent_blocks.insert(*id, *hash));
        let entries = blocks.iter().map(|(_, hash)| Inventory::WitnessBlock(convert_hash(*hash)));
        self.send_message(NetworkMessage::GetData(entries.collect()), output);
    }

    fn admit_bodies(&mut self, length: usize, output: &mut Vec<u8>) -> bool {
        let Some(window) = &mut self.send_window else { return true };
        let is_open = window.is_open(length, self.received_blocks.len());
        if let Some(nonce) = window.take_ping(is_open) {
            encode_frame(self.protocol.magic, NetworkMessage::Ping(nonce), output);
        }
        if is_open {
            window.record_block(length);
        }
        is_open
    }

    fn encode_payload_prefix(
        &mut self,
        id: RequestId,
        kind: PayloadKind,
        payload: &[u8],
        output: &mut Vec<u8>,
    ) {
        let magic = self.protocol.magic;
        match kind {
            PayloadKind::Headers => {
                // A chainsync peer would take the first batch for the reply.
                if self.get_dialed_full_node().is_some()
                    && let Some(batch) =
                        self.direct_fetch.start_batches(id, payload, self.unadvertised_body_count)
                {
                    self.send_headers(batch, output);
                }
                let count = encode_header_count(payload);
                encode_frame_prefix(magic, "headers", &count, payload, output);
            }
            PayloadKind::Bodies => {
                let hash = self.received_blocks.remove_by_id(id);
                if hash.is_some_and(|hash| self.block_lists.take_continuation(hash))
                    && let Some((tip, _)) = self.last_announcement
                {
                    self.send_message(build_block_inventory(&[tip]), output);
                }
                if let Some(header) = hash.and_then(|hash| self.direct_fetch.advance_batch(hash)) {
                    self.send_headers(&header, output);
                }
                encode_frame_prefix(magic, "block", &[], payload, output);
            }
        }
    }

    fn encode_ping(&mut self, output: &mut Vec<u8>) {
        self.ping_count += 1;
        self.send_message(NetworkMessage::Ping(self.ping_count), output);
    }

    fn switches_to_native(&self) -> bool {
        self.protocol.offers_native && self.peer.is_some_and(|peer| peer.offers_native)
    }

    fn has_new_services(&self) -> bool {
        self.has_new_services && !self.hello.is_outbound && !self.protocol.is_sidecar
    }

    fn restrict_capabilities(&self, mut capabilities: Capabilities) -> Capabilities {
        capabilities.features.set(Features::TRANSACTIONS, self.accepts_transactions());
        capabilities.retained_body_count =
            self.peer.and_then(|peer| get_retained_body_count(peer.services));
        capabilities
    }
}
