//! What the replies of one connection earn and cost its peer's waste account.

use super::{Link, MAX_START_DELAY, Pending};
use crate::RequestId;
use crate::meter::Seconds;
use crate::wire::PayloadKind;

/// A reply has been broken off once its rate falls to this fraction of its mean.
const BROKEN_RATE_RATIO: f64 = 0.2;

/// What a peer's account is credited and charged with.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(in crate::peers) struct Usage {
    /// Bytes of complete body replies that were still needed.
    pub(in crate::peers) delivered_bytes: usize,
    /// Bytes of replies that the peer broke off, repeated, or sent after it had failed to.
    pub(in crate::peers) wasted_bytes: usize,
    /// The longest part of a body reply that it failed to send. Requests that fail together count
    /// once, because one silence fails them all.
    pub(in crate::peers) withheld_bytes: usize,
}

impl Usage {
    pub(super) fn add_failure(&mut self, pending: &Pending) {
        self.wasted_bytes += pending.received;
        if pending.kind == Some(PayloadKind::Bodies) {
            self.withheld_bytes = self.withheld_bytes.max(pending.get_remaining_length() as usize);
        }
    }
}

impl Link {
    /// Charges for `wasted_bytes` of headers now, and for `duplicate_bytes` if the peer disconnects.
    pub(crate) fn charge_headers(&mut self, wasted_bytes: usize, duplicate_bytes: usize) {
        self.usage.wasted_bytes += wasted_bytes;
        self.duplicate_header_bytes = self.duplicate_header_bytes.max(duplicate_bytes);
    }

    /// Records that the node closes the connection, which is like a cancel.
    pub(in crate::peers) fn cancel_first_reply(&mut self) {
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
    pub(in crate::peers) fn update_lateness(&mut self, now: Seconds) {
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

    pub(in crate::peers) fn take_usage(&mut self) -> Usage {
        std::mem::take(&mut self.usage)
    }

    pub(super) fn mark_cancelled(&mut self, index: usize) {
        let Some(pending) = self.queue.get_mut(index) else { return };
        if !std::mem::replace(&mut pending.is_cancelled, true) && pending.id <= self.last_late_id {
            self.last_failed_id = self.last_failed_id.max(pending.id);
            self.usage.add_failure(pending);
        }
    }
}
