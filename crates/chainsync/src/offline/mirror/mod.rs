//! Writes or extends a mirror from the store of a running or stopped node. See
//! `docs/reference/mirror-format.md` and `journal/mirror-export.md`.

mod destination;
mod pack_plan;
mod pack_writer;
mod snapshots;
mod source;

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;

use chainsync_core::{Anchor, BlockId, BlockSignature, Chain, CommitState, SnapshotId, Work};
use chainsync_mirror::{Catalog, FormatError, Location, LocationError, Manifest, Pack, Tail};
use destination::Destination;
use pack_plan::PackPlanner;
use parking_lot::Mutex;
use source::Source;

use super::{OfflineError, StorePaths};

/// The manifest keeps this many packs after a new catalog. It exceeds the number that may be merged.
const MIN_LISTED_PACK_COUNT: usize = 64;
/// How often an export starts again because the node has pruned the mirror's first body.
const MAX_ATTEMPT_COUNT: usize = 8;

/// Why an export did not finish. The mirror is still valid.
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
        "the mirror's file {path} is invalid: {cause}; restore it, or export to a new location"
    )]
    InvalidFile { path: String, cause: FormatError },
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
    /// The node's committed block at the start. With signers, the last one that they or the anchor cover.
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
    /// The highest snapshot that both the node and the mirror have. Its id is not read from the mirror.
    pub own_snapshot: Option<SnapshotId>,
}

impl ExportReport {
    /// Whether the mirror alone can bring an empty executor to its last block: it has every body, or
    /// every body above a snapshot.
    pub fn is_restorable(&self) -> bool {
        self.first_body_height <= self.snapshot_height.unwrap_or(0) + 1
    }
}

