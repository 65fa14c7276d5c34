//! A node whose executor validates blocks ahead of their commit, as a sidecar's full node does.

use std::rc::Rc;

use chainsync_core::wire::Message;
use chainsync_core::{BlockId, Config, Event, Reload, SigningKey, UnconfirmedProgress, Work};

use crate::chain::{BODY_LENGTH, Branch};
use crate::harness::{Harness, Reply, Server, Settings, build_reply, build_short_reply};

const FORK_HEIGHT: u64 = 60;

fn format_address(index: usize) -> String {
    format!("192.0.2.255:{index}")
}

/// Returns the config of a node with two peers, which are the sources of a signer.
fn create_config(is_signer: bool) -> Config {
    let mut config = Settings::default().config;
    config.addresses = (0..2).map(format_address).collect();
    if is_signer {
        let key = SigningKey::from_secret(&[1; 32]);
        config.anchor.signers = [key.public_key()].into();
        (config.signing_key, config.sources) = (Some(key), config.addresses.clone());
    }
    config
}

fn start_node(config: &Config, honest: &Rc<Branch>, servers: Vec<Server>) -> Harness {
    let settings = Settings { config: config.clone(), ..Settings::default() };
    let mut harness = Harness::new(settings, honest, servers);
    harness.coordinator.require_validation();
    harness
}

fn restart_node(harness: &mut Harness, config: &Config) {
    harness.restart_node(config.clone(), harness.get_status().main_tip.height + 1);
    harness.coordinator.require_validation();
}

fn send_event(harness: &mut Harness, event: Event) {
    harness.coordinator.handle_event(harness.read_clocks(), event).unwrap();
}

fn validate_blocks(harness: &mut Harness, branch: &Branch, height: u64) {
    let block = BlockId { height, hash: branch.hashes[height as usize] };
    let (work, awaited_height) = (Work::from(height + 1), height + 1);
    send_event(harness, Event::Validated { block, work, awaited_height });
}

fn reject_block(harness: &mut Harness, branch: &Branch, height: u64) {
    let block = BlockId { height, hash: branch.hashes[height as usize] };
    send_event(harness, Event::ExecutionRejected { block, reason: "invalid".into() });
}

fn stop_server(harness: &mut Harness, index: usize) {
    harness.servers[index].round_trip = f64::INFINITY;
    harness.close_connections(index);
}

fn replace_chain(harness: &mut Harness, index: usize, branch: &Rc<Branch>) {
    harness.servers[index] = Server::new(branch, 1e8);
    harness.send_message(index, Message::Claim(branch.create_claim()));
    harness.run_for(5.0);
}

/// Returns the honest chain, and a heavier fork whose first 30 blocks are valid.
fn create_chains() -> (Rc<Branch>, Rc<Branch>) {
    let honest = Branch::new(100);
    let forged = honest.create_fork(FORK_HEIGHT, 110, 1, 1);
    (honest, forged)
}

#[test]
fn rival_outlives_its_peer_a_restart_and_the_rejection_of_the_heavier_branch() {
    for case in 0..8 {
        let [is_signer, is_lost_first, has_restart] = [1, 2, 4].map(|bit| case & bit > 0);
        let ((honest, forged), config) = (create_chains(), create_config(is_signer));
        let servers = [&honest, &Branch::new(FORK_HEIGHT)].map(|it| Server::new(it, 1e8));
        let mut harness = start_node(&config, &honest, servers.into());
        harness.run_for(5.0);
        if is_lost_first {
            stop_server(&mut harness, 0);
        }
        replace_chain(&mut harness, 1, &forged);
        stop_server(&mut harness, 0);
        if has_restart {
            restart_node(&mut harness, &config);
        }
        validate_blocks(&mut harness, &forged, 90);
        harness.run_for(40.0);
        reject_block(&mut harness, &forged, 91);
        harness.run_for(40.0);
        let status = harness.get_status();
        assert_eq!(status.committed.height, FORK_HEIGHT, "case {case}");
        assert_eq!(status.stall_reason, Some(honest.create_stall(FORK_HEIGHT)));
        harness.close_connections(0);
        replace_chain(&mut harness, 0, &honest);
        harness.run_for(20.0);
        validate_blocks(&mut harness, &honest, 91);
        harness.run_to_height(81, 30.0);
    }
}

