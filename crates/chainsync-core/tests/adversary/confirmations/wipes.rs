//! A node that has lost its data directory, and with it the record of its source's hold.

use super::*;

/// Returns the highest body that an empty node offers to Bitcoin peers after 30 s. Its source holds blocks
/// 101 to 120. Those are also on a client that has received them before the wipe, and that dials in.
fn run_wiped_node(is_own_full_node: bool, is_source_first: bool) -> u64 {
    let held = Branch::new(120);
    let limit = create_synced_limit(&held.create_fork(100, 0, 1, 0), CONFIRMATION_DEPTH);
    let round_trip = if is_source_first { 0.02 } else { 1000.0 };
    let mut harness = start_relay(&held, vec![Server { round_trip, ..create_relay(&held, limit) }]);
    if is_own_full_node {
        add_full_node(&mut harness, Server { is_inbound: true, ..Server::new(&held, 1e8) });
    } else {
        harness.servers.push(Server { is_inbound: true, ..create_synced_relay(&held) });
    }
    harness.run_for(5.0);
    assert_eq!(harness.get_status().header_height, 120);
    if !is_source_first {
        harness.servers[0] = create_relay(&held, limit);
        harness.close_connections(0);
    }
    harness.run_for(20.0);
    assert_eq!(harness.get_status().commit_limit, 90);
    harness.coordinator.get_claims().body_tip.height
}

#[test]
#[should_panic(expected = "bug 2111")]
fn wiped_node_relays_no_held_block_that_a_client_supplies_first() {
    assert_eq!(run_wiped_node(false, true), 100);
    let height = run_wiped_node(false, false);
    assert!(height <= 100, "bug 2111: held blocks up to {height} are relayed");
}

#[test]
#[should_panic(expected = "bug 2111")]
fn wiped_sidecar_relays_no_held_block_that_its_full_node_supplies_first() {
    assert_eq!(run_wiped_node(true, true), 100);
    let height = run_wiped_node(true, false);
    assert!(height <= 100, "bug 2111: held blocks up to {height} are relayed");
}
