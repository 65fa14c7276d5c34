//! Which payments the log holds, where their records are, and which outputs they spend.

use std::collections::{BTreeMap, BTreeSet, HashSet};

use bitcoin::consensus::deserialize_partial;
use bitcoin::hashes::Hash;
use bitcoin::{OutPoint, TxIn, Txid};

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
fn collect_reachable<I: Iterator<Item = Txid>>(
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
    /// An uncommitted block has it, or a conflict of it.
    Mined,
}

#[derive(Debug, Default)]
pub(super) struct Entry {
    /// Rises in the order in which payments were logged.
    pub(super) offset: u64,
    pub(super) length: u32,
    /// When it was logged, or last replaced.
    pub(super) unix_seconds: u64,
    /// Orders the times at which payments were logged, acknowledged or replaced.
    pub(super) sequence: u64,
    pub(super) inputs: Box<[OutPoint]>,
    /// Whether ZMQ has reported its acceptance.
    pub(super) is_notified: bool,
    pub(super) is_acknowledged: bool,
    /// Whether the log is known to have each of its uncommitted ancestors.
    pub(super) has_logged_ancestors: bool,
    /// Whether it is a tombstone: a later spend of its inputs, or of an ancestor's, was accepted.
    pub(super) is_replaced: bool,
    pub(super) state: ReplayState,
}

#[derive(Debug, Default)]
pub(super) struct Index {
    entries: BTreeMap<Txid, Entry>,
    spends: BTreeSet<(OutPoint, Txid)>,
    memory_bytes: usize,
    record_bytes: u64,
    replaced_count: usize,
}

impl Index {
    pub(super) fn entries(&self) -> &BTreeMap<Txid, Entry> {
        &self.entries
    }

    /// Counts the entries other than tombstones.
    pub(super) fn count_payments(&self) -> usize {
        self.entries.len() - self.replaced_count
    }

    pub(super) fn is_replaced(&self, id: &Txid) -> bool {
        self.entries.get(id).is_some_and(|entry| entry.is_replaced)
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
                if matches!(entry.state, ReplayState::Refused | ReplayState::Blocked) {
                    entry.state = ReplayState::Due;
                }
            });
        }
    }

    /// Makes each payment in `state` due.
    pub(super) fn reset_states(&mut self, state: ReplayState) {
        let entries = self.entries.values_mut().filter(|entry| entry.state == state);
        entries.for_each(|entry| entry.state = ReplayState::Due);
    }

    pub(super) fn insert_entry(&mut self, id: Txid, entry: Entry) {
        self.remove_entry(id);
        self.spends.extend(entry.inputs.iter().map(|input| (*input, id)));
        self.memory_bytes += compute_entry_bytes(&entry.inputs);
        self.record_bytes += u64::from(entry.length);
        self.replaced_count += usize::from(entry.is_replaced);
        self.entries.insert(id, entry);
    }

    pub(super) fn remove_entry(&mut self, id: Txid) {
        let Some(entry) = self.entries.remove(&id) else { return };
        entry.inputs.iter().for_each(|input| _ = self.spends.remove(&(*input, id)));
        self.memory_bytes -= compute_entry_bytes(&entry.inputs);
        self.record_bytes -= u64::from(entry.length);
        self.replaced_count -= usize::from(entry.is_replaced);
    }

    /// Turns `ids` and their descendants into tombstones.
    pub(super) fn replace_entries(&mut self, ids: Vec<Txid>, sequence: u64, unix_seconds: u64) {
        for id in self.collect_with_descendants(ids) {
            let Some(entry) = self.entries.get_mut(&id) else { continue };
            entry.unix_seconds = unix_seconds;
            if !std::mem::replace(&mut entry.is_replaced, true) {
                (entry.sequence, entry.state) = (sequence, ReplayState::Due);
                self.replaced_count += 1;
            }
        }
    }

    pub(super) fn collect_with_descendants(&self, ids: Vec<Txid>) -> BTreeSet<Txid> {
        collect_reachable(ids, |id| self.iter_children(id))
    }

    /// Whether the endpoint has acknowledged `id` or a descendant of it.
    pub(super) fn has_acknowledgment(&self, id: Txid) -> bool {
        let ids = self.collect_with_descendants(vec![id]);
        ids.iter().filter_map(|id| self.entries.get(id)).any(|entry| entry.is_acknowledged)
    }

    /// Whether `id` or a descendant is acknowledged, is no tombstone, and is logged after `offset`.
    pub(super) fn has_acknowledgment_after(&self, id: Txid, offset: u64) -> bool {
        let ids = self.collect_with_descendants(vec![id]);
        let mut entries = ids.iter().filter_map(|id| self.entries.get(id));
        entries.any(|entry| entry.is_acknowledged && !entry.is_replaced && entry.offset > offset)
    }

    /// Returns the tombstones whose replay evicts the tombstone `id` from the mempool: its later
    /// conflicts, and theirs. Returns none if one would evict a payment that `is_listed`.
    pub(super) fn find_evictors(&self, id: Txid, is_listed: impl Fn(&Txid) -> bool) -> Vec<Txid> {
        let mut ids = collect_reachable(vec![id], |id| {
            let offset = self.entries[&id].offset;
            let is_later =
                move |it: &Txid| self.is_replaced(it) && self.entries[it].offset > offset;
            self.list_conflicts(id).into_iter().filter(is_later)
        });
        ids.retain(|id| !is_listed(id));
        let mut conflicts = ids.iter().flat_map(|id| self.list_conflicts(*id));
        let is_harmful = conflicts.any(|id| is_listed(&id) && !self.is_replaced(&id));
        if is_harmful { Vec::new() } else { Vec::from_iter(ids) }
    }

    pub(super) fn list_conflicts(&self, id: Txid) -> BTreeSet<Txid> {
        self.find_conflicts(id, self.entries.get(&id).map_or(&[], |entry| &entry.inputs))
    }

    pub(super) fn iter_children(&self, id: Txid) -> impl Iterator<Item = Txid> {
        let spends = self.spends.range((OutPoint::new(id, 0), Txid::all_zeros())..);
        spends.take_while(move |it| it.0.txid == id).map(|it| it.1)
    }

    /// Returns the payments other than `id` that spend one of `inputs`.
    pub(super) fn find_conflicts(&self, id: Txid, inputs: &[OutPoint]) -> BTreeSet<Txid> {
        let spends = inputs.iter().flat_map(|input| {
            self.spends.range((*input, Txid::all_zeros())..).take_while(move |it| it.0 == *input)
        });
        spends.map(|it| it.1).filter(|spender| *spender != id).collect()
    }

    /// Orders `ids`, which the index has, so that a parent precedes its children. Otherwise
    /// tombstones come first, each before its replacement. The others follow newest first, because
    /// of two that conflict that is the likely replacement.
    pub(super) fn sort_by_dependency(&self, mut ids: Vec<Txid>) -> Vec<Txid> {
        ids.sort_by_cached_key(|id| match &self.entries[id] {
            entry if entry.is_replaced => (1, u64::MAX - entry.offset),
            entry => (0, entry.offset),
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
