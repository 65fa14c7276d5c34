//! The next segments: the hash with which each ends, and the peers that offer it.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Range;

use super::{COHORT_SEGMENT_COUNT, Relay};
use crate::headers::Context;
use crate::headers::session::{Session, Strategy};
use crate::headers::skeleton::STRIDE;
use crate::meter::Seconds;
use crate::tree::{HeaderNode, Result};
use crate::{BlockId, HeaderBatch, MemoryClass, PeerId, Storage};

/// The window has the segments that arrive in this time. Members can keep each other's uplinks busy
/// only if they hold different ones.
const WINDOW_TIME: Seconds = 8.0;
const MIN_SEGMENT_COUNT: u64 = 4;
/// It takes at most this part of the header memory, and leaves as much for the linked segments.
const MEMORY_DIVISOR: usize = 3;

/// Where a peer is, from the cheapest to the most expensive.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Role {
    /// A member of the site that downloads the same segments, or one of many that are ahead.
    LocalRelay,
    /// One of a few members of the site that are ahead.
    LocalSource,
    /// A member elsewhere that downloads the same segments.
    RemoteRelay,
    RemoteSource,
}

/// The peers that name each end of one segment.
type Offers = Vec<(BlockId, Vec<(PeerId, Role)>)>;

#[derive(Debug)]
pub(super) struct Slot {
    pub(super) index: u64,
    /// The last block of the previous segment, if that is known.
    pub(super) start: Option<BlockId>,
    /// The last block that most peers name, if any does.
    pub(super) end: Option<BlockId>,
    /// The peers that offer it, apart from those that have just failed.
    pub(super) holders: Vec<(PeerId, Role)>,
}

#[derive(Debug)]
pub(super) struct Window {
    linked_height: u64,
    max_count: u64,
    /// Consecutive, from the segment that follows the leading chain.
    pub(super) slots: Vec<Slot>,
    /// The index of the next segment of the median member of the cohort, or this node's if that is lower.
    pub(super) cohort_index: u64,
    agreeing_peers: BTreeSet<PeerId>,
}

/// Returns the role of each peer that can send segments of the chain of `front`.
fn assign_roles<'a, S: Storage>(
    context: &Context<'_, S>,
    relay: &Relay,
    sessions: &'a BTreeMap<PeerId, Session>,
    front: HeaderNode,
) -> Vec<(&'a Session, Role)> {
    let (tree, height) = (&*context.tree, front.id.height);
    let is_level = |id| relay.neighbors.get(&id).is_some_and(|it| it.is_level(context.now, height));
    let is_ahead = |id| context.peers.get(&id).is_some_and(|it| it.claim().height > height);
    let (level, others): (Vec<_>, Vec<_>) = relay
        .site_members
        .iter()
        .filter(|(_, is_used)| **is_used)
        .map(|(id, _)| id)
        .partition(|id| is_level(**id));
    let are_sources_scarce = others.into_iter().filter(|id| is_ahead(*id)).count() <= level.len();
    let usable = sessions.values().filter(|session| {
        session.has_skeleton()
            && !context.peers[&session.id()].is_mirror()
            && tree.is_ancestor(tree.get_pin(session.id()), front)
    });
    let find_role = |id| match (relay.site_members.contains_key(&id), is_level(id)) {
        (true, false) if are_sources_scarce => Role::LocalSource,
        (true, _) => Role::LocalRelay,
        (false, true) => Role::RemoteRelay,
        (false, false) => Role::RemoteSource,
    };
    usable.map(|session| (session, find_role(session.id()))).collect()
}

fn find_cohort_height(now: Seconds, relay: &Relay, linked_height: u64) -> u64 {
    let neighbors = relay.site_members.keys().filter_map(|id| relay.neighbors.get(id));
    let level = neighbors.filter(|it| it.is_level(now, linked_height));
    let mut heights =
        Vec::from_iter(level.filter_map(|it| it.get_linked_height(now)).chain([linked_height]));
    heights.sort_unstable();
    heights[heights.len() / 2].min(linked_height)
}

/// Returns how many segments the node may hold above the leading chain, and how many below.
fn compute_max_count<S: Storage>(context: &Context<'_, S>) -> u64 {
    let capacity =
        HeaderBatch::compute_capacity(STRIDE as usize, context.tree.chain().header_length());
    let bytes = context.memory.get_share(MemoryClass::Headers).limit() / MEMORY_DIVISOR;
    ((bytes / capacity) as u64).clamp(1, COHORT_SEGMENT_COUNT)
}

/// Returns the indexes of the segments in the window. Segment `n` ends at height `n * STRIDE`.
fn select_indexes<S: Storage>(
    context: &Context<'_, S>,
    relay: &Relay,
    (linked_height, target_height): (u64, u64),
) -> Range<u64> {
    let count = (WINDOW_TIME * relay.segment_meter.get_rate(context.now)) as u64;
    let first_index = linked_height / STRIDE + 1;
    // The window does not shrink while the next segment is late.
    let entered = relay.download.as_ref().and_then(|it| it.entry_times.keys().next_back());
    let end_index = (first_index + count.max(MIN_SEGMENT_COUNT))
        .max(entered.map_or(0, |index| index + 1))
        .min(first_index + compute_max_count(context))
        .min(target_height.div_ceil(STRIDE) + 1);
    first_index..end_index
}

