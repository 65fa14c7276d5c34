//! The resources of one run, and their removal however the runner exits.
//!
//! Every peer and node joins one process group. A cleanup process outside that group waits for its
//! standard input to close, which also happens if the runner gets SIGKILL, then kills the group and
//! removes the run's directory and cgroup.

use std::io::{self, ErrorKind};
use std::net::Ipv4Addr;
use std::os::linux::net::SocketAddrExt;
use std::os::unix::net::{SocketAddr, UnixListener};
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::sync::Arc;
use std::time::Duration;
use std::{fs, thread};

use anyhow::{Context, Result};
use parking_lot::Mutex;
use rustix::process::{Pid, Signal, kill_process_group};
use signal_hook::consts::{SIGHUP, SIGINT, SIGTERM};
use signal_hook::iterator::Signals;

use super::wait_until;

/// A killed process may stay in a disk write, and so keep its cgroup busy, for this long.
const REMOVAL_TIMEOUT: Duration = Duration::from_secs(30);

/// Arguments of the hidden `cleanup` command.
#[derive(Debug, clap::Args)]
pub struct CleanupArguments {
    #[arg(long)]
    process_group: i32,
    #[arg(long)]
    directory: PathBuf,
    #[arg(long)]
    cgroup: Vec<PathBuf>,
}

/// Waits for the end of standard input, then removes what `arguments` names.
pub fn run_cleanup(arguments: &CleanupArguments) -> Result<()> {
    io::copy(&mut io::stdin(), &mut io::sink())?;
    let group = Pid::from_raw(arguments.process_group).filter(|group| !group.is_init());
    // An error means that the group has no members left.
    let _ = kill_process_group(group.context("--process-group must be above 1")?, Signal::KILL);
    for cgroup in &arguments.cgroup {
        remove_with_retries(cgroup, |path| fs::remove_dir(path))?;
    }
    remove_with_retries(&arguments.directory, |path| fs::remove_dir_all(path))
}

fn remove_with_retries(path: &Path, remove: fn(&Path) -> io::Result<()>) -> Result<()> {
    let try_remove = || match remove(path) {
        Err(error) if error.kind() == ErrorKind::NotFound && !path.exists() => Ok(()),
        result => result,
    };
    wait_until(REMOVAL_TIMEOUT, || try_remove().is_ok());
    try_remove().with_context(|| format!("cannot remove {}", path.display()))
}

/// A directory, a process group and a range of loopback addresses that no other run uses.
#[derive(Debug)]
pub(super) struct Sandbox {
    directory: PathBuf,
    /// Exits at once and is reaped last, which keeps its process group id reserved.
    group_leader: Child,
    cleanup_process: Arc<Mutex<Child>>,
    subnet: u8,
    _subnet_lock: UnixListener,
}

impl Sandbox {
    /// Creates a directory in `work_directory`. `list_cgroups` maps the run's unique name to the
    /// cgroups that the caller will create.
    pub(super) fn create(
        testbed_binary: &Path,
        work_directory: &Path,
        list_cgroups: impl FnOnce(&str) -> Vec<PathBuf>,
    ) -> Result<Self> {
        let (subnet, subnet_lock) = reserve_subnet()?;
        let name = format!("chainsync-run-{}-{:08x}", std::process::id(), rand::random::<u32>());
        let directory = std::path::absolute(work_directory)?.join(&name);
        let mut leader = Command::new(testbed_binary);
        let group_leader =
            leader.arg("--version").stdout(Stdio::null()).process_group(0).spawn()?;

        let mut cleanup = Command::new(testbed_binary);
        cleanup.args(["cleanup", "--process-group", &group_leader.id().to_string()]);
        cleanup.arg("--directory").arg(&directory);
        for cgroup in list_cgroups(&name) {
            cleanup.arg("--cgroup").arg(cgroup);
        }
        cleanup.stdin(Stdio::piped()).stdout(Stdio::null()).process_group(0);
        let cleanup_process = Arc::new(Mutex::new(cleanup.spawn()?));
        clean_up_on_signal(Arc::clone(&cleanup_process))?;

        let sandbox =
            Self { directory, group_leader, cleanup_process, subnet, _subnet_lock: subnet_lock };
        fs::create_dir_all(&sandbox.directory).with_context(|| {
            format!("cannot create {}; pass another --work-dir", sandbox.directory.display())
        })?;
        Ok(sandbox)
    }

    pub(super) fn get_directory(&self) -> &Path {
        &self.directory
    }

    pub(super) fn get_name(&self) -> &str {
        self.directory.file_name().and_then(|name| name.to_str()).unwrap_or_default()
    }

    /// Returns the address of host `index`, which is below [`crate::scenario::MAX_HOST_COUNT`].
    pub(super) fn get_host_address(&self, index: usize) -> Ipv4Addr {
        Ipv4Addr::new(127, self.subnet, (index / 250) as u8, (index % 250) as u8 + 1)
    }

    /// Starts `command` in the run's process group, with its output appended to `log_path`.
    pub(super) fn spawn_process(&self, mut command: Command, log_path: &Path) -> Result<Child> {
        // After a signal, this waits for the exit instead of starting what nothing would remove.
        let _guard = self.cleanup_process.lock();
        let log = fs::File::options().create(true).append(true).open(log_path)?;
        command.stdin(Stdio::null()).stdout(log.try_clone()?).stderr(log);
        command.process_group(self.group_leader.id() as i32);
        command.spawn().with_context(|| format!("cannot start {:?}", command.get_program()))
    }
}

impl Drop for Sandbox {
    fn drop(&mut self) {
        // `wait` closes the standard input first. The cleanup process prints its own errors.
        let _ = self.cleanup_process.lock().wait();
        let _ = self.group_leader.wait();
    }
}

/// Makes the runner exit only after the cleanup has finished.
fn clean_up_on_signal(cleanup_process: Arc<Mutex<Child>>) -> io::Result<()> {
    let mut signals = Signals::new([SIGINT, SIGTERM, SIGHUP])?;
    thread::spawn(move || {
        if let Some(signal) = signals.forever().next() {
            let mut process = cleanup_process.lock();
            let _ = process.wait();
            std::process::exit(128 + signal);
        }
    });
    Ok(())
}

/// Reserves 127.N.0.0/16 by binding an abstract socket name. Like the addresses, the name belongs
/// to the network namespace, and the kernel releases it when the runner exits.
fn reserve_subnet() -> Result<(u8, UnixListener)> {
    const FIRST: u8 = 32;
    let bind = |subnet: u8| {
        let address = SocketAddr::from_abstract_name(format!("chainsync-testbed-127.{subnet}"));
        Some((subnet, UnixListener::bind_addr(&address.ok()?).ok()?))
    };
    // A random start avoids the addresses of a run whose processes are still being killed.
    let start = rand::random_range(FIRST..u8::MAX);
    (start..u8::MAX).chain(FIRST..start).find_map(bind).with_context(|| {
        format!("all {} loopback subnets are in use; wait for a run to end", u8::MAX - FIRST)
    })
}
