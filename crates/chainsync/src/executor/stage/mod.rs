//! Runs a [`Preparer`], and hides its type from the rest of the node.

mod queue;

use std::any::Any;
use std::ops::RangeInclusive;
use std::sync::{Arc, Weak};
use std::{fmt, io};

use chainsync_core::{Memory, MemoryClass, Reservation};
use rayon::prelude::*;

use self::queue::{Queue, TaskQueue};
use super::{Acknowledgement, Batch, Block, BlockPart, Executor, ExecutorError, Preparer};
use crate::bodies::Bodies;
use crate::input::InputSender;
use crate::system::count_cores;
use crate::worker_pool::{lower_thread_priority, spawn_thread};

/// The outputs for consecutive blocks.
#[derive(Debug)]
pub(crate) struct Outputs {
    first_height: u64,
    /// The index in `values` of each block's first part, and then their length.
    offsets: Vec<usize>,
    /// A `Vec` of [`Preparer::Output`].
    values: Box<dyn Any + Send + Sync>,
    /// Declared last, so that it is dropped after the memory that it covers.
    _reservation: Option<Reservation>,
}

impl Outputs {
    /// Returns the outputs of the block at `height`, unless they have another type.
    pub(super) fn get<T: 'static>(&self, height: u64) -> Option<&[T]> {
        let index = (height - self.first_height) as usize;
        Some(&self.values.downcast_ref::<Vec<T>>()?[self.offsets[index]..self.offsets[index + 1]])
    }
}

/// Blocks to prepare on the stage's threads.
pub(super) struct Task {
    /// Tasks run in ascending order of this number, which is unique.
    pub(super) sequence_number: u64,
    pub(super) bodies: Arc<Bodies>,
    pub(super) heights: RangeInclusive<u64>,
    pub(super) checkpoint_height: u64,
    /// Covers [`ParallelStage::compute_output_bytes`] of each block.
    pub(super) reservation: Reservation,
    /// The task is cancelled once this has no strong reference.
    pub(super) owner: Weak<()>,
    pub(super) handle_outputs: Box<dyn FnOnce(Arc<Bodies>, Outputs) + Send>,
}

