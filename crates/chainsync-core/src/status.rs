//! Snapshots of the coordinator for operators.

use std::ops::Range;

use std::net::SocketAddr;

use serde::{Deserialize, Serialize};

use crate::{BlockId, Work};

/// The overall state.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum SyncState {
    /// Making progress toward the tip.
    Syncing,
    /// Not making progress; see the [`StallReason`].
    Stalled,
    /// Committed up to the limit of a recent, anchored chain.
    Synced,
}

/// Why the committed height does not advance.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "each variant's message describes it and its fields")]
pub enum StallReason {
    #[error("no peer is reachable; waiting for height {height}")]
    NoPeers { height: u64 },
    #[error("none of this signer's sources is reachable; waiting for height {height}")]
    NoSources { height: u64 },
    #[error(
        "each connected source is this sidecar's full node, or may be that of a sidecar that syncs \
         from it, so the network's tip is unknown; add an outside node to peers (on a signer, to \
         sources), or list the full node there and give it an outbound peer; waiting for height \
         {height}"
    )]
    NoOutsidePeer { height: u64 },
    #[error(
        "the connected sources are chainsync nodes that reach no outside peer, so the network's tip \
         is unknown; restore their peers, or add an outside node to peers (to sources, if the config \
         has any); waiting for height {height}"
    )]
    NoRouteToSource { height: u64 },
    #[error(
        "no peer has proven a chain that meets the trust anchor; the best verified header is at \
         height {header_height}, waiting for height {height}"
    )]
    BelowAnchor { height: u64, header_height: u64 },
    #[error(
        "no peer has proven a chain that meets the trust anchor; the checkpoint at height {height} \
         has hash {expected}, but a peer's chain has hash {actual} there"
    )]
    CheckpointMismatch { height: u64, expected: String, actual: String },
    #[error(
        "the local clock appears to be behind: the header at height {height} has a timestamp \
         {lead_seconds} s in its future; correct the clock, or if it is right, add a newer \
         checkpoint"
    )]
    ClockBehind { height: u64, lead_seconds: u64 },
    #[error(
        "no peer supplies the body at height {height} of the most-work chain; pruned peers lack old \
         bodies, and chainsync peers with a small staging_quota lack those above their commits"
    )]
    BodyUnavailable { height: u64 },
    #[error(
        "no peer supplies the old body at height {height}, which retain_blocks or the executor's \
         position requires; add an archive to peers"
    )]
    BackfillUnavailable { height: u64 },
    #[error("no peer supplies the header at height {height} of the most-work chain")]
    HeaderUnavailable { height: u64 },
    #[error(
        "no outbound peer has the block at height {height} of the most-work chain within its commit \
         limit; check their state, add another to peers, or raise confirmation_depth to theirs"
    )]
    BlockUnconfirmed { height: u64 },
    #[error(
        "no source ({connected_count} connected) has the block at height {height} of the most-work chain \
         within its commit limit, and items of peers confirm nothing beside sources; check the items \
         of sources, add another to sources, or raise confirmation_depth to theirs"
    )]
    BlockUnconfirmedBySources { height: u64, connected_count: usize },
    #[error(
        "{confirming_count} of {source_count} listed sources confirm the block at height {height}; without \
         a majority, it waits about 24 s for a heavier chain"
    )]
    NoMajority { height: u64, confirming_count: usize, source_count: usize },
    #[error(
        "the full node is at height {full_node_height}, but the sidecar's chain ends at height \
         {height}; add a peer with those blocks, such as the full node, to peers, or with signers, \
         to their sources"
    )]
    BehindFullNode { height: u64, full_node_height: u64 },
    #[error(
        "a chain with more work forks at height {fork_height}, below the irreversible height \
         {height}; to stay, add a checkpoint of this node's chain above the fork, or if no peer has \
         the other chain, run `chainsync chain-records remove {tip}`; to switch, run \
         `chainsync fleet rewind --height {fork_height} --checkpoint {checkpoint}`, or stop the node \
         and run `chainsync rewind --height {fork_height}`"
    )]
    DeepFork { fork_height: u64, height: u64, tip: String, checkpoint: String },
    #[error(
        "no peer supplies the chain with more work that forks at height {fork_height} or above, \
         which this node has verified before; add a peer on that chain, or if it is the wrong \
         chain, run `chainsync chain-records remove {tip}`"
    )]
    HeavierChainUnavailable { fork_height: u64, tip: String },
    #[error(
        "no source has the signed block at height {height}, and one has a chain with more work \
         that forks at height {fork_height}; to stay, add a source on the signed chain, or if no \
         source has the other chain any more, run `chainsync chain-records remove {tip}`; to \
         switch, run `chainsync fleet rewind --height {fork_height} --checkpoint {checkpoint}`"
    )]
    SourcesOnFork { fork_height: u64, height: u64, tip: String, checkpoint: String },
    #[error(
        "the chain of every source forks below the checkpoint at height {height}; to stay, add a \
         source that has the checkpoint; to switch, remove the checkpoint if it is in the config, \
         and run `chainsync fleet rewind --height {fork_height} --checkpoint {height}:HASH`, with \
         the hash from a node that you trust"
    )]
    SourcesContradictCheckpoint { fork_height: u64, height: u64 },
    #[error(
        "a rewind has revoked the signatures up to height {revoked_height}, and the signers have \
         not passed it; wait, or add a checkpoint of the next blocks"
    )]
    SignaturesRevoked { revoked_height: u64 },
    #[error(
        "a quorum has signed the block at height {height}, but the heartbeats of the signers do not \
         show it on their chains; if the fleet was rewound, repeat `chainsync fleet rewind`, or give \
         this node the new anchor; otherwise signers are down or still syncing"
    )]
    SignedBlockUnsupported { height: u64 },
    #[error(
        "the block at height {height} has signatures of {signer_count} signers and needs \
         {quorum}; signers are down, unreachable or on another chain"
    )]
    NoSignerQuorum { height: u64, signer_count: usize, quorum: usize },
    #[error(
        "{signer_count} signers have a fresh heartbeat, and a quorum is {quorum}; signers are down \
         or unreachable"
    )]
    NoHeartbeats { signer_count: usize, quorum: usize },
    #[error(
        "heartbeats arrive, but {signer_count} signers have answered this node within 30 s, and a \
         quorum is {quorum}; its peers delay or replay them, or they or the signers run release \
         0.4.0 or earlier"
    )]
    NoLease { signer_count: usize, quorum: usize },
    #[error(
        "{signer_count} signers are synced, and a quorum is {quorum}; the status of each signer \
         says why it is not"
    )]
    SignersNotSynced { signer_count: usize, quorum: usize },
    #[error(
        "a quorum of signers is ahead of this node's headers, which end at height {height}; no \
         peer supplies the next ones, or on a signer, no source"
    )]
    BehindSigners { height: u64 },
    #[error(
        "the heartbeats of signer {signer} are dated {offset_seconds:+} s from the local clock, \
         so they are discarded and no quorum is left; correct the clock of this node or of that \
         signer"
    )]
    ClockSkew { signer: String, offset_seconds: i64 },
    #[error(
        "a quorum of signers has signed block {hash} at height {height}, which conflicts with the \
         signed or committed block {other_hash} at height {other_height}; run `chainsync fleet \
         rewind` to the right chain, or replace the keys that signed the wrong one"
    )]
    SignerConflict { height: u64, hash: String, other_height: u64, other_hash: String },
    #[error(
        "the best verified header, at height {height}, is {age_seconds} s old, which exceeds \
         max_tip_age; no peer has a newer one, or the local clock is ahead"
    )]
    StaleTip { height: u64, age_seconds: u64 },
    #[error(
        "from height {height} up to the present, the best verified chain has only {percent}% of its \
         earlier work rate, so it may be forged; check the peers and the clock, or add a newer \
         checkpoint"
    )]
    LowWorkRate { height: u64, percent: u64 },
    #[error(
        "the anchor and the last commit are {age_days} days old, which is too old to judge the \
         work from height {height} on; add a newer checkpoint"
    )]
    StaleAnchor { height: u64, age_days: u64 },
    #[error(
        "the mirrors end at height {height}, and the node has all their blocks; to follow the tip, \
         add peers"
    )]
    MirrorEnd { height: u64 },
    #[error(
        "the node has the blocks of its other mirrors, up to height {height}, but these may have \
         newer ones; repair them, or remove them from mirrors: {detail}"
    )]
    MirrorLeftOut { height: u64, detail: String },
    #[error(
        "no mirror supplies what the node needs at the committed height {height}; repair one, or \
         add peers: {detail}"
    )]
    MirrorsFailed { height: u64, detail: String },
    #[error(
        "the mirrors end at height {end_height}, but no checkpoint, signature or recent work covers \
         their blocks above height {height}; add a checkpoint at height {end_height} to the anchor, \
         with the hash from `chainsync export` or a node that you trust, or add peers"
    )]
    MirrorAboveLimit { height: u64, end_height: u64 },
    #[error(
        "the mirrors end at height {end_height}, and lack the later bodies that the executor must \
         validate before it commits a block above height {height}; add a checkpoint at height \
         {end_height} to the anchor, with the hash from `chainsync export` or a node that you \
         trust, or add peers"
    )]
    MirrorLacksConfirmingBodies { height: u64, end_height: u64 },
    #[error(
        "the executor is at height {executor_height}, but the mirrors end at height {end_height}, \
         and nothing covers a block above height {limit_height}; add peers, or empty the executor \
         or roll it back"
    )]
    MirrorBelowExecutor { executor_height: u64, end_height: u64, limit_height: u64 },
    #[error(
        "no quorum of signers has signed a snapshot, and the anchor names none; unless one does soon, \
         the node executes from genesis"
    )]
    NoSnapshot,
    #[error(
        "no peer supplies the snapshot at height {height}; add one with snapshot_interval to peers, or \
         the node executes from genesis after two minutes"
    )]
    SnapshotUnavailable { height: u64 },
    #[error(
        "the peers have replaced {download_count} snapshots before their download ended; raise \
         snapshot_interval on the signers, add faster peers, or copy a snapshot_file"
    )]
    SnapshotsOutdated { download_count: usize },
    #[error(
        "the executor has started from a snapshot at height {height}, but a quorum or the anchor \
         names another one; stop the node, remove the executor's state and snapshots/, and start it"
    )]
    SnapshotContradicted { height: u64 },
    #[error("the executor has not finished the block at height {height}: {detail}")]
    Executor { height: u64, detail: String },
    #[error("the executor rejected the block at height {height}, and no peer has another chain")]
    InvalidBlock { height: u64 },
    #[error("the block at height {height} uses {feature}, which this node does not support")]
    UnsupportedFeature { height: u64, feature: &'static str },
    #[error("the disk is full; waiting to store height {height}: {detail}")]
    DiskFull { height: u64, detail: String },
    #[error("the disk is failing or not responding; waiting to store height {height}: {detail}")]
    DiskError { height: u64, detail: String },
    #[error("the coordinator thread has been blocked for {seconds} s; waiting for height {height}")]
    Unresponsive { height: u64, seconds: u64 },
}

