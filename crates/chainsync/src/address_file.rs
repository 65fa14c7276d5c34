//! Keeps discovered addresses across restarts. The file is a cache: without it, the seeds are asked.

use std::path::Path;
use std::{fs, io};

use chainsync_core::DiscoveredAddress;

const FILE_NAME: &str = "addresses.json";

pub(crate) fn load_addresses(directory: &Path) -> Vec<DiscoveredAddress> {
    let path = directory.join(FILE_NAME);
    let result = fs::read(&path).and_then(|bytes| Ok(serde_json::from_slice(&bytes)?));
    result.unwrap_or_else(|error| {
        if error.kind() != io::ErrorKind::NotFound {
            tracing::warn!(path = &*path.to_string_lossy(), %error, "ignoring the saved addresses");
        }
        Vec::new()
    })
}

pub(crate) fn save_addresses(directory: &Path, addresses: &[DiscoveredAddress]) {
    let path = directory.join(FILE_NAME);
    let write_file = || {
        let temporary_path = path.with_extension("new");
        fs::write(&temporary_path, serde_json::to_vec(addresses)?)?;
        fs::rename(temporary_path, &path)
    };
    if let Err(error) = write_file() {
        tracing::warn!(path = &*path.to_string_lossy(), %error, "cannot save the discovered addresses");
    }
}
