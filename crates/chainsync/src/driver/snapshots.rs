//! Passes snapshots, their signatures and the bootstrap's plan between a coordinator and the other threads.

use chainsync_core::wire::SnapshotSignature;
use chainsync_core::{Coordinator, SnapshotId, SnapshotProgress};
use chainsync_store::Store;

use crate::cache_file::{SNAPSHOT_SIGNATURES_FILE_NAME, load_cache_file};
use crate::executor::ExecutorContext;
use crate::snapshot::Bootstrap;

/// What one session has passed on so far.
#[derive(Debug)]
pub(super) struct SnapshotExchange {
    saved_signatures: Vec<SnapshotSignature>,
    download: Option<SnapshotId>,
}

impl SnapshotExchange {
    /// Prepares a new `coordinator`.
    pub(super) fn new(coordinator: &mut Coordinator<Store>, executor: &ExecutorContext) -> Self {
        if executor.bootstrap.is_some() {
            coordinator.allow_snapshot_import();
            coordinator.set_stored_snapshots(executor.transfer.list_stored_snapshots());
        }
        executor.transfer.set_target(None);
        let directory = coordinator.storage().get_directory();
        let saved_signatures = load_cache_file(directory, SNAPSHOT_SIGNATURES_FILE_NAME);
        executor.import_record.load(directory);
        coordinator.restore_snapshot_signatures(saved_signatures.clone());
        check_import(coordinator, executor);
        Self { saved_signatures, download: None }
    }

    /// Returns the signatures to store, if they have changed.
    pub(super) fn update(
        &mut self,
        coordinator: &mut Coordinator<Store>,
        executor: &ExecutorContext,
    ) -> Option<Vec<SnapshotSignature>> {
        coordinator.set_exported_snapshots(executor.snapshots.list_exported_snapshots());
        check_import(coordinator, executor);
        if let Some(bootstrap) = &executor.bootstrap {
            if let Some((snapshot, progress)) = get_progress(bootstrap, executor) {
                coordinator.handle_snapshot_progress(snapshot, progress);
            }
            coordinator
                .set_snapshot_disk_fault(executor.transfer.find_disk_fault(&executor.snapshots));
            let plan = coordinator.get_bootstrap_plan();
            // The order comes first, so that an import whose download is replaced counts as cancelled.
            executor.link.set_start(plan.start);
            if std::mem::replace(&mut self.download, plan.download) != plan.download {
                executor.transfer.set_retained_snapshots(coordinator.list_trusted_snapshots());
                executor.transfer.set_target(plan.download);
            }
        }
        let signatures = coordinator.list_snapshot_signatures();
        (signatures != self.saved_signatures).then(|| {
            self.saved_signatures.clone_from(&signatures);
            signatures
        })
    }
}

fn check_import(coordinator: &mut Coordinator<Store>, executor: &ExecutorContext) {
    let directory = coordinator.storage().get_directory().clone();
    executor.import_record.update_verdict(&directory, |it| coordinator.check_imported_snapshot(it));
}

fn get_progress(
    bootstrap: &Bootstrap,
    executor: &ExecutorContext,
) -> Option<(SnapshotId, SnapshotProgress)> {
    let import = bootstrap.get_import_progress();
    // An import that has read its last chunk ends, even if the transfer has another target by now.
    let is_read = import.is_some_and(|(_, it)| it.imported_bytes == it.received_bytes);
    let Some(transfer) = executor.transfer.get_progress().filter(|_| !is_read) else {
        return import;
    };
    let import = import.filter(|(snapshot, _)| *snapshot == transfer.target);
    let progress = SnapshotProgress {
        total_bytes: transfer.byte_count,
        received_bytes: transfer.received_bytes,
        pending_bytes: transfer.pending_bytes,
        imported_bytes: import.map_or(0, |(_, progress)| progress.imported_bytes),
        peer_count: transfer.peer_count,
    };
    Some((transfer.target, progress))
}
