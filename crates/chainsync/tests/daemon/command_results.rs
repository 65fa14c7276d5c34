//! A command's exit code and output describe what happened, and to which node.

use std::process::Command;

use rustix::process::Signal;

use crate::fixture::{Branch, Installation};
use crate::process::{Daemon, assert_contains, create_command, expect_failure, expect_success};

#[test]
fn init_that_cannot_write_the_whole_config_leaves_none() {
    let directory = tempfile::tempdir().unwrap();
    // The write kills the process, or else fails.
    for prefix in ["", "trap '' XFSZ;"] {
        let script = format!("{prefix} ulimit -f 4 && exec \"$0\" init --chain bitcoin");
        let mut command = Command::new("/bin/sh");
        command.env_clear().args(["-c", &script, env!("CARGO_BIN_EXE_chainsync")]);
        assert!(!command.current_dir(&directory).output().unwrap().status.success());
        assert!(!directory.path().join("chainsync.toml").exists());
    }
}

#[test]
fn exit_at_tip_fails_if_the_node_is_stopped_before_the_tip() {
    let installation = Installation::new(&Branch::mine(1), &[]);
    let mut command = create_command(&["run", "--exit-at-tip", "-c", &installation.write_config()]);
    let mut daemon = Daemon::start_command(&mut command, &installation);
    daemon.process.send_signal(Signal::TERM);
    assert_eq!(daemon.process.wait_for_exit().code(), Some(1));
}

#[test]
fn commands_reach_the_api_address_of_the_config() {
    let mut installation = Installation::new(&Branch::mine(1), &[]);
    let daemon = Daemon::start(&installation);
    daemon.wait_until_stalled("no_peers");
    installation.config.api_address =
        daemon.api_address.replace("127.0.0.1", "0.0.0.0").parse().ok();
    let path = installation.write_config();
    let output = expect_failure(create_command(&["status"]).env("CHAINSYNC_CONFIG", &path));
    assert_contains(&output, &["no_peers"]);
    expect_success(&mut create_command(&["invalid-blocks", "clear", "--config", &path]));
    let mut command = create_command(&["status", "--config", &format!("{path}.missing")]);
    assert_contains(&expect_failure(&mut command), &["does not exist"]);
}

#[test]
fn staging_quota_of_zero_is_refused() {
    let mut installation = Installation::new(&Branch::mine(1), &[]);
    installation.config.staging_quota = Some(chainsync::units::ByteSize(0));
    let mut command = create_command(&["config", "check", "-c", &installation.write_config()]);
    assert_contains(&expect_failure(&mut command), &["staging_quota is 0"]);
}
