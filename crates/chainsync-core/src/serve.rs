//! Resolves a peer's requests against the served header chain.
//!
//! The functions do no I/O of their own and accept any decoded request. They cover both protocol
//! families: a [`BlockReference`] with a height is checked at that height, and one without is
//! looked up by hash.

use std::collections::BTreeMap;
use std::ops::{Range, RangeInclusive};
use std::sync::Arc;

use parking_lot::Mutex;

use crate::pieces::PieceRange;
use crate::wire::{
    BlockReference, MAX_HEADER_COUNT, MAX_RUN_BYTES, MAX_RUN_COUNT, MAX_SKELETON_LENGTH, Message,
    PayloadKind, is_named_request,
};
use crate::{BlockHash, BlockId, Chain, HeaderBatch, HeaderRecords, RequestId, Reservation};

/// The header chain that a server offers, from genesis to its tip.
pub trait HeaderSource {
    /// Height of the last header that may be served.
    fn get_tip_height(&self) -> u64;

    /// Returns the hash at `height`, which is at most the tip height; `None` if it is unreadable.
    fn get_hash(&self, height: u64) -> Option<BlockHash>;

    /// Returns the height of each of `hashes`. Called only for references without a height.
    fn find_heights(&self, hashes: &[BlockHash]) -> Vec<Option<u64>>;
}

/// A chain in memory, where index equals height. Lookup by hash is a linear search.
impl HeaderSource for [BlockHash] {
    fn get_tip_height(&self) -> u64 {
        self.len().saturating_sub(1) as u64
    }

    fn get_hash(&self, height: u64) -> Option<BlockHash> {
        self.get(usize::try_from(height).ok()?).copied()
    }

    fn find_heights(&self, hashes: &[BlockHash]) -> Vec<Option<u64>> {
        let find_height = |hash| self.iter().rposition(|entry| entry == hash);
        hashes.iter().map(|hash| find_height(hash).map(|index| index as u64)).collect()
    }
}

/// The answer to a request. `P` is the server's type for a payload.
#[derive(Debug)]
pub enum Reply<P> {
    /// A skeleton or a refusal.
    Message(Message),
    /// An empty header payload.
    NoHeaders(RequestId),
    /// Headers or bodies.
    Payload {
        /// Id of the request.
        id: RequestId,
        /// What the bytes are.
        kind: PayloadKind,
        /// The bytes.
        payload: P,
        /// The length of each body, if their headers have none.
        body_lengths: Vec<u32>,
        /// Present if `payload` is compressed; see [`Message::Compressed`].
        expanded_length: Option<u32>,
    },
}

impl<P> Reply<P> {
    /// Returns the reply of a node that does not have what `request` asks for.
    pub fn empty(id: RequestId, request: &Message) -> Self {
        match request {
            Message::GetHeaders { .. } => Self::NoHeaders(id),
            _ => Self::Message(Message::NotFound(id)),
        }
    }
}

/// The headers from the main log up to a block that a signer names.
#[derive(Debug)]
pub struct SideBranch {
    pub(crate) tip: BlockId,
    pub(crate) records: HeaderRecords,
    pub(crate) reservation: Reservation,
}

/// The segments of headers that a member passes on before they are in its main log, by their last
/// block. Clones share them, so a segment can be served as soon as it is announced.
pub(crate) type SharedSegments = Arc<Mutex<BTreeMap<BlockId, Arc<HeaderBatch>>>>;

/// The headers that a node serves besides its main log, and only to a peer that names the last.
#[derive(Clone, Debug, Default)]
pub struct SideBranches(pub(crate) Vec<Arc<SideBranch>>, pub(crate) SharedSegments);

impl SideBranches {
    /// Returns the bytes that they hold of the budget.
    pub fn count_reserved_bytes(&self) -> usize {
        self.0.iter().map(|branch| branch.reservation.bytes()).sum()
    }
}

/// Concatenated bodies, and their lengths if their headers have none.
pub type LoadedRun<P> = (P, Vec<u32>);

