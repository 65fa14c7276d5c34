//! Evidence against a node's chain outlives a restart, a reload and a rewind.

use chainsync_core::Reload;
use chainsync_core::connection::NEW_FLEET_KEY_REASON;

use super::*;

fn list_public_keys<const N: usize>(keys: [u8; N]) -> [chainsync_core::PublicKey; N] {
    keys.map(|key| SigningKey::from_secret(&[key; 32]).public_key())
}

fn has_conflict(harness: &Harness) -> bool {
    matches!(harness.get_status().stall_reason, Some(StallReason::SignerConflict { .. }))
}

#[test]
fn conflict_outlives_a_restart_until_the_keys_of_its_quorum_are_removed() {
    let committed = Branch::new(100);
    let signed = committed.create_fork(40, 120, 1, 1);
    for settings in [create_signer_settings(), Settings::default()].map(skip_heartbeat_wait) {
        let mut config = settings.config.clone();
        let mut harness = start_with_settings(&[&committed, &signed], settings);
        send_signatures(&mut harness, 0, &committed, [90, 90]);
        harness.run_to_height(90, 20.0);
        send_signatures(&mut harness, 1, &signed, [105, 110]);
        harness.run_for(5.0);
        let expected = harness.get_status().stall_reason;
        assert!(has_conflict(&harness), "{expected:?}");
        for (keys, is_kept) in
            [([0, 1, 2], true), ([0, 1, 3], true), ([0, 3, 4], true), ([2, 3, 4], false)]
        {
            config.anchor.signers = list_public_keys(keys).into();
            harness.restart_node(config.clone(), harness.get_status().main_tip.height + 1);
            harness.run_for(2.0);
            assert_eq!(harness.get_status().stall_reason, expected.clone().filter(|_| is_kept));
        }
    }
}

#[test]
fn rewound_node_commits_no_lighter_chain_than_the_one_that_it_has_verified() {
    let lighter = Branch::new(100);
    let heavier = lighter.create_fork(60, 110, 1, 1);
    let mut config = Settings::default().config;
    let mut harness = Harness::new(Settings::default(), &lighter, vec![Server::new(&lighter, 1e8)]);
    harness.run_to_height(90, 20.0);
    harness.servers.push(Server { is_inbound: true, ..Server::new(&heavier, 1e8) });
    harness.run_for(3.0);
    let (inbound, block) =
        (harness.servers.pop().unwrap(), BlockId { height: 60, hash: lighter.hashes[60] });
    let record = &mut harness.record;
    (record.committed, record.released, record.limit) = (block, block, block);
    (config.addresses, harness.honest) = (vec!["192.0.2.255:0".into()], heavier);
    harness.restart_node(config, 61);
    harness.run_for(40.0);
    let status = harness.get_status();
    let code = status.stall_reason.map(|reason| reason.code());
    assert_eq!((status.committed, code), (block, Some("header_unavailable")));
    harness.servers.push(Server { is_inbound: false, ..inbound });
    harness.servers.push(Server::new(&harness.honest, 1e8));
    crate::contests::list_all_servers(&mut harness);
    harness.run_to_height(100, 20.0);
}

#[test]
fn chain_of_a_removed_source_stops_counting() {
    let honest = Branch::new(100);
    for fork_height in [60, 100] {
        let fork = honest.create_fork(fork_height, 105, 1, 1);
        let liar = Server::new(&fork, 1e8).with_script(move |_, request| match *request {
            Message::GetBodies { id, .. } => vec![(0.0, Reply::Message(Message::NotFound(id)))],
            _ => vec![(0.0, build_reply(&fork, request))],
        });
        let mut settings = create_signer_settings();
        let sources = settings.config.sources.clone();
        settings.config.sources.push("192.0.2.255:1".into());
        let mut harness =
            start_with_servers(&honest, vec![Server::new(&honest, 1e8), liar], settings);
        harness.run_for(10.0);
        assert_eq!(harness.get_status().main_tip.height, 105);
        harness
            .coordinator
            .handle_event(harness.read_clocks(), Event::from(Reload::from_sources(sources)))
            .unwrap();
        harness.run_for(10.0);
        let status = harness.get_status();
        assert_eq!((status.state, status.main_tip.hash), (SyncState::Synced, honest.hashes[100]));
    }
}

#[test]
fn quorum_that_forks_below_a_released_block_is_a_conflict() {
    let released = Branch::new(100);
    let signed = released.create_fork(40, 120, 1, 1);
    let mut harness = start_with_settings(&[&released], skip_heartbeat_wait(Settings::default()));
    send_signatures(&mut harness, 0, &released, [90, 90]);
    harness.run_to_height(90, 20.0);
    let state = CommitState {
        committed: BlockId { height: 30, hash: released.hashes[30] },
        signatures: [0, 1].map(|key| sign_block(key, &signed, 80)).into(),
        ..harness.record.clone()
    };
    let recovered = Recovered { state, header_count: 91 };
    let config = Config::new(harness.coordinator.anchor().clone(), Vec::new());
    let (storage, now) = (std::mem::take(harness.coordinator.storage_mut()), harness.read_clocks());
    let (chain, budget) = (Arc::new(CHAIN), Budget::new(256 << 20));
    let mut coordinator = Coordinator::new(config, chain, budget, storage, recovered, now).unwrap();
    coordinator.handle_tick(now).unwrap();
    let reason = coordinator.get_status(now).stall_reason;
    assert_eq!(reason.map(|reason| reason.code()), Some("signer_conflict"));
}

#[test]
fn restarted_signer_below_min_chain_work_commits_no_header_that_no_source_has_confirmed() {
    let honest = Branch::new(100);
    let mut harness = start_with_settings(&[&honest], create_signer_settings());
    harness.run_for(2.0);
    // Its source is unreachable after the restart, and an inbound peer has the bodies.
    harness.servers[0].round_trip = f64::INFINITY;
    harness.servers.push(Server { is_inbound: true, ..Server::new(&honest, 1e8) });
    harness.record = CommitState::at_genesis(BlockId { height: 0, hash: honest.hashes[0] });
    let anchor = harness.coordinator.anchor().clone();
    harness.restart_node(Config { anchor, ..create_signer_settings().config }, 101);
    harness.run_for(40.0);
    assert_eq!(harness.get_status().commit_limit, 0);
}

#[test]
fn stored_headers_of_a_signer_count_against_a_lighter_source_after_a_restart_or_a_key_change() {
    let honest = Branch::new(100);
    for (fork_height, is_restart) in [(60, true), (60, false), (55, true)] {
        let fork = honest.create_fork(fork_height, 95, 1, 1);
        let create_source = || {
            let branch = honest.clone();
            Server::new(&honest, 1e8).with_script(move |now, request| match *request {
                _ if now > 5.0 => vec![(0.0, Reply::Close)],
                Message::GetBodies { id, last, .. } if last.height > Some(60) => {
                    vec![(0.0, Reply::Message(Message::NotFound(id)))]
                }
                _ => vec![(0.0, build_reply(&branch, request))],
            })
        };
        let mut settings = create_signer_settings();
        settings.config.sources.extend(["192.0.2.255:1".into(), "192.0.2.255:2".into()]);
        let mut config = settings.config.clone();
        let servers = vec![create_source(), Server::new(&fork, 1e8), create_source()];
        let mut harness = start_with_servers(&honest, servers, settings);
        harness.run_to_height(60, 4.0);
        for index in [0, 2] {
            harness.servers[index].round_trip = f64::INFINITY;
        }
        harness.run_for(20.0);
        config.anchor.signers = list_public_keys([1, 2, 3]).into();
        if is_restart {
            harness.restart_node(config, 101);
        } else {
            let event = Event::from(Reload::new(Vec::new(), config.anchor));
            harness.coordinator.handle_event(harness.read_clocks(), event).unwrap();
        }
        harness.run_for(40.0);
        let status = harness.get_status();
        assert_eq!((status.committed.height, status.main_tip.hash), (60, honest.hashes[100]));
        assert_eq!((status.state, find_recorded_fork(&harness)), (SyncState::Stalled, None));
    }
}

