//! A size-bounded directory of immutable files that concurrent processes share.
//!
//! One process writes an entry under `KEY.lock` and publishes it by rename. A reader holds a
//! shared lock on the entry, which exempts it from eviction.

use std::fs::{self, File};
use std::io;
use std::path::{Path, PathBuf};
use std::time::SystemTime;

use anyhow::Context;
use bytes::Bytes;
use memmap2::{Mmap, MmapMut};
use rustix::fs::{FallocateFlags, fallocate};
use rustix::io::Errno;

/// The environment variable that overrides the default directory.
const DIRECTORY_VARIABLE: &str = "CHAINSYNC_TESTBED_CACHE";
/// Holds the headers of five chains of 2,000,000 blocks.
const DEFAULT_MAX_BYTES: u64 = 4_000_000_000;
const ENTRY_SUFFIX: &str = ".segment";

/// The directory of generated blocks.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Cache {
    /// Created on first use.
    pub directory: PathBuf,
    /// Before an entry is added, the least recently used ones are deleted to stay below this
    /// size. Entries in use are kept regardless.
    pub max_bytes: u64,
}

struct LockedMapping {
    mapping: Mmap,
    _file: File,
}

impl AsRef<[u8]> for LockedMapping {
    fn as_ref(&self) -> &[u8] {
        &self.mapping
    }
}

impl Default for Cache {
    /// Uses `$CHAINSYNC_TESTBED_CACHE`, or `chainsync-testbed` in the user's cache directory.
    fn default() -> Self {
        let read_path = |name| std::env::var_os(name).filter(|value| !value.is_empty());
        Self::new(read_path(DIRECTORY_VARIABLE).map(PathBuf::from).unwrap_or_else(|| {
            let home_cache = || std::env::home_dir().map(|home| home.join(".cache"));
            let parent = read_path("XDG_CACHE_HOME").map(PathBuf::from).or_else(home_cache);
            parent.unwrap_or_else(std::env::temp_dir).join("chainsync-testbed")
        }))
    }
}

impl Cache {
    /// Uses `directory`, with the default size limit.
    pub fn new(directory: impl Into<PathBuf>) -> Self {
        Self { directory: directory.into(), max_bytes: DEFAULT_MAX_BYTES }
    }

    /// Maps the entry `key`. If it is missing, `write_entry` first fills `length` zero bytes.
    pub(super) fn load_entry(
        &self,
        key: &str,
        length: usize,
        write_entry: impl FnOnce(&mut [u8]),
    ) -> anyhow::Result<Bytes> {
        let path = self.directory.join(format!("{key}{ENTRY_SUFFIX}"));
        let load = || {
            if let Some(bytes) = open_entry(&path, length)? {
                return Ok(bytes);
            }
            fs::create_dir_all(&self.directory)?;
            let lock_path = path.with_extension("lock");
            let lock_file = File::create(&lock_path)?;
            lock_file.lock()?;
            let bytes = match open_entry(&path, length)? {
                Some(bytes) => Ok(bytes),
                None => self.create_entry(&path, length, write_entry),
            };
            // A process that waited for the lock may have deleted the file already.
            fs::remove_file(lock_path).ok();
            bytes
        };
        load().with_context(|| {
            let path = path.display();
            format!("cannot cache {length} bytes in {path}; {DIRECTORY_VARIABLE} moves the cache")
        })
    }

    #[expect(unsafe_code, reason = "mapping a file has no safe interface")]
    fn create_entry(
        &self,
        path: &Path,
        length: usize,
        write_entry: impl FnOnce(&mut [u8]),
    ) -> io::Result<Bytes> {
        // The directory lock keeps other evictions away from the new file until it is locked.
        let directory = File::open(&self.directory)?;
        directory.lock()?;
        self.evict_entries(self.max_bytes.saturating_sub(length as u64))?;
        let file = tempfile::Builder::new().suffix(ENTRY_SUFFIX).tempfile_in(&self.directory)?;
        file.as_file().lock_shared()?;
        drop(directory);
        // Allocation turns a full disk into an error here rather than a SIGBUS later.
        match fallocate(file.as_file(), FallocateFlags::empty(), 0, length as u64) {
            Err(Errno::OPNOTSUPP) => file.as_file().set_len(length as u64)?,
            result => result?,
        }
        // SAFETY: the file has a random name, and no other process writes or truncates it.
        let mut mapping = unsafe { MmapMut::map_mut(file.as_file())? };
        write_entry(&mut mapping);
        mapping.flush()?;
        let mapping = mapping.make_read_only()?;
        Ok(Bytes::from_owner(LockedMapping { mapping, _file: file.persist(path)? }))
    }

    /// Deletes unused entries, oldest first, until at most `max_bytes` remain.
    fn evict_entries(&self, max_bytes: u64) -> io::Result<()> {
        let mut entries = Vec::new();
        for entry in fs::read_dir(&self.directory)? {
            let entry = entry?;
            let is_entry = entry.file_name().to_string_lossy().ends_with(ENTRY_SUFFIX);
            // A concurrent writer may rename its file between the listing and this call.
            if is_entry && let Ok(metadata) = entry.metadata() {
                entries.push((metadata.modified()?, metadata.len(), entry.path()));
            }
        }
        entries.sort();
        let mut total_bytes: u64 = entries.iter().map(|(_, length, _)| length).sum();
        for (_, length, path) in entries {
            if total_bytes > max_bytes
                && File::open(&path).is_ok_and(|file| file.try_lock().is_ok())
            {
                fs::remove_file(path)?;
                total_bytes -= length;
            }
        }
        Ok(())
    }
}

/// Maps the entry at `path` and marks it as recently used. `None` if it is missing or truncated.
#[expect(unsafe_code, reason = "mapping a file has no safe interface")]
fn open_entry(path: &Path, length: usize) -> io::Result<Option<Bytes>> {
    let file = match File::open(path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(None),
        result => result?,
    };
    file.lock_shared()?;
    if file.metadata()?.len() != length as u64 {
        return Ok(None);
    }
    // A read-only cache is usable; only its eviction order suffers.
    file.set_modified(SystemTime::now()).ok();
    // SAFETY: a published entry is never modified. Eviction and replacement only unlink it.
    let mapping = unsafe { Mmap::map(&file)? };
    Ok(Some(Bytes::from_owner(LockedMapping { mapping, _file: file })))
}
