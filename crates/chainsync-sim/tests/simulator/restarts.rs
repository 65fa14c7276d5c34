//! The progress promise for a node that restarts again and again.

use std::time::Duration;

use chainsync_sim::Fault;

use crate::fixture::{Fixture, describe_chain};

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
