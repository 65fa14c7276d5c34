//! The route table, and the handlers that need no disk access.

use std::sync::Arc;

use axum::extract::{Path, State};
use axum::http::{HeaderMap, StatusCode, header};
use axum::response::{IntoResponse, Response};
use axum::routing::{delete, get};
use axum::{Extension, Json, Router};
use chainsync_core::{PeerStatus, StallReason, SyncState};

use super::admission::{Connection, Endpoints};
use super::block_stream::stream_blocks;
use super::blocks::{get_block, get_header};
use super::events::stream_events;
use super::metrics::get_metrics;
use super::{
    Api, BlockReference, ChainRecordDocument, ErrorDocument, StatusDocument, UnconfirmedDocument,
};

/// An error reply.
#[derive(Debug)]
pub(super) struct ApiError(pub(super) StatusCode, pub(super) String);

impl IntoResponse for ApiError {
    fn into_response(self) -> Response {
        (self.0, Json(ErrorDocument { error: self.1 })).into_response()
    }
}

pub(super) fn build_router(api: Api) -> Router {
    Router::new()
        .route("/status", get(get_status))
        .route("/peers", get(get_peers))
        .route("/metrics", get(get_metrics))
        .route("/healthz", get(get_health))
        .route("/readyz", get(get_readiness))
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
        .with_state(api)
}

async fn get_status(State(api): State<Api>) -> Json<StatusDocument> {
    Json(api.get_status())
}

async fn get_peers(State(api): State<Api>) -> Json<Vec<PeerStatus>> {
    Json(api.node.get_peers())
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
    Extension(connection): Extension<Arc<Connection>>,
    headers: HeaderMap,
) -> Result<Json<Vec<BlockReference>>, ApiError> {
    authorize_change(connection.endpoints, &headers)?;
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
    Extension(connection): Extension<Arc<Connection>>,
    Path(tip): Path<String>,
    headers: HeaderMap,
) -> Result<Json<Vec<ChainRecordDocument>>, ApiError> {
    authorize_change(connection.endpoints, &headers)?;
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

/// Admits only local programs. A cross-origin page cannot send `DELETE`, because its preflight is
/// not answered. A page that rebinds its own name to loopback can, but a browser adds `Origin`.
fn authorize_change(endpoints: Endpoints, headers: &HeaderMap) -> Result<(), ApiError> {
    let Endpoints { client_ip, server_ip } = endpoints;
    let is_local = client_ip.to_canonical().is_loopback() || client_ip == server_ip;
    if is_local && !headers.contains_key(header::ORIGIN) {
        return Ok(());
    }
    let message = "changes are accepted only from the node's host and without an Origin header; \
                   run the `chainsync` command there";
    Err(ApiError(StatusCode::FORBIDDEN, message.into()))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_local_clients_may_change_state() {
        let is_authorized = |address: &str| {
            let client_ip = address.parse::<std::net::SocketAddr>().unwrap().ip();
            let endpoints = Endpoints { client_ip, server_ip: [192, 0, 2, 2].into() };
            authorize_change(endpoints, &HeaderMap::new()).is_ok()
        };
        assert!(is_authorized("192.0.2.2:1"));
        assert!(["127.0.0.1:1", "[::1]:1", "[::ffff:127.0.0.1]:1"].into_iter().all(is_authorized));
        assert!(!["192.0.2.1:1", "[2001:db8::1]:1"].into_iter().any(is_authorized));
    }
}
