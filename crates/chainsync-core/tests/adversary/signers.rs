//! Peers that forge, replay and flood signatures.

mod evidence;
mod many_followers;
mod named_blocks;
mod outdated_snapshots;
mod readiness;
mod rewind;
mod snapshots;
mod source_model;
mod stolen_keys;

use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use chainsync_core::wire::{AnnouncedLimit, HeartbeatTime, Message, SignerState};
use chainsync_core::{
    BlockId, BlockSignature, Budget, CommitState, Config, Coordinator, Event, Now, Recovered,
    Reload, SigningKey, StallReason, SyncState, Work,
};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use crate::chain::{Branch, CHAIN};
use crate::confirmations::create_holder;
use crate::harness::{Harness, Reply, Server, Settings, build_reply};

/// Keys 0 to 2 are the anchor's signers.
fn sign_block(key: u8, branch: &Branch, height: u64) -> BlockSignature {
    let block = BlockId { height, hash: branch.hashes[height as usize] };
    SigningKey::from_secret(&[key; 32]).sign_block(branch.hashes[0], block)
}

/// Returns the heartbeat of a synced signer, with the heights of its commit and its tip. It answers
/// the node's last nonce, if there is one.
fn sign_heartbeat(key: u8, harness: &Harness, branch: &Branch, heights: [u64; 2]) -> Message {
    let [committed, tip] =
        heights.map(|height| BlockId { height, hash: branch.hashes[height as usize] });
    let Now { monotonic, unix_seconds } = harness.read_clocks();
    let time = HeartbeatTime { unix_seconds, sequence: monotonic.as_millis() as u32 };
    let state = SignerState { committed, tip, is_synced: true };
    let key = SigningKey::from_secret(&[key; 32]);
    let heartbeat = key.sign_heartbeat(branch.hashes[0], time, state);
    match harness.sent_nonce {
        Some(nonce) => Message::LeaseAnswer(key.sign_answer(heartbeat, nonce).into()),
        None => Message::Heartbeats(vec![heartbeat]),
    }
}

/// Connects one server for each of `branches`, of which the first is honest.
fn start_harness(branches: &[&Rc<Branch>]) -> Harness {
    start_with_settings(branches, Settings::default())
}

fn start_with_settings(branches: &[&Rc<Branch>], settings: Settings) -> Harness {
    let servers = branches.iter().map(|branch| Server::new(branch, 1e8)).collect();
    start_with_servers(branches[0], servers, settings)
}

fn start_with_servers(
    honest: &Rc<Branch>,
    servers: Vec<Server>,
    mut settings: Settings,
) -> Harness {
    let keys = (0..3).map(|key| SigningKey::from_secret(&[key; 32]).public_key());
    settings.config.anchor.signers = keys.collect();
    let mut harness = Harness::new(settings, honest, servers);
    harness.run_for(1.0);
    harness
}

/// For tests that need commits by signatures, without heartbeats, in less than the 20 s of that wait.
fn skip_heartbeat_wait(mut settings: Settings) -> Settings {
    settings.config.skips_heartbeat_wait = true;
    settings
}

/// Returns the settings of signer 2, whose source is server 0.
fn create_signer_settings() -> Settings {
    let mut settings = Settings::default();
    settings.config.signing_key = Some(SigningKey::from_secret(&[2; 32]));
    settings.config.sources = vec!["192.0.2.255:0".into()];
    settings
}

/// Makes server 0 relay that signers 0 and 1 are synced at the tip of `branch`.
fn relay_quorum(harness: &mut Harness, branch: &Branch) {
    let heights = [branch.get_tip_height() - 10, branch.get_tip_height()];
    for key in 0..2 {
        harness.send_message(0, Message::Signatures(vec![sign_block(key, branch, heights[0])]));
        harness.send_message(0, sign_heartbeat(key, harness, branch, heights));
    }
}

fn send_signatures(harness: &mut Harness, server_index: usize, branch: &Branch, heights: [u64; 2]) {
    let signatures = (0..).zip(heights).map(|(key, height)| sign_block(key, branch, height));
    harness.send_message(server_index, Message::Signatures(signatures.collect()));
}

