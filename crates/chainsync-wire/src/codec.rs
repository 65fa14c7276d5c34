//! The connection state of the native wire protocol: handshake, framing and length limits.

use std::sync::Arc;

use chainsync_core::pieces::PieceLayout;
use chainsync_core::wire::{
    Capabilities, Codec, Decoded, Features, Hello, MAX_HEADER_COUNT, MAX_RUN_BYTES, Message,
    PayloadChecksum, PayloadKind, Protocol, WireError,
};
use chainsync_core::{BlockHash, Chain, FleetKeys, RequestId};

use crate::PROTOCOL_VERSION;
use crate::checksum::{
    Checksum, compute_checksum, insert_checksum_frame, verify_frame, verify_trailer,
};
use crate::frame::{
    FRAME_HEADER_LENGTH, FrameReader, FrameWriter, ID_LENGTH, MAGIC, check_control_length,
    encode_message, frame_type, split_control_frame, split_frame_header,
};
use crate::membership::{Cipher, KeyExchange, Step};

const MAX_REPORTED_NAME_LENGTH: usize = 64;
/// Where `features` starts in the content of Hello.
pub(crate) const FEATURES_OFFSET: usize = 132;

type DecodeResult = Result<Option<(usize, Decoded)>, WireError>;

/// The native wire protocol, bound to one chain.
#[derive(Clone, Debug)]
pub struct NativeProtocol {
    genesis_hash: BlockHash,
    network_name: Arc<str>,
    header_length: usize,
    max_bodies_length: usize,
    /// Whether headers commit to the body length.
    has_body_lengths: bool,
    /// Whether a header proves each piece of its body.
    has_proven_pieces: bool,
    /// What Hello lists, apart from [`Features::MEMBERSHIP`].
    features: Features,
}

impl NativeProtocol {
    /// Creates the protocol for `chain`.
    pub fn new(chain: &dyn Chain) -> Self {
        let genesis = chain.genesis_header();
        let max_body_length = chain.max_body_length();
        let outline_length = PieceLayout::new(chain).compute_outline_length(max_body_length);
        let has_body_lengths = chain.parse_header(genesis).body_length.is_some();
        Self {
            genesis_hash: chain.hash_header(genesis),
            network_name: chain.network_name().into(),
            header_length: chain.header_length(),
            max_bodies_length: (max_body_length + outline_length).max(MAX_RUN_BYTES),
            has_body_lengths,
            has_proven_pieces: has_body_lengths && chain.find_body_blake3(genesis).is_some(),
            features: Features::all() - Features::MEMBERSHIP,
        }
    }

    /// Returns the protocol of a peer whose Hello does not list `features`.
    #[must_use]
    pub fn without_features(self, features: Features) -> Self {
        Self { features: self.features - features, ..self }
    }
}

impl Protocol for NativeProtocol {
    fn capabilities(&self) -> Capabilities {
        Capabilities {
            header_stride: self.header_length,
            skeletons: true,
            body_runs: true,
            answers_every_request: true,
            has_checksums: self.features.contains(Features::CHECKSUMS),
            retained_body_count: None,
            features: self.features,
        }
    }

    fn create_codec(&self, hello: Hello, output: &mut Vec<u8>) -> Box<dyn Codec> {
        let mut features = self.capabilities().features;
        features.set(Features::MEMBERSHIP, !hello.fleet_keys.is_empty());
        output.extend_from_slice(&MAGIC);
        let content_start = output.len() + FRAME_HEADER_LENGTH;
        let writer = FrameWriter::new(output, frame_type::HELLO)
            .put_bytes(&PROTOCOL_VERSION.to_le_bytes())
            .put_bytes(&PROTOCOL_VERSION.to_le_bytes())
            .put_bytes(&self.genesis_hash.0)
            .put_u64(hello.nonce)
            .put_claim(&hello.claim)
            .put_u64(features.bits())
            .put_text(&self.network_name);
        let has_checksums = features.contains(Features::CHECKSUMS);
        if has_checksums { writer.put_trailer() } else { writer }.finish(0);
        let exchange = features.contains(Features::MEMBERSHIP).then(|| {
            let local_hello = blake3::hash(&output[content_start..]);
            KeyExchange::start(hello.fleet_keys, hello.is_outbound, local_hello, output)
        });
        Box::new(NativeCodec {
            protocol: self.clone(),
            fleet_keys: hello.fleet_keys,
            peer_features: Features::empty(),
            state: State::AwaitingHello(exchange),
            ping_count: 0,
            has_checksums,
            payload_checksum: None,
        })
    }
}

