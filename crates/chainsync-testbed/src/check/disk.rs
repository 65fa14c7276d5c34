//! The disk bounds of a pruned node and of the ledger, as `docs/guide/install.md` and
//! `docs/reference/ledger.md` give them.

use chainsync_core::{Anchor, Config};

use super::{HonestChain, NodeRecord};

/// Spare and partly used segments, and bodies that the built-in executor has yet to make durable.
const SEGMENT_ALLOWANCE_BYTES: u64 = 400_000_000;
/// The records of one block, besides its header.
const BLOCK_OVERHEAD_BYTES: u64 = 100;
/// A body is padded to a multiple of this length.
const PAGE_LENGTH: u64 = 4096;

/// The settings that bound a pruned node's disk use. Its quotas are the defaults.
#[derive(Clone, Copy, Debug)]
pub struct DiskSettings {
    /// The node's `retain_blocks`.
    pub retain_blocks: u64,
    /// Whether `relay_cache` applies.
    pub is_member: bool,
    /// The length of the chain's headers.
    pub header_length: u64,
    /// Whether the executor is the ledger, which saves less often.
    pub has_ledger: bool,
}

impl DiskSettings {
    fn compute_limit(&self, record: &NodeRecord, chain: &dyn HonestChain) -> u64 {
        let statuses = || record.samples.iter().map(|sample| &sample.status);
        let header_count = statuses().map(|status| status.header_height).max().unwrap_or(0);
        let committed_height = statuses().map(|status| status.committed_height).max().unwrap_or(0);
        let sum_retained_bytes = |branch, height: u64| {
            let pruned_height = height.saturating_sub(self.retain_blocks);
            let [low, high] = [pruned_height, height].map(|it| chain.sum_body_bytes(branch, it));
            Some(high? - low? + (height - pruned_height) * PAGE_LENGTH)
        };
        let retained_bytes = (0..chain.count_branches()).flat_map(|branch| {
            (1..=committed_height).filter_map(move |height| sum_retained_bytes(branch, height))
        });
        let defaults = Config::new(Anchor::default(), Vec::new());
        retained_bytes.max().unwrap_or(0)
            + defaults.staging_quota
            + if self.is_member { defaults.relay_cache } else { 0 }
            + header_count * (self.header_length + BLOCK_OVERHEAD_BYTES)
            + if self.has_ledger { chainsync::Ledger::MAX_UNSAVED_BYTES as u64 } else { 0 }
            + SEGMENT_ALLOWANCE_BYTES
    }
}

pub(super) fn find_excess_disk_use(record: &NodeRecord, chain: &dyn HonestChain) -> Option<String> {
    find_excess_ledger_state(record).or_else(|| find_excess_store(record, chain))
}

fn find_excess_ledger_state(record: &NodeRecord) -> Option<String> {
    let NodeRecord { peak_ledger_bytes: peak, max_account_count, ledger_memory_bytes, .. } =
        *record;
    let limit = match max_account_count {
        0 => 0,
        count => chainsync::Ledger::compute_max_disk_bytes(count, ledger_memory_bytes),
    };
    (peak > limit).then(|| format!("the ledger's state reached {peak} bytes; its bound is {limit}"))
}

fn find_excess_store(record: &NodeRecord, chain: &dyn HonestChain) -> Option<String> {
    let (peak, limit) =
        (record.peak_store_bytes, record.disk_settings?.compute_limit(record, chain));
    (peak > limit).then(|| format!("the pruned store reached {peak} bytes; its bound is {limit}"))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::check::tests::{FakeChain, build_record};
    use crate::check::{Rule, check_node};

    #[test]
    fn ledger_state_above_its_bound_is_a_violation() {
        let mut record = build_record(&[(1.0, 90)]);
        record.ledger_memory_bytes = 64_000_000;
        for (max_account_count, limit) in [(0, 0), (1000, 1_224_000), (1_000_000, 384_200_000)] {
            for (bytes, expected) in [(limit, None), (limit + 1, Some(Rule::DiskAboveLimit))] {
                (record.max_account_count, record.peak_ledger_bytes) = (max_account_count, bytes);
                assert_eq!(check_node(0, &record, &FakeChain).first().map(|it| it.rule), expected);
            }
        }
    }

    #[test]
    fn pruned_store_above_its_bound_is_a_violation() {
        let mut record = build_record(&[(1.0, 90)]);
        let settings = DiskSettings {
            retain_blocks: 10,
            is_member: false,
            header_length: 80,
            has_ledger: false,
        };
        let limit = 10 * (1000 + 4096) + 4_000_000_000 + 100 * 180 + 400_000_000;
        for (disk_settings, bytes, expected) in [
            (Some(settings), limit, None),
            (Some(settings), limit + 1, Some(Rule::DiskAboveLimit)),
            (Some(DiskSettings { is_member: true, ..settings }), limit + 1, None),
            (None, u64::MAX, None),
        ] {
            (record.disk_settings, record.peak_store_bytes) = (disk_settings, bytes);
            assert_eq!(check_node(0, &record, &FakeChain).first().map(|it| it.rule), expected);
        }
    }
}
