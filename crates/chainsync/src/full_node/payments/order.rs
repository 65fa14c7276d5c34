//! Orders conflicting payments. **A payment is ordered once, when it is first logged, under the lock
//! on its inputs. Only an acknowledgment, of it or of a descendant, orders it again.**
//!
//! So whatever a wallet, `mempool.dat` or a reorg returns to the mempool changes nothing if the log
//! has it. [`super::precedence`] derives from that order which payments are replaced.

use std::collections::{BTreeSet, HashMap, HashSet};

use bitcoin::Txid;

use super::index::{Entry, ReplayState, collect_reachable, compute_entry_bytes, parse_inputs};
use super::log::{LogError, PaymentLog};
use super::record::{Acceptance, Payment, Record};

/// A payment that the full node has accepted from a client of the endpoint.
#[derive(Clone, Debug)]
pub(super) struct AcknowledgedPayment {
    pub(super) payment: Payment,
    /// `None` if the mempool lacked it while its inputs were locked.
    pub(super) acceptance: Option<Acceptance>,
}

/// A payment that the full node has not accepted, and that the log must know as cancelled.
#[derive(Clone, Debug)]
pub(super) struct Original {
    pub(super) payment: Payment,
    /// See [`Entry::is_acknowledgeable`].
    pub(super) is_acknowledgeable: bool,
}

impl From<Payment> for Original {
    fn from(payment: Payment) -> Self {
        Self { payment, is_acknowledgeable: false }
    }
}

/// The payments of one request to the full node, in the order of their acceptance.
#[derive(Clone, Debug, Default)]
pub(super) struct Acknowledgment {
    pub(super) payments: Vec<AcknowledgedPayment>,
    /// Conflicts that the sender made before `payments`. The full node may not have verified them.
    pub(super) originals: Vec<Original>,
    /// For each of `payments` that a block had, a time of the full node's clock within the request.
    pub(super) mined_unix_seconds: HashMap<Txid, u64>,
    /// The log's sequence before the request.
    pub(super) start_sequence: u64,
    /// Whether the inputs were locked only after its reply.
    pub(super) was_unlocked: bool,
    /// The highest committed block that the full node had. A later one may have the payments.
    pub(super) base_height: u64,
}

/// How a payment became known that the endpoint has not acknowledged.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Source {
    Listing,
    /// It arrived when the log had this sequence.
    Notification(u64),
    /// The mempool has it, and a logged payment depends on it.
    Ancestor,
    /// An uncommitted block has it, and a logged payment depends on it.
    MinedAncestor,
}

/// What the full node knows of a payment while its inputs are locked.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Lookup {
    /// The time of its entry in the mempool, which `mempool.dat` preserves.
    pub(super) accepted_unix_seconds: Option<u64>,
    /// That of its entry, in the unit of [`Acceptance::fee_rate`].
    pub(super) fee_rate: Option<u64>,
    pub(super) is_in_stale_block: bool,
}

impl PaymentLog {
    /// Returns the payments that are replaced at once, because an ancestor is. Returns all if the
    /// bytes of an ancestor are lost.
    pub(super) fn add_acknowledged(
        &mut self,
        Acknowledgment {
            payments,
            originals,
            mined_unix_seconds,
            start_sequence,
            was_unlocked,
            base_height,
        }: Acknowledgment,
    ) -> Result<Vec<Txid>, LogError> {
        self.request_rescan(base_height);
        let mut ids = Vec::from_iter(payments.iter().map(|it| it.payment.id));
        let mut preceding_ids = HashSet::new();
        for Original { payment, is_acknowledgeable } in originals {
            let (id, entry) = (payment.id, self.index.entries().get(&payment.id));
            // A concurrent request may have acknowledged it again.
            preceding_ids.extend(entry.is_none_or(|it| !it.is_acknowledged).then_some(id));
            if entry.is_none() {
                let record = Record { is_acknowledged: is_acknowledgeable, ..Record::default() };
                self.append_cancelled(payment, record)?;
            }
        }
        for AcknowledgedPayment { payment, acceptance } in payments {
            let id = payment.id;
            // If a block explains why the mempool lacks it, nothing suggests that a conflict is later.
            let is_evicted =
                was_unlocked && acceptance.is_none() && !self.has_lost_to_block(&payment);
            let mut later_ids = match is_evicted {
                true => self.find_later_conflicts(&payment, start_sequence, &[]),
                false => BTreeSet::new(),
            };
            later_ids.retain(|id| !preceding_ids.contains(id));
            let old_acceptance = self.index.entries().get(&id).map(|entry| entry.acceptance);
            let mut acceptance = acceptance.or(old_acceptance).unwrap_or_default();
            if let Some(unix_seconds) = mined_unix_seconds.get(&id) {
                acceptance.unix_seconds = acceptance.unix_seconds.max(*unix_seconds);
            }
            let record = Record { is_acknowledged: true, acceptance, ..Record::default() };
            self.append_payment(payment, &later_ids, record)?;
            preceding_ids.insert(id);
        }
        if self.order_ancestors(&ids, start_sequence)?.is_some() {
            return Ok(ids);
        }
        ids.retain(|id| {
            let inputs = &self.index.entries()[id].inputs;
            self.index.is_replaced(id) && inputs.iter().any(|it| self.index.is_replaced(&it.txid))
        });
        Ok(ids)
    }

