//! Fork choice: moves the winning branch into the main log, and removes branches that lost.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use super::signed::NAMED_PINS;
use super::{Branch, HeaderNode, Result, Tree, ignore_corruption};
use crate::{Anchor, BlockId, LogId, PeerId, Storage, Work};

/// Records copied in one step, which bounds both memory and the time between events.
pub(super) const COPY_COUNT: u64 = 4096;
/// Branches beyond one per pin that may exist before spools are merged.
const SPARE_BRANCH_COUNT: usize = 32;
/// Owns the pin of the header that wins a tie in work. No connection has this id.
const PREFERRED_PIN: PeerId = PeerId(u64::MAX - 2);

/// What one step of fork choice did.
#[derive(Debug, PartialEq, Eq)]
pub(crate) enum Selection {
    /// The main log holds all that is available of the winning chain.
    Complete,
    /// Records were copied; call again.
    Incomplete,
    /// The main log was cut back to this height; call again.
    Reorg(u64),
    /// The winning chain forks at this height, below the irreversible one.
    DeepFork(u64),
}

/// A copy in progress of the main log above `fork`, which is about to be replaced.
#[derive(Clone, Copy, Debug)]
pub(super) struct SuffixCopy {
    fork: HeaderNode,
    /// The last header copied, and the spool that will become a branch.
    last: HeaderNode,
}

impl<S: Storage> Tree<S> {
    pub(crate) fn is_anchored(&self, node: HeaderNode) -> bool {
        match self.get_signed_node() {
            Some(signed) => self.is_ancestor(signed, node),
            None => self.anchor.is_satisfied_by(node.id.height, node.work),
        }
    }

    /// The headers among which work decides. On a signer, a header that no source has had is none
    /// of them.
    pub(super) fn iter_candidates(&self) -> impl Iterator<Item = HeaderNode> {
        let is_signer = self.finality.has_sources();
        let tips = self.branches.values().map(|branch| branch.tip).filter(move |_| !is_signer);
        let sourced = [self.get_chosen_tip()].into_iter().chain(self.iter_source_nodes());
        tips.chain(sourced.filter(move |_| is_signer))
    }

    /// Maps `nodes` to the ancestors that `shorten` returns, and leaves out those with less work than
    /// an earlier anchored result. That spares a walk along the path of each cheap nested fork.
    fn shorten_heaviest(
        &self,
        nodes: impl Iterator<Item = HeaderNode>,
        shorten: impl Fn(HeaderNode) -> HeaderNode,
    ) -> impl Iterator<Item = HeaderNode> {
        let mut min_work = Work::ZERO;
        nodes.filter_map(move |node| {
            let node = (node.work >= min_work).then(|| shorten(node))?;
            if node.work > min_work && self.is_anchored(node) {
                min_work = node.work;
            }
            Some(node)
        })
    }

    /// The last header of the chain to follow, if that satisfies the anchor. On a tie in work, the
    /// chain that follows the main log farthest wins, which causes neither a reorg nor a deep fork.
    /// [`Tree::prefer_tip`] overrides that.
    pub(crate) fn find_best(&self) -> Option<HeaderNode> {
        if !self.finality.uses_work_rule() {
            let best = self.get_target().filter(|target| target.log != LogId::MAIN);
            let best = best.unwrap_or(self.get_main_tip());
            return (best.id.height >= self.anchor.last_checkpoint_height()).then_some(best);
        }
        // A signed block counts even if it is ahead of the clock.
        let nodes = self.shorten_heaviest(self.iter_candidates(), |node| self.find_present(node));
        nodes.chain(self.get_signed_node()).filter(|node| self.is_anchored(*node)).max_by_key(
            |&it| {
                (
                    it.work,
                    self.is_preferred(it),
                    self.find_fork(it).id.height,
                    self.is_stored(it),
                    Reverse(it.log),
                )
            },
        )
    }

