//! Answers the coordinator's requests from one revision of a mirror.

use std::ops::Range;
use std::sync::Arc;
use std::time::{Duration, Instant};

use chainsync_core::serve::plan_run;
use chainsync_core::wire::{
    BlockReference, MAX_HEADER_COUNT, MAX_RUN_BYTES, MAX_SKELETON_LENGTH, Message, is_named_request,
};
use chainsync_core::{BlockHash, BlockId, Chain, RequestId, Run};
use chainsync_mirror::Pack;
use futures_util::future::{join_all, try_join_all};

use super::client::{ReadError, ReadResult};
use super::index::{Extent, Index};
use super::target::{Scatter, Target};

/// The reads for the hashes of a skeleton start within this time, which is
/// well below the timeout of a request.
const SKELETON_DURATION: Duration = Duration::from_millis(500);
const MAX_SKELETON_READ_COUNT: usize = 32;
/// Covers the headers between two entries of a skeleton, on the native chain and on Bitcoin.
const MAX_SPAN_BYTES: usize = 512 << 10;

/// A body request, without its memory.
#[derive(Debug)]
pub(super) struct BodyJob {
    pub(super) id: RequestId,
    pub(super) run: Run,
    /// See [`chainsync_core::BodyRequest::max_length`].
    pub(super) max_length: usize,
    /// The exact length of the reply, or else an estimate.
    pub(super) expected_length: usize,
    pub(super) target: Arc<Target>,
}

/// The reads that fill some replies. Adjacent extents share one.
#[derive(Debug, Default)]
struct Reads(Vec<(Extent, Scatter)>);

impl Reads {
    /// Fills `target` with the bytes of `extents`.
    fn add_reply(&mut self, target: &Arc<Target>, extents: Vec<Extent>, body_lengths: Vec<u32>) {
        let mut length = 0;
        for extent in extents.into_iter().filter(|it| !it.range.is_empty()) {
            let start = length;
            length += (extent.range.end - extent.range.start) as usize;
            match self.0.last_mut() {
                Some((last, _))
                    if last.range.end == extent.range.start && last.path == extent.path =>
                {
                    last.range.end = extent.range.end;
                }
                _ => self.0.push((extent, Scatter::default())),
            }
            let (_, scatter) = self.0.last_mut().expect("a read was just added or extended");
            scatter.0.push_back((target.clone(), start..length));
        }
        target.set_length(length, body_lengths);
    }

    /// Divides each read into equal parts of at least `min_length`.
    fn split(self, min_length: usize) -> Self {
        let mut parts = Vec::new();
        for (Extent { path, mut range }, mut scatter) in self.0 {
            let count = ((range.end - range.start) / min_length as u64).max(1);
            for remaining_count in (1..=count).rev() {
                let length = (range.end - range.start) / remaining_count;
                let extent =
                    Extent { path: path.clone(), range: range.start..range.start + length };
                range.start += length;
                parts.push((extent, scatter.take_prefix(length as usize)));
            }
        }
        Self(parts)
    }

    async fn run(self, index: &Index) -> ReadResult {
        let read = async |(Extent { path, range }, mut sink)| {
            index.client.read_into(&path, range, &mut sink).await
        };
        join_all(self.0.into_iter().map(read)).await.into_iter().collect()
    }
}

/// Answers [`Message::GetSkeleton`].
pub(super) async fn read_skeleton(
    index: &Index,
    id: RequestId,
    locator: &[BlockReference],
    stride: u32,
) -> ReadResult<Message> {
    let read_count = MAX_SKELETON_READ_COUNT.min(index.client.count_search_reads());
    // The coordinator finds the fork among the first hashes too, which saves a slow mirror a round trip.
    let requested_at = Instant::now();
    let get_tolerance = || match index.round_trip + requested_at.elapsed() < SKELETON_DURATION {
        true => 0,
        false => read_count as u64 * u64::from(stride),
    };
    let base_height =
        index.find_match(locator, get_tolerance).await?.ok_or(ReadError::NotListed)?;
    let first_height = (base_height + 1).next_multiple_of(stride.into());
    let heights = (first_height..=index.get_header_tip().height).step_by(stride as usize);
    let heights: Vec<_> = heights.take(MAX_SKELETON_LENGTH as usize).collect();
    let (deadline, mut hashes) = (Instant::now() + SKELETON_DURATION, Vec::new());
    while hashes.len() < heights.len() && (hashes.len() < read_count || Instant::now() < deadline) {
        match read_hashes(index, &heights[hashes.len()..], (stride, read_count)).await {
            Ok(next_hashes) => hashes.extend(next_hashes),
            // Without hashes, the coordinator asks for the headers below the damage.
            Err(_) => break,
        }
    }
    Ok(Message::Skeleton { id, base_height, hashes })
}

