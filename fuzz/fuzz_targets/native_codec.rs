//! The native protocol and `HelloPrefix`. Bit 0 of the first byte enables checksums, and bit 1 means
//! that the stream has its own Hello.

#![no_main]

#[path = "../../crates/chainsync-wire/tests/messages/mod.rs"]
mod messages;

use std::sync::LazyLock;

use chainsync_core::RequestId;
use chainsync_core::codec_harness::Endpoint;
use chainsync_core::wire::{Decoded, Features, PayloadKind, Protocol, WireError};
use chainsync_fuzz::{create_endpoint, decode_stream, write_seeds};
use chainsync_native::{ChainSpec, HEADER_LENGTH, NativeChain};
use chainsync_wire::{HelloPrefix, NativeProtocol};
use rand::SeedableRng;
use rand::rngs::StdRng;

static PROTOCOL: LazyLock<NativeProtocol> =
    LazyLock::new(|| NativeProtocol::new(&NativeChain::new(ChainSpec::default()).unwrap()));

fn start_endpoint(flags: u8) -> Endpoint {
    let missing = if flags & 1 == 0 { Features::CHECKSUMS } else { Features::empty() };
    let mut endpoint = create_endpoint(&PROTOCOL.clone().without_features(missing), false);
    if flags & 2 == 0 {
        let hello = endpoint.take_output();
        endpoint.receive_bytes(&hello).unwrap();
    }
    endpoint
}

fn generate_seeds(flags: u8) -> Vec<Vec<u8>> {
    let encode_seed = |send: &dyn Fn(&mut Endpoint)| {
        let mut sender = start_endpoint(flags);
        send(&mut sender);
        [vec![flags], sender.output].concat()
    };
    let messages = messages::generate_messages(&mut StdRng::seed_from_u64(1), |_| 2);
    let payloads = [PayloadKind::Headers, PayloadKind::Bodies]
        .map(|kind| encode_seed(&|it| it.send_payload(RequestId(1), kind, &[7; HEADER_LENGTH])));
    messages
        .iter()
        .map(|message| encode_seed(&|it| it.send_message(message)))
        .chain(payloads)
        .collect()
}

libfuzzer_sys::fuzz_target!(
    init: write_seeds("native_codec", (0..4).flat_map(generate_seeds)),
    |input: &[u8]| check_input(input)
);

fn check_input(input: &[u8]) {
    let Some((&flags, stream)) = input.split_first() else { return };
    for network_name in ["", "snapshot"] {
        let partial = HelloPrefix::parse(&stream[..stream.len() / 2], network_name);
        let whole = HelloPrefix::parse(stream, network_name);
        assert!(partial == HelloPrefix::Incomplete || partial == whole);
    }
    // A Hello whose length is corrupted to that of release 0.1.0 is detected only if its remaining
    // bytes have arrived. Before that, it must start no connection that could ban the peer.
    let result = start_endpoint(flags).receive_bytes(stream);
    if matches!(result, Err(WireError::Corrupt(text)) if text.starts_with("hello has 132 bytes")) {
        let mut endpoint = start_endpoint(flags);
        let is_accepted = endpoint.receive_bytes(&stream[..9 + 132]).is_ok();
        let offered = PROTOCOL.capabilities();
        assert!(!(is_accepted && endpoint.codec.restrict_capabilities(offered).has_checksums));
        return;
    }
    for received in decode_stream(|| start_endpoint(flags), stream) {
        if let Decoded::Message(message) = &received.0 {
            let mut endpoint = start_endpoint(0);
            endpoint.send_message(message);
            let bytes = endpoint.take_output();
            assert_eq!(endpoint.receive_bytes(&bytes), Ok(vec![received]));
        }
    }
}
