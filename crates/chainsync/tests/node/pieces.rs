//! Bodies that move in pieces.

use std::fs;
use std::net::SocketAddr;
use std::sync::Arc;

use chainsync::wire::{BlockReference, Message, PayloadKind};
use chainsync::{NodeHandle, PeerState};
use chainsync_core::RequestId;
use chainsync_core::pieces::PieceRange;

use crate::fixture::{
    MAX_BODY_LENGTH, TestChain, create_directory, stop_node, wait_for_status, wait_until,
};
use crate::mock::{Incoming, MockConnection, encode_pieces, start_honest_peer, start_partial_peer};

const ID: RequestId = RequestId(1);

/// Starts a peer that has `pieces` of each body, and applies `error` to each reply's first byte.
fn start_holder(chain: &Arc<TestChain>, pieces: u128, error: u8) -> SocketAddr {
    start_partial_peer(chain, Some(pieces), move |connection, id, mut payload| {
        payload[0] ^= error;
        connection.send_payload(id, PayloadKind::Bodies, &payload)
    })
}

/// Returns whether `node` serves `pieces` of the first body, and fails if it sends wrong bytes.
fn is_served(chain: &Arc<TestChain>, node: &NodeHandle, pieces: PieceRange) -> bool {
    let mut client = MockConnection::connect(chain, node.listen_address().unwrap());
    let block = BlockReference { hash: chain.hashes[1], height: Some(1) };
    client.send(&Message::GetPieces { id: ID, block, pieces: pieces.clone() }).unwrap();
    let Incoming::Payload(ID, payload) = client.receive_reply() else { return false };
    assert!(payload == encode_pieces(chain, 1, &pieces), "pieces {pieces:?} are wrong");
    true
}

#[test]
fn pieces_are_relayed_before_their_body_is_complete_and_only_the_liar_is_banned() {
    let chain = TestChain::generate(3, |_| MAX_BODY_LENGTH);
    let directories = [create_directory(), create_directory()];
    let holders = [start_holder(&chain, 0b0101, 0), start_holder(&chain, 0b1010, 1)];
    let relay = chain.start_node(directories[0].path(), &holders);
    let node = chain.start_node(directories[1].path(), &[relay.listen_address().unwrap()]);
    assert!(wait_until(|| node.get_status().sync.counters.piece_replies == 6));
    assert!(is_served(&chain, &node, 2..3) && !is_served(&chain, &node, 0..2));
    let is_banned = |peer: &chainsync::PeerStatus| {
        peer.state == PeerState::Banned && peer.address == holders[1].to_string()
    };
    assert!(wait_until(|| relay.get_peers().iter().any(is_banned)));
    assert_eq!(relay.get_status().sync.downloaded_height, 0);

    // The first holder leaves, so its pieces cannot be fetched again.
    relay.reload(vec![start_holder(&chain, 0b1010, 0).to_string()], chain.anchor.clone()).unwrap();
    assert_eq!(chain.wait_for_tip(&relay).sync.counters.bans, 1);
    assert_eq!(chain.wait_for_tip(&node).sync.counters.bans, 0);
}

#[test]
fn stored_pieces_are_checked_on_each_read() {
    let (chain, directory) = (TestChain::generate(1, |_| MAX_BODY_LENGTH), create_directory());
    let node = chain.start_node(directory.path(), &[start_honest_peer(&chain)]);
    chain.wait_for_tip(&node);
    stop_node(&node);
    let node = chain.start_node(directory.path(), &[]);
    assert!([0..1, 1..3, 3..128, 9..10].into_iter().all(|it| is_served(&chain, &node, it)));

    let path = directory.path().join("segments/0000000000");
    let mut segment = fs::read(&path).unwrap();
    segment[400_000] ^= 1;
    fs::write(path, segment).unwrap();
    assert!(is_served(&chain, &node, 0..1), "only the requested pieces are read");
    assert!(!is_served(&chain, &node, 1..2));
    wait_for_status(&node, |status| status.sync.counters.repairs == 1);
}
