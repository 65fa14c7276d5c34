//! Bounds the memory of the replies that are built as a whole, and that clients have yet to read.
//!
//! A new reply is never refused, so slow clients keep no route from being answered. If the budget has
//! no room for it, older replies are cut short.

use std::collections::HashMap;
use std::io;
use std::sync::Arc;
use std::time::Instant;

use axum::body::{Body, Bytes, HttpBody, to_bytes};
use axum::http::header::CONTENT_LENGTH;
use axum::response::Response;
use chainsync_core::Reservation;
use futures_util::stream;
use parking_lot::Mutex;

use super::admission::{BudgetShare, Candidate, Connection, select_eviction};
use super::server::MAX_BUFFER_LENGTH;

/// The total length of the replies that need no reservation, since a sync can fill the budget.
const UNRESERVED_BYTES: usize = 2 << 20;
/// A connection gets copies of this length, so that a cut frees the whole reply at once.
const PART_LENGTH: usize = MAX_BUFFER_LENGTH / 2;

#[derive(Debug)]
struct Reply {
    bytes: Box<[u8]>,
    /// Its `index` is the key of the reply, and its `used_at` the time of the last part.
    candidate: Candidate,
}

#[derive(Debug)]
struct Table {
    share: BudgetShare,
    reservation: Option<Reservation>,
    replies: HashMap<usize, Reply>,
    next_index: usize,
}

impl Table {
    /// Returns whether the reservation covers `replies`.
    fn try_resize_reservation(&mut self) -> bool {
        let total_length: usize = self.replies.values().map(|reply| reply.bytes.len()).sum();
        let bytes = total_length.saturating_sub(UNRESERVED_BYTES);
        self.share.budget.try_resize(&mut self.reservation, bytes, self.share.headroom)
    }
}

/// The unread replies of all listeners. Clones share them.
#[derive(Clone, Debug)]
pub(super) struct UnreadReplies(Arc<Mutex<Table>>);

impl UnreadReplies {
    pub(super) fn new(share: BudgetShare) -> Self {
        let table = Table { share, reservation: None, replies: HashMap::new(), next_index: 0 };
        Self(Arc::new(table.into()))
    }

    /// Takes over the body of `response` if it is longer than the buffer of `connection`. A body of
    /// unknown length is a stream, which is produced as the client reads it.
    pub(super) async fn track_response(
        &self,
        connection: &Connection,
        response: Response,
    ) -> Result<Response, axum::Error> {
        if response.body().size_hint().lower() <= MAX_BUFFER_LENGTH as u64 {
            return Ok(response);
        }
        let (mut head, body) = response.into_parts();
        let bytes = to_bytes(body, usize::MAX).await?;
        head.headers.insert(CONTENT_LENGTH, bytes.len().into());
        let reader = self.insert_reply(connection, bytes[..].into());
        let parts = (0..bytes.len()).step_by(PART_LENGTH).map(move |it| reader.read_part(it));
        Ok(Response::from_parts(head, Body::from_stream(stream::iter(parts))))
    }

    fn insert_reply(&self, connection: &Connection, bytes: Box<[u8]>) -> ReplyReader {
        let mut table = self.0.lock();
        let index = table.next_index;
        table.next_index = index.wrapping_add(1);
        let candidate = Candidate { used_at: Instant::now(), ..connection.create_candidate(index) };
        table.replies.insert(index, Reply { bytes, candidate });
        while !table.try_resize_reservation() {
            let candidates = table.replies.values().map(|reply| reply.candidate);
            let candidates = candidates.filter(|it| it.index != index).collect();
            let Some(evicted_index) = select_eviction(candidates) else { break };
            table.replies.remove(&evicted_index);
        }
        ReplyReader { table: self.0.clone(), index }
    }
}

/// Frees its reply when it is dropped.
struct ReplyReader {
    table: Arc<Mutex<Table>>,
    index: usize,
}

impl ReplyReader {
    fn read_part(&self, offset: usize) -> io::Result<Bytes> {
        let mut table = self.table.lock();
        let Some(Reply { bytes, candidate }) = table.replies.get_mut(&self.index) else {
            return Err(io::Error::other("its unread reply was freed for newer ones"));
        };
        candidate.used_at = Instant::now();
        Ok(Bytes::copy_from_slice(&bytes[offset..bytes.len().min(offset + PART_LENGTH)]))
    }
}

impl Drop for ReplyReader {
    fn drop(&mut self) {
        let mut table = self.table.lock();
        table.replies.remove(&self.index);
        table.try_resize_reservation();
    }
}

#[cfg(test)]
mod tests {
    use chainsync_core::Budget;
    use tokio::sync::Semaphore;

    use super::super::admission::Endpoints;
    use super::*;

    const REPLY_LENGTH: usize = UNRESERVED_BYTES / 4;

    fn insert_reply(replies: &UnreadReplies, client_ip: [u8; 4], length: usize) -> ReplyReader {
        let client = (client_ip, 1).into();
        let descriptor = Arc::new(Semaphore::new(1)).try_acquire_owned().unwrap();
        let connection = Connection::new(Endpoints { client, server: client }, descriptor);
        replies.insert_reply(&connection, vec![0; length].into())
    }

    #[test]
    fn crowd_cuts_neither_another_address_nor_a_client_that_reads() {
        for (budget_bytes, expected_count) in [(0, 2), (3 * REPLY_LENGTH, 5)] {
            let budget = Budget::new(budget_bytes);
            let replies = UnreadReplies::new(BudgetShare { budget: budget.clone(), headroom: 0 });
            let other_client = insert_reply(&replies, [192, 0, 2, 1], REPLY_LENGTH);
            let active_client = insert_reply(&replies, [192, 0, 2, 2], REPLY_LENGTH);
            let crowd = Vec::from_iter((0..20).map(|_| {
                active_client.read_part(0).unwrap();
                insert_reply(&replies, [192, 0, 2, 2], REPLY_LENGTH)
            }));
            assert!(other_client.read_part(0).is_ok());
            assert_eq!(crowd.iter().filter(|it| it.read_part(0).is_ok()).count(), expected_count);
            assert_eq!(budget.used(), budget_bytes);
            drop(crowd);
            assert_eq!(budget.used(), 0);
        }
    }

    #[test]
    fn one_reply_of_any_length_is_sent_beside_a_full_budget() {
        let replies = UnreadReplies::new(BudgetShare { budget: Budget::new(0), headroom: 0 });
        let readers = [(); 2].map(|()| insert_reply(&replies, [192, 0, 2, 1], 5 * REPLY_LENGTH));
        assert_eq!(readers.map(|it| it.read_part(0).is_ok()), [false, true]);
    }
}
