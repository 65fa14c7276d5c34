//! Fetches stripes from the relays of this site.

use rand::Rng;
use rand::rngs::SmallRng;

use super::horizon::Horizon;
use super::neighbors::{Neighbors, Role};
use super::supplier::{choose_supplier, collect_suppliers};
use crate::bodies::pass::Pass;
use crate::meter::Seconds;
use crate::peers::link::TransferState;
use crate::tree::Result;
use crate::wire::MAX_RUN_BYTES;

/// Requests in flight: at least this many, and as many as take the link this long plus a round
/// trip. More make each hop slower; fewer leave the downlink idle behind crowded uplinks.
const MIN_REQUEST_COUNT: f64 = 12.0;
const REQUEST_TIME: Seconds = 0.3;
/// The requests to a relay below this part of the download rate are not counted.
const MIN_RATE_FRACTION: f64 = 0.01;
/// A stripe that one relay holds precedes a common one that is due up to this much sooner.
const RARITY_LEAD: Seconds = 10.0;
/// A random part of that lead, which makes members fetch different stripes.
const RARITY_JITTER: f64 = 0.5;
/// A stripe is fetched earlier by this multiple of the time that it takes the link.
const LENGTH_LEAD_FACTOR: f64 = 2.0;
/// A pass ends after this many stripes without a free holder, which bounds its cost.
const MAX_MISS_COUNT: usize = 48;

pub(super) fn request_from_relays(
    pass: &mut Pass,
    rng: &mut SmallRng,
    neighbors: &Neighbors,
    horizon: &Horizon,
) -> Result<()> {
    let (request_count, target_count) = count_requests(pass, neighbors);
    let mut free_count = target_count - request_count;
    if free_count <= 0.0 {
        return Ok(());
    }
    let rate = pass.congestion.get_rate();
    let mut relays = collect_suppliers(pass, neighbors, |role| role == Role::LocalRelay);
    let available = horizon.iter().filter(|stripe| stripe.holders.local_count > 0);
    let mut stripes: Vec<_> = available
        .map(|stripe| {
            // A stripe that only slow or failing relays hold is not worth an early request.
            let rarity = f64::from(stripe.holders.is_arriving)
                / f64::from(stripe.holders.local_count).sqrt();
            let lead = RARITY_LEAD * (rarity + RARITY_JITTER * rng.random::<f64>());
            let order = (stripe.distance - LENGTH_LEAD_FACTOR * stripe.length) / rate - lead;
            // Commits wait for the head stripe, however common it is.
            (if stripe.distance <= 0.0 { f64::MIN } else { order }, stripe)
        })
        .collect();
    stripes.sort_unstable_by(|left, right| left.0.total_cmp(&right.0));
    let mut miss_count = 0;
    for (_, stripe) in stripes {
        let due = stripe.distance / rate;
        while free_count > 0.0 && miss_count < MAX_MISS_COUNT {
            let choice = stripe.iter_queued(pass.window()).find_map(|slot| {
                let choice = choose_supplier(pass, rng, (&relays, Role::LocalRelay), (slot, due));
                miss_count += usize::from(choice.is_none());
                choice
            });
            let Some((index, key)) = choice else { break };
            pass.piece_offset = rng.random();
            free_count -= f64::from(relays[index].send_request(pass, key)?);
        }
    }
    Ok(())
}

/// Whether the relays accept so few requests that their announcements do not show a supply.
pub(super) fn is_underused(pass: &Pass, neighbors: &Neighbors) -> bool {
    count_requests(pass, neighbors).0 < MIN_REQUEST_COUNT / 2.0
}

/// Returns the number of requests in flight, and the target for that number.
fn count_requests(pass: &Pass, neighbors: &Neighbors) -> (f64, f64) {
    let rate = pass.congestion.get_rate();
    let (mut request_count, mut round_trip_sum) = (0.0, 0.0);
    for ((_, peer, source), role) in pass.iter_peers().zip(neighbors.iter_roles()) {
        if (role == Role::LocalRelay || source.has_delivered())
            && !source.requests.is_empty()
            && peer.link.get_state(pass.now()) == TransferState::Active
            && (!peer.link.is_measured() || peer.link.get_rate() > MIN_RATE_FRACTION * rate)
        {
            request_count += source.requests.len() as f64;
            round_trip_sum += source.requests.len() as f64 * peer.link.round_trip;
        }
    }
    let length = pass.window().mean_length().min(pass.max_part_length.max(MAX_RUN_BYTES as f64));
    let time = REQUEST_TIME + round_trip_sum / f64::max(request_count, 1.0);
    (request_count, (time * rate / length).max(MIN_REQUEST_COUNT))
}
