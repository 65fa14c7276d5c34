//! Decides which headers to ask each peer for, so that each is fetched about once.
//!
//! Every peer has a route of waypoints. Peers on one chain have the same waypoints, so they share
//! the segments between them, while a liar's invented segments are asked of that liar only.

use std::collections::BTreeMap;

use super::Coordinator;
use super::bodies::Failure;
use super::cheap_branches::{CheapPeers, Throttle};
use crate::hold::HOLD_DURATION;
use crate::meter::Seconds;
use crate::peer::{HeaderJob, HeaderJobKind, Peer};
use crate::tree::{Node, Result, ignore_corruption};
use crate::wire::{
    MAX_HEADER_COUNT, MAX_PIPELINED_REQUESTS, MAX_SKELETON_LENGTH, Message, PayloadKind,
};
use crate::{
    Action, BlockHash, BlockId, Budget, HeaderBatch, HeaderRequest, MemoryClass, PeerId, RequestId,
    Reservation, Storage, round_up_capacity,
};

/// Distance between skeleton hashes. One segment for each of 50 peers fits in a 64 MiB budget.
pub(super) const SKELETON_STRIDE: u64 = 1024;
/// The first request is this small, so that it measures even a slow peer quickly.
const FIRST_HEADER_COUNT: u64 = 64;
/// Later requests may be this small, so that a very slow peer loses little with a lost reply.
const MIN_HEADER_COUNT: u64 = 8;
/// A request is sized to take about this long, so that a slow peer's work counts soon.
const REQUEST_DURATION: Seconds = 0.5;
/// It also takes this many round trips, because the link idles for one between two requests.
const REQUEST_ROUND_TRIPS: f64 = 10.0;
/// While header memory is short, a reply may take this much longer than it was sized for.
const SHORT_TIMEOUT: Seconds = 3.0;
/// Protocols without work claims announce nothing while the peer syncs, so it is asked again.
const POLL_INTERVAL: Seconds = 10.0;
/// A route is extended when it gets this short, which bounds it to 30 KiB.
const MIN_ROUTE_LENGTH: usize = 256;

/// The requests in flight toward one waypoint.
#[derive(Clone, Copy, Debug)]
struct Coverage {
    request_count: u32,
    arrival: Seconds,
}

/// What one pass knows about all peers.
#[derive(Debug)]
struct Pass {
    leader: Node,
    coverage: BTreeMap<BlockHash, Coverage>,
    /// A peer slower than this gets no whole segments.
    min_lookahead_rate: f64,
    cheap_peers: CheapPeers,
}

impl Pass {
    fn add_coverage(&mut self, end: BlockHash, arrival: Seconds) {
        let coverage = self.coverage.entry(end).or_insert(Coverage { request_count: 0, arrival });
        coverage.request_count += 1;
        coverage.arrival = coverage.arrival.min(arrival);
    }
}

impl<S: Storage> Coordinator<S> {
    pub(super) fn request_headers(&mut self) -> Result<()> {
        self.expire_header_jobs();
        let leader = self.tree.find_leader();
        let is_open = |peer: &Peer| !peer.headers.is_resolved && peer.headers.retry_at <= self.now;
        let open = self.peers.iter().filter(|(_, peer)| is_open(peer));
        let mut order: Vec<_> = open.map(|(id, peer)| (*id, peer.link.get_rate())).collect();
        order.sort_by(|left, right| right.1.total_cmp(&left.1));
        let Some(&(_, best_rate)) = order.first() else { return Ok(()) };
        let segment_bytes = SKELETON_STRIDE as f64 * self.capabilities.header_stride as f64;
        let mut pass = Pass {
            leader,
            coverage: BTreeMap::new(),
            min_lookahead_rate: (best_rate / 3.0).min(segment_bytes / REQUEST_DURATION),
            cheap_peers: self.find_cheap_peers(leader),
        };
        for peer in self.peers.values().filter(|peer| peer.headers.failure_count == 0) {
            for (request, job) in &peer.headers.jobs {
                // A request that the leading chain has passed brings nothing to wait for.
                let is_passed = job.kind == HeaderJobKind::Linked
                    && job.end.is_some_and(|end| end.height > leader.id.height)
                    && job
                        .locator
                        .first()
                        .is_some_and(|top| top.height + job.count <= leader.id.height);
                if let Some(key) = get_coverage_key(job).filter(|_| !is_passed) {
                    pass.add_coverage(key, peer.link.estimate_arrival(self.now, *request));
                }
            }
        }
        for (id, _) in order {
            self.request_headers_from(id, &mut pass)?;
        }
        Ok(())
    }

