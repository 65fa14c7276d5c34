//! The full node of a follower.

use bitcoin::consensus::encode::serialize_hex;
use chainsync::{FullNodeState, SyncState};
use serde_json::{Value, json};

use super::fixture::{BLOCK_LENGTH, Host, create_daemon};
use crate::daemon::Daemon;
use crate::full_node::FullNode;
use crate::mock_peer::{MockPeer, Reward, TestChain};
use crate::process::{draw_address, wait_until};

/// One signer with its only source, and a follower that also dials `liar`.
struct Fleet {
    source: MockPeer,
    liar: MockPeer,
    signer: Daemon,
    host: Host,
}

impl Fleet {
    fn start(chain: &TestChain) -> Self {
        let (source, liar, address) =
            (MockPeer::start(chain), MockPeer::start(chain), draw_address());
        let (mut signer, mut host) =
            (create_daemon(chain, &[source.address]), Host::for_chain(chain, &[&liar]));
        signer.config.sources = std::mem::take(&mut signer.config.peers);
        signer.config.native_listen_address = Some(address);
        host.sidecar.config.peers.push(format!("native://{address}"));
        let public_key = signer.create_signing_key();
        for daemon in [&mut signer, &mut host.sidecar] {
            daemon.config.anchor.as_mut().unwrap().signers = vec![public_key.clone()];
        }
        signer.restart();
        host.start();
        host.wait_for_chain(chain);
        Self { source, liar, signer, host }
    }

    /// Makes the signer name `chain`, even if that is lighter than its last one.
    fn replace_quorum_tip(&mut self, chain: &TestChain) {
        self.signer.wipe_data();
        self.source.set_chain(chain);
        self.signer.restart();
    }

    #[track_caller]
    fn wait_for_synced_tip(&self, chain: &TestChain) {
        self.host.wait_for_full_node_tip(chain);
        self.host
            .sidecar
            .wait_for_status("the follower is synced", |it| it.state == SyncState::Synced);
    }
}

/// Returns 200 blocks, of which the last has the current time.
fn build_trunk() -> TestChain {
    TestChain::new(BLOCK_LENGTH, 200).extend(200, Reward::Valid)
}

#[test]
#[ignore = "needs litecoind"]
fn full_node_of_a_follower_that_is_cut_off_neither_gets_a_heavier_fork_nor_loses_blocks() {
    let trunk = build_trunk();
    let mut fleet = Fleet::start(&trunk);
    fleet.signer.stop_and_verify();
    fleet.liar.set_chain(&trunk.extend(40, Reward::OtherValid));
    fleet.host.sidecar.restart();
    // Longer than a rollback, or the download of the fork, would take.
    std::thread::sleep(std::time::Duration::from_secs(8));
    let tips: Vec<Value> = fleet.host.full_node.call_rpc("getchaintips", json!([]));
    assert!(tips.len() == 1 && tips[0]["height"] == 200, "{tips:?}");
    assert!(!fleet.host.sidecar.is_ready());

    let honest = trunk.extend(3, Reward::Valid);
    fleet.source.set_chain(&honest);
    fleet.signer.restart();
    fleet.wait_for_synced_tip(&honest);
}

#[test]
#[ignore = "needs litecoind"]
fn full_node_follows_a_quorum_tip_that_is_withdrawn_and_then_restored() {
    let trunk = build_trunk();
    let (fork, honest) = (trunk.extend(5, Reward::OtherValid), trunk.extend(2, Reward::Valid));
    let mut fleet = Fleet::start(&trunk);
    fleet.source.set_chain(&fork);
    fleet.wait_for_synced_tip(&fork);
    for chain in [&honest, &trunk] {
        fleet.replace_quorum_tip(chain);
        fleet.wait_for_synced_tip(chain);
    }

    // A new sidecar does not know which marks are from a rollback.
    fleet.host.sidecar.wipe_data();
    fleet.host.sidecar.restart();
    let fork = fork.extend(30, Reward::OtherValid);
    fleet.source.set_chain(&fork);
    assert_eq!(fleet.host.wait_for_chain(&fork).invalid_blocks, []);
}

