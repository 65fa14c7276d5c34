//! Counts the input of one connection that is no requested reply, and reports it in batches.

use crate::wire::Message;
use crate::{Event, PeerId, WasteKind};

/// A shorter item costs as much CPU time as one of this length.
const MIN_ITEM_BYTES: usize = 32;
/// Bytes per report. Fewer cause more events; more are free on each new connection.
const REPORT_BYTES: usize = 1024;
/// A reply pays for one byte of its request with this many of its own. TCP's acknowledgements take
/// about as much of the downlink.
const REPLY_BYTES_PER_REQUEST_BYTE: usize = 64;
/// Covers the frame and the fixed fields of each message that may be free, in every protocol.
const MAX_FRAMING_BYTES: usize = 64;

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

    /// A message that is useful may be free, but never the bytes after its last field. Counts those
    /// among its `length`, and returns the length of the others.
    pub(super) fn charge_padding(&mut self, message: &Message, length: usize) -> usize {
        let content_bytes = match message {
            Message::Transaction(message) => message.count_content_bytes(),
            Message::BodyLengths { lengths, .. } => size_of_val(&lengths[..]),
            Message::Skeleton { hashes, .. } => size_of_val(&hashes[..]),
            Message::NotFound(_) | Message::Busy(_) | Message::Compressed { .. } => 0,
            // All other kinds are charged by their whole length.
            _ => return length,
        };
        let unpadded_length = length.min(MAX_FRAMING_BYTES + content_bytes);
        self.unrequested_bytes += length - unpadded_length;
        unpadded_length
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

    /// Bug 4101.
    #[test]
    fn padding_of_every_message_that_may_be_free_is_charged() {
        use crate::wire::TransactionMessage::{Announce, Part, Request, Route};
        let id = crate::RequestId(1);
        for (message, content_bytes) in [
            (Message::Transaction(Route { hop_count: None, min_fee_rate: 0 }), 0),
            (Message::Transaction(Request([0; 32])), 0),
            (Message::Transaction(Announce(vec![[0; 32]; 100])), 3200),
            (Message::Transaction(Part { bytes: vec![0; 5000], is_last: true }), 5000),
            (Message::BodyLengths { id, lengths: vec![0; 1000] }, 4000),
            (Message::Skeleton { id, base_height: 0, hashes: vec![Default::default(); 99] }, 3168),
            (Message::Compressed { id, expanded_length: 1 }, 0),
            (Message::NotFound(id), 0),
            (Message::Busy(id), 0),
        ] {
            let (mut counter, length) = (WasteCounter::default(), 64 + content_bytes);
            assert_eq!(counter.charge_padding(&message, length), length);
            assert_eq!(counter.charge_padding(&message, length + 9000), length);
            assert_eq!(counter.unrequested_bytes, 9000, "{message:?}");
        }
    }

    #[test]
    fn request_is_free_only_if_its_reply_is_much_longer() {
        assert_eq!(serve_requests(Some(4000)), None);
        assert_eq!(serve_requests(Some(640)), Some((WasteKind::Requests, 5000)));
        assert_eq!(serve_requests(None), Some((WasteKind::Unrequested, 6000)));
    }
}
