//! The example that reads the block stream.

use std::io::{BufRead, BufReader, Write};
use std::net::TcpListener;
use std::path::Path;
use std::process::Command;

use crate::fixture::{Archive, Branch, Installation};
use crate::process::{Daemon, Process, assert_contains, expect_success, wait_until};

const PRINT_BLOCKS: &str = "
import json, sqlite3, sys
query = 'SELECT height, lower(hex(hash)), body_length FROM blocks ORDER BY height'
try:
    print(json.dumps(sqlite3.connect(f'file:{sys.argv[1]}?mode=rw', uri=True).execute(query).fetchall()))
except sqlite3.OperationalError:
    print([])";

fn spawn_indexer(directory: &Path, api_address: &str, last_height: u64) -> Process {
    let mut command = Command::new("python3");
    command.args(["-B", concat!(env!("CARGO_MANIFEST_DIR"), "/examples/indexer.py")]);
    command.args(["--api", api_address, "--to", &last_height.to_string(), "--database"]);
    Process::spawn(command.arg(directory.join("blocks.db")), directory.join("indexer.log"))
}

fn read_rows(directory: &Path) -> Vec<(u64, String, usize)> {
    let mut command = Command::new("python3");
    command.args(["-c", PRINT_BLOCKS]).arg(directory.join("blocks.db"));
    serde_json::from_str(&expect_success(&mut command)).unwrap()
}

#[test]
#[ignore = "needs python3"]
fn indexer_has_each_block_once_after_both_sides_are_killed() {
    let branch = Branch::mine(400);
    let archive = Archive::start(&branch);
    let mut installation = Installation::new(&branch, &[&archive]);
    let installation_path = installation.get_path("");
    installation.config.confirmation_depth = Some(300);
    // The restart needs the same port, and no other test takes one on this address.
    installation.config.api_address = "127.50.0.1:0".parse().ok();
    let daemon = Daemon::start(&installation);
    let api_address = daemon.api_address.clone();
    let start_indexer = || spawn_indexer(&installation_path, &api_address, 350);
    let read_rows = || read_rows(&installation_path);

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

/// Bug 3507.
#[test]
#[ignore = "needs python3"]
fn indexer_appends_no_block_of_another_chain() {
    let (base, directory) = (Branch::mine(40), tempfile::tempdir().unwrap());
    for (seed, last_height, expected_status) in [(1, 50, 0), (2, 60, 1), (1, 60, 0)] {
        let branch = base.clone().extend(30, seed);
        let archive = Archive::start(&branch);
        let installation = Installation::new(&branch, &[&archive]);
        let daemon = Daemon::start(&installation);
        let mut indexer = spawn_indexer(directory.path(), &daemon.api_address, last_height);
        assert_eq!(indexer.wait_for_exit().code(), Some(expected_status));
        if expected_status == 1 {
            assert_contains(&indexer.read_log(), &["height 51 is no child"]);
            assert_eq!(read_rows(directory.path()).len(), 50);
        }
    }
    assert_eq!(read_rows(directory.path()).len(), 60);
}

/// Bug 3910.
#[test]
#[ignore = "needs python3"]
fn indexer_repeats_a_request_after_the_errors_of_a_proxy() {
    let (listener, directory) =
        (TcpListener::bind("127.0.0.1:0").unwrap(), tempfile::tempdir().unwrap());
    let mut indexer =
        spawn_indexer(directory.path(), &listener.local_addr().unwrap().to_string(), 1);
    std::thread::spawn(move || {
        for (status, stream) in [504, 502, 429, 404].into_iter().zip(listener.incoming()) {
            let mut stream = &stream.unwrap();
            BufReader::new(stream).lines().map_while(Result::ok).find(String::is_empty);
            write!(stream, "HTTP/1.1 {status} Error\r\ncontent-length: 0\r\n\r\n").unwrap();
        }
    });
    assert_eq!(indexer.wait_for_exit().code(), Some(1));
    assert_contains(&indexer.read_log(), &["status 404"]);
}
