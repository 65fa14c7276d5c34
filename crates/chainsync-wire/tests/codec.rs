//! Round trips, limits and fuzzing of the wire protocol.

use chainsync_bitcoin::{BitcoinChain, Preset};
use chainsync_core::codec_harness::{Endpoint, Received, fuzz_stream};
use chainsync_core::wire::{
    Claim, Decoded, Features, Hello, Message, PayloadKind, Protocol, TransactionMessage, WireError,
};
use chainsync_core::{BlockId, FleetKeys, RequestId};
use chainsync_native::{ChainSpec, HEADER_LENGTH, NativeChain};
use chainsync_wire::NativeProtocol;
use rand::SeedableRng;
use rand::rngs::StdRng;

use self::messages::{generate_messages, generate_statements};

mod messages;

const ID: RequestId = RequestId(5);

fn create_endpoint(spec: ChainSpec) -> Endpoint {
    create_endpoint_without(spec, Features::empty())
}

fn create_endpoint_without(spec: ChainSpec, features: Features) -> Endpoint {
    let hello = Hello {
        nonce: 3,
        is_outbound: false,
        unix_seconds: 0,
        claim: Claim::default(),
        fleet_keys: FleetKeys::default(),
    };
    let protocol = NativeProtocol::new(&NativeChain::new(spec).unwrap());
    Endpoint::new(&protocol.without_features(features), hello)
}

/// Returns an endpoint that has completed a handshake with itself.
fn connect_endpoint() -> Endpoint {
    let mut endpoint = create_endpoint(ChainSpec::default());
    let hello = endpoint.take_output();
    let ready = Decoded::Ready { nonce: 3, claim: Claim::default() };
    assert_eq!(endpoint.receive_bytes(&hello), Ok(vec![(ready, vec![])]));
    endpoint
}

fn build_bare_frame(frame_type: u8, length: u32, content: &[u8]) -> Vec<u8> {
    [&[frame_type][..], &length.to_le_bytes(), content].concat()
}

/// Returns a frame after its Checksum frame. The `content` of Headers or Bodies is only the id.
fn build_frame(frame_type: u8, length: u32, content: &[u8]) -> Vec<u8> {
    let frame = build_bare_frame(frame_type, length, content);
    let (prefix, rest) = frame.split_at(if matches!(frame_type, 6 | 10) { 13 } else { 5 });
    let checksums = [prefix, rest].map(|bytes| crc32fast::hash(bytes).to_le_bytes());
    [build_bare_frame(42, 8, checksums.as_flattened()), frame].concat()
}

/// Corrects the checksum of `stream`, which is the magic and a Hello.
fn update_trailer(stream: &mut [u8]) {
    let (content, trailer) = stream[9..].split_last_chunk_mut().unwrap();
    *trailer = crc32fast::hash(content).to_le_bytes();
}

fn send_everything(sender: &mut Endpoint, messages: Vec<Message>) -> Vec<Received> {
    messages.iter().for_each(|message| sender.send_message(message));
    let mut expected: Vec<_> =
        messages.into_iter().map(|message| (Decoded::Message(message), vec![])).collect();
    sender.codec.encode_ping(&mut sender.output);
    for (kind, length) in
        [(PayloadKind::Headers, HEADER_LENGTH), (PayloadKind::Headers, 0), (PayloadKind::Bodies, 9)]
    {
        sender.send_payload(ID, kind, &vec![7; length]);
        expected.push((Decoded::Payload { id: Some(ID), kind, length }, vec![7; length]));
    }
    expected
}

#[test]
fn messages_round_trip_at_any_split() {
    for seed in 0..200 {
        let mut rng = StdRng::seed_from_u64(seed);
        let (mut sender, mut receiver) = (connect_endpoint(), connect_endpoint());
        let messages = generate_messages(&mut rng, |limit| limit.div_ceil(1 << (seed % 12)));
        let expected = send_everything(&mut sender, messages);
        assert_eq!(
            receiver.receive_fragments(&sender.output, &mut rng),
            Ok(expected),
            "seed {seed}"
        );
        assert_eq!(receiver.output, build_frame(2, 8, &1u64.to_le_bytes()));
    }
}

