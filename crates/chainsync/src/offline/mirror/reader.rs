//! Reads one revision of a mirror, behind blocking calls.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use chainsync_mirror::object_store::path::Path;
use chainsync_mirror::object_store::{self, ClientOptions, GetOptions, RetryConfig, UpdateVersion};
use chainsync_mirror::{
    BodyOffsets, Catalog, Entry, FormatError, Location, Manifest, Mirror, Pack,
};
use futures_util::TryStreamExt;
use tokio::runtime::Runtime;
use tokio::task::JoinHandle;

use super::ExportError;

/// Lets the concurrent parts of two packs pass a link of 4 Mbit/s.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(300);
/// Counts from a request's first attempt, so it must exceed [`REQUEST_TIMEOUT`].
const RETRY_TIMEOUT: Duration = Duration::from_secs(700);
/// For a response that breaks off.
const MAX_ATTEMPT_COUNT: u32 = 10;

/// The length of each file in a directory of a mirror.
pub(super) type FileLengths = BTreeMap<Path, u64>;

pub(super) fn convert_error(mirror: &Mirror, error: &dyn std::error::Error) -> ExportError {
    ExportError::Request(mirror.format_error(error))
}

pub(super) fn describe_file(path: &Path) -> impl Fn(FormatError) -> ExportError {
    move |cause| ExportError::InvalidFile { path: path.to_string(), cause }
}

/// Reads `range`, or else a whole list. `object_store` resumes a broken response only if it has an ETag.
async fn read_object(
    mirror: &Mirror,
    path: &Path,
    range: Option<Range<u64>>,
) -> object_store::Result<(Bytes, UpdateVersion)> {
    let mut attempt_count = 0;
    loop {
        let result =
            mirror.store.get_opts(path, GetOptions::new().with_range(range.clone())).await?;
        let version = UpdateVersion { e_tag: result.meta.e_tag.clone(), version: None };
        if range.is_none() && result.meta.size > Manifest::MAX_LENGTH as u64 {
            return Ok((Bytes::new(), version));
        }
        attempt_count += 1;
        match result.bytes().await {
            Err(_) if attempt_count < MAX_ATTEMPT_COUNT => {}
            result => return Ok((result?, version)),
        }
    }
}

#[derive(Debug)]
pub(super) struct MirrorReader {
    pub(super) mirror: Mirror,
    /// The last one that was read or written.
    pub(super) manifest: Manifest,
    /// `None` if the mirror has no manifest.
    pub(super) version: Option<UpdateVersion>,
    runtime: Runtime,
}

impl MirrorReader {
    /// `empty_manifest` describes a location that has no mirror.
    pub(super) fn open(location: &Location, empty_manifest: Manifest) -> Result<Self, ExportError> {
        let options = ClientOptions::new().with_timeout(REQUEST_TIMEOUT);
        let retry = RetryConfig { retry_timeout: RETRY_TIMEOUT, ..RetryConfig::default() };
        let mirror = location.open(options, retry)?;
        let runtime = tokio::runtime::Builder::new_multi_thread().enable_all().build()?;
        let mut reader = Self { mirror, manifest: empty_manifest, version: None, runtime };
        reader.reload_manifest().map(|()| reader)
    }

    pub(super) fn reload_manifest(&mut self) -> Result<(), ExportError> {
        let path = Manifest::PATH.into();
        if let Some((bytes, version)) = self.read_list(&path)? {
            self.manifest = Manifest::decode(&bytes).map_err(describe_file(&path))?;
            self.version = Some(version);
        }
        Ok(())
    }

    pub(super) fn has_manifest(&self) -> bool {
        self.version.is_some()
    }

    /// Whether another process has replaced the manifest.
    pub(super) fn is_outdated(&self) -> Result<bool, ExportError> {
        let stored = self.read_list(&Manifest::PATH.into())?;
        Ok(stored.is_some_and(|it| Manifest::decode(&it.0).is_ok_and(|it| it != self.manifest)))
    }

    pub(super) fn runtime(&self) -> &Runtime {
        &self.runtime
    }

    pub(super) fn wait_for_task<T>(&self, task: JoinHandle<T>) -> T {
        self.runtime.block_on(task).unwrap_or_else(|it| std::panic::resume_unwind(it.into_panic()))
    }

    pub(super) fn run_request<T>(
        &self,
        request: impl Future<Output = object_store::Result<T>>,
    ) -> Result<T, ExportError> {
        self.runtime.block_on(request).map_err(|error| convert_error(&self.mirror, &error))
    }

    /// Reads a manifest or a catalog, if it exists. One that is too long is returned empty.
    pub(super) fn read_list(
        &self,
        path: &Path,
    ) -> Result<Option<(Bytes, UpdateVersion)>, ExportError> {
        self.run_request(async {
            match read_object(&self.mirror, path, None).await {
                Err(object_store::Error::NotFound { .. }) => Ok(None),
                result => result.map(Some),
            }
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
            let result = read_object(&mirror, &path, Some(range)).await;
            result.map(|(bytes, _)| bytes).map_err(|it| convert_error(&mirror, &it))
        }
    }

    /// Fails unless the file has all bytes of `range`.
    pub(super) fn read_range(&self, path: &Path, range: Range<u64>) -> Result<Bytes, ExportError> {
        let bytes = self.runtime.block_on(self.request_range(path.clone(), range.clone()))?;
        match bytes.len() as u64 == range.end - range.start {
            true => Ok(bytes),
            false => Err(describe_file(path)(FormatError::Invalid("it is truncated"))),
        }
    }

    pub(super) fn list_files(&self, directory: &str) -> Result<FileLengths, ExportError> {
        let files = self.mirror.store.list(Some(&directory.into()));
        self.run_request(files.map_ok(|file| (file.location, file.size)).try_collect())
    }

    pub(super) fn read_catalog(&self, catalog: Catalog) -> Result<Vec<Pack>, ExportError> {
        let path = catalog.path();
        let result = self.read_list(&path)?.ok_or(FormatError::Invalid("it is missing"));
        result.and_then(|it| catalog.decode_packs(&it.0)).map_err(describe_file(&path))
    }

    /// Returns all listed packs, in the order of their heights.
    pub(super) fn list_packs(&self) -> Result<Vec<Pack>, ExportError> {
        let mut packs = Vec::new();
        for catalog in &self.manifest.catalogs {
            packs.extend(self.read_catalog(*catalog)?);
        }
        packs.extend(&self.manifest.packs);
        Ok(packs)
    }

    /// Returns `None` unless a pack has `height`.
    pub(super) fn read_header(&self, height: u64) -> Result<Option<Bytes>, ExportError> {
        let pack = match self.manifest.find_entry(height) {
            Some(Entry::Pack(pack)) => Some(pack),
            Some(Entry::Catalog(catalog)) => {
                Catalog::find_pack(&self.read_catalog(catalog)?, height)
            }
            None => None,
        };
        let Some(pack) = pack else { return Ok(None) };
        let range = pack.locate_headers(self.manifest.header_length, height..height + 1);
        self.read_range(&pack.path(), range).map(Some)
    }

    pub(super) fn read_offsets(&self, pack: Pack) -> Result<BodyOffsets, ExportError> {
        let range = pack.locate_offsets(self.manifest.header_length, pack.heights());
        let bytes = self.read_range(&pack.path(), range)?;
        pack.decode_offsets(pack.heights(), &bytes).map_err(describe_file(&pack.path()))
    }
}
