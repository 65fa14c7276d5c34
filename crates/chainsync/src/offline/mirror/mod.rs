//! Writes or extends a mirror from the store of a running or stopped node. See
//! `docs/reference/mirror-format.md` and `journal/mirror-export.md`.

mod destination;
mod inventory;
mod pack_plan;
mod pack_writer;
mod publisher;
mod reader;
mod restore_plan;
mod snapshots;
mod source;
mod tail;
mod tail_pack;
mod verification;

use std::io;
use std::sync::Arc;

use chainsync_core::{Anchor, BlockId, Chain, SnapshotId};
use chainsync_mirror::{FormatError, Location, LocationError, Manifest};
use destination::Destination;
use pack_plan::PackPlanner;
use parking_lot::Mutex;
use publisher::Publisher;
use restore_plan::RestoreConfig;
pub use restore_plan::RestoreDefect;
use source::Source;
pub use verification::{MirrorReport, MirrorVerification};

use super::{OfflineError, StorePaths};

/// How often an export starts again because the node has pruned the mirror's first body.
const MAX_ATTEMPT_COUNT: usize = 8;

/// Why an export or a check of a mirror did not finish. An export leaves the mirror valid.
#[derive(Debug, thiserror::Error)]
#[non_exhaustive]
#[allow(missing_docs, reason = "each variant's message describes it and its fields")]
pub enum ExportError {
    #[error(transparent)]
    Offline(#[from] OfflineError),
    #[error(transparent)]
    Location(#[from] LocationError),
    #[error(transparent)]
    Io(#[from] io::Error),
    #[error("{0}")]
    Request(String),
    #[error("a web server's mirror is read-only; export to its directory, or to an s3:// URL")]
    ReadOnly,
    #[error("another export is writing to this mirror; run this one again when that has ended")]
    Concurrent,
    #[error(
        "the bucket's server ignores the conditions of a write, so two exports could corrupt the \
         mirror; export to a directory, and copy that"
    )]
    UnconditionalWrites,
    #[error(
        "the location has packs but no manifest.json, and they may be the only copy of old bodies; \
         put the manifest back, or export to a new location"
    )]
    LostManifest,
    #[error(
        "the mirror restores the blocks up to height {height}, and would not after the next step of \
         this export: {defect}; export from another node, or to a new location"
    )]
    Regression { height: u64, defect: RestoreDefect },
    #[error(
        "the mirror's file {path} is invalid: {cause}; restore it, or export to a new location"
    )]
    InvalidFile { path: String, cause: FormatError },
    #[error("the mirror's file {path} is invalid at height {height}: {cause}")]
    InvalidBlock { path: String, height: u64, cause: String },
    #[error("in {path}: {cause}")]
    InvalidSnapshot { path: String, cause: Box<Self> },
    #[error(
        "the mirror is of another chain, with genesis {genesis_hash}; export to a new location"
    )]
    OtherChain { genesis_hash: String },
    #[error(
        "the mirror has another block at height {height} than the node has committed, as after a \
         rewind; a mirror's blocks are never replaced, so export to a new location"
    )]
    OtherBranch { height: u64 },
    #[error(
        "the mirror needs the body at height {height} next, and the node has bodies only from height \
         {first_body_height}; export from an archive, or wait if this node is fetching old bodies"
    )]
    Pruned { height: u64, first_body_height: u64 },
    #[error(
        "the node's block at height {height} is corrupt or missing; `chainsync verify` lists the \
         damage, and a running node repairs it"
    )]
    Damaged { height: u64 },
    #[error("the blocks are exported, but not the snapshot {}: {cause}; delete it", path.display())]
    Snapshot { path: std::path::PathBuf, cause: io::Error },
}

