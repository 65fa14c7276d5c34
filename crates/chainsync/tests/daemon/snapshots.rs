//! Snapshots of an engine, as an operator moves them between nodes.

use std::fs;
use std::num::NonZeroU64;

use chainsync::config::BootstrapMode;

use crate::fixture::{Archive, Branch, CONFIRMATION_DEPTH, Installation};
use crate::process::{Daemon, assert_contains, create_command, expect_failure, expect_success};
use crate::python_engine::{compute_balances, read_balances, start_engine};

#[test]
#[ignore = "needs python3"]
fn engine_starts_from_a_snapshot_that_the_anchor_names_and_exports_the_same_next_one() {
    let branch = Branch::mine(250);
    let (archive, height) = (Archive::start(&branch), 250 - CONFIRMATION_DEPTH);
    let [mut source, mut target] = [(); 2].map(|()| Installation::new(&branch, &[&archive]));
    for installation in [&mut source, &mut target] {
        installation.config.executor_socket = Some("engine.sock".into());
        installation.config.snapshot_interval = NonZeroU64::new(100);
    }
    // The first export ends before the second is due, which would otherwise be skipped.
    source.config.confirmation_depth = Some(100);
    let (daemon, _engine) = (Daemon::start(&source), start_engine(&source));
    daemon.wait_for_status("the first snapshot", |status| status.snapshot_height == Some(100));
    daemon.stop();
    source.config.confirmation_depth = Some(CONFIRMATION_DEPTH);
    let daemon = Daemon::start(&source);
    let expected = daemon.wait_for_status("the second", |it| it.snapshot_height == Some(200));
    daemon.wait_until_synced(height);

    let mut bytes = fs::read(source.get_path("data/snapshots/100.snapshot")).unwrap();
    // The chunks before this one reach the engine.
    bytes[1000] ^= 1;
    fs::write(target.get_path("copy"), &bytes).unwrap();
    target.config.bootstrap = Some(BootstrapMode::Snapshot);
    target.config.snapshot_file = Some("copy".into());
    // A replay would need the bodies that this archive has pruned.
    let pruned_archive = Archive::start_with_retention(&branch, Some(150));
    target.config.peers = vec![pruned_archive.get_address()];
    target.config.retain_blocks = Some(20);
    let (daemon, _engine) = (Daemon::start(&target), start_engine(&target));
    let wait_for_stall = |text: &str| {
        daemon.wait_for_status(text, |it| {
            it.stall_reason.as_ref().is_some_and(|it| it.contains(text))
        })
    };
    wait_for_stall("the anchor has no checkpoint at height 100");
    let arguments = ["anchor", "export", "--config", &source.write_config()];
    let anchor = expect_success(&mut create_command(&arguments));
    target.config.anchor =
        Some(toml::from_str::<chainsync::config::AnchorDocument>(&anchor).unwrap().anchor);
    daemon.reload(&target);
    assert_eq!(wait_for_stall("is corrupt").executed_height, 0);
    bytes[1000] ^= 1;
    fs::write(target.get_path("copy"), &bytes).unwrap();
    daemon.wait_until_synced(height);
    assert_eq!(read_balances(&target), compute_balances(&branch, height));
    let status = daemon.wait_for_status("a snapshot", |status| status.snapshot_id.is_some());
    assert_eq!(status.snapshot_id, expected.snapshot_id);
}

#[test]
fn bootstrap_and_snapshot_file_need_each_other() {
    let mut installation = Installation::new(&Branch::mine(1), &[]);
    for (bootstrap, snapshot_file, expected) in [
        (Some(BootstrapMode::Snapshot), None, "needs snapshot_file"),
        (None, Some("copy".into()), "needs bootstrap"),
    ] {
        (installation.config.bootstrap, installation.config.snapshot_file) =
            (bootstrap, snapshot_file);
        let arguments = ["config", "check", "--config", &installation.write_config()];
        assert_contains(&expect_failure(&mut create_command(&arguments)), &[expected]);
    }
}
