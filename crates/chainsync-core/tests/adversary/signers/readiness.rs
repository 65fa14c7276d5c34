//! The state that a signer or a follower reports.

use chainsync_core::PeerId;
use chainsync_core::Reload;

use super::*;

fn get_stall_code(harness: &Harness) -> Option<&'static str> {
    harness.get_status().stall_reason.map(|reason| reason.code())
}

/// Returns only the heartbeat of `message`.
fn strip_answer(message: Message) -> Message {
    let Message::LeaseAnswer(answer) = message else { panic!("{message:?} is not an answer") };
    Message::Heartbeats(vec![answer.heartbeat])
}

#[test]
fn stolen_key_does_not_keep_a_follower_ready_behind_the_honest_signer() {
    let honest = Branch::new(300);
    // The heights that the stolen key names, and the seconds until the follower must be unready.
    for (heights, timeout) in [([50, 50], 0), ([50, 300], 0), ([289, 300], 40), ([290, 299], 40)] {
        let mut harness = start_harness(&[&honest]);
        send_signatures(&mut harness, 0, &honest, [heights[0]; 2]);
        for second in 0..60 {
            harness.send_message(0, sign_heartbeat(0, &harness, &honest, [290, 300]));
            harness.send_message(0, sign_heartbeat(2, &harness, &honest, heights));
            run_with_clock(&mut harness, 1, None);
            let is_synced = harness.get_status().state == SyncState::Synced;
            assert!(second < timeout || !is_synced, "synced with {heights:?} after {second} s");
        }
        assert_eq!(harness.get_status().state, SyncState::Stalled, "{heights:?}");
    }
}

#[test]
fn stolen_key_does_not_make_a_follower_of_two_honest_signers_unready() {
    let honest = Branch::new(100);
    let fork = honest.create_fork(100, 300, 1, 1);
    for heights in [[10, 10], [290, 300]] {
        let mut harness = start_harness(&[&honest, &fork]);
        run_with_clock(&mut harness, 5, Some(&honest));
        for _ in 0..50 {
            harness.send_message(1, sign_heartbeat(2, &harness, &fork, heights));
            run_with_clock(&mut harness, 1, Some(&honest));
            assert_eq!(harness.get_status().state, SyncState::Synced);
        }
    }
}

#[test]
fn follower_reports_a_lost_quorum_within_30_seconds_despite_replays_and_a_slow_clock() {
    let honest = Branch::new(100);
    for clock_lag in [0, 50] {
        let mut harness = start_harness(&[&honest]);
        run_with_clock(&mut harness, 5, Some(&honest));
        let heartbeats = [0, 1].map(|key| sign_heartbeat(key, &harness, &honest, [90, 100]));
        harness.unix_seconds -= clock_lag;
        for second in 1..=61 {
            heartbeats.iter().for_each(|message| harness.send_message(0, message.clone()));
            run_with_clock(&mut harness, 1, None);
            match second {
                ..=20 => assert_eq!(harness.get_status().state, SyncState::Synced),
                30.. => assert_eq!(get_stall_code(&harness), Some("no_signer_quorum")),
                _ => {}
            }
        }
        assert_eq!(harness.get_status().signers.quorum_tip_height, None);
    }
}

#[test]
fn replayed_heartbeat_is_no_clock_skew() {
    let honest = Branch::new(100);
    let mut signer_settings = create_signer_settings();
    signer_settings.config.max_tip_age = Some(Duration::from_secs(3600));
    for settings in [Settings::default(), signer_settings] {
        let mut harness = start_with_settings(&[&honest], settings);
        let heartbeat = sign_heartbeat(1, &harness, &honest, [90, 100]);
        run_with_clock(&mut harness, 5, Some(&honest));
        for _ in 0..80 {
            harness.send_message(0, heartbeat.clone());
            run_with_clock(&mut harness, 1, None);
            assert_ne!(get_stall_code(&harness), Some("clock_skew"));
            let signers = harness.get_status().signers.signers;
            assert!(signers.iter().all(|it| it.clock_offset_seconds.is_none()), "{signers:?}");
        }
    }
}

