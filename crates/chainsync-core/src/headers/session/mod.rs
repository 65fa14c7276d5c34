//! The life of one peer's claim: made, verified, failed or challenged again.

mod polls;
mod requests;

use std::collections::BTreeMap;
use std::net::SocketAddr;

use self::polls::Polls;
use self::requests::get_header_share;
pub(super) use self::requests::{Job, JobKind, REQUEST_ROUND_TRIPS, build_locator};
use super::Context;
use super::confirmations::Announcements;
use super::link_share::RATE_TIME_CONSTANT;
use super::locator::Locator;
use super::skeleton::{STRIDE, Skeleton};
use crate::connection::BLOCKED_REPORT_INTERVAL;
use crate::meter::{Meter, Seconds};
use crate::peers::MAX_FOLLOWER_LAG;
use crate::timeouts::{BACKOFF_TIMEOUT, REDIAL_INTERVAL, SILENCE_TIMEOUT};
use crate::tree::{Finder, HeaderNode, Rejection, Result, Tree, ignore_corruption};
use crate::wire::{Claim, MAX_SKELETON_LENGTH};
use crate::{
    BlockHash, BlockId, Budget, DisconnectCause, HeaderBatch, LogId, PeerId, RequestId, Storage,
};

/// Short enough that a peer which turns honest is used within the progress promise.
const MAX_RETRY_DELAY: Seconds = 8.0;
pub(super) const RETRY_DELAY: Seconds = 0.25;
/// Round trips from a dial to the first header: TCP, the handshake, a skeleton and a request.
const RECONNECT_ROUND_TRIPS: f64 = 4.0;
/// The node's own replies may delay one challenge for this long in all.
const MAX_BLOCKED_DURATION: Seconds = 1.0;
/// An announced hash without a height is looked for in this many headers above the pin. Beyond them, the
/// locator is sparse, so a request moves the pin.
const ANNOUNCEMENT_SEARCH_COUNT: u64 = 64;

/// How headers are requested on a connection.
#[derive(Debug)]
pub(super) enum Strategy {
    Skeleton(Skeleton),
    Locator(Locator),
}

/// What remains of a closed connection.
#[derive(Clone, Copy, Debug)]
pub(super) struct ClosedSession {
    pub(super) id: PeerId,
    opened_at: Seconds,
    pub(super) closed_at: Seconds,
    /// The address, unless the connection was inbound.
    pub(super) address: Option<SocketAddr>,
    /// Its last claim, resolved or not.
    pub(super) claim: Claim,
    /// Its unresolved claim, and for how long after `closed_at` that awaits a reconnect.
    open_claim: Option<(Claim, Seconds)>,
}

impl ClosedSession {
    /// Stands for the connections of an earlier process, whose headers the pin `id` keeps.
    pub(super) fn from_earlier_process(now: Seconds, id: PeerId) -> Self {
        let claim = Claim::default();
        Self { id, opened_at: now, closed_at: now, address: None, claim, open_claim: None }
    }

    /// Makes its claim await a dial whose packets are being lost.
    pub(super) fn record_unresponsive(&mut self) {
        self.open_claim.iter_mut().for_each(|(_, timeout)| *timeout = timeout.max(BACKOFF_TIMEOUT));
    }

    pub(super) fn has_left_claim_open(&self) -> bool {
        self.open_claim.is_some()
    }

    pub(super) fn awaits_reconnect(&self, now: Seconds) -> bool {
        self.get_open_claim(now).is_some()
    }

    /// Returns its unresolved claim, and the time at which that expires.
    pub(super) fn get_open_claim(&self, now: Seconds) -> Option<(Claim, Seconds)> {
        let open_claim = self.open_claim.map(|(claim, timeout)| (claim, self.closed_at + timeout));
        open_claim.filter(|(_, expires_at)| now < *expires_at)
    }
}