impl StallReason {
    /// A stable name for metric labels and the runbook.
    pub fn code(&self) -> &'static str {
        match self {
            Self::NoPeers { .. }
            | Self::NoSources { .. }
            | Self::NoOutsidePeer { .. }
            | Self::NoRouteToSource { .. } => "no_peers",
            Self::BelowAnchor { .. } | Self::CheckpointMismatch { .. } => "below_anchor",
            Self::ClockBehind { .. } => "clock_behind",
            Self::BodyUnavailable { .. } => "body_unavailable",
            Self::BackfillUnavailable { .. } => "backfill_unavailable",
            Self::ClockSkew { .. } => "clock_skew",
            Self::HeaderUnavailable { .. }
            | Self::BlockUnconfirmed { .. }
            | Self::BlockUnconfirmedBySources { .. }
            | Self::NoMajority { .. }
            | Self::BehindFullNode { .. }
            | Self::BehindSigners { .. }
            | Self::SourcesContradictCheckpoint { .. }
            | Self::HeavierChainUnavailable { .. } => "header_unavailable",
            Self::DeepFork { .. } | Self::SourcesOnFork { .. } => "deep_fork",
            Self::NoSignerQuorum { .. }
            | Self::NoHeartbeats { .. }
            | Self::NoLease { .. }
            | Self::SignaturesRevoked { .. }
            | Self::SignedBlockUnsupported { .. }
            | Self::SignersNotSynced { .. } => "no_signer_quorum",
            Self::SignerConflict { .. } => "signer_conflict",
            Self::StaleTip { .. } => "stale_tip",
            Self::LowWorkRate { .. } => "low_work_rate",
            Self::StaleAnchor { .. } => "stale_anchor",
            Self::MirrorEnd { .. } => "mirror_end",
            Self::MirrorLeftOut { .. } => "mirror_left_out",
            Self::MirrorsFailed { .. } => "mirror_failed",
            Self::MirrorAboveLimit { .. }
            | Self::MirrorLacksConfirmingBodies { .. }
            | Self::MirrorBelowExecutor { .. } => "mirror_above_limit",
            Self::NoSnapshot
            | Self::SnapshotUnavailable { .. }
            | Self::SnapshotsOutdated { .. } => "snapshot_unavailable",
            Self::SnapshotContradicted { .. } => "snapshot_contradicted",
            Self::Executor { .. } => "executor",
            Self::InvalidBlock { .. } => "invalid_block",
            Self::UnsupportedFeature { .. } => "unsupported_feature",
            Self::DiskFull { .. } => "disk_full",
            Self::DiskError { .. } => "disk_error",
            Self::Unresponsive { .. } => "unresponsive",
        }
    }
}

