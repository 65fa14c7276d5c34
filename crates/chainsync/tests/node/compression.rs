//! Compressed replies between nodes, and from hostile peers.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use chainsync::wire::{Message, PayloadKind};
use chainsync::{NodeHandle, PeerState};
use chainsync_core::RequestId;
use tempfile::TempDir;

use crate::fixture::{
    MAX_BODY_LENGTH, TestChain, create_directory, create_executor, wait_for_status, wait_until,
};
use crate::mock::{Incoming, MockConnection, start_honest_peer, start_mock_peer};

type FrameEncoder = fn(&[u8]) -> Vec<u8>;

fn generate_chain() -> Arc<TestChain> {
    let get_length = |height| if height % 10 == 0 { MAX_BODY_LENGTH } else { 3000 };
    TestChain::generate_with(200, get_length, |body| {
        body.chunks_mut(100).step_by(2).for_each(|chunk| chunk.fill(0))
    })
}

fn start_archive(chain: &Arc<TestChain>, uses_compression: bool) -> (NodeHandle, TempDir) {
    let directory = create_directory();
    let node = chain.describe_server(directory.path(), &[start_honest_peer(chain)]);
    let node = node.compression(uses_compression).start(create_executor(directory.path())).unwrap();
    chain.wait_for_tip(&node);
    (node, directory)
}

fn compress_bytes(bytes: &[u8]) -> Vec<u8> {
    let mut frame = Vec::with_capacity(zstd_safe::compress_bound(bytes.len()));
    zstd_safe::compress(&mut frame, bytes, 3).unwrap();
    frame
}

/// Returns whether the body at height 10 arrives compressed.
fn fetch_body(chain: &Arc<TestChain>, archive: &NodeHandle, is_accepted: bool) -> bool {
    let mut client = MockConnection::connect(chain, archive.listen_address().unwrap());
    client.send(&Message::AcceptCompression(is_accepted)).unwrap();
    client.request_bodies(10, 1).unwrap();
    let (body, is_compressed) = match client.receive_reply() {
        Incoming::Message(Message::Compressed { id: RequestId(10), expanded_length }) => {
            let Incoming::Payload(_, frame) = client.receive_reply() else { panic!("no payload") };
            let mut body = Vec::with_capacity(expanded_length as usize);
            zstd_safe::decompress(&mut body, &frame).unwrap();
            (body, true)
        }
        Incoming::Payload(_, body) => (body, false),
        reply => panic!("{reply:?}"),
    };
    assert!(body == chain.bodies[10]);
    is_compressed
}

/// Serves `chain`, with the frame that `encode_frame` returns for each payload.
fn start_compressing_peer(
    chain: &Arc<TestChain>,
    encode_frame: FrameEncoder,
) -> std::net::SocketAddr {
    start_mock_peer(chain, move |connection, id, payload| {
        if !connection.may_compress {
            return connection.send(&Message::Busy(id));
        }
        connection.send(&Message::Compressed { id, expanded_length: payload.len() as u32 })?;
        connection.send_payload(id, PayloadKind::Bodies, &encode_frame(&payload))
    })
}

#[test]
fn body_is_compressed_once_and_only_for_clients_that_accept_it() {
    let chain = generate_chain();
    let (archive, _directory) = start_archive(&chain, true);
    // Other tests share this process, and may leave it no CPU time for a while.
    assert!(wait_until(|| fetch_body(&chain, &archive, true)));
    assert!((0..4).all(|_| fetch_body(&chain, &archive, true)));
    assert!(!fetch_body(&chain, &archive, false));
    let status = wait_for_status(&archive, |status| status.compression_saved_bytes > 2_000_000);
    assert_eq!(status.compression_input_bytes, MAX_BODY_LENGTH as u64);
    assert!(!fetch_body(&chain, &start_archive(&chain, false).0, true));
}

#[test]
fn node_syncs_from_compressed_runs_and_bodies() {
    let (chain, directory) = (generate_chain(), create_directory());
    let node =
        chain.start_node(directory.path(), &[start_compressing_peer(&chain, compress_bytes)]);
    assert_eq!(chain.wait_for_tip(&node).sync.counters.bans, 0);
}

