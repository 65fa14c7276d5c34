//! Chooses the segments to request, and the peer for each.

use std::collections::{BTreeMap, BTreeSet};

use rand::Rng;

use super::window::{Role, Slot, Window};
use super::{Relay, is_fast};
use crate::headers::Context;
use crate::headers::session::{Job, JobKind, Session};
use crate::headers::skeleton::STRIDE;
use crate::meter::Seconds;
use crate::{BlockId, DisconnectCause, PeerId, RequestId, Storage};

/// The requests to the site take the link this long at its recent rate, besides the first few.
const IN_FLIGHT_TIME: Seconds = 0.5;
const MIN_IN_FLIGHT_COUNT: usize = 2;
/// A request is late if its peer has been silent for the first time, and in the site also for a typical
/// request's, because it may wait behind an upload on its connection. After the second time it is also
/// late if it needs the following multiple of a typical request's time, which is at most the last.
const MAX_SILENCE: Seconds = 1.0;
const MIN_LATE_AGE: Seconds = 1.0;
const LATE_FACTOR: f64 = 4.0;
const MAX_TYPICAL_TIME: Seconds = 1.5;
/// An import may also take twice as long as the last, up to this time.
const MAX_TIMEOUT: Seconds = 12.0;
/// Late replies take the link too, and cannot be cancelled. So beyond the first few, all that are
/// arriving take at most this long, unless the node receives under the following bytes per second.
const MAX_ARRIVING_TIME: Seconds = 4.0;
const MIN_LINK_RATE: f64 = 8000.0;
/// The first segments precede all others. Of those, one with a single holder is requested as if it
/// were this part of the window nearer, and each by a random part of the following.
const HEAD_COUNT: usize = 2;
const RARITY_LEAD: f64 = 1.0;
const RANDOM_LEAD: f64 = 0.5;

/// A relay that yields keeps the replies that delay the next commit by at most this time.
const MAX_COMMIT_DELAY: Seconds = 1.0;
const ABORT_REASON: &str = "closed because its headers delay the next commit";

/// The unanswered requests.
#[derive(Debug, Default)]
struct InFlight {
    /// Those that are not late, and how many of them are imports.
    ends: BTreeSet<BlockId>,
    import_count: usize,
    /// The late ones whose peer is sending.
    slow_count: usize,
}

impl Relay {
    /// Replaces each connection on which a segment delays the next commit, since no cancel stops a reply
    /// that has started. The headers of an import that this commit needs are no delay.
    pub(super) fn abort_long_replies<S>(
        &self,
        context: &mut Context<'_, S>,
        sessions: &BTreeMap<PeerId, Session>,
        linked_height: u64,
    ) {
        let mut checkpoints = context.tree.anchor.checkpoints.range(context.released.height + 1..);
        let checkpoint_height = checkpoints.next().map_or(0, |(height, _)| *height);
        for (id, session) in sessions {
            let (link, is_import) = (context.peers[id].link(), !self.site_members.contains_key(id));
            let delays_commit = |(request, job): (&RequestId, &Job)| {
                let end_height = job.end.filter(|_| is_import).map_or(0, |end| end.height);
                let start_height = linked_height.max(end_height.saturating_sub(job.count));
                let needed_count = end_height.min(checkpoint_height).saturating_sub(start_height);
                let needed_time = needed_count as f64 * session.stride() as f64 / link.get_rate();
                job.kind == JobKind::Segment
                    && job.received_length > 0
                    && link.estimate_arrival(context.now, *request) > needed_time + MAX_COMMIT_DELAY
            };
            if session.jobs().iter().any(delays_commit) {
                // No block is held below a checkpoint, so this may be a challenger too.
                context.peers.close(*id, DisconnectCause::closed(ABORT_REASON));
            }
        }
    }

