//! One end of a connection, which speaks through the protocol's real codec.

use std::sync::Arc;

use chainsync_core::wire::{
    Capabilities, Codec, Decoded, Hello, Message, PayloadKind, Protocol, WireError,
};
use chainsync_core::{BlockHash, RequestId};

use crate::network::{Content, Frame, Port, Socket};

/// No codec reads further into a payload to match it with its request.
const MAX_PEEK_LENGTH: usize = 1024;

/// Returns what codecs see instead of `length` bytes of bodies: `header`, which is how a Bitcoin
/// block starts, and then the length.
pub(crate) fn create_descriptor(header: &[u8], length: usize) -> Vec<u8> {
    [header, &length.to_le_bytes()].concat()
}

/// Returns the frame for `output`, which ends with the prefix of `payload`.
pub(crate) fn create_prefix(mut output: Vec<u8>, payload: &[u8]) -> Frame {
    output.extend_from_slice(&payload[..payload.len().min(MAX_PEEK_LENGTH)]);
    Frame::Prefix(output)
}

/// A protocol whose codecs consume a whole [`Frame::Prefix`], and report the length that a
/// descriptor stands for.
#[derive(Debug)]
pub(crate) struct DescriptorProtocol(pub Arc<dyn Protocol>);

impl Protocol for DescriptorProtocol {
    fn capabilities(&self) -> Capabilities {
        self.0.capabilities()
    }

    fn create_codec(&self, hello: Hello, output: &mut Vec<u8>) -> Box<dyn Codec> {
        Box::new(DescriptorCodec(self.0.create_codec(hello, output)))
    }

    fn offer_native_protocol(&self) -> Option<Arc<dyn Protocol>> {
        Some(Arc::new(Self(self.0.offer_native_protocol()?)))
    }
}

#[derive(Debug)]
struct DescriptorCodec(Box<dyn Codec>);

impl Codec for DescriptorCodec {
    fn decode(
        &mut self,
        input: &[u8],
        output: &mut Vec<u8>,
    ) -> Result<Option<(usize, Decoded)>, WireError> {
        let mut result = self.0.decode(input, output)?;
        if let Some((consumed_length, Decoded::Payload { kind, length, .. })) = &mut result {
            *consumed_length = input.len().min(*consumed_length + *length);
            if let (PayloadKind::Bodies, Some(bytes)) = (kind, input.last_chunk()) {
                *length = usize::from_le_bytes(*bytes);
            }
        }
        Ok(result)
    }

    fn encode(&mut self, message: &Message, output: &mut Vec<u8>) {
        self.0.encode(message, output);
    }

    fn encode_block_requests(&mut self, blocks: &[(RequestId, BlockHash)], output: &mut Vec<u8>) {
        self.0.encode_block_requests(blocks, output);
    }

    fn encode_payload_prefix(
        &mut self,
        id: RequestId,
        kind: PayloadKind,
        payload: &[u8],
        output: &mut Vec<u8>,
    ) {
        self.0.encode_payload_prefix(id, kind, payload, output);
    }

    fn encode_ping(&mut self, output: &mut Vec<u8>) {
        self.0.encode_ping(output);
    }

    fn switches_to_native(&self) -> bool {
        self.0.switches_to_native()
    }

    fn restrict_capabilities(&self, capabilities: Capabilities) -> Capabilities {
        self.0.restrict_capabilities(capabilities)
    }
}

/// A scripted peer's end of a connection.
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
        let (length, content) = (headers.len(), Content::Headers(headers.into()));
        self.socket.send(port, Frame::Payload { length, content });
    }

    /// Sends a descriptor of `length` bytes of bodies, the last of which has `header`.
    pub(crate) fn send_bodies(
        &mut self,
        port: &mut Port,
        id: RequestId,
        header: &[u8],
        length: usize,
        content: Content,
    ) {
        self.send_prefix(port, id, PayloadKind::Bodies, &create_descriptor(header, length));
        self.socket.send(port, Frame::Payload { length, content });
    }

    fn send_prefix(&mut self, port: &mut Port, id: RequestId, kind: PayloadKind, payload: &[u8]) {
        let mut output = Vec::new();
        self.codec.encode_payload_prefix(id, kind, payload, &mut output);
        self.socket.send(port, create_prefix(output, payload));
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
            Decoded::Skip { length } | Decoded::Payload { length, .. } => length,
            Decoded::Ready { .. } | Decoded::Message(_) => 0,
        };
        *input = input.get(consumed + skipped..).unwrap_or_default();
        Ok(Some(decoded))
    }
}