    /// Must precede the acknowledgment of `ids`. An ancestor may be current only while a block makes
    /// its replacement void. This makes it later than the conflicts from before `start_sequence`.
    /// Returns an ancestor whose bytes are lost, which stays held and forbids the acknowledgment.
    pub(super) fn order_ancestors(
        &mut self,
        ids: &[Txid],
        start_sequence: u64,
    ) -> Result<Option<Txid>, LogError> {
        for id in self.index.list_contested_ancestors(ids) {
            let Some(payment) = self.read_stored_payment(id)? else { return Ok(Some(id)) };
            let later_ids = self.find_later_conflicts(&payment, start_sequence, &[]);
            let Entry { is_acknowledged, acceptance, .. } = self.index.entries()[&id];
            let record = Record { is_acknowledged, acceptance, ..Record::default() };
            self.append_payment(payment, &later_ids, record)?;
        }
        Ok(None)
    }

    /// Whether `id` lacks a position among its conflicts. Release 0.5.0 logged a direct payment
    /// before it ordered it.
    pub(super) fn is_unordered(&self, id: &Txid) -> bool {
        let entries = self.index.entries();
        let is_current = |id: &Txid| !self.index.is_replaced(id) && !entries[id].state.is_settled();
        entries.get(id).is_none_or(|entry| {
            !entry.is_replacement
                && is_current(id)
                && self.index.list_conflicts(*id).iter().any(is_current)
        })
    }