#[test]
fn signer_whose_source_has_left_the_signed_chain_says_so_and_stops_signing_while_it_grows() {
    let honest = Branch::new(100);
    let fork = honest.create_fork(40, 200, 1, 1);
    let mut harness = start_with_settings(&[&honest, &honest], create_signer_settings());
    run_with_clock(&mut harness, 8, Some(&honest));
    harness.servers[0] = Server::new(&fork, 1e8);
    harness.send_message(0, Message::Claim(fork.create_claim()));
    harness.run_for(2.0);
    for height in 101..=115 {
        let extended = honest.create_fork(100, height, 1, 0);
        (harness.servers[1], harness.honest) = (Server::new(&extended, 1e8), extended.clone());
        harness.send_message(1, Message::Claim(extended.create_claim()));
        run_with_clock(&mut harness, 1, Some(&extended));
    }
    let status = harness.get_status();
    let own_height = status.signers.signers.iter().map(|it| it.signed_height).min();
    assert_eq!(
        (get_stall_code(&harness), status.committed.height, own_height),
        (Some("deep_fork"), 105, Some(90))
    );
}

#[test]
fn signer_that_waits_for_a_lost_chain_says_so_while_signatures_keep_its_commits_going() {
    let honest = Branch::new(100);
    let mut harness = start_with_settings(&[&honest], create_signer_settings());
    run_with_clock(&mut harness, 8, Some(&honest));
    let work = chainsync_core::Work::MAX;
    harness.record.chain_records.push(chainsync_core::ChainRecord::new(work, None, []));
    let anchor = harness.coordinator.anchor().clone();
    harness.restart_node(Config { anchor, ..create_signer_settings().config }, 101);
    for height in 101..=125 {
        let extended = honest.create_fork(100, height, 1, 0);
        (harness.servers[0], harness.honest) = (Server::new(&extended, 1e8), extended.clone());
        harness.send_message(0, Message::Claim(extended.create_claim()));
        run_with_clock(&mut harness, 1, Some(&extended));
    }
    let actual = (get_stall_code(&harness), harness.get_status().committed.height);
    assert_eq!(actual, (Some("header_unavailable"), 115));
}

#[test]
fn quorum_tip_that_falls_by_silence_withdraws_no_block_and_is_not_ready() {
    let honest = Branch::new(112);
    let mut harness = start_harness(&[&honest]);
    send_signatures(&mut harness, 0, &honest, [90, 90]);
    for second in 0..70 {
        harness.send_message(0, sign_heartbeat(2, &harness, &honest, [90, 100]));
        for key in u8::from(second > 5)..2 {
            harness.send_message(0, sign_heartbeat(key, &harness, &honest, [90, 112]));
        }
        harness.run_for(1.0);
    }
    let status = harness.get_status();
    assert_eq!((status.state, status.offered_tip.height), (SyncState::Stalled, 100));
    assert!(status.signers.has_unwithdrawn_blocks);
    // A signer that had named the block withdraws it.
    harness.send_message(0, sign_heartbeat(1, &harness, &honest, [90, 100]));
    harness.run_for(1.0);
    assert!(!harness.get_status().signers.has_unwithdrawn_blocks);
}

#[test]
fn sparse_honest_heartbeats_do_not_keep_a_stale_follower_ready() {
    let honest = Branch::new(115);
    let mut harness = start_harness(&[&honest]);
    send_signatures(&mut harness, 0, &honest, [90, 90]);
    for second in 0..100 {
        if second % 22 == 0 {
            harness.send_message(0, sign_heartbeat(0, &harness, &honest, [105, 115]));
        }
        harness.send_message(0, sign_heartbeat(2, &harness, &honest, [90, 100]));
        run_with_clock(&mut harness, 1, None);
        assert!(second < 40 || harness.get_status().state != SyncState::Synced, "{second} s");
    }
}

#[test]
fn first_heartbeats_that_are_already_old_make_no_follower_ready() {
    let honest = Branch::new(100);
    let mut harness = start_harness(&[&honest]);
    send_signatures(&mut harness, 0, &honest, [90, 90]);
    // Only answers show that the signers are live, and that only the clocks differ.
    for expected in [false, true] {
        harness.unix_seconds -= 25;
        let answers = [0, 1].map(|key| sign_heartbeat(key, &harness, &honest, [90, 100]));
        harness.unix_seconds += 25;
        let messages = if expected { answers } else { answers.map(strip_answer) };
        messages.into_iter().for_each(|message| harness.send_message(0, message));
        run_with_clock(&mut harness, 3, None);
        assert_eq!(harness.get_status().state == SyncState::Synced, expected);
        assert_eq!(harness.get_status().signers.signers.iter().any(|it| it.is_synced), expected);
    }
}

