//! The replies that a `late-reply` peer withholds until the node has given them up.

use std::collections::VecDeque;
use std::time::Duration;

use chainsync_core::RequestId;

use super::output::Payload;

/// Without a cancel, a reply is sent after this delay, which exceeds the node's first timeout.
const REPLY_DELAY: Duration = Duration::from_secs(3);

/// The withheld replies of one connection, each with its due time, in ascending order.
#[derive(Debug, Default)]
pub(super) struct LateReplies(VecDeque<(Duration, Payload)>);

impl LateReplies {
    pub(super) fn withhold_reply(&mut self, now: Duration, payload: Payload) {
        self.0.push_back((now + REPLY_DELAY, payload));
    }

    /// Makes the reply to `id` due at once.
    pub(super) fn handle_cancel(&mut self, id: RequestId) {
        let index = self.0.iter().position(|(_, payload)| payload.id == id);
        if let Some((_, payload)) = index.and_then(|index| self.0.remove(index)) {
            self.0.push_front((Duration::ZERO, payload));
        }
    }

    pub(super) fn get_deadline(&self) -> Option<Duration> {
        self.0.front().map(|(due_at, _)| *due_at)
    }

    pub(super) fn poll_reply(&mut self, now: Duration) -> Option<Payload> {
        self.0.pop_front_if(|(due_at, _)| *due_at <= now).map(|(_, payload)| payload)
    }
}
