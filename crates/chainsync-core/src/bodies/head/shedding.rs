//! Limits the transfers that share the link with the primary copy of the head run.
//!
//! A full link gives each transfer an equal part, so only their number secures a rate.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use super::capacity::SETTLING_TIME;
use super::plan::{Plan, is_adequate};
use super::progress::{Progress, collect_progress};
use super::{CRITICAL_GAP, FAN_OUT, LONG_GAP, RECONNECT_TIME};
use crate::PeerId;
use crate::bodies::pass::Pass;
use crate::meter::Seconds;

/// The commit gap that other transfers may cause. A copy that may fail must leave time for others.
const TRUSTED_GAP: Seconds = 15.0;
const UNTRUSTED_GAP: Seconds = 6.0;
/// They may always stretch the primary copy's time by this factor.
const MAX_SLOWDOWN: f64 = 1.1;
/// A transfer that needs the link for less than this is left to finish.
const MIN_SHED_TIME: Seconds = 0.05;

/// Iterates over the peers that complete pieces of the head run within `max_arrival`. The primary
/// copy would have to repeat those if they were closed.
fn iter_imminent_piece_senders(pass: &Pass, max_arrival: Seconds) -> impl Iterator<Item = PeerId> {
    let height = pass.admission.height;
    let parts = pass.window().iter_heights(height..height + 1).filter(|it| it.part().is_some());
    let copies = parts.filter_map(|part| {
        collect_progress(pass.now(), pass.context.peers, part)
            .into_iter()
            .find(Progress::is_receiving)
    });
    copies.filter(move |it| it.transfer.arrival < max_arrival).map(|it| it.attempt.peer)
}

impl Plan {
    /// Returns the part of the link that a transfer from the peer `id` takes, if each sender of the
    /// primary copy needs `share`.
    fn compute_cost(&self, pass: &Pass, id: PeerId, share: f64) -> f64 {
        share.min(self.capacity.get_max_rate(pass.get_peer(id).1))
    }

    /// Returns the rate that each sender of the primary copy needs for `rate` in total, unless they
    /// are slower, and what that leaves of the link.
    fn divide_link(&self, rate: f64) -> (f64, f64) {
        let max_rate = self.primary.as_ref().map_or(self.capacity.rate, |it| it.max_rate);
        let rate = rate.min(max_rate / MAX_SLOWDOWN).max(1.0);
        match &self.primary {
            Some(primary) => (rate / primary.senders.len() as f64, self.capacity.rate - rate),
            None => (rate, self.capacity.rate),
        }
    }

    fn is_competing(&self, pass: &Pass, id: PeerId) -> bool {
        pass.is_sending(id) && self.primary.as_ref().is_none_or(|it| !it.senders.contains(&id))
    }

    /// Returns how many copies of `missing_bytes` may be in transfer if the primary one is timely.
    fn count_timely_copies(&self, missing_bytes: f64) -> usize {
        let (share, spare_rate) =
            self.divide_link(missing_bytes / self.get_time_left(UNTRUSTED_GAP));
        1 + usize::from(spare_rate >= share || !self.is_contended())
    }

    /// Returns how many more requests the run may have, each of which would send `missing_bytes`. Only
    /// among few does a trial show that a peer is fast, so their number doubles only on an idle link.
    /// It has had no timely copy for `wait_time`.
    pub(super) fn count_spare_copies(&self, missing_bytes: f64, wait_time: Seconds) -> usize {
        let idle_time = self.capacity.get_idle_time().min(wait_time - SETTLING_TIME).max(0.0);
        let max_count = match (self.get_timely_primary(), self.iter_arriving().next()) {
            _ if !self.is_contended() => usize::MAX,
            (Some(_), _) => self.count_timely_copies(missing_bytes),
            (None, Some(_)) => {
                let count = self.capacity.rate * self.get_time_left(CRITICAL_GAP) / missing_bytes;
                FAN_OUT.compute_limit(idle_time).max(count as usize)
            }
            (None, None) => FAN_OUT.compute_limit(idle_time) / 2,
        };
        // Beside an arriving copy, more than the link carries in a reconnect only slow each other down.
        let carried_count = match self.iter_arriving().next() {
            Some(_) if self.capacity.is_confirmed() => {
                (self.capacity.rate * RECONNECT_TIME / self.length) as usize
            }
            _ => usize::MAX,
        };
        let max_count = max_count.min(FAN_OUT.compute_limit(idle_time).max(carried_count));
        max_count.saturating_sub(self.copies.len())
    }

    /// Limits the transfers that assignment starts. They outlast the run, so they must leave enough
    /// for a whole one.
    pub(super) fn limit_admission(&self, pass: &mut Pass) {
        let (is_idle, is_exclusive) =
            (self.capacity.get_idle_time() > 0.0, pass.admission.is_exclusive);
        let mut rate = self.length / if is_idle { LONG_GAP } else { UNTRUSTED_GAP };
        // Pieces from several peers cost the run nothing, and their failures overlap.
        if let Some(it) = self.primary.as_ref().filter(|_| is_exclusive && !self.is_trusted()) {
            rate = rate.min(it.senders.len() as f64 * it.progress.transfer.length / RECONNECT_TIME);
        }
        let (share, spare_rate) = self.divide_link(rate);
        if spare_rate < share * pass.context.peers.len() as f64 && !(is_exclusive && is_idle) {
            let ids = pass.context.peers.keys().filter(|id| self.is_competing(pass, **id));
            let used_rate: f64 = ids.map(|id| self.compute_cost(pass, *id, share)).sum();
            pass.admission.spare_count = Some(((spare_rate - used_rate) / share) as usize);
        }
        // The recorded rates may be wrong, but the pace of the run is measured.
        let arrival = self.iter_arriving().map(|it| it.arrival).fold(f64::INFINITY, f64::min);
        if self.is_contended() && !is_idle && !is_exclusive && self.age + arrival > UNTRUSTED_GAP {
            pass.admission.spare_count = Some(0);
        }
        let primary = self.get_timely_primary().filter(|_| is_exclusive);
        pass.admission.min_trust = primary.map(|it| it.trust.min(0));
    }