/// Returns the ends up to `max_height` that the peer of `session` names. `checkpoint` takes the place
/// of the last.
fn iter_offers<'a>(
    relay: &'a Relay,
    session: &'a Session,
    max_height: u64,
    checkpoint: Option<BlockId>,
) -> impl Iterator<Item = BlockId> {
    let is_near = move |end: &&BlockId| end.height <= max_height;
    let entries = get_entries(session).into_iter().flatten();
    let announced = relay.neighbors.get(&session.id()).into_iter().flat_map(|it| &it.ends);
    let has_checkpoint = move |it: &BlockId| {
        it.height <= max_height
            && get_entries(session)
                .and_then(VecDeque::back)
                .is_some_and(|last| last.height >= it.height)
    };
    let ends = entries.take_while(is_near).chain(announced.take_while(is_near)).copied();
    ends.chain(checkpoint.filter(has_checkpoint)).filter(move |end| {
        match checkpoint.filter(|it| end.height.div_ceil(STRIDE) == it.height.div_ceil(STRIDE)) {
            Some(checkpoint) => *end == checkpoint,
            None => end.height.is_multiple_of(STRIDE),
        }
    })
}

fn get_entries(session: &Session) -> Option<&VecDeque<BlockId>> {
    match session.strategy() {
        Strategy::Skeleton(skeleton) => Some(skeleton.entries()),
        Strategy::Locator(_) => None,
    }
}

impl Window {
    /// Collects the segments from `front` up to `target_height`, which is above it.
    pub(super) fn new<S: Storage>(
        context: &Context<'_, S>,
        relay: &Relay,
        sessions: &BTreeMap<PeerId, Session>,
        (front, target_height): (HeaderNode, u64),
    ) -> Result<Self> {
        let (now, tree, linked_height) = (context.now, &*context.tree, front.id.height);
        let indexes = select_indexes(context, relay, (linked_height, target_height));
        let checkpoint = tree.anchor.checkpoints.get(&target_height);
        let checkpoint = checkpoint.map(|&hash| BlockId { height: target_height, hash });
        let is_needed = |end: &BlockId| {
            end.height > linked_height
                && relay.download.iter().all(|it| !it.rejected_ends.contains(end))
        };
        let mut offers = vec![Offers::new(); indexes.clone().count()];
        let peers = assign_roles(context, relay, sessions, front);
        for &(session, role) in &peers {
            let (holder, max_height) = ((session.id(), role), (indexes.end - 1) * STRIDE);
            for end in iter_offers(relay, session, max_height, checkpoint).filter(is_needed) {
                let offers = &mut offers[(end.height.div_ceil(STRIDE) - indexes.start) as usize];
                match offers.iter_mut().find(|(it, _)| *it == end) {
                    Some((_, holders)) if holders.last() == Some(&holder) => {}
                    Some((_, holders)) => holders.push(holder),
                    None => offers.push((end, vec![holder])),
                }
            }
        }
        let mut start = tree.read_ancestor(front, (indexes.start - 1) * STRIDE)?.map(|it| it.id);
        let is_usable = |id: &PeerId| {
            relay.site_members.get(id) != Some(&false)
                && relay.neighbors.get(id).is_none_or(|it| it.is_usable(now))
        };
        let create_slot = |(index, offers): (u64, Offers)| {
            let (end, holders) = offers.into_iter().max_by_key(|(_, it)| it.len()).unzip();
            let mut holders = holders.unwrap_or_default();
            holders.retain(|(id, _)| is_usable(id));
            Slot { index, start: std::mem::replace(&mut start, end), end, holders }
        };
        let slots = Vec::from_iter(indexes.zip(offers).map(create_slot));
        let agrees = |(session, role): &&(&Session, Role)| {
            // The tip of a member that is downloading too is within a segment that it announces.
            let is_relay = matches!(role, Role::LocalRelay | Role::RemoteRelay);
            let is_next = |entry: BlockId, end: BlockId| {
                entry == end || Some(end) == checkpoint || (is_relay && entry.height < end.height)
            };
            get_entries(session).and_then(VecDeque::front).is_none_or(|&entry| {
                entry.height > linked_height && slots[0].end.is_some_and(|end| is_next(entry, end))
            })
        };
        let agreeing_peers = peers.iter().filter(agrees).map(|(it, _)| it.id()).collect();
        Ok(Self {
            linked_height,
            max_count: compute_max_count(context),
            cohort_index: find_cohort_height(now, relay, linked_height) / STRIDE + 1,
            slots,
            agreeing_peers,
        })
    }

    /// Returns the peers whose next headers are those of the first slot.
    pub(super) fn list_agreeing_peers(&self) -> BTreeSet<PeerId> {
        self.agreeing_peers.clone()
    }

    /// Whether the memory has room to go on serving the linked segment that ends with `end`.
    pub(super) fn retains(&self, end: BlockId) -> bool {
        end.height + self.max_count * STRIDE > self.linked_height
    }

    /// Whether the segment that ends with `end` is above the leading chain, and has no rival that more
    /// peers name.
    pub(super) fn may_need(&self, end: BlockId) -> bool {
        let offset = end.height.div_ceil(STRIDE).checked_sub(self.slots[0].index);
        let slot = offset.and_then(|offset| self.slots.get(offset as usize));
        end.height > self.linked_height && slot.is_some_and(|it| it.end.is_none_or(|it| it == end))
    }
}
