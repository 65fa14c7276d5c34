//! Public failures in which peers exhausted memory or disk. The simulator checks the ledger and
//! both disk quotas throughout.

use std::time::Duration;

use chainsync_core::wire::Claim;
use chainsync_core::{BlockHash, Work};
use chainsync_sim::{Fault, NodeFault};

use crate::fixture::{Fixture, PROTOCOLS, describe_chain};

const HONEST: &str = "behavior = 'honest', bandwidth = '10MB/s'";

#[test]
fn largest_bodies_after_empty_ones_stay_in_budget_and_are_kept() {
    for protocol in PROTOCOLS {
        let chain = format!(
            "protocol = '{protocol}', blocks = 10200, \
             body_size = {{ distribution = 'step', mean = '30kB', max = '1MB' }}"
        );
        let node = "memory_budget = '64MiB', execution_rate = '0B/s'";
        let mut fixture = Fixture::new(&chain, node, &["behavior = 'honest', count = 50"]);
        fixture.run_for(60.0);
        assert_eq!(fixture.get_stall_code(), Some("executor"));
        fixture.apply_node_fault(NodeFault::SetExecutionRate(1e9));
        fixture.run_to_tip();
        assert!(fixture.metrics().peak_buffered_bytes <= 64 << 20);
        assert!(fixture.metrics().stored_bytes <= fixture.count_chain_bytes());
        fixture.assert_no_disconnects();
    }
}

#[test]
fn requests_pause_at_the_staging_quota() {
    let node = "execution_rate = '0B/s', config = { staging_quota = '20MB' }";
    let mut fixture = Fixture::new(&describe_chain("native", 200, "1MB"), node, &[HONEST]);
    fixture.run_for(60.0);
    assert!((18_000_000..=20_000_000).contains(&fixture.metrics().stored_bytes));
    fixture.apply_node_fault(NodeFault::SetExecutionRate(1e9));
    fixture.run_to_tip();
    assert_eq!(fixture.status().counters.failed_requests, 0);
    assert_eq!(fixture.metrics().redundant_body_bytes, 0);
}

#[test]
fn run_of_short_bodies_fits_a_small_staging_quota() {
    let node = "execution_rate = '0B/s', config = { staging_quota = '12kB' }";
    let mut fixture = Fixture::new(&describe_chain("native", 200, "1kB"), node, &[HONEST]);
    fixture.run_for(10.0);
    let stored_bytes = fixture.metrics().stored_bytes;
    assert!((1000..=12_000).contains(&stored_bytes), "{stored_bytes}");
    fixture.apply_node_fault(NodeFault::SetExecutionRate(1e9));
    fixture.run_to_tip();
}

/// The executor consumes a full quota at once, and two slow commits pass before that is pruned.
#[test]
fn executed_bodies_count_against_the_staging_quota_until_they_are_pruned() {
    for protocol in PROTOCOLS {
        let node =
            "execution_rate = '0B/s', retain_blocks = 5, config = { staging_quota = '20MB' }";
        let peers = ["behavior = 'honest', count = 4"];
        let mut fixture = Fixture::new(&describe_chain(protocol, 400, "500kB"), node, &peers);
        fixture.apply_node_fault(NodeFault::SetCommitLatency(Duration::from_millis(500)));
        fixture.run_for(10.0);
        fixture.apply_node_fault(NodeFault::SetExecutionRate(1e9));
        for _ in 0..400 {
            fixture.run_for(0.02);
            let pruned_bytes = (fixture.status().first_body_height - 1) * 500_000;
            let bytes = fixture.metrics().stored_bytes - pruned_bytes;
            // The next body to execute is exempt from the quota, once for each of the two commits.
            assert!(bytes <= 20_000_000 + (5 + 2) * 500_000, "{protocol}: {bytes}");
        }
        assert!(fixture.status().first_body_height > 40);
        fixture.run_to_tip();
    }
}

#[test]
fn low_work_chains_and_forks_stay_within_the_spool_quota() {
    let peers = [
        "behavior = 'honest', bandwidth = '1MB/s'",
        "behavior = 'low-work', count = 8, fork_blocks = 12000",
        "behavior = 'fork', count = 8, fork_height = 100, fork_blocks = 2000, inflate_claim = true",
    ];
    let chain = describe_chain("native", 3000, "1kB");
    let mut fixture = Fixture::with_setup(&chain, "anchor = 'checkpoint'", &peers, |setup| {
        setup.nodes[0].0.config.header_spool_quota = 100_000;
    });
    fixture.run_to_tip();
    assert!(fixture.status().counters.header_bytes > 5_000_000, "{:?}", fixture.status());
}

#[test]
fn unfinished_replies_leave_memory_for_the_head_block() {
    for protocol in PROTOCOLS {
        let peers = [HONEST, "behavior = 'drip', count = 49, drip_rate = '1kB/s'"];
        let chain = describe_chain(protocol, 100, "1MB");
        let mut fixture = Fixture::with_setup(&chain, "", &peers, |setup| {
            let settings = &mut setup.nodes[0].0;
            settings.memory_budget = settings.compute_minimum_budget(&*setup.tree.rules().chain);
        });
        fixture.run_to_tip();
        fixture.assert_gaps_below(15);
    }
}

#[test]
fn announcements_collapse_and_a_peer_that_never_reads_blocks_nobody() {
    for protocol in PROTOCOLS {
        let peers = [
            HONEST,
            "behavior = 'honest', last_height = 0",
            "behavior = 'flood', count = 3, bandwidth = '1MB/s'",
            "behavior = 'honest', first_height = 300, count = 4",
        ];
        let mut fixture = Fixture::new(&describe_chain(protocol, 300, "100kB"), "", &peers);
        fixture.run_for(0.5);
        let event_count = fixture.metrics().event_count;
        // More than one request for each would break the limit on pipelined requests.
        for index in 0..5000_u64 {
            let hash = BlockHash(Work::from(index + 1).to_le_bytes());
            let claim = Claim {
                height: 1000 + index,
                hash: Some(hash),
                work: Some(Work::MAX),
                ..Claim::default()
            };
            fixture.apply_fault(1, Fault::SendClaim(claim));
        }
        assert!(fixture.run_to_tip() < 8.0);
        assert!(fixture.metrics().event_count > event_count + 5000);
    }
}
