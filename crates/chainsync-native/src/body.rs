//! Bodies, their payment transactions, and the state digest of the built-in executor.

use chainsync_core::BlockHash;

/// Length of a transaction. The bytes after a body's last whole transaction are padding.
pub const TRANSACTION_LENGTH: usize = 256;

const RECIPIENT_OFFSET: usize = 20;
const AMOUNT_OFFSET: usize = 40;
const MEMO_OFFSET: usize = 44;
/// Index of the byte whose highest bit is the sign of the amount.
const SIGN_OFFSET: usize = MEMO_OFFSET - 1;
const SIGN_BIT: u8 = 0x80;
/// Odd, so that multiplication by it loses no information.
const DIGEST_MULTIPLIER: u64 = 0x9e37_79b9_7f4a_7c15;

type Record = [u8; TRANSACTION_LENGTH];

/// A payment, borrowed from its body.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Transaction<'a>(&'a [u8; TRANSACTION_LENGTH]);

impl<'a> Transaction<'a> {
    /// The 20-byte address of the account that pays.
    pub fn sender(&self) -> &'a [u8] {
        &self.0[..RECIPIENT_OFFSET]
    }

    /// The 20-byte address of the account that is paid.
    pub fn recipient(&self) -> &'a [u8] {
        &self.0[RECIPIENT_OFFSET..AMOUNT_OFFSET]
    }

    /// The amount. A negative one fails execution.
    pub fn amount(&self) -> i32 {
        i32::from_le_bytes(std::array::from_fn(|index| self.0[AMOUNT_OFFSET + index]))
    }

    /// Arbitrary bytes.
    pub fn memo(&self) -> &'a [u8] {
        &self.0[MEMO_OFFSET..]
    }
}

/// A transaction with a negative amount, which makes its block invalid.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("transaction {index} has the negative amount {amount}")]
pub struct ExecutionError {
    /// Index of the transaction in its body.
    pub index: usize,
    /// Its amount.
    pub amount: i32,
}

/// Iterates over the transactions of `body`.
pub fn decode_transactions(body: &[u8]) -> impl ExactSizeIterator<Item = Transaction<'_>> {
    body.as_chunks().0.iter().map(Transaction)
}

/// Computes the root that a header commits to.
pub fn compute_body_root(body: &[u8]) -> [u8; 32] {
    blake3::hash(body).into()
}

/// Turns arbitrary bytes into a body that passes execution, by clearing one bit per transaction.
/// Also works on a part of a body that starts at a multiple of [`TRANSACTION_LENGTH`].
pub fn make_body_valid(body: &mut [u8]) {
    for transaction in body.as_chunks_mut::<TRANSACTION_LENGTH>().0 {
        transaction[SIGN_OFFSET] &= !SIGN_BIT;
    }
}

/// Makes the last transaction of `body` fail execution. Panics if `body` is shorter than
/// [`TRANSACTION_LENGTH`], because a body without transactions cannot fail.
pub fn make_body_invalid(body: &mut [u8]) {
    let transaction = body.as_chunks_mut::<TRANSACTION_LENGTH>().0.last_mut();
    transaction.expect("body must hold at least one transaction")[SIGN_OFFSET] |= SIGN_BIT;
}

/// Executes the transactions of `body` and returns its body digest, which depends on every byte
/// and on their order. It is a checksum of what the executor read; security comes from the root.
pub fn digest_body(body: &[u8]) -> Result<u64, ExecutionError> {
    #[cfg(target_arch = "x86_64")]
    if is_x86_feature_detected!("avx512dq") {
        // SAFETY: the CPU has the only feature that the function requires.
        #[expect(unsafe_code, reason = "calls a function with a target feature")]
        return unsafe { digest_body_avx512(body) };
    }
    fold_transactions(body, weigh_by_addition)
}

/// With fewer instructions per byte, the CPU has more loads from memory in flight.
#[cfg(target_arch = "x86_64")]
#[target_feature(enable = "avx512dq")]
fn digest_body_avx512(body: &[u8]) -> Result<u64, ExecutionError> {
    fold_transactions(body, weigh_by_multiplication)
}

#[inline(always)]
fn fold_transactions(body: &[u8], weigh: impl Fn(&Record) -> u64) -> Result<u64, ExecutionError> {
    // Only one multiplication per record is on the critical path.
    let fold_record = |digest: u64, record: &Record| {
        (digest.rotate_left(23) ^ weigh(record)).wrapping_mul(DIGEST_MULTIPLIER)
    };
    let mut digest = body.len() as u64;
    for (index, transaction) in decode_transactions(body).enumerate() {
        let amount = transaction.amount();
        if amount < 0 {
            return Err(ExecutionError { index, amount });
        }
        digest = fold_record(digest, transaction.0);
    }
    let padding = body.as_chunks::<TRANSACTION_LENGTH>().1;
    let mut last_record = [0; TRANSACTION_LENGTH];
    last_record[..padding.len()].copy_from_slice(padding);
    Ok(fold_record(digest, &last_record))
}

/// Sums the words of `record`, where word `index` has the odd weight `63 - 2 * index`.
#[cfg(any(target_arch = "x86_64", test))]
#[inline(always)]
fn weigh_by_multiplication(record: &Record) -> u64 {
    let mut sum = 0u64;
    for (index, word) in record.as_chunks().0.iter().enumerate() {
        sum = sum.wrapping_add(u64::from_le_bytes(*word).wrapping_mul(63 - 2 * index as u64));
    }
    sum
}

/// Equals `weigh_by_multiplication`, and is faster without a 64-bit vector multiplication.
#[inline]
fn weigh_by_addition(record: &Record) -> u64 {
    let (mut sum, mut weighted_sum) = (0u64, 0u64);
    for word in record.as_chunks().0 {
        weighted_sum = weighted_sum.wrapping_add(sum);
        sum = sum.wrapping_add(u64::from_le_bytes(*word));
    }
    sum.wrapping_add(weighted_sum.wrapping_mul(2))
}

/// The state of the built-in executor: an order-dependent digest of every executed block. The
/// default value, all zeros, is the state at genesis.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct StateDigest(pub [u8; 32]);

impl StateDigest {
    /// Returns the state after the block `hash`, whose body has `body_digest`.
    #[must_use]
    pub fn fold_block(&self, hash: &BlockHash, body_digest: u64) -> Self {
        let mut input = [0; 72];
        input[..32].copy_from_slice(&self.0);
        input[32..64].copy_from_slice(&hash.0);
        input[64..].copy_from_slice(&body_digest.to_le_bytes());
        Self(blake3::hash(&input).into())
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::SmallRng;
    use rand::{Rng, SeedableRng};

    use super::*;

    #[test]
    fn both_weighted_sums_are_equal() {
        let mut rng = SmallRng::seed_from_u64(1);
        for _ in 0..1000 {
            let record = rng.random();
            assert_eq!(weigh_by_addition(&record), weigh_by_multiplication(&record));
        }
    }
}
