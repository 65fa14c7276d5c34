//! The ordered request queue of one connection, and the estimates derived from it.

use std::collections::VecDeque;

use crate::RequestId;
use crate::meter::{DecayingMaximum, Seconds};
use crate::wire::PayloadKind;

/// Rate assumed before the first reply. Low, so that the first header request is small.
const INITIAL_RATE: f64 = 30_000.0;
/// Busy time over which rate samples decay. It spans several losses on a long path: each one halts
/// delivery and then releases a burst, and a shorter time takes both for changes of the rate.
const RATE_TIME_CONSTANT: Seconds = 2.0;
/// Added to the measured busy time, so that a short burst cannot suggest an unbounded rate.
const BURST_TIME: Seconds = 0.004;
/// A second average follows changes sooner. It replaces the first when they differ by more than the
/// following factors, as after slow start or when a fast peer starts to trickle.
const RECENT_TIME_CONSTANT: Seconds = 0.2;
const STEADY_RATE_RATIOS: std::ops::Range<f64> = 0.3..2.0;
/// Less busy time and fewer bytes than these may be one burst, which shows no rate.
const MIN_MEASURED_TIME: Seconds = 0.1;
const MIN_MEASURED_BYTES: f64 = 250e3;
/// TCP starts slowly after this much idle time. That lasts for at most the following round trips,
/// and at most the following time, because a peer controls its round trip.
const SLOW_START_IDLE_TIME: Seconds = 0.5;
const MAX_SLOW_START_ROUND_TRIPS: f64 = 8.0;
const MAX_SLOW_START_TIME: Seconds = 2.0;
/// Slow start goes on while the recent rate exceeds this multiple of the average.
const SLOW_START_RATE_RATIO: f64 = 1.5;
/// Most withdrawn header requests that are remembered, in case they are answered after all.
const MAX_WITHDRAWN_COUNT: usize = 256;
/// Silence that is normal between progress reports.
const PROGRESS_INTERVAL: Seconds = 0.05;
/// TCP delivers nothing for a round trip while it retransmits a lost segment, so that much more
/// silence is normal too. Capped, because a peer controls its round trip.
const MAX_RETRANSMISSION_TIME: Seconds = 0.2;
/// Bytes on subflows wait for the slowest one: for this many retransmissions, plus the following
/// time, for which BBR nearly stops each connection once in 10 s.
const SUBFLOW_RETRANSMISSION_COUNT: f64 = 3.0;
const SUBFLOW_PAUSE: Seconds = 0.24;
/// Subflows that carry more bytes per round trip overflow queues, and then wait for several
/// retransmission timeouts in turn. A slower peer pauses because it shares a full link.
const MIN_OVERFLOWING_WINDOW: f64 = 2e6;
/// The *reordering delay* is this multiple of their longest recent pause, up to the following time.
const PAUSES_PER_REORDERING: f64 = 3.0;
const MAX_REORDERING_DELAY: Seconds = 3.0;
const PAUSE_DECAY_TIME: Seconds = 30.0;
/// Silence after which all requests are withdrawn. Doubles with each consecutive timeout, so that
/// a peer behind a slow path can succeed.
const BASE_TIMEOUT: Seconds = 2.0;
/// A peer controls its handshake time, so its effect on timeouts is capped.
const MAX_ROUND_TRIP: Seconds = 2.0;
/// The round trip estimate rises to the minimum of at least this many samples.
const ROUND_TRIP_SAMPLE_COUNT: u32 = 8;
/// Least time between two pauses that measure the round trip. Each idles the peer for one.
const DRAIN_INTERVAL: Seconds = 5.0;
/// A peer whose reply is overdue by this long has stopped sending.
const MAX_SENDING_SILENCE: Seconds = 0.5;
/// A reply that has not started this long after a retransmission is not expected any more.
const MAX_START_DELAY: Seconds = 0.3;
/// A reply has been broken off once its rate falls to this fraction of its mean.
const BROKEN_RATE_RATIO: f64 = 0.2;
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

/// An outstanding reply.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Reply {
    pub(crate) id: RequestId,
    /// An estimate until the reply starts.
    pub(crate) length: usize,
    pub(crate) received: usize,
    /// Time until it is complete; infinite if the peer is withholding it.
    pub(crate) arrival: Seconds,
}

