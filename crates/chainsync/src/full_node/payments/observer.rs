//! Logs payments that the endpoint has not acknowledged, with the lookups that their order needs.

use std::collections::HashSet;

use bitcoin::Txid;
use parking_lot::Mutex;

use super::TrackError;
use super::log::PaymentLog;
use super::order::{Lookup, Source};
use super::record::Payment;
use super::uncommitted_blocks::MAX_UNCOMMITTED_COUNT;
use crate::full_node::reply::RpcError;
use crate::full_node::rpc::RpcClient;

/// Ids in one request.
const LOOKUP_BATCH_COUNT: usize = 100;

/// The caller has locked the inputs of `payments`, and must sync the log. It may repeat a failed call.
pub(super) fn log_observed(
    rpc: &RpcClient,
    log: &Mutex<PaymentLog>,
    payments: &[(Payment, Source)],
) -> Result<(), TrackError> {
    let contested = log.lock().add_uncontested(payments)?;
    if contested.is_empty() {
        return Ok(());
    }
    let ids = Vec::from_iter(contested.iter().map(|it| it.0.id));
    let mut entries = Vec::new();
    for batch in ids.chunks(LOOKUP_BATCH_COUNT) {
        entries.extend(rpc.fetch_entries_at_tip(batch)?.ok_or(TrackError::Changed)?.1);
    }
    // This follows the entries, so it has each reorg that has returned one of them.
    let stale_ids = find_in_stale_blocks(rpc, &ids)?;
    let lookups = Vec::from_iter(ids.iter().zip(entries).map(|(id, entry)| Lookup {
        accepted_unix_seconds: entry.as_ref().map(|entry| entry.time),
        fee_rate: entry.map(|entry| entry.compute_fee_rate()),
        is_in_stale_block: stale_ids.contains(id),
    }));
    let queued_ids = Vec::from_iter(payments.iter().map(|it| it.0.id));
    Ok(log.lock().add_contested(&contested, &lookups, &queued_ids)?)
}

fn find_in_stale_blocks(rpc: &RpcClient, ids: &[Txid]) -> Result<HashSet<Txid>, RpcError> {
    let mut stale_ids = HashSet::new();
    for hash in rpc.list_stale_blocks(MAX_UNCOMMITTED_COUNT)? {
        match rpc.fetch_payment_ids(&hash) {
            // The full node has only its header.
            Err(RpcError::Refused { .. }) => {}
            result => {
                let block_ids = HashSet::<Txid>::from_iter(result?.1);
                stale_ids.extend(ids.iter().filter(|id| block_ids.contains(*id)));
            }
        }
    }
    Ok(stale_ids)
}
