//! The progress promise for a node that restarts again and again.

use std::time::Duration;

use chainsync_sim::Fault;

use crate::fixture::{Fixture, PROTOCOLS, describe_chain};

/// Each process lasts 3 s, and the liar's round trips take all of that.
#[test]
#[should_panic(expected = "bug 509: no commit in 30 s of uptime")]
fn distant_liar_does_not_stop_a_node_that_restarts_often() {
    let count_commits = |round_trip_ms| {
        let liar = "behavior = 'fork', fork_height = 1, fork_blocks = 2300, inflate_claim = true, \
                    bandwidth = '500B/s'";
        let (chain, groups) =
            (describe_chain("native", 2400, "200B"), ["behavior = 'honest'", liar]);
        let mut fixture = Fixture::with_setup(&chain, "", &groups, |setup| {
            setup.peers[1].1.round_trip = Duration::from_millis(round_trip_ms);
        });
        for _ in 0..10 {
            fixture.run_for(3.0);
            fixture.apply_fault(fixture.node_host, Fault::SetDown(true));
            fixture.apply_fault(fixture.node_host, Fault::SetDown(false));
        }
        fixture.world.nodes()[0].get_committed().height
    };
    assert!(count_commits(20) > 1, "a near liar stops the node");
    assert!(count_commits(1200) > 1, "bug 509: no commit in 30 s of uptime");
}

/// The headers up to the anchor take about 20 s.
#[test]
fn power_cut_repeats_at_most_two_seconds_of_header_sync() {
    for (protocol, bandwidth) in PROTOCOLS.into_iter().zip(["250kB/s", "80kB/s"]) {
        let group = format!("count = 1, behavior = 'honest', bandwidth = '{bandwidth}'");
        let create_fixture =
            || Fixture::new(&describe_chain(protocol, 22_000, "1B"), "", &[&group]);
        let expected_seconds = create_fixture().run_to_height(1);
        let mut fixture = create_fixture();
        fixture.run_for(expected_seconds * 0.7);
        fixture.apply_fault(fixture.node_host, Fault::CutPower);
        fixture.apply_fault(fixture.node_host, Fault::SetDown(false));
        let seconds = expected_seconds * 0.7 + fixture.run_to_height(1);
        assert!(
            seconds < expected_seconds + 2.0,
            "{protocol}: {seconds}, expected {expected_seconds}"
        );
    }
}

/// The liar's lighter chain is in the main log, and the proof of the honest one takes over 18 s.
#[test]
fn proof_of_a_challenger_continues_after_each_restart() {
    for (protocol, bandwidth) in PROTOCOLS.into_iter().zip(["400kB/s", "130kB/s"]) {
        let honest = format!("count = 3, behavior = 'honest', bandwidth = '{bandwidth}'");
        let groups = ["behavior = 'fork', fork_height = 100, fork_blocks = 29000", &honest];
        let mut fixture =
            Fixture::new(&describe_chain(protocol, 30_000, "1B"), "anchor_height = 10", &groups);
        for _ in 0..8 {
            fixture.run_for(6.0);
            fixture.apply_fault(fixture.node_host, Fault::SetDown(true));
            fixture.apply_fault(fixture.node_host, Fault::SetDown(false));
        }
        fixture.run_for(0.1);
        assert_eq!(fixture.status().main_tip.height, 30_000, "{protocol}");
    }
}
