//! Reads every byte of a mirror, and checks it without a node, a store or a port.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use chainsync_core::{Anchor, BlockHash, BlockId, Chain, HeaderRecord, Work};
use chainsync_mirror::object_store::path::Path;
use chainsync_mirror::{BodyOffsets, FormatError, Location, Manifest, Pack, Snapshot};
use parking_lot::Mutex;
use rayon::prelude::*;

use super::reader::{MirrorReader, describe_file};
use super::restore_plan::RestoreConfig;
use super::tail::TailHeaders;
use super::{ExportError, RestoreDefect, create_manifest};
use crate::offline::context::{Context, check_work};
use crate::snapshot::SnapshotChain;

const READ_LENGTH: u64 = 4 << 20;
const MAX_READ_COUNT: usize = 16;
/// Covers the small packs, which an export may replace.
const RECENT_PACK_COUNT: usize = 18;
/// The check ends after this many files have failed.
const MAX_FAILURE_COUNT: usize = 20;

/// The result of a [`MirrorVerification`], or its progress so far.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
#[non_exhaustive]
pub struct MirrorReport {
    /// The mirror's last block.
    pub tip: BlockId,
    /// Its lowest body.
    pub first_body_height: u64,
    /// The height of its highest snapshot.
    pub snapshot_height: Option<u64>,
    /// The length of the files that were read.
    pub read_bytes: u64,
    /// That of all its packs and snapshots.
    pub total_bytes: u64,
    /// The first defect or failed read of each file, for up to 20 files.
    pub failures: Vec<String>,
    /// Why the intact mirror does not restore a node with the anchor.
    pub defect: Option<RestoreDefect>,
}

/// A check of every header, body, signature and snapshot of a mirror.
#[derive(Debug)]
pub struct MirrorVerification {
    chain: Arc<dyn Chain>,
    anchor: Anchor,
    /// That of a restore, if it may differ from `anchor`.
    restore_anchor: Option<Anchor>,
    retain_blocks: Option<u64>,
    report: Mutex<MirrorReport>,
}

/// Checks the files of one mirror, which may be that of a snapshot.
struct Checker<'a> {
    chain: Arc<dyn Chain>,
    anchor: &'a Anchor,
    reader: MirrorReader,
    packs: Vec<Pack>,
    memory_budget: usize,
    report: &'a Mutex<MirrorReport>,
}

fn describe_block(path: &Path, height: u64, cause: impl ToString) -> ExportError {
    ExportError::InvalidBlock { path: path.to_string(), height, cause: cause.to_string() }
}

fn require(is_met: bool, path: &Path, message: &'static str) -> Result<(), ExportError> {
    if is_met { Ok(()) } else { Err(describe_file(path)(FormatError::Invalid(message))) }
}

impl MirrorVerification {
    /// Describes a check for a node with `anchor` and `retain_blocks`.
    pub fn new(chain: Arc<dyn Chain>, anchor: Anchor, retain_blocks: Option<u64>) -> Self {
        Self { chain, anchor, restore_anchor: None, retain_blocks, report: Mutex::default() }
    }

    /// Requires the mirror to also restore a node with `anchor`, which lacks what only the data
    /// directory has.
    #[must_use]
    pub fn restore_anchor(self, anchor: Anchor) -> Self {
        Self { restore_anchor: Some(anchor), ..self }
    }

    /// Returns the progress. Other threads may call it during [`MirrorVerification::run`].
    pub fn get_report(&self) -> MirrorReport {
        self.report.lock().clone()
    }

