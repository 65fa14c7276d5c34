//! Divides the slot of one body into slots for its pieces, and joins them again.
//!
//! Every piece that its assembly lacks is in exactly one slot. The body may have a whole slot too.

use std::sync::Arc;

use super::{Slot, SlotKey, Window};
use crate::Run;
use crate::pieces::{Assembly, AssemblyState, BodyPart, BodyScope, PieceRange, create_mask};

impl Window {
    /// The slots of exactly `run`.
    pub(in crate::bodies) fn iter_run(&self, run: Run) -> impl Iterator<Item = &Slot> {
        self.iter_heights(run.first_height..run.first_height + 1).filter(move |it| it.run == run)
    }

    /// Replaces the slot at `key`, which has no attempt, with one for each of `ranges` that is not
    /// empty. Returns the key for the first range.
    pub(in crate::bodies) fn divide_slot(
        &mut self,
        key: SlotKey,
        assembly: &Arc<Assembly>,
        ranges: &[PieceRange],
    ) -> SlotKey {
        let Some(slot) = self.remove(key) else { return key };
        let body_length = slot.length.and(assembly.find_body_length());
        for pieces in ranges.iter().filter(|pieces| !pieces.is_empty()).cloned() {
            let length = body_length.map(|it| assembly.layout().locate_pieces(it, &pieces).len());
            let part = BodyPart { assembly: assembly.clone(), pieces };
            let new_slot = Slot::new(slot.run, BodyScope::Part(part), length, slot.run_offset);
            self.insert(Slot { failures: slot.failures.clone(), ..new_slot });
        }
        SlotKey { piece_number: ranges[0].start.saturating_add(1), ..key }
    }

    /// Gives the divided body of `run` a whole slot, which is never divided.
    pub(in crate::bodies) fn add_whole_slot(&mut self, run: Run) {
        let first = self.iter_run(run).next();
        if let Some((slot, BodyPart { assembly, .. })) = first.zip(first.and_then(Slot::part)) {
            let length = slot.length.and(assembly.find_body_length());
            self.insert(Slot::new(
                run,
                BodyScope::Audit(assembly.clone()),
                length,
                slot.run_offset,
            ));
        }
    }

    /// Leaves the body of `run` only a whole slot. Its other slots must have no attempt.
    pub(in crate::bodies) fn join_slots(&mut self, run: Run) {
        self.add_whole_slot(run);
        for key in self.iter_run(run).skip(1).map(Slot::key).collect::<Vec<_>>() {
            self.remove(key);
        }
    }

    /// Replaces the slots of the divided body of `run`, which have no attempt, with one that has no
    /// assembly.
    pub(in crate::bodies) fn remove_assembly(&mut self, run: Run) {
        let failures = self.iter_run(run).next().map(|slot| slot.failures.clone());
        self.join_slots(run);
        if let Some((slot, failures)) = self.remove(run.first_height.into()).zip(failures) {
            self.insert(Slot { scope: BodyScope::Whole, failures, ..slot });
        }
    }

    /// Checks that no piece of the body of `slot` is forgotten.
    pub(super) fn check_coverage(&self, slot: &Slot) -> Result<(), String> {
        let Some(BodyPart { assembly, .. }) = slot.part() else { return Ok(()) };
        let (Some(length), AssemblyState::Partial(mask)) =
            (slot.length.and(assembly.find_body_length()), assembly.get_state())
        else {
            return Ok(());
        };
        let parts = self.iter_run(slot.run).filter_map(Slot::part);
        match parts.fold(mask, |mask, part| mask | create_mask(&part.pieces)) {
            mask if mask == create_mask(&(0..assembly.layout().count_pieces(length))) => Ok(()),
            mask => Err(format!("only pieces {mask:#b} of {:?} are held or in a slot", slot.run)),
        }
    }
}
