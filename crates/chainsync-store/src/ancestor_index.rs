//! A sparse index of hashes, which links a block to a distant ancestor in a few reads. See
//! `journal/ancestor-index.md`.
//!
//! A page says only that its hashes are on one chain, which no reorg makes false. So it is valid for
//! whoever knows one of them, and proves the lower ones. A lost, torn or outdated page is a miss.
//! On level 0, each link also has a checksum of the keys that it spans, which proves them without their headers.

use std::collections::VecDeque;
use std::io;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use chainsync_core::{BlockHash, BlockId};
use parking_lot::Mutex;

use crate::ALIGNMENT;
use crate::checksum::{verify_checksum, write_checksum};
use crate::directory::{Directory, Handle};
use crate::error::allow_missing;
use crate::fs::OpenMode;

const FILE_NAME: &str = "ancestors";
/// The distance between the heights of each level.
pub(crate) const STRIDES: [u64; 6] = [1 << 8, 1 << 14, 1 << 20, 1 << 26, 1 << 32, 1 << 38];
/// Links in a page, which so spans one stride of the next level.
const LINK_COUNT: u64 = 64;
const MAX_CACHED_PAGE_COUNT: usize = 64;
const KEY_CHECKSUM_OFFSET: usize = (LINK_COUNT as usize + 1) * size_of::<BlockHash>();
const UNKNOWN: BlockHash = BlockHash([0; 32]);

#[derive(Debug)]
struct Page {
    /// Its position in the file.
    number: u64,
    hashes: [BlockHash; LINK_COUNT as usize + 1],
    /// For each link, the result of [`compute_key_checksum`]. Zero in a page of release 0.5.0.
    key_checksums: [u32; LINK_COUNT as usize],
}

/// Covers `block` too, so a checksum that remains from another branch matches no keys.
fn compute_key_checksum(block: BlockId, keys: &[u32]) -> u32 {
    let key_bytes = keys.iter().flat_map(|key| key.to_le_bytes());
    crc32fast::hash(&Vec::from_iter(block.hash.0.into_iter().chain(key_bytes)))
}

/// Returns the page number and the index of `height` there, for the link that leads down from it.
fn locate_link(level: usize, height: u64) -> (u64, usize) {
    let link = height / STRIDES[level] - 1;
    let first_page = link / LINK_COUNT * (STRIDES[level] / STRIDES[0]);
    // Level 0 has the even pages. The others use a few of the odd ones.
    let number = if level == 0 { 2 * first_page } else { 2 * (first_page + level as u64) - 1 };
    (number, (link % LINK_COUNT) as usize + 1)
}

#[derive(Debug)]
pub(crate) struct AncestorIndex {
    file: Option<Handle>,
    is_writable: bool,
    has_changed: AtomicBool,
    /// The most recently used is last.
    pages: Mutex<VecDeque<Box<Page>>>,
}

impl AncestorIndex {
    /// Without a file, the index has only the pages that fit its cache.
    pub(crate) fn open(root: &Directory, mode: OpenMode) -> io::Result<Self> {
        let file = match root.open_repairable_file(FILE_NAME, mode) {
            Err(error) if crate::is_disk_full(&error) => None,
            file => allow_missing(file)?,
        };
        let is_writable = mode != OpenMode::Read;
        Ok(Self { file, is_writable, has_changed: false.into(), pages: Mutex::default() })
    }

    /// Returns the file if it was written since the last call. A sync spares the next start a gap.
    pub(crate) fn take_changed_file(&self) -> Option<&Handle> {
        self.file.as_ref().filter(|_| self.has_changed.swap(false, Relaxed))
    }

