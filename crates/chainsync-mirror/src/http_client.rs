//! The HTTP client of every mirror. That of `object_store` follows redirects to any host, and has no
//! option against it.

use std::error::Error;
use std::net::SocketAddr;

use object_store::{ClientConfigKey as Key, ClientOptions};
use rand::seq::SliceRandom;
use reqwest::dns::{Addrs, Name, Resolve, Resolving};
use reqwest::redirect::{Action, Attempt, Policy};
use reqwest::{Certificate, Client, ClientBuilder, NoProxy, Proxy};
use url::{Origin, Position};

const MAX_REDIRECT_COUNT: usize = 10;
const USER_AGENT: &str = concat!("chainsync/", env!("CARGO_PKG_VERSION"));

/// Another origin would receive the request's credentials, and keep an idle connection for which
/// no memory or descriptor is reserved.
fn decide_redirect(attempt: Attempt<'_>) -> Action {
    let (target, previous) = (attempt.url(), attempt.previous());
    if previous.first().is_none_or(|first| first.origin() != target.origin()) {
        // The user and the query of `target` may be credentials.
        let (scheme, address) =
            (target.scheme(), &target[Position::BeforeHost..Position::AfterPath]);
        let message = format!(
            "the mirror redirects to {scheme}://{address}, which has another scheme, host or \
             port; use the mirror's URL there instead"
        );
        attempt.error(message)
    } else if previous.len() > MAX_REDIRECT_COUNT {
        attempt.error(format!("the mirror redirects more than {MAX_REDIRECT_COUNT} times"))
    } else {
        attempt.follow()
    }
}

/// Spreads connections over the addresses of a name, as S3 advises.
struct ShuffleResolver;

impl Resolve for ShuffleResolver {
    fn resolve(&self, name: Name) -> Resolving {
        Box::pin(async move {
            let mut addresses: Vec<SocketAddr> =
                tokio::net::lookup_host((name.as_str(), 0)).await?.collect();
            addresses.shuffle(&mut rand::rng());
            Ok(Box::new(addresses.into_iter()) as Addrs)
        })
    }
}

/// The requests that a client sends through a proxy.
pub(crate) enum ProxyScope {
    /// Those that the proxy of the options or the proxy variables cover.
    All,
    /// Only those to this origin, and only through the proxy of the options.
    Endpoint(Option<Origin>),
}

/// Applies the headers, proxy, timeouts, pool limits and switches of `options`, which `AWS_*`
/// variables can also set. It speaks HTTP/1.1.
pub(crate) fn build_client(
    options: &ClientOptions,
    proxy_scope: ProxyScope,
) -> Result<Client, Box<dyn Error + Send + Sync>> {
    let get_value = |key| options.get_config_value(&key);
    let is_enabled = |key| {
        let value = get_value(key).unwrap_or_default().to_ascii_lowercase();
        ["1", "true", "on", "yes", "y"].contains(&value.as_str())
    };
    let mut builder = Client::builder()
        .redirect(Policy::custom(decide_redirect))
        .user_agent(get_value(Key::UserAgent).as_deref().unwrap_or(USER_AGENT))
        .default_headers(options.get_default_headers().cloned().unwrap_or_default())
        .dns_resolver(ShuffleResolver)
        .https_only(!is_enabled(Key::AllowHttp))
        .danger_accept_invalid_certs(is_enabled(Key::AllowInvalidCertificates))
        .http1_only()
        // A program that embeds this crate may enable them, and they remove `Content-Length`.
        .no_gzip()
        .no_brotli()
        .no_zstd()
        .no_deflate();
    for (key, set_timeout) in [
        (Key::Timeout, ClientBuilder::timeout as fn(_, _) -> _),
        (Key::ConnectTimeout, ClientBuilder::connect_timeout),
        (Key::ReadTimeout, ClientBuilder::read_timeout),
        (Key::PoolIdleTimeout, ClientBuilder::pool_idle_timeout),
    ] {
        if let Some(value) = get_value(key) {
            builder = set_timeout(builder, humantime::parse_duration(&value)?);
        }
    }
    if let Some(count) = get_value(Key::PoolMaxIdlePerHost) {
        builder = builder.pool_max_idle_per_host(count.parse()?);
    }
    if matches!(proxy_scope, ProxyScope::Endpoint(_)) {
        builder = builder.no_proxy();
    }
    if let Some(url) = get_value(Key::ProxyUrl) {
        let excludes = get_value(Key::ProxyExcludes).and_then(|it| NoProxy::from_string(&it));
        let proxy = match proxy_scope {
            ProxyScope::All => Proxy::all(url)?,
            ProxyScope::Endpoint(origin) => {
                Proxy::custom(move |target| (Some(target.origin()) == origin).then(|| url.clone()))
            }
        };
        builder = builder.proxy(proxy.no_proxy(excludes));
    }
    let root = get_value(Key::ProxyCaCertificate).map(|it| Certificate::from_pem(it.as_bytes()));
    let builder = match is_enabled(Key::NoSystemCertificates) {
        true => builder.tls_certs_only(root.transpose()?),
        false => builder.tls_certs_merge(root.transpose()?),
    };
    Ok(builder.build()?)
}
