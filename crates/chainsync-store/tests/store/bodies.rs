//! Writing, locating, reading and pruning bodies.

use chainsync_core::{BlockId, LogId, Run, Storage};
use chainsync_store::fs::memory::{Fault, Operation, Tail};
use chainsync_store::{AlignedBuffer, Options, ReadPlan, RunData, Store};

use crate::fixtures::{Disk, TestChain, build_genesis, derive_body};

#[test]
fn plans_return_every_body_within_the_buffer_limit() {
    let (disk, chain) = Disk::with_chain(0, 200);
    let store = disk.open();
    chain.store_run(&store, 50..=90);
    for max_buffer_length in [0, 8192, 50_000, 1 << 20] {
        let mut height = 1;
        while height <= 200 {
            let locations = store.locate_bodies(height, &chain.get_records(height..201)).unwrap();
            let plan = ReadPlan::new(locations.into_iter().flatten(), max_buffer_length);
            assert!(plan.get_buffer_length() <= max_buffer_length.max(3 * 4096));
            let mut buffer = AlignedBuffer::new(plan.get_buffer_length());
            assert!(store.read_bodies(&plan, &mut buffer).unwrap());
            for range in plan.get_body_ranges() {
                assert_eq!(buffer[range.clone()], derive_body(&chain.get_block(height).hash));
                height += 1;
            }
        }
    }
}

#[test]
fn adjacent_runs_are_one_read() {
    let (mut disk, chain) = (Disk::new(0), TestChain::generate(0, 100));
    disk.options.segment_length = 1 << 20;
    let mut store = disk.open();
    chain.populate_store(&mut store);
    let locations = store.locate_bodies(1, &chain.get_records(1..101)).unwrap();
    let plan = ReadPlan::new(locations.into_iter().flatten(), 1 << 20);
    let read_count = disk.file_system.get_operation_count(Operation::Read);
    assert!(store.read_bodies(&plan, &mut AlignedBuffer::new(1 << 20)).unwrap());
    assert_eq!(plan.get_body_ranges().len(), 100);
    assert_eq!(disk.file_system.get_operation_count(Operation::Read), read_count + 1);
}

#[test]
fn batch_of_runs_spans_segments_on_either_filesystem() {
    let (directory, chain) = (tempfile::tempdir().unwrap(), TestChain::generate(0, 1500));
    let heights = 1..=1500;
    let bodies: Vec<_> =
        heights.clone().map(|height| derive_body(&chain.get_block(height).hash)).collect();
    let buffers: Vec<_> = bodies.iter().map(|body| AlignedBuffer::from_slice(body)).collect();
    let runs = heights.clone().zip(buffers.iter().zip(&bodies)).map(|(height, (buffer, body))| {
        let run = Run { first_height: height, last: chain.get_block(height) };
        RunData { run, buffer, length: body.len() }
    });
    let runs: Vec<_> = runs.collect();
    // The second store gets more slices than one system call takes.
    let os_store = Store::open(directory.path(), &build_genesis(), &Options::default()).unwrap().0;
    for store in [Disk::new(0).open(), os_store] {
        for (data, extent) in runs.iter().zip(store.write_runs(&runs).unwrap()) {
            let height = data.run.first_height;
            let headers = chain.get_records(height..height + 1);
            store.publish_run(extent, &headers, &[data.length as u32]).unwrap();
        }
        assert!(heights.clone().all(|height| chain.has_intact_body(&store, height)));
    }
}

#[test]
fn stale_entry_is_not_taken_for_the_new_block() {
    let (disk, old, new) = (Disk::new(0), TestChain::generate(1, 4), TestChain::generate(2, 4));
    let mut store = disk.open();
    store.append_headers(LogId::MAIN, &old.get_records(1..5)).unwrap();
    old.store_run(&store, 1..=4);
    for _ in 0..2 {
        assert_eq!(store.find_bodies(1, &new.get_records(1..5)).unwrap(), [None; 4]);
        assert!(old.has_intact_body(&store, 4));
        store.flush().unwrap();
    }
    new.store_run(&store, 1..=4);
    assert_eq!(store.find_bodies(1, &old.get_records(1..5)).unwrap(), [None; 4]);
}

