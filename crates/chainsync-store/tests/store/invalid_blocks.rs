//! The marks of blocks that failed execution.

use chainsync_core::{
    BlockId, ChainRecord, CommitState, DeepFork, LogId, Rival, SignerConflict, SigningKey, Storage,
    Work,
};
use chainsync_store::fs::memory::Tail;

use crate::fixtures::Disk;

#[test]
fn every_mark_survives_a_power_cut_beside_the_most_signatures() {
    let (disk, chain) = Disk::with_chain(0, 10);
    let block = chain.get_block(10);
    let signature = SigningKey::from_secret(&[1; 32]).sign_block(chain.get_block(0).hash, block);
    // Shorter lists follow longer ones, as after `invalid-blocks clear`.
    for heights in [0..64, 0..65, 0..4096, 0..0, 100..101, 100..133, 100..200] {
        let state = CommitState {
            invalid_blocks: heights.map(|height| BlockId { height, ..block }).collect(),
            signatures: vec![signature; CommitState::MAX_SIGNATURES],
            ..chain.build_state(10, 1)
        };
        disk.open().commit(&state).unwrap();
        disk.file_system.cut_power(Tail::Lost);
        assert_eq!(disk.open().get_commit_state().invalid_blocks, state.invalid_blocks);
    }
}

#[test]
fn fullest_record_keeps_every_mark_and_rival() {
    let (disk, chain) = Disk::with_chain(0, 10);
    let block = chain.get_block(10);
    let signature = SigningKey::from_secret(&[1; 32]).sign_block(chain.get_block(0).hash, block);
    let rivals = (0..Rival::MAX_STORED_COUNT as u32).map(|index| Rival {
        fork_height: index.into(),
        work: Work::MAX,
        tip: (index > 0).then_some(block),
        source_id: !index,
    });
    for mark_count in 0..70 {
        let state = CommitState {
            invalid_blocks: (0..mark_count).map(|height| BlockId { height, ..block }).collect(),
            signatures: vec![signature; CommitState::MAX_SIGNATURES],
            signer_conflict: Some(SignerConflict {
                signed: block,
                other: block,
                max_fork_height: None,
            }),
            rivals: rivals.clone().collect(),
            ..chain.build_state(10, 1)
        };
        disk.open().commit(&state).unwrap();
        disk.file_system.cut_power(Tail::Lost);
        assert_eq!(disk.open().get_commit_state(), state);
    }
}

#[test]
fn samples_survive_a_power_cut_exactly_while_their_rival_is_stored() {
    let (disk, chain) = Disk::with_chain(0, 10);
    for heights in [&[9, 10][..], &[10], &[], &[8]] {
        let tips = heights.iter().map(|height| chain.get_block(*height));
        let create_rival =
            |tip| Rival { fork_height: 1, work: Work::MAX, tip: Some(tip), source_id: 0 };
        let list_ancestors = |tip: BlockId| (2..tip.height).map(|it| chain.get_block(it)).collect();
        let state = CommitState {
            rivals: tips.clone().map(create_rival).collect(),
            rival_samples: tips.map(|tip| (tip, list_ancestors(tip))).collect(),
            ..chain.build_state(10, 1)
        };
        disk.open().commit(&state).unwrap();
        disk.file_system.cut_power(Tail::Lost);
        assert_eq!(disk.open().get_commit_state(), state);
    }
}

#[test]
fn replaced_chain_survives_a_power_cut_until_a_commit_that_follows_its_reorg() {
    use chainsync_core::{LogId, Storage};
    // The first commit may have been requested before the reorg.
    for commit_count in 0..3 {
        let (disk, mut chain) = Disk::with_chain(0, 2);
        let records = chain.extend(8, &mut rand::SeedableRng::seed_from_u64(1));
        let create_rival = |fork_height, height| Rival {
            fork_height,
            work: Work::from(height),
            tip: Some(chain.get_block(height)),
            source_id: 0,
        };
        let state = CommitState { rivals: vec![create_rival(8, 9)], ..chain.build_state(2, 1) };
        let mut store = disk.open();
        store.append_headers(LogId::MAIN, &records).unwrap();
        store.commit(&state).unwrap();
        store.keep_replaced_chain(create_rival(5, 10));
        store.truncate_headers(LogId::MAIN, 6).unwrap();
        (0..commit_count).for_each(|_| store.commit(&state).unwrap());
        drop(store);
        disk.file_system.cut_power(Tail::Lost);
        let replaced = vec![create_rival(5, 10), create_rival(5, 9)];
        let expected = if commit_count < 2 { replaced } else { state.rivals };
        assert_eq!(disk.open().get_commit_state().rivals, expected, "{commit_count}");
    }
}

