//! One end of a connection, which speaks through the protocol's real codec.

use chainsync_core::RequestId;
use chainsync_core::wire::{Codec, Decoded, Hello, Message, PayloadKind, Protocol, WireError};

use crate::network::{Content, Frame, Port, Socket};

/// No codec reads further into a payload to match it with its request.
const MAX_PEEK_LENGTH: usize = 1024;

#[derive(Debug)]
pub(crate) struct Endpoint {
    pub socket: Socket,
    codec: Box<dyn Codec>,
}

impl Endpoint {
    /// Starts the handshake.
    pub(crate) fn new(
        port: &mut Port,
        socket: Socket,
        protocol: &dyn Protocol,
        hello: Hello,
    ) -> Self {
        let mut output = Vec::new();
        let mut endpoint = Self { socket, codec: protocol.create_codec(hello, &mut output) };
        endpoint.send_bytes(port, output);
        endpoint
    }

    pub(crate) fn send_bytes(&mut self, port: &mut Port, bytes: Vec<u8>) {
        if !bytes.is_empty() {
            self.socket.send(port, Frame::Bytes(bytes));
        }
    }

    /// Sends what `encode` appends to its buffer.
    pub(crate) fn send_encoded(
        &mut self,
        port: &mut Port,
        encode: impl FnOnce(&mut dyn Codec, &mut Vec<u8>),
    ) {
        let mut output = Vec::with_capacity(128);
        encode(&mut *self.codec, &mut output);
        self.send_bytes(port, output);
    }

    pub(crate) fn send_message(&mut self, port: &mut Port, message: &Message) {
        self.send_encoded(port, |codec, output| codec.encode(message, output));
    }

    pub(crate) fn send_headers(&mut self, port: &mut Port, id: RequestId, headers: Vec<u8>) {
        self.send_prefix(port, id, PayloadKind::Headers, &headers);
        let (length, content) = (headers.len(), Content::Headers(headers));
        self.socket.send(port, Frame::Payload { length, content });
    }

    /// Sends a descriptor of `length` bytes. The codecs see `header` instead of the bodies, which
    /// is how a Bitcoin block starts.
    pub(crate) fn send_bodies(
        &mut self,
        port: &mut Port,
        id: RequestId,
        header: &[u8],
        length: usize,
        content: Content,
    ) {
        self.send_prefix(port, id, PayloadKind::Bodies, header);
        self.socket.send(port, Frame::Payload { length, content });
    }

    fn send_prefix(&mut self, port: &mut Port, id: RequestId, kind: PayloadKind, payload: &[u8]) {
        let peeked = &payload[..payload.len().min(MAX_PEEK_LENGTH)];
        let mut output = Vec::with_capacity(peeked.len() + 32);
        self.codec.encode_payload_prefix(id, kind, payload, &mut output);
        output.extend_from_slice(peeked);
        self.socket.send(port, Frame::Prefix(output));
    }

    /// Decodes the next item of one frame and removes it from `input`.
    pub(crate) fn decode_next(
        &mut self,
        port: &mut Port,
        input: &mut &[u8],
    ) -> Result<Option<Decoded>, WireError> {
        let mut output = Vec::new();
        let result = self.codec.decode(input, &mut output);
        self.send_bytes(port, output);
        let Some((consumed, decoded)) = result? else { return Ok(None) };
        let skipped = match decoded {
            Decoded::Skip { length } => length,
            Decoded::Payload { .. } => input.len(),
            Decoded::Ready { .. } | Decoded::Message(_) => 0,
        };
        *input = input.get(consumed + skipped..).unwrap_or_default();
        Ok(Some(decoded))
    }
}
