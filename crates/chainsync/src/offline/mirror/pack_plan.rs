//! Chooses the blocks of each pack, and where their bodies are read from.

use std::ops::Range;

use chainsync_core::{BlockHash, BlockId, HeaderRecords, Work};
use chainsync_mirror::{Manifest, Pack};

use super::destination::Destination;
use super::source::{Source, concatenate_headers};
use super::{ExportError, ExportOptions};
use crate::block_stream::RangePlan;

pub(super) const MAX_PACK_SIZE: u64 = 512 << 20;
/// What a block adds to a pack's size besides its body. It limits the number of blocks.
pub(super) const BLOCK_SIZE: u64 = MAX_PACK_SIZE / Pack::MAX_BLOCK_COUNT;
const MAX_READ_LENGTH: usize = 2 << 20;
const READ_COUNTS: (usize, usize) = (16, 4096);

fn compute_size(pack: &Pack) -> u64 {
    u64::from(pack.body_length) + pack.block_count() * BLOCK_SIZE
}

/// One read of consecutive bodies.
#[derive(Debug)]
pub(super) enum Read {
    Store(RangePlan),
    /// From a pack that the new one replaces, since a pruned node may no longer have the bodies.
    Mirror {
        pack: Pack,
        heights: Range<u64>,
        byte_range: Range<u64>,
    },
}

/// Consecutive blocks.
#[derive(Debug, Default)]
pub(super) struct Blocks {
    pub(super) headers: Vec<u8>,
    pub(super) body_lengths: Vec<u32>,
    /// With the total length of each one's bodies.
    pub(super) reads: Vec<(Read, usize)>,
    size: u64,
    /// The hash of the last header, and the total work there.
    last: (BlockHash, Work),
}

impl Blocks {
    fn push_records(&mut self, records: &HeaderRecords, body_lengths: impl Iterator<Item = u32>) {
        self.headers.extend(concatenate_headers(records));
        for length in body_lengths.take(records.len()) {
            self.body_lengths.push(length);
            self.size += u64::from(length) + BLOCK_SIZE;
        }
        let last = records.get(records.len() - 1);
        self.last = (last.hash, last.total_work);
    }

    /// Returns how many blocks may be added before the size has reached `max_size`.
    fn count_free_blocks(&self, max_size: u64) -> u64 {
        max_size.saturating_sub(self.size).div_ceil(BLOCK_SIZE)
    }
}

#[derive(Debug)]
pub(super) struct PackPlan {
    pub(super) pack: Pack,
    pub(super) total_work: Work,
    pub(super) has_bodies: bool,
    pub(super) blocks: Blocks,
}

#[derive(Debug)]
pub(super) struct PackPlanner<'a> {
    source: &'a Source,
    pack_size: u64,
    next_height: u64,
    /// The mirror's last packs, as far as they are together smaller than a complete one. They have
    /// bodies if the next pack has.
    small_packs: Vec<Pack>,
}

impl<'a> PackPlanner<'a> {
    pub(super) fn new(
        source: &'a Source,
        manifest: &Manifest,
        options: &ExportOptions,
    ) -> Result<Self, ExportError> {
        let (height, first_body_height) = (manifest.tip.height + 1, source.get_first_body_height());
        // A snapshot of the tip makes a mirror without bodies a backup, which a gap would void.
        let is_unstarted = manifest.first_body_height == height
            && manifest.snapshots.iter().all(|it| it.block != manifest.tip);
        if height < first_body_height && !(is_unstarted && options.allows_pruned_start) {
            return Err(ExportError::Pruned { height, first_body_height });
        }
        let (pack_size, mut total_size) = (options.pack_size.clamp(1, MAX_PACK_SIZE), 0);
        let has_bodies = height >= first_body_height;
        let small_count = manifest.packs.iter().rev().take_while(|pack| {
            total_size += compute_size(pack);
            total_size < pack_size
                && (pack.first_height >= manifest.first_body_height) == has_bodies
        });
        let small_packs = manifest.packs[manifest.packs.len() - small_count.count()..].to_vec();
        Ok(Self { source, pack_size, next_height: height, small_packs })
    }

