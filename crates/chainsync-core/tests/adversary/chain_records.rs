//! A verified chain outlasts a kill, a withdrawn checkpoint and a renamed source.

use std::rc::Rc;

use chainsync_core::wire::{Claim, Message};
use chainsync_core::{ChainOrigin, Config, Event, Reload, SigningKey, StallReason};

use crate::chain::Branch;
use crate::contests::create_config;
use crate::harness::{Harness, Reply, Server, Settings, build_reply};

const HONEST_ITEM: &str = "192.0.2.255:0";
const LIAR_ITEM: &str = "192.0.2.255:1";

/// Server 0 has only the 200 honest headers. Server 1 has a lighter fork from height 60, and is down.
fn start_node(config: &Config) -> Harness {
    let honest = Branch::new(200);
    let branch = Rc::clone(&honest);
    let source = Server::new(&honest, 1e8).with_script(move |_, request| match *request {
        Message::GetBodies { id, .. } => vec![(0.0, Reply::Message(Message::NotFound(id)))],
        _ => vec![(0.0, build_reply(&branch, request))],
    });
    let liar = Server {
        round_trip: f64::INFINITY,
        ..Server::new(&honest.create_fork(60, 195, 1, 1), 1e8)
    };
    let mut harness = Harness::new(Settings::default(), &honest, vec![source, liar]);
    harness.restart_node(config.clone(), 1);
    harness
}

fn replace_honest_server(harness: &mut Harness) {
    (harness.servers[0].round_trip, harness.servers[1].round_trip) = (f64::INFINITY, 0.02);
    (0..2).for_each(|index| harness.close_connections(index));
}

fn reload_config(harness: &mut Harness, config: &Config) {
    let reload = Reload::from_config(config.clone());
    harness.coordinator.handle_reload(harness.read_clocks(), &reload).unwrap().unwrap();
    harness.run_for(2.0);
}

/// The harness fails on the release of a forged block.
fn assert_fork_is_refused(harness: &mut Harness) {
    harness.run_for(60.0);
    let status = harness.get_status();
    assert!(
        status.commit_limit <= 60 || status.main_tip.hash == harness.honest.hashes[200],
        "{status:?}"
    );
    assert!(status.stall_reason.is_some() && status.peer_count == 1, "{status:?}");
}

fn create_signer_config(sources: &[&str]) -> Config {
    let (mut config, key) = (Settings::default().config, SigningKey::from_secret(&[1; 32]));
    config.anchor.signers = [key.public_key()].into();
    Config {
        signing_key: Some(key),
        sources: sources.iter().map(|it| it.to_string()).collect(),
        ..config
    }
}

/// Bug K3.
#[test]
fn status_shows_a_header_only_once_it_is_durable() {
    let mut harness = start_node(&create_config(2));
    while harness.get_status().header_height < 200 {
        harness.run_step();
    }
    assert_eq!(harness.durable_header_count, 201);
}

/// Bug 3205.
#[test]
fn chain_counts_again_once_its_contradicting_checkpoint_is_withdrawn() {
    for config in [create_config(2), create_signer_config(&[HONEST_ITEM, LIAR_ITEM])] {
        for restarts in [false, true] {
            let mut harness = start_node(&config);
            harness.run_for(5.0);
            replace_honest_server(&mut harness);
            let mut mistyped = config.clone();
            mistyped.anchor.checkpoints.insert(150, harness.honest.hashes[149]);
            reload_config(&mut harness, &mistyped);
            if restarts {
                harness.restart_node(mistyped, harness.get_status().main_tip.height + 1);
                harness.run_for(2.0);
            }
            reload_config(&mut harness, &config);
            assert_fork_is_refused(&mut harness);
            let reason = harness.get_status().stall_reason;
            assert!(
                matches!(reason, Some(StallReason::HeavierChainUnavailable { .. })),
                "{reason:?}"
            );
        }
    }
}

#[test]
fn excluded_chain_stops_no_commit_and_ends_with_that_of_the_checkpoint() {
    let mut config = create_config(2);
    let mut harness = start_node(&config);
    harness.run_for(5.0);
    replace_honest_server(&mut harness);
    harness.honest = harness.honest.create_fork(60, 195, 1, 1);
    config.anchor.checkpoints.insert(150, harness.honest.hashes[150]);
    reload_config(&mut harness, &config);
    harness.run_to_height(185, 30.0);
    harness.run_for(1.0);
    assert_eq!(harness.record.chain_records, []);
}

/// Bug 703. The second chain is recorded beside the first, with no sample between heights 84 and 136.
#[test]
fn checkpoint_between_two_samples_ends_the_record_of_a_spooled_chain() {
    let honest = Branch::new(200);
    let create_withholder = |fork_height, difficulty, round_trip| {
        let server = Server::new(&honest.create_fork(fork_height, 200, difficulty, 1), 1e8);
        let claim = Claim { last_body_height: Some(0), ..server.claim };
        Server { claim, round_trip, ..server }
    };
    let (first, second) = (create_withholder(20, 3, 0.02), create_withholder(100, 2, 0.2));
    let servers = vec![first, Server { round_trip: 1.0, ..Server::new(&honest, 1e8) }, second];
    let mut harness = Harness::new(Settings::default(), &honest, servers);
    harness.run_for(10.0);
    let mut config = create_config(3);
    config.anchor.checkpoints.insert(120, honest.hashes[120]);
    reload_config(&mut harness, &config);
    harness.run_to_height(190, 30.0);
    harness.run_for(1.0);
    assert_eq!(harness.record.chain_records, []);
}

/// Bug 3204. The name is added while the source is connected, or after it has gone down.
#[test]
fn source_keeps_its_chain_under_another_item() {
    for is_down in [false, true] {
        let mut harness = start_node(&create_signer_config(&[HONEST_ITEM, LIAR_ITEM]));
        harness.run_for(5.0);
        if is_down {
            replace_honest_server(&mut harness);
        }
        reload_config(&mut harness, &create_signer_config(&[HONEST_ITEM, "source:0", LIAR_ITEM]));
        let event = Event::Resolved {
            name: "source:0".into(),
            result: Ok(vec![HONEST_ITEM.parse().unwrap()]),
        };
        harness.coordinator.handle_event(harness.read_clocks(), event).unwrap();
        harness.run_for(2.0);
        replace_honest_server(&mut harness);
        reload_config(&mut harness, &create_signer_config(&["source:0", LIAR_ITEM]));
        assert_fork_is_refused(&mut harness);
    }
}

/// Bug 3204. Release 0.5.0 stored the hash of the item with its scheme.
#[test]
fn source_keeps_its_chain_when_its_scheme_changes() {
    let native_item = format!("native://{HONEST_ITEM}");
    let hash_text = |text: &str| {
        ChainOrigin::Source(u32::from_le_bytes(
            *blake3::hash(text.as_bytes()).as_bytes().first_chunk().unwrap(),
        ))
    };
    for (stored_item, item) in
        [(HONEST_ITEM, &*native_item), (&native_item, &native_item), (&native_item, HONEST_ITEM)]
    {
        let mut harness = start_node(&create_signer_config(&[HONEST_ITEM, LIAR_ITEM]));
        harness.run_for(5.0);
        replace_honest_server(&mut harness);
        let record =
            harness.record.chain_records.iter_mut().find(|it| it.origin == hash_text(HONEST_ITEM));
        record.unwrap().origin = hash_text(stored_item);
        harness.restart_node(create_signer_config(&[item, LIAR_ITEM]), 201);
        assert_fork_is_refused(&mut harness);
    }
}