/// What limits the sync rate now.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Bottleneck {
    /// The node is synced, or stalled for a reason that no resource would remove.
    None,
    /// Every useful peer sends as fast as it can.
    Peers,
    /// Peers could send more than the node's link carries.
    Link,
    /// The memory budget allows too few bytes in flight.
    Memory,
    /// Writes or syncs are queueing.
    Disk,
    /// Durable blocks are waiting for the executor, or it is unavailable.
    Executor,
    /// A thread of the download is saturated.
    Cpu,
    /// Uploads fill the node's uplink, which delays its requests and acknowledgements.
    Uplink,
}

/// Totals since start.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Counters {
    /// Header payload bytes received.
    pub header_bytes: u64,
    /// Body payload bytes received, duplicates included.
    pub body_bytes: u64,
    /// The part of the header and body bytes that came from mirrors.
    #[serde(default)]
    pub mirror_bytes: u64,
    /// Bytes of distinct bodies written.
    pub stored_bytes: u64,
    /// Verified replies that held pieces of a body and left it incomplete.
    #[serde(default)]
    pub piece_replies: u64,
    /// Body requests sent for blocks that were already in flight.
    pub duplicate_requests: u64,
    /// Body requests that were skipped, refused, timed out or answered wrongly.
    pub failed_requests: u64,
    /// Stored headers and bodies that were found corrupt and fetched again.
    pub repairs: u64,
    /// Bytes that were charged to peers: unrequested, broken off or sent too late.
    #[serde(default)]
    pub wasted_bytes: u64,
    /// Times that a peer was disconnected for unrequested input.
    #[serde(default)]
    pub floods: u64,
    /// Peers banned.
    pub bans: u64,
    /// Times that the selected chain lost blocks to a heavier or valid one.
    pub reorgs: u64,
}

