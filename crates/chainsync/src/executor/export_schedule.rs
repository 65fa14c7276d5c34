//! When the executor is asked for a snapshot.

use std::num::NonZeroU64;
use std::sync::Arc;

use chainsync_core::{BlockHash, BlockId};

use super::{Executor, ExecutorError};
use crate::SnapshotManifest;
use crate::snapshot::SnapshotDirectory;

/// Lasts for one start of the executor, and then cancels its export.
#[derive(Debug)]
pub(super) struct ExportSchedule {
    directory: Arc<SnapshotDirectory>,
    interval: u64,
    format: String,
    next_height: u64,
}

impl ExportSchedule {
    /// Returns `None` if `executor`, which has started at `height`, exports nothing.
    pub(super) fn new(
        directory: &Arc<SnapshotDirectory>,
        interval: NonZeroU64,
        executor: &dyn Executor,
        height: u64,
    ) -> Option<Self> {
        let format = executor.get_snapshot_format();
        let Some(format) = format.filter(|it| SnapshotManifest::is_valid_format(it.as_bytes()))
        else {
            tracing::warn!("snapshot_interval is set, but the executor has no snapshot format");
            return None;
        };
        let next_height = (height / interval + 1).saturating_mul(interval.get());
        Some(Self { directory: directory.clone(), interval: interval.get(), format, next_height })
    }

    /// No block above this height becomes final before [`ExportSchedule::start_export`].
    pub(super) fn next_height(&self) -> u64 {
        self.next_height
    }

    /// `block` has the height [`ExportSchedule::next_height`], and is the executor's last final one.
    pub(super) fn start_export(
        &mut self,
        executor: &mut dyn Executor,
        genesis_hash: BlockHash,
        block: BlockId,
    ) -> Result<(), ExecutorError> {
        self.next_height = self.next_height.saturating_add(self.interval);
        match self.directory.start_export(genesis_hash, block, &self.format) {
            Ok(Some(writer)) => {
                tracing::info!(block.height, "exporting a snapshot");
                return executor.export_snapshot(writer);
            }
            Ok(None) => tracing::debug!(block.height, "skipped a snapshot"),
            Err(error) => tracing::warn!(block.height, %error, "cannot create a snapshot"),
        }
        Ok(())
    }
}

impl Drop for ExportSchedule {
    fn drop(&mut self) {
        self.directory.cancel_export();
    }
}
