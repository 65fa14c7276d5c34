//! A Bitcoin peer behind a proxy that alters its messages.

use std::io::{self, Read, Write};
use std::net::{Shutdown, TcpListener, TcpStream};
use std::thread;

use bitcoin::hashes::{Hash, sha256d};
use bitcoin::p2p::ServiceFlags;
use chainsync::api::StatusDocument;

use crate::daemon::Daemon;
use crate::mock_peer::{MockPeer, Reward, TestChain};
use crate::process::draw_address;

const PREFIX_LENGTH: usize = 24;
const BLOCK_COUNT: u64 = 200;

fn forward_messages(
    mut input: &TcpStream,
    mut output: &TcpStream,
    alter_message: &mut impl FnMut(&mut [u8]),
) -> io::Result<()> {
    loop {
        let mut message = vec![0; PREFIX_LENGTH];
        input.read_exact(&mut message)?;
        let length = u32::from_le_bytes(message[16..20].try_into().unwrap());
        input.take(length.into()).read_to_end(&mut message)?;
        alter_message(&mut message);
        output.write_all(&message)?;
    }
}

/// Starts a daemon whose only peer has a chain with the current time at `current_height`.
fn start_network(
    current_height: u32,
    mut alter_message: impl FnMut(&mut [u8]) + Send + 'static,
) -> (TestChain, MockPeer, Daemon) {
    let chain = TestChain::new(300, current_height).extend(BLOCK_COUNT as usize, Reward::Valid);
    let (peer, proxy_address) = (MockPeer::start(&chain), draw_address());
    let (listener, peer_address) = (TcpListener::bind(proxy_address).unwrap(), peer.address);
    thread::spawn(move || {
        for client in listener.incoming().flatten() {
            let server = TcpStream::connect(peer_address).unwrap();
            thread::scope(|scope| {
                scope.spawn(|| {
                    io::copy(&mut &client, &mut &server).ok();
                    server.shutdown(Shutdown::Both).ok();
                });
                forward_messages(&server, &client, &mut alter_message).ok();
                client.shutdown(Shutdown::Both).ok();
            });
        }
    });
    let hash = chain.get_hash(100).to_string();
    let mut daemon = Daemon::new("litecoin-regtest", &[proxy_address], (100, &hash));
    daemon.restart();
    (chain, peer, daemon)
}

fn update_checksum(message: &mut [u8]) {
    let hash = sha256d::Hash::hash(&message[PREFIX_LENGTH..]);
    message[20..PREFIX_LENGTH].copy_from_slice(&hash[..4]);
}

/// Returns a function that sets `first_services` in the first handshake, and then `later_services`.
fn replace_services(
    first_services: ServiceFlags,
    later_services: ServiceFlags,
) -> impl FnMut(&mut [u8]) {
    let mut next_services = first_services;
    move |message| {
        if message[4..].starts_with(b"version") {
            let services =
                std::mem::replace(&mut next_services, later_services) | ServiceFlags::WITNESS;
            message[PREFIX_LENGTH + 4..][..8].copy_from_slice(&services.to_u64().to_le_bytes());
            update_checksum(message);
        }
    }
}

#[test]
fn pruned_peer_is_asked_for_its_last_286_blocks_whatever_it_has_announced() {
    for (new_count, is_requested) in [(286, true), (287, false)] {
        let (services, tip_height) = (ServiceFlags::NETWORK_LIMITED, BLOCK_COUNT + new_count);
        let (chain, peer, daemon) =
            start_network(tip_height as u32, replace_services(services, services));
        daemon.wait_for_status("the bodies are stored", |it| it.downloaded_height == BLOCK_COUNT);
        (0..3).for_each(|_| peer.set_chain(&chain));
        peer.set_chain(&chain.extend(new_count as usize, Reward::Valid));
        let status = daemon.wait_for_status("the download ends", |it| {
            it.downloaded_height == tip_height
                || daemon.fetch_text("/peers").contains("service bits")
        });
        let expected = if is_requested { tip_height } else { BLOCK_COUNT };
        let has_reconnected = daemon.fetch_text("/peers").contains("service bits");
        assert_eq!((status.downloaded_height, has_reconnected), (expected, !is_requested));
    }
}

#[test]
fn archive_that_was_backfilling_at_the_handshake_is_asked_later() {
    let alter_message = replace_services(ServiceFlags::NONE, ServiceFlags::NETWORK);
    let (_, _peer, daemon) = start_network(BLOCK_COUNT as u32, alter_message);
    daemon.wait_for_tip(BLOCK_COUNT);
}

/// Flips a bit at `offset` of the first message with `command`, and returns the daemon's ban count.
fn count_bans(command: &'static str, offset: usize, has_valid_checksum: bool) -> u64 {
    let mut is_first = true;
    let (_, _peer, daemon) = start_network(BLOCK_COUNT as u32, move |message| {
        if message[4..].starts_with(command.as_bytes()) && std::mem::take(&mut is_first) {
            message[offset] ^= 1;
            if has_valid_checksum {
                update_checksum(message);
            }
        }
    });
    let status = daemon.wait_for_status("the download ends", |it| {
        it.downloaded_height == BLOCK_COUNT || it.counters.bans > 0
    });
    status.counters.bans
}

#[test]
fn wrong_payload_bans_its_sender_only_with_a_valid_checksum() {
    for command in ["block", "headers"] {
        assert_eq!([false, true].map(|it| count_bans(command, 200, it)), [0, 1], "{command}");
    }
}

/// Flips a bit at `offset` of each block on the first three connections. Returns the status once
/// the download has ended or stalled.
fn corrupt_three_connections(offset: usize, has_valid_checksum: bool) -> StatusDocument {
    let mut connection_count = 0;
    let (_, _peer, daemon) = start_network(BLOCK_COUNT as u32, move |message| {
        connection_count += u64::from(message[4..].starts_with(b"version"));
        if message[4..].starts_with(b"block") && connection_count <= 3 {
            message[offset] ^= 1;
            if has_valid_checksum {
                update_checksum(message);
            }
        }
    });
    daemon.wait_for_status("the download ends", |it| {
        it.downloaded_height == BLOCK_COUNT || (has_valid_checksum && it.stall_code.is_some())
    })
}

#[test]
fn only_peer_is_dialed_again_after_corruption_but_not_after_a_lie() {
    // The magic, and the content without and with a valid checksum.
    let cases = [(0, false, (BLOCK_COUNT, 0)), (200, false, (BLOCK_COUNT, 0)), (200, true, (0, 1))];
    std::thread::scope(|scope| {
        for (offset, has_valid_checksum, expected) in cases {
            scope.spawn(move || {
                let status = corrupt_three_connections(offset, has_valid_checksum);
                assert_eq!((status.downloaded_height, status.counters.bans), expected, "{offset}");
            });
        }
    });
}

#[test]
fn corrupt_framing_bans_nobody() {
    // The magic, the lowest and the highest byte of the length, and the header count.
    for (command, offset) in [("block", 0), ("block", 16), ("block", 19), ("headers", 24)] {
        assert_eq!(
            count_bans(command, offset, false),
            0,
            "corrupt framing of {command} at {offset}"
        );
    }
}
