//! Liars that waste the link and prove no lie.

use std::path::Path;
use std::time::Duration;

use chainsync_sim::scenario::{Report, run_scenario};
use chainsync_sim::{Fault, create_address};
use chainsync_testbed::chain::signers::{SIGNER_COUNT, get_signing_key};
use chainsync_testbed::scenario::{Outcome, Scenario};
use rayon::prelude::*;

use crate::contests::{report_contest_gap, wait_for_commit};
use crate::fixture::{Fixture, describe_chain};

const SCENARIO_DIRECTORY: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../scenarios/waste");
/// Each of the sixteen liars can waste one body, which is 2% of these short chains.
const MIN_EFFICIENCY: f64 = 0.965;
/// The headers of the forks take 3% more.
const MIN_FORGER_EFFICIENCY: f64 = 0.93;

#[test]
fn no_strategy_takes_more_than_a_few_percent_of_a_slow_link() {
    let names = [
        "announce_100mbit",
        "break_off_bitcoin",
        "break_off_native",
        "break_off_stall",
        "flood_bitcoin_100mbit",
        "header_forgers",
        "late_reply",
        "repeat_headers_bitcoin",
        "repeat_headers_native",
        "slow_pieces",
        "spam",
    ];
    names.into_par_iter().for_each(|name| {
        let path = Path::new(SCENARIO_DIRECTORY).join(name).with_extension("toml");
        let report = run_scenario(Scenario::read_file(&path).unwrap(), Duration::from_millis(2));
        let report = report.unwrap();
        let minimum = if name == "header_forgers" { MIN_FORGER_EFFICIENCY } else { MIN_EFFICIENCY };
        assert!(report.efficiency > minimum, "{name}:\n{report}");
    });
}

/// The scenario of the liars that break off their replies, with liars that corrupt them instead.
#[test]
fn liars_without_valid_checksums_waste_no_more_than_those_that_break_off() {
    let path = Path::new(SCENARIO_DIRECTORY).join("break_off_native.toml");
    let text = std::fs::read_to_string(path).unwrap();
    let cases = ["wrong", "absent"].map(|it| [0.05, 0.5, 1.0].map(|probability| (it, probability)));
    cases.as_flattened().par_iter().for_each(|(checksums, probability)| {
        let liar = format!(
            "'corrupt-body', is_transient = true, probability = {probability:?}, checksums = '{checksums}'"
        );
        let report = run_to_tip(&text.replace("\"break-off\"", &liar));
        assert!(report.efficiency > MIN_EFFICIENCY && report.ban_count == 0, "{liar}:\n{report}");
    });
}

#[test]
fn many_flooders_on_a_slow_link_do_not_stop_commits() {
    ["native", "bitcoin"].into_par_iter().for_each(|protocol| {
        let scenario = format!(
            "chain = {{ protocol = '{protocol}', blocks = 250, body_size = {{ distribution = 'fixed', mean = '350kB' }} }}
            node.downlink = '10Mbit/s'
            peers = [
                {{ count = 100, behavior = 'honest', total_bandwidth = '15Mbit/s', bandwidth_skew = 1.0, latency = '15ms' }},
                {{ count = 55, behavior = 'flood', bandwidth = '5Mbit/s', latency = '2ms' }},
            ]"
        );
        run_to_tip(&scenario);
    });
}

#[test]
fn allowances_of_many_peers_do_not_crowd_out_the_head_block() {
    let scenario = "seed = 2
        timeout = '10m'
        chain = { blocks = 30, confirmation_depth = 5, body_size = { distribution = 'lognormal', mean = '100kB', max = '1MB' } }
        node = { downlink = '80kB/s', anchor = 'checkpoint' }
        peers = [
            { behavior = 'honest', bandwidth = '70kB/s', latency = '100ms' },
            { count = 120, behavior = 'fake-member', announces_ahead = true, forged_importer_count = 12, latency = '1ms' },
        ]";
    run_to_tip(scenario);
}

/// Runs `scenario` to the tip without a violation.
fn run_to_tip(scenario: &str) -> Report {
    let report = run_scenario(toml::from_str(scenario).unwrap(), Duration::from_millis(5)).unwrap();
    assert_eq!((report.outcome, &report.violation), (Outcome::Tip, &None), "{report}");
    report
}

