//! Tracks the transactions of a batch that a later call of it may replace.
//!
//! The log must have such an original even if the full node has refused it. Otherwise the full node
//! may accept it when the client repeats the batch, and it would count as the later spend.

use std::collections::{BTreeMap, HashMap};

use bitcoin::hashes::Hash;
use bitcoin::{OutPoint, Txid};
use chainsync_core::Chain;

use super::admission::PartContext;
use super::calls::{AcceptedPayment, PaymentCalls};
use super::index::parse_inputs;
use super::record::Payment;

#[derive(Debug, Default)]
pub(super) struct BatchOriginals {
    transactions: BTreeMap<Txid, Vec<u8>>,
    spender_ids: HashMap<OutPoint, Vec<Txid>>,
}

impl BatchOriginals {
    /// Adds those of `calls` that have a conflict in a later part.
    pub(super) fn add_calls(
        &mut self,
        chain: &dyn Chain,
        calls: &PaymentCalls,
        context: &PartContext,
    ) {
        for (_, bytes) in calls.iter_transactions() {
            let mut inputs = parse_inputs(bytes).into_vec();
            inputs.retain(|input| context.is_spent_later(input));
            if !inputs.is_empty()
                && let Some(id) = chain.compute_transaction_id(bytes).map(Txid::from_byte_array)
            {
                inputs.iter().for_each(|it| self.spender_ids.entry(*it).or_default().push(id));
                self.transactions.insert(id, bytes.to_vec());
            }
        }
    }

    /// Removes and returns the conflicts of `accepted`, and the earlier conflicts of those.
    pub(super) fn take_conflicts(&mut self, accepted: &[AcceptedPayment]) -> Vec<Payment> {
        if self.transactions.is_empty() {
            return Vec::new();
        }
        let mut conflicts = Vec::new();
        for (accepted_id, bytes) in accepted {
            let inputs = parse_inputs(bytes.as_deref().unwrap_or_default());
            for id in inputs.iter().filter_map(|input| self.spender_ids.remove(input)).flatten() {
                let bytes = self.transactions.remove(&id).filter(|_| id != *accepted_id);
                conflicts.extend(bytes.map(|bytes| Payment { id, bytes }));
            }
        }
        let mut index = 0;
        while let Some(Payment { id: replacement_id, bytes }) = conflicts.get(index) {
            let mut earlier_ids = Vec::new();
            for ids in parse_inputs(bytes).iter().filter_map(|input| self.spender_ids.get(input)) {
                earlier_ids.extend(ids.iter().copied().take_while(|id| id != replacement_id));
            }
            for id in earlier_ids {
                conflicts.extend(self.transactions.remove(&id).map(|bytes| Payment { id, bytes }));
            }
            index += 1;
        }
        conflicts
    }
}
