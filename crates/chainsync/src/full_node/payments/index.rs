//! Which payments the log holds, where their records are, and which outputs they spend.

use std::collections::{BTreeMap, BTreeSet, HashSet};
use std::sync::Arc;

use bitcoin::consensus::deserialize_partial;
use bitcoin::hashes::Hash;
use bitcoin::{OutPoint, TxIn, Txid};

use super::precedence::Precedence;
use super::record::Acceptance;

/// Memory for an entry in a half-full tree, and in the lists of a replay or a compaction.
const ENTRY_BYTES: usize = 320;
const INPUT_BYTES: usize = 180;

/// Returns the outputs that a transaction spends. Litecoin's formats differ only after those.
pub(super) fn parse_inputs(bytes: &[u8]) -> Box<[OutPoint]> {
    // A zero after the version is the marker that precedes a byte of flags.
    let offset = if bytes.get(4) == Some(&0) { 6 } else { 4 };
    let inputs = deserialize_partial::<Vec<TxIn>>(bytes.get(offset..).unwrap_or_default());
    inputs.unwrap_or_default().0.iter().map(|input| input.previous_output).collect()
}

pub(super) fn compute_entry_bytes(inputs: &[OutPoint]) -> usize {
    ENTRY_BYTES + inputs.len() * INPUT_BYTES
}

/// Returns `ids` and all that `iter_next` leads to from them.
pub(super) fn collect_reachable<I: Iterator<Item = Txid>>(
    mut ids: Vec<Txid>,
    iter_next: impl Fn(Txid) -> I,
) -> BTreeSet<Txid> {
    let mut visited = BTreeSet::new();
    while let Some(id) = ids.pop() {
        if visited.insert(id) {
            ids.extend(iter_next(id));
        }
    }
    visited
}

/// Whether a payment that the mempool lacks is replayed.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) enum ReplayState {
    #[default]
    Due,
    /// The full node has refused it at its current tip.
    Refused,
    /// The mempool has a replaced conflict of it, so it is broadcast from the log.
    Blocked,
    /// The full node has refused only its fee, so it is broadcast from the log.
    Underpaid,
    /// An uncommitted block has it.
    Mined,
    /// An uncommitted block has a conflict of it.
    Conflicted,
}

impl ReplayState {
    /// Whether it is replayed again at each new tip.
    pub(super) fn is_refused(self) -> bool {
        matches!(self, Self::Refused | Self::Underpaid)
    }

    pub(super) fn is_broadcast_from_log(self) -> bool {
        matches!(self, Self::Blocked | Self::Underpaid)
    }

    pub(super) fn is_settled(self) -> bool {
        matches!(self, Self::Mined | Self::Conflicted)
    }
}

#[derive(Debug, Default)]
pub(super) struct Entry {
    /// Orders it among its conflicts. [`Index::insert_entry`] assigns it.
    pub(super) position: u64,
    pub(super) offset: u64,
    pub(super) length: u32,
    /// When it was logged, or cancelled.
    pub(super) unix_seconds: u64,
    pub(super) acceptance: Acceptance,
    /// Whether the last listing of the mempool had it.
    pub(super) is_listed: bool,
    /// Whether the full node has saved its mempool since this was last current or listed.
    pub(super) is_purged: bool,
    /// Whether the full node has refused its last replay, and lacks it.
    pub(super) is_refused: bool,
    /// Orders the records since the start. Unlike `offset`, a compaction does not change it.
    pub(super) sequence: u64,
    pub(super) inputs: Box<[OutPoint]>,
    pub(super) is_acknowledged: bool,
    /// Whether the log is known to have each of its uncommitted ancestors.
    pub(super) has_logged_ancestors: bool,
    /// See [`super::record::Record::is_replacement`].
    pub(super) is_replacement: bool,
    /// See [`super::record::Record::is_retired`].
    pub(super) is_retired: bool,
    /// See [`super::record::Record::is_cancelled`].
    pub(super) is_cancelled: bool,
    /// See [`super::record::Record::is_held`].
    pub(super) is_held: bool,
    pub(super) precedence: Precedence,
    /// Only [`Index::set_states`] may change it to or from [`ReplayState::Mined`].
    pub(super) state: ReplayState,
}

