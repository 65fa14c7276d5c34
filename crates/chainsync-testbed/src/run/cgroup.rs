//! Memory cgroups that limit a node from outside, page cache included.

use std::ffi::OsStr;
use std::fs;
use std::path::PathBuf;
use std::process::Command;

use anyhow::{Context, Result};
use chainsync::MemoryCgroup;

const PRIVILEGE_HINT: &str = "node.cgroup_memory_limit needs root or a delegated memory cgroup";

/// Where the runner can create memory cgroups.
#[derive(Debug)]
pub(super) struct Hierarchy {
    parent: PathBuf,
    own: MemoryCgroup,
}

impl Hierarchy {
    /// Finds the hierarchy that has the memory controller.
    pub(super) fn find() -> Result<Self> {
        let own = MemoryCgroup::find()
            .context("node.cgroup_memory_limit is set, but no memory cgroup is mounted")?;
        // Version 2 gives no controller to the children of a cgroup that has processes.
        let parent = own.path.parent().filter(|_| own.is_version_2).unwrap_or(&own.path);
        Ok(Self { parent: own.mount_point.join(parent), own })
    }

    pub(super) fn get_path(&self, run_name: &str, node_index: usize) -> PathBuf {
        self.parent.join(format!("{run_name}-node{node_index}"))
    }

    /// Creates a cgroup of `limit` bytes, without swap. The sandbox removes it.
    pub(super) fn create_cgroup(&self, path: PathBuf, limit: u64) -> Result<Cgroup> {
        let (swap_file, swap_limit, peak_file) = if self.own.is_version_2 {
            ("memory.swap.max", 0, "memory.peak")
        } else {
            ("memory.memsw.limit_in_bytes", limit, "memory.max_usage_in_bytes")
        };
        let create = || {
            fs::create_dir(&path)?;
            fs::write(path.join(self.own.limit_file_name()), limit.to_string())?;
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