#[test]
fn checkpoint_or_removal_of_its_source_ends_a_lost_rival() {
    for is_signer in [false, true] {
        let ((lighter, honest), mut config) = (create_chains(), create_config(is_signer));
        let servers = [&lighter, &honest].map(|it| Server::new(it, 1e8));
        let mut harness = start_node(&config, &honest, servers.into());
        harness.run_for(5.0);
        stop_server(&mut harness, 0);
        validate_blocks(&mut harness, &honest, 90);
        harness.run_for(40.0);
        assert_eq!(harness.get_status().committed.height, FORK_HEIGHT);
        config.anchor.checkpoints.insert(61, honest.hashes[61]);
        let event = match is_signer {
            true => Event::from(Reload::from_sources(vec![format_address(1)])),
            false => Event::from(Reload::new(config.addresses, config.anchor)),
        };
        send_event(&mut harness, event);
        harness.run_to_height(80, 30.0);
        harness.run_for(if is_signer { 0.0 } else { 0.1 });
        assert!(harness.record.chain_records.iter().all(|it| it.work == Work::from(111)));
    }
}

#[test]
fn lost_rival_that_has_an_invalid_block_stops_no_commit() {
    let ((honest, forged), config) = (create_chains(), create_config(false));
    let servers = [&honest, &forged].map(|it| Server::new(it, 1e8));
    let mut harness = start_node(&config, &honest, servers.into());
    harness.run_for(5.0);
    replace_chain(&mut harness, 1, &forged.create_fork(70, 115, 1, 2));
    assert!(harness.get_status().chain_records.iter().any(|it| it.fork.shared_height == 70));
    reject_block(&mut harness, &forged, 65);
    harness.run_for(5.0);
    validate_blocks(&mut harness, &honest, 80);
    harness.run_to_height(70, 30.0);
}

fn create_withholding_server(branch: &Rc<Branch>) -> Server {
    let branch = branch.clone();
    Server::new(&branch, 1e8).with_script(move |_, request| match request {
        Message::GetBodies { .. } => Vec::new(),
        _ => vec![(0.0, build_reply(&branch, request))],
    })
}

/// Server 1 announces block 100 and withholds its body, and server 0 then has a rival. Returns whether the
/// node has that rival 10 s later, if its executor takes `max_count` unconfirmed blocks.
fn run_tie_without_a_body(config: Config, max_count: u64) -> bool {
    let (honest, parent) = (Branch::new(100), Branch::new(99));
    let servers = (0..2).map(|_| Server::new(&parent, 1e8)).collect();
    let mut harness = Harness::new(Settings { config, ..Settings::default() }, &honest, servers);
    harness.run_for(5.0);
    let progress = UnconfirmedProgress { max_count, executed: None, has_pending_blocks: false };
    send_event(&mut harness, Event::UnconfirmedProgress(progress));
    if max_count > 0 {
        // Such an executor finalizes block 90 only after a block 100.
        harness.max_executed_height = 89;
    }
    let fork = parent.create_fork(99, 100, 1, 1);
    harness.servers[1] = create_withholding_server(&fork);
    harness.send_message(1, Message::Claim(fork.create_claim()));
    harness.run_for(0.5);
    assert_eq!(harness.get_status().main_tip.hash, fork.hashes[100]);
    harness.servers[0] = Server::new(&honest, 1e8);
    harness.send_message(0, Message::Claim(honest.create_claim()));
    harness.run_for(10.0);
    let status = harness.get_status();
    (status.main_tip.hash, status.downloaded_height) == (honest.hashes[100], 100)
}

