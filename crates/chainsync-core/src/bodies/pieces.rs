//! Decides when a body is requested in pieces, and accounts for those that arrive.
//!
//! A request takes only as many pieces as its peer holds and can send in a short time. The rest
//! stay queued like any other run, which gives striping and resumption with no further policy.

use std::sync::Arc;

use super::pass::{Offer, Pass, Transfers};
use super::window::{Slot, SlotKey};
use super::{Bodies, Context};
use crate::meter::Seconds;
use crate::peers::{Peer, PeerTable};
use crate::pieces::{Assembly, AssemblyState, BodyScope, PieceLayout, PieceRange, create_mask};
use crate::tree::Result;
use crate::wire::{Features, MAX_RUN_BYTES};
use crate::{DisconnectCause, MemoryClass, PeerId, RequestId, Run};

/// A body that takes a peer at most this long is requested whole, which saves a copy and a hash.
const MAX_WHOLE_DURATION: Seconds = 1.0;
/// The same in a fleet where headers have no body length, because such pieces cannot be forwarded.
const MAX_WHOLE_RELAY_DURATION: Seconds = 6.0;
/// A request for pieces is sized to take this long, and at least the following round trips.
const PART_DURATION: Seconds = 0.25;
const PART_ROUND_TRIPS: f64 = 2.0;

/// Whether `peer` may be asked for pieces of a body that it holds whole. One that starts each reply
/// late would need that time for every piece.
pub(super) fn supports_pieces(peer: &Peer) -> bool {
    peer.capabilities().features.contains(Features::PIECES)
        && peer.disputed_height().is_none()
        && !peer.link().has_long_start_delay()
}

/// Whether the peers with pieces have most of the supply. Otherwise divided bodies would wait for
/// them, because no other peer can complete one.
pub(super) fn is_division_useful(peers: &PeerTable) -> bool {
    let get_sign = |peer| if supports_pieces(peer) { 1.0 } else { -1.0 };
    peers.values().map(|peer| get_sign(peer) * peer.link().get_rate()).sum::<f64>() >= 0.0
}

impl Offer {
    /// Time until the first request for a divisible body of `length` bytes is complete.
    pub(super) fn estimate_first_arrival(&self, length: f64) -> Seconds {
        let is_divided = self.has_pieces && length > self.rate * MAX_WHOLE_DURATION;
        let part_length = (self.rate * PART_DURATION).max(MAX_RUN_BYTES as f64);
        self.estimate_arrival(if is_divided && length > 2.0 * part_length {
            part_length
        } else {
            length
        })
    }
}

