//! Limits the saved transactions by the free memory budget and the free disk space.

use std::path::{Path, PathBuf};
use std::sync::Arc;

use chainsync_core::{Budget, Reservation};
use chainsync_store::fs::FileSystem;

/// Hex digits of saved transactions that need no reservation.
pub(super) const UNRESERVED_LENGTH: usize = 8 << 20;
/// Saved transactions and their reserve leave this much disk space. The store needs whole segments.
const MIN_FREE_BYTES: u64 = 256 << 20;
/// A reservation leaves half of the memory budget free, and at least this much.
const MIN_HEADROOM: usize = 64 << 20;
/// The quota changes by multiples of this many hex digits.
const STEP_LENGTH: usize = 1 << 20;
/// Peak memory for a hex digit of the shortest transactions, with their ids and their JSON.
const MEMORY_BYTES_PER_DIGIT: usize = 6;
/// Disk space for a hex digit of the shortest transactions, in the file and in its replacement.
const DISK_BYTES_PER_DIGIT: usize = 4;
/// A listing may have one id for this many hex digits of the quota.
const DIGITS_PER_ID: usize = 167;

#[derive(Debug)]
pub(super) struct SaveQuota {
    budget: Budget,
    file_system: Arc<dyn FileSystem>,
    data_directory: PathBuf,
    reservation: Option<Reservation>,
}

/// Whether `bytes` more in `directory` would leave [`MIN_FREE_BYTES`].
pub(super) fn has_free_space(file_system: &dyn FileSystem, directory: &Path, bytes: usize) -> bool {
    file_system.get_free_bytes(directory).is_ok_and(|free| free >= MIN_FREE_BYTES + bytes as u64)
}

/// Returns the bytes of the memory budget that `length` hex digits need.
fn compute_reserved_bytes(length: usize) -> usize {
    length.saturating_sub(UNRESERVED_LENGTH).next_multiple_of(STEP_LENGTH) * MEMORY_BYTES_PER_DIGIT
}

fn compute_headroom(memory_budget: usize) -> usize {
    MIN_HEADROOM.max(memory_budget / 2)
}

/// Returns an upper bound on the bytes of a file that is saved with `memory_budget`.
pub(super) fn compute_max_file_length(memory_budget: usize) -> u64 {
    let bytes = memory_budget.saturating_sub(compute_headroom(memory_budget));
    ((UNRESERVED_LENGTH + bytes / MEMORY_BYTES_PER_DIGIT) * DISK_BYTES_PER_DIGIT / 2) as u64
}

impl SaveQuota {
    pub(super) fn new(
        budget: Budget,
        file_system: Arc<dyn FileSystem>,
        data_directory: PathBuf,
    ) -> Self {
        Self { budget, file_system, data_directory, reservation: None }
    }

    /// Returns the quota in hex digits.
    fn get_length(&self) -> usize {
        let bytes = self.reservation.as_ref().map_or(0, Reservation::bytes);
        UNRESERVED_LENGTH + bytes / MEMORY_BYTES_PER_DIGIT
    }

    /// Returns the most ids that a listing may have.
    pub(super) fn get_id_count(&self) -> usize {
        self.get_length() / DIGITS_PER_ID
    }

    /// Raises the quota for a listing of `id_count` ids and of those that arrive before it, if possible.
    pub(super) fn reserve_ids(&mut self, id_count: usize) {
        // This bound prevents an overflow, whatever the full node reports.
        let id_count = id_count.min(u32::MAX as usize);
        self.try_grow_to((id_count + id_count / 8) * DIGITS_PER_ID);
    }

    /// Returns whether the quota covers `length` hex digits, after raising it if necessary.
    pub(super) fn try_grow_to(&mut self, length: usize) -> bool {
        let headroom = compute_headroom(self.budget.limit());
        let (bytes, disk_bytes) = (compute_reserved_bytes(length), length * DISK_BYTES_PER_DIGIT);
        length <= self.get_length()
            || (has_free_space(&*self.file_system, &self.data_directory, disk_bytes)
                && self.budget.try_resize(&mut self.reservation, bytes, headroom))
    }

    /// Releases the memory that `length` hex digits do not need, or reserves what they lack.
    pub(super) fn resize_to(&mut self, length: usize) {
        if self.try_grow_to(length)
            && let Some(reservation) = &mut self.reservation
        {
            reservation.shrink_to(compute_reserved_bytes(length));
        }
    }
}

#[cfg(test)]
mod tests {
    use chainsync_store::Options;

    use super::*;

    #[test]
    fn quota_leaves_half_of_the_budget_and_is_released() {
        for (limit, expected_bytes) in
            [(64 << 20, 0), (100 << 20, 36 << 20), (240 << 20, 120 << 20)]
        {
            let budget = Budget::new(limit);
            let mut quota = SaveQuota::new(
                budget.clone(),
                Options::default().file_system,
                std::env::temp_dir(),
            );
            while quota.try_grow_to(quota.get_length() + 1) {}
            quota.reserve_ids(usize::MAX);
            assert_eq!(budget.used(), expected_bytes);
            quota.resize_to(UNRESERVED_LENGTH);
            assert_eq!(budget.used(), 0);
            quota.reserve_ids(70_000);
            assert_eq!(quota.get_id_count() >= 70_000, expected_bytes > 0);
        }
    }
}
