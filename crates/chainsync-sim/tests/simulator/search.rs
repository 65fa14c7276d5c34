//! The short form of the search for the worst workload.

use std::path::Path;

use chainsync_sim::search::{Search, Workload};

fn check_workloads(workload: Workload, seed_count: u64) {
    let search = Search {
        seeds: 0..seed_count,
        workload,
        bound: "5s".parse().unwrap(),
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
fn random_fleets_keep_the_promises_and_never_beat_the_bound() {
    check_workloads(Workload::Fleet, 4);
}
