//! Rules of the chainsync native chain. `docs/reference/protocol.md` specifies them.

mod batch;
mod body;
mod chain;
mod header;
mod miner;
mod payment;
mod spec;

pub use batch::BatchVerifier;
pub use body::{
    ExecutionError, StateDigest, TRANSACTION_LENGTH, Transaction, compute_body_root,
    decode_transactions, digest_body, make_body_invalid, make_body_valid,
};
pub use chain::NativeChain;
pub use header::{EXTRA_DATA_LENGTH, HEADER_LENGTH, Header, RawHeader, hash_header, meets_target};
pub use miner::Miner;
pub use payment::{
    Account, AccountKey, LedgerChecksum, Payment, SIGNATURE_OFFSET, Transfer, build_signed_message,
    split_payments, verify_signatures,
};
pub use spec::{ChainSpec, LedgerSpec, SpecError};