#[test]
fn former_signer_waits_for_the_first_dial_of_each_listed_peer() {
    let honest = Branch::new(110);
    let [lagging, fork] = [60, 100].map(|height| honest.create_fork(60, height, 1, 1));
    let distant = Server { round_trip: 1.5, ..Server::new(&honest, 1e8) };
    let servers = vec![Server::new(&lagging, 1e8), Server::new(&fork, 1e8), distant];
    let mut harness = Harness::new(Settings::default(), &honest, servers);
    let mut config = create_signer_settings().config;
    config.anchor.signers = list_public_keys([0, 1, 2]).into();
    harness.restart_node(config, 1);
    let create_reload = |count| {
        Event::from(Reload::new(
            (0..count).map(|index| format!("192.0.2.255:{index}")).collect(),
            Settings::default().config.anchor,
        ))
    };
    let addresses = vec!["192.0.2.255:0".into()];
    let reload = Reload::from_config(Config { addresses, ..Settings::default().config });
    harness.coordinator.handle_reload(harness.read_clocks(), &reload).unwrap().unwrap();
    harness.run_for(10.0);
    harness.coordinator.handle_event(harness.read_clocks(), create_reload(3)).unwrap();
    harness.run_to_height(100, 30.0);
}

#[test]
fn signer_that_restarts_with_another_role_or_without_a_source_follows_its_lighter_source() {
    let honest = Branch::new(100);
    let [source, liar] = ["192.0.2.255:0", "192.0.2.255:1"].map(String::from);
    // Whether it was a signer, its sources after the restart, and the height that it then commits.
    for (was_signer, sources, expected_height) in [
        (true, vec![source.clone()], 90),
        (false, vec![source.clone()], 90),
        (true, vec![source.clone(), liar.clone(), "192.0.2.255:2".into()], 60),
    ] {
        let fork = honest.create_fork(60, 105, 1, 1);
        let server = Server::new(&fork, 1e8).with_script(move |_, request| match *request {
            Message::GetBodies { id, .. } => vec![(0.0, Reply::Message(Message::NotFound(id)))],
            _ => vec![(0.0, build_reply(&fork, request))],
        });
        let servers = vec![Server::new(&honest, 1e8), server, Server::new(&honest, 1e8)];
        let mut config = create_signer_settings().config;
        config.anchor.signers = list_public_keys([0, 1, 2]).into();
        let mut settings = Settings::default();
        if was_signer {
            settings.config =
                Config { sources: vec![source.clone(), liar.clone()], ..config.clone() };
        }
        let mut harness = Harness::new(settings, &honest, servers);
        harness.run_for(10.0);
        harness.servers[1].round_trip = f64::INFINITY;
        harness.restart_node(Config { sources, ..config }, 106);
        harness.run_for(30.0);
        assert_eq!(harness.get_status().committed.height, expected_height);
    }
}

#[test]
fn released_blocks_of_a_removed_source_are_withdrawn() {
    let branch = Branch::new(100);
    let mut settings = create_signer_settings();
    settings.config.anchor.signers = list_public_keys([0, 1, 2]).into();
    let mut harness = Harness::new(settings, &branch, vec![Server::new(&branch, 1e9)]);
    harness.max_executed_height = 55;
    harness.run_for(5.0);
    assert!(harness.record.released.height > 70, "{:?}", harness.record);
    harness.servers.push(Server { round_trip: f64::INFINITY, ..Server::new(&branch, 1e9) });
    let event = Event::from(Reload::from_sources(vec!["192.0.2.255:1".into()]));
    harness.coordinator.handle_event(harness.read_clocks(), event).unwrap();
    harness.run_for(30.0);
    assert_eq!((harness.get_status().commit_limit, harness.record.released.height), (55, 55));
}

#[test]
fn removal_of_an_unrelated_source_keeps_the_chain_of_a_source_that_is_down() {
    let honest = Branch::new(100);
    for is_restart in [false, true] {
        let (fork, branch) = (honest.create_fork(60, 95, 1, 1), honest.clone());
        let source = Server::new(&honest, 1e8).with_script(move |now, request| match *request {
            _ if now > 5.0 => vec![(0.0, Reply::Close)],
            Message::GetBodies { id, last, .. } if last.height > Some(60) => {
                vec![(0.0, Reply::Message(Message::NotFound(id)))]
            }
            _ => vec![(0.0, build_reply(&branch, request))],
        });
        let unreachable = Server { round_trip: f64::INFINITY, ..Server::new(&honest, 1e8) };
        let mut settings = create_signer_settings();
        settings.config.sources.push("192.0.2.255:1".into());
        let mut config = settings.config.clone();
        settings.config.sources.push("192.0.2.255:2".into());
        let servers = vec![source, Server::new(&fork, 1e8), unreachable];
        let mut harness = start_with_servers(&honest, servers, settings);
        harness.servers[0].round_trip = f64::INFINITY;
        harness.run_for(24.0);
        if is_restart {
            config.anchor = harness.coordinator.anchor().clone();
            harness.restart_node(config, 101);
        } else {
            let event = Event::from(Reload::from_sources(config.sources));
            harness.coordinator.handle_event(harness.read_clocks(), event).unwrap();
        }
        harness.run_for(40.0);
        let status = harness.get_status();
        assert_eq!((status.committed.height, status.main_tip.hash), (60, honest.hashes[100]));
    }
}

#[test]
fn restart_cuts_the_extension_of_a_removed_source() {
    let extended = Branch::new(105);
    let honest = extended.create_fork(100, 100, 1, 0);
    let mut harness = start_with_settings(&[&extended, &honest], create_signer_settings());
    harness.max_executed_height = 90;
    harness.run_to_height(90, 20.0);
    let (anchor, sources) = (harness.coordinator.anchor().clone(), vec!["192.0.2.255:1".into()]);
    harness.restart_node(Config { anchor, sources, ..create_signer_settings().config }, 106);
    harness.run_for(15.0);
    let status = harness.get_status();
    assert_eq!((status.state, status.main_tip.height), (SyncState::Synced, 100));
}

/// Removes the source of header 101 while that of 100 is down. Returns whether a lighter fork wins.
fn follows_fork_after_removal(is_restart: bool) -> bool {
    let honest = Branch::new(101);
    let [prefix, fork] = [honest.create_fork(100, 100, 1, 0), honest.create_fork(60, 95, 1, 1)];
    let create_source = |branch: Rc<Branch>, close_at: f64| {
        Server::new(&branch, 1e8).with_script(move |now, request| match *request {
            _ if now > close_at => vec![(0.0, Reply::Close)],
            Message::GetBodies { id, .. } => vec![(0.0, Reply::Message(Message::NotFound(id)))],
            _ => vec![(0.0, build_reply(&branch, request))],
        })
    };
    let servers = [(prefix, 5.0), (fork.clone(), f64::INFINITY), (honest.clone(), f64::INFINITY)];
    let mut settings = create_signer_settings();
    settings.config.sources = (0..3).map(|index| format!("192.0.2.255:{index}")).collect();
    let mut config = settings.config.clone();
    config.sources.pop();
    let servers = servers.map(|(branch, close_at)| create_source(branch, close_at));
    let mut harness = start_with_servers(&honest, servers.into(), settings);
    harness.servers[0].round_trip = f64::INFINITY;
    harness.run_for(5.0);
    harness.close_connections(0);
    harness.run_for(20.0);
    if is_restart {
        config.anchor = harness.coordinator.anchor().clone();
        harness.restart_node(config, 102);
    } else {
        let event = Event::from(Reload::from_sources(config.sources));
        harness.coordinator.handle_event(harness.read_clocks(), event).unwrap();
    }
    harness.run_for(30.0);
    harness.get_status().main_tip.hash == fork.hashes[95]
}

