//! An in-memory filesystem that injects power loss, process kills, I/O errors and bit flips.
//!
//! It keeps only what [`FileSystem`] and [`File`] promise: each file and each directory loses its
//! unsynced changes independently. It never reclaims the memory of a removed file.

use std::collections::BTreeMap;
use std::io::{self, ErrorKind};
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use parking_lot::Mutex;
use rand::rngs::StdRng;
use rand::seq::SliceRandom;
use rand::{Rng, SeedableRng};

use self::inode::{DirectoryInode, FileInode};
use super::{DirectoryId, DirectoryLock, File, FileSystem, Job, OpenMode};
use crate::ALIGNMENT;

mod inode;

/// What a power cut leaves of the unsynced changes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Tail {
    /// None of them.
    Lost,
    /// All of them.
    Complete,
    /// A prefix, which ends inside a write.
    Short,
    /// A subset, with zeros in some sectors.
    Zeroed,
    /// A subset of their sectors.
    Reordered,
    /// A subset, with random bytes in some sectors.
    Random,
}

impl Tail {
    /// Every variant.
    pub const ALL: [Self; 6] =
        [Self::Lost, Self::Complete, Self::Short, Self::Zeroed, Self::Reordered, Self::Random];
}

/// How a mutation fails. A failing write is partly applied.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fault {
    /// This and every later mutation fails, as if the process had stopped.
    Halt,
    /// This mutation alone fails with `EIO`.
    IoError,
    /// This mutation and every later one that allocates space fails with `ENOSPC`.
    DiskFull,
    /// Like [`Fault::DiskFull`] on a copy-on-write filesystem, where overwrites allocate too.
    DiskFullCopyOnWrite,
}

/// The kind of a call, for [`MemoryFileSystem::skip_operations`] and the operation counts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
#[allow(missing_docs, reason = "each variant is named after a method of the traits")]
pub enum Operation {
    Create,
    Write,
    Preallocate,
    PunchHole,
    SetLength,
    SyncData,
    SyncDirectory,
    Rename,
    Remove,
    Read,
    EvictCache,
}

/// Selects calls by kind and path.
pub type OperationFilter = fn(Operation, &Path) -> bool;

#[derive(Debug)]
struct State {
    rng: StdRng,
    /// Indexed by inode number, as is `directories`. Number 0 is the root directory.
    files: BTreeMap<usize, FileInode>,
    directories: BTreeMap<usize, DirectoryInode>,
    /// The number of mutations that still succeed, and the fault after them.
    scheduled_fault: Option<(u64, Fault)>,
    active_fault: Option<Fault>,
    skipped: Option<OperationFilter>,
    /// Writes to the files under this path wait.
    paused_path: Option<PathBuf>,
    /// Reads by the threads with this name wait.
    paused_thread_name: Option<&'static str>,
    counts: BTreeMap<Operation, u64>,
    /// See [`MemoryFileSystem::get_sync_depth`].
    sync_depth: u64,
    /// Per path, the guard that all holders share, and whether the lock is exclusive.
    locks: BTreeMap<PathBuf, (Arc<()>, bool)>,
    supports_direct: bool,
    /// Most bytes in the files that have a name.
    capacity: Option<u64>,
    /// Besides the root directory.
    mount_points: Vec<PathBuf>,
    /// The directories that report no free space.
    full_directories: Vec<PathBuf>,
    read_only_path: Option<PathBuf>,
    forbidden_path: Option<PathBuf>,
}

impl State {
    fn is_skipped(&self, operation: Operation, path: &Path) -> bool {
        self.skipped.is_some_and(|filter| filter(operation, path))
    }

    fn check_writable(&self, path: &Path) -> io::Result<()> {
        match &self.read_only_path {
            Some(it) if path.starts_with(it) => Err(io::ErrorKind::ReadOnlyFilesystem.into()),
            _ => Ok(()),
        }
    }