#[test]
fn signer_whose_source_is_replaced_withdraws_no_block() {
    let honest = Branch::new(100);
    let servers = vec![Server::new(&honest, 1e8)];
    let mut harness = start_with_servers(&honest, servers, create_signer_settings());
    harness.run_for(8.0);
    harness.servers.push(Server { round_trip: 0.5, ..Server::new(&honest, 1e8) });
    let event = Event::from(Reload::from_sources(vec!["192.0.2.255:1".into()]));
    harness.coordinator.handle_event(harness.read_clocks(), event).unwrap();
    let event = Event::from(Reload::from_signing_key(create_signer_settings().config.signing_key));
    harness.coordinator.handle_event(harness.read_clocks(), event).unwrap();
    for _ in 0..500 {
        harness.run_for(0.01);
        let signers = harness.get_status().signers.signers;
        assert!(signers.iter().any(|it| it.is_synced && it.tip_height == Some(100)), "{signers:?}");
    }
    assert_eq!(harness.get_status().state, SyncState::Synced);
}

#[test]
fn invalid_mark_of_another_branch_does_not_stall_a_node_whose_peers_are_inbound() {
    for (assumes_majority, timeout) in [(true, 20.0), (false, 30.0)] {
        let honest = Branch::new(100);
        for (fork_height, expected) in [(50, None), (100, Some("invalid_block"))] {
            let invalid = honest.create_fork(fork_height, 101, 1, 1);
            let servers =
                [&honest, &invalid].map(|it| Server { is_inbound: true, ..Server::new(it, 1e8) });
            let [server, liar] = servers;
            let mut harness = Harness::new(Settings::default(), &honest, vec![server]);
            harness.record.invalid_blocks =
                vec![BlockId { height: 101, hash: invalid.hashes[101] }];
            let mut config = Settings::default().config;
            config.assumes_majority |= assumes_majority;
            harness.restart_node(config, 1);
            harness.run_to_height(90, timeout);
            harness.servers.push(liar);
            harness.run_for(20.0);
            assert_eq!(get_stall_code(&harness), expected);
        }
    }
}

#[test]
fn liar_that_delays_heartbeats_does_not_keep_a_follower_ready() {
    let honest = Branch::new(100);
    let mut harness = start_harness(&[&honest]);
    run_with_clock(&mut harness, 5, Some(&honest));
    // The signers are lost after 3 s, and their last heartbeats arrive 15 s apart.
    let (start_time, nonce) = (harness.unix_seconds, harness.sent_nonce);
    for index in 0..3 {
        harness.sent_nonce = nonce;
        let now = std::mem::replace(&mut harness.unix_seconds, start_time + index);
        let heartbeats = [0, 1].map(|key| sign_heartbeat(key, &harness, &honest, [90, 100]));
        harness.unix_seconds = now;
        heartbeats.into_iter().for_each(|message| harness.send_message(0, message));
        run_with_clock(&mut harness, 15, None);
    }
    let is_synced = harness.get_status().state == SyncState::Synced;
    assert!(!is_synced, "bug 303: delayed heartbeats keep a follower ready");
}

/// Delivers a quorum's heartbeats every second, dated `get_offset(second)` from the local clock.
/// Returns whether the follower is synced after each of `seconds`.
fn run_with_heartbeat_offsets(seconds: i64, get_offset: impl Fn(i64) -> i64) -> Vec<bool> {
    let honest = Branch::new(100);
    let mut harness = start_harness(&[&honest]);
    let run_second = |second| {
        let now = harness.unix_seconds;
        harness.unix_seconds = now.strict_add_signed(get_offset(second));
        let heartbeats = [0, 1].map(|key| sign_heartbeat(key, &harness, &honest, [90, 100]));
        harness.unix_seconds = now;
        send_signatures(&mut harness, 0, &honest, [90, 90]);
        heartbeats.into_iter().for_each(|message| harness.send_message(0, message));
        run_with_clock(&mut harness, 1, None);
        harness.get_status().state == SyncState::Synced
    };
    (0..seconds).map(run_second).collect()
}

/// The offsets from signers whose clocks are 50 s fast, and are corrected after 10 s.
fn compute_falling_offset(second: i64) -> i64 {
    (60 - second).clamp(0, 50)
}

#[test]
fn constant_drifting_or_corrected_clock_offset_is_no_delay() {
    let cases: [fn(i64) -> i64; _] = [|_| -50, |_| 50, |it| -41 - it / 100, compute_falling_offset];
    for (index, get_offset) in cases.into_iter().enumerate() {
        assert!(!run_with_heartbeat_offsets(400, get_offset)[5..].contains(&false), "case {index}");
    }
}

