//! A slow honest proof is interrupted while a fast liar has a lighter anchored fork.

use std::time::Duration;

use chainsync_sim::chaos::{Profile, run_profile_seed};
use chainsync_sim::{Fault, NodeFault, create_address};

use crate::fixture::{Fixture, describe_chain};

const HONEST_HOST: usize = 0;
/// Each protocol, and the bandwidth at which its proof takes about 6 s.
const BANDWIDTHS: [(&str, &str); 2] = [("native", "100kB/s"), ("bitcoin", "32kB/s")];

/// Only the honest peer and the liar have a slot. `spare_count` silent peers have no address yet.
fn create_race(
    protocol: &str,
    bandwidth: &str,
    (fork_height, rate_percent): (u64, u64),
    spare_count: usize,
) -> Fixture {
    let honest = format!("behavior = 'honest', bandwidth = '{bandwidth}'");
    let fork_blocks = (2400 - fork_height) * rate_percent / 100;
    let fork =
        format!("behavior = 'fork', fork_height = {fork_height}, fork_blocks = {fork_blocks}");
    let mut groups = vec![honest.as_str(), &fork];
    groups.extend(vec!["behavior = 'silent'"; spare_count]);
    let chain = describe_chain(protocol, 2400, "200B");
    let reorg = "{ at = '0s', action = 'reorg', target = 'group0', depth = 5 }";
    Fixture::with_events(&chain, "anchor_height = 1000", &groups, reorg, |setup| {
        setup.peers[HONEST_HOST].1.round_trip = Duration::from_millis(250);
        setup.peers[1].1.round_trip = Duration::from_millis(2);
        let config = &mut setup.nodes[0].0.config;
        config.addresses = (0..2).map(|host| create_address(host).to_string()).collect();
        config.max_peers = 2;
    })
}

/// Runs `interrupt` early and late in the proof, for a deep and a shallow fork on each protocol.
/// The fork has `rate_percent` of the honest work rate. The simulator fails on a forged commit.
fn check_races(rate_percent: u64, spare_count: usize, interrupt: impl Fn(&mut Fixture)) {
    for (protocol, bandwidth) in BANDWIDTHS {
        for (fork_height, seconds) in [(1, 0.6), (1, 3.0), (1100, 1.2), (2300, 0.6)] {
            let mut fixture =
                create_race(protocol, bandwidth, (fork_height, rate_percent), spare_count);
            fixture.run_for(seconds);
            let fork_blocks = (2400 - fork_height) * rate_percent / 100;
            assert_eq!(fixture.metrics().max_forged_header_count, fork_blocks);
            assert!(!fixture.tree.honest_branches()[0].contains_block(fixture.status().main_tip));
            interrupt(&mut fixture);
            fixture.run_to_height(fork_height + 1);
        }
    }
}

/// Runs `seeds`, in each of which a deep fork must become the best chain and must not be committed.
#[track_caller]
fn run_races(profile: Profile, seeds: &[u64]) {
    for &seed in seeds {
        let result = run_profile_seed(profile, seed).map(|it| it.exposed_seed_count);
        assert_eq!(result, Ok(1), "{profile:?} seed {seed}");
    }
}

fn stop_honest_peer(fixture: &mut Fixture, seconds: f64) {
    run_outage(fixture, HONEST_HOST, Fault::SetDown, seconds);
}

#[test]
fn reset_at_any_stage_of_a_proof_keeps_the_hold() {
    check_races(90, 0, |fixture| fixture.apply_node_fault(NodeFault::ResetConnections));
}

#[test]
fn reorg_during_a_proof_keeps_the_hold() {
    check_races(90, 0, |fixture| fixture.apply_fault(HONEST_HOST, Fault::SetReorgCount(1)));
}

/// A Bitcoin peer answers a withdrawn request anyway.
#[test]
fn new_checkpoint_in_mid_reply_keeps_the_hold() {
    check_races(90, 0, |fixture| {
        let checkpoint = fixture.tree.honest_branches()[0].get_id(1);
        fixture.apply_node_fault(NodeFault::AddCheckpoint(checkpoint));
    });
}

#[test]
fn corrupt_record_in_mid_proof_is_repaired_and_keeps_the_hold() {
    cov_mark::check!(corrupt_record_blocks_a_reply);
    for height in [1, 2, 2300, 2301] {
        check_races(90, 0, |fixture| fixture.apply_node_fault(NodeFault::CorruptHeader { height }));
    }
}

