//! Fetches one run at a time from one peer, on a slow link with a long queue.
//!
//! Concurrent TCP transfers on such a link lose segments, pause for seconds and then arrive in
//! bursts. Every estimate of one transfer is then noise, and each duplicate adds to the cause. This
//! mode uses only the total rate over seconds. See `journal/462-honest-peers-fill-a-slow-link.md`.

use std::collections::VecDeque;

use super::{HeadMonitor, MAX_GAP, find_head};
use crate::bodies::Reconnect;
use crate::bodies::pass::Pass;
use crate::bodies::pieces::supports_pieces;
use crate::bodies::source::MAX_TRUST;
use crate::bodies::window::Slot;
use crate::meter::Seconds;
use crate::tree::Result;
use crate::{MemoryClass, PeerId, Run};

/// The link has a long queue if so many replies in a row start this much later than a round trip.
const MIN_DELAYED_COUNT: usize = 2;
const MIN_QUEUE_DELAY: Seconds = 0.5;
/// The mode starts only if the head run takes this long at the total rate. Above that, no peer can
/// be in time unless the link carries more.
const RUN_TIMES: std::ops::Range<Seconds> = 4.0..40.0;
/// The least and the most time over which the rate of the link is measured.
const LINK_WINDOW: (Seconds, Seconds) = (1.5, 4.0);
/// The same for the sender, from the end of the following time, in which the queue drains.
const SENDER_WINDOW: (Seconds, Seconds) = (4.0, 8.0);
const DRAIN_TIME: Seconds = 2.0;
/// One loss halts a transfer for about two times the queue.
const MAX_SILENCE: Seconds = 5.0;
/// The sender must have this multiple of the link's rate: the second if it is late at its own.
/// At the third, the link has become faster.
const MIN_RATE_RATIOS: (f64, f64) = (0.5, 0.75);
const MAX_RATE_RATIO: f64 = 3.0;
/// The mode ends with the first run after this time, because one peer cannot show a faster link.
const MAX_DURATION: Seconds = 120.0;
/// After this many senders in a row have failed, it does not start for [`MAX_DURATION`].
const MAX_FAILURE_COUNT: usize = 2;
/// Requests for pieces that the sender has at a time.
const MAX_REQUEST_COUNT: usize = 2;
const SAMPLE_INTERVAL: Seconds = 0.25;

#[derive(Clone, Copy, Debug)]
struct Session {
    started_at: Seconds,
    link_rate: f64,
    sender: Option<PeerId>,
}

#[derive(Debug, Default)]
pub(in crate::bodies) struct SerialMode {
    /// Payload bytes in all, and that total at recent times.
    total_bytes: f64,
    samples: VecDeque<(Seconds, f64)>,
    received_at: Seconds,
    /// The latest replies that were delayed, and the time of the last.
    delayed: (usize, Seconds),
    session: Option<Session>,
    /// The senders that have failed in a row, and when.
    failures: Vec<(Option<PeerId>, Seconds)>,
}

impl SerialMode {
    /// Records payload `bytes`. `queue_delay` is that of a reply that they start on an idle connection.
    pub(in crate::bodies) fn add_bytes(
        &mut self,
        now: Seconds,
        bytes: f64,
        queue_delay: Option<Seconds>,
    ) {
        if self.samples.back().is_none_or(|(time, _)| now - time >= SAMPLE_INTERVAL) {
            self.samples.retain(|(time, _)| now - time <= SENDER_WINDOW.1);
            self.samples.push_back((now, self.total_bytes));
        }
        (self.total_bytes, self.received_at) = (self.total_bytes + bytes, now);
        if let Some(delay) = queue_delay {
            self.delayed = (if delay > MIN_QUEUE_DELAY { self.delayed.0 + 1 } else { 0 }, now);
        }
    }

    /// Returns the rate in `window`, without the bytes before `start`.
    fn measure_rate(
        &self,
        now: Seconds,
        start: Seconds,
        window: (Seconds, Seconds),
    ) -> Option<f64> {
        let start = start.max(now - window.1);
        let (time, bytes) = self.samples.iter().find(|(time, _)| *time >= start)?;
        (now - time >= window.0).then(|| (self.total_bytes - bytes) / (now - time))
    }

