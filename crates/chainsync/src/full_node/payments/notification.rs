//! Parses the ZMQ notifications of a full node.
//!
//! `rawtx` has the bytes, but also carries the transactions of blocks. `sequence` names those that
//! the mempool has accepted. On one socket, each such event directly follows its `rawtx`.

use bitcoin::Txid;
use bitcoin::hashes::Hash;
use bytes::Bytes;
use chainsync_core::Chain;

use super::record::Payment;
use crate::full_node::reply::HexBytes;

/// Pairs each acceptance with the transaction before it.
#[derive(Debug, Default)]
pub(super) struct NotificationParser {
    transaction: Bytes,
}

impl NotificationParser {
    pub(super) fn parse_message(&mut self, chain: &dyn Chain, frames: &[Bytes]) -> Option<Payment> {
        let [topic, body, _counter] = frames else { return None };
        match (&topic[..], body.split_first_chunk::<32>()) {
            (b"rawtx", _) => self.transaction = body.clone(),
            (b"sequence", Some((id, [b'A', ..]))) => {
                let (id, bytes) = (Txid::from(HexBytes(*id)), self.transaction.to_vec());
                let is_match = chain.compute_transaction_id(&bytes) == Some(id.to_byte_array());
                return is_match.then_some(Payment { id, bytes });
            }
            _ => {}
        }
        None
    }
}
