//! Shapes the connections between nodes, by forwarding them.

use std::collections::BTreeMap;
use std::io;
use std::net::SocketAddr;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use anyhow::Context;
use rustix::net::{Shutdown, shutdown};
use tokio::net::{TcpListener, TcpSocket, TcpStream};
use tokio::task::JoinSet;

use super::spec::{RelaySpec, RouteSpec};
use super::system::{
    accept_connection, bind_socket, bind_source, build_runtime, compensate_timer,
    ignore_would_block, open_endpoint, run_while_parent_lives, sleep_until, start_listening,
};
use crate::shaping::{Allowance, DelayLine, Endpoint, Flow, read_clock};

/// Size of each kernel buffer. Less than two loopback segments would stall TCP; more would hide
/// the link's backpressure from the sending node.
const SOCKET_BUFFER_LENGTH: u32 = 128 * 1024;
const MAX_READ_LENGTH: usize = 120 * 1024;
/// Most bytes in transit in one direction: 5 Gbit/s at a round trip of 100 ms.
const MAX_TRANSIT_LENGTH: usize = 64 << 20;
/// A wait this short is the turnover of a small socket buffer, not an idle link.
const MAX_REFILL_TIME: Duration = Duration::from_millis(1);
const ROUTES_PER_THREAD: usize = 64;

#[derive(Debug)]
struct Route {
    spec: RouteSpec,
    client: Endpoint,
    server: Endpoint,
    site_links: [Option<Endpoint>; 2],
}

/// Forwards the routes of a [`RelaySpec`].
#[derive(Debug)]
pub struct Relay {
    routes: Vec<(Route, TcpSocket)>,
    ready_endpoint: Option<Endpoint>,
}

fn limit_buffers(socket: TcpSocket) -> io::Result<TcpSocket> {
    socket.set_recv_buffer_size(SOCKET_BUFFER_LENGTH)?;
    socket.set_send_buffer_size(SOCKET_BUFFER_LENGTH)?;
    Ok(socket)
}

impl Relay {
    /// Binds every route of `spec`, then forwards until its parent process exits.
    pub fn run(spec: &RelaySpec) -> anyhow::Result<()> {
        let core_count = std::thread::available_parallelism()?.get();
        let thread_count = spec.routes.len().div_ceil(ROUTES_PER_THREAD).min(core_count);
        let runtime = build_runtime(thread_count)?;
        runtime.block_on(run_while_parent_lives(spec.parent_process_id, Self::bind(spec)?.serve()))
    }

    /// Opens the endpoints of `spec` and binds its routes.
    pub fn bind<'a>(spec: &'a RelaySpec) -> anyhow::Result<Self> {
        let mut endpoints = BTreeMap::<_, Endpoint>::new();
        let mut open_once = |path: &'a Path| -> anyhow::Result<Endpoint> {
            if !endpoints.contains_key(path) {
                endpoints.insert(path, open_endpoint(path)?);
            }
            Ok(endpoints[path].clone())
        };
        let mut routes = Vec::new();
        for route in &spec.routes {
            let socket = (bind_socket(route.listen_address).and_then(limit_buffers))
                .with_context(|| format!("cannot bind {}", route.listen_address))?;
            let (client, server) =
                (open_once(&route.client_endpoint)?, open_once(&route.server_endpoint)?);
            let site_links = match &route.site_links {
                Some([up, down]) => [Some(open_once(up)?), Some(open_once(down)?)],
                None => [None, None],
            };
            routes.push((Route { spec: route.clone(), client, server, site_links }, socket));
        }
        let ready_endpoint = spec.ready_endpoint.as_deref().map(open_once).transpose()?;
        Ok(Self { routes, ready_endpoint })
    }

    /// Returns the bound address of each route.
    pub fn get_addresses(&self) -> io::Result<Vec<SocketAddr>> {
        self.routes.iter().map(|(_, socket)| socket.local_addr()).collect()
    }

    /// Forwards until the future is dropped.
    pub async fn serve(self) -> anyhow::Result<()> {
        let mut tasks = JoinSet::new();
        for (index, (route, socket)) in self.routes.into_iter().enumerate() {
            let listener = start_listening(socket)
                .with_context(|| format!("cannot listen on {}", route.spec.listen_address))?;
            tasks.spawn(accept_connections(Arc::new(route), index, listener));
        }
        if let Some(endpoint) = self.ready_endpoint {
            endpoint.mark_ready();
        }
        std::future::pending().await
    }
}

