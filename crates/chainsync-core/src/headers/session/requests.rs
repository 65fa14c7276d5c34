//! Sends and withdraws the header requests of one connection, each with memory for its reply.

use super::Session;
use crate::headers::Context;
use crate::headers::partial_replies::{LinkedPrefix, PART_INTERVAL};
use crate::headers::skeleton::STRIDE;
use crate::meter::Seconds;
use crate::peers::Peer;
use crate::timeouts::{HOLD_DURATION, SILENCE_TIMEOUT};
use crate::tree::{HeaderNode, Result, Tree, ignore_corruption};
use crate::wire::{MAX_HEADER_COUNT, Message, PayloadKind};
use crate::{
    Action, BlockId, Budget, HeaderBatch, HeaderRequest, Memory, MemoryClass, RequestId,
    Reservation, Storage,
};

/// A request takes about this many round trips, because the link idles for one between two.
pub(in crate::headers) const REQUEST_ROUND_TRIPS: f64 = 10.0;
/// While header memory is short, a reply may take this much longer than it was sized for.
const SHORT_TIMEOUT: Seconds = 3.0;
/// A request is sent again after this much silence. With one proof, that fits in a commit gap.
const RESEND_INTERVAL: Seconds = 9.0;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(in crate::headers) enum JobKind {
    /// Starts a skeleton.
    Skeleton,
    /// Continues a skeleton from its last entry.
    SkeletonRefill,
    /// Headers that follow a header in the tree.
    Linked,
    /// One header of the tree, which shows that the peer has it.
    Probe,
    /// Headers above the tree, held in memory until their parent arrives.
    Lookahead,
    /// Headers whose records are corrupt.
    Repair,
    /// Headers that end with a block that a signer names.
    Named,
    /// A whole segment for the relay among members.
    Segment,
}

impl JobKind {
    /// Whether the request is part of the proof of its peer's claim.
    pub(in crate::headers) fn is_for_claim(self) -> bool {
        !matches!(self, Self::Repair | Self::Named | Self::Segment)
    }
}

/// An unanswered request for a skeleton or for headers.
#[derive(Debug)]
pub(in crate::headers) struct Job {
    pub(in crate::headers) kind: JobKind,
    pub(in crate::headers) locator: Vec<BlockId>,
    /// The header at which the reply stops.
    pub(in crate::headers) end: Option<BlockId>,
    /// Most headers in the reply.
    pub(in crate::headers) count: u64,
    pub(in crate::headers) sent_at: Seconds,
    pub(in crate::headers) received_length: usize,
    pub(in crate::headers) prefix: Option<LinkedPrefix>,
    /// When more of the reply may be added to `prefix`. Infinite while a part is being verified,
    /// and after one has failed.
    pub(in crate::headers) next_part_at: Seconds,
}

impl Job {
    fn new(kind: JobKind, locator: Vec<BlockId>, sent_at: Seconds) -> Self {
        let (end, prefix, next_part_at) = (None, None, sent_at + PART_INTERVAL);
        Self { kind, locator, end, count: 0, sent_at, received_length: 0, prefix, next_part_at }
    }

    pub(super) fn is_same_request(&self, other: &Self) -> bool {
        (self.kind, self.end, &self.locator) == (other.kind, other.end, &other.locator)
    }

    /// Returns the entry of the locator that the first header of `batch` follows.
    pub(in crate::headers) fn find_parent<S: Storage>(
        &self,
        tree: &Tree<S>,
        batch: &HeaderBatch,
    ) -> Option<BlockId> {
        let hash =
            batch.hashes().first().map(|_| tree.chain().parse_header(batch.header(0)).parent)?;
        self.locator.iter().find(|entry| entry.hash == hash).copied()
    }
}

pub(super) fn get_header_share<'a>(memory: &'a Memory, peer: &Peer) -> &'a Budget {
    memory.get_share(if peer.is_inbound() {
        MemoryClass::InboundHeaders
    } else {
        MemoryClass::Headers
    })
}

/// Lists blocks that may be on the chain of the peer at `pin`, from `max_height` down. Entries are
/// dense just above `pin`, so that a reply starts near the fork and repeats few known headers.
pub(in crate::headers) fn build_locator<S: Storage>(
    tree: &Tree<S>,
    pin: HeaderNode,
    leader: HeaderNode,
    max_height: u64,
) -> Result<Vec<BlockId>> {
    // A discarded header cannot be extended, but the peer may also have the tip above it.
    let own = if tree.is_extendable(pin) { pin } else { tree.get_tip(pin.log) };
    let top = if tree.is_ancestor(pin, leader) { leader } else { own };
    let top_height = top.id.height.min(max_height);
    let dense_step = (top_height.saturating_sub(pin.id.height) / 32).max(1) as usize;
    let mut heights: Vec<_> = (pin.id.height..=top_height).step_by(dense_step).take(40).collect();
    heights.extend((0..48).map(|exponent| top_height.saturating_sub((1 << exponent) - 1)));
    heights.extend([0, tree.anchor.find_checkpoint_height(top_height)]);
    heights.sort_unstable_by(|left, right| right.cmp(left));
    heights.dedup();
    let mut locator = Vec::with_capacity(heights.len());
    for height in heights {
        let node = ignore_corruption(tree.read_ancestor(top, height))?;
        locator.extend(node.filter(|node| tree.is_extendable(*node)).map(|node| node.id));
    }
    Ok(locator)
}

