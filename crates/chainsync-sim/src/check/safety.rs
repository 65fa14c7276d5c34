//! What may be stored, released, executed, committed and pruned.

use std::collections::BTreeMap;

use chainsync_core::{Anchor, BlockHash, BlockId, BlockSignature, CommitState, Config, PublicKey};
use chainsync_testbed::chain::Branch;
use rangemap::RangeInclusiveSet;

use super::follower::FollowerChecker;
use super::{Verdict, require};
use crate::node::{ExecutorPosition, MemoryStore};
use crate::oracle::Oracle;

/// Follows one data directory across restarts.
#[derive(Debug, Default)]
pub(crate) struct SafetyChecker {
    pub follower: FollowerChecker,
    /// Whether the node is a signer that has had a liar as a source since its last wipe. Its own
    /// commits then have only the security of the work rule, which unlimited work defeats.
    pub has_lying_source: bool,
    reported: BlockId,
    /// The main log is checked up to this height.
    checked_height: u64,
    /// The heights of all valid headers that peers have delivered, on any branch.
    delivered_heights: RangeInclusiveSet<u64>,
    /// The highest delivered header of each branch, by its index in the oracle.
    delivered_tips: BTreeMap<usize, u64>,
    /// The highest validly signed height that peers have delivered, by branch index and key.
    signed_heights: BTreeMap<(usize, PublicKey), u64>,
    /// The lowest reading of the node's wall clock, in Unix seconds.
    earliest_time: Option<u64>,
}

impl SafetyChecker {
    /// Records consecutive headers that the coordinator is given.
    pub(crate) fn record_headers(&mut self, oracle: &Oracle, hashes: &[BlockHash]) {
        let mut blocks = hashes.iter().filter_map(|hash| oracle.get(hash));
        let Some(first) = blocks.next() else { return };
        let last = blocks.next_back().unwrap_or(first);
        self.delivered_heights.insert(first.height..=last.height);
        let tip_height = self.delivered_tips.entry(last.branch_index).or_default();
        *tip_height = last.height.max(*tip_height);
    }

    /// Records signatures that the coordinator is given.
    pub(crate) fn record_signatures(&mut self, oracle: &Oracle, signatures: &[BlockSignature]) {
        for signature in signatures {
            let Some(facts) = oracle.get(&signature.block.hash) else { continue };
            let height =
                self.signed_heights.entry((facts.branch_index, signature.signer)).or_default();
            // Verification is slow, and no peer has a reason to forge a signature of an honest block.
            if facts.height > *height
                && (facts.is_honest || signature.is_valid(oracle.branches[0].get_hash(0)))
            {
                *height = facts.height;
            }
        }
    }

    /// The most forged headers of one branch that peers have delivered.
    pub(crate) fn count_forged_headers(&self, oracle: &Oracle) -> u64 {
        let tips = self
            .delivered_tips
            .iter()
            .map(|(index, height)| oracle.branches[*index].get_hash(*height));
        tips.map(|hash| oracle.count_forged_blocks(&hash)).max().unwrap_or(0)
    }

    /// Records a reading of the node's wall clock.
    pub(crate) fn record_time(&mut self, unix_seconds: u64) {
        self.earliest_time = Some(self.earliest_time.unwrap_or(u64::MAX).min(unix_seconds));
    }

    /// Whether a quorum has signed `block` or a descendant.
    fn is_signed(&self, anchor: &Anchor, oracle: &Oracle, block: BlockId) -> bool {
        let has_signed = |signer: &&PublicKey| {
            self.signed_heights.iter().any(|((index, key), height)| {
                key == *signer
                    && *height >= block.height
                    && oracle.branches[*index].contains_block(block)
            })
        };
        let quorum = anchor.signer_quorum.map_or(anchor.signers.len() / 2 + 1, usize::from);
        anchor.signers.iter().filter(has_signed).count() >= quorum
    }

