//! Makes a full node fetch a long reply's blocks from a peer that advertises no block service.
//!
//! From such a peer, it requests blocks only on a `headers` message whose last header is at most 16
//! blocks above those that it has or awaits. So the headers are also announced in batches.
//! A peer that has the headers requests none. So the codec requests them on its behalf, once.

use std::collections::VecDeque;

use chainsync_core::wire::BlockReference;
use chainsync_core::{BlockHash, RequestId};

use crate::HEADER_LENGTH;
use crate::codec::HEADER_STRIDE;
use crate::hash::hash_parts;

const MAX_DIRECT_FETCH_COUNT: usize = 16;
/// A batch is announced while the last block of the previous one is still awaited.
const BATCH_COUNT: usize = 8;

#[derive(Debug, Default)]
pub(crate) struct DirectFetch {
    /// The last header of the announced batch, and of each further one.
    batch_ends: VecDeque<[u8; HEADER_STRIDE]>,
    /// A block of the local chain that is not above the height in the peer's handshake.
    base: Option<BlockReference>,
    /// The request on the peer's behalf, and how many blocks the peer lacked then.
    local_request: Option<(RequestId, usize)>,
}

impl DirectFetch {
    /// Takes the base from the first local `locator` that reaches down to `peer_height`.
    pub(crate) fn record_locator(&mut self, locator: &[BlockReference], peer_height: u64) {
        let is_base = |it: &&BlockReference| it.height.is_some_and(|height| height <= peer_height);
        self.base = self.base.or(locator.iter().find(is_base).copied());
    }

    /// Whether the request is due for a peer that lacks `missing_count` of `body_count` blocks.
    pub(crate) fn needs_request(&self, missing_count: u64, body_count: u64) -> bool {
        (self.base.is_some() && self.local_request.is_none())
            && (MAX_DIRECT_FETCH_COUNT as u64 + 1..=body_count).contains(&missing_count)
    }

    /// Returns the locator of the request `id`.
    pub(crate) fn start_request(
        &mut self,
        id: RequestId,
        missing_count: u64,
    ) -> Vec<BlockReference> {
        self.local_request = Some((id, missing_count as usize));
        Vec::from_iter(self.base)
    }

    /// Returns the first batch or two of the reply `headers` to `id`, if that is too long for one fetch and
    /// has at most `body_count` headers. A peer ignores them if its own branch has more work.
    pub(crate) fn start_batches<'a>(
        &mut self,
        id: RequestId,
        headers: &'a [u8],
        body_count: u64,
    ) -> Option<&'a [u8]> {
        let entries = headers.as_chunks::<HEADER_STRIDE>().0;
        let missing_count = self.local_request.filter(|it| it.0 == id).map(|it| it.1);
        let entries = &entries[missing_count.map_or(0, |it| entries.len().saturating_sub(it))..];
        (entries.len() > MAX_DIRECT_FETCH_COUNT && entries.len() as u64 <= body_count).then(|| {
            let ends = entries.chunks(BATCH_COUNT).filter_map(<[_]>::last).copied();
            // The peer may be fetching the batches of its own request.
            let previous = self.batch_ends.iter().copied().filter(|_| missing_count.is_some());
            self.batch_ends = ends.chain(previous).collect();
            // The peer's height includes any rival branch, so it may lack blocks below `entries` too.
            let count = if missing_count.is_some() { BATCH_COUNT } else { MAX_DIRECT_FETCH_COUNT };
            entries[..count].as_flattened()
        })
    }

    /// Returns the header to announce with the block `hash`, if that block ends a batch.
    pub(crate) fn advance_batch(&mut self, hash: BlockHash) -> Option<[u8; HEADER_STRIDE]> {
        let is_block = |it: &[u8; HEADER_STRIDE]| hash_parts(&[&it[..HEADER_LENGTH]]) == hash.0;
        let index = self.batch_ends.iter().position(is_block)?;
        self.batch_ends.drain(..=index);
        self.batch_ends.front().copied()
    }
}
