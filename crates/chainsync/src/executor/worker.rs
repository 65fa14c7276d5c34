//! The thread that calls the executor.

use std::ops::{ControlFlow, RangeInclusive};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use chainsync_core::{BlockId, Event};
use chainsync_store::Genesis;
use parking_lot::Mutex;

use super::context::ExecutorContext;
use super::feed::Feed;
use super::link::{Directive, Grant};
use super::slot::FeedError;
use super::{Acknowledgement, Batch, Executor, ExecutorError, ExecutorHost};
use crate::bodies::find_unsupported_block;
use crate::input::{Input, InputSender};
use crate::reader::LoadError;

const IDLE_POLL_INTERVAL: Duration = Duration::from_millis(100);
const PIPELINE_POLL_INTERVAL: Duration = Duration::from_millis(1);
const RESTART_DELAY: Duration = Duration::from_millis(250);
const RATE_WINDOW: Duration = Duration::from_millis(500);
/// New bodies are not cached while the executor needs longer than this for the staged ones.
const MAX_CACHE_WAIT: Duration = Duration::from_secs(1);

/// Runs `executor` until the node stops.
pub(crate) fn run_executor(context: &Arc<ExecutorContext>, mut executor: Box<dyn Executor>) {
    // After a failure the state may hold part of a block, which only `start` discards.
    let mut is_started = false;
    let link = &context.link;
    let mut last_failure = None;
    let host = ExecutorHost { is_abandoned: link.is_abandoned.clone(), ..ExecutorHost::default() };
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
            link.wait_for_change(Directive { grant: None, ..directive }, RESTART_DELAY);
        }
    }
    if !link.is_abandoned.load(Relaxed)
        && let Err(error) = executor.stop()
    {
        tracing::warn!(reason = error.to_string(), "the executor did not stop cleanly");
    }
}

/// Measures how fast the executor takes blocks while it has any.
#[derive(Debug, Default)]
struct Throughput {
    blocks_per_second: Option<f64>,
    busy_time: Duration,
    block_count: u64,
}

impl Throughput {
    fn record_batch(&mut self, block_count: u64, busy_time: Duration) {
        self.block_count += block_count;
        self.busy_time += busy_time;
        if self.busy_time >= RATE_WINDOW {
            let blocks_per_second = Some(self.block_count as f64 / self.busy_time.as_secs_f64());
            *self = Self { blocks_per_second, ..Self::default() };
        }
    }