/// Advances both clocks. With `branch`, a quorum names its tip every second.
fn run_with_clock(harness: &mut Harness, seconds: u64, branch: Option<&Branch>) {
    for _ in 0..seconds {
        branch.inspect(|branch| relay_quorum(harness, branch));
        harness.run_for(1.0);
        harness.unix_seconds += 1;
    }
}

#[test]
fn quorum_covers_the_second_highest_signature_and_replays_do_not_lower_it() {
    let honest = Branch::new(300);
    let mut harness = start_with_settings(&[&honest], skip_heartbeat_wait(Settings::default()));
    for (key, height, expected) in
        [(0, 200, 0), (0, 210, 0), (9, 250, 0), (1, 100, 100), (1, 50, 100), (2, 250, 210)]
    {
        harness.send_message(0, Message::Signatures(vec![sign_block(key, &honest, height)]));
        harness.run_for(4.0);
        let status = harness.get_status();
        assert_eq!(
            (status.committed.height, status.signers.signed_height),
            (expected, Some(expected))
        );
    }
    assert_eq!(harness.get_status().counters.bans, 0);
}

/// The signers name 100 blocks. They hold those above 20, or need more depth than the follower.
#[test]
fn follower_confirms_exactly_the_signed_blocks_and_its_client_is_synced() {
    for (body_height, client_depth) in [(100, 3), (25, 3), (100, 80)] {
        let branch = Branch::new(100);
        let limit = Some(crate::confirmations::create_limit(&branch, 100));
        let mut server = Server { limit, ..Server::new(&branch, 1e8) };
        server.claim.last_body_height = Some(body_height);
        let mut settings = Settings::default();
        settings.config.is_serving = true;
        let mut harness = start_with_servers(&branch, vec![server], settings);
        send_signatures(&mut harness, 0, &branch, [20, 20]);
        for key in 0..2 {
            harness.send_message(0, sign_heartbeat(key, &harness, &branch, [20, 100]));
        }
        harness.run_for(3.0);
        assert_eq!(harness.coordinator.get_claims().header_tip.last_body_height, Some(body_height));

        let mut settings = Settings::default();
        settings.config.confirmation_depth = client_depth;
        let follower = Server { limit: harness.sent_limit, ..Server::new(&branch, 1e8) };
        let mut client = Harness::new(settings, &branch, vec![follower]);
        client.run_for(40.0);
        let status = client.get_status();
        assert_eq!((status.committed.height, status.state), (20, SyncState::Synced));
    }
}

/// Bug 7006. The signers' source may list the follower, and neither that nor its client is an outside source (bug 8203).
#[test]
fn follower_passes_on_the_hop_count_of_its_peers() {
    let branch = Branch::new(100);
    let limit = crate::confirmations::create_limit(&branch, 90);
    let mut settings = Settings::default();
    settings.config.is_serving = true;
    let server = Server { limit: Some(limit), ..Server::new(&branch, 1e8) };
    let client = Server { is_inbound: true, ..Server::new(&branch, 1e8) };
    let mut harness = start_with_servers(&branch, vec![server, client], settings);
    let no_route = AnnouncedLimit::NO_ROUTE;
    assert_eq!(harness.sent_limit.unwrap().hop_count, no_route, "without a quorum tip");
    send_signatures(&mut harness, 0, &branch, [90, 90]);
    for (hop_count, expected) in [(2, 3), (no_route, no_route), (0, 1)] {
        for key in 0..2 {
            harness.send_message(0, sign_heartbeat(key, &harness, &branch, [90, 100]));
        }
        harness.send_message(0, Message::CommitLimit(AnnouncedLimit { hop_count, ..limit }));
        harness.run_for(2.0);
        assert_eq!(harness.sent_limit.unwrap().hop_count, expected);
    }
}

/// Returns the hop count of a follower. Each peer is `(is_inbound, hop_count, keys)`, and sends the
/// heartbeats of `keys`.
fn measure_follower_hop_count(peers: &[(bool, u8, &[u8])]) -> u8 {
    let branch = Branch::new(100);
    let limit = crate::confirmations::create_limit(&branch, 90);
    let mut settings = Settings::default();
    settings.config.is_serving = true;
    let create_server = |&(is_inbound, hop_count, _)| Server {
        is_inbound,
        limit: Some(AnnouncedLimit { hop_count, ..limit }),
        ..Server::new(&branch, 1e8)
    };
    let servers = peers.iter().map(create_server).collect();
    let mut harness = start_with_servers(&branch, servers, settings);
    send_signatures(&mut harness, 0, &branch, [90, 90]);
    for (index, (.., keys)) in peers.iter().enumerate() {
        for &key in *keys {
            harness.send_message(index, sign_heartbeat(key, &harness, &branch, [90, 100]));
        }
    }
    harness.run_for(2.0);
    harness.sent_limit.unwrap().hop_count
}

