//! `GET /blocks` and `GET /unconfirmed/blocks`: a [`BlockStream`] as binary records.

use std::sync::Arc;
use std::time::Duration;

use axum::Extension;
use axum::extract::rejection::QueryRejection;
use axum::extract::{Query, State};
use axum::http::{StatusCode, Version};
use axum::response::IntoResponse;
use bytes::BufMut;
use chainsync_core::BlockId;
use tokio::time::Instant;

use super::Api;
use super::admission::Connection;
use super::blocks::{BINARY_HEADERS, limit_read_time};
use super::reply_writer::{Remainder, ReplyWriter, spawn_reply};
use super::routes::ApiError;
use super::server::WRITE_TIMEOUT;
use crate::{BlockBatch, BlockEvent, BlockQuery, BlockStream, NodeHandle, ReadError};

const PREFIX_LENGTH: usize = 48;
/// A batch that the client has not taken in this time is freed, with all that was read ahead.
const RELEASE_TIMEOUT: Duration = Duration::from_millis(250);

#[derive(Debug, serde::Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct Parameters {
    from: u64,
    to: Option<u64>,
    #[serde(default)]
    follow: bool,
}

pub(super) async fn stream_blocks<const COMMITTED_ONLY: bool>(
    State(Api { node, slots, .. }): State<Api>,
    Extension(connection): Extension<Arc<Connection>>,
    version: Version,
    parameters: Result<Query<Parameters>, QueryRejection>,
) -> Result<impl IntoResponse, ApiError> {
    let Query(Parameters { from, to, follow }) = parameters.map_err(|error| {
        let message = format!("{error}; the query is from=HEIGHT[&to=HEIGHT][&follow=true]");
        ApiError(StatusCode::BAD_REQUEST, message)
    })?;
    if let Some(to) = to.filter(|to| *to < from) {
        return Err(ApiError(StatusCode::BAD_REQUEST, format!("to={to} is below from={from}")));
    } else if from == 0 {
        return Err(ApiError(StatusCode::NOT_FOUND, "genesis has no body; use from=1".into()));
    } else if version < Version::HTTP_11 {
        let message = "a stream needs HTTP/1.1, because in HTTP/1.0 a failure looks like its end";
        return Err(ApiError(StatusCode::HTTP_VERSION_NOT_SUPPORTED, message.into()));
    }
    let slot = slots.acquire_stream_slot(&connection)?;
    let query = BlockQuery::new(from).last_height(to).follow(follow).unconfirmed(!COMMITTED_ONLY);
    let mut stream = node.stream_blocks(query)?;
    // A client that resumes after a failure thus gets its cause as the reply.
    let first_event = match limit_read_time(stream.read_available_event()).await {
        // On 404 a client of unconfirmed blocks discards its last one, but a pruned block is final.
        Err(ReadError::NotFound { height })
            if !COMMITTED_ONLY && height <= node.get_status().sync.committed.height =>
        {
            let message = format!("the body at the committed height {height} is pruned");
            return Err(ApiError(StatusCode::GONE, message));
        }
        result => result?,
    };
    if follow {
        slot.start_subscription(WRITE_TIMEOUT);
    }
    let body = spawn_reply(slot, |mut writer| async move {
        let result = write_events(&mut writer, &node, stream, first_event).await;
        writer.finish(result).await;
    });
    Ok((BINARY_HEADERS, body))
}

async fn write_events(
    writer: &mut ReplyWriter,
    node: &NodeHandle,
    mut stream: BlockStream,
    mut first_event: Option<BlockEvent>,
) -> Result<(), ReadError> {
    loop {
        let event = match first_event.take() {
            Some(event) => Some(Ok(event)),
            None => stream.next_event().await,
        };
        match event {
            Some(Ok(BlockEvent::Blocks(batch))) => {
                if let Some((height, remainder)) = write_batch(writer, batch).await {
                    stream.restart_after(height);
                    writer.write_remainder(node, remainder).await?;
                    writer.flush();
                    writer.wait_for_buffer(None).await;
                }
            }
            Some(Ok(BlockEvent::Revert(fork))) => {
                writer.write(&encode_prefix(fork, 0, 0), None).await;
            }
            // The read has already waited for memory.
            Some(Err(ReadError::Busy)) => {}
            Some(Err(error)) => return Err(error),
            None => return Ok(()),
        }
        writer.flush();
    }
}

/// If the client is too slow for all of `batch`, returns the height of the last record that was
/// started, and what remains of its body.
async fn write_batch(
    writer: &mut ReplyWriter,
    batch: BlockBatch,
) -> Option<(u64, Option<Remainder>)> {
    let deadline = Instant::now() + RELEASE_TIMEOUT;
    for block in batch.iter() {
        let (header, body) = (block.header, block.body);
        // So only a record that is longer than the buffer can have a remainder.
        if PREFIX_LENGTH + header.len() + body.len() > writer.get_free_length() {
            writer.flush();
        }
        if !writer.wait_for_buffer(Some(deadline)).await {
            return Some((block.height - 1, None));
        }
        writer.write(&encode_prefix(block.id(), header.len(), body.len()), None).await;
        writer.write(header, None).await;
        if let Some(remainder) = writer.write_body(block.id(), body, deadline).await {
            return Some((block.height, Some(remainder)));
        }
    }
    None
}

fn encode_prefix(block: BlockId, header_length: usize, body_length: usize) -> [u8; PREFIX_LENGTH] {
    let mut prefix = [0; PREFIX_LENGTH];
    let mut fields = &mut prefix[..];
    fields.put_u64_le(block.height);
    fields.put_slice(&block.hash.0);
    fields.put_u32_le(header_length as u32);
    fields.put_u32_le(body_length as u32);
    prefix
}
