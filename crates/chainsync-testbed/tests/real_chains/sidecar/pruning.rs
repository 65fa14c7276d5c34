//! Flushes of the full node, and a sidecar with `retain_blocks`.

use std::thread;
use std::time::Duration;

use bitcoin::p2p::message::NetworkMessage;
use bitcoin::p2p::message_blockdata::{GetHeadersMessage, Inventory};
use chainsync::FullNodeState;
use chainsync::api::StatusDocument;
use chainsync::units::{ByteSize, TimeSpan};
use rustix::process::Signal;
use serde_json::{Value, json};

use super::fixture::{BLOCK_LENGTH, CHECKPOINT_HEIGHT, Host, create_daemon, create_network};
use crate::daemon::CONFIRMATION_DEPTH;
use crate::full_node::FullNode;
use crate::mock_peer::{MockClient, MockPeer, Reward, TestChain};
use crate::process::{Disk, wait_until};

const RETAINED_COUNT: u64 = 10;

#[track_caller]
fn wait_for_pruning(host: &Host, chain: &TestChain) -> StatusDocument {
    let expected = chain.tip_height() - CONFIRMATION_DEPTH - RETAINED_COUNT + 1;
    host.sidecar.wait_for_status("blocks are pruned", |status| status.first_body_height == expected)
}

fn start_synced_host(block_count: u32) -> (TestChain, MockPeer, Host) {
    let (chain, source, mut host) = create_network(block_count);
    host.sidecar.config.retain_blocks = Some(RETAINED_COUNT);
    host.start();
    wait_for_pruning(&host, &chain);
    (chain, source, host)
}

#[test]
#[ignore = "needs litecoind"]
fn switched_client_gets_pruned_blocks_that_exceed_the_memory_for_them() {
    let chain = TestChain::new(300_000, 400).extend(400, Reward::Valid);
    let source = MockPeer::start(&chain);
    let mut host = Host::for_chain(&chain, &[&source]);
    host.sidecar.config.retain_blocks = Some(RETAINED_COUNT);
    host.start();
    wait_for_pruning(&host, &chain);
    let mut second_node = create_daemon(&chain, &[host.listen_address]);
    second_node.restart();
    let actual = second_node.wait_for_tip(400).committed_hash;
    assert_eq!(actual, host.wait_for_chain(&chain).committed_hash);
}

#[test]
#[ignore = "needs litecoind"]
fn other_client_causes_neither_commits_nor_pruning() {
    let (chain, _source, mut host) = create_network(1500);
    host.sidecar.config.retain_blocks = Some(RETAINED_COUNT);
    host.sidecar.restart();
    host.full_node.restart(&[], &[]);
    let mut second_node = create_daemon(&chain, &[host.listen_address]);
    second_node.restart();
    let status = host.sidecar.wait_for_status("the sidecar stalls", |it| it.stall_code.is_some());
    assert_eq!((status.committed_height, status.first_body_height), (0, 1));
    assert_eq!(host.wait_for_state(FullNodeState::Behind, "connect=").height, Some(0));
    // It switches to the native protocol, which serves every header and confirms only connected blocks.
    let status = second_node.wait_for_status("it has each header", |it| it.header_height == 1500);
    assert!(status.commit_limit <= CHECKPOINT_HEIGHT, "{status:?}");
    let status = host.sidecar.wait_for_status("it answers", |_| true);
    assert_eq!((status.committed_height, status.first_body_height), (0, 1));
    let mut client = MockClient::complete_handshake(host.listen_address);
    let request = GetHeadersMessage::new(vec![chain.get_hash(0)], chain.get_hash(1500));
    client.send_in_order(NetworkMessage::GetHeaders(request));
    assert_eq!(client.receive_headers(), Some(Vec::new()));
    drop(client);

    host.restart_full_node();
    host.wait_for_chain(&chain);
    second_node.wait_for_tip(1500);
    wait_for_pruning(&host, &chain);
    let mut client = MockClient::connect(host.listen_address, &chain);
    client.send(NetworkMessage::GetData(vec![Inventory::WitnessBlock(chain.get_hash(1))]));
    assert_eq!(
        client.receive_reply(),
        chain.find_block(&chain.get_hash(1)).map(NetworkMessage::Block)
    );
    wait_for_pruning(&host, &chain);
}