#[test]
fn republished_body_outlives_the_pruning_of_older_segments() {
    let (mut disk, chain) = Disk::with_chain(0, 200);
    disk.options.max_spare_segments = 0;
    let store = disk.open();
    let segment_count = disk.list("segments").len();
    chain.store_run(&store, 150..=160);
    chain.store_run(&store, 1..=60);
    chain.store_run(&store, 61..=120);
    store.commit(&chain.build_state(200, 155)).unwrap();
    store.prune().unwrap();
    drop(store);
    disk.file_system.cut_power(Tail::Complete);
    let store = disk.open();
    assert!(disk.list("segments").len() < segment_count / 2);
    assert!((155..=200).all(|height| chain.has_intact_body(&store, height)));
    assert_eq!(store.read_body(chain.get_block(154)).unwrap(), None);
}

#[test]
fn read_of_a_pruned_segment_reports_loss() {
    let (disk, chain) = Disk::with_chain(0, 100);
    let store = disk.open();
    let locations = store.locate_bodies(1, &chain.get_records(1..9)).unwrap();
    let plan = ReadPlan::new(locations.into_iter().flatten(), 1 << 20);
    let mut buffer = AlignedBuffer::new(1 << 20);
    assert!(store.read_bodies(&plan, &mut buffer).unwrap());
    store.commit(&chain.build_state(100, 90)).unwrap();
    store.prune().unwrap();
    assert!(!store.read_bodies(&plan, &mut buffer).unwrap());
    store.commit(&chain.build_state(100, 1)).unwrap();
    assert_eq!(store.get_commit_state().first_body_height, 90);
}

#[test]
fn backfill_survives_a_power_cut_and_is_pruned_behind_retained_segments() {
    let (mut disk, chain) = Disk::with_chain(0, 400);
    disk.options.max_spare_segments = 0;
    let commit_ranges = |store: &chainsync_store::Store, first_body_height, backfill| {
        let state = chain.build_state(400, first_body_height);
        store.commit(&chainsync_core::CommitState { backfill, ..state }).unwrap();
        store.prune().unwrap();
        disk.list("segments").len()
    };
    let store = disk.open();
    let retained_count = commit_ranges(&store, 380, None);
    commit_ranges(&store, 380, Some(1..1));
    (1..300).step_by(4).for_each(|height| chain.store_run(&store, height..=height + 3));
    assert!(commit_ranges(&store, 380, Some(1..301)) > retained_count + 10);
    drop(store);
    disk.file_system.cut_power(Tail::Complete);

    let store = disk.open();
    assert_eq!(store.get_commit_state().backfill, Some(1..301));
    assert!((1..=300).all(|height| chain.has_intact_body(&store, height)));
    let stale_entries = store.find_bodies(301, &chain.get_records(301..380)).unwrap();
    assert!(stale_entries.iter().all(Option::is_none));
    assert!(commit_ranges(&store, 380, Some(290..301)) <= retained_count + 4);
    chain.store_run(&store, 301..=379);
    commit_ranges(&store, 290, None);
    assert!((290..=400).all(|height| chain.has_intact_body(&store, height)));
    assert_eq!(store.get_commit_state().first_body_height, 290);
}

#[test]
fn index_may_start_above_a_gap() {
    let (disk, chain) = (Disk::new(0), TestChain::generate(0, 5000));
    let mut store = disk.open();
    store.append_headers(LogId::MAIN, &chain.get_records(1..5001)).unwrap();
    chain.store_run(&store, 4990..=5000);
    store.flush().unwrap();
    let lengths = store.find_bodies(0, &chain.get_records(0..5001)).unwrap();
    assert_eq!(lengths.iter().position(Option::is_some), Some(4990));
    store.commit(&chain.build_state(5000, 4990)).unwrap();
    drop(store);
    assert!(chain.has_intact_body(&disk.open(), 4990));
}

