//! The honest peer is connected and the headers are known, but the head block is delayed by the
//! node's own requests, reservations or staged bodies.

use std::time::Duration;

use chainsync_core::{PeerState, PeerStatus};
use chainsync_sim::Fault;
use chainsync_sim::scenario::run_scenario;
use chainsync_testbed::scenario::Scenario;

use crate::fixture::{Fixture, PROTOCOLS, build_scenario, describe_chain};

#[test]
fn head_block_does_not_wait_for_late_replies_on_a_slow_link() {
    let peers = ["behavior = 'honest', bandwidth = '20kB/s'"];
    for partition_seconds in [3.0, 5.0, 9.0] {
        let mut fixture = Fixture::new(&describe_chain("native", 20, "300kB"), "", &peers);
        fixture.run_to_height(1);
        fixture.apply_fault(0, Fault::SetPartition(1));
        fixture.run_for(partition_seconds);
        fixture.apply_fault(0, Fault::SetPartition(0));
        fixture.run_to_tip();
    }
}

/// The free memory of one of these budgets is between the head block's length and its capacity.
#[test]
fn reservations_are_revoked_for_the_head_block_at_every_budget() {
    let peers = [
        "behavior = 'honest', bandwidth = '10MB/s', start_at = '3s'",
        "behavior = 'drip', drip_rate = '5kB/s', bandwidth = '100MB/s', honest_until = '1s'",
    ];
    let chain = describe_chain("native", 200, "270kB");
    for extra_bytes in (0..300_000).step_by(16_000) {
        let mut fixture = Fixture::with_setup(&chain, "", &peers, |setup| {
            let settings = &mut setup.nodes[0].0;
            settings.memory_budget =
                settings.compute_minimum_budget(&*setup.tree.rules().chain) + extra_bytes;
        });
        fixture.run_to_tip();
        fixture.assert_gaps_below(10);
    }
}

#[test]
fn staging_quota_full_of_later_blocks_admits_the_head_block() {
    for protocol in PROTOCOLS {
        let peers =
            ["behavior = 'honest', start_at = '20s'", "behavior = 'honest', first_height = 2"];
        let node = "config = { staging_quota = '8MB' }";
        let mut fixture = Fixture::new(&describe_chain(protocol, 100, "500kB"), node, &peers);
        fixture.run_for(20.0);
        assert!(fixture.metrics().stored_bytes <= 8_000_000);
        assert!(fixture.run_to_height(1) < 5.0);
        fixture.run_to_tip();
    }
}

#[test]
fn staging_quota_full_of_a_replaced_branch_admits_the_new_blocks() {
    let peers = [
        "behavior = 'honest', start_at = '20s'",
        "behavior = 'fork', fork_height = 50, fork_blocks = 10",
        "behavior = 'honest', start_at = '20s', first_height = 100",
    ];
    let node = "anchor = 'checkpoint', anchor_height = 50, config = { staging_quota = '8MB' }";
    let mut fixture = Fixture::new(&describe_chain("native", 100, "1MB"), node, &peers);
    fixture.run_for(20.0);
    assert_eq!(fixture.status().committed.height, 50);
    assert!((57_000_000..=58_000_000).contains(&fixture.metrics().stored_bytes));
    assert!(fixture.run_to_height(51) < 5.0);
    fixture.run_to_tip();
    assert_eq!(fixture.status().counters.reorgs, 1);
}

#[test]
fn peer_that_skips_bodies_larger_than_its_credit_stays_in_use() {
    let peers = [
        "behavior = 'honest', bandwidth = '10MB/s'",
        "behavior = 'withhold', probability = 0.1, bandwidth = '10MB/s'",
    ];
    let mut fixture = Fixture::new(&describe_chain("native", 400, "3MB"), "", &peers);
    fixture.run_to_tip();
    let received_bytes = fixture.world.get_peers(0)[1].received_bytes;
    assert!(received_bytes > fixture.count_chain_bytes() * 2 / 5, "{received_bytes}");
}

