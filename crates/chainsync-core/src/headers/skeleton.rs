//! Schedules header requests on connections that have skeletons.
//!
//! A peer's skeleton is every 1,024th hash of its chain. Peers on one chain have the same entries,
//! so they share the segments between them, while a liar's invented segments are asked of it only.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use super::low_work_branches::Throttle;
use super::pace::Pace;
use super::session::{Job, JobKind, REQUEST_ROUND_TRIPS, Session, Strategy, build_locator};
use super::{Context, Pass};
use crate::fan_out::FanOut;
use crate::meter::Seconds;
use crate::peers::Peer;
use crate::tree::{Finder, HeaderNode, Result, Tree};
use crate::wire::{MAX_PIPELINED_REQUESTS, MAX_SKELETON_LENGTH};
use crate::{BlockHash, BlockId, Memory, MemoryClass, PeerId, Reservation, Storage};

/// Distance between entries. One segment for each of 50 peers fits in a 64 MiB budget.
pub(super) const STRIDE: u64 = 1024;
/// The first request is this small, so that it measures even a slow peer quickly.
const FIRST_HEADER_COUNT: u64 = 64;
/// Beside this many other requests for its headers, it has only the following count.
const FULL_PROBE_COUNT: usize = 8;
/// Later requests may be this small, so that a very slow peer loses little with a lost reply.
const MIN_HEADER_COUNT: u64 = 8;
/// A request is sized to take about this long, so that a slow peer's work counts soon.
const REQUEST_DURATION: Seconds = 0.5;
/// A skeleton is extended when it gets this short, which bounds it to 30 KiB.
const MIN_ENTRY_COUNT: usize = 256;
/// A skeleton keeps this many entries if memory for all cannot be reserved. That is about 1 KiB.
const SHORT_ENTRY_COUNT: usize = 32;
/// The peers asked for the segment that follows the tree.
const FAN_OUT: FanOut = FanOut::new(2, 0.25);
/// The lookahead replies in flight on one chain take at most this long at the recent download rate,
/// because the segment that follows the tree gets only an equal part of a full link.
const LOOKAHEAD_DURATION: Seconds = 5.0;

/// The unverified entries above a peer's pin.
#[derive(Debug, Default)]
pub(super) struct Skeleton {
    entries: VecDeque<BlockId>,
    /// Covers the capacity of `entries`, unless that is at most [`SHORT_ENTRY_COUNT`].
    reservation: Option<Reservation>,
    /// The last entry received, if the peer has more.
    refill_base: Option<BlockId>,
    /// Segments that end at or below this height need no lookahead request from this peer.
    lookahead_height: u64,
    /// Whether the entries end within one stride of a claimed tip whose hash is not given.
    pub(super) has_unnamed_tip: bool,
    pub(super) pace: Pace,
}

impl Skeleton {
    pub(super) fn is_empty(&self) -> bool {
        self.entries.is_empty()
    }

    pub(super) fn has_entry(&self, id: BlockId) -> bool {
        self.entries.binary_search(&id).is_ok()
    }

    pub(super) fn entries(&self) -> &VecDeque<BlockId> {
        &self.entries
    }

    pub(super) fn refill_base(&self) -> Option<BlockId> {
        self.refill_base
    }

    pub(super) fn remove_up_to(&mut self, height: u64) {
        self.entries.drain(..self.entries.partition_point(|entry| entry.height <= height));
    }

    pub(super) fn restart_lookahead(&mut self) {
        self.lookahead_height = 0;
    }

    /// Appends `hashes`, which follow `base`, and the claimed tip if they lead to it.
    pub(super) fn extend(&mut self, base: BlockId, hashes: &[BlockHash], claimed: Option<BlockId>) {
        let heights = (base.height / STRIDE + 1..).map(|index| index * STRIDE);
        self.entries.reserve_exact(hashes.len() + 1);
        self.entries.extend(heights.zip(hashes).map(|(height, &hash)| BlockId { height, hash }));
        let last = self.entries.back().copied().unwrap_or(base);
        let tip =
            claimed.filter(|tip| (1..=STRIDE).contains(&tip.height.saturating_sub(last.height)));
        let has_more = tip.is_none() && hashes.len() == MAX_SKELETON_LENGTH as usize;
        self.refill_base = has_more.then_some(last);
        self.entries.extend(tip);
    }