#[test]
fn reconnect_within_the_longest_outage_keeps_the_hold() {
    for seconds in [1.7, 1.99, 2.5] {
        check_races(90, 0, |fixture| stop_honest_peer(fixture, seconds));
    }
}

#[test]
fn fork_with_a_low_work_rate_waits_out_an_outage() {
    check_races(65, 0, |fixture| stop_honest_peer(fixture, 10.0));
}

#[test]
fn spare_address_does_not_take_the_slot_of_an_interrupted_proof() {
    check_races(90, 4, |fixture| {
        let addresses = (0..6).map(|host| create_address(host).to_string()).collect();
        fixture.apply_node_fault(NodeFault::SetAddresses(addresses));
        stop_honest_peer(fixture, 0.5);
    });
}

/// The fork is anchored after about 3.6 s. Until then, no address is dialed beyond the slots.
#[test]
fn proof_that_loses_its_slot_before_the_anchor_keeps_the_hold() {
    let groups = [
        "behavior = 'honest', bandwidth = '20kB/s'",
        "behavior = 'fork', fork_height = 1, fork_blocks = 990, bandwidth = '72kB/s'",
        "count = 4, behavior = 'honest', last_height = 0",
    ];
    let addresses = |count| (0..count).map(|host| create_address(host).to_string()).collect();
    let chain = describe_chain("native", 1000, "200B");
    for seconds in [0.1, 0.2, 0.4] {
        let mut fixture = Fixture::with_setup(&chain, "anchor_height = 980", &groups, |setup| {
            let config = &mut setup.nodes[0].0.config;
            (config.addresses, config.max_peers) = (addresses(2), 2);
            setup.peers[HONEST_HOST].1.round_trip = Duration::from_millis(30);
            setup.peers[1].1.round_trip = Duration::from_millis(2);
        });
        fixture.run_for(seconds);
        fixture.apply_node_fault(NodeFault::SetAddresses(addresses(6)));
        stop_honest_peer(&mut fixture, 2.4);
        fixture.run_to_height(2);
    }
}

#[test]
fn pause_of_the_node_does_not_count_as_an_outage() {
    check_races(90, 0, |fixture| {
        fixture.apply_node_fault(NodeFault::ResetConnections);
        fixture.apply_fault(fixture.node_host, Fault::SetPaused(true));
        fixture.run_for(20.0);
        fixture.apply_fault(fixture.node_host, Fault::SetPaused(false));
    });
}

/// Each begins or ends one kind of outage.
const OUTAGES: [fn(bool) -> Fault; 4] =
    [Fault::SetDown, Fault::SetPaused, Fault::SetBusy, |is_cut| Fault::SetPartition(is_cut.into())];

/// Runs `interrupt` with each kind of outage, at several stages of a proof. A near peer gets no slack
/// from its round trip.
fn check_near_races(interrupt: impl Fn(&mut Fixture, fn(bool) -> Fault)) {
    for (protocol, bandwidth) in [("native", "40kB/s"), ("bitcoin", "13kB/s")] {
        let honest = format!("behavior = 'honest', bandwidth = '{bandwidth}'");
        let groups = [&honest, "behavior = 'fork', fork_height = 1, fork_blocks = 2390"];
        let chain = describe_chain(protocol, 2400, "200B");
        for create_fault in OUTAGES {
            for seconds in [0.0, 0.05, 0.2, 0.7, 3.0] {
                println!("{protocol}: {:?} at {seconds} s", create_fault(true));
                let mut fixture =
                    Fixture::with_setup(&chain, "anchor_height = 2000", &groups, |it| {
                        it.peers
                            .iter_mut()
                            .for_each(|peer| peer.1.round_trip = Duration::from_millis(1));
                    });
                fixture.run_for(seconds);
                interrupt(&mut fixture, create_fault);
                fixture.run_to_height(2);
            }
        }
    }
}

fn run_outage(fixture: &mut Fixture, host: usize, create_fault: fn(bool) -> Fault, seconds: f64) {
    fixture.apply_fault(host, create_fault(true));
    fixture.run_for(seconds);
    fixture.apply_fault(host, create_fault(false));
}

#[test]
fn longest_outage_of_a_near_peer_keeps_the_hold() {
    check_near_races(|fixture, create_fault| run_outage(fixture, HONEST_HOST, create_fault, 2.5));
}

