//! The mirror that an export writes to, behind blocking calls.

use std::fs::{self, File, TryLockError};
use std::io;

use bytes::Bytes;
use chainsync_mirror::object_store::buffered::BufWriter;
use chainsync_mirror::object_store::path::Path;
use chainsync_mirror::object_store::{self, ObjectStoreExt, PutMode, PutPayload, UpdateVersion};
use chainsync_mirror::{Catalog, Location, Manifest, Pack, Snapshot, Tail};
use tokio::io::AsyncWriteExt;
use tokio::task::JoinHandle;

use super::ExportError;
use super::reader::{MirrorReader, convert_error, describe_file};

const LOCK_FILE: &str = "export.lock";
const MIN_PART_LENGTH: u64 = 8 << 20;
/// The limit of S3.
const MAX_PART_COUNT: u64 = 10_000;
const CONCURRENT_PART_COUNT: usize = 8;

/// The task that makes a file durable.
pub(super) type Completion = JoinHandle<Result<(), ExportError>>;

#[derive(Debug)]
pub(super) struct Destination {
    /// Declared before the lock, so that the writes of its runtime have ended when that is released.
    pub(super) reader: MirrorReader,
    /// Only a directory has one, since it has no conditional write.
    lock: Option<DirectoryLock>,
}

impl Destination {
    /// `empty_manifest` describes a location that has no mirror.
    pub(super) fn open(location: &Location, empty_manifest: Manifest) -> Result<Self, ExportError> {
        let lock = location.get_directory().map(lock_directory).transpose()?;
        if lock.is_none() && !location.is_bucket() {
            return Err(ExportError::ReadOnly);
        }
        let mut reader = MirrorReader::open(location, empty_manifest)?;
        // Every export publishes a manifest before its first pack, so a concurrent one has by now.
        if !reader.has_manifest() && !reader.list_files(Pack::DIRECTORY)?.is_empty() {
            reader.reload_manifest()?;
            if !reader.has_manifest() {
                return Err(ExportError::LostManifest);
            }
        }
        let destination = Self { reader, lock };
        if location.is_bucket() {
            destination.check_conditional_writes()?;
        }
        Ok(destination)
    }

    pub(super) fn manifest(&self) -> &Manifest {
        &self.reader.manifest
    }

    /// Returns once the file is durable.
    pub(super) fn write_file(
        &self,
        path: &Path,
        bytes: impl Into<PutPayload>,
    ) -> Result<(), ExportError> {
        self.reader.run_request(self.reader.mirror.store.put(path, bytes.into())).map(drop)
    }

    /// The file of `length` bytes appears only when it is complete.
    pub(super) fn start_upload(&self, path: Path, length: u64) -> Upload<'_> {
        let part_length = length.div_ceil(MAX_PART_COUNT).max(MIN_PART_LENGTH) as usize;
        let writer = BufWriter::with_capacity(self.reader.mirror.store.clone(), path, part_length);
        Upload {
            destination: self,
            writer: Some(writer.with_max_concurrency(CONCURRENT_PART_COUNT)),
        }
    }

    /// Replaces the manifest if `manifest` differs, unless another export has replaced it.
    pub(super) fn publish_manifest(&mut self, mut manifest: Manifest) -> Result<(), ExportError> {
        if self.reader.has_manifest() && manifest == self.reader.manifest {
            return Ok(());
        }
        manifest.revision = self.reader.manifest.revision.wrapping_add(1);
        let (path, bytes) = (Manifest::PATH.into(), Bytes::from(manifest.encode()));
        Manifest::decode(&bytes).map_err(describe_file(&path))?;
        let mode = match self.reader.version.clone() {
            _ if self.lock.is_some() => PutMode::Overwrite,
            Some(version) => PutMode::Update(version),
            None => PutMode::Create,
        };
        let version = match self.put_conditionally(&path, bytes.clone(), mode)? {
            Some(version) => version,
            // The client repeats a request whose reply was lost, and that meets its own write.
            None => {
                let stored = self.reader.read_list(&path)?;
                stored.filter(|it| it.0 == bytes).ok_or(ExportError::Concurrent)?.1
            }
        };
        (self.reader.manifest, self.reader.version) = (manifest, Some(version));
        Ok(())
    }

    pub(super) fn remove_file(&self, path: &Path) -> Result<(), ExportError> {
        self.reader.run_request(async {
            match self.reader.mirror.store.delete(path).await {
                Err(object_store::Error::NotFound { .. }) => Ok(()),
                result => result,
            }
        })
    }

    /// Returns `None` if the server refuses the write because of the condition of `mode`.
    fn put_conditionally(
        &self,
        path: &Path,
        bytes: Bytes,
        mode: PutMode,
    ) -> Result<Option<UpdateVersion>, ExportError> {
        use object_store::Error::{AlreadyExists, Precondition};
        self.reader.run_request(async {
            match self.reader.mirror.store.put_opts(path, bytes.into(), mode.into()).await {
                Err(AlreadyExists { .. } | Precondition { .. }) => Ok(None),
                result => result.map(|it| Some(it.into())),
            }
        })
    }

    /// Some servers accept the conditions of a write and ignore them. Two exports could then publish
    /// a manifest whose packs are removed.
    fn check_conditional_writes(&self) -> Result<(), ExportError> {
        let is_accepted = |mode| {
            self.put_conditionally(&LOCK_FILE.into(), Bytes::from_static(b"\n"), mode)
                .map(|version| version.is_some())
        };
        let e_tag = Some(format!("\"{:032}\"", 0));
        // The first write creates the file in a new mirror.
        let ignores_conditions = (is_accepted(PutMode::Create)? && is_accepted(PutMode::Create)?)
            || is_accepted(PutMode::Update(UpdateVersion { e_tag, version: None }))?;
        if ignores_conditions { Err(ExportError::UnconditionalWrites) } else { Ok(()) }
    }
}

