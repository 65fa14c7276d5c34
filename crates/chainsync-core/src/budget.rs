//! The memory ledger. Every peer-derived buffer is owned together with a [`Reservation`].

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};

const PAGE_LENGTH: usize = 4096;

/// Returns the capacity of the pooled buffer that holds `length` bytes: a multiple of 4096, with
/// eight size classes per power of two. Reservations count this, not the length.
pub fn round_up_capacity(length: usize) -> usize {
    let step = (length.next_power_of_two() / 16).max(PAGE_LENGTH);
    length.max(1).next_multiple_of(step)
}

#[derive(Debug)]
struct Ledger {
    limit: usize,
    used: AtomicUsize,
    peak: AtomicUsize,
    is_release_requested: AtomicBool,
    parent: Option<Budget>,
    /// Present in a [`Budget::create_partition`].
    parent_headroom: Option<usize>,
}

/// A byte limit shared between threads. Clones refer to the same ledger.
#[derive(Clone, Debug)]
pub struct Budget(Arc<Ledger>);

impl Budget {
    /// Creates a ledger of `limit` bytes.
    pub fn new(limit: usize) -> Self {
        Self::with_parent(limit, None, None)
    }

    /// Creates a capped share: its reservations count against both `limit` and this budget.
    pub fn create_share(&self, limit: usize) -> Self {
        Self::with_parent(limit, Some(self.clone()), None)
    }

    /// Creates the budget of a second coordinator. It is a share to which the headroom of a reservation
    /// applies too, and that leaves `headroom` more bytes of this budget free.
    pub fn create_partition(&self, limit: usize, headroom: usize) -> Self {
        Self::with_parent(limit, Some(self.clone()), Some(headroom))
    }

    fn with_parent(limit: usize, parent: Option<Budget>, parent_headroom: Option<usize>) -> Self {
        Self(Arc::new(Ledger {
            limit,
            used: 0.into(),
            peak: 0.into(),
            is_release_requested: false.into(),
            parent,
            parent_headroom,
        }))
    }

    /// Reserves `bytes` if at least `headroom` bytes of the root budget stay free. Less urgent
    /// users pass more headroom, which keeps a reserve for the head block.
    pub fn try_reserve(&self, bytes: usize, headroom: usize) -> Option<Reservation> {
        self.try_add(bytes, headroom).then(|| Reservation { budget: self.clone(), bytes })
    }

    /// Makes `reservation`, which is of this budget, cover exactly `bytes`, unless it cannot grow.
    pub fn try_resize(
        &self,
        reservation: &mut Option<Reservation>,
        bytes: usize,
        headroom: usize,
    ) -> bool {
        let reservation =
            reservation.get_or_insert_with(|| Reservation { budget: self.clone(), bytes: 0 });
        if bytes < reservation.bytes {
            reservation.shrink_to(bytes);
        }
        reservation.try_grow_to(bytes, headroom)
    }

    fn try_add(&self, bytes: usize, headroom: usize) -> bool {
        let ledger = &self.0;
        let is_share = ledger.parent.is_some() && ledger.parent_headroom.is_none();
        let own_headroom = if is_share { 0 } else { headroom };
        let headroom = headroom.saturating_add(ledger.parent_headroom.unwrap_or(0));
        let limit = ledger.limit.saturating_sub(own_headroom);
        let add = |used: usize| used.checked_add(bytes).filter(|total| *total <= limit);
        let Ok(previous) = ledger.used.fetch_update(Relaxed, Relaxed, add) else {
            return false;
        };
        if ledger.parent.as_ref().is_some_and(|parent| !parent.try_add(bytes, headroom)) {
            ledger.used.fetch_sub(bytes, Relaxed);
            return false;
        }
        ledger.peak.fetch_max(previous + bytes, Relaxed);
        true
    }

    fn subtract(&self, bytes: usize) {
        self.0.used.fetch_sub(bytes, Relaxed);
        if let Some(parent) = &self.0.parent {
            parent.subtract(bytes);
        }
    }

    /// Returns the budget that this is a share of, directly or not, or else this one.
    pub fn get_root(&self) -> &Self {
        self.0.parent.as_ref().map_or(self, Self::get_root)
    }

    /// Asks the users that can load their data again to release it.
    pub(crate) fn request_release(&self) {
        self.0.is_release_requested.store(true, Relaxed);
    }

