//! The coordinator's inputs and outputs.

use std::net::SocketAddr;
use std::ops::{Range, RangeInclusive};
use std::time::Duration;

use crate::connection::HeaderPart;
use crate::pieces::BodyScope;
use crate::wire::{Capabilities, Claim, Message, ProtocolKind, WireError};
use crate::{
    BlockId, BlockSignature, BodyError, Chain, DiscoveredAddress, HeaderBatch, HeaderError,
    HeaderRecords, PeerId, RequestId, Reservation,
};

/// Consecutive blocks that are requested, verified and written as one unit.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Run {
    /// Height of the first block.
    pub first_height: u64,
    /// The last block, whose hash identifies all of them.
    pub last: BlockId,
}

impl Run {
    /// The heights of the blocks.
    pub fn heights(&self) -> RangeInclusive<u64> {
        self.first_height..=self.last.height
    }

    /// The number of blocks.
    pub fn block_count(&self) -> usize {
        (self.last.height - self.first_height + 1) as usize
    }
}

/// What a connection needs to receive the reply to a [`Message::GetBodies`].
#[derive(Debug)]
pub struct BodyRequest {
    /// The requested blocks.
    pub run: Run,
    /// Their headers.
    pub headers: HeaderRecords,
    /// The exact payload length if headers commit to it; otherwise the chain's maximum.
    pub max_length: usize,
    /// Covers `headers` and a buffer, which without an exact length may be of the likely size only.
    /// The driver calls [`BodyRequest::fit_reservation`] before it allocates the buffer, and keeps
    /// this for as long as it keeps the buffer.
    pub reservation: Reservation,
    /// Budget that stays free when `reservation` grows.
    pub headroom: usize,
    /// The length of each body according to the reply, if it has a [`Message::BodyLengths`].
    pub body_lengths: Vec<u32>,
    /// With [`BodyScope::Part`], the request is a [`Message::GetPieces`].
    pub scope: BodyScope,
}

impl BodyRequest {
    /// Resizes the reservation for a reply of `length` bytes. If this returns `false`, the driver
    /// discards the reply and reports [`Message::Busy`].
    #[must_use]
    pub fn fit_reservation(&mut self, length: usize) -> bool {
        let bytes = crate::round_up_capacity(length) + self.headers.as_bytes().len();
        self.reservation.shrink_to(bytes);
        self.reservation.try_grow_to(bytes, self.headroom)
    }

    /// Returns the buffer's memory until [`BodyRequest::fit_reservation`], which may then take the
    /// reserve of the head run.
    pub fn release_buffer(&mut self) {
        self.reservation.shrink_to(self.headers.as_bytes().len());
        self.headroom = 0;
    }

    pub(crate) fn is_buffer_released(&self) -> bool {
        self.reservation.bytes() <= self.headers.as_bytes().len()
    }

    /// Adds a second buffer, for a compressed reply of `length` bytes, to the reservation.
    pub(crate) fn reserve_frame(&mut self, length: usize) -> bool {
        let bytes = self.reservation.bytes() + crate::round_up_capacity(length);
        self.reservation.try_grow_to(bytes, self.headroom)
    }

    /// Returns that buffer's memory, once the reply is decompressed.
    pub fn release_frame(&mut self, length: usize) {
        self.reservation.shrink_to(self.reservation.bytes() - crate::round_up_capacity(length));
    }

    /// Keeps only the first `block_count` blocks, which is from 1 to their number.
    pub fn truncate(&mut self, block_count: usize) {
        self.headers.truncate(block_count);
        let height = self.run.first_height + block_count as u64 - 1;
        self.run.last = BlockId { height, hash: self.headers.get(block_count - 1).hash };
    }

