//! The HTTP API.

use std::io::{BufRead, BufReader, Read, Write};
use std::net::{Shutdown, TcpStream};
use std::process::Command;

use chainsync::api::{HeaderDocument, ReorgDocument, UnconfirmedDocument};
use chainsync::{PeerState, PeerStatus};

use crate::fixture::{Archive, Branch, Installation};
use crate::process::{
    Daemon, assert_contains, create_agent, create_command, expect_success, wait_until,
};

#[test]
fn only_the_unconfirmed_endpoints_serve_uncommitted_blocks() {
    let branch = Branch::mine(50);
    let archive = Archive::start(&branch);
    let installation = Installation::new(&branch, &[&archive]);
    let daemon = Daemon::start(&installation);
    daemon.wait_until_synced(40);
    daemon.wait_for_status("downloaded", |status| status.downloaded_height == 50);
    let range: UnconfirmedDocument = daemon.get_json("/unconfirmed");
    assert_eq!((range.committed_height, range.tip.hash), (40, branch.format_hash(50)));
    for (prefix, height) in [("", 1), ("", 40), ("/unconfirmed", 40), ("/unconfirmed", 41)] {
        let header: HeaderDocument = daemon.get_json(&format!("{prefix}/headers/{height}"));
        assert_eq!((&header.hash, header.confirmed), (&branch.format_hash(height), height <= 40));
        let mut response = daemon.get_response(&format!("{prefix}/blocks/{height}"));
        assert_eq!(response.headers()["chainsync-block-hash"], header.hash);
        assert_eq!(response.headers()["chainsync-confirmed"], header.confirmed.to_string());
        assert_eq!(response.body_mut().read_to_vec().unwrap(), branch.get_body(height));
    }
    for (path, expected_code) in [
        ("/headers/0", 200),
        ("/headers/41", 404),
        ("/blocks/41", 404),
        ("/blocks/0", 404),
        ("/unconfirmed/blocks/51", 404),
        ("/unconfirmed/headers/18446744073709551615", 404),
        ("/unconfirmed/blocks/18446744073709551615", 404),
        ("/blocks/18446744073709551616", 400),
        ("/headers/-1", 400),
        ("/unknown", 404),
        // Bug 3518.
        ("/headers/+5", 400),
        ("/headers/%ff", 400),
        ("/invalid-blocks", 405),
    ] {
        let mut response = daemon.get_response(path);
        assert_eq!(response.status(), expected_code, "{path}");
        let document: serde_json::Value = response.body_mut().read_json().unwrap();
        assert_eq!(document["error"].is_string(), expected_code != 200, "{path}");
    }
    assert_eq!(daemon.get_response("/invalid-blocks").headers()["allow"], "DELETE");
    wait_until("the peer is listed", || {
        let peers: Vec<PeerStatus> = daemon.get_json("/peers");
        (&peers[0].address, peers[0].state) == (&archive.get_address(), PeerState::Connected)
    });
}

#[test]
fn status_metrics_and_changelog_name_the_same_release() {
    let version = env!("CARGO_PKG_VERSION");
    let installation = Installation::new(&Branch::mine(1), &[]);
    let daemon = Daemon::start(&installation);
    assert_eq!(daemon.get_json::<serde_json::Value>("/status")["version"], version);
    let metrics = daemon.get_response("/metrics").body_mut().read_to_string().unwrap();
    assert_contains(&metrics, &[&format!("chainsync_build_info{{version=\"{version}\"}} 1")]);
    let changelog = include_str!("../../../../CHANGELOG.md");
    assert_eq!(changelog.lines().find_map(|line| line.strip_prefix("## ")), Some(version));
}

#[test]
fn reorg_notice_precedes_the_new_tip() {
    let trunk = Branch::mine(45);
    let (old_branch, new_branch) = (trunk.clone().extend(5, 1), trunk.extend(8, 2));
    let (old_archive, new_archive) = (Archive::start(&old_branch), Archive::start(&new_branch));
    let mut installation = Installation::new(&old_branch, &[&old_archive]);
    let daemon = Daemon::start(&installation);
    daemon.wait_until_synced(40);
    let stream = daemon.get_response("/unconfirmed/events").into_body().into_reader();
    let lines = BufReader::new(stream).lines().map(Result::unwrap);
    let mut events = lines.filter_map(|line| Some(line.strip_prefix("data: ")?.to_owned()));
    assert_contains(&events.next().unwrap(), &[&old_branch.format_hash(50)]);

    installation.config.peers.push(new_archive.get_address());
    daemon.reload(&installation);
    let earlier_events = events.take_while(|data| !data.contains(&new_branch.format_hash(53)));
    let notices: Vec<ReorgDocument> =
        earlier_events.filter_map(|data| serde_json::from_str(&data).ok()).collect();
    assert_eq!(notices, [ReorgDocument { fork_height: 45 }]);
    daemon.wait_for_status("downloaded", |status| status.downloaded_height == 53);
    let body = daemon.get_response("/unconfirmed/blocks/46").body_mut().read_to_vec().unwrap();
    assert_eq!(body, new_branch.get_body(46));
}

