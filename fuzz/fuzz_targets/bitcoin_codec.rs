//! Bitcoin's protocol, and the blocks and transactions in it. The first byte has flags. The rest is a
//! stream whose checksums the target corrects, so that mutations reach the parsers.

#![no_main]

use std::sync::LazyLock;

use bitcoin::consensus::{deserialize, serialize};
use bitcoin::hashes::{Hash, sha256d};
use bitcoin::p2p::address::{AddrV2, AddrV2Message};
use bitcoin::p2p::message::{NetworkMessage, RawNetworkMessage};
use bitcoin::p2p::message_blockdata::{GetBlocksMessage, GetHeadersMessage, Inventory};
use bitcoin::p2p::message_network::VersionMessage;
use bitcoin::p2p::{Address, Magic, ServiceFlags};
use bitcoin::{Block, Network, Transaction};
use chainsync_bitcoin::{BitcoinChain, BitcoinProtocol, HEADER_LENGTH, Preset};
use chainsync_core::wire::{BlockReference, Message};
use chainsync_core::{BlockHash, Chain, RequestId};
use chainsync_fuzz::{create_endpoint, decode_stream, write_seeds};

const FRAME_HEADER_LENGTH: usize = 24;
static CHAIN: LazyLock<BitcoinChain> =
    LazyLock::new(|| BitcoinChain::new(&Preset::BITCOIN_REGTEST));
static BLOCK: LazyLock<Block> =
    LazyLock::new(|| bitcoin::constants::genesis_block(Network::Regtest));

fn generate_seeds(flags: u8) -> Vec<Vec<u8>> {
    let (services, hash) = (ServiceFlags::from(9), BLOCK.block_hash());
    let address = Address::new(&([8, 8, 8, 8], 8333).into(), services);
    let version =
        VersionMessage::new(services, 0, address.clone(), address.clone(), 4, "/x/".into(), 9);
    let version = NetworkMessage::Version(VersionMessage { version: 70016, ..version });
    let transaction = BLOCK.txdata[0].clone();
    let inventory = vec![
        Inventory::WitnessBlock(hash),
        Inventory::Block(hash),
        Inventory::Transaction(transaction.compute_txid()),
    ];
    let addr = AddrV2::Ipv4([8, 8, 8, 8].into());
    let messages = [
        NetworkMessage::Ping(1),
        NetworkMessage::SendHeaders,
        NetworkMessage::GetAddr,
        NetworkMessage::MemPool,
        NetworkMessage::FeeFilter(1000),
        NetworkMessage::Addr(vec![(1, address)]),
        NetworkMessage::AddrV2(vec![AddrV2Message { time: 1, services, addr, port: 8333 }]),
        NetworkMessage::Inv(inventory.clone()),
        NetworkMessage::GetData(inventory.clone()),
        NetworkMessage::NotFound(inventory),
        NetworkMessage::Block(BLOCK.clone()),
        NetworkMessage::Tx(transaction),
        NetworkMessage::GetBlocks(GetBlocksMessage::new(vec![hash], hash)),
        NetworkMessage::GetHeaders(GetHeadersMessage::new(vec![hash], hash)),
        NetworkMessage::Headers(vec![BLOCK.header; 2]),
    ];
    let encode_seed = |message| {
        let messages = [version.clone(), NetworkMessage::Verack, message];
        let frames = messages.map(|it| serialize(&RawNetworkMessage::new(Magic::REGTEST, it)));
        [vec![flags], frames.concat()].concat()
    };
    messages.map(encode_seed).into()
}

libfuzzer_sys::fuzz_target!(
    init: write_seeds("bitcoin_codec", (0..8).flat_map(generate_seeds)),
    |input: &[u8]| check_input(input)
);

fn check_content(content: &[u8]) {
    if let Some(header) = content.get(..HEADER_LENGTH) {
        _ = CHAIN.verify_body(1, header, content);
    }
    if let (Some(id), Ok(transaction)) =
        (CHAIN.compute_transaction_id(content), deserialize::<Transaction>(content))
    {
        assert_eq!(id, transaction.compute_txid().to_byte_array());
    }
}

fn check_input(input: &[u8]) {
    let Some((&flags, stream)) = input.split_first() else { return };
    let mut stream = stream.to_vec();
    let mut rest = &mut stream[..];
    while let Some(header) = rest.split_off_mut(..FRAME_HEADER_LENGTH)
        && let Some(content) =
            rest.split_off_mut(..u32::from_le_bytes(header.as_chunks().0[4]) as usize)
    {
        header[20..].copy_from_slice(&sha256d::Hash::hash(content)[..4]);
        check_content(content);
    }
    let protocol = BitcoinProtocol::new(&CHAIN);
    let protocol = if flags & 1 == 0 { protocol } else { protocol.for_sidecar() };
    let create_receiver = || {
        let mut endpoint = create_endpoint(&protocol, flags & 2 == 0);
        if flags & 4 == 0 {
            let last = BlockReference { hash: CHAIN.genesis_hash(), height: None };
            endpoint.send_message(&Message::GetBodies { id: RequestId(1), last, count: 1 });
            let locator = vec![BlockReference { hash: BlockHash([0; 32]), height: None }];
            endpoint.send_message(&Message::GetHeaders {
                id: RequestId(2),
                locator,
                stop: None,
                max_count: 2000,
            });
        }
        endpoint
    };
    decode_stream(create_receiver, &stream);
}