/// A served chain that also loads payloads.
pub trait PayloadSource: HeaderSource {
    /// The loaded bytes, with their memory.
    type Payload;
    /// Why a load failed.
    type Error;

    /// Loads the headers at `heights`, which is not empty, or a prefix of them.
    fn load_headers(&mut self, heights: Range<u64>) -> Result<Self::Payload, Self::Error>;

    /// Copies `headers`, which are in memory, into a payload.
    fn copy_headers(&mut self, headers: &[&[u8]]) -> Result<Self::Payload, Self::Error>;

    /// Loads the bodies at `heights` that [`plan_run`] selects, and returns them with its table.
    /// Returns `None` unless `heights` ends with the block `last_hash`.
    fn load_bodies(
        &mut self,
        heights: RangeInclusive<u64>,
        last_hash: BlockHash,
    ) -> Result<Option<LoadedRun<Self::Payload>>, Self::Error>;

    /// Loads `pieces` of the body of `block`, followed by its outline. The body may be incomplete.
    fn load_pieces(
        &mut self,
        block: BlockId,
        pieces: &PieceRange,
    ) -> Result<Option<Self::Payload>, Self::Error>;
}

/// Returns the reply to `request`, whose id is `id`.
pub fn build_reply<S: PayloadSource>(
    source: &mut S,
    side_branches: &SideBranches,
    id: RequestId,
    request: &Message,
) -> Result<Reply<S::Payload>, S::Error> {
    let loaded = match request {
        Message::GetSkeleton { locator, stride, .. } => {
            return Ok(Reply::Message(resolve_skeleton(source, id, locator, *stride)));
        }
        Message::GetHeaders { locator, stop, max_count, .. }
            if is_named_request(locator, *stop) =>
        {
            let headers = load_ancestors(source, side_branches, locator[0], *max_count)?;
            headers.map(|headers| (PayloadKind::Headers, (headers, Vec::new())))
        }
        Message::GetHeaders { locator, stop, max_count, .. } => {
            match resolve_headers(source, locator, *stop, *max_count) {
                heights if heights.is_empty() => None,
                heights => {
                    Some((PayloadKind::Headers, (source.load_headers(heights)?, Vec::new())))
                }
            }
        }
        Message::GetBodies { last, count, .. } => match resolve_bodies(source, *last, *count) {
            Some(heights) => {
                source.load_bodies(heights, last.hash)?.map(|bodies| (PayloadKind::Bodies, bodies))
            }
            None => None,
        },
        Message::GetPieces { block, pieces, .. } => match resolve_bodies(source, *block, 1) {
            Some(heights) => source
                .load_pieces(BlockId { height: *heights.end(), hash: block.hash }, pieces)?
                .map(|payload| (PayloadKind::Bodies, (payload, Vec::new()))),
            None => None,
        },
        _ => None,
    };
    Ok(match loaded {
        Some((kind, (payload, body_lengths))) => {
            Reply::Payload { id, kind, payload, body_lengths, expanded_length: None }
        }
        None => Reply::empty(id, request),
    })
}

/// Loads at most `max_count` headers that end with `last`. Those of a side branch go back to the
/// main log at most.
fn load_ancestors<S: PayloadSource>(
    source: &mut S,
    side_branches: &SideBranches,
    last: BlockReference,
    max_count: u32,
) -> Result<Option<S::Payload>, S::Error> {
    let id = last.height.map(|height| BlockId { height, hash: last.hash });
    // A segment leaves this map only after it has entered the main log.
    let batch = id.and_then(|id| side_branches.1.lock().get(&id).cloned());
    // It may be invalid in context, which only a member that asks for all of it excuses.
    if let Some(batch) = batch.filter(|batch| batch.hashes().len() == max_count as usize) {
        let indexes = 0..batch.hashes().len();
        return source.copy_headers(&Vec::from_iter(indexes.map(|it| batch.header(it)))).map(Some);
    }
    if let Some(height) = find_first_match(source, &[last]) {
        let heights = height.saturating_sub(max_count.into()) + 1..height + 1;
        return (!heights.is_empty()).then(|| source.load_headers(heights)).transpose();
    }
    let branch = side_branches.0.iter().find(|branch| last == branch.tip.into());
    let Some(SideBranch { records, .. }) = branch.map(|it| &**it).filter(|_| max_count > 0) else {
        return Ok(None);
    };
    let records = records.iter().skip(records.len().saturating_sub(max_count as usize));
    source.copy_headers(&Vec::from_iter(records.map(|record| record.header))).map(Some)
}