/// Bug 8701. A client or an outside peer has a route that no block of the follower takes. A signer
/// whose full node mines announces 0, and may have dialed the follower.
#[test]
fn follower_takes_the_hop_count_only_of_peers_that_relay_its_signers() {
    let no_route = AnnouncedLimit::NO_ROUTE;
    for (is_relay_inbound, is_other_inbound) in [(false, true), (false, false), (true, false)] {
        for (relay_count, other_count, expected) in
            [(no_route, 1, no_route), (no_route, 0, no_route), (2, 0, 3), (0, no_route, 1)]
        {
            let peers = [
                (is_relay_inbound, relay_count, &[0, 1][..]),
                (is_other_inbound, other_count, &[]),
            ];
            assert_eq!(measure_follower_hop_count(&peers), expected, "{peers:?}");
        }
    }
}

/// The quorum tip follows the two signers without a route.
#[test]
#[should_panic(expected = "bug 8701")]
fn follower_takes_no_hop_count_from_a_minority_of_its_signers() {
    let no_route = AnnouncedLimit::NO_ROUTE;
    let measure = |counts: [u8; 3]| {
        measure_follower_hop_count(&[
            (false, counts[0], &[0]),
            (false, counts[1], &[1]),
            (false, counts[2], &[2]),
        ])
    };
    assert_eq!([measure([1, 1, no_route]), measure([no_route; 3])], [2, no_route]);
    assert_eq!(measure([1, no_route, no_route]), no_route, "bug 8701: one signer gives a route");
}

#[test]
fn signer_commits_and_confirms_no_block_that_its_source_holds() {
    let held = Branch::new(100);
    let limit = Some(crate::confirmations::create_limit(&held, 20));
    let mut settings = create_signer_settings();
    settings.config.is_serving = true;
    let servers = vec![Server { limit, ..Server::new(&held, 1e8) }];
    let mut harness = start_with_servers(&held, servers, settings);
    harness.run_for(40.0);
    let heights = [harness.record.committed, harness.sent_limit.unwrap().block].map(|it| it.height);
    assert_eq!(heights, [20; 2]);
    harness.send_message(0, Message::CommitLimit(crate::confirmations::create_limit(&held, 90)));
    harness.run_to_height(90, 2.0);
}

/// The signers reject a heavier fork that their follower has relayed. No limit of the follower has had it.
#[test]
#[should_panic(expected = "bug 492")]
fn client_of_a_follower_commits_after_the_signers_reject_a_heavier_fork() {
    let (follower, honest, invalid) = start_follower_after_a_rejection();
    let mut client = Harness::new(Settings::default(), &honest, vec![create_holder(&invalid)]);
    client.run_for(5.0);
    client.servers[0] = Server { limit: follower.sent_limit, ..Server::new(&honest, 1e8) };
    client.close_connections(0);
    client.run_for(30.0);
    assert!(client.get_status().committed.height > 20, "bug 492: no commit for 30 s");
}

/// An executor that cannot see the fault would commit the named block.
#[test]
fn follower_confirms_no_block_that_its_peer_names_as_invalid() {
    let (follower, honest, _) = start_follower_after_a_rejection();
    assert_eq!(follower.sent_invalid_blocks, []);
    assert_eq!(follower.sent_limit.unwrap().block.hash, honest.hashes[85]);
}

