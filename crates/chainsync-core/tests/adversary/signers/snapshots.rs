//! Snapshot signatures, and the start of an empty executor from a snapshot.

use chainsync_core::wire::SnapshotSignature;
use chainsync_core::{ExecutorStart, ImportedSnapshot, Reload, SnapshotId, SnapshotProgress};

use super::*;

const RETAINED_COUNT: u64 = 30;

fn build_snapshot(branch: &Branch, height: u64, state: u8) -> SnapshotId {
    let block = BlockId { height, hash: branch.hashes[height as usize] };
    SnapshotId { block, manifest_hash: [state; 32] }
}

fn sign_snapshot(key: u8, branch: &Branch, snapshot: SnapshotId) -> SnapshotSignature {
    SigningKey::from_secret(&[key; 32]).sign_snapshot(branch.hashes[0], snapshot)
}

fn send_votes(harness: &mut Harness, keys: &[u8], snapshot: SnapshotId) {
    let signatures = keys.iter().map(|key| sign_snapshot(*key, &harness.honest, snapshot));
    harness.send_message(0, Message::SnapshotSignatures(signatures.collect()));
    harness.run_for(0.5);
}

fn emit_event(harness: &mut Harness, event: Event) {
    harness.coordinator.handle_event(harness.read_clocks(), event).unwrap();
}

/// Returns a pruned follower whose executor is empty, and the chain of 200 blocks that its peer has.
fn start_empty_follower() -> (Harness, Rc<Branch>) {
    let (honest, mut settings) = (Branch::new(200), skip_heartbeat_wait(Settings::default()));
    settings.config.retain_blocks = Some(RETAINED_COUNT);
    let mut harness = start_with_settings(&[&honest], settings);
    harness.coordinator.allow_snapshot_import();
    emit_event(&mut harness, Event::ExecutorEmpty { local_snapshot: None });
    (harness, honest)
}

/// Reports the whole download of the planned snapshot, if there is one.
fn report_download(harness: &mut Harness) {
    let Some(snapshot) = harness.coordinator.get_bootstrap_plan().download else { return };
    let progress =
        SnapshotProgress { total_bytes: Some(9), received_bytes: 9, ..Default::default() };
    harness.coordinator.handle_snapshot_progress(snapshot, progress);
}

/// Returns the order for the executor after that report.
fn finish_download(harness: &mut Harness) -> ExecutorStart {
    report_download(harness);
    harness.run_for(1.0);
    harness.coordinator.get_bootstrap_plan().start
}

#[test]
fn snapshot_needs_a_quorum_and_a_block_of_the_chain_within_the_commit_limit() {
    let (mut harness, honest) = start_empty_follower();
    let [snapshot, false_snapshot] = [1, 2].map(|state| build_snapshot(&honest, 150, state));
    send_votes(&mut harness, &[2, 2, 3, 4], false_snapshot);
    send_votes(&mut harness, &[0], snapshot);
    assert_eq!(harness.coordinator.get_bootstrap_plan().download, None);
    assert_eq!(harness.get_status().signers.snapshot_conflict_height, Some(150));
    let block = BlockId { height: 160, ..snapshot.block };
    send_votes(&mut harness, &[0, 1], SnapshotId { block, ..snapshot });
    send_votes(&mut harness, &[1], snapshot);
    send_signatures(&mut harness, 0, &honest, [149; 2]);
    assert_eq!(finish_download(&mut harness), ExecutorStart::Wait);
    send_signatures(&mut harness, 0, &honest, [160; 2]);
    harness.run_for(1.0);
    assert_eq!(finish_download(&mut harness), ExecutorStart::Import(snapshot));

    let anchor =
        chainsync_core::Anchor { revoked_height: 150, ..harness.coordinator.anchor().clone() };
    let addresses = harness.coordinator.get_config().addresses.clone();
    emit_event(&mut harness, Event::from(Reload::new(addresses, anchor)));
    assert_eq!(harness.coordinator.get_bootstrap_plan().start, ExecutorStart::Wait);
}

#[test]
fn forged_snapshot_signature_bans_its_sender_and_is_not_restored() {
    let (mut harness, honest) = start_empty_follower();
    let valid = sign_snapshot(0, &honest, build_snapshot(&honest, 150, 1));
    let forged = SnapshotSignature { snapshot: build_snapshot(&honest, 150, 2), ..valid };
    harness.send_message(0, Message::SnapshotSignatures(vec![forged]));
    harness.run_for(0.5);
    assert_eq!(harness.get_status().counters.bans, 1);
    harness.coordinator.restore_snapshot_signatures(vec![forged, valid]);
    assert_eq!(harness.coordinator.list_snapshot_signatures(), [valid]);
}