/// Settings of a [`MirrorExport`].
#[derive(Clone, Copy, Debug)]
pub struct ExportOptions {
    /// Limits the blocks that are read ahead. Default: 2 GB.
    pub memory_budget: usize,
    /// Whether a new mirror may lack the bodies that the node has pruned. Default: `false`.
    pub allows_pruned_start: bool,
    /// The size at which a pack is complete, where each block counts 2 KiB besides its body.
    /// Default, and maximum: 512 MiB.
    pub pack_size: u64,
}

impl Default for ExportOptions {
    fn default() -> Self {
        let pack_size = pack_plan::MAX_PACK_SIZE;
        Self { memory_budget: 2_000_000_000, allows_pruned_start: false, pack_size }
    }
}

/// The result of a [`MirrorExport`], or its progress so far.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct ExportReport {
    /// The mirror's height before the export.
    pub start_height: u64,
    /// The node's committed block at the start. It is the last one that the anchor or its signers cover.
    pub committed: BlockId,
    /// The node's commits above that block, which are left out.
    pub unsigned_count: u64,
    /// The highest block that was written, or that the mirror had.
    pub written_height: u64,
    /// The mirror's lowest body.
    pub first_body_height: u64,
    /// The length of the written files.
    pub written_bytes: u64,
    /// The height of the mirror's highest snapshot.
    pub snapshot_height: Option<u64>,
    /// The highest snapshot of the mirror that the node trusts.
    pub own_snapshot: Option<SnapshotId>,
    /// Whether a restore with the node's anchor needs [`ExportReport::create_checkpoints`].
    pub needs_checkpoints: bool,
    /// Why the mirror and those checkpoints do not restore the node.
    pub defect: Option<RestoreDefect>,
}

impl ExportReport {
    /// Whether the mirror alone, with [`ExportReport::create_checkpoints`] in the node's anchor, brings
    /// an empty node to its last block.
    pub fn is_restorable(&self) -> bool {
        self.defect.is_none()
    }

    /// Returns the mirror's last block and its snapshot, unless the node is behind the mirror.
    pub fn create_checkpoints(&self) -> Anchor {
        let mut anchor = Anchor::default();
        if self.committed.height == self.written_height && self.written_height > 0 {
            anchor.checkpoints.insert(self.committed.height, self.committed.hash);
            if let Some(SnapshotId { block, manifest_hash }) = self.own_snapshot {
                anchor.checkpoints.insert(block.height, block.hash);
                anchor.snapshots.insert(block.height, manifest_hash);
            }
        }
        anchor
    }
}

/// Copies a node's committed blocks, signatures and snapshots to a mirror. Takes no lock on the store.
#[derive(Debug)]
pub struct MirrorExport<'a> {
    chain: Arc<dyn Chain>,
    paths: StorePaths<'a>,
    options: ExportOptions,
    anchor: Anchor,
    /// That of a restore, if it differs from `anchor`.
    restore_anchor: Option<Anchor>,
    retain_blocks: Option<u64>,
    confirmation_depth: u64,
    report: Mutex<ExportReport>,
}

impl<'a> MirrorExport<'a> {
    /// Describes an export of the store at `paths`.
    pub fn new(
        chain: Arc<dyn Chain>,
        paths: impl Into<StorePaths<'a>>,
        options: ExportOptions,
    ) -> Self {
        Self {
            chain,
            paths: paths.into(),
            options,
            anchor: Anchor::default(),
            restore_anchor: None,
            retain_blocks: Some(0),
            confirmation_depth: 0,
            report: Mutex::default(),
        }
    }

    /// Sets the node's anchor. If that has signers, only the blocks and snapshots that it or their
    /// quorum covers are exported: a signer's own commits may be forged, and an executor may have diverged.
    #[must_use]
    pub fn anchor(self, anchor: Anchor) -> Self {
        Self { anchor, ..self }
    }

    /// Describes a restore that the mirror must also allow. Its `anchor` lacks what only the data
    /// directory has. By default it has the node's anchor, and retains no body.
    #[must_use]
    pub fn restore_config(self, anchor: Anchor, retain_blocks: Option<u64>) -> Self {
        Self { restore_anchor: Some(anchor), retain_blocks, ..self }
    }

