//! An honest proof starts after the hold has released a fork, or outlasts the deadline.

use std::time::Duration;

use chainsync_sim::chaos::{Profile, run_profile_seed};
use chainsync_sim::{Fault, NodeFault, Rule, Violation, create_address};

use crate::fixture::{Fixture, MAJORITY_MODES, PROTOCOLS, describe_chain};

fn restart_node(fixture: &mut Fixture) {
    fixture.apply_fault(fixture.node_host, Fault::SetDown(true));
    fixture.apply_fault(fixture.node_host, Fault::SetDown(false));
}

/// Returns the seconds until `height` is committed. Safety wins in these runs, so the gap has
/// `timeout` in place of the progress promise. The simulator fails on a forged commit.
#[track_caller]
pub(crate) fn wait_for_commit(fixture: &mut Fixture, height: u64, timeout: f64) -> f64 {
    let mut seconds = 0.0;
    while fixture.world.nodes()[0].get_committed().height < height {
        assert!(seconds < timeout, "{:?}", fixture.status());
        fixture.run_for(0.5);
        seconds += 0.5;
    }
    seconds
}

/// Panics with `failure`, and names bug 513 only if that is the gap above the forks at height 1000.
#[track_caller]
pub(crate) fn report_contest_gap(failure: &str) -> ! {
    assert!(failure.contains("no commit above height 1000 for 30"), "{failure}");
    panic!("bug 513: no commit above height 1000 for 30 s: {failure}");
}

#[test]
fn honest_peer_that_connects_just_before_the_deadline_gets_its_time() {
    for (set_mode, awaits_majority) in MAJORITY_MODES.into_iter().zip([false, true]) {
        for (protocol, bandwidth, last_start) in
            [("native", "150kB/s", "22s"), ("bitcoin", "120kB/s", "20s")]
        {
            for start in ["10s", "19s", last_start] {
                let honest =
                    format!("behavior = 'honest', bandwidth = '{bandwidth}', start_at = '{start}'");
                let groups = [&honest, "behavior = 'fork', fork_height = 1, fork_blocks = 7000"];
                let chain = describe_chain(protocol, 10_000, "200B");
                println!("{protocol} from {start}");
                let mut fixture =
                    Fixture::with_setup(&chain, "anchor_height = 100", &groups, set_mode);
                if awaits_majority {
                    wait_for_commit(&mut fixture, 1, 30.0);
                }
                wait_for_commit(&mut fixture, 2, if awaits_majority { 30.0 } else { 45.0 });
            }
        }
    }
}

/// Its first reply takes 4 s, so only a part of it has arrived by the deadline.
#[test]
fn honest_peer_whose_first_reply_ends_after_the_deadline_gets_its_time() {
    for (set_mode, timeout) in MAJORITY_MODES.into_iter().zip([21.5, 30.0]) {
        let groups = [
            "behavior = 'honest', bandwidth = '41kB/s', start_at = '21s'",
            "behavior = 'fork', fork_height = 1, fork_blocks = 6300",
        ];
        let chain = describe_chain("bitcoin", 9000, "200B");
        let mut fixture = Fixture::with_setup(&chain, "anchor_height = 100", &groups, set_mode);
        fixture.run_for(23.5);
        assert_eq!(fixture.status().peer_count, 2);
        wait_for_commit(&mut fixture, 2, timeout);
    }
}

/// 16 liars with `fork_blocks` each share a link that carries the honest headers in about 2.5 s.
fn create_flood(protocol: &str, fork_blocks: u64) -> Fixture {
    let create_liar = |index| {
        format!(
            "behavior = 'fork', fork_height = {index}, fork_blocks = {fork_blocks}, \
             inflate_claim = true, start_at = '2s'"
        )
    };
    let liars: Vec<_> = (2..18).map(create_liar).collect();
    let mut groups = vec![
        "behavior = 'honest', start_at = '2s'",
        "behavior = 'fork', fork_height = 1, fork_blocks = 14000",
    ];
    groups.extend(liars.iter().map(String::as_str));
    let downlink = if protocol == "native" { "2MB/s" } else { "600kB/s" };
    let node = format!("anchor_height = 13000, downlink = '{downlink}'");
    Fixture::new(&describe_chain(protocol, 20_000, "200B"), &node, &groups)
}

