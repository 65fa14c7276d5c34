//! Header batches that wait in memory until their parent is in the tree.

use std::collections::{BTreeMap, BTreeSet};

use super::Context;
use super::session::{JobKind, Session, Strategy};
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
    /// The last peer for which memory was to be revoked.
    last_requester: Option<PeerId>,
}

fn restart_lookahead(sessions: &mut BTreeMap<PeerId, Session>) {
    for session in sessions.values_mut() {
        if let Strategy::Skeleton(skeleton) = session.strategy_mut() {
            skeleton.restart_lookahead();
        }
    }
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
            restart_lookahead(sessions);
        }
    }

    /// Frees memory for one of `requesters`, which have found the share full. The peer that holds the
    /// most for another chain loses its farthest segments, until it holds no more than this chain will.
    pub(super) fn revoke_segments<S>(
        &mut self,
        context: &mut Context<'_, S>,
        sessions: &mut BTreeMap<PeerId, Session>,
        requesters: &BTreeSet<PeerId>,
    ) {
        let next = requesters.iter().find(|id| Some(**id) > self.last_requester);
        let Some(&requester) = next.or(requesters.first()) else { return };
        self.last_requester = Some(requester);
        let Strategy::Skeleton(skeleton) = sessions[&requester].strategy() else { return };
        let waiting = self.segments.iter().filter(|(key, _)| !self.linkable.contains(key));
        let waiting = waiting.map(|(_, it)| (it.sender, it.parent, it.get_last(), None));
        let requested = sessions.values().filter(|it| it.has_skeleton()).flat_map(|session| {
            let jobs = session.jobs().iter().filter(|(_, job)| job.kind == JobKind::Lookahead);
            jobs.filter_map(|(id, job)| {
                Some((session.id(), *job.locator.first()?, job.end?, Some(*id)))
            })
        });
        let (mut own_count, mut holders) = (0, BTreeMap::<_, (u64, Vec<_>)>::new());
        for (sender, parent, last, request) in waiting.chain(requested) {
            if sender == requester || skeleton.has_entry(last) {
                own_count += last.height - parent.height;
            } else {
                let (header_count, segments) = holders.entry(sender).or_default();
                *header_count += last.height - parent.height;
                segments.push((parent, last, request));
            }
        }
        let Some((sender, (mut held_count, mut segments))) =
            holders.into_iter().max_by_key(|(_, (header_count, _))| *header_count)
        else {
            return;
        };
        segments.sort_unstable();
        let segment_count = segments.len();
        while let Some((parent, last, request)) = segments
            .pop_if(|(parent, last, _)| own_count + 2 * (last.height - parent.height) <= held_count)
        {
            own_count += last.height - parent.height;
            held_count -= last.height - parent.height;
            if request.is_none() {
                self.segments.remove(&(parent, last.hash));
            }
            if let Some(session) = sessions.get_mut(&sender) {
                session.revoke_lookahead(context, request);
            }
        }
        if segments.len() < segment_count {
            restart_lookahead(sessions);
        }
    }
}