impl Entry {
    /// Whether a wallet has made it through the endpoint, and the mempool refused it before the wallet
    /// was known to broadcast. `sendrawtransaction` then asks for its broadcast. It must not get that
    /// refusal, because its client would pay again while the wallet keeps and resends this payment.
    pub(super) fn is_acknowledgeable(&self) -> bool {
        self.is_acknowledged && self.is_cancelled && !self.is_replacement
    }
}

/// The logged payments that a block settles.
#[derive(Clone, Debug, Default)]
pub(super) struct Settlement {
    pub(super) mined_ids: Vec<Txid>,
    pub(super) conflicting_ids: Vec<Txid>,
}

/// Is told of each payment that becomes replaced, before that is durable or acknowledged.
pub(super) trait ReplacementListener: std::fmt::Debug + Send + Sync {
    fn handle_replacement(&self, id: Txid);
}

#[derive(Debug, Default)]
pub(super) struct Index {
    pub(super) listener: Option<Arc<dyn ReplacementListener>>,
    entries: BTreeMap<Txid, Entry>,
    spends: BTreeSet<(OutPoint, Txid)>,
    memory_bytes: usize,
    record_bytes: u64,
    replaced_count: usize,
    /// The entries whose precedence [`Precedence::is_contested`].
    contested_count: usize,
    last_position: u64,
}

impl Index {
    pub(super) fn entries(&self) -> &BTreeMap<Txid, Entry> {
        &self.entries
    }

    /// Counts the entries that are not replaced.
    pub(super) fn count_payments(&self) -> usize {
        self.entries.len() - self.replaced_count
    }

    pub(super) fn is_replaced(&self, id: &Txid) -> bool {
        self.entries.get(id).is_some_and(|entry| entry.precedence.is_replaced)
    }

    /// Returns the logged ancestors of `ids` that are not replaced, but that a reorg may replace,
    /// in the order of the log.
    pub(super) fn list_contested_ancestors(&self, ids: &[Txid]) -> Vec<Txid> {
        if self.contested_count == 0 {
            return Vec::new();
        }
        let is_current = |id: &Txid| self.entries.contains_key(id) && !self.is_replaced(id);
        let iter_parents =
            |id| self.entries[&id].inputs.iter().map(|it| it.txid).filter(is_current);
        let parent_ids = ids.iter().copied().filter(is_current).flat_map(iter_parents).collect();
        let mut ids = Vec::from_iter(collect_reachable(parent_ids, iter_parents));
        ids.retain(|id| {
            self.entries[id].is_cancelled || self.iter_later_conflicts(*id).next().is_some()
        });
        ids.sort_by_cached_key(|id| self.entries[id].position);
        ids
    }

    pub(super) fn list_replaced(&self) -> Vec<Txid> {
        let entries = self.entries.iter().take_while(|_| self.replaced_count > 0);
        entries.filter(|(_, entry)| entry.precedence.is_replaced).map(|(id, _)| *id).collect()
    }

    pub(super) fn memory_bytes(&self) -> usize {
        self.memory_bytes
    }

    pub(super) fn record_bytes(&self) -> u64 {
        self.record_bytes
    }

    pub(super) fn update_entry(&mut self, id: Txid, change: impl FnOnce(&mut Entry)) {
        self.entries.entry(id).and_modify(change);
    }

    pub(super) fn update_entries(&mut self, mut change: impl FnMut(&Txid, &mut Entry)) {
        self.entries.iter_mut().for_each(|(id, entry)| change(id, entry));
    }

    pub(super) fn set_precedence(&mut self, id: Txid, precedence: Precedence) {
        let Some(entry) = self.entries.get_mut(&id) else { return };
        self.contested_count += usize::from(precedence.is_contested());
        self.contested_count -= usize::from(entry.precedence.is_contested());
        let was_replaced = std::mem::replace(&mut entry.precedence, precedence).is_replaced;
        if was_replaced != precedence.is_replaced {
            entry.is_purged = false;
            self.replaced_count = self.replaced_count + usize::from(precedence.is_replaced)
                - usize::from(was_replaced);
            self.retry_payments([id]);
            if let Some(listener) = self.listener.as_ref().filter(|_| precedence.is_replaced) {
                listener.handle_replacement(id);
            }
        }
    }

