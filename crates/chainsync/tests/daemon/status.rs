//! `chainsync status`.

use std::net::TcpListener;

use serde_json::Value;

use crate::fixture::{Archive, Branch, Installation};
use crate::process::{Daemon, assert_contains, create_command, expect_failure, expect_success};
use crate::signers::install_key;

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

pub(crate) fn start_synced_node(branch: &Branch, height: u64) -> (Daemon, Installation, Archive) {
    let archive = Archive::start(branch);
    let mut installation = Installation::new(branch, &[&archive]);
    installation.config.sites.0.insert("east".into(), vec!["127.0.0.0/8".into()]);
    let daemon = Daemon::start(&installation);
    daemon.wait_until_synced(height);
    (daemon, installation, archive)
}

#[test]
fn fleet_table_shows_divergence_lag_version_and_site() {
    let trunk = Branch::mine(20);
    let short = trunk.clone().extend(25, 1);
    let fleet = [(short.clone().extend(5, 1), 40), (short, 35), (trunk.extend(28, 2), 38)];
    let fleet = fleet.map(|(branch, height)| start_synced_node(&branch, height));
    let [first, lagging, forked] = fleet.each_ref().map(|(daemon, ..)| &*daemon.api_address);
    expect_success(&mut create_command(&["status", "--api", first, lagging]));
    let output = expect_failure(&mut create_command(&["status", "--api", first, lagging, forked]));
    let lines: Vec<_> = output.lines().collect();
    let get_cells = |index: usize| Vec::from_iter(lines[index].split_whitespace().take(4));
    assert_contains(lines[0], &["LAG", "VERSION", "SITE", "SIGNER", "FULL NODE"]);
    assert_eq!(get_cells(1), [forked, "diverged", "38", "-"]);
    assert_contains(lines[1], &[&format!("{first} from height 21 on")]);
    assert_eq!(get_cells(2), [lagging, "synced", "35", "5"]);
    assert_eq!(get_cells(3), [first, "synced", "40", "0"]);
    assert_contains(lines[3], &[env!("CARGO_PKG_VERSION"), "east"]);
    assert_eq!(lines[5], "3 nodes: 1 diverged, 0 stalled, 0 unreachable, 0 syncing, 2 synced");

    let arguments = ["status", "--json", "--api", first, lagging, forked];
    let rows: Value =
        serde_json::from_str(&expect_failure(&mut create_command(&arguments))).unwrap();
    assert_eq!((&rows[0]["divergence"]["height"], &rows[1]["lag_blocks"]), (&21.into(), &5.into()));
}

#[test]
fn stalled_node_fails_the_command_and_shows_its_key_and_full_node() {
    let mut installation = Installation::new(&Branch::mine(1), &[]);
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let silent_address = listener.local_addr().unwrap();
    let keys = format!(
        "chain = 'bitcoin-regtest'\ndata_directory = 'data'\nsidecar = true\nlog_format = 'json'\n\
        api_address = '127.0.0.1:0'\nlisten_address = '127.0.0.1:0'\nanchor.min_chain_work = '0x10'\n\
        full_node = {{ rpc_address = '{silent_address}', cookie_file = 'missing' }}\nsources = ['{silent_address}']"
    );
    installation.config = toml::from_str(&keys).unwrap();
    let key = install_key(&mut installation, "signer.key");
    installation.config.anchor.as_mut().unwrap().signers.push(key.clone());
    let daemon = Daemon::start(&installation);
    daemon.wait_until_stalled("executor");
    let address = &*daemon.api_address;
    assert_contains(&expect_failure(&mut create_command(&["status", "--api", address])), &[&key]);
    let output = expect_failure(&mut create_command(&["status", "--api", address, address]));
    assert_contains(&output, &[&format!("{}  down", &key[..8]), "2 stalled, 0 unreachable"]);
}

/// Up to the node's clock the fork is heavier, and it passes the work rule.
#[test]
fn slow_clock_does_not_let_a_lighter_fork_be_committed() {
    let trunk = Branch::mine(50);
    let (fork, mut honest) = (trunk.clone().extend(20, 1), trunk.clone());
    let timestamp = std::time::UNIX_EPOCH.elapsed().unwrap().as_secs() + 3 * 86_400;
    for _ in 0..200 {
        let root = chainsync_native::compute_body_root(&[]);
        honest.blocks.push((honest.miner.mine_header(timestamp, 0, root), Vec::new()));
    }
    let archives = [&fork, &honest].map(Archive::start);
    let installation = Installation::new(&trunk, &archives.each_ref());
    let daemon = Daemon::start(&installation);

    let status = daemon.wait_for_status("the clock is blamed", |status| {
        assert!(status.commit_limit <= 50, "{status:?}");
        assert_ne!(status.state, chainsync::SyncState::Synced);
        status.stall_code.as_deref() == Some("clock_behind") && status.committed_height == 50
    });
    assert_eq!(status.header_height, 70);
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
