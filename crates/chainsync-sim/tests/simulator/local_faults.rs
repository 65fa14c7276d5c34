//! Public failures in which a local cause was blamed on peers or lost commits.

use std::time::Duration;

use chainsync_sim::{Fault, NodeFault};

use crate::fixture::{Fixture, PROTOCOLS, describe_chain};

const HONEST: &str = "behavior = 'honest', count = 4, bandwidth = '2MB/s'";

#[test]
fn empty_bodies_cause_no_disconnects() {
    for node in ["", "downlink = '400kB/s'"] {
        let mut fixture = Fixture::new(&describe_chain("native", 20_000, "0B"), node, &[HONEST]);
        fixture.run_to_tip();
        fixture.assert_no_disconnects();
    }
}

#[test]
fn slow_own_link_bans_nobody_and_wastes_little() {
    for protocol in PROTOCOLS {
        let peers = ["behavior = 'honest', count = 20"];
        let mut fixture =
            Fixture::new(&describe_chain(protocol, 50, "1MB"), "downlink = '150kB/s'", &peers);
        let seconds = fixture.run_to_height(40);
        assert!(seconds * 150e3 < 1.5 * 40e6, "{seconds} s");
        assert_eq!(fixture.metrics().ban_count, 0);
    }
}

#[test]
fn late_duplicates_cost_no_penalty_and_no_memory() {
    for protocol in PROTOCOLS {
        let peers = [
            "behavior = 'honest', bandwidth = '20MB/s'",
            "behavior = 'honest', count = 4, bandwidth = '20MB/s'",
        ];
        let mut fixture = Fixture::new(&describe_chain(protocol, 300, "1MB"), "", &peers);
        fixture.run_to_height(100);
        (1..5).for_each(|host| fixture.apply_fault(host, Fault::SetUplink(100e3)));
        fixture.run_to_tip();
        fixture.run_for(120.0);
        assert!(fixture.metrics().redundant_body_bytes > 0);
        fixture.assert_no_disconnects();
        // Without peers, the simulator checks that every reservation is returned.
        (0..5).for_each(|host| fixture.apply_fault(host, Fault::SetDown(true)));
        fixture.run_for(15.0);
    }
}

#[test]
fn failed_or_faulty_executor_blames_no_peer() {
    // An executor that persists at once replays nothing, so the rejected block is not committed.
    let chain = describe_chain("native", 400, "200kB");
    let mut fixture = Fixture::with_setup(&chain, "", &[HONEST], |setup| {
        setup.nodes[0].0.persist_interval = Duration::ZERO;
    });
    fixture.run_to_height(50);
    fixture.apply_node_fault(NodeFault::SetExecutorDown(true));
    fixture.run_for(300.0);
    assert_eq!(fixture.get_stall_code(), Some("executor"));
    fixture.apply_node_fault(NodeFault::RejectNextBlock);
    fixture.apply_node_fault(NodeFault::SetExecutorDown(false));
    fixture.run_for(20.0);
    assert_eq!(fixture.get_stall_code(), Some("invalid_block"));
    fixture.apply_node_fault(NodeFault::ClearInvalidBlocks);
    fixture.run_to_tip();
    fixture.assert_no_disconnects();
    assert_eq!(fixture.status().counters.failed_requests, 0);
}

#[test]
fn rejection_below_a_checkpoint_is_retried_automatically() {
    let chain = describe_chain("native", 400, "200kB");
    let mut fixture = Fixture::new(&chain, "anchor = 'checkpoint'", &[HONEST]);
    fixture.run_to_height(50);
    fixture.apply_node_fault(NodeFault::RejectNextBlock);
    fixture.run_to_tip();
    assert_eq!(fixture.status().invalid_blocks, []);
}

#[test]
fn corrupt_stored_data_is_refetched_without_a_mark_or_a_ban() {
    for protocol in PROTOCOLS {
        let mut fixture = Fixture::new(
            &describe_chain(protocol, 100, "300kB"),
            "execution_rate = '0B/s'",
            &[HONEST],
        );
        fixture.run_for(10.0);
        fixture.apply_fault(fixture.node_host, Fault::SetDown(true));
        fixture.apply_node_fault(NodeFault::CorruptBody { height: 20 });
        fixture.apply_node_fault(NodeFault::CorruptHeader { height: 60 });
        fixture.apply_node_fault(NodeFault::SetExecutionRate(1e9));
        fixture.apply_fault(fixture.node_host, Fault::SetDown(false));
        fixture.run_to_tip();
        let status = fixture.status();
        assert_eq!((status.counters.repairs, &status.invalid_blocks[..]), (2, &[][..]));
        fixture.assert_no_disconnects();
    }
}

