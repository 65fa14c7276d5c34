//! Members that need the same headers share their download.

use std::time::Duration;

use chainsync_sim::scenario::{Report, run_scenario};
use chainsync_testbed::scenario::Outcome;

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
