//! The index of the account table. Ordered execution changes it; the parallel stage reads it, without
//! a lock, to decide which accounts to read from the database.

mod hints;

use std::hash::BuildHasher;
use std::io;
use std::sync::atomic::Ordering::{Acquire, Relaxed, Release};
use std::sync::atomic::{AtomicBool, AtomicU8, AtomicU16, AtomicU32, AtomicU64};

use chainsync_native::{Account, AccountKey};
use foldhash::quality::RandomState;

pub(super) use self::hints::prefetch_line;
use self::hints::request_huge_pages;
use super::database::Database;

pub(super) const WAY_COUNT: usize = 16;
/// Later entries are rarely evicted, and marking them would move hot cache lines between cores.
const MIN_MARKED_AGE: u8 = 2;

/// Counts saves, from 1. The changes of one epoch are saved together when the next begins.
pub(super) type Epoch = u32;

/// Iterates over the indexes of the bits that are set in `mask`.
pub(super) fn iterate_ways(mut mask: u16) -> impl Iterator<Item = usize> {
    std::iter::from_fn(move || {
        let way = (mask != 0).then(|| mask.trailing_zeros() as usize);
        mask &= mask.wrapping_sub(1);
        way
    })
}

/// The set and the tag of a key.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Location {
    pub(super) set_index: usize,
    /// Never 0, which marks a free way.
    pub(super) tag: u16,
}

/// Describes the [`WAY_COUNT`] entries that may hold a key, in one cache line. A mask has one bit
/// for each way. The parallel stage writes only `marked_mask`, and no balance depends on what it reads.
#[derive(Default)]
#[repr(align(64))]
pub(super) struct Set {
    /// The tag of a way is lane `way / 4` of word `way % 4`. A lane has 16 bits.
    tags: [AtomicU64; 4],
    /// The low byte of the epoch of each entry's last change.
    pub(super) epochs: [AtomicU8; WAY_COUNT],
    /// Changed in this epoch.
    pub(super) changed_mask: AtomicU16,
    /// Changed in the previous epoch, whose save may be in progress.
    pub(super) saving_mask: AtomicU16,
    /// Needed by a prepared block, which therefore has no copy of them.
    pub(super) marked_mask: AtomicU16,
    /// No account that has left the set was changed after this epoch.
    pub(super) evicted_epoch: AtomicU32,
    /// Whether the database may have accounts of this set that the set lacks.
    pub(super) is_incomplete: AtomicBool,
}

impl Set {
    /// Returns the mask of the ways that have `tag`.
    #[inline]
    pub(super) fn match_tag(&self, tag: u16) -> u16 {
        const LANE_ONES: u64 = 0x0001_0001_0001_0001;
        const LOW_BITS: u64 = 0x7fff * LANE_ONES;
        let lanes = self.tags.iter().enumerate().fold(0, |lanes, (word_index, word)| {
            let difference = word.load(Relaxed) ^ (u64::from(tag) * LANE_ONES);
            // Only a lane of 0 has neither its high bit nor a carry into it.
            let high_bits = !(((difference & LOW_BITS) + LOW_BITS) | difference | LOW_BITS);
            lanes | high_bits >> (15 - word_index)
        });
        (lanes | lanes >> 12 | lanes >> 24 | lanes >> 36) as u16
    }

    /// Only ordered execution may call this.
    pub(super) fn set_tag(&self, way: usize, tag: u16) {
        let (word, shift) = (&self.tags[way % 4], way / 4 * 16);
        word.store(word.load(Relaxed) & !(0xffff << shift) | u64::from(tag) << shift, Relaxed);
    }

    /// Returns at most the number of epochs from the last change of `way` to `epoch`.
    pub(super) fn get_age(&self, way: usize, epoch: Epoch) -> u8 {
        (epoch as u8).wrapping_sub(self.epochs[way].load(Relaxed))
    }
}

pub(super) struct Index {
    pub(super) database: Database,
    pub(super) sets: Box<[Set]>,
    /// Seeded at random, because a payment may name any recipient.
    hasher: RandomState,
    /// The database has the changes of all earlier epochs.
    first_unsaved_epoch: AtomicU32,
}

impl Index {
    pub(super) fn new(database: Database, set_count: usize, is_database_empty: bool) -> Self {
        let create_set = |_| Set { is_incomplete: (!is_database_empty).into(), ..Set::default() };
        let mut sets = Vec::with_capacity(set_count);
        request_huge_pages(sets.spare_capacity_mut());
        sets.extend((0..set_count).map(create_set));
        let sets = sets.into();
        Self { database, sets, hasher: RandomState::default(), first_unsaved_epoch: 1.into() }
    }

    pub(super) fn locate_key(&self, key: &AccountKey) -> Location {
        // Integers are hashed inline, unlike bytes.
        let [low, high] = [0, 1].map(|half| u128::from_le_bytes(key.as_chunks().0[half]));
        let hash = self.hasher.hash_one((low, high));
        let set_index = (u128::from(hash) * self.sets.len() as u128) >> 64;
        Location { set_index: set_index as usize, tag: (hash as u16).max(1) }
    }

    /// Starts to load the sets into the CPU cache. Only adjacent prefetches overlap their TLB misses.
    pub(super) fn prefetch_sets(&self, locations: &[Location]) {
        locations.iter().for_each(|it| prefetch_line(&self.sets[it.set_index]));
    }

    pub(super) fn get_first_unsaved_epoch(&self) -> Epoch {
        self.first_unsaved_epoch.load(Acquire)
    }

    pub(super) fn record_save(&self, epoch: Epoch) {
        self.first_unsaved_epoch.store(epoch + 1, Release);
    }

    /// Reads the saved account, unless ordered execution is unlikely to need the database for it.
    pub(super) fn prefetch_account(
        &self,
        key: &AccountKey,
        Location { set_index, tag }: Location,
        epoch: Epoch,
    ) -> io::Result<Option<Account>> {
        let set = &self.sets[set_index];
        let Some(way) = iterate_ways(set.match_tag(tag)).next() else {
            return set
                .is_incomplete
                .load(Relaxed)
                .then(|| self.database.read_account(key))
                .transpose();
        };
        // The table's own epoch is `epoch` or the next.
        if set.get_age(way, epoch + 1) > MIN_MARKED_AGE {
            set.marked_mask.fetch_or(1 << way, Relaxed);
        }
        Ok(None)
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::SmallRng;
    use rand::{Rng, SeedableRng};

    use super::*;

    #[test]
    fn set_matches_exactly_the_ways_that_have_a_tag() {
        const TAGS: [u16; 8] = [0, 1, 2, 0x00ff, 0x7fff, 0x8000, 0x8001, 0xffff];
        let (mut rng, set, mut tags) = (SmallRng::seed_from_u64(1), Set::default(), [0; WAY_COUNT]);
        for _ in 0..10_000 {
            let way = rng.random_range(0..WAY_COUNT);
            tags[way] = TAGS[rng.random_range(0..TAGS.len())];
            set.set_tag(way, tags[way]);
            for tag in TAGS {
                let expected = (0..WAY_COUNT).filter(|way| tags[*way] == tag);
                assert!(iterate_ways(set.match_tag(tag)).eq(expected), "{tag} in {tags:?}");
            }
        }
    }
}