/// Progress toward verifying the claim of one connected peer.
#[derive(Debug)]
pub(super) struct Session {
    id: PeerId,
    strategy: Strategy,
    /// Distance between the headers of a reply.
    stride: usize,
    jobs: BTreeMap<RequestId, Job>,
    lookahead_share: Budget,
    /// Header bytes that have arrived since [`Session::take_new_header_count`].
    received_bytes: usize,
    /// The headers that the claimants of its competing branch have added since the previous pass.
    branch_growth: f64,
    /// The headers that those claimants have sent, and that have not counted as growth yet.
    unlinked_branch_count: f64,
    /// The held time of this connection that the growth of that branch has not refunded.
    refundable_time: Seconds,
    branch_tip: Option<HeaderNode>,
    header_meter: Meter,
    /// Whether its last linked reply ended before the requested count and the stop hash.
    has_short_reply: bool,
    /// Bytes of its headers that were linked, which earn lookahead memory.
    linked_bytes: usize,
    has_linked_reply: bool,
    /// Whether its chain was last verified to its end, or refused.
    outcome: Option<std::result::Result<(), Rejection>>,
    /// Whether the pin is the claimed tip.
    is_resolved: bool,
    /// Whether it is asked without having claimed anything new.
    is_polled: bool,
    polls: Polls,
    claimed_at: Seconds,
    /// Whether the claim has changed since the last [`Session::follow_tree`].
    has_new_claim: bool,
    /// The claim with the most work since it last had a verified one.
    heaviest_claim: Claim,
    /// When it last went from a verified claim to an open one.
    opened_at: Seconds,
    /// When the pin last advanced.
    advanced_at: Seconds,
    /// The tree version that the claim was last compared with.
    tree_version: u64,
    retry_at: Seconds,
    repair_asked_at: Seconds,
    failure_count: u32,
    /// Whether it has been in debt since the first of those failures.
    was_in_debt: bool,
    /// Whether a request has failed since the last reply that was linked.
    has_refused: bool,
    /// When it last sent bytes toward a header reply, or owed none.
    active_at: Seconds,
    /// Whether it has left a ping unanswered since its last bytes toward a header reply.
    is_unresponsive: bool,
    /// The last [`crate::Event::Unresponsive`].
    unresponsive_at: Seconds,
    /// Whether blocks are held for its claim, so that its replies may use the memory of bodies.
    is_holding: bool,
    /// A reply that a corrupt record keeps from being linked, and the parent of its first header.
    blocked_reply: Option<(Job, BlockId, HeaderBatch)>,
    /// The address, unless the connection is inbound.
    address: Option<SocketAddr>,
    /// Its unresolved claim while it is not silent, and the time without bytes that would make it so.
    open_claim: Option<(Claim, Seconds)>,
    /// When it goes silent, if it is an outbound peer with an open claim of a heavier chain.
    challenge_end: Option<Seconds>,
    /// For how long the requests of that challenge have waited behind this node's replies.
    blocked_time: Seconds,
    pub(super) announcements: Announcements,
}

fn compute_silence_timeout(max_silence: Seconds, round_trip: Seconds) -> Seconds {
    max_silence + RECONNECT_ROUND_TRIPS * round_trip
}

/// Whether `claim` gives no hash, and all that it gives is true of `node`.
fn is_unnamed_tip(claim: Claim, node: HeaderNode) -> bool {
    claim.hash.is_none()
        && claim.height == node.id.height
        && claim.work.is_none_or(|work| work == node.work)
}

/// Finds `hash` among the first headers of the main log above the fork of `pin`.
fn find_announced_header<S: Storage>(
    tree: &Tree<S>,
    pin: HeaderNode,
    hash: BlockHash,
) -> Result<Option<HeaderNode>> {
    let fork_height = tree.find_fork(pin).id.height;
    let count = (tree.get_main_tip().id.height - fork_height).min(ANNOUNCEMENT_SEARCH_COUNT);
    if count == 0 {
        return Ok(None);
    }
    ignore_corruption(tree.read_main(fork_height + 1, count as usize).map(|records| {
        let (height, record) =
            (fork_height + 1..).zip(records.iter()).find(|it| it.1.hash == hash)?;
        Some(HeaderNode::from_record(LogId::MAIN, height, record))
    }))
}

