//! The executor, and the driver's part in feeding it.

use std::ops::Range;
use std::time::Duration;

use chainsync_core::{BlockId, Event, Reservation, round_up_capacity};

use super::driver::{Driver, Outcome};
use crate::check::check_execution;

/// The cache takes no new bodies while the executor needs longer than this for the staged ones.
const MAX_CACHE_WAIT: Duration = Duration::from_secs(1);

/// The executor's state as the checkers need it. It outlives a process.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct ExecutorPosition {
    /// The last block that it accepted.
    pub executed: BlockId,
    /// The last block that it persisted.
    pub durable: BlockId,
    /// The highest `executed` in any run.
    pub max_executed_height: u64,
    /// Its height when it was attached to an empty store, which never gets the bodies below.
    pub attached_height: u64,
}

impl ExecutorPosition {
    pub(crate) fn at_genesis(genesis: BlockId) -> Self {
        Self { executed: genesis, durable: genesis, ..Self::default() }
    }
}

#[derive(Debug)]
struct Work {
    block: BlockId,
    finish_at: Duration,
    /// Present if the body was read back.
    reservation: Option<Reservation>,
}

/// The executor's thread in one process.
#[derive(Debug, Default)]
pub(super) struct ExecutorThread {
    is_running: bool,
    granted_height: u64,
    staged_height: u64,
    last_epoch: u64,
    min_epoch: u64,
    work: Option<Work>,
    persist_at: Option<Duration>,
    /// The executed and durable heights that the coordinator knows.
    reported: (u64, u64),
    needs_memory: bool,
}

impl ExecutorThread {
    pub(super) fn grant(&mut self, height: u64, staged_height: u64, epoch: u64) {
        (self.staged_height, self.last_epoch) = (staged_height, epoch);
        if self.is_running && epoch >= self.min_epoch {
            self.granted_height = height;
        }
    }

    pub(super) fn next_deadline(&self) -> Duration {
        let retry_at = self.needs_memory.then_some(Duration::ZERO);
        let deadlines = [self.work.as_ref().map(|work| work.finish_at), self.persist_at, retry_at];
        deadlines.into_iter().flatten().min().unwrap_or(Duration::MAX)
    }

    pub(super) fn count_reserved_bytes(&self) -> usize {
        self.work.iter().flat_map(|work| &work.reservation).map(Reservation::bytes).sum()
    }
}

impl Driver<'_> {
    /// Starts the executor from its durable position, or stops it.
    pub(super) fn set_executor_running(&mut self, is_running: bool) -> Outcome {
        let position = &mut self.machine.position;
        position.executed = position.durable;
        let BlockId { height, .. } = position.durable;
        let reported = (height, height);
        self.process.executor = ExecutorThread { is_running, reported, ..Default::default() };
        self.process.cache.advance(height, false);
        let event = match is_running {
            true => Event::ExecutorReady { position: position.durable },
            false => Event::ExecutorFailed { reason: "injected failure".into() },
        };
        self.emit(event)
    }

    pub(super) fn check_bodies(&mut self, mut heights: Range<u64>) -> Outcome {
        let store = self.process.coordinator.storage();
        let find_loss = |height| Some((height, store.read_body(height).err()?));
        if let Some((height, loss)) = heights.clone().find_map(find_loss) {
            heights.end = height;
            self.emit(loss.into())?;
        }
        self.emit(Event::BodiesChecked { heights })
    }

    /// Finishes the blocks that are due, and starts the next.
    pub(super) fn run_executor(&mut self) -> Outcome {
        let mut start = self.now;
        loop {
            let thread = &mut self.process.executor;
            if let Some(work) = thread.work.take_if(|work| work.finish_at <= self.now) {
                start = work.finish_at;
                self.finish_block(work.block)?;
            }
            if self.process.executor.work.is_some() || !self.start_block(start)? {
                break;
            }
        }
        let (thread, position) = (&mut self.process.executor, &mut self.machine.position);
        if position.executed != position.durable {
            let persist_at = self.now + self.machine.settings.persist_interval;
            if *thread.persist_at.get_or_insert(persist_at) <= self.now {
                (position.durable, thread.persist_at) = (position.executed, None);
            }
        }
        let (height, durable_height) = (position.executed.height, position.durable.height);
        if std::mem::replace(&mut thread.reported, (height, durable_height)) != thread.reported {
            self.emit(Event::Executed { height, durable_height })?;
        }
        Ok(())
    }

    fn finish_block(&mut self, block: BlockId) -> Outcome {
        let is_false_verdict = std::mem::take(&mut self.machine.rejects_next_block);
        if is_false_verdict || !self.environment.oracle[&block.hash].is_executable {
            let thread = &mut self.process.executor;
            (thread.granted_height, thread.min_epoch) = (0, thread.last_epoch + 1);
            let ExecutorPosition { executed, durable, .. } = self.machine.position;
            self.emit(Event::Executed { height: executed.height, durable_height: durable.height })?;
            return self.emit(Event::ExecutionRejected { block, reason: "invalid payment".into() });
        }
        let position = &mut self.machine.position;
        position.executed = block;
        position.max_executed_height = position.max_executed_height.max(block.height);
        Ok(())
    }

    /// Returns whether the executor got a block.
    fn start_block(&mut self, start: Duration) -> Outcome<bool> {
        let (process, position) = (&mut *self.process, self.machine.position.executed);
        let (height, rate) = (position.height + 1, self.machine.settings.execution_rate);
        process.executor.needs_memory = false;
        if height > process.executor.granted_height || rate == 0.0 {
            process.cache.advance(position.height, false);
            return Ok(false);
        }
        let (block, reservation) = if let Some(block) = process.cache.find_block(height) {
            (block, None)
        } else {
            let (block, length) = match process.coordinator.storage().read_body(height) {
                Ok(body) => body,
                Err(loss) => {
                    process.executor.granted_height = 0;
                    return self.emit(loss.into()).map(|()| false);
                }
            };
            let capacity = round_up_capacity(length);
            process.cache.evict_runs(&process.budget, capacity);
            let Some(reservation) = process.budget.try_reserve(capacity, 0) else {
                process.executor.needs_memory = true;
                return Ok(false);
            };
            (block, Some(reservation))
        };
        let oracle = &self.environment.oracle;
        check_execution(oracle, process.coordinator.storage(), position, block)?;
        let length = oracle[&block.hash].body_length;
        let duration = Duration::from_secs_f64(f64::from(length) / rate);
        let backlog =
            duration.mul_f64(process.executor.staged_height.saturating_sub(height) as f64);
        process.cache.advance(position.height, backlog > MAX_CACHE_WAIT);
        let mut finish_at = start + duration;
        if reservation.is_some() {
            self.machine.read_back_bytes += u64::from(length);
            // The daemon reads ahead, so reads and writes each get half of the disk.
            let stream_count = if self.process.writes.is_empty() { 1 } else { 2 };
            let read_time = stream_count * self.occupy_disk(length as usize);
            finish_at = finish_at.max(start + read_time);
        }
        self.process.executor.work = Some(Work { block, finish_at, reservation });
        Ok(true)
    }
}
