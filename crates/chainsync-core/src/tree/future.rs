//! Headers that are dated ahead of the clock.
//!
//! They are verified and linked like any other, but stay in spools, and fork choice sees a branch
//! only up to the first of them. Their work has one effect: it counts against a lighter rival.

use std::cmp::Reverse;

use super::select::COPY_COUNT;
use super::{Branch, HeaderNode, Result, Tree};
use crate::{Ancestor, HeaderChain, LogId, Storage};

/// Headers that one pass examines of a branch that the clock is catching up with.
const SCAN_COUNT: u64 = 4096;
/// The last headers of a chain that are all compared with the clock again. Lower ones are bisected.
const RECHECK_COUNT: u64 = 512;

/// The first header of a chain that is dated ahead of the clock.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct FutureHeader {
    pub(crate) height: u64,
    pub(crate) timestamp: u64,
    pub(crate) parent_timestamp: u64,
}

/// The end of a branch, from its first header that is dated ahead of the clock.
#[derive(Clone, Copy, Debug)]
pub(super) struct FutureSuffix {
    /// The last header below it. Its `log` may be outdated.
    parent: HeaderNode,
    parent_timestamp: u64,
    /// The suffix is examined again once a header may have this timestamp.
    timestamp: u64,
    /// No header of the suffix is dated later.
    max_timestamp: u64,
}

/// A chain that outweighs the best one only with its headers ahead of the clock.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct FutureRival {
    /// The best chain may not be committed above this height.
    pub(crate) fork_height: u64,
    pub(crate) header: FutureHeader,
}

impl Branch {
    /// Records the timestamps of `added`, which follow `parent`. With `is_future`, the first of them
    /// is ahead of the clock.
    pub(super) fn record_timestamps(
        &mut self,
        parent: HeaderNode,
        parent_fields: Option<&Ancestor>,
        added: &[Ancestor],
        is_future: bool,
    ) {
        let (parent_timestamp, timestamp) =
            (parent_fields.map_or(0, |it| it.timestamp), added[0].timestamp);
        let new = FutureSuffix { parent, parent_timestamp, timestamp, max_timestamp: timestamp };
        self.future = self.future.or(is_future.then_some(new));
        if let Some(FutureSuffix { max_timestamp, .. }) = &mut self.future {
            *max_timestamp = added.iter().map(|it| it.timestamp).fold(*max_timestamp, u64::max);
        }
    }

    /// Continues this branch with `suffix`, which was moved here from a child.
    pub(super) fn append_future_suffix(&mut self, suffix: FutureSuffix) {
        let own = self.future.get_or_insert(suffix);
        own.max_timestamp = own.max_timestamp.max(suffix.max_timestamp);
    }

    /// Returns the part of its future suffix that is not above `last`, and makes the rest start there.
    pub(super) fn split_future_suffix(&mut self, last: HeaderNode) -> Option<FutureSuffix> {
        let suffix = self.future.as_mut().filter(|it| it.parent.id.height < last.id.height)?;
        Some(std::mem::replace(suffix, FutureSuffix { parent: last, timestamp: 0, ..*suffix }))
    }
}

impl<S: Storage> Tree<S> {
    /// Returns the latest timestamp that is not ahead of the clock reading `unix_seconds`.
    pub(super) fn compute_max_timestamp(&self, unix_seconds: u64) -> u64 {
        match self.finality.uses_work_rule() {
            true => unix_seconds.saturating_add(self.chain.max_future_drift().as_secs()),
            // The signers judge the time, so that a follower's commits depend on no clock.
            false => u64::MAX,
        }
    }

    /// Returns the lowest future suffix on the chain of `node`, and the header below it.
    fn find_future_suffix(&self, node: HeaderNode) -> Option<(FutureSuffix, HeaderNode)> {
        cov_mark::hit!(path_is_searched_for_future_headers);
        let find_suffix = |top: HeaderNode| {
            let Branch { future, base, .. } = self.branches[&top.log];
            let suffix = future.filter(|it| it.parent.id.height < top.id.height)?;
            let parent = HeaderNode { log: top.log, ..suffix.parent };
            Some((suffix, if parent.id == base.id { base } else { parent }))
        };
        self.walk_path(node).filter_map(find_suffix).last()
    }

    /// Returns `node`, or its highest ancestor that follows no header ahead of the clock.
    pub(crate) fn find_present(&self, node: HeaderNode) -> HeaderNode {
        self.find_future_suffix(node).map_or(node, |(_, parent)| parent)
    }

    /// Returns the first header ahead of the clock on the chain of `node`.
    pub(crate) fn find_future_header(&self, node: HeaderNode) -> Option<FutureHeader> {
        let (FutureSuffix { timestamp, parent_timestamp, .. }, parent) =
            self.find_future_suffix(node)?;
        Some(FutureHeader { height: parent.id.height + 1, timestamp, parent_timestamp })
    }

