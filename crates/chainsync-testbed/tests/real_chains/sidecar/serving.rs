//! What the full node and other Bitcoin clients get from a listener.

use bitcoin::BlockHash;
use bitcoin::hashes::Hash;
use bitcoin::p2p::message::NetworkMessage;
use bitcoin::p2p::message_blockdata::{GetBlocksMessage, Inventory};
use serde_json::{Value, json};

use super::fixture::{Host, NO_OUTSIDE_PEER_TEXT, create_daemon, create_network};
use crate::daemon::Daemon;
use crate::full_node::FullNode;
use crate::mock_peer::{MockClient, MockPeer, Reward, TestChain};
use crate::process::wait_for_value;

#[track_caller]
fn wait_for_same_state(node: &FullNode, miner: &FullNode) {
    node.wait_for_height(miner.fetch_height());
    assert_eq!(node.fetch_state_hash(), miner.fetch_state_hash());
}

/// Returns a synced daemon that is no sidecar, and a client of it.
fn connect_to_archive(block_count: u32) -> (TestChain, Daemon, MockClient) {
    let (chain, source, host) = create_network(block_count);
    let mut archive = create_daemon(&chain, &[source.address]);
    archive.config.listen_address = Some(host.listen_address);
    archive.restart();
    archive.wait_for_tip(chain.tip_height());
    let client = MockClient::connect(host.listen_address, &chain);
    (chain, archive, client)
}

#[test]
#[ignore = "needs litecoind"]
fn full_node_validates_payments_follows_a_reorg_and_has_its_block_relayed() {
    let miner = FullNode::start_miner(400);
    let mut host = Host::new(miner.create_daemon(&[miner.listen_address]));
    host.start();
    wait_for_same_state(&host.full_node, &miner);

    miner.mine_payments();
    wait_for_same_state(&host.full_node, &miner);
    miner.replace_blocks(2);
    wait_for_same_state(&host.full_node, &miner);
    host.full_node.call_rpc::<Value>("generatetodescriptor", json!([1, "raw(52)"]));
    wait_for_same_state(&miner, &host.full_node);
}

#[test]
#[ignore = "needs litecoind"]
fn sidecar_commits_the_mined_blocks_of_a_full_node_that_is_its_only_source() {
    let miner = FullNode::start_miner(150);
    let mut host = Host::new(miner.create_daemon(&[miner.listen_address]));
    host.start();
    host.sidecar.wait_for_tip(150);
    for peers in [Vec::new(), vec![host.full_node.listen_address.to_string()]] {
        host.sidecar.config.peers = peers;
        host.sidecar.restart();
        host.full_node.mine_blocks(20);
        host.sidecar.wait_for_tip(host.full_node.fetch_height());
    }
    // An inbound peer of the full node may have supplied such a block.
    host.sidecar.wait_for_status("both connections exist", |status| status.peer_count == 2);
    host.full_node.mine_blocks(1);
    host.sidecar.wait_for_tip(host.full_node.fetch_height());
    host.sidecar.wait_for_status("it stalls without an outside peer", |status| {
        assert!(!host.sidecar.is_ready());
        json!(status).to_string().contains(NO_OUTSIDE_PEER_TEXT)
    });
}

/// The second sidecar has dialed the mining full node, so the outside node may be that sidecar's full node.
#[test]
#[ignore = "needs litecoind"]
fn restarted_sidecar_passes_mined_blocks_to_a_peer_that_may_depend_on_it() {
    let outside = FullNode::start_miner(150);
    let mut host = Host::new(outside.create_daemon(&[outside.listen_address]));
    host.start();
    host.sidecar.wait_for_tip(150);
    let mut dependent = Host::new(outside.create_daemon(&[host.full_node.listen_address]));
    dependent.start();
    dependent.sidecar.wait_for_tip(150);
    host.sidecar.restart();
    host.sidecar.wait_for_status("the outside node does not count", |status| {
        json!(status).to_string().contains(NO_OUTSIDE_PEER_TEXT)
    });
    host.full_node.mine_blocks(20);
    wait_for_same_state(&outside, &host.full_node);
    host.sidecar.wait_for_tip(170);
}

#[test]
#[ignore = "needs litecoind"]
fn full_node_gets_a_corrupt_body_after_its_repair() {
    let (chain, _source, mut host) = create_network(300);
    host.sidecar.restart();
    host.sidecar.wait_for_status("300 is downloaded", |status| status.downloaded_height == 300);
    host.sidecar.stop_and_verify();
    host.sidecar.corrupt_body(&chain.find_block(&chain.get_hash(150)).unwrap());
    host.start();
    assert_eq!(host.wait_for_chain(&chain).counters.repairs, 1);
    let peer = &host.full_node.call_rpc::<Value>("getpeerinfo", json!([]))[0];
    let received_bytes = &peer["bytesrecv_per_msg"];
    assert!(received_bytes["notfound"].is_null() && received_bytes["block"] == 300 * 324, "{peer}");
}

#[test]
fn reply_with_a_corrupt_body_waits_for_its_repair() {
    let (chain, archive, mut client) = connect_to_archive(300);
    let block = chain.find_block(&chain.get_hash(150)).unwrap();
    archive.corrupt_body(&block);
    client.send(NetworkMessage::GetData(vec![Inventory::WitnessBlock(block.block_hash())]));
    assert_eq!(client.receive_reply(), Some(NetworkMessage::Block(block)));
    archive.wait_for_status("the repair is counted", |status| status.counters.repairs == 1);
}

