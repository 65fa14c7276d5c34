//! The wire protocol, against messages that the `bitcoin` crate encodes and decodes.

use bitcoin::consensus::{deserialize_partial, serialize};
use bitcoin::hashes::Hash;
use bitcoin::p2p::message::{NetworkMessage, RawNetworkMessage};
use bitcoin::p2p::message_blockdata::{GetHeadersMessage, Inventory};
use bitcoin::p2p::message_network::VersionMessage;
use bitcoin::p2p::{Address, Magic, ServiceFlags};
use chainsync_bitcoin::{BitcoinChain, BitcoinProtocol, Preset, build_regtest_header};
use chainsync_core::codec_harness::{Endpoint, Received, fuzz_stream};
use chainsync_core::wire::{
    BlockReference, Claim, Decoded, Features, Hello, Message, PayloadKind, TransactionMessage,
    WireError,
};
use chainsync_core::{BlockHash, FleetKeys, RequestId};
use rand::SeedableRng;
use rand::rngs::StdRng;

const ARCHIVE: Claim =
    Claim { height: 1000, hash: None, work: None, first_body_height: 1, last_body_height: None };

fn create_protocol() -> BitcoinProtocol {
    BitcoinProtocol::new(&BitcoinChain::new(&Preset::BITCOIN_REGTEST))
}

fn create_endpoint(is_outbound: bool) -> Endpoint {
    create_claiming_endpoint(is_outbound, ARCHIVE)
}

fn create_claiming_endpoint(is_outbound: bool, claim: Claim) -> Endpoint {
    Endpoint::new(
        &create_protocol(),
        Hello { nonce: 3, is_outbound, unix_seconds: 9, claim, fleet_keys: FleetKeys::default() },
    )
}

fn encode_messages(messages: impl IntoIterator<Item = NetworkMessage>) -> Vec<u8> {
    messages
        .into_iter()
        .flat_map(|message| serialize(&RawNetworkMessage::new(Magic::REGTEST, message)))
        .collect()
}

fn take_messages(endpoint: &mut Endpoint) -> Vec<NetworkMessage> {
    let (output, mut offset, mut messages) = (endpoint.take_output(), 0, Vec::new());
    while offset < output.len() {
        let (message, length) =
            deserialize_partial::<RawNetworkMessage>(&output[offset..]).unwrap();
        messages.push(message.into_payload());
        offset += length;
    }
    messages
}

fn build_handshake(version: u32, services: u64) -> [NetworkMessage; 3] {
    let address = Address::new(&([127, 0, 0, 1], 0).into(), ServiceFlags::NONE);
    let message =
        VersionMessage::new(services.into(), 0, address.clone(), address, 4, "/x/".into(), 1000);
    let version = NetworkMessage::Version(VersionMessage { version, ..message });
    [version, NetworkMessage::SendAddrV2, NetworkMessage::Verack]
}

fn connect_endpoint(services: u64) -> (Endpoint, Claim) {
    let mut endpoint = create_endpoint(true);
    let received = receive_messages(&mut endpoint, build_handshake(70016, services));
    let [(Decoded::Ready { nonce: 4, claim }, _)] = received[..] else { panic!("{received:?}") };
    endpoint.output.clear();
    (endpoint, claim)
}

fn receive_messages(
    endpoint: &mut Endpoint,
    messages: impl IntoIterator<Item = NetworkMessage>,
) -> Vec<Received> {
    endpoint.receive_fragments(&encode_messages(messages), &mut StdRng::seed_from_u64(1)).unwrap()
}

/// Builds a block without transactions, which is also a valid entry of a header payload.
fn build_block(parent: u8) -> bitcoin::Block {
    let header = build_regtest_header(&BlockHash([parent; 32]), &[0; 32], 0);
    bitcoin::Block { header: bitcoin::consensus::deserialize(&header).unwrap(), txdata: vec![] }
}

fn build_reference(hash: bitcoin::BlockHash) -> BlockReference {
    BlockReference { hash: BlockHash(hash.to_byte_array()), height: None }
}

fn build_body_request(id: u64, block: &bitcoin::Block) -> Message {
    Message::GetBodies { id: RequestId(id), last: build_reference(block.block_hash()), count: 1 }
}

