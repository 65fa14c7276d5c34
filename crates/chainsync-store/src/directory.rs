//! The store's view of the filesystem: errors name their path, and a failed mutation poisons the
//! whole store, so that no failed write or sync is followed by one that appears to succeed.

use std::io::{self, ErrorKind};
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::sync::{Arc, OnceLock};
use std::time::SystemTime;

use parking_lot::Mutex;

use crate::error::{OperationError, allow_missing};
use crate::fs::{DirectoryId, DirectoryLock, File, FileSystem, Job, OpenMode};
use crate::{ALIGNMENT, is_media_error};

const PAGE_LENGTH: u64 = ALIGNMENT as u64;

/// Runs `call`, and adds `operation` and `path` to its error. Keeps the error's kind.
pub(crate) fn run_operation<T>(
    operation: &'static str,
    path: &Path,
    call: impl FnOnce() -> io::Result<T>,
) -> io::Result<T> {
    call().map_err(|cause| {
        io::Error::new(cause.kind(), OperationError { operation, path: path.to_owned(), cause })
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
        operation: &'static str,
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

    /// Returns a directory of the same store that is not below this one.
    pub(crate) fn open_sibling(&self, file_system: Arc<dyn FileSystem>, path: &Path) -> Self {
        Self { file_system, path: path.to_owned(), poison: self.poison.clone() }
    }

    /// Returns this directory for optional changes, whose failure does not poison the store.
    pub(crate) fn detach_poison(&self) -> Self {
        Self::new(self.file_system.clone(), &self.path)
    }

    pub(crate) fn lock(&self, is_exclusive: bool) -> io::Result<DirectoryLock> {
        let lock = || self.file_system.lock_directory(&self.path, is_exclusive);
        run_operation("lock", &self.path, lock)
    }

    /// Poisons the store if the path of this pinned directory has come to name another one, or none.
    pub(crate) fn check_not_replaced(&self) -> io::Result<()> {
        self.poison.run_mutation("use", &self.path, || {
            match self.file_system.is_pinned_directory_replaced() {
                true => Err(io::Error::other("a mount, a rename or a removal has replaced it")),
                false => Ok(()),
            }
        })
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

    /// Returns `u64::MAX` if the filesystem does not tell.
    pub(crate) fn get_free_bytes(&self) -> u64 {
        self.file_system.get_free_bytes(&self.path).unwrap_or(u64::MAX)
    }

    /// See [`FileSystem::is_in_memory`].
    pub(crate) fn is_in_memory(&self) -> bool {
        self.file_system.is_in_memory(&self.path)
    }

    pub(crate) fn identify(&self) -> io::Result<DirectoryId> {
        run_operation("stat", &self.path, || self.file_system.identify_directory(&self.path))
    }

    /// See [`FileSystem::get_birth_time`].
    pub(crate) fn get_birth_time(&self, name: &str) -> io::Result<Option<SystemTime>> {
        let path = self.path.join(name);
        run_operation("stat", &path, || self.file_system.get_birth_time(&path))
    }

    pub(crate) fn list(&self) -> io::Result<Vec<String>> {
        run_operation("list", &self.path, || self.file_system.list_directory(&self.path))
    }

    pub(crate) fn sync(&self) -> io::Result<()> {
        self.poison.run_mutation("sync", &self.path, || self.file_system.sync_directory(&self.path))
    }

    /// See [`FileSystem::sync_files`].
    pub(crate) fn sync_files(&self) -> io::Result<()> {
        self.poison.run_mutation("sync", &self.path, || self.file_system.sync_files(&self.path))
    }

    /// See [`FileSystem::run_concurrently`].
    pub(crate) fn run_concurrently(&self, jobs: Vec<Job<'_>>) -> io::Result<()> {
        self.file_system.run_concurrently(jobs)
    }

    /// Syncs each of `files`, concurrently if several have unsynced writes.
    pub(crate) fn sync_handles(&self, files: &[&Handle]) -> io::Result<()> {
        // A sync that is in progress on another thread has cleared the flag, but holds the lock.
        let files = files.iter().filter(|it| it.is_dirty.load(SeqCst) || it.sync_lock.is_locked());
        self.run_concurrently(files.map(|file| Box::new(|| file.sync()) as _).collect())?;
        self.poison.check()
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
        Ok(Handle {
            file,
            path,
            poison: self.poison.clone(),
            is_writable: mode != OpenMode::Read,
            is_dirty: false.into(),
            has_media_error: false.into(),
            sync_lock: Mutex::default(),
        })
    }

    /// Opens a file whose content can be fetched or computed again. With [`OpenMode::Write`], a
    /// missing one is created empty.
    pub(crate) fn open_repairable_file(&self, name: &str, mode: OpenMode) -> io::Result<Handle> {
        match self.open_file(name, mode, false) {
            Err(error) if error.kind() == ErrorKind::NotFound && mode == OpenMode::Write => {
                self.open_file(name, OpenMode::Create, false)
            }
            result => result,
        }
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

/// The highest page that [`Handle::read_pages`] could not read.
#[derive(Debug)]
pub(crate) struct UnreadablePage {
    pub(crate) end_offset: u64,
    pub(crate) error: io::Error,
}

/// One open file of the store.
#[derive(Debug)]
pub(crate) struct Handle {
    file: Box<dyn File>,
    path: PathBuf,
    poison: Poison,
    is_writable: bool,
    is_dirty: AtomicBool,
    /// Whether [`Handle::read_pages`] has found an unreadable page.
    has_media_error: AtomicBool,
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

    /// Fills `buffer`, with zeros for each unreadable page and beyond the end of the file.
    pub(crate) fn read_pages(
        &self,
        mut offset: u64,
        mut buffer: &mut [u8],
    ) -> io::Result<Option<UnreadablePage>> {
        let fill_buffer = |offset, buffer: &mut [u8]| {
            let result = self.read_at(offset, buffer);
            buffer[*result.as_ref().unwrap_or(&0)..].fill(0);
            match result {
                Err(error) if !is_media_error(&error) => Err(error),
                result => Ok(result.err()),
            }
        };
        if fill_buffer(offset, buffer)?.is_none() {
            return Ok(None);
        }
        let mut unreadable_page = None;
        while !buffer.is_empty() {
            let length = buffer.len().min((PAGE_LENGTH - offset % PAGE_LENGTH) as usize);
            let (page, end_offset);
            ((page, buffer), end_offset) = (buffer.split_at_mut(length), offset + length as u64);
            if let Some(error) = fill_buffer(offset, page)? {
                if !self.has_media_error.swap(true, SeqCst) {
                    tracing::warn!(offset, %error, "a page of the store is unreadable");
                }
                unreadable_page = Some(UnreadablePage { end_offset, error });
            }
            offset = end_offset;
        }
        Ok(unreadable_page)
    }

    /// Like [`Handle::read_pages`], so that unreadable records are corrupt and get repaired. A
    /// read-only file cannot be repaired, and fails. Returns the end of the last unreadable page.
    pub(crate) fn read_records(&self, offset: u64, buffer: &mut [u8]) -> io::Result<Option<u64>> {
        match self.read_pages(offset, buffer)? {
            Some(page) if !self.is_writable => Err(page.error),
            page => Ok(page.map(|page| page.end_offset)),
        }
    }

    /// Like [`Handle::write_at`], but also into a page that is unreadable. The kernel reads a page
    /// to change a part of it, so if that fails, the page's other records are replaced with zeros.
    pub(crate) fn write_records(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        self.poison.run_mutation("write", &self.path, || {
            match self.file.write_at(offset, bytes) {
                Err(error) if is_media_error(&error) && self.has_media_error.load(SeqCst) => {
                    let edges = [offset, offset + bytes.len() as u64 - 1];
                    let mut pages = edges.map(|edge| edge - edge % PAGE_LENGTH).to_vec();
                    pages.retain(|page| {
                        let result = self.file.read_at(*page, &mut [0; ALIGNMENT]);
                        result.is_err_and(|error| is_media_error(&error))
                    });
                    if pages.is_empty() {
                        return Err(error);
                    }
                    pages.iter().try_for_each(|page| self.file.write_at(*page, &[0; ALIGNMENT]))?;
                    self.file.write_at(offset, bytes)
                }
                result => result,
            }
        })?;
        self.is_dirty.store(true, SeqCst);
        Ok(())
    }

    /// Poisons the store if `length` bytes that were just written at `offset` are unreadable, since
    /// their repair would never end. Does no I/O unless a read of the file has failed before.
    pub(crate) fn check_readable(&self, offset: u64, length: usize) -> io::Result<()> {
        if self.has_media_error.load(SeqCst) {
            self.read_at(offset, &mut vec![0; length])
                .inspect_err(|error| self.poison.set(error))?;
        }
        Ok(())
    }

    /// Poisons the store if another process has removed the file, since its content would be lost.
    pub(crate) fn check_not_removed(&self) -> io::Result<()> {
        self.poison.run_mutation("use", &self.path, || match self.file.is_removed()? {
            true => Err(io::Error::other("another process has removed or replaced it")),
            false => Ok(()),
        })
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

    /// Writes to a cache, on which no later operation depends.
    pub(crate) fn write_without_poisoning(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        run_operation("write", &self.path, || self.file.write_at(offset, bytes))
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

    /// Like [`Handle::truncate`], for records that no reader counts. The kernel reads a page to cut
    /// it, so an unreadable one stays whole.
    pub(crate) fn trim_records(&self, length: u64) -> io::Result<()> {
        if self.get_length()? <= length {
            return Ok(());
        }
        let (mut byte, page_offset) = ([0], length - length % PAGE_LENGTH);
        let is_unreadable = self.read_pages(page_offset, &mut byte)?.is_some();
        self.truncate(if is_unreadable { length.next_multiple_of(PAGE_LENGTH) } else { length })
    }

    /// Like [`Handle::truncate`], but works on a poisoned store too.
    pub(crate) fn free_space_from(&self, offset: u64) -> io::Result<()> {
        let length = self.get_length()?.min(offset);
        run_operation("truncate", &self.path, || self.file.set_length(length))
    }

    /// Makes every completed [`Handle::write_at`] durable. Does no I/O if they already are.
    pub(crate) fn sync(&self) -> io::Result<()> {
        let _guard = self.sync_lock.lock();
        let sync =
            || if self.is_dirty.swap(false, SeqCst) { self.file.sync_data() } else { Ok(()) };
        self.poison.run_mutation("sync", &self.path, sync)
    }

    /// Like [`Handle::sync`], but also for the writes through a handle that is closed.
    pub(crate) fn sync_earlier_writes(&self) -> io::Result<()> {
        self.is_dirty.store(true, SeqCst);
        self.sync()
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