impl Pass<'_> {
    /// Whether a long body would be requested from `peer` in pieces. A fleet relays them.
    pub(super) fn divides_bodies(&self, peer: &Peer) -> bool {
        supports_pieces(peer) && (self.is_division_useful || self.max_part_length.is_finite())
    }

    /// Whether `peer` says that it holds all of `slot`, or pieces of it that can be requested.
    pub(super) fn is_held_by(&self, peer: &Peer, slot: &Slot) -> bool {
        if peer.has_run(slot.run) {
            return slot.part().is_none() || supports_pieces(peer);
        }
        let held = peer.get_pieces(slot.run.first_height);
        if held == 0 || slot.length.is_none() {
            return false;
        }
        let needed = self.list_pieces(slot).map_or(0, |pieces| create_mask(&pieces));
        match slot.part() {
            Some(_) if !slot.attempts.is_empty() => needed & !held == 0,
            Some(_) => needed & held != 0,
            None => {
                let is_head =
                    || self.window().get_requestable_head().is_some_and(|it| it.run == slot.run);
                needed & held != 0
                    && slot.attempts.is_empty()
                    && (self.divides_bodies(peer) || is_head())
                    && self.has_assembly_memory(slot)
            }
        }
    }

    /// Returns about the most bytes that the peer of `offer` is asked for of a body that can be
    /// divided. Judged by the whole body, a slow peer would start every large one and finish none.
    pub(super) fn get_max_request_length(&self, offer: &Offer) -> f64 {
        let available = self.context.memory.get_share(MemoryClass::PartialBody).available();
        if !offer.has_pieces || available < 2 * self.chain.max_body_length() {
            return f64::INFINITY;
        }
        (offer.rate * MAX_WHOLE_DURATION)
            .max(2.0 * PieceLayout::new(self.chain).piece_length() as f64)
    }

    /// Returns about how much of `slot` one request to the peer of `offer` would take.
    pub(super) fn estimate_request_length(&self, offer: &Offer, slot: &Slot) -> f64 {
        let length = self.window().estimate_length(slot);
        let is_divisible = length > offer.rate * MAX_WHOLE_DURATION
            && slot.attempts.is_empty()
            && self.list_pieces(slot).is_some();
        if is_divisible { length.min(self.get_max_request_length(offer)) } else { length }
    }

    /// Returns the pieces that `slot` has or probably has, unless it must stay whole.
    fn list_pieces(&self, slot: &Slot) -> Option<PieceRange> {
        match &slot.scope {
            BodyScope::Part(part) => Some(part.pieces.clone()),
            BodyScope::Whole
                if slot.run.block_count() == 1
                    && slot.run.first_height > self.window().consumed_height() =>
            {
                let length = self.window().estimate_length(slot) as usize;
                Some(0..PieceLayout::new(self.chain).count_pieces(length)).filter(|it| it.len() > 1)
            }
            _ => None,
        }
    }

    fn has_assembly_memory(&self, slot: &Slot) -> bool {
        let (memory, bytes) = (self.context.memory, self.compute_reservation(slot).0);
        memory.get_share(MemoryClass::PartialBody).available() >= bytes
            && memory.budget().available()
                >= bytes + bytes / 4 + memory.get_headroom(MemoryClass::PartialBody)
    }

    /// Divides the slot at `key` if the peer should send only some of its pieces. Returns the slot
    /// to request, or `None` if it must wait for memory.
    pub(super) fn select_pieces(
        &mut self,
        id: PeerId,
        key: SlotKey,
        class: MemoryClass,
    ) -> Result<Option<SlotKey>> {
        let ((peer, source), slot) = (self.get_peer(id), &self.window().slots()[&key]);
        let is_divisible = slot.attempts.is_empty()
            && (self.divides_bodies(peer) || slot.part().is_some() || !peer.has_run(slot.run));
        let Some(all) = self.list_pieces(slot).filter(|_| is_divisible) else {
            return Ok(Some(key));
        };
        let held = if peer.has_run(slot.run) { u128::MAX } else { peer.get_pieces(key.height) };
        let rate = self.create_offer(id, peer, source).rate;
        let duration = PART_DURATION.max(PART_ROUND_TRIPS * peer.link().round_trip);
        let max_length = match slot.length {
            None if self.max_part_length.is_finite() => rate * MAX_WHOLE_RELAY_DURATION,
            _ => (rate * MAX_WHOLE_DURATION).min(2.0 * self.max_part_length),
        };
        if slot.part().is_none()
            && held == u128::MAX
            && self.window().estimate_length(slot) <= max_length
        {
            return Ok(Some(key));
        }
        let length = (rate * duration).min(self.max_part_length);
        let count = (length / PieceLayout::new(self.chain).piece_length() as f64).round() as u8;
        let held = skip_pieces(held & create_mask(&all), count.max(1), self.piece_offset);
        let pieces = choose_pieces(&all, held, count.max(1));
        if pieces == all || pieces.is_empty() {
            return Ok(Some(key));
        }
        // Without a length in the header, the first reply tells how many pieces follow.
        let end = if slot.length.is_none() && slot.part().is_none() { 0 } else { all.end };
        let is_long = self.window().estimate_length(slot) > rate * MAX_WHOLE_DURATION;
        let ranges = [pieces.clone(), all.start..pieces.start, pieces.end..end];
        let part_key = self.divide_slot(key, &ranges)?;
        Ok(part_key.or((class == MemoryClass::Head || !is_long).then_some(key)))
    }

    /// Returns the slot to request for the stripe `range` of the slot at `key`, from a peer that
    /// `has_pieces` or not. A body that cannot be divided belongs to its first stripe.
    pub(super) fn isolate_stripe(
        &mut self,
        key: SlotKey,
        range: &PieceRange,
        has_pieces: bool,
    ) -> Result<Option<SlotKey>> {
        let part_key = if has_pieces { self.isolate_pieces(key, range)? } else { None };
        Ok(part_key.or((range.start == 0).then_some(key)))
    }

    /// Makes those pieces of the slot at `key` that are in `range` a slot of their own. Returns it,
    /// or `None` if there is no memory to divide the body.
    fn isolate_pieces(&mut self, key: SlotKey, range: &PieceRange) -> Result<Option<SlotKey>> {
        let Some(all) = self.list_pieces(&self.window().slots()[&key]) else {
            return Ok(Some(key));
        };
        let pieces = all.start.max(range.start)..all.end.min(range.end);
        if pieces == all || pieces.is_empty() {
            return Ok(Some(key));
        }
        self.divide_slot(key, &[pieces.clone(), all.start..pieces.start, pieces.end..all.end])
    }

    /// Returns the slot of the first of `ranges`, or `None` if there is no memory for an assembly.
    fn divide_slot(&mut self, key: SlotKey, ranges: &[PieceRange]) -> Result<Option<SlotKey>> {
        let slot = &self.transfers.window.slots()[&key];
        let assembly = match slot.part() {
            Some(part) => part.assembly.clone(),
            None => {
                let bytes = self.compute_reservation(slot).0;
                let reserve = || self.context.memory.try_reserve(MemoryClass::PartialBody, bytes);
                let Some(reservation) = self.has_assembly_memory(slot).then(reserve).flatten()
                else {
                    return Ok(None);
                };
                let records = self.context.log.read_headers(key.height, 1)?;
                Arc::new(Assembly::new(self.chain, records.get(0).header, reservation))
            }
        };
        Ok(Some(self.transfers.window.divide_slot(key, &assembly, ranges)))
    }
}

