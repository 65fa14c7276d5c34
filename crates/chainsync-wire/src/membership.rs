//! The Noise handshake by which two nodes prove a fleet key to each other, and the sealed frames
//! that follow it.
//!
//! The dialer offers each of its keys, and the listener answers the offer that it can read. An
//! offer can be replayed, so the listener waits for the dialer's first sealed frame.

use blake3::Hash;
use chainsync_core::wire::WireError;
use chainsync_core::{FleetKey, FleetKeys};
use snow::{Builder, HandshakeState, TransportState};

use crate::checksum::Checksum;
use crate::frame::{FRAME_HEADER_LENGTH, FrameWriter, frame_type};

const NOISE_PROTOCOL: &str = "Noise_NNpsk0_25519_AESGCM_SHA256";
const TAG_LENGTH: usize = 16;
/// An ephemeral public key and a tag: a handshake message without its payload.
const HANDSHAKE_LENGTH: usize = 32 + TAG_LENGTH;
/// Longest content of a KeyOffer frame.
pub(crate) const MAX_OFFER_LENGTH: usize =
    FleetKeys::MAX_COUNT * HANDSHAKE_LENGTH + size_of::<Checksum>();

fn create_builder<'a>(key: &'a FleetKey, dialer_hello: &'a Hash) -> Builder<'a> {
    let builder = Builder::new(NOISE_PROTOCOL.parse().expect("the protocol name is valid"));
    let builder =
        builder.psk(0, &key.0).and_then(|builder| builder.prologue(dialer_hello.as_bytes()));
    builder.expect("the key and the prologue are set once")
}

fn write_handshake(noise: &mut HandshakeState, payload: &[u8]) -> Vec<u8> {
    let mut message = vec![0; HANDSHAKE_LENGTH + payload.len()];
    noise.write_message(payload, &mut message).expect("the buffer fits, and the OS has entropy");
    message
}

/// Any host on the path can cause this error, so it proves nothing about the member.
fn create_authentication_error(subject: &str) -> WireError {
    WireError::Corrupt(format!("{subject} is not authenticated by the fleet key"))
}

/// The keys of a connection between two members.
#[derive(Debug)]
pub(crate) struct Cipher {
    fleet_key: FleetKey,
    noise: TransportState,
}

impl Cipher {
    fn new(fleet_key: FleetKey, noise: HandshakeState) -> Self {
        let noise = noise.into_transport_mode().expect("both handshake messages have passed");
        Self { fleet_key, noise }
    }

    /// The key that both ends proved.
    pub(crate) fn fleet_key(&self) -> FleetKey {
        self.fleet_key
    }

    /// Replaces `output[start..]` with the Sealed frame that holds it.
    pub(crate) fn seal_frame(&mut self, output: &mut Vec<u8>, start: usize) {
        let frame = output.split_off(start);
        let sealed_length = frame.len() + TAG_LENGTH;
        FrameWriter::new(output, frame_type::SEALED).finish(sealed_length);
        output.resize(output.len() + sealed_length, 0);
        let sealed = &mut output[start + FRAME_HEADER_LENGTH..];
        self.noise.write_message(&frame, sealed).expect("a control frame fits a Noise message");
    }

    /// Returns what the next frame, which must be a Sealed frame, holds.
    pub(crate) fn open_frame(
        &mut self,
        (frame_type, sealed): (u8, &[u8]),
    ) -> Result<Vec<u8>, WireError> {
        let mut frame = vec![0; sealed.len()];
        let length = self.noise.read_message(sealed, &mut frame).ok();
        let length = length.filter(|_| frame_type == frame_type::SEALED);
        frame.truncate(length.ok_or_else(|| create_authentication_error("a frame"))?);
        Ok(frame)
    }
}

/// One end of a key exchange. Both Hello frames are bound to it.
#[derive(Debug)]
pub(crate) enum KeyExchange {
    /// The dialer waits for KeyAnswer.
    Offered(Vec<(FleetKey, HandshakeState)>),
    /// The listener waits for KeyOffer.
    Listening { keys: FleetKeys, local_hello: Hash },
    /// The listener waits for the first Sealed frame.
    Answered(Cipher),
}

