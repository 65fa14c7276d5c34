//! Header batches that wait in memory until their parent is in the tree.

use std::collections::{BTreeMap, BTreeSet};

use super::Context;
use super::session::{Session, Strategy};
use crate::meter::Seconds;
use crate::{BlockHash, BlockId, HeaderBatch, PeerId, Storage};

/// A segment is dropped once it is this old, and its sender's pin has not advanced for as long.
const SEGMENT_TIMEOUT: Seconds = 10.0;

#[derive(Debug)]
pub(super) struct Segment {
    pub(super) parent: BlockId,
    /// Not empty.
    pub(super) batch: HeaderBatch,
    pub(super) sender: PeerId,
    pub(super) received_at: Seconds,
}

impl Segment {
    pub(super) fn get_last(&self) -> BlockId {
        let hashes = self.batch.hashes();
        BlockId { height: self.parent.height + hashes.len() as u64, hash: hashes[hashes.len() - 1] }
    }
}

/// The parent of a segment and the hash of its last header.
type Key = (BlockId, BlockHash);

#[derive(Debug, Default)]
pub(super) struct Lookahead {
    segments: BTreeMap<Key, Segment>,
    /// The segments whose parent is in the tree.
    linkable: BTreeSet<Key>,
}

impl Lookahead {
    pub(super) fn insert(&mut self, segment: Segment, is_linkable: bool) {
        let key = (segment.parent, segment.get_last().hash);
        self.segments.entry(key).or_insert(segment);
        self.linkable.extend(is_linkable.then_some(key));
    }

    pub(super) fn has_segment(&self, parent: BlockId, last: BlockId) -> bool {
        self.segments.contains_key(&(parent, last.hash))
    }

    pub(super) fn has_child(&self, parent: BlockId) -> bool {
        let next = self.segments.range((parent, BlockHash::default())..).next();
        next.is_some_and(|(key, _)| key.0 == parent)
    }

    pub(super) fn has_linkable_segment(&self) -> bool {
        !self.linkable.is_empty()
    }

    /// Records that the tree has the headers with `hashes`, which start at `first_height`.
    pub(super) fn mark_linked(&mut self, first_height: u64, hashes: &[BlockHash]) {
        let create_key = |height| (BlockId { height, ..BlockId::default() }, BlockHash::default());
        let keys = create_key(first_height)..create_key(first_height + hashes.len() as u64);
        let is_linked = |id: BlockId| hashes[(id.height - first_height) as usize] == id.hash;
        let candidates = self.segments.range(keys).map(|(key, _)| *key);
        self.linkable.extend(candidates.filter(|key| is_linked(key.0)));
    }

    /// Removes the lowest segment whose parent is in the tree.
    pub(super) fn pop_linkable(&mut self) -> Option<Segment> {
        self.segments.remove(&self.linkable.pop_first()?)
    }

    pub(super) fn remove_unused<S: Storage>(
        &mut self,
        context: &Context<'_, S>,
        sessions: &mut BTreeMap<PeerId, Session>,
    ) {
        let segment_count = self.segments.len();
        let is_recent = |time: Seconds| context.now - time < SEGMENT_TIMEOUT;
        self.segments.retain(|key, segment| {
            let is_approaching = |sender: &Session| {
                is_recent(sender.advanced_at())
                    && !sender.has_failed()
                    && context.tree.get_pin(sender.id()).id.height < segment.parent.height
            };
            is_recent(segment.received_at)
                || self.linkable.contains(key)
                || sessions.get(&segment.sender).is_some_and(is_approaching)
        });
        if self.segments.len() < segment_count {
            for session in sessions.values_mut() {
                if let Strategy::Skeleton(skeleton) = session.strategy_mut() {
                    skeleton.restart_lookahead();
                }
            }
        }
    }
}