#[test]
fn removal_of_the_last_supplier_keeps_the_prefix_of_a_source_that_is_down() {
    assert!(!follows_fork_after_removal(false));
}

#[test]
fn removal_by_a_restart_keeps_the_prefix_of_a_source_that_is_down() {
    let is_on_fork = follows_fork_after_removal(true);
    assert!(!is_on_fork, "bug 236: a restart forgets the prefix of a source that is down");
}

#[test]
fn upgrade_that_also_removes_a_source_follows_the_lighter_one() {
    let honest = Branch::new(100);
    let fork = honest.create_fork(60, 105, 1, 1);
    let mut harness = start_with_lost_source(&[&fork, &honest], 2, false);
    assert_eq!(harness.get_status().main_tip.hash, fork.hashes[105]);
    (harness.honest, harness.servers[1]) = (honest.clone(), Server::new(&honest, 1e8));
    // Release 0.3.0 stores nothing about sources.
    (harness.record.signer, harness.record.chain_records) = Default::default();
    let (anchor, sources) = (harness.coordinator.anchor().clone(), vec!["192.0.2.255:1".into()]);
    harness.restart_node(Config { anchor, sources, ..create_signer_settings().config }, 106);
    harness.run_to_height(90, 30.0);
}

#[test]
fn upgrade_does_not_cut_the_stored_headers_to_a_lagging_source() {
    let honest = Branch::new(105);
    let mut harness = start_with_settings(&[&honest], create_signer_settings());
    harness.run_to_height(95, 20.0);
    harness.servers[0] = Server::new(&honest.create_fork(100, 100, 1, 0), 1e8);
    (harness.record.signer, harness.record.chain_records) = Default::default();
    let anchor = harness.coordinator.anchor().clone();
    harness.restart_node(Config { anchor, ..create_signer_settings().config }, 106);
    harness.run_for(15.0);
    assert_eq!(harness.get_status().main_tip.height, 105);
}

/// Starts a signer with the first `source_count` of `branches` as sources, which have bodies only if
/// `has_bodies`. The first source goes down once it has supplied its headers.
fn start_with_lost_source(
    branches: &[&Rc<Branch>],
    source_count: usize,
    has_bodies: bool,
) -> Harness {
    let servers = branches.iter().enumerate().map(|(index, branch)| {
        let branch = Rc::clone(branch);
        let server = Server::new(&branch, 1e8);
        let round_trip = if index == 0 { server.round_trip } else { 0.5 };
        Server { round_trip, ..server }.with_script(move |now, request| match *request {
            _ if index == 0 && now > 5.0 => vec![(0.0, Reply::Close)],
            Message::GetBodies { id, .. } if !has_bodies => {
                vec![(0.0, Reply::Message(Message::NotFound(id)))]
            }
            _ => vec![(0.0, build_reply(&branch, request))],
        })
    });
    let mut settings = create_signer_settings();
    settings.config.sources = (0..source_count).map(|it| format!("192.0.2.255:{it}")).collect();
    let mut harness = start_with_servers(branches[0], servers.collect(), settings);
    harness.run_for(5.0);
    harness.servers[0].round_trip = f64::INFINITY;
    harness.close_connections(0);
    harness.run_for(20.0);
    harness
}

fn set_sources(harness: &mut Harness, indexes: &[usize]) {
    let event = Event::from(Reload::from_sources(
        indexes.iter().map(|it| format!("192.0.2.255:{it}")).collect(),
    ));
    harness.coordinator.handle_event(harness.read_clocks(), event).unwrap();
}

#[test]
fn removal_of_a_heavier_fork_keeps_the_work_of_a_source_that_is_down() {
    let honest = Branch::new(100);
    let [lighter, heavier] = [honest.create_fork(60, 95, 1, 1), honest.create_fork(60, 110, 1, 2)];
    // The honest headers stay in memory for 30 s after their source has left.
    for (delay, expected) in [(0.0, (honest.hashes[100], 90)), (15.0, (lighter.hashes[95], 0))] {
        let mut harness = start_with_lost_source(&[&honest, &lighter, &heavier], 3, false);
        assert_eq!(harness.get_status().main_tip.hash, heavier.hashes[110]);
        harness.run_for(delay);
        set_sources(&mut harness, &[0, 1]);
        harness.run_for(30.0);
        let status = harness.get_status();
        assert_eq!((status.main_tip.hash, status.commit_limit), expected);
        assert_eq!(status.state, SyncState::Stalled);
    }
}

#[test]
fn replacement_of_a_source_withdraws_no_block_beside_a_spare_that_is_down() {
    let honest = Branch::new(100);
    let prefix = honest.create_fork(98, 98, 1, 0);
    let mut harness = start_with_lost_source(&[&prefix, &honest, &honest], 2, true);
    assert_eq!(harness.get_status().main_tip.height, 100);
    harness.servers.push(Server { round_trip: 1.0, ..Server::new(&honest, 1e8) });
    set_sources(&mut harness, &[0, 3]);
    for _ in 0..500 {
        harness.run_for(0.01);
        let signers = harness.get_status().signers.signers;
        let is_withdrawn = signers.iter().any(|it| it.is_synced && it.tip_height == Some(98));
        assert!(!is_withdrawn, "bug 341: the signer is synced at the old tip of a spare source");
    }
}

#[test]
fn restart_after_a_removal_cuts_the_extension_of_the_removed_source() {
    let extended = Branch::new(105);
    let mut harness = start_with_settings(&[&extended], create_signer_settings());
    harness.max_executed_height = 90;
    harness.run_to_height(90, 20.0);
    let create_source = || Server::new(&extended.create_fork(100, 100, 1, 0), 1e8);
    harness.servers.push(Server { round_trip: f64::INFINITY, ..create_source() });
    set_sources(&mut harness, &[1]);
    harness.run_for(5.0);
    harness.servers[1] = create_source();
    let (anchor, sources) = (harness.coordinator.anchor().clone(), vec!["192.0.2.255:1".into()]);
    harness.restart_node(Config { anchor, sources, ..create_signer_settings().config }, 106);
    harness.run_for(30.0);
    let status = harness.get_status();
    let is_synced = (status.state, status.main_tip.height) == (SyncState::Synced, 100);
    assert!(is_synced, "bug 447: the headers of a removed source stall the signer: {status:?}");
}

#[test]
fn lost_chain_of_a_source_counts_until_it_is_outweighed_excluded_or_unlisted() {
    let lost = Branch::new(100);
    let [lighter, heavier] = [lost.create_fork(60, 95, 1, 1), lost.create_fork(60, 110, 1, 2)];
    let remedies: [fn(&mut Harness, &Branch); _] = [
        |harness, _| set_sources(harness, &[1]),
        |harness, branch| send_signatures(harness, 1, branch, [61, 61]),
        |harness, branch| {
            let mut anchor = harness.coordinator.anchor().clone();
            anchor.checkpoints.insert(61, branch.hashes[61]);
            let event = Event::from(Reload::new(Vec::new(), anchor));
            harness.coordinator.handle_event(harness.read_clocks(), event).unwrap();
        },
        |harness, branch| {
            harness.servers[1] = Server::new(&branch.create_fork(95, 100, 1, 1), 1e8);
            harness.close_connections(1);
        },
    ];
    for (index, apply_remedy) in remedies.into_iter().enumerate() {
        let mut harness = start_with_lost_source(&[&lost, &lighter, &heavier], 3, false);
        harness.run_for(15.0);
        set_sources(&mut harness, &[0, 1]);
        harness.run_for(30.0);
        assert!(harness.get_status().commit_limit <= 60);
        harness.honest = lighter.clone();
        apply_remedy(&mut harness, &lighter);
        harness.run_for(30.0);
        assert!(harness.get_status().commit_limit >= 85, "remedy {index}");
    }
}

