//! The route table, and the handlers that need no disk access.

use axum::extract::{Path, State};
use axum::http::{StatusCode, header};
use axum::response::{IntoResponse, Response};
use axum::routing::{delete, get};
use axum::{Json, Router, middleware};
use chainsync_core::{PeerStatus, StallReason, SyncState};

use super::access::authorize_request;
use super::block_stream::stream_blocks;
use super::blocks::{get_block, get_header};
use super::events::stream_events;
use super::metrics::get_metrics;
use super::{
    Api, Arrival, BlockReference, ChainRecordDocument, ErrorDocument, StatusDocument,
    UnconfirmedDocument,
};

/// An error reply.
#[derive(Debug)]
pub(crate) struct ApiError(pub(crate) StatusCode, pub(crate) String);

impl IntoResponse for ApiError {
    fn into_response(self) -> Response {
        (self.0, Json(ErrorDocument { error: self.1 })).into_response()
    }
}

/// Gives the rejections of axum, which are plain text or empty, the form of every other error.
async fn convert_rejection(response: Response) -> Response {
    let content_type = response.headers().get(header::CONTENT_TYPE);
    let status = response.status();
    if !status.is_client_error() || content_type.is_some_and(|it| it == "application/json") {
        return response;
    }
    let text = axum::body::to_bytes(response.into_body(), usize::MAX).await.unwrap_or_default();
    let message =
        if text.is_empty() { status.to_string() } else { String::from_utf8_lossy(&text).into() };
    ApiError(status, message).into_response()
}

/// The routes that reveal no block, and that `probe_address` serves to anyone.
pub(super) fn build_probe_router() -> Router<Api> {
    Router::new()
        .route("/metrics", get(get_metrics))
        .route("/healthz", get(get_health))
        .route("/readyz", get(get_readiness))
}

pub(super) fn build_router(api: Api, other_routes: Router<Api>) -> Router {
    build_probe_router()
        .merge(other_routes)
        .route("/status", get(get_status))
        .route("/peers", get(get_peers))
        .route("/peers/snapshot", get(get_snapshot_peers))
        .route("/arrivals", get(get_arrivals))
        .route("/headers/{height}", get(get_header::<true>))
        .route("/blocks", get(stream_blocks::<true>))
        .route("/blocks/{height}", get(get_block::<true>))
        .route("/unconfirmed", get(get_unconfirmed))
        .route("/unconfirmed/headers/{height}", get(get_header::<false>))
        .route("/unconfirmed/blocks", get(stream_blocks::<false>))
        .route("/unconfirmed/blocks/{height}", get(get_block::<false>))
        .route("/unconfirmed/events", get(stream_events))
        .route("/invalid-blocks", delete(clear_invalid_blocks))
        .route("/chain-records", get(get_chain_records))
        .route("/chain-records/{tip}", delete(remove_chain_record))
        .fallback(async || ApiError(StatusCode::NOT_FOUND, "unknown path; try /status".into()))
        .layer(middleware::map_response(convert_rejection))
        .layer(middleware::from_fn_with_state(api.clone(), authorize_request))
        .with_state(api)
}

async fn get_status(State(api): State<Api>) -> Json<StatusDocument> {
    Json(api.get_status())
}

async fn get_peers(State(api): State<Api>) -> Json<Vec<PeerStatus>> {
    Json(api.node.get_peers())
}

async fn get_snapshot_peers(State(api): State<Api>) -> Json<Vec<PeerStatus>> {
    let node = api.node.control().transfer().get_node();
    Json(node.map(|node| node.get_peers()).unwrap_or_default())
}

async fn get_arrivals(State(api): State<Api>) -> Json<Vec<Arrival>> {
    Json(api.delays.arrivals.lock().iter().copied().collect())
}

async fn get_unconfirmed(State(api): State<Api>) -> Json<UnconfirmedDocument> {
    Json(UnconfirmedDocument::new(&api.node.get_status().sync, &**api.node.chain()))
}

async fn get_health(State(api): State<Api>) -> (StatusCode, &'static str) {
    let stall_reason = api.node.get_status().sync.stall_reason;
    match api.node.watch_status().has_changed() {
        Ok(_) if matches!(stall_reason, Some(StallReason::Unresponsive { .. })) => {
            (StatusCode::SERVICE_UNAVAILABLE, "unresponsive\n")
        }
        Ok(_) => (StatusCode::OK, "ok\n"),
        Err(_) => (StatusCode::SERVICE_UNAVAILABLE, "stopped\n"),
    }
}

async fn get_readiness(State(api): State<Api>) -> (StatusCode, &'static str) {
    match api.node.get_status().sync.state {
        SyncState::Synced => (StatusCode::OK, "synced\n"),
        SyncState::Syncing => (StatusCode::SERVICE_UNAVAILABLE, "syncing\n"),
        SyncState::Stalled => (StatusCode::SERVICE_UNAVAILABLE, "stalled\n"),
    }
}

async fn clear_invalid_blocks(
    State(api): State<Api>,
) -> Result<Json<Vec<BlockReference>>, ApiError> {
    let marks = api.get_status().invalid_blocks;
    if !api.node.clear_invalid_blocks_durably().await {
        let message = "the store is unavailable, so the marks may remain; try again";
        return Err(ApiError(StatusCode::SERVICE_UNAVAILABLE, message.into()));
    }
    tracing::info!(count = marks.len(), "cleared invalid marks");
    Ok(Json(marks))
}

async fn get_chain_records(State(api): State<Api>) -> Json<Vec<ChainRecordDocument>> {
    let records = api.node.get_status().sync.chain_records;
    Json(ChainRecordDocument::from_records(&records, &**api.node.chain()))
}

async fn remove_chain_record(
    State(api): State<Api>,
    Path(tip): Path<String>,
) -> Result<Json<Vec<ChainRecordDocument>>, ApiError> {
    let (chain, records) = (&**api.node.chain(), api.node.get_status().sync.chain_records);
    let records = crate::offline::select_chain_records(chain, records, &tip)
        .map_err(|error| ApiError(StatusCode::NOT_FOUND, error.to_string()))?;
    if !api.node.remove_chain_record(records[0].tip).await {
        let message = "the store is unavailable, so the record may remain; try again";
        return Err(ApiError(StatusCode::SERVICE_UNAVAILABLE, message.into()));
    }
    tracing::warn!(tip = records[0].format_tip(chain), "removed a chain record");
    Ok(Json(ChainRecordDocument::from_records(&records, chain)))
}