/// The executor may end up at the snapshot, at an older one or at genesis, also after a restart.
#[test]
fn import_overlaps_only_the_retained_and_later_bodies_and_commits_nothing() {
    for (height, restarts) in [0, 100, 180].into_iter().flat_map(|it| [(it, false), (it, true)]) {
        let (mut harness, honest) = start_empty_follower();
        let snapshot = build_snapshot(&honest, 180, 1);
        send_votes(&mut harness, &[0, 1], snapshot);
        run_with_clock(&mut harness, 2, Some(&honest));
        assert_eq!(finish_download(&mut harness), ExecutorStart::Import(snapshot));
        run_with_clock(&mut harness, 2, Some(&honest));
        let status = harness.get_status();
        assert_eq!((status.first_body_height, status.downloaded_height), (161, 200));
        assert_eq!((status.committed.height, status.executed_height), (0, 0));
        assert_eq!(status.state, SyncState::Syncing);
        if restarts {
            let addresses = harness.coordinator.get_config().addresses.clone();
            let config = Config::new(harness.coordinator.anchor().clone(), addresses);
            harness.restart_node(Config { retain_blocks: Some(RETAINED_COUNT), ..config }, 201);
            emit_event(&mut harness, Event::ExecutorFailed { reason: "absent".into() });
            run_with_clock(&mut harness, 2, Some(&honest));
            assert_eq!(harness.get_status().committed.height, 0);
        }
        let position = build_snapshot(&honest, height, 1).block;
        emit_event(&mut harness, Event::ExecutorReady { position });
        run_with_clock(&mut harness, 5, Some(&honest));
        let status = harness.get_status();
        assert_eq!((status.committed.height, status.state), (190, SyncState::Synced), "{height}");
    }
}

#[test]
fn signer_signs_an_export_once_a_quorum_has_signed_its_block() {
    let honest = Branch::new(200);
    let mut harness = start_with_settings(&[&honest], create_signer_settings());
    harness.run_to_height(190, 20.0);
    let snapshot = build_snapshot(&honest, 150, 1);
    let abandoned = SnapshotId { block: BlockId { height: 160, ..snapshot.block }, ..snapshot };
    harness.coordinator.set_exported_snapshots(vec![snapshot, abandoned]);
    send_votes(&mut harness, &[0, 1], build_snapshot(&honest, 100, 1));
    let list_own = |harness: &Harness| {
        let mut signatures = harness.coordinator.list_snapshot_signatures();
        signatures.retain(|it| it.signer == SigningKey::from_secret(&[2; 32]).public_key());
        signatures
    };
    assert_eq!(list_own(&harness), []);
    run_with_clock(&mut harness, 2, Some(&honest));
    assert_eq!(list_own(&harness), [sign_snapshot(2, &honest, snapshot)]);
}

#[test]
fn local_snapshot_needs_a_checkpoint_with_its_id_and_its_block() {
    let (mut harness, honest) = start_empty_follower();
    let snapshot = build_snapshot(&honest, 150, 1);
    let mut anchor = harness.coordinator.anchor().clone();
    anchor.checkpoints.extend([150, 160].map(|height| (height, honest.hashes[height as usize])));
    anchor.snapshots.insert(150, snapshot.manifest_hash);
    let addresses = harness.coordinator.get_config().addresses.clone();
    emit_event(&mut harness, Event::from(Reload::new(addresses, anchor)));
    let other_block = BlockId { hash: honest.hashes[1], ..snapshot.block };
    let others = [build_snapshot(&honest, 150, 2), build_snapshot(&honest, 160, 1)];
    send_votes(&mut harness, &[0, 1], others[0]);
    for other in others.into_iter().chain([SnapshotId { block: other_block, ..snapshot }]) {
        emit_event(&mut harness, Event::ExecutorEmpty { local_snapshot: Some(other) });
        harness.run_for(30.0);
        assert_eq!(harness.coordinator.get_bootstrap_plan(), Default::default());
        assert!(
            harness.get_status().stall_reason.unwrap().to_string().contains("no checkpoint at")
        );
    }
    emit_event(&mut harness, Event::ExecutorEmpty { local_snapshot: Some(snapshot) });
    harness.run_for(0.5);
    assert_eq!(harness.coordinator.get_bootstrap_plan().start, ExecutorStart::Import(snapshot));
}

