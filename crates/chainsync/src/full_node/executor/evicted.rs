//! Returns to the mempool the transactions that a rollback evicts.
//!
//! The mempool is the only queue of payments. Unlike a reorg, a rollback lowers the height, so a
//! lock time or a coinbase that had matured is immature again. So does a reorg that fails at an
//! invalid block, before the full node returns to its tip.

use std::collections::HashSet;
use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};

use chainsync_core::BlockId;
use chainsync_store::PinnedDirectory;
use chainsync_store::fs::{FileSystem, OpenMode};

use super::FullNodeExecutor;
use super::save_quota::{SaveQuota, UNRESERVED_LENGTH, compute_max_file_length, has_free_space};
use crate::full_node::FullNodeMonitor;
use crate::full_node::mempool_copy::{RpcId, SavedTransaction};
use crate::full_node::reply::RpcError;
use crate::full_node::rpc::{
    MAX_BATCH_LENGTH, PeerInfo, RpcClient, Tip, allow_forbidden, parse_parent_ids,
};
use crate::{Node, NodeError};

/// The second has the newest transactions, or all of them while the first is unreadable.
const FILE_NAMES: [&str; 2] = ["transactions.json", "transactions.2.json"];
/// The first file is not rewritten while it has at least this many transactions for each new one.
const WRITTEN_COUNT_PER_NEW_COUNT: usize = 16;
/// Occupies the space that one of them needs, in case the disk is full at a rollback.
const RESERVE_FILE_NAME: &str = "transactions.reserve";
/// Covers [`UNRESERVED_LENGTH`] with the ids of ordinary payments.
const RESERVE_LENGTH: usize = 12 << 20;
const FILE_RETRY_DELAY: Duration = Duration::from_secs(1);
const RESERVE_RETRY_DELAY: Duration = Duration::from_secs(10);
/// Transactions in one request.
const BATCH_COUNT: usize = 100;
const SAVE_TIMEOUT: Duration = Duration::from_secs(5);
/// Time after the write of the file to fetch what has arrived during a save.
const ARRIVAL_TIMEOUT: Duration = Duration::from_secs(2);
/// Most listings for that before a reorg. Each poll repeats them, and steady payments never end them.
const MAX_ARRIVAL_LISTING_COUNT: usize = 3;
/// After this many failed saves, a reorg no longer waits for one.
const MAX_FAILURE_COUNT: u32 = 3;
/// Most time for submissions in one poll, which delay commits.
const RESTORE_TIMEOUT: Duration = Duration::from_secs(1);
/// Most time for one update of the mempool's copy, which delays announcements.
const COPY_TIMEOUT: Duration = Duration::from_secs(1);
/// A transaction that is still refused this far above the height that accepted it is given up. The
/// median time of that chain then depends on newer blocks only.
const RETRY_BLOCK_COUNT: u64 = 12;

/// One submission of each saved transaction, which may take many polls.
#[derive(Debug, Default)]
struct RestorePass {
    /// The full node's tip at the start.
    tip_hash: String,
    next_index: usize,
    has_accepted: bool,
    /// The refused transactions whose retries have ended.
    expired: Vec<(RpcId, RpcError)>,
}

#[derive(Debug, Default)]
pub(super) struct SavedTransactions {
    /// Those of a later save come first, so that a replacement precedes its original.
    transactions: Vec<SavedTransaction>,
    /// The tip at which all of them were refused.
    tip_hash: Option<String>,
    pass: Option<RestorePass>,
    /// The full node's tip and the offered one at the last failed save for a reorg.
    failed_reorg: Option<(String, BlockId)>,
    /// Consecutive failed saves for those tips, since the full node was last down.
    pub(super) failure_count: u32,
    /// Kept, because the file must also be written while the store is closed.
    directory: Option<PinnedDirectory>,
    /// Tells the free space at its path.
    disk: Option<(Arc<dyn FileSystem>, PathBuf)>,
    is_loaded: [bool; 2],
    is_modified: bool,
    /// The first file has exactly the last this many of `transactions`. 0 if it must be rewritten.
    written_count: usize,
    /// The last failed access of the file, and the last check of the reserve.
    failed_at: Option<Instant>,
    reserved_at: Option<Instant>,
}

impl SavedTransactions {
    pub(super) fn new(node: &Node) -> Self {
        let disk = (node.store_options.file_system.clone(), node.data_directory.clone());
        Self { disk: Some(disk), ..Self::default() }
    }

