//! Compression of body payloads between chainsync nodes. See `journal/compression.md`.
//!
//! Both ends spend only spare CPU time on it: a client withdraws its acceptance while it is busy,
//! and a server then sends raw payloads, as it does while it is busy itself.

mod cache;
mod compressor;
mod frame;
mod policy;

pub(crate) use compressor::Compressor;
pub use frame::COMPRESSION_LEVEL;
pub(crate) use frame::{estimate_excess_cost, expand_frame};
