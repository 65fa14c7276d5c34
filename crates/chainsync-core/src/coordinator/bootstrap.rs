//! Routes between the bootstrap, the signers' snapshots and the committer.

use super::Coordinator;
use crate::bootstrap::{Bootstrap, Conditions};
use crate::commit::ExecutorOutcome;
use crate::meter::Seconds;
use crate::timeouts::SEARCH_WAIT;
use crate::tree::Result;
use crate::wire::SnapshotSignature;
use crate::{
    BlockId, BootstrapPlan, ImportedSnapshot, SnapshotId, SnapshotProgress, StallReason, Storage,
};

impl<S: Storage> Coordinator<S> {
    /// Sets the snapshots that this node's own executor has exported, in ascending order. A signer signs them.
    pub fn set_exported_snapshots(&mut self, snapshots: Vec<SnapshotId>) {
        self.signatures.snapshots.exported = snapshots;
    }

    /// Sets the snapshots of which an earlier process has stored chunks. A bootstrap starts with one of them.
    pub fn set_stored_snapshots(&mut self, snapshots: Vec<SnapshotId>) {
        self.signatures.snapshots.stored = snapshots;
    }

    /// Returns the current snapshot signatures, for [`Coordinator::restore_snapshot_signatures`].
    pub fn list_snapshot_signatures(&self) -> Vec<SnapshotSignature> {
        self.signatures.snapshots.iter_signatures().collect()
    }

    /// Verifies and adds the signatures that an earlier process has stored.
    pub fn restore_snapshot_signatures(&mut self, signatures: Vec<SnapshotSignature>) {
        let genesis_hash = self.tree.get_genesis().id.hash;
        for signature in signatures {
            self.signatures.restore_snapshot_signature(genesis_hash, signature);
        }
    }

    /// Makes an empty store fetch no body until the executor has a position or a snapshot.
    pub fn allow_snapshot_import(&mut self) {
        self.commit.allow_snapshot_import();
    }

    /// Returns what the driver does for an executor that has reported [`crate::Event::ExecutorEmpty`].
    pub fn get_bootstrap_plan(&self) -> BootstrapPlan {
        self.bootstrap.as_ref().map(|it| it.get_plan(self.clock.now())).unwrap_or_default()
    }

    /// Reports how far `snapshot` is downloaded and imported.
    pub fn handle_snapshot_progress(&mut self, snapshot: SnapshotId, progress: SnapshotProgress) {
        let now = self.clock.now();
        if self.bootstrap.as_mut().is_some_and(|it| it.handle_progress(now, snapshot, progress)) {
            self.progress.handle_commit(now);
            self.progress.handle_backfill(now);
            self.mirror_end.record_progress(now);
        }
    }

    /// Sets the origin of the executor's state, and returns it with the current verdict, which the
    /// driver stores. The node is stalled while that snapshot is contradicted.
    pub fn check_imported_snapshot(
        &mut self,
        imported: Option<ImportedSnapshot>,
    ) -> Option<ImportedSnapshot> {
        self.signatures.snapshots.imported =
            imported.map(|it| it.apply_verdict(&self.list_trusted_snapshots()));
        self.signatures.snapshots.imported
    }

    /// Sets the fault of the disk that keeps the download from storing chunks, or `None`.
    pub fn set_snapshot_disk_fault(&mut self, fault: Option<StallReason>) {
        if let Some(bootstrap) = &mut self.bootstrap {
            bootstrap.disk_fault = fault;
        }
    }

    pub(super) fn get_active_bootstrap(&self) -> Option<&Bootstrap> {
        self.bootstrap.as_ref().filter(|it| it.is_active())
    }

    /// Returns the wait for a commit that the connector is told of, so that it searches all listed addresses
    /// before an import. Any of them may have a newer snapshot than the peers that fill the slots.
    pub(super) fn get_snapshot_search_time(&self) -> Seconds {
        let time = self.get_active_bootstrap().and_then(|it| it.get_search_time(self.clock.now()));
        time.map_or(0.0, |time| SEARCH_WAIT.next_up() + time)
    }

    /// A replay that has not saved a block yet stays one. An executor that has lost its import starts over.
    pub(super) fn handle_empty_executor(&mut self, local_snapshot: Option<SnapshotId>) {
        self.commit.handle_empty_executor();
        self.bootstrap.take_if(|it| it.has_imported());
        let create_bootstrap = || Bootstrap::new(self.clock.now(), self.chain.block_interval());
        self.bootstrap.get_or_insert_with(create_bootstrap).set_local_snapshot(local_snapshot);
    }

