//! Workloads at the edge of the progress promise: one honest peer that needs most of its 20 s for
//! a body, on a link that is little faster, among any number of liars.

use rand::Rng;

use super::draw::{Chain, Draw, format_rate, format_seconds};
use super::operator::draw_strategy;

const BLOCK_COUNT: f64 = 14.0;
const CONFIRMATION_DEPTH: f64 = 2.0;
/// The honest peer's time for the largest body. The rest of its 20 s is for headers and round trips.
const BODY_SECONDS: std::ops::RangeInclusive<f64> = 6.0..=18.0;
/// Half of the groups draw from these, which occupy the link or the head run. An `honest` one is slow.
const LINK_STRATEGIES: [(&str, &str); 6] = [
    ("tarpit", ""),
    ("break-off", ""),
    ("break-off", "stalls = true\n"),
    ("truncate", "probability = 1.0\n"),
    ("fake-member", "announces_ahead = true\nforged_importer_count = 12\n"),
    ("honest", ""),
];

/// Returns a description, and the tables of the scenario file.
pub(super) fn draw_workload(draw: &mut Draw) -> (String, String) {
    let protocol = draw.choose_item(&["native", "bitcoin"]);
    // The maximum of a Bitcoin chain is 4 MB, but the testbed generates at most 1 MB.
    let max_length = if protocol == "native" { draw.draw_log_uniform(1e6..=8e6) } else { 1e6 };
    let (distribution, factor) = draw.choose_item(&[("fixed", 1.0), ("lognormal", 2.0)]);
    let chain = Chain {
        protocol,
        distribution,
        block_count: BLOCK_COUNT,
        confirmation_depth: CONFIRMATION_DEPTH,
        mean_length: (max_length / factor).floor(),
        max_length: max_length.floor(),
    };
    let honest_rate = max_length / draw.rng.random_range(BODY_SECONDS);
    let downlink = honest_rate * draw.draw_log_uniform(1.0..=4.0);
    let mut tables = chain.format_table();
    tables += &format!(
        "\n[node]\ndownlink = {}\nanchor = \"checkpoint\"\nanchor_height = {}\n\
         \n[[peers]]\nbehavior = \"honest\"\nbandwidth = {}\nlatency = {}\n",
        format_rate(downlink),
        BLOCK_COUNT - CONFIRMATION_DEPTH,
        format_rate(honest_rate),
        format_seconds(draw.draw_log_uniform(0.01..=0.2)),
    );
    let mut description = format!(
        "{}, largest body in {:.1} s on the link and {:.1} s from the honest peer",
        chain.format_description(),
        max_length / downlink,
        max_length / honest_rate,
    );
    for _ in 0..draw.rng.random_range(1..=2) {
        let count = draw.draw_log_uniform(1.0..=64.0).round();
        let (behavior, mut keys) = match draw.rng.random_bool(0.5) {
            true => draw_strategy(draw, &chain, BLOCK_COUNT / 2.0),
            false => {
                let (behavior, keys) = draw.choose_item(&LINK_STRATEGIES);
                (behavior, keys.to_string())
            }
        };
        let mut label = behavior.to_string();
        if behavior != "honest" && draw.rng.random_bool(0.25) {
            keys += &format!("honest_until = {}\n", draw.draw_time(0.1..=1.0));
            label += " later";
        }
        if draw.rng.random_bool(0.25) {
            keys += "has_fleet_key = true\nprotocol = \"native\"\n";
            label += " with the fleet key";
        }
        let max_factor = if behavior == "honest" { 1.0 } else { 4.0 };
        tables += &format!(
            "\n[[peers]]\ncount = {count}\nbehavior = \"{behavior}\"\n{keys}bandwidth = {}\n\
             latency = [\"1ms\", \"100ms\"]\n",
            format_rate(downlink * draw.draw_log_uniform(0.05..=max_factor)),
        );
        description += &format!(", {count} {label}");
    }
    (description, tables)
}
