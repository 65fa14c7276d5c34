//! A copy of the full node's mempool, for an eviction that no complete save precedes.

use std::collections::HashSet;

use serde::{Deserialize, Serialize};

#[derive(Debug, Serialize, Deserialize)]
pub(super) struct SavedTransaction {
    pub(super) id: String,
    pub(super) hex: String,
    /// The full node's height while its mempool had the transaction.
    pub(super) height: u64,
    /// A further rollback may disconnect these.
    #[serde(default)]
    pub(super) parent_ids: Vec<String>,
}

/// A listing cannot tell an eviction from a replacement or an expiry. So the copy follows the
/// listings, unless an eviction is known to be possible.
#[derive(Debug, Default)]
pub(super) struct MempoolCopy {
    pub(super) transactions: Vec<SavedTransaction>,
    /// Set before such an eviction, until the executor's thread takes `transactions`.
    pub(super) is_pinned: bool,
}

impl MempoolCopy {
    /// Removes the transactions that `ids` lacks, unless pinned. Returns the `ids` to fetch.
    pub(super) fn apply_listing(&mut self, ids: &[String]) -> Vec<String> {
        let mut new_ids: HashSet<_> = ids.iter().collect();
        self.transactions.retain(|it| new_ids.remove(&it.id) || self.is_pinned);
        ids.iter().filter(|id| new_ids.contains(id)).cloned().collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn listing_removes_transactions_only_from_an_unpinned_copy() {
        for (is_pinned, expected_count) in [(false, 1), (true, 2)] {
            let create_transaction = |id: &str| SavedTransaction {
                id: id.into(),
                hex: String::new(),
                height: 0,
                parent_ids: Vec::new(),
            };
            let transactions = ["a", "b"].map(create_transaction).into();
            let mut copy = MempoolCopy { transactions, is_pinned };
            assert_eq!(copy.apply_listing(&["b".into(), "c".into()]), ["c"]);
            assert_eq!(copy.transactions.len(), expected_count);
        }
    }
}