/// `litecoind` cannot load a UTXO snapshot, so a client makes the requests of a node that has.
#[test]
#[ignore = "needs litecoind"]
fn old_blocks_are_fetched_again_without_storing_them_while_the_tip_is_followed() {
    let mut chain = TestChain::new(100_000, 1000).extend(1000, Reward::Valid);
    let source = MockPeer::start(&chain);
    let mut host = Host::for_chain(&chain, &[&source]);
    host.sidecar.config.retain_blocks = Some(RETAINED_COUNT);
    host.sidecar.restart();
    // Like such a node, it then offers no old blocks.
    host.full_node.restart(&[host.listen_address], &["-prune=550"]);
    let before = wait_for_pruning(&host, &chain).counters;
    let disk_bytes = host.sidecar.measure_segment_bytes();
    let mut client = MockClient::connect(host.listen_address, &chain);
    let request_block = |client: &MockClient, chain: &TestChain, height| {
        client.send_in_order(NetworkMessage::GetData(vec![Inventory::WitnessBlock(
            chain.get_hash(height),
        )]));
    };
    (1..16).for_each(|height| request_block(&client, &chain, height));
    for height in 1..=900 {
        request_block(&client, &chain, height + 15);
        let expected = chain.find_block(&chain.get_hash(height)).map(NetworkMessage::Block);
        let mut replies = std::iter::from_fn(|| client.receive_reply());
        assert!(
            replies.find(|reply| !matches!(reply, NetworkMessage::Inv(_))) == expected,
            "{height}"
        );
        if height % 300 == 0 {
            chain = chain.extend(1, Reward::Valid);
            source.set_chain(&chain);
            wait_for_pruning(&host, &chain);
        }
    }
    let after = host.wait_for_chain(&chain).counters;
    assert!(after.body_bytes - before.body_bytes < 1100 * 100_000, "{after:?}");
    assert!(host.sidecar.measure_segment_bytes() < disk_bytes + 1_000_000);
}

#[test]
#[ignore = "needs litecoind"]
fn request_for_an_old_block_that_no_peer_has_ends_with_the_connection() {
    let (chain, source, mut host) = start_synced_host(400);
    host.full_node.restart(&[host.listen_address], &["-prune=550"]);
    host.wait_for_full_node_tip(&chain);
    host.wait_for_state(FullNodeState::Synced, "");
    source.set_chain(&TestChain::new(BLOCK_LENGTH, 0));
    let mut client = MockClient::connect(host.listen_address, &chain);
    client.send(NetworkMessage::GetData(vec![Inventory::WitnessBlock(chain.get_hash(1))]));
    assert_eq!(client.receive_reply(), None);
    host.sidecar.wait_for_log("add an archive to peers");
}

#[test]
#[ignore = "needs litecoind"]
fn reindex_downloads_nothing() {
    let chain = TestChain::new(200_000, 1500).extend(1500, Reward::Valid);
    let mut host = Host::for_chain(&chain, &[&MockPeer::start(&chain)]);
    host.sidecar.config.retain_blocks = Some(RETAINED_COUNT);
    host.start();
    let expected = wait_for_pruning(&host, &chain).counters.body_bytes;
    for option in ["-reindex", "-reindex-chainstate"] {
        host.full_node.restart(&[host.listen_address], &[option]);
        host.sidecar.wait_for_status("the full node starts over", |status| {
            status.full_node.as_ref().unwrap().height < Some(1500)
        });
        host.wait_for_full_node_tip(&chain);
        host.wait_for_state(FullNodeState::Synced, "");
        assert_eq!(wait_for_pruning(&host, &chain).counters.body_bytes, expected, "{option}");
    }
}

#[test]
#[ignore = "needs litecoind"]
fn silent_full_node_keeps_its_connection_and_pruning_goes_on() {
    let (chain, source, host) = start_synced_host(200);
    let fetch_peer_id =
        || host.full_node.call_rpc::<Value>("getpeerinfo", json!([]))[0]["id"].as_u64();
    let peer_id = fetch_peer_id().unwrap();
    host.full_node.process.as_ref().unwrap().send_signal(Signal::STOP);
    let chain = chain.extend(40, Reward::Valid);
    source.set_chain(&chain);
    thread::sleep(Duration::from_secs(20));
    host.wait_for_state(FullNodeState::Down, "has not answered");

    host.full_node.process.as_ref().unwrap().send_signal(Signal::CONT);
    host.wait_for_chain(&chain);
    wait_for_pruning(&host, &chain);
    assert_eq!(fetch_peer_id(), Some(peer_id));
}