#[test]
fn liars_that_fill_the_link_only_delay_the_honest_chain() {
    for protocol in PROTOCOLS {
        let mut fixture = create_flood(protocol, 19_000);
        println!("{protocol}: {} s", wait_for_commit(&mut fixture, 20, 60.0));
    }
}

/// The forks have 380 MB of headers. With the 200 MB of bodies, those take 46 s of the link.
#[test]
fn wait_for_forks_with_most_of_the_work_is_a_stall_that_ends_with_their_headers() {
    let groups = [
        "count = 34, behavior = 'honest', total_bandwidth = '200Mbit/s', bandwidth_skew = 1.0",
        "count = 16, behavior = 'fork', fork_height = 1000, fork_blocks = 95000, \
         inflate_claim = true, bandwidth = '500Mbit/s'",
    ];
    let chain = describe_chain("native", 100_000, "2kB");
    let mut fixture = Fixture::with_setup(&chain, "downlink = '100Mbit/s'", &groups, |setup| {
        setup.checks_every_step = false;
    });
    assert!(fixture.run_to_height(1) < 10.0);
    fixture.run_to_height(1000);
    fixture.run_for(26.0);
    assert_eq!(fixture.get_stall_code(), Some("header_unavailable"));
    println!("gap of {} s", 26.0 + wait_for_commit(&mut fixture, 1001, 34.0));
    fixture.run_to_height(99_990);
}

/// The forks have 380 MB of headers, and the honest chain has 825 MB.
#[test]
fn forks_with_most_of_the_work_take_the_link_only_for_one_copy() {
    let groups = [
        "count = 8, behavior = 'honest', bandwidth = '25Mbit/s'",
        "count = 16, behavior = 'fork', fork_height = 1000, fork_blocks = 95000, inflate_claim = true",
    ];
    let chain = describe_chain("native", 100_000, "8kB");
    let mut fixture = Fixture::with_setup(&chain, "downlink = '50Mbit/s'", &groups, |setup| {
        setup.checks_every_step = false;
    });
    let seconds = wait_for_commit(&mut fixture, 1001, 193.0) + fixture.run_to_height(99_990);
    let efficiency = (380e6 + 825e6) / 6.25e6 / seconds;
    println!("{seconds} s");
    assert!(efficiency > 0.85, "efficiency {efficiency}");
}

#[test]
fn restart_does_not_end_the_hold_of_a_proof_that_liars_slow_down() {
    let mut fixture = create_flood("native", 19_000);
    for _ in 0..6 {
        fixture.run_for(28.0);
        restart_node(&mut fixture);
    }
    wait_for_commit(&mut fixture, 20, 70.0);
}

#[test]
fn liars_with_a_quarter_of_the_work_keep_the_progress_promise() {
    for protocol in PROTOCOLS {
        create_flood(protocol, 5000).run_to_height(20);
    }
}

/// Together the honest peers need over 13 s, so no process sees their end.
#[test]
fn restarts_never_use_up_the_hold_of_peers_that_share_a_proof() {
    let groups = [
        "behavior = 'fork', fork_height = 100, fork_blocks = 98000",
        "count = 12, behavior = 'honest', bandwidth = '160kB/s'",
    ];
    let chain = describe_chain("native", 100_000, "200B");
    let node = "anchor_height = 10, memory_budget = '2GB'";
    let mut fixture = Fixture::with_setup(&chain, node, &groups, |setup| {
        setup.peers.iter_mut().for_each(|peer| peer.1.round_trip = Duration::from_millis(200));
        setup.peers[0].1.round_trip = Duration::from_millis(2);
    });
    for _ in 0..8 {
        fixture.run_for(10.0);
        restart_node(&mut fixture);
    }
    fixture.run_to_height(101);
}

