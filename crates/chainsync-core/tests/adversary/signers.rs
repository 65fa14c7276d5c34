//! Peers that forge, replay and flood signatures.

use std::rc::Rc;

use chainsync_core::wire::{HeartbeatTime, Message, SignerState};
use chainsync_core::{BlockId, BlockSignature, Now, SigningKey, StallReason, SyncState};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use crate::chain::Branch;
use crate::harness::{Harness, Server, Settings};

/// Keys 0 to 2 are the anchor's signers.
fn sign_block(key: u8, branch: &Branch, height: u64) -> BlockSignature {
    let block = BlockId { height, hash: branch.hashes[height as usize] };
    SigningKey::from_secret(&[key; 32]).sign_block(branch.hashes[0], block)
}

/// Returns the heartbeat of a synced signer, with the heights of its commit and its tip.
fn sign_heartbeat(key: u8, harness: &Harness, branch: &Branch, heights: [u64; 2]) -> Message {
    let [committed, tip] =
        heights.map(|height| BlockId { height, hash: branch.hashes[height as usize] });
    let Now { monotonic, unix_seconds } = harness.read_clocks();
    let time = HeartbeatTime { unix_seconds, sequence: monotonic.as_millis() as u32 };
    let state = SignerState { committed, tip, is_synced: true };
    let key = SigningKey::from_secret(&[key; 32]);
    Message::Heartbeats(vec![key.sign_heartbeat(branch.hashes[0], time, state)])
}

/// Connects one server for each of `branches`, of which the first is honest.
fn start_harness(branches: &[&Rc<Branch>]) -> Harness {
    start_with_settings(branches, Settings::default())
}

fn start_with_settings(branches: &[&Rc<Branch>], mut settings: Settings) -> Harness {
    let keys = (0..3).map(|key| SigningKey::from_secret(&[key; 32]).public_key());
    settings.config.anchor.signers = keys.collect();
    let servers = branches.iter().map(|branch| Server::new(branch, 1e8)).collect();
    let mut harness = Harness::new(settings, branches[0], servers);
    harness.run_for(1.0);
    harness
}

#[test]
fn quorum_covers_the_second_highest_signature_and_replays_do_not_lower_it() {
    let honest = Branch::new(300);
    let mut harness = start_harness(&[&honest]);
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
fn quorum_that_signs_two_blocks_at_one_height_stops_commits() {
    let honest = Branch::new(300);
    let unseen_fork = honest.create_fork(100, 300, 1, 1);
    let mut harness = start_harness(&[&honest]);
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
        let mut settings = Settings::default();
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