fn wrap_message(message: Message) -> Vec<Received> {
    vec![(Decoded::Message(message), vec![])]
}

fn wrap_payload(id: Option<u64>, kind: PayloadKind, payload: Vec<u8>) -> Vec<Received> {
    vec![(Decoded::Payload { id: id.map(RequestId), kind, length: payload.len() }, payload)]
}

#[test]
fn service_bits_set_the_body_range() {
    for (services, first_body_height) in [(1 | 8, 1), (1024 | 8, 715), (1, u64::MAX), (8, u64::MAX)]
    {
        assert_eq!(connect_endpoint(services).1, Claim { first_body_height, ..ARCHIVE });
    }
}

#[test]
fn local_claim_sets_the_service_bits_and_height() {
    let get_version = |protocol: BitcoinProtocol, first_body_height| {
        let claim = Claim { first_body_height, last_body_height: Some(900), ..ARCHIVE };
        let mut endpoint = Endpoint::new(
            &protocol,
            Hello {
                nonce: 3,
                is_outbound: false,
                unix_seconds: 9,
                claim,
                fleet_keys: FleetKeys::default(),
            },
        );
        assert!(endpoint.output.is_empty());
        receive_messages(&mut endpoint, build_handshake(70016, 0));
        let messages = take_messages(&mut endpoint);
        let [NetworkMessage::Version(version), NetworkMessage::Verack] = &messages[..] else {
            panic!("{messages:?}")
        };
        assert_eq!((version.nonce, version.start_height, version.relay), (3, 900, false));
        version.services.to_u64()
    };
    let services = [1, 613, 614, u64::MAX].map(|height| get_version(create_protocol(), height));
    assert_eq!(services, [1 | 8 | 1024, 8 | 1024, 8, 8]);
    assert_eq!(get_version(create_protocol().for_sidecar(), 800), 1 | 8);
}

#[test]
fn other_network_or_old_version_is_incompatible() {
    let mainnet = serialize(&RawNetworkMessage::new(Magic::BITCOIN, NetworkMessage::Verack));
    for stream in [&mainnet, &encode_messages(build_handshake(60000, 9))] {
        assert!(matches!(
            create_endpoint(true).receive_bytes(stream),
            Err(WireError::Incompatible(_))
        ));
    }
    assert!(matches!(connect_endpoint(9).0.receive_bytes(&mainnet), Err(WireError::Corrupt(_))));
    let early = [NetworkMessage::Verack, NetworkMessage::Block(build_block(1))];
    assert_eq!(receive_messages(&mut create_endpoint(true), early), []);
}

#[test]
fn ping_is_answered_unless_its_checksum_is_wrong() {
    let (mut endpoint, _) = connect_endpoint(9);
    let mut stream = encode_messages([
        NetworkMessage::Ping(1),
        NetworkMessage::FeeFilter(0),
        NetworkMessage::Ping(2),
    ]);
    stream[20] ^= 1;
    assert_eq!(endpoint.receive_bytes(&stream), Ok(vec![]));
    assert_eq!(take_messages(&mut endpoint), [NetworkMessage::Pong(2)]);
}

#[test]
fn blocks_match_the_newest_request_for_their_hash() {
    let (mut endpoint, _) = connect_endpoint(9);
    let blocks = [1, 2, 3].map(build_block);
    for (id, index) in [(1, 0), (2, 1), (3, 2), (4, 0)] {
        endpoint.send_message(&build_body_request(id, &blocks[index]));
    }
    let inventory =
        blocks.each_ref().map(|block| vec![Inventory::WitnessBlock(block.block_hash())]);
    assert_eq!(take_messages(&mut endpoint)[0], NetworkMessage::GetData(inventory[0].clone()));
    for (index, id) in [(1, Some(2)), (1, None), (0, Some(4)), (0, Some(1))] {
        let received =
            receive_messages(&mut endpoint, [NetworkMessage::Block(blocks[index].clone())]);
        assert_eq!(received, wrap_payload(id, PayloadKind::Bodies, serialize(&blocks[index])));
    }
    let received = receive_messages(&mut endpoint, [NetworkMessage::NotFound(inventory.concat())]);
    assert_eq!(received, wrap_message(Message::NotFound(RequestId(3))));
}

