//! Writes each of the node's snapshots as a nested mirror of its [`crate::SnapshotChain`].

use std::io;
use std::path::Path;

use chainsync_core::wire::SnapshotSignature;
use chainsync_core::{Anchor, BlockId, SnapshotId, Work};
use chainsync_mirror::{Manifest, Pack, Snapshot};
use parking_lot::Mutex;

use super::destination::Destination;
use super::pack_plan::{BLOCK_SIZE, MAX_PACK_SIZE};
use super::source::Source;
use super::{ExportError, ExportReport, create_manifest};
use crate::cache_file::{SNAPSHOT_SIGNATURES_FILE_NAME, load_cache_file};
use crate::offline::export::list_trusted_snapshots;
use crate::offline::snapshot_files::SnapshotFile;

/// The older one stays for a reader that started before the newer one existed.
pub(super) const RETAINED_COUNT: usize = 2;

/// Adds the trusted snapshots of committed blocks that are among the mirror's highest. A damaged one does not
/// keep the others out.
pub(super) fn write_snapshots(
    (data_directory, anchor): (&Path, &Anchor),
    source: &Source,
    destination: &mut Destination,
    report: &Mutex<ExportReport>,
) -> Result<(), ExportError> {
    let trusted_ids = source
        .reader
        .read_store(|store| Ok(list_trusted_snapshots(store, anchor, data_directory)))?;
    let mut damage = None;
    for path in SnapshotFile::list_paths(data_directory) {
        match add_snapshot(&path, &trusted_ids, source, destination, report) {
            // The node has replaced it by a newer one.
            Err(ExportError::Io(error)) if error.kind() == io::ErrorKind::NotFound => {}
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

/// Keeps the signatures of the listed snapshots, which may arrive after their export.
fn add_signatures(source: &Source, destination: &mut Destination) -> Result<(), ExportError> {
    let mut manifest = destination.manifest().clone();
    let mut signatures = source.reader.read_store(|store| {
        Ok(load_cache_file::<SnapshotSignature>(
            store.get_directory(),
            SNAPSHOT_SIGNATURES_FILE_NAME,
        ))
    })?;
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
    path: &Path,
    trusted_ids: &[SnapshotId],
    source: &Source,
    destination: &mut Destination,
    report: &Mutex<ExportReport>,
) -> Result<(), ExportError> {
    let (file, mut manifest) = (SnapshotFile::open(path)?, destination.manifest().clone());
    let description = file.table.manifest();
    let (block, id) = (description.block, description.compute_id());
    let index = manifest.snapshots.partition_point(|it| it.block.height < block.height);
    let later_snapshots = &manifest.snapshots[index..];
    if !trusted_ids.contains(&description.to_snapshot_id())
        || later_snapshots.len() >= RETAINED_COUNT
        || later_snapshots.first().is_some_and(|it| it.block == block)
        || !source.has_committed(block)?
    {
        return Ok(());
    }
    let snapshot = Snapshot { block, id, length: description.byte_count };
    write_chain(&file, &snapshot, destination, report)?;
    manifest.snapshots.insert(index, snapshot);
    manifest.snapshots.drain(..manifest.snapshots.len().saturating_sub(RETAINED_COUNT));
    destination.publish_manifest(manifest)
}

/// The files depend only on the snapshot's id, so concurrent exports write the same ones.
fn write_chain(
    file: &SnapshotFile,
    snapshot: &Snapshot,
    destination: &Destination,
    report: &Mutex<ExportReport>,
) -> Result<(), ExportError> {
    let (table, last_height) = (&file.table, file.get_last_height());
    let mut manifest = create_manifest(&table.manifest().create_chain());
    let get_length = |height| table.get_body_length(height) as u32;
    let mut size = 0;
    for height in 1..=last_height {
        size += u64::from(get_length(height)) + BLOCK_SIZE;
        if size < MAX_PACK_SIZE && height < last_height {
            continue;
        }
        let heights = manifest.tip.height + 1..height + 1;
        let last = BlockId { height, hash: table.hashes()[height as usize] };
        let body_length = heights.clone().map(get_length).sum();
        let pack = Pack { first_height: heights.start, last, body_length };
        let path = format!("{}/{}", snapshot.path(), pack.path()).into();
        let mut upload =
            destination.start_upload(path, pack.compute_length(manifest.header_length));
        for height in heights.clone() {
            upload.write_bytes(file.read_body(height)?.into())?;
            report.lock().written_bytes += u64::from(get_length(height));
        }
        upload.write_bytes(heights.clone().flat_map(|it| table.encode_header(it)).collect())?;
        upload.write_bytes(Pack::encode_offsets(heights.map(get_length)).into())?;
        upload.write_bytes(pack.encode_skeleton(|it| table.hashes()[it as usize]).into())?;
        destination.wait_for_task(upload.start_completion())?;
        manifest.packs.push(pack);
        (manifest.tip, size) = (last, 0);
    }
    manifest.total_work = Work::from(last_height + 1);
    let path = format!("{}/{}", snapshot.path(), Manifest::PATH).into();
    destination.write_file(&path, manifest.encode())
}
