//! A client of the HTTP API.

use std::time::Duration;

use anyhow::{Context, bail};
use chainsync::api::ErrorDocument;
use chainsync::config::{DEFAULT_API_ADDRESS, normalize_address};
use serde::de::DeserializeOwned;
use ureq::Agent;
use ureq::http::{Method, Request};

/// Accepts `host:port`, an `http://` URL, a host with the default port, or a loopback port.
pub(super) fn parse_api_address(text: &str) -> Result<String, String> {
    let text = text.trim();
    if let Ok(port) = text.parse::<u64>() {
        return normalize_address(&format!("{}:{port}", DEFAULT_API_ADDRESS.ip()));
    }
    let address = text.strip_prefix("http://").unwrap_or(text).trim_end_matches('/');
    normalize_address(&format!("{address}:{}", DEFAULT_API_ADDRESS.port()))
        .or_else(|_| normalize_address(address))
}

#[derive(Debug)]
pub(super) struct Client(Agent);

impl Client {
    /// The API is on the operator's own network, so proxy variables and redirects are ignored.
    pub(super) fn new(timeout: Duration) -> Self {
        let config = Agent::config_builder().timeout_global(Some(timeout));
        Self(config.proxy(None).max_redirects(0).http_status_as_error(false).build().into())
    }

    pub(super) fn request_json<T: DeserializeOwned>(
        &self,
        method: Method,
        address: &str,
        path: &str,
    ) -> anyhow::Result<T> {
        let request = Request::builder().method(method).uri(format!("http://{address}{path}"));
        let mut response = self.0.run(request.body(())?)?;
        let status = response.status();
        if !status.is_success() {
            match response.body_mut().read_json() {
                Ok(ErrorDocument { error }) => bail!("{status}: {}", error.escape_debug()),
                Err(_) => bail!("{path} returned {status}"),
            }
        }
        response.body_mut().read_json().context("the reply is not from a chainsync API")
    }
}

/// Explains a failed request to a single node.
pub(super) fn describe_failure(address: &str) -> String {
    format!("request to {address} failed; check that the node runs and --api is its api_address")
}
