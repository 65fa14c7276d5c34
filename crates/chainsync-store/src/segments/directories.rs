//! The directories that hold segments, each usually on a disk of its own.
//!
//! Segment numbers are unique over all of them, and a segment is found by its name in any. So the
//! order of the directories means nothing, and an operator may move segments between them.

use std::ffi::OsString;
use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};

use parking_lot::Mutex;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use super::{SEGMENT_DIRECTORY, format_name};
use crate::commit_record::encode_value;
use crate::directory::{Directory, Handle, run_operation};
use crate::error::allow_missing;
use crate::fs::{DirectoryLock, OpenMode};
use crate::replaced_file::{read_file, replace_file};
use crate::{Access, OpenError, Options, is_media_error};

/// The [`Manifest`], in the data directory.
const MANIFEST_FILE: &str = "segment_directories";
/// The [`Owner`], in each segment directory other than the default one.
const OWNER_FILE: &str = "owner";

/// The directories, other than the default one, that may hold segments of the store. A copy of an
/// [`Owner`] is a valid one without directories, so an operator can replace a lost file.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Manifest {
    store_id: u64,
    /// The last [`Options::segment_directories`].
    #[serde(default)]
    listed_paths: Vec<OsString>,
    #[serde(default)]
    entries: Vec<Entry>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Entry {
    /// Identifies the directory after a move, and its copy after a copy of the whole store.
    id: u64,
    path: OsString,
    /// Tells a disk that is not mounted from one that has lost its content.
    mount_point: OsString,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Owner {
    store_id: u64,
    directory_id: u64,
}

fn read_value<T: DeserializeOwned>(directory: &Directory, name: &str) -> io::Result<Option<T>> {
    Ok(read_file(directory, name)?.and_then(|bytes| ciborium::from_reader(&bytes[..]).ok()))
}

/// One open directory of segments.
#[derive(Debug)]
pub(super) struct SegmentDirectory {
    pub(super) directory: Directory,
    /// Whether it receives new segments.
    pub(super) is_listed: bool,
    /// Whether a name has changed since the last sync.
    is_dirty: AtomicBool,
    lock: Mutex<Option<DirectoryLock>>,
}

impl SegmentDirectory {
    fn new(directory: Directory, is_listed: bool) -> Self {
        Self { directory, is_listed, is_dirty: true.into(), lock: Mutex::default() }
    }

    pub(super) fn open_segment(
        &self,
        number: u32,
        mode: OpenMode,
        prefer_direct: bool,
    ) -> io::Result<Handle> {
        let file = self.directory.open_file(&format_name(number), mode, prefer_direct)?;
        self.is_dirty.fetch_or(mode == OpenMode::Create, SeqCst);
        Ok(file)
    }

    pub(super) fn rename_segment(&self, number: u32, new_number: u32) -> io::Result<()> {
        self.directory.rename_file(&format_name(number), &format_name(new_number))?;
        self.is_dirty.store(true, SeqCst);
        Ok(())
    }

    pub(super) fn remove_segment(&self, number: u32) -> io::Result<()> {
        self.directory.remove_file(&format_name(number))?;
        self.is_dirty.store(true, SeqCst);
        Ok(())
    }

    /// Makes the names durable, unless another call is doing so.
    pub(super) fn sync_changes(&self) -> io::Result<()> {
        if self.is_dirty.swap(false, SeqCst) { self.directory.sync() } else { Ok(()) }
    }

    /// Lets the successor of a poisoned store open the directory.
    pub(super) fn unlock(&self) {
        self.lock.lock().take();
    }

    fn acquire_lock(&self, access: Access) -> Result<(), OpenError> {
        if access != Access::Snapshot {
            let lock = self.directory.lock(access == Access::ReadWrite);
            *self.lock.lock() = Some(lock.map_err(|error| match error.kind() {
                ErrorKind::WouldBlock => {
                    OpenError::SegmentDirectoryLocked { directory: self.directory.path.clone() }
                }
                _ => error.into(),
            })?);
        }
        Ok(())
    }

    fn find_lowest_number(&self) -> io::Result<Option<u32>> {
        Ok(self.directory.list()?.iter().filter_map(|name| name.parse().ok()).min())
    }
}

/// The result of [`open_directories`].
#[derive(Debug)]
pub(crate) struct OpenDirectories {
    /// The default one is first.
    pub(super) directories: Vec<SegmentDirectory>,
    /// The lowest segment in a directory that the store had given up, and that is listed again.
    pub(super) lowest_returned_number: Option<u32>,
}

/// Opens the listed directories, and those that are no longer listed but still hold segments. With
/// [`Access::ReadWrite`], also creates the new ones and records the result.
pub(crate) fn open_directories(
    root: &Directory,
    options: &Options,
) -> Result<OpenDirectories, OpenError> {
    let stored: Option<Manifest> = read_value(root, MANIFEST_FILE)?;
    let mut listed_paths = stored.as_ref().map_or(Vec::new(), |it| it.listed_paths.clone());
    if let Some(paths) = &options.segment_directories {
        let resolve = |path: &PathBuf| run_operation("resolve", path, || std::path::absolute(path));
        listed_paths =
            paths.iter().map(|path| Ok(resolve(path)?.into())).collect::<io::Result<_>>()?;
    }
    let default = root.join(SEGMENT_DIRECTORY);
    let is_default_listed =
        listed_paths.is_empty() || listed_paths.iter().any(|path| *path == default.path);
    let directories = vec![SegmentDirectory::new(default, is_default_listed)];
    let opened = OpenDirectories { directories, lowest_returned_number: None };
    let is_writable = options.access == Access::ReadWrite;
    let previous = match stored {
        Some(manifest) => manifest,
        None if listed_paths.is_empty() => return Ok(opened),
        None => {
            let manifest = Manifest {
                store_id: rand::random(),
                listed_paths: Vec::new(),
                entries: Vec::new(),
            };
            if is_writable {
                replace_file(root, MANIFEST_FILE, encode_value(&manifest))?;
            }
            manifest
        }
    };
    let manifest = Manifest { store_id: previous.store_id, listed_paths, entries: Vec::new() };
    let mut opener = Opener { root, options, previous: &previous.entries, manifest, opened };
    opener.open_all()?;
    if is_writable && opener.manifest != previous {
        replace_file(root, MANIFEST_FILE, encode_value(&opener.manifest))?;
    }
    Ok(opener.opened)
}

struct Opener<'a> {
    root: &'a Directory,
    options: &'a Options,
    previous: &'a [Entry],
    manifest: Manifest,
    opened: OpenDirectories,
}