/// Returns the height of the first of `references` that is on the served chain.
pub fn find_first_match<S: HeaderSource + ?Sized>(
    source: &S,
    references: &[BlockReference],
) -> Option<u64> {
    let tip_height = source.get_tip_height();
    let without_height = references.iter().filter(|reference| reference.height.is_none());
    let hashes: Vec<_> = without_height.map(|reference| reference.hash).collect();
    let heights = if hashes.is_empty() { Vec::new() } else { source.find_heights(&hashes) };
    let mut heights = heights.into_iter();
    references.iter().find_map(|reference| match reference.height {
        Some(height) => (height <= tip_height && source.get_hash(height) == Some(reference.hash))
            .then_some(height),
        None => heights.next().flatten().filter(|height| *height <= tip_height),
    })
}

/// Returns the heights of the headers that answer [`Message::GetHeaders`]; possibly none.
///
/// If no entry matches, a locator with heights yields no headers, and a locator without heights
/// yields the headers after genesis, as in Bitcoin. An empty locator requests only `stop`.
pub fn resolve_headers<S: HeaderSource + ?Sized>(
    source: &S,
    locator: &[BlockReference],
    stop: Option<BlockHash>,
    max_count: u32,
) -> Range<u64> {
    let max_count = u64::from(max_count.min(MAX_HEADER_COUNT));
    let find_stop = || find_first_match(source, &[BlockReference { hash: stop?, height: None }]);
    let Some(first_entry) = locator.first() else {
        return find_stop().map_or(0..0, |height| height..height + max_count.min(1));
    };
    let has_heights = first_entry.height.is_some();
    let Some(base_height) = find_first_match(source, locator).or((!has_heights).then_some(0))
    else {
        return 0..0;
    };
    let heights = base_height + 1..(base_height + max_count).min(source.get_tip_height()) + 1;
    let stop_height = if has_heights {
        // Such a source may have no index by hash. `stop` is usually the last header, so the
        // search runs backward.
        stop.and_then(|_| heights.clone().rfind(|height| source.get_hash(*height) == stop))
    } else {
        find_stop().filter(|height| heights.contains(height))
    };
    heights.start..stop_height.map_or(heights.end, |height| height + 1)
}

/// Returns the reply to [`Message::GetSkeleton`]: a skeleton, or [`Message::NotFound`] if no
/// locator entry is on the served chain.
pub fn resolve_skeleton<S: HeaderSource + ?Sized>(
    source: &S,
    id: RequestId,
    locator: &[BlockReference],
    stride: u32,
) -> Message {
    let Some(base_height) = find_first_match(source, locator).filter(|_| stride > 0) else {
        return Message::NotFound(id);
    };
    let first_height = (base_height + 1).next_multiple_of(u64::from(stride));
    let hashes = (first_height..=source.get_tip_height())
        .step_by(stride as usize)
        .take(MAX_SKELETON_LENGTH as usize)
        .map_while(|height| source.get_hash(height))
        .collect();
    Message::Skeleton { id, base_height, hashes }
}

