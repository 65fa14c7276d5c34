//! Blocks that fewer keys than a quorum name are fetched and served by name only.

use super::*;
use chainsync_core::Reload;

/// Returns a server that claims `claimed`, and serves the tip of each of `named` on request.
fn create_relay(claimed: &Rc<Branch>, named: &[&Rc<Branch>]) -> Server {
    let (branch, named) = (claimed.clone(), Vec::from_iter(named.iter().copied().cloned()));
    Server::new(claimed, 1e8).with_script(move |_, request| match *request {
        Message::GetHeaders { id, ref locator, stop, max_count }
            if Some(locator[0].hash) == stop =>
        {
            let headers = named.iter().find(|it| it.hashes.last().copied() == stop).map(|it| {
                let end_height = it.get_tip_height() + 1;
                it.encode_headers(end_height.saturating_sub(max_count.into()).max(1)..end_height)
            });
            vec![(0.0, Reply::Headers(id, headers.unwrap_or_default()))]
        }
        _ => vec![(0.0, build_reply(&branch, request))],
    })
}

#[test]
fn follower_without_heartbeats_neither_stages_nor_announces_the_branch_of_one_key() {
    let honest = Branch::new(100);
    let fork = honest.create_fork(100, 230, 1, 1);
    let mut settings = Settings::default();
    settings.config.is_serving = true;
    let servers = vec![Server::new(&honest, 1e8), create_relay(&fork, &[&fork])];
    let mut harness = start_with_servers(&honest, servers, settings);
    run_with_clock(&mut harness, 5, Some(&honest));
    for _ in 0..70 {
        harness.send_message(1, Message::Signatures(vec![sign_block(2, &fork, 230)]));
        harness.send_message(1, sign_heartbeat(2, &harness, &fork, [230, 230]));
        run_with_clock(&mut harness, 1, None);
    }
    let (status, claims) = (harness.get_status(), harness.coordinator.get_claims());
    assert_eq!((status.main_tip.height, status.downloaded_height), (100, 100));
    assert_eq!((claims.header_tip.height, claims.body_tip.height), (100, 100));
}

#[test]
fn one_key_cannot_raise_the_height_up_to_which_named_blocks_are_fetched() {
    let honest = Branch::new(100);
    let forks = [600, 1100, 1600].map(|height| honest.create_fork(100, height, 1, 1));
    let servers = vec![Server::new(&honest, 1e8), create_relay(&honest, &forks.each_ref())];
    let mut harness = start_with_servers(&honest, servers, Settings::default());
    run_with_clock(&mut harness, 5, Some(&honest));
    harness.unix_seconds += 60;
    for fork in &forks {
        let signature = sign_block(2, fork, fork.get_tip_height());
        harness.send_message(1, Message::Signatures(vec![signature]));
        harness.send_message(1, sign_heartbeat(2, &harness, &honest, [90, 100]));
        harness.send_message(1, Message::Claim(fork.create_claim()));
        run_with_clock(&mut harness, 3, None);
    }
    let spool_length: usize = harness.coordinator.storage().list_spool_lengths().iter().sum();
    let spooled_count = spool_length / crate::storage::RECORD_LENGTH;
    assert_eq!((harness.get_status().main_tip.height, spooled_count), (100, 500));
}

#[test]
fn empty_follower_without_heartbeats_commits_behind_a_relay_that_claims_only_the_signed_block() {
    let honest = Branch::new(1003);
    let shared = honest.create_fork(1000, 1000, 1, 0);
    let servers = vec![create_relay(&shared, &[&honest])];
    let mut harness =
        start_with_servers(&honest, servers, skip_heartbeat_wait(Settings::default()));
    send_signatures(&mut harness, 0, &honest, [1000, 1003]);
    harness.run_for(5.0);
    assert_eq!(harness.get_status().commit_limit, 1000);
}

#[test]
fn signer_keeps_the_tips_of_other_signers_for_its_followers_outside_its_chain() {
    let own = Branch::new(100);
    let other = own.create_fork(99, 101, 1, 1);
    let servers = vec![Server::new(&own, 1e8), create_relay(&other, &[&other])];
    let mut harness = start_with_servers(&own, servers, create_signer_settings());
    for key in 0..2 {
        harness.send_message(1, sign_heartbeat(key, &harness, &other, [90, 101]));
    }
    harness.run_for(4.0);
    let served_bytes = harness.coordinator.get_side_branches().count_reserved_bytes();
    assert_eq!(served_bytes, 2 * crate::storage::RECORD_LENGTH);
    assert_eq!(harness.get_status().main_tip.hash, own.hashes[100]);
}

