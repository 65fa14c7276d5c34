//! The RPC endpoint for wallets: a reverse proxy that logs each accepted payment before it answers.
//!
//! It passes on the client's credentials and never adds the sidecar's, so the full node alone
//! decides who may call what. Only what the full node has accepted reaches the disk.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use chainsync_core::{Budget, Reservation};
use http_body_util::{BodyExt, Either, Full};
use hyper::body::Incoming;
use hyper::header::{
    AUTHORIZATION, CONNECTION, CONTENT_LENGTH, CONTENT_TYPE, HeaderValue, TRANSFER_ENCODING,
};
use hyper::server::conn::http1;
use hyper::service::service_fn;
use hyper::{Method, Request, Response, StatusCode};
use hyper_util::client::legacy::Client;
use hyper_util::client::legacy::connect::HttpConnector;
use hyper_util::rt::{TokioExecutor, TokioIo, TokioTimer};
use tokio::net::TcpListener;
use tokio::sync::Semaphore;

use super::LogView;
use super::ancestors::{AncestorLogger, PreparedPayments};
use super::calls::{AcceptedPayment, PaymentCalls, build_warmup_reply, is_batch};
use super::input_locks::InputLocks;
use super::log::{Origin, PaymentBatch};
use super::writer::LogWriter;
use crate::full_node::rpc::RpcClient;

/// The full node's limit.
const MAX_BODY_LENGTH: usize = 32 << 20;
/// Covers the spare capacity of a body's buffer, the transactions that are decoded from it, and
/// the locks on their inputs.
const MEMORY_PER_BODY_BYTE: usize = 4;
/// Covers the reply to a call that sends a payment, and each error that the endpoint builds.
const REPLY_BYTES_PER_CALL: usize = 1024;
const MAX_BUFFER_LENGTH: usize = 16 << 10;
/// The read and write buffers toward the client and the full node.
const CONNECTION_BYTES: usize = 4 * MAX_BUFFER_LENGTH;
/// Longest wait for a request's headers, and again for its body. The full node has the same.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(30);
/// Short, so that the full node does not close a connection just as it is reused.
const POOL_IDLE_TIMEOUT: Duration = Duration::from_secs(2);
const CONNECT_TIMEOUT: Duration = Duration::from_secs(4);
const MEMORY_TIMEOUT: Duration = Duration::from_secs(5);
const RETRY_DELAY: Duration = Duration::from_millis(20);

type ReplyBody = Either<Incoming, Full<Bytes>>;

/// Why a client gets no reply of the full node.
#[derive(Debug, thiserror::Error)]
enum ProxyError {
    #[error("only POST requests for / and /wallet/NAME are passed to the full node")]
    NotFound,
    #[error("the request is no JSON-RPC call or batch: {0}")]
    Malformed(String),
    #[error("the body exceeds {0} bytes, the limit of the full node or of memory_budget")]
    TooLarge(usize),
    #[error("the request's body has not arrived within {REQUEST_TIMEOUT:?}")]
    Timeout,
    #[error("memory_budget has no room for the body; try again")]
    NoMemory,
    #[error("the full node may have run each call, but there is no usable reply: {0}")]
    NoReply(String),
    #[error("a connection has failed: {0}")]
    Body(#[from] hyper::Error),
    #[error(
        "the full node may have the payment, but it is not logged; send the same transaction again: {0}"
    )]
    NotLogged(String),
}

impl ProxyError {
    /// The body is no JSON-RPC error, which a client would take for the payment's rejection.
    fn into_response(self) -> Response<ReplyBody> {
        let mut response = Response::new(Either::Right(format!("chainsync: {self}\n").into()));
        *response.status_mut() = match self {
            Self::NotFound => StatusCode::NOT_FOUND,
            Self::Malformed(_) => StatusCode::BAD_REQUEST,
            Self::TooLarge(_) => StatusCode::PAYLOAD_TOO_LARGE,
            Self::Timeout => StatusCode::REQUEST_TIMEOUT,
            Self::NoReply(_) | Self::Body(_) => StatusCode::BAD_GATEWAY,
            Self::NoMemory | Self::NotLogged(_) => StatusCode::SERVICE_UNAVAILABLE,
        };
        response
    }
}

