//! The thread that calls the executor.

use std::ops::{ControlFlow, RangeInclusive};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use chainsync_core::{BlockId, Event, UnconfirmedProgress};
use chainsync_store::Genesis;
use parking_lot::Mutex;

use super::bootstrap::start_executor;
use super::context::ExecutorContext;
use super::export_schedule::ExportSchedule;
use super::feed::Feed;
use super::link::{Directive, Grant};
use super::slot::FeedError;
use super::throughput::Throughput;
use super::unconfirmed::{UnconfirmedBlocks, is_selected};
use super::{Acknowledgement, Batch, Block, Executor, ExecutorError, ExecutorHost};
use crate::bodies::find_unsupported_block;
use crate::input::{Input, InputSender};
use crate::reader::{LoadError, LoadPlan};

const IDLE_POLL_INTERVAL: Duration = Duration::from_millis(100);
const PIPELINE_POLL_INTERVAL: Duration = Duration::from_millis(1);
const RESTART_DELAY: Duration = Duration::from_millis(250);

/// Runs `executor` until the node stops.
pub(crate) fn run_executor(context: &Arc<ExecutorContext>, mut executor: Box<dyn Executor>) {
    // After a failure the state may hold part of a block, which only `start` discards.
    let mut is_started = false;
    let link = &context.link;
    let mut last_failure = None;
    let store =
        context.reader.store.with(|it| (it.get_directory().clone(), it.get_reserved_bytes()));
    let Some((data_directory, reserved_bytes)) = store else { return };
    context.snapshots.reserved_bytes.get_or_init(|| reserved_bytes.clone());
    let host = ExecutorHost {
        is_abandoned: link.is_abandoned.clone(),
        data_directory: Some(data_directory),
        reserved_bytes,
        ..ExecutorHost::default()
    };
    executor.attach_host(host.clone());
    loop {
        let directive = link.get_directive();
        if directive.is_stopping {
            if is_started { break } else { return }
        }
        let Some(session) = directive.session else {
            link.wait_for_change(directive, IDLE_POLL_INTERVAL);
            continue;
        };
        let inputs = context.reader.inputs.bind_to_session(session);
        let result = Attachment::start(context, &mut *executor, inputs.clone());
        if result.is_ok() {
            last_failure = None;
        }
        let result = result.and_then(|attachment| attachment.run(directive.restart_count));
        executor.cancel_pending_blocks();
        is_started = result.is_ok();
        if let Err(error) = result {
            let reason = error.to_string();
            if last_failure.replace(reason.clone()).as_ref() != Some(&reason) {
                tracing::warn!(reason, "the executor is unavailable; starting it again");
            }
            if let Some(kind) = host.disk_error_kind.lock().take() {
                inputs.send(Input::Fault(std::io::Error::new(kind, reason.clone())));
            }
            link.interrupt_execution(&inputs, Event::ExecutorFailed { reason });
            link.wait_for_change(
                Directive { grant: None, unconfirmed_heights: None, ..directive },
                RESTART_DELAY,
            );
        }
    }
    if !link.is_abandoned.load(Relaxed)
        && let Err(error) = executor.stop()
    {
        tracing::warn!(reason = error.to_string(), "the executor did not stop cleanly");
    }
}

/// The time from one successful [`Executor::start`] until a failure, a restart or the end of the
/// session.
struct Attachment<'a> {
    context: &'a Arc<ExecutorContext>,
    executor: &'a mut dyn Executor,
    inputs: InputSender,
    feed: Feed,
    acknowledged: Acknowledgement,
    last_grant: Option<Grant>,
    throughput: Throughput,
    /// The block that is offered a second time, because its first copy could not be verified.
    repeated_block: Option<BlockId>,
    unconfirmed: UnconfirmedBlocks,
    /// The last one that was reported.
    unconfirmed_progress: UnconfirmedProgress,
    export_schedule: Option<ExportSchedule>,
}

/// The blocks that the next batch may have.
#[derive(Clone, Copy, Debug)]
struct Offer {
    max_height: u64,
    is_confirmed: bool,
}

