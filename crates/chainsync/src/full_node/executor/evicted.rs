//! Returns to the mempool the transactions that a rollback evicts.
//!
//! The mempool is the only queue of payments. Unlike a reorg, a rollback lowers the height, so a
//! lock time or a coinbase that had matured is immature again.

use std::collections::HashSet;
use std::time::{Duration, Instant};

use serde::{Deserialize, Serialize};

use super::{FullNodeExecutor, PollError};
use crate::cache_file::{TRANSACTIONS_FILE_NAME, load_cache_file, save_cache_file};
use crate::full_node::reply::RpcError;
use crate::full_node::rpc::{DecodedTransaction, RpcClient, Tip};

const MAX_LISTED_COUNT: usize = 50_000;
/// Transactions in one request.
const BATCH_COUNT: usize = 100;
const SAVE_TIMEOUT: Duration = Duration::from_secs(5);
/// Most hex digits of all saved transactions.
const MAX_SAVED_LENGTH: usize = 8 << 20;
/// A transaction that is still refused this far above the height that accepted it is given up. The
/// median time of that chain then depends on newer blocks only.
const RETRY_BLOCK_COUNT: u64 = 12;

#[derive(Debug, Serialize, Deserialize)]
struct SavedTransaction {
    id: String,
    hex: String,
    /// The full node's height while its mempool had the transaction.
    height: u64,
}

#[derive(Debug, Default)]
pub(super) struct SavedTransactions {
    /// A parent precedes its children.
    transactions: Vec<SavedTransaction>,
    /// The tip at which they were last submitted. `None` until their file is loaded.
    tip_hash: Option<String>,
}

#[derive(Debug, thiserror::Error)]
enum SnapshotError {
    #[error("the full node {0}")]
    Rpc(#[from] RpcError),
    #[error("it exceeds {MAX_SAVED_LENGTH} hex digits, or takes over {SAVE_TIMEOUT:?} to read")]
    Limit,
}

/// The transactions that are being saved.
struct Snapshot<'a> {
    rpc: &'a RpcClient,
    deadline: Instant,
    height: u64,
    /// Hex digits of all saved transactions.
    length: usize,
    fetched_ids: HashSet<String>,
    parent_ids: HashSet<String>,
    transactions: Vec<SavedTransaction>,
}

impl Snapshot<'_> {
    fn retry_call<T>(&self, call: impl Fn() -> Result<T, RpcError>) -> Result<T, SnapshotError> {
        while Instant::now() < self.deadline {
            match call() {
                Err(error) if error.is_transient() => std::thread::sleep(super::POLL_INTERVAL),
                result => return Ok(result?),
            }
        }
        Err(SnapshotError::Limit)
    }

    fn fetch_all(&mut self, fork_height: u64) -> Result<(), SnapshotError> {
        let ids = self.retry_call(|| self.rpc.fetch_mempool(MAX_LISTED_COUNT))?;
        self.fetch_transactions(ids, None)?;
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
                if !self.fetch_transactions(parents.cloned().collect(), Some(&hash))? {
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
        mut ids: Vec<String>,
        block_hash: Option<&String>,
    ) -> Result<bool, SnapshotError> {
        ids.retain(|id| self.fetched_ids.insert(id.clone()));
        let ids = Vec::from_iter(ids.into_iter().map(|id| (id, block_hash.cloned())));
        for batch in ids.chunks(BATCH_COUNT) {
            for DecodedTransaction { txid, hex, vin } in
                self.retry_call(|| self.rpc.fetch_transactions(batch))?
            {
                self.length += hex.len();
                if self.length > MAX_SAVED_LENGTH {
                    return Err(SnapshotError::Limit);
                }
                self.parent_ids.extend(vin.into_iter().filter_map(|input| input.txid));
                self.transactions.push(SavedTransaction { id: txid, hex, height: self.height });
            }
        }
        Ok(!ids.is_empty())
    }
}

impl FullNodeExecutor {
    /// Saves the mempool, and its ancestors in the blocks from `fork_height` up to `tip`, before
    /// their rollback. A failure or [`SAVE_TIMEOUT`] loses the rest, and does not delay the rollback.
    pub(super) fn save_mempool(&mut self, fork_height: u64, tip: &Tip) -> Result<(), PollError> {
        let saved = &self.saved.transactions;
        let mut snapshot = Snapshot {
            rpc: &self.rpc,
            deadline: Instant::now() + SAVE_TIMEOUT,
            height: tip.height,
            length: saved.iter().map(|it| it.hex.len()).sum(),
            fetched_ids: saved.iter().map(|it| it.id.clone()).collect(),
            parent_ids: HashSet::new(),
            transactions: Vec::new(),
        };
        if let Err(error) = snapshot.fetch_all(fork_height) {
            tracing::warn!(%error, "saved only a part of the mempool before a rollback");
        }
        let unsaved = snapshot.transactions;
        if !unsaved.is_empty() {
            // None of them spends an output of an evicted transaction.
            self.saved.transactions.splice(..0, unsaved);
            self.write_saved_transactions()?;
        }
        Ok(())
    }

    /// Submits the saved transactions once at each `tip`, and forgets those that it accepts.
    pub(super) fn restore_mempool(&mut self, tip: &Tip) -> Result<(), PollError> {
        let Self { saved, rpc, context, .. } = self;
        match &saved.tip_hash {
            Some(hash) if *hash == tip.hash => return Ok(()),
            Some(_) => {}
            None => {
                saved.transactions = context.reader.read_store(|store| {
                    Ok(load_cache_file(store.get_directory(), TRANSACTIONS_FILE_NAME))
                })?;
            }
        }
        let mut finished_ids = HashSet::new();
        let result = saved.transactions.chunks(BATCH_COUNT).try_for_each(|batch| {
            let results = match rpc.submit_transactions(batch.iter().map(|it| &it.hex)) {
                Err(error @ RpcError::Forbidden { .. }) => vec![Err(error); batch.len()],
                results => results?,
            };
            for (SavedTransaction { id, height, .. }, result) in batch.iter().zip(results) {
                if let Err(error) = result {
                    if tip.height < height.saturating_add(RETRY_BLOCK_COUNT) {
                        continue;
                    }
                    tracing::warn!(?id, %error, "cannot return a transaction to the mempool");
                }
                finished_ids.insert(id.clone());
            }
            Ok::<_, RpcError>(())
        });
        saved.transactions.retain(|transaction| !finished_ids.contains(&transaction.id));
        // After a failure, the next poll submits the rest.
        saved.tip_hash = Some(result.map_or(String::new(), |()| tip.hash.clone()));
        if finished_ids.is_empty() { Ok(()) } else { self.write_saved_transactions() }
    }

    fn write_saved_transactions(&self) -> Result<(), PollError> {
        Ok(self.context.reader.read_store(|store| {
            save_cache_file(
                store.get_directory(),
                TRANSACTIONS_FILE_NAME,
                &self.saved.transactions,
            );
            Ok(())
        })?)
    }
}
