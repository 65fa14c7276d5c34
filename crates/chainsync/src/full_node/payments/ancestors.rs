//! Establishes the invariant of an acknowledgment: **the payment and each of its ancestors is either
//! in a committed block, or in the synced log with bytes that the full node has verified.**
//!
//! A parent counts as committed only on evidence: at one tip, the full node has the child, and has
//! the parent neither in its mempool nor in an uncommitted block. An absent parent alone proves
//! nothing, because a rollback or a restart may just have removed both.

use std::collections::{BTreeSet, HashSet};
use std::sync::Arc;

use bitcoin::Txid;
use bitcoin::hashes::Hash;
use parking_lot::{Mutex, MutexGuard};

use super::TrackError;
use super::calls::AcceptedPayment;
use super::index::parse_inputs;
use super::log::{LogError, Origin, PaymentBatch, PaymentLog};
use super::record::Payment;
use super::uncommitted_blocks::UncommittedBlocks;
use crate::full_node::rpc::{MempoolEntry, RpcClient};
use crate::reader::BlockReader;

/// Payments in one lookup. Their request has already reserved memory for them.
const PAYMENT_BATCH_COUNT: usize = 100;
/// Ancestors in one lookup. Each may have 400 kB.
const ANCESTOR_BATCH_COUNT: usize = 8;
/// Most attempts while the full node's tip or mempool changes during each.
const MAX_ATTEMPT_COUNT: usize = 8;
/// Enough to single out one of a million parents.
const MAX_BISECTION_COUNT: usize = 21;

/// `None` for a transaction that the full node lacks.
type VerifiedBytes = Option<Vec<u8>>;

/// The payments of one request, whose ancestors the log has.
#[derive(Debug, Default)]
pub(super) struct PreparedPayments {
    pub(super) payments: Vec<Payment>,
    /// Those that the full node no longer has, so their bytes and ancestors are unverified.
    pub(super) missing_ids: Vec<Txid>,
}

/// Its records are durable after the next sync of the log.
pub(super) struct AncestorLogger {
    reader: Arc<BlockReader>,
    log: Arc<Mutex<PaymentLog>>,
    /// Locked for one lookup at a time, so that requests with many ancestors take turns with others.
    blocks: Mutex<UncommittedBlocks>,
}

pub(super) fn retry_on_change<T>(
    mut attempt: impl FnMut() -> Result<T, TrackError>,
) -> Result<T, TrackError> {
    let mut results = (0..MAX_ATTEMPT_COUNT).map(|_| attempt());
    let result = results.find(|result| !matches!(result, Err(TrackError::Changed)));
    result.unwrap_or(Err(TrackError::Changed))
}

impl AncestorLogger {
    pub(super) fn new(reader: Arc<BlockReader>, log: Arc<Mutex<PaymentLog>>) -> Self {
        Self { reader, log, blocks: Mutex::default() }
    }

    /// Logs the uncommitted ancestors of `accepted`, and returns those payments in their order.
    pub(super) fn prepare_payments(
        &self,
        rpc: &RpcClient,
        accepted: &[AcceptedPayment],
    ) -> Result<PreparedPayments, TrackError> {
        let mut added_ids = Vec::new();
        let result = retry_on_change(|| {
            let (mut prepared, mut parent_ids) = (PreparedPayments::default(), BTreeSet::new());
            for batch in accepted.chunks(PAYMENT_BATCH_COUNT) {
                let (verified, _) = self.verify_transactions(rpc, batch, &mut parent_ids)?;
                for ((id, requested), mut bytes) in batch.iter().zip(verified) {
                    // A wallet may return the id of a transaction that it has not sent.
                    if bytes.is_none() && requested.is_some() {
                        prepared.missing_ids.push(*id);
                        bytes = self.read_logged(*id)?.or_else(|| requested.clone());
                    }
                    prepared.payments.extend(bytes.map(|bytes| Payment { id: *id, bytes }));
                }
            }
            accepted.iter().for_each(|(id, _)| _ = parent_ids.remove(id));
            self.log_with_ancestors(rpc, parent_ids, &mut added_ids)?;
            Ok(prepared)
        });
        if matches!(result, Err(TrackError::Log(LogError::NoMemory { .. }))) {
            self.log.lock().discard_ancestors(added_ids)?;
        }
        result
    }

