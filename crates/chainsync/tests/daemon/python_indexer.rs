//! The example that reads the block stream.

use std::process::Command;

use crate::fixture::{Archive, Branch, Installation};
use crate::process::{Daemon, Process, expect_success, wait_until};

const PRINT_BLOCKS: &str = "
import json, sqlite3, sys
query = 'SELECT height, lower(hex(hash)), body_length FROM blocks ORDER BY height'
try:
    print(json.dumps(sqlite3.connect(f'file:{sys.argv[1]}?mode=rw', uri=True).execute(query).fetchall()))
except sqlite3.OperationalError:
    print([])";

#[test]
#[ignore = "needs python3"]
fn indexer_has_each_block_once_after_both_sides_are_killed() {
    let branch = Branch::mine(400);
    let archive = Archive::start(&branch);
    let mut installation = Installation::new(&branch, &[&archive]);
    let (database_path, log_path) =
        (installation.get_path("blocks.db"), installation.get_path("indexer.log"));
    installation.config.confirmation_depth = Some(300);
    let daemon = Daemon::start(&installation);
    let api_address = daemon.api_address.clone();
    let start_indexer = || {
        let mut command = Command::new("python3");
        command.args(["-B", concat!(env!("CARGO_MANIFEST_DIR"), "/examples/indexer.py")]);
        command.args(["--api", &api_address, "--to", "350", "--database"]).arg(&database_path);
        Process::spawn(&mut command, log_path.clone())
    };
    let read_rows = || -> Vec<(u64, String, usize)> {
        let mut command = Command::new("python3");
        let output = expect_success(command.args(["-c", PRINT_BLOCKS]).arg(&database_path));
        serde_json::from_str(&output).unwrap()
    };

    let indexer = start_indexer();
    wait_until("the committed blocks are indexed", || read_rows().len() == 100);
    drop(daemon);
    wait_until("the indexer sees the failure", || indexer.read_log().contains("resuming"));
    drop(indexer);
    let mut indexer = start_indexer();
    installation.config.api_address = api_address.parse().ok();
    installation.config.confirmation_depth = Some(10);
    let _daemon = Daemon::start(&installation);
    assert!(indexer.wait_for_exit().success());
    let describe_block =
        |height| (height, branch.format_hash(height), branch.get_body(height).len());
    assert_eq!(read_rows(), Vec::from_iter((1..=350).map(describe_block)));
}
