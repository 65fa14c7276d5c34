//! What a run needs from the machine: a node binary, disk space and descriptors.

use std::path::{Path, PathBuf};
use std::{env, fs};

use anyhow::{Context, Result, ensure};
use indicatif::DecimalBytes;
use rustix::process::{Resource, getrlimit, setrlimit};

use super::layout::Layout;

pub(super) fn find_node_binary(
    configured: Option<&Path>,
    testbed_binary: &Path,
) -> Result<PathBuf> {
    if let Some(path) = configured {
        let describe = || format!("the node binary {} does not exist", path.display());
        return fs::canonicalize(path).with_context(describe);
    }
    let search_path = env::var_os("PATH").unwrap_or_default();
    let on_path = env::split_paths(&search_path).map(|directory| directory.join("chainsync"));
    let mut candidates = [testbed_binary.with_file_name("chainsync")].into_iter().chain(on_path);
    candidates.find(|path| path.is_file()).context(
        "chainsync is neither beside chainsync-testbed nor on PATH; run `cargo build --release`, \
         or pass --node-binary",
    )
}

/// Refuses a run whose retained blocks alone exceed the free space.
pub(super) fn check_free_space(
    layout: &Layout<'_>,
    chain_bytes: u64,
    header_bytes: u64,
) -> Result<()> {
    let scenario = &layout.plan.scenario;
    let mean_bytes = scenario.chain.body_size.mean.0;
    let retained_bytes = scenario.node.retain_blocks.unwrap_or(u64::MAX).saturating_mul(mean_bytes);
    let required_bytes =
        (chain_bytes.min(retained_bytes) + header_bytes) * scenario.node.count as u64;
    let directory = layout.sandbox.get_directory();
    let filesystem = rustix::fs::statvfs(directory)?;
    let free_bytes = filesystem.f_bavail * filesystem.f_frsize;
    ensure!(
        required_bytes <= free_bytes,
        "the nodes need at least {}, but {} has {} free; pass another --work-dir",
        DecimalBytes(required_bytes),
        directory.display(),
        DecimalBytes(free_bytes)
    );
    Ok(())
}

/// A fleet needs more sockets than the usual soft limit of 1,024. Children inherit the new limit.
pub(super) fn raise_file_limit() {
    let mut limit = getrlimit(Resource::Nofile);
    limit.current = limit.maximum;
    // If this fails, the process that runs out of descriptors reports it.
    let _ = setrlimit(Resource::Nofile, limit);
}