#[test]
fn route_without_a_fee_rate_accepts_every_transaction() {
    let route = TransactionMessage::Route { hop_count: Some(2), min_fee_rate: 0 };
    let expected = vec![(Decoded::Message(Message::Transaction(route)), vec![])];
    assert_eq!(connect_endpoint().receive_bytes(&build_frame(20, 1, &[2])), Ok(expected));
}

#[test]
fn commit_limit_of_release_0_5_0_has_no_vote() {
    let block = BlockId { height: 7, ..BlockId::default() };
    let height = 7_u64.to_le_bytes();
    let content = [&height[..], &block.hash.0, &height, &height, &[0; 4]].concat();
    let limit = chainsync_core::wire::AnnouncedLimit::new(block);
    let message =
        Message::CommitLimit(chainsync_core::wire::AnnouncedLimit { vote_height: 0, ..limit });
    let frame = build_frame(27, content.len() as u32, &content);
    assert_eq!(
        connect_endpoint().receive_bytes(&frame),
        Ok(vec![(Decoded::Message(message), vec![])])
    );
}

#[test]
fn counts_above_their_limit_are_violations() {
    let messages = generate_messages(&mut StdRng::seed_from_u64(1), |limit| limit + 1);
    let statements =
        generate_statements(&mut StdRng::seed_from_u64(1), BlockId::default(), |limit| limit + 1);
    for message in messages[1..9].iter().chain(&statements[..5]) {
        let mut sender = connect_endpoint();
        sender.send_message(message);
        let result = connect_endpoint().receive_bytes(&sender.output);
        assert!(matches!(result, Err(WireError::Violation(_))), "{result:?}");
    }
}

#[test]
fn malformed_frames_are_rejected_before_their_content_arrives() {
    let reversed_range =
        [&1u32.to_le_bytes()[..], &2u64.to_le_bytes(), &1u64.to_le_bytes()].concat();
    for frame in [
        build_frame(0, 132, &[0; 132]),
        build_frame(3, 20_472, &[]),
        build_frame(200, u32::MAX, &[]),
        build_frame(6, 7, &[0; 8]),
        build_frame(6, 8 + 249, &[0; 8]),
        build_frame(6, 8 + 2001 * 250, &[0; 8]),
        build_frame(10, 8 + 8_000_997, &[0; 8]),
        build_frame(1, 0, &[]),
        build_frame(4, 20, &reversed_range),
        build_frame(7, 56, &[0; 56]),
        build_frame(9, 52, &[0; 52]),
    ] {
        let result = connect_endpoint().receive_bytes(&frame);
        assert!(matches!(result, Err(WireError::Violation(_))), "{frame:?}: {result:?}");
    }
    assert_eq!(
        connect_endpoint().receive_bytes(&build_frame(10, 8 + 8_000_996, &[0; 8])),
        Ok(vec![])
    );
}

#[test]
fn malformed_frames_without_checksums_are_rejected_after_their_first_five_bytes() {
    for (frame_type, length) in [
        (0, 132),
        (3, 20_472),
        (200, u32::MAX),
        (6, 7),
        (6, 8 + 249),
        (6, 8 + 2001 * 250),
        (10, 8 + 8_000_997),
    ] {
        let mut endpoint = create_endpoint_without(ChainSpec::default(), Features::CHECKSUMS);
        let stream = [endpoint.take_output(), build_bare_frame(frame_type, length, &[])].concat();
        let result = endpoint.receive_bytes(&stream);
        assert!(matches!(result, Err(WireError::Violation(_))), "{frame_type}: {result:?}");
    }
}

#[test]
fn unknown_types_and_appended_fields_are_skipped() {
    let longer_busy = [&ID.0.to_le_bytes()[..], b"more"].concat();
    let stream =
        [build_frame(200, 20_471, &[9; 20_471]), build_frame(13, 12, &longer_busy)].concat();
    let expected = vec![(Decoded::Message(Message::Busy(ID)), vec![])];
    assert_eq!(connect_endpoint().receive_bytes(&stream), Ok(expected));
}