/// The clock is ahead, so the last blocks that pass the work rule have a low work rate above them.
#[test]
fn restart_or_new_anchor_does_not_repeat_the_wait_for_a_low_work_rate() {
    let add_checkpoint = |fixture: &mut Fixture| {
        let checkpoint = fixture.tree.honest_branches()[0].get_id(5);
        fixture.apply_node_fault(NodeFault::AddCheckpoint(checkpoint));
    };
    for interrupt in [restart_node, add_checkpoint] {
        let chain = describe_chain("native", 2000, "200B");
        let mut fixture = Fixture::new(&chain, "anchor_height = 10", &["behavior = 'honest'"]);
        let seconds = 200 * fixture.tree.rules().chain.block_interval().as_secs();
        fixture.apply_node_fault(NodeFault::SetClockOffset(seconds as i64));
        fixture.run_for(3.0);
        let height = fixture.status().committed.height;
        fixture.run_for(17.0);
        interrupt(&mut fixture);
        fixture.run_for(3.0);
        assert_eq!(fixture.status().committed.height, height);
        wait_for_commit(&mut fixture, height + 1, 3.0);
    }
}

/// In this seed, a stalled signer catches up while a liar's longer claim is open.
#[test]
fn pending_claim_does_not_end_a_stall() {
    run_profile_seed(Profile::Signers, 910_017).unwrap();
}

#[test]
fn earlier_rate_of_the_link_does_not_hide_that_liars_fill_it() {
    let mut fixture = create_flood("native", 19_000);
    fixture.run_for(10.0);
    fixture.apply_fault(fixture.node_host, Fault::SetDownlink(4e5));
    wait_for_commit(&mut fixture, 20, 240.0);
}

/// In these seeds, quarter-rate miners send each header as they find it, or connect just before the
/// deadline; a fork's first reply takes 20 s; and cheap headers have the work of genesis.
#[test]
fn forks_with_little_work_keep_the_progress_promise() {
    for (profile, seed) in [
        (Profile::QuarterRate, 54_000_270),
        (Profile::QuarterRate, 54_000_553),
        (Profile::Compound, 62_001_436),
        (Profile::Mixed, 57_000_058),
    ] {
        assert_eq!(run_profile_seed(profile, seed).err(), None, "seed {seed}");
    }
}

/// Returns two nodes. The first lists an honest peer and a forger, and the second only the first.
fn create_relay(protocol: &str, honest_keys: &str, fork_rate: &str, round_trip_ms: u64) -> Fixture {
    let honest = format!("behavior = 'honest', {honest_keys}");
    let fork =
        format!("behavior = 'fork', fork_height = 1, fork_blocks = 290, bandwidth = '{fork_rate}'");
    let chain = describe_chain(protocol, 300, "200B").replace("depth = 10", "depth = 250");
    Fixture::with_setup(&chain, "anchor_height = 1, count = 2", &[&honest, &fork], |setup| {
        setup.peers[0].1.round_trip = Duration::from_millis(round_trip_ms);
        for (index, hosts) in [0..2, 2..3].into_iter().enumerate() {
            let addresses = hosts.map(|host| create_address(host).to_string());
            setup.nodes[index].0.config.addresses = addresses.collect();
        }
    })
}

/// A slow forger's bodies are relayed before its fork is deep enough to be held. With the long round
/// trip, the fork is complete before the honest handshake. At the restart, the fork is stored.
#[test]
fn node_behind_a_holding_node_commits_no_held_block() {
    for (protocol, honest_rate, slow_rate) in
        [("native", "5kB/s", "40kB/s"), ("bitcoin", "2kB/s", "20kB/s")]
    {
        for case @ (fork_rate, round_trip_ms, restarts) in [
            ("10MB/s", 40, false),
            (slow_rate, 40, false),
            ("10MB/s", 600, false),
            ("10MB/s", 40, true),
        ] {
            let honest_keys = format!("bandwidth = '{honest_rate}'");
            let mut fixture = create_relay(protocol, &honest_keys, fork_rate, round_trip_ms);
            fixture.run_for(5.0);
            if restarts {
                restart_node(&mut fixture);
            }
            // The honest bodies take over 30 s, and a Bitcoin client gets no header before its body.
            fixture.run_for(if restarts || round_trip_ms > 40 { 100.0 } else { 65.0 });
            let (committed, expected) = (
                fixture.world.nodes()[1].get_committed(),
                fixture.tree.honest_branches()[0].get_id(50),
            );
            assert_eq!(committed, expected, "{protocol} {case:?}");
        }
    }
}

