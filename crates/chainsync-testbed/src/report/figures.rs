//! The measurements of one node, and the worst of several.

use serde::Serialize;

use crate::check::{HonestChain, NodeRecord, Sample, Stall, compute_percentile};

/// The measurements of one node.
#[derive(Clone, Debug, Default, PartialEq, Serialize)]
pub struct Figures {
    /// From the node's first start to the outcome, downtime included.
    pub elapsed_seconds: f64,
    /// The lower bound of `docs/contributing/testbed.md`; `null` if no peer serves valid bodies.
    pub limit_seconds: f64,
    /// `limit_seconds / elapsed_seconds`; 0 unless the node reached the tip.
    pub efficiency: f64,
    /// The bound that also allows for outages and round trips.
    pub tight_limit_seconds: f64,
    /// `efficiency` for that bound.
    pub tight_efficiency: f64,
    /// Committed body bytes over `elapsed_seconds`.
    pub goodput_bytes_per_second: f64,
    /// Committed blocks over `elapsed_seconds`.
    pub blocks_per_second: f64,
    /// Commit rate over the last tenth of the bytes, divided by that over the first tenth.
    pub last_tenth_ratio: Option<f64>,
    /// The wait for the first commit.
    pub first_commit_seconds: Option<f64>,
    /// The longest wait between the first commit and the outcome.
    pub max_commit_gap_seconds: f64,
    /// The 99th percentile of those waits.
    pub p99_commit_gap_seconds: f64,
    /// The longest time from a restart to the next commit.
    pub max_recovery_seconds: f64,
    /// Starts after the first.
    pub restart_count: usize,
    /// The longest period in the state `stalled`.
    pub longest_stall: Option<Stall>,
    /// The kernel's figure.
    pub peak_rss_bytes: u64,
    /// With `cgroup_memory_limit`; includes the page cache.
    pub peak_cgroup_bytes: Option<u64>,
    /// User and system time.
    pub cpu_seconds: f64,
    /// `cpu_seconds` for each GB of committed bodies.
    pub cpu_seconds_per_gb: Option<f64>,
    /// The largest size of the data directory.
    pub peak_disk_bytes: u64,
    /// The node's own figure.
    pub peak_buffered_bytes: u64,
    /// Body bytes that honest scripted peers sent beyond one copy of each body, over committed body
    /// bytes. Real archives are not counted.
    pub redundant_ratio: f64,
    /// Bytes that hostile peers sent.
    pub hostile_bytes: u64,
    /// Body bytes that honest scripted peers sent, over one copy of the chain. The report has the
    /// sum over all nodes.
    pub source_egress_ratio: f64,
    /// Must be 0.
    pub honest_peers_banned: usize,
    /// Hostile peers that the node banned.
    pub hostile_peers_banned: usize,
    /// Corrupt records that the node fetched again.
    pub repair_count: u64,
    /// The final position.
    pub committed_height: u64,
    /// The hash there.
    pub committed_hash: String,
    /// The honest hash there.
    pub expected_hash: Option<String>,
}

/// Returns `None` if `denominator` is zero.
fn compute_ratio(numerator: f64, denominator: u64) -> Option<f64> {
    (denominator > 0).then(|| numerator / denominator as f64)
}

fn get_max(first: Option<f64>, second: Option<f64>) -> Option<f64> {
    first.into_iter().chain(second).reduce(f64::max)
}