    fn prepend_transactions(&mut self, transactions: &mut Vec<SavedTransaction>) {
        self.is_modified |= !transactions.is_empty();
        self.transactions.splice(..0, transactions.drain(..));
        (self.tip_hash, self.pass) = (None, None);
    }

    fn remove_transactions(&mut self, ids: impl IntoIterator<Item = RpcId>) {
        let (ids, count) = (HashSet::<RpcId>::from_iter(ids), self.transactions.len());
        self.transactions.retain(|transaction| !ids.contains(&transaction.id));
        if self.transactions.len() < count {
            (self.is_modified, self.written_count) = (true, 0);
            self.transactions.shrink_to_fit();
        }
    }

    /// Takes the mempool's copy from `monitor`, in place of a save that has failed or has not run.
    fn adopt_copy(&mut self, monitor: &FullNodeMonitor) {
        let mut copy = std::mem::take(&mut *monitor.mempool_copy.lock()).transactions;
        let known_ids: HashSet<_> = self.transactions.iter().map(|it| &it.id).collect();
        let (height, mut length) = (monitor.get_height(), sum_lengths(&self.transactions));
        copy.retain(|it| !known_ids.contains(&it.id));
        for transaction in copy {
            length += transaction.count_hex_digits();
            if length <= UNRESERVED_LENGTH {
                self.transactions.push(SavedTransaction { height, ..transaction });
                (self.is_modified, self.written_count, self.tip_hash) = (true, 0, None);
            }
        }
    }

    /// Reads each file unless that has succeeded, and then writes any change.
    pub(super) fn synchronize_file(&mut self) {
        let Some(directory) = self.directory.clone() else { return };
        let [second, first] = [1, 0].map(|index| self.load_file(&directory, index));
        let result = self.write_file(&directory).and(first).and(second);
        if let Err(error) = &result
            && self.failed_at.is_none()
        {
            tracing::warn!(file = FILE_NAMES[0], %error, "cannot access the saved transactions; retrying");
        }
        self.failed_at = result.is_err().then(Instant::now);
    }

    fn load_file(&mut self, directory: &PinnedDirectory, index: usize) -> io::Result<()> {
        if self.is_loaded[index] {
            return Ok(());
        }
        let mut stored: Vec<SavedTransaction> = match directory.read_file(FILE_NAMES[index]) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Vec::new(),
            bytes => serde_json::from_slice(&bytes?).unwrap_or_else(|error| {
                tracing::warn!(file = FILE_NAMES[index], %error, "ignoring corrupt saved transactions");
                Vec::new()
            }),
        };
        let known_ids: HashSet<_> = self.transactions.iter().map(|it| &it.id).collect();
        stored.retain(|it| !known_ids.contains(&it.id));
        self.transactions.extend(stored);
        (self.is_loaded[index], self.written_count, self.tip_hash) = (true, 0, None);
        Ok(())
    }

    /// Writes a few new transactions to the second file. Otherwise writes all to the first file that
    /// was read, and then removes the other if that was read too.
    fn write_file(&mut self, directory: &PinnedDirectory) -> io::Result<()> {
        if !self.is_modified || self.is_loaded == [false; 2] {
            return Ok(());
        }
        let new_count = self.transactions.len() - self.written_count;
        if (1..=self.written_count / WRITTEN_COUNT_PER_NEW_COUNT).contains(&new_count)
            && write_transactions(directory, FILE_NAMES[1], &self.transactions[..new_count]).is_ok()
        {
            self.is_modified = false;
            return Ok(());
        }
        self.written_count = 0;
        let files = FILE_NAMES.into_iter().zip(self.is_loaded);
        let mut names = files.filter_map(|(name, is_loaded)| is_loaded.then_some(name));
        if !self.transactions.is_empty()
            && let Some(name) = names.next()
        {
            write_transactions(directory, name, &self.transactions)?;
        }
        for name in names {
            match directory.remove_file(name) {
                Err(error) if error.kind() == io::ErrorKind::NotFound => {}
                result => result?,
            }
        }
        if self.is_loaded == [true; 2] {
            self.written_count = self.transactions.len();
        }
        self.is_modified = false;
        Ok(())
    }

    /// Creates a missing reserve, unless the store may need that space.
    fn create_reserve(&mut self) {
        let is_due = self.reserved_at.is_none_or(|time| time.elapsed() >= RESERVE_RETRY_DELAY);
        let (Some(directory), Some((file_system, path)), true) =
            (&self.directory, &self.disk, is_due && !self.is_modified)
        else {
            return;
        };
        self.reserved_at = Some(Instant::now());
        if file_system.open_file(&path.join(RESERVE_FILE_NAME), OpenMode::Read, false).is_err()
            && has_free_space(&**file_system, path, 0)
            && let Err(error) = directory.replace_file(RESERVE_FILE_NAME, &vec![0; RESERVE_LENGTH])
        {
            tracing::debug!(%error, "cannot reserve space for saved transactions");
        }
    }
}

