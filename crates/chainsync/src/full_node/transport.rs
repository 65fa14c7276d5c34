//! Carries RPC calls over HTTP, and tells a lost call from a slow one.
//!
//! No timeout can: a flush blocks a call for minutes, and calls that were given up would occupy the
//! full node's RPC threads. So while a call is unanswered, the full node is asked on a new
//! connection whether it is running that method. All of that happens on the caller's thread, so a
//! call needs no new thread, and one that is given up leaves nothing behind.

use std::collections::BTreeSet;
use std::fs;
use std::io::{self, Read};
use std::sync::Arc;
use std::time::{Duration, Instant};

use base64::prelude::{BASE64_STANDARD, Engine};
use parking_lot::Mutex;
use serde::Deserialize;
use serde::de::DeserializeOwned;
use serde_json::value::RawValue;
use serde_json::{Value, json};
use ureq::unversioned::resolver::DefaultResolver;
use ureq::unversioned::transport::{
    self, Buffers, ConnectionDetails, Connector, NextTimeout, TcpConnector,
};
use ureq::{Agent, SendBody};

use super::reply::{RpcError, parse_reply};
use super::{Credentials, FullNode, FullNodeMonitor};

const CONNECT_TIMEOUT: Duration = Duration::from_secs(4);
/// Ends a lost call whose checks all fail.
const CALL_TIMEOUT: Duration = Duration::from_secs(30 * 60);
/// Time before each check of an unanswered call, and for the reply of a call that has finished.
const CHECK_INTERVAL: Duration = Duration::from_secs(1);
/// A full node reads requests even while all its RPC threads are blocked.
const WRITE_TIMEOUT: Duration = Duration::from_secs(3);
/// The timeout of a check doubles between these values while all RPC threads are blocked.
const MIN_CHECK_TIMEOUT: Duration = Duration::from_secs(2);
const MAX_CHECK_TIMEOUT: Duration = Duration::from_secs(16);
/// Holds the largest transaction in hex.
pub(super) const MAX_REPLY_LENGTH: u64 = 9 << 20;

#[derive(Deserialize)]
pub(super) struct RpcInfo {
    active_commands: Vec<ActiveCommand>,
}

#[derive(Deserialize)]
struct ActiveCommand {
    method: String,
    /// Microseconds since its start.
    duration: Option<u64>,
}

/// The parameters of a call.
#[derive(Debug)]
pub(super) enum Parameters<'a> {
    Json(Value),
    /// One string, which is encoded while it is sent.
    Hex(&'a [u8]),
    /// The method and the parameters of each call in one request.
    Batch(&'a [(&'static str, Value)]),
}

struct HexReader<'a> {
    bytes: &'a [u8],
    digit_count: usize,
}

impl Read for HexReader<'_> {
    fn read(&mut self, output: &mut [u8]) -> io::Result<usize> {
        let count = output.len().min(2 * self.bytes.len() - self.digit_count);
        for (digit, index) in output[..count].iter_mut().zip(self.digit_count..) {
            let byte = self.bytes[index / 2];
            *digit = b"0123456789abcdef"[usize::from([byte >> 4, byte & 15][index % 2])];
        }
        self.digit_count += count;
        Ok(count)
    }
}

/// A call whose reply is awaited.
#[derive(Debug)]
struct Call {
    full_node: Arc<FullNode>,
    /// Several for a batch.
    methods: BTreeSet<&'static str>,
    started_at: Instant,
    check_timeout: Duration,
    /// Consecutive checks that did not find it running.
    idle_count: u32,
}

impl Call {
    /// Returns whether to go on waiting, after [`CHECK_INTERVAL`] without input.
    fn handle_silence(&mut self) -> bool {
        // One check may fall into the transfer of a long request or reply.
        if self.idle_count == 2 || self.started_at.elapsed() > CALL_TIMEOUT {
            return false;
        }
        match self.is_running() {
            Ok(true) => self.idle_count = 0,
            Ok(false) | Err(RpcError::Unreachable(_)) => self.idle_count += 1,
            Err(_) => self.check_timeout = MAX_CHECK_TIMEOUT.min(self.check_timeout * 2),
        }
        true
    }

    /// The full node starts calls in order, so an earlier one is running or finished by then.
    fn is_running(&self) -> Result<bool, RpcError> {
        let info: RpcInfo = self.call_on_new_connection("getrpcinfo", json!([]))?;
        // An older call is another client's. The two clocks may differ in rate.
        let max_duration = self.started_at.elapsed().mul_f64(1.01);
        Ok(info.active_commands.iter().any(|command| {
            self.methods.contains(&*command.method)
                && Duration::from_micros(command.duration.unwrap_or(0)) <= max_duration
        }))
    }

