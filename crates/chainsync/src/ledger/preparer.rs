//! The ledger's parallel stage: checks signatures, and reads the accounts that are not in memory.

use std::sync::{Arc, Weak};

use chainsync::{BlockHash, BlockPart, Preparer};
use chainsync_native::{
    Account, BatchVerifier, Payment, TRANSACTION_LENGTH, split_payments, verify_signatures,
};
use parking_lot::Mutex;

use super::index::{Epoch, Index};
use super::table::PrefetchedAccount;
use super::transfers::{GROUP_LENGTH, iterate_keys, locate_keys};

/// About 60 ms. A batch pays for each sender once, so a large one is faster where senders repeat.
const MAX_BATCH_LENGTH: usize = 4096;
const MIN_BATCH_LENGTH: usize = 256;
/// A batch has the senders of one partition from this many times more blocks, so more of them
/// repeat. Each partition reads every sender of a block, which costs more than 32 would gain.
const PARTITION_COUNT: usize = 16;

/// The output for one part of a block.
#[derive(Default)]
pub(super) struct PreparedPart {
    /// The least index in the block of the part's payments whose signatures are invalid.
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
    verifier: Arc<BatchVerifier>,
    batch_length: usize,
    /// That of the ledger's last start.
    pub(super) index: Arc<Mutex<Weak<Index>>>,
}

/// Returns the payments whose signatures `part` checks, with their ascending indexes in the block.
///
/// Each [`PARTITION_COUNT`] parts share a segment of the block. They divide it evenly in the order
/// of the sender's first byte, so a sender has about the same partition in every block.
fn select_payments<'a>(part: &BlockPart<'a>) -> Vec<(usize, &'a Payment)> {
    let payments = split_payments(part.block.body);
    let compute_offset = |index: usize| payments.len() * index.min(part.count) / part.count;
    let first_index = part.index - part.index % PARTITION_COUNT;
    let segment = compute_offset(first_index)..compute_offset(first_index + PARTITION_COUNT);
    let first_bytes: Vec<_> = payments[segment.clone()].iter().map(|it| it[0]).collect();
    // A counting sort assigns each index of the segment, as a rank, to exactly one payment.
    let mut next_ranks = [0; 256];
    first_bytes.iter().for_each(|byte| next_ranks[usize::from(*byte)] += 1);
    next_ranks.iter_mut().fold(segment.start, |rank, count| rank + std::mem::replace(count, rank));
    let ranks = compute_offset(part.index)..compute_offset(part.index + 1);
    let mut selected = Vec::with_capacity(ranks.len());
    for (index, byte) in segment.zip(first_bytes) {
        let rank = &mut next_ranks[usize::from(byte)];
        if ranks.contains(rank) {
            selected.push((index, &payments[index]));
        }
        *rank += 1;
    }
    selected
}

impl PaymentPreparer {
    /// The key cache and the batches of all cores together use about `memory_bytes` at most.
    pub(super) fn new(genesis_hash: BlockHash, memory_bytes: usize) -> Self {
        let core_count = std::thread::available_parallelism().map_or(1, usize::from);
        let cache_bytes = memory_bytes / 4;
        let core_bytes = (memory_bytes - cache_bytes) / core_count;
        let batch_length = (core_bytes / BatchVerifier::BYTES_PER_SIGNATURE)
            .clamp(MIN_BATCH_LENGTH, MAX_BATCH_LENGTH);
        let verifier = Arc::new(BatchVerifier::new(genesis_hash, cache_bytes));
        Self { genesis_hash, verifier, batch_length, index: Arc::default() }
    }

    fn find_invalid_signature(&self, part: &BlockPart<'_>) -> Option<usize> {
        let is_invalid = |payment| !verify_signatures(&self.genesis_hash, [payment]);
        select_payments(part).into_iter().find(|it| is_invalid(it.1)).map(|it| it.0)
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
        let payments = parts.iter().flat_map(select_payments).map(|(_, payment)| payment);
        if !self.verifier.verify_signatures(payments) {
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
        match body_length.div_ceil(MIN_BATCH_LENGTH * TRANSACTION_LENGTH) {
            0 | 1 => 1,
            part_count => part_count.next_multiple_of(PARTITION_COUNT),
        }
    }

    fn count_partitions(&self) -> usize {
        PARTITION_COUNT
    }

    fn job_length(&self) -> usize {
        self.batch_length * TRANSACTION_LENGTH
    }
}

#[cfg(test)]
mod tests {
    use chainsync::Block;
    use rand::rngs::SmallRng;
    use rand::{Rng, SeedableRng};

    use super::*;

    /// Returns the payment indexes of each part of a block whose senders start with `first_bytes`.
    fn select_indexes(first_bytes: &[u8], padding_length: usize) -> Vec<Vec<usize>> {
        let payments: Vec<Payment> = first_bytes.iter().map(|byte| [*byte; _]).collect();
        let body = &[payments.as_flattened(), &vec![0; padding_length]].concat();
        let block = Block { height: 1, hash: BlockHash::default(), header: &[], body };
        let count = PaymentPreparer::new(block.hash, 0).count_parts(body.len());
        let select_part = |index| {
            let part = BlockPart { block, index, count, is_checkpointed: false };
            select_payments(&part).into_iter().map(|(index, _)| index).collect()
        };
        (0..count).map(select_part).collect()
    }

    #[test]
    fn each_payment_is_in_one_part_and_parts_are_even_whoever_sends() {
        let mut rng = SmallRng::seed_from_u64(1);
        for payment_count in (0..300).chain(4090..4100).chain([8191, 8192, 8193, 31_250]) {
            for (max_byte, padding_length) in [(0, 0), (2, 1), (255, 255)] {
                let first_bytes: Vec<_> =
                    (0..payment_count).map(|_| rng.random_range(0..=max_byte)).collect();
                let parts = select_indexes(&first_bytes, padding_length);
                assert!(parts.iter().all(|it| it.is_sorted() && it.len() <= MIN_BATCH_LENGTH));
                let mut indexes = parts.concat();
                indexes.sort_unstable();
                assert!(indexes.into_iter().eq(0..payment_count), "{payment_count} payments");
            }
        }
    }

    #[test]
    fn payments_of_one_sender_share_a_partition() {
        let first_bytes: Vec<_> = (0..8192).map(|index| index as u8).collect();
        for (part_index, indexes) in select_indexes(&first_bytes, 0).into_iter().enumerate() {
            let partition = (part_index % PARTITION_COUNT) as u8;
            assert!(indexes.iter().all(|index| first_bytes[*index] / 16 == partition));
        }
    }
}
