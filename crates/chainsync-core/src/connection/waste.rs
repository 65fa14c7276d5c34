//! Counts the input of one connection that is no requested reply, and reports it in batches.

use crate::{Event, PeerId, WasteKind};

/// A shorter item costs as much CPU time as one of this length.
const MIN_ITEM_BYTES: usize = 32;
/// Bytes per report. Fewer cause more events; more are free on each new connection.
const REPORT_BYTES: usize = 1024;
/// A reply pays for one byte of its request with this many of its own. TCP's acknowledgements take
/// about as much of the downlink.
const REPLY_BYTES_PER_REQUEST_BYTE: usize = 64;

#[derive(Debug, Default)]
pub(super) struct WasteCounter {
    unrequested_bytes: usize,
    unpaid_request_bytes: usize,
    /// The peer's unanswered requests, and their total length.
    queued_count: usize,
    queued_bytes: usize,
}

impl WasteCounter {
    /// Counts an item of `length` bytes that nothing asked for.
    pub(super) fn add_item(&mut self, length: usize) {
        self.unrequested_bytes += length.max(MIN_ITEM_BYTES);
    }

    /// Counts a request of `length` bytes, which [`WasteCounter::finish_request`] charges.
    pub(super) fn add_request(&mut self, length: usize) {
        self.queued_count += 1;
        self.queued_bytes += length;
    }

    /// Ends a request, whose reply had `payload_length` bytes if it had a payload.
    pub(super) fn finish_request(&mut self, payload_length: Option<usize>) {
        let length = self.queued_bytes / self.queued_count.max(1);
        self.queued_count = self.queued_count.saturating_sub(1);
        self.queued_bytes -= length;
        match payload_length {
            Some(reply_length) => {
                self.unpaid_request_bytes +=
                    length.saturating_sub(reply_length / REPLY_BYTES_PER_REQUEST_BYTE);
            }
            None => self.add_item(length),
        }
    }

    pub(super) fn poll_report(&mut self, peer: PeerId) -> Option<Event> {
        let counters = [
            (WasteKind::Unrequested, &mut self.unrequested_bytes),
            (WasteKind::Requests, &mut self.unpaid_request_bytes),
        ];
        let (kind, bytes) = counters.into_iter().find(|(_, bytes)| **bytes >= REPORT_BYTES)?;
        Some(Event::Waste { peer, kind, bytes: std::mem::take(bytes) })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the report after 100 requests of 60 bytes, each with the same reply.
    fn serve_requests(payload_length: Option<usize>) -> Option<(WasteKind, usize)> {
        let mut counter = WasteCounter::default();
        (0..100).for_each(|_| counter.add_request(60));
        (0..100).for_each(|_| counter.finish_request(payload_length));
        match counter.poll_report(PeerId(1))? {
            Event::Waste { kind, bytes, .. } => Some((kind, bytes)),
            event => panic!("report is {event:?}, expected waste"),
        }
    }

    #[test]
    fn request_is_free_only_if_its_reply_is_much_longer() {
        assert_eq!(serve_requests(Some(4000)), None);
        assert_eq!(serve_requests(Some(640)), Some((WasteKind::Requests, 5000)));
        assert_eq!(serve_requests(None), Some((WasteKind::Unrequested, 6000)));
    }
}