#[test]
fn ignored_requests_are_forgotten_after_4096_more() {
    let (mut endpoint, _) = connect_endpoint(9);
    for id in 1..=4097 {
        endpoint.send_message(&build_body_request(id, &build_block(id.min(3) as u8)));
    }
    for (parent, id) in [(1, None), (2, Some(2))] {
        let received =
            receive_messages(&mut endpoint, [NetworkMessage::Block(build_block(parent))]);
        assert_eq!(
            received,
            wrap_payload(id, PayloadKind::Bodies, serialize(&build_block(parent)))
        );
    }
}

#[test]
fn headers_match_their_locator_or_are_announcements() {
    let (mut endpoint, _) = connect_endpoint(9);
    for id in 1..=3 {
        let locator = vec![BlockReference { hash: BlockHash([id; 32]), height: Some(5) }];
        endpoint.send_message(&Message::GetHeaders {
            id: RequestId(id.into()),
            locator,
            stop: None,
            max_count: 2000,
        });
    }
    let mut receive_headers = |parent, count| {
        receive_messages(
            &mut endpoint,
            [NetworkMessage::Headers(vec![build_block(parent).header; count])],
        )
    };
    let hash = Some(build_reference(build_block(9).block_hash()).hash);
    assert_eq!(receive_headers(9, 8), wrap_message(Message::Claim(Claim { hash, ..ARCHIVE })));
    for (parent, count, id) in
        [(9, 9, None), (1, 2000, Some(1)), (0, 0, Some(3)), (2, 1, Some(2)), (0, 0, None)]
    {
        let payload = serialize(&build_block(parent)).repeat(count);
        assert_eq!(receive_headers(parent, count), wrap_payload(id, PayloadKind::Headers, payload));
    }
}

#[test]
fn largest_inv_yields_one_claim_and_leaves_a_limited_range_to_the_verified_tip() {
    let (mut endpoint, _) = connect_endpoint(1024 | 8);
    let mut inventory = vec![Inventory::Transaction(Hash::all_zeros()); 50_000];
    assert_eq!(receive_messages(&mut endpoint, [NetworkMessage::Inv(inventory.clone())]), []);
    inventory[5] = Inventory::Block(Hash::from_byte_array([1; 32]));
    inventory[9] = Inventory::Block(Hash::from_byte_array([2; 32]));
    let claim = Claim { hash: Some(BlockHash([2; 32])), first_body_height: 715, ..ARCHIVE };
    assert_eq!(
        receive_messages(&mut endpoint, [NetworkMessage::Inv(inventory)]),
        wrap_message(Message::Claim(claim))
    );
}

#[test]
fn claim_is_announced_when_its_hash_or_served_height_changes() {
    let (mut endpoint, _) = connect_endpoint(9);
    for (byte, height, message_count) in [(1, 10, 1), (1, 10, 0), (1, 20, 1), (2, 20, 1)] {
        let claim =
            Claim { hash: Some(BlockHash([byte; 32])), last_body_height: Some(height), ..ARCHIVE };
        endpoint.send_message(&Message::Claim(claim));
        let expected =
            NetworkMessage::Inv(vec![Inventory::Block(Hash::from_byte_array([byte; 32]))]);
        assert_eq!(take_messages(&mut endpoint), vec![expected; message_count]);
    }
}

#[test]
fn server_answers_getdata_and_getheaders() {
    let (mut endpoint, _) = connect_endpoint(9);
    let (block, hash) = (build_block(1), build_block(1).block_hash());
    let (witness_entry, plain_entry) = (Inventory::WitnessBlock(hash), Inventory::Block(hash));
    let requests = [
        NetworkMessage::GetData(
            [vec![plain_entry, Inventory::Error], vec![witness_entry; 1000]].concat(),
        ),
        NetworkMessage::GetHeaders(GetHeadersMessage::new(vec![hash; 101], hash)),
    ];
    let mut expected: Vec<_> =
        (1..=1000).flat_map(|id| wrap_message(build_body_request(id, &block))).collect();
    let (id, reference) = (RequestId(1001), build_reference(hash));
    let (locator, stop) = (vec![reference; 101], Some(reference.hash));
    expected.extend(wrap_message(Message::GetHeaders { id, locator, stop, max_count: 2000 }));
    assert_eq!(receive_messages(&mut endpoint, requests), expected);

    endpoint.send_payload(RequestId(1), PayloadKind::Bodies, &serialize(&block));
    endpoint.send_message(&Message::NotFound(RequestId(2)));
    endpoint.send_payload(id, PayloadKind::Headers, &serialize(&block).repeat(300));
    let expected = [
        NetworkMessage::NotFound(vec![plain_entry]),
        NetworkMessage::Block(block.clone()),
        NetworkMessage::NotFound(vec![witness_entry]),
        NetworkMessage::Headers(vec![block.header; 300]),
    ];
    assert_eq!(take_messages(&mut endpoint), expected);
}