#[test]
#[ignore = "needs litecoind"]
fn killed_full_node_has_every_pruned_block_on_disk() {
    let chain = TestChain::new(500_000, 500).extend(500, Reward::Valid);
    let mut host = Host::for_chain(&chain, &[&MockPeer::start(&chain)]);
    host.sidecar.config.retain_blocks = Some(RETAINED_COUNT);
    host.sidecar.config.staging_quota = Some(ByteSize(24_000_000));
    host.sidecar.restart();
    // The work at height 383, so the full node needs headers far above the stored bodies.
    let options = ["-minimumchainwork=0x300"];
    host.full_node.restart(&[host.listen_address], &options);
    let mut committed_height = 0;
    for (height, is_sidecar_killed) in [(60, false), (180, true), (300, false), (400, true)] {
        let status = host.sidecar.wait_for_status("more blocks are pruned", |status| {
            assert!(status.committed_height >= committed_height);
            status.first_body_height > height
        });
        committed_height = status.committed_height;
        host.full_node.restart(&[], &[]);
        if is_sidecar_killed {
            host.sidecar.restart();
        }
        assert!(host.full_node.wait_for_start() + 1 >= status.first_body_height);
        host.full_node.restart(&[host.listen_address], &options);
    }
    host.wait_for_chain(&chain);
    host.sidecar.stop_and_verify();
}

#[test]
#[ignore = "needs litecoind"]
fn killed_full_node_of_an_archive_starts_from_its_last_periodic_flush() {
    let (chain, source, mut host) = create_network(200);
    let table = host.sidecar.config.full_node.as_mut().unwrap();
    table.flush_interval = Some(TimeSpan(Duration::from_millis(1)));
    host.start();
    host.wait_for_chain(&chain);
    let chain = chain.extend(40, Reward::Valid);
    source.set_chain(&chain);
    let committed_height = host.wait_for_chain(&chain).committed_height;
    // A commit precedes the flush that its blocks make due.
    host.sidecar.wait_for_metric("chainsync_durable_height", committed_height);
    host.full_node.restart(&[], &[]);
    assert!(host.full_node.wait_for_start() >= committed_height);
}

#[test]
#[ignore = "needs litecoind"]
fn pruned_blocks_are_fetched_again_for_a_wiped_full_node() {
    let (chain, _source, mut host) = start_synced_host(1500);
    let committed_height = host.wait_for_chain(&chain).committed_height;
    host.full_node.wipe_data();
    host.restart_full_node();
    host.wait_for_full_node_tip(&chain);
    assert_eq!(wait_for_pruning(&host, &chain).committed_height, committed_height);
    host.wait_for_state(FullNodeState::Synced, "");
}

fn assert_blocks_are_skipped(start_sidecar: impl FnOnce(&mut Host)) {
    let chain = TestChain::new(20_000, 3000).extend(3000, Reward::Valid);
    let source = MockPeer::start(&chain);
    let mut host = Host::for_chain(&chain, &[&source]);
    host.full_node.restart(&[source.address, host.listen_address], &[]);
    host.wait_for_full_node_tip(&chain);
    host.sidecar.config.retain_blocks = Some(RETAINED_COUNT);
    start_sidecar(&mut host);
    let status = host.wait_for_chain(&chain);
    assert!(status.counters.stored_bytes < 2000 * 20_000, "{status:?}");
}

#[test]
#[ignore = "needs litecoind"]
fn new_sidecar_skips_the_blocks_that_its_full_node_has() {
    assert_blocks_are_skipped(|host| host.sidecar.restart());
}

#[test]
#[ignore = "needs litecoind"]
fn slow_flush_does_not_prevent_the_skip() {
    assert_blocks_are_skipped(|host| {
        let proxy = super::rpc::insert_proxy(host);
        let delay_flush = || thread::sleep(Duration::from_secs(2));
        proxy.delay_call("gettxoutsetinfo", || host.sidecar.restart(), delay_flush);
    });
}