#[derive(Default)]
struct BufferedBody {
    bytes: Vec<u8>,
    reservation: Option<Reservation>,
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
    rpc: Arc<RpcClient>,
    log: LogView,
    writer: LogWriter,
    ancestors: Arc<AncestorLogger>,
    input_locks: Arc<InputLocks>,
    budget: Budget,
    headroom: usize,
}

impl Endpoint {
    pub(super) fn new(
        rpc: Arc<RpcClient>,
        (log, writer, ancestors): (LogView, LogWriter, AncestorLogger),
        input_locks: Arc<InputLocks>,
        (budget, headroom): (Budget, usize),
    ) -> Self {
        let mut connector = HttpConnector::new();
        connector.set_nodelay(true);
        connector.set_connect_timeout(Some(CONNECT_TIMEOUT));
        let client = Client::builder(TokioExecutor::new())
            .pool_timer(TokioTimer::new())
            .pool_idle_timeout(POOL_IDLE_TIMEOUT)
            .http1_max_buf_size(MAX_BUFFER_LENGTH)
            .build(connector);
        Self {
            client,
            rpc,
            log,
            writer,
            ancestors: Arc::new(ancestors),
            input_locks,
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
            let Ok((stream, client_address)) = listener.accept().await else {
                tokio::time::sleep(RETRY_DELAY).await;
                continue;
            };
            stream.set_nodelay(true).ok();
            let (endpoint, slots) = (self.clone(), slots.clone());
            tokio::spawn(async move {
                let service = service_fn(|request| async {
                    let result = endpoint.forward_request(request).await;
                    let mut response = result.unwrap_or_else(ProxyError::into_response);
                    if slots.available_permits() == 0 {
                        let value = HeaderValue::from_static("close");
                        response.headers_mut().insert(CONNECTION, value);
                    }
                    Ok::<_, Infallible>(response)
                });
                let connection = http1::Builder::new()
                    .timer(TokioTimer::new())
                    .header_read_timeout(REQUEST_TIMEOUT)
                    .max_buf_size(MAX_BUFFER_LENGTH)
                    .title_case_headers(true)
                    .serve_connection(TokioIo::new(stream), service);
                if let Err(error) = connection.await {
                    tracing::debug!(%client_address, %error, "wallet connection ended");
                }
                drop((slot, reservation));
            });
        }
    }

