//! The handlers that read one header or body from the store.

use std::sync::Arc;
use std::time::Duration;

use axum::extract::{Path, State};
use axum::http::StatusCode;
use axum::response::IntoResponse;
use axum::{Extension, Json};
use chainsync_core::BlockHash;
use chainsync_store::Store;
use tokio::time::Instant;

use super::admission::{Connection, Slot};
use super::reply_writer::spawn_reply;
use super::routes::ApiError;
use super::{Api, HeaderDocument};
use crate::{NodeHandle, ReadError, StoredBody, StoredHeader};

/// A client that has left looks like one that half-closes, so only this frees its connection.
const READ_TIMEOUT: Duration = Duration::from_secs(5);
/// A body that the client has not taken in this time is freed, and must then stay in the store.
const RELEASE_TIMEOUT: Duration = Duration::from_secs(15);
/// A body is chosen by its miner, so a browser must never interpret it.
pub(super) const BINARY_HEADERS: [(&str, &str); 2] =
    [("content-type", "application/octet-stream"), ("x-content-type-options", "nosniff")];

impl From<ReadError> for ApiError {
    fn from(error: ReadError) -> Self {
        match error {
            ReadError::NotFound { .. } => Self(StatusCode::NOT_FOUND, error.to_string()),
            _ => Self(StatusCode::SERVICE_UNAVAILABLE, error.to_string()),
        }
    }
}

pub(super) async fn limit_read_time<T>(
    read: impl Future<Output = Result<T, ReadError>>,
) -> Result<T, ReadError> {
    tokio::time::timeout(READ_TIMEOUT, read).await.map_err(|_| ReadError::Unavailable {
        reason: format!("a read took over {READ_TIMEOUT:?}"),
    })?
}

pub(super) async fn get_header<const COMMITTED_ONLY: bool>(
    State(api): State<Api>,
    Path(name): Path<String>,
) -> Result<Json<HeaderDocument>, ApiError> {
    let read = |node: &NodeHandle, height| Ok((node.read_header(height)?, ()));
    let ((header, ()), _) = read_block(&api, None, &name, COMMITTED_ONLY, read).await?;
    Ok(Json(HeaderDocument::new(&header, &**api.node.chain())))
}

pub(super) async fn get_block<const COMMITTED_ONLY: bool>(
    State(api): State<Api>,
    Path(name): Path<String>,
    Extension(connection): Extension<Arc<Connection>>,
) -> Result<impl IntoResponse, ApiError> {
    let read = |node: &NodeHandle, height| {
        let StoredBody { header, bytes } = node.read_body(height)?;
        // A cache may still have a pruned body, which the status and the streams call absent.
        let state = node.control().reader().store.with(Store::get_commit_state);
        match state.is_some_and(|it| height <= it.committed.height && !it.holds_body(height)) {
            true => Err(ReadError::NotFound { height }),
            false => Ok((header, bytes)),
        }
    };
    let ((header, bytes), slot) =
        read_block(&api, Some(&connection), &name, COMMITTED_ONLY, read).await?;
    let slot = slot.expect("a read for a connection has a slot");
    let headers = [
        ("content-length", bytes.len().to_string()),
        ("chainsync-block-height", header.id.height.to_string()),
        ("chainsync-block-hash", api.node.chain().format_hash(&header.id.hash)),
        ("chainsync-confirmed", header.is_committed.to_string()),
    ];
    let body = spawn_reply(slot, |mut writer| async move {
        let deadline = Instant::now() + RELEASE_TIMEOUT;
        let remainder = writer.write_body(header.id, &bytes, deadline).await;
        drop(bytes);
        let result = writer.write_remainder(&api.node, remainder).await;
        writer.finish(result).await;
    });
    Ok((BINARY_HEADERS, headers, body))
}

/// Reads the header at a height, and whatever else a handler needs of that block.
type Read<T> = fn(&NodeHandle, u64) -> Result<(StoredHeader, T), ReadError>;

/// Applies `read` to the block that has `name` as its height or hash. A read of a body takes a slot for
/// its `body_connection`. That of a header takes none, so that it never waits for slow clients.
async fn read_block<T: Send + 'static>(
    api: &Api,
    body_connection: Option<&Arc<Connection>>,
    name: &str,
    is_committed_only: bool,
    read: Read<T>,
) -> Result<((StoredHeader, T), Option<Slot>), ApiError> {
    let selector = api.node.chain().parse_hash(name).map(Selector::Hash);
    let height = name.parse().ok().filter(|_| !name.starts_with('+'));
    let selector = selector.ok().or(height.map(Selector::Height)).ok_or_else(|| {
        let message = format!("{name:?} is neither a decimal height nor a hash of 64 hex digits");
        ApiError(StatusCode::BAD_REQUEST, message)
    })?;
    // Taken before the read: a block that is committed by now can no longer be replaced.
    let committed_height = api.node.get_status().sync.committed.height;
    let max_height = if is_committed_only { committed_height } else { u64::MAX };
    let read_selected = move |node: &NodeHandle| match selector {
        Selector::Height(height) => (height <= max_height).then(|| read(node, height)).transpose(),
        Selector::Hash(hash) => {
            let height = node.control().find_height(&hash, max_height)?;
            let block = height.map(|height| read(node, height)).transpose()?;
            Ok(block.filter(|(header, _)| header.id.hash == hash))
        }
    };
    let task = async {
        let Some(connection) = body_connection else {
            return Ok(api.node.run_reads(read_selected).await??.map(|block| (block, None)));
        };
        let slot = api.slots.acquire_read_slot(connection).await;
        Ok(api.node.run_body_reads(read_selected).await??.map(|block| (block, Some(slot))))
    };
    limit_read_time(task).await?.ok_or_else(|| {
        let message = match selector {
            Selector::Height(height) => {
                format!("height {height} is above the committed height {committed_height}")
            }
            Selector::Hash(_) if is_committed_only => format!("no committed block has hash {name}"),
            Selector::Hash(_) => format!("no offered block has hash {name}"),
        };
        ApiError(StatusCode::NOT_FOUND, message)
    })
}

#[derive(Clone, Copy)]
enum Selector {
    Height(u64),
    Hash(BlockHash),
}
