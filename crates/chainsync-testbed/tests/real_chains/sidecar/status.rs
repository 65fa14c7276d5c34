//! What the sidecar reports about its full node.

use chainsync::config::FullNodeTable;
use chainsync::units::ByteSize;
use chainsync::{FullNodeState, SyncState};
use serde_json::{Value, json};

use super::fixture::{BLOCK_LENGTH, Host, create_network};
use crate::mock_peer::{MockPeer, Reward, TestChain};
use crate::process::Disk;

#[test]
#[ignore = "needs litecoind"]
fn killed_full_node_shows_in_status_readiness_metrics_and_log() {
    let (chain, _source, mut host) = create_network(200);
    // The full node needs none of these slots.
    host.sidecar.config.max_inbound_peers = Some(0);
    host.start();
    host.wait_for_chain(&chain);
    host.sidecar.wait_for_status("the sidecar is synced", |it| it.state == SyncState::Synced);
    assert!(host.sidecar.is_ready());

    host.full_node.process = None;
    assert_eq!(host.wait_for_state(FullNodeState::Down, "is unreachable").height, Some(200));
    assert!(!host.sidecar.is_ready());
    let metrics = host.sidecar.fetch_text("/metrics");
    for line in ["chainsync_full_node_state{state=\"down\"} 1", "chainsync_full_node_height 200"] {
        assert!(metrics.lines().any(|actual| actual == line), "{metrics}");
    }
    host.sidecar.wait_for_log("is unreachable");

    host.restart_full_node();
    host.wait_for_chain(&chain);
    host.sidecar.wait_for_status("the sidecar is synced", |it| it.state == SyncState::Synced);
}

#[test]
#[ignore = "needs litecoind"]
fn password_authenticates_and_is_never_shown() {
    let (chain, _source, mut host) = create_network(200);
    host.sidecar.config.full_node =
        host.sidecar.config.full_node.take().map(|table| FullNodeTable {
            cookie_file: None,
            rpc_user: Some("operator".into()),
            rpc_password: Some("hidden:p@ss".to_owned().into()),
            ..table
        });
    host.sidecar.log_filter = "trace";
    host.start();
    host.wait_for_state(FullNodeState::Down, "refuses the credentials");
    let mut output = ["/status", "/metrics"].map(|path| host.sidecar.fetch_text(path)).concat();

    let options = ["-rpcuser=operator", "-rpcpassword=hidden:p@ss"];
    host.full_node.restart(&[host.listen_address], &options);
    host.sidecar.wait_for_tip(chain.tip_height());
    output += &host.sidecar.wait_for_log("refuses the credentials");
    // A dump of the request would split the credentials' Base64 form over several lines.
    for text in ["hidden", "b3BlcmF0", "b3I6aGlk", "ZGVuOnBA"] {
        assert!(!output.contains(text), "{text} is in {output}");
    }
}

#[test]
#[ignore = "needs litecoind"]
fn full_node_of_another_network_is_named() {
    let (_, _source, mut host) = create_network(100);
    host.sidecar.config.chain = "bitcoin-regtest".into();
    host.start();
    host.wait_for_state(FullNodeState::Down, "is on another network");
}

#[test]
#[ignore = "needs litecoind"]
fn minimum_chain_work_above_the_commit_limit_is_reached_or_named() {
    let chain = TestChain::new(100_000, 600).extend(600, Reward::Valid);
    let source = MockPeer::start(&chain);
    let mut host = Host::for_chain(&chain, &[&source]);
    host.sidecar.config.confirmation_depth = Some(200);
    host.sidecar.config.staging_quota = Some(ByteSize(30_000_000));
    host.sidecar.restart();
    // Each block has work 2.
    host.full_node.restart(&[host.listen_address], &["-minimumchainwork=0x500"]);
    host.wait_for_state(FullNodeState::Behind, "minimumchainwork");
    let status = host.sidecar.wait_for_status("the sidecar stalls", |it| it.stall_code.is_some());
    assert!(status.stall_reason.unwrap().contains("minimumchainwork"));
    assert!(status.downloaded_height < 640 && status.commit_limit < 640);

    let chain = chain.extend(45, Reward::Valid);
    source.set_chain(&chain);
    host.wait_for_full_node_tip(&chain);
}

#[test]
#[ignore = "needs litecoind"]
fn full_node_on_a_heavier_fork_is_reported_with_the_remedy() {
    let base = TestChain::new(BLOCK_LENGTH, 400).extend(50, Reward::Valid);
    let (chain, fork) = (base.extend(150, Reward::Valid), base.extend(350, Reward::OtherValid));
    let mut host = Host::for_chain(&chain, &[&MockPeer::start(&chain)]);
    host.full_node.restart(&[MockPeer::start(&fork).address], &[]);
    host.wait_for_full_node_tip(&fork);
    host.full_node.call_rpc::<Value>("gettxoutsetinfo", json!([]));
    host.start();
    let remedy = format!("invalidateblock {}", fork.get_hash(51));
    let status = host.sidecar.wait_for_status("the stall names the fork", |status| {
        status.stall_reason.as_ref().is_some_and(|reason| reason.contains(&remedy))
    });
    assert!(status.stall_reason.unwrap().contains("another fork, with 350 blocks above height 50"));
    host.sidecar.wait_for_metric("chainsync_full_node_state{state=\"forked\"}", 1);

    host.full_node.call_rpc::<Value>("invalidateblock", json!([fork.get_hash(51).to_string()]));
    host.wait_for_full_node_tip(&chain);
}