    async fn reserve_memory(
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
    async fn read_body(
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
    ) -> Result<Response<ReplyBody>, ProxyError> {
        let (head, body) = request.into_parts();
        let path = head.uri.path();
        if head.method != Method::POST || !(path == "/" || path.starts_with("/wallet/")) {
            return Err(ProxyError::NotFound);
        }
        let mut buffer = BufferedBody::default();
        let result = tokio::time::timeout(REQUEST_TIMEOUT, self.read_body(body, &mut buffer, 0));
        result.await.map_err(|_| ProxyError::Timeout)??;
        let body = Bytes::from_owner(buffer);
        let calls = PaymentCalls::parse_request(&body)
            .map_err(|error| ProxyError::Malformed(error.to_string()))?;
        let mut request = Request::post(format!("http://{}{path}", self.rpc.address()))
            .body(Full::new(body.clone()))
            .map_err(|error| ProxyError::Malformed(error.to_string()))?;
        for name in [AUTHORIZATION, CONTENT_TYPE] {
            request.headers_mut().extend(head.headers.get(&name).map(|it| (name, it.clone())));
        }
        let _input_guard = self.input_locks.lock_inputs(calls.list_inputs()).await;
        self.send_request(request, &body, calls).await
    }

    /// Once the full node has run a call that is not idempotent, its result must reach the client,
    /// which would otherwise repeat it.
    async fn send_request(
        &self,
        request: Request<Full<Bytes>>,
        request_body: &[u8],
        mut calls: PaymentCalls,
    ) -> Result<Response<ReplyBody>, ProxyError> {
        let (mut reply, reply_bytes) =
            (BufferedBody::default(), calls.call_count() * REPLY_BYTES_PER_CALL);
        if !calls.is_empty() {
            self.reserve_memory(&mut reply.reservation, reply_bytes).await?;
        }
        let start_sequence = self.writer.get_sequence();
        let (mut head, body) = match self.client.request(request).await {
            Err(error) if error.is_connect() => {
                self.reserve_memory(&mut reply.reservation, reply_bytes).await?;
                return self.build_warmup_response(request_body, reply);
            }
            result => result.map_err(|error| ProxyError::NoReply(error.to_string()))?.into_parts(),
        };
        for name in [CONNECTION, TRANSFER_ENCODING] {
            head.headers.remove(name);
        }
        if calls.is_empty() || head.status != StatusCode::OK {
            return Ok(Response::from_parts(head, Either::Left(body)));
        }
        let result = self.read_body(body, &mut reply, reply_bytes).await;
        result.map_err(|error| ProxyError::NoReply(error.to_string()))?;
        let convert_error = |error: serde_json::Error| ProxyError::NoReply(error.to_string());
        let payments = match calls.parse_reply(&reply.bytes) {
            Err(error) if calls.has_raw_transaction() => return Err(convert_error(error)),
            result => result.unwrap_or_default(),
        };
        if let Err(cause) = self.log_payments(payments, start_sequence).await {
            let error = ProxyError::NotLogged(cause);
            if calls.is_idempotent() {
                return Err(error);
            }
            // The full node's wallet has its own copy of what it sends.
            tracing::warn!(%error, "cannot log the payments of a request");
            let result = calls.withhold_acknowledgments(&reply.bytes, &error.to_string());
            reply.bytes = result.map_err(convert_error)?;
            head.headers.remove(CONTENT_LENGTH);
        }
        Ok(Response::from_parts(head, reply.into_reply()))
    }

    /// Clients such as `bitcoin-cli -rpcwait` repeat a call that gets this reply.
    fn build_warmup_response(
        &self,
        request_body: &[u8],
        mut reply: BufferedBody,
    ) -> Result<Response<ReplyBody>, ProxyError> {
        let text = format!("cannot connect to the full node at {}", self.rpc.address());
        reply.bytes = build_warmup_reply(request_body, &text)
            .map_err(|error| ProxyError::Malformed(error.to_string()))?;
        let mut response = Response::new(reply.into_reply());
        response.headers_mut().insert(CONTENT_TYPE, HeaderValue::from_static("application/json"));
        if !is_batch(request_body) {
            *response.status_mut() = StatusCode::INTERNAL_SERVER_ERROR;
        }
        Ok(response)
    }

    /// Returns once each of `accepted` meets the invariant of [`super::ancestors`], or is replaced.
    async fn log_payments(
        &self,
        accepted: Vec<AcceptedPayment>,
        start_sequence: u64,
    ) -> Result<(), String> {
        let (rpc, ancestors, log) = (self.rpc.clone(), self.ancestors.clone(), self.log.clone());
        let result = run_blocking(move || ancestors.prepare_payments(&rpc, &accepted));
        let PreparedPayments { payments, missing_ids } =
            result.await?.map_err(|error| error.to_string())?;
        let batch = PaymentBatch { origin: Origin::Endpoint, start_sequence, payments };
        self.writer.write_batch(batch).await?;
        if missing_ids.is_empty() {
            return Ok(());
        }
        let find_lost = move || missing_ids.into_iter().find(|id| !log.is_replaced(id));
        let lost_id = run_blocking(find_lost).await?;
        lost_id.map_or(Ok(()), |id| Err(format!("{id} has left the mempool")))
    }
}

async fn run_blocking<T: Send + 'static>(
    task: impl FnOnce() -> T + Send + 'static,
) -> Result<T, String> {
    tokio::task::spawn_blocking(task).await.map_err(|error| error.to_string())
}
