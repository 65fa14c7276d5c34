//! The test vectors of `docs/reference/protocol.md`, which a separate implementation computed.

use chainsync_core::codec_harness::Endpoint;
use chainsync_core::wire::{Claim, Features, Hello, Message, PayloadKind};
use chainsync_core::{BlockId, Chain, FleetKeys, RequestId};
use chainsync_native::{
    ChainSpec, Header, Miner, NativeChain, StateDigest, compute_body_root, digest_body,
};
use chainsync_wire::NativeProtocol;

const GENESIS_HASH: &str = "0aa2e46c74a3fa9662ccdf26361d86db4a0dc16f4f0a5bfba2e29f1907e4b7e4";
const BLOCK_HASH: &str = "526759affcfb3b02cd1cc3dde90c8658fa42f47112161b0431712521b9871137";

fn mine_first_block() -> (NativeChain, Miner, Header, Vec<u8>) {
    let chain = NativeChain::new(ChainSpec::default()).unwrap();
    let body: Vec<_> = (0..600).map(|index| (index % 127) as u8).collect();
    let mut miner = Miner::new(&chain);
    let header = Header::decode(&miner.mine_header(1_700_000_000, 600, compute_body_root(&body)));
    (chain, miner, header, body)
}

#[test]
fn hashes_and_digests_match_the_vectors() {
    let (chain, miner, header, body) = mine_first_block();
    assert_eq!(chain.format_hash(&chain.genesis_hash()), GENESIS_HASH);
    assert_eq!(header.nonce, 32);
    assert_eq!(chain.format_hash(&miner.tip().hash), BLOCK_HASH);
    assert_eq!(digest_body(&[]), Ok(0));
    assert_eq!(digest_body(&body), Ok(0xda42_7f9c_0575_03af));
    let state = StateDigest::default().fold_block(&miner.tip().hash, digest_body(&body).unwrap());
    assert_eq!(
        hex::encode(state.0),
        "1b8d179379c0ca1bfdfbe2d498dca69d57ea43fd3897204e8cf4b5f3fe0e980c"
    );
}

#[test]
fn frames_match_the_vectors() {
    let (chain, miner, _, body) = mine_first_block();
    let (hash, work) = (Some(miner.tip().hash), Some(miner.total_work()));
    let claim = Claim { height: 1, hash, work, first_body_height: 1, last_body_height: None };
    let hello = Hello {
        nonce: 7,
        is_outbound: true,
        unix_seconds: 0,
        claim,
        fleet_keys: FleetKeys::default(),
    };
    let protocol = NativeProtocol::new(&chain).without_features(!Features::CHECKSUMS);
    let mut endpoint = Endpoint::new(&protocol, hello);
    let assert_output = |endpoint: &mut Endpoint, expected: String| {
        assert_eq!(hex::encode(endpoint.take_output()), expected.replace(' ', ""));
    };
    let expected = format!(
        "4353594e 00 94000000 0100 0100 {GENESIS_HASH} 0700000000000000 0100000000000000 \
         {BLOCK_HASH} 21{} 0100000000000000 ffffffffffffffff 0004000000000000 00000000 40b014f5",
        "00".repeat(31)
    );
    assert_output(&mut endpoint, expected);

    let locator = vec![BlockId { height: 0, hash: chain.genesis_hash() }.into()];
    let id = RequestId(1);
    endpoint.send_message(&Message::GetHeaders { id, locator, stop: None, max_count: 2000 });
    let expected = format!(
        "2a 08000000 205f7b00 d3f01d58 \
         05 58000000 0100000000000000 d0070000 {} 01000000 0000000000000000 {GENESIS_HASH}",
        "00".repeat(32)
    );
    assert_output(&mut endpoint, expected);

    let id = RequestId(2);
    endpoint.send_message(&Message::GetBodies { id, last: miner.tip().into(), count: 1 });
    let expected = format!(
        "2a 08000000 9afa7bb4 14e3f6b5 \
         09 34000000 0200000000000000 01000000 0100000000000000 {BLOCK_HASH}"
    );
    assert_output(&mut endpoint, expected);

    endpoint.send_payload(id, PayloadKind::Bodies, &body);
    assert_output(
        &mut endpoint,
        format!(
            "2a 08000000 10f23007 a6f0127c 0a 60020000 0200000000000000 {}",
            hex::encode(&body)
        ),
    );
}
