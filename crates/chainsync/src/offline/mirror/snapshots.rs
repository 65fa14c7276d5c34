//! Writes each of the node's snapshots as a nested mirror of its [`crate::SnapshotChain`].

use std::io;
use std::path::Path;
use std::sync::Arc;

use chainsync_core::wire::SnapshotSignature;
use chainsync_core::{Anchor, BlockId, Chain, SnapshotId, Work};
use chainsync_mirror::{Manifest, Pack, Snapshot};
use parking_lot::Mutex;

use super::destination::Destination;
use super::pack_plan::{BLOCK_SIZE, MAX_PACK_SIZE};
use super::pack_writer::load_bodies;
use super::publisher::Publisher;
use super::source::{Source, concatenate_headers};
use super::{ExportError, ExportReport, create_manifest};
use crate::block_stream::RangePlan;
use crate::offline::export::{
    find_contradicted_import, list_trusted_snapshots, load_snapshot_signatures,
};
use crate::offline::snapshot_files::SnapshotFile;
use crate::snapshot::{SnapshotChain, SnapshotHeader, find_received_snapshot};

/// The older one stays for a reader that started before the newer one existed.
const RETAINED_COUNT: usize = 2;
/// Covers one chunk at a time.
const STORE_MEMORY_BUDGET: usize = 64 << 20;

/// Returns the verified body at a height of a [`SnapshotChain`].
type BodyReader = Box<dyn Fn(u64) -> Result<Vec<u8>, ExportError>>;

/// A complete snapshot.
struct Chunks {
    id: SnapshotId,
    chain: SnapshotChain,
    /// From height 1.
    headers: Vec<SnapshotHeader>,
    read_body: BodyReader,
}

impl Chunks {
    fn open_file(path: &Path) -> Result<Self, ExportError> {
        let file = SnapshotFile::open(path)?;
        let (table, heights) = (&file.table, 1..=file.get_last_height());
        Ok(Self {
            id: table.manifest().to_snapshot_id(),
            chain: table.manifest().create_chain(),
            headers: heights.map(|height| table.encode_header(height)).collect(),
            read_body: Box::new(move |height| Ok(file.read_body(height)?)),
        })
    }

    /// Opens the store of a transfer. Returns `None` if it is incomplete, or being created or removed.
    fn open_store(id: SnapshotId, chain: SnapshotChain, path: &Path) -> Option<Self> {
        let (rules, anchor) = (Arc::new(chain.clone()), Anchor::default());
        let source = Source::open(rules, &anchor, path.into(), STORE_MEMORY_BUDGET).ok()?;
        let tip = Some(source.state.committed).filter(|it| it.hash.0 == id.manifest_hash)?;
        let records = source.read_headers(1..tip.height + 1).ok()?;
        let headers = concatenate_headers(&records).as_chunks().0.to_vec();
        let read_body = move |height| {
            let load = || {
                load_bodies(RangePlan::new(&source.reader, height, 1, usize::MAX)?, &source.reader)
            };
            let describe = |_| io::Error::other(format!("its chunk {} is unreadable", height - 1));
            Ok(load().map_err(describe)?.into())
        };
        Some(Self { id, chain, headers, read_body: Box::new(read_body) })
    }
}

/// The result of [`write_snapshots`].
#[derive(Debug)]
pub(super) struct WrittenSnapshots {
    /// The highest listed snapshot of a committed block that the node trusts.
    pub(super) trusted: Option<SnapshotId>,
    /// A damaged snapshot of the node, which does not keep the others out.
    pub(super) damage: Option<ExportError>,
    /// The result of [`find_contradicted_import`].
    pub(super) contradicted_height: Option<u64>,
}

