//! Schedules header requests on connections without skeletons, which take one at a time.
//!
//! A request needs the hash below its headers, so a chain is fetched in series from each hash that
//! is known: from the leading tip, called the front, and from each checkpoint above it. The fastest
//! peer gets the front. The others show with one header at a time that they are on its chain. Each
//! competing branch has a front of its own.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use super::low_work_branches::Throttle;
use super::session::{Job, JobKind, Session, Strategy, build_locator};
use super::{Context, Pass};
use crate::fan_out::FanOut;
use crate::meter::Seconds;
use crate::peers::link::Link;
use crate::tree::{HeaderNode, Result, ignore_corruption};
use crate::wire::MAX_HEADER_COUNT;
use crate::{Anchor, BlockId, LogId, PeerId, Storage};

const BATCH_COUNT: u64 = MAX_HEADER_COUNT as u64;
/// A peer is probed at this interval while the front advances. It gets body requests only below
/// its last probe, and its fork is found only by a probe.
const PROBE_INTERVAL: Seconds = 1.0;
/// While the front waits, the number of peers asked for it doubles every two round trips, within
/// these bounds.
const MIN_FAN_OUT_INTERVAL: Seconds = 0.25;
const MAX_FAN_OUT_INTERVAL: Seconds = 0.75;
/// Round trips that TCP's slow start needs for the first batch on a connection.
const FIRST_BATCH_ROUND_TRIPS: f64 = 4.0;
/// The replies in transfer for the front, which may be slowing each other down.
const TRANSFER_FAN_OUT: FanOut = FanOut::new(2, 1.0);
/// Duplicates of the front that measure nearer peers: at first, and at most. Each fourth batch
/// earns one more.
const INITIAL_TRIAL_COUNT: u64 = 8;
const MAX_TRIAL_COUNT: u64 = 40;
const TRANSFER_DURATION: Seconds = 3.0;
/// From this age on, the bytes of a reply show its rate rather than its slow start.
const MIN_MEASURED_AGE: Seconds = 1.0;
const BATCH_TIME_HALF_LIFE: Seconds = 2.0;
/// The lookahead replies in flight take at most this long at the recent download rate.
const LOOKAHEAD_DURATION: Seconds = 1.0;
/// The front counts as fetched over skeletons for this long after a segment of theirs.
const SKELETON_TIMEOUT: Seconds = 0.5;

/// What is still to be requested of the headers from a checkpoint to the next, or to the tip.
#[derive(Clone, Copy, Debug)]
struct Gap {
    start: BlockId,
    end: Option<BlockId>,
}

/// How long a peer takes from a request to the end of a batch.
#[derive(Clone, Copy, Debug)]
pub(super) struct BatchTime {
    pub(super) best: Seconds,
    pub(super) last: Seconds,
    pub(super) measured_at: Seconds,
}

impl BatchTime {
    /// A slow batch may have waited behind bodies, so the estimate returns to the best time.
    fn estimate(self, now: Seconds) -> Seconds {
        let weight = ((self.measured_at - now) / BATCH_TIME_HALF_LIFE).exp2();
        self.best + weight * (self.last - self.best)
    }
}

#[derive(Debug, Default)]
pub(super) struct Locator {
    /// `None` once its claim has failed or is resolved.
    pub(super) batch_time: Option<BatchTime>,
    /// The first batch on a connection measures only its slow start.
    batch_count: u64,
    /// Since when it has left the front to others.
    deferred_at: Option<Seconds>,
    /// The gap that it has begun. No other peer is asked to continue from its unverified hash.
    gap: Option<Gap>,
    /// Whether most headers of its last reply were new.
    pub(super) was_first: bool,
}

impl Locator {
    pub(super) fn cancel_plan(&mut self) {
        *self = Self::default();
    }

    fn estimate_batch_time(&self, now: Seconds) -> Option<Seconds> {
        self.batch_time.map(|time| time.estimate(now))
    }

    /// Records a reply to `job` that starts above `parent` and ends with `last`.
    pub(super) fn record_reply(&mut self, now: Seconds, job: &Job, parent: BlockId, last: BlockId) {
        if last.height - parent.height >= BATCH_COUNT / 2 {
            let last = now - job.sent_at;
            let best = self.batch_time.map_or(last, |time| time.best.min(last));
            let time = BatchTime { best, last, measured_at: now };
            self.batch_time = (job.locator.first() == Some(&parent)).then_some(time);
            self.batch_count += 1;
        }
        if job.kind == JobKind::Lookahead {
            let has_more = last.height - parent.height == BATCH_COUNT && job.end != Some(last);
            self.gap = has_more.then_some(Gap { start: last, end: job.end });
        }
    }
}

