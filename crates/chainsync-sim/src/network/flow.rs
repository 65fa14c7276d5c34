//! One direction of a connection: a byte stream with frame boundaries.

use std::collections::VecDeque;
use std::time::Duration;

use super::congestion::CongestionWindow;
use super::port::MIN_SEND_BUFFER;
use super::{ConnectionId, Content, Frame, HostId, Input, Port};

/// Interval between reports of a partial payload, as in the daemon.
const PROGRESS_INTERVAL: Duration = Duration::from_millis(20);
/// Absorbs rounding in stream offsets.
const OFFSET_TOLERANCE: f64 = 0.01;

#[derive(Debug)]
struct Segment {
    frame: Frame,
    start: f64,
    end: f64,
}

/// Bytes pass the source's uplink (`sent`) and any link between sites (`forwarded`), enter the
/// target's queue (`queued`), pass its downlink (`received`), and reach it `latency` later.
#[derive(Debug)]
pub(super) struct Flow {
    pub connection: ConnectionId,
    pub source: HostId,
    pub target: HostId,
    pub latency: Duration,
    pub rate_limit: f64,
    pub is_target_reading: bool,
    pub site_link: Option<usize>,
    pub window: CongestionWindow,
    /// Whether the flow is in the lists of its links.
    pub is_active: bool,
    pub sent: f64,
    pub forwarded: f64,
    pub queued: f64,
    pub received: f64,
    written: u64,
    write_limit: u64,
    segments: VecDeque<Segment>,
    last_arrival: Duration,
    next_progress: Duration,
}

/// What one call of [`Flow::receive`] delivered.
#[derive(Debug, Default)]
pub(super) struct Receipt {
    /// The bytes that belong to body payloads, complete or not.
    pub body_bytes: f64,
    pub header_bytes: f64,
    pub is_closed: bool,
}

impl Flow {
    pub(super) fn new(
        connection: ConnectionId,
        (source, target): (HostId, HostId),
        latency: Duration,
        established_at: Duration,
        max_window: f64,
    ) -> Self {
        Self {
            connection,
            source,
            target,
            latency,
            rate_limit: f64::INFINITY,
            is_target_reading: true,
            is_active: false,
            site_link: None,
            window: CongestionWindow::new(max_window),
            sent: 0.0,
            forwarded: 0.0,
            queued: 0.0,
            received: 0.0,
            written: 0,
            write_limit: MIN_SEND_BUFFER,
            segments: VecDeque::new(),
            last_arrival: established_at + latency,
            next_progress: Duration::ZERO,
        }
    }

    pub(super) fn is_empty(&self) -> bool {
        self.segments.is_empty()
    }

    pub(super) fn count_unsent_bytes(&self) -> f64 {
        (self.written as f64 - self.sent).max(0.0)
    }

    pub(super) fn push(&mut self, frame: Frame) {
        let start = self.written as f64;
        self.written += frame.compute_wire_length() as u64;
        self.segments.push_back(Segment { frame, start, end: self.written as f64 });
    }

    /// Delivers a small frame on an empty flow without waiting for the links.
    pub(super) fn deliver_directly(&mut self, now: Duration, frame: Frame, target: &mut Port) {
        self.written += frame.compute_wire_length() as u64;
        self.discard_queue();
        self.deliver(now, Input::Frame(frame), target);
    }

    pub(super) fn discard_queue(&mut self) {
        self.segments.clear();
        [self.sent, self.forwarded, self.queued, self.received] = [self.written as f64; 4];
    }

    fn deliver(&mut self, departure: Duration, input: Input, target: &mut Port) {
        self.last_arrival = self.last_arrival.max(departure + self.latency);
        target.inputs.push(self.last_arrival, (self.connection, input));
    }

    /// Tells a blocked sender that its send buffer, of `buffer_length` bytes, has room again.
    pub(super) fn notify_writable(&mut self, now: Duration, buffer_length: f64, source: &mut Port) {
        let limit = self.sent as u64 + MIN_SEND_BUFFER.max(buffer_length as u64);
        if self.written >= self.write_limit && limit > self.written {
            self.write_limit = limit;
            source.inputs.push(now, (self.connection, Input::Writable { limit }));
        }
    }

    /// Moves `bytes` through the downlink at `bytes_per_second`, during the step from `start` to
    /// `end`, and delivers the frames that they complete.
    pub(super) fn receive(
        &mut self,
        bytes: f64,
        bytes_per_second: f64,
        (start, end): (Duration, Duration),
        target: &mut Port,
    ) -> Receipt {
        let previous = self.received;
        self.received += bytes;
        let mut receipt = Receipt::default();
        let reach = self.received + OFFSET_TOLERANCE;
        let started = self.segments.iter().take_while(|segment| segment.start < self.received);
        for segment in started {
            let length = segment.end.min(self.received) - segment.start.max(previous);
            match segment.frame {
                Frame::Payload { content: Content::Headers(_), .. } => {
                    receipt.header_bytes += length;
                }
                Frame::Payload { .. } => receipt.body_bytes += length,
                _ => {}
            }
        }
        while let Some(segment) = self.segments.pop_front_if(|segment| segment.end <= reach) {
            let seconds = (segment.end - previous) / bytes_per_second;
            let delay = Duration::try_from_secs_f64(seconds).unwrap_or_default();
            let departure = start.saturating_add(delay).min(end);
            receipt.is_closed |= matches!(segment.frame, Frame::Close);
            self.deliver(departure, Input::Frame(segment.frame), target);
            self.next_progress = Duration::ZERO;
        }
        if let Some(&Segment { frame: Frame::Payload { ref content, .. }, start, .. }) =
            self.segments.front()
            && end >= self.next_progress
            && bytes > 0.0
            && self.received >= start + 1.0
        {
            let received = (self.received - start) as usize;
            let input = Input::Progress { received, content: content.clone() };
            self.next_progress = end + PROGRESS_INTERVAL;
            self.deliver(end, input, target);
        }
        receipt
    }
}
