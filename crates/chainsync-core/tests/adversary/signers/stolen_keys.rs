//! A stolen key beside a lost signer.

use super::*;

/// Returns the status of signer 2, which is at the honest tip, 90 s after the loss of signer 0.
/// Key 1 is stolen, and names a false tip from `delay_seconds` after that loss.
fn run_with_false_tip(delay_seconds: u64) -> chainsync_core::Status {
    let honest = Branch::new(100);
    let fork = honest.create_fork(100, 112, 1, 1);
    let mut settings = create_signer_settings();
    settings.config.max_tip_age = Some(Duration::from_secs(3600));
    let mut harness = start_with_settings(&[&honest], settings);
    run_with_clock(&mut harness, 8, Some(&honest));
    assert_eq!(harness.get_status().state, SyncState::Synced);
    for second in 0..90 {
        let tip_height = if second < delay_seconds { 100 } else { 112 };
        harness.send_message(0, sign_heartbeat(1, &harness, &fork, [90, tip_height]));
        harness.run_for(1.0);
    }
    harness.get_status()
}

#[test]
#[should_panic(expected = "bug 365")]
fn false_tip_just_after_the_loss_of_a_signer_does_not_stall_the_third() {
    let control = run_with_false_tip(30);
    assert_eq!((control.state, control.stall_reason), (SyncState::Synced, None));
    let status = run_with_false_tip(10);
    assert!(
        !matches!(status.stall_reason, Some(StallReason::BehindSigners { .. })),
        "bug 365: {:?}",
        status.stall_reason
    );
    assert_eq!(status.state, SyncState::Synced);
}