/// The requests in flight for the headers above one tip.
#[derive(Clone, Copy, Debug)]
struct Front {
    request_count: usize,
    transfer_count: usize,
    /// Batches that the link is known to carry within [`TRANSFER_DURATION`].
    carried_count: usize,
    /// Time until the first reply from a measured peer.
    arrival: Seconds,
    /// Time since the oldest request.
    age: Seconds,
}

impl Front {
    const EMPTY: Self = Self {
        request_count: 0,
        transfer_count: 0,
        carried_count: 0,
        arrival: Seconds::INFINITY,
        age: 0.0,
    };

    fn add_request(&mut self, batch_time: Option<Seconds>, age: Seconds, is_in_transfer: bool) {
        self.request_count += 1;
        self.age = self.age.max(age);
        self.transfer_count += usize::from(is_in_transfer);
        // A late reply is expected to be twice as late again.
        let arrival = batch_time.map(|time| (time - age).max(2.0 * (age - time)));
        self.arrival = self.arrival.min(arrival.unwrap_or(Seconds::INFINITY));
    }

    /// Whether to ask a peer that needs `arrival` for a batch, and has deferred for `wait_time`.
    fn needs_request(&self, arrival: Seconds, wait_time: Seconds, interval: Seconds) -> bool {
        self.arrival > 1.5 * arrival + 0.01
            && FanOut::new(2, interval).allows_attempt(self.request_count, wait_time)
            && (self.transfer_count < self.carried_count
                || TRANSFER_FAN_OUT.allows_attempt(self.transfer_count, wait_time))
    }
}

#[derive(Debug, Default)]
pub(super) struct LocatorScheduler {
    /// When the front last advanced by a batch, and when it last did so over a skeleton.
    advanced_at: Seconds,
    skeleton_advanced_at: Option<Seconds>,
    /// When each competing branch last advanced by a batch.
    branch_advanced_at: BTreeMap<LogId, Seconds>,
    batch_count: u64,
    trial_count: u64,
}

/// Returns the time that a batch occupies `link`, if other replies have measured its rate.
fn estimate_transfer_time(link: &Link, stride: usize) -> Option<Seconds> {
    link.is_measured().then(|| BATCH_COUNT as f64 * stride as f64 / link.get_rate())
}

fn find_checkpoint_above(anchor: &Anchor, height: u64) -> Option<BlockId> {
    anchor.checkpoints.range(height + 1..).next().map(|(&height, &hash)| BlockId { height, hash })
}

impl LocatorScheduler {
    /// Records that the leading chain has grown by `header_count`. A few headers do not count, or a
    /// liar could keep the front with a trickle.
    pub(super) fn record_growth(&mut self, now: Seconds, header_count: u64, is_by_skeleton: bool) {
        if header_count >= BATCH_COUNT / 2 {
            (self.advanced_at, self.batch_count) = (now, self.batch_count + 1);
            self.skeleton_advanced_at = is_by_skeleton.then_some(now).or(self.skeleton_advanced_at);
        }
    }

    /// The same for the competing branch `log`.
    pub(super) fn record_branch_growth(&mut self, now: Seconds, header_count: u64, log: LogId) {
        if header_count >= BATCH_COUNT / 2 {
            self.branch_advanced_at.insert(log, now);
        }
    }

