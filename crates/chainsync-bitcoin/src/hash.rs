//! Double SHA-256. The `sha2` crate selects the CPU's SHA extensions at run time.

use sha2::{Digest, Sha256};

pub(crate) type Hash = [u8; 32];

/// Computes the double SHA-256 of the concatenation of `parts`.
#[inline]
pub(crate) fn hash_parts(parts: &[&[u8]]) -> Hash {
    let mut hasher = Sha256::new();
    for part in parts {
        hasher.update(part);
    }
    Sha256::digest(hasher.finalize()).into()
}