    /// Returns the lowest known ancestor of `block` in one page of `level`, down to `min_height`. The
    /// height of `block` is a multiple of that level's stride, and at least that far above `min_height`.
    pub(crate) fn find_ancestor(
        &self,
        level: usize,
        block: BlockId,
        min_height: u64,
    ) -> Option<BlockId> {
        let (number, index) = locate_link(level, block.height);
        let max_count = (block.height - min_height) / STRIDES[level];
        self.use_page(number, |Page { hashes, .. }| {
            let lower = hashes[..index].iter().rev().take_while(|hash| **hash != UNKNOWN);
            let (count, hash) = (1..=max_count).zip(lower).last()?;
            let height = block.height - count * STRIDES[level];
            (hashes[index] == block.hash).then_some(BlockId { height, hash: *hash })
        })
    }

    /// Whether `keys` are known to be those of one stride of level 0 that ends with `block`.
    pub(crate) fn has_keys(&self, block: BlockId, keys: &[u32]) -> bool {
        let (number, index) = locate_link(0, block.height);
        self.use_page(number, |page| page.key_checksums[index - 1])
            == compute_key_checksum(block, keys)
    }

    /// Records that the ancestor of `block` one stride of `level` below it has `ancestor_hash`. On level
    /// 0, `keys` are those of the blocks above that ancestor, up to `block`.
    pub(crate) fn insert_link(
        &self,
        level: usize,
        block: BlockId,
        ancestor_hash: BlockHash,
        keys: &[u32],
    ) {
        let (number, index) = locate_link(level, block.height);
        self.use_page(number, |page| {
            let (lower, higher) = page.hashes.split_at_mut(index);
            // The other hashes stay only if they are known to be on the same chain.
            if lower[index - 1] != ancestor_hash {
                lower.fill(UNKNOWN);
            }
            if higher[0] != block.hash {
                higher.fill(UNKNOWN);
            }
            (lower[index - 1], higher[0]) = (ancestor_hash, block.hash);
            page.key_checksums[index - 1] = compute_key_checksum(block, keys);
            self.write_page(page);
        });
    }

    fn use_page<T>(&self, number: u64, operation: impl FnOnce(&mut Page) -> T) -> T {
        let mut pages = self.pages.lock();
        let index = pages.iter().rposition(|page| page.number == number);
        let mut page =
            index.and_then(|it| pages.remove(it)).unwrap_or_else(|| self.read_page(number));
        let result = operation(&mut page);
        if pages.len() == MAX_CACHED_PAGE_COUNT {
            pages.pop_front();
        }
        pages.push_back(page);
        result
    }

    fn read_page(&self, number: u64) -> Box<Page> {
        let mut bytes = [0; ALIGNMENT];
        let result =
            self.file.as_ref().map(|file| file.read_at(number * ALIGNMENT as u64, &mut bytes));
        let payload = result.and_then(Result::ok).and_then(|_| verify_checksum(number, &bytes));
        let (hashes, checksums) = payload.unwrap_or(&[0; ALIGNMENT]).split_at(KEY_CHECKSUM_OFFSET);
        let (hashes, checksums) = (hashes.as_chunks().0, checksums.as_chunks().0);
        Box::new(Page {
            number,
            hashes: std::array::from_fn(|index| BlockHash(hashes[index])),
            key_checksums: std::array::from_fn(|index| u32::from_le_bytes(checksums[index])),
        })
    }

    fn write_page(&self, page: &Page) {
        let Some(file) = self.file.as_ref().filter(|_| self.is_writable) else { return };
        let mut bytes = [0; ALIGNMENT];
        bytes.as_chunks_mut().0.iter_mut().zip(&page.hashes).for_each(|(it, hash)| *it = hash.0);
        let checksums = bytes[KEY_CHECKSUM_OFFSET..].as_chunks_mut().0.iter_mut();
        checksums.zip(page.key_checksums).for_each(|(it, checksum)| *it = checksum.to_le_bytes());
        write_checksum(page.number, &mut bytes);
        // A failure costs only the reads that find these links again.
        file.write_without_poisoning(page.number * ALIGNMENT as u64, &bytes).ok();
        self.has_changed.store(true, Relaxed);
    }
}
