//! The short form of the search for the worst workload.

use std::ops::Range;
use std::path::Path;
use std::time::Duration;

use chainsync_sim::scenario::run_scenario;
use chainsync_sim::search::{Search, Workload};

fn check_workloads(workload: Workload, seed_count: u64) {
    check_seeds(workload, 0..seed_count, "5s", "1Gbit/s");
}

fn check_seeds(workload: Workload, seeds: Range<u64>, bound: &str, max_downlink: &str) {
    let search = Search {
        seeds,
        workload,
        bound: bound.parse().unwrap(),
        max_downlink: max_downlink.parse().unwrap(),
        processes: false,
        worst: 0,
        output_directory: Path::new(env!("CARGO_TARGET_TMPDIR")).join("search"),
    };
    let summary = search.run().unwrap();
    assert_eq!(summary.count_failures(), 0, "{summary}");
    assert!(summary.find_max_tight_efficiency() <= 1.0, "{summary}");
}

#[test]
fn random_single_nodes_keep_the_promises_and_never_beat_the_bound() {
    check_workloads(Workload::Single, 30);
}

#[test]
fn random_hostile_peers_break_no_promise() {
    check_workloads(Workload::Hostile, 30);
}

#[test]
fn random_operator_nodes_keep_the_promises_and_never_beat_the_bound() {
    check_workloads(Workload::Operator, 30);
}

#[test]
fn random_distant_peers_keep_the_promises_and_never_beat_the_bound() {
    check_workloads(Workload::Distant, 10);
}

#[test]
fn random_fleets_keep_the_promises_and_never_beat_the_bound() {
    check_workloads(Workload::Fleet, 4);
}

#[test]
fn node_that_uses_one_of_thirty_equal_peers_fails_for_its_idle_link() {
    let scenario = "timeout = '40s'
        chain = { blocks = 2000, body_size = { distribution = 'fixed', mean = '100kB' } }
        node = { downlink = '30Mbit/s', config.max_peers = 1 }
        peers = [{ count = 30, behavior = 'honest', bandwidth = '1Mbit/s' }]";
    let report = run_scenario(toml::from_str(scenario).unwrap(), Duration::from_millis(2)).unwrap();
    assert!(report.violation.as_ref().is_some_and(|it| it.starts_with("IdleLink")), "{report}");
}

/// A slow peer gets 260 blocks just above the step while they still count as empty.
#[test]
fn queue_of_bodies_that_were_taken_for_short_ones_is_trimmed() {
    check_seeds(Workload::Operator, 9_300_309..9_300_310, "65s", "25Gbit/s");
}