#[test]
fn web_page_cannot_clear_invalid_marks() {
    let branch = Branch::mine(20).append_invalid_block().extend(20, 1);
    let archive = Archive::start(&branch);
    let installation = Installation::new(&branch, &[&archive]);
    let daemon = Daemon::start(&installation);
    daemon.wait_for_status("a block is marked", |status| !status.invalid_blocks.is_empty());
    let (agent, url) = (create_agent(), format!("http://{}/invalid-blocks", daemon.api_address));
    let origin = "http://page.example";
    assert_eq!(agent.post(&url).send_empty().unwrap().status(), 403);
    assert_eq!(agent.get(&url).call().unwrap().status(), 405);
    assert_eq!(agent.options(&url).header("origin", origin).call().unwrap().status(), 403);
    assert_eq!(agent.delete(&url).header("origin", origin).call().unwrap().status(), 403);
    let mut command = create_command(&["invalid-blocks", "clear", "--api", &daemon.api_address]);
    assert_contains(&expect_success(&mut command), &[&branch.format_hash(21), "height 21"]);
}

#[test]
fn client_that_half_closes_gets_its_reply() {
    let installation = Installation::new(&Branch::mine(1), &[]);
    let daemon = Daemon::start(&installation);
    for path in ["/healthz", "/metrics", "/headers/0"].repeat(20) {
        let (mut stream, mut reply) =
            (TcpStream::connect(&daemon.api_address).unwrap(), String::new());
        stream.write_all(format!("GET {path} HTTP/1.1\r\nHost: node\r\n\r\n").as_bytes()).unwrap();
        stream.shutdown(Shutdown::Write).unwrap();
        stream.read_to_string(&mut reply).unwrap();
        assert!(reply.starts_with("HTTP/1.1 200"), "{path}: {reply:?}");
    }
}

#[test]
fn event_stream_ends_with_the_input_of_a_reused_connection() {
    let installation = Installation::new(&Branch::mine(1), &[]);
    let daemon = Daemon::start(&installation);
    let mut stream = &TcpStream::connect(&daemon.api_address).unwrap();
    for path in ["/healthz", "/unconfirmed/events"] {
        stream.write_all(format!("GET {path} HTTP/1.1\r\nHost: node\r\n\r\n").as_bytes()).unwrap();
    }
    let mut lines = BufReader::new(stream).lines().map(Result::unwrap);
    assert!(lines.any(|line| line == "event: tip"));
    stream.shutdown(Shutdown::Write).unwrap();
    let second_keep_alive = lines.filter(|line| line == ":").nth(1);
    assert_eq!(second_keep_alive, None, "the stream continues after the client has closed it");
}

#[test]
fn event_subscribers_leave_connections_for_other_requests() {
    let installation = Installation::new(&Branch::mine(1), &[]);
    let daemon = Daemon::start(&installation);
    let subscribe = || daemon.get_response("/unconfirmed/events");
    let responses = Vec::from_iter((0..200).map(|_| subscribe()));
    assert_eq!([responses[0].status(), responses[199].status()], [200, 503]);
    assert_eq!(daemon.get_response("/healthz").status(), 200);
    drop(responses);
    wait_until("a subscription is accepted again", || subscribe().status() == 200);
}

#[test]
#[ignore = "needs unshare, nsenter, ip and user namespaces"]
fn marks_can_be_cleared_on_the_host_of_a_node_with_a_private_api_address() {
    const SCRIPT: &str =
        r#"ip link set lo up && ip address add 192.0.2.1 dev lo && exec "$0" "$@""#;
    let mut installation = Installation::new(&Branch::mine(1), &[]);
    installation.config.api_address = "192.0.2.1:9334".parse().ok();
    let (mut command, program) = (Command::new("unshare"), env!("CARGO_BIN_EXE_chainsync"));
    command.args(["--map-root-user", "--net", "sh", "-c", SCRIPT]);
    command.args([program, "run", "--config", &installation.write_config()]);
    let daemon = Daemon::start_command(&mut command, &installation);
    let mut command = Command::new("nsenter");
    command.args(["--user", "--net", "--preserve-credentials", "--target"]);
    command.arg(daemon.process.get_pid().as_raw_nonzero().to_string());
    command.args([program, "invalid-blocks", "clear", "--api", &daemon.api_address]);
    assert_contains(&expect_success(&mut command), &["no block is marked"]);
}

/// The client reads 400 bytes a second for 25 s, and then the rest at once.
#[test]
fn client_that_reads_slowly_gets_its_whole_reply() {
    let branch = Branch::mine(20);
    let archive = Archive::start(&branch);
    let installation = Installation::new(&branch, &[&archive]);
    let daemon = Daemon::start(&installation);
    daemon.wait_until_synced(10);
    let height = (1..=10).max_by_key(|height| branch.get_body(*height).len()).unwrap();
    let mut stream = TcpStream::connect(&daemon.api_address).unwrap();
    let request = format!("GET /blocks/{height} HTTP/1.1\r\nHost: node\r\n\r\n");
    stream.write_all(request.repeat(100).as_bytes()).unwrap();
    for index in 0..branch.get_body(height).len() {
        let result = stream.read_exact(&mut [0; 100]);
        result.expect("the connection of a steady reader was closed");
        if index < 100 {
            std::thread::sleep(std::time::Duration::from_millis(250));
        }
    }
}

/// Bug 3518.
#[test]
fn pruned_body_gets_404_although_a_cache_has_it() {
    // The cache keeps a run of bodies until its last one is executed.
    let branch = Branch::mine(300).append_empty_blocks(100);
    let archive = Archive::start(&branch);
    let mut installation = Installation::new(&branch, &[&archive]);
    installation.config.retain_blocks = Some(1);
    let daemon = Daemon::start(&installation);
    daemon.wait_for_status("pruned", |status| status.first_body_height == 390);
    // The status gives up a body before the commit that prunes it.
    wait_until("the pruned body gets 404", || daemon.get_response("/blocks/389").status() == 404);
    assert_eq!(daemon.get_response("/blocks/390").status(), 200);
}
