//! The API beside more clients than it has connections.

mod eviction;

use std::io::{BufRead, BufReader, Read, Write};
use std::net::TcpStream;
use std::process::Command;

use chainsync_core::PeerStatus;

use crate::fixture::{Archive, Branch, Installation};
use crate::process::{Daemon, TIMEOUT, create_agent, wait_until};

const DESCRIPTOR_LIMIT: usize = 1024;
const CONNECTION_LIMIT: usize = DESCRIPTOR_LIMIT / 16;

fn start_daemon(installation: &Installation) -> Daemon {
    let script = format!("ulimit -n {DESCRIPTOR_LIMIT} && exec \"$0\" run --config \"$1\"");
    let mut command = Command::new("/bin/sh");
    command.env_clear().args(["-c", &script, env!("CARGO_BIN_EXE_chainsync")]);
    Daemon::start_command(command.arg(installation.write_config()), installation)
}

fn send_text(daemon: &Daemon, text: &str) -> TcpStream {
    let address = daemon.api_address.parse().unwrap();
    let mut stream = TcpStream::connect_timeout(&address, TIMEOUT).unwrap();
    stream.set_read_timeout(Some(TIMEOUT)).unwrap();
    stream.write_all(text.as_bytes()).unwrap();
    stream
}

fn format_request(path: &str) -> String {
    format!("GET {path} HTTP/1.1\r\nHost: node\r\n\r\n")
}

#[test]
fn probes_are_answered_and_streams_continue_beside_any_number_of_other_clients() {
    let trunk = Branch::mine(20);
    let branch = trunk.clone().extend(1, 1);
    let (archive, longer_archive) = (Archive::start(&trunk), Archive::start(&branch));
    let mut installation = Installation::new(&trunk, &[&archive]);
    let daemon = start_daemon(&installation);
    daemon.wait_until_synced(10);
    let descriptor_directory = format!("/proc/{}/fd", daemon.process.get_pid().as_raw_nonzero());
    let count_descriptors = || std::fs::read_dir(&descriptor_directory).unwrap().count();
    let subscriber = daemon.get_response("/unconfirmed/events").into_body().into_reader();
    let initial_count = count_descriptors();

    let height = (1..=10).max_by_key(|height| trunk.get_body(*height).len()).unwrap();
    let mut clients = Vec::new();
    for text in [
        String::new(),
        "GET /status HT".into(),
        format_request("/blocks/5"),
        format_request("/unconfirmed/events"),
        // These replies exceed the socket buffers, and are never read.
        format_request(&format!("/blocks/{height}")).repeat(200),
    ] {
        clients.extend((0..2 * CONNECTION_LIMIT).map(|_| send_text(&daemon, &text)));
        for path in ["/healthz", "/readyz", "/status", "/peers", "/metrics"] {
            assert_eq!(daemon.get_response(path).status(), 200, "{path} beside {text:.40}");
        }
    }
    assert!(count_descriptors() <= initial_count + CONNECTION_LIMIT);

    installation.config.peers.push(longer_archive.get_address());
    daemon.reload(&installation);
    let mut lines = BufReader::new(subscriber).lines();
    assert!(lines.any(|line| line.unwrap().contains(&branch.format_hash(21))));
}

#[test]
fn pool_above_the_connection_limit_loses_no_request_and_evicts_nobody() {
    let installation = Installation::new(&Branch::mine(1), &[]);
    let daemon = start_daemon(&installation);
    let mut oldest_client = send_text(&daemon, "");
    let pool = Vec::from_iter((0..2 * CONNECTION_LIMIT).map(|_| create_agent()));
    for agent in pool.iter().chain(&pool) {
        let response = agent.get(format!("http://{}/headers/0", daemon.api_address)).call();
        assert!(response.unwrap().body_mut().read_to_string().unwrap().contains("parent_hash"));
    }
    oldest_client.write_all(format_request("/healthz").as_bytes()).unwrap();
    let mut status_line = [0; 12];
    oldest_client.read_exact(&mut status_line).unwrap();
    assert_eq!(&status_line, b"HTTP/1.1 200");
}

/// Bug 9451. The buffers of more connections do not fit the 64 MiB beside the budget.
#[test]
fn high_descriptor_limit_allows_at_most_256_connections() {
    let installation = Installation::new(&Branch::mine(1), &[]);
    let daemon = Daemon::start(&installation);
    let clients = Vec::from_iter((0..300).map(|_| send_text(&daemon, "")));
    clients.iter().for_each(|client| client.set_nonblocking(true).unwrap());
    let count_open = || clients.iter().filter(|client| client.peek(&mut [0]).is_err()).count();
    wait_until("the oldest connections are closed", || count_open() <= 256);
}

fn read_peak_rss(daemon: &Daemon) -> u64 {
    let process = procfs::process::Process::new(daemon.process.get_pid().as_raw_nonzero().get());
    process.unwrap().status().unwrap().vmhwm.unwrap() << 10
}

/// Bug 7107. The replies of `/peers` alone have over 70 MiB.
#[test]
fn unread_replies_of_every_route_take_bounded_memory_and_block_no_other_client() {
    const PATHS: [&str; 15] = [
        "/peers",
        "/peers/snapshot",
        "/status",
        "/metrics",
        "/healthz",
        "/readyz",
        "/arrivals",
        "/anchor",
        "/chain-records",
        "/headers/1",
        "/unconfirmed",
        "/unconfirmed/headers/1",
        "/blocks/1",
        "/blocks?from=1",
        "/unknown",
    ];
    let branch = Branch::mine(20);
    let archive = Archive::start(&branch);
    let mut installation = Installation::new(&branch, &[&archive]);
    installation.config.memory_budget = Some("64MiB".parse().unwrap());
    let daemon = start_daemon(&installation);
    daemon.wait_until_synced(10);
    let addresses = (0..4000).map(|index| format!("127.1.{}.{}:1", index / 250, index % 250 + 1));
    installation.config.peers.extend(addresses);
    daemon.reload(&installation);
    let count_peers = || daemon.get_json::<Vec<PeerStatus>>("/peers").len();
    wait_until("all addresses are listed", || count_peers() == 4001);

    let initial_rss = read_peak_rss(&daemon);
    for path in PATHS {
        let clients = Vec::from_iter((0..CONNECTION_LIMIT * 7 / 8).map(|_| {
            let client = send_text(&daemon, &format_request(path).repeat(100));
            // The requests for blocks exceed their slots, and can wait.
            if !path.starts_with("/blocks") {
                client.peek(&mut [0]).ok();
            }
            client
        }));
        assert_eq!(count_peers(), 4001, "beside {path}");
        for other_path in ["/healthz", "/status", "/metrics"] {
            let mut response = daemon.get_response(other_path);
            assert_eq!(response.status(), 200, "{other_path} beside {path}");
            response.body_mut().read_to_string().unwrap();
        }
        let growth_mib = read_peak_rss(&daemon).saturating_sub(initial_rss) >> 20;
        assert!(growth_mib < 32, "RSS grew by {growth_mib} MiB beside {path}");
        drop(clients);
    }
}
