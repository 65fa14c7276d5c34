//! The ordered request queue of one connection, and the estimates derived from it.

mod arrival;
mod rate;
mod reordering;
mod round_trip;
#[cfg(test)]
mod tests;
mod usage;

use std::collections::VecDeque;

pub(crate) use arrival::Reply;
use rate::Average;
use reordering::PAUSE_DECAY_TIME;
use round_trip::LongDelays;
pub(super) use usage::Usage;

use crate::RequestId;
use crate::meter::{DecayingMaximum, Seconds};
use crate::timeouts::PROOF_DURATION;
use crate::wire::PayloadKind;

/// Most withdrawn header requests that are remembered, in case they are answered after all.
const MAX_WITHDRAWN_COUNT: usize = 256;
/// Silence that is normal between progress reports.
const PROGRESS_INTERVAL: Seconds = 0.05;
/// TCP delivers nothing for a round trip while it retransmits a lost segment, so that much more
/// silence is normal too. Capped, because a peer controls its round trip.
const MAX_RETRANSMISSION_TIME: Seconds = 0.2;
/// Silence after which all requests are withdrawn. Doubles with each consecutive timeout, so that
/// a peer behind a slow path can succeed.
const BASE_TIMEOUT: Seconds = 2.0;
/// A peer controls its handshake time, so its effect on timeouts is capped.
const MAX_ROUND_TRIP: Seconds = 2.0;
/// A peer whose reply is overdue by this long has stopped sending.
const MAX_SENDING_SILENCE: Seconds = 0.5;
/// A reply that has not started this long after a retransmission is not expected any more.
const MAX_START_DELAY: Seconds = 0.3;
/// With a longer wait for each first byte, the 31 pieces of 8 MB would take most of a commit gap.
const LONG_START_DELAY: Seconds = 0.6;
/// A header reply up to this length delays no body for long, even on a slow link.
const MAX_SHORT_REPLY_LENGTH: usize = 4096;
/// Payload bytes count as recent for this long.
const RECENT_PAYLOAD_AGE: Seconds = 1.0;

#[derive(Clone, Copy, Debug)]
struct Pending {
    id: RequestId,
    /// `None` for a reply that is not a payload.
    kind: Option<PayloadKind>,
    length: usize,
    received: usize,
    sent_at: Seconds,
    is_cancelled: bool,
    /// Whether it times out only after [`PROOF_DURATION`].
    has_long_timeout: bool,
}

impl Pending {
    fn get_remaining_length(&self) -> f64 {
        self.length.saturating_sub(self.received) as f64
    }
}

/// Whether a connection is delivering what was requested.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum TransferState {
    Idle,
    /// A reply is arriving, or is not yet due.
    Active,
    /// The first reply should have started, and has not.
    Overdue,
    /// A reply has started and then stopped.
    Stalled,
}

/// The result of a progress report.
#[derive(Debug)]
pub(crate) struct Delivery {
    pub(crate) id: RequestId,
    pub(crate) new_bytes: usize,
    /// Time in which they arrived, without the round trip and any idle time.
    pub(crate) busy_time: Seconds,
    /// The recent rate, if it rests on more than one burst.
    pub(crate) rate: Option<f64>,
    pub(crate) kind: Option<PayloadKind>,
    /// Earlier requests of the same kind, which an ordered server will never answer.
    pub(crate) skipped: Vec<RequestId>,
}

