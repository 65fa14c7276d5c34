//! Challengers arrive after the hold has released blocks that are not yet committed.

mod identical_inputs;

use std::rc::Rc;

use chainsync_core::wire::{Claim, Message};
use chainsync_core::{BlockHash, BlockId, Config, Event, PeerId, Reload, SyncState, Work};

use crate::chain::{Branch, HEADER_LENGTH};
use crate::harness::{Harness, Reply, Server, Settings, build_reply, build_short_reply};

const FORK_HEIGHT: u64 = 600;

pub(crate) fn create_config(server_count: usize) -> Config {
    let addresses = (0..server_count).map(|index| format!("192.0.2.255:{index}")).collect();
    Config { addresses, ..Settings::default().config }
}

/// Returns a node that commits 10 blocks a second toward a released fork, and has reached `height`.
/// The honest server needs `proof_seconds`, and is not listed yet.
fn start_on_fork(is_native: bool, height: u64, proof_seconds: f64) -> Harness {
    let honest = Branch::new(20_000);
    let fork = honest.create_fork(FORK_HEIGHT, 19_000, 1, 1);
    let settings = Settings { is_native, ..Settings::default() };
    let mut harness = Harness::new(settings, &honest, vec![Server::new(&fork, 10e6)]);
    harness.run_to_height(height, 100.0);
    assert!(harness.get_status().commit_limit > FORK_HEIGHT);
    let claim = Claim { last_body_height: Some(0), ..honest.create_claim() };
    let rate = (20_000 * HEADER_LENGTH) as f64 / proof_seconds;
    harness.servers.push(Server { claim, ..Server::new(&honest, rate) });
    harness
}

pub(crate) fn list_all_servers(harness: &mut Harness) {
    let Config { addresses, anchor, .. } = create_config(harness.servers.len());
    let event = Event::from(Reload::new(addresses, anchor));
    harness.coordinator.handle_event(harness.read_clocks(), event).unwrap();
}

#[track_caller]
fn assert_honest_chain_wins(harness: &mut Harness, seconds: f64) {
    harness.run_for(seconds);
    assert_eq!(Some(&harness.get_status().main_tip.hash), harness.honest.hashes.last());
}

#[test]
fn new_challenger_holds_released_blocks_again() {
    for is_native in [true, false] {
        let mut harness = start_on_fork(is_native, FORK_HEIGHT - 50, 15.0);
        list_all_servers(&mut harness);
        assert_honest_chain_wins(&mut harness, 20.0);
    }
}

#[test]
fn stored_commit_limit_is_held_again_after_a_restart() {
    let mut harness = start_on_fork(true, FORK_HEIGHT - 50, 15.0);
    harness.restart_node(create_config(2), 19_001);
    assert_honest_chain_wins(&mut harness, 20.0);
}

#[test]
fn proof_that_is_too_slow_for_the_hold_is_not_throttled() {
    let mut harness = start_on_fork(true, 50, 40.0);
    list_all_servers(&mut harness);
    assert_honest_chain_wins(&mut harness, 46.0);
    assert_eq!(harness.get_status().counters.wasted_bytes, 0);
}

/// The forger sends its first body just after the honest peer has connected, 60 s into the gap.
#[test]
fn withheld_body_does_not_use_up_the_deadline_of_a_later_challenger() {
    let honest = Branch::new(20_000);
    let fork = honest.create_fork(0, 19_000, 1, 1);
    let forger = Server::new(&fork, 1e8).with_script(move |now, request| match *request {
        Message::GetBodies { id, .. } if now < 61.0 => {
            vec![(0.0, Reply::Message(Message::Busy(id)))]
        }
        _ => vec![(0.0, build_reply(&fork, request))],
    });
    let mut harness = Harness::new(Settings::default(), &honest, vec![forger]);
    harness.run_for(60.0);
    let claim = Claim { last_body_height: Some(0), ..honest.create_claim() };
    harness.servers.push(Server { claim, ..Server::new(&honest, 350e3) });
    list_all_servers(&mut harness);
    assert_honest_chain_wins(&mut harness, 20.0);
}

