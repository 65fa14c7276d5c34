//! Every release must open the data directories of earlier releases.
//!
//! `store_format_1/` was written by `chainsync run` 0.1.0 and is never regenerated. It has 20
//! blocks, of which 15 are committed and executed.
//!
//! The same holds for the installations in `release_0_1_0/`. Each has the config of `init` with
//! its defaults spelled out, an exported anchor, the last `/status`, and the store after SIGKILL,
//! with staged blocks and an invalid block. The zeros at the end of each segment are cut off.
//! `release_0_2_0/` has two more, without invalid blocks: a signer with its key, and a member.
//! `release_0_3_0/` has an archive, and a node whose executor was blocked at height 10 while it
//! released the blocks up to 145.

use std::fs;
use std::net::TcpListener;
use std::os::unix::fs::PermissionsExt;
use std::path::Path;
use std::process::Command;

use chainsync::Executor;
use chainsync::config::ChainCatalog;
use serde_json::Value;
use walkdir::WalkDir;

use crate::fixture::{Branch, Installation};
use crate::process::{
    Daemon, Process, assert_contains, create_command, expect_failure, expect_success,
};

const COMMITTED_HASH: &str = "8a1cc40d773f5e045aff136ed8fdbf09a306fd981d48c90218944562996adfe7";
const TIP_HASH: &str = "973924a6f5ae07051061db44fb2539057267a18366ea59fcfe289d1bdbbac783";
const TIP_DIGEST: &str = "99dd4447c4d1e1756deac6ffbdea213a1a0d04d06bdcd6694c7f48ba0462b287";
/// The digest at which 0.3.0 itself ends when it continues `native_blocked_executor`.
const RELEASED_DIGEST: &str = "b8897d15921c723fd1cdf7c7668c011aa206f1402b7287fe519b11b87e44f502";

fn install_fixture(name: &str) -> Installation {
    let installation = Installation::new(&Branch::mine(1), &[]);
    let source = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/daemon").join(name);
    for entry in WalkDir::new(&source).into_iter().map(Result::unwrap) {
        let target = installation.get_path("").join(entry.path().strip_prefix(&source).unwrap());
        if entry.file_type().is_dir() {
            fs::create_dir_all(target).unwrap();
        } else {
            fs::copy(entry.path(), &target).unwrap();
            // Git does not store the mode with which a release wrote its key file.
            fs::set_permissions(target, fs::Permissions::from_mode(0o600)).unwrap();
        }
    }
    // Git stores no empty directory.
    fs::create_dir(installation.get_path("data/spools")).unwrap();
    installation
}

fn start_without_peers(installation: &Installation, mut run: Command) -> Daemon {
    run.envs([("CHAINSYNC_PEERS", "[]"), ("CHAINSYNC_LOG_FORMAT", "json")]);
    let keys = ["API_ADDRESS", "LISTEN_ADDRESS", "NATIVE_LISTEN_ADDRESS"];
    run.envs(keys.map(|key| (format!("CHAINSYNC_{key}"), "127.0.0.1:0")));
    let process = Process::spawn(&mut run, installation.get_path("node.log"));
    let api_address = process.wait_for_log("started")["api_address"].as_str().unwrap().into();
    Daemon { process, api_address, token: None }
}

#[test]
fn version_1_directory_verifies_and_commits_its_staged_blocks() {
    let mut installation = install_fixture("store_format_1");
    // The blocks are too old for the work rule.
    let anchor = format!("checkpoints = [{{ height = 20, hash = '{TIP_HASH}' }}]");
    installation.config.anchor = Some(toml::from_str(&anchor).unwrap());
    let mut verify = create_command(&["verify", "--config", &installation.write_config()]);
    assert_contains(&expect_success(&mut verify), &["21 headers and 15 bodies", COMMITTED_HASH]);

    // An unreadable state file would be replaced by a replay, which gives the same digest.
    let spec_path = installation.get_path("chain.toml");
    let definition = ChainCatalog::default().load_chain(spec_path.to_str().unwrap()).unwrap();
    let block = definition.create_executor(&installation.get_path("data")).start().unwrap();
    assert_eq!(definition.chain.format_hash(&block.unwrap().hash), COMMITTED_HASH);

    let daemon = Daemon::start(&installation);
    let status = daemon.wait_for_status("the tip is committed", |status| {
        (status.committed_height, status.executed_height) == (20, 20)
    });
    assert_eq!(status.state_digest.as_deref(), Some(TIP_DIGEST));
    daemon.stop();
    assert_contains(&expect_success(&mut verify), &["21 headers and 20 bodies", TIP_HASH]);
}