#[test]
fn pause_of_the_node_does_not_join_two_outages() {
    check_near_races(|fixture, create_fault| {
        run_outage(fixture, HONEST_HOST, create_fault, 2.4);
        fixture.apply_fault(fixture.node_host, Fault::SetPaused(true));
        fixture.run_for(2.0);
        fixture.apply_fault(HONEST_HOST, create_fault(true));
        fixture.apply_fault(fixture.node_host, Fault::SetPaused(false));
        fixture.run_for(2.4);
        fixture.apply_fault(HONEST_HOST, create_fault(false));
        // With both outages and a lost reply, the proof would take over 20 s.
        fixture.apply_fault(HONEST_HOST, Fault::SetUplink(1e5));
    });
}

/// The clock counts a delay of under 500 ms, which postpones the next dial or request.
#[test]
fn short_delay_of_the_node_does_not_lengthen_an_outage() {
    for seconds in [0.05, 0.15] {
        check_near_races(|fixture, create_fault| {
            run_outage(fixture, HONEST_HOST, create_fault, 2.5);
            fixture.run_for(seconds);
            run_outage(fixture, fixture.node_host, Fault::SetPaused, 0.47);
        });
    }
}

/// The honest peer needs 16 s. A faster peer has filled its spool up to height 900, far above its pin.
#[test]
fn corrupt_spool_keeps_the_part_of_a_proof_below_the_record() {
    cov_mark::check!(corrupt_spool_keeps_a_partial_proof);
    let groups = [
        "behavior = 'honest', bandwidth = '16kB/s'",
        "behavior = 'fork', fork_height = 1, fork_blocks = 990",
        "behavior = 'honest', last_height = 900, start_at = '1s'",
    ];
    let chain = describe_chain("native", 1000, "200B");
    let mut fixture = Fixture::new(&chain, "anchor_height = 500", &groups);
    fixture.run_for(11.0);
    fixture.apply_node_fault(NodeFault::CorruptSpoolSuffixes { first_index: 750 });
    fixture.run_to_height(2);
    assert!(fixture.status().counters.repairs > 0);
}

/// Every dial of the first round fails, and the near liar is the first to be back.
#[test]
fn node_that_starts_without_a_network_waits_for_its_other_dials() {
    for (protocol, bandwidth) in BANDWIDTHS {
        let mut fixture = create_race(protocol, bandwidth, (1, 99), 0);
        fixture.apply_fault(fixture.node_host, Fault::SetPartition(1));
        fixture.run_for(10.0);
        fixture.apply_fault(fixture.node_host, Fault::SetPartition(0));
        fixture.run_to_height(2);
    }
}

/// In this seed, the first peer after an outage of the node sends its fork and disconnects.
#[test]
fn liar_that_disconnects_does_not_end_the_round_of_dials() {
    cov_mark::check!(only_connection_closes_during_a_round);
    run_races(Profile::Forks, &[19_001_366]);
}

/// The main log is the liar's fork, so genesis is the only block that the honest peer shares.
#[test]
fn locator_has_genesis_while_its_record_is_corrupt() {
    for (protocol, bandwidth) in BANDWIDTHS {
        let mut fixture = create_race(protocol, bandwidth, (0, 99), 0);
        fixture.run_for(0.4);
        fixture.apply_node_fault(NodeFault::CorruptHeader { height: 0 });
        fixture.run_to_height(1);
    }
}

/// The honest peer needs 15 s. A second liar, `factor` times as fast, sends most of the honest
/// headers and then switches to the fork.
#[test]
fn liar_that_leaves_the_honest_branch_does_not_end_the_hold() {
    for (fork_height, factor, milliseconds) in [(1, 3, 4300), (5000, 2, 6200), (10_000, 4, 2400)] {
        let (rate, blocks) = ((20_000 - fork_height) * 250 / 15, (20_000 - fork_height) * 95 / 100);
        let honest = format!("behavior = 'honest', bandwidth = '{rate}B/s'");
        let fork =
            format!("behavior = 'fork', fork_height = {fork_height}, fork_blocks = {blocks}");
        let switching = format!(
            "{fork}, honest_until = '{milliseconds}ms', bandwidth = '{}B/s'",
            factor * rate
        );
        let (chain, groups) =
            (describe_chain("native", 20_000, "200B"), [&*honest, &fork, &switching]);
        let mut fixture = Fixture::with_setup(&chain, "anchor_height = 100", &groups, |setup| {
            for (peer, milliseconds) in setup.peers.iter_mut().zip([60, 5, 5]) {
                peer.1.round_trip = Duration::from_millis(milliseconds);
            }
        });
        fixture.run_to_height(fork_height + 1);
    }
}

