//! Returns to the mempool the transactions that a rollback evicts.
//!
//! The mempool is the only queue of payments. Unlike a reorg, a rollback lowers the height, so a
//! lock time or a coinbase that had matured is immature again.

use std::collections::HashSet;

use serde::{Deserialize, Serialize};

use super::{FullNodeExecutor, PollError};
use crate::cache_file::{TRANSACTIONS_FILE_NAME, load_cache_file, save_cache_file};
use crate::full_node::reply::RpcError;
use crate::full_node::rpc::Tip;

const MAX_LISTED_COUNT: usize = 50_000;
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

impl FullNodeExecutor {
    /// Saves the mempool before a rollback from `tip`. Only a transient failure delays that.
    pub(super) fn save_mempool(&mut self, tip: &Tip) -> Result<(), PollError> {
        let mut unsaved = Vec::new();
        match self.fetch_unsaved_transactions(tip.height, &mut unsaved) {
            Err(error) if error.is_transient() => return Err(error.into()),
            Err(error) => tracing::warn!(%error, "cannot save the mempool before a rollback"),
            Ok(()) => {}
        }
        if !unsaved.is_empty() {
            // None of them spends an output of an evicted transaction.
            self.saved.transactions.splice(..0, unsaved);
            self.write_saved_transactions()?;
        }
        Ok(())
    }

    fn fetch_unsaved_transactions(
        &self,
        height: u64,
        unsaved: &mut Vec<SavedTransaction>,
    ) -> Result<(), RpcError> {
        let saved_ids: HashSet<_> = self.saved.transactions.iter().map(|it| &it.id).collect();
        let mut length: usize = self.saved.transactions.iter().map(|it| it.hex.len()).sum();
        let ids = self.rpc.fetch_mempool(MAX_LISTED_COUNT)?;
        for id in ids.into_iter().filter(|id| !saved_ids.contains(id)) {
            let Some(hex) = self.rpc.fetch_transaction(&id)?.map(hex::encode) else { continue };
            length += hex.len();
            if length > MAX_SAVED_LENGTH {
                tracing::warn!(
                    max_bytes = MAX_SAVED_LENGTH / 2,
                    "saved only a part of the mempool"
                );
                break;
            }
            unsaved.push(SavedTransaction { id, hex, height });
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
        for SavedTransaction { id, hex, height } in &saved.transactions {
            match rpc.submit_transaction(hex) {
                Err(error @ (RpcError::Refused { .. } | RpcError::Forbidden { .. })) => {
                    if tip.height < height.saturating_add(RETRY_BLOCK_COUNT) {
                        continue;
                    }
                    tracing::warn!(?id, %error, "cannot return a transaction to the mempool");
                }
                result => result?,
            }
            finished_ids.insert(id.clone());
        }
        saved.transactions.retain(|transaction| !finished_ids.contains(&transaction.id));
        saved.tip_hash = Some(tip.hash.clone());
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