    /// Logs the ancestors that any logged payment has in uncommitted blocks. A parent whose
    /// ancestors exceed the memory leaves none of them in the log.
    pub(super) fn log_mined_ancestors(&self, rpc: &RpcClient) -> Result<(), TrackError> {
        retry_on_change(|| {
            let mut blocks = self.blocks.lock();
            blocks.follow_tip(&self.reader, rpc, rpc.fetch_tip()?)?;
            let is_unlogged_parent = |id: &Txid| {
                let index = &self.log.lock().index;
                index.iter_children(*id).next().is_some() && !index.entries().contains_key(id)
            };
            let parent_ids = Vec::from_iter(blocks.iter_ids().filter(is_unlogged_parent));
            drop(blocks);
            // A set that does not fit is bisected. Each such attempt fills the log, so they are limited.
            let (mut sets, mut failure_count, mut result) = (vec![&parent_ids[..]], 0, Ok(()));
            while let Some(ids) = sets.pop().filter(|_| failure_count < MAX_BISECTION_COUNT) {
                let mut added_ids = Vec::new();
                match self.log_with_ancestors(rpc, ids.iter().copied().collect(), &mut added_ids) {
                    Err(error @ TrackError::Log(LogError::NoMemory { .. })) => {
                        self.log.lock().discard_ancestors(added_ids)?;
                        (failure_count, result) = (failure_count + 1, Err(error));
                        sets.extend(ids.chunks(ids.len().div_ceil(2)).filter(|_| ids.len() > 1));
                    }
                    other => other?,
                }
            }
            result
        })
    }

    /// Appends those that the log lacked to `added_ids`, also if it fails.
    fn log_with_ancestors(
        &self,
        rpc: &RpcClient,
        mut ids: BTreeSet<Txid>,
        added_ids: &mut Vec<Txid>,
    ) -> Result<(), TrackError> {
        let (mut visited_ids, discard_count) = (HashSet::new(), self.log.lock().discard_count);
        loop {
            let is_complete = |id: &Txid| {
                self.log.lock().index.entries().get(id).is_some_and(|it| it.has_logged_ancestors)
            };
            let batch: Vec<_> = std::iter::from_fn(|| ids.pop_first())
                .filter(|id| !is_complete(id) && visited_ids.insert(*id))
                .take(ANCESTOR_BATCH_COUNT)
                .map(|id| Ok((id, self.read_logged(id)?)))
                .collect::<Result<_, LogError>>()?;
            if batch.is_empty() {
                break;
            }
            let (verified, base_height) = self.verify_transactions(rpc, &batch, &mut ids)?;
            let payments = (batch.iter().zip(verified))
                .map(|((id, _), bytes)| Some(Payment { id: *id, bytes: bytes? }));
            let payments = payments.collect::<Option<_>>().ok_or(TrackError::Changed)?;
            let mut log = self.log.lock();
            log.request_rescan(base_height);
            added_ids.extend(batch.iter().filter(|it| it.1.is_none()).map(|it| it.0));
            log.add_payments(PaymentBatch {
                origin: Origin::Ancestor,
                start_sequence: 0,
                payments,
            })?;
        }
        let mut log = self.log.lock();
        if log.discard_count != discard_count {
            return Err(TrackError::Changed);
        }
        for id in visited_ids {
            log.index.update_entry(id, |entry| entry.has_logged_ancestors = true);
        }
        Ok(())
    }

    fn read_logged(&self, id: Txid) -> Result<Option<Vec<u8>>, LogError> {
        Ok(self.log.lock().read_payment(id)?.map(|payment| payment.bytes))
    }

    /// Returns the full node's bytes for each of `transactions`, or `None` if neither its mempool nor
    /// an uncommitted block has it, and the height below those blocks.
    /// Adds their uncommitted parents to `parent_ids`.
    ///
    /// An id does not cover the signatures, and a full node accepts any bytes with an id that its
    /// mempool has. So the given bytes count only if they have the mempool's `wtxid`.
    fn verify_transactions(
        &self,
        rpc: &RpcClient,
        transactions: &[(Txid, Option<Vec<u8>>)],
        parent_ids: &mut BTreeSet<Txid>,
    ) -> Result<(Vec<VerifiedBytes>, u64), TrackError> {
        let ids = Vec::from_iter(transactions.iter().map(|(id, _)| *id));
        let mut blocks = self.blocks.lock();
        let (tip, entries) = rpc.fetch_entries_at_tip(&ids)?.ok_or(TrackError::Changed)?;
        blocks.follow_tip(&self.reader, rpc, tip)?;
        let verify_transaction =
            |((id, bytes), entry): (&AcceptedPayment, Option<MempoolEntry>)| {
                let bytes = match (&entry, bytes) {
                    (None, _) if blocks.find_block(id).is_none() => return Ok(None),
                    (Some(entry), Some(bytes))
                        if entry.wtxid == bitcoin::Wtxid::hash(bytes).to_string() =>
                    {
                        bytes.clone()
                    }
                    _ => blocks.fetch_transaction(&self.reader, rpc, *id)?,
                };
                let depends = entry.map(|entry| entry.depends).unwrap_or_default();
                let is_uncommitted = |id: &Txid| {
                    depends.contains(&id.to_string()) || blocks.find_block(id).is_some()
                };
                parent_ids
                    .extend(parse_inputs(&bytes).iter().map(|it| it.txid).filter(is_uncommitted));
                Ok(Some(bytes))
            };
        let verified = transactions.iter().zip(entries).map(verify_transaction);
        let result = (verified.collect::<Result<_, TrackError>>()?, blocks.base_height());
        MutexGuard::unlock_fair(blocks);
        Ok(result)
    }
}
