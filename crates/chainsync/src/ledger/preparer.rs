//! The ledger's parallel stage: checks signatures, and loads the accounts into the cache.

use std::sync::{Arc, Weak};

use chainsync::{BlockHash, BlockPart, Preparer};
use chainsync_native::{Payment, TRANSACTION_LENGTH, Transfer, split_payments, verify_signatures};
use parking_lot::Mutex;

use super::saved_accounts::SavedAccounts;

/// About 30 ms. A larger batch is at most 5% faster, and needs over 1 kB for each signature.
const JOB_LENGTH: usize = 1536 * TRANSACTION_LENGTH;

/// The index in its block of the first payment of a part whose signature is invalid.
pub(super) struct InvalidSignature(pub(super) Option<usize>);

#[derive(Clone)]
pub(super) struct PaymentPreparer {
    pub(super) genesis_hash: BlockHash,
    /// Those of the ledger's last start.
    pub(super) accounts: Arc<Mutex<Weak<SavedAccounts>>>,
}

fn iterate_payments<'a>(part: &BlockPart<'a>) -> impl Iterator<Item = &'a Payment> + use<'a> {
    let payments = split_payments(part.block.body);
    payments[part.select_range(payments.len())].iter()
}

impl PaymentPreparer {
    fn find_invalid_signature(&self, part: &BlockPart<'_>) -> Option<usize> {
        let payments = split_payments(part.block.body);
        part.select_range(payments.len())
            .find(|index| !verify_signatures(&self.genesis_hash, [&payments[*index]]))
    }

    /// Stops at an error, which ordered execution meets again and reports.
    fn prefetch_accounts(&self, parts: &[BlockPart<'_>]) -> Option<()> {
        let accounts = self.accounts.lock().upgrade()?;
        for transfer in parts.iter().flat_map(iterate_payments).map(Transfer::decode) {
            accounts.load_account(&transfer.sender).ok()?;
            accounts.load_account(&transfer.recipient).ok()?;
        }
        Some(())
    }
}

impl Preparer for PaymentPreparer {
    type Output = InvalidSignature;

    fn prepare(&self, parts: &[BlockPart<'_>]) -> Vec<InvalidSignature> {
        if !verify_signatures(&self.genesis_hash, parts.iter().flat_map(iterate_payments)) {
            return parts
                .iter()
                .map(|it| InvalidSignature(self.find_invalid_signature(it)))
                .collect();
        }
        self.prefetch_accounts(parts);
        parts.iter().map(|_| InvalidSignature(None)).collect()
    }

    fn estimate_heap_bytes(&self, _body_length: usize) -> usize {
        0
    }

    fn count_parts(&self, body_length: usize) -> usize {
        body_length.div_ceil(JOB_LENGTH / 4)
    }

    fn job_length(&self) -> usize {
        JOB_LENGTH
    }
}