/// The forger needs 23 s, so the deadline is 4 s after its last header.
#[test]
fn late_honest_peer_beats_a_slow_forger_until_the_deadline() {
    let fork = "behavior = 'fork', fork_height = 1, fork_blocks = 990, bandwidth = '12kB/s'";
    for (start, bandwidth) in [("5s", "15kB/s"), ("10s", "25kB/s"), ("19s", "100kB/s")] {
        let honest =
            format!("behavior = 'honest', bandwidth = '{bandwidth}', start_at = '{start}'");
        let chain = describe_chain("native", 1000, "200B");
        Fixture::new(&chain, "anchor_height = 980", &[&honest, fork]).run_to_height(2);
    }
}

/// The honest peer is one of 201 addresses, for 50 slots. Some of the others never answer a dial.
#[test]
fn every_listed_address_is_tried_before_the_work_rule_commits() {
    for (protocol, _) in BANDWIDTHS {
        let groups = [
            "count = 40, behavior = 'fork', fork_height = 1, fork_blocks = 450",
            "count = 160, behavior = 'honest', last_height = 0",
            "behavior = 'honest'",
        ];
        let chain = describe_chain(protocol, 500, "200B");
        for seed in 0..4 {
            let mut fixture =
                Fixture::with_setup(&chain, "anchor_height = 100", &groups, |setup| {
                    let config = &mut setup.nodes[0].0.config;
                    (config.max_peers, config.seed) = (50, seed);
                });
            (40..40 + 50 * seed as usize)
                .for_each(|host| fixture.apply_fault(host, Fault::SetPaused(true)));
            fixture.run_to_height(2);
        }
    }
}

/// The first reply takes 14 s.
#[test]
fn clearing_invalid_blocks_does_not_void_a_header_reply() {
    let (chain, peer) =
        (describe_chain("native", 60, "200B"), "behavior = 'honest', bandwidth = '1100B/s'");
    let mut fixture = Fixture::new(&chain, "anchor_height = 50", &[peer]);
    fixture.run_for(2.0);
    fixture.apply_node_fault(NodeFault::ClearInvalidBlocks);
    fixture.run_for(14.0);
    assert_eq!(fixture.status().header_height, 60);
}

/// Restarts the node every 3 s, `count` times.
fn restart_repeatedly(fixture: &mut Fixture, count: usize) {
    for _ in 0..count {
        fixture.run_for(3.0);
        fixture.apply_fault(fixture.node_host, Fault::SetDown(true));
        fixture.apply_fault(fixture.node_host, Fault::SetDown(false));
    }
}

#[test]
fn restarts_earn_a_slow_liar_or_a_dead_address_no_endless_hold() {
    let liar = "behavior = 'fork', fork_height = 1, fork_blocks = 2300, inflate_claim = true, \
                bandwidth = '500B/s'";
    for (protocol, _) in BANDWIDTHS {
        let groups = ["behavior = 'honest'", liar, "behavior = 'honest', start_at = '1000s'"];
        let mut fixture = Fixture::new(&describe_chain(protocol, 2400, "200B"), "", &groups);
        restart_repeatedly(&mut fixture, 5);
        assert!(fixture.world.nodes()[0].get_committed().height <= 1);
        restart_repeatedly(&mut fixture, 4);
        assert!(fixture.world.nodes()[0].get_committed().height > 1, "{protocol}");
    }
}

/// Each process ends before the honest proof of 6 s does.
#[test]
fn restarts_never_use_up_the_hold_of_an_honest_proof() {
    check_races(90, 0, |fixture| restart_repeatedly(fixture, 12));
}

fn create_distant_race(protocol: &str, bandwidth: &str, round_trip_ms: u64) -> Fixture {
    let honest = format!("behavior = 'honest', bandwidth = '{bandwidth}'");
    let groups = [&honest, "behavior = 'fork', fork_height = 100, fork_blocks = 2200"];
    let chain = describe_chain(protocol, 2400, "200B");
    Fixture::with_setup(&chain, "anchor_height = 1000", &groups, |setup| {
        setup.peers[HONEST_HOST].1.round_trip = Duration::from_millis(round_trip_ms);
        setup.peers[1].1.round_trip = Duration::from_millis(2);
    })
}

