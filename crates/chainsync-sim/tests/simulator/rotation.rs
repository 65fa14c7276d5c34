//! More addresses than `max_peers`.

use chainsync_core::PeerState;
use chainsync_sim::chaos::run_seed;

use crate::fixture::{Fixture, PROTOCOLS, describe_chain};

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
fn trials_are_short_and_at_most_double_the_connections() {
    let groups = ["count = 12, behavior = 'honest', bandwidth = '10MB/s'"];
    let mut fixture = create_fixture(&describe_chain("native", 100, "10kB"), 3, &groups, 0);
    fixture.run_to_tip();
    let sample_count = |_| {
        fixture.run_for(1.0);
        count_connected_peers(&fixture)
    };
    let counts: Vec<_> = (0..100).map(sample_count).collect();
    assert_eq!((counts.iter().min(), counts.iter().max()), (Some(&3), Some(&6)));
    assert!(counts.iter().filter(|count| **count == 3).count() > 70, "{counts:?}");
}

/// A replay stops at a corrupt header while silent peers have every slot.
#[test]
fn header_repair_starts_a_trial() {
    run_seed(1_100_592).unwrap_or_else(|violation| panic!("{violation}"));
}