#[test]
fn lengths_and_counts_are_checked_before_the_content_arrives() {
    let build_prefix = |command: &str, length: u32, content: &[u8]| {
        let command = format!("{command:\0<12}");
        [
            &Magic::REGTEST.to_bytes()[..],
            command.as_bytes(),
            &length.to_le_bytes(),
            &[0; 4],
            content,
        ]
        .concat()
    };
    for stream in [
        build_prefix("block", 4_000_001, &[]),
        build_prefix("block", 79, &[]),
        build_prefix("\x1b[2J", u32::MAX, &[]),
        build_prefix("getheaders", 20_466, &[]),
        build_prefix("headers", 3 + 2001 * 81, &[0xfd, 0xd1, 0x07]),
        build_prefix("headers", 81, &[1]),
        build_prefix("headers", 0, &[]),
        build_prefix("inv", 3 + 50_001 * 36, &[0xfd, 0x51, 0xc3]),
        build_prefix("getdata", 9, &[0xff; 9]),
    ] {
        let result = connect_endpoint(9).0.receive_bytes(&stream);
        assert!(
            matches!(&result, Err(WireError::Corrupt(text)) if !text.contains('\x1b')),
            "{result:?}"
        );
    }
}

#[test]
fn malformed_content_with_a_valid_checksum_is_a_violation() {
    let long_locator = GetHeadersMessage::new(vec![Hash::all_zeros(); 102], Hash::all_zeros());
    let short_ping = NetworkMessage::Unknown { command: "ping".parse().unwrap(), payload: vec![0] };
    for message in [NetworkMessage::GetHeaders(long_locator), short_ping] {
        let result = connect_endpoint(9).0.receive_bytes(&encode_messages([message]));
        assert!(matches!(result, Err(WireError::Violation(_))), "{result:?}");
    }
}

#[test]
fn mutated_streams_never_panic_or_depend_on_the_split() {
    let (block, hash) = (build_block(1), build_block(1).block_hash());
    let inventory = vec![Inventory::Block(hash), Inventory::WitnessBlock(hash)];
    let stream = encode_messages(build_handshake(70016, 1032).into_iter().chain([
        NetworkMessage::Ping(1),
        NetworkMessage::Inv(inventory.clone()),
        NetworkMessage::GetData(inventory.clone()),
        NetworkMessage::Block(block.clone()),
        NetworkMessage::NotFound(inventory),
        NetworkMessage::GetHeaders(GetHeadersMessage::new(vec![hash], hash)),
        NetworkMessage::Headers(vec![block.header; 2]),
    ]));
    let create_client = || {
        let mut endpoint = create_endpoint(true);
        (1..=2).for_each(|id| endpoint.send_message(&build_body_request(id, &block)));
        endpoint
    };
    let rejected_count = fuzz_stream(create_client, &stream, 30_000, &mut StdRng::seed_from_u64(2));
    assert!((3000..27_000).contains(&rejected_count), "{rejected_count}");
}

