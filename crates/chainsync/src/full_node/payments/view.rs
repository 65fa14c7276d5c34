//! Makes the broadcast follow the log where the mempool disagrees with it.

use std::sync::Arc;

use bitcoin::Txid;
use parking_lot::Mutex;

use super::log::PaymentLog;

#[derive(Clone, Debug)]
pub(crate) struct LogView(pub(super) Arc<Mutex<PaymentLog>>);

impl LogView {
    /// Removes the replaced payments from `listed_ids`, and appends the payments that those, or its
    /// minimum fee, keep out of the mempool, parents first.
    pub(crate) fn correct_listing(&self, listed_ids: &mut Vec<Txid>) {
        let index = &self.0.lock().index;
        if index.count_payments() < index.entries().len() {
            listed_ids.retain(|id| !index.is_replaced(id));
        }
        let blocked = index.entries().iter().filter(|(_, it)| it.state.is_broadcast_from_log());
        let mut ids = index.collect_with_descendants(blocked.map(|(id, _)| *id).collect());
        ids.retain(|id| !index.is_replaced(id));
        listed_ids.extend(index.sort_by_dependency(Vec::from_iter(ids)));
    }

    pub(super) fn is_replaced(&self, id: &Txid) -> bool {
        self.0.lock().index.is_replaced(id)
    }

    /// Returns `None` for a replaced payment, and after a failed read, which the replay reports.
    pub(crate) fn read_transaction(&self, id: Txid) -> Option<Vec<u8>> {
        let mut log = self.0.lock();
        let payment = log.read_payment(id).ok()??;
        (!log.index.is_replaced(&id)).then_some(payment.bytes)
    }
}