impl Session {
    /// Continues the proof of `previous`, if given.
    pub(super) fn new<S: Storage>(
        context: &mut Context<'_, S>,
        id: PeerId,
        previous: Option<&ClosedSession>,
    ) -> Self {
        if let Some(previous) = previous {
            context.tree.set_pin(id, context.tree.get_pin(previous.id));
        }
        let (now, peer) = (context.now, &context.peers[&id]);
        let share = get_header_share(context.memory, peer);
        Self {
            id,
            strategy: match peer.capabilities().skeletons {
                true => Strategy::Skeleton(Skeleton::default()),
                false => Strategy::Locator(Locator::default()),
            },
            stride: peer.capabilities().header_stride,
            jobs: BTreeMap::new(),
            lookahead_share: share.create_share(share.limit() / 2),
            received_bytes: 0,
            branch_growth: 0.0,
            unlinked_branch_count: 0.0,
            refundable_time: 0.0,
            branch_tip: None,
            header_meter: Meter::new(RATE_TIME_CONSTANT),
            has_short_reply: false,
            linked_bytes: 0,
            has_linked_reply: false,
            outcome: None,
            is_resolved: false,
            is_polled: false,
            polls: Polls::default(),
            claimed_at: now,
            has_new_claim: false,
            heaviest_claim: context.peers[&id].claim(),
            opened_at: previous.map_or(now, |it| it.opened_at),
            advanced_at: now,
            tree_version: 0,
            retry_at: now,
            repair_asked_at: now,
            failure_count: 0,
            was_in_debt: false,
            has_refused: false,
            active_at: now,
            is_unresponsive: false,
            unresponsive_at: Seconds::NEG_INFINITY,
            is_holding: false,
            blocked_reply: None,
            address: (!peer.is_inbound()).then_some(peer.address()),
            // The connection may close before the first call of `update_challenge`.
            open_claim: (!peer.is_inbound() && peer.is_source()).then(|| {
                (peer.claim(), compute_silence_timeout(SILENCE_TIMEOUT, peer.link().round_trip))
            }),
            challenge_end: None,
            blocked_time: 0.0,
            announcements: Announcements::default(),
        }
    }

    pub(super) fn id(&self) -> PeerId {
        self.id
    }

    pub(super) fn stride(&self) -> usize {
        self.stride
    }

    pub(super) fn strategy(&self) -> &Strategy {
        &self.strategy
    }

    pub(super) fn jobs(&self) -> &BTreeMap<RequestId, Job> {
        &self.jobs
    }

    pub(super) fn jobs_mut(&mut self) -> &mut BTreeMap<RequestId, Job> {
        &mut self.jobs
    }

    pub(super) fn is_holding(&self) -> bool {
        self.is_holding
    }

    /// Returns the time from closing this connection to the first header on the next.
    pub(super) fn estimate_reconnect_time<S>(&self, context: &Context<'_, S>) -> Seconds {
        RECONNECT_ROUND_TRIPS * context.peers[&self.id].link().round_trip + REDIAL_INTERVAL
    }

    pub(super) fn is_resolved(&self) -> bool {
        self.is_resolved
    }

    pub(super) fn is_polled(&self) -> bool {
        self.is_polled
    }

    pub(super) fn opened_at(&self) -> Seconds {
        self.opened_at
    }

    pub(super) fn advanced_at(&self) -> Seconds {
        self.advanced_at
    }

    pub(super) fn repair_asked_at(&self) -> Seconds {
        self.repair_asked_at
    }

    pub(super) fn strategy_mut(&mut self) -> &mut Strategy {
        &mut self.strategy
    }