    /// Reserves the memory of the entries, or else leaves all but the first few to a refill.
    pub(super) fn reserve_entries(&mut self, memory: &Memory) {
        self.reservation = None;
        if self.entries.len() > SHORT_ENTRY_COUNT {
            let bytes = self.entries.len() * size_of::<BlockId>();
            self.reservation =
                memory.skeletons().try_reserve(bytes, memory.get_headroom(MemoryClass::Body));
            if self.reservation.is_none() {
                self.entries.truncate(SHORT_ENTRY_COUNT);
                self.refill_base = self.entries.back().copied();
            }
        }
        self.entries.shrink_to_fit();
    }

    fn needs_refill(&self) -> bool {
        self.entries.len()
            < if self.reservation.is_some() { MIN_ENTRY_COUNT } else { SHORT_ENTRY_COUNT * 3 / 4 }
    }

    /// Returns the highest entry that is in the tree, or `pin`. The tree had none at `version`.
    pub(super) fn find_last_known<S: Storage>(
        &self,
        (tree, finder): (&Tree<S>, &Finder),
        pin: HeaderNode,
        version: u64,
    ) -> Result<HeaderNode> {
        let tips = finder.iter_new_tips(version);
        let listed = tips.filter(|tip| self.entries.binary_search(&tip.id).is_ok());
        let mut last = listed.max_by_key(|tip| tip.id.height).unwrap_or(pin);
        let first_index = self.entries.partition_point(|entry| entry.height <= last.id.height);
        for entry in self.entries.range(first_index..) {
            let Some(node) = finder.locate(tree, last, *entry)? else { break };
            last = node;
        }
        Ok(last)
    }
}

/// Asks for the start of the peer's skeleton, or for more of it, if that is needed.
fn request_skeleton<S: Storage>(
    context: &mut Context<'_, S>,
    session: &mut Session,
    leader: HeaderNode,
) -> Result<()> {
    let Strategy::Skeleton(skeleton) = session.strategy() else { return Ok(()) };
    if session.jobs().values().any(|job| job.end.is_none()) {
        return Ok(());
    }
    let (kind, locator) = match skeleton.refill_base {
        _ if skeleton.is_empty() => {
            let (pin, claim) =
                (context.tree.get_pin(session.id()), context.peers[&session.id()].claim());
            if skeleton.has_unnamed_tip && pin.id.height < claim.height {
                return Ok(());
            }
            (JobKind::Skeleton, build_locator(context.tree, pin, leader, claim.height)?)
        }
        Some(base) if skeleton.needs_refill() => (JobKind::SkeletonRefill, vec![base]),
        _ => return Ok(()),
    };
    session.send_skeleton_request(context, kind, locator);
    Ok(())
}

/// Asks for the headers above the last entry without a stop hash. Returns the expected length of the reply.
fn request_unnamed_tip<S: Storage>(
    context: &mut Context<'_, S>,
    session: &mut Session,
    leader: HeaderNode,
) -> Result<usize> {
    let (peer, pin) = (&context.peers[&session.id()], context.tree.get_pin(session.id()));
    let height = peer.claim().height;
    let count = compute_linked_count(session, peer, height.saturating_sub(pin.id.height));
    let Some(buffer) = session.reserve_reply(context, JobKind::Linked, count) else { return Ok(0) };
    let locator = build_locator(context.tree, pin, leader, height.saturating_sub(1))?;
    session.send_request(context, buffer, locator, None);
    Ok(count as usize * session.stride())
}