    /// Sends the requests of one pass: to measured peers by speed, then to the nearest others.
    pub(super) fn request_headers<S: Storage>(
        &mut self,
        context: &mut Context<'_, S>,
        sessions: &mut BTreeMap<PeerId, Session>,
        pass: &Pass<'_>,
    ) -> Result<()> {
        let now = context.now;
        self.branch_advanced_at.retain(|log, _| context.tree.get_stored_range(*log).is_some());
        let is_idle = |it: &Session| !it.has_skeleton() && it.is_due(now) && it.jobs().is_empty();
        if !sessions.values().any(is_idle) || pass.lookahead.has_linkable_segment() {
            return Ok(());
        }
        let stride = sessions.values().find(|it| is_idle(it)).map_or(1, |session| session.stride());
        let batch_rate = context.download_rate / (BATCH_COUNT as f64 * stride as f64);
        let carried_count = (batch_rate * TRANSFER_DURATION) as usize;
        let find_tip = |id| context.tree.find_branch_front(context.tree.get_pin(id), pass.leader);
        let mut fronts = BTreeMap::new();
        for tip in sessions.values().filter(|it| is_idle(it)).map(|it| find_tip(it.id())) {
            fronts.entry(tip.id).or_insert_with(|| Front {
                carried_count,
                ..self.measure_front(now, sessions, (tip, tip == pass.leader), find_tip)
            });
        }
        let mut gaps =
            find_gaps(context, sessions, pass, 2 + (batch_rate * LOOKAHEAD_DURATION) as usize);
        let mut order = Vec::new();
        for session in sessions.values_mut().filter(|session| is_idle(session)) {
            let Strategy::Locator(locator) = session.strategy() else { continue };
            let batch_time = locator.estimate_batch_time(now);
            let link = context.peers[&session.id()].link();
            let transfer_time = match batch_time {
                Some(time) => Some((time - link.round_trip).max(0.0)),
                None => estimate_transfer_time(link, session.stride()),
            };
            let arrival = link.estimate_start(now)
                + transfer_time.unwrap_or((FIRST_BATCH_ROUND_TRIPS - 1.0) * link.round_trip);
            // Liars can be the nearest peers, so a fan-out takes the unmeasured ones in dial order.
            let tip = find_tip(session.id());
            let is_ranked = transfer_time.is_some() || fronts[&tip.id].request_count < 2;
            let rank = if is_ranked { arrival } else { Seconds::INFINITY };
            let is_proving = tip != pass.leader && locator.was_first;
            let key = (!is_proving, batch_time.is_none(), rank.to_bits());
            order.push((key, tip, arrival, session));
        }
        order.sort_by_key(|(key, ..)| *key);
        for (_, tip, arrival, session) in order {
            let front = fronts.entry(tip.id).or_insert(Front::EMPTY);
            self.request_from(context, session, pass, (tip, front, arrival), &mut gaps)?;
        }
        Ok(())
    }

    fn allows_trial(&self, front: &Front, best_arrival: Seconds) -> bool {
        let max_count = (INITIAL_TRIAL_COUNT + self.batch_count / 4).min(MAX_TRIAL_COUNT);
        self.trial_count < max_count
            && front.request_count < 2
            && 1.15 * best_arrival < front.arrival
    }

    fn measure_front(
        &self,
        now: Seconds,
        sessions: &BTreeMap<PeerId, Session>,
        (tip, is_leading): (HeaderNode, bool),
        find_tip: impl Fn(PeerId) -> HeaderNode,
    ) -> Front {
        // Skeleton peers pass each request at once, and every peer would be asked in turn.
        let counts_passed =
            is_leading && self.skeleton_advanced_at.is_some_and(|at| now - at < SKELETON_TIMEOUT);
        // A tip within an incomplete reply has passed none of the requests on its branch.
        let mut prefixes =
            sessions.values().flat_map(|it| it.jobs().values()).flat_map(|it| it.prefix);
        let is_partial = prefixes.any(|prefix| prefix.last == tip.id);
        let mut front = Front::EMPTY;
        for session in sessions.values().filter(|session| !session.has_failed()) {
            let Strategy::Locator(locator) = session.strategy() else { continue };
            let counts_passed = counts_passed || (is_partial && find_tip(session.id()) == tip);
            let is_at_front = |job: &&Job| {
                let is_batch = job.kind == JobKind::Linked || job.prefix.is_some();
                job.locator.first() == Some(&tip.id) || (counts_passed && is_batch)
            };
            for job in session.jobs().values().filter(is_at_front) {
                let (age, is_in_transfer) = (now - job.sent_at, job.received_length > 0);
                // A competing branch races the hold, so one fast batch must not let a liar drip the next.
                let is_measured = !is_leading && is_in_transfer && age >= MIN_MEASURED_AGE;
                let fraction =
                    job.received_length as f64 / (BATCH_COUNT as f64 * session.stride() as f64);
                let min_time = if is_measured { age / fraction } else { 0.0 };
                let batch_time = locator.estimate_batch_time(now).map(|time| time.max(min_time));
                front.add_request(batch_time, age, is_in_transfer);
            }
        }
        front
    }

