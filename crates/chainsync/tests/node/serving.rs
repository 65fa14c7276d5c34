//! A node as a server.

use std::collections::BTreeMap;
use std::io::Read;
use std::net::{SocketAddr, TcpListener, TcpStream};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::thread;
use std::time::{Duration, Instant};

use chainsync::wire::{BlockReference, Decoded, Message, PayloadKind};
use chainsync::{NodeHandle, NodeStatus};
use chainsync_core::RequestId;
use tempfile::TempDir;

use crate::fixture::{
    MAX_BODY_LENGTH, TestChain, create_directory, create_executor, stop_node, wait_until,
};
use crate::mock::{Incoming, MockConnection, start_honest_peer, start_mock_peer};

fn start_server(chain: &Arc<TestChain>, upload_limit: Option<u64>) -> (NodeHandle, TempDir) {
    let directory = create_directory();
    let node = chain.describe_server(directory.path(), &[start_honest_peer(chain)]);
    let node = node.upload_limit(upload_limit).start(create_executor(directory.path())).unwrap();
    chain.wait_for_tip(&node);
    (node, directory)
}

/// Starts a server whose serving quota holds 5 bodies.
fn start_server_with_small_quota(chain: &Arc<TestChain>) -> (NodeHandle, TempDir) {
    let directory = create_directory();
    let node = chain.describe_server(directory.path(), &[start_honest_peer(chain)]);
    let node = node.memory_budget(24 << 20).start(create_executor(directory.path())).unwrap();
    chain.wait_for_tip(&node);
    (node, directory)
}

fn connect(chain: &Arc<TestChain>, node: &NodeHandle) -> MockConnection {
    MockConnection::connect(chain, node.listen_address().unwrap())
}

#[test]
fn replies_are_in_order_and_oversized_runs_are_not_found() {
    let chain = TestChain::generate_mixed();
    let (node, _directory) = start_server(&chain, None);
    let mut client = connect(&chain, &node);
    let requests = [(200, 1), (99, 99), (10, 1), (2500, 1), (130, 20), (100, 1)];
    requests.iter().for_each(|(height, count)| client.request_bodies(*height, *count).unwrap());
    client.request_bodies(300, 2).unwrap();
    for (height, count) in requests {
        let expected = chain.bodies[..=height as usize].rchunks(count as usize).next().unwrap();
        assert!(client.receive_reply() == Incoming::Payload(RequestId(height), expected.concat()));
    }
    assert_eq!(client.receive_reply(), Incoming::Message(Message::NotFound(RequestId(300))));
}

#[test]
fn upload_limit_holds_and_a_cancelled_request_is_answered_once() {
    let chain = TestChain::generate(4, |_| MAX_BODY_LENGTH);
    let (node, _directory) = start_server(&chain, Some(2_000_000));
    let (mut client, started_at) = (connect(&chain, &node), Instant::now());
    (1..=4).for_each(|height| client.request_bodies(height, 1).unwrap());
    client.send(&Message::Cancel(RequestId(3))).unwrap();
    let mut replies: Vec<_> = (1..=4).map(|_| client.receive_reply()).collect();
    assert!(started_at.elapsed() >= Duration::from_millis(1400));
    replies.retain(|reply| *reply != Incoming::Message(Message::NotFound(RequestId(3))));
    let build_reply =
        |height: usize| Incoming::Payload(RequestId(height as u64), chain.bodies[height].clone());
    assert!(replies == [1, 2, 4].map(build_reply));
}

#[test]
fn loaded_server_answers_busy() {
    let chain = TestChain::generate(10, |_| MAX_BODY_LENGTH);
    let (node, _directory) = start_server(&chain, Some(1_000_000));
    let mut clients: Vec<_> = (0..8).map(|_| connect(&chain, &node)).collect();
    for client in &mut clients {
        (1..=10).for_each(|height| client.request_bodies(height, 1).unwrap());
    }
    assert!(wait_until(|| node.get_status().busy_replies >= 30));
}

#[test]
fn clients_that_never_read_do_not_block_another_and_are_disconnected() {
    let chain = TestChain::generate(30, |_| MAX_BODY_LENGTH);
    let (node, _directory) = start_server(&chain, None);
    let idle_bytes = 150 * 32 * 1024 + 100_000;
    let mut clients: Vec<_> = (0..4).map(|_| connect(&chain, &node)).collect();
    for client in &mut clients {
        (1..=30).for_each(|height| client.request_bodies(height, 1).unwrap());
    }
    assert!(wait_until(|| node.get_status().buffered_bytes > idle_bytes + 4 * MAX_BODY_LENGTH));
    let directory = create_directory();
    let other = chain.start_node(directory.path(), &[node.listen_address().unwrap()]);
    chain.wait_for_tip(&other);
    assert!(node.get_status().buffered_bytes > idle_bytes, "the clients still hold memory");
    assert!(wait_until(|| node.get_status().buffered_bytes < idle_bytes));
}