/// Bug 9004. The executor takes unconfirmed blocks, as the ledger does.
#[test]
fn node_that_executes_unconfirmed_blocks_gives_up_a_tied_block_without_a_body() {
    for is_signer in [false, true] {
        assert!(run_tie_without_a_body(create_config(is_signer), 100), "is_signer: {is_signer}");
    }
}

#[test]
#[should_panic(expected = "bug 9005")]
fn signer_with_the_built_in_executor_gives_up_a_tied_block_without_a_body() {
    assert!(run_tie_without_a_body(create_config(true), 0), "bug 9005: the tip has no body");
}

/// The honest peer announces its tied block last, and sends the body in `body_seconds`.
#[test]
fn honest_tied_block_arrives_in_time_behind_withheld_ones() {
    for (liar_count, delay, body_seconds) in
        [(4, 0.5, 1.0), (4, 100.0, 1.0), (16, 0.5, 0.2), (1, 0.5, 8.0)]
    {
        let (honest, parent) = (Branch::new(100), Branch::new(99));
        let servers = (0..=liar_count).map(|_| Server::new(&parent, 1e8)).collect();
        let mut harness = start_node(&create_config(false), &honest, servers);
        harness.run_for(5.0);
        validate_blocks(&mut harness, &honest, 99);
        for index in 1..=liar_count {
            let fork = parent.create_fork(99, 100, 1, index as u64);
            harness.servers[index] = create_withholding_server(&fork);
            harness.send_message(index, Message::Claim(fork.create_claim()));
        }
        harness.run_for(delay);
        let (branch, rate) = (honest.clone(), BODY_LENGTH as f64 / body_seconds);
        harness.servers[0] = Server::new(&honest, 1e8).with_script(move |_, request| {
            let rate = if matches!(request, Message::GetBodies { .. }) { rate } else { 1e8 };
            vec![(0.0, Reply::SetRate(rate)), (0.0, build_reply(&branch, request))]
        });
        harness.send_message(0, Message::Claim(honest.create_claim()));
        harness.run_for(25.0);
        assert_eq!(harness.get_status().downloaded_height, 100, "{liar_count} liars, {delay} s");
    }
}

/// Each server announces its own block 100, in order, and is `(body_seconds, stop_seconds)`: it sends the
/// body at the rate for `body_seconds`, and stops after `stop_seconds`. Returns the time until a body is complete.
fn measure_tie_duration(transfers: &[(f64, Option<f64>)]) -> f64 {
    let (honest, parent) = (Branch::new(100), Branch::new(99));
    let servers = transfers.iter().map(|_| Server::new(&parent, 1e8)).collect();
    let mut harness = start_node(&create_config(false), &honest, servers);
    harness.run_for(5.0);
    validate_blocks(&mut harness, &honest, 99);
    for (index, &(body_seconds, stop_seconds)) in transfers.iter().enumerate() {
        let fork = parent.create_fork(99, 100, 1, index as u64 + 1);
        let claim = fork.create_claim();
        harness.servers[index] = Server::new(&fork, 1e8).with_script(move |_, request| {
            let is_body = matches!(request, Message::GetBodies { .. });
            let rate = if is_body { BODY_LENGTH as f64 / body_seconds } else { 1e8 };
            vec![(0.0, Reply::SetRate(rate)), (0.0, build_reply(&fork, request))]
        });
        if let Some(stop_seconds) = stop_seconds {
            harness.servers[index].max_sent_length =
                (BODY_LENGTH as f64 * stop_seconds / body_seconds) as usize;
        }
        harness.send_message(index, Message::Claim(claim));
        harness.run_for(0.1);
    }
    let mut duration = 0.1 * transfers.len() as f64;
    while harness.get_status().downloaded_height < 100 && duration < 100.0 {
        harness.run_for(0.1);
        duration += 0.1;
    }
    duration
}

/// Bug 9703.
#[test]
fn tied_body_that_is_arriving_is_not_discarded() {
    for body_seconds in [8.0, 14.0, 19.0] {
        let duration = measure_tie_duration(&[(body_seconds, None); 2]);
        assert!(duration < body_seconds + 1.0, "{duration} s for a body of {body_seconds} s");
    }
}