#[test]
fn lost_chain_survives_a_power_cut_until_a_commit_that_follows_its_truncation() {
    // The first commit may have been requested before the truncation.
    for commit_count in 0..3 {
        let (disk, mut chain) = Disk::with_chain(0, 2);
        let records = chain.extend(8, &mut rand::SeedableRng::seed_from_u64(1));
        let (state, mut store) = (chain.build_state(2, 1), disk.open());
        store.append_headers(LogId::MAIN, &records).unwrap();
        store.commit(&state).unwrap();
        let fork = DeepFork { fork_height: 2, work: records.get(7).total_work };
        store.keep_lost_chain(ChainRecord::new(2, fork.work, None, []));
        store.truncate_headers(LogId::MAIN, 6).unwrap();
        (0..commit_count).for_each(|_| store.commit(&state).unwrap());
        drop(store);
        disk.file_system.cut_power(Tail::Lost);
        let expected = (commit_count < 2).then_some(fork);
        assert_eq!(disk.open().get_commit_state().deep_fork, expected, "{commit_count}");
    }
}

/// Release 0.3.0 has no file of marks, and later fields take the space of the oldest ones.
#[test]
fn marks_of_a_full_record_without_their_file_survive_further_fields() {
    use chainsync_store::fs::FileSystem;
    let (disk, chain) = Disk::with_chain(0, 10);
    let block = chain.get_block(10);
    let signature = SigningKey::from_secret(&[1; 32]).sign_block(chain.get_block(0).hash, block);
    let mut state = CommitState {
        invalid_blocks: (0..40).map(|height| BlockId { height, ..block }).collect(),
        signatures: vec![signature; CommitState::MAX_SIGNATURES],
        ..chain.build_state(10, 1)
    };
    disk.open().commit(&state).unwrap();
    disk.file_system.remove_file(&crate::fixtures::build_path("invalid_blocks")).unwrap();
    state.chain_records = vec![ChainRecord::new(1, Work::MAX, None, [])];
    disk.open().commit(&state).unwrap();
    disk.file_system.cut_power(Tail::Lost);
    assert_eq!(disk.open().get_commit_state().invalid_blocks.len(), 40);
}

#[test]
fn lost_file_of_chain_records_leaves_their_most_work_and_highest_fork() {
    use chainsync_store::fs::FileSystem;
    let (disk, chain) = Disk::with_chain(0, 10);
    let records = [(3, 90), (7, 50)].map(|(height, work)| {
        ChainRecord::new(height, Work::from(work), Some(chain.get_block(9)), [])
    });
    disk.open()
        .commit(&CommitState { chain_records: records.to_vec(), ..chain.build_state(10, 1) })
        .unwrap();
    assert_eq!(disk.open().get_commit_state().chain_records, records);
    disk.file_system.remove_file(&crate::fixtures::build_path("chains.0")).unwrap();
    let expected = [ChainRecord::new(7, Work::from(90), None, [])];
    assert_eq!(disk.open().get_commit_state().chain_records, expected);
}

/// Returns a store that has committed 5 of 10 blocks, and the record of a tie at its tip.
fn create_store_with_a_stale_tip(deep_fork: Option<DeepFork>) -> (Disk, ChainRecord) {
    let (disk, mut chain) = Disk::with_chain(0, 5);
    let mut store = disk.open();
    store
        .append_headers(LogId::MAIN, &chain.extend(5, &mut rand::SeedableRng::seed_from_u64(1)))
        .unwrap();
    let tip = BlockId { height: 10, ..chain.get_block(1) };
    let stale = ChainRecord::new(9, Work::from(11), Some(tip), [chain.get_block(9)]);
    let deep = deep_fork.map(|fork| ChainRecord::new(fork.fork_height, fork.work, None, []));
    let chain_records = deep.into_iter().chain([stale.clone()]).collect();
    store.commit(&CommitState { chain_records, deep_fork, ..chain.build_state(5, 1) }).unwrap();
    (disk, stale)
}