    /// Withdraws the requests for segments that have arrived or are not needed. A peer whose
    /// request was late has failed.
    pub(super) fn withdraw_requests<S>(
        &mut self,
        context: &mut Context<'_, S>,
        sessions: &mut BTreeMap<PeerId, Session>,
        window: &Window,
    ) {
        let is_obsolete = |end: BlockId| self.segments.contains_key(&end) || !window.may_need(end);
        for (id, session) in sessions {
            let job_count = session.jobs().len();
            session.withdraw_jobs(context, |_, job| {
                job.kind == JobKind::Segment && job.end.is_some_and(is_obsolete)
            });
            if let Some(neighbor) = self.neighbors.get_mut(id)
                && neighbor.is_late
                && session.jobs().len() < job_count
            {
                neighbor.record_failure(context.now);
            }
        }
    }

    /// Sorts the requests into those in flight and the late ones.
    fn collect_requests<S>(
        &mut self,
        context: &Context<'_, S>,
        sessions: &BTreeMap<PeerId, Session>,
    ) -> InFlight {
        let (now, mut in_flight) = (context.now, InFlight::default());
        self.neighbors.values_mut().for_each(|it| it.is_late = false);
        let jobs = sessions.values().flat_map(|it| it.jobs().iter().map(move |job| (it, job)));
        let jobs = Vec::from_iter(jobs.filter(|(_, (_, job))| job.kind == JobKind::Segment));
        let typical_time = (jobs.len() as f64 / self.segment_meter.get_rate(now))
            .clamp(IN_FLIGHT_TIME, MAX_TYPICAL_TIME);
        for (session, (&request, job)) in jobs {
            let (link, age) = (context.peers[&session.id()].link(), now - job.sent_at);
            let is_import = !self.site_members.contains_key(&session.id());
            let timeout = (LATE_FACTOR * typical_time).max(if is_import {
                2.0 * self.import_time
            } else {
                0.0
            });
            let is_slow = age.max(link.estimate_arrival(now, request)) > timeout.min(MAX_TIMEOUT);
            let is_silent =
                link.get_silence(now) > MAX_SILENCE + if is_import { 0.0 } else { typical_time };
            if is_silent || (age > MIN_LATE_AGE && is_slow) {
                in_flight.slow_count += usize::from(!is_silent);
                self.neighbors.entry(session.id()).or_default().is_late = true;
            } else {
                in_flight.ends.extend(job.end);
                in_flight.import_count += usize::from(is_import);
                self.import_time = self.import_time.max(if is_import { age } else { 0.0 });
            }
        }
        in_flight
    }