#[test]
fn peer_that_timed_out_once_stays_in_use_on_a_fast_link() {
    let peers = ["behavior = 'honest', count = 2, bandwidth = '100MB/s'"];
    let mut fixture = Fixture::new(&describe_chain("native", 20_000, "200kB"), "", &peers);
    fixture.run_for(2.0);
    fixture.apply_fault(1, Fault::SetPartition(1));
    fixture.run_for(3.0);
    fixture.apply_fault(1, Fault::SetPartition(0));
    fixture.run_to_tip();
    let received_bytes = fixture.world.get_peers(0)[1].received_bytes;
    assert!(received_bytes > fixture.count_chain_bytes() / 3, "{received_bytes}");
}

#[test]
fn head_block_leaves_a_peer_that_answers_only_header_requests() {
    let peers =
        ["behavior = 'honest', bandwidth = '5MB/s'", "behavior = 'stall', bandwidth = '10MB/s'"];
    let chain = describe_chain("native", 100_000, "256B");
    let mut fixture = Fixture::with_setup(&chain, "anchor = 'checkpoint-list'", &peers, |setup| {
        setup.peers[0].1.round_trip = Duration::from_millis(100);
        setup.peers[1].1.round_trip = Duration::from_millis(10);
    });
    let seconds = fixture.run_to_height(1);
    assert!(seconds < 1.3, "{seconds}");
}

#[test]
fn lagging_peer_gets_the_blocks_that_it_holds() {
    let peers = [
        "behavior = 'honest', bandwidth = '10MB/s'",
        "behavior = 'honest', bandwidth = '10MB/s', last_height = 200",
    ];
    let mut fixture = Fixture::new(&describe_chain("native", 410, "1MB"), "", &peers);
    fixture.run_to_tip();
    let received_bytes = fixture.world.get_peers(0)[1].received_bytes;
    assert!(received_bytes > 180_000_000, "{received_bytes}");
}

/// Without request ids, a reply that the partition delayed is matched to the repeated request.
#[test]
fn pipeline_recovers_from_an_underestimated_round_trip() {
    let chain = describe_chain("bitcoin", 6000, "200B");
    for partition_tenths in 48..58 {
        let peers = ["behavior = 'honest', bandwidth = '100kB/s'"];
        let mut fixture = Fixture::with_setup(&chain, "", &peers, |setup| {
            setup.peers[0].1.round_trip = Duration::from_millis(270);
        });
        fixture.run_to_height(1);
        fixture.apply_fault(0, Fault::SetPartition(1));
        fixture.run_for(f64::from(partition_tenths) / 10.0);
        fixture.apply_fault(0, Fault::SetPartition(0));
        let seconds = fixture.run_to_tip();
        assert!(seconds < 90.0, "{seconds} s after a partition of {partition_tenths}00 ms");
    }
}

#[test]
fn bodies_above_the_commit_limit_do_not_delay_new_headers() {
    let chain = describe_chain("native", 11, "1300kB");
    let chain = format!("{chain}, block_interval = '20s', growth_duration = '21s'");
    let mut fixture = Fixture::new(&chain, "", &["behavior = 'honest', bandwidth = '100kB/s'"]);
    fixture.run_to_height(1);
    fixture.run_for(7.0);
    let seconds = fixture.run_to_height(2);
    assert!(seconds < 10.0, "{seconds}");
}

/// The head request is queued behind 20 s of headers. They arrive early, and later ones overtake it.
#[test]
fn head_block_leaves_a_peer_whose_first_estimate_was_long() {
    let peers = [
        "behavior = 'honest', start_at = '35s', last_height = 3000",
        "behavior = 'stall', bandwidth = '8kB/s'",
        "behavior = 'honest', last_height = 200",
    ];
    let chain = describe_chain("bitcoin", 100_000, "200B");
    let mut fixture = Fixture::new(&chain, "anchor = 'checkpoint-list'", &peers);
    fixture.run_for(25.0);
    fixture.apply_fault(1, Fault::SetUplink(400e3));
    fixture.run_for(10.0);
    let seconds = fixture.run_to_height(201);
    assert!(seconds < 3.0, "{seconds}");
}

