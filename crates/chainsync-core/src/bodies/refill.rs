//! Adds slots to the window: new blocks of the main chain, lost bodies and backfill.

use super::pages::{MAX_AHEAD_COUNT, PAGE_BLOCK_COUNT};
use super::pass::{describe_blocks, read_blocks};
use super::window::MAX_SLOT_COUNT;
use super::{Bodies, Context, MainLog};
use crate::commit::Committer;
use crate::tree::Result;

/// Most pages of headers that the coordinator reads in one pass for a backfill or a lost body.
const FILL_STEP_COUNT: usize = 16;
/// With more blocks above it, the commit limit is waiting for headers, and requests do not pause at it.
const MAX_UNCONFIRMED_COUNT: u64 = 2000;
/// Most slots for lost bodies that no commit waits for, and for backfill.
const MAX_REPAIR_COUNT: usize = 2048;
/// Block counts of [`crate::Policy::low_water_refill`].
const LOW_WATER_MARK: u64 = 2000;
const HIGH_WATER_MARK: u64 = 4000;

impl Bodies {
    /// Fetches the stored body at `height` again. `is_needed` if a commit waits for it.
    pub(crate) fn handle_lost(&mut self, height: u64, is_needed: bool) {
        let has_capacity = self.lost_heights.len() < MAX_REPAIR_COUNT
            && self.window().slots().len() < MAX_SLOT_COUNT + MAX_REPAIR_COUNT;
        // The slot of a running repair may be gone before `queue_repairs` would find it.
        if (has_capacity || is_needed) && !self.window().is_missing(height) {
            self.lost_heights.insert(height);
        }
    }

    pub(crate) fn set_pruned_heights(&mut self, heights: Vec<u64>) {
        self.pruned_heights = heights;
    }

    /// Queues the `count` bodies from `first_height`, which are below the window's end and in no slot.
    fn queue_missing(
        &mut self,
        log: &mut dyn MainLog,
        first_height: u64,
        count: usize,
    ) -> Result<()> {
        let records = log.read_headers(first_height, count)?;
        self.transfers.window.insert_missing(&describe_blocks(
            &*self.chain,
            first_height,
            &records,
        ));
        Ok(())
    }

    /// If the store lacks the body at `lost_height`, queues the following bodies that it lacks too.
    /// The executor would report those one at a time, with a round trip and a commit for each.
    fn queue_absent_successors(
        &mut self,
        context: &mut Context,
        committer: &Committer,
        lost_height: u64,
    ) -> Result<()> {
        if read_blocks(context.log, &*self.chain, lost_height, 1)?[0].is_stored {
            return Ok(());
        }
        let (window, mut first_height) = (&mut self.transfers.window, lost_height + 1);
        for _ in 0..FILL_STEP_COUNT {
            let page_end_height = first_height.next_multiple_of(PAGE_BLOCK_COUNT);
            let last_height = page_end_height.min(window.end_height());
            if first_height > last_height || window.slots().len() >= MAX_SLOT_COUNT {
                break;
            }
            let count = (last_height + 1 - first_height) as usize;
            let mut blocks = read_blocks(context.log, &*self.chain, first_height, count)?;
            if blocks.iter().all(|block| block.is_stored) {
                break;
            }
            blocks.retain(|block| {
                let height = block.id.height;
                !block.is_stored
                    && committer.durable().holds_body(height)
                    && !window.is_missing(height)
            });
            window.insert_missing(&blocks);
            context.counters.repairs += blocks.len() as u64;
            first_height = last_height + 1;
        }
        Ok(())
    }