#[test]
fn invalid_chain_of_a_source_counts_only_up_to_its_invalid_block() {
    let invalid = Branch::new(110);
    let valid = invalid.create_fork(60, 100, 1, 1);
    let mut settings = create_signer_settings();
    settings.config.sources.push("192.0.2.255:1".into());
    settings.config.anchor.signers = list_public_keys([0, 1, 2]).into();
    let servers = [&invalid, &valid].map(|branch| Server::new(branch, 1e9)).into();
    let mut harness = Harness::new(settings, &invalid, servers);
    (harness.unix_seconds, harness.max_executed_height) = (100, 60);
    harness.run_to_height(60, 20.0);
    let block = BlockId { height: 61, hash: invalid.hashes[61] };
    let event = Event::ExecutionRejected { block, reason: "invalid".into() };
    harness.coordinator.handle_event(harness.read_clocks(), event).unwrap();
    (harness.honest, harness.max_executed_height) = (valid, u64::MAX);
    harness.run_to_height(90, 30.0);
}

#[test]
fn restarted_signer_keeps_its_tip_in_a_tie() {
    let first = Branch::new(100);
    let sibling = first.create_fork(99, 100, 1, 1);
    let mut harness = start_with_lost_source(&[&first, &sibling], 2, true);
    let mut config = create_signer_settings().config;
    config.sources.push("192.0.2.255:1".into());
    harness.restart_node(Config { anchor: harness.coordinator.anchor().clone(), ..config }, 101);
    harness.run_for(15.0);
    let status = harness.get_status();
    assert_eq!((status.state, status.main_tip.hash), (SyncState::Synced, first.hashes[100]));
}

#[test]
fn fork_of_the_sources_outlives_an_outage_a_restart_and_a_key_replacement() {
    let signed = Branch::new(100);
    let fork = signed.create_fork(40, 200, 1, 1);
    let mut harness = start_with_settings(&[&signed], create_signer_settings());
    run_with_clock(&mut harness, 8, Some(&signed));
    harness.servers[0] = Server::new(&fork, 1e8);
    harness.send_message(0, Message::Claim(fork.create_claim()));
    harness.run_for(15.0);
    harness.servers[0].round_trip = f64::INFINITY;
    harness.servers.push(Server { is_inbound: true, ..Server::new(&signed, 1e8) });
    let anchor = harness.coordinator.anchor().clone();
    let mut config = Config { anchor, ..create_signer_settings().config };
    let check_dispute = |harness: &mut Harness, cause: &str| {
        harness.run_for(15.0);
        let status = harness.get_status();
        let code = status.stall_reason.map(|reason| reason.code());
        let fork_height = find_recorded_fork(harness);
        let mut signers = status.signers.signers.iter();
        let own = signers.find(|it| Some(&it.public_key) == status.signers.signing_key.as_ref());
        let expected = (Some("deep_fork"), Some(40), Some(0));
        assert_eq!((code, fork_height, own.unwrap().tip_height), expected, "after {cause}");
    };
    harness.close_connections(0);
    check_dispute(&mut harness, "an outage");
    harness.restart_node(config.clone(), 101);
    check_dispute(&mut harness, "a restart");
    config.anchor.signers = list_public_keys([3, 4, 5]).into();
    let reload = Event::from(Reload::new(Vec::new(), config.anchor));
    for event in
        [reload, Event::from(Reload::from_signing_key(Some(SigningKey::from_secret(&[3; 32]))))]
    {
        harness.coordinator.handle_event(harness.read_clocks(), event).unwrap();
    }
    check_dispute(&mut harness, "a key replacement");
}

#[test]
fn signer_waits_for_all_sources_after_an_outage_that_spares_another_peer() {
    let honest = Branch::new(110);
    let [prefix, fork] = [60, 100].map(|height| honest.create_fork(60, height, 1, 1));
    let mut settings = create_signer_settings();
    settings.config.sources.push("192.0.2.255:1".into());
    let servers = [&prefix; 3].map(|branch| Server::new(branch, 1e8)).into();
    let mut harness = start_with_servers(&honest, servers, settings);
    harness.run_for(40.0);
    // The dials of both sources hang, and the liar's is answered first.
    for (index, branch, handshake_time) in [(0, &fork, 1.0), (1, &honest, 3.5)] {
        harness.servers[index] = Server { round_trip: handshake_time, ..Server::new(branch, 1e8) };
        harness.close_connections(index);
    }
    harness.run_for(0.9);
    harness.servers.iter_mut().for_each(|server| server.round_trip = 0.02);
    harness.run_to_height(100, 30.0);
}

#[test]
fn removal_of_the_best_source_gives_unfetched_claims_a_hold() {
    let honest = Branch::new(105);
    let [lighter, heavier] = [honest.create_fork(60, 100, 1, 1), honest.create_fork(60, 110, 1, 2)];
    let mut settings = create_signer_settings();
    settings.config.sources = (0..3).map(|index| format!("192.0.2.255:{index}")).collect();
    let mut withholder = Server::new(&heavier, 1e8);
    withholder.claim.last_body_height = Some(60);
    let [near, distant] = [(&lighter, 0.2), (&honest, 1.8)]
        .map(|(branch, round_trip)| Server { round_trip, ..Server::new(branch, 1e8) });
    let mut harness = start_with_servers(&honest, vec![withholder, near, distant], settings);
    harness.run_for(60.0);
    set_sources(&mut harness, &[1, 2]);
    harness.run_to_height(95, 30.0);
}

#[test]
fn deep_fork_outlives_a_reload_that_adds_the_signers_before_the_key() {
    let lighter = Branch::new(100);
    let heavier = lighter.create_fork(60, 110, 1, 1);
    let mut harness = Harness::new(Settings::default(), &lighter, vec![Server::new(&lighter, 1e8)]);
    harness.run_to_height(90, 20.0);
    harness.servers.push(Server { is_inbound: true, ..Server::new(&heavier, 1e8) });
    harness.run_for(3.0);
    let Config { sources, signing_key, mut anchor, .. } = create_signer_settings().config;
    anchor.signers = list_public_keys([2]).into();
    let reload = Event::from(Reload::new(sources.clone(), anchor));
    for event in [
        reload,
        Event::from(Reload::from_sources(sources)),
        Event::from(Reload::from_signing_key(signing_key)),
    ] {
        harness.coordinator.handle_event(harness.read_clocks(), event).unwrap();
        harness.run_for(1.0);
    }
    let status = harness.get_status();
    let code = status.stall_reason.map(|reason| reason.code());
    assert_eq!((code, status.signers.signed_height), (Some("deep_fork"), Some(0)));
}

#[test]
fn source_with_equal_work_confirms_a_restarted_signer() {
    let first = Branch::new(100);
    let rival = first.create_fork(60, 100, 1, 1);
    let mut harness = start_with_lost_source(&[&first, &rival], 2, false);
    let mut config = create_signer_settings().config;
    config.sources.push("192.0.2.255:1".into());
    harness.restart_node(Config { anchor: harness.coordinator.anchor().clone(), ..config }, 101);
    harness.run_for(30.0);
    assert_eq!(harness.get_status().commit_limit, 90);
}