    fn is_preferred(&self, node: HeaderNode) -> bool {
        self.pins.get(&PREFERRED_PIN) == Some(&node)
            && self.find_fork(node).id.height >= self.irreversible_height
    }

    /// Makes `tip` win a tie in work, unless that would replace an irreversible block.
    pub(crate) fn prefer_tip(&mut self, tip: HeaderNode) {
        self.pins.insert(PREFERRED_PIN, tip);
        self.version += 1;
    }

    /// Iterates over the tips that have the main log's work, and can replace its block at `height`.
    pub(crate) fn iter_tied_tips(&self, height: u64) -> impl Iterator<Item = HeaderNode> {
        let is_tied = move |tip: &HeaderNode| {
            tip.work == self.get_main_tip().work
                && (self.irreversible_height..height).contains(&self.find_fork(*tip).id.height)
                && self.is_stored(*tip)
                && self.is_anchored(*tip)
                && self.find_present(*tip) == *tip
        };
        let tips = self.iter_candidates().filter(|tip| tip.log != LogId::MAIN);
        tips.filter(is_tied)
    }

    /// The extendable header with the most work, anchored or not, without any headers ahead of the
    /// clock. On a follower it only schedules requests.
    pub(crate) fn find_leader(&self) -> HeaderNode {
        self.select_leader(self.get_chosen_tip(), |node| self.find_present(node))
    }

    /// The same with those headers. Most peers' next headers follow it.
    pub(crate) fn find_front(&self) -> HeaderNode {
        self.select_leader(self.get_main_tip(), |node| node)
    }

    fn select_leader(
        &self,
        main_tip: HeaderNode,
        shorten: impl Fn(HeaderNode) -> HeaderNode,
    ) -> HeaderNode {
        let tips = self.iter_tips().map(|tip| if tip.log == LogId::MAIN { main_tip } else { tip });
        let tips = tips.filter(|tip| match self.finality.has_sources() {
            // Up to the last checkpoint, a signer takes headers from any peer.
            true => *tip == main_tip || tip.id.height < self.anchor.last_checkpoint_height(),
            false => self.finality.counts_every_peer() || self.is_ancestor(main_tip, *tip),
        });
        let sources = self
            .iter_source_nodes()
            .filter(|it| self.finality.has_sources() && self.is_extendable(*it));
        let rank = |tip: &HeaderNode| (self.is_anchored(*tip), tip.work, Reverse(tip.log));
        self.shorten_heaviest(tips.chain(sources), shorten).max_by_key(rank).unwrap_or(main_tip)
    }

    /// Whether the headers above `parent` up to `new_tip` are about to enter the main log.
    pub(super) fn is_winning(&self, parent: HeaderNode, new_tip: HeaderNode) -> bool {
        if !self.finality.uses_work_rule() {
            return parent == self.get_main_tip()
                && self.trust.missing_blocks.contains(&new_tip.id);
        }
        if self.finality.has_sources() && !self.iter_candidates().any(|node| node == parent) {
            return false;
        }
        let leader = self.find_leader();
        self.is_anchored(new_tip)
            && self.find_present(new_tip) == new_tip
            && self.find_fork(new_tip).id.height >= self.irreversible_height
            && (leader.work <= new_tip.work || !self.is_anchored(leader))
    }

    /// The tip whose chain belongs in the main log, and the height up to which it does.
    fn find_target(&self) -> (HeaderNode, u64) {
        if let Some(best) = self.find_best() {
            return (best, best.id.height);
        }
        let reach = |tip: HeaderNode| self.anchor.find_checkpoint_height(tip.id.height);
        let rank = |tip: &HeaderNode| (reach(*tip), self.is_stored(*tip), Reverse(tip.log));
        let tips = self.branches.values().map(|branch| self.find_present(branch.tip));
        let tip = tips.max_by_key(rank).expect("the main log always exists");
        (tip, reach(tip))
    }

