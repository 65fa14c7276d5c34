//! Routes between the signers' statements, the peers and the header tree.

use std::collections::BTreeSet;

use super::Coordinator;
use crate::serve::SideBranches;
use crate::signatures::{LocalState, Statement};
use crate::tree::{Result, Role, Tree};
use crate::{Config, LogId, PeerId, Storage, SyncState};

/// Returns the stored id of an item of `sources`, or without one, of all discovered peers.
pub(super) fn compute_source_id(item: Option<&str>) -> u32 {
    let [a, b, c, d, ..] = *blake3::hash(item.unwrap_or_default().as_bytes()).as_bytes();
    u32::from_le_bytes([a, b, c, d]).max(1)
}

pub(super) fn is_source_listed(config: &Config, id: u32) -> bool {
    let items = config.sources.iter().map(|item| Some(&**item));
    items.chain(config.is_discovery_enabled().then_some(None)).any(|it| compute_source_id(it) == id)
}

/// Applies the recovered [`crate::CommitState::source_ids`].
pub(super) fn restore_suppliers(tree: &mut Tree<impl Storage>, config: &Config, ids: [u32; 3]) {
    tree.trust.suppliers.are_unknown = ids == [0; 3];
    let ids: BTreeSet<_> = ids.into_iter().filter(|id| is_source_listed(config, *id)).collect();
    tree.trust.has_foreign_headers = ids.is_empty();
    (tree.trust.suppliers.tip, tree.trust.suppliers.ids) = (tree.get_main_tip().id, ids);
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
        self.tree.retain_sources(|id| is_source_listed(&self.config, *id));
        let min_height = self.commit.irreversible_height().max(self.tree.get_trusted_height());
        let (tip_height, suppliers) =
            (self.tree.get_main_tip().id.height, &mut self.tree.trust.suppliers);
        if !suppliers.ids.is_empty() {
            return Ok(());
        }
        self.limit.lower_to(self.commit.get_committing_height());
        // The part of the main log that a listed source has had stays, even if that source is down.
        if let Some(&height) = suppliers.heights.values().max().filter(|it| **it > min_height) {
            let highest = suppliers.heights.iter().filter(|(_, it)| **it == height);
            suppliers.ids = highest.map(|(id, _)| *id).collect();
            return match height < tip_height {
                true => self.run_header_step(|it, context| it.truncate_main_log(context, height)),
                false => Ok(()),
            };
        }
        self.tree.forget_best_header(self.commit.irreversible_height())
    }

    /// Records which sources have had the best header, because they may be down when another is removed.
    fn update_suppliers(&mut self) {
        let tree = &self.tree;
        let is_confirmed = tree.get_chosen_tip() == tree.get_main_tip();
        let best = (!tree.trust.sources.is_empty()).then(|| tree.find_best()).flatten();
        if let Some(best) = best.filter(|it| is_confirmed || it.work >= tree.get_main_tip().work) {
            let sources =
                tree.trust.sources.iter().filter(|id| tree.is_ancestor(best, tree.get_pin(**id)));
            let items = sources.map(|id| self.connector.find_source_item(self.peers[id].address()));
            let ids = Vec::from_iter(items.map(compute_source_id));
            let fork_height = tree.find_fork(best).id.height;
            let suppliers = &mut self.tree.trust.suppliers;
            suppliers.heights.values_mut().for_each(|height| *height = fork_height.min(*height));
            if !ids.is_empty() && std::mem::replace(&mut suppliers.tip, best.id) != best.id {
                suppliers.ids.clear();
            }
            suppliers.ids.extend(ids);
        }
        for peer in self.tree.trust.sources.clone() {
            let item = self.connector.find_source_item(self.peers[&peer].address());
            self.tree.record_source(compute_source_id(item), peer);
        }
        let mut ids = self.tree.trust.suppliers.ids.iter().copied();
        self.commit.set_source_ids(std::array::from_fn(|_| ids.next().unwrap_or(0)));
    }

    /// Cuts foreign headers that only extend the sources' best chain, which no reorg would remove.
    fn truncate_foreign_headers(&mut self) -> Result<()> {
        let tree = &self.tree;
        if !tree.has_foreign_headers()
            || tree.trust.suppliers.are_unknown
            || self.connector.is_dialing(self.clock.now())
        {
            return Ok(());
        }
        let pins =
            tree.trust.sources.iter().map(|id| (tree.get_pin(*id), !self.headers.is_resolved(*id)));
        let Some((pin, false)) = pins.max_by_key(|(pin, is_open)| (pin.work, *is_open)) else {
            return Ok(());
        };
        let min_height = self.commit.irreversible_height().max(tree.get_trusted_height());
        if pin.log != LogId::MAIN
            || !(min_height..tree.get_main_tip().id.height).contains(&pin.id.height)
        {
            return Ok(());
        }
        self.run_header_step(|headers, context| headers.truncate_main_log(context, pin.id.height))
    }

    pub(super) fn update_signatures(&mut self) -> Result<()> {
        self.update_sources();
        let result = self.truncate_foreign_headers();
        self.update_suppliers();
        let local = LocalState {
            now: self.clock.now(),
            unix_seconds: self.clock.unix_seconds(),
            durable: self.commit.durable(),
            is_synced: self.progress.get_state(self.get_tip_age()) == SyncState::Synced,
        };
        result.and(self.signatures.update(local, &mut self.tree, &mut self.peers))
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