    /// Sets the node's `confirmation_depth`. Without signers, the export then includes the uncommitted
    /// bodies that a restore by the work rule needs. By default it includes none.
    #[must_use]
    pub fn confirmation_depth(self, confirmation_depth: u64) -> Self {
        Self { confirmation_depth, ..self }
    }

    /// Returns the progress. Other threads may call it during [`MirrorExport::run`].
    pub fn get_report(&self) -> ExportReport {
        *self.report.lock()
    }

    /// Adds what the mirror at `location` lacks. Blocks, and so panics in an async task.
    pub fn run(&self, location: &Location) -> Result<ExportReport, ExportError> {
        self.run_and_save_checkpoints(location, |_| Ok(()))
    }

    /// Like [`MirrorExport::run`], and passes [`ExportReport::create_checkpoints`] to `save_checkpoints`
    /// before it unlists a snapshot that those of an earlier export name.
    pub fn run_and_save_checkpoints(
        &self,
        location: &Location,
        save_checkpoints: impl FnOnce(&Anchor) -> io::Result<()>,
    ) -> Result<ExportReport, ExportError> {
        let source = self.open_source()?;
        let destination = Destination::open(location, create_manifest(&*self.chain))?;
        self.check_mirror(&source, &destination)?;
        inventory::remove_unlisted_files(&destination, &*self.chain)?;
        let start_height = destination.manifest().tip.height;
        *self.report.lock() =
            ExportReport { start_height, written_height: start_height, ..Default::default() };
        let anchors =
            [self.anchor.clone()].into_iter().chain(self.restore_anchor.clone()).collect();
        let config = RestoreConfig { anchors, retain_blocks: self.retain_blocks };
        // After a fall of the difficulty, the depth takes more blocks.
        let body_count = if self.anchor.signers.is_empty() {
            self.confirmation_depth.saturating_mul(2)
        } else {
            0
        };
        let mut publisher = Publisher::new(self.chain.clone(), destination, config, body_count)?;
        let source = self.write_blocks(source, &mut publisher)?;
        let node = (self.paths.data_directory, &self.anchor);
        let written = snapshots::write_snapshots(node, &source, &mut publisher, &self.report)?;

        let mut report = ExportReport { own_snapshot: written.trusted, ..self.get_report() };
        let checkpoints = report.create_checkpoints();
        save_checkpoints(&checkpoints)?;
        let config = publisher.config.clone();
        publisher.config.add_checkpoints(&checkpoints);
        let manifest = publisher.manifest().clone();
        let replaces_checkpoints = !checkpoints.snapshots.is_empty()
            && publisher.plan_restore(&publisher.config, &source)?.height == manifest.tip.height;
        let manifest =
            snapshots::remove_old_snapshots(manifest, written.trusted, replaces_checkpoints);
        publisher.publish_manifest(manifest, &source)?;
        written.damage.map_or(Ok(()), Err)?;
        inventory::check_listed_files(&publisher.destination.reader)?;

        let left_out = RestoreDefect::LeftOut { count: source.unsigned_count };
        report.defect = (written.contradicted_height)
            .map(|height| RestoreDefect::SnapshotContradicted { height })
            .or(publisher.plan_restore(&publisher.config, &source)?.defect)
            .or((!source.is_complete()).then_some(left_out));
        report.needs_checkpoints = publisher.plan_restore(&config, &source)?.defect.is_some();
        report.unsigned_count = source.unsigned_count;
        report.first_body_height = publisher.manifest().first_body_height;
        report.snapshot_height = publisher.manifest().snapshots.last().map(|it| it.block.height);
        *self.report.lock() = report;
        Ok(report)
    }

    fn open_source(&self) -> Result<Source, ExportError> {
        Source::open(self.chain.clone(), &self.anchor, self.paths, self.options.memory_budget)
    }

