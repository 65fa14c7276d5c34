//! The HTTP API.

mod documents;

pub use documents::{BlockReference, HeaderDocument, StatusDocument};
