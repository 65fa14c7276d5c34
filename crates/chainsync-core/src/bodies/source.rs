//! What the body scheduler knows about one peer besides its link.

use std::collections::BTreeMap;

use super::Failure;
use super::window::SlotKey;
use crate::meter::{DecayingMaximum, Seconds};
use crate::{MemoryClass, RequestId};

const LATENESS_HALF_LIFE: Seconds = 20.0;
const MAX_LATENESS: Seconds = 4.0;
const TIMEOUT_LATENESS: Seconds = 2.0;
const REFUSAL_LATENESS: Seconds = 0.3;
/// A busy server is not asked again for this long.
const BUSY_DELAY: Seconds = 0.2;
/// Refusing requests for this long costs a peer nothing, because honest servers get busy.
const REFUSAL_TOLERANCE: Seconds = 2.0;
/// At most this much of the time between two refusals counts. A peer that is asked rarely, and is
/// busy twice, has not refused for all the time in between.
const MAX_REFUSAL_INTERVAL: Seconds = 0.3;
/// A peer may have this multiple of its verified bytes in flight.
const CREDIT_GROWTH: f64 = 8.0;
/// A shorter reply, or none, earns as much credit as one of this length.
const MIN_CREDITED_LENGTH: f64 = 16_384.0;

/// A run from a peer that sends each block by itself fails as a whole if one is missing. So it has
/// at most this part of the blocks that the peer has delivered in a row.
const STREAK_DIVISOR: usize = 8;

/// How likely a peer is to finish a reply. Each delivery adds one, and a failure resets it.
pub(super) type Trust = i8;
/// Peers that have delivered this often in a row are equal, so that they duplicate nothing.
pub(super) const MAX_TRUST: Trust = 3;
/// One delivery after a failure leaves a peer below an unknown one.
const MIN_TRUST: Trust = -2;

/// A peer's failures. It outlives the connection, so that reconnecting gains a liar nothing.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct DeliveryRecord {
    /// Requests that failed since the last success.
    failure_count: u32,
    /// Whether any of its connections has delivered a body.
    pub(super) is_proven: bool,
    pub(super) trust: Trust,
    lateness: Option<DecayingMaximum>,
    /// Time for which it has refused every request, and the time of the last refusal.
    refusals: Option<(Seconds, Seconds)>,
    /// It gets no ordinary request before this time.
    resume_at: Seconds,
    /// When the head run was last requested from it without regard to its estimates.
    pub(super) tried_at: Option<Seconds>,
    /// When a slow reply from it was last cancelled, to leave its uplink to other members.
    pub(super) deferred_at: Option<Seconds>,
    /// The rate at which it last sent bodies, and that over the rate of a typical transfer at the time.
    pub(super) rate: Option<f64>,
    pub(super) rate_fraction: Option<f64>,
    /// Its rate when the link did not limit it, unless it has been faster since.
    pub(super) max_rate: Option<f64>,
}

#[derive(Debug, Default)]
pub(super) struct Source {
    /// The slot that each request asks for.
    pub(super) requests: BTreeMap<RequestId, SlotKey>,
    /// The number of further blocks in each request for a run, if the peer sends each by itself.
    pub(super) further_block_counts: BTreeMap<RequestId, usize>,
    /// Blocks that it has delivered since it last failed.
    pub(super) streak_count: usize,
    pub(super) record: DeliveryRecord,
    pub(super) requested_at: Option<Seconds>,
    /// Whether the scheduler has asked to replace its connection, which is not its fault.
    pub(super) is_replaced: bool,
    /// A random number that orders equal peers, so that no liar can make itself the first.
    pub(super) draw: f64,
    verified_bytes: f64,
}

impl Source {
    pub(super) fn new(record: DeliveryRecord, draw: f64) -> Self {
        Self { record, draw, ..Self::default() }
    }

    pub(super) fn has_delivered(&self) -> bool {
        self.verified_bytes > 0.0
    }

    pub(super) fn get_failure_count(&self) -> u32 {
        self.record.failure_count
    }

    /// Whether it has delivered a body, and has failed no request since.
    pub(super) fn is_reliable(&self) -> bool {
        self.has_delivered() && self.record.failure_count == 0
    }

    /// Records that it stopped a reply, or never started one.
    pub(super) fn reset_trust(&mut self) {
        (self.record.trust, self.streak_count) = (MIN_TRUST, 0);
    }

    /// Most blocks in a run, if it sends each by itself.
    pub(super) fn get_max_run_count(&self) -> usize {
        self.streak_count / STREAK_DIVISOR
    }

    pub(super) fn is_backing_off(&self, now: Seconds) -> bool {
        now < self.record.resume_at
    }

    /// Time beyond [`REFUSAL_TOLERANCE`] for which it has refused every request.
    pub(super) fn get_refusal_time(&self) -> Seconds {
        self.record.refusals.map_or(0.0, |(duration, _)| (duration - REFUSAL_TOLERANCE).max(0.0))
    }