    fn request_from<S: Storage>(
        &mut self,
        context: &mut Context<'_, S>,
        session: &mut Session,
        pass: &Pass<'_>,
        (tip, front, arrival): (HeaderNode, &mut Front, Seconds),
        gaps: &mut VecDeque<Gap>,
    ) -> Result<()> {
        let (id, stride, is_polled) = (session.id(), session.stride(), session.is_polled());
        let Strategy::Locator(locator) = session.strategy_mut() else { return Ok(()) };
        let (now, pin, leader) = (context.now, context.tree.get_pin(id), pass.leader);
        let claimed_height = context.peers[&id].claim().height;
        // The claimed height is that of the handshake, so it says nothing once the pin is above it.
        let tip_height = if pin.id.height > claimed_height { u64::MAX } else { claimed_height };
        // A polled peer may have reached the front without announcing it.
        if tip_height <= tip.id.height || (is_polled && pin.id.height < tip.id.height) {
            // Starting below the peer's tip makes the reply non-empty, which verifies that tip.
            let max_height = tip_height.min(tip.id.height).saturating_sub(1).max(pin.id.height);
            return request_linked(context, session, pass, max_height).map(drop);
        }
        let is_leading = tip == leader;
        locator.gap.take_if(|gap| !is_leading || gap.start.height <= leader.id.height);
        let (batch_time, own_gap) = (locator.batch_time, locator.gap);
        let is_finishing = own_gap.is_some_and(|gap| {
            gap.end.is_some_and(|end| end.height - gap.start.height <= BATCH_COUNT)
        });
        let link = context.peers[&id].link();
        // Before the first batch, a peer that connects after the liars must not wait for all of them.
        let since = now - if leader.id.height == 0 { front.age } else { 0.0 };
        let advanced_at = match is_leading {
            true => self.advanced_at,
            false => self.branch_advanced_at.get(&tip.log).copied().unwrap_or(0.0),
        };
        let wait_time = now - locator.deferred_at.get_or_insert(since).max(advanced_at);
        let interval = (2.0 * link.round_trip).clamp(MIN_FAN_OUT_INTERVAL, MAX_FAN_OUT_INTERVAL);
        let is_on_time = front.arrival.is_finite() && wait_time < interval;
        // A competing branch races the hold, so the peer that is proving it never waits for a liar.
        let is_proving = !is_leading && locator.was_first;
        let is_trial = is_on_time && locator.batch_count < 2 && !is_proving;
        let is_needed = match is_trial {
            true => self.allows_trial(
                front,
                link.estimate_start(now)
                    + estimate_transfer_time(link, stride).unwrap_or(0.0) / 2.0,
            ),
            false => is_proving || front.needs_request(arrival, wait_time, interval),
        };
        if is_needed && !is_finishing {
            self.trial_count += u64::from(is_trial);
            locator.deferred_at = None;
            if request_linked(context, session, pass, u64::MAX)? {
                front.add_request(batch_time.map(|_| arrival), 0.0, false);
            }
            return Ok(());
        }
        let is_probe_due = pin.id.height == 0 || now - session.advanced_at() > PROBE_INTERVAL;
        if !is_finishing && is_probe_due && pin.id.height < tip.id.height {
            return request_probe(context, session, pass, tip);
        }
        let is_eligible = |gap: &mut Gap| {
            gap.end.map_or(gap.start.height + 1, |end| end.height) <= tip_height
                && !session.has_failed()
        };
        if is_leading
            && (own_gap.is_some() || !gaps.is_empty())
            && let Some(buffer) = session.reserve_reply(context, JobKind::Lookahead, BATCH_COUNT)
            && let Some(gap) = own_gap.or_else(|| gaps.pop_front_if(is_eligible))
        {
            session.send_request(context, buffer, vec![gap.start], gap.end);
        }
        Ok(())
    }
}

