//! Who may read from the API, and who may change the node.

use std::io;
use std::path::Path;
use std::sync::Arc;

use axum::Extension;
use axum::extract::{Request, State};
use axum::http::{HeaderMap, StatusCode, header};
use axum::middleware::Next;
use axum::response::{IntoResponse, Response};
use rustls::ServerConfig;

use super::Api;
use super::admission::{Connection, Endpoints};
use super::routes::ApiError;
use crate::tls_files::{
    create_provider, describe_key_mismatch, read_certificates, read_private_key,
};

/// What a client may do. Each level includes the lower ones.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Permission {
    /// Every `GET`.
    Read,
    /// Also every `DELETE`.
    Remove,
    /// Also every `POST`.
    Administer,
}

/// The tokens and the certificate of an API. By default it serves plain HTTP, anyone may read, and
/// programs on the node's host have [`Permission::Remove`].
#[derive(Clone, Debug, Default)]
pub struct Access {
    /// Hashes compare in constant time, and keep the tokens out of the `Debug` form.
    tokens: Vec<(blake3::Hash, Permission)>,
    pub(super) tls: Option<Arc<ServerConfig>>,
}

impl Access {
    /// Grants `permission` to requests with the bearer `token`. Requests without one are then refused.
    pub fn add_token(&mut self, token: &str, permission: Permission) {
        self.tokens.push((blake3::hash(token.as_bytes()), permission));
    }

    /// Serves only TLS 1.3, with these PEM files.
    pub fn load_certificate(&mut self, certificate_file: &Path, key_file: &Path) -> io::Result<()> {
        let certificates = read_certificates("certificate_file", certificate_file)?;
        let config = ServerConfig::builder_with_provider(create_provider())
            .with_protocol_versions(&[&rustls::version::TLS13])
            .map_err(io::Error::other)?
            .with_no_client_auth()
            .with_single_cert(certificates, read_private_key(key_file)?)
            .map_err(describe_key_mismatch)?;
        self.tls = Some(Arc::new(config));
        Ok(())
    }

    /// Returns `None` if the request needs a token and has no known one.
    fn find_permission(&self, endpoints: Endpoints, headers: &HeaderMap) -> Option<Permission> {
        if self.tokens.is_empty() {
            // A cross-origin page cannot send `DELETE`, because its preflight is not answered. A page
            // that rebinds its own name to loopback can, but a browser adds `Origin`.
            let Endpoints { client_ip, server_ip } = endpoints;
            let is_local = client_ip.to_canonical().is_loopback() || client_ip == server_ip;
            let may_remove = is_local && !headers.contains_key(header::ORIGIN);
            return Some(if may_remove { Permission::Remove } else { Permission::Read });
        }
        let (scheme, token) = headers.get(header::AUTHORIZATION)?.to_str().ok()?.split_once(' ')?;
        let hash =
            scheme.eq_ignore_ascii_case("bearer").then(|| blake3::hash(token.trim().as_bytes()))?;
        self.tokens.iter().filter(|it| it.0 == hash).map(|it| it.1).max()
    }
}

/// Runs before every handler of the API's listener, so that no route can omit the check.
pub(super) async fn authorize_request(
    State(api): State<Api>,
    Extension(connection): Extension<Arc<Connection>>,
    request: Request,
    next: Next,
) -> Response {
    let required = match request.method().as_str() {
        "GET" | "HEAD" => Permission::Read,
        "DELETE" => Permission::Remove,
        _ => Permission::Administer,
    };
    let permission = api.access.lock().find_permission(connection.endpoints, request.headers());
    match permission {
        Some(permission) if permission >= required => next.run(request).await,
        Some(_) => {
            let message = "this change needs a token of the node's api_admin_token_file; without any \
                           token file, only DELETE is accepted, from the node's host and without an \
                           Origin header";
            ApiError(StatusCode::FORBIDDEN, message.into()).into_response()
        }
        None => {
            let message = "the token is missing or unknown; send it as `Authorization: Bearer TOKEN`, \
                           or pass --token-file";
            let error = ApiError(StatusCode::UNAUTHORIZED, message.into());
            ([(header::WWW_AUTHENTICATE, "Bearer")], error).into_response()
        }
    }
}

#[cfg(test)]
mod tests {
    use chainsync_core::codec_harness::mutate_bytes;
    use rand::SeedableRng;
    use rand::rngs::StdRng;

    use super::*;

    fn find_permission(
        access: &Access,
        client_ip: &str,
        headers: &HeaderMap,
    ) -> Option<Permission> {
        let client_ip = client_ip.parse().unwrap();
        access.find_permission(Endpoints { client_ip, server_ip: [192, 0, 2, 2].into() }, headers)
    }

    #[test]
    fn only_local_clients_may_change_state() {
        let find_default = |ip| find_permission(&Access::default(), ip, &HeaderMap::new());
        let local_ips = ["192.0.2.2", "127.0.0.1", "::1", "::ffff:127.0.0.1"];
        assert_eq!(local_ips.map(find_default), [Some(Permission::Remove); 4]);
        assert_eq!(["192.0.2.1", "2001:db8::1"].map(find_default), [Some(Permission::Read); 2]);
    }

    #[test]
    fn mutated_header_is_accepted_only_if_it_spells_the_token() {
        let (mut access, mut rng) = (Access::default(), StdRng::seed_from_u64(1));
        access.add_token("0123456789abcdef", Permission::Read);
        let mut accepted_count = 0;
        for _ in 0..10_000 {
            let bytes = mutate_bytes(b"Bearer 0123456789abcdef", &mut rng);
            let Ok(value) = header::HeaderValue::from_bytes(&bytes) else { continue };
            let headers = HeaderMap::from_iter([(header::AUTHORIZATION, value)]);
            if let Some(permission) = find_permission(&access, "127.0.0.1", &headers) {
                let text = String::from_utf8(bytes).unwrap();
                assert_eq!(
                    text.split_whitespace().skip(1).collect::<Vec<_>>(),
                    ["0123456789abcdef"]
                );
                assert_eq!(permission, Permission::Read);
                accepted_count += 1;
            }
        }
        assert!(accepted_count > 0);
    }
}
