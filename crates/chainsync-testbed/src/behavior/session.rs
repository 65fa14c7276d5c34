//! The sans-IO state machine of one connection of a scripted peer.

use std::collections::VecDeque;
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::Duration;

use chainsync_core::pieces::PieceRange;
use chainsync_core::serve::{find_first_match, resolve_bodies, resolve_headers, resolve_skeleton};
use chainsync_core::wire::{
    AnnouncedLimit, BlockReference, Capabilities, Claim, Features, Message, is_named_request,
};
use chainsync_core::{BlockHash, RequestId};

use super::fake_member::{FakeMember, list_announced_heights};
use super::flood::Flood;
use super::hold_head::HoldState;
use super::late_reply::LateReplies;
use super::output::{Content, Output, Payload};
use super::script::{Behavior, Checksums};
use super::scripted_peer::ScriptedPeer;
use super::signatures::STATEMENT_INTERVAL;
use super::tarpit::SlowReply;
use crate::chain::random::{derive_fraction, derive_seed};

/// The peer stops reading while this many requests wait.
const MAX_QUEUE_LENGTH: usize = 4096;
/// A new claim brings new statements at most this often, as a node's relaying does.
const MIN_STATEMENT_INTERVAL: Duration = Duration::from_millis(500);
/// Chance that a request for headers that the peer only claims is ignored. Otherwise the reply is
/// empty.
const IGNORE_PROBABILITY: f64 = 0.75;

#[derive(Debug)]
struct Request {
    id: RequestId,
    /// The highest requested height of a body request, if the peer has that block.
    body_height: Option<u64>,
    message: Message,
}

/// One connection of a [`ScriptedPeer`]. Every `now` is the time since the start of the run.
///
/// The driver sends [`Session::get_claim`] in its handshake, and passes each message to
/// [`Session::handle_message`] while [`Session::is_reading`]. Whenever its previous output is
/// completely sent, it calls [`Session::poll_output`]. After `None`, it polls again on the next
/// message, on a reorg and at [`Session::next_deadline`]. Pings are the driver's job.
#[derive(Debug)]
pub struct Session {
    peer: Arc<ScriptedPeer>,
    capabilities: Capabilities,
    seed: u64,
    draw_count: u64,
    claim: Claim,
    /// The last commit limit that it has announced.
    limit: Option<AnnouncedLimit>,
    requests: VecDeque<Request>,
    cancelled_ids: VecDeque<RequestId>,
    hold_state: HoldState,
    flood: Flood,
    fake_member: FakeMember,
    slow_reply: Option<SlowReply>,
    late_replies: LateReplies,
    /// The first request since the other side last accepted compression, while it does.
    first_compressible_id: Option<RequestId>,
    last_request_id: RequestId,
    /// Requests that the peer has sent and that have no reply yet.
    unanswered_count: usize,
    /// When to send the signers' statements next, if the run has signers, and when they last were.
    statements_at: Option<Duration>,
    stated_at: Duration,
    statements: VecDeque<Message>,
    /// The wall clock at the start of the run.
    unix_origin: Duration,
}

impl Session {
    /// Starts a connection.
    pub fn new(peer: &Arc<ScriptedPeer>, now: Duration) -> Self {
        let session_index = peer.allocate_session_index();
        let seed = derive_seed(derive_seed(peer.script().seed, 2), session_index);
        Self {
            peer: Arc::clone(peer),
            capabilities: peer.tree().rules().get_protocol(peer.script().protocol).capabilities(),
            seed,
            draw_count: 0,
            claim: peer.create_claim(now),
            limit: None,
            requests: VecDeque::new(),
            cancelled_ids: VecDeque::new(),
            hold_state: HoldState::default(),
            flood: Flood::new(seed, session_index),
            fake_member: FakeMember::default(),
            slow_reply: None,
            late_replies: LateReplies::default(),
            first_compressible_id: None,
            last_request_id: RequestId(0),
            unanswered_count: 0,
            statements_at: (peer.tree().plan().has_signers || peer.has_stolen_key()).then_some(now),
            stated_at: now,
            statements: peer.create_snapshot_statements().collect(),
            unix_origin: Duration::from_secs(peer.tree().get_tip_time()),
        }
    }

    /// Sets the wall clock at the start of the run. By default it is the time of the initial tip.
    pub fn set_unix_origin(&mut self, unix_origin: Duration) {
        self.unix_origin = unix_origin;
    }

    /// Returns the claim that the other side was last told; at first, the one for the handshake.
    pub fn get_claim(&self) -> Claim {
        self.claim
    }

    /// Whether the peer reads from the connection after the handshake.
    pub fn is_reading(&self, now: Duration) -> bool {
        self.peer.get_behavior(now) != Behavior::Flood {}
            && self.requests.len() + self.cancelled_ids.len() < MAX_QUEUE_LENGTH
    }

