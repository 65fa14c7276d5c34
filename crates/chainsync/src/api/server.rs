//! Accepts HTTP connections, within limits on their number and idle time.

use std::convert::Infallible;
use std::future::{pending, poll_fn};
use std::io;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll};
use std::time::Duration;

use axum::serve::Listener;
use axum::{Extension, Router};
use hyper::body::Incoming;
use hyper::server::conn::http1;
use hyper::service::{Service, service_fn};
use hyper::{Method, Request};
use hyper_util::rt::{TokioIo, TokioTimer};
use hyper_util::service::TowerToHyperService;
use parking_lot::Mutex;
use rustix::net::sockopt::set_tcp_user_timeout;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::{Notify, Semaphore};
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
    // The options only bound delays, so a failure to set them is ignored.
    stream.set_nodelay(true).ok();
    set_tcp_user_timeout(&stream, WRITE_TIMEOUT_MS).ok();
    let (stream, subscribed) = (SharedStream(Mutex::new(stream)), Notify::new());
    let service = TowerToHyperService::new(Extension(endpoints).layer(router));
    let service = service_fn(|request: Request<Incoming>| {
        if request.method() == Method::GET && request.uri().path() == EVENTS_PATH {
            subscribed.notify_one();
        }
        service.call(request)
    });
    let connection = http1::Builder::new()
        .timer(TokioTimer::new())
        .header_read_timeout(REQUEST_TIMEOUT)
        .max_buf_size(MAX_BUFFER_LENGTH)
        .half_close(true)
        .serve_connection(TokioIo::new(&stream), service);
    // A subscriber that has left would otherwise keep its slot until a write fails.
    let subscriber_close = async {
        subscribed.notified().await;
        set_tcp_user_timeout(&*stream.0.lock(), EVENT_WRITE_TIMEOUT_MS).ok();
        stream.wait_for_eof().await
    };
    tokio::select! {
        biased;
        result = connection => result.map_err(io::Error::other),
        result = subscriber_close => result,
    }
}

/// A socket that stays accessible while the HTTP connection uses it in the same task.
struct SharedStream(Mutex<TcpStream>);

impl SharedStream {
    /// Never completes if further input precedes the end.
    async fn wait_for_eof(&self) -> io::Result<()> {
        match poll_fn(|context| self.0.lock().poll_peek(context, &mut ReadBuf::new(&mut [0])))
            .await?
        {
            0 => Ok(()),
            _ => pending().await,
        }
    }
}

impl AsyncRead for &SharedStream {
    fn poll_read(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        Pin::new(&mut *self.0.lock()).poll_read(context, buffer)
    }
}

impl AsyncWrite for &SharedStream {
    fn poll_write(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &[u8],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut *self.0.lock()).poll_write(context, buffer)
    }

    fn poll_write_vectored(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffers: &[io::IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut *self.0.lock()).poll_write_vectored(context, buffers)
    }

    fn is_write_vectored(&self) -> bool {
        self.0.lock().is_write_vectored()
    }

    fn poll_flush(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut *self.0.lock()).poll_flush(context)
    }

    fn poll_shutdown(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut *self.0.lock()).poll_shutdown(context)
    }
}
