//! A client of the HTTP API.

use std::io::{self, Write};
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr};
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, anyhow, bail, ensure};
use chainsync::api::ErrorDocument;
use chainsync::config::{ConfigFile, DEFAULT_API_ADDRESS, normalize_address, read_token_file};
use rustls::pki_types::CertificateDer;
use serde::Serialize;
use serde::de::DeserializeOwned;
use ureq::http::{Method, Request, StatusCode, header};
use ureq::unversioned::resolver::DefaultResolver;
use ureq::unversioned::transport::{Connector, TcpConnector};
use ureq::{Agent, AsSendBody, Body};

use super::format::escape_text;
use super::owner_check::{OwnerCheck, create_checked_agent};
use super::pinned_tls::PinnedConnector;
use super::{ConfigArgument, DEFAULT_CONFIG_PATH};
use crate::tls_files::read_certificates;

const HTTPS_SCHEME: &str = "https://";
/// Covers the longest anchor, which has about 13 MB.
const MAX_REPLY_LENGTH: u64 = 32 << 20;
/// A node replies to a removal once that is durable, which may take two commits of a slow disk.
pub(super) const REMOVAL_TIMEOUT: Duration = Duration::from_secs(30);
/// The requests that a command has in flight to one node. A node with 1,024 descriptors keeps 48 alive.
pub(super) const MAX_NODE_CONNECTIONS: usize = 16;

/// Accepts `host:port`, a URL, a host with the default port, or a loopback port.
pub(super) fn parse_api_address(text: &str) -> Result<String, String> {
    let text = text.trim();
    if let Ok(port) = text.parse::<u64>() {
        return normalize_address(&format!("{}:{port}", DEFAULT_API_ADDRESS.ip()));
    }
    let (scheme, address) = match text.strip_prefix(HTTPS_SCHEME) {
        Some(address) => (HTTPS_SCHEME, address),
        None => ("", text.strip_prefix("http://").unwrap_or(text)),
    };
    let address = address.trim_end_matches('/');
    normalize_address(&format!("{address}:{}", DEFAULT_API_ADDRESS.port()))
        .or_else(|_| normalize_address(address))
        .map(|address| format!("{scheme}{address}"))
}

/// Returns where a client on this host reaches the node of `file`.
fn find_local_address(file: &ConfigFile) -> String {
    let mut address = file.api_address.unwrap_or(DEFAULT_API_ADDRESS);
    match address.ip().to_canonical() {
        IpAddr::V4(Ipv4Addr::UNSPECIFIED) => address.set_ip(Ipv4Addr::LOCALHOST.into()),
        IpAddr::V6(Ipv6Addr::UNSPECIFIED) => address.set_ip(Ipv6Addr::LOCALHOST.into()),
        _ => {}
    }
    address.to_string()
}

/// Returns the config of the node on this host, if that is the one that `addresses` select.
fn load_local_config(
    config: &ConfigArgument,
    addresses: &[String],
) -> anyhow::Result<Option<ConfigFile>> {
    let path = if config.path.exists() { &config.path } else { &PathBuf::new() };
    let result = ConfigFile::load(path, std::env::vars_os(), &config.chains).map(|it| it.0);
    if let [address] = addresses {
        // In a container, CHAINSYNC_API_ADDRESS is both the node's key and the default of --api.
        let is_local = |it: SocketAddr| it.ip().is_loopback() || it.ip().is_unspecified();
        let address = address.parse().ok().filter(|it| is_local(*it));
        return Ok(result.ok().filter(|file| address.is_some() && file.api_address == address));
    }
    if !addresses.is_empty() {
        return Ok(None);
    }
    if config.path.as_os_str() != DEFAULT_CONFIG_PATH {
        config.check_existence()?;
    }
    Ok(Some(result.unwrap_or_else(|error| {
        writeln!(io::stderr(), "warning: using {DEFAULT_API_ADDRESS}; cannot read {error}").ok();
        ConfigFile::default()
    })))
}

