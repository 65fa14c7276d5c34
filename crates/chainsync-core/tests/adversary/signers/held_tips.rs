//! A signer's heartbeats say whether it holds its tip, and its followers pass that on.

use chainsync_core::wire::{Features, HoldNotice};

use super::*;

/// Returns a follower with a depth of 10, whose peer has `branch` and its bodies up to `body_height`.
fn start_follower(branch: &Rc<Branch>, body_height: u64) -> Harness {
    let mut server = Server::new(branch, 1e8);
    server.claim.last_body_height = Some(body_height);
    let mut settings = Settings::default();
    settings.config.is_serving = true;
    let mut harness = start_with_servers(branch, vec![server], settings);
    send_signatures(&mut harness, 0, branch, [20, 20]);
    harness
}

/// One signer for each of `flags` has committed 20 blocks, and names 100. Returns the follower's notice.
fn send_flags(harness: &mut Harness, flags: &[bool]) -> Option<HoldNotice> {
    for (key, is_held) in (0..).zip(flags) {
        let heartbeat =
            sign_flagged_heartbeat(key, harness, &harness.honest, [20, 100], Some(*is_held));
        harness.send_message(0, heartbeat);
    }
    harness.run_for(3.0);
    harness.sent_notice
}

#[test]
fn follower_confirms_no_held_block_for_a_client_with_a_smaller_depth() {
    for flags in [&[true, true][..], &[false, true], &[true, false, true]] {
        let mut harness = start_follower(&Branch::new(100), 100);
        let (notice, client_depth) = (send_flags(&mut harness, flags).unwrap(), 3);
        assert_eq!(harness.coordinator.get_claims().header_tip.last_body_height, Some(100));
        assert!(notice.unheld_height <= 20 + client_depth, "bug 2005: {flags:?} give {notice:?}");
    }
}

#[test]
fn follower_with_a_smaller_depth_than_its_signers_confirms_their_tip() {
    let mut harness = start_follower(&Branch::new(100), 100);
    assert_eq!(send_flags(&mut harness, &[false, false, true]), None, "bug 491");
    assert_eq!(harness.coordinator.get_claims().header_tip.last_body_height, Some(100));
}

#[test]
fn follower_with_few_bodies_states_the_depth_of_its_signers() {
    let mut harness = start_follower(&Branch::new(100), 25);
    let expected = HoldNotice { height: 20, hop_count: 0, unheld_height: 25, depth: 80 };
    assert_eq!(send_flags(&mut harness, &[false, false]), Some(expected));
}

#[test]
fn hold_withdraws_the_confirmations_of_a_follower_and_outlasts_its_heartbeats() {
    let mut harness = start_follower(&Branch::new(100), 100);
    assert_eq!(send_flags(&mut harness, &[false, false]), None);
    let notice = send_flags(&mut harness, &[true, true]);
    assert_eq!(notice.map(|it| (it.height, it.unheld_height)), Some((20, 0)));
    run_with_clock(&mut harness, 70, None);
    let claimed_height = harness.coordinator.get_claims().header_tip.height;
    assert!(harness.sent_notice == notice || claimed_height == 20, "{:?}", harness.sent_notice);
}

/// Returns a synced signer. All `servers` are its sources, and get its heartbeats.
fn start_signer(honest: &Rc<Branch>, servers: Vec<Server>) -> Harness {
    let mut settings = create_signer_settings();
    settings.config.sources = (0..servers.len()).map(|it| format!("192.0.2.255:{it}")).collect();
    settings.config.anchor.signers = [SigningKey::from_secret(&[2; 32]).public_key()].into();
    let mut harness = Harness::new(settings, honest, servers);
    harness.capabilities.features = Features::HEARTBEATS;
    harness.unix_seconds = harness.servers[0].claim.height;
    harness.run_for(10.0);
    harness
}

/// The notice and the claim of the signer's source arrive in one pass.
#[test]
fn signer_names_no_held_tip_without_the_flag() {
    let held = Branch::new(100);
    let servers = vec![Server::new(&held.create_fork(95, 0, 1, 0), 1e8)];
    let mut harness = start_signer(&held, servers);
    harness.sent_heartbeats.drain(..harness.sent_heartbeats.len() - 1);
    (harness.servers[0], harness.unix_seconds) = (Server::new(&held, 1e8), 100);
    let notice = HoldNotice { height: 95, hop_count: 0, unheld_height: 95, depth: 0 };
    harness.send_message(0, Message::Hold(Some(notice)));
    harness.send_message(0, Message::Claim(held.create_claim()));
    harness.run_for(5.0);
    harness.send_message(0, Message::Hold(None));
    harness.run_for(0.5);
    let heartbeats = harness.sent_heartbeats.iter();
    let mut flags =
        Vec::from_iter(heartbeats.map(|it| (it.state.tip.height, it.time.is_tip_held())));
    flags.dedup();
    assert_eq!(flags, [(95, Some(false)), (100, Some(true)), (100, Some(false))]);
    assert!(harness.sent_heartbeats.is_sorted_by(|left, right| left.time < right.time));
}

#[test]
fn signer_flags_a_challenge_and_no_ordinary_block() {
    let honest = Branch::new(100);
    let prefix = honest.create_fork(90, 0, 1, 0);
    let servers = vec![Server::new(&prefix, 1e8), Server::new(&prefix, 1e8)];
    let mut harness = start_signer(&honest, servers);
    harness.sent_heartbeats.clear();
    for height in 91..=100 {
        let branch = honest.create_fork(height, 0, 1, 0);
        harness.unix_seconds = height;
        harness.servers[0] = Server::new(&branch, 1e8);
        harness.send_message(0, Message::Claim(branch.create_claim()));
        harness.run_for(1.0);
    }
    assert!(harness.sent_heartbeats.iter().all(|it| it.time.is_tip_held() == Some(false)));
    let claim = honest.create_fork(92, 200, 1, 1).create_claim();
    harness.servers[1] = Server::new(&prefix, 1e8).with_script(|_, _| Vec::new());
    harness.send_message(1, Message::Claim(claim));
    harness.run_for(1.0);
    let last = harness.sent_heartbeats.last().unwrap();
    assert_eq!((last.state.tip.height, last.time.is_tip_held()), (100, Some(true)));
}

/// The chain has 100 blocks after 110 s, so its last ones pass the work rule below three quarters of the rate.
#[test]
fn signer_flags_the_wait_for_a_low_work_rate() {
    let branch = Branch::new(100);
    let mut settings = create_signer_settings();
    settings.config.confirmation_depth = 20;
    settings.config.anchor.signers = [SigningKey::from_secret(&[2; 32]).public_key()].into();
    let mut harness = Harness::new(settings, &branch, vec![Server::new(&branch, 1e8)]);
    (harness.capabilities.features, harness.unix_seconds) = (Features::HEARTBEATS, 110);
    for (seconds, is_held) in [(10.0, true), (20.0, false)] {
        harness.run_for(seconds);
        assert_eq!(harness.get_status().commit_limit < 80, is_held);
        let flag = harness.sent_heartbeats.last().unwrap().time.is_tip_held();
        assert_eq!(flag, Some(is_held), "bug 2011");
    }
}