    /// Takes one bounded step toward the winning chain. Never replaces `irreversible_height`.
    pub(crate) fn advance_fork_choice(&mut self, irreversible_height: u64) -> Result<Selection> {
        self.irreversible_height = irreversible_height;
        self.record_spools()?;
        let mut copy = self.suffix_copy.take();
        let selection = self.confirm_main_log().and_then(|()| {
            self.keep_source_nodes();
            self.move_toward_target(irreversible_height, &mut copy)
        });
        if let Some(unused) = copy {
            self.storage.truncate_headers(unused.last.log, 0)?;
        }
        self.update_records()?;
        selection
    }

    fn move_toward_target(
        &mut self,
        irreversible_height: u64,
        copy: &mut Option<SuffixCopy>,
    ) -> Result<Selection> {
        let (target, target_height) = self.find_target();
        let fork = self.find_fork(target);
        let spooled = self.walk_path(target).take_while(|node| node.log != LogId::MAIN).last();
        let Some(top) = spooled.filter(|_| fork.id.height < target_height) else {
            return Ok(Selection::Complete);
        };
        // A lighter chain must not replace stored headers that a source which is down may have had.
        let stored = self.get_unknown_source_node().filter(|node| self.is_anchored(*node));
        if stored.is_some_and(|node| node.work > target.work && node.id.height > fork.id.height) {
            return Ok(Selection::Complete);
        }
        let stored_height = self.branches[&top.log].stored_height;
        let last_height = top.id.height.min(target_height).min(stored_height);
        let is_discarded = last_height == fork.id.height;
        // Discarded headers may equal those that the main log received later, so the fork is deep
        // only if it still is once they were sent again.
        if is_discarded {
            self.convert_to_placeholder(top.log)?;
        }
        if fork.id.height < irreversible_height {
            if is_discarded {
                cov_mark::hit!(discarded_branch_forks_below_a_commit);
            }
            return Ok(Selection::DeepFork(fork.id.height));
        }
        if is_discarded {
            return Ok(Selection::Complete);
        }
        if fork.id.height < self.get_main_tip().id.height {
            return self.spool_main_suffix(fork, copy.take_if(|copy| copy.fork == fork), true);
        }
        self.move_to_parent(top.log, last_height.min(fork.id.height + COPY_COUNT))?;
        Ok(Selection::Incomplete)
    }

    /// Makes the peers on a winning branch send its discarded headers again.
    fn convert_to_placeholder(&mut self, log: LogId) -> Result<()> {
        let branch = self.get_branch_mut(log);
        if std::mem::replace(&mut branch.is_placeholder, true) {
            return Ok(());
        }
        let base = branch.base;
        // The named blocks stay where they are, so that the placeholder keeps winning.
        let named: Vec<_> = self.pins.range(NAMED_PINS).map(|(id, pin)| (*id, *pin)).collect();
        self.reset_pins(base, |pin| pin.log == log);
        self.pins.extend(named);
        // Discarded headers cannot be compared, so another such branch may be a copy of this one.
        // Peers would extend that copy and discard the headers again.
        let may_be_copy = |other: &&Branch| {
            let height = self.find_common_ancestor(other.tip, base).id.height;
            other.tip.log != log && height >= base.id.height.min(other.stored_height)
        };
        let copies = self.iter_truncated_branches().filter(may_be_copy).map(|it| it.tip.log);
        copies.collect::<Vec<_>>().into_iter().try_for_each(|log| self.remove_branch(log))
    }

    fn iter_truncated_branches(&self) -> impl Iterator<Item = &Branch> {
        self.branches.values().filter(|branch| branch.is_truncated())
    }

