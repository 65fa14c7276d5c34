//! Creation of a new store and recovery of an existing one, in constant time.

use std::io::{self, ErrorKind};
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;

use chainsync_core::{ChainRecord, CommitState, LogId, StorageError};
use parking_lot::Mutex;

use crate::body_checksums::BodyChecksums;
use crate::body_index::{BodyIndex, INDEX_FILE};
use crate::commit_record::CommitRecord;
use crate::directory::{Directory, run_operation};
use crate::error::allow_missing;
use crate::fs::{DirectoryLock, OpenMode};
use crate::header_links::HeaderLinks;
use crate::headers::Headers;
use crate::overflow_file::load_lists;
use crate::segments::{PendingManifest, SEGMENT_DIRECTORY, Segments, open_directories};
use crate::spools::SPOOL_DIRECTORY;
use crate::store::Shared;
use crate::{Access, Genesis, OpenError, Options, PinnedDirectory, format_1, is_disk_full};

pub(crate) const COMMIT_FILE: &str = "commit";
/// The commit file until creation finishes. It marks the other files as incomplete.
const NEW_COMMIT_FILE: &str = "commit.new";
/// Bounds the delay of a start on a full disk. The background thread moves further segments.
const MAX_MOVED_SEGMENT_COUNT: usize = 4;

/// The data directory and its lock, which every reopened store shares.
#[derive(Debug)]
pub(crate) struct LockedDirectory {
    pub(crate) pinned: PinnedDirectory,
    /// See [`crate::Store::get_reserved_bytes`].
    pub(crate) reserved_bytes: Arc<AtomicU64>,
    _lock: Option<DirectoryLock>,
}

impl LockedDirectory {
    /// With [`Access::ReadWrite`], also creates a missing directory or store.
    pub(crate) fn open(
        path: &Path,
        genesis: &Genesis,
        options: &Options,
    ) -> Result<Self, OpenError> {
        let path = run_operation("resolve", path, || std::path::absolute(path))?;
        let root = Directory::new(options.file_system.clone(), &path);
        let is_writable = options.access == Access::ReadWrite;
        if is_writable && allow_missing(root.list())?.is_none() {
            root.create()?;
        }
        let lock = || {
            let pinned = PinnedDirectory::open(&*options.file_system, &path)?;
            let lock = (options.access != Access::Snapshot)
                .then(|| pinned.file_system.lock_directory(&path, is_writable));
            Ok(Self { _lock: lock.transpose()?, pinned, reserved_bytes: Arc::default() })
        };
        let directory = run_operation("lock", &path, lock).map_err(|error| match error.kind() {
            ErrorKind::WouldBlock => OpenError::Locked { directory: path },
            ErrorKind::NotFound => OpenError::Missing { directory: path },
            _ => error.into(),
        })?;
        let root = directory.create_root();
        if is_writable
            && allow_missing(root.open_file(COMMIT_FILE, OpenMode::Read, false))?.is_none()
        {
            create_store(&root, genesis)?;
        }
        Ok(directory)
    }

    fn create_root(&self) -> Directory {
        Directory::new(self.pinned.file_system.clone(), &self.pinned.path)
    }
}

pub(crate) fn open_store(
    directory: Arc<LockedDirectory>,
    genesis: &Genesis,
    options: &Options,
) -> Result<Shared, OpenError> {
    let (root, path) = (directory.create_root(), directory.pinned.path.clone());
    let is_writable = options.access == Access::ReadWrite;
    let mode = if is_writable { OpenMode::Write } else { OpenMode::Read };
    let Some(commit_file) = allow_missing(root.open_file(COMMIT_FILE, mode, false))? else {
        return Err(OpenError::Missing { directory: path });
    };
    if is_writable {
        commit_file.revalidate_cache()?;
    }
    let (mut record, old_evidence) = CommitRecord::read(&commit_file, &path)?;
    if record.genesis_hash != genesis.hash {
        let [actual, expected] =
            [record.genesis_hash, genesis.hash].map(|hash| format!("{hash:?}"));
        return Err(OpenError::WrongChain { directory: path, actual, expected });
    }
    load_lists(&root, &mut record)?;
    let opened_header_count = record.header_count;
    if options.access == Access::Snapshot {
        record.header_count = record.state.committed.height + 1;
    }
    let index_file = root.open_repairable_file(INDEX_FILE, mode)?;
    if is_writable {
        index_file.revalidate_cache()?;
    }
    let mut headers = Headers::open(&root, mode, genesis.header.len(), record.header_count)?;
    headers.queue_budget.clone_from(&options.header_queue);
    let (directories, manifest) = open_directories(&root, options, record.segments.end)?;
    let reserved_bytes = directory.reserved_bytes.clone();
    let shared = Shared {
        headers,
        index: BodyIndex::open(index_file)?,
        checksums: if is_writable && options.body_checksums {
            BodyChecksums::open(&root)?
        } else {
            BodyChecksums::default()
        },
        segments: Segments::new(directories, options, &record.segments, reserved_bytes),
        pruner: Mutex::default(),
        staging_quota: u64::MAX.into(),
        poison: root.poison.clone(),
        root: root.clone(),
        commit_file: Mutex::new(commit_file),
        synced_first_segment: record.segments.start.into(),
        record: Mutex::new(record),
        links: HeaderLinks::new(genesis.parent_offset),
        opened_header_count,
        is_writable,
        directory,
    };
    if let Some(evidence) = old_evidence {
        format_1::convert_state(&shared, evidence)?;
    }
    if !is_writable {
        let message = format!("data directory {path:?} is open with access {:?}", options.access);
        root.poison.set(&io::Error::new(ErrorKind::ReadOnlyFilesystem, message));
        return Ok(shared);
    }
    reconcile_headers(&shared)?;
    if let Err(error) = recover_store(&shared, &root, genesis, manifest) {
        root.poison.set(&error);
        if !is_disk_full(&error) {
            return Err(error.into());
        }
    }
    Ok(shared)
}

