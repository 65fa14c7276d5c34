//! The ledger's durable state: an LSM tree, to which each save adds one sorted run atomically.

use std::fs::{self, File};
use std::io;
use std::sync::Arc;

use chainsync::{BlockHash, BlockId};
use chainsync_native::{Account, AccountKey, LedgerChecksum};
use chainsync_store::PinnedDirectory;
use lsm_tree::compaction::Leveled;
use lsm_tree::config::PinningPolicy;
use lsm_tree::{
    AbstractTree, AnyIngestion, AnyTree, Cache, Config, DescriptorTable, Guard, SeqNo,
    SequenceNumberCounter, Table,
};

use super::files::{
    DAMAGED_DIRECTORY_NAME, DIRECTORY_NAME, finish_removal, hide_foreign_files, lock_tree,
    read_table_list, remove_tree,
};
use super::table_verifier::TableVerifier;

/// Sorts before every account, and is too short to be one.
const POSITION_KEY: [u8; 1] = [0];
/// Has a copy of the position unless release 0.5.0 or an earlier one has made the last save.
const VERIFIED_POSITION_KEY: [u8; 2] = [0, 0];
/// The tables that were verified before the last save, which a start need not read.
const FINGERPRINTS_KEY: [u8; 3] = [0, 0, 0];
/// Covers 100 million accounts; beyond that, tables are reopened on demand.
const MAX_OPEN_TABLE_COUNT: usize = 128;
/// A save waits for compaction while this many are unmerged, which bounds reads and disk use.
const MAX_UNMERGED_RUN_COUNT: usize = 12;
/// Compaction starts at this many unmerged tables. A run has one for each 64 MiB.
const MIN_MERGED_TABLE_COUNT: u8 = 6;
/// Below the first level, merges of different key ranges run at once.
pub(super) const COMPACTION_THREAD_COUNT: usize = 4;
/// The open tables, the inputs of the first level's merge, the lock and the files being written, and
/// two inputs and two outputs for each further thread.
pub(super) const MAX_DESCRIPTOR_COUNT: usize =
    MAX_OPEN_TABLE_COUNT + MAX_UNMERGED_RUN_COUNT + 8 + 4 * (COMPACTION_THREAD_COUNT - 1);

/// A block, and the checksum of the accounts after it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) struct Position {
    pub(super) block: BlockId,
    pub(super) checksum: LedgerChecksum,
}

impl Position {
    fn encode(&self) -> Vec<u8> {
        let Self { block, checksum } = self;
        [&block.height.to_le_bytes()[..], &block.hash.0, &checksum.0.to_le_bytes()].concat()
    }

    fn decode(bytes: &[u8]) -> Option<Self> {
        let (height, rest) = bytes.split_first_chunk()?;
        let (hash, checksum) = rest.split_first_chunk()?;
        Some(Self {
            block: BlockId { height: u64::from_le_bytes(*height), hash: BlockHash(*hash) },
            checksum: LedgerChecksum(u128::from_le_bytes(checksum.try_into().ok()?)),
        })
    }
}

/// [`io::ErrorKind::InvalidData`] means that the files may be corrupt, and are to be checked.
fn convert_error(error: lsm_tree::Error) -> io::Error {
    match error {
        // A seek to an offset from a corrupt trailer gives `EINVAL`.
        lsm_tree::Error::Io(error) if error.kind() != io::ErrorKind::InvalidInput => error,
        error => io::Error::new(io::ErrorKind::InvalidData, error),
    }
}

fn decode_account(bytes: &[u8]) -> Option<Account> {
    bytes.try_into().ok().map(Account::decode)
}

/// A sorted run that is being written. It has no effect unless it is finished.
pub(super) struct Run<'a>(AnyIngestion<'a>);

impl Run<'_> {
    /// `key` must be above those of the earlier calls.
    pub(super) fn write_account(&mut self, key: &AccountKey, account: Account) -> io::Result<()> {
        self.0.write(*key, account.encode()).map_err(convert_error)
    }

    pub(super) fn finish(self) -> io::Result<()> {
        self.0.finish().map_err(convert_error)
    }
}

