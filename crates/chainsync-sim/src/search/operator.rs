//! Workloads of one node as operators run it, among peers of which a third are hostile.

use rand::Rng;

use super::draw::{Chain, Draw, MEGABIT, format_rate, format_seconds};

pub(super) const MIN_DOWNLINK: f64 = 100.0 * MEGABIT;
const MAX_DISTANT_DOWNLINK: f64 = 5000.0 * MEGABIT;
const BLOCK_COUNTS: (f64, f64) = (400.0, 300_000.0);
/// The default of a node.
const CONFIRMATION_DEPTH: f64 = 100.0;
/// Keeps a run on processes from filling the disk.
const RETAINED_BYTES: f64 = 500e6;

/// Returns a description, and the tables of the scenario file.
pub(super) fn draw_workload(
    draw: &mut Draw,
    max_downlink: f64,
    is_distant: bool,
) -> (String, String) {
    let max_downlink = max_downlink.min(if is_distant { MAX_DISTANT_DOWNLINK } else { f64::MAX });
    let downlink = draw.draw_log_uniform(MIN_DOWNLINK..=max_downlink);
    let honest_count = draw.draw_log_uniform(3.0..=50.0).round();
    let supply_factor = draw.draw_log_uniform(1.5..=8.0);
    let max_latency = draw.draw_log_uniform(if is_distant { 0.05 } else { 0.005 }..=0.15);
    let min_latency = (max_latency / draw.draw_log_uniform(1.0..=10.0)).max(0.001);
    let is_listening = draw.rng.random_bool(0.5);
    let chain = draw_chain(draw, downlink, is_distant);
    let anchor_height =
        ((chain.block_count - CONFIRMATION_DEPTH) * draw.rng.random_range(0.9..=1.0)).floor();

    let mut tables = chain.format_table();
    tables += &format!(
        "\n[node]\ndownlink = {}\nretain_blocks = {}\nanchor = \"checkpoint-list\"\n\
         anchor_height = {anchor_height}\nlistens = {is_listening}\n\
         \n[[peers]]\nname = \"honest\"\ncount = {honest_count}\nbehavior = \"honest\"\n\
         total_bandwidth = {}\nbandwidth_skew = {:.2}\nlatency = [{}, {}]\n",
        format_rate(downlink),
        (RETAINED_BYTES / chain.max_length).ceil(),
        format_rate(downlink * supply_factor),
        draw.rng.random_range(0.0..=1.5),
        format_seconds(min_latency),
        format_seconds(max_latency),
    );
    let mut description = format!(
        "{}, {:.0} Mbit/s, {honest_count} peers with {supply_factor:.1} times that, {:.0} ms{}",
        chain.format_description(),
        downlink / MEGABIT,
        max_latency * 1e3,
        if is_listening { ", listening" } else { "" },
    );
    let mut liar_count = (honest_count / 2.0).floor();
    let mut events = String::new();
    let is_mixed = draw.rng.random_bool(0.4);
    while liar_count > 0.0 {
        let count = match is_mixed {
            true => draw.rng.random_range(0.0..liar_count / 2.0).floor() + 1.0,
            false => liar_count,
        };
        let (behavior, mut keys) = draw_strategy(draw, &chain, anchor_height);
        let mut label = behavior.to_string();
        if behavior == "honest" {
            keys += &format!("name = \"pulsing-{liar_count}\"\n");
            events += &draw_pulses(draw, &format!("pulsing-{liar_count}"));
            label = "pulsing".into();
        } else if draw.rng.random_bool(0.25) {
            keys += &format!("honest_until = {}\n", draw.draw_time(0.05..=0.6));
            label += " later";
        }
        let is_inbound = is_listening && draw.rng.random_bool(0.2);
        tables += &format!(
            "\n[[peers]]\ncount = {count}\nbehavior = \"{behavior}\"\n{keys}collude = {}\n\
             inbound = {is_inbound}\nbandwidth = {}\nlatency = [{}, {}]\n",
            draw.rng.random_bool(0.5),
            format_rate(downlink * draw.draw_log_uniform(0.1..=2.0)),
            format_seconds((min_latency / 2.0).max(0.001)),
            format_seconds(max_latency),
        );
        description += &format!(", {count} {}{label}", if is_inbound { "inbound " } else { "" });
        liar_count -= count;
    }
    if is_distant {
        let loss = draw_loss(draw, downlink * max_latency, honest_count);
        tables += &format!("\n[tcp]\nwindow = \"3MB\"\nloss = {loss:.9}\n");
        description += &format!(", loss {loss:.1e}");
    }
    (description, tables + &events)
}

