//! `scripts/demo-fleet`, on a short chain.

use std::path::Path;
use std::process::Command;

#[test]
#[ignore = "needs litecoind"]
fn every_full_node_of_the_fleet_reaches_the_same_tip() {
    let script = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../scripts/demo-fleet");
    let binary_directory = Path::new(env!("CARGO_BIN_EXE_chainsync-testbed")).parent().unwrap();
    let output = Command::new(script).arg("400").arg(binary_directory).output().unwrap();
    let [text, errors] =
        [&output.stdout, &output.stderr].map(|bytes| String::from_utf8_lossy(bytes));
    assert!(output.status.success() && !errors.contains("error"), "{text}{errors}");
    let lines =
        text.lines().filter_map(|line| line.strip_prefix("litecoind on ")?.split_once(": "));
    let tips: Vec<_> = lines.map(|(_, tip)| tip).collect();
    assert!(tips == [tips[0]; 6] && tips[0].ends_with(" 400"), "{text}");
}
