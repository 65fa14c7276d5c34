//! Members that need the same headers share their download.

use std::time::Duration;

use chainsync_sim::scenario::{Report, run_scenario};
use chainsync_sim::{Fault, HostId, NodeFault, Rule, Violation, create_address};
use chainsync_testbed::scenario::Outcome;

use crate::fixture::{Fixture, describe_chain};

const SOURCES: &str =
    "{ behavior = 'honest', count = 3, bandwidth = '20Mbit/s', latency = '20ms' }";
/// The last checkpoint is the last commit, so that no hold adds to the time.
const CHECKPOINT_LIST: &str = "anchor = 'checkpoint-list', anchor_height = 39900";

/// Runs eight nodes on 40,000 blocks, whose headers and bodies each take their links 4 s.
fn run_fleet(peers: &str, node_keys: &str) -> Report {
    let text = format!(
        "timeout = '60s'
        peers = [{peers}]
        chain = {{ blocks = 40000, body_size = {{ distribution = 'fixed', mean = '250B' }} }}
        node = {{ count = 8, latency = '2ms', downlink = '20Mbit/s', uplink = '20Mbit/s', {node_keys} }}"
    );
    let report = run_scenario(toml::from_str(&text).unwrap(), Duration::from_millis(5)).unwrap();
    assert!(report.outcome == Outcome::Tip && report.violation.is_none(), "{report}");
    report
}

/// Bug 3802.
#[test]
fn headers_enter_a_site_about_once_at_any_budget() {
    for budget in ["2GB", "64MB"] {
        let report = run_fleet(SOURCES, &format!("{CHECKPOINT_LIST}, memory_budget = '{budget}'"));
        assert!(report.source_header_copies < 1.6, "memory_budget = {budget}: {report}");
    }
}

#[test]
fn liars_outside_the_fleet_do_not_end_the_relay() {
    let peers = format!(
        "{SOURCES}, {{ behavior = 'drip' }}, {{ behavior = 'fake-tip', claimed_height = 90000 }}, \
         {{ behavior = 'bad-header', height = 20000, fault = 'pow' }}, \
         {{ behavior = 'fork', fork_height = 0, fork_blocks = 200, inflate_claim = true }}"
    );
    let report = run_fleet(&peers, CHECKPOINT_LIST);
    assert!(report.source_header_copies < 2.5, "{report}");
}

/// Bug 6004.
#[test]
fn members_volunteer_in_place_of_false_importers() {
    let text = "timeout = '60s'
        peers = [
            { behavior = 'honest', count = 3, bandwidth = '1Gbit/s', latency = '20ms' },
            { behavior = 'fake-member', has_fleet_key = true, forged_importer_count = 16, \
              bandwidth = '10Mbit/s', latency = '2ms' },
        ]
        chain = { blocks = 150000, body_size = { distribution = 'fixed', mean = '10B' } }
        node = { count = 3, latency = '2ms', anchor = 'checkpoint-list', anchor_height = 149900 }";
    let report = run_scenario(toml::from_str(text).unwrap(), Duration::from_millis(5)).unwrap();
    // With takeovers alone it takes 38 s.
    assert!(report.outcome == Outcome::Tip && report.elapsed_seconds < 20.0, "{report}");
}

/// Bugs 6001, 6003 and 6005: whatever members supply, a distant checkpoint is as near as on a lone node.
#[test]
fn distant_checkpoint_is_fetched_at_the_rate_of_the_sources() {
    let text = "timeout = '60s'
        peers = [
            { behavior = 'honest', bandwidth = '1Gbit/s', latency = '300ms' },
            { behavior = 'fake-member', has_fleet_key = true, forged_importer_count = 16, \
              bandwidth = '10Mbit/s', latency = '2ms' },
        ]
        chain = { blocks = 100000, body_size = { distribution = 'fixed', mean = '10B' } }
        node = { count = 2, latency = '2ms', anchor = 'checkpoint', anchor_height = 99890 }";
    let report = run_scenario(toml::from_str(text).unwrap(), Duration::from_millis(5)).unwrap();
    assert!(report.first_commit_seconds.is_some_and(|it| it < 7.0), "{report}");
}

/// The peers of [`create_pair`]. The members follow them.
const OLD_PEER: HostId = 2;
const FIRST_MEMBER: HostId = 3;

fn format_addresses(hosts: &[HostId]) -> Vec<String> {
    hosts.iter().map(|host| create_address(*host).to_string()).collect()
}

/// Returns two members that have committed their only checkpoint at `height`, with `extra_count`
/// headers above it. Each has one source of `source_rates`, which it does not list yet.
fn create_pair(seed: u64, [height, extra_count]: [u64; 2], source_rates: [&str; 2]) -> Fixture {
    let [first, second] = source_rates.map(|it| format!("behavior = 'honest', bandwidth = '{it}'"));
    let old_peer = format!("behavior = 'honest', last_height = {}", height + extra_count);
    let node =
        format!("count = 2, latency = '2ms', anchor = 'checkpoint', anchor_height = {height}");
    let chain = describe_chain("native", 40_000, "300B");
    let mut fixture = Fixture::with_setup(&chain, &node, &[&first, &second, &old_peer], |setup| {
        setup.checks_every_step = false;
        for (settings, _) in &mut setup.nodes {
            settings.config.addresses = format_addresses(&[OLD_PEER]);
            settings.config.seed ^= seed << 8;
        }
    });
    fixture.run_to_height(height);
    fixture.run_for(1.0);
    assert_eq!(fixture.status().header_height, height + extra_count);
    fixture
}

