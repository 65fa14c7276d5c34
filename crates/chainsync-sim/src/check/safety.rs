//! What may be stored, released, executed, committed and pruned.

use chainsync_core::{BlockId, CommitState, Config};

use super::{Verdict, require};
use crate::node::{ExecutorPosition, MemoryStore};
use crate::oracle::Oracle;

/// Follows one data directory across restarts.
#[derive(Debug, Default)]
pub(crate) struct SafetyChecker {
    reported: BlockId,
    /// The main log is checked up to this height.
    checked_height: u64,
    /// Highest block of the main log that was ever within the commit limit, by the anchor and
    /// the confirmation depth alone.
    limit_height: u64,
}

impl SafetyChecker {
    /// Checks the headers that were appended to the main log since the last call.
    pub(crate) fn check_main_log(
        &mut self,
        config: &Config,
        oracle: &Oracle,
        store: &mut MemoryStore,
    ) -> Verdict {
        for (old_tip, count) in store.truncations.drain(..) {
            self.raise_limit(config, oracle, old_tip);
            self.limit_height = self.limit_height.min(count - 1);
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
        if self.checked_height != tip.height {
            self.checked_height = tip.height;
            self.raise_limit(config, oracle, tip);
        }
        Ok(())
    }

    fn raise_limit(&mut self, config: &Config, oracle: &Oracle, tip: BlockId) {
        let Some(facts) = oracle.get(&tip.hash) else { return };
        let anchor = &config.anchor;
        let checkpoint_height = anchor.checkpoints.keys().rfind(|height| **height <= tip.height);
        let is_anchored = facts.total_work >= anchor.min_chain_work
            && anchor.checkpoints.keys().all(|height| *height <= tip.height);
        let confirmed_height = tip.height.saturating_sub(config.confirmation_depth);
        self.limit_height = (self.limit_height)
            .max(checkpoint_height.copied().unwrap_or(0))
            .max(if is_anchored { confirmed_height } else { 0 });
    }

    /// Checks a commit record that the coordinator wants written.
    pub(crate) fn check_commit(
        &self,
        config: &Config,
        store: &MemoryStore,
        executor: ExecutorPosition,
        state: &CommitState,
    ) -> Verdict {
        let CommitState { committed, released, limit, first_body_height, .. } = *state;
        let previous = store.commit_state();
        let is_monotonic = committed.height >= previous.committed.height;
        require!(is_monotonic, CommitRegression, "{state:?} follows {previous:?}");
        require!(store.is_on_main(committed), Contract, "{committed:?} is not in the main log");
        for block in [committed, released, limit] {
            let is_allowed = block.height <= self.limit_height || !store.is_on_main(block);
            require!(is_allowed, CommitLimit, "{state:?} exceeds height {}", self.limit_height);
        }
        let executed_height = executor.max_executed_height.max(previous.committed.height);
        require!(
            committed.height <= executed_height,
            CommitDurability,
            "{committed:?} is above the executed height {executed_height}"
        );
        let retained_height = (config.retain_blocks)
            .map_or(0, |count| committed.height.saturating_sub(count))
            .max(executor.attached_height);
        let max_pruned_height = retained_height.min(executor.durable.height);
        require!(
            first_body_height <= previous.first_body_height.max(max_pruned_height + 1),
            Pruning,
            "first_body_height {first_body_height} prunes above height {max_pruned_height}"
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
        for height in (previous.height + 1).max(record.first_body_height)..=committed.height {
            let block = BlockId { height, hash: store.find_main_hash(height).unwrap_or_default() };
            require!(store.is_durable(block), CommitDurability, "{block:?} is not durable");
        }
        let is_honest = oracle.get(&committed.hash).is_some_and(|facts| facts.is_honest);
        require!(is_honest, ForgedCommit, "reported {committed:?}, which is not honest");
        Ok(())
    }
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