#[test]
fn liar_that_delays_heartbeats_does_not_keep_a_follower_with_a_slow_clock_ready() {
    let honest = Branch::new(100);
    // The delay is sudden, exists from the start, or grows by 0.5%.
    let cases: [fn(usize) -> usize; _] =
        [|it| it.saturating_sub(10) * 9 / 10, |_| 40, |it| 29 + it / 200];
    for (get_delay, seconds) in cases.into_iter().zip([70_usize, 100, 300]) {
        let (mut harness, mut answers) = (start_harness(&[&honest]), Vec::new());
        send_signatures(&mut harness, 0, &honest, [90, 90]);
        for second in 0..seconds {
            harness.unix_seconds += 50;
            answers.push([0, 1].map(|key| sign_heartbeat(key, &harness, &honest, [90, 100])));
            harness.unix_seconds -= 50;
            let delayed = second.checked_sub(get_delay(second)).map(|index| answers[index].clone());
            delayed.into_iter().flatten().for_each(|message| harness.send_message(0, message));
            run_with_clock(&mut harness, 1, None);
            let is_synced = harness.get_status().state == SyncState::Synced;
            match get_delay(second) {
                ..20 => assert!(is_synced || second < 5, "unready after {second} s"),
                30.. => assert!(!is_synced, "bug 303: a slow clock hides a delay"),
                _ => {}
            }
        }
        assert!(matches!(harness.get_status().stall_reason, Some(StallReason::NoLease { .. })));
    }
}

#[test]
fn lease_ends_while_the_process_is_paused_or_the_machine_is_suspended() {
    let honest = Branch::new(100);
    for (monotonic_seconds, wall_seconds) in [(30, 30), (30, 0), (0, 31)] {
        let mut harness = start_harness(&[&honest]);
        run_with_clock(&mut harness, 5, Some(&honest));
        assert_eq!(harness.get_status().state, SyncState::Synced);
        let mut now = harness.read_clocks();
        now.monotonic += Duration::from_secs(monotonic_seconds);
        now.unix_seconds += wall_seconds;
        assert_ne!(harness.coordinator.get_status(now).state, SyncState::Synced);
        // These have waited in the socket.
        for (key, peer) in [0, 1].into_iter().flat_map(|key| [0, 1].map(|it| (key, PeerId(it)))) {
            let message = sign_heartbeat(key, &harness, &honest, [90, 100]);
            harness.coordinator.handle_event(now, Event::Message { peer, message }).unwrap();
        }
        harness.coordinator.handle_tick(now).unwrap();
        assert_ne!(harness.coordinator.get_status(now).state, SyncState::Synced);
    }
}

/// The liar has kept them since the signers' clocks were fast, and relays the current answers.
#[test]
fn old_heartbeats_with_a_later_date_get_no_lease() {
    let honest = Branch::new(300);
    let mut harness = start_harness(&[&honest]);
    send_signatures(&mut harness, 0, &honest, [90, 90]);
    for _ in 0..10 {
        harness.unix_seconds += 30;
        let kept =
            [0, 1].map(|key| strip_answer(sign_heartbeat(key, &harness, &honest, [90, 100])));
        harness.unix_seconds -= 30;
        let answers = [0, 1].map(|key| sign_heartbeat(key, &harness, &honest, [290, 300]));
        kept.into_iter().chain(answers).for_each(|message| harness.send_message(0, message));
        run_with_clock(&mut harness, 1, None);
        assert_ne!(harness.get_status().state, SyncState::Synced);
    }
}

#[test]
fn answers_from_before_a_restart_give_no_lease_and_forged_ones_ban_their_sender() {
    let honest = Branch::new(100);
    let mut harness = start_harness(&[&honest]);
    run_with_clock(&mut harness, 3, Some(&honest));
    let answers = [0, 1].map(|key| sign_heartbeat(key, &harness, &honest, [90, 100]));
    let config = Config::new(harness.coordinator.anchor().clone(), vec!["192.0.2.255:0".into()]);
    harness.restart_node(config, 101);
    harness.run_for(1.0);
    for is_forged in [false, true] {
        for message in answers.clone() {
            let Message::LeaseAnswer(mut answer) = message else { unreachable!() };
            answer.nonce = harness.sent_nonce.filter(|_| is_forged).unwrap_or(answer.nonce);
            harness.send_message(0, Message::LeaseAnswer(answer));
        }
        harness.run_for(4.0);
        let status = harness.get_status();
        assert_ne!(status.state, SyncState::Synced);
        assert_eq!(status.counters.bans, u64::from(is_forged));
    }
}

