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

#[test]
fn idle_peers_yield_an_inbound_slot_and_a_delivering_peer_keeps_it() {
    let (genesis, honest) = (Branch::new(0), Branch::new(1000));
    let create_server = |branch| Server { is_inbound: true, ..Server::new(branch, 20e6) };
    let mut servers: Vec<_> = (0..SLOT_COUNT).map(|_| create_server(&genesis)).collect();
    servers.push(create_server(&honest));
    let mut harness = Harness::new(create_settings(), &honest, servers);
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
    let capabilities = Capabilities {
        features,
        header_stride: HEADER_LENGTH,
        has_checksums: true,
        ..Capabilities::default()
    };
    let info = ConnectionInfo { capabilities, node_id: peer.0 };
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
fn try_connect(harness: &mut Harness, features: Features) -> Option<PeerId> {
    let peer_count = harness.get_status().peer_count;
    let peer = accept_connection(harness, 1)?;
    finish_handshake(harness, peer, features);
    (harness.get_status().peer_count > peer_count).then_some(peer)
}

#[test]
fn ban_or_flood_of_a_host_refuses_members_only_if_a_member_caused_it() {
    let offenses: [fn(PeerId) -> Event; _] = [
        |peer| Event::Disconnected { peer, cause: DisconnectCause::Violation("malformed".into()) },
        |peer| Event::Waste { peer, kind: WasteKind::Unrequested, bytes: 1_000_000 },
    ];
    for create_offense in offenses {
        for offender in [Features::empty(), Features::MEMBERSHIP] {
            let mut harness = Harness::new(Settings::default(), &Branch::new(0), Vec::new());
            harness.run_for(1.0);
            let offense = create_offense(try_connect(&mut harness, offender).unwrap());
            harness.coordinator.handle_event(harness.read_clocks(), offense).unwrap();
            assert_eq!(try_connect(&mut harness, offender), None);
            let is_admitted = try_connect(&mut harness, Features::MEMBERSHIP).is_some();
            assert_eq!(is_admitted, offender.is_empty(), "offender with {offender:?}");
        }
    }
}

#[test]
fn flooder_gets_no_handshake_while_the_node_downloads() {
    let honest = Branch::new(1000);
    let mut harness = Harness::new(Settings::default(), &honest, vec![Server::new(&honest, 1e6)]);
    harness.run_for(1.0);
    let peer = try_connect(&mut harness, Features::empty()).unwrap();
    let flood = Event::Waste { peer, kind: WasteKind::Unrequested, bytes: 1_000_000 };
    harness.coordinator.handle_event(harness.read_clocks(), flood).unwrap();
    assert_eq!(accept_connection(&mut harness, 1), None);
}

#[test]
#[should_panic(expected = "bug 448: a stranger's ban refuses a member")]
fn ban_of_a_stranger_refuses_no_member_while_the_node_downloads() {
    let honest = Branch::new(1000);
    let mut harness = Harness::new(Settings::default(), &honest, vec![Server::new(&honest, 1e6)]);
    harness.run_for(1.0);
    let peer = try_connect(&mut harness, Features::empty()).unwrap();
    let event = Event::Disconnected { peer, cause: DisconnectCause::Violation("malformed".into()) };
    harness.coordinator.handle_event(harness.read_clocks(), event).unwrap();
    let is_admitted = try_connect(&mut harness, Features::MEMBERSHIP).is_some();
    assert!(is_admitted, "bug 448: a stranger's ban refuses a member");
}