impl<'a> Attachment<'a> {
    fn start(
        context: &'a Arc<ExecutorContext>,
        executor: &'a mut dyn Executor,
        inputs: InputSender,
    ) -> Result<Self, ExecutorError> {
        let genesis = || Genesis::from_chain(&*context.reader.chain).to_block_id();
        let position = start_executor(context, executor, &inputs)?.unwrap_or_else(genesis);
        if position.height == u64::MAX {
            return Err(ExecutorError::Failure(
                "its position has the invalid height 2^64 - 1".into(),
            ));
        }
        // The status shows the position once the first batch has returned its digest.
        let acknowledged = Acknowledgement::durable_at(position.height);
        context.reader.cache.lock().advance(position.height, false);
        let max_count = executor.max_unconfirmed_count();
        context.link.takes_unconfirmed_blocks.store(max_count > 0, Relaxed);
        let unconfirmed_progress = UnconfirmedProgress { max_count, ..<_>::default() };
        inputs.send(Event::UnconfirmedProgress(unconfirmed_progress));
        context.link.interrupt_execution(&inputs, Event::ExecutorReady { position });
        let feed = Feed::new(context.clone(), position.height);
        let throughput = Throughput::default();
        let export_schedule = context.snapshot_interval.and_then(|interval| {
            ExportSchedule::new(&context.snapshots, interval, executor, position.height)
        });
        Ok(Self {
            context,
            executor,
            inputs,
            feed,
            acknowledged,
            last_grant: None,
            throughput,
            repeated_block: None,
            unconfirmed: UnconfirmedBlocks::default(),
            unconfirmed_progress,
            export_schedule,
        })
    }

    fn run(mut self, restart_count: u64) -> Result<(), ExecutorError> {
        let session = self.inputs.session();
        let has_ended = |it: Directive| (it.session, it.restart_count) != (session, restart_count);
        loop {
            let directive = self.context.link.get_directive();
            if has_ended(directive) {
                return Ok(());
            }
            // The parallel stage may have skipped checks because of a checkpoint that is removed.
            if let Some(grant) = directive.grant
                && self.last_grant.replace(grant).is_none_or(|last| {
                    last.epoch != grant.epoch || last.checkpoint_height > grant.checkpoint_height
                })
            {
                self.reset_feed(self.feed.taken_height());
            }
            let grant = directive.grant.unwrap_or_default();
            // Read after the grant, which makes the selected chain final up to its height.
            let fork = self.unconfirmed.find_fork(&self.context.reader);
            if has_ended(self.context.link.get_directive()) {
                return Ok(());
            }
            let offer = match self.settle_unconfirmed(fork, directive)? {
                true => self.plan_offer(directive),
                false => Offer { max_height: 0, is_confirmed: false },
            };
            let result = self.feed.fill(grant, offer.max_height, 10 * PIPELINE_POLL_INTERVAL);
            // The heights of a revoked grant may have other blocks by now.
            if has_ended(self.context.link.get_directive()) {
                return Ok(());
            }
            match result {
                Ok(()) => {}
                Err(FeedError::Load(error)) => self.handle_load_error(error, directive),
                Err(FeedError::OutputsTooLarge { height, bytes, max_bytes }) => {
                    return Err(ExecutorError::Failure(format!(
                        "its parallel stage needs {bytes} bytes for the block at height {height}, \
                         but memory_budget allows {max_bytes}; raise memory_budget"
                    )));
                }
            }
            let (taken_height, executed_height) =
                (self.feed.taken_height(), self.acknowledged.executed_height);
            match self.offer_batch(grant, offer, has_ended) {
                Err(ExecutorError::InvalidBlock { block, reason }) => {
                    self.reject(offer, block, reason)?
                }
                result => result?,
            }
            self.report_unconfirmed_progress();
            if self.start_due_export()? {
                continue;
            }
            self.wait_for_work(directive, offer, (taken_height, executed_height));
        }
    }