    /// Starts a session if several peers share a slow link with a long queue.
    fn try_start(&mut self, pass: &Pass, length: f64) -> Option<Session> {
        let now = pass.now();
        if self.failures.last().is_some_and(|(_, time)| now - time > MAX_DURATION) {
            self.failures.clear();
        }
        let is_queued = self.delayed.0 >= MIN_DELAYED_COUNT && now - self.delayed.1 < LINK_WINDOW.1;
        if !is_queued || self.failures.len() >= MAX_FAILURE_COUNT {
            return None;
        }
        let link_rate = self.measure_rate(now, 0.0, LINK_WINDOW)?;
        let senders = pass.context.peers.values().filter(|peer| peer.link().has_body_request());
        // On a fast link, other peers may have just begun to deliver.
        let is_slow = length > RUN_TIMES.start * pass.congestion.get_current_rate(now);
        (is_slow && RUN_TIMES.contains(&(length / link_rate)) && senders.count() > 1).then(|| {
            tracing::debug!(now, link_rate, "fetching from one peer at a time");
            Session { started_at: now, link_rate, sender: None }
        })
    }

    fn end_session(&mut self, now: Seconds, has_failed: bool) {
        let Some(session) = self.session.take() else { return };
        tracing::debug!(now, has_failed, "fetching from several peers again");
        self.delayed.0 = 0;
        match has_failed {
            true => self.failures.push((session.sender, now)),
            false => self.failures.clear(),
        }
    }

    /// Prefers a peer that has proved itself, and then the one that has sent most of its reply.
    fn select_sender(&self, pass: &Pass, run: Run) -> Option<PeerId> {
        let candidates = pass.iter_peers().filter_map(|(id, peer, source)| {
            let received = match find_head_bytes(pass, id, run) {
                _ if !peer.link().has_body_request() => 0,
                Some(bytes @ 1..) if peer.link().has_recent_payload(pass.now()) => bytes,
                _ => return None,
            };
            let trust = source.record.trust;
            (peer.has_run(run) && self.failures.iter().all(|it| it.0 != Some(id)))
                .then_some(((trust == MAX_TRUST, received, trust, source.draw.to_bits()), id))
        });
        candidates.max().map(|(_, id)| id)
    }
}

/// Returns the received bytes of the first reply of the peer `id`, if that is for `run`.
fn find_head_bytes(pass: &Pass, id: PeerId, run: Run) -> Option<usize> {
    let (peer, source) = pass.get_peer(id);
    let mut replies = peer.link().iter_body_replies();
    let (request, received) = replies.next()?;
    (source.requests.get(&request)?.height == run.first_height).then_some(received)
}

/// Requests the missing parts of the run at `height` from `sender`. Returns whether it has any request for it.
fn request_run(pass: &mut Pass, sender: PeerId, height: u64) -> Result<bool> {
    loop {
        let (peer, source) = pass.get_peer(sender);
        let slots = || pass.window().iter_heights(height..height + 1);
        let is_requested = |slot: &&Slot| slot.find_attempt(sender).is_some();
        let count = source.requests.values().filter(|key| key.height == height).count();
        let uses_pieces = supports_pieces(peer)
            && slots().any(|slot| slot.part().is_some())
            && slots().filter(is_requested).all(|slot| slot.part().is_some());
        let next = slots().find(|slot| {
            slot.part().is_some() == uses_pieces
                && !slot.is_verified
                && pass.is_available(sender, slot)
        });
        let class = if count == 0 { MemoryClass::Head } else { MemoryClass::Body };
        match next.map(Slot::key).filter(|_| count < MAX_REQUEST_COUNT) {
            Some(key) if pass.request(sender, key, class)? => {}
            _ => return Ok(count > 0),
        }
    }
}

