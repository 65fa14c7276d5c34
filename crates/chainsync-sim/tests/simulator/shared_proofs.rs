//! Many honest peers have the same chain, and share the node's link.

use std::time::Duration;

use chainsync_sim::Setup;

use crate::fixture::{Fixture, describe_chain};

/// Gives the first peer a round trip of 1 ms, and the others 20 to 150 ms.
fn spread_round_trips(setup: &mut Setup) {
    for (host, (_, attachment)) in (0..).zip(&mut setup.peers) {
        let milliseconds = if host == 0 { 1 } else { 20 + host * 37 % 130 };
        attachment.round_trip = Duration::from_millis(milliseconds);
    }
}

#[test]
fn many_honest_peers_reach_the_first_checkpoint_on_a_slow_link() {
    for block_count in [6000, 60_000] {
        let chain = describe_chain("native", block_count, "200B");
        let node = "anchor = 'checkpoint-list', downlink = '1500kbit/s', memory_budget = '2GB'";
        let groups = ["count = 49, behavior = 'honest', bandwidth = '100Mbit/s'"];
        let mut fixture = Fixture::with_setup(&chain, node, &groups, spread_round_trips);
        let seconds = fixture.run_to_height(1);
        println!("{block_count} blocks: {seconds} s");
        assert!(seconds < 20.0, "{block_count} blocks: first commit after {seconds} s");
    }
}

/// One copy of the honest headers takes 4 s of the link.
#[test]
fn many_honest_peers_send_a_competing_branch_about_once() {
    for (protocol, block_count, downlink) in
        [("native", 20_000, "10Mbit/s"), ("bitcoin", 120_000, "20Mbit/s")]
    {
        let fork_blocks = block_count * 8 / 10;
        let fork = format!(
            "behavior = 'fork', fork_height = 200, fork_blocks = {fork_blocks}, \
             bandwidth = '10Gbit/s'"
        );
        let honest = "count = 49, behavior = 'honest', bandwidth = '100Mbit/s', start_at = '3s'";
        let chain = describe_chain(protocol, block_count, "200B");
        let node = format!("anchor_height = 100, downlink = '{downlink}', memory_budget = '2GB'");
        let mut fixture = Fixture::with_setup(&chain, &node, &[&fork, honest], spread_round_trips);
        let seconds = fixture.run_to_height(201);
        println!("{protocol}: {seconds} s, {} bytes", fixture.status().counters.header_bytes);
        assert!(seconds < 22.0, "{protocol}: the proof ended after {seconds} s");
    }
}
