//! The JSON documents of the HTTP API. Hashes are in the chain's usual hex spelling.

use chainsync_core::{
    BlockId, BootstrapState, BootstrapStatus, Bottleneck, Chain, ChainOrigin, ChainSummary,
    Counters, SignersStatus, SitesStatus, SnapshotProgress, Status, SyncState,
};
use serde::{Deserialize, Serialize};

use super::TrustDocument;
use crate::{CorruptionStatus, FullNodeStatus, NodeStatus, StoredHeader};

/// The reply to `GET /status`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct StatusDocument {
    /// The node's release.
    pub version: Option<String>,
    /// The overall state.
    pub state: SyncState,
    /// The cause of a stall and the blocking height, as a sentence.
    pub stall_reason: Option<String>,
    /// The cause of a stall, as a stable name.
    pub stall_code: Option<String>,
    /// Why the block above `commit_limit` waits, as a sentence, if too few sources confirm it.
    pub hold_reason: Option<String>,
    /// What limits the sync rate now.
    pub bottleneck: Bottleneck,
    /// Height of the last durable commit. Never decreases.
    pub committed_height: u64,
    /// Hash of the block at `committed_height`.
    pub committed_hash: String,
    /// Highest block that may be committed now.
    pub commit_limit: u64,
    /// Highest block that the executor accepted.
    pub executed_height: u64,
    /// The built-in executor's state at `executed_height`, in hex.
    pub state_digest: Option<String>,
    /// Height of the highest snapshot that the executor has exported.
    pub snapshot_height: Option<u64>,
    /// That snapshot's id, in hex.
    pub snapshot_id: Option<String>,
    /// Present if the executor was empty in this process, with `bootstrap = "snapshot"`.
    pub bootstrap: Option<BootstrapDocument>,
    /// Every body from the committed height up to this one is verified and written.
    pub downloaded_height: u64,
    /// Height of the most-work verified header.
    pub header_height: u64,
    /// Age of the last header of the selected, anchored chain.
    #[serde(default)]
    pub tip_age_seconds: u64,
    /// The node holds every body from this height up to the committed one.
    pub first_body_height: u64,
    /// Bodies below `first_body_height` that the node requires and has yet to fetch.
    #[serde(default)]
    pub backfill_blocks: u64,
    /// Bytes of the memory budget in use.
    pub buffered_bytes: u64,
    /// High-water mark of `buffered_bytes`.
    pub peak_buffered_bytes: u64,
    /// The memory budget.
    pub memory_budget_bytes: u64,
    /// Recent payload rate from all peers.
    pub download_bytes_per_second: f64,
    /// Time to reach `commit_limit` at the recent commit rate, while syncing.
    pub eta_seconds: Option<u64>,
    /// Connections that finished their handshake.
    pub peer_count: usize,
    /// Blocks that failed execution.
    pub invalid_blocks: Vec<BlockReference>,
    /// The fields `signing_key`, `signed_height` and `signers`.
    #[serde(flatten)]
    pub signers: SignersStatus,
    /// The fields `site` and `site_bytes`.
    #[serde(flatten)]
    pub sites: SitesStatus,
    /// The fields `member_count`, `anchor_height`, `revoked_height` and the fingerprints.
    #[serde(flatten)]
    pub trust: Option<TrustDocument>,
    /// The corruption found in the store.
    #[serde(default)]
    pub corruption: CorruptionStatus,
    /// Present if the node is a sidecar.
    pub full_node: Option<FullNodeStatus>,
    /// Totals since start.
    pub counters: Counters,
}

/// The start of an executor from a snapshot.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct BootstrapDocument {
    /// The current step.
    pub state: BootstrapState,
    /// The height of the chosen snapshot.
    pub height: Option<u64>,
    /// Its id, in hex.
    pub id: Option<String>,
    /// The fields `total_bytes`, `received_bytes`, `imported_bytes` and `peer_count`.
    #[serde(flatten)]
    pub progress: SnapshotProgress,
    /// Time to the end of the import.
    pub eta_seconds: Option<u64>,
}

impl From<BootstrapStatus> for BootstrapDocument {
    fn from(BootstrapStatus { state, snapshot, progress, eta_seconds }: BootstrapStatus) -> Self {
        let (height, id) =
            snapshot.map(|it| (it.block.height, hex::encode(it.manifest_hash))).unzip();
        Self { state, height, id, progress, eta_seconds }
    }
}

/// A block's height and hash.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct BlockReference {
    /// The block's height.
    pub height: u64,
    /// The block's hash.
    pub hash: String,
}

/// An item of the reply to `GET /chain-records`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ChainRecordDocument {
    /// The hash of the chain's last header, or `unknown`.
    pub tip: String,
    /// That header's height.
    pub height: Option<u64>,
    /// The chain's total work, in hex.
    pub total_work: String,
    /// The height up to which it is known to have this node's headers.
    pub shared_height: u64,
    /// Why the chain counts: `any_peer`, `source`, `unknown_source` or `forked_sources`.
    pub origin: String,
}

