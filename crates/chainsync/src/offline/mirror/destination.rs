//! The mirror that an export writes to, behind blocking calls.

use std::fs::{self, File, TryLockError};
use std::io;
use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use chainsync_mirror::object_store::buffered::BufWriter;
use chainsync_mirror::object_store::path::Path;
use chainsync_mirror::object_store::{
    self, ClientOptions, ObjectStoreExt, PutMode, RetryConfig, UpdateVersion,
};
use chainsync_mirror::{
    BodyOffsets, Catalog, Entry, FormatError, Location, Manifest, Mirror, Pack, Snapshot, Tail,
};
use futures_util::TryStreamExt;
use tokio::io::AsyncWriteExt;
use tokio::runtime::Runtime;
use tokio::task::JoinHandle;

use super::ExportError;
use super::snapshots::RETAINED_COUNT;

const LOCK_FILE: &str = "export.lock";
const MIN_PART_LENGTH: u64 = 8 << 20;
/// The limit of S3.
const MAX_PART_COUNT: u64 = 10_000;
const CONCURRENT_PART_COUNT: usize = 8;
/// Lets the concurrent parts of two packs pass a link of 4 Mbit/s.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(300);

/// The task that makes a file durable.
pub(super) type Completion = JoinHandle<Result<(), ExportError>>;

fn convert_error(mirror: &Mirror, error: &dyn std::error::Error) -> ExportError {
    ExportError::Request(mirror.format_error(error))
}

fn describe_file(path: &Path) -> impl Fn(FormatError) -> ExportError {
    move |cause| ExportError::InvalidFile { path: path.to_string(), cause }
}

#[derive(Debug)]
pub(super) struct Destination {
    mirror: Mirror,
    /// The last one that was read or written.
    manifest: Manifest,
    /// `None` if the mirror has no manifest yet.
    version: Option<UpdateVersion>,
    /// Declared before the lock, so that its writes have ended when that is released.
    runtime: Runtime,
    /// Only a directory has one, since it has no conditional write.
    lock: Option<File>,
}

impl Destination {
    /// `empty_manifest` describes a location that has no mirror.
    pub(super) fn open(location: &Location, empty_manifest: Manifest) -> Result<Self, ExportError> {
        let lock = location.get_directory().map(lock_directory).transpose()?;
        if lock.is_none() && !location.is_bucket() {
            return Err(ExportError::ReadOnly);
        }
        let options = ClientOptions::new().with_timeout(REQUEST_TIMEOUT);
        let mirror = location.open(options, RetryConfig::default())?;
        let runtime = tokio::runtime::Builder::new_multi_thread().enable_all().build()?;
        let mut destination =
            Self { mirror, manifest: empty_manifest, version: None, runtime, lock };
        let path = Manifest::PATH.into();
        if let Some((bytes, version)) = destination.read_list(&path)? {
            destination.manifest = Manifest::decode(&bytes).map_err(describe_file(&path))?;
            destination.version = Some(version);
        }
        Ok(destination)
    }

    pub(super) fn manifest(&self) -> &Manifest {
        &self.manifest
    }

    pub(super) fn runtime(&self) -> &Runtime {
        &self.runtime
    }

    pub(super) fn wait_for_task<T>(&self, task: JoinHandle<T>) -> T {
        self.runtime.block_on(task).unwrap_or_else(|it| std::panic::resume_unwind(it.into_panic()))
    }

    fn run_request<T>(
        &self,
        request: impl Future<Output = object_store::Result<T>>,
    ) -> Result<T, ExportError> {
        self.runtime.block_on(request).map_err(|error| convert_error(&self.mirror, &error))
    }

    /// Reads a manifest or a catalog, if it exists. One that is too long is returned empty.
    fn read_list(&self, path: &Path) -> Result<Option<(Bytes, UpdateVersion)>, ExportError> {
        self.run_request(async {
            let result = match self.mirror.store.get(path).await {
                Err(object_store::Error::NotFound { .. }) => return Ok(None),
                result => result?,
            };
            let version = UpdateVersion { e_tag: result.meta.e_tag.clone(), version: None };
            let is_too_long = result.meta.size > Manifest::MAX_LENGTH as u64;
            Ok(Some((if is_too_long { Bytes::new() } else { result.bytes().await? }, version)))
        })
    }

    pub(super) fn request_range(
        &self,
        path: Path,
        range: Range<u64>,
    ) -> impl Future<Output = Result<Bytes, ExportError>> + use<> {
        let mirror = self.mirror.clone();
        async move {
            if range.is_empty() {
                return Ok(Bytes::new());
            }
            mirror.store.get_range(&path, range).await.map_err(|it| convert_error(&mirror, &it))
        }
    }

    /// Returns `None` unless a pack has `height`.
    pub(super) fn read_header(&self, height: u64) -> Result<Option<Bytes>, ExportError> {
        let pack = match self.manifest.find_entry(height) {
            Some(Entry::Pack(pack)) => Some(pack),
            Some(Entry::Catalog(catalog)) => {
                let bytes = self.read_list(&catalog.path())?.map(|it| it.0).unwrap_or_default();
                let packs = catalog.decode_packs(&bytes).map_err(describe_file(&catalog.path()))?;
                Catalog::find_pack(&packs, height)
            }
            None => None,
        };
        let Some(pack) = pack else { return Ok(None) };
        let range = pack.locate_headers(self.manifest.header_length, height..height + 1);
        let header = self.runtime.block_on(self.request_range(pack.path(), range))?;
        match header.len() == self.manifest.header_length as usize {
            true => Ok(Some(header)),
            false => Err(describe_file(&pack.path())(FormatError::Invalid("it is truncated"))),
        }
    }

