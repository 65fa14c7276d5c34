//! Chooses the snapshot from which an empty executor starts, or gives up and replays.
//! See `journal/snapshots.md`.

use std::collections::BTreeMap;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::meter::{Meter, Seconds};
use crate::timeouts::HOLD_DURATION;
use crate::{SnapshotId, StallReason};

/// The import starts this long after the first dials, when every reachable peer has sent its
/// signatures. Otherwise the first peer to connect could choose an old snapshot.
const SIGNATURE_DELAY: Seconds = 0.5;
/// A connected node that knows of no snapshot replays after this long, within the progress promise.
const SEARCH_TIMEOUT: Seconds = 20.0;
/// One that knows of a snapshot, and gets no byte of any. A replay cannot be undone and may take hours.
const UNAVAILABLE_TIMEOUT: Seconds = 120.0;
/// The download's rate is judged at this interval, or after [`UNOFFERED_TIMEOUT`] without a peer.
const TRIAL_DURATION: Seconds = 20.0;
const UNOFFERED_TIMEOUT: Seconds = 5.0;
/// A download that needs longer than this is compared with the other snapshots.
const MAX_REMAINING_TIME: Seconds = 600.0;
/// A download is abandoned only for a gain of this factor.
const MIN_SPEEDUP: f64 = 4.0;
/// Block requests start this long before the download ends, so that the link stays busy.
const BLOCK_LEAD_TIME: Seconds = 0.5;

/// What an executor without a state does next.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum ExecutorStart {
    /// Nothing yet. An import in progress is cancelled.
    #[default]
    Wait,
    /// It imports this snapshot, whose chunks may still be arriving.
    Import(SnapshotId),
    /// It executes from genesis.
    Replay,
}

/// What the driver does for a bootstrap.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct BootstrapPlan {
    /// The snapshot to download from the peers.
    pub download: Option<SnapshotId>,
    /// The order for the executor.
    pub start: ExecutorStart,
}

/// How far a snapshot has been downloaded and imported.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct SnapshotProgress {
    /// The length of its chunks, once its manifest is verified.
    pub total_bytes: Option<u64>,
    /// The verified part of them.
    pub received_bytes: u64,
    /// The part that the executor has read.
    pub imported_bytes: u64,
    /// Connected peers that claim to have it.
    pub peer_count: usize,
}

/// The step of a bootstrap.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum BootstrapState {
    /// No acceptable snapshot is known.
    Searching,
    /// The chunks are arriving.
    Downloading,
    /// The node has all chunks, and the executor has yet to finish.
    Importing,
    /// The executor has started from the snapshot.
    Imported,
    /// The node has found no snapshot, and executes from genesis.
    Replaying,
}

/// The bootstrap of an executor that was empty in this process.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct BootstrapStatus {
    /// The current step.
    pub state: BootstrapState,
    /// The chosen snapshot.
    pub snapshot: Option<SnapshotId>,
    /// The progress of that snapshot.
    pub progress: SnapshotProgress,
    /// The time until the end of its import.
    pub eta_seconds: Option<u64>,
}

/// What [`Bootstrap::update`] reads of the node.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Conditions<'a> {
    /// The snapshots that a quorum has signed or the anchor names, and that are not known to be of
    /// another chain, in ascending order.
    pub(crate) candidates: &'a [SnapshotId],
    /// Whether the anchor has signers, who may yet name one.
    pub(crate) has_signers: bool,
    pub(crate) is_dialing: bool,
    /// Whether the node has peers and a commit limit, so that it could replay.
    pub(crate) is_connected: bool,
}

#[derive(Debug)]
struct Target {
    snapshot: SnapshotId,
    progress: SnapshotProgress,
    /// When the current trial started, and the bytes received until then.
    trial_start: (Seconds, u64),
    offered_at: Seconds,
    /// The highest rate of a trial.
    peak_rate: f64,
    download_meter: Meter,
    import_meter: Meter,
    is_accepted: bool,
    /// The most bytes that a failed import has read.
    max_failed_bytes: u64,
    /// The import counts as progress above this. It is 0 unless the last one failed no further than an earlier one.
    min_imported_bytes: u64,
}

impl Target {
    fn new(now: Seconds, snapshot: SnapshotId) -> Self {
        Self {
            snapshot,
            progress: SnapshotProgress::default(),
            trial_start: (now, 0),
            offered_at: now,
            peak_rate: 0.0,
            download_meter: Meter::new(1.0),
            import_meter: Meter::new(1.0),
            is_accepted: false,
            max_failed_bytes: 0,
            min_imported_bytes: 0,
        }
    }