    pub(super) fn outcome(&self) -> Option<&std::result::Result<(), Rejection>> {
        self.outcome.as_ref()
    }

    /// Whether its claim has failed since it last brought anything.
    pub(super) fn has_failed(&self) -> bool {
        self.failure_count > 0
    }

    pub(super) fn clear_failures(&mut self) {
        (self.failure_count, self.has_refused) = (0, false);
    }

    /// Whether it gets only small requests, until one of them brings useful headers. That outlasts
    /// the debt, or each repayment would buy it a whole credit of requests.
    pub(super) fn has_wasted_headers(&self) -> bool {
        self.has_failed() && self.was_in_debt
    }

    /// Returns how many headers have arrived since [`Self::take_new_header_count`], even in part.
    pub(super) fn get_new_header_count(&self) -> f64 {
        self.received_bytes as f64 / self.stride as f64
    }

    pub(super) fn take_new_header_count(&mut self) -> f64 {
        let count = self.get_new_header_count();
        self.received_bytes = 0;
        count
    }

    /// Records the tip of the competing branch that has its pin, if it is on one. The claimants
    /// of that branch have sent `sent_count` headers since the previous pass.
    pub(super) fn record_branch_tip(&mut self, tip: Option<HeaderNode>, sent_count: f64) {
        let tips = std::mem::replace(&mut self.branch_tip, tip).zip(tip);
        let tips = tips.filter(|(previous, tip)| previous.log == tip.log);
        let growth =
            tips.map_or(0, |(previous, tip)| tip.id.height.saturating_sub(previous.id.height));
        let unlinked_count = tip.map_or(0.0, |_| self.unlinked_branch_count + sent_count);
        self.branch_growth = unlinked_count.min(growth as f64);
        self.unlinked_branch_count = unlinked_count - self.branch_growth;
    }

    /// Records `duration` of held time. Returns the time that the growth of its branch refunds, at
    /// `header_time` for each header. A fork that is sent again after a restart repays no earlier process.
    pub(super) fn take_refund(&mut self, duration: Seconds, header_time: Seconds) -> Seconds {
        self.refundable_time += duration;
        let refund =
            self.refundable_time.min(std::mem::take(&mut self.branch_growth) * header_time);
        self.refundable_time -= refund;
        refund
    }

    /// Returns the recent bytes per second of its header replies, or 0 after a short one: the link
    /// does not limit a peer that sends less than it is asked for.
    pub(super) fn get_header_rate(&self, now: Seconds) -> f64 {
        if self.has_short_reply { 0.0 } else { self.header_meter.get_rate(now) }
    }

    pub(super) fn set_short_reply(&mut self, is_short: bool) {
        self.has_short_reply = is_short;
    }

    pub(super) fn record_debt(&mut self, is_in_debt: bool) {
        self.was_in_debt = self.has_failed() && (self.was_in_debt || is_in_debt);
    }

    pub(super) fn set_holding(&mut self, is_holding: bool) {
        self.is_holding = is_holding;
    }

    pub(super) fn set_repair_asked_at(&mut self, time: Seconds) {
        self.repair_asked_at = time;
    }

    /// Sends it no request for its claim before `time`.
    pub(super) fn defer_until(&mut self, time: Seconds) {
        self.retry_at = self.retry_at.max(time);
    }

    pub(super) fn has_skeleton(&self) -> bool {
        matches!(self.strategy, Strategy::Skeleton(_))
    }

    pub(super) fn is_outbound(&self) -> bool {
        self.address.is_some()
    }

    /// Whether it may get a request.
    pub(super) fn is_due(&self, now: Seconds) -> bool {
        !self.is_resolved && self.retry_at <= now && self.blocked_reply.is_none()
    }

    pub(super) fn get_challenge_end(&self) -> Option<Seconds> {
        self.challenge_end
    }

