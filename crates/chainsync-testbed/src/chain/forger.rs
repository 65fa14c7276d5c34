//! Plans the branch of a miner that has a fraction of the honest work rate.
//!
//! The miner makes attempts at a constant rate, from the timestamp of its fork point on. Each
//! attempt has one random outcome, whatever block it is spent on, so a choice between fork points
//! or strategies gains no extra work.

use std::time::Duration;

use chainsync_core::Ancestor;
use serde::{Deserialize, Serialize};

use super::block_tree::BlockTree;
use super::branch::Branch;
use super::random::{derive_fraction, derive_seed};

/// Attempts that an honest block takes on average. On the native chain, one attempt is one hash.
const ATTEMPTS_PER_BLOCK: f64 = 32.0;
/// The `retarget_interval` of a generated native chain.
const PERIOD_LENGTH: u64 = 16;
/// The miner continues at least this long after the start of the run.
const MIN_MINING_DURATION: Duration = Duration::from_secs(600);
/// How far [`Strategy::Future`] runs ahead of the clock: the limit of Bitcoin.
const FUTURE_SECONDS: u64 = 7200;
/// A restarting miner considers forks that are up to this many times `confirmation_depth` old.
const RESTART_WINDOW_FACTOR: u64 = 3;

/// How a miner chooses its timestamps, and through them its difficulty.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Strategy {
    /// One block interval apart, which keeps the difficulty.
    Steady,
    /// The time at which each block is found.
    RealTime,
    /// Far apart until the difficulty is minimal, for the most blocks.
    Lowered,
    /// As early as is valid, for few blocks whose work has a high variance.
    Raised,
    /// As late as a node accepts.
    Latest,
    /// A random spacing for each 16 blocks, and random outliers in both directions.
    Random,
    /// Like `Lowered`, but up to two hours ahead of the clock on any chain.
    Future,
}

impl Strategy {
    /// Every strategy.
    pub const ALL: [Self; 7] = [
        Self::Steady,
        Self::RealTime,
        Self::Lowered,
        Self::Raised,
        Self::Latest,
        Self::Random,
        Self::Future,
    ];
}

/// A block before mining.
#[derive(Clone, Copy, Debug)]
pub(super) struct PlannedBlock {
    pub(super) timestamp: u64,
    /// In Unix seconds.
    pub(super) found_at: f64,
    /// In units of an honest block's work.
    work: f64,
}

/// A miner with `work_rate` times the honest rate.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Forger<'a> {
    pub(crate) tree: &'a BlockTree,
    pub(crate) work_rate: f64,
    pub(crate) strategy: Strategy,
}

impl Forger<'_> {
    fn get_honest_branch(&self) -> &Branch {
        &self.tree.honest_branches()[0]
    }

    /// Iterates over the blocks that the miner finds on top of `fork_height` until the run ends.
    pub(super) fn plan_blocks(&self, fork_height: u64) -> impl Iterator<Item = PlannedBlock> {
        let (honest, rules, plan) = (self.get_honest_branch(), self.tree.rules(), self.tree.plan());
        let compute_work = |block: Ancestor| f64::from(rules.chain.compute_work(block.difficulty));
        let mut ancestors = honest.list_ancestors(fork_height);
        let honest_work = compute_work(ancestors[ancestors.len() - 1]);
        let attempt_rate = self.work_rate * ATTEMPTS_PER_BLOCK / rules.block_spacing.as_secs_f64();
        let find_attempt = |time: u64| (time as f64 * attempt_rate).ceil() as u64;
        let duration = plan.chain.growth_duration.unwrap_or_default().0.max(MIN_MINING_DURATION);
        let mut attempts = find_attempt(honest.get_timestamp(fork_height))
            ..find_attempt(self.tree.get_tip_time() + duration.as_secs());
        let seed = derive_seed(plan.seed, u64::MAX - 2);
        (fork_height + 1..).map_while(move |height| {
            let mut block = rules.builder.find_earliest_header(height, &ancestors);
            let work = compute_work(block) / honest_work;
            let probability = 1.0 / (work * ATTEMPTS_PER_BLOCK);
            let attempt = attempts.find(|attempt| derive_fraction(seed, *attempt) < probability)?;
            let found_at = (attempt + 1) as f64 / attempt_rate;
            let parent_time = ancestors[ancestors.len() - 1].timestamp;
            let timestamp = self.choose_timestamp(height, parent_time, found_at as u64, work);
            block.timestamp = block.timestamp.max(timestamp);
            ancestors.push(block);
            Some(PlannedBlock { timestamp: block.timestamp, found_at, work })
        })
    }

    fn choose_timestamp(&self, height: u64, parent_time: u64, found_at: u64, work: f64) -> u64 {
        let (rules, seed) = (self.tree.rules(), self.tree.plan().seed);
        let add_intervals = |count: f64| parent_time + rules.block_spacing.mul_f64(count).as_secs();
        let shown_at = found_at.max(self.tree.get_tip_time());
        let latest = shown_at + rules.chain.max_future_drift().as_secs();
        // One late timestamp at the end of a period lowers the difficulty as much as is allowed.
        let can_lower =
            work * ATTEMPTS_PER_BLOCK > 1.0 && (height + 1).is_multiple_of(PERIOD_LENGTH);
        let lowering =
            add_intervals(if can_lower { 1.0 + 3.0 * PERIOD_LENGTH as f64 } else { 1.0 });
        match self.strategy {
            Strategy::Steady => add_intervals(1.0).min(latest),
            Strategy::RealTime => found_at,
            Strategy::Lowered => lowering.min(latest),
            Strategy::Raised => 0,
            Strategy::Latest => latest,
            Strategy::Random => match derive_seed(!seed, height) % 32 {
                0 => 0,
                1 => latest,
                _ => add_intervals((derive_seed(seed, height / PERIOD_LENGTH) % 5) as f64)
                    .min(latest),
            },
            Strategy::Future => lowering.min(shown_at + FUTURE_SECONDS),
        }
    }

    /// Returns the fork height, from `min_height` up, whose branch comes closest to being committed.
    /// The choice is made in hindsight, so no rule for restarting at each honest block does better.
    pub(crate) fn find_best_fork_height(&self, min_height: u64) -> u64 {
        let chain = &self.tree.plan().chain;
        let window = RESTART_WINDOW_FACTOR * (chain.confirmation_depth + 1);
        let heights = chain.blocks.saturating_sub(window).max(min_height)..=chain.blocks;
        let scores = heights.map(|height| (self.compute_score(height, window), height));
        scores
            .max_by(|first, second| first.0.total_cmp(&second.0))
            .map_or(min_height, |best| best.1)
    }

    /// Returns the highest fraction of both the confirmation work and half the honest work rate
    /// that the branch has during the run, while it is at most `window` block intervals old.
    fn compute_score(&self, fork_height: u64, window: u64) -> f64 {
        let fork_time = self.get_honest_branch().get_timestamp(fork_height) as f64;
        let interval = self.tree.rules().block_spacing.as_secs_f64();
        let needed_work = (self.tree.plan().chain.confirmation_depth + 1) as f64;
        let mut work = 0.0;
        let scores = self.plan_blocks(fork_height).map_while(|block| {
            work += block.work;
            let age = (block.found_at.max(self.tree.get_tip_time() as f64) - fork_time) / interval;
            (age <= window as f64).then(|| work / needed_work.max(age / 2.0))
        });
        scores.fold(0.0, f64::max)
    }
}
