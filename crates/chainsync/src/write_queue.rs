//! Verified runs that wait for the disk. A writer thread takes several of them per system call.

use std::collections::VecDeque;
use std::sync::Arc;

use chainsync_core::Run;
use chainsync_store::{ALIGNMENT, RunData};
use parking_lot::Mutex;

use crate::bodies::Bodies;
use crate::driver::{Input, InputSender};
use crate::shared::Shared;

/// Most bytes of one write, unless a single run is longer. See `journal/cpu-cost.md`.
const MAX_BATCH_BYTES: usize = 8 << 20;

/// A verified run, whose bodies are the first `length` bytes of their buffer.
#[derive(Debug)]
pub(crate) struct PendingWrite {
    pub(crate) inputs: InputSender,
    pub(crate) run: Run,
    pub(crate) length: usize,
    pub(crate) bodies: Bodies,
}

impl PendingWrite {
    /// Writes the run, and then sends [`Input::Written`] or [`Input::Fault`].
    pub(crate) fn submit(mut self, shared: &Arc<Shared>) {
        // The padding reaches the disk, and must not hold an earlier user's data.
        self.bodies.buffer[self.length..self.length.next_multiple_of(ALIGNMENT)].fill(0);
        shared.write_queue.0.lock().push_back(self);
        // There is one job per run, so a job may find that an earlier one has taken its run.
        let (writers, shared) = (&shared.workers.writers, shared.clone());
        writers.submit_batched(move || write_batch(&shared));
    }
}

/// The queue has no cap of its own, because each run holds a reservation.
#[derive(Debug, Default)]
pub(crate) struct WriteQueue(Mutex<VecDeque<PendingWrite>>);

impl WriteQueue {
    /// Removes the oldest runs. They are of one session, which a failed write is reported to.
    fn take_batch(&self) -> Vec<PendingWrite> {
        let mut queue = self.0.lock();
        let Some(first) = queue.pop_front() else { return Vec::new() };
        let (session, mut bytes) = (first.inputs.session(), first.length);
        let mut batch = vec![first];
        while let Some(write) = queue.pop_front_if(|write| {
            write.inputs.session() == session && bytes + write.length <= MAX_BATCH_BYTES
        }) {
            bytes += write.length;
            batch.push(write);
        }
        batch
    }
}

fn write_batch(shared: &Shared) {
    let batch = shared.write_queue.take_batch();
    let Some(first) = batch.first() else { return };
    let runs = batch.iter().map(|PendingWrite { run, length, bodies, .. }| RunData {
        run: *run,
        buffer: &bodies.buffer,
        length: *length,
    });
    let runs: Vec<_> = runs.collect();
    match shared.with_store(|store| store.write_runs(&runs)) {
        Some(Ok(extents)) => {
            for (PendingWrite { inputs, run, length, bodies }, extent) in
                batch.into_iter().zip(extents)
            {
                inputs.send(Input::Written { run, length, extent, bodies });
            }
        }
        Some(Err(error)) => first.inputs.send(Input::Fault(error)),
        None => {}
    }
}
