//! Challengers arrive after the hold has released blocks that are not yet committed.

mod identical_inputs;

use std::rc::Rc;

use chainsync_core::wire::{Claim, HoldNotice, Message};
use chainsync_core::{BlockHash, BlockId, Config, Event, PeerId, SigningKey, SyncState, Work};

use crate::chain::{Branch, HEADER_LENGTH};
use crate::harness::{Harness, Reply, Server, Settings, build_reply, build_short_reply};

const FORK_HEIGHT: u64 = 600;

fn create_config(server_count: usize) -> Config {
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

fn list_all_servers(harness: &mut Harness) {
    let Config { addresses, anchor, .. } = create_config(harness.servers.len());
    let event = Event::Reload { addresses, anchor };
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
fn create_bare_claimant(honest: &Rc<Branch>) -> Server {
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

/// Returns a server of `branch` that says that it holds all blocks.
fn create_holder(branch: &Rc<Branch>) -> Server {
    create_relay(branch, HoldNotice { height: 0, hop_count: 0, unheld_height: 0, depth: 10 })
}

/// Returns a server of `branch` that sends `notice` before each reply.
fn create_relay(branch: &Rc<Branch>, notice: HoldNotice) -> Server {
    let served = branch.clone();
    Server::new(branch, 1e8).with_script(move |_, request| {
        vec![
            (0.0, Reply::Message(Message::Hold(Some(notice)))),
            (0.0, build_reply(&served, request)),
        ]
    })
}

/// The liar has the honest chain with 5 more blocks.
#[test]
fn peer_hold_delays_only_blocks_that_no_other_peer_confirms() {
    let honest = Branch::new(105);
    let servers = vec![Server::new(&honest.create_fork(100, 0, 1, 0), 1e8), create_holder(&honest)];
    let mut harness = Harness::new(Settings::default(), &honest, servers);
    harness.run_to_height(90, 3.0);
    harness.run_for(1.0);
    assert_eq!(harness.get_status().committed.height, 90);
    harness.send_message(0, Message::Claim(honest.create_claim()));
    harness.run_to_height(95, 1.0);
}

/// The second server has the held headers from this node or from the holder, and 5 bodies.
#[test]
fn peer_hold_lasts_beyond_the_deadline_and_an_echo_of_its_headers() {
    for is_inbound in [false, true] {
        let honest = Branch::new(105);
        let claim = Claim { last_body_height: Some(5), ..honest.create_claim() };
        let echo = Server { claim, round_trip: 0.5, ..Server::new(&honest, 1e8) };
        let servers = vec![Server { is_inbound, ..create_holder(&honest) }, echo];
        let mut harness = Harness::new(Settings::default(), &honest, servers);
        harness.run_for(40.0);
        assert_eq!(harness.get_status().commit_limit, 0, "inbound: {is_inbound}");
        harness.servers[0] = Server { is_inbound, ..Server::new(&honest, 1e8) };
        harness.send_message(0, Message::Hold(None));
        harness.run_to_height(95, 2.0);
    }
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
        .handle_event(harness.read_clocks(), Event::Reload { addresses, anchor })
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

/// The holder has relayed 5 bodies. Its notice follows each handshake by half of the round trip.
#[test]
fn restarted_node_waits_for_the_first_notice_of_a_holder() {
    let honest = Branch::new(105);
    let claim = Claim { last_body_height: Some(5), ..honest.create_claim() };
    let holder = Server { claim, round_trip: 0.3, ..create_holder(&honest) };
    let mut harness = Harness::new(Settings::default(), &honest, vec![holder]);
    harness.run_for(5.0);
    assert_eq!(harness.get_status().main_tip.height, 105);
    harness.restart_node(create_config(1), 106);
    harness.run_for(0.45);
    assert_eq!((harness.get_status().peer_count, harness.get_status().commit_limit), (1, 0));
    harness.send_message(
        0,
        Message::Hold(Some(HoldNotice { height: 0, hop_count: 0, unheld_height: 0, depth: 10 })),
    );
    harness.run_for(5.0);
    assert_eq!((harness.get_status().peer_count, harness.record.released.height), (1, 0));
}

/// Returns a node whose only peer has held a heavier branch, and has then found its block 6 invalid.
fn start_behind_a_rejection() -> Harness {
    let honest = Branch::new(100);
    let invalid = honest.create_fork(5, 105, 1, 1);
    let claim = Claim { last_body_height: Some(0), ..invalid.create_claim() };
    let holder = Server { claim, ..create_holder(&invalid) };
    let mut harness = Harness::new(Settings::default(), &honest, vec![holder]);
    harness.run_for(5.0);
    assert_eq!((harness.get_status().main_tip.height, harness.get_status().commit_limit), (105, 0));
    harness.servers[0] = Server::new(&honest, 1e8);
    report_invalid_block(&mut harness, &invalid);
    harness.send_message(0, Message::Claim(honest.create_claim()));
    harness.send_message(0, Message::Hold(None));
    harness
}

/// Makes the first server name block 6 of `branch` as invalid, once all servers are connected.
fn report_invalid_block(harness: &mut Harness, branch: &Branch) {
    while harness.get_status().peer_count < harness.servers.len() {
        harness.run_for(0.02);
    }
    let block = BlockId { height: 6, hash: branch.hashes[6] };
    harness.send_message(0, Message::InvalidBlocks(vec![block]));
}

#[test]
fn peer_hold_ends_when_its_holder_rejects_the_chain() {
    let mut harness = start_behind_a_rejection();
    harness.run_for(1.0);
    assert_eq!(harness.get_status().commit_limit, 95);
}

/// The node has the invalid branch's headers, and nobody has the body that would show its fault.
#[test]
#[should_panic(expected = "bug 530")]
fn branch_that_the_only_peer_has_rejected_does_not_stop_commits() {
    let mut harness = start_behind_a_rejection();
    harness.run_for(35.0);
    assert!(harness.get_status().committed.height > 5, "bug 530: no commit for 30 s");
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

/// The honest peer has all headers and 20 bodies. It looks like a node that has them from the holder.
#[test]
#[should_panic(expected = "bug 532")]
fn hold_of_a_liar_delays_no_body_of_a_peer_that_is_still_downloading() {
    let honest = Branch::new(105);
    let claim = Claim { last_body_height: Some(20), ..honest.create_claim() };
    let servers = vec![Server { claim, ..Server::new(&honest, 1e8) }, create_holder(&honest)];
    let mut harness = Harness::new(Settings::default(), &honest, servers);
    harness.run_to_height(10, 5.0);
    harness.run_for(30.0);
    assert!(harness.get_status().committed.height > 10, "bug 532: no commit for 30 s");
}

/// The liar is one block ahead, on the honest chain or on a fork 5 below its tip.
#[test]
fn hold_of_a_liar_withholds_no_block_that_an_honest_peer_has() {
    for fork_height in [100, 95] {
        let honest = Branch::new(100);
        let holder = create_holder(&honest.create_fork(fork_height, 101, 1, 1));
        let mut settings = Settings::default();
        settings.config.is_serving = true;
        let mut harness = Harness::new(settings, &honest, vec![Server::new(&honest, 1e8), holder]);
        harness.run_for(8.0);
        let (claims, status) = (harness.coordinator.get_claims(), harness.get_status());
        let heights =
            (status.committed.height, claims.header_tip.last_body_height, claims.body_tip.height);
        assert!(
            heights.0 >= 90 && heights.1 >= Some(fork_height) && heights.2 >= fork_height,
            "{heights:?}"
        );
    }
}

#[test]
fn blocks_that_a_relay_has_without_a_hold_confirm_lower_ones() {
    let honest = Branch::new(105);
    let relay = create_relay(
        &honest,
        HoldNotice { height: 0, hop_count: 1, unheld_height: 100, depth: 10 },
    );
    let mut harness = Harness::new(Settings::default(), &honest, vec![relay]);
    harness.run_for(5.0);
    assert_eq!(harness.get_status().committed.height, 90);
}

/// Returns a node that serves, and has the headers of `servers` after 5 s.
fn start_relay(honest: &Rc<Branch>, servers: Vec<Server>) -> Harness {
    let mut settings = Settings::default();
    settings.config.is_serving = true;
    let mut harness = Harness::new(settings, honest, servers);
    harness.run_for(5.0);
    harness
}

/// The neighbor returns each notice of this node with one more hop, and ends it at the limit.
#[test]
fn echo_of_a_notice_does_not_replace_that_of_a_disconnected_holder() {
    let honest = Branch::new(105);
    let echo = HoldNotice { height: 0, hop_count: 16, unheld_height: 0, depth: 10 };
    let mut harness =
        start_relay(&honest, vec![create_holder(&honest), create_relay(&honest, echo)]);
    harness.servers[0].round_trip = 100.0;
    harness.close_connections(0);
    harness.run_for(3.0);
    assert_eq!(harness.get_status().commit_limit, 0);
    assert_ne!(harness.coordinator.get_claims().max_body_height, u64::MAX, "the notice has ended");
}

#[test]
fn node_at_the_hop_limit_announces_no_held_header_without_a_notice() {
    for hop_count in [16, 254] {
        let honest = Branch::new(105);
        let notice = HoldNotice { height: 0, hop_count, unheld_height: 0, depth: 10 };
        let harness = start_relay(&honest, vec![create_relay(&honest, notice)]);
        let claims = harness.coordinator.get_claims();
        let has_notice = claims.max_body_height != u64::MAX;
        assert!(has_notice || claims.header_tip.height == 0, "bug 277: {claims:?}");
    }
}

/// Each of 16 relays ends a hold of its own, the nearest first. The 17th still holds.
#[test]
fn holds_that_end_in_the_order_of_their_distance_do_not_end_a_farther_one() {
    let honest = Branch::new(105);
    let mut harness = start_relay(&honest, vec![create_holder(&honest)]);
    for hop_count in 1..=16 {
        let notice = HoldNotice { height: 0, hop_count, unheld_height: 0, depth: 10 };
        harness.send_message(0, Message::Hold(Some(notice)));
        harness.run_for(0.5);
    }
    let claims = harness.coordinator.get_claims();
    assert_ne!(claims.max_body_height, u64::MAX, "bug 277: the notice has ended");
}

#[test]
fn peer_hold_outlasts_an_outage_of_its_holder_until_a_peer_confirms() {
    let honest = Branch::new(105);
    let mut harness = start_relay(&honest, vec![create_holder(&honest)]);
    harness.servers[0].round_trip = 1000.0;
    harness.close_connections(0);
    harness.run_for(60.0);
    assert_eq!(harness.get_status().commit_limit, 0);
    harness.servers.push(Server::new(&honest, 1e8));
    list_all_servers(&mut harness);
    harness.run_to_height(95, 10.0);
}

/// Returns a node that serves, whose only peer has held all of `honest` and has left.
fn start_after_a_lost_holder(honest: &Rc<Branch>) -> Harness {
    let mut harness = start_relay(honest, vec![create_holder(honest)]);
    harness.servers[0].round_trip = 1000.0;
    harness.close_connections(0);
    harness.run_for(1.0);
    assert_eq!(harness.get_status().commit_limit, 0);
    harness
}

/// The archive has no other peer, so it returns this node's notice, raised to its own commit limit.
#[test]
fn blocks_below_a_returned_notice_do_not_wait_for_a_lost_holder() {
    let honest = Branch::new(105);
    let mut harness = start_after_a_lost_holder(&honest);
    let notice = HoldNotice { height: 95, hop_count: 2, unheld_height: 0, depth: 10 };
    harness.servers.push(create_relay(&honest, notice));
    list_all_servers(&mut harness);
    while harness.get_status().peer_count == 0 {
        harness.run_for(0.02);
    }
    harness.send_message(1, Message::Hold(Some(notice)));
    harness.run_to_height(95, 10.0);
}

#[test]
fn notice_of_a_lost_holder_is_relayed_until_a_peer_confirms() {
    let honest = Branch::new(105);
    let mut harness = start_after_a_lost_holder(&honest);
    let heights = [22.0, 2.0, 60.0].map(|seconds| {
        harness.run_for(seconds);
        harness.coordinator.get_claims().max_body_height
    });
    assert_eq!((heights, harness.get_status().commit_limit), ([0; 3], 0));
    harness.servers.push(Server::new(&honest, 1e8));
    list_all_servers(&mut harness);
    harness.run_to_height(95, 10.0);
    harness.run_for(0.1);
    assert_eq!(harness.sent_notice, None);
}

#[test]
fn node_that_becomes_a_follower_forgets_its_peer_hold() {
    let mut harness = start_after_a_lost_holder(&Branch::new(105));
    let Config { addresses, mut anchor, .. } = create_config(1);
    anchor.signers.insert(SigningKey::from_secret(&[1; 32]).public_key());
    let event = Event::Reload { addresses, anchor };
    harness.coordinator.handle_event(harness.read_clocks(), event).unwrap();
    harness.run_for(1.0);
    assert_eq!(harness.coordinator.get_claims().max_body_height, u64::MAX);
}

/// The relay has 100 blocks without a hold, which is all that the lost holder had, and holds 20 more.
#[test]
fn confirming_the_blocks_of_a_lost_holder_releases_none_that_a_relay_holds() {
    let held = Branch::new(120);
    let honest = held.create_fork(100, 0, 1, 0);
    let mut harness = start_after_a_lost_holder(&honest);
    let notice = HoldNotice { height: 0, hop_count: 1, unheld_height: 0, depth: 10 };
    harness.unix_seconds = 120;
    harness.servers.push(create_relay(&held, notice));
    list_all_servers(&mut harness);
    harness.run_for(15.0);
    assert_eq!((harness.get_status().main_tip.height, harness.get_status().commit_limit), (120, 0));
    let notice = HoldNotice { unheld_height: 100, ..notice };
    harness.servers[1] = create_relay(&held, notice);
    harness.send_message(1, Message::Hold(Some(notice)));
    for _ in 0..200 {
        assert!(harness.get_status().commit_limit <= 90);
        harness.run_for(0.01);
    }
    assert_eq!(harness.get_status().committed.height, 90);
}

/// The liar is one block ahead, on the honest chain or on a fork 5 below its tip.
#[test]
fn hold_of_a_liar_does_not_stall_a_node_at_the_honest_commit_limit() {
    for (fork_height, disconnects) in [(100, false), (100, true), (95, false), (95, true)] {
        let honest = Branch::new(100);
        let holder = create_holder(&honest.create_fork(fork_height, 101, 1, 1));
        let mut harness = start_relay(&honest, vec![Server::new(&honest, 1e8), holder]);
        if disconnects {
            harness.servers[1].round_trip = 1000.0;
            harness.close_connections(1);
        }
        for second in 5..60 {
            let status = harness.get_status();
            assert_eq!(
                (status.state, status.committed.height),
                (SyncState::Synced, 90),
                "fork_height {fork_height}, disconnects {disconnects}, second {second}"
            );
            harness.run_for(1.0);
        }
    }
}

/// The holder is the only peer, or 17 blocks ahead of the other one.
#[test]
fn long_peer_hold_is_a_stall_unless_another_peer_confirms_nearly_all_blocks() {
    for confirmed_height in [None, Some(88)] {
        let honest = Branch::new(105);
        let height = confirmed_height.map_or(94, |_| 0);
        let notice = HoldNotice { height, hop_count: 0, unheld_height: 0, depth: 10 };
        let mut servers = vec![create_relay(&honest, notice)];
        servers
            .extend(confirmed_height.map(|it| Server::new(&honest.create_fork(it, 0, 1, 0), 1e8)));
        let mut harness = start_relay(&honest, servers);
        harness.run_for(30.0);
        assert_eq!(harness.get_status().state, SyncState::Stalled, "{confirmed_height:?}");
    }
}

#[test]
fn peer_hold_ends_when_its_holder_reconnects_after_rejecting_the_chain() {
    let honest = Branch::new(100);
    let invalid = honest.create_fork(5, 105, 1, 1);
    let claim = Claim { last_body_height: Some(0), ..invalid.create_claim() };
    let mut harness = start_relay(&honest, vec![Server { claim, ..create_holder(&invalid) }]);
    harness.servers[0] = Server::new(&honest, 1e8);
    harness.close_connections(0);
    report_invalid_block(&mut harness, &invalid);
    harness.run_for(10.0);
    assert_eq!(harness.get_status().commit_limit, 95);
}

/// A power cut has left the holder 12 of its headers. Its notice ends with its first round of dials.
#[test]
fn peer_hold_outlasts_a_holder_that_returns_without_the_held_headers() {
    let held = Branch::new(105);
    let mut harness = start_relay(&held, vec![create_holder(&held)]);
    harness.servers[0] = Server::new(&held.create_fork(12, 0, 1, 0), 1e8);
    harness.close_connections(0);
    while harness.get_status().peer_count == 0 {
        harness.run_for(0.02);
    }
    for notice in [Some(HoldNotice { height: 0, hop_count: 0, unheld_height: 0, depth: 10 }), None]
    {
        harness.send_message(0, Message::Hold(notice));
        harness.run_for(5.0);
    }
    assert_eq!(harness.get_status().commit_limit, 2);
}

#[test]
fn peer_hold_outlasts_a_restart_until_a_peer_confirms() {
    let honest = Branch::new(105);
    let mut harness = start_after_a_lost_holder(&honest);
    for _ in 0..2 {
        let saved_hold_charges = harness.saved_hold_charges.clone();
        harness.restart_node(Config { saved_hold_charges, ..create_config(1) }, 106);
        harness.run_for(40.0);
        assert_eq!(harness.get_status().commit_limit, 0);
    }
    harness.servers.push(Server::new(&honest, 1e8));
    list_all_servers(&mut harness);
    harness.run_to_height(95, 10.0);
    harness.run_for(1.0);
    assert_eq!(harness.saved_hold_charges, []);
}

/// A neighbor would take that claim for a confirmation, and return it.
#[test]
fn node_announces_no_held_header_without_a_notice_after_a_long_outage_of_its_holder() {
    let mut harness = start_after_a_lost_holder(&Branch::new(105));
    harness.run_for(30.0);
    let claims = harness.coordinator.get_claims();
    let has_notice = claims.max_body_height != u64::MAX;
    assert!(has_notice || claims.header_tip.height == 0, "bug 278: {claims:?}");
}

/// The relay has served 5 blocks of a fork before its challenger connects. The client needs a depth of 3,
/// and gets 4 more headers with the relay's notice.
#[test]
fn disputed_headers_confirm_no_served_body() {
    let honest = Branch::new(20_000);
    let fork = honest.create_fork(100, 109, 1, 1);
    let claim = Claim { last_body_height: Some(105), ..fork.create_claim() };
    let mut settings = Settings::default();
    settings.config.is_serving = true;
    let mut relay =
        Harness::new(settings, &fork, vec![Server { claim, ..Server::new(&fork, 1e8) }]);
    relay.run_for(5.0);
    relay.servers.push(create_bare_claimant(&honest));
    list_all_servers(&mut relay);
    relay.run_for(2.0);
    let notice = relay.sent_notice.unwrap();
    assert_eq!(relay.coordinator.get_claims().max_body_height, 105);

    let mut settings = Settings::default();
    settings.config.confirmation_depth = 3;
    let mut client = Harness::new(settings, &fork, vec![create_relay(&fork, notice)]);
    client.run_for(5.0);
    assert_eq!(client.get_status().committed.height, 102, "{notice:?}");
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
    let mut harness = Harness::new(settings, &honest, vec![Server::new(&honest, 1e8), lagging]);
    harness.run_to_height(90, 10.0);
    harness.servers[0].round_trip = 1000.0;
    harness.close_connections(0);
    harness.run_for(10.0);
    assert_ne!(harness.get_status().state, SyncState::Synced);
    harness.servers[1] = Server { claim, ..Server::new(&honest, 1e8) };
    harness.run_for(25.0);
    assert_eq!(harness.get_status().state, SyncState::Synced);
}

/// The holder returns on an empty directory, and has 50 blocks of a heavier chain so far.
#[test]
fn lighter_branch_of_a_restarted_holder_is_no_rejection() {
    let honest = Branch::new(200);
    let (held, prefix) = (honest.create_fork(20, 105, 1, 1), honest.create_fork(50, 0, 1, 0));
    let mut harness = start_relay(&held, vec![create_holder(&held)]);
    harness.servers[0] = Server { restart_count: 1, ..Server::new(&prefix, 1e8) };
    harness.close_connections(0);
    while harness.get_status().peer_count == 0 {
        harness.run_for(0.02);
    }
    for notice in [Some(HoldNotice { height: 0, hop_count: 0, unheld_height: 0, depth: 10 }), None]
    {
        harness.send_message(0, Message::Hold(notice));
        harness.run_for(5.0);
    }
    assert_eq!(harness.get_status().commit_limit, 20);
}

/// The relay's round of dials has ended before its second peer connects. It stages only 5 bodies.
#[test]
fn headers_of_a_node_that_has_never_held_confirm_the_blocks_of_a_lost_holder() {
    let honest = Branch::new(105);
    let mut relay = start_relay(&honest, vec![Server::new(&honest, 1e8)]);
    relay.peer_notices.clear();
    relay.servers.push(Server { is_inbound: true, ..Server::new(&honest, 1e8) });
    relay.run_for(1.0);

    let mut client = start_after_a_lost_holder(&honest);
    let claim = Claim { last_body_height: Some(5), ..honest.create_claim() };
    client.servers.push(Server { claim, ..Server::new(&honest, 1e8) });
    list_all_servers(&mut client);
    client.run_for(1.0);
    for notice in relay.peer_notices.into_values() {
        client.send_message(1, Message::Hold(notice));
    }
    client.run_for(5.0);
    assert_eq!(client.get_status().commit_limit, 95);
}

/// The valid chain has more blocks than the rejected one, and less work.
#[test]
fn peer_hold_ends_when_its_holder_has_moved_to_a_longer_lighter_branch_during_a_restart() {
    let honest = Branch::new(150);
    let invalid = honest.create_fork(5, 105, 2, 1);
    let claim = Claim { last_body_height: Some(0), ..invalid.create_claim() };
    let mut harness = start_relay(&invalid, vec![Server { claim, ..create_holder(&invalid) }]);
    harness.servers[0] = Server::new(&honest, 1e8);
    let saved_hold_charges = harness.saved_hold_charges.clone();
    assert_ne!(saved_hold_charges, []);
    harness.restart_node(Config { saved_hold_charges, ..create_config(1) }, 106);
    report_invalid_block(&mut harness, &invalid);
    harness.run_for(10.0);
    assert_eq!(harness.get_status().commit_limit, 95);
}

/// The node has every body of the heavier branch, so executing it would show whether it is invalid.
#[test]
#[should_panic(expected = "bug 530")]
fn branch_of_a_lost_holder_does_not_stop_commits_beside_a_peer_on_a_lighter_one() {
    let honest = Branch::new(100);
    let mut harness = start_after_a_lost_holder(&honest.create_fork(5, 105, 1, 1));
    harness.servers.push(Server::new(&honest, 1e8));
    list_all_servers(&mut harness);
    harness.run_for(35.0);
    assert!(harness.get_status().committed.height > 5, "bug 530: no commit for 30 s");
}

/// The second peer has the held headers through a node of release 0.3.0, and 5 bodies.
#[test]
fn peer_that_has_never_held_confirms_only_its_bodies_against_a_connected_holder() {
    let honest = Branch::new(105);
    let claim = Claim { last_body_height: Some(5), ..honest.create_claim() };
    let echo = Server { claim, round_trip: 0.5, ..Server::new(&honest, 1e8) };
    let mut harness = start_relay(&honest, vec![create_holder(&honest), echo]);
    harness.send_message(1, Message::Hold(None));
    harness.run_for(5.0);
    assert_eq!(harness.get_status().commit_limit, 0);
}

/// One peer is in its round of dials, with 20 of the held blocks and then a lighter branch.
#[test]
fn holder_of_a_prefix_does_not_reject_the_blocks_of_another_holder() {
    for prefix_index in [0, 1] {
        let held = Branch::new(105);
        let (prefix, lighter) = (held.create_fork(20, 0, 1, 0), held.create_fork(20, 50, 1, 1));
        let mut servers = vec![create_holder(&held)];
        servers.insert(prefix_index, create_holder(&prefix));
        let mut harness = start_relay(&held, servers);
        send_hop_counts(&mut harness, prefix_index, [0]);
        harness.run_for(0.5);
        harness.servers[1 - prefix_index].round_trip = 1000.0;
        harness.close_connections(1 - prefix_index);
        harness.run_for(1.0);
        harness.servers[prefix_index] = Server::new(&lighter, 1e8);
        harness.send_message(prefix_index, Message::Claim(lighter.create_claim()));
        harness.send_message(prefix_index, Message::Hold(None));
        harness.run_for(5.0);
        assert_eq!(harness.get_status().commit_limit, 20, "prefix_index {prefix_index}");
    }
}

/// Sends a notice with each of `hop_counts` from the server at `server_index`, 0.5 s apart.
fn send_hop_counts(
    harness: &mut Harness,
    server_index: usize,
    hop_counts: impl IntoIterator<Item = u8>,
) {
    for hop_count in hop_counts {
        let notice = HoldNotice { height: 0, hop_count, unheld_height: 0, depth: 10 };
        harness.send_message(server_index, Message::Hold(Some(notice)));
        harness.run_for(0.5);
    }
}

/// Returns a node that has sent a notice during its first dials. Its peers have then sent `hop_counts`.
fn start_hold_origin(hop_counts: &[u8]) -> Harness {
    let honest = Branch::new(105);
    let mut servers = Vec::from_iter(hop_counts.iter().map(|_| Server::new(&honest, 1e8)));
    servers.push(Server { round_trip: 1000.0, ..Server::new(&honest, 1e8) });
    let mut settings = Settings::default();
    settings.config.is_serving = true;
    let mut harness = Harness::new(settings, &honest, servers);
    harness.run_for(1.5);
    assert_eq!(harness.sent_notice.map(|it| it.hop_count), Some(0));
    for (server_index, hop_count) in hop_counts.iter().enumerate() {
        send_hop_counts(&mut harness, server_index, [*hop_count]);
    }
    harness.run_for(25.0);
    assert!(harness.sent_notice.is_some_and(|it| it.hop_count > 0));
    harness
}

#[test]
fn node_ends_the_echo_of_its_own_notice() {
    let mut harness = start_hold_origin(&[1]);
    send_hop_counts(&mut harness, 0, (3..=33).step_by(2));
    assert_eq!(harness.sent_notice, None);
}

/// The relay before this node returns its notice, as the nearest one, and then counts back to its own distance.
#[test]
fn echo_of_an_own_notice_does_not_end_that_of_a_distant_holder() {
    let mut harness = start_hold_origin(&[44]);
    send_hop_counts(&mut harness, 0, (1..44).step_by(2).chain([44]));
    assert_eq!(harness.sent_notice.map(|it| it.hop_count), Some(45));
}

/// The node and 17 relays start holds of their own, the nearest first. All but the last then end them in that order.
#[test]
#[should_panic(expected = "bug 277")]
fn holds_that_start_and_end_in_the_order_of_their_distance_do_not_end_a_farther_one() {
    let mut harness = start_hold_origin(&[0]);
    send_hop_counts(&mut harness, 0, 1..=16);
    assert!(harness.sent_notice.is_some(), "bug 277: the notice has ended");
}

/// The relay before this node holds too when the notice of a holder 44 hops away reaches it.
#[test]
#[should_panic(expected = "bug 277")]
fn echo_after_a_hold_of_the_next_relay_does_not_end_that_of_a_distant_holder() {
    let mut harness = start_hold_origin(&[0]);
    send_hop_counts(&mut harness, 0, (1..44).step_by(2).chain([44]));
    assert!(harness.sent_notice.is_some(), "bug 277: the notice has ended");
}

/// The neighbor has a hold of its own when the holder leaves, and then returns this node's notice.
#[test]
fn own_hold_of_a_neighbor_does_not_replace_that_of_a_lost_holder() {
    for hop_count in [0, 3] {
        let mut harness = start_hold_origin(&[hop_count, 0]);
        harness.servers[0].round_trip = 1000.0;
        harness.close_connections(0);
        send_hop_counts(&mut harness, 1, (0..60).step_by(2));
        assert_eq!(harness.sent_notice.map(|it| it.hop_count), Some(1), "hop_count {hop_count}");
    }
}

/// A relay holds 20 more blocks than the lost holder had, and leaves too.
#[test]
fn confirming_the_blocks_of_a_lost_holder_releases_none_of_a_lost_relay() {
    let held = Branch::new(120);
    let honest = held.create_fork(100, 0, 1, 0);
    let mut harness = start_after_a_lost_holder(&honest);
    let notice = HoldNotice { height: 0, hop_count: 1, unheld_height: 0, depth: 10 };
    harness.unix_seconds = 120;
    harness.servers.push(create_relay(&held, notice));
    list_all_servers(&mut harness);
    harness.run_for(5.0);
    harness.servers[1].round_trip = 1000.0;
    harness.close_connections(1);
    harness.servers.push(Server::new(&honest, 1e8));
    list_all_servers(&mut harness);
    harness.run_for(10.0);
    let status = harness.get_status();
    assert_eq!((status.main_tip.height, status.commit_limit), (120, 90));
}

/// The held blocks are too shallow for this node, and deep enough for a neighbor.
#[test]
fn peer_hold_that_delays_no_block_outlasts_a_restart() {
    let honest = Branch::new(105);
    let config = Config { confirmation_depth: 200, is_serving: true, ..create_config(0) };
    let settings = Settings { config: config.clone(), ..Settings::default() };
    let mut harness = Harness::new(settings, &honest, vec![create_holder(&honest)]);
    harness.run_for(5.0);
    let saved_hold_charges = harness.saved_hold_charges.clone();
    harness.restart_node(Config { saved_hold_charges, ..config }, 106);
    harness.run_for(10.0);
    assert_eq!(harness.coordinator.get_claims().max_body_height, 0);
}

/// A neighbor returns this node's notice. The synced peer stages 5 bodies above its committed height.
#[test]
#[should_panic(expected = "bug 484")]
fn echo_of_a_lost_holder_does_not_outlast_a_peer_that_stages_few_bodies() {
    let honest = Branch::new(105);
    let mut harness = start_after_a_lost_holder(&honest);
    let echo = HoldNotice { height: 0, hop_count: 2, unheld_height: 0, depth: 10 };
    let claim = Claim { last_body_height: Some(100), ..honest.create_claim() };
    harness
        .servers
        .extend([create_relay(&honest, echo), Server { claim, ..Server::new(&honest, 1e8) }]);
    list_all_servers(&mut harness);
    harness.run_for(0.3);
    harness.send_message(1, Message::Hold(Some(echo)));
    harness.send_message(2, Message::Hold(None));
    harness.run_to_height(90, 10.0);
    harness.run_for(35.0);
    assert_eq!(harness.get_status().committed.height, 95, "bug 484: no commit for 30 s");
}

/// The second peer has committed 5 held blocks through a node of release 0.3.0, and returns this node's notice.
#[test]
#[should_panic(expected = "bug 298")]
fn peer_that_has_committed_held_blocks_does_not_release_them() {
    let honest = Branch::new(105);
    let claim = Claim { last_body_height: Some(5), ..honest.create_claim() };
    let echo = Server { claim, round_trip: 0.5, ..Server::new(&honest, 1e8) };
    let mut harness = start_relay(&honest, vec![create_holder(&honest), echo]);
    assert_eq!(harness.get_status().commit_limit, 0);
    let notice = HoldNotice { height: 5, hop_count: 2, unheld_height: 5, depth: 10 };
    harness.send_message(1, Message::Hold(Some(notice)));
    harness.run_for(1.0);
    assert_eq!(harness.get_status().commit_limit, 0, "bug 298: the held blocks are released");
}

/// A checkpoint moves the holder to 50 blocks of a heavier chain. It has once rejected a third branch.
#[test]
fn lighter_branch_of_a_holder_is_no_rejection_without_an_invalid_held_block() {
    let held = Branch::new(105);
    let lighter = held.create_fork(5, 50, 1, 1);
    let mut harness = start_relay(&held, vec![create_holder(&held)]);
    harness.servers[0] = Server::new(&lighter, 1e8);
    report_invalid_block(&mut harness, &held.create_fork(5, 10, 1, 2));
    harness.send_message(0, Message::Claim(lighter.create_claim()));
    harness.send_message(0, Message::Hold(None));
    harness.run_for(10.0);
    assert_eq!(harness.get_status().commit_limit, 5);
}

#[test]
fn echo_of_a_notice_does_not_outlast_the_rejection_of_its_chain() {
    let honest = Branch::new(100);
    let invalid = honest.create_fork(5, 105, 1, 1);
    let echo = HoldNotice { height: 0, hop_count: 2, unheld_height: 0, depth: 10 };
    let mut harness =
        start_relay(&invalid, vec![create_holder(&invalid), create_relay(&invalid, echo)]);
    harness.servers[0] = Server::new(&honest, 1e8);
    harness.close_connections(0);
    report_invalid_block(&mut harness, &invalid);
    harness.run_for(2.0);
    assert_eq!(harness.get_status().commit_limit, 95);
    assert_eq!(harness.sent_notice.map(|it| it.height), Some(105));
}

/// The rewind removes the blocks up to 94, which the earlier holder had released.
#[test]
fn peer_hold_from_before_a_rewind_releases_no_block_of_another_chain() {
    let held = Branch::new(105);
    let notice = HoldNotice { height: 94, hop_count: 0, unheld_height: 0, depth: 10 };
    let rewound = held.create_fork(0, 105, 1, 1);
    let mut harness =
        Harness::new(Settings::default(), &rewound, vec![create_relay(&rewound, notice)]);
    let empty_record = harness.record.clone();
    harness.run_to_height(94, 5.0);
    harness.run_for(1.0);
    harness.servers[0] = create_relay(&held, HoldNotice { height: 0, hop_count: 1, ..notice });
    (harness.record, harness.honest) = (empty_record, held);
    let saved_hold_charges = harness.saved_hold_charges.clone();
    harness.restart_node(Config { saved_hold_charges, ..create_config(1) }, 1);
    harness.run_for(10.0);
    assert_eq!((harness.get_status().main_tip.height, harness.get_status().commit_limit), (105, 0));
}

/// The holder has served 15 blocks. A neighbor with a depth of 2 returns its notice, and has committed 13.
#[test]
fn notice_of_a_neighbor_with_a_smaller_depth_releases_no_shallow_block() {
    let held = Branch::new(105);
    let notices = [(5, 0, 10), (13, 2, 2)].map(|(height, hop_count, depth)| HoldNotice {
        height,
        hop_count,
        unheld_height: 0,
        depth,
    });
    let harness = start_relay(&held, notices.map(|it| create_relay(&held, it)).into());
    assert_eq!(harness.get_status().commit_limit, 5);
}