/// Returns the stall code of a new node that gets a signer's answers 90 s after their dates. Those
/// of a recording are for another nonce.
fn run_with_old_heartbeats(settings: Settings, is_recording: bool) -> Option<&'static str> {
    let honest = Branch::new(100);
    let mut harness = start_with_settings(&[&honest], settings);
    send_signatures(&mut harness, 0, &honest, [90, 90]);
    for _ in 0..20 {
        harness.sent_nonce = if is_recording { Some([1; 32]) } else { harness.sent_nonce };
        harness.unix_seconds -= 90;
        let heartbeat = sign_heartbeat(1, &harness, &honest, [90, 100]);
        harness.unix_seconds += 90;
        harness.send_message(0, strip_answer(heartbeat.clone()));
        harness.send_message(0, heartbeat);
        run_with_clock(&mut harness, 1, None);
    }
    get_stall_code(&harness)
}

#[test]
fn follower_that_starts_with_a_fast_clock_reports_the_skew() {
    for settings in [Settings::default(), create_signer_settings()] {
        assert_eq!(run_with_old_heartbeats(settings, false), Some("clock_skew"));
    }
}

#[test]
fn recording_of_old_heartbeats_is_no_clock_skew_after_a_start() {
    let codes =
        [Settings::default(), create_signer_settings()].map(|it| run_with_old_heartbeats(it, true));
    assert_eq!(codes, [Some("no_signer_quorum"), None], "bug 314");
}

#[test]
fn silent_signer_withdraws_no_block_after_a_restart() {
    let honest = Branch::new(112);
    let mut harness = start_harness(&[&honest]);
    run_with_clock(&mut harness, 5, Some(&honest));
    let config = Config::new(harness.coordinator.anchor().clone(), vec!["192.0.2.255:0".into()]);
    harness.restart_node(config, 113);
    harness.run_for(1.0);
    for (key, tip_height) in [(1, 112), (2, 105)] {
        harness.send_message(0, sign_heartbeat(key, &harness, &honest, [102, tip_height]));
    }
    harness.run_for(1.0);
    let signers = harness.get_status().signers;
    assert_eq!(signers.quorum_tip_height, Some(105));
    assert!(signers.has_unwithdrawn_blocks, "bug 334: a restart forgets the tip of a lost signer");
}

/// Makes each key of `tips` name its height of `branch` every second. Returns whether the node is
/// synced after each of `seconds`.
fn run_with_tips(
    harness: &mut Harness,
    branch: &Branch,
    tips: &[(u8, u64)],
    seconds: u64,
) -> Vec<bool> {
    let run_second = |_| {
        for &(key, height) in tips {
            harness.send_message(0, sign_heartbeat(key, harness, branch, [90, height]));
        }
        harness.run_for(1.0);
        harness.get_status().state == SyncState::Synced
    };
    (0..seconds).map(run_second).collect()
}

/// Returns a signer at height 100 that has heard the other two at 112 of `honest`.
fn start_lagging_signer(honest: &Branch) -> Harness {
    let lagging = honest.create_fork(100, 100, 1, 0);
    let mut harness = start_with_settings(&[&lagging], create_signer_settings());
    send_signatures(&mut harness, 0, honest, [90, 90]);
    let is_synced = run_with_tips(&mut harness, honest, &[(0, 112), (1, 112)], 9)[8];
    assert!(!is_synced, "synced behind a live quorum");
    harness
}

#[test]
fn silent_signer_makes_no_lagging_signer_synced() {
    let honest = Branch::new(112);
    let mut harness = start_lagging_signer(&honest);
    assert_eq!(run_with_tips(&mut harness, &honest, &[(1, 112)], 61), [false; 61]);
    let anchor = harness.coordinator.anchor().clone();
    harness.restart_node(Config { anchor, ..create_signer_settings().config }, 101);
    assert_eq!(run_with_tips(&mut harness, &honest, &[(1, 112)], 30), [false; 30]);
    (harness.servers[0], harness.honest) = (Server::new(&honest, 1e8), honest.clone());
    harness.send_message(0, Message::Claim(honest.create_claim()));
    assert!(run_with_tips(&mut harness, &honest, &[(1, 112)], 5)[4]);
}

#[test]
fn height_that_is_withdrawn_or_that_no_signer_names_keeps_no_signer_unsynced() {
    let fork = Branch::new(112);
    for tips in [&[(0, 100), (1, 112)][..], &[]] {
        let mut harness = start_lagging_signer(&fork);
        assert!(run_with_tips(&mut harness, &fork, tips, 25)[24], "{tips:?}");
    }
}

#[test]
fn stored_quorum_height_keeps_no_signer_unsynced_that_hears_no_other() {
    let mut harness = start_lagging_signer(&Branch::new(112));
    let anchor = harness.coordinator.anchor().clone();
    harness.restart_node(Config { anchor, ..create_signer_settings().config }, 101);
    harness.run_for(25.0);
    assert_eq!(harness.get_status().state, SyncState::Synced);
}

