//! Links verified batches into the tree, checking each header in context.

use std::ops::Range;

use super::signed::NAMED_PINS;
use super::{Branch, HeaderNode, Result, Tree};
use crate::{
    Ancestor, BlockHash, BlockId, HeaderBatch, HeaderError, HeaderRecord, HeaderRecords, LogId,
    Storage, Work,
};

/// Samples of discarded headers are this fraction of their branch's length apart, so their number
/// grows with its logarithm. A liar's copy of the branch is found out within that distance.
const SAMPLE_DENSITY: u64 = 64;
const MIN_SAMPLE_DISTANCE: u64 = 16;
/// A winning branch has no quota, and stays stored when it loses. This many may exceed the quota.
const MAX_OVERSIZED_COUNT: usize = 2;

fn compute_sample_distance(base: HeaderNode, height: u64) -> u64 {
    ((height - base.id.height) / SAMPLE_DENSITY).max(MIN_SAMPLE_DISTANCE)
}
/// The contexts of stored branches are cached up to these totals, and read again beyond them.
const MAX_CONTEXT_CACHE_BYTES: usize = 2 << 20;
const MAX_CONTEXT_COUNT: usize = 256;

/// Why a batch was linked only in part.
#[derive(Clone, Debug, thiserror::Error)]
pub(crate) enum Rejection {
    /// The only case that proves a lie.
    #[error("header at height {height}: {error}")]
    Invalid { height: u64, error: HeaderError },
    #[error("its chain forks below a checkpoint")]
    Checkpoint,
    #[error("its chain contradicts the checkpoint at height {height}")]
    CheckpointMismatch { height: u64, expected: BlockHash, actual: BlockHash },
    #[error("its chain contains a block that failed execution")]
    FailedExecution,
}

#[derive(Debug)]
pub(crate) struct Extension {
    /// The last header of the batch that is now in the tree, or the batch's parent.
    pub(crate) last: HeaderNode,
    /// Headers that the tree did not have before.
    pub(crate) new_count: u64,
    pub(crate) rejection: Option<Rejection>,
}

impl<S: Storage> Tree<S> {
    /// Returns the extendable node that `batch`, which follows `parent`, can be linked to, and the
    /// index of its child in `batch`. If `parent` was discarded, the batch may hold its branch's
    /// tip; otherwise a slow peer's small replies would void every larger one.
    pub(crate) fn find_link(
        &self,
        parent: BlockId,
        batch: &HeaderBatch,
    ) -> Result<Option<(HeaderNode, usize)>> {
        let node = self.locate(self.get_genesis(), parent)?;
        let find_index = |tip: HeaderNode| {
            let index = usize::try_from(tip.id.height.checked_sub(parent.height + 1)?).ok()?;
            (batch.hashes().get(index) == Some(&tip.id.hash)).then_some((tip, index + 1))
        };
        let link = node.filter(|node| self.is_extendable(*node)).map(|node| (node, 0));
        Ok(link.or_else(|| self.iter_tips().find_map(find_index)))
    }

    /// Adds the headers of `batch` from `first_index` on, which follow the extendable `parent`.
    pub(crate) fn extend(
        &mut self,
        (parent, first_index): (HeaderNode, usize),
        batch: &HeaderBatch,
        unix_seconds: u64,
    ) -> Result<Extension> {
        let (known_count, parent) = self.skip_known_headers(parent, first_index, batch)?;
        if known_count == batch.hashes().len() {
            return Ok(Extension { last: parent, new_count: 0, rejection: None });
        }
        if parent.id.height < self.anchor.find_checkpoint_height(self.get_main_tip().id.height) {
            return Ok(Extension {
                last: parent,
                new_count: 0,
                rejection: Some(Rejection::Checkpoint),
            });
        }
        // The headers ahead of the clock are added separately, because they have no claim on the
        // quota of a winning branch.
        let (count, max_timestamp) =
            (batch.hashes().len(), self.compute_max_timestamp(unix_seconds));
        let get_timestamp = |index| self.chain.parse_header(batch.header(index)).timestamp;
        let future_index =
            (known_count..count).find(|it| get_timestamp(*it) > max_timestamp).unwrap_or(count);
        let present = self.append_headers(parent, batch, known_count..future_index, false)?;
        if present.rejection.is_some() {
            return Ok(present);
        }
        let future = self.append_headers(present.last, batch, future_index..count, true)?;
        Ok(Extension { new_count: present.new_count + future.new_count, ..future })
    }

