//! Starting, syncing and stopping.

use std::time::{Duration, Instant};

use chainsync::{Anchor, Config, NodeError, PeerState, ReadError, SyncState};

use crate::fixture::{
    TestChain, create_directory, create_executor, stop_node, wait_for_status, wait_until,
};
use crate::mock::{start_declining_peer, start_honest_peer};

#[test]
fn node_syncs_from_a_node_that_is_still_syncing() {
    let chain = TestChain::generate_mixed();
    let directories = [create_directory(), create_directory()];
    let first = chain.start_node(directories[0].path(), &[start_honest_peer(&chain)]);
    let second = chain.start_node(directories[1].path(), &[first.listen_address().unwrap()]);
    chain.wait_for_tip(&second);
    wait_for_status(&second, |status| status.sync.state == SyncState::Synced);
    for height in [1, 99, 100, 2500] {
        let body = second.read_body(height).unwrap();
        assert_eq!(body.header.bytes, chain.headers[height as usize]);
        assert!(body.bytes == chain.bodies[height as usize] && body.header.is_committed);
    }
    assert_eq!(second.read_header(2501), Err(ReadError::NotFound { height: 2501 }));
    assert_eq!(second.read_body(u64::MAX), Err(ReadError::NotFound { height: u64::MAX }));
    assert_eq!(second.read_body(0), Err(ReadError::NotFound { height: 0 }));
}

#[test]
fn minimum_budget_is_enough_and_less_is_refused() {
    let (chain, directory) = (TestChain::generate_mixed(), create_directory());
    let node = chain.describe_server(directory.path(), &[start_honest_peer(&chain)]);
    let minimum = node.compute_minimum_budget();
    let error = node.clone().memory_budget(minimum - 1).validate().unwrap_err();
    assert!(error.to_string().contains(&minimum.to_string()), "{error}");
    let node = node.memory_budget(minimum).start(create_executor(directory.path())).unwrap();
    chain.wait_for_tip(&node);
}

#[test]
fn empty_anchor_is_refused() {
    let (chain, directory) = (TestChain::generate(1, |_| 0), create_directory());
    let node = chain.describe_node(directory.path(), Config::new(Anchor::default(), Vec::new()));
    let error = node.start(create_executor(directory.path())).unwrap_err();
    assert!(error.to_string().contains("chainsync anchor export"), "{error}");
}

#[test]
fn second_node_on_a_directory_is_refused_until_the_first_stops() {
    let (chain, directory) = (TestChain::generate(100, |_| 5000), create_directory());
    let first = chain.start_node(directory.path(), &[start_honest_peer(&chain)]);
    chain.wait_for_tip(&first);
    let second = chain.describe_server(directory.path(), &[]);
    let error = second.start(create_executor(directory.path())).unwrap_err();
    assert!(matches!(error, NodeError::Store { .. }), "{error}");
    assert!(error.to_string().contains("in use by another process"), "{error}");
    stop_node(&first);
    let restarted = chain.start_node(directory.path(), &[]);
    assert_eq!(restarted.get_status().sync.committed.height, 100);
    assert_eq!(chain.wait_for_tip(&restarted).executed_bytes, 0);
}

#[test]
fn reload_adds_peers_and_skips_the_own_address() {
    let (chain, directory) = (TestChain::generate(100, |_| 5000), create_directory());
    let node = chain.start_node(directory.path(), &[]);
    let own_address = node.listen_address().unwrap().to_string();
    let host_name = format!("localhost:{}", start_honest_peer(&chain).port());
    node.reload(vec![own_address.clone(), host_name], chain.anchor.clone()).unwrap();
    chain.wait_for_tip(&node);
    let is_detected = || {
        let peers = node.get_peers();
        peers.iter().any(|peer| peer.address == own_address && peer.state == PeerState::OwnAddress)
    };
    assert!(wait_until(is_detected), "{:?}", node.get_peers());
}

#[test]
fn unconfirmed_blocks_are_readable_and_marked() {
    let (chain, directory) = (TestChain::generate(100, |_| 5000), create_directory());
    let config = chain.create_config(&[start_honest_peer(&chain)]);
    let node = chain.describe_node(directory.path(), Config { confirmation_depth: 10, ..config });
    let node = node.start(create_executor(directory.path())).unwrap();
    let status = wait_for_status(&node, |status| {
        (status.sync.committed.height, status.sync.downloaded_height) == (90, 100)
    });
    assert_eq!(status.execution.executed_height, 90);
    let body = node.read_body(91).unwrap();
    assert!(body.bytes == chain.bodies[91] && !body.header.is_committed);
}

#[test]
fn chain_whose_max_body_length_is_zero_syncs() {
    let chain = TestChain::generate_with_limit(20, 0, |_| 0, |_| ());
    let directories = [create_directory(), create_directory()];
    let archive = chain.start_node(directories[0].path(), &[start_honest_peer(&chain)]);
    chain.wait_for_tip(&archive);
    chain.wait_for_tip(
        &chain.start_node(directories[1].path(), &[archive.listen_address().unwrap()]),
    );
}

#[test]
fn header_below_the_reported_tip_is_found_during_a_reorg() {
    let trunk = TestChain::generate(40, |_| 0);
    let directory = create_directory();
    let mut config = trunk.create_config(&[start_declining_peer(&trunk)]);
    config.confirmation_depth = 100;
    let node = trunk.describe_node(directory.path(), config);
    let node = node.start(create_executor(directory.path())).unwrap();
    wait_for_status(&node, |status| status.sync.offered_tip.height == 40);
    for height in 41..50 {
        let fork = trunk.generate_fork(height, |it| if it > 10 { height as usize } else { 0 });
        node.reload(vec![start_declining_peer(&fork).to_string()], trunk.anchor.clone()).unwrap();
        let deadline = Instant::now() + Duration::from_secs(60);
        // The status lags the main log only briefly, so the reader does not sleep.
        while let tip = node.get_status().sync.offered_tip
            && tip.height < height
        {
            assert!(Instant::now() < deadline, "timeout with {:#?}", node.get_status());
            let is_missing =
                node.read_header(tip.height) == Err(ReadError::NotFound { height: tip.height });
            assert!(!is_missing || node.get_status().sync.offered_tip != tip, "{tip:?}");
        }
    }
    stop_node(&node);
}