#[test]
fn signer_that_starts_behind_a_lost_quorum_is_not_synced() {
    let honest = Branch::new(112);
    let lagging = honest.create_fork(100, 100, 1, 0);
    let mut harness = start_with_settings(&[&lagging], create_signer_settings());
    let is_synced = run_with_tips(&mut harness, &honest, &[(1, 112)], 30)[29];
    assert!(!is_synced, "bug 357: a signer that starts behind a lost quorum is synced");
}

/// Returns a signer at height 100 of `branch` that has heard no other.
fn start_signer_at_100(branch: &Branch) -> Harness {
    start_with_settings(&[&branch.create_fork(100, 100, 1, 0)], create_signer_settings())
}

#[test]
fn stolen_key_does_not_make_a_starting_signer_unsynced_beside_an_honest_one() {
    let fork = Branch::new(112);
    let mut harness = start_signer_at_100(&fork);
    assert!(!run_with_tips(&mut harness, &fork, &[(1, 112)], 15)[14]);
    assert!(run_with_tips(&mut harness, &fork, &[(0, 100), (1, 112)], 5)[4]);
    // The honest signer's silence does not restore the height that it has denied.
    assert_eq!(run_with_tips(&mut harness, &fork, &[(1, 112)], 70), [true; 70]);
}

#[test]
fn signer_that_starts_beside_a_lost_one_waits_only_for_the_first_tip_of_a_live_one() {
    let honest = Branch::new(112);
    let mut harness = start_signer_at_100(&honest);
    assert!(!run_with_tips(&mut harness, &honest, &[(1, 105)], 15)[14]);
    let prefix = honest.create_fork(105, 105, 1, 0);
    (harness.servers[0], harness.honest) = (Server::new(&prefix, 1e8), prefix.clone());
    harness.send_message(0, Message::Claim(prefix.create_claim()));
    assert!(run_with_tips(&mut harness, &honest, &[(1, 112)], 15)[14]);

    let mut harness = start_signer_at_100(&honest);
    assert!(!run_with_tips(&mut harness, &honest, &[(1, 112)], 15)[14]);
    assert!(run_with_tips(&mut harness, &honest, &[], 25)[24]);
}

#[test]
fn signer_that_hears_only_the_last_heartbeat_of_a_lost_quorum_is_not_synced() {
    let honest = Branch::new(112);
    let mut harness = start_signer_at_100(&honest);
    harness.unix_seconds -= 18;
    let heartbeat = sign_heartbeat(0, &harness, &honest, [90, 112]);
    harness.unix_seconds += 18;
    harness.send_message(0, heartbeat);
    assert_eq!(run_with_tips(&mut harness, &honest, &[(1, 112)], 30), [false; 30]);
}

#[test]
fn source_on_an_orphaned_branch_is_a_deep_fork_only_if_it_outweighs_the_confirmations() {
    let honest = Branch::new(101);
    for (orphan_height, expected) in
        [(93, "header_unavailable"), (101, "header_unavailable"), (102, "deep_fork")]
    {
        let orphan = honest.create_fork(90, orphan_height, 1, 1);
        let mut servers = vec![Server::new(&orphan, 1e8), Server::new(&honest, 1e8)];
        servers[0].claim.last_body_height = Some(90);
        let mut harness = start_with_servers(&honest, servers, create_signer_settings());
        send_signatures(&mut harness, 1, &honest, [91, 91]);
        run_with_tips(&mut harness, &honest, &[(0, 101), (1, 101)], 20);
        let actual = (harness.get_status().committed.height, get_stall_code(&harness));
        assert_eq!(actual, (91, Some(expected)), "orphan_height is {orphan_height}");
        assert_eq!(find_recorded_fork(&harness).is_some(), expected == "deep_fork");
    }
}

#[test]
fn source_on_an_orphaned_branch_is_no_deep_fork_after_a_change_of_the_keys() {
    let honest = Branch::new(101);
    for is_restart in [false, true] {
        let mut orphan = Server::new(&honest.create_fork(90, 93, 1, 1), 1e8);
        orphan.claim.last_body_height = Some(90);
        let servers = vec![orphan, Server::new(&honest, 1e8)];
        let mut harness =
            start_with_servers(&honest, servers, skip_heartbeat_wait(create_signer_settings()));
        send_signatures(&mut harness, 1, &honest, [91, 91]);
        harness.run_to_height(91, 20.0);
        let mut anchor = harness.coordinator.anchor().clone();
        anchor.signers =
            (2..5).map(|key| SigningKey::from_secret(&[key; 32]).public_key()).collect();
        if is_restart {
            harness.restart_node(Config { anchor, ..create_signer_settings().config }, 92);
        } else {
            let event = Event::from(Reload::new(Vec::new(), anchor));
            harness.coordinator.handle_event(harness.read_clocks(), event).unwrap();
        }
        harness.run_for(20.0);
        let actual = (get_stall_code(&harness), find_recorded_fork(&harness));
        assert_eq!(actual, (Some("header_unavailable"), None));
    }
}

