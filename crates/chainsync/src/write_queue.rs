//! Verified runs that wait for the disk. A writer thread takes several of them per system call.

use std::collections::{HashMap, VecDeque};
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};
use std::thread::{self, ThreadId};
use std::time::{Duration, Instant};

use chainsync_core::Run;
use chainsync_store::{ALIGNMENT, BodyChecksum, RunData, RunEntries, Store};
use parking_lot::Mutex;

use crate::bodies::Bodies;
use crate::coalescing::Coalescing;
use crate::input::{Input, InputSender};
use crate::store_slot::StoreSlot;
use crate::worker_pool::WorkerPool;

/// Most bytes of one write, unless a single run is longer. See `journal/cpu-cost.md`.
const MAX_BATCH_BYTES: usize = 8 << 20;
/// On a slow disk, writes shrink to this length or to [`TARGET_WRITE_TIME`], because a commit waits
/// for those in progress.
const MIN_BATCH_BYTES: usize = 1 << 20;
const TARGET_WRITE_TIME: Duration = Duration::from_millis(500);
/// Low enough that the run which reaches it usually fits the same write.
const MAX_DEFERRED_BYTES: usize = 6 << 20;
/// Bounds the cost of [`WriteQueue::has_backlog`] when the runs are short.
const MAX_BACKLOG_SCAN_COUNT: usize = 256;

/// A pruned node lowers its staging quota no further, so that a disk that is too small shows as full.
const MIN_STAGING_QUOTA: u64 = 128 << 20;

/// Returns the staging quota of a pruned node. The quota is granted in height order, so distant bodies
/// never take the space of the next one, without which nothing is pruned.
pub(crate) fn fit_staging_quota(configured_bytes: u64, store: &Store) -> u64 {
    configured_bytes.min(store.get_usable_bytes().max(MIN_STAGING_QUOTA))
}

/// A verified run, whose bodies are the first `length` bytes of their buffer.
#[derive(Debug)]
pub(crate) struct PendingWrite {
    pub(crate) inputs: InputSender,
    pub(crate) run: Run,
    pub(crate) length: usize,
    pub(crate) bodies: Bodies,
    /// Empty unless the node is an archive that serves peers.
    pub(crate) checksums: Vec<BodyChecksum>,
}

/// Writes verified runs on its own threads.
#[derive(Debug)]
pub(crate) struct Writer {
    queue: WriteQueue,
    store: StoreSlot,
    workers: WorkerPool,
    executor_readers: Arc<WorkerPool>,
    coalescing: Arc<Coalescing>,
    /// Capacity of the queued runs for which no job has been submitted.
    deferred_bytes: AtomicUsize,
    /// The limit on the length of the next write.
    batch_bytes: AtomicUsize,
    /// Since when the queue has waited for disk space.
    disk_full_since: Mutex<Option<Instant>>,
    /// When each write in progress started.
    write_start_times: Mutex<HashMap<ThreadId, Instant>>,
}

impl Writer {
    pub(crate) fn new(
        store: StoreSlot,
        workers: WorkerPool,
        executor_readers: Arc<WorkerPool>,
        coalescing: Arc<Coalescing>,
    ) -> Self {
        Self {
            queue: WriteQueue::default(),
            store,
            workers,
            executor_readers,
            coalescing,
            deferred_bytes: 0.into(),
            batch_bytes: MIN_BATCH_BYTES.into(),
            disk_full_since: Mutex::default(),
            write_start_times: Mutex::default(),
        }
    }

    /// Writes the run, and then sends [`Input::Written`] or [`Input::Fault`].
    pub(crate) fn submit_write(self: &Arc<Self>, mut write: PendingWrite) {
        // The padding reaches the disk, and must not hold an earlier user's data.
        write.bodies.buffer[write.length..write.length.next_multiple_of(ALIGNMENT)].fill(0);
        let bytes = write.bodies.reservation.bytes();
        self.queue.insert(write);
        if self.coalescing.is_active() {
            if self.deferred_bytes.fetch_add(bytes, SeqCst) + bytes >= MAX_DEFERRED_BYTES {
                self.start_deferred_writes();
            }
            return;
        }
        // There is one job per run, so a job may find that an earlier one has taken its run.
        let writer = self.clone();
        self.workers.submit_batched(move || _ = write_batch(&writer));
    }

