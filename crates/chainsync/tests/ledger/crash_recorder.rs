//! Records what a power cut or a kill could leave of a directory, just before each sync in it.
//!
//! The storage library calls `std::fs`, so this module replaces `fsync` and `fdatasync` of the C
//! library in the test program. Until its own sync, each entry of a directory may be the old or the new one, and
//! a file's content may be old, new, truncated or partly zeroed.

use std::collections::{BTreeMap, BTreeSet};
use std::ffi::{OsString, c_int};
use std::fs::{self, File};
use std::io::{Read, Seek, Write};
use std::os::fd::AsRawFd;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use parking_lot::Mutex;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use rustix::fs::{Advice, SeekFrom, fadvise, seek};

use crate::fault_injector::{Operation, inject_fault};

const SECTOR_LENGTH: usize = 512;

static RECORDERS: Mutex<Vec<Arc<Mutex<Recording>>>> = Mutex::new(Vec::new());

#[expect(unsafe_code, reason = "replaces a function of the C library")]
#[unsafe(no_mangle)]
extern "C" fn fsync(descriptor: c_int) -> c_int {
    if inject_fault(descriptor, Operation::Write) {
        return -1;
    }
    let link = PathBuf::from(format!("/proc/self/fd/{descriptor}"));
    let path = fs::read_link(&link).unwrap();
    let recorder = RECORDERS.lock().iter().find(|it| path.starts_with(&it.lock().root)).cloned();
    if let Some(recorder) = recorder {
        recorder.lock().record_sync(&link, &path);
    }
    // No test here needs the real disk to be durable.
    0
}

#[expect(unsafe_code, reason = "replaces a function of the C library")]
#[unsafe(no_mangle)]
extern "C" fn fdatasync(descriptor: c_int) -> c_int {
    fsync(descriptor)
}

/// The bytes of a file. The store's segments are large and almost all holes, which are left out.
#[derive(Clone, Debug, Default)]
struct Content {
    length: usize,
    /// Zeros follow them up to `length`.
    bytes: Vec<u8>,
}

impl Content {
    fn read(mut file: File) -> Self {
        let (length, mut end) = (file.metadata().unwrap().len(), 0);
        // The readahead of a buffered read would turn the holes into data.
        fadvise(&file, 0, None, Advice::Random).unwrap();
        while let Ok(hole) =
            seek(&file, SeekFrom::Data(end)).and_then(|data| seek(&file, SeekFrom::Hole(data)))
        {
            end = hole;
        }
        let mut bytes = Vec::new();
        file.rewind().unwrap();
        file.take(end.min(length)).read_to_end(&mut bytes).unwrap();
        bytes.truncate(bytes.iter().rposition(|byte| *byte != 0).map_or(0, |index| index + 1));
        Self { length: length as usize, bytes: bytes.to_vec() }
    }
}

/// What a crash does to everything that is not synced.
#[derive(Clone, Copy, Debug)]
pub(crate) enum Crash {
    /// Keeps it.
    Kill,
    /// Drops it.
    DroppedWrites,
    /// Keeps, drops or tears each part at random.
    TornWrites,
}

/// A directory after a crash.
#[derive(Debug)]
pub(crate) struct CrashImage {
    pub(crate) crash: Crash,
    /// The argument of the last [`CrashRecorder::set_durable_height`] before the crash.
    pub(crate) durable_height: u64,
    /// `None` for a directory.
    files: BTreeMap<PathBuf, Option<Content>>,
}

impl CrashImage {
    pub(crate) fn write_files(&self, directory: &Path) {
        for (path, content) in &self.files {
            match content {
                Some(Content { length, bytes }) => {
                    let mut file = File::create(directory.join(path)).unwrap();
                    file.write_all(bytes).unwrap();
                    file.set_len(*length as u64).unwrap();
                }
                None => fs::create_dir(directory.join(path)).unwrap(),
            }
        }
    }
}

/// A file or directory, as of its last sync.
struct Inode {
    /// Keeps the content and the inode's number after its removal.
    file: File,
    synced_content: Content,
    synced_entries: BTreeMap<OsString, u64>,
}

impl Inode {
    fn get_path(&self) -> PathBuf {
        format!("/proc/self/fd/{}", self.file.as_raw_fd()).into()
    }
}

struct Recording {
    root: PathBuf,
    is_sync_ignored: fn(&Path) -> bool,
    has_atomic_renames: bool,
    inodes: BTreeMap<u64, Inode>,
    rng: SmallRng,
    durable_height: u64,
    images: Vec<CrashImage>,
}

impl Recording {
    /// Returns the inode's number, or `None` if another thread has just removed `path`.
    fn open_inode(&mut self, path: &Path) -> Option<u64> {
        let file = File::open(path).ok()?;
        let number = file.metadata().unwrap().ino();
        let (synced_content, synced_entries) = Default::default();
        self.inodes.entry(number).or_insert(Inode { file, synced_content, synced_entries });
        Some(number)
    }

