//! The random choices and scenario tables that all workloads use.

use std::ops::RangeInclusive;

use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

/// Bytes per second.
pub(super) const MEGABIT: f64 = 125_000.0;
/// The length of a native header, which is the longer kind.
const HEADER_LENGTH: f64 = 250.0;
/// Bounds the time that generating one chain takes.
const MAX_BLOCK_COUNT: f64 = 200_000.0;
/// With fewer blocks, the drawn lengths do not sum to the intended bound.
const MIN_BLOCK_COUNT: f64 = 200.0;
/// An adequately fast peer sends all headers in this time, and the largest body in this time. The
/// rest of the 20 s of the progress promise is for round trips.
const MAX_TRANSFER_SECONDS: f64 = 6.0;
const CONFIRMATION_DEPTH: f64 = 6.0;

/// The source of one workload's choices.
#[derive(Debug)]
pub(super) struct Draw {
    pub rng: StdRng,
    pub bound_seconds: f64,
}

/// A drawn chain.
#[derive(Debug)]
pub(super) struct Chain {
    pub protocol: &'static str,
    pub distribution: &'static str,
    pub block_count: f64,
    pub confirmation_depth: f64,
    pub mean_length: f64,
    pub max_length: f64,
}

impl Draw {
    pub(super) fn new(seed: u64, bound_seconds: f64) -> Self {
        Self { rng: StdRng::seed_from_u64(seed), bound_seconds }
    }

    pub(super) fn draw_log_uniform(&mut self, range: RangeInclusive<f64>) -> f64 {
        self.rng.random_range(range.start().ln()..=range.end().ln()).exp()
    }

    pub(super) fn choose_item<T: Copy>(&mut self, items: &[T]) -> T {
        items[self.rng.random_range(0..items.len())]
    }

    /// Returns a fraction of the bound as a TOML value.
    pub(super) fn draw_time(&mut self, fractions: RangeInclusive<f64>) -> String {
        format_seconds(self.bound_seconds * self.rng.random_range(fractions))
    }

    /// Returns an `[[events]]` table that starts in the first half of the bound and lasts up to a
    /// fifth of it.
    pub(super) fn draw_event(&mut self, action: &str, target: &str, other_keys: &str) -> String {
        let (at, duration) = (self.draw_time(0.05..=0.5), self.draw_time(0.01..=0.2));
        format!(
            "\n[[events]]\nat = {at}\naction = \"{action}\"\ntarget = \"{target}\"\n\
             duration = {duration}\n{other_keys}"
        )
    }

    /// Draws a chain that takes the bound at `rate`, and for which a peer of `peer_rate` at
    /// `round_trip` is adequately fast. Bodies are longer than `min_mean_length` if they can be.
    pub(super) fn draw_chain(
        &mut self,
        rate: f64,
        (peer_rate, round_trip): (f64, f64),
        min_mean_length: f64,
    ) -> Chain {
        let bytes = rate * self.bound_seconds;
        let max_count = MAX_BLOCK_COUNT.min(MAX_TRANSFER_SECONDS * peer_rate / HEADER_LENGTH);
        let max_serial_count = max_count.min(2000.0 * MAX_TRANSFER_SECONDS / round_trip);
        let (protocol, protocol_limit, max_count) = match self.rng.random_bool(0.5) {
            true if bytes / max_serial_count < 500e3 => ("bitcoin", 1e6, max_serial_count),
            _ => ("native", 32e6, max_count),
        };
        let distribution = self.choose_item(&["fixed", "lognormal", "lognormal", "ramp", "step"]);
        let limit = (MAX_TRANSFER_SECONDS * peer_rate).min(protocol_limit).min(bytes / 20.0);
        let max_mean = (if distribution == "fixed" { limit } else { limit / 2.0 })
            .min(bytes / MIN_BLOCK_COUNT);
        let min_mean = min_mean_length.max(bytes / max_count).min(max_mean);
        let mean_length = self.draw_log_uniform(min_mean..=max_mean).floor();
        let factor = match distribution {
            "fixed" => 1.0,
            "ramp" => 2.0,
            _ => self.draw_log_uniform(2.0..=64.0),
        };
        let block_count = (bytes / mean_length).min(max_count).ceil() + CONFIRMATION_DEPTH;
        let max_length = (factor * mean_length).min(limit).floor();
        let confirmation_depth = CONFIRMATION_DEPTH;
        Chain { protocol, distribution, block_count, confirmation_depth, mean_length, max_length }
    }

    /// Returns the keys of `[node]` that set the anchor.
    pub(super) fn draw_anchor(&mut self, chain: &Chain) -> String {
        let kind = self.choose_item(&["min-work", "checkpoint", "checkpoint-list"]);
        let height = (chain.block_count * self.rng.random_range(0.05..=0.95)).ceil();
        format!("anchor = \"{kind}\"\nanchor_height = {height}\n")
    }
}

impl Chain {
    pub(super) fn format_table(&self) -> String {
        let Self {
            protocol,
            distribution,
            block_count,
            confirmation_depth,
            mean_length,
            max_length,
        } = self;
        format!(
            "\n[chain]\nprotocol = \"{protocol}\"\nblocks = {block_count}\n\
             confirmation_depth = {confirmation_depth}\nbody_size = {{ distribution = \
             \"{distribution}\", mean = \"{mean_length}B\", max = \"{max_length}B\" }}\n"
        )
    }

    pub(super) fn format_description(&self) -> String {
        let Self { protocol, distribution, block_count, .. } = self;
        let [mean, max] = [self.mean_length / 1e3, self.max_length / 1e3];
        format!("{block_count} {protocol} blocks, {distribution} {mean:.0} kB up to {max:.0} kB")
    }

    /// Returns a budget just above the least with which a node of `peer_count` peers starts.
    pub(super) fn estimate_minimum_budget(&self, peer_count: f64) -> f64 {
        let max_length = if self.protocol == "bitcoin" { 4e6 } else { self.max_length };
        let capacity = chainsync_core::round_up_capacity(max_length as usize) as f64;
        4.0 * capacity + 10e6 + (2.0 * peer_count + 100.0) * 32_768.0
    }
}

/// Returns a duration as a TOML value.
pub(super) fn format_seconds(seconds: f64) -> String {
    format!("\"{:.0}ms\"", seconds * 1e3)
}

/// Returns bytes per second as a TOML value.
pub(super) fn format_rate(rate: f64) -> String {
    format!("\"{:.3}Mbit/s\"", rate / MEGABIT)
}
