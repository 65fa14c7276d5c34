//! What the sidecar reports about its full node.

use chainsync::config::FullNodeTable;
use chainsync::{FullNodeState, SyncState};

use super::fixture::create_network;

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
