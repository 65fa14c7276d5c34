//! The transactions that a peer has requested, which are encoded one at a time.

use std::collections::VecDeque;
use std::sync::Arc;

use super::Connection;
use crate::wire::{MAX_TRANSACTION_PART_LENGTH, Message, TransactionMessage};
use crate::{MemoryClass, Reservation};

/// A serialized transaction, with the memory that it holds.
pub type SharedTransaction = Arc<(Vec<u8>, Reservation)>;

#[derive(Debug, Default)]
pub(super) struct TransactionQueue {
    pub(super) pending: VecDeque<SharedTransaction>,
    /// Covers the copy of the last transaction in the connection's output.
    copy: Option<Reservation>,
}

impl TransactionQueue {
    /// Returns how much of the output may be a transaction.
    pub(super) fn count_encoded_bytes(&self) -> usize {
        self.copy.as_ref().map_or(0, Reservation::bytes)
    }
}

impl<B, P: AsRef<[u8]>> Connection<B, P> {
    /// Encodes the next transaction once the output is sent.
    pub(super) fn encode_next_transaction(&mut self) {
        if !self.output.is_empty() {
            return;
        }
        let TransactionQueue { pending, copy } = &mut self.transactions;
        *copy = None;
        let Some(transaction) = pending.pop_front_if(|transaction| {
            *copy =
                self.context.memory.try_reserve(MemoryClass::Auxiliary, 2 * transaction.0.len());
            copy.is_some()
        }) else {
            return;
        };
        let part_length =
            if self.capabilities.is_member() { MAX_TRANSACTION_PART_LENGTH } else { usize::MAX };
        let mut parts = transaction.0.chunks(part_length).peekable();
        while let Some(part) = parts.next() {
            let (bytes, is_last) = (part.to_vec(), parts.peek().is_none());
            self.encode(&Message::Transaction(TransactionMessage::Part { bytes, is_last }));
        }
    }
}
