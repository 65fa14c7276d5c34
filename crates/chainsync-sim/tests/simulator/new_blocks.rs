//! New blocks in one site: no piece waits for a timeout that its importer or holder could avoid.

use std::time::Duration;

use chainsync_sim::scenario::run_scenario;
use chainsync_testbed::scenario::Outcome;

use crate::fixture::{Fixture, describe_chain};

const NEAR_SOURCES: &str =
    "{ behavior = 'honest', count = 3, bandwidth = '100Mbit/s', latency = '2ms' }";

/// Returns the longest time until all of `node_count` nodes have a new block of `body_length`.
fn measure_max_delay(
    node_count: usize,
    (block_count, body_length): (u64, &str),
    peers: &str,
    events: &str,
) -> f64 {
    let text = format!(
        "peers = [{peers}]
        events = [{events}]
        [node]
        count = {node_count}
        latency = '2ms'
        downlink = '100Mbit/s'
        uplink = '100Mbit/s'
        anchor = 'signed'
        anchor_height = 1
        [chain]
        blocks = {block_count}
        confirmation_depth = 2
        block_interval = '1500ms'
        growth_duration = '12s'
        body_size = {{ distribution = 'fixed', mean = '{body_length}' }}"
    );
    let report = run_scenario(toml::from_str(&text).unwrap(), Duration::from_millis(5)).unwrap();
    assert!(report.outcome == Outcome::Tip && report.violation.is_none(), "{report}");
    let tip = report.tip.unwrap();
    assert!(tip.block_count >= 4, "{tip}");
    tip.delay_seconds.max
}

/// Each member elects itself when it catches up. A link carries a block in 0.32 s, and members that
/// disagreed on the importers needed 4 s.
#[test]
fn first_blocks_after_a_bootstrap_have_an_importer_for_each_piece() {
    let delay = measure_max_delay(40, (3, "4MB"), NEAR_SOURCES, "");
    assert!(delay < 1.0, "{delay} s");
}

#[test]
fn new_blocks_do_not_wait_for_killed_importers() {
    let event = "{ at = '8500ms', action = 'kill', target = 'node', count = 6 }";
    let delay = measure_max_delay(12, (8, "1MB"), NEAR_SOURCES, event);
    assert!(delay < 0.5, "{delay} s");
}

/// The nearest source has the best record when it stops sending bodies.
#[test]
fn importer_replaces_a_silent_source_before_the_transfer_timeout() {
    let peers = "{ behavior = 'honest', count = 3, bandwidth = '100Mbit/s', latency = '20ms' }, \
                 { behavior = 'stall', honest_until = '8500ms', bandwidth = '100Mbit/s', latency = '10ms' }";
    let delay = measure_max_delay(12, (8, "1MB"), peers, "");
    assert!(delay < 0.7, "{delay} s");
}

/// Bug 7301. With a skeleton request and the statements for each block, each sent 1,400 B/s.
#[test]
fn followers_send_outside_peers_little_more_than_their_claims() {
    const NODE_COUNT: u32 = 6;
    let chain = describe_chain("native", 3000, "1kB")
        + ", block_interval = '2s', target_interval = '2s', growth_duration = '60s'";
    let node = format!(
        "count = {NODE_COUNT}, latency = '2ms', anchor = 'signed', anchor_height = 2900, \
         runs_signers = true"
    );
    let groups = ["behavior = 'honest', is_source = true", "behavior = 'honest', count = 20"];
    let mut fixture =
        Fixture::with_setup(&chain, &node, &groups, |it| it.checks_every_step = false);
    let sum_bytes = |fixture: &Fixture| {
        (1..=20).map(|host| fixture.world.get_received_bytes(host)).sum::<f64>()
    };
    fixture.run_for(20.0);
    let initial_bytes = sum_bytes(&fixture);
    fixture.run_for(30.0);
    let rate = (sum_bytes(&fixture) - initial_bytes) / 30.0 / 20.0 / f64::from(NODE_COUNT);
    assert!(rate < 400.0, "{rate} B/s on each connection");
    let heights = Vec::from_iter(fixture.world.nodes().iter().map(|it| it.get_committed().height));
    assert!(heights.iter().all(|height| *height >= 3013), "{heights:?}");
}
