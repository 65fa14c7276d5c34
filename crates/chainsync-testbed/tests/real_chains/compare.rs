//! `chainsync-testbed compare`, on a short chain.

use std::fs;
use std::process::{Command, Output};

use serde_json::Value;
use tempfile::TempDir;

/// Returns the command's output and the rows of its report.
fn run_comparison(protocol: &str, peer_keys: &str, timeout: &str) -> (Output, Vec<Value>) {
    let directory = TempDir::new_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
    let scenario = format!(
        "timeout = {timeout:?}\npeers = [{{ count = 3, behavior = 'honest', {peer_keys} }}]\n\
         node = {{ downlink = '1Gbit/s', anchor_height = 100 }}\n\
         [chain]\nprotocol = {protocol:?}\nblocks = 300\nconfirmation_depth = 6\n\
         body_size = {{ distribution = 'fixed', mean = '20kB' }}"
    );
    fs::write(directory.path().join("short.toml"), scenario).unwrap();
    let output = Command::new(env!("CARGO_BIN_EXE_chainsync-testbed"))
        .args("compare short.toml --seeds 1 --jobs 3 --work-dir . --report rows.json".split(' '))
        .env("CHAINSYNC_TESTBED_CACHE", "cache")
        .current_dir(&directory)
        .output()
        .unwrap();
    let report = fs::read(directory.path().join("rows.json"));
    (output, report.map_or(Vec::new(), |bytes| serde_json::from_slice(&bytes).unwrap()))
}

fn list_values(rows: &[Value], key: &str) -> Vec<Value> {
    rows.iter().map(|row| row[key].clone()).collect()
}

#[test]
#[ignore = "needs litecoind"]
fn every_client_reaches_the_tip() {
    let (output, rows) = run_comparison("litecoin", "latency = '5ms'", "2m");
    assert!(output.status.success(), "{output:?}");
    assert_eq!(list_values(&rows, "client"), ["chainsync", "litecoind", "sidecar"]);
    assert_eq!(list_values(&rows, "height"), [294, 300, 300]);
    assert_eq!(list_values(&rows, "has_reached_tip"), [true; 3]);
}

#[test]
#[ignore = "needs litecoind"]
fn client_below_the_tip_is_reported_as_a_timeout() {
    let (output, rows) = run_comparison("litecoin", "last_height = 200", "8s");
    assert_eq!(list_values(&rows, "has_reached_tip"), [false; 3], "{output:?}");
    assert_eq!(String::from_utf8_lossy(&output.stdout).matches("(timeout)").count(), 3);
}

#[test]
fn other_protocol_is_refused() {
    let (output, _) = run_comparison("bitcoin", "latency = '5ms'", "2m");
    assert_eq!(output.status.code(), Some(2));
    assert!(String::from_utf8_lossy(&output.stderr).contains("set chain.protocol"), "{output:?}");
}
