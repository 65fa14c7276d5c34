//! Limits on threads and on the size of files.

use std::fs::{self, Permissions};
use std::os::unix::fs::PermissionsExt;
use std::os::unix::process::CommandExt;
use std::process::Command;

use rustix::process::{Resource, Rlimit, getrlimit, prlimit};

use crate::fixture::{Archive, Branch, Installation};
use crate::process::{Daemon, assert_contains, expect_success, wait_until};

#[test]
fn file_size_limit_is_a_stall_that_ends_with_the_limit() {
    let branch = Branch::mine(210);
    let (archive, mut installation) = (Archive::start(&branch), Installation::new(&branch, &[]));
    let daemon = Daemon::start(&installation);
    let (pid, original) = (Some(daemon.process.get_pid()), getrlimit(Resource::Fsize));
    prlimit(pid, Resource::Fsize, Rlimit { current: Some(1 << 19), ..original }).unwrap();
    installation.config.peers = vec![archive.get_address()];
    daemon.reload(&installation);
    assert_contains(&daemon.wait_until_stalled("disk_error").stall_reason.unwrap(), &["too large"]);
    prlimit(pid, Resource::Fsize, original).unwrap();
    daemon.wait_for_status("all is committed", |status| status.committed_height == 200);
}

#[test]
#[ignore = "needs root, to run the node as a user to whom the limit applies"]
fn node_reloads_commits_and_serves_while_it_cannot_start_a_thread() {
    const USER_ID: u32 = 54_321;
    let branch = Branch::mine(50);
    let (archive, mut installation) = (Archive::start(&branch), Installation::new(&branch, &[]));
    fs::set_permissions(installation.get_path(""), Permissions::from_mode(0o777)).unwrap();
    // The user may be unable to reach the build directory.
    let program = installation.get_path("chainsync");
    expect_success(Command::new("cp").arg(env!("CARGO_BIN_EXE_chainsync")).arg(&program));
    let mut command = Command::new(program);
    command.env_clear().uid(USER_ID).args(["run", "--config", &installation.write_config()]);
    let daemon = Daemon::start_command(&mut command, &installation);
    let pid = daemon.process.get_pid().as_raw_nonzero().to_string();
    expect_success(Command::new("prlimit").uid(USER_ID).args(["--nproc=1", "--pid", &pid]));
    installation.config.peers = vec![archive.get_address()];
    daemon.reload(&installation);
    daemon.wait_until_synced(40);
    wait_until("the state is saved", || installation.get_path("data/executor.state").exists());
    let body = daemon.get_response("/blocks/5").body_mut().read_to_vec().unwrap();
    assert_eq!(body, branch.get_body(5));
    assert_eq!(daemon.get_response("/metrics").status(), 200);
    daemon.stop();
}