    /// Starts to write the runs that wait for a longer batch, or for disk space.
    pub(crate) fn start_deferred_writes(self: &Arc<Self>) {
        if self.deferred_bytes.swap(0, SeqCst) > 0 {
            let writer = self.clone();
            self.workers.submit(move || while write_batch(&writer) {});
        }
    }

    /// Returns since when the queue has waited for disk space.
    pub(crate) fn get_disk_full_time(&self) -> Option<Instant> {
        *self.disk_full_since.lock()
    }

    /// Returns when the oldest write in progress started.
    pub(crate) fn get_oldest_write_time(&self) -> Option<Instant> {
        self.write_start_times.lock().values().min().copied()
    }

    /// Drops the runs of a session that has ended.
    pub(crate) fn clear_queue(&self) {
        self.queue.0.lock().clear();
        *self.disk_full_since.lock() = None;
    }

    /// Whether a full batch is waiting for a thread.
    pub(crate) fn has_backlog(&self) -> bool {
        self.queue.has_backlog()
    }
}

/// The queue has no cap of its own, because each run holds a reservation.
#[derive(Debug, Default)]
struct WriteQueue(Mutex<VecDeque<PendingWrite>>);

impl WriteQueue {
    /// Keeps the runs in height order. A late run would otherwise wait behind the whole queue,
    /// while everything written meanwhile stays in memory because it cannot be executed.
    fn insert(&self, write: PendingWrite) {
        let get_key = |write: &PendingWrite| (write.inputs.session(), write.run.first_height);
        let mut queue = self.0.lock();
        let index = queue.partition_point(|other| get_key(other) <= get_key(&write));
        queue.insert(index, write);
    }

    fn has_backlog(&self) -> bool {
        let mut bytes = 0;
        self.0.lock().iter().take(MAX_BACKLOG_SCAN_COUNT).any(|write| {
            bytes += write.length;
            bytes >= MAX_BATCH_BYTES
        })
    }

    /// Removes the lowest runs. They are of one session, which a failed write is reported to.
    fn take_batch(&self, max_bytes: usize) -> Vec<PendingWrite> {
        let mut queue = self.0.lock();
        let Some(first) = queue.pop_front() else { return Vec::new() };
        let (session, mut bytes) = (first.inputs.session(), first.length);
        let mut batch = vec![first];
        while let Some(write) = queue.pop_front_if(|write| {
            write.inputs.session() == session && bytes + write.length <= max_bytes
        }) {
            bytes += write.length;
            batch.push(write);
        }
        batch
    }
}

/// Returns the limit on a write's length, after one of `written_bytes` has taken `duration`.
fn compute_batch_bytes(written_bytes: usize, duration: Duration) -> usize {
    let bytes = written_bytes as f64 * TARGET_WRITE_TIME.div_duration_f64(duration);
    (bytes as usize).clamp(MIN_BATCH_BYTES, MAX_BATCH_BYTES)
}

