//! The built-in executor's logic for one block. Scripts and spent outputs are not validated.

use crate::BitcoinChain;
use crate::reader::ParseError;
use crate::transaction::walk_transactions;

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
        let max_money = self.preset().max_money;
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
