//! A lighter fork that at most half of the listed peers confirm waits for the hold's deadline.
//! The simulator fails on a forged commit.

use chainsync_sim::{Fault, NodeFault, create_address};

use crate::contests::wait_for_commit;
use crate::fixture::{Fixture, PROTOCOLS, describe_chain};

const FORK: &str = "behavior = 'fork', fork_height = 100, fork_blocks = 2200";
const LATE_HONEST_PEER: &str = "behavior = 'honest', start_at = '10s'";

fn list_addresses(hosts: impl IntoIterator<Item = usize>) -> Vec<String> {
    hosts.into_iter().map(|host| create_address(host).to_string()).collect()
}

#[test]
fn honest_peer_wins_after_an_outage_of_20_seconds() {
    let faults: [fn(bool) -> Fault; 3] =
        [Fault::SetDown, Fault::SetPaused, |is_cut| Fault::SetPartition(is_cut.into())];
    for (protocol, bandwidth) in PROTOCOLS.into_iter().zip(["100kB/s", "32kB/s"]) {
        for create_fault in faults {
            let honest = format!("behavior = 'honest', bandwidth = '{bandwidth}'");
            let chain = describe_chain(protocol, 2400, "200B");
            let mut fixture = Fixture::new(&chain, "anchor_height = 50", &[&honest, FORK]);
            fixture.run_for(1.5);
            fixture.apply_fault(0, create_fault(true));
            fixture.run_for(20.0);
            fixture.apply_fault(0, create_fault(false));
            wait_for_commit(&mut fixture, 101, 15.0);
        }
    }
}

/// The second node lists only the first, or the same two peers.
#[test]
fn headers_that_an_honest_node_relays_are_no_vote() {
    for protocol in PROTOCOLS {
        for hosts in [2..3, 0..2] {
            let (chain, node) =
                (describe_chain(protocol, 2400, "200B"), "anchor_height = 50, count = 2");
            let mut fixture =
                Fixture::with_setup(&chain, node, &[LATE_HONEST_PEER, FORK], |setup| {
                    setup.nodes[0].0.config.addresses = list_addresses([0, 1, 3]);
                    setup.nodes[1].0.config.addresses = list_addresses(hosts);
                });
            wait_for_commit(&mut fixture, 101, 30.0);
        }
    }
}

/// 40 of 120 listed peers have the same fork, and the node has 50 slots.
#[test]
fn liars_that_fill_most_slots_are_no_majority_of_a_long_list() {
    let honest = format!("count = 80, {LATE_HONEST_PEER}");
    let groups = [&honest, FORK, "count = 39, behavior = 'silent'"];
    let chain = describe_chain("native", 2400, "200B");
    let mut fixture = Fixture::with_setup(&chain, "anchor_height = 50", &groups, |setup| {
        let liar = setup.peers[80].0.clone();
        setup.peers[81..].iter_mut().for_each(|peer| peer.0 = liar.clone());
        setup.nodes[0].0.config.max_peers = 50;
    });
    wait_for_commit(&mut fixture, 101, 30.0);
}

#[test]
fn node_at_the_tip_needs_no_majority_even_after_a_new_anchor() {
    let chain = describe_chain("native", 2400, "200B").replace("depth = 10", "depth = 100")
        + ", block_interval = '1s', growth_duration = '120s'";
    let groups = ["behavior = 'honest'", "behavior = 'honest', start_at = '900s'"];
    let mut fixture = Fixture::new(&chain, "anchor_height = 50", &groups);
    fixture.run_for(60.0);
    let checkpoint = fixture.tree.honest_branches()[0].get_id(500);
    fixture.apply_node_fault(NodeFault::AddCheckpoint(checkpoint));
    assert!(fixture.run_to_height(fixture.status().committed.height + 10) < 11.0);
}