/// Returns that follower, the honest chain and the invalid fork.
fn start_follower_after_a_rejection() -> (Harness, Rc<Branch>, Rc<Branch>) {
    let honest = Branch::new(95);
    let invalid = honest.create_fork(20, 100, 1, 1);
    let mut settings = Settings::default();
    settings.config.is_serving = true;
    let mut harness = start_with_servers(&honest, vec![create_holder(&invalid)], settings);
    for key in 0..2 {
        harness.send_message(0, sign_heartbeat(key, &harness, &invalid, [20, 100]));
    }
    harness.run_for(3.0);
    assert!(harness.get_status().commit_limit < harness.get_status().main_tip.height);
    let blocks = vec![BlockId { height: 21, hash: invalid.hashes[21] }];
    harness.servers[0] = Server::new(&honest, 1e8);
    harness.send_message(0, Message::InvalidBlocks(blocks));
    harness.send_message(0, Message::Claim(honest.create_claim()));
    run_with_clock(&mut harness, 5, Some(&honest));
    assert_eq!(harness.get_status().committed.height, 85);
    (harness, honest, invalid)
}

#[test]
fn forged_signatures_commit_nothing_and_ban_their_sender() {
    let honest = Branch::new(300);
    let fork = honest.create_fork(100, 400, 1, 1);
    let mut harness = start_harness(&[&honest, &fork]);
    let block = sign_block(0, &fork, 390).block;
    let forgeries = (0..3).map(|key| BlockSignature { block, ..sign_block(key, &honest, 290) });
    harness.send_message(1, Message::Signatures(forgeries.collect()));
    harness.run_for(10.0);
    let status = harness.get_status();
    assert_eq!((status.committed.height, status.counters.bans), (0, 1));
}

#[test]
fn heavier_fork_with_one_stolen_key_and_a_flood_does_not_stop_commits() {
    for seed in 0..4 {
        let mut rng = SmallRng::seed_from_u64(seed);
        let honest = Branch::new(300);
        let fork = honest.create_fork(100, [400, 150][seed as usize % 2], 1 << (3 + 4 * seed), 1);
        let mut harness = start_harness(&[&honest, &fork, &fork]);
        for step in 0..50 {
            for _ in 0..20 {
                let signatures = vec![
                    sign_block(0, &fork, rng.random_range(1..=fork.get_tip_height())),
                    sign_block(rng.random_range(0..3), &honest, rng.random_range(1..100)),
                    sign_block(rng.random_range(3..255), &fork, 150),
                ];
                harness.send_message(rng.random_range(1..3), Message::Signatures(signatures));
            }
            if step == 10 {
                let signatures = vec![sign_block(1, &honest, 280), sign_block(2, &honest, 290)];
                harness.send_message(0, Message::Signatures(signatures));
            }
            harness.run_for(0.1);
        }
        harness.run_to_height(280, 20.0);
    }
}

#[test]
fn liars_with_fresh_keys_delay_no_statement_of_a_listed_signer() {
    let honest = Branch::new(100);
    let mut harness = start_harness(&[&honest; 17]);
    for liar in 1..17 {
        for key in (3..19).map(|index| index + 14 * liar as u8) {
            harness.send_message(liar, Message::Signatures(vec![sign_block(key, &honest, 100)]));
            harness.send_message(liar, sign_heartbeat(key, &harness, &honest, [100, 100]));
        }
    }
    relay_quorum(&mut harness, &honest);
    harness.run_for(0.2);
    let status = harness.get_status().signers;
    assert_eq!((status.signed_height, status.quorum_tip_height), (Some(90), Some(100)));
}

#[test]
fn quorum_that_signs_two_blocks_at_one_height_stops_commits() {
    let honest = Branch::new(300);
    let unseen_fork = honest.create_fork(100, 300, 1, 1);
    let mut harness = start_with_settings(&[&honest], skip_heartbeat_wait(Settings::default()));
    for (branch, height) in [(&honest, 200), (&unseen_fork, 200), (&honest, 290)] {
        let signatures = (0..2).map(|key| sign_block(key, branch, height));
        harness.send_message(0, Message::Signatures(signatures.collect()));
        harness.run_for(4.0);
    }
    let status = harness.get_status();
    assert_eq!(status.committed.height, 200);
    assert!(matches!(status.stall_reason, Some(StallReason::SignerConflict { height: 200, .. })));
}

