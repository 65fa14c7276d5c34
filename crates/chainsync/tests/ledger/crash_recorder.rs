//! Records what a power cut or a kill could leave of a directory, just before each sync in it.
//!
//! The storage library calls `std::fs`, so this module replaces `fsync` of the C library in the
//! test program. Until its own sync, each entry of a directory may be the old or the new one, and
//! a file's content may be old, new, truncated or partly zeroed.

use std::collections::{BTreeMap, BTreeSet};
use std::ffi::{OsString, c_int};
use std::fs::{self, File};
use std::os::fd::AsRawFd;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use parking_lot::Mutex;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

const SECTOR_LENGTH: usize = 512;

static RECORDERS: Mutex<Vec<Arc<Mutex<Recording>>>> = Mutex::new(Vec::new());

#[expect(unsafe_code, reason = "replaces a function of the C library")]
#[unsafe(no_mangle)]
extern "C" fn fsync(descriptor: c_int) -> c_int {
    let link = PathBuf::from(format!("/proc/self/fd/{descriptor}"));
    let path = fs::read_link(&link).unwrap();
    let recorder = RECORDERS.lock().iter().find(|it| path.starts_with(&it.lock().root)).cloned();
    if let Some(recorder) = recorder {
        recorder.lock().record_sync(&link, &path);
    }
    // No test here needs the real disk to be durable.
    0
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
    files: BTreeMap<PathBuf, Option<Vec<u8>>>,
}

impl CrashImage {
    pub(crate) fn write_files(&self, directory: &Path) {
        for (path, content) in &self.files {
            match content {
                Some(bytes) => fs::write(directory.join(path), bytes).unwrap(),
                None => fs::create_dir(directory.join(path)).unwrap(),
            }
        }
    }
}

/// A file or directory, as of its last sync.
struct Inode {
    /// Keeps the content and the inode's number after its removal.
    file: File,
    synced_bytes: Vec<u8>,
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
        let (synced_bytes, synced_entries) = Default::default();
        self.inodes.entry(number).or_insert(Inode { file, synced_bytes, synced_entries });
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
        let (entries, bytes) = (self.list_entries(link), fs::read(link).unwrap_or_default());
        let inode = self.inodes.get_mut(&number).unwrap();
        (inode.synced_entries, inode.synced_bytes) = (entries, bytes);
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
        for name in current_entries.keys().chain(synced_entries.keys()).collect::<BTreeSet<_>>() {
            let entries = match image.crash {
                Crash::Kill => &current_entries,
                Crash::TornWrites if self.rng.random() => &current_entries,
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

    fn copy_file(&mut self, number: u64, crash: Crash) -> Vec<u8> {
        let inode = &self.inodes[&number];
        let (mut bytes, synced_bytes) = (fs::read(inode.get_path()).unwrap(), &inode.synced_bytes);
        match crash {
            Crash::Kill => {}
            Crash::DroppedWrites => bytes.clone_from(synced_bytes),
            Crash::TornWrites => {
                if self.rng.random() {
                    let min_length = synced_bytes.len().min(bytes.len());
                    bytes.truncate(self.rng.random_range(min_length..=bytes.len()));
                }
                for (index, sector) in bytes.chunks_mut(SECTOR_LENGTH).enumerate() {
                    if self.rng.random() {
                        let mut old_bytes = synced_bytes.iter().skip(index * SECTOR_LENGTH);
                        sector.fill_with(|| old_bytes.next().copied().unwrap_or(0));
                    }
                }
            }
        }
        bytes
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
            inodes: BTreeMap::new(),
            rng: SmallRng::seed_from_u64(seed),
            durable_height: 0,
            images: Vec::new(),
        }));
        RECORDERS.lock().push(recording.clone());
        Self(recording)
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
