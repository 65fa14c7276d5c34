//! The node's config file.

mod anchor;
mod file;

pub use anchor::{AnchorDocument, AnchorError, AnchorTable, Checkpoint};
pub use file::{ConfigFile, DEFAULT_API_ADDRESS, LogFormat, PolicyTable};
