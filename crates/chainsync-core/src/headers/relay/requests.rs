//! Chooses the segments to request, and the peer for each.

use std::collections::{BTreeMap, BTreeSet};

use rand::Rng;

use super::Relay;
use super::window::{Role, Slot, Window};
use crate::bodies::election::compute_weight;
use crate::headers::Context;
use crate::headers::session::{JobKind, Session};
use crate::headers::skeleton::STRIDE;
use crate::meter::Seconds;
use crate::wire::SourceAccess;
use crate::{BlockId, PeerId, Storage};

/// A new importer waits this long for candidates with lower ids.
const ELECTION_TIME: Seconds = 0.15;
/// The requests to the site take the link this long at its recent rate, besides the first few.
const IN_FLIGHT_TIME: Seconds = 0.5;
const MIN_IN_FLIGHT_COUNT: usize = 2;
/// A request is late if its peer has been silent for the first time. After the second time it is also
/// late if it needs the following multiple of a typical request's time, which is at most the last.
const MAX_SILENCE: Seconds = 1.0;
const MIN_LATE_AGE: Seconds = 1.0;
const LATE_FACTOR: f64 = 4.0;
const MAX_TYPICAL_TIME: Seconds = 1.5;
/// Late replies take the link too, and cannot be cancelled. So beyond the first few, all that are
/// arriving take at most this long, unless the node receives under the following bytes per second.
const MAX_ARRIVING_TIME: Seconds = 4.0;
const MIN_LINK_RATE: f64 = 8000.0;
/// A segment that no member of the site offers is taken over once it is in the nearest part of the
/// window, and has been in the window for a time: by the other importers in the order of their ranks,
/// and by the other members in a random order.
const IMPORTER_TAKEOVER: Takeover = Takeover { part: 0.4, ages: (3.5, 9.0) };
const MEMBER_TAKEOVER: Takeover = Takeover { part: 0.2, ages: (5.0, 30.0) };
/// Once the main log has not grown for the first time, every member takes over at the second age.
/// That is far below the window's time, so false importers cannot keep a node at a low rate.
const URGENT_WAIT: Seconds = 4.0;
const URGENT_TAKEOVER_AGE: Seconds = 3.0;
/// The first segments precede all others. Of those, one with a single holder is requested as if it
/// were this part of the window nearer, and each by a random part of the following.
const HEAD_COUNT: usize = 2;
const RARITY_LEAD: f64 = 1.0;
const RANDOM_LEAD: f64 = 0.5;

#[derive(Debug)]
struct Takeover {
    part: f64,
    ages: (Seconds, Seconds),
}

