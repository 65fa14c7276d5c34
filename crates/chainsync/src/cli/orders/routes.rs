//! The routes that need the daemon and not just its node: `POST /orders` and `GET /anchor`.

use std::iter;
use std::num::NonZeroU64;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use axum::body::Body;
use axum::extract::rejection::{JsonRejection, QueryRejection};
use axum::extract::{DefaultBodyLimit, Query};
use axum::http::StatusCode;
use axum::response::IntoResponse;
use axum::routing::{get, post};
use axum::{Json, Router};
use chainsync::api::{Api, ApiError};
use chainsync::config::{AnchorDocument, AnchorTable};
use chainsync::offline::export_signed_anchor;
use chainsync::{Anchor, Chain, NodeHandle};
use futures_util::stream;
use serde::Deserialize;
use tokio::sync::{Mutex, Semaphore, mpsc, oneshot};

use super::{OrderReply, OrderRequest};

const MAX_ORDER_LENGTH: usize = 4096;
pub(crate) const DEFAULT_CHECKPOINT_INTERVAL: NonZeroU64 = NonZeroU64::new(2000).unwrap();
const MAX_CHECKPOINT_COUNT: u64 = 100_000;
/// Bounds the checkpoints in all unsent replies. One reply of the greatest length leaves room for
/// ordinary ones.
const MAX_UNSENT_CHECKPOINT_COUNT: usize = 110_000;
/// An entry in each of two B-trees, whose nodes are half full.
const CHECKPOINT_BYTES: usize = 128;
/// All replies reserve at most this part of the budget, since no download can take it back.
const BUDGET_DIVISOR: usize = 8;
/// About 8 kB of JSON.
const CHECKPOINTS_PER_PART: usize = 64;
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

/// Returns the JSON of `anchor` in short parts, each encoded when the client is ready for it. The whole
/// text and its table would take several times the memory of `anchor`.
fn encode_anchor(
    mut anchor: Anchor,
    chain: Arc<dyn Chain>,
) -> impl Iterator<Item = serde_json::Result<String>> {
    const LIST_START: &str = r#""checkpoints":["#;
    let mut checkpoints = std::mem::take(&mut anchor.checkpoints).into_iter();
    let document = AnchorDocument { anchor: AnchorTable::from_anchor(&anchor, &*chain) };
    let mut head = serde_json::to_string(&document).expect("a table has only strings and numbers");
    let tail = head
        .split_off(head.find(LIST_START).expect("the list is never omitted") + LIST_START.len());
    let mut separator = "";
    let parts = iter::from_fn(move || {
        anchor.checkpoints = checkpoints.by_ref().take(CHECKPOINTS_PER_PART).collect();
        let list = AnchorTable::from_anchor(&anchor, &*chain).checkpoints;
        let encode_item = |item| {
            Ok(std::mem::replace(&mut separator, ",").to_owned() + &serde_json::to_string(item)?)
        };
        (!list.is_empty()).then(|| list.iter().map(encode_item).collect())
    });
    iter::once(Ok(head)).chain(parts).chain([Ok(tail)])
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
    let Ok(Ok(permit)) = tokio::time::timeout(UNSENT_REPLY_TIMEOUT, permit).await else {
        let message = "other clients have not read their anchors; try again, or raise interval";
        return Err(ApiError(StatusCode::SERVICE_UNAVAILABLE, message.into()));
    };
    let data_directory = data_directory.lock_owned().await;
    let result = node.run_reads(move |node| {
        let max_bytes = node.control().reader().memory.budget().limit() / BUDGET_DIVISOR;
        let checkpoint_bytes = CHECKPOINT_BYTES.min(max_bytes / MAX_UNSENT_CHECKPOINT_COUNT);
        let reservation = node.control().reserve_memory(checkpoint_count as usize * checkpoint_bytes);
        let reservation = reservation.ok_or_else(|| {
            let message = format!("memory_budget has no room for {checkpoint_count} checkpoints; try again, or raise interval");
            ApiError(StatusCode::SERVICE_UNAVAILABLE, message)
        })?;
        let (chain, trusted) = (&**node.chain(), node.get_anchor());
        let anchor = export_signed_anchor(chain, &trusted, &data_directory, interval)
            .map_err(|error| ApiError(StatusCode::CONFLICT, error.to_string()))?;
        Ok::<_, ApiError>((trusted.with_chain_of(anchor), reservation))
    });
    let (anchor, reservation) = result
        .await
        .map_err(|error| ApiError(StatusCode::SERVICE_UNAVAILABLE, error.to_string()))??;
    // The reply owns the permit and the reservation until it ends.
    let parts = encode_anchor(anchor, node.chain().clone()).inspect(move |_| {
        let _guards = (&permit, &reservation);
    });
    Ok(([("content-type", "application/json")], Body::from_stream(stream::iter(parts))))
}
