//! The RPC calls that the sidecar makes. Bitcoin Core has had all of them since version 0.20.

use std::collections::HashMap;
use std::time::Duration;
use std::{fs, thread};

use base64::prelude::{BASE64_STANDARD, Engine};
use serde::Deserialize;
use serde::de::DeserializeOwned;
use serde_json::{Value, json};
use ureq::Agent;

use super::reply::{RpcError, Verdict, parse_reply};
use super::{Credentials, FullNode};

const CONNECT_TIMEOUT: Duration = Duration::from_secs(4);
/// A flush blocks every call for up to minutes, and calls that were given up would fill the full
/// node's work queue.
const CALL_TIMEOUT: Duration = Duration::from_secs(30 * 60);
const MAX_REPLY_LENGTH: u64 = 4 << 20;
const SCAN_ABORT_INTERVAL: Duration = Duration::from_millis(250);

const RPC_INVALID_PARAMETER: i64 = -8;
const RPC_VERIFY_ERROR: i64 = -25;

/// The last block that the full node has connected.
#[derive(Clone, Debug, PartialEq, Eq, Deserialize)]
pub(super) struct Tip {
    #[serde(alias = "blocks")]
    pub(super) height: u64,
    #[serde(rename = "bestblockhash", alias = "bestblock")]
    pub(super) hash: String,
}

/// One connection of the full node.
#[derive(Debug, Deserialize)]
pub(super) struct PeerInfo {
    bytesrecv_per_msg: HashMap<String, u64>,
}

impl PeerInfo {
    pub(super) fn has_sent_block(&self) -> bool {
        self.bytesrecv_per_msg.get("block").is_some_and(|bytes| *bytes > 0)
    }
}

#[derive(Debug)]
pub(super) struct RpcClient {
    full_node: FullNode,
    agent: Agent,
}

impl RpcClient {
    /// Ignores proxy variables and redirects, so that only `rpc_address` gets the credentials.
    pub(super) fn new(full_node: FullNode) -> Self {
        let config = Agent::config_builder()
            .proxy(None)
            .max_redirects(0)
            .http_status_as_error(false)
            .timeout_connect(Some(CONNECT_TIMEOUT))
            .timeout_send_body(Some(CALL_TIMEOUT))
            .timeout_recv_response(Some(CALL_TIMEOUT))
            .timeout_recv_body(Some(CALL_TIMEOUT));
        Self { full_node, agent: config.build().into() }
    }

    pub(super) fn address(&self) -> &str {
        &self.full_node.rpc_address
    }

    pub(super) fn fetch_tip(&self) -> Result<Tip, RpcError> {
        self.call_method("getblockchaininfo", json!([]))
    }

    /// Returns the hash of the connected block at `height`, or `None` above the tip.
    pub(super) fn fetch_hash(&self, height: u64) -> Result<Option<String>, RpcError> {
        allow_invalid_parameter(self.call_method("getblockhash", json!([height])))
    }

    pub(super) fn fetch_peers(&self) -> Result<Vec<PeerInfo>, RpcError> {
        self.call_method("getpeerinfo", json!([]))
    }

    pub(super) fn submit_header(&self, header: &[u8]) -> Result<Verdict, RpcError> {
        match self.call_method("submitheader", json!([hex::encode(header)])) {
            Ok(()) => Ok(Verdict::NotRejected),
            Err(RpcError::Refused { code: RPC_VERIFY_ERROR, message, .. }) => {
                // A known header is an error only if it is marked invalid.
                let reason = if message == "duplicate" { "duplicate-invalid" } else { &message };
                Ok(Verdict::from_reason(Some(reason)))
            }
            Err(error) => Err(error),
        }
    }

    pub(super) fn submit_block(&self, block: &[u8]) -> Result<Verdict, RpcError> {
        let parameters = Value::Array(vec![hex::encode(block).into()]);
        let reason: Option<String> = self.call_method("submitblock", parameters)?;
        Ok(Verdict::from_reason(reason.as_deref()))
    }