#[test]
#[ignore = "needs litecoind"]
fn full_node_that_is_already_on_a_long_fork_is_brought_back_unless_it_has_ordinary_peers() {
    let trunk = build_trunk();
    let (fork, honest) = (trunk.extend(45, Reward::OtherValid), trunk.extend(20, Reward::Valid));
    let fleet = Fleet::start(&trunk);
    let peer = MockPeer::start(&fork);
    fleet.host.full_node.call_rpc::<Value>("addnode", json!([peer.address, "onetry"]));
    fleet.host.wait_for_full_node_tip(&fork);
    fleet.source.set_chain(&honest);
    fleet.host.wait_for_state(
        FullNodeState::Forked,
        "45 blocks above height 200; it has peers of its own",
    );
    assert!(!fleet.host.sidecar.is_ready());

    fleet.host.full_node.call_rpc::<Value>("disconnectnode", json!([peer.address]));
    fleet.host.wait_for_chain(&honest);
    fleet.wait_for_synced_tip(&honest);
}

#[test]
#[ignore = "needs litecoind"]
fn invalid_quorum_tip_is_still_rejected() {
    let trunk = build_trunk();
    let mut fleet = Fleet::start(&trunk);
    let invalid = trunk.extend(2, Reward::AboveSubsidy);
    fleet.source.set_chain(&invalid);
    let status = fleet
        .host
        .sidecar
        .wait_for_status("a block is invalid", |it| !it.invalid_blocks.is_empty());
    assert_eq!(status.invalid_blocks[0].hash, invalid.get_hash(201).to_string());
    let honest = trunk.extend(1, Reward::Valid);
    fleet.replace_quorum_tip(&honest);
    fleet.wait_for_synced_tip(&honest);
}

#[test]
#[ignore = "needs litecoind"]
fn rollback_mark_that_a_crash_restores_is_no_verdict() {
    let trunk = build_trunk();
    let chain = trunk.extend(2, Reward::Valid);
    let mut fleet = Fleet::start(&trunk);
    fleet.source.set_chain(&chain);
    fleet.wait_for_synced_tip(&chain);
    fleet.replace_quorum_tip(&trunk);
    fleet.wait_for_synced_tip(&trunk);
    // This flushes the mark.
    fleet.host.full_node.call_rpc::<Value>("gettxoutsetinfo", json!([]));
    fleet.source.set_chain(&chain);
    fleet.wait_for_synced_tip(&chain);

    fleet.host.restart_full_node();
    fleet.host.sidecar.wait_for_status("the full node has the tip again", |status| {
        assert_eq!(status.invalid_blocks, []);
        fleet.host.full_node.try_fetch_height() == Some(chain.tip_height())
    });
}

/// Withdraws a fork above height 200, then block 200, and then names the honest block at `height`.
/// Returns how often the full node has connected the fork.
fn count_fork_connections(height: usize) -> usize {
    let base = TestChain::new(BLOCK_LENGTH, 200).extend(199, Reward::Valid);
    let fork = base.extend(1, Reward::Valid).extend(4, Reward::OtherValid);
    let mut fleet = Fleet::start(&fork);
    for chain in [3, 0, height - 199].map(|count| base.extend(count, Reward::Valid)) {
        fleet.replace_quorum_tip(&chain);
        fleet.wait_for_synced_tip(&chain);
    }
    fleet.host.full_node.count_tip_updates(fork.get_hash(204))
}

#[test]
#[ignore = "needs litecoind"]
fn withdrawn_fork_stays_marked_when_a_lower_rollback_is_undone() {
    assert_eq!(count_fork_connections(202), 1);
}

