//! Bitcoin-family rules and wire protocol for chainsync. See `docs/reference/bitcoin.md`.
//!
//! A *body* is a whole serialized block, including its 80-byte header.

mod addresses;
mod block;
mod block_list;
mod chain;
mod codec;
mod difficulty;
mod direct_fetch;
mod execution;
mod frame;
mod hash;
mod merkle;
mod pending;
mod preset;
mod reader;
mod regtest;
mod scrypt_cache;
mod send_window;
mod services;
mod transaction;

pub use chain::{BitcoinChain, HEADER_LENGTH};
pub use codec::BitcoinProtocol;
pub use execution::ExecutionError;
pub use preset::Preset;
pub use reader::ParseError;
pub use regtest::{
    MAX_GENERATED_LENGTH, MIN_GENERATED_LENGTH, build_regtest_header, compute_merkle_root,
    make_block_invalid, make_block_valid,
};
