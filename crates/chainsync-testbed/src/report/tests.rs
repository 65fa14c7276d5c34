use super::*;
use crate::check::tests::{FakeChain, build_record, mark_stalled};
use crate::scenario::tests::build_plan;

/// A node that needs 50 kB at 10 kB/s, and finishes at `seconds`.
fn build_finished_record(seconds: f64) -> NodeRecord {
    let mut record = build_record(&[(0.5, 0), (1.0, 1), (2.0, 10), (3.0, 40), (seconds, 50)]);
    (record.honest_body_bytes, record.redundant_body_bytes) = (150_000, 500);
    record.cpu_seconds = 0.001;
    record
}

fn build_report(records: Vec<NodeRecord>, other_keys: &str) -> Report {
    let peers = "{ behavior = 'honest', bandwidth = '10kB/s', start_at = '500ms' }";
    let plan = build_plan(peers, &format!("node.count = {}\n{other_keys}", records.len()));
    let observations = Observations {
        outcome: Outcome::Tip,
        steps: Vec::new(),
        peers: vec![PeerTraffic::default()],
        nodes: records.into_iter().map(|record| (Outcome::Tip, record)).collect(),
        needed_bytes: 50_000,
        chain_bytes: 100_000,
        traffic: vec![TrafficSample { cross_site_bytes: vec![120_000], ..Default::default() }],
        disk_rate: None,
        signature_seconds: None,
        errors: Vec::new(),
    };
    Report::build(&plan, &observations, &FakeChain)
}

#[test]
fn figures_follow_their_definitions() {
    let report = build_report(vec![build_finished_record(10.0)], "");
    let figures = &report.worst;
    assert!(report.is_success());
    assert_eq!((figures.limit_seconds, figures.efficiency), (5.0, 0.5));
    assert_eq!(figures.goodput_bytes_per_second, 5000.0);
    assert_eq!((figures.first_commit_seconds, figures.max_commit_gap_seconds), (Some(1.0), 7.0));
    assert_eq!((figures.redundant_ratio, figures.source_egress_ratio), (0.01, 1.5));
    assert_eq!(figures.expected_hash.as_ref(), Some(&figures.committed_hash));
}

#[test]
fn top_level_has_the_worst_figures_of_a_fleet() {
    let mut records = [6.0, 20.0, 10.0].map(build_finished_record).to_vec();
    records[0].peak_disk_bytes = 7;
    let report = build_report(records, "");
    assert_eq!((report.worst.elapsed_seconds, report.worst.efficiency), (20.0, 0.25));
    assert_eq!((report.worst.peak_disk_bytes, report.worst.source_egress_ratio), (7, 4.5));
    assert_eq!((report.finish_seconds.min, report.finish_seconds.p50), (6.0, 10.0));
}

#[test]
fn ratios_count_from_each_start_and_omit_nodes_that_were_killed_for_good() {
    let mut records = [6.0, 20.0, 100.0].map(build_finished_record).to_vec();
    records[1].start_seconds = 10.0;
    (records[2].is_killed_for_good, records[2].peak_disk_bytes) = (true, 7);
    let report = build_report(records, "");
    assert_eq!((report.finish_ratios.min, report.finish_ratios.max), (1.2, 2.0));
    assert_eq!((report.worst.efficiency, report.worst.peak_disk_bytes), (0.5, 7));
}

#[test]
fn violation_unexpected_outcome_or_impossible_efficiency_fails_the_run() {
    let mut record = build_finished_record(10.0);
    assert!(!build_report(vec![record.clone()], "expect = 'stall'").is_success());
    record.peak_rss_bytes += 1;
    assert!(!build_report(vec![record], "").is_success());
    let report = build_report(vec![build_finished_record(4.8)], "");
    assert!(!report.is_success() && report.testbed_errors[0].contains("exceeds 1.02"));
}

#[test]
fn each_assertion_passes_at_the_measured_value_and_fails_beyond_it() {
    let mut record = build_finished_record(10.0);
    record.restart_times = vec![1.5];
    record.samples[0].seconds = 0.25;
    mark_stalled(&mut record.samples[0]);
    for (key, passing, failing) in [
        ("min_efficiency", "0.5", "0.51"),
        ("min_blocks_per_second", "5", "6"),
        ("min_last_tenth_ratio", "0.15", "0.16"),
        ("min_hostile_peers_banned", "0", "1"),
        ("min_repairs", "0", "1"),
        ("min_event_count", "0", "1"),
        ("max_commit_gap", "'7s'", "'6s'"),
        ("max_first_commit", "'1s'", "'900ms'"),
        ("max_recovery", "'500ms'", "'400ms'"),
        ("max_late_peer_delay", "'500ms'", "'400ms'"),
        ("max_stall_delay", "'250ms'", "'200ms'"),
        ("max_stalled_cpu_cores", "0", "-1"),
        ("max_cpu_seconds_per_gb", "20", "19"),
        ("max_redundant_ratio", "0.01", "0.009"),
        ("max_source_egress_ratio", "1.5", "1.4"),
        ("max_cross_site_copies", "1.2", "1.1"),
        ("max_p95_finish_ratio", "2", "1.9"),
        ("max_finish_ratio", "2", "1.9"),
        ("stall_codes", "['no_peers']", "['deep_fork']"),
    ] {
        let run =
            |value| build_report(vec![record.clone()], &format!("assertions.{key} = {value}"));
        assert_eq!(run(passing).failed_assertions, [""; 0]);
        let report = run(failing);
        assert!(!report.is_success() && report.failed_assertions[0].starts_with(key), "{key}");
    }
}

#[test]
fn assertion_without_a_measurement_fails() {
    let report =
        build_report(vec![build_finished_record(10.0)], "assertions.max_stall_delay = '1h'");
    assert!(report.failed_assertions[0].contains("no such measurement"));
}

#[test]
fn event_after_the_tip_is_not_counted() {
    let assertions = Assertions { min_event_count: Some(1.0), ..Assertions::default() };
    for (seconds, expected_failure_count) in [(9.9, 0), (10.1, 1)] {
        let mut report = build_report(vec![build_finished_record(10.0)], "");
        let action = Action::Partition;
        report.steps =
            vec![StepReport { seconds, event_index: 0, action, is_undo: false, targets: vec![] }];
        assert_eq!(assertions.list_failures(&report).len(), expected_failure_count);
    }
}