    /// Adds the new headers of `batch` at `indices`, which follow `parent`. With `is_future`, the
    /// first of them is ahead of the clock; otherwise none is.
    fn append_headers(
        &mut self,
        parent: HeaderNode,
        batch: &HeaderBatch,
        indices: Range<usize>,
        is_future: bool,
    ) -> Result<Extension> {
        if indices.is_empty() {
            return Ok(Extension { last: parent, new_count: 0, rejection: None });
        }
        let is_tip = parent.log != LogId::MAIN && self.branches[&parent.log].tip == parent;
        let mut context = match &self.branches[&parent.log].context {
            context if is_tip && !context.is_empty() => context.clone(),
            _ => self.read_context(parent)?,
        };
        let ancestor_count = context.len();
        let (records, rejection) = self.check_headers(parent, batch, indices, &mut context);
        let Some(last) = records.iter().next_back() else {
            return Ok(Extension { last: parent, new_count: 0, rejection });
        };
        if is_tip && self.branches[&parent.log].is_truncated() {
            self.copy_discarded_tip(parent)?;
        }
        let log = if is_tip { parent.log } else { self.create_branch(parent) };
        if !is_tip {
            self.get_branch_mut(log).first_hash = Some(records.get(0).hash);
        }
        let tip = HeaderNode::from_record(log, parent.id.height + records.len() as u64, last);
        let (ancestors, added) = context.split_at(ancestor_count);
        self.get_branch_mut(log).record_timestamps(parent, ancestors.last(), added, is_future);
        if self.has_quota(log, parent, tip) || (!is_future && self.is_refetch(log, &records)?) {
            self.storage.append_headers(log, &records)?;
            self.get_branch_mut(log).stored_height = tip.id.height;
        } else {
            let signed_blocks = self.trust.missing_blocks.clone();
            let Branch { samples, checked_blocks, base, .. } = self.get_branch_mut(log);
            let heights = parent.id.height + 1..=tip.id.height;
            let is_checked =
                |id: &&BlockId| heights.contains(&id.height) || checked_blocks.contains(id);
            *checked_blocks = signed_blocks.iter().filter(is_checked).copied().collect();
            for (height, record) in (parent.id.height + 1..).zip(records.iter()) {
                let distance = compute_sample_distance(*base, height);
                let id = BlockId { height, hash: record.hash };
                if samples.last().is_none_or(|last| last.height + distance <= height)
                    || signed_blocks.contains(&id)
                {
                    samples.push(id);
                }
            }
        }
        self.version += 1;
        let (version, depth) = (self.version, self.chain.context_depth());
        let branch = self.get_branch_mut(log);
        branch.context = context[context.len().saturating_sub(depth)..].to_vec();
        (branch.tip, branch.extended_version) = (tip, version);
        self.evict_context(
            (MAX_CONTEXT_CACHE_BYTES / size_of::<Ancestor>() / depth.max(1))
                .clamp(1, MAX_CONTEXT_COUNT),
        );
        Ok(Extension { last: tip, new_count: records.len() as u64, rejection })
    }

    /// Frees the context that was used least recently, if more than `max_count` are cached.
    fn evict_context(&mut self, max_count: usize) {
        // The ancestors of a discarded tip cannot be read again.
        let is_cached = |branch: &Branch| !branch.context.is_empty() && !branch.is_truncated();
        if self.branches.values().filter(|branch| is_cached(branch)).count() > max_count {
            let cached = self.branches.values_mut().filter(|branch| is_cached(branch));
            if let Some(branch) = cached.min_by_key(|branch| branch.extended_version) {
                branch.context = Vec::new();
            }
        }
    }

    /// Moves the pins at the discarded header `tip` to a copy of its branch. Only a tip can be
    /// extended, so a liar that forks above it would otherwise make those peers start again.
    fn copy_discarded_tip(&mut self, tip: HeaderNode) -> Result<()> {
        if !self.pins.values().any(|pin| *pin == tip) {
            return Ok(());
        }
        cov_mark::hit!(discarded_tip_is_copied);
        let stored_height = self.branches[&tip.log].stored_height;
        let base = self.read_ancestor(tip, stored_height)?.expect("that height is stored");
        let log = self.create_branch(base);
        let Branch { context, samples, extended_version, future, .. } = &self.branches[&tip.log];
        let (context, samples) = (context.clone(), samples.clone());
        let mut copy = Branch {
            tip: HeaderNode { log, ..tip },
            context,
            samples,
            extended_version: *extended_version,
            future: *future,
            ..Branch::new(log, base)
        };
        copy.split_future_suffix(base);
        self.branches.insert(log, copy);
        self.pins.values_mut().filter(|pin| **pin == tip).for_each(|pin| pin.log = log);
        Ok(())
    }