/// Returns a signer whose source has left the signed chain, and a config with other keys and sources.
fn start_with_forked_source() -> (Harness, Config) {
    let signed = Branch::new(100);
    let fork = signed.create_fork(40, 200, 1, 1);
    let mut harness = start_with_settings(&[&signed, &signed], create_signer_settings());
    run_with_clock(&mut harness, 8, Some(&signed));
    harness.servers[0] = Server::new(&fork, 1e8);
    harness.send_message(0, Message::Claim(fork.create_claim()));
    harness.run_for(15.0);
    let mut config = create_signer_settings().config;
    (config.anchor.signers, config.sources) =
        (list_public_keys([2, 3, 4]).into(), vec!["192.0.2.255:1".into()]);
    (harness, config)
}

#[test]
fn reload_of_the_keys_and_the_sources_ends_the_fork_of_the_sources() {
    let (mut harness, Config { anchor, sources, .. }) = start_with_forked_source();
    for event in
        [Event::from(Reload::new(Vec::new(), anchor)), Event::from(Reload::from_sources(sources))]
    {
        harness.coordinator.handle_event(harness.read_clocks(), event).unwrap();
        harness.run_for(0.05);
    }
    harness.run_for(15.0);
    let is_synced = harness.get_status().state == SyncState::Synced;
    assert!(is_synced, "bug 459: a reload applies the keys before the sources");
}

#[test]
fn source_on_the_committed_chain_ends_the_fork_of_the_sources_after_a_key_replacement() {
    let (mut harness, config) = start_with_forked_source();
    harness.restart_node(config, 101);
    harness.run_for(15.0);
    assert_eq!(
        (harness.get_status().state, find_recorded_fork(&harness)),
        (SyncState::Synced, None)
    );
}

#[test]
fn reconnecting_source_does_not_make_commits_wait_for_another_peer() {
    let honest = Branch::new(110);
    let prefix = honest.create_fork(100, 100, 1, 0);
    let mut harness = start_with_settings(&[&prefix, &prefix], create_signer_settings());
    harness.run_to_height(90, 20.0);
    harness.servers[1].round_trip = f64::INFINITY;
    (harness.servers[0], harness.honest) = (Server::new(&honest, 1e8), honest);
    (0..2).for_each(|index| harness.close_connections(index));
    harness.run_to_height(100, 3.0);
}

/// A store of 0.3.0 does not say whether its headers are from a listed source or a removed one.
#[test]
fn upgrade_keeps_the_chain_of_a_source_that_is_down() {
    let honest = Branch::new(100);
    let mut harness =
        start_with_lost_source(&[&honest, &honest.create_fork(60, 95, 1, 1)], 2, false);
    let mut config = create_signer_settings().config;
    config.sources.push("192.0.2.255:1".into());
    (harness.record.signer, harness.record.chain_records) = Default::default();
    harness.restart_node(Config { anchor: harness.coordinator.anchor().clone(), ..config }, 101);
    harness.run_for(30.0);
    let has_chain = harness.get_status().main_tip.hash == honest.hashes[100];
    assert!(has_chain, "bug 252: an upgrade forgets the chain of a source that is down");
}

/// Upgrades a signer that has the 100 headers of source 0, which is down. Source 1 has `fork`.
fn upgrade_beside_fork(stored: &Rc<Branch>, fork: &Rc<Branch>) -> (Harness, Config) {
    let mut harness = start_with_lost_source(&[stored, fork], 2, false);
    let config = upgrade_node(&mut harness, fork);
    (harness, config)
}

/// Restarts a signer without its own record, as after release 0.3.0. Source 1 has `fork`.
fn upgrade_node(harness: &mut Harness, fork: &Rc<Branch>) -> Config {
    harness.servers[1] = Server::new(fork, 1e8);
    let mut config = create_signer_settings().config;
    config.sources.push("192.0.2.255:1".into());
    config.anchor = harness.coordinator.anchor().clone();
    (harness.record.signer, harness.record.chain_records) = Default::default();
    harness.restart_node(config.clone(), 101);
    harness.run_for(30.0);
    config
}

fn assert_awaits_stored_chain(harness: &Harness, stored: &Branch) {
    let status = harness.get_status();
    let reason = stored.create_stall(60);
    assert_eq!((status.main_tip.hash, status.stall_reason), (stored.hashes[100], Some(reason)));
    assert!(status.commit_limit <= 60, "commit_limit is {}", status.commit_limit);
}

#[test]
fn chain_of_an_upgraded_store_outlives_a_restart_and_a_source_that_lags() {
    let honest = Branch::new(100);
    let (mut harness, config) = upgrade_beside_fork(&honest, &honest.create_fork(60, 95, 1, 1));
    harness.restart_node(config.clone(), 101);
    harness.run_for(30.0);
    assert_awaits_stored_chain(&harness, &honest);
    harness.servers[0] = Server::new(&honest.create_fork(55, 55, 1, 0), 1e8);
    harness.restart_node(config, 101);
    harness.run_for(30.0);
    assert_awaits_stored_chain(&harness, &honest);
    harness.servers[0] = Server::new(&honest, 1e8);
    harness.close_connections(0);
    harness.run_to_height(90, 30.0);
}

#[test]
fn chain_of_an_upgraded_store_counts_until_it_is_outweighed_excluded_or_left_by_all_sources() {
    let stored = Branch::new(100);
    let lighter = stored.create_fork(60, 95, 1, 1);
    let remedies: [fn(&mut Harness, &Rc<Branch>); _] = [
        |harness, _| set_sources(harness, &[1]),
        |harness, branch| {
            harness.servers[0] = Server::new(branch, 1e8);
            harness.close_connections(0);
        },
        |harness, branch| send_signatures(harness, 1, branch, [61, 61]),
        |harness, branch| {
            let mut anchor = harness.coordinator.anchor().clone();
            anchor.checkpoints.insert(61, branch.hashes[61]);
            let event = Event::from(Reload::new(Vec::new(), anchor));
            harness.coordinator.handle_event(harness.read_clocks(), event).unwrap();
        },
        |harness, branch| {
            harness.honest = branch.create_fork(95, 101, 1, 1);
            harness.servers[1] = Server::new(&harness.honest, 1e8);
            harness.close_connections(1);
        },
    ];
    for (index, apply_remedy) in remedies.into_iter().enumerate() {
        let (mut harness, _) = upgrade_beside_fork(&stored, &lighter);
        assert_awaits_stored_chain(&harness, &stored);
        harness.honest = lighter.clone();
        apply_remedy(&mut harness, &lighter);
        harness.run_for(30.0);
        assert!(harness.get_status().committed.height >= 85, "remedy {index}");
    }
}

#[test]
fn headers_of_an_upgraded_store_confirm_no_block_of_a_source_that_lags() {
    let stored = Branch::new(100);
    let (harness, _) = upgrade_beside_fork(&stored, &stored.create_fork(95, 95, 1, 0));
    assert_eq!(harness.get_status().committed.height, 85);
}

/// Makes server 0 offer `branch` on a new connection, like another peer behind the same source item.
fn replace_source_chain(harness: &mut Harness, branch: &Rc<Branch>, last_body_height: u64) {
    harness.servers[0] = Server::new(branch, 1e9);
    harness.servers[0].claim.last_body_height = Some(last_body_height);
    harness.close_connections(0);
}

