//! Public failures in which a lie changed the target, poisoned a block or got another peer banned.

use chainsync_core::wire::Claim;
use chainsync_core::{BlockHash, SyncState, Work};
use chainsync_sim::Fault;

use crate::fixture::{Fixture, PROTOCOLS, describe_chain};

const HONEST: &str = "behavior = 'honest', bandwidth = '5MB/s'";

fn invent_claim(height: u64) -> Claim {
    let (hash, work) = (Some(BlockHash([height as u8; 32])), Some(Work::from(height) << 8));
    Claim { height, hash, work, first_body_height: 1, last_body_height: None }
}

#[test]
fn huge_claim_of_a_departed_peer_is_forgotten() {
    for protocol in PROTOCOLS {
        let liar = "behavior = 'fake-tip', claimed_height = 9223372036854000000";
        let mut fixture =
            Fixture::new(&describe_chain(protocol, 300, "100kB"), "", &[HONEST, liar]);
        fixture.run_for(0.5);
        fixture.apply_fault(1, Fault::SetDown(true));
        fixture.run_to_tip();
        let status = fixture.status();
        assert_eq!((status.header_height, status.counters.failed_requests), (300, 0));
    }
}

#[test]
fn high_then_low_claim_never_sets_the_target() {
    let chain = describe_chain("native", 300, "100kB");
    let mut fixture = Fixture::new(&chain, "", &[HONEST, "behavior = 'silent'", HONEST]);
    for height in [1_000_000, 5] {
        fixture.run_for(1.0);
        fixture.apply_fault(1, Fault::SendClaim(invent_claim(height)));
        fixture.run_for(0.5);
        assert_eq!((fixture.status().header_height, fixture.status().commit_limit), (300, 290));
    }
    fixture.apply_fault(1, Fault::SetDown(true));
    fixture.run_to_tip();
}

#[test]
fn reconnecting_peer_with_a_distant_range_holds_nothing() {
    let chain = describe_chain("native", 600, "100kB");
    let liar = "behavior = 'fake-tip', claimed_height = 100000001, first_height = 600";
    let mut fixture = Fixture::new(&chain, "", &[HONEST, liar]);
    let claim = Claim { first_body_height: 100_000_000, ..invent_claim(100_000_001) };
    for _ in 0..10 {
        fixture.run_for(1.0);
        fixture.apply_fault(1, Fault::SendClaim(claim));
        fixture.run_for(0.5);
        fixture.apply_fault(1, Fault::SetDown(true));
        fixture.apply_fault(1, Fault::SetDown(false));
    }
    assert_eq!(
        (fixture.status().committed.height, fixture.status().state),
        (590, SyncState::Synced)
    );
    fixture.assert_gaps_below(4);
}

#[test]
fn new_blocks_commit_after_a_fake_height_is_gone() {
    for protocol in PROTOCOLS {
        let chain = describe_chain(protocol, 30, "10kB");
        let chain = format!("{chain}, block_interval = '5s', growth_duration = '40s'");
        let mut fixture =
            Fixture::new(&chain, "", &[HONEST, "behavior = 'fake-tip', claimed_height = 45"]);
        fixture.run_for(3.0);
        fixture.apply_fault(1, Fault::SetDown(true));
        assert!(fixture.run_to_tip() < 38.0);
        assert_eq!(fixture.world.get_peers(0)[0].last_error, None);
    }
}

#[test]
fn forged_body_condemns_only_its_sender_also_across_a_restart() {
    for protocol in PROTOCOLS {
        let peers = [
            "behavior = 'honest', start_at = '5s'",
            "behavior = 'corrupt-body', probability = 1.0",
        ];
        let mut fixture = Fixture::new(&describe_chain(protocol, 100, "100kB"), "", &peers);
        fixture.run_for(3.0);
        assert_eq!((fixture.list_banned_hosts(), fixture.status().committed.height), (vec![1], 0));
        fixture.apply_fault(fixture.node_host, Fault::SetDown(true));
        fixture.apply_fault(fixture.node_host, Fault::SetDown(false));
        assert!(fixture.run_to_tip() < 10.0);
        assert_eq!(
            (fixture.list_banned_hosts(), &fixture.status().invalid_blocks[..]),
            (vec![1], &[][..])
        );
    }
}

