//! Builds the replies of a connection for one of the node's own snapshot files.

use std::fs::File;
use std::io;
use std::ops::{Range, RangeInclusive};
use std::os::unix::fs::FileExt;

use bytes::Bytes;
use chainsync_core::pieces::{Outline, PieceLayout, PieceRange};
use chainsync_core::serve::{self, HeaderSource, LoadedRun, PayloadSource};
use chainsync_core::{BlockHash, BlockId};

use super::pieces::ReplyBuffer;
use super::reply::{ReplyError, Responder};
use crate::snapshot::ServedSnapshot;

/// Each load opens the file again, so that no client keeps a deleted one on the disk.
pub(super) struct SnapshotResponder<'a> {
    /// Supplies the memory.
    pub(super) responder: &'a Responder<'a>,
    pub(super) snapshot: &'a ServedSnapshot,
}

impl SnapshotResponder<'_> {
    /// Returns `None` if `read` fails. A client would ban this node for a corrupt chunk.
    fn read_file<T>(&self, read: impl FnOnce(&File) -> io::Result<T>) -> Option<T> {
        let result = File::open(&self.snapshot.path).and_then(|file| read(&file));
        result.inspect_err(|error| self.snapshot.report_error(error)).ok()
    }

    /// Reads only `pieces` of the chunk at `height`. Returns `None` unless they match `outline`.
    fn read_pieces(
        &self,
        height: u64,
        outline: &Outline,
        pieces: &PieceRange,
    ) -> Result<Option<Bytes>, ReplyError> {
        let layout = PieceLayout::new(&self.snapshot.chain);
        let (range, trailer) =
            (layout.locate_pieces(outline.body_length, pieces), outline.encode());
        let offset = self.snapshot.table.locate_body(height).start + range.start as u64;
        let mut reply = ReplyBuffer::allocate(self.responder, range.len() + trailer.len())?;
        let data = &mut reply.buffer[..range.len()];
        let is_intact = self.read_file(|file| file.read_exact_at(data, offset)).is_some()
            && outline.matches_pieces(layout, pieces, data);
        Ok(is_intact.then(|| reply.into_reply(0..range.len(), &trailer)))
    }
}

impl HeaderSource for SnapshotResponder<'_> {
    fn get_tip_height(&self) -> u64 {
        self.snapshot.table.hashes().get_tip_height()
    }

    fn get_hash(&self, height: u64) -> Option<BlockHash> {
        self.snapshot.table.hashes().get_hash(height)
    }

    /// The native protocol gives every hash with its height.
    fn find_heights(&self, hashes: &[BlockHash]) -> Vec<Option<u64>> {
        vec![None; hashes.len()]
    }
}

impl PayloadSource for SnapshotResponder<'_> {
    type Payload = Bytes;
    type Error = ReplyError;

    fn load_headers(&mut self, heights: Range<u64>) -> Result<Bytes, ReplyError> {
        let headers = Vec::from_iter(heights.map(|it| self.snapshot.table.encode_header(it)));
        self.copy_headers(&[headers.as_flattened()])
    }

    fn copy_headers(&mut self, headers: &[&[u8]]) -> Result<Bytes, ReplyError> {
        let bytes = headers.concat();
        Ok(ReplyBuffer::allocate(self.responder, bytes.len())?.into_reply(0..0, &bytes))
    }

    fn load_bodies(
        &mut self,
        mut heights: RangeInclusive<u64>,
        _: BlockHash,
    ) -> Result<Option<LoadedRun<Bytes>>, ReplyError> {
        let ServedSnapshot { chain, table, .. } = self.snapshot;
        let lengths = heights.clone().map(|height| table.get_body_length(height) as u32);
        let Some(plan) = serve::plan_run(chain, lengths.clone().count(), lengths) else {
            return Ok(None);
        };
        let mut reply = ReplyBuffer::allocate(self.responder, plan.length)?;
        let mut rest = &mut reply.buffer[..plan.length];
        let result = self.read_file(|file| {
            heights.try_for_each(|height| {
                let body = rest.split_off_mut(..table.get_body_length(height));
                table.read_body(file, height, body.expect("the plan has the sum of the lengths"))
            })
        });
        Ok(result.map(|()| (reply.into_reply(0..plan.length, &[]), Vec::new())))
    }

    fn load_pieces(
        &mut self,
        block: BlockId,
        pieces: &PieceRange,
    ) -> Result<Option<Bytes>, ReplyError> {
        let outlines = &self.responder.reader.outlines;
        let cached = outlines.lock().get(&block.hash);
        let outline = match cached {
            Some(outline) => outline,
            None => {
                let Some((body, _)) = self.load_bodies(block.height..=block.height, block.hash)?
                else {
                    return Ok(None);
                };
                let outline = Outline::compute(PieceLayout::new(&self.snapshot.chain), &body);
                outlines.lock().insert(block.hash, outline)
            }
        };
        self.read_pieces(block.height, &outline, pieces)
    }
}