/// Requests the body at `height` until the server starts to send it.
fn start_transfer(client: &mut MockConnection, height: u64) {
    start_reply(client, |client| client.request_bodies(height, 1));
}

fn start_reply(
    client: &mut MockConnection,
    send_request: impl Fn(&mut MockConnection) -> std::io::Result<()>,
) {
    assert!(wait_until(|| {
        send_request(client).unwrap();
        loop {
            match client.receive_frame().unwrap() {
                Decoded::Payload { .. } => return true,
                Decoded::Message(Message::Busy(_)) => return false,
                _ => {}
            }
        }
    }));
}

#[test]
fn blocked_transfers_release_the_serving_quota_and_resume_intact() {
    let chain = TestChain::generate(8, |_| MAX_BODY_LENGTH);
    let (node, _directory) = start_server_with_small_quota(&chain);
    let mut clients = Vec::new();
    for height in 1..=8 {
        let mut client = connect(&chain, &node);
        start_transfer(&mut client, height);
        assert!(node.read_body(height).unwrap().bytes == chain.bodies[height as usize]);
        clients.push((height, client));
    }
    for (height, mut client) in clients {
        client.send(&Message::Cancel(RequestId(height))).unwrap();
        assert!(client.receive_payload(MAX_BODY_LENGTH).unwrap() == chain.bodies[height as usize]);
        start_transfer(&mut client, 1);
        assert!(client.receive_payload(MAX_BODY_LENGTH).unwrap() == chain.bodies[1]);
    }
}

/// Keeps requests queued and reads 640 kB/s, until `is_stopped` or for 400 reads. Returns whether
/// it was stopped.
fn read_slowly(mut client: MockConnection, is_stopped: &AtomicBool) -> bool {
    (0..400).any(|index| {
        client.request_bodies(1 + index % 30, 1).unwrap();
        assert!(client.stream.read(&mut [0; 64_000]).unwrap() > 0, "the server disconnected");
        thread::sleep(Duration::from_millis(100));
        is_stopped.load(Relaxed)
    })
}

#[test]
fn steady_slow_readers_do_not_starve_another_client() {
    let chain = TestChain::generate(100, |_| MAX_BODY_LENGTH);
    let (node, _directory) = start_server_with_small_quota(&chain);
    let is_stopped = AtomicBool::new(false);
    thread::scope(|scope| {
        let start_reader = |_| {
            let client = connect(&chain, &node);
            scope.spawn(|| read_slowly(client, &is_stopped))
        };
        let readers: Vec<_> = (0..12).map(start_reader).collect();
        assert!(wait_until(|| node.get_status().served_bytes > 6 * MAX_BODY_LENGTH as u64));
        let directory = create_directory();
        let other = chain.start_node(directory.path(), &[node.listen_address().unwrap()]);
        chain.wait_for_tip(&other);
        is_stopped.store(true, Relaxed);
        assert!(readers.into_iter().all(|reader| reader.join().unwrap()), "a reader ended first");
    });
}

#[test]
fn upload_limit_covers_skeletons() {
    let chain = TestChain::generate(500, |_| 0);
    let (node, _directory) = start_server(&chain, Some(100_000));
    let (mut client, started_at) = (connect(&chain, &node), Instant::now());
    for id in (1..=10).map(RequestId) {
        let locator = vec![BlockReference { hash: chain.hashes[0], height: Some(0) }];
        client.send(&Message::GetSkeleton { id, locator, stride: 1 }).unwrap();
        let expected = Message::Skeleton { id, base_height: 0, hashes: chain.hashes[1..].to_vec() };
        assert!(client.receive_reply() == Incoming::Message(expected));
    }
    assert!(started_at.elapsed() >= Duration::from_millis(1500), "160 kB exceeded 100 kB/s");
    assert!(wait_until(|| node.get_status().served_bytes >= 160_000));
}

fn send_and_request_bodies(
    connection: &mut MockConnection,
    id: RequestId,
    payload: Vec<u8>,
) -> std::io::Result<()> {
    connection.request_bodies(1, 1)?;
    connection.send_payload(id, PayloadKind::Bodies, &payload)
}