    fn is_downloaded(&self) -> bool {
        self.progress.total_bytes == Some(self.progress.received_bytes)
    }

    /// Returns the time in which `done_bytes` reaches the total at `rate`, which may be infinite.
    fn estimate_time(&self, done_bytes: u64, rate: f64) -> Seconds {
        match self.progress.total_bytes.map(|total| total.saturating_sub(done_bytes)) {
            Some(0) => 0.0,
            remaining_bytes => remaining_bytes.map_or(f64::INFINITY, |it| it as f64) / rate,
        }
    }

    fn estimate_download_time(&self, now: Seconds) -> Seconds {
        self.estimate_time(self.progress.received_bytes, self.download_meter.get_rate(now))
    }

    /// If a trial is over, returns its rate and whether the download is too slow to be kept untested.
    fn finish_trial(&mut self, now: Seconds) -> Option<(f64, bool)> {
        let ((started_at, start_bytes), bytes) = (self.trial_start, self.progress.received_bytes);
        let is_offered = now - self.offered_at < UNOFFERED_TIMEOUT;
        if is_offered && now - started_at < TRIAL_DURATION {
            return None;
        }
        let rate = if is_offered { (bytes - start_bytes) as f64 / (now - started_at) } else { 0.0 };
        (self.trial_start, self.offered_at) = ((now, bytes), now);
        self.peak_rate = self.peak_rate.max(rate);
        let lost_time = bytes as f64 / self.peak_rate.max(1.0);
        let max_time = MAX_REMAINING_TIME.max(MIN_SPEEDUP * lost_time);
        Some((rate, self.estimate_time(bytes, rate) > max_time))
    }
}

#[derive(Debug)]
pub(crate) struct Bootstrap {
    started_at: Seconds,
    block_interval: Duration,
    /// The snapshot in `snapshot_file`. The node then takes no other, and does not replay.
    local_snapshot: Option<SnapshotId>,
    target: Option<Target>,
    /// The rate in the last trial of each candidate that has had one.
    rates: BTreeMap<SnapshotId, f64>,
    /// When the first dials ended.
    dialed_at: Option<Seconds>,
    /// The last time at which a byte arrived, or none was due.
    advanced_at: Seconds,
    is_connected: bool,
    /// Why the executor last failed, until the bootstrap advances or has another snapshot.
    failure: Option<String>,
    /// While the download cannot store chunks, no time counts against the peers.
    pub(crate) disk_fault: Option<StallReason>,
    /// [`BootstrapState::Imported`] or [`BootstrapState::Replaying`], once that is decided.
    outcome: Option<BootstrapState>,
    imported_height: Option<u64>,
}

impl Bootstrap {
    pub(crate) fn new(now: Seconds, block_interval: Duration) -> Self {
        Self {
            started_at: now,
            block_interval,
            local_snapshot: None,
            target: None,
            rates: BTreeMap::new(),
            dialed_at: None,
            advanced_at: now,
            is_connected: false,
            failure: None,
            disk_fault: None,
            outcome: None,
            imported_height: None,
        }
    }

    pub(crate) fn is_active(&self) -> bool {
        self.outcome.is_none()
    }

    pub(crate) fn has_imported(&self) -> bool {
        self.outcome == Some(BootstrapState::Imported)
    }

    pub(crate) fn set_local_snapshot(&mut self, snapshot: Option<SnapshotId>) {
        if std::mem::replace(&mut self.local_snapshot, snapshot) != snapshot {
            (self.target, self.failure) = (None, None);
        }
    }

    pub(crate) fn get_local_snapshot(&self) -> Option<SnapshotId> {
        self.local_snapshot
    }

    fn has_all_signatures(&self, now: Seconds) -> bool {
        self.dialed_at.is_some_and(|at| now - at >= SIGNATURE_DELAY)
    }

    /// Returns for how long the import has waited for the peers' signatures, while it still does.
    pub(crate) fn get_search_time(&self, now: Seconds) -> Option<Seconds> {
        Some(now - self.started_at)
            .filter(|time| !self.has_all_signatures(now) && *time < HOLD_DURATION)
    }

    pub(crate) fn get_target(&self) -> Option<SnapshotId> {
        self.target.as_ref().map(|target| target.snapshot)
    }

    /// Forgets the target, which is no longer trusted.
    pub(crate) fn remove_target(&mut self) {
        self.target = None;
    }