impl Figures {
    /// Derives the figures from `record`. `chain_bytes` is the length of all honest bodies. The
    /// efficiency is zero unless the node reached the tip.
    pub(super) fn compute(
        record: &NodeRecord,
        chain: &dyn HonestChain,
        chain_bytes: u64,
        [limit_seconds, tight_limit_seconds]: [f64; 2],
        has_reached_tip: bool,
    ) -> Self {
        let status = record.get_measured_samples().last().map(|sample| &sample.status);
        let height = status.map_or(0, |status| status.committed_height);
        let branch = status.and_then(|status| chain.find_branch(status)).unwrap_or(0);
        let sum_bytes = |height: u64| chain.sum_body_bytes(branch, height).unwrap_or(0);
        let (committed_bytes, elapsed_seconds) =
            (sum_bytes(height), record.end_seconds - record.start_seconds);
        let gaps = record.compute_gaps();
        let compute_gap = |fraction: f64| {
            compute_percentile(gaps[1..].iter().map(|gap| gap.counted_seconds), fraction)
        };
        let first_commit = record.samples.iter().find(|it| it.status.committed_height > 0);
        let is_same_process = |a: &Sample, b: &Sample| a.restart_count == b.restart_count;
        let last_samples = record.samples.chunk_by(is_same_process).filter_map(<[Sample]>::last);
        let compute_efficiency =
            |limit| if has_reached_tip { limit / elapsed_seconds } else { 0.0 };
        Self {
            elapsed_seconds,
            limit_seconds,
            efficiency: compute_efficiency(limit_seconds),
            tight_limit_seconds,
            tight_efficiency: compute_efficiency(tight_limit_seconds),
            goodput_bytes_per_second: committed_bytes as f64 / elapsed_seconds,
            blocks_per_second: height as f64 / elapsed_seconds,
            last_tenth_ratio: record.compute_last_tenth_ratio(sum_bytes),
            first_commit_seconds: first_commit.map(|sample| sample.seconds - record.start_seconds),
            max_commit_gap_seconds: compute_gap(1.0).unwrap_or(0.0),
            p99_commit_gap_seconds: compute_gap(0.99).unwrap_or(0.0),
            max_recovery_seconds: record.compute_max_recovery().unwrap_or(0.0),
            restart_count: record.restart_times.len(),
            longest_stall: record.find_longest_stall(),
            peak_rss_bytes: record.peak_rss_bytes,
            peak_cgroup_bytes: record.peak_cgroup_bytes,
            cpu_seconds: record.cpu_seconds,
            cpu_seconds_per_gb: compute_ratio(record.cpu_seconds * 1e9, committed_bytes),
            peak_disk_bytes: record.peak_disk_bytes,
            peak_buffered_bytes: record.compute_peak_buffered_bytes(),
            redundant_ratio: compute_ratio(record.redundant_body_bytes as f64, committed_bytes)
                .unwrap_or(0.0),
            hostile_bytes: record.hostile_bytes,
            source_egress_ratio: compute_ratio(record.honest_body_bytes as f64, chain_bytes)
                .unwrap_or(0.0),
            honest_peers_banned: record.banned_honest_peers.len(),
            hostile_peers_banned: record.banned_hostile_peers.len(),
            repair_count: last_samples.map(|sample| sample.status.counters.repairs).sum(),
            committed_height: height,
            committed_hash: status.map(|it| it.committed_hash.clone()).unwrap_or_default(),
            expected_hash: chain.get_hash(branch, height),
        }
    }

    /// Returns the worse value of each field. The time, speed and position are all those of the
    /// node with the least efficiency or height, and `source_egress_ratio` is the sum.
    pub(super) fn merge_worst(self, other: Self) -> Self {
        let is_slower =
            (other.efficiency, other.committed_height) < (self.efficiency, self.committed_height);
        let (slow, fast) = if is_slower { (other, self) } else { (self, other) };
        let first_commits = slow.first_commit_seconds.zip(fast.first_commit_seconds);
        Self {
            first_commit_seconds: first_commits.map(|(first, second)| first.max(second)),
            tight_efficiency: slow.tight_efficiency.min(fast.tight_efficiency),
            ..slow.merge_resources(fast)
        }
    }

    /// Like [`Figures::merge_worst`], but keeps the time, speed and position of `self`.
    pub(super) fn merge_resources(self, other: Self) -> Self {
        let stalls = [&self.longest_stall, &other.longest_stall].into_iter().flatten();
        Self {
            max_commit_gap_seconds: self.max_commit_gap_seconds.max(other.max_commit_gap_seconds),
            p99_commit_gap_seconds: self.p99_commit_gap_seconds.max(other.p99_commit_gap_seconds),
            max_recovery_seconds: self.max_recovery_seconds.max(other.max_recovery_seconds),
            restart_count: self.restart_count.max(other.restart_count),
            longest_stall: stalls
                .max_by(|first, second| first.duration_seconds.total_cmp(&second.duration_seconds))
                .cloned(),
            peak_rss_bytes: self.peak_rss_bytes.max(other.peak_rss_bytes),
            peak_cgroup_bytes: self.peak_cgroup_bytes.max(other.peak_cgroup_bytes),
            cpu_seconds: self.cpu_seconds.max(other.cpu_seconds),
            cpu_seconds_per_gb: get_max(self.cpu_seconds_per_gb, other.cpu_seconds_per_gb),
            peak_disk_bytes: self.peak_disk_bytes.max(other.peak_disk_bytes),
            peak_buffered_bytes: self.peak_buffered_bytes.max(other.peak_buffered_bytes),
            redundant_ratio: self.redundant_ratio.max(other.redundant_ratio),
            hostile_bytes: self.hostile_bytes.max(other.hostile_bytes),
            source_egress_ratio: self.source_egress_ratio + other.source_egress_ratio,
            honest_peers_banned: self.honest_peers_banned.max(other.honest_peers_banned),
            hostile_peers_banned: self.hostile_peers_banned.min(other.hostile_peers_banned),
            repair_count: self.repair_count.max(other.repair_count),
            ..self
        }
    }
}