    /// Waits unless more of `offer` can follow at once. The heights are those from before the last batch.
    fn wait_for_work(
        &self,
        directive: Directive,
        offer: Offer,
        (taken_height, executed_height): (u64, u64),
    ) {
        let is_exhausted = self.feed.taken_height() >= offer.max_height;
        // An unconfirmed block that was not loaded or taken is tried again only after the wait.
        let has_failed = !is_exhausted
            && !offer.is_confirmed
            && !self.feed.is_loading()
            && self.feed.taken_height() == taken_height;
        if !is_exhausted && !has_failed {
            return;
        }
        // The last acknowledgement may have made a revert or a finalization possible.
        let is_idle = self.acknowledged.executed_height == self.feed.taken_height()
            && (offer.is_confirmed || self.acknowledged.executed_height == executed_height)
            && !(has_failed && self.feed.is_ready() && !self.is_full())
            && !self.context.snapshots.is_exporting();
        let timeout = if is_idle { IDLE_POLL_INTERVAL } else { PIPELINE_POLL_INTERVAL };
        let link = &self.context.link;
        link.wait_for_change(directive, timeout);
        let heights = self.unconfirmed.get_base_height().zip(directive.grant);
        let is_awaited = heights.is_some_and(|(base_height, grant)| base_height < grant.height);
        if has_failed && is_idle && is_awaited && link.get_directive() == directive {
            self.check_stored_block(taken_height + 1);
        }
    }

    fn report_unconfirmed_progress(&mut self) {
        let (executed_height, taken_height) =
            (self.acknowledged.executed_height, self.feed.taken_height());
        let progress = UnconfirmedProgress {
            executed: self.unconfirmed.find_block(executed_height),
            has_pending_blocks: executed_height < taken_height
                && self.unconfirmed.get_base_height().is_some(),
            ..self.unconfirmed_progress
        };
        if std::mem::replace(&mut self.unconfirmed_progress, progress) != progress {
            self.inputs.send(Event::UnconfirmedProgress(progress));
        }
    }

    /// Reports why the block at `height`, which is above the grant, cannot be loaded. The feed does not,
    /// because the cause may be a reorg that has yet to change the directive.
    fn check_stored_block(&self, height: u64) {
        let reader = &self.context.reader;
        match LoadPlan::new(reader, height, 1, 0).and_then(|plan| plan.reserve_and_load(reader)) {
            Err(LoadError::Missing { height }) => self.inputs.send(Event::BodyLost { height }),
            Err(error) => reader.report_error(&error),
            Ok(_) => {}
        }
    }

    /// Whether the executor has executed as many unconfirmed blocks as it can hold.
    fn is_full(&self) -> bool {
        self.unconfirmed.get_base_height().is_some_and(|height| {
            self.acknowledged.executed_height.saturating_sub(height)
                >= self.unconfirmed_progress.max_count
                || self.executor.is_undo_log_full()
        })
    }

    /// Finalizes the executed blocks up to `granted_height` that are at most `deep_height`, and then as
    /// few as make room for another one.
    fn finalize_blocks(
        &mut self,
        granted_height: u64,
        deep_height: u64,
    ) -> Result<(), ExecutorError> {
        let Acknowledgement { executed_height, durable_height, .. } = self.acknowledged;
        let max_height = self.limit_final_height(granted_height).min(executed_height);
        let mut height = deep_height;
        loop {
            if let Some(block) = self.unconfirmed.remove_confirmed(height.min(max_height)) {
                self.executor.finalize(block)?;
                self.inputs.send(Event::Executed { height: block.height, durable_height });
            }
            match self.unconfirmed.get_base_height() {
                Some(base_height) if base_height < max_height && self.is_full() => {
                    height = base_height + 1
                }
                _ => return Ok(()),
            }
        }
    }

    /// Lowers `granted_height` to the block of the next snapshot.
    fn limit_final_height(&self, granted_height: u64) -> u64 {
        self.export_schedule
            .as_ref()
            .map_or(granted_height, |it| it.next_height().min(granted_height))
    }