/// Returns a liar that sends one header of a fork from `fork_height` in each reply.
fn create_dripping_liar(honest: &Rc<Branch>, fork_height: u64) -> Server {
    let fork = honest.create_fork(fork_height, fork_height + 5000, 1, 1);
    Server::new(honest, 1e6).with_script(move |_, request| match request {
        Message::GetHeaders { .. } => vec![(0.2, build_short_reply(&fork, request, 1))],
        _ => vec![(0.0, build_reply(&fork, request))],
    })
}

/// The bodies take 60 s. Every 10 s the liar names the honest tip for a moment, which counts as a proof.
#[test]
fn liar_that_renews_its_claim_holds_released_blocks_only_once() {
    for fork_height in [0, 1024] {
        let honest = Branch::new(3000);
        let proven = Claim { last_body_height: Some(0), ..honest.create_claim() };
        let liar = Server { claim: proven, ..create_dripping_liar(&honest, fork_height) };
        let servers = vec![Server::new(&honest, 50e6), liar];
        let mut harness = Harness::new(Settings::default(), &honest, servers);
        harness.run_for(2.0);
        let (hash, work) = (Some(BlockHash([1; 32])), Some(Work::MAX));
        for index in 0..7 {
            harness.send_message(1, Message::Claim(Claim { height: 9000, hash, work, ..proven }));
            harness.run_for(10.0);
            let commit_limit = harness.get_status().commit_limit;
            assert!(index < 2 || commit_limit == 2990, "claim {index} holds at {commit_limit}");
            harness.send_message(1, Message::Claim(proven));
            harness.run_for(0.05);
        }
        assert_eq!(harness.get_status().committed.height, 2990);
    }
}

/// Each cleared list of invalid blocks sets a new deadline. The liar sends two headers a second.
#[test]
fn low_claimed_height_does_not_make_single_headers_repay_a_hold() {
    let honest = Branch::new(3000);
    let fork = honest.create_fork(0, 2900, 1, 1);
    let claim = Claim { height: 0, hash: None, last_body_height: Some(0), ..fork.create_claim() };
    let liar = Server { claim, ..Server::new(&fork, 2.0 * HEADER_LENGTH as f64) };
    let settings = Settings { is_native: false, ..Settings::default() };
    let mut harness = Harness::new(settings, &honest, vec![Server::new(&honest, 50e6), liar]);
    for _ in 0..5 {
        harness.run_for(6.0);
        harness.coordinator.handle_event(harness.read_clocks(), Event::ClearInvalidBlocks).unwrap();
    }
    assert!(harness.get_status().committed.height > 0);
}

/// The node cannot tell this from an honest chain whose peers are cut off, so it stalls.
#[test]
#[should_panic(expected = "bug 510")]
fn heavier_chain_without_bodies_does_not_stop_commits() {
    let honest = Branch::new(100);
    let fork = honest.create_fork(50, 110, 1, 1);
    let claim = Claim { last_body_height: Some(0), ..fork.create_claim() };
    let servers = vec![Server::new(&honest, 1e8), Server { claim, ..Server::new(&fork, 1e8) }];
    let mut harness = Harness::new(Settings::default(), &honest, servers);
    harness.run_to_height(50, 10.0);
    harness.run_for(30.0);
    assert!(harness.get_status().committed.height > 50, "bug 510: no commit for 30 s");
}

/// The liar connects after 10 s, sends 90% of the honest work at once, and then drips.
#[test]
fn work_that_has_stopped_growing_holds_nothing_beyond_the_deadline() {
    let honest = Branch::new(20_000);
    let fork = honest.create_fork(0, 19_900, 1, 2);
    let claim = Claim { work: Some(Work::MAX), ..fork.create_claim() };
    let servers =
        vec![Server::new(&honest, 50e6), Server { claim, ..create_dripping_liar(&honest, 0) }];
    let mut harness = Harness::new(Settings::default(), &honest, servers);
    harness.run_for(10.0);
    let liar = Server { claim, ..Server::new(&fork, 50e6) };
    harness.servers.push(liar.with_script(move |_, request| match request {
        Message::GetHeaders { locator, .. } if locator[0].height > Some(18_000) => {
            vec![(0.2, build_short_reply(&fork, request, 1))]
        }
        _ => vec![(0.0, build_reply(&fork, request))],
    }));
    list_all_servers(&mut harness);
    harness.run_for(10.0);
    assert_eq!(harness.get_status().commit_limit, 0);
    harness.run_to_height(1, 10.0);
}