/// An equal part of the link carries the largest body in 2.4 s, and a liar may get it first.
#[test]
fn large_bodies_among_the_first_blocks_cause_no_long_gap() {
    let peers = [
        "behavior = 'honest', count = 40, bandwidth = '20MB/s'",
        "behavior = 'stall', count = 5, bandwidth = '60MB/s'",
    ];
    let chain = "protocol = 'native', blocks = 600, confirmation_depth = 10, \
                 body_size = { distribution = 'lognormal', mean = '1500kB', max = '8MB' }";
    for seed in 0..20 {
        let scenario = Scenario { seed, ..build_scenario(chain, "downlink = '125MB/s'", &peers) };
        let report = run_scenario(scenario, Duration::from_millis(5)).unwrap();
        assert!(report.max_commit_gap_seconds < 2.0, "seed {seed}: {report}");
    }
}

/// The window ends at the same height before and after the reorg. The simulator checks the quota.
#[test]
fn staging_quota_applies_at_once_to_the_longer_bodies_of_a_new_branch() {
    let peers = ["behavior = 'low-work', fork_blocks = 60", "behavior = 'honest', count = 8"];
    let node = "anchor_height = 1, execution_rate = '0B/s', config = { staging_quota = '2MB' }";
    let chain = describe_chain("native", 60, "1MB");
    for milliseconds in [20, 30, 40, 50] {
        let mut fixture = Fixture::with_setup(&chain, node, &peers, |setup| {
            for (index, (_, attachment)) in setup.peers.iter_mut().enumerate() {
                let round_trip = if index == 0 { 2 } else { milliseconds };
                attachment.round_trip = Duration::from_millis(round_trip);
            }
        });
        fixture.run_for(3.0);
        assert_eq!(fixture.status().counters.reorgs, 1);
    }
}

/// The seed queues the head run deep on a Bitcoin connection that cannot be replaced.
#[test]
fn head_run_is_not_trimmed_from_a_deep_queue() {
    chainsync_sim::chaos::run_seed(10_050_183).unwrap();
}

/// Returns the first broken promise over `seed_count` seeds, on a link that needs `link_seconds` for
/// a body, with one honest peer that needs `honest_seconds`.
fn find_violation_on_slow_link(
    (link_seconds, honest_seconds): (u64, u64),
    liars: &str,
    seed_count: u64,
) -> Option<String> {
    let node = format!(
        "anchor = 'checkpoint', anchor_height = 4, downlink = '{}kB/s'",
        1000 / link_seconds
    );
    let honest = format!("behavior = 'honest', bandwidth = '{}kB/s'", 1000 / honest_seconds);
    (0..seed_count).find_map(|seed| {
        let scenario =
            build_scenario(&describe_chain("bitcoin", 14, "1MB"), &node, &[&honest, liars]);
        run_scenario(Scenario { seed, ..scenario }, Duration::from_millis(5)).unwrap().violation
    })
}

/// Their equal parts of the link are below a member's allowance.
#[test]
fn flooding_members_lose_their_allowance_on_a_slow_link() {
    cov_mark::check!(peer_without_received_bytes_is_not_shed);
    for behavior in ["spam", "flood", "announce"] {
        let liars = format!(
            "behavior = '{behavior}', count = 16, has_fleet_key = true, protocol = 'native', bandwidth = '30kB/s'"
        );
        assert_eq!(find_violation_on_slow_link((3, 5), &liars, 2), None, "{behavior}");
    }
}