/// Returns how many of the next `gap` headers to request.
fn compute_linked_count(session: &Session, peer: &Peer, gap: u64) -> u64 {
    let max_count = if session.has_wasted_headers() { FIRST_HEADER_COUNT } else { STRIDE };
    compute_header_count(peer).min(gap).clamp(1, max_count)
}

/// The requests in flight toward one entry.
#[derive(Clone, Copy, Debug)]
struct Coverage {
    request_count: usize,
    /// Time until the fastest of their peers has delivered the entry.
    arrival: Seconds,
    /// The highest header that has arrived in their replies.
    height: u64,
}

#[derive(Debug)]
struct Scheduler<'a> {
    pass: &'a Pass<'a>,
    coverage: BTreeMap<BlockHash, Coverage>,
    /// The lookahead requests in flight, by the first entry of their peer's skeleton.
    lookahead_counts: BTreeMap<BlockHash, usize>,
    /// The highest stored pin, by the same key. Peers off the leading chain continue from there.
    highest_pins: BTreeMap<BlockHash, HeaderNode>,
    memory_requesters: BTreeSet<PeerId>,
}

/// Sends the requests of one pass, to the fastest peers first. Returns those that lack lookahead memory.
pub(super) fn request_headers<S: Storage>(
    context: &mut Context<'_, S>,
    sessions: &mut BTreeMap<PeerId, Session>,
    pass: &Pass<'_>,
) -> Result<BTreeSet<PeerId>> {
    let mut scheduler = Scheduler {
        pass,
        coverage: BTreeMap::new(),
        lookahead_counts: BTreeMap::new(),
        highest_pins: BTreeMap::new(),
        memory_requesters: BTreeSet::new(),
    };
    let mut order = Vec::new();
    for session in sessions.values_mut().filter(|it| it.has_skeleton() && !it.is_resolved()) {
        let peer = &context.peers[&session.id()];
        if !session.has_failed() {
            scheduler.cover_jobs(context.now, session, peer);
            scheduler.add_pin(context.tree, session);
        }
        if session.is_due(context.now) {
            order.push((peer.link().get_rate(), session));
        }
    }
    order.sort_by(|left, right| right.0.total_cmp(&left.0));
    order.into_iter().try_for_each(|(_, session)| scheduler.request_from(context, session))?;
    Ok(scheduler.memory_requesters)
}

/// Returns how many headers one linked request may ask of `peer`.
pub(super) fn compute_header_count(peer: &Peer) -> u64 {
    if peer.link().received_bytes == 0 {
        return FIRST_HEADER_COUNT;
    }
    let duration = REQUEST_DURATION.max(REQUEST_ROUND_TRIPS * peer.link().round_trip);
    let length = peer.link().get_rate() * duration;
    (length as u64 / peer.capabilities().header_stride as u64).max(MIN_HEADER_COUNT)
}

fn estimate_header_time(peer: &Peer) -> Seconds {
    peer.capabilities().header_stride as f64 / peer.link().get_rate()
}

