//! The branch that a liar mines, and how much of it the liar has at each time.

use std::sync::Arc;
use std::time::Duration;

use super::script::{Behavior, Script};
use crate::chain::random::derive_seed;
use crate::chain::{BlockTree, Branch, Forger, MAX_BLOCK_COUNT, Strategy};

#[derive(Debug)]
pub(super) struct OwnBranch {
    pub(super) branch: Arc<Branch>,
    base_height: u64,
    /// When each block above `base_height` is first served, in ascending order.
    reveal_times: Vec<Duration>,
}

impl OwnBranch {
    /// Generates the branch of `script`, if its behavior has one.
    pub(super) fn build(tree: &BlockTree, script: &Script) -> anyhow::Result<Option<Self>> {
        let (seed, blocks) = (script.seed, tree.plan().chain.blocks);
        let branch = match script.behavior {
            Behavior::Fork {
                fork_height,
                fork_blocks,
                work_rate: Some(work_rate),
                strategy,
                restarts,
                ..
            } => {
                let index = derive_seed(seed, 4) as usize % Strategy::ALL.len();
                let forger =
                    Forger { tree, work_rate, strategy: strategy.unwrap_or(Strategy::ALL[index]) };
                let base_height = if restarts || fork_height == 0 {
                    forger.find_best_fork_height(fork_height.max(1))
                } else {
                    fork_height
                };
                return Self::forge(forger, base_height, fork_blocks.unwrap_or(MAX_BLOCK_COUNT))
                    .map(Some);
            }
            Behavior::Fork { fork_height, fork_blocks, .. } => {
                tree.build_fork(seed, fork_height, fork_blocks.unwrap_or(1))?
            }
            Behavior::LowWork { fork_blocks, .. } => {
                tree.build_low_work_chain(seed, fork_blocks.unwrap_or(2 * blocks))?
            }
            Behavior::InvalidBlock { fork_height, fork_blocks } => {
                tree.build_invalid_branch(seed, fork_height, fork_blocks)?
            }
            Behavior::BadHeader { height, fault } => {
                tree.build_bad_header_branch(seed, height.unwrap_or(blocks.div_ceil(2)), fault)?
            }
            _ => return Ok(None),
        };
        let mut base_height = branch.tip_height();
        if matches!(script.behavior, Behavior::Fork { .. } | Behavior::LowWork { .. }) {
            let honest_work = tree.honest_branches()[0].get_total_work(blocks);
            while branch.get_total_work(base_height) >= honest_work {
                base_height -= 1;
            }
        }
        Ok(Some(Self { branch, base_height, reveal_times: Vec::new() }))
    }

    fn forge(forger: Forger<'_>, base_height: u64, max_count: u64) -> anyhow::Result<Self> {
        let Forger { tree, work_rate, .. } = forger;
        let (branch, times) = tree.build_forged_branch(forger, base_height, max_count)?;
        let is_served = |(height, time): &(u64, Duration)| {
            let honest_work =
                tree.honest_branches()[0].get_total_work(tree.compute_tip_height(0, *time));
            work_rate > 1.0 || branch.get_total_work(*height) < honest_work
        };
        let reveal_times =
            (base_height + 1..).zip(times).take_while(is_served).map(|(_, time)| time).collect();
        Ok(Self { branch, base_height, reveal_times })
    }

    fn count_revealed_blocks(&self, now: Duration) -> usize {
        self.reveal_times.partition_point(|time| *time <= now)
    }

    /// Returns the height up to which the branch is served at `now`.
    pub(super) fn compute_tip_height(&self, now: Duration) -> u64 {
        self.base_height + self.count_revealed_blocks(now) as u64
    }

    /// Returns the time of the first new block after `now`.
    pub(super) fn find_next_block_time(&self, now: Duration) -> Option<Duration> {
        self.reveal_times.get(self.count_revealed_blocks(now)).copied()
    }
}
