//! Small JSON files that keep state across restarts. Each is a cache, whose loss only costs time.

use std::path::Path;
use std::{fs, io};

use serde::Serialize;
use serde::de::DeserializeOwned;

/// Holds [`crate::Config::saved_addresses`]. Without it, the seeds are asked.
pub(crate) const ADDRESSES_FILE_NAME: &str = "addresses.json";
/// Holds [`crate::Config::saved_hold_charges`].
pub(crate) const HOLD_FILE_NAME: &str = "hold.json";

pub(crate) fn load_cache_file<T: DeserializeOwned>(path: &Path) -> Vec<T> {
    let result = fs::read(path).and_then(|bytes| Ok(serde_json::from_slice(&bytes)?));
    result.unwrap_or_else(|error| {
        if error.kind() != io::ErrorKind::NotFound {
            tracing::warn!(path = &*path.to_string_lossy(), %error, "ignoring a cache file");
        }
        Vec::new()
    })
}

/// Removes the file if there are no `entries`.
pub(crate) fn save_cache_file<T: Serialize>(path: &Path, entries: &[T]) {
    let write_file = || {
        let temporary_path = path.with_extension("new");
        fs::write(&temporary_path, serde_json::to_vec(entries)?)?;
        // Otherwise a power loss can keep the rename and drop the content.
        fs::File::open(&temporary_path)?.sync_data()?;
        fs::rename(temporary_path, path)
    };
    let result = if entries.is_empty() { fs::remove_file(path) } else { write_file() };
    if let Some(error) = result.err().filter(|error| error.kind() != io::ErrorKind::NotFound) {
        tracing::warn!(path = &*path.to_string_lossy(), %error, "cannot save a cache file");
    }
}
