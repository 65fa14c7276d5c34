//! The operating system's filesystem.

use std::io::{self, ErrorKind, IoSlice};
use std::num::NonZeroU64;
use std::ops::Range;
use std::os::fd::{AsFd, AsRawFd, BorrowedFd};
use std::os::unix::fs::{FileExt, MetadataExt};
use std::panic::resume_unwind;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::SystemTime;

use parking_lot::Mutex;
use rustix::fs::{Advice, AtFlags, FallocateFlags, Mode, OFlags, StatxFlags};
use rustix::io::Errno;

use super::{DirectoryId, DirectoryLock, File, FileSystem, Job, OpenMode};
use crate::ALIGNMENT;

/// Beyond this many files, one `syncfs` replaces their syncs. It also waits for the writes of other
/// processes, but its time does not grow with the store.
const MAX_SYNCED_FILE_COUNT: usize = 256;
/// Before this version of Linux, `syncfs` succeeds even if a write has failed.
const MIN_SYNCFS_VERSION: [u32; 2] = [5, 8];

/// Most threads for one call of [`FileSystem::run_concurrently`].
const MAX_THREAD_COUNT: usize = 16;

/// The filesystem type of tmpfs, from `statfs(2)`.
const TMPFS_MAGIC: rustix::fs::FsWord = 0x0102_1994;

/// The Linux implementation of [`FileSystem`].
#[derive(Debug, Default)]
pub struct OsFileSystem {
    /// Paths that start with this one are resolved through its descriptor.
    pinned: Option<(PathBuf, std::fs::File)>,
}

impl OsFileSystem {
    /// Returns the arguments that name `path` in an `*at` system call.
    fn resolve_path<'a>(&'a self, path: &'a Path) -> (BorrowedFd<'a>, &'a Path) {
        if let Some((prefix, directory)) = &self.pinned
            && let Ok(rest) = path.strip_prefix(prefix)
        {
            return (
                directory.as_fd(),
                if rest.as_os_str().is_empty() { ".".as_ref() } else { rest },
            );
        }
        (rustix::fs::CWD, path)
    }

    fn iter_names(&self, path: &Path) -> io::Result<impl Iterator<Item = io::Result<String>>> {
        Ok(rustix::fs::Dir::new(self.open_path(path, OFlags::DIRECTORY)?)?
            .map(|entry| Ok(entry?.file_name().to_string_lossy().into_owned()))
            .filter(|name| !matches!(name.as_deref(), Ok("." | ".."))))
    }

    fn sync_files_on_kernel(&self, path: &Path, kernel_release: &str) -> io::Result<()> {
        let numbers = kernel_release.split(|character: char| !character.is_ascii_digit());
        let version = numbers.map_while(|number| number.parse::<u32>().ok());
        if version.ge(MIN_SYNCFS_VERSION)
            && self.iter_names(path)?.nth(MAX_SYNCED_FILE_COUNT).is_some()
        {
            return Ok(rustix::fs::syncfs(self.open_path(path, OFlags::DIRECTORY)?)?);
        }
        // An entry that cannot be opened is a socket, another user's file, or lost already.
        let sync_file = |name: String| match self.open_path(&path.join(name), OFlags::NONBLOCK) {
            Ok(file) if file.metadata().is_ok_and(|metadata| metadata.is_file()) => {
                file.sync_data()
            }
            _ => Ok(()),
        };
        let jobs = self.iter_names(path)?.map(|name| Box::new(move || sync_file(name?)) as _);
        self.run_concurrently(jobs.collect())
    }

    fn open_path(&self, path: &Path, flags: OFlags) -> io::Result<std::fs::File> {
        let (directory, path) = self.resolve_path(path);
        let open =
            || rustix::fs::openat(directory, path, flags | OFlags::CLOEXEC, Mode::from(0o666));
        Ok(rustix::io::retry_on_intr(open)?.into())
    }
}

/// Unlocks on drop. Closing is not enough: a child that another thread is spawning shares the
/// descriptor, and so the lock, until its `exec`.
#[derive(Debug)]
struct LockedDirectory(std::fs::File);

impl Drop for LockedDirectory {
    fn drop(&mut self) {
        self.0.unlock().ok();
    }
}

impl FileSystem for OsFileSystem {
    fn pin_directory(&self, path: &Path) -> io::Result<Arc<dyn FileSystem>> {
        let directory = self.open_path(path, OFlags::PATH | OFlags::DIRECTORY)?;
        Ok(Arc::new(Self { pinned: Some((path.to_owned(), directory)) }))
    }

    fn is_pinned_directory_replaced(&self) -> bool {
        let Some((path, directory)) = &self.pinned else { return false };
        match (path.metadata(), directory.metadata()) {
            (Ok(actual), Ok(pinned)) => {
                (actual.dev(), actual.ino()) != (pinned.dev(), pinned.ino())
            }
            (Err(error), _) => {
                matches!(error.kind(), ErrorKind::NotFound | ErrorKind::NotADirectory)
            }
            (Ok(_), Err(_)) => false,
        }
    }

