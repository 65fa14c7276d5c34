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

/// Whether a payment that the mempool lacks is replayed.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) enum ReplayState {
    #[default]
    Due,
    /// The full node has refused it at its current tip.
    Refused,
    /// An uncommitted block has it, or a conflict of it.
    Mined,
}

#[derive(Debug, Default)]
pub(super) struct Entry {
    pub(super) offset: u64,
    pub(super) length: u32,
    pub(super) unix_seconds: u64,
    /// Orders the last times at which payments were seen in the mempool.
    pub(super) sequence: u64,
    pub(super) inputs: Box<[OutPoint]>,
    /// Whether ZMQ has reported its acceptance.
    pub(super) is_notified: bool,
    pub(super) state: ReplayState,
}

#[derive(Debug, Default)]
pub(super) struct Index {
    entries: BTreeMap<Txid, Entry>,
    spends: BTreeSet<(OutPoint, Txid)>,
    memory_bytes: usize,
    record_bytes: u64,
}

impl Index {
    pub(super) fn entries(&self) -> &BTreeMap<Txid, Entry> {
        &self.entries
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
        self.entries.insert(id, entry);
    }

    /// Returns whether it existed.
    pub(super) fn remove_entry(&mut self, id: Txid) -> bool {
        let Some(entry) = self.entries.remove(&id) else { return false };
        entry.inputs.iter().for_each(|input| _ = self.spends.remove(&(*input, id)));
        self.memory_bytes -= compute_entry_bytes(&entry.inputs);
        self.record_bytes -= u64::from(entry.length);
        true
    }

    pub(super) fn remove_with_descendants(&mut self, mut ids: Vec<Txid>) {
        while let Some(id) = ids.pop() {
            if self.remove_entry(id) {
                ids.extend(self.iter_children(id));
            }
        }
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

    /// Orders `ids`, which the index has, so that a parent precedes its children. Otherwise the
    /// newest comes first, because of two that conflict it is the likely replacement.
    pub(super) fn sort_by_dependency(&self, mut ids: Vec<Txid>) -> Vec<Txid> {
        ids.sort_by_cached_key(|id| self.entries[id].sequence);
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
