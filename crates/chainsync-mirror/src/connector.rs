//! Bounds the body of an HTTP error, which `object_store` reads into memory whole, and supplies
//! the `Content-Length` that it requires.

use std::pin::Pin;

use futures_util::StreamExt;
use object_store::ClientOptions;
use object_store::client::{
    HttpClient, HttpConnector, HttpError, HttpRequest, HttpResponse, HttpService,
};
use reqwest::Method;
use reqwest::header::{CONTENT_LENGTH, CONTENT_RANGE, HeaderValue, RANGE};

use crate::http_client::{ProxyScope, build_client};

/// Covers the code and the message of an S3 error.
const MAX_ERROR_LENGTH: usize = 4096;
/// Far exceeds every file that is read whole. It is closed, like all other ranges that a server gets.
const WHOLE_FILE_RANGE: &str = "bytes=0-2147483646";

#[derive(Debug)]
pub(crate) struct BoundedConnector {
    pub(crate) sends_credentials: bool,
    /// That of a bucket's endpoint. Any other `http://` request is for the keys of a role.
    pub(crate) endpoint_origin: Option<url::Origin>,
}

#[derive(Debug)]
struct BoundedService {
    client: HttpClient,
    /// For `http://` requests with credentials, which a proxy could read. Those of a role always are such.
    direct_client: Option<HttpClient>,
}

impl HttpConnector for BoundedConnector {
    fn connect(&self, options: &ClientOptions) -> object_store::Result<HttpClient> {
        let build = |options: &ClientOptions, proxy_scope| {
            build_client(options, proxy_scope)
                .map(HttpClient::new)
                .map_err(|source| object_store::Error::Generic { store: "HTTP client", source })
        };
        let scope = ProxyScope::Endpoint(self.endpoint_origin.clone());
        let build_direct = || build(&options.clone().with_no_system_certificates(true), scope);
        let direct_client = self.sends_credentials.then(build_direct).transpose()?;
        Ok(HttpClient::new(BoundedService {
            client: build(options, ProxyScope::All)?,
            direct_client,
        }))
    }
}

impl BoundedService {
    /// A proxy may send a body in chunks. Its length then follows from `Content-Range`, so a request
    /// for a whole file is repeated as one for all its bytes. That buffers nothing.
    async fn execute_with_length(&self, request: HttpRequest) -> Result<HttpResponse, HttpError> {
        let is_read = request.method() == Method::GET;
        let repeat = (is_read && !request.headers().contains_key(RANGE)).then(|| request.clone());
        let is_plain = request.uri().scheme_str() == Some("http");
        let client = self.direct_client.as_ref().filter(|_| is_plain).unwrap_or(&self.client);
        let mut response = client.execute(request).await?;
        let lacks_length = |response: &HttpResponse| {
            response.status().is_success() && !response.headers().contains_key(CONTENT_LENGTH)
        };
        // A listing of a bucket has a query, and needs no length.
        if let Some(mut request) =
            repeat.filter(|it| lacks_length(&response) && it.uri().query().is_none())
        {
            request.headers_mut().insert(RANGE, HeaderValue::from_static(WHOLE_FILE_RANGE));
            drop(response);
            response = client.execute(request).await?;
        }
        if lacks_length(&response)
            && let Some(length) = response.headers().get(CONTENT_RANGE).and_then(parse_range_length)
        {
            response.headers_mut().insert(CONTENT_LENGTH, length.into());
        }
        Ok(response)
    }
}

/// Returns the number of bytes in a `Content-Range` such as `bytes 0-99/200`.
fn parse_range_length(value: &HeaderValue) -> Option<u64> {
    let (range, _) = value.to_str().ok()?.strip_prefix("bytes ")?.split_once('/')?;
    let (first, last) = range.split_once('-')?;
    last.parse::<u64>().ok()?.checked_add(1)?.checked_sub(first.parse().ok()?)
}

impl HttpService for BoundedService {
    fn call<'a: 'b, 'b>(
        &'a self,
        request: HttpRequest,
    ) -> Pin<Box<dyn Future<Output = Result<HttpResponse, HttpError>> + Send + 'b>> {
        Box::pin(async move {
            let response = self.execute_with_length(request).await?;
            if response.status().is_success() {
                return Ok(response);
            }
            let (parts, body) = response.into_parts();
            let (mut chunks, mut bytes) = (body.bytes_stream(), Vec::new());
            while bytes.len() < MAX_ERROR_LENGTH
                && let Some(Ok(chunk)) = chunks.next().await
            {
                bytes.extend(chunk.iter().take(MAX_ERROR_LENGTH - bytes.len()));
            }
            // The limit may split a character.
            Ok(HttpResponse::from_parts(parts, String::from_utf8_lossy(&bytes).into_owned().into()))
        })
    }
}
