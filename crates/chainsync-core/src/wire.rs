//! Protocol-neutral messages, and the seam that each wire protocol implements.
//!
//! A connection is symmetric: either side may request and serve. A server answers the requests of
//! one connection in order. Header and body replies are *payloads*: the codec decodes only their
//! prefix, so that the driver reads the rest straight into reserved memory.

pub mod members;

use std::fmt::Debug;
use std::net::SocketAddr;
use std::ops::RangeInclusive;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::pieces::PieceRange;
pub use crate::signatures::{
    Heartbeat, HeartbeatTime, LeaseAnswer, Nonce, SignerState, SnapshotSignature,
};
use crate::{BlockHash, BlockId, BlockSignature, FleetKeys, RequestId, Work};

/// A codec never needs more contiguous input than this. It streams or skips longer messages.
pub const MAX_CONTROL_LENGTH: usize = 20_489;
/// Most entries in a locator.
pub const MAX_LOCATOR_LENGTH: usize = 101;
/// Most headers in one reply.
pub const MAX_HEADER_COUNT: u32 = 2000;
/// Most hashes in one skeleton.
pub const MAX_SKELETON_LENGTH: u32 = 512;
/// Most ranges in one [`Message::Have`].
pub const MAX_HAVE_RANGES: usize = 1024;
/// Most bodies in one [`Message::HavePieces`], which keeps it within 1 KiB.
pub const MAX_PARTIAL_BODY_COUNT: usize = 32;
/// Most signatures in one [`Message::Signatures`], which keeps it within 1 KiB.
pub const MAX_SIGNATURE_COUNT: usize = 7;
/// The same for [`Message::Heartbeats`].
pub const MAX_HEARTBEAT_COUNT: usize = 5;
/// The same for [`Message::SnapshotSignatures`].
pub const MAX_SNAPSHOT_SIGNATURE_COUNT: usize = 6;
/// Most blocks in one [`Message::InvalidBlocks`].
pub const MAX_INVALID_BLOCK_COUNT: usize = 8;
/// Most entries in one [`Message::Importers`].
pub const MAX_IMPORTER_COUNT: usize = 96;
/// Most segments in one [`Message::HeaderSegments`].
pub const MAX_HEADER_SEGMENT_COUNT: usize = 256;
/// Most ids in one [`TransactionMessage::Announce`], which keeps it within 1 KiB.
pub const MAX_ANNOUNCED_TRANSACTION_COUNT: usize = 32;
/// Most bytes in one [`TransactionMessage::Part`] between members.
pub const MAX_TRANSACTION_PART_LENGTH: usize = 1024;
/// Most subflows of one connection.
pub const MAX_SUBFLOW_COUNT: usize = 32;
/// Most blocks in one body request.
pub const MAX_RUN_COUNT: u32 = 1024;
/// Most body bytes in a request for more than one block.
pub const MAX_RUN_BYTES: usize = 256 * 1024;
/// Most unanswered requests that a client has on one connection.
pub const MAX_PIPELINED_REQUESTS: usize = 256;
/// The same without runs or with subflows; below the 1,000 requests that a server queues.
const MAX_DEEP_PIPELINE_REQUESTS: usize = 960;

/// Which of a node's protocols a connection speaks. On the native chain they are the same.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
#[serde(rename_all = "snake_case")]
pub enum ProtocolKind {
    /// The chain's own protocol.
    #[default]
    Chain,
    /// The protocol between chainsync nodes.
    Native,
}

bitflags::bitflags! {
    /// Optional parts of the native protocol. Each side lists its own in the handshake, and a
    /// connection has those that both list. The values are the bits on the wire.
    #[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
    pub struct Features: u64 {
        /// [`Message::BodyLengths`], and so runs on a chain whose headers have no body length.
        const BODY_LENGTHS = 1;
        /// [`Message::GetPieces`] and [`Message::HavePieces`].
        const PIECES = 1 << 1;
        /// [`Message::Heartbeats`], and header requests for the blocks that signers name.
        const HEARTBEATS = 1 << 2;
        /// [`Message::Transaction`]. A Bitcoin connection has it if the peer accepts transactions.
        const TRANSACTIONS = 1 << 3;
        /// [`Message::Importers`].
        const IMPORTERS = 1 << 4;
        /// Listed by a node that has a fleet key. A connection has it once both ends have proved
        /// the same key.
        const MEMBERSHIP = 1 << 6;
        /// [`Message::Subflow`].
        const SUBFLOWS = 1 << 7;
        /// [`Message::CommitLimit`]. Such a peer confirms no block in any other way.
        const COMMIT_LIMIT = 1 << 8;
        /// [`Message::LeaseRequest`] and [`Message::LeaseAnswer`].
        const LEASES = 1 << 9;
        /// A checksum covers each frame; see [`Capabilities::has_checksums`].
        const CHECKSUMS = 1 << 10;
        /// [`Message::SnapshotSignatures`].
        const SNAPSHOT_SIGNATURES = 1 << 12;
        /// [`Message::HeaderSegments`].
        const HEADER_SEGMENTS = 1 << 13;
    }
}

