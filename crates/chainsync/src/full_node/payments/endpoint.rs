//! The RPC endpoint for wallets: a reverse proxy that logs each accepted payment before it answers.
//!
//! It passes on the client's credentials and never adds the sidecar's, so the full node alone
//! decides who may call what. Only what the full node has accepted reaches the disk.

use std::convert::Infallible;
use std::os::fd::AsRawFd;
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use chainsync_core::{Budget, Reservation};
use http_body_util::{BodyExt, Either, Full};
use hyper::body::Incoming;
use hyper::header::{AUTHORIZATION, CONNECTION, CONTENT_TYPE, HeaderValue, TRANSFER_ENCODING};
use hyper::http::request::Parts;
use hyper::server::conn::http1;
use hyper::service::service_fn;
use hyper::{Method, Request, Response, StatusCode};
use hyper_util::client::legacy::Client;
use hyper_util::client::legacy::connect::HttpConnector;
use hyper_util::rt::{TokioExecutor, TokioIo, TokioTimer};
use tokio::net::TcpListener;
use tokio::sync::Semaphore;

use super::Shared;
use super::arrival::{ArrivalTracker, TrackedReader};
use super::calls::{CallKind, PaymentCalls, build_warmup_reply, is_batch};
use super::mempool_file::SaveQueue;
use super::proxy_error::ProxyError;
use super::writer::LogWriter;
use crate::full_node::rpc::RpcClient;

/// The full node's limit.
const MAX_BODY_LENGTH: usize = 32 << 20;
/// Covers the spare capacity of a body's buffer, the transactions that are decoded from it, and
/// the locks on their inputs.
const MEMORY_PER_BODY_BYTE: usize = 4;
/// Covers the reply to a call that sends a payment, and each error that the endpoint builds.
pub(super) const REPLY_BYTES_PER_CALL: usize = 1024;
const MAX_BUFFER_LENGTH: usize = 16 << 10;
/// The read and write buffers toward the client and the full node.
const CONNECTION_BYTES: usize = 4 * MAX_BUFFER_LENGTH;
/// Longest wait for a request's headers, and again for its body. The full node has the same.
pub(super) const REQUEST_TIMEOUT: Duration = Duration::from_secs(30);
/// Short, so that the full node does not close a connection just as it is reused.
const POOL_IDLE_TIMEOUT: Duration = Duration::from_secs(2);
const CONNECT_TIMEOUT: Duration = Duration::from_secs(4);
/// Between the TCP probes that end a request whose connection to the full node is lost.
const KEEPALIVE_INTERVAL: Duration = Duration::from_secs(5);
const MEMORY_TIMEOUT: Duration = Duration::from_secs(5);
/// Exceeds the number of connections.
pub(super) const WALLET_PERMIT_COUNT: u32 = 1 << 16;
pub(super) const RETRY_DELAY: Duration = Duration::from_millis(20);

type ReplyBody = Either<Incoming, Full<Bytes>>;

#[derive(Default)]
pub(super) struct BufferedBody {
    pub(super) bytes: Vec<u8>,
    pub(super) reservation: Option<Reservation>,
}

impl BufferedBody {
    /// The result holds the reservation until it is dropped.
    fn into_reply(self) -> ReplyBody {
        Either::Right(Full::new(Bytes::from_owner(self)))
    }
}

impl AsRef<[u8]> for BufferedBody {
    fn as_ref(&self) -> &[u8] {
        &self.bytes
    }
}

pub(super) struct Endpoint {
    client: Client<HttpConnector, Full<Bytes>>,
    /// Looks up the transactions that the full node has accepted.
    pub(super) rpc: Arc<RpcClient>,
    pub(super) shared: Arc<Shared>,
    pub(super) writer: LogWriter,
    /// The wallet's payments take one permit, or all for [`PaymentCalls::has_racing_send`].
    pub(super) wallet_permits: Arc<Semaphore>,
    pub(super) save_queue: SaveQueue,
    budget: Budget,
    headroom: usize,
}

