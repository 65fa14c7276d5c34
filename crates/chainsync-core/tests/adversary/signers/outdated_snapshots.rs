//! Holders that replace each snapshot faster than a node downloads it.

use chainsync_core::{ExecutorStart, SnapshotId, SnapshotProgress};

use super::*;

const DOWNLOAD_SECONDS: u64 = 100;
const BYTES_PER_SECOND: u64 = 10_000_000;

/// Returns the stall reason of an empty follower that has neither a whole snapshot nor started a replay after 10 minutes.
/// Its peer has every body, and the two newest snapshots. A new one comes every `interval_seconds`.
fn run_bootstrap(interval_seconds: u64) -> Result<(), Option<StallReason>> {
    let honest = Branch::new(200);
    let mut settings = skip_heartbeat_wait(Settings::default());
    settings.config.max_tip_age = Some(Duration::from_secs(3600));
    let mut harness = start_with_settings(&[&honest], settings);
    harness.coordinator.allow_snapshot_import();
    harness.emit(Event::ExecutorEmpty { local_snapshot: None });
    let mut received_bytes = std::collections::BTreeMap::new();
    for second in 0..600 {
        let height = 100 + second / interval_seconds;
        let block = BlockId { height, hash: honest.hashes[height as usize] };
        let newest = SnapshotId { block, manifest_hash: [1; 32] };
        if second % interval_seconds == 0 {
            let keys = [0, 1].map(|key| SigningKey::from_secret(&[key; 32]));
            let signatures = keys.map(|key| key.sign_snapshot(honest.hashes[0], newest));
            harness.send_message(0, Message::SnapshotSignatures(signatures.into()));
        }
        run_with_clock(&mut harness, 1, Some(&honest));
        let plan = harness.coordinator.get_bootstrap_plan();
        if plan.start == ExecutorStart::Replay {
            return Ok(());
        }
        let Some(target) = plan.download else { continue };
        let (bytes, is_held) =
            (received_bytes.entry(target).or_insert(0), target.block.height + 1 >= height);
        let total_bytes = DOWNLOAD_SECONDS * BYTES_PER_SECOND;
        *bytes = total_bytes.min(*bytes + u64::from(is_held) * BYTES_PER_SECOND);
        if *bytes == total_bytes {
            return Ok(());
        }
        let progress = SnapshotProgress {
            total_bytes: Some(total_bytes),
            received_bytes: *bytes,
            peer_count: is_held.into(),
            ..Default::default()
        };
        harness.coordinator.handle_snapshot_progress(target, progress);
    }
    Err(harness.get_status().stall_reason)
}

#[test]
#[should_panic(expected = "bug 3903: Err(Some(SnapshotsOutdated")]
fn bootstrap_ends_although_each_download_outlasts_its_snapshot() {
    assert_eq!(run_bootstrap(DOWNLOAD_SECONDS), Ok(()));
    let result = run_bootstrap(DOWNLOAD_SECONDS * 3 / 10);
    assert!(result.is_ok(), "bug 3903: {result:?}");
}
