//! The built-in executor's logic for one block. Scripts and spent outputs are not validated.

use crate::reader::ParseError;
use crate::transaction::walk_transactions;
use crate::{BitcoinChain, Preset};

/// The 64-bit FNV prime.
const DIGEST_MULTIPLIER: u64 = 0x0100_0000_01b3;

/// Why a block fails execution.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[non_exhaustive]
pub enum ExecutionError {
    /// The bytes are not a block. Never the case after verification.
    #[error(transparent)]
    Parse(#[from] ParseError),
    /// The outputs of one transaction exceed the money supply together.
    #[error("outputs of transaction {index} total {value}, expected at most {max_money}")]
    OutputValue {
        /// Index of the transaction in its block.
        index: usize,
        /// The saturating sum of its output values, read as unsigned.
        value: u64,
        /// The chain's money supply, in its smallest unit.
        max_money: u64,
    },
}

impl BitcoinChain {
    /// Executes the transactions of the block `body` and returns its body digest, which depends
    /// on each of them and on their order, but not on the header. It is a checksum of what the
    /// executor read; security comes from the merkle root.
    pub fn digest_body(&self, body: &[u8]) -> Result<u64, ExecutionError> {
        Self::compute_digest(body, self.preset().max_money)
    }

    /// Returns the digest of a `body` that passes execution on every preset. It depends on no
    /// state, so it can run on the thread that has just verified the body.
    pub fn decode_body(body: &[u8]) -> Option<u64> {
        Self::compute_digest(body, Preset::ALL.iter().map(|preset| preset.max_money).min()?).ok()
    }

    fn compute_digest(body: &[u8], max_money: u64) -> Result<u64, ExecutionError> {
        let hasher = crc32fast::Hasher::new();
        let mut digest = body.len() as u64;
        walk_transactions(body, |index, transaction| {
            let value = transaction.output_value;
            if value > max_money {
                return Err(ExecutionError::OutputValue { index, value, max_money });
            }
            let mut hasher = hasher.clone();
            hasher.update(transaction.bytes);
            digest = (digest ^ u64::from(hasher.finalize())).wrapping_mul(DIGEST_MULTIPLIER);
            Ok(())
        })?;
        Ok(digest)
    }
}