/// Bytes and the busy time in which they arrived, both decaying with later busy time.
#[derive(Clone, Copy, Debug)]
struct Average {
    bytes: f64,
    time: Seconds,
}

impl Average {
    /// Starts at `rate`, with the weight of a measurement over `time`.
    fn new(rate: f64, time: Seconds) -> Self {
        Self { bytes: rate * (time + BURST_TIME), time }
    }

    fn add(&mut self, bytes: f64, time: Seconds, time_constant: Seconds) {
        let decay = (-time / time_constant).exp();
        *self = Self { bytes: self.bytes * decay + bytes, time: self.time * decay + time };
    }

    fn get_rate(&self) -> f64 {
        (self.bytes / (self.time + BURST_TIME)).max(1.0)
    }
}

/// What a peer's account is credited and charged with.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) struct Usage {
    /// Bytes of complete body replies that were still needed.
    pub(super) delivered_bytes: usize,
    /// Bytes of replies that the peer broke off, repeated, or sent after it had failed to.
    pub(super) wasted_bytes: usize,
    /// The longest part of a body reply that it failed to send. Requests that fail together count
    /// once, because one silence fails them all.
    pub(super) withheld_bytes: usize,
}

impl Usage {
    fn add_failure(&mut self, pending: &Pending) {
        self.wasted_bytes += pending.received;
        if pending.kind == Some(PayloadKind::Bodies) {
            self.withheld_bytes = self.withheld_bytes.max(pending.get_remaining_length() as usize);
        }
    }
}

/// The result of a progress report.
#[derive(Debug)]
pub(crate) struct Delivery {
    pub(crate) new_bytes: usize,
    /// Time in which they arrived, without the round trip and any idle time.
    pub(crate) busy_time: Seconds,
    /// The recent rate, if it rests on more than one burst.
    pub(crate) rate: Option<f64>,
    pub(crate) kind: Option<PayloadKind>,
    /// Earlier requests of the same kind, which an ordered server will never answer.
    pub(crate) skipped: Vec<RequestId>,
}

/// Consecutive delays from a request to the first byte of its reply, each of them longer than the
/// credit lasts. Either the round trip estimate is too low, or the replies were queued.
#[derive(Clone, Copy, Debug)]
struct LongDelays {
    started_at: Seconds,
    count: u32,
    minimum: Seconds,
    /// Whether one of the replies was not queued behind another.
    has_idle_sample: bool,
}

#[derive(Debug)]
pub(crate) struct Link {
    queue: VecDeque<Pending>,
    next_id: u64,
    /// The request whose payload arrived last.
    active_id: RequestId,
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
    /// The last request that was outstanding while a reply was withheld or broken off. Up to here,
    /// a duplicate or a cancel is the peer's fault, even if it has resumed since.
    last_late_id: RequestId,
    /// The last request that was given up through the peer's fault.
    last_failed_id: RequestId,
    usage: Usage,
    /// The longest reply of requested headers that the node had already. A reconnect repeats it.
    duplicate_header_bytes: usize,
    pub(crate) active_at: Seconds,
    slow_start_until: Seconds,
    /// Consecutive timeouts.
    pub(crate) timeout_count: u32,
    pub(crate) received_bytes: u64,
}

impl Link {
    pub(crate) fn new(now: Seconds, round_trip: Seconds) -> Self {
        Self {
            queue: VecDeque::new(),
            next_id: 1,
            active_id: RequestId(0),
            round_trip: round_trip.min(MAX_ROUND_TRIP),
            subflow_count: 0,
            is_mapped: false,
            longest_pause: DecayingMaximum::new(PAUSE_DECAY_TIME),
            long_delays: None,
            average: Average::new(INITIAL_RATE, 0.0),
            recent_average: Average::new(INITIAL_RATE, 0.0),
            withdrawn_headers: VecDeque::new(),
            reply_started_at: now,
            last_late_id: RequestId(0),
            last_failed_id: RequestId(0),
            usage: Usage::default(),
            duplicate_header_bytes: 0,
            active_at: now,
            slow_start_until: now,
            timeout_count: 0,
            received_bytes: 0,
        }
    }