/// Fails if a file in `directory` needs more than `memory_budget`. An unreadable one is retried later.
pub(crate) fn check_saved_files(
    file_system: &dyn FileSystem,
    directory: &Path,
    memory_budget: usize,
) -> Result<(), NodeError> {
    let max_length = compute_max_file_length(memory_budget);
    for path in FILE_NAMES.map(|name| directory.join(name)) {
        let file = file_system.open_file(&path, OpenMode::Read, false);
        if let Ok(length) = file.and_then(|file| file.get_length())
            && length > max_length
        {
            return Err(NodeError::SavedTransactionsAboveBudget { path, length, max_length });
        }
    }
    Ok(())
}

fn write_transactions(
    directory: &PinnedDirectory,
    name: &str,
    transactions: &[SavedTransaction],
) -> io::Result<()> {
    let bytes = serde_json::to_vec(transactions)?;
    directory.replace_file(name, &bytes).or_else(|_| {
        directory.remove_file(RESERVE_FILE_NAME).ok();
        directory.replace_file(name, &bytes)
    })
}

/// Returns the count of hex digits.
fn sum_lengths(transactions: &[SavedTransaction]) -> usize {
    transactions.iter().map(SavedTransaction::count_hex_digits).sum()
}

/// Makes the copy in `monitor` match the listing `ids`. The next call fetches what a failure leaves.
pub(in crate::full_node) fn update_mempool_copy(
    monitor: &FullNodeMonitor,
    rpc: &RpcClient,
    ids: &[RpcId],
) {
    let mut copy = monitor.mempool_copy.lock();
    let new_ids = copy.apply_listing(ids);
    let length = sum_lengths(&copy.transactions);
    drop(copy);
    // Otherwise each call would fetch a batch that does not fit.
    if length + MAX_BATCH_LENGTH <= UNRESERVED_LENGTH {
        let deadline = Instant::now() + COPY_TIMEOUT;
        let mut snapshot = Snapshot { deadline, length, ..Snapshot::new(rpc, None, &[], 0) };
        snapshot.fetch_transactions(new_ids, None).ok();
        monitor.mempool_copy.lock().transactions.append(&mut snapshot.transactions);
    }
}

#[derive(Debug, thiserror::Error)]
enum SnapshotError {
    #[error("the full node {0}")]
    Rpc(#[from] RpcError),
    #[error("memory_budget or the disk has no room for {0} bytes of transactions")]
    Limit(usize),
    #[error("reading it has timed out")]
    Timeout,
}

/// The transactions that are being saved.
struct Snapshot<'a> {
    rpc: &'a RpcClient,
    /// `None` for the mempool's copy, which lists nothing and is limited to [`UNRESERVED_LENGTH`].
    quota: Option<&'a mut SaveQuota>,
    deadline: Instant,
    height: u64,
    /// Hex digits of all saved transactions.
    length: usize,
    fetched_ids: HashSet<RpcId>,
    parent_ids: HashSet<RpcId>,
    transactions: Vec<SavedTransaction>,
}

impl<'a> Snapshot<'a> {
    fn new(
        rpc: &'a RpcClient,
        quota: Option<&'a mut SaveQuota>,
        saved: &[SavedTransaction],
        height: u64,
    ) -> Self {
        Self {
            rpc,
            quota,
            deadline: Instant::now() + SAVE_TIMEOUT,
            height,
            length: sum_lengths(saved),
            fetched_ids: saved.iter().map(|it| it.id).collect(),
            parent_ids: saved
                .iter()
                .filter_map(|it| parse_parent_ids(&it.bytes.0))
                .flatten()
                .collect(),
            transactions: Vec::new(),
        }
    }