/// Cancels every request but those for `run` from `sender`. Returns the connections to close.
fn cancel_other_requests(
    pass: &mut Pass,
    sender: Option<PeerId>,
    run: Run,
) -> Vec<(PeerId, Reconnect)> {
    let (mut cancels, mut reconnects) = (Vec::new(), Vec::new());
    for (id, peer, source) in pass.iter_peers() {
        let is_sender = sender == Some(id);
        if !is_sender && peer.link().has_body_request() {
            reconnects.push((id, Reconnect::Congestion));
        }
        // Without a cancel message, the sender's later replies arrive anyway.
        let keeps_later_runs = !peer.capabilities().answers_every_request;
        for (request, _) in peer.link().iter_body_replies() {
            let Some(key) = source.requests.get(&request) else { continue };
            if !is_sender || !(keeps_later_runs || key.height == run.first_height) {
                cancels.push((id, request));
            }
        }
    }
    cancels.into_iter().for_each(|(id, request)| pass.cancel(id, request));
    reconnects
}

impl HeadMonitor {
    /// Runs a whole scheduling pass if the serial mode applies, and returns the connections to close.
    pub(in crate::bodies) fn advance_serially(
        &mut self,
        pass: &mut Pass,
        is_allowed: bool,
    ) -> Result<Option<Vec<(PeerId, Reconnect)>>> {
        let now = pass.now();
        if !is_allowed {
            self.serial.end_session(now, false);
            return Ok(None);
        }
        let session = self.serial.session.or_else(|| self.serial.try_start(pass, self.length));
        let Some(mut session) = session else { return Ok(None) };
        let previous_height = self.height;
        self.update_targets(pass);
        let head = find_head(pass).filter(|it| it.run.first_height <= pass.context.commit_limit);
        let is_expired = now - session.started_at > MAX_DURATION && self.height != previous_height;
        let start = session.started_at + DRAIN_TIME;
        let rate = self.serial.measure_rate(now, start, SENDER_WINDOW);
        let is_faster = rate.is_some_and(|rate| rate > MAX_RATE_RATIO * session.link_rate);
        let Some((run, is_verified)) =
            head.filter(|_| !is_expired && !is_faster).map(|it| (it.run, it.is_verified))
        else {
            self.serial.end_session(now, false);
            return Ok(None);
        };
        (self.serial.session, self.delay) = (Some(session), 0.0);
        if is_verified {
            return Ok(Some(Vec::new()));
        }
        let is_usable = |id: &PeerId| {
            pass.context.peers.get(id).is_some_and(|peer| {
                peer.has_run(run)
                    && (!peer.link().has_body_request()
                        || find_head_bytes(pass, *id, run).is_some())
            })
        };
        session.sender =
            session.sender.filter(is_usable).or_else(|| self.serial.select_sender(pass, run));
        self.serial.session = Some(session);
        let is_slow = rate.is_some_and(|rate| {
            let is_late = self.length > MAX_GAP * rate;
            rate < session.link_rate * if is_late { MIN_RATE_RATIOS.1 } else { MIN_RATE_RATIOS.0 }
        });
        let is_silent = now - self.serial.received_at.max(session.started_at) > MAX_SILENCE;
        if is_slow || is_silent {
            self.serial.end_session(now, true);
            if !is_silent || self.serial.failures.len() >= MAX_FAILURE_COUNT {
                return Ok(None);
            }
            // A silence says nothing against the mode, and the queue is empty for another sender.
            session = Session {
                started_at: now,
                sender: self.serial.select_sender(pass, run),
                ..session
            };
            self.serial.session = Some(session);
        }
        let reconnects = cancel_other_requests(pass, session.sender, run);
        if let Some(sender) = session.sender {
            if !request_run(pass, sender, run.first_height)? {
                self.serial.end_session(now, true);
            }
            let requests = pass.transfers.sources[&sender].requests.keys();
            if let Some(peer) = pass.context.peers.get_mut(&sender) {
                requests.for_each(|request| peer.link_mut().extend_timeout(*request));
            }
        }
        Ok(Some(reconnects))
    }
}
