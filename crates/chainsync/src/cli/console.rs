//! The only writer of a running node's standard error. A full pipe or a stopped terminal blocks
//! this thread alone: other threads drop their output instead of waiting.

use std::io::{self, Write};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};

use crossbeam_channel::{Receiver, Sender};
use indicatif::ProgressBar;

/// About a megabyte of log lines.
const MAX_QUEUED_COUNT: usize = 4096;
const CLOSE_TIMEOUT: Duration = Duration::from_secs(1);

type Job = Box<dyn FnOnce(&ProgressBar) + Send>;

/// Queues log lines and updates of the progress bar. Each `write` call is one line.
#[derive(Clone, Debug)]
pub(super) struct Console {
    jobs: Sender<Job>,
    dropped_count: Arc<AtomicU64>,
    has_bar: bool,
}

impl Console {
    pub(super) fn start(bar: ProgressBar) -> io::Result<Self> {
        let (jobs, receiver) = crossbeam_channel::bounded(MAX_QUEUED_COUNT);
        let console = Self { jobs, dropped_count: Arc::default(), has_bar: !bar.is_hidden() };
        let dropped_count = console.dropped_count.clone();
        let builder = std::thread::Builder::new().name("console".into());
        builder.spawn(move || run_jobs(&receiver, &bar, &dropped_count))?;
        Ok(console)
    }

    pub(super) fn has_bar(&self) -> bool {
        self.has_bar
    }

    /// Skips `update` while earlier output is waiting.
    pub(super) fn update_bar(&self, update: impl FnOnce(&ProgressBar) + Send + 'static) {
        if self.has_bar && self.jobs.is_empty() {
            self.jobs.try_send(Box::new(update)).ok();
        }
    }

    /// Removes the bar, and waits up to [`CLOSE_TIMEOUT`] until the queued lines are written.
    pub(super) fn close(&self) {
        let deadline = Instant::now() + CLOSE_TIMEOUT;
        let (sender, finished) = crossbeam_channel::bounded::<()>(0);
        let job = move |bar: &ProgressBar| {
            bar.finish_and_clear();
            drop(sender);
        };
        self.jobs.send_deadline(Box::new(job), deadline).ok();
        finished.recv_deadline(deadline).ok();
    }
}

impl Write for Console {
    fn write(&mut self, line: &[u8]) -> io::Result<usize> {
        let (length, line) = (line.len(), line.to_vec());
        // A closed standard error must not end the node.
        let job = move |bar: &ProgressBar| drop(bar.suspend(|| io::stderr().write_all(&line)));
        if self.jobs.try_send(Box::new(job)).is_err() {
            self.dropped_count.fetch_add(1, Relaxed);
        }
        Ok(length)
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

fn run_jobs(jobs: &Receiver<Job>, bar: &ProgressBar, dropped_count: &AtomicU64) {
    for job in jobs {
        job(bar);
        if jobs.is_empty()
            && let line_count @ 1.. = dropped_count.swap(0, Relaxed)
        {
            tracing::warn!(line_count, "log lines were dropped because standard error was blocked");
        }
    }
}