/// Unlocks its file on drop, since a child that another thread is starting shares the descriptor.
#[derive(Debug)]
struct DirectoryLock(File);

impl Drop for DirectoryLock {
    fn drop(&mut self) {
        self.0.unlock().ok();
    }
}

/// Creates and locks `directory`, and removes the partial files of an interrupted export.
fn lock_directory(directory: &std::path::Path) -> Result<DirectoryLock, ExportError> {
    fs::create_dir_all(directory)?;
    let lock = File::create(directory.join(LOCK_FILE))?;
    lock.try_lock().map_err(|error| match error {
        TryLockError::WouldBlock => ExportError::Concurrent,
        TryLockError::Error(error) => error.into(),
    })?;
    let lock = DirectoryLock(lock);
    directory.parent().map_or(Ok(()), |parent| File::open(parent)?.sync_all()).ok();
    remove_partial_files(directory, false)?;
    for name in [Catalog::DIRECTORY, Pack::DIRECTORY, Snapshot::DIRECTORY, Tail::DIRECTORY] {
        remove_partial_files(&directory.join(name), true)?;
    }
    Ok(lock)
}

fn remove_partial_files(directory: &std::path::Path, is_recursive: bool) -> io::Result<()> {
    for entry in fs::read_dir(directory).into_iter().flatten() {
        let entry = entry?;
        let path = entry.path();
        // `object_store` appends `#` and a number to the name of a file that it is writing.
        let extension = path.extension().and_then(|it| it.to_str()?.split_once('#'));
        if matches!(extension, Some(("json" | "pack" | "headers", _))) {
            fs::remove_file(path)?;
        } else if is_recursive && entry.file_type()?.is_dir() {
            remove_partial_files(&path, true)?;
        }
    }
    Ok(())
}

/// A file that is being written. Dropping it discards the parts.
#[derive(Debug)]
pub(super) struct Upload<'a> {
    destination: &'a Destination,
    writer: Option<BufWriter>,
}

impl Upload<'_> {
    pub(super) fn write_bytes(&mut self, bytes: Bytes) -> Result<(), ExportError> {
        let writer = self.writer.as_mut().expect("only the completion takes it");
        self.destination.reader.run_request(writer.put(bytes))
    }

    pub(super) fn start_completion(mut self) -> Completion {
        let mut writer = self.writer.take().expect("only the completion takes it");
        let mirror = self.destination.reader.mirror.clone();
        let convert = move |error: io::Error| convert_error(&mirror, &error);
        self.destination
            .reader
            .runtime()
            .spawn(async move { writer.shutdown().await.map_err(convert) })
    }
}

impl Drop for Upload<'_> {
    fn drop(&mut self) {
        if let Some(writer) = &mut self.writer {
            self.destination.reader.run_request(writer.abort()).ok();
        }
    }
}
