//! Carries RPC calls over HTTP, and tells a lost call from a slow one.
//!
//! No timeout can: a flush blocks a call for minutes, and calls that were given up would occupy the
//! full node's RPC threads. So while a call is unanswered, the full node is asked on a new
//! connection whether it is running that method.

use std::sync::Arc;
use std::time::Duration;
use std::{fs, io, thread};

use base64::prelude::{BASE64_STANDARD, Engine};
use crossbeam_channel::RecvTimeoutError;
use parking_lot::Mutex;
use serde::Deserialize;
use serde::de::DeserializeOwned;
use serde_json::{Value, json};
use ureq::Agent;

use super::reply::{RpcError, parse_reply};
use super::{Credentials, FullNode};

const CONNECT_TIMEOUT: Duration = Duration::from_secs(4);
/// Ends the thread of a lost call, and a call to a full node that forbids `getrpcinfo`.
const CALL_TIMEOUT: Duration = Duration::from_secs(30 * 60);
/// Time before each check of an unanswered call, and for the reply of a call that has finished.
const CHECK_INTERVAL: Duration = Duration::from_secs(1);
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
}

#[derive(Debug)]
pub(super) struct Transport {
    full_node: Arc<FullNode>,
    /// Keeps connections open between calls.
    agent: Mutex<Agent>,
}

/// Ignores proxy variables and redirects, so that only `rpc_address` gets the credentials.
fn create_agent(timeout: Duration) -> Agent {
    let config = Agent::config_builder()
        .proxy(None)
        .max_redirects(0)
        .http_status_as_error(false)
        .timeout_connect(Some(CONNECT_TIMEOUT))
        .timeout_send_body(Some(timeout))
        .timeout_recv_response(Some(timeout))
        .timeout_recv_body(Some(timeout));
    config.build().into()
}

impl Transport {
    pub(super) fn new(full_node: FullNode) -> Self {
        Self { full_node: Arc::new(full_node), agent: create_agent(CALL_TIMEOUT).into() }
    }

    pub(super) fn address(&self) -> &str {
        &self.full_node.rpc_address
    }

    /// Waits for as long as the full node runs the call. Its reply has at most `max_length` bytes.
    pub(super) fn call_method<T: DeserializeOwned>(
        &self,
        method: &'static str,
        parameters: Value,
        max_length: u64,
    ) -> Result<T, RpcError> {
        let (full_node, agent) = (self.full_node.clone(), self.agent.lock().clone());
        let (sender, receiver) = crossbeam_channel::bounded(1);
        let send = move || {
            sender.send(send_request(&agent, &full_node, method, &parameters, max_length)).ok();
        };
        let spawned = thread::Builder::new().name("rpc".into()).spawn(send);
        spawned.map_err(|error| RpcError::Interrupted { method, cause: error.to_string() })?;
        let (mut check_timeout, mut idle_count) = (MIN_CHECK_TIMEOUT, 0);
        loop {
            match receiver.recv_timeout(CHECK_INTERVAL) {
                Ok(reply) => {
                    return reply.and_then(|(status, body)| parse_reply(method, status, &body));
                }
                // One check may fall into the transfer of a long request or reply.
                Err(RecvTimeoutError::Timeout) if idle_count < 2 => {}
                Err(_) => break,
            }
            match self.is_method_running(method, check_timeout) {
                Ok(is_running) => idle_count = if is_running { 0 } else { idle_count + 1 },
                Err(RpcError::Unreachable(_)) => idle_count += 1,
                Err(_) => check_timeout = MAX_CHECK_TIMEOUT.min(check_timeout * 2),
            }
        }
        // Whatever broke this connection may have broken the idle ones too.
        *self.agent.lock() = create_agent(CALL_TIMEOUT);
        Err(RpcError::Interrupted { method, cause: "the connection went silent".into() })
    }

    /// The full node starts calls in order, so an earlier one is running or finished by then.
    fn is_method_running(&self, method: &str, timeout: Duration) -> Result<bool, RpcError> {
        let (agent, name) = (create_agent(timeout), "getrpcinfo");
        let (status, body) =
            send_request(&agent, &self.full_node, name, &json!([]), MAX_REPLY_LENGTH)?;
        let info: RpcInfo = parse_reply(name, status, &body)?;
        Ok(info.active_commands.iter().any(|command| command.method == method))
    }
}

/// Returns the status and the body of the reply.
fn send_request(
    agent: &Agent,
    full_node: &FullNode,
    method: &'static str,
    parameters: &Value,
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
            true => RpcError::Interrupted { method, cause: error.to_string() },
            false => RpcError::Unreachable(error.to_string()),
        }
    };
    let mut response = agent
        .post(format!("http://{}/", full_node.rpc_address))
        .header("Authorization", build_authorization(&full_node.credentials)?)
        .content_type("application/json")
        .send(format!(r#"{{"id":0,"method":"{method}","params":{parameters}}}"#))
        .map_err(convert_error)?;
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
