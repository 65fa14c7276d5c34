//! The store's background threads.

use std::io;
use std::sync::Arc;
use std::thread::JoinHandle;
use std::time::{Duration, Instant};

use crossbeam_channel::{Receiver, RecvTimeoutError, Sender};
use parking_lot::Mutex;

use crate::headers::SPOOL_WRITE_DELAY;
use crate::store::Shared;

/// Longest time that headers and staged bodies stay volatile while there is no commit.
const FLUSH_INTERVAL: Duration = Duration::from_millis(500);
/// Published entries that trigger a flush, which bounds their memory to a few megabytes.
pub(crate) const MAX_PENDING_ENTRIES: usize = 65_536;
/// After each such interval, the store keeps as many spare segments as it filled in the interval,
/// and tolerates as much unused space in the others.
const SPARE_TRIM_INTERVAL: Duration = Duration::from_secs(2);
/// Spare segments that an idle store keeps.
const MIN_SPARE_COUNT: usize = 4;

/// An archive frees its unused pages at this interval, or at this multiple of the time that it takes.
const MIN_RECLAIM_INTERVAL: Duration = Duration::from_secs(10);
const RECLAIM_IDLE_FACTOR: u32 = 500;
/// Each crash leaves a preallocated segment, so a node that crashes often needs an early first pass.
/// A pass reads the whole index, so it also waits 1 µs for each block, and leaves the disk to the start.
const FIRST_RECLAIM_DELAY: Duration = Duration::from_millis(500);

/// A thread whose failure poisons the store. Stops and waits for it when dropped.
#[derive(Debug)]
struct Worker(Mutex<Option<(Sender<()>, JoinHandle<()>)>>);

impl Worker {
    /// `run` gets the wake-ups, and must return once their channel is closed.
    fn start(
        name: &str,
        shared: Arc<Shared>,
        run: impl FnOnce(&Shared, &Receiver<()>) -> io::Result<()> + Send + 'static,
    ) -> io::Result<Self> {
        let (sender, receiver) = crossbeam_channel::bounded(1);
        let thread = std::thread::Builder::new().name(name.into()).spawn(move || {
            if let Err(error) = run(&shared, &receiver) {
                shared.poison.set(&error);
            }
        })?;
        Ok(Self(Mutex::new(Some((sender, thread)))))
    }

    fn wake(&self) {
        if let Some((sender, _)) = &*self.0.lock() {
            // A full channel already holds a wake-up.
            let _ = sender.try_send(());
        }
    }

    fn stop(&self) {
        let Some((sender, thread)) = self.0.lock().take() else { return };
        drop(sender);
        // The panic hook has already reported a panic of the thread.
        let _ = thread.join();
    }
}

impl Drop for Worker {
    fn drop(&mut self) {
        self.stop();
    }
}

#[derive(Debug)]
pub(crate) struct Maintenance {
    /// Flushes, saves the spools and prunes.
    worker: Worker,
    header_writer: Worker,
    /// When the next flush is due.
    flush_at: Arc<Mutex<Instant>>,
}

impl Maintenance {
    pub(crate) fn start(shared: Arc<Shared>) -> io::Result<Self> {
        let flush_at = Arc::new(Mutex::new(Instant::now() + FLUSH_INTERVAL));
        let deadline = flush_at.clone();
        Ok(Self {
            header_writer: Worker::start("header-writer", shared.clone(), write_headers)?,
            worker: Worker::start("store", shared, move |it, wake_ups| {
                run_loop(it, wake_ups, &deadline)
            })?,
            flush_at,
        })
    }

    /// Records the end of a commit. A flush right after it would delay the next by its own syncs.
    pub(crate) fn postpone_flush(&self) {
        *self.flush_at.lock() = Instant::now() + FLUSH_INTERVAL;
    }

    pub(crate) fn wake(&self) {
        self.worker.wake();
    }

    pub(crate) fn wake_header_writer(&self) {
        self.header_writer.wake();
    }

    /// Stops the threads and waits for them.
    pub(crate) fn stop(&self) {
        self.header_writer.stop();
        self.worker.stop();
    }
}

fn write_headers(shared: &Shared, wake_ups: &Receiver<()>) -> io::Result<()> {
    loop {
        let timeout =
            if shared.headers.write_queues()? { SPOOL_WRITE_DELAY } else { Duration::MAX };
        if wake_ups.recv_timeout(timeout) == Err(RecvTimeoutError::Disconnected) {
            return Ok(());
        }
    }
}

fn run_loop(shared: &Shared, wake_ups: &Receiver<()>, flush_at: &Mutex<Instant>) -> io::Result<()> {
    let (mut trimmed_at, mut end_number) = (Instant::now(), shared.segments.get_numbers().end);
    let (mut filled_count, mut save_at) = (u32::MAX, Instant::now() + FLUSH_INTERVAL);
    let mut reclaim_at = Instant::now()
        + FIRST_RECLAIM_DELAY.max(Duration::from_micros(shared.get_record().header_count));
    loop {
        let started_at = Instant::now();
        if started_at >= reclaim_at {
            // Only a failed mutation matters, and that poisons the store by itself.
            if let Err(error) = shared.reclaim_pages() {
                tracing::warn!(%error, "cannot free the space of replaced bodies");
            }
            reclaim_at =
                started_at + MIN_RECLAIM_INTERVAL.max(RECLAIM_IDLE_FACTOR * started_at.elapsed());
        }
        shared.prune(filled_count, 0)?;
        shared.segments.restore_reserved_space()?;
        let has_moved = shared.move_segment();
        shared.segments.update_usable_bytes();
        if trimmed_at.elapsed() >= SPARE_TRIM_INTERVAL {
            let previous_end_number = end_number;
            (trimmed_at, end_number) = (Instant::now(), shared.segments.get_numbers().end);
            filled_count = end_number - previous_end_number;
            shared.segments.trim_spares(MIN_SPARE_COUNT.max(filled_count as usize))?;
        }
        if Instant::now() >= save_at {
            save_at = Instant::now() + FLUSH_INTERVAL;
            shared.save_spools()?;
        }
        let deadline = if has_moved { started_at } else { save_at.min(*flush_at.lock()) };
        if wake_ups.recv_deadline(deadline) == Err(RecvTimeoutError::Disconnected) {
            return Ok(());
        }
        let is_due = || {
            Instant::now() >= *flush_at.lock()
                || shared.index.get_pending_count() >= MAX_PENDING_ENTRIES
        };
        if is_due() {
            // A commit in progress takes the place of the flush.
            if let Some(commit_file) = shared.commit_file.try_lock().filter(|_| is_due()) {
                shared.flush(&commit_file)?;
            }
            *flush_at.lock() = Instant::now() + FLUSH_INTERVAL;
        }
    }
}