    /// Lists the anchored tips that outweigh the best chain with their headers ahead of the clock, each
    /// with the height of its fork. Without those headers, no chain may be anchored yet.
    pub(super) fn list_future_tips(&self) -> Vec<(HeaderNode, u64)> {
        if self.branches.values().all(|branch| branch.future.is_none()) {
            return Vec::new();
        }
        let best = self.find_best().unwrap_or(self.get_genesis());
        let heavier =
            self.iter_candidates().filter(|tip| tip.work > best.work && self.is_anchored(*tip));
        heavier.map(|tip| (tip, self.find_common_ancestor(tip, best).id.height)).collect()
    }

    /// Returns the anchored tip with the most work, if that has headers ahead of the clock.
    pub(super) fn find_heaviest_future_tip(&self) -> Option<HeaderNode> {
        let tips = self.list_future_tips().into_iter();
        tips.max_by_key(|(tip, fork_height)| (tip.work, *fork_height)).map(|(tip, _)| tip)
    }

    /// Returns by how many blocks' worth of work the heaviest chain exceeds the best one.
    pub(crate) fn count_future_blocks(&self) -> Option<f64> {
        let (tip, best) = self.find_heaviest_future_tip().zip(self.find_best())?;
        let parent = self.read_ancestor(best, best.id.height.checked_sub(1)?).ok()??;
        Some(f64::from(tip.work - best.work) / f64::from(best.work.saturating_sub(parent.work)))
    }

    /// Returns the one of [`Tree::list_future_tips`] that leaves the best chain first.
    pub(super) fn find_deepest_future_tip(&self) -> Option<HeaderNode> {
        let tips = self.list_future_tips().into_iter();
        tips.min_by_key(|(tip, fork_height)| (*fork_height, Reverse(tip.work))).map(|(tip, _)| tip)
    }

    /// Returns the rival with the lowest fork. Future headers of the best chain do not count for that,
    /// or a liar could hide the honest chain from a slow clock.
    pub(crate) fn find_future_rival(&self) -> Result<Option<FutureRival>> {
        let tips = self.list_future_tips();
        let Some(best) = tips.first().and_then(|_| self.find_best()) else { return Ok(None) };
        let rivals =
            tips.iter().filter_map(|(tip, _)| self.create_future_rival(*tip, best).transpose());
        Ok(rivals.collect::<Result<Vec<_>>>()?.into_iter().min_by_key(|it| it.fork_height))
    }

    /// Describes the chain of `tip`, if it leaves that of `best` below that header.
    fn create_future_rival(
        &self,
        tip: HeaderNode,
        best: HeaderNode,
    ) -> Result<Option<FutureRival>> {
        let mut fork = self.find_common_ancestor(tip, best).id;
        // Discarded headers may equal those that the best chain received later.
        let present = self.find_present(tip);
        if !self.is_stored(present)
            && self.read_ancestor(best, present.id.height)?.is_some_and(|it| it.id == present.id)
        {
            fork = present.id;
        }
        let fork_height = fork.height;
        let header = self.find_future_header(tip).filter(|_| fork_height < best.id.height);
        Ok(header.map(|header| FutureRival { fork_height, header }))
    }

    /// Gives fork choice the headers that are no longer ahead of the clock reading `unix_seconds`.
    pub(crate) fn advance_clock(&mut self, unix_seconds: u64) -> Result<()> {
        let max_timestamp = self.compute_max_timestamp(unix_seconds);
        if max_timestamp < std::mem::replace(&mut self.max_timestamp, max_timestamp) {
            self.restore_future_suffixes(unix_seconds)?;
        }
        let suffixes = self.branches.values().filter_map(|it| Some((it.tip.log, it.future?)));
        let due: Vec<_> = suffixes.filter(|(_, it)| it.timestamp <= max_timestamp).collect();
        for (log, suffix) in due {
            let Some(branch) = self.branches.get(&log) else { continue };
            let suffix = self.shorten_suffix(branch, suffix, max_timestamp)?;
            // Headers ahead of the clock are discarded even if a placeholder awaits them. Peers
            // would extend that copy, and discard the rest again.
            if suffix.is_none() && self.may_copy_placeholder(branch) {
                cov_mark::hit!(future_copy_is_removed);
                self.remove_branch(log)?;
            } else {
                self.get_branch_mut(log).future = suffix;
                self.version += 1;
            }
        }
        Ok(())
    }