/// Removes about `fraction` of the lowest pieces of `available`, in multiples of `count`.
fn skip_pieces(available: u128, count: u8, fraction: f64) -> u128 {
    let request_count = available.count_ones() / u32::from(count);
    let skipped_count = (fraction * f64::from(request_count)) as u32 * u32::from(count);
    (0..skipped_count).fold(available, |rest, _| rest & rest.wrapping_sub(1))
}

/// Returns the first consecutive pieces of `all` that are in `held`: `count` of them, or up to
/// twice as many if that leaves none.
fn choose_pieces(all: &PieceRange, held: u128, count: u8) -> PieceRange {
    let available = held & create_mask(all);
    let start = available.trailing_zeros();
    let available_count = available.unbounded_shr(start).trailing_ones() as u8;
    // A peer that gets one piece is slow, and a liar could waste both of two.
    let count = if count > 1 && available_count <= count.saturating_mul(2) {
        available_count
    } else {
        count.min(available_count)
    };
    start as u8..start as u8 + count
}

impl Transfers {
    /// Cancels the requests for pieces of `run`, and leaves it one whole slot.
    pub(super) fn join_pieces(&mut self, peers: &mut PeerTable, run: Run) {
        let parts = self.window.iter_run(run).filter(|slot| slot.part().is_some());
        for attempt in parts.flat_map(|slot| slot.attempts.clone()).collect::<Vec<_>>() {
            self.cancel(peers, attempt.peer, attempt.id);
        }
        self.window.join_slots(run);
    }

    /// Returns the pieces that the assembly of `run` holds, if it has one and no request.
    pub(super) fn find_idle_pieces(&self, run: Run) -> Option<u128> {
        if !self.window.iter_run(run).all(Slot::is_queued) {
            return None;
        }
        match self.find_assembly(run)?.get_state() {
            AssemblyState::Partial(mask) => Some(mask),
            _ => None,
        }
    }

    /// Returns how many pieces of the incomplete body of `run` have arrived.
    pub(super) fn count_pieces(&self, run: Run) -> u32 {
        match self.find_assembly(run).map(|it| it.get_state()) {
            Some(AssemblyState::Partial(mask)) => mask.count_ones(),
            _ => 0,
        }
    }