#[test]
fn lost_file_of_chain_records_keeps_the_height_of_the_deep_fork() {
    use chainsync_store::fs::FileSystem;
    let (disk, _) =
        create_store_with_a_stale_tip(Some(DeepFork { fork_height: 3, work: Work::MAX }));
    disk.file_system.remove_file(&crate::fixtures::build_path("chains.0")).unwrap();
    let records = disk.open().get_commit_state().chain_records;
    let actual = Vec::from_iter(records.iter().map(|it| (it.fork_height, it.work)));
    assert_eq!(actual, [(3, Work::MAX), (9, Work::from(11))]);
}

#[test]
fn rewind_lowers_the_fork_of_a_lighter_branch_of_the_removed_chain() {
    let records = create_store_with_a_stale_tip(None).0.open().rewind(2).unwrap().chain_records;
    assert_eq!(Vec::from_iter(records.iter().map(|it| it.fork_height)), [2, 2]);
}

#[test]
fn no_checkpoint_ends_a_deep_fork_without_hashes_after_a_rewind_to_it() {
    for (height, expected) in [(4, true), (3, false), (2, false)] {
        let (disk, chain) = Disk::with_chain(0, 10);
        let (store, deep_fork) = (disk.open(), Some(DeepFork { fork_height: 3, work: Work::MAX }));
        store.commit(&CommitState { deep_fork, ..chain.build_state(10, 1) }).unwrap();
        let record = store.rewind(height).unwrap().chain_records.remove(0);
        assert_eq!((record.work, record.ends_at_signed_block), (Work::MAX, expected), "{height}");
    }
}

#[test]
fn rewind_keeps_the_removed_block_at_the_height_of_a_conflicting_signature() {
    let (disk, chain) = Disk::with_chain(0, 300);
    let (store, other) = (disk.open(), chain.get_block(300));
    let signed = BlockId { height: 200, ..other };
    let signer_conflict =
        Some(chainsync_core::SignerConflict { signed, other, max_fork_height: None });
    store.commit(&CommitState { signer_conflict, ..chain.build_state(300, 1) }).unwrap();
    assert!(store.rewind(0).unwrap().chain_records[0].samples.contains(&chain.get_block(200)));
}

#[test]
fn truncation_for_an_invalid_block_durably_ends_the_records_of_its_descendants() {
    let (disk, stale) = create_store_with_a_stale_tip(None);
    let mut store = disk.open();
    store.forget_chain(stale);
    store.truncate_headers(LogId::MAIN, 7).unwrap();
    drop(store);
    disk.file_system.cut_power(Tail::Lost);
    assert_eq!(disk.open().get_commit_state().chain_records, []);
}

#[test]
#[should_panic(expected = "bug 490: an excluded tip gets a record")]
fn rewind_records_no_tip_that_the_signed_block_excludes() {
    let (disk, chain) = Disk::with_chain(0, 10);
    let mut state = chain.build_state(10, 1);
    let keys = [1, 2].map(|byte| SigningKey::from_secret(&[byte; 32]));
    state.signatures =
        keys.map(|key| key.sign_block(chain.get_block(0).hash, state.committed)).into();
    let block = BlockId { height: 20, ..chain.get_block(1) };
    let tip = chainsync_core::SourceTip { block, work: Work::from(21), fork: chain.get_block(7) };
    state.signer.source_tips.push((1, tip));
    let store = disk.open();
    store.commit(&state).unwrap();
    let records = store.rewind(2).unwrap().chain_records;
    assert!(
        records.iter().all(|it| it.tip != Some(block)),
        "bug 490: an excluded tip gets a record"
    );
}