#[derive(Debug, clap::Args)]
pub(super) struct Credentials {
    /// A file of API tokens, which are tried from the last [default: without --api, that of the config]
    #[arg(long, value_name = "FILE", env = "CHAINSYNC_TOKEN_FILE")]
    token_file: Option<PathBuf>,
    /// Connect with TLS, and trust the certificates in this PEM file
    #[arg(long, value_name = "FILE", env = "CHAINSYNC_CA_FILE")]
    ca_file: Option<PathBuf>,
}

impl Credentials {
    /// Returns a client and `addresses`, or without any, the address of the node of `config`.
    pub(super) fn create_client(
        &self,
        config: &ConfigArgument,
        addresses: &[String],
        timeout: Duration,
    ) -> anyhow::Result<(Client, Vec<String>)> {
        let local = load_local_config(config, addresses)?;
        // With both options, the operator has chosen the server that gets these tokens.
        let checks_owner = local.is_some() && (self.token_file.is_none() || addresses.is_empty());
        let addresses =
            local.as_ref().map_or(addresses.to_vec(), |it| vec![find_local_address(it)]);
        let file = local.unwrap_or_default();
        let [read_tokens, admin_tokens]: [Vec<String>; 2] = match &self.token_file {
            Some(path) => {
                let describe = || format!("cannot use --token-file {}", path.display());
                [Vec::new(), read_token_file(path).with_context(describe)?]
            }
            None => [&file.api_read_token_file, &file.api_admin_token_file]
                .map(|path| path.iter().flat_map(|path| read_token_file(path)).flatten().collect()),
        };
        // The API is on the operator's own network, so proxy variables and redirects are ignored.
        let config = Agent::config_builder()
            .timeout_global(Some(timeout))
            .proxy(None)
            .max_redirects(0)
            .max_idle_connections(MAX_NODE_CONNECTIONS)
            .max_idle_connections_per_host(MAX_NODE_CONNECTIONS)
            .http_status_as_error(false);
        let certificate_file = file.api_tls.as_ref().and_then(|it| it.certificate_file.as_ref());
        let has_tls = self.ca_file.is_some() || certificate_file.is_some();
        ensure!(
            has_tls || !addresses.iter().any(|address| address.starts_with(HTTPS_SCHEME)),
            "an https:// address needs --ca-file, with the node's certificate or its issuer's"
        );
        let connector = match (&self.ca_file, certificate_file) {
            (Some(path), _) => {
                let result = PinnedConnector::from_ca_file(read_certificates("--ca-file", path)?);
                Some(result.with_context(|| format!("cannot use --ca-file {}", path.display()))?)
            }
            (None, Some(path)) => Some(PinnedConnector::new(list_own_certificates(&file, path)?)?),
            (None, None) => None,
        };
        let agent = match connector {
            Some(connector) => {
                let connector = ().chain(TcpConnector::default()).chain(connector);
                Agent::with_parts(config.build(), connector, DefaultResolver::default())
            }
            None if checks_owner && !(read_tokens.is_empty() && admin_tokens.is_empty()) => {
                create_checked_agent(
                    config,
                    timeout,
                    OwnerCheck::new(&file, self.token_file.as_ref()),
                )
            }
            None => config.build().into(),
        };
        Ok((Client { agent, read_tokens, admin_tokens, has_tls }, addresses))
    }
}

/// Returns the certificate in `path`, and the one that the node of `file` serves until its next reload.
fn list_own_certificates(
    file: &ConfigFile,
    path: &Path,
) -> io::Result<Vec<CertificateDer<'static>>> {
    let served = std::fs::read(file.get_served_certificate_path()).ok().map(CertificateDer::from);
    match read_certificates("api_tls.certificate_file", path) {
        Err(error) if served.is_none() => Err(error),
        result => Ok(result.into_iter().flatten().take(1).chain(served).collect()),
    }
}

pub(super) struct Client {
    agent: Agent,
    read_tokens: Vec<String>,
    /// Or those of `--token-file`.
    admin_tokens: Vec<String>,
    has_tls: bool,
}