/// The other peers need 120 s for a body, and any twelve of them fill the link.
#[test]
fn slow_peers_leave_a_slow_link_to_the_head_block() {
    (1..=4).into_par_iter().for_each(|seed| {
        run_to_tip(&format!(
            "seed = {seed}
            chain = {{ protocol = 'bitcoin', blocks = 12, confirmation_depth = 2, body_size = {{ distribution = 'fixed', mean = '1MB' }} }}
            node = {{ downlink = '95kB/s', anchor = 'checkpoint' }}
            peers = [
                {{ behavior = 'honest', bandwidth = '70kB/s', latency = '120ms' }},
                {{ count = 20, behavior = 'honest', bandwidth = '8kB/s', latency = ['1ms', '100ms'] }},
            ]"
        ));
    });
}

/// The forks have 380 MB of headers, and the honest chain has 825 MB.
const HEAVY_FORK_SCENARIO: &str = "chain = { blocks = 100000, body_size = { distribution = 'fixed', mean = '8kB' } }
        node.downlink = '50Mbit/s'
        peers = [
            { count = 8, behavior = 'honest', bandwidth = '25Mbit/s', latency = '40ms' },
            { count = 16, behavior = 'fork', fork_height = 1000, fork_blocks = 95000, inflate_claim = true, latency = '20ms' },
        ]";

/// Each fork may be an honest proof that the others slow down, so commits wait for all.
#[test]
#[should_panic(expected = "bug 513: no commit above height 1000 for 30 s")]
fn forks_that_have_used_up_their_hold_get_no_more_of_the_link() {
    let scenario = toml::from_str(HEAVY_FORK_SCENARIO).unwrap();
    let report = run_scenario(scenario, Duration::from_millis(5)).unwrap();
    if report.outcome != Outcome::Tip || report.violation.is_some() {
        report_contest_gap(&report.to_string());
    }
    assert!(report.efficiency > 0.85, "{report}");
}

#[test]
fn forks_with_most_of_the_work_take_the_link_only_for_one_copy() {
    let scenario = toml::from_str(HEAVY_FORK_SCENARIO).unwrap();
    let mut fixture = Fixture::from_scenario(scenario, Duration::from_millis(5));
    let chain = &fixture.tree.plan().chain;
    let height = chain.compute_final_height() - chain.confirmation_depth;
    let seconds = wait_for_commit(&mut fixture, 1001, 193.0) + fixture.run_to_height(height);
    let efficiency = (380e6 + 825e6) / 6.25e6 / seconds;
    println!("{seconds} s");
    assert!(efficiency > 0.85, "efficiency {efficiency}");
}

/// The first locators are on the liars' chain, so each honest peer replies from genesis.
#[test]
fn first_reply_to_a_locator_on_a_fork_is_no_waste() {
    let report = run_to_tip(
        "chain = { protocol = 'bitcoin', blocks = 8000, body_size = { distribution = 'fixed', mean = '150kB' } }
        node = { downlink = '1Gbit/s', anchor = 'checkpoint', anchor_height = 7900 }
        peers = [
            { count = 40, behavior = 'honest', bandwidth = '60Mbit/s', latency = '20ms' },
            { count = 4, behavior = 'fork', fork_blocks = 7000, inflate_claim = true, collude = true, latency = '3ms' },
        ]",
    );
    assert!(report.efficiency > 0.9, "{report}");
}

/// Their claims stay open, so each is a challenger, which a hold would dial again at once.
#[test]
fn flooders_that_challenge_the_chain_are_not_dialed_for_a_whole_hold() {
    let report = run_to_tip(
        "chain = { protocol = 'bitcoin', blocks = 4000, body_size = { distribution = 'fixed', mean = '100kB' } }
        node = { downlink = '100Mbit/s', anchor = 'checkpoint', anchor_height = 3800 }
        peers = [
            { count = 20, behavior = 'honest', bandwidth = '15Mbit/s', latency = '14ms' },
            { count = 10, behavior = 'announce', announce_rate = '4Mbit/s', latency = '5ms' },
        ]",
    );
    assert!(report.lost_time.unwrap().other_seconds < 0.5, "{report}");
}