    /// Returns whether the last final block is that of a snapshot, so that later ones may now follow.
    fn start_due_export(&mut self) -> Result<bool, ExecutorError> {
        let base_height = self.unconfirmed.get_base_height().unwrap_or(u64::MAX);
        let height = self.acknowledged.executed_height.min(base_height);
        let Some(schedule) = self.export_schedule.as_mut().filter(|it| it.next_height() == height)
        else {
            return Ok(false);
        };
        let reader = &self.context.reader;
        // The next round tries again, after a repair of the header if it needs one.
        let Ok(records) = reader.read_headers(height, 1).inspect_err(|it| reader.report_error(it))
        else {
            return Ok(false);
        };
        let block = BlockId { height, hash: records.get(0).hash };
        let genesis_hash = reader.chain.hash_header(reader.chain.genesis_header());
        schedule.start_export(self.executor, genesis_hash, block).map(|()| true)
    }

    /// Reverts the executor to `fork`, or else finalizes the blocks that `directive` allows. Returns whether
    /// its remaining blocks are on the selected chain.
    fn settle_unconfirmed(
        &mut self,
        fork: Result<Option<BlockId>, LoadError>,
        directive: Directive,
    ) -> Result<bool, ExecutorError> {
        let executed_height = self.acknowledged.executed_height;
        match fork {
            Ok(None) => {
                let granted_height = directive.grant.map_or(0, |grant| grant.height);
                self.finalize_blocks(granted_height, directive.depth_limits.deep_height)?
            }
            Ok(Some(block)) if executed_height == self.feed.taken_height() => {
                self.executor.revert(block)?;
                self.rewind_position(block.height);
            }
            Ok(Some(_)) => return Ok(false),
            Err(error) => {
                self.context.reader.report_error(&error);
                return Ok(false);
            }
        }
        Ok(true)
    }

    fn plan_offer(&self, directive: Directive) -> Offer {
        let (taken_height, base_height) =
            (self.feed.taken_height(), self.unconfirmed.get_base_height());
        let granted_height = directive.grant.map_or(0, |grant| grant.height);
        let granted_height = granted_height.min(directive.depth_limits.trusted_height);
        match directive.unconfirmed_heights {
            Some((first_height, last_height))
                if granted_height.max(first_height - 1) <= taken_height =>
            {
                let max_height = base_height
                    .unwrap_or(taken_height)
                    .saturating_add(self.unconfirmed_progress.max_count);
                Offer { max_height: last_height.min(max_height), is_confirmed: false }
            }
            // A confirmed block follows only final ones.
            _ if base_height.is_some() => Offer { max_height: 0, is_confirmed: false },
            _ => Offer { max_height: self.limit_final_height(granted_height), is_confirmed: true },
        }
    }

    /// Records that the executor has executed the blocks up to `height`, and has none above it.
    fn rewind_position(&mut self, height: u64) {
        self.reset_feed(height);
        self.unconfirmed.truncate(height);
        (self.acknowledged.received_height, self.acknowledged.executed_height) = (height, height);
    }

    /// Returns the height above which the blocks that the executor has, or gets with `offer`, are
    /// not final.
    fn get_max_final_height(&self, offer: Offer) -> u64 {
        let height = if offer.is_confirmed { u64::MAX } else { self.feed.taken_height() };
        self.unconfirmed.get_base_height().unwrap_or(height)
    }

    fn reset_feed(&mut self, taken_height: u64) {
        self.feed = Feed::new(self.context.clone(), taken_height);
    }

    fn handle_load_error(&mut self, error: LoadError, directive: Directive) {
        self.reset_feed(self.feed.taken_height());
        self.context.reader.record_error(&error);
        let link = &self.context.link;
        match error {
            LoadError::Missing { height } | LoadError::CorruptBody { height, .. } => {
                link.interrupt_execution(&self.inputs, Event::BodyLost { height });
            }
            LoadError::CorruptHeader { height } => {
                link.interrupt_execution(&self.inputs, Event::HeaderLost { height });
            }
            LoadError::NoMemory | LoadError::Closed => {
                link.wait_for_change(directive, PIPELINE_POLL_INTERVAL);
            }
            LoadError::Io(error) => {
                self.inputs.send(Input::Fault(error));
                link.wait_for_change(directive, RESTART_DELAY);
            }
        }
    }

