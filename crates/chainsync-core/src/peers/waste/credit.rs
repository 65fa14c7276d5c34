//! The control traffic that an honest peer must send, and that is therefore no waste.

use std::time::Duration;

use crate::TokenBucket;
use crate::meter::Seconds;
use crate::peers::MAX_FOLLOWER_LAG;
use crate::wire::Message;

/// Bytes per second of signers' statements: what a node relays to a non-member, with its framing.
const STATEMENT_RATE: f64 = 1200.0;
/// A peer answers each claim of this node with its own announcements.
const CLAIM_BYTES: f64 = 256.0;
/// To follow a new tip, it also requests a skeleton and headers, each with a locator.
const TIP_BYTES: f64 = 2560.0;
/// Bounds the burst that a peer can save for.
const MAX_BYTES: f64 = 8192.0;

/// The bytes that one connection may send at no charge.
#[derive(Debug)]
pub(crate) struct ControlCredit {
    bytes: f64,
    statements: TokenBucket,
    /// The height in the last claim that the peer was sent.
    claimed_height: u64,
}

impl Default for ControlCredit {
    fn default() -> Self {
        let statements = TokenBucket::new(STATEMENT_RATE, MAX_BYTES);
        Self { bytes: 0.0, statements, claimed_height: 0 }
    }
}

impl ControlCredit {
    /// Credits input that this node has asked for.
    pub(crate) fn add_bytes(&mut self, bytes: f64) {
        self.bytes = MAX_BYTES.min(self.bytes + bytes);
    }

    /// Credits the answer to `message`, which the peer is sent.
    pub(crate) fn record_output(&mut self, message: &Message) {
        let Message::Claim(claim) = message else { return };
        let previous_height = std::mem::replace(&mut self.claimed_height, claim.height);
        // The tip of a node that is syncing rises in larger steps.
        let is_new_tip =
            (1..=MAX_FOLLOWER_LAG).contains(&claim.height.saturating_sub(previous_height));
        self.add_bytes(CLAIM_BYTES + if is_new_tip { TIP_BYTES } else { 0.0 });
    }

    /// Credits a statement of `length` bytes that the peer has sent, within [`STATEMENT_RATE`].
    pub(crate) fn record_statement(&mut self, now: Seconds, length: usize) {
        let bytes = self.statements.refill(Duration::from_secs_f64(now)).min(length as f64);
        self.statements.charge(bytes);
        self.add_bytes(bytes);
    }

    /// Pays for as much of `bytes` as possible, and returns the rest.
    pub(super) fn spend_bytes(&mut self, bytes: f64) -> f64 {
        let paid = bytes.min(self.bytes);
        self.bytes -= paid;
        bytes - paid
    }
}