#[test]
fn signers_that_wait_for_depth_in_work_are_not_reported_as_late() {
    // The last header doubles the unit of work, so a depth of 10 takes 20 headers.
    let honest = Branch::new(299).create_fork(299, 300, 2, 0);
    let mut harness = start_harness(&[&honest]);
    let signatures = (0..2).map(|key| sign_block(key, &honest, 280));
    harness.send_message(0, Message::Signatures(signatures.collect()));
    for key in 0..2 {
        harness.send_message(0, sign_heartbeat(key, &harness, &honest, [280, 300]));
    }
    harness.run_for(20.0);
    assert_eq!(harness.get_status().state, SyncState::Synced, "{:?}", harness.get_status());
}

#[test]
fn signed_chain_is_committed_although_it_exceeds_the_spool_quota() {
    let honest = Branch::new(600);
    let fork = honest.create_fork(10, 700, 1, 1);
    // With `has_decoy`, a stolen key makes the node discard the chain before a quorum has signed it.
    for has_decoy in [false, true] {
        cov_mark::check!(signed_block_was_discarded);
        let mut settings = skip_heartbeat_wait(Settings::default());
        settings.config.header_spool_quota = 10_000;
        let mut harness = start_with_settings(&[&honest, &fork], settings);
        if has_decoy {
            let signatures = vec![sign_block(0, &fork, 650), sign_block(1, &honest, 587)];
            harness.send_message(1, Message::Signatures(signatures));
            harness.run_for(10.0);
        }
        let signatures = vec![sign_block(1, &honest, 587), sign_block(2, &honest, 589)];
        harness.send_message(0, Message::Signatures(signatures));
        harness.run_to_height(587, 20.0);
    }
}

#[test]
fn dripped_unsigned_fork_does_not_keep_a_follower_unready() {
    let honest = Branch::new(100);
    let fork = honest.create_fork(95, 5000, 4, 1);
    let servers = vec![Server::new(&honest, 1e8), Server::new(&fork, 3e3)];
    let mut harness = start_with_servers(&honest, servers, Settings::default());
    run_with_clock(&mut harness, 4, Some(&honest));
    for _ in 0..40 {
        run_with_clock(&mut harness, 1, Some(&honest));
        let status = harness.get_status();
        assert_eq!((status.state, status.offered_tip.height), (SyncState::Synced, 100));
    }
}

#[test]
fn lighter_fork_does_not_keep_a_follower_ready_without_its_quorum() {
    let honest = Branch::new(90).create_fork(90, 100, 100, 0);
    let fork = honest.create_fork(90, 400, 1, 1);
    let mut settings = Settings::default();
    settings.config.max_tip_age = Some(Duration::from_secs(3600));
    let mut harness = start_with_settings(&[&honest, &fork], settings);
    run_with_clock(&mut harness, 5, Some(&honest));
    assert_eq!(harness.get_status().state, SyncState::Synced);
    run_with_clock(&mut harness, 60, None);
    assert_ne!(harness.get_status().state, SyncState::Synced);
    run_with_clock(&mut harness, 9, None);
    let status = harness.get_status();
    assert!(matches!(status.stall_reason, Some(StallReason::NoHeartbeats { .. })), "{status:?}");
    assert_eq!(status.offered_tip, status.committed);
}

#[test]
fn node_that_is_behind_its_fleet_is_unready() {
    let honest = Branch::new(100);
    let extended = honest.create_fork(100, 346, 1, 0);
    for settings in [Settings::default(), create_signer_settings()] {
        let mut harness = start_with_settings(&[&honest], settings);
        run_with_clock(&mut harness, 8, Some(&honest));
        assert_eq!(harness.get_status().state, SyncState::Synced);
        run_with_clock(&mut harness, 20, Some(&extended));
        let expected = StallReason::BehindSigners { height: 100 };
        assert_eq!(harness.get_status().stall_reason, Some(expected));
    }
}

#[test]
fn follower_with_a_wrong_clock_commits_and_reports_the_skew() {
    let honest = Branch::new(100);
    let mut harness = start_harness(&[&honest]);
    harness.unix_seconds += 3 * 86_400;
    harness.run_for(1.0);
    harness.unix_seconds -= 3 * 86_400;
    let heartbeats = [0, 1].map(|key| sign_heartbeat(key, &harness, &honest, [90, 100]));
    harness.unix_seconds += 3 * 86_400;
    heartbeats.into_iter().for_each(|message| harness.send_message(0, message));
    harness
        .send_message(0, Message::Signatures([0, 1].map(|it| sign_block(it, &honest, 90)).into()));
    harness.run_for(12.0);
    let status = harness.get_status();
    assert_eq!((status.committed.height, status.offered_tip.height), (90, 90));
    assert!(matches!(status.stall_reason, Some(StallReason::ClockSkew { .. })), "{status:?}");
}

