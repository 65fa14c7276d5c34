//! Honest peers whose claims change, or give less than usual.

use chainsync_core::wire::{Claim, Message};
use chainsync_core::{Anchor, Event, Reload, SyncState, Work};

use crate::chain::{Branch, HEADER_LENGTH};
use crate::harness::{
    CONFIRMATION_DEPTH, Harness, Server, Settings, build_reply, build_short_reply,
    build_short_skeleton,
};

/// The locator of the old tip has no entry between genesis and the fork.
#[test]
fn deep_reorg_of_a_connected_peer_without_skeletons_is_fetched() {
    let old = Branch::new(7000);
    let new = old.create_fork(2500, 7200, 1, 1);
    let (server, served) = (Server::new(&old, 50e6), new.clone());
    let server = server.with_script(move |now, request| {
        vec![(0.0, build_reply(if now < 3.0 { &old } else { &served }, request))]
    });
    let settings = Settings { is_native: false, ..Settings::default() };
    let mut harness = Harness::new(settings, &new, vec![server]);
    harness.run_for(3.0);
    assert_eq!(harness.get_status().main_tip.height, 7000);
    harness.send_message(0, Message::Claim(Claim { work: None, ..new.create_claim() }));
    harness.run_for(5.0);
    assert_eq!(harness.get_status().main_tip.hash, new.hashes[7200]);
}

#[test]
fn native_claim_without_a_hash_is_synced_to_its_tip() {
    for tip_height in [300, 1024, 2000] {
        let honest = Branch::new(tip_height + 5);
        let (prefix, served) = (honest.create_fork(tip_height, 0, 1, 0), honest.clone());
        let claim = Claim { hash: None, ..prefix.create_claim() };
        let server =
            Server { claim, ..Server::new(&prefix, 1e9) }.with_script(move |now, request| {
                vec![(0.0, build_reply(if now < 10.0 { &prefix } else { &served }, request))]
            });
        let mut harness = Harness::new(Settings::default(), &honest, vec![server]);
        harness.unix_seconds = tip_height;
        harness.run_for(10.0);
        let status = harness.get_status();
        assert_eq!(
            (status.state, status.main_tip.height),
            (SyncState::Synced, tip_height),
            "{status:?}"
        );
        harness.send_message(0, Message::Claim(Claim { hash: None, ..honest.create_claim() }));
        harness.run_to_height(tip_height + 5 - CONFIRMATION_DEPTH, 2.0);
    }
}

/// One liar's branch is denser than the honest one, which needs 18 s for each checkpoint.
#[test]
fn trickling_liars_do_not_pause_the_headers_up_to_the_next_checkpoint() {
    let honest = Branch::new(80_000);
    let rate = (10_000 * HEADER_LENGTH) as f64 / 18.0;
    let claim = Claim { last_body_height: Some(0), ..honest.create_claim() };
    let mut servers = vec![Server { claim, ..Server::new(&honest, rate) }];
    for (salt, difficulty) in [(1, 8), (2, 1), (3, 1)] {
        let fork = honest.create_fork(0, 2000, difficulty, salt);
        let claim = Claim { height: 1 << 30, work: Some(Work::MAX), ..fork.create_claim() };
        let liar = Server { claim, round_trip: 0.25, ..Server::new(&fork, 1e6) };
        servers.push(liar.with_script(move |_, request| match request {
            Message::GetSkeleton { id, .. } => vec![(0.0, build_short_skeleton(&fork, *id))],
            _ => vec![(0.0, build_short_reply(&fork, request, 1))],
        }));
    }
    let mut settings = Settings::default();
    let heights = (10_000..=80_000).step_by(10_000);
    settings.config.anchor.checkpoints =
        heights.map(|it| (it, honest.hashes[it as usize])).collect();
    let mut harness = Harness::new(settings, &honest, servers);
    for expected_height in [10_000, 20_000, 30_000] {
        harness.run_for(25.0);
        assert_eq!(harness.get_status().main_tip.height, expected_height);
    }
}

/// The honest proof takes 18 s, and the anchor changes after 14 s.
#[test]
fn new_checkpoint_keeps_a_proof_that_agrees_with_it() {
    for checkpoint_height in [50, 1000] {
        let honest = Branch::new(20_000);
        let fork = honest.create_fork(100, 19_000, 1, 1);
        let claim = Claim { last_body_height: Some(0), ..honest.create_claim() };
        let rate = (20_000 * HEADER_LENGTH) as f64 / 18.0;
        let servers =
            vec![Server { claim, ..Server::new(&honest, rate) }, Server::new(&fork, 50e6)];
        let mut harness = Harness::new(Settings::default(), &honest, servers);
        harness.run_for(14.0);
        let checkpoints = [(checkpoint_height, honest.hashes[checkpoint_height as usize])].into();
        let anchor = Anchor { checkpoints, ..Settings::default().config.anchor };
        let addresses = harness.coordinator.get_config().addresses.clone();
        let event = Event::from(Reload::new(addresses, anchor));
        harness.coordinator.handle_event(harness.read_clocks(), event).unwrap();
        harness.run_for(8.0);
        assert_eq!(harness.get_status().main_tip.hash, honest.hashes[20_000]);
    }
}

/// The second peer needs 12 s for the last 20 headers.
#[test]
fn node_is_not_synced_while_a_slow_peer_proves_a_longer_chain() {
    let honest = Branch::new(120);
    let lagging = Server::new(&honest.create_fork(100, 0, 1, 0), 1e9);
    let mut harness = Harness::new(Settings::default(), &honest, vec![lagging]);
    harness.unix_seconds = 100;
    harness.run_to_height(100 - CONFIRMATION_DEPTH, 5.0);
    harness.servers.push(Server::new(&honest, (20 * HEADER_LENGTH) as f64 / 12.0));
    let mut config = Settings::default().config;
    config.addresses = (0..2).map(|index| format!("192.0.2.255:{index}")).collect();
    harness.restart_node(config, 101);
    for step in 0..115 {
        harness.run_for(0.1);
        assert_eq!(harness.get_status().state, SyncState::Syncing, "at step {step}");
    }
    harness.run_for(3.0);
    assert_eq!(harness.get_status().main_tip.height, 120);
}
