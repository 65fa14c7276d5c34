//! Host names in `[sites]`.

use std::fs::{self, File};
use std::process::Command;

use rustix::fs::{CWD, Mode, mkfifoat};

use crate::fixture::{Archive, Branch, Installation};
use crate::process::{Daemon, Process};

/// The node gets an `/etc` of its own, in which names are looked up only in the file `hosts`.
#[test]
#[ignore = "needs unshare and user namespaces"]
fn lookup_that_blocks_and_then_fails_delays_nothing_and_is_retried() {
    let branch = Branch::mine(50);
    let archive = Archive::start(&branch);
    let mut installation = Installation::new(&branch, &[&archive]);
    installation.config.sites.0.insert("east".into(), vec!["member.example".into()]);
    let (etc, hosts_path) = (installation.get_path("etc"), installation.get_path("etc/hosts"));
    fs::create_dir(&etc).unwrap();
    fs::write(etc.join("nsswitch.conf"), "hosts: files\n").unwrap();
    // Opening a FIFO blocks until it has a writer.
    mkfifoat(CWD, &hosts_path, Mode::RWXU).unwrap();
    let mut command = Command::new("unshare");
    command.args(["--map-root-user", "--mount", "sh", "-c"]);
    command.arg(r#"mount --bind "$0" /etc && exec "$@""#).arg(&etc);
    command.args([env!("CARGO_BIN_EXE_chainsync"), "run", "-c", &installation.write_config()]);
    let process = Process::spawn(&mut command, installation.get_path("node.log"));
    let api_address = process.wait_for_log("started")["api_address"].as_str().unwrap().into();
    let daemon = Daemon { process, api_address };
    assert_eq!(daemon.wait_until_synced(40).sites.site, None);
    assert_eq!(daemon.get_response("/healthz").status(), 200);

    let writer = File::options().write(true).open(&hosts_path).unwrap();
    fs::remove_file(&hosts_path).unwrap();
    drop(writer);
    daemon.process.wait_for_log("cannot resolve a host of [sites]");
    fs::write(&hosts_path, "127.0.0.1 member.example\n").unwrap();
    daemon.wait_for_status("the site is known", |it| it.sites.site.as_deref() == Some("east"));
}