impl Scheduler<'_> {
    fn add_coverage(&mut self, end: BlockId, arrival: Seconds, height: u64) {
        let first = Coverage { request_count: 0, arrival, height: 0 };
        let coverage = self.coverage.entry(end.hash).or_insert(first);
        coverage.request_count += 1;
        coverage.arrival = coverage.arrival.min(arrival);
        coverage.height = coverage.height.max(height.min(end.height));
    }

    fn add_pin<S: Storage>(&mut self, tree: &Tree<S>, session: &Session) {
        let (Strategy::Skeleton(skeleton), pin) = (session.strategy(), tree.get_pin(session.id()))
        else {
            return;
        };
        if let Some(first) = skeleton.entries.front().filter(|_| tree.is_stored(pin)) {
            let highest = self.highest_pins.entry(first.hash).or_insert(pin);
            *highest = std::cmp::max_by_key(*highest, pin, |it| it.id.height);
        }
    }

    fn cover_jobs(&mut self, now: Seconds, session: &Session, peer: &Peer) {
        let leader_height = self.pass.leader.id.height;
        for (request, job) in session.jobs().iter().filter(|(_, job)| job.kind.is_for_claim()) {
            let Some((end, top)) = job.end.zip(job.locator.first()) else { continue };
            // A request that the leading chain has passed brings nothing to wait for.
            if !(top.height + job.count..end.height).contains(&leader_height) {
                let remaining_count = end.height.saturating_sub(top.height + job.count);
                let arrival = peer.link().estimate_arrival(now, *request)
                    + remaining_count as f64 * estimate_header_time(peer);
                let height = top.height + (job.received_length / session.stride()) as u64;
                self.add_coverage(end, arrival, height);
            }
            if let (JobKind::Lookahead, Strategy::Skeleton(skeleton)) =
                (job.kind, session.strategy())
                && let Some(first) = skeleton.entries.front()
            {
                *self.lookahead_counts.entry(first.hash).or_default() += 1;
            }
        }
    }

    fn request_from<S: Storage>(
        &mut self,
        context: &mut Context<'_, S>,
        session: &mut Session,
    ) -> Result<()> {
        let Pass { leader, present_leader, ref low_work_peers, relay, .. } = *self.pass;
        request_skeleton(context, session, leader)?;
        let throttle = low_work_peers.get_throttle(session.id());
        let peer = &context.peers[&session.id()];
        let is_needed = context.needs_headers(session.id(), &peer.claim(), present_leader)
            || (context.is_hold_prolonged && !peer.is_inbound() && peer.is_source());
        if throttle == Some(Throttle::Paused) || !is_needed || relay.is_scheduling(session.id()) {
            return Ok(());
        }
        let length = self.request_linked(context, session)?;
        let share = context.memory.get_share(MemoryClass::Headers);
        let max_used = match throttle {
            Some(Throttle::Rate(rate)) => {
                session.defer_until(context.now + length as f64 / rate);
                0
            }
            Some(_) => share.limit() / 8,
            None => usize::MAX,
        };
        while share.used() < max_used && self.request_lookahead(context, session) {}
        Ok(())
    }

    /// Asks for the headers that follow the tree on the peer's chain, unless another peer will
    /// deliver them sooner. Returns the expected length of the reply.
    fn request_linked<S: Storage>(
        &mut self,
        context: &mut Context<'_, S>,
        session: &mut Session,
    ) -> Result<usize> {
        let (peer, pin) = (&context.peers[&session.id()], context.tree.get_pin(session.id()));
        let has_jobs = !session.jobs().is_empty();
        let Strategy::Skeleton(skeleton) = session.strategy_mut() else { return Ok(0) };
        let Some(&end) = skeleton.entries.front() else {
            let is_due = skeleton.has_unnamed_tip && !has_jobs;
            return if is_due {
                request_unnamed_tip(context, session, self.pass.leader)
            } else {
                Ok(0)
            };
        };
        let height = self.coverage.get(&end.hash).map_or(0, |it| it.height).max(pin.id.height);
        let header_time = estimate_header_time(peer);
        let leader = self.pass.leader;
        let is_shared = !self.pass.is_anchored && context.tree.is_ancestor(pin, leader);
        let linked = if is_shared { leader } else { pin };
        let heights = [height, linked.id.height.min(end.height)];
        skeleton.pace.record_heights(context.now, heights, header_time);
        if has_jobs {
            skeleton.pace.record_measurement(context.now);
        }
        // The queue of a full link lengthens the round trips by which other requests are sized.
        let timely_count = (REQUEST_DURATION / header_time) as u64;
        let max_copy_count = match self.coverage.get(&end.hash).map_or(0, |it| it.request_count) {
            0 => STRIDE,
            _ if skeleton.pace.was_first() => STRIDE,
            // A proof that may be for a hold has a deadline.
            _ if !is_shared => timely_count,
            ..FULL_PROBE_COUNT if peer.link().received_bytes == 0 => timely_count,
            _ => timely_count.min(skeleton.pace.get_max_copy_count()),
        };
        let is_duplicate = |job: &Job| job.kind == JobKind::Linked || job.end == Some(end);
        if session.jobs().values().any(is_duplicate) || self.pass.lookahead.has_linkable_segment() {
            return Ok(0);
        }
        let gap = end.height.saturating_sub(pin.id.height).clamp(1, STRIDE);
        let count =
            compute_linked_count(session, peer, gap).min(max_copy_count.max(MIN_HEADER_COUNT));
        let length = count as usize * session.stride();
        let arrival = peer.link().estimate_start(context.now) + gap as f64 * header_time;
        if peer.link().received_bytes > 0 && self.is_covered(context, session, end, arrival) {
            return Ok(0);
        }
        let Some(buffer) = session.reserve_reply(context, JobKind::Linked, count) else {
            return Ok(0);
        };
        let tree = &*context.tree;
        let top = self.highest_pins.get(&end.hash).filter(|_| !tree.is_ancestor(pin, leader));
        let locator = build_locator(tree, pin, *top.unwrap_or(&leader), end.height - 1)?;
        session.send_request(context, buffer, locator, Some(end));
        if let Strategy::Skeleton(skeleton) = session.strategy_mut() {
            skeleton.pace.record_request(context.now);
        }
        self.add_coverage(end, arrival, pin.id.height);
        Ok(length)
    }

    /// Whether a peer that needs `arrival` for the segment up to `end` should leave it to others.
    fn is_covered<S: Storage>(
        &self,
        context: &Context<'_, S>,
        session: &Session,
        end: BlockId,
        arrival: Seconds,
    ) -> bool {
        let (Some(coverage), Strategy::Skeleton(skeleton)) =
            (self.coverage.get(&end.hash), session.strategy())
        else {
            return false;
        };
        let (tree, leader) = (&*context.tree, self.pass.leader);
        let wait_time = context.now - session.advanced_at();
        // A challenge to an anchored chain has a deadline, which no other peer may run down.
        let is_challenge = self.pass.is_anchored
            && (end.height <= leader.id.height
                || !tree.is_ancestor(tree.get_pin(session.id()), leader));
        let timeout = if is_challenge { 0.2 } else { 1.5 };
        let is_late = skeleton.pace.allows_duplicate(context.now, timeout);
        let is_faster = coverage.arrival > 1.5 * arrival + 0.05
            && FAN_OUT.allows_attempt(coverage.request_count, wait_time);
        !(is_faster || (is_late && wait_time >= timeout))
    }

    /// Asks for the next segment that nobody is fetching. Returns whether to call again.
    fn request_lookahead<S: Storage>(
        &mut self,
        context: &mut Context<'_, S>,
        session: &mut Session,
    ) -> bool {
        let peer = &context.peers[&session.id()];
        let link = peer.link();
        let has_credit = link.received_bytes > 0
            && !session.has_wasted_headers()
            && link.get_backlog() < link.get_credit()
            && link.get_request_count() < MAX_PIPELINED_REQUESTS / 2;
        // A whole segment would delay the rest of the one that this peer is linking in parts.
        let (tree, leader) = (&*context.tree, self.pass.leader);
        let is_challenge =
            self.pass.is_anchored && !tree.is_ancestor(tree.get_pin(session.id()), leader);
        let is_linking = compute_header_count(peer) < STRIDE
            && (is_challenge || session.jobs().values().any(|job| job.kind == JobKind::Linked));
        let segment_length = STRIDE as f64 * session.stride() as f64;
        let has_credit = has_credit
            && self.pass.relay.allows_lookahead(session.id(), link.get_rate() / segment_length);
        let Strategy::Skeleton(skeleton) = session.strategy_mut() else { return false };
        let Skeleton { entries, lookahead_height, pace, .. } = skeleton;
        let Some(first) = entries.front().filter(|_| has_credit && !is_linking) else {
            return false;
        };
        // A peer that is fast by itself is not limited, or liars could fill the count. Each peer behind
        // a shared uplink can look so, but only a few are first. A proof for a hold need not be.
        let request_count = self.lookahead_counts.entry(first.hash).or_default();
        let own_rate =
            if self.pass.is_anchored || pace.was_first() { link.get_rate() } else { 0.0 };
        let rate = own_rate.max(context.download_rate / *request_count as f64);
        if *request_count > 0 && rate * LOOKAHEAD_DURATION < segment_length {
            return false;
        }
        let first_index = entries.partition_point(|entry| entry.height <= *lookahead_height).max(1);
        let mut segments = (first_index..entries.len()).map(|it| (entries[it - 1], entries[it]));
        let segment = segments.find(|(start, end)| {
            !self.coverage.contains_key(&end.hash)
                && !self.pass.lookahead.has_segment(*start, *end)
                && !self.pass.relay.has_segment(*end)
        });
        let covered = segment.map(|(start, _)| start).or(entries.back().copied());
        *lookahead_height = covered.map_or(0, |entry| entry.height);
        let Some((start, end)) = segment else { return false };
        let count = end.height - start.height;
        let Some(buffer) = session.reserve_reply(context, JobKind::Lookahead, count) else {
            if session.lacks_lookahead_memory(context.memory, count) {
                self.memory_requesters.insert(session.id());
            }
            return false;
        };
        let request = session.send_request(context, buffer, vec![start], Some(end));
        *request_count += 1;
        let arrival = context.peers[&session.id()].link().estimate_arrival(context.now, request);
        self.add_coverage(end, arrival, start.height);
        true
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_id(height: u64) -> BlockId {
        BlockId { height, ..BlockId::default() }
    }

    fn create_skeleton(base_height: u64, hash_count: usize, claimed_height: u64) -> Skeleton {
        let (mut skeleton, hashes) = (Skeleton::default(), vec![BlockHash::default(); hash_count]);
        skeleton.extend(create_id(base_height), &hashes, Some(create_id(claimed_height)));
        skeleton
    }

    #[test]
    fn claimed_tip_is_an_entry_only_within_one_stride() {
        assert_eq!(create_skeleton(1500, 2, 4000).entries, [2048, 3072, 4000].map(create_id));
        assert_eq!(create_skeleton(1500, 2, 4097).entries, [2048, 3072].map(create_id));
        assert_eq!(create_skeleton(1500, 2, 3072).entries, [2048, 3072].map(create_id));
    }

    #[test]
    fn skeleton_without_memory_is_short_and_refilled() {
        let memory = Memory::with_max_body_length(crate::Budget::new(64 << 20), 1 << 20);
        let mut skeletons: Vec<_> = (0..1000).map(|_| create_skeleton(0, 512, 1 << 20)).collect();
        skeletons.iter_mut().for_each(|skeleton| skeleton.reserve_entries(&memory));
        let entry_count: usize = skeletons.iter().map(|it| it.entries.capacity()).sum();
        let reserved_count = memory.budget().used() / size_of::<BlockId>();
        assert!(entry_count <= reserved_count + 1000 * SHORT_ENTRY_COUNT, "{entry_count} entries");
        assert_eq!(skeletons[0].refill_base, Some(create_id(512 * STRIDE)));
        assert_eq!(skeletons[999].refill_base, Some(create_id(32 * STRIDE)));
    }

    #[test]
    fn only_a_full_skeleton_below_the_tip_is_refilled() {
        assert_eq!(create_skeleton(0, 512, 1 << 20).refill_base, Some(create_id(512 * STRIDE)));
        assert_eq!(create_skeleton(0, 512, 512 * STRIDE + 1).refill_base, None);
        assert_eq!(create_skeleton(0, 511, 1 << 20).refill_base, None);
    }
}