/// Returns the lowest gaps above the leading tip that nobody has begun, so that `max_count` are.
fn find_gaps<S>(
    context: &Context<'_, S>,
    sessions: &BTreeMap<PeerId, Session>,
    pass: &Pass<'_>,
    max_count: usize,
) -> VecDeque<Gap> {
    let mut begun = BTreeSet::new();
    for session in sessions.values() {
        let Strategy::Locator(locator) = session.strategy() else { continue };
        let jobs = session.jobs().values().filter(|job| job.kind == JobKind::Lookahead);
        begun.extend(jobs.map(|job| job.end).chain(locator.gap.map(|gap| gap.end)));
    }
    let leader_height = pass.leader.id.height;
    let begun_count =
        begun.iter().filter(|end| end.is_none_or(|end| end.height > leader_height)).count();
    let checkpoints = context.tree.anchor.checkpoints.range(leader_height + 1..);
    let checkpoints = checkpoints.map(|(&height, &hash)| BlockId { height, hash });
    let ends = checkpoints.clone().skip(1).map(Some).chain([None]);
    let gaps = checkpoints.zip(ends).map(|(start, end)| Gap { start, end });
    let open = gaps.filter(|gap| !begun.contains(&gap.end) && !pass.lookahead.has_child(gap.start));
    open.take(max_count.saturating_sub(begun_count)).collect()
}

/// Asks for the headers that follow the tree on the peer's chain, from at most `max_height`.
/// Returns whether it did.
fn request_linked<S: Storage>(
    context: &mut Context<'_, S>,
    session: &mut Session,
    pass: &Pass<'_>,
    max_height: u64,
) -> Result<bool> {
    let throttle = pass.low_work_peers.get_throttle(session.id());
    let buffer = session.reserve_reply(context, JobKind::Linked, BATCH_COUNT);
    let Some(buffer) = buffer.filter(|_| throttle != Some(Throttle::Paused)) else {
        return Ok(false);
    };
    if let Some(Throttle::Rate(rate)) = throttle {
        session.defer_until(context.now + BATCH_COUNT as f64 * session.stride() as f64 / rate);
    }
    let tree = &*context.tree;
    let pin = tree.get_pin(session.id());
    let locator = build_locator(tree, pin, tree.find_branch_front(pin, pass.leader), max_height)?;
    // The headers above the next checkpoint are left to lookahead, if that has begun with them.
    let end = locator.first().and_then(|top| find_checkpoint_above(&tree.anchor, top.height));
    let end = end.filter(|end| pass.lookahead.has_child(*end));
    session.send_request(context, buffer, locator, end);
    Ok(true)
}

/// Asks for `tip` alone. A peer on another chain answers with a batch from its fork.
fn request_probe<S: Storage>(
    context: &mut Context<'_, S>,
    session: &mut Session,
    pass: &Pass<'_>,
    tip: HeaderNode,
) -> Result<()> {
    let tree = &*context.tree;
    // Without the parent in the locator, every reply would be a batch of known headers.
    if ignore_corruption(tree.read_ancestor(tip, tip.id.height - 1))?.is_none() {
        return request_linked(context, session, pass, u64::MAX).map(drop);
    }
    if let Some(buffer) = session.reserve_reply(context, JobKind::Probe, BATCH_COUNT) {
        let locator = build_locator(tree, tree.get_pin(session.id()), tip, tip.id.height - 1)?;
        session.send_request(context, buffer, locator, Some(tip.id));
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_front(
        count: usize,
        batch_time: Option<Seconds>,
        age: Seconds,
        is_in_transfer: bool,
    ) -> Front {
        let mut front = Front::EMPTY;
        (0..count).for_each(|_| front.add_request(batch_time, age, is_in_transfer));
        front
    }

    #[test]
    fn front_is_duplicated_only_to_a_faster_peer_or_when_it_is_late() {
        assert!(!create_front(1, Some(0.1), 0.0, false).needs_request(0.1, 0.0, 0.25));
        assert!(create_front(1, Some(0.1), 0.0, false).needs_request(0.02, 0.0, 0.25));
        assert!(create_front(1, Some(0.1), 0.2, false).needs_request(0.1, 0.0, 0.25));
    }

    #[test]
    fn fan_out_passes_silent_peers_sooner_than_sending_ones() {
        let (silent, sending) =
            (create_front(49, None, 0.0, false), create_front(49, None, 0.0, true));
        assert_eq!(
            [1.0, 1.25].map(|wait_time| silent.needs_request(0.3, wait_time, 0.25)),
            [false, true]
        );
        assert_eq!(
            [4.0, 5.0].map(|wait_time| sending.needs_request(0.3, wait_time, 0.25)),
            [false, true]
        );
    }
}
