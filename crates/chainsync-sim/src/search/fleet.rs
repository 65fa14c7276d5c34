//! Workloads of a fleet.

use rand::Rng;

use super::draw::{Draw, MEGABIT, format_rate, format_seconds};

/// Behaviors that give a fleet no useful bytes.
const LIAR_BEHAVIORS: [&str; 6] = ["silent", "stall", "drip", "flood", "tarpit", "fake-member"];
/// Bounds the time that simulating each node takes.
const MAX_BLOCK_COUNT: f64 = 10_000.0;

/// Returns a description, and the tables of the scenario file.
pub(super) fn draw_workload(draw: &mut Draw) -> (String, String) {
    let node_count = draw.draw_log_uniform(4.0..=60.0).round();
    let site_count = draw.rng.random_range(1..=(node_count as u32 / 4).min(4));
    let downlink = draw.draw_log_uniform(20.0..=500.0) * MEGABIT;
    let is_uneven = draw.rng.random_bool(0.3);
    let min_downlink =
        if is_uneven { downlink * draw.rng.random_range(0.5..=1.0) } else { downlink };
    let uplink_spread = if is_uneven { draw.rng.random_range(0.0..=0.8) } else { 0.0 };
    let archive_count = draw.rng.random_range(1..=4);
    let min_mean_length = downlink * draw.bound_seconds / MAX_BLOCK_COUNT;
    // A body takes several hops, each on a shared link.
    let chain = draw.draw_chain(downlink, (min_downlink / 4.0, 0.2), min_mean_length);
    let budget = draw.draw_log_uniform(2.0 * chain.estimate_minimum_budget(100.0)..=2e9);

    let mut tables = chain.format_table();
    tables += &format!(
        "\n[node]\ncount = {node_count}\npeer_count = {}\nlatency = {}\ndownlink = {}\n\
         min_downlink = {}\nuplink = {}\nmin_uplink = {}\nmemory_budget = \"{:.0}MB\"\n\
         retain_blocks = {}\npruned_count = {}\n{}",
        draw.choose_item(&[25, 50, 100]),
        format_seconds(draw.draw_log_uniform(0.001..=0.01)),
        format_rate(downlink),
        format_rate(min_downlink),
        format_rate(downlink * (1.0 + uplink_spread)),
        format_rate(downlink * (1.0 - uplink_spread)),
        budget / 1e6,
        (chain.block_count / 20.0).ceil(),
        (node_count * draw.choose_item(&[0.0, 0.5, 1.0])).floor(),
        draw.draw_anchor(&chain),
    );
    let is_configured = draw.rng.random_bool(0.7);
    tables += &format!(
        "\n[sites]\ncount = {site_count}\nlatency = {}\nbandwidth = {}\nin_node_config = {is_configured}\n\
         \n[[peers]]\nname = \"archive\"\ncount = {archive_count}\nbehavior = \"honest\"\n\
         bandwidth = {}\nlatency = [\"1ms\", {}]\n",
        format_seconds(draw.draw_log_uniform(0.03..=0.15)),
        format_rate(downlink * draw.draw_log_uniform(2.0..=50.0)),
        format_rate(downlink * draw.draw_log_uniform(1.0..=2.0)),
        format_seconds(draw.draw_log_uniform(0.001..=0.04)),
    );
    let mut notes = String::new();
    let mut add_note = |is_present: bool, note: &str| {
        notes += if is_present { note } else { "" };
        is_present
    };
    add_note(is_uneven, ", uneven");
    add_note(!is_configured && site_count > 1, ", no site config");
    if add_note(draw.rng.random_bool(0.5), ", liars") {
        for behavior in LIAR_BEHAVIORS {
            tables += &format!(
                "\n[[peers]]\ncount = {}\nbehavior = \"{behavior}\"\nbandwidth = {}\n\
                 latency = \"2ms\"\nin_all_sites = true\n",
                (node_count / 2.0 / LIAR_BEHAVIORS.len() as f64).ceil(),
                format_rate(downlink / 10.0),
            );
        }
    }
    if add_note(draw.rng.random_bool(0.3), ", kills") {
        tables +=
            &draw.draw_event("kill", "node", &format!("count = {}\n", (node_count / 10.0).ceil()));
    }
    if add_note(archive_count > 1 && draw.rng.random_bool(0.2), ", lost archive") {
        tables += &draw.draw_event("partition", "archive", "count = 1\n");
    }
    if add_note(site_count > 1 && draw.rng.random_bool(0.2), ", site partition") {
        tables += &draw.draw_event("partition", "site-1", "");
    }
    let (chain, megabits) = (chain.format_description(), downlink / MEGABIT);
    let hosts = format!("{node_count} nodes, {site_count} sites, {archive_count} archives");
    (format!("{chain}, {megabits:.0} Mbit/s, {hosts}{notes}"), tables)
}