/// Round trips take a large part of each process, or all of it.
#[test]
fn restarts_never_use_up_the_hold_of_a_distant_peer() {
    for (protocol, bandwidth) in BANDWIDTHS {
        for round_trip_ms in [100, 250, 800, 1200] {
            let mut fixture = create_distant_race(protocol, bandwidth, round_trip_ms);
            restart_repeatedly(&mut fixture, 100);
            fixture.run_to_height(101);
        }
    }
}

#[test]
fn new_checkpoints_never_use_up_the_hold_of_a_distant_peer() {
    let mut fixture = create_distant_race("native", "40kB/s", 500);
    for height in 1..=60 {
        fixture.run_for(1.0);
        let checkpoint = fixture.tree.honest_branches()[0].get_id(height);
        fixture.apply_node_fault(NodeFault::AddCheckpoint(checkpoint));
    }
    fixture.run_to_height(101);
}

/// In these seeds, the honest peer connects and disconnects between two passes.
#[test]
fn connection_that_closes_before_the_first_pass_keeps_the_hold() {
    for seed in [8_005_539, 8_071_037] {
        cov_mark::check!(session_closes_before_its_first_pass);
        run_races(Profile::Outages, &[seed]);
    }
}

/// A corrupt spool or an invalid block must not earn liars a second deadline.
#[test]
fn headers_that_no_challenger_loses_do_not_restart_the_deadline() {
    {
        cov_mark::check!(discarded_branch_lacks_the_invalid_block);
        cov_mark::check_count!(invalid_block_voids_a_proof, 0);
        run_races(Profile::Outages, &[8_095_076]);
    }
    cov_mark::check!(corrupt_spool_resets_no_challenger);
    for seed in [8_075_098, 62_000_158, 62_000_183] {
        run_profile_seed(Profile::QuarterRate, seed)
            .unwrap_or_else(|it| panic!("seed {seed}: {it}"));
    }
}

/// Clearing the invalid blocks counts as a voided proof, so the deadline moves from 24 s to 44 s.
#[test]
fn voided_proof_earns_a_dripping_liar_no_second_hold() {
    run_races(Profile::Forks, &[14_052_352]);
    run_races(Profile::Outages, &[19_045_203]);
    let liar = "behavior = 'fork', fork_height = 1, fork_blocks = 2300, inflate_claim = true, \
                bandwidth = '500B/s'";
    for (protocol, _) in BANDWIDTHS {
        cov_mark::check!(charges_deny_a_second_hold);
        let chain = describe_chain(protocol, 2400, "200B");
        let mut fixture = Fixture::new(&chain, "", &["behavior = 'honest'", liar]);
        fixture.run_for(20.0);
        assert!(fixture.status().commit_limit <= 1, "{protocol}");
        fixture.apply_node_fault(NodeFault::ClearInvalidBlocks);
        assert!(fixture.run_to_height(2) < 10.0, "{protocol}");
    }
}

#[test]
fn earlier_reply_ahead_of_a_proof_keeps_the_hold() {
    cov_mark::check!(earlier_reply_delays_a_proof);
    run_races(Profile::Forks, &[1_002_761, 1_004_266, 1_015_167, 1_031_747]);
}

/// In these seeds, an estimate of the honest proof's pace would end the hold.
#[test]
fn proof_with_an_uneven_pace_keeps_the_hold() {
    run_races(Profile::Forks, &[1_029_078, 3_004_470, 3_031_129]);
}

#[test]
fn invalid_block_that_voids_a_proof_keeps_the_hold() {
    cov_mark::check!(invalid_block_voids_a_proof);
    run_races(Profile::Forks, &[2_007_050]);
    run_races(Profile::Compound, &[62_000_111, 62_000_125, 62_001_430]);
}

#[test]
fn reorg_that_drops_a_corrupt_suffix_keeps_the_hold() {
    cov_mark::check!(reorg_drops_a_corrupt_suffix);
    run_races(Profile::Forks, &[3_011_587]);
    run_races(Profile::Compound, &[62_000_142, 62_002_085, 62_002_302]);
}

#[test]
fn corrupt_record_in_the_spool_of_a_challenger_keeps_the_hold() {
    cov_mark::check!(challenger_needs_a_corrupt_record);
    run_races(Profile::Forks, &[3_031_506, 5_000_649]);
    run_races(Profile::Compound, &[62_000_120]);
}

#[test]
fn corrupt_record_above_the_pin_of_a_challenger_keeps_the_hold() {
    cov_mark::check!(corrupt_spool_keeps_a_partial_proof);
    run_races(Profile::Forks, &[8_053_258, 8_085_761]);
    run_races(Profile::Compound, &[62_002_041]);
}
