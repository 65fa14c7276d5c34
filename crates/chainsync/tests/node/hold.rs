//! The hold, on real sockets.

use std::io;
use std::net::{SocketAddr, TcpListener};
use std::sync::Arc;
use std::thread;
use std::time::Duration;

use chainsync::wire::{Claim, Decoded, Message, PayloadKind};
use chainsync::{Anchor, Chain, Config};
use chainsync_core::RequestId;
use chainsync_native::{Miner, compute_body_root};

use crate::fixture::{
    MAX_BODY_LENGTH, TestChain, create_directory, create_executor, stop_node, wait_for_status,
};
use crate::mock::{MockConnection, start_honest_peer};

type ServeConnection = fn(&mut MockConnection) -> io::Result<()>;

/// Returns `block_count` blocks: block 1 of `chain`, and then empty ones with its timestamps.
fn create_fork(chain: &TestChain, block_count: usize) -> Arc<TestChain> {
    let mut miner = Miner::new(&chain.rules);
    let (mut hashes, mut headers) = (vec![chain.hashes[0]], vec![chain.headers[0].clone()]);
    let mut bodies = chain.bodies[..2].to_vec();
    bodies.resize(block_count + 1, Vec::new());
    for (body, original) in bodies.iter().zip(&chain.headers).skip(1) {
        let timestamp = chain.rules.parse_header(original).timestamp;
        let header = miner.mine_header(timestamp, body.len() as u32, compute_body_root(body));
        headers.push(header.to_vec());
        hashes.push(miner.tip().hash);
    }
    assert_eq!(hashes[1], chain.hashes[1]);
    let anchor = Anchor { min_chain_work: miner.total_work(), ..Anchor::default() };
    let (rules, digests) = (chain.rules.clone(), Vec::new());
    Arc::new(TestChain { rules, hashes, headers, bodies, digests, anchor })
}

fn send_bodies(connection: &mut MockConnection, id: RequestId, payload: Vec<u8>) -> io::Result<()> {
    connection.send_payload(id, PayloadKind::Bodies, &payload)
}

/// With a retransmission timeout of 0.3 s, an outage of 2.5 s delivers nothing for 4.5 s.
fn serve_after_backoff(connection: &mut MockConnection) -> io::Result<()> {
    thread::sleep(Duration::from_millis(4500));
    connection.serve(&send_bodies)
}

/// Requests body 1 and reads it at 10 kB/s. Answers the requests ahead of that reply at its start.
fn serve_during_backfill(connection: &mut MockConnection) -> io::Result<()> {
    connection.request_bodies(1, 1)?;
    let mut requests = Vec::new();
    let length = loop {
        match connection.receive_frame()? {
            Decoded::Payload { length, .. } => break length,
            Decoded::Message(Message::Busy(_)) => break 0,
            Decoded::Message(message) => requests.push(message),
            _ => {}
        }
    };
    requests
        .into_iter()
        .try_for_each(|request| connection.answer_request(request, &send_bodies))?;
    for offset in (0..length).step_by(1000) {
        connection.receive_payload((length - offset).min(1000))?;
        thread::sleep(Duration::from_millis(100));
    }
    connection.serve(&send_bodies)
}

fn start_challenger(chain: &Arc<TestChain>, serve: ServeConnection) -> SocketAddr {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    socket2::SockRef::from(&listener).set_recv_buffer_size(4096).unwrap();
    let (address, chain) = (listener.local_addr().unwrap(), chain.clone());
    let claim = Claim {
        height: chain.tip_height(),
        hash: chain.hashes.last().copied(),
        work: Some(chain.anchor.min_chain_work),
        first_body_height: 2,
        last_body_height: None,
    };
    thread::spawn(move || {
        for stream in listener.incoming() {
            let chain = chain.clone();
            thread::spawn(move || serve(&mut MockConnection::start(&chain, stream?, claim)?));
        }
    });
    address
}

/// The node has block 1, of `body_length` bytes. It lists a forger, and an honest peer that runs `serve`.
fn assert_honest_chain_wins(body_length: usize, serve: ServeConnection) {
    let chain = TestChain::generate(300, |height| if height == 1 { body_length } else { 100 });
    let directory = create_directory();
    let start_node = |peers: &[SocketAddr]| {
        let anchor = Anchor { checkpoints: [(1, chain.hashes[1])].into(), ..Anchor::default() };
        let config = Config { anchor, confirmation_depth: 10, ..chain.create_config(peers) };
        let node = chain.describe_node(directory.path(), config);
        let node = node.listen_address(SocketAddr::from(([127, 0, 0, 1], 0)));
        node.start(create_executor(directory.path())).unwrap()
    };
    let node = start_node(&[start_honest_peer(&create_fork(&chain, 1))]);
    wait_for_status(&node, |status| status.sync.committed.height == 1);
    stop_node(&node);
    let forger = start_honest_peer(&create_fork(&chain, 290));
    let node = start_node(&[forger, start_challenger(&chain, serve)]);
    let committed = wait_for_status(&node, |it| it.sync.committed.height > 1).sync.committed;
    assert_eq!(committed.hash, chain.hashes[committed.height as usize], "the fork is committed");
}

#[test]
fn header_request_behind_a_reply_in_transfer_does_not_end_the_hold() {
    assert_honest_chain_wins(MAX_BODY_LENGTH, serve_during_backfill);
}

/// The socket accepts the whole reply at once.
#[test]
fn header_request_behind_a_reply_in_the_kernel_does_not_end_the_hold() {
    assert_honest_chain_wins(60_000, serve_during_backfill);
}

#[test]
fn retransmission_backoff_after_an_outage_does_not_end_the_hold() {
    assert_honest_chain_wins(100, serve_after_backoff);
}