    /// Whether `branch` up to `tip_height` has had the depth and half the work rate above
    /// `fork_height`. The work rule asks for more, so this holds for every block that passes it.
    fn has_enough_work(
        &self,
        config: &Config,
        branch: &Branch,
        fork_height: u64,
        tip_height: u64,
    ) -> bool {
        let sum_work =
            |from, to| f64::from(branch.get_total_work(to) - branch.get_total_work(from));
        let span = fork_height.min(2016);
        let mean_work = (sum_work(fork_height - span, fork_height) / span as f64).floor();
        let block_count = sum_work(fork_height, tip_height) / mean_work;
        let seconds =
            self.earliest_time.unwrap_or(0).saturating_sub(branch.get_timestamp(fork_height));
        let expected_count = seconds as f64 / branch.rules().chain.block_interval().as_secs_f64();
        span == 0
            || block_count >= (expected_count / 2.0).max((config.confirmation_depth + 1) as f64)
    }

    /// Checks the headers that were appended to the main log since the last call.
    pub(crate) fn check_main_log(
        &mut self,
        config: &Config,
        oracle: &Oracle,
        store: &mut MemoryStore,
    ) -> Verdict {
        if let Some(count) = store.min_header_count.take() {
            self.checked_height = self.checked_height.min(count - 1);
        }
        let tip = store.get_main_tip();
        for height in self.checked_height + 1..=tip.height {
            let hash = store.find_main_hash(height).unwrap_or_default();
            let facts = oracle.get(&hash).filter(|facts| {
                store.is_on_main(BlockId { height: height - 1, hash: facts.parent })
                    && facts.total_work == store.get_main_work(height)
            });
            require!(facts.is_some(), MainLog, "header {height} is invalid or unlinked: {hash:?}");
            let is_allowed = config.anchor.checkpoints.get(&height).is_none_or(|at| *at == hash);
            require!(is_allowed, MainLog, "header {height} contradicts a checkpoint");
        }
        self.checked_height = tip.height;
        Ok(())
    }

    /// Whether delivered headers link `block` to a checkpoint above it, or the signers
    /// or the work rule allow it.
    fn is_within_limit(&self, config: &Config, oracle: &Oracle, block: BlockId) -> bool {
        let linked_height = self.delivered_heights.get(&1).map_or(0, |heights| *heights.end());
        self.delivered_tips.iter().any(|(branch_index, height)| {
            let (branch, height) = (&oracle.branches[*branch_index], linked_height.min(*height));
            let is_reached = |(&at, &hash): (&u64, &BlockHash)| {
                at <= height && branch.contains_block(BlockId { height: at, hash })
            };
            let checkpoints = &config.anchor.checkpoints;
            let is_confirmed = || {
                height >= block.height + config.confirmation_depth
                    && branch.get_total_work(height) >= config.anchor.min_chain_work
                    && checkpoints.iter().all(is_reached)
                    && self.has_enough_work(config, branch, block.height - 1, height)
            };
            let is_allowed = || {
                let is_follower = config.signing_key.is_none() && !config.anchor.signers.is_empty();
                (!is_follower && is_confirmed()) || self.is_signed(&config.anchor, oracle, block)
            };
            branch.contains_block(block)
                && (checkpoints.range(block.height..).any(is_reached) || is_allowed())
        })
    }

    /// Checks a commit record that the coordinator wants written.
    pub(crate) fn check_commit(
        &self,
        config: &Config,
        oracle: &Oracle,
        store: &MemoryStore,
        executor: ExecutorPosition,
        state: &CommitState,
    ) -> Verdict {
        let CommitState { committed, released, limit, first_body_height, .. } = *state;
        let previous = store.commit_state();
        let is_monotonic = committed.height >= previous.committed.height;
        require!(is_monotonic, CommitRegression, "{state:?} follows {previous:?}");
        require!(store.is_on_main(committed), Contract, "{committed:?} is not in the main log");
        // These were checked against the anchor of their time.
        let known =
            [previous.limit, previous.released].into_iter().find(|id| store.is_on_main(*id));
        let known_height = known.unwrap_or(previous.committed).height;
        for block in [committed, released, limit] {
            let is_allowed =
                block.height <= known_height || self.is_within_limit(config, oracle, block);
            require!(is_allowed, CommitLimit, "{block:?} is above the limit: {state:?}");
        }
        let executed_height = executor.max_executed_height.max(previous.committed.height);
        require!(
            committed.height <= executed_height,
            CommitDurability,
            "{committed:?} is above the executed height {executed_height}"
        );
        // Retention counts from the height that has been reported, not from the one being written.
        let retained_height = (config.retain_blocks)
            .map_or(0, |count| previous.committed.height.saturating_sub(count))
            .max(executor.attached_height);
        let max_pruned_height = retained_height.min(executor.durable.height);
        require!(
            first_body_height <= previous.first_body_height.max(max_pruned_height + 1),
            Pruning,
            "first_body_height {first_body_height} prunes above height {max_pruned_height}"
        );
        require!(
            state.get_lowest_body_height()
                <= previous.get_lowest_body_height().max(max_pruned_height + 1),
            Pruning,
            "the backfill {:?} prunes above height {max_pruned_height}",
            state.backfill
        );
        Ok(())
    }