    pub(super) fn update_challenge<S: Storage>(
        &mut self,
        context: &Context<'_, S>,
        leader: HeaderNode,
    ) {
        let peer = &context.peers[&self.id];
        // A poll is no claim until its reply brings headers.
        let is_claimed = !self.is_polled || self.jobs.values().any(|job| job.received_length > 0);
        let is_open = is_claimed && !self.is_resolved && !peer.is_inbound() && peer.is_source();
        let is_heavier = is_open && context.is_worth_proving(&peer.claim(), leader);
        // It has nothing to prove, or this node has left its headers to other peers. Withdrawing a
        // claim and making it again does not end a silence.
        let owes_proof = is_open && context.is_worth_proving(&self.heaviest_claim, leader);
        if !(is_heavier || owes_proof) || (self.jobs.is_empty() && !self.has_refused) {
            (self.active_at, self.is_unresponsive) = (context.now, false);
        }
        let timeout = compute_silence_timeout(self.get_max_silence(), peer.link().round_trip);
        let end = Some(self.active_at + timeout).filter(|end| is_open && context.now < *end);
        self.open_claim = end.map(|_| (peer.claim(), timeout));
        self.challenge_end = end.filter(|_| is_heavier);
        if self.challenge_end.is_none() {
            self.blocked_time = 0.0;
        }
    }

    /// Returns the silence that its challenge and its requests survive, without the round trips.
    pub(super) fn get_max_silence(&self) -> Seconds {
        if self.is_unresponsive { BACKOFF_TIMEOUT } else { SILENCE_TIMEOUT }
    }

    pub(super) fn unresponsive_at(&self) -> Seconds {
        self.unresponsive_at
    }

    pub(super) fn record_unresponsive(&mut self, now: Seconds) {
        self.unresponsive_at = now;
        self.is_unresponsive |= self.open_claim.is_some();
    }

    /// Applies an [`crate::Event::RequestBlocked`]: an unsent request starts no silence. Returns
    /// whether the node must stop serving this peer, so that its proof ends in time.
    pub(super) fn record_blocked_request(&mut self, now: Seconds) -> bool {
        if self.jobs.is_empty() {
            return false;
        }
        let delay = BLOCKED_REPORT_INTERVAL.as_secs_f64();
        self.excuse_silence(now, delay);
        self.blocked_time += self.challenge_end.map_or(0.0, |_| delay);
        self.blocked_time >= MAX_BLOCKED_DURATION
    }

    /// Deducts `delay` from its silence, unless that has timed out or its chain was refused.
    pub(super) fn excuse_silence(&mut self, now: Seconds, delay: Seconds) {
        if self.open_claim.is_some() && self.active_at.is_finite() {
            self.active_at = now.min(self.active_at + delay);
        }
    }

    /// An open claim outlives its connection, even a lighter one: the best chain may yet fail.
    pub(super) fn close(
        self,
        now: Seconds,
        claim: Claim,
        cause: &DisconnectCause,
    ) -> ClosedSession {
        let open_claim = self.open_claim.filter(|_| matches!(cause, DisconnectCause::Closed(_)));
        if open_claim.is_some() && self.challenge_end.is_none() && self.tree_version == 0 {
            cov_mark::hit!(session_closes_before_its_first_pass);
        }
        ClosedSession {
            id: self.id,
            opened_at: self.opened_at,
            closed_at: now,
            address: self.address,
            claim,
            open_claim,
        }
    }

