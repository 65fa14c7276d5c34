//! Turns one [`Output`] at a time into bytes.

use std::io::IoSlice;
use std::ops::Range;

use chainsync_core::wire::{Codec, Message, ProtocolKind};

use crate::behavior::{Content, Output, Payload, create_slow_frame};
use crate::chain::Rules;
use crate::chain::random::fill_random;

/// The frame that a connection is sending: a prefix, then a payload. A large body is derived one
/// part at a time, so that memory per connection does not depend on body length.
#[derive(Debug, Default)]
pub(super) struct Outbox {
    protocol: ProtocolKind,
    prefix: Vec<u8>,
    sent_prefix_length: usize,
    /// Keeps its length between frames, which saves zeroing it.
    part: Vec<u8>,
    unsent_part: Range<usize>,
    /// The offsets in the body that are not derived yet.
    underived: Range<usize>,
    payload: Option<Payload>,
    /// The sent part of a body payload: whole bodies, and bytes of the next one.
    sent_body_count: u64,
    body_offset: usize,
    garbage_count: u64,
}

impl Outbox {
    pub(super) fn new(protocol: ProtocolKind) -> Self {
        Self { protocol, ..Self::default() }
    }

    pub(super) fn is_empty(&self) -> bool {
        self.sent_prefix_length == self.prefix.len() && self.unsent_part.is_empty()
    }

    /// The payload of the latest frame.
    pub(super) fn payload(&self) -> Option<&Payload> {
        self.payload.as_ref()
    }

    /// Starts a frame of encoded bytes, which it takes from `bytes`. The outbox must be empty.
    pub(super) fn load_bytes(&mut self, bytes: &mut Vec<u8>) {
        self.clear_frame();
        self.prefix.append(bytes);
    }

    /// Starts the frame of `output`. The outbox must be empty.
    pub(super) fn load_output(&mut self, output: Output, rules: &Rules, codec: &mut dyn Codec) {
        self.clear_frame();
        match output {
            Output::Message(message) => codec.encode(&message, &mut self.prefix),
            Output::Payload(payload) => self.load_payload(payload, codec),
            Output::Pings(count) => (0..count).for_each(|_| codec.encode_ping(&mut self.prefix)),
            Output::OversizedFrame => {
                rules.encode_oversized_prefix(self.protocol, codec, &mut self.prefix)
            }
            Output::RandomBytes(length) => {
                self.garbage_count += 1;
                self.prefix.resize(length, 0);
                fill_random(self.garbage_count, 0, &mut self.prefix);
            }
        }
    }

    fn clear_frame(&mut self) {
        self.prefix.clear();
        self.sent_prefix_length = 0;
        self.payload = None;
        (self.sent_body_count, self.body_offset) = (0, 0);
    }

    fn load_payload(&mut self, payload: Payload, codec: &mut dyn Codec) {
        let mut length = payload.compute_length();
        let frame = payload
            .is_slow_frame
            .then(|| {
                self.part.clear();
                payload.append_bytes(&mut self.part);
                create_slow_frame(&self.part)
            })
            .flatten();
        if frame.is_some() {
            let expanded_length = length as u32;
            codec
                .encode(&Message::Compressed { id: payload.id, expanded_length }, &mut self.prefix);
        }
        if let Some(table) = payload.create_length_table() {
            codec.encode(&table, &mut self.prefix);
        }
        match &payload.content {
            Content::Bodies(heights)
                if heights.start() == heights.end()
                    && self.protocol == ProtocolKind::Chain
                    && frame.is_none()
                    && payload.corrupt_height.is_none()
                    && payload.truncated_length.is_none() =>
            {
                let height = *heights.start();
                payload.branch.encode_body_prefix(codec, payload.id, height, &mut self.prefix);
                self.underived = 0..length;
            }
            _ => {
                self.part.clear();
                match frame {
                    Some(frame) => (length, self.part) = (frame.len(), frame),
                    None => payload.append_bytes(&mut self.part),
                }
                let (id, kind) = (payload.id, payload.kind());
                let zeros = payload.has_wrong_checksum.then(|| vec![0; self.part.len()]);
                let covered = zeros.as_ref().unwrap_or(&self.part);
                codec.encode_payload_prefix(id, kind, covered, &mut self.prefix);
                self.unsent_part = 0..payload.truncated_length.unwrap_or(length);
            }
        }
        self.payload = Some(payload);
        self.derive_next_part();
    }

    fn derive_next_part(&mut self) {
        if let Some(Payload { branch, content: Content::Bodies(heights), .. }) = &self.payload
            && self.unsent_part.is_empty()
        {
            let length = self.underived.len().min(branch.rules().body_part_length);
            self.part.resize(self.part.len().max(length), 0);
            branch.write_body(*heights.start(), self.underived.start, &mut self.part[..length]);
            self.underived.start += length;
            self.unsent_part = 0..length;
        }
    }

    /// Returns the next bytes to send, at most `max_length` of them.
    pub(super) fn get_slices(&self, max_length: usize) -> [IoSlice<'_>; 2] {
        let prefix = &self.prefix[self.sent_prefix_length..];
        let prefix = &prefix[..prefix.len().min(max_length)];
        let part = self.part.get(self.unsent_part.clone()).unwrap_or_default();
        [IoSlice::new(prefix), IoSlice::new(&part[..part.len().min(max_length - prefix.len())])]
    }

    /// Removes `length` sent bytes, and reports the body bytes among them by height.
    pub(super) fn consume_bytes(&mut self, length: usize, mut report: impl FnMut(u64, usize)) {
        let prefix_length = length.min(self.prefix.len() - self.sent_prefix_length);
        let mut part_length = length - prefix_length;
        self.sent_prefix_length += prefix_length;
        self.unsent_part.start += part_length;
        self.derive_next_part();
        if let Some(payload @ Payload { content: Content::Pieces(height, pieces), .. }) =
            &self.payload
        {
            let offsets =
                payload.get_layout().locate_pieces(payload.branch.get_body_length(*height), pieces);
            let step = part_length.min(offsets.len() - self.body_offset);
            self.body_offset += step;
            report(*height, step);
        }
        let Some(Payload { branch, content: Content::Bodies(heights), .. }) = &self.payload else {
            return;
        };
        while part_length > 0 {
            let height = heights.start() + self.sent_body_count;
            let remaining_length = branch.get_body_length(height) - self.body_offset;
            let step = part_length.min(remaining_length);
            report(height, step);
            part_length -= step;
            self.body_offset += step;
            if step == remaining_length {
                (self.sent_body_count, self.body_offset) = (self.sent_body_count + 1, 0);
            }
        }
    }
}