#[test]
fn signer_signs_only_what_a_fresh_heartbeat_of_another_names() {
    let honest = Branch::new(100);
    let fork = honest.create_fork(20, 100, 1, 1);
    let mut harness = start_with_settings(&[&honest], create_signer_settings());
    let stale = sign_heartbeat(0, &harness, &honest, [90, 100]);
    harness.unix_seconds += 60;
    harness.run_to_height(90, 20.0);
    let on_fork = sign_heartbeat(1, &harness, &fork, [90, 100]);
    let unlisted = sign_heartbeat(9, &harness, &honest, [90, 100]);
    let fresh = sign_heartbeat(0, &harness, &honest, [70, 100]);
    for (message, expected) in [(stale, 0), (on_fork, 0), (unlisted, 0), (fresh, 70)] {
        harness.send_message(0, message);
        harness.run_for(4.0);
        let signers = harness.get_status().signers.signers;
        assert_eq!(signers.iter().map(|it| it.signed_height).max(), Some(expected));
    }
}

#[test]
fn follower_fetches_tips_that_no_peer_claims() {
    cov_mark::check!(named_block_is_fetched);
    let honest = Branch::new(100);
    let tips = [1, 2].map(|salt| honest.create_fork(97, 103, 1, salt));
    let branches = [honest.clone(), tips[0].clone(), tips[1].clone()];
    let server = Server::new(&honest, 1e8).with_script(move |_, request| match *request {
        Message::GetHeaders { id, ref locator, stop, .. } if Some(locator[0].hash) == stop => {
            let branch = branches.iter().find(|it| it.hashes.last().copied() == stop).unwrap();
            vec![(0.0, Reply::Headers(id, branch.encode_headers(95..branch.hashes.len() as u64)))]
        }
        _ => vec![(0.0, build_reply(&branches[0], request))],
    });
    let mut harness = start_with_servers(&honest, vec![server], Settings::default());
    for (key, branch) in (0..).zip(&tips) {
        harness.send_message(0, sign_heartbeat(key, &harness, branch, [0, 103]));
    }
    harness.run_for(3.0);
    assert_eq!(harness.get_status().offered_tip.height, 97);
}

#[test]
fn follower_without_the_bodies_of_the_quorum_tip_is_unready() {
    let honest = Branch::new(100);
    let branch = honest.clone();
    let server = Server::new(&honest, 1e8).with_script(move |now, request| match *request {
        Message::GetBodies { id, last, .. } if last.height > Some(95) && now < 45.0 => {
            vec![(0.0, Reply::Message(Message::NotFound(id)))]
        }
        _ => vec![(0.0, build_reply(&branch, request))],
    });
    let mut harness = start_with_servers(&honest, vec![server], Settings::default());
    run_with_clock(&mut harness, 40, Some(&honest));
    let expected = StallReason::BodyUnavailable { height: 96 };
    assert_eq!(harness.get_status().stall_reason, Some(expected));
    run_with_clock(&mut harness, 20, Some(&honest));
    assert_eq!(harness.get_status().state, SyncState::Synced);
}

#[test]
fn follower_that_becomes_a_signer_takes_no_stored_header_that_its_source_lacks() {
    let honest = Branch::new(100);
    let fork = honest.create_fork(90, 500, 1, 1);
    let settings = create_signer_settings();
    let config = Config { signing_key: None, ..settings.config.clone() };
    let mut harness = start_with_settings(&[&honest, &fork], Settings { config, ..settings });
    harness.send_message(1, Message::Signatures(vec![sign_block(1, &fork, 500)]));
    harness.send_message(0, Message::Signatures(vec![sign_block(0, &honest, 90)]));
    harness.unix_seconds -= 60;
    for key in 0..2 {
        harness.send_message(1, sign_heartbeat(key, &harness, &fork, [90, 500]));
    }
    harness.run_to_height(90, 10.0);
    harness.run_for(2.0);
    // The quorum tip expires, and stays in the main log.
    harness.unix_seconds += 60;
    harness.run_for(1.0);
    assert_eq!(harness.get_status().main_tip.height, 500);

    let event = Event::from(Reload::from_signing_key(Some(SigningKey::from_secret(&[2; 32]))));
    harness.coordinator.handle_event(harness.read_clocks(), event).unwrap();
    harness.run_for(30.0);
    let status = harness.get_status();
    assert_eq!((status.state, status.main_tip.hash), (SyncState::Synced, honest.hashes[100]));
}

