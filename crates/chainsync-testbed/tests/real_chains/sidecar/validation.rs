//! Blocks that the sidecar has and its full node has not connected.

use bitcoin::BlockHash;
use bitcoin::hashes::Hash;
use bitcoin::p2p::message::NetworkMessage;
use bitcoin::p2p::message_blockdata::{GetBlocksMessage, Inventory};
use chainsync::FullNodeState;
use chainsync::units::ByteSize;
use rustix::process::Signal;
use serde_json::{Value, json};

use super::fixture::{BLOCK_LENGTH, CHECKPOINT_HEIGHT, Host, create_daemon, create_network};
use crate::daemon::CONFIRMATION_DEPTH;
use crate::full_node::FullNode;
use crate::mock_peer::{MockClient, MockPeer, Reward, TestChain};

#[test]
#[ignore = "needs litecoind"]
fn full_node_downloads_the_valid_chain_after_a_heavier_invalid_one() {
    let base = TestChain::new(BLOCK_LENGTH, 1190).extend(150, Reward::Valid);
    let (honest, forged) =
        (base.extend(1040, Reward::Valid), base.extend(1050, Reward::AboveSubsidy));
    let (source, liar) = (MockPeer::start(&base), MockPeer::start(&forged));
    let mut host = Host::for_chain(&base, &[&source, &liar]);
    host.convert_to_signer();
    host.start();
    host.sidecar.wait_for_status("a block is invalid", |status| !status.invalid_blocks.is_empty());
    source.set_chain(&honest);
    host.wait_for_chain(&honest);
}

#[test]
#[ignore = "needs litecoind"]
fn work_of_invalid_blocks_confirms_nothing() {
    let base = TestChain::new(BLOCK_LENGTH, 220).extend(200, Reward::Valid);
    let forged = base.extend(1, Reward::OtherValid).extend(29, Reward::AboveSubsidy);
    let (source, liar) = (MockPeer::start(&base), MockPeer::start(&forged));
    let mut host = Host::for_chain(&base, &[&source, &liar]);
    host.start();
    host.sidecar.wait_for_status("a block is invalid", |status| {
        assert!(status.committed_height + CONFIRMATION_DEPTH <= 201, "{status:?}");
        !status.invalid_blocks.is_empty()
    });
    let honest = base.extend(20, Reward::Valid);
    source.set_chain(&honest);
    host.wait_for_chain(&honest);
}

#[test]
#[ignore = "needs litecoind"]
fn other_client_gets_no_unconnected_block_above_or_beside_the_connected_tip() {
    let base = TestChain::new(BLOCK_LENGTH, 200).extend(199, Reward::Valid);
    let (honest, forged) = (base.extend(1, Reward::Valid), base.extend(2, Reward::AboveSubsidy));
    let source = MockPeer::start(&honest);
    let mut host = Host::for_chain(&base, &[&source]);
    host.start();
    host.wait_for_chain(&honest);
    let clients = [200, 201].map(|it| (it, MockClient::connect(host.listen_address, &honest)));
    host.full_node.process.as_ref().unwrap().send_signal(Signal::STOP);
    source.set_chain(&forged);
    host.sidecar.wait_for_status("the fork is stored", |status| status.downloaded_height == 201);
    for (height, mut client) in clients {
        client
            .send(NetworkMessage::GetData(vec![Inventory::WitnessBlock(forged.get_hash(height))]));
        let mut replies = std::iter::from_fn(|| client.receive_reply());
        assert!(!replies.any(|reply| matches!(reply, NetworkMessage::Block(_))), "{height}");
    }
}