    pub(super) fn replace_claim<S: Storage>(&mut self, context: &mut Context<'_, S>, claim: Claim) {
        let Some(peer) = context.peers.get_mut(&self.id) else { return };
        let previous = peer.replace_claim(claim);
        let has_same_work = claim.hash.is_some() || previous.work == claim.work;
        if (previous.height, previous.hash) == (claim.height, claim.hash) && has_same_work {
            return;
        }
        if let Strategy::Skeleton(skeleton) = &mut self.strategy {
            skeleton.has_unnamed_tip = false;
        }
        if self.is_resolved || self.is_polled {
            (self.opened_at, self.heaviest_claim) = (context.now, claim);
        } else if claim.work > self.heaviest_claim.work {
            self.heaviest_claim = claim;
        }
        (self.is_resolved, self.is_polled) = (false, false);
        (self.claimed_at, self.tree_version, self.has_new_claim) = (context.now, 0, true);
        let Strategy::Skeleton(skeleton) = &mut self.strategy else { return };
        if context.peers[&self.id].is_source() {
            if !skeleton.is_empty()
                && !context.needs_headers(self.id, &previous, context.tree.find_leader())
            {
                *skeleton = Skeleton::default();
                self.retry_at = self.retry_at.max(context.now + RETRY_DELAY);
            }
            return;
        }
        // No hold depends on the chain of any other peer, so its new block costs no skeleton request.
        // If that block does not extend the pin, the claim fails once its headers are needed.
        let pin = context.tree.get_pin(self.id).id;
        if let Some(hash) = claim.hash
            && (1..=MAX_FOLLOWER_LAG).contains(&claim.height.saturating_sub(pin.height))
            && self.jobs.is_empty()
            && self.failure_count == 0
        {
            (*skeleton, self.advanced_at) = (Skeleton::default(), context.now);
            skeleton.extend(pin, &[], Some(BlockId { height: claim.height, hash }));
        }
    }

    /// Marks the claim that the peer had made by `claimed_at` as verified.
    pub(super) fn resolve_claim<S>(&mut self, context: &mut Context<'_, S>, claimed_at: Seconds) {
        self.clear_failures();
        self.outcome = Some(Ok(()));
        if self.claimed_at <= claimed_at {
            // A late reply would move the pin away from the claimed tip, and nothing would move it
            // back.
            self.cancel_plan(context);
            (self.is_resolved, self.advanced_at) = (true, context.now);
            self.polls.record_reply();
        }
    }

    /// Stops believing the claim for a while. This is no proof of a lie: an honest peer's chain
    /// may have changed, which is also why the first retry is immediate.
    pub(super) fn fail_claim<S>(&mut self, context: &mut Context<'_, S>, reason: &str) {
        tracing::debug!(peer = self.id.0, reason, "claim failed");
        self.cancel_plan(context);
        let delay = RETRY_DELAY * f64::from((1 << self.failure_count.min(8)) - 1);
        self.failure_count += 1;
        (self.retry_at, self.has_refused) = (context.now + delay.min(MAX_RETRY_DELAY), true);
    }

    /// Charges the peer for `count` headers that the node cannot use.
    pub(super) fn charge_headers<S>(&self, context: &mut Context<'_, S>, count: usize) {
        if let Some(peer) = context.peers.get_mut(&self.id) {
            peer.link_mut().charge_headers(count * self.stride, 0);
        }
    }

    /// Skips this pass if the peer has wasted its share, unless a hold waits for it or its
    /// challenge would expire meanwhile.
    pub(super) fn defer_if_throttled<S>(&mut self, context: &Context<'_, S>) {
        let is_expiring = self.has_refused && self.challenge_end.is_some();
        if context.peers[&self.id].is_throttled() && !self.is_holding && !is_expiring {
            self.retry_at = self.retry_at.max(context.now.next_up());
        }
    }

    /// Fails the claim for a header that the tree refuses. No retry avoids it, so the challenge ends.
    pub(super) fn reject_claim<S>(&mut self, context: &mut Context<'_, S>, rejection: Rejection) {
        self.fail_claim(context, &rejection.to_string());
        (self.outcome, self.active_at) = (Some(Err(rejection)), Seconds::NEG_INFINITY);
    }

    /// Returns whether a reply that follows a header of the tree is the first on this connection.
    pub(super) fn record_linked_reply(&mut self) -> bool {
        !std::mem::replace(&mut self.has_linked_reply, true)
    }