impl Features {
    /// Whether these are the features of a chainsync node up to release 0.4.0. It commits each body that
    /// has its depth in headers, so it gets none above the commit limit.
    pub fn ignores_commit_limit(self) -> bool {
        self & (Self::HEARTBEATS | Self::COMMIT_LIMIT | Self::LEASES) == Self::HEARTBEATS
    }
}

/// A random value that lets one TCP connection join as a subflow.
pub type SubflowToken = [u8; 16];

/// A step in opening or closing subflows. They carry payloads from the listener to the dialer.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum SubflowMessage {
    /// The dialer asks for this many subflows in all.
    Request(u8),
    /// The listener allows one more subflow.
    Offer {
        /// Names the subflow in mappings.
        id: u32,
        /// What the dialer sends on the new TCP connection.
        token: SubflowToken,
    },
    /// The dialer has joined the subflow with this id, so the listener may send on it.
    Confirm(u32),
    /// Whether the bytes of the listener's later payloads are on subflows.
    MapPayloads(bool),
}

/// What a protocol can express.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Capabilities {
    /// Distance between headers in a header payload; at least the header length.
    pub header_stride: usize,
    /// Whether [`Message::GetSkeleton`] exists, header requests may be pipelined, and servers
    /// honor `max_count`. Otherwise a reply has up to [`MAX_HEADER_COUNT`] headers.
    pub skeletons: bool,
    /// Whether one message may request several bodies, and one reply have them.
    pub body_runs: bool,
    /// Whether a server answers every request exactly once, even a cancelled or unknown one.
    pub answers_every_request: bool,
    /// Whether a checksum covers the content of each message, which rules out corruption in transit.
    /// Without one, invalid input bans nobody.
    pub has_checksums: bool,
    /// How many bodies up to its tip a pruned peer serves, if its claims do not follow its pruning.
    pub retained_body_count: Option<u64>,
    /// The optional parts that are in use.
    pub features: Features,
}

impl Capabilities {
    /// Whether the peer has proved a fleet key of this node on this connection.
    pub fn is_member(&self) -> bool {
        self.features.contains(Features::MEMBERSHIP)
    }

    /// Most unanswered requests. Small blocks without runs need more of them, and so do subflows.
    pub fn get_max_request_count(&self) -> usize {
        let is_deep = !self.body_runs || self.features.contains(Features::SUBFLOWS);
        if is_deep { MAX_DEEP_PIPELINE_REQUESTS } else { MAX_PIPELINED_REQUESTS }
    }
}

/// A peer's unproven statement about its chain.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Claim {
    /// Height of its best header, or its last known height if the protocol does not repeat it.
    pub height: u64,
    /// Hash of its best header, if the protocol tells.
    pub hash: Option<BlockHash>,
    /// Total work of its best header, if the protocol tells.
    pub work: Option<Work>,
    /// Lowest height whose body it holds; `u64::MAX` if it serves no bodies.
    pub first_body_height: u64,
    /// It holds every body from `first_body_height` to this height. `None`: up to its tip.
    pub last_body_height: Option<u64>,
}

/// The blocks that the sender confirms.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct AnnouncedLimit {
    /// The highest block that it may commit. A late challenger can lower it.
    pub block: BlockId,
    /// No challenger lowers `block` below this height.
    pub irreversible_height: u64,
    /// Its headers above this height wait for a challenger, of itself or of its sources. Those
    /// between `block` and this height lack only depth, signatures or validation.
    pub unchallenged_height: u64,
    /// Changes with each of its reorgs, after which its earlier headers may not lead to `block`.
    pub reorg_count: u32,
    /// The blocks up to this height rest on no early release: they are checkpointed or signed, or have
    /// been on its best chain for a full hold. Only those count toward a majority of the receiver.
    pub vote_height: u64,
    /// The connections between it and the nearest source of new blocks that is no chainsync node. It is
    /// 0 for such a source, and [`AnnouncedLimit::NO_ROUTE`] or more if it reaches none.
    pub hop_count: u8,
}