/// In this seed, the honest proof waits behind the deep fork until the first deadline has passed.
#[test]
fn checkpoint_that_ends_a_deep_fork_sets_a_new_deadline() {
    let result = run_profile_seed(Profile::Slowest, 64_010_073);
    assert_eq!(result.map(|it| it.exposed_seed_count), Ok(1));
}

/// Returns a node that needs more depth than a fork has, and a second one that lists only the first.
fn create_deeper_relay(honest_keys: &str) -> Fixture {
    let honest = format!("behavior = 'honest', bandwidth = '5kB/s', {honest_keys}");
    let groups = [&honest, "behavior = 'fork', fork_height = 1, fork_blocks = 280"];
    let chain = describe_chain("native", 300, "200B");
    Fixture::with_setup(&chain, "anchor_height = 1, count = 2", &groups, |setup| {
        setup.nodes[0].0.config.confirmation_depth = 290;
        setup.nodes[1].0.config.addresses = vec![create_address(2).to_string()];
    })
}

/// With the later start, both nodes get for 10 s what they would get if the fork were the honest chain.
#[test]
fn node_with_a_smaller_depth_commits_no_fork_that_its_peer_has_relayed() {
    for start in ["0s", "10s"] {
        let mut fixture = create_deeper_relay(&format!("start_at = '{start}'"));
        fixture.run_for(60.0);
        let expected = fixture.tree.honest_branches()[0].get_id(10);
        assert_eq!(fixture.world.nodes()[1].get_committed(), expected, "start_at {start}");
    }
}

/// The first node has all honest headers, and holds them for a dripping liar. The second node lists
/// the first and `second_liar`. Returns the seconds until the second commits an honest block above 1.
fn run_behind_a_holding_node(protocol: &str, second_liar: &str) -> Result<f64, Violation> {
    let groups = ["behavior = 'honest'", DRIPPING_LIAR, second_liar];
    let chain = describe_chain(protocol, 3000, "200B");
    let mut fixture =
        Fixture::with_setup(&chain, "anchor_height = 1, count = 2", &groups, |setup| {
            for (index, hosts) in [0..2, 2..4].into_iter().enumerate() {
                let addresses = hosts.map(|host| create_address(host).to_string());
                setup.nodes[index].0.config.addresses = addresses.collect();
            }
        });
    fixture.world.run_until(Duration::from_secs(20))?;
    assert_eq!((fixture.status().main_tip.height, fixture.status().commit_limit), (3000, 1));
    while fixture.world.nodes()[1].get_committed().height < 2 {
        assert!(fixture.world.now() < Duration::from_secs(60));
        fixture.world.run_until(fixture.world.now() + Duration::from_millis(500))?;
    }
    Ok(fixture.world.now().as_secs_f64())
}

const DRIPPING_LIAR: &str = "behavior = 'fork', fork_height = 1, fork_blocks = 2000, inflate_claim = true, bandwidth = '400B/s'";

const LATE_FORGER: &str = "behavior = 'fork', fork_height = 1, fork_blocks = 2700, start_at = '8s'";

#[test]
fn holding_node_does_not_hide_its_heavier_chain() {
    let seconds = run_behind_a_holding_node("native", LATE_FORGER).unwrap();
    assert!(seconds < 30.0, "{seconds} s");
}

#[test]
fn holding_node_does_not_hide_its_heavier_chain_on_the_bitcoin_protocol() {
    let seconds = run_behind_a_holding_node("bitcoin", LATE_FORGER).unwrap();
    assert!(seconds < 30.0, "{seconds} s");
}

fn measure_consecutive_holds(protocol: &str) -> f64 {
    run_behind_a_holding_node(protocol, &format!("{DRIPPING_LIAR}, start_at = '18s'")).unwrap()
}

#[test]
fn holds_of_a_node_and_of_its_peer_do_not_add_up() {
    let seconds = measure_consecutive_holds("native");
    assert!(seconds < 30.0, "{seconds} s");
}

#[test]
fn holds_of_a_node_and_of_its_peer_do_not_add_up_on_the_bitcoin_protocol() {
    let seconds = measure_consecutive_holds("bitcoin");
    assert!(seconds < 30.0, "the first commit took {seconds} s");
}

