//! Accepts HTTP connections, within limits on their number and idle time.

use std::convert::Infallible;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use axum::serve::Listener;
use axum::{Extension, Router};
use hyper::server::conn::http1;
use hyper_util::rt::{TokioIo, TokioTimer};
use hyper_util::service::TowerToHyperService;
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::Semaphore;
use tokio::task::JoinSet;
use tower_layer::Layer;

use super::Api;
use super::events::EVENTS_PATH;
use super::routes::{Endpoints, build_router};

const MAX_BUFFER_LENGTH: usize = 32 * 1024;
/// Longest wait for a request. Above the usual scrape intervals, so that keep-alive works.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(75);
/// Longest wait for a closed receive window, which a slow reader's kernel reopens only in large steps.
const WRITE_TIMEOUT_MS: u32 = 600_000;
/// The same for an event stream, which has few slots and sends little.
const EVENT_WRITE_TIMEOUT_MS: u32 = 15_000;

impl Api {
    /// Serves the API on `listener`. Dropping the future closes every connection.
    pub async fn serve(self, mut listener: TcpListener) -> Infallible {
        let router = build_router(self);
        // Further connections wait in the listen backlog.
        let slots = Arc::new(Semaphore::new(crate::descriptors::count_api_descriptors()));
        let mut connections = JoinSet::new();
        loop {
            let slot = slots.clone().acquire_owned().await;
            let (stream, client_address) = Listener::accept(&mut listener).await;
            let connection = serve_connection(stream, router.clone());
            while connections.try_join_next().is_some() {}
            connections.spawn(async move {
                if let Err(error) = connection.await {
                    tracing::debug!(%client_address, %error, "API connection ended");
                }
                drop(slot);
            });
        }
    }
}

async fn serve_connection(stream: TcpStream, router: Router) -> io::Result<()> {
    let endpoints =
        Endpoints { client_ip: stream.peer_addr()?.ip(), server_ip: stream.local_addr()?.ip() };
    let mut request_prefix = [0; "GET ".len() + EVENTS_PATH.len()];
    tokio::time::timeout(REQUEST_TIMEOUT, stream.peek(&mut request_prefix)).await??;
    let is_subscriber = request_prefix.ends_with(EVENTS_PATH.as_bytes());
    configure_socket(
        &stream,
        if is_subscriber { EVENT_WRITE_TIMEOUT_MS } else { WRITE_TIMEOUT_MS },
    );
    let service = TowerToHyperService::new(Extension(endpoints).layer(router));
    http1::Builder::new()
        .timer(TokioTimer::new())
        .header_read_timeout(REQUEST_TIMEOUT)
        .max_buf_size(MAX_BUFFER_LENGTH)
        // A subscriber that has left would otherwise keep its slot until a write fails.
        .half_close(!is_subscriber)
        .serve_connection(TokioIo::new(stream), service)
        .await
        .map_err(io::Error::other)
}

/// The options only bound delays, so a failure to set them is ignored.
fn configure_socket(stream: &TcpStream, write_timeout_ms: u32) {
    stream.set_nodelay(true).ok();
    rustix::net::sockopt::set_tcp_user_timeout(stream, write_timeout_ms).ok();
}