/// Adapts the record to a main log that has lost its last headers, or is of a replaced branch.
fn reconcile_headers(shared: &Shared) -> io::Result<()> {
    let (mut record, headers) = (shared.get_record(), &shared.headers);
    let (committed, count) = (record.state.committed, record.header_count);
    if count == committed.height + 1 {
        return Ok(());
    }
    // The records above the committed one then belong to that branch too.
    let is_replaced =
        headers.main.read_hashes(committed.height, 1)?[0].is_some_and(|it| it != committed.hash);
    // The coordinator cuts off the last record if this read refuses it.
    let last = shared.read_linked_headers(count - 1, 1).ok().flatten();
    // The lost headers may have been the only proof of the heaviest chain.
    if is_replaced || last.is_none_or(|last| last.get(0).total_work < record.header_work) {
        // A record of release 0.3.0 has no work.
        let work = Some(record.header_work).filter(|work| !work.is_zero());
        let work = work.or(headers.read_main_work(count)).unwrap_or_default();
        let lost = ChainRecord { work, ..record.describe_main_log() };
        record.add_cut_log(lost, committed.height, |_| 0);
    }
    if is_replaced {
        record.header_count = committed.height + 1;
        shared.hide_main_headers(record.header_count);
    }
    *shared.record.lock() = record;
    Ok(())
}

/// Creates the files of an empty store. Restarts an interrupted creation, and refuses any other
/// directory that is not empty.
fn create_store(root: &Directory, genesis: &Genesis) -> Result<(), OpenError> {
    let entries = root.list()?;
    // A data directory is often the root of its own filesystem.
    if let Some(entry) = entries.iter().filter(|entry| *entry != "lost+found").min()
        && !entries.iter().any(|entry| entry == NEW_COMMIT_FILE)
    {
        let (directory, entry) = (root.path.clone(), entry.clone());
        return Err(OpenError::ForeignDirectory { directory, entry });
    }
    let commit_file = root.open_file(NEW_COMMIT_FILE, OpenMode::Create, false)?;
    root.sync()?;
    let headers = Headers::open(root, OpenMode::Create, genesis.header.len(), 0)?;
    headers.append(chainsync_core::LogId::MAIN, &genesis.to_records())?;
    headers.sync_main()?;
    root.open_file(INDEX_FILE, OpenMode::Create, false)?;
    root.join(SPOOL_DIRECTORY).create()?;
    root.join(SEGMENT_DIRECTORY).create()?;
    root.sync()?;
    let state = CommitState::at_genesis(genesis.to_block_id());
    let mut record = CommitRecord {
        genesis_hash: genesis.hash,
        sequence: 0,
        header_count: 1,
        header_work: chainsync_core::Work::ZERO,
        header_hashes: Vec::new(),
        overflow_file: None,
        segments: 0..0,
        state,
    };
    // Both slots are allocated now, so that a commit needs no free space.
    for sequence in 0..2 {
        record.sequence = sequence;
        record.write(&commit_file)?;
    }
    commit_file.sync()?;
    Ok(root.rename_file(NEW_COMMIT_FILE, COMMIT_FILE)?)
}

/// Discards what the commit record does not cover, and makes the rest durable and redundant.
fn recover_store(
    shared: &Shared,
    root: &Directory,
    genesis: &Genesis,
    manifest: Option<PendingManifest>,
) -> io::Result<()> {
    // A backup tool may omit empty directories.
    root.join(SPOOL_DIRECTORY).create()?;
    root.join(SEGMENT_DIRECTORY).create()?;
    // A copy or a restore may have left the whole store in the page cache.
    root.join(SPOOL_DIRECTORY).sync_files()?;
    root.sync_files()?;
    root.sync_ancestors()?;
    // The renames that end creation and that replace a small file become durable here.
    root.sync()?;
    shared.headers.recover_spools()?;
    shared.segments.recover()?;
    // The first writes of the node would otherwise fail again.
    for _ in 0..MAX_MOVED_SEGMENT_COUNT {
        if !(shared.segments.lacks_reserved_space() && shared.move_segment()) {
            break;
        }
    }
    // The record may have only one valid copy, after a torn write or corruption.
    let record = CommitRecord { segments: shared.segments.get_numbers(), ..shared.get_record() };
    shared.write_record(&shared.commit_file.lock(), record)?;
    manifest.iter().try_for_each(|manifest| manifest.write(root))?;
    shared.segments.update_usable_bytes();
    format_1::remove_files(root)?;
    shared.headers.trim_main()?;
    // No peer supplies the genesis header.
    if matches!(shared.headers.main.read(0, 1), Err(StorageError::Corrupt { .. })) {
        shared.headers.repair(LogId::MAIN, 0, &genesis.to_records())?;
    }
    Ok(())
}