pub(super) struct Database {
    tree: AnyTree,
    sequence: SequenceNumberCounter,
    verifier: TableVerifier,
    /// A compaction can outlive the node's own lock on the data directory.
    _lock: File,
    /// The paths of `tree` lead through its descriptor.
    directory: PinnedDirectory,
}

impl Database {
    /// Opens or creates the tree in the data directory, once no earlier instance uses it.
    pub(super) fn open(directory: &PinnedDirectory, cache_bytes: usize) -> io::Result<Self> {
        finish_removal(&directory.get_stable_path()).ok();
        Self::open_tree(directory, DIRECTORY_NAME, cache_bytes)
    }

    /// Like [`Database::open`], for the tree `name`.
    pub(super) fn open_tree(
        directory: &PinnedDirectory,
        name: &str,
        cache_bytes: usize,
    ) -> io::Result<Self> {
        let path = directory.get_stable_path().join(name);
        fs::create_dir_all(&path)?;
        let lock = lock_tree(&path)?;
        // The last process may have ended between a rename and the sync of its directory.
        lock.sync_all()?;
        File::open(directory.get_stable_path())?.sync_all()?;
        read_table_list(&path)?;
        hide_foreign_files(&path)?;
        let sequence = SequenceNumberCounter::default();
        // Whole filters and indexes would not fit in a shard of the cache, and be read for each key.
        let tree = Config::new(&path, sequence.clone(), SequenceNumberCounter::default())
            .use_cache(Arc::new(Cache::with_capacity_bytes(cache_bytes as u64)))
            .use_descriptor_table(Some(Arc::new(DescriptorTable::new(MAX_OPEN_TABLE_COUNT))))
            .filter_block_partitioning_policy(PinningPolicy::all(true))
            .index_block_partitioning_policy(PinningPolicy::all(true))
            .open()
            .map_err(convert_error)?;
        sequence.set(tree.get_highest_seqno().map_or(1, |highest| highest + 1));
        let fingerprints = tree.get(FINGERPRINTS_KEY, SeqNo::MAX).map_err(convert_error)?;
        let verifier = TableVerifier::new(path, fingerprints.as_deref().unwrap_or_default());
        let database = Self { tree, sequence, verifier, _lock: lock, directory: directory.clone() };
        database.verify_tables()?;
        Ok(database)
    }

    /// Returns the current tables. No merge deletes their files while they are held.
    fn list_tables(&self) -> Vec<Table> {
        self.tree.current_version().iter_tables().cloned().collect()
    }

    /// Fails if another program has replaced a table. Reads only new and changed ones.
    pub(super) fn verify_tables(&self) -> io::Result<()> {
        self.verifier.verify_tables(&self.list_tables())
    }

    /// Removes the tree that this one has replaced. This one must have a durable save.
    fn remove_predecessor(&self) -> io::Result<()> {
        remove_tree(&self.directory.get_stable_path(), DAMAGED_DIRECTORY_NAME)
    }

    /// Reads all accounts, and returns whether they add up to the checksum of the last save.
    pub(super) fn matches_checksum(&self) -> io::Result<bool> {
        self.matches_sums([self.sum_accounts(0, 1)])
    }

    /// Returns the checksum of the accounts in one of `count` equal ranges of keys.
    pub(super) fn sum_accounts(&self, index: usize, count: usize) -> io::Result<LedgerChecksum> {
        let [start, end] = [index, index + 1].map(|index| 256 * index / count);
        let (mut start_key, mut checksum) = (AccountKey::default(), LedgerChecksum::default());
        start_key[0] = start as u8;
        for entry in self.iterate_accounts_from(start_key) {
            let (key, account) = entry?;
            if usize::from(key[0]) >= end {
                break;
            }
            checksum.replace_account(&key, Account::default(), account);
        }
        Ok(checksum)
    }

    /// Whether the results of [`Database::sum_accounts`] add up to the checksum of the last save.
    pub(super) fn matches_sums(
        &self,
        sums: impl IntoIterator<Item = io::Result<LedgerChecksum>>,
    ) -> io::Result<bool> {
        let total =
            sums.into_iter().try_fold(0, |total, sum| sum.map(|it| it.0.wrapping_add(total)))?;
        Ok(total == self.read_position()?.unwrap_or_default().checksum.0)
    }

