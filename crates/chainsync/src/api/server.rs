//! Accepts HTTP connections, within limits on their number and idle time.

use std::convert::Infallible;
use std::future::pending;
use std::io;
use std::sync::{Arc, OnceLock, Weak};
use std::time::Duration;

use axum::serve::Listener;
use axum::{Extension, Router};
use hyper::Request;
use hyper::body::Incoming;
use hyper::header::{CONNECTION, HeaderValue};
use hyper::server::conn::http1;
use hyper::service::{Service, service_fn};
use hyper_util::rt::{TokioIo, TokioTimer};
use hyper_util::service::TowerToHyperService;
use rustls::server::Acceptor;
use tokio::net::TcpListener;
use tokio::sync::{Semaphore, watch};
use tokio::task::JoinSet;
use tokio_rustls::LazyConfigAcceptor;
use tower_layer::Layer;

use super::admission::{BudgetShare, Connection, Endpoints, Stage, evict_connection};
use super::routes::{build_probe_router, build_router};
use super::socket::{SharedStream, SharedTlsStream};
use super::unread_replies::UnreadReplies;
use super::{Access, Api};
use crate::descriptors::count_probe_descriptors;

pub(super) const MAX_BUFFER_LENGTH: usize = 16 * 1024;
/// Longest wait for a request. Above the usual scrape intervals, so that keep-alive works.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(75);
/// Longest wait for a closed receive window, which a slow reader's kernel reopens only in large steps.
pub(super) const WRITE_TIMEOUT: Duration = Duration::from_secs(600);

impl Api {
    /// Serves the API on `listener`. Dropping the future closes every connection.
    pub async fn serve(self, listener: TcpListener) -> Infallible {
        self.serve_with_routes(listener, Router::new()).await
    }

    /// The same with `other_routes`, which get the same check of permissions.
    pub(crate) async fn serve_with_routes(
        self,
        listener: TcpListener,
        other_routes: Router<Self>,
    ) -> Infallible {
        let router = build_router(self.clone(), other_routes);
        let (access, limits) = (
            self.access.subscribe(),
            (self.connection_limit, self.unsent_share, self.unread_replies),
        );
        tokio::select! {
            never = accept_connections(listener, router, limits, access) => never,
            never = self.delays.observe_node(&self.node) => never,
        }
    }

    /// Serves only `/healthz`, `/readyz` and `/metrics`, over plain HTTP and without a token.
    pub async fn serve_probes(self, listener: TcpListener) -> Infallible {
        let limits =
            (count_probe_descriptors(), self.unsent_share.clone(), self.unread_replies.clone());
        let router = build_probe_router().with_state(self);
        let access = watch::Sender::default().subscribe();
        accept_connections(listener, router, limits, access).await
    }
}

async fn accept_connections(
    mut listener: TcpListener,
    router: Router,
    (limit, unsent_share, unread_replies): (usize, BudgetShare, UnreadReplies),
    access: watch::Receiver<Access>,
) -> Infallible {
    // The last descriptor is for the accepted socket that waits for an eviction.
    let descriptors = Arc::new(Semaphore::new(limit - 1));
    let (mut tasks, mut connections) = (JoinSet::new(), Vec::<Weak<Connection>>::new());
    loop {
        let (stream, client_address) = Listener::accept(&mut listener).await;
        let Ok(server_address) = stream.local_addr() else { continue };
        // The option only bounds delays, so a failure to set it is ignored.
        stream.set_nodelay(true).ok();
        let Ok(stream) = SharedStream::new(stream, unsent_share.clone()) else { continue };
        while tasks.try_join_next().is_some() {}
        connections.retain(|connection| connection.strong_count() > 0);
        if descriptors.available_permits() == 0 {
            evict_connection(&connections);
        }
        let descriptor = descriptors.clone().acquire_owned().await;
        let descriptor = descriptor.expect("the semaphore is never closed");
        let endpoints = Endpoints { client: client_address, server: server_address };
        let connection = Connection::new(endpoints, descriptor);
        connections.push(Arc::downgrade(&connection));
        let descriptors = descriptors.clone();
        // An eviction can cross the client's next request, but an announced close cannot.
        let allows_keep_alive = move || descriptors.available_permits() >= limit / 4;
        let task = serve_connection(
            stream,
            access.clone(),
            router.clone(),
            connection,
            unread_replies.clone(),
            allows_keep_alive,
        );
        tasks.spawn(async move {
            if let Err(error) = task.await {
                tracing::debug!(%client_address, %error, "API connection ended");
            }
        });
    }
}