#[test]
#[ignore = "needs litecoind"]
fn bitcoin_peer_gets_a_burst_of_blocks_once_they_are_connected() {
    let (chain, source, mut host) = create_network(200);
    let peer = FullNode::start(&[], &[]);
    host.sidecar.config.peers.push(peer.listen_address.to_string());
    host.start();
    peer.wait_for_height(200);
    let process = host.full_node.process.as_ref().unwrap();
    process.send_signal(Signal::STOP);
    source.set_chain(&chain.extend(20, Reward::Valid));
    host.wait_for_state(FullNodeState::Down, "");
    assert_eq!(peer.call_rpc::<Value>("getblockchaininfo", json!([]))["headers"], 200);
    process.send_signal(Signal::CONT);
    peer.wait_for_height(220);
}

#[test]
#[ignore = "needs litecoind"]
fn sidecar_is_not_ready_while_its_full_node_lacks_the_last_bodies() {
    let chain = TestChain::new(BLOCK_LENGTH, 200).extend(200, Reward::Valid);
    let source = MockPeer::start(&chain.withhold_bodies_above(195));
    let mut host = Host::for_chain(&chain, &[&source]);
    host.start();
    host.full_node.wait_for_height(195);
    let status = host.sidecar.wait_for_status("the stall names the missing body", |status| {
        assert!(!host.sidecar.is_ready(), "{status:?}");
        status.stall_code.as_deref() == Some("body_unavailable")
    });
    assert!(status.stall_reason.unwrap().contains("196"));
    assert_eq!(status.full_node.unwrap().state, FullNodeState::Behind);
}

#[test]
#[ignore = "needs litecoind"]
fn full_node_reaches_the_tip_with_a_staging_quota_below_the_confirmation_depth() {
    // The second quota is below the maximum body length.
    for (block_length, quota) in [(200_000, 10_000_000), (BLOCK_LENGTH, 100_000)] {
        let chain = TestChain::new(block_length, 300).extend(300, Reward::Valid);
        let mut host = Host::for_chain(&chain, &[&MockPeer::start(&chain)]);
        host.sidecar.config.confirmation_depth = Some(150);
        host.sidecar.config.staging_quota = Some(ByteSize(quota));
        host.start();
        host.wait_for_full_node_tip(&chain);
        host.sidecar.wait_for_status("150 is committed", |status| status.committed_height == 150);
    }
}

#[test]
#[ignore = "needs litecoind"]
fn signer_reports_a_full_node_on_a_fork_above_the_commit_limit() {
    let base = TestChain::new(BLOCK_LENGTH, 200).extend(197, Reward::Valid);
    let (chain, fork) = (base.extend(3, Reward::Valid), base.extend(4, Reward::OtherValid));
    let mut host = Host::for_chain(&chain, &[&MockPeer::start(&chain)]);
    host.convert_to_signer();
    host.start();
    host.wait_for_chain(&chain);
    host.full_node.call_rpc::<Value>("addnode", json!([MockPeer::start(&fork).address, "onetry"]));
    host.wait_for_state(FullNodeState::Forked, "4 blocks above height 197");
    assert!(!host.sidecar.is_ready());
}

#[test]
#[ignore = "needs litecoind"]
fn idle_clients_neither_lock_out_nor_replace_the_full_node() {
    let (chain, _source, mut host) = create_network(200);
    host.sidecar.restart();
    host.sidecar.wait_for_status("the bodies are stored", |status| status.downloaded_height == 200);
    let address = host.listen_address;
    let connect_clients = || [(); 8].map(|()| MockClient::complete_handshake(address));
    let _earlier_clients = connect_clients();
    host.restart_full_node();
    host.wait_for_chain(&chain);
    let fetch_peer_id =
        || host.full_node.call_rpc::<Value>("getpeerinfo", json!([]))[0]["id"].take();
    let (peer_id, _later_clients) = (fetch_peer_id(), connect_clients());
    assert_eq!(fetch_peer_id(), peer_id);
}