    /// Returns the source of the last attempt.
    fn write_blocks(
        &self,
        mut source: Source,
        publisher: &mut Publisher,
    ) -> Result<Source, ExportError> {
        for remaining_count in (0..MAX_ATTEMPT_COUNT).rev() {
            self.report.lock().committed = source.state.committed;
            let height = match self.write_packs(&source, publisher) {
                Err(ExportError::Damaged { height }) => height,
                Err(error) => return Err(error),
                Ok(()) => break,
            };
            let old_first_height = source.get_first_body_height();
            source = self.open_source()?;
            if remaining_count == 0
                || !(old_first_height..source.get_first_body_height()).contains(&height)
            {
                return Err(ExportError::Damaged { height });
            }
            self.check_mirror(&source, &publisher.destination)?;
        }
        Ok(source)
    }

    /// Fails unless the mirror's chain is a prefix of the node's, or the reverse.
    fn check_mirror(&self, source: &Source, destination: &Destination) -> Result<(), ExportError> {
        let (manifest, committed) = (destination.manifest(), source.state.committed);
        if manifest.genesis_hash != create_manifest(&*self.chain).genesis_hash {
            let genesis_hash = self.chain.format_hash(&manifest.genesis_hash);
            return Err(ExportError::OtherChain { genesis_hash });
        }
        if manifest.header_length as usize != self.chain.header_length() {
            let cause = FormatError::Invalid("header_length is not that of the chain");
            return Err(ExportError::InvalidFile { path: Manifest::PATH.into(), cause });
        }
        let is_same_branch = match manifest.tip.height <= committed.height {
            true => source.has_committed(manifest.tip)?,
            false => destination
                .reader
                .read_header(committed.height)?
                .is_none_or(|header| self.chain.hash_header(&header) == committed.hash),
        };
        let height = manifest.tip.height.min(committed.height);
        if is_same_branch { Ok(()) } else { Err(ExportError::OtherBranch { height }) }
    }

    /// While a pack is written, the previous one is completed and the next one is planned.
    fn write_packs(&self, source: &Source, publisher: &mut Publisher) -> Result<(), ExportError> {
        let mut planner = PackPlanner::new(source, publisher.manifest(), &self.options)?;
        // Creates the manifest before any pack, or else adds what is newer without a new block.
        if !publisher.destination.reader.has_manifest()
            || publisher.manifest().tip == source.state.committed
        {
            publisher.publish_blocks(publisher.manifest().clone(), source)?;
        }
        let mut previous: Option<pack_writer::WrittenPack> = None;
        let mut next_plan = planner.plan_pack(&publisher.destination);
        loop {
            let destination = &publisher.destination;
            let result;
            (result, next_plan) = std::thread::scope(|scope| {
                let Ok(Some(plan)) = next_plan else { return (next_plan.map(|_| None), Ok(None)) };
                let planning = scope.spawn(|| planner.plan_pack(destination));
                let result = pack_writer::write_pack(plan, source, destination, &self.report);
                (
                    result.map(Some),
                    planning.join().unwrap_or_else(|it| std::panic::resume_unwind(it)),
                )
            });
            if let Some(written) = previous {
                publisher.publish_pack(written, source)?;
            }
            previous = result?;
            if previous.is_none() {
                return Ok(());
            }
        }
    }
}

/// Returns the manifest of an empty mirror.
fn create_manifest(chain: &dyn Chain) -> Manifest {
    let genesis = chainsync_store::Genesis::from_chain(chain);
    Manifest {
        format: Manifest::FORMAT,
        revision: 0,
        tip: genesis.to_block_id(),
        total_work: genesis.work,
        genesis_hash: genesis.hash,
        header_length: genesis.header.len() as u32,
        first_body_height: 1,
        tail: None,
        tail_pack: None,
        signatures: Vec::new(),
        snapshots: Vec::new(),
        snapshot_signatures: Vec::new(),
        catalogs: Vec::new(),
        packs: Vec::new(),
    }
}
