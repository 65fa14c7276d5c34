//! The accounts in memory: a set-associative table of fixed size, in front of the database.
//!
//! It holds both the cached accounts and the changed ones, which stay until they are saved.

use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use chainsync_native::{Account, AccountKey, LedgerChecksum};
use foldhash::HashMap;
use memmap2::{Advice, MmapMut};

use super::database::Database;
use super::index::{Epoch, Index, Location, Set, WAY_COUNT, iterate_ways, prefetch_line};

const KEY_LENGTH: usize = size_of::<AccountKey>();
/// A key and its encoded account.
pub(super) const RECORD_LENGTH: usize = 48;

pub(super) type Record = [u8; RECORD_LENGTH];

pub(super) fn encode_record(key: &AccountKey, account: Account) -> Record {
    let mut record = [0; RECORD_LENGTH];
    record[..KEY_LENGTH].copy_from_slice(key);
    record[KEY_LENGTH..].copy_from_slice(&account.encode());
    record
}

pub(super) fn decode_record(record: &Record) -> (&AccountKey, Account) {
    let (key, account) = record.first_chunk().zip(record.last_chunk()).expect("a record has both");
    (key, Account::decode(*account))
}

/// An account as the parallel stage has read it from the database.
#[derive(Clone, Copy, Debug)]
pub(super) struct PrefetchedAccount {
    pub(super) account: Account,
    /// [`Index::get_first_unsaved_epoch`] before the read.
    pub(super) first_unsaved_epoch: Epoch,
}

pub(super) struct AccountTable {
    pub(super) index: Arc<Index>,
    /// [`WAY_COUNT`] records for each set.
    memory: MmapMut,
    /// The accounts that changed in this epoch while their set had no way to evict.
    overflow: HashMap<AccountKey, Account>,
    /// Those of the previous epoch.
    saving_overflow: HashMap<AccountKey, Account>,
    epoch: Epoch,
    /// The number of accounts that changed in this epoch.
    pub(super) change_count: usize,
    pub(super) checksum: LedgerChecksum,
}

impl AccountTable {
    /// `saved_checksum` is that of `database`, or `None` if it is empty.
    pub(super) fn new(
        database: Database,
        saved_checksum: Option<LedgerChecksum>,
        memory_bytes: usize,
    ) -> io::Result<Self> {
        let set_count = (memory_bytes / (size_of::<Set>() + WAY_COUNT * RECORD_LENGTH)).max(1);
        let memory = MmapMut::map_anon(set_count * WAY_COUNT * RECORD_LENGTH)?;
        // Nearly every access would otherwise miss the TLB.
        memory.advise(Advice::HugePage).ok();
        Ok(Self {
            index: Arc::new(Index::new(database, set_count, saved_checksum.is_none())),
            memory,
            overflow: HashMap::default(),
            saving_overflow: HashMap::default(),
            epoch: 1,
            change_count: 0,
            checksum: saved_checksum.unwrap_or_default(),
        })
    }

    fn get_records(&self, set_index: usize) -> &[Record] {
        &self.memory.as_chunks().0[set_index * WAY_COUNT..][..WAY_COUNT]
    }

    /// Starts to load the records that `locations` most likely need into the CPU cache.
    pub(super) fn prefetch_records<const COUNT: usize>(&self, locations: &[Location; COUNT]) {
        self.index.prefetch_sets(locations);
        let mut records = [&[0; RECORD_LENGTH]; COUNT];
        for (record, &Location { set_index, tag }) in records.iter_mut().zip(locations) {
            let set = &self.index.sets[set_index];
            let ways = u32::from(set.match_tag(tag)) | u32::from(set.match_tag(0)) << WAY_COUNT;
            *record = &self.get_records(set_index)[ways.trailing_zeros() as usize % WAY_COUNT];
        }
        for record in records {
            prefetch_line(&record[0]);
            prefetch_line(&record[RECORD_LENGTH - 1]);
        }
    }

