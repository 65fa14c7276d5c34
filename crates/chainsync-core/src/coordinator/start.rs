//! Builds a coordinator from the recovered store, and applies a reload.

use std::collections::VecDeque;
use std::io;
use std::sync::Arc;

use super::{Coordinator, IDLE_PASS_INTERVAL};
use crate::announce::Announcer;
use crate::bodies::Bodies;
use crate::clock::Clock;
use crate::commit::Committer;
use crate::commit_limit::{CommitLimit, Confirmation};
use crate::headers::{HeaderSync, recover_main_tip};
use crate::peers::{Connector, SubflowController, count_search_slots};
use crate::progress::Progress;
use crate::signatures::Signatures;
use crate::tree::{Result, Tree, ignore_corruption};
use crate::{
    Anchor, Budget, Chain, CommitState, Config, Counters, Memory, Now, Recovered, Reload, Storage,
    StorageError, WorkRule,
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
    /// A signer cannot tell what a quorum has committed.
    #[error(
        "signing_key_file is set, but anchor.signers is empty; a signer signs only what a quorum \
         has committed, so it needs the public keys of all signers, its own included"
    )]
    NoSigners,
    /// A signer has no peer to take its chain from.
    #[error(
        "signing_key_file is set, but sources is empty and discovery is off; a signer takes its \
         chain from no other peer, so sources must list its peers outside the fleet"
    )]
    NoSources,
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
         rolled back; correct the checkpoint, or run `chainsync rewind` to a height below the fork"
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
    /// plus one for each checkpoint that no earlier process has compared.
    pub fn new(
        mut config: Config,
        chain: Arc<dyn Chain>,
        budget: Budget,
        mut storage: S,
        recovered: Recovered,
        now: Now,
    ) -> std::result::Result<Self, StartError> {
        config.check_trust()?;
        config.apply_chain_defaults(&*chain);
        let (actual, minimum) = (budget.limit(), Config::compute_minimum_budget(&*chain));
        if actual < minimum {
            return Err(StartError::BudgetTooSmall { actual, minimum });
        }
        config.max_outbound_connections = count_search_slots(&config, actual - minimum);
        let main_tip = recover_main_tip(&mut storage, &include_skipped_blocks(recovered.clone()))?;
        let mut tree = Tree::new(chain.clone(), storage, &config, main_tip, &recovered.state);
        tree.update_excluded_records();
        let (released, mut state) = (recovered.state.released, recovered.state);
        for id in [&mut state.released, &mut state.limit, &mut state.confirmed] {
            if id.height < state.committed.height || matches!(tree.is_on_main(*id), Ok(false)) {
                *id = state.committed;
            }
        }
        state.mined.take_if(|block| !matches!(tree.is_on_main(*block), Ok(true)));
        tree.restore_signer(&config, &state)?;
        let (seconds, memory) = (now.monotonic.as_secs_f64(), Memory::new(budget, &*chain));
        let rule = WorkRule::new(&*chain, config.confirmation_depth);
        let announcer = Announcer::new(&config, (tree.get_genesis().id, tree.get_genesis().work));
        let max_tip_age = config.get_max_tip_age(&*chain);
        let progress =
            Progress::new(seconds, chain.block_interval(), chain.max_future_drift(), max_tip_age);
        let resume_height = state.get_resume_height();
        let mut coordinator = Self {
            bodies: Bodies::new(seconds, &config, chain.clone(), &memory, resume_height),
            chain,
            memory,
            clock: Clock::new(now),
            passed_at: seconds - IDLE_PASS_INTERVAL,
            has_pending_work: true,
            actions: VecDeque::new(),
            counters: Counters::default(),
            connector: Connector::new(seconds, &config),
            peers: Default::default(),
            subflows: SubflowController::new(config.max_subflows),
            tip_timer: Default::default(),
            validation: None,
            tie: Default::default(),
            signatures: Signatures::new(&config, &state, &mut tree),
            signed_branches: Vec::new(),
            offered_tip: state.committed,
            max_offered_height: 0,
            tree,
            headers: HeaderSync::new(seconds, &config),
            limit: CommitLimit::new(seconds, rule, state.limit.height, get_confirmation(&state)),
            commit: Committer::new(seconds, state, config.retain_blocks),
            bootstrap: None,
            announcer,
            progress,
            mirror_end: Default::default(),
            config,
        };
        if coordinator.commit.irreversible_height() < released.height {
            coordinator.commit.mark_withdrawn_release();
        }
        coordinator.restore_confirmations();
        let anchor = coordinator.config.anchor.clone();
        coordinator.apply_anchor(anchor)?;
        coordinator.remove_unlisted_sources()?;
        if main_tip.work.is_zero() {
            let height = main_tip.id.height;
            coordinator
                .run_header_step(|headers, context| headers.start_repair(context, height))?;
        }
        coordinator.restore_branches()?;
        let header = coordinator.find_reported_header().id;
        coordinator.commit.reported_header.set_recovered_header(header);
        Ok(coordinator)
    }

    fn restore_confirmations(&mut self) {
        let confirmations = &mut self.limit.confirmations;
        confirmations.mined_height = self.commit.mined_height;
        confirmations.held_height = self.commit.held_height;
        // An earlier process may have had another config.
        confirmations.expose_blocks(self.tree.get_main_tip().id.height);
    }

    /// Adds the headers outside the main log, and compares the chain records with the result.
    fn restore_branches(&mut self) -> Result<()> {
        let epoch = self.commit.durable().records_epoch;
        self.run_header_step(|headers, context| headers.restore_spools(context, epoch))?;
        self.restore_signed_block()?;
        self.tree.update_records()
    }

    /// The first status needs the signed block. The first pass repairs a corrupt record.
    fn restore_signed_block(&mut self) -> Result<()> {
        if !self.config.anchor.signers.is_empty() {
            ignore_corruption(self.restore_signed_branches().map(Some))?;
        }
        let result = self.signatures.evaluate(self.commit.durable(), &mut self.tree);
        ignore_corruption(result.map(Some)).map(drop)
    }

    fn apply_anchor(&mut self, anchor: Anchor) -> std::result::Result<(), StartError> {
        let height = self.commit.get_final_height();
        let checked = self.commit.durable().checked_checkpoints.find_last_checkpoint(&anchor);
        self.commit.checked_checkpoints = Default::default();
        let result =
            self.run_header_step(|it, context| it.apply_anchor(context, anchor, height, checked));
        self.tree.update_excluded_records();
        result?;
        self.actions.extend(self.commit.withdraw_release(self.tree.get_main_tip().id.height));
        Ok(())
    }

    /// The config in force.
    pub fn get_config(&self) -> &Config {
        &self.config
    }

    /// Applies all of `reload`, or returns why it has applied nothing.
    pub fn handle_reload(&mut self, now: Now, reload: &Reload) -> io::Result<ReloadResult> {
        self.clock.advance(now);
        self.has_pending_work = true;
        self.reload(reload)
    }

    pub(super) fn reload(&mut self, reload: &Reload) -> io::Result<ReloadResult> {
        let result = match self.replace_config(reload) {
            Err(StartError::Storage(StorageError::Io(error))) => return Err(error),
            Err(error) => Err(error),
            Ok(step) => Ok(self.finish_step(step)?),
        };
        Ok(result.inspect_err(|error| tracing::error!("keeping the previous settings: {error}")))
    }

    /// The inner error is a storage error that followed the change.
    fn replace_config(&mut self, reload: &Reload) -> std::result::Result<Result<()>, StartError> {
        let config = reload.apply_to(&self.config)?;
        let (has_new_anchor, mut result) = (config.anchor != self.tree.anchor, Ok(()));
        if has_new_anchor {
            result = match self.apply_anchor(config.anchor.clone()) {
                Err(StartError::Storage(error)) if self.tree.anchor == config.anchor => Err(error),
                result => Ok(result?),
            };
        }
        if config.mirrors != self.config.mirrors {
            self.mirror_end = Default::default();
        }
        self.transfer_source_records(&config);
        self.config = config;
        self.connector.set_addresses(self.clock.now(), &self.config);
        self.signatures.set_signing_key(self.config.signing_key.clone(), &mut self.tree);
        if has_new_anchor {
            self.remove_untrusted_snapshot();
            self.limit.lower_to(self.commit.get_committing_height());
            result = result.and(self.tree.reconfirm_sources());
        }
        Ok(result.and(self.remove_unlisted_sources()))
    }
}

type ReloadResult = std::result::Result<(), StartError>;

/// A block within the stored limit was confirmed, or needs no confirmation.
fn get_confirmation(state: &CommitState) -> Confirmation {
    Confirmation::from_offer(state.confirmed.height.max(state.limit.height), 0)
}

/// Treats the blocks that an executor has skipped as committed, since the backfill needs their headers.
fn include_skipped_blocks(mut recovered: Recovered) -> Recovered {
    let Recovered { state, header_count } = &mut recovered;
    if state.get_resume_height() > state.committed.height && state.released.height < *header_count {
        state.committed = state.released;
    }
    recovered
}
