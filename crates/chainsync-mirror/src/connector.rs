//! Bounds the body of an HTTP error, which `object_store` reads into memory whole.

use std::pin::Pin;

use futures_util::StreamExt;
use object_store::ClientOptions;
use object_store::client::{
    HttpClient, HttpConnector, HttpError, HttpRequest, HttpResponse, HttpService,
};

use crate::http_client::build_client;

/// Covers the code and the message of an S3 error.
const MAX_ERROR_LENGTH: usize = 4096;

#[derive(Debug)]
pub(crate) struct BoundedConnector;

#[derive(Debug)]
struct BoundedService(HttpClient);

impl HttpConnector for BoundedConnector {
    fn connect(&self, options: &ClientOptions) -> object_store::Result<HttpClient> {
        let client = build_client(options)
            .map_err(|source| object_store::Error::Generic { store: "HTTP client", source })?;
        Ok(HttpClient::new(BoundedService(HttpClient::new(client))))
    }
}

impl HttpService for BoundedService {
    fn call<'a: 'b, 'b>(
        &'a self,
        request: HttpRequest,
    ) -> Pin<Box<dyn Future<Output = Result<HttpResponse, HttpError>> + Send + 'b>> {
        Box::pin(async move {
            let response = self.0.execute(request).await?;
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
