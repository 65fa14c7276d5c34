//! `chainsync status`.

use std::net::TcpListener;

use serde_json::Value;

use crate::fixture::{Archive, Branch, Installation};
use crate::process::{Daemon, assert_contains, create_command, expect_failure, expect_success};

#[test]
fn status_shows_one_node_or_a_fleet_with_stalled_nodes_first() {
    let branch = Branch::mine(50);
    let archive = Archive::start(&branch);
    let installations = [Installation::new(&branch, &[&archive]), Installation::new(&branch, &[])];
    let [synced, stalled] = installations.each_ref().map(Daemon::start);
    synced.wait_until_synced(40);
    stalled.wait_until_stalled("no_peers");

    let url = format!("http://{}/", synced.api_address);
    let output = expect_success(&mut create_command(&["status", "--api", &url]));
    assert_contains(&output, &["synced", &branch.format_hash(40), &archive.get_address()]);
    let output = expect_success(&mut create_command(&["status", "--api", &url, "--json"]));
    let document: Value = serde_json::from_str(&output).unwrap();
    assert_eq!(document["committed_height"], 40);
    assert_eq!(document["peers"][0]["address"], archive.get_address());

    let silent_listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let silent_address = silent_listener.local_addr().unwrap().to_string();
    let addresses = format!("{},{silent_address}", synced.api_address);
    let output =
        expect_failure(&mut create_command(&["status", "--api", &addresses, &stalled.api_address]));
    let lines: Vec<_> = output.lines().collect();
    assert_contains(lines[1], &[&stalled.api_address, "stalled", "no peer is reachable"]);
    assert_contains(lines[2], &[&silent_address, "unreachable", "timeout"]);
    assert_contains(lines[3], &[&synced.api_address, "synced", " 40 "]);
    assert_eq!(lines[5], "3 nodes: 1 stalled, 1 unreachable, 0 syncing, 1 synced");
}

#[test]
fn headers_from_the_future_blame_the_clock_unless_another_peer_ends_at_the_tip() {
    let trunk = Branch::mine(50);
    let mut ahead = trunk.clone();
    let timestamp = std::time::UNIX_EPOCH.elapsed().unwrap().as_secs() + 3 * 86_400;
    let header = ahead.miner.mine_header(timestamp, 0, chainsync_native::compute_body_root(&[]));
    ahead.blocks.push((header, Vec::new()));
    let (current, future) = (Archive::start(&trunk), Archive::start(&ahead));
    let installations =
        [Installation::new(&trunk, &[&future, &current]), Installation::new(&trunk, &[&future])];
    let [with_one_liar, with_slow_clock] = installations.each_ref().map(Daemon::start);

    let status = with_slow_clock.wait_for_status("the clock is blamed", |status| {
        assert_ne!(status.state, chainsync::SyncState::Synced);
        status.stall_code.as_deref() == Some("clock_behind")
    });
    assert_contains(&status.stall_reason.unwrap(), &["clock", "height 51"]);
    assert_eq!(with_slow_clock.get_response("/readyz").status(), 503);
    with_one_liar.wait_until_synced(40);
}
