//! Public failures in which a block was never fetched again, or liars were tried in turn.

use chainsync_sim::{Fault, NodeFault};

use crate::fixture::{Fixture, PROTOCOLS, describe_chain};

const HONEST: &str = "behavior = 'honest', bandwidth = '2MB/s'";

#[test]
fn dripping_peers_do_not_pause_commits() {
    for protocol in PROTOCOLS {
        let peers = [
            HONEST,
            "behavior = 'drip', count = 16, drip_rate = '200B/s'",
            "behavior = 'hold-head', count = 4",
        ];
        let mut fixture = Fixture::new(&describe_chain(protocol, 500, "200kB"), "", &peers);
        fixture.run_to_tip();
        fixture.assert_gaps_below(6);
    }
}

#[test]
fn silent_peers_cost_one_timeout_in_total() {
    for protocol in PROTOCOLS {
        let late = format!("{HONEST}, start_at = '1s'");
        let peers = [&late, "behavior = 'silent', count = 16", "behavior = 'stall', count = 33"];
        let mut fixture = Fixture::new(&describe_chain(protocol, 200, "200kB"), "", &peers);
        fixture.run_to_tip();
        fixture.assert_gaps_below(10);
    }
}

#[test]
fn retries_reach_a_third_peer_at_every_request_size() {
    for (protocol, blocks, body_size) in
        [("native", 5000, "1kB"), ("native", 60, "1MB"), ("bitcoin", 300, "50kB")]
    {
        let best = "behavior = 'silent', count = 2, bandwidth = '2MB/s', honest_until = '1s'";
        let peers = ["behavior = 'honest', bandwidth = '500kB/s'", best];
        let mut fixture = Fixture::new(&describe_chain(protocol, blocks, body_size), "", &peers);
        fixture.run_to_tip();
        fixture.assert_gaps_below(10);
    }
}

#[test]
fn block_that_every_peer_refused_is_fetched_when_one_has_it() {
    for protocol in PROTOCOLS {
        let peers = [
            "behavior = 'honest', start_at = '60s'",
            "behavior = 'honest', first_height = 2",
            "behavior = 'not-found', count = 2, probability = 1.0",
            "behavior = 'withhold', count = 2, probability = 1.0",
        ];
        let mut fixture = Fixture::new(&describe_chain(protocol, 280, "300kB"), "", &peers);
        fixture.run_for(60.0);
        assert_eq!(fixture.get_stall_code(), Some("body_unavailable"));
        assert!(fixture.run_to_height(1) < 5.0);
        fixture.run_to_tip();
        assert_eq!(fixture.metrics().stored_bytes, fixture.count_chain_bytes());
    }
}

#[test]
fn requeued_block_goes_out_next_with_a_full_window() {
    let node =
        "memory_budget = '18MB', execution_rate = '0B/s', config = { staging_quota = '8MB' }";
    let mut fixture = Fixture::new(&describe_chain("native", 100, "1MB"), node, &[HONEST]);
    fixture.run_for(10.0);
    fixture.apply_fault(fixture.node_host, Fault::SetDown(true));
    fixture.apply_node_fault(NodeFault::CorruptBody { height: 1 });
    fixture.apply_node_fault(NodeFault::SetExecutionRate(1e9));
    fixture.apply_fault(fixture.node_host, Fault::SetDown(false));
    assert!(fixture.run_to_height(1) < 1.5);
    assert_eq!(fixture.status().counters.repairs, 1);
}

#[test]
fn held_head_block_is_rescued_with_the_window_full() {
    let node = "memory_budget = '32MiB', downlink = '20MB/s', config = { staging_quota = '32MB' }";
    let peers = [
        "behavior = 'honest', count = 4, bandwidth = '5MB/s'",
        "behavior = 'withhold', count = 2, probability = 0.05",
        "behavior = 'hold-head', count = 2",
    ];
    let mut fixture = Fixture::new(&describe_chain("native", 1000, "500kB"), node, &peers);
    fixture.run_to_tip();
    fixture.assert_gaps_below(4);
    assert!(fixture.metrics().redundant_body_bytes < fixture.count_chain_bytes() / 20);
}