/// The first peer to finish its piece becomes fully trusted, and gets a copy of another piece.
#[test]
fn nearly_complete_pieces_are_not_closed_for_a_more_trusted_peer() {
    let scenario = "seed = 41000453
        chain = { protocol = 'native', blocks = 14, confirmation_depth = 2, body_size = { distribution = 'fixed', mean = '4368012B', max = '4368012B' } }
        node = { downlink = '2.331Mbit/s', anchor = 'checkpoint', anchor_height = 12 }
        peers = [
            { behavior = 'honest', bandwidth = '2.066Mbit/s', latency = '19ms' },
            { count = 22, behavior = 'honest', bandwidth = '0.326Mbit/s', latency = ['1ms', '100ms'] },
        ]";
    let report = run_scenario(toml::from_str(scenario).unwrap(), Duration::from_millis(2)).unwrap();
    assert_eq!(report.violation, None);
}

/// If all get a request at once, each has an equal part of the link, which tells nothing about it.
#[test]
fn trials_of_slow_peers_start_before_the_fan_out_is_large() {
    for (seed, downlink, honest, others) in [
        (
            11,
            "1.086Mbit/s",
            "bandwidth = '0.587Mbit/s', latency = '140ms'",
            "count = 52, bandwidth = '0.142Mbit/s'",
        ),
        (
            134,
            "0.717Mbit/s",
            "bandwidth = '0.577Mbit/s', latency = '42ms'",
            "count = 61, bandwidth = '0.063Mbit/s'",
        ),
        (
            138,
            "1.136Mbit/s",
            "bandwidth = '0.693Mbit/s', latency = '79ms'",
            "count = 28, bandwidth = '0.228Mbit/s'",
        ),
    ] {
        let scenario = format!(
            "seed = {seed}
            chain = {{ protocol = 'bitcoin', blocks = 14, confirmation_depth = 2, body_size = {{ distribution = 'fixed', mean = '1MB', max = '1MB' }} }}
            node = {{ downlink = '{downlink}', anchor = 'checkpoint', anchor_height = 12 }}
            peers = [{{ behavior = 'honest', {honest} }}, {{ behavior = 'honest', {others}, latency = ['1ms', '100ms'] }}]"
        );
        let report = run_scenario(toml::from_str(&scenario).unwrap(), Duration::from_millis(10));
        assert_eq!(report.unwrap().violation, None, "seed {seed}");
    }
}

#[track_caller]
fn assert_progress_on_slow_link(seconds: (u64, u64), liars: &str) {
    match find_violation_on_slow_link(seconds, liars, 20) {
        Some(violation) if violation.starts_with("Progress") => {
            panic!("bug 508: a commit gap exceeds 30 s: {violation}")
        }
        violation => assert_eq!(violation, None),
    }
}

#[test]
#[should_panic(expected = "bug 508: a commit gap exceeds 30 s")]
fn liars_that_withhold_the_last_byte_do_not_stretch_a_gap_on_a_slow_link() {
    assert_progress_on_slow_link((8, 16), "behavior = 'tarpit', count = 16, bandwidth = '125kB/s'");
}

#[test]
#[should_panic(expected = "bug 508: a commit gap exceeds 30 s")]
fn many_flooders_do_not_stretch_the_gap_of_a_barely_adequate_peer() {
    assert_progress_on_slow_link((9, 17), "behavior = 'spam', count = 49, bandwidth = '100kB/s'");
}

#[test]
#[should_panic(expected = "bug 508: a commit gap exceeds 30 s")]
fn barely_adequate_peer_is_found_among_slower_bitcoin_peers_on_a_slow_link() {
    assert_progress_on_slow_link((11, 17), "behavior = 'honest', count = 63, bandwidth = '25kB/s'");
}

/// The link needs `body_seconds` for a body, and queues 1.6 s.
#[test]
#[should_panic(expected = "bug 462")]
fn honest_peers_do_not_stretch_a_gap_on_a_slow_link_with_a_long_queue() {
    for protocol in PROTOCOLS {
        for body_seconds in [8.0, 15.0, 18.0] {
            let peers = ["behavior = 'honest', count = 8, bandwidth = '100Mbit/s'"];
            let chain = describe_chain(protocol, 30, "950kB");
            let mut fixture = Fixture::with_setup(&chain, "anchor_height = 20", &peers, |setup| {
                setup.nodes[0].1.downlink = 950e3 / body_seconds;
                setup.nodes[0].1.queue_time = Duration::from_millis(1600);
            });
            for height in 1..=12 {
                match fixture.try_run_to_height(height) {
                    Err(violation) if violation.to_string().starts_with("Progress") => {
                        panic!("bug 462: {protocol}, {body_seconds} s a body: {violation}")
                    }
                    result => assert!(result.unwrap() <= 30.0),
                }
            }
        }
    }
}