/// Gives both members three more checkpoints that are `gap` apart, each other and their sources.
/// Returns the seconds until the next commit of the first, which must keep the progress promise.
fn measure_next_commit(fixture: &mut Fixture, gap: u64) -> f64 {
    let height = fixture.status().committed.height;
    for index in 0..2 {
        let mut apply = |fault| fixture.world.apply_fault(FIRST_MEMBER + index, Fault::Node(fault));
        for count in 1..=3 {
            let block = fixture.tree.honest_branches()[0].get_id(40_000.min(height + count * gap));
            apply(NodeFault::AddCheckpoint(block)).unwrap();
        }
        let addresses = format_addresses(&[index, FIRST_MEMBER + 1 - index]);
        apply(NodeFault::SetAddresses(addresses)).unwrap();
    }
    fixture.run_to_height(height + 1)
}

/// Bug 7003. The source needs 13.4 s for the next checkpoint.
#[test]
fn unconfirmed_headers_do_not_hide_that_commits_wait_for_a_slow_member() {
    for seed in 0..6 {
        let mut fixture = create_pair(seed, [12_000, 5], ["600kbit/s", "1200kbit/s"]);
        fixture.apply_fault(FIRST_MEMBER + 1, Fault::SetUplink(12_500.0));
        let seconds = measure_next_commit(&mut fixture, 4000);
        assert!(seconds < 30.0, "seed {seed}: {seconds} s");
    }
}

/// Bug 7004. The source needs 16.7 s for the next checkpoint.
#[test]
fn imports_leave_a_slow_source_to_the_next_commit() {
    for seed in 0..6 {
        let mut fixture = create_pair(seed, [12_000, 0], ["240kbit/s", "16kbit/s"]);
        let seconds = measure_next_commit(&mut fixture, 2000);
        assert!(seconds < 30.0, "seed {seed}: {seconds} s");
    }
}

/// Bug 6104. The source needs 19 s for the next checkpoint. With imports beside the other requests, the
/// commit took over 25 s.
#[test]
fn stuck_relay_imports_nothing_from_a_barely_adequate_source() {
    for seed in 0..6 {
        let mut fixture = create_pair(seed, [2048, 0], ["1725kbit/s", "16kbit/s"]);
        let seconds = measure_next_commit(&mut fixture, 16_384);
        assert!(seconds < 25.0, "seed {seed}: {seconds} s");
    }
}

/// Starts ten members on links of `link_rate` beside an unlimited source, with the progress promise in force.
fn run_slow_members(link_rate: &str) -> Result<(), Violation> {
    let node = format!(
        "count = 10, latency = '2ms', downlink = '{link_rate}', uplink = '{link_rate}', \
         anchor = 'checkpoint-list'"
    );
    let chain = describe_chain("native", 40_000, "300B");
    let mut fixture = Fixture::with_setup(&chain, &node, &["behavior = 'honest'"], |setup| {
        setup.checks_every_step = false;
    });
    fixture.world.nodes_mut().iter_mut().for_each(|node| node.set_due_height(u64::MAX));
    fixture.world.run_until(Duration::from_secs(70))
}

/// Bug 7005.
#[test]
fn members_on_slow_links_leave_them_to_a_fast_source() {
    assert_eq!(run_slow_members("1Mbit/s"), Ok(()));
}

/// A link needs 8 s for the next checkpoint.
#[test]
#[should_panic(expected = "bug 7005: a commit gap over 30 s at 500 kbit/s")]
fn members_on_links_of_500_kbit_keep_the_progress_promise() {
    let violation = run_slow_members("500kbit/s").err();
    assert!(violation.iter().all(|it| it.rule == Rule::Progress), "{violation:?}");
    assert!(violation.is_none(), "bug 7005: a commit gap over 30 s at 500 kbit/s");
}

/// Bug 7007. The reload drops the follower's headers above its main log, and it still has their segments.
#[test]
fn segments_are_linked_again_after_a_reload_has_dropped_their_headers() {
    let node = "count = 3, latency = '2ms', anchor = 'signed', anchor_height = 48000";
    let chain = describe_chain("native", 50_000, "30B");
    let source = "behavior = 'honest', bandwidth = '8Mbit/s'";
    let mut fixture = Fixture::with_setup(&chain, node, &[source], |setup| {
        setup.checks_every_step = false;
        for (settings, _) in &mut setup.nodes {
            settings.config.anchor.checkpoints.retain(|height, _| height % 16_000 == 0);
        }
    });
    fixture.run_for(0.1);
    while fixture.status().header_height < 11_000 {
        fixture.run_for(0.05);
    }
    assert_eq!(fixture.status().main_tip.height, 0);
    let block = fixture.tree.honest_branches()[0].get_id(10_000);
    fixture.apply_node_fault(NodeFault::AddCheckpoint(block));
    let seconds = fixture.run_to_height(1);
    assert!(seconds < 1.0, "{seconds} s");
}