    fn resolve_pinned_path(&self, path: &Path) -> PathBuf {
        let resolved_path = self.pinned.as_ref().and_then(|(prefix, directory)| {
            let link = PathBuf::from(format!("/proc/self/fd/{}", directory.as_raw_fd()));
            // A process without `/proc` has no other name for the directory.
            let rest = path.strip_prefix(prefix).ok().filter(|_| link.is_symlink())?;
            Some(link.join(rest))
        });
        resolved_path.unwrap_or_else(|| path.to_owned())
    }

    fn create_directory(&self, path: &Path) -> io::Result<()> {
        let (directory, relative_path) = self.resolve_path(path);
        match rustix::fs::mkdirat(directory, relative_path, Mode::from(0o777)) {
            Err(_) if self.open_path(path, OFlags::PATH | OFlags::DIRECTORY).is_ok() => Ok(()),
            result => Ok(result?),
        }
    }

    fn identify_directory(&self, path: &Path) -> io::Result<DirectoryId> {
        let metadata = self.open_path(path, OFlags::PATH | OFlags::DIRECTORY)?.metadata()?;
        Ok(DirectoryId { device: metadata.dev(), inode: metadata.ino() })
    }

    fn get_birth_time(&self, path: &Path) -> io::Result<Option<SystemTime>> {
        let time = self.open_path(path, OFlags::PATH)?.metadata()?.created();
        // Some filesystems report 0 for an unknown time.
        Ok(time.ok().filter(|time| *time > SystemTime::UNIX_EPOCH))
    }

    fn list_directory(&self, path: &Path) -> io::Result<Vec<String>> {
        self.iter_names(path)?.collect()
    }

    fn sync_directory(&self, path: &Path) -> io::Result<()> {
        self.open_path(path, OFlags::DIRECTORY)?.sync_all()
    }

    fn sync_files(&self, path: &Path) -> io::Result<()> {
        self.sync_files_on_kernel(path, &rustix::system::uname().release().to_string_lossy())
    }

    fn run_concurrently(&self, jobs: Vec<Job<'_>>) -> io::Result<()> {
        let (thread_count, jobs) = (jobs.len().min(MAX_THREAD_COUNT), Mutex::new(jobs));
        let run_jobs = || std::iter::from_fn(|| jobs.lock().pop()).try_for_each(|job| job());
        std::thread::scope(|scope| {
            let builders =
                (1..thread_count).map(|_| std::thread::Builder::new().name("sync".into()));
            // Without another thread, the jobs only take longer.
            let threads: Vec<_> =
                builders.flat_map(|it| it.spawn_scoped(scope, run_jobs)).collect();
            let result = run_jobs();
            let results =
                threads.into_iter().map(|it| it.join().unwrap_or_else(|it| resume_unwind(it)));
            results.fold(result, io::Result::and)
        })
    }

    fn lock_directory(&self, path: &Path, is_exclusive: bool) -> io::Result<DirectoryLock> {
        let directory = self.open_path(path, OFlags::DIRECTORY)?;
        if is_exclusive { directory.try_lock() } else { directory.try_lock_shared() }?;
        Ok(Box::new(LockedDirectory(directory)))
    }

    fn open_file(
        &self,
        path: &Path,
        mode: OpenMode,
        prefer_direct: bool,
    ) -> io::Result<Box<dyn File>> {
        let flags = match mode {
            OpenMode::Read => OFlags::RDONLY,
            OpenMode::Write => OFlags::RDWR,
            OpenMode::Create => OFlags::RDWR | OFlags::CREATE | OFlags::TRUNC,
        };
        let file = self.open_path(path, flags)?;
        let is_direct = prefer_direct
            && match rustix::fs::fcntl_setfl(&file, OFlags::DIRECT) {
                Ok(()) => true,
                Err(Errno::INVAL) => false,
                Err(errno) => return Err(errno.into()),
            };
        Ok(Box::new(OsFile { file, is_direct }))
    }

    fn rename_file(&self, source: &Path, target: &Path) -> io::Result<()> {
        let [source, target] = [source, target].map(|path| self.resolve_path(path));
        Ok(rustix::fs::renameat(source.0, source.1, target.0, target.1)?)
    }

    fn remove_file(&self, path: &Path) -> io::Result<()> {
        let (directory, path) = self.resolve_path(path);
        Ok(rustix::fs::unlinkat(directory, path, AtFlags::empty())?)
    }

    fn get_free_bytes(&self, path: &Path) -> io::Result<u64> {
        let statistics = rustix::fs::fstatvfs(self.open_path(path, OFlags::PATH)?)?;
        if statistics.f_blocks == 0 {
            return Ok(u64::MAX);
        }
        Ok(statistics.f_bavail.saturating_mul(statistics.f_frsize))
    }