    fn retry_call<T>(&self, call: impl Fn() -> Result<T, RpcError>) -> Result<T, SnapshotError> {
        while Instant::now() < self.deadline {
            match call() {
                Err(error) if error.is_transient() => std::thread::sleep(super::POLL_INTERVAL),
                result => return Ok(result?),
            }
        }
        Err(SnapshotError::Timeout)
    }

    /// Returns whether the mempool had any new id.
    fn fetch_mempool(&mut self) -> Result<bool, SnapshotError> {
        let max_count = self.quota.as_deref().map_or(0, SaveQuota::get_id_count);
        let ids = self.retry_call(|| self.rpc.fetch_mempool(max_count))?;
        self.fetch_transactions(ids, None)
    }

    /// After a start, the full node loads its mempool from disk. Fetches what it has meanwhile.
    /// Also raises the quota for the listings that follow.
    fn wait_for_load(&mut self) -> Result<(), SnapshotError> {
        let rpc = self.rpc;
        let fetch_info = || allow_forbidden(rpc.fetch_mempool_info());
        while let Some(info) = self.retry_call(fetch_info)? {
            if let Some(quota) = &mut self.quota {
                quota.reserve_ids(info.size);
            }
            if info.is_loaded {
                break;
            }
            self.fetch_mempool()?;
            std::thread::sleep(super::POLL_INTERVAL);
        }
        Ok(())
    }

    /// Ends with a listing that has no new id.
    fn fetch_arrivals(&mut self, fork_height: u64) -> Result<(), SnapshotError> {
        self.deadline = self.deadline.max(Instant::now() + ARRIVAL_TIMEOUT);
        while self.fetch_mempool()? {
            self.fetch_ancestors(fork_height)?;
        }
        Ok(())
    }

    /// Ends with a listing that has no new id, or after [`MAX_ARRIVAL_LISTING_COUNT`].
    fn fetch_reorg_arrivals(&mut self) -> Result<(), SnapshotError> {
        self.deadline = Instant::now() + ARRIVAL_TIMEOUT;
        for _ in 0..MAX_ARRIVAL_LISTING_COUNT {
            if !self.fetch_mempool()? {
                break;
            }
        }
        Ok(())
    }

    fn fetch_ancestors(&mut self, fork_height: u64) -> Result<(), SnapshotError> {
        for height in (fork_height..=self.height).rev() {
            if self.parent_ids.is_empty() {
                break;
            }
            let Some(hash) = self.retry_call(|| self.rpc.fetch_hash(height))? else { continue };
            let ids = self.retry_call(|| self.rpc.fetch_transaction_ids(&hash))?;
            let first_index = self.transactions.len();
            loop {
                // The coinbase is first, and cannot enter a mempool.
                let parents = ids.iter().skip(1).filter(|id| self.parent_ids.contains(*id));
                if !self.fetch_transactions(parents.copied().collect(), Some(&hash))? {
                    break;
                }
            }
            let mut mined = self.transactions.split_off(first_index);
            mined.sort_by_cached_key(|it| ids.iter().position(|id| *id == it.id));
            self.transactions.splice(..0, mined);
        }
        Ok(())
    }

    /// Returns whether any of `ids` was new.
    fn fetch_transactions(
        &mut self,
        mut ids: Vec<RpcId>,
        block_hash: Option<&String>,
    ) -> Result<bool, SnapshotError> {
        ids.retain(|id| self.fetched_ids.insert(*id));
        let (mut remaining, mut batch_count) = (&ids[..], BATCH_COUNT);
        while !remaining.is_empty() {
            let (batch, rest) = remaining.split_at(batch_count.min(remaining.len()));
            let transactions = match self
                .retry_call(|| self.rpc.fetch_transactions(batch, block_hash, self.height))
            {
                Err(SnapshotError::Rpc(RpcError::Unreachable(_))) if batch.len() > 1 => {
                    batch_count = batch.len() / 2;
                    continue;
                }
                result => result?,
            };
            remaining = rest;
            for transaction in transactions {
                self.length += transaction.count_hex_digits();
                if self.length > UNRESERVED_LENGTH
                    && !self.quota.as_mut().is_some_and(|quota| quota.try_grow_to(self.length))
                {
                    return Err(SnapshotError::Limit(self.length / 2));
                }
                self.parent_ids.extend(parse_parent_ids(&transaction.bytes.0).unwrap_or_default());
                self.transactions.push(transaction);
            }
        }
        Ok(!ids.is_empty())
    }
}