#[test]
fn getblocks_lists_500_hashes_and_the_last_block_announces_the_tip() {
    let genesis_hash = BitcoinChain::new(&Preset::BITCOIN_REGTEST).genesis_hash();
    let mut hashes: Vec<_> =
        (0..=700u32).map(|n| bitcoin::BlockHash::hash(&n.to_le_bytes())).collect();
    hashes[0] = bitcoin::BlockHash::from_byte_array(genesis_hash.0);
    let chain: Vec<_> = hashes.iter().map(|hash| build_reference(*hash).hash).collect();
    let build_inventory = |heights: std::ops::RangeInclusive<usize>| {
        NetworkMessage::Inv(hashes[heights].iter().copied().map(Inventory::Block).collect())
    };
    let (mut endpoint, _) = connect_endpoint(9);
    endpoint.send_message(&Message::Claim(Claim { hash: Some(chain[700]), ..ARCHIVE }));
    endpoint.output.clear();
    let mut list_blocks = |start, stop| {
        let request = bitcoin::p2p::message_blockdata::GetBlocksMessage::new(vec![start], stop);
        let received = receive_messages(&mut endpoint, [NetworkMessage::GetBlocks(request)]);
        let Decoded::Message(Message::GetSkeleton { id, locator, stride }) = &received[0].0 else {
            panic!("{received:?}")
        };
        let reply = chainsync_core::serve::resolve_skeleton(&chain[..], *id, locator, *stride);
        endpoint.send_message(&reply);
        take_messages(&mut endpoint)
    };
    let (none, unknown) = (bitcoin::BlockHash::all_zeros(), bitcoin::BlockHash::hash(b""));
    assert_eq!(list_blocks(hashes[10], hashes[20]), [build_inventory(11..=19)]);
    assert_eq!(list_blocks(hashes[700], none), []);
    assert_eq!(list_blocks(unknown, none), [build_inventory(1..=500)]);

    let block = build_block(0);
    for (height, announcement) in [(499, None), (500, Some(build_inventory(700..=700)))] {
        let request = NetworkMessage::GetData(vec![Inventory::WitnessBlock(hashes[height])]);
        let received = receive_messages(&mut endpoint, [request]);
        let Decoded::Message(Message::GetBodies { id, .. }) = received[0].0 else {
            panic!("{received:?}")
        };
        endpoint.send_payload(id, PayloadKind::Bodies, &serialize(&block));
        let expected = announcement.into_iter().chain([NetworkMessage::Block(block.clone())]);
        assert_eq!(take_messages(&mut endpoint), expected.collect::<Vec<_>>());
    }
}

#[test]
fn sidecar_paces_blocks_only_for_a_full_node_that_answers_pings() {
    let hello = Hello {
        nonce: 3,
        is_outbound: false,
        unix_seconds: 9,
        claim: ARCHIVE,
        fleet_keys: FleetKeys::default(),
    };
    let mut endpoint = Endpoint::new(&create_protocol().for_sidecar(), hello);
    receive_messages(&mut endpoint, build_handshake(70016, 0));
    // Returns how many of 20 blocks are admitted, and the pong for the last ping.
    let send_blocks = |endpoint: &mut Endpoint, length| {
        let Endpoint { codec, output, .. } = endpoint;
        let count = (0..20).filter(|_| codec.admit_bodies(length, output)).count();
        let Some(NetworkMessage::Ping(nonce)) = take_messages(endpoint).pop() else { panic!() };
        (count, NetworkMessage::Pong(nonce))
    };
    for (length, expected_count) in
        [(1_000_000, 20), (1_000_000, 3), (1_000_000, 4), (3_900_000, 2)]
    {
        let (count, pong) = send_blocks(&mut endpoint, length);
        assert_eq!(count, expected_count);
        receive_messages(&mut endpoint, [pong]);
    }
    let entries = vec![Inventory::WitnessBlock(bitcoin::BlockHash::all_zeros()); 17];
    receive_messages(&mut endpoint, [NetworkMessage::GetData(entries)]);
    assert_eq!(send_blocks(&mut endpoint, 1_000_000).0, 20);
}

#[test]
fn addresses_are_decoded_only_after_getaddr_and_up_to_a_limit() {
    let address = Address::new(&([192, 0, 2, 1], 8333).into(), ServiceFlags::from(1 | 8));
    let count_addresses = |endpoint: &mut Endpoint| -> usize {
        let message = NetworkMessage::Addr(vec![(7, address.clone()); 1000]);
        let count = |(decoded, _): Received| match decoded {
            Decoded::Message(Message::Addresses(addresses)) => addresses.len(),
            _ => 0,
        };
        receive_messages(endpoint, [message]).into_iter().map(count).sum()
    };
    let (mut endpoint, _) = connect_endpoint(1 | 8);
    assert_eq!(count_addresses(&mut endpoint), 0);
    endpoint.codec.encode(&Message::GetAddresses, &mut endpoint.output);
    assert_eq!(take_messages(&mut endpoint), [NetworkMessage::GetAddr]);
    assert_eq!([(); 3].map(|()| count_addresses(&mut endpoint)), [1000, 100, 0]);
}