#[test]
#[ignore = "needs litecoind"]
fn full_node_follows_a_reorg_that_exceeds_the_staging_quota() {
    let base = TestChain::new(400_000, 160).extend(120, Reward::Valid);
    let (chain, fork) = (base.extend(40, Reward::Valid), base.extend(45, Reward::OtherValid));
    let mut host = Host::for_chain(&chain, &[&MockPeer::start(&fork)]);
    host.sidecar.config.confirmation_depth = Some(50);
    host.sidecar.config.staging_quota = Some(ByteSize(8_000_000));
    host.full_node.restart(&[MockPeer::start(&chain).address], &[]);
    host.wait_for_full_node_tip(&chain);
    host.full_node.call_rpc::<Value>("gettxoutsetinfo", json!([]));
    host.sidecar.restart();
    host.sidecar.wait_for_status("the fork leads", |status| status.header_height == 165);
    host.restart_full_node();
    host.wait_for_full_node_tip(&fork);
    host.sidecar.wait_for_status("115 is committed", |status| status.committed_height == 115);
}

#[test]
#[ignore = "needs litecoind"]
fn valid_prefix_of_an_invalid_branch_is_not_committed_beside_a_heavier_chain() {
    let base = TestChain::new(BLOCK_LENGTH, 230).extend(200, Reward::Valid);
    let honest = base.extend(30, Reward::Valid);
    let forged = base.extend(20, Reward::OtherValid).extend(20, Reward::AboveSubsidy);
    let liar = MockPeer::start(&forged.withhold_bodies_above(220));
    let mut host = Host::for_chain(&base, &[&MockPeer::start(&honest), &liar]);
    host.sidecar.restart();
    host.sidecar.wait_for_status("the valid prefix is stored", |status| {
        (status.header_height, status.downloaded_height, status.peer_count) == (240, 220, 2)
    });
    host.restart_full_node();
    host.full_node.wait_for_height(220);
    host.sidecar.wait_for_status("the stall names the missing body", |status| {
        assert!(status.committed_height <= 200, "{status:?}");
        status.committed_height == 200 && status.stall_code.as_deref() == Some("body_unavailable")
    });
}

#[test]
#[ignore = "needs litecoind"]
fn tied_branch_replaces_a_tip_whose_body_is_withheld() {
    let base = TestChain::new(BLOCK_LENGTH, 200).extend(200, Reward::Valid);
    let (source, liar) = (MockPeer::start(&base), MockPeer::start(&base));
    let mut host = Host::for_chain(&base, &[&source, &liar]);
    host.start();
    host.wait_for_chain(&base);
    liar.set_chain(&base.extend(1, Reward::OtherValid).withhold_bodies_above(200));
    host.sidecar.wait_for_status("the liar's header leads", |status| status.header_height == 201);
    let honest = base.extend(1, Reward::Valid);
    source.set_chain(&honest);
    host.wait_for_chain(&honest);
}

#[test]
#[ignore = "needs litecoind"]
#[should_panic(expected = "bug 515: no commit within 30 s")]
fn first_commit_above_the_checkpoint_needs_no_further_bodies() {
    let chain = TestChain::new(BLOCK_LENGTH, 200).extend(200, Reward::Valid);
    // An honest peer that sends one body in 20 s has sent no more by the end of the timeout.
    let height = CHECKPOINT_HEIGHT + CONFIRMATION_DEPTH / 2;
    let source = MockPeer::start(&chain.withhold_bodies_above(height as usize));
    let mut host = Host::for_chain(&chain, &[&source]);
    host.start();
    host.full_node.wait_for_height(height);
    let wait_for_checkpoint = || {
        host.sidecar.wait_for_status("the checkpoint is committed", |status| {
            status.committed_height >= CHECKPOINT_HEIGHT
        })
    };
    wait_for_checkpoint();
    let is_timely = chainsync_testbed::run::wait_until(std::time::Duration::from_secs(30), || {
        wait_for_checkpoint().committed_height > CHECKPOINT_HEIGHT
    });
    assert!(is_timely, "bug 515: no commit within 30 s");
}

