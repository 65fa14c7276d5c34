//! The HTTP API. `docs/reference/api.md` lists the endpoints.

mod access;
mod admission;
mod block_stream;
mod blocks;
#[cfg(feature = "config")]
pub(crate) mod certificate;
mod delays;
mod documents;
mod eta;
mod events;
mod local_client;
mod metrics;
mod reply_writer;
mod routes;
mod server;
mod socket;
mod state;
mod trust;
mod unread_replies;

pub use access::{Access, Permission};
pub use delays::Arrival;
pub use documents::{
    BlockReference, BootstrapDocument, ChainRecordDocument, ErrorDocument, HeaderDocument,
    ReorgDocument, StatusDocument, UnconfirmedDocument,
};
#[cfg(feature = "cli")]
pub(crate) use routes::ApiError;
pub use state::Api;
pub use trust::TrustDocument;
