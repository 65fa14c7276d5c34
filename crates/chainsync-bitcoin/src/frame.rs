//! Version 1 framing, and the layout of the messages that the codec parses in place.

use std::net::{Ipv4Addr, SocketAddr};

use bitcoin::consensus::Encodable;
use bitcoin::p2p::message::{NetworkMessage, RawNetworkMessage};
use bitcoin::p2p::message_network::VersionMessage;
use bitcoin::p2p::{Address, Magic, ServiceFlags};
use chainsync_core::BlockHash;
use chainsync_core::wire::{BlockReference, Hello, MAX_LOCATOR_LENGTH, WireError};

use crate::hash::hash_parts;
use crate::reader::{ParseError, Reader};
use crate::services::get_served_height;

/// The protocol version that the local side sends.
pub(crate) const PROTOCOL_VERSION: u32 = 70016;
/// Length of the magic, the command, the content length and the checksum.
pub(crate) const FRAME_HEADER_LENGTH: usize = 24;
const COMMAND_LENGTH: usize = 12;
/// The last part of the user agent of a chainsync node that offers the native protocol.
const NATIVE_OFFER: &str = "/native:1/";

impl From<ParseError> for WireError {
    fn from(error: ParseError) -> Self {
        Self::Corrupt(format!("malformed message: {error}"))
    }
}

/// The start of a message.
pub(crate) struct FrameHeader<'a> {
    pub(crate) magic: Magic,
    /// Without its padding.
    pub(crate) command: &'a [u8],
    pub(crate) length: usize,
    pub(crate) checksum: [u8; 4],
}

impl<'a> FrameHeader<'a> {
    pub(crate) fn read(reader: &mut Reader<'a>) -> Result<Self, ParseError> {
        let magic = Magic::from_bytes(reader.read_array()?);
        let mut command = reader.read_bytes(COMMAND_LENGTH)?;
        while let [rest @ .., 0] = command {
            command = rest;
        }
        let length = u32::from_le_bytes(reader.read_array()?) as usize;
        Ok(Self { magic, command, length, checksum: reader.read_array()? })
    }

    pub(crate) fn is_checksum_valid(&self, content: &[u8]) -> bool {
        compute_checksum(&[content]) == self.checksum
    }
}

pub(crate) fn compute_checksum(parts: &[&[u8]]) -> [u8; 4] {
    let hash = hash_parts(parts);
    std::array::from_fn(|index| hash[index])
}

/// Encodes a message up to the end of `prefix`; the caller sends `payload` next.
pub(crate) fn encode_frame_prefix(
    magic: Magic,
    command: &str,
    prefix: &[u8],
    payload: &[u8],
    output: &mut Vec<u8>,
) {
    output.extend_from_slice(&magic.to_bytes());
    output.extend(command.bytes().chain(std::iter::repeat(0)).take(COMMAND_LENGTH));
    output.extend_from_slice(&((prefix.len() + payload.len()) as u32).to_le_bytes());
    output.extend_from_slice(&compute_checksum(&[prefix, payload]));
    output.extend_from_slice(prefix);
}

pub(crate) fn encode_frame(magic: Magic, message: NetworkMessage, output: &mut Vec<u8>) {
    let message = RawNetworkMessage::new(magic, message);
    message.consensus_encode(output).expect("writing to a vector cannot fail");
}

/// `tag` becomes a comment in the user agent (BIP14).
pub(crate) fn build_version(
    hello: &Hello,
    services: ServiceFlags,
    tag: Option<u64>,
    offers_native: bool,
) -> NetworkMessage {
    let suffix = if offers_native { NATIVE_OFFER } else { "/" };
    let comment = tag.map(|nonce| format!("({nonce:016x})")).unwrap_or_default();
    let unspecified = SocketAddr::from((Ipv4Addr::UNSPECIFIED, 0));
    NetworkMessage::Version(VersionMessage {
        version: PROTOCOL_VERSION,
        services,
        timestamp: hello.unix_seconds as i64,
        receiver: Address::new(&unspecified, ServiceFlags::NONE),
        sender: Address::new(&unspecified, services),
        nonce: hello.nonce,
        user_agent: format!("/chainsync:{}{comment}{suffix}", env!("CARGO_PKG_VERSION")),
        start_height: get_served_height(&hello.claim).try_into().unwrap_or(i32::MAX),
        relay: false,
    })
}

/// The fields of a `version` message that the codec uses.
#[derive(Clone, Copy, Debug)]
pub(crate) struct PeerVersion {
    pub(crate) version: i32,
    pub(crate) services: ServiceFlags,
    pub(crate) nonce: u64,
    pub(crate) height: u64,
    /// A full node that does not, as with `-blocksonly`, disconnects a peer that announces one.
    pub(crate) accepts_transactions: bool,
    pub(crate) is_chainsync: bool,
    pub(crate) offers_native: bool,
}

impl PeerVersion {
    /// Unlike the `bitcoin` crate, accepts a user agent that is not UTF-8 and a missing relay
    /// flag, as Bitcoin Core does.
    pub(crate) fn read(reader: &mut Reader<'_>) -> Result<Self, ParseError> {
        let version = i32::from_le_bytes(reader.read_array()?);
        let services = ServiceFlags::from(u64::from_le_bytes(reader.read_array()?));
        let _time_and_addresses = reader.read_bytes(8 + 2 * 26)?;
        let nonce = u64::from_le_bytes(reader.read_array()?);
        let user_agent = reader.read_sized_bytes()?;
        let is_chainsync = user_agent.starts_with(b"/chainsync:");
        let offers_native = is_chainsync && user_agent.ends_with(NATIVE_OFFER.as_bytes());
        let height = i32::from_le_bytes(reader.read_array()?).max(0) as u64;
        let accepts_transactions =
            reader.0.first() != Some(&0) && services.has(ServiceFlags::WITNESS);
        Ok(Self {
            version,
            services,
            nonce,
            height,
            accepts_transactions,
            is_chainsync,
            offers_native,
        })
    }
}

/// Reads the locator and the stop hash of a `getheaders` or `getblocks` message.
pub(crate) fn read_get_headers(
    reader: &mut Reader<'_>,
) -> Result<(Vec<BlockReference>, Option<BlockHash>), WireError> {
    let _version = reader.read_bytes(4)?;
    let count = reader.read_size()?;
    if count > MAX_LOCATOR_LENGTH {
        return Err(WireError::Violation(format!(
            "locator has {count} entries, expected at most {MAX_LOCATOR_LENGTH}"
        )));
    }
    let hashes = reader.read_bytes(count * size_of::<BlockHash>())?.as_chunks().0.iter();
    let locator = hashes.map(|hash| BlockReference { hash: BlockHash(*hash), height: None });
    let stop = BlockHash(reader.read_array()?);
    Ok((locator.collect(), (stop != BlockHash::default()).then_some(stop)))
}
