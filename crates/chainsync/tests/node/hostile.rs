//! Peers that break the protocol, flood or fall silent.

use std::io::{self, Write};
use std::net::{SocketAddr, TcpListener};
use std::sync::Mutex;
use std::thread;

use chainsync::wire::PayloadKind;
use chainsync::{NodeHandle, PeerState, PeerStatus};
use chainsync_core::{Counters, RequestId};

use crate::fixture::{TestChain, create_directory, wait_until};
use crate::mock::{MockConnection, start_honest_peer, start_mock_peer};

/// Returns the peer at `address` once its last error contains `text`.
/// `text` may have alternatives, separated by `|`.
#[track_caller]
fn wait_for_error(node: &NodeHandle, address: SocketAddr, text: &str) -> PeerStatus {
    let is_match = |peer: &PeerStatus| {
        peer.address == address.to_string()
            && peer
                .last_error
                .as_ref()
                .is_some_and(|error| text.split('|').any(|it| error.contains(it)))
    };
    let mut peer = None;
    let is_found = wait_until(|| {
        peer = node.get_peers().into_iter().find(is_match);
        peer.is_some()
    });
    assert!(is_found, "no error with {text:?} in {:#?}", node.get_peers());
    peer.unwrap()
}

/// Checks that a peer whose `send_bodies` misbehaves gets the error `text`, and that the node then
/// syncs from an honest one. Returns the state of the first peer at its error.
#[track_caller]
fn run_against(
    text: &str,
    send_bodies: fn(&mut MockConnection, RequestId, Vec<u8>) -> io::Result<()>,
) -> PeerState {
    let (chain, directory) = (TestChain::generate(20, |_| 300_000), create_directory());
    let address = start_mock_peer(&chain, send_bodies);
    let node = chain.start_node(directory.path(), &[address]);
    let state = wait_for_error(&node, address, text).state;
    let addresses = [address, start_honest_peer(&chain)].map(|address| address.to_string());
    node.reload(addresses.into(), chain.anchor.clone()).unwrap();
    chain.wait_for_tip(&node);
    state
}

#[test]
fn reply_to_an_unknown_id_is_banned() {
    let state = run_against("not outstanding", |connection, _, payload| {
        connection.send_payload(RequestId(u64::MAX), PayloadKind::Bodies, &payload)
    });
    assert_eq!(state, PeerState::Banned);
}

#[test]
fn second_reply_is_banned() {
    let state = run_against("not outstanding", |connection, id, payload| {
        (0..2).try_for_each(|_| connection.send_payload(id, PayloadKind::Bodies, &payload))
    });
    assert_eq!(state, PeerState::Banned);
}

#[test]
fn wrong_length_or_kind_is_banned() {
    // A body of one piece is always requested whole, so the expected length is known.
    let chain = TestChain::generate(20, |_| 200_000);
    let (directory, text) = (create_directory(), "199999 bytes of Bodies, expected 200000 bytes");
    let address = start_mock_peer(&chain, |connection, id, payload| {
        connection.send_payload(id, PayloadKind::Bodies, &payload[1..])
    });
    let node = chain.start_node(directory.path(), &[address]);
    assert_eq!(wait_for_error(&node, address, text).state, PeerState::Banned);
    // After a slow handshake, the first request is for pieces instead of a whole body.
    let state = run_against("bytes of Bodies, expected", |connection, id, payload| {
        connection.send_payload(id, PayloadKind::Bodies, &payload[1..])
    });
    assert_eq!(state, PeerState::Banned);
    let state = run_against("of Headers, expected", |connection, id, _| {
        connection.send_payload(id, PayloadKind::Headers, &[])
    });
    assert_eq!(state, PeerState::Banned);
}

#[test]
fn corrupt_body_is_banned() {
    let text = "body at height|differ from their hashes";
    let state = run_against(text, |connection, id, mut payload| {
        payload[1000] ^= 1;
        connection.send_payload(id, PayloadKind::Bodies, &payload)
    });
    assert_eq!(state, PeerState::Banned);
}

#[test]
fn corrupt_native_body_bans_nobody() {
    let state = run_against("does not match its checksum", |connection, id, payload| {
        connection.send_altered_bodies(id, &payload, 1000)
    });
    assert_ne!(state, PeerState::Banned);
}

