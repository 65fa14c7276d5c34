//! Divides the time to tip into the start-up, the steady rate and the tail.

use std::fmt;

use chainsync_testbed::report::Percentiles;
use serde::Serialize;

/// The parts of the chain's bytes at which the start-up ends, the steady phase is half over, and
/// the tail begins.
pub(super) const MILESTONE_FRACTIONS: [f64; 3] = [0.1, 0.5, 0.9];

/// Medians over the nodes that finished, each against its own bound.
#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
pub struct Phases {
    /// Time beyond the bound for the first tenth of the chain.
    pub startup_seconds: f64,
    /// The bound over the time from there to the last tenth.
    pub steady_rate: f64,
    /// The same for the first and the second half of that range.
    pub half_rates: [f64; 2],
    /// Time beyond the bound for the last tenth. It is negative if those bodies arrived earlier.
    pub tail_seconds: f64,
}

impl Phases {
    /// Each of `nodes` has its bound, the times of its milestones and its time to tip, in seconds.
    pub(super) fn compute(nodes: &[(f64, [f64; 3], f64)]) -> Option<Self> {
        let [start, middle, end] = MILESTONE_FRACTIONS;
        let find_median = |select: &dyn Fn(f64, [f64; 3], f64) -> f64| {
            Percentiles::compute(nodes.iter().map(|it| select(it.0, it.1, it.2))).p50
        };
        let compute_rate = |fraction: f64, first: usize, last: usize| {
            find_median(&|limit, times, _| fraction * limit / (times[last] - times[first]))
        };
        (!nodes.is_empty()).then(|| Self {
            startup_seconds: find_median(&|limit, times, _| times[0] - start * limit),
            steady_rate: compute_rate(end - start, 0, 2),
            half_rates: [compute_rate(middle - start, 0, 1), compute_rate(end - middle, 1, 2)],
            tail_seconds: find_median(&|limit, times, finish| {
                finish - times[2] - (1.0 - end) * limit
            }),
        })
    }
}

impl fmt::Display for Phases {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { startup_seconds, steady_rate, half_rates: [first, second], tail_seconds } = self;
        write!(
            formatter,
            "start-up {startup_seconds:+.1} s, steady rate {steady_rate:.3} \
             ({first:.3}, then {second:.3}), tail {tail_seconds:+.1} s"
        )
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn late_start_and_decaying_rate_are_reported_separately() {
        let phases = Phases::compute(&[(100.0, [15.0, 55.0, 135.0], 147.0)]).unwrap();
        let expected = "start-up +5.0 s, steady rate 0.667 (1.000, then 0.500), tail +2.0 s";
        assert_eq!(phases.to_string(), expected);
    }
}