#[test]
#[ignore = "needs litecoind, unshare and user namespaces"]
fn full_node_is_watched_while_the_disk_is_full() {
    let (chain, source, mut host) = create_network(200);
    let disk = Disk::mount_tmpfs(200_000_000);
    host.sidecar.config.data_directory = disk.path.join("data");
    host.start();
    host.wait_for_chain(&chain);
    let mut file = std::fs::File::create(disk.path.join("filler")).unwrap();
    std::io::copy(&mut std::io::repeat(1), &mut file).unwrap_err();
    source.set_chain(&chain.extend(40, Reward::Valid));
    host.sidecar
        .wait_for_status("the disk is full", |it| it.stall_code.as_deref() == Some("disk_full"));
    host.full_node.call_rpc::<Value>("invalidateblock", json!([chain.get_hash(200).to_string()]));
    host.sidecar.wait_for_metric("chainsync_full_node_height", 199);
    host.full_node.process = None;
    host.wait_for_state(FullNodeState::Down, "is unreachable");
}

#[test]
#[ignore = "needs litecoind"]
fn sidecar_whose_only_connection_is_its_full_node_is_not_ready() {
    let (chain, source, mut host) = create_network(200);
    host.start();
    host.wait_for_chain(&chain);
    host.sidecar.config.peers = vec![crate::process::draw_address().to_string()];
    host.sidecar.restart();
    host.sidecar.wait_for_status("the stall names the missing peers", |status| {
        assert!(!host.sidecar.is_ready(), "{status:?}");
        status.peer_count == 1 && status.stall_code.as_deref() == Some("no_peers")
    });
    host.sidecar.config.peers = vec![source.address.to_string()];
    host.sidecar.restart();
    host.sidecar.wait_for_status("the sidecar is ready", |_| host.sidecar.is_ready());
}

#[test]
#[ignore = "needs litecoind"]
fn restart_does_not_make_a_forked_sidecar_synced() {
    let base = TestChain::new(BLOCK_LENGTH, 200).extend(197, Reward::Valid);
    let (chain, fork) = (base.extend(3, Reward::Valid), base.extend(4, Reward::OtherValid));
    let mut host = Host::for_chain(&chain, &[&MockPeer::start(&chain)]);
    host.convert_to_signer();
    host.start();
    host.wait_for_chain(&chain);
    host.full_node.call_rpc::<Value>("addnode", json!([MockPeer::start(&fork).address, "onetry"]));
    host.wait_for_state(FullNodeState::Forked, "");
    host.sidecar.restart();
    host.sidecar.wait_for_status("the fork is reported again", |status| {
        assert_ne!(status.state, SyncState::Synced, "{status:?}");
        status.full_node.as_ref().unwrap().state == FullNodeState::Forked
    });
}

#[test]
#[ignore = "needs litecoind"]
fn full_node_that_loses_blocks_between_two_polls_is_not_synced() {
    let (chain, _source, mut host) = create_network(200);
    host.start();
    host.wait_for_chain(&chain);
    host.sidecar.wait_for_status("the sidecar is synced", |it| it.state == SyncState::Synced);
    host.full_node.call_rpc::<Value>("invalidateblock", json!([chain.get_hash(190).to_string()]));
    let status = host.sidecar.wait_for_status("the loss is reported", |status| {
        status.full_node.as_ref().unwrap().height == Some(189)
    });
    assert_ne!(status.full_node.unwrap().state, FullNodeState::Synced);
}

#[test]
#[ignore = "needs litecoind"]
fn sidecar_far_below_its_disconnected_full_node_is_not_ready() {
    let (chain, source, mut host) = create_network(200);
    host.start();
    host.wait_for_chain(&chain);
    host.full_node.call_rpc::<Value>("setnetworkactive", json!([false]));
    let chain = chain.extend(17, Reward::Valid);
    host.check_lag_limit(&chain);

    host.sidecar.restart();
    host.sidecar.wait_for_status("the stall is reported again", |status| {
        assert_ne!(status.state, SyncState::Synced, "{status:?}");
        status.stall_reason.as_ref().is_some_and(|reason| reason.contains("is at height 217"))
    });
    source.set_chain(&chain);
    host.sidecar.wait_for_status("the sidecar is ready", |_| host.sidecar.is_ready());
}
