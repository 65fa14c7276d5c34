//! Sockets, timers and process lifetime, as the peer and the relay both use them.

use std::io;
use std::net::{IpAddr, SocketAddr};
use std::path::Path;
use std::time::Duration;

use anyhow::Context;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use tokio::net::{TcpListener, TcpSocket, TcpStream};
use tokio::runtime::{Builder, Runtime};

use crate::shaping::{Endpoint, read_clock};

/// How often a process reads its endpoint's run state, while that may still change.
pub(super) const CONTROL_POLL_INTERVAL: Duration = Duration::from_millis(50);
const PARENT_POLL_INTERVAL: Duration = Duration::from_millis(500);
/// Mean time by which a tokio timer fires late, since it rounds up to a millisecond twice.
const TIMER_LATENESS: Duration = Duration::from_millis(1);
pub(super) const LISTEN_BACKLOG: u32 = 1024;

/// Returns the delay to request from a timer so that the mean delay is `latency`.
pub(super) fn compensate_timer(latency: Duration) -> Duration {
    latency.saturating_sub(TIMER_LATENESS)
}

/// Sleeps until [`read_clock`] reaches `deadline`, or forever if there is none.
pub(super) async fn sleep_until(deadline: Option<Duration>) {
    match deadline.map(|deadline| deadline.saturating_sub(read_clock())) {
        Some(Duration::ZERO) => tokio::task::yield_now().await,
        Some(delay) => tokio::time::sleep(delay).await,
        None => std::future::pending().await,
    }
}

/// Maps the result of a non-blocking call to `None` if it would block.
pub(super) fn ignore_would_block<T>(result: io::Result<T>) -> io::Result<Option<T>> {
    match result {
        Err(error) if error.kind() == io::ErrorKind::WouldBlock => Ok(None),
        result => result.map(Some),
    }
}

pub(super) fn open_endpoint(path: &Path) -> anyhow::Result<Endpoint> {
    Endpoint::open(path).with_context(|| format!("cannot open the endpoint {}", path.display()))
}

/// Creates a socket that is bound to `address`.
pub(super) fn bind_socket(address: SocketAddr) -> io::Result<TcpSocket> {
    let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
    socket.set_reuseaddr(address.port() != 0)?;
    socket.set_nodelay(true)?;
    if address.ip().is_loopback() {
        // BBR, a common default, would add its own pacing and probing to the shaped rate.
        // Every user may select Reno; where it is refused, only accuracy suffers.
        rustix::net::sockopt::set_tcp_congestion(&socket, "reno").ok();
    }
    socket.bind(address)?;
    // Connections inherit the option, and without it block the port after the process is killed.
    // Set before binding port 0, it would let two sockets get the same port.
    socket.set_reuseaddr(true)?;
    Ok(socket)
}

/// Creates a socket for a connection from `source_ip`.
pub(super) fn bind_source(source_ip: IpAddr) -> io::Result<TcpSocket> {
    bind_socket(SocketAddr::new(source_ip, 0))
}

pub(super) fn start_listening(socket: TcpSocket) -> io::Result<TcpListener> {
    socket.listen(LISTEN_BACKLOG)
}

/// Accepts the next connection. An error, such as an aborted handshake, only delays it.
pub(super) async fn accept_connection(listener: &TcpListener) -> TcpStream {
    loop {
        match listener.accept().await {
            Ok((stream, _)) => return stream,
            Err(error) => {
                eprintln!("cannot accept a connection: {error}");
                tokio::time::sleep(CONTROL_POLL_INTERVAL).await;
            }
        }
    }
}

/// Raises the open-file limit as far as allowed, and builds a runtime of `thread_count` threads.
pub(super) fn build_runtime(thread_count: usize) -> io::Result<Runtime> {
    let maximum = getrlimit(Resource::Nofile).maximum;
    // With the old limit, the bind or accept that exceeds it reports the error.
    setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum }).ok();
    if thread_count <= 1 {
        Builder::new_current_thread().enable_all().build()
    } else {
        Builder::new_multi_thread().worker_threads(thread_count).enable_all().build()
    }
}

/// Runs `task` until it fails or `parent_process_id` is no longer the parent.
///
/// The parent is polled because `PR_SET_PDEATHSIG` also fires when only the spawning thread ends.
pub(super) async fn run_while_parent_lives(
    parent_process_id: Option<u32>,
    task: impl Future<Output = anyhow::Result<()>>,
) -> anyhow::Result<()> {
    let wait_for_parent_exit = async {
        while parent_process_id == Some(std::os::unix::process::parent_id()) {
            tokio::time::sleep(PARENT_POLL_INTERVAL).await;
        }
    };
    tokio::select! {
        result = task => result,
        () = wait_for_parent_exit, if parent_process_id.is_some() => Ok(()),
    }
}