#[test]
#[ignore = "needs litecoind"]
#[should_panic(expected = "bug 320: the withdrawn fork was connected again")]
fn withdrawn_fork_stays_marked_when_the_quorum_returns_to_its_fork_point() {
    assert_eq!(count_fork_connections(200), 1, "bug 320: the withdrawn fork was connected again");
}

/// Names each of `chains` in turn, with a new sidecar for the last. The full node checks its block
/// index for contradictory marks. Returns how often it has connected the tip of `fork`.
fn count_connections_after_restart(fork: &TestChain, chains: &[&TestChain]) -> usize {
    let mut fleet = Fleet::start(chains[0]);
    fleet.host.full_node.restart(&[fleet.host.listen_address], &["-checkblockindex=1"]);
    for (index, chain) in chains.iter().enumerate() {
        if index + 1 == chains.len() {
            fleet.host.sidecar.restart();
        }
        fleet.replace_quorum_tip(chain);
        fleet.wait_for_synced_tip(chain);
    }
    fleet.host.full_node.count_tip_updates(fork.get_hash(fork.tip_height()))
}

#[test]
#[ignore = "needs litecoind"]
fn withdrawn_fork_stays_marked_after_a_restart_of_the_sidecar() {
    let base = TestChain::new(BLOCK_LENGTH, 200).extend(199, Reward::Valid);
    let fork = base.extend(1, Reward::Valid).extend(4, Reward::OtherValid);
    let honest = base.extend(3, Reward::Valid);
    let chains = [&base, &fork, &honest, &base, &honest];
    assert_eq!(count_connections_after_restart(&fork, &chains), 1);
}

#[test]
#[ignore = "needs litecoind"]
fn fork_that_was_withdrawn_together_with_its_parent_stays_marked() {
    let base = TestChain::new(BLOCK_LENGTH, 200).extend(199, Reward::Valid);
    let fork = base.extend(1, Reward::Valid).extend(4, Reward::OtherValid);
    let [honest, extended] = [2, 3].map(|count| base.extend(count, Reward::Valid));
    assert_eq!(count_connections_after_restart(&fork, &[&honest, &fork, &base, &extended]), 1);
}

/// So no order of calls avoids the rest of bug 320.
#[test]
#[ignore = "needs litecoind"]
fn full_node_connects_a_marked_block_only_together_with_its_withdrawn_child() {
    let (trunk, node) = (build_trunk(), FullNode::start(&[], &[]));
    let [fork, honest] = [Reward::OtherValid, Reward::Valid].map(|it| trunk.extend(1, it));
    let encode_block = |chain: &TestChain, height| {
        serialize_hex(&chain.find_block(&chain.get_hash(height)).unwrap())
    };
    let call = |method, parameter: &str| {
        node.litecoind.call_rpc::<Value>(method, json!([parameter])).ok();
        node.fetch_hash(node.fetch_height())
    };
    node.wait_for_start();
    (1..=201).for_each(|height| _ = call("submitblock", &encode_block(&fork, height)));
    let [base, marked, withdrawn] = [199, 200, 201].map(|it| fork.get_hash(it).to_string());
    for hash in [&marked, &withdrawn] {
        assert_eq!(call("invalidateblock", &withdrawn), marked);
        assert_eq!(call("invalidateblock", &marked), base);
        assert_eq!(call("preciousblock", &marked), base);
        assert_eq!(call("submitblock", &encode_block(&honest, 200)), base);
        assert_eq!(call("submitheader", &encode_block(&honest, 201)[..160]), base);
        assert_eq!(call("submitblock", &encode_block(&honest, 201)), base);
        assert_eq!(call("reconsiderblock", &honest.get_hash(201).to_string()), base);
        assert_eq!(call("reconsiderblock", hash), withdrawn);
    }
}