    fn is_in_memory(&self, path: &Path) -> bool {
        let statistics = self.open_path(path, OFlags::PATH).map(rustix::fs::fstatfs);
        matches!(statistics, Ok(Ok(statistics)) if statistics.f_type == TMPFS_MAGIC)
    }

    fn find_mount_point(&self, path: &Path) -> io::Result<PathBuf> {
        // The mount id, from Linux 5.8 on, also tells a bind mount within one device.
        let identify_mount = |path: &Path| -> io::Result<_> {
            let status =
                rustix::fs::statx(rustix::fs::CWD, path, AtFlags::empty(), StatxFlags::MNT_ID);
            Ok((path.metadata()?.dev(), status.ok().map(|status| status.stx_mnt_id)))
        };
        let mut path = path.canonicalize()?;
        let mount = identify_mount(&path)?;
        while let Some(parent) = path.parent()
            && identify_mount(parent)? == mount
        {
            path.pop();
        }
        Ok(path)
    }
}

#[derive(Debug)]
struct OsFile {
    file: std::fs::File,
    is_direct: bool,
}

impl OsFile {
    fn change_allocation(&self, flags: FallocateFlags, offsets: Range<u64>) -> io::Result<()> {
        let length = offsets.end - offsets.start;
        let allocate = || rustix::fs::fallocate(&self.file, flags, offsets.start, length);
        match rustix::io::retry_on_intr(allocate) {
            Err(Errno::OPNOTSUPP) => Ok(()),
            result => Ok(result?),
        }
    }
}

impl File for OsFile {
    fn is_direct(&self) -> bool {
        self.is_direct
    }

    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<usize> {
        let mut filled = 0;
        // A direct read returns an unaligned count only at end of file, and cannot be continued.
        while filled < buffer.len() && (!self.is_direct || filled.is_multiple_of(ALIGNMENT)) {
            match self.file.read_at(&mut buffer[filled..], offset + filled as u64) {
                Ok(0) => break,
                Ok(count) => filled += count,
                Err(error) if error.kind() == ErrorKind::Interrupted => {}
                Err(error) => return Err(error),
            }
        }
        Ok(filled)
    }

    fn write_at(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        self.file.write_all_at(bytes, offset)
    }

    fn write_vectored_at(&self, mut offset: u64, slices: &[&[u8]]) -> io::Result<()> {
        let slices = slices.iter().filter(|slice| !slice.is_empty());
        let mut slices: Vec<_> = slices.map(|slice| IoSlice::new(slice)).collect();
        let mut remaining = &mut slices[..];
        while !remaining.is_empty() {
            let write = || rustix::io::pwritev(&self.file, remaining, offset);
            let count = rustix::io::retry_on_intr(write)?;
            if count == 0 {
                return Err(ErrorKind::WriteZero.into());
            }
            IoSlice::advance_slices(&mut remaining, count);
            offset += count as u64;
        }
        Ok(())
    }

    fn sync_data(&self) -> io::Result<()> {
        self.file.sync_data()
    }

    fn get_length(&self) -> io::Result<u64> {
        Ok(self.file.metadata()?.len())
    }

    fn is_removed(&self) -> io::Result<bool> {
        Ok(self.file.metadata()?.nlink() == 0)
    }

    fn set_length(&self, length: u64) -> io::Result<()> {
        self.file.set_len(length)
    }

    fn preallocate(&self, length: u64) -> io::Result<()> {
        self.change_allocation(FallocateFlags::empty(), 0..length)
    }

    fn punch_hole(&self, offsets: Range<u64>) -> io::Result<()> {
        self.change_allocation(FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE, offsets)
    }

    fn evict_cache(&self, offset: u64, length: u64) -> io::Result<()> {
        Ok(rustix::fs::fadvise(&self.file, offset, NonZeroU64::new(length), Advice::DontNeed)?)
    }
}

#[cfg(test)]
mod tests {
    use std::io::Read;

    use rustix::fs::inotify::{self, CreateFlags, WatchFlags};

    use super::*;

    #[test]
    fn each_of_many_files_is_synced_by_itself_only_before_linux_5_8() {
        let directory = tempfile::tempdir().unwrap();
        for index in 0..=MAX_SYNCED_FILE_COUNT {
            std::fs::write(directory.path().join(index.to_string()), []).unwrap();
        }
        for (release, is_opened) in
            [("4.19.0-27", true), ("5.7.19", true), ("5.8-rc1", false), ("5.10.0", false)]
        {
            let events = inotify::init(CreateFlags::NONBLOCK).unwrap();
            inotify::add_watch(&events, directory.path().join("0"), WatchFlags::OPEN).unwrap();
            OsFileSystem::default().sync_files_on_kernel(directory.path(), release).unwrap();
            assert_eq!(
                std::fs::File::from(events).read(&mut [0; 256]).is_ok(),
                is_opened,
                "{release}"
            );
        }
    }
}