/// Syncs from one peer, whose path corrupts each reply of the connections that `is_faulty` selects
/// by their index and by the index of the reply in them. Returns the node's counters.
fn sync_through_faulty_path(is_faulty: fn(usize, usize) -> bool) -> Counters {
    let (chain, directory) = (TestChain::generate(20, |_| 200_000), create_directory());
    let reply_counts = Mutex::new(Vec::new());
    let address = start_mock_peer(&chain, move |connection, id, payload| {
        let (client, mut counts) = (connection.stream.peer_addr()?, reply_counts.lock().unwrap());
        let index = counts.iter().position(|(other, _)| *other == client).unwrap_or_else(|| {
            counts.push((client, 0));
            counts.len() - 1
        });
        let is_altered = is_faulty(index, counts[index].1);
        counts[index].1 += 1;
        drop(counts);
        match is_altered {
            true => connection.send_altered_bodies(id, &payload, 1000),
            false => connection.send_payload(id, PayloadKind::Bodies, &payload),
        }
    });
    chain.wait_for_tip(&chain.start_node(directory.path(), &[address])).sync.counters
}

#[test]
fn only_peer_is_reached_after_its_path_has_corrupted_three_connections() {
    assert_eq!(sync_through_faulty_path(|index, _| index < 3).bans, 0);
}

#[test]
fn ping_flood_is_disconnected_without_a_ban() {
    let state = run_against("flood", |connection, _, _| {
        let (mut pings, mut reader) = (Vec::new(), connection.stream.try_clone()?);
        thread::spawn(move || io::copy(&mut reader, &mut io::sink()));
        (0..1000).for_each(|_| connection.codec.encode_ping(&mut pings));
        loop {
            connection.stream.write_all(&pings)?;
        }
    });
    assert_ne!(state, PeerState::Banned);
}

#[test]
fn silence_in_mid_payload_is_disconnected_without_a_ban() {
    let state = run_against("no input for", |connection, id, payload| {
        let mut output = Vec::new();
        connection.codec.encode_payload_prefix(id, PayloadKind::Bodies, &payload, &mut output);
        connection.stream.write_all(&[&output, &payload[..1000]].concat())?;
        io::copy(&mut connection.stream, &mut io::sink()).map(drop)
    });
    assert_ne!(state, PeerState::Banned);
}

#[test]
fn missing_handshake_times_out() {
    let (chain, directory) = (TestChain::generate(1, |_| 0), create_directory());
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let address = listener.local_addr().unwrap();
    let node = chain.start_node(directory.path(), &[address]);
    assert_ne!(wait_for_error(&node, address, "no handshake").state, PeerState::Banned);
}

#[test]
fn late_reply_to_a_cancelled_request_costs_nothing() {
    assert_eq!(send_late_reply(std::time::Duration::from_millis(1200)), None);
}

/// A reply that seems to be in transfer may be stopped by a reconnect instead of being drained.
#[test]
fn reply_that_is_cancelled_in_transfer_costs_at_most_a_reconnect() {
    let error = send_late_reply(std::time::Duration::ZERO);
    assert!(matches!(error.as_deref(), None | Some("closed to cancel its requests")), "{error:?}");
}

/// A peer pauses in mid-reply, another is added after `silence`, and the first then sends the rest.
/// Returns why a connection was closed, if one was.
fn send_late_reply(silence: std::time::Duration) -> Option<String> {
    let (chain, directory) = (TestChain::generate(20, |_| 300_000), create_directory());
    let (requested, request_receiver) = crossbeam_channel::unbounded();
    let (release, release_receiver) = crossbeam_channel::bounded::<()>(0);
    let slow_address = start_mock_peer(&chain, move |connection, id, payload| {
        let mut output = Vec::new();
        connection.codec.encode_payload_prefix(id, PayloadKind::Bodies, &payload, &mut output);
        connection.stream.write_all(&[&output, &payload[..1000]].concat())?;
        requested.send(payload.len() as u64 - 1000).ok();
        release_receiver.recv().ok();
        connection.stream.write_all(&payload[1000..])
    });
    let node = chain.start_node(directory.path(), &[slow_address]);
    let late_length = request_receiver.recv().unwrap();
    std::thread::sleep(silence);
    let addresses = [slow_address, start_honest_peer(&chain)].map(|address| address.to_string());
    node.reload(addresses.into(), chain.anchor.clone()).unwrap();
    let body_bytes = chain.wait_for_tip(&node).sync.counters.body_bytes;
    // Only the connections' buffers stay reserved, although a payload is incomplete.
    assert!(wait_until(|| node.get_status().buffered_bytes < 150 * 32 * 1024 + 100_000));
    drop(release);
    let find_error = || node.get_peers().into_iter().find_map(|peer| peer.last_error);
    let is_drained = || node.get_status().sync.counters.body_bytes >= body_bytes + late_length;
    assert!(wait_until(|| is_drained() || find_error().is_some()));
    let is_connected = |peer: &&PeerStatus| peer.state == PeerState::Connected;
    assert!(wait_until(|| node.get_peers().iter().filter(is_connected).count() == 2));
    let is_intact =
        |peer: &PeerStatus| peer.address == slow_address.to_string() || peer.last_error.is_none();
    assert!(node.get_peers().iter().all(is_intact));
    find_error()
}
