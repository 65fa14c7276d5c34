//! Litecoin's proof-of-work function, and a cache of the headers that passed it.

use std::fmt;

use chainsync_core::BlockHash;
use parking_lot::Mutex;

use crate::hash::Hash;

/// With [`SET_LENGTH`], makes room for 32,768 hashes in 1 MiB.
const SET_COUNT: usize = 4096;
const SET_LENGTH: usize = 8;

/// Computes scrypt with N = 1024, r = 1 and p = 1, and `header` as password and salt.
pub(crate) fn compute_scrypt(header: &[u8]) -> Hash {
    let params = scrypt::Params::new(10, 1, 1).expect("the parameters are in range");
    let mut hash = [0; 32];
    scrypt::scrypt(header, header, &params, &mut hash).expect("the output length is in range");
    hash
}

/// A set-associative cache of block hashes. Many peers send the same headers at once, and scrypt
/// is over a thousand times slower than the block hash.
pub(crate) struct ScryptCache {
    /// Each set is ordered from newest to oldest.
    sets: Box<[Mutex<[BlockHash; SET_LENGTH]>]>,
}

impl ScryptCache {
    pub(crate) fn new() -> Self {
        Self { sets: (0..SET_COUNT).map(|_| Mutex::default()).collect() }
    }

    /// Returns true if `hash` has passed before, and otherwise the result of `check`. The set
    /// stays locked meanwhile, so that threads with the same header run `check` once.
    pub(crate) fn check_once(&self, hash: &BlockHash, check: impl FnOnce() -> bool) -> bool {
        let index = usize::from(u16::from_le_bytes([hash.0[0], hash.0[1]])) % SET_COUNT;
        let mut set = self.sets[index].lock();
        // An unused entry is all zeros, which is the hash of no known header.
        if set.contains(hash) {
            return true;
        }
        let is_valid = check();
        if is_valid {
            set.rotate_right(1);
            set[0] = *hash;
        }
        is_valid
    }
}

impl fmt::Debug for ScryptCache {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_struct("ScryptCache").finish_non_exhaustive()
    }
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicUsize, Ordering};

    use super::*;
    use crate::hash::hash_parts;

    fn derive_hash(index: u32) -> BlockHash {
        BlockHash(hash_parts(&[&index.to_le_bytes()]))
    }

    #[test]
    fn concurrent_threads_check_each_header_once() {
        let (cache, check_count) = (ScryptCache::new(), AtomicUsize::new(0));
        let check = || check_count.fetch_add(1, Ordering::Relaxed) < usize::MAX;
        std::thread::scope(|scope| {
            for _ in 0..50 {
                scope.spawn(|| {
                    assert!((0..2000).all(|index| cache.check_once(&derive_hash(index), check)));
                });
            }
        });
        assert_eq!(check_count.into_inner(), 2000);
    }

    #[test]
    fn failure_is_not_cached_and_old_entries_are_evicted() {
        let cache = ScryptCache::new();
        assert!(!cache.check_once(&derive_hash(0), || false));
        assert!(!cache.check_once(&derive_hash(0), || false));
        assert!((0..200_000).all(|index| cache.check_once(&derive_hash(index), || true)));
        assert!(!cache.check_once(&derive_hash(0), || false));
        assert!(cache.check_once(&derive_hash(199_999), || false));
    }
}
