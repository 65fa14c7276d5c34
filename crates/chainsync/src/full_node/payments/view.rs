//! Makes the broadcast follow the log where the mempool disagrees with it.

use std::sync::Arc;

use bitcoin::Txid;
use bitcoin::hashes::Hash;
use parking_lot::Mutex;

use super::index::{ReplacementListener, collect_reachable, parse_inputs};
use super::log::PaymentLog;
use crate::transactions::TransactionRelay;

/// The ordinary peers of a full node may not reach the network, and no message tells. So the sidecar
/// also announces an acknowledged payment that is still in the mempool after this time.
const PUBLIC_DELAY_SECONDS: u64 = 60;

impl ReplacementListener for Mutex<TransactionRelay> {
    fn handle_replacement(&self, id: Txid) {
        self.lock().withdraw_transaction(id.to_byte_array());
    }
}

#[derive(Clone, Debug)]
pub(crate) struct LogView(pub(super) Arc<Mutex<PaymentLog>>);

impl LogView {
    /// Removes the replaced payments from `listed_ids`, and those that are yet to be ordered. Appends
    /// the payments that replaced ones, or its minimum fee, keep out of the mempool, parents first.
    /// `is_public` says that the full node broadcasts by itself, and `listed_ids` is empty.
    pub(crate) fn correct_listing(&self, listed_ids: &mut Vec<Txid>, is_public: bool) {
        let log = self.0.lock();
        let (index, entries) = (&log.index, log.index.entries());
        listed_ids
            .retain(|id| entries.get(id).map_or(log.is_full, |it| !it.precedence.is_replaced));
        let blocked = entries.iter().filter(|(_, it)| it.state.is_broadcast_from_log());
        let mut ids = index.collect_with_descendants(blocked.map(|(id, _)| *id).collect());
        ids.retain(|id| !index.is_replaced(id));
        if is_public {
            let now = (log.read_clock)().as_secs();
            let overdue = entries.iter().filter(|(_, it)| {
                it.is_acknowledged
                    && (it.is_listed || it.is_refused)
                    && !it.precedence.is_replaced
                    && it.unix_seconds.abs_diff(now) >= PUBLIC_DELAY_SECONDS
            });
            // The full node may not announce a parent whose child its mempool lacks.
            let root_ids = ids.iter().chain(overdue.map(|(id, _)| id)).copied().collect();
            let ancestor_ids = collect_reachable(root_ids, |id| {
                let parent_ids = entries[&id].inputs.iter().map(|input| input.txid);
                parent_ids
                    .filter(|id| entries.get(id).is_some_and(|it| it.is_listed || it.is_refused))
            });
            let is_announced = |id: &Txid| entries[id].is_listed && !index.is_replaced(id);
            ids.extend(ancestor_ids.into_iter().filter(is_announced));
        }
        listed_ids.extend(index.sort_by_dependency(Vec::from_iter(ids)));
    }

    /// Calls `submit` with the bytes of `id`, unless that is replaced or may be. The log is locked
    /// meanwhile, so a later replacement withdraws what `submit` gives the relay.
    pub(crate) fn submit_unless_replaced<T>(
        &self,
        id: Txid,
        bytes: Vec<u8>,
        submit: impl FnOnce(Vec<u8>) -> T,
    ) -> Option<T> {
        let index = &self.0.lock().index;
        let is_current = match index.entries().get(&id) {
            Some(entry) => !entry.precedence.is_replaced,
            None => parse_inputs(&bytes).iter().all(|input| {
                !index.is_replaced(&input.txid) && index.iter_spenders(*input).next().is_none()
            }),
        };
        is_current.then(|| submit(bytes))
    }

    /// Returns the fee rate that the mempool stated for the acknowledged payment `id`.
    pub(crate) fn get_fee_rate(&self, id: Txid) -> Option<u64> {
        let fee_rate = self.0.lock().index.entries().get(&id)?.acceptance.fee_rate;
        (fee_rate > 0).then_some(fee_rate.into())
    }

    /// Returns `None` after a failed read, which the replay reports.
    pub(crate) fn read_transaction(&self, id: Txid) -> Option<Vec<u8>> {
        Some(self.0.lock().read_payment(id).ok()??.bytes)
    }
}
