//! Sends a body at the client's pace, without holding its memory while the client pauses.

use std::time::Duration;

use axum::body::{Body, Bytes};
use chainsync_core::BlockId;
use futures_util::stream;
use tokio::sync::mpsc;

use super::admission::Slot;
use crate::{NodeHandle, ReadError, StoredBody};

/// A chunk is a copy, so the connection's buffers keep no body in the memory budget.
const CHUNK_LENGTH: usize = 32 * 1024;
/// A body is freed once the connection has taken no chunk for this long.
const RELEASE_TIMEOUT: Duration = Duration::from_secs(15);
const RETRY_DELAY: Duration = Duration::from_millis(100);

type ChunkSender = mpsc::Sender<Result<Bytes, ReadError>>;

/// Returns the content of `body`. It ends in an error if its block is pruned or replaced in a pause.
pub(super) fn stream_body(node: NodeHandle, body: StoredBody, slot: Slot) -> Body {
    let (sender, mut receiver) = mpsc::channel(1);
    tokio::spawn(async move {
        tokio::select! {
            () = sender.closed() => {}
            result = send_chunks(&node, body, &sender) => {
                if let Err(error) = result {
                    sender.send(Err(error)).await.ok();
                }
            }
        }
        drop(slot);
    });
    Body::from_stream(stream::poll_fn(move |context| receiver.poll_recv(context)))
}

async fn send_chunks(
    node: &NodeHandle,
    StoredBody { header, bytes }: StoredBody,
    sender: &ChunkSender,
) -> Result<(), ReadError> {
    let (length, mut loaded) = (bytes.len(), Some(bytes));
    for offset in (0..length).step_by(CHUNK_LENGTH) {
        let permit = match tokio::time::timeout(RELEASE_TIMEOUT, sender.reserve()).await {
            Ok(permit) => permit,
            Err(_) => {
                loaded = None;
                sender.reserve().await
            }
        };
        let Ok(permit) = permit else { break };
        let bytes = match &loaded {
            Some(bytes) => bytes,
            None => loaded.insert(reload_body(node, header.id).await?),
        };
        permit.send(Ok(Bytes::copy_from_slice(&bytes[offset..length.min(offset + CHUNK_LENGTH)])));
    }
    Ok(())
}

async fn reload_body(node: &NodeHandle, block: BlockId) -> Result<Bytes, ReadError> {
    loop {
        match node.run_reads(move |node| node.read_body(block.height)).await {
            Ok(Ok(body)) if body.header.id == block => return Ok(body.bytes),
            Ok(Ok(_)) => return Err(ReadError::NotFound { height: block.height }),
            Ok(Err(ReadError::Busy)) => tokio::time::sleep(RETRY_DELAY).await,
            Ok(Err(error)) => return Err(error),
            Err(error) => return Err(ReadError::Unavailable { reason: error.to_string() }),
        }
    }
}
