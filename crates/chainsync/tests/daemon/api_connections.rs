//! The API beside more clients than it has connections.

use std::io::{BufRead, BufReader, Read, Write};
use std::net::TcpStream;
use std::process::Command;

use crate::fixture::{Archive, Branch, Installation};
use crate::process::{Daemon, TIMEOUT, create_agent};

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
