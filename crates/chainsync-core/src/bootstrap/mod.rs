//! Chooses the snapshot from which an empty executor starts, or gives up and replays.
//! See `journal/snapshots.md`.

mod target;

use std::collections::BTreeMap;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use self::target::{MIN_SPEEDUP, Target, Trial};
use crate::meter::Seconds;
use crate::timeouts::HOLD_DURATION;
use crate::{SnapshotId, StallReason};

/// The import starts this long after the first dials, when every reachable peer has sent its
/// signatures. Otherwise the first peer to connect could choose an old snapshot.
const SIGNATURE_DELAY: Seconds = 0.5;
/// A connected node that knows of no snapshot replays after this long, within the progress promise.
const SEARCH_TIMEOUT: Seconds = 20.0;
/// One that knows of a snapshot, and gets no byte of any. A replay cannot be undone and may take hours.
const UNAVAILABLE_TIMEOUT: Seconds = 120.0;
/// How often the node returns to a snapshot whose peers had left. A liar can come and go at will.
const MAX_RETURN_COUNT: usize = 3;
/// Downloads that outlast their snapshots this often are reported as a stall.
const MIN_REPORTED_LOSS_COUNT: usize = 2;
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
    /// The unverified bytes that have arrived since `received_bytes` last rose.
    #[serde(skip)]
    pub pending_bytes: u64,
    /// The part that the executor has read.
    pub imported_bytes: u64,
    /// Connected peers that claim to have it.
    pub peer_count: usize,
}

/// The snapshot from which the executor's state descends.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ImportedSnapshot {
    /// What the executor has imported.
    pub snapshot: SnapshotId,
    /// Whether the last trusted snapshot of that block was another one. It outlasts the signatures.
    pub is_contradicted: bool,
}