    /// Cuts `blocks` below an unsupported one. Returns `false` if unconfirmed ones must be loaded again.
    fn filter_batch(&self, blocks: &mut Vec<Block<'_>>, offer: Offer) -> bool {
        let reader = &*self.context.reader;
        if !offer.is_confirmed && !self.unconfirmed.is_extended_by(reader, blocks).unwrap_or(false)
        {
            return false;
        }
        let Some((index, event)) = find_unsupported_block(&*reader.chain, blocks.iter().copied())
        else {
            return true;
        };
        blocks.truncate(index);
        match (index, offer.is_confirmed) {
            (0, true) => self.context.link.interrupt_execution(&self.inputs, event),
            (0, false) => self.inputs.send(event),
            _ => {}
        }
        index > 0 || offer.is_confirmed
    }

    fn offer_batch(
        &mut self,
        grant: Grant,
        offer: Offer,
        has_ended: impl Fn(Directive) -> bool + Sync,
    ) -> Result<(), ExecutorError> {
        let previous_height = self.feed.taken_height();
        let (reader, max_final_height) = (&*self.context.reader, self.get_max_final_height(offer));
        let (mut blocks, outputs) = self.feed.get_batch(offer.max_height, offer.is_confirmed);
        if !self.filter_batch(&mut blocks, offer) {
            self.reset_feed(previous_height);
            return Ok(());
        }
        let started_at = Instant::now();
        let received_heights = previous_height..=previous_height + blocks.len() as u64;
        let acknowledged = Mutex::new(&mut self.acknowledged);
        let handle_progress = &|current| {
            let mut previous = acknowledged.lock();
            if check_acknowledgement(**previous, current, &received_heights, max_final_height)
                .is_ok()
            {
                report_progress(
                    self.context,
                    &self.inputs,
                    &mut previous,
                    current,
                    max_final_height,
                );
            }
            match has_ended(self.context.link.get_directive()) {
                true => ControlFlow::Break(()),
                false => ControlFlow::Continue(()),
            }
        };
        let checkpoint_height = grant.checkpoint_height;
        let batch = Batch {
            blocks: &blocks,
            outputs: &outputs,
            checkpoint_height,
            is_confirmed: offer.is_confirmed,
            handle_progress,
        };
        let acknowledgement = self.executor.execute_batch(&batch)?;
        check_acknowledgement(
            self.acknowledged,
            acknowledgement,
            &received_heights,
            max_final_height,
        )?;
        let taken_count = acknowledgement.received_height - previous_height;
        let taken_bytes = blocks[..taken_count as usize].iter().map(|block| block.body.len());
        self.context.executed_bytes.fetch_add(taken_bytes.sum::<usize>() as u64, Relaxed);
        if !offer.is_confirmed {
            self.unconfirmed.extend(reader, &blocks[..taken_count as usize]);
        }
        if !blocks.is_empty() {
            self.throughput.record_batch(taken_count, started_at.elapsed());
        }
        self.release_blocks(acknowledgement, grant);
        report_progress(
            self.context,
            &self.inputs,
            &mut self.acknowledged,
            acknowledgement,
            max_final_height,
        );
        Ok(())
    }

    /// Drops the blocks that the executor has taken from the feed and the cache.
    fn release_blocks(&mut self, acknowledgement: Acknowledgement, grant: Grant) {
        let Acknowledgement { received_height, executed_height, .. } = acknowledgement;
        self.feed.advance(received_height, executed_height);
        let staged_count = grant.staged_height.saturating_sub(received_height);
        let is_backlogged = self.throughput.is_backlogged(staged_count);
        self.context.reader.cache.lock().advance(received_height, is_backlogged);
    }

