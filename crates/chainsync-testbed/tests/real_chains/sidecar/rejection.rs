//! Blocks with valid proof of work that the full node rejects.

use chainsync::{FullNodeState, SyncState};
use serde_json::{Value, json};

use super::fixture::{BLOCK_LENGTH, CHECKPOINT_HEIGHT, Host, create_network};
use crate::full_node::FullNode;
use crate::mock_peer::{MockPeer, Reward, TestChain};

const FORK_HEIGHT: u64 = 200;

/// The liar's branch has `valid_count` valid blocks and then `invalid_count` with `reward`. The
/// honest chain has 3 blocks above the fork, and later outgrows the liar's.
fn check_liar_is_dropped(valid_count: usize, invalid_count: usize, reward: Reward) -> String {
    let fork_length = valid_count + invalid_count;
    let base = TestChain::new(BLOCK_LENGTH, FORK_HEIGHT as u32 + fork_length as u32)
        .extend(FORK_HEIGHT as usize, Reward::Valid);
    let forged = base.extend(valid_count, Reward::OtherValid).extend(invalid_count, reward);
    let honest = base.extend(3, Reward::Valid);
    // The full node leaves the liar's valid blocks only if it has a longer branch to return to.
    let initial = if valid_count == 0 { &base } else { &honest };
    let (source, liar) = (MockPeer::start(initial), MockPeer::start(&base));
    let mut host = Host::for_chain(&base, &[&source, &liar]);
    host.start();
    host.wait_for_full_node_tip(initial);

    liar.set_chain(&forged);
    let status = host.sidecar.wait_for_status("a block is invalid", |status| {
        assert!(status.committed_height <= FORK_HEIGHT, "{status:?}");
        !status.invalid_blocks.is_empty()
    });
    let invalid_hash = forged.get_hash(FORK_HEIGHT + valid_count as u64 + 1).to_string();
    assert_eq!(status.invalid_blocks[0].hash, invalid_hash);
    source.set_chain(&honest);
    host.wait_for_full_node_tip(&honest);

    host.sidecar.restart();
    let honest = honest.extend(fork_length + 5, Reward::Valid);
    source.set_chain(&honest);
    host.wait_for_chain(&honest);
    host.wait_for_state(FullNodeState::Synced, "");
    let full_node = status.full_node.unwrap();
    let rejection = full_node.last_rejection.unwrap();
    assert_eq!((full_node.rejected_blocks, rejection.hash), (1, invalid_hash));
    rejection.reason
}

#[test]
#[ignore = "needs litecoind"]
fn excessive_coinbase_above_the_commit_limit_does_not_stop_the_full_node() {
    assert_eq!(check_liar_is_dropped(0, 5, Reward::AboveSubsidy), "duplicate-invalid");
}

#[test]
#[ignore = "needs litecoind"]
fn excessive_coinbase_within_the_commit_limit_is_not_committed() {
    check_liar_is_dropped(0, 105, Reward::AboveSubsidy);
}

#[test]
#[ignore = "needs litecoind"]
fn rejection_that_the_full_node_does_not_record_is_found() {
    assert_eq!(check_liar_is_dropped(0, 105, Reward::AboveSupply), "bad-txns-vout-toolarge");
}

#[test]
#[ignore = "needs litecoind"]
fn valid_blocks_below_a_rejected_one_are_not_committed_unless_connected() {
    check_liar_is_dropped(2, 105, Reward::AboveSubsidy);
}

#[test]
#[ignore = "needs litecoind"]
fn invalid_branch_that_arrives_while_the_full_node_is_down_is_no_deep_fork() {
    let base = TestChain::new(BLOCK_LENGTH, 305).extend(FORK_HEIGHT as usize, Reward::Valid);
    let (source, liar) = (MockPeer::start(&base), MockPeer::start(&base));
    let mut host = Host::for_chain(&base, &[&source, &liar]);
    host.start();
    host.sidecar.wait_for_status("a block is committed", |status| status.committed_height > 0);
    host.full_node.process = None;
    liar.set_chain(&base.extend(105, Reward::AboveSubsidy));
    host.sidecar.wait_for_status("the branch is within the commit limit", |status| {
        status.downloaded_height == 305 && status.commit_limit > FORK_HEIGHT
    });
    let honest = base.extend(110, Reward::Valid);
    source.set_chain(&honest);
    host.sidecar.wait_for_status("the honest chain leads", |status| status.header_height == 310);
    host.restart_full_node();
    host.wait_for_chain(&honest);
}

