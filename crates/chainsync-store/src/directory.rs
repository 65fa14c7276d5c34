//! The store's view of the filesystem: errors name their path, and a failed mutation poisons the
//! whole store, so that no failed write or sync is followed by one that appears to succeed.

use std::io::{self, ErrorKind};
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::sync::{Arc, OnceLock};

use parking_lot::Mutex;

use crate::error::allow_missing;
use crate::fs::{File, FileSystem, OpenMode};

/// Runs `call`, and adds `operation` and `path` to its error. Keeps the error's kind.
pub(crate) fn run_operation<T>(
    operation: &str,
    path: &Path,
    call: impl FnOnce() -> io::Result<T>,
) -> io::Result<T> {
    call().map_err(|error| {
        io::Error::new(error.kind(), format!("cannot {operation} {path:?}: {error}"))
    })
}

/// The first failure of a mutation. Clones share it.
#[derive(Clone, Debug, Default)]
pub(crate) struct Poison(Arc<OnceLock<(ErrorKind, String)>>);

impl Poison {
    /// Fails with the first failure, if there was one.
    pub(crate) fn check(&self) -> io::Result<()> {
        self.0.get().map_or(Ok(()), |(kind, message)| Err(io::Error::new(*kind, message.clone())))
    }

    pub(crate) fn set(&self, error: &io::Error) {
        self.0.get_or_init(|| (error.kind(), error.to_string()));
    }

    fn run_mutation<T>(
        &self,
        operation: &str,
        path: &Path,
        call: impl FnOnce() -> io::Result<T>,
    ) -> io::Result<T> {
        self.check()?;
        run_operation(operation, path, call).inspect_err(|error| self.set(error))
    }
}

/// One directory of the store.
#[derive(Clone, Debug)]
pub(crate) struct Directory {
    file_system: Arc<dyn FileSystem>,
    pub(crate) path: PathBuf,
    pub(crate) poison: Poison,
}

impl Directory {
    pub(crate) fn new(file_system: Arc<dyn FileSystem>, path: &Path) -> Self {
        Self { file_system, path: path.to_owned(), poison: Poison::default() }
    }

    pub(crate) fn join(&self, name: &str) -> Self {
        Self { path: self.path.join(name), ..self.clone() }
    }

    /// Creates the directory and its missing ancestors, without a sync.
    pub(crate) fn create(&self) -> io::Result<()> {
        let paths: Vec<&Path> = self.path.ancestors().collect();
        paths.into_iter().rev().try_for_each(|path| {
            run_operation("create", path, || self.file_system.create_directory(path))
        })
    }

    /// Makes the directory's path durable, of which a killed process may have created any part.
    /// Skips an ancestor that is unreadable or on a read-only filesystem: no node changed it.
    pub(crate) fn sync_ancestors(&self) -> io::Result<()> {
        use ErrorKind::{InvalidInput, PermissionDenied, ReadOnlyFilesystem};
        for path in self.path.ancestors().skip(1) {
            if let Err(error) =
                run_operation("sync", path, || self.file_system.sync_directory(path))
                && !matches!(error.kind(), InvalidInput | PermissionDenied | ReadOnlyFilesystem)
            {
                return Err(error);
            }
        }
        Ok(())
    }

    pub(crate) fn list(&self) -> io::Result<Vec<String>> {
        run_operation("list", &self.path, || self.file_system.list_directory(&self.path))
    }

    pub(crate) fn sync(&self) -> io::Result<()> {
        self.poison.run_mutation("sync", &self.path, || self.file_system.sync_directory(&self.path))
    }

    pub(crate) fn open_file(
        &self,
        name: &str,
        mode: OpenMode,
        prefer_direct: bool,
    ) -> io::Result<Handle> {
        let path = self.path.join(name);
        let open = || self.file_system.open_file(&path, mode, prefer_direct);
        let file = match mode {
            OpenMode::Create => self.poison.run_mutation("create", &path, open)?,
            OpenMode::Read | OpenMode::Write => run_operation("open", &path, open)?,
        };
        let poison = self.poison.clone();
        Ok(Handle { file, path, poison, is_dirty: false.into(), sync_lock: Mutex::default() })
    }