    pub(super) fn read_offsets(&self, pack: Pack) -> Result<BodyOffsets, ExportError> {
        let range = pack.locate_offsets(self.manifest.header_length, pack.heights());
        let bytes = self.runtime.block_on(self.request_range(pack.path(), range))?;
        pack.decode_offsets(pack.heights(), &bytes).map_err(describe_file(&pack.path()))
    }

    /// Returns once the file is durable.
    pub(super) fn write_file(&self, path: &Path, bytes: Vec<u8>) -> Result<(), ExportError> {
        self.run_request(self.mirror.store.put(path, bytes.into())).map(drop)
    }

    /// The file of `length` bytes appears only when it is complete.
    pub(super) fn start_upload(&self, path: Path, length: u64) -> Upload<'_> {
        let part_length = length.div_ceil(MAX_PART_COUNT).max(MIN_PART_LENGTH) as usize;
        let writer = BufWriter::with_capacity(self.mirror.store.clone(), path, part_length);
        Upload {
            destination: self,
            writer: Some(writer.with_max_concurrency(CONCURRENT_PART_COUNT)),
        }
    }

    /// Replaces the manifest if `manifest` differs, unless another export has replaced it.
    pub(super) fn publish_manifest(&mut self, mut manifest: Manifest) -> Result<(), ExportError> {
        if self.version.is_some() && manifest == self.manifest {
            return Ok(());
        }
        manifest.revision = manifest.revision.wrapping_add(1);
        let (path, bytes) = (Manifest::PATH.into(), manifest.encode());
        Manifest::decode(&bytes).map_err(describe_file(&path))?;
        let mode = match self.version.clone() {
            _ if self.lock.is_some() => PutMode::Overwrite,
            Some(version) => PutMode::Update(version),
            None => PutMode::Create,
        };
        match self.runtime.block_on(self.mirror.store.put_opts(&path, bytes.into(), mode.into())) {
            Ok(result) => (self.manifest, self.version) = (manifest, Some(result.into())),
            Err(
                object_store::Error::AlreadyExists { .. }
                | object_store::Error::Precondition { .. },
            ) => return Err(ExportError::Concurrent),
            Err(error) => return Err(convert_error(&self.mirror, &error)),
        }
        Ok(())
    }

    /// Removes the files that no later manifest can list, whatever another export is doing.
    pub(super) fn remove_unlisted_files(&self) -> Result<(), ExportError> {
        let Manifest { tip, packs, snapshots, .. } = &self.manifest;
        let first_height = packs.first().map_or(tip.height + 1, |it| it.first_height);
        self.remove_files(Pack::DIRECTORY, first_height, |path, _| {
            Pack::parse_path(path)
                .is_some_and(|it| it.last.height <= tip.height && !packs.contains(&it))
        })?;
        self.remove_files(Tail::DIRECTORY, 0, |_, height| height <= tip.height)?;
        let min_height = snapshots
            .first()
            .filter(|_| snapshots.len() >= RETAINED_COUNT)
            .map(|it| it.block.height);
        self.remove_files(Snapshot::DIRECTORY, 0, |_, height| Some(height) < min_height)
    }

    /// Considers the files whose names start with a height of at least `min_height`.
    fn remove_files(
        &self,
        directory: &str,
        min_height: u64,
        is_unlisted: impl Fn(&Path, u64) -> bool,
    ) -> Result<(), ExportError> {
        let (store, offset) = (&self.mirror.store, format!("{directory}/{min_height:012}").into());
        self.run_request(async {
            let files: Vec<_> =
                store.list_with_offset(Some(&directory.into()), &offset).try_collect().await?;
            for path in files.into_iter().map(|file| file.location) {
                let digits = path.as_ref().split(['/', '-']).nth(1);
                let height = digits.filter(|it| it.len() == 12).and_then(|it| it.parse().ok());
                if height.is_some_and(|height| is_unlisted(&path, height)) {
                    match store.delete(&path).await {
                        Err(object_store::Error::NotFound { .. }) => {}
                        result => result?,
                    }
                }
            }
            Ok(())
        })
    }
}

/// Creates and locks `directory`, and removes the partial files of an interrupted export.
fn lock_directory(directory: &std::path::Path) -> Result<File, ExportError> {
    fs::create_dir_all(directory)?;
    let lock = File::create(directory.join(LOCK_FILE))?;
    lock.try_lock().map_err(|error| match error {
        TryLockError::WouldBlock => ExportError::Concurrent,
        TryLockError::Error(error) => error.into(),
    })?;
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
        self.destination.run_request(writer.put(bytes))
    }

    pub(super) fn start_completion(mut self) -> Completion {
        let mut writer = self.writer.take().expect("only the completion takes it");
        let mirror = self.destination.mirror.clone();
        let convert = move |error: io::Error| convert_error(&mirror, &error);
        self.destination.runtime.spawn(async move { writer.shutdown().await.map_err(convert) })
    }
}

impl Drop for Upload<'_> {
    fn drop(&mut self) {
        if let Some(writer) = &mut self.writer {
            self.destination.run_request(writer.abort()).ok();
        }
    }
}
