//! Establishes the invariant of an acknowledgment: **the payment and each of its ancestors is either
//! in a committed block, or in the synced log with bytes that the full node has verified.**
//!
//! A parent counts as committed only on evidence: at one tip, the full node has the child, and has
//! the parent neither in its mempool nor in an uncommitted block. An absent parent alone proves
//! nothing, because a rollback or a restart may just have removed both. A block that is rolled back
//! between two calls can hide a parent, so the chain of that tip must also have the spent output.

use std::collections::{BTreeSet, HashSet};
use std::sync::Arc;

use bitcoin::Txid;
use bitcoin::hashes::Hash;
use chainsync_core::Reservation;
use parking_lot::{Mutex, MutexGuard};

use super::TrackError;
use super::calls::AcceptedPayment;
use super::index::parse_inputs;
use super::input_locks::InputGuard;
use super::log::{LogError, PaymentLog};
use super::observer::log_observed;
use super::order::{AcknowledgedPayment, Acknowledgment, Source};
use super::record::{Acceptance, Payment};
use super::uncommitted_blocks::UncommittedBlocks;
use crate::full_node::rpc::{MempoolEntry, RpcClient};
use crate::reader::BlockReader;

/// Payments in one lookup. Their request has already reserved memory for them.
const PAYMENT_BATCH_COUNT: usize = 100;
/// Ancestors in one lookup. Each may have 400 kB.
const ANCESTOR_BATCH_COUNT: usize = 8;
/// Spent outputs in one lookup.
const OUTPUT_BATCH_COUNT: usize = 100;
/// Most attempts while the full node's tip or mempool changes during each.
const MAX_ATTEMPT_COUNT: usize = 8;
/// Enough to single out one of a million parents.
const MAX_BISECTION_COUNT: usize = 21;

/// The payments of one request, whose ancestors the log has.
#[derive(Debug, Default)]
pub(super) struct PreparedPayments {
    pub(super) acknowledgment: Acknowledgment,
    /// Those that the full node no longer has, so their bytes and ancestors are unverified.
    pub(super) missing_ids: Vec<Txid>,
}

/// The ancestors that one uncommitted block has.
struct MinedAncestors {
    payments: Vec<Payment>,
    /// The height below all such blocks.
    base_height: u64,
    reservation: Option<Reservation>,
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

    /// Returns those of `ids` that an uncommitted block of the full node has.
    pub(super) fn find_mined(
        &self,
        rpc: &RpcClient,
        ids: impl Iterator<Item = Txid>,
    ) -> Result<HashSet<Txid>, TrackError> {
        let mut blocks = self.blocks.lock();
        blocks.follow_tip(&self.reader, rpc, rpc.fetch_tip()?)?;
        Ok(ids.filter(|id| blocks.find_block(id).is_some()).collect())
    }

    /// Fails if [`AncestorLogger::prepare_payments`] would for any payment.
    pub(super) fn check_lookup(&self, rpc: &RpcClient) -> Result<(), TrackError> {
        let unknown = [(Txid::all_zeros(), None)];
        self.verify_transactions(rpc, &unknown, &mut BTreeSet::new()).map(drop)
    }

    /// Logs the uncommitted ancestors of `accepted`, and returns those payments in their order.
    /// `guard` has their inputs.
    pub(super) fn prepare_payments(
        &self,
        rpc: &RpcClient,
        accepted: &[AcceptedPayment],
        guard: &InputGuard,
    ) -> Result<PreparedPayments, TrackError> {
        let mut added_ids = Vec::new();
        let result = retry_on_change(|| {
            let (mut prepared, mut parent_ids) = (PreparedPayments::default(), BTreeSet::new());
            let (acknowledgment, mut unverified_ids) = (&mut prepared.acknowledgment, Vec::new());
            acknowledgment.base_height = u64::MAX;
            for batch in accepted.chunks(PAYMENT_BATCH_COUNT) {
                let (verified, height) = self.verify_transactions(rpc, batch, &mut parent_ids)?;
                acknowledgment.base_height = acknowledgment.base_height.min(height);
                let mined = verified.iter().flatten().filter(|it| it.acceptance.is_none());
                let mined_ids = Vec::from_iter(mined.map(|it| it.payment.id));
                if !mined_ids.is_empty() {
                    let unix_seconds = rpc.fetch_past_unix_seconds()?;
                    acknowledgment
                        .mined_unix_seconds
                        .extend(mined_ids.into_iter().map(|id| (id, unix_seconds)));
                }
                for ((id, requested), mut verified) in batch.iter().zip(verified) {
                    // A wallet may return the id of a transaction that it has not sent.
                    if let (None, Some(requested)) = (&verified, requested) {
                        prepared.missing_ids.push(*id);
                        let bytes = self.read_logged(*id)?.unwrap_or_else(|| requested.clone());
                        unverified_ids.extend(parse_inputs(&bytes).iter().map(|it| it.txid));
                        let payment = Payment { id: *id, bytes };
                        verified = Some(AcknowledgedPayment { payment, acceptance: None });
                    }
                    acknowledgment.payments.extend(verified);
                }
            }
            // No entry names the parents of a missing payment, so each input is a candidate.
            for ids in unverified_ids.chunks(ANCESTOR_BATCH_COUNT) {
                let batch = Vec::from_iter(ids.iter().map(|id| (*id, None)));
                let (verified, _) = self.verify_transactions(rpc, &batch, &mut BTreeSet::new())?;
                parent_ids.extend(verified.iter().flatten().map(|it| it.payment.id));
            }
            accepted.iter().for_each(|(id, _)| _ = parent_ids.remove(id));
            self.log_with_ancestors(rpc, parent_ids, guard, &mut added_ids)?;
            Ok(prepared)
        });
        if matches!(result, Err(TrackError::Log(LogError::NoMemory { .. }))) {
            self.log.lock().discard_ancestors(added_ids)?;
        }
        result
    }

