//! The `[sites]` table.

use std::fs::{self, File};
use std::process::Command;

use rustix::fs::{CWD, Mode, mkfifoat};

use crate::fixture::{Archive, Branch, Installation};
use crate::process::{Daemon, assert_contains, create_command, expect_failure, expect_success};

#[test]
fn config_key_below_the_sites_table_is_refused() {
    let mut installation = Installation::new(&Branch::mine(1), &[]);
    installation.config.sites.0.insert("east".into(), vec!["127.0.0.0/8".into()]);
    let path = installation.write_config();
    let text = fs::read_to_string(&path).unwrap();
    let mut command = create_command(&["config", "check", "--config", &path]);
    expect_success(&mut command);
    let key = chainsync::SigningKey::from_secret(&[1; 32]).public_key().to_string();
    for (line, expected) in [
        (format!("signers = ['{key}']"), "directly below [anchor]"),
        (format!("Signers = ['{}']", &key[1..]), "directly below [anchor]"),
        (format!("signer = ['{key}']"), "is not a host name"),
        ("sources = []".into(), "above the first [table]"),
    ] {
        fs::write(&path, text.replace("[sites]\n", &format!("[sites]\n{line}\n"))).unwrap();
        assert_contains(&expect_failure(&mut command), &[expected]);
    }
}

/// The node gets an `/etc` of its own, in which names are looked up only in the file `hosts`.
fn start_with_blocked_lookups(installation: &Installation) -> Daemon {
    let (etc, hosts_path) = (installation.get_path("etc"), installation.get_path("etc/hosts"));
    fs::create_dir(&etc).unwrap();
    fs::write(etc.join("nsswitch.conf"), "hosts: files\n").unwrap();
    // Opening a FIFO blocks until it has a writer.
    mkfifoat(CWD, &hosts_path, Mode::RWXU).unwrap();
    let mut command = Command::new("unshare");
    command.args(["--map-root-user", "--mount", "sh", "-c"]);
    command.arg(r#"mount --bind "$0" /etc && ulimit -n 4096 && exec "$@""#).arg(&etc);
    command.args([env!("CARGO_BIN_EXE_chainsync"), "run", "-c", &installation.write_config()]);
    Daemon::start_command(&mut command, installation)
}

#[test]
#[ignore = "needs unshare and user namespaces"]
fn blocked_lookups_take_at_most_an_eighth_of_the_descriptors() {
    let branch = Branch::mine(50);
    let archive = Archive::start(&branch);
    let mut installation = Installation::new(&branch, &[&archive]);
    let names = Vec::from_iter((0..999).map(|index| format!("node-{index}.example")));
    installation.config.peers.extend(names.iter().map(|name| format!("{name}:1")));
    installation.config.sites.0.insert("east".into(), names);
    let daemon = start_with_blocked_lookups(&installation);
    daemon.wait_until_synced(40);
    let tasks = fs::read_dir(format!("/proc/{}/task", daemon.process.get_pid().as_raw_nonzero()));
    let names = tasks.unwrap().flat_map(|task| fs::read_to_string(task?.path().join("comm")));
    let lookup_count = names.filter(|name| name.trim() == "resolver").count();
    // The C library opens a socket for each of up to three name servers.
    assert!((1..=4096 / 8).contains(&(3 * lookup_count)), "{lookup_count} lookups");
}

#[test]
#[ignore = "needs unshare and user namespaces"]
fn lookup_that_blocks_and_then_fails_delays_nothing_and_is_retried() {
    let branch = Branch::mine(50);
    let archive = Archive::start(&branch);
    let mut installation = Installation::new(&branch, &[&archive]);
    installation.config.sites.0.insert("east".into(), vec!["member.example".into()]);
    let daemon = start_with_blocked_lookups(&installation);
    let hosts_path = installation.get_path("etc/hosts");
    assert_eq!(daemon.wait_until_synced(40).sites.site, None);
    assert_eq!(daemon.get_response("/healthz").status(), 200);

    let writer = File::options().write(true).open(&hosts_path).unwrap();
    fs::remove_file(&hosts_path).unwrap();
    drop(writer);
    daemon.process.wait_for_log("cannot resolve a host of [sites]");
    fs::write(&hosts_path, "127.0.0.1 member.example\n").unwrap();
    daemon.wait_for_status("the site is known", |it| it.sites.site.as_deref() == Some("east"));
}
