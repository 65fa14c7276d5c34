//! The small files that a node keeps beside its store.

use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use crate::fs::{FileSystem, OpenMode};

/// A directory that stays the same when something else is mounted or moved to its path.
#[derive(Clone, Debug)]
pub struct PinnedDirectory {
    pub(crate) file_system: Arc<dyn FileSystem>,
    pub(crate) path: PathBuf,
}

impl PinnedDirectory {
    /// Opens the existing directory at `path`.
    pub fn open(file_system: &dyn FileSystem, path: &Path) -> io::Result<Self> {
        let path = std::path::absolute(path)?;
        Ok(Self { file_system: file_system.pin_directory(&path)?, path })
    }

    /// Whether the path now names another directory, or none.
    pub fn is_replaced(&self) -> bool {
        self.file_system.is_pinned_directory_replaced()
    }

    /// Returns a path of this directory that no mount or rename redirects, for code that takes only
    /// paths. It is valid while this value or a clone exists.
    pub fn get_stable_path(&self) -> PathBuf {
        self.resolve_path(&self.path)
    }

    /// Like [`PinnedDirectory::get_stable_path`] for an absolute `path` in this directory. Returns any
    /// other path unchanged.
    pub fn resolve_path(&self, path: &Path) -> PathBuf {
        self.file_system.resolve_pinned_path(path)
    }

    /// Returns the whole content of the file `name`.
    pub fn read_file(&self, name: &str) -> io::Result<Vec<u8>> {
        let file = self.file_system.open_file(&self.path.join(name), OpenMode::Read, false)?;
        let mut bytes = vec![0; file.get_length()? as usize];
        let length = file.read_at(0, &mut bytes)?;
        bytes.truncate(length);
        Ok(bytes)
    }

    /// Creates or replaces the file `name` atomically and durably.
    pub fn replace_file(&self, name: &str, bytes: &[u8]) -> io::Result<()> {
        let path = self.path.join(name);
        let temporary_path = path.with_extension("tmp");
        let file = self.file_system.open_file(&temporary_path, OpenMode::Create, false)?;
        file.write_at(0, bytes)?;
        file.sync_data()?;
        self.file_system.rename_file(&temporary_path, &path)?;
        self.file_system.sync_directory(&self.path)
    }

    /// Removes the file `name` durably.
    pub fn remove_file(&self, name: &str) -> io::Result<()> {
        self.file_system.remove_file(&self.path.join(name))?;
        self.file_system.sync_directory(&self.path)
    }
}