#[derive(Debug)]
pub(crate) struct Link {
    queue: VecDeque<Pending>,
    next_id: u64,
    /// The request whose payload arrived last.
    active_id: RequestId,
    /// Its bytes so far, which outlast its withdrawal.
    active_length: usize,
    pub(crate) round_trip: Seconds,
    /// The number of subflows that the peer was last asked for.
    subflow_count: usize,
    /// Whether the peer says that it sends on subflows, after it was asked to.
    is_mapped: bool,
    /// The longest busy time between two progress reports of fast subflows.
    longest_pause: DecayingMaximum,
    long_delays: Option<LongDelays>,
    average: Average,
    recent_average: Average,
    withdrawn_headers: VecDeque<RequestId>,
    /// When the latest reply started to arrive.
    reply_started_at: Seconds,
    /// The silence before that.
    start_delay: Seconds,
    /// Whether that of the last complete body reply was long, and most of its time.
    has_long_start_delay: bool,
    /// The last request that was outstanding while a reply was withheld or broken off. Up to here,
    /// a duplicate or a cancel is the peer's fault, even if it has resumed since.
    last_late_id: RequestId,
    /// The last request that was given up through the peer's fault.
    last_failed_id: RequestId,
    usage: Usage,
    /// The longest reply of requested headers that the node had already. A reconnect repeats it.
    duplicate_header_bytes: usize,
    pub(crate) active_at: Seconds,
    /// Its value before the short header replies that have overtaken a body request, if those came last.
    overtaken_at: Option<Seconds>,
    slow_start_until: Seconds,
    /// Consecutive timeouts.
    pub(crate) timeout_count: u32,
    pub(crate) received_bytes: u64,
    /// The most bytes that it has received of one reply.
    pub(super) max_reply_length: usize,
}

impl Link {
    pub(crate) fn new(now: Seconds, round_trip: Seconds) -> Self {
        Self {
            queue: VecDeque::new(),
            next_id: 1,
            active_id: RequestId(0),
            active_length: 0,
            round_trip: round_trip.min(MAX_ROUND_TRIP),
            subflow_count: 0,
            is_mapped: false,
            longest_pause: DecayingMaximum::new(PAUSE_DECAY_TIME),
            long_delays: None,
            average: Average::default(),
            recent_average: Average::default(),
            withdrawn_headers: VecDeque::new(),
            reply_started_at: now,
            start_delay: 0.0,
            has_long_start_delay: false,
            last_late_id: RequestId(0),
            last_failed_id: RequestId(0),
            usage: Usage::default(),
            duplicate_header_bytes: 0,
            active_at: now,
            overtaken_at: None,
            slow_start_until: now,
            timeout_count: 0,
            received_bytes: 0,
            max_reply_length: 0,
        }
    }

    /// Records a request whose reply should have about `length` bytes.
    pub(crate) fn push(
        &mut self,
        now: Seconds,
        kind: Option<PayloadKind>,
        length: usize,
    ) -> RequestId {
        self.expect_slow_start(now);
        let id = RequestId(self.next_id);
        self.next_id += 1;
        self.queue.push_back(Pending {
            id,
            kind,
            length,
            received: 0,
            sent_at: now,
            is_cancelled: false,
            // The doubling ends below the time that a peer may need to start its headers.
            has_long_timeout: kind != Some(PayloadKind::Bodies) && self.timeout_count >= 2,
        });
        id
    }