#[test]
fn liars_that_send_part_of_a_tied_body_keep_the_progress_promise() {
    let (dripping, stopping) = ((100.0, None), (19.0, Some(18.0)));
    for transfers in [
        vec![dripping, (19.0, None)],
        vec![(19.0, None), dripping],
        vec![(19.0, None), stopping],
        vec![stopping, (8.0, None)],
        [vec![dripping; 16], vec![(0.2, None)]].concat(),
        [vec![(7.0, Some(6.5)); 4], vec![(1.0, None)]].concat(),
        [vec![(4.5, Some(4.0)); 16], vec![(0.2, None)]].concat(),
    ] {
        let duration = measure_tie_duration(&transfers);
        assert!(duration < 30.0, "{duration} s for {transfers:?}");
    }
}

#[test]
#[should_panic(expected = "bug 9703")]
fn slow_tied_body_arrives_in_time_behind_one_that_stops_near_its_end() {
    let duration = measure_tie_duration(&[(19.0, Some(18.0)), (14.0, None)]);
    assert!(duration < 35.0, "the second body was discarded: {duration} s");
    assert!(duration < 30.0, "bug 9703: the body arrives after {duration} s");
}

#[test]
#[should_panic(expected = "bug 9992")]
fn slow_body_arrives_in_time_among_four_honest_tied_blocks() {
    let duration = measure_tie_duration(&[(19.0, None); 4]);
    assert!(duration < 100.0, "no body arrives");
    assert!(duration < 30.0, "bug 9992: the body arrives after {duration} s");
}

#[test]
fn claim_above_the_valid_work_holds_commits_until_it_is_proven() {
    for is_signer in [false, true] {
        let (honest, forged) = create_chains();
        let distant = Server { round_trip: 1.0, ..Server::new(&honest, 1e8) };
        let servers = vec![distant, Server::new(&forged, 1e8)];
        let mut harness = start_node(&create_config(is_signer), &honest, servers);
        harness.run_for(0.5);
        validate_blocks(&mut harness, &forged, 90);
        harness.run_for(40.0);
        let status = harness.get_status();
        assert_eq!(
            (status.validation.unwrap().valid_height, status.committed.height),
            (90, FORK_HEIGHT)
        );
        reject_block(&mut harness, &forged, 91);
        harness.run_for(10.0);
        validate_blocks(&mut harness, &honest, 100);
        harness.run_to_height(90, 20.0);
    }
}

#[test]
fn unproven_claim_above_the_valid_work_keeps_the_progress_promise() {
    let (lighter, honest) = create_chains();
    let servers = vec![
        Server::new(&lighter, 1e8)
            .with_script(move |_, request| vec![(2.0, build_short_reply(&lighter, request, 1))]),
        Server::new(&honest, 1e8),
    ];
    let mut harness = start_node(&create_config(false), &honest, servers);
    harness.run_for(0.5);
    validate_blocks(&mut harness, &honest, 90);
    harness.run_to_height(80, 29.5);
}

#[test]
fn lost_rival_ends_when_its_invalid_block_returns_under_another_tip() {
    reject_returning_branch(false);
}

#[test]
fn lost_rival_ends_when_its_invalid_block_returns_after_a_restart() {
    reject_returning_branch(true);
}

/// The first rival has samples at heights 68 and 76, and shares only up to 75.
#[test]
fn removal_ends_a_lost_rival_whose_samples_miss_its_invalid_block() {
    let ((honest, forged), config) = (create_chains(), create_config(false));
    let other = honest.create_fork(FORK_HEIGHT, 111, 1, 2);
    let servers = [&honest, &forged].map(|it| Server::new(it, 1e8));
    let mut harness = start_node(&config, &honest, servers.into());
    harness.run_for(5.0);
    replace_chain(&mut harness, 1, &other);
    for branch in [forged.create_fork(75, 113, 1, 3), other] {
        replace_chain(&mut harness, 1, &branch);
        reject_block(&mut harness, &branch, 70);
        harness.run_for(1.0);
    }
    harness.run_for(10.0);
    validate_blocks(&mut harness, &honest, 100);
    harness.run_for(30.0);
    let status = harness.get_status();
    assert_eq!(status.stall_reason, Some(forged.create_stall(FORK_HEIGHT)));
    send_event(&mut harness, Event::RemoveChainRecord(status.chain_records[0].tip));
    harness.run_to_height(90, 30.0);
}

