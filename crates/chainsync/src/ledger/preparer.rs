//! The ledger's parallel stage: checks signatures, and loads the accounts into the cache.

use std::sync::{Arc, Weak};

use chainsync::{BlockHash, BlockPart, Preparer};
use chainsync_native::{Payment, TRANSACTION_LENGTH, Transfer, split_payments, verify_signatures};
use parking_lot::Mutex;

use super::saved_accounts::SavedAccounts;

/// About 60 ms. A batch pays for each sender once, so a large one is faster where senders repeat.
const MAX_BATCH_LENGTH: usize = 4096;
const MIN_BATCH_LENGTH: usize = 256;
/// The memory that the verifier needs for each signature of a batch.
const BYTES_PER_SIGNATURE: usize = 950;

/// The index in its block of the first payment of a part whose signature is invalid.
pub(super) struct InvalidSignature(pub(super) Option<usize>);

#[derive(Clone)]
pub(super) struct PaymentPreparer {
    genesis_hash: BlockHash,
    batch_length: usize,
    /// Those of the ledger's last start.
    pub(super) accounts: Arc<Mutex<Weak<SavedAccounts>>>,
}

fn iterate_payments<'a>(part: &BlockPart<'a>) -> impl Iterator<Item = &'a Payment> + use<'a> {
    let payments = split_payments(part.block.body);
    payments[part.select_range(payments.len())].iter()
}

impl PaymentPreparer {
    /// The batches of all cores together use about `memory_bytes` at most.
    pub(super) fn new(genesis_hash: BlockHash, memory_bytes: usize) -> Self {
        let core_count = std::thread::available_parallelism().map_or(1, usize::from);
        let batch_length = (memory_bytes / core_count / BYTES_PER_SIGNATURE)
            .clamp(MIN_BATCH_LENGTH, MAX_BATCH_LENGTH);
        Self { genesis_hash, batch_length, accounts: Arc::default() }
    }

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
        body_length.div_ceil(MIN_BATCH_LENGTH * TRANSACTION_LENGTH)
    }

    fn job_length(&self) -> usize {
        self.batch_length * TRANSACTION_LENGTH
    }
}