    /// Withdraws requests that trickle in, sooner when others are waiting for their memory.
    fn expire_header_jobs(&mut self) {
        let is_memory_short = self.memory.get_share(MemoryClass::Headers).available()
            < self.memory.get_share(MemoryClass::Headers).limit() / 8;

        let mut expired = Vec::new();
        for (id, peer) in self.peers.iter_mut() {
            let headers = &mut peer.headers;
            // Without skeletons a reply cannot be made shorter, so a slow proof needs all its time.
            let is_slow_proof =
                !self.capabilities.skeletons && !peer.is_inbound && headers.failure_count <= 1;
            let timeout = if is_memory_short && !peer.is_proving && !is_slow_proof {
                SHORT_TIMEOUT + (REQUEST_ROUND_TRIPS * peer.link.round_trip).min(SHORT_TIMEOUT)
            } else {
                HOLD_DURATION
            };
            let jobs = headers.jobs.iter().filter(|(_, job)| self.now - job.sent_at > timeout);
            expired.extend(jobs.map(|(request, _)| (*id, *request)));
            let is_poll_due = headers.is_resolved && self.now - headers.advanced_at > POLL_INTERVAL;
            if is_poll_due
                && !self.capabilities.skeletons
                && peer.claim.first_body_height != u64::MAX
            {
                (headers.is_resolved, headers.advanced_at) = (false, self.now);
                headers.is_polled = true;
            }
        }
        for (id, request) in expired {
            self.fail_header_request(id, request, Failure::Timeout);
        }
    }

    fn request_headers_from(&mut self, id: PeerId, pass: &mut Pass) -> Result<()> {
        let is_worth_proving = self.is_worth_proving(&self.peers[&id].claim, pass.leader);
        let now = self.now;
        if self.capabilities.skeletons {
            self.request_skeleton(id, pass.leader)?;
        } else if self.peers[&id].headers.jobs.is_empty() {
            self.route_over_checkpoints(id, pass.leader);
        } else {
            return Ok(());
        }
        let throttle = pass.cheap_peers.get_throttle(id);
        if !is_worth_proving || throttle == Some(Throttle::Paused) {
            return Ok(());
        }
        let length = self.request_linked_headers(id, pass)?;
        if let Some(Throttle::Rate(rate)) = throttle {
            self.get_peer_mut(id).headers.retry_at = now + length as f64 / rate;
            return Ok(());
        }
        let max_used = if throttle.is_some() {
            self.memory.get_share(MemoryClass::Headers).limit() / 8
        } else {
            usize::MAX
        };
        while self.memory.get_share(MemoryClass::Headers).used() < max_used
            && self.request_lookahead(id, pass)
        {}
        Ok(())
    }

    fn request_skeleton(&mut self, id: PeerId, leader: Node) -> Result<()> {
        let peer = &self.peers[&id];
        let headers = &peer.headers;
        let is_refill = headers.has_more_route && !headers.route.is_empty();
        let is_due = headers.route.len() < MIN_ROUTE_LENGTH && is_refill;
        if headers.jobs.values().any(|job| job.end.is_none())
            || !(is_due || headers.route.is_empty())
        {
            return Ok(());
        }
        let (kind, locator) = match headers.route.back() {
            Some(last) => (HeaderJobKind::SkeletonRefill, vec![*last]),
            None => (HeaderJobKind::Skeleton, self.build_locator(id, leader, peer.claim.height)?),
        };
        let now = self.now;
        let references = locator.iter().map(|&entry| entry.into()).collect();
        let request = self.peers.send_request(now, id, None, 0, |request| {
            let stride = SKELETON_STRIDE as u32;
            let message = Message::GetSkeleton { id: request, locator: references, stride };
            Action::Send { peer: id, message }
        });
        let job =
            HeaderJob { kind, locator, end: None, count: 0, sent_at: now, received_length: 0 };
        self.get_peer_mut(id).headers.jobs.insert(request, job);
        Ok(())
    }

