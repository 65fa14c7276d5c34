//! The state and the stall reason that a node reports.

use chainsync_core::SyncState;
use chainsync_sim::{Fault, Node, NodeFault};
use chainsync_testbed::chain::signers::get_signing_key;

use crate::fixture::{Fixture, PROTOCOLS, describe_chain};

const HONEST: &str = "behavior = 'honest', count = 3";

#[test]
fn node_whose_only_peer_is_hours_behind_a_fast_chain_is_never_synced() {
    let chain = format!("{}, target_interval = '1s'", describe_chain("native", 10_000, "200B"));
    let node = "anchor = 'checkpoint', anchor_height = 2100";
    let mut fixture = Fixture::new(&chain, node, &["behavior = 'honest', last_height = 2100"]);
    for _ in 0..150 {
        fixture.run_for(0.1);
        assert_ne!(fixture.status().state, SyncState::Synced);
    }
    assert_eq!(
        (fixture.status().committed.height, fixture.get_stall_code()),
        (2100, Some("stale_tip"))
    );
    assert!((7900..7920).contains(&fixture.status().tip_age_seconds));
}

#[test]
fn node_at_the_tip_of_a_fast_chain_stays_synced() {
    for interval in ["250ms", "500ms"] {
        let chain = format!(
            "blocks = 1000, body_size = {{ distribution = 'fixed', mean = '1kB' }}, \
             target_interval = '{interval}', block_interval = '{interval}', growth_duration = '70s'"
        );
        let mut fixture = Fixture::new(&chain, "", &[HONEST]);
        fixture
            .apply_node_fault(NodeFault::SetCommitLatency(std::time::Duration::from_millis(200)));
        fixture.run_for(8.0);
        for step in 0..600 {
            fixture.run_for(0.1);
            assert_eq!(fixture.status().state, SyncState::Synced, "{interval}, step {step}");
        }
    }
}

#[test]
fn signed_fleet_whose_clocks_are_all_three_days_slow_is_never_synced() {
    let node = "count = 4, anchor = 'signed', anchor_height = 100, runs_signers = true";
    let sources = ["behavior = 'honest', is_source = true"];
    for protocol in PROTOCOLS {
        let chain = describe_chain(protocol, 2000, "200B");
        let mut fixture = Fixture::with_setup(&chain, node, &sources, |setup| {
            setup.nodes.iter_mut().for_each(|(settings, _)| settings.clock_offset = -3 * 86_400);
        });
        for _ in 0..600 {
            fixture.run_for(0.1);
            for status in fixture.world.nodes().iter().filter_map(Node::status) {
                assert_ne!(status.state, SyncState::Synced, "{status:?}");
            }
        }
        let get_code = |node: &Node| Some(node.status()?.stall_reason.as_ref()?.code());
        let codes: Vec<_> = fixture.world.nodes().iter().filter_map(get_code).collect();
        assert_eq!(codes, ["clock_behind", "clock_behind", "clock_behind", "no_signer_quorum"]);
    }
}

#[test]
fn source_that_confirms_the_stored_headers_of_a_signer_does_not_end_its_stall() {
    let chain = describe_chain("native", 500, "100kB");
    let node = "downlink = '1MB/s', anchor = 'min-work'";
    let sources = ["behavior = 'honest'", "behavior = 'honest', last_height = 200"];
    let mut fixture = Fixture::with_setup(&chain, node, &sources, |setup| {
        let config = &mut setup.nodes[0].0.config;
        config.anchor.signers = (0..3).map(|index| get_signing_key(index).public_key()).collect();
        config.signing_key = Some(get_signing_key(0));
        config.sources = std::mem::take(&mut config.addresses);
    });
    fixture.run_for(5.0);
    (0..2).for_each(|host| fixture.apply_fault(host, Fault::SetDown(true)));
    fixture.apply_fault(fixture.node_host, Fault::CutPower);
    fixture.apply_fault(fixture.node_host, Fault::SetDown(false));
    fixture.run_for(40.0);
    let stalled = fixture.status().clone();
    assert_eq!((stalled.state, stalled.header_height), (SyncState::Stalled, 500));
    fixture.apply_fault(1, Fault::SetDown(false));
    // Its 200 headers lack min_chain_work, and those above them are still unconfirmed.
    while fixture.world.now().as_secs() < 75 {
        let status = fixture.status();
        assert_eq!((status.state, status.committed), (SyncState::Stalled, stalled.committed));
        fixture.run_for(0.01);
    }
    fixture.apply_fault(0, Fault::SetDown(false));
    while fixture.status().state == SyncState::Stalled {
        assert!(fixture.world.now().as_secs() < 105, "{:?}", fixture.status());
        fixture.run_for(0.01);
    }
    assert!(fixture.status().committed.height > stalled.committed.height);
}