#[test]
#[ignore = "needs litecoind"]
fn work_of_the_full_node_on_a_tied_branch_confirms_common_blocks() {
    let (base, source, mut host) = create_network(200);
    host.start();
    host.wait_for_chain(&base);
    let fork = base.extend(1, Reward::OtherValid);
    host.full_node.call_rpc::<Value>("gettxoutsetinfo", json!([]));
    host.full_node.restart(&[MockPeer::start(&fork).address], &[]);
    host.wait_for_full_node_tip(&fork);
    source.set_chain(&base.extend(1, Reward::Valid));
    host.sidecar.wait_for_status("201 is stored", |status| status.downloaded_height == 201);
    host.full_node.call_rpc::<Value>("addnode", json!([host.listen_address, "onetry"]));
    host.sidecar.wait_for_tip(201);
    host.wait_for_full_node_tip(&fork);
}

#[test]
#[ignore = "needs litecoind"]
fn full_node_follows_a_checkpointed_reorg_that_exceeds_the_staging_quota() {
    let base = TestChain::new(400_000, 110).extend(70, Reward::Valid);
    let (chain, fork) = (base.extend(40, Reward::Valid), base.extend(45, Reward::OtherValid));
    let mut host = Host::for_chain(&fork, &[&MockPeer::start(&fork)]);
    host.sidecar.config.staging_quota = Some(ByteSize(8_000_000));
    host.full_node.restart(&[MockPeer::start(&chain).address], &[]);
    host.wait_for_full_node_tip(&chain);
    host.full_node.call_rpc::<Value>("gettxoutsetinfo", json!([]));
    host.start();
    host.wait_for_chain(&fork);
}

#[test]
#[ignore = "needs litecoind"]
fn full_node_follows_a_live_reorg_that_exceeds_the_staging_quota() {
    let base = TestChain::new(400_000, 160).extend(120, Reward::Valid);
    let (chain, fork) = (base.extend(40, Reward::Valid), base.extend(45, Reward::OtherValid));
    let source = MockPeer::start(&chain);
    let mut host = Host::for_chain(&chain, &[&source]);
    host.sidecar.config.confirmation_depth = Some(50);
    host.sidecar.config.staging_quota = Some(ByteSize(8_000_000));
    host.start();
    host.wait_for_full_node_tip(&chain);
    source.set_chain(&fork);
    host.wait_for_full_node_tip(&fork);
    host.sidecar.wait_for_status("115 is committed", |status| status.committed_height == 115);
}

#[test]
#[ignore = "needs litecoind"]
fn rival_of_a_partly_valid_branch_outlives_a_restart() {
    let base = TestChain::new(BLOCK_LENGTH, 230).extend(200, Reward::Valid);
    let source = MockPeer::start(&base.extend(30, Reward::Valid));
    let forged = base.extend(20, Reward::OtherValid).extend(20, Reward::AboveSubsidy);
    let liar = MockPeer::start(&forged.withhold_bodies_above(220));
    let mut host = Host::for_chain(&base, &[&source, &liar]);
    host.sidecar.restart();
    host.sidecar.wait_for_status("the valid prefix is stored", |status| {
        (status.header_height, status.downloaded_height, status.peer_count) == (240, 220, 2)
    });
    host.sidecar.config.peers = vec![liar.address.to_string()];
    host.sidecar.restart();
    host.restart_full_node();
    host.full_node.wait_for_height(220);
    host.sidecar.wait_for_status("the stall names the missing body", |status| {
        assert!(status.committed_height <= 200, "{status:?}");
        status.committed_height == 200 && status.stall_code.as_deref() == Some("body_unavailable")
    });
}