#[test]
fn signer_names_its_tip_throughout_a_replacement_of_another_key() {
    let honest = Branch::new(100);
    let mut harness = start_with_settings(&[&honest], create_signer_settings());
    run_with_clock(&mut harness, 8, Some(&honest));
    let mut anchor = harness.coordinator.anchor().clone();
    anchor.signers = (1..4).map(|key| SigningKey::from_secret(&[key; 32]).public_key()).collect();
    let event = Event::from(Reload::new(vec!["192.0.2.255:0".into()], anchor));
    harness.coordinator.handle_event(harness.read_clocks(), event).unwrap();
    for _ in 0..100 {
        harness.run_for(0.01);
        let status = harness.get_status();
        let mut tip_heights = status.signers.signers.iter().filter_map(|it| it.tip_height);
        assert!(tip_heights.all(|height| height == 100), "{status:?}");
        assert_eq!(status.state, SyncState::Synced);
    }
}

#[test]
fn follower_keeps_its_quorum_tip_throughout_a_replacement_of_a_key() {
    let honest = Branch::new(101);
    let mut harness = start_harness(&[&honest]);
    // Signer 1 is one block ahead, so its tip is not in the main log.
    for (key, tip_height) in [(0, 100), (1, 101)] {
        harness.send_message(0, Message::Signatures(vec![sign_block(key, &honest, 90)]));
        harness.send_message(0, sign_heartbeat(key, &harness, &honest, [90, tip_height]));
    }
    harness.run_for(4.0);
    let mut anchor = harness.coordinator.anchor().clone();
    anchor.signers = [0, 1, 3].map(|key| SigningKey::from_secret(&[key; 32]).public_key()).into();
    let event = Event::from(Reload::new(vec!["192.0.2.255:0".into()], anchor));
    harness.coordinator.handle_event(harness.read_clocks(), event).unwrap();
    for _ in 0..100 {
        harness.run_for(0.01);
        let status = harness.get_status();
        assert_eq!((status.state, status.offered_tip.height), (SyncState::Synced, 100));
    }
}

#[test]
fn first_status_after_a_restart_has_the_signed_height() {
    let honest = Branch::new(100);
    let mut harness = start_harness(&[&honest]);
    run_with_clock(&mut harness, 4, Some(&honest));
    let signatures = [0, 1].map(|key| sign_block(key, &honest, 90)).into();
    let state =
        CommitState { signatures, ..CommitState::at_genesis(harness.get_status().committed) };
    let recovered = Recovered { state, header_count: 101 };
    let config = Config::new(harness.coordinator.anchor().clone(), Vec::new());
    let (storage, now) = (std::mem::take(harness.coordinator.storage_mut()), harness.read_clocks());
    let (chain, budget) = (Arc::new(CHAIN), Budget::new(256 << 20));
    let coordinator = Coordinator::new(config, chain, budget, storage, recovered, now).unwrap();
    assert_eq!(coordinator.get_status(now).signers.signed_height, Some(90));
}

#[test]
fn follower_gets_large_bodies_from_a_peer_that_is_ahead_of_the_quorum_tip() {
    let honest = Branch::new(20);
    let ahead = honest.create_fork(20, 23, 1, 0);
    let mut settings = Settings::default();
    settings.config.anchor.min_chain_work = Work::from(5);
    let mut harness = start_with_servers(&honest, vec![Server::new(&honest, 5e5)], settings);
    run_with_clock(&mut harness, 2, Some(&honest));
    harness.servers[0] = Server::new(&ahead, 5e5);
    harness.send_message(0, Message::Claim(ahead.create_claim()));
    run_with_clock(&mut harness, 50, Some(&honest));
    let status = harness.get_status();
    assert_eq!((status.state, status.downloaded_height), (SyncState::Synced, 20));
}