/// Three nodes list each other. The first has the only source, and loses it during its hold for a liar.
#[test]
fn nodes_that_list_each_other_do_not_keep_a_hold_alive() {
    for (set_mode, (early_height, seconds)) in
        MAJORITY_MODES.into_iter().zip([(1, 10.0), (0, 24.0)])
    {
        let chain = describe_chain("native", 3000, "200B");
        let groups = ["behavior = 'honest'", DRIPPING_LIAR];
        let mut fixture =
            Fixture::with_setup(&chain, "anchor_height = 1, count = 3", &groups, |setup| {
                set_mode(setup);
                for (index, hosts) in [0..5, 2..5, 2..5].into_iter().enumerate() {
                    let addresses = hosts.map(|host| create_address(host).to_string());
                    setup.nodes[index].0.config.addresses = addresses.collect();
                }
            });
        let get_heights = |fixture: &Fixture| {
            Vec::from_iter(fixture.world.nodes().iter().map(|node| node.get_committed().height))
        };
        fixture.run_for(6.0);
        assert_eq!(get_heights(&fixture), [early_height; 3]);
        (0..2).for_each(|host| fixture.apply_fault(host, Fault::SetDown(true)));
        fixture.run_for(seconds);
        assert_eq!(get_heights(&fixture), [2990; 3]);
    }
}

/// The first node needs more depth than either chain has. The second dials it on the Bitcoin protocol.
fn create_deeper_bitcoin_relay(
    groups: &[&str],
    hosts: [&[usize]; 2],
    switches_protocol: bool,
) -> Fixture {
    let chain = describe_chain("bitcoin", 300, "200B");
    Fixture::with_setup(&chain, "anchor_height = 1, count = 2", groups, |setup| {
        setup.nodes[0].0.config.confirmation_depth = 310;
        setup.nodes[1].0.switches_protocol = switches_protocol;
        for (node, hosts) in setup.nodes.iter_mut().zip(hosts) {
            node.0.config.addresses =
                hosts.iter().map(|host| create_address(*host).to_string()).collect();
        }
    })
}

fn run_behind_a_challenged_bitcoin_relay(switches_protocol: bool) -> Result<(), Violation> {
    let groups = [
        "behavior = 'honest', bandwidth = '2kB/s'",
        "behavior = 'fork', fork_height = 1, fork_blocks = 280",
    ];
    let mut fixture = create_deeper_bitcoin_relay(&groups, [&[0, 1], &[2]], switches_protocol);
    fixture.world.run_until(Duration::from_secs(25))
}

#[test]
fn bitcoin_client_with_a_smaller_depth_commits_no_fork_that_its_peer_sees_challenged() {
    run_behind_a_challenged_bitcoin_relay(true).unwrap();
}

/// The Bitcoin protocol has no commit limit, and one end does not offer the native one.
#[test]
#[should_panic(expected = "bug 248")]
fn client_that_stays_on_the_bitcoin_protocol_commits_no_fork_that_its_peer_sees_challenged() {
    if let Err(violation) = run_behind_a_challenged_bitcoin_relay(false) {
        assert_eq!(violation.rule, Rule::ForgedCommit);
        assert!(violation.evidence.starts_with("host 3"), "{violation}");
        panic!("bug 248: {violation}");
    }
}

/// A dripping liar disputes the first node's chain. The second node also lists a forger.
#[test]
fn dispute_does_not_hide_the_heavier_chain_from_a_bitcoin_client() {
    let groups = [
        "behavior = 'honest'",
        "behavior = 'fork', fork_height = 1, fork_blocks = 200, inflate_claim = true, bandwidth = '400B/s'",
        "behavior = 'fork', fork_height = 1, fork_blocks = 280, start_at = '8s'",
    ];
    let mut fixture = create_deeper_bitcoin_relay(&groups, [&[0, 1], &[2, 3]], false);
    fixture.run_for(40.0);
    let expected = fixture.tree.honest_branches()[0].get_id(290);
    assert_eq!(fixture.world.nodes()[1].get_committed(), expected);
}