impl Takeover {
    /// `position` in the window and `rank` are from 0 to 1.
    fn is_due(&self, position: f64, age: Seconds, rank: f64) -> bool {
        position < self.part && age >= self.ages.0 + rank * (self.ages.1 - self.ages.0)
    }
}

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
    /// Volunteers as an importer if a peer outside the cohort offers a segment.
    pub(super) fn update_election(&mut self, now: Seconds, window: &Window, has_partner: bool) {
        let roles = window.slots.iter().flat_map(|slot| &slot.holders).map(|(_, role)| role);
        let accesses = roles.filter_map(|role| match role {
            Role::LocalRelay => None,
            Role::RemoteRelay => Some(SourceAccess::ThroughOtherSites),
            Role::LocalSource | Role::RemoteSource => Some(SourceAccess::InOwnSite),
        });
        self.election.update(now, accesses.min(), 0);
        let Some(download) = &mut self.download else { return };
        let is_elected = has_partner && self.election.is_elected();
        download.elected_at = is_elected.then(|| download.elected_at.unwrap_or(now));
        download.entry_times = download.entry_times.split_off(&window.slots[0].index);
        for slot in &window.slots {
            download.entry_times.entry(slot.index).or_insert(now);
        }
    }

    /// Withdraws the requests for segments that have arrived or are not needed.
    pub(super) fn withdraw_requests<S>(
        &self,
        context: &mut Context<'_, S>,
        sessions: &mut BTreeMap<PeerId, Session>,
        window: &Window,
    ) {
        let is_obsolete = |end: BlockId| self.has_segment(end) || !window.may_need(end);
        for session in sessions.values_mut() {
            session.withdraw_jobs(context, |_, job| {
                job.kind == JobKind::Segment && job.end.is_some_and(is_obsolete)
            });
        }
    }

    /// Sorts the requests into those in flight and the late ones, whose peers have failed.
    fn collect_requests<S>(
        &mut self,
        context: &Context<'_, S>,
        sessions: &BTreeMap<PeerId, Session>,
    ) -> InFlight {
        let (now, mut in_flight) = (context.now, InFlight::default());
        let jobs = sessions.values().flat_map(|it| it.jobs().iter().map(move |job| (it, job)));
        let jobs = Vec::from_iter(jobs.filter(|(_, (_, job))| job.kind == JobKind::Segment));
        let typical_time = (jobs.len() as f64 / self.segment_meter.get_rate(now))
            .clamp(IN_FLIGHT_TIME, MAX_TYPICAL_TIME);
        for (session, (&request, job)) in jobs {
            let (link, age) = (context.peers[&session.id()].link(), now - job.sent_at);
            let is_slow = age.max(link.estimate_arrival(now, request)) > LATE_FACTOR * typical_time;
            let is_silent = link.get_silence(now) > MAX_SILENCE;
            if is_silent || (age > MIN_LATE_AGE && is_slow) {
                in_flight.slow_count += usize::from(!is_silent);
                self.record_failure(now, session.id(), false);
            } else {
                in_flight.ends.extend(job.end);
                in_flight.import_count +=
                    usize::from(!self.site_members.contains_key(&session.id()));
            }
        }
        in_flight
    }

    /// Returns the slots that this node imports, in order.
    fn list_imports<'a>(
        &self,
        now: Seconds,
        (window, missing): (&Window, &[&'a Slot]),
        main_wait: Seconds,
    ) -> Vec<&'a Slot> {
        let Some(download) = self.download.as_ref().filter(|it| now >= it.stuck_until) else {
            return Vec::new();
        };
        let is_importer = download.elected_at.is_some_and(|at| now - at >= ELECTION_TIME);
        let is_due = |slot: &&Slot| {
            let age = now - download.entry_times[&slot.index];
            let position = (slot.index - window.slots[0].index) as f64 / window.slots.len() as f64;
            let is_due = match is_importer.then(|| self.election.find_rank(slot.index)) {
                Some(rank) => rank == 0.0 || IMPORTER_TAKEOVER.is_due(position, age, rank),
                None => {
                    let rank = compute_weight(self.seed, slot.index) as f64 / u64::MAX as f64;
                    MEMBER_TAKEOVER.is_due(position, age, rank)
                }
            };
            (is_due || (main_wait > URGENT_WAIT && age >= URGENT_TAKEOVER_AGE))
                && slot.holders.iter().all(|(_, role)| *role != Role::LocalRelay)
        };
        missing.iter().copied().filter(is_due).collect()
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
        main_wait: Seconds,
    ) {
        let (now, in_flight) = (context.now, self.collect_requests(context, sessions));
        let is_missing = |end: BlockId| !self.has_segment(end) && !in_flight.ends.contains(&end);
        let missing =
            Vec::from_iter(window.slots.iter().filter(|it| it.end.is_some_and(is_missing)));
        // Bodies can use the link well only once the headers are far ahead of them.
        let rate =
            context.download_rate / (STRIDE as f64 * context.tree.chain().header_length() as f64);
        let is_stuck = self.download.as_ref().is_some_and(|it| now < it.stuck_until);
        // On a slow link every request is late, and a stuck relay must leave that link to others.
        let min_count = if is_stuck { 0 } else { MIN_IN_FLIGHT_COUNT };
        let max_count = min_count + (IN_FLIGHT_TIME * rate) as usize;
        let arriving_count = match context.download_rate < MIN_LINK_RATE {
            true => 4 * min_count,
            false => min_count.max((MAX_ARRIVING_TIME * rate) as usize),
        };
        let max_count = max_count.min(arriving_count.saturating_sub(in_flight.slow_count));
        let import_count = max_count.div_ceil(2).saturating_sub(in_flight.import_count);
        let site_count = (max_count + in_flight.import_count).saturating_sub(in_flight.ends.len());
        let lanes = [
            (self.list_imports(now, (window, &missing), main_wait), import_count),
            (self.rank_slots(window, &missing), site_count),
        ];
        for (is_import, (slots, count)) in [true, false].into_iter().zip(lanes) {
            let mut request =
                |slot: &&Slot| self.request_segment(context, sessions, slot, is_import);
            slots.into_iter().filter(&mut request).take(count).for_each(drop);
        }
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
                || neighbor.is_some_and(|it| now < it.busy_until.max(it.failed_until))
                || (!is_member && (slot.start.is_none() || peer.is_in_debt()))
            {
                continue;
            }
            let length = count as f64 * peer.capabilities().header_stride as f64;
            let arrival = link.estimate_start(now) + length / link.get_rate();
            // Members that start together would otherwise all choose the same peer.
            let cost = (role, arrival * (1.0 + self.rng.random::<f64>()));
            if best.is_none_or(|(best_cost, _)| cost < best_cost) {
                best = Some((cost, (id, if is_member { Some(end) } else { slot.start })));
            }
        }
        let Some((_, (id, Some(entry)))) = best else { return false };
        let Some(session) = sessions.get_mut(&id) else { return false };
        let Some(buffer) = session.reserve_reply(context, JobKind::Segment, count) else {
            return false;
        };
        tracing::debug!(
            now,
            peer = id.0,
            index = slot.index,
            is_import,
            is_member = entry == end,
            rank = self.election.find_rank(slot.index),
            is_elected = self.election.is_elected(),
            "requesting a segment"
        );
        session.send_request(context, buffer, vec![entry], Some(end));
        true
    }
}
