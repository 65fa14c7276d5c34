//! Converts between service bits and the body range of a [`Claim`].

use bitcoin::p2p::ServiceFlags;
use chainsync_core::wire::Claim;

/// Number of recent blocks that `NODE_NETWORK_LIMITED` promises.
const LIMITED_BLOCK_COUNT: u64 = 288;
/// Blocks of that range that are not requested, because the peer's tip may have advanced. A
/// limited node disconnects on a request below its range.
const LIMITED_MARGIN: u64 = 2;

/// Height of the last block that the local node can serve in full.
pub(crate) fn get_served_height(claim: &Claim) -> u64 {
    claim.last_body_height.map_or(claim.height, |height| height.min(claim.height))
}

/// Returns the service bits that are true of `claim`.
pub(crate) fn compute_services(claim: &Claim) -> ServiceFlags {
    let body_count =
        get_served_height(claim).saturating_add(1).saturating_sub(claim.first_body_height);
    if claim.first_body_height <= 1 {
        ServiceFlags::WITNESS | ServiceFlags::NETWORK | ServiceFlags::NETWORK_LIMITED
    } else if body_count >= LIMITED_BLOCK_COUNT {
        ServiceFlags::WITNESS | ServiceFlags::NETWORK_LIMITED
    } else {
        ServiceFlags::WITNESS
    }
}

/// Returns how many of its last blocks are requested from a peer with `services`, if it is pruned.
pub(crate) fn get_retained_body_count(services: ServiceFlags) -> Option<u64> {
    (!services.has(ServiceFlags::NETWORK)).then_some(LIMITED_BLOCK_COUNT - LIMITED_MARGIN)
}

/// Returns the lowest height to request from a peer with `services` whose tip is at `tip_height`.
pub(crate) fn compute_first_body_height(services: ServiceFlags, tip_height: u64) -> u64 {
    if !services.has(ServiceFlags::WITNESS) {
        // Its blocks would lack their witnesses, and fail verification.
        u64::MAX
    } else if services.has(ServiceFlags::NETWORK) {
        1
    } else if services.has(ServiceFlags::NETWORK_LIMITED) {
        tip_height.saturating_sub(LIMITED_BLOCK_COUNT - LIMITED_MARGIN) + 1
    } else {
        u64::MAX
    }
}