async fn serve_connection(
    stream: SharedStream,
    mut access: watch::Receiver<Access>,
    router: Router,
    connection: Arc<Connection>,
    unread_replies: UnreadReplies,
    allows_keep_alive: impl Fn() -> bool,
) -> io::Result<()> {
    stream.set_write_timeout(WRITE_TIMEOUT);
    let service = TowerToHyperService::new(Extension(connection.clone()).layer(router));
    let service = service_fn(|request: Request<Incoming>| {
        connection.record_use();
        connection.subscription.send_if_modified(|timeout| timeout.take().is_some());
        let response = service.call(request);
        async {
            let Ok(mut response) = response.await;
            if !allows_keep_alive() {
                response.headers_mut().insert(CONNECTION, HeaderValue::from_static("close"));
            }
            unread_replies.track_response(&connection, response).await
        }
    });
    let tls = access.borrow_and_update().tls.clone();
    let tls_stream = OnceLock::new();
    let mut builder = http1::Builder::new();
    builder
        .timer(TokioTimer::new())
        .header_read_timeout(REQUEST_TIMEOUT)
        .max_buf_size(MAX_BUFFER_LENGTH)
        .half_close(true);
    let requests = async {
        let result = match tls {
            Some(config) => {
                let handshake = async {
                    let hello = LazyConfigAcceptor::new(Acceptor::default(), &stream).await?;
                    connection.set_stage(Stage::Negotiating);
                    hello.into_stream(config).await
                };
                let stream = tokio::time::timeout(REQUEST_TIMEOUT, handshake).await??;
                let stream = tls_stream.get_or_init(|| SharedTlsStream::new(stream));
                builder.serve_connection(TokioIo::new(stream), service).await
            }
            None => builder.serve_connection(TokioIo::new(&stream), service).await,
        };
        stream.wait_until_drained().await?;
        result.map_err(io::Error::other)
    };
    let revocation = async {
        while access.changed().await.is_ok() {
            if let Stage::Reading { token } = connection.get_stage()
                && access.borrow().find_permission(token).is_none()
            {
                return Err(io::Error::other("its token was removed"));
            }
        }
        pending().await
    };
    tokio::select! {
        biased;
        result = requests => result,
        result = wait_for_subscriber_close(&connection, &stream, &tls_stream) => result,
        result = revocation => result,
        Err(error) = stream.run_ticks() => Err(error),
        () = connection.eviction.notified() => Err(io::Error::other("evicted by a new connection")),
    }
}

/// A subscriber that has left would otherwise keep its slot until a write fails.
async fn wait_for_subscriber_close(
    connection: &Connection,
    stream: &SharedStream,
    tls_stream: &OnceLock<SharedTlsStream<'_>>,
) -> io::Result<()> {
    let mut subscription = connection.subscription.subscribe();
    loop {
        let timeout = subscription.wait_for(Option::is_some).await.ok().and_then(|it| *it);
        stream.set_write_timeout(timeout.unwrap_or(WRITE_TIMEOUT));
        let wait_for_eof = async {
            match tls_stream.get() {
                Some(stream) => stream.wait_for_eof().await,
                None => stream.wait_for_eof().await,
            }
        };
        tokio::select! {
            biased;
            _ = subscription.changed() => stream.set_write_timeout(WRITE_TIMEOUT),
            result = wait_for_eof => return result,
        }
    }
}