    /// Records a linked reply of `header_count`, with `new_count` headers that the tree lacked.
    pub(super) fn record_link(&mut self, header_count: usize, new_count: u64, is_useful: bool) {
        self.has_refused = false;
        match &mut self.strategy {
            Strategy::Skeleton(skeleton) => skeleton.pace.record_reply(header_count, new_count),
            Strategy::Locator(locator) => locator.was_first = 2 * new_count > header_count as u64,
        }
        if new_count > 0 {
            self.is_polled = false;
            self.linked_bytes += header_count * self.stride;
        }
        if is_useful {
            self.failure_count = 0;
        }
    }

    /// Keeps a reply until a repair ends. The peer answers, so it is asked before the silent ones.
    pub(super) fn block_reply(&mut self, job: Job, parent: BlockId, batch: HeaderBatch) {
        (self.has_refused, self.repair_asked_at) = (false, self.repair_asked_at.min(0.0));
        self.blocked_reply = Some((job, parent, batch));
    }

    pub(super) fn take_blocked_reply(&mut self) -> Option<(Job, BlockId, HeaderBatch)> {
        self.blocked_reply.take()
    }

    /// Makes the peer prove its claim again, for a cause that is not its fault.
    pub(super) fn restart_claim<S>(&mut self, context: &mut Context<'_, S>) {
        self.cancel_plan(context);
        let now = context.now;
        (self.retry_at, self.active_at) = (now, now);
        // The reply to an earlier request says nothing about the chain that the node has now.
        (self.claimed_at, self.is_polled) = (now.next_up(), false);
    }

    /// Opens the claim, and forgets which headers were to be requested.
    pub(super) fn cancel_plan<S>(&mut self, context: &mut Context<'_, S>) {
        match &mut self.strategy {
            Strategy::Skeleton(skeleton) => *skeleton = Skeleton::default(),
            Strategy::Locator(locator) => locator.cancel_plan(),
        }
        (self.is_resolved, self.tree_version) = (false, 0);
        self.cancel_jobs(context, |_| true);
    }

    pub(super) fn fail_request<S>(
        &mut self,
        context: &mut Context<'_, S>,
        request: RequestId,
        is_busy: bool,
    ) {
        let Some(job) = self.jobs.remove(&request) else { return };
        if job.kind == JobKind::Segment {
            // The relay asks another peer, and the claim is not in question.
        } else if is_busy || !job.kind.is_for_claim() {
            (self.retry_at, self.has_refused) = (context.now + RETRY_DELAY, true);
        } else if !self.jobs.values().any(|other| other.is_same_request(&job)) {
            self.fail_claim(context, "it did not answer a header request");
        }
        context.peers.cancel_request(self.id, request);
    }

    /// Moves the pin to `node`, a later header of the peer's chain.
    pub(super) fn advance_pin<S: Storage>(
        &mut self,
        context: &mut Context<'_, S>,
        node: HeaderNode,
    ) {
        let has_passed_entry =
            context.tree.get_pin(self.id).id.height / STRIDE < node.id.height / STRIDE;
        context.tree.set_pin(self.id, node);
        self.advanced_at = context.now;
        if let Strategy::Skeleton(skeleton) = &mut self.strategy {
            // Above the entry that a mirror could not read, its skeleton may continue.
            if has_passed_entry && context.peers.get(&self.id).is_some_and(|it| it.is_mirror()) {
                skeleton.has_unnamed_tip = false;
            }
            skeleton.remove_up_to(node.id.height);
        }
        self.cancel_jobs(context, |job| job.end.is_some_and(|end| end.height <= node.id.height));
    }