    /// Records the location of a record after a compaction.
    pub(super) fn move_entry(&mut self, id: Txid, offset: u64, length: u32) {
        let Some(entry) = self.entries.get_mut(&id) else { return };
        self.record_bytes = self.record_bytes - u64::from(entry.length) + u64::from(length);
        (entry.offset, entry.length) = (offset, length);
    }

    /// Makes those of `ids` due that the full node has refused.
    pub(super) fn retry_payments(&mut self, ids: impl IntoIterator<Item = Txid>) {
        for id in ids {
            self.update_entry(id, |entry| {
                if !entry.state.is_settled() {
                    entry.state = ReplayState::Due;
                }
            });
        }
    }

    /// The full node has accepted `id`, so it may now accept the children that it has refused.
    pub(super) fn retry_children(&mut self, id: Txid) {
        self.retry_payments(Vec::from_iter(self.iter_children(id)));
    }

    pub(super) fn set_states(&mut self, mut ids: Vec<Txid>, state: ReplayState) {
        ids.retain(|id| {
            let old_state =
                self.entries.get_mut(id).map(|it| std::mem::replace(&mut it.state, state));
            (old_state == Some(ReplayState::Mined)) != (state == ReplayState::Mined)
        });
        self.update_precedence(ids);
    }

    /// Adds to `settlement` what a block's transaction `id` settles.
    pub(super) fn extend_settlement(
        &self,
        settlement: &mut Settlement,
        id: Txid,
        inputs: &[OutPoint],
    ) {
        settlement.mined_ids.extend(self.entries.contains_key(&id).then_some(id));
        settlement.conflicting_ids.extend(self.find_conflicts(id, inputs));
    }

    pub(super) fn mark_settlement(&mut self, settlement: Settlement) {
        self.set_states(settlement.conflicting_ids, ReplayState::Conflicted);
        self.set_states(settlement.mined_ids, ReplayState::Mined);
    }

    /// Makes each payment due whose state `is_selected`.
    pub(super) fn reset_states(&mut self, is_selected: impl Fn(ReplayState) -> bool) {
        let entries = self.entries.iter().filter(|(_, entry)| is_selected(entry.state));
        self.set_states(entries.map(|(id, _)| *id).collect(), ReplayState::Due);
    }

    /// The caller must pass `id` to [`Index::update_precedence`].
    pub(super) fn insert_entry(&mut self, id: Txid, mut entry: Entry) {
        if let Some(old_entry) = self.take_entry(id) {
            entry.precedence = old_entry.precedence;
            entry.is_refused = old_entry.is_refused;
            entry.state = Some(old_entry.state).filter(|it| it.is_settled()).unwrap_or_default();
        }
        self.spends.extend(entry.inputs.iter().map(|input| (*input, id)));
        self.memory_bytes += compute_entry_bytes(&entry.inputs);
        self.record_bytes += u64::from(entry.length);
        self.replaced_count += usize::from(entry.precedence.is_replaced);
        self.contested_count += usize::from(entry.precedence.is_contested());
        self.entries.insert(id, entry);
        self.move_to_end(id);
    }

    fn move_to_end(&mut self, id: Txid) {
        self.last_position += 1;
        self.entries.entry(id).and_modify(|entry| entry.position = self.last_position);
    }

    /// Makes the last entry `id` earlier than its conflicts other than `earlier_ids`, and keeps the
    /// order of all other conflicts. Returns those of `earlier_ids` that this also makes later than `id`.
    pub(super) fn move_before_conflicts(&mut self, id: Txid, earlier_ids: &[Txid]) -> Vec<Txid> {
        let later_ids = &self.list_conflicts(id) - &earlier_ids.iter().copied().collect();
        let moved_ids = collect_reachable(Vec::from_iter(later_ids), |moved_id| {
            self.iter_later_conflicts(moved_id).filter(|it| *it != id)
        });
        let mut sorted_ids = Vec::from_iter(moved_ids.iter().copied());
        sorted_ids.sort_by_cached_key(|id| self.entries[id].position);
        sorted_ids.into_iter().for_each(|id| self.move_to_end(id));
        earlier_ids.iter().copied().filter(|id| moved_ids.contains(id)).collect()
    }