    /// Removes the branches whose discarded headers may include `block`, which was cut from the main
    /// log. A branch that is known to leave the main log below it or at it keeps its work.
    pub(crate) fn remove_possible_descendants(&mut self, block: BlockId) -> Result<()> {
        let mut logs = Vec::new();
        for Branch { base, tip, stored_height, first_hash, .. } in self.iter_truncated_branches() {
            let height = base.id.height + 1;
            let has_stored_header = base.log != LogId::MAIN || *stored_height >= height;
            if has_stored_header || tip.id.height < block.height {
                cov_mark::hit!(discarded_branch_lacks_the_invalid_block);
                continue;
            }
            let main_hash = match height == block.height {
                true => Some(block.hash),
                false => self.read_intact_node(LogId::MAIN, height)?.map(|node| node.id.hash),
            };
            if first_hash.zip(main_hash).is_none_or(|(first, main)| first == main) {
                logs.push(tip.log);
            }
        }
        logs.into_iter().try_for_each(|log| self.remove_branch(log))
    }

    fn reset_pins(&mut self, node: HeaderNode, is_affected: impl Fn(&HeaderNode) -> bool) {
        for (peer, pin) in self.pins.iter_mut().filter(|(_, pin)| is_affected(pin)) {
            *pin = node;
            self.reset_peers.extend((!NAMED_PINS.contains(peer)).then_some(*peer));
        }
        self.version += 1;
    }

    /// Redirects the pins and bases in `from` at matching heights to `to`.
    fn relabel_nodes(&mut self, from: LogId, to: LogId, is_moved: impl Fn(u64) -> bool) {
        let bases = self.branches.values_mut().map(|branch| &mut branch.base);
        for node in self.pins.values_mut().chain(bases) {
            if node.log == from && is_moved(node.id.height) {
                node.log = to;
            }
        }
        self.version += 1;
    }

    /// Moves the headers of `log` up to `last_height` onto its parent, which ends at its base.
    fn move_to_parent(&mut self, log: LogId, last_height: u64) -> Result<()> {
        let base = self.branches[&log].base;
        let count = (last_height - base.id.height) as usize;
        let records = self.read_records(log, base.id.height + 1, count)?;
        self.storage.append_headers(base.log, &records)?;
        self.storage.release_headers(log, last_height + 1 - self.branches[&log].origin);
        let last = HeaderNode::from_record(base.log, last_height, records.get(count - 1));
        let moved_suffix = self.get_branch_mut(log).split_future_suffix(last);
        let parent = self.get_branch_mut(base.log);
        if let Some(suffix) = moved_suffix.filter(|_| base.log != LogId::MAIN) {
            parent.append_future_suffix(suffix);
        }
        (parent.tip, parent.stored_height) = (last, last_height);
        parent.context = Vec::new();
        let branch = self.get_branch_mut(log);
        (branch.base, branch.first_hash) = (last, None);
        self.relabel_nodes(log, base.log, |height| height <= last_height);
        if self.branches[&log].tip.id.height == last_height {
            self.remove_branch(log)?;
        }
        Ok(())
    }

    /// Takes one step in turning the main log above `fork` into an ordinary branch, which may still
    /// win later. See [`Tree::record_replaced_log`] for `is_outweighed`.
    pub(super) fn spool_main_suffix(
        &mut self,
        fork: HeaderNode,
        copy: Option<SuffixCopy>,
        is_outweighed: bool,
    ) -> Result<Selection> {
        let HeaderNode { log, id, .. } =
            copy.map_or_else(|| HeaderNode { log: self.allocate_log(), ..fork }, |copy| copy.last);
        let tip_height = self.get_main_tip().id.height;
        let count = COPY_COUNT.min(tip_height - id.height);
        match self.read_main(id.height + 1, count as usize) {
            Ok(records) => {
                self.storage.append_headers(log, &records)?;
                let last = HeaderNode::from_record(
                    log,
                    id.height + count,
                    records.get(count as usize - 1),
                );
                if last.id.height < tip_height {
                    self.suffix_copy = Some(SuffixCopy { fork, last });
                    return Ok(Selection::Incomplete);
                }
                let branch =
                    Branch { tip: last, stored_height: tip_height, ..Branch::new(log, fork) };
                self.branches.insert(log, branch);
                self.relabel_nodes(LogId::MAIN, log, |height| height > fork.id.height);
            }
            // Peers can send the losing branch again if it ever wins.
            Err(crate::StorageError::Corrupt { .. }) => {
                cov_mark::hit!(reorg_drops_a_corrupt_suffix);
                self.storage.truncate_headers(log, 0)?;
            }
            Err(error) => return Err(error),
        }
        self.record_replaced_log(fork.id.height, is_outweighed)?;
        self.cut_branch(fork)?;
        Ok(Selection::Reorg(fork.id.height))
    }