/// Copies a node's committed blocks, signatures and snapshots to a mirror. Takes no lock on the store.
#[derive(Debug)]
pub struct MirrorExport<'a> {
    chain: Arc<dyn Chain>,
    paths: StorePaths<'a>,
    options: ExportOptions,
    anchor: Anchor,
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
            report: Mutex::default(),
        }
    }

    /// Sets the node's anchor. If that has signers, only the blocks and snapshots that it or their
    /// quorum covers are exported: a signer's own commits may be forged, and an executor may have diverged.
    #[must_use]
    pub fn anchor(self, anchor: Anchor) -> Self {
        Self { anchor, ..self }
    }

    /// Returns the progress. Other threads may call it during [`MirrorExport::run`].
    pub fn get_report(&self) -> ExportReport {
        *self.report.lock()
    }

    /// Adds what the mirror at `location` lacks. Blocks, and so panics in an async task.
    pub fn run(&self, location: &Location) -> Result<ExportReport, ExportError> {
        let mut source = self.open_source()?;
        let mut destination = Destination::open(location, create_manifest(&*self.chain))?;
        self.check_mirror(&source, &destination)?;
        destination.remove_unlisted_files()?;
        let start_height = destination.manifest().tip.height;
        *self.report.lock() =
            ExportReport { start_height, written_height: start_height, ..Default::default() };
        for remaining_count in (0..MAX_ATTEMPT_COUNT).rev() {
            self.report.lock().committed = source.state.committed;
            let height = match self.write_packs(&source, &mut destination) {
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
            self.check_mirror(&source, &destination)?;
        }
        if destination.manifest().tip == source.state.committed {
            self.write_tail(&source, &mut destination)?;
        }
        snapshots::write_snapshots(
            (self.paths.data_directory, &self.anchor),
            &source,
            &mut destination,
            &self.report,
        )?;
        let (mut report, manifest) = (self.report.lock(), destination.manifest());
        report.unsigned_count = source.unsigned_count;
        report.first_body_height = manifest.first_body_height;
        report.snapshot_height = manifest.snapshots.last().map(|it| it.block.height);
        Ok(*report)
    }

    fn open_source(&self) -> Result<Source, ExportError> {
        let mut source = Source::open(self.chain.clone(), self.paths, self.options.memory_budget)?;
        if !self.anchor.signers.is_empty() {
            source.limit_to_signed_blocks(&self.anchor)?;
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
        let is_same_branch = match manifest.tip.height <= committed.height {
            true => source.has_committed(manifest.tip)?,
            false => destination
                .read_header(committed.height)?
                .is_none_or(|header| self.chain.hash_header(&header) == committed.hash),
        };
        let height = manifest.tip.height.min(committed.height);
        if is_same_branch { Ok(()) } else { Err(ExportError::OtherBranch { height }) }
    }

    /// While a pack is written, the previous one is completed and the next one is planned.
    fn write_packs(
        &self,
        source: &Source,
        destination: &mut Destination,
    ) -> Result<(), ExportError> {
        let mut planner = PackPlanner::new(source, destination.manifest(), &self.options)?;
        let mut previous: Option<pack_writer::WrittenPack> = None;
        let mut next_plan = planner.plan_pack(destination);
        loop {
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
                destination.wait_for_task(written.completion)?;
                publish_pack(destination, written.pack, written.total_work, written.has_bodies)?;
            }
            previous = result?;
            if previous.is_none() {
                return Ok(());
            }
        }
    }

    /// Publishes the uncommitted headers and the signatures, by which a reader can commit the tip.
    fn write_tail(
        &self,
        source: &Source,
        destination: &mut Destination,
    ) -> Result<(), ExportError> {
        let (mut manifest, records) = (destination.manifest().clone(), source.read_tail()?);
        let first_height = manifest.tip.height + 1;
        if let Some(last_record) = records.iter().last().filter(|_| manifest.tail.is_none()) {
            let height = manifest.tip.height + records.len() as u64;
            let last = BlockId { height, hash: last_record.hash };
            let tail = Tail { first_height, last, total_work: last_record.total_work };
            destination.write_file(&tail.path(), source::concatenate_headers(&records))?;
            manifest.tail = Some(tail);
        }
        let mut newest_signatures = BTreeMap::new();
        let mut signatures = [&manifest.signatures[..], &source.state.signatures].concat();
        signatures.sort_by_key(|it| it.block.height);
        for signature in signatures.into_iter().filter(|it| it.is_valid(manifest.genesis_hash)) {
            let BlockSignature { signer, block, .. } = signature;
            let is_on_chain = match block.height.checked_sub(first_height) {
                Some(index) => {
                    manifest.tail.is_some_and(|it| block.height <= it.last.height)
                        && records
                            .iter()
                            .nth(index as usize)
                            .is_some_and(|it| it.hash == block.hash)
                }
                None => source.has_committed(block)?,
            };
            newest_signatures.extend(is_on_chain.then_some((signer, signature)));
        }
        // The keys that were removed from the anchor have the lowest signatures.
        manifest.signatures = newest_signatures.into_values().collect();
        manifest.signatures.sort_by_key(|it| std::cmp::Reverse(it.block.height));
        manifest.signatures.truncate(2 * CommitState::MAX_SIGNATURES);
        destination.publish_manifest(manifest)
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
        signatures: Vec::new(),
        snapshots: Vec::new(),
        snapshot_signatures: Vec::new(),
        catalogs: Vec::new(),
        packs: Vec::new(),
    }
}

/// Lists the durable `pack` in place of those that it includes.
fn publish_pack(
    destination: &mut Destination,
    pack: Pack,
    total_work: Work,
    has_bodies: bool,
) -> Result<(), ExportError> {
    let mut manifest = destination.manifest().clone();
    if manifest.packs.len() >= Catalog::MAX_PACK_COUNT + MIN_LISTED_PACK_COUNT {
        // It looks only at the heights of the manifest's own packs.
        destination.remove_unlisted_files()?;
        let packs: Vec<Pack> = manifest.packs.drain(..Catalog::MAX_PACK_COUNT).collect();
        let catalog =
            Catalog { first_height: packs[0].first_height, last: packs[packs.len() - 1].last };
        destination.write_file(&catalog.path(), Catalog::encode_packs(&packs))?;
        manifest.catalogs.push(catalog);
    }
    manifest.packs.retain(|it| it.first_height < pack.first_height);
    manifest.packs.push(pack);
    (manifest.tip, manifest.total_work, manifest.tail) = (pack.last, total_work, None);
    if !has_bodies {
        manifest.first_body_height = pack.last.height + 1;
    }
    destination.publish_manifest(manifest)
}