    /// Delay to add to every arrival estimate because of its record.
    pub(super) fn get_penalty(&self, now: Seconds) -> Seconds {
        self.record.lateness.map_or(0.0, |it| it.get_value(now))
            + self.get_refusal_time().min(MAX_LATENESS)
    }

    /// Most body bytes that it may have in flight, besides one request.
    pub(super) fn get_max_credit(&self) -> f64 {
        let is_failing = self.record.failure_count > 1 || self.get_refusal_time() > 0.0;
        if is_failing { 0.0 } else { CREDIT_GROWTH * self.verified_bytes.max(MIN_CREDITED_LENGTH) }
    }

    pub(super) fn get_memory_class(&self) -> MemoryClass {
        match (self.record.failure_count, self.record.is_proven) {
            (0 | 1, true) => MemoryClass::Body,
            (0 | 1, false) => MemoryClass::UnprovenBody,
            _ => MemoryClass::SuspectBody,
        }
    }

    pub(super) fn add_delivery(&mut self, length: f64) {
        self.verified_bytes += length.max(MIN_CREDITED_LENGTH);
        if self.record.failure_count > 0 {
            self.record.resume_at = 0.0;
        }
        (self.record.failure_count, self.record.refusals) = (0, None);
        (self.record.is_proven, self.record.tried_at) = (true, None);
        self.record.trust = MAX_TRUST.min(self.record.trust + 1);
    }

    pub(super) fn add_lateness(&mut self, now: Seconds, lateness: Seconds) {
        let maximum = self
            .record
            .lateness
            .get_or_insert(DecayingMaximum::new(LATENESS_HALF_LIFE / std::f64::consts::LN_2));
        maximum.add(now, lateness.min(MAX_LATENESS));
    }

    pub(super) fn add_failure(&mut self, now: Seconds, failure: Failure) {
        self.streak_count = 0;
        if failure != Failure::Timeout {
            let (duration, refused_at) = self.record.refusals.unwrap_or((0.0, now));
            let duration = duration + (now - refused_at).min(MAX_REFUSAL_INTERVAL);
            self.record.refusals = Some((duration, now));
        }
        self.record.trust =
            if failure == Failure::Busy { MIN_TRUST.max(self.record.trust - 1) } else { MIN_TRUST };
        match failure {
            Failure::Busy => self.record.resume_at = now + BUSY_DELAY,
            Failure::Missing => self.start_backoff(now, REFUSAL_LATENESS),
            Failure::Timeout => self.start_backoff(now, TIMEOUT_LATENESS),
        }
    }

    /// Counts one failure for all requests that fail together. The first costs no credit, because
    /// a peer that withholds a few blocks is still useful.
    pub(super) fn start_backoff(&mut self, now: Seconds, lateness: Seconds) {
        let record = &mut self.record;
        if record.resume_at < now {
            let exponent = if record.is_proven {
                record.failure_count.min(8)
            } else {
                (2 * record.failure_count).min(10)
            };
            let factor = if record.failure_count == 0 { 0 } else { 1 << exponent };
            record.resume_at = now + 0.05 * f64::from(factor);
            record.failure_count += 1;
        }
        self.add_lateness(now, lateness);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn requests_that_fail_together_count_once_and_add_no_lateness_twice() {
        let mut source = Source::default();
        (0..100).for_each(|_| source.add_failure(1.0, Failure::Missing));
        assert_eq!((source.get_failure_count(), source.get_penalty(1.0)), (1, REFUSAL_LATENESS));
        assert_eq!(source.get_penalty(1.0 + LATENESS_HALF_LIFE), REFUSAL_LATENESS / 2.0);
    }

    #[test]
    fn busy_replies_cost_credit_only_if_they_go_on() {
        let mut source = Source::default();
        source.add_delivery(1e6);
        [1.0, 60.0].into_iter().for_each(|now| source.add_failure(now, Failure::Busy));
        assert_eq!((source.get_max_credit(), source.get_penalty(60.0)), (8e6, 0.0));
        (0..20).for_each(|index| source.add_failure(61.0 + 0.2 * f64::from(index), Failure::Busy));
        assert_eq!(source.get_max_credit(), 0.0);
    }

    #[test]
    fn backoff_survives_a_reconnect_and_ends_with_a_delivery() {
        let mut source = Source::default();
        [1.0, 2.0, 3.0].into_iter().for_each(|now| source.add_failure(now, Failure::Timeout));
        let mut source = Source::new(source.record, 0.0);
        assert!(source.is_backing_off(3.5));
        assert_eq!(source.get_memory_class(), MemoryClass::SuspectBody);
        source.add_delivery(1.0);
        assert!(!source.is_backing_off(3.5));
    }
}
