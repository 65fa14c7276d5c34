//! Derives which payments are replaced, from the order of the log and the blocks of the current chain.
//!
//! - A *replacement* supersedes each conflict that precedes it in the log.
//! - It is *void* while a block has such an earlier conflict of it or of an ancestor. It then
//!   supersedes nothing. An ancestor that was logged as cancelled does not count: it may be the earlier.
//! - While it is superseded itself, it supersedes its conflicts unless it is *retired*, which means that
//!   it was void by then. Otherwise its sender has given up both.
//! - A retired one also supersedes nothing while an ancestor is cancelled, or superseded by a payment
//!   that follows both.
//! - A payment is *replaced* while no block has it, and it is superseded or a parent is replaced.

use std::collections::{BTreeSet, HashSet};

use bitcoin::Txid;

use super::index::{Entry, Index, ReplayState, collect_reachable};

/// The result of those rules for one entry.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) struct Precedence {
    pub(super) is_replaced: bool,
    pub(super) is_void: bool,
    /// Whether it supersedes its earlier conflicts.
    pub(super) is_superseding: bool,
    /// Whether it is superseded or cancelled, even if a block has it.
    pub(super) is_superseded: bool,
}

impl Precedence {
    pub(super) fn is_contested(self) -> bool {
        self.is_void || self.is_superseded
    }
}

impl Entry {
    /// Returns the [`Entry::is_retired`] that keeps its effect on its conflicts once it is superseded.
    pub(super) fn should_retire(&self) -> bool {
        // The precedence of an entry without conflicts is not derived.
        let Precedence { is_replaced, is_void, is_superseding, .. } = self.precedence;
        !is_superseding && (is_void || is_replaced)
    }
}

impl Index {
    /// Derives the precedence of all entries that a change to `changed_ids` may affect.
    pub(super) fn update_precedence(&mut self, changed_ids: Vec<Txid>) {
        let mut ids = self.collect_affected(changed_ids);
        let affected_ids: HashSet<_> = ids.iter().copied().collect();
        let entries = self.entries();
        let is_unmined = |id: &Txid| entries[id].state != ReplayState::Mined;
        let add_descendants = |mut roots: Vec<Txid>, is_inherited: fn(Precedence) -> bool| {
            let has_such_parent = |id: &&Txid| {
                let parent_ids = entries[*id].inputs.iter().map(|input| input.txid);
                let unaffected_ids = parent_ids.filter(|id| !affected_ids.contains(id));
                unaffected_ids
                    .filter_map(|id| entries.get(&id))
                    .any(|it| is_inherited(it.precedence))
            };
            roots.extend(ids.iter().filter(has_such_parent));
            roots.retain(is_unmined);
            collect_reachable(roots, |id| self.iter_children(id).filter(is_unmined))
        };
        let mined_ids = ids.iter().filter(|id| !is_unmined(id));
        let is_ordered = |id: &Txid| entries[id].is_replacement || !entries[id].is_cancelled;
        let void_ids = mined_ids.flat_map(|id| self.iter_later_conflicts(*id));
        let void_ids = void_ids.filter(is_ordered).collect();
        let void_ids = add_descendants(void_ids, |it| it.is_void);
        let (mut claimed_inputs, mut superseded_ids, mut superseding_ids) =
            (HashSet::new(), HashSet::new(), BTreeSet::new());
        for id in ids.iter().rev() {
            let entry = &entries[id];
            let is_superseded =
                entry.is_cancelled || entry.inputs.iter().any(|it| claimed_inputs.contains(it));
            superseded_ids.extend(is_superseded.then_some(*id));
            // This is already derived for each entry after `id`.
            let is_superseding = |id: &Txid| match affected_ids.contains(id) {
                true => superseding_ids.contains(id),
                false => entries[id].precedence.is_superseding,
            };
            let is_inactive = match (is_superseded, void_ids.contains(id)) {
                (true, _) => entry.is_retired,
                (false, true) => true,
                _ => entry.is_retired && self.has_superseded_ancestor(*id, is_superseding),
            };
            if entry.is_replacement && !is_inactive {
                claimed_inputs.extend(entry.inputs.iter().copied());
                superseding_ids.insert(*id);
            }
        }
        let replaced_ids =
            add_descendants(superseded_ids.iter().copied().collect(), |it| it.is_replaced);
        for id in ids.drain(..) {
            let precedence = Precedence {
                is_replaced: replaced_ids.contains(&id),
                is_void: void_ids.contains(&id),
                is_superseding: superseding_ids.contains(&id),
                is_superseded: superseded_ids.contains(&id),
            };
            self.set_precedence(id, precedence);
        }
    }

    /// Whether `id` or an unmined ancestor is cancelled, or has a conflict that follows both and
    /// `is_superseding`.
    fn has_superseded_ancestor(&self, id: Txid, is_superseding: impl Fn(&Txid) -> bool) -> bool {
        let entries = self.entries();
        let is_unmined =
            |id: &Txid| entries.get(id).is_some_and(|it| it.state != ReplayState::Mined);
        let iter_parents = |id| entries[&id].inputs.iter().map(|it| it.txid).filter(is_unmined);
        collect_reachable(vec![id], iter_parents).into_iter().any(|ancestor_id| {
            entries[&ancestor_id].is_cancelled
                || self
                    .iter_later_conflicts(ancestor_id)
                    .any(|it| entries[&it].position > entries[&id].position && is_superseding(&it))
        })
    }

    /// Returns `ids`, their conflicts and children, and theirs, in the order of the log.
    fn collect_affected(&self, mut ids: Vec<Txid>) -> Vec<Txid> {
        let is_marked = |id: &Txid| {
            let entry = self.entries().get(id);
            entry.is_some_and(|it| {
                it.is_cancelled || it.precedence.is_replaced || it.precedence.is_void
            })
        };
        // Most payments have no conflict, and changing one must not visit its descendants.
        ids.retain(|id| {
            let Some(entry) = self.entries().get(id) else { return false };
            let is_contested = |it: &bitcoin::OutPoint| self.iter_spenders(*it).nth(1).is_some();
            is_marked(id) || entry.inputs.iter().any(|it| is_marked(&it.txid) || is_contested(it))
        });
        let (mut affected_ids, mut visited_inputs) = (HashSet::new(), HashSet::new());
        while let Some(id) = ids.pop() {
            if affected_ids.insert(id) {
                let inputs = self.entries()[&id].inputs.iter();
                let inputs = inputs.filter(|input| visited_inputs.insert(**input));
                ids.extend(inputs.flat_map(|input| self.iter_spenders(*input)));
                ids.extend(self.iter_children(id));
            }
        }
        ids.extend(affected_ids);
        ids.sort_by_cached_key(|id| self.entries()[id].position);
        ids
    }

    /// Returns the entries other than `ids` that one of `ids` supersedes.
    pub(super) fn find_superseded(&self, ids: &[Txid]) -> BTreeSet<Txid> {
        let (excluded_ids, mut superseded_ids) =
            (HashSet::<&Txid>::from_iter(ids), BTreeSet::new());
        for (id, entry) in ids.iter().filter_map(|id| self.entries().get_key_value(id)) {
            if entry.precedence.is_superseding {
                let is_superseded = |it: &Txid| {
                    !excluded_ids.contains(it) && self.entries()[it].position < entry.position
                };
                superseded_ids.extend(self.list_conflicts(*id).into_iter().filter(is_superseded));
            }
        }
        superseded_ids
    }
}