fn reject_returning_branch(has_restart: bool) {
    let ((honest, forged), config) = (create_chains(), create_config(false));
    let other = honest.create_fork(FORK_HEIGHT, 111, 1, 2);
    let servers = [&honest, &forged].map(|it| Server::new(it, 1e8));
    let mut harness = start_node(&config, &honest, servers.into());
    harness.run_for(5.0);
    replace_chain(&mut harness, 1, &other);
    if has_restart {
        restart_node(&mut harness, &config);
    }
    for branch in [forged.create_fork(109, 113, 1, 3), other] {
        replace_chain(&mut harness, 1, &branch);
        reject_block(&mut harness, &branch, 70);
        harness.run_for(1.0);
    }
    harness.run_for(10.0);
    validate_blocks(&mut harness, &honest, 100);
    harness.run_to_height(90, 30.0);
}

#[test]
fn stored_chain_of_a_removed_source_is_no_rival() {
    let ((honest, forged), config) = (create_chains(), create_config(true));
    let servers = [&honest, &forged].map(|it| Server::new(it, 1e8));
    let mut harness = start_node(&config, &honest, servers.into());
    harness.run_for(5.0);
    restart_node(&mut harness, &config);
    harness.run_for(5.0);
    replace_chain(&mut harness, 1, &honest.create_fork(FORK_HEIGHT, 111, 1, 2));
    send_event(&mut harness, Event::from(Reload::from_sources(vec![format_address(0)])));
    harness.run_for(10.0);
    validate_blocks(&mut harness, &honest, 100);
    harness.run_to_height(90, 30.0);
}

/// Runs single steps until the commit record satisfies `is_expected`.
#[track_caller]
fn run_until_recorded(harness: &mut Harness, is_expected: impl Fn(&Harness) -> bool) {
    let is_recorded = (0..100_000).any(|_| {
        harness.run_for(0.01);
        is_expected(harness)
    });
    assert!(is_recorded, "{:?}", harness.record);
}

#[test]
fn rival_ends_in_the_record_that_marks_its_block() {
    let ((honest, forged), config) = (create_chains(), create_config(false));
    let servers = [&honest, &forged].map(|it| Server::new(it, 1e8));
    let mut harness = start_node(&config, &honest, servers.into());
    harness.run_for(5.0);
    replace_chain(&mut harness, 1, &forged.create_fork(70, 115, 1, 2));
    reject_block(&mut harness, &forged, 65);
    run_until_recorded(&mut harness, |it| !it.record.invalid_blocks.is_empty());
    restart_node(&mut harness, &config);
    harness.run_for(5.0);
    validate_blocks(&mut harness, &honest, 100);
    harness.run_to_height(90, 30.0);
}

/// The kill interrupts the copy of the winning branch into the main log.
#[test]
fn winning_rival_ends_with_its_rejection_after_a_restart() {
    let (honest, mut config) = (Branch::new(40_000), create_config(false));
    config.staging_quota = 100 * BODY_LENGTH as u64;
    let forged = honest.create_fork(FORK_HEIGHT, 40_010, 1, 1);
    let servers = [&honest, &Branch::new(FORK_HEIGHT)].map(|it| Server::new(it, 1e8));
    let mut harness = start_node(&config, &honest, servers.into());
    harness.run_for(5.0);
    harness.servers[1] = Server::new(&forged, 1e8);
    harness.send_message(1, Message::Claim(forged.create_claim()));
    run_until_recorded(&mut harness, |it| {
        let tip = it.get_status().main_tip;
        tip.height > FORK_HEIGHT
            && forged.hashes[tip.height as usize] == tip.hash
            && it.record.chain_records.iter().any(|rival| rival.work == Work::from(40_001))
    });
    let height = harness.get_status().main_tip.height;
    assert!(height < 40_000, "the copy is complete");
    (0..2).for_each(|index| stop_server(&mut harness, index));
    restart_node(&mut harness, &config);
    harness.run_for(1.0);
    reject_block(&mut harness, &forged, height);
    harness.run_for(1.0);
    assert_eq!(
        Vec::from_iter(harness.record.chain_records.iter().map(|it| it.work)),
        [Work::from(40_001)]
    );
}

