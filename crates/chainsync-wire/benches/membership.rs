//! What the fleet key costs one thread, for both ends of a connection together:
//! `cargo bench -p chainsync-wire`. See `journal/fleet-key.md`.

use chainsync_core::codec_harness::Endpoint;
use chainsync_core::wire::{Claim, Hello, Message};
use chainsync_core::{FleetKey, FleetKeys};
use chainsync_native::{ChainSpec, NativeChain};
use chainsync_wire::NativeProtocol;
use divan::Bencher;
use divan::counter::BytesCount;

const MAX_NOISE_LENGTH: usize = 65_535;
const TAG_LENGTH: usize = 16;

fn main() {
    divan::main();
}

fn create_protocol() -> NativeProtocol {
    NativeProtocol::new(&NativeChain::new(ChainSpec::default()).unwrap())
}

fn connect_ends(protocol: &NativeProtocol, has_key: bool) -> [Endpoint; 2] {
    let fleet_keys = if has_key { FleetKey([1; 32]).into() } else { FleetKeys::default() };
    let hello =
        Hello { nonce: 0, is_outbound: true, unix_seconds: 0, claim: Claim::default(), fleet_keys };
    let mut ends =
        [true, false].map(|is_outbound| Endpoint::new(protocol, Hello { is_outbound, ..hello }));
    for sender in [0, 1, 0] {
        let bytes = ends[sender].take_output();
        ends[1 - sender].receive_bytes(&bytes).unwrap();
    }
    ends
}

#[divan::bench(args = [false, true])]
fn complete_handshake(bencher: Bencher<'_, '_>, has_key: bool) {
    let protocol = create_protocol();
    bencher.bench_local(|| connect_ends(&protocol, has_key));
}

#[divan::bench(args = [false, true])]
fn transfer_announcement(bencher: Bencher<'_, '_>, has_key: bool) {
    let [mut sender, mut receiver] = connect_ends(&create_protocol(), has_key);
    let message = Message::Have(vec![1..=2; 4]);
    bencher.bench_local(|| {
        sender.send_message(&message);
        receiver.receive_bytes(&sender.take_output()).unwrap()
    });
}

/// The alternative: what encrypting a body would add to its transfer.
#[divan::bench]
fn encrypt_and_decrypt_body(bencher: Bencher<'_, '_>) {
    let create_builder = || snow::Builder::new("Noise_NN_25519_AESGCM_SHA256".parse().unwrap());
    let mut ends = [create_builder().build_initiator(), create_builder().build_responder()]
        .map(Result::unwrap);
    let mut message = vec![0; MAX_NOISE_LENGTH];
    for sender in [0, 1] {
        let length = ends[sender].write_message(&[], &mut message).unwrap();
        ends[1 - sender].read_message(&message[..length], &mut []).unwrap();
    }
    let [mut sender, mut receiver] = ends.map(|end| end.into_transport_mode().unwrap());
    let (body, mut received) = (vec![7; 1_000_000], vec![0; 1_000_000]);
    let part_length = MAX_NOISE_LENGTH - TAG_LENGTH;
    bencher.counter(BytesCount::of_slice(&body)).bench_local(|| {
        for (part, destination) in body.chunks(part_length).zip(received.chunks_mut(part_length)) {
            let length = sender.write_message(part, &mut message).unwrap();
            receiver.read_message(&message[..length], destination).unwrap();
        }
    });
}