#[derive(Debug)]
struct NativeCodec {
    protocol: NativeProtocol,
    fleet_keys: FleetKeys,
    peer_features: Features,
    state: State,
    ping_count: u64,
    /// Whether both ends list the feature. Until its Hello, the peer is assumed to.
    has_checksums: bool,
    payload_checksum: Option<Checksum>,
}

#[derive(Debug)]
enum State {
    /// With a key exchange if this node has a fleet key.
    AwaitingHello(Option<KeyExchange>),
    /// `ready` is what the peer's Hello said, and `peer_hello` the hash of its content.
    ExchangingKeys {
        exchange: KeyExchange,
        peer_hello: blake3::Hash,
        ready: Decoded,
    },
    Plain,
    /// The peer is a member, and every frame travels inside a Sealed frame.
    Sealed(Cipher),
}

/// Whether the `content` of a Hello ends with a checksum. The feature bit may be corrupt itself, so
/// bytes after the network name count too.
fn has_hello_trailer(content: &[u8]) -> bool {
    let content = content.get(FEATURES_OFFSET..).unwrap_or_default();
    let mut reader = FrameReader { frame_type: frame_type::HELLO, content };
    reader.read_u64().is_ok_and(|bits| bits & Features::CHECKSUMS.bits() != 0)
        || (reader.read_text().is_ok() && !reader.content.is_empty())
}

impl NativeCodec {
    fn decode_hello(&mut self, input: &[u8]) -> DecodeResult {
        let Some((magic, input)) = input.split_first_chunk() else { return Ok(None) };
        if *magic != MAGIC {
            return Err(WireError::Incompatible(format!(
                "stream starts with {magic:02x?}, expected the native protocol's {MAGIC:02x?}"
            )));
        }
        let Some((frame_type, length, rest)) = split_frame_header(input) else { return Ok(None) };
        if frame_type != frame_type::HELLO {
            return Err(WireError::Violation(format!(
                "first frame has type {frame_type}, expected hello"
            )));
        }
        check_control_length(frame_type, length)?;
        let Some(content) = rest.get(..length) else { return Ok(None) };
        if has_hello_trailer(content) {
            verify_trailer(content)?;
        }
        let mut reader = FrameReader { frame_type, content };
        let min_version = u16::from_le_bytes(reader.read_array()?);
        let max_version = u16::from_le_bytes(reader.read_array()?);
        if !(min_version..=max_version).contains(&PROTOCOL_VERSION) {
            return Err(WireError::Incompatible(format!(
                "peer supports versions {min_version} to {max_version}, not {PROTOCOL_VERSION}"
            )));
        }
        let (actual, expected) = (reader.read_hash()?, self.protocol.genesis_hash);
        if actual != expected {
            return Err(WireError::Incompatible(format!(
                "genesis hash is {actual:?}, expected {expected:?}; compare the chain specs"
            )));
        }
        let ready = Decoded::Ready { nonce: reader.read_u64()?, claim: reader.read_claim()? };
        // The fields after the claim are optional, so a corrupt length can exclude them and the checksum.
        let full_length =
            length + size_of::<(u64, u32, [u8; 4])>() + self.protocol.network_name.len();
        let (feature_bits, actual) = match reader.content {
            [] if rest.get(..full_length).is_some_and(|it| verify_trailer(it).is_ok()) => {
                return Err(WireError::Corrupt(format!(
                    "hello has {length} bytes, expected {full_length}"
                )));
            }
            [] => (0, &[][..]),
            _ => (reader.read_u64()?, reader.read_text()?),
        };
        let expected = &*self.protocol.network_name;
        if actual != expected.as_bytes() {
            let actual = actual[..actual.len().min(MAX_REPORTED_NAME_LENGTH)].escape_ascii();
            return Err(WireError::Incompatible(format!(
                "network is \"{actual}\", expected {expected:?}"
            )));
        }
        self.peer_features = Features::from_bits_truncate(feature_bits);
        self.has_checksums &= self.peer_features.contains(Features::CHECKSUMS);
        let decoded = match std::mem::replace(&mut self.state, State::Plain) {
            State::AwaitingHello(Some(exchange))
                if self.peer_features.contains(Features::MEMBERSHIP) =>
            {
                let peer_hello = blake3::hash(content);
                self.state = State::ExchangingKeys { exchange, peer_hello, ready };
                Decoded::Skip { length: 0 }
            }
            _ => ready,
        };
        Ok(Some((MAGIC.len() + FRAME_HEADER_LENGTH + length, decoded)))
    }