    /// Logs the ancestors that any logged payment has in uncommitted blocks. A parent whose
    /// ancestors exceed the memory leaves none of them in the log.
    pub(super) fn log_mined_ancestors(
        &self,
        rpc: &RpcClient,
        guard: &InputGuard,
    ) -> Result<(), TrackError> {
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
                match self.log_with_ancestors(
                    rpc,
                    ids.iter().copied().collect(),
                    guard,
                    &mut added_ids,
                ) {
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
        guard: &InputGuard,
        added_ids: &mut Vec<Txid>,
    ) -> Result<(), TrackError> {
        let (mut visited_ids, discard_count) = (HashSet::new(), self.log.lock().discard_count);
        loop {
            let is_complete = |id: &Txid| {
                self.log.lock().index.entries().get(id).is_some_and(|it| it.has_logged_ancestors)
            };
            while ids.first().is_some_and(|id| visited_ids.contains(id) || is_complete(id)) {
                ids.pop_first();
            }
            if ids.is_empty() {
                break;
            }
            let (verified, base_height, _reservation) = match self.read_mined(rpc, &mut ids)? {
                Some(MinedAncestors { mut payments, base_height, reservation }) => {
                    payments.retain(|it| visited_ids.insert(it.id));
                    let verified = payments
                        .into_iter()
                        .map(|payment| AcknowledgedPayment { payment, acceptance: None });
                    (Some(Vec::from_iter(verified)), base_height, reservation)
                }
                None => {
                    let batch: Vec<_> = std::iter::from_fn(|| ids.pop_first())
                        .filter(|id| !is_complete(id) && visited_ids.insert(*id))
                        .take(ANCESTOR_BATCH_COUNT)
                        .map(|id| Ok((id, self.read_logged(id)?)))
                        .collect::<Result<_, LogError>>()?;
                    let (verified, base_height) =
                        self.verify_transactions(rpc, &batch, &mut ids)?;
                    (verified.into_iter().collect(), base_height, None)
                }
            };
            let is_new = |id: &Txid| !self.log.lock().index.entries().contains_key(id);
            let mut payments = Vec::new();
            for AcknowledgedPayment { payment, acceptance } in
                verified.ok_or(TrackError::Changed)?
            {
                let source = acceptance.map_or(Source::MinedAncestor, |_| Source::Ancestor);
                payments.extend(is_new(&payment.id).then_some((payment, source)));
            }
            // The caller has locks already, so it must not wait for these.
            let inputs = payments.iter().flat_map(|it| parse_inputs(&it.0.bytes));
            let _guard = guard.try_lock_others(inputs).ok_or(TrackError::Locked)?;
            self.log.lock().request_rescan(base_height);
            added_ids.extend(payments.iter().map(|it| it.0.id));
            log_observed(rpc, &self.log, &payments)?;
            if payments.iter().any(|it| is_new(&it.0.id)) {
                return Err(TrackError::Changed);
            }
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

    /// Calls [`UncommittedBlocks::read_ancestors`] at the full node's tip, if a block has the first of `ids`.
    fn read_mined(
        &self,
        rpc: &RpcClient,
        ids: &mut BTreeSet<Txid>,
    ) -> Result<Option<MinedAncestors>, TrackError> {
        let mut blocks = self.blocks.lock();
        if ids.first().and_then(|id| blocks.find_block(id)).is_none() {
            return Ok(None);
        }
        blocks.follow_tip(&self.reader, rpc, rpc.fetch_tip()?)?;
        let (result, base_height) =
            (blocks.read_ancestors(&self.reader, ids), blocks.base_height());
        MutexGuard::unlock_fair(blocks);
        Ok(result.map(|(payments, reservation)| MinedAncestors {
            payments,
            base_height,
            reservation,
        }))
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
    ) -> Result<(Vec<Option<AcknowledgedPayment>>, u64), TrackError> {
        let ids = Vec::from_iter(transactions.iter().map(|(id, _)| *id));
        let mut blocks = self.blocks.lock();
        let (tip, entries) = rpc.fetch_entries_at_tip(&ids)?.ok_or(TrackError::Changed)?;
        let (tip_hash, mut outputs) = (tip.hash.clone(), Vec::new());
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
                let acceptance = entry.as_ref().map(|entry| Acceptance {
                    unix_seconds: entry.time,
                    fee_rate: entry.compute_fee_rate().try_into().unwrap_or(u32::MAX),
                });
                let depends = entry.map(|entry| entry.depends).unwrap_or_default();
                let is_uncommitted = |id: &Txid| {
                    depends.contains(&id.to_string()) || blocks.find_block(id).is_some()
                };
                for input in parse_inputs(&bytes) {
                    if is_uncommitted(&input.txid) {
                        parent_ids.insert(input.txid);
                    } else if acceptance.is_some() {
                        outputs.push(input);
                    }
                }
                Ok(Some(AcknowledgedPayment { payment: Payment { id: *id, bytes }, acceptance }))
            };
        let verified = transactions.iter().zip(entries).map(verify_transaction);
        let result = (verified.collect::<Result<_, TrackError>>()?, blocks.base_height());
        MutexGuard::unlock_fair(blocks);
        for outputs in outputs.chunks(OUTPUT_BATCH_COUNT) {
            match rpc.has_outputs_at_tip(outputs, &tip_hash)? {
                Some(true) => {}
                Some(false) => return Err(TrackError::Changed),
                None => break,
            }
        }
        Ok(result)
    }
}