/// One liar has a quarter of the work above its fork. All 16 then send long replies at equal rates,
/// whose headers follow no block that the node has.
#[test]
fn traffic_that_adds_no_work_does_not_lengthen_a_contest() {
    let honest = Branch::new(100);
    for rate in [400.0, 10e3] {
        let claim = Claim { last_body_height: Some(0), ..honest.create_claim() };
        let mut servers = vec![Server { claim, ..Server::new(&honest, 1e8) }];
        for salt in 1..=16 {
            let (fork, mut is_first) = (honest.create_fork(0, 4000, 1, salt), salt == 1);
            let claim = Claim { work: None, last_body_height: Some(0), ..fork.create_claim() };
            let liar = Server { claim, ..Server::new(&fork, if is_first { 1e6 } else { rate }) };
            servers.push(liar.with_script(move |_, request| match *request {
                _ if std::mem::take(&mut is_first) => vec![
                    (0.0, Reply::Message(Message::Claim(Claim { height: 4001, ..claim }))),
                    (0.0, build_short_reply(&fork, request, 25)),
                    (0.0, Reply::SetRate(rate)),
                ],
                Message::GetHeaders { id, .. } => {
                    vec![(0.0, Reply::Headers(id, fork.encode_headers(1001..3001)))]
                }
                _ => vec![(0.0, build_reply(&fork, request))],
            }));
        }
        let settings = Settings { is_native: false, ..Settings::default() };
        let mut harness = Harness::new(settings, &honest, servers);
        harness.run_for(28.0);
        assert_eq!(harness.get_status().commit_limit, 90, "at {rate} B/s");
    }
}

/// The honest peer connects after 12 s and needs 16 s. Its last fifth has nearly all of its work.
#[test]
fn late_proof_with_rising_difficulty_outlasts_the_deadline() {
    let honest = Branch::new(16_000).create_fork(16_000, 20_000, 100, 0);
    let fork = honest.create_fork(0, 19_900, 10, 2);
    let claim =
        Claim { hash: Some(BlockHash([1; 32])), work: Some(Work::MAX), ..fork.create_claim() };
    let servers =
        vec![Server::new(&fork, 50e6), Server { claim, ..create_dripping_liar(&honest, 0) }];
    let mut harness = Harness::new(Settings::default(), &honest, servers);
    harness.run_for(12.0);
    let claim = Claim { last_body_height: Some(0), ..honest.create_claim() };
    harness.servers.push(Server { claim, ..Server::new(&honest, 320e3) });
    list_all_servers(&mut harness);
    assert_honest_chain_wins(&mut harness, 20.0);
}

/// The node is synced, and a bare claim holds two new blocks. A dense fork starts 17 s later.
#[test]
fn contest_beyond_the_deadline_stalls_a_synced_node() {
    let honest = Branch::new(302);
    let (prefix, served) = (honest.create_fork(300, 0, 1, 0), honest.clone());
    let fork = honest.create_fork(290, 2000, 1, 2);
    let source = Server::new(&prefix, 500e6).with_script(move |now, request| {
        vec![(0.0, build_reply(if now < 10.0 { &prefix } else { &served }, request))]
    });
    let mut harness = Harness::new(Settings::default(), &honest, vec![source]);
    harness.run_for(10.0);
    let claim = Claim { last_body_height: Some(0), ..fork.create_claim() };
    let create_liar = |is_empty: bool| {
        let fork = fork.clone();
        Server { claim, ..Server::new(&fork, 1e6) }.with_script(move |_, request| match request {
            _ if is_empty => vec![(1.0, Reply::Close)],
            Message::GetHeaders { .. } => vec![(1.5, build_short_reply(&fork, request, 1))],
            _ => vec![(0.0, build_reply(&fork, request))],
        })
    };
    harness.servers.push(create_liar(true));
    list_all_servers(&mut harness);
    harness.run_for(1.0);
    harness.send_message(0, Message::Claim(honest.create_claim()));
    harness.run_for(17.0);
    assert_eq!(harness.get_status().state, SyncState::Synced);
    harness.servers.push(create_liar(false));
    list_all_servers(&mut harness);
    harness.run_for(12.0);
    let status = harness.get_status();
    let code = status.stall_reason.map(|reason| reason.code());
    assert_eq!((status.commit_limit, code), (290, Some("header_unavailable")));
}