    /// Verifies a reply, and returns the length of each body in it.
    pub fn verify(&self, chain: &dyn Chain, payload: &[u8]) -> Result<Vec<u32>, BodyError> {
        let mut rest = payload;
        let mut lengths = Vec::with_capacity(self.headers.len());
        for (height, record) in self.run.heights().zip(self.headers.iter()) {
            let committed_length = chain.parse_header(record.header).body_length;
            let length = committed_length.or(self.body_lengths.get(lengths.len()).copied());
            let length = length.map_or(rest.len(), |length| length as usize);
            let Some(body) = rest.split_off(..length) else {
                return Err(BodyError(format!("body at height {height} is truncated")));
            };
            chain
                .verify_body(height, record.header, body)
                .map_err(|error| BodyError(format!("body at height {height}: {error}")))?;
            lengths.push(length as u32);
        }
        if !rest.is_empty() {
            return Err(BodyError(format!("{} bytes follow the last body", rest.len())));
        }
        if let BodyScope::Audit(assembly) = &self.scope {
            assembly.record_valid_body(payload.len(), blake3::hash(payload).into());
        }
        Ok(lengths)
    }

    /// Turns the request whose pieces completed a body into one for that body, which `reservation`
    /// covers. The buffer of the pieces must be freed first.
    pub fn into_assembled(self, reservation: Reservation) -> Self {
        Self { reservation, body_lengths: Vec::new(), scope: BodyScope::Whole, ..self }
    }
}

/// What a connection needs to receive the reply to a [`Message::GetHeaders`].
#[derive(Debug)]
pub struct HeaderRequest {
    /// A longer payload is a protocol violation.
    pub max_length: usize,
    /// To be passed to [`HeaderBatch::verify`].
    pub reservation: Reservation,
}

/// The content of the durable commit record.
#[derive(Clone, Debug, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub struct CommitState {
    /// Verified, durable and executed. Never decreases.
    pub committed: BlockId,
    /// The executor may have persisted it. Falls only after a rejection, a new position of the
    /// executor, or a checkpoint that contradicts it.
    pub released: BlockId,
    /// The commit limit, so that a restart need not wait for a low work rate again.
    pub limit: BlockId,
    /// The highest block that a peer has confirmed. It counts only if the main log has it.
    #[serde(default)]
    pub confirmed: BlockId,
    /// The highest uncommitted block that a sidecar's full node has had first. It is relayed, if the main log has it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub mined: Option<BlockId>,
    /// A source has supplied the block above this height and held it, so inbound peers' blocks are not passed on.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub held_height: Option<u64>,
    /// The store holds every body from this height up to `committed`. At least 1. It decreases
    /// only when `backfill` reaches it. See also [`CommitState::get_resume_height`].
    pub first_body_height: u64,
    /// While pruned bodies are fetched again in ascending order, the heights of those that are
    /// durable. It may be empty, and ends below `first_body_height`.
    pub backfill: Option<Range<u64>>,
    /// Blocks that failed execution, oldest first. At most [`CommitState::MAX_INVALID_BLOCKS`].
    pub invalid_blocks: Vec<BlockId>,
    /// The verified chains that may still win, and on a signer, those that each source has had.
    pub chain_records: Vec<crate::ChainRecord>,
    /// Increases with each truncation of the main log, and each removal of a record by the operator. A
    /// state with a lower value than the stored one was requested earlier, and replaces no chain record.
    pub records_epoch: u64,
    /// Each signer's highest signature of a block in the main log, or else the signatures that
    /// contradict it. At most [`CommitState::MAX_SIGNATURES`].
    pub signatures: Vec<BlockSignature>,
    /// If present, `signatures` are those that prove it.
    pub signer_conflict: Option<crate::SignerConflict>,
    /// What a signer stores about its choice of a chain.
    pub signer: crate::SignerRecord,
    /// The checkpoints that a start need not compare with the main log again.
    #[serde(default)]
    pub checked_checkpoints: crate::CheckedCheckpoints,
}

impl CommitState {
    /// Bounds the marks' memory. Each takes an invalid branch that has been the heaviest.
    pub const MAX_INVALID_BLOCKS: usize = 4096;
    /// One for each key that an anchor may list.
    pub const MAX_SIGNATURES: usize = 16;

