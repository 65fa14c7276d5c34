//! Members that learn each other's addresses, on sockets.

use std::net::SocketAddr;
use std::path::Path;

use chainsync::{Anchor, Config, FleetKeys, NodeHandle, PeerState, SigningKey};

use crate::fixture::{TestChain, create_directory, create_executor, stop_node, wait_until};
use crate::mock::start_honest_peer;

/// Starts a follower that listens on every local address.
fn start_member(chain: &TestChain, directory: &Path, config: Config) -> NodeHandle {
    let (signers, checkpoints) = (
        [SigningKey::from_secret(&[1; 32]).public_key()].into(),
        [(chain.tip_height(), chain.hashes[chain.tip_height() as usize])].into(),
    );
    let anchor = Anchor { signers, checkpoints, ..Anchor::default() };
    let node = chain.describe_node(directory, Config { seed: 0, anchor, ..config });
    let node = node.fleet_keys(FleetKeys::from_secrets(&[[7; 32]]).unwrap());
    let node = node.listen_address(SocketAddr::from(([0, 0, 0, 0], 0)));
    node.start(create_executor(directory)).unwrap()
}

fn get_address(node: &NodeHandle) -> SocketAddr {
    SocketAddr::from(([127, 0, 0, 1], node.listen_address().unwrap().port()))
}

fn has_dialed(node: &NodeHandle, other: &NodeHandle) -> bool {
    let expected = (Some(get_address(other)), PeerState::Connected, true);
    node.get_peers().iter().any(|it| (it.resolved_address, it.state, it.member) == expected)
}

#[test]
fn member_that_its_only_seed_refuses_syncs_from_another_and_remembers_it() {
    let chain = TestChain::generate(20, |_| 1000);
    let directories = [(); 3].map(|()| create_directory());
    let config =
        Config { max_inbound_peers: 1, ..chain.create_config(&[start_honest_peer(&chain)]) };
    let seed = start_member(&chain, directories[0].path(), config);
    let config = chain.create_config(&[get_address(&seed)]);
    let first = start_member(&chain, directories[1].path(), config.clone());
    chain.wait_for_tip(&first);
    let second = start_member(&chain, directories[2].path(), config.clone());
    chain.wait_for_tip(&second);
    assert!(wait_until(|| has_dialed(&second, &first)), "{:?}", second.get_peers());
    let read_file = || std::fs::read_to_string(directories[2].path().join("addresses.json"));
    assert!(wait_until(
        || read_file().is_ok_and(|it| it.contains(&get_address(&first).to_string()))
    ));
    [&seed, &second].into_iter().for_each(stop_node);
    let second = start_member(&chain, directories[2].path(), config);
    assert!(wait_until(|| has_dialed(&second, &first)), "{:?}", second.get_peers());
}
