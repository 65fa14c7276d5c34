//! What hosts send to each other. Bodies travel as descriptors, everything else as real bytes.

use std::sync::Arc;

use chainsync_core::BlockHash;
use chainsync_core::pieces::PieceRange;
use chainsync_core::wire::ProtocolKind;

use super::HostId;

/// Approximate length of the encoding that precedes a payload.
const PREFIX_LENGTH: usize = 24;

/// One unit of an ordered connection.
#[derive(Clone, Debug)]
pub(crate) enum Frame {
    /// The start of the stream, at the listener.
    Open { source: HostId, protocol: ProtocolKind },
    /// Whole encoded messages.
    Bytes(Vec<u8>),
    /// The encoded prefix of the payload that follows, and as much of it as a codec looks at.
    Prefix(Vec<u8>),
    /// A bulk reply of `length` bytes.
    Payload { length: usize, content: Content },
    /// Bytes that the receiver's codec would skip, such as pings.
    Padding { length: usize },
    /// The end of the stream.
    Close,
}

/// What a payload's bytes are.
#[derive(Clone, Debug)]
pub(crate) enum Content {
    /// Headers, `header_stride` bytes apart.
    Headers(Arc<[u8]>),
    /// The bodies of the `count` blocks that end with `last`.
    Bodies { last: BlockHash, count: usize },
    /// Pieces of the body of the block `hash`. Forged ones come with an outline that matches them.
    Pieces { hash: BlockHash, pieces: PieceRange, is_forged: bool },
    /// Bytes that are no block's body.
    Corrupt,
    /// The same, and they do not match the checksum in their prefix.
    WrongChecksum,
    /// The sender stops after `sent_length` bytes.
    Truncated { sent_length: usize },
}

impl Frame {
    /// Bytes that the frame occupies on a link.
    pub(crate) fn compute_wire_length(&self) -> usize {
        match self {
            Self::Payload { content: Content::Truncated { sent_length }, .. } => *sent_length,
            Self::Payload { length, .. } | Self::Padding { length } => *length,
            Self::Bytes(bytes) => bytes.len(),
            Self::Open { .. } | Self::Prefix(_) | Self::Close => PREFIX_LENGTH,
        }
    }
}
