//! Limits on threads, on memory and on the size of files.

mod anchors;

use std::fs::{self, Permissions};
use std::io::{Read, Write};
use std::net::{SocketAddr, TcpStream};
use std::os::unix::fs::PermissionsExt;
use std::os::unix::process::CommandExt;
use std::process::Command;

use chainsync_core::wire::{Hello, MAX_CONTROL_LENGTH, Message, Protocol};
use chainsync_native::{ChainSpec, LedgerSpec};
use chainsync_wire::NativeProtocol;
use rustix::process::{Resource, Rlimit, getrlimit, prlimit};
use socket2::{Domain, Socket, Type};

use crate::fixture::{Archive, Branch, Installation};
use crate::process::{Daemon, assert_contains, expect_failure, expect_success, wait_until};

fn open_process(daemon: &Daemon) -> procfs::process::Process {
    procfs::process::Process::new(daemon.process.get_pid().as_raw_nonzero().get()).unwrap()
}

/// Returns the name and nice value of each thread.
fn list_threads(daemon: &Daemon) -> Vec<(String, i64)> {
    let stats = open_process(daemon).tasks().unwrap().filter_map(|task| task.ok()?.stat().ok());
    stats.map(|stat| (stat.comm, stat.nice)).collect()
}

fn create_ledger_installation() -> Installation {
    let branch = Branch::mine(1);
    let installation = Installation::new(&branch, &[]);
    let ledger = Some(LedgerSpec { issuer: [1; 32], supply: 1 });
    let spec = toml::to_string(&ChainSpec { ledger, ..branch.chain.spec().clone() }).unwrap();
    fs::write(installation.get_path("chain.toml"), spec).unwrap();
    installation
}

/// Reads the reply only up to its status code.
#[track_caller]
fn send_request(daemon: &Daemon, path: &str, expected_status: u16) -> TcpStream {
    let mut stream = TcpStream::connect(&daemon.api_address).unwrap();
    stream.set_read_timeout(Some(crate::process::TIMEOUT)).unwrap();
    write!(stream, "GET {path} HTTP/1.1\r\nHost: node\r\nConnection: close\r\n\r\n").unwrap();
    let mut status_line = [0; 12];
    stream.read_exact(&mut status_line).unwrap();
    assert_eq!(String::from_utf8_lossy(&status_line), format!("HTTP/1.1 {expected_status}"));
    stream
}

/// Bug 4003.
#[test]
fn low_address_space_limit_is_refused_with_both_numbers() {
    let mut installation = Installation::new(&Branch::mine(1), &[]);
    installation.config.memory_budget = Some("1GB".parse().unwrap());
    let mut command = Command::new("prlimit");
    command.args([
        "--as=1500000000",
        env!("CARGO_BIN_EXE_chainsync"),
        "config",
        "check",
        "--config",
    ]);
    let error = expect_failure(command.arg(installation.write_config()).env_clear());
    assert_contains(&error, &["bytes of address space", "(RLIMIT_AS) is 1500000000"]);
}

/// Bugs 3705 to 3707. Each further arena of glibc maps 64 MiB, of which the unused part has no access.
#[test]
fn threads_share_one_heap() {
    let mut installation = Installation::new(&Branch::mine(1), &[]);
    installation.config.memory_budget = Some(chainsync::units::ByteSize(256 << 20));
    let daemon = Daemon::start(&installation);
    daemon.get_response("/status");
    let maps = open_process(&daemon).maps().unwrap();
    let is_arena = |map: &&procfs::process::MemoryMap| {
        map.perms.as_str() == "---p" && map.address.1 - map.address.0 > 32 << 20
    };
    assert_eq!(maps.iter().filter(is_arena).count(), 0);
}

/// Bugs 3701 and 3703.
#[test]
fn ledger_has_lasting_threads_and_serving_yields_to_it() {
    let installation = create_ledger_installation();
    let daemon = Daemon::start(&installation);
    wait_until("an idle ledger has its threads, and readers yield to a preparer", || {
        let threads = list_threads(&daemon);
        let find_nice = |name| threads.iter().filter(|it| it.0 == name).map(|it| it.1).min();
        let base = find_nice("coordinator");
        ["ledger-save", "ledger-compact", "ledger-export", "preparer"].map(find_nice) == [base; 4]
            && find_nice("api-read") == base.map(|nice| (nice + 10).min(19))
    });
}

