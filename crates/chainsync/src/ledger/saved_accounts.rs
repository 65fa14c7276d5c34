//! The saved accounts behind a cache of fixed size, shared by all threads.

use std::hash::BuildHasher;
use std::io;
use std::sync::Arc;

use chainsync_native::{Account, AccountKey};
use foldhash::quality::RandomState;
use memmap2::{Advice, MmapMut};
use parking_lot::{Mutex, MutexGuard};

use super::database::{Database, Position};

/// So many that a thread rarely waits for one that was preempted.
const SHARD_COUNT: usize = 1024;
const WAY_COUNT: usize = 16;
/// A key and its encoded account.
const ENTRY_LENGTH: usize = 48;

pub(super) type AccountMap = foldhash::HashMap<AccountKey, Account>;

/// A set-associative cache with random replacement: one tag byte for each entry, then the entries.
struct Shard {
    memory: MmapMut,
    next_victim: usize,
    /// Counts the writes of saves, each of which may outdate a concurrent read of the database.
    version: u64,
}

/// The set of one key, in its locked shard.
struct LockedSet<'a> {
    shard: MutexGuard<'a, Shard>,
    key: &'a AccountKey,
    first_index: usize,
    /// Never 0, which marks a free entry.
    tag: u8,
}

impl LockedSet<'_> {
    fn get_ways(&mut self) -> (&mut [u8], &mut [[u8; ENTRY_LENGTH]]) {
        let entry_count = self.shard.memory.len() / (1 + ENTRY_LENGTH);
        let (tags, entries) = self.shard.memory.split_at_mut(entry_count);
        let indexes = self.first_index..self.first_index + WAY_COUNT;
        (&mut tags[indexes.clone()], &mut entries.as_chunks_mut().0[indexes])
    }

    fn find_way(&mut self) -> Option<usize> {
        let (key, tag) = (self.key, self.tag);
        let (tags, entries) = self.get_ways();
        (0..WAY_COUNT).find(|way| tags[*way] == tag && entries[*way].starts_with(key))
    }

    fn get_account(&mut self) -> Option<Account> {
        let way = self.find_way()?;
        self.get_ways().1[way].last_chunk().copied().map(Account::decode)
    }

    fn insert_account(&mut self, account: Account) {
        let way = self.find_way().or_else(|| self.get_ways().0.iter().position(|tag| *tag == 0));
        self.shard.next_victim = (self.shard.next_victim + 1) % WAY_COUNT;
        let (way, key, tag) = (way.unwrap_or(self.shard.next_victim), self.key, self.tag);
        let (tags, entries) = self.get_ways();
        tags[way] = tag;
        entries[way][..key.len()].copy_from_slice(key);
        entries[way][key.len()..].copy_from_slice(&account.encode());
    }
}

pub(super) struct SavedAccounts {
    pub(super) database: Database,
    shards: Vec<Mutex<Shard>>,
    sets_per_shard: usize,
    /// Seeded at random, because a payment may name any recipient.
    hasher: RandomState,
}

impl SavedAccounts {
    pub(super) fn new(database: Database, cache_bytes: usize) -> io::Result<Self> {
        let set_bytes = WAY_COUNT * (1 + ENTRY_LENGTH);
        let sets_per_shard = (cache_bytes / SHARD_COUNT / set_bytes).max(1);
        let create_shard = |_| {
            let memory = MmapMut::map_anon(sets_per_shard * set_bytes)?;
            // Nearly every access would otherwise miss the TLB.
            memory.advise(Advice::HugePage).ok();
            Ok(Mutex::new(Shard { memory, next_victim: 0, version: 0 }))
        };
        let shards = (0..SHARD_COUNT).map(create_shard).collect::<io::Result<_>>()?;
        Ok(Self { database, shards, sets_per_shard, hasher: RandomState::default() })
    }

    fn lock_set<'a>(&'a self, key: &'a AccountKey) -> LockedSet<'a> {
        let hash = self.hasher.hash_one(key);
        let set_index = ((hash >> 32) * self.sets_per_shard as u64) >> 32;
        let shard = self.shards[(hash >> 8) as usize % SHARD_COUNT].lock();
        LockedSet {
            shard,
            key,
            first_index: set_index as usize * WAY_COUNT,
            tag: (hash as u8).max(1),
        }
    }

    /// Returns the account as of the last finished save, or of the current one, and caches it.
    pub(super) fn load_account(&self, key: &AccountKey) -> io::Result<Account> {
        let mut set = self.lock_set(key);
        if let Some(account) = set.get_account() {
            return Ok(account);
        }
        let version = set.shard.version;
        let account = MutexGuard::unlocked(&mut set.shard, || self.database.read_account(key))?;
        if set.shard.version == version {
            set.insert_account(account);
        }
        Ok(account)
    }

    /// Makes `position` and `changes`, which are in the order of their key ranges, durable together.
    pub(super) fn save_changes(
        &self,
        position: Position,
        changes: &[Arc<AccountMap>],
    ) -> io::Result<()> {
        let sort_accounts = |map: &Arc<AccountMap>| {
            let mut accounts: Vec<_> = map.iter().map(|(key, account)| (*key, *account)).collect();
            let read_prefix = |key: &AccountKey| key.first_chunk().copied().map(u64::from_be_bytes);
            accounts.sort_unstable_by(|(left, _), (right, _)| {
                (read_prefix(left), left).cmp(&(read_prefix(right), right))
            });
            accounts
        };
        let mut run = self.database.start_run(position)?;
        for (key, account) in changes.iter().flat_map(sort_accounts) {
            run.write_account(&key, account)?;
        }
        run.finish()?;
        for (key, account) in changes.iter().flat_map(|map| map.iter()) {
            let mut set = self.lock_set(key);
            set.shard.version += 1;
            set.insert_account(*account);
        }
        Ok(())
    }
}