#[test]
#[ignore = "needs litecoind"]
#[should_panic(expected = "bug 516: no commit within 30 s")]
fn headers_of_a_lighter_fork_do_not_pause_commits() {
    let base = TestChain::new(BLOCK_LENGTH, 240).extend(200, Reward::Valid);
    // An honest peer that sends one body in 20 s has sent no more by the end of the timeout.
    let source = MockPeer::start(&base.extend(40, Reward::Valid).withhold_bodies_above(220));
    let liar = MockPeer::start(&base.extend(30, Reward::OtherValid).withhold_bodies_above(200));
    let mut host = Host::for_chain(&base, &[&source, &liar]);
    host.sidecar.restart();
    host.sidecar.wait_for_status("the bodies are stored", |status| {
        (status.header_height, status.downloaded_height, status.peer_count) == (240, 220, 2)
    });
    host.restart_full_node();
    host.full_node.wait_for_height(220);
    let wait_for_fork_point =
        || host.sidecar.wait_for_status("200 is committed", |it| it.committed_height >= 200);
    wait_for_fork_point();
    let is_timely = chainsync_testbed::run::wait_until(std::time::Duration::from_secs(30), || {
        wait_for_fork_point().committed_height > 200
    });
    assert!(is_timely, "bug 516: no commit within 30 s");
}

#[test]
#[ignore = "needs litecoind"]
fn tied_branch_replaces_several_tips_whose_bodies_are_withheld() {
    let base = TestChain::new(BLOCK_LENGTH, 204).extend(200, Reward::Valid);
    let source = MockPeer::start(&base);
    let liars = [0, 1, 2, 3].map(|index| {
        let fork = base.extend(index, Reward::Valid).extend(4 - index, Reward::OtherValid);
        MockPeer::start(&fork.withhold_bodies_above(200))
    });
    let peers: Vec<_> = liars.iter().chain([&source]).collect();
    let mut host = Host::for_chain(&base, &peers);
    host.start();
    host.sidecar.wait_for_status("the stall names the missing body", |status| {
        status.downloaded_height == 200 && status.stall_code.as_deref() == Some("body_unavailable")
    });
    source.set_chain(&base.extend(4, Reward::Valid));
    let is_timely = chainsync_testbed::run::wait_until(std::time::Duration::from_secs(30), || {
        host.sidecar.wait_for_status("the API answers", |_| true).downloaded_height == 204
    });
    assert!(is_timely, "no honest body within 30 s");
}

/// Until the withheld bodies arrive, the two cases differ only in the hashes of unconnected headers.
/// So no sidecar can commit block 201 sooner in one (bugs 515 and 516), and never in the other.
#[test]
#[ignore = "needs litecoind"]
fn withheld_bodies_decide_which_branch_is_committed() {
    let cases = [3, 20].map(|count| [(count, true), (count, false)]);
    for (valid_count, is_rest_valid) in cases.into_iter().flatten() {
        let base = TestChain::new(BLOCK_LENGTH, 230).extend(200, Reward::Valid);
        let reward = if is_rest_valid { Reward::Valid } else { Reward::AboveSubsidy };
        let heavier = base.extend(valid_count, Reward::Valid).extend(40 - valid_count, reward);
        let lighter = base.extend(30, Reward::OtherValid);
        let source = MockPeer::start(&heavier.withhold_bodies_above(200 + valid_count));
        let mut host = Host::for_chain(&base, &[&source, &MockPeer::start(&lighter)]);
        host.sidecar.restart();
        host.sidecar.wait_for_status("the valid prefix is stored", |status| {
            (status.header_height, status.downloaded_height) == (240, 200 + valid_count as u64)
        });
        host.restart_full_node();
        host.full_node.wait_for_height(200 + valid_count as u64);
        let expected = 200.min(200 + valid_count as u64 - CONFIRMATION_DEPTH);
        host.sidecar.wait_for_status("the commits pause", |it| it.committed_height == expected);
        source.set_chain(&heavier);
        host.wait_for_chain(if is_rest_valid { &heavier } else { &lighter });
    }
}

