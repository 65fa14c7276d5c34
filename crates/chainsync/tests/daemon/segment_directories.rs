//! A node whose bodies are in several directories.

use std::fs;
use std::process::Command;

use crate::fixture::{Archive, Branch, CONFIRMATION_DEPTH, Installation};
use crate::process::{Daemon, assert_contains, create_command, expect_failure, expect_success};

const BLOCK_COUNT: u64 = 600;
const HEIGHT: u64 = BLOCK_COUNT - CONFIRMATION_DEPTH;

fn set_directories(installation: &mut Installation, names: &[&str]) {
    installation.config.segment_directories = names.iter().map(Into::into).collect();
}

fn create_verify_command(installation: &Installation) -> Command {
    create_command(&["verify", "--config", &installation.write_config()])
}

/// Runs the node until it is ready with every body, and returns the bytes that it has fetched.
fn run_until_complete(installation: &Installation) -> u64 {
    let daemon = Daemon::start(installation);
    daemon.wait_until_synced(HEIGHT);
    daemon
        .wait_for_status("all bodies are stored", |status| status.downloaded_height == BLOCK_COUNT);
    let get_body = |height| daemon.get_response(&format!("/blocks/{height}")).status();
    crate::process::wait_until("every body is served", || {
        (1..=HEIGHT).filter(|height| get_body(*height) != 200).count() == 0
    });
    let status = daemon
        .wait_for_status("nothing is damaged", |status| status.corruption.unrepaired_blocks == 0);
    daemon.stop();
    status.counters.stored_bytes
}

#[test]
fn changes_of_the_list_lose_nothing_and_a_lost_directory_is_fetched_again() {
    let branch = Branch::mine(BLOCK_COUNT);
    let archive = Archive::start(&branch);
    let mut installation = Installation::new(&branch, &[&archive]);
    set_directories(&mut installation, &["first", "second"]);
    run_until_complete(&installation);
    for name in ["first", "second"] {
        assert!(fs::read_dir(installation.get_path(name)).unwrap().count() > 1, "{name}");
    }
    fs::rename(installation.get_path("first"), installation.get_path("moved")).unwrap();
    for names in [&["second", "third", "moved"][..], &["third"], &["third", "second"]] {
        set_directories(&mut installation, names);
        expect_success(&mut create_verify_command(&installation));
        assert_eq!(run_until_complete(&installation), 0, "{names:?}");
    }
    fs::remove_dir_all(installation.get_path("second")).unwrap();
    let mut run = create_command(&["run", "--config", &installation.write_config()]);
    assert_contains(&expect_failure(&mut run), &["second", "is missing or empty"]);
    // Bug 9210.
    let mut check = create_command(&["config", "check", "--config", &installation.write_config()]);
    assert_contains(&expect_failure(&mut check), &["second", "is missing or empty"]);
    set_directories(&mut installation, &["third", "replacement"]);
    assert!(!create_verify_command(&installation).output().unwrap().status.success());
    assert!(run_until_complete(&installation) > 0);
    expect_success(&mut create_verify_command(&installation));
}

/// Bug 9803.
#[test]
fn config_check_names_a_directory_without_proof_of_ownership() {
    let branch = Branch::mine(BLOCK_COUNT);
    let archive = Archive::start(&branch);
    let [mut original, mut moved] = [(); 2].map(|()| Installation::new(&branch, &[&archive]));
    set_directories(&mut original, &["bodies"]);
    run_until_complete(&original);
    let check_config = |installation: &Installation| {
        let mut check = create_command(&["config", "check", "-c", &installation.write_config()]);
        let output = check.output().unwrap();
        assert!(output.status.success(), "{output:?}");
        String::from_utf8(output.stderr).unwrap()
    };
    assert!(!check_config(&original).contains("segment directory"));
    moved.config.segment_directories = vec![original.get_path("bodies")];
    expect_success(
        Command::new("cp").arg("-a").args([original.get_path("data"), moved.get_path("")]),
    );
    fs::remove_dir_all(original.get_path("data")).unwrap();
    assert_contains(&check_config(&moved), &["bodies\" may belong", "delete the file `owner`"]);
    fs::remove_file(original.get_path("bodies/owner")).unwrap();
    assert!(!check_config(&moved).contains("segment directory"));
    assert_eq!(run_until_complete(&moved), 0);
}

#[test]
fn unusable_lists_are_refused_with_their_cause() {
    let branch = Branch::mine(1);
    let archive = Archive::start(&branch);
    let mut installation = Installation::new(&branch, &[&archive]);
    fs::create_dir_all(installation.get_path("full/photos")).unwrap();
    for (names, cause) in [
        (&["disk", "disk/"][..], "a path twice"),
        (&["data"], "list its subdirectory"),
        (&["chain.toml/disk"], "its disk is mounted"),
        (&["full"], "expected an empty directory"),
    ] {
        set_directories(&mut installation, names);
        let mut command = create_command(&["run", "--config", &installation.write_config()]);
        assert_contains(&expect_failure(&mut command), &["segment_directories", cause]);
    }
}

#[test]
fn commands_on_a_copy_use_only_the_directories_of_its_config() {
    let branch = Branch::mine(BLOCK_COUNT);
    let archive = Archive::start(&branch);
    let [mut original, mut copy] = [(); 2].map(|()| Installation::new(&branch, &[&archive]));
    set_directories(&mut original, &["bodies"]);
    set_directories(&mut copy, &["bodies"]);
    run_until_complete(&original);
    let sources = ["data", "bodies"].map(|name| original.get_path(name));
    expect_success(Command::new("cp").arg("-a").args(sources).arg(copy.get_path("")));
    // Its lock refuses every command that opens one of its directories.
    let daemon = Daemon::start(&original);
    let config = copy.write_config();
    expect_success(&mut create_command(&["chain-records", "list", "--config", &config]));
    expect_success(&mut create_command(&["rewind", "--config", &config, "--height", "10"]));
    daemon.stop();
    expect_success(&mut create_verify_command(&original));
}
