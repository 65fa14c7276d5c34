//! The format of a mirror, and access to one. `docs/reference/mirror-format.md` is the specification.
//!
//! A reader loads the [`Manifest`], finds the [`Pack`] of a height, through a [`Catalog`] if the
//! height is old, and reads byte ranges of that pack. All content is untrusted: decoding checks only
//! that it is consistent and bounded.

mod connector;
mod http_client;
mod location;
mod manifest;
mod pack;
#[cfg(feature = "test-utils")]
mod seaweedfs;
mod text;

pub use location::{Location, LocationError, Mirror};
pub use manifest::{Catalog, Entry, Manifest, Snapshot, Tail};
pub use object_store;
pub use pack::{BodyOffsets, Pack};
#[cfg(feature = "test-utils")]
pub use seaweedfs::SeaweedFs;

/// Bytes that are not the expected part of a mirror. The message may quote them, with escapes.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "each variant's message describes it and its fields")]
pub enum FormatError {
    #[error("the mirror has format {0}, and this release reads format {max}", max = Manifest::FORMAT)]
    UnknownFormat(u32),
    #[error("invalid JSON: {0}")]
    Json(String),
    #[error("{0}")]
    Invalid(&'static str),
}

fn require(condition: bool, message: &'static str) -> Result<(), FormatError> {
    if condition { Ok(()) } else { Err(FormatError::Invalid(message)) }
}