    /// Returns the slots that members of the site offer, in the order in which to request them.
    fn rank_slots<'a>(&mut self, window: &Window, missing: &[&'a Slot]) -> Vec<&'a Slot> {
        let (first_index, length) = (window.slots[0].index, window.slots.len() as f64);
        let mut ranked = Vec::new();
        for &slot in missing {
            let count = slot.holders.iter().filter(|(_, role)| *role == Role::LocalRelay).count();
            let offset = (slot.index - first_index) as f64;
            let lead = match offset < HEAD_COUNT as f64 {
                true => RARITY_LEAD + RANDOM_LEAD,
                false => {
                    RARITY_LEAD / (count as f64).sqrt() + RANDOM_LEAD * self.rng.random::<f64>()
                }
            };
            ranked.extend((count > 0).then_some((offset / length - lead, slot)));
        }
        ranked.sort_unstable_by(|left, right| left.0.total_cmp(&right.0));
        ranked.into_iter().map(|(_, slot)| slot).collect()
    }

    pub(super) fn request_segments<S: Storage>(
        &mut self,
        context: &mut Context<'_, S>,
        sessions: &mut BTreeMap<PeerId, Session>,
        window: &Window,
    ) {
        let (now, in_flight) = (context.now, self.collect_requests(context, sessions));
        let is_missing = |end: BlockId| !self.has_segment(end) && !in_flight.ends.contains(&end);
        let missing =
            Vec::from_iter(window.slots.iter().filter(|it| it.end.is_some_and(is_missing)));
        // Bodies can use the link well only once the headers are far ahead of them.
        let rate =
            context.download_rate / (STRIDE as f64 * context.tree.chain().header_length() as f64);
        let max_count = MIN_IN_FLIGHT_COUNT + (IN_FLIGHT_TIME * rate) as usize;
        let arriving_count = match context.download_rate < MIN_LINK_RATE {
            true => 4 * MIN_IN_FLIGHT_COUNT,
            false => MIN_IN_FLIGHT_COUNT.max((MAX_ARRIVING_TIME * rate) as usize),
        };
        let max_count = max_count.min(arriving_count.saturating_sub(in_flight.slow_count));
        // Distant sources need more requests, up to twice this node's share of the rate.
        let importer_count = self.election.iter_importers().count().max(1) as f64;
        let share_count = (2.0 * rate * self.import_time / importer_count) as usize;
        let import_count = max_count.div_ceil(2).max(share_count.min(4 * max_count));
        // The sources of a stuck relay are asked as on a lone node, which an import would slow.
        let import_count =
            if self.is_stuck { 0 } else { import_count.saturating_sub(in_flight.import_count) };
        let site_count = (max_count + in_flight.import_count).saturating_sub(in_flight.ends.len());
        let (mut imports, mut imported) =
            (self.list_imports(now, window, &missing).into_iter(), BTreeSet::new());
        while imported.len() < import_count
            && let Some((slot, cause)) = imports.next()
        {
            if self.request_segment(context, sessions, slot, true) {
                tracing::debug!(now, index = slot.index, ?cause, "importing a segment");
                self.record_import(now, cause);
                imported.insert(slot.index);
            }
        }
        let slots = self.rank_slots(window, &missing).into_iter();
        let slots = slots.filter(|slot| !imported.contains(&slot.index));
        let requested = slots.filter(|slot| self.request_segment(context, sessions, slot, false));
        requested.take(site_count).for_each(drop);
    }

    /// Asks the cheapest holder of `slot` that has credit, and of those the one that is expected to
    /// deliver first. Returns whether there was one.
    fn request_segment<S: Storage>(
        &mut self,
        context: &mut Context<'_, S>,
        sessions: &mut BTreeMap<PeerId, Session>,
        slot: &Slot,
        is_import: bool,
    ) -> bool {
        let (now, Some(end)) = (context.now, slot.end) else { return false };
        let count = end.height - (slot.index - 1) * STRIDE;
        let mut best = None;
        for &(id, role) in
            slot.holders.iter().filter(|(_, it)| is_import || *it == Role::LocalRelay)
        {
            let (peer, neighbor) = (&context.peers[&id], self.neighbors.get(&id));
            let (link, is_member) = (peer.link(), peer.capabilities().is_member());
            let has_credit = link.get_backlog() < link.get_credit()
                || sessions[&id].jobs().values().all(|job| job.kind != JobKind::Segment);
            if !has_credit
                || (self.is_yielding && !is_fast(peer))
                || neighbor.is_some_and(|it| now < it.busy_until || !it.is_usable(now))
                || (!is_member && (slot.start.is_none() || peer.is_in_debt()))
            {
                continue;
            }
            let length = count as f64 * peer.capabilities().header_stride as f64;
            let arrival = link.estimate_start(now) + length / link.get_rate();
            // Members that start together would otherwise all choose the same peer.
            let is_suspect =
                role == Role::LocalRelay && neighbor.is_some_and(|it| it.failure_count >= 1.0);
            let cost = (is_suspect, role, arrival * (1.0 + self.rng.random::<f64>()));
            if best.is_none_or(|(best_cost, _)| cost < best_cost) {
                best = Some((cost, (id, if is_member { Some(end) } else { slot.start })));
            }
        }
        let Some((_, (id, Some(entry)))) = best else { return false };
        let Some(session) = sessions.get_mut(&id) else { return false };
        let Some(buffer) = session.reserve_reply(context, JobKind::Segment, count) else {
            return false;
        };
        session.send_request(context, buffer, vec![entry], Some(end));
        true
    }
}