    /// Queues the lost bodies, and the next pruned ones that the retention or the executor requires.
    fn queue_repairs(&mut self, context: &mut Context, committer: &mut Committer) -> Result<()> {
        while let Some(&height) = self.lost_heights.first() {
            let is_kept =
                committer.durable().holds_body(height) && height <= self.window().end_height();
            if is_kept && !self.window().is_missing(height) {
                self.queue_missing(context.log, height, 1)?;
                context.counters.repairs += 1;
                if height > self.window().consumed_height() {
                    self.queue_absent_successors(context, committer, height)?;
                }
            }
            self.lost_heights.remove(&height);
        }
        let lowest_height = committer.get_lowest_body_height();
        self.pruned_heights.retain(|height| *height < lowest_height);
        for height in self.pruned_heights.clone() {
            if !self.window().is_missing(height) {
                self.queue_missing(context.log, height, 1)?;
            }
        }
        let needed_height = self.pruned_heights.iter().copied().min().unwrap_or(lowest_height);
        // A pruned peer may have exactly the needed part of a run.
        let count = self.transfers.window.remove_unrequested_below(needed_height);
        if count > 0 {
            self.queue_missing(context.log, needed_height, count)?;
        }
        for _ in 0..FILL_STEP_COUNT {
            if let Some(heights) = committer.find_uncounted_heights() {
                let count = PAGE_BLOCK_COUNT.min(heights.end - heights.start);
                let blocks = read_blocks(context.log, &*self.chain, heights.start, count as usize)?;
                self.transfers.window.insert_stored(&blocks);
                committer.mark_counted(heights.start + count);
                continue;
            }
            let (window, Some(heights)) = (self.window(), committer.find_unqueued_heights()) else {
                break;
            };
            if window.iter_heights(0..heights.start).count() >= MAX_REPAIR_COUNT {
                break;
            }
            // Slots of an earlier backfill may still be in the window.
            let (first_height, is_queued) = (heights.start, window.is_missing(heights.start));
            let heights = heights.take(PAGE_BLOCK_COUNT as usize);
            let count = heights.take_while(|it| window.is_missing(*it) == is_queued).count();
            if !is_queued {
                self.queue_missing(context.log, first_height, count)?;
            }
            committer.mark_queued(first_height + count as u64);
        }
        Ok(())
    }

    /// A backfill has its own timer. A repair yields to blocks that can be committed, so the time
    /// in which one is missing does not count.
    fn update_repair_wait(&mut self, context: &Context, committer: &Committer) {
        let elapsed = context.now - std::mem::replace(&mut self.repair_checked_at, context.now);
        let window = self.window();
        let head = window.get_requestable_head();
        let is_yielding = head.is_some_and(|slot| slot.run.first_height <= context.commit_limit);
        let slot = window.get_head(committer.get_lowest_body_height().saturating_sub(1));
        let height = slot.map(|slot| slot.run.first_height).filter(|height| {
            *height <= window.consumed_height() && committer.find_backfill_heights().is_none()
        });
        self.repair_wait = height.map(|height| match self.repair_wait {
            Some((previous, wait)) if height <= previous => {
                (height, if is_yielding { wait } else { wait + elapsed })
            }
            _ => (height, 0.0),
        });
    }

    /// Slides the window toward `max_height` as far as the quota allows. There is no low-water
    /// mark. Returns whether it should be called again at once.
    pub(crate) fn fill_window(
        &mut self,
        mut context: Context,
        committer: &mut Committer,
        mut max_height: u64,
    ) -> Result<bool> {
        self.queue_repairs(&mut context, committer)?;
        self.update_repair_wait(&context, committer);
        let window = &mut self.transfers.window;
        let head_height = window.get_written_height(window.consumed_height()) + 1;
        window.set_replay_end_height(committer.find_replay_gap_end(head_height));
        self.distribution.set_heights(head_height - 1, max_height);
        let is_limit_final =
            max_height < context.commit_limit.saturating_add(MAX_UNCONFIRMED_COUNT);
        let limit_height = self.distribution.find_pause_height(window, context.commit_limit);
        // Members agree on the importer of a run only if it ends at the same height for all of them.
        let page_end_height = max_height / PAGE_BLOCK_COUNT * PAGE_BLOCK_COUNT;
        if context.is_relaying_headers && page_end_height >= head_height {
            max_height = page_end_height;
        }
        if self.policy.low_water_refill {
            if self.refill_height <= window.consumed_height() + LOW_WATER_MARK {
                self.refill_height = window.consumed_height() + HIGH_WATER_MARK;
            }
            max_height = max_height.min(self.refill_height);
        }
        let (pages, main_height) = (&mut self.transfers.pages, context.log.get_main_height());
        pages.remove_up_to(head_height - 1);
        for _ in 0..MAX_AHEAD_COUNT {
            window.update_limit(if is_limit_final { limit_height } else { u64::MAX });
            let end_height = window.end_height();
            if end_height >= max_height || !committer.needs_new_bodies() {
                return Ok(false);
            }
            // The window of a chain with large bodies spans few pages, and needs no more ahead.
            let page_count = (end_height + 1 - head_height) / PAGE_BLOCK_COUNT + 1;
            pages.read_ahead(end_height, max_height.min(main_height), page_count as usize);
            if !window.has_capacity() {
                return Ok(false);
            }
            if !pages.take_blocks(context.log, (end_height, max_height), |it| window.append(it))? {
                break;
            }
        }
        Ok(true)
    }
}