/// Adds the trusted snapshots of committed blocks that are among the mirror's highest, including one
/// that the node has received. Each is published in one revision with its signatures.
pub(super) fn write_snapshots(
    (data_directory, anchor): (&Path, &Anchor),
    source: &Source,
    publisher: &mut Publisher,
    report: &Mutex<ExportReport>,
) -> Result<WrittenSnapshots, ExportError> {
    let Manifest { genesis_hash, snapshot_signatures, .. } = publisher.manifest().clone();
    // They are read once, since the node keeps only the newest ones.
    let mut signatures = source.reader.read_store(|store| Ok(load_snapshot_signatures(store)))?;
    let contradicted_height =
        source.reader.read_store(|it| Ok(find_contradicted_import(anchor, genesis_hash, it)))?;
    let mut trusted_ids = match contradicted_height {
        Some(_) => Vec::new(),
        None => list_trusted_snapshots(anchor, &signatures, data_directory),
    };
    trusted_ids.extend(anchor.list_trusted_snapshots(genesis_hash, &signatures));
    trusted_ids.extend(anchor.list_trusted_snapshots(genesis_hash, &snapshot_signatures));
    // A reader keeps two of each key, so those without a quorum could displace others.
    signatures.retain(|it| trusted_ids.contains(&it.snapshot));
    let received = find_received_snapshot(data_directory).filter(|it| trusted_ids.contains(&it.0));
    let received = received.and_then(|(id, path)| {
        let chunks = Chunks::open_store(id, SnapshotChain::new(genesis_hash, id.block), &path)?;
        Some((Ok(chunks), path))
    });
    // An open file stays readable while the node replaces it.
    let files = SnapshotFile::list_paths(data_directory).into_iter();
    let candidates = Vec::from_iter(files.map(|it| (Chunks::open_file(&it), it)).chain(received));
    let mut damage = None;
    for (chunks, path) in candidates {
        let result = chunks.and_then(|chunks| match trusted_ids.contains(&chunks.id) {
            true => add_snapshot(&chunks, &signatures, source, publisher, report),
            false => Ok(()),
        });
        match result {
            // The node has replaced it by a newer one.
            Err(ExportError::Io(_)) if matches!(path.try_exists(), Ok(false)) => {}
            Err(ExportError::Io(cause)) => damage = Some(ExportError::Snapshot { path, cause }),
            result => result?,
        }
    }
    // Signatures may arrive after the export of their snapshot.
    publisher
        .publish_manifest(merge_signatures(publisher.manifest().clone(), &signatures), source)?;
    let mut trusted = None;
    for id in publisher.manifest().snapshots.iter().map(Snapshot::to_snapshot_id) {
        if trusted_ids.contains(&id) && source.has_committed(id.block)? {
            trusted = Some(id);
        }
    }
    Ok(WrittenSnapshots { trusted, damage, contradicted_height })
}

/// Keeps the valid signatures of the listed snapshots, among those of `manifest` and `signatures`.
fn merge_signatures(manifest: Manifest, signatures: &[SnapshotSignature]) -> Manifest {
    let mut signatures = [signatures, &manifest.snapshot_signatures].concat();
    signatures.retain(|signature| {
        manifest.snapshots.iter().any(|it| it.to_snapshot_id() == signature.snapshot)
            && signature.is_valid(manifest.genesis_hash)
    });
    signatures.sort_by_key(|it| (std::cmp::Reverse(it.snapshot), it.signer));
    signatures.dedup_by_key(|it| (it.snapshot, it.signer));
    signatures.truncate(Manifest::MAX_SIGNATURE_COUNT);
    Manifest { snapshot_signatures: signatures, ..manifest }
}