    fn call_on_new_connection<T: DeserializeOwned>(
        &self,
        method: &'static str,
        parameters: Value,
    ) -> Result<T, RpcError> {
        let (agent, parameters) =
            (build_config(Some(self.check_timeout)).into(), Parameters::Json(parameters));
        let (status, body) =
            send_request(&agent, &self.full_node, method, parameters, MAX_REPLY_LENGTH)?;
        parse_reply(method, status, &body)
    }
}

/// The current call, which the connections of one agent share.
#[derive(Clone, Debug, Default)]
struct CallSlot(Arc<Mutex<Option<Call>>>);

impl<T: transport::Transport> Connector<T> for CallSlot {
    type Out = CheckedConnection<T>;

    fn connect(
        &self,
        _: &ConnectionDetails<'_>,
        inner: Option<T>,
    ) -> Result<Option<Self::Out>, ureq::Error> {
        Ok(inner.map(|inner| CheckedConnection { inner, call: self.clone() }))
    }
}

/// A connection whose reads time out once the current call is lost.
#[derive(Debug)]
struct CheckedConnection<T> {
    inner: T,
    call: CallSlot,
}

impl<T: transport::Transport> transport::Transport for CheckedConnection<T> {
    fn buffers(&mut self) -> &mut dyn Buffers {
        self.inner.buffers()
    }

    fn transmit_output(&mut self, length: usize, timeout: NextTimeout) -> Result<(), ureq::Error> {
        self.inner.transmit_output(length, NextTimeout { after: WRITE_TIMEOUT.into(), ..timeout })
    }

    fn await_input(&mut self, timeout: NextTimeout) -> Result<bool, ureq::Error> {
        loop {
            match self.inner.await_input(NextTimeout { after: CHECK_INTERVAL.into(), ..timeout }) {
                Err(ureq::Error::Timeout(_))
                    if self.call.0.lock().as_mut().is_some_and(Call::handle_silence) => {}
                result => return result,
            }
        }
    }

    fn is_open(&mut self) -> bool {
        self.inner.is_open()
    }
}

#[derive(Debug)]
pub(super) struct Transport {
    full_node: Arc<FullNode>,
    call: CallSlot,
    /// Keeps connections open between calls. Locked during each call.
    agent: Mutex<Agent>,
    /// Records the start of each call.
    pub(super) monitor: Option<Arc<FullNodeMonitor>>,
    /// A full node does not exit while a connection is open. So only a caller that polls may keep one.
    pub(super) is_keep_alive: bool,
}

/// Ignores proxy variables and redirects, so that only `rpc_address` gets the credentials.
fn build_config(timeout: Option<Duration>) -> ureq::config::Config {
    let config = Agent::config_builder()
        .proxy(None)
        .max_redirects(0)
        .http_status_as_error(false)
        .timeout_connect(Some(CONNECT_TIMEOUT))
        .timeout_send_body(timeout)
        .timeout_recv_response(timeout)
        .timeout_recv_body(timeout);
    config.build()
}

fn create_agent(call: &CallSlot) -> Agent {
    let connector = ().chain(TcpConnector::default()).chain(call.clone());
    Agent::with_parts(build_config(None), connector, DefaultResolver::default())
}

impl Transport {
    pub(super) fn new(full_node: FullNode) -> Self {
        let call = CallSlot::default();
        Self {
            full_node: Arc::new(full_node),
            agent: create_agent(&call).into(),
            call,
            monitor: None,
            is_keep_alive: true,
        }
    }

    pub(super) fn credentials(&self) -> &Credentials {
        &self.full_node.credentials
    }

    pub(super) fn address(&self) -> &str {
        &self.full_node.rpc_address
    }

    /// Waits for as long as the full node runs the call. Its reply has at most `max_length` bytes.
    pub(super) fn call_method<T: DeserializeOwned>(
        &self,
        method: &'static str,
        parameters: Parameters<'_>,
        max_length: u64,
    ) -> Result<T, RpcError> {
        let (status, body) = self.send_call(method, parameters, max_length)?;
        parse_reply(method, status, &body)
    }

    /// Calls `method` with each of `parameters`, in order and in one request.
    pub(super) fn call_batch<T: DeserializeOwned>(
        &self,
        method: &'static str,
        parameters: Vec<Value>,
        max_length: u64,
    ) -> Result<Vec<Result<T, RpcError>>, RpcError> {
        let calls = Vec::from_iter(parameters.into_iter().map(|it| (method, it)));
        let (status, replies) = self.send_batch(method, &calls, max_length)?;
        Ok(replies.iter().map(|reply| parse_reply(method, status, reply)).collect())
    }

