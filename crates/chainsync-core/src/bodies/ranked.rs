//! Assigns runs in the order that the fleet ranks them, each to a random holder that is in time.

use super::distribution::{Distribution, Lane, RankedRun, Role};
use super::pass::{Offer, Pass};
use super::window::Slot;
use crate::PeerId;
use crate::meter::Seconds;
use crate::peers::link::TransferState;
use crate::tree::Result;
use crate::wire::{MAX_PIPELINED_REQUESTS, MAX_RUN_BYTES};

/// Requests that fill the link: at least this many, and as many as take it this long plus a round
/// trip. More make each hop slower; fewer leave the downlink idle behind crowded uplinks.
const MIN_REQUEST_COUNT: f64 = 12.0;
const REQUEST_TIME: Seconds = 0.5;
/// On a link that would need longer than this for them, the following number is enough.
const MAX_QUEUE_TIME: Seconds = 5.0;
const SLOW_REQUEST_COUNT: f64 = 3.0;
/// The requests to a peer below this part of a typical transfer's rate count in proportion.
const FULL_RATE_FRACTION: f64 = 0.5;
/// A pass ends after this many slots without a free holder, which bounds its cost.
const MAX_MISS_COUNT: usize = 48;
/// A run waits for a holder without credit if every other would be this much later.
const CREDIT_WAIT: Seconds = 2.0;
/// A holder is in time if twice its estimate is at most this much later than due.
const ARRIVAL_SLACK: Seconds = 0.5;
/// Holders whose costs differ by less than this are chosen at random. One with requests costs as
/// much more than an idle one.
const COST_JITTER: Seconds = 0.1;
/// A holder costs as much more as it is further ahead than this, up to the following time. The nodes at
/// the front have only each other and the sources, so those behind must leave them their uplinks.
const MAX_LEVEL_LEAD: Seconds = 3.0;
const MAX_LEAD_COST: Seconds = 60.0;
/// A starved node scales that cost to below [`CREDIT_WAIT`], so it only orders the holders with credit.
const STARVED_LEAD_FACTOR: f64 = 0.9 * CREDIT_WAIT / MAX_LEAD_COST;
/// A longer slot is requested in pieces, so holders are compared for this length.
const MAX_REQUEST_LENGTH: f64 = 1e6;

/// A peer with its current estimates.
#[derive(Clone, Copy, Debug)]
struct Supplier {
    offer: Offer,
    role: Role,
    has_credit: bool,
}

impl Supplier {
    fn new(pass: &Pass, id: PeerId, role: Role) -> Self {
        let (now, (peer, source)) = (pass.now(), pass.get_peer(id));
        let link = peer.link();
        let has_capacity = match link.get_state(now) {
            TransferState::Idle => true,
            TransferState::Overdue => source.requests.is_empty(),
            TransferState::Stalled => false,
            TransferState::Active => {
                link.get_request_count() < MAX_PIPELINED_REQUESTS / 2
                    && link.get_active_backlog() < link.get_credit().min(source.get_max_credit())
            }
        };
        let has_credit = has_capacity
            && !peer.is_in_debt()
            && peer.resume_at() <= now
            && !source.is_backing_off(now);
        Self { offer: pass.create_offer(id, peer, source), role, has_credit }
    }
}

/// Requests the runs of `lane` until it has its share of the link.
pub(super) fn assign_ranked_runs(
    pass: &mut Pass,
    distribution: &mut Distribution,
    lane: Lane,
) -> Result<()> {
    let peers = distribution.list_suppliers(pass, lane);
    let loads = peers.iter().map(|(id, _)| compute_load(pass, *id));
    let mut free_share = distribution.get_link_share(lane) - loads.sum::<f64>();
    if free_share <= 0.0 {
        return Ok(());
    }
    let mut suppliers: Vec<_> =
        peers.into_iter().map(|(id, role)| Supplier::new(pass, id, role)).collect();
    let mut miss_count = 0;
    for run in distribution.rank_runs(pass, lane) {
        while free_share > 0.0 && miss_count < MAX_MISS_COUNT {
            let choice = run.extent.iter_queued(pass.window()).find_map(|slot| {
                let index = choose_supplier(pass, distribution, &suppliers, &run, slot);
                miss_count += usize::from(index.is_none());
                Some((index?, slot.key()))
            });
            let Some((index, key)) = choice else { break };
            let (id, role) = (suppliers[index].offer.peer, suppliers[index].role);
            pass.piece_offset = distribution.draw_fraction();
            let has_pieces = suppliers[index].offer.has_pieces;
            let Some(key) = pass.isolate_stripe(key, &run.extent.pieces, has_pieces)? else {
                break;
            };
            let is_sent = pass.request(id, key, pass.get_peer(id).1.get_memory_class())?;
            suppliers[index] = Supplier::new(pass, id, role);
            suppliers[index].has_credit &= is_sent;
            free_share -= f64::from(is_sent) * compute_request_share(pass, id);
        }
    }
    Ok(())
}

