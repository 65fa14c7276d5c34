//! The ordered request queue of one connection, and the estimates derived from it.

use std::collections::VecDeque;

use crate::RequestId;
use crate::meter::Seconds;
use crate::wire::PayloadKind;

/// Rate assumed before the first reply. Low, so that the first header request is small.
const INITIAL_RATE: f64 = 30_000.0;
/// Busy time over which rate samples decay. It spans several losses on a long path: each one halts
/// delivery and then releases a burst, and a shorter time takes both for changes of the rate.
const RATE_TIME_CONSTANT: Seconds = 2.0;
/// Added to the measured busy time, so that a short burst cannot suggest an unbounded rate.
const BURST_TIME: Seconds = 0.004;
/// A shorter busy time may be one burst, which shows no peak rate.
const MIN_PEAK_TIME: Seconds = 0.1;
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
/// The round trip estimate rises to the minimum of at least this many samples.
const ROUND_TRIP_SAMPLE_COUNT: u32 = 8;
/// Least time between two pauses that measure the round trip. Each idles the peer for one.
const DRAIN_INTERVAL: Seconds = 5.0;
/// A peer whose reply is overdue by this long has stopped sending.
const MAX_SENDING_SILENCE: Seconds = 0.5;
/// A reply that has not started this long after a retransmission is not expected any more.
const MAX_START_DELAY: Seconds = 0.3;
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
}

impl Pending {
    fn get_remaining_length(&self) -> f64 {
        self.length.saturating_sub(self.received) as f64
    }
}

/// The result of a progress report.
#[derive(Debug)]
pub(crate) struct Delivery {
    pub(crate) new_bytes: usize,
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
    long_delays: Option<LongDelays>,
    sample_bytes: f64,
    sample_time: Seconds,
    pub(crate) active_at: Seconds,
    /// Consecutive timeouts.
    pub(crate) timeout_count: u32,
    pub(crate) received_bytes: u64,
    /// Highest rate estimate so far.
    pub(crate) peak_rate: f64,
}

impl Link {
    pub(crate) fn new(now: Seconds, round_trip: Seconds) -> Self {
        Self {
            queue: VecDeque::new(),
            next_id: 1,
            active_id: RequestId(0),
            round_trip: round_trip.min(MAX_ROUND_TRIP),
            long_delays: None,
            sample_bytes: INITIAL_RATE * BURST_TIME,
            sample_time: 0.0,
            active_at: now,
            timeout_count: 0,
            received_bytes: 0,
            peak_rate: 0.0,
        }
    }