#[test]
fn heartbeats_count_while_the_record_of_the_signed_block_is_corrupt() {
    let honest = Branch::new(100);
    let extended = honest.create_fork(100, 346, 1, 0);
    let mut harness = start_harness(&[&honest]);
    run_with_clock(&mut harness, 5, Some(&honest));
    assert_eq!(harness.get_status().state, SyncState::Synced);
    harness.servers[0].script = Box::new(|_, _| Vec::new());
    harness.coordinator.storage_mut().corrupt_height = Some(90);
    for (branch, heights) in [(&honest, [90, 100]), (&extended, [336, 346])] {
        for key in 0..2 {
            harness.send_message(0, sign_heartbeat(key, &harness, branch, heights));
        }
        harness.run_for(0.5);
    }
    assert_ne!(harness.get_status().state, SyncState::Synced);
}

#[test]
fn stolen_key_does_not_restart_the_download_of_discarded_headers() {
    let honest = Branch::new(2000);
    let fork = honest.create_fork(10, 100, 1, 1);
    let mut settings = Settings::default();
    settings.config.header_spool_quota = 0;
    // Each of the two downloads takes 9 s.
    let mut harness = start_with_servers(&honest, vec![Server::new(&honest, 6e4)], settings);
    let signatures = [0, 1].map(|key| sign_block(key, &honest, 1990));
    harness.send_message(0, Message::Signatures(signatures.into()));
    for height in 20..42 {
        harness.send_message(0, Message::Signatures(vec![sign_block(2, &fork, height)]));
        harness.run_for(1.0);
    }
    assert_eq!(harness.get_status().commit_limit, 1990);
}

/// Returns the fork of the heaviest durable chain that counts whatever the sources are.
fn find_recorded_fork(harness: &Harness) -> Option<u64> {
    use chainsync_core::ChainOrigin::{AnyPeer, ForkedSources};
    let mut records = harness.record.chain_records.iter();
    let record = records.find(|it| matches!(it.origin, AnyPeer | ForkedSources))?;
    let mut chains = harness.get_status().chain_records.into_iter();
    Some(chains.find(|it| (it.origin, it.tip) == (record.origin, record.tip))?.fork.shared_height)
}

#[test]
fn signer_reports_a_deep_fork_only_while_no_source_has_the_signed_block() {
    let honest = Branch::new(100);
    let fork = honest.create_fork(40, 200, 1, 1);
    let mut harness = start_with_settings(&[&honest], create_signer_settings());
    run_with_clock(&mut harness, 8, Some(&honest));
    let (tip, checkpoint) =
        (hex::encode(fork.hashes[200].0), format!("41:{}", hex::encode(fork.hashes[41].0)));
    let deep_fork = StallReason::SourcesOnFork { fork_height: 40, height: 90, tip, checkpoint };
    for (branch, expected) in [(&fork, Some(deep_fork)), (&honest, None)] {
        harness.servers[0] = Server::new(branch, 1e8);
        harness.send_message(0, Message::Claim(branch.create_claim()));
        harness.run_for(15.0);
        assert_eq!(harness.get_status().stall_reason, expected);
    }
}

#[test]
fn tips_that_are_named_a_minute_apart_make_no_quorum_tip() {
    let honest = Branch::new(100);
    for (distance, expected) in [(59, Some(100)), (60, None)] {
        let mut harness = start_harness(&[&honest]);
        let first = sign_heartbeat(0, &harness, &honest, [0, 100]);
        harness.unix_seconds += distance;
        let second = sign_heartbeat(1, &harness, &honest, [0, 100]);
        harness.unix_seconds -= distance / 2;
        [first, second].into_iter().for_each(|message| harness.send_message(0, message));
        harness.run_for(3.0);
        assert_eq!(harness.get_status().signers.quorum_tip_height, expected);
    }
}

/// None of the listed peers relays a heartbeat. The search would begin after 4 s.
#[test]
fn follower_without_a_quorum_tip_dials_every_listed_address_within_2_seconds() {
    let honest = Branch::new(100);
    let mut settings = Settings::default();
    settings.config.max_peers = 4;
    let mut harness = start_with_settings(&[&honest; 40], settings);
    harness.run_for(0.5);
    assert_eq!(harness.get_status().peer_count, 40);
}
