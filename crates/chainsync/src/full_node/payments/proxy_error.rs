//! The failures of the endpoint, and what each tells a client about repeating its request.

use hyper::{Response, StatusCode};

use super::endpoint::REQUEST_TIMEOUT;

/// Why a client gets no reply of the full node.
#[derive(Debug, thiserror::Error)]
pub(super) enum ProxyError {
    #[error("only POST requests for / and /wallet/NAME are passed to the full node")]
    NotFound,
    #[error("the request is no JSON-RPC call or batch: {0}")]
    Malformed(String),
    #[error("the body exceeds {0} bytes, the limit of the full node or of memory_budget")]
    TooLarge(usize),
    #[error("the request's body has not arrived within {REQUEST_TIMEOUT:?}")]
    Timeout,
    #[error("memory_budget has no room for the body; try again")]
    NoMemory,
    /// Nothing has run. The client gets the error of a full node that is starting.
    #[error("{0}")]
    Unavailable(String),
    #[error("a call was not passed to the full node; try again: {0}")]
    NotRun(String),
    #[error("the full node may have run each call, but there is no usable reply: {0}")]
    NoReply(String),
    #[error("a connection has failed: {0}")]
    Body(#[from] hyper::Error),
    #[error(
        "the full node may have the payment, but it is not acknowledged; send the same transaction again: {0}"
    )]
    NotLogged(String),
    #[error(
        "the wallet has made the payments {ids}, but they are not acknowledged; do not repeat the call, \
         but pass their transactions to sendrawtransaction: {cause}"
    )]
    WalletNotLogged { ids: String, cause: String },
}

impl ProxyError {
    pub(super) fn malformed(cause: impl ToString) -> Self {
        Self::Malformed(cause.to_string())
    }

    pub(super) fn no_reply(cause: impl ToString) -> Self {
        Self::NoReply(cause.to_string())
    }

    pub(super) fn unreachable(address: &str) -> Self {
        Self::Unavailable(format!("cannot connect to the full node at {address}"))
    }

    pub(super) fn get_status(&self) -> StatusCode {
        match self {
            Self::NotFound => StatusCode::NOT_FOUND,
            Self::Malformed(_) => StatusCode::BAD_REQUEST,
            Self::TooLarge(_) => StatusCode::PAYLOAD_TOO_LARGE,
            Self::Timeout => StatusCode::REQUEST_TIMEOUT,
            Self::NoReply(_) | Self::Body(_) | Self::WalletNotLogged { .. } => {
                StatusCode::BAD_GATEWAY
            }
            Self::NoMemory | Self::Unavailable(_) | Self::NotRun(_) | Self::NotLogged(_) => {
                StatusCode::SERVICE_UNAVAILABLE
            }
        }
    }

    /// The body is no JSON-RPC error, which a client would take for the payment's rejection.
    pub(super) fn into_response(self) -> Response<String> {
        let mut response = Response::new(format!("chainsync: {self}\n"));
        *response.status_mut() = self.get_status();
        response
    }
}