/// Returns whether a signer at 100 is synced after it has heard nobody for `outage_seconds`. The
/// others have reached 112 meanwhile, and one is lost. `has_backlog` first delivers old heartbeats.
fn is_synced_after_outage(outage_seconds: u64, has_backlog: bool) -> bool {
    let honest = Branch::new(112);
    let mut settings = create_signer_settings();
    settings.config.max_tip_age = Some(Duration::from_secs(3600));
    let mut harness = start_with_settings(&[&honest.create_fork(100, 100, 1, 0)], settings);
    assert!(run_with_tips(&mut harness, &honest, &[(0, 100), (1, 100)], 5)[4]);
    let backlog = [0, 1].map(|key| sign_heartbeat(key, &harness, &honest, [90, 100]));
    harness.run_for(outage_seconds as f64);
    harness.unix_seconds += outage_seconds;
    backlog.into_iter().filter(|_| has_backlog).for_each(|it| harness.send_message(0, it));
    harness.run_for(0.5);
    run_with_tips(&mut harness, &honest, &[(1, 112)], 30)[29]
}

#[test]
fn signer_that_returns_behind_a_lost_quorum_is_not_synced() {
    assert_eq!(
        [false, true].map(|has_backlog| is_synced_after_outage(25, has_backlog)),
        [false; 2]
    );
}

#[test]
fn signer_that_returns_behind_a_lost_quorum_after_a_short_outage_is_not_synced() {
    let is_synced = is_synced_after_outage(10, false);
    assert!(!is_synced, "bug 365: a short outage hides the tip of a lost quorum");
}

/// Returns whether a follower at height 90 is synced after each of 50 s. Its only peer has key 2, and
/// follows each answer of signer 0, which names `heights` and `is_synced`, with a heartbeat from
/// before a backward step of that signer's clock. That is dated `offset_seconds` after the answer.
fn run_with_heartbeats_from_before_a_clock_step(
    offset_seconds: u64,
    heights: [u64; 2],
    is_synced: bool,
) -> Vec<bool> {
    let honest = Branch::new(300);
    let mut harness = start_harness(&[&honest]);
    send_signatures(&mut harness, 0, &honest, [90, 90]);
    let key = SigningKey::from_secret(&[0; 32]);
    let sign_state = |time, heights: [u64; 2], is_synced| {
        let [committed, tip] = heights.map(|height| sign_block(0, &honest, height).block);
        key.sign_heartbeat(honest.hashes[0], time, SignerState { committed, tip, is_synced })
    };
    let run_second = |second| {
        let unix_seconds = harness.read_clocks().unix_seconds;
        let (heights, is_synced) =
            if second < 5 { ([90, 100], true) } else { (heights, is_synced) };
        let current = sign_state(HeartbeatTime { unix_seconds, sequence: 0 }, heights, is_synced);
        let answer = key.sign_answer(current, harness.sent_nonce.unwrap());
        let time = HeartbeatTime { unix_seconds: unix_seconds + offset_seconds, sequence: 1 };
        harness.send_message(0, Message::LeaseAnswer(answer.into()));
        harness.send_message(0, Message::Heartbeats(vec![sign_state(time, [90, 100], true)]));
        harness.send_message(0, sign_heartbeat(2, &harness, &honest, [90, 100]));
        run_with_clock(&mut harness, 1, None);
        harness.get_status().state == SyncState::Synced
    };
    (0..50).map(run_second).collect()
}

#[test]
fn heartbeats_from_before_a_clock_step_hide_no_answered_commit() {
    for offset_seconds in [0, 50] {
        let is_synced =
            run_with_heartbeats_from_before_a_clock_step(offset_seconds, [290, 300], true);
        assert!(is_synced[4], "offset_seconds is {offset_seconds}");
        assert_eq!(is_synced[36..], [false; 14], "offset_seconds is {offset_seconds}");
    }
}

#[test]
fn heartbeats_from_before_a_clock_step_hide_no_unsynced_signer() {
    let is_synced = run_with_heartbeats_from_before_a_clock_step(0, [90, 100], false);
    assert!(is_synced[4]);
    assert_eq!(is_synced[36..], [false; 14]);
}

