//! Chain records in the commit record, and in its overflow file.

use chainsync_core::{
    BlockId, ChainRecord, CommitState, LogId, SignerConflict, SigningKey, Storage, Work,
};
use chainsync_store::fs::FileSystem;
use chainsync_store::fs::memory::{Fault, Tail};

use crate::corruption::mutate_file;
use crate::fixtures::{Disk, TestChain, build_path};

fn create_record(chain: &TestChain, height: u64) -> ChainRecord {
    let samples = (0..height).map(|it| chain.get_block(it));
    ChainRecord::new(Work::from(height), Some(chain.get_block(height)), samples)
}

#[test]
fn fullest_record_keeps_every_mark_and_chain_record() {
    let (disk, chain) = Disk::with_chain(0, 10);
    let block = BlockId { height: u64::MAX, ..chain.get_block(10) };
    let signature = SigningKey::from_secret(&[1; 32]).sign_block(chain.get_block(0).hash, block);
    for count in (0..70).chain([1, 0]) {
        let state = CommitState {
            released: block,
            limit: block,
            confirmed: block,
            mined: Some(block),
            held_height: Some(u64::MAX),
            invalid_blocks: vec![block; count],
            signatures: vec![signature; CommitState::MAX_SIGNATURES],
            signer_conflict: Some(SignerConflict {
                signed: block,
                other: block,
                max_fork_height: Some(block.height),
            }),
            chain_records: vec![create_record(&chain, 10); count / 2],
            ..chain.build_state(10, 1)
        };
        disk.open().commit(&state).unwrap();
        disk.file_system.cut_power(Tail::Lost);
        assert_eq!(disk.open().get_commit_state(), state);
    }
}

#[test]
fn truncation_and_its_records_are_atomic_at_any_mutation() {
    for fault in [Fault::Halt, Fault::IoError, Fault::DiskFull] {
        for record_count in [0, 1, ChainRecord::MAX_COUNT] {
            for mutation_count in 0.. {
                let (disk, chain) = (Disk::new(0), TestChain::generate(0, 10));
                let mut store = disk.open();
                let (previous, attempted) = (
                    vec![create_record(&chain, 9); 20],
                    vec![create_record(&chain, 10); record_count],
                );
                store.append_headers(LogId::MAIN, &chain.get_records(1..11)).unwrap();
                store
                    .commit(&CommitState {
                        chain_records: previous.clone(),
                        ..chain.build_state(2, 1)
                    })
                    .unwrap();
                disk.file_system.schedule_fault(mutation_count, fault);
                let is_truncated = store.truncate_main_log(6, attempted.clone(), 1).is_ok();
                drop(store);
                disk.file_system.clear_faults();
                disk.file_system.cut_power(Tail::Lost);
                let store = disk.open();
                let actual = (store.get_header_count(), store.get_commit_state().chain_records);
                assert!(
                    actual == (6, attempted) || (!is_truncated && actual == (11, previous)),
                    "{fault:?} at {mutation_count}"
                );
                if is_truncated {
                    break;
                }
            }
        }
    }
}

#[test]
fn only_a_commit_that_was_requested_after_a_truncation_replaces_its_records() {
    for records_epoch in [None, Some(0), Some(1)] {
        let (disk, chain) = (Disk::new(0), TestChain::generate(0, 10));
        let (mut store, records) = (disk.open(), vec![create_record(&chain, 10)]);
        store.append_headers(LogId::MAIN, &chain.get_records(1..11)).unwrap();
        store.truncate_main_log(6, records.clone(), 1).unwrap();
        if let Some(records_epoch) = records_epoch {
            store.commit(&CommitState { records_epoch, ..chain.build_state(2, 1) }).unwrap();
        }
        drop(store);
        disk.file_system.cut_power(Tail::Lost);
        let (store, expected) =
            (disk.open(), if records_epoch == Some(1) { Vec::new() } else { records });
        assert_eq!(
            (store.get_header_count(), store.get_commit_state().chain_records),
            (6, expected)
        );
    }
}

#[test]
fn lost_overflow_file_leaves_the_most_work() {
    let (disk, chain) = Disk::with_chain(0, 100);
    let chain_records = [50, 90, 70].map(|height| create_record(&chain, height)).to_vec();
    disk.open().commit(&CommitState { chain_records, ..chain.build_state(100, 1) }).unwrap();
    disk.file_system.remove_file(&build_path("overflow.0")).unwrap();
    assert_eq!(
        disk.open().get_commit_state().chain_records,
        [ChainRecord::new(Work::from(90), None, [])]
    );
}

#[test]
fn rewind_gives_a_branch_of_the_removed_chain_its_new_fork() {
    let (disk, chain) = Disk::with_chain(0, 10);
    let (store, tip) = (disk.open(), BlockId { height: 10, ..chain.get_block(1) });
    let chain_records = vec![ChainRecord::new(Work::from(11), Some(tip), [chain.get_block(9)])];
    store.commit(&CommitState { chain_records, ..chain.build_state(10, 1) }).unwrap();
    let records = store.rewind(2).unwrap().chain_records;
    let expected = [2, 3].map(|height| chain.get_block(height));
    assert_eq!(records.iter().filter(|it| it.samples.starts_with(&expected)).count(), 2);
}

#[test]
fn rewind_keeps_the_removed_block_at_the_height_of_a_conflicting_signature() {
    let (disk, chain) = Disk::with_chain(0, 300);
    let (store, other) = (disk.open(), chain.get_block(300));
    let signed = BlockId { height: 200, ..other };
    let signer_conflict = Some(SignerConflict { signed, other, max_fork_height: None });
    store.commit(&CommitState { signer_conflict, ..chain.build_state(300, 1) }).unwrap();
    assert!(store.rewind(0).unwrap().chain_records[0].samples.contains(&chain.get_block(200)));
}

#[test]
fn mutated_overflow_file_leaves_all_records_or_the_most_work() {
    for seed in 0..200 {
        let (disk, chain) = Disk::with_chain(0, 100);
        let expected = [50, 90, 70].map(|height| create_record(&chain, height)).to_vec();
        let state = CommitState { chain_records: expected.clone(), ..chain.build_state(100, 1) };
        disk.open().commit(&state).unwrap();
        mutate_file(&disk, &build_path("overflow.0"), seed);
        let actual = disk.open().get_commit_state().chain_records;
        let bound = ChainRecord::new(Work::from(90), None, []);
        assert!(actual == expected || actual == [bound], "seed {seed}");
    }
}
