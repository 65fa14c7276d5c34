//! Reads the headers of the window ahead of it, on the driver's threads.
//!
//! Each page is read and checked once, and stays until its blocks are requested. What no page has,
//! as during a prefetch or for a duplicate, the coordinator reads itself. See `journal/small-blocks.md`.

use std::collections::{BTreeMap, VecDeque};
use std::sync::{Arc, OnceLock};

use super::MainLog;
use super::pass::{describe_blocks, mark_stored_blocks, read_blocks};
use super::window::Block;
use crate::tree::Result;
use crate::wire::MAX_RUN_COUNT;
use crate::{Budget, Chain, HeaderRecords, LogId, Memory, MemoryClass, Reservation, Run, Storage};

/// Pages end at multiples of this, as runs do.
pub(super) const PAGE_BLOCK_COUNT: u64 = MAX_RUN_COUNT as u64;
/// Fewer new headers are those at the tip, which are in memory and must not wait for a thread.
const MIN_READ_COUNT: u64 = 256;
/// Most pages that are read ahead. That is 60 ms at a million blocks a second.
pub(super) const MAX_AHEAD_COUNT: usize = 64;

/// `None` after an error, which the coordinator's own read then reports.
type Content = Option<(HeaderRecords, Vec<Block>)>;

#[derive(Debug)]
struct Page {
    block_count: u64,
    content: OnceLock<Content>,
    /// Declared last, so that it is dropped after the memory that it covers.
    _reservation: Reservation,
}

/// A read of consecutive headers, for any thread. The coordinator finds the result by itself.
#[derive(Debug)]
pub struct PageRead {
    chain: Arc<dyn Chain>,
    first_height: u64,
    page: Arc<Page>,
}

impl PageRead {
    /// Reads the page from `storage`, which must be a clone of the coordinator's.
    pub fn run(self, storage: &impl Storage) {
        let read = || -> Result<_> {
            let count = self.page.block_count as usize;
            let records = storage.read_headers(LogId::MAIN, self.first_height, count)?;
            let mut blocks = describe_blocks(&*self.chain, self.first_height, &records);
            mark_stored_blocks(&mut blocks, storage.find_bodies(self.first_height, &records)?);
            Ok((records, blocks))
        };
        self.page.content.get_or_init(|| read().ok());
    }
}

/// A read that never ran must not keep the window waiting.
impl Drop for PageRead {
    fn drop(&mut self) {
        self.page.content.get_or_init(|| None);
    }
}

#[derive(Debug)]
pub(super) struct Pages {
    chain: Arc<dyn Chain>,
    budget: Budget,
    headroom: usize,
    /// Whether the driver has ever asked for a read.
    has_reader: bool,
    reads: VecDeque<PageRead>,
    /// The consecutive pages above the window, with their first heights.
    ahead: VecDeque<(u64, Arc<Page>)>,
    /// The pages in the window by first height, with the number of their unrequested blocks.
    queued: BTreeMap<u64, (Arc<Page>, usize)>,
}

impl Pages {
    pub(super) fn new(chain: Arc<dyn Chain>, memory: &Memory) -> Self {
        Self {
            chain,
            budget: memory.budget().create_share(memory.budget().limit() / 8),
            headroom: memory.get_headroom(MemoryClass::Body),
            has_reader: false,
            reads: VecDeque::new(),
            ahead: VecDeque::new(),
            queued: BTreeMap::new(),
        }
    }

    pub(super) fn poll_read(&mut self) -> Option<PageRead> {
        self.has_reader = true;
        self.reads.pop_front()
    }

    /// Forgets every page, because the main log has changed.
    pub(super) fn clear(&mut self) {
        self.reads.clear();
        self.ahead.clear();
        self.queued.clear();
    }

    /// Forgets the pages that end at or below `height`.
    pub(super) fn remove_up_to(&mut self, height: u64) {
        while let Some(entry) = self.queued.first_entry()
            && entry.key() + entry.get().0.block_count <= height + 1
        {
            entry.remove();
        }
    }

    /// Starts reads until `page_count` pages follow `end_height`, up to `max_height` of the main log.
    pub(super) fn read_ahead(&mut self, end_height: u64, max_height: u64, page_count: usize) {
        if self.ahead.front().is_some_and(|(height, _)| *height != end_height + 1) {
            self.ahead.clear();
        }
        let block_bytes =
            HeaderRecords::PREFIX_LENGTH + self.chain.header_length() + size_of::<Block>();
        while self.has_reader && self.ahead.len() < page_count.min(MAX_AHEAD_COUNT) {
            let last = self.ahead.back().map(|(height, page)| height + page.block_count - 1);
            let last_height = last.unwrap_or(end_height);
            let block_count = count_page_blocks(last_height, max_height);
            let reserve =
                || self.budget.try_reserve(block_count as usize * block_bytes, self.headroom);
            let is_short = max_height < last_height + MIN_READ_COUNT;
            let Some(_reservation) = (!is_short).then(reserve).flatten() else { break };
            let page = Arc::new(Page { block_count, content: OnceLock::new(), _reservation });
            let (chain, first_height) = (self.chain.clone(), last_height + 1);
            self.reads.push_back(PageRead { chain, first_height, page: page.clone() });
            self.ahead.push_back((first_height, page));
        }
    }

