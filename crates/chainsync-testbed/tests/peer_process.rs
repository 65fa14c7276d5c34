//! The `generate`, `peer` and `relay` commands on real sockets. Only lower bounds on time are
//! asserted; `benches/peers.rs` measures accuracy.

mod peer_support;

use std::io::{BufRead, BufReader, ErrorKind, Read, Write};
use std::net::{SocketAddr, TcpListener, TcpStream};
use std::path::PathBuf;
use std::process::{Command, Stdio};
use std::time::{Duration, Instant};

use chainsync::units::{ByteSize, TimeSpan};
use chainsync_bitcoin::Preset;
use chainsync_core::wire::{Decoded, Message};
use chainsync_testbed::chain::{Backend, BlockTree, Distribution, ProtocolKind, Reorg};
use chainsync_testbed::shaping::{Endpoint, read_clock};
use peer_support::{Client, Fixture, Process, create_command, create_plan, wait_until};

const NO_LATENCY: Duration = Duration::ZERO;

fn create_fixture() -> Fixture {
    Fixture::new(create_plan(ProtocolKind::Native, 20, 10_000))
}

/// Asserts that `stream` stays open and delivers nothing for a while.
fn assert_silent(mut stream: &TcpStream) {
    stream.set_read_timeout(Some(Duration::from_millis(200))).unwrap();
    assert_eq!(stream.read(&mut [0]).unwrap_err().kind(), ErrorKind::WouldBlock);
    stream.set_read_timeout(Some(peer_support::TIMEOUT)).unwrap();
}

fn start_standalone_peer(command: &mut Command, address: &str) -> (Process, SocketAddr) {
    let command = command.args(["--listen", address]).stdout(Stdio::piped());
    let (mut process, mut line) = (Process(command.spawn().unwrap()), String::new());
    BufReader::new(process.0.stdout.take().unwrap()).read_line(&mut line).unwrap();
    (process, line.trim().strip_prefix("listening on ").unwrap().parse().unwrap())
}

#[test]
fn peer_serves_valid_blocks_on_each_protocol() {
    for protocol in [ProtocolKind::Native, ProtocolKind::Bitcoin, ProtocolKind::Litecoin] {
        let fixture = Fixture::new(create_plan(protocol, 5, 900_001));
        let (peer, rules) = (fixture.start_honest_peer(NO_LATENCY), fixture.tree.rules());
        let mut client = Client::connect(fixture.branch(), peer.address);
        assert_eq!(client.claim.height, 5);
        client.request_headers(0);
        let headers = client.receive_payload().unwrap();
        let stride = rules.protocol.capabilities().header_stride;
        assert_eq!(headers.len(), 5 * stride);
        for (height, entry) in (1..).zip(headers.chunks(stride)) {
            let header = &entry[..rules.chain.header_length()];
            rules.chain.verify_body(height, header, &client.fetch_body(height).unwrap()).unwrap();
        }
    }
}

#[test]
fn counters_are_exact_and_survive_a_kill() {
    let fixture = create_fixture();
    let spec = fixture.create_spec("behavior = 'honest'", NO_LATENCY);
    let endpoint = Endpoint::open(&spec.endpoint).unwrap();
    endpoint.uplink().set_rate(Some(3_000_000));
    for (last_height, expected_bytes) in [(3, 30_000), (5, 60_000)] {
        let peer = fixture.start_peer(&spec);
        let mut client = Client::connect(fixture.branch(), peer.address);
        client.request_bodies(last_height, 3);
        assert_eq!(client.receive_payload().unwrap().len(), 30_000);
        wait_until(|| endpoint.read_counters()[0].sent_body_bytes == expected_bytes);
        assert_eq!(endpoint.read_counters()[0].open_connection_count, 1);
    }
    assert_eq!(endpoint.read_counters()[0].accept_count, 2);
    let by_height: Vec<_> = fixture.node.read_body_bytes_by_height().take(7).collect();
    assert_eq!(by_height, [0, 10_000, 10_000, 20_000, 10_000, 10_000, 0]);
}

