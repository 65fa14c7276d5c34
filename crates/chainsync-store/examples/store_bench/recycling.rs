//! Reuse of pruned segments, as a layer over the real filesystem. See `journal/store_writes.md`.

use std::io;
use std::path::{Path, PathBuf};

use chainsync_store::fs::{DirectoryLock, File, FileSystem, OpenMode, OsFileSystem};
use parking_lot::Mutex;

/// Renames a pruned segment instead of removing it, and overwrites it as a later segment.
#[derive(Debug, Default)]
pub(crate) struct RecyclingFileSystem {
    free_paths: Mutex<Vec<PathBuf>>,
}

impl FileSystem for RecyclingFileSystem {
    fn open_file(&self, path: &Path, mode: OpenMode, is_direct: bool) -> io::Result<Box<dyn File>> {
        if mode == OpenMode::Create
            && let Some(free_path) = self.free_paths.lock().pop()
        {
            self.rename_file(&free_path, path)?;
            return OsFileSystem.open_file(path, OpenMode::Write, is_direct);
        }
        OsFileSystem.open_file(path, mode, is_direct)
    }

    fn remove_file(&self, path: &Path) -> io::Result<()> {
        let free_path = path.with_extension("free");
        self.rename_file(path, &free_path)?;
        self.free_paths.lock().push(free_path);
        Ok(())
    }

    fn create_directory(&self, path: &Path) -> io::Result<()> {
        OsFileSystem.create_directory(path)
    }

    fn list_directory(&self, path: &Path) -> io::Result<Vec<String>> {
        OsFileSystem.list_directory(path)
    }

    fn sync_directory(&self, path: &Path) -> io::Result<()> {
        OsFileSystem.sync_directory(path)
    }

    fn lock_directory(&self, path: &Path, is_exclusive: bool) -> io::Result<DirectoryLock> {
        OsFileSystem.lock_directory(path, is_exclusive)
    }

    fn rename_file(&self, source: &Path, target: &Path) -> io::Result<()> {
        OsFileSystem.rename_file(source, target)
    }

    fn get_free_bytes(&self, path: &Path) -> io::Result<u64> {
        OsFileSystem.get_free_bytes(path)
    }
}