#[test]
fn invalid_runs_are_refused_without_poisoning() {
    let (disk, chain) = Disk::with_chain(0, 8);
    let store = disk.open();
    let buffer = AlignedBuffer::new(8192);
    let run = Run { first_height: 1, last: chain.get_block(1) };
    assert!(store.write_run(run, &buffer[1..], 100).is_err());
    assert!(store.write_run(run, &buffer[..100], 100).is_err());
    assert!(store.write_run(Run { last: BlockId::default(), ..run }, &buffer, 0).is_err());
    let mut written = chain.write_run(&store, 1..=4).unwrap();
    written.lengths[0] += 1;
    assert!(written.publish(&store).is_err());
    let written = chain.write_run(&store, 1..=4).unwrap();
    store.check_health().unwrap();
    drop(store);
    assert!(written.publish(&disk.open()).unwrap_err().to_string().contains("reopened"));
}

#[test]
fn pruned_segment_is_reused_unless_a_write_refers_to_it() {
    for has_unpublished_run in [false, true] {
        let (disk, chain) = (Disk::new(0), TestChain::generate(0, 100));
        let mut store = disk.open();
        let _unpublished = has_unpublished_run.then(|| chain.write_run(&store, 1..=1).unwrap());
        chain.populate_store(&mut store);
        store.commit(&chain.build_state(100, 90)).unwrap();
        store.prune().unwrap();
        let spare = disk.list("segments").remove(0);
        assert_eq!(spare, if has_unpublished_run { "0000000001" } else { "0000000000" });
        let rename_count = disk.file_system.get_operation_count(Operation::Rename);
        chain.store_run(&store, 60..=100);
        assert_eq!(disk.file_system.get_operation_count(Operation::Rename), rename_count + 1);
        assert!(!disk.list("segments").contains(&spare));
        assert!((90..=100).all(|height| chain.has_intact_body(&store, height)));
    }
}

/// Each process commits fewer blocks than are staged ahead, and then loses its unsynced seals.
#[test]
fn repeated_power_loss_does_not_stop_pruning() {
    const STAGED_COUNT: u64 = 60;
    const RETAINED_COUNT: u64 = 20;
    for (seed, tail) in (0..).zip(Tail::ALL) {
        let (disk, chain) = (Disk::new(seed), TestChain::generate(seed, 1000 + STAGED_COUNT));
        let mut store = disk.open();
        store.append_headers(LogId::MAIN, &chain.get_records(1..chain.get_count())).unwrap();
        (1..=STAGED_COUNT).for_each(|height| chain.store_run(&store, height..=height));
        let mut peak_count = 0;
        for height in 1..=1000_u64 {
            chain.store_run(&store, height + STAGED_COUNT..=height + STAGED_COUNT);
            let first_height = height.saturating_sub(RETAINED_COUNT).max(1);
            store.commit(&chain.build_state(height, first_height)).unwrap();
            store.prune().unwrap();
            if height % 25 != 0 {
                continue;
            }
            disk.file_system.schedule_fault(0, Fault::Halt);
            drop(store);
            disk.file_system.cut_power(tail);
            store = disk.open();
            let mut heights = first_height..=height + STAGED_COUNT;
            assert!(heights.all(|height| chain.has_intact_body(&store, height)));
            peak_count = peak_count.max(disk.list("segments").len() as u64);
        }
        // A segment holds 4 or 5 bodies, and each process leaves one partly filled.
        let max_count = (STAGED_COUNT + RETAINED_COUNT) / 4 + 6;
        assert!(peak_count <= max_count, "{tail:?}: {peak_count} segments, expected {max_count}");
    }
}
