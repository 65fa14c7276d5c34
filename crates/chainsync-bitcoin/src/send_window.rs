//! Keeps the blocks that a full node has yet to process within its receive buffer.
//!
//! A full node stops polling a socket whose unprocessed messages exceed `-maxreceivebuffer`. With
//! no other peer to wake it, it resumes only 50 ms later, and validation idles meanwhile. It handles
//! messages in order, so a pong acknowledges every block before its ping. See `journal/sidecar.md`.

/// Just below the default of `-maxreceivebuffer`.
const WINDOW_BYTES: u64 = 4_900_000;
/// Block bytes between two pings while the window is open.
const PING_INTERVAL_BYTES: u64 = 256 * 1024;
/// A full node has at most this many block requests open. Another client's pong may be stuck behind
/// requests that are not decoded yet.
const MAX_REQUEST_COUNT: usize = 16;

/// Offsets in the block bytes of one connection. A ping's nonce is its offset.
#[derive(Debug, Default)]
pub(crate) struct SendWindow {
    sent: u64,
    last_block_start: u64,
    pinged: u64,
    acknowledged: u64,
}

impl SendWindow {
    /// Whether a block of `length` bytes may be sent while `request_count` requests are open. It
    /// always may follow the block that is being processed, and a client that has answered no ping
    /// is not limited.
    pub(crate) fn is_open(&self, length: usize, request_count: usize) -> bool {
        self.acknowledged == 0
            || request_count > MAX_REQUEST_COUNT
            || self.acknowledged >= self.last_block_start
            || self.sent + length as u64 <= self.acknowledged + WINDOW_BYTES
    }

    /// Returns the nonce of the ping that is due before the next block.
    pub(crate) fn take_ping(&mut self, is_open: bool) -> Option<u64> {
        let interval = if is_open { PING_INTERVAL_BYTES } else { 1 };
        (self.sent >= self.pinged + interval).then(|| {
            self.pinged = self.sent;
            self.sent
        })
    }

    pub(crate) fn record_block(&mut self, length: usize) {
        (self.last_block_start, self.sent) = (self.sent, self.sent + length as u64);
    }

    pub(crate) fn handle_pong(&mut self, nonce: u64) {
        self.acknowledged = nonce.clamp(self.acknowledged, self.pinged);
    }
}