/// Returns false if the queue is empty or must wait for disk space.
fn write_batch(writer: &Writer) -> bool {
    // Long writes would take most of the disk from an executor that is behind, and keep it there.
    let is_reading = writer.executor_readers.has_queued_jobs();
    let max_bytes = if is_reading { 0 } else { writer.batch_bytes.load(SeqCst) };
    let mut batch = writer.queue.take_batch(max_bytes);
    let Some(first) = batch.first() else { return false };
    let runs = batch.iter().map(|PendingWrite { run, length, bodies, .. }| RunData {
        run: *run,
        buffer: &bodies.buffer,
        length: *length,
    });
    let runs: Vec<_> = runs.collect();
    let started_at = Instant::now();
    writer.write_start_times.lock().insert(thread::current().id(), started_at);
    let result = writer.store.with(|store| {
        // A queue that waits comes back often, and should then cause no pass of pruning.
        if !store.has_space_for(&runs[..1]) {
            return Ok(Vec::new());
        }
        let extents = store.write_runs_within_space(&runs)?;
        let written_bytes = runs[..extents.len()].iter().map(|run| run.length).sum();
        writer.batch_bytes.store(compute_batch_bytes(written_bytes, started_at.elapsed()), SeqCst);
        for write in &batch[..extents.len()] {
            store.write_checksums(write.run.first_height, &write.checksums).ok();
        }
        Ok(extents)
    });
    writer.write_start_times.lock().remove(&thread::current().id());
    match result {
        Some(Ok(extents)) => {
            for write in batch.split_off(extents.len()) {
                let bytes = write.bodies.reservation.bytes().max(1);
                writer.queue.insert(write);
                writer.deferred_bytes.fetch_add(bytes, SeqCst);
            }
            if extents.is_empty() {
                writer.disk_full_since.lock().get_or_insert_with(Instant::now);
                return false;
            }
            *writer.disk_full_since.lock() = None;
            for (PendingWrite { inputs, run, length, bodies, .. }, extent) in
                batch.into_iter().zip(extents)
            {
                let lengths = bodies.ranges.iter().map(|range| range.len() as u32);
                inputs.send(match RunEntries::new(extent, &bodies.headers, lengths) {
                    Ok(entries) => Input::Written { run, length, entries, bodies },
                    Err(error) => Input::Fault(error),
                });
            }
        }
        Some(Err(error)) => first.inputs.send(Input::Fault(error)),
        None => {}
    }
    true
}

#[cfg(test)]
mod tests {
    use chainsync_core::{BlockId, Budget, HeaderRecords};

    use super::*;
    use crate::buffer_pool::BufferPool;

    #[test]
    fn batch_is_in_height_order_and_ends_at_the_byte_limit_and_at_a_new_session() {
        let (queue, inputs) = (WriteQueue::default(), InputSender::create_channel().0);
        let (pool, length) = (BufferPool::new(0).unwrap(), MAX_BATCH_BYTES / 3);
        for (session, first_height) in [(0, 4), (0, 7), (1, 1), (0, 3), (0, 5), (1, 2), (0, 6)] {
            let bodies = Bodies {
                first_height,
                headers: HeaderRecords::with_capacity(1, 0),
                ranges: Vec::new(),
                outputs: None,
                buffer: pool.allocate(0).unwrap(),
                reservation: Budget::new(0).try_reserve(0, 0).unwrap(),
            };
            let run = Run { first_height, last: BlockId::default() };
            let inputs = inputs.bind_to_session(session);
            queue.insert(PendingWrite { inputs, run, length, bodies, checksums: Vec::new() });
        }
        assert!(queue.has_backlog());
        let limits = [0, MAX_BATCH_BYTES, MAX_BATCH_BYTES];
        let heights = limits.map(|max_bytes| -> Vec<_> {
            queue.take_batch(max_bytes).iter().map(|write| write.run.first_height).collect()
        });
        assert_eq!(heights, [vec![3], vec![4, 5, 6], vec![7]]);
        assert!(!queue.has_backlog());
    }

    /// Bug 3704.
    #[test]
    fn length_of_a_write_follows_the_rate_of_the_disk() {
        for (written_bytes, milliseconds, expected) in
            [(8 << 20, 16_000, 1 << 20), (8 << 20, 1000, 4 << 20), (1 << 20, 5, 8 << 20)]
        {
            let duration = Duration::from_millis(milliseconds);
            assert_eq!(compute_batch_bytes(written_bytes, duration), expected);
        }
    }
}