    pub(crate) fn handle_progress(
        &mut self,
        now: Seconds,
        id: RequestId,
        received: usize,
        length: usize,
    ) -> Delivery {
        let index = self.queue.iter().position(|pending| pending.id == id).unwrap_or_else(|| {
            // A withdrawn request is being answered after all, and occupies the connection.
            let is_headers = self.withdrawn_headers.contains(&id);
            let kind = Some(if is_headers { PayloadKind::Headers } else { PayloadKind::Bodies });
            let sent_at = now - self.round_trip - PROGRESS_INTERVAL / 2.0;
            self.queue.push_front(Pending {
                id,
                kind,
                length,
                received: if id == self.active_id { self.active_length } else { 0 },
                sent_at,
                is_cancelled: true,
                has_long_timeout: false,
            });
            0
        });
        (self.active_id, self.active_length) = (id, received);
        // Without request ids, a header reply may really answer an earlier, withdrawn request.
        let is_headers = |pending: &&Pending| pending.kind == Some(PayloadKind::Headers);
        let first_sent_at =
            self.queue.iter().take(index + 1).find(is_headers).map(|pending| pending.sent_at);
        let pending = &mut self.queue[index];
        if let Some(sent_at) = first_sent_at.filter(|_| is_headers(&&*pending)) {
            pending.sent_at = sent_at;
        }
        let new_bytes = received.saturating_sub(pending.received);
        let is_first_report = pending.received == 0 && new_bytes > 0;
        (pending.received, pending.length) = (received, length);
        let Pending { kind, sent_at, is_cancelled, .. } = *pending;
        if is_first_report {
            self.add_delay_sample(now, sent_at);
            self.reply_started_at = now;
        }
        self.max_reply_length = self.max_reply_length.max(received);
        if is_cancelled && id <= self.last_failed_id {
            self.usage.wasted_bytes += new_bytes;
        } else if !is_cancelled && received >= length && kind == Some(PayloadKind::Bodies) {
            self.usage.delivered_bytes += length;
        }
        let is_sample = new_bytes > 0 || received >= length;
        if is_sample {
            let is_earlier_body = |it: &Pending| it.id < id && it.kind == Some(PayloadKind::Bodies);
            let is_overtaking = kind == Some(PayloadKind::Headers)
                && length <= MAX_SHORT_REPLY_LENGTH
                && self.queue.front().is_some_and(is_earlier_body);
            self.overtaken_at = is_overtaking.then(|| self.overtaken_at.unwrap_or(self.active_at));
        }
        let busy_time = if is_sample { self.add_sample(now, sent_at, new_bytes) } else { 0.0 };
        if is_first_report {
            self.start_delay = busy_time;
        }
        if received >= length && !is_cancelled && kind == Some(PayloadKind::Bodies) {
            self.has_long_start_delay =
                self.start_delay > LONG_START_DELAY.max(now - self.reply_started_at);
        }
        let mut skipped = Vec::new();
        self.queue.retain(|pending| {
            let is_skipped = pending.id < id && pending.kind == kind;
            if is_skipped {
                self.last_failed_id = self.last_failed_id.max(pending.id);
                if !pending.is_cancelled {
                    self.usage.add_failure(pending);
                }
                skipped.push(pending.id);
            }
            !is_skipped && (pending.id != id || received < length)
        });
        let rate = self.is_measured().then(|| self.get_recent_rate());
        Delivery { id, new_bytes, busy_time, rate, kind, skipped }
    }

    /// Removes a request that got a reply without payload.
    pub(crate) fn remove(&mut self, id: RequestId) {
        self.queue.retain(|pending| pending.id != id);
    }

    /// Records a cancel. The reply still occupies the link if it has started or not `is_revocable`.
    pub(crate) fn cancel(&mut self, id: RequestId, is_revocable: bool) {
        let Some(index) = self.queue.iter().position(|pending| pending.id == id) else { return };
        self.mark_cancelled(index);
        if is_revocable && self.queue[index].received == 0 {
            self.withdraw(index);
        }
    }

    fn get_max_start_delay(&self) -> Seconds {
        MAX_START_DELAY + self.round_trip.min(MAX_RETRANSMISSION_TIME)
    }

    fn withdraw(&mut self, index: usize) -> Option<RequestId> {
        self.mark_cancelled(index);
        let pending = self.queue.remove(index)?;
        if pending.kind == Some(PayloadKind::Headers) {
            self.withdrawn_headers.truncate(MAX_WITHDRAWN_COUNT - 1);
            self.withdrawn_headers.push_front(pending.id);
        }
        Some(pending.id)
    }

    /// Replaces the expected length of each body reply that has not started.
    pub(crate) fn update_lengths(&mut self, estimate: impl Fn(RequestId) -> usize) {
        let bodies = self.queue.iter_mut().filter(|it| it.kind == Some(PayloadKind::Bodies));
        for pending in bodies.filter(|pending| pending.received == 0) {
            pending.length = estimate(pending.id);
        }
    }

    /// Gives the request `id` the time that an adequately fast peer may need.
    pub(crate) fn extend_timeout(&mut self, id: RequestId) {
        if let Some(pending) = self.queue.iter_mut().find(|pending| pending.id == id) {
            pending.has_long_timeout = true;
        }
    }

    pub(crate) fn has_long_start_delay(&self) -> bool {
        self.has_long_start_delay
    }

    fn get_timeout(&self) -> Seconds {
        BASE_TIMEOUT * f64::from(1 << self.timeout_count.min(2))
            + self.round_trip
            + self.get_reordering_delay()
    }

    /// Whether the peer has been silent for longer than an ordinary request waits.
    pub(crate) fn is_timed_out(&self, now: Seconds) -> bool {
        self.get_silence(now) >= self.get_timeout()
    }