#[test]
fn honest_peer_that_returns_is_used_while_others_drip() {
    let peers = ["behavior = 'honest', bandwidth = '10MB/s'", "behavior = 'drip', count = 8"];
    let mut fixture = Fixture::new(&describe_chain("native", 200, "1MB"), "", &peers);
    fixture.run_to_height(20);
    fixture.apply_fault(0, Fault::SetPartition(1));
    fixture.run_for(40.0);
    fixture.apply_fault(0, Fault::SetPartition(0));
    assert!(fixture.run_to_tip() < 40.0);
}

#[test]
fn stall_reason_changes_when_the_body_arrives_during_a_hold() {
    let peers = [
        "behavior = 'honest', bandwidth = '42kB/s'",
        "behavior = 'fork', fork_height = 1, fork_blocks = 2900, bandwidth = '1MB/s'",
    ];
    let chain = describe_chain("native", 3000, "500kB");
    let mut fixture = Fixture::new(&chain, "anchor_height = 2800", &peers);
    fixture.run_for(0.1);
    while fixture.status().main_tip.height == 0 {
        fixture.run_for(0.1);
    }
    fixture.apply_fault(1, Fault::SetPaused(true));
    fixture.run_for(9.0);
    assert_eq!(fixture.get_stall_code(), Some("body_unavailable"));
    fixture.apply_fault(1, Fault::SetPaused(false));
    fixture.run_for(4.0);
    assert!(fixture.status().downloaded_height > 0);
    assert_eq!((fixture.status().committed.height, fixture.get_stall_code()), (1, None));
}

#[test]
fn duplicate_to_another_liar_does_not_restart_the_wait() {
    let liars = "behavior = 'drip', count = 8, bandwidth = '50MB/s', honest_until = '3s'";
    let peers = ["behavior = 'honest', count = 4, bandwidth = '5MB/s'", liars];
    let chain = describe_chain("native", 3000, "100kB");
    // With the small quota a late run idles the link, so it is duplicated at once.
    for (staging_quota, max_gap_seconds) in [("16MB", 0.9), ("4GB", 3.0)] {
        let node = format!("downlink = '50MB/s', config = {{ staging_quota = '{staging_quota}' }}");
        let mut fixture = Fixture::new(&chain, &node, &peers);
        fixture.run_to_tip();
        let gap = fixture.metrics().max_commit_gap;
        assert!(gap.as_secs_f64() < max_gap_seconds, "{gap:?} with {staging_quota}");
    }
}

/// The tarpits deliver the short bodies, and then look faster than the honest peer until they break off.
#[test]
fn tarpits_that_have_delivered_do_not_displace_a_slow_honest_peer() {
    let peers = [
        "behavior = 'honest', bandwidth = '69kB/s'",
        "behavior = 'tarpit', count = 4, collude = true, bandwidth = '2MB/s', honest_until = '1s'",
    ];
    let chain = "protocol = 'native', blocks = 30, confirmation_depth = 5, \
                 body_size = { distribution = 'step', mean = '500kB', max = '1MB' }";
    for downlink in [150, 208, 300] {
        let node = format!("anchor = 'checkpoint', downlink = '{downlink}kB/s'");
        Fixture::new(chain, &node, &peers).run_to_height(25);
    }
}

/// The link has time for one failed body in a gap at most, and the liars are nearer and faster.
#[test]
fn honest_peer_that_has_delivered_keeps_a_slow_link_against_new_liars() {
    for (protocol, behavior) in PROTOCOLS
        .into_iter()
        .flat_map(|protocol| ["tarpit", "break-off"].map(|behavior| (protocol, behavior)))
    {
        let liars =
            format!("behavior = '{behavior}', count = 30, bandwidth = '300kB/s', start_at = '60s'");
        let peers = ["behavior = 'honest', bandwidth = '60kB/s'", &liars];
        let node = "anchor = 'checkpoint', downlink = '130kB/s'";
        let mut fixture = Fixture::new(&describe_chain(protocol, 30, "1MB"), node, &peers);
        fixture.run_to_height(20);
        fixture.assert_gaps_below(27);
    }
}