impl ImportedSnapshot {
    /// Returns this record with the verdict of the `trusted` snapshot of its block, if there is one.
    #[must_use]
    pub fn apply_verdict(self, trusted: &[SnapshotId]) -> Self {
        let trusted = trusted.iter().find(|it| it.block == self.snapshot.block);
        let is_contradicted = trusted.map_or(self.is_contradicted, |it| *it != self.snapshot);
        Self { is_contradicted, ..self }
    }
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
    /// The snapshots of which an earlier process has stored chunks.
    pub(crate) stored: &'a [SnapshotId],
    /// Whether the anchor has signers, who may yet name one.
    pub(crate) has_signers: bool,
    pub(crate) is_dialing: bool,
    /// Whether the node has peers and a commit limit, so that it could replay.
    pub(crate) is_connected: bool,
    /// Whether the node has only mirrors, none of which offers the first body. A replay could not start.
    pub(crate) needs_snapshot: bool,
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
    /// The highest [`Target::max_counted_bytes`] of each snapshot that has been the target.
    max_counted_bytes: BTreeMap<SnapshotId, u64>,
    /// The bytes of each download that was left after newer snapshots had displaced it.
    losses: Vec<u64>,
    /// A snapshot that was left only because its peers were absent. An import is final, so the first
    /// peer that offers an older one causes a return to it.
    interrupted: Option<SnapshotId>,
    return_count: usize,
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
            max_counted_bytes: BTreeMap::new(),
            losses: Vec::new(),
            interrupted: None,
            return_count: 0,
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
        progress: SnapshotProgress,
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
        let [received_bytes, imported_bytes] = target.record_progress(now, progress);
        // Bytes that an earlier attempt has had are no progress.
        let max_bytes = self.max_counted_bytes.entry(snapshot).or_default();
        let has_received = received_bytes > 0 || target.max_counted_bytes > *max_bytes;
        *max_bytes = target.max_counted_bytes.max(*max_bytes);
        if has_received {
            self.advanced_at = now;
        }
        self.failure.take_if(|_| imported_bytes > 0);
        (has_received || imported_bytes > 0) && !self.is_repeating_losses()
    }

    /// Whether downloads keep outlasting their snapshots, and this one has not got further than those.
    fn is_repeating_losses(&self) -> bool {
        let is_behind = |target: &Target| {
            !target.is_downloaded() && self.losses.iter().any(|it| *it >= target.max_counted_bytes)
        };
        self.losses.len() >= MIN_REPORTED_LOSS_COUNT && self.target.as_ref().is_some_and(is_behind)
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
        let Conditions { candidates, stored, has_signers, is_dialing, is_connected, .. } =
            conditions;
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
        self.interrupted.take_if(|snapshot| !candidates.contains(snapshot));
        if !self.is_connected
            || self.disk_fault.is_some()
            || self.target.as_ref().is_some_and(Target::is_downloaded)
        {
            self.advanced_at = now;
            self.target.iter_mut().for_each(|target| target.restart_trial(now));
        }
        let resumed = candidates.iter().rfind(|it| self.target.is_none() && stored.contains(it));
        if let Some(snapshot) = resumed.copied().or_else(|| self.select_target(now, candidates))
            && Some(snapshot) != self.get_target()
        {
            let (height, id) = (snapshot.block.height, hex::encode(snapshot.manifest_hash));
            tracing::info!(height, id, "downloading a snapshot");
            let mut target = Target::new(now, snapshot);
            target.is_resumed = resumed.is_some();
            let lost = (self.target.replace(target))
                .filter(|it| it.has_advanced() && !candidates.contains(&it.snapshot));
            self.losses.extend(lost.map(|it| it.max_counted_bytes));
            self.failure = None;
        }
        let (timeout, cause) = match (&self.target, has_signers) {
            (Some(_), _) => (UNAVAILABLE_TIMEOUT, "no peer supplies a trusted snapshot"),
            (None, true) => (SEARCH_TIMEOUT, "no quorum of signers has signed a snapshot"),
            (None, false) => (0.0, "the anchor names no snapshot and no signers"),
        };
        let keeps_target = conditions.needs_snapshot && self.target.is_some();
        if now - self.advanced_at >= timeout && !keeps_target {
            tracing::warn!("{cause}; executing from genesis");
            (self.target, self.outcome) = (None, Some(BootstrapState::Replaying));
        }
    }

    /// Returns the target once connected peers have sent no byte of any snapshot for [`UNAVAILABLE_TIMEOUT`].
    pub(crate) fn find_unavailable_target(&self, now: Seconds) -> Option<SnapshotId> {
        let is_overdue = now - self.advanced_at >= UNAVAILABLE_TIMEOUT;
        self.get_target().filter(|_| is_overdue && self.local_snapshot.is_none())
    }

    /// Whether the executor or the disk keeps the bootstrap from advancing, and not the peers.
    pub(crate) fn has_local_wait(&self) -> bool {
        self.disk_fault.is_some()
            || matches!(self.explain_stall(), Some(StallReason::Executor { .. }))
    }

    /// Returns `None` if the target stays.
    fn select_target(&mut self, now: Seconds, candidates: &[SnapshotId]) -> Option<SnapshotId> {
        let newest = *candidates.last()?;
        let Some(target) = &mut self.target else { return Some(newest) };
        if target.is_resumed && !candidates.contains(&target.snapshot) {
            return Some(newest);
        }
        if (target.progress.peer_count > 0 || target.is_downloaded())
            && let Some(snapshot) = self.interrupted.take_if(|it| *it > target.snapshot)
        {
            self.return_count += 1;
            return Some(snapshot);
        }
        // The chain's growth during the bootstrap never meets this twice, so a download can end. An old
        // snapshot that a peer has replayed always does.
        let gained_count = newest.block.height.saturating_sub(target.snapshot.block.height);
        let gained_time = gained_count as f64 * self.block_interval.as_secs_f64();
        let spent_time = if target.max_counted_bytes > 0 { now - self.started_at } else { 0.0 };
        let spent_time = spent_time + target.estimate_resumed_time(now);
        if gained_time > 2.0 * spent_time && !self.rates.contains_key(&newest) {
            return Some(newest);
        }
        let Trial { rate, is_slow, is_offered } = target.finish_trial(now)?;
        self.rates.insert(target.snapshot, rate);
        let get_rate =
            |snapshot: &SnapshotId| self.rates.get(snapshot).copied().unwrap_or(f64::INFINITY);
        let best_rate = candidates.iter().map(get_rate).fold(rate, f64::max);
        if is_offered {
            self.interrupted.take_if(|it| *it == target.snapshot);
        } else if self.return_count < MAX_RETURN_COUNT {
            let interrupted = (target.max_counted_bytes > 0).then_some(target.snapshot);
            self.interrupted =
                self.interrupted.max(interrupted).max((best_rate == 0.0).then_some(newest));
        }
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
            let is_served = self.has_all_signatures(now)
                && target.progress.total_bytes.is_some()
                && self.interrupted <= Some(target.snapshot);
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
            (Some(target), _) if self.is_repeating_losses() && target.progress.peer_count > 0 => {
                Some(StallReason::SnapshotsOutdated { download_count: self.losses.len() })
            }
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
            true => target.estimate_import_time(now),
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
