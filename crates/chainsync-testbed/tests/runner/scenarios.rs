//! The short scenarios in `scenarios/ci/`, one test for each file and protocol.

use std::path::{Path, PathBuf};

use chainsync_testbed::scenario::{Plan, Scenario};
use walkdir::WalkDir;

use crate::{RunPermit, assert_exit_code, build_run_command};

fn get_scenario_directory() -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("../../scenarios")
}

fn run_short_scenario(name: &str, protocol: &str) {
    let _permit = RunPermit::acquire();
    let path = get_scenario_directory().join(format!("ci/{name}.toml"));
    assert_exit_code(&build_run_command(&path).args(["--protocol", protocol]).output().unwrap(), 0);
}

macro_rules! define_protocol_tests {
    ($protocol:ident: $($(#[$attribute:meta])* $name:ident,)*) => {
        mod $protocol {
            $(
                #[test]
                $(#[$attribute])*
                fn $name() {
                    super::run_short_scenario(stringify!($name), stringify!($protocol));
                }
            )*
        }
    };
}

macro_rules! define_scenario_tests {
    ($($(#[$attribute:meta])* $name:ident,)*) => {
        const TESTED_NAMES: &[&str] = &[$(stringify!($name)),*];
        define_protocol_tests! { native: $($(#[$attribute])* $name,)* }
        define_protocol_tests! { bitcoin: $($(#[$attribute])* $name,)* }
    };
}

// Litecoin differs from Bitcoin only in its proof of work, so these are the scenarios on headers.
define_protocol_tests! {
    litecoin: every_behavior, fork_above_anchor, invalid_branch, only_forged_chains, reorg_and_follow,
}

define_scenario_tests! {
    blocked_executor,
    both_protocols,
    every_behavior,
    false_pieces,
    fleet,
    forged_tip_and_bad_bodies,
    fork_above_anchor,
    fork_below_committed,
    held_head_block,
    invalid_branch,
    kills_and_pauses,
    late_honest_peer,
    main_job,
    one_honest_peer,
    only_forged_chains,
    only_liars,
    partition,
    partition_with_drip,
    pruned_and_lagging_peers,
    real_signers,
    reorg_and_follow,
    signed_anchor,
    small_budget,
    #[ignore = "needs root, to create a cgroup"]
    small_budget_cgroup,
    starvation,
    store_corruption,
    subflows,
    switching_liar,
    throttled_link,
    wipe,
}

#[test]
fn ledger_has_the_expected_digest_after_kills_and_invalid_payments() {
    run_short_scenario("../ledger_faults", "native");
}

#[test]
fn ledger_starts_from_the_newest_snapshot_among_liars_and_kills() {
    run_short_scenario("../snapshot_faults", "native");
}

#[test]
fn archive_replaces_an_old_snapshot_during_its_import() {
    run_short_scenario("../snapshot_switch", "native");
}

#[test]
fn every_scenario_is_valid_and_every_short_one_has_a_test() {
    let mut short_names = Vec::new();
    for entry in WalkDir::new(get_scenario_directory()).sort_by_file_name() {
        let path = entry.unwrap().into_path();
        if path.extension().is_some_and(|extension| extension == "toml") {
            let result = Scenario::read_file(&path).and_then(Plan::new);
            let plan = result.unwrap_or_else(|error| panic!("{}: {error:#}", path.display()));
            if path.parent().unwrap().ends_with("ci") {
                assert_eq!(plan.scenario.assertions.min_efficiency, None, "{}", path.display());
                short_names.push(path.file_stem().unwrap().to_str().unwrap().to_owned());
            }
        }
    }
    assert_eq!(short_names, TESTED_NAMES);
}
