//! The routes that need the daemon and not just its node: `POST /orders` and `GET /anchor`.

use std::num::NonZeroU64;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use axum::body::Bytes;
use axum::extract::rejection::{JsonRejection, QueryRejection};
use axum::extract::{DefaultBodyLimit, Query};
use axum::http::StatusCode;
use axum::response::IntoResponse;
use axum::routing::{get, post};
use axum::{Json, Router};
use chainsync::NodeHandle;
use chainsync::api::{Api, ApiError};
use chainsync::config::{AnchorDocument, AnchorTable};
use chainsync::offline::export_signed_anchor;
use serde::Deserialize;
use tokio::sync::{Mutex, OwnedSemaphorePermit, Semaphore, mpsc, oneshot};

use super::{OrderReply, OrderRequest};

const MAX_ORDER_LENGTH: usize = 4096;
pub(crate) const DEFAULT_CHECKPOINT_INTERVAL: NonZeroU64 = NonZeroU64::new(2000).unwrap();
const MAX_CHECKPOINT_COUNT: u64 = 100_000;
/// Bounds the checkpoints in all unsent replies, which are outside the budget. One reply of the
/// greatest length leaves room for ordinary ones.
const MAX_UNSENT_CHECKPOINT_COUNT: usize = 110_000;
/// Longest wait for other clients to read their replies.
const UNSENT_REPLY_TIMEOUT: Duration = Duration::from_secs(5);

pub(in crate::cli) type PendingOrder = (OrderRequest, oneshot::Sender<anyhow::Result<OrderReply>>);

/// The daemon executes the `orders` one at a time.
pub(in crate::cli) fn build_routes(
    orders: mpsc::Sender<PendingOrder>,
    node: NodeHandle,
    data_directory: PathBuf,
) -> Router<Api> {
    let data_directory = Arc::new(Mutex::new(data_directory));
    let quota = Arc::new(Semaphore::new(MAX_UNSENT_CHECKPOINT_COUNT));
    Router::new()
        .route("/orders", post(move |request| submit_order(orders, request)))
        .route("/anchor", get(move |query| export_anchor(node, data_directory, quota, query)))
        .layer(DefaultBodyLimit::max(MAX_ORDER_LENGTH))
}

async fn submit_order(
    orders: mpsc::Sender<PendingOrder>,
    request: Result<Json<OrderRequest>, JsonRejection>,
) -> Result<Json<OrderReply>, ApiError> {
    let Json(request) =
        request.map_err(|error| ApiError(StatusCode::BAD_REQUEST, error.body_text()))?;
    let (sender, reply) = oneshot::channel();
    orders.send((request, sender)).await.ok();
    match reply.await {
        Ok(result) => {
            result.map(Json).map_err(|error| ApiError(StatusCode::CONFLICT, format!("{error:#}")))
        }
        Err(_) => {
            Err(ApiError(StatusCode::SERVICE_UNAVAILABLE, "the node is stopping; try again".into()))
        }
    }
}

#[derive(Debug, Deserialize)]
#[serde(deny_unknown_fields)]
struct AnchorQuery {
    interval: Option<NonZeroU64>,
}

/// The JSON of an anchor, which keeps its part of the quota until the connection drops it.
struct AnchorReply {
    json: Vec<u8>,
    _permit: OwnedSemaphorePermit,
}

impl AsRef<[u8]> for AnchorReply {
    fn as_ref(&self) -> &[u8] {
        &self.json
    }
}

/// An export reads every header, so the lock of `data_directory` allows one at a time.
async fn export_anchor(
    node: NodeHandle,
    data_directory: Arc<Mutex<PathBuf>>,
    quota: Arc<Semaphore>,
    query: Result<Query<AnchorQuery>, QueryRejection>,
) -> Result<impl IntoResponse, ApiError> {
    let Query(query) =
        query.map_err(|error| ApiError(StatusCode::BAD_REQUEST, error.body_text()))?;
    let interval = query.interval.unwrap_or(DEFAULT_CHECKPOINT_INTERVAL);
    let checkpoint_count = node.get_status().sync.committed.height / interval;
    if checkpoint_count > MAX_CHECKPOINT_COUNT {
        let message =
            format!("interval {interval} gives over {MAX_CHECKPOINT_COUNT} checkpoints; raise it");
        return Err(ApiError(StatusCode::BAD_REQUEST, message));
    }
    let permit = quota.acquire_many_owned(checkpoint_count as u32);
    let Ok(Ok(_permit)) = tokio::time::timeout(UNSENT_REPLY_TIMEOUT, permit).await else {
        let message = "other clients have not read their anchors; try again, or raise interval";
        return Err(ApiError(StatusCode::SERVICE_UNAVAILABLE, message.into()));
    };
    let data_directory = data_directory.lock_owned().await;
    let result = node.run_reads(move |node| {
        let (chain, trusted) = (&**node.chain(), node.get_anchor());
        let anchor = export_signed_anchor(chain, &trusted, &data_directory, interval);
        anchor.map(|anchor| AnchorTable::from_anchor(&trusted.with_chain_of(anchor), chain))
    });
    let result = result
        .await
        .map_err(|error| ApiError(StatusCode::SERVICE_UNAVAILABLE, error.to_string()))?;
    let anchor = result.map_err(|error| ApiError(StatusCode::CONFLICT, error.to_string()))?;
    let json = serde_json::to_vec(&AnchorDocument { anchor })
        .map_err(|error| ApiError(StatusCode::INTERNAL_SERVER_ERROR, error.to_string()))?;
    Ok(([("content-type", "application/json")], Bytes::from_owner(AnchorReply { json, _permit })))
}