    /// Returns the ids that the caller must pass to [`Index::update_precedence`].
    #[must_use]
    pub(super) fn remove_entries(&mut self, ids: &[Txid]) -> Vec<Txid> {
        let entries = ids.iter().filter_map(|id| self.take_entry(*id));
        let inputs = BTreeSet::from_iter(entries.flat_map(|entry| entry.inputs));
        let conflicts = inputs.into_iter().flat_map(|input| self.iter_spenders(input));
        conflicts.chain(ids.iter().flat_map(|id| self.iter_children(*id))).collect()
    }

    fn take_entry(&mut self, id: Txid) -> Option<Entry> {
        let entry = self.entries.remove(&id)?;
        entry.inputs.iter().for_each(|input| _ = self.spends.remove(&(*input, id)));
        self.memory_bytes -= compute_entry_bytes(&entry.inputs);
        self.record_bytes -= u64::from(entry.length);
        self.replaced_count -= usize::from(entry.precedence.is_replaced);
        self.contested_count -= usize::from(entry.precedence.is_contested());
        Some(entry)
    }

    pub(super) fn collect_with_descendants(&self, ids: Vec<Txid>) -> BTreeSet<Txid> {
        collect_reachable(ids, |id| self.iter_children(id))
    }

    /// Returns the replaced payments whose replay evicts the replaced `id` from the mempool: its later
    /// conflicts, and theirs. Returns none if one would evict a current payment that `is_listed`.
    pub(super) fn find_evictors(&self, id: Txid, is_listed: impl Fn(&Txid) -> bool) -> Vec<Txid> {
        let mut ids = collect_reachable(vec![id], |id| {
            self.iter_later_conflicts(id).filter(|it| self.is_replaced(it))
        });
        ids.retain(|id| !is_listed(id));
        let mut conflicts = ids.iter().flat_map(|id| self.list_conflicts(*id));
        let is_harmful = conflicts.any(|id| is_listed(&id) && !self.is_replaced(&id));
        if is_harmful { Vec::new() } else { Vec::from_iter(ids) }
    }

    pub(super) fn list_conflicts(&self, id: Txid) -> BTreeSet<Txid> {
        self.find_conflicts(id, self.entries.get(&id).map_or(&[], |entry| &entry.inputs))
    }

    /// The index must have `id`.
    pub(super) fn iter_later_conflicts(&self, id: Txid) -> impl Iterator<Item = Txid> {
        let position = self.entries[&id].position;
        self.list_conflicts(id).into_iter().filter(move |it| self.entries[it].position > position)
    }

    pub(super) fn iter_children(&self, id: Txid) -> impl Iterator<Item = Txid> {
        let spends = self.spends.range((OutPoint::new(id, 0), Txid::all_zeros())..);
        spends.take_while(move |it| it.0.txid == id).map(|it| it.1)
    }

    pub(super) fn iter_spenders(&self, input: OutPoint) -> impl Iterator<Item = Txid> {
        let spends = self.spends.range((input, Txid::all_zeros())..);
        spends.take_while(move |it| it.0 == input).map(|it| it.1)
    }

    /// Returns the payments other than `id` that spend one of `inputs`.
    pub(super) fn find_conflicts(&self, id: Txid, inputs: &[OutPoint]) -> BTreeSet<Txid> {
        let spenders = inputs.iter().flat_map(|input| self.iter_spenders(*input));
        spenders.filter(|spender| *spender != id).collect()
    }

    /// Orders `ids`, which the index has, so that a parent precedes its children. Otherwise
    /// replaced ones come first, each before its replacement. The others follow newest first, because
    /// of two that conflict that is the likely replacement.
    pub(super) fn sort_by_dependency(&self, mut ids: Vec<Txid>) -> Vec<Txid> {
        ids.sort_by_cached_key(|id| match &self.entries[id] {
            entry if entry.precedence.is_replaced => (1, u64::MAX - entry.position),
            entry => (0, entry.position),
        });
        let mut unvisited: HashSet<_> = ids.iter().copied().collect();
        // An id is pushed again, with `true`, below its parents.
        let mut stack: Vec<_> = ids.drain(..).map(|id| (id, false)).collect();
        while let Some((id, has_sorted_parents)) = stack.pop() {
            if has_sorted_parents {
                ids.push(id);
            } else if unvisited.remove(&id) {
                stack.push((id, true));
                stack.extend(self.entries[&id].inputs.iter().map(|input| (input.txid, false)));
            }
        }
        ids
    }
}
