//! Cuts the waiting tasks into jobs: a few parts of a large block, many small blocks, or one
//! partition of several blocks.

use std::collections::{BTreeMap, VecDeque};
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
    /// One for each part.
    values: Vec<Option<T>>,
    prepared_count: usize,
    /// Declared last, so that its reservation outlives `values`.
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

    /// Records outputs by their part index, and ends the task with the last ones.
    fn insert_outputs(&self, values: impl Iterator<Item = (usize, T)>) {
        let mut progress = self.progress.lock();
        for (part_index, value) in values {
            progress.values[part_index] = Some(value);
            progress.prepared_count += 1;
        }
        if progress.prepared_count == self.part_count()
            && let Some(task) = progress.task.take()
        {
            let mut values = Vec::with_capacity(self.part_count());
            values.extend(std::mem::take(&mut progress.values).into_iter().flatten());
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

/// A task, and the ascending indexes of some of its parts.
type TaskSlice<T> = (Arc<SharedTask<T>>, VecDeque<usize>);

struct State<T> {
    /// For each partition, the parts that no job has taken, by [`Task::sequence_number`]. No slice
    /// is empty.
    partitions: Vec<BTreeMap<u64, TaskSlice<T>>>,
    is_closed: bool,
}

impl<T: Send + Sync + 'static> State<T> {
    /// Returns the partition of the first waiting part.
    fn find_first_partition(&self) -> Option<usize> {
        let first_parts = self.partitions.iter().enumerate().filter_map(|(partition, waiting)| {
            let (sequence_number, (_, indexes)) = waiting.first_key_value()?;
            Some((sequence_number, indexes[0], partition))
        });
        first_parts.min().map(|(.., partition)| partition)
    }

    /// Removes the first part and those after it in its partition, and so on with other partitions,
    /// until they cover `job_length` body bytes.
    fn take_job(&mut self, job_length: usize) -> Vec<TaskSlice<T>> {
        let (mut job, mut length, mut part_count) = (Vec::new(), 0, 0);
        while let Some(partition) = self.find_first_partition() {
            while let Some(mut entry) = self.partitions[partition].first_entry() {
                let (task, remaining) = entry.get_mut();
                if task.owner.strong_count() > 0 {
                    let mut indexes = VecDeque::new();
                    while length < job_length
                        && part_count < MAX_JOB_PART_COUNT
                        && let Some(index) = remaining.pop_front()
                    {
                        let part = task.get_part(index);
                        length += part.block.body.len().div_ceil(part.count);
                        part_count += 1;
                        indexes.push_back(index);
                    }
                    if !indexes.is_empty() {
                        job.push((task.clone(), indexes));
                    }
                    if !remaining.is_empty() {
                        return job;
                    }
                }
                entry.remove();
            }
        }
        job
    }

    fn is_empty(&self) -> bool {
        self.partitions.iter().all(BTreeMap::is_empty)
    }
}

pub(super) struct Queue<P: Preparer> {
    preparer: Arc<P>,
    partition_count: usize,
    state: Mutex<State<P::Output>>,
    changed: Condvar,
}

impl<P: Preparer> Queue<P> {
    pub(super) fn new(preparer: Arc<P>) -> Self {
        let partition_count = preparer.count_partitions().max(1);
        let state = State { partitions: vec![BTreeMap::new(); partition_count], is_closed: false };
        Self { preparer, partition_count, state: state.into(), changed: Condvar::new() }
    }

    /// Returns `None` once the queue is closed.
    fn wait_for_job(&self) -> Option<Vec<TaskSlice<P::Output>>> {
        let job_length = self.preparer.job_length().max(1);
        let mut state = self.state.lock();
        self.changed.wait_while(&mut state, |state| state.is_empty() && !state.is_closed);
        let job = (!state.is_closed).then(|| state.take_job(job_length));
        if !state.is_empty() {
            self.changed.notify_one();
        }
        job
    }
}

impl<P: Preparer> TaskQueue for Queue<P> {
    fn submit(&self, task: Task) {
        let blocks = task.heights.clone().map(|height| task.bodies.get_block(height));
        let sequence_number = task.sequence_number;
        let offsets = compute_offsets(&*self.preparer, blocks);
        let (mut partitions, mut values) =
            (vec![VecDeque::new(); self.partition_count], Vec::new());
        for bounds in offsets.windows(2) {
            for (index_in_block, part_index) in (bounds[0]..bounds[1]).enumerate() {
                partitions[index_in_block % self.partition_count].push_back(part_index);
            }
        }
        values.resize_with(offsets[offsets.len() - 1], || None);
        let task = Arc::new(SharedTask {
            offsets,
            bodies: task.bodies.clone(),
            first_height: *task.heights.start(),
            checkpoint_height: task.checkpoint_height,
            owner: task.owner.clone(),
            progress: Progress { values, prepared_count: 0, task: Some(task) }.into(),
        });
        for (waiting, indexes) in self.state.lock().partitions.iter_mut().zip(partitions) {
            if !indexes.is_empty() {
                waiting.insert(sequence_number, (task.clone(), indexes));
            }
        }
        self.changed.notify_one();
    }

    fn run_worker(&self) {
        while let Some(job) = self.wait_for_job() {
            let parts = job
                .iter()
                .flat_map(|(task, indexes)| indexes.iter().map(|index| task.get_part(*index)));
            let mut values = prepare_parts(&*self.preparer, &parts.collect::<Vec<_>>()).into_iter();
            for (task, indexes) in job {
                task.insert_outputs(indexes.into_iter().zip(&mut values));
            }
        }
    }

    fn close(&self) {
        self.state.lock().is_closed = true;
        self.changed.notify_all();
    }
}