    fn decode_key_exchange(&mut self, input: &[u8], output: &mut Vec<u8>) -> DecodeResult {
        let Some(frame) = split_control_frame(input)? else { return Ok(None) };
        let State::ExchangingKeys { exchange, peer_hello, ready } =
            std::mem::replace(&mut self.state, State::Plain)
        else {
            unreachable!("`decode` has matched the state");
        };
        let step =
            self.send_frame(output, &[], |it| exchange.handle_frame(frame, &peer_hello, it))?;
        let (state, decoded) = match step {
            Step::Pending(exchange) => {
                (State::ExchangingKeys { exchange, peer_hello, ready }, Decoded::Skip { length: 0 })
            }
            Step::Finished(cipher) => (cipher.map_or(State::Plain, State::Sealed), ready),
        };
        self.state = state;
        Ok(Some((FRAME_HEADER_LENGTH + frame.1.len(), decoded)))
    }

    /// Decodes the frame that follows any Checksum frame.
    fn decode_in_state(&mut self, input: &[u8], output: &mut Vec<u8>) -> DecodeResult {
        match &mut self.state {
            State::AwaitingHello(_) => self.decode_hello(input),
            State::ExchangingKeys { .. } => self.decode_key_exchange(input, output),
            State::Plain => self.decode_frame(input, output),
            State::Sealed(cipher) => {
                let Some(sealed) = split_control_frame(input)? else { return Ok(None) };
                let frame = cipher.open_frame(sealed)?;
                let decoded = self.decode_opened_frame(&frame, output)?;
                Ok(Some((FRAME_HEADER_LENGTH + sealed.1.len(), decoded)))
            }
        }
    }

    /// Decodes what a Sealed frame holds: one whole control frame, or a payload's prefix.
    fn decode_opened_frame(
        &mut self,
        frame: &[u8],
        output: &mut Vec<u8>,
    ) -> Result<Decoded, WireError> {
        match self.decode_frame(frame, output)? {
            Some((length, decoded)) if length == frame.len() => Ok(decoded),
            _ => Err(WireError::Violation(format!(
                "the {} bytes in a sealed frame are not one frame",
                frame.len()
            ))),
        }
    }

    fn decode_frame(&mut self, input: &[u8], output: &mut Vec<u8>) -> DecodeResult {
        let Some((frame_type, length, rest)) = split_frame_header(input) else { return Ok(None) };
        match frame_type {
            frame_type::HEADERS => return self.decode_payload(PayloadKind::Headers, length, rest),
            frame_type::BODIES => return self.decode_payload(PayloadKind::Bodies, length, rest),
            frame_type::HELLO => return Err(WireError::Violation("second hello frame".into())),
            _ => {}
        }
        let Some((_, content)) = split_control_frame(input)? else { return Ok(None) };
        let mut reader = FrameReader { frame_type, content };
        if frame_type == frame_type::PING {
            let token = reader.read_u64()?;
            self.send_frame(output, &[], |output| {
                FrameWriter::new(output, frame_type::PONG).put_u64(token).finish(0)
            });
        }
        let decoded = reader.read_message()?.map_or(Decoded::Skip { length: 0 }, Decoded::Message);
        Ok(Some((FRAME_HEADER_LENGTH + length, decoded)))
    }