#[test]
fn follower_gets_bodies_from_an_archive_whose_tip_no_signer_names() {
    let honest = Branch::new(1900);
    for archive in [honest.create_fork(1899, 1900, 1, 1), honest.create_fork(1900, 1901, 1, 0)] {
        let mut member = Server::new(&honest, 1e9);
        member.claim.first_body_height = 1891;
        let archive = Server { round_trip: 0.3, ..Server::new(&archive, 1e9) };
        let mut harness = start_with_servers(&honest, vec![member, archive], Settings::default());
        run_with_clock(&mut harness, 30, Some(&honest));
        assert_eq!(harness.get_status().committed.height, 1890);
    }
}

#[test]
#[should_panic(expected = "bug 414: a follower behind the losing signer of a tie is unready")]
fn follower_behind_the_losing_signer_of_a_tie_stays_ready() {
    let honest = Branch::new(100);
    let sibling = honest.create_fork(99, 100, 1, 1);
    let servers = vec![create_relay(&sibling, &[&honest])];
    let mut harness = start_with_servers(&honest, servers, Settings::default());
    run_with_clock(&mut harness, 60, Some(&honest));
    let status = harness.get_status();
    assert_eq!((status.committed.height, status.signers.quorum_tip_height), (90, Some(100)));
    let is_synced = status.state == SyncState::Synced;
    assert!(is_synced, "bug 414: a follower behind the losing signer of a tie is unready");
}

#[test]
fn requests_for_named_blocks_leave_a_busy_link_to_the_bodies() {
    let honest = Branch::new(300);
    let fork = honest.create_fork(300, 700, 1, 1);
    let requested_count = Rc::new(std::cell::Cell::new(0));
    let create_server = |_| {
        let (branch, count) = (honest.clone(), requested_count.clone());
        Server::new(&honest, 250e3).with_script(move |_, request| {
            if let Message::GetHeaders { id, ref locator, stop, max_count } = *request
                && Some(locator[0].hash) == stop
            {
                count.set(count.get() + max_count as usize);
                return vec![(0.0, Reply::Headers(id, Vec::new()))];
            }
            vec![(0.0, build_reply(&branch, request))]
        })
    };
    let mut harness =
        start_with_servers(&honest, (0..16).map(create_server).collect(), Settings::default());
    for _ in 0..10 {
        let signature = sign_block(2, &fork, 700);
        (0..16).for_each(|index| harness.send_message(index, Message::Signatures(vec![signature])));
        run_with_clock(&mut harness, 1, Some(&honest));
    }
    assert!((1..290).contains(&harness.get_status().committed.height));
    let requested_bytes = requested_count.get() * crate::chain::HEADER_LENGTH;
    let body_bytes = harness.get_status().counters.body_bytes as usize;
    assert!((1..body_bytes / 20).contains(&requested_bytes), "{requested_bytes}");
}

#[test]
fn follower_fetches_the_claim_that_a_synced_quorum_depends_on() {
    let honest = Branch::new(100);
    let fork = honest.create_fork(70, 130, 1, 1);
    let mut harness = start_harness(&[&honest, &fork]);
    let time = HeartbeatTime { unix_seconds: harness.unix_seconds, sequence: 0 };
    let state = SignerState { tip: sign_block(1, &fork, 130).block, ..SignerState::default() };
    let syncing = SigningKey::from_secret(&[1; 32]).sign_heartbeat(fork.hashes[0], time, state);
    harness.send_message(0, Message::Claim(Branch::new(0).create_claim()));
    harness.send_message(1, Message::Heartbeats(vec![syncing]));
    harness.send_message(1, sign_heartbeat(0, &harness, &fork, [0, 130]));
    harness.run_for(3.0);
    harness.send_message(0, Message::Claim(honest.create_claim()));
    harness.send_message(1, sign_heartbeat(2, &harness, &honest, [0, 100]));
    harness.run_for(5.0);
    assert_eq!(harness.get_status().signers.quorum_tip_height, Some(70));
}

