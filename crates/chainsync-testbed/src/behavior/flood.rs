//! The output of the `flood`, `spam` and `announce` behaviors.
//!
//! A node closes a connection at the first malformed byte, so one mixed stream would test little.
//! Successive connections therefore use different attacks.

use std::time::Duration;

use chainsync_core::RequestId;
use chainsync_core::wire::{
    BlockReference, MAX_HAVE_RANGES, MAX_HEADER_COUNT, MAX_PIPELINED_REQUESTS, Message,
};

use super::output::{Content, Output, Payload};
use super::view::View;
use crate::chain::random::derive_seed;

const PING_BATCH_LENGTH: usize = 1024;
/// The length of a ping in the Bitcoin protocol, and of one range of a `Have` message.
const BITCOIN_PING_LENGTH: u64 = 32;
const HAVE_RANGE_LENGTH: u64 = 16;
/// An `announce` peer sends at least ten messages a second, which keeps its rate steady.
const ANNOUNCEMENTS_PER_SECOND: u64 = 10;
const RANDOM_BYTES_LENGTH: usize = 64 * 1024;
/// Well-formed outputs that [`Attack::Mixed`] sends before it turns to malformed ones.
const MIXED_OUTPUT_COUNT: u64 = 4096;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Attack {
    /// Unrequested bodies, headers, announcements, pings and requests in turn; then malformed data.
    Mixed,
    /// As many requests as the protocol allows, then pings. No reply is read.
    UnreadRequests,
    /// Unrequested bodies only.
    Bodies,
    /// Pings only, whose replies are not read.
    Pings,
    /// An oversized frame.
    OversizedFrame,
    /// Random bytes.
    RandomBytes,
}

const ATTACKS: [Attack; 6] = [
    Attack::Mixed,
    Attack::UnreadRequests,
    Attack::Bodies,
    Attack::Pings,
    Attack::OversizedFrame,
    Attack::RandomBytes,
];

/// The endless output of one flooding connection.
#[derive(Debug)]
pub(super) struct Flood {
    attack: Attack,
    seed: u64,
    output_count: u64,
    announce_at: Duration,
}

impl Flood {
    pub(super) fn new(seed: u64, session_index: u64) -> Self {
        let attack = ATTACKS[(session_index % ATTACKS.len() as u64) as usize];
        Self { attack, seed, output_count: 0, announce_at: Duration::ZERO }
    }

    /// Returns the index of the next output, and a height for it.
    fn draw_output(&mut self, view: &View<'_>) -> (u64, u64) {
        let index = self.output_count;
        self.output_count += 1;
        // Squaring favors the low heights that a syncing node already holds.
        let fraction = (derive_seed(self.seed, index) % 1024) as f64 / 1024.0;
        (index, (1 + (fraction.powi(2) * view.tip_height as f64) as u64).min(view.tip_height))
    }

    /// Returns the time of the next output of [`Flood::poll_announcement`].
    pub(super) fn get_deadline(&self) -> Duration {
        self.announce_at
    }

    /// Sends `Have` messages at `bytes_per_second`, or pings in a protocol without them.
    pub(super) fn poll_announcement(
        &mut self,
        now: Duration,
        view: &View<'_>,
        bytes_per_second: u64,
        has_have_message: bool,
    ) -> Option<Output> {
        if now < self.announce_at {
            return None;
        }
        let item_length = if has_have_message { HAVE_RANGE_LENGTH } else { BITCOIN_PING_LENGTH };
        let count = (bytes_per_second / ANNOUNCEMENTS_PER_SECOND / item_length)
            .clamp(1, MAX_HAVE_RANGES as u64);
        let interval = Duration::from_secs(count * item_length).div_f64(bytes_per_second as f64);
        self.announce_at = self.announce_at.max(now.saturating_sub(interval)) + interval;
        Some(match has_have_message {
            true => Output::Message(create_announcement(self.draw_output(view).1, count as usize)),
            false => Output::Pings(count as usize),
        })
    }

    /// Creates an output that breaks no rule of the protocol, given the unanswered requests.
    pub(super) fn create_valid_output(
        &mut self,
        view: &View<'_>,
        unanswered_count: usize,
    ) -> Output {
        let (index, height) = self.draw_output(view);
        Output::Message(match index % 4 {
            0 if unanswered_count < MAX_PIPELINED_REQUESTS / 2 => {
                create_request(view, RequestId(index / 4), height)
            }
            1 => Message::Claim(view.create_claim()),
            2 => create_announcement(height, MAX_HAVE_RANGES),
            _ => return Output::Pings(PING_BATCH_LENGTH),
        })
    }

    pub(super) fn create_output(&mut self, view: &View<'_>) -> Output {
        let (index, height) = self.draw_output(view);
        let id = RequestId(index);
        let headers = height..(height + u64::from(MAX_HEADER_COUNT)).min(view.tip_height + 1);
        let create_payload = |content| Output::Payload(Payload::new(id, view.branch, content));
        let max_request_count = MAX_PIPELINED_REQUESTS as u64;
        match (self.attack, index % 6) {
            (Attack::OversizedFrame, _) if index == 0 => Output::OversizedFrame,
            (Attack::Mixed, _) if index == MIXED_OUTPUT_COUNT => Output::OversizedFrame,
            (Attack::Mixed, _) if index > MIXED_OUTPUT_COUNT => {
                Output::RandomBytes(RANDOM_BYTES_LENGTH)
            }
            (Attack::OversizedFrame | Attack::RandomBytes, _) => {
                Output::RandomBytes(RANDOM_BYTES_LENGTH)
            }
            (Attack::UnreadRequests, _) if index < max_request_count => {
                Output::Message(create_request(view, id, height))
            }
            (Attack::UnreadRequests | Attack::Pings, _) | (Attack::Mixed, 0) => {
                Output::Pings(PING_BATCH_LENGTH)
            }
            (Attack::Mixed, 1) => Output::Message(create_request(view, id, height)),
            (Attack::Mixed, 2) => Output::Message(Message::Claim(view.create_claim())),
            (Attack::Mixed, 3) => Output::Message(create_announcement(height, MAX_HAVE_RANGES)),
            (Attack::Mixed, 4) => create_payload(Content::Headers(headers)),
            (Attack::Mixed | Attack::Bodies, _) => create_payload(Content::Bodies(height..=height)),
        }
    }
}

fn create_announcement(first_height: u64, range_count: usize) -> Message {
    let heights = (first_height..).step_by(2).take(range_count);
    Message::Have(heights.map(|height| height..=height).collect())
}

fn create_request(view: &View<'_>, id: RequestId, height: u64) -> Message {
    let refer_to = |height| BlockReference::from(view.branch.get_id(height));
    if id.0 % 4 == 3 {
        let locator = vec![refer_to(height), refer_to(0)];
        Message::GetHeaders { id, locator, stop: None, max_count: MAX_HEADER_COUNT }
    } else {
        Message::GetBodies { id, last: refer_to(height), count: 1 }
    }
}