    /// Undoes each division that has brought no piece, so that an announcement alone holds no
    /// memory and keeps no peer from sending the body.
    pub(super) fn remove_empty_assemblies(&mut self) {
        let is_first = |slot: &&Slot| slot.part().is_some_and(|it| it.pieces.start == 0);
        let runs = self.window.iter_queued_parts().filter(is_first).map(|slot| slot.run);
        for run in runs.filter(|run| self.find_idle_pieces(*run) == Some(0)).collect::<Vec<_>>() {
            self.window.remove_assembly(run);
        }
    }

    fn find_assembly(&self, run: Run) -> Option<Arc<Assembly>> {
        match &self.window.iter_run(run).next()?.scope {
            BodyScope::Whole => None,
            BodyScope::Part(part) => Some(part.assembly.clone()),
            BodyScope::Audit(assembly) => Some(assembly.clone()),
        }
    }
}

impl Bodies {
    /// Handles valid pieces that leave their body incomplete. Returns those that may be relayed.
    pub(crate) fn handle_pieces(
        &mut self,
        Context { now, peers, .. }: Context,
        (id, request): (PeerId, RequestId),
        run: Run,
    ) -> Option<u128> {
        let key = self.transfers.remove_attempt(id, request);
        let assembly = self.transfers.find_assembly(run)?;
        let mask = match assembly.get_state() {
            AssemblyState::Partial(mask) => mask,
            // Another thread has completed it, and will report whether it is valid.
            AssemblyState::Complete(..) => {
                self.transfers.window.modify(key?, |slot| slot.is_verified = true);
                return None;
            }
            AssemblyState::Disputed => {
                for sender in assembly.list_senders().into_iter().filter(|_| key.is_some()) {
                    if let Some(peer) = peers.get_mut(&sender) {
                        peer.start_dispute(run.first_height);
                    }
                }
                self.transfers.join_pieces(peers, run);
                return None;
            }
        };
        let slot = &self.window().slots()[&key?];
        let (key, pieces) = (slot.key(), slot.part()?.pieces.clone());
        let count = assembly.layout().count_pieces(assembly.find_body_length()?);
        let others = self.window().iter_run(run).filter_map(Slot::part);
        let covered = others.fold(mask, |mask, part| mask | create_mask(&part.pieces));
        if create_mask(&(pieces.start..pieces.end.min(count))) & !mask == 0 {
            self.finish_attempts(now, peers, id, key);
            // Empty unless this is the first reply for a body of unknown length.
            let rest = covered.trailing_ones() as u8..count;
            self.transfers.window.divide_slot(key, &assembly, &[rest]);
        }
        assembly.has_proven_pieces().then_some(mask)
    }

    /// Applies the verdict on a whole body to its pieces, if it had any: bans those who sent false
    /// ones, and ends their slots unless they may still yield a valid body.
    pub(crate) fn settle_pieces(
        &mut self,
        peers: &mut PeerTable,
        request: (PeerId, RequestId),
        run: Run,
        is_valid: bool,
    ) {
        let Some(assembly) = self.transfers.find_assembly(run) else { return };
        for liar in assembly
            .find_liars(request, is_valid)
            .into_iter()
            .filter(|id| is_valid || *id != request.0)
        {
            let reason = format!("false pieces of the body at height {}", run.first_height);
            peers.close(liar, DisconnectCause::Violation(reason));
        }
        for peer in peers.values_mut().filter(|_| is_valid) {
            peer.end_dispute(run.first_height);
        }
        if is_valid || assembly.get_state() == AssemblyState::Complete(request.0, request.1) {
            self.transfers.join_pieces(peers, run);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn request_takes_the_first_held_pieces_and_leaves_no_short_rest() {
        assert_eq!(choose_pieces(&(0..128), u128::MAX, 4), 0..4);
        assert_eq!(choose_pieces(&(0..128), u128::MAX, 200), 0..128);
        assert_eq!(choose_pieces(&(3..11), u128::MAX, 4), 3..11);
        assert_eq!(choose_pieces(&(2..11), 0b1011_0011, 4), 4..6);
        assert_eq!(choose_pieces(&(2..4), u128::MAX, 1), 2..3);
        assert!(choose_pieces(&(2..4), 0b1011_0011, 4).is_empty());
    }
}