    /// Records a request whose reply should have about `length` bytes.
    pub(crate) fn push(
        &mut self,
        now: Seconds,
        kind: Option<PayloadKind>,
        length: usize,
    ) -> RequestId {
        if self.has_been_idle(now) || !self.is_measured() {
            self.slow_start_until =
                now + (MAX_SLOW_START_ROUND_TRIPS * self.round_trip).min(MAX_SLOW_START_TIME);
        }
        let id = RequestId(self.next_id);
        self.next_id += 1;
        self.queue.push_back(Pending {
            id,
            kind,
            length,
            received: 0,
            sent_at: now,
            is_cancelled: false,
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
                received: 0,
                sent_at,
                is_cancelled: true,
            });
            0
        });
        self.active_id = id;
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
        if is_cancelled && id <= self.last_failed_id {
            self.usage.wasted_bytes += new_bytes;
        } else if !is_cancelled && received >= length && kind == Some(PayloadKind::Bodies) {
            self.usage.delivered_bytes += length;
        }
        let is_sample = new_bytes > 0 || received >= length;
        let busy_time = if is_sample { self.add_sample(now, sent_at, new_bytes) } else { 0.0 };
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
        Delivery { new_bytes, busy_time, rate, kind, skipped }
    }

    /// Lets the round trip estimate rise. It is too low after a route change, or after a late reply
    /// was matched to a repeated request; the rate and the credit then shrink to one request.
    fn add_delay_sample(&mut self, now: Seconds, sent_at: Seconds) {
        let delay = now - sent_at;
        // Body requests have up to one more round trip of credit, and the rest is for rate errors.
        if delay <= self.get_credit_time() + 1.25 * self.round_trip {
            self.long_delays = None;
            return;
        }
        let first =
            LongDelays { started_at: now, count: 0, minimum: delay, has_idle_sample: false };
        let delays = self.long_delays.get_or_insert(first);
        delays.count = delays.count.saturating_add(1);
        delays.minimum = delays.minimum.min(delay);
        delays.has_idle_sample |= self.active_at <= sent_at;
        if delays.count >= ROUND_TRIP_SAMPLE_COUNT && delays.has_idle_sample {
            self.round_trip = (delays.minimum - PROGRESS_INTERVAL).min(MAX_ROUND_TRIP);
            self.long_delays = None;
        }
    }

    /// Whether the next request must wait for an empty queue. Only then does its delay tell a long
    /// round trip from a slow sender.
    pub(crate) fn is_draining(&self, now: Seconds) -> bool {
        self.long_delays.is_some_and(|delays| {
            delays.count >= ROUND_TRIP_SAMPLE_COUNT && now - delays.started_at > DRAIN_INTERVAL
        })
    }

    fn add_sample(&mut self, now: Seconds, sent_at: Seconds, bytes: usize) -> Seconds {
        self.round_trip = self.round_trip.min((now - sent_at).max(0.0));
        let busy_time = (now - self.active_at.max(sent_at + self.round_trip)).max(0.0);
        let is_reordering =
            self.has_subflows() && self.get_rate() * self.round_trip > MIN_OVERFLOWING_WINDOW;
        self.longest_pause.add(now, if is_reordering { busy_time } else { 0.0 });
        let delay = self.get_reordering_delay();
        self.average.add(bytes as f64, busy_time, RATE_TIME_CONSTANT + 2.0 * delay);
        self.recent_average.add(bytes as f64, busy_time, RECENT_TIME_CONSTANT + delay);
        if self.get_recent_rate() > SLOW_START_RATE_RATIO * self.get_rate() {
            self.slow_start_until =
                self.slow_start_until.max(now + (2.0 * self.round_trip).min(SLOW_START_IDLE_TIME));
        }
        let ratio = self.get_recent_rate() / self.get_rate();
        if ratio >= STEADY_RATE_RATIOS.end || (ratio < STEADY_RATE_RATIOS.start && !is_reordering) {
            self.average = self.recent_average;
        }
        self.active_at = now;
        self.received_bytes += bytes as u64;
        busy_time
    }

    /// Replaces the rate estimate by a guess, which lasts about as long as TCP's slow start.
    pub(crate) fn assume_rate(&mut self, rate: f64) {
        self.average = Average::new(rate, self.round_trip.min(MIN_MEASURED_TIME) / 2.0);
        self.recent_average = self.average;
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

    /// Charges for `wasted_bytes` of headers now, and for `duplicate_bytes` if the peer disconnects.
    pub(crate) fn charge_headers(&mut self, wasted_bytes: usize, duplicate_bytes: usize) {
        self.usage.wasted_bytes += wasted_bytes;
        self.duplicate_header_bytes = self.duplicate_header_bytes.max(duplicate_bytes);
    }

    /// Records that the node closes the connection, which is like a cancel.
    pub(super) fn cancel_first_reply(&mut self) {
        self.duplicate_header_bytes = 0;
        self.mark_cancelled(0);
    }

    /// Charges for the reply that the end of the connection breaks off. Its whole length counts,
    /// because its last bytes are never reported.
    pub(crate) fn handle_close(&mut self) {
        let is_broken = |pending: &&Pending| {
            !pending.is_cancelled
                && (pending.received > 0 || pending.kind == Some(PayloadKind::Bodies))
        };
        self.usage.wasted_bytes += self.duplicate_header_bytes
            + self.queue.front().filter(is_broken).map_or(0, |it| it.length);
    }

    /// Notes if the first reply is withheld or broken off.
    pub(super) fn update_lateness(&mut self, now: Seconds) {
        let (received, age) =
            (self.queue.front().map_or(0, |it| it.received), now - self.reply_started_at);
        let has_slowed = age > MAX_START_DELAY
            && self.get_recent_rate() < BROKEN_RATE_RATIO * received as f64 / age;
        if has_slowed || self.get_silence(now) > self.get_max_start_delay() {
            self.last_late_id = RequestId(self.next_id - 1);
        }
    }

    /// Charges for `bytes` of another peer's copy of the last reply, if that reply was late.
    pub(crate) fn charge_duplicate(&mut self, bytes: usize) {
        if self.active_id <= self.last_late_id {
            self.usage.wasted_bytes += bytes;
        }
    }

    /// Charges for `bytes` that the link could not carry while the window waited for this peer.
    pub(crate) fn charge_idle_link(&mut self, bytes: usize) {
        self.usage.withheld_bytes = self.usage.withheld_bytes.max(bytes);
    }

    pub(super) fn take_usage(&mut self) -> Usage {
        std::mem::take(&mut self.usage)
    }

    fn mark_cancelled(&mut self, index: usize) {
        let Some(pending) = self.queue.get_mut(index) else { return };
        if !std::mem::replace(&mut pending.is_cancelled, true) && pending.id <= self.last_late_id {
            self.last_failed_id = self.last_failed_id.max(pending.id);
            self.usage.add_failure(pending);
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

    /// Removes and returns all requests if the peer has been silent for too long.
    pub(crate) fn poll_timeout(&mut self, now: Seconds) -> Vec<RequestId> {
        let timeout = BASE_TIMEOUT * f64::from(1 << self.timeout_count.min(2)) + self.round_trip;
        if self.get_silence(now) < timeout + self.get_reordering_delay() {
            return Vec::new();
        }
        self.timeout_count += 1;
        std::iter::from_fn(|| self.withdraw(0)).collect()
    }

    /// Time for which a reply has been due while nothing arrived.
    pub(crate) fn get_silence(&self, now: Seconds) -> Seconds {
        let due_at = |front: &Pending| self.active_at.max(front.sent_at + self.round_trip);
        self.queue
            .front()
            .map_or(0.0, |front| (now - due_at(front) - self.get_normal_pause()).max(0.0))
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

    /// Payload bytes per second while the peer has something to send.
    pub(crate) fn get_rate(&self) -> f64 {
        self.average.get_rate()
    }

    /// The same over the last few tenths of a second.
    pub(crate) fn get_recent_rate(&self) -> f64 {
        self.recent_average.get_rate()
    }

    /// Whether the next reply would begin with slow start.
    pub(crate) fn has_been_idle(&self, now: Seconds) -> bool {
        self.queue.is_empty() && now - self.active_at > SLOW_START_IDLE_TIME
    }

    /// Whether the rate may still double in each round trip.
    pub(crate) fn is_in_slow_start(&self, now: Seconds) -> bool {
        now < self.slow_start_until
    }

    /// Whether the rate estimate rests on more than one burst.
    pub(crate) fn is_measured(&self) -> bool {
        self.average.time > MIN_MEASURED_TIME || self.average.bytes > MIN_MEASURED_BYTES
    }

    /// Bytes in flight that keep the connection busy: its bandwidth-delay product with slack.
    pub(crate) fn get_credit(&self) -> f64 {
        self.get_rate() * self.get_credit_time()
    }

    fn get_credit_time(&self) -> Seconds {
        1.25 * self.round_trip + 0.06 + self.get_reordering_delay()
    }

    /// Time for which bytes that have arrived on subflows may wait for earlier ones. Credits,
    /// averages and timeouts must last that much longer.
    pub(crate) fn get_reordering_delay(&self) -> Seconds {
        match self.has_subflows() {
            false => 0.0,
            true => (PAUSES_PER_REORDERING * self.longest_pause.latest_value())
                .clamp(self.get_normal_pause(), MAX_REORDERING_DELAY),
        }
    }

    /// Silence that subflows explain. It is not measured, so that a peer cannot extend it.
    fn get_normal_pause(&self) -> Seconds {
        match self.has_subflows() {
            false => 0.0,
            true => {
                SUBFLOW_RETRANSMISSION_COUNT * self.round_trip.min(MAX_RETRANSMISSION_TIME)
                    + SUBFLOW_PAUSE
            }
        }
    }

    /// Whether payloads arrive on subflows. That lasts beyond a request to close them.
    pub(crate) fn has_subflows(&self) -> bool {
        self.is_mapped
    }

    pub(crate) fn set_mapped(&mut self, is_mapped: bool) {
        self.is_mapped = is_mapped && self.subflow_count > 0;
    }

    pub(crate) fn subflow_count(&self) -> usize {
        self.subflow_count
    }

    /// Returns whether `count` differs from the last one.
    pub(crate) fn set_subflow_count(&mut self, count: usize) -> bool {
        std::mem::replace(&mut self.subflow_count, count) != count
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

    /// Time until the reply to `id` is complete; 0 if it already is.
    pub(crate) fn estimate_arrival(&self, now: Seconds, id: RequestId) -> Seconds {
        let index = self.queue.iter().position(|pending| pending.id == id);
        index.and_then(|index| self.iter_arrivals(now).nth(index)).unwrap_or(0.0)
    }

    /// The outstanding replies in order. One is withheld if it is [`MAX_START_DELAY`] late, and not
    /// because of earlier replies.
    pub(crate) fn iter_replies(&self, now: Seconds) -> impl Iterator<Item = Reply> {
        let max_delay = self.get_max_start_delay();
        let is_silent = self.get_silence(now) > max_delay;
        self.queue.iter().zip(self.iter_arrivals(now)).map(move |(pending, arrival)| {
            let is_withheld = (is_silent || self.is_overtaken(pending.id))
                && pending.received == 0
                && now - pending.sent_at > self.round_trip + max_delay;
            let arrival = if is_withheld { f64::INFINITY } else { arrival };
            Reply { id: pending.id, length: pending.length, received: pending.received, arrival }
        })
    }

    /// Transfer time of the cancelled bodies that precede every other body.
    pub(crate) fn estimate_cancelled_time(&self) -> Seconds {
        let bodies = self.queue.iter().filter(|pending| pending.kind == Some(PayloadKind::Bodies));
        let cancelled = bodies.take_while(|pending| pending.is_cancelled);
        cancelled.map(Pending::get_remaining_length).sum::<f64>() / self.get_rate()
    }

    /// Transfer time of the bodies that precede the reply to `id`.
    pub(crate) fn estimate_queue_delay(&self, id: RequestId) -> Seconds {
        let index = self.queue.iter().position(|pending| pending.id == id).unwrap_or(0);
        let bodies = self.queue.iter().take(index).filter(|p| p.kind == Some(PayloadKind::Bodies));
        bodies.map(Pending::get_remaining_length).sum::<f64>() / self.get_rate()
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

    /// Time until the first byte of the reply to a request that is sent now.
    pub(crate) fn estimate_start(&self, now: Seconds) -> Seconds {
        self.iter_arrivals(now).fold(self.round_trip, f64::max)
    }

    /// Time until each reply is complete. A silent peer is expected to stay silent twice as long again.
    fn iter_arrivals(&self, now: Seconds) -> impl Iterator<Item = Seconds> {
        let time_per_byte = 1.0 / self.get_rate();
        let normal_silence = PROGRESS_INTERVAL + self.round_trip.min(MAX_RETRANSMISSION_TIME);
        let delay = 2.0 * (self.get_silence(now) - normal_silence).max(0.0);
        self.queue.iter().scan(delay, move |time, pending| {
            let mut duration = pending.get_remaining_length() * time_per_byte;
            if duration > self.round_trip && self.round_trip > 0.0 && self.is_in_slow_start(now) {
                duration = self.round_trip * (1.0 + duration / self.round_trip).log2();
            }
            *time = time.max(pending.sent_at + self.round_trip - now) + duration;
            Some(*time)
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const BODIES: Option<PayloadKind> = Some(PayloadKind::Bodies);

    #[test]
    fn rate_excludes_round_trip_and_idle_time() {
        let mut link = Link::new(0.0, 0.1);
        for start in [0.0, 10.0, 20.0] {
            let id = link.push(start, BODIES, 1_000_000);
            link.handle_progress(start + 0.3, id, 1_000_000, 1_000_000);
        }
        assert!((4.8e6..5.1e6).contains(&link.get_rate()), "{}", link.get_rate());
    }

    #[test]
    fn underestimated_round_trip_recovers_and_allows_pipelining() {
        let mut link = Link::new(0.0, 0.05);
        for index in 0..40 {
            let start = 0.25 * f64::from(index);
            let id = link.push(start, BODIES, 1000);
            link.handle_progress(start + 0.25, id, 1000, 1000);
        }
        assert!((0.19..=0.25).contains(&link.round_trip), "{}", link.round_trip);
        assert!(link.get_credit() > 2000.0, "{}", link.get_credit());
    }

    #[test]
    fn round_trip_estimate_of_zero_recovers_on_a_path_of_100_ms() {
        let mut link = Link::new(0.0, 0.0);
        for index in 0..10 {
            let start = 0.1 * f64::from(index);
            let id = link.push(start, BODIES, 1000);
            link.handle_progress(start + 0.099, id, 1000, 1000);
        }
        assert!(link.get_credit_time() > 0.1, "{}", link.round_trip);
    }

    #[test]
    fn queueing_at_a_slow_sender_does_not_raise_the_round_trip() {
        let mut link = Link::new(0.0, 0.05);
        let mut id = link.push(0.0, BODIES, 1000);
        link.handle_progress(0.05, id, 1, 1000);
        let mut now = 0.0;
        while !link.is_draining(now) {
            let next_id = link.push(now, BODIES, 1000);
            now += 0.25;
            link.handle_progress(now, std::mem::replace(&mut id, next_id), 1000, 1000);
            assert!(now < 2.0 * DRAIN_INTERVAL);
        }
        link.handle_progress(now + 0.25, id, 1000, 1000);
        let round_trip = link.round_trip;
        let id = link.push(now + 0.25, BODIES, 1000);
        link.handle_progress(now + 0.3, id, 1, 1000);
        assert!(link.round_trip <= round_trip && !link.is_draining(now + 0.3));
    }

    #[test]
    fn ignored_header_request_is_no_active_backlog() {
        let mut link = Link::new(0.0, 0.1);
        link.push(0.0, Some(PayloadKind::Headers), 1000);
        let id = link.push(0.0, BODIES, 100);
        link.handle_progress(0.2, id, 40, 100);
        assert_eq!((link.get_backlog(), link.get_active_backlog()), (1060.0, 60.0));
    }

    #[test]
    fn later_reply_reveals_skipped_request_of_same_kind() {
        let mut link = Link::new(0.0, 0.1);
        let first = link.push(0.0, BODIES, 100);
        link.push(0.0, Some(PayloadKind::Headers), 100);
        let third = link.push(0.0, BODIES, 100);
        assert_eq!(link.handle_progress(0.2, third, 100, 100).skipped, [first]);
        assert_eq!(link.get_request_count(), 1);
    }

    #[test]
    fn silence_of_one_retransmission_leaves_the_estimate_unchanged() {
        let mut link = Link::new(0.0, 0.1);
        let id = link.push(0.0, BODIES, 2_000_000);
        link.handle_progress(0.5, id, 1_000_000, 2_000_000);
        assert_eq!(link.estimate_arrival(0.64, id), link.estimate_arrival(0.5, id));
    }

    /// Returns the charge for a body of 1,000 bytes that is cancelled after `received` bytes at
    /// each of `times`, and that then completes.
    fn cancel_reply(times: &[(Seconds, usize)], cancelled_at: Seconds) -> (usize, usize) {
        let mut link = Link::new(0.0, 0.1);
        let id = link.push(0.0, BODIES, 1000);
        for (now, received) in times {
            link.handle_progress(*now, id, *received, 1000);
        }
        link.update_lateness(cancelled_at);
        link.cancel(id, true);
        link.handle_progress(cancelled_at + 0.1, id, 1000, 1000);
        let usage = link.take_usage();
        assert_eq!(usage.delivered_bytes, 0);
        (usage.wasted_bytes, usage.withheld_bytes)
    }

    #[test]
    fn cancelled_reply_is_charged_only_if_it_was_withheld_or_broken_off() {
        let list_times = |get_length: fn(usize) -> usize| -> Vec<_> {
            (1..=20).map(|index| (0.1 + 0.1 * index as f64, get_length(index))).collect()
        };
        assert_eq!(cancel_reply(&[], 0.2), (0, 0));
        assert_eq!(cancel_reply(&list_times(|index| 40 * index), 2.1), (0, 0));
        assert_eq!(cancel_reply(&[], 1.0), (1000, 1000));
        assert_eq!(cancel_reply(&[(0.2, 900)], 1.0), (1000, 100));
        assert_eq!(cancel_reply(&list_times(|index| 900 + index), 2.1), (1000, 80));
    }

    #[test]
    fn reply_that_resumes_after_a_silence_pays_for_its_duplicate() {
        for (silence, expected_bytes) in [(0.2, 0), (0.6, 1000)] {
            let mut link = Link::new(0.0, 0.1);
            let id = link.push(0.0, BODIES, 1000);
            link.handle_progress(0.2, id, 500, 1000);
            link.update_lateness(0.2 + silence);
            link.handle_progress(0.25 + silence, id, 1000, 1000);
            link.charge_duplicate(1000);
            assert_eq!(link.take_usage().wasted_bytes, expected_bytes);
        }
    }

    #[test]
    fn pause_of_subflows_neither_times_out_nor_shrinks_the_credit() {
        let mut link = Link::new(0.0, 0.15);
        link.set_subflow_count(16);
        link.set_mapped(true);
        let id = link.push(0.0, BODIES, 4_000_000_000);
        for index in 1..=500 {
            link.handle_progress(0.15 + 0.02 * index as f64, id, 2_000_000 * index, 4_000_000_000);
        }
        let credit = link.get_credit();
        // Bytes stay on the subflows after the request to close them.
        link.set_subflow_count(0);
        assert!(link.poll_timeout(13.15).is_empty());
        link.handle_progress(13.15, id, 1_000_100_000, 4_000_000_000);
        assert!(link.get_rate() > 40e6 && link.get_credit() > credit, "{link:?}");
        assert_eq!(link.poll_timeout(20.0), [id]);
    }

    #[test]
    fn silence_raises_the_estimate_and_then_times_out() {
        let mut link = Link::new(0.0, 0.1);
        let id = link.push(0.0, BODIES, 10);
        assert!(link.estimate_arrival(1.0, id) > 1.4);
        assert!(link.poll_timeout(2.0).is_empty());
        assert_eq!(link.poll_timeout(2.3), [id]);
    }
}
