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
use super::source::{Source, concatenate_headers};
use super::{ExportError, ExportReport, create_manifest};
use crate::block_stream::RangePlan;
use crate::cache_file::{SNAPSHOT_SIGNATURES_FILE_NAME, load_cache_file};
use crate::offline::export::list_trusted_snapshots;
use crate::offline::snapshot_files::SnapshotFile;
use crate::snapshot::{SnapshotChain, SnapshotHeader, find_received_snapshot};

/// The older one stays for a reader that started before the newer one existed.
pub(super) const RETAINED_COUNT: usize = 2;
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
        let source =
            Source::open(Arc::new(chain.clone()), path.into(), STORE_MEMORY_BUDGET).ok()?;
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

/// Adds the trusted snapshots of committed blocks that are among the mirror's highest, including one
/// that the node has received. A damaged one does not keep the others out.
pub(super) fn write_snapshots(
    (data_directory, anchor): (&Path, &Anchor),
    source: &Source,
    destination: &mut Destination,
    report: &Mutex<ExportReport>,
) -> Result<(), ExportError> {
    let genesis_hash = destination.manifest().genesis_hash;
    let mut trusted_ids = source
        .reader
        .read_store(|store| Ok(list_trusted_snapshots(store, anchor, data_directory)))?;
    let signed_ids = anchor.list_trusted_snapshots(genesis_hash, &load_signatures(source)?);
    let received = find_received_snapshot(data_directory).filter(|it| signed_ids.contains(&it.0));
    trusted_ids.extend(received.as_ref().map(|it| it.0));
    let received = received.and_then(|(id, path)| {
        let chunks = Chunks::open_store(id, SnapshotChain::new(genesis_hash, id.block), &path)?;
        Some((Ok(chunks), path))
    });
    let files = SnapshotFile::list_paths(data_directory).into_iter();
    let mut damage = None;
    for (chunks, path) in files.map(|path| (Chunks::open_file(&path), path)).chain(received) {
        match chunks.and_then(|it| add_snapshot(&it, &trusted_ids, source, destination, report)) {
            // The node has replaced it by a newer one.
            Err(ExportError::Io(_)) if !path.exists() => {}
            Err(ExportError::Io(cause)) => damage = Some(ExportError::Snapshot { path, cause }),
            result => result?,
        }
    }
    add_signatures(source, destination)?;
    let listed = destination.manifest().snapshots.iter();
    for id in listed.map(|it| SnapshotId { block: it.block, manifest_hash: it.id }) {
        if trusted_ids.contains(&id) && source.has_committed(id.block)? {
            report.lock().own_snapshot = Some(id);
        }
    }
    damage.map_or(Ok(()), Err)
}

fn load_signatures(source: &Source) -> Result<Vec<SnapshotSignature>, ExportError> {
    let name = SNAPSHOT_SIGNATURES_FILE_NAME;
    Ok(source.reader.read_store(|store| Ok(load_cache_file(store.get_directory(), name)))?)
}

/// Keeps the signatures of the listed snapshots, which may arrive after their export.
fn add_signatures(source: &Source, destination: &mut Destination) -> Result<(), ExportError> {
    let mut manifest = destination.manifest().clone();
    let mut signatures = load_signatures(source)?;
    signatures.append(&mut manifest.snapshot_signatures);
    signatures.retain(|signature| {
        let SnapshotId { block, manifest_hash } = signature.snapshot;
        manifest.snapshots.iter().any(|it| (it.block, it.id) == (block, manifest_hash))
            && signature.is_valid(manifest.genesis_hash)
    });
    signatures.sort_by_key(|it| (std::cmp::Reverse(it.snapshot), it.signer));
    signatures.dedup_by_key(|it| (it.snapshot, it.signer));
    signatures.truncate(Manifest::MAX_SIGNATURE_COUNT);
    destination.publish_manifest(Manifest { snapshot_signatures: signatures, ..manifest })
}

fn add_snapshot(
    chunks: &Chunks,
    trusted_ids: &[SnapshotId],
    source: &Source,
    destination: &mut Destination,
    report: &Mutex<ExportReport>,
) -> Result<(), ExportError> {
    let (SnapshotId { block, manifest_hash: id }, mut manifest) =
        (chunks.id, destination.manifest().clone());
    let index = manifest.snapshots.partition_point(|it| it.block.height < block.height);
    let later_snapshots = &manifest.snapshots[index..];
    if !trusted_ids.contains(&chunks.id)
        || later_snapshots.len() >= RETAINED_COUNT
        || later_snapshots.first().is_some_and(|it| it.block == block)
        || !source.has_committed(block)?
    {
        return Ok(());
    }
    let lengths = chunks.headers.iter().flat_map(|it| chunks.chain.parse_header(it).body_length);
    let snapshot = Snapshot { block, id, length: lengths.map(u64::from).sum() };
    write_chain(chunks, &snapshot, destination, report)?;
    manifest.snapshots.insert(index, snapshot);
    manifest.snapshots.drain(..manifest.snapshots.len().saturating_sub(RETAINED_COUNT));
    destination.publish_manifest(manifest)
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
        destination.wait_for_task(upload.start_completion())?;
        manifest.packs.push(pack);
        (manifest.tip, size) = (last, 0);
    }
    manifest.total_work = Work::from(last_height + 1);
    let path = format!("{}/{}", snapshot.path(), Manifest::PATH).into();
    destination.write_file(&path, manifest.encode())
}
