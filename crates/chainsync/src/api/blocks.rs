//! The handlers that read headers and bodies from the store.

use std::sync::Arc;
use std::time::Duration;

use axum::extract::{Path, State};
use axum::http::StatusCode;
use axum::response::IntoResponse;
use axum::{Extension, Json};

use super::admission::{Connection, Slot};
use super::body_stream::stream_body;
use super::routes::ApiError;
use super::{Api, HeaderDocument};
use crate::{NodeHandle, ReadError};

/// A client that has left looks like one that half-closes, so only this frees its connection.
const READ_TIMEOUT: Duration = Duration::from_secs(5);

pub(super) async fn get_header<const COMMITTED_ONLY: bool>(
    State(api): State<Api>,
    Path(height): Path<String>,
    Extension(connection): Extension<Arc<Connection>>,
) -> Result<Json<HeaderDocument>, ApiError> {
    let (header, _) =
        read_at_height(&api, &connection, &height, COMMITTED_ONLY, NodeHandle::read_header).await?;
    Ok(Json(HeaderDocument::new(&header, &**api.node.chain())))
}

pub(super) async fn get_block<const COMMITTED_ONLY: bool>(
    State(api): State<Api>,
    Path(height): Path<String>,
    Extension(connection): Extension<Arc<Connection>>,
) -> Result<impl IntoResponse, ApiError> {
    let (body, slot) =
        read_at_height(&api, &connection, &height, COMMITTED_ONLY, NodeHandle::read_body).await?;
    let headers = [
        ("content-type", "application/octet-stream".to_owned()),
        ("content-length", body.bytes.len().to_string()),
        ("chainsync-block-hash", api.node.chain().format_hash(&body.header.id.hash)),
        ("chainsync-confirmed", body.header.is_committed.to_string()),
        // A body is chosen by its miner, so a browser must never interpret it.
        ("x-content-type-options", "nosniff".to_owned()),
    ];
    Ok((headers, stream_body(api.node, body, slot)))
}

async fn read_at_height<T: Send + 'static>(
    api: &Api,
    connection: &Arc<Connection>,
    height_text: &str,
    is_committed_only: bool,
    read: fn(&NodeHandle, u64) -> Result<T, ReadError>,
) -> Result<(T, Slot), ApiError> {
    let height: u64 = height_text.parse().map_err(|_| {
        let message = format!("height {height_text:?} is not a non-negative decimal integer");
        ApiError(StatusCode::BAD_REQUEST, message)
    })?;
    // Checked before the read: a block that is committed by now can no longer be replaced.
    let committed_height = api.node.get_status().sync.committed.height;
    if is_committed_only && height > committed_height {
        let message = format!("height {height} is above the committed height {committed_height}");
        return Err(ApiError(StatusCode::NOT_FOUND, message));
    }
    let task = async {
        let slot = api.slots.acquire_read_slot(connection).await;
        let result = api.node.run_reads(move |node| read(node, height)).await;
        result.map(|value| Ok((value?, slot)))
    };
    let result = tokio::time::timeout(READ_TIMEOUT, task).await.unwrap_or_else(|_| {
        Ok(Err(ReadError::Unavailable { reason: format!("a read took over {READ_TIMEOUT:?}") }))
    });
    result.map_err(|error| ApiError(StatusCode::INTERNAL_SERVER_ERROR, error.to_string()))?.map_err(
        |error| match error {
            ReadError::NotFound { .. } => ApiError(StatusCode::NOT_FOUND, error.to_string()),
            _ => ApiError(StatusCode::SERVICE_UNAVAILABLE, error.to_string()),
        },
    )
}
