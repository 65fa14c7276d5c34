//! Rules of the chainsync native chain. `docs/reference/protocol.md` specifies them.

mod body;
mod chain;
mod header;
mod miner;
mod spec;

pub use body::{
    ExecutionError, StateDigest, TRANSACTION_LENGTH, Transaction, compute_body_root,
    decode_transactions, digest_body, make_body_invalid, make_body_valid,
};
pub use chain::NativeChain;
pub use header::{EXTRA_DATA_LENGTH, HEADER_LENGTH, Header, RawHeader, hash_header, meets_target};
pub use miner::Miner;
pub use spec::{ChainSpec, SpecError};