#[test]
fn other_chain_version_or_protocol_is_incompatible() {
    let receive_hello = |bytes: &[u8]| create_endpoint(ChainSpec::default()).receive_bytes(bytes);
    let other_chain = create_endpoint(ChainSpec { name: "other".into(), ..Default::default() });
    let mut hello = create_endpoint(ChainSpec::default()).output;
    hello[11] = 9;
    update_trailer(&mut hello);
    assert_eq!(receive_hello(&hello).map(|received| received.len()), Ok(1), "versions 1 to 9");
    hello[9] = 2;
    update_trailer(&mut hello);
    for stream in [&hello[..], &other_chain.output, b"GET / HTTP/1.1\r\n"] {
        assert!(matches!(receive_hello(stream), Err(WireError::Incompatible(_))));
    }
    let early_ping = [&b"CSYN"[..], &build_bare_frame(1, 8, &[0; 8])].concat();
    assert!(matches!(receive_hello(&early_ping), Err(WireError::Violation(_))));
}

#[test]
fn connection_has_the_features_that_both_sides_list() {
    const FEATURES_OFFSET: usize = 141;
    let protocol = NativeProtocol::new(&NativeChain::new(ChainSpec::default()).unwrap());
    let negotiate = |hello: &[u8]| {
        let mut endpoint = create_endpoint(ChainSpec::default());
        assert_eq!(endpoint.receive_bytes(hello).map(|received| received.len()), Ok(1));
        endpoint.codec.restrict_capabilities(protocol.capabilities())
    };
    let mut hello = create_endpoint(ChainSpec::default()).output;
    hello[FEATURES_OFFSET..][..8].fill(0xff);
    update_trailer(&mut hello);
    assert_eq!(negotiate(&hello), protocol.capabilities());
    let released_hello =
        [&hello[..4], &build_bare_frame(0, 132, &hello[9..FEATURES_OFFSET])].concat();
    let capabilities = negotiate(&released_hello);
    assert_eq!((capabilities.features, capabilities.body_runs), (Features::empty(), true));
}

/// Bug 2230. Only a connection with checksums bans its peer.
#[test]
fn hello_with_any_other_length_starts_no_connection_with_checksums() {
    let hello = create_endpoint(ChainSpec::default()).output;
    let protocol = NativeProtocol::new(&NativeChain::new(ChainSpec::default()).unwrap());
    let content = [&hello[9..], &[7; 100]].concat();
    for length in (0..content.len()).filter(|length| 9 + length != hello.len()) {
        let frame = build_bare_frame(0, length as u32, &content[..length]);
        let mut endpoint = create_endpoint(ChainSpec::default());
        let is_accepted = endpoint.receive_bytes(&[&hello[..4], &frame].concat()).is_ok();
        assert_eq!(is_accepted, length == 132, "length {length}");
        assert!(
            !(is_accepted
                && endpoint.codec.restrict_capabilities(protocol.capabilities()).has_checksums)
        );
    }
}

#[test]
fn other_network_with_the_same_genesis_is_incompatible() {
    let chain = BitcoinChain::new(Preset::find_by_name("bitcoin").unwrap());
    let hello = Hello {
        nonce: 3,
        is_outbound: false,
        unix_seconds: 0,
        claim: Claim::default(),
        fleet_keys: FleetKeys::default(),
    };
    let mut endpoint = Endpoint::new(&NativeProtocol::new(&chain), hello);
    let mut stream = endpoint.take_output();
    stream.last_chunk_mut::<5>().unwrap()[0] = b'\n';
    update_trailer(&mut stream);
    let expected = WireError::Incompatible(r#"network is "bitcoi\n", expected "bitcoin""#.into());
    assert_eq!(endpoint.receive_bytes(&stream), Err(expected));
}

#[test]
fn mutated_streams_never_panic_or_depend_on_the_split() {
    let mut rng = StdRng::seed_from_u64(2);
    // Checksums reject almost every mutation before it reaches the parsers.
    for (missing, expected) in
        [(Features::CHECKSUMS, 3000..27_000), (Features::empty(), 27_000..30_000)]
    {
        let create_endpoint = || create_endpoint_without(ChainSpec::default(), missing);
        let mut sender = create_endpoint();
        send_everything(&mut sender, generate_messages(&mut rng, |_| 2));
        let rejected_count = fuzz_stream(create_endpoint, &sender.output, 30_000, &mut rng);
        assert!(expected.contains(&rejected_count), "{rejected_count}");
    }
}
