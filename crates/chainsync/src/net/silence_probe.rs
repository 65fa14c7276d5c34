//! Tells a peer that leaves a header request unanswered from a connection that delivers nothing.
//!
//! A pong cannot overtake a lost segment, so it shows that TCP is not waiting to retransmit.

use std::time::Duration;

/// The silence before a ping, and the time for its pong. Both fit in the silence that ends a hold.
const PROBE_INTERVAL: Duration = Duration::from_secs(1);

#[derive(Debug, PartialEq, Eq)]
pub(super) enum ProbeStep {
    Ping,
    Report,
}

#[derive(Debug, Default)]
pub(super) struct SilenceProbe {
    /// The last input, or the request that started the wait.
    active_at: Duration,
    check_at: Option<Duration>,
    has_pinged: bool,
}

impl SilenceProbe {
    /// The time at which [`SilenceProbe::poll_step`] is due.
    pub(super) fn check_at(&self) -> Option<Duration> {
        self.check_at
    }

    pub(super) fn record_request(&mut self, now: Duration) {
        if self.check_at.is_none() {
            self.record_input(now);
            self.check_at = Some(now + PROBE_INTERVAL);
        }
    }

    pub(super) fn record_input(&mut self, now: Duration) {
        (self.active_at, self.has_pinged) = (now, false);
    }

    /// `awaits_headers` returns whether the peer still owes a header reply or a skeleton.
    pub(super) fn poll_step(
        &mut self,
        now: Duration,
        awaits_headers: impl FnOnce() -> bool,
    ) -> Option<ProbeStep> {
        self.check_at.take_if(|check_at| *check_at <= now).filter(|_| awaits_headers())?;
        let is_silent = now >= self.active_at + PROBE_INTERVAL;
        self.check_at = Some(if is_silent { now } else { self.active_at } + PROBE_INTERVAL);
        let has_pinged = std::mem::replace(&mut self.has_pinged, is_silent);
        is_silent.then_some(if has_pinged { ProbeStep::Report } else { ProbeStep::Ping })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_an_unanswered_ping_is_reported() {
        let mut probe = SilenceProbe::default();
        probe.record_request(Duration::ZERO);
        assert_eq!(probe.poll_step(PROBE_INTERVAL, || true), Some(ProbeStep::Ping));
        probe.record_input(PROBE_INTERVAL);
        let steps = [2, 3].map(|count| probe.poll_step(count * PROBE_INTERVAL, || true));
        assert_eq!(steps, [Some(ProbeStep::Ping), Some(ProbeStep::Report)]);
        assert_eq!((probe.poll_step(4 * PROBE_INTERVAL, || false), probe.check_at()), (None, None));
    }
}