#[test]
#[ignore = "needs litecoind"]
fn rejected_block_below_a_checkpoint_stalls_the_sidecar() {
    let valid = TestChain::new(BLOCK_LENGTH, 150).extend(50, Reward::Valid);
    let chain = valid.extend(CHECKPOINT_HEIGHT as usize, Reward::AboveSubsidy);
    let mut host = Host::for_chain(&chain, &[&MockPeer::start(&chain)]);
    host.start();
    assert_eq!(host.wait_for_state(FullNodeState::Rejecting, "height 51").height, Some(50));
    let status = host.sidecar.wait_for_status("50 is committed", |it| it.committed_height == 50);
    assert_eq!((status.state, status.invalid_blocks), (SyncState::Stalled, vec![]));
}

#[test]
#[ignore = "needs litecoind"]
fn full_node_with_a_slow_clock_marks_nothing_and_recovers() {
    let (chain, source, mut host) = create_network(200);
    host.start();
    host.wait_for_chain(&chain);
    let tip_time = chain.find_block(&chain.get_hash(200)).unwrap().header.time;
    host.full_node.call_rpc::<Value>("setmocktime", json!([tip_time - 24 * 60 * 60]));
    let chain = chain.extend(3, Reward::Valid);
    source.set_chain(&chain);
    host.wait_for_state(FullNodeState::Rejecting, "time-too-new");

    host.full_node.call_rpc::<Value>("setmocktime", json!([0]));
    assert_eq!(host.wait_for_chain(&chain).invalid_blocks, []);
    host.wait_for_state(FullNodeState::Synced, "");
}

#[test]
#[ignore = "needs litecoind"]
fn new_full_node_syncs_once_its_clock_is_corrected() {
    let (chain, _source, mut host) = create_network(2000);
    let first_time = chain.find_block(&chain.get_hash(1)).unwrap().header.time;
    host.sidecar.restart();
    let option = format!("-mocktime={}", first_time - 24 * 60 * 60);
    host.full_node.restart(&[host.listen_address], &[&option]);
    host.wait_for_state(FullNodeState::Rejecting, "time-too-new");

    host.full_node.call_rpc::<Value>("setmocktime", json!([0]));
    host.wait_for_chain(&chain);
    host.wait_for_state(FullNodeState::Synced, "");
}

#[test]
#[ignore = "needs litecoind"]
fn invalid_block_is_not_relayed_to_another_full_node() {
    let honest = TestChain::new(BLOCK_LENGTH, 205).extend(200, Reward::Valid);
    let (source, liar) = (MockPeer::start(&honest), MockPeer::start(&honest));
    let public_node = FullNode::start(&[source.address], &[]);
    public_node.wait_for_height(200);
    let mut host =
        Host::new(public_node.create_daemon(&[public_node.listen_address, liar.address]));
    host.start();
    host.wait_for_full_node_tip(&honest);
    let list_peer_ids = || {
        let peers: Vec<Value> = public_node.call_rpc("getpeerinfo", json!([]));
        peers.iter().map(|peer| peer["id"].as_u64()).collect::<Vec<_>>()
    };
    let peer_ids = list_peer_ids();
    liar.set_chain(&honest.extend(5, Reward::AboveSupply));
    host.sidecar.wait_for_status("a block is invalid", |status| !status.invalid_blocks.is_empty());
    assert_eq!((peer_ids.len(), list_peer_ids()), (2, peer_ids));
}

#[test]
#[ignore = "needs litecoind"]
fn invalid_block_far_above_the_fork_is_found_while_the_full_node_is_on_another_branch() {
    let base = TestChain::new(BLOCK_LENGTH, 1400).extend(200, Reward::Valid);
    let branch = base.extend(1000, Reward::OtherValid);
    let forged = base.extend(900, Reward::Valid).extend(200, Reward::AboveSubsidy);
    let source = MockPeer::start(&branch);
    let mut host = Host::for_chain(&base, &[&source]);
    host.sidecar.config.confirmation_depth = Some(1000);
    host.start();
    host.wait_for_full_node_tip(&branch);
    source.set_chain(&forged);
    host.sidecar.wait_for_status("the fork is stored", |it| it.downloaded_height == 1300);
    let is_timely = chainsync_testbed::run::wait_until(std::time::Duration::from_secs(30), || {
        !host.sidecar.wait_for_status("the API answers", |_| true).invalid_blocks.is_empty()
    });
    assert!(is_timely, "no verdict within 30 s");
}
