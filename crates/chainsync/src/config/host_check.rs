//! Checks the paths, addresses and memory of a config against this host, without changing anything.

use std::io::{self, ErrorKind};
use std::net::SocketAddr;
use std::os::unix::fs::FileTypeExt;
use std::path::Path;

use rustix::fs::Access;
use rustix::process::{Resource, getrlimit};

use super::{ConfigError, Settings};
use crate::memory_limit::{MemoryLimit, compute_address_space};
use crate::net::bind_socket;

/// Refuses the values that no start could use. A node may be running with them.
pub(super) fn check_host(settings: &Settings) -> Result<(), ConfigError> {
    let file = &settings.file;
    let ledger_bytes = settings.definition.ledger_memory_bytes.unwrap_or(0);
    check_ledger_memory(settings.memory_budget(), ledger_bytes, MemoryLimit::read())?;
    check_address_space(settings.memory_budget(), ledger_bytes)?;
    let check_path = |key, path: &Path, check: fn(&Path) -> io::Result<()>| {
        check(path).map_err(|error| {
            ConfigError::invalid_value(key, format!("{}: {error}", path.display()))
        })
    };
    check_path("data_directory", &file.data_directory, check_directory)?;
    for path in &file.segment_directories {
        check_path("segment_directories", path, |path| {
            let hint =
                "check that its disk is mounted and writable, or remove a lost one from the list";
            check_directory(path).map_err(|error| io::Error::other(format!("{error}; {hint}")))
        })?;
    }
    if let Some(endpoint) = file.resolve_tls_endpoint()? {
        endpoint.validate().map_err(|error| ConfigError::invalid_value("executor_tls", error))?;
        check_path(
            "executor_tls.key_file",
            &endpoint.key_file,
            super::secret_file::check_file_mode,
        )?;
    } else if let Some(path) = &file.executor_socket {
        check_path("executor_socket", path, check_socket_path)?;
    }
    for (key, address) in [
        ("listen_address", file.listen_address),
        ("native_listen_address", file.native_listen_address),
        (
            "full_node.rpc_listen_address",
            file.full_node.as_ref().and_then(|it| it.rpc_listen_address),
        ),
        ("probe_address", file.probe_address),
        ("api_address", Some(settings.api_address())),
    ] {
        address.map_or(Ok(()), |address| check_listen_address(key, address))?;
    }
    Ok(())
}

fn check_ledger_memory(
    budget: usize,
    ledger_bytes: usize,
    limit: MemoryLimit,
) -> Result<(), ConfigError> {
    if budget.saturating_add(ledger_bytes) <= limit.compute_max_budget() {
        return Ok(());
    }
    let cause = format!(
        "its {ledger_bytes} bytes, memory_budget of {budget} bytes and 64 MiB more exceed the {} bytes \
         that the cgroup allows; lower either key, or raise the cgroup's limit",
        limit.cgroup_bytes
    );
    Err(ConfigError::invalid_value("ledger_memory", cause))
}

fn check_address_space(budget: usize, ledger_bytes: usize) -> Result<(), ConfigError> {
    let minimum = compute_address_space(budget, ledger_bytes);
    let Some(limit) = getrlimit(Resource::As).current.filter(|limit| *limit < minimum) else {
        return Ok(());
    };
    let cause = format!(
        "the node needs {minimum} bytes of address space, but the limit (RLIMIT_AS) is {limit}; \
         lower the key, or raise the limit with `ulimit -v` or LimitAS"
    );
    Err(ConfigError::invalid_value("memory_budget", cause))
}

/// Checks that `path` is a writable directory, or can be created as one.
fn check_directory(path: &Path) -> io::Result<()> {
    for ancestor in std::path::absolute(path)?.ancestors() {
        if ancestor.symlink_metadata().is_err_and(|error| error.kind() == ErrorKind::NotFound) {
            continue;
        }
        if !ancestor.metadata()?.is_dir() {
            return Err(ErrorKind::NotADirectory.into());
        }
        return Ok(rustix::fs::access(ancestor, Access::WRITE_OK | Access::EXEC_OK)?);
    }
    Ok(())
}

/// The engine may create the socket and its directory later.
fn check_socket_path(path: &Path) -> io::Result<()> {
    std::os::unix::net::SocketAddr::from_pathname(path)
        .map_err(|_| io::Error::other("a socket's path has at most 107 bytes, and no NUL"))?;
    match path.metadata() {
        Ok(metadata) if !metadata.file_type().is_socket() => Err(io::Error::other("not a socket")),
        Err(error) if error.kind() == ErrorKind::NotADirectory => Err(error),
        _ => Ok(()),
    }
}

fn check_listen_address(key: &'static str, address: SocketAddr) -> Result<(), ConfigError> {
    match bind_socket(address) {
        Err(error) if error.kind() != ErrorKind::AddrInUse => {
            let cause = format!("cannot listen on {address}: {error}; set it to a local address");
            Err(ConfigError::invalid_value(key, cause))
        }
        _ => Ok(()),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn ledger_must_fit_the_cgroup_beside_the_budget() {
        let limit = MemoryLimit { cgroup_bytes: 368 << 20, physical_bytes: u64::MAX };
        assert!(check_ledger_memory(48 << 20, 256 << 20, limit).is_ok());
        let message = check_ledger_memory(48 << 20, 257 << 20, limit).unwrap_err().to_string();
        assert!(message.contains("269484032") && message.contains("385875968"), "{message}");
    }
}