    /// Counts a mutation, and returns the error that it must fail with.
    fn inject_fault(&mut self, operation: Operation, allocates: bool) -> io::Result<()> {
        *self.counts.entry(operation).or_default() += 1;
        self.sync_depth +=
            u64::from(matches!(operation, Operation::SyncData | Operation::SyncDirectory));
        let due = self.scheduled_fault.take_if(|(remaining, _)| *remaining == 0);
        if let Some((remaining, _)) = &mut self.scheduled_fault {
            *remaining -= 1;
        }
        self.active_fault = due.map(|(_, fault)| fault).or(self.active_fault);
        let is_full = match self.active_fault {
            None => false,
            Some(Fault::Halt) => return Err(io::Error::other("injected halt")),
            Some(Fault::IoError) => {
                self.active_fault = None;
                return Err(rustix::io::Errno::IO.into());
            }
            Some(Fault::DiskFull) => due.is_some() || allocates,
            Some(Fault::DiskFullCopyOnWrite) => operation != Operation::Remove || due.is_some(),
        };
        if is_full { Err(rustix::io::Errno::NOSPC.into()) } else { Ok(()) }
    }

    fn count_free_bytes(&self) -> u64 {
        let inodes = self.directories.values().flat_map(|directory| directory.cached.values());
        let lengths = inodes.filter_map(|inode| Some(self.files.get(inode)?.cached.len() as u64));
        self.capacity.map_or(u64::MAX, |capacity| capacity.saturating_sub(lengths.sum()))
    }

    fn resolve_path(&self, path: &Path) -> io::Result<usize> {
        if self.forbidden_path.as_ref().is_some_and(|it| path.starts_with(it)) {
            return Err(io::ErrorKind::PermissionDenied.into());
        }
        let mut names = path.iter().skip(1).map(|name| name.to_string_lossy());
        let inode = names.try_fold(0, |inode, name| {
            self.directories.get(&inode)?.cached.get(name.as_ref()).copied()
        });
        Ok(inode.ok_or(ErrorKind::NotFound)?)
    }

    fn get_directory(&mut self, path: &Path) -> io::Result<&mut DirectoryInode> {
        let inode = self.resolve_path(path)?;
        Ok(self.directories.get_mut(&inode).ok_or(ErrorKind::NotADirectory)?)
    }

    fn get_file(&mut self, inode: usize) -> io::Result<&mut FileInode> {
        Ok(self.files.get_mut(&inode).ok_or(ErrorKind::IsADirectory)?)
    }

    /// Atomically assigns inode numbers to `paths`, which share a parent.
    fn link_paths(&mut self, paths: &[(&Path, Option<usize>)]) -> io::Result<()> {
        let get_name = |path: &Path| path.file_name().unwrap_or_default().display().to_string();
        let change = paths.iter().map(|(path, inode)| (get_name(path), *inode)).collect();
        self.get_directory(paths[0].0.parent().ok_or(ErrorKind::InvalidInput)?)?
            .push_change(change);
        Ok(())
    }

    fn create_inode(&mut self, path: &Path) -> io::Result<usize> {
        self.inject_fault(Operation::Create, true)?;
        let inode = self.files.len() + self.directories.len();
        self.link_paths(&[(path, Some(inode))])?;
        Ok(inode)
    }
}

/// See the [module](self). Paths must be absolute. Clones share the filesystem.
#[derive(Clone, Debug)]
pub struct MemoryFileSystem(Arc<Mutex<State>>);

impl Default for MemoryFileSystem {
    fn default() -> Self {
        Self::new(0, false)
    }
}

impl MemoryFileSystem {
    /// Creates an empty filesystem whose faults are a function of `seed`.
    pub fn new(seed: u64, supports_direct: bool) -> Self {
        Self(Arc::new(Mutex::new(State {
            rng: StdRng::seed_from_u64(seed),
            files: BTreeMap::new(),
            directories: BTreeMap::from([(0, DirectoryInode::default())]),
            scheduled_fault: None,
            active_fault: None,
            skipped: None,
            paused_path: None,
            paused_thread_name: None,
            counts: BTreeMap::new(),
            sync_depth: 0,
            locks: BTreeMap::new(),
            supports_direct,
            capacity: None,
            mount_points: Vec::new(),
            full_directories: Vec::new(),
            read_only_path: None,
            forbidden_path: None,
        })))
    }