/// The operations of a [`Preparer`] that do not name its output type.
trait ErasedPreparer: Send + Sync {
    fn is_cheap(&self) -> bool;
    fn compute_output_bytes(&self, body_length: usize) -> usize;
    fn prepare_blocks(&self, blocks: &[Block<'_>], job_count: usize) -> Outputs;
    fn create_queue(self: Arc<Self>) -> Arc<dyn TaskQueue>;
}

impl<P: Preparer> ErasedPreparer for P {
    fn is_cheap(&self) -> bool {
        Preparer::is_cheap(self)
    }

    fn compute_output_bytes(&self, body_length: usize) -> usize {
        // The values exist twice while those of several jobs are concatenated, and the queue has
        // the index of each part, in a buffer that is at least half full.
        let part_bytes = 2 * (size_of::<Option<P::Output>>() + size_of::<usize>());
        (self.count_parts(body_length).max(1).saturating_mul(part_bytes))
            .saturating_add(size_of::<usize>())
            .saturating_add(self.estimate_heap_bytes(body_length))
    }

    fn prepare_blocks(&self, blocks: &[Block<'_>], job_count: usize) -> Outputs {
        let offsets = compute_offsets(self, blocks.iter().copied());
        let parts = blocks.iter().zip(offsets.windows(2)).flat_map(|(&block, bounds)| {
            let count = bounds[1] - bounds[0];
            (0..count).map(move |index| BlockPart { block, index, count, is_checkpointed: false })
        });
        let parts: Vec<_> = parts.collect();
        let values = Box::new(if job_count > 1 {
            let jobs = parts.par_chunks(parts.len().div_ceil(job_count).max(1));
            jobs.flat_map_iter(|parts| prepare_parts(self, parts)).collect()
        } else {
            prepare_parts(self, &parts)
        });
        let first_height = blocks.first().map_or(0, |block| block.height);
        Outputs { first_height, offsets, values, _reservation: None }
    }

    fn create_queue(self: Arc<Self>) -> Arc<dyn TaskQueue> {
        Arc::new(Queue::new(self))
    }
}

/// Returns [`Outputs::offsets`] for `blocks`.
fn compute_offsets<'a>(
    preparer: &impl Preparer,
    blocks: impl Iterator<Item = Block<'a>>,
) -> Vec<usize> {
    let mut end = 0;
    let ends = blocks.map(|block| {
        end += preparer.count_parts(block.body.len()).max(1);
        end
    });
    std::iter::once(0).chain(ends).collect()
}

fn prepare_parts<P: Preparer>(preparer: &P, parts: &[BlockPart<'_>]) -> Vec<P::Output> {
    let values = if parts.is_empty() { Vec::new() } else { preparer.prepare(parts) };
    assert_eq!(values.len(), parts.len(), "Preparer::prepare must return one output per part");
    values
}

/// A [`Preparer`] of any type. Clones refer to the same one.
#[derive(Clone)]
pub struct ParallelStage(Arc<dyn ErasedPreparer>);

impl ParallelStage {
    /// Creates the stage that runs `preparer`.
    pub fn new(preparer: impl Preparer) -> Self {
        Self(Arc::new(preparer))
    }

    /// Prepares `blocks` on this thread, and passes them to [`Executor::execute_batch`]. An
    /// executor with a parallel stage implements [`Executor::execute`] with this call.
    pub fn execute_inline(
        self,
        executor: &mut dyn Executor,
        blocks: &[Block<'_>],
    ) -> Result<Acknowledgement, ExecutorError> {
        self.prepare_inline(blocks, 1).execute(executor, true)
    }

    /// Prepares `blocks` without a node, such as in a test of an executor. With a `job_count` above
    /// 1, their parts are divided into that many jobs on rayon's global pool.
    pub fn prepare_inline<'a>(
        &self,
        blocks: &'a [Block<'a>],
        job_count: usize,
    ) -> PreparedBlocks<'a> {
        PreparedBlocks { blocks, outputs: self.0.prepare_blocks(blocks, job_count) }
    }

    pub(super) fn is_cheap(&self) -> bool {
        self.0.is_cheap()
    }

    /// Returns the memory to reserve for the outputs of one block.
    pub(super) fn compute_output_bytes(&self, body_length: usize) -> usize {
        self.0.compute_output_bytes(body_length)
    }

    /// Prepares `bodies` on this thread, if that is cheap and `memory` has room for the outputs.
    pub(crate) fn prepare_if_cheap(&self, bodies: &Bodies, memory: &Memory) -> Option<Outputs> {
        if !self.is_cheap() {
            return None;
        }
        let sizes = bodies.ranges.iter().map(|range| self.compute_output_bytes(range.len()));
        let bytes = sizes.fold(0, usize::saturating_add);
        let reservation = memory.try_reserve(MemoryClass::Auxiliary, bytes)?;
        Some(self.prepare_bodies(bodies, reservation))
    }

    /// Prepares `bodies` on this thread.
    pub(super) fn prepare_bodies(&self, bodies: &Bodies, reservation: Reservation) -> Outputs {
        let heights = bodies.first_height..=bodies.last_height();
        let blocks: Vec<_> = heights.map(|height| bodies.get_block(height)).collect();
        Outputs { _reservation: Some(reservation), ..self.0.prepare_blocks(&blocks, 1) }
    }
}

impl fmt::Debug for ParallelStage {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_struct("ParallelStage").finish_non_exhaustive()
    }
}

/// The result of [`ParallelStage::prepare_inline`].
#[derive(Debug)]
pub struct PreparedBlocks<'a> {
    blocks: &'a [Block<'a>],
    outputs: Outputs,
}

impl PreparedBlocks<'_> {
    /// Passes the blocks to [`Executor::execute_batch`], with that [`Batch::is_confirmed`].
    pub fn execute(
        &self,
        executor: &mut dyn Executor,
        is_confirmed: bool,
    ) -> Result<Acknowledgement, ExecutorError> {
        let outputs = &vec![&self.outputs; self.blocks.len()];
        executor.execute_batch(&Batch { outputs, is_confirmed, ..Batch::new(self.blocks) })
    }
}

/// One thread per core that runs a stage's tasks. The threads end when the pool is dropped.
pub(super) struct StagePool {
    pub(super) stage: ParallelStage,
    queue: Arc<dyn TaskQueue>,
}

impl StagePool {
    pub(super) fn start(stage: ParallelStage, inputs: &InputSender) -> io::Result<Self> {
        // A cheap stage gets only the runs whose outputs found no memory at verification.
        let thread_count = if stage.is_cheap() { 1 } else { count_cores() };
        let pool = Self { queue: stage.0.clone().create_queue(), stage };
        for index in 0..thread_count {
            let queue = pool.queue.clone();
            spawn_thread("preparer", inputs.clone(), move || {
                // Full cores must delay no socket read, timer or ordered execution. One thread keeps
                // its priority, so that serving cannot take every core from the next commit.
                if index > 0 {
                    lower_thread_priority();
                }
                queue.run_worker();
            })?;
        }
        Ok(pool)
    }

    pub(super) fn submit(&self, task: Task) {
        self.queue.submit(task);
    }
}

impl Drop for StagePool {
    fn drop(&mut self) {
        self.queue.close();
    }
}

impl fmt::Debug for StagePool {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_struct("StagePool").finish_non_exhaustive()
    }
}
