//! The ids in the full node's mempool, within the memory budget.

use std::time::{Duration, Instant};

use bitcoin::Txid;
use chainsync_core::{Memory, MemoryClass, Reservation};

use super::reply::RpcError;
use super::rpc::RpcClient;

/// Listing a large mempool takes at most one part in this many of the time.
const IDLE_TIME_PER_LIST_TIME: u32 = 20;
/// A listing that takes longer than this for each id was delayed by something other than its size.
const MAX_LIST_TIME_PER_ID: Duration = Duration::from_micros(10);
/// Memory for one id: in the reply, in its parsed forms and in the caller's map.
const BYTES_PER_ID: usize = 400;
/// Transactions that may arrive between counting and listing them.
const SPARE_ID_COUNT: usize = 1000;

/// Each message completes "the full node at ADDRESS".
#[derive(Debug, thiserror::Error)]
pub(super) enum ListingError {
    #[error(transparent)]
    Rpc(#[from] RpcError),
    #[error("has {0} transactions, and memory_budget has no room to list them")]
    NoMemory(usize),
}

#[derive(Debug, Default)]
pub(super) struct Listing {
    /// Parents first.
    pub(super) ids: Vec<Txid>,
    duration: Duration,
    pub(super) reservation: Option<Reservation>,
}

impl Listing {
    /// Lists a mempool that has just had `count` transactions.
    pub(super) fn fetch(
        rpc: &RpcClient,
        memory: &Memory,
        count: usize,
    ) -> Result<Self, ListingError> {
        let max_count = count.saturating_add(SPARE_ID_COUNT);
        let reservation = memory
            .try_reserve(MemoryClass::Auxiliary, max_count.saturating_mul(BYTES_PER_ID))
            .ok_or(ListingError::NoMemory(count))?;
        let (requested_at, ids) = (Instant::now(), rpc.fetch_mempool(max_count)?);
        Ok(Self { ids, duration: requested_at.elapsed(), reservation: Some(reservation) })
    }

    /// Returns the time until the next listing, which is at least `min_delay`.
    pub(super) fn compute_delay(&self, min_delay: Duration) -> Duration {
        let max_duration =
            MAX_LIST_TIME_PER_ID.mul_f64(self.ids.len() as f64).min(Duration::from_secs(1));
        min_delay.max(self.duration.min(max_duration) * IDLE_TIME_PER_LIST_TIME)
    }
}

#[cfg(test)]
mod tests {
    use bitcoin::hashes::Hash;

    use super::*;

    #[test]
    fn slow_reply_delays_the_next_poll_only_if_the_mempool_is_large() {
        let (min_delay, duration) = (Duration::from_millis(500), Duration::from_secs(2));
        let delays = [1, 1000, 200_000].map(|count| {
            let ids = vec![Txid::all_zeros(); count];
            Listing { ids, duration, ..Listing::default() }.compute_delay(min_delay)
        });
        assert_eq!(delays, [min_delay, min_delay, Duration::from_secs(20)]);
    }
}