    /// Checks the committed block that the node's status shows.
    pub(crate) fn check_report(
        &mut self,
        oracle: &Oracle,
        store: &MemoryStore,
        committed: BlockId,
    ) -> Verdict {
        let previous = std::mem::replace(&mut self.reported, committed);
        if committed == previous {
            return Ok(());
        }
        require!(
            previous.height == 0
                || (committed.height > previous.height && store.is_on_main(previous)),
            CommitRegression,
            "reported {committed:?} after {previous:?}"
        );
        let record = store.commit_state();
        require!(
            committed.height <= record.committed.height && store.is_on_main(committed),
            CommitDurability,
            "reported {committed:?}, but the durable record has {:?}",
            record.committed
        );
        for height in (previous.height + 1).max(record.get_lowest_body_height())..=committed.height
        {
            let block = BlockId { height, hash: store.find_main_hash(height).unwrap_or_default() };
            require!(store.is_durable(block), CommitDurability, "{block:?} is not durable");
        }
        let is_honest = oracle.get(&committed.hash).is_some_and(|facts| facts.is_honest);
        require!(
            is_honest || self.has_lying_source,
            ForgedCommit,
            "reported {committed:?}, which is not honest"
        );
        Ok(())
    }
}

/// Checks the commit limit at `height`. A forged block within it lacks only its body to be
/// committed, unless its branch fails execution.
pub(crate) fn check_limit(oracle: &Oracle, store: &MemoryStore, height: u64) -> Verdict {
    let Some(facts) = store.find_main_hash(height).and_then(|hash| oracle.get(&hash)) else {
        return Ok(());
    };
    let is_allowed =
        facts.is_honest || oracle.branches[facts.branch_index].find_invalid_height().is_some();
    require!(is_allowed, ForgedCommit, "the commit limit {height} is on a forged branch");
    Ok(())
}

/// Checks signatures that a node sends. No key but a stolen one signs a forged block, even if its
/// signer has committed it.
pub(crate) fn check_signatures(
    oracle: &Oracle,
    stolen_key: Option<PublicKey>,
    signatures: &[BlockSignature],
) -> Verdict {
    for BlockSignature { signer, block, .. } in signatures {
        let is_honest = oracle.get(&block.hash).is_some_and(|facts| facts.is_honest);
        require!(
            is_honest || Some(*signer) == stolen_key,
            ForgedCommit,
            "{signer} signed the forged {block:?}"
        );
    }
    Ok(())
}

/// Checks that the executor, which is at `position`, may get `block`.
pub(crate) fn check_execution(
    oracle: &Oracle,
    store: &MemoryStore,
    position: BlockId,
    block: BlockId,
) -> Verdict {
    let is_child = oracle.get(&block.hash).is_some_and(|facts| facts.parent == position.hash);
    require!(is_child, ExecutorOrder, "{block:?} is not a child of {position:?}");
    let CommitState { released, committed, .. } = *store.commit_state();
    let is_released = block.height <= committed.height
        || (block.height <= released.height && store.is_on_main(released));
    require!(
        is_released && store.is_durable(block),
        DurableBeforeExecute,
        "{block:?} is not durable; the record releases {released:?}"
    );
    Ok(())
}