    /// Lets `mutation_count` mutations succeed, then injects `fault`.
    pub fn schedule_fault(&self, mutation_count: u64, fault: Fault) {
        self.0.lock().scheduled_fault = Some((mutation_count, fault));
    }

    /// Makes a mutation fail with `ENOSPC` if the lengths of all files would exceed `bytes`.
    pub fn set_capacity(&self, bytes: u64) {
        self.0.lock().capacity = Some(bytes);
    }

    /// Makes only `paths` and the root directory mount points. Their content does not change.
    pub fn set_mount_points(&self, paths: &[&str]) {
        self.0.lock().mount_points = paths.iter().map(PathBuf::from).collect();
    }

    /// Makes only the directories `paths` report no free space. Writes to them still succeed.
    pub fn set_full_directories(&self, paths: &[&str]) {
        self.0.lock().full_directories = paths.iter().map(PathBuf::from).collect();
    }

    /// Makes each removal of a file under `path`, and each open for writing, fail with `EROFS`.
    pub fn set_read_only_path(&self, path: Option<&Path>) {
        self.0.lock().read_only_path = path.map(Path::to_owned);
    }

    /// Makes each lookup under `path` fail with `EACCES`.
    pub fn set_forbidden_path(&self, path: Option<&Path>) {
        self.0.lock().forbidden_path = path.map(Path::to_owned);
    }

    /// Whether a scheduled fault has yet to be injected.
    pub fn has_scheduled_fault(&self) -> bool {
        self.0.lock().scheduled_fault.is_some()
    }

    /// Ends all faults and keeps the page cache. After [`Fault::Halt`] this models `SIGKILL`.
    pub fn clear_faults(&self) {
        let mut state = self.0.lock();
        (state.scheduled_fault, state.active_fault) = (None, None);
    }

    /// Ends all faults and leaves `tail` of the unsynced changes. Close every file first.
    pub fn cut_power(&self, tail: Tail) {
        self.clear_faults();
        let State { rng, files, directories, .. } = &mut *self.0.lock();
        files.values_mut().for_each(|file| file.cut_power(tail, rng));
        directories.values_mut().for_each(|directory| directory.cut_power(tail, rng));
    }

    /// Turns the syncs and evictions that `filter` selects into no-ops that succeed.
    pub fn skip_operations(&self, filter: Option<OperationFilter>) {
        self.0.lock().skipped = filter;
    }

    /// Makes writes to the files under `path` wait until the next call.
    pub fn pause_writes(&self, path: Option<&Path>) {
        self.0.lock().paused_path = path.map(Path::to_owned);
    }

    /// Makes reads by the threads named `thread_name` wait until the next call.
    pub fn pause_reads(&self, thread_name: Option<&'static str>) {
        self.0.lock().paused_thread_name = thread_name;
    }

    /// Returns the number of calls of one kind so far.
    pub fn get_operation_count(&self, operation: Operation) -> u64 {
        self.0.lock().counts.get(&operation).copied().unwrap_or(0)
    }

    /// Returns the number of syncs that a single caller has waited for, where concurrent ones overlap.
    pub fn get_sync_depth(&self) -> u64 {
        self.0.lock().sync_depth
    }

    /// Models a bad sector at `offset`: reads and partial writes of its page fail with `EIO` until
    /// the whole page is written or truncated.
    pub fn make_page_unreadable(&self, path: &Path, offset: usize) -> io::Result<()> {
        let mut state = self.0.lock();
        let inode = state.resolve_path(path)?;
        state.get_file(inode)?.unreadable_pages.insert(offset / ALIGNMENT);
        Ok(())
    }

