use super::*;
use crate::BlockId;

const TOTAL_BYTES: u64 = 1_000_000_000;
const STEPS_PER_SECOND: u64 = 10;

fn build_snapshot(height: u64) -> SnapshotId {
    SnapshotId { block: BlockId { height, ..BlockId::default() }, manifest_hash: [1; 32] }
}

/// A node on a chain with one block a second, which keeps the chunks of each snapshot.
struct Model {
    bootstrap: Bootstrap,
    step: u64,
    is_connected: bool,
    needs_snapshot: bool,
    /// A chunk is verified once it is complete, and lost with its target before that.
    chunk_length: u64,
    total_bytes: u64,
    stored: Vec<SnapshotId>,
    received_bytes: BTreeMap<SnapshotId, u64>,
    pending: Option<(SnapshotId, u64)>,
    /// The last step in which the bootstrap has reported progress.
    advanced_step: u64,
}

impl Model {
    fn new() -> Self {
        let bootstrap = Bootstrap::new(0.0, Duration::from_secs(1));
        Self {
            bootstrap,
            step: 0,
            is_connected: true,
            needs_snapshot: false,
            chunk_length: 1,
            total_bytes: TOTAL_BYTES,
            stored: Vec::new(),
            received_bytes: BTreeMap::new(),
            pending: None,
            advanced_step: 0,
        }
    }

    fn get_time(&self) -> Seconds {
        self.step as f64 / STEPS_PER_SECOND as f64
    }

    /// Each of `offers` is the height of a signed snapshot, and the bytes per second of its peers if it has any.
    fn run_for(
        &mut self,
        seconds: u64,
        offers: &[(u64, Option<u64>)],
    ) -> (BootstrapState, Option<u64>) {
        let candidates = Vec::from_iter(offers.iter().map(|(height, _)| build_snapshot(*height)));
        for _ in 0..seconds * STEPS_PER_SECOND {
            if !self.bootstrap.is_active() {
                break;
            }
            self.step += 1;
            let (now, is_connected) = (self.get_time(), self.is_connected);
            let conditions = Conditions {
                candidates: &candidates,
                stored: &self.stored,
                has_signers: true,
                is_dialing: false,
                is_connected,
                needs_snapshot: self.needs_snapshot,
            };
            self.bootstrap.update(now, conditions);
            let Some(target) = self.bootstrap.get_plan(now).download else { continue };
            let rate = offers.iter().find(|it| it.0 == target.block.height).and_then(|it| it.1);
            let new_bytes = self.pending.filter(|it| it.0 == target).map_or(0, |it| it.1)
                + rate.unwrap_or(0) / STEPS_PER_SECOND;
            let (pending_bytes, bytes) =
                (new_bytes % self.chunk_length, self.received_bytes.entry(target).or_default());
            *bytes = self.total_bytes.min(*bytes + new_bytes - pending_bytes);
            self.pending = Some((target, pending_bytes));
            let progress = SnapshotProgress {
                total_bytes: Some(self.total_bytes),
                received_bytes: *bytes,
                pending_bytes,
                imported_bytes: 0,
                peer_count: usize::from(rate.is_some()),
            };
            if self.bootstrap.handle_progress(now, target, progress) {
                self.advanced_step = self.step;
            }
        }
        let status = self.bootstrap.get_status(self.get_time());
        (status.state, status.snapshot.map(|it| it.block.height))
    }
}

use BootstrapState::{Downloading, Importing, Replaying, Searching};

#[test]
fn node_without_a_snapshot_replays_only_after_it_has_had_peers() {
    let mut model = Model { is_connected: false, ..Model::new() };
    assert_eq!(model.run_for(1000, &[]), (Searching, None));
    model.is_connected = true;
    assert_eq!(model.run_for(19, &[]), (Searching, None));
    assert_eq!(model.bootstrap.explain_stall(), Some(StallReason::NoSnapshot));
    assert_eq!(model.run_for(2, &[]), (Replaying, None));
    assert_eq!(model.bootstrap.get_plan(0.0).start, ExecutorStart::Replay);
}

/// Bug 5704.
#[test]
fn node_that_cannot_replay_reports_an_unavailable_snapshot_and_resumes_its_download() {
    let mut model = Model { needs_snapshot: true, ..Model::new() };
    for (seconds, rate, expected_snapshot) in
        [(119, 0, None), (200, 0, Some(build_snapshot(1000))), (1, 1_000_000, None)]
    {
        assert_eq!(model.run_for(seconds, &[(1000, Some(rate))]), (Downloading, Some(1000)));
        assert_eq!(model.bootstrap.find_unavailable_target(model.get_time()), expected_snapshot);
    }
}