#[test]
fn nearest_peers_that_drip_headers_do_not_fill_the_fan_out() {
    (1..=4).into_par_iter().for_each(|seed| {
        let report = run_to_tip(&format!(
            "seed = {seed}
            chain = {{ protocol = 'bitcoin', blocks = 3000, body_size = {{ distribution = 'fixed', mean = '50kB' }} }}
            node = {{ downlink = '100Mbit/s', anchor = 'checkpoint', anchor_height = 2900 }}
            peers = [
                {{ count = 34, behavior = 'honest', bandwidth = '20Mbit/s', latency = '10ms' }},
                {{ count = 16, behavior = 'drip', drip_rate = '3kB/s', latency = '2ms' }},
            ]"
        ));
        assert!(report.lost_time.unwrap().idle_seconds < 1.5, "{report}");
    });
}

/// Each peer is sending its first long body when the node learns that its queue is too deep.
#[test]
fn step_in_the_lengths_discards_few_partial_bodies() {
    (1..=3).into_par_iter().for_each(|seed| {
        let report = run_to_tip(&format!(
            "seed = {seed}
            chain = {{ protocol = 'bitcoin', blocks = 1200, body_size = {{ distribution = 'step', mean = '400kB', max = '800kB' }} }}
            node = {{ downlink = '100Mbit/s', anchor = 'checkpoint', anchor_height = 1100 }}
            peers = [{{ count = 49, behavior = 'honest', total_bandwidth = '230Mbit/s', bandwidth_skew = 1.0, latency = '10ms' }}]"
        ));
        assert!(report.lost_time.unwrap().body_seconds < 0.7, "{report}");
    });
}

/// The skeletons pin the honest peers below the fork that leads, and all reply from there.
#[test]
fn first_reply_from_below_a_leading_fork_is_no_waste() {
    let groups = [
        "count = 20, behavior = 'honest', bandwidth = '50Mbit/s'",
        "behavior = 'fork', fork_height = 500, fork_blocks = 200, inflate_claim = true",
    ];
    let mut fixture =
        Fixture::with_setup(&describe_chain("native", 2100, "10kB"), "", &groups, |setup| {
            for (index, (_, attachment)) in setup.peers.iter_mut().enumerate() {
                attachment.round_trip = Duration::from_millis(if index < 20 { 200 } else { 2 });
            }
        });
    fixture.run_to_tip();
    let wasted_bytes = fixture.status().counters.wasted_bytes;
    assert!(wasted_bytes < 64_000, "{wasted_bytes}");
}

/// Starts a follower with `link_rate` bytes per second beside 16 synced members, three of them
/// signers. Returns its committed height after 30 s.
fn run_late_follower(link_rate: f64) -> u64 {
    let chain = format!(
        "{}, target_interval = '1s', block_interval = '1s', growth_duration = '70s'",
        describe_chain("native", 300, "300B")
    );
    let node = "count = 17, latency = '2ms', anchor = 'signed'";
    let mut fixture = Fixture::with_setup(&chain, node, &["behavior = 'honest'"], |setup| {
        setup.checks_every_step = false;
        for (index, (settings, _)) in setup.nodes.iter_mut().enumerate() {
            let config = &mut settings.config;
            config.addresses = (1..=17).map(|host| create_address(host).to_string()).collect();
            config.signing_key = (index < SIGNER_COUNT).then(|| get_signing_key(index));
            config.sources =
                Vec::from_iter((index < SIGNER_COUNT).then(|| create_address(0).to_string()));
        }
        setup.nodes[16].1.downlink = link_rate;
    });
    for is_down in [true, false] {
        fixture.apply_fault(17, Fault::SetDown(is_down));
        fixture.run_for(if is_down { 10.0 } else { 30.0 });
    }
    fixture.world.nodes()[16].get_committed().height
}

#[test]
#[should_panic(expected = "bug 436: no commit within 30 s on a link of 250 kbit/s")]
fn follower_of_many_members_commits_on_a_very_slow_link() {
    assert!(run_late_follower(1e6) > 0);
    assert!(
        run_late_follower(31_250.0) > 0,
        "bug 436: no commit within 30 s on a link of 250 kbit/s"
    );
}