    /// Without skeletons, the checkpoints above the leading chain serve as waypoints.
    fn route_over_checkpoints(&mut self, id: PeerId, leader: Node) {
        let pin = self.tree.get_pin(id);
        let start = if self.tree.is_ancestor(pin, leader) { leader } else { pin };
        let Some(peer) = self.peers.get_mut(&id) else { return };
        let headers = &mut peer.headers;
        while let Some(end) = headers.route.pop_front_if(|end| end.height <= start.id.height) {
            headers.route_start = end;
        }
        if headers.route.is_empty() {
            let ahead = self.tree.anchor.checkpoints.range(start.id.height + 1..);
            let ahead = ahead.take_while(|(height, _)| **height <= peer.claim.height);
            let ahead = ahead.map(|(&height, &hash)| BlockId { height, hash });
            headers.route.extend(ahead.take(MAX_SKELETON_LENGTH as usize));
            (headers.route_start, headers.lookahead_height) = (start.id, 0);
        }
    }

    /// Lists blocks that may be on the peer's chain, from `max_height` down. Entries are dense
    /// just above its pin, so that a reply starts near the fork and repeats few known headers.
    fn build_locator(&self, id: PeerId, leader: Node, max_height: u64) -> Result<Vec<BlockId>> {
        let pin = self.tree.get_pin(id);
        // A discarded header cannot be extended, but the peer may also have the tip above it.
        let own = if self.tree.is_extendable(pin) { pin } else { self.tree.get_tip(pin.log) };
        let top = if self.tree.is_ancestor(pin, leader) { leader } else { own };
        let top_height = top.id.height.min(max_height);
        let dense_step = (top_height.saturating_sub(pin.id.height) / 32).max(1) as usize;
        let mut heights: Vec<_> =
            (pin.id.height..=top_height).step_by(dense_step).take(40).collect();
        heights.extend((0..48).map(|exponent| top_height.saturating_sub((1 << exponent) - 1)));
        heights.extend([0, self.tree.anchor.find_checkpoint_height(top_height)]);
        heights.sort_unstable_by(|left, right| right.cmp(left));
        heights.dedup();
        let mut locator = Vec::with_capacity(heights.len());
        for height in heights {
            let node = ignore_corruption(self.tree.read_ancestor(top, height))?;
            locator.extend(node.filter(|node| self.tree.is_extendable(*node)).map(|node| node.id));
        }
        Ok(locator)
    }

    /// Returns how many headers one linked request may ask of `peer`.
    fn compute_header_count(&self, peer: &Peer) -> u64 {
        if peer.link.received_bytes == 0 {
            return FIRST_HEADER_COUNT;
        }
        let round_trip = peer.link.round_trip;
        let bytes = peer.link.get_rate() * REQUEST_DURATION.max(REQUEST_ROUND_TRIPS * round_trip);
        (bytes as u64 / self.capabilities.header_stride as u64).max(MIN_HEADER_COUNT)
    }