    /// Ends the effect of [`MemoryFileSystem::make_page_unreadable`], as after a transient fault.
    pub fn make_pages_readable(&self) {
        self.0.lock().files.values_mut().for_each(|file| file.unreadable_pages.clear());
    }

    /// Applies `edit` to both the cached and the durable content of a file.
    pub fn corrupt_file(&self, path: &Path, edit: impl Fn(&mut Vec<u8>)) -> io::Result<()> {
        let mut state = self.0.lock();
        let inode = state.resolve_path(path)?;
        let file = state.get_file(inode)?;
        [&mut file.cached, &mut file.durable].into_iter().for_each(edit);
        Ok(())
    }
}

impl FileSystem for MemoryFileSystem {
    /// No directory of this filesystem can be replaced.
    fn pin_directory(&self, path: &Path) -> io::Result<Arc<dyn FileSystem>> {
        self.0.lock().get_directory(path)?;
        Ok(Arc::new(self.clone()))
    }

    fn is_pinned_directory_replaced(&self) -> bool {
        false
    }

    fn create_directory(&self, path: &Path) -> io::Result<()> {
        let mut state = self.0.lock();
        if state.resolve_path(path).is_err() {
            let inode = state.create_inode(path)?;
            state.directories.insert(inode, DirectoryInode::default());
        }
        Ok(())
    }

    fn identify_directory(&self, path: &Path) -> io::Result<DirectoryId> {
        let mount_point = self.find_mount_point(path)?;
        let state = self.0.lock();
        let [device, inode] = [state.resolve_path(&mount_point)?, state.resolve_path(path)?];
        Ok(DirectoryId { device: device as u64, inode: inode as u64 })
    }

    /// Inode numbers are given out in ascending order.
    fn get_birth_time(&self, path: &Path) -> io::Result<Option<SystemTime>> {
        let inode = self.0.lock().resolve_path(path)?;
        Ok(Some(SystemTime::UNIX_EPOCH + Duration::from_secs(inode as u64)))
    }

    fn list_directory(&self, path: &Path) -> io::Result<Vec<String>> {
        Ok(self.0.lock().get_directory(path)?.cached.keys().cloned().collect())
    }

    fn sync_directory(&self, path: &Path) -> io::Result<()> {
        let mut state = self.0.lock();
        state.inject_fault(Operation::SyncDirectory, false)?;
        if !state.is_skipped(Operation::SyncDirectory, path) {
            state.get_directory(path)?.sync();
        }
        Ok(())
    }

    fn sync_files(&self, path: &Path) -> io::Result<()> {
        let mut state = self.0.lock();
        state.inject_fault(Operation::SyncData, false)?;
        for (name, inode) in state.get_directory(path)?.cached.clone() {
            if !state.is_skipped(Operation::SyncData, &path.join(name)) {
                state.files.entry(inode).and_modify(FileInode::sync);
            }
        }
        Ok(())
    }

    /// Runs one job at a time, in an order that the seed determines.
    fn run_concurrently(&self, mut jobs: Vec<Job<'_>>) -> io::Result<()> {
        jobs.shuffle(&mut self.0.lock().rng);
        let (start, mut end) = (self.get_sync_depth(), 0);
        let result = jobs.into_iter().try_for_each(|job| {
            self.0.lock().sync_depth = start;
            job().inspect(|()| end = end.max(self.get_sync_depth()))
        });
        self.0.lock().sync_depth = end.max(start);
        result
    }

    fn lock_directory(&self, path: &Path, is_exclusive: bool) -> io::Result<DirectoryLock> {
        let mut state = self.0.lock();
        state.resolve_path(path)?;
        let (guard, was_exclusive) = state.locks.entry(path.to_owned()).or_default();
        if Arc::strong_count(guard) > 1 && (is_exclusive || *was_exclusive) {
            return Err(ErrorKind::WouldBlock.into());
        }
        *was_exclusive = is_exclusive;
        Ok(Box::new(guard.clone()))
    }