    /// Queues a request, or applies a cancel, a refusal or an announcement.
    pub fn handle_message(&mut self, now: Duration, message: Message) {
        let (id, body_height) = match message {
            Message::GetHeaders { id, .. } | Message::GetSkeleton { id, .. } => (id, None),
            Message::GetBodies { id, last, count } => {
                (id, self.find_bodies(now, last, count).map(|heights| *heights.end()))
            }
            Message::GetPieces { id, block, .. } => {
                (id, self.find_bodies(now, block, 1).map(|heights| *heights.end()))
            }
            Message::AcceptCompression(is_accepted) => {
                self.first_compressible_id =
                    is_accepted.then_some(RequestId(self.last_request_id.0 + 1));
                return;
            }
            Message::LeaseRequest { nonce, signers } => {
                let answers = self.peer.create_answers((now, self.unix_origin), nonce, &signers);
                return self.statements.extend(answers);
            }
            Message::Cancel(id) => return self.handle_cancel(now, id),
            Message::NotFound(_) | Message::Busy(_) => return self.handle_reply(),
            _ if self.peer.record_statements(&message) => {
                self.statements_at.get_or_insert(now);
                return;
            }
            _ => return self.handle_announcement(&message),
        };
        self.last_request_id = id;
        self.requests.push_back(Request { id, body_height, message });
    }

    /// Reports that a payload has begun to arrive.
    pub fn handle_reply(&mut self) {
        self.unanswered_count = self.unanswered_count.saturating_sub(1);
    }

    fn handle_announcement(&mut self, message: &Message) {
        if matches!(self.peer.script().behavior, Behavior::FakeMember { .. }) {
            self.fake_member.record_message(message);
            for heights in list_announced_heights(message) {
                self.fake_member.record_offer(*heights.end());
                self.peer.fleet_heights.lock().insert(heights);
            }
        }
    }

    fn handle_cancel(&mut self, now: Duration, id: RequestId) {
        if let Some(reply) = self.slow_reply.take_if(|reply| reply.id == id) {
            self.peer.tarpit.lock().finish_reply(now, reply);
        }
        self.hold_state.handle_cancel(&mut self.peer.timeout_estimate.lock(), now, id);
        self.late_replies.handle_cancel(id);
        let ignores_cancels =
            matches!(self.peer.get_behavior(now), Behavior::Silent {} | Behavior::Stall {});
        if let Some(index) = self.requests.iter().position(|request| request.id == id)
            && !ignores_cancels
        {
            self.requests.remove(index);
            self.cancelled_ids.push_back(id);
        }
    }

    /// Reports that the connection ended, which teaches an adaptive peer the node's timeout.
    pub fn handle_close(&mut self, now: Duration) {
        if let Some(reply) = self.slow_reply.take() {
            self.peer.tarpit.lock().finish_reply(now, reply);
        }
        self.hold_state.handle_close(&mut self.peer.timeout_estimate.lock(), now);
    }

    /// Returns the next time at which output may appear without a new message.
    pub fn next_deadline(&self, now: Duration) -> Option<Duration> {
        let announce_at = match self.peer.get_behavior(now) {
            Behavior::FakeMember { .. } => Some(self.fake_member.get_deadline()),
            Behavior::Announce { .. } => Some(self.flood.get_deadline()),
            _ => None,
        };
        [
            self.late_replies.get_deadline(),
            self.hold_state.get_deadline(),
            self.peer.find_next_change(now),
            announce_at,
            self.statements_at,
        ]
        .into_iter()
        .flatten()
        .min()
    }

    /// Returns the next output. A returned reply has started, so a cancel no longer affects it.
    pub fn poll_output(&mut self, now: Duration) -> Option<Output> {
        let mut output = self.create_output(now)?;
        if let Output::Payload(payload) = &mut output {
            payload.header_stride = self.capabilities.header_stride;
        }
        Some(output)
    }

