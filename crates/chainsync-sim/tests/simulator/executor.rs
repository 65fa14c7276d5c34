//! Executors that fail, lose their state, or are ahead of the store.

use std::time::Duration;

use chainsync_sim::{Fault, NodeFault};

use crate::fixture::{Fixture, PROTOCOLS, describe_chain};

const HONEST: &str = "behavior = 'honest'";

#[test]
fn executor_that_fails_before_each_flush_is_a_stall() {
    let (chain, node) = (describe_chain("native", 1000, "1kB"), "execution_rate = '50kB/s'");
    let mut fixture = Fixture::with_setup(&chain, node, &[HONEST], |setup| {
        setup.nodes[0].0.persist_interval = Duration::from_secs(10);
    });
    fixture.run_to_height(200);
    for attempt_index in 0..16 {
        for (is_down, seconds) in [(true, 0.25), (false, 1.0 + 0.03 * f64::from(attempt_index))] {
            fixture.apply_node_fault(NodeFault::SetExecutorDown(is_down));
            fixture.run_for(seconds);
            assert!(attempt_index < 9 || fixture.get_stall_code() == Some("executor"));
        }
    }
    fixture.run_to_tip();
}

/// Returns a pruned node whose executor is at genesis, below 1,000 committed blocks of 100 kB.
fn start_replay(protocol: &str) -> Fixture {
    let node = "execution_rate = '20MB/s', retain_blocks = 10, config.staging_quota = '20MB'";
    let chain = describe_chain(protocol, 2000, "100kB");
    let mut fixture = Fixture::new(&chain, node, &[HONEST]);
    fixture.run_to_height(1000);
    fixture.world.nodes_mut()[0].set_due_height(0);
    fixture.apply_node_fault(NodeFault::SetExecutionRate(0.0));
    fixture.run_for(10.0);
    fixture.apply_node_fault(NodeFault::ResetExecutor);
    fixture
}

#[test]
fn replay_fills_the_staging_quota_beside_the_staged_new_blocks() {
    for protocol in PROTOCOLS {
        let mut fixture = start_replay(protocol);
        let stored_bytes = fixture.metrics().stored_bytes;
        fixture.run_for(10.0);
        let replay_bytes = fixture.metrics().stored_bytes - stored_bytes;
        assert!((10_000_000..=20_000_000).contains(&replay_bytes), "{protocol}: {replay_bytes}");
    }
}

#[test]
fn second_replay_fills_the_staging_quota_beside_the_bodies_of_the_first() {
    for (protocol, restarts) in [("native", true), ("bitcoin", true), ("bitcoin", false)] {
        let mut fixture = start_replay(protocol);
        fixture.apply_node_fault(NodeFault::SetExecutionRate(5e6));
        fixture.run_for(10.0);
        assert!((300..700).contains(&fixture.status().executed_height));
        fixture.apply_node_fault(NodeFault::SetExecutionRate(0.0));
        fixture.run_for(5.0);
        if restarts {
            fixture.apply_fault(fixture.node_host, Fault::SetDown(true));
            fixture.apply_fault(fixture.node_host, Fault::SetDown(false));
        }
        fixture.apply_node_fault(NodeFault::ResetExecutor);
        let stored_bytes = fixture.metrics().stored_bytes;
        fixture.run_for(10.0);
        let replay_bytes = fixture.metrics().stored_bytes - stored_bytes;
        assert!((10_000_000..=20_000_000).contains(&replay_bytes), "{protocol}: {replay_bytes}");
        fixture.apply_node_fault(NodeFault::SetExecutionRate(1e8));
        fixture.run_to_tip();
    }
}

#[test]
fn restarts_during_a_replay_fetch_no_more_than_the_staging_quota() {
    for (protocol, is_executor_down) in [("native", true), ("native", false), ("bitcoin", false)] {
        let mut fixture = start_replay(protocol);
        let stored_bytes = fixture.metrics().stored_bytes;
        fixture.run_for(10.0);
        fixture.apply_node_fault(NodeFault::SetExecutorDown(is_executor_down));
        for _ in 0..3 {
            fixture.apply_fault(fixture.node_host, Fault::SetDown(true));
            fixture.apply_fault(fixture.node_host, Fault::SetDown(false));
            fixture.run_for(10.0);
        }
        let replay_bytes = fixture.metrics().stored_bytes - stored_bytes;
        assert!(replay_bytes <= 20_000_000, "{protocol}, {is_executor_down}: {replay_bytes}");
        fixture.apply_node_fault(NodeFault::SetExecutorDown(false));
        fixture.apply_node_fault(NodeFault::SetExecutionRate(1e8));
        fixture.run_to_tip();
    }
}

#[test]
fn wiped_archive_commits_as_its_bodies_arrive_while_the_executor_runs_ahead() {
    for protocol in PROTOCOLS {
        let chain = describe_chain(protocol, 2000, "100kB");
        let mut fixture = Fixture::new(&chain, "downlink = '2MB/s'", &[HONEST]);
        fixture.run_to_height(500);
        fixture.apply_node_fault(NodeFault::Wipe { keeps_executor: true });
        for _ in 0..2 {
            fixture.run_for(35.0);
            let status = fixture.status();
            assert!(status.executed_height > 600, "{status:?}");
            assert!((1..450).contains(&status.committed.height), "{status:?}");
            fixture.apply_fault(fixture.node_host, Fault::CutPower);
            fixture.apply_fault(fixture.node_host, Fault::SetDown(false));
        }
        fixture.run_to_tip();
    }
}

#[test]
fn executor_stall_ends_with_its_attach_although_the_commits_wait_for_the_backfill() {
    let peers = [HONEST, "behavior = 'honest', first_height = 250, count = 2"];
    let mut fixture = Fixture::new(&describe_chain("native", 300, "1kB"), "", &peers);
    fixture.run_to_tip();
    fixture.world.nodes_mut()[0].set_due_height(0);
    fixture.apply_fault(0, Fault::SetDown(true));
    fixture.apply_node_fault(NodeFault::SetExecutorDown(true));
    fixture.apply_node_fault(NodeFault::Wipe { keeps_executor: true });
    fixture.run_for(15.0);
    assert_eq!(fixture.get_stall_code(), Some("executor"));
    fixture.apply_node_fault(NodeFault::SetExecutorDown(false));
    fixture.run_for(1.0);
    assert_eq!(fixture.get_stall_code(), Some("backfill_unavailable"));
    fixture.apply_fault(0, Fault::SetDown(false));
    fixture.run_to_tip();
}
