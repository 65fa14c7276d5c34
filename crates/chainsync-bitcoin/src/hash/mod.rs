//! Double SHA-256, of one message or of many at once. The CPU's extensions are selected at run
//! time.

#[cfg(target_arch = "x86_64")]
mod avx512;
#[cfg(target_arch = "x86_64")]
mod lanes;

use sha2::{Digest, Sha256};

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
pub(crate) fn hash_messages<'a>(messages: impl ExactSizeIterator<Item = Message<'a>>) -> Vec<Hash> {
    #[cfg(target_arch = "x86_64")]
    if messages.len() >= lanes::MIN_ACTIVE_COUNT
        && let Some(kernel) = avx512::Kernel::detect()
    {
        return lanes::hash_twice(kernel, messages);
    }
    messages.map(|parts| hash_parts(&parts)).collect()
}

/// Computes the parent of each pair of nodes in a merkle tree.
pub(crate) fn hash_pairs(pairs: &[[Hash; 2]]) -> Vec<Hash> {
    let mut hashes = Vec::with_capacity(pairs.len());
    #[cfg(target_arch = "x86_64")]
    if let Some(kernel) = avx512::Kernel::detect() {
        for blocks in bytemuck::cast_slice(pairs).as_chunks().0 {
            hashes.extend(kernel.hash_blocks(blocks));
        }
    }
    hashes.extend(pairs[hashes.len()..].iter().map(|pair| hash_parts(&[pair.as_flattened()])));
    hashes
}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::{Rng, SeedableRng};

    use super::*;

    fn assert_equal_hashes(messages: &[Message<'_>]) {
        let expected: Vec<_> = messages.iter().map(|parts| hash_parts(parts)).collect();
        assert_eq!(hash_messages(messages.iter().copied()), expected);
    }

    #[test]
    fn pairs_hashed_together_equal_those_hashed_alone() {
        let mut rng = StdRng::seed_from_u64(1);
        for count in 0..100 {
            let pairs: Vec<[Hash; 2]> = (0..count).map(|_| rng.random()).collect();
            let expected = pairs.iter().map(|[left, right]| hash_parts(&[left, right]));
            assert_eq!(hash_pairs(&pairs), Vec::from_iter(expected));
        }
    }

    #[test]
    fn messages_hashed_together_equal_those_hashed_alone() {
        let mut rng = StdRng::seed_from_u64(1);
        let mut bytes = vec![0; 1 << 16];
        rng.fill(&mut bytes[..]);
        assert_equal_hashes(&Vec::from_iter(
            (0..300).map(|length| create_message(&bytes[..length])),
        ));
        for _ in 0..2000 {
            let (count, max_exponent) = (rng.random_range(0..70), rng.random_range(0..14));
            let mut draw_part = |_| {
                let max_length = 1 << rng.random_range(0..=max_exponent);
                &bytes[rng.random_range(0..1 << 15)..][..rng.random_range(0..=max_length)]
            };
            assert_equal_hashes(&Vec::from_iter(
                (0..count).map(|_| std::array::from_fn(&mut draw_part)),
            ));
        }
    }
}
