//! Routes between the signers' statements, the peers and the header tree.

use super::Coordinator;
use crate::serve::SideBranches;
use crate::signatures::{LocalState, Statement};
use crate::tree::{Result, Role};
use crate::{PeerId, Storage, SyncState};

/// Returns the [`crate::CommitState::source_filter`] of `sources`. It is stored, so the hash is fixed.
pub(super) fn compute_source_filter(sources: &[String]) -> u64 {
    let hashes = sources.iter().map(|source| *blake3::hash(source.as_bytes()).as_bytes());
    let indices = hashes.flat_map(|hash| hash.into_iter().take(3).map(|byte| byte % 64));
    indices.fold(0, |filter, index| filter | 1 << index)
}

impl<S: Storage> Coordinator<S> {
    /// What the node serves besides its main log; see [`crate::serve::build_reply`].
    pub fn get_side_branches(&self) -> &SideBranches {
        self.headers.get_side_branches()
    }

    pub(super) fn handle_statements(
        &mut self,
        id: PeerId,
        statements: impl Iterator<Item = Statement>,
    ) {
        let times = (self.clock.now(), self.clock.unix_seconds());
        self.signatures.handle_statements(times, &mut self.peers, id, statements);
    }

    /// Marks the peers whose chain may be chosen for its work.
    pub(super) fn update_sources(&mut self) {
        let role = self.tree.trust.role;
        let is_source = |id: &PeerId| role == Role::Signer && self.connector.is_source(*id);
        self.tree.trust.committed_height = self.commit.get_final_height();
        self.tree.trust.sources = self.peers.keys().copied().filter(is_source).collect();
        for (id, peer) in self.peers.iter_mut() {
            peer.set_source(role == Role::Standalone || self.tree.trust.sources.contains(id));
        }
    }

    /// Replaces the configured sources. The chain of a removed one stops counting at once.
    pub(super) fn set_sources(&mut self, sources: Vec<String>) -> Result<()> {
        let has_removal = self.config.sources.iter().any(|source| !sources.contains(source));
        self.config.sources = sources;
        self.connector.set_addresses(self.clock.now(), &self.config);
        if !has_removal || self.tree.trust.role != Role::Signer {
            return Ok(());
        }
        self.update_sources();
        self.limit.lower_to(self.commit.get_committing_height());
        match self.tree.forget_source_nodes(self.commit.irreversible_height())? {
            Some(height) => {
                self.run_header_step(|it, context| it.truncate_main_log(context, height))
            }
            None => Ok(()),
        }
    }

    pub(super) fn update_signatures(&mut self) -> Result<()> {
        self.update_sources();
        let is_signer = self.tree.trust.role == Role::Signer;
        self.commit.set_source_filter(is_signer.then(|| match self.tree.has_foreign_headers() {
            true => u64::MAX,
            false => compute_source_filter(&self.config.sources),
        }));
        let local = LocalState {
            now: self.clock.now(),
            unix_seconds: self.clock.unix_seconds(),
            durable: self.commit.durable(),
            is_synced: self.progress.get_state(self.get_tip_age()) == SyncState::Synced,
        };
        self.signatures.update(local, &mut self.tree, &mut self.peers)
    }

    /// Whether the node needs other peers although commit signatures may keep it committing: a
    /// signer whose sources lack the quorum's tip, or any node that hears no quorum of heartbeats.
    pub(super) fn is_cut_off_from_signers(&self) -> bool {
        let now = self.clock.now();
        let is_behind = || self.signatures.summarize_quorum(now, &self.tree).tip_fault.is_some();
        let has_settled = self.progress.is_synced(now) || self.progress.stall_reason().is_some();
        (has_settled && self.signatures.is_quorum_silent(now))
            || (self.tree.trust.role == Role::Signer
                && self.commit.durable().committed.height >= self.limit.unheld_height()
                && is_behind())
    }

    pub(super) fn update_offered_tip(&mut self) -> Result<()> {
        let tree = &self.tree;
        let tip = match tree.trust.role {
            Role::Follower => tree.get_quorum_tip().map(|tip| tree.find_fork(tip).id),
            _ => Some(tree.get_chosen_tip().id),
        };
        let limit_height = self.limit.height();
        match tip.filter(|tip| tip.height >= limit_height) {
            Some(tip) => self.offered_tip = tip,
            None if self.offered_tip.height != limit_height => {
                // The offer must fall even if the record at the limit is corrupt.
                self.offered_tip = self.commit.durable().committed;
                self.offered_tip = tree.read_main_id(limit_height)?;
            }
            None => {}
        }
        Ok(())
    }
}