#[test]
fn peers_that_claim_snapshots_and_send_nothing_delay_a_replay_by_two_minutes() {
    let (mut model, offers) = (Model::new(), [(1000, Some(0)), (2000, Some(0))]);
    assert_eq!(model.run_for(119, &offers).0, Downloading);
    assert!(matches!(
        model.bootstrap.explain_stall(),
        Some(StallReason::SnapshotUnavailable { .. })
    ));
    assert_eq!(model.run_for(2, &offers), (Replaying, None));
}

/// Bug 2264.
#[test]
fn disk_fault_is_the_stall_reason_and_causes_no_replay_or_other_target() {
    let mut model = Model::new();
    model.run_for(1, &[(1000, Some(0)), (2000, Some(100_000_000))]);
    let fault = Some(StallReason::DiskFull { height: 1, detail: String::new() });
    model.bootstrap.disk_fault = fault.clone();
    assert_eq!(model.run_for(300, &[(1000, Some(0)), (2000, Some(0))]), (Downloading, Some(2000)));
    assert_eq!(model.bootstrap.explain_stall(), fault);
    model.bootstrap.disk_fault = None;
    let offers = [(1000, Some(0)), (2000, Some(100_000_000))];
    assert_eq!(model.run_for(10, &offers), (Importing, Some(2000)));
}

#[test]
fn older_snapshot_replaces_one_that_liars_withhold_or_drip() {
    for (rate, seconds) in [(None, 16), (Some(0), 31), (Some(200_000), 31)] {
        let offers = [(1000, Some(100_000_000)), (2000, rate)];
        assert_eq!(Model::new().run_for(seconds, &offers), (Importing, Some(1000)), "{rate:?}");
    }
}

/// A client relays the signatures of a new snapshot every 2 s, and only a mirror supplies chunks.
#[test]
#[should_panic(expected = "bug 9216")]
fn offered_snapshot_is_tried_although_newer_ones_keep_being_signed() {
    let mut model = Model::new();
    model.needs_snapshot = true;
    for height in (2000..2060).step_by(2) {
        model.run_for(2, &[(1000, Some(100_000_000)), (height, None), (height + 2, None)]);
    }
    let received_bytes = model.received_bytes.get(&build_snapshot(1000));
    assert!(received_bytes.is_some(), "bug 9216: the only offered snapshot is never tried");
}

#[test]
fn liar_that_starts_fast_and_then_drips_is_replaced() {
    let mut model = Model::new();
    model.run_for(25, &[(1000, Some(100_000_000)), (2000, Some(20_000_000))]);
    let offers = [(1000, Some(100_000_000)), (2000, Some(200_000))];
    assert_eq!(model.run_for(50, &offers), (Importing, Some(1000)));
}

#[test]
fn eta_follows_the_download_while_the_import_waits_for_a_chunk() {
    let mut model = Model::new();
    model.run_for(10, &[(1000, Some(10_000_000))]);
    let progress =
        SnapshotProgress { imported_bytes: 1, ..model.bootstrap.get_status(10.0).progress };
    model.bootstrap.handle_progress(10.0, build_snapshot(1000), progress);
    assert!(matches!(model.bootstrap.get_status(10.0).eta_seconds, Some(80..=100)));
}

/// Bug 2265.
#[test]
fn repeated_import_is_progress_unless_it_keeps_failing() {
    let mut model = Model::new();
    model.run_for(2, &[(1000, Some(TOTAL_BYTES))]);
    let bootstrap = &mut model.bootstrap;
    for expected in [true, true, false, false] {
        for imported_bytes in [0, 500] {
            let progress =
                SnapshotProgress { imported_bytes, ..bootstrap.get_status(2.0).progress };
            let has_advanced = bootstrap.handle_progress(2.0, build_snapshot(1000), progress);
            assert_eq!(has_advanced, expected && imported_bytes > 0);
            assert_eq!(bootstrap.get_status(2.0).progress, progress);
        }
        assert_eq!(bootstrap.failure.is_none(), expected);
        bootstrap.handle_executor_failure("connection reset");
    }
}

#[test]
fn slow_link_returns_to_the_newest_snapshot_after_one_trial() {
    let offers = [(1000, Some(500_000)), (2000, Some(500_000))];
    assert_eq!(Model::new().run_for(2045, &offers), (Importing, Some(2000)));
}

#[test]
fn snapshot_that_the_peers_drop_is_replaced_by_a_newer_one() {
    let mut model = Model::new();
    assert_eq!(model.run_for(30, &[(1000, Some(10_000_000))]), (Downloading, Some(1000)));
    let offers = [(1020, Some(100_000_000)), (1030, Some(100_000_000))];
    assert_eq!(model.run_for(16, &offers), (Importing, Some(1030)));
}

