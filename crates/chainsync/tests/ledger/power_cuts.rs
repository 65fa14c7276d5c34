//! A kill and three power cuts before each sync of saves, compactions, restarts and a rewind.

use std::path::Path;

use chainsync::{Executor, Ledger};
use rand::SeedableRng;
use rand::rngs::SmallRng;
use rayon::prelude::*;
use tempfile::TempDir;

use crate::crash_recorder::{CrashImage, CrashRecorder};
use crate::fixture::{Branch, SMALL_MEMORY_BYTES, create_ledger, execute_blocks, start_ledger};

/// Executes `branch` with restarts, rewinds it to genesis, and executes its first blocks again.
fn record_crashes(
    branch: &Branch,
    seed: u64,
    is_sync_ignored: fn(&Path) -> bool,
) -> Vec<CrashImage> {
    let directory = TempDir::new().unwrap();
    let recorder = CrashRecorder::start(directory.path(), seed, is_sync_ignored);
    let execute_to_height = |end_height: u64, is_stopped: bool| {
        let (mut ledger, position) = start_ledger(directory.path(), SMALL_MEMORY_BYTES);
        let start_height = position.map_or(0, |block| block.height);
        recorder.set_durable_height(start_height);
        for height in start_height + 1..=end_height {
            let acknowledgement = execute_blocks(&mut ledger, &[branch.get_block(height)]);
            recorder.set_durable_height(acknowledgement.unwrap().durable_height);
        }
        if is_stopped {
            ledger.stop().unwrap();
            recorder.set_durable_height(end_height);
        }
    };
    // The later blocks read the accounts of each recovered state.
    let end_height = branch.get_tip_height() * 3 / 4;
    execute_to_height(end_height / 2, false);
    execute_to_height(end_height, true);
    recorder.set_durable_height(0);
    assert!(Ledger::remove_state_above(directory.path(), 1).unwrap());
    execute_to_height(3, true);
    recorder.finish()
}

/// Describes how the recovery from `image` loses a durable block, fails or gives a wrong digest.
fn find_recovery_fault(branch: &Branch, image: &CrashImage) -> Option<String> {
    let directory = TempDir::new().unwrap();
    image.write_files(directory.path());
    let expected = branch.get_state(branch.get_tip_height()).compute_digest();
    let mut ledger = create_ledger(directory.path(), 1 << 20);
    let result = branch.resume(&mut ledger).and_then(|it| ledger.stop().map(|()| it));
    let CrashImage { crash, durable_height, .. } = image;
    let is_correct =
        matches!(result, Ok((height, digest)) if height >= *durable_height && digest == expected);
    (!is_correct).then(|| format!("{crash:?} at durable_height {durable_height}: {result:?}"))
}

#[test]
fn crash_at_any_sync_keeps_the_durable_blocks_and_the_digest() {
    let branch = Branch::draw(&mut SmallRng::seed_from_u64(10), 40, 30);
    let images = record_crashes(&branch, 10, |_| false);
    assert!(images.len() > 200, "only {} images; is fsync still replaced?", images.len());
    assert_eq!(images.par_iter().find_map_any(|image| find_recovery_fault(&branch, image)), None);
}

#[test]
fn check_fails_without_any_one_kind_of_sync() {
    let branch = Branch::draw(&mut SmallRng::seed_from_u64(11), 8, 30);
    let filters: [fn(&Path) -> bool; 5] = [
        |path| path.join(Ledger::DIRECTORY_NAME).exists(),
        |path| path.ends_with(Ledger::DIRECTORY_NAME),
        |path| path.ends_with("tables"),
        |path| path.parent().unwrap().ends_with("tables"),
        |path| path.is_file() && path.parent().unwrap().ends_with(Ledger::DIRECTORY_NAME),
    ];
    for (index, is_sync_ignored) in filters.into_iter().enumerate() {
        let images = record_crashes(&branch, 11, is_sync_ignored);
        let has_fault = images.iter().any(|image| find_recovery_fault(&branch, image).is_some());
        assert!(has_fault, "filter {index}");
    }
}