/// All peers but the last to connect replay the signatures of an old snapshot, and serve it at once.
#[test]
fn import_waits_for_the_listed_addresses_beyond_the_slots() {
    let (honest, mut settings) = (Branch::new(200), Settings::default());
    settings.config.max_peers = 2;
    let keys = (0..3).map(|key| SigningKey::from_secret(&[key; 32]).public_key());
    settings.config.anchor.signers = keys.collect();
    let create_server = |_| Server { round_trip: 0.3, ..Server::new(&honest, 1e8) };
    let mut harness = Harness::new(settings, &honest, (0..40).map(create_server).collect());
    harness.coordinator.allow_snapshot_import();
    emit_event(&mut harness, Event::ExecutorEmpty { local_snapshot: None });
    let mut seen_indexes = std::collections::BTreeSet::new();
    let mut honest_index = None;
    let snapshot = (0..300).find_map(|_| {
        harness.run_for(0.1);
        let indexes = Vec::from_iter((0..40).filter(|index| harness.find_peer(*index).is_some()));
        for index in indexes {
            if seen_indexes.insert(index) && seen_indexes.len() == 40 {
                honest_index = Some(index);
            }
            let height = if Some(index) == honest_index { 180 } else { 10 };
            let sign_with_key =
                |key| sign_snapshot(key, &honest, build_snapshot(&honest, height, 1));
            harness
                .send_message(index, Message::SnapshotSignatures([0, 1].map(sign_with_key).into()));
            send_signatures(&mut harness, index, &honest, [190; 2]);
        }
        report_download(&mut harness);
        let ExecutorStart::Import(snapshot) = harness.coordinator.get_bootstrap_plan().start else {
            return None;
        };
        Some(snapshot)
    });
    assert_eq!(snapshot, Some(build_snapshot(&honest, 180, 1)));
}

/// Bug 2262.
#[test]
fn older_snapshot_is_tried_only_if_a_peer_has_its_next_block() {
    for (first_body_height, tries_older) in [(101, true), (102, false)] {
        let honest = Branch::new(200);
        let mut server = Server::new(&honest, 1e8);
        server.claim.first_body_height = first_body_height;
        let mut harness = start_with_servers(&honest, vec![server], Settings::default());
        harness.coordinator.allow_snapshot_import();
        emit_event(&mut harness, Event::ExecutorEmpty { local_snapshot: None });
        let [older, newer] = [100, 150].map(|height| build_snapshot(&honest, height, 1));
        send_votes(&mut harness, &[0, 1], newer);
        send_votes(&mut harness, &[0, 1], older);
        let targets = Vec::from_iter((0..30).map(|_| {
            run_with_clock(&mut harness, 1, Some(&honest));
            harness.coordinator.get_bootstrap_plan().download.unwrap()
        }));
        assert_eq!(targets.contains(&older), tries_older, "{first_body_height}");
    }
}

/// Bug 2266.
#[test]
fn status_and_conflict_follow_the_snapshot_that_the_executor_has_imported() {
    let (mut harness, honest) = start_empty_follower();
    let [signed, imported] = [1, 2].map(|state| build_snapshot(&honest, 150, state));
    send_votes(&mut harness, &[0, 1], signed);
    run_with_clock(&mut harness, 2, Some(&honest));
    emit_event(&mut harness, Event::ExecutorReady { position: imported.block });
    harness.coordinator.handle_snapshot_progress(imported, SnapshotProgress::default());
    let record = ImportedSnapshot { snapshot: imported, is_contradicted: false };
    harness.coordinator.check_imported_snapshot(Some(record));
    let status = harness.get_status();
    assert_eq!(status.bootstrap.unwrap().snapshot, Some(imported));
    assert_eq!(status.signers.snapshot_conflict_height, Some(150));
}

/// Returns a follower that has imported `state` at height 100, and its record of that import. The
/// signers have only a later snapshot. The right state is 1.
fn start_after_old_import(state: u8) -> (Harness, Rc<Branch>, ImportedSnapshot) {
    let (mut harness, honest) = start_empty_follower();
    let snapshot = build_snapshot(&honest, 100, state);
    emit_event(&mut harness, Event::ExecutorReady { position: snapshot.block });
    send_votes(&mut harness, &[0, 1], build_snapshot(&honest, 150, 1));
    run_with_clock(&mut harness, 2, Some(&honest));
    let record = ImportedSnapshot { snapshot, is_contradicted: false };
    let record = harness.coordinator.check_imported_snapshot(Some(record)).unwrap();
    (harness, honest, record)
}

/// The two runs differ only in a hash that no other input names.
#[test]
#[should_panic(expected = "bug 2266")]
fn wrong_import_is_reported_although_no_signer_has_its_block_any_more() {
    let [right, wrong] = [1, 2].map(|state| start_after_old_import(state).2);
    assert!(!right.is_contradicted);
    assert!(wrong.is_contradicted, "bug 2266: the wrong import is not detected");
}

