//! Decides what to replay after a listing, and what the full node's answers mean. It makes no call.

use std::collections::{BTreeSet, HashSet};

use bitcoin::Txid;

use super::EXPIRY;
use super::calls::MAX_PACKAGE_COUNT;
use super::index::{Entry, ReplayState};
use super::input_locks::InputGuard;
use super::log::{LogError, PaymentLog};
use super::record::Payment;

/// Why the full node has refused a replay. That decides what is broadcast, and never the order.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Refusal {
    LowFee,
    /// The mempool has another spend of an input.
    Conflict,
    /// A block has the payment, which the scanner has not marked.
    Mined,
    Other,
}

/// The replay that follows one listing of the mempool.
#[derive(Debug)]
pub(super) struct Replay<'a> {
    listed_ids: HashSet<&'a Txid>,
    /// The log's sequence before the listing. Newer entries wait for the next one.
    start_sequence: u64,
    /// The payments that the listing lacks, and that the full node has not accepted since.
    missing_ids: HashSet<Txid>,
    /// No call evicts a transaction. So a replaced payment in the mempool is evicted by a replay of
    /// its replacements, even of those that are replaced themselves.
    evictor_ids: HashSet<Txid>,
}

impl<'a> Replay<'a> {
    /// Compares the log with `listed_ids`, which were requested at `start_sequence`, and removes the
    /// entries that have expired. `is_public` says that the full node broadcasts what it accepts,
    /// so that it must get no replaced payment.
    pub(super) fn new(
        log: &mut PaymentLog,
        listed_ids: &'a [Txid],
        start_sequence: u64,
        is_public: bool,
    ) -> Result<Self, LogError> {
        let listed_ids = HashSet::from_iter(listed_ids);
        let is_listed = |id: &Txid| listed_ids.contains(id);
        let (mut missing_ids, mut evictor_ids, mut unblocked_ids) =
            (Vec::new(), HashSet::new(), Vec::new());
        for (&id, entry) in log.index.entries() {
            if entry.state == ReplayState::Blocked
                && !log.index.list_conflicts(id).iter().any(is_listed)
            {
                unblocked_ids.push(id);
            }
            match is_listed(&id) {
                _ if entry.sequence >= start_sequence || entry.state.is_settled() => {}
                false => missing_ids.push(id),
                true if entry.precedence.is_replaced && !is_public => {
                    evictor_ids.extend(log.index.find_evictors(id, is_listed));
                }
                true => {}
            }
        }
        log.index.update_entries(|id, entry| {
            entry.is_listed = is_listed(id);
            entry.is_refused &= !entry.is_listed;
            entry.is_purged &= !entry.is_listed;
        });
        log.index.retry_payments(unblocked_ids);
        log.remove_expired(&missing_ids, log.get_elapsed_unix_time().saturating_sub(EXPIRY))?;
        missing_ids.retain(|id| !log.index.is_replaced(id) || evictor_ids.contains(id));
        let missing_ids = HashSet::from_iter(missing_ids);
        Ok(Self { listed_ids, start_sequence, missing_ids, evictor_ids })
    }

    pub(super) fn is_empty(&self) -> bool {
        self.missing_ids.is_empty()
    }

    /// Returns the due payments that the mempool lacks, parents first.
    pub(super) fn list_due_ids(&self, log: &PaymentLog) -> Vec<Txid> {
        log.index.sort_by_dependency(self.iter_due_ids(log).collect())
    }

    fn iter_due_ids(&self, log: &PaymentLog) -> impl Iterator<Item = Txid> {
        let is_due =
            |id: &Txid| log.index.entries().get(id).is_some_and(|it| it.state == ReplayState::Due);
        self.missing_ids.iter().copied().filter(is_due)
    }

    /// Whether no missing payment is left to the next replay. One is if a request had locked its
    /// input, or if it was refused before its parent was accepted.
    pub(super) fn is_complete(&self, log: &PaymentLog) -> bool {
        !self.iter_due_ids(log).any(|id| self.is_replayable(id, &log.index.entries()[&id]))
    }