#[test]
fn bad_body_does_not_cancel_the_transfer_of_another_peer() {
    for protocol in PROTOCOLS {
        let liars = "behavior = 'corrupt-body', probability = 1.0, count = 3, start_at = '1s'";
        let peers = ["behavior = 'honest', bandwidth = '200kB/s'", liars, "behavior = 'flood'"];
        let mut fixture =
            Fixture::new(&describe_chain(protocol, 14, "1MB"), "anchor_height = 4", &peers);
        fixture.run_to_height(4);
        assert!(fixture.list_banned_hosts().starts_with(&[1, 2, 3]));
        assert_eq!(fixture.metrics().redundant_body_bytes, 0);
    }
}

#[test]
fn honest_peers_that_lack_a_fork_are_not_blamed() {
    for protocol in PROTOCOLS {
        let peers = [
            "behavior = 'honest', count = 4, bandwidth = '2MB/s'",
            "behavior = 'fake-tip', count = 4, claimed_height = 9000",
            "behavior = 'fork', count = 4, fork_height = 500, fork_blocks = 2200, inflate_claim = true",
            "behavior = 'bad-header', height = 2500, fault = 'timestamp'",
        ];
        let mut fixture = Fixture::new(&describe_chain(protocol, 3000, "1kB"), "", &peers);
        fixture.run_to_tip();
        let peers = fixture.world.get_peers(0);
        let is_honest = |address: &str| {
            (0..4).any(|host| chainsync_sim::create_address(host).to_string() == address)
        };
        assert!(
            peers
                .iter()
                .filter(|peer| is_honest(&peer.address))
                .all(|peer| peer.last_error.is_none())
        );
    }
}

#[test]
fn lagging_peer_is_not_blamed_and_does_not_mean_synced() {
    for protocol in PROTOCOLS {
        let peers = [
            "behavior = 'honest', last_height = 0",
            "behavior = 'honest', last_height = 100",
            "behavior = 'honest', start_at = '20s'",
            "behavior = 'honest', start_at = '20s', first_height = 300, count = 2",
        ];
        let mut fixture =
            Fixture::new(&describe_chain(protocol, 300, "10kB"), "anchor_height = 90", &peers);
        fixture.run_for(19.0);
        assert_eq!(
            (fixture.status().committed.height, fixture.get_stall_code()),
            (0, Some("stale_tip"))
        );
        assert!(fixture.run_to_tip() < 5.0);
        assert_eq!(fixture.world.get_peers(0)[0].last_error, None);
    }
}

#[test]
fn slow_honest_proof_beats_a_fast_fork_above_the_anchor() {
    for (protocol, bandwidth) in [("native", "60kB/s"), ("bitcoin", "20kB/s")] {
        let honest = format!("behavior = 'honest', bandwidth = '{bandwidth}'");
        let peers = [&honest, "behavior = 'fork', fork_height = 30, fork_blocks = 3900"];
        let mut fixture =
            Fixture::new(&describe_chain(protocol, 4000, "200B"), "anchor_height = 20", &peers);
        fixture.run_to_height(100);
        assert_eq!(fixture.status().main_tip, fixture.tree.honest_branches()[0].get_id(4000));
    }
}

/// The honest peer needs 19.6 s for the headers, and 0.2 s for a body.
#[test]
fn peer_that_needs_the_promised_20_seconds_gives_a_commit_within_30() {
    for (protocol, bandwidth) in [("native", "25500B/s"), ("bitcoin", "8270B/s")] {
        let honest = format!("behavior = 'honest', bandwidth = '{bandwidth}'");
        for liars in [
            "behavior = 'silent'",
            "behavior = 'stall'",
            "behavior = 'drip'",
            "behavior = 'fake-tip'",
            "behavior = 'fork', fork_height = 1, fork_blocks = 500, inflate_claim = true",
        ] {
            println!("{protocol}: {liars}");
            let groups = [&*honest, &format!("count = 16, {liars}")];
            let chain = describe_chain(protocol, 2000, "1600B");
            let mut fixture = Fixture::with_setup(&chain, "", &groups, |setup| {
                setup.peers[0].1.round_trip = std::time::Duration::from_millis(5);
            });
            let seconds = fixture.run_to_height(2);
            assert!(seconds > 19.0 || !liars.contains("silent"), "{seconds}");
        }
    }
}