#[test]
fn checkpoint_with_a_wrong_digit_is_named_with_both_hashes() {
    for (protocol, anchor) in
        PROTOCOLS.into_iter().flat_map(|it| [(it, "checkpoint"), (it, "checkpoint-list")])
    {
        let (chain, node) = (describe_chain(protocol, 9000, "1kB"), format!("anchor = '{anchor}'"));
        let mut expected_parts = Vec::new();
        let mut fixture = Fixture::with_setup(&chain, &node, &[HONEST], |setup| {
            let (chain, anchor) = (&setup.tree.rules().chain, &mut setup.nodes[0].0.config.anchor);
            let index = anchor.checkpoints.len() / 2;
            let (height, hash) = anchor.checkpoints.iter_mut().nth(index).unwrap();
            expected_parts = vec![format!("height {height} "), chain.format_hash(hash)];
            hash.0[5] ^= 1;
            expected_parts.push(chain.format_hash(hash));
        });
        fixture.run_for(60.0);
        let reason = fixture.status().stall_reason.as_ref().unwrap().to_string();
        assert!(expected_parts.iter().all(|part| reason.contains(part)), "{protocol}: {reason}");
    }
}

#[test]
fn wiped_archive_gets_every_body_again_despite_power_cuts() {
    for protocol in PROTOCOLS {
        let peers = [HONEST, "behavior = 'withhold'", "behavior = 'honest', first_height = 1700"];
        let chain = describe_chain(protocol, 2000, "100kB");
        let mut fixture = Fixture::new(&chain, "downlink = '10MB/s'", &peers);
        fixture.run_to_tip();
        fixture.apply_node_fault(NodeFault::Wipe { keeps_executor: true });
        let mut missing_count = u64::MAX;
        for _ in 0..2 {
            fixture.run_for(7.0);
            let count = fixture.status().count_backfill_blocks();
            assert!((1..missing_count).contains(&count), "{:?}", fixture.status());
            assert_eq!(fixture.status().state, SyncState::Syncing);
            missing_count = count;
            fixture.apply_fault(fixture.node_host, Fault::CutPower);
            fixture.apply_fault(fixture.node_host, Fault::SetDown(false));
        }
        fixture.run_for(20.0);
        let status = fixture.status();
        assert_eq!((status.state, status.first_body_height), (SyncState::Synced, 1), "{status:?}");
    }
}

#[test]
fn backfill_resumes_from_a_peer_that_timed_out_within_a_small_budget() {
    let chain = describe_chain("bitcoin", 300, "100kB");
    let node = "downlink = '2MB/s', memory_budget = '40MB'";
    let mut fixture = Fixture::new(&chain, node, &["behavior = 'honest'"]);
    fixture.run_to_tip();
    fixture.apply_node_fault(NodeFault::Wipe { keeps_executor: true });
    fixture.run_for(7.0);
    assert!(fixture.status().count_backfill_blocks() > 0);
    for (is_paused, seconds) in [(true, 25.0), (false, 45.0)] {
        fixture.apply_fault(0, Fault::SetPaused(is_paused));
        fixture.run_for(seconds);
    }
    assert_eq!(fixture.status().state, SyncState::Synced, "{:?}", fixture.status());
}
