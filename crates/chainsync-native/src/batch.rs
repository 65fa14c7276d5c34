//! Checks the signatures of many payments with one equation. `journal/signature-batches.md` compares it
//! with the batches of `ed25519-zebra`, whose verdicts it has. All curve arithmetic is the library's.

use std::fmt;
use std::iter::once;
use std::sync::Mutex;

use chainsync_core::BlockHash;
use curve25519_dalek::constants::ED25519_BASEPOINT_POINT;
use curve25519_dalek::edwards::CompressedEdwardsY;
use curve25519_dalek::traits::{IsIdentity, VartimeMultiscalarMul};
use curve25519_dalek::{EdwardsPoint, Scalar};
use sha2::{Digest, Sha512};
use signature_rand::RngExt;

use crate::payment::{AccountKey, Payment, SIGNATURE_OFFSET, build_signed_message, read_array};

/// A cached key survives at most this many consecutive misses of its slot.
const MAX_HIT_COUNT: u8 = 3;

#[derive(Default)]
struct CacheSlot {
    entry: Option<(AccountKey, EdwardsPoint)>,
    /// Hits less misses. Most senders appear once, and must not evict those that repeat.
    hit_count: u8,
}

/// Verifies batches on any number of threads, and caches the decompressed keys of frequent senders.
pub struct BatchVerifier {
    genesis_hash: BlockHash,
    /// Direct-mapped. Keys that collide or find their slot locked cost only their decompression.
    slots: Box<[Mutex<CacheSlot>]>,
}

impl fmt::Debug for BatchVerifier {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_struct("BatchVerifier").finish_non_exhaustive()
    }
}

impl BatchVerifier {
    /// The memory that [`BatchVerifier::verify_signatures`] needs for each payment, if no sender repeats.
    pub const BYTES_PER_SIGNATURE: usize = 560;

    /// Creates the verifier for the chain of `genesis_hash`, with a key cache of `cache_bytes`.
    pub fn new(genesis_hash: BlockHash, cache_bytes: usize) -> Self {
        let slot_count = (cache_bytes / size_of::<Mutex<CacheSlot>>()).max(1);
        Self { genesis_hash, slots: (0..slot_count).map(|_| Mutex::default()).collect() }
    }

    /// Returns the verdict of [`crate::verify_signatures`].
    pub fn verify_signatures<'a>(&self, payments: impl IntoIterator<Item = &'a Payment>) -> bool {
        let mut payments: Vec<_> =
            payments.into_iter().map(|it| (u64::from_le_bytes(read_array(it, 0)), it)).collect();
        // The prefix decides most comparisons without a read of the payments.
        payments.sort_unstable_by_key(|&(prefix, payment)| (prefix, get_sender(payment)));
        self.sum_terms(&payments).is_some_and(|sum| sum.mul_by_cofactor().is_identity())
    }

    /// Returns the sum of `z * (R + k * A - s * B)` over `payments`, in the terms of RFC 8032 and with
    /// a random `z` of 128 bits for each. Returns `None` if an `R`, `A` or `s` has an invalid encoding.
    ///
    /// Adjacent payments of one sender share the term of `A`.
    fn sum_terms(&self, payments: &[(u64, &Payment)]) -> Option<EdwardsPoint> {
        let mut rng = signature_rand::rng();
        let mut base_factor = Scalar::ZERO;
        let mut commitment_factors = Vec::with_capacity(payments.len());
        let mut key_terms = Vec::<(AccountKey, Scalar)>::with_capacity(payments.len());
        for &(_, payment) in payments {
            let weight = Scalar::from(rng.random::<u128>());
            let response = Scalar::from_canonical_bytes(read_array(payment, SIGNATURE_OFFSET + 32));
            base_factor -= weight * response.into_option()?;
            commitment_factors.push(weight);
            let (key, factor) = (*get_sender(payment), weight * self.compute_challenge(payment));
            match key_terms.last_mut() {
                Some((last_key, last_factor)) if *last_key == key => *last_factor += factor,
                _ => key_terms.push((key, factor)),
            }
        }
        let factors =
            once(&base_factor).chain(&commitment_factors).chain(key_terms.iter().map(|it| &it.1));
        let points = once(Some(ED25519_BASEPOINT_POINT))
            .chain(payments.iter().map(|it| get_commitment(it.1).decompress()))
            .chain(key_terms.iter().map(|it| self.decompress_key(&it.0)));
        EdwardsPoint::optional_multiscalar_mul(factors, points)
    }

    /// Returns `k`. As ZIP 215 requires, it hashes `R` and `A` as they are encoded in `payment`.
    fn compute_challenge(&self, payment: &Payment) -> Scalar {
        let hasher = Sha512::new()
            .chain_update(get_commitment(payment).0)
            .chain_update(get_sender(payment))
            .chain_update(build_signed_message(&self.genesis_hash, payment));
        Scalar::from_hash(hasher)
    }

    fn decompress_key(&self, key: &AccountKey) -> Option<EdwardsPoint> {
        let prefix = u64::from_le_bytes(read_array(key, 0));
        let slot = &self.slots[((u128::from(prefix) * self.slots.len() as u128) >> 64) as usize];
        let mut is_evictable = false;
        if let Ok(mut slot) = slot.try_lock() {
            if let Some((_, point)) = slot.entry.filter(|it| it.0 == *key) {
                slot.hit_count = (slot.hit_count + 1).min(MAX_HIT_COUNT);
                return Some(point);
            }
            is_evictable = slot.hit_count == 0;
            slot.hit_count = slot.hit_count.saturating_sub(1);
        }
        let point = CompressedEdwardsY(*key).decompress()?;
        if is_evictable && let Ok(mut slot) = slot.try_lock() {
            *slot = CacheSlot { entry: Some((*key, point)), hit_count: 0 };
        }
        Some(point)
    }
}

fn get_sender(payment: &Payment) -> &AccountKey {
    &payment.as_chunks().0[0]
}

/// Returns `R`.
fn get_commitment(payment: &Payment) -> CompressedEdwardsY {
    CompressedEdwardsY(read_array(payment, SIGNATURE_OFFSET))
}
