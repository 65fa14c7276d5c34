//! `chainsync run`: signals, reloads and logs.

use std::fs;
use std::io::{BufRead, BufReader};
use std::os::fd::OwnedFd;
use std::os::unix::net::UnixStream;

use chainsync::config::AnchorTable;
use chainsync::units::ByteRate;
use chainsync_native::{StateDigest, digest_body};
use rustix::net::{SendFlags, send};
use rustix::process::Signal;

use crate::fixture::{Archive, Branch, Installation};
use crate::process::{
    Daemon, Process, assert_contains, create_command, expect_failure, expect_success, wait_until,
};

#[test]
fn node_exits_at_tip_and_resumes_with_the_same_state() {
    let branch = Branch::mine(110);
    let archive = Archive::start(&branch);
    let installation = Installation::new(&branch, &[&archive]);
    let config_path = installation.write_config();
    expect_success(&mut create_command(&["run", "--config", &config_path, "--exit-at-tip"]));
    assert!(installation.get_path("data").is_dir());

    let daemon = Daemon::start(&installation);
    let line = daemon.process.wait_for_log("started");
    assert_eq!(line["committed_height"], 100);
    assert_eq!(line["data_directory"].as_str(), installation.get_path("data").to_str());
    let status = daemon.wait_for_status("executed", |status| status.executed_height == 100);
    let digest = (1..=100).fold(StateDigest::default(), |digest, height| {
        let body_digest = digest_body(branch.get_body(height)).unwrap();
        digest.fold_block(&branch.get_block_id(height).hash, body_digest)
    });
    assert_eq!(status.state_digest, Some(hex::encode(digest.0)));
    assert_eq!(status.committed_hash, branch.format_hash(100));
    let output = expect_failure(&mut create_command(&["run", "--config", &config_path]));
    assert_contains(&output, &["in use by another process"]);
    daemon.stop();
}

#[test]
fn stall_is_a_warning_and_a_reload_of_peers_ends_it() {
    let branch = Branch::mine(50);
    let mut installation = Installation::new(&branch, &[]);
    let daemon = Daemon::start(&installation);
    let line = daemon.process.wait_for_log("stalled");
    assert_eq!((line["level"].as_str(), line["code"].as_str()), (Some("WARN"), Some("no_peers")));
    assert_contains(line["message"].as_str().unwrap(), &["height 1"]);
    assert_eq!(daemon.get_response("/healthz").status(), 200);
    assert_eq!(daemon.get_response("/readyz").status(), 503);

    let archive = Archive::start(&branch);
    installation.config.peers = vec![archive.get_address()];
    daemon.reload(&installation);
    daemon.wait_until_synced(40);
    assert_eq!(daemon.get_response("/readyz").status(), 200);
}

#[test]
fn reload_applies_rate_and_anchor_and_survives_a_bad_file() {
    let branch = Branch::mine(50);
    let archive = Archive::start(&branch);
    let mut installation = Installation::new(&branch, &[&archive]);
    installation.config.execution_rate = Some(ByteRate(0));
    let daemon = Daemon::start(&installation);
    daemon.wait_for_status("downloaded", |status| status.downloaded_height >= 40);

    installation.config.execution_rate = None;
    installation.config.peers.push("no port".into());
    daemon.reload(&installation);
    assert_contains(&daemon.process.wait_for_log("reload failed").to_string(), &["no port"]);
    let metrics = daemon.get_response("/metrics").body_mut().read_to_string().unwrap();
    assert_contains(&metrics, &["last_reload_successful 0\n", "chainsync_committed_height 0\n"]);

    installation.config.peers.pop();
    installation.config.max_peers = Some(3);
    let anchor = branch.create_anchor(50);
    installation.config.anchor = Some(AnchorTable::from_anchor(&anchor, &*branch.chain));
    daemon.reload(&installation);
    daemon.wait_until_synced(50);
    assert_eq!(daemon.process.wait_for_log("these changes need a restart")["keys"], "max_peers");
}

#[test]
fn reload_refuses_an_anchor_that_contradicts_a_commit() {
    let trunk = Branch::mine(10);
    let (branch, fork) = (trunk.clone().extend(40, 1), trunk.extend(10, 2));
    let archive = Archive::start(&branch);
    let mut installation = Installation::new(&branch, &[&archive]);
    let daemon = Daemon::start(&installation);
    daemon.wait_until_synced(40);
    installation.config.anchor =
        Some(AnchorTable::from_anchor(&fork.create_anchor(15), &*fork.chain));
    daemon.reload(&installation);
    assert_contains(&daemon.process.wait_for_log("reload failed").to_string(), &["height 15"]);
    // A wrapper such as sudo can forward one Ctrl-C a second time.
    daemon.process.send_signal(Signal::INT);
    daemon.process.send_signal(Signal::INT);
    daemon.stop();
}

/// The config is a FIFO, so the signal arrives while the process has yet to read it.
#[test]
fn sighup_before_the_config_is_read_does_not_kill_the_node() {
    let installation = Installation::new(&Branch::mine(1), &[]);
    let config_path = installation.write_config();
    let fifo_path = installation.get_path("fifo.toml");
    expect_success(std::process::Command::new("mkfifo").arg(&fifo_path));
    let mut command = create_command(&["run", "--config", fifo_path.to_str().unwrap()]);
    let process = Process::spawn(&mut command, installation.get_path("node.log"));
    let mut fifo = fs::OpenOptions::new().write(true).open(&fifo_path).unwrap();
    process.send_signal(Signal::HUP);
    let text = fs::read(&config_path).unwrap();
    fs::rename(config_path, fifo_path).unwrap();
    std::io::Write::write_all(&mut fifo, &text).unwrap();
    drop(fifo);
    process.wait_for_log("reloaded");
}