    /// Makes the stored header `last` the tip of its branch, and drops all that grew above it.
    pub(crate) fn cut_branch(&mut self, last: HeaderNode) -> Result<()> {
        let is_above = |node: &HeaderNode| node.log == last.log && node.id.height > last.id.height;
        let children = self.branches.iter().filter(|(_, branch)| is_above(&branch.base));
        for log in children.map(|(log, _)| *log).collect::<Vec<_>>() {
            self.remove_branch(log)?;
        }
        if let Some(copy) = self.suffix_copy.take_if(|_| last.log == LogId::MAIN) {
            self.storage.truncate_headers(copy.last.log, 0)?;
        }
        self.reset_pins(last, is_above);
        if last.log == LogId::MAIN {
            self.irreversible_height = self.irreversible_height.min(last.id.height);
        }
        let branch = self.get_branch_mut(last.log);
        (branch.tip, branch.stored_height, branch.is_placeholder) = (last, last.id.height, false);
        branch.future = branch.split_future_suffix(last);
        branch.context = Vec::new();
        branch.recorded_tips.clear();
        branch.samples.clear();
        branch.checked_blocks.clear();
        let count = branch.count_records();
        match last.log {
            LogId::MAIN => self.truncate_main_log(count),
            log => self.storage.truncate_headers(log, count),
        }
    }

    /// Removes the spool `log` and its descendants.
    pub(crate) fn remove_branch(&mut self, log: LogId) -> Result<()> {
        let mut removed = BTreeSet::new();
        for branch in self.branches.values() {
            if self.walk_path(branch.tip).any(|node| node.log == log) {
                removed.insert(branch.tip.log);
            }
        }
        if let Some(base) = self.branches.get(&log).map(|branch| branch.base) {
            self.reset_pins(base, |pin| removed.contains(&pin.log));
        }
        for log in removed {
            self.branches.remove(&log);
            self.storage.truncate_headers(log, 0)?;
        }
        Ok(())
    }

    /// Removes the spools that leave the main log below `height`.
    pub(crate) fn remove_spools_below(&mut self, height: u64) -> Result<()> {
        let spools = self.branches.range(LogId(1)..).filter(|(_, it)| it.base.id.height < height);
        let logs: Vec<_> = spools.map(|(log, _)| *log).collect();
        logs.into_iter().try_for_each(|log| self.remove_branch(log))
    }

    /// Drops the spooled headers that may contradict a checkpoint that `previous` lacks.
    pub(crate) fn remove_excluded_headers(&mut self, previous: &Anchor) -> Result<()> {
        let min_height = self.anchor.find_checkpoint_height(self.get_main_tip().id.height);
        for log in self.branches.range(LogId(1)..).map(|(log, _)| *log).collect::<Vec<_>>() {
            let Some(&Branch { base, tip, stored_height, is_placeholder, .. }) =
                self.branches.get(&log)
            else {
                continue;
            };
            if base.log == LogId::MAIN && base.id.height < min_height {
                self.remove_branch(log)?;
            } else if let Some(height) = self.find_unmatched_checkpoint(base, tip, previous)? {
                // An honest branch may grow from the headers below.
                let height = (height - 1).min(stored_height);
                let has_prefix = height > base.id.height && !is_placeholder;
                match has_prefix.then(|| self.read_intact_node(log, height)).transpose()?.flatten()
                {
                    Some(last) => self.cut_branch(last)?,
                    None => self.remove_branch(log)?,
                }
            }
        }
        Ok(())
    }

