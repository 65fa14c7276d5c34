//! When each copy would complete the head run, and which of them the link is reserved for.

use std::cmp::Reverse;

use super::capacity::{Capacity, EQUAL_RATE_RATIO};
use super::progress::{Progress, collect_progress};
use super::{HeadMonitor, LONG_GAP, MAX_BODY_TIME, MAX_GAP, RECONNECT_TIME};
use crate::PeerId;
use crate::bodies::pass::Pass;
use crate::bodies::source::{MAX_TRUST, Trust};
use crate::bodies::window::Slot;
use crate::meter::Seconds;

/// Failed copies threaten the promise if the link needs longer than this for the run.
const CONTENDED_TIME: Seconds = 1.0;

/// How one request completes the head run, with the run's later pieces if it is for pieces.
#[derive(Clone, Debug)]
pub(super) struct Forecast {
    pub(super) progress: Progress,
    pub(super) trust: Trust,
    /// Its peer comes first.
    pub(super) senders: Vec<PeerId>,
    pub(super) missing_bytes: f64,
    /// Time to completion at the current rates.
    pub(super) arrival: Seconds,
    /// The same, and the rate, if the senders had the link to themselves.
    pub(super) min_arrival: Seconds,
    pub(super) max_rate: f64,
    /// Whether it is arriving, and can keep the promise.
    pub(super) is_timely: bool,
    /// Whether a new connection would deliver it sooner, because replies are ordered.
    pub(super) is_blocked: bool,
}

impl Forecast {
    /// Orders copies of a run of `length` bytes: the oldest adequately fast one is the greatest.
    pub(super) fn get_seniority(&self, pass: &Pass, length: f64) -> impl Ord + use<> {
        let draw = pass.get_peer(self.senders[0]).1.draw.to_bits();
        (
            is_adequate(self.max_rate, length),
            Reverse((self.progress.attempt.sent_at.to_bits(), draw)),
        )
    }
}

/// Whether a peer with `max_rate` may be the adequately fast one, given a run of `length` bytes.
pub(super) fn is_adequate(max_rate: f64, length: f64) -> bool {
    max_rate * MAX_BODY_TIME > EQUAL_RATE_RATIO * length
}

/// The state of the head run in one pass.
#[derive(Debug)]
pub(super) struct Plan {
    /// Time for which the run has been the head, and since the previous one was complete.
    pub(super) age: Seconds,
    wait: Seconds,
    pub(super) length: f64,
    pub(super) capacity: Capacity,
    /// The copies that are arriving or about to. Those of one slot are in order of arrival.
    pub(super) copies: Vec<Forecast>,
    /// A liar can look fastest and never finish. So this is the oldest of the most trusted timely
    /// copies, and only without one the earliest.
    pub(super) primary: Option<Forecast>,
}

impl Plan {
    pub(super) fn new(pass: &Pass, head: &HeadMonitor) -> Self {
        let (age, wait) = (pass.now() - head.since, pass.now() - head.completed_at);
        let HeadMonitor { length, capacity, .. } = *head;
        let mut plan = Self { age, wait, length, capacity, copies: Vec::new(), primary: None };
        for slot in head.targets.iter().filter_map(|it| pass.window().slots().get(&it.key)) {
            plan.add_copies(pass, slot);
        }
        let primary = plan.copies.iter().max_by_key(|it| {
            let seniority = (it.trust, it.get_seniority(pass, length));
            let earliness = Reverse(it.min_arrival.to_bits());
            (it.is_timely.then_some(seniority), it.progress.is_delivering, earliness)
        });
        Self { primary: primary.cloned(), ..plan }
    }

    fn add_copies(&mut self, pass: &Pass, slot: &Slot) {
        let (now, window, peers) = (pass.now(), pass.window(), &*pass.context.peers);
        let get_trust = |copy: &Progress| pass.get_peer(copy.attempt.peer).1.record.trust;
        let (mut later_bytes, mut later_copies) = (0.0, Vec::new());
        let parts = window.iter_run(slot.run).filter(|_| slot.part().is_some());
        for part in parts.filter(|part| part.key() > slot.key()) {
            later_bytes += window.estimate_length(part);
            let mut copies = collect_progress(now, peers, part).into_iter();
            later_copies.extend(copies.find(Progress::is_receiving));
        }
        // Only the first reply tells how many pieces follow.
        if slot.part().is_some() && slot.length.is_none() {
            later_bytes += (self.length - window.estimate_length(slot)).max(0.0);
        }
        let copies = collect_progress(now, peers, slot).into_iter();
        for progress in copies.filter(|it| it.is_delivering || pass.is_sending(it.attempt.peer)) {
            let (id, transfer, trust) =
                (progress.attempt.peer, progress.transfer, get_trust(&progress));
            let own_bytes = transfer.length - transfer.received_bytes;
            let (mut senders, mut missing_bytes) = (vec![id], own_bytes + later_bytes);
            // A fully trusted peer must be able to do without the others.
            for other in
                later_copies.iter().filter(|it| trust < MAX_TRUST || get_trust(it) == trust)
            {
                missing_bytes -= other.transfer.received_bytes;
                senders.extend(Some(other.attempt.peer).filter(|other| *other != id));
            }
            let get_max_rate = |id: &PeerId| self.capacity.estimate_max_rate(pass, *id);
            let max_rate = senders.iter().map(get_max_rate).sum::<f64>().min(self.capacity.rate);
            let rate: f64 = senders.iter().map(|id| peers[id].link().get_rate()).sum();
            let link = peers[&id].link();
            let delay = link.estimate_queue_delay(progress.attempt.id) * link.get_rate()
                / get_max_rate(&id);
            let is_blocked = delay > RECONNECT_TIME && !peers[&id].is_inbound();
            let min_arrival = (missing_bytes / max_rate)
                .max(
                    own_bytes / get_max_rate(&id) + if is_blocked { RECONNECT_TIME } else { delay },
                )
                .max(now - progress.attempt.expected_at);
            let arrival = transfer.arrival.max(missing_bytes / rate);
            let is_timely = progress.is_delivering && self.age + min_arrival < MAX_GAP;
            self.copies.push(Forecast {
                progress,
                trust,
                senders,
                missing_bytes,
                arrival,
                min_arrival,
                max_rate,
                is_timely,
                is_blocked,
            });
        }
    }

    /// The copies whose bytes are arriving, or those of a reply before them.
    pub(super) fn iter_arriving(&self) -> impl Iterator<Item = &Forecast> {
        self.copies.iter().filter(|it| it.progress.is_delivering)
    }

    pub(super) fn get_timely_primary(&self) -> Option<&Forecast> {
        self.primary.as_ref().filter(|it| it.is_timely)
    }

    /// Whether the primary copy is not expected to fail.
    pub(super) fn is_trusted(&self) -> bool {
        self.get_timely_primary().is_some_and(|it| it.trust == MAX_TRUST)
    }

    pub(super) fn is_contended(&self) -> bool {
        self.capacity.is_confirmed() && self.length > self.capacity.rate * CONTENDED_TIME
    }

    /// Returns the time until the commit gap is `gap`. Commits may have waited for the run's header.
    pub(super) fn get_time_left(&self, gap: Seconds) -> Seconds {
        (gap - self.wait.min(self.age + LONG_GAP.min(MAX_GAP - gap))).max(RECONNECT_TIME)
    }
}
