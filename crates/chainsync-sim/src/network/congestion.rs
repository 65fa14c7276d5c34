//! The TCP window: its limit, and slow start on a new connection and after an idle period.

use std::f64::consts::LN_2;
use std::time::Duration;

/// Ten segments.
const INITIAL_WINDOW: f64 = 14_480.0;
/// Linux's retransmission timeout is the round trip plus at least this many seconds.
const MIN_TIMEOUT_SECONDS: f64 = 0.2;
/// Keeps the growth within one step finite when the round trip is zero.
const MAX_ROUNDS_PER_STEP: f64 = 24.0;

/// Limits a flow to one window for each round trip. The window doubles in each round trip in
/// which it is the limit, and halves for each retransmission timeout of idle time.
#[derive(Debug)]
pub(super) struct CongestionWindow {
    length: f64,
    /// What the socket buffers and packet loss allow for one connection.
    max_length: f64,
    /// Subflows are modeled as one larger window.
    connection_count: f64,
    next_connection_count: Option<(f64, Duration)>,
    /// Bytes that are not yet acknowledged at `sent_at`.
    in_flight: f64,
    sent_at: Duration,
    /// The result of the last [`CongestionWindow::open_step`], and its part that needs no growth.
    allowance: f64,
    steady_allowance: f64,
}

impl CongestionWindow {
    pub(super) fn new(max_length: f64) -> Self {
        Self {
            length: INITIAL_WINDOW.min(max_length),
            max_length,
            connection_count: 1.0,
            next_connection_count: None,
            in_flight: 0.0,
            sent_at: Duration::ZERO,
            allowance: 0.0,
            steady_allowance: 0.0,
        }
    }

    pub(super) fn set_connection_count(&mut self, count: f64, ready_at: Duration) {
        self.next_connection_count = Some((count, ready_at));
    }

    /// Returns the bytes that may be sent in the step that ends at `now`.
    pub(super) fn open_step(&mut self, now: Duration, step: Duration, round_trip: Duration) -> f64 {
        let round_trip = round_trip.as_secs_f64().max(step.as_secs_f64() / MAX_ROUNDS_PER_STEP);
        let idle_seconds = now.saturating_sub(self.sent_at + step).as_secs_f64();
        if idle_seconds > 0.0 {
            let timeout_count = (idle_seconds / (round_trip + MIN_TIMEOUT_SECONDS)).floor();
            self.in_flight = (self.in_flight - self.length * idle_seconds / round_trip).max(0.0);
            self.length = (self.length / timeout_count.exp2()).max(INITIAL_WINDOW);
        }
        if let Some((count, _)) = self.next_connection_count.take_if(|(_, time)| *time <= now) {
            self.connection_count = count;
        }
        let max_length = self.max_length * self.connection_count;
        self.length = self.length.min(max_length);
        self.in_flight = self.in_flight.min(self.length);
        self.sent_at = now;
        let (round_count, room) = (step.as_secs_f64() / round_trip, self.length - self.in_flight);
        self.steady_allowance = room + self.length * round_count;
        let growing_allowance = self.length * (round_count.exp2() - 1.0) / LN_2;
        self.allowance = room + growing_allowance.min(max_length * round_count);
        self.allowance
    }

    pub(super) fn allowance(&self) -> f64 {
        self.allowance
    }

    /// Records the bytes that were sent in the open step.
    pub(super) fn close_step(&mut self, sent_bytes: f64) {
        let excess = sent_bytes - self.steady_allowance;
        if excess > 0.0 {
            let room = self.length - self.in_flight;
            self.length += (sent_bytes - room) * LN_2;
        }
        self.in_flight = (self.length + excess).clamp(0.0, self.length);
    }
}