    /// Reads up to half of `memory_budget` ahead. Blocks, and so panics in an async task.
    pub fn run(
        &self,
        location: &Location,
        memory_budget: usize,
    ) -> Result<MirrorReport, ExportError> {
        let checker =
            Checker::open(self.chain.clone(), &self.anchor, location, memory_budget, &self.report)?;
        let (chain, reader, manifest) = (&*self.chain, &checker.reader, &checker.reader.manifest);
        let packs = checker.packs.iter().copied().chain(manifest.get_tail_pack());
        let pack_lengths = packs.map(|it| it.compute_length(manifest.header_length));
        *self.report.lock() = MirrorReport {
            tip: manifest.tip,
            first_body_height: manifest.first_body_height,
            snapshot_height: manifest.snapshots.last().map(|it| it.block.height),
            total_bytes: pack_lengths.chain(manifest.snapshots.iter().map(|it| it.length)).sum(),
            ..MirrorReport::default()
        };
        // The files that an export may remove are read first.
        let tail = self.run_check(|| checker.check_tail());
        let (old, recent) =
            checker.packs.split_at(checker.packs.len().saturating_sub(RECENT_PACK_COUNT));
        let check_pack = |pack: &Pack| self.run_check(|| checker.check_pack(*pack));
        let mut works = Vec::from_iter(recent.iter().rev().map(check_pack));
        for snapshot in &manifest.snapshots {
            self.run_check(|| checker.check_snapshot(location, snapshot));
        }
        works.extend(old.iter().map(check_pack));
        if let Some(works) = works.into_iter().collect::<Option<Vec<_>>>() {
            self.run_check(|| checker.check_manifest(works));
        }
        match tail.filter(|_| self.report.lock().failures.is_empty()) {
            Some(tail) => {
                let anchors = [&self.anchor].into_iter().chain(&self.restore_anchor);
                let (anchors, retain_blocks) = (anchors.cloned().collect(), self.retain_blocks);
                let config = RestoreConfig { anchors, retain_blocks };
                let read_hash = |height| match tail.get_hash(height) {
                    None => Ok(reader.read_header(height)?.map(|it| chain.hash_header(&it))),
                    hash => Ok(hash),
                };
                let defect = config.plan_restore(manifest, read_hash)?.defect;
                let mut report = self.report.lock();
                report.defect = report.defect.or(defect);
            }
            None if reader.is_outdated()? => self.report.lock().failures.push(
                "an export has changed the mirror meanwhile, and may have removed a file; verify it again"
                    .into(),
            ),
            None => {}
        }
        Ok(self.get_report())
    }

    fn run_check<T>(&self, check: impl FnOnce() -> Result<T, ExportError>) -> Option<T> {
        if self.report.lock().failures.len() >= MAX_FAILURE_COUNT {
            return None;
        }
        check().map_err(|error| self.report.lock().failures.push(error.to_string())).ok()
    }
}

impl<'a> Checker<'a> {
    fn open(
        chain: Arc<dyn Chain>,
        anchor: &'a Anchor,
        location: &Location,
        memory_budget: usize,
        report: &'a Mutex<MirrorReport>,
    ) -> Result<Self, ExportError> {
        let empty_manifest = create_manifest(&*chain);
        let reader = MirrorReader::open(location, empty_manifest.clone())?;
        let Manifest { genesis_hash, header_length, .. } = reader.manifest;
        require(reader.has_manifest(), &Manifest::PATH.into(), "it is missing")?;
        if (genesis_hash, header_length)
            != (empty_manifest.genesis_hash, empty_manifest.header_length)
        {
            return Err(ExportError::OtherChain { genesis_hash: chain.format_hash(&genesis_hash) });
        }
        Ok(Self { packs: reader.list_packs()?, chain, anchor, reader, memory_budget, report })
    }

    fn read_range(&self, path: &Path, range: Range<u64>) -> Result<Bytes, ExportError> {
        let bytes = self.reader.read_range(path, range)?;
        self.report.lock().read_bytes += bytes.len() as u64;
        Ok(bytes)
    }

