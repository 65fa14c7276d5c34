//! Decides what to replay after a listing, and what the full node's answers mean. It makes no call.

use std::collections::{BTreeSet, HashMap, HashSet};

use bitcoin::Txid;

use super::EXPIRY;
use super::index::ReplayState;
use super::input_locks::InputGuard;
use super::log::{LogError, LogTime, PaymentLog};
use super::record::Payment;

/// The replay that follows one listing of the mempool.
#[derive(Debug)]
pub(super) struct Replay<'a> {
    listed_ids: HashSet<&'a Txid>,
    /// The log's sequence before the listing. Newer entries wait for the next one.
    start_sequence: u64,
    missing_ids: Vec<Txid>,
    /// No call evicts a transaction. So a replaced payment in the mempool is evicted by a replay of
    /// its replacements, even of those that are replaced themselves.
    evictor_ids: HashSet<Txid>,
    /// For payments that have just left the mempool, the Unix time at which they were last in it.
    eviction_times: HashMap<Txid, u64>,
    is_public: bool,
}

impl<'a> Replay<'a> {
    /// Compares the log with `listed_ids`, which were requested at the given time, and removes the
    /// entries that have expired. `is_public` says that the full node broadcasts what it accepts,
    /// so that it must get no replaced payment.
    pub(super) fn new(
        log: &mut PaymentLog,
        listed_ids: &'a [Txid],
        LogTime { sequence: start_sequence, unix_time }: LogTime,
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
        let mut eviction_times = HashMap::new();
        log.index.update_entries(|id, entry| {
            if is_listed(id) {
                entry.listed_unix_seconds = Some(unix_time.as_secs());
            } else if entry.sequence < start_sequence {
                eviction_times.extend(entry.listed_unix_seconds.take().map(|time| (*id, time)));
            }
        });
        log.index.retry_payments(unblocked_ids);
        log.remove_expired(&missing_ids, unix_time.saturating_sub(EXPIRY))?;
        missing_ids.retain(|id| !log.index.is_replaced(id) || evictor_ids.contains(id));
        Ok(Self { listed_ids, start_sequence, missing_ids, evictor_ids, eviction_times, is_public })
    }

    pub(super) fn is_empty(&self) -> bool {
        self.missing_ids.is_empty()
    }

    /// Returns the due payments that the mempool lacks, parents first.
    pub(super) fn take_due_ids(&mut self, log: &PaymentLog) -> Vec<Txid> {
        let mut ids = std::mem::take(&mut self.missing_ids);
        ids.retain(|id| log.index.entries().get(id).is_some_and(|it| it.state == ReplayState::Due));
        log.index.sort_by_dependency(ids)
    }

    /// Returns `None` if `id` has been logged again, replaced or removed since the listing, or a
    /// request of the endpoint spends one of its inputs. Otherwise `guard` takes those.
    pub(super) fn read_payment(
        &self,
        log: &mut PaymentLog,
        guard: &mut InputGuard,
        id: Txid,
    ) -> Result<Option<Payment>, LogError> {
        let is_due = log.index.entries().get(&id).is_some_and(|entry| {
            entry.sequence < self.start_sequence
                && (!entry.precedence.is_replaced || self.evictor_ids.contains(&id))
                && guard.try_extend(&entry.inputs)
        });
        if !is_due {
            return Ok(None);
        }
        // An eviction by the replay is no sign that a client has sent `id` again.
        for conflict_id in
            log.index.list_conflicts(id).into_iter().filter(|_| self.evictor_ids.contains(&id))
        {
            log.index.update_entry(conflict_id, |entry| entry.listed_unix_seconds = None);
        }
        Ok(log.read_payment(id)?)
    }

    pub(super) fn list_mempool_conflicts(&self, log: &PaymentLog, id: Txid) -> BTreeSet<Txid> {
        let mut ids = log.index.list_conflicts(id);
        ids.retain(|id| self.listed_ids.contains(id));
        ids
    }

    /// The full node checks the fee before it compares conflicts. So `id` is broadcast only if the
    /// log has each transaction of the mempool, and none of those may have replaced it.
    pub(super) fn record_low_fee(&self, log: &mut PaymentLog, id: Txid) {
        let index = &mut log.index;
        let is_uncontested = !self.is_public
            && !index.is_replaced(&id)
            && index.list_conflicts(id).iter().all(|id| index.is_replaced(id));
        let state = if is_uncontested { ReplayState::Underpaid } else { ReplayState::Refused };
        index.set_states(vec![id], state);
    }

    /// Whether `listed_id` is replaced, but has evicted `id` between two listings and is newer than
    /// its conflicts. One that an old `mempool.dat` or a replay has returned is not. A block that was
    /// connected and disconnected between those listings looks the same, so the caller excludes that.
    pub(super) fn is_sent_again(
        &self,
        log: &PaymentLog,
        id: Txid,
        listed_id: Txid,
        accepted_at: u64,
    ) -> bool {
        let (index, entries) = (&log.index, log.index.entries());
        index.is_replaced(&listed_id)
            && self.eviction_times.get(&id).is_some_and(|time| accepted_at + 1 >= *time)
            && index
                .list_conflicts(listed_id)
                .iter()
                .all(|id| accepted_at > entries[id].unix_seconds)
            && !entries[&listed_id].inputs.iter().any(|input| index.is_replaced(&input.txid))
    }

    /// Orders the refused payment `id` and its conflict `listed_id`, which the mempool has had since
    /// the Unix time `accepted_at`.
    pub(super) fn resolve_conflict(
        &self,
        log: &mut PaymentLog,
        id: Txid,
        listed_id: Txid,
        accepted_at: u64,
    ) -> Result<(), LogError> {
        let (index, entries) = (&log.index, log.index.entries());
        let (Some(refused), Some(listed)) = (entries.get(&id), entries.get(&listed_id)) else {
            return Ok(());
        };
        if refused.precedence.is_replaced {
            return Ok(());
        }
        let conflict_ids = index.list_conflicts(listed_id);
        // Times are rounded down to a second, and the log's is taken after the acceptance.
        let later_id = if listed.precedence.is_replaced {
            self.is_sent_again(log, id, listed_id, accepted_at).then_some(listed_id)
        } else {
            let is_newer = |id: &Txid| {
                accepted_at + 1 < entries[id].unix_seconds
                    && !listed.is_acknowledged
                    && !index.is_replaced(id)
                    && index.has_acknowledgment(*id)
            };
            // A reorg may make such a replacement count again, so it must stay the later one.
            let is_void_replacement = |id: &Txid| {
                let entry = &entries[id];
                entry.is_replacement && entry.offset > listed.offset
            };
            let is_latest = !conflict_ids.iter().any(is_void_replacement);
            conflict_ids.into_iter().find(is_newer).or(is_latest.then_some(listed_id))
        };
        later_id.map_or(Ok(()), |id| log.promote_payment(id))
    }
}

impl PaymentLog {
    /// `conflict_ids` are the logged payments in the mempool for which the full node refused `id`.
    pub(super) fn record_refusal(&mut self, id: Txid, conflict_ids: &BTreeSet<Txid>) {
        let is_blocked = !conflict_ids.is_empty()
            && conflict_ids.iter().all(|id| self.index.is_replaced(id))
            && !self.index.is_replaced(&id);
        let state = if is_blocked { ReplayState::Blocked } else { ReplayState::Refused };
        self.index.set_states(vec![id], state);
    }
}