/// What the node knows of one key in the anchor.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SignerStatus {
    /// The key in hex.
    pub public_key: String,
    /// The highest block of the selected chain that it has signed, or 0. Blocks above the main tip
    /// count while a quorum has signed there.
    pub signed_height: u64,
    /// The height of its tip, if it has a fresh heartbeat.
    #[serde(default)]
    pub tip_height: Option<u64>,
    /// Whether it has a fresh heartbeat that says so, and `lacks_lease` is false.
    #[serde(default)]
    pub is_synced: bool,
    /// Whether this node is a follower, and has no current answer of it.
    #[serde(default)]
    pub lacks_lease: bool,
    /// How far its clock is ahead by its last answer, while that keeps its heartbeats from being fresh.
    #[serde(default)]
    pub clock_offset_seconds: Option<i64>,
    /// The height of the highest snapshot that it has signed.
    #[serde(default)]
    pub snapshot_height: Option<u64>,
    /// That snapshot's id, in hex.
    #[serde(default)]
    pub snapshot_id: Option<String>,
}

/// A snapshot of signing and of the anchor's signers.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct SignersStatus {
    /// This node's public key in hex, if it signs what it commits.
    pub signing_key: Option<String>,
    /// The highest block that a quorum covers, if the anchor has signers.
    pub signed_height: Option<u64>,
    /// On a follower, the highest block that the fresh tips of a synced quorum share, if any.
    pub quorum_tip_height: Option<u64>,
    /// On a follower, how much longer the answers of a synced quorum count. At 0 it is not synced.
    pub lease_milliseconds: Option<u64>,
    /// Whether a quorum has named blocks above the quorum tip, and they lack it only because a signer is lost.
    #[serde(skip)]
    pub has_unwithdrawn_blocks: bool,
    /// The height of the highest snapshot that a quorum has signed.
    pub signed_snapshot_height: Option<u64>,
    /// The height at which the executors of two signers, or of one and this node, have exported
    /// different snapshots.
    pub snapshot_conflict_height: Option<u64>,
    /// Each key in the anchor.
    pub signers: Vec<SignerStatus>,
}

