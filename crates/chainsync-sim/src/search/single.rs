//! Workloads of one node.

use rand::Rng;

use super::draw::{Draw, MEGABIT, format_rate, format_seconds};

/// Behaviors that give no useful bytes.
const LIAR_BEHAVIORS: [&str; 5] = ["silent", "stall", "tarpit", "spam", "flood"];
/// Keeps a run on processes from filling the disk.
const RETAINED_BYTES: f64 = 500e6;

/// Returns a description, and the tables of the scenario file.
pub(super) fn draw_workload(draw: &mut Draw, has_liars: bool) -> (String, String) {
    let downlink = draw.draw_log_uniform(10.0..=10_000.0) * MEGABIT;
    let max_latency = draw.draw_log_uniform(0.001..=0.3);
    let min_latency = (max_latency / draw.draw_log_uniform(1.0..=10.0)).max(0.001);
    let peer_count = draw.draw_log_uniform(1.0..=200.0).round();
    let total_bandwidth = downlink * draw.draw_log_uniform(0.4..=40.0);
    let skew = if draw.rng.random_bool(0.3) { 0.0 } else { draw.rng.random_range(0.0..=2.5) };
    let churning_count = if draw.rng.random_bool(0.3) { (peer_count / 2.0).floor() } else { 0.0 };
    let (mut notes, mut events, mut lowest_downlink) = (String::new(), String::new(), downlink);
    if churning_count > 0.0 {
        let (count, period) = ((churning_count / 3.0).ceil(), draw.draw_time(0.05..=0.3));
        events +=
            &draw.draw_event("kill", "churning", &format!("count = {count}\nevery = {period}\n"));
        notes += ", churn";
    }
    if draw.rng.random_bool(0.3) {
        let rate =
            (downlink * draw.draw_log_uniform(0.1..=3.0)).clamp(10.0 * MEGABIT, 10_000.0 * MEGABIT);
        let keys = format!("rate = {}\nevery = {}\n", format_rate(rate), draw.draw_time(0.3..=1.0));
        events += &draw.draw_event("set-bandwidth", "node", &keys);
        lowest_downlink = downlink.min(rate);
        notes += ", rate changes";
    }
    if draw.rng.random_bool(0.2) {
        events += &draw.draw_event("kill", "node", "");
        notes += ", kill";
    }

    let stable_count = peer_count - churning_count;
    let total_weight: f64 = (1..=stable_count as u32).map(|rank| f64::from(rank).powf(-skew)).sum();
    let best_rate = total_bandwidth * stable_count / peer_count / total_weight;
    let best_peer = (best_rate.min(lowest_downlink), max_latency);
    let chain = draw.draw_chain(downlink.min(total_bandwidth), best_peer, 500.0);
    // Peers that are too slow for enough blocks or headers would shorten the bound.
    if chain.block_count * chain.mean_length
        < 0.95 * draw.bound_seconds * downlink.min(total_bandwidth)
    {
        return draw_workload(draw, has_liars);
    }
    let liar_count = if has_liars { (peer_count / 2.0).ceil() } else { 0.0 };
    let min_budget = chain.estimate_minimum_budget(peer_count + liar_count);
    let budget =
        if draw.rng.random_bool(0.5) { 2e9 } else { draw.draw_log_uniform(min_budget..=2e9) };
    let budget_megabytes = (budget / 1e6).ceil();

    let mut tables = chain.format_table();
    tables += &format!(
        "\n[node]\ndownlink = {}\nmemory_budget = \"{budget_megabytes}MB\"\nretain_blocks = {}\n{}",
        format_rate(downlink),
        (RETAINED_BYTES / chain.max_length).ceil(),
        draw.draw_anchor(&chain),
    );
    for (name, count) in [("stable", stable_count), ("churning", churning_count)] {
        if count > 0.0 {
            tables += &format!(
                "\n[[peers]]\nname = \"{name}\"\ncount = {count}\nbehavior = \"honest\"\n\
                 total_bandwidth = {}\nbandwidth_skew = {skew:.2}\nlatency = [{}, {}]\n",
                format_rate(total_bandwidth * count / peer_count),
                format_seconds(min_latency),
                format_seconds(max_latency),
            );
        }
    }
    let (liar_notes, liar_tables) = draw_liars(draw, liar_count, (downlink / 2.0, min_latency));
    let description = format!(
        "{}, {:.0} Mbit/s, {peer_count} peers with {:.1} times that, {:.0} ms, {budget_megabytes} MB{notes}",
        chain.format_description(),
        downlink / MEGABIT,
        total_bandwidth / downlink,
        max_latency * 1e3,
    );
    (description + &liar_notes, tables + &liar_tables + &events)
}

/// Returns a description and the tables of `liar_count` colluding liars of two behaviors.
fn draw_liars(draw: &mut Draw, liar_count: f64, (rate, latency): (f64, f64)) -> (String, String) {
    let (mut notes, mut tables) = (String::new(), String::new());
    let first_count = (liar_count * draw.rng.random_range(0.0..=1.0)).round();
    for count in [first_count, liar_count - first_count].into_iter().filter(|it| *it > 0.0) {
        let behavior = draw.choose_item(&LIAR_BEHAVIORS);
        tables += &format!(
            "\n[[peers]]\ncount = {count}\nbehavior = \"{behavior}\"\ncollude = true\n\
             bandwidth = {}\nlatency = {}\n",
            format_rate(rate),
            format_seconds(latency)
        );
        notes += &format!(", {count} {behavior}");
    }
    (notes, tables)
}