impl Opener<'_> {
    fn open_all(&mut self) -> Result<(), OpenError> {
        let default = &self.opened.directories[0];
        if self.options.access == Access::ReadWrite {
            default.directory.create()?;
        }
        // The lock detects a listed path that is another name of this directory.
        if allow_missing(default.directory.list())?.is_some() {
            default.acquire_lock(self.options.access)?;
            if !default.is_listed && default.find_lowest_number()?.is_some() {
                report_unlisted(&default.directory.path);
            }
        }
        let default_path = default.directory.path.clone();
        let mut media_error = None;
        for path in self.manifest.listed_paths.clone().iter().filter(|it| **it != default_path) {
            match self.open_listed(path.as_ref()) {
                Err(OpenError::Io(error)) if is_media_error(&error) => {
                    tracing::warn!(%error, "a segment directory has failed; its bodies are fetched again");
                    let entry = self.previous.iter().find(|entry| entry.path == *path);
                    self.manifest.entries.extend(entry.cloned());
                    media_error = Some(error);
                }
                result => result?,
            }
        }
        if let Some(error) = media_error
            && !self.opened.directories.iter().any(|directory| directory.is_listed)
        {
            return Err(error.into());
        }
        for entry in self.previous {
            if self.manifest.entries.iter().all(|it| it.id != entry.id) {
                self.open_unlisted(entry)?;
            }
        }
        Ok(())
    }

    /// Returns the directory at `path` and its owner, if it exists.
    fn open_existing(
        &self,
        path: &Path,
        is_listed: bool,
    ) -> io::Result<Option<(SegmentDirectory, Option<Owner>)>> {
        let pin = || self.options.file_system.pin_directory(path);
        let Some(file_system) = allow_missing(run_operation("open", path, pin))? else {
            return Ok(None);
        };
        let directory = self.root.open_sibling(file_system, path);
        let owner = read_value(&directory, OWNER_FILE)?;
        Ok(Some((SegmentDirectory::new(directory, is_listed), owner)))
    }

    fn find_mount_point(&self, path: &Path) -> io::Result<OsString> {
        let find = || self.options.file_system.find_mount_point(path);
        Ok(run_operation("find the mount point of", path, find)?.into())
    }

    fn open_listed(&mut self, path: &Path) -> Result<(), OpenError> {
        let (directory, id) = match self.open_existing(path, true)? {
            Some((directory, Some(owner))) if owner.store_id == self.manifest.store_id => {
                directory.acquire_lock(self.options.access)?;
                if self.previous.iter().all(|entry| entry.id != owner.directory_id) {
                    let numbers =
                        [self.opened.lowest_returned_number, directory.find_lowest_number()?];
                    self.opened.lowest_returned_number = numbers.into_iter().flatten().min();
                }
                (directory, owner.directory_id)
            }
            Some((_, Some(_))) => {
                let (directory, manifest) = (path.to_owned(), self.root.path.join(MANIFEST_FILE));
                return Err(OpenError::ForeignSegmentDirectory { directory, manifest });
            }
            _ => {
                self.check_mounted(path)?;
                if self.options.access != Access::ReadWrite {
                    return Ok(());
                }
                self.create_directory(path)?
            }
        };
        let mount_point = self.find_mount_point(path)?;
        self.manifest.entries.push(Entry { id, path: path.into(), mount_point });
        self.opened.directories.push(directory);
        Ok(())
    }

    /// Fails if `path`, which has no owner, had one on a filesystem that is no longer mounted.
    fn check_mounted(&self, path: &Path) -> Result<(), OpenError> {
        let Some(Entry { mount_point, .. }) = self.previous.iter().find(|it| it.path == path)
        else {
            return Ok(());
        };
        let is_mounted = allow_missing(self.find_mount_point(mount_point.as_ref()))?
            .is_some_and(|actual| actual == *mount_point);
        if is_mounted || self.options.access == Access::Snapshot {
            return Ok(());
        }
        Err(OpenError::NotMounted { directory: path.to_owned(), mount_point: mount_point.into() })
    }

    /// Makes the missing or empty directory at `path` one of this store, and returns it with its id.
    fn create_directory(&self, path: &Path) -> Result<(SegmentDirectory, u64), OpenError> {
        self.root.open_sibling(self.options.file_system.clone(), path).create()?;
        let (directory, _) =
            self.open_existing(path, true)?.ok_or(io::Error::from(ErrorKind::NotFound))?;
        directory.acquire_lock(self.options.access)?;
        let names = directory.directory.list()?;
        let is_content = |name: &&String| *name != "lost+found" && !name.starts_with(OWNER_FILE);
        let content = names.iter().filter(is_content).min();
        let previous = self.previous.iter().find(|entry| entry.path == path);
        // Only the owner's file is lost if a known directory has segments.
        let is_known = previous.is_some() && content.is_some_and(|it| it.parse::<u32>().is_ok());
        if let Some(entry) = content.filter(|_| !is_known).cloned() {
            return Err(OpenError::SegmentDirectoryNotEmpty { directory: path.to_owned(), entry });
        }
        let directory_id = previous.filter(|_| is_known).map_or_else(rand::random, |it| it.id);
        let owner = Owner { store_id: self.manifest.store_id, directory_id };
        // A killed process may have left the store's id where a power cut would take it.
        self.root.sync_ancestors()?;
        self.root.sync()?;
        replace_file(&directory.directory, OWNER_FILE, encode_value(&owner))?;
        tracing::info!(?path, mount_point = ?self.find_mount_point(path)?, "added a segment directory");
        Ok((directory, directory_id))
    }

    /// Keeps the directory of `entry` for reading and pruning, as long as it has a segment.
    fn open_unlisted(&mut self, entry: &Entry) -> Result<(), OpenError> {
        let path = Path::new(&entry.path);
        let expected = Owner { store_id: self.manifest.store_id, directory_id: entry.id };
        let result = self.open_existing(path, false).and_then(|opened| {
            let opened = opened.filter(|(_, owner)| *owner == Some(expected));
            opened.map(|(it, _)| Ok((it.find_lowest_number()?, it))).transpose()
        });
        match result {
            Err(error) if !is_media_error(&error) => return Err(error.into()),
            Err(_) | Ok(None) => {
                tracing::warn!(?path, "a segment directory is lost; its bodies are fetched again");
            }
            Ok(Some((None, _))) => {
                tracing::info!(?path, "an unlisted segment directory is empty, and may be deleted");
            }
            Ok(Some((Some(_), directory))) => {
                directory.acquire_lock(self.options.access)?;
                report_unlisted(path);
                self.manifest.entries.push(entry.clone());
                self.opened.directories.push(directory);
            }
        }
        Ok(())
    }
}

fn report_unlisted(path: &Path) {
    tracing::warn!(
        ?path,
        "a directory that is not in segment_directories holds bodies, and is still read; to free \
         it, stop the node and move its numbered files to a listed directory"
    );
}