#[test]
fn handshake_takes_two_round_trips_and_a_request_one() {
    let (fixture, latency) = (create_fixture(), Duration::from_millis(100));
    let (shaped_peer, plain_peer) =
        (fixture.start_honest_peer(latency), fixture.start_honest_peer(NO_LATENCY));
    let relay = fixture.start_relay(plain_peer.address, latency);
    for address in [shaped_peer.address, relay.address] {
        let start = Instant::now();
        let mut client = Client::connect(fixture.branch(), address);
        let handshake_time = start.elapsed();
        client.fetch_body(1).unwrap();
        assert!(handshake_time > latency.mul_f64(1.9), "handshake took {handshake_time:?}");
        assert!(start.elapsed() - handshake_time > latency.mul_f64(0.95));
    }
}

#[test]
fn downlink_limits_all_peer_processes_together() {
    let fixture = create_fixture();
    fixture.node.downlink().set_rate(Some(1_000_000));
    let peers = [(); 3].map(|()| fixture.start_honest_peer(NO_LATENCY));
    let mut clients = peers.each_ref().map(|peer| Client::connect(fixture.branch(), peer.address));
    let start = Instant::now();
    clients.iter_mut().for_each(|client| client.request_bodies(10, 10));
    clients.iter_mut().for_each(|client| drop(client.receive_payload().unwrap()));
    assert!(start.elapsed() > Duration::from_millis(290));
}

#[test]
fn drip_is_slow_and_truncate_accepts_a_new_connection() {
    let fixture = create_fixture();
    let peer = fixture.start_peer(&fixture.create_spec("behavior = 'drip'", NO_LATENCY));
    let start = Instant::now();
    let body = Client::connect(fixture.branch(), peer.address).fetch_body(1).unwrap();
    assert!(body == fixture.branch().create_body(1) && start.elapsed().as_millis() > 450);

    let spec = fixture.create_spec("behavior = 'truncate', probability = 1", NO_LATENCY);
    let peer = fixture.start_peer(&spec);
    for _ in 0..2 {
        let mut client = Client::connect(fixture.branch(), peer.address);
        client.request_bodies(1, 1);
        assert_eq!(client.receive_payload_length().unwrap(), 10_000);
        let error = client.read_bytes(&mut [0; 10_000]).unwrap_err();
        assert_eq!(error.kind(), ErrorKind::UnexpectedEof);
    }
}

#[test]
fn partition_of_either_side_is_silent_and_heals() {
    let fixture = create_fixture();
    let peer = fixture.start_honest_peer(NO_LATENCY);
    let mut client = Client::connect(fixture.branch(), peer.address);
    // This reply follows the peer's commit limit.
    client.request_bodies(1, 1);
    client.receive_payload().unwrap();
    for endpoint in [&peer.endpoint, &fixture.node] {
        endpoint.set_partitioned(true);
        // A connection in the middle of a step still completes that step.
        assert_silent(client.reader.get_ref());
        client.request_bodies(1, 1);
        assert_silent(client.reader.get_ref());
        endpoint.set_partitioned(false);
        assert_eq!(client.receive_payload().unwrap(), fixture.branch().create_body(1));
    }
}

#[test]
fn late_peer_refuses_connections_then_announces_a_reorg() {
    let mut plan = create_plan(ProtocolKind::Bitcoin, 20, 1000);
    plan.reorgs.push(Reorg { at: TimeSpan::default(), depth: 2 });
    let fixture = Fixture::new(plan);
    let spec = fixture.create_spec("behavior = 'honest', start_at = '500ms'", NO_LATENCY);
    let peer = fixture.start_peer(&spec);
    wait_until(|| TcpStream::connect(peer.address).is_ok());
    assert!(peer.endpoint.compute_elapsed(read_clock()) >= Duration::from_millis(500));
    let mut client = Client::connect(fixture.branch(), peer.address);
    peer.endpoint.set_reorg_count(1);
    let Ok(Decoded::Message(Message::Claim(claim))) = client.receive_frame() else {
        panic!("the peer announced nothing");
    };
    assert_eq!(claim.hash, Some(fixture.tree.honest_branches()[1].get_hash(21)));
}

