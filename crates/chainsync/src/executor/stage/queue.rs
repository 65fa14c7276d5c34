//! Cuts the waiting tasks into jobs: a few parts of a large block, or many small blocks.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::{Arc, Weak};

use parking_lot::{Condvar, Mutex};

use super::{Outputs, Task, compute_offsets, prepare_parts};
use crate::bodies::Bodies;
use crate::{BlockPart, Preparer};

/// Bounds the list of parts of a job, which no reservation covers, to about 100 kB.
const MAX_JOB_PART_COUNT: usize = 1024;

/// A [`Queue`] for any preparer.
pub(super) trait TaskQueue: Send + Sync {
    fn submit(&self, task: Task);
    /// Runs jobs until the queue is closed.
    fn run_worker(&self);
    fn close(&self);
}

/// The outputs of a task so far.
struct Progress<T> {
    /// By the index of their first part.
    chunks: BTreeMap<usize, Vec<T>>,
    part_count: usize,
    /// Declared last, so that its reservation outlives `chunks`.
    task: Option<Task>,
}

/// A task, shared by the jobs that work on it. Its parts are numbered across its blocks.
struct SharedTask<T> {
    bodies: Arc<Bodies>,
    first_height: u64,
    checkpoint_height: u64,
    offsets: Vec<usize>,
    owner: Weak<()>,
    progress: Mutex<Progress<T>>,
}

impl<T: Send + Sync + 'static> SharedTask<T> {
    fn part_count(&self) -> usize {
        self.offsets[self.offsets.len() - 1]
    }

    fn get_part(&self, part_index: usize) -> BlockPart<'_> {
        let block_index = self.offsets.partition_point(|offset| *offset <= part_index) - 1;
        let (height, offset) = (self.first_height + block_index as u64, self.offsets[block_index]);
        BlockPart {
            block: self.bodies.get_block(height),
            index: part_index - offset,
            count: self.offsets[block_index + 1] - offset,
            is_checkpointed: height <= self.checkpoint_height,
        }
    }

    /// Records the outputs of the parts from `first_index`, and ends the task with the last ones.
    fn insert_outputs(&self, first_index: usize, values: Vec<T>) {
        let mut progress = self.progress.lock();
        progress.part_count += values.len();
        progress.chunks.insert(first_index, values);
        if progress.part_count == self.part_count()
            && let Some(task) = progress.task.take()
        {
            let mut values = Vec::with_capacity(self.part_count());
            values.extend(std::mem::take(&mut progress.chunks).into_values().flatten());
            let outputs = Outputs {
                first_height: self.first_height,
                offsets: self.offsets.clone(),
                values: Box::new(values),
                _reservation: Some(task.reservation),
            };
            (task.handle_outputs)(task.bodies, outputs);
        }
    }
}

/// Some parts of one task.
type TaskSlice<T> = (Arc<SharedTask<T>>, Range<usize>);

struct State<T> {
    /// The parts that no job has taken, by [`Task::sequence_number`].
    waiting: BTreeMap<u64, TaskSlice<T>>,
    is_closed: bool,
}

impl<T: Send + Sync + 'static> State<T> {
    /// Removes the first parts, until they cover `job_length` body bytes.
    fn take_job(&mut self, job_length: usize) -> Vec<TaskSlice<T>> {
        let (mut job, mut length, mut part_count) = (Vec::new(), 0, 0);
        while let Some(mut entry) = self.waiting.first_entry() {
            let (task, remaining) = entry.get_mut();
            if task.owner.strong_count() > 0 {
                let start = remaining.start;
                while length < job_length
                    && part_count < MAX_JOB_PART_COUNT
                    && let Some(index) = remaining.next()
                {
                    let part = task.get_part(index);
                    length += part.block.body.len().div_ceil(part.count);
                    part_count += 1;
                }
                if remaining.start > start {
                    job.push((task.clone(), start..remaining.start));
                }
                if remaining.start < remaining.end {
                    break;
                }
            }
            entry.remove();
        }
        job
    }
}

pub(super) struct Queue<P: Preparer> {
    preparer: Arc<P>,
    state: Mutex<State<P::Output>>,
    changed: Condvar,
}

impl<P: Preparer> Queue<P> {
    pub(super) fn new(preparer: Arc<P>) -> Self {
        let state = State { waiting: BTreeMap::new(), is_closed: false };
        Self { preparer, state: state.into(), changed: Condvar::new() }
    }

    /// Returns `None` once the queue is closed.
    fn wait_for_job(&self) -> Option<Vec<TaskSlice<P::Output>>> {
        let job_length = self.preparer.job_length().max(1);
        let mut state = self.state.lock();
        self.changed.wait_while(&mut state, |state| state.waiting.is_empty() && !state.is_closed);
        let job = (!state.is_closed).then(|| state.take_job(job_length));
        if !state.waiting.is_empty() {
            self.changed.notify_one();
        }
        job
    }
}

impl<P: Preparer> TaskQueue for Queue<P> {
    fn submit(&self, task: Task) {
        let blocks = task.heights.clone().map(|height| task.bodies.get_block(height));
        let sequence_number = task.sequence_number;
        let task = SharedTask {
            offsets: compute_offsets(&*self.preparer, blocks),
            bodies: task.bodies.clone(),
            first_height: *task.heights.start(),
            checkpoint_height: task.checkpoint_height,
            owner: task.owner.clone(),
            progress: Progress { chunks: BTreeMap::new(), part_count: 0, task: Some(task) }.into(),
        };
        let indices = 0..task.part_count();
        self.state.lock().waiting.insert(sequence_number, (Arc::new(task), indices));
        self.changed.notify_one();
    }

    fn run_worker(&self) {
        while let Some(job) = self.wait_for_job() {
            let parts = job
                .iter()
                .flat_map(|(task, indices)| indices.clone().map(|index| task.get_part(index)));
            let mut values = prepare_parts(&*self.preparer, &parts.collect::<Vec<_>>()).into_iter();
            for (task, indices) in job {
                task.insert_outputs(indices.start, values.by_ref().take(indices.len()).collect());
            }
        }
    }

    fn close(&self) {
        self.state.lock().is_closed = true;
        self.changed.notify_all();
    }
}