    /// Asks for the headers that follow the tree on the peer's chain, unless another peer will
    /// deliver them sooner. Returns the expected length of the reply.
    fn request_linked_headers(&mut self, id: PeerId, pass: &mut Pass) -> Result<usize> {
        let (peer, pin) = (&self.peers[&id], self.tree.get_pin(id));
        let end = peer.headers.route.front().copied();
        let is_duplicate = |job: &HeaderJob| job.kind == HeaderJobKind::Linked || job.end == end;
        if peer.headers.jobs.values().any(is_duplicate)
            || (self.capabilities.skeletons && end.is_none())
        {
            return Ok(0);
        }
        let stride = self.capabilities.header_stride;
        let (count, max_height) = match end.filter(|_| self.capabilities.skeletons) {
            Some(end) => {
                let gap = end.height.saturating_sub(pin.id.height).clamp(1, SKELETON_STRIDE);
                (self.compute_header_count(peer).min(gap), end.height - 1)
            }
            // Starting below the peer's tip makes the reply non-empty, which verifies that tip.
            None => {
                let tip_height = peer.claim.height.max(pin.id.height);
                let is_leading =
                    peer.claim.height > pass.leader.id.height || pin.id.height > peer.claim.height;
                let max_height = tip_height.min(pass.leader.id.height).saturating_sub(1);
                (
                    MAX_HEADER_COUNT.into(),
                    if is_leading { u64::MAX } else { max_height.max(pin.id.height) },
                )
            }
        };
        let arrival = peer.link.estimate_start(self.now)
            + (count as usize * stride) as f64 / peer.link.get_rate();
        let is_following =
            self.tree.is_ancestor(pin, pass.leader) && peer.claim.height > pass.leader.id.height;
        let key = end.map(|end| end.hash).or(is_following.then_some(pass.leader.id.hash));
        let coverage = key.and_then(|key| pass.coverage.get(&key));
        if coverage.is_some_and(|coverage| self.should_defer(id, *coverage, arrival, pass.leader)) {
            return Ok(0);
        }
        let capacity = HeaderBatch::compute_capacity(count as usize, stride);
        let Some(reservation) = self.reserve_linked_reply(peer, capacity) else { return Ok(0) };
        let locator = self.build_locator(id, pass.leader, max_height)?;
        let job = HeaderJob {
            kind: HeaderJobKind::Linked,
            locator,
            end,
            count,
            sent_at: self.now,
            received_length: 0,
        };
        if let Some(key) = get_coverage_key(&job) {
            pass.add_coverage(key, arrival);
        }
        self.send_header_request(id, job, reservation);
        Ok(count as usize * stride)
    }

    pub(super) fn get_header_share(&self, is_inbound: bool) -> &Budget {
        if is_inbound {
            self.memory.get_share(MemoryClass::InboundHeaders)
        } else {
            self.memory.get_share(MemoryClass::Headers)
        }
    }

    /// Liars can fill the header share with requests that they never answer. So an outbound peer
    /// that answers may exceed it by one reply, and one that holds commits may use more headroom.
    fn reserve_linked_reply(&self, peer: &Peer, capacity: usize) -> Option<Reservation> {
        let reservation = self.get_header_share(peer.is_inbound).try_reserve(capacity, 0);
        let headroom = if peer.is_proving {
            round_up_capacity(self.chain.max_body_length())
        } else if peer.is_inbound || peer.headers.has_refused {
            return reservation;
        } else {
            self.get_headroom()
        };
        reservation.or_else(|| self.memory.budget().try_reserve(capacity, headroom))
    }

    /// Whether the peer should leave a segment to the requests that already cover it.
    fn should_defer(&self, id: PeerId, coverage: Coverage, arrival: Seconds, leader: Node) -> bool {
        let peer = &self.peers[&id];
        let wait_time = self.now - peer.headers.advanced_at;
        // A proof against an anchored chain is on a clock, which no other peer may run down.
        let is_contested = self.tree.anchor.is_satisfied_by(leader.id.height, leader.work)
            && (peer.headers.route.front().is_none_or(|end| end.height <= leader.id.height)
                || !self.tree.is_ancestor(self.tree.get_pin(id), leader));
        let max_wait_time = if is_contested { 0.2 } else { 1.5 };
        let max_request_count = (1.0 + wait_time * 4.0).exp2();
        let is_faster = coverage.arrival > 1.5 * arrival + 0.05
            && f64::from(coverage.request_count) < max_request_count;
        peer.link.received_bytes > 0 && !is_faster && wait_time < max_wait_time
    }