/// Returns whether `honest` beats a fork of 199,000 work, if it connects after 12 s and needs 18 s.
fn run_late_proof(honest: &Rc<Branch>) -> bool {
    let fork = honest.create_fork(0, 19_900, 10, 2);
    let claim = Claim { last_body_height: Some(0), ..fork.create_claim() };
    let forger = Server { claim, ..Server::new(&fork, 50e6) };
    let claim = Claim { hash: Some(BlockHash([1; 32])), work: Some(Work::MAX), ..claim };
    let servers = vec![forger, Server { claim, ..create_dripping_liar(honest, 0) }];
    let mut harness = Harness::new(Settings::default(), honest, servers);
    harness.run_for(12.0);
    let claim = Claim { last_body_height: Some(0), ..honest.create_claim() };
    let rate = claim.height as f64 * HEADER_LENGTH as f64 / 18.0;
    harness.servers.push(Server { claim, ..Server::new(honest, rate) });
    list_all_servers(&mut harness);
    for _ in 0..220 {
        harness.run_for(0.1);
        let status = harness.get_status();
        let has_won = honest.hashes.contains(&status.main_tip.hash);
        if has_won || status.commit_limit > 0 {
            return has_won;
        }
    }
    panic!("the race has not ended: {:?}", harness.get_status());
}

#[test]
fn late_proof_keeps_its_time_in_a_section_of_low_difficulty() {
    let honest = Branch::new(0).create_fork(0, 1000, 120, 0).create_fork(1000, 19_000, 1, 0);
    assert!(run_late_proof(&honest.create_fork(19_000, 20_000, 120, 0)));
}

/// Until its last second, this chain looks like a flood of cheap headers.
#[test]
#[should_panic(expected = "bug 216")]
fn late_proof_with_nearly_all_work_at_its_end_outlasts_the_deadline() {
    let honest = Branch::new(4000).create_fork(4000, 4200, 2000, 0);
    assert!(run_late_proof(&honest), "bug 216: the lighter fork is released");
}

/// The rate is the honest peer's share of a full link. Its first reply starts at genesis, and
/// would reach the fork after 36 s.
#[test]
fn known_headers_in_a_slow_reply_do_not_use_up_the_hold() {
    let honest = Branch::new(1990);
    let fork = honest.create_fork(1800, 1980, 1, 1);
    let rate = 50.0 * HEADER_LENGTH as f64;
    let servers = vec![Server::new(&honest, rate), Server::new(&fork, 1e6)];
    let settings = Settings { is_native: false, ..Settings::default() };
    let mut harness = Harness::new(settings, &honest, servers);
    assert_honest_chain_wins(&mut harness, 23.0);
}

/// Returns a server that claims the most work, and closes the connection a second after each request.
pub(crate) fn create_bare_claimant(honest: &Rc<Branch>) -> Server {
    let claim =
        Claim { hash: Some(BlockHash([1; 32])), work: Some(Work::MAX), ..honest.create_claim() };
    Server { claim, ..Server::new(honest, 1e6) }.with_script(|_, _| vec![(1.0, Reply::Close)])
}

#[test]
fn bare_claimants_that_take_turns_keep_the_progress_promise() {
    for interval in [7, 19, 23] {
        let honest = Branch::new(3000);
        let servers = vec![Server::new(&honest, 10e6), create_bare_claimant(&honest)];
        let mut harness = Harness::new(Settings::default(), &honest, servers);
        let mut heights = Vec::new();
        for second in 1..=120 {
            heights.push(harness.get_status().committed.height);
            harness.run_for(1.0);
            if second % interval == 0 {
                harness.servers.push(create_bare_claimant(&honest));
                list_all_servers(&mut harness);
            }
        }
        assert!(heights.windows(15).any(|it| it[0] > 0 && it[0] == it[14]), "{heights:?}");
        assert!(heights.windows(30).all(|it| it[0] < it[29]), "every {interval} s: {heights:?}");
    }
}

