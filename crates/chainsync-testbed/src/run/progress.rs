//! Shows a run's progress on standard error: a bar on a terminal, otherwise a line every 5 s.

use std::time::Duration;

use indicatif::{DecimalBytes, ProgressBar, ProgressStyle};

use crate::check::NodeStatus;

const LINE_INTERVAL: Duration = Duration::from_secs(5);

#[derive(Debug)]
pub(super) struct Progress {
    bar: ProgressBar,
    next_line_time: Duration,
}

impl Progress {
    pub(super) fn new(target_height: u64) -> Self {
        let template = "[{elapsed}] {bar:30} {pos}/{len} committed, {wide_msg}";
        let style = ProgressStyle::with_template(template).expect("the template is valid");
        Self {
            bar: ProgressBar::new(target_height).with_style(style),
            next_line_time: LINE_INTERVAL,
        }
    }

    /// Shows the status of the slowest node, which has committed `bytes` of bodies.
    pub(super) fn show_status(&mut self, elapsed: Duration, status: &NodeStatus, bytes: u64) {
        let rate = DecimalBytes((bytes as f64 / elapsed.as_secs_f64()) as u64);
        let detail = match &status.stall_reason {
            Some(reason) => format!("stalled: {reason:?}"),
            None => format!("{rate}/s, {} buffered", DecimalBytes(status.buffered_bytes)),
        };
        if self.bar.is_hidden() && elapsed >= self.next_line_time {
            self.next_line_time += LINE_INTERVAL;
            let (height, target) = (status.committed_height, self.bar.length().unwrap_or(0));
            self.print_line(elapsed, &format!("{height}/{target} committed, {detail}"));
        }
        self.bar.set_position(status.committed_height);
        self.bar.set_message(detail);
    }

    pub(super) fn print_line(&self, elapsed: Duration, text: &str) {
        self.bar.suspend(|| eprintln!("[{:6.1} s] {text}", elapsed.as_secs_f64()));
    }
}

impl Drop for Progress {
    fn drop(&mut self) {
        self.bar.finish_and_clear();
    }
}
