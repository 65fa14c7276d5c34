//! Keeps each replaced payment out of the full node's `mempool.dat`. A killed full node loads that
//! file, and may mine or relay before the sidecar runs.

use bitcoin::Txid;
use parking_lot::Mutex;

use super::index::{Index, collect_reachable};
use super::log::PaymentLog;
use crate::full_node::reply::RpcError;
use crate::full_node::rpc::RpcClient;

/// Lets the requests that arrive during one save share the next. Each save would otherwise take a
/// thread of the endpoint and one of the full node, which other payments need.
#[derive(Debug, Default)]
pub(super) struct SaveQueue {
    queued_ids: Mutex<Vec<Txid>>,
    save_lock: tokio::sync::Mutex<()>,
}

impl SaveQueue {
    /// Calls `purge` with `ids` and those of the waiting requests, once no other call runs.
    pub(super) async fn purge_in_turn<T, F: Future<Output = T>>(
        &self,
        mut ids: Vec<Txid>,
        purge: impl FnOnce(Vec<Txid>) -> F,
    ) -> T {
        self.queued_ids.lock().extend(&ids);
        let _guard = self.save_lock.lock().await;
        ids.append(&mut self.queued_ids.lock());
        purge(ids).await
    }
}

/// A current conflict does not exempt `id`: it may be unrelated to its replacement, or lose to a block.
fn needs_purge(index: &Index, id: &Txid) -> bool {
    index.entries().get(id).is_some_and(|entry| {
        entry.precedence.is_replaced && !(entry.is_purged || entry.state.is_settled())
    })
}

fn purge_payments(
    rpc: &RpcClient,
    log: &Mutex<PaymentLog>,
    list_ids: impl FnOnce(&Index) -> Vec<Txid>,
) -> Result<(), RpcError> {
    let guard = log.lock();
    let mut ids = list_ids(&guard.index);
    ids.retain(|id| needs_purge(&guard.index, id));
    drop(guard);
    if ids.is_empty() { Ok(()) } else { save_mempool(rpc, log, ids) }
}

/// `ids` were replaced before the call.
fn save_mempool(rpc: &RpcClient, log: &Mutex<PaymentLog>, ids: Vec<Txid>) -> Result<(), RpcError> {
    let (result, mut log) = (rpc.save_mempool(), log.lock());
    match &result {
        Ok(()) => {
            log.save_failure = None;
            ids.into_iter().for_each(|id| log.index.update_entry(id, |it| it.is_purged = true));
        }
        Err(error @ RpcError::Refused { .. }) => log.save_failure = Some(error.to_string()),
        // The full node's state shows these.
        Err(_) => {}
    }
    result
}

/// Must precede the acknowledgment of the logged payments `ids`.
pub(super) fn purge_conflicts(
    rpc: &RpcClient,
    log: &Mutex<PaymentLog>,
    ids: Vec<Txid>,
) -> Result<(), RpcError> {
    purge_payments(rpc, log, |index| {
        let iter_related = |id| index.list_conflicts(id).into_iter().chain(index.iter_children(id));
        Vec::from_iter(collect_reachable(ids, iter_related))
    })
}

/// Covers the replacements that bypass the endpoint, and the replaced payments that a replay evicts.
/// Also repeats a save that has failed.
pub(super) fn purge_unlisted(rpc: &RpcClient, log: &Mutex<PaymentLog>) -> Result<(), RpcError> {
    purge_payments(rpc, log, |index| {
        let mut ids = index.list_replaced();
        ids.retain(|id| !index.entries()[id].is_listed);
        ids
    })?;
    let has_failed = log.lock().save_failure.is_some();
    if has_failed { save_mempool(rpc, log, Vec::new()) } else { Ok(()) }
}