async fn accept_connections(route: Arc<Route>, index: usize, listener: TcpListener) {
    loop {
        let client = accept_connection(&listener).await;
        let route = Arc::clone(&route);
        tokio::spawn(async move {
            // Only a peer's endpoint has counters.
            let counters = route.server.counters().get(index);
            if let Some(counters) = counters {
                counters.accept_count.fetch_add(1, Relaxed);
                counters.open_connection_count.fetch_add(1, Relaxed);
            } else {
                route.client.record_dial();
            }
            // An error closes both sockets, which is how the nodes learn of it.
            relay_connection(Arc::clone(&route), client).await.ok();
            counters.inspect(|counters| counters.record_close());
        });
    }
}

async fn relay_connection(route: Arc<Route>, client: TcpStream) -> io::Result<()> {
    let Route { spec, client: client_endpoint, server: server_endpoint, site_links } = &*route;
    // One round trip is the TCP handshake, which loopback has completed at once.
    let delay = compensate_timer(spec.latency.0);
    tokio::time::sleep(delay).await;
    let mut upstream = Flow::new(client_endpoint.clone(), server_endpoint.clone(), read_clock())
        .with_site_link(site_links[0].clone());
    let mut downstream = Flow::new(server_endpoint.clone(), client_endpoint.clone(), read_clock())
        .with_site_link(site_links[1].clone());
    upstream.limit_window(spec.latency.0, 1);
    downstream.limit_window(spec.latency.0, 1);
    upstream.wait_until_reachable().await;
    let server = limit_buffers(bind_source(spec.client_ip)?)?.connect(spec.server_address).await?;
    // One direction has the whole delay, since half of 2 ms is below the timer's resolution.
    tokio::try_join!(
        forward_bytes(&client, &server, upstream, Duration::ZERO),
        forward_bytes(&server, &client, downstream, delay)
    )?;
    Ok(())
}

/// Copies `source` to `destination` until it ends. Reading is paced and writing is delayed.
async fn forward_bytes(
    source: &TcpStream,
    destination: &TcpStream,
    mut flow: Flow,
    delay: Duration,
) -> io::Result<()> {
    let mut delay_line = DelayLine::new(delay);
    let (mut is_backlogged, mut now) = (false, Duration::ZERO);
    loop {
        flow.wait_until_reachable().await;
        let previous_time = std::mem::replace(&mut now, read_clock());
        if !is_backlogged && now - previous_time > MAX_REFILL_TIME {
            flow.mark_idle_until(now);
        }
        let mut is_destination_full = false;
        while !is_destination_full && let Some(chunk) = delay_line.peek_chunk(now) {
            if chunk.is_empty() {
                return Ok(shutdown(destination, Shutdown::Write)?);
            }
            match ignore_would_block(destination.try_write(chunk))? {
                Some(length) => delay_line.consume_bytes(length),
                None => is_destination_full = true,
            }
        }
        let is_reading = !is_destination_full && delay_line.has_room(MAX_TRANSIT_LENGTH);
        let read_deadline = match flow.get_allowance(now) {
            _ if !is_reading => None,
            Allowance::WaitUntil(time) => Some(time),
            Allowance::Send(max_length) => {
                let mut chunk = Vec::with_capacity(max_length.min(MAX_READ_LENGTH));
                // A reset ends the stream like a close, behind the bytes in transit.
                ignore_would_block(source.try_read_buf(&mut chunk)).unwrap_or(Some(0)).map(
                    |length| {
                        flow.record_sent(length, now);
                        chunk.shrink_to_fit();
                        delay_line.push_chunk(now, chunk.into());
                        now
                    },
                )
            }
        };
        is_backlogged = read_deadline.is_some();
        let write_deadline = delay_line.next_deadline().filter(|_| !is_destination_full);
        tokio::select! {
            result = source.readable(), if is_reading && !is_backlogged => result?,
            result = destination.writable(), if is_destination_full => result?,
            () = sleep_until(read_deadline.into_iter().chain(write_deadline).min()) => {}
        }
    }
}