/// The executor reports its work with its first poll, and a position only after a flush.
#[test]
fn pruned_node_limits_its_download_while_the_executor_may_have_the_blocks() {
    let honest = Branch::new(3000);
    for (retain_blocks, executor_height, is_limited) in [
        (Some(10), None, true),
        (Some(10), Some(3000), true),
        (Some(10), Some(0), false),
        (None, Some(3000), false),
    ] {
        let config = Config { retain_blocks, ..create_config(false) };
        let servers = [&honest; 2].map(|it| Server::new(it, 1e9));
        let mut harness = start_node(&config, &honest, servers.into());
        if let Some(work) = executor_height.map(|height: u64| Work::from(height + 1)) {
            let block = BlockId { height: 0, hash: honest.hashes[0] };
            send_event(&mut harness, Event::Validated { block, work, awaited_height: 1 });
        }
        harness.run_for(5.0);
        let height = harness.get_status().downloaded_height;
        let expected = if is_limited { 1..=256 } else { 3000..=3000 };
        assert!(expected.contains(&height), "{height} with {retain_blocks:?}, {executor_height:?}");
        // The executor may be on another branch, which it leaves only with all bodies.
        harness.run_for(10.0);
        assert_eq!(harness.get_status().downloaded_height, 3000);
    }
}

/// The honest peer leaves. A liar then proves `fork_count` heavier chains that share their first block,
/// which is invalid, and at last a lighter valid one. Returns the committed height.
fn commit_after_invalid_forks(fork_count: u64) -> u64 {
    let ((honest, invalid), config) = (create_chains(), create_config(false));
    let servers = [&honest, &Branch::new(FORK_HEIGHT)].map(|it| Server::new(it, 1e8));
    let mut harness = start_node(&config, &honest, servers.into());
    // The headers then need no majority.
    harness.run_for(25.0);
    validate_blocks(&mut harness, &honest, FORK_HEIGHT + 10);
    harness.run_to_height(FORK_HEIGHT, 5.0);
    stop_server(&mut harness, 0);
    for index in 0..fork_count {
        let fork = invalid.create_fork(FORK_HEIGHT + 1, 102 + index, 1, 10 + index);
        harness.unix_seconds = fork.get_tip_height();
        harness.close_connections(1);
        replace_chain(&mut harness, 1, &fork);
        harness.run_for(15.0);
        assert_eq!(Some(&harness.get_status().main_tip.hash), fork.hashes.last());
    }
    reject_block(&mut harness, &invalid, FORK_HEIGHT + 1);
    let lighter = honest.create_fork(FORK_HEIGHT, 95, 1, 2);
    (harness.honest, harness.unix_seconds) = (lighter.clone(), 100);
    harness.close_connections(1);
    replace_chain(&mut harness, 1, &lighter);
    harness.run_for(20.0);
    validate_blocks(&mut harness, &lighter, 95);
    harness.run_for(40.0);
    assert_eq!(Some(&harness.get_status().main_tip.hash), lighter.hashes.last());
    harness.get_status().committed.height
}

#[test]
fn rival_outlives_as_many_invalid_forks_as_there_are_records() {
    assert_eq!(commit_after_invalid_forks(32), FORK_HEIGHT);
}

#[test]
fn rival_outlives_more_invalid_forks_than_there_are_records() {
    assert_eq!(commit_after_invalid_forks(40), FORK_HEIGHT, "the lighter chain is committed");
}