    /// Returns the peers whose transfers make the primary copy late. Those of the head run come first,
    /// and may delay it until the gap is critical: they count if it fails.
    pub(super) fn list_excess_peers(&self, pass: &Pass) -> Vec<PeerId> {
        let gap = if self.is_trusted() { TRUSTED_GAP } else { UNTRUSTED_GAP };
        let max_arrival = self.get_time_left(gap.max(LONG_GAP));
        let late = self
            .primary
            .as_ref()
            .filter(|it| it.arrival > max_arrival.max(MAX_SLOWDOWN * it.min_arrival));
        let Some(primary) = late else { return Vec::new() };
        let trials = self.copies.iter().filter(|it| !it.progress.has_had_trial(pass));
        let earliest = self.iter_arriving().min_by_key(|it| it.arrival.to_bits());
        let imminent = earliest.filter(|it| 2.0 * it.arrival < primary.min_arrival);
        let mut exempt_ids: BTreeSet<_> = trials.chain(imminent).map(|it| it.senders[0]).collect();
        exempt_ids.extend(iter_imminent_piece_senders(pass, primary.min_arrival / 2.0));
        let mut others = Vec::new();
        for (id, peer, source) in pass.iter_peers().filter(|it| self.is_competing(pass, it.0)) {
            let (link, height) = (peer.link(), source.requests.values().next().map(|it| it.height));
            if link.received_bytes == 0 {
                cov_mark::hit!(peer_without_received_bytes_is_not_shed);
            } else if link.has_recent_payload(pass.now())
                && link.get_backlog() > self.capacity.rate * MIN_SHED_TIME
            {
                let value =
                    (height == Some(pass.admission.height), height.is_some(), source.record.trust);
                others.push((Reverse(value), link.get_backlog() as u64, id));
            }
        }
        others.sort();
        let mut divisions = [gap, CRITICAL_GAP]
            .map(|gap| self.divide_link(primary.missing_bytes / self.get_time_left(gap)));
        others.retain(|&(Reverse((is_head, _, trust)), _, id)| {
            let (share, spare_rate) = divisions[usize::from(is_head)];
            let is_kept = self.compute_cost(pass, id, share) <= spare_rate
                || (is_head
                    && (!primary.is_timely || trust > primary.trust || exempt_ids.contains(&id)));
            for (share, spare_rate) in divisions.iter_mut().filter(|_| is_kept) {
                *spare_rate -= self.compute_cost(pass, id, *share);
            }
            !is_kept
        });
        others.into_iter().map(|(.., id)| id).collect()
    }

    /// Cancels the arriving copies of each slot except for the first to complete, and the second if the
    /// link has spare rate for it. The primary and the oldest timely copy stay too, and any that is
    /// trusted more than all earlier ones.
    pub(super) fn cancel_slow_copies(&mut self, pass: &mut Pass) {
        let timely = self.copies.iter().filter(|it| it.is_timely && !self.is_trusted());
        let oldest = timely
            .max_by_key(|it| it.get_seniority(pass, self.length))
            .map(|it| it.progress.attempt);
        let kept = [oldest, self.primary.as_ref().map(|it| it.progress.attempt)];
        let max_count =
            self.get_timely_primary().map_or(1, |it| self.count_timely_copies(it.missing_bytes));
        let (is_contended, mut slots) = (self.is_contended(), BTreeMap::new());
        self.copies.retain(|copy| {
            let (attempt, (peer, source)) = (copy.progress.attempt, pass.get_peer(copy.senders[0]));
            if !copy.progress.is_receiving()
                || !copy.progress.has_had_trial(pass)
                || peer.link().is_in_slow_start(pass.now())
            {
                return true;
            }
            let (count, trust) =
                slots.entry(source.requests.get(&attempt.id).copied()).or_insert((0, copy.trust));
            let is_useful =
                !is_contended || is_adequate(copy.max_rate, copy.progress.transfer.length);
            let is_kept = *count < if is_useful { max_count } else { 1 }
                || copy.trust > *trust
                || kept.contains(&Some(attempt));
            *count += 1;
            *trust = copy.trust.max(*trust);
            if !is_kept {
                pass.cancel(attempt.peer, attempt.id);
            }
            is_kept
        });
    }

    /// Whether a second copy is worth the link's spare rate, because the primary one may fail too late.
    pub(super) fn needs_backup(&self) -> bool {
        let is_late =
            self.get_timely_primary().is_some_and(|it| self.age + it.min_arrival > LONG_GAP);
        is_late && self.is_contended() && !self.is_trusted()
    }
}