#[test]
fn frames_with_empty_blocks_are_charged_and_their_only_sender_is_still_used() {
    let (chain, directory) = (generate_chain(), create_directory());
    let add_empty_blocks = |payload: &[u8]| {
        let empty_frame = [&[0x28, 0xb5, 0x2f, 0xfd, 0, 0][..], &[0; 900], &[1, 0, 0]].concat();
        [empty_frame, compress_bytes(payload)].concat()
    };
    let node =
        chain.start_node(directory.path(), &[start_compressing_peer(&chain, add_empty_blocks)]);
    let counters = chain.wait_for_tip(&node).sync.counters;
    assert!(counters.bans == 0 && counters.wasted_bytes > counters.stored_bytes, "{counters:?}");
}

#[test]
fn node_with_the_minimum_budget_syncs_from_a_compressing_archive() {
    let (chain, directory) = (generate_chain(), create_directory());
    let (archive, _directory) = start_archive(&chain, true);
    let node = chain
        .describe_node(directory.path(), chain.create_config(&[archive.listen_address().unwrap()]));
    let budget = node.compute_minimum_budget();
    chain.wait_for_tip(
        &node.memory_budget(budget).start(create_executor(directory.path())).unwrap(),
    );
}

#[test]
fn frame_that_does_not_expand_to_the_bodies_bans_its_sender() {
    let chain = generate_chain();
    let encoders: [FrameEncoder; 5] = [
        |payload| compress_bytes(&[payload, &[0]].concat()),
        |payload| compress_bytes(&payload[1..]),
        |payload| compress_bytes(&vec![0; payload.len()]),
        |payload| compress_bytes(&vec![0; 50 * payload.len()]),
        |payload| payload.to_vec(),
    ];
    for encode_frame in encoders {
        let directory = create_directory();
        let node =
            chain.start_node(directory.path(), &[start_compressing_peer(&chain, encode_frame)]);
        assert!(wait_until(|| node.get_peers().iter().any(|peer| peer.state == PeerState::Banned)));
        assert_eq!(node.get_status().sync.downloaded_height, 0);
    }
}

#[test]
fn frame_that_changes_in_transit_bans_nobody() {
    let (chain, directory, reply_count) =
        (generate_chain(), create_directory(), AtomicUsize::new(0));
    let address = start_mock_peer(&chain, move |connection, id, payload| {
        if !connection.may_compress {
            return connection.send(&Message::Busy(id));
        }
        connection.send(&Message::Compressed { id, expanded_length: payload.len() as u32 })?;
        let frame = compress_bytes(&payload);
        // The frame's magic, and then a literal, which expands to a wrong body.
        match reply_count.fetch_add(1, Ordering::Relaxed) {
            0 => connection.send_altered_bodies(id, &frame, 0),
            20 => connection.send_altered_bodies(id, &frame, 100),
            _ => connection.send_payload(id, PayloadKind::Bodies, &frame),
        }
    });
    let node = chain.start_node(directory.path(), &[address]);
    let counters = chain.wait_for_tip(&node).sync.counters;
    assert!(counters.bans == 0 && counters.wasted_bytes > 0, "{counters:?}");
}

#[test]
fn cached_frame_does_not_answer_a_request_with_a_wrong_height() {
    let chain = generate_chain();
    let (archive, _directory) = start_archive(&chain, true);
    assert!(wait_until(|| fetch_body(&chain, &archive, true)));
    let mut client = MockConnection::connect(&chain, archive.listen_address().unwrap());
    let last = chainsync::wire::BlockReference { hash: chain.hashes[10], height: Some(11) };
    client.send(&Message::AcceptCompression(true)).unwrap();
    client.send(&Message::GetBodies { id: RequestId(1), last, count: 1 }).unwrap();
    assert_eq!(client.receive_reply(), Incoming::Message(Message::NotFound(RequestId(1))));
}
