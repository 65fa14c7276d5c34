//! Holds an empty executor until the coordinator has chosen its snapshot, or a replay.

use std::time::Duration;

use chainsync_core::{BlockId, Event, ExecutorStart, SnapshotId};

use super::context::ExecutorContext;
use super::{Acknowledgement, Executor, ExecutorError};
use crate::input::InputSender;
use crate::snapshot::Bootstrap;

const FILE_POLL_INTERVAL: Duration = Duration::from_millis(250);

/// Starts `executor`, and returns its position, after the import of a snapshot if it had none.
pub(super) fn start_executor(
    context: &ExecutorContext,
    executor: &mut dyn Executor,
    inputs: &InputSender,
) -> Result<Option<BlockId>, ExecutorError> {
    loop {
        let position = executor.start()?;
        if position.is_none_or(|it| it.height == 0) {
            record_import(context, None)?;
        }
        let (None, Some(bootstrap)) = (position, &context.bootstrap) else { return Ok(position) };
        bootstrap.reset_import_progress();
        *context.link.acknowledgement.lock() = Acknowledgement::default();
        let Some(format) = executor.get_snapshot_format() else {
            tracing::warn!("the executor has no snapshot format; executing from genesis");
            return Ok(None);
        };
        let get_order = || {
            let directive = context.link.get_directive();
            (directive.session == inputs.session()).then_some(directive.start)
        };
        let (order, file) = wait_for_order(context, bootstrap, inputs, &format)?;
        let ExecutorStart::Import(snapshot) = order else { return Ok(None) };
        record_import(context, Some(snapshot))?;
        let is_cancelled = || get_order() != Some(order);
        let result = match file {
            Some(file) => bootstrap.import_file(file, executor, &is_cancelled),
            None => {
                let reader = context.transfer.open_reader(snapshot, &is_cancelled);
                bootstrap.import_transfer(reader, executor, &format)
            }
        };
        if let Ok(block) = &result {
            tracing::info!(height = block.height, "imported a snapshot");
        }
        // The replacement of a snapshot is no failure of the executor.
        if result.is_ok() || get_order().is_none_or(|current| current == order) {
            return result.map(Some);
        }
    }
}

fn record_import(
    context: &ExecutorContext,
    snapshot: Option<SnapshotId>,
) -> Result<(), ExecutorError> {
    let get_directory = || {
        let directory = context.reader.store.with(|store| store.get_directory().clone());
        directory.ok_or_else(|| std::io::Error::other("the store is closed"))
    };
    let result = context.import_record.replace(get_directory, snapshot);
    result.map_err(|error| ExecutorError::Failure(format!("cannot record its snapshot: {error}")))
}

/// Reports the empty executor and its `snapshot_file`, until the order is not to wait.
fn wait_for_order(
    context: &ExecutorContext,
    bootstrap: &Bootstrap,
    inputs: &InputSender,
    format: &str,
) -> Result<(ExecutorStart, Option<crate::snapshot::LocalSnapshot>), ExecutorError> {
    let mut reported_snapshot = None;
    loop {
        let (directive, file) = (context.link.get_directive(), bootstrap.open_file(format)?);
        if directive.session != inputs.session() {
            return Err(ExecutorError::Failure("the node has cancelled the bootstrap".into()));
        }
        let local_snapshot = file.as_ref().map(|file| file.manifest.to_snapshot_id());
        if reported_snapshot.replace(local_snapshot) != Some(local_snapshot) {
            if file.is_none() {
                bootstrap.warn_of_missing_file();
            }
            context.link.interrupt_execution(inputs, Event::ExecutorEmpty { local_snapshot });
        }
        match directive.start {
            _ if file.is_none() && !bootstrap.allows_transfer => {
                return Ok((ExecutorStart::Replay, None));
            }
            ExecutorStart::Wait => {}
            ExecutorStart::Import(snapshot) if local_snapshot.is_some_and(|it| it != snapshot) => {}
            order => return Ok((order, file)),
        }
        context.link.wait_for_change(directive, FILE_POLL_INTERVAL);
    }
}