    /// Returns the state of an empty store.
    pub fn at_genesis(genesis: BlockId) -> Self {
        Self {
            committed: genesis,
            released: genesis,
            limit: genesis,
            confirmed: genesis,
            mined: None,
            held_height: None,
            first_body_height: 1,
            backfill: None,
            invalid_blocks: Vec::new(),
            chain_records: Vec::new(),
            records_epoch: 0,
            signatures: Vec::new(),
            signer_conflict: None,
            signer: Default::default(),
            checked_checkpoints: Default::default(),
        }
    }

    /// The height above which new bodies are downloaded. It is above the committed one while the
    /// bodies that an executor had skipped are fetched.
    pub fn get_resume_height(&self) -> u64 {
        self.committed.height.max(self.first_body_height.saturating_sub(1))
    }

    /// Bodies below this height may be deleted once the record is durable.
    pub fn get_lowest_body_height(&self) -> u64 {
        self.backfill.as_ref().map_or(self.first_body_height, |heights| heights.start)
    }

    /// Whether the body at `height` is neither pruned nor waiting for the backfill.
    pub fn holds_body(&self, height: u64) -> bool {
        height >= self.first_body_height
            || self.backfill.as_ref().is_some_and(|heights| heights.contains(&height))
    }
}

/// What the store holds at start.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Recovered {
    /// The last durable record. The coordinator ignores `released` and `limit` if the main log no
    /// longer has them.
    pub state: CommitState,
    /// Records in the main log, genesis included; more than `state.committed.height`.
    pub header_count: u64,
}

/// Why a connection or dial ended.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum DisconnectCause {
    /// Refused, timed out, reset or closed. No proof of anything.
    Closed(String),
    /// Another chain or protocol version. Dialed again after a long backoff.
    Incompatible(String),
    /// The address is this node's own.
    OwnAddress,
    /// Input that fails its checksum, or malformed framing around one. It is charged as waste.
    Corrupt(String),
    /// Invalid input. The peer is banned if the connection [has checksums](Capabilities::has_checksums).
    Violation(String),
}

impl DisconnectCause {
    /// Creates a [`DisconnectCause::Closed`].
    pub fn closed(reason: impl ToString) -> Self {
        Self::Closed(reason.to_string())
    }
}

impl From<WireError> for DisconnectCause {
    fn from(error: WireError) -> Self {
        match error {
            WireError::Incompatible(reason) => Self::Incompatible(reason),
            WireError::Corrupt(reason) => Self::Corrupt(reason),
            WireError::Violation(reason) => Self::Violation(reason),
        }
    }
}

/// What a handshake established.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ConnectionInfo {
    /// What both ends of this connection can express.
    pub capabilities: Capabilities,
    /// The peer's [`crate::wire::Hello::nonce`]. An unproven claim.
    pub node_id: u64,
}

/// What a peer wastes, other than the replies that [`Event::Progress`] reports.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum WasteKind {
    /// Announcements, ignored messages, and requests that got no payload.
    Unrequested,
    /// Requests whose replies were too short to pay for them.
    Requests,
    /// CPU time for a needlessly expensive encoding, as the bytes that it could have handled.
    Decoding,
}

