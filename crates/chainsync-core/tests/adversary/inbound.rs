//! Hostile peers try to keep every inbound slot.

use std::net::SocketAddr;

use chainsync_core::wire::{Capabilities, Features};
use chainsync_core::{ConnectionInfo, DisconnectCause, Event, PeerId, WasteKind};

use crate::chain::{Branch, HEADER_LENGTH};
use crate::harness::{Harness, Server, Settings};

const SLOT_COUNT: usize = 4;

fn create_settings() -> Settings {
    let mut settings = Settings::default();
    settings.config.max_inbound_peers = SLOT_COUNT;
    settings
}

/// Returns a node whose slots idle peers fill before the peer that has the chain dials in.
fn start_with_idle_peers(assumes_majority: bool) -> Harness {
    let (genesis, honest) = (Branch::new(0), Branch::new(1000));
    let create_server = |branch| Server { is_inbound: true, ..Server::new(branch, 20e6) };
    let mut servers: Vec<_> = (0..SLOT_COUNT).map(|_| create_server(&genesis)).collect();
    servers.push(create_server(&honest));
    let mut settings = create_settings();
    settings.config.assumes_majority = assumes_majority;
    Harness::new(settings, &honest, servers)
}

#[test]
#[should_panic(expected = "bug 5607: no commit for 30 s")]
fn waits_for_an_inbound_slot_and_for_a_majority_do_not_add_up() {
    let mut harness = start_with_idle_peers(false);
    harness.run_for(30.0);
    let status = harness.get_status();
    assert_eq!(status.header_height, 1000);
    assert!(status.committed.height > 0, "bug 5607: no commit for 30 s");
}

#[test]
fn idle_peers_yield_an_inbound_slot_and_a_delivering_peer_keeps_it() {
    let mut harness = start_with_idle_peers(true);
    harness.run_for(19.0);
    assert_eq!(harness.get_status().committed.height, 0);
    harness.run_to_height(1, 5.0);
    for _ in 0..40 {
        harness.run_for(1.0);
        let peers = harness.coordinator.get_peers(Default::default());
        assert_eq!(peers.len(), SLOT_COUNT);
        assert!(peers.iter().any(|peer| peer.address == "192.0.2.4:1"), "{peers:?}");
    }
}

#[test]
fn host_with_most_connections_yields_a_slot_at_once() {
    let mut harness = Harness::new(create_settings(), &Branch::new(0), Vec::new());
    let mut admit = |host: u8| {
        let address = SocketAddr::from(([192, 0, 2, host], 1));
        harness.coordinator.handle_inbound(Default::default(), address, false).is_some()
    };
    assert_eq!([1, 1, 1, 1, 1].map(&mut admit), [true, true, true, true, false]);
    assert_eq!([2, 1, 3, 4, 1, 5].map(&mut admit), [true, false, true, true, false, false]);
}

fn accept_connection(harness: &mut Harness, host: u8) -> Option<PeerId> {
    let (now, address) = (harness.read_clocks(), SocketAddr::from(([192, 0, 2, host], 1)));
    harness.coordinator.handle_inbound(now, address, false)
}

fn finish_handshake(harness: &mut Harness, peer: PeerId, features: Features) {
    finish_node_handshake(harness, peer, features, peer.0);
}

fn finish_node_handshake(harness: &mut Harness, peer: PeerId, features: Features, node_id: u64) {
    let capabilities = Capabilities {
        features,
        has_checksums: true,
        header_stride: HEADER_LENGTH,
        ..Capabilities::default()
    };
    let info = ConnectionInfo { capabilities, node_id };
    let event = Event::Connected {
        peer,
        claim: Branch::new(0).create_claim(),
        round_trip: Default::default(),
        info,
    };
    harness.coordinator.handle_event(harness.read_clocks(), event).unwrap();
}

#[test]
fn host_limit_refuses_a_ninth_stranger_and_admits_members() {
    let mut harness = Harness::new(Settings::default(), &Branch::new(0), Vec::new());
    for (features, expected_count) in [(Features::empty(), 8), (Features::MEMBERSHIP, 28)] {
        for _ in 0..20 {
            if let Some(peer) = accept_connection(&mut harness, 1) {
                finish_handshake(&mut harness, peer, features);
            }
        }
        assert_eq!(harness.coordinator.get_peers(harness.read_clocks()).len(), expected_count);
    }
}

#[test]
fn host_beyond_its_limit_evicts_a_peer_only_for_a_member() {
    let mut settings = Settings::default();
    settings.config.max_inbound_peers = 16;
    let mut harness = Harness::new(settings, &Branch::new(0), Vec::new());
    for host in [1; 8].into_iter().chain(2..10) {
        let peer = accept_connection(&mut harness, host).unwrap();
        finish_handshake(&mut harness, peer, Features::empty());
    }
    harness.run_for(21.0);
    let extra_peers: Vec<_> = (0..20).filter_map(|_| accept_connection(&mut harness, 1)).collect();
    assert_eq!((harness.get_status().peer_count, extra_peers.len()), (16, 2));
    finish_handshake(&mut harness, extra_peers[0], Features::empty());
    finish_handshake(&mut harness, extra_peers[1], Features::MEMBERSHIP);
    let peers = harness.coordinator.get_peers(harness.read_clocks());
    assert_eq!((peers.len(), peers.iter().filter(|peer| peer.member).count()), (16, 1));
    assert_eq!(peers.iter().filter(|peer| peer.address == "192.0.2.1:1").count(), 8);
}

