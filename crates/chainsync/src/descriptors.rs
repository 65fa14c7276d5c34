//! Divides the process's limit on open files, so that connections never take what the store needs.

use chainsync_core::Config;
use rustix::process::{Resource, getrlimit};

use crate::NodeError;

/// Descriptors for the standard streams, the store, the event loops, the listeners, and accepted
/// sockets that wait for admission.
const RESERVED_COUNT: usize = 88;
/// A connection may have a socket and a header spool.
const COUNT_PER_OUTBOUND: usize = 2;
const COUNT_PER_INBOUND: usize = 2;
/// The C library opens a socket for each of up to three name servers.
const COUNT_PER_LOOKUP: usize = 3;
/// Each of `max_subflows` may be dialed, be accepted, and be an accepted socket of unknown kind.
const COUNT_PER_SUBFLOW: usize = 3;
/// For the store and the event loops of a snapshot's transfer.
const TRANSFER_COUNT: usize = 64;
/// Leaves four connections each way.
const MIN_LIMIT: usize = 128;

fn get_descriptor_limit() -> usize {
    let limit = getrlimit(Resource::Nofile).current;
    limit.and_then(|limit| limit.try_into().ok()).unwrap_or(usize::MAX)
}

/// Returns the descriptors that the HTTP API may use. The maximum bounds the buffers of its connections,
/// which are outside the memory budget and take over 50 KiB each with TLS.
pub(crate) fn count_api_descriptors() -> usize {
    (get_descriptor_limit() / 16).min(256)
}

/// Returns the descriptors that the listener of the probes may use.
pub(crate) fn count_probe_descriptors() -> usize {
    (get_descriptor_limit() / 64).min(64)
}

/// Returns how many wallets a sidecar serves at once. Each also takes a socket to the full node.
pub(crate) fn count_wallet_connections() -> usize {
    (get_descriptor_limit().saturating_sub(RESERVED_COUNT) / 16).min(256)
}

/// Returns the descriptors that the reads of all mirrors may use.
pub(crate) fn count_mirror_descriptors() -> usize {
    (get_descriptor_limit().saturating_sub(RESERVED_COUNT) / 8).min(1024)
}

/// Returns how many name lookups may run at once.
pub(crate) fn count_allowed_lookups() -> usize {
    get_descriptor_limit().saturating_sub(RESERVED_COUNT) / 8 / COUNT_PER_LOOKUP
}

/// Lowers the connection limits of `config` to what the limit on open files allows, beside the
/// `storage_count` descriptors of the executor and the segment directories. The transfer of a snapshot gets the same limits again.
pub(crate) fn fit_connection_limits(
    config: &mut Config,
    is_sidecar: bool,
    fetches_snapshots: bool,
    storage_count: usize,
) -> Result<(), NodeError> {
    let storage_count =
        storage_count.saturating_add(if fetches_snapshots { TRANSFER_COUNT } else { 0 });
    let limit = get_descriptor_limit();
    // The API and the lookups take less than a fifth of any further descriptors.
    let minimum = MIN_LIMIT.saturating_add(storage_count).saturating_add(storage_count / 4);
    if limit < minimum {
        return Err(NodeError::DescriptorLimit { limit, minimum });
    }
    let available_count = limit
        - RESERVED_COUNT
        - storage_count
        - count_api_descriptors()
        - count_probe_descriptors()
        - if is_sidecar { 2 * count_wallet_connections() } else { 0 }
        - if config.mirrors.is_empty() { 0 } else { count_mirror_descriptors() }
        - count_allowed_lookups() * COUNT_PER_LOOKUP;
    let available_count = available_count / if fetches_snapshots { 2 } else { 1 };
    let requested_inbound_count = if config.is_serving { config.max_inbound_peers } else { 0 };
    let inbound_count = requested_inbound_count.min(available_count / 3 / COUNT_PER_INBOUND);
    let outbound_count = (available_count - inbound_count * COUNT_PER_INBOUND) / COUNT_PER_OUTBOUND;
    let requested_outbound_count =
        config.count_listed_peers().max(config.max_peers.saturating_mul(2));
    if inbound_count < requested_inbound_count || outbound_count < requested_outbound_count {
        tracing::warn!(
            limit,
            outbound_count,
            inbound_count,
            "the limit on open files (RLIMIT_NOFILE) allows fewer connections than the config needs; \
             raise it with `ulimit -n` or LimitNOFILE"
        );
    }
    config.max_inbound_peers = inbound_count;
    // Subflows get half of what the peers leave. The rest is for peers that a reload adds.
    let spare_count = outbound_count.saturating_sub(requested_outbound_count) * COUNT_PER_OUTBOUND;
    config.max_subflows = config.max_subflows.min(spare_count / 2 / COUNT_PER_SUBFLOW);
    let outbound_count =
        outbound_count - (config.max_subflows * COUNT_PER_SUBFLOW).div_ceil(COUNT_PER_OUTBOUND);
    config.max_outbound_connections = config.max_outbound_connections.min(outbound_count);
    Ok(())
}
