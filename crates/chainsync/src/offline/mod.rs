//! Operations on a data directory that need no running node.

mod anchored_store;
mod block_files;
mod chain_records;
mod context;
mod export;
mod file_branch;
mod file_import;
mod import;
#[cfg(feature = "mirrors")]
mod mirror;
mod rewind;
mod snapshot_files;
mod verify;

use std::io;
use std::path::{Path, PathBuf};

#[cfg(feature = "cli")]
pub(crate) use anchored_store::compare_checkpoints;
pub use block_files::BlockFiles;
pub use chain_records::{list_chain_records, remove_chain_record, select_chain_records};
use chainsync_core::{Chain, Recovered, StorageError};
use chainsync_store::{Access, Genesis, OpenError, Options, Store};
pub use export::{export_anchor, export_signed_anchor};
pub use file_import::{FileImport, ImportReport};
pub use import::import_blocks;
#[cfg(feature = "mirrors")]
pub use mirror::{
    ExportError, ExportOptions, ExportReport, MirrorExport, MirrorReport, MirrorVerification,
    RestoreDefect,
};
pub use rewind::{Rewind, rewind_anchored_store, rewind_store};
pub use snapshot_files::{verify_received_snapshots, verify_snapshots};
pub use verify::{Damage, Verification, VerificationReport};

/// Returns the commit record of a stopped node.
/// Whether a checkpoint of `anchor` differs from a committed block.
#[cfg(feature = "cli")]
pub(crate) fn has_contradicted_commit(
    chain: &dyn Chain,
    anchor: &chainsync_core::Anchor,
    paths: StorePaths<'_>,
) -> Result<bool, OfflineError> {
    let (store, _) = open_store(chain, paths, Access::ReadOnly)?;
    Ok(anchored_store::find_contradicting_checkpoint(&store, anchor)?.is_some())
}

#[cfg(feature = "cli")]
pub(crate) fn read_commit_state(
    chain: &dyn Chain,
    paths: StorePaths<'_>,
) -> Result<chainsync_core::CommitState, OfflineError> {
    Ok(open_store(chain, paths, Access::ReadOnly)?.1.state)
}

/// Why an operation on a data directory did not finish.
#[derive(Debug, thiserror::Error)]
#[non_exhaustive]
#[allow(missing_docs, reason = "each variant's message describes it and its fields")]
pub enum OfflineError {
    #[error(transparent)]
    Open(#[from] OpenError),
    #[error(transparent)]
    Storage(#[from] StorageError),
    #[error(transparent)]
    Io(#[from] io::Error),
    #[error("the node has committed no block, so it has no anchor to export; let it sync first")]
    NothingCommitted,
    #[error(
        "the node knows of a chain with more work that forks at height {fork_height}, below its \
         commits, so they may be forged; use another node, or end the deep_fork stall with \
         a checkpoint, `chainsync chain-records remove` or `chainsync rewind`"
    )]
    DeepFork { fork_height: u64 },
    #[error(
        "a quorum of signers has signed a block at height {signed_height} that conflicts with a \
         committed or signed block, so the node's commits may be forged; use another node, \
         or end the signer_conflict stall first"
    )]
    SignerConflict { signed_height: u64 },
    #[error(
        "neither a checkpoint nor a quorum of anchor.signers covers a committed block, so the node \
         has no anchor to export; connect it to the signers first"
    )]
    NothingSigned,
    #[error(
        "the configured checkpoint at height {height} contradicts a committed block, so the node's \
         commits may be forged; use another node, or correct the checkpoint"
    )]
    CheckpointConflict { height: u64 },
    #[error(
        "the configured checkpoint at height {height} contradicts the header that the node has \
         there, so its commits may be of another chain; run the node with this anchor first, use \
         another node, or correct the checkpoint"
    )]
    UncommittedConflict { height: u64 },
    #[error(
        "the node's headers do not reach the configured checkpoint at height {height}, so its \
         commits may be of another chain; run the node with this anchor first"
    )]
    UnreachedCheckpoint { height: u64 },
    #[error(
        "height {height} is above the committed height {committed_height}; nothing was changed"
    )]
    AboveCommitted { height: u64, committed_height: u64 },
    #[error(
        "the committed header at height {height} is corrupt, so the blocks below it are unproven; \
         nothing was changed; run the node to repair it, or if no peer has it, add a checkpoint at \
         the height to keep, or use `--height 0`"
    )]
    CorruptHeader { height: u64 },
    #[error("no chain record has the tip {tip:?}; `chainsync chain-records list` prints the tips")]
    UnknownTip { tip: String },
    #[error("the store already has headers up to height {height}; import into a new directory")]
    NotEmpty { height: u64 },
    #[error("cannot read {}: {cause}", path.display())]
    BlockFile { path: PathBuf, cause: io::Error },
    #[error("the files have no block of this chain; check `chain`, and copy xor.dat with them")]
    NoFileBlocks,
    #[error(
        "the valid headers in the files end at height {height}, which does not reach the trust \
         anchor; nothing was imported; if the full node is behind or pruned, run this node until it \
         has the headers, and import again"
    )]
    UnanchoredFiles { height: u64 },
    #[error(
        "the files have a better branch that forks at height {fork_height}, but the node has \
         committed or accepted its own up to height {final_height}; nothing was imported; if the \
         full node follows that branch, run `chainsync rewind --height {fork_height}` and import again"
    )]
    ForkedFiles { fork_height: u64, final_height: u64 },
    #[error("the block at height {height} is invalid: {cause}")]
    InvalidBlock { height: u64, cause: String },
}

/// The directories of a store. A path converts to those of the store's last start.
#[derive(Clone, Copy, Debug)]
pub struct StorePaths<'a> {
    /// The directory of the commit record.
    pub data_directory: &'a Path,
    /// See [`crate::Node::segment_directories`].
    pub segment_directories: Option<&'a [PathBuf]>,
}

impl<'a, P: AsRef<Path> + ?Sized> From<&'a P> for StorePaths<'a> {
    fn from(data_directory: &'a P) -> Self {
        Self { data_directory: data_directory.as_ref(), segment_directories: None }
    }
}

impl StorePaths<'_> {
    fn create_options(self, access: Access) -> Options {
        let segment_directories = self.segment_directories.map(<[_]>::to_vec);
        Options { segment_directories, ..Options::with_access(access) }
    }
}

/// Opens the store for a change of its commit record. No thread frees the space of bodies meanwhile.
fn open_store_for_edit(chain: &dyn Chain, paths: StorePaths<'_>) -> Result<Store, OpenError> {
    let options =
        Options { background_maintenance: false, ..paths.create_options(Access::ReadWrite) };
    Ok(Store::open(paths.data_directory, &Genesis::from_chain(chain), &options)?.0)
}

fn open_store<'a>(
    chain: &dyn Chain,
    paths: impl Into<StorePaths<'a>>,
    access: Access,
) -> Result<(Store, Recovered), OpenError> {
    let paths = paths.into();
    let opened = Store::open(
        paths.data_directory,
        &Genesis::from_chain(chain),
        &paths.create_options(access),
    )?;
    opened.0.select_intact_segments(|height, header, body| {
        chain.verify_body(height, header, body).is_ok()
    })?;
    Ok(opened)
}