impl ChainRecordDocument {
    /// Describes each of `records`, which are of `chain`.
    pub fn from_records(records: &[ChainSummary], chain: &dyn Chain) -> Vec<Self> {
        let describe_record = |record: &ChainSummary| Self {
            tip: record.format_tip(chain),
            height: record.tip.map(|tip| tip.height),
            total_work: format!("{:#x}", record.work),
            shared_height: record.fork.shared_height,
            origin: String::from(match record.origin {
                ChainOrigin::AnyPeer => "any_peer",
                ChainOrigin::Source(_) => "source",
                ChainOrigin::UnknownSource => "unknown_source",
                ChainOrigin::ForkedSources => "forked_sources",
            }),
        };
        records.iter().map(describe_record).collect()
    }
}

/// The reply to `GET /headers/{height}`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct HeaderDocument {
    /// The block's height.
    pub height: u64,
    /// The block's hash.
    pub hash: String,
    /// The parent's hash.
    pub parent_hash: String,
    /// Seconds since the Unix epoch.
    pub timestamp: u64,
    /// Work of this header and its ancestors, in hex.
    pub total_work: String,
    /// The raw header in hex.
    pub header: String,
    /// False if a reorg may still replace the block.
    pub confirmed: bool,
}

/// The reply to `GET /unconfirmed`, and the data of a `tip` event.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct UnconfirmedDocument {
    /// Blocks above this height are unconfirmed.
    pub committed_height: u64,
    /// Highest block that may be committed now.
    pub commit_limit: u64,
    /// Bodies are available up to this height.
    pub downloaded_height: u64,
    /// The last header of the most-work anchored chain.
    pub tip: BlockReference,
}

/// The data of a `reorg` event.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReorgDocument {
    /// Every unconfirmed block above this height must be discarded.
    pub fork_height: u64,
}

/// The body of an error reply.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ErrorDocument {
    /// The cause.
    pub error: String,
}

impl BlockReference {
    pub(super) fn new(block: &BlockId, chain: &dyn Chain) -> Self {
        Self { height: block.height, hash: chain.format_hash(&block.hash) }
    }
}

impl StatusDocument {
    pub(super) fn new(
        status: &NodeStatus,
        chain: &dyn Chain,
        eta_seconds: Option<u64>,
        trust: TrustDocument,
    ) -> Self {
        let sync = &status.sync;
        let invalid_blocks = sync.invalid_blocks.iter();
        Self {
            version: Some(env!("CARGO_PKG_VERSION").into()),
            state: sync.state,
            stall_reason: sync.stall_reason.as_ref().map(ToString::to_string),
            stall_code: sync.stall_reason.as_ref().map(|reason| reason.code().to_owned()),
            hold_reason: sync.hold_reason.as_ref().map(ToString::to_string),
            bottleneck: sync.bottleneck,
            committed_height: sync.committed.height,
            committed_hash: chain.format_hash(&sync.committed.hash),
            commit_limit: sync.commit_limit,
            executed_height: status.execution.executed_height,
            snapshot_height: status.snapshot.as_ref().map(|it| it.block.height),
            snapshot_id: status.snapshot.as_ref().map(|it| hex::encode(it.compute_id())),
            bootstrap: sync.bootstrap.map(Into::into),
            state_digest: status.execution.state_digest.map(hex::encode),
            downloaded_height: sync.get_stored_height(),
            header_height: sync.header_height,
            tip_age_seconds: sync.tip_age_seconds,
            first_body_height: sync.first_body_height,
            backfill_blocks: sync.count_backfill_blocks(),
            buffered_bytes: status.buffered_bytes as u64,
            peak_buffered_bytes: status.peak_buffered_bytes as u64,
            memory_budget_bytes: status.memory_budget_bytes as u64,
            download_bytes_per_second: sync.download_rate,
            eta_seconds,
            peer_count: sync.peer_count,
            invalid_blocks: invalid_blocks.map(|block| BlockReference::new(block, chain)).collect(),
            signers: sync.signers.clone(),
            sites: sync.sites.clone(),
            trust: Some(trust),
            corruption: status.corruption,
            full_node: status.full_node.clone(),
            counters: sync.counters,
        }
    }
}

impl HeaderDocument {
    pub(super) fn new(header: &StoredHeader, chain: &dyn Chain) -> Self {
        let fields = chain.parse_header(&header.bytes);
        Self {
            height: header.id.height,
            hash: chain.format_hash(&header.id.hash),
            parent_hash: chain.format_hash(&fields.parent),
            timestamp: fields.timestamp,
            total_work: format!("{:#x}", header.total_work),
            header: hex::encode(&header.bytes),
            confirmed: header.is_committed,
        }
    }
}

impl UnconfirmedDocument {
    pub(super) fn new(status: &Status, chain: &dyn Chain) -> Self {
        Self {
            committed_height: status.committed.height,
            commit_limit: status.commit_limit,
            downloaded_height: status.get_stored_height().min(status.offered_tip.height),
            tip: BlockReference::new(&status.offered_tip, chain),
        }
    }
}
