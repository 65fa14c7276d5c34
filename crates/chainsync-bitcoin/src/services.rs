//! Converts between service bits and the body range of a [`Claim`].

use bitcoin::p2p::ServiceFlags;
use chainsync_core::wire::Claim;

/// Number of recent blocks that `NODE_NETWORK_LIMITED` promises.
const LIMITED_BLOCK_COUNT: u64 = 288;
/// Blocks of that range that are not requested, because the peer's tip may have advanced. A
/// limited node disconnects on a request below its range.
const LIMITED_MARGIN: u64 = 2;
/// The body count varies with each block. So a connection is replaced for that range only with this
/// many bodies beyond it, with the following number more than at its handshake, or after a backfill.
const RENEWAL_MARGIN: u64 = 8;
const RENEWAL_GROWTH: u64 = 32;

/// Height of the last block that the local node can serve in full.
pub(crate) fn get_served_height(claim: &Claim) -> u64 {
    claim.last_body_height.map_or(claim.height, |height| height.min(claim.height))
}

fn count_bodies(claim: &Claim) -> u64 {
    let last_height = claim.last_body_height.unwrap_or(claim.height);
    last_height.saturating_add(1).saturating_sub(claim.first_body_height)
}

/// Returns the service bits for the bodies of `claim`. They outlast it, so they also count the bodies
/// above its height, which a sidecar offers once its full node has connected them.
pub(crate) fn compute_services(claim: &Claim) -> ServiceFlags {
    if claim.first_body_height <= 1 {
        ServiceFlags::WITNESS | ServiceFlags::NETWORK | ServiceFlags::NETWORK_LIMITED
    } else if count_bodies(claim) >= LIMITED_BLOCK_COUNT {
        ServiceFlags::WITNESS | ServiceFlags::NETWORK_LIMITED
    } else {
        ServiceFlags::WITNESS
    }
}

/// Counts the served bodies of `claim`, up to 288, if the `handshake` advertised no block service.
pub(crate) fn count_unadvertised_bodies(handshake: &Claim, claim: &Claim) -> u64 {
    if compute_services(handshake).has(ServiceFlags::NETWORK_LIMITED) {
        return 0;
    }
    let last_body_height = Some(get_served_height(claim));
    count_bodies(&Claim { last_body_height, ..*claim }).min(LIMITED_BLOCK_COUNT)
}

/// Whether `claim` has a lasting service bit that the claim of the `handshake` lacked.
pub(crate) fn has_new_services(handshake: &Claim, claim: &Claim) -> bool {
    let min_count = (LIMITED_BLOCK_COUNT + RENEWAL_MARGIN)
        .min(count_bodies(handshake).saturating_add(RENEWAL_GROWTH));
    let is_backfilled = claim.first_body_height < handshake.first_body_height;
    (count_bodies(claim) >= min_count || is_backfilled)
        && !compute_services(handshake).has(compute_services(claim))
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn body_count_that_varies_around_288_brings_no_new_services() {
        let create_claim =
            |(first_body_height, height)| Claim { height, first_body_height, ..Claim::default() };
        for (old, new, expected) in [
            // New blocks arrive before the old ones are pruned.
            ((714, 1000), (714, 1001), false),
            ((714, 1000), (714, 1008), false),
            ((714, 1000), (720, 1008), false),
            ((714, 1000), (714, 1009), true),
            ((714, 1000), (705, 1000), true),
            ((730, 1000), (714, 1000), false),
            ((700, 1000), (600, 1000), false),
            ((700, 1000), (1, 1000), true),
            ((1, 1000), (700, 1000), false),
        ] {
            let actual = has_new_services(&create_claim(old), &create_claim(new));
            assert_eq!(actual, expected, "from {old:?} to {new:?}");
        }
    }

    #[test]
    fn backfill_to_exactly_288_bodies_brings_new_services() {
        let [handshake, claim] = [970, 713].map(|first_body_height| Claim {
            height: 1000,
            first_body_height,
            ..Claim::default()
        });
        assert!(has_new_services(&handshake, &claim));
    }

    #[test]
    fn short_backfill_to_288_bodies_brings_new_services() {
        let handshake = Claim { height: 1000, first_body_height: 730, ..Claim::default() };
        assert!(has_new_services(&handshake, &Claim { first_body_height: 713, ..handshake }));
    }

    #[test]
    #[should_panic(expected = "bug 482: the client keeps its service bits")]
    fn short_growth_to_288_bodies_brings_new_services() {
        let handshake = Claim { height: 1000, first_body_height: 730, ..Claim::default() };
        let claim = Claim { height: 1100, first_body_height: 813, ..handshake };
        assert!(has_new_services(&handshake, &claim), "bug 482: the client keeps its service bits");
    }

    /// A restarted sidecar claims height 0 until its full node has answered.
    #[test]
    fn bodies_above_the_claimed_height_count_for_limited_service() {
        let is_limited = |(height, last_body_height)| {
            let last_body_height = Some(last_body_height);
            let claim =
                Claim { height, first_body_height: 95, last_body_height, ..Claim::default() };
            compute_services(&claim).has(ServiceFlags::NETWORK_LIMITED)
        };
        assert_eq!([(0, 400), (350, 400), (0, 381)].map(is_limited), [true, true, false]);
    }
}