#[test]
#[ignore = "needs litecoind"]
fn sidecar_passes_a_lighter_fork_that_exceeds_the_staging_quota() {
    let base = TestChain::new(400_000, 170).extend(110, Reward::Valid);
    let honest = base.extend(60, Reward::Valid);
    let liar = MockPeer::start(&base.extend(50, Reward::OtherValid).withhold_bodies_above(110));
    let mut host = Host::for_chain(&base, &[&MockPeer::start(&honest), &liar]);
    host.sidecar.config.staging_quota = Some(ByteSize(8_000_000));
    host.start();
    host.wait_for_chain(&honest);
}

#[test]
#[ignore = "needs litecoind"]
fn other_client_gets_no_rejected_block_that_was_committed_without_a_full_node() {
    let chain = TestChain::new(BLOCK_LENGTH, 200)
        .extend(150, Reward::Valid)
        .extend(50, Reward::AboveSubsidy);
    let mut host = Host::for_chain(&chain, &[&MockPeer::start(&chain)]);
    let table = host.sidecar.config.full_node.take();
    host.sidecar.config.sidecar = false;
    host.sidecar.restart();
    host.sidecar.wait_for_tip(200);
    (host.sidecar.config.sidecar, host.sidecar.config.full_node) = (true, table);
    host.start();
    host.wait_for_state(FullNodeState::Rejecting, "at height 151");
    let mut client = create_daemon(&chain, &[host.listen_address]);
    client.restart();
    // It switches to the native protocol, which serves every header and confirms only connected blocks.
    let status = client.wait_for_status("150 is committed", |it| {
        it.committed_height >= 150 && it.header_height == 200
    });
    assert_eq!(status.commit_limit, 150);
    let mut client = MockClient::connect_from([127, 1, 0, 9], host.listen_address);
    let request = GetBlocksMessage::new(vec![chain.get_hash(140)], BlockHash::all_zeros());
    client.send_in_order(NetworkMessage::GetBlocks(request));
    let expected = (141..=150).map(|height| Inventory::Block(chain.get_hash(height))).collect();
    let mut replies = std::iter::from_fn(|| client.receive_reply());
    let list = replies.find(|reply| matches!(reply, NetworkMessage::Inv(it) if it.len() > 1));
    assert_eq!(list, Some(NetworkMessage::Inv(expected)));
}

#[test]
#[ignore = "needs litecoind"]
#[should_panic(expected = "bug 516: staging_quota is exceeded")]
fn lighter_fork_keeps_the_uncommitted_bodies_within_the_staging_quota() {
    let base = TestChain::new(400_000, 170).extend(110, Reward::Valid);
    let source = MockPeer::start(&base.extend(60, Reward::Valid).withhold_bodies_above(155));
    let liar = MockPeer::start(&base.extend(50, Reward::OtherValid).withhold_bodies_above(110));
    let mut host = Host::for_chain(&base, &[&source, &liar]);
    host.sidecar.config.staging_quota = Some(ByteSize(20 * 400_000));
    host.start();
    let status = host.sidecar.wait_for_status("the download ends", |it| {
        it.committed_height >= 110 && (it.downloaded_height == 155 || it.stall_code.is_some())
    });
    let count = status.downloaded_height - status.committed_height;
    assert!(count <= 21 + CONFIRMATION_DEPTH, "bug 516: staging_quota is exceeded: {count} bodies");
}

