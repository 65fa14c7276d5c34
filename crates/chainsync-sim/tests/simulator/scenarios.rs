//! Scenario files, fleets and the command line.

use std::path::Path;
use std::process::Command;
use std::time::Duration;

use chainsync_sim::scenario::run_scenario;
use chainsync_sim::{Fault, Rule};
use chainsync_testbed::scenario::{Outcome, Scenario};
use rayon::prelude::*;

use crate::fixture::{Fixture, build_scenario, describe_chain};

const STEP: Duration = Duration::from_millis(10);
const SCENARIO_DIRECTORY: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../scenarios");

#[test]
fn short_scenarios_have_their_expected_outcome() {
    let entries = Path::new(SCENARIO_DIRECTORY).join("ci").read_dir().unwrap();
    let paths: Vec<_> = entries.map(|entry| entry.unwrap().path()).collect();
    assert!(paths.len() > 10);
    paths.par_iter().for_each(|path| {
        let scenario = Scenario::read_file(path).unwrap();
        let expected = scenario.expect;
        let report = run_scenario(scenario, STEP).unwrap();
        assert_eq!((report.outcome, report.violation), (expected, None), "{}", path.display());
    });
}

#[test]
fn one_peer_on_a_saturated_link_approaches_the_bound() {
    let peers = ["behavior = 'honest', bandwidth = '100MB/s'"];
    let scenario =
        build_scenario(&describe_chain("native", 1000, "1MB"), "downlink = '25MB/s'", &peers);
    let report = run_scenario(scenario, STEP).unwrap();
    assert!((0.9..1.0).contains(&report.efficiency), "{report}");
    assert!((0.98..=1.0).contains(&report.source_egress_ratio), "{report}");
}

#[test]
fn fleet_feeds_itself_and_gives_one_result_on_any_number_of_threads() {
    let run_on = |thread_count| {
        let node =
            "count = 24, peer_count = 8, latency = '10ms', uplink = '2MB/s', downlink = '2MB/s'";
        let peers = ["behavior = 'honest', count = 3, bandwidth = '2MB/s'"];
        let scenario = build_scenario(&describe_chain("native", 200, "200kB"), node, &peers);
        let pool = rayon::ThreadPoolBuilder::new().num_threads(thread_count).build().unwrap();
        pool.install(|| run_scenario(scenario, STEP).unwrap())
    };
    let report = run_on(1);
    assert!(report.outcome == Outcome::Tip && report.source_egress_ratio < 8.0, "{report}");
    assert_eq!(report, run_on(3));
}

#[test]
fn running_node_is_caught_breaking_a_rule() {
    let chain = describe_chain("native", 100, "10kB");
    let peers = ["behavior = 'honest'", "behavior = 'fork', fork_height = 30, fork_blocks = 60"];
    for (anchor_height, expected) in [(20, Rule::ForgedCommit), (95, Rule::Progress)] {
        let mut fixture = Fixture::new(&chain, &format!("anchor_height = {anchor_height}"), &peers);
        fixture.apply_fault(0, Fault::SetDown(true));
        fixture.world.nodes_mut()[0].set_due_height(90);
        assert_eq!(fixture.world.run_until(Duration::from_secs(31)).unwrap_err().rule, expected);
    }
}

#[test]
fn command_line_reports_results_and_bad_input() {
    let run = |arguments: &[&str]| {
        let output =
            Command::new(env!("CARGO_BIN_EXE_chainsync-sim")).args(arguments).output().unwrap();
        (
            output.status.success(),
            String::from_utf8([output.stdout, output.stderr].concat()).unwrap(),
        )
    };
    let scenario = format!("{SCENARIO_DIRECTORY}/ci/main_job.toml");
    let cases: [(&[&str], bool, &str); 6] = [
        (&["chaos", "--seeds", "3..5"], true, "2 seeds passed and 0 failed"),
        (&["chaos", "--seeds", "3", "--trace"], true, "-> Dial"),
        (&["chaos", "--seeds", "5..3"], false, "the range is empty"),
        (&["run", &scenario, "--json"], true, r#""outcome":"tip""#),
        (&["run", &scenario, "--step", "1s"], false, "expected a duration in"),
        (&["run", "missing.toml"], false, "missing.toml"),
    ];
    for (arguments, is_success, expected) in cases {
        let (status, text) = run(arguments);
        assert!(status == is_success && text.contains(expected), "{arguments:?}: {text}");
    }
}