impl Endpoint {
    pub(super) fn new(
        shared: Arc<Shared>,
        rpc: Arc<RpcClient>,
        writer: LogWriter,
        (budget, headroom): (Budget, usize),
    ) -> Self {
        let mut connector = HttpConnector::new();
        connector.set_nodelay(true);
        connector.set_connect_timeout(Some(CONNECT_TIMEOUT));
        connector.set_keepalive(Some(KEEPALIVE_INTERVAL));
        connector.set_keepalive_interval(Some(KEEPALIVE_INTERVAL));
        let client = Client::builder(TokioExecutor::new())
            .pool_timer(TokioTimer::new())
            .pool_idle_timeout(POOL_IDLE_TIMEOUT)
            .http1_max_buf_size(MAX_BUFFER_LENGTH)
            .build(connector);
        Self {
            client,
            rpc,
            shared,
            writer,
            wallet_permits: Semaphore::new(WALLET_PERMIT_COUNT as usize).into(),
            save_queue: SaveQueue::default(),
            budget,
            headroom,
        }
    }

    pub(super) async fn serve_clients(self: Arc<Self>, listener: TcpListener) {
        // Further connections wait in the listen backlog.
        let slots = Arc::new(Semaphore::new(crate::descriptors::count_wallet_connections()));
        while let Ok(slot) = slots.clone().acquire_owned().await {
            let mut reservation = None;
            while self.reserve_memory(&mut reservation, CONNECTION_BYTES).await.is_err() {}
            let Ok((mut stream, client_address)) = listener.accept().await else {
                tokio::time::sleep(RETRY_DELAY).await;
                continue;
            };
            stream.set_nodelay(true).ok();
            let (endpoint, slots) = (self.clone(), slots.clone());
            tokio::spawn(async move {
                let tracker = ArrivalTracker::new(stream.as_raw_fd());
                let (reader, writer) = stream.split();
                let io = tokio::io::join(TrackedReader { reader, tracker: &tracker }, writer);
                let service = service_fn(|request| async {
                    let result = endpoint.forward_request(request, &tracker).await;
                    let mut response = result.unwrap_or_else(|error| {
                        error.into_response().map(|text| Either::Right(text.into()))
                    });
                    if slots.available_permits() == 0 {
                        let value = HeaderValue::from_static("close");
                        response.headers_mut().insert(CONNECTION, value);
                    }
                    Ok::<_, Infallible>(response)
                });
                let connection = http1::Builder::new()
                    // A request also outlives a client that closes, so its payment is always logged.
                    .half_close(true)
                    .timer(TokioTimer::new())
                    .header_read_timeout(REQUEST_TIMEOUT)
                    .max_buf_size(MAX_BUFFER_LENGTH)
                    .title_case_headers(true)
                    .serve_connection(TokioIo::new(io), service);
                if let Err(error) = connection.await {
                    tracing::debug!(%client_address, %error, "wallet connection ended");
                }
                drop((stream, slot, reservation));
            });
        }
    }

    pub(super) async fn reserve_memory(
        &self,
        reservation: &mut Option<Reservation>,
        bytes: usize,
    ) -> Result<(), ProxyError> {
        let start = Instant::now();
        while !self.budget.try_resize(reservation, bytes, self.headroom) {
            if start.elapsed() > MEMORY_TIMEOUT {
                return Err(ProxyError::NoMemory);
            }
            tokio::time::sleep(RETRY_DELAY).await;
        }
        Ok(())
    }

    /// Appends `body` to `buffer`, whose reservation is at least `min_bytes`.
    pub(super) async fn read_body(
        &self,
        mut body: Incoming,
        buffer: &mut BufferedBody,
        min_bytes: usize,
    ) -> Result<(), ProxyError> {
        let max_length = MAX_BODY_LENGTH.min(self.budget.limit() / 2 / MEMORY_PER_BODY_BYTE);
        while let Some(frame) = body.frame().await {
            let data = frame?.into_data().unwrap_or_default();
            let length = buffer.bytes.len() + data.len();
            if length > max_length {
                return Err(ProxyError::TooLarge(max_length));
            }
            self.reserve_memory(
                &mut buffer.reservation,
                min_bytes.max(length * MEMORY_PER_BODY_BYTE),
            )
            .await?;
            buffer.bytes.extend_from_slice(&data);
        }
        Ok(())
    }