    /// Passes the next blocks above `end_height`, up to `max_height`, to `append`. Returns `false`
    /// if they are still being read.
    pub(super) fn take_blocks(
        &mut self,
        log: &mut dyn MainLog,
        (end_height, max_height): (u64, u64),
        append: impl FnOnce(&[Block]),
    ) -> Result<bool> {
        if let Some((first_height, page)) = self.ahead.front().cloned() {
            let is_next =
                first_height == end_height + 1 && end_height + page.block_count <= max_height;
            match page.content.get() {
                None if is_next => return Ok(false),
                Some(Some((_, blocks))) if is_next => {
                    append(blocks);
                    let missing_count = blocks.iter().filter(|block| !block.is_stored).count();
                    self.ahead.pop_front();
                    self.queued.extend(
                        (missing_count > 0).then_some((first_height, (page, missing_count))),
                    );
                    return Ok(true);
                }
                _ => self.ahead.clear(),
            }
        }
        let count = count_page_blocks(end_height, max_height) as usize;
        append(&read_blocks(log, &*self.chain, end_height + 1, count)?);
        Ok(true)
    }

    /// Returns the headers of `run`.
    pub(super) fn read_run(&self, log: &mut dyn MainLog, run: Run) -> Result<HeaderRecords> {
        let copy = || {
            let (first_height, (page, _)) = self.queued.range(..=run.first_height).next_back()?;
            let (records, blocks) = page.content.get()?.as_ref()?;
            let [first, last] =
                [run.first_height, run.last.height].map(|it| (it - first_height) as usize);
            blocks.get(last).filter(|block| block.id == run.last)?;
            if run.block_count() == records.len() {
                return Some(records.clone());
            }
            let length = records.record_length();
            let bytes = records.as_bytes()[first * length..(last + 1) * length].to_vec();
            Some(HeaderRecords::from_bytes(self.chain.header_length(), bytes))
        };
        copy().map_or_else(|| log.read_headers(run.first_height, run.block_count()), Ok)
    }

    /// Frees the page of `run` once it has had as many requested blocks as it lacks.
    pub(super) fn record_request(&mut self, run: Run) {
        let page = self.queued.range_mut(..=run.first_height).next_back();
        if let Some((&first_height, (page, count))) = page
            && run.first_height < first_height + page.block_count
        {
            *count = count.saturating_sub(run.block_count());
            if *count == 0 {
                self.queued.remove(&first_height);
            }
        }
    }
}

fn count_page_blocks(end_height: u64, max_height: u64) -> u64 {
    (PAGE_BLOCK_COUNT - end_height % PAGE_BLOCK_COUNT).min(max_height.saturating_sub(end_height))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::BlockId;
    use crate::bodies::fixture::{CHAIN, GenesisLog};

    /// Fails the test if the coordinator reads a header itself.
    struct UnusedLog;

    impl MainLog for UnusedLog {
        fn get_main_height(&self) -> u64 {
            u64::MAX
        }

        fn read_headers(&mut self, first_height: u64, _: usize) -> Result<HeaderRecords> {
            panic!("the header at height {first_height} is read on the coordinator's thread")
        }

        fn find_bodies(&mut self, _: u64, _: &HeaderRecords) -> Result<Vec<Option<u32>>> {
            unreachable!("headers are read first")
        }
    }

    fn start_reads(budget: &Budget) -> (Pages, Vec<PageRead>) {
        let mut pages = Pages::new(Arc::new(CHAIN), &Memory::new(budget.clone(), &CHAIN));
        assert!(pages.poll_read().is_none());
        pages.read_ahead(24, 5000, 2);
        let reads = std::iter::from_fn(|| pages.poll_read()).collect();
        (pages, reads)
    }

    #[test]
    fn window_waits_for_a_page_whose_memory_returns_once_its_blocks_are_requested() {
        let budget = Budget::new(1 << 30);
        let (mut pages, mut reads) = start_reads(&budget);
        assert!(!pages.take_blocks(&mut UnusedLog, (24, 5000), |_| ()).unwrap());
        let (read, mut last) = (reads.remove(0), BlockId::default());
        let records = GenesisLog.read_headers(25, 1000).unwrap();
        let blocks = describe_blocks(&CHAIN, 25, &records);
        read.page.content.set(Some((records.clone(), blocks))).unwrap();
        drop(read);
        assert!(pages.take_blocks(&mut UnusedLog, (24, 5000), |it| last = it[999].id).unwrap());
        let (used_bytes, run) = (budget.used(), Run { first_height: 25, last });
        assert_eq!(pages.read_run(&mut UnusedLog, run).unwrap(), records);
        assert_eq!(
            pages.read_run(&mut UnusedLog, Run { first_height: 1000, last }).unwrap().len(),
            25
        );
        pages.record_request(run);
        assert!(budget.used() < used_bytes * 2 / 3);
        drop(reads);
        pages.clear();
        assert_eq!(budget.used(), 0);
    }

    #[test]
    fn coordinator_reads_a_page_whose_read_was_dropped() {
        let (mut pages, reads) = start_reads(&Budget::new(1 << 30));
        drop(reads);
        let mut count = 0;
        assert!(pages.take_blocks(&mut GenesisLog, (24, 5000), |it| count = it.len()).unwrap());
        assert_eq!(count, 1000);
    }
}