/// Returns the heights that [`Message::GetBodies`] requests, or `None` if `last` is not on the
/// served chain, `count` is out of range or the run includes genesis. The caller checks that it
/// holds the bodies, and their total length with [`is_valid_run_length`].
pub fn resolve_bodies<S: HeaderSource + ?Sized>(
    source: &S,
    last: BlockReference,
    count: u32,
) -> Option<RangeInclusive<u64>> {
    if !(1..=MAX_RUN_COUNT).contains(&count) {
        return None;
    }
    let last_height = find_first_match(source, &[last])?;
    Some(last_height.checked_sub(u64::from(count))? + 1..=last_height)
}

/// Whether one reply may hold `count` bodies of `total_length` bytes together.
pub fn is_valid_run_length(count: u32, total_length: usize) -> bool {
    count == 1 || total_length <= MAX_RUN_BYTES
}

/// The bodies that answer a request for a run.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct RunPlan {
    /// How many of the requested bodies are sent, from the first.
    pub block_count: usize,
    /// Their length together.
    pub length: usize,
    /// The length of each, if their headers have none.
    pub table: Vec<u32>,
}

/// Selects the reply to a request for `count` bodies, given the `stored_lengths` of those before
/// the first missing one. A client that knows the lengths gets all or nothing; any other gets the
/// longest prefix that one reply may hold.
pub fn plan_run(
    chain: &dyn Chain,
    count: usize,
    stored_lengths: impl Iterator<Item = u32>,
) -> Option<RunPlan> {
    let (mut table, mut length) = (Vec::new(), 0);
    for body_length in stored_lengths.take(count) {
        if !is_valid_run_length(table.len() as u32 + 1, length + body_length as usize) {
            break;
        }
        table.push(body_length);
        length += body_length as usize;
    }
    let block_count = table.len();
    match chain.parse_header(chain.genesis_header()).body_length {
        Some(_) => {
            (block_count == count).then(|| RunPlan { block_count, length, table: Vec::new() })
        }
        None => (block_count > 0).then_some(RunPlan { block_count, length, table }),
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Budget;
    use crate::test_chain::{GENESIS, HEADER_LENGTH, TestChain, encode_header};

    /// A node whose main log has only genesis. A payload is its number of headers.
    struct EmptySource;

    impl HeaderSource for EmptySource {
        fn get_tip_height(&self) -> u64 {
            0
        }

        fn get_hash(&self, _: u64) -> Option<BlockHash> {
            None
        }

        fn find_heights(&self, _: &[BlockHash]) -> Vec<Option<u64>> {
            Vec::new()
        }
    }

    impl PayloadSource for EmptySource {
        type Payload = usize;
        type Error = ();

        fn load_headers(&mut self, _: Range<u64>) -> Result<usize, ()> {
            Err(())
        }

        fn copy_headers(&mut self, headers: &[&[u8]]) -> Result<usize, ()> {
            Ok(headers.len())
        }

        fn load_bodies(
            &mut self,
            _: RangeInclusive<u64>,
            _: BlockHash,
        ) -> Result<Option<LoadedRun<usize>>, ()> {
            Err(())
        }

        fn load_pieces(&mut self, _: BlockId, _: &PieceRange) -> Result<Option<usize>, ()> {
            Err(())
        }
    }

    /// Bug 6002.
    #[test]
    fn unlinked_segment_is_served_only_whole() {
        let (chain, mut payload) = (TestChain::HeightTimestamps, Vec::new());
        let mut last = BlockId { height: 0, hash: chain.hash_header(&GENESIS) };
        for height in 1..=1024 {
            let header = encode_header(last.hash, 1, height, 0);
            last = BlockId { height, hash: chain.hash_header(&header) };
            payload.extend(header);
        }
        let reservation = Budget::new(1).try_reserve(1, 0).unwrap();
        let batch = HeaderBatch::verify(&chain, payload, HEADER_LENGTH, reservation).unwrap();
        let side_branches = SideBranches::default();
        side_branches.1.lock().insert(last, Arc::new(batch));
        let load = |count| load_ancestors(&mut EmptySource, &side_branches, last.into(), count);
        assert_eq!([1024, 512, 1].map(load), [Ok(Some(1024)), Ok(None), Ok(None)]);
    }
}