/// The fork connects after 22 s, and sends a quarter of the honest work in 10 s.
#[test]
#[should_panic(expected = "bug 513")]
fn late_fork_with_a_quarter_of_the_work_keeps_the_progress_promise() {
    let honest = Branch::new(20_000);
    let servers = vec![Server::new(&honest, 50e6), create_bare_claimant(&honest)];
    let mut harness = Harness::new(Settings::default(), &honest, servers);
    harness.run_for(22.0);
    let fork = honest.create_fork(0, 5000, 1, 1);
    let claim = Claim { work: Some(Work::MAX), ..fork.create_claim() };
    harness.servers.push(Server { claim, ..Server::new(&fork, 500.0 * HEADER_LENGTH as f64) });
    list_all_servers(&mut harness);
    harness.run_for(8.0);
    let height = harness.get_status().committed.height;
    harness.run_to_height(1, 6.0);
    assert!(height > 0, "bug 513: no commit for 30 s");
}

/// The fork replaces the honest headers after 15 s. They need 18 s again, and earn no contest time.
#[test]
fn reorg_that_drops_corrupt_headers_of_a_proof_sets_a_new_deadline() {
    cov_mark::check!(reorg_drops_a_corrupt_suffix);
    let honest = Branch::new(19_500).create_fork(19_500, 20_000, 100_000, 0);
    let fork = honest.create_fork(0, 19_000, 2000, 1);
    let forger = Server::new(&fork, 1e8).with_script(move |now, request| match *request {
        _ if now < 15.0 => vec![(0.2, Reply::Close)],
        _ => vec![(0.0, build_reply(&fork, request))],
    });
    let claim = Claim { last_body_height: Some(0), ..honest.create_claim() };
    let server = Server { claim, ..Server::new(&honest, (20_000 * HEADER_LENGTH) as f64 / 18.0) };
    let mut harness = Harness::new(Settings::default(), &honest, vec![server, forger]);
    harness.run_for(15.0);
    harness.coordinator.storage_mut().corrupt_height = Some(14_001);
    while harness.get_status().counters.reorgs == 0 {
        harness.run_for(0.01);
    }
    harness.coordinator.storage_mut().corrupt_height = None;
    assert_honest_chain_wins(&mut harness, 22.0);
}

/// The liars' replies are forks with real work, which counts while they arrive.
#[test]
#[should_panic(expected = "bug 513")]
fn unfinished_replies_with_work_do_not_lengthen_a_contest() {
    let honest = Branch::new(100);
    for rate in [400.0, 10e3] {
        let claim = Claim { last_body_height: Some(0), ..honest.create_claim() };
        let mut servers = vec![Server { claim, ..Server::new(&honest, 1e8) }];
        for salt in 1..=16 {
            let (fork, mut is_first) = (honest.create_fork(0, 4000, 1, salt), salt == 1);
            let claim = Claim { work: None, last_body_height: Some(0), ..fork.create_claim() };
            let liar = Server { claim, ..Server::new(&fork, if is_first { 1e6 } else { rate }) };
            servers.push(liar.with_script(move |_, request| match std::mem::take(&mut is_first) {
                true => vec![
                    (0.0, Reply::Message(Message::Claim(Claim { height: 4001, ..claim }))),
                    (0.0, build_short_reply(&fork, request, 25)),
                    (0.0, Reply::SetRate(rate)),
                ],
                false => vec![(0.0, build_reply(&fork, request))],
            }));
        }
        let settings = Settings { is_native: false, ..Settings::default() };
        let mut harness = Harness::new(settings, &honest, servers);
        harness.run_for(28.0);
        assert_eq!(harness.get_status().commit_limit, 90, "bug 513: at {rate} B/s");
    }
}