    /// Records whether the target's block is on the chain and within the commit limit, if that is decided.
    pub(crate) fn set_block_verdict(&mut self, verdict: Option<bool>) {
        self.target.take_if(|_| verdict == Some(false));
        self.target.iter_mut().for_each(|target| target.is_accepted = verdict.is_some());
    }

    /// Returns whether the download or the import of the target has advanced.
    pub(crate) fn handle_progress(
        &mut self,
        now: Seconds,
        snapshot: SnapshotId,
        mut progress: SnapshotProgress,
    ) -> bool {
        // The executor may have had its last chunk before the target was replaced.
        if self.imported_height == Some(snapshot.block.height)
            && self.get_target() != Some(snapshot)
        {
            self.target = Some(Target::new(now, snapshot));
        }
        let Some(target) = self.target.as_mut().filter(|it| it.snapshot == snapshot) else {
            return false;
        };
        progress.received_bytes = progress.received_bytes.max(target.progress.received_bytes);
        let previous = std::mem::replace(&mut target.progress, progress);
        if progress.imported_bytes < previous.imported_bytes {
            let is_repeated = previous.imported_bytes <= target.max_failed_bytes;
            target.max_failed_bytes = target.max_failed_bytes.max(previous.imported_bytes);
            target.min_imported_bytes = if is_repeated { target.max_failed_bytes } else { 0 };
        }
        let received_bytes = progress.received_bytes - previous.received_bytes;
        let imported_bytes = progress
            .imported_bytes
            .saturating_sub(previous.imported_bytes.max(target.min_imported_bytes));
        target.download_meter.add(now, received_bytes as f64);
        target.import_meter.add(now, imported_bytes as f64);
        if progress.peer_count > 0 {
            target.offered_at = now;
        }
        if received_bytes > 0 {
            self.advanced_at = now;
        }
        self.failure.take_if(|_| imported_bytes > 0);
        received_bytes + imported_bytes > 0
    }

    pub(crate) fn handle_executor_failure(&mut self, reason: &str) {
        self.failure = Some(reason.into());
    }

    /// Ends the bootstrap, because the executor has started at `height`.
    pub(crate) fn handle_position(&mut self, height: u64) {
        if self.is_active() {
            self.target.take_if(|target| target.snapshot.block.height != height);
            self.imported_height = Some(height).filter(|it| *it > 0);
            self.outcome = Some(match height {
                0 => BootstrapState::Replaying,
                _ => BootstrapState::Imported,
            });
        }
    }

    pub(crate) fn update(&mut self, now: Seconds, conditions: Conditions<'_>) {
        let Conditions { candidates, has_signers, is_dialing, is_connected } = conditions;
        if !is_dialing {
            self.dialed_at.get_or_insert(now);
        }
        self.is_connected = is_connected && self.dialed_at.is_some();
        if let Some(snapshot) = self.local_snapshot {
            if self.target.is_none() && candidates.contains(&snapshot) {
                self.target = Some(Target::new(now, snapshot));
            }
            return;
        }
        self.rates.retain(|snapshot, _| candidates.contains(snapshot));
        if !self.is_connected
            || self.disk_fault.is_some()
            || self.target.as_ref().is_some_and(Target::is_downloaded)
        {
            self.advanced_at = now;
            if let Some(target) = &mut self.target {
                (target.trial_start, target.offered_at) =
                    ((now, target.progress.received_bytes), now);
            }
        }
        if let Some(snapshot) = self.select_target(now, candidates)
            && Some(snapshot) != self.get_target()
        {
            let (height, id) = (snapshot.block.height, hex::encode(snapshot.manifest_hash));
            tracing::info!(height, id, "downloading a snapshot");
            (self.target, self.failure) = (Some(Target::new(now, snapshot)), None);
        }
        let (timeout, cause) = match (&self.target, has_signers) {
            (Some(_), _) => (UNAVAILABLE_TIMEOUT, "no peer supplies a trusted snapshot"),
            (None, true) => (SEARCH_TIMEOUT, "no quorum of signers has signed a snapshot"),
            (None, false) => (0.0, "the anchor names no snapshot and no signers"),
        };
        if now - self.advanced_at >= timeout {
            tracing::warn!("{cause}; executing from genesis");
            (self.target, self.outcome) = (None, Some(BootstrapState::Replaying));
        }
    }