    /// Returns the HTTP status, and the reply to each of `calls`. Errors name `method`.
    pub(super) fn send_batch(
        &self,
        method: &'static str,
        calls: &[(&'static str, Value)],
        max_length: u64,
    ) -> Result<(u16, Vec<Vec<u8>>), RpcError> {
        let (status, body) = self.send_call(method, Parameters::Batch(calls), max_length)?;
        match serde_json::from_slice::<Vec<&RawValue>>(&body) {
            Ok(replies) if replies.len() == calls.len() => {
                Ok((status, replies.iter().map(|reply| reply.get().into()).collect()))
            }
            _ => parse_reply::<Value>(method, status, &body).and(Err(RpcError::Malformed {
                method,
                status,
                cause: "no batch reply".into(),
            })),
        }
    }

    fn send_call(
        &self,
        method: &'static str,
        parameters: Parameters<'_>,
        max_length: u64,
    ) -> Result<(u16, Vec<u8>), RpcError> {
        let mut agent = self.agent.lock();
        if let Some(monitor) = &self.monitor {
            monitor.record_request();
        }
        *self.call.0.lock() = Some(Call {
            full_node: self.full_node.clone(),
            methods: match parameters {
                Parameters::Batch(calls) => calls.iter().map(|(method, _)| *method).collect(),
                _ => [method].into(),
            },
            started_at: Instant::now(),
            check_timeout: MIN_CHECK_TIMEOUT,
            idle_count: 0,
        });
        let result = send_request(&agent, &self.full_node, method, parameters, max_length);
        // A full node that exits deletes its cookie, so no call would use the connection again.
        if !self.is_keep_alive || result.is_err() {
            *agent = create_agent(&self.call);
        }
        result
    }
}

/// Returns the status and the body of the reply.
fn send_request(
    agent: &Agent,
    full_node: &FullNode,
    method: &'static str,
    parameters: Parameters<'_>,
    max_length: u64,
) -> Result<(u16, Vec<u8>), RpcError> {
    // At the trace level, the HTTP client logs each request with its credentials.
    let _guard = tracing::dispatcher::set_default(&tracing::Dispatch::none());
    let convert_error = |error: ureq::Error| {
        use io::ErrorKind::{BrokenPipe, ConnectionReset, UnexpectedEof};
        let is_connected = match &error {
            ureq::Error::Timeout(timeout) => {
                !matches!(timeout, ureq::Timeout::Connect | ureq::Timeout::Resolve)
            }
            ureq::Error::Io(error) => {
                matches!(error.kind(), BrokenPipe | ConnectionReset | UnexpectedEof)
            }
            _ => false,
        };
        match is_connected {
            true if matches!(error, ureq::Error::Timeout(_)) => {
                RpcError::Interrupted { method, cause: "the connection went silent".into() }
            }
            true => RpcError::Interrupted { method, cause: error.to_string() },
            false => RpcError::Unreachable(error.to_string()),
        }
    };
    let mut request = agent
        .post(format!("http://{}/", full_node.rpc_address))
        .header("Authorization", build_authorization(&full_node.credentials)?)
        .content_type("application/json");
    // `litecoind` lacks `TCP_NODELAY`, so on a connection that stays open the end of a reply above
    // 16 kB waits 40 ms. Logging a large mempool takes hundreds of those.
    if matches!(parameters, Parameters::Batch(_)) || matches!(method, "getrawmempool" | "getblock")
    {
        request = request.header("Connection", "close");
    }
    let prefix = format!(r#"{{"id":0,"method":"{method}","params":"#);
    let result = match parameters {
        Parameters::Json(value) => request.send(format!("{prefix}{value}}}")),
        Parameters::Batch(calls) => {
            let calls =
                calls.iter().map(|(method, it)| json!({ "id": 0, "method": method, "params": it }));
            request.send(Value::from_iter(calls).to_string())
        }
        Parameters::Hex(bytes) => {
            let (prefix, suffix) = (prefix + r#"[""#, r#""]}"#);
            let length = prefix.len() + 2 * bytes.len() + suffix.len();
            let digits = HexReader { bytes, digit_count: 0 };
            let mut body = prefix.as_bytes().chain(digits).chain(suffix.as_bytes());
            request.header("Content-Length", length).send(SendBody::from_reader(&mut body))
        }
    };
    let mut response = result.map_err(convert_error)?;
    let body = response.body_mut().with_config().limit(max_length).read_to_vec();
    Ok((response.status().as_u16(), body.map_err(convert_error)?))
}

fn build_authorization(credentials: &Credentials) -> Result<String, RpcError> {
    let credentials = match credentials {
        Credentials::Password { user, password } => format!("{user}:{}", password.0),
        Credentials::CookieFile(path) => fs::read_to_string(path).map_err(|error| {
            let remedy = match error.kind() {
                io::ErrorKind::PermissionDenied => {
                    "; start it with rpccookieperms=group, and put chainsync's user in its group"
                }
                _ => "",
            };
            let path = path.display();
            RpcError::Unreachable(format!("cannot read cookie_file {path}: {error}{remedy}"))
        })?.trim().into(),
    };
    Ok(format!("Basic {}", BASE64_STANDARD.encode(credentials)))
}
