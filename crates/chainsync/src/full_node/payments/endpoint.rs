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
use hyper::header::{AUTHORIZATION, CONNECTION, CONTENT_TYPE, TRANSFER_ENCODING};
use hyper::server::conn::http1;
use hyper::service::service_fn;
use hyper::{Method, Request, Response, StatusCode};
use hyper_util::client::legacy::connect::HttpConnector;
use hyper_util::client::legacy::{self, Client};
use hyper_util::rt::{TokioExecutor, TokioIo, TokioTimer};
use tokio::net::TcpListener;
use tokio::sync::Semaphore;

use super::SubmissionLock;
use super::calls::PaymentCalls;
use super::log::{Origin, PaymentBatch};
use super::record::Payment;
use super::writer::LogWriter;
use crate::full_node::rpc::RpcClient;

/// The full node's limit.
const MAX_BODY_LENGTH: usize = 32 << 20;
/// Covers the spare capacity of a body's buffer, and the transactions that are decoded from it.
const MEMORY_PER_BODY_BYTE: usize = 4;
const MAX_BUFFER_LENGTH: usize = 16 << 10;
/// The read and write buffers toward the client and the full node.
const CONNECTION_BYTES: usize = 4 * MAX_BUFFER_LENGTH;
/// Longest wait for a request's headers, and again for its body. The full node has the same.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(30);
/// Short, so that the full node does not close a connection just as it is reused.
const POOL_IDLE_TIMEOUT: Duration = Duration::from_secs(2);
const CONNECT_TIMEOUT: Duration = Duration::from_secs(4);
const MEMORY_TIMEOUT: Duration = Duration::from_secs(5);
/// A call that takes longer, as on a lost connection, no longer blocks the replay.
const MAX_LOCK_TIME: Duration = Duration::from_secs(10);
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
    #[error("the full node has not answered: {0}")]
    Upstream(#[from] legacy::Error),
    #[error("a connection has failed: {0}")]
    Body(#[from] hyper::Error),
    #[error("the full node may have the payment, but it is not logged; send it again: {0}")]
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
            Self::Upstream(_) | Self::Body(_) => StatusCode::BAD_GATEWAY,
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

impl AsRef<[u8]> for BufferedBody {
    fn as_ref(&self) -> &[u8] {
        &self.bytes
    }
}

#[derive(Debug)]
pub(super) struct Endpoint {
    client: Client<HttpConnector, Full<Bytes>>,
    /// Fetches the transactions that the full node's wallet has created.
    rpc: Arc<RpcClient>,
    writer: LogWriter,
    submission_lock: Arc<SubmissionLock>,
    budget: Budget,
    headroom: usize,
}

impl Endpoint {
    pub(super) fn new(
        rpc: Arc<RpcClient>,
        writer: LogWriter,
        submission_lock: Arc<SubmissionLock>,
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
        Self { client, rpc, writer, submission_lock, budget, headroom }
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
                        let value = hyper::header::HeaderValue::from_static("close");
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

    /// The result holds its reservation until it is dropped.
    async fn read_body(&self, mut body: Incoming) -> Result<Bytes, ProxyError> {
        let max_length = MAX_BODY_LENGTH.min(self.budget.limit() / 2 / MEMORY_PER_BODY_BYTE);
        let mut buffer = BufferedBody::default();
        while let Some(frame) = body.frame().await {
            let data = frame?.into_data().unwrap_or_default();
            let length = buffer.bytes.len() + data.len();
            if length > max_length {
                return Err(ProxyError::TooLarge(max_length));
            }
            self.reserve_memory(&mut buffer.reservation, length * MEMORY_PER_BODY_BYTE).await?;
            buffer.bytes.extend_from_slice(&data);
        }
        Ok(Bytes::from_owner(buffer))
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
        let body = tokio::time::timeout(REQUEST_TIMEOUT, self.read_body(body));
        let body = body.await.map_err(|_| ProxyError::Timeout)??;
        let calls = PaymentCalls::parse_request(&body)
            .map_err(|error| ProxyError::Malformed(error.to_string()))?;
        let mut request = Request::post(format!("http://{}{path}", self.rpc.address()))
            .body(Full::new(body.clone()))
            .map_err(|error| ProxyError::Malformed(error.to_string()))?;
        for name in [AUTHORIZATION, CONTENT_TYPE] {
            request.headers_mut().extend(head.headers.get(&name).map(|it| (name, it.clone())));
        }
        let guard = match calls.has_raw_transaction() {
            true => Some(self.submission_lock.read().await),
            false => None,
        };
        let mut exchange = std::pin::pin!(self.send_request(request, calls));
        if let Ok(result) = tokio::time::timeout(MAX_LOCK_TIME, &mut exchange).await {
            return result;
        }
        drop(guard);
        exchange.await
    }

    async fn send_request(
        &self,
        request: Request<Full<Bytes>>,
        calls: PaymentCalls,
    ) -> Result<Response<ReplyBody>, ProxyError> {
        let start_sequence = self.writer.get_sequence();
        let (mut head, reply) = self.client.request(request).await?.into_parts();
        for name in [CONNECTION, TRANSFER_ENCODING] {
            head.headers.remove(name);
        }
        if calls.is_empty() || head.status != StatusCode::OK {
            return Ok(Response::from_parts(head, Either::Left(reply)));
        }
        let reply = self.read_body(reply).await;
        let reply = reply.map_err(|error| ProxyError::NotLogged(error.to_string()))?;
        let has_raw_transaction = calls.has_raw_transaction();
        match self.log_payments(calls, &reply, start_sequence).await {
            Err(cause) if has_raw_transaction => return Err(ProxyError::NotLogged(cause)),
            // After an error the client might pay twice. The full node's wallet has its own copy.
            Err(cause) => tracing::warn!("cannot log a payment of the full node's wallet: {cause}"),
            Ok(()) => {}
        }
        Ok(Response::from_parts(head, Either::Right(Full::new(reply))))
    }

    /// Returns once each payment of `calls` that `reply` accepts is durable.
    async fn log_payments(
        &self,
        calls: PaymentCalls,
        reply: &[u8],
        start_sequence: u64,
    ) -> Result<(), String> {
        let mut payments = Vec::new();
        for (id, mut bytes) in calls.parse_reply(reply).map_err(|error| error.to_string())? {
            if bytes.is_none() {
                let rpc = self.rpc.clone();
                // After a failure, the next listing of the mempool has it.
                let fetch = move || rpc.fetch_transaction(&id.to_string()).unwrap_or_default();
                bytes = tokio::task::spawn_blocking(fetch).await.unwrap_or_default();
            }
            payments.extend(bytes.map(|bytes| Payment { id, bytes }));
        }
        let batch = PaymentBatch { origin: Origin::Endpoint, start_sequence, payments };
        self.writer.write_batch(batch).await
    }
}
