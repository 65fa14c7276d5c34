//! Sends bodies at the client's pace, without holding their memory while the client is slow.

use std::io;
use std::sync::Arc;

use axum::body::{Body, Bytes};
use chainsync_core::{BlockId, Reservation};
use chainsync_store::{AlignedBuffer, BodyChecksum, ReadPlan};
use futures_util::stream;
use tokio::sync::{Mutex, OwnedMutexGuard, mpsc};
use tokio::time::{Instant, timeout_at};

use super::admission::Slot;
use crate::reader::{BlockReader, LoadError};
use crate::{NodeHandle, ReadError};

/// The one buffer of a reply. It holds copies, so a connection keeps no body in memory.
const BUFFER_LENGTH: usize = 64 << 10;
/// Raises the rate of a stream by about half; more gains little. See `journal/block-stream.md`.
const LARGE_BUFFER_LENGTH: usize = 256 << 10;
/// The buffer of a reply for which the budget has no room.
const UNRESERVED_BUFFER_LENGTH: usize = 16 << 10;

/// The buffer. The connection drops it once the kernel has taken all of it.
struct Chunk(OwnedMutexGuard<Vec<u8>>);

impl AsRef<[u8]> for Chunk {
    fn as_ref(&self) -> &[u8] {
        &self.0
    }
}

pub(super) struct ReplyWriter {
    buffer: Arc<Mutex<Vec<u8>>>,
    capacity: usize,
    _reservation: Option<Reservation>,
    /// Present while the buffer is being filled.
    chunk: Option<Chunk>,
    /// `None` is the regular end.
    sender: mpsc::UnboundedSender<Option<Bytes>>,
}

/// Returns a reply that `write` fills in its own task. Unless that calls [`ReplyWriter::finish`] with
/// a success, the connection closes without ending the reply, which every HTTP client reports.
pub(super) fn spawn_reply<F: Future<Output = ()> + Send + 'static>(
    slot: Slot,
    write: impl FnOnce(ReplyWriter) -> F,
) -> Body {
    let (sender, mut receiver) = mpsc::unbounded_channel();
    let length = if slot.has_large_buffer() { LARGE_BUFFER_LENGTH } else { BUFFER_LENGTH };
    let _reservation = slot.try_reserve_buffer(length);
    let capacity = if _reservation.is_some() { length } else { UNRESERVED_BUFFER_LENGTH };
    let buffer = Arc::new(Mutex::new(Vec::with_capacity(capacity)));
    let task =
        write(ReplyWriter { buffer, capacity, _reservation, chunk: None, sender: sender.clone() });
    tokio::spawn(async move {
        tokio::select! {
            () = sender.closed() => {}
            () = task => {}
        }
        drop(slot);
    });
    Body::from_stream(stream::poll_fn(move |context| {
        receiver.poll_recv(context).map(|message| {
            message.ok_or_else(|| io::Error::other("the reply is incomplete")).transpose()
        })
    }))
}

impl ReplyWriter {
    /// Returns the bytes that fit in the buffer before it is sent.
    pub(super) fn get_free_length(&self) -> usize {
        self.capacity - self.chunk.as_ref().map_or(0, |chunk| chunk.0.len())
    }

    /// Returns the unit in which a freed body is read again. A part fits in the empty buffer.
    fn get_part_length(&self) -> usize {
        self.capacity.min(BUFFER_LENGTH)
    }

    /// Waits until the connection has released the buffer. Returns `false` if `deadline` came first.
    pub(super) async fn wait_for_buffer(&mut self, deadline: Option<Instant>) -> bool {
        if self.chunk.is_none() {
            let lock = self.buffer.clone().lock_owned();
            let buffer = match deadline {
                Some(deadline) => timeout_at(deadline, lock).await.ok(),
                None => Some(lock.await),
            };
            self.chunk = buffer.map(Chunk);
            self.chunk.iter_mut().for_each(|chunk| chunk.0.clear());
        }
        self.chunk.is_some()
    }

