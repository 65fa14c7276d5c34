//! Double SHA-256, of one message or of many at once. The CPU's extensions are selected at run
//! time.

#[cfg(target_arch = "x86_64")]
mod avx512;
#[cfg(target_arch = "x86_64")]
mod kernel;
#[cfg(target_arch = "x86_64")]
mod lanes;
#[cfg(target_arch = "x86_64")]
mod sha_extensions;

use sha2::{Digest, Sha256};

#[cfg(target_arch = "x86_64")]
use self::{avx512::Avx512, kernel::Kernel, sha_extensions::ShaExtensions};

pub(crate) type Hash = [u8; 32];
/// The concatenation of three parts, which is how a transaction omits its witnesses.
pub(crate) type Message<'a> = [&'a [u8]; 3];

/// Computes the double SHA-256 of the concatenation of `parts`.
#[inline]
pub(crate) fn hash_parts(parts: &[&[u8]]) -> Hash {
    let mut hasher = Sha256::new();
    for part in parts {
        hasher.update(part);
    }
    Sha256::digest(hasher.finalize()).into()
}

/// Returns the message that consists of `bytes`.
pub(crate) fn create_message(bytes: &[u8]) -> Message<'_> {
    [bytes, &[], &[]]
}

/// Computes the double SHA-256 of each message.
pub(crate) fn hash_messages<'a>(
    messages: impl ExactSizeIterator<Item = Message<'a>> + Clone,
) -> Vec<Hash> {
    #[cfg(target_arch = "x86_64")]
    if let Some(kernel) = Avx512::detect() {
        return lanes::hash_messages(kernel, messages);
    } else if let Some(kernel) = ShaExtensions::detect() {
        return lanes::hash_messages(kernel, messages);
    }
    messages.map(|parts| hash_parts(&parts)).collect()
}

/// Computes the parent of each pair of nodes in a merkle tree.
pub(crate) fn hash_pairs(pairs: &[[Hash; 2]]) -> Vec<Hash> {
    #[cfg(target_arch = "x86_64")]
    if let Some(kernel) = Avx512::detect() {
        return lanes::hash_pairs(kernel, pairs);
    } else if let Some(kernel) = ShaExtensions::detect() {
        return lanes::hash_pairs(kernel, pairs);
    }
    pairs.iter().map(|pair| hash_parts(&[pair.as_flattened()])).collect()
}
