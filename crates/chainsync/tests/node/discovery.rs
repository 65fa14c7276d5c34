//! Discovery on a mock Bitcoin network of loopback addresses.

use std::io::{self, Write};
use std::net::{Ipv4Addr, SocketAddr, TcpListener, TcpStream};
use std::path::Path;
use std::sync::Arc;
use std::thread;

use bitcoin::consensus::{Decodable, serialize};
use bitcoin::io::FromStd;
use bitcoin::p2p::address::{AddrV2, AddrV2Message};
use bitcoin::p2p::message::{NetworkMessage, RawNetworkMessage};
use bitcoin::p2p::message_network::VersionMessage;
use bitcoin::p2p::{Magic, ServiceFlags};
use chainsync::{Anchor, Config, Node, NodeHandle, PeerState, Resolver, Work};
use chainsync_bitcoin::{BitcoinChain, BitcoinProtocol, Preset};

use crate::fixture::{create_directory, create_executor, stop_node, wait_until};

/// Completes the handshake, and answers `getaddr` with `port` on the loopback address.
fn serve_addresses(stream: &TcpStream, port: Option<u16>) {
    let services = ServiceFlags::NETWORK | ServiceFlags::WITNESS;
    let mut accepts_version_2 = false;
    while let Ok(message) = RawNetworkMessage::consensus_decode(&mut FromStd::new(stream)) {
        accepts_version_2 |= *message.payload() == NetworkMessage::SendAddrV2;
        let replies = match (message.into_payload(), port) {
            (NetworkMessage::Version(version), _) => {
                // The node's own user agent would accept its offer of the native protocol.
                let user_agent = "/mock/".into();
                let version = VersionMessage { nonce: 1, services, user_agent, ..version };
                vec![NetworkMessage::Version(version), NetworkMessage::Verack]
            }
            (NetworkMessage::GetAddr, Some(port)) if accepts_version_2 => {
                let addr = AddrV2::Ipv4(Ipv4Addr::LOCALHOST);
                vec![NetworkMessage::AddrV2(vec![AddrV2Message { time: 0, services, addr, port }])]
            }
            _ => Vec::new(),
        };
        for reply in replies {
            { stream }.write_all(&serialize(&RawNetworkMessage::new(Magic::REGTEST, reply))).ok();
        }
    }
}

fn start_mock_peer(advertised_port: Option<u16>) -> SocketAddr {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let address = listener.local_addr().unwrap();
    thread::spawn(move || {
        listener.incoming().flatten().for_each(|stream| serve_addresses(&stream, advertised_port));
    });
    address
}

#[derive(Debug)]
struct FailingResolver;

impl Resolver for FailingResolver {
    fn resolve_name(&self, _: &str) -> io::Result<Vec<SocketAddr>> {
        Err(io::Error::other("no name server"))
    }
}

fn describe_node(directory: &Path, seed: String) -> Node {
    let chain = BitcoinChain::new(&Preset::BITCOIN_REGTEST);
    let anchor = Anchor { min_chain_work: Work::from(100), ..Anchor::default() };
    let config = Config { dns_seeds: vec![seed], ..Config::new(anchor, Vec::new()) };
    let protocol = Arc::new(BitcoinProtocol::new(&chain));
    Node::new(Arc::new(chain), protocol, directory, config)
}

#[test]
fn node_without_peers_lists_the_error_of_its_seed() {
    let directory = create_directory();
    let node = describe_node(directory.path(), "seed.test:1".into());
    let node = node.resolver(Arc::new(FailingResolver));
    let node = node.start(create_executor(directory.path())).unwrap();
    assert!(wait_until(|| !node.get_peers().is_empty()));
    let peer = &node.get_peers()[0];
    assert_eq!(
        (&*peer.address, peer.last_error.as_deref()),
        ("seed.test:1", Some("no name server"))
    );
}

#[test]
fn address_from_a_peer_is_dialed_and_survives_a_restart() {
    let (directory, second) = (create_directory(), start_mock_peer(None));
    let start_node = |seed: SocketAddr| {
        let node = describe_node(directory.path(), seed.to_string());
        node.start(create_executor(directory.path())).unwrap()
    };
    let is_connected = |node: &NodeHandle| {
        let mut peers = node.get_peers().into_iter();
        peers.any(|it| (it.resolved_address, it.state) == (Some(second), PeerState::Connected))
    };
    let node = start_node(start_mock_peer(Some(second.port())));
    assert!(wait_until(|| is_connected(&node)), "{:?}", node.get_peers());
    let read_file = || std::fs::read_to_string(directory.path().join("addresses.json"));
    assert!(wait_until(|| read_file().is_ok_and(|text| text.contains(&second.to_string()))));
    stop_node(&node);
    let node = start_node(start_mock_peer(None));
    assert!(wait_until(|| is_connected(&node)), "{:?}", node.get_peers());
}