    pub(crate) fn rename_file(&self, source: &str, target: &str) -> io::Result<()> {
        let (source, target) = (self.path.join(source), self.path.join(target));
        self.poison
            .run_mutation("rename", &source, || self.file_system.rename_file(&source, &target))
    }

    /// Removes a file if it exists. Works on a poisoned store too, because it frees space.
    pub(crate) fn remove_file(&self, name: &str) -> io::Result<()> {
        let path = self.path.join(name);
        let remove = || allow_missing(self.file_system.remove_file(&path)).map(drop);
        run_operation("remove", &path, remove).inspect_err(|error| self.poison.set(error))
    }
}

/// One open file of the store.
#[derive(Debug)]
pub(crate) struct Handle {
    file: Box<dyn File>,
    path: PathBuf,
    poison: Poison,
    is_dirty: AtomicBool,
    /// The kernel reports a writeback error to only one of several concurrent syncs.
    sync_lock: Mutex<()>,
}

impl Handle {
    /// Whether the file was opened by the same store instance as `directory`.
    pub(crate) fn belongs_to(&self, directory: &Directory) -> bool {
        Arc::ptr_eq(&self.poison.0, &directory.poison.0)
    }

    pub(crate) fn is_direct(&self) -> bool {
        self.file.is_direct()
    }

    pub(crate) fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<usize> {
        run_operation("read", &self.path, || self.file.read_at(offset, buffer))
    }

    pub(crate) fn get_length(&self) -> io::Result<u64> {
        run_operation("stat", &self.path, || self.file.get_length())
    }

    pub(crate) fn evict_cache(&self, offset: u64, length: u64) -> io::Result<()> {
        run_operation("evict", &self.path, || self.file.evict_cache(offset, length))
    }

    pub(crate) fn write_at(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        self.write_vectored_at(offset, &[bytes])
    }

    pub(crate) fn write_vectored_at(&self, offset: u64, slices: &[&[u8]]) -> io::Result<()> {
        let write = || self.file.write_vectored_at(offset, slices);
        self.poison.run_mutation("write", &self.path, write)?;
        self.is_dirty.store(true, SeqCst);
        Ok(())
    }

    pub(crate) fn preallocate(&self, length: u64) -> io::Result<()> {
        self.poison.run_mutation("allocate", &self.path, || self.file.preallocate(length))
    }

    pub(crate) fn punch_hole(&self, offsets: Range<u64>) -> io::Result<()> {
        self.poison.run_mutation("punch a hole in", &self.path, || self.file.punch_hole(offsets))
    }

    /// Truncates the file if it is longer than `length`.
    pub(crate) fn truncate(&self, length: u64) -> io::Result<()> {
        if self.get_length()? <= length {
            return Ok(());
        }
        self.poison.run_mutation("truncate", &self.path, || self.file.set_length(length))
    }

    /// Makes every completed [`Handle::write_at`] durable. Does no I/O if they already are.
    pub(crate) fn sync(&self) -> io::Result<()> {
        let _guard = self.sync_lock.lock();
        let sync =
            || if self.is_dirty.swap(false, SeqCst) { self.file.sync_data() } else { Ok(()) };
        self.poison.run_mutation("sync", &self.path, sync)
    }

    /// Makes reads return only durable content: syncs what a killed process left in the page
    /// cache, then drops the pages that a failed sync marked clean without writing them. A failure
    /// of the sync only poisons the store, so that a full disk can still be read.
    pub(crate) fn revalidate_cache(&self) -> io::Result<()> {
        if let Err(error) = run_operation("sync", &self.path, || self.file.sync_data()) {
            self.poison.set(&error);
        }
        self.evict_cache(0, 0)
    }
}