    /// Writes `bytes` until `deadline`, and returns the written length.
    pub(super) async fn write(&mut self, bytes: &[u8], deadline: Option<Instant>) -> usize {
        let mut offset = 0;
        while offset < bytes.len()
            && self.wait_for_buffer(deadline).await
            && let Some(Chunk(buffer)) = &mut self.chunk
        {
            let length = (bytes.len() - offset).min(self.capacity - buffer.len());
            buffer.extend_from_slice(&bytes[offset..offset + length]);
            offset += length;
            if buffer.len() == self.capacity {
                self.flush();
            }
        }
        offset
    }

    /// Writes `body` until `deadline`, and returns what remains of it.
    pub(super) async fn write_body(
        &mut self,
        block: BlockId,
        body: &[u8],
        deadline: Instant,
    ) -> Option<Remainder> {
        let offset = self.write(body, Some(deadline)).await;
        (offset < body.len()).then(|| {
            let parts = body[offset..].chunks(self.get_part_length());
            let checksums = parts.map(|part| BodyChecksum::compute(&block.hash, part)).collect();
            Remainder { block, offsets: offset..body.len(), checksums }
        })
    }

    /// Reads each part of `remainder` from the store once the client is ready for it.
    pub(super) async fn write_remainder(
        &mut self,
        node: &NodeHandle,
        remainder: Option<Remainder>,
    ) -> Result<(), ReadError> {
        let Some(Remainder { block, offsets, checksums }) = remainder else { return Ok(()) };
        let part_length = self.get_part_length();
        for (offset, checksum) in offsets.clone().step_by(part_length).zip(checksums) {
            self.wait_for_buffer(None).await;
            let offsets = offset..offsets.end.min(offset + part_length);
            let read = move |node: &NodeHandle| {
                let part = read_part(node.control().reader(), block, offsets, checksum);
                part.map_err(|error| node.control().convert_error(error, block.height))
            };
            self.write(&node.run_reads(read).await??, None).await;
        }
        Ok(())
    }

    /// Passes the buffer to the connection.
    pub(super) fn flush(&mut self) {
        if let Some(chunk) = self.chunk.take_if(|chunk| !chunk.0.is_empty()) {
            self.sender.send(Some(Bytes::from_owner(chunk))).ok();
        }
    }

    /// Sends all that was written, and then ends the reply or, after an error, the connection.
    pub(super) async fn finish(mut self, result: Result<(), ReadError>) {
        self.flush();
        // The connection would discard the buffer on an error.
        self.wait_for_buffer(None).await;
        match result {
            Ok(()) => drop(self.sender.send(None)),
            Err(error) => tracing::debug!(%error, "an API reply was cut short"),
        }
    }
}

/// The unsent end of a verified body, which is no longer in memory.
pub(super) struct Remainder {
    block: BlockId,
    offsets: std::ops::Range<usize>,
    /// One for each part, so that it is verified without the others.
    checksums: Vec<BodyChecksum>,
}

fn read_part(
    reader: &BlockReader,
    BlockId { height, hash }: BlockId,
    offsets: std::ops::Range<usize>,
    checksum: BodyChecksum,
) -> Result<Vec<u8>, LoadError> {
    let headers = reader.read_headers(height, 1)?;
    reader.read_store(|store| {
        let location = store.locate_bodies(height, &headers).map_err(LoadError::Io)?[0];
        let location = location.filter(|_| headers.get(0).hash == hash);
        let location = location.ok_or(LoadError::Missing { height })?;
        let part_location = location.select_range(offsets).ok_or(LoadError::Missing { height })?;
        let plan = ReadPlan::new([part_location], 0);
        let mut buffer = AlignedBuffer::new(plan.get_buffer_length());
        let is_complete = store.read_bodies(&plan, &mut buffer).map_err(LoadError::Io)?;
        let part = &buffer[plan.get_body_ranges()[0].clone()];
        let is_intact = is_complete && BodyChecksum::compute(&hash, part) == checksum;
        is_intact.then(|| part.to_vec()).ok_or(LoadError::CorruptBody { height, location })
    })
}