impl AnnouncedLimit {
    /// Nodes that have lost their last source raise each other's `hop_count` up to this.
    pub const NO_ROUTE: u8 = 32;

    /// Returns the limit of a peer whose chain is irreversible up to `block`, and ends there.
    pub fn new(block: BlockId) -> Self {
        let height = block.height;
        Self {
            block,
            irreversible_height: height,
            unchallenged_height: height,
            reorg_count: 0,
            vote_height: height,
            hop_count: 0,
        }
    }
}

/// What a node claims, for each kind of peer.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct LocalClaims {
    /// Ends at the best header.
    pub header_tip: Claim,
    /// Ends at the last contiguous body, for a peer that takes a header as an offer of its body.
    pub body_tip: Claim,
    /// The signers have not chosen higher headers; see [`LocalClaims::get_max_header_height`].
    pub max_header_height: u64,
    /// Higher bodies wait for a challenger; see [`LocalClaims::get_max_body_height`].
    pub max_body_height: u64,
    /// The height of [`AnnouncedLimit::block`].
    pub limit_height: u64,
}

/// Whether a [`Message::GetHeaders`] asks for the headers that end with one block.
pub fn is_named_request(locator: &[BlockReference], stop: Option<BlockHash>) -> bool {
    matches!(locator, [last] if stop == Some(last.hash) && last.height.is_some())
}

impl LocalClaims {
    /// Returns the claim for a connection with `capabilities`.
    pub fn select_claim(&self, capabilities: Capabilities) -> Claim {
        let mut claim =
            if capabilities.answers_every_request { self.header_tip } else { self.body_tip };
        if capabilities.features.ignores_commit_limit() {
            claim.last_body_height = claim.last_body_height.min(Some(self.limit_height));
        }
        claim
    }

    /// Returns the highest block that the reply to `request` may have. A peer that names the last
    /// block learns of no other chain by it.
    pub fn get_max_header_height(&self, request: &Message) -> u64 {
        match request {
            Message::GetHeaders { locator, stop, .. } if is_named_request(locator, *stop) => {
                u64::MAX
            }
            Message::GetHeaders { .. } | Message::GetSkeleton { .. } => self.max_header_height,
            _ => u64::MAX,
        }
    }

    /// Returns the highest body that a connection with `capabilities` may get. Any other peer gets no
    /// body above `body_tip`.
    pub fn get_max_body_height(&self, capabilities: Capabilities) -> u64 {
        if capabilities.features.ignores_commit_limit() {
            return self.max_body_height.min(self.limit_height);
        }
        if capabilities.answers_every_request { self.max_body_height } else { u64::MAX }
    }
}

/// How a node reaches bodies that no downloading member holds, from best to worst.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum SourceAccess {
    /// A source in its own site has delivered to it.
    InOwnSite = 0,
    /// A source elsewhere has delivered to it, and it knows of no site with its own.
    Remote = 1,
    /// It is connected to members of other sites.
    ThroughOtherSites = 2,
}

/// An unproven statement that some node volunteers to import bodies into the sender's site.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Importer {
    /// Random for each process.
    pub id: u64,
    /// Where it gets the bodies.
    pub access: SourceAccess,
    /// Whether it counts itself among the importers. If not, it is a spare.
    pub is_elected: bool,
    /// Where headers have no body length, it proposes stripes of two to this power of blocks.
    pub stripe_exponent: u8,
    /// Time since the node itself made the statement; 0 only if that node is the sender.
    pub age_milliseconds: u16,
}

/// The candidates of one election.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ImporterList {
    /// At most [`MAX_IMPORTER_COUNT`].
    pub entries: Vec<Importer>,
    /// Present in the election for new blocks, which is among the members that follow the tip. It is
    /// the sender's own [`Importer::id`], whether it volunteers or not.
    pub follower_id: Option<u64>,
    /// How many of the sender's members may ask it for a new block before the receiver. It is sent
    /// only with `follower_id`, and not by release 0.5.0.
    pub turn: Option<u8>,
}