/// Returns the id of a new connection from host 1, unless it is closed before or after its handshake.
fn try_connect(harness: &mut Harness, features: Features, node_id: u64) -> Option<PeerId> {
    let peer_count = harness.get_status().peer_count;
    let peer = accept_connection(harness, 1)?;
    finish_node_handshake(harness, peer, features, node_id);
    (harness.get_status().peer_count > peer_count).then_some(peer)
}

/// Has the node with id 1 earn a flood penalty if `is_flood`, and otherwise a ban.
fn commit_offense(harness: &mut Harness, features: Features, is_flood: bool) {
    let peer = try_connect(harness, features, 1).unwrap();
    let event = match is_flood {
        true => Event::Waste { peer, kind: WasteKind::Unrequested, bytes: 1_000_000 },
        false => Event::Disconnected { peer, cause: DisconnectCause::Violation("x".into()) },
    };
    harness.coordinator.handle_event(harness.read_clocks(), event).unwrap();
}

/// Returns a node that has downloaded at 1 MB/s for `seconds`.
fn start_download(seconds: f64) -> Harness {
    let honest = Branch::new(10_000);
    let mut harness = Harness::new(Settings::default(), &honest, vec![Server::new(&honest, 1e6)]);
    harness.run_for(seconds);
    harness
}

#[test]
fn ban_or_flood_refuses_the_offender_and_no_other_member() {
    for is_flood in [false, true] {
        for offender in [Features::empty(), Features::MEMBERSHIP] {
            let mut harness = Harness::new(Settings::default(), &Branch::new(0), Vec::new());
            harness.run_for(1.0);
            commit_offense(&mut harness, offender, is_flood);
            assert_eq!(try_connect(&mut harness, offender, 1), None);
            let is_admitted = try_connect(&mut harness, Features::MEMBERSHIP, 2).is_some();
            assert!(is_admitted, "offender with {offender:?}");
        }
    }
}

#[test]
fn flooder_gets_no_handshake_while_the_node_downloads() {
    let mut harness = start_download(1.0);
    commit_offense(&mut harness, Features::empty(), true);
    assert_eq!(accept_connection(&mut harness, 1), None);
}

#[test]
fn ban_of_a_stranger_refuses_no_member_while_the_node_downloads() {
    let mut harness = start_download(1.0);
    commit_offense(&mut harness, Features::empty(), false);
    for node_id in 2..20 {
        let is_admitted = try_connect(&mut harness, Features::MEMBERSHIP, node_id).is_some();
        assert!(is_admitted, "bug 448: a stranger's ban refuses a member");
    }
}

#[test]
fn flood_of_a_stranger_delays_a_member_by_one_handshake_while_the_node_downloads() {
    let mut harness = start_download(10.0);
    commit_offense(&mut harness, Features::empty(), true);
    harness.run_for(3.5);
    assert!(try_connect(&mut harness, Features::MEMBERSHIP, 2).is_some());
    assert_eq!(try_connect(&mut harness, Features::empty(), 1), None);
}

#[test]
fn handshakes_of_a_banned_host_take_a_small_part_of_a_download() {
    let mut harness = start_download(10.0);
    commit_offense(&mut harness, Features::empty(), false);
    let mut handshake_count = 0;
    for _ in 0..300 {
        if let Some(peer) = accept_connection(&mut harness, 1) {
            finish_handshake(&mut harness, peer, Features::empty());
            handshake_count += 1;
        }
        harness.run_for(0.1);
    }
    assert!((8..=10).contains(&handshake_count), "{handshake_count}");
}

/// Before its handshake, nothing tells a member from another program at its address.
#[test]
#[should_panic(expected = "bug 448: a stranger takes every handshake of its address")]
fn stranger_that_keeps_reconnecting_does_not_keep_out_a_member() {
    let mut harness = start_download(10.0);
    commit_offense(&mut harness, Features::empty(), false);
    let is_admitted = (0..300).any(|_| {
        harness.run_for(0.1);
        assert_eq!(try_connect(&mut harness, Features::empty(), 1), None);
        try_connect(&mut harness, Features::MEMBERSHIP, 2).is_some()
    });
    assert!(is_admitted, "bug 448: a stranger takes every handshake of its address");
}

#[test]
#[should_panic(expected = "bug 448: a banned member returns with a new node id")]
fn banned_member_with_a_new_node_id_is_refused() {
    let mut harness = Harness::new(Settings::default(), &Branch::new(0), Vec::new());
    harness.run_for(1.0);
    commit_offense(&mut harness, Features::MEMBERSHIP, false);
    let peer = try_connect(&mut harness, Features::MEMBERSHIP, 2);
    assert!(peer.is_none(), "bug 448: a banned member returns with a new node id");
}

/// Whether a client gets a handshake `seconds` after others at its address have taken all slots. It then
/// holds its commits for the claim in the Hello, since it cannot tell a refusal from a lost connection.
fn has_handshake_at_full_server(seconds: f64) -> bool {
    let mut harness = Harness::new(create_settings(), &Branch::new(0), Vec::new());
    for node_id in 0..SLOT_COUNT as u64 {
        try_connect(&mut harness, Features::empty(), node_id).unwrap();
    }
    harness.run_for(seconds);
    accept_connection(&mut harness, 1).is_some()
}

#[test]
fn refused_client_behind_a_shared_address_gets_no_claim() {
    assert!(!has_handshake_at_full_server(1.0) && !has_handshake_at_full_server(17.0));
}

#[test]
#[should_panic(expected = "bug 8404")]
fn refused_client_gets_no_claim_just_before_a_turn_ends() {
    let has_handshake = has_handshake_at_full_server(19.0);
    assert!(!has_handshake, "bug 8404: a handshake starts although no slot can be granted");
}
