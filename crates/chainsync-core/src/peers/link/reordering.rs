//! The pauses that subflows add to a connection, whose bytes are read in order.

use super::{Link, MAX_RETRANSMISSION_TIME};
use crate::meter::Seconds;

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
pub(super) const PAUSE_DECAY_TIME: Seconds = 30.0;

impl Link {
    /// Records the `busy_time` between two progress reports. Returns whether reordering explains it.
    pub(super) fn add_pause(&mut self, now: Seconds, busy_time: Seconds) -> bool {
        let is_reordering =
            self.has_subflows() && self.get_rate() * self.round_trip > MIN_OVERFLOWING_WINDOW;
        self.longest_pause.add(now, if is_reordering { busy_time } else { 0.0 });
        is_reordering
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
    pub(super) fn get_normal_pause(&self) -> Seconds {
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
}
