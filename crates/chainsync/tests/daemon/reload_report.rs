//! What a reload reports agrees with what it applied.

use std::ffi::OsStr;
use std::fs;
use std::os::unix::ffi::OsStrExt;

use rustix::process::Signal;

use crate::fixture::{Branch, Installation};
use crate::process::{Daemon, create_command};

#[test]
fn added_and_removed_sites_are_named_as_needing_a_restart() {
    let mut installation = Installation::new(&Branch::mine(1), &[]);
    for text in ["east = ['127.0.0.0/8']", ""] {
        let daemon = Daemon::start(&installation);
        installation.config.sites = toml::from_str(text).unwrap();
        daemon.reload(&installation);
        daemon.process.wait_for_log("reloaded");
        assert!(daemon.process.read_log().contains(r#""keys":"sites""#));
    }
}

#[test]
fn reload_and_overrides_work_in_a_directory_whose_name_is_not_utf8() {
    let mut installation = Installation::new(&Branch::mine(1), &[]);
    installation.config.chain = installation.get_path("chain.toml").display().to_string();
    let directory = installation.get_path("").join(OsStr::from_bytes(b"caf\xe9"));
    fs::create_dir(&directory).unwrap();
    fs::rename(installation.write_config(), directory.join("node.toml")).unwrap();
    for variables in [vec![], vec![("CHAINSYNC_MAX_PEERS", "9")]] {
        let mut command = create_command(&["run", "--config"]);
        command.arg(directory.join("node.toml")).envs(variables);
        let daemon = Daemon::start_command(&mut command, &installation);
        daemon.process.send_signal(Signal::HUP);
        assert_eq!(daemon.process.wait_for_log("reload")["message"], "reloaded");
        daemon.stop();
        fs::remove_dir_all(directory.join("data")).unwrap();
    }
}

/// Bug R9.
#[test]
fn config_check_refuses_a_checkpoint_that_contradicts_an_order_or_a_commit() {
    use chainsync::config::AnchorTable;

    let trunk = Branch::mine(5);
    let (branch, other) = (trunk.clone().extend(25, 1), trunk.extend(25, 2));
    let archive = crate::fixture::Archive::start(&branch);
    let mut installation = Installation::new(&branch, &[&archive]);
    let daemon = Daemon::start(&installation);
    daemon.wait_until_synced(20);
    let order = AnchorTable::from_anchor(&branch.create_anchor(25), &*branch.chain);
    std::fs::write(installation.get_path("data/orders.toml"), order.to_string()).unwrap();
    for (source, height, expected) in [
        (&other, 25, "do not fit the config"),
        (&other, 10, "checkpoint at height 10"),
        (&branch, 10, "the config is valid"),
    ] {
        let anchor = AnchorTable::from_anchor(&source.create_anchor(height), &*branch.chain);
        installation.config.anchor = Some(anchor);
        let arguments = ["config", "check", "--config", &installation.write_config()];
        let output = crate::process::create_command(&arguments).output().unwrap();
        crate::process::assert_contains(&format!("{output:?}"), &[expected]);
    }
}

/// Bug 9208. The keys that need a restart keep their old values.
#[test]
fn reload_is_refused_if_it_is_unsafe_or_invalid_without_the_keys_that_need_a_restart() {
    use crate::process::{assert_contains, expect_success};

    let mut installation = Installation::new(&Branch::mine(1), &[]);
    let [token_path, key_path] = ["token", "fleet.key"].map(|name| installation.get_path(name));
    expect_success(create_command(&["fleet", "token", "--output"]).arg(&token_path));
    expect_success(create_command(&["fleet", "keygen", "--output"]).arg(&key_path));
    let open_config = installation.config.clone();
    for (has_token, expected) in [(true, "no authentication"), (false, "members_only would refuse")]
    {
        installation.config = open_config.clone();
        if has_token {
            installation.config.api_address = Some(([0, 0, 0, 0], 0).into());
            installation.config.api_read_token_file = Some(token_path.clone());
        } else {
            installation.config.members_only = true;
            installation.config.fleet_key_file = Some(key_path.clone());
        }
        let mut daemon = Daemon::start(&installation);
        daemon.api_address = daemon.api_address.replace("0.0.0.0", "127.0.0.1");
        installation.config = open_config.clone();
        daemon.reload(&installation);
        let line = daemon.process.wait_for_log("reload").to_string();
        assert_contains(&line, &["reload failed", "only a restart changes", expected]);
        assert_eq!(daemon.get_response("/status").status(), if has_token { 401 } else { 200 });
    }
}