    /// Replaces the account of `key` with the result of `update`, unless that is an error.
    pub(super) fn update_account<E>(
        &mut self,
        key: &AccountKey,
        location: Location,
        prefetched: Option<PrefetchedAccount>,
        update: impl FnOnce(Account) -> Result<Account, E>,
    ) -> io::Result<Result<(), E>> {
        let (set, records) =
            (&self.index.sets[location.set_index], self.get_records(location.set_index));
        let way =
            iterate_ways(set.match_tag(location.tag)).find(|way| records[*way].starts_with(key));
        let previous = match way {
            Some(way) => decode_record(&records[way]).1,
            None => self.load_account(key, set, prefetched)?,
        };
        Ok(update(previous).map(|account| {
            self.checksum.replace_account(key, previous, account);
            match way.or_else(|| self.allocate_way(key, location)) {
                Some(way) => {
                    self.write_record(location.set_index, way, encode_record(key, account))
                }
                None => {
                    self.change_count += usize::from(self.overflow.insert(*key, account).is_none())
                }
            }
        }))
    }

    /// Returns an account that `set` lacks.
    fn load_account(
        &self,
        key: &AccountKey,
        set: &Set,
        prefetched: Option<PrefetchedAccount>,
    ) -> io::Result<Account> {
        if !set.is_incomplete.load(Relaxed) {
            return Ok(Account::default());
        }
        let overflowed = self.overflow.get(key).or_else(|| self.saving_overflow.get(key));
        // Since the read, the account may have been changed, saved and evicted.
        let prefetched =
            prefetched.filter(|it| set.evicted_epoch.load(Relaxed) < it.first_unsaved_epoch);
        let account = overflowed.copied().or(prefetched.map(|it| it.account));
        account.map_or_else(|| self.index.database.read_account(key), Ok)
    }

    /// Gives `key` a free way, or else that of the saved account that has been unused for longest.
    /// Returns `None` if it belongs in the overflow.
    fn allocate_way(&self, key: &AccountKey, location: Location) -> Option<usize> {
        let set = &self.index.sets[location.set_index];
        let way = iterate_ways(set.match_tag(0)).next().or_else(|| {
            let saved_mask = !(set.changed_mask.load(Relaxed) | set.saving_mask.load(Relaxed));
            let marked_mask = set.marked_mask.load(Relaxed);
            let victim = iterate_ways(saved_mask)
                .max_by_key(|way| (marked_mask & 1 << way == 0, set.get_age(*way, self.epoch)));
            // Within an epoch, no way becomes saved, so a key in the overflow finds no victim.
            debug_assert!(victim.is_none() || !self.overflow.contains_key(key));
            let age = victim.map_or(0, |way| set.get_age(way, self.epoch));
            set.evicted_epoch.fetch_max(self.epoch - Epoch::from(age), Relaxed);
            set.is_incomplete.store(true, Relaxed);
            victim
        })?;
        set.set_tag(way, location.tag);
        Some(way)
    }

    fn write_record(&mut self, set_index: usize, way: usize, record: Record) {
        self.memory.as_chunks_mut().0[set_index * WAY_COUNT + way] = record;
        let set = &self.index.sets[set_index];
        let changed_mask = set.changed_mask.load(Relaxed);
        // Only the first change in an epoch takes the set's cache line from the other cores.
        if changed_mask & 1 << way == 0 {
            set.changed_mask.store(changed_mask | 1 << way, Relaxed);
            set.marked_mask.store(set.marked_mask.load(Relaxed) & !(1 << way), Relaxed);
            set.epochs[way].store(self.epoch as u8, Relaxed);
            self.change_count += 1;
        }
    }

    /// Returns the current epoch and its changes, and begins the next. The previous one must be saved.
    pub(super) fn end_epoch(&mut self) -> (Epoch, Vec<Record>) {
        let mut changes = Vec::with_capacity(std::mem::take(&mut self.change_count));
        for (set_index, set) in self.index.sets.iter().enumerate() {
            let changed_mask = set.changed_mask.load(Relaxed);
            if changed_mask | set.saving_mask.load(Relaxed) != 0 {
                set.saving_mask.store(changed_mask, Relaxed);
                set.changed_mask.store(0, Relaxed);
                let records = self.get_records(set_index);
                changes.extend(iterate_ways(changed_mask).map(|way| records[way]));
            }
        }
        self.saving_overflow = std::mem::take(&mut self.overflow);
        changes.extend(self.saving_overflow.iter().map(|(key, it)| encode_record(key, *it)));
        self.epoch += 1;
        (self.epoch - 1, changes)
    }
}