fn connect_relaying_peer(relay: bool) -> Endpoint {
    let (mut endpoint, mut handshake) = (create_endpoint(true), build_handshake(70016, 9));
    let NetworkMessage::Version(version) = &mut handshake[0] else { unreachable!() };
    version.relay = relay;
    receive_messages(&mut endpoint, handshake);
    endpoint.output.clear();
    endpoint
}

#[test]
fn only_a_relaying_peer_takes_part_in_passing_on_transactions() {
    let txid = bitcoin::Txid::from_byte_array([7; 32]);
    let messages = [
        // What Bitcoin Core sends during its initial sync, and after it.
        NetworkMessage::FeeFilter(9_170_997),
        NetworkMessage::FeeFilter(1000),
        NetworkMessage::Inv(vec![Inventory::Transaction(txid)]),
        NetworkMessage::GetData(vec![Inventory::WitnessTransaction(txid)]),
    ];
    let expected = [
        TransactionMessage::Route { hop_count: None, min_fee_rate: 9_170_997 },
        TransactionMessage::Route { hop_count: Some(0), min_fee_rate: 1000 },
        TransactionMessage::Request([7; 32]),
    ]
    .map(|message| (Decoded::Message(Message::Transaction(message)), Vec::new()));
    for (relay, expected) in [(true, &expected[..]), (false, &[])] {
        let mut endpoint = connect_relaying_peer(relay);
        let capabilities = endpoint.codec.restrict_capabilities(Default::default());
        assert_eq!(capabilities.features.contains(Features::TRANSACTIONS), relay);
        assert_eq!(receive_messages(&mut endpoint, messages.clone()), expected);
    }
    let stream = encode_messages(messages);
    let rng = &mut StdRng::seed_from_u64(1);
    assert!(fuzz_stream(|| connect_relaying_peer(true), &stream, 3000, rng) > 100);
}

#[test]
fn transaction_is_announced_by_txid_and_sent_whole() {
    let transaction = bitcoin::constants::genesis_block(bitcoin::Network::Bitcoin).txdata.remove(0);
    let (mut endpoint, txid) = (connect_relaying_peer(true), transaction.compute_txid());
    for message in [
        TransactionMessage::Route { hop_count: Some(1), min_fee_rate: 0 },
        TransactionMessage::Announce(vec![txid.to_byte_array()]),
        TransactionMessage::Part { bytes: serialize(&transaction), is_last: true },
    ] {
        endpoint.send_message(&Message::Transaction(message));
    }
    let announcement = NetworkMessage::Inv(vec![Inventory::Transaction(txid)]);
    assert_eq!(take_messages(&mut endpoint), [announcement, NetworkMessage::Tx(transaction)]);
}

#[test]
fn long_reply_is_announced_in_batches_only_to_a_full_node_that_sees_no_block_service() {
    let payload = Vec::from_iter((0..20).flat_map(|parent| serialize(&build_block(parent))));
    for (first_body_height, user_agent, expected_counts) in [
        (981, "/x/", &[16, 20][..]),
        (982, "/x/", &[20]),
        (1, "/x/", &[20]),
        (981, "/chainsync:0.3.0/", &[20]),
    ] {
        let mut endpoint = create_claiming_endpoint(true, Claim { first_body_height, ..ARCHIVE });
        let mut handshake = build_handshake(70016, 9);
        let NetworkMessage::Version(version) = &mut handshake[0] else { unreachable!() };
        version.user_agent = user_agent.into();
        receive_messages(&mut endpoint, handshake);
        endpoint.send_payload(RequestId(1), PayloadKind::Headers, &payload);
        let counts = take_messages(&mut endpoint).into_iter().filter_map(|message| match message {
            NetworkMessage::Headers(headers) => Some(headers.len()),
            _ => None,
        });
        assert_eq!(counts.collect::<Vec<_>>(), expected_counts);
    }
}
