//! Serves `getblocks`, by which a client that does not sync headers first lists block hashes.

use chainsync_core::wire::{BlockReference, MAX_LOCATOR_LENGTH, Message};
use chainsync_core::{BlockHash, RequestId};

use crate::pending::PendingRequests;

/// Most hashes in the `inv` that answers a `getblocks`.
const MAX_LIST_LENGTH: usize = 500;
const MAX_PENDING_LISTS: usize = 8;

/// The `getblocks` requests of one connection. To the server each is a skeleton with stride 1.
#[derive(Debug, Default)]
pub(crate) struct BlockLists {
    stop_hashes: PendingRequests<Option<BlockHash>, MAX_PENDING_LISTS>,
    /// The last hash of a list that was cut at [`MAX_LIST_LENGTH`].
    continuation: Option<BlockHash>,
}

impl BlockLists {
    /// Returns the request for the hashes after `locator`, or after genesis if no entry is known.
    pub(crate) fn convert_request(
        &mut self,
        id: RequestId,
        mut locator: Vec<BlockReference>,
        stop: Option<BlockHash>,
        genesis_hash: BlockHash,
    ) -> Message {
        self.stop_hashes.insert(id, stop);
        locator.truncate(MAX_LOCATOR_LENGTH - 1);
        locator.push(BlockReference { hash: genesis_hash, height: None });
        Message::GetSkeleton { id, locator, stride: 1 }
    }

    /// Returns the prefix of `hashes` that answers the request `id`. It excludes the stop hash.
    pub(crate) fn select_hashes<'a>(
        &mut self,
        id: RequestId,
        hashes: &'a [BlockHash],
    ) -> &'a [BlockHash] {
        let stop = self.stop_hashes.remove_by_id(id).flatten();
        let listed = hashes.iter().take(MAX_LIST_LENGTH).take_while(|hash| Some(**hash) != stop);
        let hashes = &hashes[..listed.count()];
        self.continuation = hashes.get(MAX_LIST_LENGTH - 1).copied().or(self.continuation);
        hashes
    }

    /// Whether the tip must be announced with the block `hash`. That makes the client ask for the
    /// next list.
    pub(crate) fn take_continuation(&mut self, hash: BlockHash) -> bool {
        self.continuation.take_if(|continuation| *continuation == hash).is_some()
    }
}