    /// Returns the length of the tables, which bounds the output of the merges that run at once.
    pub(super) fn count_table_bytes(&self) -> u64 {
        self.tree.disk_space()
    }

    fn read_value<T>(&self, key: &[u8], decode: fn(&[u8]) -> Option<T>) -> io::Result<Option<T>> {
        let value = self.tree.get(key, SeqNo::MAX).map_err(convert_error)?;
        value.map(|value| decode(&value).ok_or(io::ErrorKind::InvalidData.into())).transpose()
    }

    /// Returns the position of the last save.
    pub(super) fn read_position(&self) -> io::Result<Option<Position>> {
        self.read_value(&POSITION_KEY, Position::decode)
    }

    /// Whether the last save is of a release that could write into the tree of another node.
    pub(super) fn needs_verification(&self) -> io::Result<bool> {
        Ok(self.read_value(&VERIFIED_POSITION_KEY, Position::decode)? != self.read_position()?)
    }

    pub(super) fn read_account(&self, key: &AccountKey) -> io::Result<Account> {
        Ok(self.read_value(key, decode_account)?.unwrap_or_default())
    }

    /// Returns how many calls of [`Database::start_run`] compaction has left room for.
    pub(super) fn count_free_runs(&self) -> usize {
        MAX_UNMERGED_RUN_COUNT.saturating_sub(self.tree.l0_run_count())
    }

    /// Starts a run, whose accounts become durable together with `position`.
    pub(super) fn start_run(&self, position: Position) -> io::Result<Run<'_>> {
        let mut ingestion = self.tree.ingestion().map_err(convert_error)?;
        ingestion.write(POSITION_KEY, position.encode()).map_err(convert_error)?;
        ingestion.write(VERIFIED_POSITION_KEY, position.encode()).map_err(convert_error)?;
        let fingerprints = self.verifier.encode_fingerprints();
        ingestion.write(FINGERPRINTS_KEY, fingerprints).map_err(convert_error)?;
        Ok(Run(ingestion))
    }

    /// Returns the accounts of the last save in the order of their keys, whatever is saved later.
    pub(super) fn iterate_accounts(
        &self,
    ) -> impl Iterator<Item = io::Result<(AccountKey, Account)>> + Send + use<> {
        self.iterate_accounts_from(AccountKey::default())
    }

    fn iterate_accounts_from(
        &self,
        start_key: AccountKey,
    ) -> impl Iterator<Item = io::Result<(AccountKey, Account)>> + Send + use<> {
        self.tree.range(start_key.., SeqNo::MAX, None).map(|entry| {
            let (key, value) = entry.into_inner().map_err(convert_error)?;
            let account = (*key).try_into().ok().zip(decode_account(&value));
            account.ok_or(io::ErrorKind::InvalidData.into())
        })
    }

    /// Merges runs until no level is too large. Deletes the files that no read needs. Uses all threads of
    /// the caller's rayon pool.
    pub(super) fn compact_runs(&self) -> io::Result<()> {
        if self.tree.table_count() > 0
            && let Err(error) = self.remove_predecessor()
        {
            tracing::warn!(%error, "cannot remove {DAMAGED_DIRECTORY_NAME}");
        }
        loop {
            // Every read is of the newest state, and every change of the tree takes a number.
            let watermark = self.sequence.get();
            let strategy = Leveled::default().with_l0_threshold(MIN_MERGED_TABLE_COUNT);
            let tables = self.list_tables();
            self.verifier.verify_tables(&tables)?;
            // The library gives each thread other tables, or none.
            let results =
                rayon::broadcast(|_| self.tree.compact(Arc::new(strategy.clone()), watermark));
            results.into_iter().try_for_each(|result| result.map_err(convert_error))?;
            // The output of a table that was replaced meanwhile matches its checksum.
            self.verifier.verify_tables(&tables)?;
            if self.sequence.get() == watermark {
                return Ok(());
            }
        }
    }
}
