//! Drives a [`Codec`] in tests, and asserts the contract that every protocol must meet.

use rand::Rng;

use crate::RequestId;
use crate::wire::{
    Codec, Decoded, Hello, MAX_CONTROL_LENGTH, Message, PayloadKind, Protocol, WireError,
};

/// A result of decoding other than [`Decoded::Skip`], with its payload if it has one.
pub type Received = (Decoded, Vec<u8>);

/// One side of a connection.
#[derive(Debug)]
pub struct Endpoint {
    /// The codec under test.
    pub codec: Box<dyn Codec>,
    /// Bytes that the codec has encoded and the test has not yet taken.
    pub output: Vec<u8>,
    input: Vec<u8>,
    /// A payload or skip whose bytes have not all arrived, and their length.
    incomplete: Option<(Decoded, usize)>,
}

impl Endpoint {
    /// Starts a connection.
    pub fn new(protocol: &dyn Protocol, hello: Hello) -> Self {
        let mut output = Vec::new();
        let codec = protocol.create_codec(hello, &mut output);
        Self { codec, output, input: Vec::new(), incomplete: None }
    }

    /// Encodes `message` into `output`.
    pub fn send_message(&mut self, message: &Message) {
        self.codec.encode(message, &mut self.output);
    }

    /// Encodes the reply to the request `id` into `output`.
    pub fn send_payload(&mut self, id: RequestId, kind: PayloadKind, payload: &[u8]) {
        self.codec.encode_payload_prefix(id, kind, payload, &mut self.output);
        self.output.extend_from_slice(payload);
    }

    /// Takes `output`.
    pub fn take_output(&mut self) -> Vec<u8> {
        std::mem::take(&mut self.output)
    }

    /// Appends `bytes` to the stream, and returns everything that they complete.
    pub fn receive_bytes(&mut self, bytes: &[u8]) -> Result<Vec<Received>, WireError> {
        self.input.extend_from_slice(bytes);
        let (mut rest, mut received) = (&self.input[..], Vec::new());
        loop {
            if let Some((decoded, length)) = &self.incomplete {
                let Some(payload) = rest.split_off(..*length) else { break };
                if !matches!(decoded, Decoded::Skip { .. }) {
                    received.push((decoded.clone(), payload.to_vec()));
                }
                self.incomplete = None;
            }
            let window = &rest[..rest.len().min(MAX_CONTROL_LENGTH)];
            let Some((consumed, decoded)) = self.codec.decode(window, &mut self.output)? else {
                assert!(window.len() < MAX_CONTROL_LENGTH, "codec needs over MAX_CONTROL_LENGTH");
                break;
            };
            assert!((1..=window.len()).contains(&consumed), "codec consumed {consumed} bytes");
            rest = &rest[consumed..];
            let length = match decoded {
                Decoded::Payload { length, .. } | Decoded::Skip { length } => length,
                Decoded::Ready { .. } | Decoded::Message(_) => 0,
            };
            self.incomplete = Some((decoded, length));
        }
        self.input.drain(..self.input.len() - rest.len());
        Ok(received)
    }

    /// Like [`Endpoint::receive_bytes`], but splits `bytes` at random offsets.
    pub fn receive_fragments(
        &mut self,
        mut bytes: &[u8],
        rng: &mut impl Rng,
    ) -> Result<Vec<Received>, WireError> {
        let mut received = Vec::new();
        while !bytes.is_empty() {
            let max_length = bytes.len().min(1 << rng.random_range(0..12));
            let (fragment, rest) = bytes.split_at(rng.random_range(1..=max_length));
            received.extend(self.receive_bytes(fragment)?);
            bytes = rest;
        }
        Ok(received)
    }
}

/// Returns a copy of `bytes` with up to four random edits, which favor boundary values.
pub fn mutate_bytes(bytes: &[u8], rng: &mut impl Rng) -> Vec<u8> {
    let mut bytes = bytes.to_vec();
    for _ in 0..rng.random_range(1..=4) {
        if bytes.is_empty() {
            break;
        }
        let start = rng.random_range(0..bytes.len());
        let end = bytes.len().min(start + rng.random_range(1..=9));
        match rng.random_range(0..5) {
            0 => bytes[start] ^= 1 << rng.random_range(0..8),
            1 => bytes[start..end].fill([0, 1, 0xfd, 0xfe, 0xff][rng.random_range(0..5)]),
            2 => rng.fill(&mut bytes[start..end]),
            3 => drop(bytes.drain(start..end)),
            _ => bytes.insert(start, rng.random()),
        }
    }
    bytes
}

/// Feeds `count` mutations of `stream` to new endpoints, whole and in fragments, and asserts that
/// both give the same result and replies. Returns how many of the mutations were rejected.
pub fn fuzz_stream(
    create_endpoint: impl Fn() -> Endpoint,
    stream: &[u8],
    count: usize,
    rng: &mut impl Rng,
) -> usize {
    let is_rejected = |iteration: &usize| {
        let bytes = mutate_bytes(stream, rng);
        let (mut whole, mut fragmented) = (create_endpoint(), create_endpoint());
        let result = whole.receive_bytes(&bytes);
        assert_eq!(fragmented.receive_fragments(&bytes, rng), result, "iteration {iteration}");
        assert_eq!(fragmented.output, whole.output, "iteration {iteration}");
        result.is_err()
    };
    (0..count).filter(is_rejected).count()
}
