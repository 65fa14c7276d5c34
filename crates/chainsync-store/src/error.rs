//! Errors of opening a store, and of its operations.

use std::io::{self, ErrorKind};
use std::path::PathBuf;

use crate::FORMAT_VERSION;

/// Why a store could not be opened. Only [`OpenError::Io`] and [`OpenError::Locked`] can go away
/// without a change by the operator.
#[derive(Debug, thiserror::Error)]
#[non_exhaustive]
#[allow(missing_docs, reason = "each variant's message describes it")]
pub enum OpenError {
    #[error(
        "data directory {directory:?} is in use by another process; stop that process or set \
         another data_directory"
    )]
    Locked { directory: PathBuf },
    #[error(
        "data directory {directory:?} belongs to another chain: its genesis hash is {actual}, \
         expected {expected} (in wire byte order); correct chain or set another data_directory"
    )]
    WrongChain { directory: PathBuf, actual: String, expected: String },
    #[error(
        "data directory {directory:?} has store format version {version}, expected \
         at most {FORMAT_VERSION}; run the release that wrote it or set another data_directory"
    )]
    UnsupportedVersion { directory: PathBuf, version: u32 },
    #[error(
        "data directory {directory:?} contains {entry:?} but no commit record, so it is not a \
         chainsync store; set data_directory to a new or empty directory"
    )]
    ForeignDirectory { directory: PathBuf, entry: String },
    #[error("data directory {directory:?} has no store; check data_directory, or run a node first")]
    Missing { directory: PathBuf },
    #[error(
        "every copy of the commit record in data directory {directory:?} is corrupt; restore the \
         directory from a backup, or delete it to sync again"
    )]
    CorruptCommitRecord { directory: PathBuf },
    #[error(
        "segment directory {directory:?} is missing or empty, but was in use on the filesystem \
         mounted at {mount_point:?}; mount that, or if its content is lost or deleted, replace the path in \
         segment_directories with another one, or remove it, to fetch its bodies again"
    )]
    NotMounted { directory: PathBuf, mount_point: PathBuf },
    #[error(
        "segment directory {directory:?} has the id of another data directory; if it is this node's, \
         and {manifest:?} was lost or corrupt, copy its file `owner` to that path; otherwise list \
         another path in segment_directories, or delete its content if no node needs it"
    )]
    ForeignSegmentDirectory { directory: PathBuf, manifest: PathBuf },
    #[error(
        "segment directory {directory:?} belongs to data directory {original:?}, of which this one \
         is a copy; copy it too, and list its copy in segment_directories, or if this data \
         directory replaces that one, rename or delete that one"
    )]
    SharedSegmentDirectory { directory: PathBuf, original: PathBuf },
    #[error(
        "segment directory {directory:?} was last used by data directory {original:?}, which may \
         have been renamed; if this one is a copy, copy the segment directory too, and list its copy in \
         segment_directories; otherwise, for that segment directory, {remedy}"
    )]
    UnconfirmedMove { directory: PathBuf, original: PathBuf, remedy: &'static str },
    #[error(
        "new segment directory {directory:?} contains {entry:?}, expected an empty directory; list \
         another path in segment_directories, or move files there only after the first start"
    )]
    SegmentDirectoryNotEmpty { directory: PathBuf, entry: String },
    #[error(
        "segment directory {directory:?} is in use by another process, or is another name of a \
         directory of this store; correct segment_directories"
    )]
    SegmentDirectoryLocked { directory: PathBuf },
    #[error(transparent)]
    Io(#[from] io::Error),
}

/// An error of the filesystem, with the operation and the path that it concerns.
#[derive(Debug, thiserror::Error)]
#[error("cannot {operation} {path:?}: {cause}")]
pub(crate) struct OperationError {
    pub(crate) operation: &'static str,
    pub(crate) path: PathBuf,
    pub(crate) cause: io::Error,
}

/// Returns the error for an argument that breaks a precondition. It does not poison the store.
pub(crate) fn build_input_error(message: String) -> io::Error {
    io::Error::new(ErrorKind::InvalidInput, message)
}

/// Maps [`ErrorKind::NotFound`] to `None`.
pub(crate) fn allow_missing<T>(result: io::Result<T>) -> io::Result<Option<T>> {
    match result {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
        result => result.map(Some),
    }
}