/// What a member that is downloading headers tells the others.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct HeaderSegments {
    /// The height up to which it has linked headers.
    pub linked_height: u64,
    /// The last block of each further segment that it serves to a named request. At most
    /// [`MAX_HEADER_SEGMENT_COUNT`].
    pub ends: Vec<BlockId>,
    /// The candidates for importing headers into its site, or none. At most [`MAX_IMPORTER_COUNT`].
    pub importers: Vec<Importer>,
}

/// A block that a request names. A decoded request has no height if the protocol sends none.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct BlockReference {
    /// Hash of the header.
    pub hash: BlockHash,
    /// Its height. Always present in requests that the coordinator creates.
    pub height: Option<u64>,
}

impl From<BlockId> for BlockReference {
    fn from(id: BlockId) -> Self {
        Self { hash: id.hash, height: Some(id.height) }
    }
}

/// The hash by which the chain's own protocol names a transaction, in wire order.
pub type TransactionId = [u8; 32];

/// Passes unconfirmed transactions toward the chain's network. The coordinator takes no part.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum TransactionMessage {
    /// How the sender reaches a node that accepts transactions.
    Route {
        /// Connections to that node: 0 if the sender is one itself, and `None` if it has no route.
        hop_count: Option<u8>,
        /// The lowest fee filter of the nearest such nodes, in base units per 1,000 virtual bytes.
        min_fee_rate: u64,
    },
    /// The sender holds these transactions. A member may name each by any value that it accepts in
    /// a request.
    Announce(Vec<TransactionId>),
    /// Asks for an announced transaction. One that is no longer held gets no reply.
    Request(TransactionId),
    /// The next bytes of a requested transaction. The Bitcoin protocol needs all of it in one part.
    Part {
        /// Not empty.
        bytes: Vec<u8>,
        /// Whether the transaction ends here.
        is_last: bool,
    },
}

impl TransactionMessage {
    /// Returns the length of the ids or the part that it carries, where that length varies.
    pub fn count_content_bytes(&self) -> usize {
        match self {
            Self::Route { .. } | Self::Request(_) => 0,
            Self::Announce(ids) => size_of_val(&ids[..]),
            Self::Part { bytes, .. } => bytes.len(),
        }
    }
}