    fn open_file(
        &self,
        path: &Path,
        mode: OpenMode,
        prefer_direct: bool,
    ) -> io::Result<Box<dyn File>> {
        let mut state = self.0.lock();
        if mode != OpenMode::Read {
            state.check_writable(path)?;
        }
        let inode = match (state.resolve_path(path), mode) {
            (Err(_), OpenMode::Create) => {
                let inode = state.create_inode(path)?;
                state.files.insert(inode, FileInode::default());
                inode
            }
            (Ok(inode), OpenMode::Create) => {
                state.inject_fault(Operation::Create, false)?;
                state.get_file(inode)?.set_length(0);
                inode
            }
            (result, _) => result?,
        };
        let is_direct = prefer_direct && state.supports_direct;
        let state = self.0.clone();
        Ok(Box::new(MemoryFile { state, inode, path: path.to_owned(), mode, is_direct }))
    }

    fn rename_file(&self, source: &Path, target: &Path) -> io::Result<()> {
        let mut state = self.0.lock();
        let inode = state.resolve_path(source)?;
        state.inject_fault(Operation::Rename, false)?;
        state.link_paths(&[(source, None), (target, Some(inode))])
    }

    fn remove_file(&self, path: &Path) -> io::Result<()> {
        let mut state = self.0.lock();
        state.check_writable(path)?;
        state.resolve_path(path)?;
        state.inject_fault(Operation::Remove, false)?;
        state.link_paths(&[(path, None)])
    }

    fn get_free_bytes(&self, path: &Path) -> io::Result<u64> {
        let fault = self.0.lock().active_fault;
        let is_full = matches!(fault, Some(Fault::DiskFull | Fault::DiskFullCopyOnWrite))
            || self.0.lock().full_directories.iter().any(|directory| directory == path);
        Ok(if is_full { 0 } else { self.0.lock().count_free_bytes() })
    }

    fn find_mount_point(&self, path: &Path) -> io::Result<PathBuf> {
        let state = self.0.lock();
        state.resolve_path(path)?;
        let mount_points = state.mount_points.iter().filter(|prefix| path.starts_with(prefix));
        Ok(mount_points.max().cloned().unwrap_or("/".into()))
    }
}

#[derive(Debug)]
struct MemoryFile {
    state: Arc<Mutex<State>>,
    inode: usize,
    path: PathBuf,
    mode: OpenMode,
    is_direct: bool,
}

impl MemoryFile {
    fn check_alignment(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        let bits = offset as usize | bytes.len() | bytes.as_ptr().addr();
        let is_valid = !self.is_direct || bits.is_multiple_of(ALIGNMENT);
        if is_valid { Ok(()) } else { Err(rustix::io::Errno::INVAL.into()) }
    }

    /// Counts a mutation that extends the file to at least `end`, and injects its fault.
    fn start_mutation(&self, state: &mut State, operation: Operation, end: u64) -> io::Result<()> {
        assert_ne!(self.mode, OpenMode::Read, "{:?} is open for reading only", self.path);
        let added_bytes = end.saturating_sub(state.get_file(self.inode)?.cached.len() as u64);
        if added_bytes > state.count_free_bytes() {
            return Err(rustix::io::Errno::NOSPC.into());
        }
        state.inject_fault(operation, added_bytes > 0)
    }
}

impl File for MemoryFile {
    fn is_direct(&self) -> bool {
        self.is_direct
    }

    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<usize> {
        self.check_alignment(offset, buffer)?;
        let is_current = |name| std::thread::current().name() == Some(name);
        while self.state.lock().paused_thread_name.is_some_and(is_current) {
            std::thread::sleep(std::time::Duration::from_millis(10));
        }
        let mut state = self.state.lock();
        *state.counts.entry(Operation::Read).or_default() += 1;
        let (file, start) = (state.get_file(self.inode)?, offset as usize);
        let pages = start / ALIGNMENT..(start + buffer.len()).div_ceil(ALIGNMENT);
        if file.unreadable_pages.range(pages).next().is_some() {
            return Err(rustix::io::Errno::IO.into());
        }
        let mut content = file.cached.get(start..).unwrap_or(&[]);
        io::Read::read(&mut content, buffer)
    }