#[test]
#[ignore = "needs litecoind, unshare and user namespaces"]
fn chain_ten_times_the_disk_syncs_without_tuning() {
    const BLOCK_COUNT: u32 = 3000;
    let disk = Disk::mount_tmpfs(300_000_000);
    let chain = TestChain::new(1_000_000, BLOCK_COUNT).extend(BLOCK_COUNT as usize, Reward::Valid);
    let mut host = Host::for_chain(&chain, &[&MockPeer::start(&chain), &MockPeer::start(&chain)]);
    let config = &mut host.sidecar.config;
    config.data_directory = disk.path.join("data");
    // The unconfirmed blocks exceed the lead, which is an eighth of the disk.
    (config.retain_blocks, config.confirmation_depth) = (Some(RETAINED_COUNT), Some(60));
    host.sidecar.restart();
    host.sidecar.wait_for_status("the lead is downloaded", |status| status.downloaded_height > 10);
    host.full_node.restart(&[host.listen_address], &["-prune=550"]);
    for height in (500..u64::from(BLOCK_COUNT)).step_by(500) {
        host.sidecar.wait_for_status("the sync advances", |it| it.committed_height >= height);
    }
    host.wait_for_full_node_tip(&chain);
    assert!(host.sidecar.fetch_text("/metrics").contains("\nchainsync_storage_faults_total 0\n"));
}

/// A full node fetches at most 16 announced blocks from a peer without a block service.
fn are_mined_blocks_fetched(
    known_header_count: u64,
    restarts_sidecar: bool,
    rival_count: u64,
) -> bool {
    let peer = FullNode::start_miner(150);
    let mut host = Host::new(peer.create_daemon(&[peer.listen_address]));
    host.sidecar.config.retain_blocks = Some(30);
    host.start();
    host.sidecar.wait_for_tip(150);
    host.sidecar.wait_for_status("blocks are pruned", |status| status.first_body_height > 1);
    let count_connections = || peer.call_rpc::<u64>("getconnectioncount", json!([]));
    peer.call_rpc::<Value>("setnetworkactive", json!([false]));
    wait_until("the sidecar is disconnected", || count_connections() == 0);
    host.full_node.mine_blocks(20);
    host.sidecar.wait_for_status("170 is downloaded", |status| status.downloaded_height == 170);
    // Another output, or these would be the same blocks.
    peer.call_rpc::<Value>("generatetodescriptor", json!([rival_count, "raw(52)"]));
    for height in 151..151 + known_header_count {
        let parameters = json!([host.full_node.fetch_hash(height), false]);
        let header: String = host.full_node.call_rpc("getblockheader", parameters);
        peer.call_rpc::<Value>("submitheader", json!([header]));
    }
    if restarts_sidecar {
        host.sidecar.kill_process();
    }
    peer.call_rpc::<Value>("setnetworkactive", json!([true]));
    if restarts_sidecar {
        host.sidecar.restart();
    }
    wait_until("the sidecar is connected", || count_connections() == 1);
    let has_blocks = || peer.fetch_height() == 170;
    chainsync_testbed::run::wait_until(Duration::from_secs(10), has_blocks)
}

#[test]
#[ignore = "needs litecoind"]
fn sidecar_with_few_bodies_passes_on_many_mined_blocks() {
    assert!(are_mined_blocks_fetched(0, false, 0));
}

#[test]
#[ignore = "needs litecoind"]
fn peer_that_has_the_headers_fetches_many_mined_blocks() {
    assert!(are_mined_blocks_fetched(20, false, 0));
}

#[test]
#[ignore = "needs litecoind"]
fn peer_that_has_some_headers_fetches_many_mined_blocks() {
    assert!(are_mined_blocks_fetched(18, false, 0));
}

#[test]
#[ignore = "needs litecoind"]
fn peer_that_has_the_headers_fetches_many_mined_blocks_after_a_restart() {
    assert!(are_mined_blocks_fetched(20, true, 0));
}

#[test]
#[ignore = "needs litecoind"]
fn peer_with_the_headers_and_a_short_rival_branch_fetches_many_mined_blocks() {
    assert!(are_mined_blocks_fetched(20, false, 3));
}
