//! The directories that hold segments, each usually on a disk of its own.
//!
//! Segment numbers are unique over all of them, and a segment is found by its name in any. So the
//! order of the directories means nothing, and an operator may move segments between them.

use std::collections::BTreeSet;
use std::ffi::OsString;
use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};

use parking_lot::Mutex;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use super::absences::Absences;
use super::inventory::{Inventory, take_inventory};
use super::space::PARTIAL_COPY_FILE;
use super::{SEGMENT_DIRECTORY, format_name};
use crate::commit_record::encode_value;
use crate::directory::{Directory, Handle, run_operation};
use crate::error::allow_missing;
use crate::fs::{DirectoryId, DirectoryLock, OpenMode};
use crate::recovery::COMMIT_FILE;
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
    #[serde(default)]
    absences: Absences,
    /// The data directory of the last open for writing. A copy of the store finds its original there.
    #[serde(default)]
    data_path: Option<OsString>,
}

impl Manifest {
    fn new(store_id: u64) -> Self {
        let (listed_paths, entries, absences, data_path) = Default::default();
        Self { store_id, listed_paths, entries, absences, data_path }
    }
}

/// A changed [`Manifest`] that is not written yet.
#[derive(Debug)]
pub(crate) struct PendingManifest(Manifest);

impl PendingManifest {
    /// Must precede the first new segment. A store opens on a full disk because this call is separate.
    pub(crate) fn write(&self, root: &Directory) -> io::Result<()> {
        replace_file(root, MANIFEST_FILE, encode_value(&self.0))
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Entry {
    /// Identifies the directory after a move, and its copy after a copy of the whole store.
    id: u64,
    path: OsString,
    /// For the message about a disk that is not mounted.
    mount_point: OsString,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Owner {
    store_id: u64,
    directory_id: u64,
    /// Like [`Manifest::data_path`], but also current for a copy that is older than that path.
    #[serde(default)]
    data_path: Option<OsString>,
    /// Identifies that data directory after a rename.
    #[serde(default)]
    data_id: Option<DirectoryId>,
    /// That of the segment directory. A copy of it has another one.
    #[serde(default)]
    inode: Option<u64>,
}

fn read_value<T: DeserializeOwned>(directory: &Directory, name: &str) -> io::Result<Option<T>> {
    Ok(read_file(directory, name)?.and_then(|bytes| ciborium::from_reader(&bytes[..]).ok()))
}

/// One open directory of segments.
#[derive(Debug)]
pub(super) struct SegmentDirectory {
    pub(super) directory: Directory,
    /// `None` for the default one.
    pub(super) id: Option<u64>,
    /// That of its [`Owner`].
    data_path: Option<OsString>,
    /// That of its [`Owner`].
    data_id: Option<DirectoryId>,
    /// The [`Owner::inode`].
    owner_inode: Option<u64>,
    /// Names the remedy if it is listed, but not proven to belong to this data directory.
    pub(super) ownership_warning: Option<String>,
    /// Identifies its filesystem.
    pub(super) device: u64,
    /// The segments of which another directory has the copy that is used.
    hidden_numbers: Mutex<BTreeSet<u32>>,
    /// Whether it receives new segments.
    pub(super) is_listed: bool,
    /// Whether its files must stay as they are. A removal then only hides a segment.
    pub(super) is_read_only: bool,
    /// Whether a name has changed since the last sync.
    is_dirty: AtomicBool,
    lock: Mutex<Option<DirectoryLock>>,
}

impl SegmentDirectory {
    fn new(directory: Directory, is_listed: bool) -> Self {
        let (id, data_path, data_id, device, hidden_numbers, is_read_only, lock) =
            Default::default();
        let is_dirty = true.into();
        Self {
            directory,
            id,
            data_path,
            data_id,
            owner_inode: None,
            ownership_warning: None,
            device,
            hidden_numbers,
            is_listed,
            is_read_only,
            is_dirty,
            lock,
        }
    }

    pub(super) fn open_segment(
        &self,
        number: u32,
        mode: OpenMode,
        prefer_direct: bool,
    ) -> io::Result<Handle> {
        if (self.is_read_only && mode != OpenMode::Read)
            || self.hidden_numbers.lock().contains(&number)
        {
            return Err(ErrorKind::NotFound.into());
        }
        let file = self.directory.open_file(&format_name(number), mode, prefer_direct)?;
        self.is_dirty.fetch_or(mode == OpenMode::Create, SeqCst);
        Ok(file)
    }

    pub(super) fn set_hidden(&self, number: u32, is_hidden: bool) {
        let mut numbers = self.hidden_numbers.lock();
        if is_hidden {
            numbers.insert(number)
        } else {
            numbers.remove(&number)
        };
    }

    pub(super) fn rename_segment(&self, number: u32, new_number: u32) -> io::Result<()> {
        self.directory.rename_file(&format_name(number), &format_name(new_number))?;
        self.is_dirty.store(true, SeqCst);
        Ok(())
    }

    pub(super) fn remove_segment(&self, number: u32) -> io::Result<()> {
        if self.is_read_only {
            self.set_hidden(number, true);
            return Ok(());
        }
        self.directory.remove_file(&format_name(number))?;
        self.is_dirty.store(true, SeqCst);
        Ok(())
    }

    /// Frees the name of `number` for a new segment, if a hidden file has it.
    pub(super) fn remove_hidden_segment(&self, number: u32) -> io::Result<()> {
        if !self.is_read_only && self.hidden_numbers.lock().contains(&number) {
            self.remove_segment(number)?;
            self.set_hidden(number, false);
        }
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

    pub(super) fn list_numbers(&self) -> io::Result<Vec<u32>> {
        let parse_name = |name: &String| name.parse().ok().filter(|it| format_name(*it) == *name);
        Ok(self.directory.list()?.iter().filter_map(parse_name).collect())
    }

    fn find_lowest_number(&self) -> io::Result<Option<u32>> {
        Ok(self.list_numbers()?.into_iter().min())
    }
}

/// The result of [`open_directories`].
#[derive(Debug)]
pub(crate) struct OpenDirectories {
    /// The default one is first.
    pub(super) directories: Vec<SegmentDirectory>,
    pub(super) inventory: Inventory,
    /// Identifies the filesystem of the data directory.
    pub(super) data_device: u64,
}

/// Opens the listed directories, and those that are no longer listed but still hold segments. With
/// [`Access::ReadWrite`], also creates the new ones. `next_number` is that of the commit record.
pub(crate) fn open_directories(
    root: &Directory,
    options: &Options,
    next_number: u32,
) -> Result<(OpenDirectories, Option<PendingManifest>), OpenError> {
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
    let data_id = root.identify()?;
    let data_device = data_id.device;
    let device = allow_missing(default.identify())?.map_or(data_device, |it| it.device);
    let directories =
        vec![SegmentDirectory { device, ..SegmentDirectory::new(default, is_default_listed) }];
    let opened = OpenDirectories { directories, inventory: Inventory::default(), data_device };
    let is_writable = options.access == Access::ReadWrite;
    let previous = match stored {
        Some(manifest) => manifest,
        None if listed_paths.is_empty() => return Ok((opened, None)),
        None => {
            let manifest = Manifest::new(rand::random());
            if is_writable {
                replace_file(root, MANIFEST_FILE, encode_value(&manifest))?;
            }
            manifest
        }
    };
    let data_path = Some(root.path.clone().into());
    let manifest = Manifest { listed_paths, data_path, entries: Vec::new(), ..previous.clone() };
    let mut opener = Opener { root, data_id, options, previous: &previous, manifest, opened };
    opener.open_all()?;
    opener.update_absences(next_number)?;
    let is_changed = is_writable && opener.manifest != previous;
    Ok((opener.opened, is_changed.then_some(PendingManifest(opener.manifest))))
}

struct Opener<'a> {
    root: &'a Directory,
    /// That of `root`.
    data_id: DirectoryId,
    options: &'a Options,
    previous: &'a Manifest,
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
        let (mut media_error, mut ownerless_paths) = (None, Vec::new());
        for path in self.manifest.listed_paths.clone().into_iter().filter(|it| *it != default_path)
        {
            match self.open_listed(path.as_ref()) {
                Err(OpenError::Io(error)) if is_media_error(&error) => {
                    tracing::warn!(%error, "a segment directory has failed; its bodies are fetched again");
                    self.manifest.entries.extend(self.find_previous_entry(path.as_ref()).cloned());
                    media_error = Some(error);
                }
                result => ownerless_paths.extend((!result?).then(|| PathBuf::from(path))),
            }
        }
        for entry in &self.previous.entries {
            if !self.is_found(entry) && !self.manifest.listed_paths.contains(&entry.path) {
                self.open_unlisted(entry)?;
            }
        }
        let owners = self.opened.directories[1..].iter().flat_map(|it| &it.data_path);
        for path in BTreeSet::from_iter(owners.chain(&self.previous.data_path)) {
            self.check_original(path)?;
        }
        self.check_listed_owners()?;
        self.open_ownerless(ownerless_paths)?;
        self.update_owners();
        if self.opened.directories.iter().all(|it| !it.is_listed) {
            media_error.map_or(Ok(()), Err)?;
            self.opened.directories[0].is_listed = true;
        }
        Ok(())
    }

    fn find_previous_entry(&self, path: &Path) -> Option<&Entry> {
        self.previous.entries.iter().find(|entry| entry.path == path)
    }

    fn is_found(&self, entry: &Entry) -> bool {
        self.manifest.entries.iter().any(|it| it.id == entry.id)
    }

    /// Returns the directory at `path`, which need not exist or belong to this store.
    fn open_path(&self, path: &OsString) -> Directory {
        Directory::new(self.options.file_system.clone(), path.as_ref())
    }

    fn is_own_path(&self, path: &OsString) -> bool {
        self.open_path(path).identify().is_ok_and(|id| id == self.data_id)
    }

    /// Fails if this store is a copy, and would write to a directory of its original at `path`.
    fn check_original(&self, path: &OsString) -> Result<(), OpenError> {
        use ErrorKind::{NotADirectory, PermissionDenied};
        if self.options.access != Access::ReadWrite || self.is_own_path(path) {
            return Ok(());
        }
        let original = self.open_path(path);
        let entries = match read_value::<Manifest>(&original, MANIFEST_FILE) {
            Ok(Some(manifest)) => manifest.entries,
            Err(error) if !matches!(error.kind(), NotADirectory | PermissionDenied) => {
                return Err(error.into());
            }
            // This proves no ownership. `check_listed_owners` and `check_writable` decide that.
            _ => return Ok(()),
        };
        let ids = Vec::from_iter(entries.iter().flat_map(|it| self.open_path(&it.path).identify()));
        for SegmentDirectory { directory, .. } in &self.opened.directories[1..] {
            if ids.contains(&directory.identify()?) {
                let (directory, original) = (directory.path.clone(), original.path);
                return Err(OpenError::SharedSegmentDirectory { directory, original });
            }
        }
        Ok(())
    }

    /// Keeps this store from changing a listed directory that is not proven to be its own.
    fn check_listed_owners(&mut self) -> Result<(), OpenError> {
        let is_writable = self.options.access == Access::ReadWrite;
        if !is_writable && !self.options.requires_segment_directories {
            return Ok(());
        }
        for index in 1..self.opened.directories.len() {
            let listed = &self.opened.directories[index];
            if !listed.is_listed || self.has_ownership_proof(listed)? {
                continue;
            }
            let directory = listed.directory.path.clone();
            let is_known = self.find_previous_entry(&directory).is_some();
            // `open_ownerless` accepts only a known directory that has segments.
            let remedy = match (listed.find_lowest_number()?, is_known || is_writable) {
                (None, _) => "replace its path in segment_directories with a new one",
                (Some(_), true) => "stop this node and delete the file `owner` in it",
                (Some(_), false) => {
                    "start this node once, stop it, and delete the file `owner` in it"
                }
            };
            // A store of release 0.5.0 must open.
            if let Some(original) = listed.data_path.as_ref().map(PathBuf::from)
                && is_known
                && is_writable
            {
                return Err(OpenError::UnconfirmedMove { directory, original, remedy });
            }
            let warning = format!(
                "segment directory {directory:?} may belong to a data_directory of which this one is a \
                 copy, so it is not pruned, and new bodies go to the other directories or to \
                 data_directory; if no other node uses it, {remedy}"
            );
            let listed = &mut self.opened.directories[index];
            if is_writable {
                tracing::warn!("{warning}");
                (listed.is_listed, listed.is_read_only) = (false, true);
            }
            listed.ownership_warning = Some(warning);
        }
        Ok(())
    }

    /// Whether the `listed` directory is proven to belong to this data directory, and not to one of which
    /// this is a copy.
    fn has_ownership_proof(&self, listed: &SegmentDirectory) -> io::Result<bool> {
        Ok(self.is_copied_to_new_path(listed)?
            || match &listed.data_path {
                Some(path) => listed.data_id == Some(self.data_id) || self.is_own_path(path),
                None => self.is_older_than_unnamed_owners()?,
            })
    }

    /// Whether `listed` has a new path, and is a copy of the directory that this store has used. An old
    /// path that does not resolve proves nothing, since a container can mount that directory anywhere.
    fn is_copied_to_new_path(&self, listed: &SegmentDirectory) -> io::Result<bool> {
        // Device numbers can change at a reboot, so only another inode proves a copy.
        let inode = listed.directory.identify()?.inode;
        let has_source = |entry: &Entry| {
            let source = self.open_path(&entry.path);
            let owner = read_value::<Owner>(&source, OWNER_FILE).ok().flatten();
            owner.is_some_and(|it| it.directory_id == entry.id)
                && source.identify().is_ok_and(|it| it.inode != inode)
        };
        Ok(self.previous.entries.iter().any(|entry| {
            Some(entry.id) == listed.id
                && entry.path != listed.directory.path
                && listed.owner_inode.map_or_else(|| has_source(entry), |it| it != inode)
        }))
    }

    /// Whether the commit file is older than each [`Owner`] of release 0.5.0, which names no data
    /// directory. Only the store that has written those has such a file: a copy of it is younger.
    fn is_older_than_unnamed_owners(&self) -> io::Result<bool> {
        let Some(commit_time) = self.root.get_birth_time(COMMIT_FILE)? else { return Ok(false) };
        for unnamed in self.opened.directories[1..].iter().filter(|it| it.data_path.is_none()) {
            if unnamed.directory.get_birth_time(OWNER_FILE)?.is_none_or(|time| time < commit_time) {
                return Ok(false);
            }
        }
        Ok(true)
    }

    /// Records this data directory in each [`Owner`]. A full or read-only disk does not fail the open.
    fn update_owners(&self) {
        for SegmentDirectory {
            directory, id, data_path, data_id, owner_inode, is_read_only, ..
        } in &self.opened.directories
        {
            if let Some(id) = *id
                && !is_read_only
                && self.options.access == Access::ReadWrite
                && ((data_path, *data_id) != (&self.manifest.data_path, Some(self.data_id))
                    || *owner_inode != directory.identify().ok().map(|it| it.inode))
                && let Err(error) = self.write_owner(&directory.detach_poison(), id)
            {
                tracing::warn!(%error, "cannot record data_directory in a segment directory");
            }
        }
    }

    fn write_owner(&self, directory: &Directory, directory_id: u64) -> io::Result<()> {
        let (store_id, data_path) = (self.manifest.store_id, self.manifest.data_path.clone());
        let (data_id, inode) = (Some(self.data_id), Some(directory.identify()?.inode));
        let owner = Owner { store_id, directory_id, data_path, data_id, inode };
        replace_file(directory, OWNER_FILE, encode_value(&owner))
    }

    /// Takes the inventory, and then records which directories are absent. A read-only one counts as
    /// absent, because it keeps its stale segments while their numbers are given out.
    fn update_absences(&mut self, next_number: u32) -> io::Result<()> {
        let (directories, absences) = (&self.opened.directories, &mut self.manifest.absences);
        let is_writable = self.options.access == Access::ReadWrite;
        let ids =
            Vec::from_iter(directories.iter().filter(|it| !it.is_read_only).flat_map(|it| it.id));
        self.opened.inventory = take_inventory(directories, absences, next_number, is_writable)?;
        ids.iter().for_each(|id| absences.record_presence(*id, next_number));
        for entry in self.previous.entries.iter().filter(|entry| !ids.contains(&entry.id)) {
            absences.record_absence(entry.id, next_number);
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
        let owner: Option<Owner> = read_value(&directory, OWNER_FILE)?;
        let data_path = owner.as_ref().and_then(|it| it.data_path.clone());
        let data_id = owner.as_ref().and_then(|it| it.data_id);
        let owner_inode = owner.as_ref().and_then(|it| it.inode);
        let directory = SegmentDirectory::new(directory, is_listed);
        let directory = SegmentDirectory { data_path, data_id, owner_inode, ..directory };
        Ok(Some((directory, owner)))
    }

    fn find_mount_point(&self, path: &Path) -> io::Result<OsString> {
        let find = || self.options.file_system.find_mount_point(path);
        Ok(run_operation("find the mount point of", path, find)?.into())
    }

    /// Locks `directory`, which has the id `id`, and adds it to the result.
    fn add_directory(&mut self, mut directory: SegmentDirectory, id: u64) -> Result<(), OpenError> {
        directory.acquire_lock(self.options.access)?;
        let path = directory.directory.path.clone();
        let mount_point = self.find_mount_point(&path)?;
        (directory.id, directory.device) = (Some(id), directory.directory.identify()?.device);
        self.manifest.entries.push(Entry { id, path: path.into(), mount_point });
        self.opened.directories.push(directory);
        Ok(())
    }

    /// Returns false if `path` is missing or has no owner.
    fn open_listed(&mut self, path: &Path) -> Result<bool, OpenError> {
        match self.open_existing(path, true)? {
            Some((directory, Some(owner))) if owner.store_id == self.manifest.store_id => {
                self.add_directory(directory, owner.directory_id).map(|()| true)
            }
            Some((_, Some(_))) => {
                let (directory, manifest) = (path.to_owned(), self.root.path.join(MANIFEST_FILE));
                Err(OpenError::ForeignSegmentDirectory { directory, manifest })
            }
            _ => Ok(false),
        }
    }

    /// Opens or creates the listed directories at `paths`, which have no owner. Changes nothing if one
    /// is refused.
    fn open_ownerless(&mut self, paths: Vec<PathBuf>) -> Result<(), OpenError> {
        let (mut known, mut new_paths) = (Vec::new(), Vec::new());
        for path in paths {
            let directory = self.open_existing(&path, true)?.map(|(directory, _)| directory);
            let names = directory.as_ref().map_or(Ok(Vec::new()), |it| it.directory.list())?;
            let is_content = |name: &String| name != "lost+found" && !name.starts_with(OWNER_FILE);
            let id =
                self.find_previous_entry(&path).filter(|it| !self.is_found(it)).map(|it| it.id);
            match (names.into_iter().filter(is_content).min(), directory.zip(id)) {
                (None, _) => new_paths.push(path),
                // Only the owner's file is lost if a known directory has segments.
                (Some(name), Some(it)) if name.parse::<u32>().is_ok() => known.push(it),
                (Some(entry), _) => {
                    return Err(OpenError::SegmentDirectoryNotEmpty { directory: path, entry });
                }
            }
        }
        // Nothing tells an empty disk from one that is not mounted.
        let has_missing_entry = self.previous.entries.iter().any(|entry| {
            self.manifest.listed_paths.contains(&entry.path)
                && !self.is_found(entry)
                && known.iter().all(|(_, id)| *id != entry.id)
        });
        if has_missing_entry
            && (self.options.access != Access::Snapshot
                || self.options.requires_segment_directories)
            && let Some(entry) = new_paths.iter().find_map(|path| self.find_previous_entry(path))
        {
            let [directory, mount_point] = [&entry.path, &entry.mount_point].map(PathBuf::from);
            return Err(OpenError::NotMounted { directory, mount_point });
        }
        if self.options.access != Access::ReadWrite {
            return known
                .into_iter()
                .try_for_each(|(directory, id)| self.add_directory(directory, id));
        }
        for path in new_paths {
            self.root.open_sibling(self.options.file_system.clone(), &path).create()?;
            let (directory, _) =
                self.open_existing(&path, true)?.ok_or(io::Error::from(ErrorKind::NotFound))?;
            known.push((directory, rand::random()));
        }
        known.into_iter().try_for_each(|(directory, id)| self.take_directory(directory, id))
    }

    /// Adds `directory`, and writes its owner.
    fn take_directory(&mut self, directory: SegmentDirectory, id: u64) -> Result<(), OpenError> {
        let files = directory.directory.clone();
        let (data_path, data_id) = (self.manifest.data_path.clone(), Some(self.data_id));
        let owner_inode = Some(files.identify()?.inode);
        self.add_directory(SegmentDirectory { data_path, data_id, owner_inode, ..directory }, id)?;
        // A killed process may have left the store's id where a power cut would take it.
        self.root.sync_ancestors()?;
        self.root.sync()?;
        self.write_owner(&files, id)?;
        let (path, mount_point) = (&files.path, self.find_mount_point(&files.path)?);
        tracing::info!(?path, ?mount_point, "added a segment directory");
        Ok(())
    }

    /// Keeps the directory of `entry` for reading, and if possible for pruning, as long as it has a segment.
    fn open_unlisted(&mut self, entry: &Entry) -> Result<(), OpenError> {
        let path = Path::new(&entry.path);
        let is_expected =
            |it: &Owner| it.store_id == self.manifest.store_id && it.directory_id == entry.id;
        let result = self.open_existing(path, false).and_then(|opened| {
            let opened = opened.filter(|(_, owner)| owner.as_ref().is_some_and(is_expected));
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
                self.add_directory(directory, entry.id)?;
                report_unlisted(path);
                let index = self.opened.directories.len() - 1;
                if self.options.access == Access::ReadWrite
                    && let Err(cause) = self.check_writable(&self.opened.directories[index])
                {
                    tracing::warn!(?path, %cause, "an unlisted segment directory is not pruned");
                    self.opened.directories[index].is_read_only = true;
                }
            }
        }
        Ok(())
    }

    /// Fails unless the unlisted `directory` is known to belong to this data directory, and not to one
    /// of which this is a copy, and its disk allows changes.
    fn check_writable(&self, directory: &SegmentDirectory) -> io::Result<()> {
        if !directory.data_path.as_ref().is_some_and(|path| self.is_own_path(path)) {
            return Err(io::Error::other(
                "it may belong to another data_directory; otherwise list it in segment_directories \
                 for one start",
            ));
        }
        // On a read-only disk, this fails even if the file is missing.
        directory.directory.detach_poison().remove_file(PARTIAL_COPY_FILE)
    }
}

fn report_unlisted(path: &Path) {
    tracing::warn!(
        ?path,
        "a directory that is not in segment_directories holds bodies, and is still read; to free \
         it, stop the node and move its numbered files to a listed directory"
    );
}