fn get_claimed_heights(harness: &Harness) -> [u64; 2] {
    let claims = harness.coordinator.get_claims();
    [claims.header_tip.height, claims.body_tip.height]
}

#[test]
fn follower_announces_no_stored_block_that_no_listed_quorum_has_named() {
    let named = Branch::new(100);
    let mut settings = Settings::default();
    settings.config.is_serving = true;
    let mut config = settings.config.clone();
    let mut harness = start_with_settings(&[&named], settings);
    let run_with_keys = |harness: &mut Harness, keys: [u8; 2], tip_height| {
        for key in keys {
            harness.send_message(0, sign_heartbeat(key, harness, &named, [0, tip_height]));
        }
        run_with_clock(harness, 3, None);
        get_claimed_heights(harness)
    };
    assert_eq!(run_with_keys(&mut harness, [0, 1], 100), [100; 2]);
    // Silence withdraws no block.
    run_with_clock(&mut harness, 70, None);
    assert_eq!(get_claimed_heights(&harness), [100; 2]);
    config.anchor.signers =
        (3..6).map(|it| SigningKey::from_secret(&[it; 32]).public_key()).collect();
    config.addresses = vec!["192.0.2.255:0".into()];
    let event = Event::from(Reload::new(config.addresses.clone(), config.anchor.clone()));
    harness.coordinator.handle_event(harness.read_clocks(), event).unwrap();
    assert_eq!(run_with_keys(&mut harness, [3, 4], 70), [70; 2]);
    harness.restart_node(config, 101);
    harness.run_for(1.0);
    assert_eq!(run_with_keys(&mut harness, [3, 4], 80), [80; 2]);
    assert_eq!(run_with_keys(&mut harness, [3, 4], 100), [100; 2]);
}

#[test]
fn signer_announces_no_block_that_only_a_removed_source_has_had() {
    let branch = Branch::new(100);
    let mut settings = create_signer_settings();
    settings.config.is_serving = true;
    let mut harness = start_with_settings(&[&branch], settings);
    harness.run_to_height(90, 20.0);
    harness.servers.push(Server { round_trip: f64::INFINITY, ..Server::new(&branch, 1e8) });
    let event = Event::from(Reload::from_sources(vec!["192.0.2.255:1".into()]));
    harness.coordinator.handle_event(harness.read_clocks(), event).unwrap();
    harness.run_for(2.0);
    assert_eq!(get_claimed_heights(&harness), [90; 2]);
}

/// Returns a follower that has committed block 60, which key 0 has signed. Key 1 has signed a
/// descendant that the main log lacks.
fn start_with_side_signature() -> Harness {
    let honest = Branch::new(100);
    let fork = honest.create_fork(70, 90, 1, 1);
    let mut harness =
        start_with_settings(&[&honest, &fork], skip_heartbeat_wait(Settings::default()));
    let signatures = vec![sign_block(0, &honest, 60), sign_block(1, &fork, 80)];
    harness.send_message(1, Message::Signatures(signatures));
    harness.run_to_height(60, 10.0);
    harness
}

#[test]
fn quorum_with_a_signature_outside_the_main_log_outlives_a_restart() {
    let mut harness = start_with_side_signature();
    harness.run_for(2.0);
    harness.restart_node(Config::new(harness.coordinator.anchor().clone(), Vec::new()), 61);
    harness.run_for(2.0);
    let has_quorum = harness.get_status().signers.signed_height == Some(60);
    assert!(has_quorum, "bug 362: a restart loses the quorum of a commit");
}

#[test]
fn side_signature_is_stored_across_restarts_until_the_main_log_has_a_quorum() {
    let mut harness = start_with_side_signature();
    harness.run_for(2.0);
    let (anchor, expected) = (harness.coordinator.anchor().clone(), harness.record.signer.clone());
    assert_eq!(expected.signed_branches.len(), 1);
    for _ in 0..2 {
        harness.restart_node(Config::new(anchor.clone(), Vec::new()), 61);
        harness.run_for(40.0);
        assert_eq!(harness.record.signer, expected);
        let served_bytes = harness.coordinator.get_side_branches().count_reserved_bytes();
        assert_eq!(served_bytes, 20 * crate::storage::RECORD_LENGTH);
    }
    harness.restart_node(Config::new(anchor, vec!["192.0.2.255:0".into()]), 61);
    harness.run_for(1.0);
    let signature = sign_block(2, &harness.honest, 60);
    harness.send_message(0, Message::Signatures(vec![signature]));
    harness.run_for(2.0);
    assert_eq!(
        (harness.record.signatures.len(), harness.record.signer.signed_branches.len()),
        (2, 0)
    );
}

