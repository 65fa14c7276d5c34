//! Estimates when the outstanding replies arrive.

use super::{Link, MAX_RETRANSMISSION_TIME, PROGRESS_INTERVAL, Pending};
use crate::RequestId;
use crate::meter::Seconds;
use crate::wire::PayloadKind;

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

impl Link {
    /// Time until the reply to `id` is complete; 0 if it already is.
    pub(crate) fn estimate_arrival(&self, now: Seconds, id: RequestId) -> Seconds {
        let index = self.queue.iter().position(|pending| pending.id == id);
        index.and_then(|index| self.iter_arrivals(now).nth(index)).unwrap_or(0.0)
    }

    /// The outstanding replies in order. One is withheld if it is [`super::MAX_START_DELAY`] late, and not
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
