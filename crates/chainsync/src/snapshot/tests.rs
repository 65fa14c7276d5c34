use std::fs;
use std::path::Path;
use std::sync::Arc;

use chainsync_core::{BlockHash, BlockId, SnapshotId};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use tempfile::TempDir;

use super::*;
use crate::{Acknowledgement, Block, Executor, ExecutorError};

const GENESIS_HASH: BlockHash = BlockHash([1; 32]);
const CHUNKS: [&[u8]; 3] = [b"first", b"second", b"third"];

#[derive(Default)]
struct RecordingExecutor {
    chunks: Vec<Vec<u8>>,
    position: Option<BlockId>,
}

impl Executor for RecordingExecutor {
    fn start(&mut self) -> Result<Option<BlockId>, ExecutorError> {
        Ok(self.position)
    }

    fn execute(&mut self, _: &[Block<'_>]) -> Result<Acknowledgement, ExecutorError> {
        unreachable!("these tests have no blocks")
    }

    fn get_snapshot_format(&self) -> Option<String> {
        Some("test-1".into())
    }

    fn import_snapshot(&mut self, reader: &mut SnapshotReader<'_>) -> Result<(), ExecutorError> {
        let describe_error = |error: std::io::Error| ExecutorError::Failure(error.to_string());
        while let Some(chunk) = reader.read_chunk().map_err(describe_error)? {
            self.chunks.push(chunk.into());
        }
        self.position = Some(reader.manifest().block);
        Ok(())
    }
}

fn create_block(height: u64) -> BlockId {
    BlockId { height, hash: BlockHash([height as u8; 32]) }
}

fn start_export(directory: &Arc<SnapshotDirectory>, height: u64) -> Option<SnapshotWriter> {
    directory.start_export(GENESIS_HASH, create_block(height), "test-1").unwrap()
}

fn finish_export(mut writer: SnapshotWriter) {
    let _ = CHUNKS.iter().try_for_each(|chunk| writer.write_chunk(chunk));
    writer.finish();
}

fn list_files(data_directory: &Path) -> Vec<String> {
    let entries = fs::read_dir(data_directory.join("snapshots")).unwrap();
    let mut names: Vec<_> =
        entries.map(|it| it.unwrap().file_name().display().to_string()).collect();
    names.sort();
    names
}

/// Returns a snapshot file for height 5, and its id.
fn write_snapshot(genesis_hash: BlockHash, format: &str) -> (Vec<u8>, SnapshotId) {
    let data = TempDir::new().unwrap();
    let (directory, block) = (Arc::new(SnapshotDirectory::open(data.path())), create_block(5));
    finish_export(directory.start_export(genesis_hash, block, format).unwrap().unwrap());
    let id = directory.list_exported_snapshots()[0];
    (fs::read(data.path().join("snapshots/5.snapshot")).unwrap(), id)
}

fn import_bytes(bytes: &[u8], id: &SnapshotId) -> (Result<(), String>, RecordingExecutor) {
    let (file, mut executor) = (tempfile::NamedTempFile::new().unwrap(), Default::default());
    fs::write(&file, bytes).unwrap();
    let bootstrap = Bootstrap::new(Some(file.path().into()), GENESIS_HASH, false);
    let result = bootstrap.open_file("test-1").map(Option::unwrap).and_then(|file| {
        assert_eq!(file.manifest.to_snapshot_id(), *id);
        bootstrap.import_file(file, &mut executor, &|| false)
    });
    (result.map(|it| assert_eq!(it, create_block(5))).map_err(|it| it.to_string()), executor)
}

#[test]
fn changed_file_is_refused_before_the_executor_sees_a_false_chunk() {
    let (bytes, id) = write_snapshot(GENESIS_HASH, "test-1");
    let (result, executor) = import_bytes(&bytes, &id);
    assert!(result.is_ok() && executor.chunks == CHUNKS, "{result:?}");
    let mut rng = SmallRng::seed_from_u64(1);
    for offset in 0..bytes.len() {
        let (mut changed, mut extended) = (bytes.clone(), bytes.clone());
        changed[offset] ^= rng.random_range(1..=255);
        extended.insert(offset, rng.random());
        for bytes in [&changed, &extended, &bytes[..offset], &bytes[offset + 1..]] {
            let (result, RecordingExecutor { chunks, position }) = import_bytes(bytes, &id);
            assert!(result.is_err() && position.is_none(), "offset {offset}");
            assert_eq!(chunks, CHUNKS[..chunks.len()]);
        }
    }
}

#[test]
fn flipped_bit_in_an_own_snapshot_never_gives_another_manifest() {
    let data = TempDir::new().unwrap();
    let directory = Arc::new(SnapshotDirectory::open(data.path()));
    finish_export(start_export(&directory, 5).unwrap());
    let (expected, path) = (directory.read_manifests(), data.path().join("snapshots/5.snapshot"));
    let bytes = fs::read(&path).unwrap();
    for offset in 0..bytes.len() {
        let mut changed = bytes.clone();
        changed[offset] ^= 1;
        fs::write(&path, changed).unwrap();
        let manifests = directory.read_manifests();
        assert!(manifests.is_empty() || manifests == expected, "offset {offset}");
    }
}

#[test]
fn snapshot_needs_the_chain_and_the_format() {
    for ((bytes, id), expected) in [
        (write_snapshot(BlockHash([2; 32]), "test-1"), "another chain"),
        (write_snapshot(GENESIS_HASH, "test-2"), "the format test-2, but the executor's is test-1"),
    ] {
        let (result, executor) = import_bytes(&bytes, &id);
        assert!(result.as_ref().is_err_and(|error| error.contains(expected)), "{result:?}");
        assert!(executor.chunks.is_empty());
    }
}

#[test]
fn directory_keeps_the_two_highest_finished_snapshots() {
    let data = TempDir::new().unwrap();
    let directory = Arc::new(SnapshotDirectory::open(data.path()));
    for height in [10, 20, 30] {
        let writer = start_export(&directory, height).unwrap();
        assert!(start_export(&directory, height + 1).is_none());
        finish_export(writer);
    }
    assert!(start_export(&directory, 10).is_none());
    drop(start_export(&directory, 40).unwrap());
    let writer = start_export(&directory, 50).unwrap();
    directory.cancel_export();
    finish_export(writer);
    for length in [0, SnapshotManifest::MAX_CHUNK_LENGTH + 1] {
        let mut writer = start_export(&directory, 60).unwrap();
        assert!(writer.write_chunk(&vec![0; length]).is_break());
        finish_export(writer);
    }
    assert_eq!(list_files(data.path()), ["20.snapshot", "30.snapshot"]);
    assert_eq!(
        SnapshotDirectory::open(data.path()).get_newest_manifest().unwrap().block.height,
        30
    );
    directory.remove_snapshots_above(20).unwrap();
    assert_eq!(list_files(data.path()), ["20.snapshot"]);
}

#[test]
fn copied_file_does_not_count_as_an_export() {
    let data = TempDir::new().unwrap();
    let directory = Arc::new(SnapshotDirectory::open(data.path()));
    [5, 10].into_iter().for_each(|height| finish_export(start_export(&directory, height).unwrap()));
    let expected = directory.list_exported_snapshots();
    fs::write(data.path().join("snapshots/5.snapshot"), write_snapshot(GENESIS_HASH, "test-2").0)
        .unwrap();
    assert_eq!(SnapshotDirectory::open(data.path()).list_exported_snapshots(), expected[1..]);
}

/// Bug 8106. A larger margin abandons each snapshot once bodies have filled the disk, and a smaller one
/// stops the commits.
#[test]
fn snapshot_leaves_exactly_the_space_that_bodies_leave() {
    use chainsync_store::fs::FileSystem;
    use chainsync_store::fs::memory::MemoryFileSystem;
    use chainsync_store::{Genesis, Options, Store};

    let (file_system, path) = (MemoryFileSystem::default(), Path::new("/data"));
    let (work, header) = (chainsync_core::Work::ZERO, vec![0; 80]);
    let genesis = Genesis { hash: GENESIS_HASH, work, header, parent_offset: None };
    let options = Options { file_system: Arc::new(file_system.clone()), ..Options::default() };
    file_system.set_capacity(1 << 30);
    let store = Store::open(path, &genesis, &options).unwrap().0;
    let margin = file_system.get_free_bytes(path).unwrap() - store.get_usable_bytes();
    for reserved_bytes in [0, 100 << 20] {
        let check = |bytes| super::directory::check_remaining_bytes(bytes, reserved_bytes).is_ok();
        assert_eq!(
            [reserved_bytes + margin - 1, reserved_bytes + margin].map(check),
            [false, true]
        );
    }
}