    fn create_output(&mut self, now: Duration) -> Option<Output> {
        let behavior = self.peer.get_behavior(now);
        match behavior {
            Behavior::Silent {} => {
                self.requests.clear();
                return None;
            }
            Behavior::Flood {} => return Some(self.flood.create_output(&self.peer.get_view(now))),
            _ => {}
        }
        let claim = self.peer.create_claim(now);
        if std::mem::replace(&mut self.claim, claim) != claim {
            self.statements_at =
                self.statements_at.map(|_| self.stated_at + MIN_STATEMENT_INTERVAL);
            return Some(Output::Message(Message::Claim(claim)));
        }
        let limit = self.peer.get_view(now).create_limit();
        if self.capabilities.features.contains(Features::COMMIT_LIMIT)
            && self.limit.replace(limit) != Some(limit)
        {
            return Some(Output::Message(Message::CommitLimit(limit)));
        }
        if self.statements_at.is_some_and(|time| now >= time) {
            (self.stated_at, self.statements_at) = (now, Some(now + STATEMENT_INTERVAL));
            self.statements.retain(|message| {
                matches!(message, Message::LeaseAnswer(_) | Message::SnapshotSignatures(_))
            });
            self.statements.extend(self.peer.create_statements(now, self.unix_origin));
        }
        if let Some(message) = self.statements.pop_front() {
            return Some(Output::Message(message));
        }
        if let Behavior::Announce { announce_rate } = behavior
            && let Some(output) = self.flood.poll_announcement(
                now,
                &self.peer.get_view(now),
                announce_rate.0,
                self.capabilities.answers_every_request,
            )
        {
            return Some(output);
        }
        let output =
            self.poll_reply(now, behavior).or_else(|| self.poll_unsolicited(now, behavior))?;
        if let Output::Message(Message::GetBodies { .. } | Message::GetHeaders { .. }) = output {
            self.unanswered_count += 1;
        }
        Some(output)
    }

    fn poll_unsolicited(&mut self, now: Duration, behavior: Behavior) -> Option<Output> {
        let view = self.peer.get_view(now);
        match behavior {
            Behavior::Spam {} => Some(self.flood.create_valid_output(&view, self.unanswered_count)),
            Behavior::FakeMember { announces_ahead, forged_importer_count } => {
                let (member, heights) = (&mut self.fake_member, self.peer.fleet_heights.lock());
                let announcement = member.poll_announcement(now, &view, &heights, announces_ahead);
                announcement
                    .or_else(|| {
                        member.poll_segments(now, self.peer.script().seed, forged_importer_count)
                    })
                    .or_else(|| member.poll_request(&view, self.unanswered_count))
                    .or_else(|| {
                        member.poll_volunteers(now, self.peer.script().seed, forged_importer_count)
                    })
                    .map(Output::Message)
            }
            _ => None,
        }
    }

    fn poll_reply(&mut self, now: Duration, behavior: Behavior) -> Option<Output> {
        if let Some(id) = self.cancelled_ids.pop_front() {
            return Some(Output::Message(Message::NotFound(id)));
        }
        if let Some(payload) = self.late_replies.poll_reply(now) {
            return Some(Output::Payload(payload));
        }
        loop {
            if behavior == (Behavior::HoldHead {}) && self.is_front_held(now) {
                return None;
            }
            let request = self.requests.pop_front()?;
            if let Some(mut output) = self.answer_request(now, request.message) {
                if let (Output::Payload(payload), Behavior::Drip { drip_rate }) =
                    (&mut output, behavior)
                {
                    payload.max_rate = Some(drip_rate.0);
                }
                return Some(output);
            }
        }
    }

    fn is_front_held(&mut self, now: Duration) -> bool {
        let Some(&Request { id, body_height: Some(height), .. }) = self.requests.front() else {
            return false;
        };
        let mut heights = self.requests.iter().filter_map(|request| request.body_height);
        let is_lowest = heights.all(|other| other >= height);
        !self.hold_state.poll_release(&mut self.peer.timeout_estimate.lock(), now, id, is_lowest)
    }

    fn draw_fraction(&mut self) -> f64 {
        self.draw_count += 1;
        derive_fraction(self.seed, self.draw_count)
    }

    fn answer_request(&mut self, now: Duration, message: Message) -> Option<Output> {
        match message {
            Message::GetHeaders { id, locator, stop, max_count } => {
                self.answer_headers(now, id, &locator, stop, max_count).map(Output::Payload)
            }
            Message::GetSkeleton { id, locator, stride } => {
                Some(Output::Message(match self.peer.get_inflated_view(now) {
                    Some(view) => resolve_skeleton(&view, id, &locator, stride),
                    None => resolve_skeleton(&self.peer.get_view(now), id, &locator, stride),
                }))
            }
            Message::GetBodies { id, last, count } => {
                self.answer_bodies(now, id, last, count, None)
            }
            Message::GetPieces { id, block, pieces } => {
                self.answer_bodies(now, id, block, 1, Some(pieces))
            }
            _ => None,
        }
    }