/// Clearing the invalid blocks counts as a voided proof. The second claim is 1 s old by then.
#[test]
#[should_panic(expected = "bug 521")]
fn voided_proof_gives_a_bare_claim_no_time_beyond_the_gap() {
    let honest = Branch::new(3000);
    let servers = vec![Server::new(&honest, 50e6), create_bare_claimant(&honest)];
    let mut harness = Harness::new(Settings::default(), &honest, servers);
    harness.run_for(19.0);
    harness.servers.push(create_bare_claimant(&honest));
    list_all_servers(&mut harness);
    harness.run_for(1.0);
    harness.coordinator.handle_event(harness.read_clocks(), Event::ClearInvalidBlocks).unwrap();
    harness.run_for(10.0);
    let height = harness.get_status().committed.height;
    harness.run_to_height(1, 15.0);
    assert!(height > 0, "bug 521: no commit for 30 s");
}

/// The honest peer needs 15 s. The liar sends its first batch a little sooner, and then drips.
#[test]
fn liar_that_drips_the_honest_branch_does_not_keep_its_front() {
    let honest = Branch::new(2200);
    let (fork, served) = (honest.create_fork(0, 2190, 1, 1), honest.clone());
    let compute_rate = |batch_seconds: f64| (2000 * HEADER_LENGTH) as f64 / batch_seconds;
    let liar = Server::new(&honest, compute_rate(11.0)).with_script(move |now, request| {
        let rate = if now < 5.0 { compute_rate(11.0) } else { HEADER_LENGTH as f64 };
        vec![(0.0, Reply::SetRate(rate)), (0.0, build_reply(&served, request))]
    });
    let servers = vec![Server::new(&honest, compute_rate(13.5)), liar, Server::new(&fork, 1e8)];
    let settings = Settings { is_native: false, ..Settings::default() };
    assert_honest_chain_wins(&mut Harness::new(settings, &honest, servers), 20.0);
}

/// Nothing is spooled, so the honest headers may include the block that fails after 20 s. They need
/// 12 s again, and earn no contest time.
#[test]
fn invalid_block_that_drops_the_discarded_headers_of_a_proof_sets_a_new_deadline() {
    cov_mark::check!(invalid_block_voids_a_proof);
    let honest = Branch::new(19_500).create_fork(19_500, 20_000, 100_000, 0);
    let (invalid, fork) =
        (honest.create_fork(5, 1000, 1_000_000, 1), honest.create_fork(5, 1000, 40_000, 2));
    let claim = Claim { last_body_height: Some(0), ..honest.create_claim() };
    let server = Server { claim, ..Server::new(&honest, (20_000 * HEADER_LENGTH) as f64 / 12.0) };
    let create_forger = |branch| Server { round_trip: 0.2, ..Server::new(branch, 1e8) };
    let mut settings = Settings::default();
    (settings.config.header_spool_quota, settings.config.anchor.min_chain_work) =
        (0, Work::from(100_000));
    let mut harness = Harness::new(
        settings,
        &invalid,
        vec![server, create_forger(&invalid), create_forger(&fork)],
    );
    harness.max_executed_height = 5;
    harness.run_for(20.0);
    let block = BlockId { height: 6, hash: invalid.hashes[6] };
    let event = Event::ExecutionRejected { block, reason: "invalid".into() };
    harness.coordinator.handle_event(harness.read_clocks(), event).unwrap();
    harness.run_for(0.1);
    harness.honest = honest;
    assert_honest_chain_wins(&mut harness, 30.0);
    assert!(harness.get_status().committed.height <= 5);
}