/// Syncs a serving node from `peer`. Its staging quota makes most requests follow the commit of block 1.
fn sync_while_serving(
    chain: &TestChain,
    peer: SocketAddr,
    upload_limit: Option<u64>,
) -> NodeStatus {
    let directory = create_directory();
    let config = chainsync::Config { staging_quota: 8 << 20, ..chain.create_config(&[peer]) };
    let node = chain.describe_node(directory.path(), config).upload_limit(upload_limit);
    let node = node.listen_address(SocketAddr::from(([127, 0, 0, 1], 0)));
    chain.wait_for_tip(&node.start(create_executor(directory.path())).unwrap())
}

/// The reply that the peer asks for takes 1,000 s at the upload limit.
#[test]
fn upload_limit_does_not_delay_requests_to_a_peer_that_downloads_from_the_node() {
    let chain = TestChain::generate(30, |_| MAX_BODY_LENGTH);
    let peer = start_mock_peer(&chain, send_and_request_bodies);
    sync_while_serving(&chain, peer, Some(1000));
}

/// The first connection borrows one body, which takes 1,000 s at the upload limit.
#[test]
fn reconnect_after_a_loan_neither_delays_requests_nor_exceeds_the_upload_limit() {
    let chain = TestChain::generate(60, |_| MAX_BODY_LENGTH);
    let peer = start_mock_peer(&chain, |connection, id, payload| {
        if id.0 > 25 {
            return Err(std::io::ErrorKind::ConnectionReset.into());
        }
        send_and_request_bodies(connection, id, payload)
    });
    let served_bytes = sync_while_serving(&chain, peer, Some(1000)).served_bytes;
    assert!(served_bytes <= MAX_BODY_LENGTH as u64, "{served_bytes} bytes were served");
}

/// Forwards connections to `target`: at most 10 kB/s from the dialer, and any rate back.
fn start_slow_uplink(target: SocketAddr) -> SocketAddr {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    socket2::SockRef::from(&listener).set_recv_buffer_size(8192).unwrap();
    let address = listener.local_addr().unwrap();
    thread::spawn(move || {
        for client in listener.incoming().flatten() {
            let streams = Arc::new((client, TcpStream::connect(target).unwrap()));
            let reverse = streams.clone();
            thread::spawn(move || std::io::copy(&mut &reverse.1, &mut &reverse.0));
            thread::spawn(move || {
                while let Ok(1..) = std::io::copy(&mut (&streams.0).take(1), &mut &streams.1) {
                    thread::sleep(Duration::from_micros(100));
                }
            });
        }
    });
    address
}

/// The reply that the peer asks for takes over 100 s on the uplink.
#[test]
fn slow_uplink_does_not_block_requests_to_a_peer_that_downloads_from_the_node() {
    let chain = TestChain::generate(30, |_| MAX_BODY_LENGTH);
    let peer = start_mock_peer(&chain, send_and_request_bodies);
    sync_while_serving(&chain, start_slow_uplink(peer), None);
}

/// Each reply takes 15 s on the uplink, but fits in the socket's queue.
#[test]
fn replies_in_the_send_queue_do_not_block_requests_to_a_peer_that_downloads_from_the_node() {
    let (chain, directory) = (TestChain::generate(30, |_| 120_000), create_directory());
    let peer = start_slow_uplink(start_mock_peer(&chain, send_and_request_bodies));
    let config = chainsync::Config { staging_quota: 1, ..chain.create_config(&[peer]) };
    let node = chain.describe_node(directory.path(), config);
    let node = node.listen_address(SocketAddr::from(([127, 0, 0, 1], 0)));
    chain.wait_for_tip(&node.start(create_executor(directory.path())).unwrap());
}

#[test]
fn upload_limit_holds_on_a_connection_that_the_server_dialed() {
    let chain = TestChain::generate(3, |_| MAX_BODY_LENGTH);
    let (server, _directory) = start_server(&chain, Some(2_000_000));
    let directory = create_directory();
    let (client, started_at) = (chain.start_node(directory.path(), &[]), Instant::now());
    let address = client.listen_address().unwrap().to_string();
    server.reload(vec![address], chain.anchor.clone()).unwrap();
    chain.wait_for_tip(&client);
    assert!(started_at.elapsed() >= Duration::from_millis(1400));
}