    /// Records a request whose reply should have about `length` bytes.
    pub(crate) fn push(
        &mut self,
        now: Seconds,
        kind: Option<PayloadKind>,
        length: usize,
    ) -> RequestId {
        let id = RequestId(self.next_id);
        self.next_id += 1;
        self.queue.push_back(Pending { id, kind, length, received: 0, sent_at: now });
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
            let kind = Some(PayloadKind::Bodies);
            let sent_at = now - self.round_trip - PROGRESS_INTERVAL / 2.0;
            self.queue.push_front(Pending { id, kind, length, received: 0, sent_at });
            0
        });
        self.active_id = id;
        // Without request ids, a header reply may really answer an earlier, withdrawn request.
        let is_headers = |pending: &&Pending| pending.kind == Some(PayloadKind::Headers);
        let first_sent_at = self.queue.iter().find(is_headers).map(|pending| pending.sent_at);
        let pending = &mut self.queue[index];
        if let Some(sent_at) = first_sent_at.filter(|_| is_headers(&&*pending)) {
            pending.sent_at = sent_at;
        }
        let new_bytes = received.saturating_sub(pending.received);
        let is_first_report = pending.received == 0 && new_bytes > 0;
        (pending.received, pending.length) = (received, length);
        let Pending { kind, sent_at, .. } = *pending;
        if is_first_report {
            self.add_delay_sample(now, sent_at);
        }
        if new_bytes > 0 || received >= length {
            self.add_sample(now, sent_at, new_bytes);
        }
        let mut skipped = Vec::new();
        self.queue.retain(|pending| {
            let is_skipped = pending.id < id && pending.kind == kind;
            if is_skipped {
                skipped.push(pending.id);
            }
            !is_skipped && (pending.id != id || received < length)
        });
        Delivery { new_bytes, kind, skipped }
    }

    /// Lets the round trip estimate rise. It is too low after a route change, or after a late reply
    /// was matched to a repeated request; the rate and the credit then shrink to one request.
    fn add_delay_sample(&mut self, now: Seconds, sent_at: Seconds) {
        let delay = now - sent_at;
        if delay <= self.get_credit_time() {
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

    fn add_sample(&mut self, now: Seconds, sent_at: Seconds, bytes: usize) {
        self.round_trip = self.round_trip.min((now - sent_at).max(0.0));
        let busy_time = (now - self.active_at.max(sent_at + self.round_trip)).max(0.0);
        let decay = (-busy_time / RATE_TIME_CONSTANT).exp();
        self.sample_bytes = self.sample_bytes * decay + bytes as f64;
        self.sample_time = self.sample_time * decay + busy_time;
        self.active_at = now;
        self.received_bytes += bytes as u64;
        if self.sample_time > MIN_PEAK_TIME {
            self.peak_rate = self.peak_rate.max(self.get_rate());
        }
    }

    /// Removes a request that got a reply without payload.
    pub(crate) fn remove(&mut self, id: RequestId) {
        self.queue.retain(|pending| pending.id != id);
    }

    /// Removes a cancelled request unless its reply has started.
    pub(crate) fn remove_unstarted(&mut self, id: RequestId) {
        self.queue.retain(|pending| pending.id != id || pending.received > 0);
    }

    /// Removes and returns all requests if the peer has been silent for too long.
    pub(crate) fn poll_timeout(&mut self, now: Seconds) -> Vec<RequestId> {
        let timeout = BASE_TIMEOUT * f64::from(1 << self.timeout_count.min(2)) + self.round_trip;
        if self.get_silence(now) < timeout {
            return Vec::new();
        }
        self.timeout_count += 1;
        self.queue.drain(..).map(|pending| pending.id).collect()
    }

    /// Time for which a reply has been due while nothing arrived.
    pub(crate) fn get_silence(&self, now: Seconds) -> Seconds {
        let due_at = |front: &Pending| self.active_at.max(front.sent_at + self.round_trip);
        self.queue.front().map_or(0.0, |front| (now - due_at(front)).max(0.0))
    }

    /// Whether a reply is outstanding and is either arriving or not yet overdue.
    pub(crate) fn is_sending(&self, now: Seconds) -> bool {
        !self.queue.is_empty() && self.get_silence(now) < MAX_SENDING_SILENCE
    }

    /// Whether the first queued reply should have started, and has not.
    pub(crate) fn is_reply_overdue(&self, now: Seconds) -> bool {
        self.queue.front().is_some_and(|front| front.received == 0)
            && self.get_silence(now) > 2.0 * PROGRESS_INTERVAL
    }

    /// Whether the reply to `id` is [`MAX_START_DELAY`] late, and not because of earlier replies.
    pub(crate) fn is_withheld(&self, now: Seconds, id: RequestId) -> bool {
        let max_delay = MAX_START_DELAY + self.round_trip.min(MAX_RETRANSMISSION_TIME);
        let is_late = |pending: &Pending| {
            pending.received == 0 && now - pending.sent_at > self.round_trip + max_delay
        };
        (self.is_overtaken(id) || self.get_silence(now) > max_delay)
            && self.queue.iter().any(|pending| pending.id == id && is_late(pending))
    }

    /// Whether payload bytes arrived recently. A new request does not make this true.
    pub(crate) fn has_recent_payload(&self, now: Seconds) -> bool {
        now - self.active_at < RECENT_PAYLOAD_AGE
    }

    /// Payload bytes per second while the peer has something to send.
    pub(crate) fn get_rate(&self) -> f64 {
        (self.sample_bytes / (self.sample_time + BURST_TIME)).max(1.0)
    }

    /// Bytes in flight that keep the connection busy: its bandwidth-delay product with slack.
    pub(crate) fn get_credit(&self) -> f64 {
        self.get_rate() * self.get_credit_time()
    }

    fn get_credit_time(&self) -> Seconds {
        1.25 * self.round_trip + 0.06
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
        index.map_or(0.0, |index| self.estimate_drain(now, index + 1))
    }

    /// Transfer time of the bodies that precede the reply to `id`.
    pub(crate) fn estimate_queue_delay(&self, id: RequestId) -> Seconds {
        let index = self.queue.iter().position(|pending| pending.id == id).unwrap_or(0);
        let bodies = self.queue.iter().take(index).filter(|p| p.kind == Some(PayloadKind::Bodies));
        bodies.map(Pending::get_remaining_length).sum::<f64>() / self.get_rate()
    }

    /// Whether the latest payload bytes belong to a request that was sent after `id`.
    pub(crate) fn is_overtaken(&self, id: RequestId) -> bool {
        self.active_id > id
    }

    /// Whether payload bytes have arrived within `timeout` that belong to the reply to `id`, or
    /// that it is queued behind.
    pub(crate) fn is_delivering(&self, now: Seconds, id: RequestId, timeout: Seconds) -> bool {
        self.received_bytes > 0 && !self.is_overtaken(id) && now - self.active_at < timeout
    }

    /// Time until the first byte of the reply to a request that is sent now.
    pub(crate) fn estimate_start(&self, now: Seconds) -> Seconds {
        self.estimate_drain(now, self.queue.len()).max(self.round_trip)
    }

    /// A silent peer is expected to stay silent for twice as long again.
    fn estimate_drain(&self, now: Seconds, request_count: usize) -> Seconds {
        let rate = self.get_rate();
        let normal_silence = PROGRESS_INTERVAL + self.round_trip.min(MAX_RETRANSMISSION_TIME);
        let delay = 2.0 * (self.get_silence(now) - normal_silence).max(0.0);
        self.queue.iter().take(request_count).fold(delay, |time, pending| {
            time.max(pending.sent_at + self.round_trip - now)
                + pending.get_remaining_length() / rate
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
    fn queueing_at_a_slow_sender_does_not_raise_the_round_trip() {
        let mut link = Link::new(0.0, 0.05);
        let mut id = link.push(0.0, BODIES, 1000);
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

    #[test]
    fn silence_raises_the_estimate_and_then_times_out() {
        let mut link = Link::new(0.0, 0.1);
        let id = link.push(0.0, BODIES, 10);
        assert!(link.estimate_arrival(1.0, id) > 1.4);
        assert!(link.poll_timeout(2.0).is_empty());
        assert_eq!(link.poll_timeout(2.3), [id]);
    }
}