/// The honest peer needs 12 s for a body, and the link 8 s. The first gaps are those of bug 508.
#[test]
fn banned_liars_are_not_dialed_while_the_next_block_arrives_on_a_slow_link() {
    let peers = [
        "behavior = 'honest', bandwidth = '100kB/s'",
        "behavior = 'corrupt-body', probability = 1.0, count = 4, bandwidth = '1MB/s'",
    ];
    let node = "anchor = 'checkpoint', anchor_height = 20, downlink = '150kB/s'";
    let mut fixture = Fixture::new(&describe_chain("native", 30, "1200kB"), node, &peers);
    fixture.run_for(60.0);
    fixture.run_to_height(20);
    assert_eq!(
        (fixture.list_banned_hosts(), fixture.status().counters.bans),
        (vec![1, 2, 3, 4], 4)
    );
}

/// Runs until host 0 has sent a reply with a wrong checksum, and returns the seconds until it is
/// connected again.
fn measure_redial_after_corruption(mut fixture: Fixture) -> f64 {
    let get_peer = |fixture: &Fixture| {
        let address = Some(chainsync_sim::create_address(0));
        fixture.world.get_peers(0).into_iter().find(|it| it.resolved_address == address).unwrap()
    };
    let mut wait_until = |condition: fn(PeerStatus) -> bool| {
        loop {
            fixture.run_for(0.01);
            assert!(fixture.world.now() < Duration::from_secs(30));
            if condition(get_peer(&fixture)) {
                return fixture.world.now().as_secs_f64();
            }
        }
    };
    let closed_at = wait_until(|peer| peer.last_error.as_deref() == Some("wrong checksum"));
    wait_until(|peer| peer.state == PeerState::Connected) - closed_at
}

/// The peer whose reply was corrupt may be honest.
#[test]
fn peer_behind_a_faulty_path_is_dialed_beside_a_peer_that_completes_no_body() {
    for (downlink, behavior, max_seconds) in [
        ("600kB/s", "'drip', drip_rate = '20kB/s'", 9),
        ("600kB/s", "'stall'", 7),
        ("100MB/s", "'drip', drip_rate = '60kB/s'", 7),
    ] {
        let other = format!("behavior = {behavior}, bandwidth = '1MB/s', start_at = '1s'");
        let peers = [
            "behavior = 'corrupt-body', probability = 1.0, checksums = 'wrong', bandwidth = '50MB/s'",
            &other,
        ];
        let node = format!("anchor = 'checkpoint', anchor_height = 20, downlink = '{downlink}'");
        let fixture = Fixture::new(&describe_chain("native", 30, "1200kB"), &node, &peers);
        let seconds = measure_redial_after_corruption(fixture);
        assert!(seconds < f64::from(max_seconds), "{behavior} at {downlink}: {seconds} s");
    }
}

/// Together the others have an adequate rate, but each needs 48 s for a body.
#[test]
fn peer_behind_a_faulty_path_is_dialed_beside_slow_peers_without_pieces() {
    let peers = [
        "behavior = 'corrupt-body', probability = 1.0, checksums = 'wrong', bandwidth = '200kB/s', protocol = 'native'",
        "behavior = 'honest', count = 4, bandwidth = '20kB/s', start_at = '1s'",
    ];
    let node = "anchor = 'checkpoint', anchor_height = 20";
    let fixture = Fixture::new(&describe_chain("bitcoin", 30, "960kB"), node, &peers);
    assert!(measure_redial_after_corruption(fixture) < 7.0);
}