    fn answer_headers(
        &mut self,
        now: Duration,
        id: RequestId,
        locator: &[BlockReference],
        stop: Option<BlockHash>,
        max_count: u32,
    ) -> Option<Payload> {
        let is_ignored = self.draw_fraction() < IGNORE_PROBABILITY;
        let view = self.peer.get_view(now);
        let mut heights = resolve_headers(&view, locator, stop, max_count);
        if self.capabilities.is_member() && is_named_request(locator, stop) {
            let height = find_first_match(&view, locator).unwrap_or(0);
            heights = height.saturating_sub(max_count.into()) + 1..height + 1;
            let is_posing = matches!(self.peer.get_behavior(now), Behavior::FakeMember { .. });
            if is_posing && !self.fake_member.has_segment(height) {
                return None;
            }
        }
        if heights.is_empty() && self.peer.get_behavior(now) == (Behavior::RepeatHeaders {}) {
            // A reply that is not full ends a proof without failing it.
            heights = 1..u64::from(max_count).min(view.tip_height + 1);
        }
        if heights.is_empty()
            && (locator.is_empty() || is_ignored && self.peer.get_inflated_view(now).is_some())
        {
            return None;
        }
        let mut branch = view.branch;
        if let Behavior::BadHeader { .. } = self.peer.get_behavior(now)
            && let Some(bad_branch) = self.peer.own_branch()
            && heights.contains(&bad_branch.get_first_own_height())
        {
            branch = bad_branch;
            heights.end = heights.end.min(branch.tip_height() + 1);
        }
        Some(Payload::new(id, branch, Content::Headers(heights)))
    }

    /// Returns the heights that answer the request, if the peer holds those bodies.
    fn find_bodies(
        &self,
        now: Duration,
        last: BlockReference,
        count: u32,
    ) -> Option<RangeInclusive<u64>> {
        let view = self.peer.get_view(now);
        let heights = resolve_bodies(&view, last, count)?;
        let block_count = view.branch.plan_run(heights.clone())?.block_count as u64;
        Some(*heights.start()..=heights.start() + block_count - 1).filter(|heights| {
            *heights.start() >= view.first_body_height
                && view.branch.find_last_body_height().is_none_or(|last| *heights.end() <= last)
        })
    }

    fn answer_bodies(
        &mut self,
        now: Duration,
        id: RequestId,
        last: BlockReference,
        count: u32,
        pieces: Option<PieceRange>,
    ) -> Option<Output> {
        let behavior = self.peer.get_behavior(now);
        if behavior == (Behavior::Stall {}) {
            return None;
        }
        let not_found = Output::Message(Message::NotFound(id));
        let Some(heights) = self.find_bodies(now, last, count) else {
            return self.capabilities.answers_every_request.then_some(not_found);
        };
        let branch = self.peer.get_view(now).branch;
        let content = pieces.map_or(Content::Bodies(heights.clone()), |pieces| {
            Content::Pieces(*heights.end(), pieces)
        });
        let mut payload = Payload::new(id, branch, content);
        // The choice depends on the peer and the height only, so a retry meets the same fault.
        let seed = derive_seed(self.peer.script().seed, 3);
        let select_heights = |probability| {
            heights.clone().filter(move |height| derive_fraction(seed, *height) < probability)
        };
        match behavior {
            Behavior::Withhold { probability } if select_heights(probability).next().is_some() => {
                return None;
            }
            Behavior::NotFound { probability } if select_heights(probability).next().is_some() => {
                return Some(not_found);
            }
            Behavior::Spam {} => return Some(not_found),
            Behavior::Tarpit {} => {
                self.slow_reply = Some(self.peer.tarpit.lock().start_reply(now, &mut payload));
            }
            Behavior::FakeMember { .. }
                if self.peer.fleet_heights.lock().gaps(&heights).next().is_some() =>
            {
                return None;
            }
            Behavior::CorruptBody { probability, is_transient } => {
                self.draw_count += u64::from(is_transient);
                let seed =
                    if is_transient { derive_seed(self.seed, self.draw_count) } else { seed };
                payload.corrupt_height = heights.clone().find(|height| {
                    derive_fraction(seed, *height) < probability
                        && branch.get_body_length(*height) > 0
                });
                payload.has_wrong_checksum = payload.corrupt_height.is_some()
                    && self.peer.script().checksums == Checksums::Wrong;
            }
            Behavior::BreakOff { stalls } if self.peer.count_alternate_reply() => {
                payload.truncated_length = payload.compute_length().checked_sub(1);
                payload.stays_open = stalls;
            }
            Behavior::LateReply {} if self.peer.count_alternate_reply() => {
                self.late_replies.withhold_reply(now, payload);
                return None;
            }
            Behavior::SlowFrames {} => {
                payload.is_slow_frame = self.first_compressible_id.is_some_and(|first| id >= first);
            }
            Behavior::Truncate { probability } => {
                let length = payload.compute_length();
                if length > 0 && self.draw_fraction() < probability {
                    let fraction = self.draw_fraction();
                    payload.truncated_length = Some((fraction * length as f64) as usize);
                }
            }
            _ => {}
        }
        Some(Output::Payload(payload))
    }
}