impl FullNodeExecutor {
    /// Loads the saved transactions, adds a pinned copy, and repeats a failed access of their file.
    pub(super) fn maintain_saved_transactions(&mut self) {
        let (saved, reader) = (&mut self.saved, &self.context.reader);
        if saved.directory.is_none() {
            saved.directory = reader.read_store(|store| Ok(store.get_directory().clone())).ok();
        }
        if self.monitor.mempool_copy.lock().is_pinned {
            saved.adopt_copy(&self.monitor);
        }
        if saved.failed_at.is_none_or(|time| time.elapsed() >= FILE_RETRY_DELAY) {
            saved.synchronize_file();
        }
        self.save_quota.resize_to(sum_lengths(&saved.transactions));
        // Signers cause rollbacks. Other sidecars rarely save, and so wait for their first payment.
        if self.monitor.get_offer().signed_height.is_some()
            || !self.monitor.mempool_copy.lock().transactions.is_empty()
        {
            saved.create_reserve();
        }
    }

    /// Saves the mempool, and its ancestors in the blocks from `fork_height` up to `tip`, before
    /// their rollback. A failure or [`SAVE_TIMEOUT`] loses the rest, and does not delay the rollback.
    ///
    /// What arrives during the write of the file stays in memory, because a further write would let
    /// more arrive. So the caller rolls back at once, and then calls `synchronize_file`.
    pub(super) fn save_mempool(&mut self, fork_height: u64, tip: &Tip) {
        let quota = Some(&mut self.save_quota);
        let mut snapshot = Snapshot::new(&self.rpc, quota, &self.saved.transactions, tip.height);
        let result = (snapshot.wait_for_load())
            .and_then(|()| snapshot.fetch_mempool())
            .and_then(|_| snapshot.fetch_ancestors(fork_height));
        self.saved.prepend_transactions(&mut snapshot.transactions);
        if result.is_err() {
            self.saved.adopt_copy(&self.monitor);
        }
        self.saved.synchronize_file();
        if let Err(error) = result.and_then(|()| snapshot.fetch_arrivals(fork_height)) {
            tracing::warn!(%error, "saved only a part of the mempool before a rollback");
        }
        self.saved.prepend_transactions(&mut snapshot.transactions);
    }

    /// Saves the mempool at each poll until the full node leaves `tip` for the branch of
    /// `offered_tip`. Returns `false` if the save has failed, and the next poll repeats it.
    pub(super) fn prepare_reorg(
        &mut self,
        tip: &Tip,
        offered_tip: BlockId,
    ) -> Result<bool, RpcError> {
        let reorg = Some((tip.hash.clone(), offered_tip));
        if self.saved.failed_reorg != reorg {
            self.saved.failure_count = 0;
        }
        let mut is_finished = true;
        // With peers of its own it broadcasts by itself, and its mempool is the whole network's.
        if self.saved.failure_count < MAX_FAILURE_COUNT
            && !self.rpc.fetch_peers()?.iter().any(PeerInfo::takes_transactions)
        {
            let quota = Some(&mut self.save_quota);
            let mut snapshot =
                Snapshot::new(&self.rpc, quota, &self.saved.transactions, tip.height);
            let result = snapshot.wait_for_load().and_then(|()| snapshot.fetch_mempool());
            let previous_count = self.saved.transactions.len();
            self.saved.prepend_transactions(&mut snapshot.transactions);
            self.saved.failed_reorg = reorg.filter(|_| result.is_err());
            if let Err(error) = &result {
                tracing::warn!(%error, "saved only a part of the mempool before a reorg");
                if matches!(error, SnapshotError::Limit(_)) {
                    self.saved.failure_count = MAX_FAILURE_COUNT;
                } else {
                    self.saved.failure_count += 1;
                    self.saved.adopt_copy(&self.monitor);
                }
                is_finished = self.saved.failure_count == MAX_FAILURE_COUNT;
            }
            if self.saved.transactions.len() > previous_count {
                self.saved.synchronize_file();
            }
            // The next poll writes these, because a write before the offer would let more arrive.
            if let Ok(true) = result {
                if let Err(error) = snapshot.fetch_reorg_arrivals() {
                    tracing::warn!(%error, "cannot save the newest transactions before a reorg");
                }
                self.saved.prepend_transactions(&mut snapshot.transactions);
            }
        }
        self.saved.tip_hash = None;
        Ok(is_finished)
    }

