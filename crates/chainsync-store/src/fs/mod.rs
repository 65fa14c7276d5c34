//! The filesystem operations that the store needs.

use std::fmt::Debug;
use std::io;
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::SystemTime;

#[cfg(feature = "test-utils")]
pub mod memory;
mod os;

pub use os::OsFileSystem;

/// How to open a file.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum OpenMode {
    /// An existing file, for reading.
    Read,
    /// An existing file, for reading and writing.
    Write,
    /// A new or truncated file, for reading and writing.
    Create,
}

/// Is the same for every path of a directory.
#[derive(Clone, Copy, Debug, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub struct DirectoryId {
    /// Is the same for the directories of one filesystem.
    pub device: u64,
    /// Is unique within the filesystem.
    pub inode: u64,
}

/// Holds a directory lock until it is dropped.
pub type DirectoryLock = Box<dyn Debug + Send + Sync>;

/// A sequence of filesystem calls.
pub type Job<'a> = Box<dyn FnOnce() -> io::Result<()> + Send + 'a>;

/// A tree of directories. A change to a directory's entries is durable only after
/// [`FileSystem::sync_directory`] on that directory.
pub trait FileSystem: Debug + Send + Sync {
    /// Returns a view in which `path` always names the directory that it names now, whatever is
    /// mounted, renamed or linked there later.
    fn pin_directory(&self, path: &Path) -> io::Result<Arc<dyn FileSystem>>;

    /// Whether the pinned path names another directory, or none, outside of this view.
    fn is_pinned_directory_replaced(&self) -> bool;

    /// Returns a path by which code outside of this view reaches what `path` names in it, for as long
    /// as the view exists.
    fn resolve_pinned_path(&self, path: &Path) -> PathBuf {
        path.to_owned()
    }

    /// Creates one directory; succeeds if it exists.
    fn create_directory(&self, path: &Path) -> io::Result<()>;

    /// Returns the id of the directory at `path`.
    fn identify_directory(&self, path: &Path) -> io::Result<DirectoryId>;

    /// Returns the birth time of the file at `path`, if the filesystem records it. A rename keeps it, and
    /// a copy of the file does not.
    fn get_birth_time(&self, path: &Path) -> io::Result<Option<SystemTime>>;

    /// Returns the names in a directory.
    fn list_directory(&self, path: &Path) -> io::Result<Vec<String>>;

    /// Makes a directory's entries durable.
    fn sync_directory(&self, path: &Path) -> io::Result<()>;

    /// Makes the content of every file in a directory durable, whichever process wrote it.
    fn sync_files(&self, path: &Path) -> io::Result<()>;

    /// Runs `jobs` in no particular order, so that their waits for the disk overlap. Returns once none
    /// is running, and fails if any has failed.
    fn run_concurrently(&self, jobs: Vec<Job<'_>>) -> io::Result<()>;

    /// Locks a directory, or fails with [`io::ErrorKind::WouldBlock`].
    fn lock_directory(&self, path: &Path, is_exclusive: bool) -> io::Result<DirectoryLock>;

    /// Opens a file, for direct I/O if `prefer_direct` is set and the filesystem supports it.
    fn open_file(
        &self,
        path: &Path,
        mode: OpenMode,
        prefer_direct: bool,
    ) -> io::Result<Box<dyn File>>;

    /// Renames a file atomically within its directory.
    fn rename_file(&self, source: &Path, target: &Path) -> io::Result<()>;

    /// Removes a file's name. Open handles stay valid.
    fn remove_file(&self, path: &Path) -> io::Result<()>;

    /// Returns the bytes that an unprivileged process can allocate under `path`, or `u64::MAX` if
    /// the filesystem reports no size.
    fn get_free_bytes(&self, path: &Path) -> io::Result<u64>;

    /// Whether the files under `path` are in memory, so that a write copies its bytes while it holds
    /// the lock of its file.
    fn is_in_memory(&self, _path: &Path) -> bool {
        false
    }

    /// Returns the directory at which the filesystem of the existing `path` is mounted.
    fn find_mount_point(&self, _path: &Path) -> io::Result<PathBuf> {
        Ok("/".into())
    }
}

/// An open file. Its content and length are durable only after [`File::sync_data`].
pub trait File: Debug + Send + Sync {
    /// Whether I/O bypasses the page cache, and so must be aligned.
    fn is_direct(&self) -> bool;

    /// Fills `buffer` from `offset`. Returns the byte count, which is short only at end of file.
    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<usize>;

    /// Writes all of `bytes` at `offset`.
    fn write_at(&self, offset: u64, bytes: &[u8]) -> io::Result<()>;

    /// Writes all of `slices`, one after another, at `offset`.
    fn write_vectored_at(&self, mut offset: u64, slices: &[&[u8]]) -> io::Result<()> {
        for slice in slices.iter().filter(|slice| !slice.is_empty()) {
            self.write_at(offset, slice)?;
            offset += slice.len() as u64;
        }
        Ok(())
    }

    /// Makes the content and length durable. After a failure, the unsynced data may be lost even
    /// though reads still return it and the next call succeeds.
    fn sync_data(&self) -> io::Result<()>;

    /// Returns the length in bytes.
    fn get_length(&self) -> io::Result<u64>;

    /// Whether the file has lost its last name, so that closing it frees its content.
    fn is_removed(&self) -> io::Result<bool>;

    /// Truncates or extends the file.
    fn set_length(&self, length: u64) -> io::Result<()>;

    /// Allocates disk space for the first `length` bytes, if the filesystem supports it.
    fn preallocate(&self, length: u64) -> io::Result<()>;

    /// Frees the disk space at `offsets`, which then read as zeros, if the filesystem supports it.
    /// The length stays.
    fn punch_hole(&self, offsets: Range<u64>) -> io::Result<()>;

    /// Starts writeback of the dirty pages in a range without waiting for it, and drops the clean
    /// ones. A `length` of 0 extends to the end of the file.
    fn evict_cache(&self, offset: u64, length: u64) -> io::Result<()>;
}
