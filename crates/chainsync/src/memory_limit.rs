//! The memory that the kernel allows the process.

use std::fs;
use std::path::{Path, PathBuf};

use procfs::process::Process;
use procfs::{Current, Meminfo};

/// What the process uses beyond its budget.
const OVERHEAD_BYTES: u64 = 64 << 20;
/// The kernel rounds a limit down to a page, of at most this length.
const MAX_PAGE_LENGTH: u64 = 64 << 10;

/// The memory cgroup of this process.
#[doc(hidden)]
#[derive(Clone, Debug)]
pub struct MemoryCgroup {
    /// Where its hierarchy is mounted.
    pub mount_point: PathBuf,
    /// Relative to `mount_point`.
    pub path: PathBuf,
    /// Whether the hierarchy is the unified one.
    pub is_version_2: bool,
}

impl MemoryCgroup {
    /// Returns `None` if no hierarchy with the memory controller is mounted.
    pub fn find() -> Option<Self> {
        let process = Process::myself().ok()?;
        let (memberships, mounts) = (process.cgroups().ok()?.0, process.mountinfo().ok()?.0);
        let has_memory = |controllers: &[String]| controllers.iter().any(|name| name == "memory");
        let version_1 = memberships.iter().find(|entry| has_memory(&entry.controllers));
        let is_version_2 = version_1.is_none();
        let membership = version_1.or(memberships.iter().find(|entry| entry.hierarchy == 0))?;
        let mount = mounts.into_iter().find(|mount| match mount.fs_type.as_str() {
            "cgroup" => mount.super_options.contains_key("memory"),
            "cgroup2" => is_version_2,
            _ => false,
        })?;
        let path = Path::new(&membership.pathname).strip_prefix(&mount.root).unwrap_or("".as_ref());
        Some(Self { mount_point: mount.mount_point, path: path.into(), is_version_2 })
    }

    /// The file of a cgroup that holds its limit.
    pub fn limit_file_name(&self) -> &'static str {
        if self.is_version_2 { "memory.max" } else { "memory.limit_in_bytes" }
    }

    /// Returns the lowest limit of this cgroup and of its visible ancestors.
    fn read_limit(&self) -> Option<u64> {
        let read_one_limit = |path: &Path| {
            let path = self.mount_point.join(path).join(self.limit_file_name());
            fs::read_to_string(path).ok()?.trim().parse().ok()
        };
        self.path.ancestors().filter_map(read_one_limit).min()
    }
}

/// Returns the address space that a process with one allocator arena needs. Either the buffer pool or
/// the heap may take most of `budget`, and neither returns its addresses to the other.
#[cfg(feature = "config")]
pub(crate) fn compute_address_space(budget: usize, executor_bytes: usize) -> u64 {
    // The program, and stacks of 2 MiB: about 100 threads, and up to two more for each core.
    let fixed_bytes = (512 << 20) + (4 << 20) * crate::system::count_cores() as u64;
    (budget.saturating_add(executor_bytes) as u64).saturating_mul(2).saturating_add(fixed_bytes)
}

/// The sizes that limit the memory budget; `u64::MAX` where there is none.
#[derive(Clone, Copy, Debug)]
pub(crate) struct MemoryLimit {
    pub(crate) cgroup_bytes: u64,
    pub(crate) physical_bytes: u64,
}

impl MemoryLimit {
    pub(crate) fn read() -> Self {
        let cgroup_bytes = MemoryCgroup::find().and_then(|cgroup| cgroup.read_limit());
        Self {
            cgroup_bytes: cgroup_bytes.unwrap_or(u64::MAX),
            physical_bytes: Meminfo::current().map_or(u64::MAX, |memory| memory.mem_total),
        }
    }

    /// Returns the greatest budget that fits the cgroup.
    pub(crate) fn compute_max_budget(self) -> usize {
        let limit = self.cgroup_bytes.saturating_add(MAX_PAGE_LENGTH - 1);
        limit.saturating_sub(OVERHEAD_BYTES).try_into().unwrap_or(usize::MAX)
    }

    /// Lowers `budget` to half of the memory. Socket buffers and the page cache need the rest.
    pub(crate) fn fit_default_budget(self, budget: usize) -> usize {
        let limit = self.cgroup_bytes.min(self.physical_bytes);
        (budget as u64).min(limit / 2).min(limit.saturating_sub(OVERHEAD_BYTES)) as usize
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn lowest_limit_of_any_ancestor_applies() {
        let directory = tempfile::tempdir().unwrap();
        let (mount_point, path) = (directory.path().to_owned(), PathBuf::from("slice/group/unit"));
        fs::create_dir_all(mount_point.join(&path)).unwrap();
        let cgroup = MemoryCgroup { mount_point, path, is_version_2: true };
        assert_eq!(cgroup.read_limit(), None);
        for (path, text) in cgroup.path.ancestors().zip(["max\n", "4096\n", "8192\n"]) {
            fs::write(cgroup.mount_point.join(path).join("memory.max"), text).unwrap();
        }
        assert_eq!(cgroup.read_limit(), Some(4096));
    }

    #[test]
    fn default_budget_fits_the_cgroup_and_the_machine() {
        for (cgroup_bytes, physical_bytes, expected) in [
            (u64::MAX, u64::MAX, 2_000_000_000),
            (512 << 20, 64 << 30, 256 << 20),
            (100 << 20, 64 << 30, 36 << 20),
            (u64::MAX, 1 << 30, 512 << 20),
        ] {
            let limit = MemoryLimit { cgroup_bytes, physical_bytes };
            assert_eq!(limit.fit_default_budget(2_000_000_000), expected);
            assert!(expected <= limit.compute_max_budget());
        }
    }
}