/// Bug 3709.
#[test]
fn paused_streams_leave_little_in_the_kernel_and_lose_nothing() {
    const STREAM_COUNT: usize = 20;
    let branch = Branch::mine(400);
    let archive = Archive::start(&branch);
    let installation = Installation::new(&branch, &[&archive]);
    let daemon = Daemon::start(&installation);
    daemon.wait_until_synced(390);
    let streams = [(); STREAM_COUNT].map(|()| send_request(&daemon, "/blocks?from=1&to=390", 200));
    let port = streams[0].peer_addr().unwrap().port();
    for mut stream in streams {
        let mut reply = Vec::new();
        stream.read_to_end(&mut reply).unwrap();
        assert!(reply.ends_with(b"\r\n0\r\n\r\n") && reply.len() > 6_000_000, "{}", reply.len());
        let sockets = procfs::net::tcp().unwrap().into_iter();
        let queues = sockets.filter(|it| it.local_address.port() == port).map(|it| it.tx_queue);
        let max_bytes = queues.max().unwrap();
        assert!(max_bytes < 1 << 20, "a socket has {max_bytes} unsent bytes");
    }
}

/// Bug 7108.
#[test]
fn inbound_connections_take_no_more_memory_than_is_reserved() {
    const CLIENT_COUNT: usize = 2000;
    let limit = getrlimit(Resource::Nofile);
    prlimit(None, Resource::Nofile, Rlimit { current: limit.maximum, ..limit }).unwrap();
    let branch = Branch::mine(1);
    let mut installation = Installation::new(&branch, &[]);
    installation.config.listen_address = "127.0.0.1:0".parse().ok();
    installation.config.max_inbound_peers = Some(CLIENT_COUNT);
    let daemon = Daemon::start(&installation);
    let reserved_bytes =
        daemon.wait_for_status("it starts", |it| it.buffered_bytes > 0).buffered_bytes;
    let started = daemon.process.wait_for_log("started");
    let address: SocketAddr = started["listen_address"].as_str().unwrap().parse().unwrap();
    let read_peak_rss = || open_process(&daemon).status().unwrap().vmhwm.unwrap() << 10;
    let initial_rss = read_peak_rss();

    let hello = Hello {
        nonce: 1,
        is_outbound: true,
        unix_seconds: 0,
        claim: Default::default(),
        fleet_keys: Default::default(),
    };
    let mut input = Vec::new();
    let mut codec = NativeProtocol::new(&*branch.chain).create_codec(hello, &mut input);
    // An incomplete message fills the input buffer.
    codec.encode(&Message::Have(vec![1..=1; MAX_CONTROL_LENGTH / 16 - 10]), &mut input);
    input.truncate(input.len() - 100);
    let _clients = Vec::from_iter((0..CLIENT_COUNT).map(|index| {
        let socket = Socket::new(Domain::IPV4, Type::STREAM, None).unwrap();
        let ip = [127, 2, (index / 250) as u8, (index % 250 + 1) as u8];
        socket.bind(&SocketAddr::from((ip, 0)).into()).unwrap();
        socket.connect(&address.into()).unwrap();
        let mut stream = TcpStream::from(socket);
        stream.set_read_timeout(Some(crate::process::TIMEOUT)).unwrap();
        // Below about 13,000 open files, the node has fewer slots and refuses the last clients.
        stream.read_exact(&mut [0]).and_then(|()| stream.write_all(&input)).ok();
        stream
    }));
    daemon.wait_for_status("clients are connected", |status| status.peer_count > 0);
    let growth = read_peak_rss().saturating_sub(initial_rss);
    assert!(growth <= reserved_bytes, "RSS grew by {growth} bytes, of {reserved_bytes} reserved");
}