/// Memory for the reply to a request that is about to be sent.
#[derive(Debug)]
pub(in crate::headers) struct ReplyBuffer {
    kind: JobKind,
    count: u64,
    reservation: Reservation,
}

/// A third of the header `share` stays free for linked requests, which always make progress.
fn has_lookahead_space(share: &Budget, capacity: usize) -> bool {
    share.available() >= capacity + share.limit() / 3
}

impl Session {
    /// Whether it has earned more lookahead memory of the header `share`.
    fn has_allowance(&self, share: &Budget) -> bool {
        // A gap between checkpoints earns nothing until the whole chain below is linked.
        let allowance = share.limit() / if self.has_skeleton() { 128 } else { 32 };
        self.lookahead_share.used() <= allowance + 2 * self.linked_bytes
    }

    /// Whether only the memory that others hold denies it a lookahead request for `count` headers.
    pub(in crate::headers) fn lacks_lookahead_memory(&self, memory: &Memory, count: u64) -> bool {
        let share = memory.get_share(MemoryClass::Headers);
        let capacity = HeaderBatch::compute_capacity(count as usize, self.stride);
        self.has_allowance(share) && !has_lookahead_space(share, capacity)
    }

    /// Withdraws `request`, if given, and makes the peer earn its lookahead memory again.
    pub(in crate::headers) fn revoke_lookahead<S>(
        &mut self,
        context: &mut Context<'_, S>,
        request: Option<RequestId>,
    ) {
        self.linked_bytes = 0;
        if let Some(request) = request {
            self.jobs.remove(&request);
            context.peers.cancel_request(self.id, request);
        }
    }

    /// Reserves memory for `count` headers. Without skeletons a server ignores that count.
    pub(in crate::headers) fn reserve_reply<S>(
        &self,
        context: &Context<'_, S>,
        kind: JobKind,
        count: u64,
    ) -> Option<ReplyBuffer> {
        let count = if self.has_skeleton() { count } else { MAX_HEADER_COUNT.into() };
        let capacity = HeaderBatch::compute_capacity(count as usize, self.stride);
        let (memory, peer) = (context.memory, &context.peers[&self.id]);
        let share = memory.get_share(MemoryClass::Headers);
        let reservation = match kind {
            JobKind::Lookahead => {
                let is_allowed = has_lookahead_space(share, capacity) && self.has_allowance(share);
                let headroom = memory.get_headroom(MemoryClass::Body);
                is_allowed.then(|| self.lookahead_share.try_reserve(capacity, headroom)).flatten()
            }
            JobKind::Segment => {
                let headroom = memory.get_headroom(MemoryClass::Body);
                has_lookahead_space(share, capacity)
                    .then(|| share.try_reserve(capacity, headroom))
                    .flatten()
            }
            // Liars can fill the share with requests that they never answer, so an outbound peer
            // that answers may exceed it by one reply.
            _ => get_header_share(memory, peer).try_reserve(capacity, 0).or_else(|| {
                let class =
                    if self.is_holding { MemoryClass::Auxiliary } else { MemoryClass::Body };
                let is_allowed = self.is_holding || !(peer.is_inbound() || self.has_refused);
                is_allowed.then(|| memory.try_reserve(class, capacity)).flatten()
            }),
        };
        reservation.map(|reservation| ReplyBuffer { kind, count, reservation })
    }

    pub(in crate::headers) fn send_request<S>(
        &mut self,
        context: &mut Context<'_, S>,
        ReplyBuffer { kind, count, reservation }: ReplyBuffer,
        locator: Vec<BlockId>,
        end: Option<BlockId>,
    ) -> RequestId {
        let (peer, max_length) = (self.id, count as usize * self.stride);
        let gap = end.zip(locator.first()).map(|(end, top)| end.height.saturating_sub(top.height));
        let expected_length =
            gap.filter(|gap| *gap > 0).unwrap_or(count).min(count) as usize * self.stride;
        let references = locator.iter().map(|&entry| entry.into()).collect();
        let (stop, max_count) = (end.map(|end| end.hash), count as u32);
        let create_action = |id| Action::RequestHeaders {
            peer,
            id,
            message: Message::GetHeaders { id, locator: references, stop, max_count },
            request: HeaderRequest { max_length, reservation },
        };
        let (sent_at, payload) = (context.now, Some(PayloadKind::Headers));
        let request =
            context.peers.send_request(sent_at, peer, payload, expected_length, create_action);
        self.jobs.insert(request, Job { end, count, ..Job::new(kind, locator, sent_at) });
        request
    }

