//! Stopped nodes to export from, and restores of their mirrors.

use std::fs;
use std::num::NonZeroU64;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::Arc;

use chainsync::config::AnchorTable;
use chainsync::offline::{ExportError, ExportOptions, ExportReport, MirrorExport};
use chainsync::{
    Acknowledgement, Anchor, Block, BlockId, BlockSignature, Chain, Config, Executor,
    ExecutorError, NativeProtocol, Node, SigningKey, SnapshotReader, SnapshotTable, SnapshotWriter,
    Work,
};
use chainsync_core::{CommitState, SnapshotId, StallReason};
use chainsync_mirror::{Location, Manifest};
use chainsync_store::{Genesis, Options, Store};
use tokio::net::TcpSocket;

use crate::fixture::{Branch, Installation};
use crate::process::{TIMEOUT, create_command, wait_until};

/// About 45 blocks of a [`Branch`].
pub(crate) const PACK_SIZE: u64 = 1_000_000;

/// A stopped node that has all blocks of a branch, and whose commits the test makes.
pub(crate) struct StoppedNode<'a> {
    branch: &'a Branch,
    pub(crate) installation: Installation,
}

impl<'a> StoppedNode<'a> {
    pub(crate) fn new(branch: &'a Branch, height: u64) -> Self {
        let node = Self { branch, installation: Installation::new(branch, &[]) };
        branch.import_into(&node.installation.get_path("data"));
        node.commit_height(height, |_| {});
        node
    }

    pub(crate) fn commit_height(&self, height: u64, edit_state: impl FnOnce(&mut CommitState)) {
        let (path, genesis) =
            (self.installation.get_path("data"), Genesis::from_chain(&*self.branch.chain));
        let store = Store::open(&path, &genesis, &Options::default()).unwrap().0;
        let mut state = CommitState::at_genesis(self.branch.get_block_id(height));
        edit_state(&mut state);
        store.commit(&state).unwrap();
    }

    pub(crate) fn export_packs(
        &self,
        output: &Path,
        pack_size: u64,
    ) -> Result<ExportReport, ExportError> {
        let options = ExportOptions { pack_size, allows_pruned_start: true, ..Default::default() };
        MirrorExport::new(self.branch.chain.clone(), &self.installation.get_path("data"), options)
            .run(&Location::from_directory(output).unwrap())
    }
}

pub(crate) fn create_export_command(
    installation: &Installation,
    output: impl AsRef<Path>,
) -> Command {
    let mut command = create_command(&["export", "--config", &installation.write_config()]);
    command.arg("--output").arg(output.as_ref());
    command
}

/// Its snapshots have a short chunk, and a long one that is filled with the block's height.
#[derive(Default)]
pub(crate) struct SnapshotExecutor {
    height: u64,
    imported: Option<BlockId>,
}

pub(crate) fn create_chunks(height: u64) -> [Vec<u8>; 2] {
    [vec![0; 3], vec![height as u8; 1 << 20]]
}

impl SnapshotExecutor {
    pub(crate) fn at_block(block: BlockId) -> Self {
        Self { height: block.height, imported: Some(block) }
    }
}

impl Executor for SnapshotExecutor {
    fn start(&mut self) -> Result<Option<BlockId>, ExecutorError> {
        Ok(self.imported)
    }

    fn execute(&mut self, blocks: &[Block<'_>]) -> Result<Acknowledgement, ExecutorError> {
        self.height = blocks.last().map_or(self.height, |block| block.height);
        Ok(Acknowledgement::durable_at(self.height))
    }

    fn get_snapshot_format(&self) -> Option<String> {
        Some("test".into())
    }

    fn export_snapshot(&mut self, mut writer: SnapshotWriter) -> Result<(), ExecutorError> {
        for chunk in create_chunks(writer.block().height) {
            assert!(writer.write_chunk(&chunk).is_continue());
        }
        writer.finish();
        Ok(())
    }

    fn import_snapshot(&mut self, reader: &mut SnapshotReader<'_>) -> Result<(), ExecutorError> {
        let block = reader.manifest().to_snapshot_id().block;
        let mut chunks = Vec::new();
        while let Some(chunk) =
            reader.read_chunk().map_err(|it| ExecutorError::Failure(it.to_string()))?
        {
            chunks.push(chunk.to_vec());
        }
        assert!(chunks == create_chunks(block.height));
        (self.height, self.imported) = (block.height, Some(block));
        Ok(())
    }
}

impl StoppedNode<'_> {
    /// Runs the node until it has committed `height`, and has a snapshot there.
    pub(crate) fn write_snapshot(&self, height: u64) -> PathBuf {
        let (chain, directory) = (self.branch.chain.clone(), self.installation.get_path("data"));
        let protocol = Arc::new(NativeProtocol::new(&*chain));
        let config = Config::new(self.branch.create_anchor(height), Vec::new());
        let node = Node::new(chain, protocol, &directory, config)
            .snapshot_interval(NonZeroU64::new(height))
            .start(SnapshotExecutor::default())
            .unwrap();
        let path = directory.join(format!("snapshots/{height}.snapshot"));
        wait_until("the snapshot is written", || {
            path.exists() && node.get_status().sync.committed.height == height
        });
        node.shutdown();
        node.wait().unwrap();
        path
    }

