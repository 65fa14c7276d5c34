//! Snapshots of an executor's state. See `docs/reference/snapshots.md`.

mod bootstrap;
mod chain;
mod directory;
mod import_record;
mod manifest;
mod reader;
mod received;
mod served;
mod supervisor;
mod table;
mod transfer;
mod writer;

pub(crate) use bootstrap::{Bootstrap, LocalSnapshot};
pub use chain::{SnapshotChain, SnapshotHeader};
pub(crate) use directory::SnapshotDirectory;
pub(crate) use import_record::ImportRecord;
pub use manifest::SnapshotManifest;
pub use reader::SnapshotReader;
pub(crate) use received::ReceivedSnapshots;
#[cfg(feature = "mirrors")]
pub(crate) use received::find_received_snapshot;
pub(crate) use served::{ServedSnapshot, SnapshotRoute, SnapshotRouter};
pub(crate) use supervisor::start_transfer;
pub use table::SnapshotTable;
pub(crate) use transfer::SnapshotTransfer;
pub use writer::SnapshotWriter;

#[cfg(test)]
mod tests;
#[cfg(test)]
mod transfer_tests;