/// After 20 s, an inbound peer forks from its own spool, which is corrupt. The second claim is 1 s old.
#[test]
fn corrupt_spool_that_no_challenger_needs_sets_no_new_deadline() {
    cov_mark::check!(corrupt_spool_resets_no_challenger);
    let honest = Branch::new(3000);
    let first = honest.create_fork(0, 40, 1, 1);
    let second = first.create_fork(20, 50, 1, 2);
    let [claim, second_claim] =
        [&first, &second].map(|it| Claim { work: Some(Work::MAX), ..it.create_claim() });
    let stranger = Server { claim, is_inbound: true, ..Server::new(&first, 1e6) };
    let stranger = stranger.with_script(move |now, request| {
        vec![(0.0, build_reply(if now < 19.5 { &first } else { &second }, request))]
    });
    let servers = vec![Server::new(&honest, 50e6), create_bare_claimant(&honest)];
    let mut harness = Harness::new(Settings::default(), &honest, servers);
    harness.servers.extend([create_bare_claimant(&honest), stranger]);
    harness.run_for(19.0);
    let Config { addresses, anchor, .. } = create_config(3);
    harness
        .coordinator
        .handle_event(harness.read_clocks(), Event::from(Reload::new(addresses, anchor)))
        .unwrap();
    harness.run_for(1.0);
    harness.send_message(3, Message::Claim(second_claim));
    // The locator has been read, and the skeleton names one of its spooled entries.
    harness.run_for(0.02);
    harness.coordinator.storage_mut().has_corrupt_spools = true;
    harness.run_to_height(1, 10.0);
}

/// One liar has a quarter of the work above its fork. All 16 then send long replies at equal rates, which
/// are linked as they arrive. Those repeat the honest headers, or have a thousandth of their work.
#[test]
fn known_or_cheap_headers_do_not_lengthen_a_contest() {
    let honest = Branch::new(0).create_fork(0, 2100, 1000, 0);
    for (is_known, rate) in [(true, 400.0), (true, 10e3), (false, 400.0), (false, 10e3)] {
        let claim = Claim { last_body_height: Some(0), ..honest.create_claim() };
        let mut servers = vec![Server { claim, ..Server::new(&honest, 1e8) }];
        for salt in 1..=16 {
            let dense_height = if salt == 1 { 525 } else { 0 };
            let fork = honest.create_fork(0, dense_height, 1000, salt).create_fork(
                dense_height,
                40_000,
                1,
                salt,
            );
            let claim = Claim { work: None, last_body_height: Some(0), ..fork.create_claim() };
            let (known, mut is_first) = (honest.clone(), salt == 1);
            let liar = Server { claim, ..Server::new(&fork, if is_first { 1e6 } else { rate }) };
            servers.push(liar.with_script(move |_, request| match *request {
                _ if std::mem::take(&mut is_first) => vec![
                    (0.0, Reply::Message(Message::Claim(Claim { height: 40_001, ..claim }))),
                    (0.0, build_short_reply(&fork, request, 525)),
                    (0.0, Reply::SetRate(rate)),
                ],
                Message::GetHeaders { id, .. } if is_known => {
                    vec![(0.0, Reply::Headers(id, known.encode_headers(1..2001)))]
                }
                _ => vec![(0.0, build_reply(&fork, request))],
            }));
        }
        let settings = Settings { is_native: false, ..Settings::default() };
        let mut harness = Harness::new(settings, &honest, servers);
        harness.run_for(20.0);
        assert!(harness.get_status().commit_limit < 2090, "known: {is_known}, at {rate} B/s");
        harness.run_for(8.0);
        assert_eq!(harness.get_status().commit_limit, 2090, "known: {is_known}, at {rate} B/s");
    }
}

/// Returns a node that has synced 100 of the 400 honest blocks from a server with a round trip of 1 s,
/// and a liar with a lighter fork of them. The server has all blocks from its next connection on.
fn start_before_an_outage() -> (Harness, Server) {
    let honest = Branch::new(400);
    let (prefix, fork) = (honest.create_fork(100, 0, 1, 0), honest.create_fork(100, 370, 1, 1));
    let server = Server { round_trip: 1.0, ..Server::new(&prefix, 1e8) };
    let mut harness = Harness::new(Settings::default(), &honest, vec![server]);
    harness.unix_seconds = 100;
    harness.run_to_height(90, 20.0);
    harness.servers[0] = Server { round_trip: 1.0, ..Server::new(&honest, 1e8) };
    (harness, Server { is_inbound: true, ..Server::new(&fork, 1e8) })
}

/// The honest peer has closed its connection meanwhile, which the node learns from its next ping.
#[test]
fn liar_does_not_win_before_a_suspended_node_finds_its_connections_closed() {
    let (mut harness, liar) = start_before_an_outage();
    harness.unix_seconds = 400;
    harness.servers.push(liar);
    harness.run_for(4.0);
    harness.close_connections(0);
    assert_honest_chain_wins(&mut harness, 10.0);
}