#[test]
fn invalid_chains_do_not_erase_an_earlier_tip_of_their_source() {
    let honest = Branch::new(100);
    // With 40 siblings, records of the source are merged.
    for (sibling_count, is_restart) in [(1, false), (1, true), (40, false), (40, true)] {
        let mut server = Server::new(&honest, 1e9);
        server.claim.last_body_height = Some(60);
        let mut harness = start_with_servers(&honest, vec![server], create_signer_settings());
        harness.max_executed_height = 60;
        harness.run_to_height(60, 20.0);
        let (invalid, lighter) =
            (honest.create_fork(60, 101, 1, 1), honest.create_fork(60, 95, 1, 2));
        for index in 0..sibling_count {
            harness.honest = invalid.create_fork(101, 102 + index, 1, 3 + index);
            harness.unix_seconds = 102 + index;
            let sibling = harness.honest.clone();
            replace_source_chain(&mut harness, &sibling, 61);
            harness.run_for(if index + 1 < sibling_count { 6.0 } else { 40.0 });
            assert_eq!(Some(&harness.get_status().main_tip.hash), sibling.hashes.last());
        }
        assert!(harness.record.chain_records.len() <= 33, "{:?}", harness.record);
        let block = BlockId { height: 61, hash: invalid.hashes[61] };
        let event = Event::ExecutionRejected { block, reason: "invalid".into() };
        harness.coordinator.handle_event(harness.read_clocks(), event).unwrap();
        (harness.max_executed_height, harness.unix_seconds) = (u64::MAX, 100);
        harness.run_for(1.0);
        if is_restart {
            let anchor = harness.coordinator.anchor().clone();
            harness.restart_node(Config { anchor, ..create_signer_settings().config }, 61);
        }
        harness.honest = lighter.clone();
        replace_source_chain(&mut harness, &lighter, 95);
        harness.run_for(40.0);
        let status = harness.get_status();
        let reason = honest.create_stall(60);
        assert_eq!((status.committed.height, status.stall_reason), (60, Some(reason)));
        harness.honest = honest.clone();
        replace_source_chain(&mut harness, &honest, 100);
        harness.run_to_height(90, 30.0);
    }
}

#[test]
fn new_key_signs_only_the_commits_that_a_listed_source_has_had() {
    let committed = Branch::new(100);
    for (fork_height, is_restart) in [(60, false), (60, true), (100, false), (100, true)] {
        let mut harness = start_with_settings(&[&committed], create_signer_settings());
        run_with_clock(&mut harness, 8, Some(&committed));
        assert_eq!(harness.get_status().signers.signed_height, Some(90));
        let source_chain = committed.create_fork(fork_height, 105, 1, 1);
        harness.servers.push(Server { round_trip: 1.5, ..Server::new(&source_chain, 1e8) });
        let mut anchor = harness.coordinator.anchor().clone();
        anchor.signers = list_public_keys([3, 4, 5]).into();
        let signing_key = Some(SigningKey::from_secret(&[3; 32]));
        let sources = vec!["192.0.2.255:1".to_owned()];
        let addresses = vec!["192.0.2.255:0".to_owned()];
        if is_restart {
            let config = Config { sources, signing_key, ..Config::new(anchor, addresses) };
            harness.restart_node(Config { confirmation_depth: 10, ..config }, 101);
        } else {
            let reload = Event::from(Reload::new(addresses, anchor));
            for event in [
                reload,
                Event::from(Reload::from_sources(sources)),
                Event::from(Reload::from_signing_key(signing_key)),
            ] {
                harness.coordinator.handle_event(harness.read_clocks(), event).unwrap();
            }
        }
        for _ in 0..60 {
            harness.run_for(0.25);
            harness.send_message(0, sign_heartbeat(4, &harness, &committed, [90, 100]));
        }
        let heights = harness.get_status().signers.signers.into_iter().map(|it| it.signed_height);
        let (height, expected) = (heights.max().unwrap(), fork_height.min(90));
        assert!(height <= expected && (height == 90 || expected < 90), "signed height {height}");
    }
}

#[test]
fn stored_extension_of_a_source_that_is_removed_after_an_upgrade_stops_counting() {
    let extended = Branch::new(150);
    let prefix = extended.create_fork(100, 100, 1, 0);
    let mut harness = start_with_lost_source(&[&extended, &prefix], 2, false);
    (harness.servers[0], harness.servers[1]) =
        (Server::new(&extended, 1e8), Server::new(&prefix, 1e8));
    harness.servers[0].claim.last_body_height = Some(0);
    harness.max_executed_height = 90;
    let mut config = create_signer_settings().config;
    config.sources.push("192.0.2.255:1".into());
    (harness.record.signer, harness.record.chain_records) = Default::default();
    harness.restart_node(Config { anchor: harness.coordinator.anchor().clone(), ..config }, 151);
    harness.run_for(10.0);
    set_sources(&mut harness, &[1]);
    harness.run_for(10.0);
    assert_eq!(harness.get_status().main_tip.height, 100);
    harness.honest = prefix.create_fork(100, 110, 1, 1);
    (harness.unix_seconds, harness.max_executed_height) = (110, u64::MAX);
    harness.servers[1] = Server::new(&harness.honest, 1e8);
    harness.close_connections(1);
    harness.run_to_height(100, 30.0);
}

/// The port of a server is its index, and a discovered address needs at least this one.
const FIRST_DISCOVERED_INDEX: usize = 1024;

/// Starts a signer with two seeds, each of which leads to one of `branches`.
fn start_with_seeds(honest: &Rc<Branch>, branches: &[&Rc<Branch>]) -> Harness {
    let mut settings = create_signer_settings();
    (settings.config.sources, settings.config.discovery) = (Vec::new(), Some(true));
    settings.config.dns_seeds = (0..branches.len()).map(|it| format!("seed-{it}")).collect();
    settings.config.max_peers = branches.len();
    settings.config.anchor.signers = list_public_keys([2]).into();
    let config = settings.config.clone();
    let mut harness = Harness::new(settings, honest, Vec::new());
    let unused = std::iter::repeat_n(honest, FIRST_DISCOVERED_INDEX);
    harness
        .servers
        .extend(unused.chain(branches.iter().copied()).map(|branch| Server::new(branch, 1e9)));
    harness.restart_node(config, 1);
    harness.run_for(0.1);
    harness
}

fn answer_seed(harness: &mut Harness, index: u8) {
    let result =
        Ok(vec![([8, index, 0, 1], FIRST_DISCOVERED_INDEX as u16 + u16::from(index)).into()]);
    let event = Event::Resolved { name: format!("seed-{index}"), result };
    harness.coordinator.handle_event(harness.read_clocks(), event).unwrap();
}

#[test]
fn first_commit_waits_for_the_peers_of_a_slower_seed() {
    let honest = Branch::new(110);
    for delay in [0.2, 2.0] {
        let fork = honest.create_fork(60, 105, 1, 1);
        let mut harness = start_with_seeds(&honest, &[&fork, &honest, &honest]);
        answer_seed(&mut harness, 0);
        harness.run_for(delay);
        (1..3).for_each(|index| answer_seed(&mut harness, index));
        harness.run_to_height(100, 20.0);
    }
}

#[test]
fn lost_discovered_source_is_dialed_again_at_a_fresh_tip() {
    let honest = Branch::new(100);
    let mut harness = start_with_seeds(&honest, &[&honest; 2]);
    (0..2).for_each(|index| answer_seed(&mut harness, index));
    harness.run_to_height(90, 20.0);
    let index = FIRST_DISCOVERED_INDEX + 1;
    for height in 101..=170 {
        (harness.honest, harness.unix_seconds) = (honest.create_fork(100, height, 1, 0), height);
        harness.servers[index] = Server::new(&harness.honest, 1e9);
        harness.send_message(index, Message::Claim(harness.honest.create_claim()));
        if height == 168 {
            harness.close_connections(FIRST_DISCOVERED_INDEX);
        }
        harness.run_for(1.0);
    }
    assert_eq!(harness.get_status().peer_count, 2);
}