#[test]
fn power_cuts_never_lower_the_height() {
    let mut fixture = Fixture::new(&describe_chain("native", 3000, "100kB"), "", &[HONEST]);
    for cut_index in 0..40 {
        fixture.run_for(0.6 + f64::from(cut_index) * 0.01);
        let height = fixture.status().committed.height;
        fixture.apply_fault(fixture.node_host, Fault::CutPower);
        fixture.apply_fault(fixture.node_host, Fault::SetDown(false));
        fixture.run_for(0.01);
        assert!(fixture.status().committed.height >= height);
    }
    assert!((1..2990).contains(&fixture.status().committed.height));
    fixture.run_to_tip();
}

#[test]
fn sync_resumes_after_a_full_disk() {
    let mut fixture = Fixture::new(&describe_chain("native", 200, "100kB"), "", &[HONEST]);
    fixture.apply_node_fault(NodeFault::SetDiskFull(true));
    fixture.run_for(20.0);
    assert_eq!(fixture.status().header_height, 0);
    fixture.apply_node_fault(NodeFault::SetDiskFull(false));
    assert!(fixture.run_to_tip() < 5.0);
}

fn create_disk_fixture() -> Fixture {
    let node = "memory_budget = '1GB', downlink = '100MB/s'";
    let peers = ["behavior = 'honest', count = 4, bandwidth = '50MB/s'"];
    Fixture::new(&describe_chain("native", 6010, "1MB"), node, &peers)
}

#[test]
fn whole_budget_bridges_a_pause_of_the_disk() {
    let mut fixture = create_disk_fixture();
    fixture.run_for(5.0);
    fixture.apply_node_fault(NodeFault::SetDiskRate(5e6));
    fixture.run_for(8.0);
    fixture.apply_node_fault(NodeFault::SetDiskRate(200e6));
    let seconds = 13.0 + fixture.run_to_tip();
    assert!(fixture.metrics().peak_buffered_bytes > 700_000_000, "{:?}", fixture.metrics());
    assert!(seconds < 62.0, "{seconds} s for 60 s of transfer");
}

#[test]
fn steadily_slower_disk_does_not_fill_the_budget() {
    let mut fixture = create_disk_fixture();
    fixture.run_for(0.1);
    fixture.apply_node_fault(NodeFault::SetDiskRate(70e6));
    let seconds = fixture.run_to_tip();
    assert!(fixture.metrics().peak_buffered_bytes < 400_000_000, "{:?}", fixture.metrics());
    assert!(seconds < 88.0, "{seconds} s for 86 s of writes");
}

/// The peers are four times as fast as the disk, and their credits together exceed the budget.
fn create_disk_bound_fixture() -> Fixture {
    let peers = ["behavior = 'honest', count = 40, bandwidth = '50MB/s'"];
    let (chain, node) = (describe_chain("native", 10_010, "1MB"), "memory_budget = '300MB'");
    Fixture::with_setup(&chain, node, &peers, |setup| {
        setup.checks_every_step = false;
        setup.nodes[0].0.disk_rate = 500e6;
        setup.nodes[0].0.commit_latency = Duration::from_millis(100);
    })
}

#[test]
fn disk_bound_sync_reads_no_body_back() {
    let mut fixture = create_disk_bound_fixture();
    let seconds = fixture.run_to_tip();
    assert_eq!(fixture.metrics().read_back_bytes, 0);
    assert!(seconds < 21.5, "{seconds} s for 20 s of writes");
}

#[test]
fn disk_bound_sync_stops_reading_back_after_a_pause_of_the_disk_or_the_executor() {
    let pauses = [
        [NodeFault::SetDiskRate(5e6), NodeFault::SetDiskRate(500e6)],
        [NodeFault::SetExecutionRate(0.0), NodeFault::SetExecutionRate(8e9)],
    ];
    for [pause, resume] in pauses {
        let mut fixture = create_disk_bound_fixture();
        fixture.run_for(3.0);
        fixture.apply_node_fault(pause);
        fixture.run_for(2.0);
        fixture.apply_node_fault(resume);
        fixture.run_to_height(6000);
        let read_back_bytes = fixture.metrics().read_back_bytes;
        fixture.run_to_tip();
        assert_eq!(fixture.metrics().read_back_bytes, read_back_bytes);
    }
}

#[test]
fn subflows_that_reach_the_disk_rate_leave_room_for_the_cache() {
    let peers =
        ["behavior = 'honest', count = 16, total_bandwidth = '800MB/s', bandwidth_skew = 1.0"];
    let (chain, node) = (describe_chain("native", 20_010, "1MB"), "memory_budget = '300MB'");
    let mut fixture = Fixture::with_setup(&chain, node, &peers, |setup| {
        setup.checks_every_step = false;
        setup.nodes[0].0.disk_rate = 500e6;
        setup.peers.iter_mut().for_each(|(_, attachment)| attachment.max_window = 600e3);
    });
    let seconds = fixture.run_to_tip();
    assert!(fixture.metrics().read_back_bytes < 1_000_000_000, "{:?}", fixture.metrics());
    assert!(seconds < 46.0, "{seconds} s for 40 s of writes");
}