#[test]
fn liar_that_dials_in_after_an_outage_waits_for_a_round_of_dials() {
    let (mut harness, liar) = start_before_an_outage();
    for _ in 0..300 {
        harness.close_connections(0);
        harness.unix_seconds += 1;
        harness.run_for(0.2);
    }
    harness.servers.push(liar);
    assert_honest_chain_wins(&mut harness, 10.0);
}

/// The honest connection is half-open, and TCP has yet to retransmit the ping that would show it.
#[test]
fn connection_that_has_been_silent_since_an_outage_is_replaced_in_the_round() {
    let (mut harness, liar) = start_before_an_outage();
    for _ in 0..300 {
        harness.unix_seconds += 1;
        harness.run_for(0.05);
    }
    let event = Event::Unresponsive { peer: PeerId(1) };
    harness.coordinator.handle_event(harness.read_clocks(), event).unwrap();
    harness.servers.push(liar);
    assert_honest_chain_wins(&mut harness, 10.0);
}

/// The liar's claim is 25 s old at the suspension, which would leave its fork only the least hold.
#[test]
fn old_claim_does_not_shorten_the_wait_after_a_suspension() {
    let (mut harness, mut liar) = start_before_an_outage();
    let fork = harness.honest.create_fork(100, 370, 1, 1);
    let resume_at = harness.read_clocks().monotonic.as_secs_f64() + 25.0;
    liar = Server { is_inbound: false, ..liar }.with_script(move |now, request| match *request {
        Message::GetHeaders { id, .. } if now < resume_at => {
            vec![(0.0, Reply::Message(Message::Busy(id)))]
        }
        _ => vec![(0.0, build_reply(&fork, request))],
    });
    harness.servers.push(liar);
    list_all_servers(&mut harness);
    harness.run_for(25.0);
    harness.unix_seconds = 400;
    harness.run_for(4.8);
    harness.close_connections(0);
    assert_honest_chain_wins(&mut harness, 10.0);
}

/// A claim has held one block for 19 s at the suspension.
#[test]
fn block_that_is_held_at_a_suspension_does_not_shorten_the_wait_after_it() {
    let (mut harness, liar) = start_before_an_outage();
    let longer = harness.honest.create_fork(101, 0, 1, 0);
    harness.servers.push(create_bare_claimant(&harness.honest.create_fork(50, 20_000, 1, 2)));
    list_all_servers(&mut harness);
    harness.run_for(1.0);
    harness.send_message(0, Message::Claim(longer.create_claim()));
    harness.run_for(19.0);
    let status = harness.get_status();
    assert_eq!((status.main_tip.height, status.commit_limit), (101, 90));
    harness.unix_seconds = 400;
    harness.servers.push(liar);
    harness.run_for(4.8);
    harness.close_connections(0);
    assert_honest_chain_wins(&mut harness, 10.0);
}

/// The peer has 50 blocks at its handshake, is then verified up to 60, and gets the rest silently.
#[test]
fn poll_verifies_a_bitcoin_peer_that_has_caught_up_without_an_announcement() {
    let honest = Branch::new(100);
    let claim = Claim { height: 50, ..Claim::default() };
    let lagging = Server { claim, ..Server::new(&honest.create_fork(60, 0, 1, 0), 1e8) };
    let settings = Settings { is_native: false, ..Settings::default() };
    let servers = vec![Server::new(&honest, 1e8), lagging, Server::new(&honest, 1e8)];
    let mut harness = Harness::new(settings, &honest, servers);
    harness.run_to_height(90, 10.0);
    for index in [0, 2] {
        harness.servers[index].round_trip = 1000.0;
        harness.close_connections(index);
    }
    harness.run_for(10.0);
    assert_ne!(harness.get_status().state, SyncState::Synced);
    harness.servers[1] = Server { claim, ..Server::new(&honest, 1e8) };
    harness.run_for(25.0);
    assert_eq!(harness.get_status().state, SyncState::Synced);
}