/// Returns the hashes at one or more of the first `heights`: from the skeleton of one pack, or else from up
/// to `read_count` headers.
async fn read_hashes(
    index: &Index,
    heights: &[u64],
    (stride, read_count): (u32, usize),
) -> ReadResult<Vec<BlockHash>> {
    let mut hashes = match u64::from(stride) {
        Pack::SKELETON_STRIDE => index.read_pack_skeleton(heights[0]).await?,
        _ => Vec::new(),
    };
    hashes.truncate(heights.len());
    heights.iter().zip(&hashes).for_each(|(&height, &hash)| index.record_hash(height, hash));
    if hashes.is_empty() {
        let reads: Vec<_> =
            heights.iter().take(read_count).map(|&it| index.read_hash(it)).collect();
        for result in join_all(reads).await {
            match result {
                Ok(hash) => hashes.push(hash),
                Err(error) if hashes.is_empty() => return Err(error),
                Err(_) => break,
            }
        }
    }
    Ok(hashes)
}

/// Answers [`Message::GetHeaders`].
pub(super) async fn read_headers(
    index: &Index,
    (locator, stop): (&[BlockReference], Option<BlockHash>),
    max_count: u32,
    target: &Arc<Target>,
) -> ReadResult {
    let count = u64::from(max_count.min(MAX_HEADER_COUNT));
    let is_named = is_named_request(locator, stop);
    let select_heights = |parent_height: u64| {
        let last_height = (parent_height + count).min(index.get_header_tip().height);
        let heights = parent_height + 1..last_height + 1;
        let stop_height = stop.and_then(|hash| index.find_known_height(heights.clone(), hash));
        heights.start..stop_height.map_or(heights.end, |height| height + 1)
    };
    if !is_named && search_span(index, locator, select_heights, target).await? {
        return Ok(());
    }
    let heights = match index.find_match(locator, || 0).await? {
        None => 0..0,
        Some(height) if is_named => height.saturating_sub(count) + 1..height + 1,
        Some(height) => select_heights(height),
    };
    index.require_valid_headers(heights.end).await?;
    target.set_end_height(heights.end);
    let extents = index.locate_headers(heights.clone()).await?;
    if extents.len() > 1 && accepts_prefix((locator, stop), max_count) {
        let length = (heights.end - heights.start) as usize * index.chain.header_length();
        if let Ok(_reservation) = index.client.reserve_bytes(2 * length) {
            let bytes = read_prefix(index, &extents).await?;
            write_headers(index, target, heights.start, &bytes);
            return Ok(());
        }
    }
    let mut reads = Reads::default();
    reads.add_reply(target, extents, Vec::new());
    reads.run(index).await
}

/// Whether the coordinator can use the first headers of the reply to this request. It cannot if it has
/// named the last header, or asks for a whole segment between two entries of a skeleton.
pub(super) fn accepts_prefix(
    (locator, stop): (&[BlockReference], Option<BlockHash>),
    max_count: u32,
) -> bool {
    !is_named_request(locator, stop)
        && (locator.len() > 1 || u64::from(max_count) < Pack::SKELETON_STRIDE)
}

/// Returns the bytes of the `extents` before the first that cannot be read, or else that one's error.
async fn read_prefix(index: &Index, extents: &[Extent]) -> ReadResult<Vec<u8>> {
    let reads = extents.iter().map(|it| index.client.read_for_search(&it.path, it.range.clone()));
    let mut results = join_all(reads).await.into_iter();
    let mut bytes = results.next().transpose()?.unwrap_or_default();
    results.map_while(Result::ok).for_each(|part| bytes.extend(part));
    Ok(bytes)
}

fn write_headers(index: &Index, target: &Target, first_height: u64, headers: &[u8]) {
    target.set_end_height(first_height + (headers.len() / index.chain.header_length()) as u64);
    target.set_length(headers.len(), Vec::new());
    target.write(0, headers);
}

/// Returns the length of the `headers` that precede any damage.
pub(super) fn measure_intact_headers(chain: &dyn Chain, headers: &[u8]) -> usize {
    let length = chain.header_length();
    let pairs = headers.chunks_exact(length).zip(headers.chunks_exact(length).skip(1));
    let mut links =
        pairs.map(|(parent, child)| chain.parse_header(child).parent == chain.hash_header(parent));
    let count = match (links.position(|is_linked| !is_linked), links.next()) {
        (None, _) => headers.len() / length,
        // The child of the broken link is intact, so its parent is not.
        (Some(parent_index), Some(true)) => parent_index,
        (Some(parent_index), Some(false)) => parent_index + 1,
        (Some(parent_index), None) => parent_index.max(1),
    };
    // No child vouches for the last one.
    let is_corrupt = |header| chain.check_header(header, &chain.hash_header(header)).is_err();
    let last = headers[..count * length].rchunks_exact(length).next();
    (count - usize::from(last.is_some_and(is_corrupt))) * length
}