    /// Submits the saved transactions at each `tip` of the main log, and forgets those that it accepts.
    pub(super) fn restore_mempool(&mut self, tip: &Tip) {
        let Self { saved, save_quota, rpc, .. } = self;
        saved.failed_reorg = None;
        if saved.transactions.is_empty() || saved.tip_hash.as_ref() == Some(&tip.hash) {
            return;
        }
        let mut pass = saved.pass.take().unwrap_or_else(|| {
            saved.remove_transactions(
                rpc.fetch_mempool(save_quota.get_id_count()).unwrap_or_default(),
            );
            RestorePass { tip_hash: tip.hash.clone(), ..RestorePass::default() }
        });
        let max_length =
            saved.transactions.iter().map(SavedTransaction::count_hex_digits).fold(1, usize::max);
        let batch_count = (MAX_BATCH_LENGTH / max_length).clamp(1, BATCH_COUNT);
        let (deadline, mut accepted_ids) = (Instant::now() + RESTORE_TIMEOUT, Vec::new());
        let batches = saved.transactions[pass.next_index..].chunks(batch_count);
        for batch in batches.take_while(|_| Instant::now() < deadline) {
            let results = match rpc.submit_transactions(batch.iter().map(|it| &it.bytes)) {
                Ok(results) => results,
                Err(error @ RpcError::Forbidden { .. }) => vec![Err(error); batch.len()],
                Err(_) => break,
            };
            for (SavedTransaction { id, height, .. }, result) in batch.iter().zip(results) {
                pass.next_index += usize::from(result.is_err());
                match result {
                    Ok(()) => accepted_ids.push(*id),
                    Err(_) if tip.height < height.saturating_add(RETRY_BLOCK_COUNT) => {}
                    Err(error) => pass.expired.push((*id, error)),
                }
            }
        }
        pass.has_accepted |= !accepted_ids.is_empty();
        saved.remove_transactions(accepted_ids);
        saved.tip_hash = None;
        if pass.next_index < saved.transactions.len() {
            saved.pass = Some(pass);
        } else if !pass.has_accepted {
            // Otherwise another pass follows, since a refused transaction may have preceded its parent.
            for (id, error) in &pass.expired {
                tracing::warn!(id = hex::encode(id.0), %error, "cannot return a transaction to the mempool");
            }
            saved.remove_transactions(pass.expired.iter().map(|(id, _)| *id));
            saved.tip_hash = Some(pass.tip_hash);
        }
    }
}

#[cfg(test)]
mod tests {
    use chainsync_store::Options;

    use super::*;

    #[test]
    fn file_beyond_the_memory_budget_is_refused() {
        let path = tempfile::tempdir().unwrap();
        let check_budget = |budget| {
            check_saved_files(&*Options::default().file_system, path.path(), budget).is_ok()
        };
        assert!(check_budget(0));
        for (length, expected) in [(RESERVE_LENGTH as u64, [true, true]), (40 << 20, [false, true])]
        {
            std::fs::File::create(path.path().join(FILE_NAMES[0]))
                .unwrap()
                .set_len(length)
                .unwrap();
            assert_eq!([100 << 20, 200 << 20].map(check_budget), expected);
        }
    }

    #[test]
    fn new_transactions_rarely_rewrite_the_first_file_and_keep_their_order() {
        let path = tempfile::tempdir().unwrap();
        let load_transactions = || {
            let directory = PinnedDirectory::open(&*Options::default().file_system, path.path());
            let mut saved = SavedTransactions { directory: directory.ok(), ..Default::default() };
            saved.synchronize_file();
            saved
        };
        let list_ids =
            |saved: &SavedTransactions| Vec::from_iter(saved.transactions.iter().map(|it| it.id));
        let (mut saved, mut file_lengths) = (load_transactions(), HashSet::new());
        let mut transactions = (0..).map(SavedTransaction::from_index);
        for count in [160].into_iter().chain([1; 15]) {
            saved.prepend_transactions(&mut transactions.by_ref().take(count).collect());
            saved.synchronize_file();
            assert_eq!(list_ids(&load_transactions()), list_ids(&saved));
            file_lengths.insert(path.path().join(FILE_NAMES[0]).metadata().unwrap().len());
        }
        assert_eq!(file_lengths.len(), 2);
    }
}