/// Returns a follower of four relays whose executor has rejected the signed block 61 of `chain`.
fn start_rejecting_follower(chain: &Rc<Branch>) -> Harness {
    let create_server = |_| {
        let branch = chain.clone();
        Server::new(chain, 1e8).with_script(move |_, request| match *request {
            Message::GetHeaders { id, ref locator, stop, max_count }
                if Some(locator[0].hash) == stop =>
            {
                let end_height = locator[0].height.unwrap() + 1;
                let heights = end_height.saturating_sub(max_count.into()).max(1)..end_height;
                vec![(0.0, Reply::Headers(id, branch.encode_headers(heights)))]
            }
            _ => vec![(0.0, build_reply(&branch, request))],
        })
    };
    let servers = (0..4).map(create_server).collect();
    let mut harness = start_with_servers(chain, servers, Settings::default());
    harness.max_executed_height = 60;
    run_with_clock(&mut harness, 3, Some(&chain.create_fork(400, 400, 1, 0)));
    let block = sign_block(0, chain, 61).block;
    let event = Event::ExecutionRejected { block, reason: "invalid".into() };
    harness.coordinator.handle_event(harness.read_clocks(), event).unwrap();
    harness
}

#[test]
fn follower_that_rejects_a_signed_block_does_not_fetch_the_later_headers_again() {
    let chain = Branch::new(520);
    for blocks_per_second in [0, 1] {
        let (mut harness, mut header_bytes) = (start_rejecting_follower(&chain), Vec::new());
        let tips = (0..=120).map(|second| 400 + second * blocks_per_second);
        let tips = Vec::from_iter(tips.map(|height| chain.create_fork(height, height, 1, 0)));
        for tip in &tips {
            run_with_clock(&mut harness, 1, Some(tip));
            header_bytes.push(harness.get_status().counters.header_bytes);
        }
        // Each of two keys names a signed block and a tip. Each refused claim is retried every 8 s.
        let count = (header_bytes[120] - header_bytes[60]) / crate::chain::HEADER_LENGTH as u64;
        assert!(count <= 4 * 60 * blocks_per_second + 4 * 8 * 64, "{count} headers in 60 s");
        assert_eq!(
            harness.get_status().stall_reason,
            Some(StallReason::InvalidBlock { height: 61 })
        );

        harness.max_executed_height = u64::MAX;
        harness.coordinator.handle_event(harness.read_clocks(), Event::ClearInvalidBlocks).unwrap();
        run_with_clock(&mut harness, 15, tips.last().map(|it| &**it));
        assert_eq!(harness.get_status().state, SyncState::Synced);
    }
}

#[test]
fn follower_that_rejects_a_signed_block_reports_what_the_signers_have_signed() {
    let chain = Branch::new(500);
    let mut harness = start_rejecting_follower(&chain);
    run_with_clock(&mut harness, 10, Some(&chain));
    let signers = harness.get_status().signers.signers;
    let mut heights = Vec::from_iter(signers.iter().map(|signer| signer.signed_height));
    heights.sort_unstable();
    assert_eq!(heights, [0, 490, 490]);
}

#[test]
fn tip_of_one_key_on_a_long_fork_is_fetched_once() {
    let honest = Branch::new(700);
    let fork = honest.create_fork(50, 720, 1, 1);
    let servers = vec![create_relay(&honest, &[&honest, &fork])];
    let mut harness = start_with_servers(&honest, servers, Settings::default());
    let header_bytes = [0; 2].map(|_| {
        for _ in 0..30 {
            harness.send_message(0, sign_heartbeat(2, &harness, &fork, [710, 720]));
            run_with_clock(&mut harness, 1, Some(&honest));
        }
        harness.get_status().counters.header_bytes
    });
    assert_eq!((harness.get_status().state, header_bytes[1]), (SyncState::Synced, header_bytes[0]));
}