    /// Writes a snapshot at each of `heights`, and stores the signatures of `keys` for them.
    pub(crate) fn write_signed_snapshots(&self, heights: &[u64], keys: &[SigningKey]) {
        let read_id = |height: &u64| -> SnapshotId {
            let file = fs::File::open(self.write_snapshot(*height)).unwrap();
            SnapshotTable::read_file(&file).unwrap().manifest().to_snapshot_id()
        };
        let genesis_hash = Genesis::from_chain(&*self.branch.chain).hash;
        let sign = |id| keys.iter().map(move |key| key.sign_snapshot(genesis_hash, id));
        let signatures = Vec::from_iter(heights.iter().map(read_id).flat_map(sign));
        let path = self.installation.get_path("data/snapshot_signatures.json");
        fs::write(path, serde_json::to_vec(&signatures).unwrap()).unwrap();
    }

    pub(crate) fn set_anchor(&mut self, anchor: &Anchor) {
        self.installation.config.anchor =
            Some(AnchorTable::from_anchor(anchor, &*self.branch.chain));
    }

    /// Returns the exit status and both outputs.
    pub(crate) fn run_export(&self, output: &Path) -> (i32, String) {
        let result = create_export_command(&self.installation, output).output().unwrap();
        let text = String::from_utf8([result.stdout, result.stderr].concat()).unwrap();
        (result.status.code().unwrap(), text)
    }
}

pub(crate) fn create_keys() -> [SigningKey; 3] {
    [1, 2, 3].map(|seed| SigningKey::from_secret(&[seed; 32]))
}

/// Has a checkpoint at height 1, and the signers of [`create_keys`].
pub(crate) fn create_signed_anchor(branch: &Branch) -> Anchor {
    let signers = create_keys().iter().map(SigningKey::public_key).collect();
    Anchor { signers, ..branch.create_anchor(1) }
}

/// Returns a signature of each of [`create_keys`].
pub(crate) fn sign_blocks(branch: &Branch, heights: [u64; 3]) -> Vec<BlockSignature> {
    let genesis_hash = Genesis::from_chain(&*branch.chain).hash;
    let pairs = create_keys().into_iter().zip(heights);
    pairs.map(|(key, height)| key.sign_block(genesis_hash, branch.get_block_id(height))).collect()
}

/// Returns the total work at `height`.
pub(crate) fn compute_work(branch: &Branch, height: u64) -> Work {
    let (chain, headers) =
        (&branch.chain, branch.blocks[..height as usize].iter().map(|it| &it.0[..]));
    let headers = headers.chain([chain.genesis_header()]);
    headers.map(|it| chain.compute_work(chain.parse_header(it).difficulty)).sum()
}

pub(crate) fn read_manifest(directory: &Path) -> Manifest {
    Manifest::decode(&fs::read(directory.join(Manifest::PATH)).unwrap()).unwrap()
}

/// Returns `anchor` with the checkpoints that exports have printed in `text`.
pub(crate) fn add_printed_checkpoints(branch: &Branch, anchor: &Anchor, text: &str) -> Anchor {
    let lines = text.lines().filter_map(|line| line.strip_prefix("checkpoint for a restore: "));
    let printed = format!("checkpoints = [{}]", Vec::from_iter(lines).join(","));
    let mut table = AnchorTable::from_anchor(anchor, &*branch.chain);
    table.checkpoints.extend(toml::from_str::<AnchorTable>(&printed).unwrap().checkpoints);
    table.to_anchor(&*branch.chain).unwrap()
}

/// Checks that an empty node with only the mirror in `directory` commits `height` of `branch` without
/// the work rule. If that is the mirror's last block, the restore must also end.
#[track_caller]
pub(crate) fn check_restore(
    branch: &Branch,
    directory: &Path,
    (anchor, retain_blocks): (Anchor, Option<u64>),
    height: u64,
) {
    let (manifest, data_directory) = (read_manifest(directory), tempfile::tempdir().unwrap());
    let defaults = Config::new(anchor.clone(), Vec::new());
    let mut config = Config { retain_blocks, confirmation_depth: 1_000_000, ..defaults };
    // For every other mirror, it is a signer whose only source refuses connections.
    let source = TcpSocket::new_v4().unwrap();
    source.bind(([127, 0, 0, 1], 0).into()).unwrap();
    if !anchor.signers.is_empty() && manifest.tip.height.is_multiple_of(2) {
        config.signing_key = create_keys().into_iter().next();
        config.sources = vec![source.local_addr().unwrap().to_string()];
    }
    let protocol = Arc::new(NativeProtocol::new(&*branch.chain));
    let node = Node::new(branch.chain.clone(), protocol, data_directory.path(), config)
        .mirrors(vec![Location::from_directory(directory).unwrap()])
        .snapshot_transfer(manifest.first_body_height > 1)
        .start(SnapshotExecutor::default())
        .unwrap();
    let start = std::time::Instant::now();
    wait_until("the restore ends", || {
        let status = node.get_status().sync;
        assert!(start.elapsed() < TIMEOUT / 2, "{height} {anchor:?}\n{manifest:?}\n{status:?}");
        let has_ended = matches!(status.stall_reason, Some(StallReason::MirrorEnd { .. }));
        status.committed.height >= height && (has_ended || height < manifest.tip.height)
    });
    let committed = node.get_status().sync.committed;
    assert_eq!(committed, branch.get_block_id(committed.height));
    node.shutdown();
    node.wait().unwrap();
}