fn add_snapshot(
    chunks: &Chunks,
    signatures: &[SnapshotSignature],
    source: &Source,
    publisher: &mut Publisher,
    report: &Mutex<ExportReport>,
) -> Result<(), ExportError> {
    let (SnapshotId { block, manifest_hash: id }, mut manifest) =
        (chunks.id, publisher.manifest().clone());
    let index = manifest.snapshots.partition_point(|it| it.block.height < block.height);
    let later_snapshots = &manifest.snapshots[index..];
    if later_snapshots.len() >= RETAINED_COUNT
        || later_snapshots.first().is_some_and(|it| it.block == block)
        || !source.has_committed(block)?
    {
        return Ok(());
    }
    let lengths = chunks.headers.iter().flat_map(|it| chunks.chain.parse_header(it).body_length);
    let snapshot = Snapshot { block, id, length: lengths.map(u64::from).sum() };
    write_chain(chunks, &snapshot, &publisher.destination, report)?;
    manifest.snapshots.insert(index, snapshot);
    if manifest.snapshots.len() > Manifest::MAX_SNAPSHOT_COUNT {
        // The lowest ones are those that the last complete export has left.
        manifest.snapshots.remove(Manifest::MAX_SNAPSHOT_COUNT - RETAINED_COUNT);
    }
    publisher.publish_manifest(merge_signatures(manifest, signatures), source)
}

/// Returns `manifest` with only its highest snapshots, the highest signed one, and `trusted`. Unless
/// this export `replaces_checkpoints`, it also keeps each one that those of an earlier one may need.
pub(super) fn remove_old_snapshots(
    mut manifest: Manifest,
    trusted: Option<SnapshotId>,
    replaces_checkpoints: bool,
) -> Manifest {
    let signed = manifest.snapshot_signatures.iter().map(|it| it.snapshot).max();
    let (min_height, body_height) = (find_retained_height(&manifest), manifest.first_body_height);
    manifest.snapshots.retain(|it| {
        it.block.height >= min_height
            || [signed, trusted].contains(&Some(it.to_snapshot_id()))
            || (!replaces_checkpoints && (2..=it.block.height + 1).contains(&body_height))
    });
    merge_signatures(manifest, &[])
}

/// Returns the height below which no export adds a snapshot to `manifest`. It never falls.
pub(super) fn find_retained_height(manifest: &Manifest) -> u64 {
    manifest.snapshots.iter().nth_back(RETAINED_COUNT - 1).map_or(0, |it| it.block.height)
}

/// The files depend only on the snapshot's id, so concurrent exports write the same ones.
fn write_chain(
    Chunks { chain, headers, read_body, .. }: &Chunks,
    snapshot: &Snapshot,
    destination: &Destination,
    report: &Mutex<ExportReport>,
) -> Result<(), ExportError> {
    let (mut manifest, last_height) = (create_manifest(chain), headers.len() as u64);
    let get_header = |height: u64| headers[height as usize - 1];
    let get_hash = |height| chain.hash_header(&get_header(height));
    let get_length = |height| chain.parse_header(&get_header(height)).body_length.unwrap_or(0);
    let mut size = 0;
    for height in 1..=last_height {
        size += u64::from(get_length(height)) + BLOCK_SIZE;
        if size < MAX_PACK_SIZE && height < last_height {
            continue;
        }
        let heights = manifest.tip.height + 1..height + 1;
        let last = BlockId { height, hash: get_hash(height) };
        let body_length = heights.clone().map(get_length).sum();
        let pack = Pack { first_height: heights.start, last, body_length };
        let path = format!("{}/{}", snapshot.path(), pack.path()).into();
        let mut upload =
            destination.start_upload(path, pack.compute_length(manifest.header_length));
        for height in heights.clone() {
            upload.write_bytes(read_body(height)?.into())?;
            report.lock().written_bytes += u64::from(get_length(height));
        }
        upload.write_bytes(heights.clone().flat_map(get_header).collect())?;
        upload.write_bytes(Pack::encode_offsets(heights.map(get_length)).into())?;
        upload.write_bytes(pack.encode_skeleton(get_hash).into())?;
        destination.reader.wait_for_task(upload.start_completion())?;
        manifest.packs.push(pack);
        (manifest.tip, size) = (last, 0);
    }
    manifest.total_work = Work::from(last_height + 1);
    let path = format!("{}/{}", snapshot.path(), Manifest::PATH).into();
    destination.write_file(&path, manifest.encode())
}