    /// Appends the frame that `write` appends, if any, and seals it for a member. The caller sends
    /// `payload` next.
    fn send_frame<T>(
        &mut self,
        output: &mut Vec<u8>,
        payload: &[u8],
        write: impl FnOnce(&mut Vec<u8>) -> T,
    ) -> T {
        let start = output.len();
        let result = write(output);
        if let State::Sealed(cipher) = &mut self.state
            && output.len() > start
        {
            cipher.seal_frame(output, start);
        }
        if self.has_checksums {
            insert_checksum_frame(output, start, payload);
        }
        result
    }

    fn decode_payload(
        &self,
        kind: PayloadKind,
        content_length: usize,
        rest: &[u8],
    ) -> DecodeResult {
        let header_length = self.protocol.header_length;
        let (unit, max_length) = match kind {
            PayloadKind::Headers => (header_length, MAX_HEADER_COUNT as usize * header_length),
            PayloadKind::Bodies => (1, self.protocol.max_bodies_length),
        };
        let length = content_length.checked_sub(ID_LENGTH);
        let Some(length) = length.filter(|length| *length <= max_length && length % unit == 0)
        else {
            return Err(WireError::Violation(format!(
                "{kind:?} frame has {content_length} bytes, expected a request id and a multiple \
                 of {unit} bytes up to {max_length}"
            )));
        };
        Ok(rest.first_chunk().map(|id| {
            let id = Some(RequestId(u64::from_le_bytes(*id)));
            (FRAME_HEADER_LENGTH + ID_LENGTH, Decoded::Payload { id, kind, length })
        }))
    }
}

impl Codec for NativeCodec {
    fn decode(&mut self, input: &[u8], output: &mut Vec<u8>) -> DecodeResult {
        let mut offset = 0;
        if self.has_checksums && !matches!(self.state, State::AwaitingHello(_)) {
            let Some(frame) = verify_frame(input)? else { return Ok(None) };
            (offset, self.payload_checksum) = (frame.offset, Some(frame.content_checksum));
        }
        let result = self.decode_in_state(&input[offset..], output)?;
        Ok(result.map(|(length, decoded)| (offset + length, decoded)))
    }

    fn get_payload_checksum(&self) -> Option<PayloadChecksum> {
        Some(PayloadChecksum { expected: self.payload_checksum?, compute: compute_checksum })
    }

    fn encode(&mut self, message: &Message, output: &mut Vec<u8>) {
        self.send_frame(output, &[], |output| encode_message(message, output));
    }

    fn encode_payload_prefix(
        &mut self,
        id: RequestId,
        kind: PayloadKind,
        payload: &[u8],
        output: &mut Vec<u8>,
    ) {
        let frame_type = match kind {
            PayloadKind::Headers => frame_type::HEADERS,
            PayloadKind::Bodies => frame_type::BODIES,
        };
        self.send_frame(output, payload, |output| {
            FrameWriter::new(output, frame_type).put_u64(id.0).finish(payload.len())
        });
    }

    fn encode_ping(&mut self, output: &mut Vec<u8>) {
        self.ping_count += 1;
        let token = self.ping_count;
        self.send_frame(output, &[], |output| {
            FrameWriter::new(output, frame_type::PING).put_u64(token).finish(0)
        });
    }

    fn restrict_capabilities(&self, capabilities: Capabilities) -> Capabilities {
        let mut features = capabilities.features & self.peer_features;
        features.set(Features::MEMBERSHIP, matches!(self.state, State::Sealed(_)));
        // False pieces spoil those of other peers unless the header proves each. Only a ban stops that.
        if !(self.has_checksums || self.protocol.has_proven_pieces) {
            features.remove(Features::PIECES);
        }
        let body_runs = self.protocol.has_body_lengths || features.contains(Features::BODY_LENGTHS);
        Capabilities { features, body_runs, has_checksums: self.has_checksums, ..capabilities }
    }

    fn needs_new_handshake(&self, fleet_keys: FleetKeys) -> bool {
        match &self.state {
            State::Sealed(cipher) => !fleet_keys.contains(cipher.fleet_key()),
            // A first key must reach the peer's view too, or it would not react when it gets one.
            _ => {
                (self.fleet_keys.is_empty() || self.peer_features.contains(Features::MEMBERSHIP))
                    && fleet_keys.iter().any(|key| !self.fleet_keys.contains(key))
            }
        }
    }
}