    /// Whether [`Budget::request_release`] was called since the last call of this.
    pub(crate) fn take_release_request(&self) -> bool {
        self.0.is_release_requested.swap(false, Relaxed)
    }

    /// The limit in bytes.
    pub fn limit(&self) -> usize {
        self.0.limit
    }

    /// Bytes reserved now.
    pub fn used(&self) -> usize {
        self.0.used.load(Relaxed)
    }

    /// Bytes not reserved now, ignoring any parent.
    pub fn available(&self) -> usize {
        self.limit() - self.used()
    }

    /// High-water mark of [`Budget::used`].
    pub fn peak(&self) -> usize {
        self.0.peak.load(Relaxed)
    }
}

/// Bytes of a [`Budget`], returned on drop.
#[derive(Debug)]
pub struct Reservation {
    budget: Budget,
    bytes: usize,
}

impl Reservation {
    /// The reserved size.
    pub fn bytes(&self) -> usize {
        self.bytes
    }

    /// Raises the size to at least `bytes` if `headroom` bytes of the root budget stay free.
    pub fn try_grow_to(&mut self, bytes: usize, headroom: usize) -> bool {
        let has_room = bytes <= self.bytes || self.budget.try_add(bytes - self.bytes, headroom);
        if has_room {
            self.bytes = self.bytes.max(bytes);
        }
        has_room
    }

    /// Moves the reservation from its share to the parent budget, if it has one.
    pub(crate) fn into_parent(mut self) -> Self {
        if let Some(parent) = self.budget.0.parent.clone() {
            self.budget.0.used.fetch_sub(self.bytes, Relaxed);
            self.budget = parent;
        }
        self
    }

    /// Returns everything above `bytes` to the budget.
    pub fn shrink_to(&mut self, bytes: usize) {
        let excess = self.bytes.saturating_sub(bytes);
        self.budget.subtract(excess);
        self.bytes -= excess;
    }
}

impl Drop for Reservation {
    fn drop(&mut self) {
        self.budget.subtract(self.bytes);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn reservation_grows_only_within_its_share_and_the_headroom() {
        let budget = Budget::new(100);
        let mut reservation = budget.create_share(60).try_reserve(10, 0).unwrap();
        assert!(!reservation.try_grow_to(61, 0));
        assert!(!reservation.try_grow_to(60, 41));
        assert!(reservation.try_grow_to(5, 100));
        assert_eq!((reservation.bytes(), budget.used()), (10, 10));
        assert!(reservation.try_grow_to(60, 40));
        assert_eq!((reservation.bytes(), budget.used()), (60, 60));
    }

    #[test]
    fn share_counts_against_parent_and_respects_headroom() {
        let budget = Budget::new(100);
        let share = budget.create_share(60);
        let mut first = share.try_reserve(50, 0).unwrap();
        assert!(share.try_reserve(20, 0).is_none());
        assert!(share.try_reserve(10, 45).is_none());
        assert_eq!((budget.used(), share.used()), (50, 50));
        first.shrink_to(10);
        assert_eq!(budget.available(), 90);
        drop(first);
        assert_eq!((budget.used(), budget.peak()), (0, 50));
    }

    #[test]
    fn partition_keeps_its_own_headroom_and_that_of_its_parent() {
        let budget = Budget::new(100);
        let partition = budget.create_partition(50, 20);
        assert!(partition.try_reserve(41, 10).is_none());
        assert!(partition.create_share(45).try_reserve(40, 10).is_some());
        let _other = budget.try_reserve(40, 0).unwrap();
        assert!(partition.try_reserve(31, 10).is_none());
        assert!(partition.try_reserve(41, 0).is_none());
        assert!(partition.try_reserve(40, 0).is_some());
    }

    #[test]
    fn capacity_is_aligned_idempotent_and_tight() {
        for length in [0, 1, 4096, 4097, 70_000, 1_000_000, 1 << 20, (1 << 20) + 1, 8_000_000] {
            let capacity = round_up_capacity(length);
            assert!(capacity >= length && capacity <= length + length / 8 + PAGE_LENGTH);
            assert_eq!((capacity % PAGE_LENGTH, round_up_capacity(capacity)), (0, capacity));
        }
    }
}
