//! Builds a coordinator from the recovered store, and applies a changed anchor.

use std::collections::VecDeque;
use std::sync::Arc;

use rand::SeedableRng;
use rand::rngs::SmallRng;

use super::{Coordinator, IDLE_PASS_INTERVAL, report};
use crate::announce::Announcer;
use crate::clock::Clock;
use crate::commit::Committer;
use crate::commit_limit::CommitLimit;
use crate::meter::Meter;
use crate::peers::{Connector, count_search_slots};
use crate::signatures::Signatures;
use crate::tree::{Node, Result, Tree};
use crate::window::Window;
use crate::wire::Capabilities;
use crate::{
    Anchor, BlockId, Budget, Chain, Config, Counters, LogId, Memory, Now, Recovered, Storage,
    StorageError, Work, WorkRule,
};

/// Why a coordinator cannot start.
#[derive(Debug, thiserror::Error)]
#[non_exhaustive]
pub enum StartError {
    /// Without an anchor, a cheap forged chain looks like the real one.
    #[error(
        "no trust anchor: set min_chain_work or checkpoints in [anchor]; `chainsync anchor export` \
         prints both from a node that you trust"
    )]
    EmptyAnchor,
    /// The budget cannot hold the chain's largest bodies.
    #[error("memory_budget leaves {actual} bytes for blocks; this chain needs at least {minimum}")]
    BudgetTooSmall {
        /// The budget's limit.
        actual: usize,
        /// See [`Config::compute_minimum_budget`].
        minimum: usize,
    },
    /// The anchor and the committed chain disagree.
    #[error(
        "the checkpoint at height {height} contradicts a committed block, and commits are never \
         rolled back; correct the checkpoint, or sync into an empty data_directory"
    )]
    CheckpointConflict {
        /// Height of the checkpoint.
        height: u64,
    },
    /// The store failed.
    #[error(transparent)]
    Storage(#[from] StorageError),
}

impl<S: Storage> Coordinator<S> {
    /// Creates a coordinator. Reads a number of records that does not depend on the chain length,
    /// plus one for each checkpoint.
    pub fn new(
        mut config: Config,
        chain: Arc<dyn Chain>,
        capabilities: Capabilities,
        budget: Budget,
        storage: S,
        recovered: Recovered,
        now: Now,
    ) -> std::result::Result<Self, StartError> {
        if config.anchor.is_empty() {
            return Err(StartError::EmptyAnchor);
        }
        let (actual, minimum) = (budget.limit(), Config::compute_minimum_budget(&*chain));
        if actual < minimum {
            return Err(StartError::BudgetTooSmall { actual, minimum });
        }
        config.max_outbound_connections = count_search_slots(&config, actual - minimum);
        let mut storage = storage;
        let main_tip = recover_main_tip(&mut storage, &recovered)?;
        let mut tree = Tree::new(chain.clone(), storage, &config, main_tip);
        let mut state = recovered.state;
        tree.invalid_blocks.clone_from(&state.invalid_blocks);
        tree.deep_fork = state.deep_fork;
        for id in [&mut state.released, &mut state.limit] {
            if id.height < state.committed.height || matches!(tree.is_on_main(*id), Ok(false)) {
                *id = state.committed;
            }
        }
        let seconds = now.monotonic.as_secs_f64();
        let memory = Memory::new(budget, &*chain);
        let rule = WorkRule::new(&*chain, config.confirmation_depth);
        let announcer = Announcer::new(&config, (tree.get_genesis().id, tree.get_genesis().work));
        let mut coordinator = Self {
            chain,
            capabilities,
            memory,
            rng: SmallRng::seed_from_u64(config.seed),
            clock: Clock::new(now),
            now: seconds,
            unix_seconds: now.unix_seconds,
            started_at: seconds,
            passed_at: seconds - IDLE_PASS_INTERVAL,
            has_pending_work: true,
            actions: VecDeque::new(),
            counters: Counters::default(),
            connector: Connector::new(seconds, &config),
            peers: Default::default(),
            connections: Default::default(),
            tree,
            signatures: Signatures::new(config.signing_key.clone()),
            headers: Default::default(),
            selection: Default::default(),
            limit: CommitLimit::new(seconds, rule, state.limit.height),
            window: Window::new(state.committed.height),
            bodies: Default::default(),
            congestion: Default::default(),
            commit: Committer::new(seconds, state, config.retain_blocks),
            announcer,
            header_repair: None,
            progress: report::Progress::new(seconds),
            download_meter: Meter::new(0.4),
            config,
        };
        coordinator.apply_anchor(coordinator.config.anchor.clone())?;
        if main_tip.work.is_zero() {
            coordinator.start_header_repair(main_tip.id.height)?;
        }
        Ok(coordinator)
    }