#[test]
fn flood_dials_the_node_with_requests_payloads_and_violations() {
    for protocol in [ProtocolKind::Native, ProtocolKind::Bitcoin] {
        let fixture = Fixture::new(create_plan(protocol, 20, 10_000));
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let mut spec = fixture.create_spec("behavior = 'flood'", NO_LATENCY);
        spec.listeners[0].node_address = Some(listener.local_addr().unwrap());
        fixture.node.downlink().set_rate(Some(1_000_000));
        let peer = fixture.start_peer(&spec);
        let (mut has_request, mut has_payload, mut violation_count) = (false, false, 0);
        let mut open_clients = Vec::new();
        for _ in 0..6 {
            let (stream, source) = listener.accept().unwrap();
            assert_eq!(source.ip(), peer.address.ip());
            let mut client = Client::complete_handshake(fixture.branch(), stream, false);
            match client.receive_frame() {
                Ok(Decoded::Message(Message::GetBodies { .. })) => has_request = true,
                Ok(Decoded::Payload { .. }) => has_payload = true,
                Ok(_) => {}
                Err(error) => violation_count += usize::from(error.kind() == ErrorKind::Other),
            }
            open_clients.push(client);
        }
        assert_eq!((has_request, has_payload, violation_count), (true, true, 2));
        wait_until(|| fixture.node.downlink().get_charged_bytes() > 100_000);
    }
}

#[test]
fn peer_exits_after_its_parent() {
    let fixture = create_fixture();
    let mut spec = fixture.create_spec("behavior = 'honest'", NO_LATENCY);
    spec.parent_process_id = Some(std::os::unix::process::parent_id());
    let path = fixture.directory.path().join("orphan.toml");
    std::fs::write(&path, toml::to_string(&spec).unwrap()).unwrap();
    let mut process = Process(create_command().args(["peer", "--spec"]).arg(path).spawn().unwrap());
    wait_until(|| process.0.try_wait().unwrap().is_some());
    assert!(process.0.wait().unwrap().success());
}

#[test]
fn relay_shapes_partitions_and_forwards_every_byte() {
    let (fixture, listener) = (create_fixture(), TcpListener::bind("127.0.0.1:0").unwrap());
    let relay = fixture.start_relay(listener.local_addr().unwrap(), Duration::from_millis(10));
    let mut client = TcpStream::connect(relay.address).unwrap();
    let (mut server, source) = listener.accept().unwrap();
    assert_eq!(source.ip(), relay.address.ip());
    relay.endpoint.set_partitioned(true);
    assert_silent(&server);
    client.write_all(b"x").unwrap();
    assert_silent(&server);
    relay.endpoint.set_partitioned(false);
    server.read_exact(&mut [0]).unwrap();

    relay.endpoint.uplink().set_rate(Some(10_000_000));
    let (expected, start) = (fixture.branch().create_body(1).repeat(300), Instant::now());
    let mut actual = Vec::new();
    std::thread::scope(|scope| {
        let bytes = &expected;
        scope.spawn(move || server.write_all(bytes).unwrap());
        client.read_to_end(&mut actual).unwrap();
    });
    assert!(actual == expected && start.elapsed() > Duration::from_millis(290));
}

