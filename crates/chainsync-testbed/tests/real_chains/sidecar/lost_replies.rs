//! A full node that drops replies, as it does while it connects the blocks on its own disk.

use std::io::{self, Read, Write};
use std::net::{Shutdown, SocketAddr, TcpListener, TcpStream};
use std::ops::Range;
use std::thread;
use std::time::Duration;

use chainsync_testbed::run::wait_until;
use serde_json::{Value, json};

use super::fixture::{Host, create_network};
use crate::mock_peer::{MockPeer, Reward, TestChain};

fn read_message(mut input: &TcpStream) -> io::Result<Vec<u8>> {
    let mut message = vec![0; 24];
    input.read_exact(&mut message)?;
    let length = u32::from_le_bytes(message[16..20].try_into().unwrap());
    input.take(length.into()).read_to_end(&mut message)?;
    Ok(message)
}

/// Forwards whole messages, except for the blocks whose indices are in `dropped_indices`.
fn forward_messages(
    input: &TcpStream,
    mut output: &TcpStream,
    dropped_indices: Range<usize>,
) -> io::Result<()> {
    let mut block_count = 0;
    loop {
        let message = read_message(input)?;
        let is_block = message[4..].starts_with(b"block\0");
        if !(is_block && dropped_indices.contains(&block_count)) {
            output.write_all(&message)?;
        }
        block_count += usize::from(is_block);
    }
}

/// Starts a proxy to `address` that accepts one connection for each of `dropped_indices`.
fn start_proxy(address: SocketAddr, dropped_indices: [Range<usize>; 2]) -> SocketAddr {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let proxy_address = listener.local_addr().unwrap();
    thread::spawn(move || {
        for indices in dropped_indices {
            let (client, server) = (listener.accept()?.0, TcpStream::connect(address)?);
            thread::scope(|scope| {
                scope.spawn(|| forward_messages(&client, &server, 0..0));
                forward_messages(&server, &client, indices).ok();
                client.shutdown(Shutdown::Both)
            })?;
        }
        io::Result::Ok(())
    });
    proxy_address
}

#[test]
#[ignore = "needs litecoind"]
fn full_node_that_drops_replies_gets_a_new_connection() {
    let (chain, _source, mut host) = create_network(1500);
    host.sidecar.restart();
    host.sidecar.wait_for_status("the bodies are stored", |it| it.downloaded_height >= 1400);
    let proxy_address = start_proxy(host.listen_address, [10..usize::MAX, 0..0]);
    host.full_node.restart(&[proxy_address], &[]);
    host.wait_for_chain(&chain);
    host.sidecar.wait_for_log("the full node has dropped replies");
}

#[test]
#[ignore = "needs litecoind"]
fn synced_full_node_gets_blocks_although_its_connection_carries_none() {
    let (chain, source, mut host) = create_network(200);
    host.start();
    host.wait_for_chain(&chain);
    host.full_node.call_rpc::<Value>("gettxoutsetinfo", json!([]));
    // To the full node, a peer without new blocks is the same as a half-open connection.
    host.full_node.restart(&[MockPeer::start(&chain).address], &[]);
    let chain = chain.extend(3, Reward::Valid);
    source.set_chain(&chain);
    host.wait_for_chain(&chain);
}

/// Adds blocks to a synced host after `apply_fault`. Returns whether one is committed within 30 s.
fn has_timely_commit(apply_fault: impl FnOnce(&mut Host, &TestChain)) -> bool {
    let (chain, source, mut host) = create_network(200);
    host.start();
    let height = host.wait_for_chain(&chain).committed_height;
    apply_fault(&mut host, &chain);
    host.full_node.wait_for_start();
    source.set_chain(&chain.extend(3, Reward::Valid));
    wait_until(Duration::from_secs(30), || {
        host.sidecar.wait_for_status("the API answers", |_| true).committed_height > height
    })
}

/// Starts a proxy to `address`. From the server's first message with `command` on, its first
/// connection carries nothing to the client, and stays open.
fn start_half_open_proxy(address: SocketAddr, command: &'static str) -> SocketAddr {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let proxy_address = listener.local_addr().unwrap();
    thread::spawn(move || {
        for (index, mut client) in listener.incoming().flatten().enumerate() {
            thread::spawn(move || -> io::Result<()> {
                let server = TcpStream::connect(address)?;
                let (mut input, mut output) = (client.try_clone()?, server.try_clone()?);
                thread::spawn(move || {
                    io::copy(&mut input, &mut output).ok();
                    io::copy(&mut input, &mut io::sink())
                });
                loop {
                    let message = read_message(&server)?;
                    if index == 0 && message[4..].starts_with(command.as_bytes()) {
                        return Ok(());
                    }
                    client.write_all(&message)?;
                }
            });
        }
    });
    proxy_address
}

#[test]
#[ignore = "needs litecoind"]
fn full_node_in_initial_sync_gets_blocks_although_its_connection_carries_none() {
    thread::scope(|scope| {
        for command in ["version", "verack", "headers", "block"] {
            scope.spawn(move || {
                let is_timely = has_timely_commit(|host, _| {
                    host.full_node.call_rpc::<Value>("gettxoutsetinfo", json!([]));
                    let proxy_address = start_half_open_proxy(host.listen_address, command);
                    host.full_node.restart(&[proxy_address], &["-maxtipage=-100000"]);
                });
                assert!(is_timely, "no commit within 30 s of a silence from {command} on");
            });
        }
    });
}

/// Such a full node does not dial the sidecar, and submitted blocks would bypass its `minimumchainwork`.
#[test]
#[ignore = "needs litecoind"]
fn full_node_in_initial_sync_with_only_another_peer_is_reported_and_syncs_once_it_connects() {
    let (chain, source, mut host) = create_network(200);
    host.start();
    host.wait_for_chain(&chain);
    host.full_node.call_rpc::<Value>("gettxoutsetinfo", json!([]));
    host.full_node.restart(&[MockPeer::start(&chain).address], &["-maxtipage=-100000"]);
    host.full_node.wait_for_start();
    let chain = chain.extend(3, Reward::Valid);
    source.set_chain(&chain);
    host.sidecar.wait_for_status("the detail names connect=", |status| {
        let detail = status.full_node.as_ref().and_then(|it| it.detail.as_deref());
        detail.is_some_and(|detail| detail.contains("connect="))
    });
    host.full_node.call_rpc::<Value>("addnode", json!([host.listen_address.to_string(), "onetry"]));
    host.wait_for_chain(&chain);
}

#[test]
#[ignore = "needs litecoind"]
#[should_panic(expected = "bug 427: no commit within 30 s")]
fn commits_go_on_while_a_wiped_full_node_syncs_again() {
    let is_timely = has_timely_commit(|host, _| {
        let (listener, address) = (TcpListener::bind("127.0.0.1:0").unwrap(), host.listen_address);
        host.full_node.wipe_data();
        host.full_node.restart(&[listener.local_addr().unwrap()], &["-maxtipage=-100000"]);
        // At 1 kB/s, this chain stands for one that takes the full node over a minute.
        thread::spawn(move || {
            let (mut client, mut server) = (listener.accept()?.0, TcpStream::connect(address)?);
            let (mut input, mut output) = (client.try_clone()?, server.try_clone()?);
            thread::spawn(move || io::copy(&mut input, &mut output));
            while io::copy(&mut (&mut server).take(100), &mut client)? > 0 {
                thread::sleep(Duration::from_millis(100));
            }
            io::Result::Ok(())
        });
    });
    assert!(is_timely, "bug 427: no commit within 30 s");
}
