//! A copy of the full node's mempool, for an eviction that no complete save precedes.

use std::collections::HashSet;

use hex::{FromHex, FromHexError};
use serde::{Deserialize, Deserializer, Serialize, Serializer, de};

/// Bytes that JSON has as hex. A full mempool takes three times the memory as strings.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(super) struct HexBytes<T>(pub(super) T);

impl<T: AsRef<[u8]>> Serialize for HexBytes<T> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_str(&hex::encode(&self.0))
    }
}

impl<'de, T: FromHex<Error = FromHexError>> Deserialize<'de> for HexBytes<T> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        T::from_hex(String::deserialize(deserializer)?).map(Self).map_err(de::Error::custom)
    }
}

/// A transaction's id, in the byte order of RPC.
pub(super) type RpcId = HexBytes<[u8; 32]>;

#[derive(Debug, Serialize, Deserialize)]
pub(super) struct SavedTransaction {
    pub(super) id: RpcId,
    #[serde(rename = "hex")]
    pub(super) bytes: HexBytes<Vec<u8>>,
    /// The full node's height while its mempool had the transaction.
    pub(super) height: u64,
}

impl SavedTransaction {
    pub(super) fn count_hex_digits(&self) -> usize {
        2 * self.bytes.0.len()
    }

    #[cfg(test)]
    pub(super) fn from_index(index: u8) -> Self {
        Self { id: HexBytes([index; 32]), bytes: HexBytes(Vec::new()), height: 0 }
    }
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
    pub(super) fn apply_listing(&mut self, ids: &[RpcId]) -> Vec<RpcId> {
        let mut new_ids: HashSet<_> = ids.iter().collect();
        self.transactions.retain(|it| new_ids.remove(&it.id) || self.is_pinned);
        ids.iter().filter(|id| new_ids.contains(id)).copied().collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The sidecar holds up to 45,000 of them twice, outside the memory budget.
    #[test]
    fn saved_transaction_is_binary_in_memory_and_hex_in_json() {
        let json = serde_json::json!({ "id": "01".repeat(32), "hex": "abcd", "height": 7 });
        let transaction = SavedTransaction::deserialize(&json).unwrap();
        assert_eq!((transaction.id.0, &transaction.bytes.0[..]), ([1; 32], &[0xab, 0xcd][..]));
        assert!(size_of_val(&transaction) <= 64);
        assert_eq!(serde_json::json!(transaction), json);
    }

    #[test]
    fn listing_removes_transactions_only_from_an_unpinned_copy() {
        for (is_pinned, expected_count) in [(false, 1), (true, 2)] {
            let transactions = [1, 2].map(SavedTransaction::from_index).into();
            let ids = [2, 3].map(|index| HexBytes([index; 32]));
            let mut copy = MempoolCopy { transactions, is_pinned };
            assert_eq!(copy.apply_listing(&ids), ids[1..]);
            assert_eq!(copy.transactions.len(), expected_count);
        }
    }
}
