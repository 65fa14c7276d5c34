//! The promise checker: a pure function from what was observed to the promises that were broken.

mod block_tree;
mod disk;
mod idle_link;
mod outcome;
mod record;
#[cfg(test)]
pub(crate) mod tests;
mod timing;

use rayon::prelude::*;
use serde::Serialize;

pub use disk::DiskSettings;
pub use idle_link::{LinkSample, find_idle_link};
pub use outcome::{find_tip_time, is_stalled};
pub use record::{
    BodyObservation, HeaderObservation, HonestChain, NodeCounters, NodeRecord, NodeStatus, Sample,
};
pub use timing::{Gap, Stall, compute_percentile};

/// How far RSS, or a cgroup's charge, may exceed the memory budget.
pub const MEMORY_ALLOWANCE_BYTES: u64 = 64 << 20;

/// The longest wait for a commit while an honest peer is reachable.
pub const MAX_COMMIT_GAP_SECONDS: f64 = 30.0;

/// A way to break a promise.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Rule {
    /// The reported or stored height fell below an earlier one, without a wipe.
    HeightRegression,
    /// A committed hash is not the honest one, or does not descend from an earlier commit.
    WrongHash,
    /// A committed body is missing or is not the honest one.
    WrongBody,
    /// The executor's state is not that of the honest chain.
    WrongStateDigest,
    /// The stopped node's store is damaged.
    DamagedStore,
    /// `buffered_bytes` exceeded the budget.
    BufferedBytesAboveBudget,
    /// RSS exceeded the budget by more than [`MEMORY_ALLOWANCE_BYTES`].
    RssAboveLimit,
    /// A pruned node's store, or a ledger's state, exceeded its documented bound.
    DiskAboveLimit,
    /// The wait for the first commit exceeded [`MAX_COMMIT_GAP_SECONDS`].
    LateFirstCommit,
    /// A later gap exceeded [`MAX_COMMIT_GAP_SECONDS`].
    CommitGap,
    /// The link was idle while honest peers had missing blocks; see [`find_idle_link`].
    IdleLink,
    /// An honest peer was banned or no longer dialed.
    HonestPeerBanned,
    /// The node exited by itself, or did not stop cleanly on SIGTERM.
    UnexpectedExit,
}

/// A broken promise.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct Violation {
    /// The node's index.
    pub node: usize,
    /// The rule that was broken.
    pub rule: Rule,
    /// The first observation that breaks it.
    pub evidence: String,
}

/// Returns the first violation of each rule by the node with index `node`.
pub fn check_node(node: usize, record: &NodeRecord, chain: &dyn HonestChain) -> Vec<Violation> {
    let gaps = record.compute_gaps();
    let banned_peer = record.banned_honest_peers.first_key_value();
    let results = [
        (Rule::HeightRegression, find_height_regression(record)),
        (Rule::WrongHash, find_wrong_commit(record, chain).or(find_wrong_header(record, chain))),
        (Rule::WrongBody, find_wrong_body(record, chain)),
        (Rule::WrongStateDigest, find_wrong_state_digest(record, chain)),
        (Rule::DamagedStore, record.store_errors.first().cloned()),
        (Rule::BufferedBytesAboveBudget, find_excess_buffering(record)),
        (Rule::RssAboveLimit, find_excess_rss(record)),
        (Rule::DiskAboveLimit, disk::find_excess_disk_use(record, chain)),
        (Rule::LateFirstCommit, find_long_gap(&gaps[..1])),
        (Rule::CommitGap, find_long_gap(&gaps[1..])),
        (Rule::HonestPeerBanned, banned_peer.map(|(name, cause)| format!("{name}: {cause}"))),
        (Rule::UnexpectedExit, record.unexpected_exit.clone()),
    ];
    let build = |(rule, evidence): (Rule, Option<String>)| {
        Some(Violation { node, rule, evidence: evidence? })
    };
    results.into_iter().filter_map(build).collect()
}

/// Applies [`Rule::IdleLink`] to a node that must commit `target_height`, given the `supply` of
/// [`find_idle_link`].
pub fn check_link(
    node: usize,
    record: &NodeRecord,
    chain: &dyn HonestChain,
    target_height: u64,
    supply: &[(f64, f64)],
) -> Option<Violation> {
    let sum_bytes = |height: u64| chain.sum_body_bytes(0, height.min(target_height)).unwrap_or(0);
    let convert = |Sample { seconds, status, .. }: &Sample| LinkSample {
        seconds: *seconds,
        received_bytes: status.counters.header_bytes + status.counters.body_bytes,
        height_sum: status.header_height + status.downloaded_height,
        missing_bytes: sum_bytes(target_height).saturating_sub(sum_bytes(status.downloaded_height)),
    };
    let samples: Vec<_> = record.samples.iter().map(convert).collect();
    let evidence = find_idle_link(&samples, supply)?;
    Some(Violation { node, rule: Rule::IdleLink, evidence })
}