/// The state after a frame of the exchange.
#[derive(Debug)]
pub(crate) enum Step {
    Pending(KeyExchange),
    /// Without a cipher, the two ends have no key in common.
    Finished(Option<Cipher>),
}

impl KeyExchange {
    /// Starts the exchange after the Hello frame whose content has the hash `local_hello`.
    pub(crate) fn start(
        keys: FleetKeys,
        is_outbound: bool,
        local_hello: Hash,
        output: &mut Vec<u8>,
    ) -> Self {
        if !is_outbound {
            return Self::Listening { keys, local_hello };
        }
        let (mut writer, mut offers) = (FrameWriter::new(output, frame_type::KEY_OFFER), vec![]);
        for key in keys.iter() {
            let noise = create_builder(&key, &local_hello).build_initiator();
            let mut noise = noise.expect("the pattern needs no static key");
            writer = writer.put_bytes(&write_handshake(&mut noise, &[]));
            offers.push((key, noise));
        }
        writer.put_trailer().finish(0);
        Self::Offered(offers)
    }

    /// Handles the peer's next frame after its Hello frame, whose content has the hash `peer_hello`.
    pub(crate) fn handle_frame(
        self,
        (frame_type, content): (u8, &[u8]),
        peer_hello: &Hash,
        output: &mut Vec<u8>,
    ) -> Result<Step, WireError> {
        match (self, frame_type) {
            (Self::Listening { keys, local_hello }, frame_type::KEY_OFFER) => {
                let mut writer = FrameWriter::new(output, frame_type::KEY_ANSWER);
                let mut step = Step::Finished(None);
                if let Some((index, key, mut noise)) = find_offer(keys, content, peer_hello) {
                    let answer = write_handshake(&mut noise, local_hello.as_bytes());
                    writer = writer.put_bytes(&[index]).put_bytes(&answer);
                    step = Step::Pending(Self::Answered(Cipher::new(key, noise)));
                }
                writer.finish(0);
                Ok(step)
            }
            (Self::Offered(offers), frame_type::KEY_ANSWER) => {
                let Some((index, answer)) = content.split_first() else {
                    return Ok(Step::Finished(None));
                };
                let offer = offers.into_iter().nth(usize::from(*index));
                let mut cipher = (offer.and_then(|offer| read_answer(offer, answer, peer_hello)))
                    .ok_or_else(|| {
                    create_authentication_error("the key answer or the hello")
                })?;
                cipher.seal_frame(output, output.len());
                Ok(Step::Finished(Some(cipher)))
            }
            (Self::Answered(mut cipher), _) => {
                cipher.open_frame((frame_type, content))?;
                Ok(Step::Finished(Some(cipher)))
            }
            _ => Err(WireError::Violation(format!(
                "frame of type {frame_type} interrupts the key exchange"
            ))),
        }
    }
}

/// Returns the first offer that one of `keys` can read. Reading costs a stranger's offer a few
/// hashes and no curve operation.
fn find_offer(
    keys: FleetKeys,
    offers: &[u8],
    dialer_hello: &Hash,
) -> Option<(u8, FleetKey, HandshakeState)> {
    let offers = offers.chunks_exact(HANDSHAKE_LENGTH).take(FleetKeys::MAX_COUNT);
    offers.zip(0..).find_map(|(offer, index)| {
        keys.iter().find_map(|key| {
            let mut noise = create_builder(&key, dialer_hello).build_responder().ok()?;
            noise.read_message(offer, &mut []).ok()?;
            Some((index, key, noise))
        })
    })
}

fn read_answer(
    (key, mut noise): (FleetKey, HandshakeState),
    answer: &[u8],
    listener_hello: &Hash,
) -> Option<Cipher> {
    let mut payload = [0; blake3::OUT_LEN];
    noise.read_message(answer, &mut payload).ok()?;
    (*listener_hello == payload).then(|| Cipher::new(key, noise))
}