    /// Applies the reply to the skeleton request `job`.
    pub(super) fn apply_skeleton<S: Storage>(
        &mut self,
        context: &mut Context<'_, S>,
        job: &Job,
        base_height: u64,
        hashes: &[BlockHash],
    ) -> Result<()> {
        let Strategy::Skeleton(skeleton) = &mut self.strategy else { return Ok(()) };
        let base = job.locator.iter().find(|entry| entry.height == base_height);
        let Some(&base) = base.filter(|_| hashes.len() <= MAX_SKELETON_LENGTH as usize) else {
            self.fail_claim(context, "its skeleton does not match the request");
            return Ok(());
        };
        let tree = &mut *context.tree;
        if job.kind == JobKind::Skeleton {
            let Some(node) = tree.locate(tree.get_genesis(), base)? else { return Ok(()) };
            // Each skeleton request reads a locator from the disk, so repeating them takes time.
            if !tree.is_ancestor(tree.get_pin(self.id), node) {
                self.retry_at = self.retry_at.max(context.now + RETRY_DELAY);
            }
            tree.set_pin(self.id, node);
            self.announcements.record_skeleton(job.sent_at);
            (*skeleton, self.advanced_at) = (Skeleton::default(), context.now);
        } else if skeleton.refill_base() != Some(base) {
            return Ok(());
        }
        let claim = context.peers[&self.id].claim();
        let claimed = claim.hash.map(|hash| BlockId { height: claim.height, hash });
        skeleton.extend(base, hashes, claimed);
        skeleton.reserve_entries(context.memory);
        self.tree_version = 0;
        let is_tip = claimed == Some(base) || is_unnamed_tip(claim, context.tree.get_pin(self.id));
        let gap = claim.height.saturating_sub(base.height);
        // A mirror that cannot read the next entry may have the headers below it.
        skeleton.has_unnamed_tip = skeleton.is_empty()
            && match context.peers[&self.id].is_mirror() {
                true => gap > 0,
                false => claim.hash.is_none() && (1..=STRIDE).contains(&gap),
            };
        if skeleton.is_empty() && !is_tip && !skeleton.has_unnamed_tip {
            self.fail_claim(context, "its skeleton does not lead to its claimed tip");
        }
        Ok(())
    }

    /// Moves the pin to the highest header of the tree that the peer has named.
    pub(super) fn follow_tree<S: Storage>(
        &mut self,
        context: &mut Context<'_, S>,
        finder: &Finder,
    ) -> Result<()> {
        let tree = &*context.tree;
        let version = std::mem::replace(&mut self.tree_version, tree.version);
        let has_new_claim = std::mem::take(&mut self.has_new_claim);
        if version == tree.version || self.is_resolved {
            return Ok(());
        }
        let (claim @ Claim { height, hash, .. }, pin) =
            (context.peers[&self.id].claim(), tree.get_pin(self.id));
        // Without skeletons, the claimed height is only an estimate.
        let is_claimed = |tip: &HeaderNode| {
            Some(tip.id.hash) == hash && (tip.id.height == height || !self.has_skeleton())
        };
        let claimed = match (finder.iter_new_tips(version).find(is_claimed), hash) {
            (None, Some(hash)) if self.has_skeleton() => {
                finder.locate(tree, pin, BlockId { height, hash })?
            }
            // A late peer announces blocks below the tip. It may have left an older claim unannounced.
            (None, Some(hash)) if has_new_claim => find_announced_header(tree, pin, hash)?,
            (None, None) if self.has_skeleton() => {
                Some(pin).filter(|pin| is_unnamed_tip(claim, *pin))
            }
            (tip, _) => tip,
        };
        let claimed = claimed.filter(|_| !self.is_polled);
        let node = match (claimed, &self.strategy) {
            (None, Strategy::Skeleton(skeleton)) => {
                skeleton.find_last_known((tree, finder), pin, version)?
            }
            _ => claimed.unwrap_or(pin),
        };
        if node != pin {
            self.advance_pin(context, node);
        }
        if claimed.is_some() {
            self.resolve_claim(context, context.now);
        }
        Ok(())
    }
}