impl SignersStatus {
    /// Whether the node lists signers and is not one.
    pub fn is_follower(&self) -> bool {
        self.signing_key.is_none() && !self.signers.is_empty()
    }
}

/// What a sidecar's full node has found valid of the main log.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct ValidationStatus {
    /// The highest block that it has connected.
    pub valid_height: u64,
    /// The highest block that a checkpoint or a quorum's signatures cover.
    pub trusted_height: u64,
    /// The highest block that a checkpoint, a signature or the work of valid blocks confirms. No
    /// higher one is executed, whatever the commit limit.
    pub confirmed_height: u64,
    /// The most blocks by which the full node of a synced sidecar is above [`Status::offered_tip`].
    pub max_synced_lag: u64,
}

/// A snapshot of the coordinator. Depends on verified headers only, never on a claim.
#[derive(Clone, Debug, PartialEq)]
pub struct Status {
    /// The overall state.
    pub state: SyncState,
    /// Present exactly when `state` is [`SyncState::Stalled`].
    pub stall_reason: Option<StallReason>,
    /// A [`StallReason::NoMajority`] while the block above `commit_limit` lacks one, in any state.
    pub hold_reason: Option<StallReason>,
    /// What limits the rate.
    pub bottleneck: Bottleneck,
    /// The last durable commit.
    pub committed: BlockId,
    /// Highest block that may be committed now.
    pub commit_limit: u64,
    /// Highest block that the executor accepted.
    pub executed_height: u64,
    /// Present if the executor was empty, and could start from a snapshot.
    pub bootstrap: Option<crate::BootstrapStatus>,
    /// Every body from the committed height up to this one is verified and written.
    pub downloaded_height: u64,
    /// Height of the most-work verified header, anchored or not.
    pub header_height: u64,
    /// Tip of the main log, which holds only an anchored chain.
    pub main_tip: BlockId,
    /// The highest block of the main log that the full node and the API may get. On a follower it
    /// is the quorum tip, and falls to the commit limit without one; otherwise it is `main_tip`,
    /// or at most `confirmation_depth` above the irreversibly confirmed blocks on a node whose clients
    /// may confirm. That may be below `commit_limit`.
    pub offered_tip: BlockId,
    /// Present on a sidecar.
    pub validation: Option<ValidationStatus>,
    /// Seconds from the timestamp of `main_tip` to the local clock.
    pub tip_age_seconds: u64,
    /// The age above which the node is not synced.
    pub max_tip_age_seconds: u64,
    /// Total work of `main_tip`.
    pub main_work: Work,
    /// The store holds every body from this height up to the committed one.
    pub first_body_height: u64,
    /// Lower heights whose bodies the retention or the executor requires, and that are yet to be
    /// fetched. The node is not synced while there are any.
    pub backfill_heights: Option<Range<u64>>,
    /// Recent payload bytes per second from all peers.
    pub download_rate: f64,
    /// This node's site, and its traffic by site.
    pub sites: crate::SitesStatus,
    /// Connections that finished their handshake.
    pub peer_count: usize,
    /// Blocks that failed execution.
    pub invalid_blocks: Vec<BlockId>,
    /// The recorded chains, the heaviest first.
    pub chain_records: Vec<crate::ChainSummary>,
    /// Signing, and the anchor's signers.
    pub signers: SignersStatus,
    /// Totals since start.
    pub counters: Counters,
}