/// The tip is above the commit limit, so it stays cached, and its pieces are copied from there.
#[test]
fn released_reply_with_pieces_of_a_cached_body_is_finished() {
    let chain = TestChain::generate_with_limit(4, 8_000_000, |_| 8_000_000, |_| ());
    let config = chainsync::Config {
        confirmation_depth: 1,
        ..chain.create_config(&[start_honest_peer(&chain)])
    };
    let directory = create_directory();
    let node = chain.describe_node(directory.path(), config);
    let node = node.listen_address(std::net::SocketAddr::from(([127, 0, 0, 1], 0)));
    let node = node.start(create_executor(directory.path())).unwrap();
    assert!(wait_until(|| node.get_status().sync.downloaded_height == 4));
    let (mut client, id, pieces) = (connect(&chain, &node), RequestId(1), 0..24);
    let block = BlockReference { hash: chain.hashes[4], height: Some(4) };
    start_reply(&mut client, |it| {
        it.send(&Message::GetPieces { id, block, pieces: pieces.clone() })
    });
    // Each of these starts only once an earlier, blocked reply is released.
    let others = [1, 2, 3, 1].map(|height| {
        let mut other = connect(&chain, &node);
        start_transfer(&mut other, height);
        other
    });
    drop(others);
    let expected = crate::mock::encode_pieces(&chain, 4, &pieces);
    assert!(client.receive_payload(expected.len()).unwrap() == expected);
}

/// The whole reply takes 1,000 s at the upload limit. A client takes a silence for a failure.
#[test]
fn limited_reply_starts_at_once_on_a_connection_that_the_server_dialed() {
    let chain = TestChain::generate(1, |_| MAX_BODY_LENGTH);
    let (server, _directory) = start_server(&chain, Some(1000));
    let directory = create_directory();
    let client = chain.start_node(directory.path(), &[]);
    let address = client.listen_address().unwrap().to_string();
    server.reload(vec![address], chain.anchor.clone()).unwrap();
    assert!(wait_until(|| client.get_status().sync.counters.body_bytes > 0));
}

/// Sums the send queues of the sockets that were accepted on `port`, closed ones included.
fn count_kernel_queue_bytes(port: u16) -> usize {
    let (table, local_address) =
        (std::fs::read_to_string("/proc/net/tcp").unwrap(), format!("0100007F:{port:04X}"));
    let rows = table.lines().map(|line| Vec::from_iter(line.split_whitespace()));
    // A table that changes during the read may repeat a row.
    let queues =
        BTreeMap::from_iter(rows.filter(|row| row[1] == local_address).map(|row| (row[2], row[4])));
    queues.values().map(|queue| usize::from_str_radix(&queue[..8], 16).unwrap()).sum()
}

#[test]
fn kernel_queues_of_clients_that_never_read_stay_within_a_share_of_the_budget() {
    const CLIENT_COUNT: usize = 64;
    let chain = TestChain::generate(2000, |_| 0);
    let (node, _directory) = start_server_with_small_quota(&chain);
    let locator = vec![BlockReference { hash: chain.hashes[0], height: Some(0) }];
    let request = Message::GetHeaders { id: RequestId(1), locator, stop: None, max_count: 2000 };
    let mut clients: Vec<_> = (0..CLIENT_COUNT).map(|_| connect(&chain, &node)).collect();
    clients.iter_mut().for_each(|client| start_reply(client, |it| it.send(&request)));
    let port = node.listen_address().unwrap().port();
    let (queued_bytes, own_bytes) = (count_kernel_queue_bytes(port), CLIENT_COUNT * 32 * 1024);
    assert!(queued_bytes <= (24 << 20) / 16 + own_bytes, "{queued_bytes} bytes are queued");
    stop_node(&node);
    let queued_bytes = count_kernel_queue_bytes(port);
    assert!(queued_bytes <= own_bytes, "{queued_bytes} bytes are queued on closed sockets");
}

#[test]
fn body_that_clients_share_is_not_read_again() {
    let (chain, directory) = (TestChain::generate(4, |_| MAX_BODY_LENGTH), create_directory());
    let node = chain.describe_server(directory.path(), &[start_honest_peer(&chain)]);
    let node = node.start(create_executor(directory.path())).unwrap();
    chain.wait_for_tip(&node);
    stop_node(&node);
    let node = chain.describe_server(directory.path(), &[]);
    let node = node.start(create_executor(directory.path())).unwrap();
    assert!(wait_until(|| node.get_status().sync.committed.height == 4));
    let fetch_body = || {
        let mut client = connect(&chain, &node);
        client.request_bodies(2, 1).unwrap();
        assert!(client.receive_reply() == Incoming::Payload(RequestId(2), chain.bodies[2].clone()));
    };
    (0..2).for_each(|_| fetch_body());
    for entry in std::fs::read_dir(directory.path().join("segments")).unwrap() {
        let file = std::fs::File::options().write(true).open(entry.unwrap().path()).unwrap();
        file.set_len(0).unwrap();
    }
    (0..10).for_each(|_| fetch_body());
}