/// Everything on a connection except payloads and pings. For a protocol without request ids, the
/// codec assigns ids to received requests, and matches received replies to the ids that it sent.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Message {
    /// The sender's tip and contiguous bodies. Replaces its last claim.
    Claim(Claim),
    /// The sender's commit limit. Replaces its last one.
    CommitLimit(AnnouncedLimit),
    /// The last blocks that have failed execution within the sender's [`AnnouncedLimit`], and whose
    /// parents are irreversible there. Replaces its last list.
    InvalidBlocks(Vec<BlockId>),
    /// The sender also holds the bodies at these heights of its claimed chain.
    Have(Vec<RangeInclusive<u64>>),
    /// For each height of its claimed chain, the set of pieces that the sender holds of that body.
    HavePieces(Vec<(u64, u128)>),
    /// The first volunteers that the sender knows in its site, by access and then by id.
    Importers(ImporterList),
    /// Sent to members while the sender fetches the headers below its checkpoints.
    HeaderSegments(HeaderSegments),
    /// Sent to a member after the handshake, and at long intervals.
    Members(members::MemberList),
    /// Signatures that the sender has made or verified. An invalid one is a violation.
    Signatures(Vec<BlockSignature>),
    /// The same for heartbeats.
    Heartbeats(Vec<Heartbeat>),
    /// The same for signatures of snapshots.
    SnapshotSignatures(Vec<SnapshotSignature>),
    /// Asks for one [`Message::LeaseAnswer`] of each of `signers`.
    LeaseRequest {
        /// Replaces the nonce of the sender's unanswered requests.
        nonce: Nonce,
        /// At most [`crate::Anchor::MAX_SIGNER_COUNT`].
        signers: Vec<crate::PublicKey>,
    },
    /// An answer that the sender has made or verified. An invalid one is a violation.
    LeaseAnswer(Box<LeaseAnswer>),
    /// The sender gets the statements of one signer sooner from another peer.
    PauseStatements {
        /// That signer.
        signer: crate::PublicKey,
        /// How long to send none of them; 0 ends a pause.
        milliseconds: u16,
    },
    /// A step in passing on a transaction.
    Transaction(TransactionMessage),
    /// Asks for the headers after the first `locator` entry that is on the server's chain.
    /// Answered by a header payload, which is empty if nothing follows.
    GetHeaders {
        /// Names the reply.
        id: RequestId,
        /// Blocks in descending height.
        locator: Vec<BlockReference>,
        /// The reply ends early with this header.
        stop: Option<BlockHash>,
        /// Most headers to send, at most [`MAX_HEADER_COUNT`].
        max_count: u32,
    },
    /// Asks for the hashes at the multiples of `stride` above the first `locator` entry that is
    /// on the server's chain. Answered by [`Message::Skeleton`] or [`Message::NotFound`].
    GetSkeleton {
        /// Names the reply.
        id: RequestId,
        /// Blocks in descending height.
        locator: Vec<BlockReference>,
        /// Distance between hashes; at least 1.
        stride: u32,
    },
    /// Up to [`MAX_SKELETON_LENGTH`] hashes, at the multiples of `stride` above `base_height`.
    Skeleton {
        /// Id of the request.
        id: RequestId,
        /// Height of the locator entry that matched.
        base_height: u64,
        /// Hashes in ascending height.
        hashes: Vec<BlockHash>,
    },
    /// Asks for the bodies of the `count` blocks that end with `last`. Answered by one body
    /// payload that concatenates them, [`Message::NotFound`] or [`Message::Busy`]. If headers have
    /// no body length, the payload has only as many of the first bodies as fit [`MAX_RUN_BYTES`].
    GetBodies {
        /// Names the reply.
        id: RequestId,
        /// The highest requested block.
        last: BlockReference,
        /// Number of blocks, from 1 to [`MAX_RUN_COUNT`].
        count: u32,
    },
    /// Splits the next payload, if it has several bodies and their headers have no body length.
    BodyLengths {
        /// Id of the request.
        id: RequestId,
        /// The length of each body in the payload.
        lengths: Vec<u32>,
    },
    /// Asks for the addresses of other nodes. Never passed on by a codec that receives it.
    GetAddresses,
    /// Unproven addresses of nodes that serve every block. A codec decodes a bounded number, and
    /// only after [`Message::GetAddresses`].
    Addresses(Vec<SocketAddr>),
    /// Whether the replies to the sender's later body requests may be compressed. Initially not.
    AcceptCompression(bool),
    /// Manages the further TCP connections that carry payload bytes.
    Subflow(SubflowMessage),
    /// The next payload is a Zstandard frame.
    Compressed {
        /// Id of the request.
        id: RequestId,
        /// The exact length of the payload after decompression, which exceeds that of the frame.
        expanded_length: u32,
    },
    /// Asks for `pieces` of the body of `block`. Answered like [`Message::GetBodies`], but the
    /// payload is the pieces followed by the body's [`crate::pieces::Outline`].
    GetPieces {
        /// Names the reply.
        id: RequestId,
        /// The block.
        block: BlockReference,
        /// Not empty.
        pieces: PieceRange,
    },
    /// Withdraws a request. If its reply has not started, the server sends
    /// [`Message::NotFound`] instead, at once or in its turn.
    Cancel(RequestId),
    /// The server lacks the requested data. May overtake earlier replies.
    NotFound(RequestId),
    /// The server declines for now because of load. May overtake earlier replies.
    Busy(RequestId),
}

/// The type of a bulk reply.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum PayloadKind {
    /// Headers, [`Capabilities::header_stride`] bytes apart.
    Headers,
    /// Concatenated bodies.
    Bodies,
}

/// One step of decoding.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Decoded {
    /// The handshake is complete. Precedes every message and payload.
    Ready {
        /// The peer's [`Hello::nonce`]. Equal to the local one on a connection to oneself.
        nonce: u64,
        /// The peer's first claim.
        claim: Claim,
    },
    /// A message.
    Message(Message),
    /// The next `length` bytes of the stream are a reply. The driver consumes them itself.
    Payload {
        /// Id of the request; `None` if the codec knows that nothing asked for it.
        id: Option<RequestId>,
        /// What the bytes are.
        kind: PayloadKind,
        /// Within the protocol's limit for `kind`.
        length: usize,
    },
    /// The driver discards the next `length` bytes of the stream, possibly none. Also the result
    /// for input that the codec handled by itself, such as a ping.
    Skip {
        /// Bytes to discard after the consumed ones.
        length: usize,
    },
}

/// What the frame of a payload states about its bytes.
#[derive(Clone, Copy, Debug)]
pub struct PayloadChecksum {
    /// The value in the frame.
    pub expected: [u8; 4],
    /// Computes that value for a payload.
    pub compute: fn(&[u8]) -> [u8; 4],
}