    fn write_at(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        self.check_alignment(offset, bytes)?;
        while self.state.lock().paused_path.as_ref().is_some_and(|path| self.path.starts_with(path))
        {
            std::thread::sleep(std::time::Duration::from_millis(10));
        }
        let mut state = self.state.lock();
        let (start, end) = (offset as usize, offset as usize + bytes.len());
        let pages = &mut state.get_file(self.inode)?.unreadable_pages;
        pages.retain(|page| !(start.div_ceil(ALIGNMENT)..end / ALIGNMENT).contains(page));
        if pages.range(start / ALIGNMENT..end.div_ceil(ALIGNMENT)).next().is_some() {
            return Err(rustix::io::Errno::IO.into());
        }
        let had_fault = state.active_fault.is_some();
        let result = self.start_mutation(&mut state, Operation::Write, offset + bytes.len() as u64);
        let length = match result {
            Ok(()) => bytes.len(),
            Err(_) if had_fault => return result,
            Err(_) => state.rng.random_range(0..=bytes.len()),
        };
        state.get_file(self.inode)?.write(offset as usize, &bytes[..length]);
        result
    }

    fn sync_data(&self) -> io::Result<()> {
        let state = &mut *self.state.lock();
        let result = self.start_mutation(state, Operation::SyncData, 0);
        if state.active_fault == Some(Fault::Halt)
            || state.is_skipped(Operation::SyncData, &self.path)
        {
            return result;
        }
        let file = state.files.get_mut(&self.inode).ok_or(ErrorKind::IsADirectory)?;
        match result {
            Ok(()) => file.sync(),
            Err(_) => file.fail_sync(&mut state.rng),
        }
        result
    }

    fn get_length(&self) -> io::Result<u64> {
        Ok(self.state.lock().get_file(self.inode)?.cached.len() as u64)
    }

    fn is_removed(&self) -> io::Result<bool> {
        let state = self.state.lock();
        let mut inodes = state.directories.values().flat_map(|it| it.cached.values());
        Ok(inodes.all(|inode| *inode != self.inode))
    }

    fn set_length(&self, length: u64) -> io::Result<()> {
        let mut state = self.state.lock();
        self.start_mutation(&mut state, Operation::SetLength, length)?;
        let (file, length) = (state.get_file(self.inode)?, length as usize);
        file.set_length(length);
        // ext4 reads the new last page to zero its end.
        if !length.is_multiple_of(ALIGNMENT)
            && file.unreadable_pages.contains(&(length / ALIGNMENT))
        {
            return Err(rustix::io::Errno::IO.into());
        }
        Ok(())
    }

    fn preallocate(&self, length: u64) -> io::Result<()> {
        let mut state = self.state.lock();
        self.start_mutation(&mut state, Operation::Preallocate, length)?;
        let file = state.get_file(self.inode)?;
        file.set_length(file.cached.len().max(length as usize));
        Ok(())
    }

    fn punch_hole(&self, offsets: Range<u64>) -> io::Result<()> {
        let mut state = self.state.lock();
        self.start_mutation(&mut state, Operation::PunchHole, 0)?;
        let file = state.get_file(self.inode)?;
        let [start, end] =
            [offsets.start, offsets.end].map(|it| file.cached.len().min(it as usize));
        file.write(start, &vec![0; end - start]);
        Ok(())
    }

    fn evict_cache(&self, offset: u64, length: u64) -> io::Result<()> {
        let mut state = self.state.lock();
        *state.counts.entry(Operation::EvictCache).or_default() += 1;
        if !state.is_skipped(Operation::EvictCache, &self.path) && (offset, length) == (0, 0) {
            state.get_file(self.inode)?.evict_cache();
        }
        Ok(())
    }
}
