//! `litecoind` with the daemon as its only peer. Regtest assumes no block to be valid, so
//! `litecoind` checks every script.

use std::net::SocketAddr;

use crate::daemon::Daemon;
use crate::full_node::FullNode;
use crate::process::{draw_address, wait_until};

/// Returns a sidecar that has not started, and its listen address.
fn create_sidecar(miner: &FullNode) -> (Daemon, SocketAddr) {
    let (mut sidecar, address) = (miner.create_daemon(&[miner.listen_address]), draw_address());
    (sidecar.config.sidecar, sidecar.config.listen_address) = (true, Some(address));
    (sidecar, address)
}

#[track_caller]
fn wait_for_same_state(node: &FullNode, miner: &FullNode) {
    node.wait_for_height(miner.fetch_height());
    assert_eq!(node.fetch_state_hash(), miner.fetch_state_hash());
}

#[test]
#[ignore = "needs litecoind"]
fn full_node_validates_while_the_sidecar_downloads_and_follows_a_reorg() {
    let miner = FullNode::start_miner(400);
    let (mut sidecar, address) = create_sidecar(&miner);
    sidecar.block_download();
    sidecar.restart();
    let status = sidecar.wait_for_status("the download starts", |status| {
        status.downloaded_height > 0 && status.commit_limit > 0
    });

    // This is the work at height 383, which is far above the sidecar's last body.
    let node = FullNode::start(&[address], &["-minimumchainwork=0x300"]);
    wait_until("litecoind has the downloaded blocks", || {
        node.try_fetch_height() >= Some(status.downloaded_height)
    });
    assert!(node.fetch_height() < 200);
    sidecar.resume_download();
    wait_for_same_state(&node, &miner);

    miner.mine_payments();
    wait_for_same_state(&node, &miner);
    miner.replace_blocks(2);
    wait_for_same_state(&node, &miner);
}

#[test]
#[ignore = "needs litecoind"]
fn pruned_sidecar_keeps_the_blocks_that_a_killed_full_node_forgets() {
    const BLOCK_COUNT: u64 = 1500;
    let miner = FullNode::start_miner(BLOCK_COUNT);
    let (mut sidecar, address) = create_sidecar(&miner);
    sidecar.config.retain_blocks = Some(10);
    sidecar.restart();
    sidecar.wait_for_tip(BLOCK_COUNT);
    let mut node = FullNode::start(&[address], &[]);
    node.wait_for_height(BLOCK_COUNT);

    // After SIGKILL and without a peer, it has no block at all.
    node.restart(&[], &[]);
    node.wait_for_height(0);
    node.restart(&[address], &[]);
    wait_for_same_state(&node, &miner);
}