impl PayloadChecksum {
    /// Whether `payload` is what its sender has sent.
    pub fn matches_payload(self, payload: &[u8]) -> bool {
        (self.compute)(payload) == self.expected
    }
}

/// Why a connection cannot continue.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum WireError {
    /// The peer is on another chain or protocol version. Not a lie.
    #[error("incompatible peer: {0}")]
    Incompatible(String),
    /// Bytes that no verified checksum covers are malformed, perhaps by corruption in transit.
    #[error("corrupt stream: {0}")]
    Corrupt(String),
    /// The peer sent what no honest peer sends.
    #[error("protocol violation: {0}")]
    Violation(String),
}

/// The local side of a handshake.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Hello {
    /// Random for each process; detects a connection to oneself.
    pub nonce: u64,
    /// Whether the local side dialed.
    pub is_outbound: bool,
    /// The local wall clock.
    pub unix_seconds: u64,
    /// The local chain.
    pub claim: Claim,
    /// The keys to prove, if the protocol can.
    pub fleet_keys: FleetKeys,
}

/// The encoding state of one connection. Does no I/O: bytes to send are appended to `output`.
pub trait Codec: Debug + Send {
    /// Decodes from the front of `input` and returns the consumed length with the result, or
    /// `None` if more input is needed. Handshake replies and pongs go to `output`.
    fn decode(
        &mut self,
        input: &[u8],
        output: &mut Vec<u8>,
    ) -> Result<Option<(usize, Decoded)>, WireError>;

    /// Returns the checksum of the last [`Decoded::Payload`], if the protocol has one.
    fn get_payload_checksum(&self) -> Option<PayloadChecksum> {
        None
    }

    /// Encodes `message`, or nothing if the protocol cannot express it.
    fn encode(&mut self, message: &Message, output: &mut Vec<u8>);

    /// Encodes a request for the body of each of `blocks`, in a protocol without runs.
    fn encode_block_requests(&mut self, blocks: &[(RequestId, BlockHash)], output: &mut Vec<u8>) {
        for &(id, hash) in blocks {
            let last = BlockReference { hash, height: None };
            self.encode(&Message::GetBodies { id, last, count: 1 }, output);
        }
    }

    /// Whether a body payload of `length` bytes may start now. If not, the codec has asked the peer
    /// for credit in `output`, and is called again after more input.
    fn admit_bodies(&mut self, _length: usize, _output: &mut Vec<u8>) -> bool {
        true
    }

    /// Encodes the bytes that precede `payload` in the reply to the request `id`.
    fn encode_payload_prefix(
        &mut self,
        id: RequestId,
        kind: PayloadKind,
        payload: &[u8],
        output: &mut Vec<u8>,
    );

    /// Encodes a keep-alive that the peer's codec answers.
    fn encode_ping(&mut self, output: &mut Vec<u8>);

    /// Returns the part of its protocol's `capabilities` that the peer has too. Called after
    /// [`Decoded::Ready`].
    fn restrict_capabilities(&self, capabilities: Capabilities) -> Capabilities {
        capabilities
    }

    /// Whether both ends have [offered the native protocol](Protocol::offer_native_protocol). If so,
    /// its handshake follows [`Decoded::Ready`] in both directions, and this codec is dropped.
    fn switches_to_native(&self) -> bool {
        false
    }

    /// Whether the peer's membership may differ now that this node holds `fleet_keys`.
    fn needs_new_handshake(&self, _fleet_keys: FleetKeys) -> bool {
        false
    }

    /// Whether the last local claim offers a client bodies that only a new handshake can advertise.
    fn has_new_services(&self) -> bool {
        false
    }
}

/// A wire protocol, bound to one chain.
pub trait Protocol: Debug + Send + Sync + 'static {
    /// What the protocol can express.
    fn capabilities(&self) -> Capabilities;

    /// Starts a connection, and appends the first bytes to send to `output`.
    fn create_codec(&self, hello: Hello, output: &mut Vec<u8>) -> Box<dyn Codec>;

    /// Returns this protocol with a handshake that offers to continue in the native one, if it can.
    fn offer_native_protocol(&self) -> Option<Arc<dyn Protocol>> {
        None
    }

    /// Returns this protocol with a handshake that shows `tag` in the peer's list of connections.
    fn tag_connection(&self, _tag: u64) -> Option<Arc<dyn Protocol>> {
        None
    }
}