    /// Returns how many leading headers are in the tree, and the last of them or `parent`.
    fn skip_known_headers(
        &self,
        parent: HeaderNode,
        first_index: usize,
        batch: &HeaderBatch,
    ) -> Result<(usize, HeaderNode)> {
        let get_id = |count: usize| BlockId {
            height: parent.id.height + (count - first_index) as u64,
            hash: batch.hashes()[count - 1],
        };
        let (mut known_count, mut last) = (first_index, parent);
        while known_count < batch.hashes().len()
            && let Some(child) = self.find_child(last, get_id(known_count + 1))?
        {
            // The rest of that branch is bisected, and the batch may then go on in another.
            let (tip, mut max_count) = (self.get_tip(child.log), batch.hashes().len());
            (known_count, last) = (known_count + 1, child);
            while known_count < max_count {
                let count = (known_count + max_count).div_ceil(2);
                let id = get_id(count);
                match self.read_ancestor(tip, id.height)?.filter(|node| node.id == id) {
                    Some(node) => (known_count, last) = (count, node),
                    None => max_count = count - 1,
                }
            }
        }
        Ok((known_count, last))
    }

    /// Finds `id` among the children of `parent`.
    fn find_child(&self, parent: HeaderNode, id: BlockId) -> Result<Option<HeaderNode>> {
        let may_have_child = |branch: &&Branch| {
            let is_fork = branch.base == parent && branch.first_hash.is_none_or(|it| it == id.hash);
            (branch.tip.log == parent.log || is_fork) && !branch.is_placeholder
        };
        for branch in self.branches.values().filter(may_have_child) {
            let node = self.read_ancestor(branch.tip, id.height)?;
            if node.is_some_and(|node| node.id == id) {
                return Ok(node);
            }
        }
        Ok(None)
    }

    /// Reads the ancestors that the child of the stored header `parent` is checked against.
    fn read_context(&self, parent: HeaderNode) -> Result<Vec<Ancestor>> {
        let end_height = parent.id.height + 1;
        let first_height = end_height.saturating_sub(self.chain.context_depth() as u64);
        self.read_path(parent, first_height..end_height, |fields, _| fields.into())
    }

    /// Checks the headers at `indices`, up to the first that is rejected.
    fn check_headers(
        &self,
        parent: HeaderNode,
        batch: &HeaderBatch,
        indices: Range<usize>,
        context: &mut Vec<Ancestor>,
    ) -> (HeaderRecords, Option<Rejection>) {
        let (chain, hashes) = (&self.chain, batch.hashes());
        let mut records = HeaderRecords::with_capacity(chain.header_length(), indices.len());
        let depth = chain.context_depth();
        let mut checkpoints = self.anchor.checkpoints.range(parent.id.height + 1..).peekable();
        let mut total_work = parent.work;
        let mut cached_work = (None, Work::ZERO);
        for (height, index) in (parent.id.height + 1..).zip(indices) {
            let (header, hash) = (batch.header(index), hashes[index]);
            let fields = chain.parse_header(header);
            let ancestors = &context[context.len().saturating_sub(depth)..];
            let checkpoint = checkpoints.next_if(|(at, _)| **at == height);
            let rejection = if let Err(error) = chain.check_context(height, header, ancestors) {
                Some(Rejection::Invalid { height, error })
            } else if let Some((_, &expected)) = checkpoint.filter(|(_, it)| **it != hash) {
                Some(Rejection::CheckpointMismatch { height, expected, actual: hash })
            } else {
                let is_invalid = self.invalid_blocks.contains(&BlockId { height, hash });
                is_invalid.then_some(Rejection::FailedExecution)
            };
            if rejection.is_some() {
                return (records, rejection);
            }
            if cached_work.0 != Some(fields.difficulty) {
                cached_work = (Some(fields.difficulty), chain.compute_work(fields.difficulty));
            }
            total_work = total_work.saturating_add(cached_work.1);
            records.push(HeaderRecord { hash, total_work, header });
            context.push(fields.into());
        }
        (records, None)
    }

