//! The ledger's parallel stage: checks signatures, and reads the accounts that are not in memory.

use std::sync::{Arc, Weak};

use chainsync::{BlockHash, BlockPart, Preparer};
use chainsync_native::{Account, Payment, TRANSACTION_LENGTH, split_payments, verify_signatures};
use parking_lot::Mutex;

use super::index::{Epoch, Index};
use super::table::PrefetchedAccount;
use super::transfers::{GROUP_LENGTH, iterate_keys, locate_keys};

/// About 60 ms. A batch pays for each sender once, so a large one is faster where senders repeat.
const MAX_BATCH_LENGTH: usize = 4096;
const MIN_BATCH_LENGTH: usize = 256;
/// The memory that the verifier needs for each signature of a batch.
const BYTES_PER_SIGNATURE: usize = 950;

/// The output for one part of a block.
#[derive(Default)]
pub(super) struct PreparedPart {
    /// The index in the block of the first payment whose signature is invalid.
    pub(super) invalid_index: Option<usize>,
    /// Identifies the start of the ledger to which the other fields belong.
    index: Weak<Index>,
    first_unsaved_epoch: Epoch,
    /// Saved accounts, by their key index in the block.
    accounts: Box<[(usize, Account)]>,
}

impl PreparedPart {
    /// Returns the accounts that were read through `index`, with their key indexes.
    pub(super) fn iterate_accounts(
        &self,
        index: &Arc<Index>,
    ) -> impl Iterator<Item = (usize, PrefetchedAccount)> + use<'_> {
        let accounts =
            if self.index.as_ptr() == Arc::as_ptr(index) { &*self.accounts } else { &[] };
        accounts.iter().map(|&(key_index, account)| {
            (
                key_index,
                PrefetchedAccount { account, first_unsaved_epoch: self.first_unsaved_epoch },
            )
        })
    }
}

#[derive(Clone)]
pub(super) struct PaymentPreparer {
    genesis_hash: BlockHash,
    batch_length: usize,
    /// That of the ledger's last start.
    pub(super) index: Arc<Mutex<Weak<Index>>>,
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
        Self { genesis_hash, batch_length, index: Arc::default() }
    }

    fn find_invalid_signature(&self, part: &BlockPart<'_>) -> Option<usize> {
        let payments = split_payments(part.block.body);
        part.select_range(payments.len())
            .find(|index| !verify_signatures(&self.genesis_hash, [&payments[*index]]))
    }
}

/// Returns `None` after an error, which ordered execution meets again and reports.
fn prefetch_accounts(index: &Arc<Index>, part: &BlockPart<'_>) -> Option<PreparedPart> {
    let (payments, mut accounts) = (split_payments(part.block.body), Vec::new());
    let (range, epoch) = (part.select_range(payments.len()), index.get_first_unsaved_epoch());
    let mut key_indexes = 2 * range.start..;
    for group in payments[range].chunks(GROUP_LENGTH) {
        let locations = locate_keys(index, group);
        index.prefetch_sets(&locations);
        for ((key, location), key_index) in iterate_keys(group).zip(locations).zip(&mut key_indexes)
        {
            let account = index.prefetch_account(key, location, epoch).ok()?;
            accounts.extend(account.map(|account| (key_index, account)));
        }
    }
    let (index, accounts) = (Arc::downgrade(index), accounts.into());
    Some(PreparedPart { invalid_index: None, index, first_unsaved_epoch: epoch, accounts })
}

impl Preparer for PaymentPreparer {
    type Output = PreparedPart;

    fn prepare(&self, parts: &[BlockPart<'_>]) -> Vec<PreparedPart> {
        if !verify_signatures(&self.genesis_hash, parts.iter().flat_map(iterate_payments)) {
            let check_part = |part| PreparedPart {
                invalid_index: self.find_invalid_signature(part),
                ..PreparedPart::default()
            };
            return parts.iter().map(check_part).collect();
        }
        let index = self.index.lock().upgrade();
        parts
            .iter()
            .map(|part| {
                index.as_ref().and_then(|it| prefetch_accounts(it, part)).unwrap_or_default()
            })
            .collect()
    }

    fn estimate_heap_bytes(&self, body_length: usize) -> usize {
        body_length / TRANSACTION_LENGTH * 2 * size_of::<(usize, Account)>()
    }

    fn count_parts(&self, body_length: usize) -> usize {
        body_length.div_ceil(MIN_BATCH_LENGTH * TRANSACTION_LENGTH)
    }

    fn job_length(&self) -> usize {
        self.batch_length * TRANSACTION_LENGTH
    }
}