    pub(super) fn reload(&mut self, addresses: &[String], anchor: Anchor) -> Result<()> {
        self.config.addresses = addresses.to_vec();
        self.connector.set_addresses(self.now, &self.config);
        if anchor == self.tree.anchor {
            return Ok(());
        }
        match self.apply_anchor(anchor) {
            Err(StartError::Storage(error)) => return Err(error),
            Err(error) => tracing::error!("keeping the previous anchor: {error}"),
            Ok(()) => {
                self.limit.lower_to(self.commit.irreversible_height());
                self.restart_header_sync();
            }
        }
        Ok(())
    }

    /// Cuts the main log at the lowest intact record from `min_height` up to below `end_height`.
    /// Without one it ends at the released block, whose record is then fetched again.
    pub(super) fn cut_main_between(&mut self, min_height: u64, end_height: u64) -> Result<()> {
        for height in min_height..end_height {
            match self.cut_main(height) {
                Err(StorageError::Corrupt { .. }) => {}
                result => return result,
            }
        }
        let id = self.commit.durable().released;
        if id.height != min_height {
            return self.cut_main(min_height);
        }
        self.tree.cut_branch(Node { log: LogId::MAIN, id, work: Work::ZERO })?;
        self.handle_reorg(min_height);
        self.start_header_repair(min_height)
    }

    /// Drops the uncommitted headers that may contradict `anchor`.
    fn apply_anchor(&mut self, anchor: Anchor) -> std::result::Result<(), StartError> {
        if anchor.is_empty() {
            return Err(StartError::EmptyAnchor);
        }
        let main_tip = self.tree.get_main_tip();
        let mut kept_height = self.commit.irreversible_height();
        for (&height, &hash) in anchor.checkpoints.range(..=main_tip.id.height) {
            match self.tree.is_on_main(BlockId { height, hash }) {
                Ok(true) => kept_height = kept_height.max(height),
                Ok(false) if height <= kept_height => {
                    return Err(StartError::CheckpointConflict { height });
                }
                Err(StorageError::Corrupt { .. }) if height <= kept_height => {}
                Ok(false) | Err(StorageError::Corrupt { .. }) => {
                    self.cut_main_between(kept_height, height)?;
                    break;
                }
                Err(error) => return Err(error.into()),
            }
        }
        self.tree.anchor = anchor;
        Ok(self.tree.remove_all_spools()?)
    }
}

/// Returns the highest intact record at or above the committed height, and cuts the log there.
/// If there is none, returns the committed block with zero work until its record is repaired.
fn recover_main_tip(storage: &mut impl Storage, recovered: &Recovered) -> Result<Node> {
    let committed = recovered.state.committed;
    let mut tip = Node { log: LogId::MAIN, id: committed, work: Work::ZERO };
    for height in (committed.height..recovered.header_count).rev() {
        match storage.read_headers(LogId::MAIN, height, 1) {
            Ok(records) => {
                tip = Node::from_record(LogId::MAIN, height, records.get(0));
                break;
            }
            Err(StorageError::Corrupt { .. }) => {}
            Err(error) => return Err(error),
        }
    }
    if tip.id.height + 1 < recovered.header_count {
        storage.truncate_headers(LogId::MAIN, tip.id.height + 1)?;
    }
    Ok(tip)
}