/// An input. Events for a peer or request that the coordinator has forgotten are harmless.
#[derive(Debug)]
#[allow(missing_docs, reason = "each variant's description covers its fields")]
pub enum Event {
    /// The handshake finished. `round_trip` is the time from sending the first bytes until then.
    Connected { peer: PeerId, claim: Claim, round_trip: Duration, info: ConnectionInfo },
    /// A connection or dial ended. The driver has dropped the reservations of its requests.
    Disconnected { peer: PeerId, cause: DisconnectCause },
    /// The answer to [`Action::Resolve`].
    Resolved { name: String, result: Result<Vec<SocketAddr>, String> },
    /// A claim, have, skeleton, not-found or busy message. The driver serves requests by itself.
    Message { peer: PeerId, message: Message },
    /// `received` of the `length` payload bytes of a reply have arrived, even if it is cancelled.
    /// Sent in stream order: about every 20 ms during a payload, and always at its end, before
    /// the result of verification.
    Progress { peer: PeerId, request: RequestId, received: usize, length: usize },
    /// A header or skeleton request on a dialed connection has waited behind this node's own reply
    /// for another [`crate::connection::BLOCKED_REPORT_INTERVAL`], while no payload was arriving.
    RequestBlocked { peer: PeerId },
    /// A mirror has answered reads that locate the reply to a header or skeleton request. They took
    /// `duration`, of which no part was reported before. A mirror whose first read would outlast the
    /// timeout of a request also reports zero when that read starts.
    MirrorSearched { peer: PeerId, duration: std::time::Duration },
    /// A dial, or a ping to a dialed peer, has had no answer for another second. TCP may be waiting
    /// to retransmit.
    Unresponsive { peer: PeerId },
    /// A connection has wasted `bytes` more. It may not have finished its handshake.
    Waste { peer: PeerId, kind: WasteKind, bytes: usize },
    /// The result of [`HeaderBatch::verify`].
    HeadersVerified { peer: PeerId, request: RequestId, result: Result<HeaderBatch, HeaderError> },
    /// The headers of an [`Action::VerifyHeaderPart`] passed [`HeaderBatch::verify`].
    HeaderPartVerified { peer: PeerId, request: RequestId, batch: HeaderBatch },
    /// The result of [`BodyRequest::verify`]. After success the driver writes the bodies and
    /// calls `handle_bodies_written`. `run` may be a prefix of the requested one; see
    /// [`Message::GetBodies`].
    BodiesVerified { peer: PeerId, request: RequestId, run: Run, result: Result<(), BodyError> },
    /// A reply with pieces passed verification, and is in its assembly. One that fails, or that
    /// completes the body, ends in [`Event::BodiesVerified`] instead.
    PiecesVerified { peer: PeerId, request: RequestId, run: Run },
    /// The stored body at `height` is missing or failed verification when it was read back.
    BodyLost { height: u64 },
    /// The answer to [`Action::CheckBodies`]: the prefix of its heights that is verified, maybe empty.
    BodiesChecked { heights: Range<u64> },
    /// The verified body of `block` uses `feature`; see [`Chain::find_unsupported_feature`].
    BodyUnsupported { block: BlockId, feature: &'static str },
    /// The main log's record at `height` failed its checksum when the driver read it.
    HeaderLost { height: u64 },
    /// The last [`Action::Commit`] is durable.
    Committed,
    /// The executor started or restarted with this durable position. It waits for
    /// [`Action::Execute`]. Pruned bodies above the position are fetched again.
    ExecutorReady { position: BlockId },
    /// The executor has no state, and waits for [`crate::Coordinator::get_bootstrap_plan`].
    /// `local_snapshot` is one that needs no download. Ends in `ExecutorReady` or `ExecutorFailed`.
    ExecutorEmpty { local_snapshot: Option<crate::SnapshotId> },
    /// The executor has accepted every block up to `height`, and persisted up to
    /// `durable_height`.
    Executed { height: u64, durable_height: u64 },
    /// What the executor has done with its unconfirmed blocks has changed. One precedes each
    /// [`Event::ExecutorReady`] of an executor that takes such blocks.
    UnconfirmedProgress(crate::UnconfirmedProgress),
    /// The executor's verdict is that `block`, above its last [`Event::Executed`], is invalid. It
    /// ignores every [`Action::Execute`] until one has a higher `epoch`.
    ExecutionRejected { block: BlockId, reason: String },
    /// The executor is unavailable until the next [`Event::ExecutorReady`]. Not a verdict.
    ExecutorFailed { reason: String },
    /// `block` and its ancestors are valid; see [`crate::Coordinator::require_validation`].
    /// The executor validates no more before it has the bodies up to `awaited_height`.
    /// `work` is the total work of its valid chain, which may leave the main log at `block`.
    Validated { block: BlockId, work: crate::Work, awaited_height: u64 },
    /// Bodies from `height` up must not be pruned, because a consumer has yet to fetch them.
    RetainFrom { height: u64 },
    /// Replaces [`crate::Config::staging_quota`], and caps [`crate::Config::relay_cache`].
    StagingQuota { bytes: u64 },
    /// The operator changed the peers or the trust. [`crate::Coordinator::handle_reload`] also returns a refusal.
    Reload(Box<crate::Reload>),
    /// Host names in [`crate::Config::sites`] were resolved. Each site keeps its id.
    SetSites(crate::SiteMap),
    /// The peer at this dialed address has lied to another coordinator of the node.
    Ban { address: SocketAddr, reason: String },
    /// The operator cleared the marks of blocks that failed execution.
    ClearInvalidBlocks,
    /// The operator abandons the recorded chains with this [`crate::ChainRecord::tip`].
    RemoveChainRecord(Option<BlockId>),
}

/// An output. The driver carries out the actions for one peer in order.
#[derive(Debug)]
#[allow(missing_docs, reason = "each variant's description covers its fields")]
#[allow(clippy::large_enum_variant, reason = "a pass queues few actions")]
pub enum Action {
    /// Connects and handshakes, with a timeout. Ends in `Connected` or `Disconnected`.
    Dial { peer: PeerId, address: SocketAddr, protocol: ProtocolKind },
    /// Looks up an item of [`crate::Config::addresses`] or a DNS seed. Ends in `Resolved`.
    Resolve { name: String },
    /// Stores [`crate::Config::saved_addresses`] for the next start. It need not be durable.
    SaveAddresses(Vec<DiscoveredAddress>),
    /// Stores [`crate::Config::saved_hold_charges`] for the next start. It need not be durable.
    SaveHoldCharges(Vec<(crate::Awaited, f64)>),
    /// Closes the connection at once. The coordinator has already forgotten `peer`.
    Disconnect { peer: PeerId },
    /// Sends a message that expects no payload.
    Send { peer: PeerId, message: Message },
    /// Sends `message`, a [`Message::GetHeaders`] with the id `id`.
    RequestHeaders { peer: PeerId, id: RequestId, message: Message, request: HeaderRequest },
    /// Verifies a copy of `part`, if the reply to `id` is still arriving. A failure is not reported,
    /// because only the checksum of the whole reply tells a lie from corruption in transit.
    VerifyHeaderPart { peer: PeerId, id: RequestId, part: HeaderPart },
    /// Sends a [`Message::GetBodies`] for `request.run`.
    RequestBodies { peer: PeerId, id: RequestId, request: BodyRequest },
    /// Drops a request's reservation and buffer now, even in mid-payload, and sends
    /// [`Message::Cancel`] if its reply has not started. A late reply is drained without penalty.
    Cancel { peer: PeerId, id: RequestId },
    /// Calls [`BodyRequest::release_buffer`] unless the reply has started. An [`Event::Progress`]
    /// reports its start, even if no byte of the payload follows.
    ReleaseBuffer { peer: PeerId, id: RequestId },
    /// Stops or resumes loading the replies to the peer's requests.
    PauseServing { peer: PeerId, is_paused: bool },
    /// Calls [`crate::connection::Uplink::record_blocked_proof`] and closes the connection, which
    /// ends in [`Event::Disconnected`]. Follows only an [`Event::RequestBlocked`].
    AbortUpload { peer: PeerId },
    /// Syncs everything written and indexed so far, then the record, then prunes. Ends in
    /// [`Event::Committed`]. One at a time.
    Commit(CommitState),
    /// Lets the executor run up to `height`, reading from the cache or the store. After an
    /// [`Event::BodyLost`] or [`Event::HeaderLost`] from the executor, it waits for the next one.
    /// The blocks up to `staged_height` wait only for the executor to get near them.
    Execute { height: u64, staged_height: u64, epoch: u64 },
    /// Revokes every [`Action::Execute`] so far, and starts the executor again, which ends in
    /// [`Event::ExecutorReady`].
    RestartExecutor,
    /// Reads and verifies stored bodies that the executor is past, and reports the first bad one as
    /// [`Event::BodyLost`]. Ends in [`Event::BodiesChecked`]. One at a time.
    CheckBodies { heights: Range<u64> },
    /// The main chain above `height` was replaced. Cached bodies above it are stale.
    Reorg { height: u64 },
    /// The node cannot continue without the operator; it exits with this error.
    Abort { reason: String },
}