#[test]
fn repeated_changes_of_the_fleet_key_do_not_lengthen_the_redial() {
    let honest = Branch::new(100);
    let mut harness = start_with_settings(&[&honest], create_signer_settings());
    harness.run_to_height(90, 20.0);
    for peer in (1..=10).map(chainsync_core::PeerId) {
        let cause = chainsync_core::DisconnectCause::closed(NEW_FLEET_KEY_REASON);
        let event = Event::Disconnected { peer, cause };
        harness.coordinator.handle_event(harness.read_clocks(), event).unwrap();
        assert_eq!(harness.get_status().peer_count, 0);
        harness.run_for(0.5);
        assert_eq!(harness.get_status().peer_count, 1, "after {peer:?}");
    }
}

#[test]
fn invalid_block_ends_the_heaviest_chain_of_a_source_with_many_forks() {
    let honest = Branch::new(100);
    let mut settings = Settings { is_native: false, ..create_signer_settings() };
    settings.config.sources.push("192.0.2.255:1".into());
    let mut harness = start_with_settings(&[&honest, &honest], settings);
    harness.run_to_height(90, 20.0);
    for salt in 1..=36 {
        replace_source_chain(&mut harness, &honest.create_fork(95, 96, 1, salt), 95);
        harness.run_for(16.0);
    }
    let is_fork = |it: &&chainsync_core::ChainRecord| it.tip.is_none_or(|tip| tip.height == 96);
    assert_eq!(harness.record.chain_records.iter().filter(is_fork).count(), 32);
    let invalid = honest.create_fork(96, 140, 1, 40);
    (harness.honest, harness.unix_seconds, harness.max_executed_height) =
        (invalid.clone(), 140, 96);
    replace_source_chain(&mut harness, &invalid, 140);
    harness.run_to_height(96, 60.0);
    let block = BlockId { height: 97, hash: invalid.hashes[97] };
    let event = Event::ExecutionRejected { block, reason: "invalid".into() };
    harness.coordinator.handle_event(harness.read_clocks(), event).unwrap();
    harness.honest = honest.create_fork(100, 110, 1, 0);
    (harness.unix_seconds, harness.max_executed_height) = (110, u64::MAX);
    harness.servers[1] = Server::new(&harness.honest, 1e9);
    harness.close_connections(1);
    harness.run_to_height(100, 30.0);
}

#[test]
fn stall_for_the_main_chain_of_a_departed_source_names_its_record() {
    let honest = Branch::new(100);
    let fork = honest.create_fork(60, 140, 1, 1);
    for is_restart in [false, true] {
        let mut servers = vec![Server::new(&fork, 1e9), Server::new(&honest, 1e9)];
        servers[0].claim.last_body_height = Some(60);
        let mut settings = create_signer_settings();
        settings.config.sources.push("192.0.2.255:1".into());
        let mut config = settings.config.clone();
        let mut harness = start_with_servers(&honest, servers, settings);
        harness.unix_seconds = 140;
        harness.run_to_height(60, 30.0);
        harness.servers[0].round_trip = f64::INFINITY;
        harness.close_connections(0);
        if is_restart {
            config.anchor = harness.coordinator.anchor().clone();
            harness.restart_node(config, 141);
        }
        harness.run_for(40.0);
        let expected = fork.create_stall(60);
        assert_eq!(harness.get_status().stall_reason, Some(expected), "is_restart: {is_restart}");
        let event = Event::RemoveChainRecord(Some(BlockId { height: 140, hash: fork.hashes[140] }));
        harness.unix_seconds = 100;
        harness.coordinator.handle_event(harness.read_clocks(), event).unwrap();
        harness.run_to_height(90, 40.0);
    }
}

#[test]
fn promotion_by_a_reload_keeps_the_stored_chain_of_a_source_that_is_down() {
    let honest = Branch::new(100);
    let mut server = Server::new(&honest, 1e8);
    server.claim.last_body_height = Some(50);
    let mut harness = Harness::new(Settings::default(), &honest, vec![server]);
    harness.run_to_height(50, 20.0);
    harness.servers[0].round_trip = f64::INFINITY;
    harness.close_connections(0);
    harness.servers.push(Server::new(&honest.create_fork(60, 95, 1, 1), 1e8));
    let Config { signing_key, mut anchor, .. } = create_signer_settings().config;
    anchor.signers = list_public_keys([0, 1, 2]).into();
    let sources = Event::from(Reload::from_sources(
        ["192.0.2.255:0", "192.0.2.255:1"].map(String::from).into(),
    ));
    let reload = Event::from(Reload::new(Vec::new(), anchor));
    for event in [reload, sources, Event::from(Reload::from_signing_key(signing_key))] {
        harness.coordinator.handle_event(harness.read_clocks(), event).unwrap();
    }
    harness.run_for(40.0);
    assert_awaits_stored_chain(&harness, &honest);
}

#[test]
fn headers_that_only_removed_keys_or_a_removed_checkpoint_vouched_for_stop_counting() {
    let honest = Branch::new(100);
    for (has_checkpoint, is_restart, fork_tip_height) in [
        (false, false, 150),
        (true, false, 150),
        (false, true, 150),
        (false, true, 151),
        (false, true, 800),
    ] {
        let fork = honest.create_fork(95, fork_tip_height, 1, 1);
        let mut servers = vec![Server::new(&honest, 1e8), Server::new(&fork, 1e8)];
        servers[1].claim.last_body_height = Some(95);
        let mut settings = skip_heartbeat_wait(create_signer_settings());
        // A source that is down must not be awaited for those headers.
        servers.push(Server { round_trip: f64::INFINITY, ..Server::new(&honest, 1e8) });
        settings.config.sources.push("192.0.2.255:2".into());
        let mut config = settings.config.clone();
        let mut harness = start_with_servers(&honest, servers, settings);
        harness.run_to_height(90, 30.0);
        config.anchor = harness.coordinator.anchor().clone();
        config.addresses = vec!["192.0.2.255:1".into()];
        let reload = |harness: &mut Harness, anchor| {
            let event = Event::from(Reload::new(vec!["192.0.2.255:1".into()], anchor));
            harness.coordinator.handle_event(harness.read_clocks(), event).unwrap();
        };
        if has_checkpoint {
            let mut anchor = config.anchor.clone();
            anchor.checkpoints.insert(150, fork.hashes[150]);
            reload(&mut harness, anchor);
        } else {
            send_signatures(&mut harness, 1, &fork, [150, fork_tip_height]);
            config.anchor.signers = list_public_keys([2, 3, 4]).into();
        }
        harness.run_for(10.0);
        assert_eq!(harness.get_status().main_tip.hash, fork.hashes[150]);
        match is_restart {
            true => harness.restart_node(config, 151),
            false => reload(&mut harness, config.anchor),
        }
        (harness.honest, harness.unix_seconds) = (honest.create_fork(100, 110, 1, 0), 110);
        harness.servers[0] = Server::new(&harness.honest, 1e8);
        harness.servers[1] = Server::new(&fork, 1e8);
        (0..2).for_each(|index| harness.close_connections(index));
        harness.run_to_height(100, 30.0);
    }
}