/// Returns `/peers` once its first peer is connected. It lags `/status` by up to 250 ms.
fn wait_for_connected_peer(node: &Daemon) -> Vec<Value> {
    wait_for_value("/peers shows a connection", || {
        let peers: Vec<Value> = serde_json::from_str(&node.fetch_text("/peers")).unwrap();
        (peers.first()?["state"] == "connected").then_some(peers)
    })
}

/// Only the native handshake can prove a fleet key.
#[test]
fn chainsync_client_of_the_bitcoin_port_switches_to_the_native_protocol() {
    let (chain, mut archive, _client) = connect_to_archive(300);
    archive.set_fleet_key();
    archive.restart();
    let address = archive.config.listen_address.unwrap();
    let mut node = create_daemon(&chain, &[address]);
    node.set_fleet_key();
    node.restart();
    node.wait_for_tip(chain.tip_height());
    let peers = wait_for_connected_peer(&node);
    let actual: Vec<_> = peers.iter().map(|it| json!([it["address"], it["member"]])).collect();
    assert_eq!(actual, [json!([address, true])]);
}

#[test]
#[ignore = "needs litecoind"]
fn sidecar_serves_its_full_node_and_a_switched_client_on_one_port() {
    let (chain, _source, mut host) = create_network(300);
    host.sidecar.set_fleet_key();
    host.start();
    let mut node = create_daemon(&chain, &[host.listen_address]);
    node.set_fleet_key();
    node.restart();
    host.wait_for_chain(&chain);
    node.wait_for_tip(chain.tip_height());
    assert_eq!(wait_for_connected_peer(&node)[0]["member"], true);
}

#[test]
fn largest_getdata_is_answered_in_order() {
    let (chain, _archive, mut client) = connect_to_archive(500);
    let hashes: Vec<_> = (0..50_000).map(|index| chain.get_hash(1 + index % 500)).collect();
    let entries = hashes.iter().copied().map(Inventory::WitnessBlock).collect();
    client.send(NetworkMessage::GetData(entries));
    for hash in hashes {
        let reply = client.receive_reply();
        assert!(
            matches!(&reply, Some(NetworkMessage::Block(it)) if it.block_hash() == hash),
            "{reply:?}"
        );
    }
}

#[test]
fn getblocks_lists_the_chain() {
    let (chain, _archive, mut client) = connect_to_archive(700);
    for heights in [1..=500, 501..=700] {
        let locator = vec![chain.get_hash(heights.start() - 1)];
        client.send(NetworkMessage::GetBlocks(GetBlocksMessage::new(
            locator,
            BlockHash::all_zeros(),
        )));
        let expected = heights.map(|height| Inventory::Block(chain.get_hash(height))).collect();
        assert_eq!(client.receive_reply(), Some(NetworkMessage::Inv(expected)));
    }
}

#[test]
#[ignore = "needs litecoind"]
fn upload_rate_does_not_limit_the_full_node() {
    let chain = TestChain::new(100_000, 200).extend(200, Reward::Valid);
    let mut host = Host::for_chain(&chain, &[&MockPeer::start(&chain)]);
    // At this rate, the chain would take 400 s.
    host.sidecar.config.upload_rate = Some("50kB/s".parse().unwrap());
    host.start();
    host.wait_for_chain(&chain);
}

#[test]
#[ignore = "needs litecoind"]
fn paced_clients_do_not_take_the_serving_memory_of_the_full_node() {
    let chain = TestChain::new(900_000, 160).extend(120, Reward::Valid);
    let source = MockPeer::start(&chain);
    let mut host = Host::for_chain(&chain, &[&source]);
    host.sidecar.config.upload_rate = Some("50kB/s".parse().unwrap());
    host.sidecar.config.memory_budget = Some("32MB".parse().unwrap());
    host.sidecar.restart();
    // In its initial sync, the full node gets blocks almost only over the peer protocol.
    host.full_node.restart(&[host.listen_address], &["-maxtipage=0"]);
    host.wait_for_full_node_tip(&chain);
    let _clients = Vec::from_iter((1..=20).map(|index| {
        let client = MockClient::connect_from([127, index, 0, 9], host.listen_address);
        let hashes = (0..4).map(|offset| chain.get_hash(4 * u64::from(index) + offset));
        client
            .send_in_order(NetworkMessage::GetData(hashes.map(Inventory::WitnessBlock).collect()));
        client
    }));
    source.set_chain(&chain.extend(40, Reward::Valid));
    let is_timely = chainsync_testbed::run::wait_until(std::time::Duration::from_secs(30), || {
        host.full_node.fetch_height() == 160
    });
    assert!(is_timely, "the full node is at height {}", host.full_node.fetch_height());
}

/// Bitcoin Core opens with a BIP324 key. It dials again with version 1 framing only if that
/// connection ends before it has received a byte.
#[test]
fn encrypted_handshake_is_closed_without_a_reply_or_a_penalty() {
    use std::io::{Read, Write};
    let (_, _source, mut host) = create_network(100);
    host.sidecar.restart();
    host.sidecar.wait_for_status("the bodies are stored", |it| it.downloaded_height == 100);
    // The key has 64 bytes, and up to 4,095 further ones.
    for length in [64, 64 + 4095] {
        let mut stream = MockClient::open_stream([127, 1, 0, 9], host.listen_address);
        stream.write_all(&vec![0x5a; length]).unwrap();
        let result = stream.read(&mut [0]).map_err(|error| error.kind());
        assert!(matches!(result, Ok(0) | Err(std::io::ErrorKind::ConnectionReset)), "{result:?}");
        MockClient::connect_from([127, 1, 0, 9], host.listen_address);
    }
}