    /// Returns the ancestors of the header at `height`, which follows a pack or genesis. Those of an
    /// unreadable pack are left out, since its own check fails.
    fn read_context(&self, height: u64) -> Context {
        let (chain, manifest) = (&*self.chain, &self.reader.manifest);
        let first_height = height.saturating_sub(chain.context_depth() as u64);
        let mut headers =
            if first_height == 0 { chain.genesis_header().to_vec() } else { Vec::new() };
        let earlier = &self.packs[..self.packs.partition_point(|it| it.last.height < height)];
        for pack in &earlier[earlier.partition_point(|it| it.last.height < first_height)..] {
            let heights = pack.first_height.max(first_height)..pack.last.height + 1;
            let range = pack.locate_headers(manifest.header_length, heights);
            match self.reader.read_range(&pack.path(), range) {
                Ok(bytes) => headers.extend(bytes),
                Err(_) => headers.clear(),
            }
        }
        let mut context = Context::default();
        for header in headers.chunks_exact(chain.header_length()) {
            let record =
                HeaderRecord { hash: BlockHash::default(), total_work: Work::ZERO, header };
            context.append_header(chain, 0, record).ok();
        }
        context.parent =
            Some((earlier.last().map_or(manifest.genesis_hash, |it| it.last.hash), Work::ZERO));
        context
    }

    /// Checks the `headers` of the file at `path`, and returns their hashes and their work.
    fn check_headers(
        &self,
        path: &Path,
        first_height: u64,
        headers: &[u8],
    ) -> Result<(Vec<BlockHash>, Work), ExportError> {
        let (chain, mut context) = (&*self.chain, self.read_context(first_height));
        let check_header = |header| {
            let hash = chain.hash_header(header);
            check_work(chain, header, &hash).map(|work| (hash, work))
        };
        let results: Vec<_> = headers.par_chunks(chain.header_length()).map(check_header).collect();
        let (mut hashes, mut total_work) = (Vec::new(), Work::ZERO);
        let heights = headers.chunks(chain.header_length()).zip(first_height..);
        for (result, (header, height)) in results.into_iter().zip(heights) {
            let describe = |cause| describe_block(path, height, cause);
            let (hash, work) = result.map_err(describe)?;
            total_work = total_work.saturating_add(work);
            let record = HeaderRecord { hash, total_work, header };
            context.append_header(chain, height, record).map_err(describe)?;
            if self.anchor.checkpoints.get(&height).is_some_and(|it| *it != hash) {
                if height <= self.reader.manifest.tip.height {
                    return Err(describe("the header contradicts the anchor's checkpoint".into()));
                }
                // The tail is unconfirmed, so an intact one may be of a branch that a reorg has replaced.
                self.report.lock().defect.get_or_insert(RestoreDefect::ReplacedTail { height });
            }
            hashes.push(hash);
        }
        Ok((hashes, total_work))
    }

    fn check_tail(&self) -> Result<TailHeaders, ExportError> {
        let headers = TailHeaders::read(&*self.chain, &self.reader)?;
        if let Some(tail) = self.reader.manifest.tail {
            self.check_headers(&tail.path(), tail.first_height, &headers.bytes)?;
        }
        if let Some(pack) = self.reader.manifest.get_tail_pack() {
            let is_in_tail = headers.get_hash(pack.last.height) == Some(pack.last.hash);
            require(is_in_tail, &Manifest::PATH.into(), "its tail_pack is of another branch")?;
            self.check_pack(pack)?;
        }
        Ok(headers)
    }

    /// Returns the work of its blocks.
    fn check_pack(&self, pack: Pack) -> Result<Work, ExportError> {
        let manifest = &self.reader.manifest;
        let (path, header_length) = (manifest.get_pack_path(pack), manifest.header_length);
        let headers = self.read_range(&path, pack.locate_headers(header_length, pack.heights()))?;
        let (hashes, work) = self.check_headers(&path, pack.first_height, &headers)?;
        let get_hash = |height| hashes[(height - pack.first_height) as usize];
        require(get_hash(pack.last.height) == pack.last.hash, &path, "it ends at another block")?;
        let skeleton = self.read_range(&path, pack.locate_skeleton(header_length))?;
        require(skeleton == pack.encode_skeleton(get_hash), &path, "its skeleton is corrupt")?;
        let bytes = self.read_range(&path, pack.locate_offsets(header_length, pack.heights()))?;
        let offsets = pack.decode_offsets(pack.heights(), &bytes).map_err(describe_file(&path))?;
        let lengths = pack.heights().map(|it| offsets.locate_bodies(it..it + 1).count());
        let is_intact = lengths.clone().all(|it| it <= self.chain.max_body_length())
            && bytes == Pack::encode_offsets(lengths.map(|it| it as u32))
            && offsets.locate_bodies(pack.heights()).end == u64::from(pack.body_length);
        require(is_intact, &path, "its offsets are corrupt")?;
        self.check_bodies(pack, headers, offsets.into()).map(|()| work)
    }