    /// Removes and returns all requests if the peer has been silent for too long, except for those
    /// whose extended timeout has not passed.
    pub(crate) fn poll_timeout(&mut self, now: Seconds) -> Vec<RequestId> {
        if !self.is_timed_out(now) {
            return self.poll_overtaken_bodies(now);
        }
        let is_expired = self.get_silence(now) >= PROOF_DURATION;
        let is_due = |it: &Pending| is_expired || !it.has_long_timeout || it.is_cancelled;
        let first = self.queue.iter().find(|it| is_due(it));
        if first.is_none_or(|it| self.compute_silence(now, it) < self.get_timeout()) {
            return Vec::new();
        }
        self.timeout_count += 1;
        std::iter::from_fn(|| self.withdraw(self.queue.iter().position(is_due)?)).collect()
    }

    /// Removes and returns the leading body requests that only short header replies have kept from
    /// a timeout. The peer is not silent, so its header requests stay.
    fn poll_overtaken_bodies(&mut self, now: Seconds) -> Vec<RequestId> {
        let (Some(overtaken_at), timeout) = (self.overtaken_at, self.get_timeout()) else {
            return Vec::new();
        };
        let is_due = |it: &&Pending| {
            let timeout = if it.has_long_timeout { PROOF_DURATION } else { timeout };
            it.kind == Some(PayloadKind::Bodies)
                && now - overtaken_at.max(it.sent_at + self.round_trip) >= timeout
        };
        let count = self.queue.iter().take_while(is_due).count();
        self.timeout_count += u32::from(count > 0);
        (0..count).filter_map(|_| self.withdraw(0)).collect()
    }

    /// Time for which a reply has been due while nothing arrived.
    pub(crate) fn get_silence(&self, now: Seconds) -> Seconds {
        self.queue.front().map_or(0.0, |front| self.compute_silence(now, front))
    }

    fn compute_silence(&self, now: Seconds, pending: &Pending) -> Seconds {
        let due_at = self.active_at.max(pending.sent_at + self.round_trip);
        (now - due_at - self.get_normal_pause()).max(0.0)
    }

    pub(crate) fn get_state(&self, now: Seconds) -> TransferState {
        let silence = self.get_silence(now);
        match self.queue.front().map(|front| front.received) {
            None => TransferState::Idle,
            Some(0) if silence > 2.0 * PROGRESS_INTERVAL => TransferState::Overdue,
            Some(_) if silence > MAX_SENDING_SILENCE => TransferState::Stalled,
            Some(_) => TransferState::Active,
        }
    }

    /// Whether a body reply is outstanding, even a cancelled one.
    pub(crate) fn has_body_request(&self) -> bool {
        self.queue.iter().any(|pending| pending.kind == Some(PayloadKind::Bodies))
    }

    /// Whether payload bytes arrived recently. A new request does not make this true.
    pub(crate) fn has_recent_payload(&self, now: Seconds) -> bool {
        now - self.active_at < RECENT_PAYLOAD_AGE
    }

    /// Bytes in flight that keep the connection busy: its bandwidth-delay product with slack.
    pub(crate) fn get_credit(&self) -> f64 {
        self.get_rate() * self.get_credit_time()
    }

    fn get_credit_time(&self) -> Seconds {
        1.25 * self.round_trip + 0.06 + self.get_reordering_delay()
    }

    /// Bytes requested and not yet received.
    pub(crate) fn get_backlog(&self) -> f64 {
        self.queue.iter().map(Pending::get_remaining_length).sum()
    }

    /// The same without the requests that later replies have overtaken, which use none of the rate.
    pub(crate) fn get_active_backlog(&self) -> f64 {
        let active = self.queue.iter().filter(|pending| !self.is_overtaken(pending.id));
        active.map(Pending::get_remaining_length).sum()
    }

    pub(crate) fn get_request_count(&self) -> usize {
        self.queue.len()
    }

    /// Whether the latest payload bytes belong to a request that was sent after `id`.
    fn is_overtaken(&self, id: RequestId) -> bool {
        self.active_id > id
    }

    /// Whether payload bytes are arriving that belong to the reply to `id`, or that it is queued behind.
    pub(crate) fn is_delivering(&self, now: Seconds, id: RequestId) -> bool {
        self.received_bytes > 0
            && !self.is_overtaken(id)
            && now - self.active_at < MAX_SENDING_SILENCE + self.get_normal_pause()
    }
}