#[test]
fn invalid_chain_and_a_source_that_lags_do_not_end_the_chain_of_an_upgraded_store() {
    let honest = Branch::new(100);
    let (invalid, lighter) = (honest.create_fork(60, 110, 1, 2), honest.create_fork(60, 95, 1, 1));
    let (mut harness, _) = upgrade_beside_fork(&honest, &lighter);
    (harness.unix_seconds, harness.max_executed_height) = (110, 60);
    (harness.honest, harness.servers[1]) = (invalid.clone(), Server::new(&invalid, 1e9));
    harness.close_connections(1);
    harness.run_to_height(60, 40.0);
    let block = BlockId { height: 61, hash: invalid.hashes[61] };
    let event = Event::ExecutionRejected { block, reason: "invalid".into() };
    harness.coordinator.handle_event(harness.read_clocks(), event).unwrap();
    (harness.unix_seconds, harness.max_executed_height) = (100, u64::MAX);
    harness.run_for(1.0);
    harness.honest = honest.clone();
    harness.servers[0] = Server::new(&honest.create_fork(70, 70, 1, 0), 1e8);
    harness.close_connections(0);
    harness.run_for(20.0);
    harness.servers[1] = Server::new(&lighter, 1e8);
    harness.close_connections(1);
    harness.run_for(40.0);
    assert_eq!(harness.get_status().committed.height, 60);
}

#[test]
fn change_of_the_keys_keeps_committed_headers_that_the_source_lacks() {
    let honest = Branch::new(100);
    let lagging = honest.create_fork(50, 50, 1, 0);
    let servers = vec![Server::new(&lagging, 1e8), Server::new(&honest, 1e8)];
    let mut harness = start_with_servers(&honest, servers, create_signer_settings());
    send_signatures(&mut harness, 1, &honest, [90, 90]);
    harness.run_to_height(90, 30.0);
    harness.run_for(30.0);
    let mut anchor = harness.coordinator.anchor().clone();
    anchor.signers = list_public_keys([2, 3, 4]).into();
    let event = Event::from(Reload::new(vec!["192.0.2.255:1".into()], anchor));
    harness.coordinator.handle_event(harness.read_clocks(), event).unwrap();
    harness.run_for(10.0);
    assert_eq!(harness.get_status().main_tip.height, 90);
}

#[test]
fn signature_of_one_key_does_not_end_the_chain_of_an_upgraded_store() {
    let honest = Branch::new(100);
    let fork = honest.create_fork(60, 95, 1, 1);
    let mut harness = start_with_lost_source(&[&honest, &fork], 2, false);
    harness.record.signatures = vec![sign_block(0, &honest, 100)];
    upgrade_node(&mut harness, &fork);
    assert_awaits_stored_chain(&harness, &honest);
}

#[test]
fn removal_of_a_source_beside_a_lagging_one_cuts_no_released_header() {
    let honest = Branch::new(150);
    let lagging = honest.create_fork(100, 0, 1, 0);
    for (executed_height, tip_height) in [(50, 100), (105, 150)] {
        let mut settings = create_signer_settings();
        let sources = settings.config.sources.clone();
        settings.config.sources.extend(["192.0.2.255:1".into(), "192.0.2.255:2".into()]);
        let servers = [&lagging, &honest, &honest].map(|it| Server::new(it, 1e8));
        settings.config.anchor.signers = list_public_keys([0, 1, 2]).into();
        let mut harness = Harness::new(settings, &honest, servers.into());
        harness.max_executed_height = executed_height;
        harness.run_for(5.0);
        assert!(harness.record.released.height > 105, "{:?}", harness.record.released);
        harness.max_executed_height = u64::MAX;
        let event = Event::from(Reload::from_sources(sources));
        harness.coordinator.handle_event(harness.read_clocks(), event).unwrap();
        harness.run_for(10.0);
        let status = harness.get_status();
        assert_eq!(
            (status.committed.height, status.main_tip.height),
            (executed_height, tip_height)
        );
        harness.servers[0] = Server::new(&honest, 1e8);
        harness.close_connections(0);
        harness.run_to_height(140, 30.0);
    }
}

#[test]
fn headers_of_removed_keys_stop_counting_on_a_signer_that_has_heard_no_source() {
    let honest = Branch::new(100);
    let fork = honest.create_fork(60, 150, 1, 1);
    let create_dead_source = || Server { round_trip: f64::INFINITY, ..Server::new(&honest, 1e8) };
    let mut servers = vec![create_dead_source(), Server::new(&fork, 1e8), create_dead_source()];
    servers[1].claim.last_body_height = Some(60);
    let mut settings = skip_heartbeat_wait(create_signer_settings());
    settings.config.sources.push("192.0.2.255:2".into());
    let mut config = settings.config.clone();
    let mut harness = start_with_servers(&honest, servers, settings);
    send_signatures(&mut harness, 1, &fork, [150, 150]);
    harness.run_for(10.0);
    assert_eq!(harness.get_status().main_tip.hash, fork.hashes[150]);
    config.anchor = harness.coordinator.anchor().clone();
    config.anchor.signers = list_public_keys([2, 3, 4]).into();
    harness.servers[0] = Server::new(&honest, 1e8);
    harness.restart_node(config, 151);
    harness.run_to_height(90, 30.0);
}

#[test]
fn rewind_revives_no_chain_of_a_source_that_the_signed_block_has_excluded() {
    let honest = Branch::new(100);
    let mut harness =
        start_with_lost_source(&[&honest.create_fork(60, 110, 1, 1), &honest], 2, false);
    (harness.honest, harness.servers[1]) = (honest.clone(), Server::new(&honest, 1e8));
    harness.unix_seconds = 100;
    send_signatures(&mut harness, 1, &honest, [70, 70]);
    // The signatures wait 20 s for heartbeats, and the blocks above them 24 s for a majority.
    harness.run_to_height(70, 21.0);
    let assumes_majority = harness.coordinator.get_config().assumes_majority;
    harness.run_to_height(90, if assumes_majority { 19.0 } else { 25.0 });
    let (block, record) = (BlockId { height: 30, hash: honest.hashes[30] }, &mut harness.record);
    (record.committed, record.released, record.limit) = (block, block, block);
    record.signatures.clear();
    let mut config = create_signer_settings().config;
    config.sources.push("192.0.2.255:1".into());
    harness.restart_node(Config { anchor: harness.coordinator.anchor().clone(), ..config }, 31);
    harness.run_to_height(90, 40.0);
}

/// Applies the loss of the store's overflow file to the commit record.
fn remove_overflow_lists(record: &mut CommitState) {
    let work = record.chain_records.iter().map(|it| it.work).max().unwrap();
    record.chain_records = vec![chainsync_core::ChainRecord::new(work, None, [])];
    record.signer = Default::default();
}

/// The main log is the fork of a removed source. Source 0 has a prefix of it, which is lighter than
/// the chain of source 1.
#[test]
fn lost_overflow_file_lets_no_foreign_headers_outweigh_the_chain_of_a_source() {
    let honest = Branch::new(100);
    let fork = honest.create_fork(20, 105, 1, 1);
    let prefix = fork.create_fork(98, 98, 1, 1);
    for is_file_lost in [false, true] {
        let mut settings = create_signer_settings();
        settings.config.sources = (0..3).map(|port| format!("192.0.2.255:{port}")).collect();
        let mut config = settings.config.clone();
        let mut servers = [&prefix, &honest, &fork].map(|branch| Server::new(branch, 1e8));
        servers.iter_mut().for_each(|server| server.claim.last_body_height = Some(10));
        let mut harness = start_with_servers(&honest, servers.into(), settings);
        harness.run_for(20.0);
        assert_eq!(harness.get_status().main_tip.height, 105);
        if is_file_lost {
            remove_overflow_lists(&mut harness.record);
        }
        config.anchor = harness.coordinator.anchor().clone();
        config.sources.pop();
        let empty = Branch::new(0);
        harness.servers = [&prefix, &empty, &empty].map(|branch| Server::new(branch, 1e8)).into();
        harness.restart_node(config, 106);
        harness.run_for(60.0);
        let status = harness.get_status();
        assert!(status.committed.height <= 20, "is_file_lost is {is_file_lost}: {status:?}");
        assert_eq!(status.stall_reason.map(|it| it.code()), Some("header_unavailable"));
    }
}
