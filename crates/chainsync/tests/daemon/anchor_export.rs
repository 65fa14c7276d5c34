//! The guide's command that exports an anchor to a file.

use std::fs;
use std::path::Path;
use std::process::Command;

use crate::fixture::{Archive, Branch, Installation};
use crate::process::{Daemon, assert_contains, create_command, expect_failure, expect_success};

#[test]
fn documented_export_writes_a_new_file_and_never_replaces_the_nodes_anchor() {
    let guide = include_str!("../../../../docs/guide/single-node.md");
    let line = guide.lines().find(|line| line.starts_with("chainsync anchor export")).unwrap();
    let file_name = line.split_whitespace().last().unwrap();
    let branch = Branch::mine(50);
    let archive = Archive::start(&branch);
    let mut installation = Installation::new(&branch, &[&archive]);
    Daemon::start(&installation).wait_until_synced(40);
    let mut command = Command::new("/bin/sh");
    command.args(["-c", line]).current_dir(installation.get_path("")).env_clear();
    command.env("PATH", Path::new(env!("CARGO_BIN_EXE_chainsync")).parent().unwrap());
    expect_success(&mut command);
    let text = fs::read_to_string(installation.get_path(file_name)).unwrap();
    assert_contains(&text, &[&branch.format_hash(40)]);

    installation.config.anchor_file = Some(file_name.into());
    installation.write_config();
    let output = expect_failure(&mut command);
    assert_eq!(fs::read_to_string(installation.get_path(file_name)).unwrap(), text);
    assert_contains(&output, &[file_name, "exists"]);
}

/// Bug 8103.
#[test]
fn anchor_of_nearly_the_greatest_length_is_exported_through_the_api() {
    let branch = Branch::mine(1).append_empty_blocks(99_000);
    let archive = Archive::start(&branch);
    let installation = Installation::new(&branch, &[&archive]);
    let daemon = Daemon::start(&installation);
    daemon.wait_for_status("most is committed", |status| status.committed_height > 98_000);
    let mut command =
        create_command(&["anchor", "export", "--interval", "1", "--api", &daemon.api_address]);
    let text = expect_success(command.args(["--config", &installation.write_config()]));
    assert!(text.contains(&branch.format_hash(98_000)));
}
