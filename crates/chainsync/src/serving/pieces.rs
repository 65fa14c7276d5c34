//! Builds the reply to a request for pieces, from a body that is arriving, cached or stored.

use std::ops::Range;

use bytes::Bytes;
use chainsync_core::pieces::{AssemblyState, Outline, PieceLayout, PieceRange};
use chainsync_core::{BlockId, Reservation, round_up_capacity};
use chainsync_store::ReadPlan;

use super::reply::{ReplyError, Responder};
use crate::buffer_pool::Buffer;
use crate::reader::{Lease, LoadError};

/// Memory for pieces and the outline that follows them.
pub(super) struct ReplyBuffer {
    pub(super) buffer: Buffer,
    _reservations: [Reservation; 2],
}

impl AsRef<[u8]> for ReplyBuffer {
    fn as_ref(&self) -> &[u8] {
        &self.buffer
    }
}

impl ReplyBuffer {
    pub(super) fn allocate(responder: &Responder, length: usize) -> Result<Self, LoadError> {
        let _reservations = responder.reserve_memory(round_up_capacity(length))?;
        let buffer = responder.reader.pool.allocate(length).map_err(|_| LoadError::NoMemory)?;
        Ok(Self { buffer, _reservations })
    }

    /// Returns the pieces at `data`, followed by `trailer`.
    pub(super) fn into_reply(mut self, data: Range<usize>, trailer: &[u8]) -> Bytes {
        let end = data.end + trailer.len();
        self.buffer[data.end..end].copy_from_slice(trailer);
        Bytes::from_owner(self).slice(data.start..end)
    }
}

pub(super) fn load_pieces(
    responder: &Responder,
    block: BlockId,
    pieces: &PieceRange,
) -> Result<Option<Bytes>, ReplyError> {
    let (reader, layout) = (responder.reader, PieceLayout::new(&*responder.reader.chain));
    let copy_pieces = |body: &[u8], outline: &Outline| {
        let (data, trailer) =
            (&body[layout.locate_pieces(outline.body_length, pieces)], outline.encode());
        let mut reply = ReplyBuffer::allocate(responder, data.len() + trailer.len())?;
        reply.buffer[..data.len()].copy_from_slice(data);
        Ok(Some(reply.into_reply(0..data.len(), &trailer)))
    };
    let mut is_being_written = false;
    if let Some(assembly) = reader.assemblies.get(&block.hash) {
        let read = |body: &Buffer, outline: &Outline| copy_pieces(body, outline);
        if let Some(result) = assembly.read_pieces(pieces, read) {
            return result;
        }
        is_being_written = matches!(assembly.get_state(), AssemblyState::Complete(..));
    }
    let outline = reader.outlines.lock().get(&block.hash);
    let is_cached = reader.cache.lock().get(block.height).is_some();
    if let Some(outline) = outline.as_ref().filter(|_| !is_cached)
        && let Some(reply) = read_stored_pieces(responder, block, outline, pieces)?
    {
        return Ok(Some(reply));
    }
    // The lease ends with this call. The share for reloads may have no room for it and the copy.
    let (quota, spare_quota) = responder.quota;
    let lease = match Lease::acquire(reader, block.height, (1, 0), (quota.get_root(), spare_quota))
    {
        Err(LoadError::Missing { .. }) if is_being_written => {
            return Err(ReplyError::NotDownloaded);
        }
        result => result?,
    };
    let stored = lease.bodies.get_block(block.height);
    if stored.hash != block.hash {
        return Ok(None);
    }
    let outline = outline.unwrap_or_else(|| {
        let outline = Outline::compute(layout, stored.body);
        reader.outlines.lock().insert(block.hash, outline)
    });
    copy_pieces(stored.body, &outline)
}

/// Reads only `pieces` from the disk. Returns `None` unless they match `outline`; reading the whole
/// body then finds and reports the cause.
fn read_stored_pieces(
    responder: &Responder,
    block: BlockId,
    outline: &Outline,
    pieces: &PieceRange,
) -> Result<Option<Bytes>, LoadError> {
    let (reader, layout) = (responder.reader, PieceLayout::new(&*responder.reader.chain));
    let (headers, trailer) = (reader.read_headers(block.height, 1)?, outline.encode());
    reader.read_store(|store| {
        let location = store.locate_bodies(block.height, &headers).map_err(LoadError::Io)?[0];
        let offsets = layout.locate_pieces(outline.body_length, pieces);
        let plan = ReadPlan::new(location.and_then(|body| body.select_range(offsets)), 0);
        let [data] = plan.get_body_ranges() else { return Ok(None) };
        let mut reply = ReplyBuffer::allocate(responder, plan.get_buffer_length() + trailer.len())?;
        store.read_bodies(&plan, &mut reply.buffer).map_err(LoadError::Io)?;
        let is_intact = outline.matches_pieces(layout, pieces, &reply.buffer[data.clone()]);
        Ok(is_intact.then(|| reply.into_reply(data.clone(), &trailer)))
    })
}