    /// Makes the full node write its state to disk, and returns the tip of that state. Returns
    /// `None` while another client's scan is running.
    ///
    /// No method only flushes. `scantxoutset` reads the database on disk, so it flushes first, and
    /// it names the flushed block even if the scan is then aborted.
    pub(super) fn flush_state(&self) -> Result<Option<Tip>, RpcError> {
        let (scan_guard, scan_end) = crossbeam_channel::bounded::<()>(0);
        thread::scope(|scope| {
            scope.spawn(|| {
                while scan_end.recv_timeout(SCAN_ABORT_INTERVAL).is_err_and(|end| end.is_timeout())
                {
                    self.call_method::<bool>("scantxoutset", json!(["abort"])).ok();
                }
            });
            let result = self.call_method("scantxoutset", json!(["start", []]));
            drop(scan_guard);
            allow_invalid_parameter(result)
        })
    }

    fn call_method<T: DeserializeOwned>(
        &self,
        method: &'static str,
        parameters: Value,
    ) -> Result<T, RpcError> {
        // At the trace level, the HTTP client logs each request with its credentials.
        let _guard = tracing::dispatcher::set_default(&tracing::Dispatch::none());
        let convert_error = |error: ureq::Error| RpcError::Unreachable(error.to_string());
        let mut response = self
            .agent
            .post(format!("http://{}/", self.address()))
            .header("Authorization", self.build_authorization()?)
            .content_type("application/json")
            .send(format!(r#"{{"id":0,"method":"{method}","params":{parameters}}}"#))
            .map_err(convert_error)?;
        let body = response.body_mut().with_config().limit(MAX_REPLY_LENGTH).read_to_vec();
        parse_reply(method, response.status().as_u16(), &body.map_err(convert_error)?)
    }

    fn build_authorization(&self) -> Result<String, RpcError> {
        let credentials = match &self.full_node.credentials {
            Credentials::Password { user, password } => format!("{user}:{}", password.0),
            Credentials::CookieFile(path) => match fs::read_to_string(path) {
                Ok(text) => text.trim().into(),
                Err(error) => {
                    let cause = format!("cannot read cookie_file {}: {error}", path.display());
                    return Err(RpcError::Unreachable(cause));
                }
            },
        };
        Ok(format!("Basic {}", BASE64_STANDARD.encode(credentials)))
    }
}

fn allow_invalid_parameter<T>(result: Result<T, RpcError>) -> Result<Option<T>, RpcError> {
    match result {
        Err(RpcError::Refused { code: RPC_INVALID_PARAMETER, .. }) => Ok(None),
        result => result.map(Some),
    }
}

#[cfg(test)]
mod tests {
    use std::io::{BufRead, BufReader, Write};
    use std::net::{TcpListener, TcpStream};

    use super::*;

    /// Accepts one call, whose parameters must contain `expected`.
    fn accept_call(listener: &TcpListener, expected: &str) -> TcpStream {
        let (stream, mut request) = (listener.accept().unwrap().0, Vec::new());
        BufReader::new(&stream).read_until(b'}', &mut request).unwrap();
        assert!(String::from_utf8(request).unwrap().contains(expected));
        stream
    }

    fn send_result(mut stream: TcpStream, result: Value) {
        write!(
            stream,
            "HTTP/1.1 200 OK\r\nConnection: close\r\n\r\n{}",
            json!({ "result": result })
        )
        .unwrap();
    }

    #[test]
    fn flush_aborts_its_scan_until_that_ends() {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let client = RpcClient::new(FullNode {
            rpc_address: listener.local_addr().unwrap().to_string(),
            credentials: Credentials::Password { user: "a".into(), password: String::new().into() },
        });
        let flush = thread::spawn(move || client.flush_state());
        let scan = accept_call(&listener, "start");
        (0..2).for_each(|_| send_result(accept_call(&listener, "abort"), json!(true)));
        drop(listener);
        send_result(scan, json!({ "success": false, "height": 7, "bestblock": "ab" }));
        assert_eq!(flush.join().unwrap(), Ok(Some(Tip { height: 7, hash: "ab".into() })));
    }
}