    pub(super) fn handle_executor_ready(&mut self, position: BlockId) {
        self.bootstrap.iter_mut().for_each(|it| it.handle_position(position.height));
        self.commit.handle_executor_ready(position);
    }

    pub(super) fn handle_executor_failure(&mut self, reason: String) {
        self.bootstrap.iter_mut().for_each(|it| it.handle_executor_failure(&reason));
        self.commit.handle_executor_failure(reason);
    }

    /// Returns the snapshots that the anchor names or a quorum has signed, in ascending order.
    pub fn list_trusted_snapshots(&self) -> Vec<SnapshotId> {
        self.signatures.snapshots.list_trusted_snapshots(&self.tree.anchor)
    }

    /// Follows a change of the anchor. Otherwise the target outlasts its signatures, which newer ones replace.
    pub(super) fn remove_untrusted_snapshot(&mut self) {
        let target = self.get_active_bootstrap().and_then(Bootstrap::get_target);
        if target.is_some_and(|it| !self.list_trusted_snapshots().contains(&it)) {
            self.bootstrap.iter_mut().for_each(Bootstrap::remove_target);
        }
    }

    /// Returns whether `block` is a checkpoint or within the commit limit, or `None` if that is still open.
    fn check_snapshot_block(&self, block: BlockId) -> Result<Option<bool>> {
        Ok(match self.tree.anchor.checkpoints.get(&block.height) {
            Some(hash) => Some(*hash == block.hash),
            None if block.height > self.limit.height().min(self.get_confirmed_height()) => None,
            None => Some(self.tree.is_on_main(block)?),
        })
    }

    fn is_body_offered(&self, height: u64) -> bool {
        (self.peers.values())
            .any(|it| (it.get_first_body_height()..=it.find_last_held_height()).contains(&height))
    }

    pub(super) fn update_bootstrap(&mut self) -> Result<()> {
        if self.get_active_bootstrap().is_none() || self.headers.has_unchecked_checkpoint() {
            return Ok(());
        }
        let (now, mut candidates) = (self.clock.now(), Vec::new());
        let local_snapshot = self.get_active_bootstrap().and_then(Bootstrap::get_local_snapshot);
        let mut snapshots = self.list_trusted_snapshots();
        snapshots.retain(|it| local_snapshot.is_none_or(|local| local == *it));
        for &snapshot in
            &snapshots[snapshots.len().saturating_sub(SnapshotId::MAX_CANDIDATE_COUNT)..]
        {
            if self.check_snapshot_block(snapshot.block)? != Some(false) {
                candidates.push(snapshot);
            }
        }
        // An import is final, so an older snapshot is no substitute if its next block is pruned everywhere.
        let newest = candidates.last().copied();
        let stored = &self.signatures.snapshots.stored;
        // A stored one stays until the peers are known.
        let awaits_peers = self.peers.is_empty() || self.get_snapshot_search_time() > 0.0;
        candidates.retain(|it| {
            Some(*it) == newest
                || self.is_body_offered(it.block.height + 1)
                || (awaits_peers && stored.contains(it))
        });
        let has_untried = self.get_snapshot_search_time() > 0.0
            && self.connector.has_untried_addresses(&self.config);
        let conditions = Conditions {
            candidates: &candidates,
            stored,
            has_signers: !self.tree.anchor.signers.is_empty(),
            is_dialing: has_untried || self.connector.is_dialing(now),
            is_connected: !self.peers.is_empty() && self.limit.height() > 0,
            needs_snapshot: self.has_only_mirrors() && !self.is_body_offered(1),
        };
        self.bootstrap.iter_mut().for_each(|it| it.update(now, conditions));
        if self.get_active_bootstrap().is_none() {
            // The replay ends the stall.
            self.progress.handle_commit(now);
        }
        let Some(target) = self.get_active_bootstrap().and_then(Bootstrap::get_target) else {
            return Ok(());
        };
        let verdict = self.check_snapshot_block(target.block)?;
        self.bootstrap.iter_mut().for_each(|it| it.set_block_verdict(verdict));
        self.prefetch_blocks()
    }

    /// Moves the window to the snapshot's block while the executor imports.
    fn prefetch_blocks(&mut self) -> Result<()> {
        let now = self.clock.now();
        let snapshot = self.get_active_bootstrap().and_then(|it| it.find_finishing_snapshot(now));
        let Some(SnapshotId { block, .. }) = snapshot else { return Ok(()) };
        let (committer, chain) = self.split_committer();
        if let Some(ExecutorOutcome::Skipped(height)) = committer.expect_position(block, &chain)? {
            self.bodies.skip_to(&mut self.peers, height);
        }
        Ok(())
    }
}
