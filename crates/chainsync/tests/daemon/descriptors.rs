//! A low limit on open files.

use std::net::TcpListener;
use std::process::Command;

use chainsync_native::{ChainSpec, LedgerSpec};

use crate::fixture::{Archive, Branch, Installation};
use crate::process::{Process, assert_contains, expect_failure};

fn create_limited_command(installation: &Installation, limit: usize) -> Command {
    let script = format!("ulimit -n {limit} && exec \"$0\" run --exit-at-tip --config \"$1\"");
    let mut command = Command::new("/bin/sh");
    command.env_clear().args(["-c", &script, env!("CARGO_BIN_EXE_chainsync")]);
    command.arg(installation.write_config());
    command
}

#[test]
fn connections_leave_the_ledger_its_descriptors() {
    let branch = Branch::mine(1);
    let mut installation = Installation::new(&branch, &[]);
    let ledger = Some(LedgerSpec { issuer: [1; 32], supply: 1 });
    let spec = toml::to_string(&ChainSpec { ledger, ..branch.chain.spec().clone() }).unwrap();
    std::fs::write(installation.get_path("chain.toml"), spec).unwrap();
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    installation.config.peers.push(listener.local_addr().unwrap().to_string());
    installation.config.max_peers = Some(500);
    let error = expect_failure(&mut create_limited_command(&installation, 256));
    assert_contains(&error, &["RLIMIT_NOFILE) is 256"]);
    let log_path = installation.get_path("node.log");
    let process = Process::spawn(&mut create_limited_command(&installation, 1024), log_path);
    let record = process.wait_for_log("the limit on open files");
    // The store, the API and the lookups have 269 descriptors, and the ledger more than 144.
    assert!(2 * record["outbound_count"].as_u64().unwrap() < 1024 - 269 - 144, "{record}");
}

#[test]
fn low_descriptor_limit_means_fewer_connections_or_a_refusal_that_names_it() {
    let branch = Branch::mine(50);
    let archive = Archive::start(&branch);
    let mut installation = Installation::new(&branch, &[&archive]);
    // Each accepts the dial and closes the connection 300 ms later.
    for _ in 0..200 {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        installation.config.peers.push(listener.local_addr().unwrap().to_string());
        std::thread::spawn(move || {
            for _stream in listener.incoming() {
                std::thread::sleep(std::time::Duration::from_millis(300));
            }
        });
    }
    installation.config.max_peers = Some(200);
    let create_command = |limit| create_limited_command(&installation, limit);
    assert_contains(&expect_failure(&mut create_command(64)), &["RLIMIT_NOFILE) is 64", "128"]);
    let mut process = Process::spawn(&mut create_command(128), installation.get_path("node.log"));
    assert_eq!(process.wait_for_log("the limit on open files")["limit"], 128);
    assert!(process.wait_for_exit().success());
    assert!(!process.read_log().contains("a store operation failed"));
}

#[test]
fn segment_directories_count_against_the_descriptor_limit() {
    let mut installation = Installation::new(&Branch::mine(1), &[]);
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    installation.config.peers.push(listener.local_addr().unwrap().to_string());
    installation.config.segment_directories =
        (0..28).map(|it| format!("disk{it}").into()).collect();
    let error = expect_failure(&mut create_limited_command(&installation, 128));
    assert_contains(&error, &["RLIMIT_NOFILE) is 128"]);
}
