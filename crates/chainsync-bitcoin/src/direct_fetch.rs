//! Makes a full node fetch a long reply's blocks from a peer that advertises no block service.
//!
//! From such a peer, it requests blocks only on a `headers` message whose last header is at most 16
//! blocks above those that it has or awaits. So the headers are also announced in batches.

use std::collections::VecDeque;

use chainsync_core::BlockHash;

use crate::HEADER_LENGTH;
use crate::codec::HEADER_STRIDE;
use crate::hash::hash_parts;

const MAX_DIRECT_FETCH_COUNT: usize = 16;
/// A batch is announced while the last block of the previous one is still awaited.
const BATCH_COUNT: usize = 8;

/// The last header of the announced batch, and of each further one.
#[derive(Debug, Default)]
pub(crate) struct DirectFetch(VecDeque<[u8; HEADER_STRIDE]>);

impl DirectFetch {
    /// Returns the first two batches of the reply `headers`, if that is too long for one fetch and
    /// has at most `body_count` headers. A peer ignores them if its own branch has more work.
    pub(crate) fn start_batches<'a>(
        &mut self,
        headers: &'a [u8],
        body_count: u64,
    ) -> Option<&'a [u8]> {
        let entries = headers.as_chunks::<HEADER_STRIDE>().0;
        (entries.len() > MAX_DIRECT_FETCH_COUNT && entries.len() as u64 <= body_count).then(|| {
            self.0 = entries.chunks(BATCH_COUNT).filter_map(<[_]>::last).copied().collect();
            &headers[..MAX_DIRECT_FETCH_COUNT * HEADER_STRIDE]
        })
    }

    /// Returns the header to announce with the block `hash`, if that block ends a batch.
    pub(crate) fn advance_batch(&mut self, hash: BlockHash) -> Option<[u8; HEADER_STRIDE]> {
        let index = self.0.iter().position(|it| hash_parts(&[&it[..HEADER_LENGTH]]) == hash.0)?;
        self.0.drain(..=index);
        self.0.front().copied()
    }
}