/// Bug 8108. The checkpoints take over 7 MB.
#[test]
fn unread_anchor_takes_at_most_an_eighth_of_a_small_budget() {
    let branch = Branch::mine(1).append_empty_blocks(60_000);
    let archive = Archive::start(&branch);
    let mut installation = Installation::new(&branch, &[&archive]);
    installation.config.memory_budget = Some(chainsync::units::ByteSize(16 << 20));
    let daemon = Daemon::start(&installation);
    let status = daemon.wait_for_status("the node is idle", |status| {
        status.downloaded_height == 60_001
            && status.committed_height > 59_000
            && status.buffered_bytes < 4 << 20
    });
    let _unread = send_request(&daemon, "/anchor?interval=1", 200);
    // A reload is applied after the reservation, and so is the status that shows it.
    installation.config.peers.clear();
    daemon.reload(&installation);
    let later = daemon.wait_for_status("the peer is removed", |status| status.peer_count == 0);
    assert!(later.buffered_bytes <= status.buffered_bytes + (2 << 20), "{}", later.buffered_bytes);
}

/// Bug 3708.
#[test]
fn anchor_waits_while_a_long_one_is_unread() {
    let branch = Branch::mine(1).append_empty_blocks(60_000);
    let archive = Archive::start(&branch);
    let mut installation = Installation::new(&branch, &[&archive]);
    installation.config.memory_budget = Some(chainsync::units::ByteSize(128 << 20));
    let daemon = Daemon::start(&installation);
    daemon.wait_for_status("most is committed", |status| status.committed_height > 59_000);
    let unread = send_request(&daemon, "/anchor?interval=1", 200);
    daemon.wait_for_status("the anchor is in the budget", |it| it.buffered_bytes > 128 * 59_000);
    assert_eq!(daemon.get_response("/anchor").status(), 200);
    send_request(&daemon, "/anchor?interval=1", 503);
    drop(unread);
    let document: chainsync::config::AnchorDocument = daemon.get_json("/anchor?interval=1");
    let checkpoints = document.anchor.checkpoints;
    assert!(checkpoints.len() > 59_000);
    assert!(checkpoints.iter().zip(1..).all(|(checkpoint, height)| {
        checkpoint.height == height && checkpoint.hash == branch.format_hash(height)
    }));
}

#[test]
fn file_size_limit_is_a_stall_that_ends_with_the_limit() {
    let branch = Branch::mine(210);
    let (archive, mut installation) = (Archive::start(&branch), Installation::new(&branch, &[]));
    let daemon = Daemon::start(&installation);
    let (pid, original) = (Some(daemon.process.get_pid()), getrlimit(Resource::Fsize));
    prlimit(pid, Resource::Fsize, Rlimit { current: Some(1 << 19), ..original }).unwrap();
    installation.config.peers = vec![archive.get_address()];
    daemon.reload(&installation);
    assert_contains(&daemon.wait_until_stalled("disk_error").stall_reason.unwrap(), &["too large"]);
    prlimit(pid, Resource::Fsize, original).unwrap();
    daemon.wait_for_status("all is committed", |status| status.committed_height == 200);
}

#[test]
#[ignore = "needs root, to run the node as a user to whom the limit applies"]
fn node_reloads_commits_and_serves_while_it_cannot_start_a_thread() {
    const USER_ID: u32 = 54_321;
    let branch = Branch::mine(50);
    let (archive, mut installation) = (Archive::start(&branch), Installation::new(&branch, &[]));
    fs::set_permissions(installation.get_path(""), Permissions::from_mode(0o777)).unwrap();
    // The user may be unable to reach the build directory.
    let program = installation.get_path("chainsync");
    expect_success(Command::new("cp").arg(env!("CARGO_BIN_EXE_chainsync")).arg(&program));
    let mut command = Command::new(program);
    command.env_clear().uid(USER_ID).args(["run", "--config", &installation.write_config()]);
    let daemon = Daemon::start_command(&mut command, &installation);
    let pid = daemon.process.get_pid().as_raw_nonzero().to_string();
    expect_success(Command::new("prlimit").uid(USER_ID).args(["--nproc=1", "--pid", &pid]));
    installation.config.peers = vec![archive.get_address()];
    daemon.reload(&installation);
    daemon.wait_until_synced(40);
    wait_until("the state is saved", || installation.get_path("data/executor.state").exists());
    let body = daemon.get_response("/blocks/5").body_mut().read_to_vec().unwrap();
    assert_eq!(body, branch.get_body(5));
    assert_eq!(daemon.get_response("/metrics").status(), 200);
    daemon.stop();
}
