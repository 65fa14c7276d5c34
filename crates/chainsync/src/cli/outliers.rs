//! Finds the nodes of a fleet that are configured unlike the others, or get their blocks later.

use std::collections::BTreeMap;

use chainsync::api::{Arrival, TrustDocument};

/// The last arrivals of a node that are compared, and the fewest that give a result.
const MAX_SAMPLE_COUNT: usize = 32;
const MIN_SAMPLE_COUNT: usize = 3;
/// A node is slow if its delay exceeds both this, and this multiple of the fleet's usual deviation.
const MIN_SLOW_MILLISECONDS: i64 = 100;
const SLOW_FACTOR: i64 = 4;

/// Of two values in the middle, returns the lower.
fn find_median(values: impl Iterator<Item = i64>, min_count: usize) -> Option<i64> {
    let mut values = Vec::from_iter(values);
    let index = values.len().checked_sub(1).filter(|_| values.len() >= min_count)? / 2;
    Some(*values.select_nth_unstable(index).1)
}

/// Returns when a node first had the block at `height`, if its `arrivals` cover that.
fn find_arrival_time(arrivals: &[Arrival], height: u64) -> Option<i64> {
    let index = arrivals.partition_point(|it| it.height < height);
    let arrival = arrivals.get(index).filter(|it| index > 0 || it.height == height)?;
    arrival.unix_milliseconds.try_into().ok()
}

/// Returns for each node how many milliseconds after the fleet's median it usually gets a block.
pub(super) fn compute_delays(fleet: &[&[Arrival]]) -> Vec<Option<i64>> {
    let mut medians = BTreeMap::new();
    let mut compute_delay = |arrivals: &[Arrival]| {
        let delays = arrivals.iter().rev().take(MAX_SAMPLE_COUNT).filter_map(
            |&Arrival { height, .. }| {
                let times = fleet.iter().filter_map(|other| find_arrival_time(other, height));
                let median = *medians.entry(height).or_insert_with(|| find_median(times, 2));
                Some(find_arrival_time(arrivals, height)? - median?)
            },
        );
        find_median(delays, MIN_SAMPLE_COUNT)
    };
    fleet.iter().map(|arrivals| compute_delay(arrivals)).collect()
}

/// Returns the greatest of `delays` that is not worth a warning.
pub(super) fn compute_delay_limit(delays: &[Option<i64>]) -> i64 {
    let deviation = find_median(delays.iter().flatten().map(|delay| delay.abs()), 1);
    deviation.unwrap_or(0).saturating_mul(SLOW_FACTOR).max(MIN_SLOW_MILLISECONDS)
}

/// Describes how `own` departs from `fleet`, which includes it. In a tie, both sides do.
pub(super) fn describe_drift(own: &TrustDocument, fleet: &[&TrustDocument]) -> Vec<String> {
    let is_minority = |is_equal: fn(&TrustDocument, &TrustDocument) -> bool| {
        2 * fleet.iter().filter(|other| is_equal(own, other)).count() <= fleet.len()
    };
    let warnings = [
        (own.lacks_members(), "no member is connected"),
        (
            is_minority(|left, right| left.fleet_key_fingerprints == right.fleet_key_fingerprints),
            "its fleet keys are not those of most nodes",
        ),
        (
            is_minority(|left, right| left.signers_fingerprint == right.signers_fingerprint),
            "its signers or their quorum are not those of most nodes",
        ),
        (
            own.signers_fingerprint.is_some()
                && fleet.iter().any(|it| it.revoked_height > own.revoked_height),
            "it has missed a rewind, and accepts revoked signatures",
        ),
    ];
    warnings.into_iter().filter(|it| it.0).map(|it| it.1.into()).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn late_node_stands_out_even_if_it_reports_other_heights() {
        let list_arrivals = |heights: std::ops::Range<u64>, step, delay| {
            let create_arrival =
                |height| Arrival { height, unix_milliseconds: 1000 * height + delay };
            Vec::from_iter(heights.step_by(step).map(create_arrival))
        };
        let fleet = [
            (0..50, 1, 90),
            (0..50, 1, 100),
            (20..50, 1, 110),
            (0..50, 1, 100),
            (1..48, 3, 400),
            (0..0, 1, 0),
        ];
        let fleet = fleet.map(|(heights, step, delay)| list_arrivals(heights, step, delay));
        let delays = compute_delays(&fleet.each_ref().map(Vec::as_slice));
        assert_eq!(delays, [Some(-10), Some(0), Some(10), Some(0), Some(300), None]);
        assert_eq!(compute_delay_limit(&delays), MIN_SLOW_MILLISECONDS);
        assert_eq!(compute_delay_limit(&[Some(-80), Some(0), Some(90)]), 320);
    }
}
