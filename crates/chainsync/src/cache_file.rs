//! Small JSON files that keep state across restarts. Each is a cache: the node starts without it.

use std::io;

use chainsync_store::PinnedDirectory;
use serde::Serialize;
use serde::de::DeserializeOwned;

/// Holds [`crate::Config::saved_addresses`]. Without it, the seeds are asked.
pub(crate) const ADDRESSES_FILE_NAME: &str = "addresses.json";
/// Holds [`crate::Config::saved_hold_charges`].
pub(crate) const HOLD_FILE_NAME: &str = "hold.json";
/// Holds the signers' snapshot signatures. Without it, the peers send them again.
pub(crate) const SNAPSHOT_SIGNATURES_FILE_NAME: &str = "snapshot_signatures.json";
/// Holds the unfinished repairs and scan. Without it, the periodic scan finds the damage again.
pub(crate) const DAMAGE_FILE_NAME: &str = "damage.json";

pub(crate) fn load_cache_file<T: DeserializeOwned>(
    directory: &PinnedDirectory,
    name: &str,
) -> Vec<T> {
    let result = directory.read_file(name).and_then(|bytes| Ok(serde_json::from_slice(&bytes)?));
    result.unwrap_or_else(|error| {
        if error.kind() != io::ErrorKind::NotFound {
            tracing::warn!(file = name, %error, "ignoring a cache file");
        }
        Vec::new()
    })
}

/// Removes the file if there are no `entries`.
pub(crate) fn save_cache_file<T: Serialize>(
    directory: &PinnedDirectory,
    name: &str,
    entries: &[T],
) {
    let write_file = || directory.replace_file(name, &serde_json::to_vec(entries)?);
    let result = if entries.is_empty() { directory.remove_file(name) } else { write_file() };
    if let Some(error) = result.err().filter(|error| error.kind() != io::ErrorKind::NotFound) {
        tracing::warn!(file = name, %error, "cannot save a cache file");
    }
}
