//! The HTTP API. `docs/reference/api.md` lists the endpoints.

mod admission;
mod blocks;
mod body_stream;
mod documents;
mod events;
mod metrics;
mod routes;
mod server;
mod state;

pub use documents::{
    BlockReference, ErrorDocument, HeaderDocument, ReorgDocument, StatusDocument,
    UnconfirmedDocument,
};
pub use state::Api;