/// Returns the part of the link that one request to the peer `id` stands for.
fn compute_request_share(pass: &Pass, id: PeerId) -> f64 {
    let length = pass.window().mean_length().min(pass.max_part_length.max(MAX_RUN_BYTES as f64));
    let time = REQUEST_TIME + pass.get_peer(id).0.link().round_trip;
    let count_per_second = pass.congestion.get_rate() / length;
    let min_count =
        (MAX_QUEUE_TIME * count_per_second).clamp(SLOW_REQUEST_COUNT, MIN_REQUEST_COUNT);
    1.0 / (time * count_per_second).max(min_count)
}

/// Returns the same for all its requests, unless they are stalled.
fn compute_load(pass: &Pass, id: PeerId) -> f64 {
    let (peer, source) = pass.get_peer(id);
    if source.requests.is_empty() || peer.link().get_state(pass.now()) != TransferState::Active {
        return 0.0;
    }
    source.requests.len() as f64 * compute_request_load(pass, id)
}

/// Returns the share of one request to the peer `id`, or less if that peer is slower than the others.
pub(super) fn compute_request_load(pass: &Pass, id: PeerId) -> f64 {
    let link = pass.get_peer(id).0.link();
    let rate_ratio = link.get_rate() / (FULL_RATE_FRACTION * pass.congestion.get_transfer_rate());
    let weight = if link.is_measured() { rate_ratio.min(1.0) } else { 1.0 };
    weight * compute_request_share(pass, id)
}

/// Returns the download time by which the contiguous bodies of the peer `id` exceed this node's.
fn estimate_lead(pass: &Pass, id: PeerId) -> Seconds {
    let (window, claim) = (pass.window(), pass.get_peer(id).0.claim());
    let height = claim.last_body_height.unwrap_or(claim.height);
    let count = height.saturating_sub(window.get_written_height(window.consumed_height()));
    count as f64 * window.get_mean_body_length() / pass.congestion.get_rate()
}

/// Returns the index of a random one of the least advanced holders that deliver `slot` in time, or
/// else of the fastest.
/// Returns `None` if the slot should wait for a better holder than those with credit.
fn choose_supplier(
    pass: &Pass,
    distribution: &mut Distribution,
    suppliers: &[Supplier],
    run: &RankedRun,
    slot: &Slot,
) -> Option<usize> {
    let length = pass.window().estimate_length(slot).min(MAX_REQUEST_LENGTH);
    let has_source_credit = distribution.has_source_credit(pass);
    let holders = suppliers.iter().enumerate().filter(|(_, it)| {
        it.role <= run.max_role
            && (has_source_credit || it.role.is_relay())
            && run.extent.is_held_by(&pass.context.peers[&it.offer.peer], slot)
            && pass.is_available(it.offer.peer, slot)
    });
    let lead_factor = if distribution.is_starved() { STARVED_LEAD_FACTOR } else { 1.0 };
    let costs = holders.map(|(index, Supplier { offer, has_credit, .. })| {
        let lateness = (2.0 * offer.estimate_arrival(length) - run.due - ARRIVAL_SLACK).max(0.0);
        let wait = match (has_credit, pass.get_peer(offer.peer).1.requests.is_empty()) {
            (true, true) => 0.0,
            (true, false) => COST_JITTER,
            (false, _) => CREDIT_WAIT,
        };
        let lead = (estimate_lead(pass, offer.peer) - MAX_LEVEL_LEAD).clamp(0.0, MAX_LEAD_COST);
        (lateness + wait + lead_factor * lead + COST_JITTER * distribution.draw_fraction(), index)
    });
    let (_, index) = costs.min_by(|left, right| left.0.total_cmp(&right.0))?;
    suppliers[index].has_credit.then_some(index)
}