    /// A verdict marks a branch durably, so it counts only for an offered, intact block.
    fn reject(
        &mut self,
        offer: Offer,
        block: BlockId,
        reason: String,
    ) -> Result<(), ExecutorError> {
        let offered = self.feed.get_batch(offer.max_height, offer.is_confirmed).0;
        let (offered_count, max_final_height) =
            (offered.len() as u64, self.get_max_final_height(offer));
        let heights =
            self.acknowledged.executed_height + 1..=self.feed.taken_height() + offered_count;
        if !heights.contains(&block.height) {
            return Err(ExecutorError::Failure(format!(
                "the verdict {reason:?} is for height {}, expected a height in {heights:?}",
                block.height
            )));
        }
        if !offer.is_confirmed {
            self.unconfirmed.extend(&self.context.reader, &offered);
        }
        let (height, durable_height) = (block.height - 1, self.acknowledged.durable_height);
        let is_replaced = self.unconfirmed.contains(block)
            && matches!(is_selected(&self.context.reader, block), Ok(false));
        let is_body_intact = !is_replaced && self.check_offered_block(block, &reason)?;
        self.rewind_position(height);
        self.inputs.send(Event::Executed { height: height.min(max_final_height), durable_height });
        if is_body_intact {
            self.repeated_block = None;
            let event = Event::ExecutionRejected { block, reason };
            self.context.link.interrupt_execution(&self.inputs, event);
        } else if !is_replaced {
            // The next copy comes from the store, and is verified just before it is offered.
            self.repeated_block = Some(block);
            self.context.reader.cache.lock().truncate(height);
        }
        Ok(())
    }

    /// Fails unless `block` is the one that was offered at its height. Returns whether the
    /// executor is known to have got the body that the header commits to.
    fn check_offered_block(&self, block: BlockId, reason: &str) -> Result<bool, ExecutorError> {
        let (reader, height) = (&self.context.reader, block.height);
        let records = reader.read_headers(height, 1).map_err(|error| {
            reader.report_error(&error);
            ExecutorError::Failure(format!("cannot read the rejected header {height}: {error:?}"))
        })?;
        let record = records.get(0);
        if record.hash != block.hash {
            let [actual, expected] =
                [block.hash, record.hash].map(|it| reader.chain.format_hash(&it));
            return Err(ExecutorError::Failure(format!(
                "the verdict {reason:?} is for hash {actual}, expected {expected} at height {height}"
            )));
        }
        let Some(offered) = self.feed.find_block(height) else {
            return Ok(self.repeated_block == Some(block));
        };
        let result = reader.chain.verify_body(height, record.header, offered.body);
        if let Err(error) = &result {
            tracing::error!(height, %error, "a verified body changed in memory; check the host's RAM");
        }
        Ok(result.is_ok())
    }
}

/// Fails unless `current` can follow `previous`.
fn check_acknowledgement(
    previous: Acknowledgement,
    current: Acknowledgement,
    received_heights: &RangeInclusive<u64>,
    max_final_height: u64,
) -> Result<(), ExecutorError> {
    let Acknowledgement { received_height, executed_height, durable_height, .. } = current;
    if durable_height > max_final_height {
        return Err(ExecutorError::Failure(format!(
            "durable_height {durable_height} is above the last final block, {max_final_height}"
        )));
    }
    let is_consistent = received_heights.contains(&received_height)
        && (previous.executed_height..=received_height).contains(&executed_height)
        && durable_height <= executed_height;
    is_consistent.then_some(()).ok_or_else(|| {
        ExecutorError::Failure(format!(
            "{current:?} contradicts the earlier {previous:?} or the last offered height {}",
            received_heights.end()
        ))
    })
}

/// Replaces `reported` with `current`, and tells the coordinator of new heights.
fn report_progress(
    context: &ExecutorContext,
    inputs: &InputSender,
    reported: &mut Acknowledgement,
    current: Acknowledgement,
    max_final_height: u64,
) {
    let Acknowledgement { executed_height: height, durable_height, .. } = current;
    let previous = std::mem::replace(reported, current);
    *context.link.acknowledgement.lock() = current;
    if (height, durable_height) != (previous.executed_height, previous.durable_height) {
        inputs.send(Event::Executed { height: height.min(max_final_height), durable_height });
    }
}
