//! Long lists, host names and discovery, on sockets.

use std::net::{Shutdown, SocketAddr, TcpListener, TcpStream};
use std::sync::Arc;
use std::time::{Duration, Instant};
use std::{io, thread};

use chainsync::wire::{Claim, PayloadKind};
use chainsync::{Config, NodeHandle, PeerState, Resolver};
use parking_lot::Mutex;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use tempfile::TempDir;

use crate::fixture::{TestChain, create_directory, create_executor, wait_until};
use crate::mock::{MockConnection, start_honest_peer};

/// Answers for `fleet.test`, and blocks on every other name.
#[derive(Debug, Default)]
struct MockResolver(Mutex<Vec<SocketAddr>>);

impl Resolver for MockResolver {
    fn resolve_name(&self, name: &str) -> io::Result<Vec<SocketAddr>> {
        if name != "fleet.test:1" {
            thread::sleep(Duration::from_secs(3600));
        }
        Ok(self.0.lock().clone())
    }
}

fn start_node(
    chain: &TestChain,
    addresses: Vec<String>,
    resolver: Arc<MockResolver>,
) -> (NodeHandle, TempDir) {
    let (directory, config) =
        (create_directory(), Config { addresses, ..chain.create_config(&[]) });
    let node = chain.describe_node(directory.path(), config).resolver(resolver);
    let node = node.listen_address(SocketAddr::from(([127, 0, 0, 1], 0)));
    (node.start(create_executor(directory.path())).unwrap(), directory)
}

#[test]
fn honest_peer_is_found_among_999_addresses_that_send_nothing() {
    let maximum = getrlimit(Resource::Nofile).maximum;
    setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum }).unwrap();
    let chain = TestChain::generate(20, |_| 1000);
    let listeners: Vec<_> = (0..999).map(|_| TcpListener::bind("127.0.0.1:0").unwrap()).collect();
    let silent = listeners.iter().map(|listener| listener.local_addr().unwrap());
    let addresses = silent.chain([start_honest_peer(&chain)]).map(|it| it.to_string()).collect();
    let (node, _directory) = start_node(&chain, addresses, Arc::default());
    let started_at = Instant::now();
    chain.wait_for_tip(&node);
    assert!(started_at.elapsed() < Duration::from_secs(30), "{:?}", started_at.elapsed());
}

#[test]
fn lookups_that_block_starve_no_other_name() {
    let chain = TestChain::generate(20, |_| 1000);
    let resolver = Arc::new(MockResolver(vec![start_honest_peer(&chain)].into()));
    let blocked = (0..100).map(|index| format!("blocked-{index}.test:1"));
    let names = blocked.chain(["native://fleet.test:1".into()]).collect();
    chain.wait_for_tip(&start_node(&chain, names, resolver).0);
}

#[test]
fn name_that_led_to_the_node_itself_later_leads_to_a_fleet() {
    let (chain, resolver) = (TestChain::generate(20, |_| 1000), Arc::<MockResolver>::default());
    let (node, _directory) = start_node(&chain, vec!["fleet.test:1".into()], resolver.clone());
    let count_peers = |state| node.get_peers().iter().filter(|peer| peer.state == state).count();
    resolver.0.lock().extend(node.listen_address());
    assert!(wait_until(|| count_peers(PeerState::OwnAddress) == 1));
    resolver.0.lock().extend((0..3).map(|_| start_honest_peer(&chain)));
    chain.wait_for_tip(&node);
    assert!(wait_until(|| count_peers(PeerState::Connected) == 3), "{:?}", node.get_peers());
}

/// Forwards the first connection to `targets[0]`, and each later one to `targets[1]`.
fn start_load_balancer(targets: [SocketAddr; 2]) -> SocketAddr {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let address = listener.local_addr().unwrap();
    thread::spawn(move || {
        for (index, client) in listener.incoming().flatten().enumerate() {
            let server = TcpStream::connect(targets[index.min(1)]).unwrap();
            let copies = (server.try_clone().unwrap(), client.try_clone().unwrap());
            for (mut reader, mut writer) in [(client, server), copies] {
                thread::spawn(move || {
                    io::copy(&mut reader, &mut writer).ok();
                    writer.shutdown(Shutdown::Write).ok();
                });
            }
        }
    });
    address
}

/// Bug 9002. An own address has no vote.
#[test]
fn load_balancer_that_led_to_the_node_itself_is_not_its_own_address() {
    let chain = TestChain::generate(20, |_| 1000);
    let mut addresses = vec![start_honest_peer(&chain).to_string()];
    let (node, _directory) = start_node(&chain, addresses.clone(), Arc::default());
    chain.wait_for_tip(&node);
    let targets = [node.listen_address().unwrap(), start_honest_peer(&chain)];
    addresses.push(start_load_balancer(targets).to_string());
    node.reload(addresses, chain.anchor.clone()).unwrap();
    let are_both_connected = || {
        let peers = node.get_peers();
        assert!(peers.iter().all(|peer| peer.state != PeerState::OwnAddress), "{peers:?}");
        peers.iter().filter(|peer| peer.state == PeerState::Connected).count() == 2
    };
    assert!(wait_until(are_both_connected), "{:?}", node.get_peers());
}

#[test]
fn minimum_budget_covers_a_connection_to_every_listed_address() {
    let (chain, directory) = (TestChain::generate(1, |_| 0), create_directory());
    let [short, long] = [50, 1000].map(|count| {
        let peers: Vec<_> = (1..=count).map(|port| ([127, 0, 0, 1], port).into()).collect();
        chain.describe_node(directory.path(), chain.create_config(&peers)).compute_minimum_budget()
    });
    assert_eq!(long - short, 950 * 32 * 1024);
}

#[test]
fn address_is_dialed_again_if_its_server_lacks_the_next_block() {
    let chain = TestChain::generate(20, |_| 1000);
    let archive = Claim {
        height: 20,
        hash: chain.hashes.last().copied(),
        work: Some(chain.anchor.min_chain_work),
        first_body_height: 1,
        last_body_height: None,
    };
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let (address, served) = (listener.local_addr().unwrap(), chain.clone());
    // A load balancer whose first server is pruned.
    thread::spawn(move || {
        let claims = std::iter::once(Claim { first_body_height: 15, ..archive })
            .chain(std::iter::repeat(archive));
        for (claim, stream) in claims.zip(listener.incoming().flatten()) {
            let connection = MockConnection::start(&served, stream, claim);
            let send_bodies = |it: &mut MockConnection, id, payload: Vec<u8>| {
                it.send_payload(id, PayloadKind::Bodies, &payload)
            };
            connection.and_then(|mut connection| connection.serve(&send_bodies)).ok();
        }
    });
    let directory = create_directory();
    chain.wait_for_tip(&chain.start_node(directory.path(), &[address]));
}