/// Draws a loss rate at which 8 subflows of each of `peer_count` peers still carry twice
/// `link_bytes` per round trip.
fn draw_loss(draw: &mut Draw, link_bytes: f64, peer_count: f64) -> f64 {
    let segment_count = 2.0 * link_bytes / (8.0 * peer_count) / 1448.0;
    (1.5 / segment_count.powi(2)).min(0.001) * draw.draw_log_uniform(0.05..=1.0)
}

/// Returns an event that stops or slows every peer of `group` at once, for half of the time.
fn draw_pulses(draw: &mut Draw, group: &str) -> String {
    let seconds = draw.draw_log_uniform(0.3..=5.0);
    let action = draw.choose_item(&[
        "action = \"pause\"",
        "action = \"partition\"",
        "action = \"set-bandwidth\"\nrate = \"2kB/s\"",
    ]);
    let [duration, period] = [seconds, 2.0 * seconds].map(format_seconds);
    format!(
        "\n[[events]]\nat = \"3s\"\n{action}\ntarget = \"{group}\"\nduration = {duration}\n\
         every = {period}\n"
    )
}

/// Draws a chain whose committed blocks take the bound at `rate`.
fn draw_chain(draw: &mut Draw, rate: f64, is_native: bool) -> Chain {
    let bytes = rate * draw.bound_seconds;
    let protocols = [("native", 32e6), ("bitcoin", 1e6)];
    let (protocol, limit) = draw.choose_item(&protocols[..if is_native { 1 } else { 2 }]);
    let (distribution, factor) = draw.choose_item(&[
        ("fixed", 1.0),
        ("lognormal", 8.0),
        ("lognormal", 2.0),
        ("ramp", 2.0),
        ("step", 2.0),
        ("mainnet", 3.0),
    ]);
    let factor: f64 = if distribution == "lognormal" && limit < 8e6 { 2.0 } else { factor };
    let max_mean = (limit / factor).min(2e6).min(bytes / BLOCK_COUNTS.0);
    // Half of the chains have the large blocks that most of a real sync consists of.
    let min_mean = if draw.rng.random_bool(0.5) { max_mean / 3.0 } else { 2e3 };
    let min_mean = min_mean.max(bytes / BLOCK_COUNTS.1).min(max_mean);
    let mean_length = draw.draw_log_uniform(min_mean..=max_mean).floor();
    Chain {
        protocol,
        distribution,
        // The unconfirmed blocks of a rising distribution have more than the mean length.
        block_count: (bytes / mean_length + CONFIRMATION_DEPTH * factor.min(3.0)).ceil(),
        confirmation_depth: CONFIRMATION_DEPTH,
        mean_length,
        max_length: factor * mean_length,
    }
}

/// Returns a hostile behavior and its keys. An `honest` one is to pulse.
pub(super) fn draw_strategy(
    draw: &mut Draw,
    chain: &Chain,
    anchor_height: f64,
) -> (&'static str, String) {
    let probability = format!("probability = {:.3}\n", draw.draw_log_uniform(0.01..=0.5));
    let rate = format_rate(draw.draw_log_uniform(2e3..=2e6));
    let strategies = [
        ("fake-tip", String::new()),
        ("silent", String::new()),
        ("stall", String::new()),
        ("drip", format!("drip_rate = {rate}\n")),
        ("withhold", probability.clone()),
        ("hold-head", String::new()),
        ("not-found", probability.clone()),
        ("corrupt-body", probability.clone()),
        ("truncate", probability),
        ("bad-header", String::new()),
        ("fork", format!("fork_height = {anchor_height}\nwork_rate = 0.25\n")),
        match chain.protocol {
            "native" => ("low-work", String::new()),
            _ => ("fork", format!("fork_blocks = {anchor_height}\ninflate_claim = true\n")),
        },
        ("flood", String::new()),
        ("spam", String::new()),
        ("tarpit", String::new()),
        ("fake-member", format!("announces_ahead = {}\n", draw.rng.random_bool(0.5))),
        ("announce", format!("announce_rate = {rate}\n")),
        ("break-off", String::new()),
        ("break-off", "stalls = true\n".into()),
        ("late-reply", String::new()),
        ("repeat-headers", String::new()),
        ("honest", String::new()),
    ];
    strategies[draw.rng.random_range(0..strategies.len())].clone()
}
