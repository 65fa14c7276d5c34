//! Accepts HTTP connections, within limits on their number and idle time.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use axum::Extension;
use axum::serve::Listener;
use hyper::server::conn::http1;
use hyper_util::rt::{TokioIo, TokioTimer};
use hyper_util::service::TowerToHyperService;
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::Semaphore;
use tokio::task::JoinSet;
use tower_layer::Layer;

use super::Api;
use super::routes::build_router;

const MAX_BUFFER_LENGTH: usize = 32 * 1024;
/// Longest wait for a request. Above the usual scrape intervals, so that keep-alive works.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(75);
/// A body holds part of the memory budget until it is sent, so the client must keep reading.
const WRITE_TIMEOUT_MS: u32 = 15_000;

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
            configure_socket(&stream);
            let service = Extension(client_address).layer(router.clone());
            let connection = http1::Builder::new()
                .timer(TokioTimer::new())
                .header_read_timeout(REQUEST_TIMEOUT)
                .max_buf_size(MAX_BUFFER_LENGTH)
                .serve_connection(TokioIo::new(stream), TowerToHyperService::new(service));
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

/// The options only bound delays, so a failure to set them is ignored.
fn configure_socket(stream: &TcpStream) {
    stream.set_nodelay(true).ok();
    rustix::net::sockopt::set_tcp_user_timeout(stream, WRITE_TIMEOUT_MS).ok();
}
