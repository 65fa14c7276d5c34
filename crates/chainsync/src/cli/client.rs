//! A client of the HTTP API.

use std::io::{self, Write};
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr};
use std::time::Duration;

use anyhow::{Context, bail};
use chainsync::api::ErrorDocument;
use chainsync::config::{ConfigFile, DEFAULT_API_ADDRESS, normalize_address};
use chainsync::read_toml_file;
use serde::de::DeserializeOwned;
use ureq::Agent;
use ureq::http::{Method, Request};

use super::{ConfigArgument, DEFAULT_CONFIG_PATH};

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

/// Returns where a client on this host reaches the node of `config`, or without any, the default.
pub(super) fn find_api_address(config: &ConfigArgument) -> anyhow::Result<String> {
    if config.path.as_os_str() != DEFAULT_CONFIG_PATH {
        config.check_existence()?;
    }
    let file = config.path.exists().then(|| read_toml_file::<ConfigFile>(&config.path));
    let file = file.transpose().unwrap_or_else(|error| {
        writeln!(io::stderr(), "warning: using {DEFAULT_API_ADDRESS}; cannot read {error}").ok();
        None
    });
    let mut address = file.and_then(|file| file.api_address).unwrap_or(DEFAULT_API_ADDRESS);
    match address.ip() {
        IpAddr::V4(Ipv4Addr::UNSPECIFIED) => address.set_ip(Ipv4Addr::LOCALHOST.into()),
        IpAddr::V6(Ipv6Addr::UNSPECIFIED) => address.set_ip(Ipv6Addr::LOCALHOST.into()),
        _ => {}
    }
    Ok(address.to_string())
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
