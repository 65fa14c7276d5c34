//! Who may read from the API, and who may change the node.

use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use axum::Extension;
use axum::extract::{Request, State};
use axum::http::{HeaderMap, StatusCode, header};
use axum::middleware::Next;
use axum::response::{IntoResponse, Response};
use rustls::ServerConfig;
use rustls::pki_types::CertificateDer;

use super::Api;
use super::admission::{Connection, Endpoints, Stage};
use super::local_client::is_privileged_client;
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
/// programs of root or the node's user on its host have [`Permission::Remove`].
#[derive(Clone, Debug, Default)]
pub struct Access {
    /// Hashes compare in constant time, and keep the tokens out of the `Debug` form.
    tokens: Vec<(blake3::Hash, Permission)>,
    pub(super) tls: Option<Arc<ServerConfig>>,
    pub(crate) certificate: Option<CertificateDer<'static>>,
    /// Where [`Api::set_access`] writes `certificate`.
    pub(crate) certificate_copy_path: Option<PathBuf>,
}

impl Access {
    /// Grants `permission` to requests with the bearer `token`. Requests without one are then refused.
    pub fn add_token(&mut self, token: &str, permission: Permission) {
        self.tokens.push((blake3::hash(token.as_bytes()), permission));
    }

    /// Serves only TLS 1.3, with these PEM files.
    pub fn load_certificate(&mut self, certificate_file: &Path, key_file: &Path) -> io::Result<()> {
        let certificates = read_certificates("certificate_file", certificate_file)?;
        let certificate = certificates[0].clone();
        let config = ServerConfig::builder_with_provider(create_provider())
            .with_protocol_versions(&[&rustls::version::TLS13])
            .map_err(io::Error::other)?
            .with_no_client_auth()
            .with_single_cert(certificates, read_private_key(key_file)?)
            .map_err(describe_key_mismatch)?;
        (self.tls, self.certificate) = (Some(Arc::new(config)), Some(certificate));
        Ok(())
    }

    /// Writes the copy of the certificate, unless `previous` has done so.
    pub(super) fn copy_certificate(&self, previous: &Self) {
        if let (Some(path), Some(certificate)) = (&self.certificate_copy_path, &self.certificate)
            && self.certificate != previous.certificate
            && let Err(error) = std::fs::write(path, certificate)
        {
            tracing::warn!(?path, %error, "cannot copy the API's certificate; apply the next one with SIGHUP");
        }
    }

    /// Returns what a client with `token` may do from anywhere, or `None` if it needs another token.
    pub(super) fn find_permission(&self, token: Option<blake3::Hash>) -> Option<Permission> {
        match self.tokens.is_empty() {
            true => Some(Permission::Read),
            false => self.tokens.iter().filter(|it| Some(it.0) == token).map(|it| it.1).max(),
        }
    }
}

fn hash_bearer_token(headers: &HeaderMap) -> Option<blake3::Hash> {
    let (scheme, token) = headers.get(header::AUTHORIZATION)?.to_str().ok()?.split_once(' ')?;
    scheme.eq_ignore_ascii_case("bearer").then(|| blake3::hash(token.trim().as_bytes()))
}

/// Whether a request comes from the node's host, and not from a web page.
fn is_local_request(Endpoints { client, server }: Endpoints, headers: &HeaderMap) -> bool {
    // A cross-origin page cannot send `DELETE`, because its preflight is not answered. A page
    // that rebinds its own name to loopback can, but a browser adds `Origin`.
    let is_local = client.ip().to_canonical().is_loopback() || client.ip() == server.ip();
    is_local && !headers.contains_key(header::ORIGIN)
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
    let (token, endpoints) = (hash_bearer_token(request.headers()), connection.endpoints);
    let (mut permission, has_tokens) = {
        let access = api.access.borrow();
        (access.find_permission(token), !access.tokens.is_empty())
    };
    if required == Permission::Remove
        && !has_tokens
        && is_local_request(endpoints, request.headers())
        && is_privileged_client(endpoints).await
    {
        permission = Some(required);
    }
    match permission {
        Some(permission) if permission >= required => {
            let is_read = required == Permission::Read;
            connection.set_stage(if is_read { Stage::Reading { token } } else { Stage::Changing });
            next.run(request).await
        }
        Some(_) => {
            let message = "this change needs a token of the node's api_admin_token_file; without any \
                           token file, only DELETE is accepted, from root or the node's user on its host, \
                           and without an Origin header";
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
    use std::net::IpAddr;

    use chainsync_core::codec_harness::mutate_bytes;
    use rand::SeedableRng;
    use rand::rngs::StdRng;

    use super::*;

    #[test]
    fn only_local_clients_may_change_state() {
        let is_local = |ip: &str| {
            let (client, server) = ((ip.parse::<IpAddr>().unwrap(), 1), ([192, 0, 2, 2], 1));
            let endpoints = Endpoints { client: client.into(), server: server.into() };
            is_local_request(endpoints, &HeaderMap::new())
        };
        assert_eq!(["192.0.2.2", "127.0.0.1", "::1", "::ffff:127.0.0.1"].map(is_local), [true; 4]);
        assert_eq!(["192.0.2.1", "2001:db8::1"].map(is_local), [false; 2]);
        assert_eq!(Access::default().find_permission(None), Some(Permission::Read));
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
            if let Some(permission) = access.find_permission(hash_bearer_token(&headers)) {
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