#[test]
fn released_installations_start_unchanged_and_lose_nothing() {
    let silent_source = TcpListener::bind("127.0.0.1:0").unwrap();
    for name in [
        "release_0_1_0/native_validator",
        "release_0_1_0/bitcoin_archive",
        "release_0_2_0/native_signer",
        "release_0_2_0/bitcoin_member",
        "release_0_3_0/bitcoin_archive",
    ] {
        let installation = install_fixture(name);
        let segment =
            fs::File::options().write(true).open(installation.get_path("data/segments/0000000000"));
        segment.unwrap().set_len(64 << 20).unwrap();
        let status = fs::read(installation.get_path("status.json")).unwrap();
        let expected: Value = serde_json::from_slice(&status).unwrap();
        let build_command = |arguments: &[&str]| {
            let mut command = create_command(arguments);
            command.current_dir(installation.get_path(""));
            // The changelog's upgrade step for a signer.
            if expected["signing_key"].is_string() {
                command.env("CHAINSYNC_SOURCES", silent_source.local_addr().unwrap().to_string());
            }
            command
        };
        expect_success(&mut build_command(&["config", "check"]));
        let committed_hash = expected["committed_hash"].as_str().unwrap();
        assert_contains(&expect_success(&mut build_command(&["verify"])), &[committed_hash]);

        let daemon = start_without_peers(&installation, build_command(&["run"]));
        let status = daemon.wait_for_status("the store and the executor are recovered", |status| {
            status.downloaded_height == 30 && status.executed_height == 25
        });
        let actual: Value = daemon.get_json("/status");
        for key in [
            "committed_hash",
            "header_height",
            "first_body_height",
            "invalid_blocks",
            "signing_key",
        ] {
            assert_eq!(actual[key], expected[key], "{key} of {name}");
        }
        // A signer offers no staged block before a source confirms it. `verify` reads those.
        let tip_height = if expected["signing_key"].is_string() { 25 } else { 30 };
        assert_eq!(daemon.get_json::<Value>("/unconfirmed")["tip"]["height"], tip_height);
        for height in status.first_body_height..=30 {
            assert_eq!(
                daemon.get_response(&format!("/unconfirmed/blocks/{height}")).status(),
                if height <= tip_height { 200 } else { 404 },
                "{height}"
            );
        }
        daemon.stop();
        assert_contains(&expect_success(&mut build_command(&["verify"])), &[committed_hash]);
    }
}

#[test]
fn installation_that_released_far_more_than_it_committed_commits_the_rest() {
    let installation = install_fixture("release_0_3_0/native_blocked_executor");
    for entry in fs::read_dir(installation.get_path("data/segments")).unwrap() {
        fs::File::options()
            .write(true)
            .open(entry.unwrap().path())
            .unwrap()
            .set_len(64 << 20)
            .unwrap();
    }
    let build_command = |name| {
        let mut command = create_command(&[name]);
        command.current_dir(installation.get_path(""));
        command
    };
    assert_contains(&expect_success(&mut build_command("verify")), &["committed height 10,"]);
    let daemon = start_without_peers(&installation, build_command("run"));
    let status = daemon.wait_for_status("the released blocks are committed", |status| {
        (status.committed_height, status.executed_height, status.downloaded_height)
            == (145, 145, 150)
    });
    assert_eq!(status.state_digest.as_deref(), Some(RELEASED_DIGEST));
    daemon.stop();
    assert_contains(&expect_success(&mut build_command("verify")), &["committed height 145,"]);
}

#[test]
fn rewind_calls_an_executor_unaffected_only_if_it_has_read_its_state() {
    let installation = install_fixture("store_format_1");
    let arguments = ["rewind", "--config", &installation.write_config(), "--height", "15"];
    assert_contains(&expect_success(&mut create_command(&arguments)), &["needs no change"]);
    fs::remove_file(installation.get_path("data/executor.state")).unwrap();
    assert_contains(
        &expect_success(&mut create_command(&arguments)),
        &["roll it back to height 15"],
    );
}

#[test]
fn refused_rewind_leaves_an_old_store_unconverted() {
    let installation = install_fixture("store_format_1");
    let read_record = || fs::read(installation.get_path("data/commit")).unwrap();
    let expected = read_record();
    let arguments = ["rewind", "--config", &installation.write_config(), "--height", "1000"];
    assert_contains(&expect_failure(&mut create_command(&arguments)), &["nothing was changed"]);
    assert!(read_record() == expected);
}