    /// Whether `records`, on top of `log`, may be the discarded headers of any branch that has won.
    /// A placeholder has them sent only once, also if another has outweighed it meanwhile.
    fn is_refetch(&self, log: LogId, records: &HeaderRecords) -> Result<bool> {
        let branch = &self.branches[&log];
        let is_awaited =
            |it: &&Branch| it.is_placeholder && branch.tip.id.height < it.tip.id.height;
        for winner in self.branches.values().filter(is_awaited) {
            if !branch.is_truncated() && self.matches_placeholder(winner, branch.tip, records)? {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Whether `records`, which follow `tip`, agree with the known headers of `winner`.
    fn matches_placeholder(
        &self,
        winner: &Branch,
        tip: HeaderNode,
        records: &HeaderRecords,
    ) -> Result<bool> {
        let last_height = tip.id.height + records.len() as u64;
        // The winner may be a liar's branch that has only the named block in common with this one.
        let named = [self.get_signed_node(), self.get_target()].into_iter().flatten();
        let mut named = named.filter(|node| node.log == winner.tip.log);
        if named.any(|node| records.iter().any(|it| it.hash == node.id.hash)) {
            return Ok(true);
        }
        let known = [&winner.base.id].into_iter().chain(&winner.samples).chain([&winner.tip.id]);
        let hash = match known.rev().find(|id| id.height <= last_height) {
            Some(id) if id.height > tip.id.height => {
                let index = (id.height - tip.id.height - 1) as usize;
                Some(records.get(index).hash).filter(|hash| *hash == id.hash)
            }
            Some(id) => {
                let ancestor = self.read_ancestor(tip, id.height)?;
                ancestor.map(|node| node.id.hash).filter(|hash| *hash == id.hash)
            }
            None => None,
        };
        Ok(hash.is_some())
    }

    /// Discards the headers of the lightest former winner, if the spools exceed their quota without the
    /// heaviest ones. The branches that grow from it are removed.
    pub(super) fn discard_former_winner(&mut self, target: HeaderNode) -> Result<()> {
        let is_needed = |log| {
            let named = self.pins.range(NAMED_PINS).map(|(_, pin)| *pin);
            named.chain([target]).any(|top| self.walk_path(top).any(|node| node.log == log))
        };
        let spools = || self.branches.range(LogId(1)..).map(|(_, spool)| spool);
        // Each chain has its own part, even when the shared quota is full.
        let max_count = self.shared_quota.saturating_mul(2);
        if spools().map(Branch::count_records).sum::<u64>() <= max_count {
            return Ok(());
        }
        // A winner that is being sent again looks like a light branch until it is complete.
        if spools().any(|it| it.is_placeholder) {
            return Ok(());
        }
        let mut oversized: Vec<_> = spools()
            .filter(|it| {
                it.count_records() > self.branch_quota && !it.is_truncated() && it.future.is_none()
            })
            .filter(|it| !is_needed(it.tip.log))
            .collect();
        oversized.sort_by_key(|it| it.tip.work);
        oversized.truncate(oversized.len().saturating_sub(MAX_OVERSIZED_COUNT));
        if oversized.iter().map(|it| it.count_records()).sum::<u64>() <= max_count {
            return Ok(());
        }
        let Branch { base, tip, .. } = *oversized[0];
        let (context, mut samples, mut height) =
            (self.read_context(tip)?, Vec::new(), base.id.height + 1);
        while height <= tip.id.height {
            samples.extend(self.read_ancestor(tip, height)?.map(|node| node.id));
            height += compute_sample_distance(base, height);
        }
        let children = spools().filter(|it| it.base.log == tip.log).map(|it| it.tip.log);
        children.collect::<Vec<_>>().into_iter().try_for_each(|log| self.remove_branch(log))?;
        self.version += 1;
        let branch = self.get_branch_mut(tip.log);
        (branch.stored_height, branch.origin) = (base.id.height, base.id.height + 1);
        (branch.first_hash, branch.context) = (Some(samples[0].hash), context);
        branch.samples = samples;
        self.storage.truncate_headers(tip.log, 0)
    }

    /// Whether `log` may store the headers above `parent` up to `new_tip`.
    fn has_quota(&self, log: LogId, parent: HeaderNode, new_tip: HeaderNode) -> bool {
        let branch = &self.branches[&log];
        let new_count = new_tip.id.height - branch.tip.id.height;
        // Ancestors in other spools count, or each fork from its own branch would earn a new quota.
        let spooled_count = new_tip.id.height - self.find_fork(new_tip).id.height;
        let spools = self.branches.range(LogId(1)..).map(|(_, spool)| spool);
        let is_winning = self.is_winning(parent, new_tip);
        !branch.is_truncated()
            && (is_winning
                || spooled_count <= self.branch_quota
                || spools.map(|s| s.count_records()).sum::<u64>() + new_count <= self.shared_quota)
    }
}
