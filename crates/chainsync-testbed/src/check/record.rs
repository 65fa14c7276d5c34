//! What the runner observed about one node. Times are seconds since the nodes' first start.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use chainsync_core::{Bottleneck, SyncState};
use serde::Deserialize;

/// The part of `/status` that the testbed reads. Other fields are ignored, so that the binary of
/// another commit can be measured.
#[derive(Clone, Debug, Deserialize)]
#[allow(missing_docs, reason = "the node's HTTP API defines the fields")]
pub struct NodeStatus {
    pub state: SyncState,
    pub stall_reason: Option<String>,
    pub stall_code: Option<String>,
    pub bottleneck: Bottleneck,
    pub committed_height: u64,
    pub committed_hash: String,
    pub executed_height: u64,
    pub state_digest: Option<String>,
    pub downloaded_height: u64,
    pub header_height: u64,
    pub buffered_bytes: u64,
    pub peak_buffered_bytes: u64,
    pub counters: NodeCounters,
}

/// The node's own totals since its latest start.
#[derive(Clone, Copy, Debug, Default, Deserialize)]
pub struct NodeCounters {
    /// Header payload bytes received.
    pub header_bytes: u64,
    /// Body payload bytes received.
    pub body_bytes: u64,
    /// Stored headers and bodies that were found corrupt and fetched again.
    pub repairs: u64,
}

/// One reply to `/status`, with the operating system's figures at that time.
#[derive(Clone, Debug)]
pub struct Sample {
    /// When the reply arrived.
    pub seconds: f64,
    /// Restarts before the process that replied.
    pub restart_count: usize,
    /// Wipes before the process that replied.
    pub wipe_count: usize,
    /// Resident set size.
    pub rss_bytes: u64,
    /// CPU time of all the node's processes so far.
    pub cpu_seconds: f64,
    /// The reply.
    pub status: NodeStatus,
}

impl Sample {
    /// Whether the node reports a stall together with its reason.
    pub fn is_stalled(&self) -> bool {
        let has_reason = self.status.stall_reason.as_ref().is_some_and(|text| !text.is_empty());
        self.status.state == SyncState::Stalled && has_reason
    }
}

/// A committed body as the node served or stored it.
#[derive(Clone, Debug)]
pub struct BodyObservation {
    /// Where the body was read: `/blocks` or the store.
    pub source: &'static str,
    /// The block's height.
    pub height: u64,
    /// The hash of the bytes, or why a body that must be there could not be read.
    pub fingerprint: Result<blake3::Hash, String>,
}

/// A committed header as the node served or stored it.
#[derive(Clone, Debug)]
pub struct HeaderObservation {
    /// Where the header was read: `/headers` or the store.
    pub source: &'static str,
    /// The block's height.
    pub height: u64,
    /// The hash in the chain's usual spelling, or why the header could not be read.
    pub hash: Result<String, String>,
}

/// Everything observed about one node.
#[derive(Clone, Debug, Default)]
pub struct NodeRecord {
    /// The configured memory budget.
    pub memory_budget_bytes: u64,
    /// The configured `ledger_memory`; 0 without a ledger.
    pub ledger_memory_bytes: u64,
    /// When its first process started.
    pub start_seconds: f64,
    /// Whether an event killed it, and none restarts it.
    pub is_killed_for_good: bool,
    /// In a fleet whose chain grows, each change of `downloaded_height` in `/unconfirmed/events`.
    pub arrivals: Vec<crate::report::Arrival>,
    /// When the node reached its outcome, or the end of the run.
    pub end_seconds: f64,
    /// In order of time.
    pub samples: Vec<Sample>,
    /// Ordered, disjoint times in which no commit could be expected.
    pub excluded_intervals: Vec<Range<f64>>,
    /// When each restart began.
    pub restart_times: Vec<f64>,
    /// How the node exited, if it did so by itself or failed to stop on SIGTERM.
    pub unexpected_exit: Option<String>,
    /// The kernel's high-water mark over all the node's processes.
    pub peak_rss_bytes: u64,
    /// Highest charge to the node's cgroup, page cache included.
    pub peak_cgroup_bytes: Option<u64>,
    /// Most space that the data directory took.
    pub peak_disk_bytes: u64,
    /// The same without unproven headers and the ledger, which have their own bounds.
    pub peak_store_bytes: u64,
    /// Most space that the ledger's state took.
    pub peak_ledger_bytes: u64,
    /// The most accounts that the chain can have opened; 0 without a ledger.
    pub max_account_count: u64,
    /// Present if the node prunes.
    pub disk_settings: Option<super::DiskSettings>,
    /// CPU time of all the node's processes up to the outcome.
    pub cpu_seconds: f64,
    /// Body bytes that honest scripted peers sent to this node.
    pub honest_body_bytes: u64,
    /// The part of `honest_body_bytes` beyond one copy of each body.
    pub redundant_body_bytes: u64,
    /// All bytes that hostile peers sent to this node.
    pub hostile_bytes: u64,
    /// Honest peers and other nodes that the node banned or stopped dialing, with the evidence.
    pub banned_honest_peers: BTreeMap<String, String>,
    /// Hostile peers that the node banned.
    pub banned_hostile_peers: BTreeSet<String>,
    /// Committed bodies that were read back.
    pub bodies: Vec<BodyObservation>,
    /// Committed headers that were read back.
    pub headers: Vec<HeaderObservation>,
    /// The committed height in the store after the node stopped.
    pub stored_height: Option<u64>,
    /// What `chainsync verify`, or opening the store, reported as damage.
    pub store_errors: Vec<String>,
}

/// The generator's knowledge. Branch `n` is the honest chain after the first `n` reorgs; every
/// method returns `None` above the branch's tip.
pub trait HonestChain: Sync {
    /// One more than the number of reorgs.
    fn count_branches(&self) -> usize;

    /// Returns a block's hash in the chain's usual spelling.
    fn get_hash(&self, branch: usize, height: u64) -> Option<String>;

    /// Returns the built-in executor's state after a block, in hex.
    fn get_state_digest(&self, branch: usize, height: u64) -> Option<String>;

    /// Returns the hash of a body's bytes.
    fn compute_body_fingerprint(&self, branch: usize, height: u64) -> Option<blake3::Hash>;

    /// Returns the length of all bodies up to `height`.
    fn sum_body_bytes(&self, branch: usize, height: u64) -> Option<u64>;

    /// Returns the latest branch that has the sample's committed block.
    fn find_branch(&self, status: &NodeStatus) -> Option<usize> {
        (0..self.count_branches()).rfind(|branch| self.has_committed_block(*branch, status))
    }

    /// Whether `branch` has the sample's committed block.
    fn has_committed_block(&self, branch: usize, status: &NodeStatus) -> bool {
        self.get_hash(branch, status.committed_height).as_ref() == Some(&status.committed_hash)
    }
}
