//! Closes the connections that would make the head run break the progress promise. That discards
//! partial transfers, so it is the last resort.

use std::collections::BTreeSet;

use super::RECONNECT_TIME;
use super::estimate::{Progress, collect_progress};
use crate::PeerId;
use crate::bodies::Reconnect;
use crate::bodies::pass::Pass;
use crate::bodies::window::Slot;
use crate::meter::Seconds;

/// The state of the head run with all its pieces.
#[derive(Debug)]
pub(super) struct BodyProgress {
    /// The best sender of each piece that is arriving, and their total rate.
    senders: BTreeSet<PeerId>,
    rate: f64,
    pub(super) arrival: Seconds,
}

impl BodyProgress {
    /// `first` is the best request for `slot`, which is the whole run or its first missing pieces.
    pub(super) fn new(pass: &Pass, slot: &Slot, first: &Progress) -> Self {
        let mut senders = BTreeSet::from([first.attempt.peer]);
        let mut missing_bytes = first.transfer.length - first.transfer.received_bytes;
        let parts = pass.window().iter_run(slot.run).filter(|_| slot.part().is_some());
        for part in parts.filter(|part| part.key() > slot.key()) {
            let progress = collect_progress(pass.now(), pass.context.peers, part);
            let best =
                progress.iter().find(|it| it.is_delivering && it.transfer.received_bytes > 0.0);
            missing_bytes += pass.window().estimate_length(part)
                - best.map_or(0.0, |it| it.transfer.received_bytes);
            senders.extend(best.map(|it| it.attempt.peer));
        }
        let rate: f64 = senders.iter().map(|id| pass.get_peer(*id).0.link().get_rate()).sum();
        Self { senders, rate, arrival: first.transfer.arrival.max(missing_bytes / rate) }
    }
}

/// Returns just enough of the transfers that share the link with `body` for it to be complete
/// within `remaining_time`. The senders of its `copies` are spared.
pub(super) fn shed_transfers<'a>(
    pass: &Pass,
    body: BodyProgress,
    copies: impl Iterator<Item = &'a Progress>,
    remaining_time: Seconds,
) -> Vec<(PeerId, Reconnect)> {
    let now = pass.now();
    let mut spared: BTreeSet<_> = copies.map(|it| it.attempt.peer).collect();
    spared.extend(&body.senders);
    let others = pass.iter_peers().filter(|(id, peer, _)| {
        !spared.contains(id)
            && peer.link().has_recent_payload(now)
            && peer.link().has_body_request()
    });
    // The bytes that each other transfer takes from the link before the run is complete.
    let mut others: Vec<_> = others
        .map(|(id, peer, _)| {
            (id, peer.link().get_backlog().min(peer.link().get_rate() * body.arrival))
        })
        .collect();
    others.sort_by(|left, right| right.1.total_cmp(&left.1));
    let rate = pass.congestion.get_current_rate(now);
    let other_bytes: f64 = others.iter().map(|(_, bytes)| bytes).sum();
    if other_bytes < rate * RECONNECT_TIME {
        return Vec::new();
    }
    let mut excess_bytes =
        other_bytes + body.rate * body.arrival - rate * remaining_time.max(RECONNECT_TIME);
    let shed = others.into_iter().take_while(|(_, bytes)| {
        excess_bytes -= bytes;
        excess_bytes + bytes > 0.0
    });
    shed.map(|(id, _)| (id, Reconnect::Congestion)).collect()
}

/// Replies are ordered, so only a new connection puts a copy before earlier requests. Returns the
/// sender whose copy would then be the first of `copies`, if it would otherwise take over `max_arrival`.
pub(super) fn find_blocked_sender<'a>(
    pass: &Pass,
    copies: impl Iterator<Item = &'a Progress>,
    max_arrival: Seconds,
) -> Option<PeerId> {
    let arrivals = copies.filter(|it| it.is_delivering).map(|copy| {
        let is_inbound = pass.get_peer(copy.attempt.peer).0.is_inbound();
        let gain = (estimate_queue_delay(pass, copy) - RECONNECT_TIME).max(0.0);
        (copy.transfer.arrival - if is_inbound { 0.0 } else { gain }, copy)
    });
    let (arrival, copy) = arrivals.min_by(|left, right| left.0.total_cmp(&right.0))?;
    (copy.transfer.arrival > arrival.max(max_arrival)).then_some(copy.attempt.peer)
}

fn estimate_queue_delay(pass: &Pass, copy: &Progress) -> Seconds {
    pass.get_peer(copy.attempt.peer).0.link().estimate_queue_delay(copy.attempt.id)
}
