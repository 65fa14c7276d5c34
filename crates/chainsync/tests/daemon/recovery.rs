//! A node whose commits lost to a heavier chain, and `chainsync rewind`.

use std::process::Command;

use chainsync::SigningKey;

use crate::fixture::{Archive, Branch, Installation};
use crate::process::{
    Daemon, assert_contains, create_command, expect_failure, expect_success, wait_until,
};
use crate::signers::{get_anchor, install_key, start_server};

fn create_rewind_command(installation: &Installation, height: u64) -> Command {
    create_command(&[
        "rewind",
        "--config",
        &installation.write_config(),
        "--height",
        &height.to_string(),
    ])
}

fn create_export_command(installation: &Installation) -> Command {
    create_command(&["anchor", "export", "--config", &installation.write_config()])
}

/// Syncs `installation` to `height`, and checks that its state equals that of a fresh node.
fn assert_same_state(
    installation: &Installation,
    branch: &Branch,
    archive: &Archive,
    height: u64,
) -> u64 {
    let fresh_installation = Installation::new(branch, &[archive]);
    let [actual, expected] = [installation, &fresh_installation].map(|installation| {
        let daemon = Daemon::start(installation);
        let status = daemon.wait_until_synced(height);
        daemon.stop();
        status
    });
    assert_eq!(
        (actual.committed_hash, actual.state_digest),
        (expected.committed_hash, expected.state_digest)
    );
    expect_success(&mut create_command(&["verify", "--config", &installation.write_config()]));
    actual.counters.stored_bytes
}

#[test]
fn deep_fork_stops_export_and_signing_across_a_restart_until_a_rewind() {
    let trunk = Branch::mine(200);
    let (lighter, heavier) = (trunk.clone().extend(20, 1), trunk.extend(25, 2));
    let archives = [&lighter, &heavier].map(Archive::start);
    let mut installation = Installation::new(&lighter, &[&archives[0]]);
    let public_key = install_key(&mut installation, "signer.key");
    // Without the other signer there is no quorum, whose signatures would exclude the fork.
    let other_key = SigningKey::from_secret(&[1; 32]).public_key().to_string();
    get_anchor(&mut installation).signers = vec![public_key.clone(), other_key];
    installation.config.sources = std::mem::take(&mut installation.config.peers);
    let daemon = Daemon::start(&installation);
    daemon.wait_until_synced(210);
    expect_success(&mut create_export_command(&installation));

    installation.config.sources.push(archives[1].get_address());
    daemon.reload(&installation);
    daemon.wait_until_stalled("deep_fork");
    wait_until("export refuses", || {
        !create_export_command(&installation).output().unwrap().status.success()
    });
    assert_contains(&expect_failure(&mut create_rewind_command(&installation, 200)), &["in use"]);
    drop(daemon);

    installation.config.sources.pop();
    let (daemon, address) = start_server(&mut installation);
    let mut follower_installation = Installation::new(&lighter, &[]);
    follower_installation.config.peers = vec![address];
    get_anchor(&mut follower_installation).signers = vec![public_key];
    let status = Daemon::start(&follower_installation).wait_until_stalled("no_signer_quorum");
    assert_eq!((status.committed_height, status.signers.signers[0].tip_height), (1, Some(0)));
    daemon.wait_until_stalled("deep_fork");
    assert_contains(
        &expect_failure(&mut create_export_command(&installation)),
        &["forks at height 200"],
    );
    daemon.stop();

    assert_contains(
        &expect_failure(&mut create_rewind_command(&installation, 211)),
        &["committed height 210"],
    );
    let output = expect_success(&mut create_rewind_command(&installation, 205));
    assert_contains(&output, &["was reset", "forks at height 200", "anchor keygen"]);
    expect_failure(&mut create_export_command(&installation));
    let output = expect_success(&mut create_rewind_command(&installation, 200));
    assert_contains(&output, &[&heavier.format_hash(200)]);
    installation.config.sources = vec![archives[1].get_address()];
    let stored_bytes = assert_same_state(&installation, &heavier, &archives[1], 215);
    assert!(stored_bytes <= (201..=225).map(|height| heavier.get_body(height).len() as u64).sum());
    // With signers, the export ends at the signed block.
    get_anchor(&mut installation).signers.clear();
    installation.config.signing_key_file = None;
    installation.config.peers = std::mem::take(&mut installation.config.sources);
    assert_contains(
        &expect_success(&mut create_export_command(&installation)),
        &[&heavier.format_hash(215)],
    );
}

#[test]
fn rewound_node_waits_for_the_heavier_chain() {
    let trunk = Branch::mine(20);
    let (lighter, heavier) = (trunk.clone().extend(20, 1), trunk.extend(25, 2));
    let archives = [&lighter, &heavier].map(Archive::start);
    let mut installation = Installation::new(&lighter, &[&archives[0]]);
    let daemon = Daemon::start(&installation);
    daemon.wait_until_synced(30);
    installation.config.peers.push(archives[1].get_address());
    daemon.reload(&installation);
    wait_until("the deep fork is durable", || {
        !create_export_command(&installation).output().unwrap().status.success()
    });
    daemon.stop();

    expect_success(&mut create_rewind_command(&installation, 20));
    let address = installation.config.peers.pop();
    let daemon = Daemon::start(&installation);
    let status = daemon.wait_for_status("a stall or a commit", |status| {
        status.stall_code.as_deref() == Some("header_unavailable") || status.committed_height > 20
    });
    assert_eq!(status.committed_height, 20);
    installation.config.peers.extend(address);
    daemon.reload(&installation);
    assert_eq!(daemon.wait_until_synced(35).committed_hash, heavier.format_hash(35));
}

#[test]
fn rewind_names_the_engine_step_and_creates_no_store() {
    let branch = Branch::mine(50);
    let mut installation = Installation::new(&branch, &[]);
    expect_failure(&mut create_rewind_command(&installation, 0));
    assert!(!installation.get_path("data").exists());
    branch.import_into(&installation.get_path("data"));
    installation.config.executor_socket = Some("engine.sock".into());
    let output = expect_success(&mut create_rewind_command(&installation, 0));
    assert_contains(&output, &["roll your engine back to height 0"]);
}

#[test]
fn pruned_node_rewinds_below_its_first_body() {
    let branch = Branch::mine(300);
    let archive = Archive::start(&branch);
    let mut installation = Installation::new(&branch, &[&archive]);
    installation.config.retain_blocks = Some(20);
    // Pruning waits for the executor's state, which is saved at the stop.
    assert_same_state(&installation, &branch, &archive, 290);
    let daemon = Daemon::start(&installation);
    daemon.wait_for_status("pruned", |status| status.first_body_height > 200);
    daemon.stop();
    let output = expect_success(&mut create_rewind_command(&installation, 100));
    assert_contains(&output, &["downloads the pruned blocks again"]);
    assert_same_state(&installation, &branch, &archive, 290);
}