    fn is_backlogged(&self, staged_count: u64) -> bool {
        let limit = self.blocks_per_second.map(|rate| rate * MAX_CACHE_WAIT.as_secs_f64());
        limit.is_some_and(|limit| staged_count as f64 > limit)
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
    epoch: Option<u64>,
    throughput: Throughput,
    /// The block that is offered a second time, because its first copy could not be verified.
    repeated_block: Option<BlockId>,
}

impl<'a> Attachment<'a> {
    fn start(
        context: &'a Arc<ExecutorContext>,
        executor: &'a mut dyn Executor,
        inputs: InputSender,
    ) -> Result<Self, ExecutorError> {
        let genesis = || Genesis::from_chain(&*context.reader.chain).to_block_id();
        let position = executor.start()?.unwrap_or_else(genesis);
        if position.height == u64::MAX {
            return Err(ExecutorError::Failure(
                "its position has the invalid height 2^64 - 1".into(),
            ));
        }
        // The status shows the position once the first batch has returned its digest.
        let acknowledged = Acknowledgement::durable_at(position.height);
        context.reader.cache.lock().advance(position.height, false);
        context.link.interrupt_execution(&inputs, Event::ExecutorReady { position });
        let feed = Feed::new(context.clone(), position.height);
        let throughput = Throughput::default();
        Ok(Self {
            context,
            executor,
            inputs,
            feed,
            acknowledged,
            epoch: None,
            throughput,
            repeated_block: None,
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
            if let Some(grant) = directive.grant
                && self.epoch.replace(grant.epoch) != Some(grant.epoch)
            {
                self.reset_feed(self.feed.taken_height());
            }
            let grant = directive.grant.unwrap_or_default();
            let result = self.feed.fill(grant, 10 * PIPELINE_POLL_INTERVAL);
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
            match self.offer_batch(grant, has_ended) {
                Err(ExecutorError::InvalidBlock { block, reason }) => self.reject(block, reason)?,
                result => result?,
            }
            if self.feed.taken_height() >= grant.height {
                let is_idle = self.acknowledged.executed_height == self.feed.taken_height();
                let timeout = if is_idle { IDLE_POLL_INTERVAL } else { PIPELINE_POLL_INTERVAL };
                self.context.link.wait_for_change(directive, timeout);
            }
        }
    }

    fn reset_feed(&mut self, taken_height: u64) {
        self.feed = Feed::new(self.context.clone(), taken_height);
    }

    fn handle_load_error(&mut self, error: LoadError, directive: Directive) {
        self.reset_feed(self.feed.taken_height());
        self.context.reader.record_error(&error);
        let link = &self.context.link;
        match error {
            LoadError::Missing { height } | LoadError::CorruptBody { height } => {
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

    fn offer_batch(
        &mut self,
        grant: Grant,
        has_ended: impl Fn(Directive) -> bool + Sync,
    ) -> Result<(), ExecutorError> {
        let previous_height = self.feed.taken_height();
        let (mut blocks, outputs) = self.feed.get_batch(grant.height);
        if let Some((index, event)) =
            find_unsupported_block(&*self.context.reader.chain, blocks.iter().copied())
        {
            blocks.truncate(index);
            if index == 0 {
                self.context.link.interrupt_execution(&self.inputs, event);
            }
        }
        let started_at = Instant::now();
        let received_heights = previous_height..=previous_height + blocks.len() as u64;
        let acknowledged = Mutex::new(&mut self.acknowledged);
        let handle_progress = &|current| {
            let mut previous = acknowledged.lock();
            if check_acknowledgement(**previous, current, &received_heights).is_ok() {
                report_progress(self.context, &self.inputs, &mut previous, current);
            }
            match has_ended(self.context.link.get_directive()) {
                true => ControlFlow::Break(()),
                false => ControlFlow::Continue(()),
            }
        };
        let checkpoint_height = grant.checkpoint_height;
        let batch =
            Batch { blocks: &blocks, outputs: &outputs, checkpoint_height, handle_progress };
        let acknowledgement = self.executor.execute_batch(&batch)?;
        check_acknowledgement(self.acknowledged, acknowledgement, &received_heights)?;
        let Acknowledgement { received_height, executed_height, .. } = acknowledgement;
        let taken_count = received_height - previous_height;
        let taken_bytes = blocks[..taken_count as usize].iter().map(|block| block.body.len());
        self.context.executed_bytes.fetch_add(taken_bytes.sum::<usize>() as u64, Relaxed);
        if !blocks.is_empty() {
            self.throughput.record_batch(taken_count, started_at.elapsed());
        }
        self.feed.advance(received_height, executed_height);
        let staged_count = grant.staged_height.saturating_sub(received_height);
        let is_backlogged = self.throughput.is_backlogged(staged_count);
        self.context.reader.cache.lock().advance(received_height, is_backlogged);
        report_progress(self.context, &self.inputs, &mut self.acknowledged, acknowledgement);
        Ok(())
    }

    /// A verdict marks a branch durably, so it counts only for an offered, intact block.
    fn reject(&mut self, block: BlockId, reason: String) -> Result<(), ExecutorError> {
        let offered_count = self.feed.get_batch(u64::MAX).0.len() as u64;
        let heights =
            self.acknowledged.executed_height + 1..=self.feed.taken_height() + offered_count;
        if !heights.contains(&block.height) {
            return Err(ExecutorError::Failure(format!(
                "the verdict {reason:?} is for height {}, expected a height in {heights:?}",
                block.height
            )));
        }
        let is_body_intact = self.check_offered_block(block, &reason)?;
        self.reset_feed(block.height - 1);
        let (height, durable_height) = (block.height - 1, self.acknowledged.durable_height);
        (self.acknowledged.received_height, self.acknowledged.executed_height) = (height, height);
        self.inputs.send(Event::Executed { height, durable_height });
        if is_body_intact {
            self.repeated_block = None;
            let event = Event::ExecutionRejected { block, reason };
            self.context.link.interrupt_execution(&self.inputs, event);
        } else {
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
) -> Result<(), ExecutorError> {
    let Acknowledgement { received_height, executed_height, durable_height, .. } = current;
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
) {
    let Acknowledgement { executed_height: height, durable_height, .. } = current;
    let previous = std::mem::replace(reported, current);
    *context.link.acknowledgement.lock() = current;
    if (height, durable_height) != (previous.executed_height, previous.durable_height) {
        inputs.send(Event::Executed { height, durable_height });
    }
}
