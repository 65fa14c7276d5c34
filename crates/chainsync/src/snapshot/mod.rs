//! Snapshots of an executor's state. See `docs/reference/snapshots.md`.

mod bootstrap;
mod directory;
mod manifest;
mod reader;
mod writer;

pub(crate) use bootstrap::Bootstrap;
pub(crate) use directory::SnapshotDirectory;
pub use manifest::SnapshotManifest;
pub use reader::SnapshotReader;
pub use writer::SnapshotWriter;

#[cfg(test)]
mod tests;
