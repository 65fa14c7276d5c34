//! Limits on memory, disk and requests.

use chainsync_core::pieces::BodyScope;
use chainsync_core::wire::{Capabilities, MAX_RUN_COUNT};
use chainsync_core::{BodyRequest, Budget, Chain, Config, round_up_capacity, serve};

use super::{Verdict, require};
use crate::node::MemoryStore;
use crate::oracle::Oracle;

/// What `docs/guide/install.md` allows a pruned node beyond its retained bodies and its quotas.
const PRUNING_ALLOWANCE_BYTES: u64 = 400_000_000;

/// Checks that a body request is well-formed, and that its reservation covers its reply.
pub(crate) fn check_body_request(
    chain: &dyn Chain,
    oracle: &Oracle,
    capabilities: Capabilities,
    request: &BodyRequest,
) -> Verdict {
    let BodyRequest { run, headers, max_length, reservation, .. } = request;
    // The connection of a Bitcoin peer requests each block of a run by itself.
    let has_runs = capabilities.body_runs || !capabilities.answers_every_request;
    let max_count = if has_runs { MAX_RUN_COUNT as usize } else { 1 };
    let blocks = headers.iter().zip(run.heights()).filter_map(|(record, height)| {
        oracle.get(&record.hash).filter(|facts| facts.height == height)
    });
    let lengths: Vec<_> = blocks.map(|facts| facts.body_length as usize).collect();
    let is_exact = chain.parse_header(chain.genesis_header()).body_length.is_some();
    // Without exact lengths, the server shortens a run that is too long.
    let sent_count = if is_exact { lengths.len() } else { 1 };
    let length = lengths.iter().take(sent_count).sum();
    let length = match &request.scope {
        BodyScope::Part(part) => part.assembly.layout().compute_reply_length(length, &part.pieces),
        _ => length,
    };
    require!(
        lengths.len() == run.block_count()
            && headers.iter().next_back().map(|record| record.hash) == Some(run.last.hash)
            && lengths.len() <= max_count
            && serve::is_valid_run_length(sent_count as u32, length)
            && length <= *max_length,
        RequestLimits,
        "{run:?} has {} matching headers, length {length} and max_length {max_length}",
        lengths.len()
    );
    // Without an exact length, the driver fits the reservation when the reply starts.
    let capacity =
        round_up_capacity(if is_exact { *max_length } else { 0 }) + headers.as_bytes().len();
    let bytes = reservation.bytes();
    require!(bytes >= capacity, MemoryBudget, "{run:?} needs {capacity} bytes, reserved {bytes}");
    Ok(())
}

/// Checks the number of unanswered requests on one connection.
pub(crate) fn check_request_count(request_count: usize, max_count: usize) -> Verdict {
    require!(
        request_count <= max_count,
        RequestLimits,
        "{request_count} requests are outstanding on one connection"
    );
    Ok(())
}

/// Checks the ledger against the `buffered_bytes` that the driver holds. A node without
/// connections or pending work must have returned everything else.
pub(crate) fn check_memory(budget: &Budget, buffered_bytes: usize, is_quiescent: bool) -> Verdict {
    let (used, limit) = (budget.used(), budget.limit());
    require!(
        buffered_bytes <= used && budget.peak() <= limit,
        MemoryBudget,
        "{buffered_bytes} bytes are buffered and {used} reserved, with a budget of {limit}"
    );
    require!(
        !is_quiescent || used == buffered_bytes,
        ReservationLeak,
        "{used} bytes are reserved without any peer, expected {buffered_bytes}"
    );
    Ok(())
}

/// Follows the executor's durable height with the delay of the commit that prunes up to it.
#[derive(Debug, Default)]
pub(crate) struct PruningDeadline {
    due_height: u64,
    next_height: u64,
    /// The store's count when the executor had persisted `next_height`.
    commit_count: u64,
}

impl PruningDeadline {
    /// Returns the durable height that `store` must have acted on. A height from an earlier call is
    /// due once a commit that began after it has finished, or none is running.
    pub(crate) fn update(&mut self, store: &MemoryStore, durable_height: u64) -> u64 {
        if !store.is_committing() || store.commit_count.abs_diff(self.commit_count) >= 2 {
            self.due_height = std::mem::replace(&mut self.next_height, durable_height);
            self.commit_count = store.commit_count;
        }
        self.due_height.min(durable_height)
    }
}

/// Checks the bodies of the main chain above the executor, the disk bound of a pruned node, and the
/// spools. `spool_allowance` is the size of the headers of the chains that may win, which no quota
/// limits.
pub(crate) fn check_disk_usage(
    config: &Config,
    store: &MemoryStore,
    (executed_height, durable_height): (u64, u64),
    (staging_allowance, spool_allowance): (u64, u64),
) -> Verdict {
    let (staged, quota) = (store.count_body_bytes_above(executed_height), config.staging_quota);
    require!(
        staged <= quota + staging_allowance,
        DiskQuota,
        "{staged} bytes are staged above height {executed_height}, with a quota of {quota}"
    );
    if let Some(retained_count) = config.retain_blocks {
        let pruned_height = store.commit_state().committed.height.saturating_sub(retained_count);
        let needed = pruned_height.min(durable_height) + 1..=executed_height;
        let relay_bytes = if config.is_serving { config.relay_cache } else { 0 };
        let limit = quota + relay_bytes + staging_allowance + PRUNING_ALLOWANCE_BYTES;
        let bytes = store.count_body_bytes_outside(&needed);
        require!(bytes <= limit, DiskQuota, "{bytes} bytes are outside {needed:?}, above {limit}");
    }
    let (spooled, quota) = (store.count_spool_bytes(), config.header_spool_quota);
    require!(
        spooled <= 2 * quota + spool_allowance,
        DiskQuota,
        "{spooled} bytes of headers are spooled, with a quota of {quota}"
    );
    Ok(())
}