#[test]
fn heartbeats_from_before_a_clock_step_hide_no_higher_tip() {
    let is_synced = run_with_heartbeats_from_before_a_clock_step(0, [90, 300], true);
    assert!(is_synced[4]);
    assert_eq!(is_synced[37..], [false; 13]);
}

/// All clocks are 65 s ahead. The follower's is corrected 8 s before or after those of the signers.
#[test]
fn follower_recovers_from_clocks_that_are_corrected_in_turn() {
    let honest = Branch::new(100);
    for is_follower_first in [true, false] {
        let mut harness = start_harness(&[&honest]);
        harness.unix_seconds += 65;
        run_with_tips(&mut harness, &honest, &[(0, 99), (1, 99)], 5);
        let (mut local_offset, mut signer_offset) = (65, 65);
        for second in 0..15 {
            if second == 0 || second == 8 {
                let is_local = is_follower_first == (second == 0);
                *(if is_local { &mut local_offset } else { &mut signer_offset }) = 0;
                harness.unix_seconds -= if is_local { 65 } else { 0 };
            }
            let local_seconds = harness.unix_seconds;
            harness.unix_seconds = local_seconds + signer_offset - local_offset;
            let answers = [0, 1].map(|key| sign_heartbeat(key, &harness, &honest, [90, 100]));
            harness.unix_seconds = local_seconds;
            answers.into_iter().for_each(|answer| harness.send_message(0, answer));
            run_with_clock(&mut harness, 1, None);
        }
        let signers = harness.get_status().signers;
        assert_eq!(signers.quorum_tip_height, Some(100), "is_follower_first: {is_follower_first}");
    }
}

/// A second source drips a heavier fork, while the honest chain grows by two blocks a second.
#[test]
fn signer_names_no_new_block_whose_body_it_withholds() {
    let honest = Branch::new(200);
    let prefix = honest.create_fork(100, 0, 1, 0);
    let mut settings = create_signer_settings();
    settings.config.is_serving = true;
    settings.config.assumes_majority = true;
    settings.config.sources.push("192.0.2.255:1".into());
    let mut harness = start_with_settings(&[&prefix, &prefix], settings);
    harness.capabilities.features |= chainsync_core::wire::Features::HEARTBEATS;
    harness.close_connections(0);
    harness.run_for(5.0);
    assert!(run_with_tips(&mut harness, &honest, &[(0, 100)], 5)[4]);
    let fork = honest.create_fork(100, 20_000, 1, 1);
    harness.send_message(1, Message::Claim(fork.create_claim()));
    harness.servers[1] = Server::new(&fork, 1e8).with_script(move |_, request| {
        let reply = match request {
            Message::GetSkeleton { id, .. } => crate::harness::build_short_skeleton(&fork, *id),
            _ => crate::harness::build_short_reply(&fork, request, 1),
        };
        vec![(1.0, reply)]
    });
    harness.honest = honest.clone();
    let mut max_withheld_count = 0;
    for height in 101..=200 {
        let branch = honest.create_fork(height, 0, 1, 0);
        (harness.servers[0], harness.unix_seconds) = (Server::new(&branch, 1e8), height);
        harness.send_message(0, Message::Claim(branch.create_claim()));
        harness.run_for(0.5);
        let body_height = harness.coordinator.get_claims().max_body_height.min(height);
        max_withheld_count = max_withheld_count.max(height - body_height);
        let state = harness.sent_heartbeats.last().unwrap().state;
        assert!(state.is_synced && state.tip.height <= body_height + 1, "{state:?} at {height}");
    }
    assert!(max_withheld_count > 16, "{max_withheld_count}");
    assert!(harness.sent_heartbeats.last().unwrap().state.tip.height >= 199);
}

/// Key 0 is still heard at 100 after key 1 has named 112. It may have named 112 just before its loss.
#[test]
#[should_panic(expected = "bug 365")]
fn signer_is_not_synced_behind_a_tip_that_a_lost_signer_may_have_named_last() {
    let honest = Branch::new(112);
    let mut settings = create_signer_settings();
    settings.config.max_tip_age = Some(Duration::from_secs(3600));
    let mut harness = start_with_settings(&[&honest.create_fork(100, 100, 1, 0)], settings);
    assert!(run_with_tips(&mut harness, &honest, &[(0, 100), (1, 100)], 5)[4]);
    assert!(run_with_tips(&mut harness, &honest, &[(0, 100), (1, 112)], 2)[1]);
    assert!(!run_with_tips(&mut harness, &honest, &[(1, 112)], 30)[29], "bug 365");
}
