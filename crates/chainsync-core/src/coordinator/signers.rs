//! Routes between the signers' statements, the peers and the header tree.

use super::Coordinator;
use crate::peers::{NATIVE_SCHEME, split_scheme};
use crate::serve::SideBranches;
use crate::signatures::{LocalState, Statement};
use crate::timeouts::HANDSHAKE_DURATION;
use crate::tree::Result;
use crate::{
    BlockId, BlockSignature, ChainOrigin, Config, HeaderBatch, PeerId, SignedBranch, Storage,
    SyncState, WorkRule,
};

fn hash_source_text(text: &str) -> u32 {
    let [a, b, c, d, ..] = *blake3::hash(text.as_bytes()).as_bytes();
    u32::from_le_bytes([a, b, c, d]).max(1)
}

/// Returns the ids under which a store may have the chains of an item of `sources`. New records get
/// the first. Release 0.5.0 hashed the scheme too.
fn list_source_ids(item: &str) -> [u32; 2] {
    let address = split_scheme(item).1;
    [hash_source_text(address), hash_source_text(&format!("{NATIVE_SCHEME}{address}"))]
}

/// Stands for all discovered peers.
const DISCOVERY_ITEM: &str = "";

fn is_source_listed(config: &Config, id: u32) -> bool {
    let items = config.sources.iter().map(String::as_str);
    let mut items = items.chain(config.is_discovery_enabled().then_some(DISCOVERY_ITEM));
    items.any(|item| list_source_ids(item).contains(&id))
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
        let sources = self.peers.keys().copied().filter(|id| self.connector.is_source(*id));
        self.tree.update_trust(self.commit.get_final_height(), sources);
        self.connector.set_has_signers(self.clock.now(), !self.tree.anchor.signers.is_empty());
        for (id, peer) in self.peers.iter_mut() {
            peer.set_source(
                self.tree.finality.counts_peer(*id) && !self.connector.is_unlisted(*id),
            );
        }
    }

    /// Forgets the chains of the sources that a start or a reload has removed.
    pub(super) fn remove_unlisted_sources(&mut self) -> Result<()> {
        self.update_sources();
        if self.tree.retain_sources(|id| is_source_listed(&self.config, id))? {
            self.hold_uncommitted_blocks();
        }
        Ok(())
    }

    /// Follows the end of the best chain. Lighter claims were not fetched until now, so they need a
    /// full hold.
    pub(super) fn hold_uncommitted_blocks(&mut self) {
        self.limit.lower_to(self.commit.get_committing_height());
        self.limit.restart_hold(self.clock.now());
        self.connector.restart_round(self.clock.now());
    }

    /// Records the chain of the peer `id`, if it is a signer's source.
    pub(super) fn record_source_tip(&mut self, id: PeerId) -> Result<()> {
        let Some(peer) = self.peers.get(&id).filter(|_| self.tree.finality.is_source(id)) else {
            return Ok(());
        };
        let items = self.connector.iter_source_items(peer.address());
        let mut ids = Vec::from_iter(items.map(|item| hash_source_text(split_scheme(item).1)));
        if ids.is_empty() {
            ids.push(hash_source_text(DISCOVERY_ITEM));
        }
        ids.into_iter().try_for_each(|source_id| self.tree.record_source_tip(source_id, id))
    }

    /// Precedes the change to `config`. A source that it lists under another item keeps its chains.
    pub(super) fn transfer_source_records(&mut self, config: &Config) {
        for (item, alias) in self.connector.list_source_aliases() {
            let (ids, alias_id) = (list_source_ids(item), list_source_ids(alias)[0]);
            if !is_source_listed(config, ids[0]) && is_source_listed(config, alias_id) {
                ids.into_iter().for_each(|id| self.tree.copy_source_records(id, alias_id));
            }
        }
    }

    /// Copies the served headers of the side signatures into the record, since no spool is durable.
    fn record_signed_branches(&mut self) {
        let previous = std::mem::take(&mut self.signed_branches);
        let find_branch = |&signature: &BlockSignature| {
            let known = previous.iter().find(|branch| branch.signature == signature);
            let mut served = self.headers.get_side_branches().0.iter();
            let Some(served) = served.find(|branch| branch.tip == signature.block) else {
                return known.cloned();
            };
            let length = served.records.len() * self.chain.header_length();
            known.filter(|branch| branch.headers.len() == length).cloned().or_else(|| {
                let headers = served.records.iter().flat_map(|it| it.header).copied().collect();
                Some(SignedBranch { signature, headers })
            })
        };
        let signatures = self.signatures.get_side_signatures().iter();
        self.signed_branches = signatures.filter_map(find_branch).collect();
    }

    /// Links the stored [`crate::SignerRecord::signed_branches`] again after a start.
    pub(super) fn restore_signed_branches(&mut self) -> Result<()> {
        let branches = self.commit.durable().signer.signed_branches.clone();
        let stride = self.chain.header_length();
        for SignedBranch { signature, headers } in &branches {
            let count = headers.len() / stride;
            let capacity = HeaderBatch::compute_capacity(count, stride);
            let batch = self.memory.budget().try_reserve(capacity, 0).and_then(|reservation| {
                HeaderBatch::verify(&*self.chain, headers.to_vec(), stride, reservation).ok()
            });
            let Some(batch) = batch.filter(|_| count > 0) else { continue };
            let height = signature.block.height.saturating_sub(count as u64);
            let parent = BlockId { height, hash: self.chain.parse_header(batch.header(0)).parent };
            if let Some(link) = self.tree.find_link(parent, &batch)? {
                self.tree.extend(link, &batch, self.clock.unix_seconds())?;
                self.signatures.restore_signature(*signature, &self.tree)?;
            }
        }
        self.signed_branches = branches;
        Ok(())
    }

    /// Forgets the stored tip of an unknown source once it is committed, or every source has proven
    /// a chain that conflicts with it. A source that only lags behind it may have had it.
    fn resolve_unknown_source(&mut self) {
        let tree = &self.tree;
        let Some(stored) = tree.find_recorded_chain(ChainOrigin::UnknownSource) else { return };
        // Above the last shared block, any chain may be one that only lags.
        let has_conflict = |id: &PeerId| {
            let pin = tree.get_pin(*id);
            let fork = tree.find_fork(pin);
            self.headers.is_resolved(*id)
                && fork != pin
                && fork.id.height < stored.fork.shared_height
        };
        let conflicting = tree.finality.iter_sources().filter(has_conflict);
        let addresses = conflicting.map(|id| self.peers[&id].address()).collect();
        if tree.get_unknown_source_node().is_some_and(|it| it.id <= self.commit.durable().committed)
            || self.connector.includes_all_sources(&addresses)
        {
            self.tree.remove_origin(ChainOrigin::UnknownSource);
        }
    }

    /// Ends [`crate::SignerRecord::unsourced_work`] once a connected source has the chosen tip. Cuts
    /// the foreign headers above that tip, which no reorg would remove.
    fn confirm_chosen_tip(&mut self) -> Result<()> {
        let (now, tree) = (self.clock.now(), &self.tree);
        let Some(unsourced_work) = tree.finality.get_unsourced_work() else { return Ok(()) };
        let tip = tree.get_chosen_tip();
        let is_pending = |id: &PeerId| {
            !self.headers.is_resolved(*id)
                && now < self.peers[id].connected_at() + HANDSHAKE_DURATION
        };
        // A lighter tip withdraws blocks, so every source first gets the time to show its chain.
        let is_premature = tip.work < unsourced_work
            && (self.connector.is_dialing(now)
                || tree.finality.iter_sources().any(|id| is_pending(&id)));
        let has_source = tree.iter_source_pins().any(|pin| tree.is_ancestor(tip, pin));
        // Fork choice raises the chosen tip only after the commits of the previous pass. Released
        // blocks stay until the executor reports a position below them, as in a reorg.
        let kept_height = self.commit.get_final_height().max(self.commit.irreversible_height());
        let is_stale = tip.id.height < kept_height;
        if is_premature || is_stale || !has_source || tree.find_best() != Some(tip) {
            return Ok(());
        }
        if tip != tree.get_main_tip() {
            self.run_header_step(|it, context| it.truncate_main_log(context, tip.id.height))?;
        }
        self.tree.finality.update_sources(|it| it.unsourced_work = None);
        Ok(())
    }

    pub(super) fn update_signatures(&mut self) -> Result<()> {
        self.update_sources();
        let may_hear_signers = !self.config.addresses.is_empty()
            || self.config.is_discovery_enabled()
            || self.peers.values().any(|peer| !peer.is_mirror());
        #[cfg(feature = "test-utils")]
        let may_hear_signers = may_hear_signers && !self.config.skips_heartbeat_wait;
        let local = LocalState {
            max_body_height: self.announcer.claims().max_body_height,
            may_hear_signers,
            now: self.clock.now(),
            unix_seconds: self.clock.unix_seconds(),
            durable: self.commit.durable(),
            is_synced: self.progress.get_state(self.get_tip_age()) == SyncState::Synced,
            rule: WorkRule::new(&*self.chain, self.config.confirmation_depth),
        };
        let result = self.signatures.update(local, &mut self.tree, &mut self.peers);
        self.signatures.update_leases(&self.clock, &mut self.peers);
        let sources = Vec::from_iter(self.tree.finality.iter_sources());
        let result = result.and(sources.into_iter().try_for_each(|id| self.record_source_tip(id)));
        self.resolve_unknown_source();
        self.record_signed_branches();
        // This follows the heartbeat, so that the next one has the state after the confirmation.
        result.and(self.confirm_chosen_tip())
    }

    /// Whether the node needs other peers although commit signatures may keep it committing: a
    /// signer whose sources lack the quorum's tip, or any node that hears no quorum of heartbeats.
    pub(super) fn is_cut_off_from_signers(&self) -> bool {
        let now = self.clock.now();
        let is_behind =
            || self.signatures.summarize_quorum(&self.clock, &self.tree).tip_fault.is_some();
        let has_settled = self.progress.is_synced(now) || self.progress.stall_reason().is_some();
        (has_settled && self.signatures.is_quorum_silent(&self.clock))
            || (self.tree.finality.has_sources()
                && self.commit.durable().committed.height >= self.limit.get_confirmed_height()
                && is_behind())
    }

    pub(super) fn update_offered_tip(&mut self) -> Result<()> {
        let (tree, max_height) = (&self.tree, self.find_max_offered_height());
        let tip = match tree.finality.uses_work_rule() {
            false => tree.get_quorum_tip().map(|tip| tree.find_fork(tip).id),
            true => {
                let tip = tree.get_chosen_tip();
                Some(tree.read_ancestor(tip, max_height)?.unwrap_or(tip).id)
            }
        };
        let limit_height = self.limit.height().min(max_height);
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
