//! Ed25519 keys and signatures for generated payments, at a tenth of the usual cost.
//!
//! Secret keys and nonces are consecutive scalars, so each point takes one addition. That is as
//! insecure as the testbed's other keys, and costs a verifier the same as any distinct points.

use chainsync_core::BlockHash;
use chainsync_native::{AccountKey, Payment, SIGNATURE_OFFSET, Transfer, build_signed_message};
use curve25519_dalek::constants::ED25519_BASEPOINT_POINT;
use curve25519_dalek::{EdwardsPoint, Scalar};
use rayon::prelude::*;
use sha2::{Digest, Sha512};

/// The points that share one multiplication and one inversion.
pub(super) const GROUP_LENGTH: usize = 256;

/// A transfer, and the index of the account whose key signs it.
pub(super) type Draft = (Transfer, usize);

fn derive_secret_key(index: usize) -> Scalar {
    Scalar::from_bytes_mod_order([0x5a; 32]) + Scalar::from(index as u64)
}

/// Returns the encoded points of the `count` scalars from `first`.
fn compute_points(first: Scalar, count: usize) -> impl Iterator<Item = [u8; 32]> {
    let add_one = |point: &EdwardsPoint| Some(point + ED25519_BASEPOINT_POINT);
    let points = std::iter::successors(Some(EdwardsPoint::mul_base(&first)), add_one);
    let points = EdwardsPoint::compress_batch_alloc(&points.take(count).collect::<Vec<_>>());
    points.into_iter().map(|point| point.0)
}

/// Returns the keys of the first `count` accounts.
pub(super) fn derive_account_keys(count: usize) -> Vec<AccountKey> {
    let mut keys = vec![AccountKey::default(); count];
    keys.par_chunks_mut(GROUP_LENGTH).enumerate().for_each(|(index, group)| {
        let points = compute_points(derive_secret_key(index * GROUP_LENGTH), group.len());
        group.iter_mut().zip(points).for_each(|(key, point)| *key = point);
    });
    keys
}

/// Writes each transfer and its signature into its payment, whose memo is random.
pub(super) fn sign_payments(genesis_hash: &BlockHash, group: &mut [(Draft, &mut Payment)]) {
    let mut nonce = Scalar::hash_from_bytes::<Sha512>(&group[0].1[..]);
    let commitments = compute_points(nonce, group.len());
    for (((transfer, signer), payment), commitment) in group.iter_mut().zip(commitments) {
        transfer.encode(payment);
        let hasher = Sha512::new().chain_update(commitment).chain_update(transfer.sender);
        let challenge =
            Scalar::from_hash(hasher.chain_update(build_signed_message(genesis_hash, payment)));
        let response = nonce + challenge * derive_secret_key(*signer);
        payment[SIGNATURE_OFFSET..]
            .copy_from_slice([commitment, response.to_bytes()].as_flattened());
        nonce += Scalar::ONE;
    }
}