fn find_height_regression(record: &NodeRecord) -> Option<String> {
    let reported = record.samples.windows(2).find_map(|pair| {
        let (before, after) = (pair[0].status.committed_height, pair[1].status.committed_height);
        (after < before && pair[0].wipe_count == pair[1].wipe_count).then(|| {
            format!("committed_height fell from {before} to {after} at {:.2} s", pair[1].seconds)
        })
    });
    reported.or_else(|| {
        let (last, stored) =
            (record.samples.last()?.status.committed_height, record.stored_height?);
        (stored < last).then(|| format!("the node reported height {last}; its store has {stored}"))
    })
}

/// All commits between two wipes must lie on one honest branch.
fn find_wrong_commit(record: &NodeRecord, chain: &dyn HonestChain) -> Option<String> {
    let mut periods =
        record.samples.chunk_by(|first, second| first.wipe_count == second.wipe_count);
    periods.find_map(|samples| {
        let mut branches: Vec<usize> = (0..chain.count_branches()).collect();
        samples.iter().find_map(|Sample { seconds, status, .. }| {
            let previous_branch = branches[0];
            branches.retain(|branch| chain.has_committed_block(*branch, status));
            branches.is_empty().then(|| {
                let NodeStatus { committed_height: height, committed_hash: hash, .. } = status;
                let expected =
                    chain.get_hash(previous_branch, *height).unwrap_or("no block".into());
                format!(
                    "committed {hash:?} at height {height} at {seconds:.2} s; expected {expected}"
                )
            })
        })
    })
}

fn find_wrong_header(record: &NodeRecord, chain: &dyn HonestChain) -> Option<String> {
    record.headers.iter().find_map(|HeaderObservation { source, height, hash }| {
        let mut honest = (0..chain.count_branches()).filter_map(|it| chain.get_hash(it, *height));
        match hash {
            Ok(hash) if honest.any(|expected| expected == *hash) => None,
            Ok(hash) => Some(format!("{source} has {hash:?} at height {height}, which is forged")),
            Err(cause) => Some(format!("{source} lacks the header at height {height}: {cause}")),
        }
    })
}

fn find_wrong_body(record: &NodeRecord, chain: &dyn HonestChain) -> Option<String> {
    record.bodies.par_iter().find_map_first(|BodyObservation { source, height, fingerprint }| {
        let branches = (0..chain.count_branches()).rev();
        let mut honest = branches.filter_map(|it| chain.compute_body_fingerprint(it, *height));
        match fingerprint {
            Ok(actual) if honest.any(|expected| expected == *actual) => None,
            Ok(_) => Some(format!("the body at height {height} in {source} is not the honest one")),
            Err(cause) => Some(format!("{source} lacks the body at height {height}: {cause}")),
        }
    })
}

fn find_wrong_state_digest(record: &NodeRecord, chain: &dyn HonestChain) -> Option<String> {
    record.samples.iter().find_map(|Sample { seconds, status, .. }| {
        let NodeStatus { executed_height: height, state_digest: digest, .. } = status;
        let is_expected = |branch: usize| digest.is_some() && chain.get_state_digest(branch, *height) == *digest;
        // Until its executor has started, a node has no state to report.
        let is_starting = digest.is_none() && *height == 0;
        (!is_starting && !(0..chain.count_branches()).any(is_expected)).then(|| {
            let expected = chain.get_state_digest(0, *height);
            format!("state_digest is {digest:?} at height {height} at {seconds:.2} s; expected {expected:?}")
        })
    })
}

fn find_excess_buffering(record: &NodeRecord) -> Option<String> {
    let (peak, budget) = (record.compute_peak_buffered_bytes(), record.memory_budget_bytes);
    (peak > budget).then(|| format!("buffered_bytes reached {peak}; the budget is {budget}"))
}

fn find_excess_rss(record: &NodeRecord) -> Option<String> {
    let (peak, limit) = (
        record.peak_rss_bytes,
        record.memory_budget_bytes + record.ledger_memory_bytes + MEMORY_ALLOWANCE_BYTES,
    );
    (peak > limit).then(|| format!("RSS reached {peak} bytes; the budget plus 64 MiB is {limit}"))
}

fn find_long_gap(gaps: &[Gap]) -> Option<String> {
    let gap = gaps.iter().find(|gap| gap.counted_seconds > MAX_COMMIT_GAP_SECONDS)?;
    Some(format!(
        "committed_height stayed at {} from {:.2} s to {:.2} s; a commit was due for {:.2} s of that",
        gap.height, gap.interval.start, gap.interval.end, gap.counted_seconds
    ))
}

impl NodeRecord {
    /// Returns the highest figure that the node reported, as a current value or as its own peak.
    pub fn compute_peak_buffered_bytes(&self) -> u64 {
        let statuses = self.samples.iter().map(|sample| &sample.status);
        statuses.map(|it| it.buffered_bytes.max(it.peak_buffered_bytes)).max().unwrap_or(0)
    }
}