    pub(in crate::headers) fn send_skeleton_request<S>(
        &mut self,
        context: &mut Context<'_, S>,
        kind: JobKind,
        locator: Vec<BlockId>,
    ) {
        let (peer, sent_at) = (self.id, context.now);
        let references = locator.iter().map(|&entry| entry.into()).collect();
        let request = context.peers.send_request(sent_at, peer, None, 0, |id| {
            let message = Message::GetSkeleton { id, locator: references, stride: STRIDE as u32 };
            Action::Send { peer, message }
        });
        self.jobs.insert(request, Job::new(kind, locator, sent_at));
    }

    /// Records that more bytes of a payload have arrived, `received_length` in all.
    pub(in crate::headers) fn record_progress(
        &mut self,
        now: Seconds,
        request: RequestId,
        received_length: usize,
    ) {
        let Some((job_id, job)) = self.jobs.range_mut(request..).next() else { return };
        (self.active_at, self.is_unresponsive) = (now, false);
        if *job_id == request {
            let new_bytes = received_length.saturating_sub(job.received_length);
            self.received_bytes += new_bytes;
            self.header_meter.add(now, new_bytes as f64);
            job.received_length = received_length;
        } else if self.is_holding {
            cov_mark::hit!(earlier_reply_delays_a_proof);
        }
    }

    /// Removes and returns the job that `request` has answered, if `is_expected` accepts it.
    /// Withdraws any other copy of that request.
    pub(in crate::headers) fn take_job<S>(
        &mut self,
        context: &mut Context<'_, S>,
        request: RequestId,
        is_expected: impl Fn(&Job) -> bool,
    ) -> Option<Job> {
        let (_, job) = self.jobs.extract_if(request..=request, |_, job| is_expected(job)).next()?;
        self.withdraw_jobs(context, |_, other| other.is_same_request(&job));
        Some(job)
    }

    pub(in crate::headers) fn withdraw_jobs<S>(
        &mut self,
        context: &mut Context<'_, S>,
        is_match: impl Fn(RequestId, &Job) -> bool,
    ) {
        for (request, _) in self.jobs.extract_if(.., |request, job| is_match(*request, job)) {
            context.peers.cancel_request(self.id, request);
        }
    }

    /// Sends a copy of the oldest request to a silent peer, in place of any earlier copy. The peer
    /// may have ignored that request or may yet start its reply, so either answer counts.
    pub(in crate::headers) fn resend_request<S>(&mut self, context: &mut Context<'_, S>) {
        let is_due = |job: &Job| context.now - job.sent_at >= RESEND_INTERVAL;
        let Some((&request, job)) = self.jobs.first_key_value() else { return };
        if job.received_length > 0
            || !job.kind.is_for_claim()
            || !self.jobs.values().all(is_due)
            || context.peers[&self.id].link().get_silence(context.now) < SILENCE_TIMEOUT
        {
            return;
        }
        let copy = Job { locator: job.locator.clone(), ..*job };
        self.withdraw_jobs(context, |id, other| id != request && other.is_same_request(&copy));
        if matches!(copy.kind, JobKind::Skeleton | JobKind::SkeletonRefill) {
            self.send_skeleton_request(context, copy.kind, copy.locator);
        } else if let Some(buffer) = self.reserve_reply(context, copy.kind, copy.count) {
            self.send_request(context, buffer, copy.locator, copy.end);
        }
    }

    /// Withdraws requests that are no longer needed for the claim.
    pub(super) fn cancel_jobs<S>(
        &mut self,
        context: &mut Context<'_, S>,
        is_obsolete: impl Fn(&Job) -> bool,
    ) {
        // Without cancel and request ids, the reply must arrive before the next request.
        if self.has_skeleton() {
            self.withdraw_jobs(context, |_, job| job.kind.is_for_claim() && is_obsolete(job));
        }
    }

    /// Withdraws requests that trickle in, sooner when others are waiting for their memory.
    pub(in crate::headers) fn expire_jobs<S>(&mut self, context: &mut Context<'_, S>) {
        let Some((&request, oldest)) = self.jobs.first_key_value() else { return };
        let (peer, share) =
            (&context.peers[&self.id], context.memory.get_share(MemoryClass::Headers));
        // Without skeletons a reply cannot be made shorter, so a slow peer needs all its time.
        let needs_time = !self.has_skeleton() && !peer.is_inbound() && self.failure_count <= 1;
        let is_memory_needed = share.available() < share.limit() / 8 && !self.is_holding;
        // The rest of a reply that has started would still arrive before its replacement.
        let is_arriving = oldest.received_length > 0 && (self.is_holding || needs_time);
        let timeout = if is_memory_needed && !needs_time {
            SHORT_TIMEOUT + (REQUEST_ROUND_TRIPS * peer.link().round_trip).min(SHORT_TIMEOUT)
        } else if is_arriving && !is_memory_needed {
            Seconds::INFINITY
        } else {
            HOLD_DURATION
        };
        if context.now - oldest.sent_at > timeout {
            self.fail_request(context, request, false);
        }
    }
}
