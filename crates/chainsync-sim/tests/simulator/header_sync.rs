//! Faults and costs of fetching the headers.

use std::time::Duration;

use chainsync_core::SyncState;
use chainsync_sim::NodeFault;
use chainsync_sim::chaos::run_seed;

use crate::fixture::{Fixture, PROTOCOLS, describe_chain};

#[test]
fn corrupt_record_of_the_winning_spool_is_fetched_alone() {
    for protocol in PROTOCOLS {
        let groups = ["count = 1, behavior = 'honest', bandwidth = '100kB/s'"];
        let create_fixture = || Fixture::new(&describe_chain(protocol, 6000, "1kB"), "", &groups);
        let expected_seconds = create_fixture().run_to_height(1);
        let mut fixture = create_fixture();
        fixture.run_for(expected_seconds / 2.0);
        fixture.apply_node_fault(NodeFault::CorruptSpool);
        let seconds = expected_seconds / 2.0 + fixture.run_to_height(1);
        assert_eq!(fixture.status().counters.repairs, 1);
        assert!(seconds < expected_seconds + 2.0, "{seconds}, expected {expected_seconds}");
    }
}

/// 23 forks share a prefix with a winning branch whose headers were discarded.
#[test]
fn forks_of_a_refetched_branch_stay_within_the_spool_quota() {
    run_seed(308_078).unwrap_or_else(|violation| panic!("{violation}"));
}

/// The only peer needs 12 s for a body, and three stored headers are corrupt.
#[test]
fn consecutive_repairs_do_not_each_wait_for_a_body() {
    run_seed(347_148).unwrap_or_else(|violation| panic!("{violation}"));
}

/// The verdict cuts the best chain to the committed height, before the honest claim is proven.
#[test]
fn rejected_branch_does_not_leave_the_node_synced() {
    let groups = [
        "count = 1, behavior = 'honest', bandwidth = '100kB/s'",
        "count = 5, behavior = 'invalid-block', fork_height = 280, fork_blocks = 40, \
         bandwidth = '100MB/s'",
    ];
    for commit_latency_ms in 1..20 {
        let chain = describe_chain("native", 300, "1kB");
        let mut fixture = Fixture::with_setup(&chain, "anchor_height = 200", &groups, |setup| {
            setup.nodes[0].0.commit_latency = Duration::from_millis(commit_latency_ms);
        });
        for _ in 0..500 {
            fixture.run_for(0.01);
            let status = fixture.status();
            assert!(
                status.state != SyncState::Synced || status.committed.height == 290,
                "{status:?}"
            );
        }
        assert_eq!(fixture.status().invalid_blocks.len(), 5);
        fixture.run_to_tip();
    }
}