#[test]
fn standalone_peer_serves_what_generate_describes() {
    let directory = tempfile::tempdir().unwrap();
    let create_command = || {
        let mut command = create_command();
        command.current_dir(directory.path()).env("CHAINSYNC_TESTBED_CACHE", directory.path());
        command
    };
    let arguments = ["generate", "--blocks", "30", "--mean", "2kB", "--tip-time", "now"];
    let output = create_command().args(arguments).output().unwrap();
    let settings: toml::Table = toml::from_slice(&output.stdout).unwrap();
    for key in ["chain", "anchor_file"] {
        chainsync::read_toml_file::<toml::Table>(settings[key].as_str().unwrap().as_ref()).unwrap();
    }
    let plan = chainsync::read_toml_file(&directory.path().join("chain/plan.toml")).unwrap();
    let tree = BlockTree::open(plan, Backend::Memory).unwrap();
    let script = "behavior = 'honest', last_height = 25";
    let arguments = ["peer", "--plan", "chain/plan.toml", "--script", script];
    let (peer, address) = start_standalone_peer(create_command().args(arguments), "127.0.0.1:0");
    let mut client = Client::connect(&tree.honest_branches()[0], address);
    assert_eq!(client.claim.height, 25);
    assert_eq!(client.fetch_body(25).unwrap(), tree.honest_branches()[0].create_body(25));

    // The client's open connection still occupies the port of the killed peer.
    drop(peer);
    let (_peer, _) = start_standalone_peer(create_command().args(arguments), &address.to_string());
    assert_eq!(Client::connect(&tree.honest_branches()[0], address).claim.height, 25);
}

#[test]
#[ignore = "needs CHAINSYNC_BITCOIN_DATA"]
fn replaying_peer_serves_mainnet_blocks() {
    let directory = PathBuf::from(std::env::var_os("CHAINSYNC_BITCOIN_DATA").unwrap());
    let headers_path = directory.join("mainnet_headers_0_10236.bin");
    let tree = BlockTree::open_recording(&Preset::BITCOIN, &headers_path, None).unwrap();
    let (_peer, address) = start_standalone_peer(
        (create_command().args(["peer", "--replay-headers"]).arg(&headers_path))
            .arg("--replay-blocks")
            .arg(directory.join("mainnet_blocks_0_438.dat")),
        "127.0.0.1:0",
    );
    let (branch, chain) = (&tree.honest_branches()[0], &tree.rules().chain);
    let mut client = Client::connect(branch, address);
    client.request_headers(10_000);
    assert_eq!(client.receive_payload().unwrap().len(), 236 * 81);
    for height in 1..=438 {
        let body = client.fetch_body(height).unwrap();
        chain.verify_body(height, branch.get_header(height), &body).unwrap();
    }
    client.request_bodies(439, 1);
    assert_silent(client.reader.get_ref());
}

#[test]
#[ignore = "needs litecoind"]
fn litecoind_validates_every_generated_block() {
    let mut plan = create_plan(ProtocolKind::Litecoin, 600, 100_000);
    plan.chain.body_size.distribution = Distribution::Lognormal;
    plan.chain.body_size.max = Some(ByteSize(1_000_000));
    let fixture = Fixture::new(plan);
    let (peer, directory) = (fixture.start_honest_peer(NO_LATENCY), fixture.directory.path());
    let options = "-regtest -dnsseed=0 -dns=0 -listen=0 -listenonion=0 -discover=0 -upnp=0 \
                   -server=0 -disablewallet -printtoconsole=0 -vbparams=mweb:-2:0";
    let mut command = Command::new("litecoind");
    command.args(options.split_whitespace()).arg(format!("-connect={}", peer.address));
    let _node = Process(command.arg(format!("-datadir={}", directory.display())).spawn().unwrap());
    let tip = fixture.tree.rules().chain.format_hash(&fixture.branch().get_hash(600));
    let (log_path, expected) = (directory.join("regtest/debug.log"), format!("new best={tip}"));
    wait_until(|| std::fs::read_to_string(&log_path).is_ok_and(|log| log.contains(&expected)));
}