#[test]
#[ignore = "needs litecoind"]
fn replaced_chain_outlives_a_kill_during_its_reorg() {
    let base = TestChain::new(BLOCK_LENGTH, 230).extend(200, Reward::Valid);
    let forged = base.extend(20, Reward::OtherValid).extend(20, Reward::AboveSubsidy);
    let (source, liar) = (MockPeer::start(&base.extend(30, Reward::Valid)), MockPeer::start(&base));
    let (mut host, directory) = (Host::for_chain(&base, &[&source, &liar]), tempfile::tempdir());
    let directory = directory.as_ref().unwrap().path();
    host.sidecar.config.data_directory = directory.into();
    host.sidecar.restart();
    host.sidecar.wait_for_status("the bodies are stored", |status| status.downloaded_height == 230);
    // The header count in each slot of the commit record.
    let read_counts = || {
        let bytes = std::fs::read(directory.join("commit")).unwrap();
        // CBOR encodes a count from 24 to 255 as 0x18 and one byte.
        let find_count = |slot: &[u8]| {
            Some(slot.windows(14).find(|it| it.starts_with(b"header_count\x18"))?[13])
        };
        [0, 8192].map(|offset| find_count(&bytes[offset..]).unwrap_or(0))
    };
    crate::process::wait_until("the headers are durable", || read_counts() == [231; 2]);
    liar.set_chain(&forged.withhold_bodies_above(220));
    let start = std::time::Instant::now();
    while read_counts() == [231; 2] {
        assert!(start.elapsed().as_secs() < 120, "no reorg");
    }
    host.sidecar.kill_process();
    host.sidecar.config.peers = vec![liar.address.to_string()];
    host.start();
    host.full_node.wait_for_height(220);
    host.sidecar.wait_for_status("the stall names the missing body", |status| {
        assert!(status.committed_height <= 200, "{status:?}");
        status.committed_height == 200 && status.stall_code.as_deref() == Some("body_unavailable")
    });
}

#[test]
#[ignore = "needs litecoind"]
fn lost_header_above_an_invalid_block_does_not_stop_commits() {
    let base = TestChain::new(BLOCK_LENGTH, 240).extend(200, Reward::Valid);
    let (honest, forged) = (base.extend(30, Reward::Valid), base.extend(40, Reward::AboveSubsidy));
    let (source, liar) = (MockPeer::start(&honest), MockPeer::start(&forged));
    let (mut host, directory) = (Host::for_chain(&base, &[&liar]), tempfile::tempdir().unwrap());
    host.sidecar.config.data_directory = directory.path().into();
    host.sidecar.restart();
    host.sidecar.wait_for_status("the forged bodies", |status| status.downloaded_height == 240);
    host.sidecar.stop_and_verify();
    let path = directory.path().join("headers");
    let mut bytes = std::fs::read(&path).unwrap();
    *bytes.last_mut().unwrap() ^= 1;
    std::fs::write(path, bytes).unwrap();

    host.sidecar.config.peers = vec![source.address.to_string()];
    host.start();
    host.wait_for_full_node_tip(&honest);
    let status = host.sidecar.wait_for_status("a stall or a commit", |status| {
        status.stall_code.as_deref() == Some("header_unavailable") || status.committed_height > 200
    });
    assert!(status.committed_height > 200, "bug 539: the work of an invalid chain stays required");
}

#[test]
#[ignore = "needs litecoind"]
fn invalid_block_of_another_chain_keeps_the_work_that_two_rewinds_removed() {
    let base = TestChain::new(BLOCK_LENGTH, 200).extend(150, Reward::Valid);
    let (honest, lighter) = (base.extend(50, Reward::Valid), base.extend(30, Reward::OtherValid));
    let peers = [&honest, &base.extend(40, Reward::AboveSubsidy), &lighter].map(MockPeer::start);
    let mut host = Host::for_chain(&base, &[&peers[0]]);
    host.start();
    host.wait_for_chain(&honest);
    host.sidecar.stop_and_verify();
    for height in ["170", "150"] {
        let output = host.sidecar.build_command("rewind").args(["--height", height]).output();
        assert!(output.unwrap().status.success());
    }
    host.full_node.wipe_data();
    host.sidecar.config.peers = peers[1..].iter().map(|peer| peer.address.to_string()).collect();
    host.start();
    host.wait_for_full_node_tip(&lighter);
    let status = host.sidecar.wait_for_status("a stall or a commit", |status| {
        status.stall_code.as_deref() == Some("header_unavailable") || status.committed_height > 150
    });
    assert_eq!((status.committed_height, status.invalid_blocks.len()), (150, 1));
}