    /// Repeats until two listings agree, because a concurrent rename can hide both of its names.
    fn list_entries(&mut self, directory: &Path) -> BTreeMap<OsString, u64> {
        let mut previous = None;
        loop {
            let entries = fs::read_dir(directory).into_iter().flatten().flatten();
            let entries: BTreeMap<_, _> = entries
                .filter_map(|entry| Some((entry.file_name(), self.open_inode(&entry.path())?)))
                .collect();
            if previous.replace(entries.clone()).as_ref() == Some(&entries) {
                return entries;
            }
        }
    }

    fn record_sync(&mut self, link: &Path, path: &Path) {
        self.record_images();
        if (self.is_sync_ignored)(path) {
            return;
        }
        let number = self.open_inode(link).unwrap();
        let entries = self.list_entries(link);
        let inode = self.inodes.get_mut(&number).unwrap();
        match link.is_dir() {
            true => inode.synced_entries = entries,
            false => inode.synced_content = Content::read(File::open(link).unwrap()),
        }
    }

    fn record_images(&mut self) {
        let root = self.open_inode(&self.root.clone()).unwrap();
        for crash in [Crash::Kill, Crash::DroppedWrites, Crash::TornWrites, Crash::TornWrites] {
            let mut image =
                CrashImage { crash, durable_height: self.durable_height, files: BTreeMap::new() };
            self.copy_directory(root, Path::new(""), &mut image);
            self.images.push(image);
        }
    }

    fn copy_directory(&mut self, number: u64, directory: &Path, image: &mut CrashImage) {
        let current_entries = self.list_entries(&self.inodes[&number].get_path());
        let synced_entries = self.inodes[&number].synced_entries.clone();
        let mut choices = BTreeMap::new();
        for name in current_entries.keys().chain(synced_entries.keys()).collect::<BTreeSet<_>>() {
            let mut is_current = matches!(image.crash, Crash::TornWrites) && self.rng.random();
            if self.has_atomic_renames {
                // Both names of a rename lead to one inode.
                let number = current_entries.get(name).or(synced_entries.get(name));
                is_current = *choices.entry(number).or_insert(is_current);
            }
            let entries = match image.crash {
                Crash::Kill => &current_entries,
                Crash::TornWrites if is_current => &current_entries,
                _ => &synced_entries,
            };
            let Some(&number) = entries.get(name) else { continue };
            let (path, source) = (directory.join(name), self.inodes[&number].get_path());
            if source.is_dir() {
                image.files.insert(path.clone(), None);
                self.copy_directory(number, &path, image);
            } else {
                image.files.insert(path, Some(self.copy_file(number, image.crash)));
            }
        }
    }

    fn copy_file(&mut self, number: u64, crash: Crash) -> Content {
        let inode = &self.inodes[&number];
        let read_content = || Content::read(File::open(inode.get_path()).unwrap());
        let synced = &inode.synced_content;
        let Content { mut length, mut bytes } = match crash {
            Crash::Kill => return read_content(),
            Crash::DroppedWrites => return synced.clone(),
            Crash::TornWrites => read_content(),
        };
        if self.rng.random() {
            length = self.rng.random_range(synced.length.min(length)..=length);
        }
        bytes.resize(bytes.len().max(synced.bytes.len()).min(length), 0);
        for (index, sector) in bytes.chunks_mut(SECTOR_LENGTH).enumerate() {
            if self.rng.random() {
                let mut old_bytes = synced.bytes.iter().skip(index * SECTOR_LENGTH);
                sector.fill_with(|| old_bytes.next().copied().unwrap_or(0));
            }
        }
        Content { length, bytes }
    }
}

/// Records the syncs in one directory, which is empty at first.
pub(crate) struct CrashRecorder(Arc<Mutex<Recording>>);

impl CrashRecorder {
    /// The syncs of the paths for which `is_sync_ignored` holds have no effect.
    pub(crate) fn start(root: &Path, seed: u64, is_sync_ignored: fn(&Path) -> bool) -> Self {
        let recording = Arc::new(Mutex::new(Recording {
            root: root.canonicalize().unwrap(),
            is_sync_ignored,
            has_atomic_renames: false,
            inodes: BTreeMap::new(),
            rng: SmallRng::seed_from_u64(seed),
            durable_height: 0,
            images: Vec::new(),
        }));
        RECORDERS.lock().push(recording.clone());
        Self(recording)
    }

    /// Keeps exactly one name of a renamed file, which the store requires of its filesystem.
    pub(crate) fn with_atomic_renames(self) -> Self {
        self.0.lock().has_atomic_renames = true;
        self
    }

    pub(crate) fn set_durable_height(&self, height: u64) {
        self.0.lock().durable_height = height;
    }

    /// Returns the images of all crashes so far, and of one at present.
    pub(crate) fn finish(self) -> Vec<CrashImage> {
        RECORDERS.lock().retain(|recording| !Arc::ptr_eq(recording, &self.0));
        let mut recording = self.0.lock();
        recording.record_images();
        std::mem::take(&mut recording.images)
    }
}