#[test]
fn later_export_shows_a_wrong_import_whose_block_no_signer_has() {
    for (state, expected) in [(1, None), (2, Some(150))] {
        let (mut harness, honest, _) = start_after_old_import(state);
        harness.coordinator.set_exported_snapshots(vec![build_snapshot(&honest, 150, state)]);
        assert_eq!(harness.get_status().signers.snapshot_conflict_height, expected);
    }
}

/// Bug 2266 and K33.
#[test]
fn contradicted_import_stalls_a_signer_and_voids_its_exports_beyond_the_signatures() {
    let honest = Branch::new(200);
    let mut harness = start_with_settings(&[&honest], create_signer_settings());
    harness.run_to_height(190, 20.0);
    let snapshot = build_snapshot(&honest, 100, 2);
    let mut record = Some(ImportedSnapshot { snapshot, is_contradicted: false });
    // One key proves nothing, and the last two votes displace the signatures at height 100.
    for (keys, height, is_stalled) in
        [(&[0][..], 100, false), (&[1], 100, true), (&[0, 1], 120, true), (&[0, 1], 140, true)]
    {
        send_votes(&mut harness, keys, build_snapshot(&honest, height, 1));
        record = harness.coordinator.check_imported_snapshot(record);
        run_with_clock(&mut harness, 2, Some(&honest));
        let expected = is_stalled.then_some(StallReason::SnapshotContradicted { height: 100 });
        assert_eq!(harness.get_status().stall_reason, expected, "{keys:?} at {height}");
    }
    harness.coordinator.set_exported_snapshots(vec![build_snapshot(&honest, 150, 2)]);
    run_with_clock(&mut harness, 2, Some(&honest));
    assert_eq!(harness.coordinator.list_snapshot_signatures().len(), 4);
}

/// Bug 3904. The stored snapshot is the target before any peer has offered its next block.
#[test]
fn stored_snapshot_is_resumed_only_if_a_peer_has_its_next_block() {
    for (first_body_height, resumes) in [(141, true), (142, false)] {
        let honest = Branch::new(200);
        let mut server = Server::new(&honest, 1e8);
        server.claim.first_body_height = first_body_height;
        let mut harness = start_with_servers(&honest, vec![server], Settings::default());
        let [older, newer] = [140, 150].map(|height| build_snapshot(&honest, height, 1));
        let sign = |snapshot| [0, 1].map(|key| sign_snapshot(key, &honest, snapshot));
        harness.coordinator.restore_snapshot_signatures([sign(older), sign(newer)].concat());
        harness.coordinator.set_stored_snapshots(vec![older]);
        harness.coordinator.allow_snapshot_import();
        emit_event(&mut harness, Event::ExecutorEmpty { local_snapshot: None });
        run_with_clock(&mut harness, 3, Some(&honest));
        let expected = if resumes { older } else { newer };
        assert_eq!(harness.coordinator.get_bootstrap_plan().download, Some(expected));
    }
}

/// The only peer relays the signers' heartbeats and commits, but of their snapshots only an old one.
#[test]
#[should_panic(expected = "bug K11")]
fn only_peer_cannot_make_a_node_import_an_old_snapshot() {
    let (mut harness, honest) = start_empty_follower();
    let old = build_snapshot(&honest, 10, 1);
    send_votes(&mut harness, &[0, 1], old);
    run_with_clock(&mut harness, 2, Some(&honest));
    assert_ne!(finish_download(&mut harness), ExecutorStart::Import(old), "bug K11");
}

/// Bug 5110. The retention starts at 71 for the snapshot's block, and at 161 for the commit limit.
#[test]
fn no_commit_after_an_import_passes_a_missing_body_of_a_consumer() {
    for height in [50, 90, 100] {
        let (mut harness, honest) = start_empty_follower();
        emit_event(&mut harness, Event::RetainFrom { height });
        let snapshot = build_snapshot(&honest, 100, 1);
        send_votes(&mut harness, &[0, 1], snapshot);
        run_with_clock(&mut harness, 2, Some(&honest));
        assert_eq!(finish_download(&mut harness), ExecutorStart::Import(snapshot));
        emit_event(&mut harness, Event::ExecutorReady { position: snapshot.block });
        for _ in 0..500 {
            harness.run_for(0.01);
            let status = harness.get_status();
            assert!(status.committed.height == 0 || status.first_body_height <= height, "{height}");
        }
        assert_eq!(harness.get_status().committed.height, 190);
    }
}