    /// Returns the height of the lowest checkpoint above `base` that is not in `previous`, and that the
    /// chain of `tip` reaches and is not known to have.
    fn find_unmatched_checkpoint(
        &self,
        base: HeaderNode,
        tip: HeaderNode,
        previous: &Anchor,
    ) -> Result<Option<u64>> {
        for (&height, hash) in self.anchor.checkpoints.range(base.id.height + 1..tip.id.height + 1)
        {
            if previous.checkpoints.get(&height) != Some(hash)
                && ignore_corruption(self.read_ancestor(tip, height))?
                    .is_none_or(|it| it.id.hash != *hash)
            {
                return Ok(Some(height));
            }
        }
        Ok(None)
    }

    /// Removes the branches that nothing refers to, bounds the number of the others, and saves the heaviest.
    pub(crate) fn collect_garbage(&mut self) -> Result<()> {
        self.move_discarded_pins()?;
        while self.reduce_branches()? {}
        self.discard_former_winner(self.find_target().0)?;
        self.save_spools()
    }

    /// Moves each pin at a discarded header to the main log, once another peer has supplied that
    /// header. Until then its peer gets no request for the bodies of the discarded range.
    fn move_discarded_pins(&mut self) -> Result<()> {
        let is_discarded = |pin: &HeaderNode| pin.id.height > self.branches[&pin.log].stored_height;
        let pins = self.pins.iter().filter(|(_, pin)| is_discarded(pin));
        for (peer, pin) in pins.map(|(peer, pin)| (*peer, *pin)).collect::<Vec<_>>() {
            if self.is_on_main(pin.id)? {
                cov_mark::hit!(discarded_pin_moves_to_the_main_log);
                self.set_pin(peer, HeaderNode { log: LogId::MAIN, ..pin });
            }
        }
        Ok(())
    }

    /// Removes unused branches, and merges one if too many remain. Returns whether it merged one.
    fn reduce_branches(&mut self) -> Result<bool> {
        let mut needed_heights = BTreeMap::from([(LogId::MAIN, u64::MAX)]);
        let roots = self.pins.values().copied().chain([self.find_target().0]);
        // Without its headers, the record of a chain that is ahead of the clock stops all commits.
        let future_tips = self.list_future_tips().into_iter().map(|(tip, _)| tip);
        let recorded =
            future_tips.filter(|tip| self.iter_records().any(|it| it.tip == Some(tip.id)));
        let roots = roots.chain(self.find_heaviest_future_tip()).chain(recorded);
        for node in roots.flat_map(|root| self.walk_path(root)) {
            let height = needed_heights.entry(node.log).or_default();
            *height = node.id.height.max(*height);
        }
        let unused = self.branches.keys().filter(|log| !needed_heights.contains_key(log));
        for log in unused.copied().collect::<Vec<_>>() {
            self.remove_branch(log)?;
        }
        if self.branches.len() <= self.pins.len() + SPARE_BRANCH_COUNT {
            return Ok(false);
        }
        // Forking from one's own branch again and again leaves a chain of abandoned tails.
        let is_mergeable = |branch: &&Branch| {
            needed_heights[&branch.base.log] == branch.base.id.height && !branch.is_truncated()
        };
        let smallest =
            self.branches.values().filter(is_mergeable).min_by_key(|b| b.count_records());
        let Some((base, tip)) = smallest.map(|branch| (branch.base, branch.tip)) else {
            return Ok(false);
        };
        self.cut_branch(base)?;
        while let Some(branch) = self.branches.get(&tip.log) {
            self.move_to_parent(tip.log, tip.id.height.min(branch.base.id.height + COPY_COUNT))?;
        }
        Ok(true)
    }
}
