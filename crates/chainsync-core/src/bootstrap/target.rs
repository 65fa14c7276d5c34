//! Measures one attempt to download and import a snapshot.

use super::SnapshotProgress;
use crate::SnapshotId;
use crate::meter::{Meter, Seconds};

/// The download's rate is judged at this interval, or after [`UNOFFERED_TIMEOUT`] without a peer.
const TRIAL_DURATION: Seconds = 20.0;
const UNOFFERED_TIMEOUT: Seconds = 5.0;
/// A download that needs longer than this is compared with the other snapshots.
const MAX_REMAINING_TIME: Seconds = 600.0;
/// A download is abandoned only for a gain of this factor.
pub(super) const MIN_SPEEDUP: f64 = 4.0;
/// Unverified bytes count in these steps and up to four of the longest chunks, which bounds what a liar gains by them.
const PENDING_STEP_BYTES: u64 = 256 << 10;
const MAX_PENDING_BYTES: u64 = 16 << 20;

#[derive(Debug)]
pub(super) struct Target {
    pub(super) snapshot: SnapshotId,
    pub(super) progress: SnapshotProgress,
    pub(super) is_accepted: bool,
    /// Whether an earlier process has started this download.
    pub(super) is_resumed: bool,
    started_at: Seconds,
    /// The verified bytes when the manifest was first known, which an earlier attempt may have stored.
    initial_bytes: Option<u64>,
    max_received_bytes: u64,
    /// The maximum of the verified and the pending bytes together.
    pub(super) max_counted_bytes: u64,
    /// When the current trial started, and `max_counted_bytes` at that time.
    trial_start: (Seconds, u64),
    offered_at: Seconds,
    /// The highest rate of a trial.
    peak_rate: f64,
    download_meter: Meter,
    import_meter: Meter,
    /// The most bytes that a failed import has read.
    max_failed_bytes: u64,
    /// The import counts as progress above this. It is 0 unless the last one failed no further than an earlier one.
    min_imported_bytes: u64,
}

/// The result of a trial.
#[derive(Clone, Copy, Debug)]
pub(super) struct Trial {
    pub(super) rate: f64,
    /// Whether the download is too slow to be kept untested.
    pub(super) is_slow: bool,
    pub(super) is_offered: bool,
}

impl Target {
    pub(super) fn new(now: Seconds, snapshot: SnapshotId) -> Self {
        Self {
            snapshot,
            progress: SnapshotProgress::default(),
            is_accepted: false,
            is_resumed: false,
            started_at: now,
            initial_bytes: None,
            max_received_bytes: 0,
            max_counted_bytes: 0,
            trial_start: (now, 0),
            offered_at: now,
            peak_rate: 0.0,
            download_meter: Meter::new(1.0),
            import_meter: Meter::new(1.0),
            max_failed_bytes: 0,
            min_imported_bytes: 0,
        }
    }

    /// Returns how many bytes have newly been verified, and how many newly imported.
    pub(super) fn record_progress(&mut self, now: Seconds, progress: SnapshotProgress) -> [u64; 2] {
        let previous = std::mem::replace(&mut self.progress, progress);
        if progress.peer_count > 0 {
            self.offered_at = now;
        }
        if progress.imported_bytes < previous.imported_bytes {
            let is_repeated = previous.imported_bytes <= self.max_failed_bytes;
            self.max_failed_bytes = self.max_failed_bytes.max(previous.imported_bytes);
            self.min_imported_bytes = if is_repeated { self.max_failed_bytes } else { 0 };
        }
        let Some(total_bytes) = progress.total_bytes else { return [0, 0] };
        if self.initial_bytes.is_none() {
            let bytes = *self.initial_bytes.insert(progress.received_bytes);
            (self.max_received_bytes, self.trial_start.1) = (bytes, bytes);
        }
        let step_count = progress.pending_bytes.min(MAX_PENDING_BYTES) / PENDING_STEP_BYTES;
        let counted_bytes = progress.received_bytes + step_count * PENDING_STEP_BYTES;
        self.max_counted_bytes = self.max_counted_bytes.max(counted_bytes.min(total_bytes));
        let received_bytes = progress.received_bytes.saturating_sub(self.max_received_bytes);
        self.max_received_bytes += received_bytes;
        let imported_bytes = progress
            .imported_bytes
            .saturating_sub(previous.imported_bytes.max(self.min_imported_bytes));
        self.download_meter.add(now, received_bytes as f64);
        self.import_meter.add(now, imported_bytes as f64);
        [received_bytes, imported_bytes]
    }

    pub(super) fn is_downloaded(&self) -> bool {
        self.progress.total_bytes == Some(self.progress.received_bytes)
    }

    /// Whether a peer has sent a part of the chunks in this attempt.
    pub(super) fn has_advanced(&self) -> bool {
        self.initial_bytes.is_some_and(|bytes| self.max_counted_bytes > bytes)
    }

    /// Returns how long the stored chunks of an earlier process would take at the rate of this one. That
    /// is infinite until the rate is known, and 0 for a complete snapshot, which may be of any age.
    pub(super) fn estimate_resumed_time(&self, now: Seconds) -> Seconds {
        match self.initial_bytes {
            _ if !self.is_resumed => 0.0,
            Some(bytes) if bytes == 0 || self.progress.total_bytes == Some(bytes) => 0.0,
            Some(bytes) if self.has_advanced() => {
                (now - self.started_at) * bytes as f64 / (self.max_counted_bytes - bytes) as f64
            }
            _ => f64::INFINITY,
        }
    }

    /// Returns the time in which `done_bytes` reaches the total at `rate`, which may be infinite.
    fn estimate_time(&self, done_bytes: u64, rate: f64) -> Seconds {
        match self.progress.total_bytes.map(|total| total.saturating_sub(done_bytes)) {
            Some(0) => 0.0,
            remaining_bytes => remaining_bytes.map_or(f64::INFINITY, |it| it as f64) / rate,
        }
    }

    pub(super) fn estimate_download_time(&self, now: Seconds) -> Seconds {
        self.estimate_time(self.progress.received_bytes, self.download_meter.get_rate(now))
    }

    pub(super) fn estimate_import_time(&self, now: Seconds) -> Seconds {
        self.estimate_time(self.progress.imported_bytes, self.import_meter.get_rate(now))
    }

    pub(super) fn restart_trial(&mut self, now: Seconds) {
        (self.trial_start, self.offered_at) = ((now, self.max_counted_bytes), now);
    }

    /// Returns `None` until the current trial is over.
    pub(super) fn finish_trial(&mut self, now: Seconds) -> Option<Trial> {
        let ((started_at, start_bytes), bytes) = (self.trial_start, self.progress.received_bytes);
        let is_offered = now - self.offered_at < UNOFFERED_TIMEOUT;
        if is_offered && now - started_at < TRIAL_DURATION {
            return None;
        }
        let new_bytes = if is_offered { self.max_counted_bytes - start_bytes } else { 0 };
        let rate = new_bytes as f64 / (now - started_at);
        self.restart_trial(now);
        self.peak_rate = self.peak_rate.max(rate);
        let lost_time = bytes as f64 / self.peak_rate.max(1.0);
        let max_time = MAX_REMAINING_TIME.max(MIN_SPEEDUP * lost_time);
        let is_slow = rate == 0.0 || self.estimate_time(bytes, rate) > max_time;
        Some(Trial { rate, is_slow, is_offered })
    }
}