    /// Returns the stored header `tip`, or its ancestor below the last headers that were accepted before the
    /// clock stepped back to `unix_seconds` and are now ahead of it. The result is not below `min_height`.
    pub(crate) fn exclude_future_headers(
        &self,
        tip: HeaderNode,
        min_height: u64,
        unix_seconds: u64,
    ) -> Result<HeaderNode> {
        let (headers, max_timestamp) =
            (self.get_chain(tip), self.compute_max_timestamp(unix_seconds));
        let last_height = tip.id.height;
        let first_height = last_height.saturating_sub(RECHECK_COUNT).max(min_height) + 1;
        let recent = headers.read_headers(first_height..last_height + 1)?;
        let Some(index) = recent.iter().position(|it| it.timestamp > max_timestamp) else {
            return Ok(tip);
        };
        let mut future_height = first_height + index as u64;
        let mut present_height = if index == 0 { min_height } else { future_height - 1 };
        while present_height + 1 < future_height {
            let height = present_height.midpoint(future_height);
            match headers.read_header(height)?.timestamp > max_timestamp {
                true => future_height = height,
                false => present_height = height,
            }
        }
        Ok(self.read_ancestor(tip, present_height)?.unwrap_or(tip))
    }

    /// Takes from fork choice the spooled headers that a backward step to `unix_seconds` has put ahead of the clock.
    fn restore_future_suffixes(&mut self, unix_seconds: u64) -> Result<()> {
        let spools = self.branches.range(LogId(1)..).map(|(_, it)| (it.base, it.tip));
        for (base, tip) in Vec::from_iter(spools.filter(|(_, tip)| self.is_stored(*tip))) {
            let present = self.find_present(tip);
            let parent = self.exclude_future_headers(present, base.id.height, unix_seconds)?;
            if parent != present {
                let headers = self.get_chain(present);
                let read_timestamp =
                    move |height| headers.read_header(height).map(|it| it.timestamp);
                let [parent_timestamp, timestamp, last_timestamp] =
                    [parent.id.height, parent.id.height + 1, present.id.height].map(read_timestamp);
                let (parent_timestamp, timestamp) = (parent_timestamp?, timestamp?);
                let future = &mut self.get_branch_mut(tip.log).future;
                let max_timestamp =
                    future.map_or(0, |it| it.max_timestamp).max(timestamp).max(last_timestamp?);
                *future = Some(FutureSuffix { parent, parent_timestamp, timestamp, max_timestamp });
                self.version += 1;
            }
        }
        Ok(())
    }

    /// If the main tip is ahead of the clock reading `unix_seconds`, moves the headers from the first such
    /// one above `min_height` back into a spool. Returns the height of the new main tip.
    pub(crate) fn spool_future_headers(
        &mut self,
        min_height: u64,
        unix_seconds: u64,
    ) -> Result<Option<u64>> {
        let (tip, max_timestamp) = (self.get_main_tip(), self.compute_max_timestamp(unix_seconds));
        if tip.id.height - min_height > COPY_COUNT {
            return Ok(None);
        }
        let headers: Vec<Ancestor> =
            self.read_path(tip, min_height..tip.id.height + 1, |fields, _| fields.into())?;
        let is_future = |header: &Ancestor| header.timestamp > max_timestamp;
        let index = headers
            .iter()
            .position(is_future)
            .filter(|it| *it > 0 && headers.last().is_some_and(is_future));
        let Some(index) = index else { return Ok(None) };
        let Some(parent) = self.read_ancestor(tip, min_height + index as u64 - 1)? else {
            return Ok(None);
        };
        self.spool_main_suffix(parent, None, false)?;
        if let Some(branch) = self.branches.values_mut().rev().find(|it| it.tip.id == tip.id) {
            branch.record_timestamps(parent, headers.get(index - 1), &headers[index..], true);
        }
        Ok(Some(parent.id.height))
    }

    fn may_copy_placeholder(&self, branch: &Branch) -> bool {
        let is_original =
            |other: &Branch| other.is_placeholder && other.tip.work >= branch.tip.work;
        branch.is_truncated() && !branch.is_placeholder && self.branches.values().any(is_original)
    }

    /// Returns what remains of `suffix` without its leading headers up to `max_timestamp`.
    fn shorten_suffix(
        &self,
        branch: &Branch,
        mut suffix: FutureSuffix,
        max_timestamp: u64,
    ) -> Result<Option<FutureSuffix>> {
        if suffix.max_timestamp <= max_timestamp {
            return Ok(None);
        }
        let (log, first_height) = (branch.tip.log, suffix.parent.id.height + 1);
        let count = (branch.stored_height + 1).saturating_sub(first_height).min(SCAN_COUNT);
        if count == 0 {
            // The timestamps of discarded headers are unknown, so they all wait for the latest.
            suffix.timestamp = suffix.max_timestamp;
            return Ok(branch.is_truncated().then_some(suffix));
        }
        let records = self.read_records(log, first_height, count as usize)?;
        for (height, record) in (first_height..).zip(records.iter()) {
            suffix.timestamp = self.chain.parse_header(record.header).timestamp;
            if suffix.timestamp > max_timestamp {
                break;
            }
            suffix.parent = HeaderNode::from_record(log, height, record);
            suffix.parent_timestamp = suffix.timestamp;
        }
        Ok(Some(suffix))
    }
}
