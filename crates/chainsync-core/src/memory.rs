//! Divides the budget: the cap and the headroom of each class of reservation.

use crate::{Budget, Chain, Reservation, round_up_capacity};

/// More memory for headers gains nothing: it covers 200 ms at 10 Gbit/s.
const MAX_HEADER_SHARE: usize = 256 << 20;
/// A quarter of a small budget would cover too few segments to keep the body requests supplied. This
/// leaves four maximum-size bodies of the least budget. See `journal/small-blocks.md`.
const MIN_HEADER_SHARE: usize = 6 << 20;
/// Covers the header records that a body request holds besides its buffer.
const RUN_HEADER_BYTES: usize = 1 << 20;

/// What a reservation is for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum MemoryClass {
    /// The next block to execute. It may use the whole budget.
    Head,
    /// The cache, serving and other users that leave room for one maximum-size body.
    Auxiliary,
    /// An ordinary body request.
    Body,
    /// A request to a peer that has delivered no body yet.
    UnprovenBody,
    /// A request to a peer that keeps failing.
    SuspectBody,
    /// A body that is being assembled from pieces. It is never revoked, so its share is small
    /// enough for all other users to go on.
    PartialBody,
    /// A header reply, in flight or held.
    Headers,
    /// The same from an inbound peer; a part of [`MemoryClass::Headers`].
    InboundHeaders,
}

/// The shares of one [`Budget`]. Clones refer to the same shares.
#[derive(Clone, Debug)]
pub struct Memory {
    budget: Budget,
    body_capacity: usize,
    unproven_bodies: Budget,
    suspect_bodies: Budget,
    partial_bodies: Budget,
    headers: Budget,
    inbound_headers: Budget,
    skeletons: Budget,
}

impl Memory {
    /// Divides `budget` for the body sizes of `chain`.
    pub fn new(budget: Budget, chain: &dyn Chain) -> Self {
        Self::with_max_body_length(budget, chain.max_body_length())
    }

    /// Divides `budget` for bodies of up to `max_body_length` bytes.
    pub fn with_max_body_length(budget: Budget, max_body_length: usize) -> Self {
        let header_bytes = (budget.limit() / 4).clamp(MIN_HEADER_SHARE, MAX_HEADER_SHARE);
        let headers = budget.create_share(header_bytes.min(budget.limit() / 2));
        Self {
            body_capacity: round_up_capacity(max_body_length),
            unproven_bodies: budget.create_share(budget.limit() / 3),
            suspect_bodies: budget.create_share(budget.limit() / 16),
            partial_bodies: budget.create_share(budget.limit() / 5 * 3),
            inbound_headers: headers.create_share(headers.limit() / 4),
            skeletons: headers.create_share(headers.limit() / 8),
            headers,
            budget,
        }
    }

    /// The whole budget.
    pub fn budget(&self) -> &Budget {
        &self.budget
    }

    /// The part of [`MemoryClass::Headers`] that the peers' skeletons may take.
    pub(crate) fn skeletons(&self) -> &Budget {
        &self.skeletons
    }

    /// Returns the ledger that caps `class`.
    pub fn get_share(&self, class: MemoryClass) -> &Budget {
        match class {
            MemoryClass::Head | MemoryClass::Auxiliary | MemoryClass::Body => &self.budget,
            MemoryClass::UnprovenBody => &self.unproven_bodies,
            MemoryClass::SuspectBody => &self.suspect_bodies,
            MemoryClass::PartialBody => &self.partial_bodies,
            MemoryClass::Headers => &self.headers,
            MemoryClass::InboundHeaders => &self.inbound_headers,
        }
    }

    /// Returns the bytes of the whole budget that a reservation of `class` leaves free.
    pub fn get_headroom(&self, class: MemoryClass) -> usize {
        match class {
            MemoryClass::Head | MemoryClass::Headers | MemoryClass::InboundHeaders => 0,
            MemoryClass::Auxiliary => self.body_capacity,
            MemoryClass::Body
            | MemoryClass::UnprovenBody
            | MemoryClass::SuspectBody
            | MemoryClass::PartialBody => self.body_capacity + RUN_HEADER_BYTES,
        }
    }

    /// Reserves `bytes` within the cap and the headroom of `class`.
    pub fn try_reserve(&self, class: MemoryClass, bytes: usize) -> Option<Reservation> {
        self.get_share(class).try_reserve(bytes, self.get_headroom(class))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn ordinary_requests_leave_room_for_the_head_block() {
        let memory = Memory::with_max_body_length(Budget::new(64 << 20), 8 << 20);
        let reservations: Vec<_> =
            std::iter::from_fn(|| memory.try_reserve(MemoryClass::Body, 1 << 20)).collect();
        assert_eq!(reservations.len(), 55);
        assert!(memory.try_reserve(MemoryClass::Head, 9 << 20).is_some());
    }

    #[test]
    fn headers_get_up_to_half_of_a_small_budget_and_leave_room_for_the_head_block() {
        for (budget_mib, body_mib, expected_mib) in [(10, 0, 5), (12, 1, 6), (40, 8, 10)] {
            let memory =
                Memory::with_max_body_length(Budget::new(budget_mib << 20), body_mib << 20);
            let reservations: Vec<_> =
                std::iter::from_fn(|| memory.try_reserve(MemoryClass::Headers, 1 << 20)).collect();
            assert_eq!(reservations.len(), expected_mib);
            assert!(memory.try_reserve(MemoryClass::Head, (3 * body_mib + 2) << 20).is_some());
        }
    }

    #[test]
    fn inbound_headers_count_against_the_header_share() {
        let memory = Memory::with_max_body_length(Budget::new(64 << 20), 1 << 20);
        let _inbound = memory.try_reserve(MemoryClass::InboundHeaders, 4 << 20).unwrap();
        assert!(memory.try_reserve(MemoryClass::InboundHeaders, 1).is_none());
        assert_eq!(memory.get_share(MemoryClass::Headers).available(), 12 << 20);
    }
}