/// A reply whose status is no success.
#[derive(Debug, thiserror::Error)]
#[error("{message}")]
pub(super) struct Refusal {
    pub(super) status: StatusCode,
    message: String,
}

impl Client {
    pub(super) fn request_json<T: DeserializeOwned>(
        &self,
        method: Method,
        address: &str,
        path: &str,
    ) -> anyhow::Result<T> {
        read_json(self.send_request(method, address, path, ())?)
    }

    pub(super) fn post_json<T: DeserializeOwned>(
        &self,
        address: &str,
        path: &str,
        document: &impl Serialize,
    ) -> anyhow::Result<T> {
        read_json(self.send_request(Method::POST, address, path, serde_json::to_vec(document)?)?)
    }

    /// Tries the weakest tokens that permit `method`, the last of their file first. The node may
    /// not have read that one yet.
    fn send_request(
        &self,
        method: Method,
        address: &str,
        path: &str,
        body: impl AsSendBody + Clone,
    ) -> anyhow::Result<Body> {
        let is_read = method == Method::GET && !self.read_tokens.is_empty();
        let tokens = match is_read || self.admin_tokens.is_empty() {
            true => &self.read_tokens,
            false => &self.admin_tokens,
        };
        let send = |token| self.send_with_token(method.clone(), address, path, body.clone(), token);
        let is_unknown = |error: &anyhow::Error| {
            error.downcast_ref::<Refusal>().is_some_and(|it| it.status == StatusCode::UNAUTHORIZED)
        };
        // Without TLS, any listener on the node's port could ask for the admin tokens in this way.
        let fallback_tokens = self.admin_tokens.iter().rev().filter(|_| is_read && self.has_tls);
        let mut tokens = tokens.iter().rev().chain(fallback_tokens);
        let mut result = send(tokens.next());
        while result.as_ref().is_err_and(is_unknown)
            && let Some(token) = tokens.next()
        {
            result = send(Some(token));
        }
        match result {
            Err(error) if is_read && is_unknown(&error) => Err(error.context(
                "the node knows no token of api_read_token_file; if that has changed, run \
                 `chainsync fleet reload` or send SIGHUP, or pass --token-file",
            )),
            result => result,
        }
    }

    fn send_with_token(
        &self,
        method: Method,
        address: &str,
        path: &str,
        body: impl AsSendBody,
        token: Option<&String>,
    ) -> anyhow::Result<Body> {
        let scheme = if self.has_tls { HTTPS_SCHEME } else { "http://" };
        let uri = format!("{scheme}{}{path}", address.trim_start_matches(HTTPS_SCHEME));
        let mut request = Request::builder().method(method).uri(uri);
        request = request.header(header::CONTENT_TYPE, "application/json");
        if let Some(token) = token {
            request = request.header(header::AUTHORIZATION, format!("Bearer {token}"));
        }
        let response = self.agent.run(request.body(body)?).map_err(|error| match error {
            ureq::Error::Protocol(_) if !self.has_tls => anyhow!(error)
                .context("the reply is not HTTP; if the node has [api_tls], pass --ca-file"),
            error => anyhow!(error),
        })?;
        let (status, mut body) = (response.status(), response.into_body());
        if !status.is_success() {
            let message = match body.read_json() {
                Ok(ErrorDocument { error }) => format!("{status}: {}", escape_text(&error)),
                Err(_) => format!("{path} returned {status}"),
            };
            bail!(Refusal { status, message });
        }
        Ok(body)
    }
}

fn read_json<T: DeserializeOwned>(mut body: Body) -> anyhow::Result<T> {
    body.with_config()
        .limit(MAX_REPLY_LENGTH)
        .read_json()
        .context("the reply is not from a chainsync API")
}

/// Explains a failed request to a single node.
pub(super) fn describe_failure(address: &str) -> String {
    format!("request to {address} failed; check that the node runs and --api is its api_address")
}