#[test]
fn replayed_old_snapshot_is_abandoned_however_late_the_newest_is_known() {
    let (mut model, old) = (Model::new(), (1000, Some(10_000_000)));
    assert_eq!(model.run_for(90, &[old]), (Downloading, Some(1000)));
    assert_eq!(model.run_for(1, &[old, (900_000, Some(1))]), (Downloading, Some(900_000)));
}

#[test]
fn new_snapshots_do_not_keep_a_longer_download_from_ending() {
    let mut model = Model::new();
    let run_interval = |index: u64| {
        let offers = Vec::from_iter((0..=index).map(|it| (1000 + 40 * it, Some(10_000_000))));
        model.run_for(40, &offers)
    };
    assert_eq!(Vec::from_iter((0..3).map(run_interval))[2], (Importing, Some(1000)));
}

#[test]
fn import_waits_for_the_block_and_for_the_signatures_of_all_dialed_peers() {
    let (mut model, snapshot) = (Model::new(), build_snapshot(1000));
    model.run_for(1, &[(1000, Some(1000))]);
    assert_eq!(model.bootstrap.get_plan(1.0).start, ExecutorStart::Wait);
    model.bootstrap.set_block_verdict(Some(true));
    let starts = [0.2, 1.0].map(|now| model.bootstrap.get_plan(now).start);
    assert_eq!(starts, [ExecutorStart::Wait, ExecutorStart::Import(snapshot)]);
    model.bootstrap.set_block_verdict(Some(false));
    assert_eq!(model.bootstrap.get_plan(1.0), BootstrapPlan::default());
}

/// Bug 3902.
#[test]
fn chunk_that_outlasts_a_trial_is_progress() {
    let mut model = Model { chunk_length: 3_000_000, total_bytes: 6_000_000, ..Model::new() };
    let offers = [(1000, Some(60_000)), (2000, Some(60_000))];
    assert_eq!(model.run_for(101, &offers), (Importing, Some(2000)));
}

#[test]
fn bytes_that_complete_no_chunk_delay_a_replay_only_once() {
    let mut model = Model { chunk_length: u64::MAX, ..Model::new() };
    let offers = [(1000, Some(10_000_000)), (2000, Some(10_000_000))];
    assert_eq!(model.run_for(150, &offers), (Replaying, None));
}

/// Bug 3903.
#[test]
fn downloads_that_outlast_their_snapshots_are_no_progress() {
    let mut model = Model::new();
    for (index, has_advanced) in [true, true, false, false].into_iter().enumerate() {
        let height = 1000 + 10 * index as u64;
        assert_eq!(model.run_for(30 - index as u64, &[(height, Some(10_000_000))]).1, Some(height));
        assert_eq!(model.advanced_step == model.step, has_advanced, "{index}");
    }
    let expected = StallReason::SnapshotsOutdated { download_count: 3 };
    assert_eq!(model.bootstrap.explain_stall(), Some(expected));
    model.run_for(10, &[(1030, Some(10_000_000))]);
    assert_eq!(model.advanced_step, model.step);
}

/// Bug 3904.
#[test]
fn stored_download_is_resumed_unless_it_is_complete_or_far_behind() {
    for (stored_bytes, newest_height, expected_height) in [
        (TOTAL_BYTES / 2, 1060, 1000),
        (TOTAL_BYTES / 2, 900_000, 900_000),
        (TOTAL_BYTES, 1060, 1060),
    ] {
        let mut model = Model { stored: vec![build_snapshot(1000)], ..Model::new() };
        model.received_bytes.insert(model.stored[0], stored_bytes);
        let offers = [1000, newest_height].map(|height| (height, Some(10_000_000)));
        assert_eq!(model.run_for(30, &offers), (Downloading, Some(expected_height)));
    }
}

/// Bug 3905.
#[test]
fn outage_of_all_holders_neither_selects_an_older_snapshot_nor_restarts_the_download() {
    for outage_seconds in 1..60 {
        let (mut model, offers) =
            (Model::new(), [(1000, Some(TOTAL_BYTES)), (2000, Some(10_000_000))]);
        model.run_for(60, &offers);
        model.run_for(outage_seconds, &[(1000, None), (2000, None)]);
        assert_eq!(model.run_for(41, &offers), (Importing, Some(2000)), "{outage_seconds} s");
    }
}

/// Bug 3109.
#[test]
fn stored_snapshot_that_needs_a_repair_times_out() {
    let mut model = Model::new();
    assert_eq!(model.run_for(2, &[(1000, Some(TOTAL_BYTES))]), (Importing, Some(1000)));
    model.received_bytes.insert(build_snapshot(1000), TOTAL_BYTES - 1);
    assert_eq!(model.run_for(121, &[(1000, None)]), (Replaying, None));
}