#[test]
fn text_log_escapes_control_characters() {
    let mut installation = Installation::new(&Branch::mine(1), &[]);
    installation.config.log_format = None;
    let config_path = installation.write_config();
    let mut command = create_command(&["run", "--config", &config_path]);
    let process = Process::spawn(&mut command, installation.get_path("node.log"));
    wait_until("the node starts", || process.read_log().contains("started"));
    fs::write(config_path, "\u{1b}[2J\nforged line").unwrap();
    process.send_signal(Signal::HUP);
    wait_until("the reload fails", || process.read_log().contains("reload failed"));
    let log = process.read_log();
    assert_contains(&log, &["\\u{1b}[2J"]);
    assert!(!log.contains('\u{1b}') && log.lines().all(|line| line.starts_with("20")), "{log}");
}

#[test]
fn occupied_api_address_is_reported() {
    let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let mut installation = Installation::new(&Branch::mine(1), &[]);
    installation.config.api_address = listener.local_addr().ok();
    let mut command = create_command(&["run", "--config", &installation.write_config()]);
    assert_contains(&expect_failure(&mut command), &["api_address", "free local address"]);
}

#[test]
fn blocked_standard_error_stops_neither_commits_nor_signals() {
    let trunk = Branch::mine(20);
    let branch = trunk.clone().append_invalid_block().extend(30, 1);
    let (archive, mut installation) = (Archive::start(&branch), Installation::new(&branch, &[]));
    let (reader, writer) = UnixStream::pair().unwrap();
    let mut command = create_command(&["run", "--config", &installation.write_config()]);
    command.stderr(OwnedFd::from(writer.try_clone().unwrap()));
    let process = Process::spawn_without_log(&mut command);
    let api_address = BufReader::new(&reader).lines().find_map(|line| {
        let line: serde_json::Value = serde_json::from_str(&line.unwrap()).unwrap();
        line["api_address"].as_str().map(String::from)
    });
    let mut daemon = Daemon { process, api_address: api_address.unwrap(), token: None };
    while send(&writer, b"\n", SendFlags::DONTWAIT).is_ok() {}

    // The signal handler logs the reload, and the coordinator logs the rejection.
    installation.config.peers = vec![archive.get_address()];
    daemon.reload(&installation);
    daemon.wait_for_status("the rejection is applied", |status| {
        status.executed_height == 20
            && status.committed_height >= 10
            && !status.invalid_blocks.is_empty()
    });
    let valid_archive = Archive::start(&trunk.extend(20, 2));
    installation.config.peers = vec![valid_archive.get_address()];
    daemon.reload(&installation);
    daemon.wait_for_status("commits go on", |status| status.committed_height == 30);
    daemon.process.send_signal(Signal::TERM);
    assert!(daemon.process.wait_for_exit().success());
}

#[test]
fn reload_refuses_a_new_checkpoint_whose_committed_header_is_unreadable() {
    let trunk = Branch::mine(10);
    let (branch, fork) = (trunk.clone().extend(40, 1), trunk.extend(10, 2));
    let archive = Archive::start(&branch);
    let mut installation = Installation::new(&branch, &[&archive]);
    let daemon = Daemon::start(&installation);
    daemon.wait_until_synced(40);
    drop(archive);
    let (path, header) = (installation.get_path("data/headers"), &branch.blocks[14].0);
    let offset = fs::read(&path).unwrap().windows(header.len()).position(|it| it == header);
    let file = fs::File::options().write(true).open(path).unwrap();
    std::os::unix::fs::FileExt::write_all_at(&file, &[7; 100], offset.unwrap() as u64).unwrap();
    installation.config.anchor =
        Some(AnchorTable::from_anchor(&fork.create_anchor(15), &*fork.chain));
    daemon.reload(&installation);
    assert_contains(&daemon.process.wait_for_log("reload failed").to_string(), &["height 15"]);
}

/// The executor can judge block 52 only after it has executed block 51, which it cannot undo.
#[test]
#[should_panic(expected = "bug 220: a block is committed on the work of invalid blocks")]
fn block_whose_confirmations_are_invalid_is_not_committed() {
    let branch = Branch::mine(51).append_invalid_block().extend(20, 1);
    let mut installation = Installation::new(&branch, &[]);
    // Blocks 52 to 61 confirm block 51, and nothing confirms those yet.
    let blocks = branch.blocks[..61].iter().map(|(header, body)| (header, body));
    chainsync::offline::import_blocks(&*branch.chain, &installation.get_path("data"), blocks)
        .unwrap();
    let daemon = Daemon::start(&installation);
    daemon.wait_until_stalled("no_peers");
    let archive = Archive::start(&branch);
    installation.config.peers.push(archive.get_address());
    daemon.reload(&installation);
    let status = daemon.wait_for_status("the verdict", |status| !status.invalid_blocks.is_empty());
    assert!(
        status.committed_height <= 41,
        "bug 220: a block is committed on the work of invalid blocks"
    );
}