/// Matches `locator` and fills `target` in one round trip, by reading every header that a reply could
/// have. Returns `false` if the match needs no read, or if those headers take too much memory
/// or are damaged.
async fn search_span(
    index: &Index,
    locator: &[BlockReference],
    select_heights: impl Fn(u64) -> Range<u64>,
    target: &Target,
) -> ReadResult<bool> {
    let (entries, Some(known_index @ 1..)) = index.list_candidates(locator) else {
        return Ok(false);
    };
    let (candidates, known) = (&entries[..known_index], entries[known_index]);
    let end_heights = entries[..=known_index].iter().map(|it| select_heights(it.height).end);
    let span = known.height + 1..end_heights.fold(0, u64::max);
    let header_length = index.chain.header_length();
    let length = (span.end - span.start) as usize * header_length;
    let reservation = (length <= MAX_SPAN_BYTES).then(|| index.client.reserve_bytes(2 * length));
    let Some(Ok(_reservation)) = reservation else { return Ok(false) };
    index.require_valid_headers(span.end).await?;
    let extents = index.locate_headers(span.clone()).await?;
    let reads = extents.iter().map(|it| index.client.read_for_search(&it.path, it.range.clone()));
    let Ok(bytes) = try_join_all(reads).await.map(|it| it.concat()) else { return Ok(false) };
    if measure_intact_headers(&*index.chain, &bytes) < bytes.len() {
        return Ok(false);
    }
    let get_headers = |heights: Range<u64>| {
        let locate = |height| (height - span.start) as usize * header_length;
        &bytes[locate(heights.start)..locate(heights.end)]
    };
    let is_match = |it: &&BlockId| {
        span.contains(&it.height)
            && index.chain.hash_header(get_headers(it.height..it.height + 1)) == it.hash
    };
    let heights = select_heights(candidates.iter().find(is_match).unwrap_or(&known).height);
    // The cache may have lost the stop hash meanwhile.
    let heights = heights.start..heights.end.min(span.end);
    write_headers(index, target, heights.start, get_headers(heights));
    Ok(true)
}

/// Answers `jobs`, which are in ascending order of height, with reads of under twice `part_length`.
pub(super) async fn read_bodies(
    index: &Index,
    jobs: Vec<BodyJob>,
    part_length: usize,
) -> ReadResult {
    let (mut reads, mut result) = (Reads::default(), Ok(()));
    for job in jobs {
        match plan_reply(index, &job).await {
            Ok((extents, body_lengths)) => reads.add_reply(&job.target, extents, body_lengths),
            // The earlier runs are still answered.
            Err(error) => {
                result = Err(error);
                break;
            }
        }
    }
    reads.split(part_length).run(index).await.and(result)
}

/// Returns the bytes of the reply to `job`, and its table of lengths.
async fn plan_reply(index: &Index, job: &BodyJob) -> ReadResult<(Vec<Extent>, Vec<u32>)> {
    let heights = job.run.first_height..job.run.last.height + 1;
    let (mut extents, lengths) = locate_bodies(index, heights).await?;
    let plan = plan_run(&*index.chain, job.run.block_count(), lengths.into_iter());
    let is_valid = |length, table: &[u32]| match table.len() {
        0 => length == job.max_length,
        1 => length <= job.max_length,
        _ => true,
    };
    let plan = plan.filter(|it| is_valid(it.length, &it.table)).ok_or_else(|| {
        ReadError::Corrupt(format!(
            "the bodies from height {} have wrong lengths",
            job.run.first_height
        ))
    })?;
    let mut remaining_length = plan.length as u64;
    for Extent { range, .. } in &mut extents {
        range.end = range.end.min(range.start + remaining_length);
        remaining_length -= range.end - range.start;
    }
    Ok((extents, plan.table))
}

/// Returns the bytes and the lengths of the bodies at `heights`, at least as far as one reply can have them.
async fn locate_bodies(
    index: &Index,
    mut heights: Range<u64>,
) -> ReadResult<(Vec<Extent>, Vec<u32>)> {
    let (mut extents, mut lengths, mut total_length) = (Vec::new(), Vec::new(), 0);
    while !heights.is_empty() && total_length <= MAX_RUN_BYTES as u64 {
        let (pack, offsets) = index.load_offsets(heights.start).await?;
        let part = heights.start..heights.end.min(offsets.heights().end);
        let ranges = part.clone().map(|height| offsets.locate_bodies(height..height + 1));
        lengths.extend(ranges.map(|range| (range.end - range.start) as u32));
        heights.start = part.end;
        let range = offsets.locate_bodies(part);
        total_length += range.end - range.start;
        extents.push(Extent { path: index.manifest.get_pack_path(pack), range });
    }
    Ok((extents, lengths))
}