impl Status {
    /// Returns [`Status::downloaded_height`], or the committed height while the bodies that an
    /// executor had skipped are still missing.
    pub fn get_stored_height(&self) -> u64 {
        match self.committed.height + 1 < self.first_body_height {
            true => self.committed.height,
            false => self.downloaded_height,
        }
    }

    /// Returns the number of [`Status::backfill_heights`].
    pub fn count_backfill_blocks(&self) -> u64 {
        self.backfill_heights.as_ref().map_or(0, |heights| heights.end - heights.start)
    }
}

/// The state of a configured address or an inbound connection.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum PeerState {
    /// Being dialed or handshaking.
    Connecting,
    /// Connected.
    Connected,
    /// Waiting for its backoff to end, or for a free slot.
    Disconnected,
    /// Proven to misbehave.
    Banned,
    /// The node's own address.
    OwnAddress,
}

/// A snapshot of one peer.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct PeerStatus {
    /// The configured address, or the remote address of an inbound peer.
    pub address: String,
    /// The socket address behind `address`, once it is known.
    #[serde(default)]
    pub resolved_address: Option<SocketAddr>,
    /// Whether the peer dialed this node.
    pub inbound: bool,
    /// Whether it is connected, and has proved the fleet key.
    #[serde(default)]
    pub member: bool,
    /// Whether it is connected, and speaks the native protocol.
    #[serde(default)]
    pub native: bool,
    /// Whether `address` is the URL of a mirror.
    #[serde(default)]
    pub mirror: bool,
    /// The connection state.
    pub state: PeerState,
    /// Why the last connection ended or the peer was banned. May quote peer input.
    pub last_error: Option<String>,
    /// Height that the peer claims.
    pub claimed_height: u64,
    /// Height of the best verified header on the peer's chain.
    pub verified_height: u64,
    /// Estimated payload bytes per second.
    pub bytes_per_second: f64,
    /// Estimated round trip.
    pub round_trip_seconds: f64,
    /// Further TCP connections that the peer was asked for.
    #[serde(default)]
    pub subflow_count: usize,
    /// Bytes requested and not yet received.
    pub in_flight_bytes: u64,
    /// Payload bytes received on this connection.
    pub received_bytes: u64,
}

impl PeerStatus {
    /// Describes an outbound address from which nothing has been received.
    pub fn new(
        address: String,
        resolved_address: Option<SocketAddr>,
        state: PeerState,
        last_error: Option<String>,
    ) -> Self {
        let mirror = resolved_address.is_some_and(crate::is_mirror_address);
        Self {
            address,
            resolved_address: resolved_address.filter(|_| !mirror),
            mirror,
            inbound: false,
            member: false,
            native: false,
            state,
            last_error,
            claimed_height: 0,
            verified_height: 0,
            bytes_per_second: 0.0,
            round_trip_seconds: 0.0,
            subflow_count: 0,
            in_flight_bytes: 0,
            received_bytes: 0,
        }
    }
}
