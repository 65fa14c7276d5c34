//! The HTTP API. `docs/reference/api.md` lists the endpoints.

mod access;
mod admission;
mod block_stream;
mod blocks;
mod documents;
mod eta;
mod events;
mod metrics;
mod reply_writer;
mod routes;
mod server;
mod state;

pub use access::{Access, Permission};
pub use documents::{
    BlockReference, ChainRecordDocument, ErrorDocument, HeaderDocument, ReorgDocument,
    StatusDocument, UnconfirmedDocument,
};
pub use state::Api;
