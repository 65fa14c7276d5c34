//! Closes the connections that would make the head run break the progress promise. That discards
//! partial transfers, so it is the last resort.

use std::collections::{BTreeMap, BTreeSet};

use super::estimate::{Progress, collect_progress};
use super::{RECONNECT_TIME, has_had_trial};
use crate::PeerId;
use crate::bodies::Reconnect;
use crate::bodies::pass::Pass;
use crate::bodies::window::Slot;
use crate::meter::Seconds;

/// The link counts as full above the first fraction of its rate, and is filled up to the second.
const FULL_LINK_FRACTION: f64 = 0.87;
const ADMITTED_FRACTION: f64 = 0.8;
/// A transfer that needs the link for less than this is left to finish.
const MIN_SHED_TIME: Seconds = 0.05;

/// The state of the head run with all its pieces.
#[derive(Debug)]
pub(super) struct BodyProgress {
    /// The best sender of each piece that is arriving, and their total rate.
    pub(super) senders: BTreeSet<PeerId>,
    rate: f64,
    missing_bytes: f64,
    pub(super) arrival: Seconds,
}

impl BodyProgress {
    /// `first` is the best request for `slot`, which is the whole run or its first missing pieces.
    pub(super) fn new(pass: &Pass, slot: &Slot, first: &Progress) -> Self {
        let mut senders = BTreeSet::from([first.attempt.peer]);
        let mut missing_bytes = first.transfer.length - first.transfer.received_bytes;
        // Only the first reply tells how many pieces follow.
        if slot.part().is_some() && slot.length.is_none() {
            missing_bytes +=
                (pass.window().get_mean_body_length() - first.transfer.length).max(0.0);
        }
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
        let arrival = first.transfer.arrival.max(missing_bytes / rate);
        Self { senders, rate, missing_bytes, arrival }
    }
}

/// Limits the concurrent transfers from the time that they make the head run late until it is
/// complete. A full link gives each an equal part, so only their number secures a rate, and only
/// with few can a trial show that a peer is fast.
#[derive(Clone, Copy, Debug)]
pub(super) struct TransferLimit {
    /// The most transfers, with all senders of the head run's pieces counted as one.
    pub(super) count: usize,
    pub(super) started_at: Seconds,
    /// The highest total rate since then, which stands for that of the link.
    link_rate: f64,
    pub(super) is_link_full: bool,
    /// When the head run would be complete if it had the link to itself.
    pub(super) earliest_at: Seconds,
}

impl TransferLimit {
    pub(super) fn new(pass: &Pass) -> Self {
        Self {
            count: usize::MAX,
            started_at: pass.now(),
            link_rate: 0.0,
            is_link_full: true,
            earliest_at: 0.0,
        }
    }

    /// On a full link, lowers the limit for `body` to be complete within `remaining_time`. Otherwise
    /// its senders are at their own rate, and it admits as many transfers as leave them that.
    pub(super) fn update(&mut self, pass: &Pass, body: &BodyProgress, remaining_time: Seconds) {
        let rate = pass.congestion.get_current_rate(pass.now());
        self.link_rate = self.link_rate.max(rate);
        self.is_link_full = rate > FULL_LINK_FRACTION * self.link_rate;
        let best_rate = if self.is_link_full { self.link_rate } else { body.rate };
        self.earliest_at = pass.now() + body.missing_bytes / best_rate;
        self.count = if self.is_link_full {
            let required_rate = body.missing_bytes / remaining_time.max(RECONNECT_TIME);
            self.count.min((self.link_rate / required_rate) as usize)
        } else {
            self.count.max((ADMITTED_FRACTION * self.link_rate / body.rate) as usize)
        }
        .max(1);
    }

    /// Returns the transfers beyond the limit. The `senders` of the head run stay, then the other `copies`
    /// in their order, then those with the fewest missing bytes.
    pub(super) fn shed_transfers<'a>(
        &self,
        pass: &Pass,
        senders: &BTreeSet<PeerId>,
        copies: impl Iterator<Item = &'a Progress>,
    ) -> Vec<(PeerId, Reconnect)> {
        let copies: BTreeMap<_, _> =
            copies.enumerate().map(|(index, copy)| (copy.attempt.peer, (index, copy))).collect();
        let mut others: Vec<_> = (pass.iter_peers())
            .filter(|(id, peer, _)| {
                !senders.contains(id)
                    && pass.is_sending(*id)
                    && peer.link().received_bytes > 0
                    && peer.link().has_recent_payload(pass.now())
            })
            .map(|(id, peer, source)| {
                let index = copies.get(&id).map_or(usize::MAX, |it| it.0);
                (index, source.requests.is_empty(), peer.link().get_backlog() as u64, id)
            })
            .collect();
        others.sort();
        let shed = others.into_iter().skip(self.count - 1).filter(|(.., backlog, id)| {
            *backlog as f64 > self.link_rate * MIN_SHED_TIME
                && copies.get(id).is_none_or(|(_, copy)| has_had_trial(pass, copy))
        });
        shed.map(|(.., id)| (id, Reconnect::Congestion)).collect()
    }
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