    fn is_replayable(&self, id: Txid, entry: &Entry) -> bool {
        entry.sequence < self.start_sequence
            && !entry.is_held
            && (!entry.precedence.is_replaced || self.evictor_ids.contains(&id))
    }

    /// Returns `None` if `id` has been logged again, replaced or removed since the listing, or a
    /// request of the endpoint spends one of its inputs. Otherwise `guard` takes those.
    pub(super) fn read_payment(
        &self,
        log: &mut PaymentLog,
        guard: &mut InputGuard,
        id: Txid,
    ) -> Result<Option<Payment>, LogError> {
        let is_due =
            log.index.entries().get(&id).is_some_and(|entry| {
                self.is_replayable(id, entry) && guard.try_extend(&entry.inputs)
            });
        Ok(if is_due { log.read_payment(id)? } else { None })
    }

    /// Returns the unmined parents of the refused `id` and then `id`, if the full node has refused only
    /// the fee of each parent that it lacks. `id` may pay for those. `guard` takes the inputs.
    pub(super) fn read_package(
        &self,
        log: &mut PaymentLog,
        guard: &mut InputGuard,
        id: Txid,
    ) -> Result<Option<Vec<Payment>>, LogError> {
        let (index, entries) = (&log.index, log.index.entries());
        let Some(entry) = entries.get(&id).filter(|it| it.is_refused && !it.precedence.is_replaced)
        else {
            return Ok(None);
        };
        let mut ids = BTreeSet::from_iter(entry.inputs.iter().map(|input| input.txid));
        ids.retain(|id| entries.get(id).is_some_and(|it| it.state != ReplayState::Mined));
        let mut missing_ids = ids.iter().filter(|id| self.missing_ids.contains(*id)).peekable();
        if ids.len() >= MAX_PACKAGE_COUNT
            || missing_ids.peek().is_none()
            || !missing_ids.all(|id| entries[id].state == ReplayState::Underpaid)
        {
            return Ok(None);
        }
        let ids = index.sort_by_dependency(ids.into_iter().chain([id]).collect());
        ids.into_iter().map(|id| self.read_payment(log, guard, id)).collect()
    }

    pub(super) fn record_acceptance(&mut self, log: &mut PaymentLog, id: Txid) {
        self.missing_ids.remove(&id);
        log.index.retry_children(id);
    }

    /// Records that the full node has refused `id`. `is_searched` says that the log has each listed
    /// conflict of its payments. Returns whether the next listing must be searched for those.
    pub(super) fn record_refusal(
        &self,
        log: &mut PaymentLog,
        id: Txid,
        refusal: Refusal,
        is_searched: bool,
    ) -> bool {
        let index = &mut log.index;
        let (is_current, mut conflict_ids) = (!index.is_replaced(&id), index.list_conflicts(id));
        if refusal == Refusal::Conflict {
            conflict_ids.retain(|id| self.listed_ids.contains(id));
        }
        let is_uncontested = conflict_ids.iter().all(|id| {
            let precedence = index.entries()[id].precedence;
            precedence.is_replaced || precedence.is_void
        });
        let state = match refusal {
            // The full node checks the fee before it looks for conflicts.
            Refusal::LowFee if is_current && !is_searched => ReplayState::Due,
            Refusal::LowFee if is_current && is_uncontested => ReplayState::Underpaid,
            Refusal::Conflict if is_current && is_uncontested && !conflict_ids.is_empty() => {
                ReplayState::Blocked
            }
            _ => ReplayState::Refused,
        };
        index.set_states(vec![id], state);
        index.update_entry(id, |entry| entry.is_refused = refusal != Refusal::Mined);
        state == ReplayState::Due || (refusal == Refusal::Conflict && conflict_ids.is_empty())
    }
}