#[test]
#[ignore = "needs litecoind"]
fn mark_is_cleared_although_a_crash_has_lost_the_blocks_above_it() {
    let trunk = build_trunk();
    let mut fleet = Fleet::start(&trunk.extend(1, Reward::Valid));
    fleet.replace_quorum_tip(&trunk);
    fleet.wait_for_synced_tip(&trunk);
    // This flushes the mark.
    fleet.host.full_node.call_rpc::<Value>("gettxoutsetinfo", json!([]));
    for chain in [5, 4].map(|count| trunk.extend(count, Reward::Valid)) {
        fleet.replace_quorum_tip(&chain);
        fleet.wait_for_synced_tip(&chain);
    }
    fleet.host.restart_full_node();
    let chain = trunk.extend(6, Reward::Valid);
    fleet.source.set_chain(&chain);
    fleet.host.wait_for_chain(&chain);
}

#[test]
#[ignore = "needs litecoind"]
fn block_that_the_quorum_adopts_during_a_slow_call_is_not_rolled_back() {
    let trunk = build_trunk();
    let (mut fleet, chain) = (Fleet::start(&trunk), trunk.extend(10, Reward::Valid));
    let proxy = super::rpc::insert_proxy(&mut fleet.host);
    fleet.host.sidecar.restart();
    fleet.wait_for_synced_tip(&trunk);
    let Host { full_node, sidecar, .. } = &fleet.host;
    let block = serialize_hex(&chain.find_block(&chain.get_hash(201)).unwrap());
    let submit_block = || _ = full_node.call_rpc::<Value>("submitblock", json!([block]));
    proxy.delay_call("getrawmempool", submit_block, || {
        fleet.source.set_chain(&chain);
        sidecar.wait_for_status("204 is signed", |it| {
            it.signers.signed_height >= Some(204) && it.downloaded_height == 210
        });
    });
    fleet.host.wait_for_chain(&chain);
    assert_eq!(full_node.count_tip_updates(chain.get_hash(201)), 1);
}

/// The full node cannot avoid connecting the fork (bug 320), so the sidecar must be unready first.
#[test]
#[ignore = "needs litecoind"]
fn sidecar_is_unready_while_a_withdrawn_fork_is_connected_again() {
    let base = TestChain::new(BLOCK_LENGTH, 200).extend(199, Reward::Valid);
    let trunk = base.extend(1, Reward::Valid);
    let mut fleet = Fleet::start(&trunk.extend(4, Reward::OtherValid));
    let proxy = super::rpc::insert_proxy(&mut fleet.host);
    fleet.host.sidecar.restart();
    fleet.replace_quorum_tip(&base);
    fleet.wait_for_synced_tip(&base);
    proxy.delay_call(
        "reconsiderblock",
        || fleet.source.set_chain(&trunk),
        || {
            assert!(!fleet.host.sidecar.is_ready());
            // The rollback must not wait for a further poll.
            proxy.interrupt_calls(Some("getblockchaininfo"));
        },
    );
    fleet.host.wait_for_full_node_tip(&trunk);
    proxy.interrupt_calls(None);
    fleet.wait_for_synced_tip(&trunk);
}

#[test]
#[ignore = "needs litecoind"]
fn follower_far_below_its_full_node_with_ordinary_peers_is_not_ready() {
    let trunk = build_trunk();
    let (fleet, peer) = (Fleet::start(&trunk), MockPeer::start(&trunk));
    fleet.host.full_node.call_rpc::<Value>("addnode", json!([peer.address, "onetry"]));
    wait_until("the full node has an ordinary peer", || {
        let peers: Vec<Value> = fleet.host.full_node.call_rpc("getpeerinfo", json!([]));
        peers.iter().any(|it| it["addr"] == peer.address.to_string() && it["version"] != 0)
    });
    let chain = trunk.extend(17, Reward::Valid);
    fleet.host.check_lag_limit(&chain);
    fleet.source.set_chain(&chain);
    fleet.wait_for_synced_tip(&chain);
}