    /// Asks for the next segment that nobody is fetching. Returns whether to call again.
    fn request_lookahead(&mut self, id: PeerId, pass: &mut Pass) -> bool {
        let peer = &self.peers[&id];
        let (headers, link) = (&peer.headers, &peer.link);
        let has_credit = link.get_backlog() < link.get_credit()
            && link.get_request_count() < MAX_PIPELINED_REQUESTS / 2;
        let can_pipeline = self.capabilities.skeletons || headers.jobs.is_empty();
        // A whole segment would delay the rest of the one that this peer is linking in parts.
        let is_linking = self.compute_header_count(peer) < SKELETON_STRIDE
            && headers.jobs.values().any(|job| job.kind == HeaderJobKind::Linked);
        if !has_credit
            || is_linking
            || !can_pipeline
            || link.received_bytes == 0
            || link.get_rate() < pass.min_lookahead_rate
        {
            return false;
        }
        let first_index =
            headers.route.partition_point(|end| end.height <= headers.lookahead_height);
        let mut segments = (first_index.max(1)..headers.route.len())
            .map(|index| (headers.route[index - 1], headers.route[index]));
        let Some((start, end)) = segments.find(|(start, end)| {
            end.height - start.height <= MAX_HEADER_COUNT.into()
                && !pass.coverage.contains_key(&end.hash)
                && !self.headers.held.contains_key(&(start.hash, end.hash))
        }) else {
            let last_height = headers.route.back().map_or(0, |last| last.height);
            self.get_peer_mut(id).headers.lookahead_height = last_height;
            return false;
        };
        let count = if self.capabilities.skeletons {
            end.height - start.height
        } else {
            MAX_HEADER_COUNT.into()
        };
        let capacity =
            HeaderBatch::compute_capacity(count as usize, self.capabilities.header_stride);
        // A third of the share stays free for linked requests, which always make progress.
        let share_limit = self.memory.get_share(MemoryClass::Headers).limit();
        let allowance = share_limit / 128 + 2 * headers.linked_bytes;
        let is_allowed = headers.lookahead_share.used() <= allowance
            && self.memory.get_share(MemoryClass::Headers).available()
                >= capacity + share_limit / 3;
        let headroom = self.get_headroom();
        let reservation =
            is_allowed.then(|| headers.lookahead_share.try_reserve(capacity, headroom));
        let Some(reservation) = reservation.flatten() else { return false };
        let kind = HeaderJobKind::Lookahead;
        let job = HeaderJob {
            kind,
            locator: vec![start],
            end: Some(end),
            count,
            sent_at: self.now,
            received_length: 0,
        };
        let request = self.send_header_request(id, job, reservation);
        let now = self.now;
        let peer = self.get_peer_mut(id);
        peer.headers.lookahead_height = end.height;
        pass.add_coverage(end.hash, peer.link.estimate_arrival(now, request));
        true
    }

    pub(super) fn send_header_request(
        &mut self,
        id: PeerId,
        job: HeaderJob,
        reservation: Reservation,
    ) -> RequestId {
        let count = job.count;
        let max_length = count as usize * self.capabilities.header_stride;
        // Without skeletons a short reply marks the peer's tip, so a linked request has no stop.
        let has_stop = self.capabilities.skeletons || job.kind != HeaderJobKind::Linked;
        let stop = job.end.filter(|_| has_stop).map(|end| end.hash);
        let locator = job.locator.iter().map(|&entry| entry.into()).collect();
        let create_action = |request| Action::RequestHeaders {
            peer: id,
            id: request,
            message: Message::GetHeaders { id: request, locator, stop, max_count: count as u32 },
            request: HeaderRequest { max_length, reservation },
        };
        let kind = Some(PayloadKind::Headers);
        let request = self.peers.send_request(job.sent_at, id, kind, max_length, create_action);
        self.get_peer_mut(id).headers.jobs.insert(request, job);
        request
    }

    pub(super) fn get_peer_mut(&mut self, id: PeerId) -> &mut Peer {
        self.peers.get_mut(&id).expect("scheduling refers only to connected peers")
    }
}

/// The waypoint that a request leads to or, if it has none, the header that it starts from.
fn get_coverage_key(job: &HeaderJob) -> Option<BlockHash> {
    match job.kind {
        HeaderJobKind::Linked | HeaderJobKind::Lookahead => {
            job.end.as_ref().or(job.locator.first()).map(|id| id.hash)
        }
        _ => None,
    }
}
