//! Reports progress: a bar on a terminal, and otherwise a log line every few seconds.

use std::io::{self, Write};
use std::time::{Duration, Instant};

use chainsync::SyncState;
use chainsync::api::StatusDocument;
use crossbeam_channel::RecvTimeoutError;
use indicatif::{ProgressBar, ProgressStyle};

use super::console::Console;
use super::format::{format_eta, format_rate, format_variant};

const BAR_INTERVAL: Duration = Duration::from_millis(200);
const SYNCING_LOG_INTERVAL: Duration = Duration::from_secs(5);
const STALLED_LOG_INTERVAL: Duration = Duration::from_secs(15);
const SYNCED_LOG_INTERVAL: Duration = Duration::from_secs(60);

/// Creates a bar on standard error. It is hidden unless that is a terminal.
pub(super) fn create_bar() -> ProgressBar {
    let template = "{prefix:.bold} [{bar:20}] {human_pos}/{human_len} {wide_msg}";
    let style = ProgressStyle::with_template(template).expect("the template is valid");
    ProgressBar::new(0).with_style(style.progress_chars("=> "))
}

/// Runs the `task` of an offline command, and meanwhile shows the position, total and message that
/// `get_progress` returns.
pub(super) fn run_with_progress<T>(
    prefix: &'static str,
    get_progress: impl Fn() -> (u64, u64, String) + Sync,
    task: impl FnOnce() -> T,
) -> T {
    let bar = create_bar().with_prefix(prefix);
    let interval = if bar.is_hidden() { SYNCING_LOG_INTERVAL } else { BAR_INTERVAL };
    let (finished_sender, finished) = crossbeam_channel::bounded::<()>(0);
    std::thread::scope(|scope| {
        scope.spawn(|| {
            while finished.recv_timeout(interval) == Err(RecvTimeoutError::Timeout) {
                let (position, total, message) = get_progress();
                bar.set_length(total);
                bar.set_position(position);
                bar.set_message(message);
                if bar.is_hidden() {
                    writeln!(io::stderr(), "{prefix}: {}", bar.message()).ok();
                }
            }
            bar.finish_and_clear();
        });
        let _finished_sender = finished_sender;
        task()
    })
}

#[derive(Debug)]
pub(super) struct ProgressReporter {
    console: Console,
    /// The state and stall code at `logged_at`.
    logged_state: (SyncState, Option<String>),
    logged_at: Instant,
    /// The last time at which the node had a member, or its lack of one was logged.
    member_seen_at: Instant,
}

impl ProgressReporter {
    pub(super) fn new(console: Console) -> Self {
        let now = Instant::now();
        Self {
            console,
            logged_state: (SyncState::Syncing, None),
            logged_at: now,
            member_seen_at: now,
        }
    }

    pub(super) fn report_status(&mut self, status: &StatusDocument) {
        self.draw_bar(status);
        self.report_members(status);
        let state = (status.state, status.stall_code.clone());
        let interval = match status.state {
            SyncState::Syncing => SYNCING_LOG_INTERVAL,
            SyncState::Stalled => STALLED_LOG_INTERVAL,
            SyncState::Synced => SYNCED_LOG_INTERVAL,
        };
        let is_periodic = !self.console.has_bar() || status.state == SyncState::Stalled;
        if state != self.logged_state || is_periodic && self.logged_at.elapsed() >= interval {
            log_status(status);
            (self.logged_state, self.logged_at) = (state, Instant::now());
        }
    }

    fn report_members(&mut self, status: &StatusDocument) {
        match status.trust.as_ref().filter(|trust| trust.lacks_members()) {
            Some(_) if self.member_seen_at.elapsed() < STALLED_LOG_INTERVAL => return,
            Some(trust) => tracing::warn!(
                fleet_key_fingerprints = trust.fleet_key_fingerprints.join("+"),
                peer_count = status.peer_count,
                "no member is connected; compare the fingerprints with those of the other nodes"
            ),
            None => {}
        }
        self.member_seen_at = Instant::now();
    }

    fn draw_bar(&self, status: &StatusDocument) {
        let rate = format_rate(status.download_bytes_per_second);
        let detail = match status.state {
            SyncState::Stalled => status.stall_code.clone().unwrap_or_default(),
            SyncState::Synced => format!("tip {}", status.header_height),
            SyncState::Syncing if let Some(text) = describe_import(status) => {
                format!("{text}, ETA {}", format_eta(status.eta_seconds))
            }
            SyncState::Syncing if status.backfill_blocks > 0 => {
                format!("{rate}, {} old bodies to fetch", status.backfill_blocks)
            }
            SyncState::Syncing if status.commit_limit <= status.committed_height => {
                format!("{rate}, headers at {}", status.header_height)
            }
            SyncState::Syncing => format!("{rate}, ETA {}", format_eta(status.eta_seconds)),
        };
        let bottleneck = format_variant(status.bottleneck);
        let message = format!("{detail}, peers: {}, limit: {bottleneck}", status.peer_count);
        let &StatusDocument { state, commit_limit, committed_height, .. } = status;
        self.console.update_bar(move |bar| {
            bar.update(|bar_state| {
                bar_state.set_len(commit_limit.max(committed_height).max(1));
                bar_state.set_pos(committed_height);
            });
            bar.set_prefix(format_variant(state));
            bar.set_message(message);
        });
    }
}

fn describe_import(status: &StatusDocument) -> Option<String> {
    let bootstrap = status.bootstrap.as_ref().filter(|_| status.executed_height == 0);
    bootstrap.map(super::status::describe_bootstrap)
}

fn log_status(status: &StatusDocument) {
    let &StatusDocument { committed_height, commit_limit, header_height, peer_count, .. } = status;
    match status.state {
        SyncState::Syncing => tracing::info!(
            committed_height,
            commit_limit,
            header_height,
            bootstrap = describe_import(status),
            backfill_blocks = Some(status.backfill_blocks).filter(|count| *count > 0),
            rate = format_rate(status.download_bytes_per_second),
            eta = format_eta(status.eta_seconds),
            peer_count,
            bottleneck = %format_variant(status.bottleneck),
            "syncing"
        ),
        SyncState::Stalled => tracing::warn!(
            code = status.stall_code,
            committed_height,
            peer_count,
            "stalled: {}",
            status.stall_reason.as_deref().unwrap_or_default()
        ),
        SyncState::Synced => tracing::info!(committed_height, header_height, peer_count, "synced"),
    }
}