    /// Adds those of `payments` whose order needs no [`Lookup`], as far as their quota allows. Returns
    /// the others, in order.
    pub(super) fn add_uncontested<'a>(
        &mut self,
        payments: &'a [(Payment, Source)],
    ) -> Result<Vec<&'a (Payment, Source)>, LogError> {
        let (mut contested, mut contested_inputs) = (Vec::new(), HashSet::new());
        for item @ (payment, source) in payments {
            if !self.is_unordered(&payment.id) {
                continue;
            }
            let inputs = parse_inputs(&payment.bytes);
            if inputs.iter().any(|input| contested_inputs.contains(input))
                || !self.index.find_conflicts(payment.id, &inputs).is_empty()
            {
                contested_inputs.extend(inputs);
                contested.push(item);
                continue;
            }
            // This does not fail, because a replacement in `payments` must be logged even so.
            if matches!(source, Source::Ancestor | Source::MinedAncestor)
                || self.has_direct_room(compute_entry_bytes(&inputs))
            {
                let record = self.create_observed_record(*source);
                self.append_payment(payment.clone(), &BTreeSet::new(), record)?;
            }
        }
        Ok(contested)
    }

    /// Orders the result of [`PaymentLog::add_uncontested`], with one of `lookups` for each payment.
    pub(super) fn add_contested(
        &mut self,
        payments: &[&(Payment, Source)],
        lookups: &[Lookup],
        queued_ids: &[Txid],
    ) -> Result<(), LogError> {
        for ((payment, source), lookup) in payments.iter().zip(lookups) {
            let id = payment.id;
            if !self.is_unordered(&id) {
                continue;
            }
            let conflict_ids = self.index.find_conflicts(id, &parse_inputs(&payment.bytes));
            let is_parent =
                *source == Source::Ancestor || self.index.iter_children(id).next().is_some();
            let is_restored = self.is_restored(&conflict_ids, lookup);
            let later_ids = match (*source, lookup.accepted_unix_seconds) {
                (Source::MinedAncestor, _) => BTreeSet::new(),
                _ if is_restored && is_parent => conflict_ids.clone(),
                // It may be a later spend that only a block has shown, and must void no replacement.
                _ if is_restored => {
                    self.append_cancelled(payment.clone(), self.create_observed_record(*source))?;
                    self.index.retry_payments(conflict_ids);
                    continue;
                }
                (Source::Listing | Source::Notification(_), _)
                    if self.awaits_replay(&conflict_ids, lookup) =>
                {
                    continue;
                }
                (_, Some(_)) => BTreeSet::new(),
                (Source::Notification(sequence), None) => {
                    let index = queued_ids.iter().position(|it| *it == id).unwrap_or_default();
                    self.find_later_conflicts(payment, sequence, &queued_ids[index..])
                }
                // Nothing proves that it was not restored.
                (Source::Listing | Source::Ancestor, None) => continue,
            };
            let is_earlier = |id: &&Txid| !later_ids.contains(*id) && !self.index.is_replaced(id);
            for original in conflict_ids.iter().filter(is_earlier) {
                let is_acknowledged = self.index.entries()[original].is_acknowledged;
                tracing::info!(
                    %original, is_acknowledged, replacement = %id,
                    "a logged payment is replaced by a later spend"
                );
            }
            let mut record = self.create_observed_record(*source);
            if let Some(entry) = self.index.entries().get(&id) {
                (record.is_acknowledged, record.acceptance) =
                    (entry.is_acknowledged, entry.acceptance);
            }
            self.append_payment(payment.clone(), &later_ids, record)?;
        }
        Ok(())
    }

    /// Whether a reorg or `mempool.dat` has returned a payment from before `conflict_ids`.
    fn is_restored(&self, conflict_ids: &BTreeSet<Txid>, lookup: &Lookup) -> bool {
        let ids = self.index.collect_with_descendants(Vec::from_iter(conflict_ids.clone()));
        lookup.is_in_stale_block
            || ids.iter().map(|id| &self.index.entries()[id]).any(|entry| {
                entry.is_acknowledged
                    && lookup
                        .accepted_unix_seconds
                        .is_some_and(|it| it < entry.acceptance.unix_seconds)
            })
    }

    /// Whether a payment may pay too little to have evicted one of `conflict_ids` that is due, and is
    /// acknowledged or the ancestor of such a payment. It may be the original of that, which a wallet has
    /// submitted after a restart. So the replay lets the mempool compare the two first.
    fn awaits_replay(&self, conflict_ids: &BTreeSet<Txid>, lookup: &Lookup) -> bool {
        let entries = self.index.entries();
        let is_protected = |id: &Txid| entries[id].is_acknowledged && !self.index.is_replaced(id);
        conflict_ids.iter().any(|id| {
            let (state, fee_rate) = (entries[id].state, u64::from(entries[id].acceptance.fee_rate));
            (state == ReplayState::Due || (self.is_catching_up && state.is_refused()))
                && lookup.fee_rate.is_some_and(|it| fee_rate == 0 || it <= fee_rate)
                && self.index.collect_with_descendants(vec![*id]).iter().any(is_protected)
        })
    }

    /// Returns the conflicts that may have evicted `payment`: those that were logged since
    /// `sequence`, and those in `queued_ids`, unless the log already has them before it, or before
    /// an earlier conflict.
    fn find_later_conflicts(
        &self,
        payment: &Payment,
        sequence: u64,
        queued_ids: &[Txid],
    ) -> BTreeSet<Txid> {
        let conflict_ids = self.index.find_conflicts(payment.id, &parse_inputs(&payment.bytes));
        let entries = self.index.entries();
        let position = entries.get(&payment.id).map_or(0, |entry| entry.position);
        let (mut ids, earlier_ids): (BTreeSet<_>, BTreeSet<_>) =
            conflict_ids.iter().partition(|id| {
                entries[*id].position > position
                    && (entries[*id].sequence >= sequence || queued_ids.contains(id))
            });
        ids.retain(|id| {
            collect_reachable(vec![*id], |id| self.index.iter_later_conflicts(id))
                .is_disjoint(&earlier_ids)
        });
        ids
    }

    /// Whether `payment` would be void as the last of its conflicts.
    fn has_lost_to_block(&self, payment: &Payment) -> bool {
        let (entries, inputs) = (self.index.entries(), parse_inputs(&payment.bytes));
        let is_mined = |id: &Txid| entries[id].state == ReplayState::Mined;
        inputs.iter().any(|it| entries.get(&it.txid).is_some_and(|it| it.precedence.is_void))
            || self.index.find_conflicts(payment.id, &inputs).iter().any(is_mined)
    }

    /// Logs `payment` as replaced whatever happens to its conflicts, and as replacing none of them.
    pub(super) fn append_cancelled(
        &mut self,
        payment: Payment,
        record: Record,
    ) -> Result<(), LogError> {
        if self.index.entries().contains_key(&payment.id) {
            return self
                .append_record(Record { cancelled_ids: vec![payment.id], ..Record::default() });
        }
        self.reserve_memory(compute_entry_bytes(&parse_inputs(&payment.bytes)))?;
        self.append_record(Record { payment: Some(payment), is_cancelled: true, ..record })
    }

    /// Logs `payment` as earlier than `later_ids`, and as later than its other conflicts. `record`
    /// has the other fields.
    pub(super) fn append_payment(
        &mut self,
        payment: Payment,
        later_ids: &BTreeSet<Txid>,
        mut record: Record,
    ) -> Result<(), LogError> {
        let (id, inputs) = (payment.id, parse_inputs(&payment.bytes));
        let (conflict_ids, is_new) =
            (self.index.find_conflicts(id, &inputs), !self.index.entries().contains_key(&id));
        self.reserve_memory(usize::from(is_new) * compute_entry_bytes(&inputs))?;
        let earlier_ids = &conflict_ids - later_ids;
        self.update_retirement(&earlier_ids)?;
        (record.payment, record.is_replacement) = (Some(payment), true);
        record.earlier_ids = (!later_ids.is_empty()).then(|| Vec::from_iter(earlier_ids));
        self.append_record(record)?;
        self.index.retry_payments(conflict_ids);
        self.index.retry_children(id);
        Ok(())
    }
}
