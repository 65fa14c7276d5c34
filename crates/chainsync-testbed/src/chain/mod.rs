//! Synthetic chains: their description, generation and cache.
//!
//! Only headers and a few values per block are stored. Bodies are derived from the seed on demand,
//! unless they hold signed payments.

mod bitcoin;
mod block_tree;
mod branch;
mod cache;
mod description;
mod forger;
mod generator;
mod lengths;
mod native;
mod payment_signer;
mod payments;
pub(crate) mod random;
mod recording;
mod rules;
mod segment;
mod segment_writer;
pub mod signers;
mod snapshot;
#[cfg(test)]
pub(crate) mod tests;
mod timestamps;
mod transactions;

pub use block_tree::BlockTree;
pub use branch::Branch;
pub use cache::Cache;
pub(crate) use description::MAX_BLOCK_COUNT;
pub use description::{
    AnchorKind, BodySize, ChainDescription, ChainPlan, DEFAULT_TIP_TIME, Distribution,
    ProtocolKind, Reorg,
};
pub(crate) use forger::Forger;
pub use forger::Strategy;
pub use generator::Backend;
pub use rules::{ChainSelector, HeaderFault, Rules};
pub use snapshot::Snapshot;