    /// Returns the next pack, which always ends above the previous one, or `None` after the last.
    pub(super) fn plan_pack(
        &mut self,
        destination: &Destination,
    ) -> Result<Option<PackPlan>, ExportError> {
        let (height, end_height) = (self.next_height, self.source.state.committed.height + 1);
        if height >= end_height {
            return Ok(None);
        }
        let has_bodies = height >= self.source.get_first_body_height();
        let small_size: u64 = self.small_packs.iter().map(compute_size).sum();
        let mut blocks = Blocks::default();
        if has_bodies {
            self.add_stored_blocks(&mut blocks, height..end_height, self.pack_size - small_size)?;
        } else {
            let end_height = height + blocks.count_free_blocks(self.pack_size - small_size);
            let heights = height..end_height.min(self.source.get_first_body_height());
            blocks.push_records(&self.source.read_headers(heights)?, std::iter::repeat(0));
        }
        self.next_height += blocks.body_lengths.len() as u64;
        // Each small pack stays at least twice as large as the next, so there are at most 18.
        let (is_complete, mut size) = (blocks.size + small_size >= self.pack_size, blocks.size);
        for pack in std::mem::take(&mut self.small_packs).into_iter().rev() {
            if !is_complete && compute_size(&pack) >= 2 * size {
                break;
            }
            size += compute_size(&pack);
            let earlier = self.plan_merged_blocks(pack, destination)?;
            blocks.headers.splice(..0, earlier.headers);
            blocks.body_lengths.splice(..0, earlier.body_lengths);
            blocks.reads.splice(..0, earlier.reads);
        }
        let (hash, total_work) = blocks.last;
        let pack = Pack {
            first_height: self.next_height - blocks.body_lengths.len() as u64,
            last: BlockId { height: self.next_height - 1, hash },
            body_length: blocks.body_lengths.iter().sum(),
        };
        Ok(Some(PackPlan { pack, total_work, has_bodies, blocks }))
    }

    /// Adds the first of `heights` until the size has reached `max_size`.
    fn add_stored_blocks(
        &self,
        blocks: &mut Blocks,
        mut heights: Range<u64>,
        max_size: u64,
    ) -> Result<(), ExportError> {
        let mut max_count = READ_COUNTS.0;
        while !heights.is_empty() && blocks.size < max_size {
            let count = blocks.count_free_blocks(max_size).min(heights.end - heights.start);
            let count = count.min(max_count as u64) as usize;
            let plan = RangePlan::new(&self.source.reader, heights.start, count, MAX_READ_LENGTH)?;
            blocks.push_records(plan.headers(), plan.iter_body_lengths());
            heights.start = plan.end_height();
            max_count = (2 * plan.headers().len()).clamp(READ_COUNTS.0, READ_COUNTS.1);
            let length = plan.iter_body_lengths().sum::<u32>() as usize;
            blocks.reads.push((Read::Store(plan), length));
        }
        Ok(())
    }

    fn plan_merged_blocks(
        &self,
        pack: Pack,
        destination: &Destination,
    ) -> Result<Blocks, ExportError> {
        let mut blocks = Blocks::default();
        if pack.first_height < destination.manifest().first_body_height {
            blocks.push_records(&self.source.read_headers(pack.heights())?, std::iter::repeat(0));
            return Ok(blocks);
        }
        if self.source.get_first_body_height() == 1 {
            self.add_stored_blocks(&mut blocks, pack.heights(), u64::MAX)?;
            return Ok(blocks);
        }
        let offsets = destination.reader.read_offsets(pack)?;
        let measure = |heights| offsets.locate_bodies(heights).count();
        let lengths = pack.heights().map(|height| measure(height..height + 1) as u32);
        blocks.push_records(&self.source.read_headers(pack.heights())?, lengths);
        let mut start = pack.first_height;
        for end in pack.first_height + 1..=pack.last.height + 1 {
            let (heights, length) = (start..end, measure(start..end));
            if end > pack.last.height || length >= MAX_READ_LENGTH {
                let byte_range = offsets.locate_bodies(heights.clone());
                blocks.reads.push((Read::Mirror { pack, heights, byte_range }, length));
                start = end;
            }
        }
        Ok(blocks)
    }
}