    fn check_bodies(
        &self,
        pack: Pack,
        headers: Bytes,
        offsets: Arc<BodyOffsets>,
    ) -> Result<(), ExportError> {
        let max_length = READ_LENGTH as usize + self.chain.max_body_length();
        let max_count = (self.memory_budget / 2 / max_length).clamp(1, MAX_READ_COUNT);
        let (mut start, mut tasks) =
            (pack.first_height.max(self.reader.manifest.first_body_height), VecDeque::new());
        for end in start + 1..=pack.last.height + 1 {
            let range = offsets.locate_bodies(start..end);
            if range.end - range.start < READ_LENGTH && end <= pack.last.height {
                continue;
            }
            if tasks.len() == max_count {
                tasks.pop_front().into_iter().try_for_each(|it| self.reader.wait_for_task(it))?;
            }
            self.report.lock().read_bytes += range.end - range.start;
            let (chain, headers, offsets) = (self.chain.clone(), headers.clone(), offsets.clone());
            let path = self.reader.manifest.get_pack_path(pack);
            let request = self.reader.request_range(path.clone(), range);
            tasks.push_back(self.reader.runtime().spawn(async move {
                let bytes = request.await?;
                let mut remainder = &bytes[..];
                let headers = headers.chunks(chain.header_length()).zip(pack.heights());
                headers
                    .skip((start - pack.first_height) as usize)
                    .take((end - start) as usize)
                    .try_for_each(|(header, height)| {
                        let body = remainder
                            .split_off(..offsets.locate_bodies(height..height + 1).count());
                        let result = body
                            .map(|body| chain.verify_body(height, header, body).map_err(|it| it.0));
                        let result = result.unwrap_or(Err("the file is truncated".into()));
                        result.map_err(|cause| describe_block(&path, height, cause))
                    })
            }));
            start = end;
        }
        tasks.into_iter().try_for_each(|it| self.reader.wait_for_task(it))
    }

    /// `works` has that of each pack.
    fn check_manifest(&self, works: Vec<Work>) -> Result<(), ExportError> {
        let (manifest, path) = (&self.reader.manifest, Manifest::PATH.into());
        let genesis_work = create_manifest(&*self.chain).total_work;
        let total_work = works.into_iter().fold(genesis_work, Work::saturating_add);
        require(total_work == manifest.total_work, &path, "its total_work is wrong")?;
        let is_valid = manifest.signatures.iter().all(|it| it.is_valid(manifest.genesis_hash))
            && manifest.snapshot_signatures.iter().all(|it| it.is_valid(manifest.genesis_hash));
        require(is_valid, &path, "a signature is corrupt")
    }

    fn check_snapshot(&self, location: &Location, snapshot: &Snapshot) -> Result<(), ExportError> {
        let (manifest, anchor) = (&self.reader.manifest, Anchor::default());
        let check_files = || {
            let header = self.reader.read_header(snapshot.block.height)?;
            let has_block =
                header.is_some_and(|it| self.chain.hash_header(&it) == snapshot.block.hash);
            let chain = Arc::new(SnapshotChain::new(manifest.genesis_hash, snapshot.block));
            let location = location.join(&snapshot.path());
            let nested = Checker::open(chain, &anchor, &location, self.memory_budget, self.report)?;
            let Manifest { tip, first_body_height, .. } = nested.reader.manifest;
            let is_listed = has_block && tip.hash.0 == snapshot.id && first_body_height == 1;
            require(is_listed, &Manifest::PATH.into(), "it describes another snapshot")?;
            let works = nested.packs.iter().map(|pack| nested.check_pack(*pack));
            nested.check_manifest(works.collect::<Result<_, _>>()?)
        };
        let describe = |cause| ExportError::InvalidSnapshot { path: snapshot.path().into(), cause };
        check_files().map_err(|error| describe(Box::new(error)))
    }
}
