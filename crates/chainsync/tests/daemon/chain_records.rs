//! `chainsync chain-records`, on a running and on a stopped node.

use std::io::{BufRead, BufReader, Write};
use std::net::TcpListener;
use std::thread;
use std::time::Duration;

use crate::fixture::{Archive, Branch, Installation};
use crate::process::{
    Daemon, assert_contains, create_agent, create_command, expect_failure, expect_success,
};
use crate::recovery::commit_and_rewind;

fn check_removal(is_running: bool) {
    let trunk = Branch::mine(20);
    let (lighter, heavier) = (trunk.clone().extend(20, 1), trunk.extend(25, 2));
    let mut installation = Installation::new(&heavier, &[]);
    heavier.import_into(&installation.get_path("data"));
    commit_and_rewind(&installation, 20);
    let (archive, tip) = (Archive::start(&lighter), heavier.format_hash(45));
    installation.config.peers.push(archive.get_address());
    let daemon = Daemon::start(&installation);
    let reason = daemon.wait_until_stalled("header_unavailable").stall_reason.unwrap();
    assert_contains(&reason, &[&format!("`chainsync chain-records remove {tip}`")]);

    let (path, api_address) = (installation.write_config(), daemon.api_address.clone());
    let request = create_agent().delete(format!("http://{api_address}/chain-records/{tip}"));
    assert_eq!(request.header("origin", "http://page.example").call().unwrap().status(), 403);
    let daemon = is_running.then_some(daemon);
    let build_command = |arguments: &[&str]| {
        let mut command = create_command(&["chain-records"]);
        command
            .args(arguments)
            .args(["--config", &path])
            .env("CHAINSYNC_API_ADDRESS", &api_address);
        command
    };
    assert_contains(
        &expect_failure(&mut build_command(&["remove", &lighter.format_hash(40)])),
        &["no chain record has the tip"],
    );
    assert_contains(
        &expect_success(&mut build_command(&["list"])),
        &[&format!("{tip}  45      20 "), "any_peer"],
    );
    let output =
        expect_success(&mut build_command(&["remove", &format!(" 0X{} ", tip.to_uppercase())]));
    assert_contains(&output, &["removed", &tip]);
    let daemon = daemon.unwrap_or_else(|| Daemon::start(&installation));
    assert_eq!(daemon.wait_until_synced(30).committed_hash, lighter.format_hash(30));
    drop(daemon);
    assert_contains(&expect_success(&mut build_command(&["list"])), &["no chain is recorded"]);
}

#[test]
fn removal_ends_the_stall_of_a_running_node() {
    check_removal(true);
}

#[test]
fn removal_ends_the_stall_of_a_stopped_node() {
    check_removal(false);
}

/// A node replies to a removal only after a sync, and 6 s of that are not yet a stall.
#[test]
fn removals_wait_for_a_slow_sync() {
    thread::scope(|scope| {
        for arguments in [&["chain-records", "remove", "unknown"][..], &["invalid-blocks", "clear"]]
        {
            let listener = TcpListener::bind("127.0.0.1:0").unwrap();
            let address = listener.local_addr().unwrap().to_string();
            thread::spawn(move || {
                let mut stream = &listener.accept().unwrap().0;
                BufReader::new(stream).lines().map_while(Result::ok).find(String::is_empty);
                thread::sleep(Duration::from_secs(6));
                stream.write_all(b"HTTP/1.1 200 OK\r\ncontent-length: 2\r\n\r\n[]").ok();
            });
            scope
                .spawn(move || expect_success(create_command(arguments).args(["--api", &address])));
        }
    });
}

#[test]
fn removal_creates_no_store() {
    let installation = Installation::new(&Branch::mine(1), &[]);
    let arguments =
        ["chain-records", "remove", "unknown", "--config", &installation.write_config()];
    assert_contains(&expect_failure(&mut create_command(&arguments)), &["has no store"]);
    assert!(!installation.get_path("data").exists());
}