    /// Returns `None` if the target stays.
    fn select_target(&mut self, now: Seconds, candidates: &[SnapshotId]) -> Option<SnapshotId> {
        let newest = *candidates.last()?;
        let Some(target) = &mut self.target else { return Some(newest) };
        // The chain's growth during the bootstrap never meets this twice, so a download can end. An old
        // snapshot that a peer has replayed always does.
        let gained_count = newest.block.height.saturating_sub(target.snapshot.block.height);
        let gained_time = gained_count as f64 * self.block_interval.as_secs_f64();
        let spent_time =
            if target.progress.received_bytes > 0 { now - self.started_at } else { 0.0 };
        if gained_time > 2.0 * spent_time && !self.rates.contains_key(&newest) {
            return Some(newest);
        }
        let (rate, is_slow) = target.finish_trial(now)?;
        self.rates.insert(target.snapshot, rate);
        let get_rate =
            |snapshot: &SnapshotId| self.rates.get(snapshot).copied().unwrap_or(f64::INFINITY);
        let best_rate = candidates.iter().map(get_rate).fold(rate, f64::max);
        if best_rate == 0.0 {
            self.rates.clear();
            return Some(newest);
        }
        let is_fast = |snapshot: &&SnapshotId| MIN_SPEEDUP * get_rate(snapshot) >= best_rate;
        candidates.iter().rfind(is_fast).copied().filter(|_| is_slow)
    }

    /// Returns the target once the executor may import it.
    fn find_importable_target(&self, now: Seconds) -> Option<&Target> {
        self.target.as_ref().filter(|target| {
            let is_served = self.has_all_signatures(now) && target.progress.total_bytes.is_some();
            target.is_accepted && (self.local_snapshot.is_some() || is_served)
        })
    }

    /// Returns the target once the blocks around it may have the link.
    pub(crate) fn find_finishing_snapshot(&self, now: Seconds) -> Option<SnapshotId> {
        let target = self.find_importable_target(now)?;
        (target.estimate_download_time(now) <= BLOCK_LEAD_TIME).then_some(target.snapshot)
    }

    pub(crate) fn get_plan(&self, now: Seconds) -> BootstrapPlan {
        let start = match (self.outcome, self.find_importable_target(now)) {
            (Some(BootstrapState::Replaying), _) => ExecutorStart::Replay,
            (None, Some(target)) => ExecutorStart::Import(target.snapshot),
            _ => ExecutorStart::Wait,
        };
        let is_downloading = self.is_active() && self.local_snapshot.is_none();
        BootstrapPlan { download: self.get_target().filter(|_| is_downloading), start }
    }

    /// Returns why the bootstrap does not advance, unless the peers or the headers explain it.
    pub(crate) fn explain_stall(&self) -> Option<StallReason> {
        let blame_executor =
            |detail: &str| StallReason::Executor { height: 1, detail: detail.into() };
        match (&self.target, self.local_snapshot) {
            _ if self.disk_fault.is_some() => self.disk_fault.clone(),
            _ if self.failure.is_some() => self.failure.as_deref().map(blame_executor),
            (Some(target), _) if target.is_downloaded() => target
                .is_accepted
                .then(|| blame_executor("its import of a snapshot does not advance")),
            (None, Some(SnapshotId { block, manifest_hash })) => Some(blame_executor(&format!(
                "snapshot_file: no quorum has signed it, and the anchor has no checkpoint at height \
                 {} with snapshot = \"{}\"",
                block.height,
                hex::encode(manifest_hash)
            ))),
            _ if !self.is_connected => None,
            (Some(target), _) => {
                Some(StallReason::SnapshotUnavailable { height: target.snapshot.block.height })
            }
            (None, None) => Some(StallReason::NoSnapshot),
        }
    }

    pub(crate) fn get_status(&self, now: Seconds) -> BootstrapStatus {
        let state = self.outcome.unwrap_or(match &self.target {
            None => BootstrapState::Searching,
            Some(target) if target.is_downloaded() => BootstrapState::Importing,
            Some(_) => BootstrapState::Downloading,
        });
        let estimate_time = |target: &Target| match target.is_downloaded() {
            false => target.estimate_download_time(now),
            true => target
                .estimate_time(target.progress.imported_bytes, target.import_meter.get_rate(now)),
        };
        let time = self.target.as_ref().filter(|_| self.is_active()).map(estimate_time);
        let time = time.filter(|time| *time < f64::from(u32::MAX));
        BootstrapStatus {
            state,
            snapshot: self.get_target(),
            progress: self.target.as_ref().map(|it| it.progress).unwrap_or_default(),
            eta_seconds: time.map(|time| time.ceil() as u64),
        }
    }
}

#[cfg(test)]
mod tests;
