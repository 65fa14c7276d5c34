//! More addresses than `max_peers`.

use chainsync_core::{PeerState, SyncState};
use chainsync_sim::Fault;

use crate::fixture::{Fixture, MAJORITY_MODES, PROTOCOLS, describe_chain};

fn create_fixture(chain: &str, max_peers: usize, groups: &[&str], seed: u64) -> Fixture {
    Fixture::with_setup(chain, "", groups, |setup| {
        let config = &mut setup.nodes[0].0.config;
        (config.max_peers, config.seed) = (max_peers, seed);
    })
}

fn count_connected_peers(fixture: &Fixture) -> usize {
    fixture.world.get_peers(0).iter().filter(|peer| peer.state == PeerState::Connected).count()
}

#[test]
fn slow_honest_peer_is_found_among_five_times_as_many_addresses_as_slots() {
    let groups = [
        "count = 1, behavior = 'honest', bandwidth = '80kB/s'",
        "count = 10, behavior = 'drip', drip_rate = '5kB/s', bandwidth = '10MB/s'",
        "count = 9, behavior = 'stall', bandwidth = '10MB/s'",
    ];
    for (seed, protocol) in (0..40).zip(PROTOCOLS.into_iter().cycle()) {
        let mut fixture = create_fixture(&describe_chain(protocol, 20, "500kB"), 4, &groups, seed);
        fixture.run_to_height(10);
        fixture.assert_gaps_below(30);
    }
}

#[test]
fn slow_peer_that_keeps_committing_is_replaced_by_a_faster_one() {
    let groups = [
        "count = 1, behavior = 'honest', bandwidth = '50MB/s'",
        "count = 1, behavior = 'honest', bandwidth = '200kB/s'",
    ];
    for seed in 0..4 {
        let mut fixture =
            create_fixture(&describe_chain("native", 3000, "100kB"), 1, &groups, seed);
        let seconds = fixture.run_to_tip();
        assert!(seconds < 30.0, "{seconds}");
    }
}

#[test]
fn node_at_a_fresh_tip_keeps_its_connections_and_opens_no_more() {
    let groups = ["count = 12, behavior = 'honest', bandwidth = '10MB/s'"];
    let mut fixture = create_fixture(&describe_chain("native", 100, "10kB"), 3, &groups, 0);
    fixture.run_to_tip();
    fixture.run_for(5.0);
    for _ in 0..100 {
        fixture.run_for(1.0);
        assert_eq!(count_connected_peers(&fixture), 3);
    }
}

#[test]
fn synced_node_finds_the_one_of_1000_addresses_that_announces_blocks() {
    // A block without a majority is released only while every voter is connected.
    for (set_mode, (max_gap, peer_count)) in MAJORITY_MODES.into_iter().zip([(12, 50), (30, 1000)])
    {
        let groups = [
            "count = 1, behavior = 'honest', bandwidth = '1MB/s'",
            "count = 999, behavior = 'honest', last_height = 300, bandwidth = '10MB/s'",
        ];
        let chain = "blocks = 300, target_interval = '1s', block_interval = '1s', \
                 growth_duration = '40s', body_size = { distribution = 'fixed', mean = '10kB' }";
        for seed in 0..3 {
            let mut fixture = Fixture::with_setup(chain, "", &groups, |setup| {
                set_mode(setup);
                let config = &mut setup.nodes[0].0.config;
                (config.max_peers, config.seed) = (50, seed);
            });
            // Otherwise the first dial of each address could find the new blocks.
            fixture.apply_fault(0, Fault::SetDown(true));
            fixture.run_to_height(200);
            fixture.apply_fault(0, Fault::SetDown(false));
            fixture.run_for(0.2);
            assert_eq!(
                (fixture.status().state, fixture.status().header_height),
                (SyncState::Synced, 300)
            );
            let seconds = fixture.run_to_height(201);
            assert!(seconds < 7.0, "{seconds}");
            fixture.run_to_height(238);
            fixture.assert_gaps_below(max_gap);
            assert_eq!(count_connected_peers(&fixture), peer_count);
        }
    }
}

#[test]
fn barely_adequate_peer_is_found_among_999_liars() {
    let groups = [
        "count = 1, behavior = 'honest', bandwidth = '30kB/s'",
        "count = 333, behavior = 'silent'",
        "count = 333, behavior = 'stall', bandwidth = '10MB/s'",
        "count = 333, behavior = 'drip', drip_rate = '5kB/s', bandwidth = '10MB/s'",
    ];
    for (seed, protocol) in (0..2).zip(PROTOCOLS) {
        let mut fixture = create_fixture(&describe_chain(protocol, 20, "500kB"), 50, &groups, seed);
        fixture.run_to_height(3);
        fixture.assert_gaps_below(30);
    }
}
