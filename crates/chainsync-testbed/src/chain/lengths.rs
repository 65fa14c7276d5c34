//! The body length at each height.

use std::f64::consts::TAU;

use super::description::{ChainDescription, Distribution};
use super::random::derive_fraction;

/// Least length of a drawn body: enough random bytes to make all bodies distinct.
pub(super) const NEAR_EMPTY_LENGTH: u64 = 16;

/// Points on a curve like that of Bitcoin's block sizes: the fraction of the chain's height, and
/// the length as a multiple of the mean. Growth between two points is exponential.
const MAINNET_POINTS: [(f64, f64); 5] =
    [(0.0, 0.0003), (0.11, 0.001), (0.22, 0.14), (0.45, 1.12), (1.0, 2.24)];

/// A distribution with its parameters solved.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum BodyLengths {
    Fixed(u64),
    Lognormal { median: f64, max: u64 },
    Ramp { max: u64, last_height: u64 },
    Step { max: u64, last_empty_height: u64 },
    Mainnet { mean: u64, last_height: u64 },
}

impl BodyLengths {
    pub(super) fn new(description: &ChainDescription) -> Self {
        let (mean, max) = (description.body_size.mean.0, description.compute_max_body_length());
        let blocks = description.blocks;
        match description.body_size.distribution {
            Distribution::Fixed => Self::Fixed(mean),
            _ if mean == max => Self::Fixed(mean),
            Distribution::Lognormal => Self::Lognormal { median: solve_median(mean, max), max },
            Distribution::Ramp => Self::Ramp { max: 2 * mean, last_height: blocks },
            Distribution::Mainnet => Self::Mainnet { mean, last_height: blocks },
            Distribution::Step => {
                Self::Step { max, last_empty_height: blocks - (blocks * mean).div_ceil(max) }
            }
        }
    }

    /// Returns the length at `height` in the branch of `seed`.
    pub(super) fn compute_length(&self, seed: u64, height: u64) -> u64 {
        match *self {
            Self::Fixed(length) => length,
            Self::Lognormal { median, max } => {
                // The Box-Muller transform. The complement separates this stream from the bodies.
                let radius = (-2.0 * (1.0 - derive_fraction(!seed, 2 * height)).ln()).sqrt();
                let normal = radius * (TAU * derive_fraction(!seed, 2 * height + 1)).cos();
                ((median * normal.exp()) as u64).max(NEAR_EMPTY_LENGTH).min(max)
            }
            Self::Ramp { max, last_height } => {
                (max * height / (last_height + 1)).max(NEAR_EMPTY_LENGTH).min(max)
            }
            Self::Step { last_empty_height, .. } if height <= last_empty_height => 0,
            Self::Step { max, .. } => max,
            Self::Mainnet { mean, last_height } => {
                let position = (height as f64 / last_height as f64).min(1.0);
                let index = MAINNET_POINTS.partition_point(|point| point.0 < position).max(1);
                let [(start, low), (end, high)] = [index - 1, index].map(|it| MAINNET_POINTS[it]);
                let factor = low * (high / low).powf((position - start) / (end - start));
                let jitter = 0.6 + 0.8 * derive_fraction(!seed, height);
                ((mean as f64 * factor * jitter) as u64).max(NEAR_EMPTY_LENGTH).min(3 * mean)
            }
        }
    }
}

/// Finds by bisection the median at which the clamped distribution has `mean`.
fn solve_median(mean: u64, max: u64) -> f64 {
    const STEP: f64 = 0.05;
    let samples: Vec<_> = (-160..=160)
        .map(|index| f64::from(index) * STEP)
        .map(|normal| (normal.exp(), (-normal * normal / 2.0).exp() * STEP / TAU.sqrt()))
        .collect();
    let (mut low, mut high) = (mean as f64 / 2.0, max as f64 * 1000.0);
    for _ in 0..32 {
        let median = (low * high).sqrt();
        let terms = samples.iter().map(|(factor, mass)| (median * factor).min(max as f64) * mass);
        if terms.sum::<f64>() < mean as f64 {
            low = median;
        } else {
            high = median;
        }
    }
    // Rounding hides last-bit differences between math libraries.
    low.round()
}
