//! Memory cgroups that limit a node from outside, page cache included.

use std::ffi::OsStr;
use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;

use anyhow::{Context, Result};

const PRIVILEGE_HINT: &str = "node.cgroup_memory_limit needs root or a delegated memory cgroup";

/// Where the runner can create memory cgroups.
#[derive(Debug)]
pub(super) struct Hierarchy {
    parent: PathBuf,
    is_version_2: bool,
}

impl Hierarchy {
    /// Finds the hierarchy that has the memory controller.
    pub(super) fn find() -> Result<Self> {
        let process = procfs::process::Process::myself()?;
        let (memberships, mounts) = (process.cgroups()?.0, process.mountinfo()?.0);
        let has_memory = |controllers: &[String]| controllers.iter().any(|name| name == "memory");
        let version_1 = memberships.iter().find(|entry| has_memory(&entry.controllers));
        let is_version_2 = version_1.is_none();
        let membership = version_1.or(memberships.iter().find(|entry| entry.hierarchy == 0));
        let mount = mounts.iter().find(|mount| match mount.fs_type.as_str() {
            "cgroup" => mount.super_options.contains_key("memory"),
            "cgroup2" => is_version_2,
            _ => false,
        });
        let (membership, mount) = membership
            .zip(mount)
            .context("node.cgroup_memory_limit is set, but no memory cgroup is mounted")?;
        let own = Path::new(&membership.pathname).strip_prefix(&mount.root).unwrap_or("".as_ref());
        // Version 2 gives no controller to the children of a cgroup that has processes.
        let parent = own.parent().filter(|_| is_version_2).unwrap_or(own);
        Ok(Self { parent: mount.mount_point.join(parent), is_version_2 })
    }

    pub(super) fn get_path(&self, run_name: &str, node_index: usize) -> PathBuf {
        self.parent.join(format!("{run_name}-node{node_index}"))
    }

    /// Creates a cgroup of `limit` bytes, without swap. The sandbox removes it.
    pub(super) fn create_cgroup(&self, path: PathBuf, limit: u64) -> Result<Cgroup> {
        let (limit_file, swap_file, swap_limit, peak_file) = if self.is_version_2 {
            ("memory.max", "memory.swap.max", 0, "memory.peak")
        } else {
            let peak_file = "memory.max_usage_in_bytes";
            ("memory.limit_in_bytes", "memory.memsw.limit_in_bytes", limit, peak_file)
        };
        let create = || {
            fs::create_dir(&path)?;
            fs::write(path.join(limit_file), limit.to_string())?;
            // The file is absent if the kernel does not account for swap.
            if path.join(swap_file).exists() {
                fs::write(path.join(swap_file), swap_limit.to_string())?;
            }
            std::io::Result::Ok(())
        };
        create().with_context(|| format!("cannot create {}; {PRIVILEGE_HINT}", path.display()))?;
        Ok(Cgroup { path, peak_file })
    }
}

/// One node's cgroup.
#[derive(Debug)]
pub(super) struct Cgroup {
    path: PathBuf,
    peak_file: &'static str,
}

impl Cgroup {
    /// Returns a command that joins the cgroup before it executes `program`, so that every page
    /// of the program is charged.
    pub(super) fn build_command(&self, program: impl AsRef<OsStr>) -> Command {
        let mut command = Command::new("sh");
        command.args(["-c", r#"echo $$ > "$0" && exec "$@""#]);
        command.arg(self.path.join("cgroup.procs")).arg(program);
        command
    }

    /// Reads the high-water mark of charged memory, which old kernels do not report.
    pub(super) fn read_peak_bytes(&self) -> Option<u64> {
        fs::read_to_string(self.path.join(self.peak_file)).ok()?.trim().parse().ok()
    }
}