    async fn forward_request(
        &self,
        request: Request<Incoming>,
        tracker: &ArrivalTracker,
    ) -> Result<Response<ReplyBody>, ProxyError> {
        let (head, body) = request.into_parts();
        let path = head.uri.path();
        if head.method != Method::POST || !(path == "/" || path.starts_with("/wallet/")) {
            return Err(ProxyError::NotFound);
        }
        let mut buffer = BufferedBody::default();
        let result = tokio::time::timeout(REQUEST_TIMEOUT, self.read_body(body, &mut buffer, 0));
        result.await.map_err(|_| ProxyError::Timeout)??;
        let arrival_time = tracker.take_arrival_time();
        let body = Bytes::from_owner(buffer);
        let calls = Arc::new(PaymentCalls::parse_request(&body).map_err(ProxyError::malformed)?);
        let reply_bytes = calls.call_count() * REPLY_BYTES_PER_CALL;
        // Other replies need no inspection, and may be long.
        let result = if calls.kinds().values().all(|kind| *kind == CallKind::Listing) {
            self.stream_reply(&head, body.clone(), calls).await
        } else {
            let result = self.submit_calls(&head, body.clone(), calls, arrival_time).await;
            result.map(|response| response.map(BufferedBody::into_reply))
        };
        let Err(ProxyError::Unavailable(text)) = result else { return result };
        // Clients such as `bitcoin-cli -rpcwait` repeat a call that gets this reply.
        let mut reply = BufferedBody::default();
        self.reserve_memory(&mut reply.reservation, reply_bytes).await?;
        reply.bytes = build_warmup_reply(&body, &text).map_err(ProxyError::malformed)?;
        Ok(build_json_response(reply, is_batch(&body)).map(BufferedBody::into_reply))
    }

    async fn stream_reply(
        &self,
        head: &Parts,
        body: Bytes,
        calls: Arc<PaymentCalls>,
    ) -> Result<Response<ReplyBody>, ProxyError> {
        if !calls.kinds().is_empty() {
            self.admit_calls(&calls, &Default::default()).await?;
        }
        Ok(self.send_request(head, body).await?.map(Either::Left))
    }

    /// Sends `body` to the full node, with the path and the credentials of the client's `head`.
    pub(super) async fn send_request(
        &self,
        head: &Parts,
        body: Bytes,
    ) -> Result<Response<Incoming>, ProxyError> {
        let address = self.rpc.address();
        let request = Request::post(format!("http://{address}{}", head.uri.path()));
        let mut request = request.body(Full::new(body)).map_err(ProxyError::malformed)?;
        for name in [AUTHORIZATION, CONTENT_TYPE] {
            request.headers_mut().extend(head.headers.get(&name).map(|it| (name, it.clone())));
        }
        let mut response =
            self.client.request(request).await.map_err(|error| match error.is_connect() {
                true => ProxyError::unreachable(address),
                false => ProxyError::no_reply(error),
            })?;
        for name in [CONNECTION, TRANSFER_ENCODING] {
            response.headers_mut().remove(name);
        }
        Ok(response)
    }
}

/// `body` answers a batch, or else is one error. A full node sends those with the same statuses.
pub(super) fn build_json_response(body: BufferedBody, is_batch: bool) -> Response<BufferedBody> {
    let mut response = Response::new(body);
    response.headers_mut().insert(CONTENT_TYPE, HeaderValue::from_static("application/json"));
    if !is_batch {
        *response.status_mut() = StatusCode::INTERNAL_SERVER_ERROR;
    }
    response
}

pub(super) async fn run_blocking<T: Send + 'static>(
    task: impl FnOnce() -> T + Send + 'static,
) -> T {
    match tokio::task::spawn_blocking(task).await {
        Ok(result) => result,
        Err(error) if error.is_panic() => std::panic::resume_unwind(error.into_panic()),
        // The runtime is stopping, and drops the caller.
        Err(_) => std::future::pending().await,
    }
}
